//! From which epoch a user may resume a subscription.
//!
//! A relation's changes are kept for all its subscribers together, and they show rows that have since been deleted or masked. So
//! whoever gains the right to read it gets none from before.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::access::{Principal, Privileges};
use seamline_core::catalog::Definition;
use seamline_core::rights::{Need, Rights};
use seamline_core::{Catalog, Epoch, RelationId};

/// Notes who can read a relation that has had subscribers only once these `definitions` have taken effect, at `epoch`.
pub(crate) fn note(catalog: &Catalog, definitions: &[Definition], epoch: Epoch) -> Vec<Definition> {
    use Definition::{Rename, SetAcl, SetUser, Swap, SwapTogether};
    let may_grant = |it| matches!(it, &(SetAcl(..) | SetUser(..) | Rename(..) | Swap(..) | SwapTogether(_)));
    if !definitions.iter().any(may_grant) || catalog.retentions().is_empty() {
        return Vec::new();
    }
    let mut after = catalog.clone();
    definitions.iter().for_each(|definition| after.apply(definition));
    let (then, now) = (readers(catalog), readers(&after));
    let is_admin = |name: &str| Rights::of(&after, Principal::Named(name.into())).is_admin();
    let (old, new): (Vec<_>, Vec<_>) = now.iter().filter(|(name, _)| !is_admin(name)).partition(|it| then.contains(it));
    let mut notes = Vec::from_iter(new.iter().map(|&&(name, id)| Definition::NoteReader(id, name.into(), epoch)));
    // One that has been going by its role's note needs its own, once it reads in another way.
    let mut noted = after.clone();
    notes.iter().for_each(|note| noted.apply(note));
    for &(name, id) in old {
        let [first, later] = [catalog, &noted].map(|it| it.readable_from(id, &Principal::Named(name.into())));
        notes.extend((first != later).then(|| Definition::NoteReader(id, name.into(), first.unwrap_or(Epoch(0)))));
    }
    notes
}

/// Each user with each such relation that it can read, as itself or as any role that it may set.
fn readers(catalog: &Catalog) -> BTreeSet<(&str, RelationId)> {
    let readable_by = |role: &Principal| {
        let (rights, all) = (Rights::of(catalog, role.clone()), catalog.retentions().keys().copied());
        Vec::from_iter(all.filter(|&id| rights.require(&Need::on(id, Privileges::SELECT)).is_ok()))
    };
    let (mut by_role, mut pairs) = (BTreeMap::new(), BTreeSet::new());
    for name in catalog.users().keys() {
        for role in catalog.roles_of(&Principal::Named(name.clone()), false) {
            pairs.extend(by_role.entry(role).or_insert_with_key(readable_by).iter().map(|&id| (&**name, id)));
        }
    }
    pairs
}

#[cfg(test)]
mod tests {
    use seamline_core::access::{Acl, Securable};
    use seamline_core::catalog::{Kind, Relation};
    use seamline_core::subscription::Retention;
    use seamline_core::user::User;

    use super::*;

    #[test]
    fn a_member_keeps_the_note_that_format_29_has_made_only_of_its_role() {
        let (mut catalog, [ana, payroll]) =
            (Catalog::default(), ["ana", "payroll"].map(|it| Principal::Named(it.into())));
        let user = |name: &str, inherits, roles: &[Principal]| {
            let member_of = roles.iter().map(|it| (it.clone(), false)).collect();
            let user = User { id: name.len() as u64, role: None, verifier: None, has_login: true, inherits, member_of };
            Definition::SetUser(name.into(), Some(user))
        };
        let (pay, roles, (span, renewed_at, until, outdated_through)) =
            (catalog.next_id(), [payroll.clone()], Default::default());
        let stored = [
            Definition::Create(pay, Relation::new("pay".into(), Vec::new(), Kind::Table { key: Vec::new() })),
            Definition::Retain(pay, Retention { span, renewed_at, until, outdated_through }),
            user("payroll", true, &[]),
            user("ana", false, &roles),
            Definition::SetAcl(Securable::Relation(pay), Acl::new(payroll, Privileges::SELECT)),
            Definition::NoteReader(pay, "payroll".into(), Epoch(7)),
        ];
        stored.iter().for_each(|it| catalog.apply(it));
        assert_eq!(catalog.readable_from(pay, &ana), Some(Epoch(7)));

        let inheritance = vec![user("ana", true, &roles)];
        [note(&catalog, &inheritance, Epoch(9)), inheritance].concat().iter().for_each(|it| catalog.apply(it));
        assert_eq!(catalog.readable_from(pay, &ana), Some(Epoch(7)));
    }
}
