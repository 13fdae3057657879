//! The buckets, folders and catalogs that `--external` opens to SQL.
//!
//! > No file is listed, read or written unless it lies in one of them, on the worker that does so, once all links are followed.

use std::collections::HashSet;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig};
use seamline_core::cancel::checkpoint;
use seamline_core::{Error, Result, SqlState};
use seamline_lakehouse::DataFile;
use seamline_lakehouse::iceberg::Catalog;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

use super::markers::Markers;
use super::no_overwrite::NoOverwrite;
use super::pattern::Pattern;
use crate::guard::compute;

pub(super) const UNDEFINED_FILE: SqlState = SqlState::new("58P01");
pub(super) const IO_ERROR: SqlState = SqlState::new("58030");
/// For how long a request that a bucket has failed is made again.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
/// How many ranges of one object are fetched at once.
const CONCURRENT_RANGES: usize = 16;

/// The places in which `COPY` and Iceberg sinks may read and write files. By default there are none.
#[derive(Clone, Default)]
pub struct External {
    roots: Vec<Root>,
    /// The [normalized](Catalog::normalized) addresses at or beneath which a REST catalog may be asked.
    catalogs: Vec<String>,
}

#[derive(Clone)]
struct Root {
    /// An absolute path or `s3://bucket/prefix`, without a slash at its end.
    url: String,
    place: Place,
}

#[derive(Clone)]
pub(super) enum Place {
    /// With its path, free of links.
    Folder(PathBuf),
    Bucket(Arc<dyn ObjectStore>),
}

/// A file, as it was when it was listed.
#[derive(Clone, Serialize, Deserialize)]
pub struct File {
    pub url: String,
    pub bytes: u64,
    /// Its ETag, or the time at which it was modified.
    version: Option<String>,
    /// What its table's metadata says of it, if it is of a Delta Lake or Iceberg table.
    pub in_table: Option<Arc<DataFile>>,
}

impl File {
    /// Such a file is not listed, as it never changes.
    pub(super) fn of_table(file: DataFile) -> Self {
        Self { url: file.url.clone(), bytes: file.bytes, version: None, in_table: Some(file.into()) }
    }
}

/// What a path stands for.
pub(super) struct Listing {
    /// The file, or the folder in which the search began.
    pub start: String,
    /// By name. There is at least one.
    pub files: Vec<File>,
    /// Those beneath the start, if it is in a bucket.
    pub markers: Markers,
}

impl External {
    /// Each of `urls` is `s3://bucket/prefix`, a folder or a catalog's address. None may overlap one of the cluster's `own` places.
    pub fn new(urls: &[String], own: &[&str]) -> Result<Self> {
        let invalid = |reason: String| SqlState::INVALID_ARGUMENT.error(format!("--external {reason}"));
        let root = |given: &String| {
            let url = normalized(given).filter(|url| url != "s3:");
            let url = url.ok_or_else(|| {
                invalid(format!(
                    "{given} is neither a folder nor s3://bucket/prefix, nor a catalog's http or https URL"
                ))
            })?;
            let resolved_url = resolved(&url);
            for other in own.iter().filter_map(|other| normalized(other)).map(|other| resolved(&other)) {
                if is_within(&other, &resolved_url) || is_within(&resolved_url, &other) {
                    return Err(invalid(format!("{given} overlaps {other}, which has the cluster's own files")));
                }
            }
            if key_of(&url).is_none() {
                return Ok(Root { url, place: Place::Folder(resolved_url.into()) });
            }
            let retries = RetryConfig { retry_timeout: RETRY_TIMEOUT, ..RetryConfig::default() };
            let s3 = AmazonS3Builder::from_env().with_url(&url).with_allow_http(true).with_retry(retries);
            let s3 = seamline_store::refreshing_credentials(s3.with_http_connector(NoOverwrite));
            let s3 = s3.and_then(AmazonS3Builder::build);
            Ok(Root { url, place: Place::Bucket(Arc::new(s3.map_err(|error| invalid(format!("{given}: {error}")))?)) })
        };
        let roots = urls.iter().filter(|url| Catalog::normalized(url).is_none()).map(root).collect::<Result<_>>()?;
        Ok(Self { roots, catalogs: urls.iter().filter_map(|url| Catalog::normalized(url)).collect() })
    }

    /// The address in its normal form, if it may be asked.
    pub(super) fn catalog(&self, address: &str) -> Result<String> {
        let advice =
            "CATALOG is an http or https URL without a login or a query; credentials go in TOKEN or CREDENTIAL";
        let address = Catalog::normalized(address).ok_or_else(|| SqlState::INVALID_ARGUMENT.error(advice))?;
        match self.catalogs.iter().any(|allowed| is_within(&address, allowed)) {
            true => Ok(address),
            false => Err(SqlState::FORBIDDEN
                .error(format!("the catalog {address} was not given to this worker with --external"))),
        }
    }

