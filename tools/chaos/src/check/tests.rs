//! The checker must be able to fail: each test plants a violation in a small, sound history.

use super::Promise::{self, *};
use super::{Verdict, judge};
use crate::feeds::{Fed, Part, System};
use crate::history::{
    Call, Change, Copier, Ending, Event, FedRead, Goal, Harm, Listed, Outcome, Read, Rows, Statement, Stray, SurgeRead,
    Time,
};
use crate::model::{Lookup, Relation, Shape, ViewId, note_rows};

const VIEW: ViewId = ViewId(1);
const REFUSED_VIEW: ViewId = ViewId(2);
const LOOKUP: Relation = Relation::Lookup(Lookup::Amounts { kind: 1, from: 40, to: 50 });

fn second(n: u64) -> Time {
    Time(n * 1_000_000)
}

fn error(code: &str) -> Outcome {
    Outcome::Error { code: code.into(), message: String::new() }
}

/// A call that takes half of the given second.
fn call(at: u64, outcome: Outcome) -> Call {
    Call { worker: "w".into(), began: second(at), ended: Time(second(at).0 + 500_000), outcome }
}

fn rows<const N: usize>(rows: &[[i64; N]]) -> Rows {
    rows.iter().map(|row| row.map(Some).to_vec()).collect()
}

fn sheet(n: i64) -> Rows {
    rows(&[[0, 0, n], [0, 1, n], [0, 2, n], [0, 3, n]])
}

fn wrote(at: u64, statement: Statement, outcome: Outcome) -> Event {
    Event::Wrote { statement, call: call(at, outcome) }
}

fn create(at: u64, view: ViewId, outcome: Outcome) -> Event {
    let (shape, rate_limit) = (Shape::GrandTotal, Some(10));
    wrote(at, Statement::Create { view, shape, rate_limit, background: true, elsewhere: false }, outcome)
}

fn replace(at: u64, version: i64, background: bool, outcome: Outcome) -> Event {
    wrote(at, Statement::Replace { version, shape: Shape::GrandTotal, rate_limit: None, background }, outcome)
}

fn block(at: u64, ending: Ending, outcome: Outcome) -> Event {
    wrote(at, Statement::Block { change: Change::Increment { number: 5, upsert: false }, ending }, outcome)
}

fn listing(at: u64, view: ViewId, state: &str, rows_scanned: i64) -> Event {
    let views = vec![Listed { view, state: state.into(), rows_scanned: Some(rows_scanned), error: None }];
    Event::Listing { views, call: call(at, Outcome::Ok) }
}

fn evolution_read(cells: [i64; 7]) -> Event {
    Event::EvolutionRead { cells: cells.map(Some).into(), call: call(3, Outcome::Ok) }
}

fn surges_read(at: u64, how: SurgeRead, epoch: i64, rows: i64) -> Event {
    Event::SurgesRead { how, cells: vec![Some(epoch), Some(rows)], call: call(at, Outcome::Ok) }
}

fn failed_read(at: u64, code: &str) -> Event {
    let call = call(at, error(code));
    Event::Read(Read { pinned: call.ended, call, parts: vec![], failed_on: Some(Relation::View(VIEW)) })
}

fn batch(at: u64, offset: i64, rows: Rows) -> Event {
    Event::Batch { producer: 0, offset, due: second(at), at: second(at), rows }
}

fn acknowledged(at: u64, offset: i64, epoch: i64) -> Event {
    Event::Acknowledged { stream: 0, producer: 0, offset, epoch, at: second(at) }
}

/// What a read at a second gives once both batches, increments 0 and 1, and note 0 have taken effect.
fn read(at: u64, epoch: i64) -> Read {
    let parts = vec![
        (Relation::Epoch, rows(&[[epoch]])),
        (Relation::Offsets, rows(&[[0, 2]])),
        (Relation::Events, rows(&[[3, 0, 2, 1, 1, 30], [6, 0, 2, 1, 1, 40]])),
        (Relation::Ledger, sheet(1 + 4)),
        (Relation::Notes, note_rows(0).into_iter().collect()),
        (Relation::View(VIEW), rows(&[[2, 6, 70]])),
        (Relation::Epoch, rows(&[[epoch]])),
        (LOOKUP, rows(&[[6, 1, 40]])),
        (Relation::Replaced, rows(&[[2, 6, 70, 0]])),
    ];
    let call = call(at, Outcome::Ok);
    Read { pinned: call.ended, call, parts, failed_on: None }
}

/// Such a read, with some parts replaced.
fn read_but(at: u64, epoch: i64, changes: &[(Relation, Rows)]) -> Event {
    let mut read = read(at, epoch);
    for (relation, rows) in changes {
        read.parts.iter_mut().rfind(|(part, _)| part == relation).unwrap().1 = rows.clone();
    }
    Event::Read(read)
}

