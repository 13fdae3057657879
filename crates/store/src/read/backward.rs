//! Reading backwards, for an operator that needs the rows just before a place.

use std::ops::Range;

use seamline_core::Result;

use crate::{Key, Store, Trace};

impl Trace {
    /// A place in `range`, which lies within one partition, such that some run has `count` rows from there to the end of
    /// the range and none has more; or else its start. Unless the range is empty, the place is before its end.
    pub async fn start_before(&self, store: &Store, range: &Range<Key>, count: usize) -> Result<Key> {
        let (partition, mut range) = (range.start.partition(), range.clone());
        for run in &self.runs {
            let mut lacking = count.max(1);
            for entry in run.entries_within(&range).iter().rev().filter(|entry| !entry.gone.contains(&partition)) {
                let block = store.load(entry).await?;
                let Some((_, rows)) = block.partitions_from(partition).next().filter(|own| own.0 == partition) else {
                    continue;
                };
                let columns = block.columns(self.layout.order());
                let start = columns.first_from(partition, rows.clone(), &range.start);
                let end = columns.first_from(partition, start..rows.end, &range.end);
                if end - start >= lacking {
                    range.start = columns.key(partition, end - lacking);
                    break;
                }
                lacking -= end - start;
            }
        }
        Ok(range.start)
    }
}
