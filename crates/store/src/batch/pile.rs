//! A column that is put together from chosen rows of many batches. Values of a fixed width go straight to their places in it.

use arrow::array::{Array, ArrayData, ArrayRef, NullBufferBuilder, UInt32Array, make_array};
use arrow::buffer::{BooleanBuffer, Buffer};
use arrow::compute::concat;
use arrow::datatypes::{ArrowNativeType, DataType};
use arrow::downcast_primitive_array;
use seamline_core::ipc::column_bytes;
use seamline_core::ones::{are_known_ones, ones};
use seamline_core::take::take;

/// Some values of one type.
pub(super) trait Pile: Send + Sync {
    /// Adds some rising `rows` of `column`, and returns their size in bytes. If it has to grow, it makes `room` for so many in all.
    fn add(&mut self, column: &ArrayRef, rows: &[u32], room: usize) -> usize;

    /// All that was added.
    fn finish(self: Box<Self>) -> ArrayRef;
}

/// An empty one.
pub(super) fn of_type(data_type: &DataType) -> Box<dyn Pile> {
    fn fixed<T: ArrowNativeType>(data_type: &DataType) -> Box<dyn Pile> {
        Box::new(Fixed::<T> { data_type: data_type.clone(), values: Vec::new(), nulls: NullBufferBuilder::new(0) })
    }
    match data_type.primitive_width() {
        Some(2) => fixed::<i16>(data_type),
        Some(4) => fixed::<i32>(data_type),
        Some(8) => fixed::<i64>(data_type),
        Some(16) => fixed::<i128>(data_type),
        _ => Box::new(Parts(Vec::new())),
    }
}

struct Fixed<T> {
    data_type: DataType,
    /// None while all are [known ones](seamline_core::ones), as weights and counts mostly are.
    values: Vec<T>,
    nulls: NullBufferBuilder,
}

impl<T: ArrowNativeType> Pile for Fixed<T> {
    fn add(&mut self, column: &ArrayRef, rows: &[u32], room: usize) -> usize {
        let (column, before) = (column.as_ref(), self.nulls.len());
        let buffer = downcast_primitive_array!(column => column.values().inner(), other => unreachable!("{other}"));
        if !(self.values.is_empty() && size_of::<T>() == size_of::<i64>() && are_known_ones(buffer.typed_data())) {
            if self.values.capacity() < before + rows.len() {
                self.values.reserve_exact(room.max(before + rows.len()) - self.values.len());
            }
            self.values.resize(before, T::usize_as(1));
            let values = buffer.typed_data::<T>();
            match *rows {
                [first, .., last] if (last - first) as usize + 1 == rows.len() => {
                    self.values.extend_from_slice(&values[first as usize..=last as usize])
                }
                _ => self.values.extend(rows.iter().map(|&row| values[row as usize])),
            }
        }
        match column.nulls().filter(|nulls| nulls.null_count() > 0) {
            Some(nulls) => {
                let valid = BooleanBuffer::collect_bool(rows.len(), |at| nulls.is_valid(rows[at] as usize));
                self.nulls.append_buffer(&valid.into())
            }
            None => self.nulls.append_n_non_nulls(rows.len()),
        }
        rows.len() * size_of::<T>()
    }

    fn finish(mut self: Box<Self>) -> ArrayRef {
        let (len, nulls) = (self.nulls.len(), self.nulls.finish());
        let values = if self.values.len() < len { ones(len).into_inner() } else { Buffer::from_vec(self.values) };
        let data = ArrayData::builder(self.data_type).len(len).add_buffer(values).nulls(nulls);
        make_array(data.build().expect("a value for each row"))
    }
}

struct Parts(Vec<ArrayRef>);

impl Pile for Parts {
    fn add(&mut self, column: &ArrayRef, rows: &[u32], _: usize) -> usize {
        let is_all = rows.len() == column.len();
        self.0.push(if is_all { column.clone() } else { take(column, &UInt32Array::from(rows.to_vec())) });
        column_bytes(&self.0[self.0.len() - 1])
    }

    fn finish(self: Box<Self>) -> ArrayRef {
        concat(&Vec::from_iter(self.0.iter().map(ArrayRef::as_ref))).expect("parts of the same type")
    }
}
