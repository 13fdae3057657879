//! Tables and views, as they are defined and shown. A constraint that would not be enforced is refused.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use seamline_core::access::{AccessChange, Named, RoleName, Securable};
use seamline_core::binding::Premise;
use seamline_core::catalog::name::{is_temporary, qualify, split, with_suffix};
use seamline_core::catalog::{Column, Kind, Noun, Reference, Relation, Sql, SystemColumns};
use seamline_core::cluster::Command;
use seamline_core::index::Index;
use seamline_core::plan::SortKey;
use seamline_core::rights::Need;
use seamline_core::source::{Secret, Sink};
use seamline_core::{RelationId, Result, SqlState};
use sqlparser::ast::{
    self, ColumnOption, Expr, GeneratedAs, ObjectName, OrderByExpr, OrderByOptions, PrimaryKeyConstraint, Spanned,
    TableConstraint,
};
use sqlparser::tokenizer::Location;

use super::index_key;
use crate::bind::collation;
use crate::bind::columns::{FromItem, ItemKind};
use crate::bind::expr::time::declared_column;
use crate::bind::{Binder, MAX_COLUMNS, Scope, Zones, shown_columns};
use crate::error::{INVALID_TABLE_DEFINITION, TOO_MANY_COLUMNS, refuse, unsupported};
use crate::parse::{NewColumn, NewIndex, NewView, fold, offset, quote, quote_string, reparse};
use crate::read::Query;
use crate::rel::{Rel, Source};
use crate::scalar::{Scalar, Var};
use crate::statement::Statement;
use crate::statement::serial::serial_default;
use crate::value::Type;
use crate::value::zone::Zone;

/// These columns, if a relation can have them.
fn checked(given: impl IntoIterator<Item = Column>) -> Result<Vec<Column>> {
    let mut columns: Vec<Column> = Vec::new();
    for column in given {
        let name = &column.name;
        if columns.iter().any(|other| other.name == *name) {
            return Err(SqlState::DUPLICATE_COLUMN.error(format!("column \"{name}\" specified more than once")));
        } else if columns.len() == MAX_COLUMNS {
            return Err(TOO_MANY_COLUMNS.error(format!("tables can have at most {MAX_COLUMNS} columns")));
        }
        columns.push(column);
    }
    refuse([(columns.is_empty(), "a relation without columns")])?;
    Ok(columns)
}

/// The type of a column that is declared as `serial` or one of its kin.
fn serial_type(written: &ast::DataType) -> Option<Type> {
    match written.to_string().to_ascii_lowercase().as_str() {
        "smallserial" | "serial2" => Some(Type::SmallInt),
        "serial" | "serial4" => Some(Type::Int),
        "bigserial" | "serial8" => Some(Type::BigInt),
        _ => None,
    }
}

/// The name that a primary key is given, unless it has an option.
fn plain_key_name(key: &PrimaryKeyConstraint) -> Result<Option<String>> {
    let PrimaryKeyConstraint { name, index_name, index_type, columns: _, include, index_options, characteristics } =
        key;
    refuse([
        (characteristics.is_some(), "a DEFERRABLE primary key"),
        (
            !include.is_empty() || !index_options.is_empty() || index_type.is_some() || index_name.is_some(),
            "an option of a primary key's index",
        ),
    ])?;
    Ok(name.as_ref().map(fold))
}

fn key_column(key: &ast::IndexColumn, columns: &[Column]) -> Result<usize> {
    let ast::IndexColumn {
        column: OrderByExpr { expr: Expr::Identifier(name), options, with_fill: None },
        operator_class: None,
    } = key
    else {
        return Err(SqlState::SYNTAX_ERROR.error("a primary key is a list of columns"));
    };
    refuse([(*options != OrderByOptions::default(), "a direction in a primary key")])?;
    let index = columns.iter().position(|column| column.name == fold(name));
    index.ok_or_else(|| {
        SqlState::UNDEFINED_COLUMN.error(format!("column \"{}\" named in key does not exist", fold(name)))
    })
}

/// The indices of the columns that a plan reads of one relation.
#[recursive::recursive]
fn scanned_columns(rel: &Rel, relation: RelationId) -> Vec<usize> {
    match rel {
        Rel::Scan(Source::Relation(id, _), columns) if *id == relation => columns.iter().map(|it| it.1).collect(),
        _ => rel.inputs().into_iter().flat_map(|input| scanned_columns(input, relation)).collect(),
    }
}

