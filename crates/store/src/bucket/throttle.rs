//! What a node does when the store asks it to slow down, with a 503 or a 429.
//!
//! The client repeats such a request by itself, so this sits beneath it, where each attempt is seen. It keeps a *gap* between
//! the starts of requests, which each refusal doubles and each other answer shortens by a sixteenth. That settles where about one
//! request in twelve is refused. S3 limits reads and writes apart, and so does this. While there is a gap, nothing is hedged.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::failure::Failure;

/// The range of the gap, unless there is none.
const MIN_GAP: Duration = Duration::from_millis(1);
const MAX_GAP: Duration = Duration::from_millis(25);
/// The longest that a request is held back. Any longer, and the wait would pass for an outage.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// The time after the last refusal at which the gap ends, however few requests there have been.
const LASTS: Duration = Duration::from_secs(1);

/// For how long a path counts as deferred. The pauses between the attempts at one upload are shorter.
const DEFERRED_FOR: Duration = Duration::from_secs(3);

/// The pace of the requests that go one way.
#[derive(Debug, Default)]
pub(super) struct Throttle(Mutex<Option<Pace>>, Mutex<Deferred>);

/// The paths whose requests the store has lately throttled or failed inside, and when it last did.
type Deferred = BTreeMap<String, Instant>;

#[derive(Debug)]
struct Pace {
    gap: Duration,
    last_start: Instant,
    refused_at: Instant,
    refused_path: String,
}

impl Throttle {
    /// Whether requests are being held back.
    pub fn is_on(&self) -> bool {
        self.0.lock().as_ref().is_some_and(Pace::is_on)
    }

    /// Whether the store has lately put off a request whose path ends with this one.
    pub fn has_deferred(&self, path: &str) -> bool {
        self.1.lock().iter().any(|(deferred, at)| deferred.ends_with(path) && at.elapsed() < DEFERRED_FOR)
    }

    fn note_deferral(&self, path: String) {
        let mut deferred = self.1.lock();
        deferred.retain(|_, at| at.elapsed() < DEFERRED_FOR);
        deferred.insert(path, Instant::now());
    }

    /// Waits until a request may start. No turn is reserved, so one that is dropped or not polled holds up no other.
    async fn admit(&self) {
        let deadline = Instant::now() + MAX_WAIT;
        while let Some(next) = self.try_start(deadline) {
            sleep_until(next).await;
        }
    }

    /// Notes the start of a request, or else says when to try again.
    fn try_start(&self, deadline: Instant) -> Option<Instant> {
        let (mut pace, now) = (self.0.lock(), Instant::now());
        let pace = pace.as_mut().filter(|pace| pace.is_on())?;
        let next = deadline.min(pace.last_start + pace.gap);
        if next <= now {
            pace.last_start = now;
        }
        (next > now).then_some(next)
    }

    /// Learns from the answer to a request for `path`. Refusals of one object alone say nothing about the rate.
    pub fn note(&self, path: &str, is_refused: bool) {
        let (mut pace, now) = (self.0.lock(), Instant::now());
        pace.take_if(|pace| pace.refused_at.elapsed() >= LASTS);
        match &mut *pace {
            Some(pace) if !is_refused => pace.gap -= pace.gap / 16,
            Some(pace) if pace.refused_path != path => {
                pace.gap = (pace.gap * 2).clamp(MIN_GAP, MAX_GAP);
                (pace.refused_at, pace.refused_path) = (now, path.into());
            }
            None if is_refused => {
                *pace = Some(Pace { gap: Duration::ZERO, last_start: now, refused_at: now, refused_path: path.into() });
            }
            _ => {}
        }
    }
}

impl Pace {
    fn is_on(&self) -> bool {
        self.gap >= MIN_GAP && self.refused_at.elapsed() < LASTS
    }
}

/// Makes HTTP clients that share two throttles: that of writes, and that of reads.
#[derive(Clone, Debug, Default)]
pub(super) struct Throttles(pub Arc<[Throttle; 2]>);

impl HttpConnector for Throttles {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Throttled {
            client: ReqwestConnector::default().connect(options)?,
            throttles: self.clone(),
        }))
    }
}

#[derive(Debug)]
struct Throttled {
    client: HttpClient,
    throttles: Throttles,
}

#[async_trait]
impl HttpService for Throttled {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let throttle = &self.throttles.0[usize::from(request.method().is_safe())];
        let path = request.uri().path().to_owned();
        throttle.admit().await;
        let response = self.client.execute(request).await?;
        let failure = Failure::of_answer(response.status().as_u16(), None);
        throttle.note(&path, failure == Failure::Throttled);
        if matches!(failure, Failure::Throttled | Failure::Internal) {
            throttle.note_deferral(path);
        }
        Ok(response)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Left alone, the 64 clients would make 1,067 requests a second.
    #[tokio::test(start_paused = true)]
    async fn the_rate_falls_to_what_the_store_takes_and_comes_back() {
        let (throttle, began, counts) = (Throttle::default(), Instant::now(), Mutex::new([0; 200]));
        let client = |_| async {
            while began.elapsed() < Duration::from_secs(19) {
                throttle.admit().await;
                let tenth = began.elapsed().as_millis() as usize / 100;
                counts.lock()[tenth] += 1;
                let count = counts.lock()[tenth];
                sleep(Duration::from_millis(60)).await;
                throttle.note(&format!("{tenth}-{count}"), tenth < 100 && count > 20);
            }
        };
        join_all((0..64).map(client)).await;
        let [limited, free] = [50, 120].map(|from| counts.lock()[from..from + 50].iter().sum::<u32>() / 5);
        println!("{limited} requests a second while 200 are allowed, and then {free}");
        assert!((120..250).contains(&limited) && free > 1000, "{limited}, {free}");
    }

    #[tokio::test(start_paused = true)]
    async fn one_refused_object_slows_no_others() {
        let throttle = Throttle::default();
        (0..100).for_each(|_| throttle.note("one", true));
        assert!(!throttle.is_on());
        throttle.note("another", true);
        assert!(throttle.is_on());
    }
}
