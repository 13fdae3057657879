//! What the system views show: the views of the last commit, with the leader's news of their progress.
//!
//! The leader is ahead of the log by definitions that a failure could undo, and behind it if it is new or has been
//! replaced. So the log says which views exist, which are ready or have failed, and how far they have come at least.

use std::time::Duration;

use seamline_control::message::{FromLeader, ToLeader};
use seamline_core::catalog::ViewState;
use seamline_core::cluster::{PartitionScan, Status, ViewStatus};
use seamline_core::{Error, RelationId, Result, RowsScanned};
use tokio::time::timeout;

use super::snapshots::Pinned;
use super::{Shared, recovering};

/// How long an error is kept from its client for the sake of a better message.
const EXPLAIN_WITHIN: Duration = Duration::from_millis(200);

impl Shared {
    pub(super) async fn status(&self) -> Result<Status> {
        let latest = self.snapshots.latest().await?;
        let Some(FromLeader::Status(_, mut status)) = self.leader()?.ask(ToLeader::Status).await? else {
            return Err(recovering());
        };
        let committed = latest.catalog.iter().filter_map(|(id, _)| committed_view(&latest, id, &status.views));
        let uncommitted = status.views.iter().filter(|view| view.id >= latest.catalog.next_id());
        status.views = committed.chain(uncommitted.filter(|_| status.commits_are_held).cloned()).collect();
        for view in status.views.iter_mut().filter(|view| matches!(view.state, ViewState::Ready { .. })) {
            let (cause, whole) = (latest.commit.trailing.cause(view.id), latest.commit.last_whole(view.id));
            view.is_trailing = cause.is_some();
            view.throttled_by = cause.map(|cause| cause.name().into()).or(view.throttled_by.take());
            view.staleness =
                status.at.zip(whole).map(|(now, it)| now.duration_since(it.barrier_at).unwrap_or_default());
        }
        Ok(status)
    }

    /// Adds what the workers say of the store, since trouble there looks to a write like a recovery.
    pub(super) async fn with_troubles(&self, mut error: Error) -> Error {
        if let Ok(Ok(Status { nodes, .. })) = timeout(EXPLAIN_WITHIN, self.status()).await {
            error
                .message
                .extend(nodes.into_iter().filter_map(|node| Some(format!("; {}: {}", node.name, node.error?))));
        }
        error
    }

    pub(super) async fn listed_scans(&self) -> Result<Vec<PartitionScan>> {
        let (mut scans, views) = (self.scans().await?, self.status().await?.views);
        scans.retain(|scan| views.iter().any(|view| view.name == scan.view));
        Ok(scans)
    }
}

fn committed_view(latest: &Pinned, id: RelationId, present: &[ViewStatus]) -> Option<ViewStatus> {
    let relation = latest.catalog.get(id).filter(|relation| relation.is_named())?;
    let (name, state) = (relation.name.clone(), relation.view()?.state.clone());
    let scanned = match state {
        ViewState::Ready { rows_scanned } => RowsScanned { so_far: rows_scanned, total: rows_scanned },
        _ => latest.commit.scanned.get(&id).copied().unwrap_or_default(),
    };
    let (rows_scanned, rows_total) = (scanned.so_far, scanned.total.max(scanned.so_far));
    // Its name still has the rows of the view that it is to replace.
    let is_pending = relation.is_replacement() && relation.is_ready();
    // Its first epoch overran, so its backfill goes on.
    let overrun = latest.commit.trailing.cause(id).filter(|_| latest.commit.trailing.was_never_whole(id));
    let state = if is_pending || overrun.is_some() { ViewState::Backfilling { stage: 0 } } else { state };
    let ((eta_seconds, is_trailing, staleness), throttled_by) =
        (Default::default(), overrun.map(|it| it.name().into()));
    let view =
        ViewStatus { id, name, state, rows_scanned, rows_total, eta_seconds, throttled_by, is_trailing, staleness };

    let news = present.binary_search_by_key(&id, |news| news.id).ok().map(|at| &present[at]);
    let Some(news) = news.filter(|news| news.name == view.name && overrun.is_none()) else { return Some(view) };
    let trails = latest.commit.trailing.cause(id).is_some();
    Some(match (&view.state, &news.state) {
        (ViewState::Ready { .. }, ViewState::Ready { .. }) => {
            ViewStatus { throttled_by: news.throttled_by.clone(), ..view }
        }
        // It is being built again instead of catching up, so no read would succeed that waited for it.
        (ViewState::Ready { .. }, ViewState::Queued | ViewState::Backfilling { .. }) if trails => news.clone(),
        (ViewState::Ready { .. } | ViewState::Failed(_), _) | (_, ViewState::Failed(_)) => view,
        // A commit has come since the log was read. Only the log can say whether it has the view whole.
        (_, ViewState::Ready { .. }) => ViewStatus { state: ViewState::Backfilling { stage: 0 }, ..news.clone() },
        _ if news.rows_scanned < rows_scanned => ViewStatus { rows_scanned, rows_total, ..news.clone() },
        _ => news.clone(),
    })
}
