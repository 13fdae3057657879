//! The latest message of each key that a table has lately had, which shows when another one comes too late.
//!
//! The [merge](super::merge) goes by each partition's next message. So it misplaces one that lies behind a later timestamp in its
//! own partition, as happens with several producers, and one that reaches Kafka long after it was made. Such a message must
//! not replace a newer one from another partition. This is only in memory: journal/kafka-order.md says why.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::mem::take;

use super::reject::Place;

/// What decides between two messages of one key.
#[derive(Clone, Copy, PartialEq)]
pub struct Stamp {
    pub place: Place,
    pub timestamp_ms: Option<i64>,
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

/// About what a key takes in a hash table that is half full.
const BYTES_PER_KEY: usize = 64;

/// A key's latest message.
struct Latest {
    partition: i32,
    timestamp_ms: i64,
    /// Whether it was a whole row or a deletion.
    is_whole: bool,
}

/// Two generations of keys, by their hashes.
#[derive(Default)]
pub struct RecentKeys {
    hasher: RandomState,
    young: HashMap<u64, Latest>,
    old: HashMap<u64, Latest>,
}

impl RecentKeys {
    /// Takes note of a message, unless it is late. One without a timestamp never is.
    pub fn note(&mut self, key: &[u8], stamp: Stamp, is_whole: bool) -> Arrival {
        let Stamp { place: (partition, _), timestamp_ms: Some(timestamp_ms) } = stamp else { return Arrival::InOrder };
        let hash = self.hasher.hash_one(key);
        match self.young.get(&hash).or_else(|| self.old.get(&hash)) {
            Some(latest) if latest.partition != partition && latest.timestamp_ms > timestamp_ms => {
                if latest.is_whole {
                    Arrival::Superseded
                } else {
                    Arrival::TooLate
                }
            }
            _ => {
                self.young.insert(hash, Latest { partition, timestamp_ms, is_whole });
                Arrival::InOrder
            }
        }
    }

    /// Forgets the older generation, if the younger has half of `max_bytes`.
    pub fn trim(&mut self, max_bytes: usize) {
        if 2 * self.young.len() * BYTES_PER_KEY > max_bytes {
            self.old = take(&mut self.young);
        }
    }
}
