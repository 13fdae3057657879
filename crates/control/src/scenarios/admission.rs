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
fn a_view_that_is_behind_while_another_scans_is_refused_only_once_it_has_had_the_idle_time() {
    let mut story = backfilling(true);
    story.create("w", Some(2)).symptoms(|barrier, report| {
        fall_behind(report);
        report.builds.iter_mut().filter(|it| it.view != V).for_each(|it| it.stage_rows = (barrier.epoch.0, 10_000));
    });
    assert_eq!(committed_state(story.wait(200_000)), "stage0");
    assert_eq!(committed_state(story.symptoms(|_, report| fall_behind(report)).wait(50_000)), "failed");
}

#[test]
fn one_that_catches_up_in_time_is_ready() {
    let mut story = backfilling(true);
    story.finish_stages("a", 2).finish_stages("b", 2).symptoms(|_, report| fall_behind(report)).wait(45_000);
    assert_eq!(committed_state(story.symptoms(|_, _| {}).wait(500)), "ready");
}

fn ready_count(story: &Story) -> usize {
    story.catalog.views().filter(|(_, view)| matches!(view.state, ViewState::Ready { .. })).count()
}

/// Forty views that have caught up at once, after so many `seconds` beside data epochs of 100 ms and so many more for
/// `each` that is ready.
fn forty(symptoms: fn(&Barrier, &mut EpochReport), each: u64, seconds: u64) -> Story {
    let mut story = Story::running(true);
    story.create("t", None).symptoms(symptoms).live(10, false, |_| 100).resume();
    (0..40).for_each(|view| _ = story.create(&format!("v{view}"), Some(2)));
    story.finish_stages("a", 2).finish_stages("b", 2).live(seconds, false, |it| 100 + each * ready_count(it) as u64);
    story
}

#[test]
fn of_forty_views_only_those_that_fit_enter_and_the_rest_are_refused() {
    let story = forty(|_, report| report.builds.iter_mut().for_each(|it| it.maintenance = Some(0.12)), 240, 60);
    assert_eq!(ready_count(&story), 5);
    let failures = Vec::from_iter(story.catalog.iter().filter_map(|(_, it)| it.failure()));
    assert_eq!(failures.len(), 35);
    assert!(failures[0].contains("65% of the time, it would add 12%"), "{}", failures[0]);
}

#[test]
fn the_last_of_the_capacity_goes_to_a_view_that_comes_later() {
    let mut story = forty(|_, report| report.builds.iter_mut().for_each(|it| it.maintenance = Some(0.12)), 240, 100);
    story.resume().create("w0", Some(2)).create("w1", Some(2)).finish_stages("a", 2).finish_stages("b", 2);
    story.live(60, false, |it| 100 + 240 * ready_count(it) as u64);
    assert_eq!(ready_count(&story), 6);
    let failure = story.catalog.find("w1").and_then(|(_, it)| it.failure()).expect("refused");
    assert!(failure.contains("77% of the time, it would add 12%"), "{failure}");
}

#[test]
fn views_that_enter_together_leave_capacity_for_a_machine_at_half_speed() {
    let mut story = forty(|_, report| report.builds.iter_mut().for_each(|it| it.maintenance = Some(0.12)), 240, 20);
    assert_eq!(ready_count(&story), 3);
    assert_eq!(ready_count(story.live(40, false, |it| 200 + 480 * ready_count(it) as u64)), 3);
}

#[test]
fn a_cheap_view_does_not_wait_for_a_costly_newcomer_to_be_watched() {
    let story = forty(
        |_, report| {
            report.builds.iter_mut().for_each(|it| it.maintenance = Some(if it.view == V { 0.5 } else { 0.001 }))
        },
        25,
        5,
    );
    assert_eq!(ready_count(&story), 40);
}

#[test]
fn views_that_cost_less_than_was_measured_all_enter() {
    let story = forty(|_, report| report.builds.iter_mut().for_each(|it| it.maintenance = Some(0.04)), 2, 40);
    assert_eq!(ready_count(&story), 40);
}

#[test]
fn cheap_views_all_enter_in_one_barrier() {
    let story = forty(|_, report| report.builds.iter_mut().for_each(|it| it.maintenance = Some(0.01)), 20, 60);
    assert!(story.trace.iter().any(|line| line.matches(":ready").count() == 40));
}

#[test]
fn a_view_enters_only_once_it_is_measured_and_data_epochs_are_brought_forward_for_that() {
    let mut story = backfilling(true);
    story.symptoms(|_, report| report.builds.iter_mut().for_each(|it| it.maintenance = None)).data_epochs.clear();
    story.finish_stages("a", 2).finish_stages("b", 2).wait(1000).expect_views("v stage1 10/16 live load");
    assert!((3..=8).contains(&story.data_epochs.len()), "{:?}", story.data_epochs);
    assert_eq!(committed_state(story.symptoms(|_, _| {}).wait(250)), "ready");
}

#[test]
fn a_recovery_does_not_let_in_a_view_that_does_not_fit_but_the_end_of_its_load_does() {
    let mut story = backfilling(true);
    story.symptoms(|_, report| report.builds.iter_mut().for_each(|it| it.maintenance = Some(0.9)));
    story.finish_stages("a", 2).finish_stages("b", 2).wait(5000).lose("b").symptoms(|_, _| {});
    assert_eq!(committed_state(story.wait(5000)), "stage1");
    assert_eq!(committed_state(story.wait(3000)), "ready");
}

#[test]
fn a_view_waits_out_a_bulk_load_that_ends() {
    let mut story = backfilling(true);
    story.live(10, true, |_| 300).finish_stages("a", 2).finish_stages("b", 2).live(40, true, |_| 300);
    assert_eq!(committed_state(story.expect_views("v stage0 10/16 live load").resume().wait(3000)), "ready");
}

#[test]
fn a_full_cluster_refuses_one_view_within_a_minute_and_the_next_at_once_until_it_has_capacity() {
    for (is_flood, milliseconds) in [(true, 300), (false, 1800)] {
        let mut story = backfilling(true);
        assert_eq!(committed_state(story.live(65, is_flood, |_| milliseconds)), "failed");
        story.skip().create("w", Some(2)).create("u", None).live(5, is_flood, |_| milliseconds);
        assert!(story.trace.join("; ").contains("53000; ok"), "{:?}", story.trace);
        assert!(story.resume().wait(3000).create("w", Some(2)).committed.find("w").is_some());
    }
}

#[test]
fn a_full_cluster_neither_refuses_a_paused_view_nor_keeps_out_one_that_has_trailed() {
    let mut story = backfilling(true);
    story.command(Command::SetRateLimit("v".into(), Some(0))).live(100, true, |_| 300).resume();
    story.command(Command::SetRateLimit("v".into(), None)).finish_stages("a", 2).finish_stages("b", 2);
    assert_eq!(committed_state(story.wait(3000)), "ready");
    story.trailing = [V].into();
    story.live(20, true, |_| 300).has_caught_up = true;
    assert!(story.live(1, true, |_| 300).trailing.is_empty());
}

#[test]
fn a_paused_view_that_stays_behind_on_a_full_cluster_is_refused_as_its_backlog_would_have_no_bound() {
    let mut story = backfilling(true);
    story.command(Command::SetRateLimit("v".into(), Some(0))).live(100, true, |_| 300);
    story.symptoms(|_, report| fall_behind(report));
    assert_eq!(committed_state(story.live(590, true, |_| 300)), "stage0");
    assert_eq!(committed_state(story.live(20, true, |_| 300)), "failed");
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
