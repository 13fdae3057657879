//! The digest of a batch, by which a repeat is told from other rows under the same offset.
//!
//! It covers the values as the producer sent them, so `ALTER TABLE` doesn't change it. Nor does their layout: the order
//! of the columns, the width of a number, the encoding of text, or what lies beneath a NULL. In one half of the digest, a time, a UUID,
//! an interval or a decimal counts as its column's type reads it, even once that column has been dropped.
//!
//! Digests are stored, so every release must compute the same ones. XXH3 is frozen, and a test pins the rest.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::buffer::{BooleanBuffer, OffsetBuffer};
use arrow::compute::{cast, filter, is_not_null};
use arrow::datatypes::{ArrowNativeType, DataType, Decimal128Type, Float64Type, Int64Type, TimeUnit, ToByteSlice};
use seamline_core::Result;
use seamline_core::cluster::{BY_FORM, Digest};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64_with_seed};

use super::mapping::{DELETE, Respelt};

/// The [digests](seamline_core::cluster::StreamBatch) of a batch that has these columns `respelt` by their types.
/// It must have been found to be of an acceptable size once unpacked.
pub fn digests(batch: &RecordBatch, respelt: Respelt) -> Result<(Digest, Digest)> {
    let (as_sent, mut columns) = (digest(batch, batch.columns())?, batch.columns().to_vec());
    respelt.into_iter().for_each(|(place, values)| columns[place] = values);
    let is_as_sent = columns.iter().zip(batch.columns()).all(|(one, other)| Arc::ptr_eq(one, other));
    let by_types = if is_as_sent { as_sent } else { digest(batch, &columns)? };
    let units = batch.schema_ref().fields().iter().filter_map(|it| Some((it.name(), unit(it.data_type())?)));
    let by_form = units.fold(as_sent.get(), |all, (name, unit)| all ^ xxh3_64_with_seed(name.as_bytes(), unit));
    let halves = by_types.get() & !BY_FORM | by_form & BY_FORM;
    Ok((Digest::new(halves).unwrap_or(Digest::MIN), as_sent))
}

/// A number for the unit of a type whose values are hashed without it.
fn unit(ty: &DataType) -> Option<u64> {
    match ty {
        DataType::Time32(TimeUnit::Second) | DataType::Duration(TimeUnit::Second) => Some(0),
        DataType::Time32(_) | DataType::Duration(TimeUnit::Millisecond) => Some(1),
        DataType::Duration(TimeUnit::Microsecond) => Some(2),
        DataType::Duration(TimeUnit::Nanosecond) => Some(3),
        DataType::List(element) => unit(element.data_type()),
        _ => None,
    }
}

/// That of a batch with these `columns` in place of its own.
fn digest(batch: &RecordBatch, columns: &[ArrayRef]) -> Result<Digest> {
    let mut columns = Vec::from_iter(batch.schema_ref().fields().iter().map(|it| it.name()).zip(columns));
    columns.sort_by_key(|(name, _)| *name);
    let mut hasher = Hasher(Xxh3Default::new());
    hasher.numbers(&[batch.num_rows() as u64]);
    for (name, values) in columns {
        // A column that says nothing counts as absent, as producers that infer their schema may leave it out.
        match values.as_boolean_opt().filter(|_| name == DELETE) {
            Some(deletes) if deletes.true_count() == 0 => continue,
            Some(deletes) => hasher.bits(
                &deletes.nulls().map_or_else(|| deletes.values().clone(), |valid| deletes.values() & valid.inner()),
            ),
            None if values.logical_null_count() == values.len() => continue,
            None => hasher.column(values)?,
        }
        hasher.numbers(name.as_bytes());
    }
    Ok(Digest::new(hasher.0.digest()).unwrap_or(Digest::MIN))
}

struct Hasher(Xxh3Default);

impl Hasher {
    fn column(&mut self, values: &ArrayRef) -> Result<()> {
        if values.logical_null_count() == 0 {
            self.bits(&BooleanBuffer::new_set(0));
            return self.values(values);
        }
        let is_valid = is_not_null(values)?;
        self.bits(is_valid.values());
        self.values(&filter(values, &is_valid)?)
    }

