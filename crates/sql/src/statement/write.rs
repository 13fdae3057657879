//! Rows on their way into a table, whether from `INSERT`, `COPY` or a producer.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, new_empty_array, new_null_array};
use arrow::compute::concat;
use arrow::datatypes::DataType;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use seamline_core::binding::{Binding, Premise};
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Cluster, Snapshot};
use seamline_core::ipc::batch_of;
use seamline_core::write::{Action, ConflictUpdate, Dml, Put, Write};
use seamline_core::{Catalog, Error, RelationId, Result, SqlState, batches};
use serde::{Deserialize, Serialize};

use super::joined::Joined;
use super::lake_table::LakeTable;
use super::serial::Serials;
use crate::Claim;
use crate::read::Query;
use crate::scalar::{Scalar, Var};
use crate::value::Type;
use crate::value::rows::string_bytes;

/// A table to write to, and the columns that the writer gives.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Target {
    /// The table's id.
    pub table: RelationId,
    /// The table.
    pub relation: Arc<Relation>,
    /// Indices into its columns.
    pub columns: Vec<usize>,
    /// That of its writes. A writer that knows the table by its id has none.
    pub binding: Binding,
    /// The values of those other columns that are not to be NULL.
    pub(crate) defaults: Vec<(usize, Scalar)>,
    /// The defaults of `columns`, for data that may lack some of them. One that can't be used here fails only such data.
    pub(crate) fallbacks: Vec<(usize, Result<Scalar>)>,
    /// Whether a NULL that is given for a serial column stands for `DEFAULT`, as in an `INSERT`. That of a `COPY` or a stream is an error.
    pub(crate) null_means_default: bool,
    /// Whether the added columns that are left out get their missing values, as its puts are applied.
    pub(crate) lacks_added: bool,
    /// Why the column of the table's retention can take no instants from this session, if it can't.
    pub(crate) refusal_of_instants: Option<Error>,
}

impl Target {
    /// All columns of the table with this name.
    pub fn find(catalog: &Catalog, name: &str) -> Result<Self> {
        match catalog.find(name) {
            None => Err(SqlState::UNDEFINED_RELATION.error(format!("relation \"{name}\" does not exist"))),
            Some((_, relation)) if relation.sql().is_some() => {
                Err(SqlState::WRONG_KIND.error(format!("cannot change {} \"{name}\"", relation.noun())))
            }
            Some((_, relation)) if relation.source.is_some() => {
                Err(SqlState::WRONG_KIND.error(format!("cannot change table \"{name}\", as its source writes to it")))
            }
            Some((table, _)) if catalog.lists_unheld_values(table) => Err(SqlState::WRONG_KIND
                .error(format!("cannot change table \"{name}\": its rows go when the values upstream are changed"))),
            Some((table, relation)) => Ok(Self {
                binding: Binding::from_iter([Premise::NoSource(table)]),
                ..Self::new(table, relation.clone())
            }),
        }
    }

    /// All columns of a table.
    pub fn new(table: RelationId, relation: Arc<Relation>) -> Self {
        let (columns, binding) = (relation.visible(), Binding::default());
        let (defaults, fallbacks, null_means_default, lacks_added, refusal_of_instants) = Default::default();
        Self {
            table,
            columns,
            relation,
            binding,
            defaults,
            fallbacks,
            null_means_default,
            lacks_added,
            refusal_of_instants,
        }
    }

    /// The same table, for a stream that lacks some of the columns that were added to it. Its puts lack them too.
    pub fn without_added(mut self, is_lacking: impl Fn(usize) -> bool) -> Self {
        self.columns.retain(|&index| !(self.relation.was_added(index) && is_lacking(index)));
        Self { lacks_added: true, ..self }
    }

