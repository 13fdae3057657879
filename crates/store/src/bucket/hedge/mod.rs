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
//! What a node has learnt of a slow store must not outlast that store. So every two seconds one silent request is hedged, however long
//! requests have been taking, and a hedge that wins gives the latency anew. For large uploads, [samples](super::samples) do the same.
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

use super::attempts::Attempts;
use super::{Bucket, PLACEHOLDER, RequestTimes, unavailable};
use crate::budget::ByteBudget;
use crate::watch::OVERDUE;

/// A request of up to this many bytes is *small*: it takes a round trip, however narrow the link.
pub(super) const SMALL_BYTES: u64 = 16 << 10;
/// The most bytes that hedges have in flight in one direction at one priority, unless there is only one.
const MAX_HEDGED_BYTES: u64 = 1 << 20;
/// The shortest silence after which a request is hedged.
const MIN_TIMEOUT: Duration = Duration::from_millis(300);
/// The longest that a node waits in silence without making any new request, and the shortest time from one hedge to the next.
pub(super) const MAX_SILENCE: Duration = Duration::from_secs(2);
/// The silence after which a small request fails.
pub(super) const TIMEOUT: Duration = Duration::from_secs(20);
/// How often a large request that is silent checks that the store still answers.
const PROBE_EVERY: Duration = Duration::from_secs(5);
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
    /// When a small request was last hedged.
    hedged_at: Mutex<Option<Instant>>,
    /// How many parts of large answers have arrived.
    arrivals: Arc<AtomicU64>,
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
    pub(super) fn timeout(&self, priority: Priority, bytes: u64) -> Duration {
        let latency = (*self.latency.lock() * 3).max(MIN_TIMEOUT);
        latency + self.time_to_carry(priority, bytes, *self.classes[priority as usize].rate.lock())
    }

    /// The same for a hedge, before another is made.
    fn hedge_timeout(&self, priority: Priority, bytes: u64) -> Duration {
        (self.timeout(priority, bytes) * BACKOFF).max(MAX_SILENCE)
    }

    /// How long a request of `bytes` takes at `rate`, if it shares the link with all others down to this `priority`.
    fn time_to_carry(&self, priority: Priority, bytes: u64, rate: f64) -> Duration {
        let in_flight = self.classes[..=priority as usize].iter().map(|it| it.bytes_in_flight.load(Ordering::Relaxed));
        let shared: u64 = if bytes > SMALL_BYTES { in_flight.sum() } else { 0 };
        Duration::from_secs_f64(shared as f64 / rate)
    }

    /// Learns from an attempt that has carried `bytes`. A large one shows that the link is at least that fast, and one on a new
    /// connection that the latency is no higher.
    pub(super) fn measure(&self, bytes: u64, took: Duration, is_new_connection: bool) {
        let mut latency = self.latency.lock();
        if bytes > SMALL_BYTES {
            for mut rate in self.classes.iter().map(|class| class.rate.lock()) {
                *rate = (bytes as f64 / (took * BACKOFF).as_secs_f64()).clamp(*rate, MAX_RATE);
            }
        } else {
            *latency = (*latency * 7 + took) / 8;
        }
        if is_new_connection {
            *latency = took.min(*latency);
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
    /// If it is large, [`Traffic::arrivals`].
    arrivals: Option<Arc<AtomicU64>>,
}

impl Attempt {
    /// Notes that a part of the answer has arrived.
    pub fn progressed(&self) {
        self.progress.send_replace(Instant::now());
        self.arrivals.iter().for_each(|arrivals| _ = arrivals.fetch_add(1, Ordering::Relaxed));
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
            let is_new_connection = attempt.is_hedge && self.unpooled.is_some();
            async move {
                if let Some(requests) = &self.slowed {
                    let is_straggler = requests.fetch_add(1, Ordering::Relaxed) % 100 == 99;
                    sleep(Duration::from_millis(if is_straggler { 2000 } else { 100 })).await;
                }
                answer.await.inspect(|_| traffic.measure(bytes, began.elapsed(), is_new_connection))
            }
        };
        let is_large = bytes > SMALL_BYTES;
        let [first, hedge] = [0, 1].map(|number| Attempt {
            objects: self.client_for(number).clone(),
            is_hedge: number > 0,
            progress: watch::Sender::new(Instant::now()),
            arrivals: is_large.then(|| traffic.arrivals.clone()),
        });
        let hedges = async {
            let make = || make(&hedge);
            match direction {
                // A folder has no connections to lose, and each attempt that hangs in it keeps a thread.
                _ if self.unpooled.is_none() => {
                    silence(&[&first.progress], || traffic.timeout(self.priority, bytes)).await;
                    make().await
                }
                _ if !is_large => self.hedge_small(direction, make).await,
                Direction::Upload => self.hedge_large_upload(bytes, make).await,
                Direction::Download => self.hedge_large_download(bytes, [&first, &hedge], make).await,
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
            answer = hedges => answer.inspect(|_| if is_urgent { self.timing.add_rescue() }),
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
    /// for a folder, nor while the store refuses requests or takes that upload's [twins](super::stuck). But probes also fail by waiting behind the uploads, so they say nothing of a
    /// path that has lately carried a slow one to its end.
    pub fn overdue_upload(&self) -> Option<(Duration, u64)> {
        let (age, ()) = self.urgent_uploads.overdue()?;
        let is_carrying = self.slow_upload_ended_at.lock().is_some_and(|at| at.elapsed() < age + OVERDUE);
        let has_failed = if is_carrying { self.watch.has_failed_within(age) } else { self.has_failed_within(age) };
        let is_refused = has_failed || self.throttles.0[Direction::Upload as usize].is_on();
        let classes = self.traffic[Direction::Upload as usize].classes.iter();
        let bytes = classes.map(|class| class.bytes_in_flight.load(Ordering::Relaxed)).sum();
        (self.folder.is_none() && !is_refused && !self.comparison().clears_the_path()).then_some((age, bytes))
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

    /// The first answer to any hedge of a small request. Earlier ones go on, as the store may be slow as well.
    async fn hedge_small<F: Future>(&self, direction: Direction, make: impl Fn() -> F) -> F::Output {
        let traffic = &self.traffic[direction as usize];
        let mut hedges = Attempts::keeping(TIMEOUT.div_duration_f64(MAX_SILENCE) as u32);
        loop {
            let (since, is_first) = (Instant::now(), hedges.count() == 0);
            let timeout = || {
                let usual =
                    if is_first { traffic.timeout(self.priority, 0) } else { traffic.hedge_timeout(self.priority, 0) };
                let last_of_any = traffic.hedged_at.lock().map_or(Duration::ZERO, |at| at - since.min(at));
                usual.min(last_of_any + MAX_SILENCE)
            };
            tokio::select! {
                biased;
                answer = hedges.next() => return answer,
                () = until_older(|| since, timeout).then(|()| self.until_unthrottled(direction)) => hedges.push(make()),
            }
            *traffic.hedged_at.lock() = Some(Instant::now());
        }
    }

    /// The first answer to any hedge of an upload of so many `bytes`.
    async fn hedge_large_upload<F: Future>(&self, bytes: u64, make: impl Fn() -> F) -> F::Output {
        let traffic = &self.traffic[Direction::Upload as usize];
        let (class, began) = (&traffic.classes[self.priority as usize], Instant::now());
        let timeout = || traffic.timeout(self.priority, bytes);
        until_older(|| began, || timeout().min(MAX_SILENCE)).await;
        self.until_unthrottled(Direction::Upload).await;
        let (mut reserved, mut hedges) = (class.hedges.reserve(bytes).await, Attempts::keeping(1));
        Box::pin(self.until_lost(bytes, began, timeout)).await;
        loop {
            let in_vain = InVain(class, bytes);
            hedges.push(make().inspect(move |_| std::mem::forget(in_vain)));
            let next_turn = async {
                Box::pin(self.until_lost(bytes, Instant::now(), || traffic.hedge_timeout(self.priority, bytes))).await;
                self.until_unthrottled(Direction::Upload).await;
                drop(reserved);
                class.hedges.reserve(bytes).await
            };
            tokio::select! {
                biased;
                answer = hedges.next() => return answer,
                next = next_turn => reserved = next,
            }
        }
    }

    /// The same for a download, which shows its own progress. A hedge is given up as soon as the `first` attempt makes any.
    async fn hedge_large_download<F: Future>(
        &self,
        bytes: u64,
        [first, hedge]: [&Attempt; 2],
        make: impl Fn() -> F,
    ) -> F::Output {
        let traffic = &self.traffic[Direction::Download as usize];
        let class = &traffic.classes[self.priority as usize];
        let time_to_carry = || traffic.time_to_carry(self.priority, bytes, *class.rate.lock());
        loop {
            silence(&[&first.progress], || traffic.timeout(self.priority, bytes).min(time_to_carry() + MAX_SILENCE))
                .await;
            self.until_unthrottled(Direction::Download).await;
            let mut first_progress = first.progress.subscribe();
            let hedging = async {
                let _reserved = class.hedges.reserve(bytes).await;
                while !self.is_answering(Direction::Download).await {}
                let (began, arrivals) = (watch::Sender::new(Instant::now()), traffic.arrivals.load(Ordering::Relaxed));
                let (signs, in_vain) = ([&began, &hedge.progress], InVain(class, bytes));
                let answer = tokio::select! {
                    biased;
                    answer = make() => Some(answer),
                    () = silence(&signs, || traffic.hedge_timeout(self.priority, bytes)) => None,
                };
                // A link on which nothing large arrives is broken, and not narrow.
                if answer.is_some() || traffic.arrivals.load(Ordering::Relaxed) == arrivals {
                    std::mem::forget(in_vain);
                }
                answer
            };
            tokio::select! {
                biased;
                _ = first_progress.changed() => {}
                answer = hedging => if let Some(answer) = answer { return answer },
            }
        }
    }

    /// Waits while the store asks to slow down. The client repeats such requests by itself, so they are anything but silent.
    async fn until_unthrottled(&self, direction: Direction) {
        while self.throttles.0[direction as usize].is_on() {
            sleep(MIN_TIMEOUT).await;
        }
    }

    /// Whether a small request gets any answer in time.
    pub(super) fn is_answering(&self, direction: Direction) -> BoxFuture<'_, bool> {
        let probe = move |attempt: Attempt| async move {
            match direction {
                Direction::Upload => drop(attempt.objects.put(&self.probe_path(), PLACEHOLDER.as_slice().into()).await),
                Direction::Download => drop(attempt.objects.head(&self.probe_path()).await),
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
    until_older(|| last_of(signs), timeout).await
}

/// Returns once a `moment` is older than `timeout`. Both may change meanwhile.
pub(super) async fn until_older(moment: impl Fn() -> Instant, timeout: impl Fn() -> Duration) {
    while let Some(left) = timeout().checked_sub(moment().elapsed()).filter(|left| !left.is_zero()) {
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
mod tests;
