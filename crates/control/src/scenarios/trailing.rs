use seamline_core::source::{Secret, Slot, Source, SourceState};

use super::views::backfilling;
use super::*;

const V: RelationId = RelationId(3);
const W: RelationId = RelationId(4);

/// The views `v`, and `w` on it, were whole at the returned epoch, and have trailed for two commits since.
fn trailing() -> (Story, Epoch) {
    let mut story = backfilling(true);
    story.create("w", Some(3)).finish_stages("a", 2).finish_stages("b", 2).wait(2000);
    let whole = story.commit.as_ref().unwrap().epoch;
    story.trailing = [V, W].into();
    story.wait(2000).skip();
    (story, whole)
}

fn last_whole(story: &Story, view: RelationId) -> Option<Epoch> {
    story.commit.as_ref()?.last_whole(view).map(|commit| commit.epoch)
}

/// Creates a table that follows a database through its one slot.
fn follow(name: &str) -> Command {
    let source = Source {
        connector: "postgres".into(),
        options: Vec::new(),
        settings: Secret(String::new()),
        slot: Some("slot".into()),
        owner: String::new(),
        state: SourceState::Ready,
        refreshes: 0,
        retypings: Vec::new(),
        types: Default::default(),
        attached: None,
        late_stamps: None,
        unread_fields: None,
    };
    let relation = Relation {
        source: Some(source.into()),
        ..Relation::new(name.into(), Vec::new(), Kind::Table { key: Vec::new() })
    };
    let slot =
        Slot { database: "db".into(), owner: String::new(), settings: Secret(String::new()), is_superseded: false };
    Command::CreateSource { relation, slot: Some(slot.into()), if_not_exists: false }
}

fn attempts(story: &Story) -> usize {
    story.trace.iter().filter(|line| line.contains("v:rejoin w:rejoin")).count()
}

#[test]
fn commits_carry_the_last_whole_result_across_a_recovery_until_the_view_has_rejoined() {
    let (mut story, whole) = trailing();
    story.lose("b").wait(3000);
    assert_eq!([last_whole(&story, V), last_whole(&story, W)], [Some(whole); 2]);
    story.has_caught_up = true;
    assert_eq!(attempts(story.skip().wait(300)), 1);
    assert_eq!(story.commit.unwrap().trailing, Default::default());
}

#[test]
fn attempts_to_rejoin_are_spaced_and_after_ten_minutes_the_view_fails() {
    let (mut story, _) = trailing();
    (story.has_caught_up, story.can_rejoin) = (true, false);
    assert_eq!(attempts(story.wait(10_000)), 5);
    story.wait(580_000).expect_views("v ready 10/10 -; w ready 10/10 -");
    story.wait(10_000).expect_views("v failed 10/16 -; w failed 10/16 -");
    story.trailing.clear();
    story.command(Command::Refresh(V)).wait(1000).expect_views("v ready 10/10 -; w ready 10/10 -");
}

#[test]
fn further_bulk_changes_through_a_shared_slot_fail_no_view_and_one_that_is_too_costly_still_does() {
    fn backlog<const GROWTH: u64>(barrier: &Barrier, report: &mut EpochReport) {
        for part in &mut report.builds {
            (part.overrun, part.input_rows) = (Some(Overrun::BulkChange), 1 << 40);
            part.waiting_rows = 1000 + GROWTH * barrier.epoch.0;
        }
    }
    let (flood, single): (fn(&Barrier, &mut EpochReport), _) = (backlog::<10>, backlog::<0>);
    for (symptoms, fails) in [(flood, false), (single, true)] {
        let mut story = Story::running(true);
        for name in ["t", "other"] {
            story.command(follow(name));
        }
        story.create("v", Some(2)).finish_stages("a", 2).finish_stages("b", 2).wait(2000);
        let view = story.catalog.find("v").unwrap().0;
        story.trailing = [view].into();
        story.symptoms(symptoms).wait(700_000);
        assert_eq!(story.catalog.get(view).unwrap().failure().is_some(), fails);
    }
}

#[test]
fn a_new_view_is_queued_while_its_upstream_trails() {
    let (mut story, _) = trailing();
    story.create("x", Some(4)).wait(100_000).expect_views("v ready 10/10 -; w ready 10/10 -; x queued 0/0 upstream");
    story.has_caught_up = true;
    story.wait(1000).expect_views("v ready 10/10 -; w ready 10/10 -; x ready 10/10 -");
}

#[test]
fn a_view_that_overruns_its_first_epoch_has_no_whole_result_and_is_refused_as_a_new_one() {
    let mut story = backfilling(true);
    story.trailing = [V].into();
    assert_eq!(last_whole(story.finish_stages("a", 2).finish_stages("b", 2).wait(2000), V), None);
    story.wait(50_000).expect_views("v failed 10/16 -");
}