    /// About the bytes that [`Self::put`] adds to each row, for the columns that the writer leaves out.
    pub fn left_out_bytes(&self) -> usize {
        let is_left_out = |index: &usize| !self.columns.contains(index) && !self.lacks(*index);
        let bytes = |index: usize| {
            let default = self.defaults.iter().find(|default| default.0 == index);
            let value = default.and_then(|(_, default)| default.evaluate(&[], 1).ok());
            let data_type = &self.relation.columns[index].data_type;
            let width = if *data_type == DataType::Boolean { Some(1) } else { data_type.primitive_width() };
            width.unwrap_or(size_of::<i32>()) + value.map_or(0, |value| string_bytes(&value))
        };
        (0..self.relation.columns.len()).filter(is_left_out).map(bytes).sum()
    }

    /// Whether the column at this index, if it is left out, is left for the epoch to fill in.
    fn lacks(&self, index: usize) -> bool {
        self.lacks_added && self.relation.was_added(index) && !self.relation.columns[index].name.is_empty()
    }

    /// So many values of the default of the column at this `place` in `columns`, if it has one and is not serial.
    pub fn fallback(&self, place: usize, rows: usize) -> Result<Option<ArrayRef>> {
        let found = self.fallbacks.iter().find(|it| it.0 == self.columns[place]);
        found.map(|(_, default)| default.as_ref().map_err(Error::clone)?.evaluate(&[], rows)).transpose()
    }

    /// Fails if values of the `given` type would become local times in the column with this `index`, which then expire early.
    pub fn check_retention(&self, index: usize, given: &DataType) -> Result<()> {
        let is_its_column = self.relation.expiry.as_ref().is_some_and(|it| it.column == index);
        match (&self.refusal_of_instants, given) {
            (Some(refusal), DataType::Timestamp(_, Some(_))) if is_its_column => Err(refusal.clone()),
            _ => Ok(()),
        }
    }

    /// Whether the writer leaves out a serial column.
    pub fn needs_serials(&self) -> bool {
        self.defaults.iter().any(|&(column, _)| self.relation.columns[column].is_serial())
    }

    /// The type of each of `columns`.
    pub fn types(&self) -> Vec<Type> {
        self.columns.iter().map(|&index| Type::of(&self.relation.columns[index])).collect()
    }

    /// The write of one array for each of `columns`, with defaults in the others. `deletes` is empty, or says of each row
    /// whether it removes its key. An error comes with the index of its row.
    pub fn put(&self, arrays: Vec<ArrayRef>, deletes: Vec<bool>) -> Result<Put, (usize, Error)> {
        let rows = arrays.first().map_or(0, |array| array.len());
        let columns = self.relation.columns.iter().enumerate().map(|(index, column)| {
            let given = self.columns.iter().position(|&given| given == index);
            let default = self.defaults.iter().find(|default| default.0 == index);
            let array = match (given, default) {
                (Some(given), _) => arrays[given].clone(),
                (None, _) if self.lacks(index) => return Ok(new_null_array(&DataType::Null, rows)),
                (None, Some((_, default))) => default.evaluate(&[], rows).map_err(|error| (0, error))?,
                (None, None) => new_null_array(&column.data_type, rows),
            };
            let (ty, is_key) = (Type::of(column), self.key().contains(&index));
            // The default of a serial column is a NULL, which `Serials` replaces.
            let awaits_numbers = column.is_serial() && (default.is_some() || self.null_means_default);
            if column.not_null && array.null_count() > 0 && !awaits_numbers {
                let is_missing = |&row: &usize| array.is_null(row) && (is_key || deletes.get(row) != Some(&true));
                if let Some(row) = (0..rows).find(is_missing) {
                    return Err((row, SqlState::NOT_NULL_VIOLATION.error(self.null_message(index))));
                }
            }
            // So that 0 and -0 are one key.
            let is_normalized = is_key && ty.can_be_key();
            let stored = if is_normalized { Scalar::from(Var { id: 0, ty }).key() } else { Var { id: 0, ty }.into() };
            stored.rounded(Type::precision_of(column)).evaluate(&[array], rows).map_err(|error| (0, error))
        });
        let rows = batch_of(columns.collect::<Result<_, _>>()?, rows);
        Ok(Put { deletes, binding: self.binding.clone(), ..Put::new(self.table, rows) })
    }

    /// The write of an action that was planned for the table's present columns.
    pub(crate) fn dml(&self, action: Action) -> Dml {
        Dml::new(self.table, self.dml_binding(), action)
    }

