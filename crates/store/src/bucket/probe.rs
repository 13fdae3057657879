//! Requests that only show whether this node can use the store. Each is given so much time, and is not hedged.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use seamline_core::{Error, ObjectName, Result};
use tokio::time::Instant;

use super::damage::is_refusal;
use super::hedge::SMALL_BYTES;
use super::{Bucket, OBJECTS, unavailable};
use crate::watch::{OVERDUE, Symptom, any_attempt};

impl Bucket {
    /// How its real requests fare, if badly.
    pub fn symptom(&self) -> Option<Symptom> {
        self.watch.symptom("the store")
    }

    /// The object of a read that has just been throttled or broken off, and the error.
    pub fn failed_read(&self) -> Option<(ObjectName, String)> {
        let (at, object, why) = self.last_failed_read.lock().clone()?;
        (at.elapsed() < OVERDUE).then_some((object, why))
    }

    /// A missing object or a refusal isn't noted, as that ends in a verdict of [damage](super::damage).
    pub(super) fn note_failed_read(&self, path: &Path, error: &object_store::Error) {
        let name = path.as_ref().strip_prefix(OBJECTS).and_then(|rest| rest.strip_prefix('/'));
        if let Some(object) = name.and_then(|name| name.parse().ok())
            && !matches!(error, object_store::Error::NotFound { .. })
            && !is_refusal(error)
        {
            *self.last_failed_read.lock() = Some((Instant::now(), object, unavailable(error).message));
        }
    }

    /// Fails unless it gets the first byte of `object` within `timeout`, or is told that the object is gone.
    pub async fn probe_read(&self, object: ObjectName, timeout: Duration) -> Result<()> {
        let path = Path::from_iter([OBJECTS, &object.to_string()]);
        let get = |attempt| self.client_for(attempt).get_range(&path, 0..1).map_ok(drop).map(answered);
        let silence = || unavailable(format!("it doesn't serve object {object}"));
        any_attempt(timeout, false, get).await.map_err(|error| self.noted(error.map_or_else(silence, unavailable)))
    }

    /// Fails unless the store answers the cheapest of requests within `timeout`.
    pub async fn ping(&self, timeout: Duration) -> Result<()> {
        let head =
            |attempt| self.while_mounted(self.client_for(attempt).head(&self.probe_path)).map_ok(drop).map(answered);
        any_attempt(timeout, false, head).await.map_err(|error| self.failed_probe(error))
    }

    /// Fails unless it can store an `object` of so many `bytes`, and read it back, each within `timeout`.
    pub async fn round_trip(&self, object: ObjectName, bytes: usize, timeout: Duration) -> Result<()> {
        let (path, contents) = (Path::from_iter([OBJECTS, &object.to_string()]), Bytes::from(vec![0; bytes]));
        let put =
            |attempt| self.while_mounted(self.client_for(attempt).put(&path, contents.clone().into())).map_ok(drop);
        // The collector may have deleted it by now.
        let get = |attempt| self.client_for(attempt).get_range(&path, 0..bytes as u64).map_ok(drop).map(answered);
        let is_large = bytes as u64 > SMALL_BYTES;
        let outcome = any_attempt(timeout, is_large, put).and_then(|()| any_attempt(timeout, is_large, get)).await;
        if !is_large {
            self.watch.probed(outcome.is_ok());
        }
        outcome.map_err(|error| self.failed_probe(error))
    }

    /// Later attempts make new connections, as those in the pool may be dead.
    pub(super) fn client_for(&self, attempt: u32) -> &Arc<dyn ObjectStore> {
        self.unpooled.as_ref().filter(|_| attempt > 0).unwrap_or(&self.objects)
    }

    fn failed_probe(&self, error: Option<object_store::Error>) -> Error {
        self.noted(error.map_or_else(|| unavailable("it doesn't answer"), unavailable))
    }
}

/// That there is no such file is an answer too.
fn answered(outcome: object_store::Result<()>) -> object_store::Result<()> {
    if let Err(object_store::Error::NotFound { .. }) = outcome { Ok(()) } else { outcome }
}
