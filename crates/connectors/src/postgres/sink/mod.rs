//! Sinks: keep a table in a PostgreSQL database equal to a table or a view here.
//!
//! > The receiver has exactly the relation's rows at the position that it records for the sink, or the sink is `down`.
//!
//! Both change in one transaction of the receiver's, which first locks the record. So a worker that was replaced, and wakes,
//! can only make the same step as its successor would. The cluster keeps no position and waits for no sink.
//!
//! Changes are sent only where they lead from what the receiver has. A table has one sink ([`claim`]), and the record has a
//! checksum of its rows, which the [`receiver`] is held to. In any doubt all rows are sent again: if the position is from
//! another history, if the changes since are no longer retained, or if the table doesn't match the checksum.

mod claim;
mod conversion;
mod key;
mod layout;
mod receiver;
mod statements;

use std::sync::Arc;
use std::time::Duration;

use seamline_core::catalog::Relation;
use seamline_core::cluster::{Cluster, Command, Snapshot};
use seamline_core::subscription::Retention;
use seamline_core::{RelationId, Result, SqlState};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

pub use self::claim::define;
use self::layout::input;
use self::receiver::{Receiver, Record, Refusal};
use super::settings::Database;
use crate::job::{Job, RETRY_AFTER, contained};

/// For how long a receiver can be away, and still be sent only what it has missed.
const RETENTION: Duration = Duration::from_secs(600);
/// How long to wait for news of a commit before asking the log, as a worker that is cut off hears none.
const QUIET: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct Settings {
    database: Database,
    /// The receiving table's name, with its schema, and quoted as need be.
    table: String,
    /// The same, of the receiver's table of positions.
    positions: String,
    /// Names the sink in the receiver's record of positions.
    id: String,
    /// The `application_name` of the sink's connections.
    session: String,
}

pub async fn run(job: Job, cluster: Arc<dyn Cluster>, sink: RelationId) {
    let mut refusal = None;
    loop {
        if let Err(error) = contained(session(&job, &*cluster, sink, &mut refusal)).await {
            job.report(sink, Some(&error));
        }
        sleep(RETRY_AFTER).await;
    }
}

/// Sends commit after commit over one connection.
async fn session(job: &Job, cluster: &dyn Cluster, id: RelationId, refusal: &mut Option<Refusal>) -> Result<()> {
    let Some(sink) = job.source_writer.snapshot().await?.catalog().get(id).cloned() else { return Ok(()) };
    let destination = sink.sink.as_deref().expect("a sink");
    if destination.owner != job.vault.owner().await? {
        return Err(
            SqlState::NOT_READY.error("the sink belongs to the cluster that this one is a copy of; create it anew")
        );
    }
    // Before the receiver is tried, so that the changes are kept while it is down.
    let catalog = retained(cluster, id).await?.catalog().clone();
    let report = |trouble: &_| job.report(id, Some(trouble));
    let mut receiver =
        Receiver::connect(job.vault.open(&destination.settings)?, &sink, catalog, &report, refusal).await?;
    loop {
        let record = receiver.begin().await?;
        // Only now, so that no other worker can have recorded a later commit of this history.
        let snapshot = retained(cluster, id).await?;
        let Some(sink) = snapshot.catalog().get(id).cloned() else { return Ok(()) };
        if advance(&mut receiver, record, &*snapshot, &sink).await? {
            job.report(id, None);
        }
        let epoch = snapshot.epoch();
        drop(snapshot);
        let _ = timeout(QUIET, cluster.commit_after(epoch)).await;
    }
}

/// Ends the transaction that has locked `record`, and returns whether that has brought the receiver to `snapshot`.
/// If not, the reason has been reported.
async fn advance(
    receiver: &mut Receiver<'_>,
    record: Option<Record>,
    snapshot: &dyn Snapshot,
    sink: &Relation,
) -> Result<bool> {
    let (relation, columns) = input(sink);
    let mut from = record.filter(|record| snapshot.lineage().contains(record.position));
    let mut change_feed = snapshot.change_feed(relation, from.map(|record| record.position.epoch)).await;
    if change_feed.as_ref().is_err_and(|error| error.state == SqlState::SNAPSHOT_TOO_OLD) {
        (from, change_feed) = (None, snapshot.change_feed(relation, None).await);
    }
    match change_feed {
        Ok(change_feed) => {
            receiver.apply(from, change_feed, &columns, snapshot.lineage().position().expect("a commit")).await
        }
        Err(error) => receiver.roll_back(&error).await.map(|()| false),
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
