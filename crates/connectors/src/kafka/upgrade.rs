//! Finds the columns in which a release before format 31 may have stored false values of Debezium's.
//!
//! Nothing recorded whether a table's messages had schemas, or whether Debezium wrote them. Those are settings of the producer, so
//! the last messages that the table has read show them. A column for which these would be rejected now is withheld, as one that
//! [lacks values](seamline_core::unread_fields) is.

use std::collections::BTreeSet;

use seamline_core::Result;
use seamline_core::unread_fields::UnreadFields;

use super::decode::{Decoded, Decoder};
use super::history_token::LastReads;
use super::reread::Reread;
use super::sink::topic::Ranges;

/// How many offsets of each partition are read again.
const SAMPLED_OFFSETS: u64 = 1000;

/// The columns that the messages before these `offsets` put in doubt, and those of the `unchecked` ones that nothing clears.
///
/// A doubt about nulls counts only if a stored row has one. An unchecked array is cleared if none has. An unchecked interval is
/// cleared if the messages have it as a string, or if no stored row has a value.
pub fn doubted_columns(
    both: &Reread,
    decoder: Decoder,
    offsets: &LastReads,
    unchecked: &[usize],
) -> Result<UnreadFields> {
    let (bounds, mut ranges) = (both.topic.brokers.bounds()?, Ranges::new());
    for (&partition, read) in offsets {
        let Some((&first, &end)) = bounds.starts.get(&partition).zip(bounds.ends.get(&partition)) else { continue };
        let first = first.max(both.topic.brokers.settings.start_offset(partition));
        let range = first.max(read.next().saturating_sub(SAMPLED_OFFSETS))..end.min(read.next());
        ranges.extend((!range.is_empty()).then_some((partition, range)));
    }
    let (mut doubted, mut sampled_intervals) = (BTreeSet::new(), BTreeSet::new());
    let note = |decoded: Decoded| {
        doubted.extend(decoded.doubted);
        sampled_intervals.extend(decoded.intervals);
        Ok(())
    };
    if !ranges.is_empty() {
        both.messages(decoder, &ranges, |found| found.offset < ranges[&found.partition].end, note)?;
    }

    let columns = &both.target.relation.columns;
    let (of_nulls, of_values): (Vec<_>, Vec<_>) = doubted.into_iter().partition(|(doubt, _)| doubt.is_of_null());
    let (intervals, arrays): (BTreeSet<_>, BTreeSet<_>) =
        unchecked.iter().copied().partition(|&column| columns[column].sql_type == "interval");
    let if_null = BTreeSet::from_iter(of_nulls.into_iter().map(|(_, column)| column).chain(arrays));
    let if_not_null = &intervals - &sampled_intervals;
    let mut withheld = UnreadFields::default();
    of_values.into_iter().for_each(|(_, column)| withheld.withhold(&columns[column].name, column));
    let read = Vec::from_iter(if_null.union(&if_not_null).copied().filter(|&it| !columns[it].name.is_empty()));
    if !read.is_empty() {
        both.rows(&read, |rows| {
            for (column, values) in read.iter().zip(rows.columns()) {
                let nulls = values.logical_null_count();
                if if_null.contains(column) && nulls > 0 || if_not_null.contains(column) && nulls < values.len() {
                    withheld.withhold(&columns[*column].name, *column);
                }
            }
            Ok(())
        })?;
    }
    Ok(withheld)
}
