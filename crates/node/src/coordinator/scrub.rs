//! Reads both copies of each vital object in turn, and mends either from the other.
//!
//! Nothing else reads a metadata replica while its object is sound, nor the object while nodes have it in memory. So a loss
//! would otherwise show only together with the second, at the next restart.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use seamline_core::Extent;
use seamline_store::{Bucket, Manifest};
use tokio::sync::watch;
use tokio::time::sleep;

use super::collect::Published;

const PAUSE_BETWEEN_PASSES: Duration = Duration::from_secs(15);
/// Keeps a pass to a few requests a second, however large the cluster is.
const PAUSE_PER_OBJECT: Duration = Duration::from_millis(500);

pub(super) struct Scrubber {
    pub bucket: Bucket,
    pub is_catalog_lost: Arc<AtomicBool>,
}

impl Scrubber {
    pub(super) async fn run(self, published: watch::Receiver<Option<Arc<Published>>>) -> Infallible {
        let manifest_of = |worker: usize| Some(published.borrow().as_ref()?.0.members.get(worker)?.manifest);
        loop {
            sleep(PAUSE_BETWEEN_PASSES).await;
            let Some(commit) = published.borrow().as_ref().map(|it| it.0.clone()) else { continue };
            let is_sound = self.scrub(commit.catalog.clone()).await;
            // An earlier commit's catalog may have been collected.
            if !is_sound && published.borrow().as_ref().is_some_and(|it| it.0.catalog == commit.catalog) {
                tracing::warn!("both copies of the catalog are damaged, so the next commit stores it again");
                self.is_catalog_lost.store(true, Ordering::Relaxed);
            }
            self.scrub(commit.trailing.records().collect()).await;
            for manifest in (0..).map_while(manifest_of) {
                self.scrub(Manifest::vital_extents(&self.bucket, manifest).await.unwrap_or_default()).await;
            }
        }
    }

    /// Mends the objects of these `extents`. False if any has no sound copy.
    async fn scrub(&self, extents: Vec<Extent>) -> bool {
        let (mut by_object, mut is_sound) = (BTreeMap::<_, Vec<_>>::new(), true);
        extents.into_iter().for_each(|extent| by_object.entry(extent.object).or_default().push(extent));
        for (object, extents) in by_object {
            is_sound &= self.bucket.scrub(object, &extents).await != Ok(false);
            sleep(PAUSE_PER_OBJECT).await;
        }
        is_sound
    }
}
