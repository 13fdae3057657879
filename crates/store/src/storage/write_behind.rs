//! The writes to the [disk cache](super::disk) that their callers have stopped waiting for.
//!
//! The bucket has all that the cache has, so such a write may be late, or never be made. Until it ends, its bytes are read from here.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use seamline_core::{Extent, ObjectName};

/// The bytes and the writes from which on a stalled disk is given no more. Each write keeps a thread.
const MAX_BYTES: usize = 32 << 20;
const MAX_WRITES: usize = 64;

/// Some bytes of an object, each with their offset.
pub(crate) type Pieces = Vec<(u64, Bytes)>;

/// Who writes to the disk cache, which decides how long the writer waits for the disk.
#[derive(Clone, Copy)]
pub(crate) enum Urgency {
    /// A commit, an epoch or a client's read.
    Foreground,
    /// A merge, a backfill or a load. These can outrun a sound disk, and are better slowed by it than left uncached.
    Background,
    /// A prefetcher, whose only purpose is the write.
    Prefetcher,
}

impl Urgency {
    /// The age that the disk's oldest write may reach before this writer goes on.
    pub(super) fn timeout(self) -> Duration {
        match self {
            Self::Foreground => Duration::from_millis(100),
            Self::Background => Duration::from_secs(5),
            Self::Prefetcher => Duration::MAX,
        }
    }
}

/// Only the thread that makes a write keeps its pieces alive.
#[derive(Default)]
pub(super) struct WritesBehind(Mutex<Vec<(ObjectName, Weak<Pieces>)>>);

impl WritesBehind {
    pub fn add(&self, name: ObjectName, pieces: Weak<Pieces>) {
        self.0.lock().push((name, pieces));
    }

    /// Those that have not ended.
    pub fn pending(&self) -> Pending {
        let mut writes = self.0.lock();
        writes.retain(|(_, pieces)| pieces.strong_count() > 0);
        Pending(writes.iter().filter_map(|(name, pieces)| Some((*name, pieces.upgrade()?))).collect())
    }
}

pub(super) struct Pending(Vec<(ObjectName, Arc<Pieces>)>);

impl Pending {
    pub fn is_full(&self) -> bool {
        let pieces = self.0.iter().flat_map(|(_, pieces)| pieces.iter());
        self.0.len() >= MAX_WRITES || pieces.map(|(_, bytes)| bytes.len()).sum::<usize>() >= MAX_BYTES
    }

    /// A copy of the bytes of an extent, if one piece has them all.
    pub fn get(&self, extent: Extent) -> Option<Bytes> {
        let of_object = self.0.iter().filter(|(name, _)| *name == extent.object);
        of_object.flat_map(|(_, pieces)| pieces.iter()).find_map(|(offset, bytes)| {
            let part = bytes.get(extent.offset.checked_sub(*offset)? as usize..)?.get(..extent.len as usize)?;
            (crc32fast::hash(part) == extent.checksum).then(|| Bytes::copy_from_slice(part))
        })
    }
}
