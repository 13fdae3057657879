//! Hedged requests: how the bucket gets past stragglers and dead connections, without choking a narrow link.
//!
//! A connection that has died silently looks just like a slow one, above all during an upload, whose progress is hidden by
//! buffers. So a request that has been silent for longer than usual is not cancelled. A *hedge* makes it a second time, on a new
//! connection, and the first answer counts. Objects being immutable, that is always safe.
//!
//! > The first attempt is given up only once the store answers nothing, or the slowest usable link would have carried it.
//!
//! So a wrong guess wastes bandwidth, and loses no progress. The waste is bounded too. Few bytes are hedged at a time, and only
//! while the store answers probes and the link isn't full; and each hedge that was in vain makes all requests wait longer, as TCP's timeout backs off.
//!
//! A commit waits for the slowest upload of all workers. So the uploads of merges and backfills have a [`Priority`] of their own, and
//! their bytes, their hedges and their back-off delay no hedge of a commit's.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::{Bucket, PLACEHOLDER, RequestTimes, unavailable};
use crate::budget::ByteBudget;
use crate::watch::OVERDUE;

/// A request of up to this many bytes is *small*: it takes a round trip, however narrow the link.
pub(super) const SMALL_BYTES: u64 = 16 << 10;
/// The most bytes that hedges have in flight in one direction at one priority, unless there is only one.
const MAX_HEDGED_BYTES: u64 = 1 << 20;
/// The shortest silence after which a request is hedged.
const MIN_TIMEOUT: Duration = Duration::from_millis(300);
/// The shortest silence after which a hedge is replaced by another.
const MIN_HEDGE_TIMEOUT: Duration = Duration::from_secs(2);
/// The silence after which a small request fails.
pub(super) const TIMEOUT: Duration = Duration::from_secs(20);
/// How often a large request that is silent checks that the store still answers.
const PROBE_EVERY: Duration = Duration::from_secs(5);
/// The size of the upload that shows whether the link is full.
const SAMPLE_BYTES: usize = 256 << 10;
/// The range of rates that a link is taken to have, in bytes per second.
const MIN_RATE: f64 = 32e3;
const MAX_RATE: f64 = 50e6;
/// The factor by which the expected rate stays below a measured one, and by which it backs off.
const BACKOFF: u32 = 4;

/// Which way a request's bytes go.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Direction {
    Upload,
    Download,
}

/// Whether anybody waits for a request.
#[derive(Clone, Copy, Debug)]
pub(super) enum Priority {
    Foreground,
    Background,
}

/// What is known of the link to the store, in one direction.
#[derive(Debug, Default)]
pub(super) struct Traffic {
    /// What a small request has taken of late.
    latency: Mutex<Duration>,
    /// For each [`Priority`].
    classes: [Class; 2],
}

/// The requests of one priority.
#[derive(Debug)]
struct Class {
    /// The rate that is expected of them and those of any higher priority together, in bytes per second.
    rate: Mutex<f64>,
    bytes_in_flight: AtomicU64,
    hedges: ByteBudget,
}

impl Default for Class {
    fn default() -> Self {
        Self {
            rate: Mutex::new(MAX_RATE),
            bytes_in_flight: AtomicU64::new(0),
            hedges: ByteBudget::new(MAX_HEDGED_BYTES),
        }
    }
}

impl Traffic {
    /// How long a request of `bytes` may be silent before it is hedged.
    fn timeout(&self, priority: Priority, bytes: u64) -> Duration {
        let latency = (*self.latency.lock() * 3).max(MIN_TIMEOUT);
        latency + self.time_to_carry(priority, bytes, *self.classes[priority as usize].rate.lock())
    }

    /// How long a request of `bytes` takes at `rate`, if it shares the link with all others down to this `priority`.
    fn time_to_carry(&self, priority: Priority, bytes: u64, rate: f64) -> Duration {
        let in_flight = self.classes[..=priority as usize].iter().map(|it| it.bytes_in_flight.load(Ordering::Relaxed));
        let shared: u64 = if bytes > SMALL_BYTES { in_flight.sum() } else { 0 };
        Duration::from_secs_f64(shared as f64 / rate)
    }

    /// Learns from an attempt that has carried `bytes`. A large one shows that the link is at least that fast.
    fn measure(&self, bytes: u64, took: Duration) {
        if bytes > SMALL_BYTES {
            for mut rate in self.classes.iter().map(|class| class.rate.lock()) {
                *rate = (bytes as f64 / (took * BACKOFF).as_secs_f64()).clamp(*rate, MAX_RATE);
            }
        } else {
            let mut latency = self.latency.lock();
            *latency = (*latency * 7 + took) / 8;
        }
    }
}

