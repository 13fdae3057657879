//! Stored SQL as text for other programs.
//!
//! What one user wrote, an admin may later run through psql, whose lexer differs from ours in corners. Where the two disagree on
//! the end of a string, the rest of that string becomes the admin's statements. So no stored text is shown as it is: [`print`]
//! writes each token in a form that both read alike, and apart from any neighbour that it could merge with.

use std::collections::BTreeMap;
use std::ops::Range;

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Location, Token, Tokenizer};

use super::quote::quote_string;

/// Replacements for runs of whole tokens in a text.
#[derive(Default)]
pub struct Edits(BTreeMap<(usize, usize), String>);

impl Edits {
    /// Puts `sql` in the place of these bytes, which may be none.
    pub fn replace(&mut self, at: &Range<usize>, sql: String) {
        self.0.insert((at.start, at.end), sql);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// A stored query or expression, with these edits.
pub fn print(text: &str, edits: Edits) -> String {
    let (mut printed, mut edits, mut replaced_until) = (String::new(), edits.0.into_iter().peekable(), 0);
    // Neither of these is part of a query, but an earlier release could store more text after a function's body.
    let own = located(text).take_while(|(token, _)| !matches!(token, Token::SemiColon | Token::Backslash));
    for (token, at) in own.chain([(Token::EOF, text.len()..text.len())]) {
        while let Some(((_, end), sql)) = edits.next_if(|((start, _), _)| *start <= at.start) {
            append(&mut printed, &sql);
            replaced_until = end;
        }
        if at.start >= replaced_until {
            append(&mut printed, respelt(token).as_deref().unwrap_or(&text[at]));
        }
    }
    printed
}

/// The tokens of a stored text, white space and comments included, each with its bytes.
fn located(text: &str) -> impl Iterator<Item = (Token, Range<usize>)> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location().expect("it has been parsed");
    let (mut chars, mut here) = (text.char_indices(), Location::new(1, 1));
    tokens.into_iter().map(move |it| {
        let start = chars.offset();
        while here < it.span.end
            && let Some((_, c)) = chars.next()
        {
            here = if c == '\n' { Location::new(here.line + 1, 1) } else { Location::new(here.line, here.column + 1) };
        }
        (it.token, start..chars.offset())
    })
}

/// Another spelling of a token, if psql might not end it where we do.
fn respelt(token: Token) -> Option<String> {
    match token {
        Token::DollarQuotedString(string) => Some(quote_string(&string.value)),
        Token::EscapedStringLiteral(value) | Token::UnicodeStringLiteral(value) => Some(quote_string(&value)),
        Token::HexStringLiteral(digits) => Some(format!("X'{}'", digits.replace(|c: char| !c.is_ascii_hexdigit(), ""))),
        Token::CustomBinaryOperator(operator) => {
            let mut spaced = String::new();
            operator.split_inclusive(|_| true).for_each(|symbol| append(&mut spaced, symbol));
            Some(spaced)
        }
        _ => None,
    }
}

/// Appends a token, after a space if it would otherwise continue a word or a string, or begin a comment or a variable of psql's.
fn append(printed: &mut String, token: &str) {
    let is_of_word = |c: char| c.is_ascii_alphanumeric() || !c.is_ascii() || "_$\"'".contains(c);
    let would_merge = match (printed.chars().next_back(), token.chars().next()) {
        (Some('-'), Some('-')) | (Some('/'), Some('*')) | (Some(':'), Some(':')) => true,
        (Some(':'), Some(next)) => {
            !printed.ends_with("::") && (is_of_word(next) && !next.is_ascii_digit() || next == '{')
        }
        (Some(last), Some(next)) => is_of_word(last) && is_of_word(next),
        _ => false,
    };
    printed.extend(would_merge.then_some(' '));
    printed.push_str(token);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tokens_end_where_psql_ends_them() {
        for (stored, printed) in [
            ("SELECT a.b::int, 'é''s' -- c\r\n/* d */ FROM t", "SELECT a.b::int, 'é''s' -- c\r\n/* d */ FROM t"),
            ("$1$; it's $1$", "'; it''s '"),
            ("E'a'\r'\\'", "'a'\r'\\'"),
            (r"1e'\''", "1 ''''"),
            (r"X'\''", "X''"),
            ("a ||-- b ||/* c", "a ||- - b ||/ * c"),
            ("a[1:2], a[1:USER], a[1:'2']", "a[1:2], a[1: USER], a[1: '2']"),
            ("RETURN 1; DROP TABLE t", "RETURN 1"),
        ] {
            assert_eq!(print(stored, Edits::default()), printed);
        }
    }

    #[test]
    fn an_edit_stays_apart_from_its_neighbours() {
        let mut edits = Edits::default();
        edits.replace(&(4..7), "s.u".into());
        assert_eq!(print("FROM\"t\"€", edits), "FROM s.u €");
    }
}
