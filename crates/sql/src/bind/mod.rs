//! Syntax to meaning: names are resolved, and types chosen, by PostgreSQL's rules.
//!
//! Each `SELECT` has a [`Scope`]. Its aggregates, window functions and subqueries are set aside there as they are met,
//! and the expression that held one gets a column in its place. The `SELECT` then adds the operators that compute
//! those columns.

mod collation;
mod columns;
mod ctype;
mod derivation;
mod expr;
mod followed;
mod names;
mod query;
mod statement;
mod stored;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::SystemTime;

use seamline_core::access::{Named, Privileges};
use seamline_core::binding::{Binding, Premise};
use seamline_core::cancel::checkpoint;
use seamline_core::catalog::name::{PUBLIC, is_temporary, qualify, split};
use seamline_core::catalog::{Kind, Relation};
use seamline_core::catalog::{Noun, Reference, SystemColumns};
use seamline_core::cluster::{Command, Figures};
use seamline_core::login::Actor;
use seamline_core::rights::Need;
use seamline_core::source::{EnumLabel, Secret, UpstreamTypes};
use seamline_core::{Catalog, Epoch, Error, RelationId, Result, SqlState};
use sqlparser::ast::{Ident, NamedWindowDefinition};
use sqlparser::tokenizer::Location;

use self::columns::Name;
use self::expr::coerce::Value;
use self::expr::subquery::Subquery;
use self::expr::zone::Zones;
use self::query::group::Key;
use self::statement::copy;
pub use self::statement::expiry::expired_rows;
use self::statement::expiry::take_expiry;
pub use self::statement::upgrade::bind_again;
use self::stored::SystemRead;
use crate::effect::Effect;
use crate::error::{INVALID_COLUMN_REFERENCE, locate, too_complex, unsupported};
use crate::introspect::definition::shown_columns;
use crate::introspect::pg_catalog::dump;
use crate::parse::{Syntax, fold};
use crate::read::{Field, Query};
use crate::rel::{Aggregate, Broadcasts, JoinPlanner, PLANNING_STEP_WORK, Rel, Ties, Window};
use crate::scalar::{Id, Ids, Scalar, Var};
use crate::statement::Statement;
use crate::statement::explain::Explain;
use crate::statement::write::{CopyFiles, CopyIn};
use crate::statistics::Statistics;
use crate::value::Type;

/// Bounds on what is built, which keep every later pass within its stack and quick.
const MAX_DEPTH: usize = 200;
const MAX_OPERATORS: usize = 5000;
/// The operators that `VERIFY` puts around a view's query, at most. A query leaves room for them.
const VERIFY_OPERATORS: usize = 20;
const MAX_CALLS: usize = 50_000;
const MAX_COLUMNS: usize = 1600;

/// What a statement's names and stable functions mean.
pub struct Context<'a> {
    /// The tables and views.
    pub catalog: &'a Catalog,
    /// `current_epoch()`.
    pub epoch: Epoch,
    /// `now()` in a query, so that it agrees with the views that it reads.
    pub epoch_time: SystemTime,
    /// `now()` in a write: when the transaction began.
    pub now: SystemTime,
    /// The value of the setting with this name, which is in lower case.
    pub setting: &'a (dyn Fn(&str) -> Option<String> + Sync),
    /// Who runs it.
    pub actor: &'a Actor,
    /// `pg_backend_pid()`.
    pub pid: i32,
}

impl<'a> Context<'a> {
    /// That of work which the cluster does by itself, for no session.
    pub(crate) fn of_the_cluster(catalog: &'a Catalog, now: SystemTime) -> Self {
        let (epoch, actor) = (Epoch::default(), Actor::ANONYMOUS);
        Self { catalog, epoch, epoch_time: now, now, setting: &|_| None, actor, pid: 0 }
    }
}

pub struct Parameter {
    pub ty: Option<Type>,
    pub value: Option<String>,
}

/// A bound query.
#[derive(Clone)]
pub struct Table {
    /// It has at least `columns`.
    pub rel: Rel,
    pub columns: Vec<Output>,
}

#[derive(Clone)]
pub struct Output {
    pub name: String,
    pub var: Var,
    /// What it is, if that is a bare literal or parameter. A `UNION` or an `INSERT` may yet give it a type.
    pub untyped: Option<Value>,
}

