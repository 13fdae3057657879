//! How workers trade rows, and in doing so align.
//!
//! An epoch is a sequence of rounds that every worker goes through. In each, a worker sends each peer one [`Frame`],
//! empty or not, and waits for one from each. The frame is the barrier: it carries all views' rows for that peer, so the
//! number of messages doesn't depend on the number of views.

use std::sync::Arc;

use async_trait::async_trait;
use seamline_core::write::Edit;
use seamline_core::{Changes, Ownership, RelationId, Result, SqlState, WorkerIndex};
use seamline_store::{ArrangementId, Block, Sorted};
use serde::{Deserialize, Serialize};

/// Rows for one worker's partitions of one arrangement.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub owner: WorkerIndex,
    pub id: ArrangementId,
    pub block: Block,
}

impl Piece {
    /// A piece for each owner of any of the rows.
    pub fn deal(id: ArrangementId, rows: &Sorted, ownership: &Ownership) -> impl Iterator<Item = Self> + use<> {
        let shares = rows.deal(|partition| ownership.owner(partition)).into_iter();
        shares.map(move |(owner, share)| Self { owner, id, block: Block::pack(&share) })
    }
}

/// All that one worker sends another in one round.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Frame {
    pub(crate) pieces: Vec<Piece>,
    /// Writes to its partitions of tables, in order. A weight of -1 deletes a key.
    pub(crate) puts: Vec<(RelationId, Changes)>,
    /// The tables that are emptied before those.
    pub(crate) truncated: Vec<RelationId>,
    /// Keys whose rows the sender needs to complete its puts. If any worker wants any, two more rounds follow.
    pub(crate) wanted: Vec<(RelationId, Changes)>,
    /// Statements for all workers to evaluate.
    pub(crate) edits: Vec<Edit>,
    /// The rows that the sender's part of an edit would write, or why it fails.
    pub(crate) vote: Option<Result<u64>>,
}

/// The workers of one generation.
#[async_trait]
pub trait Peers: Send + Sync {
    /// Sends each worker its frame, this worker too, and returns the frame from each. All workers make the same sequence
    /// of calls, so a peer is at most one call ahead.
    async fn exchange(&self, frames: Vec<Frame>) -> Result<Vec<Frame>>;
}

/// One worker's end of the exchange.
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

    /// Sends rows to their owners, and returns those that belong here.
    pub async fn route(&self, pieces: Vec<Piece>) -> Result<Vec<Piece>> {
        Ok(self.peers.exchange(self.deal(pieces)).await?.into_iter().flat_map(|frame| frame.pieces).collect())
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
