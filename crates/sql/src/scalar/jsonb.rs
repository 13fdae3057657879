//! The tests and changes that only `jsonb` has.

use recursive::recursive;
use seamline_core::{Error, Result, SqlState};

use crate::error::{INVALID_TEXT, NULL_NOT_ALLOWED};
use crate::value::array::Item;
use crate::value::json::{Document, Jsonb, Kind};

pub fn wrong(message: &str) -> Error {
    SqlState::INVALID_ARGUMENT.error(message)
}

/// A step of a path, as a place in an array.
pub fn place_of(step: &str) -> Option<i32> {
    step.trim_ascii_start().parse().ok()
}

/// `@>`. Only at the top does an array contain a lone scalar.
pub fn contains(whole: Jsonb, part: Jsonb) -> bool {
    match part.kind().is_scalar() && whole.kind() == Kind::Array {
        true => whole.parts().any(|own| contains_alike(own, part)),
        false => contains_alike(whole, part),
    }
}

#[recursive]
fn contains_alike(whole: Jsonb, part: Jsonb) -> bool {
    match part.kind() {
        kind if kind != whole.kind() => false,
        Kind::Array => part.parts().all(|part| whole.parts().any(|own| contains_alike(own, part))),
        Kind::Object => {
            part.members().all(|(key, part)| member(whole, key.text()).is_some_and(|own| contains_alike(own, part)))
        }
        Kind::Number if whole.0 != part.0 => whole.key() == part.key(),
        _ => whole.0 == part.0,
    }
}

fn member<'a>(value: Jsonb<'a>, key: &str) -> Option<Jsonb<'a>> {
    value.member(key).ok().flatten()
}

fn is_string(value: Jsonb, text: &str) -> bool {
    value.kind() == Kind::String && value.text() == text
}

/// `?`.
pub fn has(value: Jsonb, key: &str) -> bool {
    match value.kind() {
        Kind::Object => member(value, key).is_some(),
        Kind::Array => value.parts().any(|part| is_string(part, key)),
        _ => is_string(value, key),
    }
}

pub fn concatenate(a: Jsonb, b: Jsonb) -> Result<Vec<u8>> {
    if (a.kind(), b.kind()) == (Kind::Object, Kind::Object) {
        return Jsonb::object(a.members().chain(b.members()));
    }
    Jsonb::array(
        &[a, b].map(|side| if side.kind() == Kind::Array { side.parts().collect() } else { vec![side] }).concat(),
    )
}

pub fn without_keys(value: Jsonb, keys: &[Item]) -> Result<Vec<u8>> {
    let is_kept = |key: &Jsonb| {
        seamline_core::cancel::checkpoint(keys.len());
        !keys.iter().flatten().any(|gone| is_string(*key, gone))
    };
    match value.kind() {
        Kind::Array => Jsonb::array(&Vec::from_iter(value.parts().filter(is_kept))),
        Kind::Object => Jsonb::object(value.members().filter(|(key, _)| is_kept(key))),
        _ => Err(wrong("cannot delete from scalar")),
    }
}

/// With `new` at the end of `path`, or with nothing there. If the last step leads nowhere, `create` adds it.
#[recursive]
pub fn change(value: Jsonb, path: &[Item], new: Option<Jsonb>, create: bool) -> Result<Vec<u8>> {
    let Some((step, rest)) = path.split_first() else { return Ok(value.0.into()) };
    let step = step.as_deref().ok_or_else(|| NULL_NOT_ALLOWED.error("path element is null"))?;
    let written = || new.map(|new| new.0.to_vec());
    let changed = |old: Option<Jsonb>| match old {
        Some(_) if rest.is_empty() => Ok(written()),
        Some(old) => change(old, rest, new, create).map(Some),
        None => Ok(written().filter(|_| create && rest.is_empty())),
    };
    match value.kind() {
        Kind::Object => {
            let (key, own) = (Jsonb::string(step), changed(member(value, step))?);
            let others = value.members().filter(|(key, _)| !is_string(*key, step));
            Jsonb::object(others.chain(own.as_deref().map(|own| (Jsonb(&key), Jsonb(own)))))
        }
        Kind::Array => {
            let not_a_place = || INVALID_TEXT.error(format!("path element is not an integer: \"{step}\""));
            let (place, mut parts) = (place_of(step).ok_or_else(not_a_place)?, Vec::from_iter(value.parts()));
            let (old, from_start) =
                (value.element(place), i64::from(place) + if place < 0 { parts.len() as i64 } else { 0 });
            let (own, at) = (changed(old)?, from_start.clamp(0, parts.len() as i64) as usize);
            parts.splice(at..at + usize::from(old.is_some()), own.as_deref().map(Jsonb));
            Jsonb::array(&parts)
        }
        _ => Ok(value.0.into()),
    }
}

#[recursive]
pub fn strip_nulls(value: Jsonb) -> Result<Vec<u8>> {
    match value.kind() {
        Kind::Array => {
            let stripped = value.parts().map(strip_nulls).collect::<Result<Vec<_>>>()?;
            Jsonb::array(&Vec::from_iter(stripped.iter().map(|part| Jsonb(part))))
        }
        Kind::Object => {
            let kept = value.members().filter(|(_, value)| value.kind() != Kind::Null);
            let stripped = kept.map(|(key, value)| Ok((key, strip_nulls(value)?))).collect::<Result<Vec<_>>>()?;
            Jsonb::object(stripped.iter().map(|(key, value)| (*key, Jsonb(value))))
        }
        _ => Ok(value.0.into()),
    }
}
