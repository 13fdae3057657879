//! What a view computes: a tree of relational operators over bags of rows.
//!
//! Operators compare values as they are stored: byte strings bytewise, floats by their bits' total order, and NULL
//! equal to NULL. Where SQL's equality is coarser (-0 and 0, say), the planner projects a canonical value first.
//!
//! A column is `Boolean`, `Utf8`, `Binary`, `LargeBinary`, a float, or a signed fixed-width type of 2 to 16 bytes:
//! an integer, a date, a time, a timestamp or a `Decimal128`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::RelationId;
use crate::expr::Expr;

/// A query that can be maintained.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Plan {
    /// One row with no columns.
    Unit,
    /// One row with one column: the time of the epoch's barrier, as a timestamp in microseconds.
    Now,
    /// Some columns of a table or a view.
    Scan {
        /// The table or view.
        relation: RelationId,
        /// Indices into its columns.
        columns: Vec<usize>,
    },
    /// The rows for which the predicate is true.
    Filter(Box<Plan>, Expr),
    /// One column for each expression.
    Project(Box<Plan>, Vec<Expr>),
    /// For each row, as many rows as the longest of its lists has elements: see [`Changes::unnest`](crate::Changes::unnest).
    Unnest {
        /// The rows.
        input: Box<Plan>,
        /// The columns that are repeated.
        kept: Vec<usize>,
        /// One for each further column. They give Arrow's lists.
        lists: Vec<Expr>,
    },
    /// All rows of all inputs, which have the same types.
    Union(Vec<Plan>),
    /// One row for each group: its key columns, then its aggregates. With no keys, there is always one row.
    Aggregate {
        /// The rows to group.
        input: Box<Plan>,
        /// The columns to group by.
        keys: Vec<usize>,
        /// What to compute for each group.
        aggregates: Vec<Aggregate>,
        /// Whether the groups that are counted, the distinct values within them, or the keys of a join below, are expected to
        /// have only a few rows each. Those rows may then be read from a shared index, instead of in totals. It changes no result.
        has_small_groups: bool,
    },
    /// The left columns, then the right ones.
    Join {
        /// The input that a backfill scans. It should be the larger, or the one with more rows for a key.
        left: Box<Plan>,
        /// The input that a backfill probes.
        right: Box<Plan>,
        /// What becomes of a left row without a match.
        kind: JoinKind,
        /// Pairs of a left and a right column, of one type, that must be equal and not NULL. With none, all rows
        /// meet on one worker.
        on: Vec<(usize, usize)>,
        /// What else a match needs, over the columns of both.
        condition: Option<Expr>,
        /// How it is run.
        strategy: JoinStrategy,
    },
    /// The rows whose rank in their group is at most `limit`, with that rank as a last `Int64` column.
    TopN {
        /// The rows to rank.
        input: Box<Plan>,
        /// The columns to group by.
        keys: Vec<usize>,
        /// The order within a group.
        order: Vec<SortKey>,
        /// How ties are ranked.
        ranking: Ranking,
        /// The worst rank kept.
        limit: u64,
        /// Whether the input is expected to be too large to be ranked on one worker. It changes no result.
        has_many_rows: bool,
    },
    /// Each row, with a column for each function of its group.
    Window {
        /// The rows.
        input: Box<Plan>,
        /// The columns to group by.
        keys: Vec<usize>,
        /// The order within a group. Rows that tie in it are *peers*, and are ordered by their other columns.
        order: Vec<SortKey>,
        /// They are called on whole groups, in order, and a row's result depends on its group alone. After the input's
        /// columns they see two `Int64`s: one that changes with each group, and one that rises by 1 after each set of peers.
        functions: Vec<Expr>,
        /// How much of its group a row's results depend on, if that is less than all of it.
        reach: Option<Reach>,
    },
    /// Each row, with a last `Int64` column: -1, 0 or 1 as its value is below, at or above a bound, or NULL if either
    /// is. Unlike a join to the bound, this costs only the rows that the bound passes when it moves.
    Compare {
        /// The rows.
        input: Box<Plan>,
        /// The column of their values.
        column: usize,
        /// The columns that say which bound is a row's. NULLs are equal in them.
        #[serde(default)]
        keys: Vec<usize>,
        /// At most one row for each key: a value of the same type, and then the key.
        bound: Box<Plan>,
    },
    /// A join whose matches also have ranges that overlap.
    RangeJoin(Box<RangeJoin>),
    /// `WITH RECURSIVE`.
    Recursion(Box<Recursion>),
    /// These columns of the level before, in the step of the nearest [`Recursion`] above.
    WorkTable(Vec<usize>),
}

