//! One table's changes, gathered until they are cut into a batch.

use std::collections::BTreeMap;
use std::mem::take;

use seamline_core::write::{Replay, Write};
use seamline_core::{RelationId, Result};
use seamline_sql::Target;

use super::wire::{Lsn, Value};
use crate::rows::{Predecessor, Reject, Rows, write_rejects};

/// The producer under which a table's offset is kept.
pub const PRODUCER: &str = "lsn";

pub struct Mirror {
    rows: Rows,
    /// Where in the log each row is from.
    origins: Vec<Lsn>,
    truncates: bool,
}

impl Mirror {
    pub fn new(target: Target) -> Self {
        Self { rows: Rows::new(target), origins: Vec::new(), truncates: false }
    }

    pub fn table(&self) -> RelationId {
        self.rows.target().table
    }

    pub fn bytes(&self) -> usize {
        self.rows.bytes()
    }

    pub fn truncate(&mut self) {
        self.rows.clear();
        self.origins.clear();
        self.truncates = true;
    }

    /// Adds a row, or a deletion, with a value for each column.
    pub fn push<'a>(&mut self, at: Lsn, delete: bool, values: impl Iterator<Item = Value<'a>>) {
        self.rows.push(delete);
        self.origins.push(at);
        for (column, value) in values.enumerate() {
            match value {
                Value::Text(text) => self.rows.set(column, text),
                Value::Unchanged if !delete => self.rows.set_unchanged(column),
                Value::Unchanged | Value::Null => {}
            }
        }
    }

    /// Adds an insert, an update or a delete. The table's columns lie at `places` in its rows.
    pub fn change(&mut self, at: Lsn, places: &[usize], old: Option<&[Value]>, new: Option<&[Value]>) {
        let Some(new) = new else {
            return old.into_iter().for_each(|old| self.push(at, true, places.iter().map(|&place| old[place])));
        };
        // An old row has the key, and maybe more, that the new one leaves out.
        let filled = |place: usize| match (new[place], old.map(|old| old[place])) {
            (Value::Unchanged, Some(known @ Value::Text(_))) => known,
            (value, _) => value,
        };
        let before = |place: usize| old.map_or(new[place], |old| old[place]);
        let displaces = |(column, &place): (usize, &usize)| match filled(place) {
            Value::Unchanged => true,
            value => self.rows.identifies(column) && value != before(place),
        };
        let is_in_bag = old.is_some() && self.rows.target().relation.is_bag();
        if is_in_bag || places.iter().enumerate().any(displaces) {
            self.push(at, true, places.iter().map(|&place| before(place)));
        }
        self.push(at, false, places.iter().map(|&place| filled(place)));
    }

    /// The writes of all that has been added since the last call.
    pub fn cut(&mut self) -> Result<Vec<Write>> {
        if self.origins.is_empty() && !self.truncates {
            return Ok(Vec::new());
        }
        // A row that is known to be out of date is worse than none.
        let (replay, faults) = self.rows.decode(Predecessor::Goes)?;
        let mut rejects = faults.into_iter().map(|(row, fault)| self.reject(row, fault.reason)).collect();
        let replay = Write::Replay(Replay { truncates: take(&mut self.truncates), ..replay });
        self.rows.clear();
        self.origins.clear();
        Ok([replay].into_iter().chain(write_rejects(self.table(), &mut rejects)).collect())
    }

    fn reject(&self, row: usize, reason: String) -> Reject {
        let columns = self.rows.target().relation.columns.iter().enumerate();
        let object = |only_key: bool| {
            let columns = columns.clone().filter(|&(index, _)| !only_key || self.rows.target().key().contains(&index));
            let values: BTreeMap<_, _> = columns.map(|(index, it)| (&it.name, self.rows.get(row, index))).collect();
            serde_json::to_vec(&values).ok().filter(|_| !values.is_empty())
        };
        Reject {
            producer: PRODUCER.into(),
            offset: self.origins[row],
            reason,
            key: object(true),
            message: object(false),
        }
    }
}
