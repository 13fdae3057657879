//! What the system views show: the views of the last commit, with the leader's news of their progress.
//!
//! The leader is ahead of the log by definitions that a failure could undo, and behind it if it is new or has been
//! replaced. So the log says which views exist, which are ready or have failed, and how far they have come at least.

use seamline_control::message::{FromLeader, ToLeader};
use seamline_core::catalog::ViewState;
use seamline_core::cluster::{PartitionScan, Status, ViewStatus};
use seamline_core::{RelationId, Result, RowsScanned};

use super::snapshots::Pinned;
use super::{Shared, recovering};

impl Shared {
    pub(super) async fn status(&self) -> Result<Status> {
        let latest = self.snapshots.latest().await?;
        let Some(FromLeader::Status(_, mut status)) = self.leader()?.ask(ToLeader::Status).await? else {
            return Err(recovering());
        };
        let committed = latest.catalog.iter().filter_map(|(id, _)| committed_view(&latest, id, &status.views));
        let uncommitted = status.views.iter().filter(|view| view.id >= latest.catalog.next_id());
        status.views = committed.chain(uncommitted.filter(|_| status.commits_are_held).cloned()).collect();
        Ok(status)
    }

    pub(super) async fn listed_scans(&self) -> Result<Vec<PartitionScan>> {
        let (mut scans, views) = (self.scans().await?, self.status().await?.views);
        scans.retain(|scan| views.iter().any(|view| view.name == scan.view));
        Ok(scans)
    }
}

fn committed_view(latest: &Pinned, id: RelationId, present: &[ViewStatus]) -> Option<ViewStatus> {
    let relation = latest.catalog.get(id)?;
    let (name, state) = (relation.name.clone(), relation.view()?.state.clone());
    let scanned = match state {
        ViewState::Ready { rows_scanned } => RowsScanned { so_far: rows_scanned, total: rows_scanned },
        _ => latest.commit.scanned.get(&id).copied().unwrap_or_default(),
    };
    let (rows_scanned, rows_total) = (scanned.so_far, scanned.total.max(scanned.so_far));
    let view = ViewStatus { id, name, state, rows_scanned, rows_total, eta_seconds: None, throttled_by: None };

    let Some(news) = present.iter().find(|news| news.id == id && news.name == view.name) else { return Some(view) };
    Some(match (&view.state, &news.state) {
        (ViewState::Ready { .. } | ViewState::Failed(_), _) | (_, ViewState::Failed(_)) => view,
        // The leader says this only of a commit, which has come since the log was read.
        (_, ViewState::Ready { .. }) => news.clone(),
        _ if news.rows_scanned < rows_scanned => ViewStatus { rows_scanned, rows_total, ..news.clone() },
        _ => news.clone(),
    })
}
