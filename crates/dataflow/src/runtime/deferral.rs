//! Which views of counts and sums are finalized by reads and not by epochs: merge on read, for aggregates.
//!
//! To keep such a view's rows, an epoch looks up each changed group's totals, retracts its old row and adds the new one. To
//! *defer* a change, it only appends it to the view's [pending totals](crate::graph::pending_of): no lookup, and one stored row in
//! place of three. Compaction adds up a busy group's changes there. To *settle* them, an epoch takes all pending totals as one
//! more change of the stored ones.
//!
//! Pending totals are bounded, so settling fits in an epoch however large the view is. They are settled in the first epoch in which
//! anyone needs the stored rows or their changes. A view that trails keeps them; its readers wait for it to rejoin anyway.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use seamline_core::{Barrier, Catalog, Epoch, RelationId};
use seamline_store::{ArrangementId, Block, Bundle, State, Tally, Trace};

use super::topology::Topology;
use super::view::View;
use crate::graph::{Failure, errors_of, pending_of};
use crate::{Host, Tuning};

/// Deferring has paid if the deferred changes have come to no more than this share of their rows. A change that is deferred and
/// then settled by itself costs about a third more than one that is applied at once.
const BREAK_EVEN_SHARE: f64 = 0.7;
/// After deferring has not paid, this many times as many changes are applied at once. That bounds the waste to 2%.
const BACK_OFF_FACTOR: u64 = 16;

/// What deferring has gained each view lately.
pub(super) type Gains = BTreeMap<RelationId, Gain>;

#[derive(Default)]
pub(super) struct Gain {
    /// The changes that have been deferred since it was last settled.
    deferred_rows: u64,
    /// The changes to apply at once before deferring is tried again.
    back_off_rows: u64,
}

/// One epoch's decisions.
pub(super) struct Deferrals<'a> {
    host: &'a Host,
    state: &'a State,
    views: &'a BTreeMap<RelationId, View>,
    topology: &'a Topology,
    gains: &'a mut Gains,
    /// The views whose stored rows must be true.
    needed: BTreeSet<RelationId>,
    /// How many more pending rows it may settle just for their number. Similar views fill up together.
    spare_rows: u64,
    /// The totals that it has decided for.
    decided: BTreeSet<ArrangementId>,
    pub moves: Moves,
}

/// What those decisions do to arrangements of totals.
#[derive(Default)]
pub(super) struct Moves {
    /// Those whose changes are deferred.
    pub deferred: BTreeSet<ArrangementId>,
    /// Those that are settled, with their pending totals.
    pub settled: BTreeMap<ArrangementId, Trace>,
    /// The bundles that go to the WAL as they are, and what they have for each arrangement.
    pub logged: (Vec<Bundle>, BTreeMap<ArrangementId, Tally>),
}

impl<'a> Deferrals<'a> {
    pub fn new(
        (host, state): (&'a Host, &'a State),
        (catalog, barrier): (&Catalog, &Barrier),
        (views, topology): (&'a BTreeMap<RelationId, View>, &'a Topology),
        gains: &'a mut Gains,
    ) -> Self {
        let subscribed = catalog.retentions().iter().filter(|(_, it)| barrier.uptime < it.until).map(|(&id, _)| id);
        // A view may keep its own rows as it takes over a shadow's totals.
        let rebuilt = catalog.shadows().flat_map(|(id, _, shadow)| [id, shadow.of]);
        let needed = topology.shared.iter().copied().chain(subscribed).chain(rebuilt).collect();
        let spare_rows = (host.tuning.batch_rows * host.threads) as u64;
        let (decided, moves) = Default::default();
        let mut this = Self { host, state, views, topology, gains, needed, spare_rows, decided, moves };
        for (&id, view) in views.iter().filter(|(_, view)| view.is_in_epoch()) {
            // The steps of one that rejoins have changed its stored totals.
            if (this.needed.contains(&id) || view.build.is_some())
                && let Some(finalizer) = &view.graph.finalizer
            {
                let totals = ArrangementId { relation: id, index: finalizer.totals };
                if !this.may_be_pending(totals, state.tally(pending_of(id)), 0) {
                    this.settle(totals);
                }
            }
        }
        this
    }

