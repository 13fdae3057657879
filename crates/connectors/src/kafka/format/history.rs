//! What a table remembers of the change events that it has read, to judge later ones by.
//!
//! Events don't always arrive in upstream's order: partitions have none between them, and Debezium repeats events after a restart.
//! So "earlier" goes by each event's own [`Position`].

use serde::{Deserialize, Serialize};

use super::arrays::ArrayHistory;
use super::binary::Digests;
use super::key_changes::KeyChanges;
use super::position::Position;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct History {
    /// For each column, the earliest event that had it.
    first_seen: Vec<Option<Position>>,
    /// The latest event.
    latest: Position,
    /// No event has had a later time, or a higher `lsn`.
    bound: Position,
    /// When the latest transaction with an insertion committed, in milliseconds since 1970.
    pub(super) last_insertion_ms: u64,
    /// The latest truncation.
    truncated_at: Position,
    /// Digests of the names of the first two upstream tables that events have come from.
    tables: Vec<u32>,
    /// None before the first event, and in a history that an earlier release has stored.
    key_changes: Option<KeyChanges>,
    pub(super) arrays: ArrayHistory,
    /// Those of the keys' schemas and of the values', in a binary format.
    pub schemas: [Digests; 2],
}

impl History {
    /// All that several histories know.
    pub fn merged<'a>(histories: impl Iterator<Item = &'a Self>) -> Self {
        let mut all = Self::default();
        for history in histories {
            if history.latest.is_exact() {
                all.key_changes().merge(history.clone().key_changes());
            }
            all.record(history.latest);
            all.bound.raise_to(history.bound);
            all.last_insertion_ms = all.last_insertion_ms.max(history.last_insertion_ms);
            all.schemas.iter_mut().zip(&history.schemas).for_each(|(all, own)| all.extend(own));
            all.learn_columns(history);
            all.record_truncation(history.truncated_at);
            history.tables.iter().for_each(|&table| all.record_table(table));
        }
        all
    }

    /// Adds what the history of `other` partitions knows of the columns. Returns whether any of that is news.
    pub fn learn_columns(&mut self, other: &Self) -> bool {
        self.first_seen.resize(self.first_seen.len().max(other.first_seen.len()), None);
        let (arrays, mut is_news) = (self.arrays.clone(), false);
        for (first, other) in self.first_seen.iter_mut().zip(&other.first_seen) {
            is_news |= first.is_none() && other.is_some();
            *first = other.filter(|other| first.is_none_or(|first| other.is_before(first))).or(*first);
        }
        self.arrays.merge(&other.arrays);
        is_news || self.arrays != arrays
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub(super) fn key_changes(&mut self) -> &mut KeyChanges {
        self.key_changes.get_or_insert_with(|| KeyChanges::up_to(self.latest))
    }

    pub fn record(&mut self, at: Position) {
        self.bound.raise_to(at);
        if at.is_exact() && !at.is_before(self.latest) {
            self.latest = at;
        }
    }

    pub fn record_table(&mut self, digest: u32) {
        if !self.has_several_tables() && !self.tables.contains(&digest) {
            self.tables.push(digest);
        }
    }

    /// Whether Debezium routes several tables to the topic, such as shards or the partitions of one table.
    pub fn has_several_tables(&self) -> bool {
        self.tables.len() > 1
    }

    /// Whether no event at this position can have been read before.
    pub fn is_new(&self, at: Position) -> bool {
        at.exceeds(self.bound)
    }

    pub fn has_event_after(&self, at: Position) -> bool {
        at.is_before(self.latest)
    }

    pub fn record_truncation(&mut self, at: Position) {
        if !at.is_before(self.truncated_at) {
            self.truncated_at = at;
        }
    }

    /// Whether a truncation has already removed whatever the event at this position did. An incremental snapshot's events have only a time.
    pub fn is_truncated(&self, at: Position) -> bool {
        match at.is_exact() {
            true => at == self.truncated_at || at.is_before(self.truncated_at),
            false => (1..self.truncated_at.time_ms).contains(&at.time_ms),
        }
    }

    /// Whether any event has had this column.
    pub fn has_seen(&self, column: usize) -> bool {
        self.first_seen.get(column).is_some_and(Option::is_some)
    }

    /// Takes note of which columns an event has. Returns those that it lacks although it isn't older than they are.
    pub fn record_columns(&mut self, at: Position, has_columns: impl ExactSizeIterator<Item = bool>) -> Vec<usize> {
        self.first_seen.resize(has_columns.len(), None);
        let mut lost = Vec::new();
        for (column, (has_column, first_seen)) in has_columns.zip(&mut self.first_seen).enumerate() {
            match (has_column, first_seen.is_none_or(|first| at.is_before(first))) {
                (true, true) => *first_seen = Some(at),
                (false, false) => lost.push(column),
                _ => {}
            }
        }
        lost
    }
}
