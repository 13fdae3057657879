//! Epochs: one for each transaction, one content for each, and never back in real time.

use std::collections::BTreeMap;

use super::{HighWater, Index, Promise, Report, Snapshot, difference};
use crate::model::Relation;

pub fn check(index: &Index, report: &mut Report) {
    let seen: HighWater = index.snapshots.iter().map(|snapshot| (snapshot.read.pinned, snapshot.epoch)).collect();
    for snapshot in &index.snapshots {
        if let Some((at, epoch)) = seen.before(snapshot.read.call.began) {
            let evidence = || format!("{snapshot} began after epoch {epoch} was read at {at}");
            report.observe(Promise::EpochsAdvance, snapshot.epoch >= epoch, evidence);
        }
        for (_, again) in snapshot.read.parts.iter().filter(|(part, _)| *part == Relation::Epoch).skip(1) {
            let same = again.parse() == [[Some(snapshot.epoch)]];
            report.observe(Promise::OneEpoch, same, || format!("{snapshot} later read the epoch {again:?}"));
        }
    }
    for snapshots in index.snapshots.chunk_by(|a, b| a.epoch == b.epoch) {
        same_contents(snapshots, report);
    }
}

fn same_contents(snapshots: &[Snapshot], report: &mut Report) {
    let mut firsts = BTreeMap::new();
    for snapshot in snapshots {
        for (relation, rows) in snapshot.read.parts.iter().filter(|(part, _)| *part != Relation::Epoch) {
            let (first, first_rows) = *firsts.entry(relation).or_insert((snapshot, rows));
            if !std::ptr::eq(first, snapshot) {
                let differs = difference(rows.parse(), first_rows.parse());
                let evidence = || format!("{relation:?} in {snapshot}, against {first}: {differs:?}");
                report.observe(Promise::SameContents, differs.is_none(), evidence);
            }
        }
    }
}
