//! Computing a value that can fail before a join, so that rows can be summed by it before they are stored.
//!
//! ```sql
//! SELECT c.region, date_trunc('month', o.at), sum(o.price * o.quantity) FROM orders o JOIN customers c ON c.id = o.customer GROUP BY 1, 2
//! ```
//!
//! An order without a customer must raise no error. So before the join each value is computed with NULL in place of an error, and a
//! row on which it has failed also keeps the columns that it reads. After the join it is computed again for just those rows, and fails
//! as it would have. All other rows have NULL in those columns, and add up to one for each customer and month.

use std::collections::BTreeSet;

use recursive::recursive;
use seamline_core::Catalog;
use seamline_core::expr::Compiler;

use super::keys::reads_only;
use super::small_groups::rows_per_key;
use super::{Aggregate, JoinKind, JoinMethod, Rel, Source};
use crate::scalar::{Calendar, Comparison, Fold, Function, Id, Ids, Node, Scalar, SqlCompiler, Var};
use crate::statistics::Statistics;

/// The most calls in a value that is traced further towards its table, as each projection on the way may multiply them.
const MAX_TRIED_SIZE: usize = 100;

/// The fewest rows, on average, that a partial group must stand for. Partial sums are wider than their rows, and no index shares them.
pub(super) const MIN_ROWS_PER_GROUP: f64 = 8.0;

/// A value that can fail, as columns that can't.
pub(super) struct EarlyValue {
    /// The value, or NULL where it fails.
    result: (Var, Scalar),
    has_failed: (Var, Scalar),
    /// The columns that it reads, where it fails.
    operands: Vec<(Var, Scalar)>,
    /// The value in terms of those.
    retried: Scalar,
}

impl EarlyValue {
    /// Of a `value` of these `rows`. `None` unless it can fail, but does on no sampled row: finding the rows of a batch that fail is slow.
    pub fn of(value: &Scalar, rows: &Rel, statistics: &Statistics, ids: &mut Ids) -> Option<Self> {
        if !value.can_fail() || value.may_grow() || works_on_sample(value.clone(), rows, statistics).is_none() {
            return None;
        }
        let (read, result) = (value.columns(), ids.define(value.clone().or_null()));
        let fails = value.is_null().or_null().is_null();
        let has_failed = ids.define(Scalar::test(Function::And, vec![Scalar::from(result.0).is_null(), fails]));
        let read = Vec::from_iter(rows.columns().into_iter().filter(|var| read.contains(&var.id)));
        let operands =
            Vec::from_iter(read.iter().map(|&var| ids.define(Scalar::from(var).only_if(has_failed.0.into()))));
        let mut retried = value.clone();
        retried.inline(&Vec::from_iter(read.into_iter().zip(operands.iter().map(|it| it.0.into()))));
        Some(Self { result, has_failed, operands, retried })
    }

    /// Adds the columns of all `values` to `rows`.
    pub fn add_all(values: &[Self], rows: Rel) -> Rel {
        rows.extend(values.iter().map(|it| it.result.clone()).collect())
            .extend(values.iter().map(|it| it.has_failed.clone()).collect())
            .extend(values.iter().flat_map(|it| it.operands.clone()).collect())
    }

    pub fn columns(&self) -> impl Iterator<Item = Var> {
        [self.result.0, self.has_failed.0].into_iter().chain(self.operands.iter().map(|it| it.0))
    }

    /// The value or its error, from those columns.
    pub fn value(&self) -> Scalar {
        Scalar::from(self.has_failed.0).choose(self.retried.clone(), self.result.0.into())
    }

    /// A test that fails where the value does, and is otherwise true. It doesn't read the result, which can so be summed.
    fn check(&self) -> Scalar {
        let is_null = self.retried.is_null();
        Scalar::from(self.has_failed.0)
            .choose(is_null.clone().compare(Comparison::Same, is_null), Scalar::boolean(true))
    }
}

/// Whether `value` reads one sampled relation of `rows`, and fails on none of that sample.
fn works_on_sample(mut value: Scalar, mut rows: &Rel, statistics: &Statistics) -> Option<()> {
    loop {
        rows = match rows {
            Rel::Filter(input, _) => input,
            Rel::Project(input, columns) if value.size() < MAX_TRIED_SIZE => {
                value.inline(columns);
                input
            }
            Rel::Join { .. } => rows.inputs().into_iter().find(|side| reads_only(&value, &side.ids()))?,
            Rel::Scan(Source::Relation(relation, _), columns) => {
                let sample =
                    |id: &Id| statistics.sample(*relation, columns.iter().find(|it| it.0.id == *id)?.1).cloned();
                let (read, value) = value.close();
                let read = Option::<Vec<_>>::from_iter(read.iter().map(sample)).filter(|read| !read.is_empty())?;
                return value.evaluate_on_sample(&read).map(drop);
            }
            _ => return None,
        }
    }
}

