//! Which partition a key goes to. That never changes while the key is in the topic, as readers know no order between partitions.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::Result;

use super::settings::Signature;
use super::topic::{Found, Ranges, Topic};

/// Over how many partitions a sink must spread its keys, so that none moves of those that sinks have sent within `all` of a topic.
pub fn count_in_use(topic: &Topic, all: &Ranges) -> Result<u32> {
    let any_count = || BTreeSet::from_iter(1..=all.len() as u32);
    let mut fitting = BTreeMap::new();
    topic.read(all, |Found { partition, key, value, signature, .. }| {
        // A tombstone may be for a key that another producer has misplaced.
        if let (Some(key), Some(_), Some(sink)) = (key, value, signature.and_then(Signature::parse)) {
            fitting.entry(sink).or_insert_with(any_count).retain(|&count| partition_of(key, count) == partition);
        }
        Ok(())
    })?;
    // The newest sink decides. It may have sent too few rows for that, and then leaves the choice to the one before it.
    let narrowed = |newer: BTreeSet<u32>, older| if newer.is_disjoint(older) { newer } else { &newer & older };
    Ok(*fitting.values().rev().fold(any_count(), narrowed).last().expect("a topic has partitions"))
}

/// A key's partition, as Kafka's Java client chooses it: by MurmurHash2.
pub fn partition_of(key: &[u8], partitions: u32) -> i32 {
    const SEED: u32 = 0x9747_b28c;
    const FACTOR: u32 = 0x5bd1_e995;
    let (words, rest) = key.as_chunks();
    let mut hash = words.iter().fold(SEED ^ key.len() as u32, |hash, &word| {
        let word = u32::from_le_bytes(word).wrapping_mul(FACTOR);
        hash.wrapping_mul(FACTOR) ^ (word ^ word >> 24).wrapping_mul(FACTOR)
    });
    if !rest.is_empty() {
        hash = (hash ^ rest.iter().rfold(0, |word, &byte| word << 8 | u32::from(byte))).wrapping_mul(FACTOR);
    }
    hash = (hash ^ hash >> 13).wrapping_mul(FACTOR);
    (((hash ^ hash >> 15) & 0x7fff_ffff) % partitions) as i32
}
