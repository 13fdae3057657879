//! Verified reads, and how they tell damage from an outage.
//!
//! An outage is waited out. Damage is an error for whatever needs the object, and has views built anew. So:
//!
//! > A read reports damage only if the store has, time and again, singled the object out, and the object has no sound metadata replica.
//!
//! It does so by its answers, or by [hanging](super::hangs) on that object alone. Broken connections and throttling are never damage.
//! Nor is an internal error, which S3 may give for some keys alone, until it has lasted for ten minutes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{GetOptions, PutMode};
use parking_lot::Mutex;
use seamline_core::{Error, Extent, ObjectName, Result, SqlState};
use tokio::time::{Instant, sleep, timeout};

use super::failure::Failure;
use super::hangs::{Received, is_hang};
use super::hedge::{Attempt, Direction, unhedged};
use super::{Bucket, METADATA_REPLICAS, OBJECTS, PLACEHOLDER, PROBE, unavailable};

/// How many reads must be wrong in the same way. A small block can be garbled alike a few times by chance.
const READS_TO_SHOW_DAMAGE: usize = 6;
/// For how long, and how often at least, the store must refuse to read an object while it reads another.
const REFUSED_FOR: Duration = Duration::from_secs(5);
const MIN_REFUSALS: usize = 3;
/// The pause after a read that has failed.
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A read that fails is repeated for this long, since an error in an epoch costs a recovery.
const GLITCH: Duration = Duration::from_secs(1);
/// For this long after an object was last found unreadable, one more refusal is proof enough.
const REMEMBERED_FOR: Duration = Duration::from_secs(600);
/// For how long every read of an object must end in an internal error, before that counts as a refusal.
const INTERNAL_ERRORS_FOR: Duration = Duration::from_secs(600);
/// How many suspect objects are checked at once. Each is held in memory whole.
const CONCURRENT_CHECKS: usize = 4;
/// A copy that takes longer to read is replaced by its twin.
const SCRUB_TIMEOUT: Duration = Duration::from_secs(10);

/// What is remembered of the files that can't be read.
#[derive(Debug, Default)]
pub(super) struct Unreadable {
    /// When each was last found unreadable.
    proven: Mutex<BTreeMap<Path, Instant>>,
    /// The times of each one's first and last internal error since it was last read.
    failing: Mutex<BTreeMap<Path, (Instant, Instant)>>,
    /// For each object in which a read has met damage of any kind: where the last did, and when.
    met: Mutex<BTreeMap<ObjectName, (Extent, Instant)>>,
}

impl Unreadable {
    fn contains(&self, path: &Path) -> bool {
        self.proven.lock().get(path).is_some_and(|at| at.elapsed() < REMEMBERED_FOR)
    }

    fn insert(&self, path: Path) {
        let mut files = self.proven.lock();
        files.retain(|_, at| at.elapsed() < REMEMBERED_FOR);
        files.insert(path, Instant::now());
    }

    fn note_damage(&self, extent: Extent) {
        let mut objects = self.met.lock();
        objects.retain(|_, (_, at)| at.elapsed() < REMEMBERED_FOR);
        objects.insert(extent.object, (extent, Instant::now()));
    }

    /// Notes a failed read, and says whether the store has refused that file, rather than being busy or out of order.
    fn is_refusal(&self, path: &Path, failure: Failure) -> bool {
        if failure != Failure::Internal {
            return failure == Failure::Refused;
        }
        let (mut files, now) = (self.failing.lock(), Instant::now());
        files.retain(|_, (_, last)| last.elapsed() < INTERNAL_ERRORS_FOR / 2);
        let (first, last) = files.entry(path.clone()).or_insert((now, now));
        *last = now;
        first.elapsed() >= INTERNAL_ERRORS_FOR
    }
}

impl Bucket {
    /// The same, for a node of the cluster. Having read a metadata replica, it repairs the object with that.
    pub fn repairing(self) -> Self {
        Self { repairs: true, ..self }
    }

    /// Reads part of an object, and verifies it.
    pub async fn get(&self, extent: Extent) -> Result<Bytes> {
        self.or_metadata_replica(extent, |folder| self.get_from(folder, extent))
            .await
            .inspect_err(|error| _ = error.is_damage().then(|| self.unreadable.note_damage(extent)))
            .map_err(|error| self.noted(error))
    }

