//! The bucket: immutable objects under names that are never used twice.
//!
//! Nothing is decided here, so it needs no conditional writes. Whatever is read is checked against the checksum in
//! the [`Extent`] that led to it, so a damaged object is an error and never wrong rows.
//!
//! A folder can be unmounted, which leaves another at its path. So a node [binds](Bucket::bind) its bucket to its cluster,
//! and from then on a store that lacks the cluster's file is out of reach, rather than empty. An old copy has that file too, so
//! the node also [relies on](Bucket::rely_on) that of the last term that has committed. A node that has restarted
//! [remembers](Bucket::remembered_in) enough to know the same.
//!
//! A few small objects lead to all others, or belong to no relation that could be dropped: manifests, catalogs and the
//! rows of built-in tables. Each of these *vital* objects has a *metadata replica*, a second copy in another folder,
//! which is read if it is damaged, and then repairs it.

mod attempts;
mod credentials;
mod damage;
mod delete;
mod failure;
mod file_reads;
mod fingerprint;
mod hangs;
mod hedge;
mod pacing;
mod probe;
mod reserve;
mod s3;
mod samples;
mod served;
mod stuck;
mod throttle;
mod timing;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, ClientConfigKey, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig};
use parking_lot::Mutex;
use seamline_core::{ClusterId, Commit, Error, Extent, ObjectName, Position, Result, SqlState, Timeline};
use serde::Serialize;
use tokio::time::Instant;

pub use self::credentials::refreshing_credentials;
use self::damage::Unreadable;
pub(crate) use self::damage::seal;
use self::failure::Failure;
use self::file_reads::FileReads;
use self::fingerprint::Endpoint;
use self::hangs::Hanging;
use self::hedge::{Attempt, Direction, Priority, SMALL_BYTES, TIMEOUT, Traffic};
use self::pacing::Pacer;
pub use self::probe::FailedRead;
use self::s3::S3;
pub use self::served::{Note, forget_store};
use self::served::{Served, term_label};
use self::stuck::Comparison;
pub use self::stuck::StuckUpload;
use self::throttle::Throttles;
pub use self::timing::RequestTimes;
pub(crate) use self::timing::Timing;
use crate::budget::ByteBudget;
use crate::format::{self, Document, tagged};
use crate::watch::Watch;

/// The contents of the files that only have to exist. It is the same in every release.
const PLACEHOLDER: &[u8; 8] = b"SEAM0024";

const OBJECTS: &str = "objects";
const METADATA_REPLICAS: &str = "spares";
/// A path outside those folders, at which there is nothing of use.
const PROBE: &str = "probe";
/// A folder of labels, which are empty files: one named by the cluster's id and, on a disk, one for each leader's term.
const CLUSTER: &str = "cluster";
/// The folder and the name of an empty file. See [`Bucket::initialize`].
const INITIALIZED: (&str, &str) = ("origin", "initialized");

/// How many objects are looked for at once.
const CONCURRENT_LOOKUPS: usize = 64;
/// How long a failure is shown to operators.
const TROUBLE_SHOWN_FOR: Duration = Duration::from_secs(60);
/// The most bytes of uploads in flight at each [`Priority`], small ones aside. On a narrow link, more would only make each of them take longer.
const MAX_UPLOAD_BYTES: u64 = 64 << 20;
/// The S3 client's own retries, which take a few seconds in all. Its default pauses grow to 15 s, and would outlast an outage.
const RETRIES: RetryConfig = RetryConfig {
    backoff: BackoffConfig {
        init_backoff: Duration::from_millis(50),
        max_backoff: Duration::from_millis(400),
        base: 2.0,
    },
    max_retries: 10,
    retry_timeout: TIMEOUT,
};