/// The rows of all *levels*. The first level is `base`, and each other is what `step` makes of the one before.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recursion {
    /// The first level.
    pub base: Plan,
    /// It has the same types, and no rows if its [`Plan::WorkTable`] has none.
    pub step: Plan,
    /// For `UNION`, the value by which each column is compared. A level then has each row once, and none of an earlier level.
    pub distinct_by: Option<Vec<Expr>>,
    /// How many levels are kept. While the next would have rows, the view has an error.
    pub levels: u32,
}

impl Recursion {
    /// The levels of a new view. Each costs a stage or two of the backfill and as many rounds of an epoch, even if it is empty.
    pub const FIRST_LEVELS: u32 = 16;
    /// The most levels. A view that needs more is taken never to converge.
    pub const MAX_LEVELS: u32 = 128;

    /// Whether its view would be built again with more levels, if it needed them.
    pub fn can_deepen(&self) -> bool {
        self.levels < Self::MAX_LEVELS
    }
}

/// Like [`Plan::Join`], but it costs about the pairs whose ranges overlap, and not all pairs with equal keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RangeJoin {
    /// The left and the right input.
    pub inputs: [Plan; 2],
    /// What becomes of a left row without a match.
    pub kind: JoinKind,
    /// Pairs of a left and a right column that must be equal and not NULL.
    pub on: Vec<(usize, usize)>,
    /// For each input, two `Int64` columns that are not in `on`: a range's low and high end, which may be one column. In
    /// a match, neither low end is above the other row's high end, and none of the four is NULL.
    pub ranges: [[usize; 2]; 2],
    /// What else a match needs, over the columns of both.
    pub condition: Option<Expr>,
    /// Whether it is run like a [`JoinStrategy::Broadcast`] instead, which tests the ranges of all pairs with equal keys.
    #[serde(default)]
    pub is_broadcast: bool,
}

impl Plan {
    /// How many columns it has.
    pub fn width(&self) -> usize {
        match self {
            Self::Unit => 0,
            Self::Now => 1,
            Self::Scan { columns, .. } | Self::WorkTable(columns) => columns.len(),
            Self::Recursion(recursion) => recursion.base.width(),
            Self::Filter(input, _) => input.width(),
            Self::Project(_, exprs) => exprs.len(),
            Self::Unnest { kept, lists, .. } => kept.len() + lists.len(),
            Self::Union(inputs) => inputs[0].width(),
            Self::Aggregate { keys, aggregates, .. } => keys.len() + aggregates.len(),
            Self::Join { left, kind: JoinKind::Mark, .. } => left.width() + 1,
            Self::Join { left, right, .. } => left.width() + right.width(),
            Self::TopN { input, .. } | Self::Compare { input, .. } => input.width() + 1,
            Self::Window { input, functions, .. } => input.width() + functions.len(),
            Self::RangeJoin(join) if join.kind == JoinKind::Mark => join.inputs[0].width() + 1,
            Self::RangeJoin(join) => join.inputs.iter().map(Self::width).sum(),
        }
    }

