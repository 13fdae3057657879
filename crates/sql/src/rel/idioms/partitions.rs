//! Window functions that have one value in each partition, as an aggregate or a top 1 of the partition's rows.

use super::groups::{Summary, before_ranking, first_rows, full_order};
use crate::rel::moving_bounds::has_large_groups;
use crate::rel::small_groups::{MAX_ROWS_PER_GROUP, rows_per_key};
use crate::rel::{Aggregate, Rel, Sort, Window, keep};
use crate::scalar::{Exclusion, Frame, Ids, Scalar, Unit, Var, WindowFunction};
use crate::statistics::Statistics;

/// Where the one value of a window function in a partition comes from.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Origin {
    AllRows,
    FirstRow,
    LastRow,
}

impl Origin {
    pub fn of(window: &Window) -> Option<Self> {
        let Frame { unit, start, end, exclusion } = window.frame;
        let is_fixed = |sort: &Sort| sort.key.as_literal().is_some() || window.partition.contains(&sort.key);
        let are_peers = unit == Unit::Peers && window.order.iter().all(is_fixed);
        let [from_start, to_end] = [start, end].map(|bound| bound.is_none() || are_peers);
        let has_own_row = start.unwrap_or(0) <= 0 && end.unwrap_or(0) >= 0 && window.ends.is_empty();
        match window.function {
            _ if !has_own_row || exclusion != Exclusion::NoOthers => None,
            WindowFunction::Distinct(_) if window.arguments.len() > 1 => None,
            WindowFunction::Fold(fold) | WindowFunction::Distinct(fold)
                if from_start && to_end && !fold.is_ordered() =>
            {
                window.order.iter().all(|sort| !sort.key.can_fail()).then_some(Self::AllRows)
            }
            WindowFunction::Nth(1) if from_start => Some(Self::FirstRow),
            WindowFunction::Last if to_end => Some(Self::LastRow),
            _ => None,
        }
    }
}

/// Functions of one window operator that have one origin.
pub(super) struct Lookup<'a> {
    pub input: &'a Rel,
    pub origin: Origin,
    pub windows: Vec<(Var, &'a Window)>,
    /// Their partition, in terms of the rows that are to be joined.
    pub keys: Vec<Scalar>,
}

impl Lookup<'_> {
    /// Whether a sample shows so few rows in each partition that a window, which stores them only once, is cheaper.
    pub fn has_small_partitions(&self, statistics: &Statistics) -> bool {
        let rows = rows_per_key(self.input, self.windows[0].1.partition.clone(), statistics);
        rows.is_some_and(|rows| rows <= MAX_ROWS_PER_GROUP)
    }

    /// Whether they are aggregates of so many rows that a comparison with them should be one with a moving bound.
    pub fn makes_bounds(&self, statistics: &Statistics) -> bool {
        self.origin == Origin::AllRows && has_large_groups(self.input, self.windows[0].1.partition.clone(), statistics)
    }
}

impl Summary for Lookup<'_> {
    fn compute(self, mut rows: Rel, keys: &[Var], ids: &mut Ids) -> Rel {
        let mut shown = keep(keys.iter().copied());
        if self.origin == Origin::AllRows {
            let aggregates = self.windows.iter().map(|&(var, window)| match window.function {
                WindowFunction::Fold(fold) => (var, Aggregate::of(fold, window.arguments.clone())),
                WindowFunction::Distinct(fold) => {
                    (var, Aggregate { distinct: true, ..Aggregate::of(fold, window.arguments.clone()) })
                }
                _ => unreachable!("only folds read all rows"),
            });
            return rows.aggregate(shown, aggregates.collect());
        }
        let values = Vec::from_iter(self.windows.iter().map(|(_, window)| &window.arguments[0]));
        let mut order = full_order(self.input, self.windows[0].1, &values);
        for sort in order.iter_mut().filter(|_| self.origin == Origin::LastRow) {
            (sort.descending, sort.nulls_first) = (!sort.descending, !sort.nulls_first);
        }
        for ((var, _), argument) in self.windows.iter().zip(values) {
            let mut value = argument.clone();
            rows = before_ranking(rows, &mut value, argument.can_fail(), &mut order, ids);
            shown.push((*var, value));
        }
        first_rows(rows, keys, order, 1, ids).project(shown)
    }
}
