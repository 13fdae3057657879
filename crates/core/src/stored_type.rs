//! How a column's type is stored and sent: by a number and a name of our own, so that no release of Arrow changes a stored byte.
//!
//! For `#[serde(with = "seamline_core::stored_type")]`. Blocks have the number, and tagged records the name. Neither may ever change.

use std::fmt;

use arrow::datatypes::{DataType, TimeUnit};
use serde::de::{self, DeserializeSeed, EnumAccess, VariantAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};

type Tag = (u32, &'static str);

const ENUM: &str = "Type";
/// The types without parameters.
const PLAIN: &[(Tag, DataType)] = &[
    ((0, "Null"), DataType::Null),
    ((1, "Boolean"), DataType::Boolean),
    ((2, "Int8"), DataType::Int8),
    ((3, "Int16"), DataType::Int16),
    ((4, "Int32"), DataType::Int32),
    ((5, "Int64"), DataType::Int64),
    ((11, "Float32"), DataType::Float32),
    ((12, "Float64"), DataType::Float64),
    ((14, "Date32"), DataType::Date32),
    ((20, "Binary"), DataType::Binary),
    ((22, "LargeBinary"), DataType::LargeBinary),
    ((24, "Utf8"), DataType::Utf8),
];
/// With a unit, which is always [`MICROSECONDS`], and whether it has a zone, which it never has.
const TIMESTAMP: Tag = (13, "Timestamp");
const MICROSECONDS: u8 = 2;
/// With a [`List`].
const LIST: Tag = (27, "List");
/// With its precision and scale.
const DECIMAL: Tag = (37, "Decimal128");

#[derive(Serialize, Deserialize)]
struct StoredType(#[serde(with = "self")] DataType);

#[derive(Serialize, Deserialize)]
struct List {
    element: StoredType,
}

/// Fails for a type that has no tag here.
pub fn serialize<S: Serializer>(data_type: &DataType, serializer: S) -> Result<S::Ok, S::Error> {
    match data_type {
        DataType::Timestamp(TimeUnit::Microsecond, None) => {
            serializer.serialize_newtype_variant(ENUM, TIMESTAMP.0, TIMESTAMP.1, &(MICROSECONDS, false))
        }
        DataType::List(field) => {
            let element = StoredType(field.data_type().clone());
            serializer.serialize_newtype_variant(ENUM, LIST.0, LIST.1, &List { element })
        }
        DataType::Decimal128(precision, scale) => {
            serializer.serialize_newtype_variant(ENUM, DECIMAL.0, DECIMAL.1, &(precision, scale))
        }
        _ => match PLAIN.iter().find(|(_, plain)| plain == data_type) {
            Some(&((number, name), _)) => serializer.serialize_unit_variant(ENUM, number, name),
            None => Err(ser::Error::custom(format!("the type {data_type} has no stored form"))),
        },
    }
}

/// Reads what [`serialize`] wrote.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<DataType, D::Error> {
    deserializer.deserialize_enum(ENUM, &[], TypeVisitor)
}

/// The same for a `Vec<DataType>`.
pub mod each {
    use super::{DataType, Deserialize, Deserializer, Serializer, StoredType};

    /// Writes them as a list.
    pub fn serialize<S: Serializer>(types: &[DataType], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(types.iter().cloned().map(StoredType))
    }

    /// Reads that.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<DataType>, D::Error> {
        Ok(Vec::<StoredType>::deserialize(deserializer)?.into_iter().map(|it| it.0).collect())
    }
}

struct TypeVisitor;

impl<'de> Visitor<'de> for TypeVisitor {
    type Value = DataType;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a column's type")
    }

    fn visit_enum<A: EnumAccess<'de>>(self, data: A) -> Result<DataType, A::Error> {
        let (tag, rest) = data.variant_seed(TagVisitor)?;
        let data_type = match tag {
            Some(TIMESTAMP) => (rest.newtype_variant::<(u8, bool)>()? == (MICROSECONDS, false))
                .then_some(DataType::Timestamp(TimeUnit::Microsecond, None)),
            Some(LIST) => Some(DataType::new_list(rest.newtype_variant::<List>()?.element.0, true)),
            Some(DECIMAL) => Some(rest.newtype_variant().map(|(digits, scale)| DataType::Decimal128(digits, scale))?),
            _ => rest.unit_variant().map(|()| PLAIN.iter().find(|it| Some(it.0) == tag).map(|it| it.1.clone()))?,
        };
        data_type.ok_or_else(|| de::Error::custom("a column's type is unknown"))
    }
}

/// Finds a tag by its number or its name.
struct TagVisitor;

fn tags() -> impl Iterator<Item = Tag> {
    PLAIN.iter().map(|(tag, _)| *tag).chain([TIMESTAMP, LIST, DECIMAL])
}

impl<'de> DeserializeSeed<'de> for TagVisitor {
    type Value = Option<Tag>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Option<Tag>, D::Error> {
        deserializer.deserialize_identifier(self)
    }
}

impl Visitor<'_> for TagVisitor {
    type Value = Option<Tag>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("the number or the name of a type")
    }

    fn visit_u64<E>(self, number: u64) -> Result<Option<Tag>, E> {
        Ok(tags().find(|tag| u64::from(tag.0) == number))
    }

    fn visit_str<E>(self, name: &str) -> Result<Option<Tag>, E> {
        Ok(tags().find(|tag| tag.1 == name))
    }
}
