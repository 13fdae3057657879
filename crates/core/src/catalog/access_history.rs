//! What those who still read an earlier catalog need to know of the rights on its objects.
//!
//! A block or a cursor reads on in a relation or a schema that has been renamed, replaced or dropped. So each object has an
//! [`Identity`], by which a later catalog finds its grants. Those are dropped with it, but its revocations are kept for a while.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::access::{Principal, Securable};

/// The most revocations that are kept of dropped objects. A reader that has missed more must assume that they concern it.
const MAX_OF_DROPPED: usize = 4096;

/// Names one object for good. A schema keeps it through a rename, and a view passes it on to its replacement.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Identity {
    /// What the object was called at first.
    first: Securable,
    /// Tells schemas of one name apart. It is 0 for a relation, and for a schema from before format 30.
    serial: u64,
}

impl Identity {
    pub fn is_of_schema(&self) -> bool {
        matches!(self.first, Securable::Schema(_))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct AccessHistory {
    /// The identities of the objects that exist, where those are not just their names or ids.
    identities: BTreeMap<Securable, Identity>,
    last_serial: u64,
    /// For the objects that exist, the grantees that have lost the right to read them, and have not got it back. Each comes with the
    /// name that the object had then, without any schema.
    revoked: BTreeMap<Identity, BTreeMap<Principal, String>>,
    /// The same for those that were dropped last, oldest first.
    of_dropped: VecDeque<(Identity, Principal, String)>,
    /// How many of those there have ever been.
    of_dropped_count: u64,
}

impl AccessHistory {
    pub fn identity(&self, object: &Securable) -> Identity {
        self.identities.get(object).cloned().unwrap_or_else(|| Identity { first: object.clone(), serial: 0 })
    }

    /// The only object that can have this identity, if any. It need not exist.
    pub fn bearer<'a>(&'a self, identity: &'a Identity) -> Option<&'a Securable> {
        let other = || self.identities.iter().find(|(_, it)| *it == identity).map(|(object, _)| object);
        Some(&identity.first).filter(|first| self.identity(first) == *identity).or_else(other)
    }

    pub fn note_new_schema(&mut self, name: &str) {
        self.last_serial += 1;
        let schema = Securable::Schema(name.into());
        self.identities.insert(schema.clone(), Identity { first: schema, serial: self.last_serial });
    }

    /// Has `new` take the identity of `old`, which is about to be dropped.
    pub fn note_succession(&mut self, old: &Securable, new: &Securable) {
        let exchanged = [(old.clone(), self.identity(new)), (new.clone(), self.identity(old))];
        self.identities.extend(exchanged);
    }

    /// Notes that a grantee has gained or lost the right to read an object.
    pub fn note_right(&mut self, object: &Securable, name: &str, grantee: &Principal, is_held: bool) {
        let identity = self.identity(object);
        if !is_held {
            self.revoked.entry(identity).or_default().insert(grantee.clone(), name.into());
        } else if let Some(revoked) = self.revoked.get_mut(&identity) {
            revoked.remove(grantee);
        }
    }

    pub fn note_drop(&mut self, object: &Securable) {
        let identity = self.identity(object);
        self.identities.remove(object);
        for (grantee, name) in self.revoked.remove(&identity).unwrap_or_default() {
            self.of_dropped.push_back((identity.clone(), grantee, name));
            self.of_dropped_count += 1;
        }
        self.of_dropped.drain(..self.of_dropped.len().saturating_sub(MAX_OF_DROPPED));
    }

    /// The objects that a grantee is known to have lost the right to read, with the names that they had then.
    pub fn lost_by<'a>(&'a self, grantee: &'a Principal) -> impl Iterator<Item = (&'a Identity, &'a String)> {
        let existing = self.revoked.iter().filter_map(|(object, all)| Some((object, all.get(grantee)?)));
        existing
            .chain(self.of_dropped.iter().filter(move |it| it.1 == *grantee).map(|(object, _, name)| (object, name)))
    }

    /// Whether it still has all revocations since an `earlier` history.
    pub fn reaches_back_to(&self, earlier: &Self) -> bool {
        self.of_dropped_count.saturating_sub(earlier.of_dropped_count) <= self.of_dropped.len() as u64
    }
}
