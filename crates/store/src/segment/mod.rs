//! A segment: a stretch of a stored run, like an LSM tree's SSTable, and the unit that is fetched from the bucket.
//!
//! ```text
//!   block 0 | block 1 | ... | index: each block's size and checksum, the keys between them, a Bloom filter
//! ```
//!
//! Its blocks are small row groups, each with all columns. A block or the index is a [`Part`]: the unit that is read from
//! the disk, verified and cached. So once the index is cached, a point lookup costs one read however wide the row is, and
//! nearly never one in a run that lacks the key. The price is that a scan from the disk reads columns it doesn't need.
//! A block may be stored [in pages](Segment::in_pages), of which a lookup reads, verifies and caches only those that may have its keys.
//!
//! Checksums form a tree: the manifest has the index's, and the index has the blocks'. A segment of one block has no
//! index, as most runs of most views are that small.

mod index;

use std::sync::Arc;

use bytes::Bytes;
use seamline_core::{Extent, ObjectName, Result, SqlState};
use serde::{Deserialize, Serialize};

pub(crate) use self::index::{Index, Route};
use crate::block::{Paging, Size};
use crate::{Block, Key, Layout, Sorted};

/// How much smaller rows are taken to become when packed, until the first block has shown it. With any more, a first block of
/// rows that don't shrink at all would be too large to have pages.
const GUESSED_COMPRESSION: usize = 2;
/// About the bytes that a block's footer has for each column.
const FOOTER_BYTES_PER_COLUMN: usize = 12;
/// A block is this many times as large as what it takes however few its rows are, at least.
const MIN_BLOCK_TO_OVERHEAD: usize = 4;

/// A segment that is packed, and not yet stored.
pub(crate) struct Segment {
    blocks: Vec<(Block, u32)>,
    /// For each of its first blocks, the bytes that are stored in its place and their checksum, if it is in pages.
    paged: Vec<Option<(Vec<u8>, u32)>>,
    index: Option<(Arc<Index>, Vec<u8>)>,
    pub size: Size,
    /// Its highest key in any partition, as a place in partition 0.
    pub highest: Option<Key>,
    /// See [`Block::max_sum`].
    pub max_sum: u64,
}

/// Where a segment is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stored {
    pub extent: Extent,
    /// The length in bytes and the checksum of the index that it ends with, if it has one.
    index: Option<(u32, u32)>,
}

/// Where a part is stored, and the segment to fetch if no cache has it.
#[derive(Clone, Copy)]
pub(crate) struct Address {
    pub extent: Extent,
    pub segment: Stored,
}

/// A block or an index, verified and in memory.
#[derive(Clone)]
pub(crate) enum Part {
    Block(Block),
    Index(Arc<Index>),
}

impl Segment {
    /// Cuts the rows into blocks of about `block_bytes` each, once packed. There is no segment of no rows.
    /// Its Bloom filter passes every key, unless it `is_probed`.
    pub fn pack(layout: &Layout, sorted: &Sorted, block_bytes: usize, is_probed: bool) -> Option<Self> {
        // Each block has a footer, and one copy of each missing value that its rows were padded with.
        let overhead = layout.types().len() * FOOTER_BYTES_PER_COLUMN + layout.padding_bytes(0);
        let block_bytes = block_bytes.max(MIN_BLOCK_TO_OVERHEAD * overhead);
        let (mut blocks, mut separators, places) = (Vec::new(), Vec::new(), sorted.rows(layout));
        let (mut start, mut sample) = (0, (sorted.len(), sorted.bytes() / GUESSED_COMPRESSION));
        while start < sorted.len() {
            let rows = (block_bytes.saturating_mul(sample.0) / sample.1.max(1)).max(1);
            // The last block takes in what would make less than half of another.
            let end = if sorted.len() - start <= rows.saturating_add(rows / 2) { sorted.len() } else { start + rows };
            if start > 0 {
                let mut separator = index::separator(&places.key(start - 1), &places.key(start));
                separator.share_with(separators.last().unwrap_or(&Key::default()));
                separators.push(separator);
            }
            let block = Block::pack(&sorted.slice(start..end)).trimmed();
            (start, sample) = (end, (block.rows(), block.bytes().len()));
            blocks.push(with_checksum(block));
        }
        let hashes = || is_probed.then(|| layout.key_hashes(sorted.changes()));
        let index = (blocks.len() > 1).then(|| Index::new(&blocks, separators, hashes()));
        Self::new(layout, blocks, index)
    }

    /// A segment of one block that is packed already.
    pub fn of_block(layout: &Layout, block: Block) -> Option<Self> {
        Self::new(layout, Vec::from_iter((block.rows() > 0).then(|| with_checksum(block.padded(layout)))), None)
    }

    /// The same with its blocks cut into pages, if it has an index to list them in. A lookup then reads an eighth as much from the disk.
    /// It costs a few percent in bytes, in writing and in scans from the disk, and nothing once a block is in memory.
    pub fn in_pages(mut self, layout: &Layout, paging: Paging) -> Self {
        if let Some((index, encoded)) = &mut self.index {
            self.paged =
                Arc::get_mut(index).expect("it is not yet stored").cut_into_pages(layout, &self.blocks, paging);
            *encoded = index.encode();
        }
        self
    }