    /// Adds values of which none is NULL.
    fn values(&mut self, values: &ArrayRef) -> Result<()> {
        use DataType::*;
        match values.data_type() {
            _ if values.is_empty() => {}
            Boolean => self.bits(values.as_boolean().values()),
            Int8 | Int16 | Int32 | Int64 | UInt32 | Date32 | Time64(_) => self.numbers(integers(values)?.values()),
            Timestamp(unit, _) => {
                let micros = cast(&cast(&integers(values)?, &Duration(*unit))?, &Duration(TimeUnit::Microsecond))?;
                self.numbers(integers(&micros)?.values());
            }
            Float32 | Float64 => self.numbers(cast(values, &Float64)?.as_primitive::<Float64Type>().values()),
            &Decimal128(_, scale) => {
                // At the largest scale. That wraps around, and leaves 90 bits of each value or more.
                let factor = 10i128.wrapping_pow(38i8.abs_diff(scale).into());
                let decimals = values.as_primitive::<Decimal128Type>().values();
                self.numbers(&Vec::from_iter(decimals.iter().map(|it| it.wrapping_mul(factor))));
            }
            Dictionary(_, unpacked) if matches!(**unpacked, Utf8 | LargeUtf8 | Binary | LargeBinary) => {
                self.coded_strings(values)?
            }
            Dictionary(_, unpacked) => self.values(&cast(values, unpacked)?)?,
            Utf8 | LargeUtf8 | Utf8View | Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => {
                let strings = cast(values, &Binary)?;
                let strings = strings.as_binary::<i32>();
                let (start, len) = self.lengths(strings.offsets());
                self.numbers(&strings.value_data()[start..][..len]);
            }
            List(_) => {
                let lists = values.as_list::<i32>();
                let (start, len) = self.lengths(lists.offsets());
                self.column(&lists.values().slice(start, len))?;
            }
            other if let Some(width) = other.primitive_width() => {
                self.numbers(&values.to_data().buffer::<u8>(0)[..values.len() * width]);
            }
            // No column takes any other type, so this one has been dropped, and is ignored.
            _ => {}
        }
        Ok(())
    }

    /// Adds dictionary-encoded strings as if they were plain ones. Unpacking them would double the memory of their batch.
    fn coded_strings(&mut self, coded: &ArrayRef) -> Result<()> {
        let coded = coded.as_any_dictionary();
        let (codes, strings) = (coded.normalized_keys(), cast(coded.values(), &DataType::Binary)?);
        let strings = codes.iter().map(|&code| strings.as_binary::<i32>().value(code));
        self.numbers(&Vec::from_iter(strings.clone().map(|it| it.len() as i32)));
        self.0.update(&strings.clone().map(|it| it.len() as u64).sum::<u64>().to_le_bytes());
        strings.for_each(|it| self.0.update(it));
        Ok(())
    }

    /// Adds the lengths of some strings or lists. Returns where the first starts, and their total length.
    fn lengths(&mut self, offsets: &OffsetBuffer<i32>) -> (usize, usize) {
        self.numbers(&Vec::from_iter(offsets.windows(2).map(|ends| ends[1] - ends[0])));
        (offsets[0] as usize, (offsets[offsets.len() - 1] - offsets[0]) as usize)
    }

    fn bits(&mut self, bits: &BooleanBuffer) {
        self.numbers(&Vec::from_iter(bits.bit_chunks().iter_padded().take(bits.len().div_ceil(64))));
    }

    /// Adds how many numbers there are, and then the numbers, little-endian as Arrow has them.
    fn numbers<T: ArrowNativeType>(&mut self, numbers: &[T]) {
        self.0.update(&(numbers.len() as u64).to_le_bytes());
        self.0.update(numbers.to_byte_slice());
    }
}

