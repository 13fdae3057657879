//! Ranges, where they are made just to be compared: `tstzrange(a, b) @> at`.
//!
//! No type holds one. So such an operator becomes an expression of their parts, which a join can use as it does any other.

use seamline_core::{Result, SqlState};
use sqlparser::ast::{BinaryOperator, Expr};

use super::row::{as_call, listed};
use super::unnest;
use crate::bind::Binder;
use crate::error::{UNDEFINED_FUNCTION, unsupported};
use crate::scalar::{Comparison, Function, Scalar};
use crate::value::Type;

/// An end of a range. A NULL leaves it open.
#[derive(Clone)]
struct Bound {
    key: Scalar,
    is_inclusive: bool,
}

struct Range {
    lower: Bound,
    upper: Bound,
    /// True, or an error.
    is_valid: Scalar,
}

fn all(tests: impl Into<Vec<Scalar>>) -> Scalar {
    Scalar::test(Function::And, tests.into())
}

fn any(tests: impl Into<Vec<Scalar>>) -> Scalar {
    Scalar::test(Function::Or, tests.into())
}

fn less(or_equal: bool) -> Comparison {
    if or_equal { Comparison::AtMost } else { Comparison::Less }
}

fn is_below(a: &Scalar, b: &Scalar, or_equal: bool) -> Scalar {
    a.clone().compare(less(or_equal), b.clone())
}

/// Whether anything lies between two ends.
fn has_room(lower: &Bound, upper: &Bound) -> Scalar {
    any([
        is_below(&lower.key, &upper.key, lower.is_inclusive && upper.is_inclusive),
        lower.key.is_null(),
        upper.key.is_null(),
    ])
}

impl Range {
    fn contains(self, other: Self) -> Scalar {
        let covers = |own: &Bound, theirs: &Bound, [a, b]: [&Bound; 2]| {
            let is_beyond = is_below(&a.key, &b.key, own.is_inclusive || !theirs.is_inclusive);
            any([own.key.is_null(), Scalar::test(Function::IsTrue, vec![is_beyond])])
        };
        let ends = [
            covers(&self.lower, &other.lower, [&self.lower, &other.lower]),
            covers(&self.upper, &other.upper, [&other.upper, &self.upper]),
        ];
        all([self.is_valid, other.is_valid, any([has_room(&other.lower, &other.upper).not(), all(ends)])])
    }

    fn overlaps(self, other: Self) -> Scalar {
        let rooms =
            [&self.lower, &other.lower].map(|lower| [&self.upper, &other.upper].map(|upper| has_room(lower, upper)));
        all([&[self.is_valid, other.is_valid], rooms.as_flattened()].concat())
    }
}

/// The type of the elements and the arguments, if an expression makes a range.
fn as_range(expr: &Expr) -> Option<(Type, Vec<&Expr>)> {
    let (name, arguments) = as_call(expr).filter(|(_, arguments)| matches!(arguments.len(), 2 | 3))?;
    let ty = match name.strip_suffix("range")? {
        "int4" => Type::Int,
        "int8" => Type::BigInt,
        "num" => Type::Numeric,
        "date" => Type::Date,
        "ts" => Type::Timestamp,
        "tstz" => Type::TimestampTz,
        _ => return None,
    };
    Some((ty, arguments))
}

