//! Searching blocks for many sorted keys.
//!
//! Where they are dense among its rows, the two are walked side by side. Sparse keys would cost a chain of cache misses
//! and wrong guesses each, so their binary searches run in step, many at a time and without a branch.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::cmp::Ordering;
use std::hint::{black_box, select_unpredictable};
use std::ops::Range;

use seamline_core::Partition;
use seamline_core::plan::SortKey;

use super::intersect::{merge, merge_strings, pair};
use crate::order::{Column, Columns, Values, compare_strings, gallop};
use crate::packed::Strings;
use crate::{Block, Layout, Sorted};

/// The index of a key, and the rows that it has or may yet have.
type Candidates = (u32, Range<u32>);

/// Some keys, and some rows of a block that include all of theirs. Neither is empty.
#[derive(Clone)]
pub(crate) struct Stretch {
    pub keys: Range<usize>,
    pub rows: Range<usize>,
}

/// About as many loads as a processor can wait for at once.
const IN_STEP: usize = 16;
/// So few keys are searched for sooner than a cache miss could show that they lie above a stretch.
const FEW_KEYS: usize = 3;

/// Keys and rows are merged if neither are more than this many times the others. Beyond that, galloping is quicker.
const MAX_MERGED_RATIO: usize = 4;

/// The keys that are looked for.
pub(crate) struct Probes<'a> {
    by_partition: Vec<(Partition, Range<usize>)>,
    columns: Columns<'a>,
    /// The values of each column that is of plain integers. That of a NULL means nothing.
    integers: Vec<Option<Cow<'a, [i64]>>>,
}

impl<'a> Probes<'a> {
    pub fn new(keys: &'a Sorted) -> Self {
        let arrays = &keys.changes().columns;
        let columns = Columns::new(arrays, &Vec::from_iter((0..arrays.len()).map(SortKey::ascending)));
        let integers =
            columns.0.iter().map(|it| it.width.filter(|&width| width <= 8).map(|_| it.low_halves(keys.len())));
        Self { by_partition: keys.by_partition().collect(), integers: integers.collect(), columns }
    }

    /// Where in a block the `wanted` keys may be: a stretch for each partition that both have.
    pub fn stretches(&self, block: &Block, wanted: Range<usize>, is_gone: impl Fn(Partition) -> bool) -> Vec<Stretch> {
        let theirs = &self.by_partition[self.by_partition.partition_point(|(_, keys)| keys.end <= wanted.start)..];
        let mut partitions = block.partitions_from(theirs.first().map_or(0, |(first, _)| *first)).peekable();
        let stretch = |(partition, keys): &(Partition, Range<usize>)| {
            while partitions.next_if(|(other, _)| other < partition).is_some() {}
            let (_, rows) = partitions.next_if(|(other, _)| other == partition && !is_gone(*other))?;
            Some(Stretch { keys: keys.start.max(wanted.start)..keys.end.min(wanted.end), rows })
        };
        theirs.iter().take_while(|(_, keys)| keys.start < wanted.end).filter_map(stretch).collect()
    }

    /// The rows of each key that has any, in order. So must the stretches be.
    pub fn search(&self, layout: &Layout, block: &Block, stretches: Vec<Stretch>) -> Vec<Candidates> {
        self.search_all(layout, &[(block.clone(), stretches)]).remove(0)
    }

