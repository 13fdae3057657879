//! Requests that only show whether this node can use the store. Each is given so much time, and is not hedged.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::{FutureExt, TryFutureExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use seamline_core::{Error, Incarnation, ObjectName, Result};
use tokio::time::Instant;

use super::failure::Failure;
use super::hedge::SMALL_BYTES;
use super::samples::noise;
use super::{Bucket, OBJECTS, PROBE, unavailable};
use crate::watch::{OVERDUE, Symptom, any_attempt};

/// The most of a failed read that is repeated as a probe.
const MAX_READ_BYTES: u64 = 4 << 20;

/// Over how many paths the nodes of a bucket spread their probes. A store may serve the requests for one key in turn, and those of
/// 120 workers then never end. A new path for each probe would leave an object behind.
const PROBE_PATHS: u64 = 256;

/// A read that has been throttled or broken off.
#[derive(Clone, Debug)]
pub struct FailedRead {
    /// What it was of.
    pub object: ObjectName,
    /// The bytes that a probe should ask for, in order to fail in the same way.
    pub range: Range<u64>,
    /// What has happened, for operators.
    pub why: String,
}

impl Bucket {
    /// How its real requests fare, if badly.
    pub fn symptom(&self) -> Option<Symptom> {
        self.watch.symptom("the store")
    }

    /// A read that has just failed.
    pub fn failed_read(&self) -> Option<FailedRead> {
        let (at, read) = self.last_failed_read.lock().clone()?;
        (at.elapsed() < OVERDUE).then_some(read)
    }

    /// A missing object or a refusal isn't noted, as that ends in a verdict of [damage](super::damage).
    pub(super) fn note_failed_read(&self, path: &Path, range: Range<u64>, error: &object_store::Error) {
        let name = path.as_ref().strip_prefix(OBJECTS).and_then(|rest| rest.strip_prefix('/'));
        if let Some(object) = name.and_then(|name| name.parse().ok())
            && !matches!(Failure::of(error), Failure::Missing | Failure::Refused)
        {
            let range = range.start..range.end.clamp(range.start + 1, range.start + MAX_READ_BYTES);
            let read = FailedRead { object, range, why: unavailable(error).message };
            *self.last_failed_read.lock() = Some((Instant::now(), read));
        }
    }

    /// Fails unless it gets this `range` of an `object` within `timeout`, or is told that the object is gone.
    pub async fn probe_read(&self, object: ObjectName, range: Range<u64>, timeout: Duration) -> Result<()> {
        let path = Path::from_iter([OBJECTS, &object.to_string()]);
        let get = |attempt| self.client_for(attempt).get_range(&path, range.clone()).map_ok(drop).map(answered);
        let silence = || unavailable(format!("it doesn't serve object {object}"));
        let is_large = range.end - range.start > SMALL_BYTES;
        any_attempt(timeout, is_large, get).await.map_err(|error| self.noted(error.map_or_else(silence, unavailable)))
    }

    /// Fails unless the store answers the cheapest of requests within `timeout`.
    pub async fn ping(&self, timeout: Duration) -> Result<()> {
        let head = |attempt| async move {
            answered(self.while_mounted(self.client_for(attempt).head(&self.probe_path())).await.map(drop))
        };
        any_attempt(timeout, false, head).await.map_err(|error| self.failed_probe(error))
    }

    /// Fails unless it can store an object of so many `bytes`, and read it back, each within `timeout`. The names of this `node`'s
    /// attempts take turns, so one that the store doesn't take fails no worker.
    pub async fn round_trip(&self, node: Incarnation, bytes: usize, timeout: Duration) -> Result<()> {
        let (contents, stored) = (&noise(bytes as u64), &OnceLock::new());
        let put = |attempt| async move {
            // An object never changes, so each size has names of its own.
            let turn = self.probe_count.fetch_add(1, Ordering::Relaxed) % u64::from(ObjectName::ALTERNATIVES);
            let path =
                Path::from_iter([OBJECTS, &ObjectName::of_probe(node.0 ^ bytes as u64 ^ turn << 32).to_string()]);
            self.while_mounted(self.client_for(attempt).put(&path, contents.clone().into())).await?;
            stored.get_or_init(|| path);
            Ok(())
        };
        // The collector may have deleted it by now.
        let get = |attempt| {
            self.client_for(attempt).get_range(stored.get().expect("a put"), 0..bytes as u64).map_ok(drop).map(answered)
        };
        let is_large = bytes as u64 > SMALL_BYTES;
        let outcome = any_attempt(timeout, is_large, put).and_then(|()| any_attempt(timeout, is_large, get)).await;
        if !is_large {
            self.watch.probed(outcome.is_ok());
        }
        outcome.map_err(|error| self.failed_probe(error))
    }

    /// Where the next request goes that only shows how the store answers.
    pub(super) fn probe_path(&self) -> Path {
        let number = self.probe_count.fetch_add(1, Ordering::Relaxed) % PROBE_PATHS;
        if self.s3.is_some() { format!("probes/{number}/{PROBE}").into() } else { PROBE.into() }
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
