//! Roles and their privileges, in the forms that `pg_catalog` has them.

use seamline_core::Catalog;
use seamline_core::access::{Acl, FIRST_ADMIN, Grant, Principal, Privileges, Role, Securable};
use seamline_core::cancel::checkpoint;
use seamline_core::rights::Rights;

use super::objects::{DATABASE, classes, schemas};
use crate::value::array;

pub const PUBLIC: u32 = 0;
/// The OID of `seamline`, whether that is a user or only the admins' name. The other built-in roles have the next ones.
const FIRST_ROLE: u32 = 10;
/// `pg_has_role`'s `MEMBER`, in the bit of a privilege that no role has.
const MEMBER: Privileges = Privileges::CREATE;

pub fn role_oid(catalog: &Catalog, role: &Principal) -> u32 {
    match role {
        Principal::Public => PUBLIC,
        _ if role.name() == FIRST_ADMIN => FIRST_ROLE,
        Principal::BuiltIn(role) => FIRST_ROLE + 1 + *role as u32,
        Principal::Named(_) => catalog.user(role).map_or(PUBLIC, |user| user.id as u32 | 1 << 30),
    }
}

/// The users and groups, and the built-in roles that none of those hides. Each has its OID.
pub fn roles(catalog: &Catalog) -> impl Iterator<Item = (u32, Principal)> {
    let built_in = Role::ALL.into_iter().rev().map(Principal::BuiltIn);
    let shown = built_in.filter(|role| !catalog.users().contains_key(role.name()));
    shown.chain(catalog.users().keys().cloned().map(Principal::Named)).map(|role| (role_oid(catalog, &role), role))
}

/// A list as an array of `aclitem`.
pub fn items(acl: &Acl) -> String {
    let name = |role: &Principal| match role.name() {
        _ if *role == Principal::Public => String::new(),
        name if name.chars().all(|c| c.is_alphanumeric() || c == '_') => name.into(),
        name => format!("\"{}\"", name.replace('"', "\"\"")),
    };
    let item = |grant: &Grant| {
        let marks = |(one, _, letter)| [Some(letter), grant.grantable.contains(one).then_some('*')];
        let letters = String::from_iter(grant.privileges.each().flat_map(marks).flatten());
        Some(format!("{}={letters}/{}", name(&grant.grantee), name(&grant.grantor)))
    };
    array::join(acl.grants.iter().map(item)).expect("a short array")
}

/// The same, unless the object has nothing but its owner's privileges.
pub fn granted_items(catalog: &Catalog, object: &Securable) -> Option<String> {
    let acl = catalog.acl(object);
    let plain = match object {
        Securable::Database => object.initial_acl(),
        _ => Acl::new(acl.owner.clone(), object.privileges()),
    };
    (*acl != plain).then(|| items(&acl))
}

/// The kind of object that a function of privileges asks about.
#[derive(Clone, Copy, PartialEq)]
pub enum Inquiry {
    Relation,
    Schema,
    Database,
    Role,
}

impl Inquiry {
    pub fn of(function: &str) -> Option<Self> {
        match function {
            "has_table_privilege" | "has_any_column_privilege" | "has_column_privilege" => Some(Self::Relation),
            "has_schema_privilege" => Some(Self::Schema),
            "has_database_privilege" => Some(Self::Database),
            "pg_has_role" => Some(Self::Role),
            _ => None,
        }
    }

    pub fn privileges(self) -> Privileges {
        match self {
            Self::Relation => Privileges::OF_RELATION,
            Self::Schema => Privileges::OF_SCHEMA,
            Self::Database => Privileges::OF_DATABASE,
            Self::Role => Privileges::USAGE,
        }
    }

    /// The privilege with this name, which is in lower case.
    pub fn privilege(self, name: &str) -> Option<Privileges> {
        let known = Privileges::named(name).filter(|&one| self.privileges().contains(one));
        known.or((self == Self::Role && name == "member").then_some(MEMBER))
    }
}

/// Privileges and grant options, as the bits of one `integer`.
pub fn mask(held: Privileges, grantable: Privileges) -> u32 {
    u32::from(held.bits()) | u32::from(grantable.bits()) << 16
}

/// The [`mask`] that each role has on each object of a kind, by the OIDs of both; or just for the given ones.
pub fn masks(catalog: &Catalog, inquiry: Inquiry, role: Option<u32>, object: Option<u32>) -> Vec<(String, String)> {
    enum Object {
        Own(Securable),
        System(Privileges),
        Role(Principal),
    }
    let schema = |name: &str| match catalog.has_schema(name) {
        true => Object::Own(Securable::Schema(name.into())),
        false => Object::System(Privileges::USAGE),
    };
    let relation =
        |id: Option<_>| id.map_or(Object::System(Privileges::SELECT), |id| Object::Own(Securable::Relation(id)));
    let mut objects: Vec<(u32, Object)> = match inquiry {
        Inquiry::Relation => classes(catalog).iter().map(|class| (class.oid, relation(class.id))).collect(),
        Inquiry::Schema => schemas(catalog).map(|(oid, name)| (oid, schema(name))).collect(),
        Inquiry::Database => vec![(DATABASE, Object::Own(Securable::Database))],
        Inquiry::Role => roles(catalog).map(|(oid, role)| (oid, Object::Role(role))).collect(),
    };
    objects.retain(|(oid, _)| object.is_none_or(|only| only == *oid));
    let mut entries = Vec::new();
    for (oid, principal) in roles(catalog).chain([(PUBLIC, Principal::Public)]) {
        if role.is_some_and(|only| only != oid) {
            continue;
        }
        let (rights, when) = (Rights::of(catalog, principal), |is_so, set| if is_so { set } else { Privileges::NONE });
        let held = |object: &Object| match object {
            Object::Own(object) => mask(rights.privileges(object), rights.grantable(object)),
            Object::System(privileges) => mask(*privileges, Privileges::NONE),
            Object::Role(other) => mask(
                when(rights.inherits(other), Privileges::USAGE) | when(rights.is_member_of(other), MEMBER),
                when(rights.administers(other), Privileges::USAGE | MEMBER),
            ),
        };
        checkpoint(objects.len() * size_of::<(String, String)>());
        entries.extend(objects.iter().map(|(of, object)| (format!("{oid} {of}"), held(object).to_string())));
    }
    entries
}