fn after_first_batch() -> [(Relation, Rows); 5] {
    let events = rows(&[[3, 0, 1, 1, 1, 10]]);
    [
        (Relation::Offsets, rows(&[[0, 1]])),
        (Relation::Events, events),
        (Relation::View(VIEW), rows(&[[1, 3, 10]])),
        (LOOKUP, Rows::default()),
        (Relation::Replaced, rows(&[[1, 3, 10, 0]])),
    ]
}

fn sound() -> Vec<Event> {
    let increment = |number| Statement::Increment { number, doomed: false };
    vec![
        Event::Start { seed: 0, own_faults: true, is_timed: true },
        create(1, VIEW, Outcome::Ok),
        evolution_read([200, 20100, 200, 20100, 3, 3, 3]),
        Event::Surged { count: 2, at: second(2) },
        surges_read(3, SurgeRead::Table, 4, 12),
        create(1, REFUSED_VIEW, error("57P03")),
        Event::Opened { stream: 0, producer: 0, worker: "w".into(), from: 1, at: second(2) },
        batch(2, 1, rows(&[[3, 0, 1, 1, 1, 10]])),
        acknowledged(3, 1, 5),
        failed_read(4, "55000"),
        Event::Fault { what: "kill".into(), harm: Harm::LoneKill, victims: vec![], at: second(5) },
        Event::Healed { what: "restart".into(), at: second(9) },
        wrote(6, increment(0), Outcome::Ok),
        wrote(7, increment(1), error("40003")),
        wrote(8, increment(2), error("57P03")),
        wrote(9, increment(3), Outcome::TimedOut),
        wrote(10, Statement::Insert { note: 0, copy: false }, Outcome::Ok),
        Event::Stray { stream: 0, why: Stray::Fenced, offset: 2, at: second(11) },
        Event::Closed { stream: 0, outcome: error("Aborted"), at: second(12) },
        Event::Awaited { goal: Goal::Service, what: "service".into(), from: second(12), to: second(13), reached: true },
        Event::Awaited { goal: Goal::Departure, what: "exit".into(), from: second(12), to: second(13), reached: true },
        held(125),
        listing(14, VIEW, "backfilling", 130),
        wrote(14, Statement::Pause { view: VIEW }, Outcome::Ok),
        listing(15, VIEW, "backfilling", 110),
        wrote(16, Statement::Resume { view: VIEW, rate_limit: 10 }, Outcome::Ok),
        replace(0, 0, false, Outcome::Ok),
        wrote(16, Statement::Block { change: Change::Note(9), ending: Ending::Rollback }, Outcome::Ok),
        Event::Calm { from: second(16), to: second(40) },
        batch(18, 2, rows(&[[3, 0, 2, 1, 1, 30], [6, 0, 2, 1, 1, 40]])),
        acknowledged(19, 2, 10),
        Event::Read(read(20, 10)),
        Event::Read(read(21, 10)),
        Event::Read(read(22, 20)),
        pairs(22, 20, 4),
        copied(Copier::Statement, Outcome::Ok, Some(10)),
        copied(Copier::Backup, Outcome::Ok, Some(10)),
        Event::Fault { what: "outage".into(), harm: Harm::Disruption, victims: vec![], at: second(25) },
        Event::Expiring { time: second(20), at: second(21) },
        expiry_read(25, Rows::default()),
        subscribed(rows(&[[5, 1, 1, 3, 10], [10, -1, 1, 3, 10], [10, 1, 2, 6, 70], [10, 0, 0, 0, 0]]), Outcome::Ok),
    ]
}

fn held(bytes: u64) -> Event {
    Event::Held { node: "w".into(), bytes, budget: 100, at: second(13) }
}

/// A copy of the view as it is from epoch 10 on, which claims to be of this epoch.
fn copied(by: Copier, made: Outcome, epoch: Option<i64>) -> Event {
    Event::Copied { by, relation: Relation::View(VIEW), made, found: epoch.map(|epoch| (epoch, rows(&[[2, 6, 70]]))) }
}

fn expiry_read(at: u64, rows: Rows) -> Event {
    Event::ExpiryRead { rows, call: call(at, Outcome::Ok) }
}

fn pairs(at: u64, epoch: i64, count: i64) -> Event {
    let mut read = read(at, epoch);
    read.parts.push((Relation::Pairs, rows(&[[count]])));
    Event::Read(read)
}

fn subscribed(rows: Rows, outcome: Outcome) -> Event {
    Event::Subscribed { relation: Relation::View(VIEW), rows, call: call(23, outcome) }
}

