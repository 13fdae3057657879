//! `SUBSCRIBE`: one read after another, each of what the latest commit knows since the one before.
//!
//! A subscriber is no more than the epoch of its last progress row. Nothing is queued for it and nobody waits for it,
//! and going on after a commit is the same act as resuming on another worker after a crash.
//!
//! > **Invariant.** One that resumes gets exactly what it would have got by staying, or an error.
//!
//! One that stays keeps its columns when its view is replaced, and one that resumes gets the view's present ones. So an epoch is
//! marked as [outdated](Retention::outdated_through) before anybody is told it with any others.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, new_null_array};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use seamline_core::access::Privileges;
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Cluster, Command, Snapshot};
use seamline_core::login::Actor;
use seamline_core::rights::Need;
use seamline_core::subscription::{ChangeFeedEvent, Retention};
use seamline_core::{Catalog, Changes, Epoch, RelationId, Result, SqlState, ipc};
use seamline_sql::{Field, Subscription};
use tokio::time::timeout;

use super::deepening::awaits_levels;
use super::{Rows, Session};

/// A worker that is cut off hears of no commits, so after this long it asks the log.
const QUIET: Duration = Duration::from_secs(5);
/// Any reader may subscribe, and so have this much kept.
const MOST_RETENTION: Duration = Duration::from_secs(24 * 3600);
/// How many epochs a subscriber with outdated columns marks at once, as each mark takes a commit.
const OUTDATED_EPOCHS: u64 = 32;

type ChangeFeed = BoxStream<'static, Result<ChangeFeedEvent>>;

struct Subscriber {
    cluster: Arc<dyn Cluster>,
    actor: Actor,
    relation: RelationId,
    /// The relation as it was when the subscriber came to it, and the indices of the columns that the client was told of.
    bound: Arc<Relation>,
    columns: Vec<usize>,
    retention: Duration,
    /// The view that is being built to replace the relation, if any.
    successor: Option<RelationId>,
    /// The rows that the client has, for as long as there is a successor.
    delivered: Option<Delivered>,
}

/// Some columns of a relation, at one commit.
struct Delivered {
    snapshot: Arc<dyn Snapshot>,
    relation: RelationId,
    columns: Vec<usize>,
}

impl Session {
    /// It starts from the latest commit, whichever its transaction reads: it is to pass that one anyway.
    pub(super) async fn subscribe(&self, subscription: Subscription, bound_at: Arc<dyn Snapshot>) -> Result<Rows> {
        let Subscription { relation, columns, since, fields, guarded } = subscription;
        let bound = bound_at.catalog().get(relation).expect("it was bound there").clone();
        let retention = self.settings.subscribe_retention();
        if retention.is_zero() || retention > MOST_RETENTION {
            return Err(SqlState::INVALID_ARGUMENT.error("subscribe_retention must be above 0, and a day at most"));
        }
        let (cluster, actor) = (self.cluster.clone(), self.actor());
        let successor = bound_at.catalog().successor(relation).map(|(id, _)| id);
        let mut subscriber =
            Subscriber { cluster, actor, relation, bound, columns, retention, successor, delivered: None };
        if let Some(since) = since {
            subscriber.check_resumable(since).await?;
        }
        let (first, epoch) = subscriber.catch_up(since).await?;
        let later = stream::try_unfold((subscriber, epoch), async |(mut subscriber, since)| {
            let _ = timeout(QUIET, subscriber.cluster.commit_after(since)).await;
            let (change_feed, epoch) = subscriber.catch_up(Some(since)).await?;
            Result::<_>::Ok(Some((change_feed, (subscriber, epoch))))
        });
        let columns = fields[2..].to_vec();
        let batches = first.chain(later.try_flatten()).map(move |change_feed| {
            let batch = batch_of(change_feed?, &columns);
            guarded.iter().try_for_each(|&at| columns[at - 2].ty.require_key_order(batch.column(at))).map(|()| batch)
        });
        Ok(Rows::new(fields, batches.boxed(), None).live(true))
    }
}

