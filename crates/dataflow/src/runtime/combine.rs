//! Adds up a shipment's rows on their sender, if that makes them few enough for the frames: a combiner, as in MapReduce.
//!
//! Each step of an aggregate puts out all the groups that it has met. So five steps that each meet all of 200,000 groups make 8 MB,
//! whose sum is 1.7 MB. Storing would add them up too, but the next stage would then wait for the slowest upload of any worker, and
//! for its own fetches.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use seamline_core::{Partition, Result, WorkerIndex};
use seamline_store::{ArrangementId, Block, Layout};

use crate::host::run_on;
use crate::{Host, shard};

/// The most rows that are added up as a sample, which takes about 2 ms. One partition may have all, as of a broadcast join's small side.
const MAX_SAMPLE_ROWS: usize = 1 << 16;

/// One receiver's rows of one arrangement.
pub(super) struct Share {
    pub receiver: WorkerIndex,
    pub id: ArrangementId,
    pub layout: Arc<Layout>,
    pub blocks: Vec<Block>,
}

impl Share {
    pub fn bytes(&self) -> u64 {
        self.blocks.iter().map(|block| block.bytes().len() as u64).sum()
    }

    /// Ranges of partitions that cut it into about `count` equal parts.
    pub fn shards(&self, count: u64) -> Vec<Range<Partition>> {
        let sizes = self.blocks.iter().flat_map(Block::partitions).map(|(partition, rows)| (partition, rows.len()));
        shard::ranges(sizes, count.max(1) as usize)
    }

    /// About what part of its rows their sum has, by those of one partition. If that has too many to try, all are taken to stay.
    fn kept_part(&self) -> f64 {
        let all = || self.blocks.iter().flat_map(Block::partitions);
        let Some((sample, _)) = all().next() else { return 0.0 };
        let rows: usize = all().filter(|(partition, _)| *partition == sample).map(|(_, rows)| rows.len()).sum();
        if rows > MAX_SAMPLE_ROWS {
            return 1.0;
        }
        Block::merge_within(&self.layout, &self.blocks, sample..sample + 1).len() as f64 / rows as f64
    }
}

/// The most bytes that any one receiver has, if each share has `bytes_of` it.
pub(super) fn widest(shares: &[Share], mut bytes_of: impl FnMut(&Share) -> u64) -> u64 {
    let mut by_receiver = BTreeMap::<_, u64>::new();
    shares.iter().for_each(|share| *by_receiver.entry(share.receiver).or_default() += bytes_of(share));
    by_receiver.into_values().max().unwrap_or(0)
}

/// The sums of the `shares`, if a sample says that no receiver's will have over `max_bytes`. Otherwise the shares as they are.
pub(super) async fn combine(host: &Host, shares: Vec<Share>, max_bytes: u64) -> Result<Vec<Share>> {
    let unpacked_bytes: usize = shares.iter().flat_map(|share| &share.blocks).map(Block::unpacked_bytes).sum();
    let mut kept_parts = BTreeMap::new();
    let estimate = |share: &Share| {
        (share.bytes() as f64 * *kept_parts.entry(share.id).or_insert_with(|| share.kept_part())) as u64
    };
    if unpacked_bytes > host.tuning.step_bytes() || widest(&shares, estimate) > max_bytes {
        return Ok(shares);
    }
    let task_bytes = shares.iter().map(Share::bytes).sum::<u64>() / host.threads as u64 + 1;
    let add_up = |share: Share| {
        let tasks = share.shards(share.bytes().div_ceil(task_bytes)).into_iter().map(|shard| {
            let (layout, blocks) = (share.layout.clone(), share.blocks.clone());
            run_on(&host.background, async move { Ok(Block::pack(&Block::merge_within(&layout, &blocks, shard))) })
        });
        let tasks = Vec::from_iter(tasks);
        async move {
            let blocks = try_join_all(tasks).await?.into_iter().filter(|block| block.rows() > 0).collect();
            Ok(Share { blocks, ..share })
        }
    };
    try_join_all(Vec::from_iter(shares.into_iter().map(add_up))).await
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use arrow::datatypes::DataType;
    use seamline_core::{Changes, RelationId};
    use seamline_store::Sorted;

    use super::*;

    #[test]
    fn a_partition_is_a_sample_only_while_it_is_small() {
        let layout = Arc::new(Layout::new(vec![DataType::Int64], &[0], &[]));
        let columns = vec![Arc::new(Int64Array::from_iter_values(0..MAX_SAMPLE_ROWS as i64)) as _];
        let rows = Changes { columns, weights: vec![1; MAX_SAMPLE_ROWS].into() };
        let id = ArrangementId { relation: RelationId::UNIT, index: 0 };
        for (partitions, kept_part) in [(64, 0.25), (1, 1.0)] {
            let blocks = vec![Block::pack(&Sorted::new(&layout, &rows, partitions)); 4];
            assert_eq!(Share { receiver: 0, id, layout: layout.clone(), blocks }.kept_part(), kept_part);
        }
    }
}