    /// The objects in which a read has met damage, and that no [check](Self::damaged_among) has cleared since.
    pub fn suspects(&self) -> BTreeSet<ObjectName> {
        self.unreadable.met.lock().keys().copied().collect()
    }

    /// Those of some `segments` of [suspects](Self::suspects) that are damaged now, each with its label and the error of its reads.
    pub async fn damaged_among<T>(&self, segments: Vec<(T, Extent)>) -> Vec<(T, Extent, Error)> {
        let mut by_object = BTreeMap::<_, Vec<_>>::new();
        segments.into_iter().for_each(|segment| by_object.entry(segment.1.object).or_default().push(segment));
        let checks = stream::iter(by_object).map(|(object, segments)| self.check_suspect(object, segments));
        checks.buffer_unordered(CONCURRENT_CHECKS).flat_map(stream::iter).collect().await
    }

    /// It takes a few requests for any number of `segments`: unless the store delivers the object whole, they all share the fate of
    /// the extent where damage was met.
    async fn check_suspect<T>(&self, object: ObjectName, segments: Vec<(T, Extent)>) -> Vec<(T, Extent, Error)> {
        let Some((met, _)) = self.unreadable.met.lock().get(&object).copied() else { return Vec::new() };
        let end = segments.iter().map(|(_, extent)| range_of(extent).end).max().unwrap_or(0);
        let whole = match self.download_unless_it_hangs(&path(OBJECTS, object), None, end).await {
            Ok(bytes) => Ok(bytes),
            Err(_) => match self.get(met).await {
                Err(error) if error.is_damage() => Err(error),
                _ => return Vec::new(),
            },
        };
        let error_of = |extent| match &whole {
            Ok(bytes) => (!holds(bytes, &extent)).then(|| damaged(extent)),
            Err(error) => Some(error.clone()),
        };
        let found = Vec::from_iter(segments.into_iter().filter_map(|(label, it)| Some((label, it, error_of(it)?))));
        if found.is_empty() {
            self.unreadable.met.lock().remove(&object);
        }
        found
    }

    /// The same for some extents of one object, in order, by one request. Any that it doesn't bring whole is got alone.
    pub(crate) async fn get_together(&self, extents: &[Extent]) -> Result<Vec<Result<Bytes>>> {
        let (first, end) = (extents[0], extents.iter().map(|it| range_of(it).end).max().unwrap_or(0));
        if extents.len() == 1 {
            return Ok(vec![self.get(first).await]);
        }
        let all = self
            .download_unless_it_hangs(&path(OBJECTS, first.object), Some(first.offset..end), end - first.offset)
            .await;
        let (all, mut parts) = (all.unwrap_or_default(), Vec::new());
        for &extent in extents {
            let part = all.get((extent.offset - first.offset) as usize..).and_then(|it| it.get(..extent.len as usize));
            parts.push(match part.filter(|part| crc32fast::hash(part) == extent.checksum) {
                Some(part) => Ok(all.slice_ref(part)),
                None => match self.get(extent).await {
                    Err(error) if [SqlState::UNAVAILABLE, SqlState::MISSING].contains(&error.state) => {
                        return Err(error);
                    }
                    part => part,
                },
            });
        }
        Ok(parts)
    }

    /// The whole of an object, of which these `extents` are verified.
    pub(crate) async fn get_whole(&self, object: ObjectName, extents: &[Extent]) -> Result<Bytes> {
        let end = extents.iter().map(|it| range_of(it).end).max().unwrap_or(0);
        let unsound = &|bytes: &[u8]| extents.iter().copied().find(|extent| !holds(bytes, extent));
        let get_from = |folder| async move {
            match self.download_object(folder, extents[0], (None, end), |bytes| unsound(bytes).is_none()).await {
                Ok(bytes) => unsound(&bytes).map_or(Ok(bytes), |extent| Err(damaged(extent))),
                Err(error) => {
                    Err(self.diagnose(&path(folder, object), Extent { len: 0, offset: 0, ..extents[0] }, error).await)
                }
            }
        };
        self.or_metadata_replica(extents[0], get_from).await
    }

