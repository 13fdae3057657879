//! What the catalog records of roles, owners, grants and comments.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Catalog;
use super::name::{PUBLIC, qualify, split};
use super::revocations::Revocation;
use crate::access::{Acl, Grant, Principal, Privileges, Securable};
use crate::user::{FIRST_ADMIN, Role, User};
use crate::{Error, RelationId, Result, SqlState};

/// What a comment is on: an object, or its column at this index.
pub type Commented = (Securable, Option<usize>);

impl Catalog {
    /// The users and groups, by name.
    pub fn users(&self) -> &BTreeMap<String, User> {
        &self.users
    }

    /// The user or the group that a principal is, if any.
    pub fn user(&self, principal: &Principal) -> Option<&User> {
        if let Principal::Named(name) = principal { self.users.get(name) } else { None }
    }

    /// Whether nobody can log in with a password, so that everybody can without one.
    pub fn is_open(&self) -> bool {
        !self.users.values().any(User::can_log_in)
    }

    /// A copy for a transaction's commands to change. Its client is still recognized by the users that there are now.
    pub fn in_transaction(&self) -> Self {
        Self { users_before: Some(self.users_before.as_ref().unwrap_or(&self.users).clone()), ..self.clone() }
    }

    /// A catalog with the users that there were before the [transaction](Self::in_transaction), if that has changed any.
    pub(crate) fn before_transaction(&self) -> Option<Self> {
        let users = self.users_before.clone().filter(|before| !Arc::ptr_eq(before, &self.users))?;
        Some(Self { users, ..Self::default() })
    }

    /// The role with this name. A user may have the name of a built-in role, and then hides that.
    pub fn principal(&self, name: &str) -> Result<Principal> {
        match Role::named(name) {
            _ if self.users.contains_key(name) => Ok(Principal::Named(name.into())),
            Some(role) => Ok(Principal::BuiltIn(role)),
            None if name == FIRST_ADMIN => Ok(Principal::ADMIN),
            None => Err(SqlState::UNDEFINED_OBJECT.error(format!("role \"{name}\" does not exist"))),
        }
    }

    /// A principal, and the roles that it is a member of at any depth; or of those, `only_inherited` ones.
    pub fn roles_of(&self, principal: &Principal, only_inherited: bool) -> BTreeSet<Principal> {
        let (mut found, mut pending) = (BTreeSet::new(), vec![principal.clone()]);
        while let Some(role) = pending.pop() {
            if let Some(user) = self.user(&role).filter(|_| !found.contains(&role)) {
                pending.extend(user.role.map(Principal::BuiltIn));
                pending.extend(user.member_of.keys().filter(|_| user.inherits || !only_inherited).cloned());
            }
            found.insert(role);
        }
        found
    }

    /// The settings that a role's sessions start with. Those of [`Principal::Public`] are for all sessions.
    pub fn settings(&self) -> &BTreeMap<Principal, BTreeMap<String, String>> {
        &self.settings
    }