/// Where a name is in the `text`.
pub(super) fn bytes_of(written: &ObjectName, text: &str) -> Range<usize> {
    offset(text, written.span().start)..offset(text, written.span().end)
}

/// A reference to a relation as it is now, which uses no column yet.
pub(super) fn reference(id: RelationId, relation: &Relation, at: Range<usize>, has_alias: bool) -> Reference {
    Reference {
        relation: id,
        name: split(&relation.name).1.into(),
        alias_at: (!has_alias).then_some(at.end),
        at,
        is_literal: false,
        qualifiers: Vec::new(),
        columns: shown_columns(relation),
        used: BTreeSet::new(),
    }
}

impl<'a> Binder<'a> {
    /// A table. If it `follows_database`, its key may have types that only that database has.
    pub(in crate::bind) fn create_table(
        &mut self,
        name: &ObjectName,
        definitions: &[NewColumn],
        constraints: &[TableConstraint],
        follows_database: bool,
    ) -> Result<Relation> {
        let name = self.new_table_name(name)?;
        let declare = |NewColumn { name, data_type, .. }: &NewColumn| match serial_type(data_type) {
            Some(ty) => Ok(ty.column_named(fold(name))),
            None => declared_column(fold(name), data_type),
        };
        let declared = definitions.iter().map(declare).collect::<Result<Vec<_>>>()?;
        let types = Vec::from_iter(declared.iter().map(Type::of));
        let (mut columns, mut keys) = (checked(declared)?, Vec::new());
        for (index, definition) in definitions.iter().enumerate() {
            self.apply_options(&name, definition, &mut columns[index])?;
            for option in &definition.options {
                if let ColumnOption::PrimaryKey(key) = option {
                    keys.push((plain_key_name(key)?, vec![index]));
                }
            }
        }
        for constraint in constraints {
            let key = match constraint {
                TableConstraint::PrimaryKey(key) => key,
                TableConstraint::Check(_) => return Err(unsupported("CHECK")),
                other => return Err(unsupported(other)),
            };
            let indices = key.columns.iter().map(|column| key_column(column, &columns));
            keys.push((plain_key_name(key)?, indices.collect::<Result<_>>()?));
        }
        if keys.len() > 1 {
            return Err(
                INVALID_TABLE_DEFINITION.error(format!("multiple primary keys for table \"{name}\" are not allowed"))
            );
        }
        let (key_name, key) = keys.pop().unwrap_or_default();
        for (place, &index) in key.iter().enumerate() {
            if key[..place].contains(&index) {
                return Err(SqlState::DUPLICATE_COLUMN
                    .error(format!("column \"{}\" appears twice in primary key constraint", columns[index].name)));
            }
            let can_be_key = types[index].can_be_key() || follows_database && types[index].foreign().is_some();
            refuse([
                (types[index] == Type::Numeric, "a primary key of type numeric without a precision and scale"),
                (!can_be_key, &format!("a primary key of type {}", types[index])),
            ])?;
            columns[index].not_null = true;
        }
        Ok(Relation { key_name, ..Relation::new(name, columns, Kind::Table { key }) })
    }

