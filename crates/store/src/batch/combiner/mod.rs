//! Partial aggregation by hashing, ahead of the sort. It pays where many rows fall into few groups.
//!
//! Each row's group key is reduced to a few integers ([`strings`] numbers the strings), which [`groups`] maps to a group
//! number. A group's weight and sums lie together, so that a row touches one cache line of them.

mod groups;
mod keys;
mod strings;
mod term_totals;

use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowNativeTypeOp, AsArray, Decimal128Array, Int64Array};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use seamline_core::{Changes, dictionary};

pub(crate) use self::keys::KeyNumbers;
use self::term_totals::TermTotals;
use crate::Layout;
use crate::packed::prefetch;

/// The most rows that are added at a time.
const CHUNK_ROWS: usize = 2048;
/// About the bytes of their groups' totals, which thus stay in the CPU's first cache from one column to the next.
const CHUNK_BYTES: usize = 16 << 10;
/// Totals of more bytes than this are unlikely to be in the CPU's second cache.
const CACHED_BYTES: usize = 256 << 10;
/// About what the tables take for each group, in bytes, beside its key and its sums.
const GROUP_BYTES: usize = 32;
/// Up to so many groups, each is added up in several lanes at once.
const FEW_GROUPS: usize = 16;
const LANES: usize = 4;

/// The sum of some changes so far, in no order.
pub struct Combiner {
    layout: Arc<Layout>,
    groups: KeyNumbers,
    /// The ordered columns of each group's first row, and their size in bytes.
    keys: Vec<Changes>,
    key_bytes: usize,
    /// For each group, `stride` words: its weight, and then its counts and decimal sums.
    totals: Vec<u64>,
    stride: usize,
    sums: Vec<Sum>,
}

/// Where one of a group's sums is kept.
enum Sum {
    /// At this word, less the group's weight. A count of a column without NULLs thus costs nothing.
    Count(usize),
    /// At this word and the next, the low half first.
    Decimal(usize),
    Terms(TermTotals),
}

impl Combiner {
    /// One for rows of `layout`, if they are groups.
    pub fn new(layout: &Arc<Layout>) -> Option<Self> {
        let mut stride = 1;
        let mut reserve = |words: usize| {
            stride += words;
            stride - words
        };
        let sum_of = |data_type: &DataType| match data_type {
            DataType::Int64 => Sum::Count(reserve(1)),
            DataType::Binary => Sum::Terms(TermTotals::default()),
            _ => Sum::Decimal(reserve(2)),
        };
        let sums = Vec::from_iter(layout.types()[layout.first_sum()..].iter().map(sum_of));
        (layout.rest().is_empty() || !sums.is_empty()).then(|| Self {
            layout: layout.clone(),
            groups: KeyNumbers::new(layout, layout.order()),
            keys: Vec::new(),
            key_bytes: 0,
            totals: Vec::new(),
            stride,
            sums,
        })
    }

    /// How many groups it holds.
    pub fn rows(&self) -> usize {
        self.groups.len()
    }

    /// About how many bytes it holds.
    pub fn bytes(&self) -> usize {
        let terms = |sum: &Sum| if let Sum::Terms(totals) = sum { totals.bytes() } else { 0 };
        self.key_bytes
            + size_of_val(&*self.totals)
            + self.rows() * GROUP_BYTES
            + self.sums.iter().map(terms).sum::<usize>()
    }

    /// Adds some changes, whose strings and sums of terms may be [dictionary-encoded](seamline_core::dictionary).
    pub fn add(&mut self, changes: &Changes) {
        let (groups, firsts) = self.number(changes);
        let (ordered, sums) = changes.columns.split_at(self.layout.first_sum());
        let sums = Vec::from_iter(sums.iter().map(dictionary::decode));
        if !firsts.is_empty() {
            let keys = Changes { columns: ordered.to_vec(), weights: changes.weights.clone() };
            let keys = keys.take(&firsts.into()).decoded();
            self.key_bytes += keys.bytes();
            self.keys.push(keys);
            self.totals.resize(self.groups.len() * self.stride, 0);
        }
        if self.groups.len() <= FEW_GROUPS && groups.len() >= 4 * LANES * FEW_GROUPS {
            return self.add_to_few(&groups, &changes.weights, &sums);
        }
        let (totals, stride) = (&mut self.totals[..], self.stride);
        let chunk_rows = (CHUNK_BYTES / (stride * size_of::<u64>())).clamp(CHUNK_ROWS / 16, CHUNK_ROWS);
        // The first loop below would fetch only the first cache line of each group's totals.
        let is_beyond_cache = size_of_val(totals) > CACHED_BYTES && stride > 1;
        for (start, groups) in (0..).step_by(chunk_rows).zip(groups.chunks(chunk_rows)) {
            let (places, weights) = (|| groups.iter().map(|&group| group as usize * stride), &changes.weights[start..]);
            if is_beyond_cache {
                places().for_each(|place| prefetch(&totals[place..place + stride]));
            }
            for (place, &weight) in places().zip(weights) {
                totals[place] = totals[place].wrapping_add_signed(weight);
            }
            for (sum, column) in self.sums.iter_mut().zip(&sums) {
                match sum {
                    Sum::Count(word) => {
                        let counts = column.as_primitive::<Int64Type>().values();
                        if counts.ptr_eq(&changes.weights) {
                            continue;
                        }
                        for ((place, count), &weight) in places().zip(&counts[start..]).zip(weights) {
                            let total = &mut totals[place + *word];
                            *total = total.wrapping_add_signed(count.wrapping_sub(weight));
                        }
                    }
                    &mut Sum::Decimal(word) => {
                        for (place, &value) in places().zip(&column.as_primitive::<Decimal128Type>().values()[start..])
                        {
                            add_decimal(&mut totals[place + word..], value);
                        }
                    }
                    Sum::Terms(totals) => totals.add(groups, &column.as_binary().slice(start, groups.len())),
                }
            }
        }
    }

