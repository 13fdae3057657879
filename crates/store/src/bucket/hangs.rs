//! Tells an object whose reads hang from a store that is out, slow, or at the end of a narrow link.
//!
//! All are silence to the read that meets them. So while a read is overdue, equal work decides: one byte of its object is asked for,
//! again and again on new connections, and each time a few bytes of another file are read, on a new connection too.
//!
//! > An object *hangs* only if none of those bytes has come, while the other file was read in each of many rounds.
//!
//! A narrow or lossy link lets a byte through, a slow store makes the rounds long, and an outage or a pause of the process makes none.
//! Whoever reads the object soon afterwards is told so at once, as in a folder each attempt that hangs keeps a thread for good.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Bucket, OBJECTS, PROBE};

/// The rounds that show a hang, and the least time that each lasts. With two more ahead of them, they make up 5 s.
const ROUNDS: u32 = 8;
const ROUND: Duration = Duration::from_millis(500);
/// How many times as long as the other file has taken a round lasts at least.
const MARGIN: u32 = 3;
/// An object is tried again after one part in this many of the time for which it has hung, within these bounds.
const BACKOFF: u32 = 4;
const MIN_PAUSE: Duration = Duration::from_secs(5);
const MAX_PAUSE: Duration = Duration::from_secs(600);
/// What the error of a read that hangs has for its store.
const HANG: &str = "hang";

/// The files that hang: since when, and when each is next tried.
#[derive(Debug, Default)]
pub(super) struct Hanging(Mutex<BTreeMap<Path, (Instant, Instant)>>);

impl Hanging {
    fn is_worth_trying(&self, path: &Path) -> bool {
        self.0.lock().get(path).is_none_or(|(_, next_try)| Instant::now() >= *next_try)
    }

    fn insert(&self, path: &Path) {
        let (mut files, now) = (self.0.lock(), Instant::now());
        files.retain(|_, (_, next_try)| now < *next_try + MAX_PAUSE);
        let since = files.get(path).map_or(now, |(since, _)| *since);
        files.insert(path.clone(), (since, now + ((now - since) / BACKOFF).clamp(MIN_PAUSE, MAX_PAUSE)));
    }
}

impl Bucket {
    /// The same, for readers that hold nobody up. To them an object whose reads hang is an outage.
    pub(crate) fn waiting_out_hangs(self) -> Self {
        Self { hanging: None, ..self }
    }

    /// [Downloads](Self::download) from a file, or else fails with an error that [`is_hang`].
    pub(super) async fn download_unless_it_hangs(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
        bytes: u64,
    ) -> object_store::Result<Bytes> {
        let offset = range.as_ref().map_or(0, |range| range.start);
        let download = self.download(path, range, bytes);
        let Some(hanging) = &self.hanging else { return download.await };
        let hang = async {
            sleep(2 * ROUND).await;
            while !Box::pin(self.hangs(path, offset)).await {
                sleep(2 * ROUND).await;
            }
        };
        if hanging.is_worth_trying(path) {
            tokio::select! {
                biased;
                answer = download => {
                    hanging.0.lock().remove(path);
                    return answer;
                }
                () = hang => hanging.insert(path),
            }
        }
        Err(object_store::Error::Generic { store: HANG, source: "its reads hang".into() })
    }

    /// Whether the byte at `offset` of a file stays away for all [`ROUNDS`].
    async fn hangs(&self, path: &Path, offset: u64) -> bool {
        // A folder has no connections to lose.
        let attempts = if self.unpooled.is_some() { ROUNDS } else { 1 };
        let mut reads = FuturesUnordered::new();
        for round in 0..ROUNDS {
            reads.extend((round < attempts).then(|| self.client_for(1).get_range(path, offset..offset + 1)));
            let other = async {
                let began = Instant::now();
                sleep(ROUND / 2).await;
                let asked_at = Instant::now();
                // Connections in the pool may work while no new one does.
                let is_read = self.reads_other_objects().await
                    && self.client_for(1).get_range(&Path::from_iter([OBJECTS, PROBE]), 0..1).await.is_ok();
                tokio::time::sleep_until((began + ROUND).max(asked_at + asked_at.elapsed() * MARGIN)).await;
                is_read
            };
            tokio::select! {
                biased;
                _ = reads.next() => return false,
                is_read = other => if !is_read { return false },
            }
        }
        true
    }
}

pub(super) fn is_hang(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::Generic { store: HANG, .. })
}
