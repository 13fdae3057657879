//! Functions of text, in the `C` collation: only ASCII letters have a case, and positions count characters from 1.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use arrow::buffer::OffsetBuffer;
use seamline_core::cancel::checkpoint;
use seamline_core::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::like;
use crate::error::{LIMIT_EXCEEDED, SUBSTRING_ERROR};
use crate::value::Type;
use crate::value::rows::{Rows, check_column, check_value, reader, string_bytes};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Strings {
    /// `||`.
    Append,
    /// `concat_ws`.
    Join,
    Length,
    OctetLength,
    Lower,
    Upper,
    Initcap,
    Substring,
    Left,
    Right,
    Trim {
        start: bool,
        end: bool,
    },
    Pad {
        start: bool,
    },
    Position,
    Replace,
    Translate,
    Repeat,
    Reverse,
    SplitPart,
    StartsWith,
    Ascii,
    Chr,
    /// Of a text and a pattern whose escape character is a backslash.
    Like,
    /// A pattern with this escape character, as one with a backslash.
    Escape,
    /// A pattern of `SIMILAR TO` and its escape, as a regular expression.
    Similar,
    /// `to_hex`.
    Hex,
    Overlay,
    /// Its argument, or an error if that has a character outside ASCII.
    RequireAscii,
    /// Its first argument, or an error if that has a character of the second: a letter or a digit, or another before one.
    RequireNoneOf,
    /// As `RequireAscii`, with an error that blames the encoding.
    RequireSingleBytes,
    /// As `RequireSingleBytes`, but only for text that a `name` may cut in some encoding.
    RequireWholeName,
}

/// Where the character after the first `count` starts.
fn offset(text: &str, count: i64) -> usize {
    let count = count.max(0) as usize;
    if text.as_bytes()[..count.min(text.len())].is_ascii() {
        count.min(text.len())
    } else {
        text.char_indices().nth(count).map_or(text.len(), |(at, _)| at)
    }
}

fn length(text: &str) -> i64 {
    (if text.is_ascii() { text.len() } else { text.chars().count() }) as i64
}

/// The most bytes that a text takes in any of PostgreSQL's encodings.
pub(super) fn most_bytes(text: &str) -> usize {
    text.chars().map(|c| if c.is_ascii() { 1 } else { 4 }).sum()
}

fn unknown_case(c: char) -> Error {
    SqlState::NOT_SUPPORTED.error(format!(
        "the case and class of \"{c}\" in a followed table's collation are not supported; \
         write COLLATE \"C.utf8\" to use Unicode's, or create the table with the option collation = 'C' to use those of \
         the C collation"
    ))
}

fn unknown_bytes(c: char) -> Error {
    SqlState::NOT_SUPPORTED.error(format!(
        "the bytes of \"{c}\" in the encoding of a followed table's database are not supported; use convert_to(text, \
         'UTF8') for those of UTF-8, or create a table in SQL_ASCII with the option collation = 'C' to count characters"
    ))
}

