//! What rows would take in memory, estimated before they are unpacked.
//!
//! A row is sized by its own block, not by its trace: the wide rows of an index often lie together under one key. It counts
//! with the missing values that it will be padded with, and for its own strings where its neighbours' say little about them.

use std::collections::BTreeMap;
use std::iter::once;
use std::ops::Range;

use crate::Located;
use crate::block::Pick;

impl<L> Pick<L> {
    /// The size of the picked rows.
    pub fn bytes(&self) -> usize {
        self.block.bytes_of(self.rows())
    }
}

impl Located {
    /// The size of all rows, before they are added up.
    pub fn bytes(&self) -> usize {
        self.picks.iter().map(Pick::bytes).sum::<usize>() + self.gaps.bytes_in(&self.layout)
    }

    /// The same for each key, counting only its first `depth` rows in each block.
    pub fn bytes_by_key(&self, depth: usize) -> Vec<usize> {
        let mut sizes = vec![0; self.key_count];
        for pick in &self.picks {
            for ((key, _), rows) in pick.ranges.iter().zip(pick.rows()) {
                sizes[*key as usize] += pick.block.bytes_of(once(rows.start..rows.start + rows.len().min(depth)));
            }
        }
        let mut unread = BTreeMap::<_, (usize, usize)>::new();
        for gap in &self.gaps.list {
            let (rows, bytes) = unread.entry(gap.key).or_default();
            (*rows, *bytes) = (*rows + gap.size.rows as usize, *bytes + gap.size.bytes_in(&self.layout) as usize);
        }
        for (key, (rows, bytes)) in unread {
            sizes[key as usize] += depth.min(rows) * bytes.div_ceil(rows.max(1));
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
