//! The bucket: immutable objects under names that are never used twice.
//!
//! Nothing is decided here, so it needs no conditional writes. Whatever is read is checked against the checksum in
//! the [`Extent`] that led to it, so a damaged object is an error and never wrong rows.
//!
//! A folder can be unmounted, which leaves another at its path. So a node [binds](Bucket::bind) its bucket to its cluster,
//! and from then on a store that lacks the cluster's file is out of reach, rather than empty.
//!
//! A commit waits for the slowest of many requests. So one that takes far longer than usual is made a second time, and
//! the first answer counts; objects being immutable, that is always safe. What is usual depends on all the bytes that are
//! under way: requests that are slow because they share a full link would only get slower by being repeated.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use seamline_core::{ClusterId, Error, Extent, ObjectName, Result, SqlState};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

/// Opens every object. The digits are the version of all stored formats: blocks, keys, manifests and catalogs.
pub(crate) const FORMAT: &[u8; 8] = b"SEAM0015";

const FOLDER: &str = "objects";
/// A path outside that folder, at which there is nothing of use.
const PROBE: &str = "probe";
/// A path outside that folder, of an object that is written once. See [`Bucket::fingerprint`].
const MARKER: &str = "marker";
/// A folder with one empty file, which is named by the cluster's id.
const CLUSTER: &str = "cluster";
const PROBES: u32 = 10;
/// Once writes have gone unanswered for this long, probes write too.
const WRITES_IN_DOUBT_AFTER: Duration = Duration::from_secs(1);

/// Damage has views built anew, and a small block can be garbled in the same way a few times by chance.
const READS_TO_SHOW_DAMAGE: usize = 6;

/// A file that holds room for one commit without rows: manifests, a catalog, and entries of the log.
const RESERVE: &str = "reserve";
const RESERVE_BYTES: u64 = 8 << 20;
const NEARLY_FULL_BYTES: u64 = 2 << 30;

/// How long a failure is shown to operators.
const TROUBLE_SHOWN_FOR: Duration = Duration::from_secs(60);
/// No request is repeated sooner.
const LEAST_PATIENCE: Duration = Duration::from_millis(300);
/// This many bytes take about as long as a request without any.
const BYTES_LIKE_A_REQUEST: f64 = 16e6;

/// Where committed data lives.
#[derive(Clone, Debug)]
pub struct Bucket {
    objects: Arc<dyn ObjectStore>,
    last_failure: Arc<Mutex<Option<(Instant, Error)>>>,
    /// When the first write began, of those since the last that succeeded.
    writing_since: Arc<Mutex<Option<Instant>>>,
    /// The cluster that it is bound to.
    cluster: Arc<OnceLock<ClusterId>>,
    /// Its URL or canonical path, if it was opened by one.
    location: Arc<str>,
    /// If that is what it is.
    folder: Option<Arc<str>>,
    /// What a small request has taken of late.
    usual: Arc<Mutex<Duration>>,
    /// The bytes of the requests that are under way.
    under_way: Arc<AtomicU64>,
    /// If it has been [`Self::slowed`], the requests so far.
    slowed: Option<Arc<AtomicU64>>,
}

impl Bucket {
    /// A bucket in any store whose writes are durable once they return.
    pub fn new(objects: Arc<dyn ObjectStore>) -> Self {
        Self {
            objects,
            last_failure: Arc::default(),
            writing_since: Arc::default(),
            cluster: Arc::default(),
            location: Arc::default(),
            folder: None,
            usual: Arc::default(),
            under_way: Arc::default(),
            slowed: None,
        }
    }

    /// Opens `s3://bucket/prefix`, or a folder, which is made if it is missing.
    pub fn open(url: &str) -> Result<Self> {
        if let Some(location) = url.strip_prefix("s3://") {
            let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
            let s3 = object_store::aws::AmazonS3Builder::from_env().with_bucket_name(bucket);
            let s3 = s3.with_allow_http(true).build().map_err(unavailable)?;
            let objects = Arc::new(object_store::prefix::PrefixStore::new(s3, prefix));
            return Ok(Self { location: url.trim_end_matches('/').into(), ..Self::new(objects) });
        }
        let unknown = || SqlState::INVALID_ARGUMENT.error(format!("{url} is neither a folder nor s3://bucket/prefix"));
        let folder = folder_at(url).ok_or_else(unknown)?;
        std::fs::create_dir_all(folder).map_err(unavailable)?;
        let objects = object_store::local::LocalFileSystem::new_with_prefix(folder).map_err(unavailable)?;
        let location = std::fs::canonicalize(folder).map_err(unavailable)?.to_string_lossy().into();
        Ok(Self { location, folder: Some(folder.into()), ..Self::new(Arc::new(objects.with_fsync(true))) })
    }