/// Adds events to the sound history. They must break these promises, and no others.
#[track_caller]
fn assert_breaks(planted: impl IntoIterator<Item = Event>, promises: &[Promise]) {
    let report = judge(&sound().into_iter().chain(planted).collect::<Vec<_>>());
    assert_eq!(report.broken(), promises, "{report}");
    assert_eq!(report.verdict() == Verdict::Passed, promises.is_empty());
}

#[test]
fn a_sound_history_tests_and_keeps_every_promise() {
    assert_breaks([], &[]);
}

#[test]
fn an_untested_promise_fails_the_run() {
    let mut history = sound();
    history.retain(|event| !matches!(event, Event::Calm { .. }));
    let report = judge(&history);
    assert_eq!((report.untested(), report.verdict()), (vec![Fresh], Verdict::Failed));
}

#[test]
fn a_wrong_view() {
    assert_breaks([read_but(30, 30, &[(Relation::View(VIEW), rows(&[[2, 6, 71]]))])], &[ViewsExact]);
    assert_breaks([read_but(30, 30, &[(Relation::View(VIEW), rows(&[[2, 6, 70], [2, 6, 70]]))])], &[ViewsExact]);
}

#[test]
fn a_view_that_the_cluster_itself_finds_wrong() {
    let verified = |differences| Event::Verified { view: VIEW, differences, call: call(30, Outcome::Ok) };
    assert_breaks([verified(Rows::default())], &[]);
    assert_breaks([verified(rows(&[[1, 0]]))], &[ViewsExact]);
}

#[test]
fn a_view_that_fails_though_its_query_does_not() {
    let mut read = read(30, 30);
    read.parts.truncate(5);
    (read.call.outcome, read.failed_on) = (error("22012"), Some(Relation::View(VIEW)));
    assert_breaks([Event::Read(read)], &[ViewsExact, DocumentedErrors]);
}

#[test]
fn a_view_read_before_its_backfill_ends() {
    assert_breaks([listing(30, VIEW, "backfilling", 140)], &[UnreadableUntilReady]);
    assert_breaks([failed_read(30, "55000")], &[UnreadableUntilReady]);
}

#[test]
fn a_transaction_that_moves_on() {
    assert_breaks([read_but(30, 30, &[(Relation::Epoch, rows(&[[31]]))])], &[OneEpoch]);
}

#[test]
fn an_epoch_with_two_contents() {
    assert_breaks([read_but(30, 20, &[(Relation::Ledger, sheet(1 + 4 + 64))])], &[SameContents]);
}

#[test]
fn an_epoch_that_goes_back() {
    assert_breaks([Event::Read(read(30, 15))], &[EpochsAdvance]);
    assert_breaks([Event::Read(read(22, 15))], &[]);
}

#[test]
fn an_acknowledged_write_that_a_read_misses() {
    assert_breaks(
        [wrote(29, Statement::Delete { note: 0 }, Outcome::Ok), Event::Read(read(30, 30))],
        &[ReadsSeeWrites],
    );
    let insert = wrote(29, Statement::Insert { note: 1, copy: true }, Outcome::Ok);
    assert_breaks([insert, Event::Read(read(30, 30))], &[ReadsSeeWrites]);
}

#[test]
fn committed_data_that_vanishes() {
    assert_breaks([read_but(30, 30, &[(Relation::Ledger, sheet(1))])], &[DataSurvives]);
    assert_breaks([read_but(30, 30, &after_first_batch())], &[ReadsSeeWrites, DataSurvives]);
}

#[test]
fn ddl_that_is_undone() {
    assert_breaks([failed_read(30, "42P01")], &[DdlSurvives]);
    let drop = || wrote(29, Statement::Drop { view: VIEW }, Outcome::Ok);
    assert_breaks([drop(), failed_read(30, "42P01")], &[]);
    assert_breaks([drop(), listing(30, VIEW, "ready", 0)], &[DdlSurvives]);
}

#[test]
fn a_listing_that_shows_uncommitted_ddl() {
    let view = ViewId(3);
    assert_breaks([create(0, view, error("40003"))], &[]);
    assert_breaks([create(0, view, error("40003")), listing(0, view, "queued", 0)], &[DdlSurvives]);
    let unlisted = Event::Listing { views: vec![], call: call(29, Outcome::Ok) };
    assert_breaks([wrote(29, Statement::Drop { view: VIEW }, error("57P03")), unlisted], &[DdlSurvives]);
}

#[test]
fn an_acknowledgement_before_its_commit() {
    let again = Event::Opened { stream: 0, producer: 0, worker: "w".into(), from: 2, at: second(28) };
    assert_breaks([again.clone(), acknowledged(29, 2, 30), Event::Read(read(30, 30))], &[]);
    assert_breaks([again, acknowledged(29, 2, 40), Event::Read(read(30, 30))], &[AcknowledgedAfterCommit]);
    assert_breaks([batch(50, 3, Rows::default()), acknowledged(51, 3, 20)], &[AcknowledgedAfterCommit]);
}

