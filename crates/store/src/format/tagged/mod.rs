//! Tagged records: a self-describing encoding for serde, in which fields and variants are found by name, not by position.
//!
//! ```text
//!   names | value
//! ```
//!
//! It is like MessagePack, but spells each name once. `names` lists the *shapes*: the field names of each kind of record, and
//! the name of each variant, that occur. A record then costs one number, that of its shape, beyond its fields' values.
//!
//! Each value opens with a *head*, a varint whose low three bits are its [`Kind`]. The meaning of the rest depends on that.
//!
//! A field that the bytes lack takes its `#[serde(default)]`. One that the type lacks is an error, unless it is [`RETIRED`],
//! so that no stored value is dropped by mistake.

mod read;
mod write;

use seamline_core::{Result, SqlState};
use serde::de::value::Error;
use serde::{Deserialize, Serialize};

pub(super) use self::write::Writer;

/// The names of the fields that released formats have, and that are no longer read.
const RETIRED: &[&str] = &[
    "access_history",
    "has_checked_columns",
    "has_old_rejects",
    "hot_keys",
    "once_local",
    "revocations",
    "writer_zones",
];

/// What a value is. Each says what the number in its head means, and what follows that.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Kind {
    /// The value.
    Unsigned = 0,
    /// The value's bitwise complement.
    Negative = 1,
    /// How many bytes follow.
    Bytes = 2,
    /// How many bytes of UTF-8 follow.
    Text = 3,
    /// How many values follow.
    List = 4,
    /// A shape. One value follows for each of its names.
    Record = 5,
    /// A shape with one name. One value follows.
    Variant = 6,
    /// One of the constants below.
    Other = 7,
}

const FALSE: u64 = 0;
const TRUE: u64 = 1;
const UNIT: u64 = 2;
const NONE: u64 = 3;
/// A value follows.
pub(super) const SOME: u64 = 4;
/// Eight bytes follow, little-endian.
const FLOAT: u64 = 5;
/// The head of a list follows, and then that many pairs of a key and a value.
pub(super) const MAP: u64 = 6;

/// Appends `value` to `bytes`. Equal values give equal bytes.
pub fn encode(value: &impl Serialize, bytes: Vec<u8>) -> Vec<u8> {
    Writer::of(value).finish(bytes)
}

/// Reads what [`encode`] has appended, in this version or an earlier one.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    read::whole(bytes).map_err(|error| SqlState::CORRUPT.error(format!("a stored record can't be read: {error}")))
}

/// The name under which the variant of an enum is stored.
pub fn variant_name(variant: &impl Serialize) -> &'static str {
    Writer::of(variant).first_name().expect("a variant")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Before {
        Unit,
        Pair(i64, u64),
        Record { id: u32, name: String, inner: Vec<Before> },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum After {
        Added,
        #[serde(rename = "Record")]
        Renamed {
            #[serde(default)]
            added: bool,
            inner: Vec<After>,
            name: Option<String>,
            id: i64,
        },
        Unit,
    }

    fn sample() -> Before {
        let inner = Before::Record { id: 16, name: "größe".into(), inner: vec![Before::Pair(i64::MIN, u64::MAX)] };
        Before::Record { id: u32::MAX, name: String::new(), inner: vec![inner, Before::Unit, Before::Pair(-1, 15)] }
    }

    #[test]
    fn every_kind_of_value_reads_back() {
        let map = BTreeMap::from([((1u8, 'é'), Some(None)), ((2, 'x'), Some(Some(true))), ((3, 'y'), None)]);
        let value = (sample(), map, 0.1f32, f64::MIN, bytes::Bytes::from_static(b"\0\xff"), ());
        assert_eq!(decode(&encode(&value, Vec::new())), Ok(value));
    }

    #[test]
    fn fields_and_variants_can_be_added_moved_and_widened() {
        let before = Before::Record { id: 7, name: "n".into(), inner: vec![Before::Unit] };
        let after = After::Renamed { added: false, inner: vec![After::Unit], name: Some("n".into()), id: 7 };
        assert_eq!(decode(&encode(&before, Vec::new())), Ok(after));
    }

    #[test]
    fn an_unknown_field_or_variant_is_refused() {
        let newer = After::Renamed { added: true, inner: Vec::new(), name: None, id: 7 };
        for (value, name) in [(newer, "added"), (After::Added, "Added")] {
            assert!(decode::<Before>(&encode(&value, Vec::new())).unwrap_err().message.contains(name));
        }
    }

    #[test]
    fn bytes_that_are_cut_short_or_go_on_are_refused() {
        let bytes = encode(&sample(), Vec::new());
        assert!((0..bytes.len()).all(|len| decode::<Before>(&bytes[..len]).is_err()));
        assert!(decode::<Before>(&[&bytes[..], &[0]].concat()).is_err());
    }
}
