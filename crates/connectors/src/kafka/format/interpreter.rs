//! Takes a message apart as its table's format says, and turns it into rows.

use std::collections::BTreeSet;

use seamline_core::unread_fields::UnreadFields;
use seamline_sql::{Target, Type};
use serde::{Deserialize, Serialize};

use super::binary::{self, Buffer, Schemas, Serialization, UsedSchema};
use super::columns::Columns;
use super::connect::{LastSchema, Unwrapped};
use super::debezium::{Effect, Event, Events, IN_KEY_CHANGE, check_key, has_moved};
use super::doubts::{Doubt, Evidence, Producer};
use super::expectation::{Expectation, Expectations};
use super::history::History;
use super::json;
use super::object::{Object, Part, Reader, may_be_large};
use super::options::{Declarations, Identity};
use super::placeholder::Placeholder;
use super::position::Position;
use super::record::{Presence, Reason, Record, set_option};
use super::upsert::{check_whole, stored_in_doubt, upsert};
use crate::kafka::message::{Mark, Message};
use crate::kafka::registry::subject;
use crate::rows::Rows;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Format {
    /// Each message is a row.
    #[serde(rename = "Json")]
    Plain,
    /// The same, but the message's key is the row's, and a message without a value deletes it.
    Upsert,
    /// Each message is one of Debezium's change events.
    Debezium,
}

/// What a message shows besides its [`Effect`].
#[derive(Default)]
pub struct Findings {
    /// Its place in upstream's log, or 0.
    pub lsn: u64,
    /// That of its last row.
    pub expectation: Option<Expectation>,
    /// Those that haven't been [noted](Interpreter::note_unread_fields).
    pub unread_fields: UnreadFields,
    /// The columns for which it has a value that may be false, in the order of their doubts.
    pub doubted: Vec<(Doubt, usize)>,
    /// The columns that its schema shows to have no default.
    pub without_default: Vec<usize>,
}

/// Gives one table's messages their meaning.
pub struct Interpreter {
    parser: Parser,
    events: Events,
    producer: Producer,
    /// Whether the table is read beside its rejects.
    skips_rejects: bool,
    /// The doubts about columns of such a table for which it has left a reject. One stands for all later rows.
    reported: BTreeSet<(Doubt, usize)>,
    evidence: Evidence,
    expectations: Expectations,
    /// Whether the last event's headers allow that it is half of a change of key.
    may_be_half: bool,
}

impl Interpreter {
    /// Fails if the options of the table's source don't fit its columns.
    pub fn new(
        target: &Target,
        format: Format,
        serialization: &Serialization,
        topic: &str,
        mut history: History,
        has_all_partitions: bool,
    ) -> seamline_core::Result<Self> {
        let Declarations { columns, placeholder, replaces_nulls, identity, is_from_debezium, truncated_at } =
            Declarations::of(&target.relation)?;
        let has_full_identity = identity == Some(Identity::Full);
        history.record_truncation(truncated_at.unwrap_or_default());
        let source = target.relation.source.as_ref();
        let producer = Producer {
            is_debezium: is_from_debezium || format == Format::Debezium,
            omits_values: !has_full_identity
                && !target.key().is_empty()
                && target.types().into_iter().any(may_be_large),
            replaces_nulls,
            is_attached: source.is_some_and(|source| source.attached.is_some()),
            awaits_check: source.and_then(|it| it.unread_fields.as_ref()).is_some_and(UnreadFields::awaits_check),
        };
        let may_lack_rows = target.relation.has_option("history", "partial")
            || source.is_some_and(|source| source.attached.is_none() && source.option("start_at").is_some())
            || target.relation.expiry.is_some();
        let reader = Reader {
            columns: Columns::new(target, columns),
            is_debezium: format == Format::Debezium,
            placeholder: (!target.key().is_empty()).then(|| Placeholder::new(placeholder)),
            may_be_flattened: format == Format::Upsert,
            unread_fields: source.and_then(|source| source.unread_fields.clone()).unwrap_or_default(),
            replaces_nulls,
        };
        let schemas =
            ["key", "value"].map(|part| Schemas::new(serialization, subject(topic, part), reader.is_debezium));
        let (buffers, envelopes) = Default::default();
        let parser = Parser { format, reader, schemas, buffers, envelopes };
        let (events, skips_rejects) =
            (Events::new(history, has_all_partitions), !target.relation.is_blocked_by_rejects());
        let expectations = Expectations::new(identity, may_lack_rows);
        Ok(Self {
            parser,
            evidence: Evidence::default(),
            events,
            producer,
            skips_rejects,
            reported: BTreeSet::new(),
            expectations,
            may_be_half: false,
        })
    }

