//! A JSON object as a [`Record`].

use std::borrow::Cow;
use std::ops::Range;

use seamline_core::unread_fields::UnreadFields;
use seamline_sql::Type;

use super::columns::Columns;
use super::connect::{Field, Schema};
use super::logical::Logical;
use super::options::BinaryMode;
use super::placeholder::Placeholder;
use super::record::{Presence, Reason, Record, set_option};
use super::upsert::left_out;
use super::value::Conversion;
use super::{json, path};

/// What Debezium adds to a key when it routes several tables, such as the partitions of one, to one topic.
const ROUTING_FIELD: &str = "__dbz__physicalTableIdentifier";
/// The field in which flattened events name their operation. Other producers use it too, with other values.
const OP_FIELD: &str = "__op";
/// PostgreSQL moves values out of a row (TOASTs them), the largest first, until the row has about this many bytes.
const TOAST_THRESHOLD_BYTES: usize = 2000;
/// What a value takes upstream besides its content, at most: its length and its alignment.
const VALUE_HEADER_BYTES: usize = 8;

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
    /// Whether the format is the one for Debezium's flattened events.
    pub may_be_flattened: bool,
    /// None in a table without a key, where no row has an earlier value.
    pub placeholder: Option<Placeholder>,
    /// Whether a field's default may stand for NULL.
    pub replaces_nulls: bool,
}

