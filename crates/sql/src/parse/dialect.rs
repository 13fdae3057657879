//! PostgreSQL's dialect, with checkpoints.
//!
//! `sqlparser` backtracks, so some short texts take it exponential time. It consults its dialect at every expression, query
//! and table, and each answer here is a [`checkpoint`]. So parsing can be cancelled as any other work can, and has a
//! [`budget`] in proportion to its text.

use std::any::TypeId;

use seamline_core::cancel::{Cancel, checkpoint};
use sqlparser::ast::Expr;
use sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::grammar::{EXPRESSION_MARK, keyword};
use crate::error::too_complex;

pub const MAX_RECURSION: usize = 200;
/// The units of work that the parser is taken to do between two questions to its dialect.
const WORK_PER_QUESTION: usize = 16;
/// The questions that the parser may ask for each token. One pass takes a few, and a subquery is passed over once more for
/// each join in parentheses that begins with it, of which there can't be [`MAX_RECURSION`].
const QUESTIONS_PER_TOKEN: usize = 1024;
/// A shorter text has the budget of one with this many tokens, as work is counted only roughly.
const MIN_TOKENS: usize = 256;

/// What stops the parsing of so many tokens with `54001`, once it has gone back over them too often.
pub fn budget(token_count: usize) -> Cancel {
    Cancel::after(token_count.max(MIN_TOKENS) * QUESTIONS_PER_TOKEN * WORK_PER_QUESTION, too_complex)
}

/// A parser of these tokens.
pub fn parser(tokens: Vec<TokenWithSpan>) -> Parser<'static> {
    Parser::new(&Cancellable).with_recursion_limit(MAX_RECURSION).with_tokens_with_locations(tokens)
}

#[derive(Debug)]
struct Cancellable;

macro_rules! as_in_postgres {
    ($($method:ident($($argument:ident: $type:ty),*) -> $result:ty;)*) => {$(
        fn $method(&self, $($argument: $type),*) -> $result {
            checkpoint(WORK_PER_QUESTION);
            PostgreSqlDialect {}.$method($($argument),*)
        }
    )*};
}

impl Dialect for Cancellable {
    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        checkpoint(WORK_PER_QUESTION);
        _ = parser.consume_token(&EXPRESSION_MARK);
        // It would take `(VALUES (1))` for a call.
        let is_open = |ahead| parser.peek_nth_token_ref(ahead).token == Token::LParen;
        if is_open(0) && keyword(&parser.peek_nth_token_ref(1).token) == Keyword::VALUES && is_open(2) {
            parser.advance_token();
            let query = parser.parse_query();
            return Some(query.and_then(|query| parser.expect_token(&Token::RParen).map(|_| Expr::Subquery(query))));
        }
        PostgreSqlDialect {}.parse_prefix(parser)
    }

    /// It would end the lower bound of `BETWEEN` at a comparison, though only `AND` can end that.
    fn parse_infix(&self, parser: &mut Parser, expr: &Expr, _: u8) -> Option<Result<Expr, ParserError>> {
        // It takes no `COLLATE` after `::`.
        if parser.parse_keyword(Keyword::COLLATE) {
            let collate = |collation| Expr::Collate { expr: expr.clone().into(), collation };
            return Some(parser.parse_object_name(false).map(collate));
        }
        let negated = parser.parse_keywords(&[Keyword::NOT, Keyword::BETWEEN]);
        (negated || parser.parse_keyword(Keyword::BETWEEN)).then(|| {
            let low = parser.parse_subexpr(self.prec_value(Precedence::Is))?.into();
            parser.expect_keyword_is(Keyword::AND)?;
            let high = parser.parse_subexpr(self.prec_value(Precedence::Between))?.into();
            Ok(Expr::Between { expr: expr.clone().into(), negated, low, high })
        })
    }

    fn is_column_alias(&self, keyword: &Keyword, parser: &mut Parser) -> bool {
        *keyword != Keyword::WINDOW && PostgreSqlDialect {}.is_column_alias(keyword, parser)
    }

    fn supports_window_function_null_treatment_arg(&self) -> bool {
        true
    }

    as_in_postgres! {
        dialect() -> TypeId;
        // All that `PostgreSqlDialect` overrides. Compare the two when `sqlparser` is upgraded.
        identifier_quote_style(identifier: &str) -> Option<char>;
        is_delimited_identifier_start(ch: char) -> bool;
        is_identifier_start(ch: char) -> bool;
        is_identifier_part(ch: char) -> bool;
        supports_unicode_string_literal() -> bool;
        is_reserved_for_identifier(kw: Keyword) -> bool;
        is_table_alias(kw: &Keyword, parser: &mut Parser) -> bool;
        is_custom_operator_part(ch: char) -> bool;
        get_next_precedence(parser: &Parser) -> Option<Result<u8, ParserError>>;
        supports_filter_during_aggregation() -> bool;
        supports_group_by_expr() -> bool;
        supports_alter_user_as_alter_role() -> bool;
        prec_value(prec: Precedence) -> u8;
        allow_extract_custom() -> bool;
        allow_extract_single_quotes() -> bool;
        supports_create_index_with_clause() -> bool;
        supports_explain_with_utility_options() -> bool;
        supports_listen_notify() -> bool;
        supports_exclude_constraint() -> bool;
        supports_factorial_operator() -> bool;
        supports_bitwise_shift_operators() -> bool;
        supports_comment_on() -> bool;
        supports_load_extension() -> bool;
        supports_named_fn_args_with_colon_operator() -> bool;
        supports_named_fn_args_with_expr_name() -> bool;
        supports_empty_projections() -> bool;
        supports_nested_comments() -> bool;
        supports_string_escape_constant() -> bool;
        supports_numeric_literal_underscores() -> bool;
        supports_array_typedef_with_brackets() -> bool;
        supports_geometric_types() -> bool;
        supports_order_by_using_operator() -> bool;
        supports_set_names() -> bool;
        supports_alter_column_type_using() -> bool;
        supports_left_associative_joins_without_parens() -> bool;
        supports_notnull_operator() -> bool;
        supports_interval_options() -> bool;
        supports_insert_table_alias() -> bool;
        supports_create_table_like_parenthesized() -> bool;
        supports_select_wildcard_with_alias() -> bool;
        supports_comma_separated_trim() -> bool;
        supports_xml_expressions() -> bool;
        supports_aliased_function_args() -> bool;
        supports_comment_optimizer_hint() -> bool;
    }
}
