//! How `pg_catalog` differs for `pg_dump`, so that its script recreates the definitions here too.
//!
//! `pg_dump` adds a primary key with `ALTER TABLE`, but here the key decides how a table is stored. It writes `CHECK` constraints
//! into `CREATE TABLE`, as their definitions spell them. So it is told that each primary key is one of those.

use seamline_core::catalog::{Expiry, Relation};
use seamline_core::{Catalog, RelationId};

use crate::value::array;

/// Whether a session with this `application_name` is shown the differences.
pub fn is_dumping(application: Option<String>) -> bool {
    application.is_some_and(|name| name == "pg_dump")
}

/// The relations that are not dumped, each with the one that brings it about, if any.
pub fn implied(catalog: &Catalog) -> impl Iterator<Item = (RelationId, Option<RelationId>)> {
    catalog.iter().filter_map(|(id, relation)| match relation.source {
        _ if relation.is_staging || relation.is_replacement() => Some((id, None)),
        Some(_) => Some((relation.rejects_id(id), Some(id))),
        None => None,
    })
}

/// What a relation's `WITH` had, but for secrets, as an array of `name=value`.
pub fn options(relation: &Relation) -> Option<String> {
    let mut options = relation.source.as_ref().map_or(Vec::new(), |source| source.options.clone());
    if let Some(Expiry { column, after, zones }) = &relation.expiry {
        options.push(("retention".into(), after.to_string()));
        options.push(("retention_column".into(), relation.columns[*column].name.clone()));
        options.extend((!zones.is_empty()).then(|| ("retention_timezone".into(), zones.join(", "))));
    }
    options.extend(relation.sql().and_then(|sql| sql.zone.clone()).map(|zone| ("timezone".into(), zone)));
    let all = array::join(options.iter().map(|(name, value)| Some(format!("{name}={value}"))));
    all.ok().filter(|_| !options.is_empty())
}
