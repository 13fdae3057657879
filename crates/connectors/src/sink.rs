//! What all sinks share: each brings its [`Destination`] to one commit after another.
//!
//! The cluster waits for no sink. It retains a relation's changes for a while, and a sink that has missed more starts from all rows.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::stream::BoxStream;
use seamline_core::access::Principal;
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Cluster, Command, Snapshot};
use seamline_core::rights::Rights;
use seamline_core::subscription::{ChangeFeedEvent, Retention};
use seamline_core::{Position, RelationId, Result, SqlState};
use tokio::time::timeout;

use crate::job::Job;

/// For how long a destination can be away, and still be sent only what it has missed.
pub const RETENTION: Duration = Duration::from_secs(600);
/// How long to wait for news of a commit before asking the log, as a worker that is cut off hears none.
const QUIET: Duration = Duration::from_secs(5);

pub type ChangeFeed = BoxStream<'static, Result<ChangeFeedEvent>>;

/// A connection to the system that a sink writes to. Any error ends it.
pub trait Destination {
    /// Prepares for a commit that has yet to be chosen.
    async fn begin(&mut self) -> Result<()> {
        Ok(())
    }

    /// Returns whether it has been brought to `snapshot`. If not, any trouble has been reported.
    async fn advance(&mut self, snapshot: &Arc<dyn Snapshot>, sink: &Arc<Relation>) -> Result<bool>;
}

/// Sends commit after commit over one connection, until that fails or the sink is dropped.
pub async fn session<D: Destination, F: Future<Output = Result<D>>>(
    job: &Job,
    cluster: &dyn Cluster,
    id: RelationId,
    connect: impl FnOnce(Arc<Relation>, Arc<dyn Snapshot>) -> F,
) -> Result<()> {
    let Some(sink) = job.source_writer.snapshot().await?.catalog().get(id).cloned() else { return Ok(()) };
    if sink.sink.as_deref().expect("a sink").owner != job.vault.owner().await? {
        return Err(
            SqlState::NOT_READY.error("the sink belongs to the cluster that this one is a copy of; create it anew")
        );
    }
    job.report_lag(id, None, None);
    // Before the destination is tried, so that the changes are kept while it is down.
    let mut destination = connect(sink, retained(cluster, id).await?).await?;
    loop {
        destination.begin().await?;
        // Only now, so that no other worker can have recorded a later commit of this history.
        let (began, snapshot) = (Instant::now(), retained(cluster, id).await?);
        let Some(sink) = snapshot.catalog().get(id).cloned() else { return Ok(()) };
        // A sink's readers are unknown, so they count as having no rights of their own.
        Rights::of(snapshot.catalog(), Principal::Public).require_beneath(id)?;
        if destination.advance(&snapshot, &sink).await? {
            job.report(id, None);
            job.report_lag(id, Some(began), None);
        }
        let epoch = snapshot.epoch();
        drop(snapshot);
        let _ = timeout(QUIET, cluster.commit_after(epoch)).await;
    }
}

/// The relation that a sink reads, and the indices of the columns that it sends.
pub fn input(sink: &Relation) -> (RelationId, Vec<usize>) {
    let read = &sink.sql().expect("a sink has a query").references[0];
    (read.relation, read.columns.iter().map(|(index, _)| *index).collect())
}

/// A relation's changes from a position to `snapshot`; or none if the position is from another history, or they are not retained.
pub async fn changes_since(
    snapshot: &dyn Snapshot,
    relation: RelationId,
    position: Option<Position>,
) -> Result<Option<ChangeFeed>> {
    let Some(position) = position.filter(|&it| snapshot.lineage().contains(it)) else { return Ok(None) };
    match snapshot.change_feed(relation, Some(position.epoch)).await {
        Err(error) if error.state == SqlState::SNAPSHOT_TOO_OLD => Ok(None),
        change_feed => change_feed.map(Some),
    }
}

/// The latest commit, after any renewal that was due of the lease on the changes that a sink reads.
async fn retained(cluster: &dyn Cluster, sink: RelationId) -> Result<Arc<dyn Snapshot>> {
    let snapshot = cluster.snapshot().await?;
    let Some((relation, _)) = snapshot.catalog().get(sink).map(|sink| input(sink)) else { return Ok(snapshot) };
    let held = snapshot.catalog().retentions().get(&relation);
    let Some(renewal) = Retention::renewal(held, RETENTION, snapshot.uptime()) else { return Ok(snapshot) };
    cluster.command(Command::Retain(relation, renewal)).await?;
    cluster.snapshot().await
}
