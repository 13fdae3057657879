//! What a client may do. Every door and the leader ask here, and nothing else decides.
//!
//! The rules are PostgreSQL's, with two additions. A built-in [`Role`] allows its part on all objects, whatever their lists say.
//! And a cascade takes only what its client owns, unless that is an admin.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::access::{Acl, Grant, Named, Principal, Privileges, Role, RoleName, Securable};
use crate::catalog::name::{is_temporary, split};
use crate::catalog::{Noun, Relation};
use crate::{Catalog, Error, RelationId, Result, SqlState};

/// Something that a statement's client must have. One on an object that doesn't exist is met, as the statement fails anyway.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    /// This built-in role, or a higher one.
    Role(Role),
    /// All of these privileges. On a relation, also `USAGE` of the schema that it is in by then.
    Privileges(Securable, Privileges),
    /// What it takes to read a materialized view on this relation, as that view's owner.
    Materialization(RelationId),
    /// The right to alter a relation.
    Control(RelationId),
    /// The right to add a relation to the schema with this name.
    Creation(String),
}

impl Need {
    /// These privileges on a relation.
    pub fn on(relation: RelationId, privileges: Privileges) -> Self {
        Self::Privileges(Securable::Relation(relation), privileges)
    }

    /// `USAGE` of a schema.
    pub fn usage(schema: &str) -> Self {
        Self::Privileges(Securable::Schema(schema.into()), Privileges::USAGE)
    }

    /// The [`usage`](Self::usage) that it includes in this `catalog`, if any.
    pub fn included_usage(&self, catalog: &Catalog) -> Option<Self> {
        let (Self::Privileges(Securable::Relation(id), _) | Self::Materialization(id)) = self else { return None };
        Some(split(&catalog.get(*id)?.name).0).filter(|schema| !is_temporary(schema)).map(Self::usage)
    }
}

/// One principal's rights in one catalog.
pub struct Rights<'a> {
    pub(crate) catalog: &'a Catalog,
    /// `CURRENT_USER`.
    pub principal: Principal,
    /// `SESSION_USER`.
    pub(crate) session: Principal,
    /// The roles whose rights it inherits, at any depth, and itself.
    inherited: BTreeSet<Principal>,
    /// The highest built-in one among those.
    pub role: Option<Role>,
}

pub(crate) fn denied(what: impl std::fmt::Display) -> Error {
    SqlState::FORBIDDEN.error(what)
}

fn highest(roles: &BTreeSet<Principal>) -> Option<Role> {
    roles.iter().filter_map(|it| if let Principal::BuiltIn(role) = it { Some(*role) } else { None }).max()
}

impl<'a> Rights<'a> {
    /// Those of a `principal` that exists.
    pub fn of(catalog: &'a Catalog, principal: Principal) -> Self {
        let inherited = catalog.roles_of(&principal, true);
        Self { catalog, role: highest(&inherited), inherited, session: principal.clone(), principal }
    }

    /// Whether it may do anything.
    pub fn is_admin(&self) -> bool {
        self.role == Some(Role::Admin)
    }

    /// Whether it has all rights of `other`, without a `SET ROLE`.
    pub fn inherits(&self, other: &Principal) -> bool {
        match other {
            Principal::Public => true,
            Principal::BuiltIn(role) => self.role >= Some(*role),
            Principal::Named(_) => self.is_admin() || self.inherited.contains(other),
        }
    }

    /// Whether it may `SET ROLE` to `other`.
    pub fn is_member_of(&self, other: &Principal) -> bool {
        self.inherits(other) || self.catalog.roles_of(&self.principal, false).contains(other)
    }

    /// Whether it may add members to a `group`, and remove them.
    pub fn administers(&self, group: &Principal) -> bool {
        let roles = self.catalog.roles_of(&self.principal, false);
        let mut users = roles.iter().filter_map(|role| self.catalog.user(role));
        self.is_admin() || users.any(|user| user.member_of.get(group) == Some(&true))
    }

    /// Whether it has the rights of an object's owner.
    pub fn owns(&self, object: &Securable) -> bool {
        self.inherits(&self.catalog.acl(object).owner)
    }

    fn held(&self, acl: &Acl, part: fn(&Grant) -> Privileges) -> Privileges {
        acl.grants.iter().filter(|grant| self.inherits(&grant.grantee)).map(part).collect()
    }

