//! What each view costs. All workers are asked, but only when somebody looks, and once a second at most.
//!
//! These figures are for people, who need the rest of the status most when a worker or the store is failing. So nobody
//! waits long for them, and nothing fails for want of them.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use seamline_core::cluster::{Cost, Costs};
use seamline_core::{Extent, Result};
use tokio::time::{Instant, timeout};

use super::{Shared, TIMEOUT};

const ASK_EVERY: Duration = Duration::from_secs(1);
const WAIT_FOR_ANSWERS: Duration = Duration::from_millis(200);
/// After this, no figures are better than the last ones.
const GOOD_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct LatestCosts {
    asked_at: Mutex<Option<Instant>>,
    answer: Mutex<Option<(Instant, Arc<Costs>)>>,
}

impl Shared {
    pub(super) async fn costs(self: &Arc<Self>) -> Arc<Costs> {
        if self.costs.is_due() {
            let this = self.clone();
            let asking = self.serving.spawn(async move {
                if let Ok(Ok(costs)) = timeout(TIMEOUT, this.ask_for_costs()).await {
                    *this.costs.answer.lock() = Some((Instant::now(), Arc::new(costs)));
                }
            });
            let _ = timeout(WAIT_FOR_ANSWERS, asking).await;
        }
        let answer = self.costs.answer.lock().clone();
        answer.filter(|(at, _)| at.elapsed() < GOOD_FOR).map(|(_, costs)| costs).unwrap_or_default()
    }

    /// This worker's part. `manifest` is its own, and so at hand.
    pub(super) async fn own_costs(&self, manifest: Extent) -> Result<Costs> {
        let spending = self.host.spending.read();
        let mut costs: Costs = spending.into_iter().map(|(view, spent)| (view, Cost { spent, bytes: 0 })).collect();
        for (id, _, bytes) in self.host.store.manifest(manifest).await?.sizes() {
            costs.entry(id.relation).or_default().bytes += bytes;
        }
        Ok(costs)
    }

    async fn ask_for_costs(&self) -> Result<Costs> {
        let latest = self.snapshots.latest().await?;
        let asked = latest.commit.members.iter().map(|member| async {
            if member.name == self.me.name {
                self.own_costs(member.manifest).await
            } else {
                self.calls.costs(member).await
            }
        });
        let mut costs: Costs = latest.catalog.iter().map(|(id, _)| (id, Cost::default())).collect();
        for (relation, part) in try_join_all(asked).await?.into_iter().flatten() {
            let cost = costs.entry(relation).or_default();
            cost.spent += part.spent;
            cost.bytes += part.bytes;
        }
        Ok(costs)
    }
}

impl LatestCosts {
    /// Whether it is the caller's turn to ask.
    fn is_due(&self) -> bool {
        let mut asked_at = self.asked_at.lock();
        asked_at.take_if(|at| at.elapsed() >= ASK_EVERY);
        asked_at.is_none() && asked_at.replace(Instant::now()).is_none()
    }
}
