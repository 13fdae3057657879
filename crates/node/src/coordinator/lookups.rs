//! Looks for each worker's new objects in the leader's store as its report arrives, while other workers still upload.
//!
//! A commit then waits for the lookups of the last report alone, and not for the slowest of all. This only ever vouches for
//! an object that it has lately found. All others are looked for again, which alone decides that one is missing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use seamline_core::{Epoch, Generation, ObjectName, Upload};
use seamline_store::Bucket;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

/// How long a report's lookups count. While a commit stalls for longer, somebody may be replacing the store.
const GOOD_FOR: Duration = Duration::from_secs(1);
/// The most lookups of one report that are in flight.
const LOOKUPS_AT_ONCE: usize = 32;

/// The lookups of the reports that no commit has used yet, by their commits.
#[derive(Clone)]
pub(super) struct Lookups {
    bucket: Bucket,
    reports: Arc<Mutex<BTreeMap<CommitId, Vec<Report>>>>,
}

type CommitId = (Generation, Epoch);

struct Report {
    arrived_at: Instant,
    objects: Vec<ObjectName>,
    found: AbortOnDropHandle<Vec<ObjectName>>,
}

impl Lookups {
    pub fn new(bucket: Bucket) -> Self {
        Self { bucket, reports: Arc::default() }
    }

    /// Begins to look for the objects that an `upload` for a `commit` says are stored.
    pub fn begin(&self, commit: CommitId, upload: &Upload) {
        let (bucket, objects) = (self.bucket.clone(), upload.stored.clone());
        let found = AbortOnDropHandle::new(tokio::spawn(async move {
            let bucket = &bucket;
            let look_for = |object| async move { (bucket.has(object).await == Ok(true)).then_some(object) };
            let lookups = stream::iter(objects).map(look_for).buffer_unordered(LOOKUPS_AT_ONCE);
            lookups.filter_map(std::future::ready).collect().await
        }));
        let report = Report { arrived_at: Instant::now(), objects: upload.stored.clone(), found };
        self.reports.lock().entry(commit).or_default().push(report);
    }

    /// Those of a `commit`'s `stored` objects that it can't vouch for: some are known at once, as their reports are old, and the others
    /// once its lookups end. It forgets the reports of that commit, and of earlier ones.
    pub fn unconfirmed(
        &self,
        commit: CommitId,
        mut stored: BTreeSet<ObjectName>,
    ) -> (Vec<ObjectName>, impl Future<Output = Vec<ObjectName>> + use<>) {
        let mut reports = self.reports.lock().remove(&commit).unwrap_or_default();
        self.reports.lock().retain(|other, _| *other > commit);
        reports.retain(|report| report.arrived_at.elapsed() < GOOD_FOR);
        let objects = reports.iter().flat_map(|report| &report.objects);
        let mut sought = BTreeSet::from_iter(objects.filter_map(|object| stored.take(object)));
        let not_found = async move {
            for report in reports {
                report.found.await.iter().flatten().for_each(|object| _ = sought.remove(object));
            }
            Vec::from_iter(sought)
        };
        (Vec::from_iter(stored), not_found)
    }
}
