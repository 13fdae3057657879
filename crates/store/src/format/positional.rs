//! Reads format 24, in which fields and variants were stored by position, with `postcard`.
//!
//! `positional.json` describes its types, and is frozen. By that, a value is rewritten as a tagged record, which is then read
//! like any other. So nothing here knows today's types, or changes with them.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::tagged::{Kind, MAP, SOME, Writer};

static TYPES: LazyLock<BTreeMap<String, Type>> =
    LazyLock::new(|| serde_json::from_str(include_str!("positional.json")).expect("a description of types"));

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Type {
    Unit,
    Bool,
    U8,
    I8,
    Unsigned,
    Signed,
    F32,
    Text,
    Bytes,
    Option(Box<Type>),
    List(Box<Type>),
    Map(Box<[Type; 2]>),
    Tuple(Vec<Type>),
    Array(Box<Type>, u64),
    /// A field whose name is empty is left out of the tagged record.
    Record(Vec<(String, Type)>),
    Enum(Vec<(String, Type)>),
    /// One of [`TYPES`].
    #[serde(untagged)]
    Named(String),
}

/// The value of the type `name` in `bytes`, as a tagged record; or none if they are malformed.
pub(super) fn to_tagged(name: &'static str, mut bytes: &[u8]) -> Option<Vec<u8>> {
    let mut writer = Writer::default();
    rewrite(name, TYPES.get(name)?, &mut bytes, &mut writer)?;
    bytes.is_empty().then(|| writer.finish(Vec::new()))
}

/// Moves one value from `bytes` to `out`. `within` names the type that `of` is, or is a part of.
#[recursive::recursive]
fn rewrite(within: &'static str, of: &'static Type, bytes: &mut &[u8], out: &mut Writer) -> Option<()> {
    match of {
        Type::Unit => copy::<()>(bytes, out),
        Type::Bool => copy::<bool>(bytes, out),
        Type::U8 => copy::<u8>(bytes, out),
        Type::I8 => copy::<i8>(bytes, out),
        Type::Unsigned => copy::<u64>(bytes, out),
        Type::Signed => copy::<i64>(bytes, out),
        Type::F32 => copy::<f32>(bytes, out),
        Type::Text => copy::<&str>(bytes, out),
        Type::Bytes => copy::<Bytes>(bytes, out),
        Type::Option(value) => match take(bytes)? {
            true => rewrite(within, value, bytes, out.head(Kind::Other, SOME)),
            false => None::<()>.serialize(out).ok(),
        },
        Type::List(item) | Type::Array(item, _) => {
            let len = if let Type::Array(_, len) = of { *len } else { take(bytes)? };
            out.head(Kind::List, len);
            (0..len).try_for_each(|_| rewrite(within, item, bytes, out))
        }
        Type::Map(pair) => {
            let len = take(bytes)?;
            out.head(Kind::Other, MAP).head(Kind::List, len);
            (0..len).flat_map(|_| &**pair).try_for_each(|part| rewrite(within, part, bytes, out))
        }
        Type::Tuple(parts) => {
            out.head(Kind::List, parts.len() as u64);
            parts.iter().try_for_each(|part| rewrite(within, part, bytes, out))
        }
        Type::Record(fields) => {
            let mut record = out.record(within, fields.iter().filter(|(name, _)| !name.is_empty()).count());
            fields.iter().try_for_each(|(name, value)| match name.is_empty() {
                true => rewrite(name, value, bytes, &mut Writer::default()),
                false => rewrite(name, value, bytes, record.field(name)),
            })
        }
        Type::Enum(variants) => {
            let (name, value) = variants.get(take::<usize>(bytes)?)?;
            rewrite(name, value, bytes, out.variant(name))
        }
        Type::Named(name) => rewrite(name, &TYPES[name], bytes, out),
    }
}

fn copy<'a, T: Deserialize<'a> + Serialize>(bytes: &mut &'a [u8], out: &mut Writer) -> Option<()> {
    take::<T>(bytes)?.serialize(out).ok()
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}
