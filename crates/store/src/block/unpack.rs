//! From rows of many blocks to one batch, with no copy in between.

use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayData, ArrayRef, BooleanArray, BooleanBufferBuilder, GenericByteArray, NullArray, UInt32Array, make_array,
};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::datatypes::{ArrowNativeType, BinaryType, ByteArrayType, DataType, LargeBinaryType, Utf8Type};
use seamline_core::ones::ones;
use seamline_core::{Changes, Partition, dictionary};

use super::Block;
use crate::order::{Values, float_order};
use crate::packed::{Dictionary, FEW_ROWS, Integers, Places, Prefix};
use crate::{Layout, Sorted};

/// A dictionary is worth passing on if it has fewer entries than its rows over this.
const ROWS_PER_ENTRY: usize = 4;
/// The most distinct texts of a column that is merged by its codes, and the length of the longest.
const MAX_LABELS: usize = 256;
const MAX_LABEL_BYTES: usize = 256;
/// The strings of rows that are this wide are measured before they are unpacked.
const MEASURED_ROW_BYTES: usize = 4 << 10;

/// Some rows of a block. Each range has a *lead*, which sorts before its rows' columns: their partition, say.
#[derive(Clone)]
pub(crate) struct Pick<L> {
    pub block: Block,
    pub ranges: Vec<(L, Range<u32>)>,
}

impl<L> Pick<L> {
    pub fn rows(&self) -> impl ExactSizeIterator<Item = Range<usize>> + Clone {
        self.ranges.iter().map(|(_, rows)| rows.start as usize..rows.end as usize)
    }
}

impl Pick<Partition> {
    /// Whether both have rows, and its last comes before the first of `next`, as with the blocks of one run.
    fn lies_before(&self, next: &Self, layout: &Layout) -> bool {
        self.ranges.last().zip(next.ranges.first()).is_some_and(|((ours, last), (theirs, first))| {
            let by_row = || {
                let [ours, theirs] = [self, next].map(|pick| pick.block.columns(layout.order()));
                ours.compare(last.end as usize - 1, &theirs, first.start as usize)
            };
            !last.is_empty() && !first.is_empty() && ours.cmp(theirs).then_with(by_row).is_lt()
        })
    }
}

/// The picked rows one after another, and the lead of each. If only some columns are `wanted`, the others keep their
/// places as arrays of the type `Null`.
pub(crate) fn unpack<L: Copy>(layout: &Layout, picks: &[Pick<L>], wanted: Option<&[usize]>) -> (Vec<L>, Changes) {
    let picked = Picked::new(picks);
    let (mut leads, len) = (Vec::with_capacity(picked.len + FEW_ROWS), picked.len);
    for (lead, rows) in picks.iter().flat_map(|pick| &pick.ranges) {
        let end = leads.len() + rows.len();
        // Too many and then fewer is quicker than a loop whose length can't be guessed.
        leads.extend([*lead; FEW_ROWS]);
        if rows.len() > FEW_ROWS {
            leads.resize(end, *lead);
        }
        leads.truncate(end);
    }
    let column = |(column, data_type)| match wanted {
        Some(wanted) if !wanted.contains(&column) => Arc::new(NullArray::new(len)),
        _ => picked.column(column, data_type),
    };
    let columns = layout.types().iter().enumerate().map(column).collect();
    let weights = picked.weights();
    (leads, Changes { columns, weights })
}

