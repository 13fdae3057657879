//! The links on which the members of one generation exchange frames: one for each [`Lane`] and pair of neighbours
//! in the [`Grid`], whatever the number of views. A relay passes frames on as bytes, and never looks into them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use seamline_core::{Error, Result, SqlState, WorkerIndex};
use seamline_dataflow::{Frame, Peers};
use seamline_store::Pool;
use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tokio::sync::{Mutex, mpsc};
use tokio::time::Instant;

use super::WorkerAssignment;
use super::grid::Grid;
use crate::Environment;
use crate::network::{Lane, Link, Origin, Purpose, Resumable};

/// Up to so many workers send each other their frames directly.
const ONE_ROW: usize = 16;

pub(super) fn grid_of(assignment: &WorkerAssignment, environment: &Environment) -> Grid {
    Grid::new(assignment.terms.workers.len(), if environment.hooks.relays_among_few { 1 } else { ONE_ROW })
}

/// Hands the connections that other members have dialed to the [`Mesh`]. It has a queue for each member before this one.
pub(super) struct Arrivals(Vec<mpsc::UnboundedSender<Link>>);
pub(super) type Arriving = Vec<mpsc::UnboundedReceiver<Link>>;

impl Arrivals {
    pub(super) fn for_both_lanes(me: WorkerIndex) -> ([Self; 2], [Arriving; 2]) {
        let [first, second] = [(); 2].map(|()| (0..me).map(|_| mpsc::unbounded_channel()).unzip());
        ([Self(first.0), Self(second.0)], [first.1, second.1])
    }

    pub(super) fn deliver(&self, from: WorkerIndex, link: Link) {
        let _ = self.0.get(from).map(|queue| queue.send(link));
    }
}

/// A member's links to its neighbours.
pub(super) struct Mesh {
    me: WorkerIndex,
    grid: Grid,
    links: BTreeMap<WorkerIndex, Arc<Mutex<Resumable>>>,
    /// See [`Self::take_time`].
    time: parking_lot::Mutex<Duration>,
}

impl Mesh {
    /// Dials the neighbours after this one, and is dialed by those before it. If one of those fails, the leader will know.
    pub(super) async fn connect(
        assignment: &WorkerAssignment,
        environment: &Environment,
        lane: Lane,
        arriving: Arriving,
    ) -> Result<Self> {
        let (me, grid) = (assignment.me, grid_of(assignment, environment));
        let (before, after): (Vec<_>, Vec<_>) = grid.neighbours_of(me).into_iter().partition(|&other| other < me);
        let purpose = Purpose::Exchange(assignment.terms.generation, me, lane);
        let dial = async |&member: &WorkerIndex| {
            let link = assignment.dial(environment, member, purpose.clone()).await?;
            Ok((member, Origin::Dialed(link, assignment.terms.workers[member].1.clone(), purpose.clone())))
        };
        // All dials run to their end, so that the leader hears of each failure, and sees whom they have in common.
        let dialed: Vec<_> = join_all(after.iter().map(dial)).await.into_iter().collect::<Result<_>>()?;
        let accepted = arriving.into_iter().map(Origin::Accepted).enumerate().filter(|(it, _)| before.contains(it));
        let open = |(member, origin)| (member, Arc::new(Mutex::new(Resumable::new(environment, origin))));
        let links = accepted.chain(dialed).map(open).collect();
        Ok(Self { me, grid, links, time: Default::default() })
    }

    /// How long exchanges have taken since the last call. Most of that is the wait for the slowest member.
    pub(super) fn take_time(&self) -> Duration {
        std::mem::take(&mut self.time.lock())
    }

    /// Sends each neighbour its message, if it has one, and returns one from each of `senders`. What this worker sends
    /// itself goes through `own`.
    async fn swap<S: Serialize + Send + 'static, R: DeserializeOwned + Send + 'static>(
        &self,
        mut messages: BTreeMap<WorkerIndex, S>,
        senders: BTreeSet<WorkerIndex>,
        own: fn(S) -> Result<R>,
    ) -> Result<BTreeMap<WorkerIndex, R>> {
        let to_itself = messages.remove(&self.me).expect("a message to itself");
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
        let from_itself = (self.me, own(to_itself)?);
        Ok(try_join_all(swaps).await?.into_iter().flatten().chain([from_itself]).collect())
    }

    async fn route(&self, frames: Vec<Frame>) -> Result<Vec<Frame>> {
        let (me, grid, frames) = (self.me, self.grid, frames.into_iter().enumerate());
        if grid.is_one_row() {
            return Ok(self.swap(frames.collect(), grid.senders_to(me), Ok).await?.into_values().collect());
        }
        let mut by_relay = BTreeMap::<_, Vec<_>>::new();
        frames.for_each(|(to, frame)| by_relay.entry(grid.relay(me, to)).or_default().push((to, Wrapped(frame))));
        let mut by_receiver = BTreeMap::<_, Vec<_>>::new();
        for (from, frames) in self.swap::<_, Vec<(_, Bytes)>>(by_relay, grid.senders_to(me), recode).await? {
            frames.into_iter().for_each(|(to, frame)| by_receiver.entry(to).or_default().push((from, frame)));
        }
        let arrived = self.swap::<_, Vec<(WorkerIndex, Wrapped)>>(by_receiver, grid.column_of(me), recode).await?;
        let mut frames: Vec<_> = arrived.into_values().flatten().collect();
        assert_eq!(frames.len(), grid.workers, "a frame was lost on its way");
        frames.sort_unstable_by_key(|(from, _)| *from);
        Ok(frames.into_iter().map(|(_, Wrapped(frame))| frame).collect())
    }
}

#[async_trait]
impl Peers for Mesh {
    async fn exchange(&self, frames: Vec<Frame>) -> Result<Vec<Frame>> {
        let began = Instant::now();
        let frames = self.route(frames).await;
        *self.time.lock() += began.elapsed();
        frames
    }
}

/// A message as it would have arrived.
fn recode<S: Serialize, R: DeserializeOwned>(message: S) -> Result<R> {
    postcard::to_stdvec(&message)
        .and_then(|bytes| postcard::from_bytes(&bytes))
        .map_err(|it| SqlState::INTERNAL.error(it))
}

/// A frame that is sent as a byte string, which is all that a relay takes it for.
struct Wrapped(Frame);

impl Serialize for Wrapped {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&postcard::to_stdvec(&self.0).map_err(S::Error::custom)?)
    }
}

impl<'de> Deserialize<'de> for Wrapped {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        postcard::from_bytes(<&[u8]>::deserialize(deserializer)?).map(Self).map_err(D::Error::custom)
    }
}
