//! Brings segments from the bucket into the caches, in few requests and bounded memory.
//!
//! A worker that has taken partitions over wants thousands of small segments at once, for all its views. So many requests
//! would swamp the bucket, until it seemed not to answer. Only a few are therefore in flight at a time. While one waits
//! for its turn, it grows to take in all else that is wanted from its *span* of an object; and no segment is in two.
//!
//! A request reserves its bytes before it is sent, and has put them into the caches before it releases them. Its callers
//! get only the parts that they asked for, so no segment outlives its reservation.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use seamline_core::{Extent, ObjectName, Result};
use tokio::time::Instant;

use crate::Bucket;
use crate::budget::{ByteBudget, detached};
use crate::segment::{Part, Stored};
use crate::storage::disk::DiskCache;
use crate::storage::memory::MemoryCache;
use crate::storage::window::Window;
use crate::storage::write_behind::Urgency;
use crate::trace::run::FETCHES_AT_ONCE;

/// The most that the starts of one request's segments lie apart, in bytes.
const SPAN_BYTES: u64 = 2 << 20;

/// Some parts of a segment.
pub(crate) type Parts = Arc<BTreeMap<Extent, Part>>;
type Segments = Arc<BTreeMap<Stored, Result<Parts>>>;
type Answer = BoxFuture<'static, Result<Segments>>;

/// An object, which of its spans, and which of the requests for that.
type Label = (ObjectName, u64, u64);

pub(crate) struct Fetcher {
    bucket: Bucket,
    disk: Arc<DiskCache>,
    memory: Arc<MemoryCache>,
    urgency: Urgency,
    window: Window,
    budget: ByteBudget,
    requests: Mutex<BTreeMap<Label, Request>>,
}

struct Request {
    /// Each segment, with the parts of it that callers wait for.
    segments: BTreeMap<Stored, BTreeSet<Extent>>,
    is_sent: bool,
    /// The request is given up once nobody waits for its answer.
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
    /// Its requests in flight come to `max_bytes` at most, or else there is only one.
    pub fn new(
        bucket: Bucket,
        disk: Arc<DiskCache>,
        memory: Arc<MemoryCache>,
        urgency: Urgency,
        max_bytes: u64,
    ) -> Self {
        let window = if matches!(urgency, Urgency::Prefetcher) { Window::yielding() } else { Window::fixed() };
        Self { bucket, disk, memory, urgency, window, budget: ByteBudget::new(max_bytes), requests: Mutex::default() }
    }

    /// Fetches a segment into the disk cache, and returns the `wanted` parts of it, perhaps among others. The memory
    /// cache gets the segment too if any part is wanted, or if the disk has no room.
    ///
    /// The segment joins a request at once, but that is sent only when first awaited. So a caller that asks for many
    /// before it awaits any gets them in the fewest requests.
    pub fn fetch(self: &Arc<Self>, segment: Stored, wanted: &[Extent]) -> impl Future<Output = Result<Parts>> + use<> {
        self.join(segment, wanted).map(move |segments| segments?[&segment].clone())
    }

    fn join(self: &Arc<Self>, segment: Stored, wanted: &[Extent]) -> Shared<Answer> {
        let span_bytes = (self.budget.capacity_bytes() / FETCHES_AT_ONCE as u64).clamp(1, SPAN_BYTES);
        let (object, span) = (segment.extent.object, segment.extent.offset / span_bytes);
        let (mut requests, mut number) = (self.requests.lock(), 0);
        for (label, request) in requests.range_mut((object, span, 0)..=(object, span, u64::MAX)) {
            if (!request.is_sent || request.segments.contains_key(&segment))
                && let Some(answer) = request.answer.upgrade()
            {
                request.segments.entry(segment).or_default().extend(wanted);
                return answer;
            }
            number = label.2 + 1;
        }
        let label = (object, span, number);
        let answer = detached(Pending(self.clone(), label).run()).boxed().shared();
        let (weak, wanted) = (answer.downgrade().expect("not yet polled"), wanted.iter().copied().collect());
        requests.insert(label, Request { segments: [(segment, wanted)].into(), is_sent: false, answer: weak });
        answer
    }

