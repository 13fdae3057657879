//! Who is who: clusters, their histories, and their processes.
//!
//! A store can be copied, restored, or put back to a snapshot, and nothing in it tells that from a restart. So every
//! leader is taken to begin a new history: it draws a [`Timeline`] at random, and each commit lists the timelines that led to it.
//!
//! > A [`Position`] counts only at the commits whose [`Lineage`] contains it.
//!
//! Clients know a commit by its epoch alone. For their sake a timeline also [skips epochs](epochs_to_skip), so that two
//! histories don't give the same number to different commits; and a new cluster [starts at random](ClusterId::epochs_to_skip).

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// How many timelines a lineage remembers. A position in an earlier one counts as foreign, which costs its holder a new copy.
const MAX_TIMELINES: usize = 256;

/// Skips are counted modulo this many microseconds, about nine years, so that no wrong clock can use up the epochs.
const SKIP_MODULUS: u128 = 1 << 48;

/// A new cluster's first epoch is below this, and so has nine digits at most.
const FIRST_EPOCHS: u64 = 1 << 29;

/// Drawn at random when a cluster is created or restored. A copy of its files has the same, and is told by its timelines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

/// One coordinator's term as the leader, from its claim of the log until it loses it. No two terms of any clusters share one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline(pub u64);

/// One run of one process, drawn at random as it starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// How other nodes reach one process. A dial fails if any other answers, even one of the same name.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PeerAddress {
    /// Where it says that it listens, as `host:port`.
    pub host_port: String,
    /// Who must answer there.
    pub incarnation: Incarnation,
}

/// Names one commit among those of all clusters and all their copies. As text it is `<timeline in hex>/<epoch>`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The term in which it was committed.
    pub timeline: Timeline,
    /// Its epoch.
    pub epoch: Epoch,
}

/// The history that has led to a commit, that commit included. The default is that of no commit, and contains nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// Oldest first, each with the epochs from its first commit to its last in this history.
    timelines: Vec<(Timeline, RangeInclusive<Epoch>)>,
}

impl ClusterId {
    /// How many epochs a new cluster leaves unused, so that its own are unlikely to be any other's.
    pub fn epochs_to_skip(self) -> u64 {
        self.0 % FIRST_EPOCHS
    }
}

impl Lineage {
    /// That of the commit at `position`, which follows this one's.
    pub fn then(mut self, Position { timeline, epoch }: Position) -> Self {
        let first = self.timelines.pop_if(|(last, _)| *last == timeline).map_or(epoch, |(_, epochs)| *epochs.start());
        self.timelines.push((timeline, first..=epoch));
        self.timelines.drain(..self.timelines.len().saturating_sub(MAX_TIMELINES));
        self
    }

    /// Where its own commit is.
    pub fn position(&self) -> Option<Position> {
        self.timelines.last().map(|(timeline, epochs)| Position { timeline: *timeline, epoch: *epochs.end() })
    }

    /// Whether `position` is its own commit's, or that of one that led to it. A later commit's is not.
    pub fn contains(&self, position: Position) -> bool {
        self.timelines
            .iter()
            .any(|(timeline, epochs)| *timeline == position.timeline && epochs.contains(&position.epoch))
    }

    /// The same, but a position from before the timelines that it remembers counts too.
    pub fn may_contain(&self, position: Position) -> bool {
        self.contains(position)
            || self.timelines.len() == MAX_TIMELINES && position.epoch < *self.timelines[0].1.start()
    }

    /// Whether it [contains](Self::contains) a bare epoch, as a client names it.
    pub fn contains_epoch(&self, epoch: Epoch) -> bool {
        self.timelines.iter().any(|(_, epochs)| epochs.contains(&epoch))
    }
}

/// How many epochs a timeline that begins `now` leaves unused, after a commit that was made `then`.
///
/// Another history may have gone on from that commit meanwhile. No epoch is shorter than a microsecond, and that history's
/// own skips were of its own idle time, so it hasn't come this far. A clock that is wrong gives a number that is merely
/// unlikely to have been used.
pub fn epochs_to_skip(then: SystemTime, now: SystemTime) -> u64 {
    (now.duration_since(then).unwrap_or_else(|behind| behind.duration()).as_micros() % SKIP_MODULUS) as u64
}

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Display for Timeline {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Display for PeerAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.host_port.fmt(f)
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.timeline, self.epoch)
    }
}

impl FromStr for Position {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (timeline, epoch) = text.split_once('/').unwrap_or_default();
        Ok(Self { timeline: Timeline(u64::from_str_radix(timeline, 16)?), epoch: Epoch(epoch.parse()?) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(timeline: u64, epoch: u64) -> Position {
        Position { timeline: Timeline(timeline), epoch: Epoch(epoch) }
    }

    #[test]
    fn two_histories_share_only_the_positions_before_their_fork() {
        let fork = Lineage::default().then(at(1, 1)).then(at(1, 5));
        let (original, copy) = (fork.clone().then(at(1, 9)), fork.then(at(2, 8)).then(at(2, 20)));
        assert!(original.contains(at(1, 5)) && copy.contains(at(1, 5)) && copy.contains(at(2, 8)));
        assert!(!copy.contains(at(1, 9)) && !original.contains(at(2, 8)) && !copy.contains(at(2, 21)));
        assert!(copy.contains_epoch(Epoch(5)) && !copy.contains_epoch(Epoch(6)));
        assert_eq!(copy.position().unwrap().to_string().parse(), Ok(at(2, 20)));
    }

    #[test]
    fn a_lineage_forgets_its_oldest_timelines() {
        let lineage = (1..=1000).fold(Lineage::default(), |lineage, term| lineage.then(at(term, term)));
        assert!(lineage.contains(at(745, 745)) && !lineage.contains(at(744, 744)));
        assert!(lineage.may_contain(at(744, 744)) && !lineage.may_contain(at(1000, 1001)));
    }
}
