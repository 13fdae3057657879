//! The one form in which an arrangement's rows are kept and sent: in the bucket, in memory and between workers.
//!
//! A block is sorted rows, column by column. Each column is bit-packed with no codec on top, so it is
//! searched in place, and a read unpacks only the columns and rows that it wants.
//!
//! ```text
//!   column 0 | column 1 | ... | weights | 8 spare bytes | footer | the footer's length (3 bytes) | version (1 byte)
//! ```
//!
//! The footer is stored by position, as names would take more room than many blocks' rows. A new type or encoding is a new variant.
//! Any other change takes a new [`VERSION`], and the old one must stay readable, as a block may never be rewritten. A block may also be
//! stored in [`pages`].

mod check;
mod padding;
mod pages;
mod unpack;

use std::cmp::Ordering;
use std::fmt;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use bytes::Bytes;
use seamline_core::dictionary::as_encoded;
use seamline_core::ipc::column_bytes;
use seamline_core::ones::are_known_ones;
use seamline_core::plan::SortKey;
use seamline_core::{Partition, Result, SqlState};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use self::padding::Padding;
pub(crate) use self::pages::Paged;
pub use self::pages::Paging;
pub(crate) use self::unpack::{Pick, unpack, unpack_encoded, unpack_sorted, unpack_to_repack};
use crate::order::{Column, Columns, Values};
use crate::packed::{Dictionary, Integers, Plane, StringPlanes, prefetch};
use crate::{Key, Layout, Sorted};

/// The version of the footer, which is the top byte of the four that end a block.
const VERSION: u32 = 0;
const FOOTER_LENGTH_BITS: u32 = 24;

/// The length to which the highest key of a block is cut, if it is far longer.
const HIGHEST_KEY_BYTES: usize = 256;

/// The rows between two running totals of the weights.
const TOTAL_EVERY: usize = 128;
/// A row counts for its block's average size, unless some row of the block may be over this many times as large.
const UNEVEN_FACTOR: usize = 3;

/// [`Sorted`] rows, packed. Copies share their bytes.
#[derive(Clone)]
pub struct Block(Arc<Contents>, Option<Arc<Padding>>);

struct Contents {
    bytes: Bytes,
    footer: Footer,
    /// For each column up to the last that has any.
    nulls: Vec<Option<NullBuffer>>,
    running_totals: OnceLock<Vec<i64>>,
    /// Whether a row may be so much wider than the average that its size has to be looked up.
    is_uneven: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct Footer {
    size: Size,
    /// Each partition that has rows, and where they end.
    #[serde(serialize_with = "as_slice", deserialize_with = "by_way_of_vec")]
    partitions: PartitionEnds,
    columns: Vec<PackedColumn>,
    weights: Plane,
}

/// A cached block has few partitions, which need no allocation of their own: see [`Key`].
type PartitionEnds = SmallVec<[(Partition, usize); 4]>;

fn as_slice<S: Serializer>(ends: &[(Partition, usize)], serializer: S) -> Result<S::Ok, S::Error> {
    ends.serialize(serializer)
}

fn by_way_of_vec<'de, D: Deserializer<'de>>(deserializer: D) -> Result<PartitionEnds, D::Error> {
    Vec::deserialize(deserializer).map(|ends| PartitionEnds::from_slice(&ends))
}

#[derive(Clone, Serialize, Deserialize)]
struct PackedColumn {
    #[serde(with = "seamline_core::stored_type")]
    data_type: DataType,
    /// Where the bitmap of the rows that have values starts, unless all have.
    validity: Option<usize>,
    encoding: Encoding,
}

#[derive(Clone, Serialize, Deserialize)]
enum Encoding {
    /// Anything of a fixed width, as the integer that sorts as it does.
    Integers(Plane),
    /// Decimals beyond 64 bits.
    Halves {
        high: Plane,
        low: Plane,
    },
    Strings(StringPlanes),
}

/// What some rows come to.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Size {
    pub rows: u64,
    /// With just the `columns` that they were written with: see [`Self::bytes_in`].
    pub unpacked_bytes: u64,
    /// How many columns that is.
    pub columns: u32,
    /// The sum of the weights.
    pub net_rows: i64,
    /// The rows with negative weights.
    pub retractions: u64,
}

