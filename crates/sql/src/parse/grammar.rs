//! Where `sqlparser` would read PostgreSQL's SQL as something else, its tokens are changed into some that it reads rightly.

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword::{self, *};
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, Word};

/// Stands before an expression that must not be read as a query. The dialect skips it, and no text has such a token.
pub static EXPRESSION_MARK: Token = Token::Word(Word { value: String::new(), quote_style: None, keyword: NoKeyword });

/// The count of a `FETCH FIRST` whose own count has become the query's `LIMIT`. No text has such a placeholder.
pub const COUNT_IN_LIMIT: &str = "the limit";

/// The names by which a window's `ORDER BY` ends in its frame's `EXCLUDE`.
pub const EXCLUSIONS: [&str; 4] = ["exclude no others", "exclude current row", "exclude group", "exclude ties"];

/// The tokens so far, and one of their open parentheses for each level.
#[derive(Default)]
struct Adapter {
    tokens: Vec<TokenWithSpan>,
    open: Vec<Parenthesis>,
}

enum Parenthesis {
    /// One that is to have these tokens before its end.
    Ending(Vec<TokenWithSpan>),
    /// That of `substring`, with the index of the word `FOR` once there is one.
    Substring(Option<usize>),
    /// That of `trim(LEADING` or its kin, with the index of the word `trim`.
    Trim(usize),
    /// That of the count in `FETCH FIRST (count)`, which has become a `LIMIT`.
    Count,
    /// That of `GROUPING SETS`, within which `()` becomes `rollup()`.
    Sets,
    /// The second of `IN ((`, with its index.
    FirstAfterIn(usize),
    Other,
}

pub fn adapt(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let (mut adapter, mut tokens) = (Adapter::default(), tokens.into_iter().flat_map(split_signs).peekable());
    while let Some(token) = tokens.next() {
        adapter.add(token, tokens.peek().map_or(&Token::EOF, |next| &next.token));
    }
    adapter.tokens
}

/// Only an operator with an unusual character may end in a sign, so `*-+` is three.
fn split_signs(TokenWithSpan { token, span }: TokenWithSpan) -> impl Iterator<Item = TokenWithSpan> {
    let parts = match &token {
        Token::CustomBinaryOperator(text)
            if text.ends_with(['+', '-']) && text.chars().all(|c| "+-*/<>=".contains(c)) && !text.contains("--") =>
        {
            let (operator, signs) = text.split_at(text.trim_end_matches(['+', '-']).len());
            let signs = signs.chars().map(|sign| if sign == '+' { Token::Plus } else { Token::Minus });
            let operator = Tokenizer::new(&PostgreSqlDialect {}, operator).tokenize().ok();
            operator.map(|operator| Vec::from_iter(operator.into_iter().chain(signs)))
        }
        _ => None,
    };
    let whole = parts.is_none().then_some(token);
    whole.into_iter().chain(parts.into_iter().flatten()).map(move |token| TokenWithSpan::new(token, span))
}

pub fn keyword(token: &Token) -> Keyword {
    if let Token::Word(word) = token { word.keyword } else { NoKeyword }
}

fn is_string(token: &Token) -> bool {
    matches!(token, Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_) | Token::DollarQuotedString(_))
}

/// Whether an operator after these tokens has a left operand.
pub fn ends_operand([before, token]: [&Token; 2]) -> bool {
    match token {
        Token::Word(_) if *before == Token::Period => true,
        Token::Word(word) if word.keyword == BY => !matches!(keyword(before), ORDER | GROUP | PARTITION),
        Token::Word(word) => !matches!(
            word.keyword,
            SELECT | DISTINCT | FROM | WHERE | HAVING | ON | AND | OR | NOT | CASE | WHEN | THEN | ELSE
        ),
        Token::Number(..)
        | Token::Placeholder(_)
        | Token::UnicodeStringLiteral(_)
        | Token::RParen
        | Token::RBracket => true,
        other => is_string(other),
    }
}

impl Adapter {
    /// The last tokens, with `EOF` for those before the first.
    fn last<const N: usize>(&self) -> [&Token; N] {
        std::array::from_fn(|index| {
            (self.tokens.len() + index).checked_sub(N).map_or(&Token::EOF, |at| &self.tokens[at].token)
        })
    }

