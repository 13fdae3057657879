//! Looks for each worker's new objects in the leader's store as its report arrives, while other workers still upload.
//!
//! A commit then waits for the lookups of the last report alone, and not for the slowest of all. This only ever vouches for
//! an object that it has lately found. All others are looked for again, which alone decides that one is missing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use seamline_core::{ObjectName, Upload};
use seamline_store::Bucket;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

/// How long a report's lookups count. While a commit stalls for longer, somebody may be replacing the store.
const GOOD_FOR: Duration = Duration::from_secs(1);
/// The most lookups of one report that are in flight.
const LOOKUPS_AT_ONCE: usize = 32;

/// The lookups of the reports that no commit has used yet, by the objects of their manifests.
#[derive(Clone)]
pub(super) struct Lookups {
    bucket: Bucket,
    reports: Arc<Mutex<BTreeMap<ObjectName, Report>>>,
}

struct Report {
    arrived_at: Instant,
    found: AbortOnDropHandle<Vec<ObjectName>>,
}

impl Lookups {
    pub fn new(bucket: Bucket) -> Self {
        Self { bucket, reports: Arc::default() }
    }

    /// Begins to look for the objects that `upload` says are stored.
    pub fn begin(&self, upload: &Upload) {
        let (bucket, objects) = (self.bucket.clone(), upload.stored.clone());
        let found = AbortOnDropHandle::new(tokio::spawn(async move {
            let bucket = &bucket;
            let look_for = |object| async move { (bucket.has(object).await == Ok(true)).then_some(object) };
            let lookups = stream::iter(objects).map(look_for).buffer_unordered(LOOKUPS_AT_ONCE);
            lookups.filter_map(std::future::ready).collect().await
        }));
        self.reports.lock().insert(upload.manifest.object, Report { arrived_at: Instant::now(), found });
    }

    /// Those of a commit's `stored` objects that it can't vouch for. It forgets all reports.
    pub async fn unconfirmed(&self, mut stored: Vec<ObjectName>) -> Vec<ObjectName> {
        let (mut reports, mut found) = (std::mem::take(&mut *self.reports.lock()), BTreeSet::new());
        reports.retain(|manifest, report| report.arrived_at.elapsed() < GOOD_FOR && stored.contains(manifest));
        for report in reports.into_values() {
            found.extend(report.found.await.unwrap_or_default());
        }
        stored.retain(|object| !found.contains(object));
        stored
    }
}
