//! Drops the columns that nothing needs, and computes keys and operands ahead of the operators that use them.
//!
//! The scan of a view is never dropped, however little is needed of it: reading a view may have to fail.

use std::collections::BTreeSet;

use recursive::recursive;

use super::unique::covers;
use super::{Aggregate, Fence, JoinKind, Rel, keep};
use crate::scalar::{Fold, Id, Ids, Scalar, Var};

fn read_by<'a>(scalars: impl IntoIterator<Item = &'a Scalar>) -> BTreeSet<Id> {
    scalars.into_iter().flat_map(Scalar::columns).collect()
}

impl Rel {
    /// A projection of this onto just these columns.
    pub(super) fn prune_to(self, ids: &mut Ids, mut columns: Vec<(Var, Scalar)>) -> Self {
        let needed = read_by(columns.iter().map(|column| &column.1));
        let is_plain = |columns: &[(Var, Scalar)]| {
            columns.iter().all(|(_, value)| value.arguments().is_empty() && !value.is_volatile())
        };
        match self.prune(ids, &needed) {
            input if input.columns().into_iter().map(|var| (var, var.into())).eq(columns.iter().cloned()) => input,
            Self::Project(input, inner) if is_plain(&inner) || is_plain(&columns) && needed.len() == columns.len() => {
                columns.iter_mut().for_each(|(_, value)| value.inline(&inner));
                input.project(columns)
            }
            input if input.is_unit() => {
                let (vars, row) = columns.into_iter().unzip();
                Self::Values(vars, vec![row])
            }
            input => input.project(columns),
        }
    }

    /// Just the `needed` columns of this, and one for each of `operands`, which become references to them.
    fn prune_with<'a>(
        self,
        ids: &mut Ids,
        needed: &BTreeSet<Id>,
        operands: impl IntoIterator<Item = &'a mut Scalar>,
    ) -> Self {
        let (mut needed, mut computed) = (needed.clone(), Vec::<(Var, Scalar)>::new());
        for operand in operands {
            if let Some(var) = operand.as_var() {
                needed.insert(var.id);
                continue;
            }
            if computed.iter().all(|(_, value)| value != operand) {
                computed.push(ids.define(operand.clone()));
            }
            *operand = computed.iter().find(|(_, value)| value == operand).expect("just added").0.into();
        }
        let columns = keep(self.columns().into_iter().filter(|var| needed.contains(&var.id)));
        self.prune_to(ids, [columns, computed].concat())
    }

    /// Whether it is a left join that adds no `needed` column, repeats no row, and can't fail.
    fn is_unused_join(&self, needed: &BTreeSet<Id>) -> bool {
        let Self::Join { right, kind: JoinKind::Left, keys, .. } = self else { return false };
        right.ids().is_disjoint(needed)
            && covers(&right.unique_keys(), keys.iter().map(|key| &key.1))
            && !self.scalars().into_iter().any(Scalar::can_fail)
            && !right.can_fail()
            && right.reads_only_plain_tables()
    }

    /// At least the `needed` columns of this.
    #[recursive]
    fn prune(self, ids: &mut Ids, needed: &BTreeSet<Id>) -> Self {
        let is_needed = |var: &Var| needed.contains(&var.id);
        let is_unused = self.is_unused_join(needed);
        match self {
            Self::Values(..) => self,
            Self::Recursion(mut recursion) => {
                for input in [&mut recursion.base, &mut recursion.step] {
                    let columns = keep(input.columns());
                    *input = std::mem::replace(input, Self::unit()).prune_to(ids, columns);
                }
                Self::Recursion(recursion)
            }
            Self::Scan(source, columns) => {
                Self::Scan(source, columns.into_iter().filter(|column| is_needed(&column.0)).collect())
            }
            Self::Filter(input, tests) => input.prune(ids, &(needed | &read_by(&tests))).filter(tests),
            Self::Project(input, columns) => {
                input.prune_to(ids, columns.into_iter().filter(|column| is_needed(&column.0)).collect())
            }
            Self::Union(columns, inputs) => {
                let inputs = inputs.into_iter().map(|input| {
                    let own =
                        input.columns().into_iter().zip(&columns).filter(|(_, var)| is_needed(var)).map(|(own, _)| own);
                    input.prune_to(ids, keep(own))
                });
                let inputs = inputs.collect();
                Self::Union(columns.into_iter().filter(is_needed).collect(), inputs)
            }
            Self::Aggregate { input, mut keys, mut aggregates } => {
                aggregates.retain(|aggregate| is_needed(&aggregate.0));
                if keys.iter().any(|(_, key)| key.as_literal().is_none()) {
                    keys.retain(|(var, key)| is_needed(var) || key.as_literal().is_none());
                }
                if keys.is_empty() && aggregates.is_empty() {
                    let count = Aggregate::of(Fold::Count, Vec::new());
                    aggregates.push((ids.var(count.ty()), count));
                }
                let operands = aggregates.iter_mut().flat_map(|(_, aggregate)| aggregate.operands());
                input
                    .prune_with(ids, &BTreeSet::new(), keys.iter_mut().map(|key| &mut key.1).chain(operands))
                    .aggregate(keys, aggregates)
            }
            Self::Join { left, .. } if is_unused => left.prune(ids, needed),
            Self::Join { left, right, kind, mut keys, tests, method } => {
                let needed = needed | &read_by(&tests);
                let left = Box::new(left.prune_with(ids, &needed, keys.iter_mut().map(|key| &mut key.0)));
                let right = Box::new(right.prune_with(ids, &needed, keys.iter_mut().map(|key| &mut key.1)));
                Self::Join { left, right, kind, keys, tests, method }
            }
            Self::Unnest(input, kept, arrays) => {
                let input = input.prune(ids, &(needed | &read_by(arrays.iter().map(|array| &array.1))));
                Self::Unnest(Box::new(input), kept.into_iter().filter(is_needed).collect(), arrays)
            }
            Self::Window(input, windows) if !windows.iter().any(|(var, _)| is_needed(var)) => input.prune(ids, needed),
            Self::Window(input, mut windows) => {
                windows.retain(|(var, _)| is_needed(var));
                let operands = windows.iter_mut().flat_map(|(_, window)| window.operands());
                let input = input.prune_with(ids, needed, operands);
                // A view orders peers by their columns, from the first to the last.
                let place = |var: &Var| windows[0].1.ties.iter().position(|key| key.columns().contains(&var.id));
                let mut columns = input.columns();
                columns.sort_by_key(|var| place(var).unwrap_or(usize::MAX));
                let input = if columns == input.columns() { input } else { input.project(keep(columns)) };
                Self::Window(Box::new(input), windows)
            }
            Self::Sort { input, mut order, offset, limit, rank, has_many_rows, fence } => {
                let needed = if fence == Fence::Stored && input.can_fail() { &input.ids() } else { needed };
                let input = Box::new(input.prune_with(ids, needed, order.iter_mut().map(|sort| &mut sort.key)));
                Self::Sort { input, order, offset, limit, rank, has_many_rows, fence }
            }
        }
    }
}
