//! Kafka Connect's JSON envelope, `{"schema": ..., "payload": ...}`, and what its schema says of each column.

use super::columns::Columns;
use super::json;
use super::logical::{Logical, VARIABLE_SCALE};
use super::path;
use super::record::Reason;

/// A message or its key, without any envelope. A part that is null is `None`.
#[derive(Clone, Copy, Default)]
pub struct Unwrapped<'a> {
    pub schema: Option<&'a str>,
    pub payload: Option<&'a str>,
}

impl<'a> Unwrapped<'a> {
    /// A text that has no envelope.
    pub fn bare(text: &'a str) -> Self {
        Self { schema: None, payload: Some(text) }
    }

    /// An envelope is an object with just those two members, as Connect itself demands.
    pub fn new(text: &'a str) -> Self {
        let (mut schema, mut payload) = (None, None);
        let members = json::members(text, |name, value| {
            match name {
                "schema" if value.starts_with(['{', 'n']) => schema = Some(value),
                "payload" => payload = Some(value),
                _ => return Err(Reason::new()),
            }
            Ok(())
        });
        match members.is_ok() && schema.is_some() && payload.is_some() {
            true => Self::of(schema, payload),
            false => Self::bare(text),
        }
    }

    /// A change event has an `op` and no `payload`, so its envelope is known whatever other members it has or lacks.
    pub fn event(text: &'a str) -> Self {
        let (mut schema, mut payload) = (None, None);
        let members = json::members(text, |name, value| {
            match name {
                "schema" if value.starts_with('{') => schema = Some(value),
                "payload" => payload = Some(value),
                "op" | "before" | "after" => return Err(Reason::new()),
                _ => {}
            }
            Ok(())
        });
        if members.is_ok() && payload.is_some() { Self::of(schema, payload) } else { Self::bare(text) }
    }

    fn of(schema: Option<&'a str>, payload: Option<&'a str>) -> Self {
        Self { schema: schema.filter(|it| *it != "null"), payload: payload.filter(|it| *it != "null") }
    }
}

/// What a schema says of one column's field.
#[derive(Default)]
pub struct Field {
    /// For an array, that of its elements.
    pub logical: Logical,
    /// Whether it may be NULL.
    pub is_optional: bool,
    /// The JSON text of its default.
    pub default: Option<String>,
    pub is_array: bool,
    /// Whether Debezium has no placeholder for an array of its type.
    pub lacks_placeholder: bool,
}

impl Field {
    /// One whose values, or their elements, have the logical type of this `name`, and this one of Connect's plain types.
    pub fn new(name: Option<&str>, plain_type: Option<&str>, parameter: impl Fn(&str) -> Option<i32>) -> Self {
        let plain = match plain_type {
            Some("bytes") => Logical::Bytes,
            Some("float" | "float32") => Logical::Float,
            Some(_) => Logical::Plain,
            None => Logical::Unknown,
        };
        let kind = name.or(plain_type).and_then(|it| it.rsplit('.').next());
        Self {
            logical: name.and_then(|name| Logical::named(name, parameter)).unwrap_or(plain),
            lacks_placeholder: !matches!(
                kind,
                None | Some("int32" | "int64" | "string" | "bytes" | "Date" | "Uuid" | "Json")
            ),
            ..Self::default()
        }
    }
}

/// What a message's schema says of a table's columns.
#[derive(Default)]
pub struct Schema {
    /// By column; or none, if there is no schema.
    pub fields: Vec<Field>,
    /// Whether it is named as Debezium names a row or a key, which shows that the messages are flattened events.
    pub is_flattened: bool,
    /// For a binary record, the names by which its fields are matched, in their order.
    pub names: Vec<String>,
}

impl Schema {
    pub fn new(name: &str, fields: Vec<Field>, names: Vec<String>) -> Self {
        Self { fields, is_flattened: name.ends_with(".Value") || name.ends_with(".Key"), names }
    }

