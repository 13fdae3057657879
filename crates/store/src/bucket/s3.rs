//! What only a bucket in S3 needs: listings by pages, and deletions at a rate that it accepts.
//!
//! In a versioned bucket each deleted key leaves a *delete marker*, which every later listing has to pass: 2.6 million a month
//! in `commits/` alone. S3 then answers with empty pages, and MinIO takes its time over one. So:
//!
//! > A listing that a node waits for begins at a known key. A listing of a whole folder may take any time, and is never hedged.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, Result, RetryConfig};
use parking_lot::Mutex;
use seamline_core::ObjectName;
use tokio::time::{Instant, sleep};

use super::Bucket;
use super::failure::{Failure, is_bulk_delete_refused};
use super::hedge::{Attempt, Direction, Priority, no_answer, unhedged};

/// How many keys or delete markers a page covers.
const PAGE_KEYS: u32 = 1000;
/// The pause of a background listing after a page of delete markers.
const PAUSE_PER_EMPTY_PAGE: Duration = Duration::from_secs(1);
/// How long one page may take while the store answers other requests, and how often that is checked.
const PAGE_TIMEOUT: Duration = Duration::from_secs(300);
const PROBE_EVERY: Duration = Duration::from_secs(2);
/// The most objects that one request deletes. S3 would take 500 with their metadata replicas, but SeaweedFS deletes a request's
/// keys in turn, and has taken 0.1 s for an object. Many small requests stay far below the timeout, and delete 1,000 a second.
pub(super) const DELETE_BATCH: usize = 16;
pub(super) const DELETE_BATCHES_AT_ONCE: usize = 128;
/// The pause after a whole round of deletions has been turned away. S3's limits are for each second.
const DELETE_PAUSE: Duration = Duration::from_secs(1);
/// How long deletions are retried while none succeeds.
const DELETE_TIMEOUT: Duration = Duration::from_secs(5);

/// The clients for listings and deletions, and what they have learnt of the store.
#[derive(Debug)]
pub(super) struct S3 {
    prefix: Path,
    pooled: AmazonS3,
    /// Makes a new connection for each request.
    unpooled: AmazonS3,
    /// S3 Express can't begin a listing at a key. It has no delete markers either.
    is_express: bool,
    /// Neither of these retries by itself. The second deletes with one request for each key.
    deleters: [PrefixStore<AmazonS3>; 2],
    lacks_bulk_deletes: AtomicBool,
    /// How many requests a round of deletions has.
    delete_window: AtomicUsize,
    /// The objects that the last listing found without a metadata replica, in order.
    pub unreplicated: Mutex<Vec<ObjectName>>,
}

impl S3 {
    pub fn new(settings: AmazonS3Builder, prefix: &str, pooled: AmazonS3, unpooled: AmazonS3) -> Result<Self> {
        let is_express = settings.get_config_value(&AmazonS3ConfigKey::S3Express).is_some_and(|it| it == "true");
        let in_bulk = settings.with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        let singly = in_bulk.clone().with_disable_bulk_delete(true);
        Ok(Self {
            prefix: prefix.into(),
            pooled,
            unpooled,
            is_express,
            deleters: [in_bulk.build()?, singly.build()?].map(|client| PrefixStore::new(client, prefix)),
            lacks_bulk_deletes: AtomicBool::new(false),
            delete_window: AtomicUsize::new(DELETE_BATCHES_AT_ONCE),
            unreplicated: Mutex::default(),
        })
    }

    /// Makes one request, and returns the keys that it has failed to delete, by their kind of failure.
    async fn delete_once(&self, keys: Vec<Path>, is_singly: bool) -> Vec<(Vec<Path>, object_store::Error)> {
        let outcomes = self.deleters[usize::from(is_singly)].delete_stream(stream::iter(keys.clone()).map(Ok).boxed());
        match unhedged(outcomes.collect::<Vec<_>>().map(Ok)).await.unwrap_or_else(|silence| vec![Err(silence)]) {
            // A request that fails as a whole has one outcome.
            outcomes if outcomes.len() != keys.len() => {
                let error = outcomes.into_iter().find_map(Result::err).unwrap_or_else(no_answer);
                vec![(keys, error)]
            }
            outcomes => keys.into_iter().zip(outcomes).filter_map(|(key, it)| Some((vec![key], it.err()?))).collect(),
        }
    }
}