    /// Its privileges on an object.
    pub fn privileges(&self, object: &Securable) -> Privileges {
        use Privileges as P;
        let everywhere = match self.role {
            Some(Role::Admin) => return object.privileges(),
            _ if self.is_temporary(object) => P::NONE,
            Some(Role::Writer) => P::USAGE | P::SELECT | P::INSERT | P::UPDATE | P::DELETE | P::TRUNCATE,
            Some(Role::Reader) => P::USAGE | P::SELECT,
            None => P::NONE,
        };
        everywhere & object.privileges() | self.held(&self.catalog.acl(object), |grant| grant.privileges)
    }

    /// Those that it may grant.
    pub fn grantable(&self, object: &Securable) -> Privileges {
        if self.owns(object) { object.privileges() } else { self.held(&self.catalog.acl(object), |it| it.grantable) }
    }

    /// In whose name it grants or revokes the `wanted` privileges, and those of them that it can.
    pub fn grantor(&self, acl: &Acl, wanted: Privileges) -> (Principal, Privileges) {
        if self.inherits(&acl.owner) {
            return (acl.owner.clone(), wanted);
        }
        let options = |role: &Principal| {
            let held = acl.grants.iter().filter(|it| it.grantee == *role).map(|it| it.grantable);
            (role.clone(), Privileges::from_iter(held) & wanted)
        };
        let roles = acl.grants.iter().map(|it| &it.grantee).filter(|it| self.inherits(it)).chain([&self.principal]);
        roles.map(options).max_by_key(|(_, options)| options.each().count()).expect("itself at least")
    }

    fn is_temporary(&self, object: &Securable) -> bool {
        let relation = if let Securable::Relation(id) = object { self.catalog.get(*id) } else { None };
        relation.map(|it| split(&it.name).0).or(object.schema()).is_some_and(is_temporary)
    }

    /// Who a statement of its client means by a name.
    pub fn resolve(&self, name: &RoleName) -> Result<Principal> {
        match name {
            RoleName::Public => Ok(Principal::Public),
            RoleName::Current => Ok(self.principal.clone()),
            RoleName::Session => Ok(self.session.clone()),
            RoleName::Written(name) => self.catalog.principal(name),
        }
    }

    /// Fails unless a need is met.
    pub fn require(&self, need: &Need) -> Result<()> {
        match need {
            Need::Role(needed) if self.role >= Some(*needed) => Ok(()),
            Need::Role(needed) => {
                let (needed, name, role) = (needed.name(), &self.principal, self.role.map_or("none", Role::name));
                Err(denied(format!("permission denied: it takes the role {needed}, and \"{name}\" has {role}")))
            }
            Need::Privileges(Securable::Relation(id), privileges) => {
                self.require_access(*id, *privileges)?;
                if privileges.contains(Privileges::SELECT) { self.require_beneath(*id) } else { Ok(()) }
            }
            Need::Privileges(object, privileges) => self.require_privileges(object, *privileges),
            Need::Materialization(id) => {
                self.require_access(*id, Privileges::SELECT)?;
                self.require_all_the_way(*id, true)
            }
            Need::Control(id) => self.require_control(*id),
            Need::Creation(schema) if is_temporary(schema) => {
                self.require_privileges(&Securable::Database, Privileges::TEMPORARY)
            }
            Need::Creation(schema) => self.require_privileges(&Securable::Schema(schema.clone()), Privileges::CREATE),
        }
    }

    /// Whether its own privileges let it read a relation.
    pub fn may_select(&self, id: RelationId) -> bool {
        self.require_access(id, Privileges::SELECT).is_ok()
    }

    /// Fails unless it has these privileges on a relation, and may use that one's schema.
    fn require_access(&self, id: RelationId, privileges: Privileges) -> Result<()> {
        let schema = self.catalog.get(id).filter(|it| !it.is_staging).map(|it| split(&it.name).0);
        if let Some(schema) = schema.filter(|schema| self.role.is_none() && !is_temporary(schema)) {
            self.require(&Need::usage(schema))?;
        }
        self.require_privileges(&Securable::Relation(id), privileges)
    }

    pub(crate) fn require_privileges(&self, object: &Securable, privileges: Privileges) -> Result<()> {
        match self.privileges(object).contains(privileges) {
            true => Ok(()),
            false => self.refuse("permission denied for", object),
        }
    }

    /// Fails if a view on the way from a relation to its tables reads what its owner may not.
    ///
    /// A materialized view goes on following its upstream meanwhile, so it is whole once the right is back. Whoever may
    /// read that upstream itself learns nothing from the view, and is let through.
    pub fn require_beneath(&self, relation: RelationId) -> Result<()> {
        self.require_all_the_way(relation, false)
    }

