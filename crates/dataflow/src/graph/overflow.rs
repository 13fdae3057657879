//! The check that no weight of a view overflows.
//!
//! Weights are 64-bit and wrap. Wrapping sums and products are still exact modulo 2^64, so a view that has overflowed is
//! right again once the rows that caused it are gone; what is needed meanwhile is an error. Only a many-to-many join
//! can make more rows than were ever written. So each such join has a second flow on the same two arrangements, which
//! multiplies each key's row counts in 128 bits. The products of all of a view's joins add up to one total, and the
//! view has an error for as long as that total is over its limit.
//!
//! The total is a function of the arrangements as they are stored, wrapped or not, so it can't drift. If several joins
//! overflow, the first of them has exact inputs, and its part of the total raises the error.

use arrow::datatypes::DataType;
use seamline_core::plan::{JoinKind, JoinStrategy, Plan};
use seamline_store::ArrangementId;

use super::errors_of;
use super::lower::{Lowering, Stream};
use crate::operator::Reading;
use crate::output::{Measure, Transform};

/// The factor by which views on this view may multiply its rows, by unions.
const DOWNSTREAM_GROWTH: u64 = 1 << 15;
/// The factor by which an unnest may multiply its input's rows.
const UNNEST_GROWTH: u64 = 1 << 23;

impl Lowering<'_> {
    /// Counts the pairs with equal keys in a join's two inputs toward the view's total.
    pub(super) fn count_pairs(&mut self, sides: [ArrangementId; 2]) {
        let inputs = sides.map(|side| self.whole(side)).into();
        let counts = self.reduce(inputs, vec![(0, Reading::Weight), (1, Reading::Weight)]);
        let key = Vec::from_iter(0..counts.types.len() - 2);
        let mut pairs = counts.then(Transform::NotNull(key)).then(Transform::PairCount);
        pairs.types = vec![DataType::Decimal128(38, 0)];
        self.pair_counts.push(pairs);
    }

    /// Adds the flow that raises the error, if `plan` has any many-to-many join.
    pub(super) fn check_overflow(&mut self, plan: &Plan) {
        let Some(pairs) = Stream::union(std::mem::take(&mut self.pair_counts)) else { return };
        let total = self.totals(&pairs, &[], &[], vec![Measure::Sum(0), Measure::Count(0)]);
        let total = vec![self.whole(total)];
        let total = self.reduce(total, vec![(0, Reading::Sum { sum: 0, count: 1 })]);
        let limit = i64::MAX as u64 / growth(plan, DOWNSTREAM_GROWTH).max(1);
        self.feed(&total.then(Transform::FailAbove(limit)), errors_of(self.view));
    }
}

/// The greatest factor by which the rows of a many-to-many join in `plan` are multiplied before their weights are added
/// up, given that those of `plan` itself are multiplied by `above`.
fn growth(plan: &Plan, above: u64) -> u64 {
    let (own, below) = match plan {
        Plan::Join { strategy: JoinStrategy::ManyToMany, kind: JoinKind::Inner | JoinKind::Left, .. } => (above, above),
        Plan::RangeJoin(join) if join.kind != JoinKind::Mark => (above, above),
        Plan::Aggregate { .. } => (0, 1),
        Plan::Union(inputs) => (0, above.saturating_mul(inputs.len() as u64)),
        // Each element costs work, so nested unnests can't multiply much further than one.
        Plan::Unnest { .. } => (0, above.max(UNNEST_GROWTH)),
        _ => (0, above),
    };
    plan.inputs().into_iter().map(|input| growth(input, below)).fold(own, u64::max)
}
