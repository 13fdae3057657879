//! `CREATE SCHEMA` and `DROP SCHEMA`.

use datafusion::sql::sqlparser::tokenizer::Token;
use seamline_core::catalog::name::PUBLIC;
use seamline_core::cluster::Command;
use seamline_core::{Result, SqlState};

use super::{Reader, Syntax};
use crate::error::refuse;

const RESERVED_NAME: SqlState = SqlState::new("42939");

/// Whether a schema of this name is, or could become, the system's own.
pub fn is_system_schema(name: &str) -> bool {
    name.starts_with("pg_") || matches!(name, "information_schema" | "seamline")
}

impl Reader<'_> {
    pub(super) fn create_schema(&mut self) -> Result<Syntax> {
        let if_not_exists = self.eat("if not exists");
        refuse([(self.eat("authorization"), "CREATE SCHEMA AUTHORIZATION")])?;
        let name = self.schema_name()?;
        refuse([(name.contains('.'), "a dot in the name of a schema")])?;
        self.no_more("CREATE SCHEMA")?;
        Ok(Syntax::Command(Box::new(Command::CreateSchema { name, if_not_exists })))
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

    fn schema_name(&mut self) -> Result<String> {
        match self.identifier()? {
            name if is_system_schema(&name) => Err(RESERVED_NAME.error(format!("the schema \"{name}\" is reserved"))),
            name => Ok(name),
        }
    }
}
