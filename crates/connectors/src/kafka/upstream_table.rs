//! Which table upstream a message is of, for topics to which several are [routed](super::routed).

/// A digest of the name of an upstream table. Its lowest bit says whether that name is from the message's key, or from its `source`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct UpstreamTable(pub u32);

impl UpstreamTable {
    /// The table that a key's routing field names.
    pub fn in_key(name: &str) -> Self {
        Self(crc32fast::hash(name.as_bytes()) | 1)
    }

    /// The table whose name in an event's `source` has this digest.
    pub fn in_source(digest: u32) -> Self {
        Self(digest & !1)
    }

    /// Whether its name is from the key. Only then do its tombstones name it too.
    pub fn is_in_key(self) -> bool {
        self.0 & 1 == 1
    }

    /// Whether it is known to be another table than `other`.
    pub fn differs_from(self, other: Self) -> bool {
        self != other && self.is_in_key() == other.is_in_key()
    }
}
