//! Text to syntax. `sqlparser` reads queries, edits and column lists; the statements around them are read here, so that
//! a clause that we don't honour can't slip by in a field that we didn't look at.

mod tokens;
mod user;

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, ColumnDef, Ident, ObjectName, TableConstraint};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::{IsOptional, Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Location, Token};
use seamline_core::cluster::Command;
use seamline_core::source::Secret;
use seamline_core::{Error, Result, SqlState};

use crate::error::{SYNTAX_ERROR, locate, too_complex, unsupported};
use crate::statement::{Control, Parsed, TransactionMode};
use crate::value::parse_boolean;

const MAX_RECURSION: usize = 200;
const MAX_NAME_BYTES: usize = 63;

/// The first words of PostgreSQL's statements. One of these that we can't read is unsupported, not misspelt.
const VERBS: &str = "alter analyze call checkpoint close cluster comment create declare discard do drop execute explain \
    fetch grant import listen load lock merge move notify prepare reassign refresh reindex release revoke savepoint \
    security table truncate unlisten vacuum";

/// Words that `sqlparser` lets pass as names, where PostgreSQL's parser would have stopped.
const RESERVED: &str = "all and as asc case create default desc distinct else end from group having in into limit not \
    offset on or order select table then union when where";

pub enum Syntax {
    Control(Control),
    Command(Command),
    Query(Box<ast::Query>),
    Insert(Box<ast::Insert>),
    Update(Box<ast::Update>),
    Delete(Box<ast::Delete>),
    Copy {
        table: ObjectName,
        columns: Vec<Ident>,
        options: Vec<(String, Option<String>)>,
    },
    CreateTable {
        name: ObjectName,
        if_not_exists: bool,
        columns: Vec<ColumnDef>,
        constraints: Vec<TableConstraint>,
        source: Vec<(String, Secret)>,
    },
    CreateView {
        name: ObjectName,
        if_not_exists: bool,
        columns: Vec<Ident>,
        query: Box<ast::Query>,
        sql: String,
    },
    Drop {
        names: Vec<ObjectName>,
        views: bool,
        if_exists: bool,
        cascade: bool,
    },
    SetRateLimit(ObjectName, Option<u64>),
}

/// Splits a text into statements and parses them all.
pub fn parse(text: &str) -> Result<Vec<Parsed>> {
    let dialect = PostgreSqlDialect {};
    let tokens = tokens::tokenize(text)?;
    let parser = Parser::new(&dialect).with_recursion_limit(MAX_RECURSION).with_tokens_with_locations(tokens);
    let (mut reader, shared, mut statements) = (Reader { parser, text }, Arc::<str>::from(text), Vec::new());
    loop {
        while reader.parser.consume_token(&Token::SemiColon) {}
        if reader.at_end() {
            return Ok(statements);
        }
        let (tag, syntax) = reader.statement()?;
        if !reader.at_end() {
            return Err(reader.unexpected());
        }
        statements.push(Parsed { text: shared.clone(), tag, syntax: Arc::new(syntax) });
    }
}

/// A name as the catalog has it.
pub fn fold(ident: &Ident) -> String {
    let name = &ident.value[..ident.value.floor_char_boundary(MAX_NAME_BYTES)];
    if ident.quote_style.is_some() { name.to_owned() } else { name.to_ascii_lowercase() }
}

pub fn is_reserved(ident: &Ident) -> bool {
    ident.quote_style.is_none() && RESERVED.split_whitespace().any(|word| ident.value.eq_ignore_ascii_case(word))
}

struct Reader<'a> {
    parser: Parser<'a>,
    text: &'a str,
}

