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
    let new = now.difference(&then).filter(|(name, _)| !is_admin(name));
    new.map(|&(name, id)| Definition::NoteReader(id, name.into(), epoch)).collect()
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
