//! Expressions within a read: they stop when the read is dropped, and their memory is reserved.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::ArrayRef;
use arrow::compute::concat;
use parking_lot::Mutex;
use seamline_core::cancel::{Cancel, CancelOnDrop};
use seamline_core::memory::{Reservation, metered};
use seamline_core::{Result, SqlState};

use crate::scalar::Scalar;
use crate::value::rows::{check_column, string_bytes};

tokio::task_local!(static CURRENT: Arc<Limits>);

/// What the expressions of one read share.
pub struct Limits {
    cancel: Cancel,
    /// The bytes of each expression's latest result, in all. A row of many large values holds them all at once.
    results: Mutex<(usize, Reservation)>,
}

/// Plans a read. Its expressions stop once the guard is dropped.
pub fn planning<F: Future>(plan: F) -> (impl Future<Output = F::Output>, CancelOnDrop) {
    let (cancel, guard) = Cancel::on_drop();
    (CURRENT.scope(Arc::new(Limits { cancel, results: Mutex::default() }), plan), guard)
}

/// One expression of a read.
pub struct Evaluator {
    pub scalar: Scalar,
    limits: Arc<Limits>,
    latest_bytes: AtomicUsize,
}

impl Evaluator {
    /// For the read that is being planned.
    pub fn new(scalar: Scalar) -> Self {
        Self { scalar, limits: CURRENT.get(), latest_bytes: AtomicUsize::new(0) }
    }

    pub fn evaluate(&self, columns: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        if self.scalar.as_var().is_some() {
            return self.scalar.evaluate(columns, rows);
        }
        let values = self.limits.cancel.call(|| self.in_parts(columns, rows))??;
        if let bytes @ 1.. = string_bytes(&values) {
            let (total, reservation) = &mut *self.limits.results.lock();
            *total = *total + bytes - self.latest_bytes.swap(bytes, Relaxed);
            reservation.resize(*total)?;
        }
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
        let mut held = Reservation::new(string_bytes(&front))?;
        let back = half(rows / 2, rows - rows / 2)?;
        let bytes = string_bytes(&front) + string_bytes(&back);
        check_column(bytes).and(held.resize(2 * bytes))?;
        Ok(concat(&[&front, &back])?)
    }
}
