//! Functions of values, lifted to functions of columns.
//!
//! An argument of one row stands for a constant, and a NULL argument gives NULL. The loops are compiled once for each
//! function, so a row costs no dispatch. Reading or writing a string is a checkpoint for cancellation, so a kernel needs
//! checkpoints of its own only if it does more than linear work in them.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, Datum, GenericByteArray,
    GenericByteBuilder, OffsetSizeTrait, make_array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::datatypes::{ArrowNativeType, BinaryType, ByteArrayType, DataType, LargeBinaryType, Utf8Type};
use seamline_core::Result;
use seamline_core::cancel::checkpoint;

use super::{Interval, Numeric, Type};
use crate::error::LIMIT_EXCEEDED;

/// The most bytes of strings in one column of one batch. A view evaluates a batch that exceeds it in halves.
const MAX_COLUMN_BYTES: usize = 256 << 20;
/// The most bytes of one computed value. It is the same on every worker, so that a row of a view always meets one fate.
const MAX_VALUE_BYTES: usize = 64 << 20;

/// A Rust type that a column's values can be read as.
pub trait Input<'a>: Sized {
    fn reader(array: &'a dyn Array) -> impl Fn(usize) -> Self;
}

/// A Rust type that a column can be made of.
pub trait Output: Sized {
    fn collect(ty: Type, values: impl Iterator<Item = Result<Option<Self>>>) -> Result<ArrayRef>;
}

/// Any fixed-width column, whatever its logical type.
pub fn natives<T: ArrowNativeType>(array: &dyn Array) -> ScalarBuffer<T> {
    let data = array.to_data();
    ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len())
}

/// Whether all of a column's decimals fit in so many `bits` with their sign, those that NULLs hide too.
pub fn decimals_fit(array: &dyn Array, bits: u32) -> bool {
    magnitude(&natives::<i128>(array)) >> (bits - 1) == 0
}

/// A number of as many bits as the largest of `values` needs beside its sign. None is further from 0 than it is, plus one.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
pub fn magnitude<T: Copy + Into<i128>>(values: &[T]) -> u128 {
    let (mut lows, mut highs) = (0, 0);
    for &value in values {
        let (low, high) = (value.into() as i64, (value.into() >> 64) as i64);
        (lows, highs) = (lows | low ^ high >> 63, highs | high ^ high >> 63);
    }
    u128::from(highs as u64) << 64 | u128::from(lows as u64)
}

/// The reverse of [`natives`].
pub fn from_natives<T: ArrowNativeType>(ty: Type, values: Vec<T>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    let data = ArrayData::builder(ty.data_type()).len(values.len()).add_buffer(values.into()).nulls(nulls);
    Ok(make_array(data.build()?))
}

/// The NULLs of a column of `len` rows, given which rows they are. Listing those costs the other rows nothing.
fn nulls_at(rows: Vec<usize>, len: usize) -> Option<NullBuffer> {
    (!rows.is_empty()).then(|| {
        let mut is_valid = BooleanBufferBuilder::new(len);
        is_valid.append_n(len, true);
        rows.into_iter().for_each(|row| is_valid.set_bit(row, false));
        is_valid.finish().into()
    })
}

macro_rules! native {
    ($($native:ty => $canonical:expr),*) => {$(
        impl<'a> Input<'a> for $native {
            fn reader(array: &'a dyn Array) -> impl Fn(usize) -> Self {
                let values = natives::<Self>(array);
                move |row| values[row]
            }
        }

        impl Output for $native {
            #[inline]
            fn collect(ty: Type, values: impl Iterator<Item = Result<Option<Self>>>) -> Result<ArrayRef> {
                let (mut natives, mut nulls) = (Vec::with_capacity(values.size_hint().0), Vec::new());
                for value in values {
                    let value = value?;
                    if value.is_none() {
                        nulls.push(natives.len());
                    }
                    natives.push(value.map($canonical).unwrap_or_default());
                }
                let nulls = nulls_at(nulls, natives.len());
                from_natives::<Self>(ty, natives, nulls)
            }
        }
    )*};
}

native!(
    i16 => Self::from, i32 => Self::from, i64 => Self::from, i128 => Self::from,
    f32 => |x| if x.is_nan() { f32::NAN } else { x },
    f64 => |x| if x.is_nan() { f64::NAN } else { x }
);

fn announced<T: ?Sized>(value: &T) -> &T {
    checkpoint(size_of_val(value));
    value
}

impl<'a> Input<'a> for bool {
    fn reader(array: &'a dyn Array) -> impl Fn(usize) -> Self {
        let array = array.as_boolean();
        move |row| array.value(row)
    }
}

impl<'a> Input<'a> for &'a str {
    fn reader(array: &'a dyn Array) -> impl Fn(usize) -> Self {
        let array = array.as_string::<i32>();
        move |row| announced(array.value(row))
    }
}

impl<'a> Input<'a> for &'a [u8] {
    fn reader(array: &'a dyn Array) -> impl Fn(usize) -> Self {
        let large = array.as_binary_opt::<i64>();
        move |row| announced(large.map_or_else(|| array.as_binary::<i32>().value(row), |large| large.value(row)))
    }
}

