//! `json`. A part is found by skipping over the text before it.

use std::borrow::Cow;

use arrow::array::Array;
use seamline_core::Result;
use seamline_core::cancel::checkpoint;
use serde::de::IgnoredAny;

use super::parse::{invalid, string};
use super::{Document, Kind};
use crate::value::rows::Input;

/// Valid JSON, with no space around it.
#[derive(Clone, Copy, Debug)]
pub struct Json<'a>(pub &'a str);

impl<'a> Json<'a> {
    pub fn parse(text: &'a str) -> Result<Self> {
        serde_json::from_str::<IgnoredAny>(text).map(|_| Self::stored(text)).map_err(invalid)
    }

    /// Of a text that is known to be valid.
    pub fn stored(text: &'a str) -> Self {
        Self(text.trim_ascii())
    }
}

impl<'a> Input<'a> for Json<'a> {
    fn reader(array: &'a dyn Array) -> impl Fn(usize) -> Self {
        let text = <&str>::reader(array);
        move |row| Self::stored(text(row))
    }
}

impl<'a> Document<'a> for Json<'a> {
    const IS_BINARY: bool = false;

    fn kind(self) -> Kind {
        match self.0.as_bytes().first() {
            Some(b'{') => Kind::Object,
            Some(b'[') => Kind::Array,
            Some(b'"') => Kind::String,
            Some(b't' | b'f') => Kind::Boolean,
            Some(b'n') | None => Kind::Null,
            Some(_) => Kind::Number,
        }
    }

    fn parts(self) -> impl Iterator<Item = Self> {
        let mut rest = if self.kind().is_scalar() { "" } else { &self.0[1..self.0.len() - 1] };
        std::iter::from_fn(move || {
            rest = rest.trim_start_matches([',', ':', ' ', '\t', '\n', '\r']);
            let mut values = serde_json::Deserializer::from_str(rest).into_iter::<IgnoredAny>();
            values.next()?.ok()?;
            checkpoint(size_of::<Self>() + values.byte_offset());
            let part;
            (part, rest) = rest.split_at(values.byte_offset());
            Some(Self(part))
        })
    }

    /// A key may be repeated, and then the last counts.
    fn member_near(self, key: &str, _: &mut usize) -> Result<Option<Self>> {
        let (mut parts, mut found) = (self.parts().take_while(|_| self.kind() == Kind::Object), None);
        while let Some((own, value)) = parts.next().zip(parts.next()) {
            found = if own.unquoted()? == key { Some(value) } else { found };
        }
        Ok(found)
    }

    fn element(self, place: i32) -> Option<Self> {
        (self.kind() == Kind::Array).then_some(())?;
        let place = i64::from(place) + if place < 0 { self.parts().count() as i64 } else { 0 };
        self.parts().nth(place.try_into().ok()?)
    }

    fn unquoted(self) -> Result<Cow<'a, str>> {
        if self.kind() == Kind::String { string(&mut { self.0 }) } else { Ok(self.0.into()) }
    }

    fn printed(self) -> Cow<'a, str> {
        self.0.into()
    }

    fn checked(self) -> Result<Self> {
        let mut rest = if self.0.contains("\\u") { self.0 } else { "" };
        while let Some(quote) = rest.find('"') {
            rest = &rest[quote..];
            string(&mut rest)?;
        }
        Ok(self)
    }
}