#[test]
fn an_acknowledgement_out_of_turn() {
    assert_breaks([acknowledged(29, 1, 20)], &[AcknowledgedAfterCommit]);
}

#[test]
fn half_a_batch_or_a_batch_applied_again() {
    for events in [rows(&[[3, 0, 2, 1, 1, 30]]), rows(&[[3, 0, 1, 1, 1, 10], [6, 0, 2, 1, 1, 40]])] {
        assert_breaks([read_but(30, 30, &[(Relation::Events, events)])], &[ExactlyOnce]);
    }
    assert_breaks([read_but(30, 30, &[(Relation::Offsets, rows(&[[0, 3]]))])], &[ExactlyOnce]);
}

#[test]
fn a_fenced_stream_that_is_heard() {
    let events = rows(&[[3, 0, 2, 1, 1, 30], [6, 0, 2, 1, 1, 40], [-1, -1, 2, 0, 0, 0]]);
    assert_breaks([read_but(30, 30, &[(Relation::Events, events)])], &[ExactlyOnce, Fencing]);
    let stray = Event::Stray { stream: 1, why: Stray::Gap, offset: 9, at: second(30) };
    assert_breaks([stray, Event::Closed { stream: 1, outcome: Outcome::Ok, at: second(31) }], &[Fencing]);
}

#[test]
fn part_of_a_statement() {
    let uneven = rows(&[[0, 0, 5], [0, 1, 5], [0, 2, 5], [0, 3, 5 + 64]]);
    assert_breaks([read_but(30, 30, &[(Relation::Ledger, uneven)])], &[Atomic]);
    let partial = note_rows(0).into_iter().skip(1).collect();
    assert_breaks([read_but(30, 30, &[(Relation::Notes, partial)])], &[Atomic]);
}

#[test]
fn an_increment_lost_or_repeated() {
    let lost = wrote(29, Statement::Increment { number: 4, doomed: false }, Outcome::Ok);
    assert_breaks([lost, Event::Read(read(30, 30))], &[ReadsSeeWrites, IncrementsCount]);
    assert_breaks([read_but(30, 30, &[(Relation::Ledger, sheet(2 + 4))])], &[IncrementsCount]);
}

#[test]
fn a_refused_statement_that_takes_effect() {
    assert_breaks([read_but(30, 30, &[(Relation::Ledger, sheet(1 + 4 + 16))])], &[RefusedIsUndone]);
    assert_breaks([listing(1, REFUSED_VIEW, "queued", 0)], &[RefusedIsUndone]);
}

#[test]
fn a_statement_of_unknown_outcome_may_take_effect_late() {
    assert_breaks([read_but(30, 30, &[(Relation::Ledger, sheet(1 + 4 + 64))])], &[]);
}

#[test]
fn an_undocumented_error() {
    assert_breaks([failed_read(30, "XX000")], &[DocumentedErrors]);
    assert_breaks([failed_read(30, "40003")], &[DocumentedErrors]);
    assert_breaks(
        [Event::Closed { stream: 1, outcome: error("InvalidArgument"), at: second(30) }],
        &[DocumentedErrors],
    );
}

#[test]
fn a_backfill_that_fails_starts_over_or_hurries() {
    assert_breaks([listing(16, VIEW, "failed", 0)], &[BackfillsFinish]);
    assert_breaks([listing(16, VIEW, "backfilling", 20)], &[LittleRescanned]);
    assert_breaks([listing(16, VIEW, "backfilling", 200)], &[RateLimit]);
}

#[test]
fn a_cluster_that_is_stuck_or_crashes() {
    let vain = |goal| Event::Awaited { goal, what: String::new(), from: second(30), to: second(90), reached: false };
    assert_breaks([vain(Goal::Service)], &[Recovers]);
    assert_breaks([vain(Goal::Departure)], &[LeavesPromptly]);
    assert_breaks([held(126)], &[WithinMemory]);
    assert_breaks([vain(Goal::Backfills)], &[BackfillsFinish]);
    assert_breaks([Event::Crashed { node: "w".into(), status: "abort".into(), at: second(30) }], &[Recovers]);
}

#[test]
fn commits_that_resume_late() {
    let kill = || Event::Fault { what: "kill".into(), harm: Harm::LoneKill, victims: vec![], at: second(50) };
    assert_breaks([kill(), wrote(59, Statement::Flush, Outcome::Ok)], &[]);
    assert_breaks([kill(), wrote(60, Statement::Flush, Outcome::Ok)], &[ResumesPromptly]);
}