    /// Gives a column of a `table` its default, its collation and its `NOT NULL`.
    fn apply_options(&mut self, table: &str, definition: &NewColumn, column: &mut Column) -> Result<()> {
        let NewColumn { name: _, data_type, options, default } = definition;
        let (ty, serial) = (Type::of(column), serial_default(table, &column.name));
        let mut is_serial = serial_type(data_type).is_some();
        for option in options {
            match option {
                ColumnOption::Null | ColumnOption::PrimaryKey(_) => {}
                ColumnOption::NotNull => column.not_null = true,
                ColumnOption::Generated {
                    generated_as: GeneratedAs::ByDefault,
                    sequence_options,
                    generation_expr: None,
                    generation_expr_mode: None,
                    generated_keyword: _,
                } if sequence_options.iter().flatten().next().is_none() => is_serial = true,
                ColumnOption::ForeignKey(_) => return Err(unsupported("REFERENCES (a FOREIGN KEY)")),
                ColumnOption::Check(_) => return Err(unsupported("CHECK")),
                ColumnOption::Generated { .. } => {
                    return Err(unsupported("GENERATED, other than BY DEFAULT AS IDENTITY,"));
                }
                ColumnOption::Collation(name) => collation::declare(column, name)?,
                other => return Err(unsupported(other)),
            }
        }
        match default {
            None => {}
            Some(_) if is_serial => return Err(definition.second_default()),
            Some(text) if text.eq_ignore_ascii_case("null") => {}
            Some(text) if text.eq_ignore_ascii_case(&serial) => is_serial = true,
            Some(text) if text.starts_with("nextval(") => {
                return Err(unsupported("a sequence other than a serial column's own"));
            }
            Some(text) => {
                column.default = Some(self.with_offsets(ty, text)?);
                self.check_default(column)?;
            }
        }
        if is_serial {
            refuse([(!ty.is_integer(), &format!("an identity column of type {ty}"))])?;
            (column.default, column.not_null) = (Some(serial), true);
        }
        if column.not_null && options.contains(&ColumnOption::Null) {
            let message = format!("conflicting NULL/NOT NULL declarations for column \"{}\"", column.name);
            return Err(SqlState::SYNTAX_ERROR.error(message));
        }
        Ok(())
    }

    /// The table of a `CREATE TABLE ... AS`, and the query for its rows.
    pub(in crate::bind) fn create_table_as(
        &mut self,
        name: &ObjectName,
        names: &[ast::Ident],
        query: &ast::Query,
    ) -> Result<(Relation, Query)> {
        let table = self.query(query)?.renamed(names);
        let table = table.map_err(|_| SqlState::SYNTAX_ERROR.error("too many column names were specified"))?;
        let mut values = Vec::new();
        for column in &table.columns {
            column.var.ty.refuse_foreign("a column of a table that follows no database")?;
            // Bounds that were only inferred must not constrain later rows.
            let ty = if let ty @ Type::Decimal { declared: false, .. } = column.var.ty {
                ty.unbounded()
            } else {
                column.var.ty
            };
            values.push((column.name.clone(), Scalar::from(column.var).cast(ty).into()));
        }
        // Its rows are those of this epoch, whatever becomes of the relations that they are read from. But an isolated
        // transaction is as of its commit, so there its names must still mean what it has read.
        let level = (self.context.setting)("transaction_isolation");
        if !matches!(level.as_deref(), Some("repeatable read" | "serializable")) {
            self.binding.take();
        }
        let table = self.table(table.rel, values)?;
        let columns = checked(self.columns_of(&table)?)?;
        let relation = Relation::new(self.new_table_name(name)?, columns, Kind::Table { key: Vec::new() });
        Ok((relation, self.finish(table)))
    }

    pub(in crate::bind) fn create_view(&mut self, view: &NewView) -> Result<Statement> {
        if let Some(zone) = &view.zone {
            self.zones = Zone::of_session(zone).map(|_| Zones::all(Some(zone.clone())))?;
        }
        (self.in_view, self.references) = (view.noun == Noun::MaterializedView, Some(Vec::new()));
        let (name, table) = (self.new_name(&view.name)?, self.query(&view.query)?);
        let table = table
            .renamed(&view.columns)
            .map_err(|_| SqlState::SYNTAX_ERROR.error("too many column names were specified"))?;
        let columns = checked(self.columns_of(&table)?)?;
        let (table, in_place) =
            match view.replace.then(|| self.replaced_under_readers(&name)).flatten().filter(|_| self.in_view) {
                Some(old) => self.in_place_of(old, table).map(|(table, relation)| (table, Some(relation)))?,
                None => (table, None),
            };
        let in_default_collation = self.in_default_collation(&table);
        let (query, references) = (self.finish(table), self.references.take().unwrap_or_default());
        let with_used = |(reference, vars): (Reference, Vec<Var>)| {
            let named = (0..vars.len()).filter(|&index| self.mentioned.contains(&vars[index].id));
            Reference { used: named.chain(scanned_columns(&query.rel, reference.relation)).collect(), ..reference }
        };
        let mut references = Vec::from_iter(references.into_iter().map(with_used));
        references.iter_mut().for_each(|reference| reference.relocate(|byte| byte - view.at.start));
        // Some expressions are bound twice.
        references.sort_by_key(|reference| reference.at.start);
        references.dedup_by_key(|reference| reference.at.start);
        let (text, enum_labels) = (self.text[view.at.clone()].into(), self.enum_labels.clone());
        let (is_materialized, zone) = (self.in_view, self.zones.literals.clone());
        let listed = self.system_reads.drain(..).map(|it| (it.name, it.columns));
        let system_columns = SystemColumns::Listed(Arc::new(listed.collect()));
        let sql = Sql {
            text,
            references,
            enum_labels,
            in_default_collation,
            is_materialized,
            zone,
            system_columns,
            security_barrier: view.security_barrier,
        };
        let kind =
            if self.in_view { Kind::View(query.rel.to_view(sql, self.statistics)?) } else { Kind::PlainView(sql) };
        let relation = match in_place {
            Some(evolved) => Relation { kind, ..evolved },
            None => Relation::new(name, columns, kind),
        };
        self.refuse_temporary(relation.needs())?;
        // These include what it reads through plain views.
        let upstream = relation.upstream().into_iter().filter_map(|id| Some((id, self.context.catalog.get(id)?)));
        upstream.for_each(|(id, upstream)| self.assume(Premise::columns(id, upstream)));
        let if_not_exists = view.if_not_exists;
        let command =
            if view.replace { Command::Replace(relation) } else { Command::Create { relation, if_not_exists } };
        Ok(if self.in_view { Statement::CreateView(command) } else { Statement::Command(command) })
    }

