//! Gives up a recursive view whose levels keep multiplying, as the paths through a graph with cycles do.
//!
//! Such a view would fill the store long before its last level could say that it doesn't converge. It overruns its budget at
//! once, so only its steps in the background need to be stopped.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::{RelationId, SqlState};
use seamline_store::{State, Trace};

use super::view::View;

/// Levels of any size are allowed while none has more rows than this for each row of the view's inputs.
const MAX_ROWS_PER_INPUT_ROW: u64 = 64;

/// Refuses the unfinished and trailing views with a level here that is beyond that, if their levels take more than `memory_bytes`.
pub(super) fn refuse(views: &mut BTreeMap<RelationId, View>, state: &State, memory_bytes: u64) {
    for (&id, View { graph, build, .. }) in views {
        let Some(build) = build.as_mut().filter(|build| build.hopeless.is_none()) else { continue };
        let (own, upstream): (BTreeSet<_>, _) = graph.inputs_of_recursions().partition(|input| input.relation == id);
        let input_rows: u64 = upstream.into_iter().map(|input| state.trace(input).net_rows()).sum();
        let levels = Vec::from_iter(own.into_iter().map(|level| state.trace(level)));
        let rows = levels.iter().map(Trace::stored_rows).max().unwrap_or(0);
        // All levels of a trailing view grow at once, so it is their sum that counts.
        let bytes: u64 = levels.iter().map(Trace::unpacked_bytes).sum();
        if rows > input_rows.saturating_mul(MAX_ROWS_PER_INPUT_ROW) && bytes > memory_bytes {
            build.hopeless = Some(SqlState::REFUSED.error(format!(
                "its recursive query may never end: one level has {rows} rows on one worker, from {input_rows} rows of input. If its \
                 data has a cycle, bound the depth in WHERE, or write UNION and leave out any depth or path; or else raise --memory"
            )));
        }
    }
}
