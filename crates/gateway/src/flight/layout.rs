//! How a producer's columns map onto its table's.
//!
//! Types must be the table's own. Only the same values in another encoding are converted, never other values.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::compute::{cast, nullif, prep_null_mask_filter};
use arrow::datatypes::{DataType, Decimal128Type, SchemaRef};
use seamline_core::catalog::{Column, Kind, Relation};
use seamline_core::write::Put;
use seamline_core::{RelationId, Result, ipc};

use super::decode::{MAX_BATCH_BYTES, too_large};
use super::invalid;

const DELETE: &str = "_delete";

/// A stream's schema, checked against its table.
pub struct Layout {
    table: Arc<Relation>,
    schema: SchemaRef,
    /// For each of the table's columns, where the stream has it.
    sources: Vec<usize>,
    delete: Option<usize>,
}

impl Layout {
    pub fn new(table: Arc<Relation>, schema: SchemaRef) -> Result<Self> {
        let mut sources = vec![None; table.columns.len()];
        let mut delete = None;
        for (source, field) in schema.fields().iter().enumerate() {
            let name = field.name();
            let (slot, wanted) = match table.columns.iter().position(|column| column.name == *name) {
                Some(c) => (&mut sources[c], &table.columns[c].data_type),
                None if name == DELETE => (&mut delete, &DataType::Boolean),
                None => return Err(invalid(format!("table \"{}\" has no column \"{name}\"", table.name))),
            };
            if !encodes(field.data_type(), wanted) {
                return Err(invalid(format!("column \"{name}\" must be {wanted}, not {}", field.data_type())));
            }
            if slot.replace(source).is_some() {
                return Err(invalid(format!("column \"{name}\" appears twice")));
            }
        }
        let found = |(source, column): (Option<usize>, &Column)| {
            source.ok_or_else(|| invalid(format!("column \"{}\" of table \"{}\" is missing", column.name, table.name)))
        };
        let sources = sources.into_iter().zip(&table.columns).map(found).collect::<Result<_>>()?;
        Ok(Self { table, schema, sources, delete })
    }

    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// The write that a batch of this schema asks for.
    pub fn put(&self, table: RelationId, batch: &RecordBatch) -> Result<Put> {
        let Kind::Table { key } = &self.table.kind else { unreachable!("streams go into tables") };
        let deletes = self.delete.map(|source| batch.column(source).as_boolean()).filter(|d| d.true_count() > 0);
        let deletes = deletes.map(|d| if d.null_count() > 0 { prep_null_mask_filter(d) } else { d.clone() });
        if deletes.is_some() && key.is_empty() {
            return Err(invalid(format!("table \"{}\" has no primary key to delete by", self.table.name)));
        }
        if batch.columns().iter().map(unpacked_bytes).sum::<usize>() > MAX_BATCH_BYTES {
            return Err(too_large());
        }
        let mut columns = Vec::with_capacity(self.sources.len());
        for (c, (column, &source)) in self.table.columns.iter().zip(&self.sources).enumerate() {
            let is_key = key.contains(&c);
            let ignored = deletes.as_ref().filter(|_| !is_key);
            let values = conform(batch.column(source), column, ignored)
                .map_err(|error| invalid(format!("column \"{}\": {}", column.name, error.message)))?;
            if (is_key || column.not_null) && values.null_count() > ignored.map_or(0, BooleanArray::true_count) {
                let role = if is_key { "key" } else { "NOT NULL" };
                return Err(invalid(format!("NULL in {role} column \"{}\"", column.name)));
            }
            columns.push(values);
        }
        let deletes = deletes.map(|deletes| deletes.values().iter().collect()).unwrap_or_default();
        Ok(Put { table, rows: ipc::batch_of(columns, batch.num_rows()), deletes })
    }
}

fn encodes(sent: &DataType, stored: &DataType) -> bool {
    match (sent, stored) {
        (DataType::LargeUtf8 | DataType::Utf8View, DataType::Utf8) => true,
        (DataType::Dictionary(_, values), DataType::Utf8) => **values == DataType::Utf8,
        (DataType::Decimal128(_, sent), DataType::Decimal128(_, stored)) => sent == stored,
        _ => sent == stored,
    }
}

/// What a column of shared strings takes once each row has its own. Other columns don't grow.
fn unpacked_bytes(values: &ArrayRef) -> usize {
    if let Some(views) = values.as_string_view_opt() {
        return views.lengths().map(|len| len as usize).sum();
    }
    let Some(dictionary) = values.as_any_dictionary_opt().filter(|d| !d.values().is_empty()) else { return 0 };
    let strings = dictionary.values().as_string::<i32>();
    dictionary.normalized_keys().into_iter().map(|key| strings.value(key).len()).sum()
}

/// `values` in the column's own type, with NULL in the `ignored` rows.
fn conform(values: &ArrayRef, column: &Column, ignored: Option<&BooleanArray>) -> Result<ArrayRef> {
    let values = match ignored {
        Some(ignored) => nullif(values, ignored)?,
        None => values.clone(),
    };
    if let DataType::Decimal128(precision, _) = column.data_type {
        let decimals = values.as_primitive::<Decimal128Type>();
        let overflow = |_| invalid(format!("a value does not fit {}", column.sql_type));
        decimals.validate_decimal_precision(precision).map_err(overflow)?;
        return Ok(Arc::new(decimals.clone().with_data_type(column.data_type.clone())));
    }
    Ok(cast(&values, &column.data_type)?)
}
