//! Reading a trace in order, a page at a time. A page is first found, by searching blocks in place, and then unpacked
//! as far as its reader needs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use arrow::array::BooleanArray;
use arrow::buffer::BooleanBuffer;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::{Changes, Partition, Result};

use super::decoded::Decoded;
use super::filter::{self, RuntimeFilter};
use super::gap::Gaps;
use super::probes::{Probes, Stretch};
use super::vector::{Bounds, Vector};
use crate::block::{Pick, unpack, unpack_sorted, unpack_to_repack};
use crate::order::Columns;
use crate::segment::{Address, Index, Part};
use crate::storage::store::Access;
use crate::trace::effort::Effort;
use crate::trace::run::{Entry, Place, Run};
use crate::{Block, Key, Layout, Located, Sorted, Store, Trace};

/// A block of over this many bytes has a very large row. One from each of many runs would not fit in memory.
const LARGE_BLOCK_BYTES: usize = 1 << 20;

/// All the rows from the start of a range to some place in it.
pub struct Page {
    layout: Arc<Layout>,
    picks: Vec<Pick<Partition>>,
    /// Only a page that is one large key has any, and only [`Self::by_key`] reads them.
    gaps: Gaps,
    /// See [`Self::shared`].
    decoded: Option<Decoded>,
    cut: Cut,
    /// Where the page begins.
    pub start: Key,
    /// Where the page ends.
    pub end: Key,
}

/// Where a page may end.
#[derive(Clone, Copy, PartialEq)]
pub enum Cut {
    /// Between any two rows.
    Anywhere,
    /// Only between keys. A page is then either small enough, or just one key.
    BetweenKeys,
}

/// What may still be added to a page.
#[derive(Clone, Copy)]
struct Allowance {
    rows: usize,
    /// Once they are unpacked.
    bytes: usize,
}

impl Trace {
    /// All that another worker needs to read `range`: where its segments lie, and a copy of its rows that are
    /// still in memory. Committed or not, nothing is left out.
    pub fn replica(&self, range: &Range<Key>) -> Self {
        let range = &self.layout.needed_for(range);
        let narrow_entry = |entry: &Entry| match &entry.place {
            // A block that lacks columns goes whole, as it might be far larger with them.
            Place::Memory(block) if self.layout.padding_bytes(entry.size.columns as usize) == 0 => {
                let rows = Page::of_block(&self.layout, block, range).sorted(None);
                Entry { place: Place::Memory(Block::pack(&rows)), ..entry.clone() }
            }
            _ => entry.clone(),
        };
        let narrow = |run: &Arc<Run>| {
            let entries = run.entries_within(range).iter().map(narrow_entry).collect();
            Arc::new(Run { entries, size: run.size, ..Run::default() })
        };
        Self::new(self.layout.clone(), self.runs.iter().map(narrow).collect())
    }

    /// Brings about the first `rows` of `range` into the disk cache, many segments at a time, ahead of reading them in pages.
    pub async fn prefetch(&self, store: &Store, range: &Range<Key>, rows: usize) -> Result<()> {
        let (share, mut fetches) = (rows as f64 / self.stored_rows().max(1) as f64, Vec::new());
        for run in &self.runs {
            let entries = run.entries_within(range).iter().take((run.entries.len() as f64 * share).ceil() as usize);
            fetches.extend(entries.filter(|entry| !store.is_local(entry)).filter_map(Entry::segment));
        }
        let at_once = store.fetches_at_once(fetches.iter().map(|segment| segment.extent));
        let fetches: Vec<_> = fetches.chunks(1).map(|segment| store.make_local(segment)).collect();
        stream::iter(fetches).buffered(at_once).try_for_each(async |_| Ok(())).await
    }

