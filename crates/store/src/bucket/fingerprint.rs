//! What tells a store from any copy of it, so that a cluster on the copy leaves the original's sources and sinks alone.

use bytes::Bytes;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use seamline_core::Result;

use super::hedge::unhedged;
use super::{Bucket, PLACEHOLDER, unavailable};

/// The path of an object that is written once. See [`Bucket::fingerprint`].
const MARKER: &str = "marker";
/// A folder with the fingerprint that this store gives at each location. Each file is written once. See [`Bucket::equate`].
const ALIASES: &str = "aliases";

impl Bucket {
    /// The same, with the S3 endpoint as a part of its fingerprint. A replica at another site may differ in nothing else.
    /// Only nodes can [equate](Self::equate) two endpoints, so commands go without.
    pub fn telling_endpoints_apart(self) -> Self {
        let endpoint = AmazonS3Builder::from_env().get_config_value(&AmazonS3ConfigKey::Endpoint);
        Self { endpoint: endpoint.filter(|_| self.folder.is_none()).map(Into::into), ..self }
    }

    /// Where it is for this node. Another node may mount the same folder elsewhere, or use another gateway.
    pub fn location(&self) -> String {
        self.endpoint.as_ref().map_or(self.location.to_string(), |endpoint| format!("{} at {endpoint}", self.location))
    }

    /// Tells this store from any copy of it. The contents can't tell, as a copy has the same. Others may record it, so from
    /// now on it stays the same at this location, unless the store takes no writes.
    pub async fn fingerprint(&self) -> Result<String> {
        let local = self.local_fingerprint().await?;
        match self.settle(&local, &local).await {
            Ok(fingerprint) => Ok(fingerprint),
            Err(_) => self.tentative_fingerprint().await,
        }
    }

    /// The same, but a location that is new to the store may yet get that of another.
    pub async fn tentative_fingerprint(&self) -> Result<String> {
        let marked = self.marked_location().await?;
        let local = self.at_endpoint(self.alias_of(&first_endpoint_of(&marked)).await?, marked);
        Ok(self.alias_of(&local).await?.unwrap_or(local))
    }

    /// Has the store give one fingerprint here, and where it has the `other` [local one](Self::local_fingerprint). The caller must
    /// have proof that it is the same store. A location that has a fingerprint keeps it, so if both have, they may still differ.
    pub async fn equate(&self, other: &str) -> Result<()> {
        let local = self.local_fingerprint().await?;
        let ours = self.alias_of(&local).await?;
        let theirs = self.settle(other, ours.as_deref().unwrap_or(other)).await?;
        self.settle(&local, &theirs).await.map(drop)
    }

    /// Gives a location this `fingerprint`, unless it has one. Returns the one that it has.
    async fn settle(&self, local: &str, fingerprint: &str) -> Result<String> {
        if let Some(settled) = self.alias_of(local).await? {
            return Ok(settled);
        }
        let settled = self.put_file_once(ALIASES, &alias_name(local), fingerprint.to_owned().into()).await?;
        Ok(String::from_utf8_lossy(&settled).into())
    }

    /// Stores a small file, unless it exists. Returns what it then holds.
    pub(crate) async fn put_file_once(&self, folder: &str, name: &str, bytes: Bytes) -> Result<Bytes> {
        let created = self.create(&Path::from_iter([folder, name]), bytes).await.map_err(unavailable);
        self.get_file(folder, name).await.or_else(|missing| created.and(Err(missing)))
    }

    /// Stores an object unless it exists. On a bucket without conditional `PUT`s, the later of two rivals wins.
    async fn create(&self, path: &Path, bytes: Bytes) -> object_store::Result<()> {
        let created = self.objects.put_opts(path, bytes.clone().into(), PutMode::Create.into());
        if self.while_mounted(unhedged(created)).await.is_ok() {
            return Ok(());
        }
        match self.while_mounted(self.head(path)).await {
            Err(object_store::Error::NotFound { .. }) => {
                self.while_mounted(unhedged(self.objects.put(path, bytes.into()))).await.map(drop)
            }
            found => found.map(drop),
        }
    }

    /// A copy has the aliases too, but none of them is named after its own marker.
    async fn alias_of(&self, local: &str) -> Result<Option<String>> {
        let name = alias_name(local);
        if !self.has_file(ALIASES, &name).await? {
            return Ok(None);
        }
        Ok(Some(String::from_utf8_lossy(&self.get_file(ALIASES, &name).await?).into()))
    }

    /// Where the store is for this node, and when and as which file its marker was made.
    pub async fn local_fingerprint(&self) -> Result<String> {
        let marked = self.marked_location().await?;
        let Some(endpoint) = &self.endpoint else { return Ok(marked) };
        Ok(self.at_endpoint(Some(self.settle(&first_endpoint_of(&marked), endpoint).await?), marked))
    }

    /// Adds this node's endpoint to a `marked` location, unless it is the `first` that was used there. So a store keeps the
    /// fingerprint that it had in a release that knew no endpoints.
    fn at_endpoint(&self, first: Option<String>, marked: String) -> String {
        match self.endpoint.as_deref().zip(first) {
            Some((own, first)) if own != first => format!("{marked} at {own}"),
            _ => marked,
        }
    }

    async fn marked_location(&self) -> Result<String> {
        let path = MARKER.into();
        let marker = match self.while_mounted(self.head(&path)).await {
            Err(object_store::Error::NotFound { .. }) => {
                self.create(&path, PLACEHOLDER.as_slice().into()).await.map_err(unavailable)?;
                self.head(&path).await
            }
            found => found,
        };
        let marker = marker.map_err(unavailable)?;
        Ok(format!("{} {} {}", self.location, marker.last_modified.timestamp(), marker.e_tag.unwrap_or_default()))
    }
}

/// What has the first endpoint that was used at a `marked` location as its alias.
fn first_endpoint_of(marked: &str) -> String {
    format!("the endpoint of {marked}")
}

fn alias_name(local_fingerprint: &str) -> String {
    format!("{:08x}", crc32fast::hash(local_fingerprint.as_bytes()))
}
