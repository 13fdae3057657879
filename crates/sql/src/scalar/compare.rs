//! Comparisons. Those of a column with a constant, which most filters are, have loops of their own.

use std::ops::RangeInclusive;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, StringArray};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::compute::kernels::cmp;
use arrow::datatypes::{ArrowNativeType, DataType};
use seamline_core::Result;

use super::Comparison;
use crate::value::rows::{Operand, decimals_fit};

pub(super) fn compare(comparison: Comparison, a: &ArrayRef, b: &ArrayRef) -> Result<BooleanArray> {
    if let Some(holds) = with_constant(comparison, a, b) {
        return Ok(BooleanArray::new(holds, a.nulls().cloned()));
    }
    let kernel = match comparison {
        Comparison::Equal => cmp::eq,
        Comparison::NotEqual => cmp::neq,
        Comparison::Less => cmp::lt,
        Comparison::AtMost => cmp::lt_eq,
        Comparison::Greater => cmp::gt,
        Comparison::AtLeast => cmp::gt_eq,
        Comparison::Same => cmp::not_distinct,
    };
    Ok(kernel(&Operand(a), &Operand(b))?)
}

/// For which of `values` the comparison holds, if `constant` is one and their type has a loop for that.
fn with_constant(comparison: Comparison, values: &ArrayRef, constant: &ArrayRef) -> Option<BooleanBuffer> {
    fn by_rank<T: ArrowNativeType, const PARTS: usize>(
        comparison: Comparison,
        [values, constant]: [&ArrayRef; 2],
        rank: impl Fn([T; PARTS]) -> i64,
    ) -> Option<BooleanBuffer> {
        let parts = |array: &ArrayRef| {
            let data = array.to_data();
            ScalarBuffer::<T>::new(data.buffers()[0].clone(), data.offset() * PARTS, data.len() * PARTS)
        };
        let constant = rank(parts(constant).as_chunks().0[0]);
        let range = match comparison {
            Comparison::Equal | Comparison::NotEqual => constant..=constant,
            Comparison::Less => i64::MIN..=constant.checked_sub(1)?,
            Comparison::AtMost => i64::MIN..=constant,
            Comparison::Greater => constant.checked_add(1)?..=i64::MAX,
            Comparison::AtLeast => constant..=i64::MAX,
            Comparison::Same => return None,
        };
        Some(BooleanBuffer::new(within(parts(values).as_chunks().0, rank, range).into(), 0, values.len()))
    }

    if constant.len() != 1 || constant.is_null(0) || values.data_type() != constant.data_type() {
        return None;
    }
    let both = [values, constant];
    let holds = match values.data_type() {
        DataType::Int16 => by_rank(comparison, both, |[value]: [i16; 1]| value.into())?,
        DataType::Int32 | DataType::Date32 => by_rank(comparison, both, |[value]: [i32; 1]| value.into())?,
        DataType::Int64 | DataType::Timestamp(..) => by_rank(comparison, both, |[value]: [i64; 1]| value)?,
        // Saturating keeps each value on its side of a constant that is well within the range. No vector holds an
        // `i128`, so the loop is given halves.
        DataType::Decimal128(..) if decimals_fit(constant, i64::BITS - 1) => {
            by_rank(comparison, both, |halves: [i64; 2]| {
                let [low, high] = if cfg!(target_endian = "little") { halves } else { [halves[1], halves[0]] };
                if high == low >> 63 { low } else { i64::MAX ^ high >> 63 }
            })?
        }
        DataType::Float64 => by_rank(comparison, both, |[bits]: [i64; 1]| bits ^ (bits >> 63 & i64::MAX))?,
        DataType::Utf8 if matches!(comparison, Comparison::Equal | Comparison::NotEqual) => {
            are_equal(values.as_string(), constant.as_string::<i32>().value(0).as_bytes())
        }
        _ => return None,
    };
    Some(if comparison == Comparison::NotEqual { !&holds } else { holds })
}

/// A bit for each of `values`, set if its `rank` is in `range`. It is compiled once for each width of vector.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
fn within<T: Copy>(values: &[T], rank: impl Fn(T) -> i64, range: RangeInclusive<i64>) -> Vec<u64> {
    let (least, span) = (*range.start(), range.end().abs_diff(*range.start()));
    let mut words = vec![0; values.len().div_ceil(64)];
    for (values, word) in values.chunks(64).zip(&mut words) {
        let mut bits = 0;
        for (place, &value) in values.iter().enumerate() {
            bits |= u64::from(rank(value).wrapping_sub(least) as u64 <= span) << place;
        }
        *word = bits;
    }
    words
}

