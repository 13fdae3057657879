use seamline_core::catalog::Cause;
use seamline_core::respread::Respread;
use seamline_core::skew::{Deal, Reader, Salting, Site, Skew};
use seamline_core::{Error, Outgrown};

use super::views::backfilling;
use super::*;

const V: RelationId = RelationId(3);
const W: RelationId = RelationId(4);
const NEXT: RelationId = RelationId(5);

/// The views `v`, and `w` on it, are ready. Any later one stays at its last stage, until [`finish`].
pub(super) fn ready() -> Story {
    let mut story = backfilling(true);
    story.create("w", Some(3));
    finish(&mut story).finish_stages("a", 1).skip();
    story
}

pub(super) fn finish(story: &mut Story) -> &mut Story {
    story.finish_stages("a", 2).finish_stages("b", 2).wait(3000)
}

/// The same, once `v` and `w` have trailed for two seconds with these symptoms.
fn trailing(symptoms: fn(&Barrier, &mut EpochReport)) -> Story {
    let mut story = ready();
    story.trailing = [V, W].into();
    story.symptoms(symptoms).wait(2000);
    story
}

fn parts(report: &mut EpochReport, view: RelationId) -> impl Iterator<Item = &mut BuildProgress> {
    report.builds.iter_mut().filter(move |part| part.view == view)
}

/// Has so many changes wait for `v` on each worker, whose part of its input has 100 rows.
fn backlog<const ROWS: u64>(_: &Barrier, report: &mut EpochReport) {
    parts(report, V).for_each(|part| (part.waiting_rows, part.input_rows, part.is_behind) = (ROWS, 100, true));
}

fn outgrown(_: &Barrier, report: &mut EpochReport) {
    report.outgrown =
        vec![Outgrown { view: V, key: vec![0], needs_levels: false, index_candidates: Vec::new(), skews: Vec::new() }];
}

fn refusal() -> Option<Error> {
    Some(SqlState::REFUSED.error("too much"))
}

fn shadows(story: &Story) -> Vec<(RelationId, Cause, &'static str)> {
    let shadows = story.committed.shadows();
    shadows.map(|(_, it, shadow)| (shadow.of, shadow.cause, it.view().unwrap().state.name())).collect()
}

fn barriers_with(story: &Story, definition: &str) -> usize {
    story.trace.iter().filter(|line| line.contains(definition)).count()
}

/// Replaces `v` in place, with a view that is ready at once.
pub(super) fn replace_v(story: &mut Story) -> &mut Story {
    let mut relation = Relation::clone(story.committed.get(V).unwrap());
    let Kind::View(view) = &mut relation.kind else { panic!() };
    (view.state, view.inherited_key) = (ViewState::Ready { rows_scanned: 0 }, Some(Vec::new()));
    relation.evolution.version += 1;
    story.command(Command::Replace(relation))
}

#[test]
fn a_view_starts_again_unseen_if_clearly_more_changes_wait_than_its_inputs_have_rows() {
    assert_eq!(shadows(&trailing(backlog::<125>)), []);
    let mut story = trailing(backlog::<126>);
    story.command(Command::Rename {
        name: "v".into(),
        noun: Noun::MaterializedView,
        if_exists: false,
        column: None,
        to: "renamed".into(),
    });
    story.lose("b").wait(3000).expect_views("renamed ready 10/10 -; w ready 10/10 -");
    assert_eq!(shadows(&story), [(V, Cause::Backlog(1_260_000), "backfilling")]);
    assert_eq!(barriers_with(finish(&mut story), "keeps_rows: false"), 1);
    assert_eq!((shadows(&story), story.committed.find("renamed").unwrap().0), (vec![], V));
}

