//! A table's columns, in terms that both formats share.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, BinaryViewArray, Date32Array, Decimal128Array, FixedSizeBinaryArray, Float64Array, Int64Array,
    StringViewArray, make_array, new_null_array,
};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, TimeUnit};
use seamline_core::{Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::{BAD_FILE_FORMAT, unsupported};

const UTC: &str = "+00:00";

/// The columns of a snapshot.
#[derive(Clone, Serialize, Deserialize)]
pub struct Schema {
    /// In the table's order.
    pub columns: Vec<Column>,
    pub(crate) matching: Matching,
}

/// How a column is found in a data file.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Matching {
    /// By its field id. A file without ids can't be read.
    Ids,
    /// By its field id, or by its stored names in a file without ids.
    IdsOrNames,
    /// By its stored name, or failing that by the same in another case.
    Names,
}

/// A column, or a field within one.
#[derive(Clone, Serialize, Deserialize)]
pub struct Column {
    /// Its name in the snapshot.
    pub name: String,
    pub(crate) id: i32,
    /// The names that it may have in data files.
    pub(crate) stored_names: Vec<String>,
    pub(crate) kind: Kind,
    /// Its value in the files from before it was added.
    pub(crate) default: Literal,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Kind {
    Primitive(Primitive),
    Struct(Vec<Column>),
    List(Box<Kind>),
    Map(Box<Kind>, Box<Kind>),
    /// With the type's name. The table's other columns can be read.
    Unsupported(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Primitive {
    Null,
    Boolean,
    Integer,
    Float,
    Double,
    Decimal { precision: u8, scale: i8 },
    Date,
    Time,
    Timestamp { has_zone: bool, has_nanos: bool },
    Text,
    Uuid,
    Bytes,
}

/// A partition value or a default.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Literal {
    Null,
    /// Also of a date or a time, in its type's unit.
    Integer(i64),
    Float(f64),
    /// A decimal's digits.
    Unscaled(i128),
    /// Also of a number, a date or a time in ISO 8601.
    Text(String),
    Bytes(Vec<u8>),
    /// A struct whose fields have their defaults.
    Defaults,
    /// With what it is.
    Unsupported(String),
}

impl Column {
    /// Fails if it has a type that can't be read.
    pub fn check(&self) -> Result<()> {
        match self.kind.unsupported_type() {
            Some(name) => Err(SqlState::NOT_SUPPORTED.error(format!(
                "column \"{}\" has the type {name}, which is not supported; to leave it out, list the others after the \
                 table's name",
                self.name
            ))),
            None => Ok(()),
        }
    }

    /// The same with only the fields that lead to the one with this `id`, if it has that.
    pub(crate) fn narrowed_to(&self, id: i32) -> Option<Self> {
        match &self.kind {
            _ if self.id == id => Some(self.clone()),
            Kind::Struct(fields) => {
                let field = fields.iter().find_map(|field| field.narrowed_to(id))?;
                Some(Self { kind: Kind::Struct(vec![field]), ..self.clone() })
            }
            _ => None,
        }
    }
}

impl Kind {
    fn unsupported_type(&self) -> Option<&str> {
        match self {
            Self::Primitive(_) => None,
            Self::Struct(fields) => fields.iter().find_map(|field| field.kind.unsupported_type()),
            Self::List(element) => element.unsupported_type(),
            Self::Map(key, value) => key.unsupported_type().or(value.unsupported_type()),
            Self::Unsupported(name) => Some(name),
        }
    }
}

impl Primitive {
    /// The Arrow type that holds all its values. UUIDs are text.
    pub fn data_type(self) -> DataType {
        match self {
            Self::Null => DataType::Null,
            Self::Boolean => DataType::Boolean,
            Self::Integer => DataType::Int64,
            Self::Float => DataType::Float32,
            Self::Double => DataType::Float64,
            Self::Decimal { precision, scale } => DataType::Decimal128(precision, scale),
            Self::Date => DataType::Date32,
            Self::Time => DataType::Time64(TimeUnit::Microsecond),
            Self::Timestamp { has_zone, has_nanos } => {
                let unit = if has_nanos { TimeUnit::Nanosecond } else { TimeUnit::Microsecond };
                DataType::Timestamp(unit, has_zone.then(|| UTC.into()))
            }
            Self::Text | Self::Uuid => DataType::Utf8View,
            Self::Bytes => DataType::BinaryView,
        }
    }

    /// A file's `values` as this type's, which may have been widened since they were written. Integers keep their width, and
    /// times their unit.
    pub fn widen(self, values: &ArrayRef) -> Result<ArrayRef> {
        use DataType::*;
        match (values.data_type(), self) {
            (FixedSizeBinary(16), Self::Uuid) => Ok(uuids(values.as_fixed_size_binary())),
            (given, _) if *given == self.data_type() => Ok(values.clone()),
            (given, Self::Integer) if given.is_integer() => Ok(values.clone()),
            (FixedSizeBinary(_), Self::Bytes) | (Time32(_) | Time64(_), Self::Time) => Ok(values.clone()),
            // The table says whether these are instants, whatever the file does.
            (&Timestamp(unit, _), Self::Timestamp { has_zone, .. }) => {
                let relabeled =
                    values.to_data().into_builder().data_type(Timestamp(unit, has_zone.then(|| UTC.into())));
                Ok(make_array(relabeled.build()?))
            }
            (given, Self::Double | Self::Decimal { .. }) if given.is_integer() => self.cast(values),
            (Null, _)
            | (Float32, Self::Double)
            | (Decimal32(..) | Decimal64(..) | Decimal128(..), Self::Decimal { .. })
            | (Date32, Self::Timestamp { has_zone: false, .. })
            | (BinaryView, Self::Text)
            | (Utf8View, Self::Bytes) => self.cast(values),
            (given, _) => Err(mismatch(given, &self.data_type().to_string())),
        }
    }

    /// Some `values` in exactly [its type](Self::data_type).
    pub fn cast(self, values: &ArrayRef) -> Result<ArrayRef> {
        let strictly = CastOptions { safe: false, ..CastOptions::default() };
        cast_with_options(values, &self.data_type(), &strictly).map_err(|error| SqlState::DATA_EXCEPTION.error(error))
    }

    /// An array of one value.
    pub fn array_of(self, literal: &Literal) -> Result<ArrayRef> {
        let value: ArrayRef = match (literal, self) {
            (Literal::Null, _) => new_null_array(&self.data_type(), 1),
            (&Literal::Integer(days), Self::Date) if let Ok(days) = days.try_into() => {
                Arc::new(Date32Array::from_value(days, 1))
            }
            (&Literal::Integer(value), _) => Arc::new(Int64Array::from_value(value, 1)),
            (&Literal::Float(value), _) => Arc::new(Float64Array::from_value(value, 1)),
            (&Literal::Unscaled(digits), Self::Decimal { precision, scale }) => {
                Arc::new(Decimal128Array::from_value(digits, 1).with_precision_and_scale(precision, scale)?)
            }
            (Literal::Text(text), _) => Arc::new(StringViewArray::from_iter_values([text])),
            (Literal::Bytes(bytes), Self::Uuid) if bytes.len() == 16 => {
                uuids(&FixedSizeBinaryArray::try_from_iter([bytes].into_iter())?)
            }
            (Literal::Bytes(bytes), Self::Bytes | Self::Text) => Arc::new(BinaryViewArray::from_iter_values([bytes])),
            (Literal::Unsupported(what), _) => return Err(unsupported(what)),
            _ => return Err(BAD_FILE_FORMAT.error("its partition value or its default is not of its type")),
        };
        self.cast(&value)
    }
}

pub fn mismatch(given: &DataType, expected: &str) -> seamline_core::Error {
    SqlState::new("42804").error(format!("the file has {given} where its table's schema has {expected}"))
}

fn uuids(values: &FixedSizeBinaryArray) -> ArrayRef {
    let print = |bytes: &[u8]| [0..4, 4..6, 6..8, 8..10, 10..16].map(|part| hex::encode(&bytes[part])).join("-");
    Arc::new(StringViewArray::from_iter(values.iter().map(|bytes| bytes.map(print))))
}