#[test]
fn a_subscriber_that_is_told_too_much_too_little_or_out_of_turn() {
    assert_breaks([subscribed(rows(&[[20, 0, 0, 0, 0]]), error("57P03"))], &[]);
    for told in [[20, 1, 2, 6, 70], [20, -1, 2, 6, 70], [20, -1, 1, 3, 10], [9, 0, 0, 0, 0]] {
        assert_breaks([subscribed(rows(&[told]), Outcome::Ok)], &[SubscribersExact]);
    }
    assert_breaks([subscribed(Rows::default(), error("72000"))], &[DocumentedErrors]);
}

/// The event 6 is deleted at epoch 30, of which the view's subscriber hears only at `heard`.
fn deletion_heard_at(heard: i64) -> Vec<Event> {
    let (kept, deleted) = ([3, 0, 2, 1, 1, 30], [6, 0, 2, 1, 1, 40]);
    let read = [
        (Relation::Offsets, rows(&[[0, 3]])),
        (Relation::Events, rows(&[kept])),
        (Relation::View(VIEW), rows(&[[1, 3, 30]])),
        (LOOKUP, Rows::default()),
        (Relation::Replaced, rows(&[[1, 3, 30, 0]])),
    ];
    let events = [([10, 1], kept), ([10, 1], deleted), ([30, -1], deleted), ([40, 0], [0; 6])];
    let events = events.iter().map(|(head, row)| head.iter().chain(row).copied().map(Some).collect()).collect();
    let of_table = |relation, rows| Event::Subscribed { relation, rows, call: call(52, Outcome::Ok) };
    vec![
        batch(50, 3, rows(&[[6]])),
        read_but(51, 30, &read),
        subscribed(rows(&[[heard, -1, 2, 6, 70], [heard, 1, 1, 3, 30], [heard, 0, 0, 0, 0]]), Outcome::Ok),
        of_table(Relation::Events, events),
        of_table(Relation::Accounts, rows(&[[10, 0], [40, 0]])),
    ]
}

fn computed(view: ViewId, at: u64) -> Event {
    Event::Computed { view, worker: "w".into(), at: second(at) }
}

#[test]
fn a_subscriber_may_be_behind_a_read_only_while_its_view_trails_and_it_gets_no_progress() {
    let late_with = |events: Vec<Event>| events.into_iter().chain(deletion_heard_at(40));
    assert_breaks(deletion_heard_at(30), &[]);
    assert_breaks(late_with(vec![computed(VIEW, 51)]), &[]);
    assert_breaks(late_with(vec![]), &[SubscribersExact]);
    assert_breaks(late_with(vec![computed(VIEW, 50), computed(REFUSED_VIEW, 51)]), &[SubscribersExact]);
    let progress = subscribed(rows(&[[30, 0, 0, 0, 0]]), Outcome::Ok);
    assert_breaks(late_with(vec![computed(VIEW, 51), progress]), &[SubscribersExact]);
}

#[test]
fn a_copy_of_a_view_that_trails_must_equal_its_recomputation() {
    let copy_of = |row| {
        let (relation, found) = (Relation::View(VIEW), Some((30, rows(&[row]))));
        let copy = Event::Copied { by: Copier::Backup, relation, made: Outcome::Ok, found };
        deletion_heard_at(40).into_iter().chain([computed(VIEW, 51), copy])
    };
    assert_breaks(copy_of([1, 3, 30]), &[]);
    assert_breaks(copy_of([1, 3, 31]), &[BackupsExact]);
}

#[test]
fn late_and_wrong_get_different_verdicts_and_the_last_lines_say_why() {
    let judged = |planted: Vec<Event>| judge(&Vec::from_iter(sound().into_iter().chain(planted)));
    let late = || vec![batch(30, 3, Rows::default()), read_but(35, 30, &[(Relation::Offsets, rows(&[[0, 3]]))])];
    assert_eq!(judged(late()).verdict(), Verdict::Late);
    let report = judged(late().into_iter().chain([pairs(22, 20, 5)]).collect());
    assert_eq!(report.verdict(), Verdict::Failed);
    let text = report.to_string();
    let numbers = Vec::from_iter(text.lines().rev().skip(1).take(2).map(|line| &line[..4]));
    assert_eq!(numbers, ["! 31", "! 21"], "{text}");
}

#[test]
fn a_stale_view() {
    let late = |at| [batch(at, 3, Rows::default()), read_but(at + 5, 30, &[(Relation::Offsets, rows(&[[0, 3]]))])];
    assert_breaks(late(30), &[Fresh]);
    assert_breaks(late(50), &[]);
}

#[test]
fn a_lookup_that_differs_from_a_scan() {
    assert_breaks([read_but(30, 30, &[(LOOKUP, Rows::default())])], &[LookupsExact]);
    assert_breaks([read_but(30, 30, &[(LOOKUP, rows(&[[6, 1, 40], [3, 1, 30]]))])], &[LookupsExact]);
}

