//! What tells a store from any copy of it, so that a cluster on the copy leaves the original's sources and sinks alone.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential};
use object_store::path::Path;
use object_store::signer::Signer;
use object_store::{ObjectStoreExt, PutMode, StaticCredentialProvider};
use seamline_core::Result;

use super::hedge::unhedged;
use super::{Bucket, PLACEHOLDER, unavailable, without_login};

/// The path of an object that is written once. See [`Bucket::fingerprint`].
const MARKER: &str = "marker";
/// A folder with the fingerprint that this store gives at each location. Each file is written once. See [`Bucket::equate`].
const ALIASES: &str = "aliases";
/// The stored names of the parts of an [`Endpoint`].
const CONFIGURED: &str = "endpoint";
const URL: &str = "URL";

/// Where a process reaches a bucket.
#[derive(Debug)]
pub(super) struct Endpoint {
    /// The text of `AWS_ENDPOINT`, which stored fingerprints have.
    configured: Option<String>,
    /// The URL that the client sends its requests to, whichever settings have led to it.
    url: String,
}

impl Endpoint {
    /// That of a client with these `settings`. It shows its URL only by signing one, which with a blank key takes no request.
    pub(super) fn of(settings: &AmazonS3Builder) -> Result<Self> {
        let blank = AwsCredential { key_id: String::new(), secret_key: String::new(), token: None };
        let signer = settings.clone().with_s3_express(false);
        let signer =
            signer.with_credentials(Arc::new(StaticCredentialProvider::new(blank))).build().map_err(unavailable)?;
        let signed = signer.signed_url(Default::default(), &Path::default(), Duration::from_secs(1)).now_or_never();
        let mut url = signed.expect("a key that is at hand").map_err(unavailable)?;
        url.set_query(None);
        Ok(Self { configured: settings.get_config_value(&AmazonS3ConfigKey::Endpoint), url: url.into() })
    }
}

impl Bucket {
    /// The same, with the S3 endpoint as a part of its fingerprint. A replica at another site may differ in nothing else.
    /// Only nodes can [equate](Self::equate) two endpoints, so commands go without.
    pub fn telling_endpoints_apart(self) -> Self {
        Self { tells_endpoints_apart: true, ..self }
    }

    /// Where it is for this node. Another node may mount the same folder elsewhere, or use another gateway.
    pub fn location(&self) -> String {
        self.endpoint_parts().into_iter().fold(self.location.to_string(), |all, (_, part)| format!("{all} at {part}"))
    }

    /// What the endpoint adds to a fingerprint, each part after the name of its kind.
    fn endpoint_parts(&self) -> Vec<(&'static str, &str)> {
        let Some(Endpoint { configured, url }) = self.endpoint.as_deref().filter(|_| self.tells_endpoints_apart) else {
            return Vec::new();
        };
        configured.as_deref().map(|text| (CONFIGURED, text)).into_iter().chain([(URL, &**url)]).collect()
    }

    /// Whether it is a bucket that has yet to record an endpoint. The first will inherit its sources and sinks.
    pub async fn awaits_first_endpoint(&self) -> Result<bool> {
        if self.endpoint_parts().is_empty() {
            return Ok(false);
        }
        let marked = self.marked_location().await?;
        Ok(self.alias_of(&first_of(CONFIGURED, &marked)).await?.is_none()
            && self.alias_of(&first_of(URL, &marked)).await?.is_none())
    }

    /// Has no endpoint inherit them, as they are another site's.
    pub async fn disinherit(&self) -> Result<()> {
        self.settle(&first_of(URL, &self.marked_location().await?), "another site").await.map(drop)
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
        let mut local = self.marked_location().await?;
        for (kind, part) in self.endpoint_parts() {
            if self.alias_of(&first_of(kind, &local)).await?.is_some_and(|first| without_login(&first) != part) {
                local = format!("{local} at {part}");
            }
        }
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

    /// Where the store is for this node, and when and as which file its marker was made. The first endpoint that is used
    /// adds nothing, so a store keeps the fingerprint that it had in a release that knew less of endpoints.
    pub async fn local_fingerprint(&self) -> Result<String> {
        let mut local = self.marked_location().await?;
        for (kind, part) in self.endpoint_parts() {
            let first = self.settle(&first_of(kind, &local), part).await?;
            if without_login(&first) != part {
                local = format!("{local} at {part}");
            } else if first != part {
                self.put_file(ALIASES, &alias_name(&first_of(kind, &local)), part.to_owned().into()).await?;
            }
        }
        Ok(local)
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

/// What has as its alias the first part of an endpoint, of this `kind`, that was used at a `location`.
fn first_of(kind: &str, location: &str) -> String {
    format!("the {kind} of {location}")
}

fn alias_name(local_fingerprint: &str) -> String {
    format!("{:08x}", crc32fast::hash(local_fingerprint.as_bytes()))
}
