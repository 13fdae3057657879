//! How backfills' output reaches its arrangements without passing through an epoch or a commit's flush.
//!
//! A *bulk shuffle* is the output of all the steps that all workers had finished at the end of one epoch. In the background,
//! on links of their own, the workers exchange it, merge it and store it as runs. At the end of the first epoch by which
//! all have done so, each *ingests* its runs, and its backfills' positions move to where they were when the bulk shuffle began.
//!
//! > **Invariant.** All workers begin a bulk shuffle in the same epoch, and ingest it in the same epoch.
//!
//! So output and positions are in a commit together or not at all, and a crash loses only work. The epochs carry
//! nothing but a [`BulkShuffleStatus`], so neither a large bulk shuffle nor a slow receiver delays them. One bulk
//! shuffle is under way at a time, and steps stop while enough output waits for the next: that is all the flow control
//! between steps and the bucket.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::BoxFuture;
use seamline_core::{Epoch, RelationId, Result};
use seamline_store::{ArrangementId, Block, Bulk, Class, Layout, RunWriter, State, Trace};
use tokio::time::Instant;

use crate::backfill::Lags;
use crate::exchange::{Arrived, BulkShuffleStatus, Exchange, Piece, RoundStatus};
use crate::graph::Graph;
use crate::host::budget::EpochBudget;
use crate::host::run_on;
use crate::runtime::view::View;
use crate::{Host, shard};

type Views = BTreeMap<RelationId, View>;

/// Output that is a sixteenth of a flush, for all views together, is left in memory for the next commit to store. So a
/// small view, or a catch-up, waits for no upload of its own.
const IN_MEMORY_PART: u64 = 16;
/// In one round, all senders together send a worker about a 64th of its memory, however skewed the keys are.
const ROUND_PART: u64 = 64;
/// A worker stores what it has received once that is an eighth of its memory. Only a hot key's owner gets as much.
const RECEIVED_PART: u64 = 8;

/// One worker's part in all bulk shuffles.
pub(crate) struct Shipper {
    host: Host,
    exchange: Exchange,
    state: BulkShuffle,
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
    /// The `exchange` is not that of the epochs.
    pub fn new(host: &Host, exchange: Exchange) -> Self {
        // It goes ahead of all steps, whose work counts only once it has arrived.
        let background = host.background.for_class(Class::CatchUps);
        Self { host: Host { background, ..host.in_background() }, exchange, state: BulkShuffle::None }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.state, BulkShuffle::None)
    }

    pub fn is_under_way(&self) -> bool {
        matches!(self.state, BulkShuffle::UnderWay(_))
    }

    /// Is ready when a bulk shuffle arrives, or fails.
    pub fn poll(&mut self, context: &mut Context) -> Poll<Result<()>> {
        let BulkShuffle::UnderWay(task) = &mut self.state else { return Poll::Pending };
        Poll::Ready(ready!(task.poll_unpin(context)).map(|received| self.state = BulkShuffle::Arrived(received)))
    }

    /// Ingests the last bulk shuffle and begins the next, as far as the status of `all` workers allows, at the end of `epoch`.
    pub fn advance(&mut self, all: BulkShuffleStatus, epoch: Epoch, lags: &Lags, views: &mut Views, state: &mut State) {
        if all.is_under_way {
            return;
        }
        if let BulkShuffle::Arrived(received) = std::mem::replace(&mut self.state, BulkShuffle::None) {
            received.ingest(epoch, views, state);
        }
        if all.is_wanted {
            self.state = BulkShuffle::UnderWay(self.begin(lags, views, state));
        }
    }

    fn begin(&self, lags: &Lags, views: &mut Views, state: &State) -> BoxFuture<'static, Result<Received>> {
        let (mut outgoing, mut graphs) =
            (Vec::from_iter((0..self.exchange.workers).map(|_| VecDeque::new())), BTreeMap::new());
        let mut memory_bytes = self.host.tuning.sizes.flush_bytes / IN_MEMORY_PART;
        let unfinished = views.values().filter(|view| view.build.is_some()).count().max(1) as u32;
        for (&id, view) in views.iter_mut().filter(|(_, view)| view.build.is_some()) {
            let spare_time = match view.overrun() {
                Some(_) => EpochBudget::for_rejoining(&self.host),
                None => EpochBudget::for_joining(&self.host) / unfinished,
            };
            view.ship(state, lags, spare_time).into_iter().for_each(|piece| outgoing[piece.owner].push_back(piece));
            graphs.insert(id, view.graph.clone());
            memory_bytes = memory_bytes.saturating_sub(state.unflushed_bytes_of(id));
        }
        let (host, exchange, writer) = (self.host.clone(), self.exchange.clone(), state.run_writer());
        // Each round waits for all workers, and in the background for their steps too. Only bulk is worth that.
        let is_bulk = outgoing.iter().flatten().map(Piece::bytes).sum::<u64>() > memory_bytes;
        let pool = if is_bulk { self.host.background.clone() } else { (&self.host.storing).into() };
        run_on(pool, Transfer { host, exchange, writer, graphs, outgoing, memory_bytes }.run()).boxed()
    }
}

impl Received {
    /// Leaves out the views that have been dropped, rebuilt or recalled meanwhile, as every worker does.
    fn ingest(self, epoch: Epoch, views: &mut Views, state: &mut State) {
        let is_awaited = |id: &ArrangementId| {
            views.get(&id.relation).and_then(|view| view.build.as_ref()).is_some_and(|build| build.shipped.is_some())
        };
        match self {
            Self::InMemory(blocks) => {
                blocks.into_iter().filter(|(id, _)| is_awaited(id)).for_each(|(id, it)| state.append(id, epoch, it))
            }
            Self::Stored(traces) => {
                traces.into_iter().filter(|(id, _)| is_awaited(id)).for_each(|(id, it)| state.ingest(id, epoch, it))
            }
        }
        views.values_mut().flat_map(|view| &mut view.build).for_each(|build| build.ingest());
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
