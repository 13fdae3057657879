//! Keeps `COPY` from loading the files of a Delta Lake, Iceberg or Hudi table as plain files.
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

use super::external::{External, File, Listing, Place, key, of_bucket, resolved};
use super::markers::{DELTA_LOG, HUDI_LOG, HUDI_PARTITION, ICEBERG_METADATA, Markers, folders_of};
use crate::guard::compute;

/// How many names in a folder are searched for a marker: one page of S3's. Nearly all of Iceberg's files in `metadata/` are one.
const MAX_NAMES: usize = 1000;

/// The files that a path stands for, unless any is a table's.
pub async fn list_plain_files(external: &External, path: &str) -> Result<Vec<File>> {
    let Listing { start, files, markers } = external.list(path).await?;
    match external.place_of(&start)? {
        Place::Bucket(bucket) => check_objects(external, &**bucket, &start, &files, markers).await.map(|()| files),
        Place::Folder(_) => {
            let roots = external.folders();
            compute(move || check_local_files(&roots, &files).map(|()| files)).await
        }
    }
}

/// The listing has shown the `markers` beneath its `start`, so only the folders above that cost requests.
async fn check_objects(
    external: &External,
    bucket: &dyn ObjectStore,
    start: &str,
    files: &[File],
    mut markers: Markers,
) -> Result<()> {
    let search = async |folder| match search_prefix(bucket, folder, files[0].url == start).await {
        Ok(urls) => Ok(Some((folder, urls))),
        // The bucket's policy may be narrower than `--external`.
        Err(object_store::Error::PermissionDenied { .. }) => Ok(None),
        Err(error) => Err(of_bucket(folder, error)),
    };
    let searches = Vec::from_iter(folders_of(start).filter(|folder| external.place_of(folder).is_ok()).map(search));
    let searched = BTreeMap::from_iter(try_join_all(searches).await?.into_iter().flatten());
    searched.values().flatten().for_each(|url| markers.note(url));
    let is_visible = |folder: &str| folder.len() >= start.len() || searched.contains_key(folder);
    files.iter().try_for_each(|file| markers.check(&file.url, is_visible))
}

/// The URLs of some objects in a folder that may be markers.
async fn search_prefix(
    bucket: &dyn ObjectStore,
    folder: &str,
    may_be_partition: bool,
) -> object_store::Result<Vec<String>> {
    let first_urls = async |name| {
        let prefix = format!("{folder}/{name}");
        let path = key(&prefix)?;
        let objects = bucket.list(Some(&path)).take(MAX_NAMES);
        let urls = objects.map_ok(|it| format!("{prefix}{}", &it.location.as_ref()[path.as_ref().len()..]));
        urls.try_collect::<Vec<_>>().await
    };
    let mut urls = try_join_all([DELTA_LOG, HUDI_LOG, ICEBERG_METADATA].map(first_urls)).await?.concat();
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

/// A link may lead into a table or out of one, so both spellings of each file's path are checked.
fn check_local_files(roots: &[PathBuf], files: &[File]) -> Result<()> {
    let is_allowed = |path: &str| fs::canonicalize(path).is_ok_and(|it| roots.iter().any(|root| it.starts_with(root)));
    let (mut markers, mut seen, mut visible) = (Markers::default(), BTreeSet::new(), BTreeSet::new());
    for file in files {
        checkpoint(file.url.len());
        for url in [&file.url, &resolved(&file.url)] {
            for folder in folders_of(url).filter(|&folder| seen.insert(folder.to_owned()) && is_allowed(folder)) {
                visible.insert(folder.to_owned());
                let paths = [DELTA_LOG, HUDI_LOG, HUDI_PARTITION].map(|name| format!("{folder}/{name}"));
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
    Ok(())
}
