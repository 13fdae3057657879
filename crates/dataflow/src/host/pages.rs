//! Memory for the pages that a worker's reads hold while their clients fetch them.
//!
//! A page takes a part of what is left, so pages shrink as reads multiply. None ever waits: a client that has stopped
//! fetching, or the other side of its own join, may be what holds the memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const LEAST_BYTES: usize = 64 << 10;
pub(crate) const MOST_BYTES: usize = 8 << 20;

/// How much the pages hold. Clones count together.
#[derive(Clone, Default)]
pub struct Pages(Arc<AtomicUsize>);

/// The room for one page, until it is dropped.
pub(crate) struct Lease {
    pages: Pages,
    pub bytes: usize,
}

impl Pages {
    pub(crate) fn lease(&self, memory_bytes: u64) -> Lease {
        let left = (memory_bytes as usize / 16).saturating_sub(self.0.load(Relaxed));
        let bytes = (left / 8).clamp(LEAST_BYTES, MOST_BYTES);
        self.0.fetch_add(bytes, Relaxed);
        Lease { pages: self.clone(), bytes }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.pages.0.fetch_sub(self.bytes, Relaxed);
    }
}
