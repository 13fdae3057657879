//! Streams of batches, each applied exactly once.
//!
//! A producer has one *home* in a generation, which fences its older streams, skips repeats, which it knows by their
//! [digests], and refuses anything else but the next batch. The home admits each batch to the same epoch as the row that
//! records its offset, so any commit has a prefix of the batches and says how long it is. The next generation's
//! home starts from the committed offset, and the stream is [resumed](super::resumption) there.
//!
//! Streams are ordered by when they reached the cluster, as an opening can take seconds to reach the home. It carries its
//! age there, so no two clocks are compared. A home knows only its own generation's streams, so an opening that was held up
//! while an earlier one ran is refused: it may have been overtaken there.
//!
//! A delay on the way to the cluster can't be seen there. So a producer can hold a fencing [`Token`], which is committed before it
//! is given out. From then on a stream without its table's latest token is refused, and fences nothing. Producers know tables by
//! their names, so the latest token is also kept for each name, and a table that takes a name adopts that token if it is newer.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::{Mutex, MutexGuard};
use seamline_control::message::Progress;
use seamline_core::binding::Binding;
use seamline_core::catalog::Definition;
use seamline_core::cluster::{Acknowledgement, Digest, Producer, StreamBatch};
use seamline_core::source_writer::{Batch, Offset};
use seamline_core::write::{Put, Transaction, Write};
use seamline_core::{Catalog, Epoch, Error, Generation, Ownership, Result, SqlState};
use seamline_dataflow::offsets;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::inbox::{Origin, Pending};
use super::offsets::Key;
use super::snapshots::{Pinned, Snapshots};
use super::{Shared, WorkerAssignment, digests, recovering};
use crate::network::{Encoded, Fence, Link, Purpose, Token, unavailable};

/// Batches that are further apart than this are taken to be new ones, and not a backlog that is being resent.
const RESEND_GAP: Duration = Duration::from_millis(15);
/// The longest that a generation's first data epoch waits for resent batches. Those that miss it wait for a whole epoch.
const MAX_RESEND_WAIT: Duration = Duration::from_millis(250);
/// For how long before a generation's end an opening may have arrived, and still go on to the next: as long as a crash
/// takes to be noticed, and less than a hang that could have been seen.
const MAX_OVERLAP: Duration = Duration::from_millis(400);
/// How often the log is read by one who waits for a commit, as a worker that is cut off hears of none.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A fencing token is an epoch, followed by a counter of so many bits.
const TOKEN_COUNTER_BITS: u32 = 12;
/// Marks a table's latest token if another table has given that out.
const ADOPTED: u64 = 1 << 63;
/// A stream's rank is a generation, followed by a counter of so many bits.
const RANK_COUNTER_BITS: u32 = 32;

/// The producers whose home is one assignment.
#[derive(Default)]
pub(super) struct Producers {
    streams_opened: AtomicU64,
    positions: Mutex<BTreeMap<Key, Position>>,
    /// How many batches have been admitted.
    batch_count: AtomicU64,
}

impl Producers {
    /// How many have sent anything since the last call.
    pub(super) fn take_active_count(&self) -> usize {
        let mut positions = self.positions.lock();
        positions.values_mut().filter_map(|it| it.has_sent.as_mut()).map(std::mem::take).filter(|it| *it).count()
    }

    /// Has the streams of the tables that these `definitions` rename checked again, even if a table gets its name back. Another may
    /// have given out a token under that name meanwhile.
    pub(super) fn note_renames(&self, definitions: &[Definition]) {
        let mut positions = self.positions.lock();
        for definition in definitions {
            if let Definition::Rename(table, _) = *definition {
                let own = positions.range_mut((table, String::new())..).take_while(|(key, _)| key.0 == table);
                own.for_each(|(_, position)| position.renames += 1);
            }
        }
    }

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

#[derive(Clone)]
struct Position {
    /// The only stream that may send. None while all have been refused.
    newest_stream: Option<StreamId>,
    /// See [`Producer::superseded`], for that stream.
    superseded: CancellationToken,
    /// The rank of its [`Fence`], or before any has opened the one that is committed.
    rank: u64,
    /// The last offset admitted.
    offset: Offset,
    /// The latest fencing token.
    token: u64,
    /// How often its table has been renamed.
    renames: u64,
    /// Whether a batch has been admitted since producers were last counted. None until the first.
    has_sent: Option<bool>,
    /// Held while an epoch may yet refuse the batch after `offset`: see [`AtHome::admit_if_new`].
    undecided: Arc<tokio::sync::Mutex<()>>,
}

/// Where a producer stood when a stream was opened.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Opened {
    /// The last offset that older streams have had admitted.
    pub admitted: u64,
    /// The latest fencing token.
    pub token: u64,
    pub fence: Fence,
}

