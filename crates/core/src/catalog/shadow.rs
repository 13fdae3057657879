//! Shadows: how a view is built again while it goes on existing.
//!
//! A *shadow* is a view without a name that computes the same query as another, from nothing. Once it is in the epochs, that
//! view takes over its state and its plan, and the shadow is gone.
//!
//! > **Invariant.** All that users know of a view stays as it is: its id, name, columns, options, readers and history.
//!
//! No statement can name a shadow, and [`Catalog::iter`](super::Catalog::iter) leaves them out.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::relation::{Kind, Relation};
use super::view::{Shadow, View, ViewState};
use crate::RelationId;
use crate::index::Supply;
use crate::skew::{Reader, Site};

impl Relation {
    /// The shadow that it is, if it is one.
    pub fn shadow(&self) -> Option<Shadow> {
        self.view()?.shadow
    }

    /// A shadow of this view that is yet to be built, with the plan and the index candidates of `view`.
    pub fn shadowed_by(&self, shadow: Shadow, view: View) -> Self {
        let (sql, state, seeds, shadow) = (Default::default(), ViewState::Queued, Vec::new(), Some(shadow));
        let view = View { sql, state, seeds, shadow, rate_limit: None, built_as: None, ..view.without_physical_plan() };
        Self { name: String::new(), kind: Kind::View(view), ..self.clone() }
    }

    /// Changes whenever a view's arrangements are exchanged for those of a replacement or a shadow.
    pub fn state_version(&self) -> (u32, u32) {
        (self.evolution.version, self.view().map_or(0, |view| view.rebuild_count))
    }
}

impl View {
    /// The same view, reading each relation's stand-in instead of that relation. It keeps its own indexes of those.
    pub fn reading(mut self, stand_ins: &BTreeMap<RelationId, RelationId>) -> Self {
        self.drop_physical_plan();
        Arc::make_mut(&mut self.plan).redirect(stand_ins);
        for Site { on, reader, .. } in self.skews.iter_mut().map(|skew| &mut skew.site) {
            let partner = if let Reader::Join(Some((partner, _))) = reader { Some(partner) } else { None };
            partner.into_iter().chain([on]).for_each(|id| *id = *stand_ins.get(id).unwrap_or(id));
        }
        for index_candidate in &mut self.index_candidates {
            let Some(&stand_in) = stand_ins.get(&index_candidate.index.on) else { continue };
            index_candidate.index.on = stand_in;
            match &mut index_candidate.supply {
                Supply::Own(index) => index.on = stand_in,
                Supply::Shared(_) => index_candidate.supply = Supply::Own(index_candidate.index.clone()),
                Supply::Open | Supply::Private => {}
            }
        }
        self
    }
}
