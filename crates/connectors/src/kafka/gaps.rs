//! Which messages may be the first of their key behind one that compaction has removed.
//!
//! Compaction removes a message once a later one has its key. That loses nothing, unless the later one omits a value: the stored row
//! then has an older one than the message means. The later message was in the partition when the gap was found. So only the messages up
//! to the partition's end at that time are suspect, and of those only each key's first behind the last gap.

use std::collections::{BTreeMap, HashSet};

use super::row_key::RowKey;
use super::share;
use super::stamps::{BYTES_PER_KEY, Stamp};

/// How a reject's reason begins if the message is suspect. It stays so when it is decoded again.
pub const BEHIND_GAP: &str = "behind a gap in the topic: ";

/// The keys that have had a message since their partition's last gap.
#[derive(Default)]
pub struct KeysSinceGap {
    /// By partition, with the end of the gap.
    keys: BTreeMap<i32, (u64, HashSet<RowKey>)>,
    bytes: usize,
}

impl KeysSinceGap {
    /// Takes note of a message. Returns whether the one before it with this key may be missing.
    pub fn note(&mut self, key: &[u8], Stamp { place: (partition, _), gap, .. }: Stamp) -> bool {
        if self.keys.get(&partition).is_some_and(|&(end, _)| Some(end) != gap) {
            let outdated = self.keys.remove(&partition).into_iter().flat_map(|(_, keys)| keys);
            self.bytes -= outdated.map(|key| key.len() + BYTES_PER_KEY).sum::<usize>();
        }
        let Some(end) = gap else { return false };
        if self.bytes > share::max_cached_stamps_bytes() {
            *self = Self::default();
        }
        let is_first = self.keys.entry(partition).or_insert((end, HashSet::new())).1.insert(key.into());
        self.bytes += if is_first { key.len() + BYTES_PER_KEY } else { 0 };
        is_first
    }
}