/// What a stream is opened with.
#[derive(Clone)]
pub(super) struct Opening {
    /// When its call reached the cluster.
    pub arrived: Instant,
    pub token: Token,
    /// What it got at its first opening, if this is a later one.
    pub fence: Option<Fence>,
}

impl Opening {
    /// That of a call which arrived this long ago.
    pub(super) fn first(age: Duration, token: Token) -> Self {
        Self { arrived: Instant::now() - age, token, fence: None }
    }
}

/// What a home is asked to admit.
#[derive(Serialize, Deserialize)]
enum ToHome {
    Takeover,
    Batch(u64, Box<StreamBatch>),
}

/// What a home answers: `Opened`, `Admitted` to each request, and later `Acknowledged` to each that it took.
#[derive(Serialize, Deserialize)]
enum FromHome {
    Opened(Result<Opened>),
    Admitted(Result<()>),
    Acknowledged(Result<Epoch>),
    /// Sent unasked: see [`Producer::superseded`].
    Superseded,
}

impl Shared {
    /// Opens a stream that outlasts generations.
    pub(super) async fn produce(self: Arc<Self>, key: Key, opening: Opening) -> Result<Box<dyn Producer>> {
        let (stream, Opened { fence, .. }) = self.open_stream(key.clone(), opening.clone()).await?;
        Ok(self.resumable(stream, key, Opening { fence: Some(fence), ..opening }))
    }

    /// Opens a stream for one generation.
    pub(super) async fn open_stream(&self, key: Key, opening: Opening) -> Result<(Box<dyn Producer>, Opened)> {
        let (opened, token) = (self.patiently(|| self.try_open_stream(key.clone(), &opening)).await, opening.token);
        // Ages are estimates, so a stream that loses by its age may yet be the newer. Only its producer knows.
        let (stream, opened) =
            opened.map_err(|error| if error.state == SqlState::FENCED { unavailable(error.message) } else { error })?;
        match token {
            _ if !is_outdated(token, opened.token) => Ok((stream, opened)),
            Token::None => Err(lacks_token(&key.1)),
            _ => Err(taken_over(&key.1)),
        }
    }