/// Where committed data lives.
#[derive(Clone, Debug)]
pub struct Bucket {
    objects: Arc<dyn ObjectStore>,
    /// If it is across a network: the same store, through a new connection for each request.
    unpooled: Option<Arc<dyn ObjectStore>>,
    /// If that is where it is.
    s3: Option<Arc<S3>>,
    /// Counts its probes, from a number that differs between processes. See [`Self::probe_path`].
    probe_count: Arc<AtomicU64>,
    last_failure: Arc<Mutex<Option<(Instant, Error)>>>,
    /// The last read of an object that was throttled or broken off, and when.
    last_failed_read: Arc<Mutex<Option<(Instant, FailedRead)>>>,
    watch: Arc<Watch>,
    /// The uploads that commits wait for.
    urgent_uploads: Arc<Watch>,
    /// When one of those last succeeded after it was overdue.
    slow_upload_ended_at: Arc<Mutex<Option<Instant>>>,
    /// For each [`Priority`].
    comparisons: Arc<[Comparison; 2]>,
    timing: Arc<Timing>,
    /// The cluster that it is bound to.
    cluster: Arc<OnceLock<ClusterId>>,
    /// See [`Self::rely_on`].
    term: Arc<Mutex<Option<Timeline>>>,
    /// See [`Self::remembered_in`].
    served: Option<Arc<Served>>,
    /// Its URL or canonical path, if it was opened by one.
    location: Arc<str>,
    /// If it is S3, where this process reaches it.
    endpoint: Option<Arc<Endpoint>>,
    /// See [`Self::telling_endpoints_apart`].
    tells_endpoints_apart: bool,
    /// See [`Self::known_by`].
    landmark: Option<Arc<Path>>,
    /// See [`Self::as_now_mounted`].
    folder_id: Option<(u64, u64)>,
    /// If that is what it is.
    folder: Option<Arc<str>>,
    /// For each [`Direction`].
    traffic: Arc<[Traffic; 2]>,
    throttles: Throttles,
    priority: Priority,
    /// For each [`Priority`].
    uploads: Arc<[ByteBudget; 2]>,
    unreadable: Arc<Unreadable>,
    file_reads: Arc<FileReads>,
    /// See [`FileReads::run`].
    tries_files_first: bool,
    /// See [`Self::repairing`].
    repairs: bool,
    /// Unless it is [waiting out hangs](Self::waiting_out_hangs).
    hanging: Option<Arc<Hanging>>,
    /// If it is [`Self::paced`].
    pacer: Option<Arc<Pacer>>,
    /// If it has been [`Self::slowed`], the requests so far.
    slowed: Option<Arc<AtomicU64>>,
}

impl Bucket {
    /// A bucket in any store whose writes are durable once they return.
    pub fn new(objects: Arc<dyn ObjectStore>) -> Self {
        Self {
            unpooled: None,
            s3: None,
            objects,
            probe_count: Arc::default(),
            last_failure: Arc::default(),
            last_failed_read: Arc::default(),
            watch: Arc::default(),
            urgent_uploads: Arc::default(),
            slow_upload_ended_at: Arc::default(),
            comparisons: Arc::default(),
            timing: Arc::default(),
            cluster: Arc::default(),
            term: Arc::default(),
            served: None,
            location: Arc::default(),
            endpoint: None,
            tells_endpoints_apart: false,
            landmark: None,
            folder_id: None,
            folder: None,
            traffic: Arc::default(),
            throttles: Throttles::default(),
            priority: Priority::Foreground,
            uploads: Arc::new([MAX_UPLOAD_BYTES; 2].map(ByteBudget::new)),
            unreadable: Arc::default(),
            file_reads: Arc::default(),
            repairs: false,
            hanging: Some(Arc::default()),
            tries_files_first: false,
            pacer: None,
            slowed: None,
        }
    }

    /// A bucket across a network, where all the connections in the `pooled` client may die silently. `unpooled` reuses none.
    pub fn over_network(pooled: Arc<dyn ObjectStore>, unpooled: Arc<dyn ObjectStore>) -> Self {
        Self { unpooled: Some(unpooled), ..Self::new(pooled) }
    }

