//! `INSERT`, `UPDATE`, `DELETE` and `COPY`.
//!
//! What an edit does to a row is worked out by that row's owner, from that row alone. So it can hold no subquery.

use datafusion::sql::sqlparser::ast::{
    self, Assignment, AssignmentTarget, ConflictTarget, Expr, FromTable, Ident, ObjectName, OnConflictAction, OnInsert,
    SetExpr, TableFactor, TableObject, TableWithJoins,
};
use seamline_core::expr::{self, Selection};
use seamline_core::write::{Action, ConflictUpdate, Edit};
use seamline_core::{Result, SqlState};

use super::coerce::Value;
use super::query::Table;
use super::{Binder, Clause, Name};
use crate::error::{
    DUPLICATE_COLUMN, INVALID_COLUMN_REFERENCE, SYNTAX_ERROR, UNDEFINED_COLUMN, UNDEFINED_OBJECT, refuse, unsupported,
};
use crate::parse::fold;
use crate::rel::Rel;
use crate::scalar::{Function, Scalar, Var};
use crate::value::{Type, parse_boolean};
use crate::write::{Change, CopyFormat, CopyIn, Mutation, OnConflict, Target};

fn only_ident(name: &ObjectName) -> Result<&Ident> {
    match name.0.as_slice() {
        [part] if let Some(ident) = part.as_ident() => Ok(ident),
        _ => Err(UNDEFINED_COLUMN.error(format!("column \"{name}\" does not exist"))),
    }
}

