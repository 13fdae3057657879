//! Reading a trace in order, a page at a time. A page is first found, by searching blocks in place, and then unpacked
//! as far as its reader needs.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use seamline_core::{Changes, Partition, Result};

use crate::block::{Pick, unpack, unpack_sorted};
use crate::{Block, Key, Layout, Sorted, Store, Trace};

/// All the rows from the start of a range to some place in it.
pub struct Page {
    layout: Arc<Layout>,
    picks: Vec<Pick<Partition>>,
    /// Where the page ends.
    pub end: Key,
}

impl Trace {
    /// Finds the rows from the start of `range`, until its end or until about `max_rows`. It always gets somewhere.
    pub async fn page(&self, store: &Store, range: &Range<Key>, max_rows: usize) -> Result<Page> {
        let mut page = Page { layout: self.layout.clone(), picks: Vec::new(), end: range.end.clone() };
        let (total_rows, runs) = (self.stored_rows().max(1) as f64, self.runs.len() as f64);
        for run in &self.runs {
            // Mostly by size, and a little evenly, as a small run may be dense just here.
            let share = 0.9 * run.size.rows as f64 / total_rows + 0.1 / runs;
            let mut allowed = ((max_rows as f64 * share) as usize).max(1);
            for entry in run.entries_within(&(range.start.clone()..page.end.clone())) {
                if page.add(entry.load(store).await?, &entry.gone, &range.start, &mut allowed) {
                    break;
                }
            }
        }
        if page.end < range.end {
            page.cut(page.end.clone());
        }
        // Each run gave a row at least, which is too many for a tight rate limit.
        if page.rows() > max_rows {
            let rows = page.sorted(None);
            if rows.len() > max_rows.max(1) {
                page.cut(rows.rows(&self.layout).key(max_rows.max(1)));
            }
        }
        Ok(page)
    }
}

impl Page {
    /// The number of rows, before they are added up.
    pub fn rows(&self) -> usize {
        self.picks.iter().flat_map(Pick::rows).map(|rows| rows.len()).sum()
    }

    /// The sum of their weights.
    pub fn net_rows(&self) -> i64 {
        self.picks.iter().flat_map(|pick| pick.rows().map(|rows| pick.block.weight_of(rows))).sum()
    }

    /// Whether any of its blocks has a negative weight. If none has, each of its rows really is there.
    pub fn may_cancel(&self) -> bool {
        self.picks.iter().any(|pick| pick.block.size().retractions > 0)
    }

    /// The rows in no order, and not added up. Columns that are not `wanted` have the type `Null`.
    pub fn changes(&self, wanted: Option<&[usize]>) -> Changes {
        unpack(&self.layout, &self.picks, wanted).1
    }

    /// The rows, added up as if they had no columns but those `wanted`.
    pub fn sorted(&self, wanted: Option<&[usize]>) -> Sorted {
        unpack_sorted(&self.layout, &self.picks, wanted)
    }

    /// The distinct keys, in the layout [`Layout::of_key`], with those whose rows cancel. A large group costs a search.
    pub fn keys(&self) -> Sorted {
        let firsts = |pick: &Pick<Partition>| {
            let (keys, mut ranges) = (pick.block.columns(self.layout.key()), Vec::new());
            for ((partition, _), mut rows) in pick.ranges.iter().zip(pick.rows()) {
                while !rows.is_empty() {
                    ranges.push((*partition, rows.start as u32..rows.start as u32 + 1));
                    rows.start = keys.equal_range(rows.clone(), &keys, rows.start).end;
                }
            }
            Pick { block: pick.block.clone(), ranges }
        };
        let (key, firsts) = (self.layout.key_columns(), Vec::from_iter(self.picks.iter().map(firsts)));
        let (partitions, rows) = unpack(&self.layout, &firsts, Some(&key));
        let keys = Changes { weights: vec![1; rows.len()].into(), ..rows.project(&key) };
        Sorted::in_partitions(&self.layout.of_key(), &partitions, &keys)
    }

    pub(crate) fn of_block(layout: &Arc<Layout>, block: &Block, range: &Range<Key>) -> Self {
        let mut page = Self { layout: layout.clone(), picks: Vec::new(), end: range.end.clone() };
        page.add(block.clone(), &BTreeSet::new(), &range.start, &mut { usize::MAX });
        page
    }

    /// Picks a block's rows from `start` on. If they are more than `allowed`, the page ends there, and this says so.
    fn add(&mut self, block: Block, gone: &BTreeSet<Partition>, start: &Key, allowed: &mut usize) -> bool {
        let (columns, mut ranges, mut is_full) = (block.columns(self.layout.order()), Vec::new(), false);
        for (partition, rows) in
            block.partitions_from(start.partition()).filter(|(partition, _)| !gone.contains(partition))
        {
            if is_full || partition > self.end.partition() {
                break;
            }
            let first = columns.first_from(partition, rows.clone(), start);
            let mut end = columns.first_from(partition, first..rows.end, &self.end);
            if end - first > *allowed {
                end = first + *allowed;
                (self.end, is_full) = (columns.key(partition, end), true);
            }
            *allowed -= end - first;
            ranges.extend((first < end).then_some((partition, first as u32..end as u32)));
        }
        if !ranges.is_empty() {
            self.picks.push(Pick { block: block.clone(), ranges });
        }
        is_full
    }

    fn cut(&mut self, end: Key) {
        self.picks.retain_mut(|Pick { block, ranges }| {
            let columns = block.columns(self.layout.order());
            ranges.retain_mut(|(partition, rows)| {
                rows.end = columns.first_from(*partition, rows.start as usize..rows.end as usize, &end) as u32;
                rows.start < rows.end
            });
            !ranges.is_empty()
        });
        self.end = end;
    }
}
