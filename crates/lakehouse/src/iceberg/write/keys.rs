//! The hashes of rows' keys, by which a deleted row is found in the data files.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::ArrayRef;
use arrow::row::{RowConverter, SortField};
use foldhash::HashMap;
use foldhash::quality::FixedState;
use seamline_core::{Result, memory};

/// All caches together take at most a 16th of `--memory`.
const MEMORY_SHARE: usize = 16;

static CACHED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// One for each row of these columns of a [batch](super::Layout::batch). They hold only within this process.
pub fn key_hashes(columns: &[ArrayRef]) -> Result<Vec<u64>> {
    let converter = RowConverter::new(columns.iter().map(|it| SortField::new(it.data_type().clone())).collect())?;
    Ok(converter.convert_columns(columns)?.iter().map(|key| FixedState::default().hash_one(key.data())).collect())
}

/// The [`key_hashes`] of some data files, by path. Files never change, so no entry goes out of date.
///
/// Each commit looks at all files, so a full cache takes no more: evicting would leave it without a hit.
#[derive(Default)]
pub struct KeyCache(HashMap<String, Arc<[u64]>>);

impl KeyCache {
    pub(super) fn get(&self, path: &str) -> Option<Arc<[u64]>> {
        self.0.get(path).cloned()
    }

    /// For a file that it lacks.
    pub(super) fn offer(&mut self, path: &str, hashes: Arc<[u64]>) {
        let bytes = size_of_val(&*hashes);
        if CACHED_BYTES.fetch_add(bytes, Relaxed) + bytes <= memory::limit() / MEMORY_SHARE {
            self.0.insert(path.into(), hashes);
        } else {
            CACHED_BYTES.fetch_sub(bytes, Relaxed);
        }
    }

    pub(super) fn retain(&mut self, is_needed: impl Fn(&str) -> bool) {
        for (_, hashes) in self.0.extract_if(|path, _| !is_needed(path)) {
            CACHED_BYTES.fetch_sub(size_of_val(&*hashes), Relaxed);
        }
    }
}

impl Drop for KeyCache {
    fn drop(&mut self) {
        self.retain(|_| false);
    }
}
