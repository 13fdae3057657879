//! How far one worker's committed offsets are behind its partitions' ends.

use std::collections::VecDeque;
use std::time::Instant;

use super::brokers::Offsets;
use super::history_token::LastReads;

/// With more ends than this left to reach, the one with the closest neighbours is forgotten.
const MAX_GOALS: usize = 256;

#[derive(Default)]
pub struct LagMeter {
    /// The offset at which each partition goes on.
    committed: Offsets,
    /// Where the partitions ended at some times, oldest first, unless that has been reached.
    goals: VecDeque<(Instant, Offsets)>,
    /// The time of the last goal that has been reached.
    complete_at: Option<Instant>,
}

impl LagMeter {
    pub fn commit(&mut self, reads: &LastReads) {
        self.committed.extend(reads.iter().map(|(&partition, read)| (partition, read.next())));
    }

    pub fn aim_at(&mut self, at: Instant, ends: Offsets) {
        if self.goals.len() == MAX_GOALS {
            let span = |index: &usize| self.goals[index + 1].0 - self.goals[index - 1].0;
            let least_missed = (1..MAX_GOALS - 1).min_by_key(span).expect("there are several");
            self.goals.remove(least_missed);
        }
        self.goals.push_back((at, ends));
    }

    /// The last time as of which all messages are known to be committed, and how many are not.
    pub fn read(&mut self) -> (Option<Instant>, u64) {
        let missing = |ends: &Offsets| -> u64 {
            ends.iter().map(|(at, end)| end.saturating_sub(self.committed.get(at).copied().unwrap_or(0))).sum()
        };
        while let Some((at, _)) = self.goals.pop_front_if(|(_, ends)| missing(ends) == 0) {
            self.complete_at = Some(at);
        }
        (self.complete_at, self.goals.back().map_or(0, |(_, ends)| missing(ends)))
    }
}
