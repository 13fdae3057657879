//! The statistics of pairs: `corr`, `covar_*` and `regr_*`.
//!
//! All come from the count and the exact sums of x, y, x², y² and xy. PostgreSQL updates rounded moments row by row,
//! which can't be undone when a row is deleted. Exact sums can, and nothing cancels in them.

use super::folds::Folds;
use super::operator::compute;
use crate::scalar::Arithmetic::{Add, Divide, Multiply, Subtract};
use crate::scalar::{Comparison, Function, Math, Scalar};
use crate::value::Type;

pub fn is_regression(name: &str) -> bool {
    let names = "corr covar_pop covar_samp regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx \
        regr_sxy regr_syy";
    names.split_whitespace().any(|own| own == name)
}

fn number(value: i32) -> Scalar {
    Scalar::literal(Type::Double, value)
}

/// NULL if `divisor` is 0, and otherwise `value`.
fn unless_zero(divisor: &Scalar, value: Scalar) -> Scalar {
    value.only_if(divisor.clone().key().compare(Comparison::NotEqual, number(0)))
}

fn quotient(dividend: Scalar, divisor: Scalar) -> Scalar {
    unless_zero(&divisor.clone(), compute(Divide, dividend, divisor))
}

/// Whether the product of two spreads may be too large for a float. Where it isn't, it is used, as that rounds less.
fn may_overflow(xx: &Scalar, yy: &Scalar) -> Scalar {
    compute(Add, xx.clone(), yy.clone()).key().compare(Comparison::Greater, Scalar::literal(Type::Double, "1e150"))
}

impl Folds<'_> {
    /// The aggregate with this name, of the rows that have both numbers.
    pub(super) fn regression(&mut self, name: &str, y: &Scalar, x: &Scalar) -> Scalar {
        let paired = |own: &Scalar, other: &Scalar| own.clone().cast(Type::Double).only_if(other.is_null().not());
        let (y, x) = (&paired(y, x), &paired(x, y));
        let rows = self.count(x.clone());
        let count = || rows.clone().cast(Type::Double);
        let root = |value| Scalar::call(Function::Math(Math::Sqrt), vec![value], Type::Double);
        match name {
            "regr_count" => rows,
            "regr_avgx" => self.average(x.clone()),
            "regr_avgy" => self.average(y.clone()),
            "regr_sxx" => quotient(self.spread(x, x), count()),
            "regr_syy" => quotient(self.spread(y, y), count()),
            "regr_sxy" => quotient(self.spread(x, y), count()),
            "covar_pop" => quotient(self.spread(x, y), compute(Multiply, count(), count())),
            "covar_samp" => {
                quotient(self.spread(x, y), compute(Multiply, count(), compute(Subtract, count(), number(1))))
            }
            "corr" => {
                let (xx, xy, yy) = (self.spread(x, x), self.spread(x, y), self.spread(y, y));
                let apart = compute(Multiply, root(xx.clone()), root(yy.clone())).only_if(may_overflow(&xx, &yy));
                let divisor = apart.or_else(root(compute(Multiply, xx.clone(), yy.clone())));
                // One that is 0 decides, though the other be NaN.
                unless_zero(&xx, unless_zero(&yy, quotient(xy, divisor)))
            }
            "regr_slope" => quotient(self.spread(x, y), self.spread(x, x)),
            "regr_intercept" => {
                let rise = compute(Multiply, quotient(self.spread(x, y), self.spread(x, x)), self.average(x.clone()));
                compute(Subtract, self.average(y.clone()), rise)
            }
            "regr_r2" => {
                let (xx, xy, yy) = (self.spread(x, x), self.spread(x, y), self.spread(y, y));
                let apart = compute(Multiply, quotient(xy.clone(), xx.clone()), quotient(xy.clone(), yy.clone()));
                let whole = quotient(compute(Multiply, xy.clone(), xy), compute(Multiply, xx.clone(), yy.clone()));
                let fit = apart.only_if(may_overflow(&xx, &yy)).or_else(whole);
                // A horizontal line fits perfectly.
                unless_zero(&xx, unless_zero(&yy, fit).or_else(number(1)))
            }
            _ => unreachable!("`is_regression` lists the names"),
        }
    }
}
