//! The probe of a broadcast join: a transform that joins each row with a replicated arrangement.
//!
//! Given that arrangement as of one moment, it treats each row by itself, as every transform does. Which moment that is,
//! the flow's operator says each time that it emits: see `operator::pipeline`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, NullArray, UInt32Array, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use seamline_core::plan::JoinKind;
use seamline_core::{Changes, Result, dictionary};
use seamline_store::{ArrangementId, Sorted, Trace};
use serde::{Deserialize, Serialize};

use crate::Host;
use crate::broadcast::{BuildSide, HashTable, NO_MATCH};
use crate::host::meter::Meter;
use crate::scalar::Scalar;

/// About the most that a partitioned range join takes to find the matches of a row.
const RANGE_SEARCH_PER_ROW: Duration = Duration::from_micros(2);

/// The number of a probe within its view. Sinks that have the same probe have the same transforms before it.
pub(crate) type ProbeId = u32;

/// Adds the columns of each match to a row; or in a mark join, whether it has any.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Probe {
    pub id: ProbeId,
    /// The replicated arrangement.
    pub right: ArrangementId,
    pub kind: JoinKind,
    /// The row's columns that must equal that arrangement's key.
    pub key: Vec<usize>,
    /// How many columns the row has.
    pub width: usize,
    /// The ranges that must overlap, as in a [`RangeJoin`](seamline_core::plan::RangeJoin).
    #[serde(default)]
    pub ranges: Option<[[usize; 2]; 2]>,
    /// What else a match needs, over the columns of both.
    pub condition: Option<Scalar>,
}

/// What a flow's probes see while some rows are emitted.
#[derive(Default)]
pub(crate) struct ProbeInputs {
    pub build_sides: BTreeMap<ProbeId, BuildSide>,
    /// If this is set, rows go only to the sinks that have this probe, and only if their key there is one of these.
    pub only: Option<(ProbeId, Arc<HashTable>)>,
}

/// `columns` at `rows`, but only NULLs of no type for those that nobody reads. The first of them has the index `first`.
fn gather(columns: &[ArrayRef], rows: &UInt32Array, first: usize, is_read: &dyn Fn(usize) -> bool) -> Vec<ArrayRef> {
    let gather = |(column, index): (&ArrayRef, usize)| match is_read(index) {
        false => Arc::new(NullArray::new(rows.len())) as ArrayRef,
        true if column.is_empty() => new_null_array(column.data_type(), rows.len()),
        true => dictionary::gather(column, rows),
    };
    columns.iter().zip(first..).map(gather).collect()
}

fn ends(rows: &Changes, columns: [usize; 2]) -> [&Int64Array; 2] {
    columns.map(|column| rows.columns[column].as_primitive())
}

/// The left and the right rows of the pairs with equal keys that `is_kept`, given the row of `table` that each left row has `found`.
/// Each pass takes one more match of every row that has one, so that no branch depends on a row.
fn pairs(table: &HashTable, found: &[u32], is_kept: impl Fn(usize, usize) -> bool) -> (Vec<u32>, Vec<u32>) {
    let (mut left_rows, mut right_rows) = (Vec::new(), Vec::new());
    let mut open = Vec::from_iter((0..found.len() as u32).zip(found.iter().copied()));
    loop {
        let mut len = 0;
        for at in 0..open.len() {
            open[len] = open[at];
            len += usize::from(open[at].1 != NO_MATCH);
        }
        if len == 0 {
            return (left_rows, right_rows);
        }
        open.truncate(len);
        let mut count = left_rows.len();
        left_rows.resize(count + len, 0);
        right_rows.resize(count + len, 0);
        for (ours, theirs) in &mut open {
            (left_rows[count], right_rows[count]) = (*ours, *theirs);
            count += usize::from(is_kept(*ours as usize, *theirs as usize));
            *theirs = table.next(*theirs);
        }
        left_rows.truncate(count);
        right_rows.truncate(count);
    }
}

/// A test of whether the ranges of a left and a right row overlap, given each side's low and high `ends`.
fn overlap(ends: [[&Int64Array; 2]; 2]) -> impl Fn(usize, usize) -> bool {
    let [[our_lows, our_highs], [their_lows, their_highs]] = ends.map(|side| side.map(|end| &end.values()[..]));
    let nulls = ends.map(|[low, high]| NullBuffer::union(low.nulls(), high.nulls()));
    move |ours, theirs| {
        let has_range = |side: usize, row| nulls[side].as_ref().is_none_or(|nulls| nulls.is_valid(row));
        let is_overlapping = (our_lows[ours] <= their_highs[theirs]) & (their_lows[theirs] <= our_highs[ours]);
        is_overlapping & has_range(0, ours) & has_range(1, theirs)
    }
}

