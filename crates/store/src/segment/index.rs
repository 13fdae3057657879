//! A segment's index, which says without reading a block which of them may have a key.

use std::ops::Range;

use sbbf_rs_safe::Filter;
use seamline_core::{Extent, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::{Address, Stored};
use crate::block::{Paged, Paging, Size};
use crate::order::gallop;
use crate::wide::wide;
use crate::{Block, Key, Layout, Rows};

/// The least size of the Bloom filter for each distinct key, which gives about 3% of false positives. Filters help only while
/// they are cached, and narrow rows pack into little over 100 bits, so a larger one would crowd out the others.
const MIN_FILTER_BITS_PER_KEY: usize = 8;
/// The most, which gives about 0.1%. A lookup tries a dozen runs, and each false positive costs it a read.
const MAX_FILTER_BITS_PER_KEY: usize = 16;
/// Between those, the filter has a bit for this many bytes of its blocks, and so adds about 1% to them.
const BYTES_PER_FILTER_BIT: usize = 12;
/// A block's list of pages takes at most one part in this many of what those may add to it. Long keys would otherwise crowd out the filters.
const MAX_PAGE_LIST_DIVISOR: usize = 4;
/// What an index with lists of pages begins with. Any other begins with its number of blocks.
const HAS_PAGES: u8 = 0;

/// The length and the checksum of each page of a block, and the separators between them.
type PageList = (Vec<(u32, [u8; 4])>, Vec<Key>);

pub(crate) struct Index {
    blocks: Vec<Handle>,
    /// Between each two blocks, the shortest key that is above all rows of the first and above none of the second. It
    /// is as long as it has to be, so keys that share a long prefix are told apart like any others.
    separators: Vec<Key>,
    /// The split-block Bloom filter that Parquet specifies, so its bits mean the same in every version.
    filter: Filter,
    /// The [`PageList`]s of the blocks that have pages, and for each block where its list ends; or nothing, if none has. They stay
    /// encoded, as a list is needed only when its block is not in memory.
    page_lists: Vec<u8>,
    page_list_ends: Vec<u32>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Handle {
    /// Where the block ends, in bytes from the start of the segment.
    end: u32,
    checksum: u32,
    size: Size,
}

/// A block, and the keys that may have rows in it.
pub(crate) struct Route {
    pub block: usize,
    pub keys: Range<usize>,
    /// Whether all its rows are one key's, which goes on in both its neighbours.
    pub is_inner: bool,
}

impl Index {
    /// `hashes` are those of the keys of all rows, in order. Without them, the filter passes every key.
    pub(super) fn new(blocks: &[(Block, u32)], separators: Vec<Key>, hashes: Option<Vec<u64>>) -> Self {
        let filter_of = |mut hashes: Vec<u64>| {
            dedup(&mut hashes);
            let bits = blocks.iter().map(|(block, _)| block.bytes().len()).sum::<usize>() / BYTES_PER_FILTER_BIT;
            let bits_per_key = (bits / hashes.len()).clamp(MIN_FILTER_BITS_PER_KEY, MAX_FILTER_BITS_PER_KEY);
            let mut filter = Filter::new(bits_per_key, hashes.len());
            insert_all(&mut filter, &hashes);
            filter
        };
        let full = || Filter::from_bytes(&[u8::MAX; 32]).expect("one bucket");
        let (filter, mut end) = (hashes.map_or_else(full, filter_of), 0);
        let handle = |(block, checksum): &(Block, u32)| {
            end += block.bytes().len();
            Handle { end: end.try_into().expect("a segment below 4 GiB"), checksum: *checksum, size: block.size() }
        };
        let (page_lists, page_list_ends) = Default::default();
        Self { blocks: blocks.iter().map(handle).collect(), separators, filter, page_lists, page_list_ends }
    }

    /// Cuts those of its `blocks` into pages that can be. Returns the stored form of each of those, with its checksum.
    pub(super) fn cut_into_pages(
        &mut self,
        layout: &Layout,
        blocks: &[(Block, u32)],
        paging: Paging,
    ) -> Vec<Option<(Vec<u8>, u32)>> {
        let (mut stored, mut end) = (Vec::new(), 0);
        for ((block, _), handle) in blocks.iter().zip(&mut self.blocks) {
            let paged =
                block.paged(paging).and_then(|paged| Some((page_list(layout, block, &paged, paging)?, paged.bytes)));
            end += paged.as_ref().map_or(block.bytes().len(), |(_, bytes)| bytes.len());
            handle.end = end.try_into().expect("a segment below 4 GiB");
            stored.push(paged.map(|(list, bytes)| {
                self.page_lists.extend(list);
                handle.checksum = crc32fast::hash(&bytes);
                (bytes, handle.checksum)
            }));
            self.page_list_ends.push(self.page_lists.len() as u32);
        }
        self.page_lists.shrink_to_fit();
        stored
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        if !self.page_lists.is_empty() {
            let pages = (HAS_PAGES, &self.page_list_ends, &self.page_lists);
            bytes = postcard::to_extend(&pages, bytes).expect("writing to memory");
        }
        let mut bytes = postcard::to_extend(&(&self.blocks, &self.separators), bytes).expect("writing to memory");
        bytes.extend_from_slice(self.filter.as_bytes());
        bytes
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self> {
        let malformed = || SqlState::CORRUPT.error("a segment's index is malformed");
        let ((page_list_ends, page_lists), bytes): ((Vec<u32>, &[u8]), _) = match bytes {
            [HAS_PAGES, rest @ ..] => postcard::take_from_bytes(rest).map_err(|_| malformed())?,
            _ => (Default::default(), bytes),
        };
        let index =
            postcard::take_from_bytes(bytes).ok().and_then(|((blocks, mut separators), filter): ((_, Vec<Key>), _)| {
                separators.iter_mut().fold(&Key::default(), |previous, separator| {
                    separator.share_with(previous);
                    separator
                });
                let (filter, page_lists) = (Filter::from_bytes(filter)?, page_lists.to_vec());
                Some(Self { blocks, separators, filter, page_lists, page_list_ends })
            });
        let is_sound = |it: &Self| it.len() == it.separators.len() + 1 && it.blocks.is_sorted_by_key(|block| block.end);
        index.filter(is_sound).ok_or_else(malformed)
    }

    pub(super) fn memory_bytes(&self) -> usize {
        let separators = self.separators.iter().map(Key::memory_bytes).sum::<usize>();
        let pages = self.page_lists.len() + size_of_val(&*self.page_list_ends);
        size_of::<Self>() + size_of_val(&*self.blocks) + separators + pages + self.filter.as_bytes().len()
    }

    /// The number of blocks.
    pub fn len(&self) -> usize {
        self.blocks.len()
    }

    pub fn address(&self, segment: Stored, block: usize) -> Address {
        let (start, Handle { end, checksum, .. }) =
            (block.checked_sub(1).map_or(0, |it| self.blocks[it].end), self.blocks[block]);
        let (offset, len) = (segment.extent.offset + u64::from(start), u64::from(end - start));
        Address { extent: Extent { offset, len, checksum, ..segment.extent }, segment }
    }

    pub fn size(&self, block: usize) -> Size {
        self.blocks[block].size
    }

    /// The bounds of a block's rows, given those of the whole segment.
    pub fn bounds<'a>(&'a self, whole: &'a Range<Key>, block: usize) -> Range<&'a Key> {
        let start = block.checked_sub(1).map_or(&whole.start, |before| &self.separators[before]);
        start..self.separators.get(block).unwrap_or(&whole.end)
    }

    /// The block in which the rows from `place` on begin.
    pub fn block_at(&self, place: &Key) -> usize {
        self.separators.partition_point(|separator| separator <= place)
    }

    /// The blocks that may have rows of some sorted `keys`, given the place and the hash of each.
    ///
    /// The filter only has to find one key for a block to be searched, so keys that are dense pay for it once a block.
    /// The caller may then still rule out that key and some after it, by naming the `first_possible` among them.
    pub fn route(
        &self,
        mut keys: Range<usize>,
        places: &Rows,
        hashes: &[u64],
        first_possible: impl Fn(Range<usize>) -> usize,
    ) -> Vec<Route> {
        let (mut routes, mut place) = (Vec::<Route>::new(), Key::default());
        while let Some(first) = keys.find(|&key| self.filter.contains_hash(remixed(hashes[key]))) {
            let possible = first_possible(first..keys.end);
            if possible > first {
                keys.start = possible;
                continue;
            }
            places.write_key(first, &mut place);
            let mut block = self.block_at(&place);
            keys.start = self.separators.get(block).map_or(keys.end, |end| {
                gallop(keys.clone(), |key| {
                    places.write_key(key, &mut place);
                    place < *end
                })
            });
            match routes.last_mut().filter(|route| route.block == block) {
                Some(route) => route.keys.end = keys.start,
                None => routes.push(Route { block, keys: first..keys.start, is_inner: false }),
            }
            // The last of those keys may go on in the next blocks.
            let last = keys.start - 1;
            places.write_key(last, &mut place);
            let goes_on = |block| self.separators.get(block).is_some_and(|end: &Key| end.begins_with(&place));
            while goes_on(block) {
                block += 1;
                routes.push(Route { block, keys: last..last + 1, is_inner: goes_on(block) });
            }
        }
        routes
    }

    /// The pages of a `route`'s block that may have rows of its keys, each with those keys; unless the block has none, or over half of
    /// them would be read. A page is a segment of its own, should it have to be fetched.
    pub fn route_to_pages(
        &self,
        (segment, route): (Stored, &Route),
        places: &Rows,
        hashes: &[u64],
    ) -> Option<Vec<(Address, Range<usize>)>> {
        let end = *self.page_list_ends.get(route.block)? as usize;
        let start = route.block.checked_sub(1).map_or(0, |before| self.page_list_ends[before] as usize);
        let (pages, separators): PageList = postcard::from_bytes(self.page_lists.get(start..end)?).ok()?;
        let (mut found, mut place) = (Vec::<(usize, Range<usize>)>::new(), Key::default());
        for key in route.keys.clone().filter(|&key| self.filter.contains_hash(remixed(hashes[key]))) {
            places.write_key(key, &mut place);
            let first = separators.partition_point(|separator| *separator <= place);
            for page in first..=first + separators[first..].iter().take_while(|end| end.begins_with(&place)).count() {
                match found.last_mut().filter(|(last, _)| *last == page) {
                    Some((_, keys)) => keys.end = key + 1,
                    None => found.push((page, key..key + 1)),
                }
            }
            (2 * found.len() <= pages.len()).then_some(())?;
        }
        let block = self.address(segment, route.block).extent;
        let address = |(page, keys): (usize, _)| {
            let &(len, checksum) = pages.get(page)?;
            let offset = block.offset + pages[..page].iter().map(|&(len, _)| u64::from(len)).sum::<u64>();
            let extent = Extent { offset, len: len.into(), checksum: u32::from_le_bytes(checksum), ..block };
            Some((Stored { extent, index: None }.root(), keys))
        };
        found.into_iter().map(address).collect()
    }
}

/// The shortest key that is above the row at the place `last`, and not above the next, which is at `first`.
pub(super) fn separator(last: &Key, first: &Key) -> Key {
    first.lower_bound(first.bytes_to_tell_from(last))
}

/// The encoded [`PageList`] of a `block`, unless that would be too long.
fn page_list(layout: &Layout, block: &Block, Paged { bytes, pages }: &Paged, paging: Paging) -> Option<Vec<u8>> {
    let columns = block.columns(layout.order());
    let place = |row| Some(columns.key(block.partitions().find(|(_, rows)| row < rows.end)?.0, row));
    let separators = pages[1..].iter().map(|&(first, _)| Some(separator(&place(first - 1)?, &place(first)?)));
    let handle =
        |(_, page): &(_, Range<usize>)| (page.len() as u32, crc32fast::hash(&bytes[page.clone()]).to_le_bytes());
    let list: PageList = (pages.iter().map(handle).collect(), separators.collect::<Option<_>>()?);
    postcard::to_stdvec(&list)
        .ok()
        .filter(|list| list.len() <= paging.overhead_bytes(bytes.len()) / MAX_PAGE_LIST_DIVISOR)
}

/// As `Vec::dedup`, but with no branch on whether two are equal, which can't be predicted.
fn dedup(hashes: &mut Vec<u64>) {
    let (mut count, mut last) = (0, hashes.first().map_or(0, |first| !first));
    for row in 0..hashes.len() {
        let hash = hashes[row];
        hashes[count] = hash;
        count += usize::from(std::mem::replace(&mut last, hash) != hash);
    }
    hashes.truncate(count);
}

wide! {
    /// Sets the bits that Parquet specifies. The filter's own method makes a virtual call for each key.
    fn insert_all(filter: &mut Filter, hashes: &[u64]) {
        const SALTS: [u32; 8] =
            [0x47b6_137b, 0x4497_4d91, 0x8824_ad5b, 0xa2b7_289d, 0x7054_95c7, 0x2df1_424b, 0x9efc_4947, 0x5c6b_fb31];
        let buckets = filter.as_bytes_mut().as_chunks_mut::<4>().0.as_chunks_mut::<8>().0;
        for &hash in hashes {
            let hash = remixed(hash);
            let bucket = (((hash >> 32) * buckets.len() as u64) >> 32) as usize;
            for (word, salt) in buckets[bucket].iter_mut().zip(SALTS) {
                *word = (u32::from_le_bytes(*word) | 1 << ((hash as u32).wrapping_mul(salt) >> 27)).to_le_bytes();
            }
        }
    }
}

/// The high bits of a key's hash choose its partition, so they are nearly the same throughout a segment. The filter
/// chooses a key's bucket by those bits too, which must therefore be made to depend on the others.
fn remixed(hash: u64) -> u64 {
    hash.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_filter_gets_the_same_bits_from_all_keys_at_once_as_from_each() {
        let rng = &mut StdRng::seed_from_u64(0);
        for len in [0, 1, 2, 100, 5000] {
            let mut hashes = Vec::from_iter((0..len).flat_map(|_| vec![rng.random(); rng.random_range(1..4)]));
            let [mut ours, mut theirs] = [(); 2].map(|()| Filter::new(10, len));
            hashes.iter().for_each(|&hash| _ = theirs.insert_hash(remixed(hash)));
            dedup(&mut hashes);
            insert_all(&mut ours, &hashes);
            assert_eq!((hashes.len(), ours.as_bytes()), (len, theirs.as_bytes()));
        }
    }
}
