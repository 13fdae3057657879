//! One worker's puts of one epoch, on their way to their keys' owners, a pass at a time.
//!
//! A put may be far smaller than its rows will be: it lacks their weights and hidden keys, the columns that were added
//! after its writer began, and the large values that an update upstream didn't touch. All those are filled in for one
//! *pass* at a time, which is as many rows as then take [`Tuning::put_bytes`](crate::Tuning). Most epochs are one pass.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::Decimal128Array;
use seamline_core::write::{HIDDEN_KEY, Put, Replay};
use seamline_core::{Catalog, Changes, RelationId, batches};
use seamline_store::State;

use super::replay::Puts;
use crate::graph::rows_of;

/// What a row takes beside its values while it is worked on: a weight, a hidden key, a partition and its place in a sort.
pub(super) const BYTES_PER_ROW: usize = 40;
/// By how much a pass is cut, if the stored values that it lacks are too large.
const SHRINK: usize = 4;

pub(super) struct Outbox<'a> {
    catalog: &'a Catalog,
    state: &'a State,
    queue: VecDeque<Replay>,
    /// How many rows of the first have been sent.
    sent: usize,
    /// The hidden key of the next row.
    next_key: i128,
    /// The size of the next pass, and the most that it grows back to, in bytes.
    pass_bytes: usize,
    max_bytes: usize,
}

/// The first rows of an outbox, as their tables store them.
#[derive(Default)]
pub(super) struct Pass {
    pub tables: BTreeMap<RelationId, Puts>,
    /// How many puts it finishes, and the row of the next at which it ends.
    end: (usize, usize),
    rows: usize,
    bytes: usize,
}

impl<'a> Outbox<'a> {
    /// An empty one. No committed row may have `first_key` as its hidden key, nor any of the next 2^40.
    pub fn new(catalog: &'a Catalog, state: &'a State, first_key: i128, max_bytes: usize) -> Self {
        Self { catalog, state, queue: VecDeque::new(), sent: 0, next_key: first_key, pass_bytes: max_bytes, max_bytes }
    }

    /// Adds a put, before any pass. One that truncates its table takes the place of the earlier ones.
    pub fn push(&mut self, replay: Replay) {
        if replay.truncates {
            self.queue.retain(|earlier| earlier.put.table != replay.put.table);
        }
        self.queue.push_back(replay);
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// The next pass, with one row at least. Its rows stay here until [`Self::advance`].
    pub fn pass(&self) -> Pass {
        let mut pass = Pass { end: (0, self.sent), ..Pass::default() };
        for Replay { put, unchanged, .. } in &self.queue {
            let (start, len) = (pass.end.1, put.rows.num_rows());
            let mut end = start + self.rows_that_fit(put, start, self.pass_bytes.saturating_sub(pass.bytes));
            end = end.max(len.min(start + usize::from(pass.rows == 0)));
            // A row that lacks values stays with the deletion that says whose they are.
            let first_from = |row| unchanged.partition_point(|&(other, _)| other < row);
            end += usize::from(end > start && unchanged.get(first_from(end)).is_some_and(|&(row, _)| row == end));
            if end > start {
                let lacking = unchanged[first_from(start)..first_from(end)].iter().map(|&(row, it)| (row - start, it));
                let rows = self.stored_form(put, start..end, self.next_key + pass.rows as i128);
                pass.tables.entry(put.table).or_default().push(rows, lacking);
                (pass.rows, pass.bytes) = (pass.rows + end - start, pass.bytes + self.bytes_of(put, start..end));
            }
            if end < len {
                pass.end.1 = end;
                break;
            }
            pass.end = (pass.end.0 + 1, 0);
        }
        pass
    }

    /// Takes out the rows of the last pass, which are being sent.
    pub fn advance(&mut self, pass: &Pass) {
        self.queue.drain(..pass.end.0);
        (self.sent, self.next_key) = (pass.end.1, self.next_key + pass.rows as i128);
        self.pass_bytes = self.max_bytes.min(2 * self.pass_bytes.max(pass.bytes));
    }

    /// Has fewer of its rows tried next.
    pub fn shrink(&mut self, pass: &Pass) {
        self.pass_bytes = self.pass_bytes.min(pass.bytes) / SHRINK;
    }

    /// How many rows from `start` on take `max_bytes` at most. It may say as few as half of them.
    fn rows_that_fit(&self, put: &Put, start: usize, max_bytes: usize) -> usize {
        let mut count = (put.rows.num_rows() - start).min(max_bytes / self.added_bytes(put));
        while count > 0 && self.bytes_of(put, start..start + count) > max_bytes {
            count /= 2;
        }
        count
    }

    fn bytes_of(&self, put: &Put, rows: Range<usize>) -> usize {
        batches::bytes_of(&put.rows.slice(rows.start, rows.len())) + rows.len() * self.added_bytes(put)
    }

    /// What each row gains in its stored form.
    fn added_bytes(&self, put: &Put) -> usize {
        BYTES_PER_ROW + self.catalog.get(put.table).map_or(0, |table| table.lacking_bytes(&put.rows))
    }

    /// Some of a put's rows as the table stores them, at +1 to write and -1 to delete.
    fn stored_form(&self, put: &Put, rows: Range<usize>, first_key: i128) -> Changes {
        let given = put.rows.slice(rows.start, rows.len());
        let upgraded = self.catalog.get(put.table).map(|table| table.upgrade(given.clone()));
        let mut stored = Changes::of(&upgraded.unwrap_or(given), 1);
        if !put.deletes.is_empty() {
            stored.weights = put.deletes[rows].iter().map(|&delete| if delete { -1 } else { 1 }).collect();
        }
        if self.state.trace(rows_of(put.table)).layout().types().len() > stored.columns.len() {
            let keys = Decimal128Array::from_iter_values(first_key..first_key + stored.len() as i128);
            stored.columns.push(Arc::new(keys.with_data_type(HIDDEN_KEY)));
        }
        stored
    }
}
