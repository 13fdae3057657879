//! Backups: copies of single commits, from which a new cluster can start.
//!
//! ```text
//!   objects/<name>    as in the store, shared by all backups
//!   spares/<name>     likewise
//!   backups/<epoch>   the commit's entry of the log, byte for byte, so that the release that wrote it can restore it
//!   origin/store      the fingerprint of the store that they are of
//! ```
//!
//! > An entry is written only after all the objects that it needs, and an object only after its checksums have been verified.
//!
//! Objects are immutable, so a backup copies only those that the earlier ones lack, and one that is interrupted loses nothing.
//! But a store that was put back to a snapshot uses their names again. And the destination can be damaged. So an object counts as
//! present only once it has been read back. One that fails is copied again if the latest backup names the same checksums, which
//! shows that it is the same object; otherwise the backup is refused. An object and its metadata replica mend each other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::{ClusterId, Commit, Epoch, Error, Extent, Generation, ObjectName, Result, SqlState};

use crate::log::{CommitLog, Entry, Mirror, decode};
use crate::task::retry_for;
use crate::{Bucket, Catalogs, Manifest};

const ENTRIES: &str = "backups";
const ORIGIN: (&str, &str) = ("origin", "store");
/// A file beside [`ORIGIN`] that marks a store into which a restore has begun.
const RESTORING: &str = "restoring";
/// How many objects, of up to 16 MiB each, are in memory at once.
const COPIES_AT_ONCE: usize = 16;
/// How long one step, such as the copying of one object, may go on failing. Somebody waits for the answer, and can repeat the command.
const TIMEOUT: Duration = Duration::from_secs(20);
/// A half-written file that is this old was left by a backup that was killed, and not by one that runs beside this one.
const ABANDONED_AFTER: Duration = Duration::from_secs(600);

/// Some parts of objects, by object.
type Extents = BTreeMap<ObjectName, BTreeSet<Extent>>;

/// What a backup or a restore has copied.
#[derive(Debug, Default)]
pub struct Copied {
    /// The objects that the commit needs.
    pub needed: usize,
    /// Those of them that the destination lacked.
    pub objects: usize,
    /// Their size in bytes.
    pub bytes: u64,
}

/// Adds the commit of `epoch` and `time` to the backups in `to`. It must be a recent one, and the caller must keep it from
/// being collected.
pub async fn back_up(store: &Bucket, epoch: Epoch, time: SystemTime, to: &Bucket) -> Result<Copied> {
    // No pin keeps this copy, so it is read first, and not again when a later step is repeated.
    let (entry, bytes) = retry_for(TIMEOUT, || Mirror::copy_of(store, epoch, time)).await?;
    let commit = entry.commit.as_ref().expect("found by its commit");
    // The first fingerprint writes a small file, and a store that is full may need a backup most.
    let origin = match store.fingerprint().await {
        Ok(origin) => origin,
        Err(_) => store.drawing_on_reserve(retry_for(TIMEOUT, || store.fingerprint())).await?,
    };
    let mounted = to.as_now_mounted()?;
    let known = retry_for(TIMEOUT, || prepare(&origin, commit, &mounted)).await?;
    let to = &to.known_by(ORIGIN.0, ORIGIN.1);
    let copied = copy(store, commit, to, &known).await?;
    // Without conditional writes, another store's first backup may have taken the destination since.
    check_origin(&retry_for(TIMEOUT, || to.get_file(ORIGIN.0, ORIGIN.1)).await?, &origin)?;
    let name = epoch.0.to_string();
    retry_for(TIMEOUT, || to.put_file(ENTRIES, &name, bytes.clone())).await.map(|()| copied)
}

/// Checks that `to` can take a `commit` of the store with the fingerprint `origin`. Returns the extents of its latest backup.
async fn prepare(origin: &str, commit: &Commit, to: &Bucket) -> Result<Extents> {
    if !to.has_file(ORIGIN.0, ORIGIN.1).await? {
        check_empty(to, "the destination is neither empty nor a backup").await?;
        to.put_file_once(ORIGIN.0, ORIGIN.1, origin.to_owned().into()).await?;
    }
    check_origin(&to.get_file(ORIGIN.0, ORIGIN.1).await?, origin)?;
    to.delete_abandoned(ABANDONED_AFTER).await?;
    let mut known = Extents::new();
    if let Some(latest) = latest_sound(to).await? {
        // Another backup of this cluster may have overtaken this one.
        let (earlier, later) = if latest.epoch < commit.epoch { (&latest, commit) } else { (commit, &latest) };
        if earlier.lineage.position().is_some_and(|it| !later.lineage.may_contain(it)) {
            return Err(of_another_history());
        }
        // If that backup is damaged, nothing is taken on its word.
        known = extents_of(to, &latest).await.unwrap_or_default();
    }
    Ok(known)
}