impl Block {
    /// Packs the rows.
    pub fn pack(sorted: &Sorted) -> Self {
        let (changes, mut bytes) = (sorted.changes(), Vec::with_capacity(sorted.len() * 4 + 256));
        let pack_column = |column| PackedColumn::pack(&changes.columns, column, &mut bytes);
        let footer = Footer {
            size: Size {
                rows: sorted.len() as u64,
                unpacked_bytes: decoded_bytes(sorted) as u64,
                columns: changes.columns.len() as u32,
                net_rows: changes.net_rows(),
                retractions: match are_known_ones(&changes.weights) {
                    true => 0,
                    false => changes.weights.iter().map(|&weight| weight as u64 >> 63).sum(),
                },
            },
            partitions: sorted.by_partition().map(|(partition, rows)| (partition, rows.end)).collect(),
            columns: (0..changes.columns.len()).map(pack_column).collect(),
            weights: Plane::pack(&changes.weights, None, &mut bytes),
        };
        Self::seal(bytes, footer)
    }

    /// The block whose columns and weights are in `bytes`.
    fn seal(bytes: Vec<u8>, footer: Footer) -> Self {
        let mut bytes = footer.append_to(bytes);
        bytes.shrink_to_fit();
        Self::new(bytes.into(), footer)
    }

    /// A copy in a buffer of just its size, for the cache. An allocator may shrink a buffer without freeing any of it.
    pub(crate) fn trimmed(self) -> Self {
        match Arc::try_unwrap(self.0) {
            Ok(Contents { bytes, footer, .. }) => Self::new(Bytes::copy_from_slice(&bytes), footer),
            Err(shared) => Self(shared, self.1),
        }
    }

    /// The sum of some blocks.
    pub fn merge(layout: &Layout, blocks: &[Self]) -> Sorted {
        Self::merge_within(layout, blocks, 0..Partition::MAX)
    }

    /// The same, of their rows in some partitions.
    pub fn merge_within(layout: &Layout, blocks: &[Self], partitions: Range<Partition>) -> Sorted {
        let pick = |block: &Self| {
            let ranges =
                block.partitions_from(partitions.start).take_while(|(partition, _)| *partition < partitions.end);
            let ranges =
                Vec::from_iter(ranges.map(|(partition, rows)| (partition, rows.start as u32..rows.end as u32)));
            (!ranges.is_empty()).then(|| Pick { block: block.clone(), ranges })
        };
        unpack_sorted(layout, &blocks.iter().filter_map(pick).collect::<Vec<_>>(), None)
    }

    /// The same rows with the opposite weights, without any padding. Its columns are copied as they are, packed.
    pub(crate) fn negated(&self) -> Self {
        let (weights, mut bytes) = (self.weights(), self.0.bytes[..self.0.footer.weights.start()].to_vec());
        let weights = Vec::from_iter((0..self.rows()).map(|row| weights.get(row).wrapping_neg()));
        let weights = Plane::pack(&weights, None, &mut bytes);
        Self::seal(bytes, Footer { size: self.size().negated(), weights, ..self.0.footer.clone() })
    }

    /// The number of rows.
    pub fn rows(&self) -> usize {
        self.0.footer.size.rows as usize
    }

    /// What its rows take in memory once they are unpacked.
    pub fn unpacked_bytes(&self) -> usize {
        self.size().unpacked_bytes as usize + self.rows() * self.padding_bytes()
    }

    /// The same, for its average row.
    pub(crate) fn row_bytes(&self) -> usize {
        self.unpacked_bytes().div_ceil(self.rows().max(1))
    }