    /// Puts `sound` in the place of a vital object, or of its metadata replica, if these `extents` can't be read from
    /// that. Says whether it did.
    pub(crate) async fn mend_twins(&self, object: ObjectName, extents: &[Extent], sound: &Bytes) -> Result<bool> {
        let (name, mut has_mended) = (object.to_string(), false);
        for folder in [OBJECTS, METADATA_REPLICAS] {
            if !self.get_file(folder, &name).await.is_ok_and(|bytes| extents.iter().all(|it| holds(&bytes, it))) {
                tracing::warn!("{folder}/{name} can't be read back, and is copied from its twin");
                self.put_file(folder, &name, sound.clone()).await?;
                has_mended = true;
            }
        }
        Ok(has_mended)
    }

    /// Reads both copies of a vital object, and mends one that lacks these `extents` from the other. False if both do.
    ///
    /// The collector deletes the two one after the other. So it mends only an object that `is_still_needed`, which it asks after reading.
    pub async fn scrub(
        &self,
        object: ObjectName,
        extents: &[Extent],
        is_still_needed: impl Future<Output = bool>,
    ) -> Result<bool> {
        let name = &object.to_string();
        let read = |folder| async move {
            match self.get_file(folder, name).await {
                Ok(bytes) => Ok(Some(bytes).filter(|bytes| extents.iter().all(|it| holds(bytes, it)))),
                Err(error) if self.has_file(folder, name).await? => Err(error),
                Err(_) => self.check_label().await.map(|()| None),
            }
        };
        let read = |folder| timeout(SCRUB_TIMEOUT, read(folder)).unwrap_or_else(|_| Err(unavailable("a read hangs")));
        let (folder, sound) = match futures::join!(read(OBJECTS), read(METADATA_REPLICAS)) {
            (Ok(Some(_)), Ok(Some(_))) => return Ok(true),
            (Ok(Some(sound)), _) => (METADATA_REPLICAS, sound),
            (_, Ok(Some(sound))) => (OBJECTS, sound),
            (first, second) => return first.and(second).map(|_| false),
        };
        // A copy that can't be verified whole may have been garbled on its way here, and is only better than none.
        if (is_whole(&sound, extents[0]) || !self.has_file(folder, name).await?) && is_still_needed.await {
            self.put_back(folder, extents[0], sound).await;
        }
        Ok(true)
    }

    /// Stores the `twin` of an object, in which `extent` is sound, in `folder`. It replaces nothing unless all of it can be
    /// verified, by `extent` or by its [`seal`]. If the object has just been collected, it will be again.
    async fn put_back(&self, folder: &str, extent @ Extent { object, .. }: Extent, twin: Bytes) {
        let (path, mode) =
            (path(folder, object), if is_whole(&twin, extent) { PutMode::Overwrite } else { PutMode::Create });
        match self.while_mounted(unhedged(self.objects.put_opts(&path, twin.into(), mode.into()))).await {
            Ok(_) => tracing::info!("{path} has been repaired from its other copy"),
            Err(error) => tracing::warn!("{path} can't be repaired: {error}"),
        }
    }

