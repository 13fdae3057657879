//! `CREATE`, `ALTER` and `DROP` of schemas.

use seamline_core::Result;
use seamline_core::access::{AccessChange, Named, RoleName};
use seamline_core::catalog::name::PUBLIC;
use seamline_core::cluster::Command;
use sqlparser::tokenizer::Token;

use super::{Reader, Syntax};
use crate::error::{RESERVED_NAME, UNDEFINED_DATABASE, refuse};

/// Whether a schema of this name is, or could become, the system's own.
pub fn is_system_schema(name: &str) -> bool {
    name.starts_with("pg_") || matches!(name, "information_schema" | "seamline")
}

impl Reader<'_> {
    pub(super) fn create_schema(&mut self) -> Result<Syntax> {
        let if_not_exists = self.eat("if not exists");
        let is_namesake = self.eat("authorization");
        let is_special = matches!(self.word(0).as_deref(), Some("current_user" | "current_role" | "session_user"));
        refuse([(is_namesake && is_special, "CREATE SCHEMA AUTHORIZATION CURRENT_USER, without a name,")])?;
        let name = self.new_schema_name()?;
        let owner = match is_namesake {
            true => RoleName::Written(name.clone()),
            false if self.eat("authorization") => self.role_name()?,
            false => RoleName::Current,
        };
        self.no_more("CREATE SCHEMA")?;
        Ok(Syntax::commands([Command::CreateSchema { name, owner, if_not_exists }]))
    }

    pub(super) fn alter_schema(&mut self) -> Result<Syntax> {
        let name = self.schema_name()?;
        if self.eat("owner to") {
            return Ok(Syntax::commands([Command::Access(AccessChange::Owner(
                Named::Schema(name),
                self.role_name()?,
            ))]));
        }
        self.expect("rename to")?;
        refuse([(name == PUBLIC, "renaming the schema \"public\"")])?;
        Ok(Syntax::commands([Command::RenameSchema { name, to: self.new_schema_name()? }]))
    }

    pub(super) fn drop_schema(&mut self) -> Result<Syntax> {
        let (if_exists, mut names) = (self.eat("if exists"), Vec::new());
        while names.is_empty() || self.parser.consume_token(&Token::Comma) {
            names.push(self.schema_name()?);
        }
        refuse([(names.iter().any(|name| name == PUBLIC), "dropping the schema \"public\"")])?;
        let cascade = !self.eat("restrict") && self.eat("cascade");
        let commands = names.into_iter().map(|name| Command::DropSchema { name, if_exists, cascade });
        Ok(Syntax::Command(Box::new(Command::Together(commands.collect()))))
    }

    /// Takes the name of the one database.
    pub(super) fn database_name(&mut self) -> Result<()> {
        match self.identifier()? {
            name if name == "seamline" => Ok(()),
            name => Err(UNDEFINED_DATABASE.error(format!("database \"{name}\" does not exist"))),
        }
    }

    fn new_schema_name(&mut self) -> Result<String> {
        let name = self.schema_name()?;
        refuse([(name.contains('.'), "a dot in the name of a schema")]).map(|()| name)
    }

    pub(super) fn schema_name(&mut self) -> Result<String> {
        match self.identifier()? {
            name if is_system_schema(&name) => Err(RESERVED_NAME.error(format!("the schema \"{name}\" is reserved"))),
            name => Ok(name),
        }
    }
}
