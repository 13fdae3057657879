//! Operators that can't change the answer: a `DISTINCT` whose reader ignores duplicates, a `GROUP BY` a unique key, and a
//! `LIMIT` of one row or none.

use recursive::recursive;

use super::unique::covers;
use super::{Aggregate, Rel};
use crate::scalar::{Fold, Scalar};
use crate::value::Type;

impl Aggregate {
    /// Its result for a group of one row, in terms of that row.
    fn of_one_row(&self) -> Option<Scalar> {
        let count = |count| Scalar::literal(Type::BigInt, count);
        match (self.function, &self.arguments[..]) {
            (Fold::Count, []) => Some(count(1)),
            (Fold::Count, [value]) => Some(value.is_null().choose(count(0), count(1))),
            (Fold::Min | Fold::Max, [value]) => Some(value.clone()),
            (Fold::Sum, [value]) if value.ty.digits().is_some() => Some(value.clone().cast(self.ty())),
            _ => None,
        }
    }
}

impl Rel {
    /// Removes all such operators.
    #[recursive]
    pub(super) fn remove_redundant(&mut self) {
        self.inputs_mut().into_iter().for_each(Self::remove_redundant);
        match self {
            _ if self.scalars().into_iter().any(Scalar::is_volatile) => {}
            Self::Aggregate { input, keys, aggregates }
                if !keys.is_empty()
                    && !keys.iter().any(|key| key.1.can_fail())
                    && covers(&input.unique_keys(), keys.iter().map(|key| &key.1))
                    && let Some(results) = aggregates
                        .iter()
                        .map(|(var, call)| Some((*var, call.of_one_row()?)))
                        .collect::<Option<Vec<_>>>() =>
            {
                *self = std::mem::replace(&mut **input, Self::unit()).project([std::mem::take(keys), results].concat())
            }
            Self::Aggregate { input, aggregates, .. }
                if aggregates.iter().all(|(_, it)| it.distinct || matches!(it.function, Fold::Min | Fold::Max)) =>
            {
                input.allow_duplicates()
            }
            Self::Sort { input, order, offset: 0, limit: Some(1..), .. }
                if input.unique_keys().iter().any(|key| key.is_empty())
                    && !order.iter().any(|it| it.key.can_fail()) =>
            {
                *self = std::mem::replace(input, Self::unit())
            }
            _ => {}
        }
    }

    /// Removes any `DISTINCT` that feeds it row by row. It keeps its set of rows, but may have them more often.
    #[recursive]
    pub fn allow_duplicates(&mut self) {
        match self {
            _ if self.scalars().into_iter().any(Scalar::is_volatile) => {}
            Self::Aggregate { input, keys, aggregates } if aggregates.is_empty() && !keys.is_empty() => {
                *self = std::mem::replace(&mut **input, Self::unit()).project(std::mem::take(keys));
                self.allow_duplicates();
            }
            Self::Filter(..) | Self::Project(..) | Self::Union(..) => {
                self.inputs_mut().into_iter().for_each(Self::allow_duplicates)
            }
            _ => {}
        }
    }
}
