//! `SUBSCRIBE`, and the cursors that it or a query is fetched through.

use seamline_core::Result;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use super::Control;
use super::{Reader, Syntax};
use crate::error::unsupported;

impl Reader<'_> {
    /// A query or a subscription.
    pub(super) fn rows(&mut self) -> Result<Syntax> {
        if !self.eat("subscribe") {
            return Ok(Syntax::Query(self.with(Parser::parse_query)?));
        }
        let name = self.name()?;
        let since = if self.eat("since") { Some(Box::new(self.with(Parser::parse_expr)?)) } else { None };
        Ok(Syntax::Subscribe(name, since))
    }

    pub(super) fn declare(&mut self) -> Result<Syntax> {
        let name = self.identifier()?;
        while self.eat("no scroll") || self.eat("insensitive") || self.eat("asensitive") {}
        if !self.eat("cursor") {
            self.no_more("DECLARE")?;
            return Err(self.unexpected());
        }
        let hold = !self.eat("without hold") && self.eat("with hold");
        if !self.eat("for") {
            return Err(self.unexpected());
        }
        Ok(Syntax::Declare { name, hold, rows: Box::new(self.rows()?) })
    }

    pub(super) fn fetch(&mut self) -> Result<Control> {
        let backwards = || unsupported("a FETCH that does not go forward");
        let is_elsewhere =
            |word: String| ["prior", "first", "last", "absolute", "relative", "backward"].contains(&&*word);
        if self.word(0).is_some_and(is_elsewhere) || self.parser.peek_token_ref().token == Token::Minus {
            return Err(backwards());
        }
        let _ = self.eat("next") || self.eat("forward");
        let count = match self.parser.peek_token_ref().token {
            Token::Number(..) => Some(self.with(Parser::parse_literal_uint)? as usize),
            _ => (!self.eat("all")).then_some(1),
        };
        if count == Some(0) {
            return Err(backwards());
        }
        let _ = self.eat("from") || self.eat("in");
        let (cursor, mut timeout) = (self.identifier()?, None);
        // A `timeout` has FETCH return the rows that have come by then; the gain was not measured. Off so that FETCH
        // gives as many rows as were asked for. Give one to poll a subscription that may be quiet. No journal entry
        // covers it; see docs/reference/subscribing.md.
        if self.eat("with") {
            if !(self.parser.consume_token(&Token::LParen) && self.eat("timeout")) {
                return Err(self.unexpected());
            }
            timeout = self.assigned()?;
            self.with(|parser| parser.expect_token(&Token::RParen))?;
        }
        Ok(Control::Fetch { cursor, count, timeout })
    }
}
