//! `CREATE USER`, `ALTER USER` and `DROP USER`. A password gets no further than this.

use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use seamline_core::cluster::Command;
use seamline_core::user::{Role, User, UserChange, Verifier};
use seamline_core::{Result, SqlState};

use super::{Reader, Syntax, fold};

impl Reader<'_> {
    pub(super) fn create_user(&mut self) -> Result<Syntax> {
        let (name, (role, verifier)) = (self.user_name()?, self.user_options("CREATE USER")?);
        let verifier = verifier.ok_or_else(|| SqlState::INVALID_ARGUMENT.error("a user needs a PASSWORD"))?;
        let user = User { id: rand::random(), role: role.unwrap_or(Role::Reader), verifier };
        Ok(Syntax::Command(Box::new(Command::User(name, UserChange::Create(user)))))
    }

    pub(super) fn alter_user(&mut self) -> Result<Syntax> {
        let (name, (role, verifier)) = (self.user_name()?, self.user_options("ALTER USER")?);
        Ok(Syntax::Command(Box::new(Command::User(name, UserChange::Alter(role, verifier)))))
    }

    pub(super) fn drop_user(&mut self) -> Result<Syntax> {
        let if_exists = self.eat("if exists");
        Ok(Syntax::Command(Box::new(Command::User(self.user_name()?, UserChange::Drop { if_exists }))))
    }

    fn user_name(&mut self) -> Result<String> {
        let name = fold(&self.with(Parser::parse_identifier)?);
        // In HTTP's form of credentials, a colon ends the name.
        if name.is_empty() || name.contains(':') {
            return Err(SqlState::INVALID_ARGUMENT.error("a user's name can't be empty, or have a colon"));
        }
        Ok(name)
    }

    fn user_options(&mut self, statement: &str) -> Result<(Option<Role>, Option<Verifier>)> {
        self.eat("with");
        let (mut role, mut verifier) = (None, None);
        loop {
            if self.eat("password") || self.eat("encrypted password") {
                verifier = Some(self.password()?);
            } else if self.eat("role") {
                let name = self.value()?;
                let unknown = || format!("\"{name}\" is not a role: they are reader, writer and admin");
                let known = Role::ALL.into_iter().find(|role| role.name() == name);
                role = Some(known.ok_or_else(|| SqlState::INVALID_ARGUMENT.error(unknown()))?);
            } else {
                return self.no_more(statement).map(|()| (role, verifier));
            }
        }
    }

    fn password(&mut self) -> Result<Verifier> {
        match self.parser.next_token().token {
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) if !text.is_empty() => {
                Ok(Verifier::parse(&text).unwrap_or_else(|| Verifier::new(&text, rand::random())))
            }
            _ => Err(SqlState::INVALID_ARGUMENT.error("a password must be in single quotes, and not empty")),
        }
    }
}
