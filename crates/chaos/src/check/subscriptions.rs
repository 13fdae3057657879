//! A subscriber's copy, as of its last progress row through some epoch, must be what every read of that epoch gave.

use std::collections::BTreeMap;

use super::{Index, Promise, Report, difference};
use crate::history::Event;
use crate::model::{Relation, Row};

pub fn check(index: &Index, report: &mut Report) {
    let mut told = BTreeMap::<Relation, Vec<Row>>::new();
    for event in index.events {
        if let Event::Subscribed { relation, rows, .. } = event {
            told.entry(*relation).or_default().extend(rows.parse());
        }
    }
    for (relation, rows) in told {
        let epoch = |row: &Row| row[0].unwrap_or(i64::MIN);
        if !rows.is_sorted_by_key(epoch) {
            report.observe(Promise::SubscribersExact, false, || format!("the epochs of {relation:?} go back"));
        }
        let Some((first, last)) = rows.first().zip(rows.last()) else { continue };
        let (mut copy, mut rest) = (BTreeMap::<&[_], i64>::new(), rows.iter().peekable());
        for snapshot in index.snapshots.iter().filter(|it| (epoch(first)..=epoch(last)).contains(&it.epoch)) {
            while let Some(row) = rest.next_if(|row| epoch(row) <= snapshot.epoch) {
                let weight = copy.entry(&row[2..]).or_default();
                *weight += row[1].unwrap_or(0);
                if *weight == 0 {
                    copy.remove(&row[2..]);
                }
            }
            let Some(read) = snapshot.rows(relation) else { continue };
            let copies = copy.iter().flat_map(|(row, &weight)| (0..weight).map(|_| row.to_vec()));
            let negative = copy.iter().find(|(_, weight)| **weight < 0).map(|row| format!("{row:?} is negative"));
            let differs = negative.or_else(|| difference(copies.collect(), read));
            let evidence = || format!("the copy of {relation:?} against {snapshot}: {differs:?}");
            report.observe(Promise::SubscribersExact, differs.is_none(), evidence);
        }
    }
}
