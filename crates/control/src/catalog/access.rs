//! Changes of owners, grants and comments, and those that a new relation starts with.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::access::{AccessChange, Acl, Granted, Named, Principal, Privileges, Securable};
use seamline_core::catalog::{Definition, Noun, Relation, name};
use seamline_core::cluster::{Command, Outcome};
use seamline_core::rights::Rights;
use seamline_core::{Catalog, RelationId, Result, SqlState};

use super::decision::{Decision, remove};
use super::{alter, roles};

/// How many objects of one `GRANT` or `REVOKE` are named as having been left as they were.
const MAX_WARNINGS: usize = 10;

/// How many relations the `ALL TABLES IN SCHEMA` of one transaction may come to. Barriers wait while the leader goes through them.
const MAX_BREADTH: usize = 1_000_000;

/// Fails if a command would change privileges on more than [`MAX_BREADTH`] relations that it doesn't list.
pub(super) fn check_breadth(catalog: &Catalog, command: &Command) -> Result<()> {
    let (mut pending, mut mentions) = (vec![command], BTreeMap::<&str, usize>::new());
    while let Some(command) = pending.pop() {
        match command {
            Command::Bound(_, it) | Command::Fenced(_, it) | Command::AfterWrite(_, _, it) => pending.push(it),
            Command::Together(commands) => pending.extend(commands),
            Command::Access(AccessChange::Privileges(Named::RelationsIn(schema), _)) => {
                *mentions.entry(schema).or_default() += 1
            }
            _ => {}
        }
    }
    let breadth = || catalog.iter().filter_map(|(_, it)| mentions.get(name::split(&it.name).0)).sum::<usize>();
    if mentions.is_empty() || breadth() <= MAX_BREADTH {
        return Ok(());
    }
    Err(SqlState::LIMIT_EXCEEDED
        .error(format!("a transaction may change privileges on {MAX_BREADTH} relations; split it")))
}

/// The definition that gives an object this list, unless it has that.
pub(super) fn set_acl(catalog: &Catalog, object: Securable, acl: Acl) -> Option<Definition> {
    (*catalog.acl(&object) != acl).then_some(Definition::SetAcl(object, acl))
}

/// Makes a new relation its creator's, with that one's default privileges.
pub(super) fn endow(catalog: &Catalog, creator: &Principal, id: RelationId, new: &Relation) -> Option<Definition> {
    if !new.is_named() || new.is_staging && new.view().is_none() || new.index().is_some() {
        return None;
    }
    let defaults = |schema| catalog.acl(&Securable::FutureRelations(creator.clone(), schema));
    let mut acl = Acl::new(creator.clone(), Privileges::OF_RELATION);
    let schema = name::split(&new.name).0;
    if new.sink.is_none() && !new.is_staging && !name::is_temporary(schema) {
        acl = defaults(None).into_owned();
        for grant in &defaults(Some(schema.into())).grants {
            acl.grant(&grant.grantee, &grant.grantor, grant.privileges, grant.grantable);
        }
    }
    set_acl(catalog, Securable::Relation(id), acl)
}

/// Gives a replacement the owner, the grants and the comments of the `old` view.
pub(super) fn inherit(catalog: &Catalog, old: RelationId, id: RelationId, new: &Relation) -> Vec<Definition> {
    let (from, to) = (Securable::Relation(old), Securable::Relation(id));
    let comments = catalog.comments_on(&from).filter_map(|((_, column), text)| {
        let column = match column {
            Some(index) => Some(new.position(&catalog.get(old)?.columns.get(*index)?.name)?),
            None => None,
        };
        Some(Definition::SetComment((to.clone(), column), Some(text.clone())))
    });
    comments.chain(set_acl(catalog, to.clone(), catalog.acl(&from).into_owned())).collect()
}

pub(super) fn comment(
    catalog: &Catalog,
    object: Securable,
    column: Option<String>,
    text: Option<String>,
) -> Result<Decision> {
    let relation = if let Securable::Relation(id) = object { catalog.get(id) } else { None };
    let column = relation.zip(column).map(|(relation, name)| alter::column_of(relation, &name)).transpose()?;
    let text = text.filter(|text| !text.is_empty()).map(Into::into);
    Ok((vec![Definition::SetComment((object, column), text)], Outcome::default()))
}

/// Carries out a change for a client that has been authorized for it.
pub(super) fn change(catalog: &Catalog, rights: &Rights, change: AccessChange) -> Result<Decision> {
    let given = |objects: Vec<Securable>, owner: Principal| {
        let give = |object: Securable| set_acl(catalog, object.clone(), catalog.acl(&object).given_to(&owner));
        Ok((objects.into_iter().filter_map(give).collect(), Outcome::default()))
    };
    match change {
        AccessChange::Privileges(on, granted) => change_privileges(catalog, rights, &on, &granted),
        AccessChange::Membership { group, member, revokes, has_option } => {
            roles::change_membership(catalog, rights.resolve(&group)?, &rights.resolve(&member)?, revokes, has_option)
        }
        AccessChange::Owner(on, owner) => {
            let (mut objects, owner) = (rights.find(&on)?, rights.resolve(&owner)?);
            if let [Securable::Relation(id)] = objects[..]
                && let Some(relation) = catalog.get(id)
            {
                if relation.index().is_some() {
                    let notices = vec![format!("cannot change owner of index \"{}\"", relation.name)];
                    return Ok((Vec::new(), Outcome { notices, ..Outcome::default() }));
                }
                objects.extend(relation.source.is_some().then(|| Securable::Relation(relation.rejects_id(id))));
            }
            given(objects, owner)
        }
        AccessChange::ReassignOwned(from, to) => {
            given(owned_by(catalog, &rights.resolve(&from)?)?, rights.resolve(&to)?)
        }
        AccessChange::DropOwned { role, cascade } => drop_owned(catalog, rights, &rights.resolve(&role)?, cascade),
        AccessChange::Setting { role, name, value } => roles::set(catalog, rights, &role, name, value),
    }
}

