//! What Debezium's change events do to a table. Nothing here depends on how they are serialized.

use super::history::History;
use super::position::Position;
use super::record::{Presence, Reason, Record, set_option};
use super::upsert::{check_whole, omission, upsert};
use crate::rows::Rows;

/// How the reason begins if a message is the second half of a change of key, or may be.
pub const IN_KEY_CHANGE: &str = "in a change of key: ";
const OTHER_KEY: &str = "the message's key is not the table's PRIMARY KEY. Create the table with the key that it has \
    upstream. Or give that table REPLICA IDENTITY FULL, name this key in Debezium's message.key.columns, take a new \
    snapshot, and delete these rejects";
const LOST_COLUMN: &str = "earlier events had it, and this one doesn't";

/// A change event, with its message's key.
pub struct Event<'a, R> {
    /// `c`, `r`, `u`, `d` or `t`.
    pub op: &'a str,
    /// None if the message has none, or one in another format.
    pub key: Option<R>,
    pub before: Option<R>,
    pub after: Option<R>,
    /// None if it has no `source`, and so wasn't made by Debezium itself.
    pub position: Option<Position>,
    /// The id of its transaction upstream, or 0.
    pub transaction: u64,
    /// A digest of the name of its table upstream, if it has a `source`.
    pub table: Option<u32>,
    /// Whether it is a change of key that the table's rows may have been through already.
    pub may_be_repeated: bool,
}

/// What a message does to its table.
pub enum Effect {
    /// It has added rows, or none.
    Rows,
    /// It has added rows, of which the last may be wrong.
    Doubt(Reason),
    Truncation,
}

impl<R: Record> Event<'_, R> {
    /// Fails unless the message's key is that of `row`. The values are compared too, as a key may be one without a name.
    pub fn check_key_of(&self, row: &R) -> Result<(), Reason> {
        let Some(key) = &self.key else { return Ok(()) };
        check_key(key)?;
        let differs = |&column: &usize| matches!((key.text(column), row.text(column)), (Ok(a), Ok(b)) if a != b);
        let is_other = row.columns().key.iter().any(differs) && key.has_key() && row.has_key();
        if is_other { Err(OTHER_KEY.into()) } else { Ok(()) }
    }
}

/// A deletion that may be the first half of a change of key. Debezium sends that as a deletion and an insertion, which have the
/// same place in the log.
struct Deletion {
    position: Position,
    /// The text of each column of its key.
    key: Vec<String>,
}

/// The events of one table, in the order in which they are read.
pub struct Events {
    pub history: History,
    /// Whether they come from all of the topic's partitions.
    has_all_partitions: bool,
    /// The last event, if that is a deletion.
    last_deletion: Option<Deletion>,
}

impl Events {
    pub fn new(history: History, has_all_partitions: bool) -> Self {
        Self { history, has_all_partitions, last_deletion: None }
    }

    /// Whether the last of `rows` is a deletion that an insertion may yet take values from.
    pub fn awaits_new_key(&self, rows: &Rows) -> bool {
        self.last_deletion.as_ref().is_some_and(|deletion| deletion.is_last_of(rows))
    }

    /// Adds the [awaiting](Self::awaits_new_key) deletion again, to the next batch.
    pub fn repeat_deletion(&self, rows: &mut Rows) {
        let (deletion, columns) = (self.last_deletion.as_ref().expect("one that awaits"), rows.target().key().to_vec());
        rows.push(true);
        columns.into_iter().zip(&deletion.key).for_each(|(column, text)| rows.set(column, text));
    }

    /// Whether an event is an insertion at the position of the deletion before it.
    pub fn is_new_key<R>(&self, event: &Event<R>) -> bool {
        let at = event.position.unwrap_or_default();
        event.op == "c" && self.last_deletion.as_ref().is_some_and(|deletion| deletion.position == at)
    }

