//! How workers trade rows, and in doing so align.
//!
//! An epoch is a sequence of rounds that every worker goes through. In each, a worker sends each peer one [`Frame`],
//! empty or not, and waits for one from each. The frame is the barrier: it carries all views' rows for that peer, so the
//! number of messages doesn't depend on the number of views.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use seamline_core::write::{BulkWrite, Dml, Seen, Step, Ticket};
use seamline_core::{Changes, Overrun, Ownership, Partition, RelationId, Result, SqlState, WorkerIndex};
use seamline_store::{ArrangementId, Block, Bundle, Layout, Loose, Sorted};
use serde::{Deserialize, Serialize};

use crate::host::cold_time::ColdTime;
use crate::host::quota::Demand;
use crate::pointers::Pointers;
use crate::shard;

/// With fewer rows than this for each owner, blocks would cost more than their rows.
const FEW_ROWS: usize = 48;
/// The most bytes of rows that travel [`Loose`] at a time. Their owner unpacks all such rows at once, and blocks a page at a time.
const MAX_LOOSE_BYTES: usize = 256 << 10;

/// Rows for one worker's partitions of one arrangement.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub owner: WorkerIndex,
    pub id: ArrangementId,
    rows: Form,
}

#[derive(Debug, Serialize, Deserialize)]
enum Form {
    Block(Block),
    Loose(Loose),
}

impl Piece {
    /// One with the rows of a `block`, which are all its `owner`'s.
    pub fn of_block(owner: WorkerIndex, id: ArrangementId, block: Block) -> Self {
        Self { owner, id, rows: Form::Block(block) }
    }

    /// A piece with all the rows for each worker that owns a partition.
    pub fn replicate(id: ArrangementId, rows: &Sorted, ownership: &Ownership) -> Vec<Self> {
        let (block, partitions) = (Block::pack(rows), 0..ownership.partition_count() as Partition);
        let owners = BTreeSet::from_iter(partitions.filter(|_| !rows.is_empty()).map(|it| ownership.owner(it)));
        owners.into_iter().map(|owner| Self { owner, id, rows: Form::Block(block.clone()) }).collect()
    }

    /// Pieces for the owners of the rows.
    pub fn deal(id: ArrangementId, rows: &Sorted, ownership: &Ownership) -> Vec<Self> {
        let stretches = rows.stretches(|partition| ownership.owner(partition));
        if rows.len() < FEW_ROWS * stretches.len() && rows.bytes() <= MAX_LOOSE_BYTES {
            let parts = Loose::split(rows, stretches.iter().map(|(_, rows)| rows.clone()));
            let piece = |((owner, _), part)| Self { owner, id, rows: Form::Loose(part) };
            return stretches.into_iter().zip(parts).map(piece).collect();
        }
        let piece = |(owner, share)| Self { owner, id, rows: Form::Block(Block::pack(&share)) };
        rows.deal(stretches).into_iter().map(piece).collect()
    }

    /// Its rows.
    pub fn unpack(self, layout: &Layout) -> Sorted {
        match self.rows {
            Form::Block(block) => Block::merge(layout, &[block]),
            Form::Loose(loose) => Loose::merge(layout, &[loose]),
        }
    }

    /// A piece for the same place, with what `change` makes of its rows.
    pub fn map(self, layout: &Layout, change: impl FnOnce(Sorted) -> Sorted) -> Self {
        let (owner, id) = (self.owner, self.id);
        Self { owner, id, rows: Form::Block(Block::pack(&change(self.unpack(layout)))) }
    }

    /// Its size, as it is sent.
    pub fn bytes(&self) -> u64 {
        match &self.rows {
            Form::Block(block) => block.bytes().len() as u64,
            Form::Loose(loose) => loose.bytes() as u64,
        }
    }

    /// The size of some pieces, for each of their owners.
    pub fn bytes_by_owner<'a>(pieces: impl IntoIterator<Item = &'a Self>) -> BTreeMap<WorkerIndex, u64> {
        let mut bytes = BTreeMap::new();
        pieces.into_iter().for_each(|piece| *bytes.entry(piece.owner).or_default() += piece.bytes());
        bytes
    }

    /// About what its rows take once they are unpacked.
    pub fn unpacked_bytes(&self) -> usize {
        match &self.rows {
            Form::Block(block) => block.unpacked_bytes(),
            Form::Loose(loose) => loose.bytes(),
        }
    }
}

/// One receiver's part of a backfill's [shipment](crate::runtime::shipment) for one arrangement, or all its stored parts of an epoch.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Delivery {
    Rows(Piece),
    Stored(Pointers),
}

