//! The output of finished steps that is still in memory: when it is due to be [shipped](super::shipment), whether it is to be
//! stored, and the backpressure that it puts on steps. Only this worker's own uploads drain it, so no receiver holds up a step.
//!
//! There are two queues, each with its own bound: one of new views, and one of views whose readers wait. While a queue is full, its
//! views start no ordinary steps. But a view that has next to nothing in the queue goes on with small steps, one at a time, and their
//! output leaves in the frames. So a view is slowed down only by bytes of its own.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::{Barrier, Epoch, RelationId};

use crate::Tuning;
use crate::backfill::Lags;
use crate::exchange::Piece;
use crate::runtime::view::{Shipment, View};

type Views = BTreeMap<RelationId, View>;

/// A shipment is due once this many flushes' worth of output waits, or a 32nd of the memory, so that its runs are large.
const FLUSHES_PER_SHIPMENT: u64 = 4;
/// A queue is full with this many shipments' worth, which gives the first of them time to be stored.
const MAX_QUEUED_SHIPMENTS: u64 = 3;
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
    /// For each view that has finished steps which are not yet shipped, their bytes.
    unshipped: BTreeMap<RelationId, u64>,
    /// For each view that has any output in memory, shipped or not, its bytes.
    view_bytes: BTreeMap<RelationId, u64>,
    /// The sums of those, by [`View::is_new`].
    queue_bytes: [u64; 2],
    /// The views whose unshipped output is too much for one epoch's frames, which take the least first.
    large: BTreeSet<RelationId>,
}

impl OutputQueues {
    pub fn of(views: &Views, tuning: Tuning, workers: usize) -> Self {
        let (unshipped, view_bytes, queue_bytes, large) = Default::default();
        let (mut queues, mut by_widest) = (Self { tuning, unshipped, view_bytes, queue_bytes, large }, BTreeSet::new());
        for (&id, view) in views {
            let Some(build) = &view.build else { continue };
            let mut outputs = build.backfills.values().filter_map(|backfill| backfill.output()).peekable();
            if outputs.peek().is_some() {
                let by_owner = Piece::bytes_by_owner(outputs.flatten());
                queues.unshipped.insert(id, by_owner.values().sum());
                by_widest.insert((by_owner.into_values().max().unwrap_or(0), id));
            }
            let bytes = build.shipments.iter().map(Shipment::bytes).chain(queues.unshipped.get(&id).copied()).sum();
            queues.view_bytes.extend((bytes > 0).then_some((id, bytes)));
            queues.queue_bytes[usize::from(view.is_new())] += bytes;
        }
        let mut frame_bytes = 0;
        for (bytes, id) in by_widest {
            frame_bytes += bytes;
            let is_catching_up = views[&id].build.as_ref().is_some_and(|build| build.has_shipped_its_scan());
            let limit = if is_catching_up { Tuning::catch_up_frame_bytes } else { Tuning::frame_bytes };
            queues.large.extend((frame_bytes > limit(&tuning, workers)).then_some(id));
        }
        queues
    }

    /// Whether a view's next shipment is to be stored.
    pub fn is_large(&self, id: RelationId) -> bool {
        self.large.contains(&id)
    }

    pub fn credit(&self, id: RelationId, view: &View) -> Credit {
        let own_bytes = self.view_bytes.get(&id).copied().unwrap_or(0);
        let fair_share = self.shipment_bytes() / (self.view_bytes.len() as u64 + 1);
        let share = fair_share.min(self.tuning.frame_bytes(1) / 2);
        match self.queue_bytes[usize::from(view.is_new())] {
            queued if queued < MAX_QUEUED_SHIPMENTS * self.shipment_bytes() => Credit::Ordinary,
            queued if queued < self.tuning.output_bytes / MAX_QUEUE_PART && own_bytes < share => {
                Credit::Small(share as usize)
            }
            _ => Credit::None,
        }
    }

    /// The views whose output is to be shipped now: at the start of the epoch of this `barrier`, or with none at any other time,
    /// when only storing can begin. `is_running` tells whether a view has a step under way, or with none whether any has.
    pub fn due(
        &self,
        views: &Views,
        lags: &Lags,
        barrier: Option<&Barrier>,
        is_running: impl Fn(Option<RelationId>) -> bool,
    ) -> BTreeSet<RelationId> {
        let is_due = |&id: &RelationId| {
            let (view, is_large) = (&views[&id], self.is_large(id));
            let build = view.build.as_ref().expect("a view with output");
            let has_scanned_all = view.backfills().all(|(_, it)| it.has_stepped_through(Epoch::default()));
            let ends_scan = has_scanned_all && !build.has_shipped_its_scan();
            let is_all_for_now = !is_running(None) || has_scanned_all && (barrier.is_some() || !is_running(Some(id)));
            // This bounds what a crash undoes, and how far the positions lag.
            let has_waited = barrier.is_some_and(|it| it.commit && (!is_large || build.shipped_through <= lags.ripe()));
            (is_large || barrier.is_some()) && (ends_scan || !view.is_storing() && (is_all_for_now || has_waited))
        };
        let (mut due, rest): (BTreeSet<_>, BTreeSet<_>) = self.unshipped.keys().copied().partition(is_due);
        // While a shipment's worth is left, the most goes, as that makes the largest runs.
        let mut by_size = BTreeSet::from_iter(rest.into_iter().map(|id| (self.unshipped[&id], id)));
        let mut left_bytes: u64 = by_size.iter().map(|(bytes, _)| bytes).sum();
        while left_bytes >= self.shipment_bytes()
            && let Some((bytes, id)) = by_size.pop_last()
        {
            left_bytes -= bytes;
            due.insert(id);
        }
        due
    }

    /// The output that is worth a shipment, in bytes. Each gives its receivers a layer, which later stages must merge with all others.
    fn shipment_bytes(&self) -> u64 {
        (FLUSHES_PER_SHIPMENT * self.tuning.sizes.flush_bytes).min(self.tuning.output_bytes / 32).max(1)
    }
}
