//! How far a consumer has read each partition, and which offsets it may pass without a message.
//!
//! > No offset is passed that may have had a message which the table needs, unless the user has accepted that.
//!
//! Retention removes a partition's first offsets, and the broker says so. Compaction leaves gaps in silence, as aborted
//! transactions do. A gap stops the table if it may have had [tombstones], and casts doubt on the [updates behind it](super::gaps).

use std::cell::OnceCell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::{Duration, Instant};

use rdkafka::Offset;
use seamline_core::Result;
use seamline_core::catalog::Relation;

use super::brokers::{Brokers, Offsets};
use super::history_token::{Gap, LastRead, LastReads, LeaderEpoch};
use super::settings::Start;
use super::{stop, tombstones};
use crate::moment::Moment;

/// How often the time at which an idle partition was complete is committed, in milliseconds.
const COMMIT_IDLE_EVERY_MS: i64 = 10_000;
/// The longest that an answer of [`tombstones`] is relied on, in milliseconds.
const CHECK_TOMBSTONES_EVERY_MS: i64 = 10_000;

/// Where partitions ended, when the brokers were asked at this time.
pub struct Ends {
    pub at: Moment,
    pub offsets: Offsets,
}

pub struct Progress<'a> {
    brokers: &'a Brokers,
    is_keyed: bool,
    /// Whether the table may have rows that the topic hasn't given it.
    is_attached: bool,
    /// Whether earlier sessions have stored rows whose keys may come again in any partition.
    has_merged_rows: bool,
    read: LastReads,
    clock_lag_ms: i64,
    /// As of when the table needs nothing of the partitions that it has no offsets for: of any, and of those seen empty since.
    unread_complete_at: Option<Moment>,
    empty_at: BTreeMap<i32, Moment>,
    /// The [`LastRead::earlier_ends`] of the partitions that begin anew.
    earlier_ends: BTreeMap<i32, Vec<u64>>,
    /// The partitions that have moved since the last batch.
    moved: BTreeSet<i32>,
    /// Where each partition ended before it was first fetched, if that is known.
    first_ends: Offsets,
    /// For each partition, an end that it has yet to reach, and the time of that.
    goals: BTreeMap<i32, (u64, Moment)>,
    /// Until when each partition is known to keep its unread tombstones.
    keeps_tombstones_until: BTreeMap<i32, Instant>,
    tombstone_retention_ms: OnceCell<Option<i64>>,
}

impl<'a> Progress<'a> {
    pub fn new(brokers: &'a Brokers, table: &Relation, read: LastReads, clock_lag_ms: i64) -> Self {
        let is_attached = table.source.as_ref().is_some_and(|source| source.attached.is_some());
        // A tombstone matters only to a row that the table has: from before its topic, or from another partition.
        let unread_complete_at = match read.values().min_by_key(|read| read.complete_at_ms) {
            _ if is_attached => None,
            Some(oldest) if table.merges_partitions() => oldest.complete_at(),
            _ => Some(Moment::now()),
        };
        Self {
            brokers,
            is_keyed: !table.key().is_empty(),
            is_attached,
            has_merged_rows: table.merges_partitions() && !read.is_empty(),
            read,
            clock_lag_ms,
            unread_complete_at,
            empty_at: BTreeMap::new(),
            earlier_ends: BTreeMap::new(),
            moved: BTreeSet::new(),
            first_ends: Offsets::new(),
            goals: BTreeMap::new(),
            keeps_tombstones_until: BTreeMap::new(),
            tombstone_retention_ms: OnceCell::new(),
        }
    }

    /// The offset at which a partition goes on.
    pub fn next(&self, partition: i32) -> u64 {
        self.read.get(&partition).map_or(0, LastRead::next)
    }

    pub fn leader_epochs(&self) -> BTreeMap<i32, LeaderEpoch> {
        self.read.iter().filter_map(|(&partition, read)| Some((partition, read.leader_epoch?))).collect()
    }

