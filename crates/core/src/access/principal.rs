//! Who rights are given to.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The user that a node's own password file is for, and the name of all clients of an open cluster.
pub const FIRST_ADMIN: &str = "seamline";

/// A built-in role, which holds for all objects. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Reads everything.
    Reader,
    /// Changes rows, and adds and drops views.
    Writer,
    /// Adds and drops tables and users, and steers the cluster.
    Admin,
}

impl Role {
    /// All of them.
    pub const ALL: [Self; 3] = [Self::Reader, Self::Writer, Self::Admin];

    /// As it is written in SQL.
    pub fn name(self) -> &'static str {
        match self {
            Self::Reader => "reader",
            Self::Writer => "writer",
            Self::Admin => "admin",
        }
    }

    /// The one with this name.
    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|role| role.name() == name)
    }
}

/// Whoever can own something or be granted something.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Principal {
    /// Everyone.
    Public,
    /// All who have this built-in role, or a higher one.
    BuiltIn(Role),
    /// The [user or group](crate::user::User) with this name.
    Named(String),
}

impl Principal {
    /// The owner of whatever has no other, and the principal of an open cluster's clients.
    pub const ADMIN: Self = Self::BuiltIn(Role::Admin);

    /// What SQL calls it as an owner or a grantee.
    pub fn name(&self) -> &str {
        match self {
            Self::Public => "public",
            Self::BuiltIn(Role::Admin) => FIRST_ADMIN,
            Self::BuiltIn(role) => role.name(),
            Self::Named(name) => name,
        }
    }
}

impl fmt::Display for Principal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