    /// The binding of such a write.
    pub(crate) fn dml_binding(&self) -> Binding {
        self.binding.clone().with(Premise::columns(self.table, &self.relation))
    }

    /// The columns of the table's primary key.
    pub fn key(&self) -> &[usize] {
        self.relation.key()
    }

    pub(crate) fn null_message(&self, column: usize) -> String {
        let (column, table) = (&self.relation.columns[column].name, &self.relation.name);
        format!("null value in column \"{column}\" of relation \"{table}\" violates not-null constraint")
    }
}

/// An `INSERT`, an `UPDATE` or a `DELETE`.
pub struct Mutation(pub(crate) Change);

pub enum Change {
    Dml(Dml),
    Joined(Box<Joined>),
    Insert(Target, Query, OnConflict),
}

pub enum OnConflict {
    Replace,
    Skip,
    Update(ConflictUpdate),
}

impl Mutation {
    /// The write that carries it out. An `INSERT`'s rows are computed now, at the snapshot, and held under the claim.
    pub async fn into_write(
        self,
        cluster: Arc<dyn Cluster>,
        snapshot: Arc<dyn Snapshot>,
        serials: Arc<Serials>,
        mut claim: Claim,
    ) -> Result<(Write, Claim)> {
        let (target, query, on_conflict) = match self.0 {
            Change::Dml(dml) => return Ok((Write::Dml(dml), claim)),
            Change::Joined(joined) => {
                return Ok((Write::Dml(joined.into_dml(cluster, snapshot, &mut claim).await?), claim));
            }
            Change::Insert(target, query, on_conflict) => (target, query, on_conflict),
        };
        let mut insertion = Insertion::new(target, query.run(cluster.clone(), snapshot.clone()).await?);
        let put = insertion.take(usize::MAX, &mut claim).await?;
        let upsert = |rows, on_conflict| Write::Dml(insertion.target.dml(Action::Insert { rows, on_conflict }));
        let mut write = match on_conflict {
            OnConflict::Replace => Write::Put(put),
            OnConflict::Skip => upsert(put.rows, None),
            OnConflict::Update(update) => upsert(put.rows, Some(update)),
        };
        serials.assign(&mut write, &*cluster, &*snapshot).await?;
        Ok((write, claim))
    }

    /// The same, but a plain `INSERT` may have more rows than a claim holds.
    pub async fn evaluate(
        self,
        cluster: Arc<dyn Cluster>,
        snapshot: Arc<dyn Snapshot>,
        serials: Arc<Serials>,
        mut claim: Claim,
    ) -> Result<(Evaluated, Claim)> {
        let Change::Insert(target, query, OnConflict::Replace) = self.0 else {
            let (write, claim) = self.into_write(cluster, snapshot, serials, claim).await?;
            return Ok((Evaluated::Whole(write), claim));
        };
        let mut insertion = Insertion::new(target, query.run(cluster.clone(), snapshot.clone()).await?);
        let put = insertion.take(Claim::max_bytes(), &mut claim).await?;
        if insertion.has_more() {
            return Ok((Evaluated::Begun(put, insertion.into()), claim));
        }
        let mut write = Write::Put(put);
        serials.assign(&mut write, &*cluster, &*snapshot).await?;
        Ok((Evaluated::Whole(write), claim))
    }
}

/// What a [`Mutation`] has come to.
pub enum Evaluated {
    /// One write.
    Whole(Write),
    /// The first rows of a large `INSERT`, and the rest. None has its serial numbers yet.
    Begun(Put, Box<Insertion>),
}

/// The rows of an `INSERT`, as its query yields them.
pub struct Insertion {
    /// Where they go.
    pub target: Target,
    batches: BoxStream<'static, Result<RecordBatch>>,
    /// What the last put had no room for.
    left_over: Option<RecordBatch>,
}

impl Insertion {
    fn new(target: Target, batches: BoxStream<'static, Result<RecordBatch>>) -> Self {
        Self { target, batches, left_over: None }
    }

    /// Whether any rows follow those that were last taken.
    pub fn has_more(&self) -> bool {
        self.left_over.is_some()
    }

