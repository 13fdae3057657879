//! The requests that add snapshots to a table or expire some, and their review.
//!
//! The protocol can't require that a table is unchanged. So the catalog applies a request even if the table's owner has meanwhile tagged
//! a snapshot that it expires, or given `main` the limits that it overwrites. But each request notes in a property the metadata file for
//! which it was made, and the table's log of those files shows the state that it met instead. So any writer, also after a crash, can
//! [put back](Table::repairs) what the last request should have left alone, before it sends another or deletes a file.

use seamline_core::{Result, SqlState};
use serde_json::{Value, json};

use super::names::name_of;
use super::table::{MAIN, Reference, Table, TableSnapshot};
use crate::storage::Storage;

/// The property with the name of the metadata file for which the last request was made.
const MADE_FOR: &str = "seamline.last-update-of";

impl Table {
    /// A request that the catalog takes only while `main` is where it is now.
    pub(super) fn reviewable(&self, mut requirements: Vec<Value>, mut updates: Vec<Value>) -> Value {
        requirements.push(self.requirement_of(MAIN));
        let note = |path| json!({"action": "set-properties", "updates": {MADE_FOR: name_of(path)}});
        updates.extend(self.metadata_location.as_deref().map(note));
        self.request(requirements, updates)
    }

    /// The request that expires the snapshots with these ids.
    pub fn expiring(&self, ids: &[i64]) -> Value {
        // The protocol allows several ids in one update, but catalogs built on older releases of Iceberg's Java library refuse that.
        let updates = ids.iter().map(|id| json!({"action": "remove-snapshots", "snapshot-ids": [id]}));
        self.reviewable(Vec::new(), updates.collect())
    }

    /// What tells the last such request that it has taken from all others.
    pub fn last_request(&self) -> Option<&str> {
        self.property(MADE_FOR)
    }

    /// Whether another has changed it since that request was made.
    pub fn may_need_repairs(&self) -> bool {
        self.last_request().is_some() && !self.later_states().is_empty()
    }

    /// The paths of its earlier metadata files, after that for which the last request was made.
    fn later_states(&self) -> Vec<&str> {
        let mut paths = Vec::from_iter(self.earlier_states());
        let made_for = paths.iter().rposition(|&path| Some(name_of(path)) == self.last_request());
        paths.split_off(made_for.map_or(0, |place| place + 1))
    }

    /// The request that puts back what the last one has removed against the wishes of the table's owner. It blocks.
    pub fn repairs(&self, storage: &dyn Storage) -> Result<Option<Value>> {
        // The states just before the request, and just after it.
        let (mut met, mut left) = (None, None);
        for path in self.later_states() {
            match Self::read(storage, path) {
                Ok(state) if state.last_request() != self.last_request() => met = Some(state),
                Ok(state) => {
                    left = Some(state);
                    break;
                }
                // The states around a gap may differ by what others have done.
                Err(error) if [SqlState::MISSING, SqlState::FORBIDDEN].contains(&error.state) => return Ok(None),
                Err(error) => return Err(error),
            }
        }
        let (Some(met), left) = (met, left.as_ref().unwrap_or(self)) else { return Ok(None) };
        let is_lost = |id: i64| left.snapshot(id).is_none() && self.snapshot(id).is_none();
        let retained = met.retained();
        let lost = met.snapshots().filter(|it| is_lost(it.snapshot_id) && retained.contains(&it.snapshot_id));
        // A catalog takes a snapshot only with the next sequence number. That of its files stays, which is all that a scan needs.
        let again = |(it, sequence_number): (&TableSnapshot, i64)| {
            self.addition_of(&TableSnapshot { sequence_number, ..it.clone() })
        };
        let mut updates = Vec::from_iter(lost.zip(self.last_sequence_number + 1..).map(again));

        let lost = met.refs().filter(|(name, it)| is_lost(it.snapshot_id) && self.reference(name).is_none());
        let mut refs = Vec::from_iter(lost.map(|(name, it)| (&**name, it.clone())));
        if let [Some(wanted), Some(sent), Some(found)] = [&met, left, self].map(|it| it.reference(MAIN))
            && found.limits == sent.limits
            && found.limits != wanted.limits
        {
            refs.push((MAIN, Reference { snapshot_id: found.snapshot_id, ..wanted.clone() }));
        }
        updates.extend(refs.iter().map(|(name, it)| it.setting(name)));
        if updates.is_empty() {
            return Ok(None);
        }
        // So that what the owner drops afterwards isn't put back again.
        updates.push(json!({"action": "remove-properties", "removals": [MADE_FOR]}));
        Ok(Some(self.request(refs.iter().map(|(name, _)| self.requirement_of(name)).collect(), updates)))
    }
}
