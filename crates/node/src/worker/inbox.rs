//! The writes that wait for a worker's next epoch, and then for the barrier that commits them.
//!
//! All that is admitted goes into one epoch: the next intake, or the very next if a statement waits. So bounding the inbox
//! bounds the epoch, and gives clients backpressure. Much of an epoch's cost is fixed, so it asks for no intake before it
//! is full, and it grows for as long as it is full: larger epochs are how a cluster that is behind catches up.
//!
//! A write gets its receipt before this worker's upload for it begins. No commit can happen without that upload, so a
//! write whose receipt never comes has certainly not happened, and can be tried again.

use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, SystemTime};

use futures::{TryFutureExt, poll};
use parking_lot::Mutex;
use seamline_control::message::{Need, Progress};
use seamline_core::inlet::{Batch, Offset};
use seamline_core::write::{Action, Edit, Put, Replay, RowSizes, Write};
use seamline_core::{Barrier, Epoch, EpochReport, Result, SqlState, batches};
use seamline_dataflow::offsets;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};

use super::producers::Key;
use super::recovering;
use super::reporter::Reporter;

/// The most bytes of writes in one worker's epoch while the cluster keeps up, for each of its threads and for two at
/// least, unless one write alone is larger. So an epoch takes about as long on a worker of any size.
const BASE_BYTES_PER_THREAD: u64 = 8 << 20;
/// The capacity doubles in this time while intakes find it full, and halves as fast while they find it half empty. That is
/// slow, as an epoch twice as long also makes every statement wait twice as long, which a short burst isn't worth.
const DOUBLING_TIME: Duration = Duration::from_secs(20);
/// The most that it grows to, as a multiple. A 32nd of the worker's memory bounds it too.
const MAX_GROWTH: u64 = 4;
/// The same while a view is backfilling or trails. A pause, a cancellation or a drop of it waits for the running epoch.
const MAX_GROWTH_BESIDE_BACKFILL: usize = 2;

/// What a write counts for besides its rows.
const BYTES_PER_WRITE: usize = 1024;

/// The rows that a write wrote, or why it did nothing; and the epoch whose commit will make that final.
pub(super) type Receipt = (Result<u64>, Epoch);

/// Who waits for a receipt, and for how many writes.
type Writer = (oneshot::Sender<Receipt>, usize);

/// A share of the next epoch.
pub(super) type Room = OwnedSemaphorePermit;

pub(super) struct Inbox {
    /// As of the last epoch.
    pub(super) row_sizes: RowSizes,
    leader: Reporter,
    room: Arc<Semaphore>,
    /// The capacity in bytes while the cluster keeps up, and the most that it grows to.
    pub(super) capacity: usize,
    max_capacity: usize,
    /// See [`Barrier::congested`].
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
    /// The bytes by which the capacity has grown, as of the intake at this time.
    grown: usize,
    resized_at: Option<SystemTime>,
    /// Whether a view was backfilling or trailing at the end of the last epoch.
    has_backfill: bool,
    /// Who waits for the epoch being run, and who for the next barrier that commits.
    running: Vec<Writer>,
    run: Vec<(oneshot::Sender<Receipt>, Result<u64>)>,
}

#[derive(Default)]
struct Admitted {
    writes: Vec<Write>,
    writers: Vec<Writer>,
    rooms: Vec<Room>,
    offsets: BTreeMap<Key, Offset>,
    is_awaited: bool,
    is_hurried: bool,
}

impl Inbox {
    pub(super) fn new(start: Epoch, memory_bytes: u64, threads: usize, leader: Reporter) -> Self {
        let base_bytes = BASE_BYTES_PER_THREAD * threads.max(2) as u64;
        let capacity = (memory_bytes / 64).clamp(BYTES_PER_WRITE as u64, base_bytes) as usize;
        Self {
            row_sizes: RowSizes::default(),
            leader,
            room: Arc::new(Semaphore::new(capacity)),
            capacity,
            max_capacity: capacity.max((memory_bytes / 32).min(MAX_GROWTH * base_bytes) as usize),
            congested: watch::Sender::new(false),
            state: Mutex::new(Some(State { taken: start, ..State::default() })),
        }
    }

    /// Every write waits for this. Statements do too, as a client whose statement has timed out sends the next.
    pub(super) async fn uncongested(&self) {
        let _ = self.congested.subscribe().wait_for(|congested| !congested).await;
    }

    pub(super) async fn room_for(&self, writes: &[Write]) -> Result<Room> {
        let bytes: usize = writes.iter().map(|write| self.bytes_of(write)).sum();
        let bytes = (bytes + BYTES_PER_WRITE).min(self.capacity) as u32;
        let mut room = pin!(self.room.clone().acquire_many_owned(bytes).map_err(|_| recovering()));
        if let Poll::Ready(room) = poll!(&mut room) {
            return room;
        }
        self.state.lock().iter_mut().for_each(|state| self.hurry_if_full(state));
        room.await
    }

    /// The size of a write's rows, or of those that it displaces if that is more.
    fn bytes_of(&self, write: &Write) -> usize {
        let (Write::Put(Put { rows, .. })
        | Write::Replay(Replay { put: Put { rows, .. }, .. })
        | Write::Edit(Edit { action: Action::Insert { rows, .. }, .. })) = write
        else {
            return 0;
        };
        self.row_sizes.displaced_by(write.table(), rows.num_rows()).max(batches::charge(rows, 0))
    }

