//! What all sinks share: each brings its [`Destination`] to one commit after another.
//!
//! The cluster waits for no sink. It retains a relation's changes for a while, and a sink that has missed more starts from all rows.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::OptionFuture;
use futures::stream::BoxStream;
use seamline_core::access::Principal;
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Cluster, Command, Snapshot};
use seamline_core::rights::Rights;
use seamline_core::source::Sink;
use seamline_core::source_writer::{Batch, Offset};
use seamline_core::subscription::{ChangeFeedEvent, Retention};
use seamline_core::{Position, RelationId, Result, SqlState};
use tokio::time::timeout;

use crate::job::{DOWN, Job, offsets};
use crate::long_round::outlasting;
use crate::vault::Vault;

/// For how long a destination can be away, and still be sent only what it has missed.
pub const RETENTION: Duration = Duration::from_secs(600);
/// What a sink reports of a destination that others hold up. That may last for any time, so it extends no retention.
pub const BLOCKED: &str = "has waited for a lock";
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

/// Fails if a sink is another cluster's, whose destination this one must never connect to.
pub async fn check_own(sink: &Sink, vault: &Vault) -> Result<()> {
    if sink.owner == vault.owner().await? {
        return Ok(());
    }
    Err(SqlState::NOT_READY.error("the sink belongs to the cluster that this one is a copy of; create it anew"))
}

/// Sends commit after commit over one connection, until that fails or the sink is dropped. Changes are kept for `retention`.
pub async fn session<D: Destination, F: Future<Output = Result<D>>>(
    job: &Job,
    cluster: &dyn Cluster,
    id: RelationId,
    retention: Duration,
    connect: impl FnOnce(Arc<Relation>, Arc<dyn Snapshot>) -> F,
) -> Result<()> {
    let snapshot = job.source_writer.snapshot().await?;
    let Some(sink) = snapshot.catalog().get(id).cloned() else { return Ok(()) };
    check_own(sink.sink.as_deref().expect("a sink"), &job.vault).await?;
    let mut stored = StoredTrouble::load(job, id, snapshot).await?;
    job.report_lag(id, None, None);
    let work = async {
        // Before the destination is tried, so that the changes are kept while it is down.
        let destination = connect(sink, retained(job, cluster, id, retention).await?).await?;
        send_commits(job, cluster, id, retention, destination, &mut stored).await
    };
    let Err(error) = work.await else { return Ok(()) };
    if error.state != SqlState::UNAVAILABLE {
        stored.set(Some(error.message.clone())).await;
    }
    Err(error)
}

/// Whether a sink is down, as the cluster has it committed, so that a recovery doesn't make it look as if it were running.
struct StoredTrouble<'a> {
    job: &'a Job,
    sink: RelationId,
    reason: String,
}

impl<'a> StoredTrouble<'a> {
    /// It also reports the stored reason, unless the job knows a newer one.
    async fn load(job: &'a Job, sink: RelationId, snapshot: Arc<dyn Snapshot>) -> Result<Self> {
        let stored = offsets(&*snapshot, sink).await?.remove(Sink::TROUBLE).unwrap_or_default();
        let reason = String::from_utf8_lossy(&stored.history_token).into_owned();
        if !reason.is_empty() && job.trouble(sink).is_none() {
            job.report(sink, Some(&DOWN.error(&reason)));
        }
        Ok(Self { job, sink, reason })
    }

    /// It waits only briefly for the commit, as a sink's trouble must be reported even while nothing commits.
    async fn set(&mut self, reason: Option<String>) {
        let reason = reason.unwrap_or_default();
        if reason != self.reason {
            let offset = Offset { last: 0, history_token: reason.clone().into_bytes() };
            let batch = Batch { writes: Vec::new(), offsets: vec![(self.sink, Sink::TROUBLE.into(), offset)] };
            let commit = async {
                drop(self.job.admit(batch).await?);
                self.reason = reason;
                self.job.settled().await
            };
            let _ = timeout(QUIET, commit).await;
        }
    }
}

async fn send_commits(
    job: &Job,
    cluster: &dyn Cluster,
    id: RelationId,
    retention: Duration,
    mut destination: impl Destination,
    stored: &mut StoredTrouble<'_>,
) -> Result<()> {
    loop {
        destination.begin().await?;
        // Only now, so that no other worker can have recorded a later commit of this history.
        let (began, snapshot) = (Instant::now(), retained(job, cluster, id, retention).await?);
        let Some(sink) = snapshot.catalog().get(id).cloned() else { return Ok(()) };
        // A sink's readers are unknown, so they count as having no rights of their own.
        Rights::of(snapshot.catalog(), Principal::Public).require_beneath(id)?;
        snapshot.catalog().upstream_types(&sink)?;
        let is_blocked = || job.trouble(id).is_some_and(|reason| reason.contains(BLOCKED));
        let retain = |span| OptionFuture::from((!is_blocked()).then(|| retained(job, cluster, id, span)));
        if outlasting(retention, retain, destination.advance(&snapshot, &sink)).await? {
            stored.set(None).await;
            job.report(id, None);
            job.report_lag(id, Some(began), None);
        } else {
            stored.set(job.trouble(id)).await;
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
///
/// It is of the job's own generation. A worker that has been replaced would otherwise send later rows than its successor, which undoes them.
async fn retained(job: &Job, cluster: &dyn Cluster, sink: RelationId, span: Duration) -> Result<Arc<dyn Snapshot>> {
    let snapshot = job.source_writer.snapshot().await?;
    let Some((relation, _)) = snapshot.catalog().get(sink).map(|sink| input(sink)) else { return Ok(snapshot) };
    let held = snapshot.catalog().retentions().get(&relation);
    let Some(renewal) = Retention::renewal(held, span, snapshot.uptime()) else { return Ok(snapshot) };
    cluster.command(Command::Retain(relation, renewal)).await?;
    job.source_writer.snapshot().await
}
