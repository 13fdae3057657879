//! A subscriber's copy, as of its last progress row through some epoch, must be what every read of that epoch gave.
//!
//! It knows its relation at every epoch, read or not. So it is also the measure of other copies: a sink's, a backup's, and
//! those that `CREATE TABLE AS` makes.

use std::collections::BTreeMap;

use super::{Index, Promise, Report, difference};
use crate::history::{Copier, Event, Outcome, Rows};
use crate::model::{Relation, Row};

/// A relation's rows at an epoch, with the promise that they are right, and where they were found.
type Sighting<'a> = (i64, &'a Rows, Promise, String);

pub fn check(index: &Index, report: &mut Report) {
    let (mut told, mut copies) = (BTreeMap::<Relation, Vec<Row>>::new(), BTreeMap::<Relation, Vec<Sighting>>::new());
    for event in index.events {
        match event {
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
                let sighting = found
                    .as_ref()
                    .map(|(epoch, rows)| (*epoch, rows, promise, format!("the {by:?}'s of epoch {epoch}")));
                copies.entry(*relation).or_default().extend(sighting);
            }
            _ => {}
        }
    }
    for (relation, rows) in told {
        let mut sightings = copies.remove(&relation).unwrap_or_default();
        for snapshot in &index.snapshots {
            let part = snapshot.read.parts.iter().find(|(part, _)| *part == relation);
            sightings
                .extend(part.map(|(_, rows)| (snapshot.epoch, rows, Promise::SubscribersExact, snapshot.to_string())));
        }
        sightings.sort_by_key(|(epoch, ..)| *epoch);
        compare(relation, &rows, &sightings, report);
    }
}

fn compare(relation: Relation, told: &[Row], sightings: &[Sighting], report: &mut Report) {
    let epoch = |row: &Row| row[0].unwrap_or(i64::MIN);
    if !told.is_sorted_by_key(epoch) {
        report.observe(Promise::SubscribersExact, false, || format!("the epochs of {relation:?} go back"));
    }
    let Some((first, last)) = told.first().zip(told.last()) else { return };
    let (mut copy, mut rest) = (BTreeMap::<&[_], i64>::new(), told.iter().peekable());
    for (at, rows, promise, place) in sightings.iter().filter(|(at, ..)| (epoch(first)..=epoch(last)).contains(at)) {
        while let Some(row) = rest.next_if(|row| epoch(row) <= *at) {
            let weight = copy.entry(&row[2..]).or_default();
            *weight += row[1].unwrap_or(0);
            if *weight == 0 {
                copy.remove(&row[2..]);
            }
        }
        let copies = copy.iter().flat_map(|(row, &weight)| (0..weight).map(|_| row.to_vec()));
        let negative = copy.iter().find(|(_, weight)| **weight < 0).map(|row| format!("{row:?} is negative"));
        let differs = negative.or_else(|| difference(copies.collect(), rows.parse()));
        let evidence = || format!("the subscriber's copy of {relation:?} against {place}: {differs:?}");
        report.observe(*promise, differs.is_none(), evidence);
    }
}
