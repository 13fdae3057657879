//! How backfills' output reaches its arrangements without passing through an epoch or a commit's flush.
//!
//! A *bulk shuffle* is the output of all the steps of some views that all workers had finished at the end of one epoch. In the background,
//! on links of their own, the workers exchange it, merge it and store it as runs. At the end of the first epoch by which
//! all have done so, each *ingests* its runs, and its backfills' positions move to where they were when the bulk shuffle began.
//!
//! > **Invariant.** All workers begin a bulk shuffle in the same epoch, for the same views, and ingest it in the same epoch.
//! > A view is in one bulk shuffle at most.
//!
//! So output and positions are in a commit together or not at all, and a crash loses only work. The epochs carry
//! nothing but a [`BulkShuffleStatus`], so neither a large bulk shuffle nor a slow receiver delays them.
//!
//! A large bulk shuffle may take many seconds. So there are three [`ShuffleLane`]s, each with one under way at a time, and a view
//! takes whichever suits the output that it has. Until then that waits in the [`OutputQueues`], which are all the flow control
//! between steps and the bucket.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::BoxFuture;
use seamline_core::{Epoch, RelationId, Result};
use seamline_store::{ArrangementId, Block, Bulk, Class, Layout, RunWriter, State, Trace};
use tokio::time::Instant;

use crate::backfill::Lags;
use crate::exchange::{Arrived, BulkShuffleStatus, Exchange, Piece, RoundStatus, ShuffleLane};
use crate::graph::Graph;
use crate::host::budget::EpochBudget;
use crate::host::run_on;
use crate::runtime::output_queues::OutputQueues;
use crate::runtime::view::View;
use crate::{Host, shard};

type Views = BTreeMap<RelationId, View>;

/// In one round, all senders together send a worker about a 64th of its memory, however skewed the keys are.
const ROUND_PART: u64 = 64;
/// A worker stores what it has received once that is an eighth of its memory. Only a hot key's owner gets as much.
const RECEIVED_PART: u64 = 8;

/// One worker's part in all bulk shuffles.
pub(crate) struct Shipper {
    host: Host,
    lanes: [Lane; ShuffleLane::ALL.len()],
    /// The views that had large output on any worker at the end of the last epoch.
    large: BTreeSet<RelationId>,
}

struct Lane {
    kind: ShuffleLane,
    exchange: Exchange,
    state: BulkShuffle,
    /// The epoch at whose end its last bulk shuffle began.
    began: Epoch,
}

enum BulkShuffle {
    None,
    UnderWay(BoxFuture<'static, Result<Received>>),
    /// Every worker has received its part, and stored it or kept it in memory.
    Arrived(Received),
}

/// What a bulk shuffle has for this worker.
enum Received {
    InMemory(Vec<(ArrangementId, Block)>),
    Stored(Vec<(ArrangementId, Trace)>),
}

impl Shipper {
    /// There is an exchange for each lane. None is that of the epochs.
    pub fn new(host: &Host, exchanges: [Exchange; ShuffleLane::ALL.len()]) -> Self {
        // It goes ahead of all steps, whose work counts only once it has arrived.
        let host = Host { background: host.background.for_class(Class::CatchUps), ..host.in_background() };
        let lane = |kind| Lane {
            kind,
            exchange: exchanges[kind as usize].clone(),
            state: BulkShuffle::None,
            began: Epoch::default(),
        };
        Self { host, lanes: ShuffleLane::ALL.map(lane), large: BTreeSet::new() }
    }

    pub fn is_idle(&self) -> bool {
        self.lanes.iter().all(|lane| matches!(lane.state, BulkShuffle::None))
    }

    /// See [`BulkShuffleStatus::is_under_way`].
    pub fn is_under_way(&self) -> [bool; ShuffleLane::ALL.len()] {
        self.lanes.each_ref().map(|lane| matches!(lane.state, BulkShuffle::UnderWay(_)))
    }

    /// If a bulk shuffle has to arrive before any more of a view's output can be emitted: the epoch in which that began.
    pub(super) fn awaited_by(&self, id: RelationId, view: &View, queues: &OutputQueues) -> Option<Epoch> {
        let is_large = self.large.contains(&id) || queues.large.contains(&id);
        let lane = &self.lanes[view.shipped_by().unwrap_or(lane_for(view, is_large)) as usize];
        matches!(lane.state, BulkShuffle::UnderWay(_)).then_some(lane.began)
    }

