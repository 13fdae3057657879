//! A JSON object as a [`Record`].

use std::borrow::Cow;
use std::ops::Range;

use seamline_core::unread_fields::UnreadFields;
use seamline_sql::Type;

use super::arrays::{ArrayHistory, VALUE_HEADER_BYTES, may_be_toasted};
use super::columns::{Column, Columns};
use super::connect::Schema;
use super::json;
use super::logical::Logical;
use super::placeholder::Placeholder;
use super::record::{Presence, Reason, Record, set_option};
use super::upsert::left_out;
use super::value::Conversion;

/// What Debezium adds to a key when it routes several tables, such as the partitions of one, to one topic.
const ROUTING_FIELD: &str = "__dbz__physicalTableIdentifier";
/// The field in which flattened events name their operation. Other producers use it too, with other values.
const OP_FIELD: &str = "__op";

/// A message's key, its value, or a row in that, as JSON.
#[derive(Clone, Copy)]
pub struct Part<'a> {
    pub text: &'a str,
    pub schema: &'a Schema,
    /// Where the value for each of the schema's [names](Schema::names) lies in the text. If that isn't known, it is empty.
    pub fields: &'a [Range<usize>],
}

impl<'a> Part<'a> {
    pub fn new(text: &'a str, schema: &'a Schema) -> Self {
        Self { text, schema, fields: &[] }
    }

    /// See [`json::members`].
    fn members(self, mut each: impl FnMut(&str, &'a str) -> Result<(), Reason>) -> Result<(), Reason> {
        match self.fields {
            [] => json::members(self.text, each),
            fields => {
                self.schema.names.iter().zip(fields).try_for_each(|(name, at)| each(name, &self.text[at.clone()]))
            }
        }
    }

    /// See [`json::pick`].
    pub fn pick<const N: usize>(self, names: [&str; N]) -> Result<[Option<&'a str>; N], Reason> {
        let place = |name| self.schema.names.iter().position(|it| it == name);
        let value = |name| Some(&self.text[self.fields[place(name)?].clone()]).filter(|value| *value != "null");
        if self.fields.is_empty() { json::pick(self.text, names) } else { Ok(names.map(value)) }
    }
}

/// How one table reads objects.
pub struct Reader {
    pub columns: Columns,
    /// Those that the table is known to have.
    pub unread_fields: UnreadFields,
    /// Whether the messages are change events.
    pub is_debezium: bool,
    /// Whether the format or an option shows that Debezium writes the topic.
    pub is_from_debezium: bool,
    /// Whether the format is the one for Debezium's flattened events.
    pub may_be_flattened: bool,
    /// None in a table without a key, where no row has an earlier value.
    pub placeholder: Option<Placeholder>,
    /// Whether a field's default may stand for NULL.
    pub replaces_nulls: bool,
    /// Whether a null array is always NULL.
    pub has_full_identity: bool,
}

impl Reader {
    pub fn object<'a>(&'a self, part: Part<'a>, arrays: &ArrayHistory) -> Result<Object<'a>, Reason> {
        let Part { text, schema, .. } = part;
        let (mut matcher, mut unmatched_bytes) = (self.columns.matcher(), 0);
        let mut is_from_debezium = self.is_from_debezium || schema.is_flattened || arrays.is_from_debezium;
        let (mut noted_from, mut has_op) = (0, false);
        part.members(|name, value| {
            is_from_debezium |= is_added_by_debezium(name, value);
            has_op |= name == OP_FIELD;
            if !matcher.offer(name, value) && name != ROUTING_FIELD {
                unmatched_bytes += value.len();
                if value != "null" {
                    noted_from = noted_from.max(self.unread_fields.first_column(name));
                }
            }
            Ok(())
        })?;
        let (mut unread_fields, columns) = (UnreadFields::default(), matcher.values.len());
        if noted_from > 0 {
            let is_missing = |&column: &usize| {
                matcher.values[column].is_none()
                    && !self.columns.key.contains(&column)
                    && !self.columns.all[column].name.is_empty()
            };
            let first_missing = (0..columns).find(is_missing).unwrap_or(columns);
            if first_missing < noted_from {
                part.members(|name, value| {
                    if value != "null" && self.columns.find(name).is_none() {
                        unread_fields.insert(name, first_missing, columns);
                    }
                    Ok(())
                })?;
            }
        }
        let mut values = Vec::with_capacity(matcher.values.len());
        for (column, &value) in matcher.values.iter().enumerate() {
            let is_null_value = value.is_some_and(|it| json::is_null_value(self.columns.all[column].ty, it, text))
                && !self.columns.all[column].declared.is_ignored;
            let presence = if is_null_value { Presence::Value } else { self.presence(column, value, schema, arrays) };
            values.push((presence, value.unwrap_or_default()));
        }
        is_from_debezium |= values.iter().any(|it| it.0 == Presence::Omitted);
        // A flattened event has its key's columns, and no other operation than one of Debezium's.
        let has_key = self.columns.key.iter().all(|&column| matcher.values[column].is_some());
        let may_be_flattened = self.may_be_flattened && schema.fields.is_empty() && has_key && !has_op;
        for (column, (presence, _)) in values.iter_mut().enumerate() {
            let is_array = || self.columns.all[column].ty.element().is_some();
            *presence = match *presence {
                Presence::NullOrOmitted if !is_from_debezium => {
                    let is_in_doubt = may_be_flattened && is_array() && arrays.may_be_omitted(column);
                    if is_in_doubt { Presence::NullUnlessLarge } else { Presence::Null }
                }
                Presence::Null
                    if is_from_debezium
                        && arrays.may_have_missed(column)
                        && (schema.field(column).is_some() || !is_text(self.columns.all[column].ty))
                        && self.omits_as_null(column, schema).is_none() =>
                {
                    Presence::NullUnlessLarge
                }
                other => other,
            };
        }
        Ok(Object { reader: self, schema, text, values, unmatched_bytes, unread_fields, is_from_debezium })
    }

