//! Notes how the real requests to a service fare, so that a node can say what it is waiting for; and paces the
//! attempts of a probe, by which it then finds out more.
//!
//! It judges nothing: a request may be overdue because it is large, or because its thread gets no time.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A request is overdue once it has taken this long, and a failure is recent for as long.
pub(crate) const OVERDUE: Duration = Duration::from_secs(1);
/// After so many failures of large requests, while a probe passes, their size may be to blame.
const FAILURES_OF_A_SIZE: u32 = 2;
/// The most attempts in one probe.
const ATTEMPTS: u32 = 10;

/// The requests to one service, each described by a `T`.
#[derive(Debug, Default)]
pub(crate) struct Watch<T = ()>(Mutex<Requests<T>>);

#[derive(Debug, Default)]
struct Requests<T> {
    count: u64,
    /// In the order in which they began.
    running: BTreeMap<u64, (Instant, T)>,
    last_failure: Option<(Instant, Symptom)>,
    /// The bytes of the largest request that has failed since one as large succeeded.
    failing_bytes: u64,
    /// How many of about that size have failed since a probe passed, unless none has, or a later one has failed.
    failures_of_that_size: Option<u32>,
}

/// A sign that a service may be failing a node.
#[derive(Clone, Debug)]
pub struct Symptom {
    /// What has happened, for operators.
    pub why: String,
    /// The size of requests that keep failing, or else 0.
    pub bytes: u64,
}

/// A request's place among those that are running, for as long as it lives.
pub(crate) struct Running<'a, T>(&'a Watch<T>, u64);

impl<T> Drop for Running<'_, T> {
    fn drop(&mut self) {
        self.0.0.lock().running.remove(&self.1);
    }
}

impl<T: Clone> Watch<T> {
    pub(crate) fn begin(&self, request: T) -> Running<'_, T> {
        let mut requests = self.0.lock();
        let number = requests.count;
        requests.count += 1;
        requests.running.insert(number, (Instant::now(), request));
        Running(self, number)
    }

    /// Notes how a request of so many `bytes` has ended.
    pub(crate) fn ended(&self, bytes: u64, failure: Option<impl Display>) {
        let Requests { last_failure, failing_bytes, failures_of_that_size: count, .. } = &mut *self.0.lock();
        match failure {
            Some(why) => {
                *failing_bytes = bytes.max(*failing_bytes);
                let count = count.as_mut().filter(|_| bytes > *failing_bytes / 2).map_or(0, |count| {
                    *count += 1;
                    *count
                });
                let bytes = if count >= FAILURES_OF_A_SIZE { bytes } else { 0 };
                *last_failure = Some((Instant::now(), Symptom { why: why.to_string(), bytes }));
            }
            None if bytes >= *failing_bytes => (*failing_bytes, *count) = (0, None),
            None => {}
        }
    }

    /// Notes how a small probe has ended.
    pub(crate) fn probed(&self, has_passed: bool) {
        let count = &mut self.0.lock().failures_of_that_size;
        *count = has_passed.then(|| count.unwrap_or(0));
    }

    /// Whether a request has failed in the last `span`.
    pub(crate) fn has_failed_within(&self, span: Duration) -> bool {
        self.0.lock().last_failure.as_ref().is_some_and(|(at, _)| at.elapsed() < span)
    }

    /// How long the oldest request has taken so far, or else zero.
    pub(crate) fn longest(&self) -> Duration {
        self.0.lock().running.values().next().map_or(Duration::ZERO, |(began, _)| began.elapsed())
    }

    /// The oldest request, if it is overdue, and how long it has taken.
    pub(crate) fn overdue(&self) -> Option<(Duration, T)> {
        let (began, request) = self.0.lock().running.values().next()?.clone();
        (began.elapsed() >= OVERDUE).then(|| (began.elapsed(), request))
    }

    /// A recent failure, or else a request to the `service` that is overdue.
    pub(crate) fn symptom(&self, service: &str) -> Option<Symptom> {
        let failure = self.0.lock().last_failure.clone().filter(|(at, _)| at.elapsed() < OVERDUE);
        failure.map(|(_, symptom)| symptom).or_else(|| {
            let (took, _) = self.overdue()?;
            Some(Symptom { why: format!("a request to {service} has taken {} s", took.as_secs()), bytes: 0 })
        })
    }
}

/// Makes attempts, spread over `timeout`, until one succeeds. So a service that is merely flaky passes, as does
/// one to which some connections are dead. A new attempt waits for those before it only if they `are_large`.
///
/// It fails only after all its `timeout`, with the last error, if any attempt has ended.
pub(crate) async fn any_attempt<E, F: Future<Output = Result<(), E>>>(
    timeout: Duration,
    are_large: bool,
    attempt: impl Fn(u32) -> F,
) -> Result<(), Option<E>> {
    let (began, mut last_error) = (Instant::now(), None);
    let timed = |number| {
        let attempt = attempt(number);
        async move {
            tokio::time::sleep_until(began + timeout * number / ATTEMPTS).await;
            attempt.await
        }
    };
    let at_once = if are_large { 1 } else { ATTEMPTS as usize };
    let mut outcomes = futures::stream::iter(Vec::from_iter((0..ATTEMPTS).map(timed))).buffer_unordered(at_once);
    while let Ok(Some(outcome)) = tokio::time::timeout_at(began + timeout, outcomes.next()).await {
        match outcome {
            Ok(()) => return Ok(()),
            Err(error) => last_error = Some(error),
        }
    }
    tokio::time::sleep_until(began + timeout).await;
    Err(last_error)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_size_is_blamed_only_if_it_keeps_failing_while_a_probe_passes() {
        let watch = Watch::<()>::default();
        let blamed_after_failure_of = |bytes| {
            watch.ended(bytes, Some("refused"));
            watch.symptom("the store").unwrap().bytes
        };
        assert_eq!([1000; 5].map(blamed_after_failure_of), [0; 5], "it may be an outage");
        watch.probed(true);
        assert_eq!([1000, 10, 1000].map(blamed_after_failure_of), [0, 0, 1000]);
        watch.ended(1000, None::<&str>);
        assert_eq!([1000; 5].map(blamed_after_failure_of), [0; 5]);
        tokio::time::sleep(OVERDUE).await;
        assert!(watch.symptom("the store").is_none());
    }
}
