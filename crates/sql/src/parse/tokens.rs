//! Text to tokens that are safe to parse: not too deep, and with the keywords that PostgreSQL has.

use seamline_core::{Result, SqlState};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, Word};

use super::dialect::MAX_RECURSION;
use super::{grammar, qualify};
use crate::error::{locate, too_complex, unsupported};

/// The most tokens on any path into a statement. The parser builds `1 + 1 + ...` in a loop, but dropping it recurses.
const MAX_NESTED_TOKENS: usize = 12_000;

pub fn tokenize(text: &str) -> Result<Vec<TokenWithSpan>> {
    let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location().map_err(|error| {
        locate(SqlState::SYNTAX_ERROR.error(format!("syntax error: {}", error.message)), text, error.location)
    })?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let tokens = join_strings(tokens)?;
    check_nesting(&tokens)?;
    let mut tokens = grammar::adapt(tokens);
    for index in 0..tokens.len() {
        let is_syntax = continues_clause(&tokens[..index]);
        let (own, after) = tokens[index..].split_first_mut().expect("an index in range");
        match (&mut own.token, after.first().map_or(&Token::EOF, |next| &next.token)) {
            // The parser would take the second of these, or the word, for an alias.
            (Token::SingleQuotedString(_) | Token::DollarQuotedString(_), Token::SingleQuotedString(_)) => {
                return Err(locate(
                    SqlState::SYNTAX_ERROR.error("syntax error: two strings in a row"),
                    text,
                    after[0].span.start,
                ));
            }
            (Token::Word(word), _) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("isnull") => {
                return Err(unsupported("ISNULL"));
            }
            (Token::Word(word), Token::Word(next))
                if word.keyword == Keyword::BETWEEN && next.keyword == Keyword::SYMMETRIC =>
            {
                return Err(unsupported("BETWEEN SYMMETRIC"));
            }
            (Token::Word(word), next) if is_name(word.keyword, next, is_syntax) => word.keyword = Keyword::NoKeyword,
            _ => {}
        }
    }
    mark_as_of_joins(&mut tokens);
    qualify::mark_clauses(&mut tokens);
    Ok(tokens)
}

/// The tokens of a client's text. In PostgreSQL `$1` starts a parameter and never a quote, but stored text may have such quotes.
pub fn of_client(text: &str) -> Result<Vec<TokenWithSpan>> {
    let tokens = tokenize(text)?;
    for TokenWithSpan { token, span } in &tokens {
        if let Token::DollarQuotedString(string) = token
            && let Some(tag) = string.tag.as_ref().filter(|tag| tag.starts_with(|c: char| c.is_ascii_digit()))
        {
            let error = SqlState::SYNTAX_ERROR.error(format!("syntax error at or near \"${tag}$\""));
            return Err(locate(error, text, span.start));
        }
    }
    Ok(tokens)
}

/// Makes one token of a string and its continuations on later lines.
fn join_strings(tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    let mut joined: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    for next in tokens {
        let earlier = joined.last_mut().filter(|last| last.span.end.line < next.span.start.line);
        match (earlier.map(|last| (&mut last.token, &mut last.span)), &next.token) {
            (Some((Token::SingleQuotedString(text), span)), Token::SingleQuotedString(more)) => {
                text.push_str(more);
                span.end = next.span.end;
            }
            (
                Some((Token::EscapedStringLiteral(_) | Token::UnicodeStringLiteral(_), _)),
                Token::SingleQuotedString(_),
            ) => {
                return Err(unsupported("continuing a string with escapes on another line"));
            }
            _ => joined.push(next),
        }
    }
    Ok(joined)
}

/// Has the parser read the `ASOF` of `ASOF [INNER | LEFT] JOIN` as `GLOBAL`, the one flag that it allows before any join.
/// Its own `ASOF JOIN` is another dialect's.
fn mark_as_of_joins(tokens: &mut [TokenWithSpan]) {
    for next in 1..tokens.len() {
        let is_join = |word: &Word| matches!(word.keyword, Keyword::JOIN | Keyword::INNER | Keyword::LEFT);
        let precedes_name = |token: &Token| matches!(token, Token::Word(word) if matches!(word.keyword, Keyword::AS | Keyword::FROM | Keyword::JOIN));
        if matches!(&tokens[next].token, Token::Word(word) if is_join(word))
            && next
                .checked_sub(2)
                .is_some_and(|before| !precedes_name(&tokens[before].token) && tokens[before].token != Token::Period)
            && let Token::Word(word) = &mut tokens[next - 1].token
            && word.quote_style.is_none()
            && word.value.eq_ignore_ascii_case("asof")
        {
            word.keyword = Keyword::GLOBAL;
        }
    }
}

