//! `ALTER TABLE`'s changes of columns, and the columns of a view that replaces one with readers.

use std::collections::BTreeSet;

use arrow::array::new_null_array;
use seamline_core::catalog::{Catalog, Column, ColumnChange, Constant, Kind, Relation};
use seamline_core::cluster::Command;
use seamline_core::{RelationId, Result, SqlState};
use sqlparser::ast::{Expr, ObjectName};

use crate::bind::expr::time::declared_column;
use crate::bind::{Binder, Table, collation};
use crate::error::{refuse, unsupported};
use crate::parse::{Alteration, NewColumn, fold, reparse};
use crate::scalar::Scalar;
use crate::value::Type;
use crate::value::rows::string_bytes;

/// The longest missing value. Each manifest repeats it, and so does each block of old rows once it has been compacted.
const MAX_MISSING_BYTES: usize = 64 << 10;

/// Whether a view's `stored` column shows the same type as a `new` value does, and would hold each with the digits that it shows.
fn holds(stored: Type, new: Type) -> bool {
    match (stored, new) {
        (Type::Numeric, Type::Decimal { declared: false, .. }) => true,
        (
            Type::Decimal { precision: most, scale: own, declared: false },
            Type::Decimal { precision, scale, declared: false },
        ) => precision <= most && scale == own,
        _ => false,
    }
}

/// Whether a view names this column of a relation, a named index has it in its key, or a subscriber may have it.
fn is_used(catalog: &Catalog, id: RelationId, column: usize) -> bool {
    catalog.retentions().contains_key(&id)
        || catalog.iter().any(|(_, other)| {
            let mut references = other.sql().into_iter().flat_map(|sql| &sql.references);
            references.any(|it| it.relation == id && it.used.contains(&column))
                || other.is_named() && other.index().is_some_and(|it| it.on == id && it.listed().contains(&column))
        })
}

/// An order with the effect of PostgreSQL's, which drops columns first however the statement is written. A drop that nothing
/// else depends on goes last, because a table can't be left without columns in between.
fn in_effective_order(alterations: &[Alteration]) -> Vec<&Alteration> {
    let named = BTreeSet::from_iter(alterations.iter().filter_map(|alteration| match alteration {
        Alteration::Add { column, .. } => Some(fold(&column.name)),
        Alteration::Type { name, .. } => Some(name.clone()),
        Alteration::Drop { .. } => None,
    }));
    let mut ordered = Vec::from_iter(alterations);
    ordered.sort_by_key(|alteration| match alteration {
        Alteration::Drop { name, .. } if named.contains(name) => 0,
        Alteration::Drop { .. } => 2,
        _ => 1,
    });
    ordered
}

