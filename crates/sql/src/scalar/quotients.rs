//! Sums and comparisons of numeric quotients, such as `sum(cents / 100.0)` and `fee / total > 0.01`, in machine integers.
//!
//! A quotient has 16 significant digits or more, so it is seldom [small](super::small_numerics) itself, but it fits in 128 bits.
//! Like that module, this is only a shortcut, which gives up on a whole batch and decides no row's fate.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray};

use super::{Arithmetic, Comparison, Function, Node, Scalar};
use crate::value::{Numeric, SmallNumeric, Type, WideNumeric};

impl Scalar {
    /// The values of a numeric expression, if it is small or a quotient of small ones. A constant has just one.
    pub(super) fn wide_numerics(&self, columns: &[ArrayRef], rows: usize) -> Option<Vec<Option<WideNumeric>>> {
        let Node::Call(Function::Arithmetic(Arithmetic::Divide), sides) = &self.node else {
            let small = self.small_numerics(columns, rows)?;
            return Some(small.into_iter().map(|value| value.map(SmallNumeric::widened)).collect());
        };
        let (dividends, divisors) = (sides[0].small_numerics(columns, rows)?, sides[1].small_numerics(columns, rows)?);
        zip_all(&dividends, &divisors, SmallNumeric::checked_div)
    }

    /// The values of a comparison of the keys `a` and `b`, if those are of computed numerics or of a constant beside one.
    pub(super) fn compare_numerics(
        comparison: Comparison,
        [a, b]: [&Self; 2],
        columns: &[ArrayRef],
        rows: usize,
    ) -> Option<ArrayRef> {
        let is_computed = |key: &Self| key.keyed_numeric().is_some_and(|value| !value.arguments().is_empty());
        if comparison == Comparison::Same || !(is_computed(a) || is_computed(b)) {
            return None;
        }
        let values = |key: &Self| match key.keyed_numeric() {
            Some(value) => value.wide_numerics(columns, rows),
            None => {
                let constant = key.as_literal().flatten().and_then(|_| key.constant().ok())?;
                Some(vec![Some(Numeric::small_from_key(constant.as_binary::<i32>().value(0))?.widened())])
            }
        };
        let holds = zip_all(&values(a)?, &values(b)?, |a, b| Some(comparison.holds(SmallNumeric::wide_order(a, b)?)))?;
        Some(Arc::new(BooleanArray::from(holds)))
    }

    /// The numeric of which it is the key.
    fn keyed_numeric(&self) -> Option<&Self> {
        let Node::Call(Function::Key, value) = &self.node else { return None };
        Some(&value[0]).filter(|value| value.ty == Type::Numeric)
    }
}

/// What `operation` gives for each row of two columns or constants, and NULL for a NULL; unless it gives up on any.
fn zip_all<A: Copy, R>(
    a: &[Option<A>],
    b: &[Option<A>],
    operation: impl Fn(A, A) -> Option<R>,
) -> Option<Vec<Option<R>>> {
    let (len, [a_step, b_step]) = (a.len().max(b.len()), [a, b].map(|side| usize::from(side.len() > 1)));
    let mut results = Vec::with_capacity(len);
    for row in 0..len {
        results.push(if let (Some(a), Some(b)) = (a[row * a_step], b[row * b_step]) {
            Some(operation(a, b)?)
        } else {
            None
        });
    }
    Some(results)
}
