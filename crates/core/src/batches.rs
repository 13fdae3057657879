//! Cutting rows into batches of a bounded size in bytes.
//!
//! A count of rows bounds nothing, as one value may have megabytes and a join or a weight may repeat it. So whatever
//! repeats or gathers rows measures them first, and makes as many batches as their bytes need.

use std::ops::Range;

use arrow::array::{Array, AsArray, OffsetSizeTrait, RecordBatch, UInt32Array};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::DataType;

use crate::ipc::column_bytes;
use crate::{Changes, Result, SqlState};

/// The most bytes in a batch that can't be cut, such as a window's partition. Arrow's offsets overflow at twice this.
pub const MAX_BYTES: usize = 1 << 30;

/// Fails with `REFUSED` if the rows described by `what` must be in one batch, and have too many `bytes` for that.
pub fn check_size(bytes: usize, what: &str) -> Result<()> {
    if bytes <= MAX_BYTES {
        return Ok(());
    }
    let (size, limit) = (bytes >> 20, MAX_BYTES >> 20);
    Err(SqlState::REFUSED.error(format!("{what} would take {size} MiB on one worker, and the limit is {limit} MiB")))
}

/// Cuts items of these `sizes` into consecutive ranges of at most `max_bytes`. A larger item has a range to itself.
pub fn cut(sizes: impl IntoIterator<Item = usize>, max_bytes: usize) -> impl Iterator<Item = Range<usize>> {
    let (mut sizes, mut end) = (sizes.into_iter().peekable(), 0);
    std::iter::from_fn(move || {
        let (start, mut bytes) = (end, sizes.next()?);
        end += 1;
        while let Some(size) = sizes.next_if(|&size| bytes.saturating_add(size) <= max_bytes) {
            (bytes, end) = (bytes + size, end + 1);
        }
        Some(start..end)
    })
}

/// The size of some rows, whatever the size of the buffers that they lie in.
pub fn bytes_of(rows: &RecordBatch) -> usize {
    rows.columns().iter().map(|column| column_bytes(column)).sum()
}

/// What some rows count for against a limit on a write's size, if each is yet to be given `more_bytes`. Each row is work
/// for an epoch, so none counts for less than an `integer`, though a `boolean` takes one bit.
pub fn charge(rows: &RecordBatch, more_bytes: usize) -> usize {
    let count = rows.num_rows();
    bytes_of(rows).saturating_add(count.saturating_mul(more_bytes)).max(count.saturating_mul(size_of::<i32>()))
}

impl Changes {
    /// About how many bytes each row takes, with its weight.
    pub fn row_bytes(&self) -> Vec<usize> {
        fn add_lengths<O: OffsetSizeTrait>(sizes: &mut [usize], offsets: &OffsetBuffer<O>) {
            sizes.iter_mut().zip(offsets.lengths()).for_each(|(size, len)| *size += len);
        }
        let fixed = self.columns.iter().map(|column| column.data_type().primitive_width().unwrap_or(size_of::<i32>()));
        let mut sizes = vec![fixed.sum::<usize>() + size_of::<i64>(); self.len()];
        for column in &self.columns {
            match column.data_type() {
                DataType::Utf8 => add_lengths(&mut sizes, column.as_string::<i32>().offsets()),
                DataType::Binary => add_lengths(&mut sizes, column.as_binary::<i32>().offsets()),
                DataType::LargeBinary => add_lengths(&mut sizes, column.as_binary::<i64>().offsets()),
                _ => {}
            }
        }
        sizes
    }

    /// The rows at `indices`, which may repeat, in batches of at most `max_rows` and about `max_bytes`.
    pub fn take_in_batches(
        self,
        indices: impl Iterator<Item = u32>,
        max_rows: usize,
        max_bytes: usize,
    ) -> impl Iterator<Item = Self> {
        let (sizes, mut indices) = (self.row_bytes(), indices);
        std::iter::from_fn(move || {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while batch.len() < max_rows
                && bytes < max_bytes
                && let Some(row) = indices.next()
            {
                batch.push(row);
                bytes += sizes[row as usize];
            }
            (!batch.is_empty()).then(|| self.take(&UInt32Array::from(batch)))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::StringArray;
    use arrow::compute::cast;

    use super::*;

    #[test]
    fn a_column_has_the_size_that_arrow_counts() {
        use DataType::*;
        let texts = StringArray::from_iter((0..20).map(|row| (row != 3).then(|| row.to_string())));
        for ty in [Boolean, Int16, Float64, Decimal128(20, 2), Utf8, Binary, LargeBinary, Utf8View] {
            for (start, len) in [(0, 20), (2, 9), (4, 11), (20, 0)] {
                let column = cast(&texts, &ty).unwrap().slice(start, len);
                assert_eq!(column_bytes(&column), column.to_data().get_slice_memory_size().unwrap(), "{column:?}");
            }
        }
    }

    #[test]
    fn an_item_that_is_too_large_has_a_range_to_itself() {
        assert_eq!(Vec::from_iter(cut([4, 6, 1, 50, 0, 10], 10)), [0..2, 2..3, 3..4, 4..6]);
        assert_eq!(cut([], 10).count(), 0);
    }

    #[test]
    fn a_wide_row_is_repeated_a_few_times_in_a_batch_and_a_narrow_one_many() {
        let texts = StringArray::from(vec![String::new(), "x".repeat(1000)]);
        let rows = Changes { columns: vec![Arc::new(texts)], weights: vec![1, 1].into() };
        let batches = rows.take_in_batches([0; 150].into_iter().chain([1; 7]), 100, 3000);
        assert_eq!(Vec::from_iter(batches.map(|batch| batch.len())), [100, 53, 3, 1]);
    }
}
