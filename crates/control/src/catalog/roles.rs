//! Users and groups: their options, memberships and settings.
//!
//! > **Invariant.** Once anyone can log in, an admin can. No role is its own member, and nothing mentions a role that is gone.

use std::collections::BTreeMap;

use seamline_core::access::{Principal, Role, RoleName, Securable};
use seamline_core::catalog::name::{is_temporary, split};
use seamline_core::catalog::{Definition, VIEW_CPU_LIMIT, parse_cpu_limit};
use seamline_core::cluster::Outcome;
use seamline_core::rights::Rights;
use seamline_core::user::{User, UserChange};
use seamline_core::{Catalog, Error, Result, SqlState};

use super::decision::{Decision, skipped};

pub(super) const INVALID_GRANT: SqlState = SqlState::new("0LP01");
const DUPLICATE_OBJECT: SqlState = SqlState::new("42710");

fn built_in(role: &str) -> Error {
    SqlState::new("42939").error(format!("role \"{role}\" is built in, and can't be changed"))
}

pub(super) fn change_user(catalog: &Catalog, rights: &Rights, name: RoleName, change: UserChange) -> Result<Decision> {
    let name = match name {
        RoleName::Written(name) => name,
        other => match rights.resolve(&other)? {
            Principal::Named(name) => name,
            role => return Err(built_in(role.name())),
        },
    };
    let missing = format!("role \"{name}\" does not exist");
    let set = |user| (vec![Definition::SetUser(name.clone(), Some(user))], Outcome::default());
    let decision = match (change, catalog.users().get(&name)) {
        // A user may hide a built-in role, but a group of that name could only be mistaken for it.
        (UserChange::Create(user), None) if user.has_login || catalog.principal(&name).is_err() => set(user),
        (UserChange::Create(_), _) => return Err(DUPLICATE_OBJECT.error(format!("role \"{name}\" already exists"))),
        (UserChange::Alter(options), Some(old)) => {
            let passed = old.role.zip(options.role.flatten()).map(|(from, to)| demote(catalog, &name, from, to));
            let (mut definitions, outcome) = passed.unwrap_or_default();
            definitions.extend(set(old.clone().with(options)).0);
            (definitions, outcome)
        }
        (UserChange::Drop { .. }, Some(_)) => drop_user(catalog, &name)?,
        (UserChange::Drop { if_exists: true }, None) => return Ok(skipped(&missing)),
        (_, None) if Role::named(&name).is_some() => return Err(built_in(&name)),
        (_, None) => return Err(SqlState::UNDEFINED_OBJECT.error(missing)),
    };
    keeping_an_admin(catalog, decision)
}

fn keeping_an_admin(catalog: &Catalog, decision: Decision) -> Result<Decision> {
    let mut after = catalog.clone();
    decision.0.iter().for_each(|definition| after.apply(definition));
    let mut users = after.users().iter().filter(|(_, user)| user.can_log_in());
    let has_admin = users.any(|(name, _)| Rights::of(&after, Principal::Named(name.clone())).is_admin());
    if has_admin || catalog.is_open() && after.is_open() {
        return Ok(decision);
    }
    Err(SqlState::INVALID_ARGUMENT.error("a cluster with users needs an admin: give ROLE admin to another user first"))
}

/// Passes to a user's former built-in role what it owns and its new one doesn't manage. So a new reader can only read.
fn demote(catalog: &Catalog, name: &str, from: Role, to: Role) -> Decision {
    let (user, (mut definitions, mut outcome)) = (Principal::Named(name.into()), Decision::default());
    for (object, acl) in catalog.acls().filter(|(_, acl)| acl.owner == user) {
        if manager(catalog, object).is_some_and(|needed| to < needed && needed <= from) {
            outcome
                .notices
                .extend(catalog.title(object).map(|title| format!("{title} passes to the role {}", from.name())));
            definitions.push(Definition::SetAcl(object.clone(), acl.given_to(&Principal::BuiltIn(from))));
        }
    }
    (definitions, outcome)
}

