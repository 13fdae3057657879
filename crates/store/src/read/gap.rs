//! The rows of a large key that a lookup has counted but not read.
//!
//! One key may have more rows than memory holds, while a minimum needs just the first of them, and a count none. So a
//! segment or a block that lies wholly within one key stays unread, as a *gap*, until a reader needs its rows. Its bounds and the
//! sum of its weights are known, which is enough to pass over it.

use std::collections::BTreeMap;
use std::ops::Range;

use seamline_core::{Extent, Result};

use crate::block::{Pick, Size};
use crate::segment::{Address, Index, Part};
use crate::storage::store::Access;
use crate::trace::run::Entry;
use crate::{Key, Layout, Store};

/// The gaps of some keys, in no order.
#[derive(Clone, Default)]
pub(crate) struct Gaps {
    pub list: Vec<Gap>,
    /// Where they are read from, if there are any.
    store: Option<Store>,
}

/// An unread segment or block, all of whose rows are one key's.
#[derive(Clone)]
pub(crate) struct Gap {
    /// The index of the key, and its place.
    pub key: u32,
    pub prefix: Key,
    pub bounds: Range<Key>,
    pub size: Size,
    /// The block, or the root of the segment.
    address: Address,
    /// Whether its rows count with the opposite of their stored weights, as they already do in `size`.
    is_negated: bool,
}

impl Gap {
    /// The bytes that reading it fetches.
    pub fn extent(&self) -> Extent {
        self.address.extent
    }
}

/// A place within each of some keys, by the key's index.
pub(super) type Cuts = BTreeMap<u32, Key>;

impl Gaps {
    /// Takes a segment, or a block of it, as a gap if it lies wholly within the key at `prefix`. Says whether it does.
    pub fn try_add(
        &mut self,
        store: &Store,
        (key, prefix): (u32, &Key),
        entry: &Entry,
        block: Option<(&Index, usize)>,
    ) -> bool {
        let Some(segment) = entry.segment() else { return false };
        let is_negated = entry.is_negated;
        let (bounds, size, address) = match block {
            Some((index, at)) => {
                (index.bounds(&entry.bounds, at), size_of_block(index, at, is_negated), index.address(segment, at))
            }
            None => (&entry.bounds.start..&entry.bounds.end, entry.size, segment.root()),
        };
        let is_within = bounds.start.begins_with(prefix) && bounds.end.begins_with(prefix);
        if is_within && entry.keeps(prefix.partition()) {
            self.store.get_or_insert_with(|| store.clone());
            let bounds = bounds.start.clone()..bounds.end.clone();
            self.list.push(Gap { key, prefix: prefix.clone(), bounds, size, address, is_negated });
        }
        is_within
    }

    /// What all their rows come to.
    pub fn size(&self) -> Size {
        self.list.iter().map(|gap| gap.size).sum()
    }

    /// What all their rows take in memory, when they are read in `layout`.
    pub fn bytes_in(&self, layout: &Layout) -> usize {
        self.list.iter().map(|gap| gap.size.bytes_in(layout) as usize).sum()
    }

    /// Those of some adjacent keys, which are numbered from 0 again.
    pub fn slice(&self, keys: Range<usize>) -> Self {
        let within = self.list.iter().filter(|gap| keys.contains(&(gap.key as usize)));
        let list = within.map(|gap| Gap { key: gap.key - keys.start as u32, ..gap.clone() }).collect();
        Self { list, store: self.store.clone() }
    }

    /// For each key, the start of one of its gaps that are `chosen`: the `nth` lowest, given their number.
    pub fn nth_start(&self, is_chosen: impl Fn(&Gap) -> bool, nth: impl Fn(usize) -> usize) -> Cuts {
        self.nth_of(is_chosen, nth).map(|gap| (gap.key, gap.bounds.start.clone())).collect()
    }

    /// The gaps themselves.
    pub fn nth_of(&self, is_chosen: impl Fn(&Gap) -> bool, nth: impl Fn(usize) -> usize) -> impl Iterator<Item = &Gap> {
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        self.list.iter().filter(|gap| is_chosen(gap)).for_each(|gap| by_key.entry(gap.key).or_default().push(gap));
        by_key.into_values().map(move |mut gaps| {
            let nth = nth(gaps.len());
            *gaps.select_nth_unstable_by(nth, |a, b| a.bounds.start.cmp(&b.bounds.start)).1
        })
    }

    /// Reads the gaps that are wanted, all together, and says whether there were any. The rows of a block join `picks`,
    /// and a segment is replaced by a gap for each of its blocks.
    pub async fn read(
        &mut self,
        layout: &Layout,
        picks: &mut Vec<Pick<u32>>,
        is_wanted: impl Fn(&Gap) -> bool,
    ) -> Result<bool> {
        let Self { list, store: Some(store) } = self else { return Ok(false) };
        let wanted = Vec::from_iter(list.extract_if(.., |gap| is_wanted(gap)));
        let parts = store.parts(&Vec::from_iter(wanted.iter().map(|gap| gap.address)), Access::Lookup).await?;
        for (gap, part) in wanted.iter().zip(parts) {
            match part {
                Part::Block(block) => {
                    let block = if gap.is_negated { block.negated() } else { block };
                    picks.push(Pick { ranges: vec![(gap.key, 0..block.rows() as u32)], block: block.padded(layout) })
                }
                Part::Index(index) => list.extend((0..index.len()).map(|block| {
                    let (Range { start, end }, size) =
                        (index.bounds(&gap.bounds, block), size_of_block(&index, block, gap.is_negated));
                    let (bounds, address) = (start.clone()..end.clone(), index.address(gap.address.segment, block));
                    Gap { prefix: gap.prefix.clone(), bounds, size, address, ..*gap }
                })),
            }
        }
        Ok(!wanted.is_empty())
    }
}

fn size_of_block(index: &Index, block: usize, is_negated: bool) -> Size {
    if is_negated { index.size(block).negated() } else { index.size(block) }
}
