//! `INSERT`, `UPDATE` and `DELETE`.
//!
//! What an edit does to a row is worked out by that row's owner, from that row alone. So it can hold no subquery.

use datafusion::sql::sqlparser::ast::{
    self, Assignment, AssignmentTarget, ConflictTarget, Expr, FromTable, Ident, ObjectName, OnConflictAction, OnInsert,
    SetExpr, TableFactor, TableObject, TableWithJoins,
};
use seamline_core::catalog::Column;
use seamline_core::expr::{self, Selection};
use seamline_core::write::{Action, ConflictUpdate, Edit};
use seamline_core::{Result, SqlState};

use crate::bind::Table;
use crate::bind::expr::coerce::Value;
use crate::bind::{Binder, Clause, Name};
use crate::error::{INVALID_COLUMN_REFERENCE, refuse, unsupported};
use crate::parse::{fold, reparse};
use crate::rel::Rel;
use crate::scalar::{Function, Scalar, Var};
use crate::statement::write::{Change, Mutation, OnConflict, Target};
use crate::value::Type;

fn only_ident(name: &ObjectName) -> Result<&Ident> {
    match name.0.as_slice() {
        [part] if let Some(ident) = part.as_ident() => Ok(ident),
        _ => Err(SqlState::UNDEFINED_COLUMN.error(format!("column \"{name}\" does not exist"))),
    }
}

impl Binder<'_> {
    /// The table with this name, and these of its columns or else all.
    pub(in crate::bind) fn target<'n>(
        &self,
        name: &ObjectName,
        columns: impl IntoIterator<Item = &'n Ident>,
    ) -> Result<Target> {
        let at = self.qualified(name)?.2;
        let mut target =
            Target::find(self.context.catalog, &self.own_name(name)?).map_err(|error| self.at(at, error))?;
        let mut listed = Vec::new();
        for column in columns {
            let index = self.column_of(&target, column)?;
            if listed.contains(&index) {
                return Err(self.at(
                    column.span.start,
                    SqlState::DUPLICATE_COLUMN.error(format!("column \"{}\" specified more than once", fold(column))),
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
                SqlState::UNDEFINED_COLUMN.error(format!("column \"{name}\" of relation \"{table}\" does not exist")),
            )
        };
        target.relation.position(&name).ok_or_else(missing)
    }

    /// A value as the column holds it.
    fn stored(&mut self, column: &Column, value: Value) -> Result<Scalar> {
        let ty = Type::of(column);
        let mismatch = |given| {
            format!("column \"{}\" is of type {} but expression is of type {given}", column.name, ty.unbounded())
        };
        self.assign(value, ty, mismatch)
    }

    /// An expression, or the word `DEFAULT`, as the column holds it.
    fn given(&mut self, column: &Column, expr: &Expr) -> Result<Scalar> {
        if matches!(expr, Expr::Identifier(word) if word.quote_style.is_none() && fold(word) == "default") {
            return self.default(column);
        }
        let value = self.expr(expr)?;
        self.stored(column, value)
    }

    pub(in crate::bind) fn default(&mut self, column: &Column) -> Result<Scalar> {
        let Some(text) = &column.default else { return Ok(Scalar::null(Type::of(column))) };
        let expr = reparse(text, |parser| parser.parse_expr())?;
        self.apart(text, |binder| {
            let value = binder.within(Clause::Row("DEFAULT expressions"), |binder| binder.expr(&expr))?;
            refuse([(!binder.scope().subqueries.is_empty(), "a subquery in a DEFAULT")])?;
            binder.stored(column, value)
        })
    }

    /// Gives a target the defaults of the columns that it leaves out.
    pub(in crate::bind) fn add_defaults(&mut self, target: &mut Target) -> Result<()> {
        for (index, column) in target.relation.columns.iter().enumerate() {
            if column.default.is_some() && !target.columns.contains(&index) {
                target.defaults.push((index, self.default(column)?));
            }
        }
        Ok(())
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

    pub(in crate::bind) fn insert(&mut self, insert: &ast::Insert) -> Result<Mutation> {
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
            return Err(SqlState::SYNTAX_ERROR.error("INSERT has more target columns than expressions"));
        }
        target.columns.truncate(table.columns.len());
        self.add_defaults(&mut target)?;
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
        let column = |place: usize| {
            let column = target.columns.get(place).map(|&index| &target.relation.columns[index]);
            column.ok_or_else(|| SqlState::SYNTAX_ERROR.error("INSERT has more expressions than target columns"))
        };
        let (rel, values): (_, Vec<Value>) = match source {
            None => (Rel::unit(), vec![self.default(column(0)?)?.into()]),
            Some(ast::Query { body, with: None, order_by: None, limit_clause: None, fetch: None, .. })
                if let SetExpr::Values(values) = &**body =>
            {
                return self.values(values, |binder, place, exprs| {
                    exprs.into_iter().map(|expr| binder.given(column(place)?, expr)).collect()
                });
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
            .map(|(place, value)| Ok((String::new(), self.stored(column(place)?, value)?.into())));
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
                return Err(SqlState::UNDEFINED_OBJECT
                    .error(format!("constraint \"{name}\" for table \"{}\" does not exist", target.relation.name)));
            }
            None if matches!(clause.action, OnConflictAction::DoUpdate(_)) => {
                return Err(SqlState::SYNTAX_ERROR
                    .error("ON CONFLICT DO UPDATE requires inference specification or constraint name"));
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

    pub(in crate::bind) fn update(&mut self, update: &ast::Update) -> Result<Mutation> {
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
        Ok(Mutation(Change::Edit(Edit {
            table: target.table,
            version: target.relation.evolution.version,
            promised: None,
            action,
        })))
    }

    pub(in crate::bind) fn delete(&mut self, delete: &ast::Delete) -> Result<Mutation> {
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
        Ok(Mutation(Change::Edit(Edit {
            table: target.table,
            version: target.relation.evolution.version,
            promised: None,
            action,
        })))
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
            let mut value = self.of_one_row("UPDATE", |binder| binder.given(&target.relation.columns[index], value))?;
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
                return Err(SqlState::SYNTAX_ERROR.error(format!("multiple assignments to same column \"{name}\"")));
            }
        }
        Ok(new.into_iter().zip(row).map(|(new, &old)| new.unwrap_or(old.into()).encode(row)).collect())
    }
}
