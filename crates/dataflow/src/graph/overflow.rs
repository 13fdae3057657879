//! The check that no weight of a view overflows.
//!
//! Weights are 64-bit and wrap. Wrapping sums and products are still exact modulo 2^64, so a view that has overflowed is
//! right again once the rows that caused it are gone; what is needed meanwhile is an error. Only a many-to-many join
//! can make more rows than were ever written, so each such join keeps two totals:
//!
//! * its *size*, the sum of the weights that it emits. That is the true row count, but only modulo 2^64.
//! * a *bound* on its size, in 128 bits: the pairs whose keys fall into the same of a few thousand buckets. That takes
//!   only a count of each side's rows for each bucket.
//!
//! While the bound is below 2^63 the size has not wrapped, and the view has an error just when the size is over its limit.
//! A larger bound is an error too. Both totals are functions of the arrangements as they are stored, wrapped or not, so
//! neither can drift. If several joins overflow, the first of them has exact inputs, and raises the error.

use arrow::datatypes::DataType;
use seamline_core::plan::{JoinKind, JoinStrategy, Plan, Ranking};

use super::errors_of;
use super::index_candidate::Input;
use super::lower::{Lowering, Purpose, Stream};
use crate::operator::{Operator, Reading};
use crate::output::{Measure, Transform};

/// The factor by which views on this view may multiply its rows, by unions.
const DOWNSTREAM_GROWTH: u64 = 1 << 15;
/// The factor by which an unnest may multiply its input's rows.
const UNNEST_GROWTH: u64 = 1 << 23;

impl Lowering<'_> {
    /// Adds the flows that raise the error, if `join` is partitioned and many-to-many. `rows` are what its flow emits.
    pub(super) fn check_overflow(&mut self, join: &Plan, rows: &Stream) {
        let is_many_to_many = match join {
            Plan::Join { strategy, kind, .. } => *strategy == JoinStrategy::ManyToMany && *kind != JoinKind::Mark,
            Plan::RangeJoin(join) => join.kind != JoinKind::Mark && !join.is_broadcast,
            _ => false,
        };
        if !is_many_to_many {
            return;
        }
        let inputs = self.flows[rows.branches[0].0].inputs.clone();
        let counts = [0, 1].map(|side| {
            let input = inputs[side];
            self.once_for_all_levels(Purpose::BucketCounts(join.clone(), side, input), |this| {
                let layout = this.layout(input);
                let rows = this.flow(Operator::Pass(Vec::new()), vec![input], layout.types().to_vec(), None);
                // The join's own scan is the one to count and to limit.
                this.flows[rows.branches[0].0].upstream = None;
                this.bucket_counts(rows, &layout.key_columns())
            })
        });
        self.check_overflow_of(join, counts, rows);
    }

    /// How many of one side's rows have their `key` in each bucket.
    pub(super) fn bucket_counts(&mut self, side: Stream, key: &[usize]) -> Input {
        let keys = side.select(key).then(Transform::NotNull((0..key.len()).collect()));
        let buckets = Stream { types: vec![DataType::Int32], ..keys.then(Transform::Bucket) };
        let counts = self.totals(&buckets, &[0], &[0], Vec::new());
        self.whole(counts)
    }

    /// Adds the flows that raise the error, given the [`Self::bucket_counts`] of each side.
    pub(super) fn check_overflow_of(&mut self, join: &Plan, counts: [Input; 2], rows: &Stream) {
        let counts = self.reduce(counts.into(), vec![(0, Reading::Weight), (1, Reading::Weight)]);
        let mut pairs = counts.then(Transform::PairCount);
        pairs.types = vec![DataType::Decimal128(38, 0)];
        let bound = self.totals(&pairs, &[], &[], vec![Measure::Sum(0), Measure::Count(0)]);
        let size = self.totals(&rows.clone().select(&[]), &[], &[], Vec::new());
        let totals = vec![self.whole(bound), self.whole(size)];
        let totals = self.reduce(totals, vec![(0, Reading::Sum { sum: 0, count: 1 }), (1, Reading::Weight)]);
        let limit = i64::MAX as u64 / growth(self.plan, join, DOWNSTREAM_GROWTH).max(1);
        self.feed(&totals.then(Transform::FailAbove(limit)), errors_of(self.view));
    }

    /// Adds the flows that raise the error for the `rows` of one of the `levels` of a `recursion` whose step has an unnest or a
    /// union. Those multiply by a bounded factor, so the first level that is over the limit hasn't wrapped, and needs no bound.
    pub(super) fn check_overflow_of_level(&mut self, recursion: &Plan, levels: u32, rows: &Stream) {
        let size = self.totals(&rows.clone().select(&[]), &[], &[], Vec::new());
        let size = vec![self.whole(size)];
        let size = self.reduce(size, vec![(0, Reading::Weight)]);
        let above = growth(self.plan, recursion, DOWNSTREAM_GROWTH).saturating_mul(levels.into());
        let limit = i64::MAX as u64 / above.max(UNNEST_GROWTH);
        self.feed(&size.then(Transform::FailAbove(limit)), errors_of(self.view));
    }
}

/// The greatest factor by which the rows of `join` are multiplied within `plan` before their weights are added up, given
/// that those of `plan` itself are multiplied by `above`. It is 0 if `plan` doesn't have that join.
fn growth(plan: &Plan, join: &Plan, above: u64) -> u64 {
    let below = |input: usize| match plan {
        Plan::Aggregate { .. } | Plan::TopN { ranking: Ranking::RowNumber, .. } => 1,
        Plan::Join { kind: JoinKind::Mark, .. } if input == 1 => 1,
        Plan::RangeJoin(join) if join.kind == JoinKind::Mark && input == 1 => 1,
        Plan::Union(inputs) => above.saturating_mul(inputs.len() as u64),
        Plan::Recursion(recursion) => above.max(DOWNSTREAM_GROWTH).saturating_mul(recursion.levels.into()),
        // Each element costs work, so nested unnests can't multiply much further than one.
        Plan::Unnest { .. } => above.max(UNNEST_GROWTH),
        _ => above,
    };
    let inputs = plan.inputs().into_iter().enumerate();
    if plan == join { above } else { inputs.map(|(at, input)| growth(input, join, below(at))).max().unwrap_or(0) }
}