#[test]
fn after_a_refusal_the_view_goes_on_until_twice_as_many_changes_wait() {
    let mut story = trailing(backlog::<200>);
    story.symptoms(|barrier, report| {
        backlog::<400>(barrier, report);
        parts(report, NEXT).for_each(|part| part.hopeless = refusal());
    });
    story.wait(60_000).expect_views("v ready 10/10 -; w ready 10/10 -");
    assert_eq!(
        (shadows(&story), story.committed.superseded().count()),
        (vec![(V, Cause::Backlog(2_000_000), "failed")], 0)
    );
    assert_eq!(shadows(story.symptoms(backlog::<401>).wait(2000)), [(V, Cause::Backlog(4_010_000), "backfilling")]);
    story.trailing.clear();
    assert_eq!(shadows(story.wait(2000)), []);
}

#[test]
fn or_until_most_rows_of_its_inputs_are_gone() {
    let mut story = trailing(|barrier, report| {
        backlog::<400>(barrier, report);
        parts(report, NEXT).for_each(|part| part.hopeless = refusal());
    });
    assert_eq!(shadows(&story)[0].2, "failed");
    story.symptoms(|_, report| parts(report, V).for_each(|part| (part.waiting_rows, part.input_rows) = (200, 1)));
    assert_eq!(shadows(story.wait(2000))[0].2, "backfilling");
}

#[test]
fn a_view_whose_catching_up_is_hopeless_fails_only_if_its_shadow_does() {
    let mut story = trailing(|_, report| parts(report, V).for_each(|part| part.hopeless = refusal()));
    story.wait(20_000).expect_views("v ready 10/10 -; w ready 10/10 -");
    story.symptoms(|_, report| {
        report.builds.iter_mut().filter(|it| it.view != W).for_each(|it| it.hopeless = refusal())
    });
    story.wait(2000).expect_views("v failed 10/16 -; w failed 10/16 -");
    assert_eq!(shadows(&story), []);
}

#[test]
fn an_outgrown_view_keeps_its_rows_unless_it_has_errors() {
    let with_errors: fn(&Barrier, &mut EpochReport) = |_, report| report.failing = vec![V];
    for (symptoms, expected) in [(with_errors, "keeps_rows: false"), (|_, _| {}, "keeps_rows: true")] {
        let mut story = ready();
        assert_eq!(shadows(story.symptoms(outgrown).wait(5000)), [(V, Cause::Outgrown, "backfilling")]);
        assert_eq!(barriers_with(finish(story.symptoms(symptoms)), expected), 1);
    }
}

/// Asks for a view to be built again with these `hot` keys, of which only the first is needed.
fn respread(view: RelationId, state_version: (u32, u32), hot: &[u32]) -> Command {
    let site = Site { on: RelationId(2), key: vec![0], is_derived: false, reader: Reader::Ranking(None) };
    let salting = Salting { hot: hot.to_vec(), salts: 32, deal: Deal::By(Vec::new()) };
    let skews = vec![Skew { site, salting, hottest: vec![hot[0]], contested: Vec::new() }];
    Command::Respread(Box::new(Respread { view, state_version, key: vec![0], skews, index_candidates: Vec::new() }))
}

fn hot_keys(story: &Story, view: RelationId) -> Vec<u32> {
    let skews = &story.committed.get(view).unwrap().view().unwrap().skews;
    skews.iter().flat_map(|skew| skew.salting.hot.clone()).collect()
}

#[test]
fn a_view_is_built_again_once_for_its_hot_keys_and_adopts_those_of_others() {
    let mut story = ready();
    story.command(respread(V, (0, 0), &[1, 2])).command(respread(V, (0, 0), &[7])).wait(3000);
    assert_eq!(shadows(&story), [(V, Cause::Outgrown, "backfilling")]);
    finish(&mut story).command(respread(V, (0, 0), &[7])).wait(3000);
    assert_eq!((shadows(&story), hot_keys(&story, V)), (Vec::new(), vec![1, 2]));
    finish(story.command(respread(W, (0, 0), &[1, 3])).wait(3000));
    assert_eq!(hot_keys(&story, W), [1, 2]);
}

