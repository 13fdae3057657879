//! A few rows, as they travel between workers: one after another, with no header.
//!
//! With many workers, what a view sends any one of them in an epoch is a row or two. A [`Block`](crate::Block) costs
//! microseconds however small it is, and there would be one for each view and pair of workers. This form costs only by
//! the row: the sender writes all owners' rows in one go, and an owner reads all senders' in one go.
//!
//! A row is its partition, its weight, and for each column a value or a mark for NULL, all as `postcard` varints.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayData, ArrayRef, BinaryArray, BooleanArray, NullBufferBuilder, make_array};
use arrow::buffer::{Buffer, MutableBuffer, OffsetBuffer};
use arrow::datatypes::DataType;
use bytes::Bytes;
use seamline_core::plan::SortKey;
use seamline_core::{Changes, Partition};
use serde::{Deserialize, Serialize};

use crate::order::{Column, float_order};
use crate::{Layout, Sorted};

/// Rows of an arrangement, row by row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loose(Bytes);

impl Loose {
    /// One for each of these stretches of `rows`. They share one buffer.
    pub fn split(rows: &Sorted, stretches: impl Iterator<Item = Range<usize>>) -> Vec<Self> {
        let Changes { columns, weights } = rows.changes();
        let columns: Vec<_> = (0..columns.len()).map(|at| Column::new(columns, SortKey::ascending(at))).collect();
        let (mut bytes, mut spans) = (Vec::with_capacity(rows.len() * 4 * (columns.len() + 1)), Vec::new());
        for stretch in stretches {
            let start = bytes.len();
            for row in stretch {
                put(&mut bytes, (rows.partitions()[row], weights[row]));
                for column in &columns {
                    let value = Some(&column.values).filter(|_| !column.is_null(row));
                    match column.width {
                        Some(_) => put(&mut bytes, value.map(|values| values.integer(row))),
                        None => {
                            let string = value.map(|values| values.bytes(row));
                            put(&mut bytes, string.map(<[u8]>::len));
                            bytes.extend_from_slice(string.unwrap_or_default());
                        }
                    }
                }
            }
            spans.push(start..bytes.len());
        }
        // Flow control goes by their lengths, so they must hold no more than those.
        bytes.shrink_to_fit();
        let bytes = Bytes::from(bytes);
        spans.into_iter().map(|span| Self(bytes.slice(span))).collect()
    }

    /// The sum of the rows of all `parts`.
    pub fn merge(layout: &Layout, parts: &[Self]) -> Sorted {
        let (partitions, changes) = Self::concat(layout, parts);
        Sorted::in_partitions(layout, &partitions, &changes)
    }

    /// Those rows one after another, and the partition of each.
    pub(crate) fn concat(layout: &Layout, parts: &[Self]) -> (Vec<Partition>, Changes) {
        let (mut partitions, mut weights) = (Vec::<Partition>::new(), Vec::<i64>::new());
        let mut columns: Vec<_> = layout.types().iter().map(Builder::new).collect();
        for mut rest in parts.iter().map(|part| &part.0[..]) {
            while !rest.is_empty() {
                partitions.push(take(&mut rest));
                weights.push(take(&mut rest));
                columns.iter_mut().for_each(|column| column.read(&mut rest));
            }
        }
        let changes = Changes { columns: columns.into_iter().map(Builder::finish).collect(), weights: weights.into() };
        (partitions, changes)
    }

    /// Its size.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

fn put(bytes: &mut Vec<u8>, value: impl Serialize) {
    *bytes = postcard::to_extend(&value, std::mem::take(bytes)).expect("writing to memory");
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> T {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).expect("rows of this layout");
    value
}

/// One column, as its values are read.
struct Builder<'a> {
    data_type: &'a DataType,
    /// That of its integers, or `None` for byte strings.
    width: Option<usize>,
    values: MutableBuffer,
    lengths: Vec<usize>,
    nulls: NullBufferBuilder,
}

impl<'a> Builder<'a> {
    fn new(data_type: &'a DataType) -> Self {
        let width = data_type.primitive_width().or((*data_type == DataType::Boolean).then_some(1));
        Self { data_type, width, values: MutableBuffer::new(0), lengths: Vec::new(), nulls: NullBufferBuilder::new(0) }
    }

    fn read(&mut self, bytes: &mut &[u8]) {
        let Some(width) = self.width else {
            let string: Option<&[u8]> = take(bytes);
            self.nulls.append(string.is_some());
            self.lengths.push(string.unwrap_or_default().len());
            return self.values.extend_from_slice(string.unwrap_or_default());
        };
        let integer: Option<i128> = take(bytes);
        self.nulls.append(integer.is_some());
        let bits = match (self.data_type, integer.unwrap_or_default()) {
            (DataType::Float32, order) => (float_order((order as i64) << 32) >> 32).into(),
            (DataType::Float64, order) => float_order(order as i64).into(),
            (_, integer) => integer,
        };
        self.values.extend_from_slice(&bits.to_le_bytes()[..width]);
    }

    fn finish(mut self) -> ArrayRef {
        let (len, nulls, values) = (self.nulls.len(), self.nulls.finish(), Buffer::from(self.values));
        if *self.data_type == DataType::Boolean {
            return Arc::new(BooleanArray::new(values.iter().map(|&byte| byte == 1).collect(), nulls));
        }
        if self.width.is_none() {
            let strings = BinaryArray::new(OffsetBuffer::from_lengths(self.lengths), values, nulls);
            return arrow::compute::cast(&strings, self.data_type).expect("byte strings");
        }
        let data = ArrayData::builder(self.data_type.clone()).len(len).add_buffer(values).nulls(nulls);
        make_array(data.build().expect("a value for each row"))
    }
}
