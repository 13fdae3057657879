//! The shell around [`Garbage`]: it has objects judged after commits, and deletes as reads move on.
//!
//! A large bucket has millions of objects. So the collector is a task of its own, which no barrier waits for, and it lists
//! at a fixed rate of objects. Most garbage never waits for a listing, as the workers' holdings show what they have released.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use seamline_control::{Garbage, Holdings, Horizon, Reads};
use seamline_core::{Commit, Epoch, Extent, ObjectName, Result, Timeline};
use seamline_store::{Bucket, Manifest, backup, log};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::Coordinator;
use crate::Environment;

/// A commit, and the objects that its workers hold.
pub(super) type Published = (Commit, Holdings);

const PAUSE: Duration = Duration::from_secs(1);
/// How long the log stands still before the leader writes a pulse. `seamline rebuild-log` must watch for over twice as long.
pub(super) const PULSE_EVERY: Duration = Duration::from_millis(1200);
/// How long a leader may be without a commit of its own, before it judges by the one that it has taken over. Garbage may be
/// what leaves no room for its first.
const JUDGE_INHERITED_AFTER: Duration = Duration::from_secs(20);
const TRIM_MIRROR_EVERY: Duration = Duration::from_secs(10);
/// The time from one listing to the next, for each object in it. S3 lists a thousand in a request, so that is one a second.
const PAUSE_PER_OBJECT: Duration = Duration::from_millis(1);

pub(super) struct Collector {
    /// The entry by which its leader has taken over.
    pub claim: log::Entry,
    pub bucket: Bucket,
    pub environment: Environment,
}

/// The objects that each changelog segment needs.
type ChangelogSegments = BTreeMap<Extent, Vec<ObjectName>>;

impl Collector {
    pub(super) async fn run(
        self,
        published: watch::Receiver<Option<Arc<Published>>>,
        reads: watch::Receiver<Reads>,
    ) -> Infallible {
        let (listed, listings) = mpsc::channel(1);
        tokio::select! {
            biased;
            never = self.keep_listing(&listed) => never,
            never = self.keep_deleting(published, reads, listings) => never,
        }
    }

    /// Lists the bucket, apart from the deletions, which go on while listings are slow or fail.
    async fn keep_listing(&self, listings: &mpsc::Sender<Vec<ObjectName>>) -> Infallible {
        let (bucket, mut due) = (self.bucket.in_background(), Instant::now() + PAUSE / 2);
        loop {
            sleep_until(due).await;
            let room = listings.reserve().await.expect("the deletions never end");
            let started = Instant::now();
            due = started + PAUSE;
            match futures::try_join!(bucket.list(), bucket.list_half_written()) {
                Ok((whole, half_written)) => {
                    due = due.max(started + PAUSE_PER_OBJECT * whole.len() as u32);
                    room.send([whole, half_written].concat());
                }
                Err(error) => tracing::warn!("the store will be listed for garbage later: {error}"),
            }
        }
    }

    async fn keep_deleting(
        &self,
        mut published: watch::Receiver<Option<Arc<Published>>>,
        reads: watch::Receiver<Reads>,
        mut listings: mpsc::Receiver<Vec<ObjectName>>,
    ) -> Infallible {
        let (mut garbage, mut changelog_segments) = (Garbage::default(), BTreeMap::new());
        let (mut judged_by, mut horizons) = (None::<Arc<Published>>, BTreeMap::new());
        let mut inherited_due = Instant::now() + JUDGE_INHERITED_AFTER;
        loop {
            sleep(PAUSE).await;
            let judge = async {
                if published.has_changed().unwrap_or(false) {
                    let latest = published.borrow_and_update().clone().expect("a commit has been published");
                    let (commit, holdings) = &*latest;
                    let earlier = self.earlier_horizons(commit, &mut horizons).await?;
                    let mut objects = self.follow(holdings.changelog_segments(), &mut changelog_segments).await?;
                    match judged_by.as_ref().filter(|last| last.0.generation == commit.generation) {
                        Some(last) => objects.extend(holdings.released_since(&last.1, commit.generation)),
                        None => objects.extend(holdings.given_out(commit.generation)),
                    }
                    objects.extend(listings.try_recv().unwrap_or_default());
                    let mut objects = BTreeSet::from_iter(objects);
                    changelog_segments.values().flatten().for_each(|needed| _ = objects.remove(needed));
                    garbage.condemn(commit, &earlier, holdings, Vec::from_iter(objects));
                    judged_by = Some(latest);
                } else if let Some(commit) = &self.claim.commit
                    && published.borrow().is_none()
                    && Instant::now() >= inherited_due
                    && let Ok(objects) = listings.try_recv()
                {
                    inherited_due = Instant::now() + JUDGE_INHERITED_AFTER;
                    let named = backup::objects_of(&self.bucket, commit).await?;
                    garbage.condemn_inherited(commit, self.claim.generation, &named, objects);
                }
                Ok(())
            };
            let (judged, reads) = (judge.await, reads.borrow().clone());
            let epoch = judged_by.as_ref().map(|it| it.0.epoch).unwrap_or_default();
            if let Err(error) = self.delete(&mut garbage, &reads, epoch).await.and(judged) {
                tracing::warn!("garbage will be collected later: {error}");
            }
        }
    }

    /// Has `known` be of just the `current` changelog segments, reading each only once. Returns the objects of those that have gone.
    async fn follow(&self, current: BTreeSet<Extent>, known: &mut ChangelogSegments) -> Result<Vec<ObjectName>> {
        for &changelog_segment in &current {
            if let Entry::Vacant(unread) = known.entry(changelog_segment) {
                unread.insert(Manifest::objects_of_changelog_segment(&self.bucket, changelog_segment).await?);
            }
        }
        Ok(known.extract_if(.., |it, _| !current.contains(it)).flat_map(|(_, objects)| objects).collect())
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
        // No read needs a file that is only half written.
        let (condemned, objects) = (garbage.names(), garbage.take(reads));
        // A leader that has been replaced no longer hears of every worker's reads. Nor is anything deleted while the log
        // names an older commit than the garbage was judged by, as one does that was restored from a backup.
        let leads = |entry: log::Entry| {
            entry.leader == self.claim.leader && entry.commit.is_some_and(|it| it.epoch >= judged_by)
        };
        if condemned.is_empty() || !self.environment.log.latest().await?.is_some_and(leads) {
            return Ok(());
        }
        self.bucket.delete(&objects).await?;
        self.bucket.delete_half_written(&condemned).await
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
    /// It also deletes the proofs of earlier terms, once.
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
