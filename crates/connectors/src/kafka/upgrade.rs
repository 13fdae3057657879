//! Finds the columns in which a release before format 31 may have stored false values of Debezium's.
//!
//! Nothing recorded whether a table's messages had schemas, or whether Debezium wrote them. So all that the table has read are read
//! again, while it goes on. A column for which one would be rejected now is withheld, as one that
//! [lacks values](seamline_core::unread_fields) is. So is a column for which a message that has expired could have been.

use std::collections::BTreeSet;

use seamline_core::Result;
use seamline_core::unread_fields::UnreadFields;

use super::decode::{Decoded, Decoder};
use super::format::Doubt;
use super::history_token::LastReads;
use super::reread::Reread;
use super::sink::topic::Ranges;

/// The columns that the messages before these `offsets` put in doubt, if a stored row has the kind of value that is doubted.
pub fn doubted_columns(both: &Reread, decoder: Decoder, offsets: &LastReads) -> Result<UnreadFields> {
    let brokers = &both.topic.brokers;
    let (bounds, mut ranges) = (brokers.bounds()?, Ranges::new());
    for (&partition, read) in offsets {
        let Some((&first, &end)) = bounds.starts.get(&partition).zip(bounds.ends.get(&partition)) else { continue };
        let range = first.max(brokers.settings.start_offset(partition))..end.min(read.next());
        ranges.extend((!range.is_empty()).then_some((partition, range)));
    }
    let (mut doubted, mut without_default, if_expired) = (BTreeSet::new(), BTreeSet::new(), decoder.possible_doubts());
    let note = |decoded: Decoded| {
        doubted.extend(decoded.doubted);
        without_default.extend(decoded.without_default);
        Ok(())
    };
    if !ranges.is_empty() {
        both.messages(decoder, &ranges, |found| found.offset < ranges[&found.partition].end, note)?;
    }
    // Compaction leaves the message of each stored row, and so only a trimmed partition lacks any.
    let starts = brokers.bounds()?.starts;
    if offsets.keys().any(|at| starts.get(at).is_none_or(|&start| start > brokers.settings.start_offset(*at))) {
        let is_ruled_out = |&(doubt, column): &_| doubt == Doubt::Default && without_default.contains(&column);
        doubted.extend(if_expired.into_iter().filter(|it| !is_ruled_out(it)));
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
