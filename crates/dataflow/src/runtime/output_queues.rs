//! The output of finished steps that waits for a [bulk shuffle](super::bulk_shuffle): which lane each view's is to take, when it is
//! due, and the backpressure that it puts on steps.
//!
//! There are two queues, each with its own bound: one of new views, and one of views whose readers wait. While a queue is full, its
//! views start no ordinary steps. But a view that has next to nothing in the queue goes on with small steps, one at a time, and their
//! output leaves by the small lane. So a view is slowed down only by bytes of its own.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::{Epoch, RelationId};

use crate::Tuning;
use crate::backfill::Lags;
use crate::exchange::ShuffleLane;
use crate::runtime::view::View;

type Views = BTreeMap<RelationId, View>;

/// A bulk shuffle is due once this many flushes' worth of output waits, or a 32nd of the memory, so that its runs are large.
const FLUSHES_PER_BULK_SHUFFLE: u64 = 4;
/// A queue is full with this many bulk shuffles' worth, which gives the bulk shuffle before it time to arrive.
const MAX_WAITING_BULK_SHUFFLES: u64 = 2;
/// Output of less than a bulk shuffle's worth over this is shipped at every commit. More may wait for up to two seconds.
const PROMPT_PART: u64 = 128;
/// The share of the memory, as a divisor, at which a queue stops even small steps. A join may make much of their few rows.
const MAX_QUEUE_PART: u64 = 3;

/// What steps a view may start.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Credit {
    Ordinary,
    /// One step at a time, over about so many bytes of input.
    Small(usize),
    None,
}

/// What waits on this worker at one moment.
pub(super) struct OutputQueues {
    tuning: Tuning,
    /// For each view that has any finished steps waiting, their bytes.
    view_bytes: BTreeMap<RelationId, u64>,
    /// The bytes in each queue, by [`View::large_lane`].
    queue_bytes: [u64; ShuffleLane::ALL.len()],
    /// The views whose output is too much for the small lane, which takes the least first.
    pub large: BTreeSet<RelationId>,
    /// The bytes of all other views.
    small_bytes: u64,
}

impl OutputQueues {
    pub fn of(views: &Views, tuning: Tuning) -> Self {
        let view_bytes = BTreeMap::from_iter(views.iter().filter_map(|(&id, view)| Some((id, view.output_bytes()?))));
        let (mut queue_bytes, mut large, mut small_bytes) = ([0; ShuffleLane::ALL.len()], BTreeSet::new(), 0);
        for (bytes, id) in BTreeSet::from_iter(view_bytes.iter().map(|(&id, &bytes)| (bytes, id))) {
            queue_bytes[views[&id].large_lane() as usize] += bytes;
            if small_bytes + bytes <= tuning.small_shuffle_bytes() {
                small_bytes += bytes;
            } else {
                large.insert(id);
            }
        }
        Self { tuning, view_bytes, queue_bytes, large, small_bytes }
    }

    pub fn credit(&self, id: RelationId, view: &View) -> Credit {
        let own_bytes = self.view_bytes.get(&id).copied().unwrap_or(0);
        let fair_share = self.bulk_shuffle_bytes() / (self.view_bytes.len() as u64 + 1);
        let share = fair_share.min(self.tuning.small_shuffle_bytes() / 2);
        let is_light = own_bytes < share && view.shipped_by().is_none_or(|lane| lane == ShuffleLane::Small);
        match self.queue_bytes[view.large_lane() as usize] {
            queued if queued < MAX_WAITING_BULK_SHUFFLES * self.bulk_shuffle_bytes() => Credit::Ordinary,
            queued if queued < self.tuning.output_bytes / MAX_QUEUE_PART && is_light => Credit::Small(share as usize),
            _ => Credit::None,
        }
    }

    /// The views whose output is to be shipped now: their queue has enough, or no more will follow soon, or the epoch commits and
    /// the output is little or has waited long. The last bounds what a crash undoes.
    pub fn due(&self, views: &Views, lags: &Lags, is_commit: bool, are_steps_running: bool) -> BTreeSet<RelationId> {
        let is_due = |id: &RelationId| {
            let view = &views[id];
            let is_little = !self.large.contains(id) && self.small_bytes < self.bulk_shuffle_bytes() / PROMPT_PART;
            let has_waited = view.build.iter().any(|build| build.shipped_through <= lags.ripe());
            let ends_scan = view.backfills().all(|(_, it)| it.has_stepped_through(Epoch::default()));
            self.has_enough_with(view) || !are_steps_running || ends_scan || is_commit && (is_little || has_waited)
        };
        self.view_bytes.keys().copied().filter(is_due).collect()
    }

    /// Whether this view's queue is worth a bulk shuffle.
    pub fn has_enough_with(&self, view: &View) -> bool {
        self.queue_bytes[view.large_lane() as usize] >= self.bulk_shuffle_bytes()
    }

    /// The output that is worth a bulk shuffle, in bytes. Each bulk shuffle is a run, which later stages must merge
    /// with all others.
    fn bulk_shuffle_bytes(&self) -> u64 {
        (FLUSHES_PER_BULK_SHUFFLE * self.tuning.sizes.flush_bytes).min(self.tuning.output_bytes / 32).max(1)
    }
}
