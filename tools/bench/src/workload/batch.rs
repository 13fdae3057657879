//! Rows in Arrow, as a producer sends them.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, Decimal128Array, Float64Array, Int32Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};

use super::table::{DEGREE, NEW_YEAR};
use super::{Change, Kind, NULL, Stamp, Table, Workload};

impl Workload {
    /// The rows of a table's history that have these keys.
    pub(crate) fn history_batch(&self, table: Table, keys: Range<u64>) -> RecordBatch {
        let changes: Vec<_> = keys.map(|key| Change { stamp: Stamp { key, version: 0 }, delete: false }).collect();
        self.batch(table, &changes)
    }

    /// A producer's part of a stretch of a table's changes.
    pub(crate) fn change_batch(&self, table: Table, changes: Range<u64>, producer: usize) -> RecordBatch {
        let changes = changes.map(|before| self.change(table, before));
        self.batch(table, &changes.filter(|change| self.producer(change.stamp.key) == producer).collect::<Vec<_>>())
    }

    fn batch(&self, table: Table, changes: &[Change]) -> RecordBatch {
        let values = |field| changes.iter().map(move |change| self.value(field, change.stamp));
        let columns = table.fields().map(|field| (field.name(), array(self.variant.kind(field), values(field))));
        let extras = self.variant.extras(table);
        let extras = extras.iter().enumerate().map(|(place, extra)| {
            (extra.name.as_str(), array(extra.kind, values(extra.follows).map(|value| extra.value(place, value))))
        });
        let deletes: BooleanArray = changes.iter().map(|change| change.delete).collect::<Vec<_>>().into();
        let columns = columns.chain(extras).chain([("_delete", Arc::new(deletes) as _)]);
        // All may hold NULLs, so that every batch of a stream has the same schema.
        RecordBatch::try_from_iter_with_nullable(columns.map(|(name, array)| (name, array, true)))
            .expect("columns of one length")
    }
}

fn array(kind: Kind, values: impl Iterator<Item = i64>) -> ArrayRef {
    let values = values.map(|value| (value != NULL).then_some(value));
    match kind {
        Kind::Int => Arc::new(Int32Array::from_iter(values.map(|value| Some(value? as i32)))),
        Kind::BigInt => Arc::new(Int64Array::from_iter(values)),
        Kind::Label(labels) => Arc::new(StringArray::from_iter(values.map(|value| Some(labels[value? as usize])))),
        Kind::Degrees => Arc::new(Float64Array::from_iter(values.map(|value| Some(value? as f64 / DEGREE)))),
        Kind::Numeric => {
            let hundredths = Decimal128Array::from_iter(values.map(|value| value.map(i128::from)));
            Arc::new(hundredths.with_precision_and_scale(12, 2).expect("a valid precision"))
        }
        Kind::Timestamp => {
            Arc::new(TimestampMicrosecondArray::from_iter(values.map(|value| Some((NEW_YEAR + value?) * 1_000_000))))
        }
        Kind::Gibberish | Kind::Code => Arc::new(StringArray::from_iter(values.map(|value| Some(kind.print(value?))))),
    }
}
