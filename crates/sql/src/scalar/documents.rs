//! Functions of `json` and `jsonb`.

use arrow::array::ArrayRef;
use recursive::recursive;
use seamline_core::{Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::error::{INVALID_TEXT, NULL_NOT_ALLOWED};
use crate::value::array::{self, Item};
use crate::value::json::{self, Json, Kind};
use crate::value::rows::{Rows, reader};
use crate::value::{Foreign, Type};

/// Those that find parts give them as JSON, or as text if that is the type of their result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Documents {
    /// `->` and `->>` with a key.
    Member,
    /// `->` and `->>` with a position.
    Element,
    /// `#>` and `#>>`.
    Path,
    Contains,
    /// `?`.
    Has,
    /// `?|` and `?&`.
    HasOf {
        all: bool,
    },
    Concatenate,
    /// `-` with an array of keys.
    WithoutKeys,
    /// `-` with a position.
    WithoutElement,
    /// `#-`.
    WithoutPath,
    /// `jsonb_set`.
    Set,
    StripNulls,
    Kind,
    Length,
    /// An array of the elements of a JSON array.
    Elements,
    /// An array of the keys of an object.
    Keys,
    /// An array of its values.
    Values,
    /// Any value as `json`.
    From,
    /// An object of text keys and `json` values, by turns.
    Object,
    /// An array of `json` values.
    Array,
}

fn wrong(message: &str) -> seamline_core::Error {
    SqlState::INVALID_ARGUMENT.error(message)
}

impl Documents {
    pub(super) fn apply<'a>(self, first: Type, rows: Rows<'a>) -> Result<ArrayRef> {
        let as_text = rows.1.element().unwrap_or(rows.1) == Type::Text;
        let shown = move |part: Json<'a>| if as_text { part.as_text() } else { Ok(Some(part.text().into())) };
        let found = |part: Option<Json<'a>>| Ok(part.map(shown).transpose()?.flatten().map(String::from));
        let list = |parts: Vec<Json<'a>>| array::join(parts.into_iter().map(shown).collect::<Result<Vec<_>>>()?);
        match self {
            Self::Member => rows.find(|value, key: &str| found(member(value, key)?)),
            Self::Element => rows.find(|value: Json<'a>, place: i32| match value.is_scalar() && first == Type::Jsonb {
                // PostgreSQL keeps a lone scalar as an array of one.
                true => found(matches!(place, 0 | -1).then_some(value)),
                false => found(element(value, place)),
            }),
            Self::Path => rows.find(|value, path: &str| found(follow(value, &array::split(path)?)?)),
            Self::Contains => {
                rows.map2(|whole: Json, part: Json| match part.is_scalar() && whole.kind() == Kind::Array {
                    true => any(whole.parts(), |own| contains(own, part)),
                    false => contains(whole, part),
                })
            }
            Self::Has => rows.map2(has),
            Self::HasOf { all } => rows.map2(|value, keys: &str| {
                Ok(any(array::split(keys)?.into_iter().flatten(), |key| Ok(has(value, &key)? != all))? != all)
            }),
            Self::Concatenate => rows.map2(concatenate),
            Self::WithoutKeys => rows.map2(|value, keys: &str| without_keys(value, &array::split(keys)?)),
            Self::WithoutElement => rows.map2(|value: Json, place: i32| match value.kind() {
                Kind::Array => change(value, &[Some(place.to_string().into())], None, false),
                Kind::Object => Err(wrong("cannot delete from object using integer index")),
                _ => Err(wrong("cannot delete from scalar")),
            }),
            Self::WithoutPath => rows.map2(|value: Json, path: &str| match value.is_scalar() {
                true => Err(wrong("cannot delete path in scalar")),
                false if value.parts().next().is_none() => Ok(value.text().into()),
                false => change(value, &array::split(path)?, None, false),
            }),
            Self::Set => {
                let (values, paths) = (reader::<Json>(&rows.0[0]), reader::<&str>(&rows.0[1]));
                let (news, creates) = (reader::<Json>(&rows.0[2]), reader::<bool>(&rows.0[3]));
                rows.each(|row| match values(row).zip(paths(row)).zip(news(row).zip(creates(row))) {
                    None => Ok(None),
                    Some(((value, _), _)) if value.is_scalar() => Err(wrong("cannot set path in scalar")),
                    Some(((value, _), (_, false))) if value.parts().next().is_none() => Ok(Some(value.text().into())),
                    Some(((value, path), (new, create))) => {
                        change(value, &array::split(path)?, Some(new), create).map(Some)
                    }
                })
            }
            Self::StripNulls => rows.map(strip_nulls),
            Self::Kind => rows.map(|value: Json| Ok(value.kind().name())),
            Self::Length => rows.map(|value| Ok(parts_of(value, Kind::Array)?.len() as i32)),
            Self::Elements => rows.map(|value| list(parts_of(value, Kind::Array)?)),
            Self::Keys | Self::Values => rows.map(|value| {
                list(
                    parts_of(value, Kind::Object)?.into_iter().skip((self == Self::Values).into()).step_by(2).collect(),
                )
            }),
            Self::From => rows.each(|row| first.to_text(&rows.0[0], row).map(|text| from(first, &text)).transpose()),
            Self::Object | Self::Array => {
                let parts: Vec<_> = rows.0.iter().map(reader::<&str>).collect();
                rows.each(|row| {
                    let value = |index: usize| parts[index](row).unwrap_or("null");
                    if self == Self::Array {
                        return Ok(Some(json::array((0..parts.len()).map(value))));
                    }
                    let members = (0..parts.len()).step_by(2).map(|index| {
                        let key = parts[index](row).ok_or_else(|| wrong("the key of an object must not be null"))?;
                        Ok(format!("{} : {}", json::quote(key), value(index + 1)))
                    });
                    Ok(Some(format!("{{{}}}", members.collect::<Result<Vec<_>>>()?.join(", "))))
                })
            }
        }
    }
}