impl<'a> Input<'a> for Numeric {
    fn reader(array: &'a dyn Array) -> impl Fn(usize) -> Self {
        let array = array.as_binary::<i64>();
        move |row| Self::decode(announced(array.value(row)))
    }
}

impl<'a> Input<'a> for Interval {
    fn reader(array: &'a dyn Array) -> impl Fn(usize) -> Self {
        let array = array.as_binary::<i64>();
        move |row| Self::decode(array.value(row))
    }
}

impl Output for bool {
    fn collect(_: Type, values: impl Iterator<Item = Result<Option<Self>>>) -> Result<ArrayRef> {
        let (mut truths, mut nulls) = (Vec::with_capacity(values.size_hint().0), Vec::new());
        for value in values {
            let value = value?;
            if value.is_none() {
                nulls.push(truths.len());
            }
            truths.push(value.unwrap_or_default());
        }
        Ok(Arc::new(BooleanArray::new(
            BooleanBuffer::collect_bool(truths.len(), |row| truths[row]),
            nulls_at(nulls, truths.len()),
        )))
    }
}

macro_rules! bytes {
    ($($value:ty => $array:ty, $encode:expr;)*) => {$(
        impl Output for $value {
            fn collect(_: Type, values: impl Iterator<Item = Result<Option<Self>>>) -> Result<ArrayRef> {
                collect_bytes::<$array, _>(values.map(|value| value?.map($encode).transpose()))
            }
        }
    )*};
}

bytes! {
    &str => Utf8Type, Ok;
    String => Utf8Type, Ok;
    Cow<'_, str> => Utf8Type, Ok;
    &[u8] => BinaryType, Ok;
    Vec<u8> => BinaryType, Ok;
    [u8; 16] => BinaryType, Ok;
    Interval => LargeBinaryType, |interval| Ok(interval.encode());
}

impl Output for Numeric {
    fn collect(_: Type, values: impl Iterator<Item = Result<Option<Self>>>) -> Result<ArrayRef> {
        write_bytes::<LargeBinaryType, _>(values, Self::encode)
    }
}

/// A column of what `write` appends for each value.
#[inline]
pub fn write_bytes<T: ByteArrayType, V>(
    values: impl Iterator<Item = Result<Option<V>>>,
    mut write: impl FnMut(V, &mut Vec<u8>) -> Result<()>,
) -> Result<ArrayRef> {
    let (mut bytes, mut ends, mut nulls) = (Vec::new(), vec![T::Offset::default()], Vec::new());
    ends.reserve(values.size_hint().0);
    for value in values {
        let start = bytes.len();
        match value? {
            Some(value) => write(value, &mut bytes)?,
            None => nulls.push(ends.len() - 1),
        }
        check_value(0, bytes.len() - start)?;
        check_column(bytes.len())?;
        ends.push(T::Offset::usize_as(bytes.len()));
    }
    let nulls = nulls_at(nulls, ends.len() - 1);
    Ok(Arc::new(GenericByteArray::<T>::new(OffsetBuffer::new(ends.into()), bytes.into(), nulls)))
}

fn collect_bytes<T: ByteArrayType, V: AsRef<T::Native>>(
    values: impl Iterator<Item = Result<Option<V>>>,
) -> Result<ArrayRef> {
    let mut builder = GenericByteBuilder::<T>::with_capacity(values.size_hint().0, 0);
    for value in values {
        let value = value?;
        let length = value.as_ref().map_or(0, |value| AsRef::<[u8]>::as_ref(value.as_ref()).len());
        check_value(0, length).and(check_column(builder.values_slice().len() + length))?;
        builder.append_option(value);
    }
    Ok(Arc::new(builder.finish()))
}

/// Fails if a batch's strings would have too many bytes.
#[inline]
pub fn check_column(bytes: usize) -> Result<()> {
    if bytes <= MAX_COLUMN_BYTES {
        Ok(())
    } else {
        Err(LIMIT_EXCEEDED.error("values are too large: a batch may take 256 MiB"))
    }
}

/// Announces that a value of `bytes` is to grow by `more`, and fails if it would be too large.
#[inline]
pub fn check_value(bytes: usize, more: usize) -> Result<()> {
    if bytes.saturating_add(more) > MAX_VALUE_BYTES {
        return Err(LIMIT_EXCEEDED.error("requested length too large: a value may take 64 MiB"));
    }
    checkpoint(more);
    Ok(())
}

/// The bytes of a column's strings, which is 0 for other types.
pub fn string_bytes(array: &dyn Array) -> usize {
    fn span<O: OffsetSizeTrait>(offsets: &[O]) -> usize {
        (offsets[offsets.len() - 1] - offsets[0]).as_usize()
    }
    match array.data_type() {
        DataType::Utf8 => span(array.as_string::<i32>().value_offsets()),
        DataType::Binary => span(array.as_binary::<i32>().value_offsets()),
        DataType::LargeBinary => span(array.as_binary::<i64>().value_offsets()),
        _ => 0,
    }
}

