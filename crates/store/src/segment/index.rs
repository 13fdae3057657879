//! A segment's index, which says without reading a block which of them may have a key.

use std::ops::Range;

use sbbf_rs_safe::Filter;
use seamline_core::{Extent, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::{Address, Stored};
use crate::block::Size;
use crate::order::gallop;
use crate::{Block, Key, Rows};

/// The least size of the Bloom filter for each distinct key, which gives about 3% of false positives. Filters help only while
/// they are cached, and narrow rows pack into little over 100 bits, so a larger one would crowd out the others.
const MIN_FILTER_BITS_PER_KEY: usize = 8;
/// The most, which gives about 0.1%. A lookup tries a dozen runs, and each false positive costs it a read.
const MAX_FILTER_BITS_PER_KEY: usize = 16;
/// Between those, the filter has a bit for this many bytes of its blocks, and so adds about 1% to them.
const BYTES_PER_FILTER_BIT: usize = 12;

pub(crate) struct Index {
    blocks: Vec<Handle>,
    /// Between each two blocks, the shortest key that is above all rows of the first and above none of the second. It
    /// is as long as it has to be, so keys that share a long prefix are told apart like any others.
    separators: Vec<Key>,
    /// The split-block Bloom filter that Parquet specifies, so its bits mean the same in every version.
    filter: Filter,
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
            hashes.dedup();
            let bits = blocks.iter().map(|(block, _)| block.bytes().len()).sum::<usize>() / BYTES_PER_FILTER_BIT;
            let bits_per_key = (bits / hashes.len()).clamp(MIN_FILTER_BITS_PER_KEY, MAX_FILTER_BITS_PER_KEY);
            let mut filter = Filter::new(bits_per_key, hashes.len());
            hashes.into_iter().for_each(|hash| _ = filter.insert_hash(remixed(hash)));
            filter
        };
        let full = || Filter::from_bytes(&[u8::MAX; 32]).expect("one bucket");
        let (filter, mut end) = (hashes.map_or_else(full, filter_of), 0);
        let handle = |(block, checksum): &(Block, u32)| {
            end += block.bytes().len();
            Handle { end: end.try_into().expect("a segment below 4 GiB"), checksum: *checksum, size: block.size() }
        };
        Self { blocks: blocks.iter().map(handle).collect(), separators, filter }
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(&(&self.blocks, &self.separators)).expect("writing to memory");
        bytes.extend_from_slice(self.filter.as_bytes());
        bytes
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self> {
        let index =
            postcard::take_from_bytes(bytes).ok().and_then(|((blocks, mut separators), filter): ((_, Vec<Key>), _)| {
                separators.iter_mut().fold(&Key::default(), |previous, separator| {
                    separator.share_with(previous);
                    separator
                });
                Some(Self { blocks, separators, filter: Filter::from_bytes(filter)? })
            });
        let is_sound = |it: &Self| it.len() == it.separators.len() + 1 && it.blocks.is_sorted_by_key(|block| block.end);
        index.filter(is_sound).ok_or_else(|| SqlState::CORRUPT.error("a segment's index is malformed"))
    }

    pub(super) fn memory_bytes(&self) -> usize {
        let separators = self.separators.iter().map(Key::memory_bytes).sum::<usize>();
        size_of::<Self>() + size_of_val(&*self.blocks) + separators + self.filter.as_bytes().len()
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
}

/// The high bits of a key's hash choose its partition, so they are nearly the same throughout a segment. The filter
/// chooses a key's bucket by those bits too, which must therefore be made to depend on the others.
fn remixed(hash: u64) -> u64 {
    hash.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
