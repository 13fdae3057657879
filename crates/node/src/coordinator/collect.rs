//! The shell around [`Garbage`]: it lists the bucket after commits, and deletes as reads move on.
//!
//! A large bucket has millions of objects. So the collector is a task of its own, which no barrier waits for, and it lists
//! at a fixed rate of objects.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use seamline_control::{Garbage, Holdings, Horizon, Reads};
use seamline_core::{Commit, Epoch, Extent, ObjectName, Result, Timeline};
use seamline_store::{Bucket, Manifest, log};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::Coordinator;
use crate::Environment;

/// A commit, and the objects that its workers hold.
pub(super) type Published = (Commit, Holdings);

const PAUSE: Duration = Duration::from_secs(1);
/// How long the log stands still before the leader writes a pulse. `seamline rebuild-log` must watch for over twice as long.
pub(super) const PULSE_EVERY: Duration = Duration::from_millis(1200);
const TRIM_MIRROR_EVERY: Duration = Duration::from_secs(10);
/// The time from one listing to the next, for each object in it. S3 lists a thousand in a request, so that is one a second.
const PAUSE_PER_OBJECT: Duration = Duration::from_millis(1);
const DELETES_AT_ONCE: usize = 64;
/// In a folder each takes two threads, for the object and its metadata replica, and some must be left for the log.
const DELETES_AT_ONCE_IN_A_FOLDER: usize = 32;

pub(super) struct Collector {
    pub me: log::Incumbent,
    pub bucket: Bucket,
    pub environment: Environment,
}

impl Collector {
    pub(super) async fn run(
        self,
        mut published: watch::Receiver<Option<Arc<Published>>>,
        reads: watch::Receiver<Reads>,
    ) -> Infallible {
        let (mut garbage, mut changelog_segments, mut next_listing) =
            (Garbage::default(), BTreeMap::new(), Instant::now());
        let (mut judged_by, mut horizons) = (Epoch::default(), BTreeMap::new());
        loop {
            sleep(PAUSE).await;
            let round = async {
                let started = Instant::now();
                if started >= next_listing && published.has_changed().unwrap_or(false) {
                    let latest = published.borrow_and_update().clone().expect("a commit has been published");
                    let objects = self.objects_outside(latest.1.changelog_segments(), &mut changelog_segments).await?;
                    next_listing = started + PAUSE_PER_OBJECT * objects.len() as u32;
                    let earlier = self.earlier_horizons(&latest.0, &mut horizons).await?;
                    garbage.condemn(&latest.0, &earlier, &latest.1, objects);
                    judged_by = latest.0.epoch;
                }
                let reads = reads.borrow().clone();
                self.delete(&mut garbage, &reads, judged_by).await
            };
            if let Err(error) = round.await {
                tracing::warn!("garbage will be collected later: {error}");
            }
        }
    }

    /// Lists the bucket, but for what these changelog segments need. Each is read only once, into `known`.
    async fn objects_outside(
        &self,
        changelog_segments: BTreeSet<Extent>,
        known: &mut BTreeMap<Extent, Vec<ObjectName>>,
    ) -> Result<Vec<ObjectName>> {
        known.retain(|changelog_segment, _| changelog_segments.contains(changelog_segment));
        for changelog_segment in changelog_segments {
            if let Entry::Vacant(unread) = known.entry(changelog_segment) {
                unread.insert(Manifest::objects_of_changelog_segment(&self.bucket, changelog_segment).await?);
            }
        }
        let needed = BTreeSet::from_iter(known.values().flatten());
        let objects = [self.bucket.list().await?, self.bucket.list_half_written().await?].concat();
        Ok(objects.into_iter().filter(|object| !needed.contains(object)).collect())
    }

    /// The horizons of the earlier commits that `commit` names. Each record is read only once, into `known`.
    async fn earlier_horizons(&self, commit: &Commit, known: &mut BTreeMap<Extent, Horizon>) -> Result<Vec<Horizon>> {
        let records = BTreeSet::from_iter(commit.trailing.records());
        known.retain(|record, _| records.contains(record));
        for record in records {
            if let Entry::Vacant(unread) = known.entry(record) {
                unread.insert(Horizon::of(&self.bucket.get_document(record).await?));
            }
        }
        Ok(known.values().cloned().collect())
    }

    /// Whatever this fails to delete is condemned again after the next listing.
    async fn delete(&self, garbage: &mut Garbage, reads: &Reads, judged_by: Epoch) -> Result<()> {
        let objects = garbage.take(reads);
        // A leader that has been replaced no longer hears of every worker's reads. Nor is anything deleted while the log
        // names an older commit than the garbage was judged by, as one does that was restored from a backup.
        let leads = |entry: log::Entry| entry.leader == self.me && entry.commit.is_some_and(|it| it.epoch >= judged_by);
        if objects.is_empty() || !self.environment.log.latest().await?.is_some_and(leads) {
            return Ok(());
        }
        let deletes = stream::iter(objects.clone()).map(Ok);
        let at_once = if self.bucket.is_remote() { DELETES_AT_ONCE } else { DELETES_AT_ONCE_IN_A_FOLDER };
        deletes.try_for_each_concurrent(at_once, |name| self.bucket.delete(name)).await?;
        self.bucket.delete_half_written(&objects).await
    }
}

impl Coordinator {
    /// Shows in the bucket that it leads, whenever no new entry does. With a lost log it doesn't, so that can be rebuilt.
    pub(super) async fn keep_pulse(&self, timeline: Timeline) -> Infallible {
        let (mut last, mut count) = (0, 0);
        loop {
            sleep(PULSE_EVERY).await;
            if let Ok(Some(latest)) = self.environment.log.latest().await
                && std::mem::replace(&mut last, latest.number) == latest.number
                && latest.timeline == timeline
                && self.mirror.check_log().await.is_ok()
            {
                count += 1;
                let _ = self.mirror.put_pulse(timeline, count).await;
            }
        }
    }

    /// Deletes old copies of the log's entries. The newest are never touched, so even a deposed leader may do this.
    /// It also deletes the proofs of other terms, once, which at worst has a node make its own again.
    pub(super) async fn trim_mirror(&self, timeline: Timeline) -> Infallible {
        let mut has_trimmed_proofs = false;
        loop {
            sleep(TRIM_MIRROR_EVERY).await;
            has_trimmed_proofs = has_trimmed_proofs || self.mirror.trim_proofs(timeline).await.is_ok();
            if let Ok(Some(latest)) = self.environment.log.latest().await
                && let Err(error) = self.mirror.trim(latest.number).await
            {
                tracing::warn!("old copies of the commit log will be deleted later: {error}");
            }
        }
    }
}