    fn refuse_temporary(&self, upstream: impl Iterator<Item = RelationId>) -> Result<()> {
        let mut relations = upstream.filter_map(|id| self.context.catalog.get(id));
        refuse([(relations.any(|it| is_temporary(split(&it.name).0)), "a view or a sink on a temporary table")])
    }

    /// The materialized view with this name, if it has readers or subscribers that its replacement must take over.
    fn replaced_under_readers(&self, name: &str) -> Option<(RelationId, &'a Relation)> {
        let catalog = self.context.catalog;
        let (id, old) = self.find(name).filter(|(_, old)| old.noun() == Noun::MaterializedView)?;
        let is_read = catalog.iter().any(|(_, other)| other.is_named() && other.needs().any(|needed| needed == id));
        (is_read || catalog.retentions().contains_key(&id)).then_some((id, &**old)).inspect(|_| self.rely_on(id, old))
    }

    /// Notes that the view being defined, if any, names a relation here.
    pub(in crate::bind) fn refer(
        &mut self,
        id: RelationId,
        relation: &Relation,
        written: &ObjectName,
        has_alias: bool,
        vars: Vec<Var>,
    ) {
        if self.references.is_some() {
            self.rely_on(id, relation);
        }
        if let Some(references) = &mut self.references {
            references.push((reference(id, relation, bytes_of(written, self.text), has_alias), vars));
        }
    }

    /// Notes that the view being defined, if any, names an item of `FROM` here, before a column or a `*`.
    pub(in crate::bind) fn refer_to_item(&mut self, item: &FromItem, written: &ObjectName) {
        let (Some(_), ItemKind::Relation(schema)) = (&self.references, &item.kind) else { return };
        let (id, at) =
            (self.context.catalog.find(&qualify(schema, &item.name)).map(|it| it.0), bytes_of(written, self.text));
        let mut references = self.references.iter_mut().flatten().map(|(reference, _)| reference);
        if let Some(first) = references.find(|it| Some(it.relation) == id && it.alias_at.is_some()) {
            first.qualifiers.push(at);
        }
    }

    /// Notes what the view being defined, if any, names in an expression that needs no binding, as it repeats another.
    pub(in crate::bind) fn refer_by_repeat(&mut self, expr: &Expr) -> Result<()> {
        if self.references.is_some() && !matches!(expr, Expr::Value(_)) {
            let before = self.scope().clone();
            self.deeper(|binder| binder.compound(expr))?;
            *self.scope() = Scope { reads: self.scope().reads, ..before };
        }
        Ok(())
    }

