//! The rows of a data file that its table has deleted: by deletion vectors, and by Iceberg's position and equality delete files.
//!
//! The delete files that a partition shares are merged once, so a row costs one lookup for each set of key columns, however many
//! files there are.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::{is_null, nullif};
use arrow::datatypes::Int64Type;
use arrow::row::{RowConverter, Rows, SortField};
use foldhash::HashMap;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use parquet::arrow::{ArrowBinaryType, ArrowStringType};
use roaring::RoaringTreemap;
use seamline_core::Result;
use seamline_core::cancel::checkpoint;
use smallvec::SmallVec;

use crate::projection::Projection;
use crate::schema::{Column, Kind, Schema};
use crate::snapshot::{DataFile, DeleteFile, Table, Vector};
use crate::storage::{Storage, read_each, url_of};
use crate::{damaged, delta, unsupported};

const PUFFIN_VECTOR_MAGIC: [u8; 4] = [0xD1, 0xD3, 0x39, 0x64];

/// Reads the deletes of one data file after another, and keeps those that the last one shares with others.
pub struct DeleteCache {
    storage: Arc<dyn Storage>,
    groups: BTreeMap<usize, Arc<Group>>,
}

/// The deleted rows of one data file.
pub struct Deleted {
    positions: RoaringTreemap,
    sequence: i64,
    groups: Vec<Arc<Group>>,
}

/// The contents of some delete files.
#[derive(Default)]
struct Group {
    /// By a data file's URL, and then by the deletes' sequence number.
    positions: HashMap<String, BTreeMap<i64, RoaringTreemap>>,
    keys: Vec<Keys>,
}

/// The equality deletes that have the same key columns.
struct Keys {
    columns: Arc<[Column]>,
    /// The sequence number of each key's last delete. It is gone from all files with a lower one.
    deleted_at: HashMap<SmallVec<[u8; 16]>, i64>,
}

impl DeleteCache {
    /// An empty one.
    pub fn new(storage: Arc<dyn Storage>) -> Self {
        Self { storage, groups: BTreeMap::new() }
    }

    /// Reads what a table has deleted of one of its files.
    pub fn load(&mut self, table: &Table, file: &DataFile) -> Result<Deleted> {
        self.groups.retain(|group, _| file.shared_deletes.contains(group));
        for group in &file.shared_deletes {
            if !self.groups.contains_key(group) {
                let contents = Group::read(&self.storage, &table.schema, &table.shared_deletes[group])?;
                self.groups.insert(*group, contents.into());
            }
        }
        let groups = Vec::from_iter(self.groups.values().cloned());
        let positions = match &file.vector {
            Some(Vector::Delta { root, descriptor }) => delta::read_vector(self.storage.clone(), root, descriptor)?,
            Some(Vector::Puffin { url, bytes }) => puffin_vector(&self.storage.read_range(url, bytes.clone())?)
                .ok_or_else(|| damaged(url, "a deletion vector is damaged"))?,
            None => {
                let own = Group::read(&self.storage, &table.schema, &file.own_deletes)?;
                let of_file = groups.iter().map(|it| &**it).chain([&own]).filter_map(|it| it.positions.get(&file.url));
                of_file
                    .flat_map(|it| it.range(file.sequence..))
                    .fold(RoaringTreemap::new(), |all, (_, more)| all | more)
            }
        };
        Ok(Deleted { positions, sequence: file.sequence, groups })
    }
}

impl Deleted {
    /// The columns whose values tell whether a row is deleted.
    pub fn key_columns(&self) -> impl Iterator<Item = &Column> {
        self.keys().flat_map(|keys| keys.columns.iter())
    }

    /// Which of so many `rows` are live, from the file's `first` on. `values` has theirs of the [key columns](Self::key_columns).
    pub fn live_rows(&self, first: u64, rows: usize, mut values: &[ArrayRef]) -> Result<Vec<u32>> {
        let mut live = Vec::from_iter(0..rows as u32);
        if !self.positions.is_empty() {
            live.retain(|&row| !self.positions.contains(first + u64::from(row)));
        }
        for keys in self.keys() {
            let own;
            (own, values) = values.split_at(keys.columns.len());
            let encoded = encode(&keys.columns, own)?;
            live.retain(|&row| {
                keys.deleted_at.get(encoded.row(row as usize).data()).is_none_or(|&at| at <= self.sequence)
            });
        }
        Ok(live)
    }

    fn keys(&self) -> impl Iterator<Item = &Keys> {
        self.groups.iter().flat_map(|group| &group.keys)
    }
}

