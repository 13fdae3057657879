//! Where a Parquet file has the values of each column that is loaded, and which of its rows count.
//!
//! A plain file's columns are found by name. One that it lacks has its folder's value, or else its default. The file of a Delta Lake
//! or Iceberg table is read as that table's schema says, and without the rows that it has deleted.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, new_empty_array};
use arrow::datatypes::{DataType, Schema};
use parquet::file::metadata::FileMetaData;
use seamline_core::{Error, Result, SqlState};
use seamline_lakehouse::{Column, DataFile, Deleted, Projection, Table};
use seamline_sql::{Target, Type, Zone};

use super::annotated::Decoders;
use super::convert::convert;
use super::names::position;
use super::table::column_for;
use crate::copy::{Findings, Partitions};

/// A file's footer: its columns as they are read, and as they were written.
#[derive(Clone, Copy)]
pub struct Footer<'a> {
    pub schema: &'a Schema,
    pub written: &'a FileMetaData,
}

pub struct Sources {
    /// For each of the target's columns, unless the file lacks it.
    pub columns: Vec<(Option<Source>, Type)>,
    /// The values of those that it lacks.
    pub constants: Partitions,
    deletes: Option<Deletes>,
    /// The file's columns that are read, in its order.
    pub read: Vec<usize>,
}

/// A column of the file.
pub struct Source {
    index: usize,
    decoders: Decoders,
    /// What it is in its table now.
    in_table: Option<(Arc<Projection>, Column)>,
}

struct Deletes {
    deleted: Deleted,
    projection: Arc<Projection>,
    /// For each of its key columns, unless the file lacks it.
    keys: Vec<Option<Source>>,
}

impl Sources {
    pub fn of_plain_file(
        url: &str,
        footer: Footer,
        target: &Target,
        zone: Zone,
        findings: &mut Findings,
    ) -> Result<Self> {
        let (constants, mut columns) = (Partitions::of(url, target, zone), Vec::new());
        for (place, ty) in target.types().into_iter().enumerate() {
            let column = &target.relation.columns[target.columns[place]];
            let find = || {
                let names = footer.schema.fields().iter().map(|field| field.name().as_str());
                let index = position(names, &target.relation, &column.name)?;
                let source = index
                    .map(|index| Source::new(footer, index, ty, None)?.checked(footer, target, place, zone))
                    .transpose()?;
                if source.is_none() && constants.or_default(target, place, 1)?.is_none() && column.not_null {
                    let reason = "the file has no such column; to leave it out, list the others after the table's name";
                    return Err(SqlState::UNDEFINED_COLUMN.error(reason));
                }
                Ok(source)
            };
            let source = find().map_err(|error| in_column(&column.name, error))?;
            findings.note_column(place, source.is_some() || constants.has(place));
            columns.push((source, ty));
        }
        if columns.iter().all(|it| it.0.is_none()) && !(0..columns.len()).all(|place| constants.has(place)) {
            return Err(SqlState::UNDEFINED_COLUMN.error("the file has none of the columns"));
        }
        Ok(Self::new(columns, constants, None))
    }

    pub fn of_table_file(
        (table, file, deleted): (&Table, &DataFile, Deleted),
        footer: Footer,
        target: &Target,
        zone: Zone,
    ) -> Result<Self> {
        let projection = Arc::new(Projection::new(&table.schema, file));
        let find = |column: &Column, ty| {
            let index = projection.find(footer.schema.fields(), column)?;
            index.map(|index| Source::new(footer, index, ty, Some((projection.clone(), column.clone())))).transpose()
        };
        let (mut columns, mut constants) = (Vec::new(), Vec::new());
        for (place, (&index, ty)) in target.columns.iter().zip(target.types()).enumerate() {
            let column = column_for(&table.schema, &target.relation, index)?;
            let source = find(column, ty)
                .and_then(|it| it.map(|source| source.checked(footer, target, place, zone)).transpose());
            let source = source.map_err(|error| in_column(&column.name, error))?;
            constants.push(source.is_none().then(|| {
                let value = projection.constant(column, 1)?;
                target.check_retention(index, value.data_type()).and_then(|()| convert(&value, ty, zone))
            }));
            columns.push((source, ty));
        }
        let keys = deleted.key_columns().map(|column| find(column, Type::Bytea)).collect::<Result<_>>()?;
        Ok(Self::new(columns, constants.into(), Some(Deletes { deleted, projection, keys })))
    }

    fn new(columns: Vec<(Option<Source>, Type)>, constants: Partitions, deletes: Option<Deletes>) -> Self {
        let sources = columns.iter().map(|it| &it.0).chain(deletes.iter().flat_map(|it| &it.keys));
        let mut read = Vec::from_iter(sources.flatten().map(|source| source.index));
        read.sort_unstable();
        read.dedup();
        Self { columns, constants, deletes, read }
    }

    /// Which rows of a batch count. It has the columns that are read, and begins with the file's row `first`.
    pub fn live_rows(&self, batch: &RecordBatch, first: u64) -> Result<Vec<u32>> {
        let rows = batch.num_rows();
        let Some(Deletes { deleted, projection, keys }) = &self.deletes else {
            return Ok(Vec::from_iter(0..rows as u32));
        };
        let values = deleted.key_columns().zip(keys).map(|(column, source)| match source {
            Some(source) => source.decode(self.values(batch, source)),
            None => projection.constant(column, rows),
        });
        deleted.live_rows(first, rows, &values.collect::<Result<Vec<_>>>()?)
    }

    /// A source's values in a batch of the columns that are read.
    pub fn values<'b>(&self, batch: &'b RecordBatch, source: &Source) -> &'b ArrayRef {
        batch.column(self.read.partition_point(|&other| other < source.index))
    }
}

impl Source {
    /// The file's column with this `index`, which goes into this type.
    fn new(footer: Footer, index: usize, ty: Type, in_table: Option<(Arc<Projection>, Column)>) -> Result<Self> {
        Ok(Self { index, decoders: Decoders::new(footer.written, index, ty)?, in_table })
    }

    /// Fails unless it can go into the target's column at this `place`. A wrong type shows without any rows.
    fn checked(self, footer: Footer, target: &Target, place: usize, zone: Zone) -> Result<Self> {
        let (index, none) = (target.columns[place], new_empty_array(footer.schema.field(self.index).data_type()));
        self.convert(&none, Type::of(&target.relation.columns[index]), zone)?;
        self.decode(&none).map_or(Ok(()), |it| target.check_retention(index, it.data_type())).map(|()| self)
    }

    /// Some of its `values` in the type that they go into.
    pub fn convert(&self, values: &ArrayRef, ty: Type, zone: Zone) -> Result<ArrayRef> {
        // A table's schema would make text of a UUID.
        if matches!((values.data_type(), ty), (DataType::FixedSizeBinary(16), Type::Uuid | Type::Bytea)) {
            return convert(values, ty, zone);
        }
        convert(&self.decode(values)?, ty, zone)
    }

    fn decode(&self, values: &ArrayRef) -> Result<ArrayRef> {
        let values = self.decoders.apply(values)?;
        match &self.in_table {
            Some((projection, column)) => projection.apply(column, &values),
            None => Ok(values),
        }
    }
}

fn in_column(name: &str, error: Error) -> Error {
    error.state.error(format!("column {name}: {}", error.message))
}