impl Output {
    pub fn value(&self) -> Value {
        self.untyped.clone().unwrap_or_else(|| Scalar::from(self.var).into())
    }
}

impl Table {
    pub fn vars(&self) -> Vec<Var> {
        self.columns.iter().map(|column| column.var).collect()
    }

    /// With new names for its first columns.
    pub fn renamed<'a>(mut self, names: impl IntoIterator<Item = &'a Ident>) -> Result<Self> {
        let mut columns = self.columns.iter_mut();
        for name in names {
            columns
                .next()
                .ok_or_else(|| INVALID_COLUMN_REFERENCE.error("more column names are given than there are columns"))?
                .name = fold(name);
        }
        Ok(self)
    }
}

pub struct Binder<'a> {
    context: &'a Context<'a>,
    text: &'a str,
    parameters: Vec<Parameter>,

    /// What `$1` and so on stand for, in the body of a function.
    arguments: Vec<Scalar>,
    /// Whether the text is from the catalog, and not the client's.
    is_stored: bool,
    /// Whether parameters have no values yet, and more of them may turn up.
    describing: bool,
    /// Whether the plan is to hold for all values of the parameters.
    pub is_generic: bool,
    /// The index of the parameter that stands for `now()`, if the plan is to hold at any time too.
    pub now_parameter: Option<usize>,
    /// Whether the query is a view's, and so must give the same rows whenever it runs.
    in_view: bool,
    /// The existing view whose query is being bound again, with the types that its columns had then.
    rebound: Option<RelationId>,
    /// The view whose query is being bound from the catalog, and whose owner so reads what that names.
    reading_view: Option<RelationId>,
    /// Whether comparisons stay as they are written, where a view's would be rewritten. `VERIFY` takes no rewrite on trust.
    is_as_written: bool,
    /// What `now()` is, outside views.
    now: SystemTime,
    zones: Zones,
    /// How many expressions so far read an instant off the clocks of the session's zone.
    clock_readings: Cell<usize>,
    /// The table that the statement writes.
    written: RefCell<Option<Arc<Relation>>>,
    /// The schemas in which the names of relations are looked up. Stored SQL looks none up: see [`stored`].
    search_path: Vec<String>,
    /// What the statement takes for granted, as far as it is bound. Whatever looks a name up adds to it.
    pub binding: RefCell<Binding>,
    /// The rights that the statement takes, as far as it is bound. Those of stored SQL follow from the catalog.
    pub needs: RefCell<Vec<Need>>,
    /// The rights by which system views show it more, also through stored SQL. Their rows are of the present in any transaction.
    pub needs_to_see: Vec<Need>,
    ids: Ids,
    /// The volatile calls so far, by their place in the text. Some syntax is bound twice, as the operand of `BETWEEN` is.
    volatile_calls: BTreeMap<Location, Scalar>,
    /// Where the statement's outermost `SELECT` starts, if it is a query.
    outermost_select: Option<Location>,
    /// The items of that select list that have side effects, by their indices.
    effects: Vec<(usize, Effect)>,
    /// Whether `current_epoch()` has been called so far.
    tells_epoch: bool,
    /// The innermost is last, in both.
    scopes: Vec<Scope>,
    ctes: Vec<Cte>,
    depth: usize,
    /// The relations named so far, each with its stored columns, if a view is being defined.
    references: Option<Vec<(Reference, Vec<Var>)>>,
    /// The columns that expressions have named so far.
    mentioned: BTreeSet<Id>,
    /// Whether the statement is an `UPDATE` or a `DELETE` that is [joined](crate::statement::joined).
    joins_rows: bool,
    /// The references of the stored query that is being bound again, which say what its names mean.
    stored_references: Vec<Reference>,
    /// The columns that the system's relations show that query.
    system_columns: SystemColumns,
    /// The system's relations that have been named so far.
    system_reads: Vec<SystemRead>,
    /// Whether a definition is being bound only to learn how to show it.
    is_probing: bool,
    /// In such a probe, the literals with times so far, by their places, each as it would be written with offsets.
    zoned_literals: BTreeMap<Location, String>,
    /// The types of the followed tables that the statement reads, as far as it is bound.
    followed: Vec<&'a UpstreamTypes>,
    /// The columns whose text is known to be in the `C` collation.
    in_c: collation::InC,
    /// The enum literals met so far.
    enum_labels: BTreeSet<EnumLabel>,
    /// What joins are planned from, if anything is known.
    pub statistics: Option<&'a Statistics>,
}