impl Subscriber {
    /// Fails if the client may have been told `since` with other columns than it is to get now, or couldn't read the relation then.
    async fn check_resumable(&self, since: Epoch) -> Result<()> {
        let snapshot = self.cluster.snapshot().await?;
        let catalog = snapshot.catalog();
        let outdated_through = catalog.retentions().get(&self.relation).map(|held| held.outdated_through);
        let is_outdated = catalog.get(self.relation).is_some_and(|relation| relation.visible() != self.columns);
        let (name, principal) = (&self.bound.name, self.actor.login.principal(catalog)?);
        let reason = match catalog.readable_from(self.relation, &principal, snapshot.epoch()) {
            Some(first) if since < first => format!("\"{principal}\" may read \"{name}\" only from epoch {first} on"),
            _ if since <= snapshot.epoch() && (is_outdated || Some(since) <= outdated_through) => {
                format!("a subscriber of \"{name}\" may have had other columns at epoch {since}")
            }
            _ => return Ok(()),
        };
        Err(SqlState::SNAPSHOT_TOO_OLD
            .error(format!("{reason}; subscribe without SINCE, to start again from a snapshot")))
    }

    /// The change feed from `since` to the latest commit, and that one's epoch. By then, it can be resumed from.
    ///
    /// If the relation trails or lacks levels, that is the next commit to have it whole, and all its changes meanwhile come with that.
    async fn catch_up(&mut self, since: Option<Epoch>) -> Result<(ChangeFeed, Epoch)> {
        let snapshot = loop {
            let snapshot = self.leased_snapshot().await?;
            let is_ready = snapshot.catalog().get(self.relation).is_some_and(|relation| relation.is_ready());
            let trails = snapshot.trailing().is_some_and(|trailing| trailing.cause(self.relation).is_some());
            if !is_ready || !trails && !awaits_levels(&*snapshot, [self.relation].into()).await? {
                break snapshot;
            }
            let epoch = snapshot.epoch();
            drop(snapshot);
            let _ = timeout(QUIET, self.cluster.commit_after(epoch)).await;
        };
        let (epoch, relation, columns) = (snapshot.epoch(), self.relation, self.columns.clone());
        snapshot.catalog().get(relation).map_or(Ok(()), |it| it.check_followed(columns.iter().copied()))?;
        let change_feed = match self.delivered.take().filter(|it| it.relation != relation) {
            Some(replaced) => replaced
                .retraction(epoch)
                .await?
                .chain(project(snapshot.change_feed(relation, None).await?, &columns))
                .boxed(),
            None => project(snapshot.change_feed(relation, since).await?, &columns),
        };
        self.mark_if_outdated(&*snapshot).await?;
        self.delivered = self.successor.map(|_| Delivered { snapshot, relation, columns });
        Ok((change_feed, epoch))
    }

    /// Marks the epoch of `snapshot` as outdated, unless a new subscriber would get the same columns as this one.
    async fn mark_if_outdated(&self, snapshot: &dyn Snapshot) -> Result<()> {
        let (catalog, epoch) = (snapshot.catalog(), snapshot.epoch());
        if let Some((relation, held)) = catalog.get(self.relation).zip(catalog.retentions().get(&self.relation))
            && relation.visible() != self.columns
            && held.outdated_through < epoch
        {
            let marked = Retention { outdated_through: Epoch(epoch.0 + OUTDATED_EPOCHS), ..*held };
            self.cluster.command(Command::Retain(self.relation, marked)).await?;
        }
        Ok(())
    }

    /// Moves on to the successor, if that has taken the relation's name and has the client's columns. A replacement keeps a view's
    /// id and its history only if the view had readers or subscribers when it began.
    fn follow_replacement(&mut self, catalog: &Catalog) {
        let place = |new: &Relation, index: usize| new.columns.iter().position(|it| *it == self.bound.columns[index]);
        if let Some((id, new)) = self.successor.and_then(|id| Some((id, catalog.get(id)?)))
            && new.name == self.bound.name
            && let Some(columns) = self.columns.iter().map(|&index| place(new, index)).collect()
        {
            (self.relation, self.bound, self.columns) = (id, new.clone(), columns);
        }
        self.successor = catalog.successor(self.relation).map(|(id, _)| id);
    }