impl Reader {
    pub fn object<'a>(&'a self, part: Part<'a>) -> Result<Object<'a>, Reason> {
        let Part { text, schema, .. } = part;
        let (mut matcher, mut unmatched_bytes) = (self.columns.matcher(), 0);
        let mut is_from_debezium = schema.is_flattened;
        let (mut noted_from, mut has_op) = (0, false);
        part.members(|name, value| {
            is_from_debezium |= is_added_by_debezium(name, value);
            has_op |= name == OP_FIELD;
            if !matcher.offer(name, value) && name != ROUTING_FIELD {
                unmatched_bytes += if self.columns.is_on_path(name) { 0 } else { value.len() };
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
        let value = |(column, value): (usize, &Option<&'a str>)| {
            let presence = self.presence(column, *value, text, schema);
            (presence, Cow::from(value.unwrap_or_default()))
        };
        let mut values = Vec::from_iter(matcher.values.iter().enumerate().map(value));
        for (column, field, rest) in matcher.entered() {
            let own = &self.columns.all[column];
            let found = match self.placeholder.as_ref().is_some_and(|it| it.matches(field)) {
                true => Ok(Some(field.into())),
                false => path::follow(field.into(), rest, &nested_fields),
            };
            // Another path may have found a value; or the column's own field has a plain one.
            let has_other = values[column].0 != Presence::Missing && values[column].1 != field;
            let found = match found {
                _ if own.declared.is_ignored => continue,
                Ok(Some(found)) if found != "null" || !has_other => found,
                Ok(_) if !has_other => "null".into(),
                Err(reason) if values[column].0 == Presence::Missing => {
                    return Err(format!("column \"{}\": {reason}", own.name));
                }
                _ => continue,
            };
            values[column] = (self.presence(column, Some(&found), text, schema), found);
        }
        is_from_debezium |= values.iter().any(|it| it.0 == Presence::Omitted);
        // A flattened event has its key's columns, and no other operation than one of Debezium's.
        let has_key = self.columns.key.iter().all(|&column| matcher.values[column].is_some());
        let may_be_flattened = self.may_be_flattened && schema.fields.is_empty() && has_key && !has_op;
        Ok(Object {
            reader: self,
            schema,
            text,
            values,
            unmatched_bytes,
            unread_fields,
            is_from_debezium,
            may_be_flattened,
        })
    }

    /// That of a column's `value` in the object `whole`.
    fn presence(&self, column: usize, value: Option<&str>, whole: &str, schema: &Schema) -> Presence {
        let own = &self.columns.all[column];
        match value.filter(|_| !own.declared.is_ignored) {
            None => Presence::Missing,
            Some(value) if json::is_null_value(own.ty, value, whole) => Presence::Value,
            Some(_) if self.is_array_of_bits(column, schema) => Presence::Value,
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

    /// A message's key: an object, or the value of the key's only column.
    pub fn key<'a>(&'a self, part: Part<'a>) -> Result<Object<'a>, Reason> {
        match self.columns.key[..] {
            [column] if json::is_scalar(part.text) => {
                let mut key = self.object(Part::new("{}", part.schema))?;
                key.values[column] = (Presence::Value, part.text.into());
                Ok(key)
            }
            _ => self.object(part).map_err(|reason| format!("in its key: {reason}")),
        }
    }
}

pub struct Object<'a> {
    reader: &'a Reader,
    schema: &'a Schema,
    text: &'a str,
    /// The text of each column's member. It is owned if it [is in a document](Self::is_in_document).
    values: Vec<(Presence, Cow<'a, str>)>,
    unmatched_bytes: usize,
    /// Its fields that have a value and match no column, unless the reader knows them all.
    pub unread_fields: UnreadFields,
    /// Whether it shows that Debezium wrote it.
    pub is_from_debezium: bool,
    /// Whether it has the form of a flattened event without a schema, as many other producers' messages have.
    pub may_be_flattened: bool,
}

impl Object<'_> {
    /// What its schema says of a column, if anything.
    pub fn field(&self, column: usize) -> Option<&Field> {
        self.schema.field(column)
    }

    pub fn has_schema(&self) -> bool {
        !self.schema.fields.is_empty()
    }

    pub fn is_number(&self, column: usize) -> bool {
        self.values[column].1.starts_with(|first: char| first == '-' || first.is_ascii_digit())
    }

    /// Whether a column's path has led into a string with JSON, such as a `jsonb` of Debezium's. No converter has encoded what is there.
    pub fn is_in_document(&self, column: usize) -> bool {
        matches!(self.values[column].1, Cow::Owned(_))
    }

    /// Whether a column has an array, a decimal, a string of bits or a string of base 64 that upstream may have TOASTed. An array counts twice, as it
    /// stays outside when a neighbour shrinks. Larger values go first, so no other counts for more than it does.
    pub fn is_large_without_placeholder(&self, column: usize) -> bool {
        let (Presence::Value, text) = &self.values[column] else { return false };
        if self.is_in_document(column) {
            return false;
        } else if !text.starts_with('[') {
            let is_bits = || self.field(column).is_some_and(|it| matches!(it.logical, Logical::Bits(_)));
            let own = &self.columns().all[column];
            let is_base64 = || {
                own.ty == Type::Bytea
                    && matches!(own.declared.binary_mode, Some(BinaryMode::Base64 | BinaryMode::Base64UrlSafe))
                    && self.field(column).is_none_or(|it| it.logical != Logical::Bytes)
            };
            return 2 * text.len() > TOAST_THRESHOLD_BYTES && (own.ty == Type::Numeric || is_bits() || is_base64());
        }
        let own_bytes = upstream_bytes(text);
        let mut row_bytes = own_bytes;
        // Most rows are too small for their members to be worth a second look.
        let most_bytes = own_bytes + self.text.len() + self.text.split(',').count() * 2 * VALUE_HEADER_BYTES;
        let add = |_: &str, value| {
            row_bytes += upstream_bytes(value).min(own_bytes);
            Ok(())
        };
        most_bytes > TOAST_THRESHOLD_BYTES && json::members(self.text, add).is_ok() && row_bytes > TOAST_THRESHOLD_BYTES
    }
}

/// The members of a value on a column's path: an object, a string that has one, or null.
fn nested_fields<'a>(value: &Cow<'a, str>, path: &str) -> Result<Vec<(String, Cow<'a, str>)>, Reason> {
    let mut fields = Vec::new();
    let mut add = |name: &str, member| {
        fields.push((name.into(), member));
        Ok(())
    };
    let listed = match value {
        _ if matches!(&**value, "null" | r#""null""#) => Ok(()),
        Cow::Borrowed(object) if object.starts_with('{') => json::members(object, |name, it| add(name, it.into())),
        _ => {
            let document = if value.starts_with('"') { json::string(value)? } else { Cow::from(&**value) };
            json::members(&document, |name, it| add(name, it.to_owned().into()))
        }
    };
    listed
        .map(|()| fields)
        .map_err(|_| format!("its path in field_aliases looks for \"{path}\" in a value that is no object"))
}

impl Record for Object<'_> {
    fn columns(&self) -> &Columns {
        &self.reader.columns
    }

    fn presence(&self, column: usize) -> Presence {
        self.values[column].0
    }

    fn text(&self, column: usize) -> Result<Cow<'_, str>, Reason> {
        let (value, field) = (&*self.values[column].1, self.schema.fields.get(column));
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
        let is_debezium = self.reader.is_debezium && !self.is_in_document(column);
        let (column, logical) = (&self.columns().all[column], *field.map_or(&Logical::Unknown, |it| &it.logical));
        Conversion { column, logical, is_debezium }.text(column.ty, value)
    }

    fn unmatched_bytes(&self) -> usize {
        self.unmatched_bytes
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
        self.schema.field(column).is_some_and(|it| it.default.as_deref() == Some(&*self.values[column].1))
            || self.values[column].1.starts_with('{')
            || self.text(column).is_ok_and(is_zero)
    }
}

/// Whether a column of this type can have a value that upstream has TOASTed.
pub fn may_be_large(ty: Type) -> bool {
    matches!(
        ty,
        Type::Text | Type::Varchar(_) | Type::Array(_) | Type::Json | Type::Jsonb | Type::Numeric | Type::Bytea
    )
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
