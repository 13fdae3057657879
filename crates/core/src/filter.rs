//! Filtering batches. Columns of a fixed width are compacted straight from the mask, with no list of indices in between.

use std::cell::LazyCell;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, NullArray, PrimitiveArray};
use arrow::buffer::NullBuffer;
use arrow::compute::{FilterBuilder, FilterPredicate, prep_null_mask_filter};
use arrow::datatypes::{ArrowNativeType, ArrowPrimitiveType, DataType};
use arrow::downcast_primitive_array;

use crate::ones::{are_known_ones, ones};
use crate::{Changes, dictionary};

impl Changes {
    /// The rows for which `keep` is true.
    pub fn filter(&self, keep: &BooleanArray) -> Self {
        assert_eq!(keep.len(), self.len(), "a mask of another length");
        let keep = if keep.nulls().is_some() { &prep_null_mask_filter(keep) } else { keep };
        let words = Vec::from_iter(keep.values().bit_chunks().iter_padded());
        let mask = Mask { words, general: LazyCell::new(|| FilterBuilder::new(keep).optimize().build()) };
        let weights = if are_known_ones(&self.weights) {
            ones(keep.true_count())
        } else {
            compact(&self.weights, &mask.words).into()
        };
        let filter = |column: &ArrayRef| -> ArrayRef {
            let column = column.as_ref();
            downcast_primitive_array!(
                column => Arc::new(mask.primitives(column)),
                DataType::Null => Arc::new(NullArray::new(weights.len())),
                _ => match dictionary::as_encoded(column) {
                    Some(encoded) => dictionary::encode(mask.primitives(encoded.keys()), encoded.values().clone()),
                    None => mask.any(column),
                }
            )
        };
        Self { columns: self.columns.iter().map(filter).collect(), weights }
    }
}

struct Mask<F> {
    words: Vec<u64>,
    /// The same for Arrow's kernel, which takes any type.
    general: LazyCell<FilterPredicate, F>,
}

impl<F: FnOnce() -> FilterPredicate> Mask<F> {
    fn any(&self, column: &dyn Array) -> ArrayRef {
        self.general.filter(column).expect("a mask of the same length")
    }

    fn primitives<T: ArrowPrimitiveType>(&self, column: &PrimitiveArray<T>) -> PrimitiveArray<T> {
        let filter = |nulls: &NullBuffer| self.any(&BooleanArray::from(nulls.inner().clone()));
        let nulls = column.nulls().map(|nulls| NullBuffer::new(filter(nulls).as_boolean().values().clone()));
        let values = compact(column.values(), &self.words).into();
        PrimitiveArray::new(values, nulls.filter(|it| it.null_count() > 0)).with_data_type(column.data_type().clone())
    }
}

/// The values whose bits are set in `words`.
fn compact<T: ArrowNativeType>(values: &[T], words: &[u64]) -> Vec<T> {
    let count = words.iter().map(|word| word.count_ones() as usize).sum::<usize>();
    let (mut kept, done) = by_vectors(values, words, count).unwrap_or_else(|| (Vec::with_capacity(count), 0));
    for (values, mut word) in values.chunks(64).zip(words.iter().copied()).skip(done) {
        kept.extend((0..word.count_ones()).map(|_| {
            let place = word.trailing_zeros();
            word &= word - 1;
            values[place as usize]
        }));
    }
    kept
}

