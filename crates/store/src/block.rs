//! The stored form of rows. No other module knows it.
//!
//! An object is the format's version, then blocks. A block is one Arrow IPC stream, uncompressed and aligned, so that a
//! mapped file is searched and scanned in place.

use arrow::buffer::Buffer;
use seamline_core::{Extent, ObjectName, Result, SqlState, ipc};

use crate::Sorted;
use crate::bucket::FORMAT;

const ALIGNMENT: usize = 64;

/// Adds a block to the object being built in `bytes`.
pub(crate) fn append(object: ObjectName, bytes: &mut Vec<u8>, rows: &Sorted) -> Extent {
    if bytes.is_empty() {
        bytes.extend(FORMAT);
    }
    let offset = bytes.len().next_multiple_of(ALIGNMENT);
    bytes.resize(offset, 0);
    ipc::encode(&rows.to_batch(), bytes);
    let block = &bytes[offset..];
    Extent { object, offset: offset as u64, len: block.len() as u64, checksum: crc32fast::hash(block) }
}

/// The rows of a block, which share its bytes.
///
/// # Safety
/// `bytes` must be what [`append`] wrote, as their checksum shows.
pub(crate) unsafe fn decode(bytes: Buffer) -> Result<Sorted> {
    // SAFETY: `append` wrote them with `ipc::encode`.
    let batch = unsafe { ipc::decode_trusted(bytes) }?;
    Sorted::from_batch(&batch).ok_or_else(|| SqlState::CORRUPT.error("a block without weights and partitions"))
}
