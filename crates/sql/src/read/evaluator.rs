//! Expressions within a read: they stop when the read is dropped, or when its account has no memory for them.

use arrow::array::{Array, ArrayRef};
use arrow::compute::concat;
use seamline_core::cancel::{Cancel, CancelOnDrop};
use seamline_core::memory::{Reservation, metered};
use seamline_core::{Result, SqlState};

use crate::scalar::Scalar;
use crate::value::rows::{check_column, string_bytes};

tokio::task_local!(static CURRENT: Cancel);

/// Plans a read. Its expressions stop once the guard is dropped.
pub fn planning<F: Future>(plan: F) -> (impl Future<Output = F::Output>, CancelOnDrop) {
    let (cancel, guard) = Cancel::on_drop();
    (CURRENT.scope(cancel, plan), guard)
}

/// One expression of a read.
pub struct Evaluator {
    pub scalar: Scalar,
    cancel: Cancel,
}

impl Evaluator {
    /// For the read that is being planned.
    pub fn new(scalar: Scalar) -> Self {
        Self { scalar, cancel: CURRENT.get() }
    }

    pub fn evaluate(&self, columns: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        if self.scalar.as_var().is_some() {
            return self.scalar.evaluate(columns, rows);
        }
        let mut values = self.cancel.call(|| self.in_parts(columns, rows))??;
        // A buffer that has grown by doubling is charged its capacity, for as long as its batch waits for the client.
        values.shrink_to_fit();
        Ok(values)
    }

    /// A batch whose intermediate values are too large together is evaluated in halves.
    fn in_parts(&self, columns: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        match metered(|| self.scalar.evaluate(columns, rows)).flatten() {
            Err(error) if rows > 1 && [SqlState::LIMIT_EXCEEDED, SqlState::OUT_OF_MEMORY].contains(&error.state) => {}
            values => return values,
        }
        let half = |start, rows| self.in_parts(&Vec::from_iter(columns.iter().map(|it| it.slice(start, rows))), rows);
        let front = half(0, rows / 2)?;
        let back = half(rows / 2, rows - rows / 2)?;
        let bytes = string_bytes(&front) + string_bytes(&back);
        let _copy = check_column(bytes).and(Reservation::new(bytes))?;
        Ok(concat(&[&front, &back])?)
    }
}