/// Whether a view of the same relations as `rows` has a finer form of `value`, such as the day of its month. Starting from that
/// view saves the whole scan, but takes the value as it was written.
fn may_roll_up(value: &Scalar, rows: &Rel, catalog: &Catalog) -> bool {
    if !matches!((&value.node, rows), (Node::Call(Function::Calendar(Calendar::Truncate), _), Rel::Join { .. })) {
        return false;
    }
    let (call, upstream) = (value.encode(&rows.columns()), rows.to_plan().ok().map(|plan| plan.upstream()));
    let mut alike = catalog.views().map(|(_, view)| &view.plan).filter(|plan| Some(plan.upstream()) == upstream);
    alike.any(|plan| plan.expressions().into_iter().any(|it| !it.can_fail() && SqlCompiler.absorbs(&call, it)))
}

impl Rel {
    /// Where it has counts and sums of one side of a partitioned join, computes on that side the keys and operands that can fail.
    /// The lowering then sums that side before the join. Returns whether it has changed.
    ///
    /// Its columns must have been pruned, as an aggregate that nothing reads must raise no error.
    #[recursive]
    pub(super) fn compute_before_joins(&mut self, catalog: &Catalog, statistics: &Statistics, ids: &mut Ids) -> bool {
        let is_changed = self.compute_before_join(catalog, statistics, ids).is_some();
        self.inputs_mut()
            .into_iter()
            .fold(is_changed, |any, input| input.compute_before_joins(catalog, statistics, ids) | any)
    }

    fn compute_before_join(&mut self, catalog: &Catalog, statistics: &Statistics, ids: &mut Ids) -> Option<()> {
        let Self::Aggregate { input, aggregates, .. } = self else { return None };
        let Self::Project(join, columns) = &mut **input else { return None };
        if columns.iter().any(|(_, value)| value.can_fail() && may_roll_up(value, join, catalog)) {
            return None;
        }
        let Self::Join { left, right, kind, keys, tests, method: JoinMethod::Partitioned } = &mut **join else {
            return None;
        };
        let is_additive = |call: &Aggregate| matches!(call.function, Fold::Count | Fold::Sum) && !call.distinct;
        let is_inner = *kind == JoinKind::Inner;
        (aggregates.iter().all(|it| is_additive(&it.1)) && tests.is_empty() && (is_inner || *kind == JoinKind::Left))
            .then_some(())?;
        let read = BTreeSet::from_iter(aggregates.iter().flat_map(|it| &it.1.arguments).flat_map(Scalar::columns));
        let operands = || columns.iter().filter(|(var, _)| read.contains(&var.id)).map(|column| &column.1);
        let mut sides = [left, right].into_iter().enumerate().take(if is_inner { 2 } else { 1 });
        let (side, summed) = sides.find(|(_, rows)| operands().all(|it| reads_only(it, &rows.ids())))?;
        let group_keys = columns.iter().filter(|(var, it)| !read.contains(&var.id) && reads_only(it, &summed.ids()));
        let early_keys = keys.iter().map(|(left, right)| [left, right][side]).chain(group_keys.map(|it| &it.1));
        (rows_per_key(summed, early_keys.cloned().collect(), statistics)? >= MIN_ROWS_PER_GROUP).then_some(())?;

        let (mut rewritten, mut values, mut checks) = (columns.clone(), Vec::new(), Vec::new());
        for (var, value) in rewritten.iter_mut().filter(|(_, it)| it.can_fail() && reads_only(it, &summed.ids())) {
            let early = EarlyValue::of(value, summed, statistics, ids);
            if read.contains(&var.id) {
                // An operand is checked by a test of the join, which the rows that a left join pads would escape.
                let early = early.as_ref().filter(|_| is_inner)?;
                checks.push(early.check());
                *value = early.result.0.into();
            } else if let Some(early) = &early {
                *value = early.value();
            }
            values.extend(early);
        }
        (!values.is_empty()).then(|| {
            (*columns, *tests) = (rewritten, checks);
            **summed = EarlyValue::add_all(&values, std::mem::replace(summed, Self::unit()));
        })
    }
}
