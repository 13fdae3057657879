//! What the latest commit has stored, by kind, for faults that aim at it; and what such faults excuse.

use seamline_core::catalog::{Definition, View, ViewState};
use seamline_core::{Catalog, Extent};
use seamline_store::{ArrangementId, Trace};

use super::{Audit, at_once};
use crate::marks::Mark;

/// A kind of thing in the bucket.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// A record of the WAL.
    Record,
    ViewRun,
    /// A run of a user's table, or of the sources' offsets.
    TableRun,
    Backlog,
    /// A manifest, or an earlier one that it is a delta of.
    Manifest,
    /// A catalog, or the record of a commit that has a trailing view whole.
    Document,
}

impl Kind {
    pub const ALL: [Self; 6] =
        [Self::Record, Self::ViewRun, Self::TableRun, Self::Backlog, Self::Manifest, Self::Document];

    /// What counts the faults that are aimed at it.
    pub fn mark(self) -> Mark {
        match self {
            Self::Record => Mark::RecordHarmed,
            Self::ViewRun => Mark::ViewRunHarmed,
            Self::TableRun => Mark::TableRunHarmed,
            Self::Backlog => Mark::BacklogHarmed,
            Self::Manifest => Mark::ManifestHarmed,
            Self::Document => Mark::DocumentHarmed,
        }
    }
}

impl Audit {
    /// Where the latest commit has things of this `kind`.
    pub fn extents_of(&self, kind: Kind) -> Vec<Extent> {
        let latest = self.latest().expect("a commit");
        if kind == Kind::Document {
            return latest.commit.catalog.iter().copied().chain(latest.commit.trailing.records()).collect();
        }
        let is_view = |id: &ArrangementId| latest.catalog.get(id.relation).is_some_and(|it| it.view().is_some());
        let mut extents = Vec::new();
        for member in &latest.commit.members {
            let manifest = at_once(self.host.store.manifest(member.manifest)).expect("a manifest");
            let runs = manifest.traces.iter().filter(|(id, _)| is_view(id) == (kind == Kind::ViewRun));
            let backlogs = manifest.backlogs.values().flatten().map(|(_, trace)| trace);
            match kind {
                Kind::Record => extents.extend(manifest.wal_runs().extents()),
                Kind::ViewRun | Kind::TableRun => extents.extend(runs.flat_map(|(_, trace)| trace.extents())),
                Kind::Backlog => extents.extend(backlogs.flat_map(Trace::extents)),
                Kind::Manifest | Kind::Document => extents.extend(manifest.bases.iter().chain([&member.manifest])),
            }
        }
        extents
    }
}

/// Whether a node has been dealt a fault that it may take for damage.
pub fn may_be_damaged() -> bool {
    Mark::ReadFailed.count() > 0
}

pub fn has_failed_for_damage(view: &View) -> bool {
    matches!(&view.state, ViewState::Failed(error) if error.is_damage() && may_be_damaged())
}

/// Whether damage may be why these `definitions` drop the state of views of the `last` catalog.
pub(super) fn may_have_dropped_state(last: &Catalog, definitions: &[Definition]) -> bool {
    let dropped = Vec::from_iter(definitions.iter().filter_map(|definition| match definition {
        Definition::SetState(id, ViewState::Queued | ViewState::Failed(_)) => last.get(*id),
        _ => None,
    }));
    Mark::RebuiltForDamage.hit_if(may_be_damaged() && dropped.iter().any(|view| view.is_ready()));
    may_be_damaged() && !dropped.is_empty()
}
