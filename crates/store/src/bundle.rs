//! Rows for many arrangements that have the same ordered columns, as they travel between workers.
//!
//! Views that group one table by one key differ only in which rows they take, and in their sums. So the keys are hashed, sorted
//! and sent once. Each arrangement then has just the numbers of its groups, with their weights and sums:
//!
//! ```text
//!   keys | for each arrangement: its id, a count, a length, the bits of its sums | numbers | weights | each sum
//! ```
//!
//! Among many workers an arrangement has a row or two for each owner, so the id, the count and the length are varints.
//!
//! The owner sorts all senders' keys once too. No arrangement's own rows are ever compared, on either side.
//!
//! Bundles are also stored, in the [records](crate::trace::record) of the WAL, so their encoding is a stored format.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowNativeTypeOp, AsArray, BinaryArray, Decimal128Array, Int64Array};
use arrow::buffer::{OffsetBuffer, ScalarBuffer};
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use bytes::Bytes;
use foldhash::HashMap;
use seamline_core::{Changes, Partition, terms};
use serde::{Deserialize, Serialize};

use crate::batch::consolidate::{add_terms, matters};
use crate::packed::narrow;
use crate::{ArrangementId, Block, Combiner, Layout, Loose, Sorted, Tally, order};

/// Fewer keys than this are sent [loose](Loose), and are sorted without being hashed first.
const FEW_KEYS: usize = 64;

/// Stands for a column of counts that equals the weights. No [`narrow`] integers begin with it.
const ALIAS: u8 = 0;

/// About how many times as large an arrangement's weights and sums are once they are unpacked.
const UNPACKED_FACTOR: usize = 4;

/// The distinct values of some rows' ordered columns, and which of them each row has.
pub struct Grouping {
    /// Their weights are 1.
    keys: Sorted,
    /// For each row, an index into `keys`.
    numbers: Vec<u32>,
    /// Scratch space: for each key, its place among those of the rows in hand.
    places: Vec<u32>,
}

/// Some of a [`Grouping`]'s keys, in order, each with its weight and sums.
struct Totals {
    numbers: Vec<u32>,
    /// Its columns are the sums.
    totals: Changes,
}

impl Grouping {
    /// Groups `rows`, which have a `layout` without sums.
    pub fn new(layout: &Arc<Layout>, rows: &Changes, partition_count: usize) -> Self {
        let sort = |rows: &Changes| Self::in_partitions(layout, &layout.partitions(rows, partition_count), rows);
        let Some(mut combiner) = Combiner::new(layout).filter(|_| rows.len() >= FEW_KEYS) else { return sort(rows) };
        let (mut numbers, firsts) = combiner.number(rows);
        let distinct = sort(&rows.take(&firsts.into()));
        numbers.iter_mut().for_each(|number| *number = distinct.numbers[*number as usize]);
        Self { numbers, ..distinct }
    }

    fn in_partitions(layout: &Layout, partitions: &[Partition], rows: &Changes) -> Self {
        let sorting = order::sort(partitions, &rows.columns, layout.key(), layout.rest());
        let firsts = Vec::from_iter(sorting.groups().map(|same| same[0]));
        let (count, partitions) = (firsts.len(), firsts.iter().map(|&row| partitions[row as usize]).collect());
        let keys = Changes { weights: vec![1; count].into(), ..rows.take(&firsts.into()) };
        Self { keys: Sorted::trusted(partitions, keys), numbers: sorting.numbers(), places: vec![0; count] }
    }

    /// Adds up some of its `rows`. `weights` has a value for every row; each of `sums` has that too, or one for each of `rows`.
    fn add_up(&mut self, rows: &[u32], weights: &ScalarBuffer<i64>, sums: &[ArrayRef]) -> Totals {
        let (numbers, groups) = self.regroup(rows);
        let rows_of = |len: usize| (len != rows.len()).then_some(rows);
        let added = ScalarBuffer::from(add(weights, rows_of(weights.len()), &groups, numbers.len()));
        let sum = |column: &ArrayRef| add_column(column, rows_of(column.len()), &groups, [weights, &added]);
        Totals { numbers, totals: Changes { columns: sums.iter().map(sum).collect(), weights: added.clone() } }
    }

