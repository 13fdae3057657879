//! Counts and sums of the rows outside a segment, which an unbounded frame adds to its result within the segment.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, Decimal128Array};
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use parking_lot::Mutex;
use seamline_core::plan::{Reach, Total};
use seamline_core::{Changes, Extent, Result, terms};
use seamline_store::{Cut, Key, Located, Sorted, Trace};

use crate::Host;
use crate::output::Measure;

/// The most segments whose totals one window remembers, in about 30 MB. They hold some tens of gigabytes of rows.
const MAX_CACHED_SEGMENTS: usize = 1 << 16;

/// Each total's amount in each bucket of [`terms`]. An integer has only bucket 0. No amount is 0.
#[derive(Clone, Default)]
pub struct Totals(BTreeMap<(Total, i32), i128>);

/// The totals of stored segments of a window's input. A backfill needs those of all earlier rows of a group for each page,
/// and would otherwise read them again each time. Segments never change, so no entry can be stale.
#[derive(Default)]
pub struct TotalsCache(Mutex<BTreeMap<Extent, Totals>>);

impl TotalsCache {
    /// The totals of the rows in `range`, which lies within one group. They are read unsorted, and only their summed columns.
    pub async fn within(&self, host: &Host, reach: &Reach, trace: &Trace, range: &Range<Key>) -> Result<Totals> {
        let (mut all, wanted) = (Totals::default(), Vec::from_iter(measures(reach).iter().map(|it| it.column())));
        for (extent, part) in Vec::from_iter(trace.split(range)) {
            let known = extent.and_then(|extent| self.0.lock().get(&extent).cloned());
            let (mut rest, is_known, mut totals) = (range.clone(), known.is_some(), known.unwrap_or_default());
            while !is_known && !rest.is_empty() {
                let page = part.page(&host.store, &rest, part.rows_in(host.tuning.batch_bytes), Cut::Anywhere).await?;
                if page.rows() > 0 {
                    totals = totals.plus(1, &Totals::of_rows(reach, &page.changes(Some(&wanted))));
                }
                rest.start = page.end;
            }
            all = all.plus(1, &totals);
            if let Some(extent) = extent.filter(|_| !is_known) {
                self.keep(extent, totals);
                tokio::task::yield_now().await;
            }
        }
        Ok(all)
    }

    fn keep(&self, segment: Extent, totals: Totals) {
        let mut cache = self.0.lock();
        if cache.len() == MAX_CACHED_SEGMENTS {
            cache.clear();
        }
        cache.insert(segment, totals);
    }
}

/// What a window's second input sums for each group. Its first input's weights already give the number of rows.
pub fn measures(reach: &Reach) -> Vec<Measure> {
    let mut measures = Vec::new();
    for carry in &reach.carries {
        let needed = match carry.total {
            Total::Rows => vec![],
            Total::Count(column) => vec![Measure::Count(column)],
            Total::Sum(column) => vec![Measure::Count(column), Measure::Sum(column)],
        };
        measures.extend(Vec::from_iter(needed.into_iter().filter(|measure| !measures.contains(measure))));
    }
    measures
}

impl Totals {
    /// Those of some rows of a window's first input, in any order.
    pub fn of_rows(reach: &Reach, rows: &Changes) -> Self {
        let sums = Vec::from_iter(measures(reach).into_iter().map(|measure| measure.of(rows)));
        Self::of_sums(reach, rows.net_rows(), &sums)
    }

    /// Those of each of some `ranges` of such rows.
    pub fn of_each(reach: &Reach, rows: &Changes, ranges: impl Iterator<Item = Range<usize>>) -> Vec<Self> {
        let sums = Vec::from_iter(measures(reach).into_iter().map(|measure| measure.of(rows)));
        let totals = ranges.map(|range| {
            let sums = Vec::from_iter(sums.iter().map(|sums| sums.slice(range.start, range.len())));
            Self::of_sums(reach, rows.weights[range].iter().copied().fold(0, i64::wrapping_add), &sums)
        });
        totals.collect()
    }

