//! Merges a topic's partitions by their messages' timestamps, so that a key which has been in several ends with its latest value.
//!
//! > A message is taken only when no other partition is known to go on with an earlier one.
//!
//! Within a partition, offsets decide. The difficulty is a partition of which nothing has been fetched: it may be idle, or only
//! slow. So the merge goes in rounds, each of which asks the brokers twice where the partitions end. The messages before the first
//! ends are due. A partition is waited for until it reaches its second end, before which lies all that was written up to
//! [`GRACE`] after any message that is due.
//!
//! Each partition's messages wait in a buffer. One whose buffer is full is paused, and librdkafka later fetches the rest again.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rdkafka::Offset;
use rdkafka::consumer::Consumer as _;

use super::brokers::Brokers;
use super::feed::{Feed, Fetched, Halt, Polled, unpack};
use super::format::{Format, LsnFinder};
use super::packed::Packed;
use super::progress::Progress;
use super::share;
use crate::job::DOWN;

/// A producer sends each partition's messages on their own, so an earlier one may reach its broker a little later.
const GRACE: Duration = Duration::from_millis(100);
const POLL_EVERY: Duration = Duration::from_millis(10);
/// How long one partition may hold up the others before the table counts as down.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);

/// A message's timestamp, and its [place in upstream's log](LsnFinder) if it is a change event.
type Rank = (Option<i64>, Option<u64>);

#[derive(Default)]
struct Partition {
    /// The first of these is its *head*.
    buffer: VecDeque<Fetched<'static>>,
    bytes: usize,
    /// The offset behind the last message that was put into the buffer.
    next: u64,
    is_paused: bool,
    /// The rest of the batch in which it was paused, if that is being unpacked here.
    packed: Option<Packed>,
    /// Whether a fetch has found its end.
    has_ended: bool,
    /// Its first and its second end in this round.
    due: u64,
    end: u64,
}

pub struct Merge<'a> {
    brokers: &'a Brokers,
    pub feed: Feed<'a>,
    /// By their numbers.
    partitions: Vec<Partition>,
    /// The partitions that have a head, by its rank.
    heads: BinaryHeap<Reverse<(Rank, usize)>>,
    /// Those whose head is due.
    due: BTreeSet<usize>,
    /// Those that must get a head, or reach their end, before any message is taken.
    awaited: Vec<usize>,
    waited: Duration,
    /// The partition of the last message from the feed, until that has run dry.
    last_fed: Option<usize>,
    /// For change events in several partitions.
    lsns: Option<LsnFinder>,
}

impl<'a> Merge<'a> {
    pub fn new(brokers: &'a Brokers, partitions: usize, progress: &Progress) -> Self {
        let partition = |number| Partition { next: progress.next(number), ..Partition::default() };
        let settings = &brokers.settings;
        let lsns = (settings.format == Format::Debezium && partitions > 1)
            .then(|| LsnFinder::new(&settings.serialization, &settings.topic));
        let (feed, partitions) =
            (Feed::new(brokers, progress.leader_epochs()), (0..partitions as i32).map(partition).collect());
        let (heads, due, awaited, waited, last_fed) = Default::default();
        Self { brokers, feed, partitions, heads, due, awaited, waited, last_fed, lsns }
    }

