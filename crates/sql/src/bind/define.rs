//! `CREATE TABLE` and `CREATE MATERIALIZED VIEW`. A constraint that would not be enforced is refused.

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{
    self, ColumnDef, ColumnOption, Expr, Ident, ObjectName, PrimaryKeyConstraint, TableConstraint,
};
use seamline_core::Result;
use seamline_core::catalog::{Column, Kind, Placement, Relation, View, ViewState};

use super::expr::sql_type;
use super::{Binder, MAX_COLUMNS};
use crate::error::{
    DUPLICATE_COLUMN, INVALID_TABLE_DEFINITION, SYNTAX_ERROR, TOO_MANY_COLUMNS, UNDEFINED_COLUMN, refuse, unsupported,
};
use crate::parse::fold;
use crate::value::Type;

fn columns(fields: impl Iterator<Item = (String, Type)>) -> Result<Vec<Column>> {
    let mut columns: Vec<Column> = Vec::new();
    for (name, ty) in fields {
        if columns.iter().any(|other| other.name == name) {
            return Err(DUPLICATE_COLUMN.error(format!("column \"{name}\" specified more than once")));
        } else if columns.len() == MAX_COLUMNS {
            return Err(TOO_MANY_COLUMNS.error(format!("tables can have at most {MAX_COLUMNS} columns")));
        }
        columns.push(Column { name, data_type: ty.data_type(), sql_type: ty.to_string(), not_null: false });
    }
    refuse([(columns.is_empty(), "a relation without columns")])?;
    Ok(columns)
}

fn check_plain(key: &PrimaryKeyConstraint) -> Result<()> {
    refuse([
        (key.characteristics.is_some(), "a DEFERRABLE primary key"),
        (
            !key.include.is_empty() || !key.index_options.is_empty() || key.index_type.is_some(),
            "an option of a primary key's index",
        ),
    ])
}

fn key_column(key: &ast::IndexColumn, columns: &[Column]) -> Result<usize> {
    let Expr::Identifier(name) = &key.column.expr else {
        return Err(SYNTAX_ERROR.error("a primary key is a list of columns"));
    };
    let index = columns.iter().position(|column| column.name == fold(name));
    index.ok_or_else(|| UNDEFINED_COLUMN.error(format!("column \"{}\" named in key does not exist", fold(name))))
}

impl Binder<'_> {
    pub(super) fn create_table(
        &mut self,
        name: &ObjectName,
        definitions: &[ColumnDef],
        constraints: &[TableConstraint],
    ) -> Result<Relation> {
        let name = self.own_name(name)?;
        let types = definitions.iter().map(|column| sql_type(&column.data_type)).collect::<Result<Vec<_>>>()?;
        let (mut columns, mut keys) =
            (columns(definitions.iter().map(|column| fold(&column.name)).zip(types.clone()))?, Vec::new());
        for (index, definition) in definitions.iter().enumerate() {
            for option in &definition.options {
                match &option.option {
                    ColumnOption::Null => {}
                    ColumnOption::NotNull => columns[index].not_null = true,
                    ColumnOption::PrimaryKey(key) => keys.push(check_plain(key).map(|()| vec![index])?),
                    ColumnOption::Default(Expr::Value(literal)) if literal.value == ast::Value::Null => {}
                    ColumnOption::Default(_) => return Err(unsupported("DEFAULT")),
                    ColumnOption::ForeignKey(_) => return Err(unsupported("REFERENCES (a FOREIGN KEY)")),
                    ColumnOption::Check(_) => return Err(unsupported("CHECK")),
                    ColumnOption::Generated { .. } => return Err(unsupported("GENERATED")),
                    ColumnOption::Collation(collation) if collation.to_string() == "\"C\"" => {}
                    other => return Err(unsupported(other)),
                }
            }
        }
        for constraint in constraints {
            let key = match constraint {
                TableConstraint::PrimaryKey(key) => check_plain(key).map(|()| key)?,
                TableConstraint::Check(_) => return Err(unsupported("CHECK")),
                other => return Err(unsupported(other)),
            };
            keys.push(key.columns.iter().map(|column| key_column(column, &columns)).collect::<Result<_>>()?);
        }
        if keys.len() > 1 {
            return Err(
                INVALID_TABLE_DEFINITION.error(format!("multiple primary keys for table \"{name}\" are not allowed"))
            );
        }
        let key = keys.pop().unwrap_or_default();
        for (place, &index) in key.iter().enumerate() {
            if key[..place].contains(&index) {
                return Err(DUPLICATE_COLUMN
                    .error(format!("column \"{}\" appears twice in primary key constraint", columns[index].name)));
            }
            // Equal values of these types may be stored differently.
            refuse([
                (types[index] == Type::Numeric, "a primary key of type numeric without a precision and scale"),
                (
                    types[index] == Type::Interval || !types[index].is_ordered(),
                    &format!("a primary key of type {}", types[index]),
                ),
            ])?;
            columns[index].not_null = true;
        }
        Ok(Relation { name, columns, kind: Kind::Table { key }, source: None })
    }

    pub(super) fn create_view(
        &mut self,
        name: &ObjectName,
        names: &[Ident],
        query: &ast::Query,
        sql: &str,
    ) -> Result<Relation> {
        self.in_view = true;
        let (name, table) = (self.own_name(name)?, self.query(query)?);
        let query =
            self.finish(table.renamed(names).map_err(|_| SYNTAX_ERROR.error("too many column names were specified"))?);
        let plan = Arc::new(query.rel.to_plan()?);
        let view =
            View { sql: sql.into(), plan, state: ViewState::Queued, rate_limit: None, placement: Placement::default() };
        Ok(Relation {
            name,
            columns: columns(query.fields.into_iter().map(|field| (field.name, field.ty)))?,
            kind: Kind::View(view),
            source: None,
        })
    }
}
