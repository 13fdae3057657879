//! What an Avro schema says of a table's columns, once its values are JSON.

use serde_json::Value;

use super::schema::{Field, Form, Id, LogicalType, Node, Schema};
use super::value::{write_bytes, write_integer};
use crate::kafka::format::binary::transcript::Transcript;
use crate::kafka::format::columns::{Column, Columns};
use crate::kafka::format::logical::VARIABLE_SCALE;
use crate::kafka::format::{connect, path};

/// Describes a row or a key of the type `id`; or, if it `is_event`, the rows of a change event.
pub fn describe(schema: &Schema, id: Id, is_event: bool, columns: &Columns) -> connect::Schema {
    let fields_of = |id| if let Form::Record(fields) = &schema.without_null(id).form { &fields[..] } else { &[] };
    let (root, mut matcher) = (fields_of(id), columns.matcher());
    // The key of an event is no event.
    let rows = root.iter().filter(|field| is_event && matches!(&*field.name, "before" | "after")).take(2);
    let in_rows = Vec::from_iter(rows.flat_map(|row| fields_of(row.ty)));
    let names = if is_event { root.iter().map(|field| field.name.clone()).collect() } else { names(root, columns) };
    match (root, &columns.key[..]) {
        _ if !in_rows.is_empty() => in_rows.iter().for_each(|field| _ = matcher.offer(&field.name, field.ty)),
        ([], &[column]) => matcher.values[column] = Some(id),
        _ => names.iter().zip(root).for_each(|(name, field)| _ = matcher.offer(name, field.ty)),
    }
    let nested_fields = |&id: &Id, path: &str| match schema.without_null(id).form {
        Form::Map(values) => vec![(path::first_name(path), values)],
        _ => fields_of(id).iter().map(|field| (field.name.clone(), field.ty)).collect(),
    };
    let fields = matcher.follow_paths(nested_fields).into_iter().zip(&columns.all);
    let fields = fields.map(|(id, column)| id.map(|id| field(schema, id, column)).unwrap_or_default());
    connect::Schema::new(schema.name(id).unwrap_or_default(), fields.collect(), names)
}

/// The name by which each field is matched. One that has been renamed goes by its alias, if that is a column which no other field has.
fn names(fields: &[Field], columns: &Columns) -> Vec<String> {
    let mut is_taken = vec![false; columns.all.len()];
    fields.iter().filter_map(|field| columns.find(&field.name)).for_each(|column| is_taken[column] = true);
    let mut takes = |alias: &&String| columns.find(alias).is_some_and(|it| !std::mem::replace(&mut is_taken[it], true));
    let name = |Field { name, aliases, .. }: &Field| {
        aliases.iter().filter(|_| columns.find(name).is_none()).find(&mut takes).unwrap_or(name).clone()
    };
    fields.iter().map(name).collect()
}

fn field(schema: &Schema, id: Id, column: &Column) -> connect::Field {
    let node = schema.without_null(id);
    let Node { form, logical, notes } =
        if let Form::Array(items) = node.form { schema.without_null(items) } else { node };
    let plain_type = match (form, logical) {
        (Form::String | Form::Enum(_), _) | (_, Some(LogicalType::Date | LogicalType::Uuid)) => "string",
        (Form::Bytes | Form::Fixed(_), None) => "bytes",
        (Form::Integer, None) => notes["type"].as_str().unwrap_or("int64"),
        (Form::Float, _) => "float",
        (Form::Union { branches, .. }, _) if has_only_floats_as_fractions(schema, branches) => "float",
        (Form::Integer | Form::Double | Form::Boolean | Form::Map(_), _) => "flat",
        _ => "other",
    };
    // A value of one of Avro's own logical types has become its text already.
    let name = notes["name"].as_str().filter(|_| logical.is_none());
    let name = name.or((matches!(form, Form::String) && column.has_documents()).then_some("Json"));
    let is_unscaled = |field: &Field| {
        let node = schema.without_null(field.ty);
        field.name == "value" && matches!(node, Node { form: Form::Bytes | Form::Fixed(_), logical: None, .. })
    };
    let name = if matches!(form, Form::Record(fields) if fields.iter().any(is_unscaled)) {
        Some(VARIABLE_SCALE)
    } else {
        name
    };
    let parameter = |name: &str| notes["parameters"][name].as_str()?.parse().ok();
    let is_optional = matches!(schema.nodes[id].form, Form::Union { .. });
    let is_array = matches!(node.form, Form::Array(_));
    let default = node.notes.get("default").and_then(|default| {
        let mut out = Transcript::default();
        write_default(schema, node, default, &mut out).map(|()| out.json().to_owned())
    });
    connect::Field { is_optional, default, is_array, ..connect::Field::new(name, Some(plain_type), parameter) }
}

fn has_only_floats_as_fractions(schema: &Schema, branches: &[Id]) -> bool {
    let nodes = || branches.iter().map(|&branch| &schema.nodes[branch]);
    nodes().any(|it| matches!(it.form, Form::Float))
        && !nodes().any(|it| matches!(it.form, Form::Double) || matches!(it.logical, Some(LogicalType::Decimal { .. })))
}

/// Writes the JSON of a value that equals a `default`.
fn write_default(schema: &Schema, node: &Node, default: &Value, out: &mut Transcript) -> Option<()> {
    match &node.form {
        Form::Integer => write_integer(default.as_i64()?, node.logical, out),
        Form::Float | Form::Double if default.is_string() => out.raw(&default.to_string()),
        Form::Float => out.float(default.as_f64()? as f32),
        Form::Double => out.float(default.as_f64()?),
        Form::Bytes => {
            write_bytes(&Vec::from_iter(default.as_str()?.chars().map(|it| it as u8)), node.logical, out).ok()?
        }
        // Debezium's `numeric` without a scale.
        Form::Record(fields)
            if let [scale, value] = &fields[..]
                && scale.name != value.name =>
        {
            for (field, before) in [(scale, "{"), (value, ",")] {
                out.raw(before);
                out.raw(&field.label);
                write_default(schema, schema.without_null(field.ty), default.get(&field.name)?, out)?;
            }
            out.raw("}");
        }
        _ => out.raw(&default.to_string()),
    }
    Some(())
}