    /// The keys that some `rows` have, and for each of those rows the place of its key among them.
    fn regroup(&mut self, rows: &[u32]) -> (Vec<u32>, Vec<u32>) {
        let mut groups = Vec::from_iter(rows.iter().map(|&row| self.numbers[row as usize]));
        let mut is_used = vec![0u64; self.keys.len().div_ceil(64)];
        groups.iter().for_each(|&number| is_used[number as usize / 64] |= 1 << (number % 64));
        let mut numbers = Vec::with_capacity(rows.len().min(self.keys.len()));
        for (first, mut word) in (0..).step_by(64).zip(is_used) {
            while word != 0 {
                let number: u32 = first + word.trailing_zeros();
                self.places[number as usize] = numbers.len() as u32;
                numbers.push(number);
                word &= word - 1;
            }
        }
        groups.iter_mut().for_each(|group| *group = self.places[*group as usize]);
        (numbers, groups)
    }
}

/// The total of each of `count` groups, over the `values` at `rows` or else over all.
fn add<T: ArrowNativeTypeOp>(values: &[T], rows: Option<&[u32]>, groups: &[u32], count: usize) -> Vec<T> {
    let mut totals = vec![T::ZERO; count];
    let mut add = |group: u32, value: T| totals[group as usize] = totals[group as usize].add_wrapping(value);
    match rows {
        Some(rows) => groups.iter().zip(rows).for_each(|(&group, &row)| add(group, values[row as usize])),
        None => groups.iter().zip(values).for_each(|(&group, &value)| add(group, value)),
    }
    totals
}

/// The same for a column of sums. A count of a column without NULLs is the `weights`, which have been `added` already.
fn add_column(
    column: &ArrayRef,
    rows: Option<&[u32]>,
    groups: &[u32],
    [weights, added]: [&ScalarBuffer<i64>; 2],
) -> ArrayRef {
    match column.data_type() {
        _ if is_alias(column, weights) => Arc::new(Int64Array::new(added.clone(), None)),
        DataType::Int64 => {
            Arc::new(Int64Array::from(add(column.as_primitive::<Int64Type>().values(), rows, groups, added.len())))
        }
        DataType::Binary => add_terms(groups, added.len(), |at| {
            terms::decode(column.as_binary::<i32>().value(rows.map_or(at, |rows| rows[at] as usize)))
        }),
        decimal => {
            let sums = add(column.as_primitive::<Decimal128Type>().values(), rows, groups, added.len());
            Arc::new(Decimal128Array::from(sums).with_data_type(decimal.clone()))
        }
    }
}

fn is_alias(column: &ArrayRef, weights: &ScalarBuffer<i64>) -> bool {
    column.as_primitive_opt::<Int64Type>().is_some_and(|counts| counts.values().ptr_eq(weights))
}

/// Makes the [`Bundle`]s of one [`Grouping`]: one for each stretch of its keys that has one owner.
pub struct Bundler<T> {
    grouping: Grouping,
    stretches: Vec<(T, Range<usize>, Vec<u8>)>,
    /// The size of the average key, once it is unpacked.
    key_bytes: usize,
    /// Scratch space, for one arrangement's rows in one stretch.
    body: Vec<u8>,
}

/// What comes before an arrangement's rows in a bundle.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Header {
    id: ArrangementId,
    count: usize,
    /// Their length in bytes.
    len: usize,
    /// None of their decimal sums takes more bits than this, without its sign.
    sum_bits: u8,
}