impl<'a> Reader<'a> {
    fn statement(&mut self) -> Result<(&'static str, Syntax)> {
        if let Some((tag, control)) = self.control()? {
            return Ok((tag, Syntax::Control(control)));
        }
        let verb = self.word(0).unwrap_or_default();
        Ok(match verb.as_str() {
            "select" | "with" | "values" | "insert" | "update" | "delete" | "" => {
                match self.with(Parser::parse_statement)? {
                    ast::Statement::Query(query) => ("SELECT", Syntax::Query(query)),
                    ast::Statement::Insert(insert) => ("INSERT", Syntax::Insert(Box::new(insert))),
                    ast::Statement::Update(update) => ("UPDATE", Syntax::Update(Box::new(update))),
                    ast::Statement::Delete(delete) => ("DELETE", Syntax::Delete(Box::new(delete))),
                    _ => return Err(self.unexpected()),
                }
            }
            _ if self.eat("copy") => ("COPY", self.copy()?),
            _ if self.eat("flush") => ("FLUSH", Syntax::Command(Command::Flush)),
            _ if self.eat("create table") => ("CREATE TABLE", self.create_table()?),
            _ if self.eat("create materialized view") => ("CREATE MATERIALIZED VIEW", self.create_view()?),
            _ if self.eat("drop table") => ("DROP TABLE", self.drop(false)?),
            _ if self.eat("drop materialized view") => ("DROP MATERIALIZED VIEW", self.drop(true)?),
            _ if self.eat("alter materialized view") => ("ALTER MATERIALIZED VIEW", self.alter_view()?),
            _ if self.eat("create user") => ("CREATE ROLE", self.create_user()?),
            _ if self.eat("alter user") => ("ALTER ROLE", self.alter_user()?),
            _ if self.eat("drop user") => ("DROP ROLE", self.drop_user()?),
            _ if self.eat("alter system set hold_commits") => {
                let on = parse_boolean(self.assigned()?.as_deref().unwrap_or("off"));
                let on = on.map_err(|_| {
                    SqlState::INVALID_ARGUMENT.error("parameter \"hold_commits\" requires a Boolean value")
                })?;
                ("ALTER SYSTEM", Syntax::Command(Command::HoldCommits(on)))
            }
            _ if VERBS.split(' ').any(|known| known == verb) => {
                let words = if self.word(1).as_deref() == Some("or") {
                    5
                } else {
                    1 + usize::from(matches!(&*verb, "create" | "alter" | "drop"))
                };
                let words: Vec<_> = (0..words).map_while(|index| self.word(index)).collect();
                return Err(unsupported(words.join(" ").to_ascii_uppercase()));
            }
            _ => return Err(self.unexpected()),
        })
    }

    fn control(&mut self) -> Result<Option<(&'static str, Control)>> {
        let ends = [("commit", "COMMIT"), ("end", "COMMIT"), ("rollback", "ROLLBACK"), ("abort", "ROLLBACK")];
        if let Some((_, tag)) = ends.into_iter().find(|(word, _)| self.eat(word)) {
            let _ = self.eat("work") || self.eat("transaction");
            self.eat("and no chain");
            self.no_more(tag)?;
            return Ok(Some((tag, if tag == "COMMIT" { Control::Commit } else { Control::Rollback })));
        }
        Ok(Some(if self.eat("begin work") || self.eat("begin transaction") || self.eat("begin") {
            ("BEGIN", Control::Begin(self.transaction_mode()))
        } else if self.eat("start transaction") {
            ("START TRANSACTION", Control::Begin(self.transaction_mode()))
        } else if self.eat("set transaction") {
            ("SET", Control::SetTransaction { mode: self.transaction_mode(), session: false })
        } else if self.eat("set session characteristics as transaction") {
            ("SET", Control::SetTransaction { mode: self.transaction_mode(), session: true })
        } else if self.eat("set") {
            let local = !self.eat("session") && self.eat("local");
            ("SET", Control::Set { name: self.setting()?, value: self.assigned()?, local })
        } else if self.eat("reset all") {
            ("RESET", Control::ResetAll)
        } else if self.eat("reset") {
            ("RESET", Control::Set { name: self.setting()?, value: None, local: false })
        } else if self.eat("show") {
            ("SHOW", Control::Show(self.setting()?))
        } else if self.eat("deallocate prepare all") || self.eat("deallocate all") {
            ("DEALLOCATE ALL", Control::Deallocate(None))
        } else if self.eat("deallocate prepare") || self.eat("deallocate") {
            ("DEALLOCATE", Control::Deallocate(Some(fold(&self.with(Parser::parse_identifier)?))))
        } else if self.eat("discard all") {
            ("DISCARD ALL", Control::DiscardAll)
        } else {
            return Ok(None);
        }))
    }

    fn transaction_mode(&mut self) -> TransactionMode {
        let mut mode = TransactionMode::default();
        loop {
            if self.eat("read only") {
                mode.read_only = Some(true);
            } else if self.eat("read write") {
                mode.read_only = Some(false);
            } else if self.eat("isolation level serializable") || self.eat("isolation level repeatable read") {
                mode.repeatable = Some(true);
            } else if self.eat("isolation level read committed") || self.eat("isolation level read uncommitted") {
                mode.repeatable = Some(false);
            } else if !(self.eat("deferrable")
                || self.eat("not deferrable")
                || self.parser.consume_token(&Token::Comma))
            {
                return mode;
            }
        }
    }

