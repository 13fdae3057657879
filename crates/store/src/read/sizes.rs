//! What rows would take in memory, estimated before they are unpacked.
//!
//! A row counts for the average of its own block, not of its trace: the wide rows of an index often lie together under
//! one key. Blocks are bounded in bytes, so an estimate is wrong by at most one block of each run.

use std::ops::Range;

use crate::Located;
use crate::block::Pick;

impl<L> Pick<L> {
    /// The average size of its block's rows.
    pub fn row_bytes(&self) -> usize {
        self.block.unpacked_bytes().div_ceil(self.block.rows().max(1))
    }

    /// The size of the picked rows.
    pub fn bytes(&self) -> usize {
        self.rows().map(|rows| rows.len()).sum::<usize>() * self.row_bytes()
    }
}

impl Located {
    /// The size of all rows, before they are added up.
    pub fn bytes(&self) -> usize {
        self.picks.iter().map(Pick::bytes).sum()
    }

    /// The same for each key, counting only its first `depth` rows in each block.
    pub fn bytes_by_key(&self, depth: usize) -> Vec<usize> {
        let mut sizes = vec![0; self.key_count];
        for pick in &self.picks {
            let row_bytes = pick.row_bytes();
            pick.ranges.iter().for_each(|(key, rows)| sizes[*key as usize] += rows.len().min(depth) * row_bytes);
        }
        sizes
    }

    /// Where the rows of some adjacent keys lie. The keys are numbered from 0 again.
    pub fn slice(&self, keys: Range<usize>) -> Self {
        let narrow = |Pick { block, ranges }: &Pick<u32>| {
            let [start, end] = [keys.start, keys.end].map(|bound| ranges.partition_point(|it| (it.0 as usize) < bound));
            let ranges = ranges[start..end].iter().map(|(key, rows)| (key - keys.start as u32, rows.clone()));
            (start < end).then(|| Pick { block: block.clone(), ranges: ranges.collect() })
        };
        Self {
            layout: self.layout.clone(),
            key_count: keys.len(),
            picks: self.picks.iter().filter_map(narrow).collect(),
        }
    }
}
