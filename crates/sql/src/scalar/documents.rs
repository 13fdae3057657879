//! Functions of `json` and `jsonb`.

use arrow::array::{Array, ArrayRef, AsArray};
use recursive::recursive;
use seamline_core::{Result, SqlState};
use serde::{Deserialize, Serialize};

use super::jsonb::{self, change, place_of, wrong};
use super::strings::most_bytes;
use crate::error::unsupported;
use crate::value::array::{self, Item};
use crate::value::json::{self, Document, Json, Jsonb, Kind};
use crate::value::rows::{Input, Output, Rows, reader};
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
    /// An object of `json` keys and values, by turns.
    Object,
    /// An array of `json` values.
    Array,
    /// `-` with one key.
    WithoutKey,
    /// Its argument, a `jsonb` or an array of those, or an error if its keys may have another order in another encoding.
    RequireKeyOrder,
    /// Like `Object`, with no spaces, as a row is shown.
    Row,
    /// An object's member, as the text of a value of JSON, of an array, or of another type.
    Field {
        is_json: bool,
        is_array: bool,
    },
}

impl Documents {
    pub(super) fn apply<'a>(self, first: Type, rows: Rows<'a>) -> Result<ArrayRef> {
        let is_empty = |value: Jsonb| value.parts().next().is_none();
        match self {
            Self::Contains => rows.map2(|whole, part| Ok(jsonb::contains(whole, part))),
            Self::Has => rows.map2(|value, key| Ok(jsonb::has(value, key))),
            Self::HasOf { all } => rows.map2(|value, keys| {
                Ok(array::split(keys)?.into_iter().flatten().any(|key| jsonb::has(value, &key) != all) != all)
            }),
            Self::Concatenate => rows.map2(jsonb::concatenate),
            Self::WithoutKey => rows.map2(|value, key: &str| jsonb::without_keys(value, &[Some(key.into())])),
            Self::WithoutKeys => rows.map2(|value, keys| jsonb::without_keys(value, &array::split(keys)?)),
            Self::WithoutElement => rows.map2(|value: Jsonb, place: i32| match value.kind() {
                Kind::Array => change(value, &[Some(place.to_string().into())], None, false),
                Kind::Object => Err(wrong("cannot delete from object using integer index")),
                _ => Err(wrong("cannot delete from scalar")),
            }),
            Self::WithoutPath => rows.map2(|value: Jsonb, path| match value.kind().is_scalar() {
                true => Err(wrong("cannot delete path in scalar")),
                false if is_empty(value) => Ok(value.0.into()),
                false => change(value, &array::split(path)?, None, false),
            }),
            Self::Set => rows.map4(|value: Jsonb, path, new, create: bool| match value.kind().is_scalar() {
                true => Err(wrong("cannot set path in scalar")),
                false if is_empty(value) && !create => Ok(value.0.into()),
                false => change(value, &array::split(path)?, Some(new), create),
            }),
            Self::StripNulls => rows.map(jsonb::strip_nulls),
            Self::RequireKeyOrder => first.require_key_order(&rows.0[0]).map(|()| rows.0[0].clone()),
            Self::From => rows.each(|row| first.to_text(&rows.0[0], row).map(|text| from(first, &text)).transpose()),
            Self::Object | Self::Array | Self::Row => {
                let parts: Vec<_> = rows.0.iter().map(reader::<&str>).collect();
                rows.each(|row| {
                    let values = Vec::from_iter(parts.iter().map(|part| part(row).unwrap_or("null")));
                    if self == Self::Array {
                        return Ok(Some(format!("[{}]", values.join(", "))));
                    }
                    let (colon, comma) = if self == Self::Row { (":", ",") } else { (" : ", ", ") };
                    let members = values.chunks(2).map(|pair| Ok(format!("{}{colon}{}", key(Json(pair[0]))?, pair[1])));
                    Ok(Some(format!("{{{}}}", members.collect::<Result<Vec<_>>>()?.join(comma))))
                })
            }
            _ if first == Type::Jsonb => self.read(rows, |part: Jsonb<'a>| part.0),
            _ => self.read(rows, |part: Json<'a>| part.0),
        }
    }

    /// The functions that look into either type. `stored` gives a part as a value of that type.
    fn read<'a, D, S>(self, rows: Rows<'a>, stored: impl Fn(D) -> S) -> Result<ArrayRef>
    where
        D: Document<'a> + Input<'a>,
        S: Output,
    {
        let as_text = rows.1.element().unwrap_or(rows.1) == Type::Text;
        let list = |parts: &mut dyn Iterator<Item = D>| {
            let shown = |part: D| if as_text { part.as_text() } else { Ok(Some(part.printed())) };
            array::try_join(parts.map(shown))
        };
        match self {
            Self::Member => {
                let mut guess = 0;
                find(rows, stored, |value, key| value.checked()?.member_near(key, &mut guess))
            }
            Self::Element => find(rows, stored, |value, place: i32| match value.kind().is_scalar() && D::IS_BINARY {
                // PostgreSQL keeps a lone scalar as an array of one.
                true => Ok(matches!(place, 0 | -1).then_some(value)),
                false => Ok(value.checked()?.element(place)),
            }),
            Self::Path => {
                let mut last = ("{}", Vec::new());
                find(rows, stored, |value, path: &'a str| {
                    if last.0 != path {
                        last = (path, array::split(path)?);
                    }
                    if last.1.contains(&None) { Ok(None) } else { follow(value.checked()?, &last.1) }
                })
            }
            Self::Field { is_json, is_array } => rows.find(|value: D, key| {
                let field = expect(value, Kind::Object, true)?.member(key)?.filter(|it| it.kind() != Kind::Null);
                let text = |field: D| match field.kind() {
                    _ if is_json => Ok(field.printed()),
                    Kind::Array if is_array && field.parts().any(|part| part.kind() == Kind::Array) => {
                        Err(unsupported("an array of more than one dimension"))
                    }
                    Kind::Array if is_array => list(&mut field.parts()).map(Into::into),
                    _ => field.unquoted(),
                };
                field.map(text).transpose()
            }),
            Self::Kind => rows.map(|value: D| Ok(value.kind().name())),
            Self::Length => rows.map(|value: D| Ok(expect(value, Kind::Array, false)?.parts().count() as i32)),
            Self::Elements => rows.map(|value: D| list(&mut expect(value, Kind::Array, as_text)?.parts())),
            Self::Keys | Self::Values => rows.map(|value: D| {
                list(&mut expect(value, Kind::Object, true)?.parts().skip((self == Self::Values).into()).step_by(2))
            }),
            other => unreachable!("{other:?} is of jsonb alone"),
        }
    }
}

