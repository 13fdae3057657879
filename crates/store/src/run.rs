//! A run: an immutable, sorted, added-up sequence of rows, in memory or in stored blocks.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use seamline_core::{Extent, ObjectName, Partition, Result};
use serde::{Deserialize, Serialize};

use crate::order::gallop;
use crate::{Key, Layout, Sorted, Store};

/// While a copy of this is alive, its worker reports the object as held, and the collector spares it.
pub(crate) type Hold = Arc<ObjectName>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Run {
    pub blocks: Vec<Block>,
    pub size: Size,
    /// No key is higher, partitions aside. It is known only for stored runs, where finding it would need a read.
    pub highest: Option<Key>,
    /// The objects that the blocks lie in, with their whole sizes.
    pub objects: Vec<(ObjectName, u64)>,
    #[serde(skip)]
    pub holds: Vec<Hold>,
}

/// What a run holds. After partitions have moved, these are estimates.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Size {
    pub rows: u64,
    pub bytes: u64,
    /// The sum of the weights.
    pub net_rows: i64,
    /// The rows with negative weights.
    pub retractions: u64,
}

impl Size {
    pub fn add(&mut self, rows: &Sorted) {
        self.rows += rows.len() as u64;
        self.bytes += rows.bytes() as u64;
        self.net_rows += rows.changes().net_rows();
        self.retractions += rows.changes().weights.iter().filter(|&&weight| weight < 0).count() as u64;
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Block {
    /// Its rows lie within. The starts and the ends both rise from block to block, but neighbours may overlap.
    pub bounds: Range<Key>,
    pub data: Data,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Data {
    Memory(Sorted),
    /// Of its rows, those in the listed partitions have gone to other workers.
    Stored(Extent, BTreeSet<Partition>),
}

impl Block {
    pub async fn load(&self, store: &Store) -> Result<Sorted> {
        match &self.data {
            Data::Memory(rows) => Ok(rows.clone()),
            Data::Stored(extent, gone) if gone.is_empty() => store.block(*extent).await,
            Data::Stored(extent, gone) => {
                let rows = store.block(*extent).await?;
                let kept = rows.deal(1, |partition| (!gone.contains(&partition)).then_some(0)).remove(0);
                Ok(kept.unwrap_or_else(|| rows.slice(0..0)))
            }
        }
    }

    pub fn extent(&self) -> Option<Extent> {
        match self.data {
            Data::Memory(_) => None,
            Data::Stored(extent, _) => Some(extent),
        }
    }
}

impl Run {
    pub fn in_memory(rows: Sorted) -> Self {
        let mut size = Size::default();
        size.add(&rows);
        let blocks = vec![Block { bounds: Key::everything(), data: Data::Memory(rows) }];
        Self { blocks, size, highest: None, objects: Vec::new(), holds: Vec::new() }
    }

    pub fn highest(&self, layout: &Layout) -> Option<Key> {
        match &self.blocks[..] {
            [Block { data: Data::Memory(rows), .. }] => highest_key(layout, rows),
            _ => self.highest.clone(),
        }
    }

    pub fn blocks_within(&self, range: &Range<Key>) -> &[Block] {
        let blocks = &self.blocks[self.blocks.partition_point(|block| block.bounds.end <= range.start)..];
        &blocks[..blocks.partition_point(|block| block.bounds.start < range.end)]
    }

    /// The first `count` rows that lie in `range`.
    pub async fn first_rows(
        &self,
        store: &Store,
        layout: &Layout,
        range: &Range<Key>,
        mut count: usize,
    ) -> Result<Vec<Sorted>> {
        let mut parts = Vec::new();
        for block in self.blocks_within(range) {
            let rows = block.load(store).await?;
            let within = rows.rows(layout).within(range);
            let taken = within.len().min(count);
            if taken > 0 {
                parts.push(rows.slice(within.start..within.start + taken));
            }
            count -= taken;
            if count == 0 {
                break;
            }
        }
        Ok(parts)
    }

    /// What a new owner of the partitions `kept` takes over of a stored run, whose old owner `had` those and maybe
    /// others. No rows are read.
    pub fn restricted_to(&self, kept: &BTreeSet<Partition>, had: &BTreeSet<Partition>) -> Option<Self> {
        let restrict = |block: &Block| {
            let Data::Stored(extent, gone) = &block.data else { panic!("a manifest names a run in memory") };
            let span = block.bounds.start.partition()..=block.bounds.end.partition();
            let lost = had.range(span.clone()).filter(|partition| !kept.contains(partition));
            let gone: BTreeSet<_> = gone.iter().chain(lost).copied().collect();
            let is_needed = kept.range(span).any(|partition| !gone.contains(partition));
            is_needed.then(|| Block { bounds: block.bounds.clone(), data: Data::Stored(*extent, gone) })
        };
        let blocks: Vec<_> = self.blocks.iter().filter_map(restrict).collect();
        let used: BTreeSet<_> = blocks.iter().filter_map(Block::extent).map(|extent| extent.object).collect();
        let objects = self.objects.iter().copied().filter(|(name, _)| used.contains(name)).collect();
        let share = kept.len() as f64 / had.len() as f64;
        let scaled = |count: u64| (count as f64 * share).ceil() as u64;
        let size = Size {
            rows: scaled(self.size.rows),
            bytes: scaled(self.size.bytes),
            net_rows: (self.size.net_rows as f64 * share).round() as i64,
            retractions: scaled(self.size.retractions),
        };
        (!blocks.is_empty()).then(|| Self { blocks, size, highest: self.highest.clone(), objects, holds: Vec::new() })
    }
}

/// The highest key in any partition, as a place in partition 0.
pub(crate) fn highest_key(layout: &Layout, sorted: &Sorted) -> Option<Key> {
    let (partitions, rows) = (sorted.partitions(), sorted.rows_by_key(layout));
    let end_of = |start: usize| {
        partitions.get(start).map(|&partition| gallop(start..partitions.len(), |row| partitions[row] == partition))
    };
    std::iter::successors(end_of(0), |&end| end_of(end)).map(|end| rows.key(end - 1).in_partition(0)).max()
}