/// The pieces of one arrangement that have come to their owner.
#[derive(Default)]
pub(crate) struct Arrived {
    pub blocks: Vec<Block>,
    loose: Vec<Loose>,
    /// The partitions that count, if it is one shard of what has come.
    shard: Option<Range<Partition>>,
}

impl Arrived {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty() && self.loose.is_empty()
    }

    /// About what their rows take once they are unpacked.
    pub fn unpacked_bytes(&self) -> usize {
        self.blocks.iter().map(Block::unpacked_bytes).chain(self.loose.iter().map(Loose::bytes)).sum()
    }

    pub fn add(&mut self, piece: Piece) {
        match piece.rows {
            Form::Block(block) => self.blocks.push(block),
            Form::Loose(loose) => self.loose.push(loose),
        }
    }

    /// The same rows, as blocks to be kept. They are added up into one if they unpack to `merge_bytes` at most.
    pub fn into_blocks(mut self, layout: &Layout, merge_bytes: usize) -> Vec<Block> {
        let is_bulk = self.blocks.len() == 1 && self.loose.is_empty() || self.unpacked_bytes() > merge_bytes;
        let mut blocks = if is_bulk { std::mem::take(&mut self.blocks) } else { Vec::new() };
        blocks.extend((!self.is_empty()).then(|| self.merge(layout).1));
        blocks
    }

    /// How many rows its blocks have. The others are few.
    pub fn rows(&self) -> usize {
        self.blocks.iter().map(Block::rows).sum()
    }

    /// Cuts it into `count` [shards](shard) or fewer, in order.
    pub fn split(mut self, layout: &Layout, count: usize) -> Vec<Self> {
        if count == 1 {
            return vec![self];
        }
        self.blocks.extend((!self.loose.is_empty()).then(|| Block::pack(&Loose::merge(layout, &self.loose))));
        let sizes = self.blocks.iter().flat_map(Block::partitions).map(|(partition, rows)| (partition, rows.len()));
        let shard = |range| Self { blocks: self.blocks.clone(), loose: Vec::new(), shard: Some(range) };
        shard::ranges(sizes, count).into_iter().map(shard).collect()
    }

    /// Their sum, both to be read and to be kept.
    pub fn merge(self, layout: &Layout) -> (Sorted, Block) {
        let sum = match (&self.blocks[..], &self.loose[..], self.shard) {
            (blocks, _, Some(shard)) => Block::merge_within(layout, blocks, shard),
            ([only], [], None) => return (Block::merge(layout, &self.blocks), only.clone()),
            (blocks, [], None) => Block::merge(layout, blocks),
            ([], loose, None) => Loose::merge(layout, loose),
            (blocks, loose, None) => {
                Sorted::merge(layout, &[Block::merge(layout, blocks), Loose::merge(layout, loose)])
            }
        };
        let block = Block::pack(&sum);
        (sum, block)
    }
}

/// What one worker needs of a [`Transaction`](seamline_core::write::Transaction) to vote on it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Share {
    pub reads: Vec<Seen>,
    pub bulk: Vec<BulkWrite>,
    /// The steps, each with just the keys that this worker owns.
    pub steps: BTreeMap<RelationId, Vec<Step>>,
    /// Its keys of the puts that have generated ones: see `write::generated`.
    pub proposed: BTreeMap<RelationId, Changes>,
    /// How many rows the transaction writes to each table, on all workers, apart from its bulk statements.
    pub row_counts: BTreeMap<RelationId, u64>,
    /// Whether the transaction has puts, which follow the vote in rounds of their own.
    pub has_puts: bool,
    pub postponements: u32,
    pub ticket: Option<Ticket>,
    pub reserve_for: Option<std::time::Duration>,
}

/// All that one worker sends another in one round.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Frame {
    pub(crate) pieces: Vec<Piece>,
    bundles: Vec<Bundle>,
    /// Writes to its partitions of tables, in order. A weight of -1 deletes a key.
    pub(crate) puts: Vec<(RelationId, Changes)>,
    /// How many rows the sender puts into each table in this epoch, in all partitions and passes.
    pub(crate) demands: Vec<Demand>,
    /// The tables that are emptied before any put.
    pub(crate) truncated: Vec<RelationId>,
    /// The tables whose writes are staged, or with `false` released: see `write::staging`.
    pub(crate) staging: Vec<(RelationId, bool)>,
    /// Whether the sender has puts left, for a later pass.
    pub(crate) has_more: bool,
    /// Keys whose rows the sender needs to complete its next puts. If it wants any, a round of answers follows.
    pub(crate) wanted: Vec<(RelationId, Changes)>,
    /// The answer: those rows, unless they are too large for one pass.
    pub(crate) found: Option<Vec<(RelationId, Changes)>>,
    /// The keys of puts that have generated ones, for its partitions: see `write::generated`.
    pub(crate) proposed: Vec<(RelationId, Changes)>,
    /// The answer: the tickets of those of the puts that must fail.
    pub(crate) refused: Vec<i64>,
    /// Statements for all workers to evaluate.
    pub(crate) dmls: Vec<Dml>,
    /// Its shares of the transactions that all workers vote on.
    pub(crate) transactions: Vec<Share>,
    /// The rows that the sender's part of a DML statement would write, or why it fails.
    pub(crate) vote: Option<Result<u64>>,
    /// Whether the sender knows of work for a later round.
    goes_on: bool,
    /// The views that the sender has stopped since its last frame.
    overruns: Vec<(RelationId, Overrun)>,
    /// The output of backfills, in an epoch's first round.
    pub(crate) deliveries: Vec<Delivery>,
    /// The epoch's [`ColdTime`] so far.
    cold_time: Duration,
}