fn check_origin(found: &[u8], origin: &str) -> Result<()> {
    let reason = "the destination has backups of another store; choose an empty one";
    if found == origin.as_bytes() { Ok(()) } else { Err(SqlState::INVALID_ARGUMENT.error(reason)) }
}

/// The commit of the latest backup whose entry is not damaged.
async fn latest_sound(backups: &Bucket) -> Result<Option<Commit>> {
    for epoch in epochs(backups).await?.into_iter().rev() {
        match read(backups, epoch).await {
            Err(error) if error.state == SqlState::CORRUPT => tracing::warn!("{}", error.message),
            found => return found.map(|(_, commit)| Some(commit)),
        }
    }
    Ok(None)
}

/// The epochs that have a whole backup.
pub async fn epochs(backups: &Bucket) -> Result<BTreeSet<Epoch>> {
    Ok(backups.list_files(ENTRIES).await?.iter().filter_map(|name| name.parse().ok().map(Epoch)).collect())
}

/// The entry of the backup of `epoch`, and apart from it, its commit.
async fn read(backups: &Bucket, epoch: Epoch) -> Result<(Entry, Commit)> {
    let name = epoch.0.to_string();
    let mut entry = decode(&backups.get_file(ENTRIES, &name).await?).map_err(|error| {
        error.state.error(format!("the backup in {ENTRIES}/{name} can't be restored: {}", error.message))
    })?;
    let commit = entry.commit.take().ok_or_else(|| SqlState::CORRUPT.error("a backup has no commit"))?;
    Ok((entry, commit))
}

/// Makes an empty store and an empty log those of a new `cluster` at the backup of `epoch`. It can be repeated if it is interrupted.
pub async fn restore(
    backups: &Bucket,
    epoch: Epoch,
    cluster: ClusterId,
    store: &Bucket,
    log: CommitLog,
) -> Result<Copied> {
    let (mut entry, mut commit) = read(backups, epoch).await?;
    let (mirror, origin) = (Mirror::new(log.clone(), store.clone()), backups.get_file(ORIGIN.0, ORIGIN.1).await?);
    let is_resumed = store.has_file(ORIGIN.0, RESTORING).await? && store.get_file(ORIGIN.0, RESTORING).await? == origin;
    if log.latest().await?.is_some() || mirror.highest().await? > 1 {
        return Err(
            SqlState::INVALID_ARGUMENT.error("the store or the commit log is a cluster's; restore into empty ones")
        );
    } else if !is_resumed {
        let store = &store.as_now_mounted()?;
        check_empty(store, "the store is not empty").await?;
        store.put_file(ORIGIN.0, RESTORING, origin).await?;
    }
    let mounted = &store.known_by(ORIGIN.0, RESTORING);
    let copied = copy(backups, &commit, mounted, &Extents::new()).await?;

    // The original may still be running at these addresses. It would refuse every call, but needn't be asked.
    commit.members.iter_mut().for_each(|member| member.address = Default::default());
    entry.leader.address = Default::default();
    // No name of an object that an interrupted restore of a later epoch has left is used again.
    let used = store.list().await?.iter().map(|object| object.generation).fold(entry.generation, Generation::max);
    let entry = Entry { number: 1, cluster, generation: Generation(used.0 + 1), commit: Some(commit), ..entry };
    futures::try_join!(mirror.copy(&entry), mounted.label(cluster))?;
    log.append_for_a_command(0, &entry).await?;
    store.delete_file(ORIGIN.0, RESTORING).await.map(|()| copied)
}

async fn check_empty(bucket: &Bucket, otherwise: &str) -> Result<()> {
    if bucket.list().await?.is_empty() { Ok(()) } else { Err(SqlState::INVALID_ARGUMENT.error(otherwise)) }
}

fn of_another_history() -> Error {
    SqlState::INVALID_ARGUMENT.error(
        "the destination has backups of another history, as it does for a replica, or once the store has been put back to a \
         snapshot; choose an empty one",
    )
}

