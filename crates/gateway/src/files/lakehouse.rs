//! Keeps `COPY` from loading the files of a Delta Lake, Iceberg or Hudi table as plain files.
//!
//! Such a table keeps the files of its earlier versions, and only its log says which rows are live. Its folder has a *marker*:
//!
//! | format | marker |
//! | --- | --- |
//! | Delta Lake | `_delta_log/` |
//! | Iceberg | `metadata/`, with a file such as `v1.metadata.json` or a manifest |
//! | Hudi | `.hoodie/`; and in each partition, `.hoodie_partition_metadata` |
//!
//! > No file is loaded from beneath a folder that has a marker.
//!
//! Nothing outside `--external` is looked at. If that [may hide a marker](may_be_cut_from_table), the load is refused too.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use object_store::{ObjectStore, ObjectStoreExt};
use seamline_core::cancel::checkpoint;
use seamline_core::{Error, Result, SqlState};

use super::external::{External, File, Listing, Place, key, of_bucket, resolved};
use crate::guard::compute;

const DELTA_LOG: &str = "_delta_log";
const HUDI_LOG: &str = ".hoodie";
/// It may have the extension of the table's files.
const HUDI_PARTITION: &str = ".hoodie_partition_metadata";
const ICEBERG_METADATA: &str = "metadata";
/// How many names in a folder are searched for a marker: one page of S3's. Nearly all of Iceberg's files in `metadata/` are one.
const MAX_NAMES: usize = 1000;

const ADVICE: &str = "COPY can't read such a table yet: export one snapshot to plain Parquet in another folder, with the table's \
                      own reader, and load that";

/// The name of a table format.
type Format = &'static str;

/// The URLs of the folders that have a marker.
#[derive(Default)]
pub struct Markers(BTreeMap<String, Format>);

impl Markers {
    /// Notes the markers that the URL of a file or a folder shows.
    pub fn note(&mut self, url: &str) {
        for (folder, rest) in url.match_indices('/').map(|(at, _)| (&url[..at], &url[at + 1..])) {
            let format = match rest.split_once('/').unwrap_or((rest, "")) {
                (DELTA_LOG, _) => "Delta Lake",
                (name, _) if name == HUDI_LOG || name.starts_with(HUDI_PARTITION) => "Hudi",
                (ICEBERG_METADATA, name) if is_icebergs_metadata(name) => "Iceberg",
                _ => continue,
            };
            self.0.insert(folder.into(), format);
        }
    }

    /// Fails if a file is beneath a marker, or may be beneath one above the last of its folders that `is_visible`.
    fn check(&self, url: &str, is_visible: impl Fn(&str) -> bool) -> Result<()> {
        if let Some((folder, format)) = folders_of(url).filter_map(|it| self.0.get_key_value(it)).last() {
            return Err(refusal(format!(
                "\"{folder}\" has the files of a table in {format} format, which include deleted and replaced rows"
            )));
        }
        match folders_of(url).filter(|folder| is_visible(folder)).last() {
            Some(top) if may_be_cut_from_table(name_of(top), name_of(url)) => Err(refusal(format!(
                "\"{url}\" is named like a file of a Delta Lake, Iceberg or Hudi table, which may have deleted and replaced \
                 rows, and the folder above \"{top}\" would tell. If these are plain files, give --external the folder that has \
                 all partitions, or for a folder named \"data\" the one above it"
            ))),
            _ => Ok(()),
        }
    }
}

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

/// Whether a file in `metadata/` is named as Iceberg's are: `v1.metadata.json`, `00001-<uuid>.metadata.json`, a manifest list
/// `snap-1-0-<uuid>.avro`, a manifest `<uuid>-m0.avro`, or `version-hint.text`.
fn is_icebergs_metadata(name: &str) -> bool {
    let is_numbered = name.trim_start_matches('v').starts_with(|it: char| it.is_ascii_digit());
    let is_version = is_numbered && name.trim_end_matches(".gz").ends_with(".metadata.json");
    let is_manifest = name.ends_with(".avro") && has_uuid(name) && (name.starts_with("snap-") || name.contains("-m"));
    !name.contains('/') && (is_version || is_manifest || name == "version-hint.text")
}

/// Whether the `top` folder that can be seen, and a `file` beneath it, are named like the inside of a table: a partition such as
/// `day=1`, or Iceberg's `data`. All three formats put a UUID in each file's name, and Iceberg's writers a task's number before it.
fn may_be_cut_from_table(top: &str, file: &str) -> bool {
    let is_numbered = file.bytes().take(5).all(|it| it.is_ascii_digit());
    (top.contains('=') || top == "data" && is_numbered) && has_uuid(file)
}

fn has_uuid(name: &str) -> bool {
    let fits =
        |(at, byte): (usize, &u8)| if [8, 13, 18, 23].contains(&at) { *byte == b'-' } else { byte.is_ascii_hexdigit() };
    name.as_bytes().windows(36).any(|window| window.iter().enumerate().all(fits))
}

/// The folders that a URL lies in, from the innermost on.
fn folders_of(url: &str) -> impl Iterator<Item = &str> {
    url.rmatch_indices('/').map(|(at, _)| &url[..at])
}

fn name_of(url: &str) -> &str {
    url.rsplit_once('/').map_or(url, |(_, name)| name)
}

fn refusal(reason: String) -> Error {
    SqlState::NOT_SUPPORTED.error(format!("{reason}. {ADVICE}"))
}
