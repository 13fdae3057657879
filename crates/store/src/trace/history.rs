//! The commits that a subscribed arrangement's backlog falls into.
//!
//! The backlog has every change after `floor`, and each of them belongs to the first listed commit that is no earlier.
//! Commits that changed nothing here are left out, so an arrangement at rest costs nothing, and never loses its history.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use seamline_core::Epoch;
use serde::{Deserialize, Serialize};

/// Each manifest spells out the whole backlog, so it must have a bound however quickly commits come.
const MOST_COMMITS: usize = 4096;

/// What one worker can tell of an arrangement's past.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// The commit that it starts from.
    pub floor: Epoch,
    /// The later ones that changed this worker's part, or that are doubtful.
    pub commits: BTreeMap<Epoch, Milestone>,
}

/// A commit in a [`History`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Milestone {
    /// When its barrier was sent.
    pub at: SystemTime,
    /// Whether a read may have failed then, so that the rows are not to be shown as they were.
    pub is_doubtful: bool,
}

impl History {
    /// The latest epoch at which the arrangement is known to have been as it was at the last commit through `epoch`.
    pub(crate) fn last_through(&self, epoch: Epoch) -> Epoch {
        self.commits.range(..=epoch).next_back().map_or(self.floor, |(&last, _)| last)
    }

    /// Adds that of other partitions.
    pub(crate) fn join(&mut self, other: &Self) {
        for (&epoch, &milestone) in &other.commits {
            self.commits.entry(epoch).or_insert(milestone).is_doubtful |= milestone.is_doubtful;
        }
        self.floor = self.floor.max(other.floor);
        self.commits = self.commits.split_off(&self.floor.next());
    }

    pub(crate) fn trim(&mut self, now: SystemTime, span: Duration) {
        while let Some((&epoch, oldest)) = self.commits.first_key_value()
            && (oldest.at + span < now || self.commits.len() > MOST_COMMITS)
        {
            self.commits.remove(&epoch);
            self.floor = epoch;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
    }

    fn history(floor: u64, commits: impl IntoIterator<Item = u64>, is_doubtful: bool) -> History {
        let commits = commits.into_iter().map(|epoch| (Epoch(epoch), Milestone { at: at(epoch), is_doubtful }));
        History { floor: Epoch(floor), commits: commits.collect() }
    }

    #[test]
    fn a_new_owner_knows_only_what_all_the_old_ones_did_and_has_the_doubts_of_each() {
        let mut joined = history(10, [20, 30, 50], false);
        joined.join(&history(20, [30, 40], true));
        let commits = Vec::from_iter(joined.commits.iter().map(|(epoch, it)| (epoch.0, it.is_doubtful)));
        assert_eq!((joined.floor, commits), (Epoch(20), vec![(30, true), (40, true), (50, false)]));
    }

    #[test]
    fn the_floor_rises_past_commits_that_are_too_old_or_too_many() {
        let mut kept = history(0, 1..=5000, false);
        kept.trim(at(5000), Duration::from_secs(9000));
        assert_eq!(kept.floor, Epoch(5000 - MOST_COMMITS as u64));
        kept.trim(at(5000), Duration::from_secs(10));
        assert_eq!((kept.floor, kept.commits.len()), (Epoch(4989), 11));
    }
}
