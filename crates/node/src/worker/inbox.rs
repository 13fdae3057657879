//! The writes that wait for a worker's next epoch, and then for the barrier that commits them.
//!
//! What is admitted goes into one epoch: the next data epoch, or the very next if a statement waits. So bounding
//! the inbox bounds the epoch, and gives clients backpressure. Its [credit gate](super::credit_gate) bounds the time,
//! and its capacity the memory. Much of an epoch's cost is fixed, so it asks for no data epoch before a write has to
//! wait for either.
//!
//! If quotas have fallen meanwhile, a stream's last batches stay for the epoch after, as if they had been admitted later. So
//! rows that turn costly make no two long epochs in a row. They stay only once, as they hold capacity that others may wait for.
//!
//! A write gets its receipt before this worker's upload for it begins. No commit can happen without that upload, so a
//! write whose receipt never comes has certainly not happened, and can be tried again.

use std::collections::{BTreeMap, BTreeSet};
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
use seamline_core::source_writer::Batch;
use seamline_core::write::{Action, Dml, Put, Replay, RowSizes, Transaction, Write};
use seamline_core::{Barrier, Catalog, Epoch, EpochReport, ProducerRates, RelationId, Result, SqlState, batches};
use seamline_dataflow::{Host, Quota, offsets};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::credit_gate::{CreditGate, Ticket};
use super::inflow::{Inflow, Rate};
use super::offsets::Key;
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
    /// Is told whenever an epoch has taken its writes.
    emptied: Notify,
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
    /// See [`EpochReport::inbox_time`].
    inbox_time: Duration,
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
    entries: Vec<Entry>,
    is_awaited: bool,
    is_hurried: bool,
}

/// A statement's write, or a batch.
struct Entry {
    batch: Batch,
    origin: Origin,
    /// What a producer's batch took for granted, and whether that has ceased to hold.
    binding: Binding,
    is_outdated: bool,
    /// Whether it goes into the next epoch whatever its quota, as it is awaited or has stayed once.
    is_overdue: bool,
    permit: CapacityPermit,
    receipt: oneshot::Sender<Receipt>,
    admitted_at: Instant,
}

/// Where a write comes from. The writes of one origin keep their order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Origin {
    Statements,
    Producer(Key),
    /// They count as one, as a connector's order can span tables and producers.
    Connectors,
}

impl Admitted {
    /// Takes all but the batches that [wait for](waiting_for) `paused` tables, and those after the last of their origin that `fits`.
    fn take_except(&mut self, paused: &[RelationId], mut fits: Vec<bool>) -> Vec<Entry> {
        let batches = self.entries.iter().map(|entry| (&entry.origin, &entry.batch));
        let (mut origins, are_paused) = (BTreeSet::from([&Origin::Statements]), waiting_for(paused, batches));
        for ((entry, fits), is_paused) in self.entries.iter_mut().zip(&mut fits).zip(are_paused).rev() {
            origins.extend((replace(&mut entry.is_overdue, true) || *fits).then_some(&entry.origin));
            *fits = origins.contains(&entry.origin) && !is_paused;
        }
        *self = Self { entries: take(&mut self.entries), ..Self::default() };
        let mut fits = fits.into_iter();
        self.entries.extract_if(.., |_| fits.next() == Some(true)).collect()
    }
}