impl Bucket {
    /// The names in a `folder`: all, or at least those that sort `after` some text.
    pub(super) async fn list_pages(&self, s3: &S3, folder: &str, after: Option<&str>) -> Result<Vec<String>> {
        let prefix = &format!("{}/", Path::from_iter(s3.prefix.parts().chain([folder.into()])));
        let offset = after.filter(|_| !s3.is_express).map(|name| format!("{prefix}{name}"));
        let (mut options, mut names) = (PaginatedListOptions { offset, ..Default::default() }, Vec::new());
        let is_background = matches!(self.priority, Priority::Background);
        loop {
            let PaginatedListResult { result, page_token } = if after.is_some() && !is_background {
                // This is a small request like any other, and a takeover may be waiting for it.
                let page = |attempt: Attempt| {
                    let client = if attempt.is_hedge { &s3.unpooled } else { &s3.pooled };
                    client.list_paginated(Some(prefix), options.clone())
                };
                self.hedged(Direction::Download, 0, page).await?
            } else {
                // No hedge would get past a pooled connection that has died.
                self.while_answering(s3.unpooled.list_paginated(Some(prefix), options.clone())).await?
            };
            names.extend(result.objects.iter().filter_map(|file| Some(file.location.filename()?.to_owned())));
            options.page_token = page_token.filter(|token| !token.is_empty());
            if options.page_token.is_none() {
                return Ok(names);
            } else if is_background {
                sleep(PAUSE_PER_EMPTY_PAGE * PAGE_KEYS.saturating_sub(result.objects.len() as u32) / PAGE_KEYS).await;
            }
        }
    }

    /// Whether a listing has this `path`, if the store is S3 and lists it.
    pub(super) async fn is_listed(&self, path: &Path) -> Option<bool> {
        let s3 = self.s3.as_ref()?;
        let key = &Path::from_iter(s3.prefix.parts().chain(path.parts()));
        let page = |_| s3.unpooled.list_paginated(Some(key.as_ref()), PaginatedListOptions::default());
        let PaginatedListResult { result, page_token } = self.hedged(Direction::Download, 0, page).await.ok()?;
        let is_listed = result.objects.iter().any(|file| file.location == *key);
        (is_listed || page_token.is_none_or(|token| token.is_empty())).then_some(is_listed)
    }

    /// Waits for a `page`, unless the store stops answering other requests too.
    async fn while_answering<T>(&self, page: impl Future<Output = Result<T>>) -> Result<T> {
        let outage = async {
            sleep(PROBE_EVERY).await;
            while self.is_answering(Direction::Download).await {
                sleep(PROBE_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            page = page => page,
            _ = tokio::time::timeout(PAGE_TIMEOUT, outage) => Err(no_answer()),
        }
    }

    /// Deletes `keys` in rounds of concurrent requests. Only the keys that have been turned away are sent again. The larger their
    /// share of a round, the longer the pause and the smaller the next round. A key that is refused for good holds up no other,
    /// and fails the call at its end.
    pub(super) async fn delete_keys(&self, s3: &S3, keys: Vec<Path>) -> Result<()> {
        let (mut queue, mut refusal, mut progressed_at) = (VecDeque::from(keys), None, Instant::now());
        let mut is_singly = s3.lacks_bulk_deletes.load(Ordering::Relaxed);
        while !queue.is_empty() {
            let (window, was_singly) = (s3.delete_window.load(Ordering::Relaxed), is_singly);
            let batch_keys = if is_singly { 1 } else { 2 * DELETE_BATCH };
            let round = Vec::from_iter(queue.drain(..queue.len().min(window * batch_keys)));
            let requests = round.chunks(batch_keys).map(|batch| s3.delete_once(batch.to_vec(), was_singly));
            let (mut deleted, mut turned_away, mut setback) = (round.len(), 0, None);
            for (keys, error) in join_all(Vec::from_iter(requests)).await.into_iter().flatten() {
                let count = keys.len();
                match Failure::of(&error) {
                    _ if !was_singly && is_bulk_delete_refused(&error) => {
                        is_singly = true;
                        queue.extend(keys);
                    }
                    Failure::Missing => continue,
                    Failure::Refused => refusal = Some(error),
                    failure @ (Failure::Throttled | Failure::Internal | Failure::Outage) => {
                        if failure == Failure::Throttled {
                            self.throttles.0[Direction::Upload as usize].note(keys[0].as_ref(), true);
                        }
                        queue.extend(keys);
                        (turned_away, setback) = (turned_away + count, Some(error));
                    }
                }
                deleted -= count;
            }
            if deleted > 0 {
                progressed_at = Instant::now();
                s3.lacks_bulk_deletes.fetch_or(was_singly, Ordering::Relaxed);
            }
            let window = match turned_away {
                0 => window + window.div_ceil(4),
                _ => window - window * turned_away / round.len(),
            };
            s3.delete_window.store(window.clamp(1, DELETE_BATCHES_AT_ONCE), Ordering::Relaxed);
            match setback {
                Some(error) if progressed_at.elapsed() > DELETE_TIMEOUT => return Err(error),
                Some(_) => sleep(DELETE_PAUSE * turned_away as u32 / round.len() as u32).await,
                None => {}
            }
        }
        refusal.map_or(Ok(()), Err)
    }
}
