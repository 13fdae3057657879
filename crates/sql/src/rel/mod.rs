//! Queries as trees of relational operators: what the binder makes, and what both views and reads are made from.
//!
//! An operator reads its inputs' columns by id. One in a subquery may also read those of the queries around it, until
//! [`decorrelate`] turns that into joins. Operators compare values as they are stored, so their keys are
//! [`Scalar::key`]s.

mod array_join;
mod as_of;
mod band;
mod band_aggregate;
mod band_exists;
mod canonical;
mod clock;
mod clock_errors;
mod clock_tests;
mod decorrelate;
mod differences;
mod early_values;
mod extract_early;
mod failing_rows;
mod group_early;
mod guard;
mod idioms;
mod infer;
mod joins;
mod keys;
mod lift;
mod moving_bounds;
mod or_join;
mod or_join_errors;
mod prune;
mod push;
mod range_join;
mod reach;
mod recursion;
mod reduce;
mod redundant;
mod restricted_views;
mod security_barrier;
mod small_groups;
mod ties;
mod tolerances;
mod unique;
mod view;
mod volatile;

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use recursive::recursive;
use seamline_core::RelationId;
use seamline_core::catalog::Relation;
use seamline_core::plan::Ranking;

pub use self::failing_rows::FailingRow;
pub use self::guard::Reach;
pub use self::infer::rejects_nulls;
pub use self::joins::{Broadcasts, JoinPlanner};
pub use self::small_groups::counted_groupings;
pub use self::ties::Ties;
pub use self::unique::covers;
use crate::introspect::pg_catalog::CatalogTable;
use crate::introspect::system::SystemView;
use crate::scalar::{Fold, Frame, Function, Id, Ids, Scalar, Unit, Var, WindowFunction};
use crate::value::Type;

/// The work of binding one node or costing one join, in the units of a cancellation's checkpoints: about a microsecond.
pub const PLANNING_STEP_WORK: usize = 1024;

#[derive(Clone, Debug, PartialEq)]
pub enum Rel {
    /// Rows of expressions that read no column.
    Values(Vec<Var>, Vec<Vec<Scalar>>),
    /// Some columns of a source, each with its index there.
    Scan(Source, Vec<(Var, usize)>),
    /// The rows that pass all tests.
    Filter(Box<Rel>, Vec<Scalar>),
    Project(Box<Rel>, Vec<(Var, Scalar)>),
    /// The inputs' columns are matched by position.
    Union(Vec<Var>, Vec<Rel>),
    Aggregate {
        input: Box<Rel>,
        keys: Vec<(Var, Scalar)>,
        aggregates: Vec<(Var, Aggregate)>,
    },
    /// A match has equal `keys`, none NULL, and passes all `tests`.
    Join {
        left: Box<Rel>,
        right: Box<Rel>,
        kind: JoinKind,
        keys: Vec<(Scalar, Scalar)>,
        tests: Vec<Scalar>,
        method: JoinMethod,
    },
    /// The input's columns and some more, whose windows have one partition and one order.
    Window(Box<Rel>, Vec<(Var, Window)>),
    /// Some of the input's columns, and side by side the elements of some arrays. The shorter are padded with NULL.
    Unnest(Box<Rel>, Vec<Var>, Vec<(Var, Scalar)>),
    Sort {
        input: Box<Rel>,
        order: Vec<Sort>,
        offset: u64,
        limit: Option<u64>,
        /// A row's place in the order. It is not among the columns, but identifies the copies of this operator.
        rank: Var,
        /// Whether the planner expects more rows than one worker should sort.
        has_many_rows: bool,
        /// Its kind, if it is a [fence](Self::fenced).
        fence: Fence,
    },
    Recursion(Box<Recursion>),
}

/// What a [fence](Rel::fenced) stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fence {
    /// `MATERIALIZED` or `OFFSET 0`. A sort that is no fence has this too.
    Plain,
    /// The [boundary of a plain view](security_barrier).
    SecurityBarrier,
    /// The same for a [restricted reader](restricted_views), which only leakproof tests cross.
    Restricting,
    /// One of those that no test crosses.
    Opaque,
    /// All of a materialized view's rows. It leaves out no value that can fail.
    Stored,
}

