//! `INSERT`, `UPDATE` and `DELETE`.
//!
//! What a DML statement does to a row is worked out by that row's owner, from that row alone. One that reads other rows is
//! [joined](crate::statement::joined).

use std::ops::ControlFlow;

use seamline_core::access::Privileges;
use seamline_core::binding::{Binding, Premise};
use seamline_core::catalog::Column;
use seamline_core::catalog::name::split;
use seamline_core::rights::Need;
use seamline_core::write::{Action, ConflictUpdate};
use seamline_core::{Result, SqlState};
use sqlparser::ast::{
    self, Assignment, AssignmentTarget, ConflictTarget, Expr, FromTable, Ident, ObjectName, OnConflictAction, OnInsert,
    SelectItem, SetExpr, TableFactor, TableObject, TableWithJoins, UpdateTableFromKind, Visit, Visitor,
};

use crate::bind::Table;
use crate::bind::columns::{FromItem, ItemKind};
use crate::bind::expr::array::array_of;
use crate::bind::expr::coerce::Value;
use crate::bind::{Binder, Clause, Name, Zones, shown_columns};
use crate::error::{INVALID_COLUMN_REFERENCE, refuse, unsupported};
use crate::parse::{fold, is_reserved, reparse};
use crate::rel::Rel;
use crate::scalar::{Function, Scalar, Var};
use crate::statement::Statement;
use crate::statement::joined::Joined;
use crate::statement::write::{Change, Mutation, OnConflict, Target};
use crate::value::Type;

fn only_ident(name: &ObjectName) -> Result<&Ident> {
    match name.0.as_slice() {
        [part] if let Some(ident) = part.as_ident() => Ok(ident),
        _ => Err(SqlState::UNDEFINED_COLUMN.error(format!("column \"{name}\" does not exist"))),
    }
}

fn is_default(expr: &Expr) -> bool {
    matches!(expr, Expr::Identifier(word) if word.quote_style.is_none() && fold(word) == "default")
}

fn has_subquery(syntax: &impl Visit) -> bool {
    struct Finder;
    impl Visitor for Finder {
        type Break = ();

        fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
            ControlFlow::Break(())
        }
    }
    syntax.visit(&mut Finder).is_break()
}