    /// Is ready when a bulk shuffle arrives, or fails.
    pub fn poll(&mut self, context: &mut Context) -> Poll<Result<()>> {
        let mut outcome = Poll::Pending;
        for lane in &mut self.lanes {
            if let BulkShuffle::UnderWay(task) = &mut lane.state
                && let Poll::Ready(received) = task.poll_unpin(context)?
            {
                (lane.state, outcome) = (BulkShuffle::Arrived(received), Poll::Ready(Ok(())));
            }
        }
        outcome
    }

    /// Ingests bulk shuffles and begins the next, as far as the status of `all` workers allows, at the end of `epoch`.
    pub fn advance(&mut self, all: BulkShuffleStatus, epoch: Epoch, lags: &Lags, views: &mut Views, state: &mut State) {
        let is_free = |lane: &&mut Lane| !all.is_under_way[lane.kind as usize];
        for lane in self.lanes.iter_mut().filter(is_free) {
            if let BulkShuffle::Arrived(received) = std::mem::replace(&mut lane.state, BulkShuffle::None) {
                received.ingest(lane.kind, epoch, views, state);
            }
        }
        for lane in self.lanes.iter_mut().filter(is_free) {
            let waiting = views.iter().filter(|(_, view)| view.build.is_some() && view.shipped_by().is_none());
            let members = waiting.filter(|(id, view)| lane_for(view, all.large.contains(id)) == lane.kind);
            let members = BTreeSet::from_iter(members.map(|(&id, _)| id));
            if !members.is_disjoint(&all.due) {
                lane.begin(&self.host, &members, lags, views, state);
            }
        }
        self.large = all.large;
    }
}

fn lane_for(view: &View, is_large: bool) -> ShuffleLane {
    if is_large { view.large_lane() } else { ShuffleLane::Small }
}

impl Lane {
    /// Begins a bulk shuffle of the views that are its `members`.
    fn begin(&mut self, host: &Host, members: &BTreeSet<RelationId>, lags: &Lags, views: &mut Views, state: &State) {
        let (mut outgoing, mut graphs) =
            (Vec::from_iter((0..self.exchange.workers).map(|_| VecDeque::new())), BTreeMap::new());
        let unfinished = || views.iter().filter(|(_, view)| view.build.is_some());
        let unflushed_bytes = unfinished().map(|(&id, _)| state.unflushed_bytes_of(id)).sum();
        let memory_bytes = host.tuning.small_shuffle_bytes().saturating_sub(unflushed_bytes);
        let unfinished_count = unfinished().count() as u32;
        for (&id, view) in views.iter_mut().filter(|(id, _)| members.contains(id)) {
            let spare_time = match view.overrun() {
                Some(_) => EpochBudget::for_rejoining(host),
                None => EpochBudget::for_joining(host) / unfinished_count,
            };
            let pieces = view.ship(self.kind, state, lags, spare_time);
            pieces.into_iter().for_each(|piece| outgoing[piece.owner].push_back(piece));
            graphs.insert(id, view.graph.clone());
        }
        // Each round waits for all workers, and in the background for their steps too. Only bulk is worth that.
        let is_bulk = outgoing.iter().flatten().map(Piece::bytes).sum::<u64>() > memory_bytes;
        let pool = if is_bulk { host.background.clone() } else { (&host.storing).into() };
        let (host, exchange, writer) = (host.clone(), self.exchange.clone(), state.run_writer());
        let transfer = Transfer { host, exchange, writer, graphs, outgoing, memory_bytes };
        (self.state, self.began) = (BulkShuffle::UnderWay(run_on(pool, transfer.run())), lags.sealed());
    }
}

impl Received {
    /// Leaves out the views that have been dropped, rebuilt or recalled meanwhile, as every worker does.
    fn ingest(self, lane: ShuffleLane, epoch: Epoch, views: &mut Views, state: &mut State) {
        let is_member = |view: &View| view.shipped_by() == Some(lane);
        let is_awaited = |id: &ArrangementId| views.get(&id.relation).is_some_and(is_member);
        match self {
            Self::InMemory(blocks) => {
                blocks.into_iter().filter(|(id, _)| is_awaited(id)).for_each(|(id, it)| state.append(id, epoch, it))
            }
            Self::Stored(traces) => {
                traces.into_iter().filter(|(id, _)| is_awaited(id)).for_each(|(id, it)| state.ingest(id, epoch, it))
            }
        }
        let members = views.values_mut().filter(|view| is_member(view));
        members.flat_map(|view| &mut view.build).for_each(|build| build.ingest());
    }
}

/// One worker's work on one bulk shuffle.
struct Transfer {
    host: Host,
    exchange: Exchange,
    writer: RunWriter,
    graphs: BTreeMap<RelationId, Arc<Graph>>,
    /// By receiver.
    outgoing: Vec<VecDeque<Piece>>,
    /// The most bytes that it may leave in memory.
    memory_bytes: u64,
}

impl Transfer {
    async fn run(mut self) -> Result<Received> {
        let (mut arrived, mut bytes, mut stored) = (BTreeMap::<_, Arrived>::new(), 0, Vec::new());
        let (began, mut goes_on) = (Instant::now(), true);
        while goes_on {
            if bytes >= self.host.tuning.output_bytes / RECEIVED_PART {
                stored.extend(self.store(std::mem::take(&mut arrived)).await?);
                bytes = 0;
            }
            let pieces = self.next_round();
            let own = RoundStatus { goes_on: self.outgoing.iter().any(|it| !it.is_empty()), ..RoundStatus::default() };
            let (pieces, all) = self.exchange.route(pieces, own).await?;
            for piece in pieces {
                bytes += piece.bytes();
                arrived.entry(piece.id).or_default().add(piece);
            }
            goes_on = all.goes_on;
        }
        let exchanged = began.elapsed();
        let received = if stored.is_empty() && bytes <= self.memory_bytes {
            let most = self.host.tuning.batch_bytes;
            let blocks = arrived.into_iter().map(|(id, pieces)| (id, pieces.into_blocks(self.layout(id), most)));
            Received::InMemory(blocks.flat_map(|(id, blocks)| blocks.into_iter().map(move |it| (id, it))).collect())
        } else {
            stored.extend(self.store(arrived).await?);
            Received::Stored(stored)
        };
        tracing::debug!(bytes, ?exchanged, took = ?began.elapsed(), "received a bulk shuffle");
        // So that nobody asks for a barrier before all can ingest.
        self.exchange.route(Vec::new(), RoundStatus::default()).await?;
        Ok(received)
    }

