//! `SHOW CREATE` and `pg_get_viewdef`: definitions as text that has the same meaning when it is run.
//!
//! Whether a text would now mean something else is not guessed from its words. It is *probed*: bound once as it is stored and
//! once as a new statement would be, and the two plans are compared.

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_core::catalog::name::split;
use seamline_core::catalog::{Column, Noun, Relation, Sql, SystemColumns};
use seamline_core::{RelationId, Result};
use sqlparser::ast::Expr;
use sqlparser::tokenizer::Location;

use crate::bind::stored::SystemRead;
use crate::bind::{Binder, Table, Zones, shown_columns};
use crate::error::{refuse, unsupported};
use crate::introspect::definition::{self, Rewrite, has_other_columns};
use crate::parse::{
    Edits, FUNCTION_QUERY, FunctionBody, RETURN, offset, print, quote, quote_string, reparse, tokenize,
};
use crate::read::Query;
use crate::rel::Rel;
use crate::scalar::Scalar;
use crate::value::Type;

/// A time zone whose clocks have never agreed with UTC.
const OTHER_ZONE: &str = "Asia/Kathmandu";

/// The subquery that shows one of the system's relations with the columns that a view sees.
fn subquery(SystemRead { name, has_alias, columns, .. }: &SystemRead) -> String {
    let alias = if *has_alias { String::new() } else { format!(" AS {}", quote(split(name).1)) };
    format!("(SELECT {} FROM {name}){alias}", Vec::from_iter(columns.iter().map(|it| quote(it))).join(", "))
}

/// The edits that give the strings at these places of a text these values.
fn with_strings(text: &str, strings: &BTreeMap<Location, String>) -> Result<Edits> {
    let mut edits = Edits::default();
    for span in tokenize(text)?.into_iter().map(|token| token.span) {
        if let Some(string) = strings.get(&span.start) {
            edits.replace(&(offset(text, span.start)..offset(text, span.end)), quote_string(string));
        }
    }
    Ok(edits)
}

