//! Mends a log that has lost entries from its [`Mirror`], or a mirror that has lost its newest copies from the log.
//!
//! A rebuild may be into another log, while a coordinator of the old one only sleeps. So a coordinator copies its entry, *then*
//! looks for the copy of the one before, and only then appends; and a rebuild deletes the earlier copies, *then* looks for
//! new ones, and only then appends. Whatever their timing, at least one sees what the other has done, and gives up.
//!
//! Readers of the old log are fenced by a [`LEASE`]. They trust their log for that long from a moment after which somebody
//! found its latest entry's copy. A rebuild deletes those copies, *then* waits for as long, and only then appends.

use std::collections::BTreeSet;

use seamline_core::{Commit, Error, Generation, Result, SqlState};

use super::mirror::{FOLDER, Mirror, file_name};
use super::{Entry, encode};
use crate::{Catalogs, Manifest};

/// How many generations a rebuild skips in S3, where it lists no objects. Objects of generations beyond the newest copy's exist
/// only if the store has lost later copies too. That copy is still there, so those were written between two trims, or while trims
/// failed; and each generation takes an entry.
const SKIPPED_GENERATIONS: u64 = 1_000_000;

/// What [`Mirror::rebuild`] has found and done.
#[derive(Debug)]
pub struct Rebuilt {
    /// The log's last entry before the rebuild.
    pub before: Option<Entry>,
    /// The entry that the rebuild has written, unless nothing had been lost.
    pub after: Option<Entry>,
}

/// The entry that a rebuild would go on from, which names the nodes that have last used the store.
pub struct LastKnown {
    /// The later of the log's latest entry and the store's newest copy.
    pub entry: Entry,
    /// Whether it is the store that lacks it.
    pub is_store_behind: bool,
    /// Whether its leader is known to have run on another machine than this.
    pub is_elsewhere: bool,
}

impl Mirror {
    /// That entry, unless the log and the store agree.
    pub async fn last_known(&self) -> Result<Option<LastKnown>> {
        let (highest, files) = self.newest_files().await?;
        let (entry, is_store_behind) = match self.log.latest().await? {
            Some(latest) if latest.number == highest => return Ok(None),
            Some(latest) if latest.number > highest => (Some(latest), true),
            _ => (self.with_newest_commit(&files).await?.map(|(entry, _)| entry), false),
        };
        let Some(entry) = entry else { return Ok(None) };
        Ok(Some(LastKnown { is_elsewhere: self.has_led_elsewhere(entry.timeline).await?, entry, is_store_behind }))
    }

    /// Brings a log that has lost entries up to the bucket's last commit, once all that commit's objects are found.
    /// If it is the bucket that has lost its newest copies, it gets the log's latest entry back instead.
    /// `leases_lapse` must take longer than a [`LEASE`] from its first poll, unless there can be no other log. A paused
    /// machine's lease never lapses, so the log must be where it was, unless the operator says that `is_old_site_off`.
    pub async fn rebuild(&self, is_old_site_off: bool, leases_lapse: impl Future<Output = ()>) -> Result<Rebuilt> {
        let (highest, files) = self.newest_files().await?;
        let before = self.log.latest().await?;
        let last = before.as_ref().map_or(0, |entry| entry.number);
        if let Some(latest) = before.as_ref().filter(|_| highest <= last) {
            let after = if self.has_copy(latest).await? { None } else { Some(self.copy_back(latest, &files).await?) };
            return Ok(Rebuilt { before, after });
        }
        let Some((newest, _)) = self.with_newest_commit(&files).await? else {
            return Err(SqlState::MISSING.error(format!("the store has no copy of a commit log in {FOLDER}/")));
        };
        if before.as_ref().is_some_and(|before| !leads_to(before, &newest)) {
            return Err(of_another_history());
        }
        if let Some(commit) = &newest.commit {
            self.check_objects(commit).await?;
        }
        let has_moved = !self.is_log_of(newest.timeline).await?;
        if has_moved && !is_old_site_off {
            return Err(SqlState::INVALID_ARGUMENT.error(
                "--meta is not known to be that of the last leader, whose site would serve old rows if it were only paused: \
                 end its nodes or power their machines off, and then run this with --old-site-is-off",
            ));
        }
        // No generation that may have written an object, or may still, is used again. A rival for the highest number
        // may have raised it by one.
        let used = match self.bucket.may_have_delete_markers() {
            true => Generation(newest.generation.0 + SKIPPED_GENERATIONS),
            false => self.bucket.list().await?.iter().map(|it| it.generation).fold(newest.generation, Generation::max),
        };
        let entry = Entry { number: newest.number + 1, generation: Generation(used.0 + 1), ..newest };
        self.copy(&entry).await?;
        self.fence(highest, &entry).await?;
        if has_moved {
            self.move_log_location(entry.timeline).await?;
        }
        leases_lapse.await;
        if !self.has_copy(&entry).await? || !self.is_log_of(entry.timeline).await? {
            return Err(SqlState::UNAVAILABLE.error("another rebuild has overtaken this one"));
        }
        self.log.append_for_a_command(last, &entry).await?;
        Ok(Rebuilt { before, after: Some(entry) })
    }