/// Copies the objects of `commit` that `to` lacks. It also lacks those that it is `known` to have had, and that are damaged.
async fn copy(from: &Bucket, commit: &Commit, to: &Bucket, known: &Extents) -> Result<Copied> {
    let survey = || async { futures::try_join!(extents_of(from, commit), to.list()) };
    let (needed, present) = retry_for(TIMEOUT, survey).await?;
    let vital = retry_for(TIMEOUT, || from.vital_among(needed.keys().copied().collect())).await?;
    let (vital, present) = (&vital, &BTreeSet::from_iter(present));
    let copied = Copied { needed: needed.len(), ..Copied::default() };
    let copy_one = |(object, extents): (ObjectName, BTreeSet<Extent>)| async move {
        let is_known = known.get(&object).is_some_and(|it| it.is_superset(&extents));
        let extents = Vec::from_iter(extents);
        if present.contains(&object) {
            match retry_for(TIMEOUT, || to.get_whole(object, &extents)).await {
                Err(error) if error.state == SqlState::CORRUPT && is_known => {
                    tracing::warn!("at the destination, {}; it is copied again", error.message);
                }
                Err(error) if error.state == SqlState::CORRUPT => return Err(of_another_history()),
                Ok(sound) if vital.contains(&object) => {
                    let has_mended = retry_for(TIMEOUT, || to.mend_twins(object, &extents, &sound)).await?;
                    return Ok(has_mended.then_some(sound.len() as u64));
                }
                found => return found.map(|_| None),
            }
        }
        let bytes = retry_for(TIMEOUT, || from.get_whole(object, &extents)).await?;
        let put = || async {
            let bytes = bytes.clone();
            if vital.contains(&object) { to.put_vital(object, bytes).await } else { to.put(object, bytes).await }
        };
        retry_for(TIMEOUT, put).await.map(|()| Some(bytes.len() as u64))
    };
    // Only copying needs the commit to be pinned, so it comes first, and reading back may take any time.
    let (to_read_back, to_copy): (Extents, Extents) = needed.into_iter().partition(|(it, _)| present.contains(it));
    let each_of = |objects: Extents| stream::iter(objects).map(copy_one).buffer_unordered(COPIES_AT_ONCE);
    each_of(to_copy)
        .chain(each_of(to_read_back))
        .try_filter_map(async |bytes| Ok(bytes))
        .try_fold(copied, async |all, bytes| Ok(Copied { objects: all.objects + 1, bytes: all.bytes + bytes, ..all }))
        .await
}

/// The objects that a commit names, however indirectly.
pub async fn objects_of(bucket: &Bucket, commit: &Commit) -> Result<BTreeSet<ObjectName>> {
    Ok(extents_of(bucket, commit).await?.into_keys().collect())
}

/// All that a commit names, however indirectly, by object.
async fn extents_of(bucket: &Bucket, commit: &Commit) -> Result<Extents> {
    let (mut extents, mut manifests) = (BTreeSet::new(), Vec::new());
    let mut earlier = Vec::<Commit>::new();
    for record in commit.trailing.records() {
        earlier.push(bucket.get_document(record).await?);
        extents.insert(record);
    }
    for commit in earlier.iter().chain([commit]) {
        Catalogs::default().read(bucket, &commit.catalog).await?;
        extents.extend(&commit.catalog);
        manifests.extend(commit.members.iter().map(|member| member.manifest));
    }
    while let Some(extent) = manifests.pop() {
        let manifest = Manifest::read(bucket, extent).await?;
        extents.extend(manifest.wal_runs().extents());
        let Manifest { traces, backlogs, histories, bases, .. } = manifest;
        let traces = traces.values().map(AsRef::as_ref).chain(backlogs.values().flatten().map(|(_, trace)| trace));
        extents.extend(traces.flat_map(|trace| trace.extents()).chain(bases).chain([extent]));
        let changelog_segments = histories
            .values()
            .flat_map(|history| &history.changelog_segments)
            .map(|changelog_segment| changelog_segment.manifest);
        manifests.extend(changelog_segments.filter(|changelog_segment| !extents.contains(changelog_segment)));
    }
    let mut by_object = BTreeMap::<_, BTreeSet<_>>::new();
    extents.into_iter().for_each(|extent: Extent| _ = by_object.entry(extent.object).or_default().insert(extent));
    Ok(by_object)
}
