//! The bucket behind the local cache.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use seamline_core::{Extent, Result, SqlState};

use crate::cache::Cache;
use crate::{Block, Bucket, Manifest};

/// Enough for the reads of the last few commits.
const MANIFESTS_KEPT: usize = 8;

/// A worker's way to stored data. It outlives generations, and clones share one cache.
#[derive(Clone)]
pub struct Store {
    bucket: Bucket,
    pub(crate) cache: Arc<Cache>,
    manifests: Arc<Mutex<RecentManifests>>,
}

type RecentManifests = VecDeque<(Extent, Arc<Manifest>)>;

impl Store {
    /// `cache` is the folder for local copies and the most bytes that it may hold. Without, they are kept in memory.
    pub fn new(bucket: Bucket, cache: Option<(PathBuf, u64)>) -> Result<Self> {
        let (folder, capacity_bytes) = cache.unzip();
        let cache = Cache::open(folder, capacity_bytes.unwrap_or(u64::MAX))
            .map_err(|error| SqlState::UNAVAILABLE.error(format!("the cache folder can't be used: {error}")))?;
        Ok(Self { bucket, cache: Arc::new(cache), manifests: Arc::default() })
    }

    /// The bucket itself.
    pub fn bucket(&self) -> &Bucket {
        &self.bucket
    }

    /// The manifest stored at `extent`.
    pub async fn manifest(&self, extent: Extent) -> Result<Arc<Manifest>> {
        if let Some((_, manifest)) = self.manifests.lock().iter().find(|(kept, _)| *kept == extent) {
            return Ok(manifest.clone());
        }
        let manifest: Arc<Manifest> = self.bucket.get_document(extent).await?;
        let mut kept = self.manifests.lock();
        kept.truncate(MANIFESTS_KEPT - 1);
        kept.push_front((extent, manifest.clone()));
        Ok(manifest)
    }

    pub(crate) async fn block(&self, extent: Extent) -> Result<Block> {
        match self.cache.get(extent) {
            Some(block) => Ok(block),
            None => self.cache.put_block(extent, self.bucket.get(extent).await?),
        }
    }
}
