//! JSON text to `jsonb`, in one pass.

use std::borrow::Cow;
use std::fmt::Display;

use recursive::recursive;
use seamline_core::{Error, Result};

use super::Kind;
use super::binary::{Jsonb, write_array, write_object};
use crate::error::{INVALID_TEXT, TOO_COMPLEX, UNTRANSLATABLE_CHARACTER};
use crate::value::Numeric;
use crate::value::rows::{check_column, check_value};
use crate::value::time::Cursor;

/// The most levels of nesting. Each costs one more copy of what is inside it.
const MAX_DEPTH: usize = 200;

pub(super) fn invalid(why: impl Display) -> Error {
    INVALID_TEXT.error(format!("invalid input syntax for type json: {why}"))
}

/// The stored form of a JSON text.
pub fn parse_jsonb(text: &str) -> Result<Vec<u8>> {
    let [out, scratch] = [(); 2].map(|()| Vec::with_capacity(text.len()));
    let mut parser = Parser { rest: text, out, starts: Vec::with_capacity(32), scratch };
    parser.value(0)?;
    if parser.peek().is_some() { Err(parser.unexpected("the end")) } else { Ok(parser.out) }
}

struct Parser<'a> {
    rest: &'a str,
    /// The finished parts of the arrays and objects that are open.
    out: Vec<u8>,
    /// Where in `out` each of those parts starts.
    starts: Vec<usize>,
    scratch: Vec<u8>,
}

impl Parser<'_> {
    fn peek(&mut self) -> Option<u8> {
        while let Some(b' ' | b'\t' | b'\n' | b'\r') = self.rest.bytes().next() {
            self.rest = &self.rest[1..];
        }
        self.rest.bytes().next()
    }

    fn eat(&mut self, byte: u8) -> bool {
        let found = self.peek() == Some(byte);
        self.rest = &self.rest[found.into()..];
        found
    }

    fn expect(&mut self, byte: u8) -> Result<()> {
        if self.eat(byte) { Ok(()) } else { Err(self.unexpected(format_args!("\"{}\"", char::from(byte)))) }
    }

    /// The error for the token that is next. PostgreSQL reads that first, so an error within it has precedence.
    fn unexpected(&mut self, wanted: impl Display) -> Error {
        let own = (self.peek() == Some(b'"')).then(|| string(&mut self.rest).err()).flatten();
        own.unwrap_or_else(|| invalid(format_args!("expected {wanted}")))
    }

    fn value(&mut self, depth: usize) -> Result<()> {
        let (kind, text) = match self.peek() {
            Some(b'[') => return self.container(Kind::Array, depth + 1),
            Some(b'{') => return self.container(Kind::Object, depth + 1),
            Some(b'"') => (Kind::String, string(&mut self.rest)?),
            _ => {
                let is_part = |byte: u8| byte.is_ascii_alphanumeric() || b"+-._".contains(&byte);
                let word;
                (word, self.rest) = self.rest.split_at(Cursor(self.rest).take(is_part).len());
                match word {
                    "null" => (Kind::Null, word.into()),
                    "true" | "false" => (Kind::Boolean, word.into()),
                    _ => (Kind::Number, number(word)?),
                }
            }
        };
        check_value(self.out.len(), 1 + text.len())?;
        self.out.push(kind as u8);
        self.out.extend_from_slice(text.as_bytes());
        Ok(())
    }

    #[recursive]
    fn container(&mut self, kind: Kind, depth: usize) -> Result<()> {
        if depth > MAX_DEPTH {
            return Err(TOO_COMPLEX.error("JSON is nested too deeply"));
        }
        self.rest = &self.rest[1..];
        let (first, start, close) = (self.starts.len(), self.out.len(), if kind == Kind::Array { b']' } else { b'}' });
        while !self.eat(close) {
            if self.starts.len() > first {
                self.expect(b',')?;
            }
            check_column(self.starts.len() * 4 * size_of::<usize>())?;
            if kind == Kind::Object {
                self.starts.push(self.out.len());
                (self.peek() == Some(b'"')).then_some(()).ok_or_else(|| invalid("expected a key"))?;
                self.value(depth).and_then(|()| self.expect(b':'))?;
            }
            self.starts.push(self.out.len());
            self.value(depth)?;
        }
        self.starts.push(self.out.len());
        let (starts, out) = (&self.starts[first..], &self.out);
        let part = |index: usize| Jsonb(&out[starts[index]..starts[index + 1]]);
        self.scratch.clear();
        match kind {
            Kind::Array => write_array((0..starts.len() - 1).map(part), &mut self.scratch)?,
            _ => write_object((0..starts.len() / 2).map(|at| (part(2 * at), part(2 * at + 1))), &mut self.scratch)?,
        }
        self.starts.truncate(first);
        self.out.truncate(start);
        self.out.extend_from_slice(&self.scratch);
        Ok(())
    }
}

/// A number as `numeric` prints it.
pub(super) fn number(word: &str) -> Result<Cow<'_, str>> {
    let mut rest = Cursor(word);
    let (is_negative, whole) = (rest.eat("-"), rest.digits());
    let is_valid = (whole == "0" || whole.starts_with(|c| c != '0')) && !(rest.eat(".") && rest.digits().is_empty());
    if is_valid && rest.0.is_empty() && !(is_negative && whole == "0") && word.len() < 1000 {
        return Ok(word.into());
    }
    let number = Numeric::parse(word).filter(|_| is_valid);
    Ok(number.ok_or_else(|| invalid(format_args!("token \"{word}\" is invalid")))??.to_string().into())
}

/// Takes the string that `rest` starts with, and returns what it says.
pub(super) fn string<'a>(rest: &mut &'a str) -> Result<Cow<'a, str>> {
    let mut said = Cow::Borrowed("");
    *rest = &rest[1..];
    loop {
        let end = rest.bytes().position(|byte| byte < b' ' || byte == b'"' || byte == b'\\');
        let end = end.ok_or_else(|| invalid("a string has no end"))?;
        said += &rest[..end];
        let special = rest.as_bytes()[end];
        *rest = &rest[end + 1..];
        match special {
            b'"' => return Ok(said),
            b'\\' => said.to_mut().push(escape(rest)?),
            _ => return Err(invalid("a control character must be escaped")),
        }
    }
}

/// Takes what follows a backslash.
fn escape(rest: &mut &str) -> Result<char> {
    let bad = || invalid("an escape is invalid");
    if let Some(short) = rest.bytes().next().and_then(|next| b"\"\\/bfnrt".iter().position(|&own| own == next)) {
        *rest = &rest[1..];
        return Ok(b"\"\\/\x08\x0c\n\r\t"[short].into());
    }
    let mut unit = |start: &str| {
        let digits;
        (digits, *rest) = rest.strip_prefix(start)?.split_at_checked(4)?;
        u16::from_str_radix(digits, 16).ok().filter(|_| !digits.starts_with('+'))
    };
    let units = match unit("u").ok_or_else(bad)? {
        0 => return Err(UNTRANSLATABLE_CHARACTER.error("\\u0000 cannot be converted to text")),
        high @ 0xd800..0xdc00 => [high, unit("\\u").ok_or_else(bad)?],
        only => [only, 0],
    };
    char::decode_utf16(units).next().and_then(Result::ok).ok_or_else(bad)
}