impl Strings {
    pub(super) fn apply<'a>(self, rows: Rows<'a>) -> Result<ArrayRef> {
        match self {
            Self::Append => {
                let [a, b] = [0, 1].map(|side| reader::<&str>(&rows.0[side]));
                rows.texts(
                    |row| Some([a(row)?, b(row)?]),
                    |sides, out| sides.iter().for_each(|side| out.extend_from_slice(side.as_bytes())),
                )
            }
            Self::Join => {
                let parts: Vec<_> = rows.0.iter().map(reader::<&str>).collect();
                let present = |row| parts[1..].iter().filter_map(|part| part(row)).collect::<Vec<_>>();
                rows.each(|row| parts[0](row).map(|separator| join(&present(row), separator)).transpose())
            }
            Self::RequireAscii | Self::RequireSingleBytes | Self::RequireWholeName => {
                rows.map(|text: &'a str| match text.chars().find(|c| !c.is_ascii()) {
                    None => Ok(text),
                    Some(_) if self == Self::RequireWholeName && most_bytes(text) <= 63 => Ok(text),
                    Some(c) if self == Self::RequireAscii => Err(unknown_case(c)),
                    Some(c) => Err(unknown_bytes(c)),
                })
            }
            Self::RequireNoneOf => rows.map2(|text: &'a str, odd: &str| {
                let is_in_word = |at: usize| text.as_bytes()[at..].iter().take(2).any(u8::is_ascii_alphanumeric);
                match text.char_indices().find(|&(at, c)| odd.contains(c) && is_in_word(at)) {
                    None => Ok(text),
                    Some((_, c)) => Err(unknown_case(c)),
                }
            }),
            Self::Length => rows.map(|text| Ok(length(text) as i32)),
            Self::OctetLength => rows.map(|text: &str| Ok(text.len() as i32)),
            Self::Lower => map_bytes(rows.0[0].as_string(), <[u8]>::to_ascii_lowercase),
            Self::Upper => map_bytes(rows.0[0].as_string(), <[u8]>::to_ascii_uppercase),
            Self::Initcap => rows.map(|text: &str| {
                let in_word = [false].into_iter().chain(text.chars().map(|c| c.is_ascii_alphanumeric()));
                let cased =
                    |(c, in_word): (char, bool)| if in_word { c.to_ascii_lowercase() } else { c.to_ascii_uppercase() };
                Ok(text.chars().zip(in_word).map(cased).collect::<String>())
            }),
            Self::Substring if rows.0.len() == 2 => {
                rows.map2(|text: &'a str, start: i32| Ok(&text[offset(text, i64::from(start) - 1)..]))
            }
            Self::Substring => rows.map3(|text: &'a str, start: i32, count: i32| {
                let skipped = i64::from(start) - 1;
                match count {
                    ..0 => Err(SUBSTRING_ERROR.error("negative substring length not allowed")),
                    _ => Ok(&text[offset(text, skipped)..offset(text, skipped + i64::from(count))]),
                }
            }),
            Self::Overlay => rows.map4(|text: &str, new: &str, start: i32, count: i32| {
                if start <= 0 {
                    return Err(SUBSTRING_ERROR.error("negative substring length not allowed"));
                }
                let end = start.checked_add(count).ok_or_else(|| Type::Int.overflow())?;
                Ok([&text[..offset(text, i64::from(start) - 1)], new, &text[offset(text, i64::from(end) - 1)..]]
                    .concat())
            }),
            Self::Left => rows.map2(|text: &'a str, count: i32| {
                Ok(&text[..offset(text, i64::from(count) + if count < 0 { length(text) } else { 0 })])
            }),
            Self::Right => rows.map2(|text: &'a str, count: i32| {
                // PostgreSQL's negation of the least integer wraps, so that nothing is skipped.
                let skipped = if count < 0 { count.wrapping_neg().into() } else { length(text) - i64::from(count) };
                Ok(&text[offset(text, skipped)..])
            }),
            Self::Trim { start, end } => rows.map2(|text: &'a str, unwanted: &str| {
                let is_unwanted = |c| place_of(c, unwanted).is_some();
                Ok(text.trim_start_matches(|c| start && is_unwanted(c)).trim_end_matches(|c| end && is_unwanted(c)))
            }),
            Self::Pad { start } => rows.map3(|text: &str, width: i32, fill: &str| {
                check_value(0, width.max(0) as usize)?;
                let text = &text[..offset(text, width.into())];
                let padding: String =
                    fill.chars().cycle().take((i64::from(width) - length(text)).max(0) as usize).collect();
                Ok(if start { padding + text } else { [text, &padding].concat() })
            }),
            Self::Position => {
                rows.map2(|text: &str, part: &str| Ok(text.find(part).map_or(0, |at| length(&text[..at]) as i32 + 1)))
            }
            Self::Replace => rows.map3(|text: &str, from: &str, to: &str| match from {
                "" => Ok(text.to_owned()),
                _ => check_value(0, text.matches(from).count() * to.len()).map(|()| text.replace(from, to)),
            }),
            Self::Translate => rows.map3(|text: &str, from: &str, to: &str| {
                let translate = |c| place_of(c, from).map_or(Some(c), |index| to.chars().nth(index));
                Ok(text.chars().filter_map(translate).collect::<String>())
            }),
            Self::Repeat => rows.map2(|text: &str, times: i32| {
                check_value(0, text.len() * times.max(0) as usize).map(|()| text.repeat(times.max(0) as usize))
            }),
            Self::Reverse => rows.map(|text: &str| Ok(text.chars().rev().collect::<String>())),
            Self::SplitPart => rows.map3(split_part),
            Self::StartsWith => rows.map2(|text: &str, prefix: &str| Ok(text.starts_with(prefix))),
            Self::Ascii => rows.map(|text: &str| Ok(text.chars().next().map_or(0, |c| c as i32))),
            Self::Chr => rows.map(|code: i32| match char::from_u32(code as u32) {
                _ if code < 0 => Err(SqlState::INVALID_ARGUMENT.error("character number must be positive")),
                None | Some('\0') => Err(LIMIT_EXCEEDED.error(format!("requested character not valid: {code}"))),
                Some(c) => Ok(c.to_string()),
            }),
            Self::Hex => rows.map(|number: i64| Ok(format!("{number:x}"))),
            Self::Like => like::like(rows),
            Self::Escape => rows.map2(like::with_backslashes),
            Self::Similar => rows.map2(like::similar_as_regex),
        }
    }
}

/// Changes the bytes of all `texts` in one pass, which keeps each in its place.
fn map_bytes(texts: &StringArray, map: impl Fn(&[u8]) -> Vec<u8>) -> Result<ArrayRef> {
    texts.iter().flatten().try_for_each(|text| check_value(0, text.len()))?;
    let (first, len) = (texts.value_offsets()[0], string_bytes(texts));
    check_column(len)?;
    let ends = OffsetBuffer::new(texts.value_offsets().iter().map(|end| end - first).collect());
    Ok(Arc::new(StringArray::new(
        ends,
        map(&texts.value_data()[first as usize..][..len]).into(),
        texts.nulls().cloned(),
    )))
}

fn split_part<'a>(text: &'a str, separator: &str, field: i32) -> Result<&'a str> {
    let skipped = (field.unsigned_abs() as usize).saturating_sub(1);
    let part = match field {
        0 => return Err(SqlState::INVALID_ARGUMENT.error("field position must not be zero")),
        _ if separator.is_empty() => (skipped == 0).then_some(text),
        // A search for one character needs no tables.
        1.. if let [byte] = *separator.as_bytes() => text.split(char::from(byte)).nth(skipped),
        1.. => text.split(separator).nth(skipped),
        _ => text.matches(separator).count().checked_sub(skipped).and_then(|at| text.split(separator).nth(at)),
    };
    Ok(part.unwrap_or_default())
}

/// Where a character is in a set of them, counted in characters.
fn place_of(c: char, set: &str) -> Option<usize> {
    checkpoint(set.len());
    set.chars().position(|own| own == c)
}

pub(super) fn join(parts: &[&str], separator: &str) -> Result<String> {
    let separators = separator.len() * parts.len().saturating_sub(1);
    check_value(0, parts.iter().map(|part| part.len()).sum::<usize>() + separators).map(|()| parts.join(separator))
}