    /// Fails if the schema registry couldn't be asked. Messages may then have been rejected for no fault of theirs.
    pub fn check_registry(&self) -> seamline_core::Result<()> {
        self.parser.schemas.iter().flatten().try_for_each(Schemas::check_registry)
    }

    /// See [`Schemas::take_used`].
    pub fn take_used_schemas(&mut self) -> Vec<UsedSchema> {
        let schemas = self.parser.schemas.iter_mut().flatten().zip(&self.events.history.schemas);
        schemas.flat_map(|(schemas, known)| schemas.take_used(known)).collect()
    }

    /// See [`Producer::possible_doubts`].
    pub fn possible_doubts(&self) -> Vec<(Doubt, usize)> {
        let has_schemas = self.parser.schemas.iter().any(Option::is_some);
        let Reader { columns, may_be_flattened, .. } = &self.parser.reader;
        let (history, evidence) = (&self.events.history.arrays, &self.evidence);
        self.producer.possible_doubts(&columns.all, has_schemas, *may_be_flattened, history, evidence)
    }

    pub fn history(&self) -> &History {
        &self.events.history
    }

    /// Takes note of the fields that a batch leaves unread, and of the ignored columns if it `has_rows`. Returns them together,
    /// unless none is news.
    pub fn note_unread_fields(&mut self, found: impl Iterator<Item = UnreadFields>, has_rows: bool) -> UnreadFields {
        let Reader { unread_fields: known, columns, .. } = &mut self.parser.reader;
        let mut all = UnreadFields::default();
        found.for_each(|fields| _ = all.extend(&fields, columns.all.len()));
        for (column, it) in columns.all.iter().enumerate() {
            if has_rows && it.declared.is_ignored && !it.name.is_empty() {
                all.note_ignored(column, columns.all.len());
            }
        }
        if known.extend(&all, columns.all.len()) { all } else { UnreadFields::default() }
    }

    /// Whether the last of `rows` may be the first half of a change of key whose second half omits a value.
    pub fn awaits_new_key(&self, rows: &Rows) -> bool {
        self.producer.omits_values && self.may_be_half && self.events.awaits_new_key(rows)
    }

    /// See [`Events::repeat_deletion`].
    pub fn repeat_deletion(&self, rows: &mut Rows) {
        self.events.repeat_deletion(rows);
    }

    /// See [`Events::record_reject`].
    pub fn record_reject(&mut self) {
        self.events.record_reject();
    }

    /// Takes note that the rows which it has added are gone.
    pub fn end_batch(&mut self) {
        self.parser.schemas.iter_mut().flatten().for_each(Schemas::end_batch);
    }

