//! What rows would take in memory, estimated before they are unpacked.
//!
//! A row counts for the average of its own block, not of its trace: the wide rows of an index often lie together under
//! one key. Blocks are bounded in bytes, so an estimate is wrong by at most one block of each run.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::Located;
use crate::block::{Pick, Size};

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
        self.picks.iter().map(Pick::bytes).sum::<usize>() + self.gaps.size().unpacked_bytes as usize
    }

    /// The same for each key, counting only its first `depth` rows in each block.
    pub fn bytes_by_key(&self, depth: usize) -> Vec<usize> {
        let mut sizes = vec![0; self.key_count];
        for pick in &self.picks {
            let row_bytes = pick.row_bytes();
            pick.ranges.iter().for_each(|(key, rows)| sizes[*key as usize] += rows.len().min(depth) * row_bytes);
        }
        let mut unread = BTreeMap::<_, Size>::new();
        self.gaps.list.iter().for_each(|gap| *unread.entry(gap.key).or_default() += gap.size);
        for (key, Size { rows, unpacked_bytes, .. }) in unread {
            sizes[key as usize] += depth.min(rows as usize) * unpacked_bytes.div_ceil(rows.max(1)) as usize;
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
            gaps: self.gaps.slice(keys),
        }
    }
}