/// Whether these tokens end in words that `EXISTS` or `PARTITION` completes.
fn continues_clause(before: &[TokenWithSpan]) -> bool {
    use Keyword::*;
    let mut words =
        before.iter().rev().map(|it| if let Token::Word(word) = &it.token { word.keyword } else { NoKeyword });
    matches!((words.next(), words.next()), (Some(IF | ATTACH | DETACH), _) | (Some(NOT), Some(IF)))
}

/// Whether a word that is a keyword to `sqlparser`, which serves many dialects, is a mere name before this token.
fn is_name(keyword: Keyword, next: &Token, continues_clause: bool) -> bool {
    use Keyword::*;
    match (keyword, next) {
        (EXISTS | PARTITION, _) if continues_clause => false,
        (EXISTS, _) => *next != Token::LParen,
        (PARTITION, _) => !matches!(next, Token::Word(next) if matches!(next.keyword, BY | OF)),
        (VIEW, Token::Word(next)) => matches!(
            next.keyword,
            FROM | WHERE | GROUP | HAVING | ORDER | LIMIT | OFFSET | FETCH | UNION | INTERSECT | EXCEPT
        ),
        (VIEW, _) => matches!(next, Token::Comma | Token::RParen | Token::SemiColon | Token::EOF),
        (ANTI | ASOF | CLUSTER | CONNECT | DISTRIBUTE | DIV | FORMAT | GLOB | GLOBAL | MATCH | MEMBER | MINUS, _) => {
            true
        }
        (
            OPEN | OUTPUT | PIVOT | PREWHERE | QUALIFY | REGEXP | RLIKE | SEMI | SETTINGS | SORT | TOP | UNPIVOT | XOR,
            _,
        ) => true,
        (CUBE | DIRECTORY | LOCAL | ROLLUP, _) => true,
        (TRIM | UNNEST, _) => *next != Token::LParen,
        (INTERVAL, Token::Word(next)) => !matches!(next.keyword, YEAR | MONTH | DAY | HOUR | MINUTE | SECOND),
        (INTERVAL, _) => !matches!(
            next,
            Token::SingleQuotedString(_)
                | Token::EscapedStringLiteral(_)
                | Token::DollarQuotedString(_)
                | Token::LParen
        ),
        _ => false,
    }
}

/// Bounds the depth of the syntax tree. Items of a list are siblings, but set operations chain across lists.
fn check_nesting(tokens: &[TokenWithSpan]) -> Result<()> {
    #[derive(Default)]
    struct Level {
        run: usize,
        inner: usize,
        deepest: usize,
        chained: usize,
    }
    let depth = |level: &Level| level.chained + level.deepest.max(level.run + level.inner);
    let (mut level, mut outer) = (Level::default(), Vec::new());
    for token in tokens {
        match &token.token {
            Token::SemiColon if outer.is_empty() => level = Level::default(),
            Token::Comma => {
                level = Level { deepest: depth(&level) - level.chained, chained: level.chained, ..Level::default() }
            }
            Token::LParen | Token::LBracket => outer.push(std::mem::take(&mut level)),
            Token::RParen | Token::RBracket if let Some(parent) = outer.pop() => {
                level = Level { run: parent.run + 1, inner: parent.inner.max(depth(&level)), ..parent };
            }
            Token::Word(word)
                if ["union", "except", "intersect"].iter().any(|op| word.value.eq_ignore_ascii_case(op)) =>
            {
                level.chained += 2;
            }
            Token::ExclamationMark => level.run += 2,
            _ => level.run += 1,
        }
        if depth(&level) > MAX_NESTED_TOKENS || outer.len() > MAX_RECURSION {
            return Err(too_complex());
        }
    }
    if outer.iter().map(depth).sum::<usize>() + depth(&level) > MAX_NESTED_TOKENS { Err(too_complex()) } else { Ok(()) }
}
