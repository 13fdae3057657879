//! The stored form of a manifest: how it differs from an earlier one, or from an empty one.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use seamline_core::{Epoch, Extent};
use serde::{Deserialize, Serialize};

use super::ArrangementId;
use crate::format::Document;
use crate::trace::history::{ChangelogSegment, History, Milestone};
use crate::trace::record::Record;
use crate::trace::run::{Listed, Merge, Run};
use crate::{Layout, Trace};

/// What turns the manifest of its last base into this one.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Delta {
    /// All the deltas beneath it, oldest first. So a reader fetches them at once.
    pub bases: Vec<Extent>,
    /// The layouts that `traces` refer to.
    pub layouts: Vec<Arc<Layout>>,
    /// The traces that have changed or, with no edit, gone.
    pub traces: Vec<(TraceId, Option<TraceEdit>)>,
    /// The same for histories.
    pub histories: Vec<(ArrangementId, Option<HistoryEdit>)>,
    /// The records that have come to the WAL, and those that have gone.
    #[serde(default)]
    pub wal: Edit<Arc<Record>>,
    /// All large merges that are under way.
    pub merges: Vec<(ArrangementId, Merge)>,
    /// The scan positions, if they have changed.
    pub scans: Option<Bytes>,
    /// The traces of the manifest that ends with this delta, once a reader has replayed it.
    #[serde(skip)]
    pub replayed: OnceLock<Option<Outlines>>,
}

impl Document for Delta {
    /// Format 24 has [another type](super::format_24) in its place.
    const POSITIONAL_NAME: &str = "";
}

/// Names an arrangement's trace or, with an epoch, that part of its backlog.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct TraceId(pub ArrangementId, pub Option<Epoch>);

#[derive(Serialize, Deserialize)]
pub(super) struct TraceEdit {
    /// An index into [`Delta::layouts`], if the trace is new or its layout has changed.
    pub layout: Option<usize>,
    pub runs: Edit<RunRef>,
}

/// A run, or the way to it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum RunRef {
    Inline(Arc<Run>),
    Listed(Listed),
}

/// The runs that are too long to be spelt out in deltas.
pub(super) type Listing = Vec<Arc<Run>>;

/// The traces that a chain of deltas makes.
pub(super) type Outlines = BTreeMap<TraceId, Arc<Outline>>;

/// A trace as its deltas give it. Its listings are read only if it is in the last manifest, as others may have been collected.
pub(super) struct Outline {
    pub layout: Arc<Layout>,
    pub runs: Vec<RunRef>,
    /// The trace itself, for as long as a manifest has it.
    pub resolved: Mutex<Weak<Resolved>>,
}

/// A trace, with the listings that it was read from.
pub(super) struct Resolved {
    pub trace: Arc<Trace>,
    pub _listings: Vec<Arc<Listing>>,
}

/// What turns one [`History`] into another.
#[derive(Serialize, Deserialize)]
pub(super) struct HistoryEdit {
    floor: Epoch,
    commits: Edit<(Epoch, Milestone)>,
    changelog_segments: Edit<ChangelogSegment>,
    trailed: BTreeMap<Epoch, Epoch>,
}

impl HistoryEdit {
    pub fn between(old: &History, new: &History) -> Self {
        let [old_commits, new_commits] = [old, new].map(|it| Vec::from_iter(it.commits.clone()));
        Self {
            floor: new.floor,
            commits: Edit::between(&old_commits, &new_commits, |at| new_commits[at]),
            changelog_segments: Edit::between(&old.changelog_segments, &new.changelog_segments, |at| {
                new.changelog_segments[at].clone()
            }),
            trailed: new.trailed.clone(),
        }
    }

    /// The new history, unless the edit doesn't fit the `old` one.
    pub fn apply(&self, old: History) -> Option<History> {
        Some(History {
            floor: self.floor,
            commits: BTreeMap::from_iter(self.commits.apply(Vec::from_iter(old.commits))?),
            changelog_segments: self.changelog_segments.apply(old.changelog_segments)?,
            trailed: self.trailed.clone(),
        })
    }
}

/// What turns one list into another.
#[derive(Serialize, Deserialize)]
pub(super) struct Edit<T> {
    /// Indexes into the old list, in rising order.
    removed: Vec<usize>,
    /// Items with their indexes in the new list, in rising order.
    added: Vec<(usize, T)>,
}

impl<T> Default for Edit<T> {
    fn default() -> Self {
        Self { removed: Vec::new(), added: Vec::new() }
    }
}

impl<T: Clone> Edit<T> {
    /// Whether it changes nothing.
    pub fn is_empty(&self) -> bool {
        self.removed.is_empty() && self.added.is_empty()
    }

    /// The edit that makes a list of `items` from an empty one.
    pub fn adding(items: impl Iterator<Item = T>) -> Self {
        Self { removed: Vec::new(), added: items.enumerate().collect() }
    }

    /// The edit between two lists, which are given by their items' keys. `item` gives the new list's by their indexes.
    /// It is the shortest if the items that stay keep their order.
    pub fn between<K: Ord>(old: &[K], new: &[K], item: impl Fn(usize) -> T) -> Self {
        let common = old.iter().zip(new).take_while(|(old, new)| old == new).count();
        let indexes = BTreeMap::from_iter(old[common..].iter().zip(common..));
        let (mut removed, mut added, mut next) = (Vec::new(), Vec::new(), common);
        for (at, key) in new.iter().enumerate().skip(common) {
            match indexes.get(key).filter(|&&index| index >= next) {
                Some(&index) => removed.extend(std::mem::replace(&mut next, index + 1)..index),
                None => added.push((at, item(at))),
            }
        }
        removed.extend(next..old.len());
        Self { removed, added }
    }

    pub fn added_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.added.iter_mut().map(|(_, item)| item)
    }

    /// The new list, unless the edit doesn't fit the `old` one.
    pub fn apply(&self, old: Vec<T>) -> Option<Vec<T>> {
        let (mut removed, mut new) = (self.removed.iter().peekable(), Vec::with_capacity(old.len() + self.added.len()));
        let mut kept = (0..).zip(old).filter(|(at, _)| removed.next_if_eq(&at).is_none()).map(|(_, item)| item);
        for (at, item) in &self.added {
            while new.len() < *at {
                new.push(kept.next()?);
            }
            new.push(item.clone());
        }
        new.extend(kept);
        removed.next().is_none().then_some(new)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn an_edit_turns_any_list_into_any_other_even_with_repeats() {
        let rng = &mut StdRng::seed_from_u64(0);
        for _ in 0..10_000 {
            let [old, new] =
                [(); 2].map(|()| Vec::from_iter((0..rng.random_range(0..8)).map(|_| rng.random_range(0..6))));
            assert_eq!(Edit::between(&old, &new, |at| new[at]).apply(old), Some(new));
        }
    }

    #[test]
    fn an_edit_refuses_a_list_that_is_too_short() {
        assert_eq!(Edit::between(&[1, 2], &[1], |_| 0).apply(vec![1]), None);
        assert_eq!(Edit::between(&[1, 2], &[1, 2, 3], |_| 3).apply(vec![1]), None);
    }
}
