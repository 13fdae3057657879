//! The statements that change what is recorded about a relation: its grants, owner, comments and schema.

use seamline_core::access::{AccessChange, Granted, Named};
use seamline_core::catalog::Noun;
use seamline_core::catalog::name::{is_temporary, qualify, split};
use seamline_core::cluster::Command;
use seamline_core::rights::Need;
use seamline_core::{Result, SqlState};
use sqlparser::ast::ObjectName;

use crate::bind::Binder;
use crate::error::refuse;
use crate::parse::Destination;

impl Binder<'_> {
    pub(in crate::bind) fn grant(&self, names: &[ObjectName], granted: &Granted) -> Result<Command> {
        let change = |name| Command::Access(AccessChange::Privileges(Named::Relation(name), granted.clone()));
        names.iter().map(|name| self.name_of_a(None, name).map(change)).collect::<Result<_>>().map(Command::Together)
    }

    pub(in crate::bind) fn transfer(&self, name: &ObjectName, noun: Noun, to: &Destination) -> Result<Command> {
        // As in PostgreSQL, any relation passes for a table here.
        let name = self.name_of_a(Some(noun).filter(|&noun| noun != Noun::Table), name)?;
        let (schema, own) = split(&name);
        refuse([(is_temporary(schema), "moving a temporary table to another owner or schema")])?;
        let (id, noun) = self.context.catalog.find(&name).map(|(id, it)| (id, it.noun())).expect("just found");
        Ok(match to {
            Destination::Owner(role) => Command::Access(AccessChange::Owner(Named::Relation(name), role.clone())),
            Destination::Schema(_) if noun == Noun::Index => {
                return Err(SqlState::WRONG_KIND.error(format!("cannot change schema of index \"{own}\"")));
            }
            Destination::Schema(to) if to == schema => {
                self.need(Need::Control(id));
                Command::Together(Vec::new())
            }
            Destination::Schema(to) => {
                self.context.catalog.check_schema(to)?;
                Command::Rename { to: qualify(to, own), name, noun, if_exists: false, column: None }
            }
        })
    }

    /// The catalog's name for a relation, which must exist, and be of this kind if one is given.
    pub(in crate::bind) fn name_of_a(&self, noun: Option<Noun>, name: &ObjectName) -> Result<String> {
        let relation = self.existing(name)?.1;
        match noun.filter(|&noun| noun != relation.noun()) {
            Some(Noun::Index) => Err(SqlState::WRONG_KIND.error(format!("\"{}\" is not an index", relation.name))),
            Some(noun) => Err(SqlState::WRONG_KIND.error(format!("\"{}\" is not a {noun}", relation.name))),
            None => Ok(relation.name.clone()),
        }
    }
}
