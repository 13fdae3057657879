//! Rows that replace the one with their key, and may take large values over from it.

use super::record::{Presence, Reason, Record, set_option};
use crate::rows::Rows;

pub const SEND_WHOLE: &str =
    "Give the table upstream REPLICA IDENTITY FULL, and update the row there, so that it is sent whole";

/// Adds `record` as a row, with the key that `set_key` gives it. If it omits a value, the row before must be
/// the deletion of the one that it replaces.
pub fn upsert(
    record: &impl Record,
    rows: &mut Rows,
    set_key: impl FnOnce(&mut Rows) -> Result<(), Reason>,
) -> Result<(), Reason> {
    rows.push(false);
    set_key(rows)?;
    for column in 0..record.columns().all.len() {
        if !rows.identifies(column) && record.copy(column, rows)? == Presence::Omitted {
            rows.set_unchanged(column);
        }
    }
    Ok(())
}

/// Fails if a record has omitted a value. This is for one whose earlier row can't be found, as its key has changed.
pub fn check_whole(record: &impl Record) -> Result<(), Reason> {
    record.first_omitted().map_or(Ok(()), |column| Err(omission(&record.columns().all[column].name)))
}

/// What a doubt says in a table that skips rejects, and so stores the row lest it be lost.
pub fn stored_in_doubt(doubt: &str) -> Reason {
    format!("the row was stored as it came, as later ones will be; delete this reject once they are right: {doubt}")
}

/// Why a row is rejected whose value for this column can't be had.
pub fn omission(column: &str) -> Reason {
    format!("column \"{column}\": Debezium has omitted its value, and no earlier row has it. {SEND_WHOLE}")
}

/// Why a row is rejected whose array Debezium never sends.
pub fn left_out(column: &str) -> Reason {
    format!(
        "Debezium leaves out arrays of intervals, of bits and of domains, and hasn't sent this one. Make it a text[] \
         upstream, and take a new snapshot; or, to do without its values, {}",
        set_option(&format!("ignored_columns = '{column}'"))
    )
}