fn any<T>(items: impl IntoIterator<Item = T>, test: impl FnMut(T) -> Result<bool>) -> Result<bool> {
    items.into_iter().map(test).find(|result| *result != Ok(false)).unwrap_or(Ok(false))
}

fn parts_of(value: Json<'_>, kind: Kind) -> Result<Vec<Json<'_>>> {
    match value.kind() {
        own if own == kind => Ok(value.parts().collect()),
        own => Err(wrong(&format!("expected a JSON {}, but found a JSON {}", kind.name(), own.name()))),
    }
}

/// A `json` may repeat a key, and then the last counts.
fn member<'a>(value: Json<'a>, key: &str) -> Result<Option<Json<'a>>> {
    value.members().try_fold(None, |found, next| next.map(|(own, value)| (own == key).then_some(value).or(found)))
}

/// From 0 at the start, or from -1 at the end.
fn element(value: Json<'_>, place: i32) -> Option<Json<'_>> {
    (value.kind() == Kind::Array).then_some(())?;
    let place = i64::from(place) + if place < 0 { value.parts().count() as i64 } else { 0 };
    value.parts().nth(place.try_into().ok()?)
}

fn follow<'a>(value: Json<'a>, path: &[Item]) -> Result<Option<Json<'a>>> {
    path.iter().try_fold(Some(value), |value, step| match value.zip(step.as_deref()) {
        Some((value, step)) if value.kind() == Kind::Array => Ok(step.parse().ok().and_then(|at| element(value, at))),
        Some((value, step)) => member(value, step),
        None => Ok(None),
    })
}

#[recursive]
fn contains(whole: Json, part: Json) -> Result<bool> {
    let lacks = match part.kind() {
        kind if kind != whole.kind() => true,
        Kind::Array => any(part.parts(), |part| Ok(!any(whole.parts(), |own| contains(own, part))?))?,
        Kind::Object => any(part.members(), |wanted| {
            let (key, part) = wanted?;
            Ok(!any(member(whole, &key)?, |own| contains(own, part))?)
        })?,
        _ => whole.key()? != part.key()?,
    };
    Ok(!lacks)
}

fn is_string(value: Json, text: &str) -> Result<bool> {
    Ok(value.kind() == Kind::String && value.unquoted()? == text)
}

fn has(value: Json, key: &str) -> Result<bool> {
    match value.kind() {
        Kind::Object => Ok(member(value, key)?.is_some()),
        Kind::Array => any(value.parts(), |part| is_string(part, key)),
        _ => is_string(value, key),
    }
}

