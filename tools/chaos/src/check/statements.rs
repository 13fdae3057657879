//! SQL writes. Each read of the ledger and the notes shows, of every statement, whether it has taken effect.

use std::collections::BTreeMap;

use super::{Index, Promise, Report, Snapshot};
use crate::history::{Call, Change, Ending, Outcome, Statement};
use crate::model::{DIGITS, Relation, Row, SLOTS, note_rows};

/// A statement, and the first read that showed its effect.
struct Tracked<'a> {
    statement: &'a Statement,
    call: &'a Call,
    seen_in: Option<&'a Snapshot<'a>>,
    /// Whether a read has been counted as an observation of it. Each later read tests it again, but is counted only if
    /// it fails, or the counts would be of pairs.
    counted: bool,
}

pub fn check(index: &Index, report: &mut Report) {
    let (mut increments, mut inserts, mut deletes) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    for &(statement, call) in &index.writes {
        let tracked = Tracked { statement, call, seen_in: None, counted: false };
        match *statement {
            Statement::Increment { number, doomed } => {
                if doomed && call.outcome == Outcome::Ok {
                    report.observe(Promise::Atomic, false, || format!("{statement:?} {call} divides by zero"));
                }
                increments.insert(number, tracked)
            }
            Statement::Block { change: Change::Increment { number, .. }, .. } => increments.insert(number, tracked),
            Statement::Insert { note, .. } | Statement::Block { change: Change::Note(note), .. } => {
                inserts.insert(note, tracked)
            }
            Statement::Delete { note } => deletes.insert(note, tracked),
            _ => None,
        };
    }
    for snapshot in &index.snapshots {
        if let Some(rows) = snapshot.rows(Relation::Ledger) {
            let mut applied = increments_in(snapshot, rows, report);
            for (number, increment) in &mut increments {
                increment.judge(snapshot, applied.remove(number).is_some(), report);
            }
            let evidence = || format!("{snapshot} has increments that nobody sent: {applied:?}");
            report.observe(Promise::IncrementsCount, applied.is_empty(), evidence);
        }
        if let Some(rows) = snapshot.rows(Relation::Notes) {
            let mut present = notes_in(snapshot, rows, report);
            for (note, insert) in &mut inserts {
                let is_there = present.remove(note).is_some();
                match deletes.get_mut(note).filter(|delete| delete.call.began < snapshot.read.pinned) {
                    // An absent note may be one not yet inserted, if the read began that early.
                    Some(_) if !is_there && !insert.is_due(snapshot) => {}
                    Some(delete) => delete.judge(snapshot, !is_there, report),
                    None => insert.judge(snapshot, is_there, report),
                }
            }
            let evidence = || format!("{snapshot} has notes that nobody sent: {present:?}");
            report.observe(Promise::Atomic, present.is_empty(), evidence);
        }
    }
}

impl<'a> Tracked<'a> {
    /// Whether a read must show the statement's effect.
    fn is_due(&self, snapshot: &Snapshot) -> bool {
        self.seen_in.is_some() || self.call.acknowledged() < snapshot.read.call.began
    }

    /// Takes the reads in the order of their epochs.
    fn judge(&mut self, snapshot: &'a Snapshot<'a>, applied: bool, report: &mut Report) {
        let (statement, call) = (self.statement, self.call);
        let after = call.ended < snapshot.read.call.began;
        let shows =
            || format!("{statement:?} {call} has {}taken effect in {snapshot}", if applied { "" } else { "not " });
        let mut observe = |promise, kept: bool| {
            if !kept || (after && !self.counted) {
                report.observe(promise, kept, shows);
            }
        };
        if applied {
            observe(Promise::Atomic, call.began < snapshot.read.pinned);
        }
        if let Statement::Block { ending, .. } = statement {
            observe(
                Promise::BlocksAtomic,
                !applied || (*ending == Ending::Commit && call.began < snapshot.read.pinned),
            );
        }
        if call.outcome.is_refusal() || matches!(statement, Statement::Increment { doomed: true, .. }) {
            observe(Promise::RefusedIsUndone, !applied);
        } else if after && call.outcome == Outcome::Ok && statement.proves_commit() {
            observe(Promise::ReadsSeeWrites, applied);
            if matches!(statement, Statement::Increment { .. }) {
                observe(Promise::IncrementsCount, applied);
            }
        }
        if let (Some(earlier), false) = (self.seen_in, applied) {
            report.observe(Promise::DataSurvives, false, || format!("{}, though it had in {earlier}", shows()));
        }
        self.counted |= after;
        self.seen_in = self.seen_in.or(applied.then_some(snapshot));
    }
}

/// The increments in a ledger, each with how often it was applied.
fn increments_in(snapshot: &Snapshot, rows: Vec<Row>, report: &mut Report) -> BTreeMap<i64, i64> {
    let mut applied = BTreeMap::new();
    for (sheet, rows) in by_first_column(rows) {
        let n = rows.iter().filter_map(|row| *row.get(2)?).max().unwrap_or(0);
        let whole = rows.iter().cloned().eq((0..SLOTS).map(|slot| vec![Some(sheet), Some(slot), Some(n)]));
        if !whole {
            report.observe(Promise::Atomic, false, || format!("{snapshot} has the uneven sheet {rows:?}"));
        }
        let digits = (0..DIGITS).map(|digit| (sheet * DIGITS + digit, (n >> (2 * digit)) & 3));
        applied.extend(digits.filter(|(_, times)| *times > 0));
    }
    if let Some((number, times)) = applied.iter().find(|(_, times)| **times > 1) {
        report.observe(Promise::IncrementsCount, false, || format!("{snapshot} has increment {number} {times} times"));
    }
    applied
}

fn notes_in(snapshot: &Snapshot, rows: Vec<Row>, report: &mut Report) -> BTreeMap<i64, Vec<Row>> {
    let notes = by_first_column(rows);
    if let Some((_, rows)) = notes.iter().find(|(note, rows)| **rows != note_rows(**note)) {
        report.observe(Promise::Atomic, false, || format!("{snapshot} has the partial or repeated note {rows:?}"));
    }
    notes
}

fn by_first_column(mut rows: Vec<Row>) -> BTreeMap<i64, Vec<Row>> {
    rows.sort();
    rows.chunk_by(|a, b| a[0] == b[0]).map(|rows| (rows[0][0].unwrap_or(-1), rows.to_vec())).collect()
}
