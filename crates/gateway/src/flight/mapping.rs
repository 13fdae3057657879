//! How a producer's columns map onto its table's. Which values a column takes is for the SQL layer to say.

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, new_empty_array};
use arrow::compute::{cast, nullif, prep_null_mask_filter};
use arrow::datatypes::{DataType, SchemaRef};
use seamline_core::Result;
use seamline_core::binding::Premise;
use seamline_core::catalog::Kind;
use seamline_core::write::Put;
use seamline_sql::{Target, Type};

use super::{MAX_BATCH_BYTES, invalid, too_large};
use crate::value::unpacked_bytes;

pub const DELETE: &str = "_delete";

/// Some of a batch's columns in another form, each with its place in the batch.
pub type Respelt = Vec<(usize, ArrayRef)>;

/// A stream's schema, checked against its table.
pub struct Mapping {
    target: Target,
    pub schema: SchemaRef,
    /// For each of the target's columns, where the stream has it, and its type.
    sources: Vec<(usize, Type)>,
    delete: Option<usize>,
    /// Where the stream has the dropped columns whose types have [several forms](has_several_forms), and those types.
    dropped: Vec<(usize, Type)>,
    /// What each row takes in the columns that were dropped.
    left_out_bytes: usize,
}

impl Mapping {
    /// A producer may lag behind `ALTER TABLE`: it may lack a column that was added, and have one that was dropped.
    pub fn new(target: Target, schema: SchemaRef) -> Result<Self> {
        let table = target.relation.clone();
        let mut target = target.without_added(|column| schema.index_of(&table.columns[column].name).is_err());
        let (mut sources, mut delete, mut dropped) = (vec![None; target.columns.len()], None, Vec::new());
        for (source, field) in schema.fields().iter().enumerate() {
            let name = field.name();
            target.binding.add(Premise::NoOtherColumn(target.table, name.clone(), table.position(name)));
            let slot = match target.columns.iter().position(|&column| table.columns[column].name == *name) {
                Some(column) => &mut sources[column],
                None if name == DELETE && *field.data_type() == DataType::Boolean => &mut delete,
                None if name == DELETE => return Err(invalid(format!("column \"{DELETE}\" must be boolean"))),
                None if table.evolution.dropped_names.contains(name) => {
                    let ty = table.evolution.dropped_indices.get(name).map(|&index| Type::of(&table.columns[index]));
                    dropped.extend(ty.filter(|&ty| has_several_forms(ty)).map(|ty| (source, ty)));
                    continue;
                }
                None => return Err(invalid(format!("table \"{}\" has no column \"{name}\"", table.name))),
            };
            if slot.replace(source).is_some() {
                return Err(invalid(format!("column \"{name}\" appears twice")));
            }
        }
        if let Some(missing) = sources.iter().position(Option::is_none) {
            let column = &table.columns[target.columns[missing]].name;
            return Err(invalid(format!("column \"{column}\" of table \"{}\" is missing", table.name)));
        }
        let sources = sources.into_iter().flatten().zip(target.types()).collect();
        let mapping = Self { left_out_bytes: target.left_out_bytes(), target, schema, sources, delete, dropped };
        // Wrong types show without any rows.
        for (column, &(source, _)) in mapping.sources.iter().enumerate() {
            mapping.accept(column, &new_empty_array(mapping.schema.field(source).data_type()), None)?;
        }
        Ok(mapping)
    }

    /// About how many bytes a batch of this schema grows to in [`Self::put`], however few it was sent in.
    pub fn expanded_bytes(&self, batch: &RecordBatch) -> usize {
        let left_out = batch.num_rows().saturating_mul(self.left_out_bytes.max(size_of::<i32>()));
        batch.columns().iter().map(unpacked_bytes).fold(0, usize::saturating_add).max(left_out)
    }

    /// The write that a batch of this schema asks for; and those of its columns that have several forms, as their types store them.
    pub fn put(&self, batch: &RecordBatch) -> Result<(Put, Respelt)> {
        let table = &self.target.relation;
        let Kind::Table { key } = &table.kind else { unreachable!("a target is a table") };
        let deletes = self.delete.map(|source| batch.column(source).as_boolean()).filter(|d| d.true_count() > 0);
        let deletes = deletes.map(|d| if d.null_count() > 0 { prep_null_mask_filter(d) } else { d.clone() });
        if deletes.is_some() && key.is_empty() {
            return Err(invalid(format!("table \"{}\" has no primary key to delete by", table.name)));
        }
        if self.expanded_bytes(batch) > MAX_BATCH_BYTES {
            return Err(too_large());
        }
        let columns = self.sources.iter().enumerate().map(|(column, &(source, _))| {
            self.accept(
                column,
                batch.column(source),
                deletes.as_ref().filter(|_| !key.contains(&self.target.columns[column])),
            )
        });
        let columns: Vec<_> = columns.collect::<Result<_>>()?;
        let kept = self.sources.iter().zip(&columns).filter(|((_, ty), _)| has_several_forms(*ty));
        let kept = kept.map(|(&(source, _), values)| (source, values.clone()));
        let stored =
            |&(source, ty): &(usize, Type)| Some((source, stored_as(ty, batch.column(source), deletes.as_ref()).ok()?));
        let respelt = kept.chain(self.dropped.iter().filter_map(stored)).collect();
        let deletes = deletes.map(|deletes| deletes.values().iter().collect()).unwrap_or_default();
        let put = self.target.put(columns, deletes);
        Ok((put.map_err(|(row, error)| invalid(format!("row {row}: {}", error.message)))?, respelt))
    }

    /// `values` as the target's `column` stores them, with NULL in the `ignored` rows whatever was there.
    fn accept(&self, column: usize, values: &ArrayRef, ignored: Option<&BooleanArray>) -> Result<ArrayRef> {
        let name = &self.target.relation.columns[self.target.columns[column]].name;
        stored_as(self.sources[column].1, values, ignored)
            .map_err(|error| invalid(format!("column \"{name}\": {}", error.message)))
    }
}

fn stored_as(ty: Type, values: &ArrayRef, ignored: Option<&BooleanArray>) -> Result<ArrayRef> {
    let mut values = values.clone();
    if values.as_any_dictionary_opt().is_some_and(|dictionary| *dictionary.values().data_type() == DataType::Utf8) {
        values = cast(&values, &DataType::Utf8)?;
    }
    if let Some(ignored) = ignored {
        values = nullif(&values, ignored)?;
    }
    ty.accept(&values)
}

/// Whether a producer may send a value of this type in forms that only the type shows to be equal, such as a time as text or
/// in either unit of a `time32`.
fn has_several_forms(ty: Type) -> bool {
    matches!(
        ty.element().unwrap_or(ty),
        Type::Time | Type::Uuid | Type::Interval | Type::Numeric | Type::Decimal { .. }
    )
}