    /// Writes the file that shows it to be the store of `cluster`.
    pub async fn label(&self, cluster: ClusterId) -> Result<()> {
        self.put_file(CLUSTER, &cluster.to_string(), Bytes::new()).await
    }

    /// Takes it for the store of `cluster` from now on. That is for life, as a process caches objects by their names.
    pub fn bind(&self, cluster: ClusterId) -> Result<()> {
        if *self.cluster.get_or_init(|| cluster) != cluster {
            return Err(SqlState::INVALID_ARGUMENT.error("this process has served another cluster: restart it"));
        }
        Ok(())
    }

    /// Fails unless it is still the store of the cluster that it is bound to, if any.
    pub(crate) async fn check_label(&self) -> Result<()> {
        self.find_label().await.map_err(unavailable)
    }

    async fn find_label(&self) -> object_store::Result<()> {
        let Some(cluster) = self.cluster.get() else { return Ok(()) };
        let path = Path::from_iter([CLUSTER, &cluster.to_string()]);
        match self.objects.head(&path).await {
            Err(object_store::Error::NotFound { .. }) => {
                let reason = format!("it has no {path}: mount it again, or restart this node if it has been replaced");
                Err(object_store::Error::Generic { store: "identity", source: reason.into() })
            }
            found => found.map(drop),
        }
    }

