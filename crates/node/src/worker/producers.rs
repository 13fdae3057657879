//! Streams of batches, each applied exactly once.
//!
//! A producer has one *home* in a generation, which fences its older streams, skips repeats and refuses gaps. The home
//! admits each batch to the same epoch as the row that records its offset, so any commit has a prefix of the batches
//! and says how long it is. A stream ends with its generation; the next home starts from the committed offset.
//!
//! Streams are ordered by when they reached the cluster, as an opening can take seconds to reach the home. It carries its
//! age there, so no two clocks are compared. A home knows only its own generation's streams, so an opening that was held up
//! while an earlier one ran is refused: it may have been overtaken there.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use seamline_core::cluster::{Acknowledgement, Producer, Snapshot};
use seamline_core::source_writer::Batch;
use seamline_core::write::{Put, Write};
use seamline_core::{Epoch, Generation, Ownership, RelationId, Result, SqlState};
use seamline_dataflow::offsets;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use super::snapshots::{Pinned, Snapshots};
use super::{Shared, WorkerAssignment, recovering};
use crate::network::{Encoded, Link, Purpose};

/// Batches that are further apart than this are taken to be new ones, and not a backlog that is being resent.
const RESEND_GAP: Duration = Duration::from_millis(15);
/// The longest that a generation's first data epoch waits for resent batches. Those that miss it wait for a whole epoch.
const MAX_RESEND_WAIT: Duration = Duration::from_millis(250);
/// For how long before a generation's end an opening may have arrived, and still go on to the next: as long as a crash
/// takes to be noticed, and less than a hang that could have been seen.
const MAX_OVERLAP: Duration = Duration::from_millis(400);

/// A table, and a producer's name.
pub(super) type Key = (RelationId, String);

/// The producers whose home is one assignment.
#[derive(Default)]
pub(super) struct Producers {
    streams_opened: AtomicU64,
    positions: Mutex<BTreeMap<Key, Position>>,
    /// How many batches have been admitted.
    batch_count: AtomicU64,
}

impl Producers {
    /// Waits while batches arrive back to back, as those do that are resent after a recovery.
    pub(super) async fn await_resends(&self) {
        let (deadline, mut seen) = (Instant::now() + MAX_RESEND_WAIT, 0);
        while std::mem::replace(&mut seen, self.batch_count.load(Ordering::Relaxed)) < seen && Instant::now() < deadline
        {
            sleep(RESEND_GAP).await;
        }
    }
}

/// Tells streams apart, and orders them from old to new.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct StreamId {
    /// When it reached the cluster, by the home's clock.
    arrived: Instant,
    /// How many streams had reached the home before it.
    number: u64,
}

struct Position {
    /// The only stream that may send.
    newest_stream: StreamId,
    /// The last offset admitted.
    offset: u64,
}

/// What a home answers: `Admitted` to the opening and to each batch, and later `Acknowledged` to each that it took.
#[derive(Serialize, Deserialize)]
enum FromHome {
    Admitted(Result<()>),
    Acknowledged(Result<Epoch>),
}

impl Shared {
    pub(super) async fn produce(&self, key: Key, arrived: Instant) -> Result<Box<dyn Producer>> {
        self.check_not_held_up(&key, arrived)?;
        let purpose = |generation| Purpose::Produce(generation, key.0, key.1.clone(), arrived.elapsed());
        let home_in =
            |ownership: &Ownership| ownership.owner(offsets::home(key.0, &key.1, ownership.partition_count()));
        let peers = self.calls.live_peers.clone();
        let (address, mut link) = if self.is_scanner() || self.assignment().is_err() {
            // Without an assignment, it still passes streams on to a generation that is running without it.
            let latest = self.snapshots.latest().await?;
            let commit = &latest.commit;
            if latest.generation != commit.generation || commit.members.iter().any(|it| it.name == self.me.name) {
                return Err(recovering());
            }
            let home = &commit.members[home_in(&commit.ownership)];
            let dialling = self.environment.dial(&home.address, purpose(commit.generation));
            (home.address.clone(), peers.unless_gone(&home.address, dialling).await?)
        } else {
            let assignment = self.assignment()?;
            let home = home_in(&assignment.terms.ownership);
            if home == assignment.me {
                return Ok(Box::new(self.open_at_home(assignment, key, arrived).await?));
            }
            let dialling = assignment.dial(&self.environment, home, purpose(assignment.terms.generation));
            let link = assignment.ended.run_until_cancelled(dialling).await.ok_or_else(recovering)??;
            (assignment.terms.workers[home].1.clone(), link)
        };
        let FromHome::Admitted(opened) = peers.unless_gone(&address, link.receiver.recv()).await? else {
            return Err(recovering());
        };
        opened?;
        let (batches, to_forward) = mpsc::unbounded_channel();
        // The producer hears that its home is gone as soon as the leader knows.
        self.serving.spawn(async move { peers.unless_gone(&address, forward(link, to_forward).map(Ok)).await });
        Ok(Box::new(Away(batches)))
    }