    fn add(&mut self, TokenWithSpan { mut token, span }: TokenWithSpan, next: &Token) {
        use Token::*;
        let (here, count) = (|token| TokenWithSpan::new(token, span), self.tokens.len());
        match (&token, self.last().map(keyword)) {
            // It would drop the precision of `interval(0) '1.6 s'`, but not that of `'1.6 s'::interval(0)`.
            _ if is_string(&token)
                && matches!(self.last(), [word, LParen, Number(..), RParen] if keyword(word) == INTERVAL) =>
            {
                self.tokens.splice(count - 4..count - 4, [here(token), here(DoubleColon)]);
                return;
            }
            // It would take an offset of a frame that starts with a plain string for an interval.
            (
                SingleQuotedString(text),
                [_, _, ROWS | RANGE | GROUPS]
                | [_, ROWS | RANGE | GROUPS, BETWEEN]
                | [_, PRECEDING | FOLLOWING, AND]
                | [CURRENT, ROW, AND],
            ) => {
                token = EscapedStringLiteral(text.clone());
            }
            // These would bind as `=` does, and not as `||` and all other operators do.
            (
                Tilde
                | TildeAsterisk
                | ExclamationMarkTilde
                | ExclamationMarkTildeAsterisk
                | DoubleTilde
                | DoubleTildeAsterisk
                | ExclamationMarkDoubleTilde
                | ExclamationMarkDoubleTildeAsterisk,
                _,
            ) if ends_operand(self.last()) && !matches!(keyword(next), ANY | ALL | SOME) => {
                token = CustomBinaryOperator(token.to_string());
            }
            // It would take the name of an argument before `:=` for a column's.
            (Assignment, _) => token = RArrow,
            // No table inherits from another.
            (Word(word), [.., before])
                if word.keyword == ONLY
                    && matches!(next, Word(_))
                    && (matches!(before, FROM | JOIN | UPDATE) || matches!(self.last(), [Comma | LParen])) =>
            {
                return;
            }
            // It would bind this `NOT` more tightly than anything.
            (LParen, [before, NOT, EXISTS]) if before != IF => {
                self.tokens.insert(count - 1, here(LParen));
                self.open.push(Parenthesis::Ending(vec![here(RParen)]));
            }
            // It would take an operator that follows `= ANY (SELECT ...)` for one on the subquery.
            (LParen, [.., ANY | ALL | SOME])
                if matches!(keyword(next), SELECT | WITH | VALUES)
                    && matches!(self.last(), [Eq | Neq | Lt | LtEq | Gt | GtEq, _]) =>
            {
                self.tokens.push(here(LParen));
                self.open.push(Parenthesis::Ending(vec![here(RParen)]));
            }
            // It would take the `ON` of `SELECT 1 ON CONFLICT` for an alias.
            (Word(word), _) if word.keyword == ON && keyword(next) == CONFLICT && self.is_in_select_list() => {
                self.tokens.extend(["WHERE", "TRUE"].map(|word| here(Token::make_keyword(word))));
            }
            // It takes an empty select list only before `FROM`.
            _ if (token == RParen || keyword(&token) == WHERE)
                && matches!(self.last(), [LParen, word] if keyword(word) == SELECT) =>
            {
                let [from, select] = ["FROM", "SELECT"].map(Token::make_keyword);
                // Twice, so that the row has no column, whose name could hide one of an outer query.
                let open = [from, LParen, select].map(here);
                self.tokens.extend([open.clone(), open].concat());
                self.tokens.extend([Number("1".into(), false), RParen, RParen].map(here));
            }
            // It would end a join before a `NATURAL JOIN` or a `CROSS JOIN`, though its condition is yet to come.
            (Word(word), _)
                if matches!(word.keyword, ON | USING)
                    && let Some(start) = self.start_of_inner_join() =>
            {
                self.tokens.insert(start, TokenWithSpan::new(LParen, self.tokens[start].span));
                self.tokens.push(here(RParen));
            }
            // It doesn't know these two kinds of row locks, which are to be refused like the others.
            (Word(word), [_, _, FOR]) if word.keyword == NO && keyword(next) == KEY => return,
            (Word(word), [_, _, FOR]) if word.keyword == KEY && matches!(keyword(next), UPDATE | SHARE) => return,
            // It takes only a literal or a parameter as this count.
            (LParen, [_, FETCH, FIRST | NEXT]) => {
                self.tokens.pop();
                self.tokens[count - 2].token = Token::make_keyword("LIMIT");
                self.open.push(Parenthesis::Count);
            }
            // It takes the `FOR` of `substring` only after the `FROM`.
            (LParen, [.., SUBSTRING]) => self.open.push(Parenthesis::Substring(None)),
            (Word(word), _)
                if word.keyword == FOR
                    && let Some(Parenthesis::Substring(at)) = self.open.last_mut() =>
            {
                *at = Some(count)
            }
            (Word(word), [.., before])
                if word.keyword == FROM
                    && before != DISTINCT
                    && let Some(innermost @ &mut Parenthesis::Substring(Some(at))) = self.open.last_mut() =>
            {
                *innermost = Parenthesis::Ending(self.tokens.split_off(at));
            }
            (Word(word), [_, TRIM, _]) if word.keyword == FROM && self.last() == [&LParen] => return,
            (LParen, [.., TRIM]) if matches!(keyword(next), LEADING | TRAILING | BOTH) => {
                self.open.push(Parenthesis::Trim(count - 1))
            }
            // It would take any element that starts with a parenthesis for a list. So this is read as a call, as `ROLLUP` is.
            (LParen, [_, GROUPING, SETS]) => {
                self.tokens.pop();
                self.rename(count - 2, "grouping sets");
                self.open.push(Parenthesis::Sets);
            }
            (LParen, _)
                if *next == RParen
                    && matches!((self.open.last(), self.last()), (Some(Parenthesis::Sets), [LParen | Comma])) =>
            {
                self.tokens.push(here(EOF));
                self.rename(count, "rollup");
                self.open.push(Parenthesis::Other);
            }
            (LParen, [_, IN, _]) if self.last() == [&LParen] => self.open.push(Parenthesis::FirstAfterIn(count)),
            (LParen | LBracket, _) => self.open.push(Parenthesis::Other),
            // With a list of arguments, it would forget which end to trim. Without characters before `FROM`, it would fail.
            (Comma, _) => self.trim_as_function(),
            (Word(word), [TRIM, _, LEADING | TRAILING | BOTH])
                if word.keyword == FROM && self.last::<2>()[0] == &LParen =>
            {
                return self.trim_as_function();
            }
            (RParen | RBracket, _) => match self.open.pop() {
                Some(Parenthesis::Ending(tokens)) => self.tokens.extend(tokens),
                Some(Parenthesis::Count) => {
                    self.tokens.extend([RParen, Token::make_keyword("FETCH")].map(here));
                    token = Placeholder(COUNT_IN_LIMIT.into());
                }
                // It would take a subquery at the start of a list for all that follows `IN`.
                Some(Parenthesis::FirstAfterIn(at))
                    if *next != RParen
                        && !matches!(
                            keyword(next),
                            UNION | INTERSECT | EXCEPT | ORDER | LIMIT | OFFSET | FETCH | FOR
                        ) =>
                {
                    self.tokens.insert(at, TokenWithSpan::new(EXPRESSION_MARK.clone(), self.tokens[at].span));
                }
                _ if self.move_exclusion().is_some() => {}
                // It would bind `OPERATOR(pg_catalog.~)` as `LIKE` does. Before `ANY`, it reads only the bare symbol.
                _ if let Some((length, symbol)) = self.operator_so_far() => {
                    self.tokens.truncate(count - length);
                    let is_quantified = matches!(keyword(next), ANY | ALL | SOME);
                    token = if is_quantified { symbol } else { CustomBinaryOperator(symbol.to_string()) };
                }
                _ => {}
            },
            _ => {}
        }
        self.tokens.push(here(token));
    }