    /// Takes the pieces for the next round out of `outgoing`.
    fn next_round(&mut self) -> Vec<Piece> {
        let (most, mut round) = (self.host.tuning.output_bytes / ROUND_PART / self.exchange.workers as u64, Vec::new());
        for pieces in &mut self.outgoing {
            let mut bytes = 0;
            while bytes <= most
                && let Some(piece) = pieces.pop_front()
            {
                bytes += piece.bytes();
                round.push(piece);
            }
        }
        round
    }

    async fn store(&self, arrived: BTreeMap<ArrangementId, Arrived>) -> Result<Vec<(ArrangementId, Trace)>> {
        let ids = Vec::from_iter(arrived.keys().copied());
        let sums = arrived.into_iter().map(|(id, pieces)| {
            let blocks = pieces.into_blocks(self.layout(id), 0);
            // A shard has objects of its own, which should not be small.
            let bytes: usize = blocks.iter().map(|block| block.bytes().len()).sum();
            let count = (bytes / (self.host.tuning.sizes.object_bytes / 4).max(1)).clamp(1, self.host.threads);
            let sizes = blocks.iter().flat_map(Block::partitions).map(|(partition, rows)| (partition, rows.len()));
            Bulk { layout: self.layout(id).clone(), shards: shard::ranges(sizes, count), blocks }
        });
        let (writer, sums) = (self.writer.clone(), Vec::from_iter(sums));
        let stored = run_on(&self.host.background, async move { writer.write(sums).await }).await?;
        Ok(ids.into_iter().zip(stored).collect())
    }

    fn layout(&self, id: ArrangementId) -> &Arc<Layout> {
        &self.graphs[&id.relation].layouts[id.index as usize]
    }
}