    /// Takes note of an event, which `is_new_key` or may still be one. Returns [`Event::may_be_repeated`].
    pub fn record_key_change<R: Record>(&mut self, event: &Event<R>, is_new_key: bool) -> bool {
        let Some(at) = event.position.filter(|at| at.is_exact()) else { return false };
        let changes = self.history.key_changes();
        if event.op == "r" {
            changes.record_all_up_to(Position { lsn: at.lsn - 1, ..at });
        }
        let omits_value = || event.after.as_ref().is_some_and(|after| after.first_omitted().is_some());
        event.op == "c" && (is_new_key || omits_value()) && !changes.record(at, event.transaction)
    }

    /// Takes note of a rejected message, which ends the wait for a new key.
    pub fn record_reject(&mut self) {
        self.last_deletion = None;
    }

    /// Adds an event's rows.
    pub fn apply<R: Record>(&mut self, event: &Event<R>, rows: &mut Rows) -> Result<Effect, Reason> {
        let (deletion, position) = (self.last_deletion.take(), event.position.unwrap_or_default());
        event.table.into_iter().for_each(|table| self.history.record_table(table));
        if self.history.is_truncated(position) {
            return Ok(Effect::Rows);
        }
        self.history.record(position);
        match (event.op, &event.before, &event.after) {
            ("c" | "r" | "u", before, Some(after)) => {
                self.check_columns(after, event.position)?;
                event.check_key_of(after)?;
                match (event.op, deletion) {
                    ("u", _) => update(before.as_ref(), after, rows)?,
                    ("c", Some(deletion)) if deletion.position == position && deletion.is_last_of(rows) => {
                        if event.may_be_repeated && after.first_omitted().is_some() {
                            // The first time has left the values under the new key.
                            rows.push(true);
                            after.copy_key(rows)?;
                        }
                        upsert(after, rows, |rows| copy_key(None, after, rows))?;
                    }
                    _ => check_whole(after).and_then(|()| upsert(after, rows, |rows| after.copy_key(rows)))?,
                }
            }
            ("d", Some(before), _) => {
                event.check_key_of(before)?;
                let earlier = deletion.filter(|it| it.position == position && it.is_last_of(rows));
                rows.push(true);
                before.copy_key(rows)?;
                let key = Vec::from_iter(key_of(rows, rows.len() - 1).into_iter().flatten().map(String::from));
                // Debezium has crashed between the halves. The insertion needs what the first deletion has removed.
                if earlier.is_some_and(|it| it.key == key) {
                    rows.truncate(rows.len() - 1);
                }
                self.last_deletion = position.is_exact().then_some(Deletion { position, key });
            }
            ("t", ..) => return self.truncate(position),
            _ => return Err(r#"expected an "op" of c, r or u with an "after", of d with a "before", or of t"#.into()),
        }
        Ok(Effect::Rows)
    }

    /// A truncation is in only one partition. Earlier events that follow it in others are skipped, but later ones that have come
    /// first would be lost.
    fn truncate(&mut self, at: Position) -> Result<Effect, Reason> {
        if !at.is_exact() {
            return Err(
                "the table was truncated upstream, and the event has no lsn to say when. Send a tombstone for each \
                        row that is gone, and delete this reject"
                    .into(),
            );
        } else if self.history.has_several_tables() {
            return Err(format!(
                "the topic has events of several tables, and one of them was truncated upstream. Send a tombstone for each \
                 row that is gone, and delete this reject. If all were truncated together, {}",
                set_option(&format!("truncated_at = '{at}'"))
            ));
        } else if !self.has_all_partitions || self.history.has_event_after(at) {
            return Err(format!(
                "the table was truncated upstream, and later events may have been read from other partitions. {} reads \
                 the topic again from then on",
                set_option(&format!("truncated_at = '{at}'"))
            ));
        }
        self.history.record_truncation(at);
        Ok(Effect::Truncation)
    }

    /// Deletes a key. A tombstone follows a deletion's event, but compaction may have removed that.
    pub fn tombstone(&mut self, key: &impl Record, rows: &mut Rows) -> Result<(), Reason> {
        check_key(key)?;
        let row = rows.len();
        rows.push(true);
        key.copy_key(rows)?;
        if row > 0 && rows.is_deletion(row - 1) && key_of(rows, row - 1) == key_of(rows, row) {
            rows.truncate(row);
        }
        Ok(())
    }

    /// Fails if `after` lacks a column that an earlier event had. Other producers may leave out fields that are NULL, so for
    /// them only a field of another name makes that suspect.
    fn check_columns(&mut self, after: &impl Record, position: Option<Position>) -> Result<(), Reason> {
        let columns = &after.columns().all;
        let has_columns = (0..columns.len()).map(|column| after.presence(column) != Presence::Missing);
        let lost = self.history.record_columns(position.unwrap_or_default(), has_columns);
        match lost.into_iter().map(|column| &columns[column]).find(|column| !column.declared.is_ignored) {
            Some(column) if position.is_some() || after.unmatched_bytes() > 0 => Err(format!(
                "column \"{}\": {LOST_COLUMN}. If it was renamed upstream, {}; if it was dropped, {}",
                column.name,
                set_option(&format!("field_aliases = '{}=new_name'", column.name)),
                set_option(&format!("ignored_columns = '{}'", column.name)),
            )),
            _ => Ok(()),
        }
    }
}

impl Deletion {
    /// Whether it is the last of `rows`, and won't be rejected.
    fn is_last_of(&self, rows: &Rows) -> bool {
        let Some(row) = rows.len().checked_sub(1).filter(|&row| rows.is_deletion(row)) else { return false };
        let is_valid = |&column: &usize| rows.types()[column].parse([rows.get(row, column)]).is_ok();
        key_of(rows, row).into_iter().eq(self.key.iter().map(|text| Some(&**text)))
            && rows.target().key().iter().all(is_valid)
    }
}

fn key_of(rows: &Rows, row: usize) -> Vec<Option<&str>> {
    rows.target().key().iter().map(|&column| rows.get(row, column)).collect()
}

/// Fails unless a message's key has just the columns of the primary key. For any other column, a deletion's `before` may have a
/// made-up value, and a change of it isn't sent as a change of key.
pub fn check_key(key: &impl Record) -> Result<(), Reason> {
    let columns = key.columns();
    let agrees = |column| columns.key.contains(&column) == (key.presence(column) != Presence::Missing);
    if key.unmatched_bytes() == 0 && (0..columns.all.len()).all(agrees) {
        return Ok(());
    }
    Err(OTHER_KEY.into())
}

pub fn has_moved<R: Record>(before: &R, after: &R) -> bool {
    let differs =
        |&column: &usize| after.presence(column) == Presence::Value && before.text(column) != after.text(column);
    before.has_key() && after.columns().key.iter().any(differs)
}

/// Puts `after` in the place of `before`, which may have another key.
fn update<R: Record>(before: Option<&R>, after: &R, rows: &mut Rows) -> Result<(), Reason> {
    let before = before.filter(|before| before.has_key());
    if before.is_some_and(|before| has_moved(before, after)) || after.first_omitted().is_some() {
        rows.push(true);
        before.unwrap_or(after).copy_key(rows)?;
    }
    upsert(after, rows, |rows| copy_key(before, after, rows))
}

/// Gives the last row the key of `after`. Only here is an omitted value taken from `before`: outside the key, a `NOT NULL` column
/// that the log lacks has a made-up value there.
fn copy_key<R: Record>(before: Option<&R>, after: &R, rows: &mut Rows) -> Result<(), Reason> {
    for &column in &after.columns().key {
        if after.copy(column, rows)? == Presence::Omitted {
            before.ok_or_else(|| omission(&after.columns().all[column].name))?.copy(column, rows)?;
        }
    }
    Ok(())
}
