//! Putting a bulk statement or a layer after statements whose rows the session holds.
//!
//! Those rows are written last, so the later part would meet their old versions. A *withdrawal* comes before it instead: it checks
//! what the earlier statements have read, and deletes all keys that they have written. Their resulting rows are then plain insertions.
//!
//! > A withdrawal's checks stand, whatever later statements do to its keys or to its table.

use std::sync::Arc;

use seamline_core::catalog::Relation;
use seamline_core::write::{Operation, RowMap, Step};
use seamline_core::{Changes, Result};

use super::columns::{key_columns, only_keys, stored_types, upgrade};

#[derive(Clone)]
pub struct Withdrawal {
    /// How many of its table's [layers](super::spill) and bulk statements precede it.
    pub layers: usize,
    pub statements: usize,
    /// The table, with the columns that its rows have.
    relation: Arc<Relation>,
    /// What some of the keys must have: a row, or at -1 none.
    expected: Changes,
    /// All at -1.
    keys: Arc<RowMap>,
    /// About the memory that it takes.
    pub bytes: usize,
}

impl Withdrawal {
    /// That of the keys of some `written` rows, after so many layers and bulk statements.
    pub fn new(
        relation: &Arc<Relation>,
        (layers, statements): (usize, usize),
        expected: Changes,
        written: &Changes,
    ) -> Result<Self> {
        let (mut keys, deletions) =
            (RowMap::new(&stored_types(relation), key_columns(relation))?, only_keys(relation, written));
        keys.put(&deletions)?;
        let bytes = expected.bytes() + deletions.bytes() + deletions.len() * RowMap::BYTES_PER_ROW;
        Ok(Self { layers, statements, relation: relation.clone(), expected, keys: keys.into(), bytes })
    }

    /// Whether it rests on what was committed.
    pub fn has_checks(&self) -> bool {
        !self.expected.is_empty()
    }

    /// Whether the rows of a `layer` can be given its columns.
    pub fn fits(&self, layer: &Relation) -> bool {
        layer.evolution.version <= self.relation.evolution.version && layer.columns.len() <= self.relation.columns.len()
    }

    /// Those of a layer's stored `rows` that it leaves.
    pub fn remaining(&self, rows: &Changes) -> Result<Changes> {
        let keys = self.keys.keys_of(&upgrade(&self.relation, rows))?;
        Ok(rows.filter(&keys.iter().map(|key| !self.keys.knows(key)).collect()))
    }

    /// What carries it out on this version of its `table`.
    pub fn steps(&self, table: &Relation) -> Result<Vec<Step>> {
        let parts = [(&self.expected, Operation::Expect), (&self.keys.select(|_| true)?, Operation::Put)];
        Ok(parts.map(|(rows, operation)| Step { rows: upgrade(table, rows), operation }).into())
    }
}
