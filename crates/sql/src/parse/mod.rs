//! Text to syntax. `sqlparser` reads queries, DML statements and column lists; the statements around them are read here, so that
//! a clause that we don't honour can't slip by in a field that we didn't look at.

mod access;
mod blame;
mod comment;
mod control;
mod cursor;
mod define;
mod dialect;
mod explain;
mod function;
mod grammar;
mod other_dialects;
mod print;
mod qualify;
mod quote;
mod schema;
mod spelling;
mod tokens;
mod unread;
mod user;

use std::ops::Range;

use seamline_core::access::{Granted, RoleName};
use seamline_core::cancel::{Cancel, checkpoint};
use seamline_core::catalog::Noun;
use seamline_core::cluster::Command;
use seamline_core::source::Secret;
use seamline_core::{Error, Result, SqlState};
use sqlparser::ast::{self, ColumnOption, Ident, ObjectName, TableConstraint};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::{IsOptional, Parser, ParserError};
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer};

pub use self::control::{Control, TransactionMode};
use self::explain::ExplainOptions;
pub use self::function::{FUNCTION_QUERY, FunctionBody, NewFunction, RETURN};
pub use self::grammar::{COUNT_IN_LIMIT, EXCLUSIONS};
pub use self::other_dialects::refusal_of_function;
pub use self::print::{Edits, print};
pub use self::quote::{KEYWORDS, quote, quote_qualified, quote_relation, quote_string};
pub use self::schema::is_system_schema;
pub use self::spelling::Spelling;
pub use self::tokens::tokenize;
use crate::error::{locate, refuse, too_complex, unsupported};
use crate::value::{MAX_NAME_BYTES, array, parse_boolean};

/// The first words of PostgreSQL's statements. One of these that we can't read is unsupported, not misspelt.
const VERBS: &str = "alter analyze call checkpoint cluster comment create discard do drop execute explain \
    grant import listen load lock merge move notify prepare reassign refresh reindex revoke \
    security table truncate vacuum";

/// Words that `sqlparser` lets pass as names, where PostgreSQL's parser would have stopped.
const RESERVED: &str = "all and as asc case create default desc distinct else end from group having in into limit not \
    offset on or order select table then union when where";

/// The most roles or objects in one list. A statement may come to a change for each pair from two lists.
const MAX_LISTED: usize = 1000;