#[test]
fn a_view_that_was_never_whole_can_be_cancelled_also_during_a_commit() {
    for is_committing in [false, true] {
        let mut story = backfilling(true);
        story.trailing = [V].into();
        story.finish_stages("a", 2).finish_stages("b", 2).wait(2000);
        if is_committing {
            story.stall(UPLOADS).command(Command::Flush).wait(500);
        }
        assert!(story.command(Command::Cancel(V)).resume().wait(1000).committed.get(V).is_none());
    }
    let (mut story, _) = trailing();
    assert!(story.command(Command::Cancel(W)).wait(1000).committed.get(W).is_some());
}

fn replace_v(story: &mut Story) -> &mut Story {
    let relation = Relation::clone(story.committed.get(V).unwrap());
    let Kind::View(view) = &relation.kind else { panic!() };
    let kind = Kind::View(View { state: ViewState::Queued, ..view.clone() });
    story.command(Command::Replace(Relation { kind, ..relation }))
}

#[test]
fn a_replacement_that_is_never_whole_leaves_the_old_view_in_place() {
    let mut story = backfilling(true);
    story.finish_stages("a", 2).finish_stages("b", 2).wait(2000).trailing = [W].into();
    replace_v(&mut story).wait(60_000).expect_views("v ready 10/10 -; v__4 failed 10/16 -");
}

#[test]
fn a_replacement_that_starts_to_trail_during_its_commit_is_swapped_in_only_after_it_rejoins() {
    let mut story = backfilling(true);
    story.finish_stages("a", 2).finish_stages("b", 2).wait(2000).finish_stages("a", 1);
    replace_v(&mut story).wait(2000).finish_stages("a", 2);
    while !story.committed.get(W).unwrap().is_ready() {
        story.resume().stall(|event| matches!(event, Event::Published(_))).wait(10);
    }
    story.trailing = [W].into();
    story.wait(500).resume().wait(2000);
    assert!(story.committed.get(V).is_some(), "the working view was dropped");
    story.has_caught_up = true;
    assert_eq!(story.wait(3000).committed.find("v").unwrap().0, W);
}

/// Otherwise its last whole result would be older than the one that the view it replaces has just shown.
#[test]
fn a_replacement_that_trails_in_the_commit_in_flight_waits_for_the_next_though_it_has_rejoined() {
    let mut story = backfilling(true);
    story.finish_stages("a", 2).finish_stages("b", 2).wait(2000).finish_stages("a", 1);
    replace_v(&mut story).wait(2000).finish_stages("a", 2);
    while !story.committed.get(W).unwrap().is_ready() {
        story.resume().stall(LOG).wait(10);
    }
    story.trailing = [W].into();
    let whole = story.wait(500).stalled.remove(0);
    let next = story.step(whole);
    story.play(next.into()).wait(2000);
    assert!(story.commit.as_ref().unwrap().trailing.cause(W).is_some());
    story.has_caught_up = true;
    assert!(story.wait(3000).trailing.is_empty() && story.catalog.get(V).is_some(), "it was swapped in too soon");
    assert_eq!(story.resume().wait(2000).committed.find("v").unwrap().0, W);
}

/// The estimate after `seconds`, of a backfill whose workers report this.
fn eta(seconds: u64, symptoms: fn(&Barrier, &mut EpochReport)) -> Option<f64> {
    let mut story = backfilling(true);
    story.symptoms(symptoms).wait(1000 * seconds).say("a", ToLeader::Status(0));
    story.status.unwrap().views[0].eta_seconds
}

/// Ten rows a second, of a thousand, from the second second on.
fn steady(barrier: &Barrier) -> (u64, u64) {
    (barrier.at.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis() as u64 / 100 - 10, 1000)
}

#[test]
fn an_eta_is_given_only_while_a_steady_stage_is_most_of_what_is_left() {
    let left = eta(30, |barrier, report| report.builds[0].stage_rows = steady(barrier)).unwrap();
    assert!((left - 70.0).abs() < 3.0, "{left}");
    let before_a_large_stage =
        eta(30, |barrier, report| (report.builds[0].stage_rows, report.builds[0].later_rows) = (steady(barrier), 500));
    let stalled = eta(40, |barrier, report| report.builds[0].stage_rows = (steady(barrier).0.min(300), 1000));
    let at_the_end = eta(101, |barrier, report| report.builds[0].stage_rows = (steady(barrier).0.min(1000), 1000));
    assert_eq!([before_a_large_stage, stalled, at_the_end], [None; 3]);
}

#[test]
fn no_eta_is_given_at_first_or_while_another_backfill_shares_the_threads() {
    assert_eq!(eta(2, |barrier, report| report.builds[0].stage_rows = steady(barrier)), None);
    let mut story = backfilling(true);
    story.create("w", Some(2)).symptoms(|barrier, report| report.builds[0].stage_rows = steady(barrier)).wait(30_000);
    story.say("a", ToLeader::Status(0));
    assert_eq!(story.status.unwrap().views[0].eta_seconds, None);
}