    /// About what the rows in some `ranges` take once they are unpacked: never a small part of what they really take.
    pub(crate) fn bytes_of(&self, ranges: impl Iterator<Item = Range<usize>> + Clone) -> usize {
        let (Contents { bytes, footer, is_uneven, .. }, rows) =
            (&*self.0, ranges.clone().map(|it| it.len()).sum::<usize>());
        if !is_uneven {
            return rows * self.row_bytes();
        }
        let of_strings =
            |planes: StringPlanes| ranges.clone().map(|rows| planes.of(bytes).bytes_of(rows)).sum::<usize>();
        let fixed_bytes = (footer.columns.len() + 1) * size_of::<i64>() + self.padding_bytes();
        rows * fixed_bytes + footer.strings().map(of_strings).sum::<usize>()
    }

    /// Its packed form.
    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// The block whose packed form is `bytes`, which have passed a checksum or come from a peer.
    pub(crate) fn open(bytes: Bytes) -> Result<Self> {
        let is_paged = bytes.last().is_some_and(|&version| u32::from(version) == pages::VERSION);
        let bytes = if is_paged { pages::put_together(&bytes).unwrap_or_default() } else { bytes };
        let footer = bytes.split_last_chunk().and_then(|(rest, end)| {
            let end = Some(u32::from_le_bytes(*end)).filter(|end| end >> FOOTER_LENGTH_BITS == VERSION)?;
            let len = end % (1 << FOOTER_LENGTH_BITS);
            postcard::from_bytes(&rest[rest.len().checked_sub(len as usize)?..]).ok()
        });
        let footer = footer.filter(|footer: &Footer| footer.fits(bytes.len()));
        Ok(Self::new(bytes, footer.ok_or_else(|| SqlState::CORRUPT.error("a block's footer is malformed"))?))
    }

    /// About what it takes in memory, in bytes, with its decoded footer.
    pub(crate) fn memory_bytes(&self) -> usize {
        let Contents { bytes, footer, nulls, .. } = &*self.0;
        let lists = size_of_val(&*footer.partitions) + size_of_val(&*footer.columns) + size_of_val(&**nulls);
        // Allocators round a size up to a class, of which there are about four between two powers of two.
        size_of::<Contents>() + bytes.len().next_multiple_of(bytes.len().next_power_of_two().div_ceil(8)) + lists
    }

    pub(crate) fn size(&self) -> Size {
        self.0.footer.size
    }

    /// Each partition that has rows, with them.
    pub fn partitions(&self) -> impl Iterator<Item = (Partition, Range<usize>)> {
        self.partitions_from(0)
    }

    /// From its first partition to its last.
    pub(crate) fn span(&self) -> Range<Partition> {
        let partitions = &self.0.footer.partitions;
        partitions.first().zip(partitions.last()).map_or(0..0, |(first, last)| first.0..last.0 + 1)
    }

    /// Each partition from `first` on that has rows, with them.
    pub(crate) fn partitions_from(&self, first: Partition) -> impl Iterator<Item = (Partition, Range<usize>)> {
        let partitions = &self.0.footer.partitions;
        let skipped = partitions.partition_point(|&(partition, _)| partition < first);
        let mut start = skipped.checked_sub(1).map_or(0, |last| partitions[last].1);
        partitions[skipped..].iter().map(move |&(partition, end)| (partition, std::mem::replace(&mut start, end)..end))
    }

