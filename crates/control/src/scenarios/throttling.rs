use super::views::backfilling;
use super::*;

#[test]
fn new_views_wait_while_a_commit_is_late() {
    let mut story = backfilling(true);
    story.wait(1000).stall(UPLOADS).wait(1500).expect_views("v stage0 10/16 -");
    assert!(story.wait(2000).expect_views("v stage0 10/16 staleness").stops_new_views);
    assert!(!story.resume().wait(250).expect_views("v stage0 10/16 -").stops_new_views);
}

#[test]
fn scans_wait_while_a_commit_is_stuck() {
    let mut story = backfilling(false);
    assert!(story.stall(UPLOADS).wait(3500).starts_steps);
    assert!(!story.wait(2000).starts_steps);
    assert!(story.resume().wait(250).starts_steps);
}

#[test]
fn held_commits_throttle_nothing() {
    let mut story = backfilling(true);
    for (is_held, milliseconds) in [(true, 10_000), (false, 500)] {
        story.command(Command::HoldCommits(is_held)).wait(milliseconds);
        assert!(story.starts_steps && !story.stops_new_views);
    }
}

#[test]
fn a_full_cluster_stops_a_backfill_until_it_has_capacity_again() {
    let shown = |fill: fn(&mut Story) -> &mut Story| {
        let mut story = backfilling(true);
        assert!(fill(&mut story).expect_views("v stage0 10/16 live load").stops_new_views);
        story.symptoms(|_, _| {}).live(8, false, |_| 1500).expect_views("v stage0 10/16 -");
        assert!(!story.stops_new_views);
    };
    shown(|story| story.live(20, false, |_| 1700));
    shown(|story| story.live(10, true, |_| 300));
    shown(|story| story.symptoms(|_, report| report.memory_used = 1.1).wait(10_000));
}

#[test]
fn data_epochs_that_flushes_bring_forward_do_not_fill_the_cluster() {
    let mut story = backfilling(true);
    (0..30).for_each(|_| _ = story.command(Command::Flush).live(1, false, |_| 1000));
    story.expect_views("v stage0 10/16 -");
}

#[test]
fn a_view_starts_in_a_stale_cluster_and_is_throttled_at_once() {
    let mut story = Story::running(true);
    story.create("t", None).stall(UPLOADS).wait(4000).create("v", Some(2)).wait(500);
    story.expect_views("v stage0 10/16 staleness").resume().wait(3000).expect_views("v stage0 10/16 -");
}

#[test]
fn slow_commits_bring_the_next_ones_forward_only_if_allowed() {
    let after_a_slow_commit = |early_commit| {
        let mut story = Story::running(early_commit);
        story.stall(UPLOADS).wait(1750).skip().resume().wait(1000);
        story.trace.join("; ")
    };
    assert_eq!(after_a_slow_commit(true), "committed 5; 9!; committed 9; 10; 11; 12; 13!; committed 13");
    assert_eq!(after_a_slow_commit(false), "committed 5; 9!; committed 9; 10; 11; 12");
}
