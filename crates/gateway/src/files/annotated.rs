//! What a Parquet file says of a column beyond the type that it is read as. UUIDs and durations come as bare bytes and ticks.

use std::slice;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, MapArray, StringViewArray, StructArray};
use arrow::datatypes::{DataType, Field, FieldRef, Int64Type, TimeUnit};
use parquet::arrow::{ARROW_SCHEMA_META_KEY, parquet_to_arrow_schema};
use parquet::basic::{LogicalType, Type as PhysicalType};
use parquet::file::metadata::FileMetaData;
use parquet::schema::types::TypePtr;
use seamline_core::{Result, SqlState};
use seamline_sql::Type;

use super::convert::Decode;
use super::{calendar, int96};

const NANOS_PER_SECOND: u64 = 1_000_000_000;

/// The steps that decode a file's column further than the library has: some for each of its leaves, in their order.
pub struct Decoders(Vec<Vec<Decode>>);

impl Decoders {
    /// For the column with this `index`, which goes into this type.
    pub fn new(file: &FileMetaData, index: usize, ty: Type) -> Result<Self> {
        let schema = file.schema_descr();
        if has_variant(&schema.root_schema().get_fields()[index]) {
            return Err(SqlState::NOT_SUPPORTED.error("Parquet's VARIANT is not supported; write it as JSON text"));
        }
        let is_printed = match ty.element().unwrap_or(ty) {
            Type::Text | Type::Varchar(_) | Type::Character(_) => true,
            Type::Json | Type::Jsonb => schema.root_schema().get_fields()[index].is_group(),
            _ => false,
        };
        let leaves = (0..schema.num_columns()).filter(|&leaf| schema.get_column_root_idx(leaf) == index);
        let decoder = |(place, leaf): (usize, usize)| {
            let (leaf, written) = (schema.column(leaf), || written_type(file, index, place));
            let first = match leaf.physical_type() {
                PhysicalType::INT96 => Some(int96::decoder(written())),
                _ if !is_printed => None,
                PhysicalType::INT64 => written().and_then(duration_printer),
                _ => (matches!(leaf.logical_type_ref(), Some(LogicalType::Uuid)) && leaf.type_length() == 16)
                    .then_some(uuids as Decode),
            };
            first.into_iter().chain(calendar::decoder(file, leaf.physical_type())).collect()
        };
        Ok(Self(leaves.enumerate().map(decoder).collect()))
    }

    pub fn apply(&self, values: &ArrayRef) -> Result<ArrayRef> {
        if self.0.iter().all(Vec::is_empty) { Ok(values.clone()) } else { decoded(values, &mut self.0.iter()) }
    }
}

fn has_variant(field: &TypePtr) -> bool {
    matches!(field.get_basic_info().logical_type_ref(), Some(LogicalType::Variant(_)))
        || field.is_group() && field.get_fields().iter().any(has_variant)
}

/// Some `values`, whose leaves take the next `decoders`.
fn decoded(values: &ArrayRef, decoders: &mut slice::Iter<Vec<Decode>>) -> Result<ArrayRef> {
    let retyped =
        |field: &FieldRef, to: &dyn Array| Arc::new(Field::clone(field).with_data_type(to.data_type().clone()));
    let mut structs = |structs: &StructArray| -> Result<_> {
        let columns = structs.columns().iter().map(|column| decoded(column, decoders)).collect::<Result<Vec<_>>>()?;
        let fields = structs.fields().iter().zip(&columns).map(|(field, column)| retyped(field, column)).collect();
        Ok(StructArray::new(fields, columns, structs.nulls().cloned()))
    };
    Ok(match values.data_type() {
        DataType::Struct(_) => Arc::new(structs(values.as_struct())?),
        DataType::Map(..) => {
            let (field, offsets, entries, nulls, is_sorted) = values.as_map().clone().into_parts();
            let entries = structs(&entries)?;
            Arc::new(MapArray::new(retyped(&field, &entries), offsets, entries, nulls, is_sorted))
        }
        DataType::List(_) => {
            let (field, offsets, elements, nulls) = values.as_list::<i32>().clone().into_parts();
            let elements = decoded(&elements, decoders)?;
            Arc::new(ListArray::new(retyped(&field, &elements), offsets, elements, nulls))
        }
        _ => decoders.next().into_iter().flatten().try_fold(values.clone(), |values, decode| decode(&values))?,
    })
}

/// The type that the leaf at this `place` of a file's column with this `index` had in Arrow, if its writer has recorded that.
fn written_type(file: &FileMetaData, index: usize, place: usize) -> Option<DataType> {
    let notes = file.key_value_metadata().filter(|all| all.iter().any(|it| it.key == ARROW_SCHEMA_META_KEY))?;
    let schema = parquet_to_arrow_schema(file.schema_descr(), Some(notes)).ok()?;
    leaf_types(schema.field(index).data_type()).into_iter().nth(place).cloned()
}

fn leaf_types(given: &DataType) -> Vec<&DataType> {
    use DataType::*;
    match given {
        List(part) | LargeList(part) | FixedSizeList(part, _) | Map(part, _) => leaf_types(part.data_type()),
        Struct(fields) => fields.iter().flat_map(|field| leaf_types(field.data_type())).collect(),
        leaf => vec![leaf],
    }
}

/// What prints the values that were `written` as this type, if that is a duration.
fn duration_printer(written: DataType) -> Option<Decode> {
    match written {
        DataType::Duration(TimeUnit::Second) => Some(durations::<NANOS_PER_SECOND>),
        DataType::Duration(TimeUnit::Millisecond) => Some(durations::<1_000_000>),
        DataType::Duration(TimeUnit::Microsecond) => Some(durations::<1000>),
        DataType::Duration(TimeUnit::Nanosecond) => Some(durations::<1>),
        _ => None,
    }
}

fn uuids(values: &ArrayRef) -> Result<ArrayRef> {
    let Ok(uuids) = Type::Uuid.accept(values) else { return Ok(values.clone()) };
    Ok(Arc::new(StringViewArray::from_iter((0..uuids.len()).map(|row| Type::Uuid.to_text(&uuids, row)))))
}

/// As PostgreSQL prints an interval that has no days.
fn durations<const NANOS_PER_TICK: u64>(values: &ArrayRef) -> Result<ArrayRef> {
    let Some(values) = values.as_primitive_opt::<Int64Type>() else { return Ok(values.clone()) };
    let print = |ticks: i64| {
        let micros = (u128::from(ticks.unsigned_abs()) * u128::from(NANOS_PER_TICK) + 500) / 1000;
        let (sign, seconds) = (if ticks < 0 && micros > 0 { "-" } else { "" }, micros / 1_000_000);
        let fraction = format!(".{:06}", micros % 1_000_000);
        let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
        format!("{sign}{:02}:{:02}:{:02}{fraction}", seconds / 3600, seconds / 60 % 60, seconds % 60)
    };
    Ok(Arc::new(StringViewArray::from_iter(values.iter().map(|ticks| ticks.map(print)))))
}