    /// Adds a message's rows. If it fails, the caller must remove those that it has added.
    pub fn interpret(&mut self, rows: &mut Rows, message: &Message, findings: &mut Findings) -> Result<Effect, Reason> {
        self.events.history.arrays.is_from_debezium |= message.mark != Mark::None;
        let mut parsed = self.parser.parse(message.key, message.value, &mut self.events.history)?;
        self.events.history.arrays.is_from_debezium |= matches!(&parsed, Parsed::Row(row) if row.is_from_debezium());
        if let Some(row) = parsed.new_row() {
            findings.unread_fields.clone_from(&row.unread_fields);
            self.producer.record(row, &mut self.events.history.arrays);
            if self.producer.awaits_check {
                self.evidence.record(row);
            }
        }
        let is_new_key =
            message.mark == Mark::NewKey || matches!(&parsed, Parsed::Event(event) if self.events.is_new_key(event));
        let rows_before = rows.len();
        let effect = match &mut parsed {
            Parsed::Event(event) => {
                event.may_be_repeated = self.events.record_key_change(event, is_new_key) || message.is_backlog;
                (findings.lsn, self.may_be_half) =
                    (event.position.unwrap_or_default().lsn, message.mark != Mark::Debezium);
                findings.expectation = self.expectations.of(event, is_new_key, &mut self.events.history);
                self.events.apply(event, rows)
            }
            Parsed::Tombstone(key) => {
                key.iter().try_for_each(|key| self.events.tombstone(key, rows)).map(|()| Effect::Rows)
            }
            Parsed::Row(row) => {
                let is_whole = row.value.iter().filter(|_| is_new_key).try_for_each(check_whole);
                is_whole.and_then(|()| row.apply(rows)).map(|()| Effect::Rows)
            }
        };
        let has_rows = effect.is_ok() && rows.len() > rows_before;
        if has_rows {
            parsed.find_doubts(&self.producer, &self.events.history, findings);
        } else if matches!(effect, Ok(Effect::Truncation)) {
            self.reported.clear();
        }
        let mut unreported = findings.doubted.iter().filter(|it| !self.reported.contains(it)).peekable();
        let effect = match unreported.peek().copied().zip(parsed.new_row()) {
            Some((&(doubt, _), row)) => {
                let doubted = Vec::from_iter(unreported.filter(|it| it.0 == doubt).copied());
                let reason = doubt.reason(&Vec::from_iter(doubted.iter().map(|it| &*row.columns().all[it.1].name)));
                if self.skips_rejects {
                    // Rejecting the row would lose it, as the table is read without it.
                    self.reported.extend(doubted);
                    Ok(Effect::Doubt(stored_in_doubt(&reason)))
                } else {
                    Err(reason)
                }
            }
            None => effect,
        };
        effect.map_err(|reason| if is_new_key { format!("{IN_KEY_CHANGE}{reason}") } else { reason })
    }

    /// Adds the deletion of the key that a rejected message is about. Returns whether it is about just one that can be told.
    pub fn identify(&mut self, rows: &mut Rows, key: Option<&[u8]>, value: Option<&[u8]>) -> bool {
        rows.push(true);
        let mut attempt =
            |value| self.parser.parse(key, value, &mut self.events.history).map(|parsed| parsed.copy_key(rows).is_ok());
        attempt(value).or_else(|_| attempt(None)).unwrap_or(false)
    }
}

