//! Whether two expressions have the same words.

use std::mem::{Discriminant, discriminant};

use datafusion::sql::sqlparser::ast::Expr;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};

/// An expression as it is written, but for white space and the case of its unquoted words.
#[derive(Clone, PartialEq)]
pub struct Spelling(Discriminant<Expr>, String);

impl Spelling {
    pub fn of(expr: &Expr) -> Self {
        let text = expr.to_string();
        let folded = |token| match token {
            Token::Word(word) if word.quote_style.is_none() => word.value.to_ascii_lowercase(),
            other => other.to_string(),
        };
        let tokens = Tokenizer::new(&PostgreSqlDialect {}, &text).with_unescape(false).tokenize();
        Self(discriminant(expr), tokens.map_or(text, |tokens| tokens.into_iter().map(folded).collect()))
    }

    pub fn is(&self, expr: &Expr) -> bool {
        self.0 == discriminant(expr) && *self == Self::of(expr)
    }
}