    /// Adds to [`FEW_GROUPS`] at most, where a row would mostly have to wait for the one before it to store their total.
    fn add_to_few(&mut self, groups: &[u32], weights: &ScalarBuffer<i64>, sums: &[ArrayRef]) {
        let of_weights = sum_by_group(groups, weights, self.groups.len());
        for (totals, weight) in self.totals.chunks_exact_mut(self.stride).zip(of_weights) {
            totals[0] = totals[0].wrapping_add_signed(weight);
        }
        for (sum, column) in self.sums.iter_mut().zip(sums) {
            let totals = self.totals.chunks_exact_mut(self.stride);
            match sum {
                Sum::Count(_) if column.as_primitive::<Int64Type>().values().ptr_eq(weights) => {}
                &mut Sum::Count(word) => {
                    let counts = sum_by_group(groups, column.as_primitive::<Int64Type>().values(), totals.len());
                    for ((totals, count), weight) in totals.zip(counts).zip(of_weights) {
                        totals[word] = totals[word].wrapping_add_signed(count.wrapping_sub(weight));
                    }
                }
                &mut Sum::Decimal(word) => {
                    let sums = sum_by_group(groups, column.as_primitive::<Decimal128Type>().values(), totals.len());
                    totals.zip(sums).for_each(|(totals, sum)| add_decimal(&mut totals[word..], sum));
                }
                Sum::Terms(totals) => {
                    for (start, groups) in (0..).step_by(CHUNK_ROWS).zip(groups.chunks(CHUNK_ROWS)) {
                        totals.add(groups, &column.as_binary().slice(start, groups.len()));
                    }
                }
            }
        }
    }

    /// The group of each row, and the rows that start a new group.
    pub(crate) fn number(&mut self, changes: &Changes) -> (Vec<u32>, Vec<u32>) {
        let mut firsts = Vec::new();
        (self.groups.of(changes, &mut firsts), firsts)
    }

    /// The sum of all that was added.
    pub fn finish(self) -> Changes {
        if self.keys.is_empty() {
            return self.layout.nothing();
        }
        let (mut columns, totals) = (Changes::concat(&self.keys).columns, || self.totals.chunks_exact(self.stride));
        for (sum, data_type) in self.sums.into_iter().zip(&self.layout.types()[columns.len()..]) {
            columns.push(match sum {
                Sum::Count(word) => {
                    Arc::new(Int64Array::from_iter_values(totals().map(|it| it[0].wrapping_add(it[word]) as i64)))
                }
                Sum::Decimal(word) => {
                    let sums = Decimal128Array::from_iter_values(totals().map(|it| join([it[word], it[word + 1]])));
                    Arc::new(sums.with_data_type(data_type.clone())) as ArrayRef
                }
                Sum::Terms(totals) => totals.finish(self.groups.len()),
            });
        }
        Changes { columns, weights: totals().map(|it| it[0] as i64).collect() }
    }
}

/// The sum of the `values` of each of `count` groups. Neighbouring rows add to different totals, which are added up last.
fn sum_by_group<T: ArrowNativeTypeOp>(groups: &[u32], values: &[T], count: usize) -> [T; FEW_GROUPS] {
    let mut lanes = [[T::ZERO; FEW_GROUPS]; LANES];
    if count == 1 {
        lanes[0][0] = values.iter().fold(T::ZERO, |sum, &value| sum.add_wrapping(value));
        return lanes[0];
    }
    let mut add = |groups: &[u32], values: &[T]| {
        for ((totals, &group), &value) in lanes.iter_mut().zip(groups).zip(values) {
            let total = &mut totals[group as usize % FEW_GROUPS];
            *total = total.add_wrapping(value);
        }
    };
    let ((groups, last_groups), (values, last_values)) = (groups.as_chunks::<LANES>(), values.as_chunks::<LANES>());
    groups.iter().zip(values).for_each(|(groups, values)| add(groups, values));
    add(last_groups, last_values);
    std::array::from_fn(|group| lanes.iter().fold(T::ZERO, |sum, totals| sum.add_wrapping(totals[group])))
}

/// Adds to the decimal in the first two of `words`.
#[inline]
fn add_decimal(words: &mut [u64], value: i128) {
    let halves = words.first_chunk_mut().expect("two words");
    let total = join(*halves).wrapping_add(value);
    *halves = [total as u64, (total >> 64) as u64];
}

#[inline]
fn join([low, high]: [u64; 2]) -> i128 {
    i128::from(high) << 64 | i128::from(low)
}