impl Probe {
    /// A hash table of the matches of `left` in `trace`; or none, if `left` has several keys and their matches are too large.
    pub(super) async fn look_up(
        &self,
        left: &Changes,
        trace: &Trace,
        host: &Host,
        meter: &Meter,
    ) -> Result<Option<Arc<HashTable>>> {
        let keys = Changes { weights: vec![1; left.len()].into(), ..left.project(&self.key) };
        let (keys, max_bytes) = (Sorted::new(&trace.layout().of_key(), &keys, 1), host.tuning.lookup_bytes());
        let located = trace.locate_within(&host.store, &keys, max_bytes).await?;
        let Some(located) = located.filter(|it| keys.len() == 1 || it.bytes() <= max_bytes) else { return Ok(None) };
        meter.make_room(host, located.bytes(), "the matches of one key of a broadcast join").await?;
        Ok(Some(Arc::new(HashTable::new(located.all(None).await?.changes, &trace.layout().key_columns()))))
    }

    /// Runs the `join` of so many `rows`. With ranges, it tests each against all rows of its key. What that takes beyond a search
    /// among them is [rent](crate::broadcast::Rent).
    pub(super) fn timed<T>(&self, host: &Host, rows: usize, join: impl FnOnce() -> T) -> T {
        let (Some(rent), Some(_)) = (&host.broadcasts.rent, self.ranges) else { return join() };
        let (began, joined) = ((host.processor_time)(), join());
        rent.add((host.processor_time)().saturating_sub(began + RANGE_SEARCH_PER_ROW.mul_f64(rows as f64)));
        joined
    }

    /// The join of `left` with `table`, which has all its matches. Columns that are not read later may be left out, and
    /// `test` evaluates the condition.
    pub(super) fn join(
        &self,
        mut left: Changes,
        table: &HashTable,
        is_read_later: &dyn Fn(usize) -> bool,
        test: impl FnOnce(&Scalar, &Changes) -> BooleanArray,
    ) -> Changes {
        let found = table.find(&left.project(&self.key));
        let mut is_matched = BooleanBuffer::collect_bool(found.len(), |row| found[row] != NO_MATCH);
        let tested = self.condition.as_ref().map_or(&[][..], |condition| condition.expr().columns());
        let is_read = |column| is_read_later(column) || tested.contains(&column);
        let pairs_of = |left: &Changes, left_rows: &UInt32Array, right_rows: &UInt32Array| {
            let of_left = gather(&left.columns, left_rows, 0, &is_read);
            [of_left, gather(&table.rows.columns, right_rows, self.width, &is_read)].concat()
        };

        // The usual case: a row has one match at most, and keeps its weight.
        if self.condition.is_none() && self.ranges.is_none() && (table.is_unique || self.kind == JoinKind::Mark) {
            if self.kind == JoinKind::Mark {
                left.columns.push(Arc::new(BooleanArray::from(is_matched)));
            } else if self.kind == JoinKind::Left || is_matched.count_set_bits() == left.len() {
                let nulls = Some(NullBuffer::new(is_matched)).filter(|nulls| nulls.null_count() > 0);
                let rows = found.into_iter().map(|row| if row == NO_MATCH { 0 } else { row }).collect();
                left.columns.extend(gather(&table.rows.columns, &UInt32Array::new(rows, nulls), self.width, &is_read));
            } else {
                let left_rows = UInt32Array::from(Vec::from_iter(is_matched.set_indices_u32()));
                let right_rows = Vec::from_iter(left_rows.values().iter().map(|&row| found[row as usize]));
                let weights = left.weights_at(&left_rows);
                left = Changes { columns: pairs_of(&left, &left_rows, &right_rows.into()), weights };
            }
            return left;
        }

        let (mut left_rows, mut right_rows) = match self.ranges {
            Some([ours, theirs]) => pairs(table, &found, overlap([ends(&left, ours), ends(&table.rows, theirs)])),
            None => pairs(table, &found, |_, _| true),
        };
        let weigh =
            |(&row, &other): (&u32, &u32)| left.weights[row as usize].wrapping_mul(table.rows.weights[other as usize]);
        let mut weights = Vec::from_iter(left_rows.iter().zip(&right_rows).map(weigh));
        if let Some(condition) = &self.condition {
            let columns = pairs_of(&left, &left_rows.clone().into(), &right_rows.clone().into());
            let holds = test(condition, &Changes { columns, weights: weights.clone().into() });
            let kept = || holds.values().set_indices();
            (left_rows, right_rows) = kept().map(|pair| (left_rows[pair], right_rows[pair])).unzip();
            weights = kept().map(|pair| weights[pair]).collect();
        }
        if self.kind != JoinKind::Inner {
            let mut marks = vec![false; left.len()];
            left_rows.iter().for_each(|&row| marks[row as usize] = true);
            is_matched = marks.into();
        }
        if self.kind == JoinKind::Mark {
            left.columns.push(Arc::new(BooleanArray::from(is_matched)));
            return left;
        }
        let padded = Vec::from_iter((!&is_matched).set_indices_u32().filter(|_| self.kind == JoinKind::Left));
        weights.extend(padded.iter().map(|&row| left.weights[row as usize]));
        let right_rows = right_rows.into_iter().map(Some).chain(padded.iter().map(|_| None)).collect();
        left_rows.extend(padded);
        Changes { columns: pairs_of(&left, &left_rows.into(), &right_rows), weights: weights.into() }
    }
}
