//! `CREATE MATERIALIZED VIEW` or `CREATE INDEX`, from the definition until the view can be read.
//!
//! The cluster builds the view whether or not anyone waits, so the wait changes nothing and can be abandoned, as it is
//! when the connection is lost. Only an interrupt drops the view. How the wait ends is read from a committed catalog,
//! so no recovery can take the answer back. Any error but `40003` says that nothing happened, which [`undone`] decides.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use seamline_core::binding::Binding;
use seamline_core::catalog::{Kind, Noun, Relation, ViewState};
use seamline_core::cluster::{Command, Snapshot, ViewStatus};
use seamline_core::{Error, RelationId, Result, SqlState};
use tokio::time::{sleep, timeout};

use super::deepening::awaits_levels;
use super::recovery::persist;
use super::{Interrupt, Session};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// How long a cancelled statement tries to drop its view: enough to see a recovery through.
pub(super) const CANCEL_TIMEOUT: Duration = Duration::from_secs(60);
/// The errors that end the wait for a view, and have it dropped.
const UNDOING: [SqlState; 3] = [SqlState::CANCELLED, SqlState::REFUSED, SqlState::OUT_OF_MEMORY];

impl Session {
    pub(super) async fn create_view(&mut self, mut command: Command, interrupt: &Interrupt) -> Result<()> {
        let relation = command.created_mut().expect("a command that creates a view");
        self.apply_settings(relation);
        let (noun, bare_name) = (relation.noun(), relation.name.clone());
        let name = format!("{noun} \"{bare_name}\"");
        let command = if self.settings.background_ddl() { command } else { command.bound(Binding::to_backfill()) };
        // Until this returns there is no id to drop, so an interrupt ends it only if commits stall.
        let created = self.command(command, &interrupt.delayed_by(CANCEL_TIMEOUT)).await?;
        let Some(&view) = created.first() else {
            let result = interrupt.guard(self.await_namesake(noun, &bare_name)).await;
            self.transaction().applied -= usize::from(result.is_err());
            return result;
        };
        self.await_new_view(view, &name, created.len() > 1, interrupt).await
    }

    /// Waits for a view that this session has created, and drops it if that is interrupted or the view is refused.
    pub(super) async fn await_new_view(
        &mut self,
        view: RelationId,
        name: &str,
        has_displaced: bool,
        interrupt: &Interrupt,
    ) -> Result<()> {
        match interrupt.guard(self.await_backfill(view, name)).await {
            // The client hears the reason here, so nothing needs to stay behind to show it.
            Err(cause) if UNDOING.contains(&cause.state) => {
                self.cancel_view(view, name, cause, has_displaced).await.inspect_err(|_| self.uncount())
            }
            result => result,
        }
    }

    /// Takes a `CREATE` that has failed off the statements that a rollback must warn of. If it may have left a trace, its error says so.
    pub(super) fn uncount(&mut self) {
        self.transaction().applied -= 1;
    }

    /// Waits for the relation that `IF NOT EXISTS` has found, as for a new one. It is another statement's, so no error drops it.
    pub(super) async fn await_namesake(&self, noun: Noun, name: &str) -> Result<()> {
        if self.settings.background_ddl() {
            return Ok(());
        }
        loop {
            let snapshot = persist(|| self.cluster.snapshot()).await?;
            let gone = || SqlState::CONFLICT.error(format!("\"{name}\" has just been dropped or renamed"));
            let (id, found) = snapshot.catalog().find(name).ok_or_else(gone)?;
            if found.is_ready() || found.noun() != noun {
                return Ok(());
            }
            drop(snapshot);
            let result = match noun {
                Noun::Table => self.until_copied(id, name).await,
                // A notice would have the earlier answers sent, and then no conflict could have the transaction run again.
                _ if self.transaction.as_ref().is_some_and(|it| !it.held.is_blank()) => {
                    self.until_ready(id, &format!("{noun} \"{name}\"")).await.map(drop)
                }
                _ => self.await_backfill(id, &format!("{noun} \"{name}\"")).await,
            };
            // One that has been dropped may have left its name to another.
            if !result.as_ref().is_err_and(|error| error.state == SqlState::CANCELLED) {
                return result;
            }
        }
    }