impl Header {
    /// Appends itself, and the `body` that it describes.
    fn put(self, out: &mut Vec<u8>, body: &[u8]) {
        *out = postcard::to_extend(&self, std::mem::take(out)).expect("writing to memory");
        out.extend_from_slice(body);
    }
}

impl<T: PartialEq> Bundler<T> {
    /// One with no arrangement's rows yet.
    pub fn new(grouping: Grouping, owner: impl Fn(Partition) -> T) -> Self {
        let stretches = grouping.keys.stretches(owner).into_iter().map(|(owner, keys)| (owner, keys, Vec::new()));
        let key_bytes = grouping.keys.bytes() / grouping.keys.len().max(1);
        Self { stretches: stretches.collect(), grouping, key_bytes, body: Vec::new() }
    }

    /// Adds some of the grouped `rows`, which rise, to an arrangement. `weights` has a value for every grouped row; each of `sums`
    /// has that too, or one for each of `rows`. Returns about how many bytes that comes to, once it is unpacked.
    pub fn add(&mut self, id: ArrangementId, rows: &[u32], weights: &ScalarBuffer<i64>, sums: &[ArrayRef]) -> usize {
        let (Totals { numbers, totals }, mut end) = (self.grouping.add_up(rows, weights, sums), 0);
        let decimals = totals.columns.iter().filter_map(|column| column.as_primitive_opt::<Decimal128Type>());
        let magnitudes = decimals.flat_map(|column| column.values()).fold(0, |all, sum| all | sum.unsigned_abs());
        let (body, sum_bits) = (&mut self.body, (u128::BITS - magnitudes.leading_zeros()) as u8);
        for (_, keys, out) in &mut self.stretches {
            let start = end;
            end = order::gallop(start..numbers.len(), |at| (numbers[at] as usize) < keys.end);
            if start < end {
                body.clear();
                narrow::put(body, &numbers[start..end]);
                put_totals(body, &totals, start..end);
                Header { id, count: end - start, len: body.len(), sum_bits }.put(out, body);
            }
        }
        numbers.len() * (self.key_bytes + sums.len() * size_of::<i128>())
    }

    /// Each bundle with its owner. All bundles with one `name` must have the same layout of keys.
    pub fn finish(self, name: ArrangementId) -> Vec<(T, Bundle)> {
        let mut stretches = self.stretches;
        stretches.retain(|(.., rows)| !rows.is_empty());
        let few = stretches.iter().map(|(_, keys, _)| keys.clone()).filter(|keys| keys.len() < FEW_KEYS);
        let mut loose = Loose::split(&self.grouping.keys, few).into_iter();
        let bundle = |(owner, keys, rows): (T, Range<usize>, Vec<u8>)| {
            let first_number = keys.start as u32;
            let keys = match keys.len() {
                count @ ..FEW_KEYS => Keys::Loose(loose.next().expect("one for each"), count),
                _ => Keys::Block(Block::pack(&self.grouping.keys.slice(keys))),
            };
            (owner, Bundle { name, keys, first_number, rows: rows.into() })
        };
        stretches.into_iter().map(bundle).collect()
    }
}

fn put_totals(out: &mut Vec<u8>, totals: &Changes, rows: Range<usize>) {
    narrow::put(out, &totals.weights[rows.clone()]);
    for column in &totals.columns {
        match column.data_type() {
            _ if is_alias(column, &totals.weights) => out.push(ALIAS),
            DataType::Int64 => narrow::put(out, &column.as_primitive::<Int64Type>().values()[rows.clone()]),
            DataType::Binary => rows.clone().map(|row| column.as_binary::<i32>().value(row)).for_each(|terms| {
                out.extend((terms.len() as u32).to_le_bytes());
                out.extend_from_slice(terms);
            }),
            _ => narrow::put(out, &column.as_primitive::<Decimal128Type>().values()[rows.clone()]),
        }
    }
}