    pub(super) fn place_of(&self, url: &str) -> Result<&Place> {
        let root = self
            .roots
            .iter()
            .find(|root| is_within(url, &root.url) && !url[root.url.len()..].split('/').any(|it| it == ".."));
        root.map(|root| &root.place).ok_or_else(|| forbidden(url))
    }

    /// The paths of the places that are folders, free of links.
    pub(super) fn folders(&self) -> Vec<PathBuf> {
        let folder = |root: &Root| if let Place::Folder(path) = &root.place { Some(path.clone()) } else { None };
        self.roots.iter().filter_map(folder).collect()
    }

    pub(super) async fn list(&self, path: &str) -> Result<Listing> {
        let mut markers = Markers::default();
        let (start, pattern) = Pattern::split(path.strip_prefix("file://").unwrap_or(path));
        let mut files = match self.place_of(start)?.clone() {
            Place::Bucket(bucket) => {
                list_objects(&*bucket, start, pattern, &mut markers).await.map_err(|it| of_bucket(start, it))?
            }
            Place::Folder(root) => {
                let (start, pattern) = (start.to_owned(), pattern);
                compute(move || list_folder(&root, &start, pattern)).await?
            }
        };
        files.sort_by(|a, b| a.url.cmp(&b.url));
        if files.is_empty() {
            return Err(UNDEFINED_FILE.error(format!("no file matches \"{path}\"")));
        }
        Ok(Listing { start: start.into(), files, markers })
    }

    /// It and the file's reads block their thread, which must belong to a runtime.
    pub(super) fn open(&self, file: &File) -> Result<OpenFile> {
        let source = match self.place_of(&file.url)? {
            Place::Bucket(bucket) => Source::Object(bucket.clone()),
            Place::Folder(root) => {
                Source::Local(fs::File::open(inside(root, &file.url)?).map_err(|error| of_disk(&file.url, error))?)
            }
        };
        Ok(OpenFile { file: file.clone(), source })
    }
}

/// A file whose reads fail once it has changed.
pub struct OpenFile {
    pub file: File,
    source: Source,
}

enum Source {
    Local(fs::File),
    Object(Arc<dyn ObjectStore>),
}

impl OpenFile {
    pub fn read(&self, range: Range<u64>) -> Result<Bytes> {
        Ok(self.read_all(Vec::from([range]))?.remove(0))
    }

    /// The ranges must lie within the file.
    pub fn read_all(&self, ranges: Vec<Range<u64>>) -> Result<Vec<Bytes>> {
        let url = &self.file.url;
        checkpoint(ranges.iter().map(|range| (range.end - range.start) as usize).sum());
        match &self.source {
            Source::Local(local) => {
                let read = |range: Range<u64>| {
                    let mut bytes = vec![0; (range.end - range.start) as usize];
                    local.read_exact_at(&mut bytes, range.start).map(|()| bytes.into())
                };
                let parts: io::Result<_> = ranges.into_iter().map(read).collect();
                let now = local.metadata().map_err(|error| of_disk(url, error))?;
                let now = local_file(url.clone(), &now);
                match (now.bytes == self.file.bytes, &self.file.in_table) {
                    (false, Some(_)) => {
                        Err(IO_ERROR.error(format!("\"{url}\" has another size than its table's metadata says")))
                    }
                    (true, in_table) if in_table.is_some() || now.version == self.file.version => {
                        parts.map_err(|it| of_disk(url, it))
                    }
                    _ => Err(changed(url)),
                }
            }
            Source::Object(bucket) => {
                let read = async |range: Range<u64>| {
                    if range.is_empty() {
                        return Ok(Bytes::new());
                    }
                    let (if_match, range) = (self.file.version.clone(), Some(range.into()));
                    bucket
                        .get_opts(&key(url)?, GetOptions { if_match, range, ..GetOptions::default() })
                        .await?
                        .bytes()
                        .await
                };
                let reading = stream::iter(ranges).map(read).buffered(CONCURRENT_RANGES).try_collect();
                Handle::current().block_on(reading).map_err(|error| of_bucket(url, error))
            }
        }
    }
}