    async fn try_open_stream(&self, key: Key, opening: &Opening) -> Result<(Box<dyn Producer>, Opened)> {
        self.check_not_held_up(&key, opening)?;
        let Opening { arrived, token, fence } = opening;
        let purpose =
            |generation| Purpose::Produce(generation, key.0, key.1.clone(), arrived.elapsed(), *token, fence.clone());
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
                let (stream, opened) = self.open_at_home(assignment, key, opening).await?;
                return Ok((Box::new(stream), opened));
            }
            let dialling = assignment.dial(&self.environment, home, purpose(assignment.terms.generation));
            let link = assignment.ended.run_until_cancelled(dialling).await.ok_or_else(recovering)??;
            (assignment.terms.workers[home].1.clone(), link)
        };
        let FromHome::Opened(opened) = peers.unless_gone(&address, link.receiver.recv()).await? else {
            return Err(recovering());
        };
        let opened = opened?;
        let (requests, to_forward) = mpsc::unbounded_channel();
        let away = Away { requests, superseded: CancellationToken::new() };
        let forwarding = forward(link, to_forward, away.superseded.clone());
        // The producer hears that its home is gone as soon as the leader knows.
        self.serving.spawn(async move { peers.unless_gone(&address, forwarding.map(Ok)).await });
        Ok((Box::new(away), opened))
    }

    /// Fails if a new stream had arrived while a generation ran that has ended since.
    fn check_not_held_up(&self, key: &Key, opening: &Opening) -> Result<()> {
        if opening.fence.is_none() && opening.arrived + MAX_OVERLAP < *self.assignment_ended_at.lock() {
            return Err(
                SqlState::FENCED.error(format!("a stream of producer \"{}\" was held up through a recovery", key.1))
            );
        }
        Ok(())
    }

    async fn open_at_home(
        &self,
        assignment: Arc<WorkerAssignment>,
        key: Key,
        opening: &Opening,
    ) -> Result<(AtHome, Opened)> {
        self.check_not_held_up(&key, opening)?;
        let Opening { arrived, token, .. } = *opening;
        let stream = StreamId { arrived, number: assignment.producers.streams_opened.fetch_add(1, Ordering::Relaxed) };
        let snapshot = confirm_home(&self.snapshots, &assignment).await?;
        let table = snapshot.catalog.get(key.0).map_or("", |table| &table.name);
        let by_name = digests::key_by_name(table, &key.1);
        // All but the last matter only for the generation's first stream, before which no commit can have changed them.
        let (offset, rank, committed, of_name) = futures::try_join!(
            digests::committed_offset(&*snapshot, key.0, &key.1),
            digests::committed_rank(&*snapshot, key.0, &key.1),
            digests::committed_token(&*snapshot, key.0, &key.1),
            digests::committed_token(&*snapshot, by_name.0, &by_name.1)
        )?;
        let Position { newest_stream: newest, superseded, rank, token: latest, renames, undecided, .. } = {
            let mut positions = assignment.producers.positions.lock();
            let first = Position {
                newest_stream: None,
                superseded: CancellationToken::new(),
                rank,
                offset,
                token: committed,
                renames: 0,
                has_sent: None,
                undecided: Arc::default(),
            };
            let position = positions.entry(key.clone()).or_insert(first);
            if of_name & !ADOPTED > position.token & !ADOPTED {
                position.token = of_name | ADOPTED;
            }
            let (is_newest, rank) = match &opening.fence {
                Some(fence) => {
                    let is_renamed = fence.table != table || position.renames > 0 && position.token > 0;
                    if is_renamed || fence.rank < position.rank.max(1) || is_outdated(token, position.token) {
                        return Err(taken_over(&key.1));
                    }
                    (true, fence.rank)
                }
                None => {
                    let first = assignment.terms.generation.0 << RANK_COUNTER_BITS;
                    (
                        !is_outdated(token, position.token) && Some(stream) >= position.newest_stream,
                        first.max(position.rank) + 1,
                    )
                }
            };
            if is_newest {
                std::mem::take(&mut position.superseded).cancel();
                (position.newest_stream, position.rank) = (Some(stream), rank);
                position.token = token_after(position.token, token, snapshot.commit.epoch);
            }
            position.clone()
        };
        if newest.is_some_and(|it| it > stream && (it.number < stream.number || token == Token::Wanted)) {
            let reason = format!("another stream of producer \"{}\" was opened while this one was held up", key.1);
            return Err(SqlState::FENCED.error(reason));
        }
        drop(undecided.lock().await);
        let page = assignment.producers.positions.lock()[&key].offset.clone();
        assignment.catalog.lock().get_or_insert_with(|| snapshot.catalog.clone());
        if token == Token::Wanted || !is_own(latest) && latest != committed || latest & !ADOPTED > of_name {
            commit_token(&assignment, &key, &by_name).await?;
        }
        let fence = Fence { rank: if newest == Some(stream) { rank } else { 0 }, table: table.into() };
        let opened = Opened { admitted: page.last, token: latest, fence };
        Ok((
            AtHome {
                assignment,
                snapshots: self.snapshots.clone(),
                key,
                stream,
                superseded,
                rank,
                token,
                renames,
                page,
                refused: None,
            },
            opened,
        ))
    }

    /// Is the home of a stream that came in at another worker.
    pub(super) async fn host_producer(
        &self,
        generation: Generation,
        key: Key,
        opening: Opening,
        link: Link,
    ) -> Result<()> {
        let Link { sender, mut receiver } = link;
        let opened = async { self.open_at_home(self.assignment_in(generation).await?, key, &opening).await }.await;
        sender.send(&FromHome::Opened(opened.as_ref().map(|(_, opened)| opened.clone()).map_err(Clone::clone))).await?;
        let (mut producer, _) = opened?;

        let superseded = producer.superseded();
        let warn = async {
            superseded.cancelled().await;
            sender.send(&FromHome::Superseded).await?;
            std::future::pending().await
        };
        let (admitted, mut unacknowledged) = mpsc::unbounded_channel::<Acknowledgement>();
        let admit = async {
            loop {
                let sent = match receiver.recv().await? {
                    ToHome::Takeover => producer.takeover().await,
                    ToHome::Batch(offset, batch) => producer.send(offset, *batch).await,
                };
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
            ended = warn => ended,
            ended = acknowledge => ended,
            ended = admit => ended,
        }
    }
}

