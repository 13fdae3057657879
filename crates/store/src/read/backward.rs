//! Reading backwards, for an operator that needs the rows just before a place.

use std::ops::Range;

use seamline_core::Result;

use crate::segment::Part;
use crate::storage::store::Access;
use crate::trace::run::{Entry, Place};
use crate::{Block, Key, Store, Trace};

impl Trace {
    /// A place in `range`, which lies within one partition, such that some run has `count` rows from there to the end of
    /// the range and none has more; or else its start. Unless the range is empty, the place is before its end.
    pub async fn start_before(&self, store: &Store, range: &Range<Key>, count: usize) -> Result<Key> {
        let (partition, mut range) = (range.start.partition(), range.clone());
        for run in &self.runs {
            let mut lacking = count.max(1);
            for entry in run.entries_within(&range).iter().rev().filter(|entry| entry.keeps(partition)) {
                self.count_back_in_segment(store, entry, &mut range, &mut lacking).await?;
                if lacking == 0 {
                    break;
                }
            }
        }
        Ok(range.start)
    }

    async fn count_back_in_segment(
        &self,
        store: &Store,
        entry: &Entry,
        range: &mut Range<Key>,
        lacking: &mut usize,
    ) -> Result<()> {
        let root = match &entry.place {
            Place::Memory(block) => Part::Block(block.clone()),
            Place::Stored(segment) => store.parts(&[segment.root()], Access::Scan).await?.remove(0),
        };
        match root {
            Part::Block(block) => self.count_back(&block, range, lacking),
            Part::Index(index) => {
                let segment = entry.segment().expect("only a stored segment has an index");
                let mut blocks = index.block_at(&range.start)..=index.block_at(&range.end);
                while let Some(block) = blocks.next_back().filter(|_| *lacking > 0) {
                    let Part::Block(block) =
                        store.parts(&[index.address(segment, block)], Access::Scan).await?.remove(0)
                    else {
                        unreachable!("an index leads only to blocks")
                    };
                    self.count_back(&block, range, lacking);
                }
            }
        }
        Ok(())
    }

    /// Counts a block's rows in `range` off those that are `lacking`. If it has enough, the range is made to start there.
    fn count_back(&self, block: &Block, range: &mut Range<Key>, lacking: &mut usize) {
        let partition = range.start.partition();
        let Some((_, rows)) = block.partitions_from(partition).next().filter(|own| own.0 == partition) else { return };
        let block = block.clone().padded(&self.layout);
        let columns = block.columns(self.layout.order());
        let start = columns.first_from(partition, rows.clone(), &range.start);
        let end = columns.first_from(partition, start..rows.end, &range.end);
        if end - start >= *lacking {
            range.start = columns.key(partition, end - *lacking);
        }
        *lacking = lacking.saturating_sub(end - start);
    }
}
