//! Reads and writes the [table without a name](Relation::stamps) in which a table's [stamps](super::stamps) are stored.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BooleanArray, Int32Array, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use arrow::row::{RowConverter, SortField};
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Read, Snapshot};
use seamline_core::expr::{Pin, Selection};
use seamline_core::ipc::batch_of;
use seamline_core::write::Put;
use seamline_core::{Catalog, RelationId, Result};

use super::row_key::row_keys;

const KEYS_PER_READ: usize = 8192;
const CONCURRENT_READS: usize = 4;

/// A key's latest message.
#[derive(Clone, Copy)]
pub struct Latest {
    pub partition: i32,
    /// The highest timestamp of the key's messages in that partition, and with it the highest `lsn`.
    pub timestamp_ms: i64,
    pub lsn: u64,
    /// Whether it was a whole row or a deletion.
    pub is_whole: bool,
}

impl Latest {
    /// Of two partitions, the one with the higher rank has the key's value.
    pub fn rank(&self) -> (i64, u64, i32) {
        (self.timestamp_ms, self.lsn, self.partition)
    }
}

pub struct StampsTable {
    id: RelationId,
    /// Turns [row keys](super::row_key::RowKey) back into their columns.
    converter: RowConverter,
    /// Whether it has the column `lsn`, which those from before format 28 lack.
    pub has_lsn: bool,
}

impl StampsTable {
    pub fn new(id: RelationId, followed: &Relation, catalog: &Catalog) -> Result<Self> {
        let field = |&column: &usize| SortField::new(followed.columns[column].data_type.clone());
        let has_lsn = catalog.get(id).is_some_and(|stamps| stamps.position("lsn").is_some());
        Ok(Self { id, has_lsn, converter: RowConverter::new(followed.key().iter().map(field).collect())? })
    }

    fn width(&self) -> usize {
        4 + usize::from(self.has_lsn)
    }

    /// The write that gives each of these row keys its stamp, in order.
    pub fn put<'a>(&self, keys: impl Iterator<Item = &'a [u8]>, stamps: &[Latest]) -> Result<Put> {
        let mut columns = vec![
            self.stored(keys)?,
            Arc::new(Int32Array::from_iter_values(stamps.iter().map(|it| it.partition))),
            Arc::new(Int64Array::from_iter_values(stamps.iter().map(|it| it.timestamp_ms))),
            Arc::new(BooleanArray::from_iter(stamps.iter().map(|it| it.is_whole))),
            Arc::new(Int64Array::from_iter_values(stamps.iter().map(|it| it.lsn as i64))),
        ];
        columns.truncate(self.width());
        Ok(Put::new(self.id, batch_of(columns, stamps.len())))
    }

    /// The stamps that these row keys have, each with an index at which its key is.
    pub async fn get(&self, snapshot: &dyn Snapshot, keys: &[&[u8]]) -> Result<Vec<(usize, Latest)>> {
        let chunk = |(number, keys): (usize, &[&[u8]])| {
            Ok(self.read(snapshot, self.stored(keys.iter().copied())?, number * KEYS_PER_READ))
        };
        let reads: Vec<_> = keys.chunks(KEYS_PER_READ).enumerate().map(chunk).collect::<Result<_>>()?;
        stream::iter(reads).buffer_unordered(CONCURRENT_READS).try_concat().await
    }

    /// The same for stored keys, of which the first has the index `first`.
    async fn read(&self, snapshot: &dyn Snapshot, keys: ArrayRef, first: usize) -> Result<Vec<(usize, Latest)>> {
        let values = batch_of(vec![keys.clone()], keys.len());
        let wanted = row_keys(values.columns(), &[0])?;
        let selection = Selection { pins: vec![Pin { column: 0, values }], ..Selection::default() };
        let read = Read { relation: self.id, selection, columns: (0..self.width()).collect() };
        let batches: Vec<RecordBatch> = stream::select_all(snapshot.read_unchecked(read).await?).try_collect().await?;
        let indices: HashMap<_, _> = wanted.iter().zip(first..).collect();
        let mut found = Vec::new();
        for batch in batches {
            let latest = |row| Latest {
                partition: batch.column(1).as_primitive::<Int32Type>().value(row),
                timestamp_ms: batch.column(2).as_primitive::<Int64Type>().value(row),
                is_whole: batch.column(3).as_boolean().value(row),
                lsn: batch.columns().get(4).map_or(0, |lsns| lsns.as_primitive::<Int64Type>().value(row) as u64),
            };
            let keys = row_keys(batch.columns(), &[0])?;
            found.extend(keys.iter().enumerate().filter_map(|(row, key)| Some((*indices.get(&key)?, latest(row)))));
        }
        Ok(found)
    }

    /// Row keys as this table has them. Their own bytes may change with a release of Arrow.
    fn stored<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) -> Result<ArrayRef> {
        let parser = self.converter.parser();
        let columns = self.converter.convert_rows(keys.map(|key| parser.parse(key)))?;
        Ok(if let [only] = &columns[..] { only.clone() } else { Arc::new(concatenated(&columns)) })
    }
}

/// Each row's values as one string of bytes, since a read can look up many keys only of one column. Numbers are little-endian,
/// and a string follows its length. This is stored, and so must not change.
fn concatenated(columns: &[ArrayRef]) -> BinaryArray {
    let mut keys = vec![Vec::new(); columns[0].len()];
    for column in columns {
        let data = column.to_data();
        for (row, key) in keys.iter_mut().enumerate() {
            let mut string = |bytes: &[u8]| key.extend((bytes.len() as u32).to_le_bytes().iter().chain(bytes));
            match column.data_type() {
                DataType::Utf8 => string(column.as_string::<i32>().value(row).as_bytes()),
                DataType::Binary => string(column.as_binary::<i32>().value(row)),
                DataType::LargeBinary => string(column.as_binary::<i64>().value(row)),
                DataType::Boolean => key.push(u8::from(column.as_boolean().value(row))),
                other => {
                    let width = other.primitive_width().expect("a table's other types are numbers");
                    key.extend(&data.buffers()[0][(data.offset() + row) * width..][..width]);
                }
            }
        }
    }
    BinaryArray::from_iter_values(keys)
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;

    use super::*;

    #[test]
    fn a_key_of_several_columns_keeps_its_stored_form() {
        let columns: [ArrayRef; 3] = [
            Arc::new(Int32Array::from(vec![9, 258]).slice(1, 1)),
            Arc::new(StringArray::from(vec!["ab"])),
            Arc::new(BooleanArray::from(vec![true])),
        ];
        assert_eq!(concatenated(&columns).value(0), b"\x02\x01\0\0\x02\0\0\0ab\x01");
    }
}
