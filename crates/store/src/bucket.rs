//! The bucket: immutable objects under names that are never used twice.
//!
//! Nothing is decided here, so it needs no conditional writes. Whatever is read is checked against the checksum in
//! the [`Extent`] that led to it, so a damaged object is an error and never wrong rows.

use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use seamline_core::{Error, Extent, ObjectName, Result, SqlState};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Opens every object. The digits are the version of all stored formats: blocks, keys, manifests and catalogs.
pub(crate) const FORMAT: &[u8; 8] = b"SEAM0001";

const FOLDER: &str = "objects";

/// Where committed data lives.
#[derive(Clone, Debug)]
pub struct Bucket {
    objects: Arc<dyn ObjectStore>,
}

impl Bucket {
    /// A bucket in any store whose writes are durable once they return.
    pub fn new(objects: Arc<dyn ObjectStore>) -> Self {
        Self { objects }
    }

    /// Opens `s3://bucket/prefix`, or a folder, which is made if it is missing.
    pub fn open(url: &str) -> Result<Self> {
        if let Some(location) = url.strip_prefix("s3://") {
            let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
            let s3 = object_store::aws::AmazonS3Builder::from_env().with_bucket_name(bucket);
            let s3 = s3.with_allow_http(true).build().map_err(unavailable)?;
            return Ok(Self::new(Arc::new(object_store::prefix::PrefixStore::new(s3, prefix))));
        }
        let folder = url.strip_prefix("file://").unwrap_or(url);
        std::fs::create_dir_all(folder).map_err(unavailable)?;
        let folder = object_store::local::LocalFileSystem::new_with_prefix(folder).map_err(unavailable)?;
        Ok(Self::new(Arc::new(folder.with_fsync(true))))
    }

    /// Stores one value as an object of its own.
    pub async fn put_document(&self, object: ObjectName, document: &impl Serialize) -> Result<Extent> {
        let bytes = postcard::to_extend(document, FORMAT.to_vec()).expect("writing to memory");
        let extent = Extent { object, offset: 0, len: bytes.len() as u64, checksum: crc32fast::hash(&bytes) };
        self.put(object, bytes.into()).await?;
        Ok(extent)
    }

    /// Reads what [`Self::put_document`] stored.
    pub async fn get_document<T: DeserializeOwned>(&self, extent: Extent) -> Result<T> {
        let bytes = self.get(extent).await?;
        let unreadable =
            || SqlState::NOT_SUPPORTED.error(format!("object {} is in another version's format", extent.object));
        postcard::from_bytes(bytes.strip_prefix(FORMAT).ok_or_else(unreadable)?).map_err(|_| unreadable())
    }

    /// The names of all objects.
    pub async fn list(&self) -> Result<Vec<ObjectName>> {
        let objects: Vec<_> = self.objects.list(Some(&FOLDER.into())).try_collect().await.map_err(unavailable)?;
        Ok(objects.iter().filter_map(|object| object.location.filename()?.parse().ok()).collect())
    }

    /// Removes an object, if it is there.
    pub async fn delete(&self, object: ObjectName) -> Result<()> {
        match self.objects.delete(&path(object)).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(unavailable(error)),
        }
    }

    pub(crate) async fn put(&self, object: ObjectName, bytes: Bytes) -> Result<()> {
        self.objects.put(&path(object), bytes.into()).await.map(drop).map_err(unavailable)
    }

    pub(crate) async fn get(&self, extent: Extent) -> Result<Bytes> {
        let range = extent.offset..extent.offset + extent.len;
        let bytes = self.objects.get_range(&path(extent.object), range).await.map_err(unavailable)?;
        if crc32fast::hash(&bytes) != extent.checksum {
            let Extent { object, offset, .. } = extent;
            return Err(SqlState::CORRUPT.error(format!("object {object} is damaged at byte {offset}")));
        }
        Ok(bytes)
    }
}

fn path(object: ObjectName) -> Path {
    Path::from(format!("{FOLDER}/{object}"))
}

fn unavailable(error: impl std::fmt::Display) -> Error {
    SqlState::UNAVAILABLE.error(format!("the store failed: {error}"))
}