    /// The column of a relation that one of its columns is a copy of, if its values are likely to be about as frequent in both.
    pub fn origin(&self, column: usize) -> Option<(RelationId, usize)> {
        let of_join = |left: &Self, right: &Self, kind: JoinKind| match column.checked_sub(left.width()) {
            None => left.origin(column),
            Some(column) => (kind != JoinKind::Mark).then(|| right.origin(column)).flatten(),
        };
        match self {
            Self::Scan { relation, columns } => Some((*relation, columns[column])),
            Self::Project(input, values) => match values[column] {
                Expr::Column(column) => input.origin(column),
                Expr::Call { .. } => None,
            },
            Self::Unnest { input, kept, .. } => input.origin(*kept.get(column)?),
            Self::Filter(input, _) | Self::Window { input, .. } | Self::Compare { input, .. } => {
                (column < input.width()).then(|| input.origin(column)).flatten()
            }
            Self::Join { left, right, kind, .. } => of_join(left, right, *kind),
            Self::RangeJoin(join) => of_join(&join.inputs[0], &join.inputs[1], join.kind),
            Self::Unit | Self::Now | Self::Union(_) | Self::Aggregate { .. } | Self::TopN { .. } => None,
            Self::Recursion(_) | Self::WorkTable(_) => None,
        }
    }

    /// The plans just below it.
    pub fn inputs(&self) -> Vec<&Self> {
        match self {
            Self::Unit | Self::Now | Self::Scan { .. } | Self::WorkTable(_) => Vec::new(),
            Self::Filter(input, _) | Self::Project(input, _) | Self::Unnest { input, .. } => vec![input],
            Self::Aggregate { input, .. } | Self::TopN { input, .. } | Self::Window { input, .. } => vec![input],
            Self::Join { left, right, .. } | Self::Compare { input: left, bound: right, .. } => vec![left, right],
            Self::Union(inputs) => inputs.iter().collect(),
            Self::RangeJoin(join) => join.inputs.iter().collect(),
            Self::Recursion(recursion) => vec![&recursion.base, &recursion.step],
        }
    }

    /// The same, to be changed.
    pub fn inputs_mut(&mut self) -> Vec<&mut Self> {
        match self {
            Self::Unit | Self::Now | Self::Scan { .. } | Self::WorkTable(_) => Vec::new(),
            Self::Filter(input, _) | Self::Project(input, _) | Self::Unnest { input, .. } => vec![input],
            Self::Aggregate { input, .. } | Self::TopN { input, .. } | Self::Window { input, .. } => vec![input],
            Self::Join { left, right, .. } | Self::Compare { input: left, bound: right, .. } => vec![left, right],
            Self::Union(inputs) => inputs.iter_mut().collect(),
            Self::RangeJoin(join) => join.inputs.iter_mut().collect(),
            Self::Recursion(recursion) => vec![&mut recursion.base, &mut recursion.step],
        }
    }

    /// All expressions in it and below it.
    pub fn expressions(&self) -> Vec<&Expr> {
        let own = match self {
            Self::Filter(_, test) => std::slice::from_ref(test),
            Self::Project(_, exprs) | Self::Unnest { lists: exprs, .. } | Self::Window { functions: exprs, .. } => {
                exprs
            }
            Self::Join { condition, .. } => condition.as_slice(),
            Self::RangeJoin(join) => join.condition.as_slice(),
            Self::Recursion(recursion) => recursion.distinct_by.as_deref().unwrap_or_default(),
            Self::Unit | Self::Now | Self::Scan { .. } | Self::Union(_) | Self::WorkTable(_) => &[],
            Self::Aggregate { .. } | Self::TopN { .. } | Self::Compare { .. } => &[],
        };
        own.iter().chain(self.inputs().into_iter().flat_map(Self::expressions)).collect()
    }

    /// Has it read each relation's stand-in instead of that relation.
    pub(crate) fn redirect(&mut self, stand_ins: &BTreeMap<RelationId, RelationId>) {
        if let Self::Scan { relation, .. } = self {
            *relation = *stand_ins.get(relation).unwrap_or(relation);
        }
        self.inputs_mut().into_iter().for_each(|input| input.redirect(stand_ins));
    }