    /// Finds the rows from the start of `range`, until its end or until about `max_rows`. It always gets somewhere.
    /// Where rows are wider than usual it takes fewer: no more bytes than twice that many average rows have.
    pub async fn page(&self, store: &Store, range: &Range<Key>, mut max_rows: usize, cut: Cut) -> Result<Page> {
        let (store, max_bytes) = (&*store.for_scan(), max_rows.saturating_mul(self.row_bytes()));
        let shorter = self.end_among_large_rows(range, max_bytes, cut).map(|end| range.start.clone()..end);
        let range = shorter.as_ref().unwrap_or(range);
        loop {
            let mut page = pin!(self.page_of_rows(store, range, Allowance { rows: max_rows, bytes: max_bytes }, cut));
            let page = match futures::poll!(&mut page) {
                Poll::Ready(page) => page?,
                Poll::Pending => {
                    // Any error is left for the page to meet.
                    let ahead = self.prefetch(store, range, max_rows.saturating_mul(2));
                    futures::join!(page, self.preload(store, range), ahead).0?
                }
            };
            if page.bytes() / 2 <= max_bytes || max_rows <= 1 || page.rows() > max_rows.saturating_mul(2) {
                return Ok(page.trimmed(max_rows, max_bytes));
            }
            max_rows = (max_bytes / (page.bytes() / page.rows())).clamp(1, max_rows / 2);
        }
    }

    /// Where a page from the start of `range` has `max_bytes` at the latest, if runs have segments of very large rows there.
    /// Their bounds tell, so no such row is read only to learn that it belongs to a later page.
    fn end_among_large_rows(&self, range: &Range<Key>, max_bytes: usize, cut: Cut) -> Option<Key> {
        let is_large = |entry: &&Entry| entry.size.unpacked_bytes > entry.size.rows * LARGE_BLOCK_BYTES as u64;
        let enough = max_bytes / LARGE_BLOCK_BYTES + 3;
        let runs = self.runs.iter().filter(|run| run.size.unpacked_bytes > LARGE_BLOCK_BYTES as u64);
        let mut large =
            Vec::from_iter(runs.flat_map(|run| run.entries_within(range).iter().take(enough).take_while(is_large)));
        large.retain(|entry| entry.kept.is_none() && (entry.bounds.start >= range.start || entry.size.rows == 1));
        large.sort_by_key(|entry| &entry.bounds.start);
        // The segments before the end must lie wholly within the page, or it might have next to nothing.
        let (mut bytes, mut reach) = (0, &range.start);
        large.into_iter().find_map(|Entry { bounds, size, .. }| {
            let end = if cut == Cut::Anywhere { bounds.start.clone() } else { Key::start_of(bounds.start.partition()) };
            let is_full = bytes > 0 && bytes + size.unpacked_bytes as usize / 2 > max_bytes;
            if !is_full {
                (bytes, reach) = (bytes + size.unpacked_bytes as usize, reach.max(&bounds.end));
            }
            (is_full && end >= *reach).then_some(end)
        })
    }

    /// Reads the blocks of all runs in which `range` begins into the memory cache, in two batches. A page visits one run after
    /// another, so it would wait for the disk or the bucket twice for each.
    async fn preload(&self, store: &Store, range: &Range<Key>) -> Result<()> {
        let entries = self.runs.iter().filter_map(|run| run.entries_within(range).first());
        let begun = entries.filter(|entry| entry.bounds.start <= range.start);
        let is_small = |address: &Address| address.extent.len <= LARGE_BLOCK_BYTES as u64;
        let roots = Vec::from_iter(begun.filter_map(|entry| Some(entry.segment()?.root())).filter(is_small));
        let first_block = |(root, part): (&Address, Part)| match part {
            Part::Index(index) => Some(index.address(root.segment, index.block_at(&range.start))),
            Part::Block(_) => None,
        };
        let blocks = roots.iter().zip(store.parts(&roots, Access::Scan).await?).filter_map(first_block);
        let blocks = Vec::from_iter(blocks.filter(is_small));
        store.parts(&blocks, Access::Scan).await.map(drop)
    }