    /// The latest commit, once that keeps the relation's changes.
    async fn leased_snapshot(&mut self) -> Result<Arc<dyn Snapshot>> {
        let mut snapshot = self.cluster.snapshot().await?;
        let mut due = self.check(&*snapshot)?;
        while let Some(renewal) = due {
            self.cluster.command(Command::Retain(self.relation, renewal)).await?;
            snapshot = self.cluster.snapshot().await?;
            // One that went by the last commit before an outage may have lapsed already, and a successor needs its own.
            let is_lacking = renewal.until <= snapshot.uptime() || snapshot.catalog().get(self.relation).is_none();
            due = self.check(&*snapshot)?.filter(|_| is_lacking);
        }
        Ok(snapshot)
    }

    /// Fails if the subscription is over. Otherwise, returns the renewal that is due, if one is.
    fn check(&mut self, snapshot: &dyn Snapshot) -> Result<Option<Retention>> {
        let catalog = snapshot.catalog();
        self.follow_replacement(catalog);
        let rights = self.actor.rights(catalog)?;
        rights.require(&Need::on(self.relation, Privileges::SELECT))?;
        let Some(relation) = catalog.get(self.relation).filter(|relation| relation.name == self.bound.name) else {
            let message =
                format!("\"{}\" has been dropped, replaced or renamed, which ends its subscriptions", self.bound.name);
            return Err(SqlState::UNDEFINED_RELATION.error(message));
        };
        // A view's subscriber may be sent fewer columns than it now has. A table's changes are not kept across `ALTER TABLE`.
        let is_kept = |&index: &usize| relation.columns[index] == self.bound.columns[index];
        if relation.evolution != self.bound.evolution
            && (relation.view().is_none() || !self.columns.iter().all(is_kept))
        {
            let message = format!("the columns of \"{}\" have changed, which ends its subscriptions", relation.name);
            return Err(SqlState::UNDEFINED_RELATION.error(message));
        }
        let renewal = Retention::renewal(catalog.retentions().get(&self.relation), self.retention, snapshot.uptime());
        Ok(renewal.filter(|_| relation.is_ready()))
    }
}

impl Delivered {
    /// The changes that take all of them away at `epoch`.
    async fn retraction(self, epoch: Epoch) -> Result<ChangeFeed> {
        let rows = project(self.snapshot.change_feed(self.relation, None).await?, &self.columns);
        let negate = move |change_feed| match change_feed {
            ChangeFeedEvent::Changes(_, rows) => Some(ChangeFeedEvent::Changes(epoch, rows.negated())),
            ChangeFeedEvent::Progress(_) => None,
        };
        Ok(rows.try_filter_map(move |change_feed| std::future::ready(Ok(negate(change_feed)))).boxed())
    }
}

/// The same change feed, of just these `columns`.
fn project(change_feed: ChangeFeed, columns: &[usize]) -> ChangeFeed {
    let columns = columns.to_vec();
    let project = move |change_feed| match change_feed {
        ChangeFeedEvent::Changes(epoch, changes) => ChangeFeedEvent::Changes(epoch, changes.project(&columns)),
        progress => progress,
    };
    change_feed.map_ok(project).boxed()
}

/// Progress is a row of NULLs with the weight 0, so a client that only adds up needn't know it from a change.
fn batch_of(change_feed: ChangeFeedEvent, columns: &[Field]) -> RecordBatch {
    let (epoch, changes) = match change_feed {
        ChangeFeedEvent::Changes(epoch, changes) => (epoch, changes),
        ChangeFeedEvent::Progress(epoch) => {
            let nulls = columns.iter().map(|column| new_null_array(&column.ty.data_type(), 1));
            (epoch, Changes { columns: nulls.collect(), weights: vec![0].into() })
        }
    };
    let rows = changes.len();
    let first = [Int64Array::from_value(epoch.0 as i64, rows), Int64Array::new(changes.weights, None)];
    ipc::batch_of(first.into_iter().map(|it| Arc::new(it) as ArrayRef).chain(changes.columns).collect(), rows)
}
