//! How a view's [skews](crate::skew) change: they are matched with other views' before it starts, and replaced in a shadow later.

use serde::{Deserialize, Serialize};

use crate::catalog::View;
use crate::index::IndexCandidate;
use crate::skew::{Deal, Salting, Skew};
use crate::{Catalog, RelationId};

/// What a ready view is to be built again with, as a key has turned hot or the cluster has grown.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Respread {
    /// The view.
    pub view: RelationId,
    /// Its [state version](crate::catalog::Relation::state_version) when this was chosen.
    pub state_version: (u32, u32),
    /// The key of its stored rows.
    pub key: Vec<usize>,
    /// All its skews.
    pub skews: Vec<Skew>,
    /// The index candidates that it has with those.
    pub index_candidates: Vec<IndexCandidate>,
}

impl Catalog {
    /// The view with this `id`, if it could be given other skews now. A pinned one keeps its plan.
    pub fn respreadable(&self, id: RelationId) -> Option<&View> {
        let view = self.get(id).filter(|it| it.is_ready() && !it.is_staging)?.view()?;
        let is_settled = view.index.is_none() && view.shadow.is_none() && view.replaces.is_none();
        let has_shadow = || self.shadows().any(|(.., shadow)| shadow.of == id);
        (is_settled && view.seeds.is_empty() && !view.is_pinned() && !has_shadow()).then_some(view)
    }
}

impl Skew {
    /// The salting of the latest view of `catalog` whose own would do in its place.
    pub fn known_in<'a>(&self, catalog: &'a Catalog) -> Option<&'a Salting> {
        let known = catalog.views().flat_map(|(_, view)| &view.skews);
        let copies_little = |other: &&Self| !self.contested.iter().any(|&key| other.salting.is_hot(key));
        known.filter(|other| self.is_met_by(other)).filter(copies_little).last().map(|other| &other.salting)
    }
}

impl View {
    /// Gives a view without state the saltings of the views in `catalog`, where those will do. Two samples seldom agree on every
    /// hot key, and an index is shared only by views that do.
    pub fn adopt_saltings(&mut self, catalog: &Catalog) {
        for (number, skew) in self.skews.iter_mut().enumerate() {
            let Some(known) = skew.known_in(catalog) else { continue };
            skew.salting = known.clone();
            let candidates = self.index_candidates.iter_mut().filter(|it| it.skew == Some(number));
            for salting in candidates.filter_map(|it| it.index.salting.as_mut()) {
                *salting = if salting.deal == Deal::Copies { known.copying() } else { known.clone() };
            }
        }
    }
}