#[test]
fn a_view_that_is_at_another_time_than_its_epoch() {
    let (view, shape) = (ViewId(3), Shape::Tide { kind: 1 });
    let at_second = |second| {
        let mut read = read(30, 30);
        read.parts.extend([(Relation::Clock, rows(&[[second]])), (Relation::View(view), Rows::default())]);
        let create = Statement::Create { view, shape, rate_limit: None, background: false, elsewhere: false };
        [wrote(29, create, Outcome::Ok), Event::Read(read)]
    };
    assert_breaks(at_second(11), &[]);
    assert_breaks(at_second(10), &[ViewsExact]);
}

#[test]
fn a_replacement_with_a_gap_or_a_mixture() {
    let mut gap = failed_read(30, "42P01");
    if let Event::Read(read) = &mut gap {
        read.failed_on = Some(Relation::Replaced);
    }
    assert_breaks([gap], &[DocumentedErrors, ReplacedWithoutGap]);
    for found in [Rows::default(), rows(&[[2, 6, 71, 1]]), rows(&[[2, 6, 70, 0], [2, 6, 70, 1]])] {
        let read = read_but(30, 30, &[(Relation::Replaced, found)]);
        assert_breaks([replace(29, 1, true, Outcome::Ok), read], &[ReplacedWithoutGap]);
    }
}

#[test]
fn a_replacement_that_is_lost_undone_or_refused() {
    let shows = |at, version| read_but(at, at as i64, &[(Relation::Replaced, rows(&[[2, 6, 70, version]]))]);
    assert_breaks([replace(29, 1, true, Outcome::Ok), shows(30, 0), shows(31, 1)], &[]);
    assert_breaks([replace(29, 1, true, Outcome::Ok), shows(30, 1), shows(31, 0)], &[ReplacedWithoutGap]);
    assert_breaks([replace(29, 1, false, Outcome::Ok), shows(30, 0)], &[ReplacedWithoutGap]);
    assert_breaks([replace(29, 1, false, error("57P03")), shows(30, 1)], &[ReplacedWithoutGap]);
    let late = || [replace(28, 1, false, Outcome::TimedOut), replace(29, 2, false, Outcome::Ok)];
    assert_breaks(late().into_iter().chain([shows(30, 2), shows(31, 1)]), &[]);
    assert_breaks(late().into_iter().chain([shows(30, 1), shows(31, 2), shows(32, 1)]), &[ReplacedWithoutGap]);
}

#[test]
fn a_transaction_that_shows_early_or_without_a_commit() {
    let applied = || read_but(30, 30, &[(Relation::Ledger, sheet(1 + 4 + 1024))]);
    assert_breaks([block(29, Ending::Commit, Outcome::Ok), applied()], &[]);
    assert_breaks([block(29, Ending::Commit, Outcome::Ok), Event::Read(read(30, 30))], &[ReadsSeeWrites]);
    assert_breaks([block(31, Ending::Commit, Outcome::Ok), applied()], &[Atomic, BlocksAtomic]);
    assert_breaks([block(29, Ending::Rollback, Outcome::Ok), applied()], &[BlocksAtomic]);
    assert_breaks([block(29, Ending::Overreach, error("0A000")), applied()], &[RefusedIsUndone, BlocksAtomic]);
}

#[test]
fn a_rollback_is_no_sign_that_commits_have_resumed() {
    let kill = Event::Fault { what: "kill".into(), harm: Harm::LoneKill, victims: vec![], at: second(50) };
    assert_breaks([kill, block(51, Ending::Rollback, Outcome::Ok)], &[ResumesPromptly]);
}

#[test]
fn a_paused_backfill_that_goes_on() {
    assert_breaks([listing(15, VIEW, "backfilling", 140)], &[]);
    assert_breaks([listing(15, VIEW, "backfilling", 150)], &[StaysPaused]);
    let mut early = listing(14, VIEW, "backfilling", 109);
    if let Event::Listing { call, .. } = &mut early {
        (call.began, call.ended) = (Time(call.ended.0 + 1), Time(call.ended.0 + 2));
    }
    assert_breaks([early], &[StaysPaused]);
}

#[test]
fn a_last_replacement_that_never_comes() {
    let (goal, from, to) = (Goal::Backfills, second(31), second(32));
    let ended = || Event::Awaited { goal, what: "backfills".into(), from, to, reached: true };
    let shows = |version| read_but(33, 33, &[(Relation::Replaced, rows(&[[2, 6, 70, version]]))]);
    assert_breaks([replace(29, 1, true, Outcome::Ok), ended(), shows(1)], &[]);
    assert_breaks([replace(29, 1, true, Outcome::Ok), ended(), shows(0)], &[ReplacedWithoutGap]);
}