impl Binder<'_> {
    /// An operator whose operands are no values, but pairs of them: periods, ranges or points.
    pub(super) fn of_pairs(&mut self, left: &Expr, operator: &BinaryOperator, right: &Expr) -> Result<Option<Scalar>> {
        let of_point = match operator {
            BinaryOperator::AtArrow => self.of_point(right, "<@", left)?,
            _ if matches!(unnest(left), Expr::Function(_)) => self.of_point(left, &operator.to_string(), right)?,
            _ => None,
        };
        if of_point.is_some() {
            return Ok(of_point);
        }
        Ok(Some(match operator {
            BinaryOperator::Overlaps => match listed(left)
                .zip(listed(right))
                .filter(|(a, b)| a.len() == 2 && b.len() == 2)
            {
                Some((left, right)) => self.named("overlaps", [left, right].concat())?,
                None => return Err(SqlState::SYNTAX_ERROR.error("each side of OVERLAPS must be a row of two values")),
            },
            BinaryOperator::ArrowAt => return self.of_pairs(right, &BinaryOperator::AtArrow, left),
            BinaryOperator::AtArrow | BinaryOperator::PGOverlap if let Some((ty, arguments)) = as_range(left) => {
                let (range, contains) = (self.range(ty, &arguments)?, *operator == BinaryOperator::AtArrow);
                let misfit = || {
                    UNDEFINED_FUNCTION
                        .error(format!("operator {operator} does not exist for a range of {ty} and this type"))
                };
                match as_range(right) {
                    Some((other, _)) if other != ty => return Err(misfit()),
                    Some((_, arguments)) if contains => range.contains(self.range(ty, &arguments)?),
                    Some((_, arguments)) => range.overlaps(self.range(ty, &arguments)?),
                    None => match self.expr(right)? {
                        value if value.ty().is_none() => {
                            return Err(unsupported("a range as a literal or a parameter"));
                        }
                        value if contains && value.ty().map(Type::unbounded) == Some(ty) => {
                            self.is_within(value.settle().cast(ty).key(), range)
                        }
                        _ => return Err(misfit()),
                    },
                }
            }
            _ => return Ok(None),
        }))
    }

    /// Whether a range has the value with this key, which may be a view's `now()`.
    fn is_within(&mut self, key: Scalar, Range { lower, upper, is_valid }: Range) -> Scalar {
        let after =
            any([self.compare_keys(lower.key.clone(), less(lower.is_inclusive), key.clone()), lower.key.is_null()]);
        let before =
            any([self.compare_keys(key.clone(), less(upper.is_inclusive), upper.key.clone()), upper.key.is_null()]);
        let is_now = self.is_of_clock(&key)
            && (key.as_var().is_some() || key.ty == Type::Date && key.size() == 1 && !key.is_unfolded());
        let is_known = if is_now { Scalar::boolean(true) } else { key.is_null().not() };
        all([is_valid, after, before, Scalar::boolean(true).only_if(is_known)])
    }

    fn range(&mut self, ty: Type, arguments: &[&Expr]) -> Result<Range> {
        let values = self.exprs(arguments.iter().copied())?;
        let brackets = values
            .get(2)
            .map_or(Ok(Scalar::literal(Type::Text, "[)")), |it| self.argument("of a range", it, Type::Text))?;
        let inclusive = match brackets.as_literal().flatten().map(str::as_bytes) {
            Some(&[open @ (b'[' | b'('), close @ (b']' | b')')]) => [open == b'[', close == b']'],
            Some(_) => return Err(SqlState::SYNTAX_ERROR.error("invalid range bound flags")),
            None => return Err(unsupported("a range with computed brackets")),
        };
        let (lower, upper) =
            (self.argument("of a range", &values[0], ty)?, self.argument("of a range", &values[1], ty)?);
        let is_valid =
            Scalar::test(Function::RangeInOrder, vec![is_below(&upper.clone().key(), &lower.clone().key(), false)]);
        // Nothing lies between two neighbouring integers or dates, so their ranges are brought to the form `[)`.
        let mut bound = |value: Scalar, is_inclusive: bool, is_usual: bool| match ty.is_integer() || ty == Type::Date {
            true if !is_usual => Ok(Bound { key: self.substitute("a + 1", vec![value])?, is_inclusive: !is_inclusive }),
            _ => Result::<_>::Ok(Bound { key: value.key(), is_inclusive }),
        };
        Ok(Range {
            lower: bound(lower, inclusive[0], inclusive[0])?,
            upper: bound(upper, inclusive[1], !inclusive[1])?,
            is_valid,
        })
    }
}
