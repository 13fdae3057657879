//! `DISTINCT` aggregates of one value under different filters, as in a funnel or a table of retention.
//!
//! Each would store its own distinct values. Here the values are stored once, each with a count of its rows for every filter.

use super::demand::{Demand, call_of, unfiltered};
use super::groups::{Summary, summarize};
use crate::rel::{Aggregate, Rel, keep};
use crate::scalar::{Comparison, Fold, Function, Ids, Scalar, Var};
use crate::value::Type;

/// The `DISTINCT` counts and sums of one value.
struct Family {
    value: Scalar,
    /// Each with the test of its filter.
    members: Vec<(Option<Scalar>, (Var, Aggregate))>,
}

/// The test of the filter around an `operand`, and the value within.
fn filter_and_value(operand: &Scalar) -> (Option<Scalar>, Scalar) {
    let keyed = call_of(Function::Key, operand).map(|of| &of[0]);
    let (filter, value) = unfiltered(keyed.unwrap_or(operand));
    (filter.cloned(), if keyed.is_some() { value.clone().key() } else { value.clone() })
}

/// Whether two values are the same, though one may have lost its type's bounds in a `CASE`.
fn is_stored_alike(a: &Scalar, b: &Scalar) -> bool {
    a == b || a.as_var().is_some() && a.node == b.node
}

/// Takes each family that has several filters out of an aggregate.
pub(super) fn rewrite(rel: &Rel, demand: &Demand, ids: &mut Ids) -> Option<Rel> {
    let Rel::Aggregate { input, keys, aggregates } = rel else { return None };
    let mut rest = Vec::from_iter(aggregates.iter().filter(|(var, _)| demand.has(*var)).cloned());
    let mut families = Vec::<Family>::new();
    for member in rest.extract_if(.., |(_, call)| call.distinct && call.order.is_empty() && call.arguments.len() == 1) {
        let (filter, value) = filter_and_value(&member.1.arguments[0]);
        match families.iter_mut().find(|family| is_stored_alike(&family.value, &value)) {
            Some(family) => family.members.push((filter, member)),
            None => families.push(Family { value, members: vec![(filter, member)] }),
        }
    }
    let alone = families.extract_if(.., |Family { members, .. }| members.iter().all(|it| it.0 == members[0].0));
    rest.extend(alone.flat_map(|family| family.members).map(|(_, member)| member));
    (!families.is_empty()).then(|| summarize(input, keys, rest, families, ids))
}

impl Summary for Family {
    fn compute(self, rows: Rel, keys: &[Var], ids: &mut Ids) -> Rel {
        // A row that passes no filter adds no value, and raises no error.
        let value = match Option::<Vec<_>>::from_iter(self.members.iter().map(|member| member.0.clone())) {
            Some(filters) => ids.define(self.value.only_if(Scalar::test(Function::Or, filters))),
            None => ids.define(self.value),
        };
        let (mut counts, mut aggregates) = (Vec::new(), Vec::new());
        for (filter, (var, call)) in self.members {
            let mut operand = Scalar::from(value.0);
            if let Some(test) = filter {
                let count = ids.var(Type::BigInt);
                counts.push((count, Aggregate::of(Fold::Count, vec![Scalar::boolean(true).only_if(test)])));
                operand =
                    operand.only_if(Scalar::from(count).compare(Comparison::Greater, Scalar::literal(count.ty, 0)));
            }
            aggregates.push((var, Aggregate::of(call.function, vec![operand])));
        }
        let keys = keep(keys.iter().copied());
        rows.aggregate([keys.clone(), vec![value]].concat(), counts).aggregate(keys, aggregates)
    }
}
