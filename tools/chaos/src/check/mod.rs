//! The checker: a pure function from a history to a verdict on each promise.
//!
//! It never guesses. A read says which epoch it saw and which writes that epoch holds; the checker asks whether real
//! time allows that, and whether every row then is what those writes give. What a failure left open may go either way.

mod contents;
mod epochs;
mod errors;
mod evolution;
mod expiry;
mod replacements;
mod report;
mod sources;
mod statements;
mod streams;
mod subscriptions;
mod surges;
#[cfg(test)]
mod tests;
mod timing;
mod transfers;
mod views;
mod waits;

use std::collections::BTreeMap;
use std::fmt;

pub use self::report::Verdict;
use self::report::{Promise, Report};
use crate::history::{Call, Event, Read, Statement, Time};
use crate::model::{Relation, Row, Shape, ViewId};

pub fn judge(history: &[Event]) -> Report {
    let mut report = Report::default();
    let index = Index::new(history, &mut report);
    // First, as it says which promises the run excuses.
    timing::check(&index, &mut report);
    epochs::check(&index, &mut report);
    contents::check(&index, &mut report);
    streams::check(&index, &mut report);
    statements::check(&index, &mut report);
    views::check(&index, &mut report);
    errors::check(&index, &mut report);
    waits::check(&index, &mut report);
    sources::check(&index, &mut report);
    subscriptions::check(&index, &mut report);
    surges::check(&index, &mut report);
    evolution::check(&index, &mut report);
    expiry::check(&index, &mut report);
    transfers::check(&index, &mut report);
    report
}

/// A read that learnt its epoch and source offsets.
struct Snapshot<'a> {
    read: &'a Read,
    epoch: i64,
    offsets: BTreeMap<i64, i64>,
}

impl Snapshot<'_> {
    fn rows(&self, relation: Relation) -> Option<Vec<Row>> {
        rows_of(self.read, relation)
    }

    fn offset(&self, producer: i64) -> i64 {
        self.offsets.get(&producer).copied().unwrap_or(0)
    }
}

impl fmt::Display for Snapshot<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the read of epoch {} {}", self.epoch, self.read.call)
    }
}

fn rows_of(read: &Read, relation: Relation) -> Option<Vec<Row>> {
    read.parts.iter().find(|(part, _)| *part == relation).map(|(_, rows)| rows.parse())
}

/// The one `CREATE` of a view.
struct Creation<'a> {
    shape: Shape,
    rate_limit: Option<i64>,
    background: bool,
    call: &'a Call,
}

/// A history, arranged for the checks.
struct Index<'a> {
    events: &'a [Event],
    reads: Vec<&'a Read>,
    /// In the order of their epochs.
    snapshots: Vec<Snapshot<'a>>,
    writes: Vec<(&'a Statement, &'a Call)>,
    views: BTreeMap<ViewId, Creation<'a>>,
}

impl<'a> Index<'a> {
    fn new(events: &'a [Event], report: &mut Report) -> Self {
        let mut index = Self { events, reads: vec![], snapshots: vec![], writes: vec![], views: BTreeMap::new() };
        for event in events {
            match event {
                Event::Read(read) => index.reads.push(read),
                Event::Wrote { statement, call } => {
                    index.writes.push((statement, call));
                    if let Statement::Create { view, shape, rate_limit, background, .. } = *statement {
                        index.views.insert(view, Creation { shape, rate_limit, background, call });
                    }
                }
                _ => {}
            }
        }
        for read in &index.reads {
            let Some((epoch, offsets)) = rows_of(read, Relation::Epoch).zip(rows_of(read, Relation::Offsets)) else {
                continue;
            };
            let pair = |row: &Row| Some(((*row.first()?)?, (*row.get(1)?)?));
            match (epoch.concat().as_slice(), offsets.iter().filter_map(pair).collect::<BTreeMap<_, _>>()) {
                (&[Some(epoch)], by_producer) if by_producer.len() == offsets.len() => {
                    index.snapshots.push(Snapshot { read, epoch, offsets: by_producer });
                }
                _ => report.observe(Promise::OneEpoch, false, || format!("{}: {epoch:?} at {offsets:?}", read.call)),
            }
        }
        index.snapshots.sort_by_key(|snapshot| snapshot.epoch);
        index
    }

    /// A view, its parent, and so on.
    fn lineage(&self, view: ViewId) -> impl Iterator<Item = ViewId> {
        std::iter::successors(Some(view), |view| self.views.get(view)?.shape.parent())
    }
}

/// The highest value that clients knew of at each time.
struct HighWater(Vec<(Time, i64)>);

impl FromIterator<(Time, i64)> for HighWater {
    fn from_iter<I: IntoIterator<Item = (Time, i64)>>(sightings: I) -> Self {
        let mut marks = Vec::from_iter(sightings);
        marks.sort();
        marks.dedup_by(|later, earlier| later.1 <= earlier.1);
        Self(marks)
    }
}

impl HighWater {
    /// The highest value known before a time, and since when.
    fn before(&self, time: Time) -> Option<(Time, i64)> {
        self.0[..self.0.partition_point(|(at, _)| *at < time)].last().copied()
    }

    /// When a value was first reached.
    fn reached(&self, value: i64) -> Time {
        self.0.get(self.0.partition_point(|(_, mark)| *mark < value)).map_or(Time::NEVER, |(at, _)| *at)
    }
}

/// How two bags of rows differ, if they do.
fn difference(mut got: Vec<Row>, mut expected: Vec<Row>) -> Option<String> {
    got.sort_unstable();
    expected.sort_unstable();
    if got == expected {
        return None;
    }
    let mut surplus = BTreeMap::<&Row, i64>::new();
    for (rows, sign) in [(&got, 1), (&expected, -1)] {
        rows.iter().for_each(|row| *surplus.entry(row).or_default() += sign);
    }
    let some = |sign: i64| {
        let rows: Vec<_> = surplus.iter().filter(|(_, n)| n.signum() == sign).map(|(row, _)| row).collect();
        format!("{}, such as {:?}", rows.len(), &rows[..rows.len().min(4)]).replace("Some", "")
    };
    Some(format!("{} rows for {}; unexpected: {}; missing: {}", got.len(), expected.len(), some(1), some(-1)))
}
