use seamline_core::plan::{JoinKind, JoinStrategy};

use super::views::backfilling;
use super::*;

const V: RelationId = RelationId(3);

fn upkeep(report: &mut EpochReport, changes: u64, milliseconds: u64) {
    report.row_count = changes;
    report.builds.iter_mut().for_each(|build| build.upkeep = Duration::from_millis(milliseconds));
}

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

#[test]
fn a_costly_view_is_refused_even_though_it_is_built() {
    let mut story = backfilling(true);
    story.symptoms(|_, report| upkeep(report, 100, 240)).finish_stages("a", 2).finish_stages("b", 2).wait(11_000);
    assert_eq!(committed_state(&story), "failed");
}

#[test]
fn only_a_join_of_many_with_many_has_to_show_what_live_changes_cost_it() {
    let state_after = |is_grouped: bool, milliseconds| {
        let rows = || Box::new(Plan::Scan { relation: RelationId(2), columns: vec![0] });
        let groups = Box::new(Plan::Aggregate { input: rows(), keys: vec![0], aggregates: Vec::new() });
        let (right, kind) = (if is_grouped { groups } else { rows() }, JoinKind::Inner);
        let mut story = Story::running(true);
        story.create("t", None).finish_stages("a", 2).finish_stages("b", 2).symptoms(|_, report| {
            report.row_count = 10_000;
            report.builds.iter_mut().for_each(|build| build.rows_total = 1_000_000);
        });
        let join = Plan::Join {
            left: rows(),
            right,
            kind,
            on: vec![(0, 0)],
            condition: None,
            strategy: JoinStrategy::ManyToMany,
        };
        committed_state(story.wait(1000).create_as("v", Some(join)).wait(milliseconds))
    };
    assert_eq!(
        [state_after(true, 0), state_after(false, 2500), state_after(false, 3500)],
        ["ready", "stage1", "ready"]
    );
}

/// A view is built, while each epoch takes 400 ms.
fn crowded(epochs: usize, symptoms: fn(&Barrier, &mut EpochReport)) -> Story {
    let mut story = backfilling(true);
    story.symptoms(symptoms).slow_epochs(10, 400).finish_stages("a", 2).finish_stages("b", 2).slow_epochs(epochs, 400);
    story
}

/// Its upkeep takes a third of a thread, and producers are pushed back now and then.
fn near_capacity(barrier: &Barrier, report: &mut EpochReport) {
    upkeep(report, 200_000, 130);
    report.pushed_back = barrier.epoch.0.is_multiple_of(3);
}

#[test]
fn epochs_that_are_back_to_back_have_room_for_a_view_once_all_has_been_calm_for_a_while() {
    let after = |epochs| committed_state(&crowded(epochs, |_, report| upkeep(report, 200_000, 130)));
    assert_eq!([after(10), after(30)], ["stage1", "ready"]);
}

#[test]
fn but_not_if_streams_need_every_one_of_them() {
    let mut story = backfilling(true);
    story.symptoms(|_, report| upkeep(report, 200_000, 130)).slow_epochs(10, 1000);
    story.finish_stages("a", 2).finish_stages("b", 2).slow_epochs(30, 1000).expect_views("v stage1 10/16 live load");
}

#[test]
fn an_ordinary_view_waits_for_a_high_load_to_pass() {
    let mut story = crowded(100, near_capacity);
    story.expect_views("v stage1 10/16 live load");
    story.symptoms(|_, report| upkeep(report, 20_000, 20)).resume().wait(3000);
    assert_eq!(committed_state(&story), "ready");
}

#[test]
fn and_is_refused_if_it_does_not() {
    assert_eq!(committed_state(crowded(160, near_capacity).resume()), "failed");
}

#[test]
fn unless_the_load_takes_whatever_there_is() {
    let bulk_load = |_: &Barrier, report: &mut EpochReport| {
        upkeep(report, 200_000, 200);
        report.pushed_back = true;
    };
    assert_eq!(committed_state(crowded(100, bulk_load).resume()), "ready");
}

#[test]
fn a_view_that_trails_is_refused_only_if_there_is_no_room() {
    let outcome = |is_busy: bool| {
        let mut story = backfilling(true);
        story.symptoms(|_, report| report.builds.iter_mut().for_each(|build| build.is_trailing = true));
        committed_state(if is_busy { story.slow_epochs(170, 400).resume() } else { story.wait(200_000) })
    };
    assert_eq!((outcome(true), outcome(false)), ("failed".into(), "stage0".into()));
}

#[test]
fn or_if_it_never_stops_trailing() {
    let mut story = backfilling(true);
    story.symptoms(|_, report| report.builds.iter_mut().for_each(|build| build.is_trailing = true));
    assert_eq!(committed_state(story.wait(310_000)), "failed");
}

#[test]
fn neither_a_slow_machine_nor_one_heavy_epoch_gets_a_view_refused() {
    let mut story = backfilling(true);
    story.symptoms(|_, report| upkeep(report, 100, 20)).slow_epochs(20, 2000);
    story.symptoms(|barrier, report| upkeep(report, 100, if barrier.epoch.0 % 8 == 0 { 1400 } else { 20 }));
    story.slow_epochs(20, 1500).finish_stages("a", 2).finish_stages("b", 2).resume().wait(3000);
    assert_eq!(committed_state(&story), "ready");
}

#[test]
fn but_one_heavy_epoch_after_another_does() {
    let mut story = backfilling(true);
    story.symptoms(|barrier, report| upkeep(report, 100, if barrier.epoch.0 % 8 == 0 { 2000 } else { 0 })).wait(60_000);
    assert_eq!(committed_state(&story), "failed");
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
