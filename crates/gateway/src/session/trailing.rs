//! Statements that read a view that trails. Whichever way one goes, all that it reads is of one committed epoch.
//!
//! * With `allow_stale_reads`, a query of that view alone runs at the last commit that had it whole. Only the view is kept
//!   of that commit, so it can't serve a transaction that reads one epoch.
//! * A transaction that has already read its epoch can't move on, so it computes the view's query at that epoch. A view
//!   that fails on any row can't be read, so a statement that would skip rows first has the whole view computed.
//! * Any other statement waits for a commit that has the view whole, and runs at that.
//!
//! A copy of a cluster trails in another way: an early commit detaches the original's sources. A statement that would show
//! or adopt them waits for that.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use seamline_connectors::awaits_detaching;
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Command, Snapshot};
use seamline_core::{Catalog, RelationId, Result, SqlState};
use seamline_sql::{Context, Parsed, Statement, Statistics, error_check};
use tokio::time::{Instant, timeout, timeout_at};

use super::deepening::awaits_levels;
use super::{Parameter, Planned, Session};
use crate::guard::compute_nearby;

/// How long to wait for news of a commit before asking the log, as a worker that is cut off hears none.
const QUIET: Duration = Duration::from_secs(1);
/// How long a worker's statements wait for sources to be detached, as commits may have stopped. Those that only show
/// them wait once in its life. One that would adopt them waits each time, and then fails.
const MAX_DETACHING: Duration = Duration::from_secs(20);
/// How long a statement that needs part of a trailing view lets the whole be computed. A view may trail because that is endless.
const MAX_ERROR_CHECK: Duration = Duration::from_secs(20);

/// The views that trail among these relations, and among what those views read at any depth.
fn trailing_beneath(
    relations: &BTreeSet<RelationId>,
    catalog: &Catalog,
    trails: impl Fn(RelationId) -> bool,
) -> BTreeSet<RelationId> {
    let (mut found, mut pending) = (BTreeSet::new(), Vec::from_iter(relations.iter().copied()));
    while let Some(id) = pending.pop() {
        if trails(id) && found.insert(id) {
            pending.extend(catalog.get(id).into_iter().flat_map(|view| view.upstream()));
        }
    }
    found.retain(|&id| catalog.get(id).is_some_and(|view| view.index().is_none()));
    found
}

/// Whether a view's earlier rows have the columns and the unique keys that a read relies on now. A replacement may change those.
fn reads_alike(then: &Relation, now: &Relation) -> bool {
    let is_unchanged = then.evolution.version == now.evolution.version && then.columns == now.columns;
    is_unchanged || then.view().map(|view| view.built_as) == now.view().map(|view| view.built_as)
}