    /// Those of the whole `groups` with these `keys`, given all of a window's `inputs`.
    pub async fn of_groups(
        host: &Host,
        reach: &Reach,
        inputs: &[Trace],
        keys: &Sorted,
        groups: &Located,
    ) -> Result<Vec<Self>> {
        let mut sums = Vec::new();
        if let Some(totals) = inputs.get(1) {
            sums = totals.locate(&host.store, keys).await?.sums().await?.split_off(totals.layout().first_sum());
        }
        let of_key =
            |(key, rows)| Self::of_sums(reach, rows, &Vec::from_iter(sums.iter().map(|sums| sums.slice(key, 1))));
        Ok(groups.weights().into_iter().enumerate().map(of_key).collect())
    }

    /// Those of a number of `rows`, and of a column for each of the [`measures`].
    fn of_sums(reach: &Reach, rows: i64, sums: &[ArrayRef]) -> Self {
        let mut totals = Self::default();
        if reach.carries.iter().any(|carry| carry.total == Total::Rows) {
            totals.add_term((Total::Rows, 0), rows.into());
        }
        for (measure, sums) in measures(reach).into_iter().zip(sums) {
            let total =
                if let Measure::Count(column) = measure { Total::Count(column) } else { Total::Sum(measure.column()) };
            match sums.data_type() {
                DataType::Int64 => {
                    let counts = sums.as_primitive::<Int64Type>().values().iter();
                    totals.add_term((total, 0), counts.map(|&count| i128::from(count)).sum());
                }
                DataType::Binary => {
                    let all = sums.as_binary::<i32>().iter().flatten().flat_map(terms::decode);
                    all.for_each(|(bucket, amount)| totals.add_term((total, bucket), amount));
                }
                _ => {
                    let amounts = sums.as_primitive::<Decimal128Type>().values().iter();
                    totals.add_term((total, 0), amounts.fold(0, |sum, &amount| sum.wrapping_add(amount)));
                }
            }
        }
        totals
    }

    pub fn is_zero(&self) -> bool {
        self.0.is_empty()
    }

    /// These, plus `other` times a `sign`.
    pub fn plus(mut self, sign: i128, other: &Self) -> Self {
        other.0.iter().for_each(|(&term, &amount)| self.add_term(term, amount.wrapping_mul(sign)));
        self
    }

    /// Each of `values`, plus one `total`. A sum stays NULL only if that has no value in it either.
    pub fn added_to(&self, total: Total, values: &ArrayRef) -> ArrayRef {
        let amount = self.0.get(&(total, 0)).copied().unwrap_or(0);
        match (total, values.data_type()) {
            (Total::Rows | Total::Count(_), _) => Arc::new(
                values.as_primitive::<Int64Type>().unary::<_, Int64Type>(|count| count.wrapping_add(amount as i64)),
            ),
            (Total::Sum(column), _) if !self.0.contains_key(&(Total::Count(column), 0)) => values.clone(),
            (_, DataType::Binary) => {
                let own = self.0.range((total, i32::MIN)..=(total, i32::MAX)).map(|(term, &amount)| (term.1, amount));
                Arc::new(BinaryArray::from_iter_values(Vec::from_iter(values.as_binary::<i32>().iter().map(|sum| {
                    let (mut all, mut bytes) = (Vec::from_iter(own.clone()), Vec::new());
                    all.extend(terms::decode(sum.unwrap_or_default()));
                    terms::encode(&mut all, &mut bytes);
                    bytes
                }))))
            }
            (_, decimal) => {
                let sums =
                    values.as_primitive::<Decimal128Type>().iter().map(|sum| sum.unwrap_or(0).wrapping_add(amount));
                Arc::new(Decimal128Array::from_iter_values(sums).with_data_type(decimal.clone()))
            }
        }
    }

    fn add_term(&mut self, term: (Total, i32), amount: i128) {
        let sum = self.0.entry(term).or_default();
        *sum = sum.wrapping_add(amount);
        if *sum == 0 {
            self.0.remove(&term);
        }
    }
}
