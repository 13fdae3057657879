//! One table's changes, gathered until they are cut into a batch.

use std::mem::take;

use seamline_core::write::{Replay, Write};
use seamline_core::{RelationId, Result};
use seamline_sql::{Target, Type};

use super::encoding;
use super::link::Link;
use super::rejects::Rejects;
use super::wire::Value;
use crate::rows::{Faults, Rows, exceeds_scale};

pub struct Mirror {
    rows: Rows,
    rejects: Rejects,
    truncates: bool,
    /// For each column, whether it is a `boolean` that is cast to text. PostgreSQL prints `t`, but casts to `true`.
    booleans_as_text: Vec<bool>,
}

impl Mirror {
    pub fn new(target: Target, link: &Link, rejects: Rejects) -> Self {
        Self { rows: Rows::new(target), rejects, truncates: false, booleans_as_text: link.booleans_as_text() }
    }

    pub fn table(&self) -> RelationId {
        self.rows.target().table
    }

    pub fn bytes(&self) -> usize {
        self.rows.bytes()
    }

    pub fn truncate(&mut self) {
        self.rows.clear();
        self.truncates = true;
    }

    /// Adds a row, or a deletion, with a value for each column.
    pub fn push<'a>(&mut self, delete: bool, values: impl Iterator<Item = Value<'a>>) {
        self.rows.push(delete);
        for (column, value) in values.enumerate() {
            match value {
                Value::Text("t") if self.booleans_as_text[column] => self.rows.set(column, "true"),
                Value::Text("f") if self.booleans_as_text[column] => self.rows.set(column, "false"),
                Value::Text(text) => self.rows.set(column, text),
                Value::Unchanged if !delete => self.rows.set_unchanged(column),
                Value::Unchanged | Value::Null => {}
            }
        }
    }

    /// Adds an insert, an update or a delete. The table's columns lie at `places` in its rows.
    pub fn change(&mut self, places: &[usize], old: Option<&[Value]>, new: Option<&[Value]>) {
        let Some(new) = new else {
            return old.into_iter().for_each(|old| self.push(true, places.iter().map(|&place| old[place])));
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
            self.push(true, places.iter().map(|&place| before(place)));
        }
        self.push(false, places.iter().map(|&place| filled(place)));
    }

    /// The writes of all that has been added since the last call.
    pub fn cut(&mut self) -> Result<Vec<Write>> {
        if self.rows.len() == 0 && !self.truncates {
            return Ok(Vec::new());
        }
        let (rows, truncates) = (&self.rows, take(&mut self.truncates));
        let (columns, mut faults) = rows.parse();
        for (&(row, column), reason) in &mut faults {
            rows.get(row, column).and_then(encoding::flaw).into_iter().for_each(|flaw| *reason = flaw);
        }
        reject_inexact(rows, &mut faults);
        // A row whose key can't be held isn't stored, so its successor can't get unchanged values from it.
        let mut is_stored = vec![true; rows.len()];
        faults.keys().filter(|&&(_, column)| rows.identifies(column)).for_each(|&(row, _)| is_stored[row] = false);
        for row in (1..rows.len()).filter(|&row| !is_stored[row - 1]) {
            let lost = (0..columns.len()).filter(|&column| rows.is_unchanged(row, column));
            let reason = "the log omits it, and the row's earlier key was rejected";
            faults.extend(lost.map(|column| ((row, column), reason.into())));
        }
        let replay = Write::Replay(Replay { truncates, ..rows.replay(columns, &faults, |row| is_stored[row])? });
        let rejects = self.rejects.update(truncates, rows, &faults)?;
        self.rows.clear();
        Ok([replay].into_iter().chain(rejects).collect())
    }
}

/// Adds the values that their columns would take, but not as they are.
fn reject_inexact(rows: &Rows, faults: &mut Faults) {
    for (column, &ty) in rows.types().iter().enumerate() {
        let is_key = rows.is_key(column);
        let is_inexact = |text: &&str| match ty {
            Type::Decimal { scale, .. } => exceeds_scale(text, scale.into()),
            // A key is stored without the sign of its zero.
            _ => *text == "-0",
        };
        if matches!(ty, Type::Decimal { .. }) || is_key && matches!(ty, Type::Real | Type::Double) {
            let inexact = (0..rows.len()).filter_map(|row| Some((row, rows.get(row, column).filter(is_inexact)?)));
            faults.extend(inexact.map(|(row, text)| ((row, column), format!("type {ty} would round {text}"))));
        }
    }
}
