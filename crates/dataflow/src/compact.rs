//! A few rows on the wire, as their columns' bare buffers. Arrow's IPC takes longer over the schema than a lookup does over its row.
//!
//! For `#[serde(with = "crate::compact")]`, on [`Changes`] of stored types.

use arrow::array::{Array, ArrayData, ArrayRef, make_array};
use arrow::buffer::{BooleanBuffer, Buffer};
use arrow::datatypes::DataType;
use seamline_core::Changes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
struct Column<'a> {
    #[serde(with = "seamline_core::stored_type")]
    data_type: DataType,
    /// The index of its first value in the buffers.
    offset: usize,
    #[serde(borrow)]
    validity: Option<Bytes<'a>>,
    buffers: Vec<Bytes<'a>>,
}

#[derive(Deserialize)]
struct Bytes<'a>(&'a [u8]);

impl Serialize for Bytes<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

pub fn serialize<S: Serializer>(rows: &Changes, serializer: S) -> Result<S::Ok, S::Error> {
    let parts = |column: &ArrayRef| (column.to_data(), column.nulls().map(|nulls| nulls.inner().sliced()));
    let parts = Vec::from_iter(rows.columns.iter().map(parts));
    let columns = parts.iter().map(|(data, validity)| Column {
        data_type: data.data_type().clone(),
        offset: data.offset(),
        validity: validity.as_deref().map(Bytes),
        buffers: data.buffers().iter().map(|buffer| Bytes(buffer)).collect(),
    });
    (&*rows.weights, Vec::from_iter(columns)).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Changes, D::Error> {
    let (weights, columns) = <(Vec<i64>, Vec<Column>)>::deserialize(deserializer)?;
    let len = weights.len();
    let array = |Column { data_type, offset, validity, buffers }| {
        if validity.as_ref().is_some_and(|bits| bits.0.len() < len.div_ceil(8)) {
            return Err(D::Error::custom("a column is cut short"));
        }
        let nulls = validity.map(|bits| BooleanBuffer::new(Buffer::from(bits.0), 0, len).into());
        let buffers = buffers.iter().map(|bytes| Buffer::from(bytes.0)).collect();
        let data = ArrayData::builder(data_type).len(len).offset(offset).buffers(buffers).nulls(nulls).build();
        data.map(make_array).map_err(D::Error::custom)
    };
    Ok(Changes { columns: columns.into_iter().map(array).collect::<Result<_, _>>()?, weights: weights.into() })
}
