//! Finds the columns in which a release before format 31 may have stored false values of Debezium's.
//!
//! Nothing recorded whether a table's messages had schemas, or whether Debezium wrote them. Those are settings of the producer, so
//! the last messages that the table has read show them. A column for which these would be rejected now is withheld, as one that
//! [lacks values](seamline_core::unread_fields) is.

use seamline_core::Result;
use seamline_core::unread_fields::UnreadFields;

use super::decode::{Decoded, Decoder};
use super::history_token::LastReads;
use super::reread::Reread;
use super::sink::topic::Ranges;

/// How many offsets of each partition are read again.
const SAMPLED_OFFSETS: u64 = 1000;

/// The columns that the messages before these `offsets` put in doubt.
pub fn doubted_columns(both: &Reread, decoder: Decoder, offsets: &LastReads) -> Result<UnreadFields> {
    let (bounds, mut ranges) = (both.topic.brokers.bounds()?, Ranges::new());
    for (&partition, read) in offsets {
        let Some((&first, &end)) = bounds.starts.get(&partition).zip(bounds.ends.get(&partition)) else { continue };
        let first = first.max(both.topic.brokers.settings.start_offset(partition));
        let range = first.max(read.next().saturating_sub(SAMPLED_OFFSETS))..end.min(read.next());
        ranges.extend((!range.is_empty()).then_some((partition, range)));
    }
    let (columns, mut withheld) = (&both.target.relation.columns, UnreadFields::default());
    let note = |Decoded { doubted, .. }| {
        doubted.into_iter().for_each(|column| withheld.withhold(&columns[column].name, column));
        Ok(())
    };
    if !ranges.is_empty() {
        both.messages(decoder, &ranges, |found| found.offset < ranges[&found.partition].end, note)?;
    }
    Ok(withheld)
}
