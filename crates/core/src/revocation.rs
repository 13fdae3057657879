//! Revocations, for a block or a cursor that still reads an earlier catalog.
//!
//! While the objects that a statement reads are where they were, the latest grants on them decide. But the grants on an object
//! that has been dropped, replaced or moved since are gone, or are another object's. So the earlier grants decide for it, and hold
//! only as long as nothing at all has been revoked from the roles that rely on them. A counter for each grantee tells that.

use std::collections::BTreeSet;

use crate::access::{Principal, Securable};
use crate::catalog::name::split;
use crate::login::Actor;
use crate::rights::{Need, Rights, denied};
use crate::{Catalog, RelationId, Result};

impl Catalog {
    /// Fails unless the `needs` that an `actor` has in this catalog are still met, now that there is a `later` one.
    pub(crate) fn require_still(&self, later: &Self, actor: &Actor, needs: &[&Need]) -> Result<()> {
        let (with_earlier_grants, with_later_grants) = (self.with_users_of(later), self.with_rights_of(later));
        let (earlier, present) = (actor.rights(&with_earlier_grants)?, actor.rights(&with_later_grants)?);
        for need in needs {
            let objects = self.objects_of(need);
            let Some(displaced) = objects.iter().find(|it| !self.is_in_place(later, it)) else {
                present.require(need)?;
                continue;
            };
            earlier.require(need)?;
            let is_view =
                |it: &&Securable| matches!(it, Securable::Relation(id) if self.reads_of(*id).next().is_some());
            let owners = objects.iter().filter(is_view).map(|view| self.acl(view).owner.clone());
            let mut relying = [earlier.principal.clone()].into_iter().chain(owners);
            if let Some(role) = relying.find_map(|it| self.revoked_role(later, it)) {
                let title = self.title(displaced).expect("an object of this catalog");
                return Err(denied(format!(
                    "permission denied for {title}: since the epoch that is being read, it has been dropped, replaced or moved, \
                     and a privilege has been revoked from \"{role}\"; start a new transaction or cursor"
                )));
            }
        }
        Ok(())
    }

    /// The existing objects whose grants decide on a need: the one that it names, and all that this reads.
    fn objects_of(&self, need: &Need) -> Vec<Securable> {
        let mut pending = match need {
            Need::Privileges(Securable::Relation(id), _) | Need::Materialization(id) | Need::Control(id) => vec![*id],
            Need::Privileges(Securable::Schema(name), _) | Need::Creation(name) => {
                return Vec::from_iter(self.has_schema(name).then(|| Securable::Schema(name.clone())));
            }
            Need::Privileges(..) | Need::Role(_) => Vec::new(),
        };
        let mut found = BTreeSet::new();
        while let Some(id) = pending.pop() {
            if self.get(id).is_some() && found.insert(id) {
                pending.extend(self.reads_of(id));
            }
        }
        found.into_iter().map(Securable::Relation).collect()
    }

    /// The relations that a view's query names, or its plan scans.
    fn reads_of(&self, id: RelationId) -> impl Iterator<Item = RelationId> {
        let references = self.get(id).and_then(|it| it.sql()).into_iter().flat_map(|sql| &sql.references);
        let scanned = self.get(id).and_then(|it| it.view()).into_iter().flat_map(|view| view.plan.upstream());
        references.filter(|it| !it.is_literal).map(|it| it.relation).chain(scanned)
    }

    /// Whether a `later` catalog still has an object; and if that is a relation, in a schema of the same name.
    fn is_in_place(&self, later: &Self, object: &Securable) -> bool {
        match object {
            Securable::Relation(id) => {
                self.get(*id).map(|it| split(&it.name).0) == later.get(*id).map(|it| split(&it.name).0)
            }
            _ => later.title(object).is_some(),
        }
    }

    /// One of the roles whose grants a principal relies on, if a privilege has been revoked from it by a `later` catalog.
    fn revoked_role(&self, later: &Self, principal: Principal) -> Option<Principal> {
        let state =
            |catalog: &Self, role: &Principal| (catalog.user(role).map(|it| it.id), catalog.revocation_count(role));
        // A role that didn't exist had no grants. One that has been dropped has lost them all.
        let is_new = |role: &Principal| matches!(role, Principal::Named(_)) && self.user(role).is_none();
        let mut roles = later.roles_of(&principal, true).into_iter().chain([Principal::Public]);
        let revoked = roles.find(|role| !is_new(role) && state(self, role) != state(later, role));
        // A built-in role reads without any grant.
        revoked.filter(|_| Rights::of(later, principal).role.is_none())
    }
}