impl Binder<'_> {
    pub(in crate::bind) fn alter_table(
        &mut self,
        table: &ObjectName,
        if_exists: bool,
        alterations: &[Alteration],
    ) -> Result<Command> {
        let (name, mut commands) = (self.own_name(table)?, Vec::new());
        let alterations = in_effective_order(alterations);
        for (place, &alteration) in alterations.iter().enumerate() {
            let change = match alteration {
                Alteration::Add { column, if_not_exists } => self.added_column(table, column, *if_not_exists)?,
                &Alteration::Drop { name: ref column, if_exists, cascade } => {
                    self.note_column(&name, column);
                    ColumnChange::Drop { name: column.clone(), if_exists, cascade }
                }
                Alteration::Type { .. } if if_exists && self.existing(table).is_err() => continue,
                Alteration::Type { name, to, collation } => {
                    let mut declared = declared_column(name.clone(), to)?;
                    collation.iter().try_for_each(|it| collation::declare(&mut declared, it))?;
                    self.widened_column(self.existing(table)?.1, declared, &alterations[..place])?
                }
            };
            commands.push(Command::AlterTable { name: name.clone(), if_exists, change });
        }
        Ok(Command::Together(commands))
    }

    /// The default must be a constant, as it also stands in for the column in the batches of streams that are open.
    fn added_column(&mut self, table: &ObjectName, written: &NewColumn, if_not_exists: bool) -> Result<ColumnChange> {
        let mut alone = self.create_table(table, std::slice::from_ref(written), &[], false)?;
        let column = alone.columns.remove(0);
        let has_key = matches!(&alone.kind, Kind::Table { key } if !key.is_empty());
        refuse([(has_key, "adding a primary key")])?;
        let default = self.default(&column)?;
        if let Some(text) = &column.default {
            // A view's expressions must be immutable, but for the time, which is a column there.
            let expr = reparse(text, |parser| parser.parse_expr())?;
            let in_view = self.apart(text, |binder| {
                binder.in_view = true;
                binder.scalar(&expr)
            });
            let is_constant = !default.is_volatile() && in_view.is_ok_and(|it| it.columns().is_empty());
            refuse([(!is_constant, "ADD COLUMN with a DEFAULT that is not a constant")])?;
        }
        let missing = default.evaluate(&[], 1)?;
        refuse([(column.not_null && missing.is_null(0), "ADD COLUMN ... NOT NULL without a DEFAULT")])?;
        if string_bytes(&missing) > MAX_MISSING_BYTES {
            return Err(SqlState::LIMIT_EXCEEDED.error(format!(
                "the DEFAULT of an added column may take {} KiB, as every existing row gets it; keep so large a value in a table of its own",
                MAX_MISSING_BYTES >> 10
            )));
        }
        Ok(ColumnChange::Add { column, missing: Constant::new(missing), if_not_exists })
    }

    /// Fits the query of a view to the stored columns of the `old` one that it replaces, so that the old one's readers can go
    /// on. Columns are matched by name, type and collation; the others are dropped or added. Returns the query, and the relation so changed.
    pub(in crate::bind) fn in_place_of(
        &mut self,
        (id, old): (RelationId, &Relation),
        query: Table,
    ) -> Result<(Table, Relation)> {
        let mut new = old.clone();
        let mut values = Vec::from_iter(old.columns.iter().map(|column| Scalar::null(Type::of(column))));
        let mut visible = Vec::new();
        for (column, var) in self.columns_of(&query)?.into_iter().zip(query.vars()) {
            let value = Scalar::from(var);
            let namesake = old.position(&column.name).filter(|&it| old.columns[it].collation == column.collation);
            let same = namesake.filter(|&index| {
                // The new value's own type serves reads better, so it gives way only to a column that must stay.
                let stored = Type::of(&old.columns[index]);
                stored == value.ty || holds(stored, value.ty) && is_used(self.context.catalog, id, index)
            });
            let index = same.unwrap_or_else(|| {
                values.push(value.clone());
                let missing = Constant::new(new_null_array(&column.data_type, 1));
                new.add_column(column, missing)
            });
            values[index] = value.cast(values[index].ty);
            visible.push(index);
        }
        old.visible().into_iter().filter(|index| !visible.contains(index)).for_each(|index| new.drop_column(index));
        new.set_visible(visible);
        new.evolution.version = old.evolution.version + 1;
        Ok((self.table(query.rel, values.into_iter().map(|value| (String::new(), value.into())).collect())?, new))
    }

    /// The `table` is as it was before the statement, so the column must not be one that its `earlier` parts have dropped.
    fn widened_column(&self, table: &Relation, declared: Column, earlier: &[&Alteration]) -> Result<ColumnChange> {
        let name = &declared.name;
        let is_dropped =
            earlier.iter().any(|it| matches!(it, Alteration::Drop { name: dropped, .. } if dropped == name));
        let missing = || format!("column \"{name}\" of relation \"{}\" does not exist", table.name);
        let position = table.position(name).filter(|_| !is_dropped);
        let column = &table.columns[position.ok_or_else(|| SqlState::UNDEFINED_COLUMN.error(missing()))?];
        let (from, to) = (Type::of(column), Type::of(&declared));
        let is_wider = match (from, to) {
            _ if Type::precision_of(&declared).unwrap_or(6) < Type::precision_of(column).unwrap_or(6) => false,
            (Type::SmallInt, Type::Int | Type::BigInt) | (Type::Int, Type::BigInt) => true,
            (Type::Text | Type::Varchar(_), Type::Text | Type::Varchar(None)) => true,
            (Type::Varchar(Some(from)), Type::Varchar(Some(to))) => from <= to,
            (Type::Timestamp, Type::TimestampTz) => true,
            (Type::Decimal { precision, scale, .. }, Type::Decimal { precision: new, scale: same, .. }) => {
                precision <= new && scale == same
            }
            _ => from == to,
        };
        self.refuse_in_zone(
            (from, to) == (Type::Timestamp, Type::TimestampTz),
            "changing a timestamp column to timestamptz",
        )?;
        if !is_wider {
            return Err(unsupported(format!(
                "changing a column from type {} to {}, which would rewrite its table,",
                column.sql_type, declared.sql_type
            )));
        }
        // As a `timestamptz`, a string would have the offset that it has so far been without.
        let is_untyped = |text: &&String| reparse(text, |it| it.parse_expr()).is_ok_and(|it| is_literal(&it));
        let default = column.default.as_ref().filter(|_| (from, to) == (Type::Timestamp, Type::TimestampTz));
        let default = default.filter(is_untyped).map(|text| format!("{text}::timestamp"));
        let to = Column { default, ..declared };
        Ok(ColumnChange::Widen { from: column.sql_type.clone(), to })
    }
}

fn is_literal(expr: &Expr) -> bool {
    match expr {
        Expr::Nested(inner) => is_literal(inner),
        other => matches!(other, Expr::Value(_)),
    }
}
