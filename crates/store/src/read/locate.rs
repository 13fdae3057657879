//! Finding where the rows of many keys lie.
//!
//! Each run is descended from its manifest entries, by way of its segments' indexes, to blocks. Whatever is in memory is
//! searched at once. All else is put on one list for all runs and keys, which is read in large batches, so a lookup waits
//! for the disk a few times and not once for each key.
//!
//! A lookup holds the blocks that it has read until its rows are unpacked, and a short key doesn't say how large those are.
//! So one that is given a limit counts them as they come, and gives up beyond it: see [`slices`](super::slices).

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use seamline_core::{Result, batches, memory};

use crate::block::Pick;
use crate::order::gallop;
use crate::read::gap::Gaps;
use crate::read::probes::{Probes, Stretch};
use crate::segment::{Address, Index, Part, Route, Stored};
use crate::storage::store::Access;
use crate::trace::effort::Effort;
use crate::trace::run::{Entry, Place, Run};
use crate::{Block, Found, Key, Located, Rows, Sorted, Store, Trace};

/// How many blocks are searched together: enough for their cache misses to overlap, and few enough to stay in the processor's cache.
const BLOCKS_AT_ONCE: usize = 64;
/// The most bytes of rows that are unpacked together to be copied out of their blocks.
const COPY_BYTES: usize = 2 << 20;
/// On a node that has no memory to spare, a lookup may hold its limit over this.
const SHORTAGE_DIVISOR: usize = 8;

impl Trace {
    /// All rows of `keys`, which have the layout [`Layout::of_key`](crate::Layout::of_key).
    pub async fn lookup(&self, store: &Store, keys: &Sorted) -> Result<Found> {
        self.locate(store, keys).await?.all(None).await
    }

    /// Where those rows lie.
    pub async fn locate(&self, store: &Store, keys: &Sorted) -> Result<Located> {
        Ok(self.locate_within(store, keys, usize::MAX).await?.expect("there is no limit"))
    }

    /// The same, or `None` if it would have to hold over `max_bytes` of blocks that the cache lacked. One key has no limit.
    pub async fn locate_within(&self, store: &Store, keys: &Sorted, max_bytes: usize) -> Result<Option<Located>> {
        let max_bytes = if keys.len() > 1 { max_bytes } else { usize::MAX };
        match &self.prelocated {
            Some(ahead) => self.locate_with(ahead, store, keys, max_bytes).await,
            None => self.locate_in(&self.runs, store, keys, max_bytes).await,
        }
    }

    /// The same, in some of its runs.
    pub(super) async fn locate_in(
        &self,
        runs: &[Arc<Run>],
        store: &Store,
        keys: &Sorted,
        max_bytes: usize,
    ) -> Result<Option<Located>> {
        let located =
            Located { layout: self.layout.clone(), key_count: keys.len(), picks: Vec::new(), gaps: Gaps::default() };
        let (places, probes, hashes) = (keys.rows(&self.layout.of_key()), Probes::new(keys), OnceLock::new());
        let mut search =
            Search { store, keys, places, probes, hashes, located, queued: Vec::new(), missing: Vec::new() };
        runs.iter().filter(|_| !keys.is_empty()).for_each(|run| search.visit_run(run));
        search.search_queued();

        let mut held_bytes = 0;
        while !search.missing.is_empty() {
            let count = store.reads_at_once(search.missing.iter().rev().map(|(address, ..)| address));
            let batch = search.missing.split_off(search.missing.len() - count);
            let addresses = Vec::from_iter(batch.iter().map(|(address, ..)| *address));
            let picks_before = search.located.picks.len();
            for (part, (_, run, entry, wanted)) in store.parts(&addresses, Access::Lookup).await?.into_iter().zip(batch)
            {
                run.effort.add(1, Effort::READ);
                search.visit_part(part, run, entry, wanted);
            }
            search.search_queued();
            search.copy_out(picks_before);
            held_bytes += search.located.picks[picks_before..].iter().map(|it| it.block.memory_bytes()).sum::<usize>();
            // Any number of lookups may be under way, and not all blocks that they hold are in an account.
            if held_bytes > max_bytes.min(memory::available().max(max_bytes / SHORTAGE_DIVISOR)) {
                return Ok(None);
            }
        }
        Ok(Some(search.located))
    }
}

/// One lookup under way.
struct Search<'a> {
    store: &'a Store,
    keys: &'a Sorted,
    places: Rows<'a>,
    probes: Probes<'a>,
    /// The hash of each key, once a Bloom filter has needed them.
    hashes: OnceLock<Vec<u64>>,
    located: Located,
    /// Blocks that are in memory, and wait to be searched together.
    queued: Vec<(Block, Vec<Stretch>)>,
    /// The parts that are not in memory, each with its run, its segment's entry and the keys that it may have.
    missing: Vec<(Address, &'a Run, &'a Entry, Range<usize>)>,
}