/// The same rows, without their leads. A column of strings stays dictionary-encoded where that saves work.
pub(crate) fn unpack_encoded<L>(layout: &Layout, picks: &[Pick<L>], wanted: &[usize]) -> Changes {
    // A block of a wide table has a few hundred rows, and getting to them takes two cache misses for each column. These overlap them.
    let each_column = || wanted.iter().flat_map(|&column| picks.iter().map(move |pick| (column, pick)));
    each_column().for_each(|(column, pick)| pick.block.prefetch_column_footer(column));
    let picked = Picked::new(picks);
    for (column, pick) in each_column() {
        pick.rows().take(1).for_each(|rows| pick.block.prefetch_values(column, rows.start));
    }
    let column = |(column, data_type): (usize, &DataType)| match data_type {
        _ if !wanted.contains(&column) => Some(Arc::new(NullArray::new(picked.len)) as ArrayRef),
        DataType::Utf8 => picked.encoded::<Utf8Type>(column),
        DataType::Binary => picked.encoded::<BinaryType>(column),
        _ => None,
    };
    let columns = layout.types().iter().enumerate().map(|it| column(it).unwrap_or_else(|| picked.column(it.0, it.1)));
    Changes { columns: columns.collect(), weights: picked.weights() }
}

/// The sum of the picked rows, as if they had no columns but those `wanted`.
pub(crate) fn unpack_sorted(layout: &Layout, picks: &[Pick<Partition>], wanted: Option<&[usize]>) -> Sorted {
    let (partitions, changes) = unpack(layout, picks, wanted);
    match wanted {
        None if picks.is_sorted_by(|a, b| a.lies_before(b, layout)) => Sorted::trusted(partitions, changes),
        _ => Sorted::in_partitions(layout, &partitions, &changes),
    }
}

/// The sum of the picked rows, only to be packed again. A column of a few distinct texts stays dictionary-encoded on the way.
pub(crate) fn unpack_to_repack(layout: &Layout, picks: &[Pick<Partition>]) -> Sorted {
    let (picked, types) = (Picked::new(picks), layout.types().iter().enumerate());
    let labels = Vec::from_iter(types.map(|(column, it)| (*it == DataType::Utf8).then(|| picked.labels(column))?));
    let others = Vec::from_iter((0..labels.len()).filter(|&column| labels[column].is_none()));
    let (partitions, mut changes) = unpack(layout, picks, Some(&others));
    changes.columns = labels.into_iter().zip(changes.columns).map(|(labels, plain)| labels.unwrap_or(plain)).collect();
    match picks {
        [_] => Sorted::trusted(partitions, changes),
        _ => Sorted::in_partitions(layout, &partitions, &changes),
    }
}

struct Picked<'a> {
    blocks: Vec<(&'a Block, Places)>,
    len: usize,
    /// Each row with the index of its block, if blocks have few, as after a lookup. Every access then misses the processor's
    /// cache, so each kind is made for all rows in one tight loop, where the misses overlap.
    scattered: Option<Vec<(u32, u32)>>,
}

impl<'a> Picked<'a> {
    fn new<L>(picks: &'a [Pick<L>]) -> Self {
        let blocks: Vec<_> = picks.iter().map(|pick| (&pick.block, Places::of(pick.rows()))).collect();
        let len = blocks.iter().map(|(_, places)| places.len()).sum();
        let scattered = (blocks.len() > FEW_ROWS && len < blocks.len() * FEW_ROWS).then(|| {
            let mut rows = Vec::with_capacity(len);
            (0..).zip(&blocks).for_each(|(block, (_, places))| places.for_each(|row| rows.push((block, row as u32))));
            rows
        });
        Self { blocks, len, scattered }
    }

    fn column(&self, column: usize, data_type: &DataType) -> ArrayRef {
        let nulls = self.nulls(column);
        let values = match (data_type, data_type.primitive_width()) {
            (DataType::Utf8, _) => return self.strings::<Utf8Type>(column, nulls),
            (DataType::Binary, _) => return self.strings::<BinaryType>(column, nulls),
            (DataType::LargeBinary, _) => return self.strings::<LargeBinaryType>(column, nulls),
            (DataType::Boolean, _) => {
                return Arc::new(BooleanArray::new(self.narrow(column, |v| v == 1).into(), nulls));
            }
            (DataType::Float32, _) => Buffer::from_vec(self.narrow(column, |v| (float_order(v << 32) >> 32) as i32)),
            (DataType::Float64, _) => Buffer::from_vec(self.narrow(column, float_order)),
            (_, Some(2)) => Buffer::from_vec(self.narrow(column, |value| value as i16)),
            (_, Some(4)) => Buffer::from_vec(self.narrow(column, |value| value as i32)),
            (_, Some(8)) => Buffer::from_vec(self.narrow(column, |value| value)),
            _ => Buffer::from_vec(self.decimals(column)),
        };
        let data = ArrayData::builder(data_type.clone()).len(self.len).add_buffer(values).nulls(nulls);
        make_array(data.build().expect("a value for each row"))
    }

