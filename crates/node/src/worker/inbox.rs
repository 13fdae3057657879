//! The writes that wait for a worker's next epoch, and then for the barrier that commits them.
//!
//! All that is admitted goes into one epoch: the next data epoch, or the very next if a statement waits. So bounding
//! the inbox bounds the epoch, and gives clients backpressure. Its [credit gate](super::credit_gate) bounds the time,
//! and its capacity the memory. Much of an epoch's cost is fixed, so it asks for no data epoch before a write has to
//! wait for either.
//!
//! A write gets its receipt before this worker's upload for it begins. No commit can happen without that upload, so a
//! write whose receipt never comes has certainly not happened, and can be tried again.

use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::{TryFutureExt, poll};
use parking_lot::Mutex;
use seamline_control::message::{Need, Progress, Start};
use seamline_core::binding::Binding;
use seamline_core::source_writer::{Batch, Offset};
use seamline_core::write::{Action, Dml, Put, Replay, RowSizes, Transaction, Write};
use seamline_core::{Barrier, Catalog, Epoch, EpochReport, ProducerRates, RelationId, Result, SqlState, batches};
use seamline_dataflow::{Host, Quota, offsets};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};
use tokio_util::sync::CancellationToken;

use super::credit_gate::{CreditGate, Ticket};
use super::inflow::{Inflow, Rate};
use super::producers::Key;
use super::recovering;
use super::reporter::Reporter;

/// The most bytes of writes in one worker's epoch, for each of its threads and for two at least, unless one write alone is
/// larger. A 64th of the worker's memory bounds them too.
const MAX_BYTES_PER_THREAD: u64 = 32 << 20;
/// What a write counts for besides its rows.
const BYTES_PER_WRITE: usize = 1024;

/// The rows that a write wrote, or why it did nothing; and the epoch whose commit will make that final.
pub(super) type Receipt = (Result<u64>, Epoch);

/// Who waits for a receipt, and for how many writes.
type Writer = (oneshot::Sender<Receipt>, usize);

/// A share of the next epoch.
pub(super) struct CapacityPermit {
    bytes: OwnedSemaphorePermit,
    rows: Ticket,
}

/// A write's call for an early data epoch, for as long as it waits for one.
struct Call<'a>(&'a AtomicUsize);

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

pub(super) struct Inbox {
    /// As of the last epoch.
    pub(super) row_sizes: RowSizes,
    leader: Reporter,
    free_capacity: Arc<Semaphore>,
    /// In bytes.
    pub(super) capacity: usize,
    credit_gate: CreditGate,
    inflow: Inflow,
    /// How many [`Call`]s there are.
    calls: AtomicUsize,
    closed: CancellationToken,
    /// See [`Barrier::congested`]. So it is too while the store lacks its reserve, and until that is known.
    congested: watch::Sender<bool>,
    /// None once it is closed.
    state: Mutex<Option<State>>,
}

#[derive(Default)]
struct State {
    /// The last epoch that was taken, and how many of those so far commit.
    taken: Epoch,
    commits: u64,
    next: Admitted,
    /// The rows of the last epoch that was taken, and their tables' rates then.
    taken_rows: BTreeMap<RelationId, u64>,
    taken_rates: BTreeMap<RelationId, Rate>,
    /// See [`EpochReport::held_back`].
    held_back: Duration,
    /// That of an oversize write in the epoch being run. Only its end shows whether the table can take another.
    oversize: Option<Ticket>,
    /// Who waits for the epoch being run, and who for the next barrier that commits.
    running: Vec<Writer>,
    run: Vec<(oneshot::Sender<Receipt>, Result<u64>)>,
}

#[derive(Default)]
struct Admitted {
    writes: Vec<Write>,
    writers: Vec<Writer>,
    permits: Vec<CapacityPermit>,
    /// For each writer that is a stream, its table.
    streams: Vec<Option<RelationId>>,
    offsets: BTreeMap<Key, Offset>,
    /// What the producers' batches took for granted, and whether any of that has ceased to hold.
    bindings: Vec<Binding>,
    is_outdated: bool,
    is_awaited: bool,
    is_hurried: bool,
}

