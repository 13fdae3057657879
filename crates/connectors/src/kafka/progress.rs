//! How far a consumer has read each partition, and which offsets it may pass without a message.
//!
//! > No offset is passed that may have had a message which the table needs, unless the user has accepted that.
//!
//! Retention removes a partition's first offsets, and the broker says so. Compaction leaves holes in silence, and they look
//! like those of transactions. A removed row is harmless, as a later one has replaced it. A removed tombstone is not, but Kafka
//! keeps each for `delete.retention.ms`. So a hole is harmless if the partition was read to its end more recently than that.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use seamline_core::Result;

use super::brokers::{Brokers, Offsets};
use super::history_token::{LastRead, LastReads};
use super::stop;

/// How often the time at which an idle partition was complete is committed, in milliseconds.
const COMMIT_IDLE_EVERY_MS: i64 = 10_000;

/// Where partitions ended, when the brokers were asked at this time.
pub struct Ends {
    pub at_ms: i64,
    pub offsets: Offsets,
}

pub struct Progress<'a> {
    brokers: &'a Brokers,
    read: LastReads,
    /// The partitions that have moved since the last batch.
    moved: BTreeSet<i32>,
    /// Where each partition ended before it was first fetched, if that is known.
    first_ends: Offsets,
    /// For each partition, an end that it has yet to reach, and the time of that.
    goals: BTreeMap<i32, (u64, i64)>,
    tombstone_retention_ms: OnceCell<Option<i64>>,
}

impl<'a> Progress<'a> {
    pub fn new(brokers: &'a Brokers, read: LastReads) -> Self {
        let (moved, first_ends, goals, tombstone_retention_ms) = Default::default();
        Self { brokers, read, moved, first_ends, goals, tombstone_retention_ms }
    }

    /// The offset at which a partition goes on.
    pub fn next(&self, partition: i32) -> u64 {
        self.read.get(&partition).map_or(0, LastRead::next)
    }

    /// Prepares for a partition's first fetch.
    pub fn start(&mut self, partition: i32, ends: Option<&Ends>) -> Result<()> {
        self.first_ends.extend(ends.and_then(|ends| ends.offsets.get_key_value(&partition)));
        if let Some(&offset) = self.brokers.settings.start.as_ref().and_then(|start| start.offsets.get(&partition)) {
            self.skip_to(partition, offset);
        }
        // The fetch would only fail.
        if self.brokers.settings.starts.get(&partition).is_some_and(|&start| start > self.next(partition)) {
            self.check_range(partition)?;
        }
        Ok(())
    }

    /// Takes note of a message, which has no digest and no timestamp if it was too large to be read.
    pub fn take(&mut self, partition: i32, offset: u64, digest: Option<u32>, timestamp_ms: Option<i64>) -> Result<()> {
        self.check_hole(partition, offset)?;
        let read = self.entry(partition, offset);
        (read.last, read.digest, read.skipped) = (offset, digest, 0);
        read.max_timestamp_ms = read.max_timestamp_ms.max(timestamp_ms);
        Ok(())
    }

    /// Moves on to librdkafka's `position`. If that is further, a transaction's marker lies just before it.
    pub fn pass_marker(&mut self, partition: i32, position: u64) -> Result<()> {
        self.check_hole(partition, position.saturating_sub(1)).map(|()| self.skip_to(partition, position))
    }

    /// Takes note that a fetch has found no more messages. Compaction may have removed the last ones.
    pub fn reach_end(&mut self, partition: i32) -> Result<()> {
        let end = self.first_ends.get(&partition).copied().unwrap_or(0);
        self.check_hole(partition, end).map(|()| self.skip_to(partition, end))
    }

    /// Fails unless the brokers have the offset at which a partition goes on, or the user has accepted the loss of it.
    pub fn check_range(&mut self, partition: i32) -> Result<()> {
        let (settings, next) = (&self.brokers.settings, self.next(partition));
        let (low, high) = self.brokers.watermarks(partition)?;
        let is_accepted = match settings.starts.get(&partition) {
            Some(&start) => low <= start,
            None => settings.is_partial && settings.starts.is_empty() && next == 0,
        };
        if high < next {
            return Err(stop::other_history(&settings.producer(partition), next - 1));
        } else if low > next && !is_accepted {
            return Err(stop::deleted_unread(&settings.producer(partition), next..low));
        }
        self.skip_to(partition, low);
        Ok(())
    }

    /// A partition that is still short of an earlier end keeps that as its goal, or a busy one might never reach any.
    pub fn aim_at(&mut self, Ends { at_ms, offsets }: Ends) {
        for (partition, end) in offsets {
            self.goals.entry(partition).or_insert((end, at_ms));
        }
    }

    /// The partitions that have moved since the last call.
    pub fn take_moved(&mut self) -> LastReads {
        for (partition, (end, at_ms)) in take(&mut self.goals) {
            if self.next(partition) < end {
                self.goals.insert(partition, (end, at_ms));
            } else if let Some(read) = self.read.get_mut(&partition) {
                let period = |ms| ms / COMMIT_IDLE_EVERY_MS;
                if read.complete_at_ms.replace(at_ms).map(period) != Some(period(at_ms)) {
                    self.moved.insert(partition);
                }
            }
        }
        take(&mut self.moved).into_iter().map(|partition| (partition, self.read[&partition].clone())).collect()
    }

    /// Fails if compaction may have removed a deletion between what has been read and `end`.
    fn check_hole(&self, partition: i32, end: u64) -> Result<()> {
        let settings = &self.brokers.settings;
        let read = self.read.get(&partition).filter(|read| read.next() < end && settings.has_deletions());
        let Some(complete_at_ms) = read.and_then(|read| read.complete_at_ms) else { return Ok(()) };
        if self.tombstone_retention_ms.get().is_none() {
            let _ = self.tombstone_retention_ms.set(self.brokers.tombstone_retention_ms()?);
        }
        let behind_ms = chrono::Utc::now().timestamp_millis() - complete_at_ms.max(settings.loss_accepted_at_ms);
        match self.tombstone_retention_ms.get() {
            Some(&Some(retention_ms)) if behind_ms > retention_ms => {
                Err(stop::compacted_unread(&settings.producer(partition), self.next(partition)..end, retention_ms))
            }
            _ => Ok(()),
        }
    }

    fn skip_to(&mut self, partition: i32, next: u64) {
        if next > self.next(partition) {
            let read = self.entry(partition, next - 1);
            read.skipped = next - 1 - read.last;
        }
    }

    /// A partition that is about to move. One that is new here gets `last`, and can have missed no deletion before now.
    fn entry(&mut self, partition: i32, last: u64) -> &mut LastRead {
        self.moved.insert(partition);
        let read = self.read.entry(partition).or_insert_with(|| LastRead { last, ..LastRead::default() });
        read.complete_at_ms.get_or_insert_with(|| chrono::Utc::now().timestamp_millis());
        read
    }
}