    /// Decides for the totals that are due to be finalized in this `round`, given all that the epoch is to append so far.
    pub fn decide(&mut self, round: u32, appends: &[(ArrangementId, Block)]) {
        let mut due = BTreeMap::<_, Tally>::new();
        for (id, block) in appends.iter().filter(|(id, _)| self.topology.is_finalized_in(*id, round)) {
            let sum = due.entry(*id).or_default();
            *sum = *sum + Tally::of(block, &self.views[&id.relation].graph.layouts[id.index as usize]);
        }
        due.into_iter().for_each(|(totals, changes)| self.decide_for(totals, changes));
    }

    /// Decides for some totals, given all their `changes` in this epoch; unless it has done so already.
    pub fn decide_for(&mut self, totals: ArrangementId, changes: Tally) {
        if self.moves.settled.contains_key(&totals) || !self.decided.insert(totals) {
            return;
        }
        let pending = self.state.tally(pending_of(totals.relation));
        if !self.may_be_pending(totals, pending, changes.max_sum) {
            return self.settle(totals);
        }
        let Tuning { batch_rows, batch_bytes, .. } = self.host.tuning;
        let is_batch = |rows: u64, bytes: u64| rows > batch_rows as u64 || bytes > batch_bytes as u64;
        let Tally { rows, unpacked_bytes: bytes, .. } = changes;
        let (gain, pending_rows) = (self.gains.entry(totals.relation).or_default(), pending.rows);
        gain.back_off_rows = gain.back_off_rows.saturating_sub(rows);
        if !is_batch(pending_rows, pending.unpacked_bytes) {
            if gain.back_off_rows == 0 && !is_batch(rows, bytes) {
                gain.deferred_rows += rows;
                self.moves.deferred.insert(totals);
            }
        } else if self.spare_rows > 0 {
            self.spare_rows = self.spare_rows.saturating_sub(pending_rows);
            let deferred_rows = take(&mut gain.deferred_rows);
            if pending_rows as f64 > BREAK_EVEN_SHARE * deferred_rows as f64 {
                gain.back_off_rows = BACK_OFF_FACTOR * deferred_rows;
            }
            self.settle(totals);
        }
    }

    fn settle(&mut self, totals: ArrangementId) {
        let pending = self.state.trace(pending_of(totals.relation));
        self.moves.settled.extend((!pending.is_blank()).then_some((totals, pending)));
    }

    /// Whether nobody can tell that the view has pending totals, whichever way some changes with this `max_sum` go.
    fn may_be_pending(&self, totals: ArrangementId, pending: Tally, max_sum: u64) -> bool {
        let graph = &self.views[&totals.relation].graph;
        let (finalizer, layout) =
            (graph.finalizer.as_ref().expect("a view of totals"), &graph.layouts[totals.index as usize]);
        let sums_fit = || (self.state.tally(totals) + pending).max_sum.saturating_add(max_sum) <= i64::MAX as u64;
        !self.needed.contains(&totals.relation)
            && match finalizer.failure(&*self.host.compiler, layout.key().len()) {
                Failure::Never => true,
                Failure::OnOverflow => sums_fit(),
                Failure::AnyTime => false,
            }
    }
}

impl Moves {
    /// The pending totals that are among the changes of these inputs, each with its input's index.
    pub fn settled_in(&self, inputs: &[ArrangementId]) -> impl Iterator<Item = (usize, &Trace)> {
        inputs.iter().enumerate().filter_map(|(input, id)| Some((input, self.settled.get(id)?)))
    }

    /// Makes the moves, but for the views that were stopped, and the epoch's `appends`.
    pub fn apply(
        self,
        state: &mut State,
        epoch: Epoch,
        appends: Vec<(ArrangementId, Block)>,
        is_view: impl Fn(RelationId) -> bool,
        is_stopped: impl Fn(RelationId) -> bool,
    ) {
        for totals in self.settled.into_keys().filter(|totals| !is_stopped(totals.relation)) {
            state.move_rows(pending_of(totals.relation), totals, epoch);
        }
        let ((bundles, mut tallies), mut blocks) = (self.logged, Vec::new());
        tallies.retain(|id, _| !is_stopped(id.relation));
        for (id, block) in appends {
            // Tables can't be built again, so they share no record's fate. Errors must cancel soon.
            match is_view(id.relation) && id != errors_of(id.relation) {
                true => blocks.push((if self.deferred.contains(&id) { pending_of(id.relation) } else { id }, block)),
                false => state.append(id, epoch, block),
            }
        }
        state.log(epoch, (bundles, tallies), blocks);
    }
}
