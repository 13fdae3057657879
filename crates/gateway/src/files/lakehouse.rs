//! Keeps `COPY` from loading the files of a Delta Lake, Iceberg or Hudi table as plain files, and those that Spark has not
//! [committed](super::spark_commits).
//!
//! > No file is loaded from beneath a folder that has a [marker](super::markers).
//!
//! Nothing outside `--external` is looked at. If the files' names suggest that this hides a marker, the load is refused too.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use object_store::{ObjectStore, ObjectStoreExt};
use seamline_core::Result;
use seamline_core::cancel::checkpoint;
use seamline_lakehouse::Storage;

use super::external::{External, File, Listing, Place, UNDEFINED_FILE, key, of_bucket, resolved};
use super::markers::{DELTA_LOG, HUDI_LOG, HUDI_PARTITION, ICEBERG_METADATA, Markers};
use super::spark_commits::{Logs, STREAM_LOG, job_of};
use super::urls::{folders_of, name_of};
use crate::guard::compute;

/// How many names in a folder are searched for a marker: one page of S3's. Nearly all of Iceberg's files in `metadata/` are one.
const MAX_NAMES: usize = 1000;

/// The files that a path stands for, unless any is a table's, and how many more Spark has not committed. If they `are_plain`, all count.
pub async fn list_plain_files(external: &External, path: &str, are_plain: bool) -> Result<(Vec<File>, usize)> {
    let (mut files, mut logs) = list_with_logs(external, path).await?;
    if are_plain || logs.is_empty() {
        return Ok((files, 0));
    }
    let storage = external.clone();
    let streams;
    (streams, logs) = compute(move || Ok((logs.read_streams(&storage)?, logs))).await?;
    if logs.has_streams() {
        // A stream may have written and committed more meanwhile.
        (files, logs) = list_with_logs(external, path).await?;
    }
    let (storage, listed) = (external.clone(), files.len());
    let committed = compute(move || {
        let (jobs, mut committed) = (logs.read_jobs(&storage)?, Vec::new());
        'files: for file in files {
            for url in spellings(&file.url) {
                if !(streams.admit(&url) && jobs.admit(&url)?) {
                    continue 'files;
                }
            }
            committed.push(file);
        }
        Ok(committed)
    });
    let files = committed.await?;
    if files.is_empty() {
        return Err(UNDEFINED_FILE.error(format!(
            "no file that Spark has committed matches \"{path}\"; to load the others, add the option PLAIN_FILES"
        )));
    }
    let left_out = listed - files.len();
    Ok((files, left_out))
}

/// The files that a path stands for, unless any is a table's, and the logs that they are subject to.
async fn list_with_logs(external: &External, path: &str) -> Result<(Vec<File>, Logs)> {
    let Listing { start, files, markers } = external.list(path).await?;
    match external.place_of(&start)? {
        Place::Bucket(bucket) => {
            let mut logs = check_objects(external, &**bucket, &start, &files, markers).await?;
            logs.retain_for(files.iter().map(|it| &*it.url));
            Ok((files, logs))
        }
        Place::Folder(_) => {
            let roots = external.folders();
            compute(move || check_local_files(&roots, &files).map(|logs| (files, logs))).await
        }
    }
}

/// A file's URL as it was given, and without links. A link may lead into a table or out of one.
fn spellings(url: &str) -> [String; 2] {
    [url.into(), resolved(url)]
}

