//! The Iceberg schema in which some Arrow columns are written.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use seamline_core::Result;
use serde_json::{Value, json};

use super::table::{Table, TableSnapshot};
use crate::unsupported;

/// A schema, in Iceberg's terms and in Arrow's. All its columns are optional.
pub struct Layout {
    /// As a table's metadata has it.
    pub schema: Value,
    /// Whether the table lacks that schema.
    pub(super) is_new: bool,
    pub(super) last_column_id: i64,
    /// That of its data files, with the fields' ids.
    pub(super) arrow: SchemaRef,
}

impl Layout {
    /// For columns with these names and types. One keeps its field id if the `table` has it with that type.
    pub fn new(columns: &[(String, DataType)], table: Option<&Table>) -> Result<Self> {
        let schemas = table.map_or(&[][..], |table| &table.schemas);
        let current = table.and_then(|table| schemas.iter().find(|it| it["schema-id"] == table.current_schema_id));
        let mut last_column_id = table.map_or(0, |table| table.last_column_id);
        let mut next_id = || {
            last_column_id += 1;
            last_column_id
        };
        let (mut fields, mut arrow) = (Vec::new(), Vec::new());
        for (name, data_type) in columns {
            let element = if let DataType::List(element) = data_type { Some(element.data_type()) } else { None };
            let (type_name, stored) = primitive(element.unwrap_or(data_type))?;
            let existing = current.into_iter().flat_map(fields_of).find(|it| {
                let given = if element.is_some() { &it["type"]["element"] } else { &it["type"] };
                it["name"] == *name && given.as_str().is_some_and(|it| it.replace(", ", ",") == type_name)
            });
            let id = existing.and_then(|it| it["id"].as_i64()).unwrap_or_else(&mut next_id);
            let (iceberg_type, stored) = match element {
                None => (json!(type_name), stored),
                Some(_) => {
                    let id = existing.and_then(|it| it["type"]["element-id"].as_i64()).unwrap_or_else(&mut next_id);
                    let list =
                        json!({"type": "list", "element-id": id, "element": type_name, "element-required": false});
                    (list, DataType::List(with_id(Field::new("element", stored, true), id).into()))
                }
            };
            fields.push(json!({"id": id, "name": name, "required": false, "type": iceberg_type}));
            arrow.push(with_id(Field::new(name, stored, true), id));
        }
        let is_equal = |schema: &&Value| fields_of(schema).map(identity).eq(fields.iter().map(identity));
        let known = current.into_iter().chain(schemas).find(is_equal).cloned();
        let next_schema_id = schemas.iter().filter_map(|it| it["schema-id"].as_i64()).max().map_or(0, |id| id + 1);
        Ok(Self {
            is_new: known.is_none(),
            schema: known.unwrap_or_else(|| json!({"type": "struct", "schema-id": next_schema_id, "fields": fields})),
            last_column_id,
            arrow: Arc::new(Schema::new(arrow)),
        })
    }

    pub(super) fn id(&self) -> i64 {
        self.schema["schema-id"].as_i64().unwrap_or_default()
    }

    /// Whether it is the table's current schema, and its current snapshot was written in it.
    pub fn is_current(&self, table: &Table) -> bool {
        self.id() == table.current_schema_id && table.current().is_some_and(|it| self.is_that_of(it))
    }

    /// Whether a snapshot was written in it.
    pub fn is_that_of(&self, snapshot: &TableSnapshot) -> bool {
        snapshot.schema_id == Some(self.id())
    }

    /// Whether one of its columns has this field id.
    pub(super) fn has_field(&self, id: &Value) -> bool {
        fields_of(&self.schema).any(|it| it["id"] == *id)
    }

    /// Rows as a data file has them.
    pub fn batch(&self, columns: &[ArrayRef]) -> Result<RecordBatch> {
        let columns = columns.iter().zip(self.arrow.fields()).map(|(values, field)| cast(values, field.data_type()));
        Ok(RecordBatch::try_new(self.arrow.clone(), columns.collect::<Result<_, _>>()?)?)
    }
}

pub fn with_id(field: Field, id: i64) -> Field {
    field.with_metadata(std::collections::HashMap::from([(PARQUET_FIELD_ID_META_KEY.to_owned(), id.to_string())]))
}

fn fields_of(schema: &Value) -> impl Iterator<Item = &Value> {
    schema["fields"].as_array().into_iter().flatten()
}

/// What makes two fields of one table the same. Their types follow from their ids, unless someone has widened one.
fn identity(field: &Value) -> ([&Value; 4], Option<String>) {
    let ty = &field["type"];
    let name = ty.as_str().or(ty["element"].as_str()).map(|it| it.replace(", ", ","));
    ([&field["id"], &field["name"], &field["required"], &ty["element-required"]], name)
}

/// The name of the Iceberg type that holds an Arrow type's values, and the Arrow type that it is written from.
fn primitive(given: &DataType) -> Result<(String, DataType)> {
    let name = match given {
        DataType::Int16 => return primitive(&DataType::Int32),
        DataType::Decimal128(precision, scale @ 0..) => &format!("decimal({precision},{scale})"),
        DataType::Boolean => "boolean",
        DataType::Int32 => "int",
        DataType::Int64 => "long",
        DataType::Float32 => "float",
        DataType::Float64 => "double",
        DataType::Date32 => "date",
        DataType::Time64(TimeUnit::Microsecond) => "time",
        DataType::Timestamp(TimeUnit::Microsecond, None) => "timestamp",
        DataType::Timestamp(TimeUnit::Microsecond, Some(_)) => "timestamptz",
        DataType::Utf8 => "string",
        DataType::Binary => "binary",
        other => return Err(unsupported(format!("writing {other} to Iceberg"))),
    };
    Ok((name.into(), given.clone()))
}
