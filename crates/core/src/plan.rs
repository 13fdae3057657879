//! What a view computes: a tree of relational operators over bags of rows.
//!
//! Operators compare values as they are stored: byte strings bytewise, floats by their bits' total order, and NULL
//! equal to NULL. Where SQL's equality is coarser (-0 and 0, say), the planner projects a canonical value first.
//!
//! A column is `Boolean`, `Utf8`, `Binary`, `LargeBinary`, a float, or a signed fixed-width type of 2 to 16 bytes:
//! an integer, a date, a time, a timestamp or a `Decimal128`.

use serde::{Deserialize, Serialize};

use crate::RelationId;
use crate::expr::Expr;

/// A query that can be maintained.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Plan {
    /// One row with no columns.
    Unit,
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
    },
    /// The left columns, then the right ones.
    Join {
        /// The input that a backfill scans. It should be the larger, or the one with more rows for a key.
        left: Box<Plan>,
        /// The input that a backfill probes.
        right: Box<Plan>,
        /// What becomes of a left row without a match.
        kind: JoinKind,
        /// Pairs of a left and a right column, of one type, that must be equal and not NULL.
        on: Vec<(usize, usize)>,
        /// What else a match needs, over the columns of both.
        condition: Option<Expr>,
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
    },
}

impl Plan {
    /// How many columns it has.
    pub fn width(&self) -> usize {
        match self {
            Self::Unit => 0,
            Self::Scan { columns, .. } => columns.len(),
            Self::Filter(input, _) => input.width(),
            Self::Project(_, exprs) => exprs.len(),
            Self::Union(inputs) => inputs[0].width(),
            Self::Aggregate { keys, aggregates, .. } => keys.len() + aggregates.len(),
            Self::Join { left, right, .. } => left.width() + right.width(),
            Self::TopN { input, .. } => input.width() + 1,
        }
    }

    /// The tables and views that it reads, each once.
    pub fn upstream(&self) -> Vec<RelationId> {
        let inputs: Vec<&Plan> = match self {
            Self::Unit => return Vec::new(),
            Self::Scan { relation, .. } => return vec![*relation],
            Self::Filter(input, _) | Self::Project(input, _) => vec![input],
            Self::Aggregate { input, .. } | Self::TopN { input, .. } => vec![input],
            Self::Join { left, right, .. } => vec![left, right],
            Self::Union(inputs) => inputs.iter().collect(),
        };
        let mut upstream: Vec<_> = inputs.into_iter().flat_map(Self::upstream).collect();
        upstream.sort();
        upstream.dedup();
        upstream
    }
}

/// A value computed from a group. All but `CountRows` skip NULLs; sums, minimums and maximums of nothing are NULL.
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
}

/// How ties are ranked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
