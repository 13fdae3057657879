//! Where a finished step waits, if its output is more than may be sent unasked, until the leader has cleared it.
//!
//! Until then the step counts as running: its positions haven't moved, so no commit needs its output.

use std::collections::VecDeque;

use seamline_core::{Clearance, WorkerIndex};

use crate::exchange::Piece;

pub(super) struct Gate<T> {
    me: WorkerIndex,
    /// What may always be sent to each worker in an epoch, so that a small view doesn't wait behind large ones.
    least_bytes: u64,
    /// What each worker may still be sent unasked in the next epoch.
    unasked: Vec<u64>,
    /// Each with its bytes for each worker.
    waiting: VecDeque<(T, Vec<u64>)>,
    /// How many of those the leader has been told of.
    asked: usize,
}

impl<T> Gate<T> {
    /// Each worker can be sent `trickle_bytes` in an epoch, by all together, whatever its room.
    pub fn new(me: WorkerIndex, workers: usize, trickle_bytes: u64) -> Self {
        let least_bytes = trickle_bytes / workers as u64;
        Self { me, least_bytes, unasked: vec![least_bytes; workers], waiting: VecDeque::new(), asked: 0 }
    }

    /// What `pieces` have for each worker.
    pub fn weigh(&self, pieces: &[Piece]) -> Vec<u64> {
        let mut bytes = vec![0; self.unasked.len()];
        pieces.iter().for_each(|piece| bytes[piece.owner] += piece.bytes());
        bytes
    }

    /// Gives the step back, unless it has to wait. What a worker sends itself is bounded by its own window.
    pub fn pass(&mut self, step: T, bytes: Vec<u64>) -> Option<T> {
        if (0..bytes.len()).any(|worker| worker != self.me && bytes[worker] > self.unasked[worker]) {
            self.waiting.push_back((step, bytes));
            return None;
        }
        self.unasked.iter_mut().zip(bytes).for_each(|(left, bytes)| *left = left.saturating_sub(bytes));
        Some(step)
    }

    /// The steps that are cleared for the epoch that starts.
    pub fn open(&mut self, clearance: &Clearance) -> Vec<T> {
        let cleared = if clearance.senders.contains(&self.me) { std::mem::take(&mut self.asked) } else { 0 };
        self.waiting.drain(..cleared).map(|(step, _)| step).collect()
    }

    /// At the end of that epoch.
    pub fn renew(&mut self, clearance: &Clearance) {
        self.unasked.fill(clearance.unasked_bytes.max(self.least_bytes));
    }

    /// What the first steps have for each worker: as many as come to about `enough_bytes`, and the same until cleared.
    pub fn ask(&mut self, enough_bytes: u64) -> Vec<u64> {
        if self.asked == 0 {
            let mut all = 0;
            let is_wanted = |(_, bytes): &&(T, Vec<u64>)| {
                let before = all;
                all += bytes.iter().sum::<u64>();
                before < enough_bytes
            };
            self.asked = self.waiting.iter().take_while(is_wanted).count();
        }
        let add = |all: Vec<u64>, bytes: Vec<u64>| all.into_iter().zip(bytes).map(|(all, bytes)| all + bytes).collect();
        self.waiting.iter().take(self.asked).map(|(_, bytes)| bytes.clone()).reduce(add).unwrap_or_default()
    }

    /// Whether steps wait that the leader knows nothing of.
    pub fn has_news(&self) -> bool {
        self.asked == 0 && !self.waiting.is_empty()
    }

    pub fn waiting_bytes(&self) -> u64 {
        self.waiting.iter().flat_map(|(_, bytes)| bytes).sum()
    }
}