    /// Makes a request. If the store is a folder, that must be the cluster's both before and after.
    async fn while_mounted<T>(
        &self,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> object_store::Result<T> {
        if self.folder.is_none() {
            return request.await;
        }
        self.find_label().await?;
        let answer = request.await;
        self.find_label().await.and(answer)
    }

    /// For drills: each read and write takes 100 ms longer, and one in a hundred 2 s, as with a distant store.
    pub fn slowed(self) -> Self {
        Self { slowed: Some(Arc::default()), ..self }
    }

    /// Whether a read of it takes much longer than one of the disk cache.
    pub fn is_remote(&self) -> bool {
        self.folder.is_none() || self.slowed.is_some()
    }

    /// The room that is left on its disk, if it is on one.
    pub fn free_bytes(&self) -> Option<u64> {
        let disk = rustix::fs::statvfs(self.folder.as_deref()?).ok()?;
        Some(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// If it is on a disk: sets some room aside while that is nearly full, and says whether any is.
    pub fn keep_reserve(&self) -> Option<bool> {
        let (path, free) = (std::path::Path::new(self.folder.as_deref()?).join(RESERVE), self.free_bytes()?);
        let is_due = free > 2 * RESERVE_BYTES && !path.exists();
        if free > NEARLY_FULL_BYTES || is_due && std::fs::write(&path, vec![1; RESERVE_BYTES as usize]).is_err() {
            self.free_reserve();
        }
        Some(path.exists())
    }

    /// Makes that room free again.
    pub fn free_reserve(&self) {
        let _ = self.folder.as_deref().map(|folder| std::fs::remove_file(std::path::Path::new(folder).join(RESERVE)));
    }

    /// Stores one value as an object of its own.
    pub async fn put_document(&self, object: ObjectName, document: &impl Serialize) -> Result<Extent> {
        let (extent, bytes) = Self::document(object, document);
        self.put(object, bytes).await.map(|()| extent)
    }

    /// What [`Self::put_document`] would return, and store.
    pub(crate) fn document(object: ObjectName, document: &impl Serialize) -> (Extent, Bytes) {
        let bytes = postcard::to_extend(document, FORMAT.to_vec()).expect("writing to memory");
        (Extent { object, offset: 0, len: bytes.len() as u64, checksum: crc32fast::hash(&bytes) }, bytes.into())
    }

    /// Reads what [`Self::put_document`] stored.
    pub async fn get_document<T: DeserializeOwned>(&self, extent: Extent) -> Result<T> {
        let bytes = self.get(extent).await?;
        let unreadable =
            || SqlState::NOT_SUPPORTED.error(format!("object {} is in another version's format", extent.object));
        postcard::from_bytes(bytes.strip_prefix(FORMAT).ok_or_else(unreadable)?).map_err(|_| unreadable())
    }

    /// The last failure of a read or a write, if that was lately. Background work has nobody else to tell.
    pub fn trouble(&self) -> Option<String> {
        let (at, error) = self.last_failure.lock().clone()?;
        (at.elapsed() < TROUBLE_SHOWN_FOR).then_some(error.message)
    }

    /// Whether the store answers any of several requests, spread over `patience`. One that is merely flaky does.
    /// They are reads, which cost least, unless it may be one that answers nothing else.
    pub async fn answers(&self, patience: Duration) -> bool {
        let must_write = self.writing_since.lock().is_some_and(|since| since.elapsed() > WRITES_IN_DOUBT_AFTER);
        let probe = async |number| {
            tokio::time::sleep(patience * number / PROBES).await;
            if must_write {
                self.while_mounted(self.objects.put(&PROBE.into(), FORMAT.as_slice().into())).await?;
                *self.writing_since.lock() = None;
                return Ok(());
            }
            match self.while_mounted(self.objects.head(&PROBE.into())).await {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
                Err(error) => Err(error),
            }
        };
        let probes = futures::future::select_ok((0..PROBES).map(|number| Box::pin(probe(number))));
        let error = match tokio::time::timeout(patience, probes).await {
            Ok(Ok(_)) => return true,
            Ok(Err(error)) => unavailable(error),
            Err(_) => unavailable("it doesn't answer"),
        };
        self.noted(error);
        false
    }

    /// Tells this store from any copy of it: where it is, and when and as which file its marker was made. The contents
    /// can't tell, as a copy has the same.
    pub async fn fingerprint(&self) -> Result<String> {
        let path = MARKER.into();
        let marker = match self.while_mounted(self.objects.head(&path)).await {
            Err(object_store::Error::NotFound { .. }) => {
                let created = self.objects.put_opts(&path, FORMAT.as_slice().into(), PutMode::Create.into());
                match created.await {
                    Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => self.objects.head(&path).await,
                    Err(error) => Err(error),
                }
            }
            found => found,
        };
        let marker = marker.map_err(unavailable)?;
        Ok(format!("{} {} {}", self.location, marker.last_modified.timestamp(), marker.e_tag.unwrap_or_default()))
    }

    /// The names of all objects.
    pub async fn list(&self) -> Result<Vec<ObjectName>> {
        Ok(self.list_files(FOLDER).await?.iter().filter_map(|name| name.parse().ok()).collect())
    }

    /// Removes an object, if it is there.
    pub async fn delete(&self, object: ObjectName) -> Result<()> {
        self.delete_file(FOLDER, &object.to_string()).await
    }

    /// The objects of which a folder has a half-written file: their writers are still at it, or have crashed.
    pub async fn list_half_written(&self) -> Result<Vec<ObjectName>> {
        Ok(self.half_written().await?.into_iter().map(|(object, _)| object).collect())
    }

    /// Removes such files of `objects`. Those must be garbage, as a writer that is still at it may leave anything in their place.
    pub async fn delete_half_written(&self, objects: &[ObjectName]) -> Result<()> {
        for (_, file) in self.half_written().await?.into_iter().filter(|(object, _)| objects.contains(object)) {
            match tokio::fs::remove_file(file).await {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(unavailable(error)),
                _ => {}
            }
        }
        Ok(())
    }

    /// An object is written as `<name>#<number>`, which listings leave out, and then renamed.
    async fn half_written(&self) -> Result<Vec<(ObjectName, PathBuf)>> {
        let Some(folder) = self.folder.as_deref() else { return Ok(Vec::new()) };
        let mut files = match tokio::fs::read_dir(PathBuf::from_iter([folder, FOLDER])).await {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            files => files.map_err(unavailable)?,
        };
        let mut found = Vec::new();
        while let Some(file) = files.next_entry().await.map_err(unavailable)? {
            let object = file.file_name().to_str().and_then(|name| name.split_once('#')?.0.parse().ok());
            found.extend(object.map(|object| (object, file.path())));
        }
        self.check_label().await.map(|()| found)
    }

    /// Stores an object.
    pub async fn put(&self, object: ObjectName, bytes: Bytes) -> Result<()> {
        self.put_file(FOLDER, &object.to_string(), bytes).await
    }

    /// The names of the files in one of the bucket's folders.
    pub(crate) async fn list_files(&self, folder: &str) -> Result<Vec<String>> {
        let listing = async { self.objects.list(Some(&folder.into())).try_collect().await };
        let files: Vec<_> = self.while_mounted(listing).await.map_err(unavailable)?;
        Ok(files.iter().filter_map(|file| Some(file.location.filename()?.to_owned())).collect())
    }

    pub(crate) async fn delete_file(&self, folder: &str, name: &str) -> Result<()> {
        match self.while_mounted(self.objects.delete(&Path::from_iter([folder, name]))).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(unavailable(error)),
        }
    }

    pub(crate) async fn put_file(&self, folder: &str, name: &str, bytes: Bytes) -> Result<()> {
        let path = Path::from_iter([folder, name]);
        self.writing_since.lock().get_or_insert_with(Instant::now);
        let put =
            self.hedged(bytes.len() as u64, || self.while_mounted(self.objects.put(&path, bytes.clone().into()))).await;
        put.map_err(|error| self.noted(unavailable(error)))?;
        *self.writing_since.lock() = None;
        Ok(())
    }

    pub(crate) async fn has(&self, object: ObjectName) -> Result<bool> {
        self.has_file(FOLDER, &object.to_string()).await
    }

    pub(crate) async fn has_file(&self, folder: &str, name: &str) -> Result<bool> {
        let path = Path::from_iter([folder, name]);
        match self.hedged(0, || self.while_mounted(self.objects.head(&path))).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(unavailable(error)),
        }
    }

    /// The whole of an object. The caller must check its contents.
    pub(crate) async fn get_whole(&self, object: ObjectName) -> Result<Bytes> {
        match async { self.objects.get(&path(object)).await?.bytes().await }.await {
            Ok(bytes) => Ok(bytes),
            Err(error) => Err(self.diagnose(Extent { object, offset: 0, len: 0, checksum: 0 }, error).await),
        }
    }

    /// The whole of a small file. The caller must check its contents.
    pub(crate) async fn get_file(&self, folder: &str, name: &str) -> Result<Bytes> {
        let path = Path::from_iter([folder, name]);
        self.hedged(0, || async { self.objects.get(&path).await?.bytes().await }).await.map_err(unavailable)
    }

    /// Reads part of an object, and verifies it.
    pub async fn get(&self, extent: Extent) -> Result<Bytes> {
        let (path, range) = (path(extent.object), extent.offset..extent.offset.saturating_add(extent.len));
        let mut wrong_checksums = Vec::new();
        let error = loop {
            match self.hedged(extent.len, || self.objects.get_range(&path, range.clone())).await {
                Ok(bytes) => match crc32fast::hash(&bytes) {
                    checksum if checksum == extent.checksum => return Ok(bytes),
                    checksum => wrong_checksums.push(checksum),
                },
                Err(error) => break self.diagnose(extent, error).await,
            }
            // Bytes that were garbled on their way would not be so in the same way each time.
            let are_alike = wrong_checksums.iter().all(|checksum| *checksum == wrong_checksums[0]);
            match wrong_checksums.len() {
                READS_TO_SHOW_DAMAGE if are_alike => break damaged(extent),
                3.. if !are_alike => break unavailable(format!("object {} arrives garbled", extent.object)),
                _ => {}
            }
        };
        Err(self.noted(error))
    }

    /// The same for some extents of one object, in order, by one request. Any that it doesn't bring whole is got alone.
    pub(crate) async fn get_together(&self, extents: &[Extent]) -> Result<Vec<Result<Bytes>>> {
        let (first, end) = (extents[0], extents.iter().map(|it| it.offset.saturating_add(it.len)).max().unwrap_or(0));
        if extents.len() == 1 {
            return Ok(vec![self.get(first).await]);
        }
        let path = path(first.object);
        let all = match self.hedged(end - first.offset, || self.objects.get_range(&path, first.offset..end)).await {
            Ok(all) => all,
            Err(error) => return Err(self.noted(self.diagnose(first, error).await)),
        };
        let mut parts = Vec::new();
        for &extent in extents {
            let part = all.get((extent.offset - first.offset) as usize..).and_then(|it| it.get(..extent.len as usize));
            parts.push(match part.filter(|part| crc32fast::hash(part) == extent.checksum) {
                Some(part) => Ok(all.slice_ref(part)),
                None => self.get(extent).await,
            });
        }
        Ok(parts)
    }

    async fn hedged<T, F>(&self, bytes: u64, request: impl Fn() -> F) -> object_store::Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let attempt = || async {
            if let Some(requests) = &self.slowed {
                let is_straggler = requests.fetch_add(1, Ordering::Relaxed) % 100 == 99;
                sleep(Duration::from_millis(if is_straggler { 2000 } else { 100 })).await;
            }
            request().await
        };
        let _counted = UnderWay::count(&self.under_way, bytes);
        let size = || 1.0 + self.under_way.load(Ordering::Relaxed) as f64 / BYTES_LIKE_A_REQUEST;
        let (began, patience) = (Instant::now(), (*self.usual.lock() * 3).max(LEAST_PATIENCE));
        let again = async {
            sleep(patience).await;
            sleep(patience.mul_f64(size() - 1.0)).await;
            attempt().await
        };
        let answer = tokio::select! {
            biased;
            answer = attempt() => answer,
            answer = again => answer,
        };
        let mut usual = self.usual.lock();
        *usual = (*usual * 7 + began.elapsed().div_f64(size())) / 8;
        answer
    }