impl Session {
    /// Plans a statement. Returns it with a snapshot at which all that it reads can be read.
    pub(super) async fn plan_readable(
        &mut self,
        parsed: &Parsed,
        parameters: Vec<Parameter>,
    ) -> Result<(Planned, Arc<dyn Snapshot>)> {
        let (parameters, mut has_told) = (Arc::<[_]>::from(parameters), false);
        let planning = |statistics: Option<Statistics>| {
            let (parsed, parameters) = (parsed.clone(), parameters.clone());
            move |context: &Context| {
                let planned = parsed.plan_with(context, &parameters, statistics.as_ref());
                planned.map(|(statement, binding)| Planned { statement, binding, rows: None })
            }
        };
        let mut adopting_deadline = None;
        loop {
            let snapshot = self.snapshot().await?;
            let catalog = self.transaction().held.catalog(snapshot.catalog()).await?;
            let work = self.with_context(catalog.clone(), &*snapshot, planning(None));
            let planned = async { compute_nearby(parsed.is_short(&parameters), work?).await }.await;
            // An error too, such as that a table is missing, is an answer from the snapshot.
            if !planned.as_ref().is_ok_and(|planned| planned.statement.reads_only_status())
                && !self.confirm_snapshot(&*snapshot).await?
            {
                self.move_on_from(snapshot).await;
                continue;
            }
            let mut planned = planned?;
            self.authorize(&planned, &catalog, snapshot.catalog()).await?;
            self.transaction().held.admit(&planned.statement, parsed.tag(), &catalog)?;
            self.isolate(&planned, parsed.tag(), &snapshot).await?;
            self.withholds_values = self.permit.as_ref().is_some_and(|it| it.scans_hidden_rows);
            if matches!(planned.statement, Statement::Command(Command::AdoptSources)) && !self.has_read_its_epoch() {
                let deadline = *adopting_deadline.get_or_insert_with(|| Instant::now() + MAX_DETACHING);
                if timeout_at(deadline, awaits_detaching(&catalog, &self.vault)).await != Ok(false) {
                    if Instant::now() >= deadline {
                        let reason =
                            "the other cluster's sources are yet to be detached, so none was adopted: try again";
                        return Err(SqlState::UNAVAILABLE.error(reason));
                    }
                    self.move_on_from(snapshot).await;
                    continue;
                }
            } else if planned.statement.shows_sources()
                && !self.has_read_its_epoch()
                && let deadline = *self.detaching_deadline.get_or_init(|| Instant::now() + MAX_DETACHING)
                && Instant::now() < deadline
                && timeout_at(deadline, awaits_detaching(&catalog, &self.vault)).await == Ok(true)
            {
                self.move_on_from(snapshot).await;
                continue;
            }
            if !self.has_read_its_epoch() && awaits_levels(&*snapshot, planned.statement.relations()).await? {
                self.move_on_from(snapshot).await;
                continue;
            }
            let snapshot = self.with_own_changes(&planned.statement, snapshot).await?;
            if let Statement::Query(query) = &planned.statement
                && let Some(rows) = self.look_up(parsed, &parameters, query, &*snapshot).await?
            {
                return Ok((Planned { rows: Some(rows), ..planned }, snapshot));
            }
            if let Some(statistics) = planned.statement.statistics(&*snapshot).await {
                planned = self.in_context(catalog.clone(), &*snapshot, planning(Some(statistics))).await?;
            }
            let Some(trailing) = snapshot.trailing().filter(|it| it.views().next().is_some()) else {
                return Ok((planned, snapshot));
            };
            let relations = planned.statement.relations();
            // A view that is not ready fails the statement, so nothing is waited for or computed in its place.
            let are_ready = relations.iter().all(|&id| catalog.get(id).is_none_or(|relation| relation.is_ready()));
            let first_trailing = relations.iter().find_map(|&id| Some((id, trailing.cause(id)?)));
            let Some((view, cause)) = first_trailing.filter(|_| are_ready) else {
                return Ok((planned, snapshot));
            };
            let (name, cause) = (&catalog.get(view).expect("it was bound there").name, cause.name());
            let notice = |what: &str| format!("materialized view \"{name}\" trails, throttled by {cause}; {what}");

            if self.settings.allow_stale_reads()
                && !self.transaction().reads_one_epoch()
                && self.transaction().held.reads.is_none()
                && planned.statement.only_reads()
                && relations.len() == 1
                && let Some(whole) = snapshot.last_whole(view).await?
                && whole.catalog().get(view).zip(catalog.get(view)).is_some_and(|(then, now)| reads_alike(then, now))
            {
                return Ok((self.in_context(catalog.clone(), &*whole, planning(None)).await?, whole));
            }
            if self.has_read_its_epoch() {
                if matches!(planned.statement, Statement::Verify(_)) {
                    return Ok((planned, snapshot));
                }
                self.notice(notice("computing its query at this transaction's epoch"));
                let plain = Arc::new(catalog.with_plain_views(trailing.views()));
                let planned = self.in_context(plain.clone(), &*snapshot, planning(None)).await?;
                let is_whole = matches!(&planned.statement, Statement::Query(query) if query.computes_whole_view());
                let mut unchecked = trailing_beneath(&relations, &catalog, |id| trailing.cause(id).is_some());
                // The statement's own errors would quote the view's upstream as they are.
                let may_quote = self.actor().rights(&catalog)?.may_see_rows_behind(view);
                unchecked.retain(|&id| !(is_whole && may_quote && relations.len() == 1 && id == view));
                // Upstream first, so that each error is put down to the view that raises it.
                let in_order = catalog.in_dependency_order().into_iter().map(|(id, _)| id);
                for id in Vec::from_iter(in_order.filter(|id| unchecked.contains(id))) {
                    self.check_for_errors(id, &plain, &snapshot).await?;
                }
                return Ok((planned, snapshot));
            }
            if !std::mem::replace(&mut has_told, true) {
                self.notice(notice("waiting for it to catch up"));
            }
            self.move_on_from(snapshot).await;
        }
    }

    /// Fails if a trailing view would at the transaction's epoch, or if that takes too long to find out. `plain` has it as a plain view.
    async fn check_for_errors(
        &mut self,
        view: RelationId,
        plain: &Arc<Catalog>,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<()> {
        let checks = self.transaction().pin.as_ref().map_or(&[][..], |pin| &pin.error_checks);
        if let Some((_, outcome)) = checks.iter().find(|(id, _)| *id == view) {
            return outcome.clone();
        }
        let name = plain.get(view).expect("it was bound there").name.clone();
        let too_costly = SqlState::CONFLICT.error(format!(
            "materialized view \"{name}\" trails, and is too costly to compute at this transaction's epoch: \
             begin again, and read the view first"
        ));
        let mut outcome = Ok(());
        if let Some(query) = self.in_context(plain.clone(), &**snapshot, move |it| error_check(it, &name)).await? {
            let running = query.run(self.cluster.clone(), snapshot.clone());
            let whole = self.evaluate(async { running.await?.try_collect::<Vec<_>>().await });
            outcome = timeout(MAX_ERROR_CHECK, whole).await.unwrap_or(Err(too_costly)).map(drop);
            outcome = outcome.map_err(|it| if it.is_of_a_row() { plain.failure_of_view(view, it) } else { it });
        }
        self.transaction().pin.iter_mut().for_each(|pin| pin.error_checks.push((view, outcome.clone())));
        outcome
    }

    fn has_read_its_epoch(&mut self) -> bool {
        self.transaction().pin.as_ref().is_some_and(|pin| pin.is_used)
    }

    /// Lets go of a commit, and waits a while for a later one.
    pub(super) async fn move_on_from(&mut self, snapshot: Arc<dyn Snapshot>) {
        let epoch = snapshot.epoch();
        drop(snapshot);
        (self.transaction().pin, self.recent) = (None, None);
        let _ = timeout(QUIET, self.cluster.commit_after(epoch)).await;
    }
}