    /// The same for each of several blocks. Their sparse keys are searched for in step, as a block often has just one.
    pub fn search_all<'b>(&self, layout: &Layout, blocks: &'b [(Block, Vec<Stretch>)]) -> Vec<Vec<Candidates>> {
        // Each of the `sparse` candidates names its block and its key by an index into `pairs`.
        let (mut found, mut sparse, mut pairs) = (vec![Vec::new(); blocks.len()], Vec::new(), Vec::new());
        for (at, (block, stretches)) in blocks.iter().enumerate() {
            let ours = LazyCell::new(|| block.columns(layout.key()));
            for Stretch { mut keys, rows } in stretches.iter().cloned() {
                // Where keys grow with time, most that are written lie above all but the latest runs.
                if keys.len() > FEW_KEYS && ours.compare(rows.end - 1, &self.columns, keys.end - 1).is_lt() {
                    keys.end = gallop(keys.clone(), |key| ours.compare(rows.end - 1, &self.columns, key).is_ge());
                }
                if keys.len() >= 4 * IN_STEP && rows.len() <= keys.len() * 16 {
                    self.walk(&ours, keys, rows, &mut found[at]);
                } else {
                    let rows = rows.start as u32..rows.end as u32;
                    sparse.extend((pairs.len()..).take(keys.len()).map(|pair| (pair as u32, rows.clone())));
                    pairs.extend(keys.map(|key| (at as u32, key as u32)));
                }
            }
        }
        for (index, (&by, theirs)) in layout.key().iter().zip(&self.columns.0).enumerate() {
            let ours = Vec::from_iter(blocks.iter().map(|(block, _)| block.column(by)));
            let is_unique = index + 1 == layout.order().len();
            let pair = |pair: usize| (pairs[pair].0 as usize, pairs[pair].1 as usize);
            let compare = |row, (block, key): (usize, usize)| ours[block].compare(row, theirs, key);
            // NULLs sort to one end of a candidate's rows. The few that meet one are searched apart, so that the rest need no test.
            let meets_null = |(at, rows): &mut Candidates| {
                let (block, key) = pair(*at as usize);
                theirs.is_null(key) || [rows.start, rows.end - 1].iter().any(|&row| ours[block].is_null(row as usize))
            };
            let mut nullable = Vec::new();
            if ours.iter().chain([theirs]).any(|column| column.nulls.is_some()) {
                nullable.extend(sparse.extract_if(.., meets_null));
                narrow(&mut nullable, is_unique, pair, compare);
            }
            let integers = |it: &Column<'b>| if let Values::Packed(values) = it.values { Some(values) } else { None };
            let strings =
                |it: &Column<'b>| if let Values::PackedStrings(values) = it.values { Some(values) } else { None };
            match (ours.iter().map(integers).collect::<Option<Vec<_>>>(), &self.integers[index]) {
                (Some(ours), Some(theirs)) => {
                    let value_of = |at| (pair(at).0, theirs[pair(at).1]);
                    narrow(&mut sparse, is_unique, value_of, |row, (block, key)| ours[block].get(row).cmp(&key))
                }
                _ if let Some(ours) = ours.iter().map(strings).collect::<Option<Vec<_>>>() => {
                    let value_of = |at| (&ours[pair(at).0], theirs.values.bytes(pair(at).1));
                    narrow_by_strings(&mut sparse, value_of)
                }
                _ => narrow(&mut sparse, is_unique, pair, compare),
            }
            if !nullable.is_empty() {
                sparse.append(&mut nullable);
                sparse.sort_by_key(|(at, _)| *at);
            }
        }
        for of_block in sparse.chunk_by(|a, b| pairs[a.0 as usize].0 == pairs[b.0 as usize].0) {
            let found = &mut found[pairs[of_block[0].0 as usize].0 as usize];
            let is_mixed = !found.is_empty();
            found.extend(of_block.iter().map(|(pair, rows)| (pairs[*pair as usize].1, rows.clone())));
            if is_mixed {
                found.sort_by_key(|(key, _)| *key);
            }
        }
        found
    }

    fn walk(&self, ours: &Columns, keys: Range<usize>, rows: Range<usize>, found: &mut Vec<Candidates>) {
        let has_nulls = self.columns.0.iter().any(|column| column.nulls.is_some());
        let integers = Vec::from_iter(ours.0.iter().map(|column| column.as_integers().filter(|_| !has_nulls)));
        let are_even = rows.len().max(keys.len()) <= MAX_MERGED_RATIO * rows.len().min(keys.len());
        match (&integers[..], &self.integers[..]) {
            ([Some(ours)], [Some(theirs)]) if are_even => {
                let ours = Vec::from_iter(rows.clone().map(|row| ours.get(row)));
                merge((&theirs[keys.clone()], keys.start), (&ours, rows.start), found);
            }
            ([Some(ours)], [Some(theirs)]) => intersect(keys, rows, |row, key| ours.get(row).cmp(&theirs[key]), found),
            ([Some(a), Some(b)], [Some(x), Some(y)]) => {
                let (ours, theirs) = (|row| pair(a.get(row), b.get(row)), |key: usize| pair(x[key], y[key]));
                if !are_even {
                    return intersect(keys, rows, |row, key| ours(row).cmp(&theirs(key)), found);
                }
                let (ours, theirs) = (Vec::from_iter(rows.clone().map(ours)), Vec::from_iter(keys.clone().map(theirs)));
                merge((&theirs, keys.start), (&ours, rows.start), found);
            }
            _ if let ([Column { values: Values::PackedStrings(ours), nulls: None, .. }], [theirs]) =
                (&ours.0[..], &self.columns.0[..])
                && !has_nulls =>
            {
                let is_merged = are_even && {
                    let (ours, theirs) =
                        (ours.prefixes(rows.clone()), theirs.map_strings(keys.clone(), |string| string));
                    merge_strings((&theirs, keys.start), (&ours, rows.start), found)
                };
                if !is_merged {
                    intersect(keys, rows, |row, key| compare_strings(ours.get(row), theirs.values.bytes(key)), found);
                }
            }
            _ => intersect(keys, rows, |row, key| ours.compare(row, &self.columns, key), found),
        }
    }
}