/// What a worker tells all others in a round of flows, or the sum of what all have told.
#[derive(Default)]
pub(crate) struct RoundStatus {
    /// Whether there is work for a later round.
    pub goes_on: bool,
    /// The views that have been stopped. Every worker gets the same list, in the same order.
    pub overruns: Vec<(RelationId, Overrun)>,
}

/// The workers of one generation.
#[async_trait]
pub trait Peers: Send + Sync {
    /// Sends each worker its frame, this worker too, and returns the frame from each. All workers make the same sequence
    /// of calls, so a peer is at most one call ahead.
    async fn exchange(&self, frames: Vec<Frame>) -> Result<Vec<Frame>>;
}

/// Peers that tell each other their [`ColdTime`].
pub(crate) struct SharingColdTime(pub Arc<dyn Peers>, pub Arc<ColdTime>);

#[async_trait]
impl Peers for SharingColdTime {
    async fn exchange(&self, mut frames: Vec<Frame>) -> Result<Vec<Frame>> {
        let own = self.1.read();
        frames.iter_mut().for_each(|frame| frame.cold_time = own);
        let frames = self.0.exchange(frames).await?;
        self.1.hear(frames.iter().map(|frame| frame.cold_time).max().unwrap_or_default());
        Ok(frames)
    }
}

/// One worker's end of the exchange.
#[derive(Clone)]
pub(crate) struct Exchange {
    pub peers: Arc<dyn Peers>,
    pub me: WorkerIndex,
    pub workers: usize,
    pub ownership: Arc<Ownership>,
}

impl Exchange {
    /// An empty frame for each worker.
    pub fn frames(&self) -> Vec<Frame> {
        (0..self.workers).map(|_| Frame::default()).collect()
    }

    /// Sends rows to their owners, some in bundles. Returns those that belong here, and all workers' statuses added up.
    pub async fn route_with_bundles(
        &self,
        pieces: Vec<Piece>,
        bundles: Vec<(WorkerIndex, Bundle)>,
        own: RoundStatus,
    ) -> Result<(Vec<Piece>, Vec<Bundle>, RoundStatus)> {
        let tell = |frame| Frame { goes_on: own.goes_on, overruns: own.overruns.clone(), ..frame };
        let mut frames = Vec::from_iter(self.deal(pieces).into_iter().map(tell));
        bundles.into_iter().for_each(|(owner, bundle)| frames[owner].bundles.push(bundle));
        let (mut arrived, mut bundles, mut all) = (Vec::new(), Vec::new(), RoundStatus::default());
        for frame in self.peers.exchange(frames).await? {
            arrived.extend(frame.pieces);
            bundles.extend(frame.bundles);
            all.overruns.extend(frame.overruns);
            all.goes_on |= frame.goes_on;
        }
        Ok((arrived, bundles, all))
    }

    /// Routes rows along with a vote. Every worker gets the same verdict: the first error, or else the sum.
    pub async fn vote(&self, vote: Result<u64>, pieces: Vec<Piece>) -> Result<(Result<u64>, Vec<Piece>)> {
        let mut frames = self.deal(pieces);
        frames.iter_mut().for_each(|frame| frame.vote = Some(vote.clone()));
        let frames = self.peers.exchange(frames).await?;
        let votes: Option<Vec<_>> = frames.iter().map(|frame| frame.vote.clone()).collect();
        let verdict = votes.ok_or_else(|| SqlState::INTERNAL.error("a peer is in another round"))?.into_iter().sum();
        Ok((verdict, frames.into_iter().flat_map(|frame| frame.pieces).collect()))
    }

    fn deal(&self, pieces: Vec<Piece>) -> Vec<Frame> {
        let mut frames = self.frames();
        pieces.into_iter().for_each(|piece| frames[piece.owner].pieces.push(piece));
        frames
    }
}
