//! Which relations rest on a damaged object. One object has the runs of up to thousands of views, so they are found all at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use seamline_core::{Error, Extent, ObjectName, RelationId, SqlState};

use super::State;
use crate::Key;
use crate::trace::run::Run;

impl State {
    /// The stored segments that lie in these `objects`, each with its relation. Backlogs don't count.
    pub fn segments_in(&self, objects: &BTreeSet<ObjectName>) -> Vec<(RelationId, Extent)> {
        let (arrangements, mut found) = (self.shared.arrangements.lock().clone(), Vec::new());
        for (id, arrangement) in arrangements.iter().take_while(|_| !objects.is_empty()) {
            let runs = arrangement.runs.lock();
            let all = runs.stored.iter().chain(&runs.ingested);
            found.extend(all.flat_map(|run| run.segments_in(objects)).map(|extent| (id.relation, extent)));
        }
        found
    }

    /// The relations among whose runs or backlogs format 33 has stored a stand-in for a record of the WAL that it couldn't read.
    ///
    /// No read of such a run can succeed, and it lacks a highest key, so that a backfill would skip it.
    pub(super) fn with_stored_stand_ins(&self) -> BTreeMap<RelationId, Error> {
        let everything = Key::everything();
        let damage = |run: &Arc<Run>| {
            let Extent { object, .. } = run.entries.first().filter(|entry| entry.bounds == everything)?.extent()?;
            let reason =
                format!("an earlier release couldn't read the record of the write-ahead log in object {object}");
            Some(SqlState::CORRUPT.error(reason))
        };
        let arrangements = self.shared.arrangements.lock().clone();
        let stored = arrangements.iter().map(|(id, it)| (id, it.runs.lock().stored.iter().find_map(damage)));
        let backlogs = self.backlogs.iter().map(|(id, it)| (id, it.within(..).runs.iter().find_map(damage)));
        stored.chain(backlogs).filter_map(|(id, error)| Some((id.relation, error?))).collect()
    }
}
