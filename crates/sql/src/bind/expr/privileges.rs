//! `has_table_privilege` and its kin.

use seamline_core::access::Privileges;
use seamline_core::{Result, SqlState};

use super::coerce::Value;
use crate::bind::Binder;
use crate::error::UNDEFINED_DATABASE;
use crate::introspect::pg_catalog::access::{self, Inquiry, mask};
use crate::parse::quote;
use crate::scalar::Scalar;
use crate::value::{Object, Type};

/// The bits of a [`mask`] that a function's last argument asks about.
fn asked(inquiry: Inquiry, list: &str) -> Result<u32> {
    list.split(',').map(str::trim).try_fold(0, |all, written| {
        let lower = written.to_ascii_lowercase();
        let bare = lower.strip_suffix(" with grant option").or(lower.strip_suffix(" with admin option"));
        let unknown = || SqlState::INVALID_ARGUMENT.error(format!("unrecognized privilege type: \"{written}\""));
        let one = inquiry.privilege(bare.unwrap_or(&lower)).ok_or_else(unknown)?;
        Ok(all | if bare.is_some() { mask(Privileges::NONE, one) } else { mask(one, Privileges::NONE) })
    })
}

impl Binder<'_> {
    /// Whether a `role` has any of the listed `privileges` on an `object`. Each may be a name or an OID.
    pub(super) fn inquire(
        &mut self,
        inquiry: Inquiry,
        role: Option<&Value>,
        object: &Value,
        privileges: &Value,
    ) -> Result<Scalar> {
        if self.describing {
            return Ok(Scalar::null(Type::Boolean));
        }
        let text = |text: &str| Scalar::literal(Type::Text, text);
        let role = self.oid_of_role(role.map_or_else(|| text(self.context.actor.name()), |it| it.clone().settle()))?;
        let object = object.clone().settle();
        let object = match (inquiry, object.as_literal().flatten()) {
            _ if !object.ty.is_text() => object,
            (Inquiry::Role, _) => self.oid_of_role(object)?,
            (Inquiry::Relation, _) => self.object(Object::Relation, object)?,
            (Inquiry::Schema, Some(name)) => self.object(Object::Schema, text(&quote(name)))?,
            (Inquiry::Schema, None) => self.substitute("quote_ident(a)::regnamespace", vec![object])?,
            (Inquiry::Database, Some(name)) if name != "seamline" => {
                return Err(UNDEFINED_DATABASE.error(format!("database \"{name}\" does not exist")));
            }
            (Inquiry::Database, _) => self.substitute("CASE a WHEN 'seamline' THEN 5 END", vec![object])?,
        };
        let privileges = privileges.clone().settle();
        let asked = match privileges.as_literal().flatten() {
            Some(list) => text(&asked(inquiry, list)?.to_string()),
            None => {
                let name = self.substitute("upper(a)", vec![privileges])?;
                let entry = |(one, name, _): (_, &str, _)| (name.into(), mask(one, Privileges::NONE).to_string());
                self.lookup(vec![name], |_, _| inquiry.privileges().each().map(entry).collect())?
            }
        };
        // There may be hundreds of roles and of relations, so a constant narrows the list.
        let [of_role, of_object] = [&role, &object].map(|oid| {
            let value = oid.columns().into_iter().next().is_none().then(|| oid.constant().ok())??;
            oid.ty.to_text(&value, 0)?.parse().ok()
        });
        let held = self.lookup(vec![role, object], |catalog, _| access::masks(catalog, inquiry, of_role, of_object))?;
        self.substitute("a::int & b::int <> 0", vec![held, asked])
    }

    fn oid_of_role(&self, role: Scalar) -> Result<Scalar> {
        match role.as_literal().flatten() {
            _ if !role.ty.is_text() => Ok(role),
            Some("public") => Ok(Scalar::literal(Type::Text, access::PUBLIC)),
            // psql asks about this role of PostgreSQL's. Here only an admin sees all that it would.
            Some("pg_read_all_stats") => Ok(Scalar::literal(
                Type::Text,
                access::role_oid(self.context.catalog, &seamline_core::access::Principal::ADMIN),
            )),
            Some(name) => {
                // An open cluster's clients go by any name.
                let is_own = (self.context.setting)("session_authorization").is_some_and(|own| own == name);
                let name = if is_own { self.context.actor.login.name() } else { name };
                let (catalog, principal) = (self.context.catalog, self.context.catalog.principal(name)?);
                Ok(Scalar::literal(Type::Text, access::role_oid(catalog, &principal)))
            }
            None => self.lookup(vec![role], |catalog, _| {
                access::roles(catalog).map(|(oid, role)| (role.to_string(), oid.to_string())).collect()
            }),
        }
    }
}
