//! What every connector does around its sessions: it starts each from a commit, and says when upstream is down.

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use futures::future::Shared;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use seamline_core::binding::{Binding, Premise};
use seamline_core::catalog::{Expiry, Relation};
use seamline_core::cluster::{Acknowledgement, Command, Lag, Read, Snapshot};
use seamline_core::expr::{Pin, Selection};
use seamline_core::ipc::batch_of;
use seamline_core::source::{Secret, SourceState, UpstreamTypes};
use seamline_core::source_writer::{Batch, Offset, SourceWriter};
use seamline_core::{Catalog, Error, RelationId, Result, SqlState};

use crate::vault::Vault;

/// Upstream can't be reached, or won't serve. That may pass.
pub const DOWN: SqlState = SqlState::new("08006");

pub const RETRY_AFTER: Duration = Duration::from_secs(1);
/// The least time between two reports of a relation's lag.
const LAG_REPORT_PAUSE: Duration = Duration::from_millis(400);

/// One source's work on one worker, in one generation.
pub struct Job {
    pub source_writer: Arc<dyn SourceWriter>,
    pub vault: Vault,
    /// The catalog that its present session has its tables' settings from, if those can change.
    bound_to: Mutex<Arc<Catalog>>,
    last: Mutex<Option<Shared<Acknowledgement>>>,
    troubles: Mutex<BTreeMap<RelationId, String>>,
    /// For each relation whose lag it reports: as of when that is complete, if known, and when the next report may be made.
    lags: Mutex<BTreeMap<RelationId, (Option<Instant>, Instant)>>,
}

impl Job {
    pub fn new(source_writer: Arc<dyn SourceWriter>, vault: Vault) -> Self {
        let (bound_to, last, troubles, lags) = Default::default();
        Self { source_writer, vault, bound_to, last, troubles, lags }
    }

    pub async fn admit(&self, batch: Batch) -> Result<Shared<Acknowledgement>> {
        let acknowledgement = self.source_writer.admit(batch).await?.shared();
        *self.last.lock() = Some(acknowledgement.clone());
        Ok(acknowledgement)
    }

    /// A commit that has all that this job has admitted. A session that started from any other would repeat rows.
    pub async fn settled(&self) -> Result<Arc<dyn Snapshot>> {
        let last = self.last.lock().clone();
        if let Some(last) = last {
            if last.clone().now_or_never().is_none() {
                self.source_writer.hasten();
            }
            last.await?;
        }
        self.source_writer.snapshot().await
    }

    /// Says why a table's source is down, or that it is up. The cluster's own recoveries are no news about upstream.
    pub fn report(&self, table: RelationId, trouble: Option<&Error>) {
        if trouble.is_some_and(|error| error.state == SqlState::UNAVAILABLE) {
            return;
        }
        let (trouble, mut troubles) = (trouble.map(|error| error.message.clone()), self.troubles.lock());
        if troubles.get(&table) == trouble.as_ref() {
            return;
        }
        let was_down = match &trouble {
            Some(reason) => troubles.insert(table, reason.clone()),
            None => troubles.remove(&table),
        };
        match (&trouble, was_down) {
            (Some(reason), None) => tracing::warn!(table = table.0, "a source is down: {reason}"),
            (None, _) => tracing::info!(table = table.0, "a source is up again"),
            (Some(_), Some(_)) => {}
        }
        self.source_writer.report(table, trouble.clone());
        if trouble.is_some() && !self.lags.lock().contains_key(&table) {
            self.report_lag(table, None, None);
        }
    }

    /// Why it has last [reported](Self::report) a source or a sink as down, if that still is.
    pub fn trouble(&self, relation: RelationId) -> Option<String> {
        self.troubles.lock().get(&relation).cloned()
    }

    /// Says that a source or a sink has all that there was at some time, and lacks so many `messages`. Until such a time is known,
    /// its lag has no bound: the age is [`Duration::MAX`], which users see as NULL.
    pub fn report_lag(&self, relation: RelationId, complete_at: Option<Instant>, messages: Option<u64>) {
        let (now, mut lags) = (Instant::now(), self.lags.lock());
        let (since, due) = lags.entry(relation).or_insert((None, now));
        let is_first_bound = since.is_none() && complete_at.is_some();
        *since = complete_at.or(*since);
        if now >= *due || is_first_bound {
            *due = now + LAG_REPORT_PAUSE;
            let age = since.map_or(Duration::MAX, |since| now - since);
            self.source_writer.report_lag(relation, Some(Lag { age, messages }));
        }
    }

