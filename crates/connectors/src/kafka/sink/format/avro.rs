//! Avro in Confluent's framing: a zero, the id of the schema, and a record whose fields may all be null.
//!
//! The schemas are registered once, by `CREATE SINK`. So a key's bytes never change, and a running sink needs no registry.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{
    Date32Type, Decimal128Type, Float32Type, Float64Type, Int16Type, Int32Type, Int64Type, TimestampMicrosecondType,
};
use seamline_core::{Result, SqlState};
use seamline_sql::{Field, Lists, Type};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::Encoder;
use crate::kafka::registry::{Registry, subject};
use crate::options::invalid;

/// The precision of a `numeric` whose own was inferred, and so may change when its view is replaced.
const MAX_PRECISION: u8 = 38;

#[derive(Clone, Serialize, Deserialize)]
pub struct RegisteredSchema {
    id: u32,
    /// Its list of fields, in JSON.
    fields: String,
}

impl RegisteredSchema {
    /// Registers the record of a topic's `key` or `value`, under the subject that Confluent's serializers would use.
    pub async fn new(registry: &Registry, topic: &str, part: &str, fields: &[Field]) -> Result<Self> {
        let is_valid = |name: &str| {
            name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_')
                && !name.starts_with(|it: char| it.is_ascii_digit())
        };
        if let Some(Field { name, .. }) = fields.iter().find(|field| !is_valid(&field.name)) {
            return Err(invalid(format!(
                "\"{name}\" is no name in Avro, which takes A to Z, digits and '_'; rename the column"
            )));
        }
        let fields = described(fields);
        let schema = json!({"type": "record", "namespace": "seamline", "name": part, "fields": fields});
        let id = registry.register(&subject(topic, part), &schema.to_string()).await;
        Ok(Self { id: id.map_err(|error| invalid(error.message))?, fields: fields.to_string() })
    }

    /// Whether a `message` is framed with this schema's id.
    pub fn frames(&self, message: &[u8]) -> bool {
        message.get(1..5) == Some(&self.id.to_be_bytes())
    }

    pub fn encoder(&self, fields: &[Field]) -> Result<Box<dyn Encoder>> {
        if self.fields.parse().ok() != Some(described(fields)) {
            return Err(SqlState::NOT_READY
                .error("a column no longer fits the Avro schema; drop the sink, and create it again"));
        }
        let types = fields.iter().map(|field| field.ty).collect();
        Ok(Box::new(Avro { id: self.id, types, text: String::new(), out: Vec::new() }))
    }
}

fn described(fields: &[Field]) -> Value {
    fields.iter().map(|Field { name, ty }| json!({"name": name, "type": nullable(*ty), "default": null})).collect()
}

fn nullable(ty: Type) -> Value {
    let logical = |base: &str, name: &str| json!({"type": base, "logicalType": name});
    let own = match ty {
        Type::Boolean => "boolean".into(),
        Type::SmallInt | Type::Int => "int".into(),
        Type::BigInt => "long".into(),
        Type::Real => "float".into(),
        Type::Double => "double".into(),
        Type::Bytea => "bytes".into(),
        Type::Decimal { precision, scale, declared } => {
            let precision = if declared { precision } else { MAX_PRECISION };
            json!({"type": "bytes", "logicalType": "decimal", "precision": precision, "scale": scale})
        }
        Type::Date => logical("int", "date"),
        Type::Time => logical("long", "time-micros"),
        Type::Timestamp => logical("long", "local-timestamp-micros"),
        Type::TimestampTz => logical("long", "timestamp-micros"),
        Type::Uuid => logical("string", "uuid"),
        _ if let Some(element) = ty.element() => json!({"type": "array", "items": nullable(element)}),
        _ => "string".into(),
    };
    json!(["null", own])
}

struct Avro {
    id: u32,
    types: Vec<Type>,
    text: String,
    out: Vec<u8>,
}

impl Encoder for Avro {
    fn encode(&mut self, columns: &[ArrayRef], row: usize) -> Result<&[u8]> {
        self.out.clear();
        self.out.push(0);
        self.out.extend(self.id.to_be_bytes());
        for (index, values) in columns.iter().enumerate() {
            self.put(self.types[index], values, row)?;
        }
        Ok(&self.out)
    }
}

impl Avro {
    /// Appends a value as [`nullable`] describes it.
    fn put(&mut self, ty: Type, values: &dyn Array, row: usize) -> Result<()> {
        let out = &mut self.out;
        put_long(values.is_valid(row), out);
        match ty {
            _ if values.is_null(row) => {}
            Type::Boolean => out.push(values.as_boolean().value(row).into()),
            Type::SmallInt => put_long(values.as_primitive::<Int16Type>().value(row), out),
            Type::Int => put_long(values.as_primitive::<Int32Type>().value(row), out),
            Type::BigInt | Type::Time => put_long(values.as_primitive::<Int64Type>().value(row), out),
            Type::Real => out.extend(values.as_primitive::<Float32Type>().value(row).to_le_bytes()),
            Type::Double => out.extend(values.as_primitive::<Float64Type>().value(row).to_le_bytes()),
            Type::Bytea => put_bytes(values.as_binary::<i32>().value(row), out),
            Type::Decimal { .. } => {
                let unscaled = values.as_primitive::<Decimal128Type>().value(row);
                let sign_bits = unscaled.leading_zeros().max(unscaled.leading_ones()) as usize;
                put_bytes(&unscaled.to_be_bytes()[(sign_bits - 1) / 8..], out);
            }
            Type::Date => put_long(values.as_primitive::<Date32Type>().value(row), out),
            Type::Timestamp | Type::TimestampTz => {
                put_long(values.as_primitive::<TimestampMicrosecondType>().value(row), out)
            }
            _ if let Some(element) = ty.element() => {
                let elements = Lists::new(ty, &values.slice(row, 1))?.values;
                if !elements.is_empty() {
                    put_long(elements.len() as i64, out);
                }
                (0..elements.len()).try_for_each(|index| self.put(element, &elements, index))?;
                self.out.push(0);
            }
            _ => {
                self.text.clear();
                ty.print(values, row, &mut self.text);
                put_bytes(self.text.as_bytes(), out);
            }
        }
        Ok(())
    }
}

/// In zigzag form, seven bits to a byte.
fn put_long(number: impl Into<i64>, out: &mut Vec<u8>) {
    let number = number.into();
    let mut bits = (number << 1 ^ number >> 63) as u64;
    while bits >= 0x80 {
        out.push(bits as u8 | 0x80);
        bits >>= 7;
    }
    out.push(bits as u8);
}

fn put_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    put_long(bytes.len() as i64, out);
    out.extend_from_slice(bytes);
}
