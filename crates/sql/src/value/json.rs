//! `json`, stored as it was written, and `jsonb`, stored as PostgreSQL prints it.
//!
//! Each part of a printed `jsonb` is a printed `jsonb`. So a part is found by skipping over text, and is handed on as
//! it stands, without a tree ever being built.

use std::borrow::Cow;

use seamline_core::cancel::checkpoint;
use seamline_core::{Error, Result};
use serde::de::IgnoredAny;

use super::{Numeric, Type};
use crate::error::{INVALID_TEXT, TOO_COMPLEX, UNTRANSLATABLE_CHARACTER};

/// Each level of nesting costs one more pass over the text inside it.
const MAX_DEPTH: usize = 200;
/// A number is written out in full, so a few bytes could become any number of them.
const MAX_ZEROS: usize = 1 << 20;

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
    pub fn name(self) -> String {
        format!("{self:?}").to_ascii_lowercase()
    }
}

/// Valid JSON, with no space around it.
#[derive(Clone, Copy, Debug)]
pub struct Json<'a>(&'a str);

fn invalid(error: serde_json::Error) -> Error {
    INVALID_TEXT.error(format!("invalid input syntax for type json: {error}"))
}

/// A string, as JSON.
pub fn quote(text: &str) -> String {
    serde_json::to_string(text).expect("writing to memory")
}

/// The array of these values, as `jsonb` prints it.
pub fn array<T: AsRef<str>>(values: impl IntoIterator<Item = T>) -> String {
    let values: Vec<T> = values.into_iter().collect();
    format!("[{}]", values.iter().map(T::as_ref).collect::<Vec<_>>().join(", "))
}

/// The object of these members, as `jsonb` prints it: shorter keys first, and of equal keys the last.
pub fn object<K: AsRef<str>, V: AsRef<str>>(members: impl IntoIterator<Item = (K, V)>) -> String {
    let mut members: Vec<_> = members.into_iter().collect();
    members.reverse();
    members.sort_by(|(a, _), (b, _)| (a.as_ref().len(), a.as_ref()).cmp(&(b.as_ref().len(), b.as_ref())));
    members.dedup_by(|(a, _), (b, _)| a.as_ref() == b.as_ref());
    let members = members.iter().map(|(key, value)| format!("{}: {}", quote(key.as_ref()), value.as_ref()));
    format!("{{{}}}", members.collect::<Vec<_>>().join(", "))
}

impl AsRef<str> for Json<'_> {
    fn as_ref(&self) -> &str {
        self.0
    }
}

impl<'a> Json<'a> {
    pub fn parse(text: &'a str) -> Result<Self> {
        serde_json::from_str::<IgnoredAny>(text).map(|_| Self::stored(text)).map_err(invalid)
    }

    /// Of a text that is known to be valid.
    pub fn stored(text: &'a str) -> Self {
        Self(text.trim_ascii())
    }