    fn setting(&mut self) -> Result<String> {
        let phrases = [
            ("time zone", "timezone"),
            ("names", "client_encoding"),
            ("schema", "search_path"),
            ("transaction isolation level", "transaction_isolation"),
            ("session authorization", "session_authorization"),
        ];
        match phrases.into_iter().find(|(phrase, _)| self.eat(phrase)) {
            Some((_, name)) => Ok(name.into()),
            None => Ok(self.name()?.to_string().replace('"', "").to_ascii_lowercase()),
        }
    }

    /// What a setting is set to, or `None` for `DEFAULT`.
    fn assigned(&mut self) -> Result<Option<String>> {
        let _ = self.eat("to") || self.parser.consume_token(&Token::Eq);
        if self.eat("default") {
            return Ok(None);
        }
        let mut values = vec![self.value()?];
        while self.parser.consume_token(&Token::Comma) {
            values.push(self.value()?);
        }
        Ok(Some(values.join(", ")))
    }

    /// A word, a string or a number.
    fn value(&mut self) -> Result<String> {
        let sign = if self.parser.consume_token(&Token::Minus) { "-" } else { "" };
        let value = match self.parser.peek_token().token {
            Token::Word(word) => fold(&word.into_ident(self.parser.peek_token_ref().span)),
            Token::Number(text, _) | Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => text,
            _ => return Err(self.unexpected()),
        };
        self.parser.advance_token();
        Ok(format!("{sign}{value}"))
    }

    fn create_table(&mut self) -> Result<Syntax> {
        let (if_not_exists, name) = (self.eat("if not exists"), self.name()?);
        if self.parser.peek_token_ref().token != Token::LParen {
            self.no_more("CREATE TABLE")?;
            return Err(self.unexpected());
        }
        let (columns, constraints) = self.with(Parser::parse_columns)?;
        let source = if self.eat("with") { self.source_options()? } else { Vec::new() };
        self.no_more("CREATE TABLE")?;
        Ok(Syntax::CreateTable { name, if_not_exists, columns, constraints, source })
    }

    /// `(name = 'value', ...)`. An error doesn't quote what it found, which may be a password.
    fn source_options(&mut self) -> Result<Vec<(String, Secret)>> {
        let mut options = Vec::new();
        let mut read = || {
            self.parser.expect_token(&Token::LParen).ok()?;
            while options.is_empty() || self.parser.consume_token(&Token::Comma) {
                let name = fold(&self.parser.parse_identifier().ok()?);
                self.parser.expect_token(&Token::Eq).ok()?;
                options.push((name, Secret(self.value().ok()?)));
            }
            self.parser.expect_token(&Token::RParen).ok()
        };
        read().ok_or_else(|| SYNTAX_ERROR.error("syntax error in the options: write WITH (name = 'value', ...)"))?;
        match options.iter().any(|(name, _)| name == "connector") {
            true => Ok(options),
            false => Err(unsupported("CREATE TABLE ... WITH, other than for a connector,")),
        }
    }

    fn create_view(&mut self) -> Result<Syntax> {
        let (if_not_exists, name, columns) = (self.eat("if not exists"), self.name()?, self.column_list()?);
        if !self.eat("as") {
            if matches!(self.word(0).as_deref(), Some("with" | "using" | "tablespace")) {
                self.no_more("CREATE MATERIALIZED VIEW")?;
            }
            return Err(self.unexpected());
        }
        let start = self.parser.peek_token_ref().span.start;
        let query = self.with(Parser::parse_query)?;
        let sql = self.text[self.offset(start)..self.offset(self.parser.peek_token_ref().span.start)].trim_end().into();
        if self.eat("with no data") {
            return Err(unsupported("WITH NO DATA"));
        }
        self.eat("with data");
        Ok(Syntax::CreateView { name, if_not_exists, columns, query, sql })
    }

    fn drop(&mut self, views: bool) -> Result<Syntax> {
        let if_exists = self.eat("if exists");
        let names = self.with(|parser| parser.parse_comma_separated(|parser| parser.parse_object_name(false)))?;
        Ok(Syntax::Drop { names, views, if_exists, cascade: !self.eat("restrict") && self.eat("cascade") })
    }

    fn alter_view(&mut self) -> Result<Syntax> {
        let name = self.name()?;
        if self.eat("reset backfill_rate_limit") {
            return Ok(Syntax::SetRateLimit(name, None));
        } else if !self.eat("set backfill_rate_limit") {
            return Err(unsupported("ALTER MATERIALIZED VIEW other than SET backfill_rate_limit"));
        }
        let invalid = |value: &str| {
            SqlState::INVALID_ARGUMENT
                .error(format!("invalid value for parameter \"backfill_rate_limit\": \"{value}\""))
        };
        let limit = self.assigned()?.map(|value| value.parse().map_err(|_| invalid(&value))).transpose()?;
        Ok(Syntax::SetRateLimit(name, limit))
    }

