//! The memory cache: blocks and indexes whose checksums have been verified, up to a number of bytes.
//!
//! Eviction is `quick_cache`'s variant of CLOCK-Pro. A part that is read once leaves before any that is read again, so
//! a scan doesn't push out what every epoch looks up.

use std::collections::BTreeSet;

use foldhash::fast::FixedState;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use seamline_core::{Extent, ObjectName};

use crate::segment::Part;

/// The least capacity of a shard, in bytes. Nothing larger than its shard can be cached.
const MIN_SHARD_BYTES: u64 = 16 << 20;
const MAX_SHARDS: u64 = 64;

/// The hasher is fixed so that a simulation repeats exactly.
pub(crate) struct MemoryCache(Cache<Extent, Part, ByBytes, FixedState>);

#[derive(Clone)]
struct ByBytes;

impl Weighter<Extent, Part> for ByBytes {
    fn weight(&self, _: &Extent, part: &Part) -> u64 {
        part.memory_bytes() as u64
    }
}

impl MemoryCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let shards = 1 << (capacity_bytes / MIN_SHARD_BYTES).clamp(1, MAX_SHARDS).ilog2();
        let options = OptionsBuilder::new().weight_capacity(capacity_bytes).shards(shards).build();
        let options = options.expect("a capacity is given");
        Self(Cache::with_options(options, ByBytes, FixedState::default(), DefaultLifecycle::default()))
    }

    pub fn get(&self, extent: Extent) -> Option<Part> {
        self.0.get(&extent)
    }

    /// The same, but it doesn't count as a use.
    pub fn peek(&self, extent: Extent) -> Option<Part> {
        self.0.peek(&extent)
    }

    /// Whether it is here. This doesn't count as a use.
    pub fn contains(&self, extent: Extent) -> bool {
        self.0.contains_key(&extent)
    }

    pub fn insert(&self, extent: Extent, part: Part) {
        self.0.insert(extent, part);
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.weight()
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.0.capacity()
    }

    /// Whether it has so little room that an insert is likely to evict something.
    pub fn is_full(&self) -> bool {
        self.used_bytes() >= self.capacity_bytes() / 8 * 7
    }

    pub fn set_capacity(&self, bytes: u64) {
        if bytes != self.0.capacity() {
            self.0.set_capacity(bytes);
        }
    }

    /// Drops all that is cached of these objects.
    pub fn forget(&self, objects: &BTreeSet<ObjectName>) {
        if !objects.is_empty() {
            self.0.retain(|extent, _| !objects.contains(&extent.object));
        }
    }
}
