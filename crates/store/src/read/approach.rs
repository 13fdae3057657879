//! Searching blocks that are on the disk rather than in memory.
//!
//! Each halving of a search needs a page that only the one before can name. So all of a lookup's searches are halved in
//! step: each names its next page, the disk reads them all at once, and each compares. A search ends when its rows are
//! so few for its keys that they may as well all be read.

use std::ops::Range;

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

/// Narrows the searches, until all that they still need is on its way from the disk.
pub(crate) fn approach(layout: &Layout, probes: &Probes, searches: &mut [Search]) {
    let mut open: Vec<_> = searches.iter_mut().map(|search| (std::mem::take(&mut search.stretches), search)).collect();

    // Where keys grow with time, most lie beyond the ends of all runs but one.
    let ends = |Stretch { rows, .. }: &Stretch| [rows.start..rows.start + 1, rows.end - 1..rows.end];
    expect(layout, open.iter().map(|(stretches, search)| (&search.block, stretches.iter().flat_map(ends))));
    for (stretches, search) in &mut open {
        let ours = search.block.columns(layout.key());
        stretches.retain_mut(|stretch| trim(stretch, probes, &ours));
    }

    while !open.is_empty() {
        let next = |stretch: &Stretch| middle(stretch).map_or(stretch.rows.clone(), |row| row..row + 1);
        expect(layout, open.iter().map(|(stretches, search)| (&search.block, stretches.iter().map(next))));
        open.retain_mut(|(stretches, search)| {
            let ours = search.block.columns(layout.key());
            for stretch in std::mem::take(stretches) {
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

/// Asks for the keys of some rows in each block.
fn expect<'a, R>(layout: &Layout, parts: impl Iterator<Item = (&'a Block, R)> + Clone)
where
    R: Iterator<Item = Range<usize>> + Clone,
{
    for (block, rows) in parts.clone() {
        layout.key().iter().for_each(|by| block.expect(by.column, rows.clone()));
    }
    for (block, rows) in parts {
        layout.key().iter().for_each(|by| block.expect_strings(by.column, rows.clone()));
    }
}

/// Leaves out the keys that lie beyond its rows, and says whether any remain.
fn trim(Stretch { keys, rows }: &mut Stretch, probes: &Probes, ours: &Columns) -> bool {
    keys.start = gallop(keys.clone(), |key| probes.compare(ours, rows.start, key).is_gt());
    keys.end = gallop(keys.clone(), |key| probes.compare(ours, rows.end - 1, key).is_ge());
    keys.start < keys.end
}

/// The row to halve it at, unless that is no longer worth it.
fn middle(Stretch { keys, rows }: &Stretch) -> Option<usize> {
    (rows.len() > FEW_ROWS * keys.len()).then(|| rows.start.midpoint(rows.end))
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
    use std::sync::Arc;

    use arrow::array::Int64Array;
    use arrow::datatypes::DataType;
    use rand::prelude::*;
    use seamline_core::Changes;

    use super::*;
    use crate::Sorted;

    #[test]
    fn a_search_finds_the_same_rows_after_an_approach() {
        let (rng, layout) = (&mut StdRng::seed_from_u64(0), Layout::new(vec![DataType::Int64; 2], &[0], &[]));
        let sorted = |layout: &Layout, columns: Vec<Vec<i64>>| {
            let weights = vec![1; columns[0].len()].into();
            let columns = columns.into_iter().map(|values| Arc::new(Int64Array::from(values)) as _).collect();
            Sorted::new(layout, &Changes { columns, weights }, 3)
        };
        for distinct in [10, 1000, 1_000_000] {
            let keys = (0..200_000).map(|_| rng.random_range(0..distinct)).collect();
            let block = Block::pack(&sorted(&layout, vec![keys, (0..200_000).collect()]));
            for count in [1, 5, 30, 3000].repeat(10) {
                let keys = (0..count).map(|_| rng.random_range(-distinct / 5..distinct * 6 / 5)).collect();
                let keys = sorted(&layout.of_key(), vec![keys]);
                let probes = Probes::new(&keys);
                let [direct, mut approached] =
                    [(); 2].map(|()| Search::new(block.clone(), None, &probes, 0..keys.len()));
                approach(&layout, &probes, std::slice::from_mut(&mut approached));
                let [direct, approached] = [direct, approached].map(|it| probes.search(&layout, &block, it.stretches));
                assert_eq!(direct, approached);
            }
        }
    }
}