impl Admitted {
    /// Takes all but the batches of the streams into `paused` tables.
    fn take_except(&mut self, paused: &[RelationId]) -> Self {
        let mut all = take(self);
        if paused.is_empty() {
            return all;
        }
        self.bindings = all.bindings;
        self.offsets.extend(all.offsets.extract_if(.., |(table, _), _| paused.contains(table)));
        let (mut taken, mut writes) = (Self { offsets: all.offsets, ..Self::default() }, all.writes.into_iter());
        for ((writer, permit), stream) in all.writers.into_iter().zip(all.permits).zip(all.streams) {
            let to = if stream.is_some_and(|table| paused.contains(&table)) { &mut *self } else { &mut taken };
            to.writes.extend(writes.by_ref().take(writer.1));
            to.writers.push(writer);
            to.permits.push(permit);
            to.streams.push(stream);
        }
        self.is_outdated = all.is_outdated;
        taken
    }
}

impl Inbox {
    pub(super) fn new(terms: &Start, host: &Host, inflow: Inflow, leader: Reporter) -> Self {
        let max_bytes = (MAX_BYTES_PER_THREAD * host.threads.max(2) as u64).min(u32::MAX.into());
        let capacity = (host.memory_bytes / 64).clamp(BYTES_PER_WRITE as u64, max_bytes) as usize;
        inflow.resume(terms.producer_rates.clone(), capacity);
        Self {
            row_sizes: RowSizes::default(),
            leader,
            free_capacity: Arc::new(Semaphore::new(capacity)),
            capacity,
            credit_gate: CreditGate::default(),
            inflow,
            calls: AtomicUsize::new(0),
            closed: CancellationToken::new(),
            congested: watch::Sender::new(true),
            state: Mutex::new(Some(State { taken: terms.epoch(), ..State::default() })),
        }
    }

    pub(super) fn set_congested(&self, is_congested: bool) {
        let state = self.state.lock();
        self.congested.send_replace(is_congested && state.is_some());
    }

    pub(super) fn set_quotas(&self, quotas: BTreeMap<RelationId, Quota>) {
        quotas
            .iter()
            .filter(|(_, quota)| quota.is_backpressured)
            .for_each(|(&table, _)| self.inflow.forget_rate(table));
        self.credit_gate.set(quotas, self.inflow.rates());
    }

    pub(super) fn producer_rates(&self) -> ProducerRates {
        self.inflow.producer_rates()
    }

    /// Adds what it knows to the `report` of the epoch that was taken last.
    pub(super) fn complete(&self, report: &mut EpochReport) {
        if let Some(state) = &*self.state.lock() {
            report.held_back = state.held_back;
            self.credit_gate.reckon(&state.taken_rows, self.inflow.period(), &state.taken_rates, report);
        }
    }

    pub(super) async fn capacity_for(&self, writes: &[Write]) -> Result<CapacityPermit> {
        let (mut rows_by_table, mut bytes) = (BTreeMap::new(), BYTES_PER_WRITE);
        for (table, rows) in writes.iter().flat_map(rows_of) {
            bytes += self.row_sizes.displaced_by(table, rows.num_rows()).max(batches::charge(&rows, 0));
            *rows_by_table.entry(table).or_default() += rows.num_rows() as u64;
        }
        rows_by_table.retain(|_, rows| *rows > 0);
        let _waiting = self.inflow.arrive(&rows_by_table);
        // Statements wait for this too, as a client whose statement has timed out sends the next.
        let _ = self.congested.subscribe().wait_for(|congested| !congested).await;
        let passing = self.credit_gate.pass(rows_by_table.clone(), || self.call_data_epoch());
        let rows = self.closed.run_until_cancelled(passing).await.ok_or_else(recovering)?;
        let bytes = bytes.min(self.capacity) as u32;
        let mut capacity = pin!(self.free_capacity.clone().acquire_many_owned(bytes).map_err(|_| recovering()));
        if let Poll::Ready(capacity) = poll!(&mut capacity) {
            return Ok(CapacityPermit { bytes: capacity?, rows });
        }
        self.state.lock().iter_mut().for_each(|state| self.hurry_if_full(state));
        Ok(CapacityPermit { bytes: capacity.await?, rows })
    }