/// The least built-in role that may create and drop such an object.
fn manager(catalog: &Catalog, object: &Securable) -> Option<Role> {
    match object {
        Securable::Relation(id) => catalog.get(*id).map(|it| it.noun().role()),
        Securable::Schema(_) => Some(Role::Admin),
        _ => None,
    }
}

/// What its built-in role manages anyway passes to that role. Anything else that it owns or has been granted keeps it.
fn drop_user(catalog: &Catalog, name: &str) -> Result<Decision> {
    let user = Principal::Named(name.into());
    let role = Rights::of(catalog, user.clone()).role;
    let (mut definitions, mut outcome) = Decision::default();
    for (object, acl) in catalog.acls().filter(|(_, acl)| acl.mentions(&user)) {
        let relation = if let Securable::Relation(id) = object { catalog.get(*id) } else { None };
        // These go with their session, which can do nothing more.
        if relation.map(|it| split(&it.name).0).or(object.schema()).is_some_and(is_temporary) {
            definitions.push(Definition::SetAcl(object.clone(), object.initial_acl()));
            continue;
        }
        let title = catalog.title(object).expect("lists go with their objects");
        let Some(heir) =
            role.filter(|&role| acl.owner == user && manager(catalog, object).is_some_and(|it| it <= role))
        else {
            return Err(SqlState::HAS_DEPENDENTS.error(format!(
                "role \"{name}\" cannot be dropped because some objects depend on it, such as {title}; \
                 use REASSIGN OWNED and DROP OWNED first"
            )));
        };
        outcome.notices.push(format!("{title} passes to the role {}", heir.name()));
        definitions.push(Definition::SetAcl(object.clone(), acl.given_to(&Principal::BuiltIn(heir))));
    }
    for (name, member) in catalog.users().iter().filter(|(_, member)| member.member_of.contains_key(&user)) {
        let mut member = member.clone();
        member.member_of.remove(&user);
        definitions.push(Definition::SetUser(name.clone(), Some(member)));
    }
    definitions.extend([Definition::SetSettings(user, BTreeMap::new()), Definition::SetUser(name.into(), None)]);
    Ok((definitions, outcome))
}

pub(super) fn change_membership(
    catalog: &Catalog,
    group: Principal,
    member: &Principal,
    revokes: bool,
    has_option: bool,
) -> Result<Decision> {
    let mut user = User::clone(catalog.user(member).ok_or_else(|| built_in(member.name()))?);
    match (revokes, has_option) {
        (false, _) if catalog.roles_of(&group, false).contains(member) => {
            return Err(INVALID_GRANT.error(format!("role \"{group}\" is a member of role \"{member}\"")));
        }
        (false, _) => *user.member_of.entry(group).or_default() |= has_option,
        (true, true) => _ = user.member_of.entry(group).and_modify(|option| *option = false),
        (true, false) => user.leave(&group),
    }
    keeping_an_admin(catalog, (vec![Definition::SetUser(member.name().into(), Some(user))], Outcome::default()))
}

/// Sets or resets one of a role's settings, or without a `name` resets all that the asker's `rights` allow.
pub(super) fn set(
    catalog: &Catalog,
    rights: &Rights,
    role: &RoleName,
    name: Option<String>,
    value: Option<String>,
) -> Result<Decision> {
    let role = rights.resolve(role)?;
    if let (Some(VIEW_CPU_LIMIT), Some(value)) = (name.as_deref(), &value) {
        parse_cpu_limit(value)?;
    }
    // Settings are not inherited, and only an open cluster's clients log in as a built-in role.
    if let Principal::BuiltIn(own) = role
        && !(own == Role::Admin && catalog.is_open())
    {
        return Err(built_in(own.name()));
    }
    let mut settings = catalog.settings().get(&role).cloned().unwrap_or_default();
    settings
        .retain(|other, _| name.as_ref().map_or(other == VIEW_CPU_LIMIT && !rights.is_admin(), |name| name != other));
    settings.extend(name.zip(value));
    Ok((vec![Definition::SetSettings(role, settings)], Outcome::default()))
}
