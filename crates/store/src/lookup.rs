//! Finding the rows of many keys at once, by walking the sorted keys beside each run.

use std::cmp::Ordering;
use std::ops::Range;

use arrow::array::{BooleanArray, UInt32Array};
use seamline_core::{Changes, Partition, Result};

use crate::consolidate::{add_up, matters};
use crate::order::{self, Rows, gallop};
use crate::run::{Data, Run};
use crate::{Layout, Sorted, Store, Trace};

/// The rows of some keys, added up, in the order of the keys and then in their own.
pub struct Found {
    /// The rows.
    pub changes: Changes,
    /// For each row, the index of its key.
    pub keys: Vec<u32>,
}

impl Found {
    /// The keys of `sorted`, and its rows as if they had been looked up by them.
    pub fn of(layout: &Layout, sorted: &Sorted) -> (Sorted, Self) {
        let rows = sorted.rows_by_key(layout);
        let keys = (0..).zip(rows.groups()).flat_map(|(key, rows)| rows.map(move |_| key)).collect();
        (Sorted::keys(layout, [sorted]), Self { changes: sorted.changes().clone(), keys })
    }

    /// The partition of each row, given the keys that were looked up.
    pub fn partitions(&self, keys: &Sorted) -> Vec<Partition> {
        self.keys.iter().map(|&key| keys.partitions()[key as usize]).collect()
    }

    /// For each of `key_count` keys in turn, its rows.
    pub fn by_key(&self, key_count: usize) -> impl Iterator<Item = Range<usize>> {
        let mut start = 0;
        (0..key_count as u32).map(move |key| {
            let end = gallop(start..self.keys.len(), |row| self.keys[row] == key);
            std::mem::replace(&mut start, end)..end
        })
    }

    /// The sum of `parts`, with the rows that come to nothing still in it.
    fn add_up(layout: &Layout, parts: Vec<Self>) -> Self {
        if parts.len() < 2 {
            return parts.into_iter().next().unwrap_or_else(|| Self { changes: layout.nothing(), keys: Vec::new() });
        }
        let keys: Vec<u32> = parts.iter().flat_map(|part| &part.keys).copied().collect();
        let changes = Changes::concat(parts.iter().map(|part| &part.changes));
        let (keys, changes) = add_up(layout, &keys, &changes, order::sort(&keys, &changes.columns, &[], layout.rest()));
        Self { changes, keys }
    }

    /// The rows for which `keep` is true.
    pub fn filter(self, keep: &BooleanArray) -> Self {
        if keep.true_count() == self.keys.len() {
            return self;
        }
        Self {
            changes: self.changes.filter(keep),
            keys: keep.values().set_indices().map(|row| self.keys[row]).collect(),
        }
    }
}

impl Trace {
    /// All rows of `keys`, which have the layout [`Layout::of_key`].
    pub async fn lookup(&self, store: &Store, keys: &Sorted) -> Result<Found> {
        let found = self.gather(store, keys, usize::MAX).await?;
        let matters = matters(&self.layout, &found.changes);
        Ok(found.filter(&matters))
    }

    /// The first `count` rows of each of `keys`, at a cost that doesn't grow with the rows after them.
    pub async fn lookup_first(&self, store: &Store, keys: &Sorted, count: usize) -> Result<Found> {
        let (mut settled, mut open) = (Vec::new(), (0..keys.len() as u32).collect::<Vec<_>>());
        let (mut open_keys, mut depth) = (keys.clone(), count.saturating_add(1).saturating_mul(2));
        while !open.is_empty() {
            // The first `depth` rows of the sum lie among the first `depth` of each run, so their weights are whole.
            // Too many of them may have cancelled, and then the key is looked up again, deeper.
            let mut found = self.gather(store, &open_keys, depth).await?;
            let matters = matters(&self.layout, &found.changes);
            let (mut keep, mut still_open) = (vec![false; found.keys.len()], Vec::new());
            for (rows, &key) in found.by_key(open.len()).zip(&open) {
                let live = rows.clone().take(depth).filter(|&row| matters.value(row)).take(count);
                if rows.len() < depth || live.clone().count() == count {
                    live.for_each(|row| keep[row] = true);
                } else {
                    still_open.push(key);
                }
            }
            found.keys.iter_mut().for_each(|key| *key = open[*key as usize]);
            settled.push(found.filter(&keep.into()));
            open_keys = keys.take(&UInt32Array::from(still_open.clone()));
            (open, depth) = (still_open, depth.saturating_mul(8));
        }
        Ok(Found::add_up(&self.layout, settled))
    }