    /// The tokens within the open parenthesis and outside any other, from the last one back, each with its index.
    fn of_this_level(&self) -> impl Iterator<Item = (usize, &Token)> {
        let with_depths = self.tokens.iter().map(|it| &it.token).enumerate().rev().scan(0, |depth, (at, token)| {
            *depth += i32::from(*token == Token::RParen) - i32::from(*token == Token::LParen);
            (*depth >= 0 && *token != Token::SemiColon).then_some((*depth, at, token))
        });
        with_depths.filter_map(|(depth, at, token)| (depth == 0).then_some((at, token)))
    }

    /// If the last tokens are a `JOIN` without a condition, and then joins that take none: the index at which its right side starts.
    fn start_of_inner_join(&self) -> Option<usize> {
        let marks = self.of_this_level().filter(|(_, token)| matches!(keyword(token), JOIN | ON | USING | FROM));
        let mut joins = marks.take_while(|(_, token)| keyword(token) == JOIN).enumerate();
        let (inner_count, (at, _)) = joins.find(|(_, (at, _))| {
            let mut before = self.tokens[..*at].iter().rev().map(|it| keyword(&it.token));
            !matches!(before.find(|it| !matches!(it, INNER | LEFT | RIGHT | FULL | OUTER)), Some(NATURAL | CROSS))
        })?;
        (inner_count > 0).then_some(at + 1)
    }

