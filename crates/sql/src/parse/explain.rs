//! `EXPLAIN` and its options.

use seamline_core::cluster::Figures;
use seamline_core::{Result, SqlState};
use sqlparser::tokenizer::Token;

use super::{Reader, Syntax};
use crate::error::unsupported;
use crate::value::parse_boolean;

#[derive(Clone, Copy)]
pub struct ExplainOptions {
    /// Whether to run a query, or to show what an existing view has cost.
    pub analyze: bool,
    /// Whether to show estimates otherwise.
    costs: bool,
}

impl ExplainOptions {
    /// The figures to show, unless they are to be measured.
    pub fn figures(self) -> Figures {
        if self.costs { Figures::Estimated } else { Figures::None }
    }
}

impl Reader<'_> {
    pub(super) fn explain(&mut self) -> Result<Syntax> {
        let options = self.explain_options()?;
        if self.eat("materialized view") || self.eat("index") {
            return Ok(Syntax::ExplainExisting(self.name()?, options));
        } else if self.eat("explain") {
            return Err(unsupported("EXPLAIN of EXPLAIN"));
        }
        match self.statement()? {
            (tag @ ("CREATE MATERIALIZED VIEW" | "CREATE INDEX"), _) if options.analyze => Err(unsupported(format!(
                "EXPLAIN ANALYZE of {tag} (create it, then EXPLAIN ANALYZE {} name)",
                &tag[7..]
            ))),
            ("SELECT" | "CREATE MATERIALIZED VIEW" | "CREATE INDEX", subject) => {
                Ok(Syntax::Explain(Box::new(subject), options))
            }
            (tag, _) => Err(unsupported(format!("EXPLAIN of {tag}"))),
        }
    }

    /// `[ANALYZE] [VERBOSE]`, or a list in parentheses. `VERBOSE`, `TIMING`, `SUMMARY` and `BUFFERS` change nothing.
    fn explain_options(&mut self) -> Result<ExplainOptions> {
        let mut options = ExplainOptions { analyze: self.eat("analyze") || self.eat("analyse"), costs: true };
        if self.eat("verbose") || options.analyze || !self.parser.consume_token(&Token::LParen) {
            return Ok(options);
        }
        loop {
            let name = self.word(0).ok_or_else(|| self.unexpected())?;
            self.parser.advance_token();
            let is_bare = matches!(self.parser.peek_token_ref().token, Token::Comma | Token::RParen);
            let value = if is_bare { "on".into() } else { self.parser.next_token().to_string().to_ascii_lowercase() };
            let not_boolean = |_| SqlState::SYNTAX_ERROR.error(format!("{name} requires a Boolean value"));
            match name.as_str() {
                "analyze" | "analyse" => options.analyze = parse_boolean(&value).map_err(not_boolean)?,
                "costs" => options.costs = parse_boolean(&value).map_err(not_boolean)?,
                "verbose" | "timing" | "summary" | "buffers" => {}
                "format" if value == "text" => {}
                _ => return Err(unsupported(format!("the option {} of EXPLAIN", name.to_ascii_uppercase()))),
            }
            if !self.parser.consume_token(&Token::Comma) {
                return self.with(|parser| parser.expect_token(&Token::RParen)).map(|_| options);
            }
        }
    }
}
