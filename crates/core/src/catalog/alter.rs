//! The changes that can be made to a relation's columns. [`evolution`](super::evolution) says why none rewrites a row.

use arrow::array::RecordBatch;
use arrow::compute::cast;
use serde::{Deserialize, Serialize};

use super::evolution::Constant;
use super::relation::{Column, Relation};
use crate::unread_fields::{PARTIAL_COLUMNS, UnreadFields};
use crate::{field_alias, ipc};

/// One action of an `ALTER TABLE`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ColumnChange {
    /// `ADD COLUMN`.
    Add {
        /// The new column.
        column: Column,
        /// Its value in the rows that exist, and in those of writers that don't know it yet.
        missing: Constant,
        /// Whether a name in use is skipped instead of being an error.
        if_not_exists: bool,
    },
    /// `DROP COLUMN`.
    Drop {
        /// The column's name.
        name: String,
        /// Whether an unknown name is skipped instead of being an error.
        if_exists: bool,
        /// Whether the views that use it are dropped too.
        cascade: bool,
    },
    /// `ALTER COLUMN ... TYPE`, to a type that has all values of the old one and stores them alike.
    Widen {
        /// The SQL type for which that was checked.
        from: String,
        /// The column's name and its new type and collation, and its default if that has to be written otherwise.
        to: Column,
    },
}

impl Relation {
    /// The indices of the columns that SQL sees, in its order.
    pub fn visible(&self) -> Vec<usize> {
        self.evolution.visible.clone().unwrap_or_else(|| (0..self.columns.len()).collect())
    }