fn is_outdated(token: Token, latest: u64) -> bool {
    match token {
        Token::None => latest != 0,
        Token::Wanted => false,
        Token::Held(held) if is_own(latest) => held != latest,
        Token::Held(held) => held < latest & !ADOPTED,
    }
}

/// Whether a table's `latest` token is one that it has given out.
fn is_own(latest: u64) -> bool {
    (1..ADOPTED).contains(&latest)
}

/// What its `latest` token becomes at an `epoch`, as a stream that is not outdated opens with this `token`.
fn token_after(latest: u64, token: Token, epoch: Epoch) -> u64 {
    match token {
        Token::Wanted => (epoch.0 << TOKEN_COUNTER_BITS).max(if is_own(latest) { latest + 1 } else { 1 }),
        Token::Held(held) if !is_own(latest) => held | ADOPTED,
        _ => latest,
    }
}

fn taken_over(producer: &str) -> Error {
    SqlState::FENCED.error(format!("a newer stream of producer \"{producer}\" has taken over"))
}

fn lacks_token(producer: &str) -> Error {
    SqlState::FENCED.error(format!(
        "producer \"{producer}\" has had a fencing token, so a stream without one may be outdated: put the token from next_offset \
         at the end of the path [table, producer, token]"
    ))
}

/// Commits a producer's latest fencing token, for its table and for that one's name.
async fn commit_token(assignment: &WorkerAssignment, key: &Key, by_name: &Key) -> Result<()> {
    let capacity = assignment.inbox.capacity_for(&[], None).await?;
    let pending = {
        // Locked, so that tokens are written in their order.
        let positions = assignment.producers.positions.lock();
        let put = digests::put_token(key, by_name, positions[key].token);
        assignment.inbox.admit_statement(capacity, Write::Put(put), None)?
    };
    let (outcome, epoch) = pending.receipt().await?;
    if assignment.committed(epoch).await { outcome.map(drop) } else { Err(recovering()) }
}

/// The latest commit, unless the assignment has been replaced unawares. Then producers may have gone on at another home, and
/// this one can neither fence their streams nor tell a gap.
pub(super) async fn confirm_home(snapshots: &Snapshots, assignment: &WorkerAssignment) -> Result<Arc<Pinned>> {
    let snapshot = snapshots.latest().await?;
    if snapshot.generation == assignment.terms.generation { Ok(snapshot) } else { Err(recovering()) }
}

#[derive(Clone)]
struct AtHome {
    assignment: Arc<WorkerAssignment>,
    snapshots: Arc<Snapshots>,
    key: Key,
    stream: StreamId,
    superseded: CancellationToken,
    /// That of its [`Fence`], unless it has been fenced.
    rank: u64,
    token: Token,
    /// [`Position::renames`], as of the opening or of the last [check](Self::check_new_name).
    renames: u64,
    /// The page of [digests] that was last read. At first it is the last one, as of the opening.
    page: Offset,
    /// The offset of the last batch, if that was refused, and why. Those behind it may be on their way already.
    refused: Option<(u64, Error)>,
}