/// The part that `lookup` finds in each row, as text or as it is stored.
fn find<'a, D: Document<'a> + Input<'a>, B: Input<'a>, S: Output>(
    rows: Rows<'a>,
    stored: impl Fn(D) -> S,
    mut lookup: impl FnMut(D, B) -> Result<Option<D>>,
) -> Result<ArrayRef> {
    match rows.1 {
        Type::Text => rows.find(|value: D, by| lookup(value, by)?.map_or(Ok(None), D::as_text)),
        _ => rows.find(|value: D, by| Ok(lookup(value, by)?.map(&stored))),
    }
}

/// The value, if it is of this kind. With `reads_strings`, their escapes are checked, a lone string's before its kind.
fn expect<'a, D: Document<'a>>(value: D, kind: Kind, reads_strings: bool) -> Result<D> {
    let own = value.kind();
    if reads_strings && (own == kind || own.is_scalar()) {
        value.checked()?;
    }
    let mismatch = || wrong(&format!("expected a JSON {}, but found a JSON {}", kind.name(), own.name()));
    (own == kind).then_some(value).ok_or_else(mismatch)
}

#[recursive]
fn follow<'a, D: Document<'a>>(value: D, path: &[Item]) -> Result<Option<D>> {
    let Some((Some(step), rest)) = path.split_first() else { return Ok(path.is_empty().then_some(value)) };
    let next = match value.kind() {
        Kind::Array => place_of(step).and_then(|at| value.element(at)),
        // Of repeated keys, the last that leads anywhere counts.
        Kind::Object if !D::IS_BINARY => {
            let (mut parts, mut found) = (value.parts(), None);
            while let Some((key, next)) = parts.next().zip(parts.next()) {
                found = if key.unquoted()? == *step { follow(next, rest)?.or(found) } else { found };
            }
            return Ok(found);
        }
        _ => value.member(step)?,
    };
    next.map_or(Ok(None), |next| follow(next, rest))
}