    /// The next rows, which are held under the `claim`: as many as fit in `max_bytes`, or else one.
    pub async fn take(&mut self, max_bytes: usize, claim: &mut Claim) -> Result<Put> {
        let mut parts: Vec<_> = self.target.types().iter().map(|ty| vec![new_empty_array(&ty.data_type())]).collect();
        let (mut next, mut bytes, left_out_bytes) = (self.left_over.take(), 0, self.target.left_out_bytes());
        while !self.has_more()
            && let Some(all) = if next.is_some() { next.take() } else { self.batches.try_next().await? }
        {
            let mut batch = all.clone();
            while bytes + batches::charge(&batch, left_out_bytes) > max_bytes
                && batch.num_rows() > usize::from(bytes == 0)
            {
                batch = batch.slice(0, batch.num_rows() / 2);
                self.left_over = Some(all.slice(batch.num_rows(), all.num_rows() - batch.num_rows()));
            }
            if batch.num_rows() > 0 {
                parts.iter_mut().zip(batch.columns()).for_each(|(parts, column)| parts.push(column.clone()));
                bytes += batches::charge(&batch, left_out_bytes);
                claim.grow_to(bytes).await?;
            }
        }
        let arrays = parts.into_iter().map(|parts| concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>()));
        self.target.put(arrays.collect::<Result<_, _>>()?, Vec::new()).map_err(|(_, error)| error)
    }
}

/// `COPY ... FROM` a path.
pub struct CopyFiles {
    /// Where the rows go.
    pub target: Target,
    /// A file, a folder, or a pattern with wildcards.
    pub path: String,
    /// How they are written, unless that is in Parquet.
    pub style: Option<CopyStyle>,
    /// The options that only files have.
    pub options: FileOptions,
    /// Set if the path is that of a Delta Lake or Iceberg table.
    pub lake_table: Option<Box<LakeTable>>,
}

/// The options of a `COPY` from a path, whatever its format.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FileOptions {
    /// `PLAIN_FILES`: whether all rows count, even in a file that a table format's writer has made, or that Spark has not committed.
    pub are_plain: bool,
    /// `HIVE_PARTITIONING`: whether a folder such as `day=1` gives that column to the files of text beneath it.
    pub uses_folders: bool,
    /// See [`CopyStyle::skips_bad_rows`].
    pub skips_bad_rows: bool,
}

/// `COPY ... FROM STDIN`.
#[derive(Clone, Debug)]
pub struct CopyIn {
    /// Where the rows go.
    pub target: Target,
    /// How they are written.
    pub style: CopyStyle,
}

/// The options of a `COPY`, each given or defaulted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyStyle {
    /// The kind of records.
    pub format: CopyFormat,
    /// What separates values.
    pub delimiter: u8,
    /// What stands for NULL.
    pub null: String,
    /// Whether the first line names the columns.
    pub header: bool,
    /// What surrounds a value in CSV.
    pub quote: u8,
    /// What precedes a quote inside one.
    pub escape: u8,
    /// Whether the header must have the names of the columns, in their order.
    pub matches_header: bool,
    /// That of the data that is read.
    pub encoding: CopyEncoding,
    /// The places of the columns in which even a quoted value may stand for NULL.
    pub force_null: Vec<usize>,
    /// Those in which no unquoted one does.
    pub force_not_null: Vec<usize>,
    /// Those whose values are always written in quotes.
    pub force_quote: Vec<usize>,
    /// `ON_ERROR ignore`: whether a row is left out if one of its values is not of its column's type.
    pub skips_bad_rows: bool,
}

/// The encodings that `COPY` reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyEncoding {
    /// UTF-8.
    Utf8,
    /// ISO 8859-1.
    Latin1,
    /// ISO 8859-15.
    Latin9,
    /// Windows' code page 1252.
    Win1252,
}

/// PostgreSQL's formats for `COPY`, and JSON Lines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyFormat {
    /// Tabs and backslashes.
    Text,
    /// Commas and quotes.
    Csv,
    /// Lengths and bytes.
    Binary,
    /// An object on each line, whose members go by their names.
    Json,
}
