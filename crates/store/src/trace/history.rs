//! The commits that a subscribed arrangement's backlog falls into.
//!
//! The backlog has every change after `floor`, and each of them belongs to the first listed commit that is no earlier.
//! Commits that changed nothing here are left out, so an arrangement at rest costs nothing, and never loses its history.
//!
//! Whoever reads a manifest gets all that, and commits can come by the hundred a second. So the oldest are moved, with their
//! changes, to a [`ChangelogSegment`], which is written once. A change is in the backlog or in one changelog segment,
//! and never in both.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::clock::Uptime;
use seamline_core::{Epoch, Extent};
use serde::{Deserialize, Serialize};

/// What one worker can tell of an arrangement's past.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// The commit that it starts from.
    pub floor: Epoch,
    /// The later ones that changed this worker's part, are doubtful, or follow one that is; but for those in changelog
    /// segments.
    pub commits: BTreeMap<Epoch, Milestone>,
    /// They are only ever read whole, so they aren't split when partitions move: one of the new owners takes each.
    pub changelog_segments: Vec<ChangelogSegment>,
    /// When its view trailed, so that the stored rows were not the view's. Each period goes from a commit up to, and without,
    /// the one that has the view whole again, or [`STILL_TRAILING`].
    pub(crate) trailed: BTreeMap<Epoch, Epoch>,
}

/// The end of a period of trailing that isn't over.
const STILL_TRAILING: Epoch = Epoch(u64::MAX);

/// Some commits of one worker's history, stored as a manifest that has only those and their backlog.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChangelogSegment {
    /// Where that is.
    pub manifest: Extent,
    pub(crate) first: Epoch,
    pub(crate) last: Epoch,
    /// When the last one's barrier was sent.
    pub(crate) at: Uptime,
}

/// A commit in a [`History`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Milestone {
    /// When its barrier was sent.
    pub at: Uptime,
    /// Whether a read may have failed then, so that the rows are not to be shown as they were.
    pub is_doubtful: bool,
}

impl History {
    /// One with nothing before this commit.
    pub fn starting_at(floor: Epoch) -> Self {
        Self { floor, ..Self::default() }
    }

    /// Whether the view trailed at `epoch`. The changes after such an epoch start from older rows than a read of it gives.
    pub fn trailed_at(&self, epoch: Epoch) -> bool {
        self.trailed.range(..=epoch).any(|(_, &end)| epoch < end)
    }

    /// Notes whether the view trails at the latest `commit`.
    pub(crate) fn note_trailing(&mut self, commit: Epoch, trails: bool) {
        if !trails {
            self.trailed.values_mut().for_each(|end| *end = commit.min(*end));
        } else if !self.trailed_at(commit) {
            self.trailed.insert(commit, STILL_TRAILING);
        }
    }

    /// The latest epoch at which the arrangement is known to have been as it was at the last commit through `epoch`.
    pub(crate) fn last_through(&self, epoch: Epoch) -> Epoch {
        self.commits.range(..=epoch).next_back().map_or(self.floor, |(&last, _)| last)
    }

    /// Those that have commits later than `after` and through `through`.
    pub(crate) fn changelog_segments_within(
        &self,
        after: Epoch,
        through: Epoch,
    ) -> impl Iterator<Item = &ChangelogSegment> {
        self.changelog_segments
            .iter()
            .filter(move |changelog_segment| after < changelog_segment.last && changelog_segment.first <= through)
    }

    /// Adds the commits of another, that are later than `after`.
    pub(crate) fn add_commits(&mut self, other: &Self, after: Epoch) {
        for (&epoch, &milestone) in other.commits.range(after.next()..) {
            self.commits.entry(epoch).or_insert(milestone).is_doubtful |= milestone.is_doubtful;
        }
    }

    /// Adds that of other partitions, and its changelog segments if this is their `new_owner`.
    pub(crate) fn join(&mut self, other: &Self, is_new_owner: bool) {
        self.add_commits(other, other.floor);
        self.changelog_segments.extend(other.changelog_segments.iter().filter(|_| is_new_owner).cloned());
        for (&start, &end) in &other.trailed {
            self.trailed.entry(start).and_modify(|own| *own = end.max(*own)).or_insert(end);
        }
        self.raise_floor(other.floor);
    }

    /// Forgets what is older than `span`. A changelog segment stays until all of it is. So does a period of trailing,
    /// as subscribers are told nothing until its end.
    pub(crate) fn trim(&mut self, now: Uptime, span: Duration) {
        let commits = self.commits.iter().take_while(|(_, it)| it.at + span < now).map(|(&epoch, _)| epoch);
        let changelog_segments = self.changelog_segments.iter().filter(|it| it.at + span < now).map(|it| it.last);
        self.raise_floor(
            commits.chain(changelog_segments).filter(|&it| !self.trailed_at(it)).max().unwrap_or_default(),
        );
    }

    fn raise_floor(&mut self, floor: Epoch) {
        self.floor = self.floor.max(floor);
        self.commits = self.commits.split_off(&self.floor.next());
        self.changelog_segments.retain(|changelog_segment| changelog_segment.last > self.floor);
        self.trailed.retain(|_, end| *end > self.floor);
    }

    /// Takes out the commits through `last`, as a history of their own.
    pub(crate) fn split(&mut self, last: Epoch) -> Self {
        let later = self.commits.split_off(&last.next());
        Self { floor: self.floor, commits: std::mem::replace(&mut self.commits, later), ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Uptime {
        Uptime(Duration::from_secs(seconds))
    }

    fn history(floor: u64, commits: impl IntoIterator<Item = u64>, is_doubtful: bool) -> History {
        let commits = commits.into_iter().map(|epoch| (Epoch(epoch), Milestone { at: at(epoch), is_doubtful }));
        History { floor: Epoch(floor), commits: commits.collect(), ..History::default() }
    }

    #[test]
    fn a_new_owner_knows_only_what_all_the_old_ones_did_and_has_the_doubts_of_each() {
        let mut joined = history(10, [20, 30, 50], false);
        joined.join(&history(20, [30, 40], true), true);
        let commits = Vec::from_iter(joined.commits.iter().map(|(epoch, it)| (epoch.0, it.is_doubtful)));
        assert_eq!((joined.floor, commits), (Epoch(20), vec![(30, true), (40, true), (50, false)]));
    }

    #[test]
    fn trailing_is_known_to_a_new_owner_and_at_the_floor() {
        let (mut old, mut new) = (history(10, [20, 30, 40, 50], true), History::default());
        for commit in [10, 20, 30, 40, 50] {
            old.note_trailing(Epoch(commit), commit != 30);
        }
        old.raise_floor(Epoch(20));
        new.join(&old, true);
        new.note_trailing(Epoch(60), false);
        assert_eq!([20, 30, 40, 50, 60].map(|it| new.trailed_at(Epoch(it))), [true, false, true, true, false]);
        new.raise_floor(Epoch(60));
        assert!(new.trailed.is_empty());
    }

    #[test]
    fn the_floor_rises_past_commits_that_are_too_old() {
        let mut kept = history(0, 1..=5000, false);
        kept.trim(at(5000), Duration::from_secs(9000));
        assert_eq!(kept.floor, Epoch(0));
        kept.trim(at(5000), Duration::from_secs(10));
        assert_eq!((kept.floor, kept.commits.len()), (Epoch(4989), 11));
    }
}
