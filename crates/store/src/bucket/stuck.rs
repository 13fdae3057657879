//! Gets commits past a name that the store doesn't take.
//!
//! A store may serve the requests for one key in turn, or lose the server that has that key. Then no [hedge](super::hedge) helps, and
//! only another name does. The leader names its objects last, so it tries the next name. A worker's manifest already lists the names
//! that it is uploading, so the worker can only report the upload, and the leader starts a generation, in which all names are new.
//!
//! That costs a recovery, so equal work has to prove it. A *twin* is an object of the same size under a name of no use.
//!
//! > An upload is *stuck* if, three times in a row, a twin was stored, and an attempt that followed it was not, in thrice the time.
//!
//! No commit waits for the upload of a merge, a backfill or a load, but writers and new views do in the end. So those are compared too,
//! only later.
//!
//! An outage stores no twin. Over a narrow link a twin takes as long as the upload, and begins later.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{OptionFuture, join};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use parking_lot::Mutex;
use seamline_core::{ObjectName, Result};
use tokio::time::{Instant, sleep, timeout};

use super::attempts::Attempts;
use super::hedge::{Direction, Priority};
use super::samples::noise;
use super::{Bucket, METADATA_REPLICAS, OBJECTS};
use crate::retry;
use crate::watch::OVERDUE;

/// How many twins must overtake an upload, and how many times as long as a twin each attempt is given.
const ROUNDS: u32 = 3;
/// For each [`Priority`], the age from which an upload is compared with twins.
const COMPARED_AFTER: [Duration; 2] = [OVERDUE, Duration::from_secs(10)];

/// An upload that the store doesn't take although it takes others of that size.
#[derive(Clone, Debug)]
pub struct StuckUpload {
    /// When it began.
    pub since: Instant,
    /// What it would add to [`RequestTimes::row_bytes`](super::RequestTimes::row_bytes).
    pub row_bytes: u64,
    /// A bit for each kind of upload that commits are waiting for: of rows, of a vital object, and of a metadata replica.
    pub kinds: u8,
    /// Whether the store answers that it is busy or has failed inside, which it means to pass.
    pub is_deferred: bool,
    /// What has happened, for operators.
    pub why: String,
}

/// The comparison of an overdue upload with its twins. There is one at a time for each [`Priority`].
#[derive(Debug, Default)]
pub(super) struct Comparison {
    turn: tokio::sync::Mutex<()>,
    finding: Mutex<Finding>,
    /// Each upload holds a clone of the one for its [kind](StuckUpload::kinds).
    kinds: [Arc<()>; 3],
}

#[derive(Debug, Default)]
enum Finding {
    #[default]
    None,
    /// The last twin has been stored.
    Overtaken,
    Stuck(Path, StuckUpload),
}

impl Comparison {
    /// Whether the path to the store is known not to be what holds an upload up.
    pub fn clears_the_path(&self) -> bool {
        !matches!(*self.finding.lock(), Finding::None)
    }
}

/// Withdraws a finding as its upload ends.
struct Withdrawal<'a>(&'a Comparison);

impl Drop for Withdrawal<'_> {
    fn drop(&mut self) {
        *self.0.finding.lock() = Finding::None;
    }
}

impl Bucket {
    /// The upload of its priority that is stuck, if one is.
    pub fn stuck_upload(&self) -> Option<StuckUpload> {
        let Finding::Stuck(path, upload) = &*self.comparison().finding.lock() else { return None };
        let is_deferred = self.throttles.0[Direction::Upload as usize].has_deferred(path.as_ref());
        Some(StuckUpload { is_deferred, ..upload.clone() })
    }

    pub(super) fn comparison(&self) -> &Comparison {
        &self.comparisons[self.priority as usize]
    }

    /// Stores a worker's object, however long that takes, with a metadata replica if it `is_vital`.
    pub(crate) async fn put_until_stored(&self, object: ObjectName, bytes: &Bytes, is_vital: bool) -> Result<()> {
        let is_of_rows = !is_vital && matches!(self.priority, Priority::Foreground);
        let (name, row_bytes) = (&object.to_string(), if is_of_rows { bytes.len() as u64 } else { 0 });
        let put = |folder| async move {
            let _kind = self.comparison().kinds[usize::from(is_vital) + usize::from(folder != OBJECTS)].clone();
            tokio::select! {
                biased;
                stored = retry(|| self.put_file(folder, name, bytes.clone())) => stored,
                () = Box::pin(self.compare_with_twins(Path::from_iter([folder, name]), bytes, row_bytes)) => Ok(()),
            }
        };
        let (stored, replicated) =
            join(put(OBJECTS), OptionFuture::from(is_vital.then(|| put(METADATA_REPLICAS)))).await;
        stored.and(replicated.unwrap_or(Ok(()))).map(|()| self.timing.add_rows(row_bytes))
    }

