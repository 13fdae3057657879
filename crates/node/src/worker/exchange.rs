//! The links on which the members of one generation exchange frames: one for each pair of neighbours
//! in the [`Grid`], whatever the number of views. A relay passes frames on as bytes, and never looks into them.
//!
//! Relays save messages, but send each byte twice. So a *large* frame takes a *shortcut*, a link straight to its receiver, and the
//! relays only say so. Both ends see the first large frame between them, which still goes by a relay, and open their shortcut then.
//!
//! > Two members have a shortcut from the same round on, so neither ever waits on a link that the other lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::{BoxFuture, join_all, try_join, try_join_all};
use seamline_core::{Error, Result, SqlState, WorkerIndex};
use seamline_dataflow::{Frame, Peers};
use seamline_store::Pool;
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize};
use tokio::sync::{Mutex, mpsc};
use tokio::time::Instant;

use super::WorkerAssignment;
use super::grid::Grid;
use crate::Environment;
use crate::network::{Link, Origin, Purpose, Resumable};

/// Up to so many workers send each other their frames directly.
const ONE_ROW: usize = 16;
/// The size from which a frame costs more to send twice than a message of its own does.
const LARGE_BYTES: usize = 16 << 10;

pub(super) fn grid_of(assignment: &WorkerAssignment, environment: &Environment) -> Grid {
    Grid::new(assignment.terms.workers.len(), if environment.hooks.relays_among_few { 1 } else { ONE_ROW })
}

/// Hands the connections that other members have dialed to the [`Mesh`]. It has a queue for each member before this one.
pub(super) struct Arrivals(Vec<mpsc::UnboundedSender<Link>>);
pub(super) type Arriving = Vec<mpsc::UnboundedReceiver<Link>>;

impl Arrivals {
    pub(super) fn new(me: WorkerIndex) -> (Self, Arriving) {
        let (senders, arriving) = (0..me).map(|_| mpsc::unbounded_channel()).unzip();
        (Self(senders), arriving)
    }

    pub(super) fn deliver(&self, from: WorkerIndex, link: Link) {
        let _ = self.0.get(from).map(|queue| queue.send(link));
    }
}

type Links = BTreeMap<WorkerIndex, Arc<Mutex<Resumable>>>;

/// What relays carry for a frame: its encoding, or nothing if it has taken a shortcut.
type Parcel = Option<Bytes>;

/// Opens a member's links.
struct Dialer {
    assignment: Arc<WorkerAssignment>,
    environment: Environment,
    /// For the members before this one to which it has no link yet.
    arriving: parking_lot::Mutex<BTreeMap<WorkerIndex, mpsc::UnboundedReceiver<Link>>>,
}

impl Dialer {
    /// Dials the `members` after this one, and is dialed by those before it. If one of those fails, the leader will know.
    async fn open(&self, members: BTreeSet<WorkerIndex>) -> Result<Links> {
        let Self { assignment, environment, arriving } = self;
        let (before, after): (Vec<_>, Vec<_>) = members.into_iter().partition(|&other| other < assignment.me);
        let purpose = Purpose::Exchange(assignment.terms.generation, assignment.me);
        let dial = async |&member: &WorkerIndex| {
            let link = assignment.dial(environment, member, purpose.clone()).await?;
            Ok((member, Origin::Dialed(link, assignment.terms.workers[member].1.clone(), purpose.clone())))
        };
        // All dials run to their end, so that the leader hears of each failure, and sees whom they have in common.
        let dialed: Vec<_> = join_all(after.iter().map(dial)).await.into_iter().collect::<Result<_>>()?;
        let accept = |member| (member, Origin::Accepted(arriving.lock().remove(&member).expect("one link for each")));
        let open = |(member, origin)| (member, Arc::new(Mutex::new(Resumable::new(environment, origin))));
        Ok(before.into_iter().map(accept).chain(dialed).map(open).collect())
    }
}

/// A member's links to the others.
pub(super) struct Mesh {
    me: WorkerIndex,
    grid: Grid,
    dialer: Dialer,
    /// To its neighbours.
    links: Links,
    shortcuts: Arc<parking_lot::Mutex<Links>>,
    /// The size from which a frame is large.
    large_bytes: usize,
    /// See [`Self::take_time`].
    time: parking_lot::Mutex<Duration>,
}

impl Mesh {
    /// Opens the links to its neighbours.
    pub(super) async fn connect(
        assignment: &Arc<WorkerAssignment>,
        environment: &Environment,
        arriving: Arriving,
    ) -> Result<Self> {
        let (me, grid) = (assignment.me, grid_of(assignment, environment));
        let arriving = parking_lot::Mutex::new(arriving.into_iter().enumerate().collect());
        let dialer = Dialer { assignment: assignment.clone(), environment: environment.clone(), arriving };
        let links = dialer.open(grid.neighbours_of(me)).await?;
        let large_bytes = if environment.hooks.relays_among_few { LARGE_BYTES / 64 } else { LARGE_BYTES };
        Ok(Self { me, grid, dialer, links, shortcuts: Arc::default(), large_bytes, time: Default::default() })
    }

    /// How long exchanges have taken since the last call. Most of that is the wait for the slowest member.
    pub(super) fn take_time(&self) -> Duration {
        std::mem::take(&mut self.time.lock())
    }

