//! Access control, as in PostgreSQL: objects have owners and access control lists, and roles are members of other roles.
//!
//! This is the vocabulary. The catalog records it, and [`rights`](crate::rights) decides by it.

mod acl;
mod change;
mod principal;

use serde::{Deserialize, Serialize};

pub use self::acl::{Acl, Grant, Privileges};
pub use self::change::{AccessChange, Granted, Named, RoleName};
pub use self::principal::{FIRST_ADMIN, Principal, Role};
use crate::RelationId;

/// Something that has an [`Acl`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Securable {
    /// The one database.
    Database,
    /// The schema with this name.
    Schema(String),
    /// A table, a view or a sink. An index belongs to the owner of what it is on.
    Relation(RelationId),
    /// The tables and views that this principal is yet to create, in one schema or in any.
    FutureRelations(Principal, Option<String>),
    /// The schemas that this principal is yet to create.
    FutureSchemas(Principal),
}

impl Securable {
    /// What `ALL PRIVILEGES` means for it.
    pub fn privileges(&self) -> Privileges {
        match self {
            Self::Database => Privileges::OF_DATABASE,
            Self::Schema(_) | Self::FutureSchemas(_) => Privileges::OF_SCHEMA,
            Self::Relation(_) | Self::FutureRelations(..) => Privileges::OF_RELATION,
        }
    }

    /// Its list for as long as the catalog stores none.
    pub fn initial_acl(&self) -> Acl {
        let with_public = |privileges| {
            let mut acl = Acl::new(Principal::ADMIN, self.privileges());
            acl.grant(&Principal::Public, &Principal::ADMIN, privileges, Privileges::NONE);
            acl
        };
        match self {
            Self::Database => with_public(Privileges::CONNECT | Privileges::TEMPORARY),
            Self::Schema(name) if name == "public" => with_public(Privileges::USAGE),
            Self::Schema(_) | Self::Relation(_) => Acl::new(Principal::ADMIN, self.privileges()),
            // These only add to the defaults for all schemas.
            Self::FutureRelations(owner, Some(_)) => Acl::new(owner.clone(), Privileges::NONE),
            Self::FutureRelations(owner, None) | Self::FutureSchemas(owner) => {
                Acl::new(owner.clone(), self.privileges())
            }
        }
    }

    /// The name of the schema that it is, or whose defaults it has.
    pub fn schema(&self) -> Option<&str> {
        if let Self::Schema(name) | Self::FutureRelations(_, Some(name)) = self { Some(name) } else { None }
    }
}
