//! `SUBSCRIBE`: one read after another, each of what the latest commit knows since the one before.
//!
//! A subscriber is no more than the epoch of its last progress row. Nothing is queued for it and nobody waits for it,
//! and going on after a commit is the same act as resuming on another worker after a crash.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, new_null_array};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Cluster, Command, Snapshot};
use seamline_core::subscription::{News, Retention};
use seamline_core::user::Role;
use seamline_core::{Changes, Epoch, RelationId, Result, SqlState, ipc};
use seamline_sql::{Field, Subscription};
use tokio::time::timeout;

use super::{Rows, Session};
use crate::login::Login;

/// A worker that is cut off hears of no commits, so after this long it asks the log.
const QUIET: Duration = Duration::from_secs(5);
/// Any reader may subscribe, and so have this much kept.
const MOST_RETENTION: Duration = Duration::from_secs(24 * 3600);

struct Subscriber {
    cluster: Arc<dyn Cluster>,
    login: Login,
    relation: RelationId,
    /// The relation as it was when the client was told its columns.
    bound: Arc<Relation>,
    retention: Duration,
}

impl Session {
    /// It starts from the latest commit, whichever its transaction reads: it is to pass that one anyway.
    pub(super) async fn subscribe(&self, subscription: Subscription, bound_at: Arc<dyn Snapshot>) -> Result<Rows> {
        let Subscription { relation, columns: indices, since, fields } = subscription;
        let bound = bound_at.catalog().get(relation).expect("it was bound there").clone();
        let retention = self.settings.subscribe_retention();
        if retention.is_zero() || retention > MOST_RETENTION {
            return Err(SqlState::INVALID_ARGUMENT.error("subscribe_retention must be above 0, and a day at most"));
        }
        let subscriber =
            Subscriber { cluster: self.cluster.clone(), login: self.login.clone(), relation, bound, retention };
        let (first, epoch) = subscriber.catch_up(since).await?;
        let later = stream::try_unfold((subscriber, epoch), async |(subscriber, since)| {
            let _ = timeout(QUIET, subscriber.cluster.commit_after(since)).await;
            let (news, epoch) = subscriber.catch_up(Some(since)).await?;
            Result::<_>::Ok(Some((news, (subscriber, epoch))))
        });
        let columns = fields[2..].to_vec();
        let batches = first.chain(later.try_flatten()).map_ok(move |news| batch_of(news, &indices, &columns));
        Ok(Rows::new(fields, batches.boxed(), None).live(true))
    }
}

impl Subscriber {
    /// The news from `since` to the latest commit, and that one's epoch. By then, it can be resumed from.
    ///
    /// If the relation trails, that is the next commit to have it whole, and all its changes meanwhile come with that.
    async fn catch_up(&self, since: Option<Epoch>) -> Result<(BoxStream<'static, Result<News>>, Epoch)> {
        loop {
            let snapshot = self.leased_snapshot().await?;
            let epoch = snapshot.epoch();
            if snapshot.trailing().is_none_or(|trailing| trailing.cause(self.relation).is_none()) {
                return Ok((snapshot.news(self.relation, since).await?, epoch));
            }
            drop(snapshot);
            let _ = timeout(QUIET, self.cluster.commit_after(epoch)).await;
        }
    }

    /// The latest commit, once that keeps the relation's changes.
    async fn leased_snapshot(&self) -> Result<Arc<dyn Snapshot>> {
        let mut snapshot = self.cluster.snapshot().await?;
        let mut due = self.check(&*snapshot)?;
        while let Some(renewal) = due {
            self.cluster.command(Command::Retain(self.relation, renewal)).await?;
            snapshot = self.cluster.snapshot().await?;
            // One that went by the last commit before an outage may have lapsed already.
            due = self.check(&*snapshot)?.filter(|_| renewal.until <= snapshot.time());
        }
        Ok(snapshot)
    }

    /// Fails if the subscription is over. Otherwise, returns the renewal that is due, if one is.
    fn check(&self, snapshot: &dyn Snapshot) -> Result<Option<Retention>> {
        let catalog = snapshot.catalog();
        self.login.require(catalog, Role::Reader)?;
        let Some(relation) = catalog.get(self.relation).filter(|relation| relation.name == self.bound.name) else {
            let message =
                format!("\"{}\" has been dropped, replaced or renamed, which ends its subscriptions", self.bound.name);
            return Err(SqlState::UNDEFINED_RELATION.error(message));
        };
        // A view's subscriber may be sent fewer columns than it now has. A table's changes are not kept across `ALTER TABLE`.
        let is_kept = |&index: &usize| relation.columns[index] == self.bound.columns[index];
        if relation.evolution != self.bound.evolution
            && (relation.view().is_none() || !self.bound.visible().iter().all(is_kept))
        {
            let message = format!("the columns of \"{}\" have changed, which ends its subscriptions", relation.name);
            return Err(SqlState::UNDEFINED_RELATION.error(message));
        }
        let renewal = Retention::renewal(catalog.retentions().get(&self.relation), self.retention, snapshot.time());
        Ok(renewal.filter(|_| relation.is_ready()))
    }
}

/// Progress is a row of NULLs with the weight 0, so a client that only adds up needn't know it from a change.
fn batch_of(news: News, indices: &[usize], columns: &[Field]) -> RecordBatch {
    let (epoch, changes) = match news {
        News::Changes(epoch, changes) => (epoch, changes.project(indices)),
        News::Progress(epoch) => {
            let nulls = columns.iter().map(|column| new_null_array(&column.ty.data_type(), 1));
            (epoch, Changes { columns: nulls.collect(), weights: vec![0].into() })
        }
    };
    let rows = changes.len();
    let first = [Int64Array::from_value(epoch.0 as i64, rows), Int64Array::new(changes.weights, None)];
    ipc::batch_of(first.into_iter().map(|it| Arc::new(it) as ArrayRef).chain(changes.columns).collect(), rows)
}