#[async_trait]
impl Producer for AtHome {
    fn superseded(&self) -> CancellationToken {
        self.superseded.clone()
    }

    /// Admits its rank. The [relay](super::resumption) asks for that before it sends any batch.
    async fn takeover(&mut self) -> Result<Acknowledgement> {
        let (assignment, origin) = (&self.assignment, Origin::Producer(self.key.clone()));
        let capacity = assignment.inbox.capacity_for(&[], None).await?;
        // Locked, so that ranks are written in their order.
        let mut positions = assignment.producers.positions.lock();
        self.own_offset(&mut positions)?;
        let batch = Batch { writes: vec![Write::Put(digests::put_rank(&self.key, self.rank))], offsets: Vec::new() };
        let pending = assignment.inbox.admit_batch(capacity, batch, origin, Binding::default());
        Ok(acknowledgement(assignment.clone(), pending))
    }

    async fn send(&mut self, offset: u64, batch: StreamBatch) -> Result<Acknowledgement> {
        if let Some((_, error)) = self.refused.as_ref().filter(|(refused, _)| *refused < offset) {
            return Err(error.clone());
        }
        let mut admitted = self.check_and_admit(offset, batch).await;
        if admitted.as_ref().is_err_and(|error| error.state == SqlState::INVALID_ARGUMENT) {
            admitted = confirm_home(&self.snapshots, &self.assignment).await.and(admitted);
        }
        self.refused = admitted.as_ref().err().map(|error| (offset, error.clone()));
        admitted
    }
}

impl AtHome {
    async fn check_and_admit(&mut self, offset: u64, mut batch: StreamBatch) -> Result<Acknowledgement> {
        let (mut binding, table) = (std::mem::take(&mut batch.put.binding), batch.put.table);
        let catalog = self.check(&binding)?.clone().expect("an open stream has set it");
        if self.token == Token::None {
            self.check_new_name().await?;
        }
        // Its client may have been granted `UPDATE` since it opened the stream.
        let client = binding.client().filter(|_| binding.only_adds());
        let to_insert = client.map(|it| Binding::to_insert(it, &catalog, table)).transpose()?.unwrap_or_default();
        let table_if_only_adding = catalog.get(table).filter(|_| to_insert.only_adds());
        binding.merge(to_insert);
        // Only this stream can move it, until it is fenced.
        let next = self.own_offset(&mut self.assignment.producers.positions.lock())?.last + 1;
        if offset == next {
            let StreamBatch { mut put, digest, .. } = batch;
            if self.assignment.terms.suspects_damage {
                self.snapshots.try_put(&put).await?;
            }
            if let Some(table) = table_if_only_adding {
                put.demand_free_keys(table.key())?;
                // In a task of its own, so that the position learns the outcome even if the stream ends meanwhile.
                return tokio::spawn(self.clone().admit_if_new(put, binding, digest))
                    .await
                    .map_err(|_| recovering())?;
            }
            return self.admit(put, binding, Some(digest)).await;
        }
        let fault = if !(1..next).contains(&offset) {
            "a gap"
        } else if !self.turn_to_page_of(offset).await? {
            "a batch that is too old to be told from a repeat"
        } else if digests::digest_of(&self.page, offset).is_some_and(|applied| !batch.repeats(applied)) {
            "other rows have been applied under this offset"
        } else {
            // A repeat goes through with no rows, so that it too is acknowledged by a commit that covers it.
            return self.admit(Put::new(table, batch.put.rows.slice(0, 0)), binding, None).await;
        };
        let reason = format!("{fault}: producer \"{}\" sent offset {offset}, but its next is {next}", self.key.1);
        Err(SqlState::INVALID_ARGUMENT.error(reason))
    }

