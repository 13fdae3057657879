//! Gives up a recursive view whose levels keep multiplying, as the paths through a graph with cycles do.
//!
//! Such a view would fill the store long before its last level could say that it doesn't converge. It overruns its budget at
//! once, so only its steps in the background need to be stopped.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::{RelationId, SqlState};
use seamline_store::State;

use super::view::View;

/// A level of any size is allowed while it has no more rows than this for each row of the view's inputs.
const MAX_ROWS_PER_INPUT_ROW: u64 = 64;

/// Refuses the unfinished and trailing views that have a level here which is beyond that, and larger than `memory_bytes`.
pub(super) fn refuse(views: &mut BTreeMap<RelationId, View>, state: &State, memory_bytes: u64) {
    for (&id, View { graph, build, .. }) in views {
        let Some(build) = build.as_mut().filter(|build| build.hopeless.is_none()) else { continue };
        let (own, upstream): (BTreeSet<_>, _) = graph.inputs_of_recursions().partition(|input| input.relation == id);
        let input_rows: u64 = upstream.into_iter().map(|input| state.trace(input).net_rows()).sum();
        let mut levels = own.into_iter().map(|level| state.trace(level));
        let is_many = |rows: u64| rows > input_rows.saturating_mul(MAX_ROWS_PER_INPUT_ROW);
        if let Some(level) = levels.find(|level| is_many(level.stored_rows()) && level.unpacked_bytes() > memory_bytes)
        {
            build.hopeless = Some(SqlState::REFUSED.error(format!(
                "its recursive query may never end: one level has {} rows on one worker, from {input_rows} rows of input. If its \
                 data has a cycle, bound the depth in WHERE, or write UNION and leave out any depth or path; or else raise --memory",
                level.stored_rows()
            )));
        }
    }
}