    /// Turns its broadcast joins into partitioned ones; but for those without a key, whose rows would all meet on one worker.
    pub fn partition_joins(&mut self) {
        if let Self::Join { on, strategy: strategy @ JoinStrategy::Broadcast, .. } = self
            && !on.is_empty()
        {
            *strategy = JoinStrategy::ToOne;
        } else if let Self::RangeJoin(join) = self {
            join.is_broadcast = false;
        }
        self.inputs_mut().into_iter().for_each(Self::partition_joins);
    }

    /// Whether it depends on the work table of a recursion above it.
    pub fn reads_work_table(&self) -> bool {
        match self {
            Self::WorkTable(_) => true,
            Self::Recursion(_) => false,
            _ => self.inputs().into_iter().any(Self::reads_work_table),
        }
    }

    /// Whether it has a recursion that [can deepen](Recursion::can_deepen).
    pub fn can_deepen(&self) -> bool {
        matches!(self, Self::Recursion(it) if it.can_deepen()) || self.inputs().into_iter().any(Self::can_deepen)
    }

    /// The most levels that any of its recursions has, or 0.
    pub fn most_levels(&self) -> u32 {
        let own = if let Self::Recursion(recursion) = self { recursion.levels } else { 0 };
        self.inputs().into_iter().map(Self::most_levels).fold(own, u32::max)
    }

    /// Doubles the levels of its recursions.
    pub(crate) fn deepen(&mut self) {
        if let Self::Recursion(recursion) = self {
            recursion.levels = (2 * recursion.levels).min(Recursion::MAX_LEVELS);
        }
        self.inputs_mut().into_iter().for_each(Self::deepen);
    }

    /// The tables and views that it reads, each once.
    pub fn upstream(&self) -> Vec<RelationId> {
        if let Self::Scan { relation, .. } = self {
            return vec![*relation];
        }
        let mut upstream: Vec<_> = self.inputs().into_iter().flat_map(Self::upstream).collect();
        upstream.sort();
        upstream.dedup();
        upstream
    }
}

/// A bound on the rows that a window's functions read, before or after the row that they are computed for. They may then
/// be called on any adjacent rows of a group as if those were all of it, and must never fail.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reach {
    /// They read this many rows either way.
    pub rows: u64,
    /// And, if any, a row's peers and this many sets of peers either way.
    pub peers: Option<u64>,
    /// And the rows whose value is within a frame. Each entry has three columns that never go against the first key of
    /// the order: a row's value, and the first and the last value of its frame. With any, there must be `peers`.
    pub values: Vec<[usize; 3]>,
    /// The functions that also count or sum all rows out to an end of the group.
    pub carries: Vec<Carry>,
    /// The rows that they read however far off those are. They are shown these too, in their places, and maybe others of the group.
    #[serde(default)]
    pub distant: Vec<Distant>,
}

/// The best few of all the rows of a group that are out of [`Reach`] on one side: for a running maximum, the greatest earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Distant {
    /// Whether they are among the earlier rows, or the later.
    pub is_before: bool,
    /// Which are the best.
    pub best: Best,
    /// How many are read, counting each copy: at least 1, and just 1 of the least or the greatest.
    pub count: u64,
    /// The one column that is read of them.
    pub column: usize,
    /// Whether rows with NULL in that column are passed over.
    pub skips_nulls: bool,
}

/// What makes a row one of the [`Distant`] ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Best {
    /// The least value.
    Least,
    /// The greatest value.
    Greatest,
    /// The first place in the window's order.
    Earliest,
    /// The last place in the window's order.
    Latest,
}

/// Says that the total of the rows that a function was not shown is to be added to its result.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Carry {
    /// The index of the function. Its type is that of the [`Aggregate`] with the same name as `total`.
    pub function: usize,
    /// What is added.
    pub total: Total,
    /// Whether that of the earlier rows is.
    pub from_start: bool,
    /// Whether that of the later rows is.
    pub to_end: bool,
}

