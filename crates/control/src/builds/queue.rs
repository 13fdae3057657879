//! Which queued views start. One that is to read an unfinished view or index waits for it.
//!
//! Every node lowers a view as it starts, and all commits wait for that. So one barrier moves only so many views on, and the next
//! follows at once. However many are queued, one pass over the catalog finds them.

use std::collections::BTreeSet;

use seamline_core::catalog::{Definition, View, ViewState};
use seamline_core::{Catalog, RelationId, SqlState};

use crate::catalog::indexes::Supplies;
use crate::catalog::seeds;

/// The most views that one barrier takes into the queue or out of it.
pub(crate) const MAX_DEQUEUED: usize = 100;

/// Starts the oldest queued views that have all they wait for. Each may share what those before it build. A queued view whose
/// upstream has failed fails too, and is queued again when that does. Each such step uses up one of `steps_left`.
pub(crate) fn dequeue(catalog: &Catalog, trailing: &BTreeSet<RelationId>, steps_left: &mut usize) -> Vec<Definition> {
    let mut waiting = catalog.views().filter(|(_, view)| is_waiting(view)).peekable();
    if *steps_left == 0 || waiting.peek().is_none() {
        return Vec::new();
    }
    let (mut after, mut supplies, mut definitions) = (catalog.clone(), Supplies::of(catalog, trailing), Vec::new());
    for (id, view) in waiting {
        let failed = view.upstream().into_iter().filter_map(|id| after.get(id)).find(|it| it.failure().is_some());
        let step = match (&view.state, failed) {
            (ViewState::Queued, Some(failed)) => {
                let error = SqlState::NOT_READY.error(format!("it reads \"{}\", which has failed", failed.name));
                vec![Definition::SetState(id, ViewState::Failed(error))]
            }
            (ViewState::Queued, None) if !lacks_input(&after, trailing, view) && !supplies.awaits(view) => {
                supplies.start(&after, id, view)
            }
            (ViewState::Failed(_), None) => vec![Definition::SetState(id, ViewState::Queued)],
            _ => continue,
        };
        step.iter().for_each(|definition| after.apply(definition));
        supplies.add(id, after.get(id).and_then(|it| it.view()).expect("a view"), trailing);
        definitions.extend(step);
        *steps_left -= 1;
        if *steps_left == 0 {
            break;
        }
    }
    definitions
}

/// Whether a view is queued, or has failed only because its upstream has.
fn is_waiting(view: &View) -> bool {
    view.state == ViewState::Queued
        || matches!(&view.state, ViewState::Failed(error) if error.state == SqlState::NOT_READY)
}

/// Whether a queued view waits for a relation that it is to read.
fn lacks_input(catalog: &Catalog, trailing: &BTreeSet<RelationId>, view: &View) -> bool {
    let is_missing = |id| trailing.contains(&id) || catalog.get(id).is_some_and(|upstream| !upstream.is_ready());
    view.upstream().into_iter().any(is_missing)
        || view.upstream().into_iter().chain(view.donors()).any(|id| seeds::is_seeded(catalog, id))
}
