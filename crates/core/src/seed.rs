//! Seeds: starting a new view from what a ready view or an index already holds, instead of from its tables.
//!
//! A seed says how one of the new view's arrangements follows from an arrangement of another view, its *donor*, by a filter, a
//! projection and a coarser grouping. While the view has seeds, those arrangements are fed from their donors, and are backfilled by
//! the same rule as any others. Operators keep no state, and both ways give the same rows at every epoch. So once the view has
//! joined the epochs, it is fed from its own tables from the next barrier on, and no longer depends on any donor.
//!
//! If a donor is dropped, replaced, rebuilt or trails before that, the view starts again without seeds.

use serde::{Deserialize, Serialize};

use crate::RelationId;
use crate::expr::Expr;
use crate::plan::Total;

/// How an arrangement of a new view is computed from one of a donor's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seed {
    /// Which of the view's arrangements it feeds.
    pub arrangement: u32,
    /// The donor, and which of its arrangements is read.
    pub donor: (RelationId, u32),
    /// The donor's [version](crate::catalog::Relation::state_version).
    pub version: (u32, u32),
    /// The tests that the donor's rows must pass, over its columns. None can fail.
    pub filters: Vec<Expr>,
    /// What is then computed from them.
    pub values: Vec<Expr>,
    /// The indices of the values that the arrangement has as they are, the donor's sums among them.
    pub kept: Vec<usize>,
    /// The counts and sums of values that it has after those.
    pub totals: Vec<Total>,
}