    pub fn text(self) -> &'a str {
        self.0
    }

    pub fn kind(self) -> Kind {
        match self.0.as_bytes().first() {
            Some(b'{') => Kind::Object,
            Some(b'[') => Kind::Array,
            Some(b'"') => Kind::String,
            Some(b't' | b'f') => Kind::Boolean,
            Some(b'n') | None => Kind::Null,
            Some(_) => Kind::Number,
        }
    }

    pub fn is_scalar(self) -> bool {
        !matches!(self.kind(), Kind::Array | Kind::Object)
    }

    /// The elements of an array, or the keys and values of an object by turns. A scalar has none.
    pub fn parts(self) -> impl Iterator<Item = Self> {
        let mut rest = if self.is_scalar() { "" } else { &self.0[1..self.0.len() - 1] };
        std::iter::from_fn(move || {
            rest = rest.trim_start_matches([',', ':', ' ', '\t', '\n', '\r']);
            let mut values = serde_json::Deserializer::from_str(rest).into_iter::<IgnoredAny>();
            values.next()?.ok()?;
            checkpoint(size_of::<String>() + values.byte_offset());
            let part;
            (part, rest) = rest.split_at(values.byte_offset());
            Some(Self(part))
        })
    }

    /// The members of an object. Anything else has none.
    pub fn members(self) -> impl Iterator<Item = Result<(Cow<'a, str>, Self)>> {
        let mut parts = self.parts().take_while(move |_| self.kind() == Kind::Object);
        std::iter::from_fn(move || parts.next().zip(parts.next()).map(|(key, value)| Ok((key.unquoted()?, value))))
    }

    /// What a string says; or any other value as it is written.
    pub fn unquoted(self) -> Result<Cow<'a, str>> {
        if self.kind() != Kind::String {
            return Ok(self.0.into());
        } else if !self.0.contains('\\') {
            return Ok(self.0[1..self.0.len() - 1].into());
        }
        match serde_json::from_str::<String>(self.0).map_err(invalid)? {
            text if text.contains('\0') => Err(UNTRANSLATABLE_CHARACTER.error("\\u0000 cannot be converted to text")),
            text => Ok(text.into()),
        }
    }

    /// As `->>` gives it.
    pub fn as_text(self) -> Result<Option<Cow<'a, str>>> {
        (self.kind() != Kind::Null).then(|| self.unquoted()).transpose()
    }

    fn number(self) -> Result<Numeric> {
        Numeric::parse(self.0).unwrap_or_else(|| Err(Type::Numeric.overflow()))
    }

    /// As a `jsonb`.
    pub fn normal(self) -> Result<String> {
        self.normal_within(MAX_DEPTH, &mut 0)
    }

    /// `zeros` counts those that exponents have stood for so far.
    #[recursive::recursive]
    fn normal_within(self, depth: usize, zeros: &mut usize) -> Result<String> {
        let depth = depth.checked_sub(1).ok_or_else(|| TOO_COMPLEX.error("JSON is nested too deeply"))?;
        Ok(match self.kind() {
            Kind::Null | Kind::Boolean => self.0.into(),
            Kind::String => quote(&self.unquoted()?),
            Kind::Number => {
                let printed = self.number()?.to_string();
                *zeros += printed.len().saturating_sub(self.0.len());
                (*zeros <= MAX_ZEROS).then_some(printed).ok_or_else(|| Type::Numeric.overflow())?
            }
            Kind::Array => {
                array(self.parts().map(|part| part.normal_within(depth, zeros)).collect::<Result<Vec<_>>>()?)
            }
            Kind::Object => {
                let members =
                    self.members().map(|it| it.and_then(|(key, value)| Ok((key, value.normal_within(depth, zeros)?))));
                object(members.collect::<Result<Vec<_>>>()?)
            }
        })
    }

    /// Bytes that are equal, and sort, as `jsonb` values do. PostgreSQL puts a lone empty array before all else.
    pub fn key(self) -> Result<Vec<u8>> {
        let mut key = Vec::new();
        if self.0 != "[]" {
            self.append_key(&mut key)?;
        }
        Ok(key)
    }

    #[recursive::recursive]
    fn append_key(self, key: &mut Vec<u8>) -> Result<()> {
        key.push(self.kind() as u8);
        match self.kind() {
            Kind::Null | Kind::Boolean => key.push(u8::from(self.0 == "true")),
            Kind::String => key.extend(self.unquoted()?.bytes().chain([0])),
            Kind::Number => {
                self.number()?.encode(key)?;
                key.truncate(key.len() - Numeric::SCALE_BYTES);
            }
            Kind::Array | Kind::Object => {
                let parts: Vec<_> = self.parts().collect();
                key.extend((parts.len() as u32).to_be_bytes());
                parts.into_iter().try_for_each(|part| part.append_key(key))?;
            }
        }
        Ok(())
    }
}