    /// Says that this worker has no part in a relation's lag.
    pub fn withdraw_lag(&self, relation: RelationId) {
        if self.lags.lock().remove(&relation).is_some() {
            self.source_writer.report_lag(relation, None);
        }
    }

    /// Puts a table in a state in which it is unreadable, and returns once that is committed.
    pub async fn suspend(&self, table: RelationId, state: SourceState) -> Result<()> {
        state.failure().inspect(|reason| tracing::warn!(table = table.0, "a source stops: {reason}"));
        state.recopy_reason().inspect(|reason| tracing::warn!(table = table.0, "a table is copied again: {reason}"));
        self.set_state(table, state).await
    }

    /// Moves a source on, and returns once that is committed.
    pub async fn set_state(&self, table: RelationId, state: SourceState) -> Result<()> {
        self.amend(table, Command::SetSourceState(table, state)).await
    }

    /// Replaces a source's settings and types, and returns once that is committed.
    pub async fn set_settings(&self, table: RelationId, settings: Secret, types: UpstreamTypes) -> Result<()> {
        self.amend(table, Command::SetSourceSettings(table, settings, types)).await
    }

    /// Has a command about a table carried out, unless `REFRESH TABLE` has replaced the settings that it rests on.
    pub async fn amend(&self, table: RelationId, command: Command) -> Result<()> {
        let binding = Binding::from_iter(self.bound_to.lock().get(table).map(|it| Premise::refreshes(table, it)));
        self.source_writer.amend(command.bound(binding)).await
    }

    /// A table as its present session has it.
    pub fn bound_table(&self, table: RelationId) -> Option<Arc<Relation>> {
        self.bound_to.lock().get(table).cloned()
    }

    /// Begins a session that takes its tables' settings from `catalog`.
    pub fn bind_to(&self, catalog: Arc<Catalog>) {
        *self.bound_to.lock() = catalog;
    }
}

/// Takes back its reports, which the table's next job, as after an adoption, doesn't know of.
impl Drop for Job {
    fn drop(&mut self) {
        self.troubles.get_mut().keys().for_each(|&table| self.source_writer.report(table, None));
        self.lags.get_mut().keys().for_each(|&relation| self.source_writer.report_lag(relation, None));
    }
}

/// Turns a panic into an error, so that a source whose input finds a bug shows as down.
pub async fn contained(session: impl Future<Output = Result<()>>) -> Result<()> {
    AssertUnwindSafe(session).catch_unwind().await.unwrap_or_else(|_| Err(panicked()))
}

pub fn panicked() -> Error {
    SqlState::INTERNAL.error("the connector has panicked; the worker's log says where")
}

/// A table's last offsets, by producer.
pub async fn offsets(snapshot: &dyn Snapshot, table: RelationId) -> Result<BTreeMap<String, Offset>> {
    let pin = Pin { column: 0, values: batch_of(vec![Arc::new(Int64Array::from(vec![i64::from(table.0)]))], 1) };
    let selection = Selection { pins: vec![pin], ..Selection::default() };
    let streams = snapshot.read(Read { relation: RelationId::OFFSETS, selection, columns: vec![0, 1, 2, 3] }).await?;
    let batches: Vec<RecordBatch> = stream::iter(streams).flatten().try_collect().await?;
    let mut offsets = BTreeMap::new();
    for batch in batches {
        let [tables, lasts] = [0, 2].map(|column| batch.column(column).as_primitive::<Int64Type>());
        for row in (0..batch.num_rows()).filter(|&row| tables.value(row) == i64::from(table.0)) {
            let history_token = batch.column(3).as_binary::<i32>().value(row).to_vec();
            let offset = Offset { last: lasts.value(row) as u64, history_token };
            offsets.insert(batch.column(1).as_string::<i32>().value(row).to_owned(), offset);
        }
    }
    offsets.remove(Expiry::RETIRED_PRODUCER);
    Ok(offsets)
}
