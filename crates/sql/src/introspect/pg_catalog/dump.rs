//! How `pg_catalog` differs for `pg_dump`, so that its script recreates the definitions here too.
//!
//! `pg_dump` adds a primary key with `ALTER TABLE`, but here the key decides how a table is stored. It writes `CHECK` constraints
//! into `CREATE TABLE`, as their definitions spell them. So it is told that each primary key is one of those.
//!
//! It knows no sinks, and copies the text of a rule as it is given. So it is told that each sink is a rule of the relation that it reads.
//!
//! The script sets no time zone, and can name one only for a view or a retention. So a session that runs it defines all else in UTC.

use std::collections::BTreeMap;

use seamline_core::catalog::{Expiry, Relation};
use seamline_core::{Catalog, RelationId};

use crate::parse::quote_qualified;
use crate::value::{Foreign, Type, array};

/// The option that marks a table of rejects, and names the table that it came with.
pub const REJECTS_OF: &str = "rejects_of";

/// The first OID that PostgreSQL gives to its users' objects.
const FIRST_UPSTREAM_OID: u32 = 16_384;

/// Whether a session with this `application_name` is shown the differences.
pub fn is_dumping(application: Option<String>) -> bool {
    application.is_some_and(|name| name == "pg_dump")
}

/// Whether a session with these settings runs a script of `pg_dump`, all of which begin by setting them.
pub fn is_restoring(setting: impl Fn(&str) -> Option<String>) -> bool {
    setting("check_function_bodies").is_some_and(|it| it == "off")
        && setting("search_path").is_some_and(|it| it.is_empty())
}

/// Whether a relation is left out, as it is only being built.
pub fn omits(relation: &Relation) -> bool {
    relation.is_staging || relation.is_replacement()
}

/// Each table of rejects, with the table that it came with.
pub fn rejects(catalog: &Catalog) -> BTreeMap<RelationId, RelationId> {
    catalog.iter().filter(|(_, it)| it.source.is_some()).map(|(id, table)| (table.rejects_id(id), id)).collect()
}

/// The type to declare a column with, and its `atttypmod`, where they differ from those that other clients see.
///
/// A type that only a followed database has shows as `text`, and a column that is declared so mostly gets that type back. But for
/// `xml`, or a `numeric` in a key, it asks for a cast. So the modifier of a built-in type is its negated OID, which `format_type` prints.
pub fn column_type(table: &Relation, column: usize) -> Option<(Type, i32)> {
    let read = table.source.as_ref().map(|_| table.read_type(column, None))?;
    match Type::named(read).ok()? {
        ty @ Type::Foreign(Foreign::Other(oid @ ..FIRST_UPSTREAM_OID)) => Some((ty, -(oid as i32))),
        ty => (read != table.columns[column].sql_type).then(|| (ty, ty.modifier())),
    }
}

/// What a relation's `WITH` had, but for secrets, as an array of `name=value`. It may hold the `rejects_of` a table.
pub fn options(relation: &Relation, rejects_of: Option<&Relation>) -> Option<String> {
    let mut options = relation.source.as_ref().map_or(Vec::new(), |source| source.options.clone());
    if let Some(Expiry { column, after, zones }) = &relation.expiry {
        options.push(("retention".into(), after.to_string()));
        options.push(("retention_column".into(), relation.columns[*column].name.clone()));
        options.extend((!zones.is_empty()).then(|| ("retention_timezone".into(), zones.join(", "))));
    }
    options.extend(relation.sql().and_then(|sql| sql.zone.clone()).map(|zone| ("timezone".into(), zone)));
    options.extend(
        relation.sql().and_then(|sql| sql.security_barrier).map(|it| ("security_barrier".into(), it.to_string())),
    );
    options.extend(rejects_of.map(|table| (REJECTS_OF.into(), quote_qualified(&table.name))));
    let all = array::join(options.iter().map(|(name, value)| Some(format!("{name}={value}"))));
    all.ok().filter(|_| !options.is_empty())
}
