//! Backups: copies of single commits, from which a new cluster can start.
//!
//! ```text
//!   objects/<name>    as in the store, shared by all backups
//!   backups/<epoch>   the commit's entry of the log
//!   origin/store      the fingerprint of the store that they are of
//! ```
//!
//! > An entry is written only after all the objects that it needs, and an object only after its checksums have been verified.
//!
//! Objects are immutable and their names are never used twice in one store. So a backup copies only the objects that the
//! earlier ones lack, and one that is interrupted loses nothing.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::{Commit, Epoch, Extent, Generation, ObjectName, Result, SqlState};

use crate::log::{CommitLog, Entry, Mirror, decode, encode};
use crate::{Bucket, Catalogs, Manifest, persevere};

const ENTRIES: &str = "backups";
const ORIGIN: (&str, &str) = ("origin", "store");
/// A file beside [`ORIGIN`] that marks a store into which a restore has begun.
const RESTORING: &str = "restoring";
/// How many objects, of up to 16 MiB each, are in memory at once.
const COPIES_AT_ONCE: usize = 16;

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

/// Adds the commit of `epoch` to the backups in `to`. It must be a recent one, and the caller must keep it from being collected.
pub async fn back_up(store: &Bucket, epoch: Epoch, to: &Bucket) -> Result<Copied> {
    let entry = Mirror::copy_of(store, epoch).await?;
    let origin = store.fingerprint().await?;
    if !to.has_file(ORIGIN.0, ORIGIN.1).await? {
        check_empty(to, "the destination is neither empty nor a backup").await?;
        to.put_file(ORIGIN.0, ORIGIN.1, origin.into()).await?;
    } else if to.get_file(ORIGIN.0, ORIGIN.1).await? != origin {
        return Err(
            SqlState::INVALID_ARGUMENT.error("the destination has backups of another store; choose an empty one")
        );
    }
    let copied = copy(store, entry.commit.as_ref().expect("found by its commit"), to).await?;
    to.put_file(ENTRIES, &epoch.0.to_string(), encode(&entry).into()).await.map(|()| copied)
}

/// The epochs that have a whole backup.
pub async fn epochs(backups: &Bucket) -> Result<BTreeSet<Epoch>> {
    Ok(backups.list_files(ENTRIES).await?.iter().filter_map(|name| name.parse().ok().map(Epoch)).collect())
}

/// Makes an empty store and an empty log those of a cluster at the backup of `epoch`. It can be repeated if it is interrupted.
pub async fn restore(backups: &Bucket, epoch: Epoch, store: &Bucket, log: CommitLog) -> Result<Copied> {
    let mut entry = decode(&backups.get_file(ENTRIES, &epoch.0.to_string()).await?)?;
    let (mirror, origin) = (Mirror::new(log.clone(), store.clone()), backups.get_file(ORIGIN.0, ORIGIN.1).await?);
    let is_resumed = store.has_file(ORIGIN.0, RESTORING).await? && store.get_file(ORIGIN.0, RESTORING).await? == origin;
    if log.latest().await?.is_some() || mirror.highest().await? > 1 {
        return Err(
            SqlState::INVALID_ARGUMENT.error("the store or the commit log is a cluster's; restore into empty ones")
        );
    } else if !is_resumed {
        check_empty(store, "the store is not empty").await?;
        store.put_file(ORIGIN.0, RESTORING, origin).await?;
    }
    let commit = entry.commit.as_mut().ok_or_else(|| SqlState::CORRUPT.error("a backup has no commit"))?;
    let copied = copy(backups, commit, store).await?;

    // The original may still be running at these addresses.
    commit.members.iter_mut().for_each(|member| member.address.clear());
    entry.leader.address.clear();
    // No name of an object that an interrupted restore of a later epoch has left is used again.
    let used = store.list().await?.iter().map(|object| object.generation).fold(entry.generation, Generation::max);
    let entry = Entry { number: 1, generation: Generation(used.0 + 1), ..entry };
    mirror.copy(&entry).await?;
    if !log.append(&entry).await {
        return Err(SqlState::UNAVAILABLE.error("somebody else has written to the commit log meanwhile"));
    }
    store.delete_file(ORIGIN.0, RESTORING).await.map(|()| copied)
}

async fn check_empty(bucket: &Bucket, otherwise: &str) -> Result<()> {
    if bucket.list().await?.is_empty() { Ok(()) } else { Err(SqlState::INVALID_ARGUMENT.error(otherwise)) }
}

/// Copies the objects of `commit` that `to` lacks.
async fn copy(from: &Bucket, commit: &Commit, to: &Bucket) -> Result<Copied> {
    let (needed, present) = (extents_of(from, commit).await?, BTreeSet::from_iter(to.list().await?));
    let copied = Copied { needed: needed.len(), ..Copied::default() };
    let copy_one = |(object, extents): (ObjectName, BTreeSet<Extent>)| async move {
        let bytes = persevere(|| from.get_whole(object)).await?;
        let is_sound = |Extent { offset, len, checksum, .. }: &Extent| {
            bytes.get(*offset as usize..(offset + len) as usize).is_some_and(|part| crc32fast::hash(part) == *checksum)
        };
        if !extents.iter().all(is_sound) {
            return Err(SqlState::CORRUPT.error(format!("object {object} is damaged")));
        }
        persevere(|| to.put(object, bytes.clone())).await.map(|()| bytes.len() as u64)
    };
    let lacking = needed.into_iter().filter(|(object, _)| !present.contains(object));
    let copies = stream::iter(lacking).map(copy_one).buffer_unordered(COPIES_AT_ONCE);
    copies
        .try_fold(copied, async |all, bytes| Ok(Copied { objects: all.objects + 1, bytes: all.bytes + bytes, ..all }))
        .await
}

/// All that a commit names, however indirectly, by object.
async fn extents_of(bucket: &Bucket, commit: &Commit) -> Result<BTreeMap<ObjectName, BTreeSet<Extent>>> {
    let (mut extents, mut manifests) = (BTreeSet::new(), Vec::new());
    for commit in commit.trailing.earlier().chain([commit]) {
        Catalogs::default().read(bucket, &commit.catalog).await?;
        extents.extend(&commit.catalog);
        manifests.extend(commit.members.iter().map(|member| member.manifest));
    }
    while let Some(extent) = manifests.pop() {
        let Manifest { traces, backlogs, histories, base, .. } = Manifest::read(bucket, extent).await?;
        let traces = traces.values().map(AsRef::as_ref).chain(backlogs.values().flatten().map(|(_, trace)| trace));
        extents.extend(traces.flat_map(|trace| trace.extents()).chain(base).chain([extent]));
        let chapters = histories.values().flat_map(|history| &history.chapters).map(|chapter| chapter.manifest);
        manifests.extend(chapters.filter(|chapter| !extents.contains(chapter)));
    }
    let mut by_object = BTreeMap::<_, BTreeSet<_>>::new();
    extents.into_iter().for_each(|extent: Extent| _ = by_object.entry(extent.object).or_default().insert(extent));
    Ok(by_object)
}