    /// Opens `s3://bucket/prefix`, or a folder, which is made if it is missing.
    pub fn open(url: &str) -> Result<Self> {
        if let Some(location) = url.strip_prefix("s3://") {
            let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
            let s3 = AmazonS3Builder::from_env().with_bucket_name(bucket).with_allow_http(true).with_retry(RETRIES);
            // The client's own timeout is for a whole request, however well that progresses.
            let s3 = s3.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1day");
            let throttles = Throttles::default();
            let s3 = refreshing_credentials(s3.with_http_connector(throttles.clone())).map_err(unavailable)?;
            let pooled = s3.clone().build().map_err(unavailable)?;
            let endpoint = Some(Arc::new(Endpoint::of(&s3)?));
            let unpooled = s3.clone().with_config(AmazonS3ConfigKey::Client(ClientConfigKey::PoolMaxIdlePerHost), "0");
            let unpooled = unpooled.build().map_err(unavailable)?;
            let s3 = Some(Arc::new(S3::new(s3, prefix, pooled.clone(), unpooled.clone()).map_err(unavailable)?));
            let [pooled, unpooled] = [pooled, unpooled].map(|client| Arc::new(PrefixStore::new(client, prefix)));
            let location = url.trim_end_matches('/').into();
            let probe_count = Arc::new(RandomState::new().hash_one(url).into());
            return Ok(Self { location, endpoint, throttles, probe_count, s3, ..Self::over_network(pooled, unpooled) });
        }
        let unknown = || SqlState::INVALID_ARGUMENT.error(format!("{url} is neither a folder nor s3://bucket/prefix"));
        let folder = folder_at(url).ok_or_else(unknown)?;
        create_folder(folder.as_ref()).map_err(unavailable)?;
        let objects = object_store::local::LocalFileSystem::new_with_prefix(folder).map_err(unavailable)?;
        let location = std::fs::canonicalize(folder).map_err(unavailable)?.to_string_lossy().into();
        Ok(Self { location, folder: Some(folder.into()), ..Self::new(Arc::new(objects.with_fsync(true))) })
    }

    /// Records that a cluster may be founded in it. Being empty is no such leave, as a mount point is empty too.
    pub async fn initialize(&self) -> Result<()> {
        self.put_file(INITIALIZED.0, INITIALIZED.1, Bytes::new()).await
    }

    /// Whether any cluster has labelled it, or stored a commit's metadata in it. Labels are never deleted, so they list quickly.
    pub async fn has_a_cluster(&self) -> Result<bool> {
        let is_labelled = !self.is_folder() && !self.list_files_after(CLUSTER, Some("0")).await?.is_empty();
        Ok(is_labelled || !self.list_vital().await?.is_empty())
    }

    /// Whether it has been [initialized](Self::initialize).
    pub async fn is_initialized(&self) -> Result<bool> {
        self.has_file(INITIALIZED.0, INITIALIZED.1).await
    }

    /// Writes the file that shows it to be the store of `cluster`.
    pub async fn label(&self, cluster: ClusterId) -> Result<()> {
        self.put_file(CLUSTER, &cluster.to_string(), Bytes::new()).await
    }

    /// The same, for a leader that begins the term of `timeline`. A folder also gets a label that no earlier copy of it has.
    pub async fn label_term(&self, cluster: ClusterId, timeline: Timeline) -> Result<()> {
        // First, or a new cluster would look like a restored one.
        if self.folder.is_some() || cluster.0 == timeline.0 {
            self.put_file(CLUSTER, &term_label(cluster, timeline), Bytes::new()).await?;
        }
        self.label(cluster).await
    }

    /// Whether it has the label of that term.
    pub(crate) async fn has_term_label(&self, cluster: ClusterId, timeline: Timeline) -> Result<bool> {
        self.has_file(CLUSTER, &term_label(cluster, timeline)).await
    }

    /// The same, but a folder is out of reach while it lacks this file, as it does once it is unmounted.
    pub(crate) fn known_by(&self, folder: &str, name: &str) -> Self {
        Self { landmark: Some(Path::from_iter([folder, name]).into()), ..self.clone() }
    }

    /// The same, but a folder is out of reach while another is at its path. This is for writing the file that it will be
    /// [known by](Self::known_by), which also outlasts a mount under another device number.
    pub(crate) fn as_now_mounted(&self) -> Result<Self> {
        Ok(Self { folder_id: self.folder.as_deref().map(folder_id).transpose().map_err(unavailable)?, ..self.clone() })
    }

    /// Keeps a [`Note`] in a node's own folder of what it [relies on](Self::rely_on).
    pub fn remembered_in(self, node_folder: &std::path::Path) -> Self {
        let served = Served::read(node_folder, self.folder.as_deref(), &self.location);
        Self { served: Some(Arc::new(served)), ..self }
    }

    /// The last commit that this node has seen in it, in this process or before.
    pub fn note(&self) -> Option<Note> {
        *self.served.as_ref()?.note.lock()
    }

    /// Fails if it is bound to another `cluster`.
    pub fn check_cluster(&self, cluster: ClusterId) -> Result<()> {
        if self.cluster.get().is_some_and(|bound| *bound != cluster) {
            return Err(SqlState::INVALID_ARGUMENT.error("this process has served another cluster: restart it"));
        }
        Ok(())
    }

