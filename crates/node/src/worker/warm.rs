//! Warms the cache for the partitions that a join or a drain is about to bring.

use std::sync::Arc;

use seamline_control::message::{Ticket, ToLeader};
use seamline_core::{Partition, Result};
use seamline_store::Warmth;
use tokio_util::task::AbortOnDropHandle;

use super::Shared;
use crate::network::Sender;

impl Shared {
    /// What it has fetched is kept until the next change of seat.
    pub(super) fn start_warming(self: &Arc<Self>, leader: Sender, ticket: Ticket, partitions: Vec<Partition>) {
        let this = self.clone();
        let task = self.host.storing.spawn(async move {
            let mut warmth = Warmth::new(this.host.store.clone());
            if let Err(error) = this.warm(&mut warmth, &partitions).await {
                tracing::info!("its cache stays cold: {error}");
            }
            leader.post(&ToLeader::Warmed(ticket));
            std::future::pending().await
        });
        *self.warming.lock() = Some(AbortOnDropHandle::new(task));
    }

    /// Commits go on meanwhile, so it follows them for as long as that halves what is left. Unfinished views are left
    /// out, as no epoch waits for those.
    async fn warm(&self, warmth: &mut Warmth, partitions: &[Partition]) -> Result<()> {
        let mut last = u64::MAX;
        loop {
            let latest = self.snapshots.latest().await?;
            let is_wanted = |id| latest.catalog.get(id).is_none_or(|relation| relation.is_ready());
            let bytes = warmth.fetch(&latest.commit, partitions, is_wanted).await?;
            tracing::info!("it has fetched {} MiB of the {} partitions that it gains", bytes >> 20, partitions.len());
            if bytes == 0 || bytes > std::mem::replace(&mut last, bytes) / 2 {
                return Ok(());
            }
        }
    }
}