async fn list_objects(
    bucket: &dyn ObjectStore,
    start: &str,
    pattern: Option<Pattern>,
    markers: &mut Markers,
) -> object_store::Result<Vec<File>> {
    let file = |url, object: ObjectMeta| File { url, bytes: object.size, version: object.e_tag, in_table: None };
    let prefix = key(start)?;
    // Some tools mark a folder with an empty object. One whose name is like a file's is told by the objects beneath it.
    let may_be_file = |object: &ObjectMeta| {
        object.size > 0 || object.location.extension().is_some_and(|extension| !extension.ends_with("_$folder$"))
    };
    let (mut files, mut folders) = (Vec::new(), HashSet::new());
    if pattern.is_none() && !prefix.as_ref().is_empty() {
        match bucket.head(&prefix).await {
            Ok(object) if object.size > 0 => return Ok(vec![file(start.into(), object)]),
            Ok(object) => files.extend(may_be_file(&object).then(|| file(start.into(), object))),
            Err(object_store::Error::NotFound { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    let (pattern, mut objects) = (pattern.unwrap_or_else(Pattern::whole_folder), bucket.list(Some(&prefix)));
    while let Some(object) = objects.try_next().await? {
        let path = object.location.as_ref().strip_prefix(prefix.as_ref()).unwrap_or_default().trim_start_matches('/');
        let url = format!("{start}/{path}");
        markers.note(&url);
        folders.extend(url.match_indices('/').map(|(at, _)| url[..at].to_owned()));
        if !path.is_empty() && pattern.matches(path) && may_be_file(&object) {
            files.push(file(url, object));
        }
    }
    files.retain(|file| file.bytes > 0 || !folders.contains(&file.url));
    Ok(files)
}

fn list_folder(root: &Path, start: &str, pattern: Option<Pattern>) -> Result<Vec<File>> {
    let look_at = |url: &str| fs::metadata(inside(root, url)?).map_err(|error| of_disk(url, error));
    let first = look_at(start)?;
    if pattern.is_none() && first.is_file() {
        return Ok(vec![local_file(start.into(), &first)]);
    }
    let pattern = pattern.unwrap_or_else(Pattern::whole_folder);
    let (mut folders, mut files) = (vec![start.to_owned()], Vec::new());
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(&folder).map_err(|error| of_disk(&folder, error))? {
            let entry = entry.map_err(|error| of_disk(&folder, error))?;
            let url = format!("{folder}/{}", entry.file_name().display());
            checkpoint(size_of::<File>() + url.len());
            let path = &url[start.len() + 1..];
            if entry.path().is_dir() {
                folders.extend(pattern.enters(path).then(|| look_at(&url).map(|_| url.clone())).transpose()?);
            } else if pattern.matches(path) {
                let metadata = look_at(&url)?;
                if !metadata.is_file() {
                    return Err(SqlState::WRONG_KIND.error(format!("\"{url}\" is not a regular file")));
                }
                files.push(local_file(url, &metadata));
            }
        }
    }
    Ok(files)
}

fn local_file(url: String, metadata: &fs::Metadata) -> File {
    let version = Some(format!("{}.{}", metadata.mtime(), metadata.mtime_nsec()));
    File { url, bytes: metadata.len(), version, in_table: None }
}

/// Where a path leads, unless that is out of `root`.
pub(super) fn inside(root: &Path, path: &str) -> Result<PathBuf> {
    let target = fs::canonicalize(path).map_err(|error| of_disk(path, error))?;
    if target.starts_with(root) { Ok(target) } else { Err(forbidden(path)) }
}

/// In the form of [`Root::url`], unless it is another kind of URL.
fn normalized(given: &str) -> Option<String> {
    let url = match given.strip_prefix("file://").unwrap_or(given) {
        url if url.starts_with("s3://") => url.into(),
        path if path.contains(":/") => return None,
        path => std::path::absolute(path).ok()?.display().to_string(),
    };
    Some(url.trim_end_matches('/').into())
}

/// A URL as it is, or a path without links. Its last segments need not exist yet.
pub(super) fn resolved(url: &str) -> String {
    let path = Path::new(url);
    let resolve = |part: &Path| Some(fs::canonicalize(part).ok()?.join(path.strip_prefix(part).ok()?));
    let path = path.ancestors().filter(|_| path.is_absolute()).find_map(resolve);
    path.map_or(url.into(), |path| path.display().to_string().trim_end_matches('/').into())
}

fn is_within(url: &str, root: &str) -> bool {
    url.strip_prefix(root).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

/// What follows the bucket's name, if a URL has one.
fn key_of(url: &str) -> Option<&str> {
    Some(url.strip_prefix("s3://")?.split_once('/').unwrap_or_default().1)
}

pub(super) fn key(url: &str) -> object_store::Result<object_store::path::Path> {
    Ok(object_store::path::Path::parse(key_of(url).unwrap_or_default())?)
}

pub(super) fn forbidden(url: &str) -> Error {
    SqlState::FORBIDDEN.error(format!(
        "\"{url}\" is not in a folder or a bucket that every worker was given with --external. To send a file of the client's, \
         use psql's \\copy"
    ))
}

fn changed(url: &str) -> Error {
    IO_ERROR.error(format!("\"{url}\" has changed during the COPY, or is not the same file on all workers"))
}

pub(super) fn of_disk(url: &str, error: io::Error) -> Error {
    let state = if error.kind() == io::ErrorKind::NotFound { UNDEFINED_FILE } else { IO_ERROR };
    state.error(format!("could not read \"{url}\": {error}"))
}

pub(super) fn of_bucket(url: &str, error: object_store::Error) -> Error {
    match error {
        object_store::Error::Precondition { .. } => changed(url),
        object_store::Error::NotFound { .. } => UNDEFINED_FILE.error(format!("\"{url}\" does not exist")),
        error => IO_ERROR.error(format!("could not read \"{url}\": {error}")),
    }
}