    /// What it says of a column, if anything.
    pub fn field(&self, column: usize) -> Option<&Field> {
        self.fields.get(column).filter(|field| field.logical != Logical::Unknown)
    }
}

/// The schema in the last envelope. Each message repeats it, so it is parsed only when it changes.
#[derive(Default)]
pub struct LastSchema {
    text: Option<String>,
    pub schema: Schema,
}

impl LastSchema {
    /// Takes the schema of a row or of a key; or, if it `is_event`, that of a change event, which has rows as fields.
    pub fn update(&mut self, text: Option<&str>, is_event: bool, columns: &Columns) -> Result<(), Reason> {
        if text != self.text.as_deref() {
            let fields = text.map(|text| parse(text, is_event, columns)).transpose();
            let fields = fields.map_err(|reason| format!("in its schema: {reason}"))?.unwrap_or_default();
            let [name] = json::pick(text.unwrap_or("{}"), ["name"])?;
            let schema = Schema::new(name.unwrap_or_default().trim_matches('"'), fields, Vec::new());
            *self = Self { text: text.map(String::from), schema };
        }
        Ok(())
    }
}

fn parse(schema: &str, is_event: bool, columns: &Columns) -> Result<Vec<Field>, Reason> {
    let mut matcher = columns.matcher();
    let mut offer = |name: &str, field| {
        matcher.offer(name, field);
        Ok(())
    };
    match is_event {
        true => each_field(schema, |name, row| match name {
            "before" | "after" => each_field(row, &mut offer),
            _ => Ok(()),
        }),
        false => each_field(schema, offer),
    }?;
    if let (&[column], [None]) = (&columns.key[..], json::pick(schema, ["fields"])?) {
        // A key that is a single value.
        matcher.values[column] = Some(schema).filter(|_| !is_event);
    }
    matcher.follow_paths(nested_fields).into_iter().map(|schema| schema.map_or(Ok(Field::default()), field)).collect()
}

/// The fields of a structure, or the value of a map. A schema that is invalid describes none.
fn nested_fields<'a>(schema: &&'a str, path: &str) -> Vec<(String, &'a str)> {
    let [values] = json::pick(schema, ["values"]).unwrap_or_default();
    let mut fields = Vec::from_iter(values.map(|values| (path::first_name(path), values)));
    let listed = each_field(schema, |name, field| {
        fields.push((name.into(), field));
        Ok(())
    });
    listed.map(|()| fields).unwrap_or_default()
}

fn each_field<'a>(schema: &'a str, mut each: impl FnMut(&str, &'a str) -> Result<(), Reason>) -> Result<(), Reason> {
    let [fields] = json::pick(schema, ["fields"])?;
    json::elements(fields.unwrap_or("[]"), |field| {
        let [name] = json::pick(field, ["field"])?;
        each(&json::string(name.ok_or("a field has no name")?)?, field)
    })
}

fn field(schema: &str) -> Result<Field, Reason> {
    let [items, optional, default] = json::pick(schema, ["items", "optional", "default"])?;
    let [name, plain_type, parameters] = json::pick(items.unwrap_or(schema), ["name", "type", "parameters"])?;
    let parameter = |name: &str| json::pick(parameters?, [name]).ok()?[0]?.trim_matches('"').parse().ok();
    let [name, plain_type] = [name, plain_type].map(|text| text.map(|text| text.trim_matches('"')));
    let mut has_unscaled_bytes = false;
    each_field(items.unwrap_or(schema), |name, field| {
        has_unscaled_bytes |= name == "value" && json::pick(field, ["type", "name"])? == [Some(r#""bytes""#), None];
        Ok(())
    })?;
    Ok(Field {
        is_optional: optional == Some("true"),
        default: default.map(String::from),
        is_array: items.is_some(),
        ..Field::new(if has_unscaled_bytes { Some(VARIABLE_SCALE) } else { name }, plain_type, parameter)
    })
}