    /// Takes it for the store of `cluster`, whose latest `commit` this is, unless the node has seen otherwise. That is for
    /// life, as a process caches objects by their names.
    pub fn bind(&self, cluster: ClusterId, commit: Option<&Commit>) -> Result<()> {
        self.check_cluster(cluster)?;
        self.note().map_or(Ok(()), |note| note.check(cluster, commit))?;
        let _ = self.cluster.set(cluster);
        Ok(())
    }

    /// Notes a commit of the term to which this node has been admitted. A folder without that term's label is out of reach
    /// from now on.
    pub fn rely_on(&self, commit: Position) {
        if let (Some(cluster), Some(served)) = (self.cluster.get(), &self.served) {
            *self.term.lock() = Some(commit.timeline);
            served.clone().renew(*cluster, commit);
        }
    }

    /// Fails unless it is still the store that it is bound to and relies on; or, until it does, one that the node's note accepts.
    pub async fn check_label(&self) -> Result<()> {
        self.find_label().await.map_err(unavailable).inspect_err(|error| self.watch.ended(0, Some(&error.message)))
    }

    /// Fails if the store's labels can't be listed, and otherwise gives the verdict of the node's note on them.
    pub async fn check_note(&self) -> object_store::Result<Result<()>> {
        let Some(note) = self.note() else { return Ok(Ok(())) };
        let listing = match self.folder {
            Some(_) => self.objects.list_with_delimiter(Some(&CLUSTER.into())).await?,
            None => {
                self.hedged(Direction::Download, 0, |attempt: Attempt| async move {
                    attempt.objects.list_with_delimiter(Some(&CLUSTER.into())).await
                })
                .await?
            }
        };
        let label = |file: &ObjectMeta| Some((file.location.filename()?.to_owned(), file.last_modified.into()));
        let labels = BTreeMap::from_iter(listing.objects.iter().filter_map(label));
        Ok(match self.folder {
            Some(_) => note.check_folder(&labels),
            None => note.check_bucket(&Vec::from_iter(labels.into_keys())),
        })
    }

    /// Fails if the node has noted another cluster here than this one, which no restore has made.
    pub async fn check_successor(&self, cluster: ClusterId) -> Result<()> {
        match self.note() {
            Some(note) if note.cluster != cluster => self.check_note().await.map_err(unavailable)?,
            _ => Ok(()),
        }
    }

