//! Every row that was read. A read's offsets give the streamed tables, by replaying what the producers sent; with the
//! SQL tables of the same read, those give every view.

use std::collections::BTreeMap;

use super::replacements::Replacements;
use super::{Index, Promise, Report, Snapshot, difference};
use crate::history::{Event, Rows};
use crate::model::{ACCOUNTS_PRODUCER, DivisionByZero, PRODUCERS, Relation, STRAY_PRODUCER, Shape, Tables, ViewId};

pub fn check(index: &Index, report: &mut Report) {
    for event in index.events {
        if let Event::Verified { view, differences, call } = event
            && !differences.parse().is_empty()
        {
            report.observe(Promise::ViewsExact, false, || format!("VERIFY of {view} {call} gave {differences:?}"));
        }
    }
    let mut replay = Replay::new(index.events);
    let mut replacements = Replacements::new(index, report);
    for snapshot in &index.snapshots {
        replay.seek(snapshot);
        let tables = &mut replay.tables;
        for (relation, table) in [(Relation::Events, &tables.events), (Relation::Accounts, &tables.accounts)] {
            let Some(rows) = snapshot.rows(relation) else { continue };
            if let Some(stray) = rows.iter().find(|row| row.get(1) == Some(&Some(STRAY_PRODUCER))) {
                report.observe(Promise::Fencing, false, || format!("{snapshot} has the stray row {stray:?}"));
            }
            let differs = difference(rows, table.values().cloned().collect());
            let evidence = || format!("{relation:?} in {snapshot}, at {:?}: {differs:?}", snapshot.offsets);
            report.observe(Promise::ExactlyOnce, differs.is_none(), evidence);
        }
        tables.ledger = snapshot.rows(Relation::Ledger).unwrap_or_default();
        tables.notes = snapshot.rows(Relation::Notes).unwrap_or_default();
        tables.second = snapshot.rows(Relation::Clock).and_then(|rows| *rows.first()?.first()?).unwrap_or(0);

        let read = snapshot.read;
        let answers = read.parts.iter().map(|(relation, rows)| (*relation, Ok(rows)));
        let failure = read.failed_on.filter(|_| read.call.outcome.code() == Some("22012"));
        for (relation, answer) in answers.chain(failure.map(|relation| (relation, Err(DivisionByZero)))) {
            match (relation, answer) {
                (Relation::View(view), answer) => check_view(index, snapshot, tables, view, answer, report),
                (Relation::Lookup(lookup), Ok(rows)) => {
                    let differs = difference(rows.parse(), lookup.recompute(tables));
                    let evidence = || format!("{lookup:?} in {snapshot}: {differs:?}");
                    report.observe(Promise::LookupsExact, differs.is_none(), evidence);
                }
                (Relation::Pairs, Ok(rows)) => {
                    let differs = difference(rows.parse(), tables.pairs());
                    report.observe(Promise::LongReadsExact, differs.is_none(), || format!("{snapshot}: {differs:?}"));
                }
                (Relation::Replaced, Ok(rows)) => replacements.judge(snapshot, tables, rows.parse(), report),
                _ => {}
            }
        }
    }
}

fn check_view(
    index: &Index,
    snapshot: &Snapshot,
    tables: &Tables,
    view: ViewId,
    answer: Result<&Rows, DivisionByZero>,
    report: &mut Report,
) {
    let shapes: Option<Vec<Shape>> = index.lineage(view).map(|view| Some(index.views.get(&view)?.shape)).collect();
    let Some(shapes) = shapes else {
        return report.observe(Promise::ViewsExact, false, || format!("{snapshot} read {view}, which nobody created"));
    };
    let differs = match (answer, shapes[0].recompute(tables, &|view| index.views[&view].shape)) {
        (Ok(rows), Ok(expected)) => difference(rows.parse(), expected),
        (Err(_), Err(_)) => None,
        (Ok(_), Err(_)) => Some("rows, though its query divides by zero".into()),
        (Err(_), Ok(_)) => Some("22012, though its query does not fail".into()),
    };
    report.observe(Promise::ViewsExact, differs.is_none(), || format!("{view} {shapes:?} in {snapshot}: {differs:?}"));
}

/// The streamed tables after a prefix of each producer's batches.
struct Replay<'a> {
    batches: BTreeMap<(i64, i64), &'a Rows>,
    applied: [i64; PRODUCERS as usize],
    tables: Tables,
}

impl<'a> Replay<'a> {
    fn new(events: &'a [Event]) -> Self {
        let batch = |event: &'a Event| match event {
            Event::Batch { producer, offset, rows, .. } => Some(((*producer, *offset), rows)),
            _ => None,
        };
        Self {
            batches: events.iter().filter_map(batch).collect(),
            applied: Default::default(),
            tables: Tables::default(),
        }
    }

    fn seek(&mut self, snapshot: &Snapshot) {
        if (0..).zip(self.applied).any(|(producer, applied)| snapshot.offset(producer) < applied) {
            (self.applied, self.tables) = Default::default();
        }
        for (producer, applied) in (0..).zip(&mut self.applied) {
            let table = if producer == ACCOUNTS_PRODUCER { &mut self.tables.accounts } else { &mut self.tables.events };
            while *applied < snapshot.offset(producer)
                && let Some(rows) = self.batches.get(&(producer, *applied + 1))
            {
                for row in rows.parse() {
                    let key = row[0].expect("every change has a key");
                    if row.len() == 1 {
                        table.remove(&key)
                    } else {
                        table.insert(key, row)
                    };
                }
                *applied += 1;
            }
        }
    }
}