    /// Tells lost data from an outage. Stores have no one way to say that an object is too short.
    async fn diagnose(&self, extent: Extent, error: object_store::Error) -> Error {
        if let Err(error) = self.check_label().await {
            return error;
        }
        match (error, self.objects.head(&path(extent.object)).await) {
            (object_store::Error::NotFound { .. }, Err(object_store::Error::NotFound { .. })) => {
                SqlState::MISSING.error(format!("object {} is missing from the store", extent.object))
            }
            (_, Ok(found)) if found.size < extent.offset.saturating_add(extent.len) => damaged(extent),
            (error, _) => unavailable(error),
        }
    }

    fn noted(&self, error: Error) -> Error {
        *self.last_failure.lock() = Some((Instant::now(), error.clone()));
        error
    }
}

/// Some bytes in a count, for as long as it lives.
struct UnderWay<'a>(&'a AtomicU64, u64);

impl<'a> UnderWay<'a> {
    fn count(all: &'a AtomicU64, bytes: u64) -> Self {
        all.fetch_add(bytes, Ordering::Relaxed);
        Self(all, bytes)
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Ordering::Relaxed);
    }
}

/// The folder that `location` names. Any other kind of URL names none, and nor does one that lacks a slash, as `s3:/backups`.
pub fn folder_at(location: &str) -> Option<&str> {
    let has_scheme = location.split_once('/').is_some_and(|(first, _)| first.ends_with(':'));
    location.strip_prefix("file://").or((!has_scheme).then_some(location))
}

