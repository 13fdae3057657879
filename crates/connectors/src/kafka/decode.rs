//! From messages to a batch. Each message ends as a change to the table, as nothing if it says nothing, or as a reject;
//! and its offset is in the same batch whichever it is.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::mem::take;
use std::ops::Range;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use chrono::{DateTime, NaiveDate};
use seamline_core::Result;
use seamline_core::write::{Replay, RowSizes};
use seamline_sql::{Target, Type};

use super::json::{self, Reason};
use super::message::Message;
use super::omitted::Incomplete;
use super::reject::{Place, Reject, row_keys};
use super::settings::{Format, Settings};
use crate::rows::Rows;

/// What Debezium sends in place of a large value that an update left alone, and so is not in PostgreSQL's log.
const UNAVAILABLE: &str = "__debezium_unavailable_value";

/// The message that a row came from, in case it is rejected after all. A change of key makes two rows of one.
#[derive(Clone, PartialEq)]
struct Origin {
    place: Place,
    /// How many messages of the batch came before it.
    number: usize,
    /// Where its key and its value lie in [`Decoder::raw`].
    parts: [Option<Range<usize>>; 2],
}

/// What a series of messages has come to.
pub struct Decoded {
    pub replay: Replay,
    /// In the order of their messages.
    pub rejects: Vec<Reject>,
    pub incomplete: Incomplete,
}

pub struct Decoder {
    settings: Settings,
    columns: Vec<(String, Type)>,
    /// By the column's name, and by that in lower case.
    places: BTreeMap<String, usize>,
    /// The `schema` of the Debezium event at hand, and the logical type of each column for which that has one.
    schema: Option<(String, Vec<Option<String>>)>,
    rows: Rows,
    origins: Vec<Origin>,
    raw: Vec<u8>,
    rejected: Vec<(Origin, Reason)>,
    messages: usize,
    /// The digits that the exponents of its numbers stand for.
    expanded_bytes: usize,
    row_sizes: RowSizes,
}

impl Decoder {
    pub fn new(target: Target, settings: Settings, row_sizes: RowSizes) -> Self {
        let names = target.relation.columns.iter().map(|column| column.name.clone());
        let columns: Vec<_> = names.zip(target.types()).collect();
        let exact = columns.iter().map(|(name, _)| name.clone()).zip(0..);
        let places = exact.clone().map(|(name, at)| (name.to_lowercase(), at)).chain(exact).collect();
        Self {
            settings,
            columns,
            places,
            schema: None,
            rows: Rows::new(target),
            origins: Vec::new(),
            raw: Vec::new(),
            rejected: Vec::new(),
            messages: 0,
            expanded_bytes: 0,
            row_sizes,
        }
    }

    /// About how many bytes it holds, or its rows will displace if that is more.
    pub fn bytes(&self) -> usize {
        let held = self.raw.len() + self.rows.bytes() + self.expanded_bytes + self.rejected.len() * size_of::<Reject>();
        held.max(self.row_sizes.displaced_by(self.rows.target().table, self.rows.len()))
    }

    pub fn take(&mut self, Message { partition, offset, key, value, .. }: Message) {
        let (before, origin) = (self.rows.len(), self.origin((partition, offset), [key, value]));
        match self.interpret(key, value) {
            Ok(()) => self.origins.resize(self.rows.len(), origin),
            Err(reason) => {
                self.rows.truncate(before);
                self.rejected.push((origin, reason));
            }
        }
    }

    /// Rejects a message that can't be had.
    pub fn pass_over(&mut self, partition: i32, offset: u64, reason: Reason) {
        let origin = self.origin((partition, offset), [None, None]);
        self.rejected.push((origin, reason));
    }

    fn origin(&mut self, place: Place, parts: [Option<&[u8]>; 2]) -> Origin {
        let parts = parts.map(|part| {
            self.raw.extend_from_slice(part?);
            Some(self.raw.len() - part?.len()..self.raw.len())
        });
        self.messages += 1;
        Origin { place, number: self.messages - 1, parts }
    }