    /// Puts a segment's parts into the memory cache if they are needed there, and returns those that are `wanted`.
    fn keep(&self, segment: Stored, parts: Vec<(Extent, Part)>, wanted: &BTreeSet<Extent>) -> Parts {
        if !wanted.is_empty() || !self.disk.is_noted(segment.extent) {
            parts.iter().for_each(|(extent, part)| self.memory.insert(*extent, part.clone()));
        }
        Arc::new(parts.into_iter().filter(|(extent, _)| wanted.contains(extent)).collect())
    }
}

impl Pending {
    async fn run(self) -> Result<Segments> {
        let fetcher = &*self.0;
        let turn = fetcher.window.turn().await;
        let segments = self.with_request(|request| {
            request.is_sent = true;
            Vec::from_iter(request.segments.keys().copied())
        });
        let extents = Vec::from_iter(segments.iter().map(|segment| segment.extent));
        let end = extents.iter().map(|extent| extent.offset.saturating_add(extent.len)).max();
        let _reserved = fetcher.budget.reserve(end.expect("a segment") - extents[0].offset).await;
        let sent = Instant::now();
        let fetched = fetcher.bucket.get_together(&extents).await?;
        let (took, mut opened, mut sound) = (sent.elapsed(), Vec::new(), Vec::new());
        for (segment, bytes) in segments.into_iter().zip(fetched) {
            opened.push(
                bytes.and_then(|bytes| segment.open(&bytes).inspect(|_| sound.push((segment.extent.offset, bytes)))),
            );
            tokio::task::coop::consume_budget().await;
        }
        fetcher.disk.write(self.1.0, sound, fetcher.urgency).await;
        turn.end(took);
        // No caller can join it from here on, as it would ask for parts too late.
        let segments = self.with_request(|request| std::mem::take(&mut request.segments));
        let keep = |((segment, wanted), parts): (_, Result<_>)| {
            (segment, parts.map(|parts| fetcher.keep(segment, parts, &wanted)))
        };
        Ok(Arc::new(segments.into_iter().zip(opened).map(keep).collect()))
    }

    fn with_request<T>(&self, change: impl FnOnce(&mut Request) -> T) -> T {
        change(self.0.requests.lock().get_mut(&self.1).expect("it is listed"))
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
        let segment = Segment::pack(&layout, &Sorted::new(&layout, &rows, 1), usize::MAX, true).unwrap();
        for sequence in 0..20 {
            let (object, mut bytes) = (ObjectName::new(Generation(1), 0, sequence), Vec::new());
            segments.extend((0..50).flat_map(|_| [segment.append_to(object, &mut bytes).0; 2]));
            bucket.put(object, bytes.into()).await.unwrap();
        }
        let fetcher = |max_bytes| {
            let (disk, memory) = (DiskCache::open(None, u64::MAX).unwrap(), MemoryCache::new(0));
            Arc::new(Fetcher::new(bucket.clone(), Arc::new(disk), Arc::new(memory), Urgency::Foreground, max_bytes))
        };
        let (fetcher, tight) = (fetcher(u64::MAX), fetcher(2 * segments[0].extent.len));

        let began = tokio::time::Instant::now();
        let blocks = join_all(segments.iter().map(|&segment| fetcher.fetch(segment, &[]))).await;
        assert!(blocks.iter().all(Result::is_ok) && fetcher.requests.lock().is_empty());
        assert_eq!(began.elapsed().as_millis(), 100, "one request for each object");
        assert_eq!(fetcher.disk.uses(), 20, "and one write to the disk cache");

        let began = tokio::time::Instant::now();
        let blocks = join_all(segments[..20].iter().map(|&segment| tight.fetch(segment, &[]))).await;
        assert!(blocks.iter().all(Result::is_ok));
        assert_eq!(began.elapsed().as_millis(), 500, "ten segments, two at a time");

        segments[1500].extent.checksum = 0;
        let blocks = join_all(segments.iter().map(|&segment| fetcher.fetch(segment, &[]))).await;
        assert_eq!(Vec::from_iter(blocks.into_iter().filter_map(|it| Some(it.err()?.state))), [SqlState::CORRUPT]);
    }
}
