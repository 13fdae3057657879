//! The memory cache: blocks and indexes whose checksums have been verified, up to a number of bytes.
//!
//! It has two tiers, like RocksDB's high-priority pool. The indexes that lookups use may take most of the capacity, as one
//! saves a read for the keys of some twenty blocks; all else shares what they leave. In one tier the blocks that an epoch
//! misses would push out every index before the next epoch could show that it is used again.
//!
//! Eviction in each is `quick_cache`'s variant of CLOCK-Pro: a part that is read once leaves before any that is read again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::fast::FixedState;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use seamline_core::memory::Rebate;
use seamline_core::{Extent, ObjectName};

use crate::segment::{Address, Part};

/// The least capacity of a shard, in bytes. Nothing larger than its shard can be cached.
const MIN_SHARD_BYTES: u64 = 32 << 20;
const MAX_SHARDS: u64 = 32;
/// The share of a tier for parts that have been used again. The rest must hold a new part from one epoch until the next.
const HOT_SHARE: f64 = 0.8;

/// The hasher is fixed so that a simulation repeats exactly.
type Tier = Cache<Extent, Cached, ByBytes, FixedState>;

/// A part as the cache keeps it.
#[derive(Clone)]
pub(crate) struct Cached {
    part: Part,
    _rebate: Option<Arc<Rebate>>,
}

impl Cached {
    /// A part that was allocated for the current account, which doesn't pay for it while it is cached.
    pub fn of_reader(part: Part) -> Self {
        Self { _rebate: Rebate::new(part.memory_bytes()).map(Arc::new), part }
    }
}

impl From<Part> for Cached {
    fn from(part: Part) -> Self {
        Self { part, _rebate: None }
    }
}

pub(crate) struct MemoryCache {
    indexes: Tier,
    others: Tier,
    capacity_bytes: AtomicU64,
    /// The capacity that it began with, and has whenever other work leaves it that.
    pub full_capacity_bytes: u64,
    /// The bytes that have entered `indexes` since the capacity was last divided.
    promoted_bytes: AtomicU64,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Extent, Cached> for ByBytes {
    fn weight(&self, _: &Extent, cached: &Cached) -> u64 {
        cached.part.memory_bytes() as u64
    }
}

impl MemoryCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let shards = 1 << (capacity_bytes / MIN_SHARD_BYTES).clamp(1, MAX_SHARDS).ilog2();
        let [indexes, others] = [index_bytes(capacity_bytes), capacity_bytes].map(|bytes| {
            let mut options = OptionsBuilder::new();
            options.weight_capacity(bytes).shards(shards).hot_allocation(HOT_SHARE).ghost_allocation(1.0);
            let options = options.build().expect("a capacity is given");
            Cache::with_options(options, ByBytes, FixedState::default(), DefaultLifecycle::default())
        });
        Self {
            indexes,
            others,
            full_capacity_bytes: capacity_bytes,
            capacity_bytes: capacity_bytes.into(),
            promoted_bytes: 0.into(),
        }
    }

    pub fn get(&self, address: Address) -> Option<Part> {
        let promoted = address.is_index().then(|| self.indexes.get(&address.extent)).flatten();
        promoted.or_else(|| self.others.get(&address.extent)).map(|it| it.part)
    }

    /// The same for a lookup, which moves an index to the upper tier.
    pub fn get_for_lookup(&self, address: Address) -> Option<Part> {
        if !address.is_index() {
            return self.get(address);
        }
        let cached = self.indexes.get(&address.extent).or_else(|| {
            let (extent, index) = self.others.remove(&address.extent)?;
            self.insert_for_lookup(extent, index.clone());
            Some(index)
        });
        cached.map(|it| it.part)
    }

    pub fn get_block(&self, block: Extent) -> Option<Part> {
        self.others.get(&block).map(|it| it.part)
    }

    /// A block, for a reader that doesn't count as a use.
    pub fn peek(&self, block: Extent) -> Option<Part> {
        self.others.peek(&block).map(|it| it.part)
    }

    /// Whether it is here. This doesn't count as a use.
    pub fn contains(&self, extent: Extent) -> bool {
        self.others.contains_key(&extent) || self.indexes.contains_key(&extent)
    }

    pub fn insert(&self, extent: Extent, part: impl Into<Cached>) {
        self.others.insert(extent, part.into());
    }

    /// The same for a lookup, which puts an index in the upper tier.
    pub fn insert_for_lookup(&self, extent: Extent, cached: Cached) {
        let Part::Index(_) = cached.part else { return self.insert(extent, cached) };
        let promoted_bytes = self.promoted_bytes.fetch_add(cached.part.memory_bytes() as u64, Ordering::Relaxed);
        self.indexes.insert(extent, cached);
        if promoted_bytes >= self.capacity_bytes() / 64 {
            self.set_capacity(self.capacity_bytes());
        }
    }

    pub fn used_bytes(&self) -> u64 {
        self.indexes.weight() + self.others.weight()
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes.load(Ordering::Relaxed)
    }

    /// Whether it has so little room that an insert is likely to evict something.
    pub fn is_full(&self) -> bool {
        self.others.weight() >= self.others.capacity() / 8 * 7
    }

    /// Divides `bytes` between the tiers, and evicts what no longer fits.
    pub fn set_capacity(&self, bytes: u64) {
        let resize = |tier: &Tier, bytes| (bytes != tier.capacity()).then(|| tier.set_capacity(bytes));
        self.capacity_bytes.store(bytes, Ordering::Relaxed);
        self.promoted_bytes.store(0, Ordering::Relaxed);
        resize(&self.indexes, index_bytes(bytes));
        resize(&self.others, bytes.saturating_sub(self.indexes.weight()));
    }

    pub fn remove(&self, address: Address) -> Option<Part> {
        let promoted = address.is_index().then(|| self.indexes.remove(&address.extent)).flatten();
        self.others.remove(&address.extent).or(promoted).map(|(_, it)| it.part)
    }

    /// Drops all that is cached of these objects.
    pub fn forget(&self, objects: &BTreeSet<ObjectName>) {
        for tier in [&self.indexes, &self.others].into_iter().filter(|_| !objects.is_empty()) {
            tier.retain(|extent, _| !objects.contains(&extent.object));
        }
    }
}

/// The most bytes of the upper tier.
fn index_bytes(capacity_bytes: u64) -> u64 {
    capacity_bytes / 4 * 3
}