    fn presence(&self, column: usize, value: Option<&str>, schema: &Schema, arrays: &ArrayHistory) -> Presence {
        match value.filter(|_| !self.columns.all[column].declared.is_ignored) {
            None => Presence::Missing,
            Some(_) if self.is_array_of_bits(column, schema) => Presence::Value,
            Some("null") if self.omits_as_null(column, schema).unwrap_or_else(|| arrays.may_be_omitted(column)) => {
                Presence::NullOrOmitted
            }
            Some("null") => Presence::Null,
            Some(value) if self.placeholder.as_ref().is_some_and(|it| it.matches(value)) => Presence::Omitted,
            Some(_) => Presence::Value,
        }
    }

    /// Debezium describes such an array as one string of bits, and sends null whatever its value is.
    fn is_array_of_bits(&self, column: usize, schema: &Schema) -> bool {
        let is_bits = schema.field(column).is_some_and(|it| matches!(it.logical, Logical::Bits(_)) && !it.is_array);
        is_bits && self.columns.all[column].ty.element().is_some()
    }

    /// Whether Debezium would send null for this column's value if it had to omit it. None if its type doesn't tell.
    fn omits_as_null(&self, column: usize, schema: &Schema) -> Option<bool> {
        use Type::*;
        let Column { ty, declared, .. } = &self.columns.all[column];
        if self.placeholder.is_none() || self.has_full_identity || !may_be_large(*ty) {
            return Some(false);
        }
        let field = schema.field(column);
        let Some(element) = ty.element() else {
            let may_lack_placeholder =
                field.map_or(*ty != Bytea, |it| it.is_array || it.lacks_placeholder && !it.is_flat);
            return if may_lack_placeholder || *ty == Numeric { None } else { Some(false) };
        };
        let has_placeholder = matches!(element, Int | BigInt | Text | Varchar(_) | Uuid | Json | Jsonb)
            || field.is_some_and(|it| matches!(it.logical, Logical::Bytes | Logical::Date));
        if !has_placeholder || field.is_some_and(|it| it.lacks_placeholder) {
            return Some(true);
        }
        declared.has_placeholder.then_some(false)
    }

    /// A message's key: an object, or the value of the key's only column.
    pub fn key<'a>(&'a self, part: Part<'a>) -> Result<Object<'a>, Reason> {
        let arrays = ArrayHistory::default();
        match self.columns.key[..] {
            [column] if json::is_scalar(part.text) => {
                let mut key = self.object(Part::new("{}", part.schema), &arrays)?;
                key.values[column] = (Presence::Value, part.text);
                Ok(key)
            }
            _ => self.object(part, &arrays).map_err(|reason| format!("in its key: {reason}")),
        }
    }
}

pub struct Object<'a> {
    reader: &'a Reader,
    schema: &'a Schema,
    text: &'a str,
    /// The text of each column's member.
    values: Vec<(Presence, &'a str)>,
    unmatched_bytes: usize,
    /// Its fields that have a value and match no column, unless the reader knows them all.
    pub unread_fields: UnreadFields,
    /// Whether anything shows that Debezium wrote it.
    pub is_from_debezium: bool,
}

impl Object<'_> {
    /// Takes each array for one that has been large, as a message that the table has missed may have made it so.
    pub fn doubt_null_arrays(&mut self, arrays: &ArrayHistory) {
        for column in (0..self.values.len()).filter(|&column| !arrays.has_placeholder(column)) {
            let is_array = self.columns().all[column].ty.element().is_some()
                || self.schema.field(column).is_some_and(|field| field.is_array);
            let is_null = matches!(self.presence(column), Presence::Null | Presence::NullUnlessLarge);
            if self.is_from_debezium && is_array && is_null && self.may_lack_placeholder(column) {
                self.values[column].0 = Presence::NullOrOmitted;
            }
        }
    }
}