impl Group {
    fn read(storage: &Arc<dyn Storage>, schema: &Schema, files: &[DeleteFile]) -> Result<Self> {
        let (mut group, projection) = (Self::default(), Projection::of_deletes(schema));
        for (file, bytes) in
            files.iter().zip(read_each(storage.clone(), files.iter().map(|it| (it.url.clone(), it.bytes)).collect()))
        {
            let options = ArrowReaderOptions::new()
                .with_skip_arrow_metadata(true)
                .with_arrow_string_type(Some(ArrowStringType::Utf8View))
                .with_arrow_binary_type(Some(ArrowBinaryType::BinaryView));
            let batches =
                ParquetRecordBatchReaderBuilder::try_new_with_options(bytes?, options).and_then(|it| it.build());
            for batch in batches.map_err(|error| damaged(&file.url, error))? {
                let batch = batch.map_err(|error| damaged(&file.url, error))?;
                checkpoint(batch.get_array_memory_size());
                match file.key.is_empty() {
                    true => group.add_positions(file, &batch)?,
                    false => group.add_keys(file, &batch, &projection)?,
                }
            }
        }
        Ok(group)
    }

    fn add_positions(&mut self, file: &DeleteFile, batch: &RecordBatch) -> Result<()> {
        let column = |name| batch.column_by_name(name).filter(|it| it.null_count() == 0);
        let paths = column("file_path").and_then(|it| it.as_string_view_opt());
        let (Some(paths), Some(positions)) = (paths, column("pos").and_then(|it| it.as_primitive_opt::<Int64Type>()))
        else {
            return Err(damaged(&file.url, "a position delete lacks its file_path or its pos"));
        };
        let rows = Vec::from_iter(paths.iter().flatten().zip(positions.values()));
        for run in rows.chunk_by(|one, next| one.0 == next.0) {
            let bitmap = self.positions.entry(url_of(run[0].0)?).or_default().entry(file.sequence).or_default();
            bitmap.extend(run.iter().map(|&(_, &position)| position as u64));
        }
        Ok(())
    }

    fn add_keys(&mut self, file: &DeleteFile, batch: &RecordBatch, projection: &Projection) -> Result<()> {
        let fields = batch.schema_ref().fields();
        let values = file.key.iter().map(|column| {
            // DuckDB writes a nested field without the structs around it.
            for column in [column, innermost(column)] {
                if let Some(index) = projection.find(fields, column)? {
                    return projection.apply(column, batch.column(index));
                }
            }
            Err(damaged(&file.url, format!("it lacks the column \"{}\" of its equality deletes", column.name)))
        });
        let encoded = encode(&file.key, &values.collect::<Result<Vec<_>>>()?)?;
        let ids = |columns: &[Column]| Vec::from_iter(columns.iter().map(|column| innermost(column).id));
        let place = self.keys.iter().position(|keys| ids(&keys.columns) == ids(&file.key)).unwrap_or_else(|| {
            self.keys.push(Keys { columns: file.key.clone(), deleted_at: HashMap::default() });
            self.keys.len() - 1
        });
        for key in &encoded {
            let at = self.keys[place].deleted_at.entry(SmallVec::from_slice(key.data())).or_insert(file.sequence);
            *at = file.sequence.max(*at);
        }
        Ok(())
    }
}

/// The one field that a key column leads to.
fn innermost(column: &Column) -> &Column {
    match &column.kind {
        Kind::Struct(fields) if let [field] = &fields[..] => innermost(field),
        _ => column,
    }
}

/// Each row's key, as bytes that are equal if the values are, or are both NULL. A field of a NULL struct is NULL.
fn encode(columns: &[Column], values: &[ArrayRef]) -> Result<Rows> {
    let leaf = |(column, values): (&Column, &ArrayRef)| {
        let Kind::Primitive(primitive) = innermost(column).kind else {
            return Err(unsupported(format!("an equality delete by the type of column \"{}\"", column.name)));
        };
        let mut values = values.clone();
        while let Some(structs) = values.as_struct_opt() {
            values = nullif(structs.column(0), &is_null(structs)?)?;
        }
        primitive.cast(&values)
    };
    let leaves = columns.iter().zip(values).map(leaf).collect::<Result<Vec<_>>>()?;
    let converter = RowConverter::new(leaves.iter().map(|it| SortField::new(it.data_type().clone())).collect())?;
    Ok(converter.convert_columns(&leaves)?)
}

/// Decodes a blob of the type `deletion-vector-v1`: a length, the magic number with a portable Roaring bitmap, and their CRC-32.
fn puffin_vector(blob: &[u8]) -> Option<RoaringTreemap> {
    let (length, rest) = blob.split_first_chunk()?;
    let (checked, checksum) = rest.split_last_chunk()?;
    let is_whole = u32::from_be_bytes(*length) as usize == checked.len()
        && crc32fast::hash(checked) == u32::from_be_bytes(*checksum);
    RoaringTreemap::deserialize_from(checked.strip_prefix(&PUFFIN_VECTOR_MAGIC).filter(|_| is_whole)?).ok()
}
