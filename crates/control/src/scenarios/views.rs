use seamline_core::binding::Binding;

use super::*;

/// The table `t` has id 2, and the view `v` over it, which is backfilling, has id 3.
pub(super) fn backfilling(early_commit: bool) -> Story {
    let mut story = Story::running(early_commit);
    story.create("t", None).create("v", Some(2)).wait(1000).skip();
    story
}

#[test]
fn a_stage_ends_when_all_workers_have_finished_it_and_a_queued_view_starts_when_its_upstream_is_ready() {
    let mut story = backfilling(true);
    story.create("w", Some(3)).expect("8! +w; committed 8; ok");
    story.expect_views("v stage0 10/16 -; w queued 0/0 upstream");
    story.finish_stages("a", 2).wait(250).expect("9");
    story.finish_stages("b", 1).wait(250).expect("10; 11 v:stage1");
    story.finish_stages("b", 2).wait(250);
    story.expect("12; 13! v:ready w:stage0; 14 w:stage1; 15 w:ready; committed 13; 16!; committed 16");
}

#[test]
fn one_barrier_ends_a_stage_and_starts_the_next_once_all_workers_have_come_to_its_end() {
    let (mut story, ends) = (backfilling(true), |epoch| Progress::StagesEnd(Epoch(epoch), vec![RelationId(3)]));
    story.report("a", ends(7)).expect("").report("b", ends(6)).expect("");
    story.finish_stages("a", 1).finish_stages("b", 1).report("b", ends(7)).expect("8 v:stage1");
    // A timed barrier ends the stage for one worker, and only the other is then awaited.
    story.finish_stages("a", 2).wait(250).expect("9");
    story.finish_stages("b", 2).report("b", ends(9)).expect("10; 11! v:ready; committed 11");
}

#[test]
fn a_worker_may_come_to_the_end_of_a_stage_before_the_others_have_run_the_epoch() {
    let (mut story, ends) = (backfilling(true), || Progress::StagesEnd(Epoch(8), vec![RelationId(3)]));
    story.stall(RAN).wait(250).report("a", ends()).report("b", ends()).expect("8");
    story.resume().expect("9 v:stage1");
}

#[test]
fn a_client_that_waits_for_its_view_costs_no_commit_of_its_own_where_commits_are_slow() {
    for (milliseconds, awaits, is_committed) in [(400, true, false), (400, false, true), (10, true, true)] {
        let mut story = Story::running(true);
        story.stall(UPLOADS).create("t", None).wait(milliseconds).resume().skip();
        let view = View::new(Default::default(), Plan::Scan { relation: RelationId(2), columns: Vec::new() });
        let (relation, binding) = (Relation::new("v".into(), Vec::new(), Kind::View(view)), Binding::to_backfill());
        let command = Command::Create { relation, if_not_exists: false };
        story.command(if awaits { command.bound(binding) } else { command });
        assert_eq!(story.trace.contains(&"ok".into()), is_committed, "{:?}", story.trace);
        assert!(story.wait(1000).trace.contains(&"ok".into()));
    }
}

#[test]
fn a_view_is_shown_as_ready_only_once_that_is_committed() {
    let mut story = backfilling(false);
    story.finish_stages("a", 2).finish_stages("b", 2).wait(250).expect("8; 9 v:stage1; 10 v:ready");
    story.expect_views("v stage1 10/10 -").wait(750).expect_views("v ready 10/10 -");
}

#[test]
fn a_backfill_starts_while_commits_are_held() {
    let mut story = Story::running(true);
    story.create("t", None).command(Command::HoldCommits(true)).skip();
    story.create("v", Some(2)).expect("3 +v v:stage0");
}

#[test]
fn a_recovery_keeps_the_figures_and_repeats_the_steps_that_were_not_committed() {
    let mut story = backfilling(false);
    story.finish_stages("a", 2).finish_stages("b", 2).wait(250).skip().lose("b");
    story.expect_views("v stage0 10/16 -").wait(550);
    story.expect("stop; start aaaaaa from 7; 8!; 9 v:stage1; 10 v:ready; committed 8");
}

#[test]
fn a_rate_limit_is_shown() {
    let mut story = backfilling(true);
    story.command(Command::SetRateLimit("v".into(), Some(0))).expect_views("v stage0 10/16 paused");
    story.command(Command::SetRateLimit("v".into(), Some(9))).expect_views("v stage0 10/16 rate limit");
}

#[test]
fn commands_are_checked_against_the_catalog() {
    let mut story = backfilling(true);
    story.create("v", None).expect("8!; committed 8; 42P07");
    story.drop_table("v", true).expect("9!; committed 9; 42809");
    story.drop_table("t", false).expect("10!; committed 10; 2BP01");
    story.create("w", Some(3)).skip().drop_table("t", true).expect("12! -w -v -t; committed 12; ok");
    story.create("late", Some(2)).expect("13!; committed 13; 42P01");
}

#[test]
fn cancelling_fails_a_view_that_has_readers_and_spares_a_view_that_is_ready() {
    let mut story = backfilling(true);
    story.create("w", Some(3)).skip().command(Command::Cancel(RelationId(3))).skip();
    assert!([3, 4].iter().all(|&id| story.committed.get(RelationId(id)).unwrap().failure().is_some()));
    story.command(Command::Cancel(RelationId(4))).expect("10! -w; committed 10; ok");
    story.command(Command::Cancel(RelationId(3))).expect("11! -v; committed 11; ok");
    story.finish_stages("a", 2).finish_stages("b", 2).create("x", Some(2));
    story.command(Command::Cancel(RelationId(5))).expect_views("x ready 10/10 -");
}

#[test]
fn a_view_can_be_cancelled_until_the_commit_that_makes_it_readable_has_begun() {
    let mut story = backfilling(true);
    story.stall(UPLOADS).command(Command::Flush).wait(1000).finish_stages("a", 2).finish_stages("b", 2).wait(1000);
    assert!(story.catalog.get(RelationId(3)).unwrap().is_ready());
    story.command(Command::Cancel(RelationId(3))).resume().wait(1000);
    assert!(story.committed.get(RelationId(3)).is_none());
}

#[test]
fn a_flush_waits_for_a_command_that_it_may_have_overtaken() {
    let mut story = Story::running(true);
    story.stall(UPLOADS).command(Command::Flush).create("t", None).expect("2!; 3 +t");
    story.resume().expect("committed 2; 4!; committed 4; ok; ok");
    story.command(Command::Flush).expect("5!; committed 5; ok");
}

#[test]
fn a_pause_and_a_drop_go_with_the_very_next_barrier_though_no_commit_can() {
    let mut story = backfilling(true);
    story.stall(|event| RAN(event) || UPLOADS(event)).wait(1000).skip();
    story.command(Command::SetRateLimit("v".into(), Some(0))).drop_table("t", true).expect("");
    assert!(story.resume().trace[0].ends_with("v:Some(0) -v -t"), "{:?}", story.trace);
}