impl Type {
    /// Whether it is `jsonb`, or an array of that.
    pub(crate) fn has_jsonb(self) -> bool {
        self.element().unwrap_or(self) == Self::Jsonb
    }

    /// Appends the value at `row` as `to_json` gives it in UTC, or `null`. A type that Seamline lacks gives a string.
    pub fn print_json(self, values: &dyn Array, row: usize, out: &mut String) -> Result<()> {
        match self {
            _ if values.is_null(row) => out.push_str("null"),
            Self::SmallInt | Self::Int | Self::BigInt | Self::Decimal { .. } => self.print(values, row, out),
            Self::Text | Self::Varchar(_) | Self::Foreign(_) => {
                json::push_quoted(values.as_string::<i32>().value(row), out)
            }
            _ => {
                let start = out.len();
                self.print(values, row, out);
                let json = from(self, &out[start..])?;
                out.truncate(start);
                out.push_str(&json);
            }
        }
        Ok(())
    }

    /// Fails if any of these values has `jsonb` whose keys could be in another order in some encoding.
    pub fn require_key_order(self, values: &ArrayRef) -> Result<()> {
        let mut texts = (0..values.len()).filter_map(|row| self.to_text(values, row)).filter(|text| !text.is_ascii());
        texts.try_for_each(|text| check_key_order(Json(&from(self, &text)?)))
    }
}

/// Fails unless each key is shorter than the next in every encoding, or both are in ASCII. `jsonb` sorts them by length first.
#[recursive]
fn check_key_order(value: Json) -> Result<()> {
    if value.kind() == Kind::Object {
        let keys = value.parts().step_by(2).map(Json::unquoted).collect::<Result<Vec<_>>>()?;
        for (key, next) in keys.iter().zip(keys.iter().skip(1)) {
            if !(key.is_ascii() && next.is_ascii()) && most_bytes(key) >= next.chars().count() {
                return Err(SqlState::NOT_SUPPORTED.error(format!(
                    "the order of the keys \"{key}\" and \"{next}\" in the encoding of a followed table's database is \
                     not supported; select the members by their keys, or list the column as text in CREATE TABLE"
                )));
            }
        }
    }
    if value.kind().is_scalar() { Ok(()) } else { value.parts().try_for_each(check_key_order) }
}

/// A value as the key of an object.
fn key(value: Json) -> Result<String> {
    match value.kind() {
        Kind::String => Ok(value.0.into()),
        Kind::Number | Kind::Boolean => Ok(json::quote(value.0)),
        _ => Err(wrong("the key of an object must be a scalar that is not null, and not JSON")),
    }
}

/// A printed value of type `ty`, as `json`.
fn from(ty: Type, text: &str) -> Result<String> {
    Ok(match ty {
        Type::Json | Type::Jsonb => text.into(),
        Type::Foreign(foreign @ (Foreign::Other(_) | Foreign::Composite(_))) => {
            return Err(foreign.refusal("conversion to JSON"));
        }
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