    /// Shares the rows out by how dense each run is on average. Where that misleads, as when each of many runs has a stretch
    /// of keys to itself, the page comes out short, and is found again by how many of its rows each run had.
    async fn page_of_rows(&self, store: &Store, range: &Range<Key>, most: Allowance, cut: Cut) -> Result<Page> {
        let starts_in = |run: &Run| {
            run.entries_within(range).first().map(|entry| entry.bounds.start.partition().max(range.start.partition()))
        };
        let first = self.runs.iter().filter_map(|run| starts_in(run)).min();
        let density = |run: &Arc<Run>| if starts_in(run) == first { run.density() } else { 0.0 };
        let (page, found) =
            self.page_by_density(store, range, most, cut, self.runs.iter().map(density).collect()).await?;
        let is_short = (1..most.rows / 8).contains(&page.rows()) && page.bytes() < most.bytes / 8;
        if !is_short || page.end == range.end {
            return Ok(page);
        }
        let (again, _) = self.page_by_density(store, range, most, cut, found).await?;
        Ok(if again.end > page.end { again } else { page })
    }

    /// A page in which each run may have rows in proportion to its density, and how many each then has.
    async fn page_by_density(
        &self,
        store: &Store,
        range: &Range<Key>,
        most: Allowance,
        cut: Cut,
        mut densities: Vec<f64>,
    ) -> Result<(Page, Vec<f64>)> {
        let mut page = Page::new(&self.layout, range, cut);
        let runs = self.runs.iter().map(|run| run.entries_within(range)).enumerate();
        let mut runs = Vec::from_iter(runs.filter(|(_, entries)| !entries.is_empty()));
        runs.sort_by(|(a, _), (b, _)| densities[*b].total_cmp(&densities[*a]));
        // Most rows are shared out among the runs that have begun. The densest sets the end, and the rest are kept for
        // any that is dense just here: without them, the page would be cut short by whichever of many runs is.
        let total = runs.iter().map(|(run, _)| densities[*run]).sum::<f64>().max(f64::MIN_POSITIVE);
        let (mut allowed, mut spare) = (Allowance { rows: 0, bytes: 0 }, most.rows / 5);
        let (access, mut next_segments) = (store.access_for_scan(self.unpacked_bytes()), Vec::new());
        let mut run_of_pick = Vec::new();
        for (run, entries) in runs {
            let share = (0.8 * most.rows as f64 * densities[run] / total) as usize;
            allowed.rows = share.max(1).saturating_add(allowed.rows);
            // Any run may have all the wide rows here. A page that is too large is found again, but must not be read first.
            allowed.bytes = most.bytes.saturating_mul(2).max(1);
            self.runs[run].effort.add(1, Effort::RANGE);
            let mut rest = entries;
            while let Some(entry) = rest.first().filter(|entry| entry.bounds.start < page.end) {
                page.add_segment(store, entry, &mut allowed, access).await?;
                rest = &rest[1..];
            }
            let is_large = |pick: &Pick<Partition>| pick.block.bytes().len() > LARGE_BLOCK_BYTES;
            let has_large = page.picks[run_of_pick.len()..].iter().any(is_large);
            run_of_pick.resize(page.picks.len(), run);
            if has_large {
                if let Some(end) = page.end_for_bytes(most.bytes) {
                    page.end = end;
                }
                let picks = std::mem::take(&mut page.picks).into_iter().zip(run_of_pick);
                (page.picks, run_of_pick) = picks.filter_map(|(pick, run)| Some((page.cut_off(pick)?, run))).unzip();
            }
            // The next page will enter about as many segments as this one has.
            let entered = entries[..entries.len() - rest.len()].iter().filter(|it| it.bounds.start >= range.start);
            next_segments.extend(rest.iter().take(entered.count()).filter_map(Entry::extent));
            allowed.rows = allowed.rows.saturating_add(std::mem::take(&mut spare));
        }
        if access == Access::BulkScan && !next_segments.is_empty() {
            store.disk.read_ahead(next_segments);
        }
        densities.fill(0.0);
        for (pick, run) in page.picks.iter_mut().zip(run_of_pick) {
            if page.end < range.end {
                pick.end_at(&self.layout, &page.end);
            }
            densities[run] += pick.rows().map(|rows| rows.len()).sum::<usize>() as f64;
        }
        page.picks.retain(|pick| !pick.ranges.is_empty());
        Ok((page, densities))
    }
}