impl Class {
    /// Learns from a hedge of `bytes` that was in vain.
    fn back_off(&self, bytes: u64) {
        if bytes > SMALL_BYTES {
            let mut rate = self.rate.lock();
            *rate = (*rate / f64::from(BACKOFF)).max(MIN_RATE);
        }
    }
}

/// One of the times that a request is made.
#[derive(Clone)]
pub(super) struct Attempt {
    /// The client to make it with.
    pub objects: Arc<dyn ObjectStore>,
    /// Whether that is the one for hedges, which reuses no connection.
    pub is_hedge: bool,
    /// When it began, or last made progress.
    progress: watch::Sender<Instant>,
}

impl Attempt {
    fn new(objects: &Arc<dyn ObjectStore>, is_hedge: bool) -> Self {
        Self { objects: objects.clone(), is_hedge, progress: watch::Sender::new(Instant::now()) }
    }

    /// Notes that a part of the answer has arrived.
    pub fn progressed(&self) {
        self.progress.send_replace(Instant::now());
    }
}

impl Bucket {
    /// Makes a request that carries about so many `bytes`, as often as it takes to get an answer. An error is an answer too.
    pub(super) async fn hedged<T, F>(
        &self,
        direction: Direction,
        bytes: u64,
        request: impl Fn(Attempt) -> F,
    ) -> object_store::Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let traffic = &self.traffic[direction as usize];
        let class = &traffic.classes[self.priority as usize];
        let _in_flight = InFlight::count(&class.bytes_in_flight, bytes);
        let make = |attempt: &Attempt| {
            let (began, answer) = (Instant::now(), request(attempt.clone()));
            async move {
                if let Some(requests) = &self.slowed {
                    let is_straggler = requests.fetch_add(1, Ordering::Relaxed) % 100 == 99;
                    sleep(Duration::from_millis(if is_straggler { 2000 } else { 100 })).await;
                }
                answer.await.inspect(|_| traffic.measure(bytes, began.elapsed()))
            }
        };
        let (first, hedge) =
            (Attempt::new(&self.objects, false), Attempt::new(self.unpooled.as_ref().unwrap_or(&self.objects), true));
        let (hedge_began, is_large) = (watch::Sender::new(Instant::now()), bytes > SMALL_BYTES);
        let hedges = async {
            loop {
                silence(&[&first.progress], || traffic.timeout(self.priority, bytes)).await;
                // The first attempt may be anything but silent: the client repeats it while the store asks to slow down.
                while self.throttles.0[direction as usize].is_on() {
                    sleep(MIN_TIMEOUT).await;
                }
                // A folder has no connections to lose, and each attempt that hangs in it keeps a thread.
                if self.unpooled.is_none() {
                    return make(&hedge).await;
                }
                let mut first_progress = first.progress.subscribe();
                let hedging = async {
                    let _reserved = if is_large { Some(class.hedges.reserve(bytes).await) } else { None };
                    while is_large && !self.is_worth_hedging(direction, bytes, &*hedge.objects).await {}
                    hedge_began.send_replace(Instant::now());
                    let timeout = || (traffic.timeout(self.priority, bytes) * BACKOFF).max(MIN_HEDGE_TIMEOUT);
                    let (signs, in_vain) = ([&hedge_began, &hedge.progress], InVain(class, bytes));
                    tokio::select! {
                        biased;
                        answer = make(&hedge) => {
                            std::mem::forget(in_vain);
                            Some(answer)
                        }
                        () = silence(&signs, timeout) => None,
                    }
                };
                tokio::select! {
                    biased;
                    _ = first_progress.changed() => {}
                    answer = hedging => if let Some(answer) = answer { return answer },
                }
            }
        };
        let signs = [&first.progress, &hedge.progress];
        let is_awaited = matches!(self.priority, Priority::Foreground);
        let urgent = (is_awaited && direction == Direction::Upload).then(|| self.urgent_uploads.begin(()));
        let (began, is_urgent) = (Instant::now(), urgent.is_some());
        let _watched = (self.watch.begin(()), is_awaited.then(|| self.timing.begin()), urgent);
        let answer = tokio::select! {
            biased;
            answer = make(&first) => answer,
            answer = hedges => answer,
            () = self.time_out(direction, bytes, &signs), if self.unpooled.is_some() => Err(no_answer()),
        };
        if is_urgent && is_large && answer.is_ok() && began.elapsed() >= OVERDUE {
            *self.slow_upload_ended_at.lock() = Some(Instant::now());
        }
        let failure = answer.as_ref().err().filter(|error| !matches!(error, object_store::Error::NotFound { .. }));
        self.watch.ended(bytes, failure.map(|error| unavailable(error).message));
        answer
    }

    /// The times of its real requests, but for those of background work.
    pub fn request_times(&self) -> RequestTimes {
        self.timing.read()
    }

    /// The age of an upload that keeps a commit waiting, and the bytes of all uploads in flight, if its path may be to blame. It isn't
    /// for a folder, nor while the store refuses requests. But probes also fail by waiting behind the uploads, so they say nothing of a
    /// path that has lately carried a slow one to its end.
    pub fn overdue_upload(&self) -> Option<(Duration, u64)> {
        let (age, ()) = self.urgent_uploads.overdue()?;
        let is_carrying = self.slow_upload_ended_at.lock().is_some_and(|at| at.elapsed() < age + OVERDUE);
        let has_failed = if is_carrying { self.watch.has_failed_within(age) } else { self.has_failed_within(age) };
        let is_refused = has_failed || self.throttles.0[Direction::Upload as usize].is_on();
        let classes = self.traffic[Direction::Upload as usize].classes.iter();
        let bytes = classes.map(|class| class.bytes_in_flight.load(Ordering::Relaxed)).sum();
        (self.folder.is_none() && !is_refused).then_some((age, bytes))
    }

    /// Returns once a request of `bytes`, whose attempts have these `signs` of progress, is to fail.
    async fn time_out(&self, direction: Direction, bytes: u64, signs: &[&watch::Sender<Instant>]) {
        let outage = async {
            loop {
                sleep(PROBE_EVERY).await;
                silence(signs, || PROBE_EVERY).await;
                if !self.is_answering(direction).await && last_of(signs).elapsed() > TIMEOUT {
                    return;
                }
            }
        };
        let traffic = &self.traffic[direction as usize];
        tokio::select! {
            biased;
            () = outage, if bytes > SMALL_BYTES => {}
            () = silence(signs, || TIMEOUT + traffic.time_to_carry(Priority::Background, bytes, MIN_RATE)) => {}
        }
    }

    /// Whether the store answers, and the link has room for `bytes` once more. It takes its time to say no.
    async fn is_worth_hedging(&self, direction: Direction, bytes: u64, unpooled: &dyn ObjectStore) -> bool {
        let is_answering = self.is_answering(direction).await;
        // A download shows its own progress.
        if !is_answering || direction == Direction::Download || bytes <= SAMPLE_BYTES as u64 {
            return is_answering;
        }
        let (began, timeout) = (Instant::now(), self.traffic[direction as usize].timeout(self.priority, 0));
        let is_stored = unhedged(unpooled.put(&self.probe_path, vec![0; SAMPLE_BYTES].into())).await.is_ok();
        let is_prompt = is_stored && began.elapsed() < timeout;
        if !is_prompt {
            sleep(if is_stored { began.elapsed() * BACKOFF } else { timeout }).await;
        }
        is_prompt
    }

    /// Whether a small request gets any answer in time.
    pub(super) fn is_answering(&self, direction: Direction) -> BoxFuture<'_, bool> {
        let probe = move |attempt: Attempt| async move {
            match direction {
                Direction::Upload => drop(attempt.objects.put(&self.probe_path, PLACEHOLDER.as_slice().into()).await),
                Direction::Download => drop(attempt.objects.head(&self.probe_path).await),
            }
            Ok(())
        };
        async move { self.hedged(direction, 0, probe).await.is_ok() }.boxed()
    }
}

