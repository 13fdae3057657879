//! An arrangement as of one moment: a list of immutable runs, whose sum it is.
//!
//! A trace never changes, is cheap to copy, and can be sent to another worker. It is read in two ways: a range at a
//! time ([`Trace::page`]), or by keys ([`Trace::lookup`]).

use std::ops::Range;
use std::sync::Arc;

use seamline_core::{ObjectName, Result};
use serde::{Deserialize, Serialize};

use crate::run::{Block, Data, Run};
use crate::{Key, Layout, Sorted, Store};

/// One worker's part of an arrangement, as of one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trace {
    pub(crate) layout: Arc<Layout>,
    pub(crate) runs: Vec<Arc<Run>>,
}

/// All the rows from the start of a range to some place in it.
pub struct Page {
    /// The rows, not yet added up: a row may be in several parts.
    pub parts: Vec<Sorted>,
    /// Where the page ends.
    pub end: Key,
}

impl Page {
    /// The rows in all parts.
    pub fn rows(&self) -> usize {
        self.parts.iter().map(Sorted::len).sum()
    }

    fn cut(&mut self, layout: &Layout, end: Key) {
        self.parts.retain_mut(|part| {
            *part = part.slice(0..part.rows(layout).count_below(&end));
            !part.is_empty()
        });
        self.end = end;
    }
}

impl Trace {
    /// The shape of its rows.
    pub fn layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    /// The trace after these changes.
    pub fn with(&self, changes: &Sorted) -> Self {
        let added = (!changes.is_empty()).then(|| Arc::new(Run::in_memory(changes.clone())));
        Self { layout: self.layout.clone(), runs: self.runs.iter().cloned().chain(added).collect() }
    }

    /// Whether it has no runs. It may also hold nothing because its runs cancel.
    pub fn is_blank(&self) -> bool {
        self.runs.is_empty()
    }

    /// The objects that its stored rows lie in.
    pub fn objects(&self) -> impl Iterator<Item = ObjectName> {
        self.runs.iter().flat_map(|run| &run.blocks).filter_map(|block| Some(block.extent()?.object))
    }

    /// About how many rows its runs hold, whatever their weights.
    pub fn stored_rows(&self) -> u64 {
        self.runs.iter().map(|run| run.size.rows).sum()
    }

    /// About what its weights add up to.
    pub fn net_rows(&self) -> u64 {
        self.runs.iter().map(|run| run.size.net_rows).sum::<i64>().max(0) as u64
    }

    /// About how many of its rows make up `bytes`; one at least.
    pub fn rows_in(&self, bytes: usize) -> usize {
        let stored_bytes: u64 = self.runs.iter().map(|run| run.size.bytes).sum();
        (bytes / stored_bytes.div_ceil(self.stored_rows().max(1)).max(1) as usize).max(1)
    }

    /// A key that none is above, in any partition; or none if it is blank. No stored rows are read.
    pub fn highest_key(&self) -> Option<Key> {
        self.runs.iter().filter_map(|run| run.highest(&self.layout)).max()
    }

    /// All that another worker needs to read `range`: where its stored blocks lie, and a copy of its rows that are
    /// still in memory. Committed or not, nothing is left out.
    pub fn replica(&self, range: &Range<Key>) -> Self {
        let narrow_block = |block: &Block| match &block.data {
            Data::Memory(rows) => Block { data: Data::Memory(rows.within(&self.layout, range)), ..block.clone() },
            Data::Stored(..) => block.clone(),
        };
        let narrow = |run: &Arc<Run>| {
            let blocks = run.blocks_within(range).iter().map(narrow_block).collect();
            Arc::new(Run { blocks, size: run.size, highest: None, objects: Vec::new(), holds: Vec::new() })
        };
        Self { layout: self.layout.clone(), runs: self.runs.iter().map(narrow).collect() }
    }

    /// Reads from the start of `range`, until its end or until about `max_rows` rows. It always gets somewhere.
    pub async fn page(&self, store: &Store, range: &Range<Key>, max_rows: usize) -> Result<Page> {
        let (mut page, mut end) = (Page { parts: Vec::new(), end: range.end.clone() }, None::<Key>);
        let (total_rows, runs) = (self.stored_rows().max(1) as f64, self.runs.len() as f64);
        for run in &self.runs {
            // Half by size, and half evenly, as a small run may be dense just here.
            let share = (run.size.rows as f64 / total_rows + 1.0 / runs) / 2.0;
            let count = ((max_rows as f64 * share) as usize).max(1);
            let parts = run.first_rows(store, &self.layout, range, count + 1).await?;
            if let Some(last) = parts.last().filter(|_| parts.iter().map(Sorted::len).sum::<usize>() > count) {
                end = end.into_iter().chain([last.rows(&self.layout).key(last.len() - 1)]).min();
            }
            page.parts.extend(parts);
        }
        if let Some(end) = end {
            page.cut(&self.layout, end);
        }
        // Each run gave a row at least, which is too many for a tight rate limit.
        if page.rows() > max_rows {
            let rows = Sorted::merge(&self.layout, &page.parts);
            if rows.len() > max_rows.max(1) {
                page.cut(&self.layout, rows.rows(&self.layout).key(max_rows.max(1)));
            }
        }
        Ok(page)
    }
}