impl Binder<'_> {
    pub(in crate::bind) fn show_create(&mut self, (id, relation): (RelationId, &Arc<Relation>)) -> Result<Query> {
        let is_in_utc = self.zones.literals.is_none();
        let statement = match (relation.noun(), relation.sql()) {
            (Noun::PlainView | Noun::MaterializedView, Some(sql)) => {
                let elsewhere = Sql { zone: Some(OTHER_ZONE.into()), ..sql.clone() };
                let names_utc = || !is_in_utc || !self.binds_alike(id, relation, sql, &elsewhere);
                let zone = sql.zone.as_deref().or_else(|| names_utc().then_some("UTC"));
                definition::view_statement(relation, &self.shown_query(id, relation, sql, false), zone)
            }
            (Noun::Function, Some(sql)) => {
                definition::function_statement(&self.with_shown_defaults(relation), &self.shown_body(relation, sql))
            }
            _ => definition::statement(&self.with_shown_defaults(relation), self.context.catalog),
        };
        let statement = Scalar::literal(Type::Text, statement);
        let table = self.table(Rel::unit(), vec![("create_statement".into(), statement.into())])?;
        Ok(self.finish(table))
    }

    /// A view's query. If it `names_public`, it needs no search path.
    pub(in crate::bind) fn shown_query(
        &self,
        id: RelationId,
        view: &Relation,
        sql: &Sql,
        names_public: bool,
    ) -> String {
        let (catalog, mut rewrite) = (self.context.catalog, Rewrite { names_public, ..Rewrite::default() });
        let mut afresh = Sql { system_columns: SystemColumns::Listed(Arc::default()), ..sql.clone() };
        for then in &mut afresh.references {
            if let Some(now) = catalog.get(then.relation).filter(|now| has_other_columns(then, now)) {
                then.columns = shown_columns(now);
            }
        }
        let mut grown = Vec::new();
        if !sql.is_materialized && sql.system_columns != afresh.system_columns {
            _ = self.probe().view_query(id, view, sql, &mut grown);
            grown.retain(|read| read.has_more_columns);
        }
        let has_changes = afresh.references != sql.references || !grown.is_empty();
        if has_changes && !self.binds_alike(id, view, sql, &afresh) {
            rewrite.has_stand_ins = true;
            for read in &grown {
                let at = offset(&sql.text, read.at.start)..offset(&sql.text, read.at.end);
                rewrite.edits.replace(&at, subquery(read));
            }
        }
        definition::query(sql, catalog, rewrite)
    }

    /// A view's query for `pg_dump`, whose script has neither a search path nor a list of the view's columns.
    pub(in crate::bind) fn dumped_query(&self, id: RelationId, view: &Relation, sql: &Sql) -> String {
        let (text, table) = (self.shown_query(id, view, sql, true), self.probed(id, view, sql));
        let names = view.visible().into_iter().map(|index| &view.columns[index].name);
        if table.is_some_and(|table| table.columns.iter().map(|column| &column.name).eq(names)) {
            return format!(" {text};");
        }
        format!(" SELECT * FROM ({text}) AS renamed ({});", definition::columns(view, view.visible()))
    }

    /// Runs the query that `pg_dump` has prepared, for the function with this OID.
    pub(in crate::bind) fn dump_function(&mut self, oid: &Expr) -> Result<Query> {
        let text = (self.context.setting)(FUNCTION_QUERY).ok_or_else(|| unsupported("EXECUTE"))?;
        let (query, oid) = (reparse(&text, |parser| parser.parse_query())?, self.expr(oid)?);
        let oid = self.convert(oid, Type::OID)?;
        refuse([(!oid.columns().is_empty(), "EXECUTE with an argument that is no constant")])?;
        let table = self.apart(&text, |binder| {
            binder.arguments = vec![oid];
            binder.query(&query).and_then(|table| binder.with_names(table))
        })?;
        Ok(self.finish(table))
    }

    /// A function's `RETURN` clause for `pg_dump`, unless its body was a string.
    pub(in crate::bind) fn dumped_body(&self, function: &Relation, sql: &Sql) -> Option<String> {
        let edits = sql.zone.as_ref().map(|_| self.offsets_in_body(function, sql))?;
        let text =
            definition::query(sql, self.context.catalog, Rewrite { edits, names_public: true, has_stand_ins: false });
        Some(format!("RETURN {}", FunctionBody::parse(&text).ok()?.text))
    }

    fn offsets_in_body(&self, function: &Relation, sql: &Sql) -> Edits {
        self.offsets_of(&sql.text, |binder| {
            (binder.zones, binder.stored_references) = (Zones::all(sql.zone.clone()), sql.references.clone());
            let arguments = function.columns.iter().map(|it| binder.ids.var(Type::of(it)).into()).collect();
            binder.function_body(function, arguments)
        })
    }

    /// What follows a function's parameters. Its literals with times get their offsets, unless they go by each caller's zone.
    fn shown_body(&self, function: &Relation, sql: &Sql) -> String {
        let edits = self.offsets_in_body(function, sql);
        if sql.zone.is_some() || edits.is_empty() {
            return definition::query(sql, self.context.catalog, Rewrite { edits, ..Rewrite::default() });
        }
        let text = definition::query(sql, self.context.catalog, Rewrite::default());
        let quoted = |(start, expr)| format!("{start}\nAS {}", quote_string(&format!("SELECT {expr}")));
        text.split_once(RETURN).map_or(text.clone(), quoted)
    }

    /// The same table or function, with offsets in the literals of its defaults, which are stored as of UTC.
    fn with_shown_defaults(&self, relation: &Relation) -> Relation {
        let shown = |column: &Column| {
            let text = column.default.as_ref()?;
            let edits = self.offsets_of(text, |binder| {
                let value = binder.expr(&reparse(text, |parser| parser.parse_expr())?)?;
                binder.stored(column, value)
            });
            Some(print(text, edits))
        };
        let columns = relation.columns.iter().map(|column| Column { default: shown(column), ..column.clone() });
        Relation { columns: columns.collect(), ..relation.clone() }
    }

    /// The edits that give offsets to the literals with times in a stored expression.
    fn offsets_of(&self, text: &str, bind: impl FnOnce(&mut Binder) -> Result<Scalar>) -> Edits {
        let edits =
            self.probe().apart(text, |binder| bind(binder).and_then(|_| with_strings(text, &binder.zoned_literals)));
        edits.unwrap_or_default()
    }

    /// Whether two versions of a view's query come to the same plan.
    fn binds_alike(&self, id: RelationId, view: &Relation, one: &Sql, other: &Sql) -> bool {
        let plan = |sql| {
            let Table { rel, columns } = self.probed(id, view, sql)?;
            Some((rel, Vec::from_iter(columns.into_iter().map(|it| (it.name, it.var)))))
        };
        plan(one).is_some_and(|one| Some(one) == plan(other))
    }

    fn probed(&self, id: RelationId, view: &Relation, sql: &Sql) -> Option<Table> {
        self.probe().view_query(id, view, sql, &mut Vec::new()).ok()
    }

    /// A binder that numbers its columns from the start, and whose work leaves no trace in the statement.
    pub(in crate::bind) fn probe(&self) -> Binder<'_> {
        Binder { is_probing: true, ..Binder::new(self.context, "", Vec::new(), false) }
    }
}