    /// The next message, unless that must be waited for. The caller must add it to `progress` before it asks for another.
    pub fn next(&mut self, progress: &mut Progress) -> Result<Option<Fetched<'static>>, Halt> {
        while let Some(&index) = self.awaited.last() {
            let Partition { buffer, has_ended, due, end, .. } = &self.partitions[index];
            if buffer.is_empty() {
                if *has_ended {
                    progress.reach_end(index as i32)?;
                }
                // The rest of a batch may follow, beyond an end that was understated.
                if progress.next(index as i32) < *end || self.last_fed == Some(index) {
                    return self.wait_for(index).map(|()| None);
                }
            }
            match buffer.front() {
                Some(head) if head.offset() < *due => self.due.insert(index),
                _ => self.due.remove(&index),
            };
            self.awaited.pop();
            self.waited = Duration::ZERO;
        }
        if self.due.is_empty() {
            return self.begin_round(progress).map(|()| None);
        }
        let Reverse((_, index)) = self.heads.pop().expect("one that is due");
        self.awaited.push(index);
        self.pop(index).map(Some)
    }

    fn wait_for(&mut self, index: usize) -> Result<(), Halt> {
        let began = Instant::now();
        self.poll()?;
        // A process that was suspended has not waited for its brokers.
        self.waited += began.elapsed().min(POLL_EVERY);
        if self.waited > STALL_TIMEOUT {
            let producer = self.brokers.settings.producer(index as i32);
            return Err(DOWN.error(format!("{producer} has messages that its broker doesn't send")).into());
        }
        Ok(())
    }

    /// Asks the brokers nothing until some partition has a message.
    fn begin_round(&mut self, progress: &mut Progress) -> Result<(), Halt> {
        let all = 0..self.partitions.len();
        if self.heads.is_empty() {
            for index in all.filter(|&index| self.partitions[index].has_ended) {
                progress.reach_end(index as i32)?;
            }
            return self.poll();
        }
        let ends = || self.brokers.offsets(0..all.end as i32, Offset::End);
        let first = ends()?;
        sleep(GRACE);
        let ends = first.into_values().zip(ends()?.into_values());
        for (partition, (due, end)) in self.partitions.iter_mut().zip(ends) {
            // Tansu names an end within the last batch. Then all that has been fetched is due.
            let is_understated = partition.buffer.front().is_some_and(|head| head.offset() >= due);
            (partition.due, partition.end) = (if is_understated { u64::MAX } else { due }, end);
        }
        self.awaited.extend(all);
        Ok(())
    }

    /// Takes one message from the feed, of whichever partition.
    fn poll(&mut self) -> Result<(), Halt> {
        self.last_fed = None;
        match self.feed.poll(POLL_EVERY, |partition| self.partitions[partition as usize].next)? {
            None => {}
            Some(Polled::End(partition)) => self.partitions[partition as usize].has_ended = true,
            Some(Polled::Message(fetched)) => {
                let index = *self.last_fed.insert(fetched.partition() as usize);
                self.push(index, fetched.detached())?;
                if self.partitions[index].bytes > self.buffer_bytes() {
                    self.partitions[index].packed = self.feed.packed.take();
                    self.set_paused(index, true)?;
                }
            }
        }
        Ok(())
    }

    fn push(&mut self, index: usize, fetched: Fetched<'static>) -> Result<(), Halt> {
        let partition = &mut self.partitions[index];
        (partition.bytes, partition.next) = (partition.bytes + fetched.bytes(), fetched.offset() + 1);
        partition.buffer.push_back(fetched);
        if partition.buffer.len() == 1 { self.rank_head(index) } else { Ok(()) }
    }

    /// Change events of one millisecond go in upstream's order, since a truncation can't be applied after a later event.
    fn rank_head(&mut self, index: usize) -> Result<(), Halt> {
        let Some(head) = self.partitions[index].buffer.front() else { return Ok(()) };
        let lsn = self.lsns.as_mut().zip(head.value()).map_or(Ok(None), |(lsns, event)| lsns.find(event))?;
        self.heads.push(Reverse(((head.timestamp_ms(), lsn), index)));
        Ok(())
    }

    /// Takes a partition's head, and has its buffer filled again once that is half empty.
    fn pop(&mut self, index: usize) -> Result<Fetched<'static>, Halt> {
        let partition = &mut self.partitions[index];
        let head = partition.buffer.pop_front().expect("a partition with a head");
        partition.bytes -= head.bytes();
        self.rank_head(index)?;
        while self.partitions[index].is_paused && self.partitions[index].bytes <= self.buffer_bytes() / 2 {
            let Partition { packed, next, .. } = &mut self.partitions[index];
            match unpack(packed, |_| *next)? {
                Some(fetched) => self.push(index, fetched)?,
                None => self.set_paused(index, false)?,
            }
        }
        Ok(head)
    }

    fn set_paused(&mut self, index: usize, is_paused: bool) -> Result<(), Halt> {
        self.partitions[index].is_paused = is_paused;
        let (client, list) = (&self.brokers.client, self.brokers.list([(index as i32, Offset::Invalid)]));
        if is_paused { client.pause(&list) } else { client.resume(&list) }.map_err(Halt::Kafka)
    }

    /// The size at which a buffer is full.
    fn buffer_bytes(&self) -> usize {
        share::merge_bytes() / self.partitions.len()
    }
}