    /// Notes that the view being defined, if any, has a string here that is the name of a relation, as a `regclass`.
    pub(in crate::bind) fn refer_by_string(&mut self, name: &str, at: Location) -> Result<()> {
        let written = self.references.as_ref().and_then(|_| reparse(name, |it| it.parse_object_name(false)).ok());
        let found = written.and_then(|written| self.existing(&written).ok()).filter(|(_, it)| it.index().is_none());
        let Some((id, relation)) = found else { return Ok(()) };
        let (start, string) = (offset(self.text, at), quote_string(name));
        refuse([(!self.text[start..].starts_with(&string), "in a view, a regclass that is not in plain quotes")])?;
        let reference = Reference { is_literal: true, ..reference(id, relation, start..start + string.len(), true) };
        self.references.as_mut().expect("a view").push((reference, Vec::new()));
        Ok(())
    }

    /// Gives this `name`, and any retention in the `options`, to the table of rejects that came with a `table`. It is how a
    /// dump's script creates one.
    pub(in crate::bind) fn restore_rejects(
        &self,
        table: &str,
        name: &ObjectName,
        mut options: Vec<(String, Secret)>,
    ) -> Result<Command> {
        let (id, table) = self.existing(&reparse(table, |parser| parser.parse_object_name(false))?)?;
        let Some(rejects) = table.source.as_ref().and_then(|_| self.context.catalog.get(table.rejects_id(id))) else {
            return Err(SqlState::WRONG_KIND.error(format!("\"{}\" has no source", table.name)));
        };
        let expiry = self.changed_expiry(table.rejects_id(id), rejects, &mut options)?;
        refuse([(!options.is_empty(), "an option of a table of rejects other than its retention")])?;
        let (name, to) = (rejects.name.clone(), self.new_name(name)?);
        let rename =
            (name != to).then_some(Command::Rename { name, noun: Noun::Table, if_exists: false, column: None, to });
        let retain = expiry.map(|expiry| Command::SetExpiry(table.rejects_id(id), Some(expiry)));
        Ok(Command::Together(rename.into_iter().chain(retain).collect()))
    }

    /// A sink, as yet without its destination.
    pub(in crate::bind) fn create_sink(&mut self, name: &ObjectName, from: &ObjectName) -> Result<Relation> {
        const START: &str = "SELECT * FROM ";
        let (id, from) = self.existing(from)?;
        if !matches!(from.noun(), Noun::Table | Noun::MaterializedView) {
            return Err(SqlState::WRONG_KIND.error(format!("\"{}\" is not a table or a materialized view", from.name)));
        }
        self.refuse_temporary([id].into_iter())?;
        let (text, visible) = (format!("{START}{}", quote(&from.name)), from.visible());
        let used = visible.iter().copied().collect();
        let reference =
            Reference { name: from.name.clone(), used, ..reference(id, from, START.len()..text.len(), false) };
        let sql = Sql { text, references: vec![reference], ..Sql::default() };
        let columns = visible.iter().map(|&index| from.columns[index].clone()).collect();
        Ok(Relation::new(self.new_name(name)?, columns, Kind::PlainView(sql)))
    }

    /// Replaces a sink by one with other options. Its settings stay, so it goes on from the position that its receiver records.
    pub(in crate::bind) fn alter_sink(&self, name: &ObjectName, options: &[(String, Secret)]) -> Result<Statement> {
        let (id, old) = self.existing(name)?;
        let (mut relation, mut password) = (Relation::clone(old), None);
        for (option, Secret(value)) in options {
            let Some(sink) = &mut relation.sink else {
                return Err(SqlState::WRONG_KIND.error(format!("\"{}\" is not a sink", relation.name)));
            };
            refuse([(
                sink.connector != "postgres",
                "ALTER SINK of a sink to Kafka or Iceberg, which can be dropped and created again,",
            )])?;
            if option == "password" {
                password = Some(Secret(value.clone()));
                continue;
            } else if !Sink::COLUMN_OPTIONS.contains(&&**option) {
                let known = Sink::COLUMN_OPTIONS.join(" and ");
                return Err(SqlState::INVALID_ARGUMENT.error(format!("only a sink's password, {known} can be altered")));
            }
            sink.options.retain(|(other, _)| other != option);
            sink.options.push((option.clone(), value.clone()));
            relation.sink_columns(option)?;
        }
        let names = vec![relation.name.clone()];
        let drop = Command::Drop { names, noun: Noun::Sink, if_exists: false, cascade: false };
        let inherit = self.inheritance(id, old);
        Ok(match password {
            Some(password) => Statement::SetSinkPassword { commands: Box::new([drop, inherit]), relation, password },
            None => {
                let create = Command::Create { relation, if_not_exists: false };
                Statement::Command(Command::Together(vec![drop, create, inherit]))
            }
        })
    }