    fn weights(&self) -> ScalarBuffer<i64> {
        match self.blocks.iter().all(|(block, _)| block.constant_weight() == Some(1)) {
            true => ones(self.len),
            false => self.integers(Block::weights, |weight| weight).into(),
        }
    }

    fn nulls(&self, column: usize) -> Option<NullBuffer> {
        self.blocks.iter().find(|(block, _)| block.nulls(column).is_some())?;
        let mut builder = BooleanBufferBuilder::new(self.len);
        for (block, places) in &self.blocks {
            match (block.nulls(column), places) {
                (None, _) => builder.append_n(places.len(), true),
                (Some(nulls), Places::Rows(rows)) => {
                    rows.iter().for_each(|&row| builder.append(nulls.is_valid(row as usize)))
                }
                (Some(nulls), Places::Ranges(ranges)) => ranges.iter().for_each(|rows| {
                    builder
                        .append_packed_range(nulls.offset() + rows.start..nulls.offset() + rows.end, nulls.validity())
                }),
            }
        }
        Some(NullBuffer::new(builder.finish())).filter(|nulls| nulls.null_count() > 0)
    }

    fn narrow<T: Clone + Default>(&self, column: usize, convert: impl Fn(i64) -> T + Copy) -> Vec<T> {
        self.integers(
            |block| match block.values(column) {
                Values::Packed(integers) => integers,
                _ => panic!("a block of another layout"),
            },
            convert,
        )
    }

    fn integers<T: Clone + Default>(&self, of: impl Fn(&Block) -> Integers, convert: impl Fn(i64) -> T) -> Vec<T> {
        let planes = Vec::from_iter(self.blocks.iter().map(|(block, _)| of(block)));
        if let Some(rows) = &self.scattered {
            return rows.iter().map(|&(block, row)| convert(planes[block as usize].get(row as usize))).collect();
        }
        let mut values = vec![T::default(); self.len];
        let mut rest = &mut values[..];
        for (index, (_, places)) in self.blocks.iter().enumerate() {
            // A wide table's block has too few bytes of a column for the processor to start fetching ahead by itself.
            if let Some((_, Places::Ranges(next))) = self.blocks.get(index + 1)
                && let Some(rows) = next.first()
            {
                planes[index + 1].prefetch(rows.clone());
            }
            places.unpack(planes[index], &mut rest, &convert);
        }
        values
    }

    fn decimals(&self, column: usize) -> Vec<i128> {
        if self.blocks.iter().all(|(block, _)| matches!(block.values(column), Values::Packed(_))) {
            return self.narrow(column, i128::from);
        }
        let mut values = Vec::with_capacity(self.len);
        for (block, places) in &self.blocks {
            let halves = block.values(column);
            places.for_each(|row| values.push(halves.integer(row)));
        }
        values
    }

    /// A column of strings as codes into its blocks' dictionaries, if all have one and those are small.
    fn encoded<T: ByteArrayType>(&self, column: usize) -> Option<ArrayRef> {
        let dictionary = |(block, _): &(&'a Block, _)| match block.values(column) {
            Values::PackedStrings(strings) => strings.dictionary(),
            _ => None,
        };
        let dictionaries: Vec<_> = self.blocks.iter().map(dictionary).collect::<Option<_>>()?;
        if dictionaries.iter().map(|(_, entries)| entries.len()).sum::<usize>() * ROWS_PER_ENTRY >= self.len {
            return None;
        }
        let (mut codes, mut lengths, mut bytes) = (vec![0; self.len], Vec::new(), Vec::new());
        let mut rest = &mut codes[..];
        for ((_, places), (own, entries)) in self.blocks.iter().zip(dictionaries) {
            let first = lengths.len() as u32;
            places.unpack(own, &mut rest, |code| first + code as u32);
            lengths.extend(entries.inspect(|entry| bytes.extend_from_slice(entry)).map(<[u8]>::len));
        }
        let values = GenericByteArray::<T>::new(OffsetBuffer::from_lengths(lengths), bytes.into(), None);
        Some(dictionary::encode(UInt32Array::new(codes.into(), self.nulls(column)), Arc::new(values)))
    }

