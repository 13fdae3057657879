//! Sums, averages and variances of every type, as expressions over the few aggregates that the engine can maintain: `avg`
//! is a sum divided by a count, and a sum of floats is a sum of their terms.

use std::collections::BTreeMap;

use recursive::recursive;

use super::choices::of_one_scale;
use super::operator::compute;
use crate::rel::{Aggregate, Sort};
use crate::scalar::{Arithmetic, Calendar, Comparison, Fold, Function, Math, Node, Scalar, Sums};
use crate::value::{Rounding, Type};

/// The widest decimal that is summed as an integer. It leaves 19 digits for the number of rows, which is below 2^63.
const MAX_SUMMED_PRECISION: u8 = 19;
/// Each doubles the size of the expression that adds their sums.
const MAX_SUMMED_SCALES: usize = 3;

/// Gives a column for each aggregate that is asked of it.
pub struct Folds<'a> {
    pub distinct: bool,
    pub column: &'a mut dyn FnMut(Aggregate) -> Scalar,
}

impl Folds<'_> {
    fn fold(&mut self, function: Fold, value: Scalar) -> Scalar {
        (self.column)(Aggregate { distinct: self.distinct, ..Aggregate::of(function, vec![value]) })
    }

    /// What `compute` makes of folds of anything. With `DISTINCT`, one row counts of those that have equal `values`. That is for
    /// operands that differ where the values are equal, or the reverse: the terms of `1 day` and `24 hours`, the squares of ±1.
    pub(super) fn once_for_each(&mut self, values: &[&Scalar], compute: impl FnOnce(&mut Folds) -> Scalar) -> Scalar {
        let (distinct, values) = (self.distinct, values.iter().filter(|_| self.distinct));
        let order = Vec::from_iter(values.map(|&value| Sort::ascending(value.clone().key())));
        let column = &mut |call| (self.column)(Aggregate { distinct, order: order.clone(), ..call });
        compute(&mut Folds { distinct: false, column })
    }

    pub(super) fn count(&mut self, value: Scalar) -> Scalar {
        self.fold(Fold::Count, if self.distinct { value.key() } else { value })
    }

    /// The exact sum: a numeric for integers, and a double for floats.
    pub(super) fn sum(&mut self, value: Scalar) -> Scalar {
        let value = of_one_scale(&value).unwrap_or(value);
        if value.ty.digits().is_some_and(|(precision, _)| precision <= MAX_SUMMED_PRECISION) {
            return self.fold(Fold::Sum, value);
        } else if let Some(sum) = self.sum_by_scales(&value).or_else(|| self.sum_by_limbs(&value)) {
            return sum;
        } else if self.distinct && value.ty == Type::Interval {
            return self.once_for_each(&[&value], |folds| folds.sum(value.clone()));
        }
        let ty = if value.ty.is_float() { Type::Double } else { value.ty.unbounded() };
        let mut value = value.cast(ty);
        // Equal numerics count once whatever their scales, but the sum still shows the largest.
        let mut scale = None;
        if self.distinct && ty == Type::Numeric {
            let own = Scalar::call(Function::Math(Math::Scale), vec![value.clone()], Type::Int);
            scale = Some((self.column)(Aggregate::of(Fold::Max, vec![own])).or_else(Scalar::literal(Type::Int, 0)));
            value = Scalar::call(Function::Math(Math::TrimScale), vec![value], ty);
        }
        let terms = self.fold(Fold::Sum, Scalar::call(Function::Sums(Sums::ToTerms), vec![value], Type::Bytea));
        let sum = Scalar::call(Function::Sums(Sums::FromTerms), vec![terms], ty);
        match scale {
            Some(scale) => Scalar::call(Function::Math(Math::Round(Rounding::Nearest)), vec![sum, scale], ty),
            None => sum,
        }
    }

    /// The sum of a choice between decimals of different scales, such as `CASE ... ELSE 0 END`. Each scale has a sum of its
    /// own, so no row takes a numeric, and the total still shows the largest scale that any row had.
    fn sum_by_scales(&mut self, value: &Scalar) -> Option<Scalar> {
        let mut precisions = BTreeMap::new();
        (value.ty == Type::Numeric && !self.distinct).then_some(())?;
        with_outcomes(value, value.ty, &mut |outcome| {
            let (precision, scale) = outcome.ty.digits()?;
            let widest = precisions.entry(scale).or_default();
            *widest = precision.max(*widest);
            Some(outcome)
        })?;
        (precisions.len() <= MAX_SUMMED_SCALES).then_some(())?;
        let sums = precisions.into_iter().map(|(scale, precision)| {
            let ty = Type::inferred(precision, scale);
            let only = &mut |outcome: Scalar| {
                Some(if outcome.ty.digits()?.1 == scale { outcome.cast(ty) } else { Scalar::null(ty) })
            };
            self.sum(with_outcomes(value, ty, only).expect("all are decimals")).cast(Type::Numeric)
        });
        sums.reduce(|a, b| compute(Arithmetic::Add, a.clone(), b.clone()).or_else(a).or_else(b))
    }

    /// The sum of a wide decimal, or of a product of two that is too wide to be one. No row takes a numeric.
    fn sum_by_limbs(&mut self, value: &Scalar) -> Option<Scalar> {
        let as_decimal = |factor: &Scalar| {
            let factor = if let Node::Call(Function::Cast, from) = &factor.node
                && factor.ty == Type::Numeric
            {
                &from[0]
            } else {
                factor
            };
            factor
                .ty
                .digits()
                .map(|(precision, scale)| (factor.clone().cast(Type::inferred(precision, scale)), precision, scale))
        };
        let (a, b) = match &value.node {
            _ if self.distinct => return None,
            Node::Call(Function::Arithmetic(Arithmetic::Multiply), factors) => {
                (as_decimal(&factors[0])?, as_decimal(&factors[1])?)
            }
            _ => (as_decimal(value)?, as_decimal(&Scalar::literal(Type::inferred(1, 0), 1))?),
        };
        // A limb has over 19 digits.
        let count = (a.1 + b.1).div_ceil(19);
        let limbs = (0..count).map(|index| {
            let limb = Function::Sums(Sums::Limb { index, is_top: index + 1 == count });
            self.fold(Fold::Sum, Scalar::call(limb, vec![a.0.clone(), b.0.clone()], Type::inferred(20, 0)))
        });
        Some(Scalar::call(Function::Sums(Sums::FromLimbs(a.2 + b.2)), limbs.collect(), Type::Numeric))
    }

    pub(super) fn average(&mut self, value: Scalar) -> Scalar {
        let (sum, count) = (self.sum(value.clone()), self.count(value));
        match sum.ty {
            Type::Interval => {
                Scalar::call(Function::Calendar(Calendar::Divide), vec![sum, count.cast(Type::Double)], Type::Interval)
            }
            // The count is 0 only where the sum is NULL. Saying that it can't fail lets the planner move it.
            Type::Decimal { .. } if !sum.can_fail() => compute(Arithmetic::Divide, sum, count).or_null(),
            _ => compute(Arithmetic::Divide, sum, count),
        }
    }

    pub(super) fn approximate_distinct(&mut self, value: Scalar) -> Scalar {
        let key = if value.ty == Type::Boolean { value.cast(Type::Int) } else { value.key() };
        let sketch = self.fold(Fold::Sum, Scalar::call(Function::Sums(Sums::ToSketch), vec![key], Type::Bytea));
        let estimate = Scalar::call(Function::Sums(Sums::FromSketch), vec![sketch], Type::BigInt);
        estimate.or_else(Scalar::literal(Type::BigInt, 0))
    }

    /// `bit_or` and its kin, from the count of each bit. `which` tells the result's bits by those.
    pub(super) fn bits(&mut self, which: Sums, value: Scalar) -> Scalar {
        let ty = value.ty;
        let terms = Scalar::call(Function::Sums(Sums::ToBits), vec![value.clone().cast(Type::BigInt)], Type::Bytea);
        // Only an odd count depends on duplicates.
        self.distinct &= which == Sums::OddBits;
        let count = if which == Sums::AllBits { self.count(value) } else { Scalar::literal(Type::BigInt, 0) };
        let bits = Scalar::call(Function::Sums(which), vec![self.fold(Fold::Sum, terms), count], Type::BigInt);
        bits.cast(ty).or_null()
    }

    /// The `value` of the row with the least or the greatest `key`, of those that have both. Ties go by the values, the same way.
    pub(super) fn value_at(&mut self, extreme: Fold, value: Scalar, key: Scalar) -> Scalar {
        let (ty, ranked) = (value.ty, |it: Scalar| if it.ty.is_float() { it.to_rank() } else { it });
        let pair = Scalar::call(Function::Sums(Sums::ToPair), vec![ranked(key), ranked(value)], Type::Bytea);
        let best = vec![(self.column)(Aggregate::of(extreme, vec![pair]))];
        match ty {
            _ if ty.is_float() => Scalar::call(Function::Sums(Sums::FromPair), best, Type::BigInt).ranked_float(ty),
            _ => Scalar::call(Function::Sums(Sums::FromPair), best, ty),
        }
    }

    /// The count times the sum of the products of two doubles' deviations from their means: `n Σab - Σa Σb`. They are NULL
    /// in the same rows.
    pub(super) fn spread(&mut self, a: &Scalar, b: &Scalar) -> Scalar {
        let count = self.count(a.clone());
        let mut sum = |sums, factors| self.fold(Fold::Sum, Scalar::call(Function::Sums(sums), factors, Type::Bytea));
        let [of_a, of_b] = [a, b].map(|value| sum(Sums::ToTerms, vec![value.clone()]));
        let products = sum(Sums::ProductToTerms, vec![a.clone(), b.clone()]);
        Scalar::call(Function::Sums(Sums::Spread), vec![count, of_a, of_b, products], Type::Double)
    }

    /// From the exact count, sum and sum of squares, so nothing cancels.
    pub(super) fn variance(&mut self, value: Scalar, of_sample: bool, root: bool) -> Scalar {
        use Arithmetic::{Divide, Multiply, Subtract};
        let result = if value.ty.is_float() { Type::Double } else { Type::Numeric };
        let value = match value.ty.digits() {
            Some((precision, scale)) => value.cast(Type::inferred(precision, scale)),
            None if result == Type::Double => value.cast(Type::Double),
            None => value,
        };
        let number = |value: i32| Scalar::literal(Type::Numeric, value);
        let count = self.count(value.clone()).cast(Type::Numeric);
        let spread = if result == Type::Double {
            self.spread(&value, &value)
        } else {
            let square = match value.ty {
                Type::Numeric => Scalar::call(Function::Sums(Sums::Square), vec![value.clone()], value.ty),
                _ => compute(Multiply, value.clone(), value.clone()),
            };
            let (sum, squares) = (self.sum(value), self.sum(square));
            compute(Subtract, compute(Multiply, count.clone(), squares), compute(Multiply, sum.clone(), sum))
        };
        let pairs = compute(Multiply, count.clone(), compute(Subtract, count, number(of_sample.into())));
        let is_zero = |value: &Scalar| value.clone().key().compare(Comparison::Equal, number(0).cast(value.ty).key());
        let mut variance = compute(Divide, spread.clone().cast(result), pairs.clone().cast(result));
        if root {
            let scale = (result == Type::Numeric)
                .then(|| Scalar::call(Function::Math(Math::Scale), vec![variance.clone()], Type::Int));
            let scale = scale.map(|scale| scale.or_else(Scalar::literal(Type::Int, 0)));
            variance = Scalar::call(Function::Math(Math::Sqrt), [variance].into_iter().chain(scale).collect(), result);
        }
        is_zero(&pairs).choose(Scalar::null(result), is_zero(&spread).choose(number(0).cast(result), variance))
    }
}