#[test]
fn a_shadow_for_hot_keys_gives_way_to_one_for_an_outgrown_plan() {
    let mut story = ready();
    story.command(respread(V, (0, 0), &[1])).wait(3000).symptoms(outgrown).wait(5000);
    let shadows = Vec::from_iter(story.committed.shadows().map(|(id, ..)| id));
    assert_eq!(shadows, [RelationId(NEXT.0 + 1)]);
}

#[test]
fn the_refused_shadow_of_an_outgrown_view_is_tried_again_ever_less_often() {
    let mut story = ready();
    story.symptoms(|barrier, report| {
        outgrown(barrier, report);
        parts(report, NEXT).for_each(|part| part.hopeless = refusal());
    });
    story.wait(100_000).expect_views("v ready 10/10 -; w ready 10/10 -");
    assert_eq!(barriers_with(&story, ":failed"), 5);
}

#[test]
fn the_shadow_of_an_outgrown_view_waits_for_room_only_while_no_view_waits_for_it() {
    for trails in [false, true] {
        let mut story = ready();
        story.trailing.extend([V, W].into_iter().filter(|_| trails));
        story.costs.insert(NEXT, 1700);
        story.symptoms(|barrier, report| {
            outgrown(barrier, report);
            (report.row_count, report.cost, report.steady_cost) = (1, 1.0, 1.0);
        });
        let took = |it: &Story| 100 + it.view_times().map(|(_, time)| time.as_millis() as u64).sum::<u64>();
        story.live(10, false, took).resume().finish_stages("a", 2).live(20, false, took);
        assert_eq!(barriers_with(&story, "keeps_rows") > 0, trails);
    }
}

#[test]
fn a_shadow_keeps_nothing_from_being_dropped_or_replaced() {
    let mut story = trailing(backlog::<200>);
    let names = vec!["v".into(), "w".into()];
    story.skip().command(Command::Drop { names, noun: Noun::MaterializedView, if_exists: false, cascade: false });
    assert_eq!(story.drop_table("t", false).wait(1000).committed.with_shadows().count(), 0);

    let mut story = trailing(backlog::<200>);
    assert_eq!(barriers_with(replace_v(&mut story).wait(2000), "Swap("), 1);
    assert_eq!(shadows(&story), []);
}

#[test]
fn readers_are_built_on_a_replacement_and_swapped_with_it_after_an_unused_epoch() {
    let mut story = ready();
    story.create("x", Some(4));
    finish(&mut story).finish_stages("a", 1);
    let (x, cause) = (NEXT, Cause::Replacement(RelationId(6)));
    assert_eq!(shadows(replace_v(&mut story).wait(5000)), [(W, cause, "backfilling"), (x, cause, "queued")]);
    assert_eq!(barriers_with(&story, "Swap"), 0);

    finish(story.skip());
    let epoch = |line: &String| line.split([' ', '!']).next()?.parse::<u64>().ok();
    let at = story.trace.iter().position(|line| line.contains("SwapTogether")).unwrap();
    assert_eq!(story.trace[..at].iter().rev().find_map(epoch).unwrap() + 2, epoch(&story.trace[at]).unwrap());
    let upstream = [W, x].map(|id| story.committed.get(id).unwrap().upstream());
    assert_eq!((shadows(&story), upstream), (vec![], [vec![V], vec![W]]));
}

#[test]
fn a_replacement_is_refused_if_a_reader_is_and_cancelled_with_its_shadows() {
    let mut story = ready();
    replace_v(&mut story).wait(2000).command(Command::Cancel(NEXT)).wait(1000);
    assert_eq!(story.committed.with_shadows().count(), 3);
    replace_v(&mut story).symptoms(|_, report| report.builds.iter_mut().for_each(|it| it.hopeless = refusal()));
    story.wait(2000).expect_views("v ready 10/10 -; w ready 10/10 -; v__7 failed 0/0 -");
    assert_eq!(shadows(&story), []);
}