/// Which of some `batches`, in their order, wait while tables are `paused`: those with an offset of such a table, and all later ones of
/// their origins.
fn waiting_for<'a>(paused: &[RelationId], batches: impl Iterator<Item = (&'a Origin, &'a Batch)>) -> Vec<bool> {
    let mut held = BTreeSet::new();
    let waits = |(origin, batch): (&'a Origin, &'a Batch)| {
        held.extend(batch.offsets.iter().any(|(table, ..)| paused.contains(table)).then_some(origin));
        held.contains(origin)
    };
    batches.map(waits).collect()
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
            emptied: Notify::new(),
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
            report.inbox_time = state.inbox_time;
            report.held_back = state.held_back;
            self.credit_gate.reckon(&state.taken_rows, self.inflow.period(), &state.taken_rates, report);
        }
    }

    /// Waits until the next epoch can take these `writes`, which are a batch of this `producer` if they have one.
    pub(super) async fn capacity_for(&self, writes: &[Write], producer: Option<&str>) -> Result<CapacityPermit> {
        let (mut rows_by_table, mut bytes) = (BTreeMap::new(), BYTES_PER_WRITE);
        for (table, rows) in writes.iter().flat_map(rows_of) {
            bytes += self.row_sizes.displaced_by(table, rows.num_rows()).max(batches::charge(&rows, 0));
            *rows_by_table.entry(table).or_default() += rows.num_rows() as u64;
        }
        rows_by_table.retain(|_, rows| *rows > 0);
        let _waiting = self.inflow.arrive(&rows_by_table);
        // Statements wait for this too, as a client whose statement has timed out sends the next.
        let _ = self.congested.subscribe().wait_for(|congested| !congested).await;
        let rows = tokio::select! {
            biased;
            () = self.closed.cancelled() => return Err(recovering()),
            Some(ticket) = self.pass_as_steady(producer, &rows_by_table) => ticket,
            ticket = self.credit_gate.pass(rows_by_table.clone(), || self.call_data_epoch()) => ticket,
        };
        let bytes = bytes.min(self.capacity) as u32;
        let mut capacity = pin!(self.free_capacity.clone().acquire_many_owned(bytes).map_err(|_| recovering()));
        if let Poll::Ready(capacity) = poll!(&mut capacity) {
            return Ok(CapacityPermit { bytes: capacity?, rows });
        }
        self.state.lock().iter_mut().for_each(|state| self.hurry_if_full(state));
        Ok(CapacityPermit { bytes: capacity.await?, rows })
    }

    /// Waits for an epoch in which these `rows` are within the steady rate of their `producer`, if they have one.
    async fn pass_as_steady(&self, producer: Option<&str>, rows: &BTreeMap<RelationId, u64>) -> Option<Ticket> {
        loop {
            let emptied = self.emptied.notified();
            if self.inflow.offer(producer?, rows)
                && let Some(ticket) = self.credit_gate.pass_steady(rows)
            {
                return Some(ticket);
            }
            emptied.await;
        }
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
        let batch = Batch { writes: vec![write], offsets: Vec::new() };
        Ok(self.admit(&mut state, capacity, batch, Origin::Statements, Binding::default()))
    }

    /// Treats all that has been admitted as a statement is: it goes into the very next epoch, which commits early.
    pub(super) fn hasten(&self) {
        if let Some(State { taken, next, .. }) = &mut *self.state.lock() {
            next.entries.iter_mut().for_each(|entry| entry.is_overdue = true);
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
            next.entries.iter_mut().for_each(|entry| entry.is_outdated |= entry.binding.check(catalog).is_err());
        }
    }

    /// The receipt has the outcome of the batch's first write. Its `binding` must hold in the [latest catalog](Self::note_catalog).
    pub(super) fn admit_batch(
        &self,
        capacity: CapacityPermit,
        batch: Batch,
        origin: Origin,
        binding: Binding,
    ) -> Pending {
        self.inflow.admit(producer_of(&batch), &capacity.rows.rows, capacity.bytes.num_permits());
        self.admit(&mut self.state.lock(), capacity, batch, origin, binding)
    }

    fn admit(
        &self,
        state: &mut Option<State>,
        permit: CapacityPermit,
        batch: Batch,
        origin: Origin,
        binding: Binding,
    ) -> Pending {
        let (receipt, pending) = oneshot::channel();
        if let Some(state) = state {
            let State { taken, next, .. } = state;
            if origin == Origin::Statements {
                self.await_commit(next, taken.next());
            }
            next.entries.push(Entry {
                batch,
                origin,
                binding,
                is_outdated: false,
                is_overdue: false,
                permit,
                receipt,
                admitted_at: Instant::now(),
            });
            self.hurry_if_full(state);
        }
        Pending(pending)
    }

    /// A bulk load should be limited by the work that it causes, not by the timer. A write that waits for capacity has been
    /// given what there was.
    fn hurry_if_full(&self, State { taken, next, .. }: &mut State) {
        let is_full = self.free_capacity.available_permits() == 0 || self.calls.load(Relaxed) > 0;
        if is_full && next.entries.iter().any(|it| !it.batch.writes.is_empty()) && !replace(&mut next.is_hurried, true)
        {
            self.leader.report(Progress::Needs(Need::DataEpoch, taken.next()));
        }
    }

    /// The writes of the barrier's epoch. Those admitted from now on are a later one's. So are the streams into `paused` tables, unless
    /// they could keep other writes waiting; and the batches that no longer fit, unless anyone waits for them.
    pub(super) fn take(&self, barrier: &Barrier, paused: &[RelationId]) -> Vec<Write> {
        let Some(state) = &mut *self.state.lock() else { return Vec::new() };
        if barrier.data_epoch {
            state.held_back = self.inflow.begin_data_epoch();
        }
        let is_last_chance = barrier.commit && state.next.entries.iter().any(|entry| entry.is_outdated);
        let is_due = barrier.data_epoch || is_last_chance || state.next.is_awaited && barrier.prepared.is_none();
        let has_room = self.free_capacity.available_permits() > self.capacity / 2 && self.calls.load(Relaxed) == 0;
        let paused = if has_room && !is_last_chance { paused } else { &[] };
        let mut entries = Vec::new();
        if is_due {
            let fits = match barrier.takes_all || is_last_chance {
                true => vec![true; state.next.entries.len()],
                false => self.credit_gate.still_fit(state.next.entries.iter().map(|entry| &entry.permit.rows)),
            };
            entries = state.next.take_except(paused, fits);
        }
        (state.taken, state.taken_rows, state.taken_rates) = (barrier.epoch, BTreeMap::new(), self.inflow.rates());
        state.inbox_time = entries.first().map_or(Duration::ZERO, |oldest| oldest.admitted_at.elapsed());
        let (mut writes, mut offsets) = (Vec::new(), BTreeMap::new());
        for Entry { batch, permit, receipt, .. } in entries {
            permit.rows.rows.iter().for_each(|&(table, rows)| *state.taken_rows.entry(table).or_default() += rows);
            if permit.rows.is_oversize {
                state.oversize = Some(permit.rows);
            }
            state.running.push((receipt, batch.writes.len()));
            writes.extend(batch.writes);
            offsets.extend(batch.offsets.into_iter().map(|(table, producer, offset)| ((table, producer), offset)));
        }
        self.emptied.notify_waiters();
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

/// The producer whose rate a batch counts toward.
pub(super) fn producer_of(batch: &Batch) -> &str {
    batch.offsets.first().map_or("", |(_, producer, _)| producer)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_batch_of_a_connector_overtakes_one_that_is_paused() {
        let batch = |tables: &[u32]| Batch {
            writes: Vec::new(),
            offsets: tables.iter().map(|&table| (RelationId(table), "log".into(), 1.into())).collect(),
        };
        let batches = [&[][..], &[1], &[1, 2], &[1], &[], &[3]].map(batch);
        let all = batches.iter().map(|it| (&Origin::Connectors, it)).chain([(&Origin::Statements, &batches[0])]);
        assert_eq!(waiting_for(&[RelationId(2)], all), [false, false, true, true, true, true, false]);
    }
}