/// A query named by `WITH`.
struct Cte {
    name: String,
    table: Table,
    is_read: bool,
    /// Whether it is `NOT MATERIALIZED`. If it only lists a table's columns, it then has that table's key.
    is_inlined: bool,
}

#[derive(Clone, Default)]
struct Scope {
    names: Vec<Name>,
    /// How many references to those there have been.
    reads: usize,
    /// What `GROUP BY` groups by, once that is bound.
    group_keys: Vec<Key>,
    /// Whether numbers become `numeric` just where they do in PostgreSQL, so that keys are matched as they are there.
    has_plain_numerics: bool,
    /// Each table's primary key, and all its columns.
    keys: Vec<(Vec<Id>, Vec<Var>)>,
    /// The columns that an outer join pads with NULL, and those of them that are NULL only then.
    padded: BTreeSet<Id>,
    matched: BTreeSet<Id>,
    clause: Clause,
    aggregates: Vec<(Var, Aggregate)>,
    /// The calls of `GROUPING`.
    groupings: Vec<(Var, Vec<Scalar>)>,
    windows: Vec<(Var, Window)>,
    named_windows: Vec<NamedWindowDefinition>,
    subqueries: Vec<Subquery>,
    /// The arrays that the list's set-returning functions spread into rows.
    sets: Vec<(Var, Scalar)>,
}

