//! Which token a syntax error is at.
//!
//! When a subquery in parentheses fails to parse, `sqlparser` goes back and tries the same tokens as a join or as a list of
//! values. It reports the failure of that last attempt, a word or two after the parenthesis. Parsing the subquery by itself
//! finds the real one.

use sqlparser::keywords::Keyword;
use sqlparser::parser::ParserError;
use sqlparser::tokenizer::{Location, Token, TokenWithSpan};

use super::dialect;
use super::tokens::tokenize;

/// The token that an error names, and its place. `sqlparser` gives both only within its message.
fn named_token(error: &ParserError) -> Option<(String, Location)> {
    let (ParserError::ParserError(message) | ParserError::TokenizerError(message)) = error else { return None };
    let (message, place) = message.rsplit_once(" at Line: ")?;
    let (line, column) = place.split_once(", Column: ")?;
    Some((message.rsplit_once("found: ")?.1.into(), Location::new(line.parse().ok()?, column.parse().ok()?)))
}

fn opens_subquery(pair: &[TokenWithSpan]) -> bool {
    let is_query = |keyword| matches!(keyword, Keyword::SELECT | Keyword::WITH | Keyword::VALUES);
    pair[0].token == Token::LParen && matches!(&pair[1].token, Token::Word(word) if is_query(word.keyword))
}

/// The token of `text` that is to blame for `error`, and its place.
pub fn blamed_token(error: &ParserError, text: &str) -> Option<(String, Location)> {
    let (mut blamed, tokens, mut tried) = (named_token(error)?, tokenize(text).ok()?, None);
    // Each round goes into a later subquery, which is nested in the one before.
    while let Some(open) = tokens.windows(2).rposition(|pair| pair[0].span.start <= blamed.1 && opens_subquery(pair))
        && tried.replace(open) < Some(open)
    {
        let mut parser = dialect::parser(tokens[open + 1..].to_vec());
        let Err(error) = parser.parse_query().and_then(|_| parser.expect_token(&Token::RParen)) else { break };
        blamed = named_token(&error).filter(|later| later.1 > blamed.1).unwrap_or(blamed);
    }
    Some(blamed)
}