impl Page {
    /// The number of rows, before they are added up.
    pub fn rows(&self) -> usize {
        self.picks.iter().flat_map(Pick::rows).map(|rows| rows.len()).sum::<usize>() + self.gaps.size().rows as usize
    }

    /// About what they would take in memory.
    pub fn bytes(&self) -> usize {
        self.picks.iter().map(Pick::bytes).sum::<usize>() + self.gaps.bytes_in(&self.layout)
    }

    /// The sum of their weights.
    pub fn net_rows(&self) -> i64 {
        let weights = self.picks.iter().flat_map(|pick| pick.rows().map(|rows| pick.block.weight_of(rows)));
        weights.fold(self.gaps.size().net_rows, i64::wrapping_add)
    }

    /// For each partition that it has rows of: their number, and the sum of their weights.
    pub fn sizes_by_partition(&self) -> BTreeMap<Partition, (usize, i64)> {
        let (mut sizes, gaps) = (BTreeMap::new(), self.gaps.size());
        sizes.extend((gaps.rows > 0).then(|| (self.start.partition(), (gaps.rows as usize, gaps.net_rows))));
        for pick in &self.picks {
            for ((partition, _), rows) in pick.ranges.iter().zip(pick.rows()) {
                let (count, weight): &mut (usize, i64) = sizes.entry(*partition).or_default();
                (*count, *weight) = (*count + rows.len(), weight.wrapping_add(pick.block.weight_of(rows)));
            }
        }
        sizes
    }

    /// Just its rows in `ranges`, which rise, and begin and end where the page itself might.
    pub fn within(&self, ranges: &[Range<Key>]) -> Self {
        let order = (self.layout.order(), self.layout.key().len());
        let narrow = |pick: &Pick<Partition>| {
            let mut kept = Vec::new();
            for (&(partition, _), rows) in pick.ranges.iter().zip(pick.rows()) {
                let from = &ranges[ranges.partition_point(|range| range.end.partition() < partition)..];
                for range in from.iter().take_while(|range| range.start.partition() <= partition) {
                    let find = |bound| pick.block.first_from(order, partition, rows.clone(), bound);
                    let start = if range.start <= self.start { rows.start } else { find(&range.start) };
                    let end = if range.end >= self.end { rows.end } else { find(&range.end) };
                    kept.extend((start < end).then_some((partition, start as u32..end as u32)));
                }
            }
            (!kept.is_empty()).then(|| Pick { block: pick.block.clone(), ranges: kept })
        };
        let gaps = if ranges.iter().any(|it| it.contains(&self.start)) { self.gaps.clone() } else { Gaps::default() };
        let picks = self.picks.iter().filter_map(narrow).collect();
        Self { picks, gaps, ..Self::new(&self.layout, &(self.start.clone()..self.end.clone()), self.cut) }
    }

    /// The same page, for several readers: it keeps what one has had unpacked or sorted, for the next.
    pub fn shared(self) -> Self {
        Self { decoded: Some(Decoded::default()), ..self }
    }

    /// The rows of all its [vectors](Self::vectors), with the `wanted` columns at least, if it is [shared](Self::shared). A
    /// reader whose `bounds` rule out most blocks gets none, as it had better unpack the others for itself.
    pub fn shared_vectors(&self, max_rows: usize, bounds: &[Bounds], wanted: &[usize]) -> Option<Vec<Changes>> {
        const SAMPLE: usize = 4;
        let decoded = self.decoded.as_ref()?;
        let mut sample = self.picks.iter().step_by(self.picks.len().div_ceil(SAMPLE).max(1));
        let is_needed = sample.any(|pick| bounds.iter().all(|(column, ends)| pick.block.may_overlap(*column, ends)));
        is_needed.then(|| decoded.vectors(max_rows, wanted, || self.vectors(max_rows, &[])))
    }