/// Where an expression stands, which decides what it may contain.
#[derive(Clone, Copy, Default)]
enum Clause {
    #[default]
    Select,
    /// Aggregates may appear here, but no window functions.
    Grouped(&'static str),
    Row(&'static str),
}

impl<'a> Binder<'a> {
    pub fn new(context: &'a Context<'a>, text: &'a str, parameters: Vec<Parameter>, describing: bool) -> Self {
        let (ids, scopes, ctes) = (Ids::default(), vec![Scope::default()], Vec::new());
        Self {
            context,
            text,
            parameters,

            describing,
            arguments: Vec::new(),
            is_stored: false,
            is_generic: false,
            now_parameter: None,
            in_view: false,
            rebound: None,
            reading_view: None,
            is_as_written: false,
            now: context.now,
            zones: Zones::all((context.setting)("timezone")),
            clock_readings: Cell::default(),
            written: RefCell::default(),
            search_path: names::lookup_path(context),
            binding: RefCell::default(),
            needs: RefCell::default(),
            needs_to_see: Vec::new(),
            ids,
            volatile_calls: BTreeMap::new(),
            outermost_select: None,
            effects: Vec::new(),
            tells_epoch: false,
            scopes,
            ctes,
            depth: 0,
            references: None,
            mentioned: BTreeSet::new(),
            joins_rows: false,
            stored_references: Vec::new(),
            system_columns: SystemColumns::Listed(Default::default()),
            system_reads: Vec::new(),
            is_probing: false,
            zoned_literals: BTreeMap::new(),
            followed: Vec::new(),
            in_c: Default::default(),
            enum_labels: BTreeSet::new(),
            statistics: None,
        }
    }

    pub fn parameter_types(&self) -> Vec<Type> {
        self.parameters.iter().map(|parameter| parameter.ty.unwrap_or(Type::Text)).collect()
    }

    pub fn statement(&mut self, syntax: &Syntax) -> Result<Statement> {
        if matches!(syntax, Syntax::CreateTable { .. } | Syntax::CreateView(_) | Syntax::CreateFunction(_))
            && dump::is_restoring(self.context.setting)
        {
            self.zones = Zones::default();
        }
        Ok(match syntax {
            Syntax::Control(_) => return Err(SqlState::INTERNAL.error("this statement is for the session")),
            Syntax::Command(command) => {
                self.note_schemas(command);
                Statement::Command(Command::clone(command))
            }
            Syntax::Query(query) => {
                self.now = self.context.epoch_time;
                self.outermost_select = query.body.as_select().map(|select| select.select_token.0.span.start);
                let table = self.query(query).and_then(|table| self.with_names(table))?;
                let table = self.guard_output(table)?;
                check_extent(&table.rel, VERIFY_OPERATORS)?;
                let mut query = Query { effects: std::mem::take(&mut self.effects), ..self.finish(table) };
                query.effects.iter().for_each(|&(index, effect)| query.fields[index].ty = effect.result_type());
                Statement::Query(query)
            }
            Syntax::Insert(insert) => self.insert(insert)?,
            Syntax::Update(update) => self.update(update)?,
            Syntax::Delete(delete) => self.delete(delete)?,
            Syntax::Copy { table, columns, path: Some(path), options } => {
                let mut target = self.target(table, columns, Privileges::INSERT)?;
                let (style, options, lake_table) = copy::style_of_files(path, options, &target)?;
                self.guard_retention_of_load(&mut target);
                self.add_fallbacks(&mut target);
                self.add_defaults(&mut target)?;
                self.need_to_replace(&mut target)?;
                Statement::CopyFiles(CopyFiles { target, path: path.clone(), style, options, lake_table })
            }
            Syntax::Copy { table, columns, path: None, options } => {
                let mut target = self.target(table, columns, Privileges::INSERT)?;
                let style = copy::style(options, copy::Copied::Into(&target))?;
                self.add_fallbacks(&mut target);
                self.add_defaults(&mut target)?;
                self.need_to_replace(&mut target)?;
                Statement::CopyIn(CopyIn { target, style })
            }
            Syntax::CopyOut(rows, options) => {
                let rows = self.statement(rows)?;
                let fields = match &rows {
                    Statement::Query(query) => query.fields(),
                    Statement::Subscribe(subscription) => &subscription.fields,
                    _ => unreachable!("nothing else is parsed after COPY"),
                };
                let style = copy::style(options, copy::Copied::Out(fields))?;
                Statement::CopyOut(Box::new(rows), style)
            }
            Syntax::Export { rows, path, options } => copy::export(self.statement(rows)?, path, options)?,
            Syntax::Subscribe(name, since) => Statement::Subscribe(self.subscribe(name, since.as_deref())?),
            Syntax::Declare { name, hold, rows } => {
                Statement::Declare { name: name.clone(), hold: *hold, rows: Box::new(self.statement(rows)?) }
            }
            Syntax::FailingRows(name, limit) => Statement::Query(self.failing_rows(name, limit.as_deref())?),
            Syntax::Verify(name) => Statement::Verify(self.verify(name)?),
            Syntax::CreateTable { name, source, .. }
                if let [retention @ .., (option, table)] = &source[..]
                    && option == dump::REJECTS_OF =>
            {
                Statement::Command(self.restore_rejects(&table.0, name, retention.to_vec())?)
            }
            Syntax::CreateTable { name, if_not_exists, columns, constraints, source } => {
                let mut relation = if columns.is_empty() && constraints.is_empty() && !source.is_empty() {
                    let kind = Kind::Table { key: Vec::new() };
                    Relation::new(self.new_name(name)?, Vec::new(), kind)
                } else {
                    let is_postgres = |(option, it): &(String, Secret)| {
                        option == "connector" && it.0.eq_ignore_ascii_case("postgres")
                    };
                    self.create_table(name, columns, constraints, source.iter().any(is_postgres))?
                };
                let mut options = source.clone();
                relation.expiry = take_expiry(&relation, &mut options)?;
                match (*if_not_exists, options) {
                    (_, options) if !options.is_empty() && options.iter().all(|(name, _)| name != "connector") => {
                        return Err(unsupported("CREATE TABLE ... WITH, other than for a connector or a retention,"));
                    }
                    (if_not_exists, options) if options.is_empty() => {
                        Statement::Command(Command::Create { relation, if_not_exists })
                    }
                    _ if is_temporary(split(&relation.name).0) => {
                        return Err(unsupported("a temporary table with a connector"));
                    }
                    (if_not_exists, options) => Statement::CreateSource { relation, options, if_not_exists },
                }
            }
            Syntax::CreateTableAs { name, if_not_exists: true, query, .. }
                if let Ok(name) = self.new_table_name(name)
                    && self.context.catalog.find(&name).is_some() =>
            {
                self.query(query)?;
                self.binding.take();
                self.find_exactly(&name);
                let relation = Relation::new(name, Vec::new(), Kind::Table { key: Vec::new() });
                Statement::Command(Command::Create { relation, if_not_exists: true })
            }
            Syntax::CreateTableAs { name, if_not_exists, columns, query, has_data } => {
                let (relation, query) = self.create_table_as(name, columns, query)?;
                match *has_data && self.find_exactly(&relation.name).is_none() {
                    true => Statement::CreateTableAs(relation, query),
                    false => Statement::Command(Command::Create { relation, if_not_exists: *if_not_exists }),
                }
            }
            Syntax::CreateSink { name, if_not_exists, from, options } => {
                let relation = self.create_sink(name, from)?;
                match self.find_exactly(&relation.name) {
                    None => Statement::CreateSink(relation, options.clone()),
                    Some(_) if *if_not_exists => Statement::Command(Command::Together(Vec::new())),
                    Some(_) => {
                        return Err(SqlState::DUPLICATE_RELATION
                            .error(format!("relation \"{}\" already exists", relation.name)));
                    }
                }
            }
            Syntax::AlterSink { name, options } => self.alter_sink(name, options)?,
            Syntax::CreateView(view) => self.create_view(view)?,
            Syntax::CreateIndex(index) => self.create_index(index)?,
            Syntax::Explain(subject, options) => Statement::Explain(match self.statement(subject)? {
                Statement::Query(query) if options.analyze && !query.effects.is_empty() => {
                    return Err(unsupported("EXPLAIN ANALYZE of a call with a side effect"));
                }
                Statement::Query(query) if options.analyze => Explain::Analysis(query),
                Statement::Query(query) => Explain::Query(query),
                Statement::CreateView(Command::Create { relation, .. } | Command::Replace(relation)) => {
                    relation.index().into_iter().for_each(|index| self.need(Need::on(index.on, Privileges::SELECT)));
                    let figures = self.permitted_figures(&relation, options.figures())?;
                    Explain::View(relation, figures)
                }
                _ => unreachable!("nothing else is parsed after EXPLAIN"),
            }),
            Syntax::ExplainExisting(name, options) => {
                let (view, found) =
                    (self.materialized(name)?.clone(), self.context.catalog.find(&self.own_name(name)?));
                found.iter().for_each(|(id, _)| self.need(Need::on(*id, Privileges::SELECT)));
                let measured = found.filter(|_| options.analyze).map(|(id, _)| Figures::Measured(id));
                let figures = self.permitted_figures(&view, measured.unwrap_or(options.figures()))?;
                Statement::Explain(Explain::View(view, figures))
            }
            Syntax::ShowCreate(name) => Statement::Query(self.show_create(self.existing(name)?)?),
            Syntax::ShowCreateFunction(name) => Statement::Query(self.show_create(self.existing_function(name)?)?),
            Syntax::DumpFunction(oid) => Statement::Query(self.dump_function(oid)?),
            Syntax::TransferFunction { name, parameters, to } => {
                Statement::Command(self.transfer_function(name, parameters.as_deref(), to)?)
            }
            Syntax::CreateFunction(function) => Statement::Command(self.create_function(function)?),
            Syntax::DropFunction { name, parameters, if_exists, cascade } => {
                Statement::Command(self.drop_function(name, parameters.as_deref(), *if_exists, *cascade)?)
            }
            Syntax::RefreshTable(name) => self.refresh_table(name)?,
            Syntax::Lock(names) => self.lock(names)?,
            Syntax::Refresh(name) => Statement::Command(self.refresh(name)?),
            &Syntax::Rename { ref name, noun, if_exists, ref column, ref to } => {
                let (name, column) = (self.own_name(name)?, column.clone());
                column.iter().for_each(|column| self.note_column(&name, column));
                let to = if column.is_some() { to.clone() } else { qualify(split(&name).0, to) };
                // So that renaming a view takes no more of a role as `ALTER TABLE`, which is how tools write it.
                let own = self.context.catalog.find(&name).filter(|_| noun == Noun::Table);
                Statement::Command(Command::Rename {
                    noun: own.map_or(noun, |(_, own)| own.noun()),
                    name,
                    if_exists,
                    column,
                    to,
                })
            }
            Syntax::AlterTable { name, if_exists, alterations } => {
                Statement::Command(self.alter_table(name, *if_exists, alterations)?)
            }
            Syntax::AlterSource { name, if_exists: true, .. }
            | Syntax::SetRetention { name, if_exists: true, .. }
            | Syntax::Transfer { name, if_exists: true, .. }
            | Syntax::SetRateLimit { name, if_exists: true, .. }
            | Syntax::SetSecurityBarrier { name, if_exists: true, .. }
                if self.find_exactly(&self.own_name(name)?).is_none() =>
            {
                Statement::Command(Command::Together(Vec::new()))
            }
            Syntax::Transfer { name, noun, if_exists: _, to } => Statement::Command(self.transfer(name, *noun, to)?),
            Syntax::Grant(names, granted) => Statement::Command(self.grant(names, granted)?),
            Syntax::Comment { name, noun, column, text } => {
                let on = Named::Relation(self.name_of_a(*noun, name)?);
                Statement::Command(Command::Comment { on, column: column.clone(), text: text.clone() })
            }
            Syntax::AlterSource { name, if_exists: _, changes } => match self.existing(name)? {
                (id, table) if table.source.is_some() => Statement::AlterSource(id, changes.clone()),
                (id, _) if changes.iter().any(|(name, value)| name == "connector" && value.is_some()) => {
                    Statement::AlterSource(id, changes.clone())
                }
                _ => return Err(unsupported("without a source, an option of a table other than its retention")),
            },
            Syntax::SetRetention { name, if_exists: _, options } => {
                let (target, mut options) = (self.existing(name)?, options.clone());
                if target.1.noun() != Noun::Table || self.context.catalog.lists_unheld_values(target.0) {
                    return Err(SqlState::WRONG_KIND.error(format!("\"{}\" can't have a retention", target.1.name)));
                }
                let expiry = self.changed_expiry(target.0, target.1, &mut options)?;
                if !options.is_empty() {
                    return Err(unsupported("an option of a table other than its retention"));
                }
                Statement::Command(Command::SetExpiry(target.0, expiry))
            }
            &Syntax::Truncate { ref names, restart_identity } => {
                let truncate = |name| Command::Truncate { name, restart_identity };
                let commands = names.iter().map(|name| self.own_name(name).map(truncate));
                Statement::Command(Command::Together(commands.collect::<Result<_>>()?))
            }
            Syntax::Drop { names, noun, if_exists, cascade } => {
                let lacks_schema =
                    |name: &Result<_>| name.as_ref().is_err_and(|it| it.state == SqlState::UNDEFINED_SCHEMA);
                let names = names.iter().map(|name| self.own_name(name));
                let names = names.filter(|name| !(*if_exists && lacks_schema(name))).collect::<Result<_>>()?;
                Statement::Command(Command::Drop { names, noun: *noun, if_exists: *if_exists, cascade: *cascade })
            }
            Syntax::SetSecurityBarrier { name, if_exists: _, value } => {
                Statement::Command(Command::SetSecurityBarrier(self.own_name(name)?, *value))
            }
            Syntax::SetRateLimit { name, if_exists: _, limit } => {
                Statement::Command(Command::SetRateLimit(self.own_name(name)?, *limit))
            }
        })
    }

    fn finish(&mut self, table: Table) -> Query {
        self.finish_with(table, if self.in_view { Ties::Everywhere } else { Ties::InCopies })
    }

    fn finish_with(&mut self, mut table: Table, ties: Ties) -> Query {
        table.rel.share_volatile_calls();
        if self.in_view {
            table.rel.coarsen_clocks(&mut self.ids);
        }
        if self.in_view || self.rebound.is_some() {
            table.rel.seal_against_growing_values();
        }
        let vars = table.vars();
        let fields = table.columns.into_iter().map(|column| Field { name: column.name, ty: column.var.ty }).collect();
        let broadcasts = match (self.context.setting)("broadcast_joins").as_deref() {
            _ if !self.in_view => Broadcasts::Inapplicable,
            Some("never") => Broadcasts::Never,
            Some("always") => Broadcasts::Always,
            _ => Broadcasts::ByCost,
        };
        let (catalog, unknown) = (self.context.catalog, Statistics::default());
        let planner = JoinPlanner { catalog, statistics: self.statistics.unwrap_or(&unknown), broadcasts };
        let rel = table.rel.break_ties(&mut self.ids, &vars, ties).optimize(&mut self.ids, &vars, &planner);
        Query {
            rel: if self.in_view { rel.avoid_all_pairs(&mut self.ids, &planner) } else { rel },
            fields,
            effects: Vec::new(),
            tells_epoch: self.tells_epoch,
        }
    }

    fn assume(&self, premise: Premise) {
        self.binding.borrow_mut().add(premise);
    }

    fn is_dumping(&self) -> bool {
        dump::is_dumping((self.context.setting)("application_name"))
    }

    fn need(&self, need: Need) {
        self.needs.borrow_mut().push(need);
    }

    /// Notes that the statement names a value's columns.
    fn mention(&mut self, value: &Scalar) {
        if self.references.is_some() || self.joins_rows {
            self.mentioned.extend(value.columns());
        }
    }

    fn scope(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("the statement's own scope")
    }

    /// Binds something as part of this clause.
    fn within<T>(&mut self, clause: Clause, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let outer = std::mem::replace(&mut self.scope().clause, clause);
        let bound = bind(self)?;
        self.scope().clause = outer;
        Ok(bound)
    }

    /// Binds something in a scope of its own.
    fn scoped<T>(&mut self, clause: Clause, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.scopes.push(Scope { clause, ..Scope::default() });
        let bound = bind(self)?;
        self.scopes.pop();
        Ok(bound)
    }

    /// Binds SQL that is stored as `text`. It sees nothing of the statement around it, and is in UTC.
    fn apart<T>(&mut self, text: &str, bind: impl FnOnce(&mut Binder) -> Result<T>) -> Result<T> {
        let (ids, own) = (std::mem::take(&mut self.ids), Binder::new(self.context, text, Vec::new(), false));
        let mut binder =
            Binder { ids, in_view: self.in_view, rebound: self.rebound, now: self.now, depth: self.depth, ..own };
        (binder.now_parameter, binder.is_stored, binder.is_probing) = (self.now_parameter, true, self.is_probing);
        binder.is_as_written = self.is_as_written;
        binder.followed.clone_from(&self.followed);
        let operands = std::mem::take(&mut self.in_c.ctypes.operands);
        binder.in_c = std::mem::take(&mut self.in_c);
        (binder.search_path, binder.zones) = (vec![PUBLIC.into()], Zones::default());
        let bound = binder.deeper(bind).map_err(|error| Error { position: None, ..error });
        (self.ids, self.in_c) = (binder.ids, binder.in_c);
        self.in_c.ctypes.operands = operands;
        self.tells_epoch |= binder.tells_epoch;
        *self.clock_readings.get_mut() += binder.clock_readings.get();
        self.needs_to_see.extend(binder.needs_to_see);
        bound
    }

    /// Binds something one level further into the syntax.
    #[recursive::recursive]
    fn deeper<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.depth == MAX_DEPTH {
            return Err(too_complex());
        }
        checkpoint(PLANNING_STEP_WORK);
        self.depth += 1;
        let bound = bind(self)?;
        self.depth -= 1;
        Ok(bound)
    }

    fn at(&self, at: Location, error: Error) -> Error {
        locate(error, self.text, at)
    }
}

/// The most steps that one checkpoint announces. Its units are also taken for bytes that are about to be allocated.
const MAX_COUNTED_STEPS: usize = 32;

/// The same query, unless it has grown too large.
fn bounded(rel: Rel) -> Result<Rel> {
    check_extent(&rel, 0).map(|()| rel)
}

/// Fails unless a query has room for this many `more` operators above it.
fn check_extent(rel: &Rel, more: usize) -> Result<()> {
    let (size, depth) = rel.extent();
    checkpoint(size.min(MAX_COUNTED_STEPS) * PLANNING_STEP_WORK);
    if size + more > MAX_OPERATORS || depth + more > MAX_DEPTH { Err(too_complex()) } else { Ok(()) }
}

/// The same expression, unless it has grown too large, as those that repeat an operand can.
fn bounded_value(value: Value) -> Result<Value> {
    let size = if let Value::Typed(scalar) = &value { scalar.size() } else { 0 };
    checkpoint(size.min(MAX_COUNTED_STEPS) * PLANNING_STEP_WORK);
    if size > MAX_CALLS { Err(too_complex()) } else { Ok(value) }
}
