use super::views::backfilling;
use super::*;

#[test]
fn a_slow_commit_cuts_the_share_before_it_ends_and_quick_ones_restore_it() {
    let mut story = backfilling(true);
    story.wait(1000).stall(UPLOADS).wait(3000).expect_views("v stage0 10/16 -");
    story.wait(1250).expect_views("v stage0 10/16 staleness");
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
fn lasting_backpressure_throttles_a_backfill_and_never_stops_it() {
    let throttled = |symptoms| {
        let mut story = backfilling(true);
        story.symptoms(symptoms).wait(10_000).expect_views("v stage0 10/16 staleness");
        assert_eq!(story.share, 1.0 / 16.0);
        story.symptoms(|_, _| {}).wait(3500).expect_views("v stage0 10/16 -");
    };
    throttled(|_, report| report.pushed_back = true);
    throttled(|_, report| report.memory_used = 1.1);
}

#[test]
fn writes_that_wait_now_and_then_cost_a_backfill_nothing() {
    let mut story = backfilling(true);
    story
        .symptoms(|barrier, report| report.pushed_back = barrier.epoch.0.is_multiple_of(8) || barrier.epoch.0 % 8 > 4)
        .wait(10_000);
    assert_eq!(story.share, 1.0);
}

#[test]
fn a_backfill_does_not_pay_for_a_bulk_load_before_it() {
    let mut story = Story::running(true);
    story.create("t", None).symptoms(|_, report| report.pushed_back = true).wait(5000);
    story.symptoms(|_, _| {}).create("v", Some(2)).wait(250);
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