/// Rows for one worker's partitions of many arrangements.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bundle {
    /// An arrangement whose ordered columns its keys are. It needn't have rows for that one.
    pub name: ArrangementId,
    keys: Keys,
    /// The number that the first of those goes by.
    first_number: u32,
    rows: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Keys {
    Block(Block),
    /// With their count.
    Loose(Loose, usize),
}

/// One arrangement's rows in one bundle.
struct Section<'a> {
    /// What turns its numbers into indexes among the keys of all bundles, by a wrapping addition.
    offset: u32,
    count: usize,
    bytes: &'a [u8],
}

impl Keys {
    fn count(&self) -> usize {
        match self {
            Self::Block(block) => block.rows(),
            Self::Loose(_, count) => *count,
        }
    }

    fn bytes(&self) -> usize {
        match self {
            Self::Block(block) => block.unpacked_bytes(),
            Self::Loose(loose, _) => loose.bytes(),
        }
    }
}

impl Bundle {
    /// About what it takes once its keys are unpacked.
    pub fn bytes(&self) -> usize {
        self.rows.len() + self.keys.bytes()
    }

    /// The same for some together.
    pub fn bytes_of(bundles: &[Self]) -> usize {
        bundles.iter().map(Self::bytes).sum()
    }

    /// The arrangements that it has rows for.
    pub(crate) fn ids(&self) -> impl Iterator<Item = ArrangementId> {
        self.sections().map(|(header, _)| header.id)
    }

    fn sections(&self) -> impl Iterator<Item = (Header, &[u8])> {
        let mut rest = &self.rows[..];
        std::iter::from_fn(move || {
            let header: Header;
            (header, rest) =
                postcard::take_from_bytes(Some(rest).filter(|it| !it.is_empty())?).expect("a whole bundle");
            Some((header, take(&mut rest, header.len)))
        })
    }

    /// About what each arrangement's rows in some `bundles` come to. Nothing is unpacked.
    pub fn tally(bundles: &[Self]) -> BTreeMap<ArrangementId, Tally> {
        let mut tallies = HashMap::<_, Tally>::default();
        for bundle in bundles {
            let key_bytes = bundle.keys.bytes().div_ceil(bundle.keys.count().max(1));
            for (Header { id, count, len, sum_bits }, _) in bundle.sections() {
                let max_sum = 1u64.checked_shl(sum_bits.into()).map_or(u64::MAX, |bound| bound - 1);
                let (sum, unpacked_bytes) = (tallies.entry(id).or_default(), count * key_bytes + UNPACKED_FACTOR * len);
                *sum = *sum + Tally { rows: count as u64, unpacked_bytes: unpacked_bytes as u64, max_sum };
            }
        }
        tallies.into_iter().collect()
    }

    /// Two bundles with its keys, each unless it has no rows. The first has the rows for which `redirect` names an arrangement,
    /// for that one. The second has the others.
    pub fn split(&self, redirect: impl Fn(ArrangementId) -> Option<ArrangementId>) -> [Option<Self>; 2] {
        if self.ids().all(|id| redirect(id).is_none()) {
            return [None, Some(self.clone())];
        } else if self.ids().all(|id| redirect(id) == Some(id)) {
            return [Some(self.clone()), None];
        }
        let (mut taken, mut left) = (Vec::with_capacity(self.rows.len() / 8 * 9), Vec::new());
        for (header, body) in self.sections() {
            match redirect(header.id) {
                Some(id) => Header { id, ..header }.put(&mut taken, body),
                None => header.put(&mut left, body),
            }
        }
        [taken, left].map(|rows| (!rows.is_empty()).then(|| Self { rows: rows.into(), ..self.clone() }))
    }