/// `WITH RECURSIVE`: the rows of `base`, and those that `step` makes of the last that were added, until it makes none.
/// The columns of both are matched by position.
#[derive(Clone, Debug, PartialEq)]
pub struct Recursion {
    /// That of the [`Source::WorkTable`] from which `step` reads those rows.
    pub id: Id,
    pub columns: Vec<Var>,
    pub base: Rel,
    pub step: Rel,
    /// Whether a row that it has already is left out.
    pub is_distinct: bool,
    /// How many of the columns are the query's own. The others tell the rows of an outer query apart, by their stored values.
    pub width: usize,
}

#[derive(Clone, Debug)]
pub enum Source {
    Relation(RelationId, Arc<Relation>),
    System(SystemView),
    Catalog(&'static CatalogTable),
    /// In a view, one row with the time of the epoch.
    Clock,
    /// One `bigint` column, from `start` to `stop`.
    Series {
        start: i64,
        stop: i64,
        step: i64,
    },
    /// The rows that the [`Recursion`] with this id has added last. They are filled in for each step.
    WorkTable(Id, Vec<RecordBatch>),
}

impl PartialEq for Source {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Relation(ours, _), Self::Relation(theirs, _)) => ours == theirs,
            (Self::System(ours), Self::System(theirs)) => ours.name() == theirs.name(),
            (Self::Catalog(ours), Self::Catalog(theirs)) => std::ptr::eq(*ours, *theirs),
            (Self::Clock, Self::Clock) => true,
            (Self::WorkTable(ours, _), Self::WorkTable(theirs, _)) => ours == theirs,
            (Self::Series { start, stop, step }, Self::Series { start: a, stop: b, step: c }) => {
                (start, stop, step) == (a, b, c)
            }
            _ => false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
    /// In a view, each left row with whether it has a match.
    Mark(Var),
    /// In a view, each left row with -1, 0 or 1 for how it compares with a right row, by their first key. That is the one
    /// row with the same further keys, which only [`moving_bounds`] adds, once joins are planned.
    Compare(Var),
}