/// The listing has shown the `markers` beneath its `start`, so only the folders above that cost requests.
async fn check_objects(
    external: &External,
    bucket: &dyn ObjectStore,
    start: &str,
    files: &[File],
    mut markers: Markers,
) -> Result<Logs> {
    let is_file = files[0].url == start;
    // A stream's files are named so, and lie in its own folder or in partitions. Either sign is worth a listing.
    let is_sparks = files.iter().any(|file| name_of(&file.url).starts_with("part-"));
    let may_be_stream = |folder: &str| {
        is_sparks || start[folder.len() + 1..].rsplit('/').skip(is_file.into()).all(|name| name.contains('='))
    };
    let search = async |folder| match search_prefix(bucket, folder, is_file, may_be_stream(folder)).await {
        Ok(urls) => Ok(Some((folder, urls))),
        // The bucket's policy may be narrower than `--external`.
        Err(object_store::Error::PermissionDenied { .. }) => Ok(None),
        Err(error) => Err(of_bucket(folder, error)),
    };
    let searches = Vec::from_iter(folders_of(start).filter(|folder| external.place_of(folder).is_ok()).map(search));
    let searched = BTreeMap::from_iter(try_join_all(searches).await?.into_iter().flatten());
    searched.values().flatten().for_each(|url| markers.note(url));
    // The listing of one file hasn't shown the markers beside it.
    let is_of_a_job = is_file && job_of(name_of(start)).is_some();
    if let Some(folder) = folders_of(start).next().filter(|it| is_of_a_job && searched.contains_key(it)) {
        let (storage, url) = (external.clone(), folder.to_owned());
        let beside = compute(move || Storage::list(&storage, &url)).await?;
        beside.iter().for_each(|(name, _)| markers.logs.note(&format!("{folder}/{name}")));
    }
    let is_visible = |folder: &str| folder.len() >= start.len() || searched.contains_key(folder);
    files.iter().try_for_each(|file| markers.check(&file.url, is_visible))?;
    Ok(markers.logs)
}

/// The URLs of some objects in a folder that may be markers.
async fn search_prefix(
    bucket: &dyn ObjectStore,
    folder: &str,
    may_be_partition: bool,
    may_be_stream: bool,
) -> object_store::Result<Vec<String>> {
    let first_urls = async |name| {
        let prefix = format!("{folder}/{name}");
        let path = key(&prefix)?;
        let objects = bucket.list(Some(&path)).take(MAX_NAMES);
        let urls = objects.map_ok(|it| format!("{prefix}{}", &it.location.as_ref()[path.as_ref().len()..]));
        urls.try_collect::<Vec<_>>().await
    };
    let names = [DELTA_LOG, HUDI_LOG, ICEBERG_METADATA].into_iter().chain(may_be_stream.then_some(STREAM_LOG));
    let mut urls = try_join_all(names.map(first_urls)).await?.concat();
    if may_be_partition {
        let marker = format!("{folder}/{HUDI_PARTITION}");
        match bucket.head(&key(&marker)?).await {
            Ok(_) => urls.push(marker),
            Err(object_store::Error::NotFound { .. } | object_store::Error::PermissionDenied { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(urls)
}

fn check_local_files(roots: &[PathBuf], files: &[File]) -> Result<Logs> {
    let is_allowed = |path: &str| fs::canonicalize(path).is_ok_and(|it| roots.iter().any(|root| it.starts_with(root)));
    let (mut markers, mut seen, mut visible) = (Markers::default(), BTreeSet::new(), BTreeSet::new());
    let mut parents = BTreeSet::new();
    for file in files {
        checkpoint(file.url.len());
        for url in &spellings(&file.url) {
            if let Some(parent) = folders_of(url).next().filter(|&it| parents.insert(it.to_owned()) && is_allowed(it)) {
                let names = fs::read_dir(parent).into_iter().flatten().flatten().map(|entry| entry.file_name());
                for name in names.filter(|name| name.as_encoded_bytes().starts_with(b"_")) {
                    markers.logs.note(&format!("{parent}/{}", name.display()));
                }
            }
            for folder in folders_of(url).filter(|&folder| seen.insert(folder.to_owned()) && is_allowed(folder)) {
                visible.insert(folder.to_owned());
                let paths = [DELTA_LOG, HUDI_LOG, HUDI_PARTITION, STREAM_LOG].map(|name| format!("{folder}/{name}"));
                paths.iter().filter(|it| Path::new(it).symlink_metadata().is_ok()).for_each(|it| markers.note(it));
                let metadata = format!("{folder}/{ICEBERG_METADATA}");
                let entries = is_allowed(&metadata).then(|| fs::read_dir(&metadata).ok()).flatten();
                for entry in entries.into_iter().flatten().flatten().take(MAX_NAMES) {
                    markers.note(&format!("{metadata}/{}", entry.file_name().display()));
                }
            }
            markers.check(url, |folder| visible.contains(folder))?;
        }
    }
    Ok(markers.logs)
}