    pub(super) fn apply_settings(&self, view: &mut Relation) {
        if let Kind::View(view) = &mut view.kind {
            view.rate_limit = self.settings.backfill_rate_limit();
            view.placement = self.settings.backfill_placement();
            view.shares_indexes = self.settings.share_indexes();
            view.keeps_broadcasts = self.settings.always_broadcasts();
            view.refuses_seeds = !self.settings.seed_views();
        }
    }

    /// Waits until the view is ready, with notices of its progress, unless the session has `background_ddl`.
    pub(super) async fn await_backfill(&self, view: RelationId, name: &str) -> Result<()> {
        if self.settings.background_ddl() {
            return Ok(());
        }
        self.await_ready(view, name).await
    }

    /// The same, whatever the session has.
    pub(super) async fn await_ready(&self, view: RelationId, name: &str) -> Result<()> {
        self.notice(format!("{name} is defined; waiting for its backfill"));
        let rows_scanned = tokio::select! {
            result = self.until_ready(view, name) => result?,
            never = self.report_progress(view) => match never {},
        };
        self.notice(format!("{name} is ready: {rows_scanned} rows scanned"));
        Ok(())
    }

    /// The same without notices. Returns how many rows its backfill has scanned.
    async fn until_ready(&self, view: RelationId, name: &str) -> Result<u64> {
        loop {
            let (snapshot, state) = self.committed_state(view).await?;
            let epoch = snapshot.epoch();
            let replaced = snapshot.catalog().views().find(|(_, it)| it.built_as == Some(view));
            let id = replaced.map_or(view, |(id, _)| id);
            let is_replacement = snapshot.catalog().get(view).is_some_and(|view| view.is_replacement());
            // One that is refused more levels is as ready as one whose query fails on a row: its reads say why.
            let lacks_levels = matches!(state, Some(ViewState::Ready { .. }))
                && awaits_levels(&*snapshot, [id].into()).await.unwrap_or(false);
            drop(snapshot);
            match state {
                Some(ViewState::Ready { rows_scanned }) if !is_replacement && !lacks_levels => return Ok(rows_scanned),
                Some(ViewState::Failed(error)) => {
                    return Err(SqlState::REFUSED.error(format!("{name} is refused: {}", error.message)));
                }
                // The timeout is for a worker that hears of no commits, as when it is cut off.
                Some(_) => drop(timeout(PROGRESS_INTERVAL, self.cluster.commit_after(epoch)).await),
                None => {
                    let message = format!("{name} was dropped while the statement waited for it");
                    return Err(SqlState::CANCELLED.error(message));
                }
            }
        }
    }

    async fn committed_state(&self, view: RelationId) -> Result<(Arc<dyn Snapshot>, Option<ViewState>)> {
        let snapshot = persist(|| self.cluster.snapshot()).await?;
        let found = snapshot.catalog().views().find(|(id, it)| *id == view || it.built_as == Some(view));
        let state = found.map(|(_, view)| view.state.clone());
        Ok((snapshot, state))
    }

    async fn report_progress(&self, view: RelationId) -> Infallible {
        loop {
            sleep(PROGRESS_INTERVAL).await;
            match self.progress.status(&*self.cluster).await {
                Ok(status) => status.views.iter().filter(|v| v.id == view).for_each(|v| self.notice(progress(v))),
                Err(error) => self.notice(format!("waiting for the cluster: {}", error.message)),
            }
        }
    }