    /// What `get` finds in the folder of objects, or if that is damaged at `extent`, in that of metadata replicas.
    async fn or_metadata_replica<F: Future<Output = Result<Bytes>>>(
        &self,
        extent: Extent,
        get: impl Fn(&'static str) -> F,
    ) -> Result<Bytes> {
        match get(OBJECTS).await {
            Err(damage) if damage.is_damage() => match get(METADATA_REPLICAS).await {
                Ok(bytes) => {
                    tracing::warn!("{}, so its metadata replica is read", damage.message);
                    self.repair(extent, damage.state == SqlState::MISSING);
                    Ok(bytes)
                }
                Err(error) => Err(if error.is_damage() { damage } else { error }),
            },
            got => got,
        }
    }

    /// Copies a metadata replica to its object, in the background. One that `is_missing` may be so only for this node.
    fn repair(&self, extent @ Extent { object, .. }: Extent, is_missing: bool) {
        if !self.repairs {
            return;
        }
        let bucket = self.clone();
        tokio::spawn(async move {
            let Ok(metadata_replica) = bucket.get_file(METADATA_REPLICAS, &object.to_string()).await else { return };
            if holds(&metadata_replica, &extent) && (is_missing || is_whole(&metadata_replica, extent)) {
                bucket.put_back(OBJECTS, extent, metadata_replica).await;
            }
        });
    }

    /// [Downloads](Self::download) from the object of `extent` in `folder`. If that is refused, a metadata replica that
    /// `is_sound` is taken at once: only giving up needs proof of damage, which takes longer than some readers wait.
    async fn download_object(
        &self,
        folder: &str,
        extent @ Extent { object, .. }: Extent,
        (range, bytes): (Option<Range<u64>>, u64),
        is_sound: impl Fn(&[u8]) -> bool,
    ) -> object_store::Result<Bytes> {
        match self.download_unless_it_hangs(&path(folder, object), range.clone(), bytes).await {
            Err(error) if folder == OBJECTS && matches!(Failure::of(&error), Failure::Refused | Failure::Internal) => {
                match self.download(&path(METADATA_REPLICAS, object), range, bytes).await {
                    Ok(metadata_replica) if is_sound(&metadata_replica) => {
                        tracing::warn!("object {object} can't be read, so its metadata replica is: {error}");
                        self.repair(extent, false);
                        Ok(metadata_replica)
                    }
                    _ => Err(error),
                }
            }
            got => got,
        }
    }

    /// Reads a `range` of a file, or else all of it, which comes to about so many `bytes`.
    pub(super) async fn download(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
        bytes: u64,
    ) -> object_store::Result<Bytes> {
        self.download_noting(path, range, bytes, &Received::default()).await
    }

    /// The same, and notes how much has been `received`.
    pub(super) async fn download_noting(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
        bytes: u64,
        received: &Received,
    ) -> object_store::Result<Bytes> {
        let get = |attempt: Attempt| {
            let options = GetOptions::new().with_range(range.clone());
            async move {
                if let Some(folder) = self.folder.as_deref() {
                    let (file, path) = ([folder, path.as_ref()].iter().collect(), path.clone());
                    let read = async move { attempt.objects.get_opts(&path, options).await?.bytes().await };
                    return self.file_reads.run(file, self.tries_files_first, read).await?;
                }
                let answer = attempt.objects.get_opts(path, options).await?;
                let Range { start, end } = answer.range;
                let (mut all, mut chunks) = (Vec::with_capacity((end - start) as usize), answer.into_stream());
                received.all_but(start..end);
                while let Some(chunk) = chunks.try_next().await? {
                    attempt.progressed();
                    all.extend_from_slice(&chunk);
                    received.all_but(start + all.len() as u64..end);
                }
                Ok(all.into())
            }
        };
        let outcome = self.hedged(Direction::Download, bytes, get).await;
        let outcome = outcome.inspect(|_| _ = self.unreadable.failing.lock().remove(path));
        outcome.inspect_err(|error| self.note_failed_read(path, range.unwrap_or(0..bytes), error))
    }

    async fn get_from(&self, folder: &str, extent: Extent) -> Result<Bytes> {
        let (path, mut wrong_checksums) = (path(folder, extent.object), Vec::new());
        let (began, mut refusals) = (Instant::now(), Vec::new());
        let is_sound = |bytes: &[u8]| crc32fast::hash(bytes) == extent.checksum;
        loop {
            match self.download_object(folder, extent, (Some(range_of(&extent)), extent.len), is_sound).await {
                Ok(bytes) => match crc32fast::hash(&bytes) {
                    checksum if checksum == extent.checksum => return Ok(bytes),
                    checksum => wrong_checksums.push(checksum),
                },
                Err(error) => {
                    let is_refusal = self.unreadable.is_refusal(&path, Failure::of(&error));
                    let error = self.diagnose(&path, extent, error).await;
                    if error.is_damage() {
                        return Err(error);
                    } else if is_refusal && self.reads_other_objects().await {
                        refusals.push(Instant::now());
                    } else if began.elapsed() < GLITCH {
                        refusals.clear();
                    } else {
                        return Err(error);
                    }
                    let has_lasted = |first: &Instant| refusals.len() >= MIN_REFUSALS && first.elapsed() >= REFUSED_FOR;
                    if refusals.first().is_some_and(|first| has_lasted(first) || self.unreadable.contains(&path)) {
                        self.unreadable.insert(path);
                        let reason = format!("object {} is unreadable: {}", extent.object, error.message);
                        return Err(SqlState::UNREADABLE.error(reason));
                    }
                    sleep(RETRY_AFTER).await;
                }
            }
            // Bytes that were garbled on their way would not be so in the same way each time.
            let are_alike = wrong_checksums.iter().all(|checksum| *checksum == wrong_checksums[0]);
            match wrong_checksums.len() {
                READS_TO_SHOW_DAMAGE if are_alike => return Err(damaged(extent)),
                3.. if !are_alike => return Err(unavailable(format!("object {} arrives garbled", extent.object))),
                _ => {}
            }
        }
    }

    /// Whether a read failed because the file is missing or too short. Stores have no one way to say the latter.
    async fn diagnose(&self, path: &Path, extent: Extent, error: object_store::Error) -> Error {
        if is_hang(&error) {
            let object = extent.object;
            return SqlState::UNREADABLE
                .error(format!("object {object} is unreadable: the store answers for others, and not for it"));
        } else if self.folder.is_none() && matches!(Failure::of(&error), Failure::Throttled | Failure::Outage) {
            return unavailable(error);
        }
        if let Err(error) = self.check_label().await {
            return error;
        }
        match (error, self.head(path).await) {
            (object_store::Error::NotFound { .. }, Err(object_store::Error::NotFound { .. })) => {
                SqlState::MISSING.error(format!("object {} is missing from the store", extent.object))
            }
            (_, Ok(found)) if found.size < range_of(&extent).end => damaged(extent),
            (error, _) => unavailable(error),
        }
    }

    /// Whether a file beside the objects can be read. It is written first, as old ones may have been archived.
    pub(super) async fn reads_other_objects(&self) -> bool {
        let _ = self.put_file(OBJECTS, PROBE, PLACEHOLDER.as_slice().into()).await;
        self.get_file(OBJECTS, PROBE).await.is_ok_and(|bytes| *bytes == *PLACEHOLDER)
    }
}

/// Ends a vital object of several parts with the checksum of them all, so that a metadata replica can be verified whole.
pub(crate) fn seal(object: &mut Vec<u8>) {
    object.extend(crc32fast::hash(object).to_le_bytes());
}

/// Whether all of an `object` is sound, if its `extent` is.
fn is_whole(object: &[u8], extent: Extent) -> bool {
    extent.len == object.len() as u64 || is_sealed(object)
}

fn is_sealed(object: &[u8]) -> bool {
    object.split_last_chunk().is_some_and(|(parts, seal)| crc32fast::hash(parts).to_le_bytes() == *seal)
}

/// Whether `extent` is sound in these bytes of its whole object.
fn holds(object: &[u8], extent: &Extent) -> bool {
    let Range { start, end } = range_of(extent);
    object.get(start as usize..end as usize).is_some_and(|it| crc32fast::hash(it) == extent.checksum)
}

fn range_of(extent: &Extent) -> Range<u64> {
    extent.offset..extent.offset.saturating_add(extent.len)
}

fn path(folder: &str, object: ObjectName) -> Path {
    Path::from(format!("{folder}/{object}"))
}

fn damaged(Extent { object, offset, .. }: Extent) -> Error {
    SqlState::CORRUPT.error(format!("object {object} is damaged at byte {offset}"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::ObjectStoreExt;
    use seamline_core::Generation;

    use super::*;

    const OBJECT: ObjectName = ObjectName::new(Generation(1), 0, 0);

    #[tokio::test(start_paused = true)]
    async fn three_reads_that_are_wrong_in_the_same_way_are_not_yet_damage() {
        let objects = Arc::new(object_store::memory::InMemory::new());
        let extent = Extent { object: OBJECT, offset: 0, len: 5, checksum: crc32fast::hash(b"right") };
        let bucket = Bucket::new(objects.clone()).slowed();
        objects.put(&path(OBJECTS, OBJECT), "wrong".into()).await.unwrap();
        assert_eq!(bucket.get(extent).await.unwrap_err().state, SqlState::CORRUPT);
        let mend = async {
            sleep(Duration::from_millis(350)).await;
            objects.put(&path(OBJECTS, OBJECT), "right".into()).await.unwrap();
        };
        assert_eq!(tokio::join!(bucket.get(extent), mend).0.unwrap(), "right");
    }

    #[tokio::test(start_paused = true)]
    async fn internal_errors_are_a_refusal_only_after_ten_minutes_on_end() {
        let (unreadable, path) = (Unreadable::default(), path(OBJECTS, OBJECT));
        for minute in 0..=10 {
            assert_eq!(unreadable.is_refusal(&path, Failure::of_answer(500, None)), minute == 10);
            sleep(Duration::from_secs(60)).await;
        }
        sleep(INTERNAL_ERRORS_FOR).await;
        assert!(!unreadable.is_refusal(&path, Failure::Internal), "this is another outage");
    }

    #[tokio::test]
    async fn a_folder_that_fails_for_a_moment_fails_no_read() {
        let root = tempfile::tempdir().unwrap();
        let bucket = Bucket::open(root.path().to_str().unwrap()).unwrap();
        bucket.put(OBJECT, "right".into()).await.unwrap();
        let (objects, away) = (root.path().join(OBJECTS), root.path().join("away"));
        std::fs::rename(&objects, &away).unwrap();
        std::os::unix::fs::symlink(OBJECTS, &objects).unwrap();
        let mend = async {
            sleep(RETRY_AFTER / 2).await;
            std::os::unix::fs::symlink(&away, root.path().join("link")).unwrap();
            std::fs::rename(root.path().join("link"), &objects).unwrap();
        };
        let extent = Extent { object: OBJECT, offset: 0, len: 5, checksum: crc32fast::hash(b"right") };
        assert_eq!(tokio::join!(bucket.get(extent), mend).0.unwrap(), "right");
    }

    impl crate::format::Document for i32 {
        const POSITIONAL_NAME: &str = "";
    }

    #[tokio::test(start_paused = true)]
    async fn an_object_of_several_documents_is_repaired_only_from_a_replica_that_is_sound_throughout() {
        for is_replica_sound in [true, false] {
            let (bucket, mut bytes) = (Bucket::new(Arc::new(object_store::memory::InMemory::new())), Vec::new());
            let [_, second] = [7, 8].map(|number| Bucket::append_document(OBJECT, &mut bytes, &number));
            seal(&mut bytes);
            bytes[0] ^= u8::from(!is_replica_sound);
            bucket.put_vital(OBJECT, bytes.clone().into()).await.unwrap();
            bucket.put(OBJECT, vec![0; bytes.len()].into()).await.unwrap();
            assert_eq!(bucket.clone().repairing().get_document(second).await, Ok(8));
            sleep(GLITCH).await;
            assert_eq!(bucket.get_file(OBJECTS, &OBJECT.to_string()).await.unwrap() == bytes, is_replica_sound);
        }
    }

    #[tokio::test]
    async fn a_scrub_puts_back_no_copy_that_the_collector_has_deleted() {
        for is_needed in [false, true] {
            let bucket = Bucket::new(Arc::new(object_store::memory::InMemory::new()));
            let extent = bucket.put_document(OBJECT, &7).await.unwrap();
            bucket.delete_file(OBJECTS, &OBJECT.to_string()).await.unwrap();
            assert_eq!(bucket.scrub(OBJECT, &[extent], async { is_needed }).await, Ok(true));
            assert_eq!(bucket.has(OBJECT).await, Ok(is_needed));
        }
    }

    #[tokio::test]
    async fn a_document_outlives_either_copy_and_both_are_collected() {
        for folder in [OBJECTS, METADATA_REPLICAS] {
            let bucket = Bucket::new(Arc::new(object_store::memory::InMemory::new()));
            let extent = bucket.put_document(OBJECT, &7).await.unwrap();
            bucket.delete_file(folder, &OBJECT.to_string()).await.unwrap();
            assert_eq!(bucket.get_document(extent).await, Ok(7));
            assert_eq!(bucket.list().await.unwrap(), [OBJECT]);
            bucket.delete(&[OBJECT]).await.unwrap();
            assert_eq!(bucket.get(extent).await.unwrap_err().state, SqlState::MISSING);
        }
    }
}
