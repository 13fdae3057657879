//! The fields that a topic's messages have had, and that no column took.
//!
//! A column that is added for such a field, or is given it as an alias, is NULL in rows whose messages had a value. So reads of that
//! column fail until the topic is read again, or the user accepts the NULLs. A connector has a field noted in the catalog before it
//! writes the row that lacks it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The option that lists the columns whose NULLs the user has accepted.
pub const PARTIAL_COLUMNS: &str = "partial_columns";
/// The most names that are kept. Beyond them, any field may have been unread.
const MAX_NAMES: usize = 256;
const MAX_NAME_CHARS: usize = 64;
/// The name that stands for any field.
const ANY: &str = "";
/// What the name of an [unchecked](UnreadFields::withhold_until_checked) column's entry begins with. No field's has capitals.
const UNCHECKED: &str = "UNCHECKED ";

/// For each field, by its name in lower case: the index of the first column that some message with it had no field for. A column
/// before that has had its value under another name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UnreadFields(BTreeMap<String, usize>);

impl UnreadFields {
    /// Those of a table that has read unknown messages into so many columns.
    pub fn unknown(columns: usize) -> Self {
        Self([(ANY.into(), columns)].into())
    }

    /// How many columns the table had when it last read unknown fields, if it has read any.
    pub fn unknown_until(&self) -> Option<usize> {
        self.0.get(ANY).copied()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The index of the first column that would lack values if this field went to it; or `usize::MAX`.
    pub fn first_column(&self, field: &str) -> usize {
        let own = self.0.get(field).or_else(|| self.0.get(&folded(field)));
        own.into_iter().chain(self.0.get(ANY)).copied().min().unwrap_or(usize::MAX)
    }

    /// Takes note of a field, in a message that had none for the column at this index, when the table had so many `columns`.
    /// Returns whether that is news.
    pub fn insert(&mut self, field: &str, column: usize, columns: usize) -> bool {
        let is_kept = |name: &String| name != ANY && (self.0.len() < MAX_NAMES || self.0.contains_key(name));
        let (name, column) = Some(folded(field)).filter(is_kept).map_or((ANY.into(), columns), |name| (name, column));
        let is_news = self.0.get(&name).is_none_or(|&first| column < first);
        self.0.extend(is_news.then_some((name, column)));
        is_news
    }

    /// Has reads of the column with this name and index fail, as its older values may be missing or false for another reason.
    pub fn withhold(&mut self, name: &str, column: usize) {
        if !name.is_empty() {
            self.0.entry(folded(name)).and_modify(|first| *first = column.min(*first)).or_insert(column);
        }
    }

    /// Takes note that a row has been written while the column at this index was ignored, of so many `columns`.
    pub fn note_ignored(&mut self, column: usize, columns: usize) {
        self.insert(&ignored(column), column, columns);
    }

    /// Whether such a row may have been written.
    pub fn has_ignored(&self, column: usize) -> bool {
        self.first_column(&ignored(column)) != usize::MAX
    }

    /// Has reads of the column at this index fail until the connector has looked for an earlier release's false values in it.
    pub fn withhold_until_checked(&mut self, column: usize) {
        self.0.insert(format!("{UNCHECKED}{column}"), column);
    }

    /// Whether the column at this index is such a one.
    pub fn is_unchecked(&self, column: usize) -> bool {
        self.0.iter().any(|(name, &index)| index == column && name.starts_with(UNCHECKED))
    }

    /// Has the connector look for such values in all columns, while those stay readable.
    pub fn ask_for_check(&mut self) {
        self.0.insert(UNCHECKED.into(), usize::MAX);
    }

    /// Whether the connector has yet to look.
    pub fn awaits_check(&self) -> bool {
        self.0.keys().any(|name| name.starts_with(UNCHECKED))
    }

    /// Takes note that all columns have been checked.
    pub fn end_check(&mut self) {
        self.0.retain(|name, _| !name.starts_with(UNCHECKED));
    }

    /// Adds all of `other`, which were found when the table had so many `columns`. Returns whether any is news.
    pub fn extend(&mut self, other: &Self, columns: usize) -> bool {
        other.0.iter().filter(|&(field, &column)| self.insert(field, column, columns)).count() > 0
    }
}

/// The name that stands for the field of an ignored column.
fn ignored(column: usize) -> String {
    format!("ignored column {column}")
}

fn folded(field: &str) -> String {
    field.chars().take(MAX_NAME_CHARS).flat_map(char::to_lowercase).collect()
}