fn concatenate(a: Json, b: Json) -> Result<String> {
    if (a.kind(), b.kind()) == (Kind::Object, Kind::Object) {
        return Ok(json::object(a.members().chain(b.members()).collect::<Result<Vec<_>>>()?));
    }
    let elements = |side| parts_of(side, Kind::Array).unwrap_or_else(|_| vec![side]);
    Ok(json::array([elements(a), elements(b)].concat()))
}

fn without_keys(value: Json, keys: &[Item]) -> Result<String> {
    let is_kept = |key: Json| !keys.iter().flatten().any(|gone| is_string(key, gone) == Ok(true));
    match value.kind() {
        Kind::Array => Ok(json::array(value.parts().filter(|&part| is_kept(part)))),
        Kind::Object => {
            let members = value.members().zip(value.parts().step_by(2)).filter(|(_, key)| is_kept(*key));
            Ok(json::object(members.map(|(member, _)| member).collect::<Result<Vec<_>>>()?))
        }
        _ => Err(wrong("cannot delete from scalar")),
    }
}

/// With `new` at the end of `path`, or with nothing there. If the last step leads nowhere, `create` adds it.
#[recursive]
fn change(value: Json, path: &[Item], new: Option<Json>, create: bool) -> Result<String> {
    let Some((step, rest)) = path.split_first() else {
        return Ok(value.text().into());
    };
    let step = step.as_deref().ok_or_else(|| NULL_NOT_ALLOWED.error("path element is null"))?;
    let written = || new.map(|new| new.text().to_owned());
    let changed = |old: Option<Json>| match old {
        Some(_) if rest.is_empty() => Ok(written()),
        Some(old) => change(old, rest, new, create).map(Some),
        None => Ok(written().filter(|_| create && rest.is_empty())),
    };
    match value.kind() {
        Kind::Object => {
            let (others, own) = (value.members().collect::<Result<Vec<_>>>()?, changed(member(value, step)?)?);
            let others = others.iter().filter(|(key, _)| key != step).map(|(key, value)| (&**key, value.text()));
            Ok(json::object(others.chain(own.as_deref().map(|own| (step, own)))))
        }
        Kind::Array => {
            let not_a_place = |_| INVALID_TEXT.error(format!("path element is not an integer: \"{step}\""));
            let (place, mut parts) =
                (step.parse().map_err(not_a_place)?, Vec::from_iter(value.parts().map(Json::text)));
            let (old, from_start) =
                (element(value, place), i64::from(place) + if place < 0 { parts.len() as i64 } else { 0 });
            let (own, at) = (changed(old)?, from_start.clamp(0, parts.len() as i64) as usize);
            parts.splice(at..at + usize::from(old.is_some()), own.as_deref());
            Ok(json::array(parts))
        }
        _ => Ok(value.text().into()),
    }
}

#[recursive]
fn strip_nulls(value: Json) -> Result<String> {
    Ok(match value.kind() {
        Kind::Array => json::array(value.parts().map(strip_nulls).collect::<Result<Vec<_>>>()?),
        Kind::Object => {
            let kept = value.members().filter(|member| !matches!(member, Ok((_, value)) if value.kind() == Kind::Null));
            let kept = kept.map(|member| member.and_then(|(key, value)| Ok((key, strip_nulls(value)?))));
            json::object(kept.collect::<Result<Vec<_>>>()?)
        }
        _ => value.text().into(),
    })
}

/// A printed value of type `ty`, as `json`.
fn from(ty: Type, text: &str) -> Result<String> {
    Ok(match ty {
        Type::Json | Type::Jsonb => text.into(),
        Type::Foreign(foreign @ Foreign::Other) => return Err(foreign.refusal("conversion to JSON")),
        Type::Boolean => (text == "t").to_string(),
        Type::Timestamp | Type::TimestampTz => json::quote(&text.replacen(' ', "T", 1).replace("+00", "+00:00")),
        _ if ty.is_number() && Json::parse(text).is_ok() => text.into(),
        _ if let Some(element) = ty.element() => {
            let items = ty.items(text)?.into_iter().map(|it| it.map_or(Ok("null".into()), |it| from(element, &it)));
            format!("[{}]", items.collect::<Result<Vec<_>>>()?.join(","))
        }
        _ => json::quote(text),
    })
}
