//! Searching blocks that are on the disk rather than in memory.
//!
//! A search starts between the nearest fences that its block knows. From there, each halving needs a page that only the
//! one before can name. So all of a lookup's searches are halved in step: each names its next page, the disk reads them
//! all at once, and each compares. A search ends when its rows are so few for its keys that they may as well all be read.
//! All that is read on the way makes more fences.

use std::ops::Range;

use crate::block::{Asked, FENCE_EVERY};
use crate::order::{Columns, gallop};
use crate::read::probes::{Probes, Stretch};
use crate::trace::run::Entry;
use crate::{Block, Layout};

/// A few pages of a column of keys.
const FEW_ROWS: usize = 4096;

/// Where in one block some keys may be.
pub(crate) struct Search {
    pub block: Block,
    pub stretches: Vec<Stretch>,
}

impl Search {
    pub fn new(block: Block, entry: Option<&Entry>, probes: &Probes, wanted: Range<usize>) -> Self {
        let is_gone = |partition| entry.is_some_and(|entry| entry.gone.contains(&partition));
        Self { stretches: probes.stretches(&block, wanted, is_gone), block }
    }
}

/// Narrows the searches, until all that they still need has come from the disk.
pub(crate) fn approach(layout: &Layout, probes: &Probes, searches: &mut [Search]) {
    let mut open = Vec::new();
    for search in searches.iter_mut().filter(|search| search.block.is_mapped() && !layout.key().is_empty()) {
        let (mut wide, mut fences) = (Vec::new(), Vec::new());
        for stretch in std::mem::take(&mut search.stretches) {
            fences.clear();
            fences.extend(search.block.fences().known(stretch.rows.clone()));
            for part in between_fences(stretch, &fences, probes) {
                if part.rows.len() < 2 * FENCE_EVERY { &mut search.stretches } else { &mut wide }.push(part);
            }
        }
        open.push((wide, search));
    }

    // Where keys grow with time, most lie beyond the ends of all runs but one.
    let ends = |Stretch { rows, .. }: &Stretch| [rows.start..rows.start + 1, rows.end - 1..rows.end];
    expect(layout, open.iter().map(|(stretches, search)| (&search.block, stretches.iter().flat_map(ends))));
    expect(layout, open.iter().map(|(_, search)| (&search.block, search.stretches.iter().map(|it| it.rows.clone()))));
    for (stretches, search) in &mut open {
        let ours = search.block.columns(layout.key());
        stretches.retain_mut(|stretch| trim(stretch, probes, &ours));
    }

    while !open.is_empty() {
        expect(layout, open.iter().map(|(stretches, search)| (&search.block, stretches.iter().map(next_rows))));
        open.retain_mut(|(stretches, search)| {
            let ours = search.block.columns(layout.key());
            for stretch in std::mem::take(stretches) {
                search.block.fences().learn(&ours.0[0], next_rows(&stretch));
                let Some(row) = middle(&stretch) else {
                    search.stretches.push(stretch);
                    continue;
                };
                let [below, at, above] = split(stretch, row, probes, &ours);
                search.stretches.extend(at);
                stretches.extend(below.into_iter().chain(above));
            }
            !stretches.is_empty()
        });
    }
    searches.iter_mut().for_each(|search| search.stretches.sort_by_key(|stretch| stretch.keys.start));
}

/// Its keys, each with the rows from the last of `fences` that is below it to the first that is above.
fn between_fences(whole: Stretch, fences: &[(usize, i64)], probes: &Probes) -> impl Iterator<Item = Stretch> {
    let Stretch { mut keys, rows } = whole;
    let parts = std::iter::from_fn(move || {
        let first = keys.next()?;
        let rank = probes.rank(first);
        let below = fences.partition_point(|&(_, fence)| fence < rank);
        let above = gallop(below..fences.len(), |fence| fences[fence].1 == rank);
        let next = fences.get(above);
        keys.start = next.map_or(keys.end, |&(_, fence)| gallop(keys.clone(), |key| probes.rank(key) < fence));
        let start = below.checked_sub(1).map_or(rows.start, |fence| fences[fence].0 + 1);
        Some(Stretch { keys: first..keys.start, rows: start..next.map_or(rows.end, |&(row, _)| row) })
    });
    parts.filter(|part| !part.rows.is_empty())
}

/// Asks for the keys of some rows in each block.
fn expect<'a, R>(layout: &Layout, parts: impl Iterator<Item = (&'a Block, R)> + Clone)
where
    R: Iterator<Item = Range<usize>> + Clone,
{
    let asked = &mut Asked::default();
    for (block, rows) in parts.clone() {
        layout.key().iter().for_each(|by| block.expect(by.column, rows.clone(), asked));
    }
    for (block, rows) in parts {
        layout.key().iter().for_each(|by| block.expect_strings(by.column, rows.clone(), asked));
    }
}

/// Leaves out the keys that lie beyond its rows, and says whether any remain.
fn trim(Stretch { keys, rows }: &mut Stretch, probes: &Probes, ours: &Columns) -> bool {
    keys.start = gallop(keys.clone(), |key| probes.compare(ours, rows.start, key).is_gt());
    keys.end = gallop(keys.clone(), |key| probes.compare(ours, rows.end - 1, key).is_ge());
    keys.start < keys.end
}