    async fn find_label(&self) -> object_store::Result<()> {
        let absent = |reason: String| Err(object_store::Error::Generic { store: "identity", source: reason.into() });
        if let Some((folder, id)) = self.folder.as_deref().zip(self.folder_id)
            && folder_id(folder).ok() != Some(id)
        {
            return absent(format!("{folder} is no longer the same folder: mount it again"));
        }
        let term = *self.term.lock();
        if term.is_none()
            && let Err(refusal) = self.check_note().await?
        {
            return absent(refusal.message);
        }
        let term = term.filter(|_| self.folder.is_some());
        let name = |cluster: &ClusterId| term.map_or_else(|| cluster.to_string(), |it| term_label(cluster, it));
        let label = self.cluster.get().map(|cluster| Path::from_iter([CLUSTER, &name(cluster)]));
        let Some(path) = label.or_else(|| self.landmark.as_deref().cloned()) else { return Ok(()) };
        let found = if self.folder.is_some() { self.objects.head(&path).await } else { self.head(&path).await };
        match found {
            Err(object_store::Error::NotFound { .. }) => {
                absent(format!("it has no {path}: mount it again, or restart this node if it has been replaced"))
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

    /// The same, for requests that no commit waits for. Others neither queue behind its uploads, nor are hedged later for them.
    /// Its listings pass delete markers slowly.
    pub fn in_background(&self) -> Self {
        Self { priority: Priority::Background, ..self.clone() }
    }

    /// The same, with downloads that are [paced](pacing) together if they cross a network.
    pub(crate) fn paced(self) -> Self {
        Self { pacer: self.unpooled.is_some().then(Arc::default), ..self }
    }

    /// Whether it is a folder, in which a deleted file leaves no trace that would slow a listing.
    pub(crate) fn is_folder(&self) -> bool {
        self.folder.is_some()
    }

    /// Whether a read of it takes much longer than one of the disk cache.
    pub fn is_remote(&self) -> bool {
        self.folder.is_none() || self.slowed.is_some()
    }

    /// Stores one value as a vital object of its own. That may get an [alternative](ObjectName::alternative) name.
    pub async fn put_document(&self, object: ObjectName, document: &impl Serialize) -> Result<Extent> {
        let mut bytes = Vec::new();
        let extent = Self::append_document(object, &mut bytes, document);
        let bytes = &Bytes::from(bytes);
        let put = |number| async move {
            let object = object.alternative(number);
            self.put_vital(object, bytes.clone()).await.map(|()| Extent { object, ..extent })
        };
        self.put_under_any_name(extent.len, put).boxed().await
    }

    /// Appends a value to the `bytes` that are to be stored as `object`, and says where it will lie.
    pub(crate) fn append_document(object: ObjectName, bytes: &mut Vec<u8>, document: &impl Serialize) -> Extent {
        let (offset, encoded) = (bytes.len() as u64, tagged::encode(document, format::header(format::OBJECT)));
        bytes.extend_from_slice(&encoded);
        Extent { object, offset, len: encoded.len() as u64, checksum: crc32fast::hash(&encoded) }
    }

    /// Reads what [`Self::put_document`] stored, in this release or an earlier one.
    pub async fn get_document<T: Document>(&self, extent: Extent) -> Result<T> {
        Ok(self.get_versioned(extent).await?.1)
    }

    /// The same, with the version of its format.
    pub(crate) async fn get_versioned<T: Document>(&self, extent: Extent) -> Result<(u32, T)> {
        self.get_decoded(extent, |version, body| Ok((version, format::decode(version, body)?))).await
    }

    /// Reads a document, and has `decode` make a value of its version and its body.
    pub(crate) async fn get_decoded<T>(
        &self,
        extent: Extent,
        decode: impl FnOnce(u32, &[u8]) -> Result<T>,
    ) -> Result<T> {
        let bytes = self.get(extent).boxed().await?;
        let subject = format!("object {}", extent.object);
        let (version, body) = format::split_header(format::OBJECT, &bytes, &subject)?;
        // It has passed its checksum, so this is no damage.
        let unreadable = |error: Error| {
            SqlState::NOT_SUPPORTED.error(format!("{subject} is in another version's format: {}", error.message))
        };
        decode(version, body).map_err(unreadable)
    }

    /// The last failure of a read or a write, if that was lately. Background work has nobody else to tell.
    pub fn trouble(&self) -> Option<String> {
        let (at, error) = self.last_failure.lock().clone()?;
        (at.elapsed() < TROUBLE_SHOWN_FOR).then_some(error.message)
    }

    /// Whether a request has failed in the last `span`.
    pub fn has_failed_within(&self, span: Duration) -> bool {
        self.last_failure.lock().as_ref().is_some_and(|(at, _)| at.elapsed() < span)
    }

    /// The names of all objects, of which some may be left only as metadata replicas. In a versioned bucket this may take hours.
    pub async fn list(&self) -> Result<Vec<ObjectName>> {
        let (objects, metadata_replicas) = try_join(self.list_files(OBJECTS), self.list_vital()).await?;
        let mut all = BTreeSet::from_iter(objects.iter().filter_map(|name| name.parse().ok()));
        if let Some(s3) = &self.s3 {
            *s3.unreplicated.lock() = all.difference(&metadata_replicas).copied().collect();
        }
        all.extend(metadata_replicas);
        Ok(all.into_iter().collect())
    }

    /// Those of `objects` that have metadata replicas.
    pub(crate) async fn vital_among(&self, objects: Vec<ObjectName>) -> Result<BTreeSet<ObjectName>> {
        self.found_in(METADATA_REPLICAS, objects).await
    }

    /// Those of `objects` of which neither copy is left.
    pub(crate) async fn missing_among(&self, mut objects: Vec<ObjectName>) -> Result<Vec<ObjectName>> {
        for folder in [OBJECTS, METADATA_REPLICAS] {
            let found = self.found_in(folder, objects.clone()).await?;
            objects.retain(|object| !found.contains(object));
        }
        Ok(objects)
    }

    /// Those of `objects` that are in `folder`, readable or not. S3 is asked for each, as a listing would pass all delete markers.
    async fn found_in(&self, folder: &'static str, objects: Vec<ObjectName>) -> Result<BTreeSet<ObjectName>> {
        if self.s3.is_none() {
            let listed: BTreeSet<ObjectName> =
                self.list_files(folder).await?.iter().flat_map(|it| it.parse()).collect();
            return Ok(objects.into_iter().filter(|object| listed.contains(object)).collect());
        }
        let look_for = |object: ObjectName| async move {
            let Err(error) = self.head(&Path::from_iter([folder, &object.to_string()])).await else {
                return Ok(Some(object));
            };
            match Failure::of(&error) {
                Failure::Missing => Ok(None),
                Failure::Refused => Ok(Some(object)),
                Failure::Throttled | Failure::Internal | Failure::Outage => Err(unavailable(error)),
            }
        };
        let lookups = stream::iter(objects).map(look_for).buffer_unordered(CONCURRENT_LOOKUPS);
        Ok(lookups.try_collect::<Vec<_>>().boxed().await?.into_iter().flatten().collect())
    }

    /// Whether a listing of all objects may have to pass delete markers.
    pub(crate) fn may_have_delete_markers(&self) -> bool {
        self.s3.is_some()
    }

    /// The names of the objects that have metadata replicas.
    async fn list_vital(&self) -> Result<BTreeSet<ObjectName>> {
        Ok(self.list_files(METADATA_REPLICAS).await?.iter().filter_map(|name| name.parse().ok()).collect())
    }

    /// The names in one of the folders of a store on a disk. The files are not looked at, as one may be unreadable.
    async fn read_folder(&self, root: &str, folder: &str) -> Result<Vec<String>> {
        let path = PathBuf::from_iter([root, folder]);
        let read = move || match std::fs::read_dir(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            files => files?.map(|file| Ok(file?.file_name().to_string_lossy().into())).collect::<std::io::Result<_>>(),
        };
        self.check_label().await?;
        let names = tokio::task::spawn_blocking(read).await.map_err(unavailable)?.map_err(unavailable)?;
        self.check_label().await.map(|()| names)
    }

    /// Stores an object.
    pub async fn put(&self, object: ObjectName, bytes: Bytes) -> Result<()> {
        self.put_file(OBJECTS, &object.to_string(), bytes).await
    }

    /// Stores an object, and a metadata replica of it.
    pub(crate) async fn put_vital(&self, object: ObjectName, bytes: Bytes) -> Result<()> {
        try_join(self.put(object, bytes.clone()), self.put_file(METADATA_REPLICAS, &object.to_string(), bytes))
            .await
            .map(drop)
    }

    /// The names of the files in one of the bucket's folders.
    pub(crate) async fn list_files(&self, folder: &str) -> Result<Vec<String>> {
        self.list_files_after(folder, None).await
    }

    /// The same, of only the names that sort `after` some text, if that is given.
    pub(crate) async fn list_files_after(&self, folder: &str, after: Option<&str>) -> Result<Vec<String>> {
        let mut names = if let Some(root) = &self.folder {
            self.read_folder(root, folder).await?
        } else if let Some(s3) = &self.s3 {
            self.list_pages(s3, folder, after).boxed().await.map_err(unavailable)?
        } else {
            let list = |attempt: Attempt| attempt.objects.list(Some(&folder.into())).try_collect();
            let files: Vec<_> = self.hedged(Direction::Download, 0, list).await.map_err(unavailable)?;
            files.iter().filter_map(|file| Some(file.location.filename()?.to_owned())).collect()
        };
        names.retain(|name| !name.contains('#') && Some(name.as_str()) > after);
        Ok(names)
    }

    pub(crate) async fn put_file(&self, folder: &str, name: &str, bytes: Bytes) -> Result<()> {
        let (path, bytes, len) = (&Path::from_iter([folder, name]), &bytes, bytes.len() as u64);
        let uploads = &self.uploads[self.priority as usize];
        let _reserved = if len > SMALL_BYTES { Some(uploads.reserve(len).await) } else { None };
        let put =
            |attempt: Attempt| async move { self.while_mounted(attempt.objects.put(path, bytes.clone().into())).await };
        self.hedged(Direction::Upload, len, put).await.map(drop).map_err(|error| self.noted(unavailable(error)))
    }

    /// Whether an object is there.
    pub async fn has(&self, object: ObjectName) -> Result<bool> {
        self.has_file(OBJECTS, &object.to_string()).await
    }

    /// Whether a file is there. If the store doesn't say so for that one name, a listing does.
    pub(crate) async fn has_file(&self, folder: &str, name: &str) -> Result<bool> {
        let path = Path::from_iter([folder, name]);
        let listed = async {
            self.until_worth_another_name(0, Instant::now()).await;
            self.is_listed(&path).await
        };
        let found = tokio::select! {
            biased;
            found = self.while_mounted(self.head(&path)) => found,
            Some(is_listed) = listed.boxed(), if self.s3.is_some() => return Ok(is_listed),
        };
        match found {
            Ok(_) => Ok(true),
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            Err(error) if Failure::of(&error) == Failure::Outage => Err(unavailable(error)),
            Err(error) => self.is_listed(&path).boxed().await.ok_or_else(|| unavailable(error)),
        }
    }

    /// The whole of a small file. The caller must check its contents.
    pub(crate) async fn get_file(&self, folder: &str, name: &str) -> Result<Bytes> {
        self.download(&Path::from_iter([folder, name]), None, 0).await.map_err(unavailable)
    }

    /// The same, if there is such a file.
    pub(crate) async fn find_file(&self, folder: &str, name: &str) -> Result<Option<Bytes>> {
        match self.while_mounted(self.download(&Path::from_iter([folder, name]), None, 0)).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => found.map(Some).map_err(unavailable),
        }
    }

    async fn head(&self, path: &Path) -> object_store::Result<ObjectMeta> {
        self.hedged(Direction::Download, 0, |attempt| async move { attempt.objects.head(path).await }).await
    }

    fn noted(&self, error: Error) -> Error {
        *self.last_failure.lock() = Some((Instant::now(), error.clone()));
        error
    }
}

/// Makes a folder and its missing ancestors, so that they survive a loss of power.
pub fn create_folder(folder: &std::path::Path) -> std::io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let missing = folder.ancestors().take_while(|it| !it.exists()).count();
    std::fs::create_dir_all(&folder)?;
    folder.ancestors().skip(1).take(missing).try_for_each(|parent| std::fs::File::open(parent)?.sync_all())
}

/// Syncs a folder, and its entry in its parent. A parent that may not be listed can't be synced, and is left as it is.
pub fn sync_with_parent(folder: &std::path::Path) -> std::io::Result<()> {
    let sync = |folder: &std::path::Path| std::fs::File::open(folder)?.sync_all();
    sync(folder)?;
    sync(&folder.join(".."))
        .or_else(|error| if error.kind() == ErrorKind::PermissionDenied { Ok(()) } else { Err(error) })
}

/// The folder that `location` names. Any other kind of URL names none, and nor does one that lacks a slash, as `s3:/backups`.
pub fn folder_at(location: &str) -> Option<&str> {
    let has_scheme = location.split_once('/').is_some_and(|(first, _)| first.ends_with(':'));
    location.strip_prefix("file://").or((!has_scheme).then_some(location))
}

/// A URL or a `host:port` without the `user:password@` that earlier releases took, and stored.
pub(crate) fn without_login(address: &str) -> String {
    let (scheme, rest) = address.split_at(address.find("://").map_or(0, |at| at + 3));
    let authority = rest.split('/').next().unwrap_or_default();
    format!("{scheme}{}", &rest[authority.rfind('@').map_or(0, |at| at + 1)..])
}

/// The device and the inode of what is at this path.
fn folder_id(folder: &str) -> std::io::Result<(u64, u64)> {
    std::fs::metadata(folder).map(|it| (it.dev(), it.ino()))
}

fn unavailable(error: impl std::fmt::Display) -> Error {
    SqlState::UNAVAILABLE.error(format!("the store failed: {error}"))
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use seamline_core::Generation;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_store_that_deletes_a_requests_keys_in_turn_keeps_up_with_a_large_cluster() {
        let config = ThrottleConfig { wait_delete_per_call: Duration::from_millis(50), ..ThrottleConfig::default() };
        let bucket = Bucket::new(Arc::new(ThrottledStore::new(InMemory::new(), config)));
        let objects = Vec::from_iter((0..10_000).map(|sequence| ObjectName::new(Generation(1), 0, sequence)));
        let began = tokio::time::Instant::now();
        bucket.delete(&objects).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(10));
    }
}
