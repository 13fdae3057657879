//! Memory for the copies that DataFusion makes of a concatenation of all rows, as by `string_agg` without `GROUP BY`.
//!
//! It copies the value twice, in one step that can't be stopped, and reserves nothing for that. So the copies are reserved as
//! the parts come in, until the value has come out.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::logical_expr::Expr;
use parking_lot::Mutex;
use seamline_core::memory::Reservation;

use super::functions::inspected;
use crate::value::rows::string_bytes;

const COPIES: usize = 2;

/// The bytes of one concatenation's parts so far, and the reservation for their copies.
#[derive(Clone, Default)]
pub struct Copies(Arc<Mutex<(usize, Reservation)>>);

impl Copies {
    /// The aggregate's argument, whose values are reserved for as they pass.
    pub fn reserving(self, part: Expr) -> Expr {
        inspected(part, DataType::Utf8, move |parts| {
            let (bytes, reservation) = &mut *self.0.lock();
            *bytes += string_bytes(parts);
            reservation.resize(COPIES * *bytes)
        })
    }

    /// The aggregate's value, which ends the reservation as it passes.
    pub fn releasing(self, whole: Expr) -> Expr {
        inspected(whole, DataType::Utf8, move |_| self.0.lock().1.resize(0))
    }
}