    /// The sum of each arrangement's rows in some `bundles`, whose keys have one layout.
    pub fn merge<'a>(
        bundles: &[Self],
        layout_of: impl Fn(ArrangementId) -> &'a Layout,
    ) -> impl Iterator<Item = (ArrangementId, Sorted)> {
        let layout = layout_of(bundles[0].ids().next().expect("a bundle has rows")).without_sums();
        let mut sections = HashMap::<_, Vec<_>>::default();
        let (partitions, keys) =
            Self::gather(bundles.iter(), &layout, |id, section| sections.entry(id).or_default().push(section));
        let mut grouping = Grouping::in_partitions(&layout, &partitions, &keys);
        let mut sections = Vec::from_iter(sections);
        sections.sort_unstable_by_key(|(id, _)| *id);
        sections.into_iter().map(move |(id, sections)| (id, grouping.merge(layout_of(id), sections)))
    }

    /// The sum of one arrangement's rows in some `bundles`, whose keys have its layout. Only the keys of those rows are sorted.
    pub(crate) fn extract<'a>(bundles: impl Iterator<Item = &'a Self>, id: ArrangementId, layout: &Layout) -> Sorted {
        let mut sections = Vec::new();
        let (partitions, keys) =
            Self::gather(bundles, &layout.without_sums(), |of, section| sections.extend((of == id).then_some(section)));
        let (rows, totals) = read(layout, sections);
        let partitions = Vec::from_iter(rows.iter().map(|&row| partitions[row as usize]));
        let columns = keys.take(&rows.into()).columns.into_iter().chain(totals.columns).collect();
        Sorted::in_partitions(layout, &partitions, &Changes { columns, weights: totals.weights })
    }

    /// The keys of some `bundles` one after another, with their partitions. It calls `visit` with each of their sections.
    fn gather<'a>(
        bundles: impl Iterator<Item = &'a Self>,
        layout: &Layout,
        mut visit: impl FnMut(ArrangementId, Section<'a>),
    ) -> (Vec<Partition>, Changes) {
        let mut bundles = Vec::from_iter(bundles);
        bundles.sort_by_key(|bundle| matches!(bundle.keys, Keys::Block(_)));
        let (mut loose, mut unpacked, mut key_count) = (Vec::new(), Vec::new(), 0);
        for bundle in bundles {
            let offset = (key_count as u32).wrapping_sub(bundle.first_number);
            bundle.sections().for_each(|(it, bytes)| visit(it.id, Section { offset, count: it.count, bytes }));
            key_count += bundle.keys.count();
            match &bundle.keys {
                Keys::Loose(keys, _) => loose.push(keys.clone()),
                Keys::Block(keys) => unpacked.push(Block::merge(layout, std::slice::from_ref(keys))),
            }
        }
        let (mut partitions, keys) = Loose::concat(layout, &loose);
        unpacked.iter().for_each(|keys| partitions.extend(keys.partitions()));
        (partitions, Changes::concat([&keys].into_iter().chain(unpacked.iter().map(Sorted::changes))))
    }
}

/// The rows of one arrangement's `sections`: for each the index of its key, and then their weights and sums.
fn read(layout: &Layout, mut sections: Vec<Section>) -> (Vec<u32>, Changes) {
    let mut rows = Vec::with_capacity(sections.iter().map(|it| it.count).sum());
    let mut weights = Vec::with_capacity(rows.capacity());
    for Section { offset, count, bytes } in &mut sections {
        narrow::take(bytes, *count, &mut rows, |number| (number as u32).wrapping_add(*offset));
        narrow::take(bytes, *count, &mut weights, |weight| weight as i64);
    }
    let (weights, types) = (ScalarBuffer::from(weights), &layout.types()[layout.first_sum()..]);
    let columns = types.iter().map(|data_type| take_sums(&mut sections, data_type, &weights)).collect();
    (rows, Changes { columns, weights })
}