/// A numeric that is one of some integers and decimals, as the same choice among what `replace` makes of those.
#[recursive]
fn with_outcomes(value: &Scalar, ty: Type, replace: &mut dyn FnMut(Scalar) -> Option<Scalar>) -> Option<Scalar> {
    match &value.node {
        Node::Literal(None) => Some(Scalar::null(ty)),
        Node::Literal(Some(text)) if text.ends_with(|last: char| last.is_ascii_digit()) => {
            let scale = text.split_once('.').map_or(0, |(_, fraction)| fraction.len() as u8);
            replace(Scalar::literal(Type::inferred(text.len().try_into().ok()?, scale), text))
        }
        Node::Call(Function::Cast, from) => replace(from[0].clone()),
        Node::Call(Function::Case, arguments) => {
            let is_test = |index: usize| index.is_multiple_of(2) && index + 1 < arguments.len();
            let each = |(index, argument): (usize, &Scalar)| {
                if is_test(index) { Some(argument.clone()) } else { with_outcomes(argument, ty, replace) }
            };
            Some(Scalar::call(Function::Case, arguments.iter().enumerate().map(each).collect::<Option<_>>()?, ty))
        }
        Node::Call(Function::Coalesce, choices) if let [first, second] = &choices[..] => {
            let Node::Call(Function::Cast, from) = &first.node else { return None };
            with_outcomes(&from[0].is_null().choose(second.clone(), first.clone()), ty, replace)
        }
        _ => None,
    }
}
