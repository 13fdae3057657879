//! A *band*: the rows of a subquery that have an outer row's keys, and whose time or number is within constant distances of that row's.
//! It may lack one of its ends.

use std::collections::BTreeSet;

use super::differences::as_comparisons;
use super::keys::reads_only;
use crate::scalar::{Arithmetic, Calendar, Comparison, Function, Id, Node, Scalar};
use crate::value::rows::reader;
use crate::value::{Interval, Type};

/// What a subquery's tests ask of its rows. Each pair has the subquery's value, and then the outer query's.
#[derive(Default)]
pub(super) struct Band {
    pub keys: Vec<[Scalar; 2]>,
    /// Values that must differ, as in `b.id <> a.id`.
    pub unlike: Option<[Scalar; 2]>,
    /// Tests of the subquery's rows alone.
    pub filters: Vec<Scalar>,
    /// The [positions](Scalar::position) that are compared.
    positions: Option<[Scalar; 2]>,
    /// The least and the most by which a row's position may exceed the outer row's.
    pub ends: [Option<i128>; 2],
    /// The compared values that can fail, as by overflow.
    pub fallible: [Vec<Scalar>; 2],
}

/// An integer or a time as a position that can't fail, and a constant that is added to that.
fn as_offset(value: &Scalar) -> Option<(Scalar, i128)> {
    let is_time = |ty| matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz);
    (value.ty.is_integer() || is_time(value.ty)).then_some(())?;
    let (sign, base, amount) = match (&value.node, value.arguments()) {
        (Node::Call(Function::Arithmetic(Arithmetic::Add) | Function::Calendar(Calendar::Add), _), [base, amount]) => {
            (1, base, amount)
        }
        (
            Node::Call(Function::Arithmetic(Arithmetic::Subtract) | Function::Calendar(Calendar::Subtract), _),
            [base, amount],
        ) => (-1, base, amount),
        (Node::Call(Function::Cast, _), [from])
            if value.is_lossless_cast() || is_time(from.ty) && value.ty != Type::Date =>
        {
            return as_offset(from);
        }
        _ => return value.position().filter(|it| !it.can_fail()).map(|position| (position, 0)),
    };
    let text = amount.as_literal()??;
    let amount = match (base.ty, amount.ty) {
        (_, Type::Interval) => reader::<Interval>(&amount.constant().ok()?)(0).filter(|it| it.months == 0)?,
        (Type::Date, _) => Interval { months: 0, days: text.parse().ok()?, micros: 0 },
        _ => Interval { months: 0, days: 0, micros: text.parse().ok()? },
    };
    as_offset(base).map(|(position, offset)| (position, offset + sign * amount.span()))
}

impl Band {
    pub fn of(tests: &[Scalar], own: &BTreeSet<Id>, outer: &BTreeSet<Id>) -> Option<Self> {
        let mut band = Self::default();
        for test in tests {
            match as_comparisons(test, own) {
                Some(parts) => parts.iter().try_for_each(|part| band.add(part, [own, outer]).map(drop))?,
                None => {
                    let sides = band.add(test, [own, outer])?;
                    band.fallible
                        .iter_mut()
                        .zip(sides)
                        .for_each(|(all, it)| all.extend(it.can_fail().then(|| it.clone())));
                }
            }
        }
        band.filters.push(band.positions.as_ref()?[0].is_null().not());
        Some(band)
    }

    /// Adds a comparison of a value of the `own` columns with one of the `outer`, and returns those two.
    fn add<'a>(&mut self, test: &'a Scalar, [own, outer]: [&BTreeSet<Id>; 2]) -> Option<[&'a Scalar; 2]> {
        let Node::Call(Function::Compare(comparison), sides) = &test.node else { return None };
        let is_of = |side: &Scalar, ids| reads_only(side, ids) && !side.columns().is_empty();
        let (sides, comparison) = [([&sides[0], &sides[1]], *comparison), ([&sides[1], &sides[0]], comparison.flip())]
            .into_iter()
            .find(|([a, b], _)| is_of(a, own) && is_of(b, outer))?;
        match comparison {
            Comparison::NotEqual => {
                (!test.can_fail() && self.unlike.is_none()).then_some(())?;
                self.filters.push(sides[0].is_null().not());
                self.unlike = Some(sides.map(Scalar::clone));
            }
            Comparison::Equal | Comparison::Same => {
                (!test.can_fail()).then_some(())?;
                self.filters.extend((comparison == Comparison::Equal).then(|| sides[0].is_null().not()));
                self.keys.push(sides.map(Scalar::clone));
            }
            _ => self.narrow(sides, comparison)?,
        }
        Some(sides)
    }

    /// Adds an inequality, if it compares the same two values as those before it.
    fn narrow(&mut self, sides: [&Scalar; 2], comparison: Comparison) -> Option<()> {
        let ((own, own_offset), (outer, offset)) = (as_offset(sides[0])?, as_offset(sides[1])?);
        let (positions, offset) = ([own, outer], offset - own_offset);
        (*self.positions.get_or_insert(positions.clone()) == positions && offset.abs() < 1 << 61).then_some(())?;
        let [low, high] = &mut self.ends;
        match comparison {
            Comparison::AtLeast | Comparison::Greater => {
                *low = (*low).max(Some(offset + i128::from(comparison == Comparison::Greater)))
            }
            _ => *high = high.iter().copied().chain([offset - i128::from(comparison == Comparison::Less)]).min(),
        }
        Some(())
    }

    pub fn positions(&self) -> &[Scalar; 2] {
        self.positions.as_ref().expect("a band has an inequality")
    }
}