    /// Lets a stream without a token go on after its table was renamed, unless its producer has had a token under the new name.
    async fn check_new_name(&mut self) -> Result<()> {
        let renames = self.assignment.producers.positions.lock()[&self.key].renames;
        if renames == self.renames {
            return Ok(());
        }
        let catalog = self.assignment.catalog.lock().clone().expect("an open stream has set it");
        let by_name = digests::key_by_name(catalog.get(self.key.0).map_or("", |table| &table.name), &self.key.1);
        let snapshot = confirm_home(&self.snapshots, &self.assignment).await?;
        if digests::committed_token(&*snapshot, by_name.0, &by_name.1).await? != 0 {
            return Err(lacks_token(&self.key.1));
        }
        self.renames = renames;
        Ok(())
    }

    /// Has a batch bound again unless its `binding` holds. The catalog stays as it is until the guard is dropped.
    fn check(&self, binding: &Binding) -> Result<MutexGuard<'_, Option<Arc<Catalog>>>> {
        let catalog = self.assignment.catalog.lock();
        let checked = binding.check(catalog.as_ref().expect("an open stream has set it"));
        checked.map(|()| catalog).map_err(|error| SqlState::POSTPONED.error(error.message))
    }

    /// Gets the page of an offset that has been admitted, which may take a commit. False if it has been overwritten.
    async fn turn_to_page_of(&mut self, old: u64) -> Result<bool> {
        if !digests::covers(&self.page, old) {
            self.page = self.own_offset(&mut self.assignment.producers.positions.lock())?.clone();
        }
        let mut seen = Epoch::default();
        while !digests::covers(&self.page, old) {
            let _ = timeout(LOOK_EVERY, self.snapshots.commit_after(seen)).await;
            let snapshot = confirm_home(&self.snapshots, &self.assignment).await?;
            if snapshot.catalog.get(self.key.0).is_none() {
                return Err(SqlState::UNDEFINED_RELATION.error("the table has been dropped"));
            }
            let Some(page) = digests::read_page(&*snapshot, self.key.0, &self.key.1, old).await? else {
                return Ok(false);
            };
            (self.page, seen) = (page, snapshot.commit.epoch);
        }
        Ok(true)
    }

    /// The producer's offset, unless this stream has been fenced.
    fn own_offset<'a>(&self, positions: &'a mut BTreeMap<Key, Position>) -> Result<&'a mut Offset> {
        let (position, name) = (positions.get_mut(&self.key).expect("an open stream has a position"), &self.key.1);
        if position.newest_stream != Some(self.stream) {
            return Err(taken_over(name));
        } else if position.token > 0 && position.renames != self.renames {
            return Err(unavailable("the table has had another name since this stream was opened: connect again"));
        }
        Ok(&mut position.offset)
    }

    /// Admits the next batch of a producer that may replace no row. Its epoch can refuse it, so it is one transaction with its
    /// offset, and the producer's position moves only once that has passed.
    async fn admit_if_new(self, put: Put, binding: Binding, digest: Digest) -> Result<Acknowledgement> {
        let (assignment, (table, name)) = (self.assignment.clone(), &self.key);
        let undecided = assignment.producers.positions.lock()[&self.key].undecided.clone();
        let _undecided = undecided.lock().await;
        loop {
            let capacity = assignment.inbox.capacity_for(&[Write::Put(put.clone())], Some(name)).await?;
            let last = self.own_offset(&mut assignment.producers.positions.lock())?.clone();
            let (mut next, mut puts) = (last.clone(), vec![put.clone()]);
            puts.extend(digests::advance(*table, name, &mut next, digest));
            puts.push(offsets::put(*table, name, &next));
            let transaction = Transaction { puts, binding: binding.clone(), ..Transaction::default() };
            // The last offset keeps it behind any earlier batches that still wait.
            let offsets = Vec::from_iter((last.last > 0).then(|| (*table, name.clone(), last)));
            let batch = Batch { writes: vec![Write::Transaction(transaction)], offsets };
            let pending =
                assignment.inbox.admit_batch(capacity, batch, Origin::Producer(self.key.clone()), Binding::default());
            assignment.inbox.hasten();
            match pending.receipt().await? {
                (Err(error), _) if error.state == SqlState::POSTPONED => {}
                (Err(error), _) => return self.check(&binding).and(Err(error)),
                (Ok(_), epoch) => {
                    assignment.producers.positions.lock().entry(self.key.clone()).and_modify(|it| it.offset = next);
                    return Ok(Box::pin(async move {
                        if assignment.committed(epoch).await { Ok(epoch) } else { Err(recovering()) }
                    }));
                }
            }
        }
    }

    /// Admits the next batch, which has this `digest`; or without one, a repeat.
    async fn admit(&self, put: Put, binding: Binding, digest: Option<Digest>) -> Result<Acknowledgement> {
        let (assignment, (table, name)) = (self.assignment.clone(), &self.key);
        let mut writes = vec![Write::Put(put)];
        let capacity = assignment.inbox.capacity_for(&writes, Some(name)).await?;

        // The wait may have been long.
        let catalog = self.check(&binding)?;
        let mut positions = assignment.producers.positions.lock();
        let offset = self.own_offset(&mut positions)?;
        writes.extend(digest.and_then(|digest| digests::advance(*table, name, offset, digest)).map(Write::Put));
        let offsets = vec![(*table, name.clone(), offset.clone())];
        let pending = assignment.inbox.admit_batch(
            capacity,
            Batch { writes, offsets },
            Origin::Producer(self.key.clone()),
            binding,
        );
        drop(catalog);
        if positions.get_mut(&self.key).is_some_and(|position| position.has_sent.replace(true).is_none()) {
            assignment.leader.report(Progress::ProducerResumed);
        }
        drop(positions);
        assignment.producers.batch_count.fetch_add(1, Ordering::Relaxed);
        Ok(acknowledgement(assignment, pending))
    }
}

