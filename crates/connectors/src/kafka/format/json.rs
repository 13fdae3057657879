//! JSON, taken apart one level at a time. Values stay the text that they were, so no number loses a digit.

use std::borrow::Cow;

use seamline_sql::Type;
use serde::de::IgnoredAny;
use serde_json::Deserializer;

use super::record::Reason;

/// How a sink writes a `json` or `jsonb` value that is JSON's null. To any other reader, it is the same as the `null` for SQL's NULL.
///
/// No writer that indents or aligns alternates spaces and tabs like this. Unlike a header, the mark stays with a rejected message.
pub const NULL_VALUE: &str = "null \t \t\t  \t";

/// Whether an `item` for this type is a [`NULL_VALUE`]. It must be a slice of the object or the array `whole`.
pub fn is_null_value(ty: Type, item: &str, whole: &str) -> bool {
    let from_item_on = || whole.get(item.as_ptr().addr().wrapping_sub(whole.as_ptr().addr())..);
    matches!(ty, Type::Json | Type::Jsonb) && from_item_on().is_some_and(|text| text.starts_with(NULL_VALUE))
}

/// Calls `each` with the name and the text of every member of an object.
pub fn members<'a>(object: &'a str, mut each: impl FnMut(&str, &'a str) -> Result<(), Reason>) -> Result<(), Reason> {
    items(object, ['{', '}'], |rest| {
        let name = string(value(rest).filter(|name| name.starts_with('"')).ok_or_else(|| flaw(object))?)?;
        *rest = rest.trim_start_matches(is_space).strip_prefix(':').ok_or_else(|| flaw(object))?;
        each(&name, value(rest).ok_or_else(|| flaw(object))?)
    })
}

/// The same, with every element of an array.
pub fn elements<'a>(array: &'a str, mut each: impl FnMut(&'a str) -> Result<(), Reason>) -> Result<(), Reason> {
    items(array, ['[', ']'], |rest| each(value(rest).ok_or_else(|| flaw(array))?))
}

/// The texts of some members of an object. One that is null counts as absent.
pub fn pick<'a, const N: usize>(object: &'a str, names: [&str; N]) -> Result<[Option<&'a str>; N], Reason> {
    let mut picked = [None; N];
    members(object, |name, value| {
        if let Some(at) = names.iter().position(|wanted| *wanted == name) {
            picked[at] = Some(value).filter(|value| *value != "null");
        }
        Ok(())
    })?;
    Ok(picked)
}

/// Whether a text is an object with this member.
pub fn has_member(object: &str, wanted: &str) -> bool {
    let mut is_found = false;
    let members = members(object, |name, _| {
        is_found |= name == wanted;
        Ok(())
    });
    members.is_ok() && is_found
}

/// Some writers put that mark before an object. In a key of plain text, it is part of the key.
pub fn without_byte_order_mark(text: &str) -> &str {
    text.strip_prefix('\u{feff}').filter(|rest| begins_as_object(rest)).unwrap_or(text)
}

/// Whether a message's key is meant as JSON, and not as plain text.
pub fn is_key(text: &str) -> bool {
    is_scalar(text) || begins_as_object(text)
}

/// Whether a text begins as a string does, or is one number and nothing else.
pub fn is_scalar(mut text: &str) -> bool {
    text.starts_with('"')
        || text.starts_with(|c: char| c == '-' || c.is_ascii_digit()) && value(&mut text).is_some() && text.is_empty()
}

/// Whether a text is an object, or may be a damaged one: its brace is followed by a name, by the closing brace alone, or by nothing.
fn begins_as_object(text: &str) -> bool {
    let inside = text.trim_matches(is_space).strip_prefix('{').map(|rest| rest.trim_start_matches(is_space));
    inside.is_some_and(|rest| rest.starts_with('"') || matches!(rest, "}" | ""))
}

/// What a string says, given its text.
pub fn string(text: &str) -> Result<Cow<'_, str>, Reason> {
    match text.strip_prefix('"').and_then(|text| text.strip_suffix('"')) {
        Some(plain) if !plain.bytes().fold(false, |found, byte| found | (byte == b'\\')) => Ok(plain.into()),
        _ => serde_json::from_str::<String>(text).map(Cow::from).map_err(|error| format!("invalid JSON: {error}")),
    }
}

/// Has `item` take each item off the text between two brackets.
fn items<'a>(
    text: &'a str,
    [open, close]: [char; 2],
    mut item: impl FnMut(&mut &'a str) -> Result<(), Reason>,
) -> Result<(), Reason> {
    let inside = text.trim_matches(is_space).strip_prefix(open).and_then(|text| text.strip_suffix(close));
    let mut rest = inside.ok_or_else(|| flaw(text))?.trim_matches(is_space);
    if rest.is_empty() {
        return Ok(());
    }
    loop {
        item(&mut rest)?;
        if rest.is_empty() {
            return Ok(());
        }
        rest = rest.trim_start_matches(is_space).strip_prefix(',').ok_or_else(|| flaw(text))?;
    }
}

/// Takes one valid value off the front.
fn value<'a>(rest: &mut &'a str) -> Option<&'a str> {
    let text = rest.trim_start_matches(is_space);
    let mut values = Deserializer::from_str(text).into_iter::<IgnoredAny>();
    values.next()?.ok()?;
    let value;
    (value, *rest) = text.split_at(values.byte_offset());
    Some(value)
}

fn is_space(char: char) -> bool {
    matches!(char, ' ' | '\t' | '\n' | '\r')
}

#[cold]
fn flaw(text: &str) -> Reason {
    match serde_json::from_str::<IgnoredAny>(text) {
        Ok(_) => "expected a JSON object".into(),
        Err(error) => format!("invalid JSON: {error}"),
    }
}