/// An aggregate whose parts can be added and subtracted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Total {
    /// The number of rows.
    Rows,
    /// The number of values in this column.
    Count(usize),
    /// The sum of this column.
    Sum(usize),
}

/// A value computed from a group. All but `CountRows` skip NULLs; of nothing, all but counts are NULL.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Aggregate {
    /// The number of rows, as `Int64`.
    CountRows,
    /// The number of values, as `Int64`.
    Count(Operand),
    /// The exact sum. Integers give `Decimal128(38, 0)`. A `Decimal128(p, s)` gives `Decimal128(38, s)`, and must be
    /// narrow enough for that never to overflow. A `Binary` column holds [`crate::terms`], and so does its sum.
    Sum(Operand),
    /// The least value of this column.
    Min(usize),
    /// The greatest value of this column.
    Max(usize),
    /// An ordered-set aggregate: one of a column's values, by its place in an order.
    Pick {
        /// Which one.
        pick: Pick,
        /// The column of the values. Rows that tie in the order are ordered by it, ascending.
        column: usize,
        /// The column that orders them, which is NULL in the same rows. It may be the same column.
        by: usize,
        /// Whether its greater values come first.
        descending: bool,
    },
}

/// Which of a group's ordered values to pick. A fraction is held as the bits of an `f64` from 0 to 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Pick {
    /// The first of the most frequent.
    Mode,
    /// `percentile_disc`: the first by which this fraction of the values have come.
    Percentile(u64),
    /// The earlier of the two that `percentile_cont` of this fraction lies between.
    Below(u64),
    /// The later of them.
    Above(u64),
}

impl Pick {
    /// How many of `count` values come before the one that is picked, if there is any and their number decides it.
    pub fn rank(self, count: i64) -> Option<i64> {
        let last = (count > 0).then(|| count - 1)?;
        let rank = match self {
            Self::Mode => return None,
            Self::Percentile(fraction) => (f64::from_bits(fraction) * count as f64).ceil() as i64 - 1,
            Self::Below(fraction) => (f64::from_bits(fraction) * last as f64).floor() as i64,
            Self::Above(fraction) => (f64::from_bits(fraction) * last as f64).ceil() as i64,
        };
        Some(rank.clamp(0, last))
    }
}

/// The values that are counted or summed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Operand {
    /// Their column.
    pub column: usize,
    /// Whether equal values in a group count once.
    pub distinct: bool,
}

/// What becomes of a left row without a match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinKind {
    /// It is left out.
    Inner,
    /// It is padded with NULLs.
    Left,
    /// Each left row is kept once, match or not. In place of the right columns, a `Boolean` says whether it has one.
    Mark,
}

/// How a join is run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinStrategy {
    /// Both inputs are partitioned by the join key, which is unique in one of them. So the join has no more rows than
    /// its inputs together.
    ToOne,
    /// Both inputs are partitioned by the join key, which may repeat in both. Such a join can have more rows than a
    /// weight can count, so the engine also keeps its size, and raises an error while that is too large.
    ManyToMany,
    /// Every worker has all of the right input, and the left one is probed against that as it is scanned, without being
    /// stored or moved. A change to the right input costs a scan of the left. Except in a mark join, the key must be
    /// unique on the right, as nothing checks this join's weights for overflow.
    Broadcast,
}

/// How ties are ranked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ranking {
    /// 1, 2, 3, with ties broken by the other columns.
    RowNumber,
    /// 1, 1, 3.
    Rank,
    /// 1, 1, 2.
    DenseRank,
}

/// One column of an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortKey {
    /// The column.
    pub column: usize,
    /// Whether greater values come first.
    pub descending: bool,
    /// Whether NULLs come before all values, in either direction.
    pub nulls_first: bool,
}

impl SortKey {
    /// The column from least to greatest, NULLs last.
    pub fn ascending(column: usize) -> Self {
        Self { column, descending: false, nulls_first: false }
    }
}
