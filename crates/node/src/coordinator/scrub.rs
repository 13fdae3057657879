//! Reads both copies of each vital object in turn, and mends either from the other.
//!
//! Nothing else reads a metadata replica while its object is sound, nor the object while nodes have it in memory. So a loss
//! would otherwise show only together with the second, at the next restart.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use seamline_core::{Extent, WorkerIndex};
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

/// The parts of a commit that lead to vital objects.
#[derive(Clone, Copy)]
enum Root {
    Catalog,
    Trailing,
    Manifest(WorkerIndex),
}

type Latest = watch::Receiver<Option<Arc<Published>>>;

impl Scrubber {
    pub(super) async fn run(self, published: Latest) -> Infallible {
        let has_member =
            |worker: &WorkerIndex| published.borrow().as_ref().is_some_and(|it| *worker < it.0.members.len());
        loop {
            sleep(PAUSE_BETWEEN_PASSES).await;
            let catalog = self.extents(&published, Root::Catalog).await;
            let is_sound = self.scrub(&published, Root::Catalog).await;
            // An earlier commit's catalog may have been collected.
            if !is_sound && self.extents(&published, Root::Catalog).await == catalog {
                tracing::warn!("both copies of the catalog are damaged, so the next commit stores it again");
                self.is_catalog_lost.store(true, Ordering::Relaxed);
            }
            self.scrub(&published, Root::Trailing).await;
            for worker in (0..).take_while(has_member) {
                self.scrub(&published, Root::Manifest(worker)).await;
            }
        }
    }

    /// The vital extents that a `root` of the latest commit leads to.
    async fn extents(&self, published: &Latest, root: Root) -> Vec<Extent> {
        let Some(latest) = published.borrow().clone() else { return Vec::new() };
        match root {
            Root::Catalog => latest.0.catalog.clone(),
            Root::Trailing => latest.0.trailing.records().collect(),
            Root::Manifest(worker) => match latest.0.members.get(worker) {
                Some(member) => Manifest::vital_extents(&self.bucket, member.manifest).await.unwrap_or_default(),
                None => Vec::new(),
            },
        }
    }

    /// Mends the objects of a `root`. False if any has no sound copy.
    async fn scrub(&self, published: &Latest, root: Root) -> bool {
        let (mut by_object, mut is_sound) = (BTreeMap::<_, Vec<_>>::new(), true);
        for extent in self.extents(published, root).await {
            by_object.entry(extent.object).or_default().push(extent);
        }
        for (object, extents) in by_object {
            let is_still_needed = async { self.extents(published, root).await.iter().any(|it| it.object == object) };
            is_sound &= self.bucket.scrub(object, &extents, is_still_needed).await != Ok(false);
            sleep(PAUSE_PER_OBJECT).await;
        }
        is_sound
    }
}
