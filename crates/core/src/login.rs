//! Who a client is. What it may do is not part of that, and is looked up in a catalog each time.

use serde::{Deserialize, Serialize};

use crate::user::Role;
use crate::{Catalog, Result, SqlState};

/// The user that a node's own password file is for, and the name of all clients of an open cluster.
pub const FIRST_ADMIN: &str = "seamline";

/// A client that has been let in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Login {
    /// Without a password, by a cluster that was open.
    Anonymous,
    /// With a user's password.
    User {
        /// The user's name.
        name: String,
        /// Its [id](crate::user::User::id).
        id: u64,
    },
}

impl Login {
    /// The name that it goes by.
    pub fn name(&self) -> &str {
        match self {
            Self::Anonymous => FIRST_ADMIN,
            Self::User { name, .. } => name,
        }
    }

    /// Fails unless it has the `needed` role in `catalog`.
    pub fn require(&self, catalog: &Catalog, needed: Role) -> Result<()> {
        let (name, id) = match self {
            Self::Anonymous if catalog.users().is_empty() => return Ok(()),
            Self::Anonymous => {
                return Err(
                    SqlState::UNAUTHENTICATED.error("this cluster has users now: connect again, as one of them")
                );
            }
            Self::User { name, id } => (name, *id),
        };
        match catalog.users().get(name).filter(|user| user.id == id) {
            Some(user) if user.role >= needed => Ok(()),
            Some(user) => {
                let (needed, role) = (needed.name(), user.role.name());
                Err(SqlState::FORBIDDEN
                    .error(format!("permission denied: it takes the role {needed}, and \"{name}\" has {role}")))
            }
            None => Err(SqlState::UNAUTHENTICATED.error(format!("user \"{name}\" has been dropped"))),
        }
    }
}
