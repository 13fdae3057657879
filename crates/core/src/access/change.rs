//! The commands that change owners, grants, memberships and users' settings.

use serde::{Deserialize, Serialize};

use super::acl::Privileges;

/// A role as a statement names it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RoleName {
    /// `PUBLIC`, or `ALL` in `ALTER ROLE`.
    Public,
    /// `CURRENT_USER`.
    Current,
    /// `SESSION_USER`.
    Session,
    /// Any other.
    Written(String),
}

/// An object as a statement names it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Named {
    /// The one database.
    Database,
    /// A schema.
    Schema(String),
    /// A relation.
    Relation(String),
    /// `ALL TABLES IN SCHEMA`.
    RelationsIn(String),
    /// The default privileges on a role's tables and views, in one schema or in any.
    FutureRelations(RoleName, Option<String>),
    /// The default privileges on a role's schemas.
    FutureSchemas(RoleName),
}

/// What a `GRANT` gives, or a `REVOKE` takes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Granted {
    /// The privileges.
    pub privileges: Privileges,
    /// Who gains or loses them.
    pub grantees: Vec<RoleName>,
    /// Whether they are taken.
    pub revokes: bool,
    /// `WITH GRANT OPTION`, or `GRANT OPTION FOR`.
    pub has_option: bool,
    /// Whether what the grantees have passed on is revoked too, instead of being an error.
    pub cascade: bool,
}

/// A change of who may do what.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AccessChange {
    /// `GRANT` or `REVOKE` of privileges, or `ALTER DEFAULT PRIVILEGES`.
    Privileges(Named, Granted),
    /// `GRANT` or `REVOKE` of a role.
    Membership {
        /// The role.
        group: RoleName,
        /// Who joins or leaves it.
        member: RoleName,
        /// Whether it leaves.
        revokes: bool,
        /// `WITH ADMIN OPTION`, or `ADMIN OPTION FOR`.
        has_option: bool,
    },
    /// `OWNER TO`.
    Owner(Named, RoleName),
    /// `REASSIGN OWNED BY` the first `TO` the second.
    ReassignOwned(RoleName, RoleName),
    /// `DROP OWNED BY`.
    DropOwned {
        /// Whose objects are dropped, and whose privileges are revoked.
        role: RoleName,
        /// Whether the views that read those go too.
        cascade: bool,
    },
    /// `ALTER ROLE ... SET` or `RESET`.
    Setting {
        /// Whose sessions it is for.
        role: RoleName,
        /// The setting, in lower case; or none for all.
        name: Option<String>,
        /// Its value, or none to reset it.
        value: Option<String>,
    },
}