    /// All that has been taken since the last call.
    pub fn finish(&mut self) -> Result<Decoded> {
        let (columns, faults) = self.rows.parse();
        let first_row = |row: usize| row - usize::from(row > 0 && self.origins[row - 1] == self.origins[row]);
        // Each message's first fault is the one that stays.
        let faulty = faults.iter().rev().map(|(&(row, column), reason)| (first_row(row), (column, reason)));
        let faulty = BTreeMap::from_iter(faulty);
        let replay = self.rows.replay(columns, &faults, |row| !faulty.contains_key(&first_row(row)))?;
        let kept = Vec::from_iter((0..self.rows.len()).filter(|&row| !faulty.contains_key(&first_row(row))));
        let reject = |origin: &Origin, reason| {
            let [key, message] = origin.parts.clone().map(|part| Some(self.raw[part?].to_vec()));
            let rows_before = kept.partition_point(|&row| self.origins[row].number < origin.number);
            Reject { place: origin.place, reason, key, message, rows_before, ..Reject::default() }
        };
        let mut incomplete = Incomplete::new();
        for &(row, column) in &replay.unchanged {
            incomplete.entry(row).or_insert_with(|| reject(&self.origins[kept[row]], self.omission(column)));
        }
        let mut rejected = take(&mut self.rejected);
        for (&row, &(column, reason)) in &faulty {
            let reason = format!("column \"{}\": {reason}", self.rows.target().relation.columns[column].name);
            rejected.push((self.origins[row].clone(), reason));
        }
        rejected.sort_by_key(|(origin, _)| origin.number);
        let mut rejects = Vec::from_iter(rejected.into_iter().map(|(origin, reason)| reject(&origin, reason)));
        self.clear();
        self.find_row_keys(&mut rejects)?;
        Ok(Decoded { replay, rejects, incomplete })
    }

    /// Gives each reject the key of the row that it is about, if that can be told. The decoder must be empty.
    pub fn find_row_keys(&mut self, rejects: &mut [Reject]) -> Result<()> {
        if rejects.is_empty() || self.rows.target().key().is_empty() {
            return Ok(());
        }
        let mut identified = Vec::new();
        for reject in rejects {
            match self.identify(reject.key.as_deref(), reject.message.as_deref()) {
                Ok(()) => identified.push(reject),
                Err(_) => self.rows.truncate(identified.len()),
            }
        }
        let (columns, faults) = self.rows.parse();
        let keys = row_keys(&columns, self.rows.target().key())?;
        for (row, reject) in identified.into_iter().enumerate() {
            let is_sound = faults.range((row, 0)..(row + 1, 0)).next().is_none();
            reject.row_key = is_sound.then(|| keys.row(row).data().into());
        }
        self.clear();
        Ok(())
    }

    fn clear(&mut self) {
        self.rows.clear();
        self.origins.clear();
        (self.raw, self.messages, self.expanded_bytes) = Default::default();
    }

    /// Adds the deletion of the row that a message is about.
    fn identify(&mut self, key: Option<&[u8]>, value: Option<&[u8]>) -> Result<(), Reason> {
        let [key, value] =
            [key, value].map(|part| part.map(|bytes| str::from_utf8(bytes).map_err(|_| "it is not UTF-8")));
        self.rows.push(true);
        match (self.settings.format, key, value.unwrap_or(Ok("{}"))) {
            (Format::Upsert, Some(key), _) => self.key(key?),
            (Format::Json | Format::Upsert, _, value) => self.fill(value?, true),
            (Format::Debezium, _, value) => {
                let [payload] = json::pick(value?, ["payload"])?;
                let [before, after] = json::pick(payload.unwrap_or(value?), ["before", "after"])?;
                self.fill(after.or(before).unwrap_or("{}"), true)
            }
        }
    }

