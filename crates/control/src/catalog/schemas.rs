//! Creating, renaming and dropping schemas.

use std::collections::BTreeSet;

use seamline_core::access::{Acl, Principal, Privileges, Securable};
use seamline_core::catalog::{Definition, name};
use seamline_core::cluster::Outcome;
use seamline_core::{Catalog, Error, Result, SqlState};

use super::access::set_acl;
use super::decision::{Decision, check_settled, remove, skipped};

fn taken(schema: &str) -> Error {
    SqlState::new("42P06").error(format!("schema \"{schema}\" already exists"))
}

pub(super) fn create(catalog: &Catalog, schema: String, owner: Principal, if_not_exists: bool) -> Result<Decision> {
    if catalog.has_schema(&schema) {
        return if if_not_exists { Ok(skipped(&taken(&schema).message)) } else { Err(taken(&schema)) };
    }
    let acl = catalog.acl(&Securable::FutureSchemas(owner)).into_owned();
    let granted = set_acl(catalog, Securable::Schema(schema.clone()), acl);
    Ok(([Definition::SetSchema(schema, true)].into_iter().chain(granted).collect(), Outcome::default()))
}

/// Adds a session's schema for temporary tables. No other session can name it, so it is open to whichever role this one sets.
pub(super) fn temporary(schema: &str, creator: &Principal) -> Vec<Definition> {
    let mut acl = Acl::new(creator.clone(), Privileges::OF_SCHEMA);
    acl.grant(&Principal::Public, creator, Privileges::USAGE, Privileges::NONE);
    vec![Definition::SetSchema(schema.into(), true), Definition::SetAcl(Securable::Schema(schema.into()), acl)]
}

/// Views know what they read by its id, so only names change.
pub(super) fn rename(catalog: &Catalog, schema: String, to: &str) -> Result<Decision> {
    catalog.check_schema(&schema)?;
    if catalog.has_schema(to) {
        return Err(taken(to));
    }
    let mut definitions = vec![Definition::SetSchema(to.into(), true)];
    for (id, relation) in catalog.iter().filter(|(_, it)| name::split(&it.name).0 == schema) {
        check_settled(relation)?;
        definitions.push(Definition::Rename(id, name::qualify(to, name::split(&relation.name).1)));
    }
    for (object, acl) in catalog.acls().filter(|(object, _)| object.schema() == Some(&schema)) {
        let renamed = match object {
            Securable::FutureRelations(role, _) => Securable::FutureRelations(role.clone(), Some(to.into())),
            _ => Securable::Schema(to.into()),
        };
        definitions.push(Definition::SetAcl(renamed, acl.clone()));
    }
    let comment = catalog.comments().get(&(Securable::Schema(schema.clone()), None)).cloned();
    definitions.extend(comment.map(|text| Definition::SetComment((Securable::Schema(to.into()), None), Some(text))));
    definitions.push(Definition::SetSchema(schema, false));
    Ok((definitions, Outcome::default()))
}

pub(super) fn drop(catalog: &Catalog, schema: String, cascade: bool) -> Result<Decision> {
    // An index goes with what it is on, which is in the same schema.
    let own = catalog.iter().filter(|(_, it)| it.index().is_none() && name::split(&it.name).0 == schema);
    let (doomed, notices): (BTreeSet<_>, Vec<_>) =
        own.map(|(id, it)| (id, format!("drop cascades to {} {}", it.noun(), it.name))).unzip();
    if !cascade && !doomed.is_empty() {
        let message = format!("cannot drop schema {schema} because it is not empty; use CASCADE");
        return Err(SqlState::HAS_DEPENDENTS.error(message));
    }
    let (mut definitions, outcome) = remove(catalog, doomed, true, notices)?;
    definitions.push(Definition::SetSchema(schema, false));
    Ok((definitions, outcome))
}
