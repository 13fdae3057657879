//! Rows in Arrow, as a producer sends them.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, Float64Array, Int32Array, Int64Array, RecordBatch, StringArray, StringBuilder,
    TimestampMicrosecondArray,
};

use super::table::{DEGREE, NEW_YEAR, gibberish};
use super::{Change, Kind, Stamp, Table, Workload};

impl Workload {
    /// The rows of a table's history that have these keys.
    pub(crate) fn history_batch(&self, table: Table, keys: Range<u64>) -> RecordBatch {
        let changes: Vec<_> = keys.map(|key| Change { stamp: Stamp { key, version: 0 }, delete: false }).collect();
        self.batch(table, &changes)
    }

    /// A stretch of a table's changes.
    pub(crate) fn change_batch(&self, table: Table, changes: Range<u64>) -> RecordBatch {
        self.batch(table, &changes.map(|before| self.change(table, before)).collect::<Vec<_>>())
    }

    fn batch(&self, table: Table, changes: &[Change]) -> RecordBatch {
        let columns = table.fields().map(|field| {
            (field.name(), array(field.kind(), changes.iter().map(|change| self.value(field, change.stamp))))
        });
        let deletes: BooleanArray = changes.iter().map(|change| change.delete).collect::<Vec<_>>().into();
        RecordBatch::try_from_iter(columns.chain([("_delete", Arc::new(deletes) as _)])).expect("columns of one length")
    }
}

fn array(kind: Kind, values: impl ExactSizeIterator<Item = i64>) -> ArrayRef {
    match kind {
        Kind::Int => Arc::new(Int32Array::from_iter_values(values.map(|value| value as i32))),
        Kind::BigInt => Arc::new(Int64Array::from_iter_values(values)),
        Kind::Label(labels) => Arc::new(StringArray::from_iter_values(values.map(|value| labels[value as usize]))),
        Kind::Degrees => Arc::new(Float64Array::from_iter_values(values.map(|value| value as f64 / DEGREE))),
        Kind::Timestamp => {
            Arc::new(TimestampMicrosecondArray::from_iter_values(values.map(|value| (NEW_YEAR + value) * 1_000_000)))
        }
        Kind::Gibberish => {
            let mut texts = StringBuilder::with_capacity(values.len(), values.len() * 40);
            values.for_each(|value| texts.append_value(str::from_utf8(&gibberish(value)).expect("ASCII")));
            Arc::new(texts.finish())
        }
    }
}
