//! What a table has learnt from its messages, for the [doubts](super::doubts) that one message can't settle.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// The part of a table's [`History`](super::History) that is about arrays.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ArrayHistory {
    /// The columns that have had an array, a decimal or a string of bits which upstream may have TOASTed.
    pub large: BTreeSet<usize>,
    /// The columns for which Debezium has sent its placeholder, and so sends no null in its place.
    pub with_placeholder: BTreeSet<usize>,
    /// Whether any message has shown that Debezium writes the topic.
    pub is_from_debezium: bool,
}

impl ArrayHistory {
    /// Adds all that `other` knows.
    pub fn merge(&mut self, other: &Self) {
        self.large.extend(&other.large);
        self.with_placeholder.extend(&other.with_placeholder);
        self.is_from_debezium |= other.is_from_debezium;
    }
}