/// A message, taken apart.
enum Parsed<'a> {
    Row(Row<'a>),
    Event(Event<'a, Object<'a>>),
    /// One of Debezium's messages without a value, with its key if that is in JSON.
    Tombstone(Option<Object<'a>>),
}

impl<'a> Parsed<'a> {
    fn new(format: Format, reader: &'a Reader, key: Option<Part<'a>>, value: Option<Part<'a>>) -> Result<Self, Reason> {
        let object = |part: Option<Part<'a>>| part.map(|part| reader.object(part)).transpose();
        let json_key = || key.map(|key| reader.key(key)).transpose();
        Ok(match (format, value) {
            (Format::Plain, None) => {
                return Err("it has no value; to delete by tombstones, use a format such as upsert-json".into());
            }
            (Format::Debezium, None) => Self::Tombstone(json_key()?),
            (Format::Debezium, Some(event)) => {
                let [op, before, after, source] = event.pick(["op", "before", "after", "source"])?;
                let [before, after] = [before, after].map(|row| row.map(|row| Part::new(row, event.schema)));
                let source = source.map(EventSource::parse);
                Self::Event(Event {
                    op: op.unwrap_or_default().trim_matches('"'),
                    key: json_key()?,
                    before: object(before)?,
                    after: object(after)?,
                    position: source.map(|it| it.position),
                    transaction: source.map_or(0, |it| it.transaction),
                    table: source.map(|it| it.table),
                    may_be_repeated: false,
                })
            }
            (Format::Plain | Format::Upsert, value) => {
                let key = match (key, &reader.columns.key[..]) {
                    (Some(Part { text, .. }), &[column]) if !json::is_key(text) => Some(Key::Bare(column, text)),
                    _ => json_key()?.map(Key::Json),
                };
                Self::Row(Row { key, value: object(value)? })
            }
        })
    }

    /// Notes the values of its new row that may be false.
    fn find_doubts(&self, producer: &Producer, history: &History, findings: &mut Findings) {
        let Some(row) = self.new_row() else { return };
        let event = if let Self::Event(event) = self { Some(event) } else { None };
        let columns = &row.columns().all;
        // Other databases' connectors, whose events have no `lsn`, may leave out a field that is NULL.
        let may_be_left_out = |column: usize| {
            let has_intervals = columns[column].ty.element() == Some(Type::Interval);
            let is_of_postgres = |event: &Event<_>| event.position.is_some_and(|at| at.is_exact() || has_intervals);
            event.is_none_or(is_of_postgres) && !history.has_seen(column)
        };
        let doubts = producer.doubts(row, event.is_some_and(|it| it.op == "r"), may_be_left_out, &history.arrays);
        findings.doubted.extend(doubts.into_iter().flat_map(|(doubt, all)| all.into_iter().map(move |it| (doubt, it))));
        let lacks_default = |&it: &usize| row.field(it).is_some_and(|it| it.default.is_none() || !it.is_optional);
        findings.without_default.extend((0..columns.len()).filter(|_| producer.awaits_check).filter(lacks_default));
    }

    fn new_row(&self) -> Option<&Object<'_>> {
        match self {
            Self::Row(Row { value: row, .. }) | Self::Event(Event { after: row, .. }) => row.as_ref(),
            Self::Tombstone(_) => None,
        }
    }

    fn copy_key(&self, rows: &mut Rows) -> Result<(), Reason> {
        match self {
            Self::Row(row) => row.copy_key(rows),
            Self::Event(Event { before: Some(before), after: Some(after), .. }) if has_moved(before, after) => {
                Err("it has two keys".into())
            }
            Self::Event(event @ (Event { after: Some(row), .. } | Event { before: Some(row), .. }))
                if row.has_key() =>
            {
                event.check_key_of(row).and_then(|()| row.copy_key(rows))
            }
            Self::Tombstone(Some(key)) | Self::Event(Event { key: Some(key), .. }) => {
                check_key(key).and_then(|()| key.copy_key(rows))
            }
            Self::Event(_) | Self::Tombstone(None) => Ok(()),
        }
    }
}

/// A message that is no change event.
struct Row<'a> {
    key: Option<Key<'a>>,
    /// None for a deletion.
    value: Option<Object<'a>>,
}

enum Key<'a> {
    Json(Object<'a>),
    /// The value of the key's only column, without quotes.
    Bare(usize, &'a str),
}

impl Row<'_> {
    fn is_from_debezium(&self) -> bool {
        matches!(&self.key, Some(Key::Json(key)) if key.is_from_debezium)
            || self.value.as_ref().is_some_and(|value| value.is_from_debezium)
    }

    fn apply(&self, rows: &mut Rows) -> Result<(), Reason> {
        if self.value.as_ref().is_none_or(|value| value.first_omitted().is_some()) {
            rows.push(true);
            self.copy_key(rows)?;
        }
        let Some(value) = &self.value else { return Ok(()) };
        let Columns { all, key, .. } = value.columns();
        let has_none = || (0..all.len()).all(|column| value.presence(column) == Presence::Missing);
        if value.unmatched_bytes() > 0 && has_none() && all.iter().filter(|it| !it.name.is_empty()).count() > key.len()
        {
            return Err(format!(
                "none of its fields has the name of a column. Check the table's format; or, if the names differ, {}",
                set_option("field_aliases = 'column=field, ...'")
            ));
        }
        upsert(value, rows, |rows| self.copy_key(rows))
    }

    /// The message's key comes last, as it is all that a tombstone for this row will have.
    fn copy_key(&self, rows: &mut Rows) -> Result<(), Reason> {
        self.value.iter().try_for_each(|value| value.copy_key(rows))?;
        match &self.key {
            Some(Key::Json(key)) => key.copy_key(rows).map_err(|reason| format!("in its key: {reason}"))?,
            Some(Key::Bare(column, text)) => rows.set(*column, text),
            None => {}
        }
        Ok(())
    }
}