    /// Sends each neighbour its message, if it has one, and returns one from each of `senders`.
    async fn swap<M: Serialize + DeserializeOwned + Send + 'static>(
        &self,
        mut messages: BTreeMap<WorkerIndex, M>,
        senders: BTreeSet<WorkerIndex>,
    ) -> Result<BTreeMap<WorkerIndex, M>> {
        let from_itself = (self.me, messages.remove(&self.me).expect("a message to itself"));
        let mut swaps = Vec::new();
        for (&member, link) in &self.links {
            let (link, message, is_sender) = (link.clone(), messages.remove(&member), senders.contains(&member));
            if message.is_none() && !is_sender {
                continue;
            }
            // A task for each, so that all of the caller's threads encode and decode.
            swaps.push(Pool::current().run(async move {
                let mut link = link.lock().await;
                message.map_or(Ok(()), |message| link.send(&message))?;
                Ok::<_, Error>(if is_sender { Some((member, link.recv().await?)) } else { None })
            }));
        }
        Ok(try_join_all(swaps).await?.into_iter().flatten().chain([from_itself]).collect())
    }

    async fn route(&self, frames: Vec<Frame>) -> Result<Vec<Frame>> {
        let (me, grid, frames) = (self.me, self.grid, frames.into_iter().enumerate());
        if grid.is_one_row() {
            return Ok(self.swap(frames.collect(), grid.senders_to(me)).await?.into_values().collect());
        }
        let mut by_relay = BTreeMap::<_, Vec<_>>::new();
        let mut own = None;
        for (to, frame) in frames {
            let by_this_relay = by_relay.entry(grid.relay(me, to)).or_default();
            if to == me { own = Some((me, frame)) } else { by_this_relay.push((to, frame)) }
        }
        let sent = by_relay.into_iter().map(|(relay, frames)| self.pack(frames).map_ok(move |it| (relay, it)));
        let sent = BTreeMap::from_iter(try_join_all(sent).await?);
        let mut partners = self.need_shortcuts(&sent);

        let mut by_receiver = BTreeMap::from_iter(grid.column_of(me).into_iter().map(|to| (to, Vec::new())));
        for (from, parcels) in self.swap(sent, grid.senders_to(me)).await? {
            parcels.into_iter().for_each(|(to, parcel)| by_receiver.entry(to).or_default().push((from, parcel)));
        }
        let arrived = self.swap(by_receiver, grid.column_of(me)).await?;
        partners.append(&mut self.need_shortcuts(&arrived));

        let unpacking = try_join_all(arrived.into_values().map(|parcels| self.unpack(parcels)));
        let (frames, mut shortcuts) = try_join(unpacking, self.dialer.open(partners)).await?;
        self.shortcuts.lock().append(&mut shortcuts);
        let mut frames = Vec::from_iter(frames.into_iter().flatten().chain(own));
        assert_eq!(frames.len(), grid.workers, "a frame was lost on its way");
        frames.sort_unstable_by_key(|(from, _)| *from);
        Ok(frames.into_iter().map(|(_, frame)| frame).collect())
    }

    /// The other ends of the large frames that go by way of a relay in these `messages`.
    fn need_shortcuts(&self, messages: &BTreeMap<WorkerIndex, Vec<(WorkerIndex, Parcel)>>) -> BTreeSet<WorkerIndex> {
        let is_large = |parcel: &Parcel| parcel.as_ref().is_some_and(|bytes| bytes.len() >= self.large_bytes);
        let ends = messages.values().flatten().filter(|(_, parcel)| is_large(parcel)).map(|(member, _)| *member);
        ends.filter(|member| !self.links.contains_key(member)).collect()
    }

    /// Encodes frames for these members in a task, and sends those that can take a shortcut.
    fn pack(&self, frames: Vec<(WorkerIndex, Frame)>) -> BoxFuture<'static, Result<Vec<(WorkerIndex, Parcel)>>> {
        let (shortcuts, large_bytes) = (self.shortcuts.clone(), self.large_bytes);
        Pool::current().run(async move {
            let mut parcels = Vec::new();
            for (to, frame) in frames {
                let bytes = Bytes::from(postcard::to_stdvec(&frame).map_err(|it| SqlState::INTERNAL.error(it))?);
                let shortcut = shortcuts.lock().get(&to).filter(|_| bytes.len() >= large_bytes).cloned();
                if let Some(link) = &shortcut {
                    link.lock().await.send(&bytes)?;
                }
                parcels.push((to, shortcut.is_none().then_some(bytes)));
            }
            Ok(parcels)
        })
    }

    /// Decodes the frames from these members in a task.
    fn unpack(&self, parcels: Vec<(WorkerIndex, Parcel)>) -> BoxFuture<'static, Result<Vec<(WorkerIndex, Frame)>>> {
        let shortcuts = self.shortcuts.clone();
        Pool::current().run(async move {
            let mut frames = Vec::new();
            for (from, parcel) in parcels {
                let frame = match parcel {
                    Some(bytes) => postcard::from_bytes(&bytes).map_err(|it| SqlState::INTERNAL.error(it))?,
                    None => {
                        let link = shortcuts.lock().get(&from).expect("both ends open a shortcut").clone();
                        link.lock().await.recv::<Wrapped>().await?.0
                    }
                };
                frames.push((from, frame));
            }
            Ok(frames)
        })
    }
}

#[async_trait]
impl Peers for Mesh {
    async fn exchange(&self, frames: Vec<Frame>) -> Result<Vec<Frame>> {
        let began = Instant::now();
        let frames = self.dialer.assignment.watchdog.beat_during(self.route(frames)).await;
        *self.time.lock() += began.elapsed();
        frames
    }
}

/// A frame that was sent as a byte string.
struct Wrapped(Frame);

impl<'de> Deserialize<'de> for Wrapped {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        postcard::from_bytes(<&[u8]>::deserialize(deserializer)?).map(Self).map_err(D::Error::custom)
    }
}
