//! The partition and the timestamp of each key's latest message, which show when another one comes too late.
//!
//! The [merge](super::merge) goes by each partition's next message. So it misplaces one that lies behind a later timestamp in its
//! own partition, as happens with several producers, and one that reaches Kafka long after it was made. Such a message must
//! not replace a newer one from another partition, or bring back a row that one has deleted.
//!
//! A key's value is its last message in the partition where it has had its highest [rank](Latest::rank). That depends only on what
//! the partitions hold, and not on the order in which they are read.
//!
//! > Each key's latest stamp is in memory, or else in a batch that has been admitted.
//!
//! Every stamp goes to a [table](super::stamps_table), in the batch that has its message's offset, and memory caches the recent
//! ones. A *watermark* bounds the timestamps of those that aren't cached. A message that is above the
//! watermark can't be older than any of them. So a topic whose messages come in order seldom has one looked up.

use std::collections::HashMap;
use std::mem::{replace, take};

use arrow::array::BinaryBuilder;
use seamline_core::Result;
use seamline_core::write::Put;

use super::history_token::LastReads;
use super::row_key::RowKey;
use super::share;
use super::stamps_table::{Latest, StampsTable};
use crate::job::Job;

/// About what a key takes in a hash table that is half full, besides its own bytes.
pub const BYTES_PER_KEY: usize = 80;

/// A message's partition and offset.
pub type Place = (i32, u64);

/// What decides between two messages of one key.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Stamp {
    pub place: Place,
    pub timestamp_ms: Option<i64>,
    /// Its place in upstream's log if it is a change event, and else 0.
    pub lsn: u64,
    /// See [`Message::gap`](super::message::Message::gap).
    pub gap: Option<u64>,
}

/// How a message relates to the last one of its key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Arrival {
    InOrder,
    /// A newer message has replaced the whole row, or deleted it.
    Superseded,
    /// A newer message has omitted a value or was rejected, so this one may still matter.
    TooLate,
}

/// The only writer of one table's stamps.
pub struct Stamps {
    table: StampsTable,
    /// The cache, in two generations.
    young: HashMap<RowKey, Latest>,
    old: HashMap<RowKey, Latest>,
    young_bytes: usize,
    /// In milliseconds since 1970.
    watermark: Option<i64>,
    /// Whether the latest commit may lack a stamp that has left the cache.
    is_unsettled: bool,
    /// The keys and the stamps that this batch has to store.
    noted: (BinaryBuilder, Vec<Latest>),
}

impl Stamps {
    /// For a session that starts from these committed offsets.
    pub fn new(table: StampsTable, offsets: &LastReads) -> Self {
        let watermark = offsets.values().filter_map(|read| read.max_timestamp_ms).max();
        let (young, old, young_bytes, is_unsettled, noted) = Default::default();
        Self { table, young, old, young_bytes, watermark, is_unsettled, noted }
    }

    /// Forgets all keys, for a batch that truncates the table.
    pub fn clear(&mut self) {
        (self.young, self.old, self.young_bytes, self.watermark) = Default::default();
    }

    /// Caches the stored stamps that may be newer than a batch's messages. All earlier batches must have been admitted.
    pub async fn load(&mut self, job: &Job, mut messages: Vec<(&[u8], Stamp)>) -> Result<()> {
        self.evict();
        messages.retain(|&(key, Stamp { timestamp_ms, .. })| {
            timestamp_ms.is_some() && timestamp_ms <= self.watermark && self.cached(key).is_none()
        });
        if messages.is_empty() {
            return Ok(());
        }
        let snapshot = match take(&mut self.is_unsettled) {
            true => job.settled().await?,
            false => job.source_writer.snapshot().await?,
        };
        let keys = Vec::from_iter(messages.into_iter().map(|(key, _)| key));
        for (index, latest) in self.table.get(&*snapshot, &keys).await? {
            self.cache(keys[index], latest);
        }
        Ok(())
    }

    /// How a message of the [loaded](Self::load) batch has arrived. One without a timestamp is never late.
    pub fn arrival(&self, key: &[u8], stamp: Stamp) -> Arrival {
        let is_newer = |latest: &&Latest| {
            latest.partition != stamp.place.0
                && self.as_latest(stamp, true).is_some_and(|own| latest.rank() > own.rank())
        };
        match self.cached(key).filter(is_newer) {
            None => Arrival::InOrder,
            Some(Latest { is_whole: true, .. }) => Arrival::Superseded,
            Some(_) => Arrival::TooLate,
        }
    }

    /// Makes a message the latest of its key.
    pub fn note(&mut self, key: &[u8], stamp: Stamp, is_whole: bool) {
        let Some(own) = self.as_latest(stamp, is_whole) else { return };
        let higher = self.cached(key).filter(|it| it.partition == own.partition && it.rank() > own.rank());
        let latest = Latest { is_whole, ..*higher.unwrap_or(&own) };
        self.cache(key, latest);
        self.noted.0.append_value(key);
        self.noted.1.push(latest);
    }

    /// The write of all that has been noted since the last call.
    pub fn put(&mut self) -> Result<Put> {
        self.table.put(self.noted.0.finish().iter().flatten(), &take(&mut self.noted.1))
    }

    fn as_latest(
        &self,
        Stamp { place: (partition, _), timestamp_ms, lsn, .. }: Stamp,
        is_whole: bool,
    ) -> Option<Latest> {
        Some(Latest { partition, timestamp_ms: timestamp_ms?, lsn: if self.table.has_lsn { lsn } else { 0 }, is_whole })
    }

    fn cached(&self, key: &[u8]) -> Option<&Latest> {
        self.young.get(key).or_else(|| self.old.get(key))
    }

    fn cache(&mut self, key: &[u8], latest: Latest) {
        if self.young.insert(key.into(), latest).is_none() {
            self.young_bytes += key.len() + BYTES_PER_KEY;
        }
    }

    /// Drops the older generation, if the younger has half of the cache's memory.
    fn evict(&mut self) {
        if 2 * self.young_bytes <= share::max_cached_stamps_bytes() {
            return;
        }
        (self.young_bytes, self.is_unsettled) = (0, true);
        let evicted = replace(&mut self.old, take(&mut self.young));
        self.watermark = evicted.into_values().map(|latest| latest.timestamp_ms).max().max(self.watermark);
    }
}
