//! Stored SQL, bound again: a plain view at each read, a materialized one for `VERIFY`, and a function at each call.
//!
//! > **Invariant.** Stored SQL reads only the relations of its [`Reference`]s, and sees only the columns that they had.
//!
//! Rights are checked on those references, so nothing else may be read. The text is therefore bound as it was written, and its
//! names are never looked up in the catalog: a name's place in the text gives its reference, and that has the relation's id.

use std::sync::Arc;

use seamline_core::access::Securable;
use seamline_core::catalog::name::{qualify, split};
use seamline_core::catalog::{Reference, Relation, Sql, SystemColumns};
use seamline_core::rights::Rights;
use seamline_core::{RelationId, Result, SqlState};
use sqlparser::ast::{ObjectName, Spanned};
use sqlparser::tokenizer::{Location, Span};

use super::ctype::Tables;
use super::{Binder, Output, Table, Zones};
use crate::introspect::earlier_columns::seen;
use crate::introspect::pg_catalog::is_catalogs;
use crate::parse::{is_system_schema, offset, quote_qualified, reparse};
use crate::rel::{Fence, Rel, Source, Ties, keep};
use crate::scalar::Scalar;
use crate::value::Type;

/// One of the system's relations, as a query names it.
pub struct SystemRead {
    /// Its qualified name.
    pub name: String,
    pub at: Span,
    pub has_alias: bool,
    /// The columns that the query sees.
    pub columns: Vec<String>,
    /// Whether it has more than those by now.
    pub has_more_columns: bool,
}

impl<'a> Binder<'a> {
    /// The query of a view, with one output for each of the view's stored columns.
    ///
    /// A materialized one stands in for its stored rows. So it sees the types that they were computed with, and
    /// breaks ties and raises errors as they did, whichever of its columns are read.
    pub(super) fn expand(&mut self, id: RelationId, view: &Relation, sql: &Sql) -> Result<Table> {
        let mut reads = Vec::new();
        let mut table = self.view_query(id, view, sql, &mut reads)?;
        if may_have_seen_fewer_columns(sql, &reads) && !self.is_probing {
            self.check_has_one_meaning(id, view, sql)?;
        }
        if sql.is_materialized {
            let vars = table.vars();
            let rel = table.rel.break_ties(&mut self.ids, &vars, Ties::Everywhere);
            table.rel = rel.project(keep(vars)).fenced(&mut self.ids, Fence::Stored);
        } else if self.is_restricted_from(&table.rel)? {
            table.rel = table.rel.behind_restricting_barrier(&mut self.ids);
        } else {
            table.rel = table.rel.behind_security_barrier(&mut self.ids);
        }
        let columns = Vec::from_iter(table.columns.iter().map(|it| Output { untyped: None, ..it.clone() }));
        if view.evolution.version == 0 && !sql.is_materialized {
            return Ok(Table { columns, ..table });
        }
        let mut values =
            Vec::from_iter(view.columns.iter().map(|it| (String::new(), Scalar::null(Type::of(it)).into())));
        view.visible().into_iter().zip(&columns).for_each(|(index, output)| values[index].1 = output.value());
        self.table(table.rel, values)
    }

    /// Whether whoever names a plain view with this `query` may not read all that it scans.
    fn is_restricted_from(&self, query: &Rel) -> Result<bool> {
        let catalog = self.context.catalog;
        let rights = match self.reading_view {
            Some(view) => Rights::of(catalog, catalog.acl(&Securable::Relation(view)).owner.clone()),
            None => self.context.actor.rights(catalog)?,
        };
        let is_hidden = |it: &Rel| matches!(it, Rel::Scan(Source::Relation(id, _), _) if !rights.may_select(*id));
        Ok(rights.role.is_none() && query.has(&is_hidden))
    }

    /// Fails if a view that lists no system columns is valid both with those of the first release and with the later ones, and
    /// may give other rows with each. Nothing stored tells which of the two its author meant.
    fn check_has_one_meaning(&self, id: RelationId, view: &Relation, sql: &Sql) -> Result<()> {
        let meaning = |system_columns| {
            let (mut probe, sql) = (self.probe(), Sql { system_columns, ..sql.clone() });
            let table = probe.view_query(id, view, &sql, &mut Vec::new()).ok()?;
            let columns = table.vars();
            Some(table.rel.canonical(&mut probe.ids, &columns))
        };
        match meaning(SystemColumns::OfFirstRelease).zip(meaning(SystemColumns::Unlisted)) {
            Some((first, later)) if first != later => Err(SqlState::NOT_READY.error(format!(
                "the meaning of \"{}\" depends on which columns the system views had when it was created, as with a * in a \
                 subquery, and an earlier release did not store those; create it again",
                view.name
            ))),
            _ => Ok(()),
        }
    }