struct Parser {
    format: Format,
    reader: Reader,
    /// For the key and for the value. None if the messages are JSON.
    schemas: [Option<Schemas>; 2],
    /// For the key and for the value: the last binary one, and the schema of the last one in JSON.
    buffers: [Buffer; 2],
    envelopes: [LastSchema; 2],
}

impl Parser {
    fn parse<'a>(
        &'a mut self,
        key: Option<&'a [u8]>,
        value: Option<&'a [u8]>,
        history: &mut History,
    ) -> Result<Parsed<'a>, Reason> {
        let [known_keys, known_values] = &mut history.schemas;
        let Self { format, reader, schemas, buffers: [key_buffer, value_buffer], envelopes: [of_key, of_value] } = self;
        let (format, reader, [key_schemas, value_schemas]) = (*format, &*reader, schemas);
        let text = |bytes| {
            str::from_utf8(bytes)
                .map(json::without_byte_order_mark)
                .map_err(|error| format!("it is not UTF-8: {error}"))
        };
        let value = match (value_schemas, value) {
            (_, None) => None,
            (Some(schemas), Some(value)) => {
                not_null(schemas.decode(value, &reader.columns, known_values, value_buffer)?)
            }
            (None, Some(value)) if binary::is_framed(value) => {
                return Err(
                    "invalid JSON: it begins with a schema's id. Set the table's format and schema_registry".into()
                );
            }
            (None, Some(value)) => {
                let value = unwrap_value(reader, text(value)?);
                if value.payload.is_some() {
                    of_value.update(value.schema, reader.is_debezium, &reader.columns)?;
                }
                value.payload.map(|text| Part::new(text, &of_value.schema))
            }
        };
        let key = match (key_schemas, key.filter(|_| format != Format::Plain)) {
            (_, None) => None,
            (Some(schemas), Some(key)) if binary::is_framed(key) => not_null(
                schemas
                    .decode(key, &reader.columns, known_keys, key_buffer)
                    .map_err(|it| format!("in its key: {it}"))?,
            ),
            // Debezium may write keys with another converter than values. Each event has its row's key too.
            (_, Some(key)) if reader.is_debezium && !text(key).is_ok_and(json::is_key) => None,
            (_, Some(key)) => {
                let key = Unwrapped::new(text(key)?);
                if key.payload.is_some() {
                    of_key.update(key.schema, false, &reader.columns)?;
                }
                // Debezium's keys have the same encodings as its rows.
                let schema = if reader.is_debezium && key.schema.is_none() { &of_value.schema } else { &of_key.schema };
                key.payload.map(|text| Part::new(text, schema))
            }
        };
        Parsed::new(format, reader, key, value)
    }
}

fn not_null(part: Part) -> Option<Part> {
    (part.text != "null").then_some(part)
}

/// A table with a column `payload` stores an envelope's as it is, unless the row inside has such a field.
fn unwrap_value<'a>(reader: &Reader, value: &'a str) -> Unwrapped<'a> {
    if reader.is_debezium {
        return Unwrapped::event(value);
    }
    let unwrapped = Unwrapped::new(value);
    let is_stored_whole = unwrapped.payload.is_some_and(|inside| {
        inside.len() < value.len()
            && reader.columns.all.iter().any(|column| column.name == "payload")
            && !json::has_member(inside, "payload")
    });
    if is_stored_whole { Unwrapped::bare(value) } else { unwrapped }
}

/// What an [`Event`] has of its member `source`.
#[derive(Clone, Copy)]
struct EventSource {
    position: Position,
    transaction: u64,
    table: u32,
}

impl EventSource {
    fn parse(source: &str) -> Self {
        let [time_ms, lsn, transaction, name @ ..] =
            json::pick(source, ["ts_ms", "lsn", "txId", "name", "db", "schema", "table"]).unwrap_or_default();
        let mut table = crc32fast::Hasher::new();
        name.iter().flatten().for_each(|part| table.update(part.as_bytes()));
        let [time_ms, lsn, transaction] =
            [time_ms, lsn, transaction].map(|number| number.and_then(|it| it.parse().ok()).unwrap_or_default());
        Self { position: Position { time_ms, lsn }, transaction, table: table.finalize() }
    }
}
