//! What Debezium's change events do to a table. Nothing here depends on how they are serialized.

use std::collections::BTreeMap;

use seamline_core::catalog::Relation;
use seamline_sql::Type;

use super::arrays::LatestHalves;
use super::columns::Columns;
use super::history::History;
use super::position::Position;
use super::record::{Presence, Reason, Record, set_option};
use super::upsert::{
    NullArrays, check_whole, left_out, moved_null_array, null_array, omission, stored_in_doubt, stored_null_array,
    upsert,
};
use crate::rows::{Rows, shortened};

/// How many insertions and deletions are remembered, in case the other half of a change of key follows in another partition.
const MAX_HALVES: usize = 16 << 10;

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
    /// Whether it is known to be the second half of a change of key.
    pub has_old_key: bool,
    /// Whether it is a change of key that the table's rows may have been through already.
    pub may_be_repeated: bool,
}

/// What a message does to its table.
pub enum Effect {
    /// It has added rows, or none. The arrays are those of the last.
    Rows(NullArrays),
    /// It has added rows, and shows that one of them, or one which was written earlier, may be wrong.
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
    /// The columns that its `before` has a value for.
    logged: Vec<usize>,
}

/// An event that may be half of a change of key.
enum Half {
    Deletion,
    /// With its key, as text.
    Insertion(String),
}

/// The events of one table, in the order in which they are read.
pub struct Events {
    pub history: History,
    /// Whether they come from all of the topic's partitions.
    has_all_partitions: bool,
    /// Whether the table is read beside its rejects.
    skips_rejects: bool,
    /// The last event, if that is a deletion.
    last_deletion: Option<Deletion>,
    /// The latest insertions and deletions that have null arrays.
    halves: BTreeMap<Position, Half>,
    /// The latest that `halves` lacks, as they came before a restart or have been evicted.
    forgotten: LatestHalves,
    /// What becomes [`History::began_ms`], if it reads the table's first event.
    began_ms: u64,
}