    /// The index of the column with this name.
    pub fn position(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name).filter(|_| !name.is_empty())
    }

    /// Whether data that calls a field `given` means the column with this `name`. A name in another case does, unless it is another column's.
    pub fn is_meant(&self, name: &str, given: &str) -> bool {
        given == name || given.to_lowercase() == name.to_lowercase() && self.position(given).is_none()
    }

    /// Whether the field for a new column with this `name` may have gone to another column: by an alias, or by a name
    /// in another case. It was then never noted as unread.
    pub fn may_have_taken_field(&self, name: &str) -> bool {
        let aliases = self.source.iter().flat_map(|source| source.pairs("field_aliases")).map(|it| it.1);
        let names = self.columns.iter().map(|it| &it.name).chain(&self.evolution.dropped_names);
        names.map(|it| &**it).chain(aliases).any(|it| it.to_lowercase() == name.to_lowercase())
    }

    /// The positions of the columns that one of a sink's options lists. Fails if it names another.
    pub fn sink_columns(&self, option: &str) -> crate::Result<Vec<usize>> {
        let lists = self.sink.iter().flat_map(|sink| &sink.options).filter(|(name, _)| name == option);
        let position = |name: &str| {
            let unknown = || format!("the {option} names \"{name}\", which is no column");
            self.position(name).ok_or_else(|| crate::SqlState::INVALID_ARGUMENT.error(unknown()))
        };
        lists.flat_map(|(_, list)| list.split_terminator(',')).map(str::trim).map(position).collect()
    }

    /// Fails if one of the columns at these indices doesn't have its source's values.
    pub fn check_followed(&self, columns: impl IntoIterator<Item = usize>) -> crate::Result<()> {
        columns.into_iter().try_for_each(|column| {
            self.check_not_dropped([column])?;
            self.check_aliases(column)?;
            self.check_filled(column)
        })
    }

    /// Fails if the column at this index has an alias from an earlier release, such as `/a/b`, that was meant as a path. It is taken
    /// for a field's name, so it was meant otherwise if messages may have had the field `a`.
    fn check_aliases(&self, column: usize) -> crate::Result<()> {
        let Some((source, own)) = self.source.as_ref().zip(self.columns.get(column)) else { return Ok(()) };
        for (name, alias) in source.pairs("field_aliases").filter(|it| it.0 == own.name) {
            let Err(advice) = field_alias::check_notation(name, alias) else { continue };
            let root = field_alias::root(alias);
            let was_unread = |it: &UnreadFields| it.unknown_until().is_some() || it.first_column(root) <= column;
            let names = self.columns.iter().map(|it| &it.name).chain(&self.evolution.dropped_names).map(|it| &**it);
            let mut taken =
                names.chain(source.pairs("field_aliases").map(|it| it.1)).filter(|&it| it != name || it != root);
            if source.unread_fields.as_ref().is_some_and(was_unread)
                || taken.any(|it| it.split('.').next().is_some_and(|first| first.eq_ignore_ascii_case(root)))
            {
                let table = &self.name;
                return Err(crate::SqlState::NOT_READY.error(format!(
                    "column \"{name}\" of table \"{table}\" has the alias \"{alias}\", which leads to no field: {advice}"
                )));
            }
        }
        Ok(())
    }

    /// Withholds the columns that get one of these `aliases` now, if the rows that were read before may lack its values. It covers
    /// what unread fields don't: a path, and a field that has gone to another column. `earlier` are the aliases of those rows.
    pub fn withhold_aliased(&self, aliases: &[(&str, &str)], earlier: &[(&str, &str)], unread: &mut UnreadFields) {
        for &(name, alias) in aliases {
            let Some(column) = self.position(name) else { continue };
            let others = self.columns.iter().map(|it| (&*it.name, &*it.name)).chain(earlier.iter().copied());
            let others = others.filter(|it| it.0 != name || it.1 != alias && alias.contains('.')).map(|it| it.1);
            let taken = Vec::from_iter(others.chain(self.evolution.dropped_names.iter().map(|it| &**it)));
            let was_taken = |field: &str| taken.iter().any(|it| it.to_lowercase() == field.to_lowercase());
            let was_unread = |field| unread.unknown_until().is_some() || unread.first_column(field) <= column;
            let mut parents = alias.match_indices('.').map(|(end, _)| &alias[..end]);
            if was_taken(alias) || parents.any(|parent| was_taken(parent) || was_unread(parent)) {
                unread.withhold(name, column);
            }
        }
    }

    /// Fails if the column at this index lacks values that the table's topic has had.
    fn check_filled(&self, column: usize) -> crate::Result<()> {
        let Some((source, own)) = self.source.as_ref().zip(self.columns.get(column)) else { return Ok(()) };
        let Some(unread) = source.unread_fields.as_ref().filter(|it| !it.is_empty()) else { return Ok(()) };
        let is_filled = |column: usize| {
            let name = &*self.columns[column].name;
            let mut fields = source.pairs("field_aliases").filter(|it| it.0 == name).map(|it| it.1).chain([name]);
            fields.all(|field| unread.first_column(field) > column)
        };
        let is_withheld = |column: usize| {
            let name = &*self.columns[column].name;
            !name.is_empty()
                && (!is_filled(column) || unread.is_unchecked(column))
                && source.list(PARTIAL_COLUMNS).chain(source.list("ignored_columns")).all(|accepted| accepted != name)
        };
        if !is_withheld(column) {
            return Ok(());
        }
        // The advice names all columns that are withheld in the same way, so that one statement makes the table readable.
        let alike = (0..self.columns.len()).filter(|&it| is_withheld(it) && is_filled(it) == is_filled(column));
        let accepted = Vec::from_iter(source.list(PARTIAL_COLUMNS).chain(alike.map(|it| &*self.columns[it].name)));
        let (name, accepted) = (&own.name, accepted.join(", ").replace('\'', "''"));
        if is_filled(column) {
            return Err(crate::SqlState::NOT_READY.error(format!(
                "column \"{name}\" of table \"{}\" is being checked for false values that an earlier release may have stored, \
                 which needs the topic's brokers. To accept its rows unchecked, run ALTER TABLE ... SET ({PARTIAL_COLUMNS} = '{accepted}')",
                self.name
            )));
        }
        let refresh = if source.attached.is_none() { " REFRESH TABLE fills it in." } else { "" };
        Err(crate::SqlState::NOT_READY.error(format!(
            "column \"{name}\" of table \"{}\" is NULL in older rows whose messages may have had a value for it, or has \
             values of Debezium's that an earlier release didn't check.{refresh} To accept those rows, run ALTER TABLE ... SET ({PARTIAL_COLUMNS} = '{accepted}')",
            self.name
        )))
    }

    /// Fails if one of the columns at these indices has been dropped in the database that the table follows.
    fn check_not_dropped(&self, columns: impl IntoIterator<Item = usize>) -> crate::Result<()> {
        let dropped = self.source.as_ref().map(|source| &source.types.dropped_columns);
        let Some(dropped) = dropped.filter(|names| !names.is_empty()) else { return Ok(()) };
        let mut names = columns.into_iter().filter_map(|index| self.columns.get(index)).map(|column| &column.name);
        let Some(name) = names.find(|&name| dropped.contains(name)) else { return Ok(()) };
        Err(crate::SqlState::NOT_READY.error(format!(
            "column \"{name}\" of table \"{}\" has been dropped upstream. Drop it here too, with ALTER TABLE; or, once \
             upstream has it again, run REFRESH TABLE",
            self.name
        )))
    }

    /// Whether the column at this index was added after the relation was created.
    pub fn was_added(&self, column: usize) -> bool {
        column + self.evolution.missing.len() >= self.columns.len()
    }

    /// Appends a column, and returns its index.
    pub fn add_column(&mut self, column: Column, missing: Constant) -> usize {
        let index = self.columns.len();
        self.set_visible([self.visible(), vec![index]].concat());
        self.evolution.dropped_names.retain(|dropped| *dropped != column.name);
        self.columns.push(column);
        self.evolution.missing.push(missing);
        index
    }

    /// Hides a column. It is left without a name, and new rows have NULL in it.
    pub fn drop_column(&mut self, index: usize) {
        self.set_visible(self.visible().into_iter().filter(|&other| other != index).collect());
        let column = &mut self.columns[index];
        self.evolution.dropped_indices.insert(column.name.clone(), index);
        self.evolution.dropped_names.push(std::mem::take(&mut column.name));
        (column.not_null, column.default) = (false, None);
    }

    /// Gives a column a name that no other has.
    pub fn rename_column(&mut self, index: usize, name: &str) {
        self.evolution.dropped_names.retain(|dropped| dropped != name);
        name.clone_into(&mut self.columns[index].name);
        self.evolution.version += 1;
    }

    /// Gives a column the type and the collation of `wider`, and its default if it has one.
    pub fn widen_column(&mut self, index: usize, wider: Column) {
        self.set_visible(self.visible());
        let column = &mut self.columns[index];
        (column.data_type, column.sql_type, column.collation) = (wider.data_type, wider.sql_type, wider.collation);
        column.default = wider.default.or(column.default.take());
    }

    /// Has SQL see these columns, in this order.
    pub fn set_visible(&mut self, columns: Vec<usize>) {
        self.evolution.visible = Some(columns);
        self.evolution.version += 1;
    }

    /// Rows that were made for this or an earlier version of the relation, with its present columns and types.
    pub fn upgrade(&self, rows: RecordBatch) -> RecordBatch {
        if self.evolution.version == 0 {
            return rows;
        }
        let column = |(index, column): (usize, &Column)| {
            let filled = self.missing_in(&rows, index).map(|value| value.repeat(rows.num_rows()));
            cast(filled.as_ref().unwrap_or_else(|| rows.column(index)), &column.data_type).expect("a wider type")
        };
        ipc::batch_of(self.columns.iter().enumerate().map(column).collect(), rows.num_rows())
    }

    /// The bytes of the values that [`Self::upgrade`] adds to each of these rows.
    pub fn lacking_bytes(&self, rows: &RecordBatch) -> usize {
        (0..self.columns.len()).filter_map(|index| self.missing_in(rows, index)).map(Constant::bytes).sum()
    }

    /// The missing value of an added column that `rows` lack: they end before it, or have the type `Null` in its place.
    fn missing_in(&self, rows: &RecordBatch, column: usize) -> Option<&Constant> {
        let missing = &self.evolution.missing;
        let value = &missing[(column + missing.len()).checked_sub(self.columns.len())?];
        rows.columns().get(column).is_none_or(|values| values.data_type().is_null()).then_some(value)
    }
}
