//! Tells the clause `QUALIFY` from a name. PostgreSQL lacks the clause, so a column, a table or an alias may be called `qualify`.

use sqlparser::keywords::Keyword::*;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::grammar::{ends_operand, keyword};

/// Makes a keyword of each `qualify` that follows the `FROM` of a `SELECT`, and stands between a whole clause and an expression.
pub fn mark_clauses(tokens: &mut [TokenWithSpan]) {
    // For each open parenthesis, and for the text outside all: the last of `SELECT` and its `FROM`.
    let mut levels = vec![NoKeyword];
    for at in 0..tokens.len() {
        let level = levels.last_mut().expect("the outermost stays");
        match &tokens[at].token {
            Token::LParen => levels.push(NoKeyword),
            Token::RParen => levels.truncate((levels.len() - 1).max(1)),
            Token::SemiColon => *level = NoKeyword,
            Token::Word(word) if word.keyword == SELECT || (*level, word.keyword) == (SELECT, FROM) => {
                *level = word.keyword;
            }
            Token::Word(word)
                if *level == FROM
                    && word.quote_style.is_none()
                    && word.value.eq_ignore_ascii_case("qualify")
                    && ends_clause(&tokens[..at])
                    && starts_expression(&tokens[at + 1..]) =>
            {
                tokens[at].token = Token::make_keyword("QUALIFY");
            }
            _ => {}
        }
    }
}

/// These tokens have at least a `SELECT` and a `FROM`.
fn ends_clause(tokens: &[TokenWithSpan]) -> bool {
    let last = [2, 1].map(|back| &tokens[tokens.len() - back].token);
    let takes_a_name = matches!(
        keyword(last[1]),
        AS | BETWEEN | ESCAPE | ILIKE | JOIN | LATERAL | LIKE | LIMIT | OFFSET | OVER | RETURNING | TO | WINDOW
    );
    let takes_a_zone =
        tokens.last_chunk().is_some_and(|it: &[_; 3]| it.each_ref().map(|it| keyword(&it.token)) == [AT, TIME, ZONE]);
    ends_operand(last) && (*last[0] == Token::Period || !takes_a_name && !takes_a_zone)
}

/// Whether these tokens do, and are not what may follow a name or an alias.
fn starts_expression(tokens: &[TokenWithSpan]) -> bool {
    let mut tokens = tokens.iter().map(|it| &it.token);
    match tokens.next() {
        Some(Token::LParen) => !lists_columns(tokens),
        Some(Token::Minus) => true,
        Some(Token::Word(word)) => match word.keyword {
            LEFT | RIGHT => tokens.next() == Some(&Token::LParen),
            CROSS | FULL | GLOBAL | INNER | JOIN | NATURAL | ON | TABLESAMPLE | USING | WITH => false,
            EXCEPT | FETCH | FOR | GROUP | HAVING | INTERSECT | LIMIT | OFFSET | ORDER | UNION | WHERE | WINDOW => {
                false
            }
            FROM | RETURNING => false,
            _ => !(word.value.eq_ignore_ascii_case("qualify") && starts_with_word(tokens.next())),
        },
        next => matches!(next, Some(Token::Number(..) | Token::SingleQuotedString(_) | Token::Placeholder(_))),
    }
}

/// Whether the tokens after a parenthesis are an alias's columns: `a, b)` with no operator after it, or `a int`.
fn lists_columns<'a>(mut tokens: impl Iterator<Item = &'a Token>) -> bool {
    loop {
        let Some(Token::Word(name)) = tokens.next() else { return false };
        match tokens.next() {
            Some(Token::Comma) => {}
            Some(Token::RParen) => {
                use Token::{Eq, Gt, GtEq, Lt, LtEq, Neq};
                return !matches!(tokens.next(), Some(Eq | Neq | Lt | LtEq | Gt | GtEq));
            }
            Some(Token::Word(ty)) => {
                return !matches!(name.keyword, CASE | NOT | SELECT | WITH)
                    && !matches!(ty.keyword, AND | AT | BETWEEN | COLLATE | ILIKE | IN | IS | LIKE)
                    && !matches!(ty.keyword, NOT | NOTNULL | OPERATOR | OR | SIMILAR);
            }
            _ => return false,
        }
    }
}

fn starts_with_word(token: Option<&Token>) -> bool {
    matches!(token, Some(Token::Word(word)) if !matches!(word.keyword, AND | OR | IS | IN | BETWEEN))
}
