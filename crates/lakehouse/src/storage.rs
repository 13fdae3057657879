//! Access to a table's files.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use seamline_core::{Result, SqlState};

/// How many metadata files are fetched at once, and how large they may be together.
pub const FILES_AT_ONCE: usize = 16;
pub const BYTES_AT_ONCE: u64 = 8 << 20;

/// The files that may be read, by absolute path or `s3://` URL, without escapes. Calls block. A missing file is `58P01`.
pub trait Storage: Send + Sync {
    /// The names and sizes of the files directly in a folder, in any order. A folder that doesn't exist has none.
    fn list(&self, folder: &str) -> Result<Vec<(String, u64)>>;

    /// Some whole files, in their order.
    fn read_all(&self, urls: &[String]) -> Result<Vec<Bytes>>;

    /// A part of a file.
    fn read_range(&self, url: &str, range: Range<u64>) -> Result<Bytes>;

    /// One whole file.
    fn read(&self, url: &str) -> Result<Bytes> {
        Ok(self.read_all(&[url.into()])?.remove(0))
    }
}

/// The places in which tables may be written, and their catalogs.
pub trait Warehouse: Storage {
    /// A catalog's address in its normal form, if it may be asked.
    fn catalog(&self, address: &str) -> Result<String>;

    /// Fails unless files may be written beneath a URL.
    fn check(&self, url: &str) -> Result<()>;

    /// The sizes of some files, in their order. It needs no right to list their folder.
    fn sizes(&self, urls: &[String]) -> Result<Vec<u64>>;

    /// Stores new files, so that they outlast a crash. One whose write has failed may be left incomplete.
    fn write_all(&self, files: Vec<(String, Bytes)>) -> Result<()>;

    /// Deletes those of these files that exist.
    fn delete_all(&self, urls: &[String]) -> Result<()>;
}

/// The contents or the error of each of many files, given with their sizes. Only a few small ones are held at a time, or one large one.
pub fn read_each(storage: Arc<dyn Storage>, files: Vec<(String, u64)>) -> impl Iterator<Item = Result<Bytes>> + Send {
    let mut files = files.into_iter().peekable();
    let next_few = move || {
        let (first, mut bytes) = files.next()?;
        let mut urls = vec![first];
        while let Some((url, size)) =
            files.next_if(|(_, size)| urls.len() < FILES_AT_ONCE && size.saturating_add(bytes) <= BYTES_AT_ONCE)
        {
            urls.push(url);
            bytes += size;
        }
        Some(urls)
    };
    std::iter::from_fn(next_few).flat_map(move |urls| match storage.read_all(&urls) {
        Ok(files) => files.into_iter().map(Ok).collect(),
        Err(error) if [SqlState::MISSING, SqlState::FORBIDDEN].contains(&error.state) => {
            urls.iter().map(|url| storage.read(url)).collect()
        }
        Err(error) => vec![Err(error); urls.len()],
    })
}

/// A location as writers spell it, such as `file:/data/t` or `s3a://lake/t`, in the form that a [`Storage`] takes.
pub fn url_of(location: &str) -> Result<String> {
    match location.split_once(":/").filter(|(scheme, _)| !scheme.contains('/')) {
        None => Ok(location.into()),
        Some(("s3" | "s3a" | "s3n", rest)) => Ok(format!("s3:/{rest}")),
        Some(("file", rest)) if !rest.starts_with('/') => Ok(format!("/{rest}")),
        Some(("file", rest)) if rest.starts_with("//") => Ok(rest[1..].into()),
        // The rest may have a password or a signature.
        Some((scheme, _)) => Err(SqlState::FORBIDDEN.error(format!(
            "the table has a file at a URL that begins with \"{scheme}://\", which is not in a folder or a bucket that every \
             worker was given with --external"
        ))),
    }
}
