//! What a table has learnt about its arrays, to judge a null that the message alone can't explain. See journal/debezium.md.
//!
//! Debezium sends null for an omitted array unless its type has a placeholder, and `inet[]` or an array of enums looks just like
//! `text[]`, as without schemas `smallint[]` looks like `int[]`.
//! A domain over an array has none either, nor have bits and decimals. All such values count as arrays here, whatever their columns' types.
//! A change of key is a deletion and an insertion, and without its header looks just like any other two.
//!
//! > Once a column has had a large array and no placeholder, a null in it counts as NULL only if it can't be that array.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::position::Position;
use super::record::{Presence, Record};

/// PostgreSQL moves values out of a row (TOASTs them), the largest first, until the row has about this many bytes.
const TOAST_THRESHOLD_BYTES: usize = 2000;
/// What a value takes upstream besides its content, at most: its length and its alignment.
pub const VALUE_HEADER_BYTES: usize = 8;

/// The latest messages that may each have been half of a change of key. Flattened events all have the position 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LatestHalves {
    pub deletion: Option<Position>,
    /// Only one with a null array counts.
    pub insertion: Option<Position>,
}

impl LatestHalves {
    pub fn record(&mut self, is_deletion: bool, at: Position) {
        let latest = if is_deletion { &mut self.deletion } else { &mut self.insertion };
        *latest = Some(at).max(*latest);
    }
}

/// The part of a table's [`History`](super::History) that is about arrays.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ArrayHistory {
    /// The columns that have had an array which upstream may have TOASTed, and whose type may lack a placeholder.
    large: BTreeSet<usize>,
    /// The columns of arrays for which Debezium has sent its placeholder.
    with_placeholder: BTreeSet<usize>,
    pub halves: LatestHalves,
    /// The first two partitions that messages have come from.
    partitions: BTreeSet<i32>,
    /// Whether the last message was a deletion or a tombstone.
    pub follows_deletion: bool,
    /// Whether anything has shown that Debezium writes the topic.
    pub is_from_debezium: bool,
    /// Whether `large` covers all of the table's rows. It lacks those from before the topic was attached, or from an earlier release.
    pub has_seen_all_rows: bool,
}

impl ArrayHistory {
    /// Adds all that `other` knows.
    pub fn merge(&mut self, other: &Self) {
        self.large.extend(&other.large);
        self.with_placeholder.extend(&other.with_placeholder);
        self.halves.deletion = self.halves.deletion.max(other.halves.deletion);
        self.halves.insertion = self.halves.insertion.max(other.halves.insertion);
        other.partitions.iter().for_each(|&partition| self.record_partition(partition));
        self.follows_deletion |= other.follows_deletion;
        self.is_from_debezium |= other.is_from_debezium;
        self.has_seen_all_rows &= other.has_seen_all_rows;
    }

    /// Forgets the large arrays of all but these columns, as options have removed the doubt about the others.
    pub fn retain(&mut self, is_in_doubt: impl Fn(usize) -> bool) {
        self.large.retain(|&column| is_in_doubt(column));
    }

    pub fn record_partition(&mut self, partition: i32) {
        if !self.has_several_partitions() {
            self.partitions.insert(partition);
        }
    }

    /// If not, the insertion of a new key comes right after the deletion of the old one.
    pub fn has_several_partitions(&self) -> bool {
        self.partitions.len() > 1
    }

    /// Takes note of a row's arrays, also if it is then rejected.
    pub fn record_row(&mut self, row: &impl Record) {
        for column in (0..row.columns().all.len()).filter(|&column| row.may_lack_placeholder(column)) {
            if row.presence(column) == Presence::Omitted {
                self.with_placeholder.insert(column);
            } else if !self.large.contains(&column) && row.has_large_array(column) {
                self.large.insert(column);
            }
        }
    }

    /// Whether this column has had an array that Debezium may since have sent as null.
    pub fn may_be_omitted(&self, column: usize) -> bool {
        self.omissible().any(|it| it == column)
    }

    /// Whether the table may have such an array, although none has been seen.
    pub fn may_have_missed(&self, column: usize) -> bool {
        !self.has_seen_all_rows && !self.has_placeholder(column)
    }

    pub fn has_placeholder(&self, column: usize) -> bool {
        self.with_placeholder.contains(&column)
    }

    /// The columns that [may be omitted](Self::may_be_omitted).
    pub fn omissible(&self) -> impl Iterator<Item = usize> {
        self.large.difference(&self.with_placeholder).copied()
    }
}

/// Whether upstream may have moved a value of `own_bytes` out of a row whose values have these sizes. Larger values go first, so no
/// other counts for more than this one. It counts twice itself, as it stays outside when a neighbour shrinks.
pub fn may_be_toasted(own_bytes: usize, row: impl IntoIterator<Item = usize>, unmatched_bytes: usize) -> bool {
    own_bytes > 0
        && own_bytes + row.into_iter().map(|bytes| bytes.min(own_bytes)).sum::<usize>() + unmatched_bytes
            > TOAST_THRESHOLD_BYTES
}