    /// Prepares for a partition's first fetch.
    pub fn start(&mut self, partition: i32, ends: Option<&Ends>) -> Result<()> {
        self.first_ends.extend(ends.and_then(|ends| ends.offsets.get_key_value(&partition)));
        let settings = &self.brokers.settings;
        if let Entry::Occupied(read) = self.read.entry(partition)
            && read.get().earlier_ends.len() < settings.earlier_starts.len()
        {
            let read = read.remove();
            self.earlier_ends.insert(partition, [&read.earlier_ends[..], &[read.next()]].concat());
        }
        if let Some(start) = &settings.start
            && let Some(&offset) = start.offsets.get(&partition)
        {
            // The message before shows how old a gap at the start is, and that a time has found the start behind one.
            let looks_back = self.is_attached
                && self.is_keyed
                && settings.starts.get(&partition).is_some_and(|&first| first < offset);
            self.skip_to(partition, offset - u64::from(looks_back));
        }
        // The fetch would only fail.
        if self.brokers.settings.starts.get(&partition).is_some_and(|&start| start > self.next(partition)) {
            self.check_range(partition)?;
        }
        Ok(())
    }

    /// Takes note of a message, which has no digest and no timestamp if it was too large to be read.
    pub fn take(&mut self, partition: i32, offset: u64, digest: Option<u32>, timestamp_ms: Option<i64>) -> Result<()> {
        self.check_hole(partition, offset, timestamp_ms)?;
        let read = self.entry(partition, offset);
        (read.last, read.digest, read.skipped) = (offset, digest, 0);
        read.max_timestamp_ms = read.max_timestamp_ms.max(timestamp_ms);
        Ok(())
    }

    /// Whether the table is to have a message that has been taken: its start covers that, and no earlier one has.
    pub fn is_wanted(&self, partition: i32, offset: u64, timestamp_ms: Option<i64>) -> bool {
        let settings = &self.brokers.settings;
        let covers = |start: &Option<Start>| start.as_ref().is_none_or(|it| it.covers(partition, offset, timestamp_ms));
        let mut earlier = settings.earlier_starts.iter().zip(&self.read[&partition].earlier_ends);
        covers(&settings.start) && !earlier.any(|(start, &end)| offset < end && covers(start))
    }

    /// Takes note of a transaction's marker.
    pub fn pass_marker(&mut self, partition: i32, offset: u64) -> Result<()> {
        self.check_hole(partition, offset, None).map(|()| self.skip_to(partition, offset + 1))
    }

    /// The end of the gap that makes a partition's last message suspect, if one does.
    pub fn gap_before(&self, partition: i32) -> Option<u64> {
        let read = self.read.get(&partition)?;
        read.gap.filter(|gap| gap.suspect_until.is_none_or(|until| read.last < until)).map(|gap| gap.end)
    }

    /// Whether a partition's last message was there when the topic was attached.
    pub fn is_in_backlog(&self, partition: i32) -> bool {
        self.is_attached && self.read.get(&partition).is_some_and(|read| read.last < read.backlog_end)
    }

    /// Takes note that a fetch has found no more messages. Compaction may have removed the last ones.
    pub fn reach_end(&mut self, partition: i32) -> Result<()> {
        let end = self.first_ends.get(&partition).copied().unwrap_or(0);
        self.check_hole(partition, end, None).map(|()| self.skip_to(partition, end))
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
        if low > next && (next > 0 || self.is_attached) {
            self.pass_gap(partition, low);
        }
        self.skip_to(partition, low);
        Ok(())
    }

    /// A partition that is still short of an earlier end keeps that as its goal, or a busy one might never reach any.
    pub fn aim_at(&mut self, Ends { at, offsets }: Ends) {
        for (partition, end) in offsets {
            self.goals.entry(partition).or_insert((end, at));
        }
    }

    /// The partitions that have moved since the last call.
    pub fn take_moved(&mut self) -> LastReads {
        for (partition, (end, at)) in take(&mut self.goals) {
            if self.next(partition) < end {
                self.goals.insert(partition, (end, at));
            } else if let Some(read) = self.read.get_mut(&partition) {
                let period = |ms| ms / COMMIT_IDLE_EVERY_MS;
                if read.has_unproven_gap || read.complete_at_ms.map(period) != Some(period(at.wall_ms)) {
                    self.moved.insert(partition);
                }
                read.set_complete_at(at);
            } else {
                self.empty_at.insert(partition, at);
            }
        }
        self.bound_gaps();
        let moved = take(&mut self.moved).into_iter().map(|partition| (partition, self.read[&partition].clone()));
        let moved = LastReads::from_iter(moved);
        for (_, read) in self.read.iter_mut().filter(|(at, read)| read.has_unproven_gap && moved.contains_key(at)) {
            read.has_unproven_gap = !read.was_complete_here(Moment::now());
        }
        moved
    }