/// Makes a small request that is not worth a hedge.
pub(super) async fn unhedged<T>(request: impl Future<Output = object_store::Result<T>>) -> object_store::Result<T> {
    tokio::select! {
        biased;
        answer = request => answer,
        // No timer is made for a store that answers at once, so one in memory needs no runtime.
        () = async { sleep(TIMEOUT).await } => Err(no_answer()),
    }
}

pub(super) fn no_answer() -> object_store::Error {
    object_store::Error::Generic { store: "timeout", source: "it doesn't answer".into() }
}

fn last_of(signs: &[&watch::Sender<Instant>]) -> Instant {
    signs.iter().map(|sign| *sign.borrow()).max().expect("a sign")
}

/// Returns once the last of the `signs` is older than `timeout`, which may change meanwhile.
async fn silence(signs: &[&watch::Sender<Instant>], timeout: impl Fn() -> Duration) {
    while let Some(left) = timeout().checked_sub(last_of(signs).elapsed()).filter(|left| !left.is_zero()) {
        sleep(left.min(MIN_TIMEOUT)).await;
    }
}

/// A hedge of so many bytes, which was in vain if this is dropped.
struct InVain<'a>(&'a Class, u64);

impl Drop for InVain<'_> {
    fn drop(&mut self) {
        self.0.back_off(self.1);
    }
}