pub enum Syntax {
    Control(Control),
    Command(Box<Command>),
    Query(Box<ast::Query>),
    Insert(Box<ast::Insert>),
    Update(Box<ast::Update>),
    Delete(Box<ast::Delete>),
    Copy {
        table: ObjectName,
        columns: Vec<Ident>,
        /// None for `STDIN`.
        path: Option<String>,
        options: Vec<(String, Option<String>)>,
    },
    CreateTable {
        name: ObjectName,
        if_not_exists: bool,
        columns: Vec<NewColumn>,
        constraints: Vec<TableConstraint>,
        source: Vec<(String, Secret)>,
    },
    /// Of a query or a subscription.
    CopyOut(Box<Syntax>, Vec<(String, Option<String>)>),
    Export {
        rows: Box<Syntax>,
        path: String,
        options: Vec<(String, Option<String>)>,
    },
    Subscribe(ObjectName, Option<Box<ast::Expr>>),
    Declare {
        name: String,
        hold: bool,
        /// A query or a subscription.
        rows: Box<Syntax>,
    },
    Verify(ObjectName),
    /// `SHOW FAILING ROWS`, with any limit.
    FailingRows(ObjectName, Option<Box<ast::Expr>>),
    CreateTableAs {
        name: ObjectName,
        if_not_exists: bool,
        columns: Vec<Ident>,
        query: Box<ast::Query>,
        has_data: bool,
    },
    AlterSink {
        name: ObjectName,
        options: Vec<(String, Secret)>,
    },
    CreateSink {
        name: ObjectName,
        if_not_exists: bool,
        from: ObjectName,
        options: Vec<(String, Secret)>,
    },
    CreateView(NewView),
    CreateIndex(NewIndex),
    CreateFunction(NewFunction),
    DropFunction {
        name: ObjectName,
        parameters: Option<Vec<NewColumn>>,
        if_exists: bool,
        cascade: bool,
    },
    /// `ALTER FUNCTION ... OWNER TO`.
    TransferFunction {
        name: ObjectName,
        parameters: Option<Vec<NewColumn>>,
        to: RoleName,
    },
    ShowCreateFunction(ObjectName),
    /// `EXECUTE` of the [`FUNCTION_QUERY`], with its argument.
    DumpFunction(Box<ast::Expr>),
    /// Of a query, or of the creation of a view or an index.
    Explain(Box<Syntax>, ExplainOptions),
    ExplainExisting(ObjectName, ExplainOptions),
    Rename {
        name: ObjectName,
        noun: Noun,
        if_exists: bool,
        column: Option<String>,
        to: String,
    },
    /// `OWNER TO` or `SET SCHEMA`.
    Transfer {
        name: ObjectName,
        noun: Noun,
        if_exists: bool,
        to: Destination,
    },
    /// `GRANT` or `REVOKE`, on these relations.
    Grant(Vec<ObjectName>, Granted),
    Comment {
        name: ObjectName,
        noun: Option<Noun>,
        column: Option<String>,
        text: Option<String>,
    },
    AlterTable {
        name: ObjectName,
        if_exists: bool,
        alterations: Vec<Alteration>,
    },
    /// `SET` or `RESET` of a source's options. One that is reset has no value.
    AlterSource {
        name: ObjectName,
        if_exists: bool,
        changes: Vec<(String, Option<Secret>)>,
    },
    /// With no options, it lifts the retention.
    SetRetention {
        name: ObjectName,
        if_exists: bool,
        options: Vec<(String, Secret)>,
    },
    Truncate {
        names: Vec<ObjectName>,
        restart_identity: bool,
    },
    Lock(Vec<ObjectName>),
    Refresh(ObjectName),
    RefreshTable(ObjectName),
    ShowCreate(ObjectName),
    Drop {
        names: Vec<ObjectName>,
        noun: Noun,
        if_exists: bool,
        cascade: bool,
    },
    SetSecurityBarrier {
        name: ObjectName,
        if_exists: bool,
        value: Option<bool>,
    },
    SetRateLimit {
        name: ObjectName,
        if_exists: bool,
        limit: Option<u64>,
    },
}

impl Syntax {
    /// The statement that comes to these commands, all or none.
    fn commands(commands: impl IntoIterator<Item = Command>) -> Self {
        let commands = Vec::from_iter(commands.into_iter().inspect(|_| checkpoint(size_of::<Command>())));
        Self::Command(Box::new(<[_; 1]>::try_from(commands).map_or_else(Command::Together, |[only]| only)))
    }
}

pub enum Destination {
    Owner(RoleName),
    Schema(String),
}

/// One action of an `ALTER TABLE`.
pub enum Alteration {
    Add { column: NewColumn, if_not_exists: bool },
    Drop { name: String, if_exists: bool, cascade: bool },
    Type { name: String, to: ast::DataType, collation: Option<ObjectName> },
}

pub struct NewColumn {
    pub name: Ident,
    pub data_type: ast::DataType,
    /// All but its `DEFAULT`.
    pub options: Vec<ColumnOption>,
    /// As it was written. Syntax that is printed doesn't always parse to the same.
    pub default: Option<String>,
}

pub struct NewView {
    pub name: ObjectName,
    pub noun: Noun,
    pub if_not_exists: bool,
    pub replace: bool,
    pub columns: Vec<Ident>,
    /// The time zone that it names in place of the session's.
    pub zone: Option<String>,
    pub security_barrier: Option<bool>,
    pub query: Box<ast::Query>,
    /// Where the query is in the text.
    pub at: Range<usize>,
}

pub struct NewIndex {
    pub name: Option<String>,
    pub if_not_exists: bool,
    pub on: ObjectName,
    pub key: Vec<String>,
    /// The other columns that it is to have, unless that is all of them.
    pub include: Option<Vec<String>>,
}