    /// Finds out how far the messages behind new gaps are suspect, and forgets the gaps that have none left. While the brokers
    /// don't answer, all are.
    fn bound_gaps(&mut self) {
        let is_new = |partition: &i32| self.read[partition].gap.is_some_and(|gap| gap.suspect_until.is_none());
        let new = Vec::from_iter(self.moved.iter().copied().filter(is_new));
        let ends =
            if new.is_empty() { Offsets::new() } else { self.brokers.offsets(new, Offset::End).unwrap_or_default() };
        for (partition, read) in &mut self.read {
            let next = read.next();
            read.gap.take_if(|gap| {
                gap.suspect_until = gap.suspect_until.or(ends.get(partition).copied());
                gap.suspect_until.is_some_and(|until| until <= next)
            });
        }
    }

    /// Passes the offsets up to `end`, which have no messages. Fails if compaction may have removed a deletion from them.
    fn check_hole(&mut self, partition: i32, end: u64, behind_ms: Option<i64>) -> Result<()> {
        let (settings, next) = (&self.brokers.settings, self.next(partition));
        let exact_start = settings.start.as_ref().filter(|start| start.time.is_none());
        let first_needed = exact_start.and_then(|start| start.offsets.get(&partition)).map_or(next, |&it| it.max(next));
        if first_needed >= end || !self.is_keyed {
            return Ok(());
        }
        if self.tombstone_retention_ms.get().is_none() {
            let _ = self.tombstone_retention_ms.set(self.brokers.tombstone_retention_ms()?);
        }
        let Some(&Some(retention_ms)) = self.tombstone_retention_ms.get() else { return Ok(()) };
        let now = Instant::now();
        let may_have_rows = self.is_attached || next > 0 || self.has_merged_rows;
        if settings.has_deletions()
            && may_have_rows
            && settings.loss_accepted_until.get(&partition).is_none_or(|&until| until < end)
            && self.keeps_tombstones_until.get(&partition).is_none_or(|&until| until <= now)
        {
            let before_ms = self.read.get(&partition).and_then(|read| read.max_timestamp_ms);
            let (complete_at, clock_lag_ms) = (self.complete_at(partition), self.clock_lag_ms);
            let age = tombstones::Age { complete_at, before_ms, behind_ms, clock_lag_ms };
            let kept_ms = tombstones::kept_for_ms(self.brokers, partition, age, retention_ms)?;
            if kept_ms <= 0 {
                return Err(stop::compacted_unread(&settings.producer(partition), next..end, retention_ms));
            }
            let until = now + Duration::from_millis(kept_ms.min(CHECK_TOMBSTONES_EVERY_MS) as u64);
            self.keeps_tombstones_until.insert(partition, until);
            // An audit can't judge a table that may rightly have rows without messages.
            let (can_audit, read) = (!self.is_attached && !settings.is_partial, self.entry(partition, end - 1));
            read.has_unproven_gap |= can_audit && !read.was_complete_here(Moment::now());
        }
        self.pass_gap(partition, end);
        Ok(())
    }

    fn pass_gap(&mut self, partition: i32, end: u64) {
        self.entry(partition, end - 1).gap = self.is_keyed.then_some(Gap { end, suspect_until: None });
    }

    /// The table needs nothing more of what a partition had at this moment.
    fn complete_at(&self, partition: i32) -> Option<Moment> {
        match self.read.get(&partition) {
            Some(read) => read.complete_at(),
            None => self.empty_at.get(&partition).copied().or(self.unread_complete_at),
        }
    }

    fn skip_to(&mut self, partition: i32, next: u64) {
        if next > self.next(partition) {
            let read = self.entry(partition, next - 1);
            read.skipped = next - 1 - read.last;
        }
    }

    /// A partition that is about to move. One that is new here gets `last`.
    fn entry(&mut self, partition: i32, last: u64) -> &mut LastRead {
        self.moved.insert(partition);
        let complete_at = self.complete_at(partition);
        self.read.entry(partition).or_insert_with(|| {
            let backlog_end = self.first_ends.get(&partition).copied().unwrap_or(0);
            let mut earlier_ends = self.earlier_ends.remove(&partition).unwrap_or_default();
            earlier_ends.resize(self.brokers.settings.earlier_starts.len(), 0);
            let mut read = LastRead { last, backlog_end, earlier_ends, ..LastRead::default() };
            complete_at.into_iter().for_each(|at| read.set_complete_at(at));
            read
        })
    }
}
