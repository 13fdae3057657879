//! From which epoch a user may resume a subscription.
//!
//! A relation's changes are kept for all its subscribers together, and they show rows that have since been deleted or masked. So
//! whoever gains the right to read it gets none from before.

use seamline_core::access::Principal;
use seamline_core::catalog::Definition;
use seamline_core::rights::Rights;
use seamline_core::{Catalog, Epoch};

/// Notes who can read a relation that has had subscribers only once these `definitions` have taken effect, at `epoch`.
pub(crate) fn note(catalog: &Catalog, definitions: &[Definition], epoch: Epoch) -> Vec<Definition> {
    use Definition::{Rename, SetAcl, SetUser};
    let may_grant = definitions.iter().any(|it| matches!(it, SetAcl(..) | SetUser(..) | Rename(..)));
    if !may_grant || catalog.retentions().is_empty() {
        return Vec::new();
    }
    let (mut after, mut notes) = (catalog.clone(), Vec::new());
    definitions.iter().for_each(|definition| after.apply(definition));
    for name in after.users().keys() {
        let [then, now] = [catalog, &after].map(|it| Rights::of(it, Principal::Named(name.clone())));
        let had_it = |id| catalog.users().contains_key(name) && then.may_select(id);
        let gained = after.retentions().keys().filter(|&&id| !now.is_admin() && now.may_select(id) && !had_it(id));
        notes.extend(gained.map(|&id| Definition::NoteReader(id, name.clone(), epoch)));
    }
    notes
}