    /// The query of a view, with one output for each visible column. It leaves in `reads` what that names of the system's.
    pub(super) fn view_query(
        &mut self,
        id: RelationId,
        view: &Relation,
        sql: &Sql,
        reads: &mut Vec<SystemRead>,
    ) -> Result<Table> {
        let query = reparse(&sql.text, |parser| parser.parse_query())?;
        let operations = if sql.is_materialized { &sql.zone } else { &self.zones.operations }.clone();
        let mut bind = |system_columns: &SystemColumns, reads: &mut Vec<SystemRead>| {
            self.apart(&sql.text, |binder| {
                binder.zones = Zones { operations: operations.clone(), ..Zones::all(sql.zone.clone()) };
                (binder.stored_references, binder.system_columns) = (sql.references.clone(), system_columns.clone());
                binder.rebound = sql.is_materialized.then_some(id).or(binder.rebound);
                binder.reading_view = Some(id);
                let default = Tables::beneath(binder.context.catalog, view).default_ctype();
                let outer = binder.in_c.ctypes.of_view.replace(default);
                let table = binder.query(&query);
                binder.in_c.ctypes.of_view = outer;
                *reads = std::mem::take(&mut binder.system_reads);
                with_width_of(view, table?)
            })
        };
        match bind(&sql.system_columns, reads) {
            Err(error) if may_have_seen_fewer_columns(sql, reads) => {
                bind(&SystemColumns::OfFirstRelease, reads).or(Err(error))
            }
            Err(error) if error.state == SqlState::SYNTAX_ERROR => Err(SqlState::NOT_READY.error(format!(
                "an earlier release has stored an incomplete or invalid query for \"{}\" ({}); create it again",
                view.name, error.message
            ))),
            bound => bound,
        }
    }

    /// One of the system's relations, with the columns that the query sees of it.
    pub(super) fn system_relation(&mut self, mut table: Table, written: &ObjectName, has_alias: bool) -> Result<Table> {
        let ((schema, name, _), width) = (self.qualified(written)?, table.columns.len());
        let name = qualify(schema.as_deref().unwrap_or("pg_catalog"), &name);
        if let Some(names) = seen(&self.system_columns, &name) {
            let column = |name| table.columns.iter().find(|it| it.name == name).cloned();
            table.columns = names.into_iter().filter_map(column).collect();
        }
        let columns = Vec::from_iter(table.columns.iter().map(|it| it.name.clone()));
        let has_more_columns = columns.len() < width;
        self.system_reads.push(SystemRead { name, at: written.span(), has_alias, columns, has_more_columns });
        Ok(table)
    }

    /// The user's relation that a name in `FROM` stands for, if the text is stored.
    pub(super) fn stored_relation(&self, written: &ObjectName) -> Result<Option<(RelationId, &'a Arc<Relation>)>> {
        let (schema, name, at) = self.qualified(written)?;
        let is_systems = || schema.as_deref().map_or_else(|| is_catalogs(&name), is_system_schema);
        let reference = self.reference_at(at).filter(|it| !it.is_literal);
        let reference = reference.or_else(|| self.only_reference(schema.as_deref(), &name).filter(|_| !is_systems()));
        Ok(reference.and_then(|it| self.referent(it)))
    }

    /// The function, or the relation of a `regclass`, that stored text names at this place.
    pub(super) fn stored_literal_at(&self, at: Location) -> Option<(RelationId, &'a Arc<Relation>)> {
        self.referent(self.reference_at(at).filter(|it| it.is_literal)?)
    }

    /// The present name of the relation that stored text names at this place, with its schema, before a column or a `*`.
    pub(super) fn stored_qualifier(&self, schema: &str, name: &str, at: Location) -> Option<String> {
        let start = self.is_stored.then(|| offset(self.text, at))?;
        let reference = self.stored_references.iter().find(|it| it.qualifiers.iter().any(|at| at.start == start));
        let (_, relation) = self.referent(reference.or_else(|| self.only_reference(Some(schema), name))?)?;
        Some(quote_qualified(&relation.name))
    }

    fn reference_at(&self, at: Location) -> Option<&Reference> {
        let start = (!self.stored_references.is_empty()).then(|| offset(self.text, at))?;
        self.stored_references.iter().find(|it| it.at.start == start)
    }

    /// A reference to the only relation that the text calls by this name. An expression that repeats another may have none
    /// of its own, if an earlier release stored it.
    fn only_reference(&self, schema: Option<&str>, name: &str) -> Option<&Reference> {
        let is_in_schema =
            |it: &Reference| schema.is_none() || self.referent(it).map(|it| split(&it.1.name).0) == schema;
        let mut found =
            self.stored_references.iter().filter(|it| !it.is_literal && it.name == name && is_in_schema(it));
        found.next().filter(|first| found.all(|other| other.relation == first.relation))
    }

    fn referent(&self, reference: &Reference) -> Option<(RelationId, &'a Arc<Relation>)> {
        Some((reference.relation, self.context.catalog.get(reference.relation)?))
    }
}

/// Whether a view may be from the first release, in a catalog that a later one has stored again, and `reads` one of the system's
/// relations that gained columns between the two.
fn may_have_seen_fewer_columns(sql: &Sql, reads: &[SystemRead]) -> bool {
    let (unlisted, first) = (SystemColumns::Unlisted, SystemColumns::OfFirstRelease);
    sql.system_columns == unlisted && reads.iter().any(|read| seen(&unlisted, &read.name) != seen(&first, &read.name))
}

/// The same query, if it still has an output for each of its view's columns, which go by position.
fn with_width_of(view: &Relation, query: Table) -> Result<Table> {
    if query.columns.len() == view.visible().len() {
        return Ok(query);
    }
    Err(SqlState::NOT_READY.error(format!(
        "the system views that \"{}\" reads have other columns than when it was created; create it again",
        view.name
    )))
}