impl Grouping {
    /// The sum of one arrangement's `sections`, whose keys it has grouped.
    fn merge(&mut self, layout: &Layout, sections: Vec<Section>) -> Sorted {
        let (rows, Changes { columns: sums, weights }) = read(layout, sections);
        let Totals { mut numbers, mut totals } = self.add_up(&rows, &weights, &sums);
        if totals.weights.contains(&0) {
            let matters = matters(&totals.columns, &totals.weights);
            (numbers, totals) =
                (matters.values().set_indices().map(|at| numbers[at]).collect(), totals.filter(&matters));
        }
        let partitions = numbers.iter().map(|&number| self.keys.partitions()[number as usize]).collect();
        let numbers = numbers.into();
        let keys = self.keys.changes().columns.iter().map(|column| seamline_core::take::take(column, &numbers));
        Sorted::trusted(partitions, Changes { columns: keys.chain(totals.columns).collect(), weights: totals.weights })
    }
}

fn take<'a>(bytes: &mut &'a [u8], len: usize) -> &'a [u8] {
    bytes.split_off(..len).expect("a whole bundle")
}

fn take_u32(bytes: &mut &[u8]) -> u32 {
    u32::from_le_bytes(take(bytes, size_of::<u32>()).try_into().expect("four bytes"))
}

/// The next column of all `sections`, which is one of sums.
fn take_sums(sections: &mut [Section], data_type: &DataType, weights: &ScalarBuffer<i64>) -> ArrayRef {
    match data_type {
        DataType::Int64 if sections.iter().all(|section| section.bytes[0] == ALIAS) => {
            sections.iter_mut().for_each(|section| _ = take(&mut section.bytes, 1));
            Arc::new(Int64Array::new(weights.clone(), None))
        }
        DataType::Int64 => {
            let mut counts = Vec::with_capacity(weights.len());
            for Section { count, bytes, .. } in sections {
                match bytes.strip_prefix(&[ALIAS]) {
                    Some(rest) => {
                        *bytes = rest;
                        counts.extend(&weights[counts.len()..][..*count]);
                    }
                    None => narrow::take(bytes, *count, &mut counts, |count| count as i64),
                }
            }
            Arc::new(Int64Array::from(counts))
        }
        DataType::Binary => {
            let (mut lengths, mut values) = (Vec::new(), Vec::new());
            for Section { count, bytes, .. } in sections {
                for _ in 0..*count {
                    let len = take_u32(bytes) as usize;
                    lengths.push(len);
                    values.extend_from_slice(take(bytes, len));
                }
            }
            Arc::new(BinaryArray::new(OffsetBuffer::from_lengths(lengths), values.into(), None))
        }
        decimal => {
            let mut sums = Vec::with_capacity(weights.len());
            sections.iter_mut().for_each(|it| narrow::take(&mut it.bytes, it.count, &mut sums, |sum| sum));
            Arc::new(Decimal128Array::from(sums).with_data_type(decimal.clone()))
        }
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::RelationId;

    use super::*;

    #[test]
    fn a_view_with_one_row_for_an_owner_costs_it_about_a_dozen_bytes() {
        let (views, owners) = (500, 120);
        let layout = Arc::new(Layout::new(vec![DataType::Int64], &[0], &[]));
        let keys = Arc::new(Int64Array::from_iter_values(0..100));
        let rows = Changes { columns: vec![keys], weights: vec![1; 100].into() };
        let mut bundler = Bundler::new(Grouping::new(&layout, &rows, owners), |partition| partition);
        let id = |view| ArrangementId { relation: RelationId(view), index: 2 };
        (0..views).for_each(|view| _ = bundler.add(id(view), &[view % 100], &rows.weights, &[]));
        let bundles = Vec::from_iter(bundler.finish(id(0)).into_iter().map(|(_, bundle)| bundle));
        let bytes = postcard::to_stdvec(&bundles).unwrap().len();
        assert!(bytes < 12 * views as usize, "{bytes} bytes");

        let merged = Vec::from_iter(Bundle::merge(&bundles, |_| &layout));
        let key_of = |view: u32| Sorted::new(&layout, &rows.take(&vec![view % 100].into()), owners);
        assert_eq!(merged, Vec::from_iter((0..views).map(|view| (id(view), key_of(view)))));
    }
}
