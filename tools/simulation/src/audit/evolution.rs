//! What happens to relations under their readers. The rows that come of it are checked as any others are.

use std::collections::BTreeSet;

use seamline_core::catalog::Definition;
use seamline_core::{Catalog, RelationId};

use crate::marks::Mark;

/// Whether a view reads any of these relations, however indirectly.
pub(super) fn depends_on(catalog: &Catalog, view: RelationId, relations: &BTreeSet<RelationId>) -> bool {
    let upstream = catalog.get(view).map(|it| it.upstream()).unwrap_or_default();
    upstream.into_iter().any(|it| relations.contains(&it) || depends_on(catalog, it, relations))
}

/// Counts the readers that a commit's `definitions` have met, by the catalog and the `trailing` views of the commit before.
pub(super) fn count(last: &Catalog, trailing: &BTreeSet<RelationId>, definitions: &[Definition]) {
    for definition in definitions {
        let (id, under_unfinished, under_trailing) = match *definition {
            Definition::Truncate(id) | Definition::Load(id, _) => {
                (id, Mark::RewrittenUnderUnfinishedReader, Mark::RewrittenUnderTrailingReader)
            }
            Definition::SetColumns(id, ..) => {
                (id, Mark::AlteredUnderUnfinishedReader, Mark::AlteredUnderTrailingReader)
            }
            Definition::Swap(id, _) => (id, Mark::SwappedUnderUnfinishedReader, Mark::SwappedUnderTrailingReader),
            Definition::SwapTogether(ref pairs) => {
                (pairs[0].0, Mark::SwappedUnderUnfinishedReader, Mark::SwappedUnderTrailingReader)
            }
            _ => continue,
        };
        for (reader, relation) in last.iter().filter(|(_, it)| it.upstream().contains(&id)) {
            under_unfinished.hit_if(!relation.is_ready());
            under_trailing.hit_if(trailing.contains(&reader));
        }
        Mark::SwappedUnderSeededReader.hit_if(last.views().any(|(_, view)| view.donors().any(|donor| donor == id)));
    }
}
