//! Qualified names, and the schemas that `search_path` supplies for the others.
//!
//! What each lookup finds, or doesn't, becomes a [`Premise`] of the statement.

use std::collections::BTreeSet;
use std::sync::Arc;

use seamline_core::access::{AccessChange, Named};
use seamline_core::binding::Premise;
use seamline_core::catalog::name::{PUBLIC, TEMPORARY, is_temporary, qualify};
use seamline_core::catalog::{Noun, Relation};
use seamline_core::cluster::Command;
use seamline_core::rights::Need;
use seamline_core::{RelationId, Result, SqlState};
use sqlparser::ast::{Ident, ObjectName};
use sqlparser::tokenizer::Location;

use super::{Binder, Context};
use crate::error::{UNDEFINED_SCHEMA, unsupported};
use crate::parse::{fold, is_reserved, is_system_schema};

/// The schemas of the session's `search_path` that exist and that it may use, in its order.
/// The setting is a list of names as SQL writes them.
pub fn search_path(context: &Context) -> Vec<String> {
    let rights = context.actor.rights(context.catalog).ok();
    let is_barred =
        |name: &str| is_temporary(name) || rights.as_ref().is_some_and(|it| it.require(&Need::usage(name)).is_err());
    listed_schemas(context).into_iter().filter(|name| context.catalog.has_schema(name) && !is_barred(name)).collect()
}

/// All schemas in which relations are looked up. The session's temporary one comes first, unless the path names `pg_temp`.
pub fn lookup_path(context: &Context) -> Vec<String> {
    let (mut path, own) = (search_path(context), temporary_schema(context));
    if context.catalog.has_schema(&own) {
        let listed = listed_schemas(context);
        let earlier = &listed[..listed.iter().position(|name| name == "pg_temp").unwrap_or(0)];
        path.insert(path.iter().filter(|name| earlier.contains(name)).count(), own);
    }
    path
}

pub fn temporary_schema(context: &Context) -> String {
    format!("{TEMPORARY}{}", context.pid)
}

/// All schemas of the session's `search_path`.
fn listed_schemas(context: &Context) -> Vec<String> {
    let setting = (context.setting)("search_path").unwrap_or(PUBLIC.into());
    let mut is_quoted = false;
    let written = setting.split(|c| {
        is_quoted ^= c == '"';
        c == ',' && !is_quoted
    });
    let names =
        written.map(str::trim).map(|name| match name.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
            Some(quoted) => fold(&Ident::with_quote('"', quoted.replace("\"\"", "\""))),
            None => fold(&Ident::new(name)),
        });
    let names = names.map(|name| if name == "$user" { context.actor.name().into() } else { name });
    let mut seen = BTreeSet::new();
    names.filter(|name| seen.insert(name.clone())).collect()
}

impl<'a> Binder<'a> {
    /// An object's schema, if that is written; its name; and where it is written.
    pub(super) fn qualified(&self, name: &ObjectName) -> Result<(Option<String>, String, Location)> {
        let parts: Vec<&Ident> = name.0.iter().filter_map(|part| part.as_ident()).collect();
        let at = parts.first().map_or(Location::empty(), |part| part.span.start);
        let is_name = |part: &&Ident| !part.value.is_empty() && part.quote_style.is_none_or(|quote| quote == '"');
        let schema_of = |written: &Ident| match (fold(written), temporary_schema(self.context)) {
            (name, own) if name == "pg_temp" || name == own => Ok(Some(own)),
            (name, _) if is_temporary(&name) => {
                Err(self.at(at, unsupported("access to temporary tables of other sessions")))
            }
            (name, _) => Ok(Some(name)),
        };
        match parts[..] {
            _ if !parts.iter().all(is_name) || parts.first().is_some_and(|first| is_reserved(first)) => {
                Err(self.at(at, SqlState::SYNTAX_ERROR.error(format!("syntax error at or near \"{name}\""))))
            }
            [name] => Ok((None, fold(name), at)),
            [schema, name] => Ok((schema_of(schema)?, fold(name), at)),
            [database, schema, name] if fold(database) == "seamline" => Ok((schema_of(schema)?, fold(name), at)),
            _ => Err(self.at(at, unsupported(format!("the cross-database reference {name}")))),
        }
    }

