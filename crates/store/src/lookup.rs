//! Finding the rows of many keys at once, by walking the sorted keys beside each run. Keys are first located, by
//! searching blocks in place, and then as many of their rows are unpacked as their reader needs.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::BooleanArray;
use seamline_core::plan::SortKey;
use seamline_core::{Changes, Partition, Result};

use crate::block::{Pick, unpack};
use crate::consolidate::{add_up, matters};
use crate::order::{self, Columns, gallop};
use crate::run::{Entry, Place};
use crate::{Block, Layout, Sorted, Store, Trace};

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
        (sorted.keys(layout), Self { changes: sorted.changes().clone(), keys })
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

/// Where the rows of some keys lie.
#[derive(Clone)]
pub struct Located {
    layout: Arc<Layout>,
    key_count: usize,
    /// Each range is led by the index of its key.
    picks: Vec<Pick<u32>>,
}

impl Trace {
    /// All rows of `keys`, which have the layout [`Layout::of_key`].
    pub async fn lookup(&self, store: &Store, keys: &Sorted) -> Result<Found> {
        Ok(self.locate(store, keys).await?.all(None))
    }

    /// Where those rows lie.
    pub async fn locate(&self, store: &Store, keys: &Sorted) -> Result<Located> {
        let mut located = Located { layout: self.layout.clone(), key_count: keys.len(), picks: Vec::new() };
        let places = keys.rows(&self.layout.of_key());
        for run in self.runs.iter().filter(|_| !keys.is_empty()) {
            let (mut wanted, mut entries) = (0..keys.len(), &run.entries[..]);
            while let Some(entry) = entries.split_off_first() {
                let mut within = wanted.clone();
                if let Place::Stored(_) = entry.place {
                    // A key's rows lie between it and its successor, so a block can start in the midst of them.
                    wanted.start = gallop(wanted.clone(), |key| places.key(key).successor() <= entry.bounds.start);
                    within = wanted.start..gallop(wanted.clone(), |key| places.key(key) < entry.bounds.end);
                }
                if !within.is_empty() {
                    located.search(entry.load(store).await?, Some(entry), keys, within);
                } else if let Some(next) = wanted.clone().next().map(|key| places.key(key)) {
                    entries = &entries[entries.partition_point(|entry| entry.bounds.end <= next)..];
                } else {
                    break;
                }
            }
        }
        Ok(located)
    }
}

impl Located {
    /// Where the same `keys` lie after these changes.
    pub fn with(&self, keys: &Sorted, changes: &Sorted) -> Self {
        let mut located = self.clone();
        located.search(Block::pack(changes), None, keys, 0..keys.len());
        located
    }

    /// The sum of the weights of each key's rows.
    pub fn weights(&self) -> Vec<i64> {
        let mut weights = vec![0; self.key_count];
        for pick in &self.picks {
            for ((key, _), rows) in pick.ranges.iter().zip(pick.rows()) {
                weights[*key as usize] += pick.block.weight_of(rows);
            }
        }
        weights
    }

    /// All rows of each key, added up as if they had no columns but those `wanted`.
    pub fn all(&self, wanted: Option<&[usize]>) -> Found {
        let found = self.add_up(&self.picks, wanted);
        let matters = matters(&self.layout, &found.changes);
        found.filter(&matters)
    }

    /// The first `count` rows of each key, at a cost that doesn't grow with the rows after them.
    pub fn first(&self, count: usize) -> Found {
        // The first `depth` rows of the sum lie among the first `depth` of each block, so their weights are whole. With
        // no retractions that is enough. Otherwise too many may have cancelled, and such keys are read again, deeper.
        let may_cancel = self.picks.iter().any(|pick| pick.block.size().retractions > 0);
        let depth = u32::try_from(count).unwrap_or(u32::MAX).saturating_add(if may_cancel { 3 } else { 0 });
        let mut depths = vec![depth; self.key_count];
        loop {
            let head = |(key, rows): &(u32, Range<u32>)| {
                (*key, rows.start..rows.end.min(rows.start.saturating_add(depths[*key as usize])))
            };
            let heads =
                |pick: &Pick<u32>| Pick { block: pick.block.clone(), ranges: pick.ranges.iter().map(head).collect() };
            let found = self.add_up(&self.picks.iter().map(heads).collect::<Vec<_>>(), None);
            let matters = matters(&self.layout, &found.changes);
            let (mut keep, mut is_settled) = (vec![false; found.keys.len()], true);
            for (rows, depth) in found.by_key(self.key_count).zip(&mut depths) {
                let live = rows.clone().take(*depth as usize).filter(|&row| matters.value(row)).take(count);
                if live.map(|row| keep[row] = true).count() < count && rows.len() >= *depth as usize {
                    (*depth, is_settled) = (depth.saturating_mul(8), false);
                }
            }
            if is_settled {
                return found.filter(&keep.into());
            }
        }
    }

    /// The sum of `picks`, with the rows that come to nothing still in it.
    fn add_up(&self, picks: &[Pick<u32>], wanted: Option<&[usize]>) -> Found {
        let (mut keys, mut changes) = unpack(&self.layout, picks, wanted);
        if picks.len() > 1 || wanted.is_some() {
            let sorting = order::sort(&keys, &changes.columns, &[], self.layout.rest());
            (keys, changes) = add_up(&self.layout, &keys, &changes, sorting);
        }
        Found { changes, keys }
    }

    /// Each side gallops to the other, so sparse keys cost a search each and dense ones a step.
    fn search(&mut self, block: Block, entry: Option<&Entry>, keys: &Sorted, mut wanted: Range<usize>) {
        let (partitions, mut ranges) = (keys.partitions(), Vec::new());
        let ours = block.columns(self.layout.key());
        let theirs = Columns::new(&keys.changes().columns, &Vec::from_iter((0..ours.0.len()).map(SortKey::ascending)));
        for (partition, mut rows) in block.partitions_from(partitions.get(wanted.start).copied().unwrap_or_default()) {
            wanted.start = gallop(wanted.clone(), |key| partitions[key] < partition);
            if wanted.is_empty() {
                break;
            }
            if entry.is_some_and(|entry| entry.gone.contains(&partition)) {
                continue;
            }
            let mut here = wanted.start..gallop(wanted.clone(), |key| partitions[key] == partition);
            while !rows.is_empty()
                && let Some(key) = here.next()
            {
                let equal = ours.equal_range(rows.clone(), &theirs, key);
                rows.start = equal.end;
                if !equal.is_empty() {
                    ranges.push((key as u32, equal.start as u32..equal.end as u32));
                } else if !rows.is_empty() {
                    here.start = gallop(here.clone(), |key| theirs.compare(key, &ours, rows.start).is_lt());
                }
            }
        }
        if !ranges.is_empty() {
            self.picks.push(Pick { block: block.clone(), ranges });
        }
    }
}
