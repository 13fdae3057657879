//! Bounding the bytes of a read's batches, which DataFusion bounds only in rows.
//!
//! Its operators fill buffers of `batch_size` rows without reserving memory for them, and a join repeats one value in
//! every row of a batch. So a *gauge* measures each variable-length column before it enters such an operator, and reserves
//! the most that its wide values could take there. A read that needs much, and has returned no row yet, starts again
//! with fewer rows in a batch. One that has returned rows goes on, or fails with `53200` if the pool can't cover it.

use std::sync::Arc;

use arrow::array::{Array, AsArray};
use arrow::datatypes::DataType;
use datafusion::logical_expr::Expr;
use parking_lot::Mutex;
use seamline_core::Result;
use seamline_core::memory::{self, Reservation};

use super::functions::inspected;
use crate::error::OUT_OF_MEMORY;
use crate::value::Type;

/// The rows in a batch at a read's first attempt.
const MAX_ROWS: usize = 8192;
/// The bytes that one column of a batch may take without a reservation. A value is *wide* if a batch of such would take more.
const COLUMN_BYTES: usize = 1 << 20;
/// How many ways a read's joins and groups are split.
pub const PARALLELISM: usize = 4;
/// The batches that one partition of an operator holds at once: its input, an intermediate, its buffer and its output.
const BATCHES_HELD: usize = 4;
/// The most bytes that a read reserves for wide values while it could still start again with smaller batches.
const RESTART_BYTES: usize = 32 << 20;
/// A column that has had the bytes of this many of its widest values is expected to fill whole batches with such.
const MANY_VALUES: usize = 16;

/// What the operators above a gauge can do to a value.
#[derive(Clone, Copy, PartialEq)]
pub enum Use {
    /// Collect it in a buffer with other rows.
    Buffered,
    /// Copy it into any number of rows.
    Repeated,
}

/// The batch size of one attempt at a read, and the memory that is reserved for its wide values.
pub struct BatchSize {
    rows: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The sum of all gauges' claims, in bytes.
    claimed: usize,
    reservation: Reservation,
    /// The length in bytes of the widest value so far.
    widest: usize,
    wants_restart: bool,
    has_returned_rows: bool,
}

/// The wide values that one gauge has seen, in bytes.
#[derive(Default)]
struct Seen {
    total: usize,
    widest: usize,
    claim: usize,
}

impl BatchSize {
    /// For a read's first attempt.
    pub fn first() -> Arc<Self> {
        Arc::new(Self { rows: MAX_ROWS, state: Mutex::default() })
    }

    /// The most rows in a batch.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// How many ways the read is split. Where batches can't shrink any more, there are fewer of them.
    pub fn partitions(&self) -> usize {
        if self.rows == 1 { 1 } else { PARALLELISM }
    }

    /// Called before the first row or error is returned. If it gives a size, the read must start again with that instead.
    pub fn restart(&self) -> Option<Arc<Self>> {
        let mut state = self.state.lock();
        state.has_returned_rows = !state.wants_restart;
        // With room for values of twice the width, so that slowly growing ones cause few restarts.
        let rows = (COLUMN_BYTES / (2 * state.widest).max(1)).max(1);
        state.wants_restart.then(|| Arc::new(Self { rows, state: Mutex::default() }))
    }

    /// `value` behind a gauge, unless values of its type have a fixed width.
    pub fn gauge(self: &Arc<Self>, value: Expr, ty: Type, usage: Use) -> Expr {
        let ty = ty.data_type();
        if !matches!(ty, DataType::Utf8 | DataType::Binary | DataType::LargeBinary) {
            return value;
        }
        let (size, seen) = (self.clone(), Mutex::default());
        inspected(value, ty, move |values| size.measure(values, usage, &mut seen.lock()))
    }

    fn measure(&self, values: &dyn Array, usage: Use, seen: &mut Seen) -> Result<()> {
        let (narrow, total_before) = (COLUMN_BYTES / self.rows, seen.total);
        let note = |len: usize| {
            if len > narrow {
                (seen.total, seen.widest) = (seen.total + len, seen.widest.max(len));
            }
        };
        match values.data_type() {
            DataType::Utf8 => values.as_string::<i32>().offsets().lengths().for_each(note),
            DataType::Binary => values.as_binary::<i32>().offsets().lengths().for_each(note),
            _ => values.as_binary::<i64>().offsets().lengths().for_each(note),
        }
        if seen.total == total_before {
            return Ok(());
        }
        let full_batches = seen.widest * self.rows * BATCHES_HELD * self.partitions();
        // A buffer is copied once as it is emitted.
        let claim = if usage == Use::Repeated { full_batches } else { full_batches.min(2 * seen.total) };

        let state = &mut *self.state.lock();
        state.claimed += claim - std::mem::replace(&mut seen.claim, claim);
        state.widest = state.widest.max(seen.widest);
        let can_restart = self.rows > 1 && !state.has_returned_rows;
        // The first rows go out long before the claim has reached its full size, and then it is too late to start again.
        let will_fill = seen.total >= (COLUMN_BYTES / 2).max(MANY_VALUES * seen.widest);
        let will_need_much = will_fill && full_batches > RESTART_BYTES.max(memory::limit() / 4);
        let reserved = match can_restart && (state.claimed > RESTART_BYTES || will_need_much) {
            true => Err(OUT_OF_MEMORY.error("the query's values are too wide for its batches")),
            false => state.reservation.resize(state.claimed),
        };
        state.wants_restart |= can_restart && reserved.is_err();
        reserved
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;

    use super::*;

    fn measure(size: &BatchSize, width: usize, usage: Use) -> Result<()> {
        size.measure(&StringArray::from(vec!["x".repeat(width)]), usage, &mut Seen::default())
    }

    #[test]
    fn one_wide_value_restarts_a_read_only_if_it_can_be_repeated() {
        let size = BatchSize::first();
        measure(&size, 1 << 16, Use::Buffered).unwrap();
        measure(&size, 1 << 16, Use::Repeated).unwrap_err();
        let smaller = size.restart().unwrap();
        assert_eq!(smaller.rows(), 8);
        measure(&smaller, 1 << 16, Use::Repeated).unwrap();
        assert!(smaller.restart().is_none());
    }

    #[test]
    fn a_read_that_has_returned_rows_reserves_memory_instead() {
        let size = BatchSize::first();
        assert!(size.restart().is_none());
        measure(&size, 1000, Use::Repeated).unwrap();
        assert!(size.state.lock().claimed > 1000 * MAX_ROWS);
    }
}