impl Events {
    pub fn new(history: History, has_all_partitions: bool, skips_rejects: bool) -> Self {
        let (forgotten, began_ms) = (history.arrays.halves, chrono::Utc::now().timestamp_millis() as u64);
        Self {
            history,
            has_all_partitions,
            skips_rejects,
            last_deletion: None,
            halves: BTreeMap::new(),
            forgotten,
            began_ms,
        }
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

    /// Whether an event is an insertion at the position of a deletion that has been read.
    pub fn is_new_key<R>(&self, event: &Event<R>) -> bool {
        let at = event.position.unwrap_or_default();
        let follows = self.last_deletion.as_ref().is_some_and(|deletion| deletion.position == at);
        event.op == "c" && (follows || matches!(self.halves.get(&at), Some(Half::Deletion)))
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
            return Ok(Effect::Rows(NullArrays::default()));
        }
        self.history.record(position);
        let null_arrays = match (event.op, &event.before, &event.after) {
            ("c" | "r" | "u", before, Some(after)) => {
                self.check_columns(&rows.target().relation, after, event.position)?;
                event.check_key_of(after)?;
                match (event.op, deletion) {
                    ("u", _) => update(before.as_ref(), after, rows)?,
                    ("c", Some(deletion)) if deletion.position == position && deletion.is_last_of(rows) => {
                        let mut null_arrays = NullArrays::of(after, |column| deletion.logged.contains(&column));
                        if event.may_be_repeated && (after.first_omitted().is_some() || !null_arrays.columns.is_empty())
                        {
                            // The first time has left the values under the new key.
                            rows.push(true);
                            after.copy_key(rows)?;
                            null_arrays.may_be_repeated = true;
                        }
                        upsert(after, rows, |rows| copy_key(None, after, rows))?;
                        null_arrays
                    }
                    _ => match self.insert(after, event.has_old_key, position, rows)? {
                        Some(reason) => return self.doubt_row(reason),
                        None => NullArrays::default(),
                    },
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
                let deletion = Deletion { position, key, logged: before.with(Presence::Value).collect() };
                if let Some((column, Half::Insertion(key))) = self.other_half(before, position, Half::Deletion) {
                    return Ok(Effect::Doubt(stored_null_array(column, &key)));
                }
                self.last_deletion = position.is_exact().then_some(deletion);
                let was_logged = |column| before.presence(column) == Presence::Value;
                if position.is_exact()
                    && let Some(reason) = self.doubt_deletion(before.columns(), was_logged, position, self.forgotten)
                {
                    return Ok(Effect::Doubt(reason));
                }
                NullArrays::default()
            }
            ("t", ..) => return self.truncate(position),
            _ => return Err(r#"expected an "op" of c, r or u with an "after", of d with a "before", or of t"#.into()),
        };
        Ok(Effect::Rows(null_arrays))
    }

    /// Adds a new row. Returns the reason to doubt it, if it has a null array and may be half of a change of key.
    fn insert(
        &mut self,
        row: &impl Record,
        has_old_key: bool,
        at: Position,
        rows: &mut Rows,
    ) -> Result<Option<Reason>, Reason> {
        let doubt = if has_old_key || row.first_omitted().is_some() { check_whole(row)? } else { None };
        upsert(row, rows, |rows| row.copy_key(rows))?;
        if doubt.is_some() {
            return Ok(doubt);
        }
        let key = Vec::from_iter(key_of(rows, rows.len() - 1).into_iter().flatten()).join(", ");
        Ok(match self.other_half(row, at, Half::Insertion(shortened(&key))) {
            Some((column, Half::Deletion)) => Some(null_array(column)),
            _ if at.is_exact() => self.doubt_insertion(row, at, self.forgotten),
            _ => None,
        })
    }

    /// Rejects a row whose null array is in doubt, unless the table would then be read without it.
    pub fn doubt_row(&self, reason: Reason) -> Result<Effect, Reason> {
        if self.skips_rejects { Ok(Effect::Doubt(stored_in_doubt(&reason))) } else { Err(reason) }
    }

    /// If `row` has a null array, the name of that, and any earlier event at its position that had one. When the halves of a change
    /// of key come apart like this, the old row can't say whether the new one's array was omitted.
    fn other_half<'a>(&mut self, row: &'a impl Record, at: Position, half: Half) -> Option<(&'a str, Half)> {
        let is_unlogged = |&column: &usize| matches!(half, Half::Deletion) && row.presence(column) != Presence::Value;
        let unlogged = || self.history.arrays.omissible().find(is_unlogged);
        let column = row.with(Presence::NullOrOmitted).next().or_else(unlogged);
        if !at.is_exact() || column.is_none() && !has_null_array(row) {
            return None;
        }
        if self.halves.len() == MAX_HALVES
            && let Some((evicted_at, evicted)) = self.halves.pop_first()
        {
            self.forgotten.record(matches!(evicted, Half::Deletion), evicted_at);
        }
        let other = self.halves.insert(at, half)?;
        Some((&row.columns().all[column?].name, other))
    }

    /// The reason to doubt a new row, if its null may stand for a large array of the row that one of the `forgotten` deletions has removed.
    fn doubt_insertion(&mut self, row: &impl Record, at: Position, forgotten: LatestHalves) -> Option<Reason> {
        let arrays = &mut self.history.arrays;
        let may_be_half =
            (arrays.follows_deletion || arrays.has_several_partitions()) && Some(at) <= forgotten.deletion;
        if let Some(column) = row.with(Presence::NullOrOmitted).find(|&it| may_be_half && arrays.may_be_omitted(it)) {
            return Some(format!("{IN_KEY_CHANGE}if this is one, {}", null_array(&row.columns().all[column].name)));
        }
        if has_null_array(row) {
            arrays.halves.record(false, at);
        }
        None
    }

    /// The reason to doubt the table, if a deleted row's large array may have turned null in one of the `forgotten` insertions, or
    /// in one that another worker reads.
    fn doubt_deletion(
        &mut self,
        columns: &Columns,
        was_logged: impl Fn(usize) -> bool,
        at: Position,
        forgotten: LatestHalves,
    ) -> Option<Reason> {
        let arrays = &mut self.history.arrays;
        let column = arrays.omissible().find(|&column| !was_logged(column))?;
        arrays.halves.record(true, at);
        let may_be_half =
            !self.has_all_partitions || arrays.has_several_partitions() && Some(at) <= forgotten.insertion;
        may_be_half.then(|| moved_null_array(&columns.all[column].name))
    }

    /// [`Self::doubt_insertion`] for a flattened event. Without positions, any earlier message may be the other half.
    pub fn doubt_flattened_row(&mut self, row: &impl Record) -> Option<Reason> {
        self.doubt_insertion(row, Position::default(), self.history.arrays.halves)
    }

    /// [`Self::doubt_deletion`] for a tombstone among flattened events.
    pub fn doubt_flattened_tombstone(&mut self, columns: &Columns) -> Option<Reason> {
        let doubt = self.doubt_deletion(columns, |_| false, Position::default(), self.history.arrays.halves);
        doubt.filter(|_| self.history.arrays.is_from_debezium)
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
    ///
    /// It also fails for an array that Debezium leaves out. An old event may be from before upstream had the column, and a column may
    /// be added here first. But upstream has those that the table was created with, at the latest by the time that it is followed.
    fn check_columns(
        &mut self,
        table: &Relation,
        after: &impl Record,
        position: Option<Position>,
    ) -> Result<(), Reason> {
        let (columns, began_ms) = (&after.columns().all, *self.history.began_ms.get_or_insert(self.began_ms));
        let is_left_out = |&column: &usize| {
            let Some((element, at)) = columns[column].ty.element().zip(position) else { return false };
            let is_overdue =
                at.is_exact() && at.time_ms > began_ms && !table.was_added(column) && !self.history.has_seen(column);
            (element == Type::Interval || is_overdue)
                && !columns[column].declared.is_ignored
                && !columns[column].name.is_empty()
        };
        if let Some(name) = after.with(Presence::Missing).find(is_left_out).map(|column| &columns[column].name) {
            return Err(format!("column \"{name}\": {}", left_out(name)));
        }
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

/// Whether it has a null that is in doubt, or will be once another partition has brought a large array.
fn has_null_array(row: &impl Record) -> bool {
    let nulls = [Presence::NullOrOmitted, Presence::NullUnlessLarge, Presence::Null];
    nulls.into_iter().flat_map(|null| row.with(null)).any(|it| row.may_lack_placeholder(it))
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
fn update<R: Record>(before: Option<&R>, after: &R, rows: &mut Rows) -> Result<NullArrays, Reason> {
    let before = before.filter(|before| before.has_key());
    let old = |column| before.map_or(Presence::Missing, |before| before.presence(column));
    let mut null_arrays = NullArrays::of(after, |column| old(column) == Presence::Value);
    null_arrays.has_before = null_arrays.columns.iter().all(|&column| old(column) != Presence::Missing);
    if before.is_some_and(|before| has_moved(before, after))
        || after.first_omitted().is_some()
        || !null_arrays.columns.is_empty()
    {
        rows.push(true);
        before.unwrap_or(after).copy_key(rows)?;
    }
    upsert(after, rows, |rows| copy_key(before, after, rows)).map(|()| null_arrays)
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
