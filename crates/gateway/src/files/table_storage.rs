//! Reads the metadata and the deletes of a Delta Lake or Iceberg table, within the bounds of `--external`.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use futures::future::try_join_all;
use object_store::{GetOptions, ObjectStore};
use seamline_core::cancel::checkpoint;
use seamline_core::{Result, SqlState};
use seamline_lakehouse::Storage;
use seamline_sql::Claim;
use tokio::runtime::Handle;

use super::external::{External, Place, UNDEFINED_FILE, inside, key, of_bucket, of_disk};

/// Its calls block their thread, which must belong to a runtime.
impl Storage for External {
    fn list(&self, folder: &str) -> Result<Vec<(String, u64)>> {
        match self.place_of(folder)? {
            Place::Bucket(bucket) => {
                let listing =
                    Handle::current().block_on(async { bucket.list_with_delimiter(Some(&key(folder)?)).await });
                let objects = listing.map_err(|error| of_bucket(folder, error))?.objects;
                Ok(objects.iter().filter_map(|it| Some((it.location.filename()?.into(), it.size))).collect())
            }
            Place::Folder(root) => {
                let entries = match inside(root, folder) {
                    Err(error) if error.state == UNDEFINED_FILE => return Ok(Vec::new()),
                    path => fs::read_dir(path?).map_err(|error| of_disk(folder, error))?,
                };
                let mut files = Vec::new();
                for entry in entries {
                    let entry = entry.map_err(|error| of_disk(folder, error))?;
                    checkpoint(size_of::<fs::Metadata>());
                    // One that can't be looked at is listed, so that reading it says why.
                    let size = fs::metadata(entry.path()).map_or(Some(1), |it| (!it.is_dir()).then_some(it.len()));
                    files.extend(size.map(|size| (entry.file_name().display().to_string(), size)));
                }
                Ok(files)
            }
        }
    }

    fn read_all(&self, urls: &[String]) -> Result<Vec<Bytes>> {
        let files = Handle::current().block_on(try_join_all(urls.iter().map(|url| read(self, url, None))))?;
        checkpoint(files.iter().map(Bytes::len).sum());
        Ok(files)
    }

    fn read_range(&self, url: &str, range: Range<u64>) -> Result<Bytes> {
        Handle::current().block_on(read(self, url, Some(range)))
    }
}

async fn read(external: &External, url: &str, range: Option<Range<u64>>) -> Result<Bytes> {
    match external.place_of(url)? {
        Place::Folder(root) => read_local(&inside(root, url)?, url, range),
        Place::Bucket(bucket) => {
            let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
            let object = async { bucket.get_opts(&key(url)?, options).await }.await.map_err(|it| of_bucket(url, it))?;
            check_size(url, &object.range)?;
            object.bytes().await.map_err(|error| of_bucket(url, error))
        }
    }
}

fn read_local(path: &Path, url: &str, range: Option<Range<u64>>) -> Result<Bytes> {
    let failed = |error| of_disk(url, error);
    let metadata = fs::metadata(path).map_err(failed)?;
    if !metadata.is_file() {
        return Err(SqlState::WRONG_KIND.error(format!("\"{url}\" is not a regular file")));
    }
    let range = range.unwrap_or(0..metadata.len());
    let mut bytes = vec![0; check_size(url, &range)?];
    fs::File::open(path).and_then(|file| file.read_exact_at(&mut bytes, range.start)).map_err(failed)?;
    Ok(bytes.into())
}

fn check_size(url: &str, range: &Range<u64>) -> Result<usize> {
    let too_large = || SqlState::LIMIT_EXCEEDED.error(format!("\"{url}\" is too large for a worker's --memory"));
    Some(range.end.saturating_sub(range.start) as usize)
        .filter(|&bytes| bytes <= Claim::max_bytes())
        .ok_or_else(too_large)
}
