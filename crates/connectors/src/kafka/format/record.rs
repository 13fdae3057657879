//! A row or a key as a message has it, whatever its serialization.

use std::borrow::Cow;

use super::columns::Columns;
use crate::rows::Rows;

/// Why something can't be decoded.
pub type Reason = String;

/// How a reason tells the user to give a table an option.
pub fn set_option(option: &str) -> String {
    format!("ALTER TABLE ... SET ({option})")
}

/// What a record has for a column.
#[derive(Clone, Copy, PartialEq)]
pub enum Presence {
    /// No field.
    Missing,
    Null,
    /// Debezium's placeholder for a large value that an update left alone, and that is therefore not in PostgreSQL's log.
    Omitted,
    Value,
}

/// Fields by column. A value is decoded only if it is needed, so that no other can get its message rejected.
pub trait Record {
    fn columns(&self) -> &Columns;

    fn presence(&self, column: usize) -> Presence;

    /// A [`Presence::Value`], as SQL would write it.
    fn text(&self, column: usize) -> Result<Cow<'_, str>, Reason>;

    /// About how many bytes the fields have that match no column. It is 0 only if there are none.
    fn unmatched_bytes(&self) -> usize;

    fn has_schema(&self) -> bool;

    /// Whether a value is what Debezium puts for one that the log lacks: the column's default, or else zero or empty.
    fn may_be_made_up(&self, column: usize) -> bool;

    /// Whether it has a value for each column of the primary key.
    fn has_key(&self) -> bool {
        self.columns().key.iter().all(|&column| self.presence(column) == Presence::Value)
    }

    /// The columns for which it has this.
    fn with(&self, presence: Presence) -> impl Iterator<Item = usize> {
        (0..self.columns().all.len()).filter(move |&column| self.presence(column) == presence)
    }

    fn first_omitted(&self) -> Option<usize> {
        self.with(Presence::Omitted).next()
    }

    /// Gives the last of `rows` this record's value for a column, if it has one.
    fn copy(&self, column: usize, rows: &mut Rows) -> Result<Presence, Reason> {
        let presence = self.presence(column);
        if presence == Presence::Value {
            let name = &self.columns().all[column].name;
            rows.set(column, &self.text(column).map_err(|reason| format!("column \"{name}\": {reason}"))?);
        }
        Ok(presence)
    }

    /// The same for each column of the primary key.
    fn copy_key(&self, rows: &mut Rows) -> Result<(), Reason> {
        self.columns().key.iter().try_for_each(|&column| self.copy(column, rows).map(drop))
    }
}