    /// A column of text as codes into one dictionary, unless it has over [`MAX_LABELS`] values, or a large block has no dictionary.
    fn labels(&self, column: usize) -> Option<ArrayRef> {
        let (mut all, mut codes) = (Dictionary::new(), vec![0; self.len]);
        let mut rest = &mut codes[..];
        for (block, places) in &self.blocks {
            let Values::PackedStrings(strings) = block.values(column) else { return None };
            let mut code = |buffer: &'a [u8]| {
                let code = (buffer.len() <= MAX_LABEL_BYTES).then(|| all.code(Prefix { buffer, len: buffer.len() }));
                code.filter(|&code| (code as usize) < MAX_LABELS)
            };
            if let Some((own, entries)) = strings.dictionary() {
                let of_entries: Vec<_> = entries.map(code).collect::<Option<_>>()?;
                places.unpack(own, &mut rest, |entry| of_entries[entry as usize]);
            } else {
                let rows = Some(0..block.rows()).filter(|rows| rows.len() <= MAX_LABELS)?;
                let of_rows: Vec<_> = rows.map(|row| code(strings.get(row))).collect::<Option<_>>()?;
                places.for_each(|row| *rest.split_off_first_mut().expect("room") = of_rows[row]);
            }
        }
        let offsets = OffsetBuffer::from_lengths(all.entries.iter().map(|entry| entry.len()));
        let values = GenericByteArray::<Utf8Type>::new(offsets, all.entries.concat().into(), None);
        Some(dictionary::encode(UInt32Array::new(codes.into(), self.nulls(column)), Arc::new(values)))
    }

    fn strings<T: ByteArrayType>(&self, column: usize, nulls: Option<NullBuffer>) -> ArrayRef {
        let (mut offsets, mut bytes) = (vec![T::Offset::default(); self.len + 1], Vec::new());
        let mut ends = &mut offsets[1..];
        let planes = self.blocks.iter().map(|(block, _)| match block.values(column) {
            Values::PackedStrings(strings) => strings,
            _ => panic!("a block of another layout"),
        });
        let planes = Vec::from_iter(planes);
        if let Some(rows) = &self.scattered {
            let strings = Vec::from_iter(rows.iter().map(|&(block, row)| planes[block as usize].get(row as usize)));
            black_box(strings.iter().filter_map(|string| string.first()).fold(0, |all, first| all ^ first));
            bytes.reserve_exact(strings.iter().map(|string| string.len()).sum());
            for (string, end) in strings.into_iter().zip(ends) {
                bytes.extend_from_slice(string);
                *end = T::Offset::usize_as(bytes.len());
            }
        } else {
            // A buffer that grew by doubling would take three times its bytes meanwhile.
            let wide =
                planes.iter().zip(&self.blocks).filter(|(_, (block, _))| block.row_bytes() >= MEASURED_ROW_BYTES);
            let mut wide_bytes = 0;
            wide.for_each(|(strings, (_, places))| places.for_each(|row| wide_bytes += strings.get(row).len()));
            bytes.reserve_exact(wide_bytes);
            for (strings, (_, places)) in planes.into_iter().zip(&self.blocks) {
                strings.unpack(places, &mut bytes, ends.split_off_mut(..places.len()).expect("room"));
            }
        }
        Arc::new(GenericByteArray::<T>::new(OffsetBuffer::new(offsets.into()), bytes.into(), nulls))
    }
}
