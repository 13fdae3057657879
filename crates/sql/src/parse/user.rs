//! `CREATE`, `ALTER` and `DROP` of users and roles. A password gets no further than this.

use seamline_core::access::{AccessChange, RoleName};
use seamline_core::cluster::Command;
use seamline_core::user::{Role, User, UserChange, UserOptions, Verifier};
use seamline_core::{Result, SqlState};
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use super::control::Control;
use super::{Reader, Syntax, fold};
use crate::error::{RESERVED_NAME, refuse, unsupported};

/// Options that say what is so of every role.
const DEFAULT_OPTIONS: [&str; 4] = ["nocreatedb", "nocreaterole", "noreplication", "nobypassrls"];

/// The options of a statement, and the memberships that it asks for.
type Options = (UserOptions, Vec<AccessChange>);

impl Reader<'_> {
    /// A `USER` is a `ROLE` that can log in. Either has only what it is given.
    pub(super) fn create_user(&mut self, is_user: bool) -> Result<Syntax> {
        let name = match self.grantee()? {
            RoleName::Written(name) if name != "none" && (is_user || !name.starts_with("pg_")) => {
                RoleName::Written(name)
            }
            _ => return Err(RESERVED_NAME.error("this role name is reserved")),
        };
        let (mut options, memberships) =
            self.user_options(if is_user { "CREATE USER" } else { "CREATE ROLE" }, &name)?;
        if is_user && *options.has_login.get_or_insert(true) && options.verifier.is_none() {
            return Err(SqlState::INVALID_ARGUMENT.error("a user needs a PASSWORD"));
        }
        let create = Command::User(name, UserChange::Create(User::new(rand::random(), options)));
        Ok(Syntax::commands([create].into_iter().chain(memberships.into_iter().map(Command::Access))))
    }

    pub(super) fn alter_user(&mut self) -> Result<Syntax> {
        let name = if self.eat("all") { RoleName::Public } else { self.role_name()? };
        if self.eat("in database") {
            self.database_name()?;
        } else if name != RoleName::Public && !matches!(self.word(0).as_deref(), Some("set" | "reset")) {
            let (options, memberships) = self.user_options("ALTER USER", &name)?;
            refuse([(!memberships.is_empty(), "a membership in ALTER USER (GRANT gives one)")])?;
            return Ok(Syntax::commands([Command::User(name, UserChange::Alter(options))]));
        }
        self.default_setting("ALTER USER", name)
    }

    /// A `SET` or a `RESET`, for the sessions of a `role`.
    pub(super) fn default_setting(&mut self, statement: &str, role: RoleName) -> Result<Syntax> {
        if !matches!(self.word(0).as_deref(), Some("set" | "reset")) {
            self.no_more(statement)?;
        }
        refuse([(self.word(2).as_deref() == Some("from"), "SET ... FROM CURRENT")])?;
        let (name, value) = match self.control()? {
            Some((_, Control::Set { name, value, local: false })) => (Some(name), value),
            Some((_, Control::ResetAll)) => (None, None),
            _ => return Err(self.unexpected()),
        };
        Ok(Syntax::commands([Command::Access(AccessChange::Setting { role, name, value })]))
    }

    pub(super) fn drop_user(&mut self) -> Result<Syntax> {
        let (if_exists, names) = (self.eat("if exists"), self.list(Self::user_name)?);
        let drop = |name| Command::User(RoleName::Written(name), UserChange::Drop { if_exists });
        Ok(Syntax::commands(names.into_iter().map(drop)))
    }

    /// A role, or `PUBLIC`.
    pub(super) fn grantee(&mut self) -> Result<RoleName> {
        Ok(match self.role_name()? {
            RoleName::Written(name) if name == "public" => RoleName::Public,
            other => other,
        })
    }

    pub(super) fn role_name(&mut self) -> Result<RoleName> {
        if self.eat("current_user") || self.eat("current_role") {
            Ok(RoleName::Current)
        } else if self.eat("session_user") {
            Ok(RoleName::Session)
        } else {
            self.user_name().map(RoleName::Written)
        }
    }

    fn user_name(&mut self) -> Result<String> {
        let name = fold(&self.with(Parser::parse_identifier)?);
        // In HTTP's form of credentials, a colon ends the name.
        if name.is_empty() || name.contains(':') {
            return Err(SqlState::INVALID_ARGUMENT.error("a user's name can't be empty, or have a colon"));
        }
        Ok(name)
    }

    fn user_options(&mut self, statement: &str, own: &RoleName) -> Result<Options> {
        self.eat("with");
        let (mut options, mut memberships) = Options::default();
        let mut add = |group: &RoleName, member: &RoleName, has_option| {
            let (group, member) = (group.clone(), member.clone());
            memberships.push(AccessChange::Membership { group, member, revokes: false, has_option });
        };
        let names_built_in = |name: Option<String>| name.is_some_and(|it| it == "none" || Role::named(&it).is_some());
        loop {
            if self.eat("password") || self.eat("encrypted password") {
                options.verifier = Some(if self.eat("null") { None } else { Some(self.password()?) });
            } else if let Some(has_login) = self.flag("login") {
                options.has_login = Some(has_login);
            } else if let Some(inherits) = self.flag("inherit") {
                options.inherits = Some(inherits);
            } else if let Some(is_superuser) = self.flag("superuser") {
                options.is_superuser = Some(is_superuser);
            } else if self.eat("in role") || self.eat("in group") {
                self.list(Self::role_name)?.iter().for_each(|group| add(group, own, false));
            } else if (statement != "CREATE ROLE" || names_built_in(self.word(1))) && self.eat("role") {
                let name = self.value()?;
                if options.role.insert(Role::named(&name)).is_none() && name != "none" {
                    let known = "they are reader, writer, admin and none. GRANT gives any other";
                    return Err(SqlState::INVALID_ARGUMENT.error(format!("\"{name}\" is not a built-in role: {known}")));
                }
            } else if let Some(word) = ["role", "admin"].into_iter().find(|word| self.eat(word)) {
                self.list(Self::role_name)?.iter().for_each(|member| add(own, member, word == "admin"));
            } else if let Some(option) = ["connection limit", "valid until"].iter().find(|words| self.eat(words)) {
                return Err(unsupported(format!("{statement} ... {}", option.to_ascii_uppercase())));
            } else if !DEFAULT_OPTIONS.iter().any(|option| self.eat(option)) {
                return self.no_more(statement).map(|()| (options, memberships));
            }
        }
    }

    /// Takes an option or its negation, and says which it was.
    fn flag(&mut self, option: &str) -> Option<bool> {
        let is_on = self.eat(option);
        (is_on || self.eat(&format!("no{option}"))).then_some(is_on)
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
