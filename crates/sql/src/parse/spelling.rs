//! Whether two expressions have the same words.

use std::convert::Infallible;
use std::mem::{Discriminant, discriminant};
use std::ops::ControlFlow;

use sqlparser::ast::{Expr, Ident, ValueWithSpan, Visit, Visitor};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Token, Tokenizer};

use super::fold;

/// An expression as it is written, but for white space and the case of its unquoted words.
#[derive(Clone, PartialEq)]
pub struct Spelling {
    kind: Discriminant<Expr>,
    tokens: Vec<String>,
    parts: Parts,
}

/// The literals, names and operators of a syntax tree, from its root. Printing loses some of their quotes, and their nesting.
#[derive(Clone, Default, PartialEq)]
struct Parts(Vec<String>);

impl Parts {
    fn add(&mut self, part: impl IntoIterator<Item = String>) -> ControlFlow<Infallible> {
        self.0.extend(part);
        ControlFlow::Continue(())
    }
}

impl Visitor for Parts {
    type Break = Infallible;

    fn pre_visit_value(&mut self, literal: &ValueWithSpan) -> ControlFlow<Infallible> {
        self.add(literal.value.clone().into_string())
    }

    fn pre_visit_ident(&mut self, name: &Ident) -> ControlFlow<Infallible> {
        self.add([fold(name)])
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Infallible> {
        self.add(if let Expr::BinaryOp { op, .. } = expr { Some(op.to_string()) } else { None })
    }
}

impl Spelling {
    pub fn of(expr: &Expr) -> Self {
        // Signs are printed with nothing between them, which would start a comment.
        let (text, mut parts) = (expr.to_string().replace("--", "- - "), Parts::default());
        let ControlFlow::Continue(()) = expr.visit(&mut parts);
        let folded = |token| match token {
            Token::Whitespace(_) => None,
            Token::Word(word) if word.quote_style.is_none() => Some(word.value.to_ascii_lowercase()),
            other => Some(other.to_string()),
        };
        let tokens = Tokenizer::new(&PostgreSqlDialect {}, &text).with_unescape(false).tokenize();
        let tokens = tokens.map_or(vec![text], |tokens| tokens.into_iter().filter_map(folded).collect());
        Self { kind: discriminant(expr), tokens, parts }
    }

    pub fn is(&self, expr: &Expr) -> bool {
        self.kind == discriminant(expr) && *self == Self::of(expr)
    }

    /// Whether it differs from `expr` at most in what may mean nothing.
    pub fn resembles(&self, expr: &Expr) -> bool {
        self.kind == discriminant(expr) && {
            let other = Self::of(expr);
            let mut qualifiers = self.qualified().zip(other.qualified()).filter_map(|(a, b)| a.0.zip(b.0));
            self.has_words_of(&other) && qualifiers.all(|(a, b)| a == b)
        }
    }

    /// Whether both have the same [essentials](Self::essentials).
    pub fn has_words_of(&self, other: &Self) -> bool {
        self.essentials().eq(other.essentials())
    }

    /// Its tokens without parentheses, `AS`, qualifiers, and the quotes of names.
    pub fn essentials(&self) -> impl Iterator<Item = &str> {
        self.qualified().map(|(_, token)| token)
    }

    /// The same, each after its last qualifier.
    fn qualified(&self) -> impl Iterator<Item = (Option<&str>, &str)> {
        let is_period = |at: usize| self.tokens.get(at).is_some_and(|token| token == ".");
        let token = |at: usize| self.tokens[at].trim_matches('"');
        (0..self.tokens.len())
            .filter(move |&at| !is_period(at + 1) && !matches!(token(at), "(" | ")" | "." | "as"))
            .map(move |at| (at.checked_sub(2).filter(|before| is_period(before + 1)).map(token), token(at)))
    }

    pub fn has_subquery(&self) -> bool {
        self.tokens.iter().any(|token| matches!(token.as_str(), "select" | "values"))
    }
}