    /// Drops the view and fails with `cause`; or succeeds, if the view became ready first. The view stays if the client may
    /// not drop it, or if something has been created on it.
    async fn cancel_view(&self, view: RelationId, name: &str, cause: Error, has_displaced: bool) -> Result<()> {
        let command = self.with_rights(Command::Cancel(view));
        let (mut was_readable, mut is_in_doubt) = (false, false);
        let cancel = async {
            // No commit after the drop says whether it was. An interrupt's drop doesn't wait for a worker that can't tell.
            let look = || self.cluster.snapshot();
            let before = if cause.state == SqlState::REFUSED { persist(look).await } else { look().await };
            is_in_doubt = before.is_err();
            was_readable = before.is_ok_and(|it| it.has_had_readable(view));
            loop {
                let outcome = persist(|| self.cluster.command(command.clone())).await?;
                // A view that had just become ready is skipped, and may have failed since.
                let (snapshot, state) = self.committed_state(view).await?;
                was_readable |= snapshot.has_had_readable(view);
                if let None | Some(ViewState::Ready { .. }) = state {
                    // An index that views share outlives its name, but is then gone for the client.
                    let is_nameless = snapshot.catalog().get(view).is_some_and(|it| !it.is_named());
                    return Result::<_>::Ok((outcome, state.filter(|_| !is_nameless)));
                } else if let [reason] = &outcome.notices[..] {
                    return Err(SqlState::HAS_DEPENDENTS.error(reason));
                }
            }
        };
        let Ok(committed) = timeout(CANCEL_TIMEOUT, cancel).await else {
            let message = format!("{}, but the drop of {name} is not confirmed", cause.message);
            return Err(SqlState::OUTCOME_UNKNOWN.error(message));
        };
        let (outcome, None) = committed.map_err(|error| stays(&cause, name, &error.message))? else { return Ok(()) };
        outcome.notices.into_iter().for_each(|notice| self.notice(notice));
        let effect = match (has_displaced, was_readable) {
            (true, _) => Some("is as it was, but its earlier, unfinished replacement has been dropped"),
            (_, true) => Some("is dropped, but had been readable"),
            _ => is_in_doubt.then_some("is dropped, but may have been readable"),
        };
        Err(undone(cause, name, &outcome.relations, effect))
    }
}

/// What an error becomes in a wait that follows the commit of a whole transaction.
pub(super) fn beside_commit(error: Error) -> Error {
    SqlState::OUTCOME_UNKNOWN.error(format!("{}; the transaction's other changes are committed", error.message))
}

/// The error of a `CREATE` that has failed with `cause`, and whose relation can't be dropped.
pub(super) fn stays(cause: &Error, name: &str, reason: &str) -> Error {
    SqlState::OUTCOME_UNKNOWN.error(format!("{}, but {name} stays: {reason}", cause.message))
}

/// The error of a `CREATE` whose relations are gone, after its `Cancel` has `dropped` these. It is `cause` only if the statement has
/// left no trace: it had no other `effect`, and itself dropped them. A wait doesn't see every commit, so what another
/// statement has dropped may have been readable first.
pub(super) fn undone(cause: Error, name: &str, dropped: &[RelationId], effect: Option<&str>) -> Error {
    let trace = if dropped.is_empty() {
        "is gone, but may have been read or built on first"
    } else if let Some(effect) = effect {
        effect
    } else {
        return cause;
    };
    SqlState::OUTCOME_UNKNOWN.error(format!("{}; {name} {trace}", cause.message))
}

fn progress(view: &ViewStatus) -> String {
    let ViewStatus { name, rows_scanned, rows_total, .. } = view;
    if view.state == ViewState::Queued {
        return format!("materialized view \"{name}\" is queued");
    }
    let percent = (100 * rows_scanned).checked_div(*rows_total).unwrap_or(0).min(100);
    let mut line = format!("backfilling \"{name}\": {rows_scanned} of about {rows_total} rows ({percent}%)");
    if let Some(seconds) = view.eta_seconds {
        line += &format!(", about {seconds:.0} s left");
    }
    if let Some(cause) = &view.throttled_by {
        line += &format!(", throttled by {cause}");
    }
    line
}