    /// The catalog's name for the user's relation that `name` means in this schema, or else on the search path.
    pub(super) fn find_name(&self, schema: Option<&str>, name: &str) -> Option<String> {
        let (catalog, path) = (self.context.catalog, self.search_path.iter().map(String::as_str));
        let schemas = schema.into_iter().chain(path.filter(|_| schema.is_none()));
        match schema {
            Some(schema) => self.need(Need::usage(schema)),
            None => self.note_search_path(),
        }
        schemas.filter(|it| catalog.has_schema(it)).map(|it| qualify(it, name)).find(|it| self.find(it).is_some())
    }

    /// The relation with this name in the catalog. The statement takes for granted that no other gets that name.
    pub(super) fn find(&self, name: &str) -> Option<(RelationId, &'a Arc<Relation>)> {
        let found = self.context.catalog.find(name);
        self.assume(Premise::NoOtherRelation(name.into(), found.map(|(id, _)| id)));
        found
    }

    /// The same for a statement that also needs the relation to stay as it is.
    pub(super) fn find_exactly(&self, name: &str) -> Option<(RelationId, &'a Arc<Relation>)> {
        self.find(name).inspect(|(id, relation)| self.rely_on(*id, relation))
    }

    /// Takes for granted that a relation keeps its name and its columns.
    pub(super) fn rely_on(&self, id: RelationId, relation: &Relation) {
        self.assume(Premise::Named(id, relation.name.clone()));
        self.assume(Premise::columns(id, relation));
    }

    /// Takes for granted that no other column of the relation with this name gets the name `column`.
    pub(super) fn note_column(&self, relation: &str, column: &str) {
        if let Some((id, relation)) = self.find(relation) {
            self.assume(Premise::NoOtherColumn(id, column.into(), relation.position(column)));
        }
    }

    /// Takes for granted that the schemas that a command names keep their names.
    pub(super) fn note_schemas(&self, command: &Command) {
        match command {
            Command::Together(commands) => commands.iter().for_each(|command| self.note_schemas(command)),
            Command::DropSchema { name, .. } | Command::RenameSchema { name, .. } => {
                self.assume(Premise::members(self.context.catalog, name));
            }
            Command::Access(AccessChange::Privileges(named, _) | AccessChange::Owner(named, _))
            | Command::Comment { on: named, .. } => {
                if let Named::Schema(name) | Named::RelationsIn(name) | Named::FutureRelations(_, Some(name)) = named {
                    self.assume(Premise::same_schema(self.context.catalog, name));
                }
            }
            _ => {}
        }
    }

    /// Takes for granted that the search path gains no schema.
    fn note_search_path(&self) {
        let missing = listed_schemas(self.context).into_iter().filter(|name| !self.context.catalog.has_schema(name));
        missing.for_each(|name| self.assume(Premise::NoSchema(name)));
    }

    /// The catalog's name for a user's relation. If there is no such relation, it is the name that a new one would get.
    pub(super) fn own_name(&self, written: &ObjectName) -> Result<String> {
        let (schema, name, _) = self.qualified(written)?;
        let found = self.find_name(schema.as_deref(), &name);
        match found.as_ref().and_then(|found| self.context.catalog.find(found)) {
            Some((_, it)) if it.noun() == Noun::Function => {
                Err(SqlState::WRONG_KIND.error(format!("\"{name}\" is a function")))
            }
            _ => found.map_or_else(|| self.new_table_name(written), Ok),
        }
    }

    /// The catalog's name for a table that is being created, which may be a temporary one.
    pub(super) fn new_table_name(&self, written: &ObjectName) -> Result<String> {
        match self.qualified(written)? {
            (Some(schema), name, _) if is_temporary(&schema) => Ok(qualify(&schema, &name)),
            _ => self.new_name(written),
        }
    }

    /// The catalog's name for any other relation that is being created.
    pub(super) fn new_name(&self, written: &ObjectName) -> Result<String> {
        let (schema, name, at) = self.qualified(written)?;
        if schema.is_none() {
            self.note_search_path();
        }
        let error = match schema.as_ref().or(self.search_path.iter().find(|schema| !is_temporary(schema))) {
            Some(schema) if is_system_schema(schema) => unsupported(format!("changing the schema \"{schema}\"")),
            Some(schema) if self.context.catalog.has_schema(schema) => return Ok(qualify(schema, &name)),
            Some(schema) => UNDEFINED_SCHEMA.error(format!("schema \"{schema}\" does not exist")),
            None => UNDEFINED_SCHEMA.error(format!("search_path names no schema that exists, for \"{name}\" to be in")),
        };
        Err(self.at(at, error))
    }
}
