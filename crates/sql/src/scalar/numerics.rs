//! Arithmetic on numerics. Writing one as it is stored and reading it back costs more than dividing it, so within an
//! expression they stay as they are.

use arrow::array::ArrayRef;
use recursive::recursive;
use seamline_core::Result;
use seamline_core::cancel::checkpoint;

use super::cast::cast;
use super::{Function, Math, Node, Scalar};
use crate::value::rows::{Rows, check_column, reader};
use crate::value::{Numeric, Type};

/// A column, or a constant if it has one row.
type Numerics = Vec<Option<Numeric>>;

impl Scalar {
    /// The values of a numeric expression.
    #[recursive]
    pub(super) fn numerics(&self, columns: &[ArrayRef], rows: usize) -> Result<Numerics> {
        match self.small_numerics(columns, rows) {
            Some(small) => Ok(small.into_iter().map(|value| value.map(Numeric::from)).collect()),
            None => self.large_numerics(columns, rows),
        }
    }

    /// The same, where the shortcut has given up.
    pub(super) fn large_numerics(&self, columns: &[ArrayRef], rows: usize) -> Result<Numerics> {
        match (&self.node, self.arguments()) {
            (Node::Call(Function::Cast, _), [value]) if let Some((precision, scale)) = value.ty.digits() => {
                let decimals = cast(value.ty, Rows(&[value.run(columns, rows)?], Type::inferred(precision, scale)))?;
                let decimal = reader::<i128>(&decimals);
                Ok((0..decimals.len()).map(|row| Some(Numeric::new(decimal(row)?, scale.into()))).collect())
            }
            (Node::Call(Function::Arithmetic(operation), _), [a, b]) => {
                combine(&a.numerics(columns, rows)?, &b.numerics(columns, rows)?, |a, b| operation.numerics(a, b))
            }
            (Node::Call(Function::Math(Math::Round(rounding)), _), [value, places]) => {
                let (values, places) = (value.numerics(columns, rows)?, places.run(columns, rows)?);
                let places = Vec::from_iter((0..places.len()).map(reader::<i32>(&places)));
                combine(&values, &places, |value, &places| Ok(value.clone().round(places, *rounding)))
            }
            _ => {
                let stored = self.run(columns, rows)?;
                Ok((0..stored.len()).map(reader(&stored)).collect())
            }
        }
    }
}

fn combine<B>(a: &Numerics, b: &[Option<B>], f: impl Fn(&Numeric, &B) -> Result<Numeric>) -> Result<Numerics> {
    let (mut results, mut bytes) = (Vec::with_capacity(a.len().max(b.len())), 0);
    for (a, b) in a.iter().cycle().zip(b.iter().cycle()).take(a.len().max(b.len())) {
        let result = a.as_ref().zip(b.as_ref()).map(|(a, b)| f(a, b)?.storable()).transpose()?;
        let own = result.as_ref().map_or(0, Numeric::bytes);
        checkpoint(own + a.as_ref().map_or(0, Numeric::bytes));
        bytes += own;
        check_column(bytes)?;
        results.push(result);
    }
    Ok(results)
}
