//! `CREATE`, `ALTER` and `DROP` of tables, views and indexes.

use std::collections::BTreeSet;
use std::ops::Range;

use arrow::array::AsArray;
use seamline_core::catalog::Noun;
use seamline_core::source::Secret;
use seamline_core::{Error, Result, SqlState};
use sqlparser::ast::{
    ColumnOption, Expr, ObjectName, ObjectNamePart, OrderByExpr, PrimaryKeyConstraint, Query, TableConstraint,
};
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Span, Token};

use super::{Alteration, Destination, NewColumn, NewIndex, NewView, Reader, Syntax, fold, offset};
use crate::error::{INVALID_TABLE_DEFINITION, unsupported};
use crate::value::Type;

/// The first words of a column's options.
const COLUMN_OPTIONS: &[&str] =
    &["check", "collate", "default", "generated", "not", "null", "primary", "references", "unique"];

const SECURITY_BARRIER: &str = "security_barrier";

impl NewColumn {
    /// The error for a `DEFAULT` beside another, or beside a serial number.
    pub fn second_default(&self) -> Error {
        SqlState::SYNTAX_ERROR.error(format!("multiple default values specified for column \"{}\"", fold(&self.name)))
    }
}

impl Reader<'_> {
    /// Takes `CREATE [TEMPORARY] TABLE`, and says which it was.
    pub(super) fn eat_create_table(&mut self) -> Option<bool> {
        let spellings = ["temporary", "temp", "local temporary", "local temp"];
        let is_temporary = spellings.iter().any(|words| self.eat(&format!("create {words} table")));
        (is_temporary || self.eat("create table")).then_some(is_temporary)
    }

    pub(super) fn create_table(&mut self, is_temporary: bool) -> Result<Syntax> {
        let (if_not_exists, mut name) = (self.eat("if not exists"), self.name()?);
        match name.0.iter().rev().nth(1).and_then(|schema| schema.as_ident()).map(fold) {
            None if is_temporary => name.0.insert(0, ObjectNamePart::Identifier("pg_temp".into())),
            Some(schema) if is_temporary && schema != "pg_temp" => {
                return Err(INVALID_TABLE_DEFINITION.error("cannot create temporary relation in non-temporary schema"));
            }
            _ => {}
        }
        let has_bare_names = matches!(self.parser.peek_nth_token_ref(2).token, Token::Comma | Token::RParen);
        if self.word(0).as_deref() == Some("as")
            || self.parser.peek_token_ref().token == Token::LParen && has_bare_names
        {
            let columns = self.column_list()?;
            self.with(|parser| parser.expect_keyword(Keyword::AS))?;
            let query = self.defining_query()?;
            let has_data = self.eat("with data") || !self.eat("with no data");
            return Ok(Syntax::CreateTableAs { name, if_not_exists, columns, query, has_data });
        } else if self.parser.peek_token_ref().token != Token::LParen && self.word(0).as_deref() != Some("with") {
            self.no_more("CREATE TABLE")?;
            return Err(self.unexpected());
        }
        let (columns, constraints) = self.table_elements()?;
        let source = if self.eat("with") { self.source_options()? } else { Vec::new() };
        self.no_more("CREATE TABLE")?;
        Ok(Syntax::CreateTable { name, if_not_exists, columns, constraints, source })
    }

    /// The columns and the constraints of a table, if they come next.
    fn table_elements(&mut self) -> Result<(Vec<NewColumn>, Vec<TableConstraint>)> {
        let (mut columns, mut constraints) = (Vec::new(), Vec::new());
        if !self.parser.consume_token(&Token::LParen) || self.parser.consume_token(&Token::RParen) {
            return Ok((columns, constraints));
        }
        loop {
            if self.eat("like") {
                return Err(unsupported("CREATE TABLE ... (LIKE ...)"));
            }
            match self.with(Parser::parse_optional_table_constraint)? {
                Some(constraint) => constraints.push(constraint),
                None => columns.push(self.column()?),
            }
            if !self.parser.consume_token(&Token::Comma) {
                return self.with(|parser| parser.expect_token(&Token::RParen)).map(|_| (columns, constraints));
            }
        }
    }

    fn column(&mut self) -> Result<NewColumn> {
        if !matches!(self.parser.peek_token_ref().token, Token::Word(_)) {
            return Err(self.unexpected());
        }
        let (name, data_type) = (self.with(Parser::parse_identifier)?, self.with(Parser::parse_data_type)?);
        let mut column = NewColumn { name, data_type, options: Vec::new(), default: None };
        loop {
            let name = if self.eat("constraint") { Some(self.with(Parser::parse_identifier)?) } else { None };
            // The parser would skip some words of other dialects, such as `AUTO_INCREMENT`.
            if !self.word(0).is_some_and(|word| COLUMN_OPTIONS.contains(&&*word)) {
                return if name.is_some() { Err(self.unexpected()) } else { Ok(column) };
            }
            let has_options = |at| {
                self.word(at).as_deref() == Some("identity")
                    && self.parser.peek_nth_token_ref(at + 1).token == Token::LParen
            };
            if self.word(0).as_deref() == Some("generated") && (has_options(3) || has_options(4)) {
                return Err(unsupported("an identity column with options"));
            }
            let first = self.parser.index();
            match self.with(Parser::parse_optional_column_option)?.ok_or_else(|| self.unexpected())? {
                ColumnOption::Default(_) if column.default.is_some() => return Err(column.second_default()),
                ColumnOption::Default(_) => {
                    self.unread_collation();
                    column.default = Some(self.text_from(first + 1).into());
                }
                ColumnOption::PrimaryKey(key) => {
                    column.options.push(ColumnOption::PrimaryKey(PrimaryKeyConstraint { name, ..key }));
                }
                option => column.options.push(option),
            }
        }
    }

    /// Puts back a `COLLATE` that ends a `DEFAULT`. It is the column's, as `pg_dump` writes it, and no part of the expression.
    fn unread_collation(&mut self) {
        let read = (0..self.parser.index()).rev().map(|index| &self.parser.token_at(index).token);
        let last = Vec::from_iter(read.filter(|it| !matches!(it, Token::Whitespace(_))).take(4));
        let tokens = match last[..] {
            [Token::Word(_), Token::Word(word), ..] if word.keyword == Keyword::COLLATE => 2,
            [Token::Word(_), Token::Period, Token::Word(_), Token::Word(word)] if word.keyword == Keyword::COLLATE => 4,
            _ => 0,
        };
        (0..tokens).for_each(|_| self.parser.prev_token());
    }

    /// The text of the tokens that have been read, from the one at this index on.
    pub(super) fn text_from(&self, first: usize) -> &str {
        &self.text[self.bytes_from(first)]
    }

    /// Where that text is. Some tokens may have been reordered, so the last one needn't end it.
    fn bytes_from(&self, first: usize) -> Range<usize> {
        let span = Span::union_iter((first..self.parser.index()).map(|index| self.parser.token_at(index).span));
        offset(self.text, span.start)..offset(self.text, span.end)
    }

    pub(super) fn create_sink(&mut self) -> Result<Syntax> {
        let (if_not_exists, name) = (self.eat("if not exists"), self.name()?);
        self.with(|parser| parser.expect_keyword(Keyword::FROM))?;
        let from = self.name()?;
        self.with(|parser| parser.expect_keyword(Keyword::WITH))?;
        Ok(Syntax::CreateSink { name, if_not_exists, from, options: self.source_options()? })
    }

    pub(super) fn alter_sink(&mut self) -> Result<Syntax> {
        let name = self.name()?;
        if !self.eat("set") {
            return Err(unsupported("ALTER SINK, other than ALTER SINK name SET (...),"));
        }
        Ok(Syntax::AlterSink { name, options: self.source_options()? })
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
        read().ok_or_else(|| {
            SqlState::SYNTAX_ERROR.error("syntax error in the options: write WITH (name = 'value', ...)")
        })?;
        let mut names = BTreeSet::new();
        match options.iter().find(|(name, _)| !names.insert(name)) {
            Some((name, _)) => {
                Err(SqlState::INVALID_ARGUMENT.error(format!("option \"{name}\" is given more than once")))
            }
            None => Ok(options),
        }
    }

    pub(super) fn create_view(&mut self, noun: Noun, replace: bool) -> Result<Syntax> {
        let (if_not_exists, name, columns) = (!replace && self.eat("if not exists"), self.name()?, self.column_list()?);
        let (zone, security_barrier) = if self.eat("with") { self.view_options(noun)? } else { (None, None) };
        if !self.eat("as") {
            if matches!(self.word(0).as_deref(), Some("using" | "tablespace")) {
                self.no_more("CREATE VIEW")?;
            }
            return Err(self.unexpected());
        }
        let first = self.parser.index();
        let (query, at) = (self.defining_query()?, self.bytes_from(first));
        // `pg_dump` writes this, and leaves the rows to a `REFRESH`. Here a view needs none.
        if !(noun == Noun::MaterializedView && self.eat("with no data")) {
            self.with_data()?;
        }
        Ok(Syntax::CreateView(NewView {
            name,
            noun,
            if_not_exists,
            replace,
            columns,
            zone,
            security_barrier,
            query,
            at,
        }))
    }

    /// `(timezone = 'name', security_barrier [= boolean])`, each of which may be missing.
    fn view_options(&mut self, noun: Noun) -> Result<(Option<String>, Option<bool>)> {
        let (mut zone, mut security_barrier, mut seen) = (None, None, BTreeSet::new());
        self.with(|parser| parser.expect_token(&Token::LParen))?;
        while seen.is_empty() || self.parser.consume_token(&Token::Comma) {
            let name = self.identifier()?;
            let value = if self.parser.consume_token(&Token::Eq) { self.value()? } else { "true".into() };
            let invalid = |problem: &str| SqlState::INVALID_ARGUMENT.error(format!("option \"{name}\" {problem}"));
            match &*name {
                _ if seen.contains(&name) => return Err(invalid("is given more than once")),
                "timezone" => zone = Some(value),
                SECURITY_BARRIER if noun == Noun::PlainView => {
                    let parsed = Type::Boolean.parse([Some(&*value)]).map_err(|_| invalid("must be true or false"))?;
                    security_barrier = Some(parsed.as_boolean().value(0));
                }
                _ => return Err(unsupported(format!("the option {name} of a {noun}"))),
            }
            seen.insert(name);
        }
        self.with(|parser| parser.expect_token(&Token::RParen)).map(|_| (zone, security_barrier))
    }

    /// What follows `ALTER VIEW name SET`, or else `RESET`: the new value of the one option that can change.
    fn altered_security_barrier(&mut self, is_set: bool) -> Result<Option<bool>> {
        if is_set {
            if let (None, value) = self.view_options(Noun::PlainView)? {
                return Ok(value);
            }
        } else if self.column_list()?.iter().all(|option| fold(option) == SECURITY_BARRIER) {
            return Ok(None);
        }
        Err(unsupported("a change of a view's option other than security_barrier"))
    }

    pub(super) fn refresh(&mut self) -> Result<Syntax> {
        let name = self.name()?;
        self.with_data().map(|()| Syntax::Refresh(name))
    }

    /// A query that a `WITH` may follow. After `FROM unnest(...)` the parser takes that word, as it hopes for `WITH OFFSET`.
    fn defining_query(&mut self) -> Result<Box<Query>> {
        let query = self.with(Parser::parse_query)?;
        if self.parser.get_current_token().token.to_string().eq_ignore_ascii_case("with")
            && matches!(self.word(0).as_deref(), Some("no" | "data"))
        {
            self.parser.prev_token();
        }
        Ok(query)
    }

    /// Takes the one `WITH` clause that is honoured after a view.
    fn with_data(&mut self) -> Result<()> {
        if !self.eat("with data") && self.word(0).as_deref() == Some("with") {
            let words = Vec::from_iter((0..4).map_while(|ahead| self.word(ahead)));
            return Err(unsupported(words.join(" ").to_ascii_uppercase()));
        }
        Ok(())
    }

    /// No index holds up writes, so `CONCURRENTLY` changes nothing.
    pub(super) fn create_index(&mut self) -> Result<Syntax> {
        self.eat("concurrently");
        let if_not_exists = self.eat("if not exists");
        let name =
            if !if_not_exists && self.word(0).as_deref() == Some("on") { None } else { Some(self.identifier()?) };
        self.with(|parser| parser.expect_keyword(Keyword::ON))?;
        self.eat("only");
        let on = self.name()?;
        let _ = self.eat("using btree") || self.eat("using hash");
        self.no_more("CREATE INDEX")?;
        let key = self.index_columns()?;
        let include = if self.eat("include") { Some(self.index_columns()?) } else { None };
        self.no_more("CREATE INDEX")?;
        Ok(Syntax::CreateIndex(NewIndex { name, if_not_exists, on, key, include }))
    }

    /// An index never orders a read's answer, so its columns' directions change nothing.
    fn index_columns(&mut self) -> Result<Vec<String>> {
        self.with(|parser| parser.expect_token(&Token::LParen))?;
        let columns = self.with(|parser| parser.parse_comma_separated(Parser::parse_order_by_expr))?;
        self.no_more("CREATE INDEX")?;
        self.with(|parser| parser.expect_token(&Token::RParen))?;
        let name = |column: OrderByExpr| match column.expr {
            Expr::Identifier(name) => Ok(fold(&name)),
            _ => Err(unsupported("an index on an expression")),
        };
        columns.into_iter().map(name).collect()
    }

    pub(super) fn drop(&mut self, noun: Noun) -> Result<Syntax> {
        let if_exists = self.eat("if exists");
        let names = self.with(|parser| parser.parse_comma_separated(|parser| parser.parse_object_name(false)))?;
        Ok(Syntax::Drop { names, noun, if_exists, cascade: !self.eat("restrict") && self.eat("cascade") })
    }

    /// No table inherits from another or has a foreign key, so `ONLY` and `CASCADE` change nothing.
    pub(super) fn truncate(&mut self) -> Result<Syntax> {
        self.eat("table");
        let mut names: Vec<ObjectName> = Vec::new();
        while names.is_empty() || self.parser.consume_token(&Token::Comma) {
            self.eat("only");
            names.push(self.name()?);
        }
        let restart_identity = !self.eat("continue identity") && self.eat("restart identity");
        let _ = self.eat("cascade") || self.eat("restrict");
        Ok(Syntax::Truncate { names, restart_identity })
    }

    fn alteration(&mut self) -> Result<Alteration> {
        if matches!(
            self.word(1).as_deref(),
            Some("constraint" | "primary" | "unique" | "foreign" | "check" | "exclude")
        ) {
            return Err(unsupported("ALTER TABLE with a constraint"));
        } else if self.eat("add column") || self.eat("add") {
            let if_not_exists = self.eat("if not exists");
            return Ok(Alteration::Add { column: self.column()?, if_not_exists });
        } else if self.eat("drop column") || self.eat("drop") {
            let (if_exists, name) = (self.eat("if exists"), self.identifier()?);
            return Ok(Alteration::Drop { name, if_exists, cascade: !self.eat("restrict") && self.eat("cascade") });
        } else if self.eat("alter column") || self.eat("alter") {
            let name = self.identifier()?;
            if self.eat("type") || self.eat("set data type") {
                let to = self.with(Parser::parse_data_type)?;
                let collation = self.eat("collate").then(|| self.name()).transpose()?;
                return Ok(Alteration::Type { name, to, collation });
            }
        }
        self.no_more("ALTER TABLE")?;
        Err(self.unexpected())
    }

    pub(super) fn alter(&mut self, noun: Noun) -> Result<Syntax> {
        let (if_exists, _, name) = (self.eat("if exists"), self.eat("only"), self.name()?);
        if noun == Noun::Table && matches!(self.word(0).as_deref(), Some("add" | "drop" | "alter")) {
            let mut alterations = vec![self.alteration()?];
            while self.parser.consume_token(&Token::Comma) {
                alterations.push(self.alteration()?);
            }
            self.no_more("ALTER TABLE")?;
            return Ok(Syntax::AlterTable { name, if_exists, alterations });
        } else if noun == Noun::Table && self.parser.peek_nth_token_ref(1).token == Token::LParen && self.eat("set") {
            let changes = self.source_options()?.into_iter().map(|(option, value)| (option, Some(value)));
            return change_options(name, if_exists, changes.collect());
        } else if noun == Noun::Table && self.parser.peek_nth_token_ref(1).token == Token::LParen && self.eat("reset") {
            let changes = self.column_list()?.iter().map(|option| (fold(option), None)).collect();
            return change_options(name, if_exists, changes);
        } else if noun == Noun::PlainView
            && self.parser.peek_nth_token_ref(1).token == Token::LParen
            && let is_set = self.eat("set")
            && (is_set || self.eat("reset"))
        {
            return Ok(Syntax::SetSecurityBarrier { name, if_exists, value: self.altered_security_barrier(is_set)? });
        } else if self.eat("owner to") {
            return Ok(Syntax::Transfer { name, noun, if_exists, to: Destination::Owner(self.role_name()?) });
        } else if self.eat("set schema") {
            return Ok(Syntax::Transfer { name, noun, if_exists, to: Destination::Schema(self.schema_name()?) });
        } else if self.eat("rename to") {
            return Ok(Syntax::Rename { name, noun, if_exists, column: None, to: self.identifier()? });
        } else if self.word(1).as_deref() != Some("constraint") && (self.eat("rename column") || self.eat("rename")) {
            let column = Some(self.identifier()?);
            self.with(|parser| parser.expect_keyword(Keyword::TO))?;
            return Ok(Syntax::Rename { name, noun, if_exists, column, to: self.identifier()? });
        } else if self.eat("reset backfill_rate_limit") {
            return Ok(Syntax::SetRateLimit { name, if_exists, limit: None });
        } else if !self.eat("set backfill_rate_limit") {
            self.no_more(&format!("ALTER {}", noun.to_string().to_uppercase()))?;
            return Err(self.unexpected());
        }
        let invalid = |value: &str| {
            SqlState::INVALID_ARGUMENT
                .error(format!("invalid value for parameter \"backfill_rate_limit\": \"{value}\""))
        };
        let limit = self.assigned()?.map(|value| value.parse().map_err(|_| invalid(&value))).transpose()?;
        Ok(Syntax::SetRateLimit { name, if_exists, limit })
    }
}

/// An `ALTER TABLE` that sets options, or resets those without a value.
fn change_options(name: ObjectName, if_exists: bool, changes: Vec<(String, Option<Secret>)>) -> Result<Syntax> {
    let is_of_retention = |(option, value): &&(String, Option<Secret>)| {
        matches!((&**option, value), ("retention" | "retention_column", _) | ("retention_timezone", Some(_)))
    };
    match changes.iter().filter(is_of_retention).count() {
        0 => Ok(Syntax::AlterSource { name, if_exists, changes }),
        count if count < changes.len() => Err(unsupported("a change of a retention and of other options at once")),
        _ => {
            let options = changes.into_iter().filter_map(|(option, value)| Some((option, value?))).collect();
            Ok(Syntax::SetRetention { name, if_exists, options })
        }
    }
}