    /// Fails if a stream had `arrived` while a generation ran that has ended since.
    fn check_not_held_up(&self, key: &Key, arrived: Instant) -> Result<()> {
        if arrived + MAX_OVERLAP < *self.assignment_ended_at.lock() {
            return Err(
                SqlState::FENCED.error(format!("a stream of producer \"{}\" was held up through a recovery", key.1))
            );
        }
        Ok(())
    }

    async fn open_at_home(&self, assignment: Arc<WorkerAssignment>, key: Key, arrived: Instant) -> Result<AtHome> {
        self.check_not_held_up(&key, arrived)?;
        let stream = StreamId { arrived, number: assignment.producers.streams_opened.fetch_add(1, Ordering::Relaxed) };
        let snapshot = confirm_home(&self.snapshots, &assignment).await?;
        // This matters only for the generation's first stream, before which no commit can have moved the offset.
        let found: Vec<_> =
            stream::iter(snapshot.read(offsets::read(key.0, &key.1)).await?).flatten().try_collect().await?;
        let found = found.iter().find(|batch| batch.num_rows() > 0);
        let offset = found.map_or(0, |row| row.column(0).as_primitive::<Int64Type>().value(0) as u64);
        let newest = (assignment.producers.positions.lock().entry(key.clone()))
            .and_modify(|position| position.newest_stream = position.newest_stream.max(stream))
            .or_insert(Position { newest_stream: stream, offset })
            .newest_stream;
        if newest > stream && newest.number < stream.number {
            let reason = format!("another stream of producer \"{}\" was opened while this one was held up", key.1);
            return Err(SqlState::FENCED.error(reason));
        }
        assignment.catalog.lock().get_or_insert_with(|| snapshot.catalog.clone());
        Ok(AtHome { assignment, snapshots: self.snapshots.clone(), key, stream })
    }