    /// Its rows, to search and compare in place by some leading columns of their order.
    pub(crate) fn columns(&self, order: &[SortKey]) -> Columns<'_> {
        Columns(order.iter().map(|&by| self.column(by)).collect())
    }

    /// The first of `rows`, which are of `partition`, that is not below `bound` in `order`. Its first `key_columns` mostly
    /// decide, and a wide row's others then aren't looked at.
    pub(crate) fn first_from(
        &self,
        (order, key_columns): (&[SortKey], usize),
        partition: Partition,
        rows: Range<usize>,
        bound: &Key,
    ) -> usize {
        let last_key = || self.columns(&order[..key_columns]).key_within(partition, rows.end - 1, bound.len());
        match partition.cmp(&bound.partition()) {
            Ordering::Less => rows.end,
            Ordering::Equal if !bound.is_start() && !rows.is_empty() => {
                let side = |column: Column| {
                    let string_is = |row, side| bound.side_of_string(&column, row).filter(|own| *own == side);
                    let by_strings =
                        || string_is(rows.start, Ordering::Greater).or_else(|| string_is(rows.end - 1, Ordering::Less));
                    column.side_of(bound).or_else(by_strings)
                };
                match order.first().and_then(|&by| side(self.column(by))) {
                    Some(Ordering::Less) => rows.end,
                    Some(_) => rows.start,
                    None if last_key().successor() <= *bound => rows.end,
                    None => self.columns(order).first_from(partition, rows, bound),
                }
            }
            _ => rows.start,
        }
    }

    /// Its rows, by one column.
    #[inline]
    pub(crate) fn column(&self, by: SortKey) -> Column<'_> {
        Column::of(self.values(by.column), self.data_type(by.column), self.nulls(by.column), by)
    }

    /// The type in which a column was written. Its arrangement may have a wider one by now.
    #[inline]
    fn data_type(&self, column: usize) -> &DataType {
        let (contents, column) = self.source(column);
        &contents.footer.columns[column].data_type
    }

    /// Whether a column may have a value between a floor and a ceiling. Only packed integers can say no.
    pub(crate) fn may_overlap(&self, column: usize, ends: &[Option<ArrayRef>; 2]) -> bool {
        let Values::Packed(values) = self.values(column) else { return true };
        let is_comparable = |end: &&ArrayRef| end.data_type() == self.data_type(column) && end.is_valid(0);
        let integer = |end| Column::new(std::slice::from_ref(end), SortKey::ascending(0)).values.integer(0);
        let ([floor, ceiling], (least, most)) =
            (ends.each_ref().map(|end| end.as_ref().filter(is_comparable).map(integer)), values.bounds());
        floor.is_none_or(|floor| floor <= most) && ceiling.is_none_or(|ceiling| least <= ceiling)
    }

    /// The highest key in any partition, as a place in partition 0.
    /// For a long key it is a short bound above that, as runs keep it, and so does each partition of a backfill.
    pub(crate) fn highest_key(&self, layout: &Layout) -> Option<Key> {
        let keys = self.columns(layout.key());
        let abbreviated = |row| (keys.0.first().map(|column| column.abbreviated(row)), row);
        let last_rows = self.partitions().map(|(_, rows)| abbreviated(rows.end - 1));
        last_rows.max_by(|a, b| a.0.cmp(&b.0).then_with(|| keys.compare(a.1, &keys, b.1))).map(|(_, row)| {
            let key = keys.key(0, row);
            if key.memory_bytes() > 2 * HIGHEST_KEY_BYTES { key.upper_bound(HIGHEST_KEY_BYTES) } else { key }
        })
    }

    /// No decimal sum in it is further from 0 than this, which is `u64::MAX` if one may be further still.
    pub fn max_sum(&self, layout: &Layout) -> u64 {
        let of = |column| match self.integers(column).map(Integers::bounds) {
            Some((least, most)) => least.unsigned_abs().max(most.unsigned_abs()).try_into().unwrap_or(u64::MAX),
            None => u64::MAX,
        };
        let sums = layout.first_sum()..layout.types().len();
        sums.filter(|&column| matches!(layout.types()[column], DataType::Decimal128(..))).map(of).max().unwrap_or(0)
    }

    /// A column's values, if they are packed as integers.
    pub(crate) fn integers(&self, column: usize) -> Option<Integers<'_>> {
        if let Values::Packed(integers) = self.values(column) { Some(integers) } else { None }
    }

    /// The weight of each of its rows, if all have the same.
    pub(crate) fn constant_weight(&self) -> Option<i64> {
        self.weights().constant()
    }

    /// Whether a row's weight may be further from 0 than `limit`.
    pub(crate) fn may_outweigh(&self, limit: u64) -> bool {
        let (least, most) = self.weights().bounds();
        least.unsigned_abs().max(most.unsigned_abs()) > limit.into()
    }

    /// The sum of some rows' weights, at a cost that doesn't grow with their number.
    #[inline]
    pub(crate) fn weight_of(&self, rows: Range<usize>) -> i64 {
        let weights = self.weights();
        let sum = |rows: Range<usize>| rows.map(|row| weights.get(row)).fold(0, i64::wrapping_add);
        match weights.constant() {
            Some(weight) => weight.wrapping_mul(rows.len() as i64),
            None if rows.len() <= TOTAL_EVERY => sum(rows),
            None => {
                let totals = self.0.running_totals.get_or_init(|| {
                    let stretches = (0..self.rows() / TOTAL_EVERY).map(|n| sum(n * TOTAL_EVERY..(n + 1) * TOTAL_EVERY));
                    let add = |total: &mut i64, weight| Some(std::mem::replace(total, total.wrapping_add(weight)));
                    stretches.chain([0]).scan(0, add).collect()
                });
                let before = |row: usize| totals[row / TOTAL_EVERY].wrapping_add(sum(row - row % TOTAL_EVERY..row));
                before(rows.end).wrapping_sub(before(rows.start))
            }
        }
    }

    fn new(bytes: Bytes, footer: Footer) -> Self {
        let rows = footer.size.rows as usize;
        let nulls_at = |start: usize| NullBuffer::new(BooleanBuffer::new(bytes.slice(start..).into(), 0, rows));
        let nullable = footer.columns.iter().rposition(|column| column.validity.is_some()).map_or(0, |last| last + 1);
        let nulls = footer.columns[..nullable].iter().map(|column| column.validity.map(nulls_at)).collect();
        let widest = footer.strings().map(|planes| planes.longest).fold(0, usize::saturating_add);
        let is_uneven = widest / UNEVEN_FACTOR > footer.size.unpacked_bytes as usize / rows.max(1);
        Self(Arc::new(Contents { bytes, footer, nulls, running_totals: OnceLock::new(), is_uneven }), None)
    }

    /// Has the processor start to fetch the part of its decoded footer that says where a column's values lie.
    #[inline]
    pub(crate) fn prefetch_column_footer(&self, column: usize) {
        let (Contents { footer, nulls, .. }, column) = self.source(column);
        footer.columns.get(column).into_iter().for_each(prefetch);
        nulls.get(column).into_iter().for_each(prefetch);
    }

    /// The same for a column's first values from a `row` on, and for which of those are NULL.
    #[inline]
    fn prefetch_values(&self, column: usize, row: usize) {
        const ROWS: usize = 64;
        let rows = row..self.rows().min(row + ROWS);
        match self.values(column) {
            Values::Packed(integers) => integers.prefetch(rows),
            Values::PackedStrings(strings) => strings.prefetch(rows),
            _ => {}
        }
        self.nulls(column).and_then(|nulls| nulls.validity().get(row / 8)).into_iter().for_each(prefetch);
    }

    fn nulls(&self, column: usize) -> Option<&NullBuffer> {
        let (contents, column) = self.source(column);
        contents.nulls.get(column)?.as_ref()
    }

    fn values(&self, column: usize) -> Values<'_> {
        let (Contents { bytes, footer, .. }, column) = self.source(column);
        match footer.columns[column].encoding {
            Encoding::Integers(plane) => Values::Packed(plane.of(bytes)),
            Encoding::Halves { high, low } => Values::PackedHalves(high.of(bytes), low.of(bytes)),
            Encoding::Strings(planes) => Values::PackedStrings(planes.of(bytes)),
        }
    }

    #[inline]
    fn weights(&self) -> Integers<'_> {
        self.0.footer.weights.of(&self.0.bytes)
    }
}