/// The commit of a `pending` write.
pub(super) fn acknowledgement(assignment: Arc<WorkerAssignment>, pending: Pending) -> Acknowledgement {
    Box::pin(async move {
        let (outcome, epoch) = pending.receipt().await?;
        if assignment.committed(epoch).await { outcome.map(|_| epoch) } else { Err(recovering()) }
    })
}

type Verdict = oneshot::Sender<Result<Acknowledgement>>;

/// A stream whose home is another worker. Its queue is bounded by its callers, who wait for the home's verdicts.
struct Away {
    requests: mpsc::UnboundedSender<(Encoded, Verdict)>,
    superseded: CancellationToken,
}

impl Away {
    /// Puts a request on its way at once, and returns the wait for its verdict.
    fn post(&self, request: ToHome) -> impl Future<Output = Result<Acknowledgement>> + use<> {
        let (verdict, admitted) = oneshot::channel();
        let posted = Encoded::new(&request).map(|request| drop(self.requests.send((request, verdict))));
        async move {
            posted?;
            admitted.await.map_err(|_| recovering())?
        }
    }
}

#[async_trait]
impl Producer for Away {
    fn superseded(&self) -> CancellationToken {
        self.superseded.clone()
    }

    async fn takeover(&mut self) -> Result<Acknowledgement> {
        self.post(ToHome::Takeover).await
    }

    async fn send(&mut self, offset: u64, batch: StreamBatch) -> Result<Acknowledgement> {
        self.post(ToHome::Batch(offset, batch.into())).await
    }

    fn send_all(&mut self, batches: Vec<(u64, StreamBatch)>) -> BoxStream<'_, Result<Acknowledgement>> {
        let verdicts =
            Vec::from_iter(batches.into_iter().map(|(offset, batch)| self.post(ToHome::Batch(offset, batch.into()))));
        stream::iter(verdicts).then(|verdict| verdict).boxed()
    }
}

/// Sends batches to their home, and passes on its answers, until none are left to come.
async fn forward(
    mut link: Link,
    mut batches: mpsc::UnboundedReceiver<(Encoded, Verdict)>,
    superseded: CancellationToken,
) -> Option<()> {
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
                FromHome::Superseded => superseded.cancel(),
                FromHome::Opened(_) => return None,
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
