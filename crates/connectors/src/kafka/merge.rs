//! Merges a topic's partitions by their messages' timestamps, so that a key which has been in several ends with its latest value.
//!
//! > A message is taken only when no other partition is known to go on with an earlier one.
//!
//! Within a partition, offsets decide. The difficulty is a partition of which nothing has been fetched: it may be idle, or only
//! slow. So the merge goes in rounds, each of which asks the brokers twice where the partitions end. The messages before the first
//! ends are due. A partition is waited for until it reaches its second end, before which lies all that was written up to
//! [`GRACE`] after any message that is due.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rdkafka::Offset;
use rdkafka::consumer::base_consumer::PartitionQueue;

use super::brokers::{Brokers, Complaints};
use super::feed::{Feed, Fetched, Halt, Queue};
use super::progress::Progress;
use crate::job::DOWN;

/// A producer sends each partition's messages on their own, so an earlier one may reach its broker a little later.
const GRACE: Duration = Duration::from_millis(100);
const POLL_EVERY: Duration = Duration::from_millis(10);
/// How long one partition may hold up the others before the table counts as down.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);

struct Partition<'a> {
    feed: Feed<'a>,
    head: Option<Fetched<'a>>,
    /// Its first and its second end in this round.
    due: u64,
    end: u64,
}

pub struct Merge<'a> {
    brokers: &'a Brokers,
    /// By their numbers.
    partitions: Vec<Partition<'a>>,
    /// The partitions that have a head, by its timestamp.
    heads: BinaryHeap<Reverse<(Option<i64>, usize)>>,
    /// Those whose head is due.
    due: BTreeSet<usize>,
    /// Those that must get a head, or reach their end, before any message is taken.
    awaited: Vec<usize>,
    waited: Duration,
}

impl<'a> Merge<'a> {
    /// `queues` has one for each of the topic's partitions, in order.
    pub fn new(brokers: &'a Brokers, queues: &'a [PartitionQueue<Complaints>]) -> Self {
        let partition = |queue| Partition { feed: Feed::new(Queue::Partition(queue)), head: None, due: 0, end: 0 };
        let (heads, due, awaited, waited) = Default::default();
        Self { brokers, partitions: queues.iter().map(partition).collect(), heads, due, awaited, waited }
    }

    /// See [`Feed::holds`].
    pub fn holds(&self, partition: i32) -> bool {
        let Partition { feed, head, .. } = &self.partitions[partition as usize];
        head.is_some() || feed.holds(partition)
    }

    /// The next message, unless that must be waited for. The caller must add it to `progress` before it asks for another.
    pub fn next(&mut self, progress: &mut Progress) -> Result<Option<Fetched<'a>>, Halt> {
        while let Some(&index) = self.awaited.last() {
            let has_more = progress.next(index as i32) < self.partitions[index].end;
            if !self.fill(index, Duration::ZERO, progress)? && has_more {
                return self.wait_for(index, progress).map(|()| None);
            }
            let Partition { head, due, .. } = &self.partitions[index];
            match head {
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
        Ok(self.partitions[index].head.take())
    }

    /// Gives a partition a head if it can, and returns whether it has one.
    fn fill(&mut self, index: usize, timeout: Duration, progress: &mut Progress) -> Result<bool, Halt> {
        let Partition { feed, head, .. } = &mut self.partitions[index];
        if head.is_none() {
            *head = feed.next(timeout, progress)?;
            self.heads.extend(head.as_ref().map(|head| Reverse((head.timestamp_ms(), index))));
        }
        Ok(head.is_some())
    }

    fn wait_for(&mut self, index: usize, progress: &mut Progress) -> Result<(), Halt> {
        let began = Instant::now();
        if !self.fill(index, POLL_EVERY, progress)? && self.waited > STALL_TIMEOUT {
            let producer = self.brokers.settings.producer(index as i32);
            return Err(DOWN.error(format!("{producer} has messages that its broker doesn't send")).into());
        }
        self.waited += began.elapsed();
        Ok(())
    }

    /// Asks the brokers nothing until some partition has a message.
    fn begin_round(&mut self, progress: &mut Progress) -> Result<(), Halt> {
        let all = 0..self.partitions.len();
        for index in all.clone() {
            self.fill(index, Duration::ZERO, progress)?;
        }
        if self.heads.is_empty() {
            sleep(POLL_EVERY);
            return Ok(());
        }
        let ends = || self.brokers.offsets(0..all.end as i32, Offset::End);
        let first = ends()?;
        sleep(GRACE);
        let ends = first.into_values().zip(ends()?.into_values());
        for (partition, (due, end)) in self.partitions.iter_mut().zip(ends) {
            // Tansu names an end within the last batch. Then all that has been fetched is due.
            let is_understated = partition.head.as_ref().is_some_and(|head| head.offset() >= due);
            (partition.due, partition.end) = (if is_understated { u64::MAX } else { due }, end);
        }
        self.awaited.extend(all);
        Ok(())
    }
}
