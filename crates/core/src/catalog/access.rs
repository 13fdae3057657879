//! What the catalog records of roles, owners, grants and comments.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Catalog;
use super::name::split;
use crate::access::{Acl, Principal, Privileges, Securable};
use crate::user::{FIRST_ADMIN, Role, User};
use crate::{Result, SqlState};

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

    /// The same catalog with the users, groups and memberships of a `later` one.
    pub(crate) fn with_users_of(&self, later: &Self) -> Self {
        Self { users: later.users.clone(), ..self.clone() }
    }

    /// The same catalog with the owners and grants of a `later` one too.
    pub(crate) fn with_rights_of(&self, later: &Self) -> Self {
        Self { acls: later.acls.clone(), ..self.with_users_of(later) }
    }

    /// How often a grantee has lost a privilege on a relation or a schema.
    pub(crate) fn revocation_count(&self, grantee: &Principal) -> u64 {
        self.revocation_counts.get(grantee).copied().unwrap_or(0)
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

    /// Counts a revocation for each grantee that is to lose a privilege on an object, as that gets this `new` list.
    pub(super) fn count_revocations(&mut self, object: &Securable, new: &Acl) {
        if !matches!(object, Securable::Relation(_) | Securable::Schema(_)) {
            return;
        }
        let held = |acl: &Acl, grantee: &Principal| {
            Privileges::from_iter(acl.grants.iter().filter(|it| it.grantee == *grantee).map(|it| it.privileges))
        };
        let old = self.acl(object).into_owned();
        // An admin needs no grant, and loses those on each new object to its creator.
        let grantees =
            BTreeSet::from_iter(old.grants.iter().map(|it| &it.grantee).filter(|it| **it != Principal::ADMIN));
        for grantee in grantees.into_iter().filter(|it| !held(new, it).contains(held(&old, it))) {
            *Arc::make_mut(&mut self.revocation_counts).entry(grantee.clone()).or_default() += 1;
        }
    }

    pub(super) fn set_acl(&mut self, object: &Securable, acl: &Acl) {
        match *acl == object.initial_acl() {
            true => Arc::make_mut(&mut self.acls).remove(object),
            false => Arc::make_mut(&mut self.acls).insert(object.clone(), Arc::new(acl.clone())),
        };
    }

    /// Removes the lists and the comments of an object that is `gone`.
    pub(super) fn forget(&mut self, gone: &Securable) {
        // One command may drop thousands of relations, so those take no pass over all others.
        if gone.schema().is_none() {
            Arc::make_mut(&mut self.acls).remove(gone);
            for commented in Vec::from_iter(self.comments_on(gone).map(|(commented, _)| commented.clone())) {
                Arc::make_mut(&mut self.comments).remove(&commented);
            }
            return;
        }
        let is_gone = |object: &Securable| object.schema() == gone.schema();
        if self.acls.keys().any(&is_gone) {
            Arc::make_mut(&mut self.acls).retain(|object, _| !is_gone(object));
        }
        if self.comments.keys().any(|(object, _)| is_gone(object)) {
            Arc::make_mut(&mut self.comments).retain(|(object, _), _| !is_gone(object));
        }
    }
}
