//! `GRANT`, `REVOKE`, `ALTER DEFAULT PRIVILEGES`, and the statements about all that a role owns.

use std::collections::BTreeSet;

use seamline_core::access::{AccessChange, Granted, Named, Privileges, RoleName};
use seamline_core::cluster::Command;
use seamline_core::{Result, SqlState};
use sqlparser::ast::ObjectName;

use super::{MAX_LISTED, Reader, Syntax};
use crate::error::{refuse, unsupported};

const INVALID_GRANT: SqlState = SqlState::new("0LP01");

/// What else PostgreSQL has privileges on.
const OTHER_OBJECTS: &str = "domain foreign function functions language large parameter procedure procedures routine routines sequence tablespace type types";

/// What a statement is about.
enum Objects {
    Relations(Vec<ObjectName>),
    Others(Vec<Named>),
}

impl Reader<'_> {
    pub(super) fn grant(&mut self, revokes: bool) -> Result<(&'static str, Syntax)> {
        let mut words = (0..2 * MAX_LISTED)
            .map(|ahead| (self.at_end_in(ahead), self.word(ahead)))
            .take_while(|(is_end, _)| !is_end);
        if !words.any(|(_, word)| word.as_deref() == Some("on")) {
            return Ok((if revokes { "REVOKE ROLE" } else { "GRANT ROLE" }, self.grant_roles(revokes)?));
        }
        let syntax = self.grant_privileges(revokes, |reader| {
            Ok(if reader.eat("all tables in schema") {
                let schemas = BTreeSet::from_iter(reader.list(Self::schema_name)?);
                (Objects::Others(schemas.into_iter().map(Named::RelationsIn).collect()), "relation")
            } else if reader.eat("all sequences in schema") {
                // There are none. A serial column takes no privilege but INSERT.
                reader.list(Self::schema_name).map(|_| (Objects::Others(Vec::new()), "sequence"))?
            } else if reader.eat("schema") {
                (Objects::Others(reader.list(Self::schema_name)?.into_iter().map(Named::Schema).collect()), "schema")
            } else if reader.eat("database") {
                reader.database_name().map(|()| (Objects::Others(vec![Named::Database]), "database"))?
            } else {
                if reader.eat("all") || reader.word(1).is_some_and(|next| next != "to" && next != "from") {
                    reader.refuse_other_objects()?;
                }
                reader.eat("table");
                (Objects::Relations(reader.list(Self::name)?), "relation")
            })
        });
        Ok((if revokes { "REVOKE" } else { "GRANT" }, syntax?))
    }

    pub(super) fn alter_default_privileges(&mut self) -> Result<Syntax> {
        let (mut roles, mut schemas) = (vec![RoleName::Current], vec![None]);
        loop {
            if self.eat("for role") || self.eat("for user") {
                roles = self.list(Self::role_name)?;
            } else if self.eat("in schema") {
                schemas = self.list(|reader| reader.schema_name().map(Some))?;
            } else {
                break;
            }
        }
        let revokes = self.eat("revoke");
        if !revokes {
            self.expect("grant")?;
        }
        self.grant_privileges(revokes, |reader| {
            Ok(if reader.eat("tables") {
                let pairs = roles.iter().flat_map(|role| schemas.iter().map(move |schema| (role, schema)));
                let named = pairs.map(|(role, schema)| Named::FutureRelations(role.clone(), schema.clone()));
                (Objects::Others(named.collect()), "relation")
            } else if reader.eat("sequences") {
                (Objects::Others(Vec::new()), "sequence")
            } else {
                reader.refuse_other_objects()?;
                reader.expect("schemas")?;
                if schemas != [None] {
                    return Err(INVALID_GRANT.error("cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS"));
                }
                (Objects::Others(roles.into_iter().map(Named::FutureSchemas).collect()), "schema")
            })
        })
    }

    fn refuse_other_objects(&self) -> Result<()> {
        let kind = self.word(0).filter(|word| OTHER_OBJECTS.split(' ').any(|kind| kind == word));
        kind.map_or(Ok(()), |kind| Err(unsupported(format!("a privilege ON {}", kind.to_ascii_uppercase()))))
    }

    /// All that follows `GRANT` or `REVOKE`. `objects` reads what follows `ON`, and says of which kind that is.
    fn grant_privileges(
        &mut self,
        revokes: bool,
        objects: impl FnOnce(&mut Self) -> Result<(Objects, &'static str)>,
    ) -> Result<Syntax> {
        let only_option = revokes && self.eat("grant option for");
        let names =
            if self.eat("all privileges") || self.eat("all") { Vec::new() } else { self.list(Self::identifier)? };
        refuse([(!self.column_list()?.is_empty(), "a privilege on single columns")])?;
        self.expect("on")?;
        let (objects, kind) = objects(self)?;
        let all = match kind {
            "relation" => Privileges::OF_RELATION,
            "schema" => Privileges::OF_SCHEMA,
            "database" => Privileges::OF_DATABASE,
            _ => Privileges::USAGE | Privileges::SELECT | Privileges::UPDATE,
        };
        let privilege = |name: &String| match Privileges::named(name) {
            Some(one) if all.contains(one) => Ok(one),
            Some(_) => Err(INVALID_GRANT.error(format!("invalid privilege type {} for {kind}", name.to_uppercase()))),
            None => Err(SqlState::SYNTAX_ERROR.error(format!("unrecognized privilege type \"{name}\""))),
        };
        let privileges = if names.is_empty() { all } else { names.iter().map(privilege).collect::<Result<_>>()? };
        self.expect(if revokes { "from" } else { "to" })?;
        let grantees = self.list(|reader| {
            reader.eat("group");
            reader.grantee()
        })?;
        let has_option = only_option || !revokes && self.eat("with grant option");
        refuse([(self.eat("granted by"), "GRANTED BY")])?;
        let granted = Granted { privileges, grantees, revokes, has_option, cascade: revokes && self.cascade() };
        let change = |on| Command::Access(AccessChange::Privileges(on, granted.clone()));
        Ok(match objects {
            Objects::Relations(names) => Syntax::Grant(names, granted),
            Objects::Others(objects) => Syntax::commands(objects.into_iter().map(change)),
        })
    }

    fn grant_roles(&mut self, revokes: bool) -> Result<Syntax> {
        let (only_option, groups) = (revokes && self.eat("admin option for"), self.list(Self::role_name)?);
        self.expect(if revokes { "from" } else { "to" })?;
        let members = self.list(Self::role_name)?;
        let has_option = only_option || !revokes && self.eat("with admin option");
        refuse([(self.eat("granted by"), "GRANTED BY")])?;
        let _ = revokes && self.cascade();
        let pairs = groups.iter().flat_map(|group| members.iter().map(|member| (group.clone(), member.clone())));
        let change = |(group, member)| Command::Access(AccessChange::Membership { group, member, revokes, has_option });
        Ok(Syntax::commands(pairs.map(change)))
    }

    pub(super) fn reassign_owned(&mut self) -> Result<Syntax> {
        let owners = self.list(Self::role_name)?;
        self.expect("to")?;
        let heir = self.role_name()?;
        Ok(Syntax::commands(
            owners.into_iter().map(|it| Command::Access(AccessChange::ReassignOwned(it, heir.clone()))),
        ))
    }

    pub(super) fn drop_owned(&mut self) -> Result<Syntax> {
        let (roles, cascade) = (self.list(Self::role_name)?, self.cascade());
        Ok(Syntax::commands(roles.into_iter().map(|role| Command::Access(AccessChange::DropOwned { role, cascade }))))
    }
}