impl Record for Object<'_> {
    fn columns(&self) -> &Columns {
        &self.reader.columns
    }

    fn presence(&self, column: usize) -> Presence {
        self.values[column].0
    }

    fn text(&self, column: usize) -> Result<Cow<'_, str>, Reason> {
        let (value, field) = (self.values[column].1, self.schema.fields.get(column));
        let may_be_null = self.reader.replaces_nulls
            && field.is_some_and(|it| it.is_optional && it.default.as_deref() == Some(value));
        if may_be_null {
            return Err(format!(
                "it has its default, which Kafka Connect also sends for NULL. Set \
                 value.converter.replace.null.with.default=false, or ignore.default.for.nullables=true for a \
                 converter of Confluent's; have the rejected rows sent again; and then {}",
                set_option("replace_null_with_default = 'false'")
            ));
        }
        if self.reader.is_array_of_bits(column, self.schema) {
            return Err(left_out(&self.columns().all[column].name));
        }
        let (column, logical) = (&self.columns().all[column], *field.map_or(&Logical::Unknown, |it| &it.logical));
        Conversion { column, logical, is_debezium: self.reader.is_debezium }.text(column.ty, value)
    }

    fn unmatched_bytes(&self) -> usize {
        self.unmatched_bytes
    }

    fn has_large_array(&self, column: usize) -> bool {
        let (presence, text) = self.values[column];
        let ty = self.columns().all[column].ty;
        let is_array = ty.element().is_some();
        if !is_array && ty != Type::Numeric && self.schema.field(column).is_none() && !text.starts_with('[') {
            return false;
        }
        let may_be_unmatched = is_array && presence == Presence::Missing && self.unmatched_bytes > 0;
        let mut own_bytes = if presence == Presence::Value { upstream_bytes(text) } else { 0 };
        // Most rows are too small for their members to be worth a second look.
        let row_bytes = || self.text.len() + self.text.split(',').count() * 2 * VALUE_HEADER_BYTES;
        if !may_be_unmatched && (own_bytes == 0 || !may_be_toasted(own_bytes, [], row_bytes())) {
            return false;
        }
        let (mut matcher, mut sizes) = (self.columns().matcher(), Vec::new());
        let measured = json::members(self.text, |name, value| {
            if may_be_unmatched && value.starts_with('[') && !matcher.offer(name, ()) {
                own_bytes = own_bytes.max(upstream_bytes(value));
            }
            sizes.push(upstream_bytes(value));
            Ok(())
        });
        measured.is_ok() && may_be_toasted(own_bytes, sizes, 0)
    }

    fn may_lack_placeholder(&self, column: usize) -> bool {
        self.reader.omits_as_null(column, self.schema) != Some(false)
    }

    fn has_schema(&self) -> bool {
        !self.schema.fields.is_empty()
    }

    fn may_be_made_up(&self, column: usize) -> bool {
        let is_zero = |text: Cow<str>| {
            let rest = text.trim_start_matches("1970-01-01").trim_start_matches("\\x");
            // Zero is spelt with letters too, as in `P0Y0M0DT0H0M0S`.
            let has_units = rest.contains('0');
            rest == "false"
                || rest.chars().all(|it| it == '0' || !it.is_alphanumeric() || has_units && "PYMDTHSZ".contains(it))
        };
        self.schema.field(column).is_some_and(|it| it.default.as_deref() == Some(self.values[column].1))
            || self.values[column].1.starts_with('{')
            || self.text(column).is_ok_and(is_zero)
    }
}

/// Whether a column of this type can have a value that upstream has TOASTed.
pub fn may_be_large(ty: Type) -> bool {
    is_text(ty) || matches!(ty, Type::Array(_) | Type::Json | Type::Jsonb | Type::Numeric | Type::Bytea)
}

fn is_text(ty: Type) -> bool {
    matches!(ty, Type::Text | Type::Varchar(_))
}

/// Whether a member is one that Debezium's transforms add to flattened events, or to keys.
fn is_added_by_debezium(name: &str, value: &str) -> bool {
    match name {
        OP_FIELD => matches!(value, r#""c""# | r#""r""# | r#""u""# | r#""d""#),
        "__deleted" | "__lsn" | "__txId" | "__ts_ms" | "__source_lsn" | "__source_ts_ms" | ROUTING_FIELD => true,
        _ => false,
    }
}

/// About how many bytes a JSON value takes in a row upstream, erring upwards.
fn upstream_bytes(value: &str) -> usize {
    match value {
        "null" => 0,
        _ if value.starts_with('[') => value.len() + (1 + value.split(',').count()) * VALUE_HEADER_BYTES,
        _ => value.len() + VALUE_HEADER_BYTES,
    }
}
