use super::views::backfilling;
use super::*;

const V: RelationId = RelationId(3);

fn committed_state(story: &Story) -> String {
    describe(&story.committed.get(V).unwrap().view().unwrap().state)
}

#[test]
fn a_hopeless_view_fails_with_those_queued_behind_it() {
    let mut story = backfilling(true);
    story.create("w", Some(3)).skip();
    story.symptoms(|_, report| {
        report.builds.iter_mut().for_each(|build| build.hopeless = Some(SqlState::REFUSED.error("too much")))
    });
    story.wait(250).expect("9; 10! v:failed w:failed; committed 10");
}

#[test]
fn a_view_becomes_ready_even_if_the_workers_are_never_idle() {
    let mut story = backfilling(true);
    story.finish_stages("a", 2).finish_stages("b", 2).slow_epochs(8, 600).resume();
    assert_eq!(committed_state(&story), "ready");
}

fn fall_behind(report: &mut EpochReport) {
    report.builds.iter_mut().for_each(|build| (build.is_behind, build.stage_done) = (true, false));
}

#[test]
fn a_view_that_does_not_catch_up_is_refused_within_a_minute_of_its_last_scanned_row() {
    let mut story = backfilling(true);
    story.symptoms(|barrier, report| {
        fall_behind(report);
        report.builds[0].stage_rows = (barrier.epoch.0, 10_000);
    });
    story.wait(200_000).expect_views("v stage0 10/16 live load");
    assert_eq!(committed_state(story.symptoms(|_, report| fall_behind(report)).wait(45_000)), "stage0");
    assert_eq!(committed_state(story.wait(10_000)), "failed");
}

#[test]
fn one_that_catches_up_in_time_is_ready() {
    let mut story = backfilling(true);
    story.finish_stages("a", 2).finish_stages("b", 2).symptoms(|_, report| fall_behind(report)).wait(45_000);
    assert_eq!(committed_state(story.symptoms(|_, _| {}).wait(500)), "ready");
}

#[test]
fn a_view_waits_while_epochs_are_too_long_for_the_promise_unless_that_is_a_bulk_load() {
    let after = |epochs, symptoms| {
        let mut story = backfilling(true);
        story.symptoms(symptoms).slow_epochs(3, 2200).finish_stages("a", 2).finish_stages("b", 2);
        committed_state(story.slow_epochs(epochs, 2200))
    };
    assert_eq!([after(15, |_, _| {}), after(30, |_, _| {})], ["stage1", "failed"]);
    assert_eq!(after(30, |_, report| report.pushed_back = true), "ready");
}

#[test]
fn neither_a_pause_nor_a_stuck_commit_gets_a_view_refused() {
    let mut story = backfilling(true);
    story.command(Command::SetRateLimit("v".into(), Some(0))).wait(200_000);
    story.symptoms(|_, report| fall_behind(report)).stall(UPLOADS).wait(200_000).resume().wait(1000);
    assert_eq!(committed_state(&story), "stage0");
}

#[test]
fn a_view_that_has_taken_more_of_the_store_than_is_left_is_refused() {
    let mut story = backfilling(true);
    story.symptoms(|barrier, report| {
        report.store_free_bytes = Some(1900 - barrier.epoch.0 * 100);
        report.builds.iter_mut().for_each(|build| build.stored_bytes = 500);
    });
    story.wait(750).expect("8; 9; 10; 11! v:failed; committed 11");
}
