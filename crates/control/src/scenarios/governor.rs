use super::views::backfilling;
use super::*;

#[test]
fn a_slow_commit_cuts_the_share_before_it_ends_and_quick_ones_restore_it() {
    let mut story = backfilling(true);
    story.wait(1000).stall(UPLOADS).wait(3000).expect_views("v stage0 10/16 -");
    story.wait(2000).expect_views("v stage0 10/16 staleness");
    assert!(story.share < 0.5);
    story.resume().wait(3000).expect_views("v stage0 10/16 -");
    assert_eq!(story.share, 1.0);
}

#[test]
fn scans_wait_while_a_commit_is_stuck() {
    let mut story = backfilling(false);
    assert!(story.stall(UPLOADS).wait(3500).share > 0.0);
    assert_eq!(story.wait(2000).share, 0.0);
    assert!(story.resume().wait(250).share > 0.0);
}

#[test]
fn held_commits_throttle_nothing() {
    let mut story = backfilling(true);
    assert_eq!(story.command(Command::HoldCommits(true)).wait(10_000).share, 1.0);
    assert_eq!(story.command(Command::HoldCommits(false)).wait(500).share, 1.0);
}

#[test]
fn after_a_join_backfills_start_small() {
    let mut story = backfilling(true);
    assert!(story.connect("c").wait(300).share < 0.5);
    assert_eq!(story.wait(1000).share, 1.0);
}

#[test]
fn a_full_cluster_stops_a_backfill_until_it_has_capacity_again() {
    let stopped = |fill: fn(&mut Story) -> &mut Story| {
        let mut story = backfilling(true);
        assert!(fill(&mut story).expect_views("v stage0 10/16 live load").stops_new_views);
        assert_eq!(story.symptoms(|_, _| {}).live(8, false, |_| 1000).expect_views("v stage0 10/16 -").share, 1.0);
    };
    stopped(|story| story.live(20, false, |_| 1700));
    stopped(|story| story.live(10, true, |_| 300));
    stopped(|story| story.symptoms(|_, report| report.memory_used = 1.1).wait(10_000));
}

#[test]
fn neither_long_data_epochs_that_leave_the_reserve_nor_a_short_flood_cost_a_backfill_anything() {
    assert_eq!(backfilling(true).live(60, false, |_| 1500).share, 1.0);
    assert_eq!(backfilling(true).live(4, true, |_| 300).share, 1.0);
}

#[test]
fn data_epochs_that_flushes_bring_forward_do_not_fill_the_cluster() {
    let mut story = backfilling(true);
    (0..30).for_each(|_| _ = story.command(Command::Flush).live(1, false, |_| 1000));
    assert_eq!(story.share, 1.0);
}

#[test]
fn staleness_stops_a_backfill_but_not_for_good_if_that_does_not_help() {
    let mut story = backfilling(true);
    let mut slow_commit = || {
        story.stall(LOG).wait(2500).answer_an_epoch();
        story.wait(250).stops_new_views
    };
    let stops = Vec::from_iter((0..10).map(|_| slow_commit()));
    assert_eq!((stops[3], stops[9], story.share), (true, false, 1.0 / 16.0), "{stops:?}");
}

#[test]
fn a_backfill_does_not_pay_for_a_bulk_load_before_it() {
    let mut story = Story::running(true);
    story.create("t", None).live(20, true, |_| 300).resume().create("v", Some(2)).wait(2500);
    assert_eq!(story.share, 1.0);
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