    /// The rows that really are there. They need adding up only if a block has a negative weight.
    pub fn present(&self, wanted: Option<&[usize]>) -> Changes {
        let may_cancel = self.picks.iter().any(|pick| pick.block.size().retractions > 0);
        if may_cancel { self.sorted(wanted).changes().clone() } else { self.changes(wanted) }
    }

    /// The rows in no order, and not added up. Columns that are not `wanted` have the type `Null`.
    pub fn changes(&self, wanted: Option<&[usize]>) -> Changes {
        unpack(&self.layout, &self.picks, wanted).1
    }

    /// The same rows, in vectors of at most `max_rows`. Rows that lie outside any of `bounds` may be left out.
    pub fn vectors(&self, max_rows: usize, bounds: &[Bounds]) -> Vec<Vector<'_>> {
        Vector::split(&self.layout, &self.picks, max_rows, bounds)
    }

    /// The rows, added up as if they had no columns but those `wanted`.
    pub fn sorted(&self, wanted: Option<&[usize]>) -> Sorted {
        let sort = || unpack_sorted(&self.layout, &self.picks, wanted);
        self.decoded.as_ref().map_or_else(sort, |decoded| decoded.sorted(wanted, sort))
    }

    /// The same with all columns, only to be packed again.
    pub(crate) fn to_repack(&self) -> Sorted {
        unpack_to_repack(&self.layout, &self.picks)
    }

    /// The block that has just its rows, if those are one very large row with all columns. Packing that again would only copy it.
    pub(crate) fn as_large_block(&self) -> Option<&Block> {
        let [Pick { block, .. }] = &self.picks[..] else { return None };
        let has_all_columns = block.size().columns as usize == self.layout.types().len();
        (block.rows() == 1 && block.bytes().len() > LARGE_BLOCK_BYTES && has_all_columns).then_some(block)
    }

    /// [`Self::sorted`], of the rows that `keep` chooses, if it does. The others are not sorted, unless it is shared.
    pub fn sorted_where(
        &self,
        wanted: Option<&[usize]>,
        keep: impl FnOnce(&Changes) -> Option<BooleanArray>,
    ) -> Sorted {
        if self.decoded.is_some() {
            let all = self.sorted(wanted);
            return keep(all.changes()).map_or(all.clone(), |keep| all.filter(&keep));
        }
        let (mut partitions, mut changes) = unpack(&self.layout, &self.picks, wanted);
        if let Some(keep) = keep(&changes) {
            (partitions, changes) =
                (keep.values().set_indices().map(|row| partitions[row]).collect(), changes.filter(&keep));
        }
        Sorted::in_partitions(&self.layout, &partitions, &changes)
    }

    /// Just the rows that `keep` marks, in the order of [`Self::changes`].
    pub fn filter(&self, keep: &BooleanBuffer) -> Self {
        let mut offset = 0;
        let mut narrow = |(partition, rows): &(Partition, Range<u32>)| {
            let marks = keep.slice(offset, rows.len());
            offset += rows.len();
            let kept = marks.set_slices().map(|(start, end)| rows.start + start as u32..rows.start + end as u32);
            Vec::from_iter(kept.map(|rows| (*partition, rows)))
        };
        let picks = self.picks.iter().filter_map(|Pick { block, ranges }| {
            let ranges = Vec::from_iter(ranges.iter().flat_map(&mut narrow));
            (!ranges.is_empty()).then(|| Pick { block: block.clone(), ranges })
        });
        Self { picks: picks.collect(), ..Self::new(&self.layout, &(self.start.clone()..self.end.clone()), self.cut) }
    }

    /// Just the rows whose `column` of integers may pass any of `filters`; or `None` if over one in `selective` does.
    pub fn passing(&self, column: usize, filters: &[&RuntimeFilter], selective: usize) -> Option<Self> {
        let picks = filter::narrow(&self.picks, column, filters, selective)?;
        Some(Self { picks, ..Self::new(&self.layout, &(self.start.clone()..self.end.clone()), self.cut) })
    }

    /// Just the rows of these `keys`, which have the layout [`Layout::of_key`]. They are found in place.
    pub fn among(&self, keys: &Sorted) -> Self {
        let (probes, keys_of) = (Probes::new(keys), BTreeMap::from_iter(keys.by_partition()));
        let narrow = |Pick { block, ranges }: &Pick<Partition>| {
            let stretches = ranges.iter().filter_map(|(partition, rows)| {
                Some(Stretch { keys: keys_of.get(partition)?.clone(), rows: rows.start as usize..rows.end as usize })
            });
            let found = probes.search(&self.layout, block, stretches.collect());
            let ranges = Vec::from_iter(found.into_iter().map(|(key, rows)| (keys.partitions()[key as usize], rows)));
            (!ranges.is_empty()).then(|| Pick { block: block.clone(), ranges })
        };
        let picks = self.picks.iter().filter_map(narrow).collect();
        Self { picks, ..Self::new(&self.layout, &(self.start.clone()..self.end.clone()), self.cut) }
    }

    /// The keys of a page that is cut between them, in the layout [`Layout::of_key`], and where their rows lie. A key
    /// whose rows cancel may be among them.
    pub fn by_key(&self) -> (Sorted, Located) {
        assert!(self.cut == Cut::BetweenKeys, "part of a key");
        match &self.decoded {
            Some(decoded) => decoded.by_key.get_or_init(|| self.find_keys()).clone(),
            None => self.find_keys(),
        }
    }

    fn find_keys(&self) -> (Sorted, Located) {
        let Some(first) = self.picks.first().filter(|_| self.is_one_key()) else {
            return Located::of(&self.layout, &self.picks);
        };
        // It is one key, with too many rows to unpack.
        let (partition, rows) = first.ranges[0].clone();
        let first = Pick { block: first.block.clone(), ranges: vec![(partition, rows.start..rows.start + 1)] };
        let of_the_key = |pick: &Pick<Partition>| Pick {
            block: pick.block.clone(),
            ranges: pick.ranges.iter().map(|(_, rows)| (0, rows.clone())).collect(),
        };
        let (picks, gaps) = (self.picks.iter().map(of_the_key).collect(), self.gaps.clone());
        let located = Located { layout: self.layout.clone(), key_count: 1, picks, gaps };
        (unpack_sorted(&self.layout, &[first], None).keys(&self.layout), located)
    }

    /// Whether a sample says that most of its rows have fewer than `rows` others of their key beside them in their block.
    pub fn has_small_groups(&self, rows: usize) -> bool {
        const SAMPLE: usize = 8;
        let sample = self.picks.iter().step_by(self.picks.len().div_ceil(SAMPLE).max(1));
        let vote = |pick: &Pick<Partition>| {
            let (keys, Range { start, end }) = (pick.block.columns(self.layout.key()), pick.rows().next()?);
            let is_large = start + rows < end && keys.compare(start, &keys, start + rows).is_eq();
            Some(if is_large { -1 } else { 1 } * pick.block.rows() as i64)
        };
        !self.is_one_key() && sample.filter_map(vote).sum::<i64>() > 0
    }

    /// Moves an end of over `max_bytes` back to a prefix of itself, if the page then still gets somewhere. The place of a row is as large as
    /// the row, and a reader holds several copies. The new end is not the place of a row: it only parts the rows before it from the rest.
    pub fn shorten_end(&mut self, max_bytes: usize) {
        if self.end.memory_bytes() > max_bytes
            && let end = self.end.lower_bound(max_bytes)
            && end > self.start
        {
            self.end_at(end);
        }
    }

    /// Ends it at about these limits, if it may end anywhere. Each run gave a row at least, which is too many for a tight rate
    /// limit, or if rows are very large.
    fn trimmed(mut self, max_rows: usize, max_bytes: usize) -> Self {
        if let Some(end) = self.end_for_bytes(max_bytes) {
            self.end_at(end);
        }
        if self.rows() > max_rows && self.cut == Cut::Anywhere {
            // Very large rows have a block each, and must not be unpacked just to be counted.
            let end = if self.rows() == self.picks.len() {
                self.start_of_pick_beyond(max_rows.saturating_sub(1), |_| 1)
            } else {
                let rows = self.sorted(None);
                (rows.len() > max_rows.max(1)).then(|| rows.rows(&self.layout).key(max_rows.max(1)))
            };
            if let Some(end) = end {
                self.end_at(end);
            }
        }
        self
    }

    /// An earlier end that would leave it about `max_bytes`, if it has far more and may end anywhere.
    fn end_for_bytes(&self, max_bytes: usize) -> Option<Key> {
        if self.cut != Cut::Anywhere || self.bytes() / 2 <= max_bytes {
            return None;
        }
        self.start_of_pick_beyond(max_bytes, Pick::bytes).filter(|end| *end < self.end)
    }

    /// What there is of `pick` before its end.
    fn cut_off(&self, mut pick: Pick<Partition>) -> Option<Pick<Partition>> {
        pick.end_at(&self.layout, &self.end);
        (!pick.ranges.is_empty()).then_some(pick)
    }

    /// The first row of a pick, such that the picks that start before it have a `size` over `limit`. Rows are compared in place.
    fn start_of_pick_beyond(&self, limit: usize, size: impl Fn(&Pick<Partition>) -> usize) -> Option<Key> {
        let mut firsts = Vec::from_iter(self.picks.iter().map(|pick| {
            let (partition, rows) = &pick.ranges[0];
            (*partition, pick.block.columns(self.layout.order()), rows.start as usize, size(pick))
        }));
        let compare = |(a, ours, row, _): &(Partition, Columns, usize, usize),
                       (b, theirs, other, _): &(_, Columns, _, _)| {
            a.cmp(b).then_with(|| ours.compare(*row, theirs, *other))
        };
        firsts.sort_by(compare);
        let mut total = 0;
        let pair = firsts.windows(2).find(|pair| {
            total += pair[0].3;
            total > limit && compare(&pair[0], &pair[1]).is_lt()
        })?;
        let (partition, columns, row, _) = &pair[1];
        Some(columns.key(*partition, *row))
    }

    fn is_one_key(&self) -> bool {
        self.cut == Cut::BetweenKeys && self.end == self.start.clone().successor()
    }

    fn of_block(layout: &Arc<Layout>, block: &Block, range: &Range<Key>) -> Self {
        let mut page = Self::new(layout, range, Cut::Anywhere);
        page.add(block.clone().padded(layout), |_| true, &mut Allowance { rows: usize::MAX, bytes: usize::MAX });
        page
    }

    fn new(layout: &Arc<Layout>, range: &Range<Key>, cut: Cut) -> Self {
        Self {
            layout: layout.clone(),
            picks: Vec::new(),
            gaps: Gaps::default(),
            decoded: None,
            cut,
            start: range.start.clone(),
            end: range.end.clone(),
        }
    }

    /// Picks a segment's rows, and reads just the blocks that they are in.
    async fn add_segment(
        &mut self,
        store: &Store,
        entry: &Entry,
        allowed: &mut Allowance,
        access: Access,
    ) -> Result<()> {
        let root = match &entry.place {
            Place::Memory(block) => Part::Block(block.clone()),
            Place::Stored(_) if self.skip(store, entry, None) => return Ok(()),
            Place::Stored(segment) => store.parts(&[segment.root()], Access::Scan).await?.remove(0),
        };
        let (index, segment) = match root {
            Part::Index(index) => (index, entry.segment().expect("only a stored segment has an index")),
            Part::Block(block) => {
                self.add(entry.view(&self.layout, block), |it| entry.keeps(it), allowed);
                return Ok(());
            }
        };
        let mut blocks = index.block_at(&self.start)..index.len();
        loop {
            // As many as it may take to fill the page.
            let (mut batch, mut rows, mut bytes) = (Vec::new(), 0, 0);
            while rows <= allowed.rows
                && bytes <= allowed.bytes
                && let Some(block) = blocks.next()
                && let bounds = index.bounds(&entry.bounds, block)
                && *bounds.start < self.end
            {
                let is_kept = (bounds.start.partition()..=bounds.end.partition()).any(|it| entry.keeps(it));
                if is_kept && !self.skip(store, entry, Some((&index, block))) {
                    batch.push(index.address(segment, block));
                    rows += index.size(block).rows as usize;
                    bytes += index.size(block).bytes_in(&self.layout) as usize;
                }
            }
            if batch.is_empty() {
                return Ok(());
            }
            for part in store.parts(&batch, access).await? {
                let Part::Block(block) = part else { unreachable!("an index leads only to blocks") };
                self.add(entry.view(&self.layout, block), |it| entry.keeps(it), allowed);
            }
        }
    }

    /// If the page is one large key, leaves unread a segment or a block that lies within it, and says so.
    fn skip(&mut self, store: &Store, entry: &Entry, block: Option<(&Index, usize)>) -> bool {
        !self.picks.is_empty() && self.is_one_key() && self.gaps.try_add(store, (0, &self.start), entry, block)
    }

    /// Picks a block's rows. If they are more than `allowed`, the page ends there.
    fn add(&mut self, block: Block, is_kept: impl Fn(Partition) -> bool, allowed: &mut Allowance) {
        let order = if self.cut == Cut::Anywhere { self.layout.order() } else { self.layout.key() };
        let order = (order, self.layout.key().len());
        let first_from = |partition, rows, bound: &Key| block.first_from(order, partition, rows, bound);
        let (mut ranges, mut is_full, row_bytes) = (Vec::new(), false, block.row_bytes().max(1));
        for (partition, rows) in
            block.partitions_from(self.start.partition()).filter(|(partition, _)| is_kept(*partition))
        {
            if is_full || partition > self.end.partition() {
                break;
            }
            let first = first_from(partition, rows.clone(), &self.start);
            let mut end = first_from(partition, first..rows.end, &self.end);
            let most = allowed.rows.min(allowed.bytes.div_ceil(row_bytes));
            if end - first > most {
                // Between partitions is the cheapest place for the other runs to find.
                let is_later = partition > self.start.partition();
                let bound = if is_later {
                    Key::start_of(partition)
                } else {
                    block.columns(order.0).key(partition, first + most)
                };
                is_full = bound > self.start;
                self.end = if is_full { bound } else { bound.successor() };
                end = first_from(partition, first..end, &self.end);
            }
            allowed.rows = allowed.rows.saturating_sub(end - first);
            allowed.bytes = allowed.bytes.saturating_sub((end - first) * row_bytes);
            ranges.extend((first < end).then_some((partition, first as u32..end as u32)));
        }
        if !ranges.is_empty() {
            self.picks.push(Pick { block: block.clone(), ranges });
        }
    }

    /// Leaves out its rows from `end` on.
    pub(crate) fn end_at(&mut self, end: Key) {
        self.picks.iter_mut().for_each(|pick| pick.end_at(&self.layout, &end));
        self.picks.retain(|pick| !pick.ranges.is_empty());
        self.end = end;
    }
}

impl Pick<Partition> {
    /// Leaves out its rows from `end` on.
    fn end_at(&mut self, layout: &Layout, end: &Key) {
        if self.ranges.last().is_some_and(|(partition, _)| *partition < end.partition()) {
            return;
        }
        let order = (layout.order(), layout.key().len());
        self.ranges.retain_mut(|(partition, rows)| {
            rows.end = self.block.first_from(order, *partition, rows.start as usize..rows.end as usize, end) as u32;
            rows.start < rows.end
        });
    }
}