/// The row to halve it at, which is a fence's, unless that is no longer worth it.
fn middle(Stretch { keys, rows }: &Stretch) -> Option<usize> {
    (rows.len() > FEW_ROWS * keys.len()).then(|| rows.start.midpoint(rows.end).next_multiple_of(FENCE_EVERY))
}

fn next_rows(stretch: &Stretch) -> Range<usize> {
    middle(stretch).map_or(stretch.rows.clone(), |row| row..row + 1)
}

/// The keys below a row, the one that equals it, and those above it. That one may have rows on both sides.
fn split(Stretch { keys, rows }: Stretch, row: usize, probes: &Probes, ours: &Columns) -> [Option<Stretch>; 3] {
    let at = gallop(keys.clone(), |key| probes.compare(ours, row, key).is_gt());
    let above = gallop(at..keys.end, |key| probes.compare(ours, row, key).is_eq());
    [(keys.start..at, rows.start..row), (at..above, rows.clone()), (above..keys.end, row + 1..rows.end)]
        .map(|(keys, rows)| (!keys.is_empty()).then_some(Stretch { keys, rows }))
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Decimal128Array, Float64Array, Int64Array, StringArray};
    use memmap2::Mmap;
    use rand::prelude::*;
    use seamline_core::Changes;

    use super::*;
    use crate::Sorted;
    use crate::block::Paged;

    /// The columns of some keys, from a number for each.
    type Keys = fn(&[i64]) -> Vec<ArrayRef>;

    fn integers(values: &[i64], of: impl Fn(i64) -> Option<i64>) -> ArrayRef {
        Arc::new(Int64Array::from_iter(values.iter().map(|&it| of(it))))
    }

    const PLAIN: Keys = |values| vec![integers(values, Some)];
    const AWKWARD: [Keys; 6] = [
        |values| vec![integers(values, |it| (it % 7 != 0).then_some(it))],
        |values| vec![integers(values, |it| Some([i64::MIN, it, it, i64::MAX][it as usize % 4]))],
        |values| vec![integers(values, |it| Some(it % 5)), integers(values, Some)],
        |values| vec![Arc::new(Float64Array::from_iter_values(values.iter().map(|&it| it as f64 / 3.0)))],
        |values| vec![Arc::new(Decimal128Array::from_iter_values(values.iter().map(|&it| i128::from(it) << 46)))],
        |values| vec![Arc::new(StringArray::from_iter_values(values.iter().map(|it| format!("{it}é{it}"))))],
    ];

    fn sorted(layout: &Layout, columns: Vec<ArrayRef>) -> Sorted {
        Sorted::new(layout, &Changes { weights: vec![1; columns[0].len()].into(), columns }, 3)
    }

    fn mapped(keys: Keys, values: &[i64]) -> (Layout, Block) {
        let mut columns = keys(values);
        let key = Vec::from_iter(0..columns.len());
        columns.push(Arc::new(Int64Array::from_iter_values(0..values.len() as i64)));
        let layout = Layout::new(columns.iter().map(|column| column.data_type().clone()).collect(), &key, &[]);
        let (bytes, mut file) = (Block::pack(&sorted(&layout, columns)).bytes().clone(), tempfile::tempfile().unwrap());
        file.write_all(&bytes).unwrap();
        // SAFETY: nobody else has the file.
        let paged = Paged::new(Arc::new(unsafe { Mmap::map(&file) }.unwrap()), 0..bytes.len());
        (layout, Block::open_in(bytes, Some(paged)).unwrap())
    }

    /// How many rows an approach leaves to be searched, which must include all that a direct search finds.
    fn rows_left(layout: &Layout, block: &Block, keys: Vec<ArrayRef>) -> usize {
        let keys = sorted(&layout.of_key(), keys);
        let probes = Probes::new(&keys);
        let [direct, mut approached] = [(); 2].map(|()| Search::new(block.clone(), None, &probes, 0..keys.len()));
        approach(layout, &probes, std::slice::from_mut(&mut approached));
        let rows = approached.stretches.iter().map(|stretch| stretch.rows.len()).sum();
        let [direct, approached] = [direct, approached].map(|it| probes.search(layout, block, it.stretches));
        assert_eq!(direct, approached);
        rows
    }

    #[test]
    fn a_search_finds_the_same_rows_after_an_approach_whatever_fences_are_known() {
        let rng = &mut StdRng::seed_from_u64(0);
        for (keys, distinct) in AWKWARD.into_iter().chain([PLAIN]).flat_map(|it| [5, 500, 500_000].map(|n| (it, n))) {
            let (layout, block) =
                mapped(keys, &Vec::from_iter((0..100_000).map(|_| rng.random_range(-distinct..distinct))));
            for count in [[1; 10], [5; 10], [30; 10], [3000; 10], [5; 10]].concat() {
                let values = Vec::from_iter((0..count).map(|_| rng.random_range(-distinct * 6 / 5..distinct * 6 / 5)));
                rows_left(&layout, &block, keys(&values));
            }
        }
    }

    #[test]
    fn once_its_keys_have_been_read_a_block_leaves_each_only_the_rows_between_two_fences() {
        let evens = Vec::from_iter((0..100_000).map(|it| it * 2));
        let (layout, block) = mapped(PLAIN, &evens);
        let few = || PLAIN(&[1001, 70_001, 150_001]);
        assert!(rows_left(&layout, &block, few()) > 3 * FENCE_EVERY);
        rows_left(&layout, &block, PLAIN(&evens));
        assert!(rows_left(&layout, &block, few()) < 3 * FENCE_EVERY);
    }
}
