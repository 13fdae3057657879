//! Rows that replace the one with their key, and may take large values over from it.

use super::record::{Presence, Reason, Record, set_option};
use crate::rows::Rows;

const NULL_ARRAY: &str = "Debezium also sends null for a large array that an update left alone";
const SEND_WHOLE: &str =
    "Give the table upstream REPLICA IDENTITY FULL, and update the row there, so that it is sent whole";
const DECLARE_TYPE: &str = "If the column is text[] or varchar[] upstream, the option text_arrays can say so instead, \
    as integer_arrays can for int[] or bigint[]";

/// The arrays of a row that are null, and may only have been omitted.
#[derive(Default)]
pub struct NullArrays {
    pub columns: Vec<usize>,
    /// Those of them that are [`Presence::NullUnlessLarge`].
    pub unless_large: Vec<usize>,
    pub has_schema: bool,
    /// See [`Record::unmatched_bytes`].
    pub unmatched_bytes: usize,
    /// Whether the update came with its old row, as it does under `REPLICA IDENTITY FULL`.
    pub has_before: bool,
    /// Whether it is sure to be an update or a change of key, and whether it is the latter.
    pub replaces_row: bool,
    pub is_new_key: bool,
    /// Whether it is a change of key that the table may have had. It then follows the deletions of its old key and of its new one.
    pub may_be_repeated: bool,
    /// One of the columns that has had a large array in any row; or, for a change of key or behind missed messages, may have had one unseen.
    pub once_large: Option<usize>,
    /// Whether anything shows that Debezium wrote it.
    pub is_from_debezium: bool,
}

impl NullArrays {
    /// `was_logged` tells the columns whose old values are in the log. Debezium would have repeated those.
    pub fn of(record: &impl Record, was_logged: impl Fn(usize) -> bool) -> Self {
        let unlogged = |presence| record.with(presence).filter(|&column| !was_logged(column));
        let unless_large = Vec::from_iter(unlogged(Presence::NullUnlessLarge));
        Self {
            columns: unlogged(Presence::NullOrOmitted).chain(unless_large.iter().copied()).collect(),
            unless_large,
            has_schema: record.has_schema(),
            unmatched_bytes: record.unmatched_bytes(),
            ..Self::default()
        }
    }
}

/// Adds `record` as a row, with the key that `set_key` gives it. If it omits a value or has [`NullArrays`], the row before must be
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

/// Fails if a record has omitted a value, and returns the reason to doubt it if it may have. This is for one whose earlier row can't
/// be found, as its key has changed.
pub fn check_whole(record: &impl Record) -> Result<Option<Reason>, Reason> {
    let name = |column: usize| &*record.columns().all[column].name;
    match record.first_omitted() {
        Some(column) => Err(omission(name(column))),
        None => Ok(record.with(Presence::NullOrOmitted).next().map(name).map(null_array)),
    }
}

/// What a doubt about a null array says in a table that skips rejects, and so stores the row lest it be lost.
pub fn stored_in_doubt(doubt: &str) -> Reason {
    format!("the row was stored as it came, so delete this reject once it is right: {doubt}")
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

/// Why a row is rejected whose array may not be NULL.
pub fn null_array(column: &str) -> Reason {
    let declare = set_option("replica_identity = 'full'");
    format!("{NULL_ARRAY}, so column \"{column}\" may not be NULL. {SEND_WHOLE}. Then {declare}. {DECLARE_TYPE}")
}

/// The same, while nothing shows who writes the topic.
pub fn undeclared_null_array(column: &str) -> Reason {
    let declare = set_option("replica_identity = 'full'");
    format!(
        "{NULL_ARRAY}, and column \"{column}\" had one. If Debezium doesn't write this topic, {declare} declares that null is \
         always NULL. If it does: {SEND_WHOLE}, and then declare the same"
    )
}

/// Why a deletion puts a row in doubt that has been written, and whose key is unknown.
pub fn moved_null_array(column: &str) -> Reason {
    format!(
        "this deletion may be half of a change of key. {NULL_ARRAY}, so column \"{column}\" may not be NULL under the new key. \
         Give the table upstream REPLICA IDENTITY FULL, and update any row there whose key has changed. Then {}, and delete \
         this reject. {DECLARE_TYPE}",
        set_option("replica_identity = 'full'")
    )
}

/// The same for the row with this key, which has been written.
pub fn stored_null_array(column: &str, key: &str) -> Reason {
    format!(
        "{NULL_ARRAY}, so column \"{column}\" may not be NULL in a row whose key has changed. {SEND_WHOLE}. Then delete \
         this reject. The new key is ({key})"
    )
}
