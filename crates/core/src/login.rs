//! Who a client is. What it may do is not part of that, and is looked up in a catalog each time.

use serde::{Deserialize, Serialize};

use crate::access::{FIRST_ADMIN, Principal};
use crate::rights::Rights;
use crate::{Catalog, Result, SqlState};

/// A client that has been let in.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

    /// Who it is in `catalog`. Fails if it is nobody any more.
    pub fn principal(&self, catalog: &Catalog) -> Result<Principal> {
        match self {
            Self::Anonymous if catalog.is_open() => Ok(Principal::ADMIN),
            Self::Anonymous => {
                Err(SqlState::UNAUTHENTICATED.error("this cluster has users now: connect again, as one of them"))
            }
            Self::User { name, id } if catalog.users().get(name).is_some_and(|user| user.id == *id) => {
                Ok(Principal::Named(name.clone()))
            }
            Self::User { name, .. } => {
                Err(SqlState::UNAUTHENTICATED.error(format!("user \"{name}\" has been dropped")))
            }
        }
    }
}

/// A client, and the role that it acts as.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Actor {
    /// `SESSION_USER`.
    pub login: Login,
    /// The name that it has given to `SET ROLE`, if any.
    pub role: Option<String>,
}

impl From<Login> for Actor {
    fn from(login: Login) -> Self {
        Self { login, role: None }
    }
}

impl Actor {
    /// A client of an open cluster.
    pub const ANONYMOUS: &Self = &Self { login: Login::Anonymous, role: None };

    /// `CURRENT_USER`.
    pub fn name(&self) -> &str {
        self.role.as_deref().unwrap_or(self.login.name())
    }

    /// What it may do. Fails if its user is gone, or may not act as its role. What its own transaction has done to its user
    /// counts only once that is committed.
    pub fn rights<'a>(&self, catalog: &'a Catalog) -> Result<Rights<'a>> {
        let before = catalog.before_transaction();
        let mut own = Rights::of(catalog, self.login.principal(before.as_ref().unwrap_or(catalog))?);
        own.role = own.role.max(before.and_then(|before| Rights::of(&before, own.principal.clone()).role));
        let Some(name) = &self.role else { return Ok(own) };
        let mut assumed = Rights::of(catalog, catalog.principal(name)?);
        if !own.is_member_of(&assumed.principal) {
            return Err(SqlState::FORBIDDEN.error(format!("permission denied to set role \"{name}\"")));
        }
        assumed.session = own.principal;
        Ok(assumed)
    }
}
