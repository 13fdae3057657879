//! What the catalog records of roles, owners, grants and comments.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Catalog;
use super::access_history::Identity;
use super::name::split;
use crate::access::{Acl, Grant, Principal, Privileges, Securable};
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

    /// Its own relations and schemas, with the roles and grants of a `later` catalog. They decide who may go on reading.
    pub fn with_rights_of(&self, later: &Self) -> Self {
        let mut catalog = Self { users: later.users.clone(), acls: later.acls.clone(), ..self.clone() };
        for (id, gone) in self.iter().filter(|(id, it)| later.get(*id).is_none() && it.index().is_none()) {
            let object = Securable::Relation(gone.view().and_then(|view| view.replaces).unwrap_or(id));
            let namesake = later.find(&gone.name).map(|(id, _)| Securable::Relation(id));
            catalog.set_acl(&Securable::Relation(id), &self.acl_in(later, &object, namesake.as_ref()));
        }
        for schema in self.schemas().map(|name| Securable::Schema(name.into())) {
            let acl = self.acl_in(later, &schema, Some(&schema));
            if acl != later.acl(&schema) {
                catalog.set_acl(&schema, &acl);
            }
        }
        catalog
    }

    /// Whether `USAGE` of a schema is or was granted to a principal, or to a role that it has now or had in an `earlier` catalog.
    pub(crate) fn has_had_usage(&self, earlier: &Self, principal: &Principal, schema: &Securable) -> bool {
        let (acl, identity) = (self.acl(schema), self.access_history.identity(schema));
        let roles = [earlier, self].into_iter().flat_map(|it| it.roles_of(principal, true));
        roles.chain([Principal::Public]).any(|role| {
            acl.grants.iter().any(|it| it.grantee == role && it.privileges.contains(Privileges::USAGE))
                || self.access_history.lost_by(&role).any(|(it, _)| *it == identity)
        })
    }

    /// Whether it knows of all revocations since an `earlier` catalog. If not, only their owners may read what has been dropped since.
    pub fn has_revocations_since(&self, earlier: &Self) -> bool {
        self.access_history.reaches_back_to(&earlier.access_history)
    }

    /// The list of one of its objects in a `later` catalog, whatever that calls it.
    ///
    /// One that has been dropped keeps the grants that were not revoked, on it or on what may have taken its place: its
    /// `namesake`, any other that had its name, and for a schema any other, as its relations may have moved there.
    /// A relation also has the grants on that namesake, if their owner is the same.
    fn acl_in<'a>(&self, later: &'a Self, object: &Securable, namesake: Option<&Securable>) -> Cow<'a, Acl> {
        let (then, now) = (&self.access_history, &later.access_history);
        let identity = then.identity(object);
        if let Some(same) = now.bearer(&identity).filter(|it| later.title(it).is_some()) {
            return later.acl(same);
        }
        let (mut acl, other) = (self.acl(object).into_owned(), namesake.map(|it| now.identity(it)));
        let may_stand_in = |it: &Identity, name: &str| {
            let is_alike =
                it.is_of_schema() == identity.is_of_schema() && (it.is_of_schema() || name == self.own_name(object));
            is_alike || *it == identity || Some(it) == other.as_ref()
        };
        acl.grants.retain(|Grant { grantee, .. }| match now.reaches_back_to(then) {
            true => !now
                .lost_by(grantee)
                .any(|(it, name)| may_stand_in(it, name) && then.lost_by(grantee).all(|(old, _)| old != it)),
            false => *grantee == acl.owner,
        });
        let heir = namesake.filter(|it| matches!(it, Securable::Relation(_))).map(|it| later.acl(it));
        acl.grants.extend(heir.filter(|it| it.owner == acl.owner).map(|it| it.grants.clone()).unwrap_or_default());
        Cow::Owned(acl)
    }

    /// The name of a schema, or that of a relation within its schema.
    fn own_name<'a>(&'a self, object: &'a Securable) -> &'a str {
        let relation = if let Securable::Relation(id) = object { self.get(*id) } else { None };
        relation.map(|it| split(&it.name).1).or(object.schema()).unwrap_or_default()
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
        let name = self.own_name(object).to_owned();
        for grantee in before.symmetric_difference(&after) {
            Arc::make_mut(&mut self.access_history).note_right(object, &name, grantee, after.contains(grantee));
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
        Arc::make_mut(&mut self.access_history).note_drop(gone);
        let is_gone =
            |object: &Securable| object == gone || gone.schema().is_some() && object.schema() == gone.schema();
        if self.acls.keys().any(&is_gone) {
            Arc::make_mut(&mut self.acls).retain(|object, _| !is_gone(object));
        }
        if self.comments.keys().any(|(object, _)| is_gone(object)) {
            Arc::make_mut(&mut self.comments).retain(|(object, _), _| !is_gone(object));
        }
    }
}