fn change_privileges(catalog: &Catalog, rights: &Rights, on: &Named, granted: &Granted) -> Result<Decision> {
    let &Granted { privileges: wanted, ref grantees, revokes, has_option, cascade } = granted;
    let objects = rights.find(on)?;
    let (mut grantees, mut seen) =
        (grantees.iter().map(|it| rights.resolve(it)).collect::<Result<Vec<_>>>()?, BTreeSet::new());
    grantees.retain(|grantee| seen.insert(grantee.clone()));
    if has_option && !revokes && grantees.contains(&Principal::Public) {
        return Err(roles::INVALID_GRANT.error("grant options can only be granted to roles"));
    }
    let (mut definitions, mut outcome) = Decision::default();
    for object in objects {
        let (mut acl, title) = (catalog.acl(&object).into_owned(), catalog.title(&object).expect("just found"));
        if let Securable::Relation(id) = object
            && catalog.get(id).is_some_and(|it| matches!(it.noun(), Noun::Index | Noun::Sink))
        {
            return Err(SqlState::WRONG_KIND.error(format!("{title} has no privileges of its own")));
        }
        let (grantor, privileges) = rights.grantor(&acl, wanted);
        if privileges.is_empty() || privileges != wanted && wanted != object.privileges() {
            let how_many = if privileges.is_empty() { "no" } else { "not all" };
            let done = if revokes { "could be revoked" } else { "were granted" };
            outcome.notices.push(format!("{how_many} privileges {done} for {title}"));
        }
        let options = if has_option { privileges } else { Privileges::NONE };
        for grantee in &grantees {
            match revokes {
                true => acl.revoke(grantee, &grantor, privileges - options, options),
                false => acl.grant(grantee, &grantor, privileges, options),
            }
        }
        let backed = acl.without_abandoned();
        if backed != acl && !cascade {
            return Err(SqlState::HAS_DEPENDENTS.error("dependent privileges exist; use CASCADE to revoke them too"));
        }
        definitions.extend(set_acl(catalog, object, backed));
    }
    if let Some(more @ 1..) = outcome.notices.len().checked_sub(MAX_WARNINGS) {
        outcome.notices.truncate(MAX_WARNINGS);
        outcome.notices.push(format!("the same goes for {more} more relations"));
    }
    Ok((definitions, outcome))
}

/// What a role owns, other than its default privileges.
fn owned_by(catalog: &Catalog, role: &Principal) -> Result<Vec<Securable>> {
    if *role == Principal::ADMIN {
        let message = format!("the objects of role {role} are required by the database system");
        return Err(SqlState::HAS_DEPENDENTS.error(message));
    }
    let is_default =
        |object: &Securable| matches!(object, Securable::FutureRelations(..) | Securable::FutureSchemas(_));
    let owned = catalog.acls().filter(|(object, acl)| acl.owner == *role && !is_default(object));
    Ok(owned.map(|(object, _)| object.clone()).collect())
}

/// Drops what a role owns, and revokes those of its privileges that the client could revoke one by one.
fn drop_owned(catalog: &Catalog, rights: &Rights, role: &Principal, cascade: bool) -> Result<Decision> {
    let owned = BTreeSet::from_iter(owned_by(catalog, role)?);
    let schemas = BTreeSet::from_iter(owned.iter().filter_map(Securable::schema).filter(|it| *it != name::PUBLIC));
    let mut doomed = BTreeSet::new();
    for (id, relation) in catalog.iter().filter(|(_, it)| it.index().is_none()) {
        let (is_own, schema) = (owned.contains(&Securable::Relation(id)), name::split(&relation.name).0);
        if !is_own && schemas.contains(schema) && !cascade {
            let message = format!("cannot drop schema {schema} because others have objects in it; use CASCADE");
            return Err(SqlState::HAS_DEPENDENTS.error(message));
        }
        doomed.extend((is_own || schemas.contains(schema)).then_some(id));
    }
    let revoke = |(object, acl): (&Securable, &Acl)| {
        let mut acl = acl.clone();
        match object {
            Securable::FutureRelations(of, _) | Securable::FutureSchemas(of) if of == role => {
                acl = object.initial_acl()
            }
            _ => acl.grants.retain(|grant| grant.grantee != *role || !rights.inherits(&grant.grantor)),
        }
        set_acl(catalog, object.clone(), acl.without_abandoned())
    };
    let mut definitions = Vec::from_iter(catalog.acls().filter(|(it, _)| !owned.contains(it)).filter_map(revoke));
    let (drops, outcome) = remove(catalog, doomed, cascade, Vec::new())?;
    definitions.extend(drops.into_iter().chain(schemas.iter().map(|&it| Definition::SetSchema(it.into(), false))));
    Ok((definitions, outcome))
}