    fn copy(&mut self) -> Result<Syntax> {
        if self.parser.peek_token_ref().token == Token::LParen {
            return Err(unsupported("COPY TO"));
        }
        let (table, columns) = (self.name()?, self.column_list()?);
        if !self.eat("from stdin") {
            return Err(match self.word(0).as_deref() {
                Some("to") => unsupported("COPY TO"),
                Some("from") => unsupported("COPY from anything but STDIN (psql's \\copy reads a file)"),
                _ => self.unexpected(),
            });
        }
        self.eat("with");
        let (listed, mut options) = (self.parser.consume_token(&Token::LParen), Vec::new());
        while !(self.at_end() || listed && self.parser.consume_token(&Token::RParen)) {
            let name = self.value()?;
            let bare = match listed {
                true => matches!(self.parser.peek_token_ref().token, Token::Comma | Token::RParen),
                false => matches!(name.as_str(), "csv" | "binary" | "header" | "freeze"),
            };
            options.push(match name.as_str() {
                "csv" | "binary" if !listed => ("format".into(), Some(name)),
                "where" | "force" | "force_not_null" | "force_null" | "force_quote" => {
                    return Err(unsupported(format!("{} in COPY", name.to_ascii_uppercase())));
                }
                _ if bare => (name, None),
                _ => {
                    self.eat("as");
                    (name, Some(self.value()?))
                }
            });
            let _ = self.parser.consume_token(&Token::Comma);
        }
        self.no_more("COPY")?;
        Ok(Syntax::Copy { table, columns, options })
    }

    fn name(&mut self) -> Result<ObjectName> {
        self.with(|parser| parser.parse_object_name(false))
    }

    fn column_list(&mut self) -> Result<Vec<Ident>> {
        self.with(|parser| parser.parse_parenthesized_column_list(IsOptional::Optional, false))
    }

    /// The unquoted word this many tokens ahead, in lower case.
    fn word(&self, ahead: usize) -> Option<String> {
        match &self.parser.peek_nth_token_ref(ahead).token {
            Token::Word(word) if word.quote_style.is_none() => Some(word.value.to_ascii_lowercase()),
            _ => None,
        }
    }

    /// Takes these words, if they all come next.
    fn eat(&mut self, phrase: &str) -> bool {
        let found = phrase.split(' ').enumerate().all(|(index, word)| self.word(index).as_deref() == Some(word));
        phrase.split(' ').filter(|_| found).for_each(|_| self.parser.advance_token());
        found
    }

    fn at_end(&self) -> bool {
        matches!(self.parser.peek_token_ref().token, Token::EOF | Token::SemiColon)
    }

    /// Refuses a further clause of this statement.
    fn no_more(&self, statement: &str) -> Result<()> {
        self.word(0).map_or(Ok(()), |word| Err(unsupported(format!("{statement} ... {}", word.to_ascii_uppercase()))))
    }

    /// The byte at a place in the text, which is its end if there is no such place.
    fn offset(&self, at: Location) -> usize {
        let position = locate(SYNTAX_ERROR.error(""), self.text, at).position;
        position
            .and_then(|position| self.text.char_indices().nth(position as usize - 1))
            .map_or(self.text.len(), |(at, _)| at)
    }

    fn unexpected(&self) -> Error {
        let token = self.parser.peek_token_ref();
        self.syntax_error(&token.to_string(), token.span.start)
    }

    fn syntax_error(&self, found: &str, at: Location) -> Error {
        if at.line > 0 {
            return locate(SYNTAX_ERROR.error(format!("syntax error at or near \"{found}\"")), self.text, at);
        }
        Error {
            position: Some(self.text.chars().count() as u32 + 1),
            ..SYNTAX_ERROR.error("syntax error at end of input")
        }
    }

    /// Has `sqlparser` read something. Its errors give their place only within their message.
    fn with<T>(&mut self, parse: impl FnOnce(&mut Parser<'a>) -> Result<T, ParserError>) -> Result<T> {
        let message = match parse(&mut self.parser) {
            Ok(parsed) => return Ok(parsed),
            Err(ParserError::RecursionLimitExceeded) => return Err(too_complex()),
            Err(ParserError::ParserError(message) | ParserError::TokenizerError(message)) => message,
        };
        let place = message.rsplit_once(" at Line: ").and_then(|(message, place)| {
            let (line, column) = place.split_once(", Column: ")?;
            Some((message.rsplit_once("found: ")?.1, Location::new(line.parse().ok()?, column.parse().ok()?)))
        });
        Err(place.map_or_else(|| self.unexpected(), |(found, at)| self.syntax_error(found, at)))
    }
}
