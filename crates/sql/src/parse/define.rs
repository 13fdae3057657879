//! `CREATE`, `ALTER` and `DROP` of tables, views and indexes.

use datafusion::sql::sqlparser::ast::{Expr, OrderByExpr};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use seamline_core::catalog::Noun;
use seamline_core::source::Secret;
use seamline_core::{Result, SqlState};

use super::{Alteration, NewIndex, NewView, Reader, Syntax, fold, offset};
use crate::error::unsupported;

impl Reader<'_> {
    pub(super) fn create_table(&mut self) -> Result<Syntax> {
        let (if_not_exists, name) = (self.eat("if not exists"), self.name()?);
        let has_bare_names = matches!(self.parser.peek_nth_token_ref(2).token, Token::Comma | Token::RParen);
        if self.word(0).as_deref() == Some("as")
            || self.parser.peek_token_ref().token == Token::LParen && has_bare_names
        {
            let columns = self.column_list()?;
            self.with(|parser| parser.expect_keyword(Keyword::AS))?;
            let query = self.with(Parser::parse_query)?;
            let has_data = self.eat("with data") || !self.eat("with no data");
            return Ok(Syntax::CreateTableAs { name, if_not_exists, columns, query, has_data });
        } else if self.parser.peek_token_ref().token != Token::LParen && self.word(0).as_deref() != Some("with") {
            self.no_more("CREATE TABLE")?;
            return Err(self.unexpected());
        }
        let (columns, constraints) = self.with(Parser::parse_columns)?;
        let source = if self.eat("with") { self.source_options()? } else { Vec::new() };
        self.no_more("CREATE TABLE")?;
        Ok(Syntax::CreateTable { name, if_not_exists, columns, constraints, source })
    }

    pub(super) fn create_sink(&mut self) -> Result<Syntax> {
        let (if_not_exists, name) = (self.eat("if not exists"), self.name()?);
        self.with(|parser| parser.expect_keyword(Keyword::FROM))?;
        let from = self.name()?;
        self.with(|parser| parser.expect_keyword(Keyword::WITH))?;
        Ok(Syntax::CreateSink { name, if_not_exists, from, options: self.source_options()? })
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
        Ok(options)
    }

    pub(super) fn create_view(&mut self, noun: Noun, replace: bool) -> Result<Syntax> {
        let (if_not_exists, name, columns) = (!replace && self.eat("if not exists"), self.name()?, self.column_list()?);
        if !self.eat("as") {
            if matches!(self.word(0).as_deref(), Some("with" | "using" | "tablespace")) {
                self.no_more("CREATE VIEW")?;
            }
            return Err(self.unexpected());
        }
        let start = offset(self.text, self.parser.peek_token_ref().span.start);
        let query = self.with(Parser::parse_query)?;
        let at = start..offset(self.text, self.parser.get_current_token().span.end);
        if self.eat("with no data") {
            return Err(unsupported("WITH NO DATA"));
        }
        self.eat("with data");
        Ok(Syntax::CreateView(NewView { name, noun, if_not_exists, replace, columns, query, at }))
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

    /// No table has a sequence or a foreign key, so the options change nothing.
    pub(super) fn truncate(&mut self) -> Result<Syntax> {
        let _ = (self.eat("table"), self.eat("only"));
        let names = self.with(|parser| parser.parse_comma_separated(|parser| parser.parse_object_name(false)))?;
        let _ = (
            self.eat("restart identity") || self.eat("continue identity"),
            self.eat("cascade") || self.eat("restrict"),
        );
        Ok(Syntax::Truncate(names))
    }

    fn alteration(&mut self) -> Result<Alteration> {
        if matches!(
            self.word(1).as_deref(),
            Some("constraint" | "primary" | "unique" | "foreign" | "check" | "exclude")
        ) {
            return Err(unsupported("ALTER TABLE with a constraint"));
        } else if self.eat("add column") || self.eat("add") {
            let if_not_exists = self.eat("if not exists");
            return Ok(Alteration::Add { column: self.with(Parser::parse_column_def)?, if_not_exists });
        } else if self.eat("drop column") || self.eat("drop") {
            let (if_exists, name) = (self.eat("if exists"), self.identifier()?);
            return Ok(Alteration::Drop { name, if_exists, cascade: !self.eat("restrict") && self.eat("cascade") });
        } else if self.eat("alter column") || self.eat("alter") {
            let name = self.identifier()?;
            if self.eat("type") || self.eat("set data type") {
                return Ok(Alteration::Type { name, to: self.with(Parser::parse_data_type)? });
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
            return Ok(Syntax::SetRetention(name, self.source_options()?));
        } else if noun == Noun::Table && self.parser.peek_nth_token_ref(1).token == Token::LParen && self.eat("reset") {
            if !self.column_list()?.iter().all(|option| fold(option).starts_with("retention")) {
                return Err(unsupported("an option of a table other than its retention"));
            }
            return Ok(Syntax::SetRetention(name, Vec::new()));
        } else if self.eat("rename to") {
            return Ok(Syntax::Rename { name, noun, if_exists, column: None, to: self.identifier()? });
        } else if self.word(1).as_deref() != Some("constraint") && (self.eat("rename column") || self.eat("rename")) {
            let column = Some(self.identifier()?);
            self.with(|parser| parser.expect_keyword(Keyword::TO))?;
            return Ok(Syntax::Rename { name, noun, if_exists, column, to: self.identifier()? });
        } else if self.eat("reset backfill_rate_limit") {
            return Ok(Syntax::SetRateLimit(name, None));
        } else if !self.eat("set backfill_rate_limit") {
            self.no_more(&format!("ALTER {}", noun.to_string().to_uppercase()))?;
            return Err(self.unexpected());
        }
        let invalid = |value: &str| {
            SqlState::INVALID_ARGUMENT
                .error(format!("invalid value for parameter \"backfill_rate_limit\": \"{value}\""))
        };
        let limit = self.assigned()?.map(|value| value.parse().map_err(|_| invalid(&value))).transpose()?;
        Ok(Syntax::SetRateLimit(name, limit))
    }
}