impl Footer {
    /// Ends the block whose columns and weights `bytes` end with.
    fn append_to(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        bytes.extend([0; 8]);
        let footer_start = bytes.len();
        let mut bytes = postcard::to_extend(self, bytes).expect("writing to memory");
        let len = bytes.len() - footer_start;
        assert!(len >> FOOTER_LENGTH_BITS == 0, "a footer of {len} bytes");
        bytes.extend((VERSION << FOOTER_LENGTH_BITS | len as u32).to_le_bytes());
        bytes
    }

    fn strings(&self) -> impl Iterator<Item = StringPlanes> {
        self.columns
            .iter()
            .filter_map(|it| if let Encoding::Strings(planes) = it.encoding { Some(planes) } else { None })
    }
}

impl PackedColumn {
    fn pack(columns: &[ArrayRef], index: usize, out: &mut Vec<u8>) -> Self {
        let (column, rows) = (Column::new(columns, SortKey::ascending(index)), 0..columns[index].len());
        let validity = column.nulls.map(|nulls| {
            let start = out.len();
            out.extend_from_slice(&nulls.inner().sliced()[..rows.len().div_ceil(8)]);
            start
        });
        let encoding = if column.width.is_none() {
            Encoding::Strings(pack_strings(&column, rows, out))
        } else {
            let low = Plane::pack(&column.low_halves(rows.len()), column.nulls, out);
            match column.high_halves() {
                Some(high) => Encoding::Halves { high: Plane::pack(&high, column.nulls, out), low },
                None => Encoding::Integers(low),
            }
        };
        let plain = as_encoded(&columns[index]).map_or(&columns[index], |it| it.values());
        Self { data_type: plain.data_type().clone(), validity, encoding }
    }
}