#[test]
fn commits_that_are_slow_to_resume_once_overlapping_faults_have_healed() {
    let resumed_at = |at| {
        let kill = Event::Fault { what: "kill".into(), harm: Harm::Kill, victims: vec![], at: second(50) };
        let healed = Event::Healed { what: "restart".into(), at: second(62) };
        [kill, healed, wrote(at, Statement::Insert { note: 7, copy: false }, Outcome::Ok)]
    };
    assert_breaks(resumed_at(71), &[]);
    assert_breaks(resumed_at(72), &[ResumesPromptly, NeverStalls]);
}

#[test]
fn commits_that_are_slow_to_resume_after_a_hang_or_a_cut() {
    let pause = || Event::Fault { what: "pause".into(), harm: Harm::LonePause, victims: vec![], at: second(50) };
    for event in [pause(), Event::Healed { what: "reconnect".into(), at: second(50) }] {
        assert_breaks([event.clone(), wrote(59, Statement::Flush, Outcome::Ok)], &[]);
        assert_breaks([event, wrote(60, Statement::Flush, Outcome::Ok)], &[NeverStalls]);
    }
}

#[test]
fn a_long_read_that_is_wrong() {
    assert_breaks([pairs(30, 30, 3)], &[LongReadsExact]);
}

/// Two steps in each system, with a sound read of each kind; and then a read with one thing changed.
fn fed(system: System, change: impl Fn(&mut FedRead)) -> Vec<Event> {
    let step = |system, row: [i64; 4]| Event::Step { system, lane: 0, rows: rows(&[row]) };
    let read = |system, part, found| FedRead {
        call: call(30, Outcome::Ok),
        table: Fed { system, is_keyed: true, copy: 0 },
        part,
        told: rows(&[[0, 1]]),
        offsets: rows(&[[0, 2]]),
        steps: rows(&[[0, 2]]),
        rows: found,
    };
    let mut events = vec![copied(Copier::Sink, Outcome::Ok, Some(10))];
    for system in [System::Kafka, System::Postgres] {
        events.extend([step(system, [4, 0, 1, 10]), step(system, [4, 0, 2, 20])]);
        events.push(Event::FedRead(read(system, Part::Rows, rows(&[[4, 0, 2, 20]]))));
        events.push(Event::FedRead(read(system, Part::View, rows(&[[0, 1, 1, 2, 20]]))));
    }
    let mut changed = read(system, Part::Rows, rows(&[[4, 0, 2, 20]]));
    change(&mut changed);
    events.into_iter().chain([Event::FedRead(changed)]).collect()
}

#[test]
fn a_table_that_is_not_what_its_source_sent() {
    assert_breaks(fed(System::Kafka, |_| ()), &[]);
    assert_breaks(fed(System::Kafka, |read| read.steps = rows(&[[0, 1]])), &[KafkaExact]);
    assert_breaks(fed(System::Kafka, |read| read.steps = rows(&[[0, 3]])), &[KafkaExact]);
    assert_breaks(fed(System::Postgres, |read| read.rows = rows(&[[4, 0, 1, 10]])), &[PostgresExact]);
    let repeated = |read: &mut FedRead| {
        (read.table.is_keyed, read.part, read.rows) = (false, Part::View, rows(&[[0, 1, 3, 5, 50]]));
    };
    assert_breaks(fed(System::Postgres, repeated), &[SourceViewsExact]);
    let back = |read: &mut FedRead| {
        (read.call, read.steps, read.rows) = (call(31, Outcome::Ok), rows(&[[0, 1]]), rows(&[[4, 0, 1, 10]]));
    };
    assert_breaks(fed(System::Kafka, back), &[DataSurvives]);
    assert_breaks(fed(System::Kafka, |read| read.told = rows(&[[0, 3]])), &[UpstreamHearsAfterCommit]);
    assert_breaks(fed(System::Postgres, |read| read.call.outcome = error("55000")), &[DocumentedErrors]);
}

#[test]
fn a_trailing_view_that_is_wrong_for_its_epoch_or_stale_unasked() {
    assert_breaks([surges_read(4, SurgeRead::StaleView, 3, 6), surges_read(4, SurgeRead::View, 5, 12)], &[]);
    assert_breaks([surges_read(4, SurgeRead::StaleView, 4, 6)], &[TrailsExactly]);
    assert_breaks([surges_read(4, SurgeRead::StaleView, 3, 11)], &[TrailsExactly]);
    assert_breaks([surges_read(4, SurgeRead::View, 3, 6)], &[TrailsExactly]);
}

