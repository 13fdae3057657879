//! Access control lists: who has which privileges on one object, and from whom.

use std::ops::{BitAnd, BitOr, Sub};

use serde::{Deserialize, Serialize};

use super::principal::Principal;

/// A set of privileges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Privileges(u16);

/// Each privilege's name and its letter in an `aclitem`, in the order of their bits.
const NAMES: [(&str, char); 11] = [
    ("INSERT", 'a'),
    ("SELECT", 'r'),
    ("UPDATE", 'w'),
    ("DELETE", 'd'),
    ("TRUNCATE", 'D'),
    ("REFERENCES", 'x'),
    ("TRIGGER", 't'),
    ("USAGE", 'U'),
    ("CREATE", 'C'),
    ("TEMPORARY", 'T'),
    ("CONNECT", 'c'),
];

impl Privileges {
    /// The empty set.
    pub const NONE: Self = Self(0);
    /// To add rows to a table.
    pub const INSERT: Self = Self(1);
    /// To read a relation.
    pub const SELECT: Self = Self(1 << 1);
    /// To change a table's rows.
    pub const UPDATE: Self = Self(1 << 2);
    /// To remove a table's rows.
    pub const DELETE: Self = Self(1 << 3);
    /// To empty a table.
    pub const TRUNCATE: Self = Self(1 << 4);
    /// To name what is in a schema.
    pub const USAGE: Self = Self(1 << 7);
    /// To add relations to a schema, or schemas to the database.
    pub const CREATE: Self = Self(1 << 8);
    /// To create temporary tables.
    pub const TEMPORARY: Self = Self(1 << 9);
    /// To log in.
    pub const CONNECT: Self = Self(1 << 10);
    /// All that apply to a relation. `REFERENCES` and `TRIGGER` are only recorded, as there is nothing for them to allow.
    pub const OF_RELATION: Self = Self(Self::USAGE.0 - 1);
    /// All that apply to a schema.
    pub const OF_SCHEMA: Self = Self(Self::USAGE.0 | Self::CREATE.0);
    /// All that apply to the database.
    pub const OF_DATABASE: Self = Self(Self::CREATE.0 | Self::TEMPORARY.0 | Self::CONNECT.0);

    /// The privilege with this name, in any case.
    pub fn named(name: &str) -> Option<Self> {
        let name = if name.eq_ignore_ascii_case("temp") { "temporary" } else { name };
        NAMES.iter().position(|(known, _)| known.eq_ignore_ascii_case(name)).map(|bit| Self(1 << bit))
    }

    /// Each member, with its name and its letter.
    pub fn each(self) -> impl Iterator<Item = (Self, &'static str, char)> {
        let all = NAMES.into_iter().enumerate().map(|(bit, (name, letter))| (Self(1 << bit), name, letter));
        all.filter(move |(one, ..)| self.contains(*one))
    }

    /// Whether it has all of the `others`.
    pub fn contains(self, others: Self) -> bool {
        self & others == others
    }

    /// One bit for each member.
    pub fn bits(self) -> u16 {
        self.0
    }

    /// Whether it has no member.
    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }
}

impl BitOr for Privileges {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for Privileges {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for Privileges {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl FromIterator<Self> for Privileges {
    fn from_iter<T: IntoIterator<Item = Self>>(sets: T) -> Self {
        sets.into_iter().fold(Self::NONE, Self::bitor)
    }
}

/// What one principal has been given by another: PostgreSQL's `aclitem`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// Who has it.
    pub grantee: Principal,
    /// Who gave it, and alone can revoke it.
    pub grantor: Principal,
    /// Never empty.
    pub privileges: Privileges,
    /// Those of them that the grantee may pass on.
    pub grantable: Privileges,
}

/// An object's owner, and the grants on it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Acl {
    /// Who may alter it, drop it and grant anything on it.
    pub owner: Principal,
    /// Oldest first, and one at most for a grantee and a grantor. The owner's own privileges are among them.
    pub grants: Vec<Grant>,
}

impl Acl {
    /// One in which the owner alone has these privileges.
    pub fn new(owner: Principal, privileges: Privileges) -> Self {
        let mut acl = Self { owner: owner.clone(), grants: Vec::new() };
        acl.grant(&owner, &owner, privileges, Privileges::NONE);
        acl
    }

    /// Adds privileges, and the options to grant some of them.
    pub fn grant(&mut self, grantee: &Principal, grantor: &Principal, privileges: Privileges, grantable: Privileges) {
        match self.grants.iter_mut().find(|it| (&it.grantee, &it.grantor) == (grantee, grantor)) {
            Some(held) => {
                (held.privileges, held.grantable) = (held.privileges | privileges, held.grantable | grantable)
            }
            None if privileges.is_empty() => {}
            None => {
                self.grants.push(Grant { grantee: grantee.clone(), grantor: grantor.clone(), privileges, grantable })
            }
        }
    }

    /// The reverse of [`Self::grant`].
    pub fn revoke(&mut self, grantee: &Principal, grantor: &Principal, privileges: Privileges, grantable: Privileges) {
        for held in self.grants.iter_mut().filter(|it| (&it.grantee, &it.grantor) == (grantee, grantor)) {
            (held.privileges, held.grantable) = (held.privileges - privileges, held.grantable - privileges - grantable);
        }
        self.grants.retain(|it| !it.privileges.is_empty());
    }

    /// Only the grants that a chain of grant options leads to from the owner.
    pub fn without_abandoned(&self) -> Self {
        let mut reached = vec![Privileges::NONE; self.grants.len()];
        loop {
            let options_of = |grantor: &Principal| {
                let held = self.grants.iter().zip(&reached).filter(|(it, _)| it.grantee == *grantor);
                Privileges::from_iter(held.map(|(it, &reached)| it.grantable & reached))
            };
            let backed = |it: &Grant| match it.grantor == self.owner {
                true => it.privileges,
                false => it.privileges & options_of(&it.grantor),
            };
            let next = Vec::from_iter(self.grants.iter().map(backed));
            if next == reached {
                break;
            }
            reached = next;
        }
        let kept = self.grants.iter().zip(reached).filter(|(_, privileges)| !privileges.is_empty());
        let grants =
            kept.map(|(it, privileges)| Grant { privileges, grantable: it.grantable & privileges, ..it.clone() });
        Self { owner: self.owner.clone(), grants: grants.collect() }
    }

    /// The same list with another owner, who takes the old one's place in each grant.
    pub fn given_to(&self, owner: &Principal) -> Self {
        let mut acl = Self { owner: owner.clone(), grants: Vec::new() };
        for grant in &self.grants {
            let [grantee, grantor] =
                [&grant.grantee, &grant.grantor].map(|it| if *it == self.owner { owner } else { it });
            acl.grant(grantee, grantor, grant.privileges, grant.grantable);
        }
        acl
    }

    /// Whether a principal is its owner, or a party to a grant.
    pub fn mentions(&self, principal: &Principal) -> bool {
        self.owner == *principal || self.grants.iter().any(|it| [&it.grantee, &it.grantor].contains(&principal))
    }
}
