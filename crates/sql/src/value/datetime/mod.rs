//! Text input of dates, timestamps and intervals, with PostgreSQL's rules for `DateStyle` `ISO, MDY`.
//!
//! Input has no fixed grammar. It is cut into [`Token`]s by their shape, and each token then sets some fields,
//! depending on which are set already. Setting a field twice is an error.

mod interval;
mod timestamp;

use seamline_core::Error;

pub use self::interval::{Qualifier, parse_interval};
pub use self::timestamp::{parse_time, parse_timestamp, parse_timestamp_in};
use super::Type;
use super::time::{Cursor, SECOND};
use crate::error::{DATETIME_OVERFLOW, INTERVAL_OVERFLOW, INVALID_DATETIME, INVALID_ZONE_OFFSET};

/// The most tokens in one value.
const MAX_TOKENS: usize = 25;

/// Why a text is no value.
enum Problem {
    Syntax,
    /// A field is out of its range.
    Overflow,
    /// A zone's offset is out of its range.
    Offset,
    Other(Error),
}

type Parsed<T> = Result<T, Problem>;

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}

impl Problem {
    fn error(self, ty: Type, text: &str) -> Error {
        let name = if matches!(ty, Type::Timestamp | Type::Time) { ty.short_name().into() } else { ty.to_string() };
        match self {
            Self::Syntax => INVALID_DATETIME.error(format!("invalid input syntax for type {name}: \"{text}\"")),
            Self::Overflow if ty == Type::Interval => {
                INTERVAL_OVERFLOW.error(format!("interval field value out of range: \"{text}\""))
            }
            Self::Overflow => DATETIME_OVERFLOW.error(format!("date/time field value out of range: \"{text}\"")),
            Self::Offset => INVALID_ZONE_OFFSET.error(format!("time zone displacement out of range: \"{text}\"")),
            Self::Other(error) => error,
        }
    }
}

fn require(condition: bool, otherwise: Problem) -> Parsed<()> {
    if condition { Ok(()) } else { Err(otherwise) }
}

#[derive(Clone, Copy)]
enum Token<'a> {
    /// Digits with at most one point.
    Number(&'a str),
    /// Digits, a colon, and then digits, colons and points.
    Clock(&'a str),
    /// Parts joined by `-`, `/` or `.`: a date, a zone's name, or an interval's `years-months`.
    Joined(&'a str),
    /// A sign, as 1 or -1, and the number or clock after it.
    Signed(i64, &'a str),
    Word(&'a str),
    /// A sign and a word, such as `-infinity`.
    SignedWord(i64, &'a str),
}

/// Cuts a text into tokens. `is_keyword` tells `T` in `T12:00`, which ends at the digit, from `EST` in `EST5EDT`.
fn tokenize(text: &str, is_keyword: fn(&str) -> bool) -> Parsed<Vec<Token<'_>>> {
    let (mut rest, mut tokens) = (Cursor(text), Vec::with_capacity(4));
    loop {
        rest.take(|byte| byte.is_ascii_punctuation() && !b"+-.".contains(&byte) || is_space(byte));
        let start = rest.0;
        let taken = |rest: &Cursor| &start[..start.len() - rest.0.len()];
        let token = match rest.peek() {
            None => return Ok(tokens),
            Some(b'0'..=b'9') => {
                let kind = after_digits(&mut rest);
                kind(taken(&rest))
            }
            Some(b'.') => {
                rest.fraction();
                Token::Number(taken(&rest))
            }
            Some(b'+' | b'-') => {
                let sign = rest.sign();
                rest.take(is_space);
                match rest.peek() {
                    Some(b'0'..=b'9') => Token::Signed(sign, rest.take(|byte| b"0123456789:.-".contains(&byte))),
                    Some(byte) if byte.is_ascii_alphabetic() => Token::SignedWord(sign, rest.letters()),
                    _ => return Err(Problem::Syntax),
                }
            }
            Some(byte) if byte.is_ascii_alphabetic() => {
                let word = rest.letters();
                match rest.peek() {
                    Some(b'+' | b'0'..=b'9') if is_keyword(word) => Token::Word(word),
                    Some(b'-' | b'/' | b'.' | b'+' | b'0'..=b'9') => {
                        rest.take(|byte| byte.is_ascii_alphanumeric() || b"+-/_.:".contains(&byte));
                        Token::Joined(taken(&rest))
                    }
                    _ => Token::Word(word),
                }
            }
            Some(_) => return Err(Problem::Syntax),
        };
        require(tokens.len() < MAX_TOKENS, Problem::Syntax)?;
        tokens.push(token);
    }
}

fn is_space(byte: u8) -> bool {
    byte.is_ascii_whitespace() || byte == 0x0b
}

/// Takes a token that starts with a digit, and returns its kind.
fn after_digits<'a>(rest: &mut Cursor) -> fn(&'a str) -> Token<'a> {
    rest.digits();
    match rest.peek() {
        Some(b':') => {
            rest.take(|byte| byte.is_ascii_digit() || b":.".contains(&byte));
            Token::Clock
        }
        Some(separator @ (b'-' | b'/' | b'.')) => {
            rest.0 = &rest.0[1..];
            if rest.digits().is_empty() {
                rest.take(|byte| byte.is_ascii_alphanumeric() || byte == separator);
            } else if rest.peek() == Some(separator) {
                rest.take(|byte| byte.is_ascii_digit() || byte == separator);
            } else if separator == b'.' {
                return Token::Number;
            }
            Token::Joined
        }
        _ => Token::Number,
    }
}

/// An integer that may have a sign. Without digits it is 0, and nothing is taken.
fn integer<T: TryFrom<i128>>(rest: &mut Cursor) -> Parsed<T> {
    let start = rest.0;
    let (sign, digits) = (rest.sign(), rest.digits());
    if digits.is_empty() {
        rest.0 = start;
    }
    let magnitude = digits.bytes().fold(0i128, |sum, digit| (sum * 10 + i128::from(digit - b'0')).min(1 << 64));
    (i128::from(sign) * magnitude).try_into().map_err(|_| Problem::Overflow)
}

/// The fraction of a second that is next, if any, in microseconds.
fn fraction_micros(rest: &mut Cursor) -> i64 {
    (rest.fraction() * 1e6).round_ties_even() as i64
}

/// The hours, minutes and microseconds of `h:m`, `h:m:s.f` or `m:s.f`. With `is_short`, two numbers are `m:s`.
fn clock(text: &str, is_short: bool) -> Parsed<[i64; 3]> {
    let mut rest = Cursor(text);
    let first: i64 = integer(&mut rest)?;
    require(rest.eat(":"), Problem::Syntax)?;
    let second = i64::from(integer::<i32>(&mut rest)?);
    let [hours, minutes, seconds] = match rest.peek() {
        None if !is_short => [first, second, 0],
        _ if rest.eat(":") => [first, second, integer::<i32>(&mut rest)?.into()],
        _ => [0, first, second],
    };
    let fraction = fraction_micros(&mut rest);
    require(rest.0.is_empty(), Problem::Syntax)?;
    require((0..60).contains(&minutes) && (0..=60).contains(&seconds), Problem::Overflow)?;
    Ok([hours, minutes, seconds * SECOND + fraction])
}