impl Binder<'_> {
    /// The table with this name, and these of its columns or else all.
    fn target<'n>(&self, name: &ObjectName, columns: impl IntoIterator<Item = &'n Ident>) -> Result<Target> {
        let at = self.qualified(name)?.2;
        let mut target =
            Target::find(self.context.catalog, &self.own_name(name)?).map_err(|error| self.at(at, error))?;
        let mut listed = Vec::new();
        for column in columns {
            let index = self.column_of(&target, column)?;
            if listed.contains(&index) {
                return Err(self.at(
                    column.span.start,
                    DUPLICATE_COLUMN.error(format!("column \"{}\" specified more than once", fold(column))),
                ));
            }
            listed.push(index);
        }
        if !listed.is_empty() {
            target.columns = listed;
        }
        Ok(target)
    }

    fn column_of(&self, target: &Target, column: &Ident) -> Result<usize> {
        let (name, table) = (fold(column), &target.relation.name);
        let missing = || {
            self.at(
                column.span.start,
                UNDEFINED_COLUMN.error(format!("column \"{name}\" of relation \"{table}\" does not exist")),
            )
        };
        target.relation.columns.iter().position(|own| own.name == name).ok_or_else(missing)
    }

    /// Values as one of the table's columns holds them.
    fn stored(&mut self, target: &Target, index: usize, values: Vec<Value>) -> Result<Vec<Scalar>> {
        let column = &target.relation.columns[index];
        let ty = Type::of(column);
        let mismatch = |given| {
            format!("column \"{}\" is of type {} but expression is of type {given}", column.name, ty.unbounded())
        };
        values.into_iter().map(|value| self.assign(value, ty, mismatch)).collect()
    }

    /// Brings a row of the table into scope.
    fn row(&mut self, target: &Target, alias: String) -> Vec<Var> {
        let columns = target.relation.columns.iter().map(|column| {
            let var = self.ids.var(Type::of(column));
            self.scope().names.push(Name {
                table: Some(alias.clone()),
                column: column.name.clone(),
                value: var.into(),
                merged: false,
            });
            var
        });
        columns.collect()
    }

    pub(super) fn insert(&mut self, insert: &ast::Insert) -> Result<Mutation> {
        refuse([
            (insert.returning.is_some() || insert.output.is_some(), "RETURNING"),
            (
                insert.or.is_some() || insert.ignore || insert.overwrite || insert.partitioned.is_some(),
                "this form of INSERT",
            ),
        ])?;
        let TableObject::TableName(name) = &insert.table else { return Err(unsupported("this form of INSERT")) };
        let mut target = self.target(name, insert.columns.iter().map(only_ident).collect::<Result<Vec<_>>>()?)?;
        let table = self.inserted(&target, insert.source.as_deref())?;
        if table.columns.len() < target.columns.len() && !insert.columns.is_empty() {
            return Err(SYNTAX_ERROR.error("INSERT has more target columns than expressions"));
        }
        target.columns.truncate(table.columns.len());
        let on_conflict = match &insert.on {
            None => OnConflict::Replace,
            Some(OnInsert::OnConflict(clause)) => {
                let alias =
                    insert.table_alias.as_ref().map_or(target.relation.name.clone(), |alias| fold(&alias.alias));
                self.on_conflict(&target, alias, clause)?
            }
            Some(_) => return Err(unsupported("ON DUPLICATE KEY")),
        };
        Ok(Mutation(Change::Insert(target, self.finish(table), on_conflict)))
    }

    /// The rows of an `INSERT`, with the types of the target's first columns.
    fn inserted(&mut self, target: &Target, source: Option<&ast::Query>) -> Result<Table> {
        let convert = |binder: &mut Self, place: usize, values| {
            let index = target
                .columns
                .get(place)
                .ok_or_else(|| SYNTAX_ERROR.error("INSERT has more expressions than target columns"))?;
            binder.stored(target, *index, values)
        };
        let (rel, values) = match source {
            None => (Rel::unit(), vec![Value::Null]),
            Some(ast::Query { body, with: None, order_by: None, limit_clause: None, fetch: None, .. })
                if let SetExpr::Values(values) = &**body =>
            {
                return self.values(values, convert);
            }
            Some(query) => {
                let Table { rel, columns } = self.query(query)?;
                refuse([(columns.is_empty(), "INSERT of rows without columns")])?;
                (rel, columns.iter().map(|column| column.value()).collect())
            }
        };
        let values = values
            .into_iter()
            .enumerate()
            .map(|(place, value)| Ok((String::new(), convert(self, place, vec![value])?.remove(0).into())));
        let values = values.collect::<Result<_>>()?;
        self.table(rel, values)
    }

    fn on_conflict(&mut self, target: &Target, alias: String, clause: &ast::OnConflict) -> Result<OnConflict> {
        let key = target.key();
        match &clause.conflict_target {
            Some(ConflictTarget::Columns(columns)) => {
                let columns =
                    columns.iter().map(|column| self.column_of(target, column)).collect::<Result<Vec<_>>>()?;
                if !columns.iter().all(|column| key.contains(column))
                    || !key.iter().all(|column| columns.contains(column))
                {
                    return Err(INVALID_COLUMN_REFERENCE
                        .error("there is no unique or exclusion constraint matching the ON CONFLICT specification"));
                }
            }
            Some(ConflictTarget::OnConstraint(name))
                if key.is_empty() || self.own_name(name)? != format!("{}_pkey", target.relation.name) =>
            {
                return Err(UNDEFINED_OBJECT
                    .error(format!("constraint \"{name}\" for table \"{}\" does not exist", target.relation.name)));
            }
            None if matches!(clause.action, OnConflictAction::DoUpdate(_)) => {
                return Err(
                    SYNTAX_ERROR.error("ON CONFLICT DO UPDATE requires inference specification or constraint name")
                );
            }
            _ => {}
        }
        let OnConflictAction::DoUpdate(update) = &clause.action else {
            return Ok(if key.is_empty() { OnConflict::Replace } else { OnConflict::Skip });
        };
        let both = [self.row(target, alias), self.row(target, "excluded".into())].concat();
        let filter = self.selection(update.selection.as_ref(), &both)?.filter;
        Ok(OnConflict::Update(ConflictUpdate { filter, row: self.new_row(target, &update.assignments, &both)? }))
    }

    /// The table of an `UPDATE` or a `DELETE`, with its row in scope.
    fn edited(&mut self, table: &TableWithJoins) -> Result<(Target, Vec<Var>)> {
        let (TableFactor::Table { name, alias, args: None, sample: None, .. }, []) =
            (&table.relation, table.joins.as_slice())
        else {
            return Err(unsupported("changing anything but one table"));
        };
        let target = self.target(name, [])?;
        let row = self.row(&target, alias.as_ref().map_or(target.relation.name.clone(), |alias| fold(&alias.name)));
        Ok((target, row))
    }

    pub(super) fn update(&mut self, update: &ast::Update) -> Result<Mutation> {
        refuse([
            (update.returning.is_some() || update.output.is_some(), "RETURNING"),
            (update.from.is_some(), "UPDATE ... FROM"),
            (update.or.is_some() || update.limit.is_some() || !update.order_by.is_empty(), "this form of UPDATE"),
        ])?;
        let (target, row) = self.edited(&update.table)?;
        let action = Action::Update(
            self.selection(update.selection.as_ref(), &row)?,
            self.new_row(&target, &update.assignments, &row)?,
        );
        Ok(Mutation(Change::Edit(Edit { table: target.table, action })))
    }

    pub(super) fn delete(&mut self, delete: &ast::Delete) -> Result<Mutation> {
        let (FromTable::WithFromKeyword(tables) | FromTable::WithoutKeyword(tables)) = &delete.from;
        refuse([
            (delete.returning.is_some() || delete.output.is_some(), "RETURNING"),
            (delete.using.is_some(), "DELETE ... USING"),
            (
                tables.len() != 1 || !delete.tables.is_empty() || delete.limit.is_some() || !delete.order_by.is_empty(),
                "this form of DELETE",
            ),
        ])?;
        let (target, row) = self.edited(&tables[0])?;
        let action = Action::Delete(self.selection(delete.selection.as_ref(), &row)?);
        Ok(Mutation(Change::Edit(Edit { table: target.table, action })))
    }

    fn of_one_row<T>(&mut self, clause: &'static str, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let bound = self.within(Clause::Row(clause), bind)?;
        refuse([(!self.scope().subqueries.is_empty(), "a subquery in UPDATE, DELETE or ON CONFLICT")])?;
        Ok(bound)
    }

    fn selection(&mut self, test: Option<&Expr>, row: &[Var]) -> Result<Selection> {
        let test = test.map(|test| self.of_one_row("WHERE", |binder| binder.condition(test, "WHERE"))).transpose()?;
        Scalar::selection(test.map(Scalar::conjuncts).unwrap_or_default(), row)
    }

    /// The table's columns after `SET`, over a `row` that starts with their old values.
    fn new_row(&mut self, target: &Target, assignments: &[Assignment], row: &[Var]) -> Result<Vec<expr::Expr>> {
        let mut pairs = Vec::new();
        for Assignment { target, value } in assignments {
            match (target, value) {
                (AssignmentTarget::ColumnName(name), _) => pairs.push((name, value)),
                (AssignmentTarget::Tuple(names), Expr::Tuple(values)) if names.len() == values.len() => {
                    pairs.extend(names.iter().zip(values))
                }
                _ => return Err(unsupported("setting several columns from anything but a list of as many values")),
            }
        }
        let mut new = vec![None; target.relation.columns.len()];
        for (name, value) in pairs {
            let index = self.column_of(target, only_ident(name)?)?;
            let value = self.of_one_row("UPDATE", |binder| binder.expr_or_default(value))?;
            let mut value = self.stored(target, index, vec![value])?.remove(0);
            if target.key().contains(&index) {
                value = value.key();
            }
            if target.relation.columns[index].not_null {
                value = Scalar::call(
                    Function::Required,
                    vec![value, Scalar::literal(Type::Text, target.null_message(index))],
                    row[index].ty,
                );
            }
            if new[index].replace(value).is_some() {
                return Err(SYNTAX_ERROR.error(format!("multiple assignments to same column \"{name}\"")));
            }
        }
        Ok(new.into_iter().zip(row).map(|(new, &old)| new.unwrap_or(old.into()).encode(row)).collect())
    }

    pub(super) fn copy(
        &mut self,
        table: &ObjectName,
        columns: &[Ident],
        options: &[(String, Option<String>)],
    ) -> Result<CopyIn> {
        let invalid = |message: String| SqlState::INVALID_ARGUMENT.error(message);
        for (place, (name, value)) in options.iter().enumerate() {
            let is_utf8 = value.as_ref().is_some_and(|value| value.replace('-', "").eq_ignore_ascii_case("utf8"));
            match name.as_str() {
                _ if options[..place].iter().any(|other| other.0 == *name) => {
                    return Err(SYNTAX_ERROR.error("conflicting or redundant options"));
                }
                "format" | "delimiter" | "null" | "header" | "quote" | "escape" | "freeze" => {}
                "encoding" => refuse([(!is_utf8, "an encoding other than UTF8")])?,
                _ => return Err(SYNTAX_ERROR.error(format!("option \"{name}\" not recognized"))),
            }
        }
        let option = |name: &str| {
            options.iter().find(|option| option.0 == name).map(|option| option.1.as_deref().unwrap_or("true"))
        };
        let byte = |name: &str, default: u8| match option(name).map(str::as_bytes) {
            None => Ok(default),
            Some(&[byte]) if !b"\r\n".contains(&byte) => Ok(byte),
            Some(_) => Err(SqlState::NOT_SUPPORTED.error(format!("COPY {name} must be a single one-byte character"))),
        };
        let format = match option("format").unwrap_or("text") {
            "text" => CopyFormat::Text,
            "csv" => CopyFormat::Csv,
            "binary" => CopyFormat::Binary,
            other => return Err(invalid(format!("COPY format \"{other}\" not recognized"))),
        };
        let is_csv = format == CopyFormat::Csv;
        refuse([
            (!is_csv && option("quote").or(option("escape")).is_some(), "QUOTE or ESCAPE outside CSV"),
            (
                format == CopyFormat::Binary && option("delimiter").or(option("null")).or(option("header")).is_some(),
                "an option of binary COPY",
            ),
            (option("header") == Some("match"), "HEADER MATCH"),
        ])?;
        let header =
            option("header").map_or(Ok(false), parse_boolean).map_err(|error| SYNTAX_ERROR.error(error.message))?;
        let (delimiter, quote) = (byte("delimiter", if is_csv { b',' } else { b'\t' })?, byte("quote", b'"')?);
        if if is_csv { delimiter == quote } else { b"\\.".contains(&delimiter) || delimiter.is_ascii_alphanumeric() } {
            return Err(invalid(format!("COPY delimiter cannot be \"{}\"", char::from(delimiter))));
        }
        let null = option("null").unwrap_or(if is_csv { "" } else { "\\N" }).into();
        Ok(CopyIn {
            target: self.target(table, columns)?,
            format,
            delimiter,
            null,
            header,
            quote,
            escape: byte("escape", quote)?,
        })
    }
}
