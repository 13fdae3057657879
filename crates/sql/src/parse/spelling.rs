//! Whether two expressions have the same words.

use std::mem::{Discriminant, discriminant};

use datafusion::sql::sqlparser::ast::Expr;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};

/// An expression as it is written, but for white space and the case of its unquoted words.
#[derive(Clone, PartialEq)]
pub struct Spelling {
    kind: Discriminant<Expr>,
    tokens: Vec<String>,
}

impl Spelling {
    pub fn of(expr: &Expr) -> Self {
        let text = expr.to_string();
        let folded = |token| match token {
            Token::Whitespace(_) => None,
            Token::Word(word) if word.quote_style.is_none() => Some(word.value.to_ascii_lowercase()),
            other => Some(other.to_string()),
        };
        let tokens = Tokenizer::new(&PostgreSqlDialect {}, &text).with_unescape(false).tokenize();
        let tokens = tokens.map_or(vec![text], |tokens| tokens.into_iter().filter_map(folded).collect());
        Self { kind: discriminant(expr), tokens }
    }

    pub fn is(&self, expr: &Expr) -> bool {
        self.kind == discriminant(expr) && *self == Self::of(expr)
    }

    /// Whether it differs from `expr` at most in what may mean nothing.
    pub fn resembles(&self, expr: &Expr) -> bool {
        self.kind == discriminant(expr) && self.essentials().eq(Self::of(expr).essentials())
    }

    /// Its tokens without parentheses, `AS`, qualifiers, and the quotes of names.
    pub fn essentials(&self) -> impl Iterator<Item = &str> {
        let is_qualifier = |at: usize| self.tokens.get(at + 1).is_some_and(|next| next == ".");
        let tokens = self.tokens.iter().enumerate().filter(move |(at, _)| !is_qualifier(*at));
        tokens.map(|(_, token)| token.trim_matches('"')).filter(|token| !matches!(*token, "(" | ")" | "." | "as"))
    }

    pub fn has_subquery(&self) -> bool {
        self.tokens.iter().any(|token| matches!(token.as_str(), "select" | "values"))
    }
}