    /// The command that gives the owner and the comments of an `old` relation to the one that has taken its name.
    fn inheritance(&self, id: RelationId, old: &Relation) -> Command {
        let (catalog, object, on) = (self.context.catalog, Securable::Relation(id), Named::Relation(old.name.clone()));
        self.assume(Premise::owner_and_comments(catalog, id));
        let owner = AccessChange::Owner(on.clone(), RoleName::Written(catalog.acl(&object).owner.to_string()));
        let comments = catalog.comments_on(&object).map(|((_, column), text)| Command::Comment {
            on: on.clone(),
            column: column.map(|index| old.columns[index].name.clone()),
            text: Some(text.to_string()),
        });
        Command::Together(comments.chain([Command::Access(owner)]).collect())
    }

    pub(in crate::bind) fn create_index(&mut self, new: &NewIndex) -> Result<Statement> {
        let (id, on) = self.existing(&new.on)?;
        if !matches!(on.noun(), Noun::Table | Noun::MaterializedView) {
            return Err(SqlState::WRONG_KIND.error(format!("cannot create index on relation \"{}\"", on.name)));
        }
        let column = |name: &String| {
            let place = on.position(name);
            place.ok_or_else(|| SqlState::UNDEFINED_COLUMN.error(format!("column \"{name}\" does not exist")))
        };
        let columns = |names: &Vec<String>| names.iter().map(column).collect::<Result<Vec<_>>>();
        let rest = new.include.as_ref().map_or_else(|| Ok(on.visible()), columns)?;
        let mut key = columns(&new.key)?;
        let order = key.split_off(index_key::hashed_columns(id, on, &key, self.statistics));
        let index = Index::new(id, key, &Vec::from_iter(order.into_iter().map(SortKey::ascending)), rest);

        let schema = split(&on.name).0;
        let stem = qualify(schema, &format!("{}_{}", split(&on.name).1, new.key.join("_")));
        let suffixes = (0..).map(|taken| if taken == 0 { "idx".into() } else { format!("idx{taken}") });
        let names = suffixes.map(|suffix| with_suffix(&stem, &format!("_{suffix}")));
        let name = new
            .name
            .as_ref()
            .map(|name| qualify(schema, name))
            .or_else(|| { names }.find(|name| self.find(name).is_none()));
        let relation = Relation::of_index(name.expect("endless names"), index, on);
        Ok(Statement::CreateView(Command::Create { relation, if_not_exists: new.if_not_exists }))
    }

    pub(in crate::bind) fn existing(&self, name: &ObjectName) -> Result<(RelationId, &'a Arc<Relation>)> {
        let name = self.own_name(name)?;
        let missing = || SqlState::UNDEFINED_RELATION.error(format!("relation \"{name}\" does not exist"));
        self.find_exactly(&name).ok_or_else(missing)
    }

    pub(in crate::bind) fn refresh_table(&self, name: &ObjectName) -> Result<Statement> {
        match self.existing(name)? {
            (id, table) if table.source.is_some() => {
                self.assume(Premise::refreshes(id, table));
                Ok(Statement::RefreshTable(id))
            }
            (_, other) => {
                Err(SqlState::WRONG_KIND
                    .error(format!("\"{}\" doesn't follow a PostgreSQL table or a topic", other.name)))
            }
        }
    }

    /// A view that has failed, or been refused more levels, is built again. Any other keeps itself up to date, so all that is
    /// left is to commit what has arrived.
    pub(in crate::bind) fn refresh(&self, name: &ObjectName) -> Result<Command> {
        let has_failed = self.materialized(name)?.failure().is_some();
        let id = self.existing(name)?.0;
        self.need(Need::Control(id));
        let is_due = has_failed || self.context.catalog.refused_levels(id).is_some();
        Ok(if is_due { Command::Refresh(id) } else { Command::Flush })
    }

    pub(in crate::bind) fn materialized(&self, name: &ObjectName) -> Result<&Relation> {
        match self.existing(name)?.1 {
            view if view.view().is_some() => Ok(view),
            other => Err(SqlState::WRONG_KIND.error(format!("\"{}\" is not a materialized view", other.name))),
        }
    }
}