/// Some bytes in a count, for as long as it lives.
struct InFlight<'a>(&'a AtomicU64, u64);

impl<'a> InFlight<'a> {
    fn count(all: &'a AtomicU64, bytes: u64) -> Self {
        all.fetch_add(bytes, Ordering::Relaxed);
        Self(all, bytes)
    }
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::{Generation, ObjectName};

    use super::*;

    const LARGE_BYTES: u64 = 16 << 20;

    fn bucket() -> Bucket {
        let objects = Arc::new(object_store::memory::InMemory::new());
        Bucket::over_network(objects.clone(), objects)
    }

    /// The seconds until a request ends whose nth attempt takes `seconds(n)`, whether it succeeds, and how many attempts it makes.
    async fn outcome(bucket: &Bucket, bytes: u64, seconds: impl Fn(u64) -> u64) -> (u64, bool, u64) {
        let (began, attempts) = (Instant::now(), AtomicU64::new(0));
        let request = |_| sleep(Duration::from_secs(seconds(attempts.fetch_add(1, Ordering::Relaxed)))).map(Ok);
        let is_ok = bucket.hedged(Direction::Upload, bytes, request).await.is_ok();
        (began.elapsed().as_secs(), is_ok, attempts.into_inner())
    }

    #[tokio::test(start_paused = true)]
    async fn a_straggling_request_is_overtaken_by_a_second() {
        let bucket = bucket().slowed();
        let mut slowest = Duration::ZERO;
        for sequence in 0..300 {
            let began = Instant::now();
            bucket.put(ObjectName::new(Generation(1), 0, sequence), "".into()).await.unwrap();
            slowest = slowest.max(began.elapsed());
        }
        assert!((400..500).contains(&slowest.as_millis()), "{slowest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_request_is_never_cut_short_and_the_next_is_not_hedged() {
        let bucket = bucket();
        let (took, is_ok, attempts) = outcome(&bucket, LARGE_BYTES, |_| 200).await;
        assert!((took, is_ok) == (200, true) && attempts <= 6, "{took} s, {attempts} attempts");
        assert_eq!(outcome(&bucket, LARGE_BYTES, |_| 200).await, (200, true, 1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_failed_probe_hides_an_overdue_upload_only_if_the_path_carries_none() {
        for first_takes in [2, 9] {
            let bucket = bucket();
            let is_reported = async {
                sleep(Duration::from_secs(3)).await;
                bucket.noted(unavailable("it doesn't answer"));
                bucket.overdue_upload().is_some()
            };
            let upload = |seconds| outcome(&bucket, LARGE_BYTES, move |_| seconds);
            assert_eq!(tokio::join!(upload(first_takes), upload(9), is_reported).2, first_takes == 2);
        }
    }

    /// The last case is what would happen with only one priority.
    #[tokio::test(start_paused = true)]
    async fn a_commits_upload_is_hedged_as_soon_beside_a_backfills_as_alone() {
        let mut millis = Vec::new();
        for (backfills, priority) in [(0, Priority::Foreground), (4, Priority::Foreground), (4, Priority::Background)] {
            let bucket = Bucket { priority, ..bucket() };
            let background = bucket.in_background();
            let backfills = futures::future::join_all((0..backfills).map(|_| outcome(&background, LARGE_BYTES, |_| 5)));
            let commit = async {
                let began = Instant::now();
                outcome(&bucket, 1 << 20, |attempt| if attempt == 0 { 5 } else { 0 }).await;
                began.elapsed().as_millis()
            };
            millis.push(tokio::join!(backfills, commit).1);
        }
        println!("{millis:?} ms");
        assert!(millis[0] < 350 && millis[1] == millis[0] && millis[2] > 1500, "{millis:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn dead_connections_cost_seconds_and_only_endless_silence_is_an_error() {
        assert_eq!(outcome(&bucket(), 0, |attempt| if attempt < 3 { 9999 } else { 0 }).await, (4, true, 4));
        assert_eq!(outcome(&bucket(), LARGE_BYTES, |attempt| if attempt < 2 { 9999 } else { 0 }).await, (3, true, 3));
        assert!(matches!(outcome(&bucket(), 0, |_| 9999).await, (20, false, _)));
        assert!(matches!(outcome(&bucket(), LARGE_BYTES, |_| 9999).await, (544, false, _)));
    }
}