    /// How many barriers that commit have come.
    pub(super) fn commits(&self) -> u64 {
        self.state.lock().as_ref().map_or(0, |state| state.commits)
    }

    /// It is postponed if there have been more than so many `commits`.
    pub(super) fn admit_statement(&self, room: Room, write: Write, commits: Option<u64>) -> Result<Pending> {
        let mut state = self.state.lock();
        if state.as_ref().zip(commits).is_some_and(|(state, commits)| state.commits > commits) {
            return Err(SqlState::POSTPONED.error("a commit has overtaken the write"));
        }
        Ok(self.admit(&mut state, room, vec![write], |next, epoch| self.await_commit(next, epoch)))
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

    /// The receipt has the outcome of the batch's first write.
    pub(super) fn admit_batch(&self, room: Room, Batch { writes, offsets }: Batch) -> Pending {
        let offsets = offsets.into_iter().map(|(table, producer, offset)| ((table, producer), offset));
        self.admit(&mut self.state.lock(), room, writes, |next, _| next.offsets.extend(offsets))
    }

    fn admit(
        &self,
        state: &mut Option<State>,
        room: Room,
        writes: Vec<Write>,
        also: impl FnOnce(&mut Admitted, Epoch),
    ) -> Pending {
        let (writer, receipt) = oneshot::channel();
        if let Some(state) = state {
            let State { taken, next, .. } = state;
            next.writers.push((writer, writes.len()));
            next.writes.extend(writes);
            next.rooms.push(room);
            also(next, taken.next());
            self.hurry_if_full(state);
        }
        Pending(receipt)
    }

    /// A bulk load should be limited by the work that it causes, not by the timer. A write that waits for room has been
    /// given what there was.
    fn hurry_if_full(&self, State { taken, next, .. }: &mut State) {
        if self.room.available_permits() == 0 && !next.writes.is_empty() && !replace(&mut next.is_hurried, true) {
            self.leader.report(Progress::Needs(Need::Intake, taken.next()));
        }
    }

    /// The writes of the barrier's epoch. Those admitted from now on are a later one's.
    pub(super) fn take(&self, barrier: &Barrier) -> Vec<Write> {
        let Some(state) = &mut *self.state.lock() else { return Vec::new() };
        let is_due = barrier.intake || state.next.is_awaited;
        let Admitted { mut writes, writers, offsets, rooms, is_hurried, .. } =
            if is_due { take(&mut state.next) } else { Admitted::default() };
        if barrier.intake {
            self.resize(state, barrier.at, is_hurried, rooms);
        }
        (state.taken, state.running) = (barrier.epoch, writers);
        state.commits += u64::from(barrier.commit);
        writes.extend(offsets.iter().map(|((table, name), offset)| Write::Put(offsets::put(*table, name, offset))));
        writes
    }

    /// Frees the `rooms` of an intake, and changes the capacity by how full they had made the inbox.
    fn resize(&self, state: &mut State, now: SystemTime, was_full: bool, rooms: Vec<Room>) {
        let elapsed = state.resized_at.replace(now).and_then(|then| now.duration_since(then).ok()).unwrap_or_default();
        let (capacity, used) = (self.capacity + state.grown, rooms.iter().map(Room::num_permits).sum::<usize>());
        let most = if state.has_backfill { MAX_GROWTH_BESIDE_BACKFILL * self.capacity } else { usize::MAX };
        let wanted = next_capacity(capacity, used, was_full, elapsed).clamp(self.capacity, most.min(self.max_capacity));
        drop(rooms);
        self.room.add_permits(wanted.saturating_sub(capacity));
        state.grown = wanted.max(capacity) - self.room.forget_permits(capacity.saturating_sub(wanted)) - self.capacity;
    }

    /// Takes the outcomes of the writes that were taken last, and completes the report. An error means that
    /// the epoch must not commit.
    pub(super) fn settle(&self, barrier: &Barrier, outcomes: Vec<Result<u64>>, report: &mut EpochReport) -> Result<()> {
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
        state.has_backfill = !report.builds.is_empty();
        self.congested.send_replace(barrier.congested || report.is_congested());
        Ok(())
    }

    /// Turns away all who wait, and all who come.
    pub(super) fn close(&self) {
        let _waiting = self.state.lock().take();
        self.room.close();
        self.congested.send_replace(false);
    }
}

/// The capacity after an intake of `used` bytes, `elapsed` after the one before.
fn next_capacity(capacity: usize, used: usize, was_full: bool, elapsed: Duration) -> usize {
    let doublings = elapsed.div_duration_f64(DOUBLING_TIME);
    let exponent = if was_full {
        doublings
    } else if used < capacity / 2 {
        -doublings
    } else {
        0.0
    };
    (capacity as f64 * exponent.exp2()) as usize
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
    fn the_capacity_grows_while_full_and_stays_until_half_of_it_is_unused() {
        let after = |used, was_full| next_capacity(1000, used, was_full, DOUBLING_TIME);
        assert_eq!([after(1000, true), after(600, false), after(400, false)], [2000, 1000, 500]);
    }
}