/// The value of each row of a column or a constant.
pub fn reader<'a, A: Input<'a>>(array: &'a ArrayRef) -> impl Fn(usize) -> Option<A> {
    let (read, nulls, step) = (A::reader(array.as_ref()), array.nulls(), usize::from(array.len() != 1));
    move |row| nulls.is_none_or(|nulls| nulls.is_valid(row * step)).then(|| read(row * step))
}

/// How many rows a function of these columns and constants has.
pub fn length(arguments: &[ArrayRef]) -> usize {
    arguments.iter().map(|array| array.len()).find(|&length| length != 1).unwrap_or(1)
}

/// A call's evaluated arguments, and the type of its result.
#[derive(Clone, Copy)]
pub struct Rows<'a>(pub &'a [ArrayRef], pub Type);

impl<'a> Rows<'a> {
    pub fn each<R: Output>(self, f: impl FnMut(usize) -> Result<Option<R>>) -> Result<ArrayRef> {
        R::collect(self.1, (0..length(self.0)).map(f))
    }

    /// A column of texts, without a string for each: `write` appends that of each row for which `read` has something.
    pub fn texts<V>(
        self,
        read: impl Fn(usize) -> Option<V>,
        mut write: impl FnMut(V, &mut Vec<u8>),
    ) -> Result<ArrayRef> {
        write_bytes::<Utf8Type, _>((0..length(self.0)).map(|row| Ok(read(row))), |value, out| {
            write(value, out);
            Ok(())
        })
    }

    pub fn map<A: Input<'a>, R: Output>(self, mut f: impl FnMut(A) -> Result<R>) -> Result<ArrayRef> {
        let a = reader(&self.0[0]);
        self.each(|row| a(row).map(&mut f).transpose())
    }

    pub fn map2<A: Input<'a>, B: Input<'a>, R: Output>(self, mut f: impl FnMut(A, B) -> Result<R>) -> Result<ArrayRef> {
        let (a, b) = (reader(&self.0[0]), reader(&self.0[1]));
        self.each(|row| a(row).zip(b(row)).map(|(a, b)| f(a, b)).transpose())
    }

    /// Like `map`, for a function that is so quick and harmless that it is also given what NULLs hide.
    pub fn map_all<A: ArrowNativeType, R: ArrowNativeType>(self, f: impl Fn(A) -> R) -> Result<ArrayRef> {
        from_natives(self.1, natives(&self.0[0]).iter().map(|&a| f(a)).collect(), self.0[0].nulls().cloned())
    }

    /// Like `map2`, for a function of decimals that is so quick and harmless that it is also given what NULLs hide.
    pub fn zip(self, f: impl Fn(i128, i128) -> i128) -> Result<ArrayRef> {
        if self.0.iter().any(|array| array.len() == 1 && array.is_null(0)) {
            return self.map2(|a, b| Ok(f(a, b)));
        }
        let values = match (&*natives(&self.0[0]), &*natives(&self.0[1])) {
            (&[a], b) => b.iter().map(|&b| f(a, b)).collect(),
            (a, &[b]) => a.iter().map(|&a| f(a, b)).collect(),
            (a, b) => a.iter().zip(b).map(|(&a, &b)| f(a, b)).collect(),
        };
        let [a, b] = [0, 1].map(|side| self.0[side].nulls().filter(|nulls| nulls.null_count() > 0));
        from_natives::<i128>(self.1, values, NullBuffer::union(a, b))
    }

    /// Like `map2`, for a function that may give NULL.
    pub fn find<A: Input<'a>, B: Input<'a>, R: Output>(
        self,
        mut f: impl FnMut(A, B) -> Result<Option<R>>,
    ) -> Result<ArrayRef> {
        let (a, b) = (reader(&self.0[0]), reader(&self.0[1]));
        self.each(|row| a(row).zip(b(row)).map_or(Ok(None), |(a, b)| f(a, b)))
    }

    pub fn map3<A: Input<'a>, B: Input<'a>, C: Input<'a>, R: Output>(
        self,
        mut f: impl FnMut(A, B, C) -> Result<R>,
    ) -> Result<ArrayRef> {
        let (a, b, c) = (reader(&self.0[0]), reader(&self.0[1]), reader(&self.0[2]));
        self.each(|row| a(row).zip(b(row)).zip(c(row)).map(|((a, b), c)| f(a, b, c)).transpose())
    }

    pub fn map4<A: Input<'a>, B: Input<'a>, C: Input<'a>, D: Input<'a>, R: Output>(
        self,
        mut f: impl FnMut(A, B, C, D) -> Result<R>,
    ) -> Result<ArrayRef> {
        let (a, b, c, d) = (reader(&self.0[0]), reader(&self.0[1]), reader(&self.0[2]), reader(&self.0[3]));
        self.each(|row| a(row).zip(b(row)).zip(c(row).zip(d(row))).map(|((a, b), (c, d))| f(a, b, c, d)).transpose())
    }
}

/// An array for Arrow's kernels, which is a constant if it has one row.
pub struct Operand<'a>(pub &'a ArrayRef);

impl Datum for Operand<'_> {
    fn get(&self) -> (&dyn Array, bool) {
        (self.0.as_ref(), self.0.len() == 1)
    }
}