    /// The sum of each run's first `depth` rows for each key.
    async fn gather(&self, store: &Store, keys: &Sorted, depth: usize) -> Result<Found> {
        let mut parts = Vec::new();
        if !keys.is_empty() {
            let probes = Probes { rows: keys.rows(&self.layout.of_key()), len: keys.len(), depth };
            for run in &self.runs {
                probes.gather(store, &self.layout, run, &mut parts).await?;
            }
        }
        Ok(Found::add_up(&self.layout, parts))
    }
}

struct Probes<'a> {
    rows: Rows<'a>,
    len: usize,
    depth: usize,
}

impl Probes<'_> {
    async fn gather(&self, store: &Store, layout: &Layout, run: &Run, parts: &mut Vec<Found>) -> Result<()> {
        // The last key that had rows, and how many; the next block may go on with it.
        let mut last = (0, 0);
        let (mut first, mut blocks) = (0, &run.blocks[..]);
        while let Some(block) = blocks.split_off_first() {
            let mut keys = first..self.len;
            if let Data::Stored(..) = block.data {
                // A key's rows lie between it and its successor, so a block can start in the midst of them.
                keys.start = gallop(keys.clone(), |key| self.rows.key(key).successor() <= block.bounds.start);
                keys.end = gallop(keys.clone(), |key| self.rows.key(key) < block.bounds.end);
            }
            keys.start += usize::from(last == (keys.start, self.depth));
            first = keys.start;
            if first >= self.len {
                break;
            }
            if keys.is_empty() {
                let next = self.rows.key(first);
                blocks = &blocks[blocks.partition_point(|block| block.bounds.end <= next)..];
                continue;
            }
            let sorted = block.load(store).await?;
            let (found_keys, rows) = self.intersect(keys, &sorted.rows_by_key(layout), sorted.len(), &mut last);
            if !rows.is_empty() {
                parts.push(Found { changes: sorted.changes().take(&rows.into()), keys: found_keys });
            }
        }
        Ok(())
    }

    /// Each side gallops to the other, so sparse keys cost a search each and dense ones a step.
    fn intersect(
        &self,
        mut keys: Range<usize>,
        block: &Rows,
        block_len: usize,
        last: &mut (usize, usize),
    ) -> (Vec<u32>, Vec<u32>) {
        let (mut found_keys, mut found_rows) = (Vec::new(), Vec::new());
        let compare = |key: usize, row: usize| self.rows.compare(key, block, row);
        let mut row = 0;
        while !keys.is_empty() && row < block_len {
            let key = keys.start;
            match compare(key, row) {
                Ordering::Less => keys.start = gallop(key + 1..keys.end, |key| compare(key, row).is_lt()),
                Ordering::Greater => row = gallop(row + 1..block_len, |row| compare(key, row).is_gt()),
                Ordering::Equal => {
                    let end = gallop(row + 1..block_len, |row| compare(key, row).is_eq());
                    let before = if last.0 == key { last.1 } else { 0 };
                    let taken = (end - row).min(self.depth - before);
                    found_rows.extend(row as u32..(row + taken) as u32);
                    found_keys.resize(found_rows.len(), key as u32);
                    (*last, row, keys.start) = ((key, before + taken), end, key + 1);
                }
            }
        }
        (found_keys, found_rows)
    }
}