    /// The same, for a relation that may itself be read `by_materialized` views.
    fn require_all_the_way(&self, relation: RelationId, by_materialized: bool) -> Result<()> {
        let start = (relation, by_materialized);
        let (mut pending, mut seen) = (vec![start], BTreeSet::from([start]));
        while let Some((id, by_materialized)) = pending.pop() {
            let Some(sql) = self.catalog.get(id).and_then(|it| it.sql()) else { continue };
            let is_materialized = by_materialized || sql.is_materialized;
            for read in sql.references.iter().filter(|it| !it.is_literal).map(|it| it.relation) {
                self.require_through(id, read, is_materialized)?;
                pending.extend(Some((read, is_materialized)).filter(|next| seen.insert(*next)));
            }
        }
        // An earlier release could be made to plan a view on a table that no reference leads to. Built-in roles read any.
        let seen = BTreeSet::from_iter(seen.into_iter().map(|(id, _)| id));
        for &id in seen.iter().filter(|_| self.role.is_none()) {
            let planned = self.catalog.get(id).into_iter().flat_map(|view| view.upstream());
            planned.filter(|read| !seen.contains(read)).try_for_each(|read| self.require_through(id, read, true))?;
        }
        Ok(())
    }

    /// Fails unless it may see what the view `id` makes of a relation that the view has `read`. A plain view `is_materialized` as a
    /// part of any materialized view above it.
    fn require_through(&self, id: RelationId, read: RelationId, is_materialized: bool) -> Result<()> {
        let (view, read) = (self.catalog.get(id).expect("it reads something"), Securable::Relation(read));
        let owner = Self::of(self.catalog, self.catalog.acl(&Securable::Relation(id)).owner.clone());
        match owner.require_privileges(&read, Privileges::SELECT) {
            Err(Error { message, .. }) if is_materialized => {
                let reason =
                    format!("{message} to \"{}\", who owns the {} {}", owner.principal, view.noun(), view.name);
                self.require_privileges(&read, Privileges::SELECT).map_err(|_| denied(reason))
            }
            verdict => verdict,
        }
    }

    pub(crate) fn refuse(&self, start: &str, object: &Securable) -> Result<()> {
        self.catalog.title(object).map_or(Ok(()), |title| Err(denied(format!("{start} {title}"))))
    }

    pub(crate) fn require_ownership(&self, object: &Securable) -> Result<()> {
        if self.owns(object) { Ok(()) } else { self.refuse("must be owner of", object) }
    }

    /// Whether its built-in role lets it create, alter and drop all relations of a kind.
    pub(crate) fn manages(&self, noun: Noun) -> bool {
        self.role >= Some(noun.role())
    }

    /// A sink dials out, so it stays with admins whoever owns it.
    pub(crate) fn require_control(&self, id: RelationId) -> Result<()> {
        match self.catalog.get(id).map(|it| it.noun()) {
            Some(Noun::Sink) => self.require(&Need::Role(Role::Admin)),
            Some(noun) if !self.manages(noun) => self.require_ownership(&Securable::Relation(id)),
            _ => Ok(()),
        }
    }

    /// The objects that a statement of its client names.
    pub fn find(&self, named: &Named) -> Result<Vec<Securable>> {
        let catalog = self.catalog;
        Ok(match named {
            Named::Database => vec![Securable::Database],
            Named::Schema(name) => catalog.check_schema(name).map(|()| vec![Securable::Schema(name.clone())])?,
            Named::Relation(name) => {
                let missing = || SqlState::UNDEFINED_RELATION.error(format!("relation \"{name}\" does not exist"));
                vec![Securable::Relation(catalog.find(name).ok_or_else(missing)?.0)]
            }
            Named::RelationsIn(schema) => {
                catalog.check_schema(schema)?;
                let is_listed =
                    |it: &Relation| !matches!(it.noun(), Noun::Index | Noun::Sink | Noun::Function) && !it.is_staging;
                let within = catalog.iter().filter(|(_, it)| is_listed(it) && split(&it.name).0 == schema);
                within.map(|(id, _)| Securable::Relation(id)).collect()
            }
            Named::FutureRelations(role, schema) => {
                schema.iter().try_for_each(|schema| catalog.check_schema(schema))?;
                vec![Securable::FutureRelations(self.resolve(role)?, schema.clone())]
            }
            Named::FutureSchemas(role) => vec![Securable::FutureSchemas(self.resolve(role)?)],
        })
    }
}
