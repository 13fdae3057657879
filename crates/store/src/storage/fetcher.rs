//! Brings blocks from the bucket into the disk cache, in few requests.
//!
//! A worker that has taken partitions over wants thousands of small blocks at once, for all its views. So many requests
//! would swamp the bucket, until it seemed not to answer. Only a few are therefore under way at a time. While one waits
//! for its turn, it grows to take in all else that is wanted from its *span* of an object; and no block is in two.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use seamline_core::{Extent, ObjectName, Result};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::storage::disk::DiskCache;
use crate::trace::run::FETCHES_AT_ONCE;
use crate::{Block, Bucket, joined};

/// The most that the starts of one request's blocks lie apart.
const SPAN_BYTES: u64 = 2 << 20;

type Blocks = Arc<BTreeMap<Extent, Result<Block>>>;
type Answer = BoxFuture<'static, Result<Blocks>>;

/// An object, which of its spans, and which of the requests for that.
type Label = (ObjectName, u64, u64);

pub(crate) struct Fetcher {
    bucket: Bucket,
    disk: Arc<DiskCache>,
    turns: Semaphore,
    requests: Mutex<BTreeMap<Label, Request>>,
}

struct Request {
    extents: BTreeSet<Extent>,
    is_sent: bool,
    /// It is given up once nobody waits for it.
    answer: WeakShared<Answer>,
}

/// A request's place in the list, for as long as it lives.
struct Pending(Arc<Fetcher>, Label);

impl Drop for Pending {
    fn drop(&mut self) {
        self.0.requests.lock().remove(&self.1);
    }
}

impl Fetcher {
    pub fn new(bucket: Bucket, disk: Arc<DiskCache>) -> Self {
        Self { bucket, disk, turns: Semaphore::new(FETCHES_AT_ONCE), requests: Mutex::default() }
    }

    /// The requests that are under way come to about `most_bytes` at most, or else to one block each.
    pub async fn fetch(self: &Arc<Self>, extent: Extent, most_bytes: u64) -> Result<Block> {
        let span_bytes = (most_bytes / FETCHES_AT_ONCE as u64).clamp(1, SPAN_BYTES);
        self.join(extent, extent.offset / span_bytes).await?[&extent].clone()
    }

    fn join(self: &Arc<Self>, extent: Extent, span: u64) -> Shared<Answer> {
        let (mut requests, mut number) = (self.requests.lock(), 0);
        for (label, request) in requests.range_mut((extent.object, span, 0)..=(extent.object, span, u64::MAX)) {
            if (!request.is_sent || request.extents.contains(&extent))
                && let Some(answer) = request.answer.upgrade()
            {
                request.extents.insert(extent);
                return answer;
            }
            number = label.2 + 1;
        }
        let label = (extent.object, span, number);
        let answer = by_itself(Pending(self.clone(), label).run().boxed()).boxed().shared();
        let weak = answer.downgrade().expect("not yet polled");
        requests.insert(label, Request { extents: [extent].into(), is_sent: false, answer: weak });
        answer
    }
}

/// What has to wait goes on in a task, so that a reader that stops polling holds no turn.
async fn by_itself(mut answer: Answer) -> Result<Blocks> {
    match futures::poll!(&mut answer) {
        Poll::Ready(blocks) => blocks,
        Poll::Pending => joined(AbortOnDropHandle::new(tokio::spawn(answer)).await),
    }
}

impl Pending {
    async fn run(self) -> Result<Blocks> {
        let Fetcher { bucket, disk, turns, requests } = &*self.0;
        let _turn = turns.acquire().await;
        let extents = {
            let mut requests = requests.lock();
            let request = requests.get_mut(&self.1).expect("it is listed");
            request.is_sent = true;
            Vec::from_iter(request.extents.iter().copied())
        };
        let keep = |(extent, bytes): (Extent, Result<Bytes>)| {
            let block = bytes.and_then(|bytes| {
                let block = Block::open(bytes)?;
                block.check_strings()?;
                disk.write(extent.object, extent.offset, block.bytes());
                Ok(block)
            });
            (extent, block)
        };
        Ok(Arc::new(extents.iter().copied().zip(bucket.get_together(&extents).await?).map(keep).collect()))
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use arrow::datatypes::DataType;
    use futures::future::join_all;
    use seamline_core::{Changes, Generation, SqlState};

    use super::*;
    use crate::{Layout, Sorted};

    #[tokio::test(start_paused = true)]
    async fn thousands_of_blocks_come_in_a_few_turns_and_a_damaged_one_fails_alone() {
        let bucket = Bucket::new(Arc::new(object_store::memory::InMemory::new())).slowed();
        let rows = Changes { columns: vec![Arc::new(Int64Array::from(vec![1]))], weights: vec![1].into() };
        let block = Block::pack(&Sorted::new(&Layout::new(vec![DataType::Int64], &[0], &[]), &rows, 1));
        let (len, checksum, mut extents) = (block.bytes().len() as u64, crc32fast::hash(block.bytes()), Vec::new());
        for sequence in 0..20 {
            let object = ObjectName { generation: Generation(1), writer: 0, sequence };
            bucket.put(object, block.bytes().repeat(50).into()).await.unwrap();
            extents.extend((0..100).map(|place| Extent { object, offset: place / 2 * len, len, checksum }));
        }
        let fetcher = Arc::new(Fetcher::new(bucket, Arc::new(DiskCache::open(None, u64::MAX).unwrap())));

        let began = tokio::time::Instant::now();
        let blocks = join_all(extents.iter().map(|&extent| fetcher.fetch(extent, u64::MAX))).await;
        assert!(blocks.iter().all(Result::is_ok) && fetcher.requests.lock().is_empty());
        assert_eq!(began.elapsed().as_millis(), 200, "after the first 32, one request for each object");

        extents[1500].checksum = 0;
        let blocks = join_all(extents.iter().map(|&extent| fetcher.fetch(extent, u64::MAX))).await;
        assert_eq!(Vec::from_iter(blocks.into_iter().filter_map(|it| Some(it.err()?.state))), [SqlState::CORRUPT]);
    }
}
