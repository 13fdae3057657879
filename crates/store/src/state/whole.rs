//! Reads a small trace whole, to be merged.
//!
//! Most merges are of a few blocks of a few rows. Finding a [page](crate::Page) of them, by each run's density and by a search in
//! each partition, costs more than merging them does.

use seamline_core::{Partition, Result};

use crate::block::Pick;
use crate::segment::Part;
use crate::storage::store::Access;
use crate::trace::run::{Entry, Place};
use crate::{Block, Store, Trace};

impl Trace {
    /// What all rows of its segments take in memory, even those of partitions that have gone.
    pub(super) fn whole_bytes(&self) -> usize {
        self.runs.iter().flat_map(|run| &run.entries).map(|entry| entry.size.bytes_in(&self.layout) as usize).sum()
    }

    /// All its rows.
    pub(super) async fn whole(&self, store: &Store) -> Result<Vec<Pick<Partition>>> {
        let (mut picks, mut wanted) = (Vec::with_capacity(self.runs.len()), Vec::new());
        let mut pick = |entry: &Entry, block: Block| {
            let block = entry.view(&self.layout, block);
            let mut ranges = Vec::with_capacity(block.span().len().min(block.rows()));
            let kept = block.partitions().filter(|(partition, _)| entry.keeps(*partition));
            ranges.extend(kept.map(|(partition, rows)| (partition, rows.start as u32..rows.end as u32)));
            picks.extend((!ranges.is_empty()).then_some(Pick { block, ranges }));
        };
        for entry in self.runs.iter().flat_map(|run| &run.entries) {
            match &entry.place {
                Place::Memory(block) => pick(entry, block.clone()),
                Place::Stored(segment) => wanted.push((segment.root(), entry)),
            }
        }
        while !wanted.is_empty() {
            let addresses = Vec::from_iter(wanted.iter().map(|(address, _)| *address));
            let parts = store.parts(&addresses, Access::Scan).await?;
            for (part, (root, entry)) in parts.into_iter().zip(std::mem::take(&mut wanted)) {
                match part {
                    Part::Block(block) => pick(entry, block),
                    Part::Index(index) => {
                        wanted.extend((0..index.len()).map(|block| (index.address(root.segment, block), entry)))
                    }
                }
            }
        }
        Ok(picks)
    }
}
