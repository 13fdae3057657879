//! Tells an object whose reads hang from a store that is out, slow, or at the end of a narrow link.
//!
//! All are silence to the read that meets them. So while a read is overdue, equal work decides: the first byte that it lacks is asked for,
//! again and again on new connections, and each time a few bytes of another file are read, on a new connection too.
//!
//! > An object *hangs* only if none of those bytes has come, while the other file was read in each of many rounds.
//!
//! A narrow or lossy link lets a byte through, a slow store makes the rounds long, and an outage or a pause of the process makes none.
//!
//! A store may also stop each answer for an object after so many bytes, wherever it begins. So if a read has stopped halfway though
//! that byte comes, the rounds are repeated with a little more than it has received, and with as much of another file.
//!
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
use tokio::time::{Instant, sleep, sleep_until};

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

/// How much more than a stalled read has received is asked for, and the most that is.
const BEYOND_BYTES: u64 = 4 << 10;
const MAX_PROBE_BYTES: u64 = 4 << 20;

/// How far the furthest attempt at a read has come: what it lacks, once the store has begun to answer; and since when.
#[derive(Default)]
pub(super) struct Received(Mutex<Option<(Range<u64>, Instant)>>);

impl Received {
    pub(super) fn all_but(&self, rest: Range<u64>) {
        let mut furthest = self.0.lock();
        if furthest.as_ref().is_none_or(|(lacking, _)| lacking.start < rest.start) {
            *furthest = Some((rest, Instant::now()));
        }
    }

    fn lacking(&self) -> Option<Range<u64>> {
        self.0.lock().as_ref().map(|(lacking, _)| lacking.clone())
    }

    /// Waits until nothing new has come for this `long`.
    async fn stalled_for(&self, long: Duration) {
        let mut since = Instant::now();
        while since.elapsed() < long {
            sleep_until(since + long).await;
            since = self.0.lock().as_ref().map_or(since, |(_, at)| since.max(*at));
        }
    }
}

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
        Self { hanging: None, tries_files_first: true, ..self }
    }

    /// The same, for readers whose verdicts are to fail no others, as they themselves only go on to wait elsewhere.
    pub(crate) fn judging_hangs_apart(self) -> Self {
        Self { hanging: Some(Default::default()), ..self.waiting_out_hangs() }
    }

    /// [Downloads](Self::download) from a file, or else fails with an error that [`is_hang`].
    pub(super) async fn download_unless_it_hangs(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
        bytes: u64,
    ) -> object_store::Result<Bytes> {
        // Nobody waits for a paced download, so it may as well wait out a hang.
        if let Some((pacer, range)) = self.pacer.as_ref().zip(range.clone()) {
            let get = |part: Range<u64>| Box::pin(self.download(path, Some(part.clone()), part.end - part.start));
            return pacer.download(range, get).await;
        }
        let offset = range.as_ref().map_or(0, |range| range.start);
        let received = Received::default();
        let download = self.download_noting(path, range, bytes, &received);
        let Some(hanging) = &self.hanging else { return download.await };
        let hang = async {
            loop {
                received.stalled_for(2 * ROUND).await;
                if Box::pin(self.is_stuck(path, offset, &received)).await {
                    break;
                }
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

    /// Whether a read from `offset` on can get no further than what it has `received`.
    async fn is_stuck(&self, path: &Path, offset: u64, received: &Received) -> bool {
        let Some(lacking) = received.lacking() else { return self.hangs(path, offset..offset + 1).await };
        let further = offset..lacking.end.min(lacking.start + BEYOND_BYTES);
        let has_stayed = || received.lacking().as_ref() == Some(&lacking);
        let hangs = self.hangs(path, lacking.start..lacking.start + 1).await
            || has_stayed() && further.end - offset <= MAX_PROBE_BYTES && self.hangs(path, further).await;
        hangs && has_stayed()
    }

    /// Whether this `range` of a file stays away for all [`ROUNDS`].
    async fn hangs(&self, path: &Path, range: Range<u64>) -> bool {
        let len = range.end - range.start;
        let Some(other_path) = &self.other_file(len).await else { return false };
        // A folder has no connections to lose.
        let attempts = if self.unpooled.is_some() { ROUNDS } else { 1 };
        let mut reads = FuturesUnordered::new();
        for round in 0..ROUNDS {
            reads.extend((round < attempts).then_some(async {
                match self.tries_files_first && self.folder.is_some() {
                    true => self.download(path, Some(range.clone()), len).await,
                    false => self.client_for(1).get_range(path, range.clone()).await,
                }
            }));
            let other = async {
                let began = Instant::now();
                sleep(ROUND / 2).await;
                let asked_at = Instant::now();
                // Connections in the pool may work while no new one does.
                let is_read =
                    self.reads_other_objects().await && self.client_for(1).get_range(other_path, 0..len).await.is_ok();
                sleep_until((began + ROUND).max(asked_at + asked_at.elapsed() * MARGIN)).await;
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

    /// A file beside the objects that has `len` bytes at least, unless none can be stored.
    async fn other_file(&self, len: u64) -> Option<Path> {
        let (len, mut name) = (len.next_power_of_two(), PROBE.to_owned());
        if len > 1 {
            name = format!("{PROBE}-{len}");
            if !self.has_file(OBJECTS, &name).await.ok()? {
                self.put_file(OBJECTS, &name, vec![0; len as usize].into()).await.ok()?;
            }
        }
        Some(Path::from_iter([OBJECTS, &name]))
    }
}

pub(super) fn is_hang(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::Generic { store: HANG, .. })
}
