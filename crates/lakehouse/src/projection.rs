//! Reads a data file in its table's present schema, whichever one it was written in.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, ListArray, MapArray, NullArray, StructArray, UInt32Array, new_null_array,
};
use arrow::compute::take;
use arrow::datatypes::{DataType, Field, FieldRef, Fields};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use seamline_core::{Result, SqlState};

use crate::schema::{Column, Kind, Literal, Matching, Schema, mismatch};
use crate::snapshot::DataFile;
use crate::unsupported;

/// How a table's columns come from one file. Strings and bytes must have been read as Arrow's views.
pub struct Projection {
    matching: Matching,
    partition: Vec<(i32, Literal)>,
}

impl Projection {
    /// That of a data file.
    pub fn new(schema: &Schema, file: &DataFile) -> Self {
        Self { matching: schema.matching, partition: file.partition.clone() }
    }

    pub(crate) fn of_deletes(schema: &Schema) -> Self {
        Self { matching: schema.matching, partition: Vec::new() }
    }

    /// Which of the file's `fields` has a column. If none does, the column is [constant](Self::constant).
    pub fn find(&self, fields: &Fields, column: &Column) -> Result<Option<usize>> {
        let id_of = |field: &Field| {
            let id = field.metadata().get(PARQUET_FIELD_ID_META_KEY)?.parse::<i32>().ok();
            id.filter(|_| self.matching != Matching::Names)
        };
        let only = |is_it: &dyn Fn(&Field) -> bool| match Vec::from_iter(
            (0..fields.len()).filter(|&index| is_it(&fields[index])),
        )[..]
        {
            [] => Ok(None),
            [index] => Ok(Some(index)),
            _ => Err(SqlState::DUPLICATE_COLUMN.error("the file has several such columns")),
        };
        if self.matching == Matching::Ids && !fields.is_empty() && fields.iter().all(|it| id_of(it).is_none()) {
            return Err(unsupported("a data file without field ids, in a table without a name mapping,"));
        }
        let by_id = only(&|field| id_of(field) == Some(column.id))?;
        if by_id.is_some() || self.partition_value(column).is_some() {
            return Ok(by_id);
        }
        let by_name = only(&|field| id_of(field).is_none() && column.stored_names.contains(field.name()))?;
        if by_name.is_some() || self.matching != Matching::Names {
            return Ok(by_name);
        }
        only(&|field| column.stored_names.iter().any(|name| name.to_lowercase() == field.name().to_lowercase()))
    }

    /// So many values of a column that the file lacks: its partition's, or else its default.
    pub fn constant(&self, column: &Column, rows: usize) -> Result<ArrayRef> {
        match (&column.kind, self.partition_value(column).unwrap_or(&column.default)) {
            (Kind::Primitive(primitive), literal) => {
                Ok(take(&primitive.array_of(literal)?, &UInt32Array::from_value(0, rows), None)?)
            }
            (Kind::Struct(fields), literal)
                if matches!(literal, Literal::Defaults) || self.has_value_within(column) =>
            {
                self.structs(fields, &StructArray::new_empty_fields(rows, None))
            }
            (_, Literal::Null) => Ok(Arc::new(NullArray::new(rows))),
            _ => Err(unsupported("a default value for a list, a map or a whole struct")),
        }
    }

    /// A column's `values` in the file, with the types and the fields that it has now.
    pub fn apply(&self, column: &Column, values: &ArrayRef) -> Result<ArrayRef> {
        self.reshape(&column.kind, values)
    }

    fn partition_value(&self, column: &Column) -> Option<&Literal> {
        self.partition.iter().find(|(id, _)| *id == column.id).map(|(_, value)| value)
    }

    /// Whether the file's partition gives a value to a field of a struct, which then can't be NULL.
    fn has_value_within(&self, column: &Column) -> bool {
        self.partition.iter().any(|(id, value)| !matches!(value, Literal::Null) && column.narrowed_to(*id).is_some())
    }

    fn reshape(&self, kind: &Kind, values: &ArrayRef) -> Result<ArrayRef> {
        let retyped =
            |field: &FieldRef, to: &dyn Array| Arc::new(Field::clone(field).with_data_type(to.data_type().clone()));
        match (kind, values.data_type()) {
            (Kind::Primitive(primitive), _) => primitive.widen(values),
            (_, DataType::Null) => Ok(values.clone()),
            (Kind::Struct(fields), DataType::Struct(_)) => self.structs(fields, values.as_struct()),
            (Kind::List(element), DataType::List(_)) => {
                let (field, offsets, elements, nulls) = values.as_list::<i32>().clone().into_parts();
                let elements = self.reshape(element, &elements)?;
                Ok(Arc::new(ListArray::try_new(retyped(&field, &elements), offsets, elements, nulls)?))
            }
            (Kind::Map(key, value), DataType::Map(..)) => {
                let (field, offsets, entries, nulls, is_sorted) = values.as_map().clone().into_parts();
                let parts = vec![self.reshape(key, entries.column(0))?, self.reshape(value, entries.column(1))?];
                let fields = entries.fields().iter().zip(&parts).map(|(field, part)| retyped(field, part)).collect();
                let entries = StructArray::try_new(fields, parts, None)?;
                Ok(Arc::new(MapArray::try_new(retyped(&field, &entries), offsets, entries, nulls, is_sorted)?))
            }
            (Kind::Struct(_), given) => Err(mismatch(given, "a struct")),
            (Kind::List(_), given) => Err(mismatch(given, "a list")),
            (Kind::Map(..), given) => Err(mismatch(given, "a map")),
            (Kind::Unsupported(name), _) => Err(unsupported(format!("the type {name}"))),
        }
    }

    fn structs(&self, columns: &[Column], given: &StructArray) -> Result<ArrayRef> {
        let (mut fields, mut parts) = (Vec::new(), Vec::new());
        for column in columns {
            let mut values = match self.find(given.fields(), column)? {
                Some(index) => self.apply(column, given.column(index))?,
                None => self.constant(column, given.len())?,
            };
            // An array without a type has no bitmap that says so of each value.
            if values.data_type().is_null() {
                values = new_null_array(&DataType::Utf8View, given.len());
            }
            fields.push(Field::new(&column.name, values.data_type().clone(), true));
            parts.push(values);
        }
        Ok(Arc::new(StructArray::try_new_with_length(fields.into(), parts, given.nulls().cloned(), given.len())?))
    }
}