impl Size {
    /// What the rows take in memory when they are read in `layout`, with the missing values of the columns that they lack.
    pub fn bytes_in(self, layout: &Layout) -> u64 {
        self.unpacked_bytes + self.rows * layout.padding_bytes(self.columns as usize) as u64
    }

    /// That of the same rows with the opposite weights.
    pub fn negated(self) -> Self {
        Self { net_rows: self.net_rows.wrapping_neg(), retractions: self.rows.saturating_sub(self.retractions), ..self }
    }
}

impl std::ops::AddAssign for Size {
    fn add_assign(&mut self, other: Self) {
        // The blocks of one run all have the same.
        self.columns = self.columns.max(other.columns);
        self.rows += other.rows;
        self.unpacked_bytes += other.unpacked_bytes;
        self.net_rows = self.net_rows.wrapping_add(other.net_rows);
        self.retractions += other.retractions;
    }
}

impl std::iter::Sum for Size {
    fn sum<I: Iterator<Item = Self>>(sizes: I) -> Self {
        let mut sum = Self::default();
        sizes.for_each(|size| sum += size);
        sum
    }
}

impl Serialize for Block {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.bytes.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Block {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::open(Bytes::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

impl fmt::Debug for Block {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Block").field(&self.size()).finish()
    }
}

/// What [`Sorted::bytes`] would be if no column were dictionary-encoded.
fn decoded_bytes(sorted: &Sorted) -> usize {
    let encoded = sorted.changes().columns.iter().filter_map(|column| as_encoded(column));
    encoded.fold(sorted.bytes(), |bytes, column| {
        let (codes, offsets) = (column.keys(), column.values().as_string::<i32>().value_offsets());
        let lengths = codes.values().iter().map(|&code| (offsets[code as usize + 1] - offsets[code as usize]) as usize);
        // Codes are as wide as offsets, of which there is one more.
        bytes - column_bytes(column) + column_bytes(codes) + size_of::<i32>() + lengths.sum::<usize>()
    })
}

fn pack_strings(column: &Column, rows: Range<usize>, out: &mut Vec<u8>) -> StringPlanes {
    let (mut dictionary, mut codes) = (Dictionary::new(), Vec::with_capacity(rows.len()));
    let repeats = column.try_codes(rows.clone(), &mut dictionary, |code, dictionary| {
        codes.push(code.into());
        dictionary.may_pay(codes.len(), rows.len())
    });
    if repeats {
        StringPlanes::pack(dictionary.entries, Some(&codes), out)
    } else {
        match (column.values, column.nulls) {
            (Values::Text(all), None) => StringPlanes::pack_adjacent(all.value_offsets(), all.value_data(), out),
            (Values::Binary(all), None) => StringPlanes::pack_adjacent(all.value_offsets(), all.value_data(), out),
            (Values::LargeBinary(all), None) => StringPlanes::pack_adjacent(all.value_offsets(), all.value_data(), out),
            _ => StringPlanes::pack(column.map_strings(rows, |string| string.bytes()), None, out),
        }
    }
}
