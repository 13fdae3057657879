//! The clauses of PostgreSQL's that `sqlparser` can't read. A syntax error within one means that it is unsupported.

use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Location, Token};

/// The tokens of each, and its name. `_` stands for a word, `?` for any token, and `...` for any words, commas and periods.
const CLAUSES: &[(&str, &str)] = &[
    ("overriding system value", "OVERRIDING SYSTEM VALUE"),
    ("overriding user value", "OVERRIDING USER VALUE"),
    ("where current of", "WHERE CURRENT OF"),
    ("group by distinct _", "GROUP BY DISTINCT"),
    ("group by all _", "GROUP BY ALL"),
    ("using ( ... ) as", "an alias after USING"),
    ("( table _ ... )", "TABLE as a query"),
    ("join _ ... cross join _ ... on", "a CROSS JOIN before the ON of an earlier join"),
    ("? any (", "this operator before ANY"),
    ("<> all (", "this operator before ALL"),
    ("( variadic ?", "VARIADIC"),
    (", variadic ?", "VARIADIC"),
    ("rows from (", "ROWS FROM"),
    (") as (", "a column definition list without an alias"),
    (") search _ first", "SEARCH in a recursive query"),
    (") cycle ... set", "CYCLE in a recursive query"),
    (") collate _", "COLLATE after a type's modifier"),
    ("insert into _ ... table _", "TABLE as a query"),
    ("insert into _ ... ( values (", "INSERT of VALUES in parentheses"),
    ("insert into _ ... ( with _", "INSERT of WITH in parentheses"),
    ("on conflict ( ... ) where", "ON CONFLICT with an index's predicate"),
    ("on conflict ( ... (", "ON CONFLICT with an expression"),
    ("set _ [", "setting an element of an array"),
    (", _ [", "setting an element of an array"),
    ("compression _", "COMPRESSION"),
    ("using index tablespace", "USING INDEX TABLESPACE"),
    ("? on empty", "ON EMPTY (write coalesce)"),
    ("default ? on empty", "ON EMPTY (write coalesce)"),
    ("? on error", "ON ERROR"),
    ("default ? on error", "ON ERROR"),
    ("json_value ( ... ? passing", "PASSING (write jsonb_path_query_first)"),
];

/// How many tokens before an error its clause may begin.
const MAX_CLAUSE_TOKENS: usize = 64;

/// The name of the clause that the token `at` this place is part of, if it is one of those.
pub fn clause_at(parser: &Parser, at: Location) -> Option<&'static str> {
    let mut indices = (0..).take_while(|&index| parser.token_at(index).token != Token::EOF);
    // The end of the text has no place, and is laid to the last token.
    let blamed =
        if at.line == 0 { indices.last() } else { indices.find(|&index| parser.token_at(index).span.start == at) }?;
    if follows_nested_subquery(parser, blamed) {
        return Some("a set operation in an expression, if its first query is in parentheses,");
    }
    let covers = |pattern: &str| {
        let pattern = Vec::from_iter(pattern.split(' '));
        (blamed.saturating_sub(MAX_CLAUSE_TOKENS)..=blamed).any(|start| end_of(&pattern, parser, start) > Some(blamed))
    };
    CLAUSES.iter().find(|(pattern, _)| covers(pattern)).map(|(_, name)| *name)
}

/// Whether the token at this index is the set operator of `((SELECT ...) UNION`, however long that query is.
fn follows_nested_subquery(parser: &Parser, index: usize) -> bool {
    let is_at = |index, pattern: &[&str]| end_of(pattern, parser, index).is_some();
    let mut depth = 0;
    let open = (0..index).rev().find(|&before| {
        depth += i32::from(is_at(before, &[")"])) - i32::from(is_at(before, &["("]));
        depth == 0
    });
    let opens_query = |open: usize| ["select", "values", "with"].iter().any(|word| is_at(open - 1, &["(", "(", word]));
    ["union", "intersect", "except"].iter().any(|word| is_at(index, &[word]))
        && open.is_some_and(|it| it > 0 && opens_query(it))
}

/// The index after the tokens from `start` on that match a `pattern`, if they do.
pub fn end_of(pattern: &[&str], parser: &Parser, start: usize) -> Option<usize> {
    let token = |index| &parser.token_at(index).token;
    let is_listed = |index| matches!(token(index), Token::Word(_) | Token::Comma | Token::Period);
    match pattern {
        [] => Some(start),
        ["...", rest @ ..] => (start..start + MAX_CLAUSE_TOKENS)
            .take_while(|&next| next == start || is_listed(next - 1))
            .find_map(|next| end_of(rest, parser, next)),
        ["_", rest @ ..] if matches!(token(start), Token::Word(_)) => end_of(rest, parser, start + 1),
        ["?", rest @ ..] => end_of(rest, parser, start + 1),
        [first, rest @ ..] if token(start).to_string().eq_ignore_ascii_case(first) => end_of(rest, parser, start + 1),
        _ => None,
    }
}
