//! `json`, stored as it was written, and `jsonb`, stored in a binary form with an index in each array and object.
//!
//! In both, each part of a value is a slice of it that is a value in its own right. So no tree is ever built.

mod binary;
mod nested;
mod parse;
mod text;

use std::borrow::Cow;
use std::fmt::Write;

use seamline_core::Result;

pub use self::binary::Jsonb;
pub use self::nested::jsonb_of_nested;
pub use self::parse::parse_jsonb;
pub use self::text::Json;

/// In the order in which `jsonb` sorts them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Null = 1,
    String,
    Number,
    Boolean,
    Array,
    Object,
}

impl Kind {
    /// As `jsonb_typeof` has it.
    pub fn name(self) -> &'static str {
        ["null", "string", "number", "boolean", "array", "object"][self as usize - 1]
    }

    pub fn is_scalar(self) -> bool {
        !matches!(self, Self::Array | Self::Object)
    }
}

/// What can be asked of both types.
pub trait Document<'a>: Copy {
    /// Whether it is `jsonb`.
    const IS_BINARY: bool;

    fn kind(self) -> Kind;

    /// The elements of an array, or the keys and values of an object by turns. A scalar has none.
    fn parts(self) -> impl Iterator<Item = Self>;

    /// The value of a key, if this is an object that has it.
    fn member(self, key: &str) -> Result<Option<Self>> {
        self.member_near(key, &mut { usize::MAX })
    }

    /// The same, given a `guess` at the key's place, which it updates. A column's objects mostly have the same keys.
    fn member_near(self, key: &str, guess: &mut usize) -> Result<Option<Self>>;

    /// The element at this place, if this is an array that has it. Places count from 0, or from -1 at the end.
    fn element(self, place: i32) -> Option<Self>;

    /// What a string says; or any other value as it is printed.
    fn unquoted(self) -> Result<Cow<'a, str>>;

    fn printed(self) -> Cow<'a, str>;

    /// Itself, unless one of its strings has an escape that is no character of a text.
    fn checked(self) -> Result<Self> {
        Ok(self)
    }

    /// As `->>` gives it.
    fn as_text(self) -> Result<Option<Cow<'a, str>>> {
        (self.kind() != Kind::Null).then(|| self.unquoted()).transpose()
    }
}

/// A string, as JSON.
pub fn quote(text: &str) -> String {
    let mut out = String::with_capacity(text.len() + 2);
    push_quoted(text, &mut out);
    out
}

pub fn push_quoted(mut text: &str, out: &mut String) {
    out.push('"');
    while let Some(at) = text.bytes().position(|byte| byte < b' ' || byte == b'"' || byte == b'\\') {
        let byte = text.as_bytes()[at];
        let _ = match b"\"\\\x08\x0c\n\r\t".iter().position(|&short| short == byte) {
            Some(short) => write!(out, "{}\\{}", &text[..at], char::from(b"\"\\bfnrt"[short])),
            None => write!(out, "{}\\u{byte:04x}", &text[..at]),
        };
        text = &text[at + 1..];
    }
    out.extend([text, "\""]);
}
