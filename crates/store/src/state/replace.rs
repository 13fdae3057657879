//! Changing a whole arrangement between two epochs, at a cost that doesn't depend on its size.
//!
//! Each change puts a new arrangement in the old one's place. Flushes, compactions and checkpoints that are under way keep
//! the old one, so a manifest never lists rows or a layout of a later epoch than its own.
//!
//! Where the rows change, the backlog gets the new runs and the old ones *negated*. Their sum is the difference, which
//! flows and subscribers then read a page at a time, as they do any backlog.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use seamline_core::{Epoch, RelationId};

use super::backlog::Backlog;
use super::{Arrangement, Runs, State, compaction, ids_of};
use crate::{ArrangementId, Layout, Trace};

impl State {
    /// Gives an arrangement, if it exists, a layout with added columns or wider types. Its runs stay as they are.
    pub fn evolve(&mut self, id: ArrangementId, layout: Arc<Layout>) {
        if self.shared.arrangements.lock().get(&id).is_some_and(|it| it.layout != layout) {
            self.backlogs.entry(id).and_modify(|backlog| backlog.set_layout(layout.clone()));
            let old = self.take(id);
            self.install(id, layout, &[&old]);
        }
    }

    /// Empties an arrangement, as a change of `epoch`.
    pub fn truncate(&mut self, id: ArrangementId, epoch: Epoch) {
        self.record(id, epoch, self.trace(id).negated());
        let old = self.take(id);
        self.install(id, old.layout.clone(), &[]);
    }

    /// Moves all rows of `from` into `to`, which has the same layout, as a change of `epoch`.
    pub fn move_rows(&mut self, from: ArrangementId, to: ArrangementId, epoch: Epoch) {
        self.record(to, epoch, self.trace(from));
        let (added, old) = (self.take(from), self.take(to));
        assert_eq!(added.layout, old.layout, "{to:?} has another layout");
        self.install(from, added.layout.clone(), &[]);
        self.install(to, old.layout.clone(), &[&old, &added]);
    }

    /// Gives `to` the arrangements of `from` in place of its own, with their backlogs. Only the first of its own lives on,
    /// and has the difference as a change of `epoch`. With no epoch there must be no difference, and that one stays as it is.
    pub fn succeed(&mut self, from: RelationId, to: RelationId, epoch: Option<Epoch>) {
        let ids = |state: &Self, relation| {
            Vec::from_iter(state.shared.arrangements.lock().range(ids_of(relation)).map(|(id, _)| *id))
        };
        let (new, old) = (ids(self, from), ids(self, to));
        let layout = self.arrangement(new[0]).layout.clone();
        let rows = ArrangementId { relation: to, index: 0 };
        old.iter().skip(1).for_each(|&id| self.hand_over(id, None));
        if old.is_empty() {
            self.create(rows, layout.clone());
        }
        if let Some(epoch) = epoch {
            self.truncate(rows, epoch);
            self.evolve(rows, layout);
            self.move_rows(new[0], rows, epoch);
        }
        for &id in &new[1..] {
            let (successor, backlog) = (ArrangementId { relation: to, ..id }, self.backlogs.remove(&id));
            self.create(successor, self.arrangement(id).layout.clone());
            self.hand_over(id, Some(successor));
            self.backlogs.extend(backlog.map(|backlog| (successor, backlog)));
        }
        self.remove(from);
    }

    /// Turns an arrangement's rows in the WAL, where they go by its present name, into runs.
    pub(super) fn unlog(&mut self, id: ArrangementId) {
        if self.shared.arrangements.lock().get(&id).is_some_and(|it| !it.runs.lock().logged.is_empty()) {
            let old = self.take(id);
            self.install(id, old.layout.clone(), &[&old]);
        }
    }

    /// Adds to a backlog, which lasts until the next [`Self::keep_backlogs`] if nobody needs it.
    fn record(&mut self, id: ArrangementId, epoch: Epoch, changes: Trace) {
        let backlog = self.backlogs.entry(id).or_insert_with(|| Backlog::new(changes.layout));
        changes.runs.into_iter().for_each(|run| backlog.push(epoch, run));
        self.last_changes.insert(id.relation, epoch);
    }

    /// Removes an arrangement, and leaves its backlog and its history.
    fn take(&mut self, id: ArrangementId) -> Arc<Arrangement> {
        let arrangement = self.shared.edit_arrangements(|all| all.remove(&id)).expect("an arrangement that exists");
        let fresh_bytes = arrangement.fresh_bytes();
        self.fresh_bytes -= fresh_bytes;
        self.shared.unflushed_bytes.fetch_sub(fresh_bytes, Ordering::Relaxed);
        arrangement
    }

    /// Adds an arrangement with the runs of some that have been taken. Those in memory are flushed anew, and so are
    /// their rows in the WAL.
    fn install(&mut self, id: ArrangementId, layout: Arc<Layout>, sources: &[&Arrangement]) {
        let mut runs = Runs::default();
        for (layout, source) in sources.iter().map(|source| (&source.layout, source.runs.lock())) {
            runs.memory.extend(source.logged.iter().filter_map(|logged| logged.run(layout)));
            runs.stored.extend(source.stored.iter().chain(&source.ingested).cloned());
            runs.memory.extend(source.memory.iter().cloned());
            runs.damaged.extend(&source.damaged);
            runs.is_truncated |= source.is_truncated;
            source.merges.iter().for_each(|merge| compaction::merge::resume(&mut runs, merge));
        }
        let fresh_bytes = super::bytes(&runs.memory);
        self.fresh_bytes += fresh_bytes;
        self.shared.unflushed_bytes.fetch_add(fresh_bytes, Ordering::Relaxed);
        self.shared.edit_arrangements(|all| all.insert(id, Arc::new(Arrangement { layout, runs: Mutex::new(runs) })));
    }
}