/// Each side gallops to the other.
#[inline]
fn intersect(
    mut keys: Range<usize>,
    mut rows: Range<usize>,
    compare: impl Fn(usize, usize) -> Ordering,
    found: &mut Vec<Candidates>,
) {
    while !rows.is_empty()
        && let Some(key) = keys.next()
    {
        let start = gallop(rows.clone(), |row| compare(row, key).is_lt());
        rows.start = gallop(start..rows.end, |row| compare(row, key).is_eq());
        if start < rows.start {
            found.push((key as u32, start as u32..rows.start as u32));
        } else if !rows.is_empty() {
            keys.start = gallop(keys.clone(), |key| compare(start, key).is_gt());
        }
    }
}

/// Keeps those of each key's rows that equal it in one more column, and the keys that have any.
#[inline]
fn narrow<T: Copy + Default>(
    candidates: &mut Vec<Candidates>,
    is_unique: bool,
    value_of: impl Fn(usize) -> T,
    compare: impl Fn(usize, T) -> Ordering,
) {
    let mut kept = 0;
    for first in (0..candidates.len()).step_by(IN_STEP) {
        let some = first..(first + IN_STEP).min(candidates.len());
        let lasts = last_rows(&candidates[some.clone()], &value_of, |row, value| compare(row, value).is_le());
        for (last, index) in lasts.into_iter().zip(some) {
            let (key, rows) = candidates[index].clone();
            let value = value_of(key as usize);
            // Most keys have few rows, and the search for the first of them can then start close by.
            let near = last.saturating_sub(7).max(rows.start);
            let start = if is_unique {
                last
            } else {
                select_unpredictable(compare(near as usize, value).is_lt(), near, rows.start)
            };
            candidates[kept] = (key, start..last + 1);
            kept += usize::from(compare(last as usize, value).is_eq());
        }
    }
    candidates.truncate(kept);
    for some in candidates.chunks_mut(IN_STEP).filter(|_| !is_unique) {
        let lasts = last_rows(some, &value_of, |row, value| compare(row, value).is_lt());
        for (below, (key, rows)) in lasts.into_iter().zip(some) {
            rows.start = below + u32::from(compare(below as usize, value_of(*key as usize)).is_lt());
        }
    }
}

/// The same for a column of strings. A comparison may branch or call, so each round first finds all its strings, then touches them
/// all, and only then compares: their cache misses still overlap.
fn narrow_by_strings<'a>(candidates: &mut Vec<Candidates>, value_of: impl Fn(usize) -> (&'a Strings<'a>, &'a [u8])) {
    let (mut searches, mut middles) = (Vec::new(), Vec::new());
    for some in candidates.chunks_mut(4 * IN_STEP) {
        searches.extend(some.iter().map(|(key, rows)| (value_of(*key as usize), rows.start as usize, rows.len())));
        searches.iter().for_each(|&((ours, _), start, len)| ours.prefetch(start..start + len));
        while searches.iter().any(|&(.., len)| len > 1) {
            middles.extend(searches.iter().map(|((ours, _), start, len)| ours.get(start + len / 2)));
            black_box(middles.iter().filter_map(|string| string.first()).fold(0, |all, first| all ^ first));
            for (((_, key), start, len), middle) in searches.iter_mut().zip(middles.drain(..)) {
                *start = select_unpredictable(compare_strings(middle, key).is_lt(), *start + *len / 2, *start);
                *len -= *len / 2;
            }
        }
        for (((ours, key), below, _), (_, rows)) in searches.drain(..).zip(some) {
            let start = below + usize::from(compare_strings(ours.get(below), key).is_lt());
            let end = gallop(start..rows.end as usize, |row| compare_strings(ours.get(row), key).is_eq());
            *rows = start as u32..end as u32;
        }
    }
    candidates.retain(|(_, rows)| !rows.is_empty());
}

/// For each of a few keys, the last of its rows for which `holds`, or else the first.
#[inline(always)]
fn last_rows<T: Copy + Default>(
    some: &[Candidates],
    value_of: impl Fn(usize) -> T,
    holds: impl Fn(usize, T) -> bool,
) -> [u32; IN_STEP] {
    let (mut searches, mut longest) = ([(T::default(), 0, 0); IN_STEP], 1);
    for (search, (key, rows)) in searches.iter_mut().zip(some) {
        *search = (value_of(*key as usize), rows.start, rows.end - rows.start);
        longest = longest.max(search.2);
    }
    for _ in 0..u32::BITS - (longest - 1).leading_zeros() {
        for (value, start, len) in &mut searches[..some.len()] {
            let middle = *start + *len / 2;
            *start = select_unpredictable(holds(middle as usize, *value), middle, *start);
            *len -= *len / 2;
        }
    }
    searches.map(|(_, row, _)| row)
}