/// Which strings equal one. Its length and its last eight bytes mostly decide, and take no call and no branch.
fn are_equal(texts: &StringArray, wanted: &[u8]) -> BooleanBuffer {
    let (ends, bytes) = (texts.value_offsets(), texts.value_data());
    let (mask, wanted_tail) = (tail_mask(wanted.len()), tail(wanted));
    BooleanBuffer::collect_bool(texts.len(), |row| {
        let (start, end) = (ends[row] as usize, ends[row + 1] as usize);
        let is_like = (end - start == wanted.len()) & (tail(&bytes[..end]) & mask == wanted_tail);
        if wanted.len() <= 8 { is_like } else { is_like && bytes[start..end] == *wanted }
    })
}

/// Which strings equal any of a few. Their last eight bytes are read once, and are then compared as a column of integers.
pub(super) fn are_among(texts: &StringArray, list: &StringArray) -> BooleanBuffer {
    let (ends, bytes) = (texts.value_offsets(), texts.value_data());
    let own_tail = |ends: &[i32]| tail(&bytes[..ends[1] as usize]) & tail_mask((ends[1] - ends[0]) as usize);
    let (tails, mut found) = (Vec::from_iter(ends.windows(2).map(own_tail)), vec![0u64; texts.len().div_ceil(64)]);
    for wanted in list.iter().flatten().map(str::as_bytes) {
        let wanted_tail = tail(wanted) as i64;
        let likes = within(&tails, |tail| tail as i64, wanted_tail..=wanted_tail);
        for row in BooleanBuffer::new(likes.into(), 0, texts.len()).set_indices() {
            let text = texts.value(row).as_bytes();
            let is_equal = text.len() == wanted.len() && (wanted.len() <= 8 || text == wanted);
            found[row / 64] |= u64::from(is_equal) << (row % 64);
        }
    }
    BooleanBuffer::new(found.into(), 0, texts.len())
}

/// The last eight of some bytes, or all if they are fewer, as a number.
#[inline]
fn tail(bytes: &[u8]) -> u64 {
    match bytes.last_chunk() {
        Some(&last) => u64::from_be_bytes(last),
        None => bytes.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

/// The bits of a buffer's [`tail`] that belong to its last string, which has `len` bytes.
#[inline]
fn tail_mask(len: usize) -> u64 {
    !u64::MAX.unbounded_shl(8 * len.min(8) as u32)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Decimal128Array, Float64Array, Int32Array, Int64Array, UInt32Array};
    use arrow::compute::take;

    use super::Comparison::*;
    use super::*;

    #[test]
    fn a_string_is_among_a_few_only_if_all_its_bytes_match() {
        let words = ["", "a", "\0a", "ba", "12345678", "012345678", "x12345678", "é12345678", "a long one, 12345678"];
        let all = StringArray::from_iter_values((0..200).map(|row| words[row % words.len()]));
        for texts in [all.slice(0, 0), all.slice(1, 1), all.slice(3, 150), all] {
            for list in words.iter().flat_map(|a| words.map(|b| [*a, b])) {
                let expected = BooleanBuffer::collect_bool(texts.len(), |row| list.contains(&texts.value(row)));
                assert_eq!(are_among(&texts, &StringArray::from_iter_values(list)), expected, "{list:?}");
            }
        }
    }

    #[test]
    fn a_constant_compares_as_a_column_of_it_does() {
        let edges: [ArrayRef; 4] = [
            Arc::new(Decimal128Array::from(vec![-1 << 100, -1 << 63, -1 << 62, 0, 1, (1 << 62) - 1, 1 << 63, 1 << 64])),
            Arc::new(Int64Array::from(vec![Some(i64::MIN), Some(-1), None, Some(0), Some(i64::MAX)])),
            Arc::new(Int32Array::from(vec![i32::MIN, -1, 0, 1, i32::MAX])),
            Arc::new(Float64Array::from(vec![f64::NEG_INFINITY, -1.5, -0.5, 0.0, 2.0, f64::INFINITY, f64::NAN])),
        ];
        for edges in edges {
            let column = |of: &dyn Fn(u32) -> u32| take(&edges, &UInt32Array::from_iter_values((0..150).map(of)), None);
            let values = column(&|row| row % edges.len() as u32).unwrap();
            for at in 0..edges.len() {
                for comparison in [Equal, NotEqual, Less, AtMost, Greater, AtLeast, Same] {
                    let expected = compare(comparison, &values, &column(&|_| at as u32).unwrap()).unwrap();
                    assert_eq!(compare(comparison, &values, &edges.slice(at, 1)).unwrap(), expected);
                }
            }
        }
    }
}