fn integers(values: &ArrayRef) -> Result<Int64Array> {
    Ok(cast(values, &DataType::Int64)?.as_primitive::<Int64Type>().clone())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use arrow::array::{BooleanArray, ListArray, NullArray, StringArray};
    use arrow::compute::{concat, nullif};
    use arrow::datatypes::DataType::*;

    use super::*;

    fn of(columns: &[(&str, &ArrayRef)]) -> u64 {
        let batch = RecordBatch::try_from_iter(columns.iter().map(|&(name, values)| (name, values.clone())));
        digests(&batch.unwrap(), Vec::new()).unwrap().0.get()
    }

    fn numbers(values: &[Option<i64>]) -> ArrayRef {
        Arc::new(Int64Array::from_iter(values))
    }

    /// The types in each list hold the same values.
    fn forms() -> Vec<Vec<DataType>> {
        let list = |element| DataType::new_list(element, true);
        vec![
            vec![Boolean],
            vec![Int64, Int8, Int16, Int32, UInt32],
            vec![Date32],
            vec![Float64, Float32],
            vec![Decimal128(12, 2), Decimal128(5, 0), Decimal128(38, 10)],
            vec![Timestamp(TimeUnit::Second, None), Timestamp(TimeUnit::Microsecond, Some("+00:00".into()))],
            vec![Utf8, LargeUtf8, Utf8View, Dictionary(Int8.into(), Utf8.into()), LargeBinary, BinaryView],
            vec![list(Int64), list(Int16)],
        ]
    }

    #[test]
    fn the_layout_makes_no_difference() {
        for forms in forms() {
            let values = cast(&numbers(&[Some(1), None, Some(0)]), &forms[0]).unwrap();
            let hidden = cast(&numbers(&[Some(1), Some(7), Some(0)]), &forms[0]).unwrap();
            let [values, hidden] = [values, hidden].map(|it| nullif(&it, &vec![false, true, false].into()).unwrap());
            for form in forms {
                let other = cast(&concat(&[&hidden, &hidden]).unwrap(), &form).unwrap().slice(3, 3);
                assert_eq!(of(&[("a", &values)]), of(&[("a", &other)]), "{form}");
            }
        }
        let (a, b) = (numbers(&[Some(1)]), numbers(&[Some(2)]));
        let (nulls, kept): (ArrayRef, ArrayRef) =
            (Arc::new(NullArray::new(1)), Arc::new(BooleanArray::from(vec![false])));
        assert_eq!(of(&[("a", &a), ("b", &b)]), of(&[("b", &b), ("c", &nulls), (DELETE, &kept), ("a", &a)]));
    }

    #[test]
    fn every_value_and_its_place_make_a_difference() {
        for forms in forms() {
            let rows = [&[Some(1), Some(0)][..], &[Some(0), Some(1)], &[Some(1), None], &[None, Some(1)], &[Some(1)]];
            let digests = rows.map(|it| of(&[("a", &cast(&numbers(it), &forms[0]).unwrap())]));
            assert_eq!(BTreeSet::from(digests).len(), rows.len(), "{}", forms[0]);
        }
        let texts = |it: [&str; 2]| Arc::new(StringArray::from_iter_values(it)) as ArrayRef;
        let (a, b) = (texts(["ab", "c"]), texts(["a", "bc"]));
        assert_ne!(of(&[("a", &a), ("b", &b)]), of(&[("a", &b), ("b", &a)]));
        let lists = |lengths: [usize; 2]| {
            Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(lengths.map(|it| Some(vec![Some(1); it])))) as _
        };
        assert_ne!(of(&[("a", &lists([1, 2]))]), of(&[("a", &lists([2, 1]))]));
        let deletes = Arc::new(BooleanArray::from(vec![false, true])) as _;
        assert_ne!(of(&[("a", &a)]), of(&[("a", &a), (DELETE, &deletes)]));
    }

    #[test]
    fn digests_are_those_that_earlier_releases_have_stored() {
        let each = |forms: &Vec<_>| of(&[("a", &cast(&numbers(&[Some(1), None, Some(0)]), &forms[0]).unwrap())]);
        assert_eq!(forms().iter().map(each).fold(0, u64::wrapping_add), 11784810951697374615);
    }
}