    fn call_data_epoch(&self) -> Call<'_> {
        self.calls.fetch_add(1, Relaxed);
        self.state.lock().iter_mut().for_each(|state| self.hurry_if_full(state));
        Call(&self.calls)
    }

    /// How many barriers that commit have come.
    pub(super) fn commits(&self) -> u64 {
        self.state.lock().as_ref().map_or(0, |state| state.commits)
    }

    /// Fails if there have been more than so many `commits`.
    pub(super) fn check_not_overtaken(&self, commits: Option<u64>) -> Result<()> {
        check_not_overtaken(self.state.lock().as_ref(), commits)
    }

    /// It is postponed if there have been more than so many `commits`.
    pub(super) fn admit_statement(
        &self,
        capacity: CapacityPermit,
        write: Write,
        commits: Option<u64>,
    ) -> Result<Pending> {
        let mut state = self.state.lock();
        check_not_overtaken(state.as_ref(), commits)?;
        Ok(self.admit(&mut state, capacity, vec![write], |next, epoch| {
            next.streams.push(None);
            self.await_commit(next, epoch);
        }))
    }

    /// Treats all that has been admitted as a statement is: it goes into the very next epoch, which commits early.
    pub(super) fn hasten(&self) {
        if let Some(State { taken, next, .. }) = &mut *self.state.lock() {
            self.await_commit(next, taken.next());
        }
    }

    fn await_commit(&self, next: &mut Admitted, epoch: Epoch) {
        if !replace(&mut next.is_awaited, true) {
            self.leader.report(Progress::Needs(Need::Commit, epoch));
        }
    }

    /// Must be called with each new catalog, before its epoch is taken. A batch can't be refused once it has its offset. So if its
    /// binding no longer holds, it goes into the commit that has the change, and counts as before that.
    pub(super) fn note_catalog(&self, catalog: &Catalog) {
        if let Some(State { next, .. }) = &mut *self.state.lock() {
            next.is_outdated |= next.bindings.iter().any(|binding| binding.check(catalog).is_err());
        }
    }

    /// The receipt has the outcome of the batch's first write. Its `binding` must hold in the [latest catalog](Self::note_catalog).
    pub(super) fn admit_batch(
        &self,
        capacity: CapacityPermit,
        Batch { writes, offsets }: Batch,
        binding: Binding,
    ) -> Pending {
        let producer = offsets.first().map_or("", |(_, producer, _)| producer);
        self.inflow.admit(producer, &capacity.rows.rows, capacity.bytes.num_permits());
        let table = offsets.first().map(|&(table, ..)| table);
        let offsets = offsets.into_iter().map(|(table, producer, offset)| ((table, producer), offset));
        self.admit(&mut self.state.lock(), capacity, writes, |next, _| {
            next.streams.push(table);
            next.offsets.extend(offsets);
            if next.bindings.last() != Some(&binding) {
                next.bindings.push(binding);
            }
        })
    }

    fn admit(
        &self,
        state: &mut Option<State>,
        capacity: CapacityPermit,
        writes: Vec<Write>,
        also: impl FnOnce(&mut Admitted, Epoch),
    ) -> Pending {
        let (writer, receipt) = oneshot::channel();
        if let Some(state) = state {
            let State { taken, next, .. } = state;
            next.writers.push((writer, writes.len()));
            next.writes.extend(writes);
            next.permits.push(capacity);
            also(next, taken.next());
            self.hurry_if_full(state);
        }
        Pending(receipt)
    }

    /// A bulk load should be limited by the work that it causes, not by the timer. A write that waits for capacity has been
    /// given what there was.
    fn hurry_if_full(&self, State { taken, next, .. }: &mut State) {
        let is_full = self.free_capacity.available_permits() == 0 || self.calls.load(Relaxed) > 0;
        if is_full && !next.writes.is_empty() && !replace(&mut next.is_hurried, true) {
            self.leader.report(Progress::Needs(Need::DataEpoch, taken.next()));
        }
    }

    /// The writes of the barrier's epoch. Those admitted from now on are a later one's. So are the streams into `paused` tables, unless
    /// they could keep other writes waiting.
    pub(super) fn take(&self, barrier: &Barrier, paused: &[RelationId]) -> Vec<Write> {
        let Some(state) = &mut *self.state.lock() else { return Vec::new() };
        if barrier.data_epoch {
            state.held_back = self.inflow.begin_data_epoch();
        }
        let is_last_chance = barrier.commit && state.next.is_outdated;
        let is_due = barrier.data_epoch || is_last_chance || state.next.is_awaited && barrier.prepared.is_none();
        let has_room = self.free_capacity.available_permits() > self.capacity / 2 && self.calls.load(Relaxed) == 0;
        let paused = if has_room && !is_last_chance { paused } else { &[] };
        let Admitted { mut writes, writers, offsets, permits, .. } =
            if is_due { state.next.take_except(paused) } else { Admitted::default() };
        (state.taken_rows, state.taken_rates) = (BTreeMap::new(), self.inflow.rates());
        for &(table, rows) in permits.iter().flat_map(|capacity| &capacity.rows.rows) {
            *state.taken_rows.entry(table).or_default() += rows;
        }
        state.oversize = permits.into_iter().map(|capacity| capacity.rows).find(|rows| rows.is_oversize);
        (state.taken, state.running) = (barrier.epoch, writers);
        state.commits += u64::from(barrier.commit);
        writes.extend(offsets.iter().map(|((table, name), offset)| Write::Put(offsets::put(*table, name, offset))));
        writes
    }

    /// Takes the outcomes of the writes that were taken last. An error means that
    /// the epoch must not commit.
    pub(super) fn settle(&self, barrier: &Barrier, outcomes: Vec<Result<u64>>) -> Result<()> {
        let mut state = self.state.lock();
        let state = state.as_mut().ok_or_else(recovering)?;
        let mut outcomes = outcomes.into_iter();
        for (writer, writes) in state.running.drain(..) {
            state.run.push((writer, outcomes.by_ref().take(writes).reduce(|first, _| first).unwrap_or(Ok(0))));
        }
        outcomes.try_for_each(|offset_written| offset_written.map(drop))?;
        if barrier.commit {
            state.run.drain(..).for_each(|(writer, outcome)| drop(writer.send((outcome, barrier.epoch))));
        }
        state.oversize = None;
        Ok(())
    }

    /// Turns away all who wait, and all who come.
    pub(super) fn close(&self) {
        let _waiting = self.state.lock().take();
        self.free_capacity.close();
        self.closed.cancel();
        self.congested.send_replace(false);
    }
}