    fn interpret(&mut self, key: Option<&[u8]>, value: Option<&[u8]>) -> Result<(), Reason> {
        let text = |bytes| str::from_utf8(bytes).map_err(|error| format!("it is not UTF-8: {error}"));
        match (self.settings.format, value.map(text).transpose()?) {
            (Format::Json, None) => Err("it has no value; to delete by tombstones, use upsert-json".into()),
            (Format::Json, Some(value)) => self.row(value, false),
            (Format::Upsert, value) => {
                // The key comes last, as it is all that a tombstone for this row will have.
                self.row(value.unwrap_or("{}"), value.is_none())?;
                key.map(text).transpose()?.map_or(Ok(()), |key| self.key(key))
            }
            // It follows a deletion, for the sake of compaction.
            (Format::Debezium, None) => Ok(()),
            (Format::Debezium, Some(value)) => self.event(value, true),
        }
    }

    fn event(&mut self, event: &str, may_be_wrapped: bool) -> Result<(), Reason> {
        let [schema, members @ ..] = json::pick(event, ["schema", "op", "before", "after", "payload"])?;
        if may_be_wrapped && schema != self.schema.as_ref().map(|(text, _)| text.as_str()) {
            self.schema = schema.and_then(|text| Some((text.to_owned(), self.logical_types(text).ok()?)));
        }
        match members {
            [Some(op @ (r#""c""# | r#""r""# | r#""u""#)), before, Some(after), _] => {
                self.change(before, after, op == r#""u""#)
            }
            [Some(r#""d""#), Some(before), ..] => self.row(before, true),
            [None, None, None, Some(payload)] if may_be_wrapped => self.event(payload, false),
            _ => Err(r#"expected an "op" of c, r or u with an "after", or of d with a "before""#.into()),
        }
    }

    /// The logical type that an event's `schema` gives each column, without its package; or else its plain type.
    fn logical_types(&self, schema: &str) -> Result<Vec<Option<String>>, Reason> {
        let fields = |schema| json::pick(schema, ["fields"]).map(|[fields]| fields.unwrap_or("[]"));
        // As an object, so that its names go to the same columns as a row's.
        let mut logical_types = Vec::new();
        json::elements(fields(schema)?, |part| {
            if !matches!(json::pick(part, ["field"])?, [Some(r#""before""# | r#""after""#)]) {
                return Ok(());
            }
            json::elements(fields(part)?, |field| {
                let [name, items] = json::pick(field, ["field", "items"])?;
                let [logical_type, plain_type] = json::pick(items.unwrap_or(field), ["name", "type"])?;
                let logical_type = logical_type.or(plain_type.filter(|it| it.starts_with('"')));
                logical_types.extend(name.map(|name| format!("{name}:{}", logical_type.unwrap_or("null"))));
                Ok(())
            })
        })?;
        let object = format!("{{{}}}", logical_types.join(","));
        Ok(self
            .values(&object)?
            .into_iter()
            .map(|name| name?.trim_matches('"').rsplit('.').next().map(String::from))
            .collect())
    }

    /// Puts `after` in the place of `before`, which may have another key. An update leaves the values that `after` omits as they
    /// are stored. Only a key's are taken from `before`, where a `NOT NULL` column that the log lacks has a made-up value.
    fn change(&mut self, before: Option<&str>, after: &str, is_update: bool) -> Result<(), Reason> {
        let (old, mut new, mut omitted) = (self.values(before.unwrap_or("{}"))?, self.values(after)?, Vec::new());
        for (column, value) in new.iter_mut().enumerate().filter(|(_, value)| value.is_some_and(is_unavailable)) {
            *value = old[column].filter(|old| self.rows.identifies(column) && !is_unavailable(old));
            match value {
                Some(_) => {}
                None if is_update && !self.rows.identifies(column) => omitted.push(column),
                None => return Err(self.omission(column)),
            }
        }
        let key = self.rows.target().key();
        let has_moved = key.iter().all(|&it| old[it].is_some()) && key.iter().any(|&it| old[it] != new[it]);
        if has_moved || !omitted.is_empty() {
            self.rows.push(true);
            self.set_all(if has_moved { &old } else { &new }, true)?;
        }
        self.rows.push(false);
        omitted.into_iter().for_each(|column| self.rows.set_unchanged(column));
        self.set_all(&new, false)
    }

    fn omission(&self, column: usize) -> Reason {
        format!(
            "column \"{}\": Debezium has omitted its value, and no earlier row has it; give the table upstream REPLICA \
             IDENTITY FULL, or have Debezium reselect the column",
            self.columns[column].0
        )
    }

    fn row(&mut self, object: &str, delete: bool) -> Result<(), Reason> {
        self.rows.push(delete);
        self.fill(object, delete)
    }

    /// An object with the key's columns; or, if there is only one, its value, with or without quotes.
    fn key(&mut self, key: &str) -> Result<(), Reason> {
        match *self.rows.target().key() {
            [column] if key.starts_with('"') || json::is_number(key) => self.set(column, key),
            [column] if !json::begins_as_object(key) => {
                self.rows.set(column, key);
                Ok(())
            }
            _ => self.fill(key, true),
        }
        .map_err(|reason| format!("in its key: {reason}"))
    }

    fn fill(&mut self, object: &str, only_key: bool) -> Result<(), Reason> {
        let values = self.values(object)?;
        self.set_all(&values, only_key)
    }

    /// The text of each column's member in an object, unless that is missing or null. One that has the column's very name
    /// goes before one in another case.
    fn values<'a>(&self, object: &'a str) -> Result<Vec<Option<&'a str>>, Reason> {
        // Members mostly come in the order of the columns.
        let (mut values, mut has_exact, mut next) =
            (vec![None; self.columns.len()], vec![false; self.columns.len()], 0);
        json::members(object, |name, value| {
            let is_exact = |column: usize| self.columns.get(column).is_some_and(|(own, _)| own == name);
            let place = match is_exact(next) {
                true => Some(next),
                false => self.places.get(name).or_else(|| self.places.get(&name.to_lowercase())).copied(),
            };
            if let Some(column) = place.filter(|&column| is_exact(column) || !has_exact[column]) {
                (values[column], next) = (Some(value).filter(|value| *value != "null"), column + 1);
                has_exact[column] = is_exact(column);
            }
            Ok(())
        })?;
        Ok(values)
    }

    fn set_all(&mut self, values: &[Option<&str>], only_key: bool) -> Result<(), Reason> {
        for (column, value) in values.iter().enumerate() {
            if let Some(value) = value.filter(|_| !only_key || self.rows.identifies(column)) {
                self.set(column, value)?;
            }
        }
        Ok(())
    }

    fn set(&mut self, column: usize, value: &str) -> Result<(), Reason> {
        let (name, ty) = &self.columns[column];
        let logical_type = self.schema.as_ref().and_then(|(_, types)| types[column].as_deref());
        let text = as_sql(*ty, value, &self.settings, logical_type)
            .map_err(|reason| format!("column \"{name}\": {reason}"))?;
        if matches!(ty.element().unwrap_or(*ty), Type::Numeric | Type::Decimal { .. }) {
            self.expanded_bytes += exponents(&text);
        }
        self.rows.set(column, &text);
        Ok(())
    }
}

/// Whether a JSON value is Debezium's placeholder, in any of the forms that it takes for a type: a string, its bytes in
/// base 64 or as numbers, a UUID made from it, or any of those as the only content of an array or a map.
fn is_unavailable(value: &str) -> bool {
    const IN_BASE_64: &str = "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==";
    const AS_UUID: &str = "b68a35a7-17ad-35b3-af2a-ae46edb4545a";
    let bare = value.trim_matches(['[', ']', '{', '}', '"', '\\', ' ']);
    let is_map = || bare.split(':').all(|part| part.trim_matches(['"', '\\', ' ']) == UNAVAILABLE);
    let are_bytes = || bare.split(',').map(|number| number.trim().parse().ok()).eq(UNAVAILABLE.bytes().map(Some));
    match value.as_bytes().first() {
        Some(b'[') => [UNAVAILABLE, IN_BASE_64, AS_UUID].contains(&bare) || are_bytes(),
        _ => bare == IN_BASE_64 || bare.starts_with(UNAVAILABLE) && is_map(),
    }
}

/// Whether a text has only the digits with which Debezium writes bytes in hex, and isn't empty.
fn is_hex(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
}

/// The sum of the exponents in a number or an array of them, whatever their signs.
fn exponents(text: &str) -> usize {
    let exponent = |rest: &str| {
        rest.trim_start_matches(['+', '-']).split(|c: char| !c.is_ascii_digit()).next()?.parse::<u32>().ok()
    };
    text.split(['e', 'E']).skip(1).filter_map(exponent).map(|digits| digits as usize).sum()
}

/// The unit of one of Debezium's or Kafka Connect's types for times and durations, in nanoseconds.
fn nanos_per_tick(logical_type: &str) -> Option<i64> {
    match logical_type {
        "Date" => Some(86_400_000_000_000),
        "Timestamp" | "Time" => Some(1_000_000),
        "MicroTimestamp" | "MicroTime" | "MicroDuration" => Some(1000),
        "NanoTimestamp" | "NanoTime" | "NanoDuration" => Some(1),
        _ => None,
    }
}

/// A JSON value, as SQL would write it for this type. `logical_type` is what the message's schema says that it is.
fn as_sql<'a>(
    ty: Type,
    value: &'a str,
    settings: &Settings,
    logical_type: Option<&str>,
) -> Result<Cow<'a, str>, Reason> {
    let unit = logical_type.and_then(nanos_per_tick);
    let is_debezium = settings.format == Format::Debezium;
    let beyond = || format!("{value} is not a {ty}");
    let micros = |unit: i64| {
        let nanos = i128::from(value.parse::<i64>().ok()?) * i128::from(unit);
        i64::try_from((nanos + 500).div_euclid(1000)).ok()
    };
    Ok(match (value.as_bytes().first(), ty) {
        // Debezium sends a document as a string.
        (_, Type::Json | Type::Jsonb) if !is_debezium => value.into(),
        (Some(b'['), Type::Array(element)) => {
            let mut items = Vec::new();
            json::elements(value, |item| {
                let text = (item != "null").then(|| as_sql(element.ty(), item, settings, logical_type)).transpose()?;
                items.push(
                    text.map_or("NULL".into(), |it| format!("\"{}\"", it.replace('\\', "\\\\").replace('"', "\\\""))),
                );
                Ok(())
            })?;
            format!("{{{}}}", items.join(",")).into()
        }
        (Some(b'"'), Type::Bytea) if is_debezium => {
            let text = json::string(value)?;
            // Bytes in hex and in base 64 can both have this type, and hex digits also read as base 64.
            if logical_type == Some("string") && is_hex(&text) {
                return Err("it may be in hex or in base 64; run Debezium with binary.handling.mode=bytes".into());
            }
            let bytes = BASE64_STANDARD.decode(&*text).map_err(|error| error.to_string())?;
            let mut hex = String::from("\\x");
            bytes.iter().for_each(|byte| write!(hex, "{byte:02x}").expect("writing to memory"));
            hex.into()
        }
        // Some of those read as another number.
        (Some(b'"'), _) if logical_type == Some("Decimal") => {
            return Err("it is a decimal in base 64; run Debezium with decimal.handling.mode=string".into());
        }
        (Some(b'"'), _) => json::string(value)?,
        (Some(b'-' | b'0'..=b'9'), Type::Date) if let Some(unit) = unit => {
            micros(unit).and_then(DateTime::from_timestamp_micros).ok_or_else(beyond)?.date_naive().to_string().into()
        }
        (Some(b'-' | b'0'..=b'9'), Type::Date) => {
            value.parse().ok().and_then(NaiveDate::from_epoch_days).ok_or_else(beyond)?.to_string().into()
        }
        (Some(b'-' | b'0'..=b'9'), Type::Timestamp | Type::TimestampTz) => {
            let unit = unit.or(settings.micros_per_tick.map(|micros| micros * 1000));
            let unit = unit.ok_or("a number is no time, unless the option time_unit says so")?;
            micros(unit).and_then(DateTime::from_timestamp_micros).ok_or_else(beyond)?.naive_utc().to_string().into()
        }
        (Some(b'-' | b'0'..=b'9'), Type::Interval) if is_debezium => {
            format!("{} microseconds", micros(unit.unwrap_or(1000)).ok_or_else(beyond)?).into()
        }
        _ => value.into(),
    })
}