    /// The places of its first and last rows, cut to `max_bytes`.
    pub fn ends(&self, layout: &Layout, max_bytes: usize) -> [Key; 2] {
        let (first, last) = (&self.blocks[0].0, &self.blocks[self.blocks.len() - 1].0);
        [(first, first.span().start, 0), (last, last.span().end - 1, last.rows() - 1)]
            .map(|(block, partition, row)| block.columns(layout.order()).key_within(partition, row, max_bytes))
    }

    /// Its size in an object.
    pub fn stored_bytes(&self) -> usize {
        let blocks = self.stored_blocks().map(|(_, bytes, _)| bytes.len());
        blocks.chain(self.index.as_ref().map(|(_, encoded)| encoded.len())).sum()
    }

    /// Appends it to the bytes of an object. Returns where it then lies, and its parts.
    pub fn append_to(&self, object: ObjectName, bytes: &mut Vec<u8>) -> (Stored, Vec<(Extent, Part)>) {
        let (start, mut parts, mut whole) = (bytes.len(), Vec::new(), crc32fast::Hasher::new());
        let mut append = |content: &[u8], checksum, part| {
            parts.push((Extent { object, offset: bytes.len() as u64, len: content.len() as u64, checksum }, part));
            bytes.extend_from_slice(content);
            whole.update(content);
        };
        self.stored_blocks().for_each(|(block, bytes, checksum)| append(bytes, checksum, Part::Block(block.clone())));
        let index = self.index.as_ref().map(|(index, encoded)| {
            let checksum = crc32fast::hash(encoded);
            append(encoded, checksum, Part::Index(index.clone()));
            (encoded.len() as u32, checksum)
        });
        let (offset, len) = (start as u64, (bytes.len() - start) as u64);
        (Stored { extent: Extent { object, offset, len, checksum: whole.finalize() }, index }, parts)
    }

    /// Each block, with the bytes that are stored for it and their checksum.
    fn stored_blocks(&self) -> impl Iterator<Item = (&Block, &[u8], u32)> {
        self.blocks.iter().enumerate().map(|(at, (block, checksum))| match self.paged.get(at) {
            Some(Some((bytes, checksum))) => (block, &bytes[..], *checksum),
            _ => (block, &block.bytes()[..], *checksum),
        })
    }

    fn new(layout: &Layout, blocks: Vec<(Block, u32)>, index: Option<Index>) -> Option<Self> {
        let highest = blocks.iter().filter_map(|(block, _)| block.highest_key(layout)).max();
        let max_sum = blocks.iter().map(|(block, _)| block.max_sum(layout)).max()?;
        let size = blocks.iter().map(|(block, _)| block.size()).sum();
        let index = index.map(|index| (index.encode(), index)).map(|(encoded, index)| (Arc::new(index), encoded));
        Some(Self { blocks, paged: Vec::new(), index, size, highest, max_sum })
    }
}

fn with_checksum(block: Block) -> (Block, u32) {
    let checksum = crc32fast::hash(block.bytes());
    (block, checksum)
}

impl Stored {
    /// The part that a reader starts from: the index, or else the only block.
    pub fn root(self) -> Address {
        let Extent { offset, len: all, .. } = self.extent;
        let extent = self.index.map_or(self.extent, |(len, checksum)| {
            let offset = offset.saturating_add(all.saturating_sub(len.into()));
            Extent { offset, len: len.into(), checksum, ..self.extent }
        });
        Address { extent, segment: self }
    }

    /// All its parts, from its `bytes` as they came from the bucket. Here alone the contents of blocks are validated.
    pub fn open(self, bytes: &[u8]) -> Result<Vec<(Extent, Part)>> {
        let open = |address: Address| {
            let start = (address.extent.offset - self.extent.offset) as usize;
            let content = bytes.get(start..).and_then(|rest| rest.get(..address.extent.len as usize));
            let content = content.ok_or_else(|| SqlState::CORRUPT.error("a segment's index is malformed"))?;
            // A copy, so that a part in the cache holds no more memory than it is charged for.
            let part = address.open(Bytes::copy_from_slice(content))?;
            if let Part::Block(block) = &part {
                block.check_strings()?;
            }
            Ok((address.extent, part))
        };
        let root = open(self.root())?;
        let (Part::Index(index), false) = (root.1.clone(), root.0 == self.extent) else { return Ok(vec![root]) };
        (0..index.len()).map(|block| open(index.address(self, block))).chain([Ok(root)]).collect()
    }
}

impl Address {
    /// The part here, as if it were a segment of its own.
    pub fn as_segment(self) -> Stored {
        Stored { extent: self.extent, index: self.segment.index.filter(|_| self.is_index()) }
    }

    /// Whether the part here is an index.
    pub fn is_index(self) -> bool {
        self.segment.index.is_some() && self.extent == self.segment.root().extent
    }

    /// The part here, from `bytes` that have passed its checksum.
    pub fn open(self, bytes: Bytes) -> Result<Part> {
        if self.is_index() {
            Ok(Part::Index(Arc::new(Index::decode(&bytes)?)))
        } else {
            Block::open(bytes).map(Part::Block)
        }
    }
}

impl Part {
    /// About what it takes in memory, in bytes.
    pub fn memory_bytes(&self) -> usize {
        match self {
            Self::Block(block) => block.memory_bytes(),
            Self::Index(index) => index.memory_bytes(),
        }
    }
}