    /// Whether the last clause outside all parentheses is the list of a `SELECT`.
    fn is_in_select_list(&self) -> bool {
        let mut depth = 0;
        let outermost = self.tokens.iter().rev().filter(|it| {
            depth += i32::from(it.token == Token::RParen) - i32::from(it.token == Token::LParen);
            depth == 0
        });
        let clauses =
            [SELECT, INTO, FROM, WHERE, GROUP, HAVING, ORDER, LIMIT, OFFSET, FETCH, VALUES, UNION, INTERSECT, EXCEPT];
        outermost.map(|it| keyword(&it.token)).find(|word| clauses.contains(word)) == Some(SELECT)
    }

    /// If the last tokens are `OPERATOR(` and a symbol of `pg_catalog`: how many they are, and the symbol.
    fn operator_so_far(&self) -> Option<(usize, Token)> {
        let (length, symbol) = match self.last() {
            [word, Token::LParen, Token::Word(schema), Token::Period, symbol]
                if keyword(word) == OPERATOR && schema.value.eq_ignore_ascii_case("pg_catalog") =>
            {
                (5, symbol)
            }
            [.., word, Token::LParen, symbol] if keyword(word) == OPERATOR => (3, symbol),
            _ => return None,
        };
        (!ends_operand([&Token::EOF, symbol])).then(|| (length, symbol.clone()))
    }

    /// If the last tokens are a frame's `EXCLUDE`, which it can't read: makes that the last item of the window's `ORDER BY`, as
    /// a name that no text can have, such as `exclude current row`.
    fn move_exclusion(&mut self) -> Option<()> {
        let length = match self.last().map(keyword) {
            [PRECEDING | FOLLOWING | ROW, EXCLUDE, CURRENT, ROW] | [PRECEDING | FOLLOWING | ROW, EXCLUDE, NO, _] => 3,
            [_, PRECEDING | FOLLOWING | ROW, EXCLUDE, GROUP | TIES] => 2,
            _ => return None,
        };
        let start = self.tokens.len() - length;
        let name = Vec::from_iter(self.tokens[start..].iter().map(|it| it.token.to_string().to_lowercase())).join(" ");
        EXCLUSIONS.contains(&&*name).then_some(())?;
        let (frame, _) = self.of_this_level().find(|(_, token)| matches!(keyword(token), ROWS | RANGE | GROUPS))?;
        let has_order = self.of_this_level().any(|(_, token)| keyword(token) == ORDER);
        let mut item = if has_order { vec![Token::Comma] } else { ["ORDER", "BY"].map(Token::make_keyword).into() };
        item.push(Token::Word(Word { value: name, quote_style: None, keyword: NoKeyword }));
        let span = self.tokens[start].span;
        self.tokens.truncate(start);
        self.tokens.splice(frame..frame, item.into_iter().map(|token| TokenWithSpan::new(token, span)));
        Some(())
    }

    /// Turns the `trim(LEADING` that is open, if one is, into `ltrim(`.
    fn trim_as_function(&mut self) {
        let Some(innermost @ &mut Parenthesis::Trim(at)) = self.open.last_mut() else { return };
        *innermost = Parenthesis::Other;
        let name = match keyword(&self.tokens.remove(at + 2).token) {
            LEADING => "ltrim",
            TRAILING => "rtrim",
            _ => "btrim",
        };
        self.rename(at, name);
    }

    /// Makes a token a word that is no keyword.
    fn rename(&mut self, at: usize, name: &str) {
        self.tokens[at].token = Token::Word(Word { value: name.into(), quote_style: None, keyword: NoKeyword });
    }
}