    /// Stores the log's `latest` entry again, if it continues the `newest` copies that are left, and was made by a leader of
    /// this bucket. One that was made for another, since a copy of either was taken, is of a term that has left no trace here.
    ///
    /// The log stays as it is, so if this bucket is a copy all the same, its original loses nothing.
    async fn copy_back(&self, latest: &Entry, newest: &[String]) -> Result<Entry> {
        let newest = self.with_newest_commit(newest).await?.map(|(entry, _)| entry);
        let has_led_here =
            newest.as_ref().is_some_and(|it| it.timeline == latest.timeline) || self.has_trace_of(latest).await?;
        if !has_led_here || newest.is_some_and(|newest| !leads_to(&newest, latest)) {
            return Err(of_another_history());
        }
        if let Some(commit) = &latest.commit {
            self.check_objects(commit).await?;
        }
        self.copy(latest).await.map(|()| latest.clone())
    }

    /// Makes sure that nothing but the `rebuilt` entry can follow the copies up to number `highest`, in any log.
    async fn fence(&self, highest: u64, rebuilt: &Entry) -> Result<()> {
        let older = self.files_around(highest).await?.into_iter().filter(|(number, _)| *number <= highest);
        self.bucket.delete_files(FOLDER, older.map(|(_, name)| name).collect()).await?;
        let newer = self.files_from(highest).await?.into_iter().filter(|(number, _)| *number > highest);
        if !newer.map(|(_, name)| name).eq([file_name(rebuilt.number, &encode(rebuilt))]) {
            let reason = "a coordinator has written to this store meanwhile: stop it, and run this again";
            return Err(SqlState::UNAVAILABLE.error(reason));
        }
        Ok(())
    }

    /// Fails unless the catalog and manifests of `commit` can be read, and all objects that they name are there.
    async fn check_objects(&self, commit: &Commit) -> Result<()> {
        Catalogs::default().read(&self.bucket, &commit.catalog).await?;
        let mut named = BTreeSet::new();
        for member in &commit.members {
            let manifest = Manifest::read(&self.bucket, member.manifest).await?;
            named.extend(manifest.wal_runs().objects());
            let Manifest { traces, backlogs, .. } = manifest;
            let backlogs = backlogs.values().flatten().map(|(_, trace)| trace);
            named.extend(traces.values().map(AsRef::as_ref).chain(backlogs).flat_map(|trace| trace.objects()));
        }
        let missing = self.bucket.missing_among(Vec::from_iter(named)).await?;
        missing.first().map_or(Ok(()), |lost| {
            Err(SqlState::MISSING.error(format!("object {lost} of epoch {} is missing from the store", commit.epoch)))
        })
    }
}

/// Whether `later` is of the same cluster as `earlier`, and has its commit in its history, as far back as that is kept.
pub(super) fn leads_to(earlier: &Entry, later: &Entry) -> bool {
    let position = earlier.commit.as_ref().and_then(|commit| commit.lineage.position());
    earlier.cluster == later.cluster
        && position.is_none_or(|position| later.commit.as_ref().is_some_and(|it| it.lineage.may_contain(position)))
}

fn of_another_history() -> Error {
    SqlState::INVALID_ARGUMENT.error(
        "the commit log is not of this store's history, but of another cluster or a copy: check --store and --meta",
    )
}