/// Reads a query or an expression that was stored as text.
pub fn reparse<T>(text: &str, part: impl FnOnce(&mut Parser) -> Result<T, ParserError>) -> Result<T> {
    Reader::new(text)?.with(part)
}

/// The byte at a place in a text, which is its end if there is no such place.
pub fn offset(text: &str, at: Location) -> usize {
    let position = locate(SqlState::SYNTAX_ERROR.error(""), text, at).position;
    position.and_then(|position| text.char_indices().nth(position as usize - 1)).map_or(text.len(), |(at, _)| at)
}

/// The byte just after the parenthesis that closes a call, from a byte that lies between its arguments.
pub fn end_of_call(text: &str, within: usize) -> usize {
    let (rest, mut depth) = (&text[within..], 1);
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, rest).tokenize_with_location().unwrap_or_default();
    let closing = tokens.iter().find(|it| {
        depth += i32::from(it.token == Token::LParen) - i32::from(it.token == Token::RParen);
        depth == 0
    });
    closing.map_or(text.len(), |it| within + offset(rest, it.span.start) + 1)
}

/// The statements in a text, each with its command tag.
pub fn statements(text: &str) -> Result<Vec<(&'static str, Syntax)>> {
    let (mut reader, mut statements) = (Reader::of(text, tokens::of_client(text)?), Vec::new());
    loop {
        while reader.parser.consume_token(&Token::SemiColon) {}
        if reader.at_end() {
            return Ok(statements);
        }
        let start = reader.parser.index();
        let read = reader.statement().and_then(|it| if reader.at_end() { Ok(it) } else { Err(reader.unexpected()) });
        statements
            .push(read.map_err(|error| other_dialects::refusal_of_clause(&reader.parser, start).unwrap_or(error))?);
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
    budget: Cancel,
}

impl<'a> Reader<'a> {
    fn new(text: &'a str) -> Result<Self> {
        Ok(Self::of(text, tokenize(text)?))
    }

    fn of(text: &'a str, tokens: Vec<TokenWithSpan>) -> Self {
        Self { budget: dialect::budget(tokens.len()), parser: dialect::parser(tokens), text }
    }

    fn statement(&mut self) -> Result<(&'static str, Syntax)> {
        if ["table", "view", "materialized view", "index", "sink"]
            .iter()
            .any(|noun| self.eat(&format!("show create {noun}")))
        {
            return Ok(("SHOW", Syntax::ShowCreate(self.name()?)));
        }
        if self.eat("show create function") {
            return Ok(("SHOW", Syntax::ShowCreateFunction(self.name()?)));
        }
        if self.eat("show failing rows from") {
            let (name, has_limit) = (self.name()?, self.eat("limit"));
            let limit = has_limit.then(|| self.with(Parser::parse_expr).map(Box::new)).transpose()?;
            return Ok(("SHOW", Syntax::FailingRows(name, limit)));
        }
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
            "subscribe" => ("SUBSCRIBE", self.rows()?),
            _ if self.eat("declare") => ("DECLARE CURSOR", self.declare()?),
            _ if self.eat("fetch") => ("FETCH", Syntax::Control(self.fetch()?)),
            _ if self.eat("close all") => ("CLOSE CURSOR ALL", Syntax::Control(Control::Close(None))),
            _ if self.eat("close") => ("CLOSE CURSOR", Syntax::Control(Control::Close(Some(self.identifier()?)))),
            _ if self.eat("verify materialized view") => ("VERIFY", Syntax::Verify(self.name()?)),
            _ if self.eat("flush") => ("FLUSH", Syntax::Command(Box::new(Command::Flush))),
            _ if let Some(is_temporary) = self.eat_create_table() => match self.create_table(is_temporary)? {
                syntax @ Syntax::CreateTableAs { .. } => ("CREATE TABLE AS", syntax),
                syntax => ("CREATE TABLE", syntax),
            },
            _ if let Some(replace) = self.eat_create("materialized view") => {
                ("CREATE MATERIALIZED VIEW", self.create_view(Noun::MaterializedView, replace)?)
            }
            _ if let Some(replace) = self.eat_create("view") => {
                ("CREATE VIEW", self.create_view(Noun::PlainView, replace)?)
            }
            _ if let Some(replace) = self.eat_create("function") => ("CREATE FUNCTION", self.create_function(replace)?),
            _ if self.eat("drop function") => ("DROP FUNCTION", self.drop_function()?),
            _ if self.eat("alter function") => ("ALTER FUNCTION", self.alter_function()?),
            _ if self.eat("prepare dumpfunc") => ("PREPARE", self.prepare_function_query()?),
            _ if self.eat("execute dumpfunc") => {
                ("SELECT", Syntax::DumpFunction(self.with(Parser::parse_expr)?.into()))
            }
            _ if self.eat("create sink") => ("CREATE SINK", self.create_sink()?),
            _ if self.eat("alter sink") => ("ALTER SINK", self.alter_sink()?),
            _ if self.eat("drop sink") => ("DROP SINK", self.drop(Noun::Sink)?),
            _ if self.eat("create index") => ("CREATE INDEX", self.create_index()?),
            _ if self.eat("create unique index") => return Err(unsupported("CREATE UNIQUE INDEX")),
            _ if self.eat("drop index concurrently") || self.eat("drop index") => {
                ("DROP INDEX", self.drop(Noun::Index)?)
            }
            _ if self.eat("alter index") => ("ALTER INDEX", self.alter(Noun::Index)?),
            _ if self.eat("explain") => ("EXPLAIN", self.explain()?),
            _ if self.eat("drop table") => ("DROP TABLE", self.drop(Noun::Table)?),
            _ if self.eat("drop view") => ("DROP VIEW", self.drop(Noun::PlainView)?),
            _ if self.eat("drop materialized view") => ("DROP MATERIALIZED VIEW", self.drop(Noun::MaterializedView)?),
            _ if self.eat("alter table") => ("ALTER TABLE", self.alter(Noun::Table)?),
            _ if self.eat("truncate") => ("TRUNCATE TABLE", self.truncate()?),
            _ if self.eat("alter view") => ("ALTER VIEW", self.alter(Noun::PlainView)?),
            _ if self.eat("alter materialized view") => {
                ("ALTER MATERIALIZED VIEW", self.alter(Noun::MaterializedView)?)
            }
            _ if self.eat("refresh materialized view concurrently") || self.eat("refresh materialized view") => {
                ("REFRESH MATERIALIZED VIEW", self.refresh()?)
            }
            _ if self.eat("refresh table") => ("REFRESH TABLE", Syntax::RefreshTable(self.name()?)),
            _ if self.eat("create schema") => ("CREATE SCHEMA", self.create_schema()?),
            _ if self.eat("drop schema") => ("DROP SCHEMA", self.drop_schema()?),
            _ if self.eat("alter schema") => ("ALTER SCHEMA", self.alter_schema()?),
            _ if self.eat("alter database") => {
                self.database_name()?;
                ("ALTER DATABASE", self.default_setting("ALTER DATABASE", RoleName::Public)?)
            }
            _ if self.eat("create user") => ("CREATE ROLE", self.create_user(true)?),
            _ if self.eat("create role") || self.eat("create group") => ("CREATE ROLE", self.create_user(false)?),
            _ if self.eat("alter user") || self.eat("alter role") => ("ALTER ROLE", self.alter_user()?),
            _ if self.eat("drop user") || self.eat("drop role") || self.eat("drop group") => {
                ("DROP ROLE", self.drop_user()?)
            }
            "grant" | "revoke" => {
                self.parser.advance_token();
                self.grant(verb == "revoke")?
            }
            _ if self.eat("alter default privileges") => ("ALTER DEFAULT PRIVILEGES", self.alter_default_privileges()?),
            _ if self.eat("reassign owned by") => ("REASSIGN OWNED", self.reassign_owned()?),
            _ if self.eat("drop owned by") => ("DROP OWNED", self.drop_owned()?),
            _ if self.eat("lock") => {
                self.eat("table");
                let names = self.list(Self::name)?;
                refuse([(!self.eat("in access share mode"), "LOCK, other than IN ACCESS SHARE MODE,")])?;
                self.eat("nowait");
                ("LOCK TABLE", Syntax::Lock(names))
            }
            _ if self.eat("comment on") => ("COMMENT", self.comment()?),
            _ if self.eat("alter system adopt sources") => {
                ("ALTER SYSTEM", Syntax::Command(Box::new(Command::AdoptSources)))
            }
            // Keeps writes uncommitted while a scan passes them: the benchmark has so checked views with over 8M
            // changes uncommitted (journal/past-runs.md). Off because nothing is acknowledged meanwhile, and every view
            // grows stale. Turn it on only in drills. See journal/testing-the-seam.md.
            _ if self.eat("alter system set hold_commits") => {
                let on = parse_boolean(self.assigned()?.as_deref().unwrap_or("off"));
                let on = on.map_err(|_| {
                    SqlState::INVALID_ARGUMENT.error("parameter \"hold_commits\" requires a Boolean value")
                })?;
                ("ALTER SYSTEM", Syntax::Command(Box::new(Command::HoldCommits(on))))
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

    /// What a setting is set to, or `None` for `DEFAULT`.
    fn assigned(&mut self) -> Result<Option<String>> {
        self.assigned_as(str::to_owned)
    }

    /// The same, with each value of a list as `write` gives it.
    fn assigned_as(&mut self, write: fn(&str) -> String) -> Result<Option<String>> {
        let _ = self.eat("to") || self.parser.consume_token(&Token::Eq);
        if self.eat("default") {
            return Ok(None);
        }
        let mut values = vec![write(&self.value()?)];
        while self.parser.consume_token(&Token::Comma) {
            values.push(write(&self.value()?));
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

    fn copy(&mut self) -> Result<Syntax> {
        let query = if self.parser.consume_token(&Token::LParen) {
            let rows = self.rows()?;
            self.with(|parser| parser.expect_token(&Token::RParen))?;
            rows
        } else {
            let (table, columns) = (self.name()?, self.column_list()?);
            if self.eat("from stdin") {
                return Ok(Syntax::Copy { table, columns, path: None, options: self.copy_options()? });
            } else if self.eat_before_path("from") {
                return Ok(Syntax::Copy { table, columns, path: Some(self.value()?), options: self.copy_options()? });
            }
            let quoted = |name: &Ident| quote(&fold(name));
            let list =
                if columns.is_empty() { "*".into() } else { Vec::from_iter(columns.iter().map(quoted)).join(", ") };
            let table = Vec::from_iter(table.0.iter().filter_map(|part| part.as_ident()).map(quoted)).join(".");
            Syntax::Query(reparse(&format!("SELECT {list} FROM {table}"), |parser| parser.parse_query())?)
        };
        match self.word(0).as_deref() {
            _ if self.eat("to stdout") => Ok(Syntax::CopyOut(Box::new(query), self.copy_options()?)),
            _ if self.eat_before_path("to") => {
                Ok(Syntax::Export { rows: Box::new(query), path: self.value()?, options: self.copy_options()? })
            }
            Some("to" | "from") => Err(unsupported("COPY with a program (psql's \\copy takes one)")),
            _ => Err(self.unexpected()),
        }
    }

    /// Takes this word, if a string follows it.
    fn eat_before_path(&mut self, word: &str) -> bool {
        let next = &self.parser.peek_nth_token_ref(1).token;
        matches!(next, Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_)) && self.eat(word)
    }

    fn copy_options(&mut self) -> Result<Vec<(String, Option<String>)>> {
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
                "where" => return Err(unsupported("WHERE in COPY")),
                "force" if !listed => {
                    let kind = ["not null", "null", "quote"]
                        .into_iter()
                        .find(|kind| self.eat(kind))
                        .ok_or_else(|| self.unexpected())?;
                    (format!("force_{}", kind.replace(' ', "_")), Some(self.forced_columns()?))
                }
                "force_not_null" | "force_null" | "force_quote" => (name, Some(self.forced_columns()?)),
                "format" | "delimiter" | "null" | "quote" | "escape" if bare => return Err(self.unexpected()),
                _ if bare => (name, None),
                _ => {
                    self.eat("as");
                    (name, Some(self.value()?))
                }
            });
            let _ = self.parser.consume_token(&Token::Comma);
        }
        self.no_more("COPY")?;
        Ok(options)
    }

    /// The columns that an option of `COPY` is for: `*`, or their names as an array.
    fn forced_columns(&mut self) -> Result<String> {
        if self.parser.consume_token(&Token::Mul) {
            return Ok("*".into());
        }
        let mut names = self.column_list()?;
        if names.is_empty() {
            names = self.with(|parser| parser.parse_comma_separated(Parser::parse_identifier))?;
        }
        array::join(names.iter().map(|name| Some(fold(name))))
    }

    fn identifier(&mut self) -> Result<String> {
        match &self.parser.peek_token_ref().token {
            Token::Word(word) if !word.value.is_empty() => Ok(fold(&self.with(Parser::parse_identifier)?)),
            _ => Err(self.unexpected()),
        }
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

    /// Takes these words, which must come next.
    fn expect(&mut self, phrase: &str) -> Result<()> {
        if self.eat(phrase) { Ok(()) } else { Err(self.unexpected()) }
    }

    /// One or more of something, with commas between.
    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.parser.consume_token(&Token::Comma) {
            items.push(item(self)?);
            if items.len() > MAX_LISTED {
                return Err(too_complex());
            }
        }
        Ok(items)
    }

    /// Takes `RESTRICT` or `CASCADE`, if either comes next, and says whether it was the latter.
    fn cascade(&mut self) -> bool {
        !self.eat("restrict") && self.eat("cascade")
    }

    /// Takes `CREATE [OR REPLACE]` and these words, and says which it was.
    fn eat_create(&mut self, noun: &str) -> Option<bool> {
        let replace = self.eat(&format!("create or replace {noun}"));
        (replace || self.eat(&format!("create {noun}"))).then_some(replace)
    }

    fn at_end(&self) -> bool {
        self.at_end_in(0)
    }

    /// Whether the statement ends this many tokens ahead.
    fn at_end_in(&self, ahead: usize) -> bool {
        matches!(self.parser.peek_nth_token_ref(ahead).token, Token::EOF | Token::SemiColon)
    }

    /// Refuses a further clause of this statement.
    fn no_more(&self, statement: &str) -> Result<()> {
        self.word(0).map_or(Ok(()), |word| Err(unsupported(format!("{statement} ... {}", word.to_ascii_uppercase()))))
    }

    fn unexpected(&self) -> Error {
        let token = self.parser.peek_token_ref();
        self.syntax_error(&token.to_string(), token.span.start)
    }

    fn syntax_error(&self, found: &str, at: Location) -> Error {
        if let Some(clause) = unread::clause_at(&self.parser, at) {
            return unsupported(clause);
        } else if at.line > 0 {
            return locate(SqlState::SYNTAX_ERROR.error(format!("syntax error at or near \"{found}\"")), self.text, at);
        }
        Error {
            position: Some(self.text.chars().count() as u32 + 1),
            ..SqlState::SYNTAX_ERROR.error("syntax error at end of input")
        }
    }

    /// Has `sqlparser` read something.
    fn with<T>(&mut self, parse: impl FnOnce(&mut Parser<'a>) -> Result<T, ParserError>) -> Result<T> {
        match self.budget.call(|| parse(&mut self.parser))? {
            Ok(parsed) => Ok(parsed),
            Err(ParserError::RecursionLimitExceeded) => Err(too_complex()),
            Err(error) => Err(match self.budget.call(|| blame::blamed_token(&error, self.text))? {
                Some((found, at)) => self.syntax_error(&found, at),
                None => self.unexpected(),
            }),
        }
    }
}
