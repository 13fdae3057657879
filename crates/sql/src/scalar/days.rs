//! Functions that read only the day of a timestamp, such as `extract(dow FROM at)` and `to_char(at, 'YYYY-MM')`.
//!
//! The calendar is slow, and a batch mostly has fewer days than rows. So they are evaluated once for each day.

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::{max, min};
use arrow::datatypes::TimestampMicrosecondType;
use seamline_core::take::take;

use super::{Calendar, Function, Node, Scalar, Templates, calendar};
use crate::value::Type;
use crate::value::rows::from_natives;
use crate::value::time::DAY;

/// The longest template of `to_char` that is evaluated by day, in bytes. Copies of its values thus stay far below a batch's limit.
const MAX_TEMPLATE_BYTES: usize = 32;

impl Scalar {
    /// If it is such a call: which argument is the timestamp. All others are constants.
    pub(super) fn argument_read_by_day(&self) -> Option<usize> {
        let Node::Call(function, arguments) = &self.node else { return None };
        let place = match (function, &arguments[..]) {
            (Function::Calendar(Calendar::Extract), [field, _]) => {
                calendar::is_of_day(field.as_literal()??).then_some(1)
            }
            (Function::Templates(Templates::Write), [_, template]) => {
                let is_short = template.as_literal()??.len() <= MAX_TEMPLATE_BYTES;
                (is_short && template.is_template_of("YYYY YY MM DD YYYYMM YYYYMMDD Mon Month Day Dy IYYY IW Q"))
                    .then_some(0)
            }
            _ => None,
        }?;
        matches!(arguments[place].ty, Type::Timestamp | Type::TimestampTz).then_some(place)
    }
}

/// What `function` gives for the midnight before each of `times`, which are of type `ty`. `None` if they span about as many days as
/// they are rows, or if it gives none: it may fail for a day that no row has.
pub(super) fn by_day(
    times: &ArrayRef,
    ty: Type,
    function: impl FnOnce(ArrayRef) -> Option<ArrayRef>,
) -> Option<ArrayRef> {
    let times = times.as_primitive::<TimestampMicrosecondType>();
    let [first, last] = [min(times)?, max(times)?].map(|at| at.div_euclid(DAY));
    if (last - first + 1) * 4 > times.len() as i64 * 3 {
        return None;
    }
    let midnights = from_natives(ty, Vec::from_iter((first..=last).map(|day| day * DAY)), None).ok()?;
    // A NULL may hide any value.
    let places = times.values().iter().map(|at| (at.div_euclid(DAY).clamp(first, last) - first) as u32);
    Some(take(&function(midnights)?, &UInt32Array::new(places.collect(), times.nulls().cloned())))
}
