//! Writes and deletes the files of an Iceberg sink's table, within the bounds of `--external`.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use seamline_core::Result;
use seamline_lakehouse::Warehouse;
use tokio::runtime::Handle;

use super::external::{External, IO_ERROR, Place, forbidden, inside, key, of_bucket, of_disk};
use super::new_file::{failed, make_folder};

const REQUESTS_AT_ONCE: usize = 16;

/// Its calls block their thread, which must belong to a runtime.
impl Warehouse for External {
    fn catalog(&self, address: &str) -> Result<String> {
        self.catalog(address)
    }

    fn check(&self, url: &str) -> Result<()> {
        self.place_of(url).map(drop)
    }

    fn sizes(&self, urls: &[String]) -> Result<Vec<u64>> {
        let size = async |url: &String| match self.place_of(url)? {
            Place::Folder(root) => fs::metadata(inside(root, url)?).map(|it| it.len()).map_err(|it| of_disk(url, it)),
            Place::Bucket(bucket) => {
                async { bucket.head(&key(url)?).await }.await.map(|it| it.size).map_err(|it| of_bucket(url, it))
            }
        };
        Handle::current().block_on(stream::iter(urls).map(size).buffered(REQUESTS_AT_ONCE).try_collect())
    }

    fn write_all(&self, files: Vec<(String, Bytes)>) -> Result<()> {
        let write = async |(url, contents): (String, Bytes)| match self.place_of(&url)? {
            Place::Folder(root) => write_local(root, &url, &contents),
            Place::Bucket(bucket) => {
                let put = async { bucket.put(&key(&url)?, contents.into()).await };
                put.await.map(drop).map_err(|error| failed(&url, error))
            }
        };
        Handle::current().block_on(stream::iter(files).map(write).buffer_unordered(REQUESTS_AT_ONCE).try_collect())
    }

    fn delete_all(&self, urls: &[String]) -> Result<()> {
        let delete = async |url: &String| {
            let failure = match self.place_of(url)? {
                Place::Folder(root) => {
                    let (folder, name) = url.rsplit_once('/').ok_or_else(|| forbidden(url))?;
                    let failure = fs::remove_file(inside(root, folder)?.join(name)).err();
                    failure.filter(|it| it.kind() != ErrorKind::NotFound).map(|it| it.to_string())
                }
                Place::Bucket(bucket) => {
                    let failure = async { bucket.delete(&key(url)?).await }.await.err();
                    failure.filter(|it| !matches!(it, object_store::Error::NotFound { .. })).map(|it| it.to_string())
                }
            };
            failure.map_or(Ok(()), |reason| Err(IO_ERROR.error(format!("could not delete \"{url}\": {reason}"))))
        };
        Handle::current().block_on(stream::iter(urls).map(delete).buffer_unordered(REQUESTS_AT_ONCE).try_collect())
    }
}

fn write_local(root: &Path, url: &str, contents: &[u8]) -> Result<()> {
    let (folder, name) = url.rsplit_once('/').ok_or_else(|| forbidden(url))?;
    let folder = make_folder(root, folder)?;
    let write = || -> io::Result<()> {
        let mut file = fs::File::create_new(folder.join(name))?;
        file.write_all(contents)?;
        file.sync_all()?;
        // The folder may be new too.
        folder.ancestors().take(2).filter(|it| it.starts_with(root)).try_for_each(|it| fs::File::open(it)?.sync_all())
    };
    write().map_err(|error| failed(url, error))
}
