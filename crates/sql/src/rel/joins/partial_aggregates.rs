//! Minimums and maximums that are taken before their joins, for each join key ("eager aggregation").
//!
//! ```sql
//! SELECT c.name, max(o.total), count(*) FROM orders o JOIN customers c ON c.id = o.customer GROUP BY 1
//! ```
//!
//! As written, each order is stored with its customer's name. Here the orders are grouped by `o.customer` first, and only those groups
//! are joined and grouped again. So no row carries the name, and the first maximum is of a plain scan, which can keep just its best rows.
//! The lowering does the like for counts and sums alone.

use std::collections::BTreeSet;

use recursive::recursive;

use super::estimate::Estimate;
use super::{JoinPlanner, Planning, graph};
use crate::rel::early_values::{EarlyValue, MIN_ROWS_PER_GROUP};
use crate::rel::keys::reads_only;
use crate::rel::{Aggregate, JoinKind, Rel, keep};
use crate::scalar::{Fold, Id, Scalar, Var};

/// The fewest joined rows that are worth the further stages.
const MIN_ROWS: f64 = 1e5;
/// The rows of a partial group from which it keeps far fewer than all. Smaller ones pay only if the final groups are about as many.
const ROWS_PER_TRUNCATED_GROUP: f64 = 128.0;
/// The least share of the grouped input's rows that the joins must keep. If they drop more, they are better done first.
const MIN_JOINED_SHARE: f64 = 0.5;

/// An aggregate of some joins, all of whose counts and sums, and some of whose extremes, are of one input: the *facts*.
pub(super) struct PartialAggregate {
    joins: Rel,
    keys: Vec<(Var, Scalar)>,
    aggregates: Vec<(Var, Aggregate)>,
    /// One of the facts' columns.
    column: Id,
}

fn is_extreme(call: &Aggregate) -> bool {
    matches!(call.function, Fold::Min | Fold::Max)
}

/// The input of `joins` that has this column, unless a join may pad it with NULLs. Adds the columns that the joins above it read.
#[recursive]
fn input_with<'a>(joins: &'a mut Rel, column: Id, read: &mut BTreeSet<Id>) -> Option<&'a mut Rel> {
    if !graph::is_root(joins) {
        return Some(joins);
    }
    read.extend(joins.scalars().into_iter().flat_map(Scalar::columns));
    match joins {
        Rel::Filter(input, _) => input_with(input, column, read),
        Rel::Join { left, right, kind, .. } => match left.ids().contains(&column) {
            true => input_with(left, column, read),
            false if *kind == JoinKind::Inner => input_with(right, column, read),
            false => None,
        },
        _ => None,
    }
}

impl PartialAggregate {
    /// Of an operator whose joins are yet to be planned.
    pub fn of(rel: &Rel) -> Option<Self> {
        let Rel::Aggregate { input, keys, aggregates } = rel else { return None };
        let extremes = aggregates.iter().filter(|(_, call)| is_extreme(call));
        let column = extremes.flat_map(|(_, call)| call.arguments[0].columns()).next()?;
        (graph::is_root(input) && !rel.is_volatile()).then(|| Self {
            joins: (**input).clone(),
            keys: keys.clone(),
            aggregates: aggregates.clone(),
            column,
        })
    }

    /// The same rows with the facts grouped first, if far fewer are then joined. `joined` is the estimate for the joins as written.
    pub fn if_worthwhile(self, joined: &Estimate, planner: &JoinPlanner, planning: &mut Planning) -> Option<Rel> {
        let Self { mut joins, mut keys, mut aggregates, column } = self;
        let mut read = BTreeSet::new();
        let facts = input_with(&mut joins, column, &mut read).filter(|_| joined.rows >= MIN_ROWS)?;
        let estimate = planner.visit(&mut facts.clone(), None, planning);
        // Facts that come from an aggregate, as they do after this rewrite, have no scan.
        (estimate.scan.is_some() && joined.rows >= MIN_JOINED_SHARE * estimate.rows).then_some(())?;
        let final_groups =
            Estimate::of(&Rel::unit().aggregate(keys.clone(), Vec::new()), vec![joined.clone()], planner.statistics);
        let (ids, columns, own) = (&mut *planning.ids, facts.columns(), facts.ids());

        let (mut partials, mut counts) = (Vec::new(), Vec::new());
        for (var, call) in &mut aggregates {
            let is_additive = matches!(call.function, Fold::Count | Fold::Sum);
            (call.order.is_empty() && (is_additive || is_extreme(call))).then_some(())?;
            // An operand that can fail must not meet the facts that have no match.
            let is_early = call.arguments.iter().all(|it| reads_only(it, &own) && !it.can_fail());
            if !is_early || is_additive && call.distinct {
                // It stays as it is, which is right only if it ignores repeated values.
                (is_extreme(call) || call.distinct).then_some(())?;
                read.extend(call.arguments.iter().flat_map(Scalar::columns));
                continue;
            }
            let partial = ids.var(var.ty);
            let total = Aggregate::of(if is_additive { Fold::Sum } else { call.function }, vec![partial.into()]);
            if call.function == Fold::Count {
                let sum = ids.var(total.ty());
                counts.push((*var, call.or_of_nothing(Scalar::from(sum).cast(var.ty))));
                *var = sum;
            }
            partials.push((partial, std::mem::replace(call, total)));
        }

        let (mut computed, mut fallible) = (Vec::new(), Vec::new());
        // The partial groups are estimated by these, which no error has split.
        let mut plain_keys = Vec::new();
        for (_, key) in &mut keys {
            if key.as_var().is_some() || key.columns().is_empty() || !reads_only(key, &own) {
                read.extend(key.columns());
            } else if !key.can_fail() {
                computed.push(ids.define(key.clone()));
                *key = computed[computed.len() - 1].0.into();
            } else if let Some(early) = EarlyValue::of(key, facts, planner.statistics, ids) {
                plain_keys.push(ids.define(std::mem::replace(key, early.value())));
                fallible.push(early);
            } else {
                read.extend(key.columns());
            }
        }
        computed.extend(keep(columns.into_iter().filter(|var| read.contains(&var.id))));
        plain_keys.extend(computed.iter().cloned());
        let groups = Estimate::of(&Rel::unit().aggregate(plain_keys, Vec::new()), vec![estimate], planner.statistics);
        // Without a key there would be one group even of no facts.
        let is_fit = !computed.is_empty() && partials.iter().any(|(_, call)| is_extreme(call));
        let min_rows =
            if 2.0 * final_groups.rows >= groups.rows { MIN_ROWS_PER_GROUP } else { ROWS_PER_TRUNCATED_GROUP };
        (is_fit && min_rows * groups.rows <= joined.rows).then_some(())?;

        computed.extend(keep(fallible.iter().flat_map(EarlyValue::columns)));
        let rows = std::mem::replace(facts, Rel::unit());
        *facts =
            if fallible.is_empty() { rows } else { EarlyValue::add_all(&fallible, rows) }.aggregate(computed, partials);
        let totals = joins.aggregate(keys, aggregates);
        let shown = |var: Var| counts.iter().find(|it| it.1.columns().contains(&var.id)).cloned();
        let shown = Vec::from_iter(totals.columns().into_iter().map(|var| shown(var).unwrap_or((var, var.into()))));
        Some(totals.project(shown))
    }
}
