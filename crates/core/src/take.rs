//! Gathering rows by their indices. Arrow calls `memcpy` for each string, which costs several times what copying a short one does.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, GenericByteArray, OffsetSizeTrait, UInt32Array};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{ArrowNativeType, ByteArrayType, DataType};

const UUID_BYTES: usize = 16;

/// The values of `column` at `rows`, which must be in range or NULL.
pub fn take(column: &dyn Array, rows: &UInt32Array) -> ArrayRef {
    match (column.data_type(), rows.null_count()) {
        (DataType::Utf8, 0) => take_strings(column.as_string::<i32>(), rows),
        (DataType::Binary, 0) => take_strings(column.as_binary::<i32>(), rows),
        (DataType::LargeBinary, 0) => take_strings(column.as_binary::<i64>(), rows),
        _ => arrow::compute::take(column, rows, None).expect("rows in range"),
    }
}

fn take_strings<T: ByteArrayType>(column: &GenericByteArray<T>, rows: &UInt32Array) -> ArrayRef {
    let take_nulls = |nulls: &NullBuffer| take(&BooleanArray::from(nulls.inner().clone()), rows);
    let nulls = column.nulls().map(|nulls| NullBuffer::new(take_nulls(nulls).as_boolean().values().clone()));
    let (nulls, offsets) = (nulls.filter(|nulls| nulls.null_count() > 0), column.value_offsets());
    if nulls.is_none() && column.len() <= UUID_BYTES * rows.len() && are_uuids(offsets) {
        let values = column.value_data()[offsets[0].as_usize()..].as_chunks::<UUID_BYTES>().0;
        let bytes =
            Vec::from_iter(rows.values().iter().map(|&row| values[..column.len()][row as usize])).into_flattened();
        assert!(T::Offset::from_usize(bytes.len()).is_some(), "a column of {} bytes", bytes.len());
        let ends = (0..rows.len() + 1).map(|row| T::Offset::usize_as(row * UUID_BYTES));
        // SAFETY: the ends rise from 0 to the length of the bytes, and between any two lies a whole string of `column`.
        return Arc::new(unsafe {
            GenericByteArray::<T>::new_unchecked(OffsetBuffer::new_unchecked(ends.collect()), bytes.into(), None)
        });
    }
    // All are located before any is copied, so that their cache misses overlap.
    let mut places =
        Vec::from_iter(rows.values().iter().map(|&row| [offsets[row as usize], offsets[row as usize + 1]]));
    if let Some(nulls) = &nulls {
        (!nulls.inner()).set_indices().for_each(|row| places[row] = Default::default());
    }
    let (mut ends, mut total, mut longest) = (vec![T::Offset::default(); places.len() + 1], 0, 0);
    for (to, &[start, end]) in ends[1..].iter_mut().zip(&places) {
        let len = (end - start).as_usize();
        (total, longest) = (total + len, longest.max(len));
        *to = T::Offset::usize_as(total);
    }
    assert!(T::Offset::from_usize(total).is_some(), "a column of {total} bytes");
    let bytes = match longest {
        ..=16 => copy::<16, _>(column.value_data(), &places, total),
        17..=32 => copy::<32, _>(column.value_data(), &places, total),
        _ => copy::<64, _>(column.value_data(), &places, total),
    };
    // SAFETY: the ends rise from 0 to the length of the bytes, and between any two lies a whole string of `column`, or nothing.
    Arc::new(unsafe {
        GenericByteArray::<T>::new_unchecked(OffsetBuffer::new_unchecked(ends.into()), bytes.into(), nulls)
    })
}

/// Whether all strings between these `offsets` are as long as a UUID. Each one's place then follows from its row.
fn are_uuids<O: OffsetSizeTrait>(offsets: &[O]) -> bool {
    let width = O::usize_as(UUID_BYTES);
    (offsets[offsets.len() - 1] - offsets[0]).as_usize() == (offsets.len() - 1) * UUID_BYTES
        && offsets.iter().zip(&offsets[1..]).fold(true, |all, (&start, &end)| all & (end - start == width))
}

/// The `total` bytes at some `places` of `source`. A string of up to `SIZE` bytes is copied with what follows it, and cut back.
fn copy<const SIZE: usize, O: ArrowNativeType>(source: &[u8], places: &[[O; 2]], total: usize) -> Vec<u8> {
    let (mut bytes, mut filled) = (vec![0; total + SIZE], 0);
    for [start, end] in places.iter().map(|[start, end]| [start.as_usize(), end.as_usize()]) {
        match source[start..].first_chunk::<SIZE>().filter(|_| end - start <= SIZE) {
            Some(padded) => *bytes[filled..].first_chunk_mut().expect("bytes to spare") = *padded,
            None => bytes[filled..][..end - start].copy_from_slice(&source[start..end]),
        }
        filled += end - start;
    }
    bytes.truncate(total);
    bytes
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;
    use arrow::compute::{cast, nullif};

    use super::*;

    #[test]
    fn strings_of_any_length_are_taken_as_arrow_does_it() {
        let varied =
            [0, 8, 16, 17, 70].map(|longest| Vec::from_iter((0..100).map(|row| "é".repeat(row * 7 % (longest + 1)))));
        // All are as long as a UUID, or only on average.
        let padded = |widths: [usize; 4]| Vec::from_iter((0..100).map(|row| format!("{row:00$}", widths[row % 4])));
        let even = [[16; 4], [16, 17, 15, 16]].map(padded);
        for (texts, count) in varied.iter().chain(&even).flat_map(|texts| [0, 1, 300].map(|count| (texts, count))) {
            let texts = StringArray::from_iter_values(texts);
            let masked = nullif(&texts, &(0..100).map(|row| row % 3 == 0).collect()).unwrap();
            for column in [Arc::new(texts), masked].map(|column| column.slice(3, 97)) {
                for to in [DataType::Utf8, DataType::Binary, DataType::LargeBinary] {
                    let (column, rows) = (cast(&column, &to).unwrap(), (0..count).map(|row| row * 31 % 97).collect());
                    assert_eq!(&take(&column, &rows), &arrow::compute::take(&column, &rows, None).unwrap());
                }
            }
        }
    }
}
