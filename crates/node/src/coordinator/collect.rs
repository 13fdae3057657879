//! The shell around [`Garbage`]: it lists the bucket after commits, and deletes as reads move on.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use seamline_control::{Garbage, Holdings, Reads};
use seamline_core::{Commit, Result};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::Coordinator;

/// A commit, and the objects that its workers hold.
pub(super) type Published = (Commit, Holdings);

const PAUSE: Duration = Duration::from_secs(1);
const DELETES_AT_ONCE: usize = 64;

impl Coordinator {
    pub(super) async fn collect(
        &self,
        mut published: watch::Receiver<Option<Arc<Published>>>,
        reads: watch::Receiver<Reads>,
    ) -> Infallible {
        let (mut garbage, mut next_listing) = (Garbage::default(), Instant::now());
        loop {
            sleep(PAUSE).await;
            let round = async {
                let started = Instant::now();
                if started >= next_listing && published.has_changed().unwrap_or(false) {
                    let latest = published.borrow_and_update().clone().expect("a commit has been published");
                    garbage.condemn(&latest.0, &latest.1, self.bucket.list().await?);
                    // However large the bucket, listing it takes a fraction of the time.
                    next_listing = started + started.elapsed().min(10 * PAUSE) * 5;
                }
                let reads = reads.borrow().clone();
                self.delete(&mut garbage, &reads).await
            };
            if let Err(error) = round.await {
                tracing::warn!("garbage will be collected later: {error}");
            }
        }
    }

    /// Whatever this fails to delete is condemned again after the next listing.
    async fn delete(&self, garbage: &mut Garbage, reads: &Reads) -> Result<()> {
        let objects = garbage.take(reads);
        // A leader that has been replaced no longer hears of every worker's reads.
        if objects.is_empty() || self.environment.log.latest().await?.is_none_or(|entry| entry.leader != self.me) {
            return Ok(());
        }
        stream::iter(objects).map(Ok).try_for_each_concurrent(DELETES_AT_ONCE, |name| self.bucket.delete(name)).await
    }
}
