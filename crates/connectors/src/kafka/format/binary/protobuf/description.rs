//! What a Protobuf schema says of a table's columns, once its values are JSON.

use prost_types::field_descriptor_proto::Type;

use super::schema::{Field, Id, Kind, Meaning, Schema};
use crate::kafka::format::columns::{Column, Columns};
use crate::kafka::format::logical::VARIABLE_SCALE;
use crate::kafka::format::{connect, path};

/// Describes a row or a key.
pub fn describe(schema: &Schema, id: Id, columns: &Columns) -> connect::Schema {
    let (message, mut matcher) = (&schema.messages[id], columns.matcher());
    match columns.key[..] {
        [column] if message.meaning != Meaning::Record => matcher.values[column] = Some(Kind::Message(id)),
        _ => message.fields.iter().for_each(|field| _ = matcher.offer(&field.name, field.kind)),
    }
    let nested_fields = |kind: &Kind, path: &str| {
        let &Kind::Message(id) = kind else { return Vec::new() };
        let (fields, meaning) = (schema.messages[id].fields.iter(), schema.messages[id].meaning);
        match meaning {
            Meaning::MapEntry => fields.skip(1).map(|value| (path::first_name(path), value.kind)).collect(),
            _ => fields.map(|field| (field.name.clone(), field.kind)).collect(),
        }
    };
    let fields = matcher.follow_paths(nested_fields).into_iter().zip(&columns.all);
    let fields = fields.map(|(kind, column)| kind.map(|kind| field(schema, kind, column)).unwrap_or_default());
    connect::Schema::new("", fields.collect(), message.fields.iter().map(|field| field.name.clone()).collect())
}

fn field(schema: &Schema, kind: Kind, column: &Column) -> connect::Field {
    let is_unscaled = |field: &Field| field.name == "value" && matches!(field.kind, Kind::Scalar(Type::Bytes));
    let (name, plain_type) = match kind {
        Kind::Message(id) if schema.messages[id].meaning == Meaning::Wrapper => {
            return field(schema, schema.messages[id].fields[0].kind, column);
        }
        Kind::Message(id) if schema.messages[id].fields.iter().any(is_unscaled) => (Some(VARIABLE_SCALE), "other"),
        Kind::Scalar(Type::Float) => (None, "float"),
        Kind::Scalar(Type::String) => (column.has_documents().then_some("Json"), "string"),
        Kind::Scalar(Type::Bytes) | Kind::Unknown => (None, "bytes"),
        _ => (None, "other"),
    };
    connect::Field::new(name, Some(plain_type), |_| None)
}