/// How a view runs a join. `joins::cost` describes each.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum JoinMethod {
    Partitioned,
    Broadcast,
    /// With the side that is reduced: 0 for the left, 1 for the right.
    Reduced(usize),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Aggregate {
    pub function: Fold,
    pub arguments: Vec<Scalar>,
    /// Whether equal arguments count once; or if there is an `order`, rows that are peers in it.
    pub distinct: bool,
    pub order: Vec<Sort>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Sort {
    pub key: Scalar,
    pub descending: bool,
    pub nulls_first: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Window {
    pub function: WindowFunction,
    pub arguments: Vec<Scalar>,
    pub partition: Vec<Scalar>,
    pub order: Vec<Sort>,
    /// Ascending keys that order the rows that tie in `order`. Such rows are still peers.
    pub ties: Vec<Scalar>,
    pub frame: Frame,
    /// What a frame of [`Unit::Values`] needs.
    pub ends: Vec<Scalar>,
}

impl Sort {
    pub fn ascending(key: Scalar) -> Self {
        Self { key, descending: false, nulls_first: false }
    }
}

impl JoinKind {
    /// The columns that a join adds to those of its left input.
    pub fn columns(self, right: &Rel) -> Vec<Var> {
        match self {
            Self::Mark(var) | Self::Compare(var) => vec![var],
            _ => right.columns(),
        }
    }
}

impl Aggregate {
    pub fn of(function: Fold, arguments: Vec<Scalar>) -> Self {
        Self { function, arguments, distinct: false, order: Vec::new() }
    }

    pub fn ty(&self) -> Type {
        match (self.function, self.arguments.first().map(|argument| argument.ty)) {
            (Fold::Count, _) | (_, None) => Type::BigInt,
            (Fold::Sum, Some(ty)) => ty.digits().map_or(ty, |(_, scale)| Type::inferred(38, scale)),
            (_, Some(ty)) => ty,
        }
    }

    /// Whether it adds up one row of each set of peers. No operator does: see [`Rel::group_once_per_peers`].
    pub fn counts_peers_once(&self) -> bool {
        self.distinct && !self.order.is_empty() && !self.function.is_ordered()
    }

    /// Its `result`, where NULL stands for a group with no rows.
    pub fn or_of_nothing(&self, result: impl Into<Scalar>) -> Scalar {
        match self.function {
            Fold::Count => result.into().or_else(Scalar::literal(Type::BigInt, 0)),
            _ => result.into(),
        }
    }

    /// The least or greatest value, given a way to compute an aggregate. Floats go by way of integers, whose order
    /// nobody disputes.
    pub fn extreme(function: Fold, value: Scalar, compute: impl FnOnce(Self) -> Scalar) -> Scalar {
        let ty = value.ty;
        if !ty.is_float() {
            return compute(Self::of(function, vec![value]));
        }
        compute(Self::of(function, vec![value.to_rank()])).ranked_float(ty)
    }

    pub fn operands(&mut self) -> impl Iterator<Item = &mut Scalar> {
        self.arguments.iter_mut().chain(self.order.iter_mut().map(|sort| &mut sort.key))
    }
}

impl Window {
    pub fn rank(ranking: Ranking, partition: Vec<Scalar>, order: Vec<Sort>) -> Self {
        let frame = Frame::new(Unit::Rows, None, Some(0));
        Self {
            function: WindowFunction::Rank(ranking),
            arguments: Vec::new(),
            partition,
            order,
            ties: Vec::new(),
            frame,
            ends: Vec::new(),
        }
    }

    /// Whether it tells rows apart by their place alone, so that any order is one that it might have met.
    pub fn goes_row_by_row(&self) -> bool {
        use WindowFunction::{CumeDist, PercentRank, Rank};
        !matches!(self.function, Rank(Ranking::Rank | Ranking::DenseRank) | PercentRank | CumeDist)
    }

    pub fn operands(&mut self) -> impl Iterator<Item = &mut Scalar> {
        let values = self.arguments.iter_mut().chain(&mut self.ends).chain(&mut self.partition).chain(&mut self.ties);
        values.chain(self.order.iter_mut().map(|sort| &mut sort.key))
    }

    /// As a function of whole partitions, given the columns that number those and their peers.
    pub fn call(&self, ty: Type, numbers: [Var; 2]) -> Scalar {
        let arguments = [&numbers.map(Scalar::from)[..], &self.arguments, &self.ends].concat();
        Scalar::call(Function::Window(self.function, self.frame), arguments, ty)
    }
}

/// Definitions that pass these columns on as they are.
pub fn keep(vars: impl IntoIterator<Item = Var>) -> Vec<(Var, Scalar)> {
    vars.into_iter().map(|var| (var, var.into())).collect()
}

impl Rel {
    /// One row with no columns.
    pub fn unit() -> Self {
        Self::Values(Vec::new(), vec![Vec::new()])
    }

    pub fn is_unit(&self) -> bool {
        matches!(self, Self::Values(columns, rows) if columns.is_empty() && rows.len() == 1)
    }

    pub fn filter(self, tests: Vec<Scalar>) -> Self {
        if tests.is_empty() { self } else { Self::Filter(Box::new(self), tests) }
    }

    pub fn project(self, columns: Vec<(Var, Scalar)>) -> Self {
        Self::Project(Box::new(self), columns)
    }

    /// The same rows, behind a fence: nothing that can fail is moved beneath it.
    /// It is a sort that has nothing to do, which no `ORDER BY` or `LIMIT` gives. Unless it is `Stored` or `Opaque`, it is removed
    /// as tests are pushed down.
    pub fn fenced(self, ids: &mut Ids, fence: Fence) -> Self {
        let (input, rank) = (Box::new(self), ids.var(Type::BigInt));
        Self::Sort { input, order: Vec::new(), offset: 0, limit: None, rank, has_many_rows: false, fence }
    }

    fn is_fence(&self) -> bool {
        matches!(self, Self::Sort { order, offset: 0, limit: None, .. } if order.is_empty())
    }

    /// Whether its only input is the query of a materialized view, of which it computes every row.
    #[recursive]
    pub fn computes_whole_view(&self) -> bool {
        match self {
            Self::Sort { fence, .. } if self.is_fence() => *fence == Fence::Stored,
            Self::Sort { limit: Some(_), .. } => false,
            _ => matches!(self.inputs()[..], [input] if input.computes_whole_view()),
        }
    }

    /// With more columns.
    pub fn extend(self, columns: Vec<(Var, Scalar)>) -> Self {
        let own = keep(self.columns());
        self.project([own, columns].concat())
    }

    pub fn unnest(self, arrays: Vec<(Var, Scalar)>) -> Self {
        let kept = self.columns();
        Self::Unnest(Box::new(self), kept, arrays)
    }

    pub fn join(self, kind: JoinKind, right: Self, tests: Vec<Scalar>) -> Self {
        match kind {
            JoinKind::Inner if self.is_unit() => right.filter(tests),
            _ => Self::Join {
                left: Box::new(self),
                right: Box::new(right),
                kind,
                keys: Vec::new(),
                tests,
                method: JoinMethod::Partitioned,
            },
        }
    }

    pub fn aggregate(self, keys: Vec<(Var, Scalar)>, aggregates: Vec<(Var, Aggregate)>) -> Self {
        Self::Aggregate { input: Box::new(self), keys, aggregates }
    }

    /// With a column for each window. Those in one order are computed together, and so break its ties alike.
    pub fn windows(mut self, mut windows: Vec<(Var, Window)>) -> Self {
        while let Some((_, first)) = windows.first().cloned() {
            let is_alike = |(_, it): &mut (Var, Window)| it.partition == first.partition && it.order == first.order;
            self = Self::Window(Box::new(self), windows.extract_if(.., is_alike).collect());
        }
        self
    }

    /// Groups by SQL's equality. Where equal values can look different, a group shows the least of its own.
    pub fn group(self, ids: &mut Ids, values: Vec<(Var, Scalar)>, mut aggregates: Vec<(Var, Aggregate)>) -> Self {
        let (mut keys, mut columns) = (Vec::new(), keep(aggregates.iter().map(|(var, _)| *var)));
        for (var, value) in values {
            let key = value.clone().key();
            if key == value {
                keys.push((var, value));
                columns.push((var, var.into()));
            } else {
                keys.push(ids.define(key));
                let shown = Aggregate::extreme(Fold::Min, value, |least| {
                    aggregates.push((ids.var(least.ty()), least));
                    aggregates[aggregates.len() - 1].0.into()
                });
                columns.push((var, shown));
            }
        }
        self.aggregate(keys, aggregates).project(columns)
    }

    /// For each value of `keys`, `aggregates` that [count peers once](Aggregate::counts_peers_once), all in one order.
    /// The rows are first grouped with their peers. The result's first columns are the keys.
    pub fn group_once_per_peers(self, ids: &mut Ids, keys: Vec<Scalar>, mut aggregates: Vec<(Var, Aggregate)>) -> Self {
        let peers = aggregates[0].1.order.iter().map(|sort| sort.key.clone());
        let finer = Vec::from_iter(keys.iter().cloned().chain(peers).map(|key| ids.define(key)));
        let mut least = Vec::new();
        for (_, call) in &mut aggregates {
            let value = match call.arguments.remove(0) {
                value if call.function == Fold::Count => Scalar::boolean(true).only_if(value.is_null().not()),
                value => value,
            };
            let var = ids.var(value.ty);
            least.push((var, Aggregate::of(Fold::Min, vec![value])));
            *call = Aggregate::of(call.function, vec![var.into()]);
        }
        let keys = keep(finer[..keys.len()].iter().map(|key| key.0));
        self.aggregate(finer, least).aggregate(keys, aggregates)
    }

    /// In each partition, the rows ranked after `offset`, down to `limit` ranks further.
    pub fn ranked(self, rank: Var, window: Window, offset: u64, limit: Option<u64>) -> Self {
        use crate::scalar::Comparison::{AtMost, Greater};
        let bound = |comparison, bound: u64| {
            Scalar::from(rank).compare(comparison, Scalar::literal(Type::BigInt, bound.min(i64::MAX as u64)))
        };
        let tests = (offset > 0)
            .then(|| bound(Greater, offset))
            .into_iter()
            .chain(limit.map(|limit| bound(AtMost, offset + limit)));
        let columns = keep(self.columns());
        self.windows(vec![(rank, window)]).filter(tests.collect()).project(columns)
    }

    /// The order that a subquery gave these rows, if any, with columns added for its keys. SQL doesn't promise that the
    /// outer query keeps to it, but PostgreSQL does keep to it, and people rely on that.
    pub fn expose_order(&mut self, ids: &mut Ids) -> Vec<Sort> {
        let is_fence = self.is_fence();
        match self {
            Self::Sort { input, fence, .. } if is_fence && *fence != Fence::Stored => input.expose_order(ids),
            Self::Sort { order, .. } => order.clone(),
            Self::Filter(input, _) | Self::Window(input, ..) => input.expose_order(ids),
            // In a read this is a mere filter, and a view must have the same order as the read that verifies it.
            Self::Join { left, right, kind: JoinKind::Compare(_), .. } if right.reads_only_clock() => {
                left.expose_order(ids)
            }
            Self::Unnest(input, kept, arrays) => {
                let (place, mut order) = (ids.var(Type::BigInt), input.expose_order(ids));
                arrays.push((place, arrays[0].1.positions(Type::BigInt)));
                *kept = input.columns();
                order.push(Sort::ascending(place.into()));
                order
            }
            Self::Project(input, columns) => {
                let mut order = input.expose_order(ids);
                for sort in &mut order {
                    columns.push(ids.define(sort.key.clone()));
                    sort.key = columns[columns.len() - 1].0.into();
                }
                order
            }
            _ => Vec::new(),
        }
    }

    /// The same rows with just these columns, in a form that is ready to run: tests as early as they can be, joins
    /// with their keys, no column that isn't needed, and every key and operand a plain column.
    pub fn optimize(mut self, ids: &mut Ids, columns: &[Var], planner: &JoinPlanner) -> Self {
        let mut clocks = clock_tests::MovingClocks::default();
        self.place_clock_tests(&mut clocks);
        let mut rel = self.push(Vec::new());
        rel.join_moved_clocks(&clocks, ids);
        rel.remove_redundant();
        rel.join_on_elements(planner, ids);
        if planner.broadcasts != Broadcasts::Inapplicable {
            rel.rewrite_idioms(columns, planner.statistics, ids);
            rel.narrow_bands(planner, ids);
            rel.group_early();
        }
        planner.plan(&mut rel, ids);
        rel.guard_or_joins();
        let mut rel = rel.prune_to(ids, keep(columns.iter().copied()));
        if planner.broadcasts != Broadcasts::Inapplicable
            && rel.compute_before_joins(planner.catalog, planner.statistics, ids)
                | rel.extract_early(planner.catalog, ids)
        {
            rel = rel.prune_to(ids, keep(columns.iter().copied()));
        }
        rel
    }

    /// A view's optimized query, with the joins that would form far more pairs than they keep rewritten not to.
    pub fn avoid_all_pairs(mut self, ids: &mut Ids, planner: &JoinPlanner) -> Self {
        let columns = keep(self.columns());
        let is_changed = self.narrow_as_of_joins(ids) | self.split_or_joins(ids);
        if is_changed | self.compare_with_moving_bounds(planner, ids) { self.prune_to(ids, columns) } else { self }
    }

    #[recursive]
    pub fn columns(&self) -> Vec<Var> {
        match self {
            Self::Values(columns, _) | Self::Union(columns, _) => columns.clone(),
            Self::Recursion(recursion) => recursion.columns.clone(),
            Self::Scan(_, columns) => columns.iter().map(|column| column.0).collect(),
            Self::Project(_, columns) => columns.iter().map(|column| column.0).collect(),
            Self::Filter(input, _) | Self::Sort { input, .. } => input.columns(),
            Self::Aggregate { keys, aggregates, .. } => {
                keys.iter().map(|key| key.0).chain(aggregates.iter().map(|aggregate| aggregate.0)).collect()
            }
            Self::Join { left, right, kind, .. } => [left.columns(), kind.columns(right)].concat(),
            Self::Unnest(_, kept, arrays) => kept.iter().copied().chain(arrays.iter().map(|it| it.0)).collect(),
            Self::Window(input, windows) => input.columns().into_iter().chain(windows.iter().map(|it| it.0)).collect(),
        }
    }

    pub fn ids(&self) -> BTreeSet<Id> {
        self.columns().iter().map(|var| var.id).collect()
    }

    pub fn inputs(&self) -> Vec<&Self> {
        match self {
            Self::Values(..) | Self::Scan(..) => Vec::new(),
            Self::Filter(input, _) | Self::Project(input, _) | Self::Window(input, ..) | Self::Unnest(input, ..) => {
                vec![input]
            }
            Self::Aggregate { input, .. } | Self::Sort { input, .. } => vec![input],
            Self::Join { left, right, .. } => vec![left, right],
            Self::Union(_, inputs) => inputs.iter().collect(),
            Self::Recursion(recursion) => vec![&recursion.base, &recursion.step],
        }
    }

    pub fn inputs_mut(&mut self) -> Vec<&mut Self> {
        match self {
            Self::Values(..) | Self::Scan(..) => Vec::new(),
            Self::Filter(input, _) | Self::Project(input, _) | Self::Window(input, ..) | Self::Unnest(input, ..) => {
                vec![input]
            }
            Self::Aggregate { input, .. } | Self::Sort { input, .. } => vec![input],
            Self::Join { left, right, .. } => vec![left, right],
            Self::Union(_, inputs) => inputs.iter_mut().collect(),
            Self::Recursion(recursion) => vec![&mut recursion.base, &mut recursion.step],
        }
    }

    /// The expressions of this operator alone.
    fn scalars(&self) -> Vec<&Scalar> {
        fn keys(order: &[Sort]) -> impl Iterator<Item = &Scalar> {
            order.iter().map(|sort| &sort.key)
        }
        match self {
            Self::Scan(..) | Self::Union(..) | Self::Recursion(_) => Vec::new(),
            Self::Values(_, rows) => rows.iter().flatten().collect(),
            Self::Filter(_, tests) => tests.iter().collect(),
            Self::Project(_, columns) | Self::Unnest(_, _, columns) => columns.iter().map(|column| &column.1).collect(),
            Self::Aggregate { keys: own, aggregates, .. } => {
                let operands = aggregates.iter().flat_map(|(_, call)| call.arguments.iter().chain(keys(&call.order)));
                own.iter().map(|key| &key.1).chain(operands).collect()
            }
            Self::Join { keys, tests, .. } => {
                keys.iter().flat_map(|(left, right)| [left, right]).chain(tests).collect()
            }
            Self::Window(_, windows) => {
                let values =
                    windows.iter().flat_map(|(_, it)| it.arguments.iter().chain(&it.ends).chain(&it.partition));
                values.chain(keys(&windows[0].1.order)).chain(&windows[0].1.ties).collect()
            }
            Self::Sort { order, .. } => keys(order).collect(),
        }
    }

    /// The columns that it reads of the queries around it.
    #[recursive]
    pub fn free(&self) -> BTreeSet<Id> {
        let mut free: BTreeSet<Id> = self.scalars().into_iter().flat_map(Scalar::columns).collect();
        self.inputs().iter().flat_map(|input| input.columns()).for_each(|var| _ = free.remove(&var.id));
        free.extend(self.inputs().into_iter().flat_map(Self::free));
        free
    }

    /// Whether it, or any operator beneath it, passes a `test`.
    #[recursive]
    pub fn has(&self, test: &dyn Fn(&Self) -> bool) -> bool {
        test(self) || self.inputs().into_iter().any(|input| input.has(test))
    }

    /// Whether two evaluations of it may differ.
    pub fn is_volatile(&self) -> bool {
        self.scalars().into_iter().any(Scalar::is_volatile) || self.inputs().into_iter().any(Self::is_volatile)
    }

    /// How many operators it has, and how many on its longest path.
    pub fn extent(&self) -> (usize, usize) {
        self.inputs()
            .into_iter()
            .map(Self::extent)
            .fold((1, 1), |(size, depth), input| (size + input.0, depth.max(input.1 + 1)))
    }
}
