//! Brings segments from the bucket into the disk cache, in few requests.
//!
//! A worker that has taken partitions over wants thousands of small segments at once, for all its views. So many requests
//! would swamp the bucket, until it seemed not to answer. Only a few are therefore under way at a time. While one waits
//! for its turn, it grows to take in all else that is wanted from its *span* of an object; and no segment is in two.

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

use crate::segment::{Part, Stored};
use crate::storage::disk::DiskCache;
use crate::trace::run::FETCHES_AT_ONCE;
use crate::{Bucket, joined};

/// The most that the starts of one request's segments lie apart.
const SPAN_BYTES: u64 = 2 << 20;

/// A segment's parts, in the order in which they are stored.
pub(crate) type Parts = Arc<Vec<(Extent, Part)>>;
type Segments = Arc<BTreeMap<Stored, Result<Parts>>>;
type Answer = BoxFuture<'static, Result<Segments>>;

/// An object, which of its spans, and which of the requests for that.
type Label = (ObjectName, u64, u64);

pub(crate) struct Fetcher {
    bucket: Bucket,
    disk: Arc<DiskCache>,
    turns: Semaphore,
    requests: Mutex<BTreeMap<Label, Request>>,
}

struct Request {
    segments: BTreeSet<Stored>,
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

    /// The requests that are under way come to about `most_bytes` at most, or else to one segment each.
    pub async fn fetch(self: &Arc<Self>, segment: Stored, most_bytes: u64) -> Result<Parts> {
        let span_bytes = (most_bytes / FETCHES_AT_ONCE as u64).clamp(1, SPAN_BYTES);
        self.join(segment, segment.extent.offset / span_bytes).await?[&segment].clone()
    }

    fn join(self: &Arc<Self>, segment: Stored, span: u64) -> Shared<Answer> {
        let (mut requests, mut number) = (self.requests.lock(), 0);
        let object = segment.extent.object;
        for (label, request) in requests.range_mut((object, span, 0)..=(object, span, u64::MAX)) {
            if (!request.is_sent || request.segments.contains(&segment))
                && let Some(answer) = request.answer.upgrade()
            {
                request.segments.insert(segment);
                return answer;
            }
            number = label.2 + 1;
        }
        let label = (object, span, number);
        let answer = by_itself(Pending(self.clone(), label).run().boxed()).boxed().shared();
        let weak = answer.downgrade().expect("not yet polled");
        requests.insert(label, Request { segments: [segment].into(), is_sent: false, answer: weak });
        answer
    }
}

/// What has to wait goes on in a task, so that a reader that stops polling holds no turn.
async fn by_itself(mut answer: Answer) -> Result<Segments> {
    match futures::poll!(&mut answer) {
        Poll::Ready(segments) => segments,
        Poll::Pending => joined(AbortOnDropHandle::new(tokio::spawn(answer)).await),
    }
}

impl Pending {
    async fn run(self) -> Result<Segments> {
        let Fetcher { bucket, disk, turns, requests } = &*self.0;
        let _turn = turns.acquire().await;
        let segments = {
            let mut requests = requests.lock();
            let request = requests.get_mut(&self.1).expect("it is listed");
            request.is_sent = true;
            Vec::from_iter(request.segments.iter().copied())
        };
        let keep = |(segment, bytes): (Stored, Result<Bytes>)| {
            let parts = bytes.and_then(|bytes| {
                let parts = segment.open(&bytes)?;
                disk.write(segment.extent.object, segment.extent.offset, &bytes);
                Ok(Arc::new(parts))
            });
            (segment, parts)
        };
        let fetched = bucket.get_together(&Vec::from_iter(segments.iter().map(|it| it.extent))).await?;
        Ok(Arc::new(segments.into_iter().zip(fetched).map(keep).collect()))
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use arrow::datatypes::DataType;
    use futures::future::join_all;
    use seamline_core::{Changes, Generation, SqlState};

    use super::*;
    use crate::segment::Segment;
    use crate::{Layout, Sorted};

    #[tokio::test(start_paused = true)]
    async fn thousands_of_blocks_come_in_a_few_turns_and_a_damaged_one_fails_alone() {
        let bucket = Bucket::new(Arc::new(object_store::memory::InMemory::new())).slowed();
        let rows = Changes { columns: vec![Arc::new(Int64Array::from(vec![1]))], weights: vec![1].into() };
        let (layout, mut segments) = (Layout::new(vec![DataType::Int64], &[0], &[]), Vec::new());
        let segment = Segment::pack(&layout, &Sorted::new(&layout, &rows, 1), usize::MAX).unwrap();
        for sequence in 0..20 {
            let (object, mut bytes) = (ObjectName { generation: Generation(1), writer: 0, sequence }, Vec::new());
            segments.extend((0..50).flat_map(|_| [segment.append_to(object, &mut bytes).0; 2]));
            bucket.put(object, bytes.into()).await.unwrap();
        }
        let fetcher = Arc::new(Fetcher::new(bucket, Arc::new(DiskCache::open(None, u64::MAX).unwrap())));

        let began = tokio::time::Instant::now();
        let blocks = join_all(segments.iter().map(|&segment| fetcher.fetch(segment, u64::MAX))).await;
        assert!(blocks.iter().all(Result::is_ok) && fetcher.requests.lock().is_empty());
        assert_eq!(began.elapsed().as_millis(), 200, "after the first 32, one request for each object");

        segments[1500].extent.checksum = 0;
        let blocks = join_all(segments.iter().map(|&segment| fetcher.fetch(segment, u64::MAX))).await;
        assert_eq!(Vec::from_iter(blocks.into_iter().filter_map(|it| Some(it.err()?.state))), [SqlState::CORRUPT]);
    }
}