impl<'a> Search<'a> {
    fn visit_run(&mut self, run: &'a Run) {
        let (mut entries, count) = (&run.entries[..], self.keys.len());
        while let Some(entry) = entries.split_off_first() {
            let segment = match &entry.place {
                Place::Stored(segment) => segment,
                Place::Memory(block) => {
                    self.visit_part(Part::Block(block.clone()), run, entry, 0..count);
                    continue;
                }
            };
            let mut wanted = self.places.within(&entry.bounds);
            // A key's rows lie between it and its successor, so a segment can start in the midst of them.
            let before =
                wanted.start.checked_sub(1).filter(|&key| self.places.key(key).successor() > entry.bounds.start);
            wanted.start = before.unwrap_or(wanted.start);
            if wanted.start == count {
                break;
            } else if wanted.is_empty() {
                let next = self.places.key(wanted.start);
                entries = &entries[entries.partition_point(|entry| entry.bounds.end <= next)..];
            } else if wanted.len() > 1 || !self.skip(wanted.start, entry, None) {
                wanted.start = self.first_reached(run, wanted.clone());
                if !wanted.is_empty() {
                    self.visit(segment.root(), run, entry, wanted);
                }
            }
        }
    }

    fn visit(&mut self, address: Address, run: &'a Run, entry: &'a Entry, wanted: Range<usize>) {
        match self.store.cached(address, Access::Lookup) {
            Some(part) => self.visit_part(part, run, entry, wanted),
            None => self.missing.push((address, run, entry, wanted)),
        }
    }

    fn visit_part(&mut self, part: Part, run: &'a Run, entry: &'a Entry, wanted: Range<usize>) {
        match part {
            Part::Block(block) => {
                run.effort.add(wanted.len(), Effort::SEARCHED_KEY);
                let block = entry.view(&self.located.layout, block);
                let stretches = self.probes.stretches(&block, wanted, |partition| !entry.keeps(partition));
                self.queued.extend((!stretches.is_empty()).then_some((block, stretches)));
                if self.queued.len() >= BLOCKS_AT_ONCE {
                    self.search_queued();
                }
            }
            Part::Index(index) => {
                let hashes = self.hashes.get_or_init(|| self.located.layout.of_key().key_hashes(self.keys.changes()));
                let segment = entry.segment().expect("only a stored segment has an index");
                run.effort.add(wanted.len(), Effort::FILTERED_KEY);
                for route in index.route(wanted, &self.places, hashes, |keys| self.first_reached(run, keys)) {
                    if !route.is_inner || !self.skip(route.keys.start, entry, Some((&index, route.block))) {
                        self.visit_block((&index, segment), route, run, entry);
                    }
                }
            }
        }
    }

    /// Visits a block that is in memory, and otherwise only the pages that it needs. From the bucket, the whole segment is as quick.
    fn visit_block(&mut self, (index, segment): (&Index, Stored), route: Route, run: &'a Run, entry: &'a Entry) {
        let address = index.address(segment, route.block);
        if let Some(part) = self.store.cached(address, Access::Lookup) {
            return self.visit_part(part, run, entry, route.keys);
        }
        let pages = index.route_to_pages((segment, &route), &self.places, self.hashes.get().expect("it was routed"));
        match pages.filter(|_| self.store.disk.is_noted(address.extent)) {
            Some(pages) => {
                tracing::trace!(name: "pages", count = pages.len(), "a lookup reads pages of a block");
                pages.into_iter().for_each(|(page, keys)| self.visit(page, run, entry, keys));
            }
            None => self.missing.push((address, run, entry, route.keys)),
        }
    }

    fn search_queued(&mut self) {
        self.located.search(&self.probes, std::mem::take(&mut self.queued));
    }

    /// The first of some keys that is not above all of a run's, or else their end.
    ///
    /// Where keys grow with time, every insert is above the older runs. A Bloom filter would not spare those runs: among
    /// the hundreds of new keys that fall at the end of each partition, it nearly always finds a false positive.
    fn first_reached(&self, run: &Run, mut keys: Range<usize>) -> usize {
        let (Some(highest), partitions, mut place) = (&run.highest, self.keys.partitions(), Key::default()) else {
            return keys.start;
        };
        while let Some(key) = keys.clone().next() {
            self.places.write_key(key, &mut place);
            if !place.is_above_in_any_partition(highest) {
                break;
            }
            keys.start = gallop(keys.clone(), |next| partitions[next] == partitions[key]);
        }
        keys.start
    }

    /// Leaves a segment or one of its blocks unread if all its rows are one key's, and says whether they are.
    fn skip(&mut self, key: usize, entry: &Entry, block: Option<(&Index, usize)>) -> bool {
        self.located.gaps.try_add(self.store, (key as u32, &self.places.key(key)), entry, block)
    }

    /// Copies the rows of the picks from `first` on into a block of their own, where they are few among their blocks' rows.
    /// A lookup of scattered keys would otherwise hold a block in memory for each, whether or not the cache does.
    fn copy_out(&mut self, first: usize) {
        let is_sparse = |pick: &mut Pick<u32>| {
            pick.rows().map(|rows| rows.len()).sum::<usize>() * 2 < pick.block.rows() && pick.bytes() <= COPY_BYTES
        };
        let sparse = Vec::from_iter(self.located.picks.extract_if(first.., is_sparse));
        for some in batches::cut(sparse.iter().map(Pick::bytes), COPY_BYTES) {
            self.located.add_merged(self.keys, &sparse[some]);
        }
    }
}