impl Binder<'_> {
    /// The table with this name, and these of its columns or else all. To change it takes a `privilege`.
    pub(in crate::bind) fn target<'n>(
        &self,
        name: &ObjectName,
        columns: impl IntoIterator<Item = &'n Ident>,
        privilege: Privileges,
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
        self.assume(Premise::Named(target.table, target.relation.name.clone()));
        for &index in &target.columns {
            self.assume(Premise::NoOtherColumn(target.table, target.relation.columns[index].name.clone(), Some(index)));
        }
        // What the statement goes on to read, it reads at its own epoch.
        target.binding.merge(self.binding.take());
        self.need_to_write(&mut target, privilege);
        self.written.replace(Some(target.relation.clone()));
        Ok(target)
    }

    /// Notes a privilege that the statement needs now, and again when its write takes effect.
    fn need_to_write(&self, target: &mut Target, privilege: Privileges) {
        let need = Need::on(target.table, privilege);
        target.binding.merge(Binding::to_client(self.context.actor, [need.clone()]));
        self.need(need);
    }

    /// Notes what it takes to insert rows without `ON CONFLICT`, as those replace any that have their keys.
    pub(in crate::bind) fn need_to_replace(&self, target: &mut Target) -> Result<()> {
        target.binding.merge(Binding::to_insert(self.context.actor, self.context.catalog, target.table)?);
        Ok(())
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
    pub(super) fn stored(&mut self, column: &Column, value: Value) -> Result<Scalar> {
        let ty = Type::of(column);
        let mismatch = |given| {
            format!("column \"{}\" is of type {} but expression is of type {given}", column.name, ty.unbounded())
        };
        let value = self.assign(value, ty, mismatch)?.rounded(Type::precision_of(column));
        // In a serial column, NULL is reserved for `DEFAULT`.
        let message = format!("null value in column \"{}\" violates not-null constraint", column.name);
        let required = |value| Scalar::call(Function::Required, vec![value, Scalar::literal(Type::Text, message)], ty);
        Ok(if column.is_serial() { required(value) } else { value })
    }

    /// An expression, or the word `DEFAULT`, as the column holds it.
    fn given(&mut self, column: &Column, expr: &Expr) -> Result<Scalar> {
        if is_default(expr) {
            return self.default(column);
        }
        self.guarding_retention(column, self.joins_rows, |binder| {
            let value = binder.expr(expr)?;
            binder.stored(column, value)
        })
    }

    pub(in crate::bind) fn default(&mut self, column: &Column) -> Result<Scalar> {
        let zones = Zones { operations: self.zones.operations.clone(), ..Zones::default() };
        self.guarding_retention(column, false, |binder| binder.default_in(zones, column))
    }

    /// Fails unless the default that a column is being given is valid, and will mean what it does in this session.
    pub(in crate::bind) fn check_default(&mut self, column: &Column) -> Result<()> {
        self.default_in(Zones { is_kept_in_utc: true, ..self.zones.clone() }, column).map(drop)
    }

    fn default_in(&mut self, zones: Zones, column: &Column) -> Result<Scalar> {
        let Some(text) = column.default.as_ref().filter(|_| !column.is_serial()) else {
            return Ok(Scalar::null(Type::of(column)));
        };
        let expr = reparse(text, |parser| parser.parse_expr())?;
        self.apart(text, |binder| {
            binder.zones = zones;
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

    /// Gives a target the defaults of the columns that it lists.
    pub(in crate::bind) fn add_fallbacks(&mut self, target: &mut Target) {
        for (index, column) in target.columns.iter().map(|&index| (index, &target.relation.columns[index])) {
            if column.default.is_some() && !column.is_serial() {
                target.fallbacks.push((index, self.default(column)));
            }
        }
    }

    /// Brings a row of the table into scope, under its own name or an `alias`.
    fn row(&mut self, target: &Target, alias: Option<String>) -> Vec<Var> {
        let (schema, name) = split(&target.relation.name);
        let item = alias
            .map_or_else(|| FromItem { name: name.into(), kind: ItemKind::Relation(schema.into()) }, FromItem::alias);
        let row = Vec::from_iter(target.relation.columns.iter().map(|column| self.ids.var(Type::of(column))));
        self.in_c.ctypes.note_stored(&row, &target.relation.columns);
        for (index, column) in shown_columns(&target.relation) {
            self.scope().names.push(Name::new(Some(item.clone()), column, row[index]));
        }
        row
    }

    pub(in crate::bind) fn insert(&mut self, insert: &ast::Insert) -> Result<Statement> {
        let ast::Insert {
            table: TableObject::TableName(name),
            table_alias: _,
            columns: _,
            source: _,
            on,
            returning,
            insert_token: _,
            optimizer_hints: _,
            into: true,
            // Other dialects' clauses.
            or: None,
            ignore: false,
            overwrite: false,
            partitioned: None,
            has_table_keyword: false,
            output: None,
            replace_into: false,
            priority: None,
            insert_alias: None,
            settings: None,
            format_clause: None,
            multi_table_insert_type: None,
            multi_table_else_clause: None,
            multi_table_into_clauses: _,
            multi_table_when_clauses: _,
            assignments,
            after_columns,
        } = insert
        else {
            return Err(unsupported("this form of INSERT"));
        };
        refuse([
            (returning.is_some() && on.is_some(), "RETURNING with ON CONFLICT"),
            (!assignments.is_empty() || !after_columns.is_empty(), "this form of INSERT"),
        ])?;
        let mut target =
            self.target(name, insert.columns.iter().map(only_ident).collect::<Result<Vec<_>>>()?, Privileges::INSERT)?;
        let table = self.inserted(&target, insert.source.as_deref())?;
        if table.columns.len() < target.columns.len() && !insert.columns.is_empty() {
            return Err(SqlState::SYNTAX_ERROR.error("INSERT has more target columns than expressions"));
        }
        target.columns.truncate(table.columns.len());
        target.null_means_default = true;
        self.add_defaults(&mut target)?;
        let alias = insert.table_alias.as_ref().map(|alias| fold(&alias.alias));
        let on_conflict = match &insert.on {
            None => self.need_to_replace(&mut target).map(|()| OnConflict::Replace)?,
            Some(OnInsert::OnConflict(clause)) => self.on_conflict(&mut target, alias.clone(), clause)?,
            Some(_) => return Err(unsupported("ON DUPLICATE KEY")),
        };
        let mutation = Mutation(Change::Insert(target.clone(), self.finish(table), on_conflict));
        let Some(items) = &insert.returning else { return Ok(Statement::Mutation(mutation)) };
        let row = self.row(&target, alias);
        self.returning(target.table, mutation, items, row, None)
    }

    /// The rows of an `INSERT`, with the types of the target's first columns.
    fn inserted(&mut self, target: &Target, source: Option<&ast::Query>) -> Result<Table> {
        let column = |place: usize| {
            let column = target.columns.get(place).map(|&index| &target.relation.columns[index]);
            column.ok_or_else(|| SqlState::SYNTAX_ERROR.error("INSERT has more expressions than target columns"))
        };
        let (rel, values): (_, Vec<Value>) = match source {
            None => {
                let first = self.default(column(0)?)?;
                return self.table(Rel::unit(), vec![(String::new(), first.into())]);
            }
            Some(ast::Query {
                body,
                with: None,
                order_by: None,
                limit_clause: None,
                fetch: None,
                locks,
                for_clause: None,
                settings: None,
                format_clause: None,
                pipe_operators,
            }) if let (SetExpr::Values(values), [], []) = (&**body, &locks[..], &pipe_operators[..]) => {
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
        let values = values.into_iter().enumerate().map(|(place, value)| {
            let column = column(place)?;
            let stored = self.guarding_retention(column, true, |binder| binder.stored(column, value))?;
            Ok((String::new(), stored.into()))
        });
        let values = values.collect::<Result<_>>()?;
        self.table(rel, values)
    }

    fn on_conflict(
        &mut self,
        target: &mut Target,
        alias: Option<String>,
        clause: &ast::OnConflict,
    ) -> Result<OnConflict> {
        if clause.conflict_target.is_some() {
            self.need(Need::on(target.table, Privileges::SELECT));
        }
        if let OnConflictAction::DoUpdate(_) = clause.action {
            self.need_to_write(target, Privileges::UPDATE);
        }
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
                if key.is_empty() || self.qualified(name)?.1 != target.relation.constraint_name() =>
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
        let both = [self.row(target, alias), self.row(target, Some("excluded".into()))].concat();
        let filter = Scalar::selection(self.tests(update.selection.as_ref())?, &both)?.filter;
        let row = self.new_row(target, &update.assignments, &both)?.iter().map(|value| value.encode(&both)).collect();
        Ok(OnConflict::Update(ConflictUpdate { filter, row }))
    }

    /// The table of an `UPDATE` or a `DELETE`, with its row in scope.
    fn edited(&mut self, table: &TableWithJoins, privilege: Privileges) -> Result<(Target, Vec<Var>)> {
        let TableWithJoins {
            relation:
                TableFactor::Table {
                    name,
                    alias,
                    args: None,
                    sample: None,
                    version: None,
                    json_path: None,
                    with_ordinality: false,
                    with_hints,
                    partitions,
                    index_hints,
                },
            joins,
        } = table
        else {
            return Err(unsupported("changing anything but one table"));
        };
        refuse([
            (!joins.is_empty(), "changing anything but one table"),
            (!with_hints.is_empty() || !partitions.is_empty() || !index_hints.is_empty(), "a hint or a partition"),
            (alias.as_ref().is_some_and(|it| !it.columns.is_empty()), "renaming the columns of a table to change"),
        ])?;
        // The parser takes these for aliases, so that `DELETE FROM t AND` would delete all rows.
        if let Some(word) = alias.iter().map(|it| &it.name).find(|it| is_reserved(it) || it.quote_style == Some('\'')) {
            let error = SqlState::SYNTAX_ERROR.error(format!("syntax error at or near \"{word}\""));
            return Err(self.at(word.span.start, error));
        }
        let target = self.target(name, [], privilege)?;
        let row = self.row(&target, alias.as_ref().map(|alias| fold(&alias.name)));
        Ok((target, row))
    }

    pub(in crate::bind) fn update(&mut self, update: &ast::Update) -> Result<Statement> {
        let ast::Update {
            table,
            assignments,
            from,
            selection,
            returning,
            output,
            or,
            order_by,
            limit,
            update_token: _,
            optimizer_hints: _,
        } = update;
        refuse([
            (matches!(from, Some(UpdateTableFromKind::BeforeSet(_))), "this form of UPDATE"),
            (or.is_some() || output.is_some() || limit.is_some() || !order_by.is_empty(), "this form of UPDATE"),
        ])?;
        if from.is_some() || has_subquery(selection) || has_subquery(assignments) {
            let others = if let Some(UpdateTableFromKind::AfterSet(others)) = from { &others[..] } else { &[] };
            return self.joined(table, others, selection.as_ref(), assignments, returning.is_some());
        }
        let (target, row) = self.edited(table, Privileges::UPDATE)?;
        let tests = self.tests(selection.as_ref())?;
        let new_row = self.new_row(&target, assignments, &row)?;
        self.dml(&target, row, tests, Some(new_row), returning.as_deref())
    }

    pub(in crate::bind) fn delete(&mut self, delete: &ast::Delete) -> Result<Statement> {
        let ast::Delete {
            from: FromTable::WithFromKeyword(from) | FromTable::WithoutKeyword(from),
            using,
            selection,
            returning,
            tables,
            output,
            order_by,
            limit,
            delete_token: _,
            optimizer_hints: _,
        } = delete;
        refuse([(
            from.len() != 1 || output.is_some() || !tables.is_empty() || limit.is_some() || !order_by.is_empty(),
            "this form of DELETE",
        )])?;
        if using.is_some() || has_subquery(selection) {
            return self.joined(
                &from[0],
                using.as_deref().unwrap_or_default(),
                selection.as_ref(),
                &[],
                returning.is_some(),
            );
        }
        let (target, row) = self.edited(&from[0], Privileges::DELETE)?;
        let tests = self.tests(selection.as_ref())?;
        self.dml(&target, row, tests, None, returning.as_deref())
    }

    /// The statement that gives a `new_row` to each row that passes `tests`, or else deletes it.
    fn dml(
        &mut self,
        target: &Target,
        row: Vec<Var>,
        tests: Vec<Scalar>,
        new_row: Option<Vec<Scalar>>,
        returning: Option<&[SelectItem]>,
    ) -> Result<Statement> {
        if self.scope().reads > 0 {
            self.need(Need::on(target.table, Privileges::SELECT));
        }
        let selection = Scalar::selection(tests.clone(), &row)?;
        let action = match &new_row {
            Some(values) => Action::Update(selection, values.iter().map(|value| value.encode(&row)).collect()),
            None => Action::Delete(selection),
        };
        let mutation = Mutation(Change::Dml(target.dml(action)));
        let Some(items) = returning else { return Ok(Statement::Mutation(mutation)) };
        let matching = self.matching(target, &row, tests, new_row)?;
        self.returning(target.table, mutation, items, row, Some(matching))
    }

    /// An `UPDATE`, or without `assignments` a `DELETE`, that reads `others` or has a subquery.
    fn joined(
        &mut self,
        table: &TableWithJoins,
        others: &[TableWithJoins],
        test: Option<&Expr>,
        assignments: &[Assignment],
        has_returning: bool,
    ) -> Result<Statement> {
        refuse([(has_returning, "RETURNING from an UPDATE or a DELETE with a subquery, FROM or USING")])?;
        let (target, row) =
            self.edited(table, if assignments.is_empty() { Privileges::DELETE } else { Privileges::UPDATE })?;
        self.scope().names.clear();
        self.joins_rows = true;
        let mut rel = self.from(&[std::slice::from_ref(table), others].concat())?;
        let own = Vec::from_iter(
            target.relation.visible().into_iter().zip(self.scope().names.iter().map(|it| it.value.clone())),
        );
        if let Some(test) = test {
            let test = self.within(Clause::Row("WHERE"), |binder| binder.condition(test, "WHERE"))?;
            rel = self.filter(rel, test)?;
        }
        let new_row = self.new_row(&target, assignments, &row)?.into_iter().enumerate();
        let (assigned, values): (Vec<_>, Vec<_>) =
            new_row.filter(|(index, it)| it.as_var() != Some(row[*index])).unzip();

        let is_decisive = |(index, value): &(usize, Scalar)| {
            target.key().contains(index) || !value.columns().is_disjoint(&self.mentioned)
        };
        let decisive = Vec::from_iter(own.into_iter().filter(is_decisive));
        let mut digest = |values: Vec<Scalar>| {
            let texts = [Scalar::literal(Type::Text, "")].into_iter().chain(values).map(|it| match it.ty {
                // A cast would drop its trailing spaces.
                Type::Character(_) => self.substitute("CASE WHEN a IS NOT NULL THEN concat(a) END", vec![it]),
                _ => Ok(it.cast(Type::Text)),
            });
            let texts = array_of(texts.collect::<Result<_>>()?, Type::Text)?;
            self.substitute("md5(a::text)", vec![texts])
        };
        let found = digest(decisive.iter().map(|(_, value)| value.clone()).collect())?;
        let digest = digest(decisive.iter().map(|&(index, _)| row[index].into()).collect())?;
        let simple = decisive.iter().filter(|(_, value)| matches!(value.ty, Type::Int | Type::BigInt | Type::Text));
        let (leading, its_value) = simple.min_by_key(|(index, _)| !target.key().contains(index)).cloned().unzip();
        let leading = leading.map(|index| (index, target.key() == [index]));

        let outputs = [found, its_value.unwrap_or(Scalar::null(Type::Text))].into_iter().chain(values);
        let matches = self.table(rel, outputs.map(|value| (String::new(), value.into())).collect())?;
        let what = "random() beside a subquery, FROM or USING, in a change of a table without a primary key,";
        refuse([(target.key().is_empty() && matches.rel.is_volatile(), what)])?;
        let (dml, query) = (target.dml(Action::Delete(Default::default())), self.finish(matches));
        Ok(Statement::Mutation(Mutation(Change::Joined(Box::new(Joined {
            dml,
            query,
            row,
            digest,
            leading,
            assigned,
        })))))
    }

    fn of_one_row<T>(&mut self, clause: &'static str, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let bound = self.within(Clause::Row(clause), bind)?;
        refuse([(!self.joins_rows && !self.scope().subqueries.is_empty(), "a subquery in ON CONFLICT")])?;
        Ok(bound)
    }

    /// The conjuncts of a `WHERE`.
    fn tests(&mut self, test: Option<&Expr>) -> Result<Vec<Scalar>> {
        let test = test.map(|test| self.of_one_row("WHERE", |binder| binder.condition(test, "WHERE"))).transpose()?;
        Ok(test.map(Scalar::conjuncts).unwrap_or_default())
    }

    /// The table's columns after `SET`, over a `row` that starts with their old values.
    fn new_row(&mut self, target: &Target, assignments: &[Assignment], row: &[Var]) -> Result<Vec<Scalar>> {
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
            let asks_for_number = target.relation.columns[index].is_serial() && is_default(value);
            refuse([(asks_for_number, "setting a serial column to DEFAULT")])?;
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
        Ok(new.into_iter().zip(row).map(|(new, &old)| new.unwrap_or(old.into())).collect())
    }
}