#[test]
fn a_read_that_mixes_two_worlds_of_an_evolving_table_is_caught() {
    for cells in [[200, 20100, 200, 40200, 3, 3, 3], [200, 20100, 200, 20100, 2, 2, 3], [100, 5050, 100, 5050, 3, 3, 3]]
    {
        assert_breaks([evolution_read(cells)], &[EvolvesAtOnce]);
    }
}

/// A lone fault of the worker `w` lasts from second 50 to 70. Statements go on, but a producer is next acknowledged `at`.
fn producer_waits(harm: Harm, at: u64) -> Vec<Event> {
    vec![
        Event::Fault { what: "fault".into(), harm, victims: vec!["w".into()], at: second(50) },
        wrote(52, Statement::Flush, Outcome::Ok),
        batch(49, 3, Rows::default()),
        acknowledged(at, 3, 30),
        batch(at + 1, 4, Rows::default()),
    ]
}

#[test]
fn a_producer_that_is_stuck_while_others_go_on() {
    let sound = || sound().into_iter().filter(|event| !matches!(event, Event::Healed { .. } | Event::Fault { .. }));
    let broken = |harm, at| judge(&Vec::from_iter(sound().chain(producer_waits(harm, at)))).broken();
    assert_eq!(broken(Harm::LoneImpairment, 60), []);
    assert_eq!(broken(Harm::LoneImpairment, 61), [ProducersResume]);
    assert_eq!(broken(Harm::LonePause, 61), [], "its own worker was paused");
    assert_eq!(broken(Harm::Disruption, 61), []);
}

#[test]
fn a_call_that_hangs() {
    let hung = || {
        let call = Call { ended: second(65), ..call(50, error("57P03")) };
        Event::Listing { views: vec![], call }
    };
    assert_breaks([hung()], &[CallsEnd]);
    let pause = Event::Fault { what: "pause".into(), harm: Harm::Pause, victims: vec!["w".into()], at: second(49) };
    let resumed = Event::Healed { what: "resume".into(), at: second(59) };
    let flush = || wrote(60, Statement::Flush, Outcome::Ok);
    let early = Event::Healed { what: "resume".into(), at: second(57) };
    assert_breaks([pause.clone(), resumed, hung(), flush()], &[]);
    assert_breaks([pause, early, hung(), flush()], &[CallsEnd]);

    let mut untimed = sound();
    untimed[0] = Event::Start { seed: 0, own_faults: true, is_timed: false };
    untimed.push(hung());
    assert_eq!(judge(&untimed).verdict(), Verdict::Passed);
}

#[test]
fn a_copy_that_is_of_another_epoch_missing_or_made_though_refused() {
    assert_breaks([copied(Copier::Statement, Outcome::Ok, Some(9))], &[CopiesExact]);
    assert_breaks([copied(Copier::Statement, error("57P03"), Some(10))], &[CopiesExact]);
    assert_breaks([copied(Copier::Statement, error("40003"), None)], &[]);
    assert_breaks([copied(Copier::Backup, Outcome::Ok, None)], &[BackupsExact]);
    assert_breaks(
        fed(System::Kafka, |_| ()).into_iter().chain([copied(Copier::Sink, Outcome::Ok, Some(5))]),
        &[SinksExact],
    );
}

#[test]
fn a_row_that_expires_early_or_only_in_its_table() {
    let id = second(20).0 as i64;
    assert_breaks([expiry_read(24, rows(&[[id, 0], [id, 1]]))], &[]);
    assert_breaks([expiry_read(24, Rows::default())], &[ExpiresInTime]);
    assert_breaks([expiry_read(26, rows(&[[id, 1]]))], &[ExpiresInTime]);
}

#[test]
fn only_a_statement_that_was_cancelled_may_say_so() {
    let ended = || wrote(30, Statement::Insert { note: 7, copy: false }, error("57014"));
    assert_breaks([Event::Cancelled { worker: "w".into(), at: second(30) }, ended()], &[]);
    assert_breaks([Event::Cancelled { worker: "w".into(), at: second(29) }, ended()], &[DocumentedErrors]);
}

#[test]
fn a_transfer_that_is_partial_lost_or_there_although_it_was_refused() {
    let transfer =
        |outcome| Event::Transferred { amount: 5, sees_balance: true, is_doomed: false, call: call(20, outcome) };
    let books = |rows| Event::BooksRead { rows, call: call(25, Outcome::Ok) };
    let whole = || books(rows(&[[0, 5, 5], [5, 0, 0]]));
    assert_breaks([transfer(Outcome::Ok), whole()], &[]);
    assert_breaks([transfer(Outcome::Ok), books(rows(&[[0, 5, 0], [5, 0, 0]]))], &[BlocksAtomic]);
    assert_breaks([transfer(Outcome::Ok), books(rows(&[[0, 0, 0]]))], &[BlocksAtomic]);
    assert_breaks([transfer(error("40001")), whole()], &[BlocksAtomic]);
}