    /// Finds out whether the upload of `bytes` to `path` is stuck. Returns only if an attempt of its own has stored them.
    async fn compare_with_twins(&self, path: Path, bytes: &Bytes, row_bytes: u64) {
        let (since, len, client) = (Instant::now(), bytes.len() as u64, self.client_for(1));
        sleep(COMPARED_AFTER[self.priority as usize]).await;
        let _turn = self.comparison().turn.lock().await;
        let (finding, _withdrawal) = (&self.comparison().finding, Withdrawal(self.comparison()));
        let put_twin = |number: u32| {
            let name =
                ObjectName::of_probe(u64::from(crc32fast::hash(path.as_ref().as_bytes())) << 32 | u64::from(number));
            async move {
                let (began, path) = (Instant::now(), Path::from_iter([OBJECTS, &name.to_string()]));
                self.while_mounted(client.put(&path, noise(len).into())).await?;
                let took = began.elapsed();
                // In a store that is nearly full, it may have taken the very room that the upload needs.
                let _ = timeout(OVERDUE, self.delete_file(OBJECTS, &name.to_string())).await;
                Ok::<_, object_store::Error>(took)
            }
        };
        let (mut twins, mut repeats) = (Attempts::keeping(1), Attempts::keeping(ROUNDS));
        let mut refusal = None;
        self.until_worth_another_name(len, since).await;
        for _ in 0..ROUNDS {
            let mut twin_began = Instant::now();
            twins.push(put_twin(twins.count()));
            let took = loop {
                // Each attempt that hangs in a folder keeps a thread.
                let may_add = self.unpooled.is_some() || twins.are_all_over();
                tokio::select! {
                    biased;
                    stored = twins.next() => if let Ok(took) = stored { break took },
                    () = self.until_worth_another_name(len, twin_began), if may_add => {
                        (*finding.lock(), twin_began) = (Finding::None, Instant::now());
                        twins.push(put_twin(twins.count()));
                    }
                }
            };
            *finding.lock() = Finding::Overtaken;
            repeats.push(self.while_mounted(client.put(&path, bytes.clone().into())));
            let stored = async {
                while let Err(error) = repeats.next().await {
                    refusal = Some(error);
                }
            };
            if timeout((took * ROUNDS).max(OVERDUE / 2), stored).await.is_ok() {
                return;
            }
        }
        let fate = refusal.map_or_else(|| "doesn't answer".into(), |error| format!("answers: {error}"));
        let why = format!("the store takes other objects from it, but for {path} it {fate}");
        let kinds =
            self.comparison().kinds.iter().fold(0, |bits, kind| bits << 1 | u8::from(Arc::strong_count(kind) > 1));
        *finding.lock() =
            Finding::Stuck(path.clone(), StuckUpload { since, row_bytes, kinds, is_deferred: false, why });
        while repeats.next().await.is_err() {}
    }

    /// Stores so many `bytes` with `put`, which takes the number of a name. Another name is tried whenever the last is refused or
    /// overdue, and the first to be stored counts.
    pub(crate) async fn put_under_any_name<T, F: Future<Output = Result<T>>>(
        &self,
        bytes: u64,
        put: impl Fn(u32) -> F,
    ) -> Result<T> {
        let mut attempts = Attempts::keeping(ObjectName::ALTERNATIVES);
        attempts.push(put(0));
        loop {
            let has_names_left = attempts.count() < ObjectName::ALTERNATIVES;
            // Each attempt that hangs in a folder keeps a thread, and its names don't hang one by one.
            let may_add = has_names_left && self.unpooled.is_some();
            tokio::select! {
                biased;
                outcome = attempts.next() => if outcome.is_ok() || !may_add && attempts.are_all_over() { return outcome },
                () = async { self.until_worth_another_name(bytes, Instant::now()).await }, if may_add => {}
            }
            if may_add {
                attempts.push(put(attempts.count()));
            }
        }
    }

    /// Returns once a request of so many `bytes`, which began at `since`, has had time for a hedge too. A store that asks to
    /// slow down is no reason to wait, as it may do so for these very names.
    pub(super) async fn until_worth_another_name(&self, bytes: u64, since: Instant) {
        let timeout = || self.traffic[Direction::Upload as usize].timeout(self.priority, bytes) + OVERDUE;
        Box::pin(self.until_lost(bytes, since, timeout)).await;
    }
}