/// The same for all whole words, with their number; if the processor can, and `count` bits in all are enough for that to pay.
#[cfg(target_arch = "x86_64")]
fn by_vectors<T: ArrowNativeType>(values: &[T], words: &[u64], count: usize) -> Option<(Vec<T>, usize)> {
    use std::arch::x86_64::{
        _mm512_loadu_si512, _mm512_mask_compress_epi32, _mm512_mask_compress_epi64, _mm512_storeu_si512,
    };
    const VECTOR_BYTES: usize = 64;
    /// Under one value in so many is quicker to pick one by one.
    const SPARSE: usize = 32;
    /// Each mask of four bits, with every bit twice.
    const DOUBLED: [u8; 16] = [0, 3, 12, 15, 48, 51, 60, 63, 192, 195, 204, 207, 240, 243, 252, 255];

    #[target_feature(enable = "avx512f,popcnt")]
    fn compress<T: ArrowNativeType>(chunks: &[[T; 64]], words: &[u64], count: usize) -> Vec<T> {
        let (mut kept, lanes) = (Vec::<T>::with_capacity(count + 64), VECTOR_BYTES / size_of::<T>());
        for (chunk, &word) in chunks.iter().zip(words) {
            kept.reserve(chunk.len());
            let mut len = kept.len();
            for (number, vector) in chunk.chunks_exact(lanes).enumerate() {
                let bits = word >> (number * lanes) & ((1 << lanes) - 1);
                // SAFETY: `vector` has 64 bytes. Each store begins no further into the room reserved than its load does into `chunk`.
                unsafe {
                    let all = _mm512_loadu_si512(vector.as_ptr().cast());
                    let chosen = match lanes {
                        4 => _mm512_mask_compress_epi64(all, DOUBLED[bits as usize], all),
                        8 => _mm512_mask_compress_epi64(all, bits as u8, all),
                        _ => _mm512_mask_compress_epi32(all, bits as u16, all),
                    };
                    _mm512_storeu_si512(kept.as_mut_ptr().add(len).cast(), chosen);
                }
                len += bits.count_ones() as usize;
            }
            // SAFETY: the stores have filled it up to there.
            unsafe { kept.set_len(len) };
        }
        kept
    }

    let (chunks, _) = values.as_chunks();
    let pays = matches!(size_of::<T>(), 4 | 8 | 16) && !chunks.is_empty() && count * SPARSE > values.len();
    let is_supported = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("popcnt");
    // SAFETY: the processor has those instructions.
    (pays && is_supported).then(|| (unsafe { compress(chunks, words, count) }, chunks.len()))
}

#[cfg(not(target_arch = "x86_64"))]
fn by_vectors<T>(_: &[T], _: &[u64], _: usize) -> Option<(Vec<T>, usize)> {
    None
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int64Array, StringArray, UInt32Array};
    use arrow::compute::{cast, filter};

    use super::*;

    #[test]
    fn every_kind_of_column_is_filtered_as_arrow_does_it() {
        let draw = |row: i64| row.wrapping_mul(0x1e37_79b9_7f4a_7c15) >> 40 & 0xfff;
        let numbers = Int64Array::from_iter((0..700).map(|row| (row % 7 > 0).then(|| draw(row))));
        let types = [DataType::Int16, DataType::Int32, DataType::Float64, DataType::Decimal128(9, 2), DataType::Utf8];
        let mut columns = Vec::from_iter(types.iter().map(|to| cast(&numbers, to).unwrap()));
        let codes = UInt32Array::from_iter(numbers.iter().map(|number| Some(number? as u32 % 2)));
        columns.push(dictionary::encode(codes, Arc::new(StringArray::from(vec!["a", "b"]))));
        columns.extend([Arc::new(NullArray::new(700)) as ArrayRef, Arc::new(Int64Array::from_iter_values(0..700))]);
        let all = Changes { columns, weights: (0..700).collect() };
        for (rows, percent) in
            [0..0, 3..40, 0..128, 5..700].map(|rows| [0, 1, 30, 100].map(|it| (rows.clone(), it))).concat()
        {
            let keep = (0..700).map(|row| (percent != 30 || row % 11 > 0).then(|| draw(row + 1) % 100 < percent));
            let (keep, some) = (BooleanArray::from_iter(keep).slice(rows.start, rows.len()), all.slice(rows));
            let (kept, expected) = (some.filter(&keep), some.columns.iter().map(|it| filter(it, &keep).unwrap()));
            assert_eq!(kept.columns, Vec::from_iter(expected));
            assert_eq!(kept.columns[7].as_primitive(), &Int64Array::new(kept.weights, None));
        }
    }
}
