//! Keys: for values that SQL compares otherwise than they are stored, a form in which the two agree.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::Float64Type;
use seamline_core::Result;

use super::json::Jsonb;
use super::rows::Rows;
use super::{Interval, Lists, Numeric, Type, parse_char};

/// What values of type `ty` are compared by.
pub fn key(ty: Type, array: &ArrayRef) -> Result<ArrayRef> {
    let rows = Rows(std::slice::from_ref(array), ty);
    match ty {
        Type::Real => rows.map(|value: f32| Ok(value + 0.0)),
        Type::Double => Ok(Arc::new(array.as_primitive::<Float64Type>().unary::<_, Float64Type>(|value| value + 0.0))),
        Type::Numeric => rows.map(|bytes: &[u8]| Ok(&bytes[..bytes.len() - Numeric::SCALE_BYTES])),
        Type::Interval => rows.map(|bytes: &[u8]| Ok(&bytes[..bytes.len() - Interval::SUFFIX_BYTES])),
        Type::Char => rows.map(|text| Ok(vec![parse_char(text)])),
        Type::Character(None) => rows.map(|text: &str| Ok(text.trim_end_matches(' '))),
        Type::Jsonb => rows.map(Jsonb::key),
        Type::Array(element) | Type::Vector(element) => {
            let mut lists = Lists::new(ty, array)?;
            lists.values = key(element.ty(), &lists.values)?;
            let keys = lists.sortable()?;
            let joined =
                |range: Range<usize>| range.flat_map(|index| keys.row(index).data()).copied().collect::<Vec<_>>();
            rows.each(|row| Ok(lists.rows[row].clone().map(joined)))
        }
        Type::Foreign(foreign) => Err(foreign.refusal("comparing values")),
        _ => Ok(array.clone()),
    }
}