    /// An object's owner and grants.
    pub fn acl(&self, object: &Securable) -> Cow<'_, Acl> {
        if let Securable::Relation(id) = object
            && let Some(index) = self.get(*id).and_then(|it| it.index())
        {
            return self.acl(&Securable::Relation(index.on));
        }
        self.acls.get(object).map_or_else(|| Cow::Owned(object.initial_acl()), |acl| Cow::Borrowed(&**acl))
    }

    /// Its own relations and schemas, with the roles and grants of a `later` catalog. They decide who may go on reading.
    ///
    /// An object that is gone by then keeps the grants that have not been revoked. A relation also has those on its owner's next of that name.
    pub fn with_rights_of(&self, later: &Self) -> Self {
        let mut catalog = Self { users: later.users.clone(), acls: later.acls.clone(), ..self.clone() };
        for (id, gone) in self.iter().filter(|(id, it)| later.get(*id).is_none() && it.index().is_none()) {
            let object = Securable::Relation(id);
            let mut acl = self.acl_of_gone(&object, later);
            let heir = later.find(&gone.name).map(|(heir, _)| later.acl(&Securable::Relation(heir)));
            acl.grants.extend(heir.filter(|it| it.owner == acl.owner).map(|it| it.grants.clone()).unwrap_or_default());
            catalog.set_acl(&object, &acl);
        }
        for gone in self.schemas().filter(|it| !later.has_schema(it)).map(|it| Securable::Schema(it.into())) {
            catalog.set_acl(&gone, &self.acl_of_gone(&gone, later));
        }
        for (schema, to) in self.schemas_renamed_in(later) {
            Arc::make_mut(&mut catalog.schemas).insert(to.into());
            for (id, member) in self.iter().filter(|(_, it)| split(&it.name).0 == schema) {
                catalog.relation_mut(id).name = qualify(to, split(&member.name).1);
            }
        }
        catalog
    }

    /// Its schemas that have other names in a `later` catalog, with those. Schemas have no ids, so their relations tell.
    fn schemas_renamed_in<'a>(&'a self, later: &'a Self) -> impl Iterator<Item = (&'a str, &'a str)> {
        let mut homes = BTreeMap::<_, BTreeSet<_>>::new();
        for (then, now) in self.iter().filter_map(|(id, then)| Some((then, later.get(id)?))) {
            homes.entry(split(&then.name).0).or_default().extend(now.is_named().then(|| split(&now.name).0));
        }
        let whole =
            homes.into_iter().filter(|(schema, now)| now.len() == 1 && *schema != PUBLIC && !now.contains(schema));
        let moves = whole.filter_map(|(schema, mut now)| Some((schema, now.pop_first()?)));
        // Between two schemas that stay as they were, it is the relations that have moved.
        moves.filter(|&(from, to)| {
            let is_changed = |schema: &str| {
                let object = Securable::Schema(schema.into());
                self.has_schema(schema) != later.has_schema(schema) || self.acl(&object) != later.acl(&object)
            };
            is_changed(from) || is_changed(to)
        })
    }

    /// The lists that differ from their objects' [initial ones](Securable::initial_acl).
    pub fn acls(&self) -> impl Iterator<Item = (&Securable, &Acl)> {
        self.acls.iter().map(|(object, acl)| (object, &**acl))
    }

    /// The texts of `COMMENT ON`.
    pub fn comments(&self) -> &BTreeMap<Commented, Arc<str>> {
        &self.comments
    }

    /// The comments on one object and on its columns.
    pub fn comments_on(&self, object: &Securable) -> impl Iterator<Item = (&Commented, &Arc<str>)> {
        self.comments.range((object.clone(), None)..=(object.clone(), Some(usize::MAX)))
    }

    /// An `error` of a relation beneath a view, for those who may read only the view. A table's rejected values are left out.
    pub fn error_for_views(&self, beneath: RelationId, error: Error) -> Error {
        let table = self.get(beneath).filter(|it| it.source.is_some() && error.state == SqlState::DATA_EXCEPTION);
        let Some((table, rejects)) = table.and_then(|it| Some((it, self.get(it.rejects_id(beneath))?))) else {
            return error;
        };
        let trouble = match table.follows_database() {
            true => "can't hold a value that upstream has",
            false => "may be out of date, as it has rejected a message",
        };
        let (table, rejects) = (&table.name, &rejects.name);
        error.state.error(format!(
            "table \"{table}\" {trouble}. \"{rejects}\" lists it, and a read of the table says what to do"
        ))
    }

    /// What an error calls an object, if that exists.
    pub fn title(&self, object: &Securable) -> Option<String> {
        match object {
            Securable::Database => Some("database seamline".into()),
            Securable::Schema(name) => self.has_schema(name).then(|| format!("schema {name}")),
            Securable::Relation(id) => self.get(*id).map(|it| format!("{} {}", it.noun(), split(&it.name).1)),
            Securable::FutureRelations(role, _) | Securable::FutureSchemas(role) => {
                Some(format!("the default privileges of role {role}"))
            }
        }
    }

    /// The list of an object that is `gone` from a `later` catalog, without those who have lost their right to read it. A newer
    /// object may have replaced it under any name, so the revocations on those count too.
    fn acl_of_gone(&self, gone: &Securable, later: &Self) -> Acl {
        let concerns = |object: &Securable| match (object, gone) {
            _ if object == gone => true,
            (Securable::Relation(id), Securable::Relation(_)) => self.get(*id).is_none_or(|it| it.is_replacement()),
            (Securable::Schema(name), Securable::Schema(_)) => !self.has_schema(name),
            _ => false,
        };
        let mut acl = self.acl(gone).into_owned();
        acl.grants.retain(|Grant { grantee, .. }| match later.revocations.since(&self.revocations) {
            Some(mut all) => !all.any(|it| it.grantee == *grantee && concerns(&it.object)),
            None => *grantee == acl.owner,
        });
        acl
    }

    /// Notes who is to lose or to regain the right to read an object, as it gets this `new` list.
    pub(super) fn note_revocations(&mut self, object: &Securable, new: &Acl) {
        let right = match object {
            Securable::Relation(_) => Privileges::SELECT,
            Securable::Schema(_) => Privileges::USAGE,
            _ => return,
        };
        // An admin needs no grant.
        let readers = |acl: &Acl| {
            let grants = acl.grants.iter().filter(|it| it.privileges.contains(right) && it.grantee != Principal::ADMIN);
            BTreeSet::from_iter(grants.map(|it| it.grantee.clone()))
        };
        let (before, after) = (readers(&self.acl(object)), readers(new));
        for grantee in before.symmetric_difference(&after) {
            let revocation = Revocation { object: object.clone(), grantee: grantee.clone() };
            let log = Arc::make_mut(&mut self.revocations);
            if after.contains(grantee) { log.undo(&revocation) } else { log.push(revocation) }
        }
    }

    pub(super) fn set_acl(&mut self, object: &Securable, acl: &Acl) {
        match *acl == object.initial_acl() {
            true => Arc::make_mut(&mut self.acls).remove(object),
            false => Arc::make_mut(&mut self.acls).insert(object.clone(), Arc::new(acl.clone())),
        };
    }

    /// Removes the lists and the comments of the objects that are gone.
    pub(super) fn forget(&mut self, is_gone: impl Fn(&Securable) -> bool) {
        if self.acls.keys().any(&is_gone) {
            Arc::make_mut(&mut self.acls).retain(|object, _| !is_gone(object));
        }
        if self.comments.keys().any(|(object, _)| is_gone(object)) {
            Arc::make_mut(&mut self.comments).retain(|(object, _), _| !is_gone(object));
        }
    }
}
