//! Checks the columns that were added to a table before its [unread fields](seamline_core::unread_fields) were kept.
//!
//! Such a column is right if it came before its field did, or if the table was refreshed since. Nothing recorded either. So the topic
//! is read once more, up to the table's offsets, and its values are matched with the stored rows: by key, or else by the columns that
//! the table was created with.

use std::sync::Arc;

use arrow::array::{Array, RecordBatch};
use seamline_core::Result;
use seamline_core::cluster::Snapshot;
use seamline_core::unread_fields::UnreadFields;
use seamline_sql::Target;

use super::decode::Decoded;
use super::history_token::LastReads;
use super::reread::Reread;
use super::row_key::row_keys;
use super::settings::Settings;
use super::sink::ledger::{Entry, Hash, Ledger, hash};
use super::sink::topic::Ranges;

/// One column of the rows that have one key.
#[derive(Default)]
struct Tally {
    /// How many more values the topic has than the table.
    surplus: i64,
    /// In a keyed table, the highest timestamp of the key's messages, and the partition that has it.
    latest: Option<(Option<i64>, i32)>,
    /// The column, once a stored row has been found to be NULL there.
    null_in: Option<usize>,
}

impl Entry for Tally {}

/// The [unchecked columns](seamline_core::catalog::Relation::unchecked_columns) that are NULL in the snapshot where the topic has a
/// value before the snapshot's `offsets`.
pub async fn find_unread(
    snapshot: Arc<dyn Snapshot>,
    target: Target,
    settings: &Settings,
    offsets: &LastReads,
) -> Result<UnreadFields> {
    let mut ranges = Ranges::from_iter(offsets.iter().map(|(&at, read)| (at, settings.start_offset(at)..read.next())));
    let compare = move |both: &Reread| {
        for (partition, first) in both.topic.brokers.bounds()?.starts {
            ranges.entry(partition).and_modify(|range| range.start = range.start.max(first));
        }
        let (mut ledger, mut unread, columns) = (Ledger::new(), UnreadFields::default(), &both.target.relation.columns);
        loop {
            count_messages(both, &ranges, &mut ledger)?;
            count_rows(both, &mut ledger)?;
            for column in ledger.entries.values().filter(|it| it.surplus > 0).filter_map(|it| it.null_in) {
                unread.insert(&columns[column].name, column, columns.len());
            }
            if !ledger.next_slice() {
                return Ok(unread);
            }
        }
    };
    Reread::run(snapshot, target, settings, compare).await
}

fn count_messages(both @ Reread { target, .. }: &Reread, ranges: &Ranges, ledger: &mut Ledger<Tally>) -> Result<()> {
    let may_move = target.relation.merges_partitions() && ranges.len() > 1;
    let count = |Decoded { replay, stamps, .. }| {
        each_cell(target, &replay.put.rows, |cell, row, column| {
            let has_value =
                replay.put.rows.column(column).is_valid(row) || replay.unchanged.binary_search(&(row, column)).is_ok();
            // A NULL matters before any value has come only if it may outrank one in another partition.
            let matters = has_value || may_move || ledger.entries.contains_key(&cell);
            let Some(tally) = matters.then(|| ledger.entry(cell, Tally::default)).flatten() else { return };
            let own @ (_, partition) = (stamps[row].timestamp_ms, stamps[row].place.0);
            tally.latest = tally.latest.max(Some(own));
            if target.key().is_empty() {
                tally.surplus += i64::from(has_value);
            } else if tally.latest.is_some_and(|(_, deciding)| deciding == partition) {
                tally.surplus = i64::from(has_value);
            }
        })
    };
    both.messages(both.decoder()?, ranges, |found| found.offset < ranges[&found.partition].end, count).map(drop)
}

fn count_rows(both @ Reread { target, .. }: &Reread, ledger: &mut Ledger<Tally>) -> Result<()> {
    both.rows(&target.columns, |rows| {
        each_cell(target, &rows, |cell, row, column| match ledger.entries.get_mut(&cell) {
            Some(tally) if rows.column(column).is_null(row) => tally.null_in = Some(column),
            Some(tally) => tally.surplus -= 1,
            None => {}
        })
    })
}

/// Visits each unchecked column of each row, with the hash that its [`Tally`] goes by.
fn each_cell(target: &Target, rows: &RecordBatch, mut visit: impl FnMut(Hash, usize, usize)) -> Result<()> {
    let (table, mut key) = (&target.relation, target.key().to_vec());
    if key.is_empty() {
        key.extend(table.visible().into_iter().filter(|&column| !table.was_added(column)));
    }
    let keys = (!key.is_empty()).then(|| row_keys(rows.columns(), &key)).transpose()?;
    for column in table.unchecked_columns() {
        for row in 0..rows.num_rows() {
            visit(keys.as_ref().map_or(0, |keys| hash(keys.row(row).data())) ^ column as Hash, row, column);
        }
    }
    Ok(())
}
