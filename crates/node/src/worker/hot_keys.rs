//! Watching for keys that have turned [hot](seamline_core::skew) since their views were built, or that a larger cluster makes so.
//!
//! The first member takes the same samples as for a new view, and asks the leader to build again the views that they find skewed.
//! It remembers nothing, so any worker can take its place.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use seamline_core::Result;
use seamline_core::cluster::{Cluster, Command};
use seamline_core::statistics::SAMPLE_ROWS;
use seamline_dataflow::{find_later_hot_keys, sample};
use tokio::time::{Instant, sleep};

use super::{Shared, Worker};

/// The least time between two rounds of samples.
const MIN_PAUSE: Duration = Duration::from_secs(20);
/// The most, which also bounds what a round that was held up can cost.
const MAX_PAUSE: Duration = Duration::from_secs(600);
/// Between those, a pause is this many times as long as the round before it. So many views take no more of a thread than a few.
const PAUSE_PER_ROUND: u32 = 100;

impl Shared {
    pub(super) async fn watch_hot_keys(self: Arc<Self>) {
        let mut pause = MIN_PAUSE;
        loop {
            sleep(pause).await;
            let began = Instant::now();
            let respreads = self.find_respreads().await.unwrap_or_default();
            pause = (began.elapsed() * PAUSE_PER_ROUND).clamp(MIN_PAUSE, MAX_PAUSE);
            for command in respreads {
                if let Err(error) = Worker(self.clone()).command(command).await {
                    tracing::debug!("a view's hot keys are left for the next round: {error}");
                }
            }
        }
    }

    async fn find_respreads(&self) -> Result<Vec<Command>> {
        if !self.assignment().is_ok_and(|assignment| assignment.me == 0) {
            return Ok(Vec::new());
        }
        let (latest, mut commands) = (self.snapshots.latest().await?, Vec::new());
        let (commit, catalog, caller) = (&latest.commit, &*latest.catalog, self.calls.clone() as _);
        let sample =
            |of, columns| sample(&self.host, &caller, (commit, catalog), of, columns, SAMPLE_ROWS).map(Result::ok);
        let (cluster, mut even) = ((&self.host, commit.members.len()), Vec::new());
        for (id, _) in catalog.iter().filter(|(id, _)| !commit.trailing.was_never_whole(*id)) {
            let respread = find_later_hot_keys(catalog, id, cluster, sample, &mut even).await;
            commands.extend(respread.map(|it| Command::Respread(Box::new(it))));
            tokio::task::yield_now().await;
        }
        Ok(commands)
    }
}
