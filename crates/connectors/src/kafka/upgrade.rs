//! Finds the columns in which a release before format 31 may have stored false values of Debezium's.
//!
//! Nothing recorded whether a table's messages had schemas, or whether Debezium wrote them. So all that the table has read are read
//! again, while it goes on. A column for which a row's last one would be rejected now is withheld, as one that
//! [lacks values](seamline_core::unread_fields) is. So is a column for which a message that has expired could have been.

use std::collections::{BTreeSet, HashMap};

use seamline_core::unread_fields::UnreadFields;
use seamline_core::{Result, memory};

use super::decode::{Decoded, Decoder};
use super::format::Doubt;
use super::history_token::LastReads;
use super::reread::Reread;
use super::row_key::row_keys;
use super::sink::topic::Ranges;
use crate::ledger::{Hash, hash};

/// How many offsets of each partition are [the latest](Extent::Latest).
const LATEST_OFFSETS: u64 = 1000;

/// Which messages are looked at.
#[derive(Clone, Copy, PartialEq)]
pub enum Extent {
    /// The last few. Most false values show there, long before the whole topic has been read.
    Latest,
    /// All, and what those that have expired could have been.
    All,
}

/// A doubt, and the index of its column.
type OfColumn = (Doubt, usize);

/// The doubts about the messages so far. One ends when a later message of its partition has replaced its row.
struct Doubts {
    /// By partition and the hash of the row's key, with the message's offset.
    of_rows: HashMap<(i32, Hash), (u64, Vec<OfColumn>)>,
    max_rows: usize,
    /// Those of rows without a key, and of rows beyond that many.
    lasting: BTreeSet<OfColumn>,
}

impl Doubts {
    /// They take at most about a 16th of a worker's memory, for a table with so many `columns`.
    fn new(columns: usize) -> Self {
        let max_rows = memory::limit() / 16 / (128 + columns * size_of::<OfColumn>());
        Self { of_rows: HashMap::new(), max_rows, lasting: BTreeSet::new() }
    }

    fn note(&mut self, Decoded { mut doubted, rejects, replay, stamps, .. }: Decoded, key: &[usize]) -> Result<()> {
        for reject in rejects {
            if let Some(row_key) = reject.row_key.filter(|_| self.of_rows.len() < self.max_rows)
                && let Some(doubts) = doubted.remove(&reject.place)
            {
                self.of_rows.insert((reject.place.0, hash(&row_key)), (reject.place.1, doubts));
            }
        }
        self.lasting.extend(doubted.into_values().flatten());
        if !self.of_rows.is_empty() {
            for (row_key, stamp) in row_keys(replay.put.rows.columns(), key)?.iter().zip(stamps) {
                let row = (stamp.place.0, hash(row_key.data()));
                if self.of_rows.get(&row).is_some_and(|it| it.0 < stamp.place.1) {
                    self.of_rows.remove(&row);
                }
            }
        }
        Ok(())
    }

    fn into_set(self) -> BTreeSet<OfColumn> {
        let mut all = self.lasting;
        all.extend(self.of_rows.into_values().flat_map(|it| it.1));
        all
    }
}

/// The columns that the messages before these `offsets` put in doubt, if a stored row has the kind of value that is doubted.
pub fn doubted_columns(
    both: &Reread,
    mut decoder: Decoder,
    offsets: &LastReads,
    extent: Extent,
) -> Result<UnreadFields> {
    let brokers = &both.topic.brokers;
    let (bounds, mut ranges) = (brokers.bounds()?, Ranges::new());
    for (&partition, read) in offsets {
        let Some((&first, &end)) = bounds.starts.get(&partition).zip(bounds.ends.get(&partition)) else { continue };
        let wanted = if extent == Extent::Latest { read.next().saturating_sub(LATEST_OFFSETS) } else { 0 };
        let range = first.max(wanted).max(brokers.settings.start_offset(partition))..end.min(read.next());
        ranges.extend((!range.is_empty()).then_some((partition, range)));
    }
    let (mut doubts, mut without_default) = (Doubts::new(both.target.columns.len()), BTreeSet::new());
    let note = |mut decoded: Decoded| {
        without_default.append(&mut decoded.without_default);
        doubts.note(decoded, both.target.key())
    };
    if !ranges.is_empty() {
        both.messages(&mut decoder, &ranges, |found| found.offset < ranges[&found.partition].end, note)?;
    }
    // Compaction leaves the message of each stored row, and so only a trimmed partition lacks any.
    let (mut doubted, starts) = (doubts.into_set(), brokers.bounds()?.starts);
    let is_trimmed = |at: &i32| starts.get(at).is_none_or(|&start| start > brokers.settings.start_offset(*at));
    if extent == Extent::All && offsets.keys().any(is_trimmed) {
        let is_ruled_out = |&(doubt, column): &_| doubt == Doubt::Default && without_default.contains(&column);
        doubted.extend(decoder.possible_doubts().into_iter().filter(|it| !is_ruled_out(it)));
    }

    let (columns, mut withheld) = (&both.target.relation.columns, UnreadFields::default());
    doubted.retain(|&(_, column)| !columns[column].name.is_empty());
    let read = Vec::from_iter(BTreeSet::from_iter(doubted.iter().map(|&(_, column)| column)));
    if !read.is_empty() {
        both.rows(&read, |rows| {
            for &(doubt, column) in &doubted {
                let nulls = rows.column(read.partition_point(|&it| it < column)).logical_null_count();
                if if doubt.is_of_null() { nulls > 0 } else { nulls < rows.num_rows() } {
                    withheld.withhold(&columns[column].name, column);
                }
            }
            Ok(())
        })?;
    }
    Ok(withheld)
}
