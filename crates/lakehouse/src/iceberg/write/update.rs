//! The requests that add snapshots to a table, or expire some.
//!
//! The protocol can't require that a table is unchanged. So the catalog applies a request even if the table's owner has meanwhile tagged
//! a snapshot that it expires, or given `main` the limits that it overwrites. The table's log of metadata files shows the state to
//! which a request was applied, and what that request should have left alone is [put back](Update::repairs) before any file is deleted.

use std::sync::Arc;

use seamline_core::{Result, SqlState};
use serde_json::{Value, json};

use super::names::name_of;
use super::table::{MAIN, Reference, Table, TableSnapshot};
use crate::iceberg::catalog::Catalog;
use crate::storage::Storage;

/// A request to change a table, which the catalog takes only while `main` is where it was.
#[derive(Clone)]
pub struct Update {
    /// The table for which it was made.
    base: Arc<Table>,
    request: Arc<Value>,
    effect: Effect,
}

#[derive(Clone)]
pub(super) enum Effect {
    /// It moves `main` to a new snapshot with this id.
    Adds(i64),
    Removes(Vec<i64>),
}

impl Update {
    pub(super) fn new(base: Arc<Table>, effect: Effect, mut requirements: Vec<Value>, updates: Vec<Value>) -> Self {
        requirements.push(base.requirement_of(MAIN));
        Self { request: base.request(requirements, updates).into(), base, effect }
    }

    /// One that expires the snapshots with these ids.
    pub fn expiring(base: Arc<Table>, ids: Vec<i64>) -> Self {
        // The protocol allows several ids in one update, but catalogs built on older releases of Iceberg's Java library refuse that.
        let updates = ids.iter().map(|id| json!({"action": "remove-snapshots", "snapshot-ids": [id]})).collect();
        Self::new(base, Effect::Removes(ids), Vec::new(), updates)
    }

    /// Returns the table as the catalog describes it afterwards. After an error, this may have taken effect all the same, or do so later.
    pub async fn send(&self, catalog: &Catalog) -> Result<Table> {
        self.base.update(catalog, &self.request).await
    }

    /// Whether it has taken effect in this state of the table.
    pub fn is_in(&self, table: &Table) -> bool {
        match &self.effect {
            Effect::Adds(id) => table.snapshot(*id).is_some(),
            Effect::Removes(ids) => ids.iter().all(|&id| table.snapshot(id).is_none()),
        }
    }

    /// The metadata files between the state for which it was made and a later one.
    pub fn states_before(&self, later: &Table) -> Vec<String> {
        let base = self.base.metadata_location.as_deref().map(name_of);
        later.earlier_states().skip_while(|&it| Some(name_of(it)) != base).skip(1).map(String::from).collect()
    }

    /// The request that puts back what this has removed against the owner's wishes, given the table as it is `now`, with this in it.
    /// It blocks.
    pub fn repairs(&self, storage: &dyn Storage, now: &Table) -> Result<Option<Value>> {
        let mut met = None;
        for path in self.states_before(now) {
            match Table::read(storage, &path) {
                Ok(state) if self.is_in(&state) => break,
                Ok(state) => met = Some(state),
                Err(error) if [SqlState::MISSING, SqlState::FORBIDDEN].contains(&error.state) => {}
                Err(error) => return Err(error),
            }
        }
        let Some(met) = met else { return Ok(None) };
        let (mut updates, mut refs) = (Vec::new(), Vec::new());
        match &self.effect {
            Effect::Adds(_) => {
                let [sent, wanted, found] = [&*self.base, &met, now].map(|it| it.reference(MAIN));
                if let Some((wanted, found)) = wanted.zip(found)
                    && found.limits == sent.map(|it| it.limits.clone()).unwrap_or_default()
                    && found.limits != wanted.limits
                {
                    refs.push((MAIN, Reference { snapshot_id: found.snapshot_id, ..wanted.clone() }));
                }
            }
            Effect::Removes(ids) => {
                let retained = met.retained();
                let lost = ids.iter().filter(|id| retained.contains(id)).filter_map(|&id| met.snapshot(id));
                // A catalog takes a snapshot only with the next sequence number. That of its files stays, which is all that a scan needs.
                for (snapshot, sequence_number) in lost.zip(now.last_sequence_number + 1..) {
                    updates.push(now.addition_of(&TableSnapshot { sequence_number, ..snapshot.clone() }));
                }
                let lost =
                    met.refs().filter(|(name, it)| ids.contains(&it.snapshot_id) && now.reference(name).is_none());
                refs.extend(lost.map(|(name, it)| (&**name, it.clone())));
            }
        }
        updates.extend(refs.iter().map(|(name, it)| it.setting(name)));
        let requirements = refs.iter().map(|(name, _)| now.requirement_of(name)).collect();
        Ok((!updates.is_empty()).then(|| now.request(requirements, updates)))
    }
}