fn check_not_overtaken(state: Option<&State>, commits: Option<u64>) -> Result<()> {
    if state.zip(commits).is_some_and(|(state, commits)| state.commits > commits) {
        return Err(SqlState::POSTPONED.error("a commit has overtaken the write"));
    }
    Ok(())
}

/// The rows that a write brings, each with their table.
fn rows_of(write: &Write) -> Vec<(RelationId, RecordBatch)> {
    match write {
        Write::Put(Put { table, rows, .. })
        | Write::Replay(Replay { put: Put { table, rows, .. }, .. })
        | Write::Dml(Dml { table, action: Action::Insert { rows, .. }, .. }) => vec![(*table, rows.clone())],
        Write::Dml(_) => Vec::new(),
        Write::Transaction(Transaction { steps, puts, .. }) => {
            let steps =
                steps.iter().flat_map(|(&table, steps)| steps.iter().map(move |it| (table, it.rows.to_batch())));
            steps.chain(puts.iter().map(|put| (put.table, put.rows.clone()))).collect()
        }
    }
}

/// A write that has been admitted.
pub(super) struct Pending(oneshot::Receiver<Receipt>);

impl Pending {
    pub(super) async fn receipt(self) -> Result<Receipt> {
        self.0.await.map_err(|_| recovering())
    }
}