fn damaged(Extent { object, offset, .. }: Extent) -> Error {
    SqlState::CORRUPT.error(format!("object {object} is damaged at byte {offset}"))
}

fn path(object: ObjectName) -> Path {
    Path::from(format!("{FOLDER}/{object}"))
}

fn unavailable(error: impl std::fmt::Display) -> Error {
    SqlState::UNAVAILABLE.error(format!("the store failed: {error}"))
}

#[cfg(test)]
mod tests {
    use seamline_core::Generation;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn three_reads_that_are_wrong_in_the_same_way_are_not_yet_damage() {
        let objects = Arc::new(object_store::memory::InMemory::new());
        let object = ObjectName { generation: Generation(1), writer: 0, sequence: 0 };
        let extent = Extent { object, offset: 0, len: 5, checksum: crc32fast::hash(b"right") };
        let bucket = Bucket::new(objects.clone()).slowed();
        objects.put(&path(object), "wrong".into()).await.unwrap();
        assert_eq!(bucket.get(extent).await.unwrap_err().state, SqlState::CORRUPT);
        let mend = async {
            sleep(Duration::from_millis(350)).await;
            objects.put(&path(object), "right".into()).await.unwrap();
        };
        assert_eq!(tokio::join!(bucket.get(extent), mend).0.unwrap(), "right");
    }

    #[tokio::test(start_paused = true)]
    async fn a_straggling_request_is_overtaken_by_a_second() {
        let bucket = Bucket::new(Arc::new(object_store::memory::InMemory::new())).slowed();
        let mut slowest = Duration::ZERO;
        for sequence in 0..300 {
            let began = Instant::now();
            bucket.put_document(ObjectName { generation: Generation(1), writer: 0, sequence }, &0).await.unwrap();
            slowest = slowest.max(began.elapsed());
        }
        assert!((400..500).contains(&slowest.as_millis()), "{slowest:?}");
    }
}