    /// Is the home of a stream that came in at another worker.
    pub(super) async fn host_producer(
        &self,
        generation: Generation,
        key: Key,
        age: Duration,
        link: Link,
    ) -> Result<()> {
        let (Link { sender, mut receiver }, arrived) = (link, Instant::now() - age);
        let opened = async { self.open_at_home(self.assignment_in(generation).await?, key, arrived).await }.await;
        sender.send(&FromHome::Admitted(opened.as_ref().map(drop).map_err(Clone::clone))).await?;
        let mut producer = opened?;

        let (admitted, mut unacknowledged) = mpsc::unbounded_channel::<Acknowledgement>();
        let admit = async {
            loop {
                let (offset, batch) = receiver.recv().await?;
                let sent = producer.send(offset, batch).await;
                sender.send(&FromHome::Admitted(sent.as_ref().map(drop).map_err(Clone::clone))).await?;
                let _ = sent.map(|acknowledgement| admitted.send(acknowledgement));
            }
        };
        let acknowledge = async {
            while let Some(acknowledgement) = unacknowledged.recv().await {
                sender.send(&FromHome::Acknowledged(acknowledgement.await)).await?;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            () = sender.broken() => Ok(()),
            ended = acknowledge => ended,
            ended = admit => ended,
        }
    }
}

/// The latest commit, unless the assignment has been replaced unawares. Then producers may have gone on at another home, and
/// this one can neither fence their streams nor tell a gap.
pub(super) async fn confirm_home(snapshots: &Snapshots, assignment: &WorkerAssignment) -> Result<Arc<Pinned>> {
    let snapshot = snapshots.latest().await?;
    if snapshot.generation == assignment.terms.generation { Ok(snapshot) } else { Err(recovering()) }
}

struct AtHome {
    assignment: Arc<WorkerAssignment>,
    snapshots: Arc<Snapshots>,
    key: Key,
    stream: StreamId,
}

#[async_trait]
impl Producer for AtHome {
    async fn send(&mut self, offset: u64, mut batch: Put) -> Result<Acknowledgement> {
        // A change that this catalog lacks was not committed when the batch was sent, so the batch counts as before it.
        let catalog = self.assignment.catalog.lock().clone().expect("an open stream has set it");
        std::mem::take(&mut batch.binding).check(&catalog).map_err(|error| SqlState::POSTPONED.error(error.message))?;
        let is_next = self.assignment.producers.positions.lock()[&self.key].offset + 1 == offset;
        if self.assignment.terms.suspects_damage && is_next {
            self.snapshots.try_put(&batch).await?;
        }
        let admitted = self.admit(offset, batch).await;
        if admitted.as_ref().is_err_and(|error| error.state == SqlState::INVALID_ARGUMENT) {
            confirm_home(&self.snapshots, &self.assignment).await?;
        }
        admitted
    }
}

impl AtHome {
    async fn admit(&self, offset: u64, batch: Put) -> Result<Acknowledgement> {
        let assignment = self.assignment.clone();
        let nothing = Put::new(batch.table, batch.rows.slice(0, 0));
        let batch = Write::Put(batch);
        assignment.inbox.uncongested().await;
        let capacity = assignment.inbox.capacity_for(std::slice::from_ref(&batch)).await?;

        let mut positions = assignment.producers.positions.lock();
        let position = positions.get_mut(&self.key).expect("an open stream has a position");
        let (name, next) = (&self.key.1, position.offset + 1);
        if position.newest_stream != self.stream {
            return Err(SqlState::FENCED.error(format!("a newer stream of producer \"{name}\" has taken over")));
        }
        if !(1..=next).contains(&offset) {
            let gap = format!("a gap: producer \"{name}\" sent offset {offset}, but its next is {next}");
            return Err(SqlState::INVALID_ARGUMENT.error(gap));
        }
        // A repeat goes through with no rows, so that it too is acknowledged by a commit that covers it.
        let batch = if offset == next { batch } else { Write::Put(nothing) };
        position.offset = position.offset.max(offset);
        let offsets = vec![(self.key.0, name.clone(), position.offset.into())];
        let pending = assignment.inbox.admit_batch(capacity, Batch { writes: vec![batch], offsets });
        drop(positions);
        assignment.producers.batch_count.fetch_add(1, Ordering::Relaxed);

        Ok(Box::pin(async move {
            let (outcome, epoch) = pending.receipt().await?;
            if assignment.committed(epoch).await { outcome.map(|_| epoch) } else { Err(recovering()) }
        }))
    }
}

type Verdict = oneshot::Sender<Result<Acknowledgement>>;

/// A stream whose home is another worker. Its queue is bounded by its callers, who wait for the home's verdicts.
struct Away(mpsc::UnboundedSender<(Encoded, Verdict)>);

impl Away {
    /// Puts a batch on its way at once, and returns the wait for its verdict.
    fn post(&self, offset: u64, batch: Put) -> impl Future<Output = Result<Acknowledgement>> + use<> {
        let (verdict, admitted) = oneshot::channel();
        let posted = Encoded::new(&(offset, batch)).map(|batch| drop(self.0.send((batch, verdict))));
        async move {
            posted?;
            admitted.await.map_err(|_| recovering())?
        }
    }
}

#[async_trait]
impl Producer for Away {
    async fn send(&mut self, offset: u64, batch: Put) -> Result<Acknowledgement> {
        self.post(offset, batch).await
    }

    fn send_all(&mut self, batches: Vec<(u64, Put)>) -> BoxStream<'_, Result<Acknowledgement>> {
        let verdicts = Vec::from_iter(batches.into_iter().map(|(offset, batch)| self.post(offset, batch)));
        stream::iter(verdicts).then(|verdict| verdict).boxed()
    }
}

/// Sends batches to their home, and passes on its answers, until none are left to come.
async fn forward(mut link: Link, mut batches: mpsc::UnboundedReceiver<(Encoded, Verdict)>) -> Option<()> {
    let (mut unadmitted, mut unacknowledged) = (VecDeque::<Verdict>::new(), VecDeque::new());
    let mut is_open = true;
    while is_open || !unadmitted.is_empty() || !unacknowledged.is_empty() {
        tokio::select! {
            biased;
            answer = link.receiver.recv() => match answer.ok()? {
                FromHome::Admitted(admitted) => {
                    let _ = unadmitted.pop_front()?.send(admitted.map(|()| {
                        let (acknowledge, acknowledged) = oneshot::channel();
                        unacknowledged.push_back(acknowledge);
                        acknowledged.map(|epoch| epoch.map_err(|_| recovering())?).boxed()
                    }));
                }
                FromHome::Acknowledged(epoch) => drop(unacknowledged.pop_front()?.send(epoch)),
            },
            batch = batches.recv(), if is_open => match batch {
                Some((batch, verdict)) => {
                    link.sender.post_encoded(batch);
                    unadmitted.push_back(verdict);
                }
                None => is_open = false,
            },
        }
    }
    Some(())
}
