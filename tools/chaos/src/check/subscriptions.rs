//! A subscriber's copy, as of its last progress row through some epoch, must be what every read of that epoch gave.
//!
//! It knows its relation at every epoch, read or not. So it is also the measure of other copies: a sink's, a backup's, and
//! those that `CREATE TABLE AS` makes.
//!
//! The exception is an epoch at which a view trails: its subscriber is told nothing, not even progress. A read may then
//! differ from the copy, but only if its worker said that the view trails; `contents` still judges its rows. Another copy
//! of the view must then equal a recomputation from the subscribers of the tables, which never trail.

use std::collections::{BTreeMap, BTreeSet};

use super::{Index, Promise, Report, difference};
use crate::history::{Call, Copier, Event, Outcome, Rows};
use crate::model::{Relation, Row, Tables, ViewId};

/// A relation's rows at an epoch, with the promise that they are right, and where they were found.
struct Sighting<'a> {
    epoch: i64,
    rows: &'a Rows,
    promise: Promise,
    place: String,
}

/// What each relation's subscriber was told: rows that begin with an epoch and a weight.
type Told = BTreeMap<Relation, Vec<Row>>;

pub fn check(index: &Index, report: &mut Report) {
    let (mut told, mut copies) = (Told::new(), BTreeMap::<Relation, Vec<Sighting>>::new());
    let mut computed = Vec::new();
    for event in index.events {
        match event {
            Event::Computed { view, worker, at } => computed.push((Relation::View(*view), worker, at)),
            Event::Subscribed { relation, rows, .. } => told.entry(*relation).or_default().extend(rows.parse()),
            Event::Copied { by, relation, made, found } => {
                let promise = match by {
                    Copier::Statement => Promise::CopiesExact,
                    Copier::Backup => Promise::BackupsExact,
                    Copier::Sink => Promise::SinksExact,
                };
                if found.as_ref().map_or(*made == Outcome::Ok, |(_, rows)| {
                    made.is_refusal() || *by == Copier::Statement && rows.is_empty()
                }) {
                    let found = found.as_ref().map(|(epoch, _)| epoch);
                    report.observe(promise, false, || {
                        format!("a copy of {relation:?} ended in {made:?}, and its epoch is {found:?}")
                    });
                }
                let sighting = found.as_ref().map(|(epoch, rows)| Sighting {
                    epoch: *epoch,
                    rows,
                    promise,
                    place: format!("the {by:?}'s of epoch {epoch}"),
                });
                copies.entry(*relation).or_default().extend(sighting);
            }
            _ => {}
        }
    }
    for (&relation, rows) in &told {
        if !rows.is_sorted_by_key(epoch) {
            report.observe(Promise::SubscribersExact, false, || format!("the epochs of {relation:?} go back"));
        }
        let told_epochs = BTreeSet::from_iter(rows.iter().map(epoch));
        let was_computed = |call: &Call| {
            let span = call.began..=call.ended;
            computed.iter().any(|&(view, worker, at)| view == relation && *worker == call.worker && span.contains(at))
        };
        let mut sightings = copies.remove(&relation).unwrap_or_default();
        for snapshot in &index.snapshots {
            if let Some((_, rows)) = snapshot.read.parts.iter().find(|(part, _)| *part == relation)
                && (told_epochs.contains(&snapshot.epoch) || !was_computed(&snapshot.read.call))
            {
                let (promise, place) = (Promise::SubscribersExact, snapshot.to_string());
                sightings.push(Sighting { epoch: snapshot.epoch, rows, promise, place });
            }
        }
        sightings.sort_by_key(|sighting| sighting.epoch);

        let mut replica = Replica::new(rows);
        for Sighting { epoch, rows, promise, place } in sightings {
            let Some(copy) = replica.at(epoch) else { continue };
            let mut differs = copy.map_or_else(Some, |copy| difference(copy, rows.parse()));
            if let Relation::View(view) = relation
                && differs.is_some()
                && promise != Promise::SubscribersExact
                && !told_epochs.contains(&epoch)
                && let Some(recomputed) = recompute(index, &told, view, epoch)
            {
                differs = difference(recomputed, rows.parse());
            }
            let evidence = || format!("the subscriber's copy of {relation:?} against {place}: {differs:?}");
            report.observe(promise, differs.is_none(), evidence);
        }
    }
}

fn epoch(told: &Row) -> i64 {
    told[0].unwrap_or(i64::MIN)
}

/// A view of the streamed tables at an epoch, if their subscribers have seen it.
fn recompute(index: &Index, told: &Told, view: ViewId, epoch: i64) -> Option<Vec<Row>> {
    let by_key = |table| {
        let rows = Replica::new(told.get(&table)?).at(epoch)?.ok()?;
        rows.into_iter().map(|row| Some((row[0]?, row))).collect::<Option<_>>()
    };
    let tables =
        Tables { events: by_key(Relation::Events)?, accounts: by_key(Relation::Accounts)?, ..Tables::default() };
    index.views.get(&view)?.shape.recompute(&tables, &|view| index.views[&view].shape).ok()
}

/// A subscriber's copy of its relation, as it goes from epoch to epoch.
struct Replica<'a> {
    told: &'a [Row],
    applied: usize,
    weights: BTreeMap<&'a [Option<i64>], i64>,
}

impl<'a> Replica<'a> {
    fn new(told: &'a [Row]) -> Self {
        Self { told, applied: 0, weights: BTreeMap::new() }
    }

    /// Advances to an epoch, and gives its rows, or what is wrong with them. None if the subscription doesn't span it.
    fn at(&mut self, at: i64) -> Option<Result<Vec<Row>, String>> {
        (epoch(self.told.first()?)..=epoch(self.told.last()?)).contains(&at).then_some(())?;
        while let Some(row) = self.told.get(self.applied).filter(|row| epoch(row) <= at) {
            self.applied += 1;
            let weight = self.weights.entry(&row[2..]).or_default();
            *weight += row[1].unwrap_or(0);
            if *weight == 0 {
                self.weights.remove(&row[2..]);
            }
        }
        if let Some(row) = self.weights.iter().find(|(_, weight)| **weight < 0) {
            return Some(Err(format!("{row:?} is negative")));
        }
        Some(Ok(self.weights.iter().flat_map(|(row, &weight)| (0..weight).map(|_| row.to_vec())).collect()))
    }
}
