//! Reads tagged records.

use serde::de::value::BorrowedStrDeserializer;
use serde::de::{self, Deserialize, DeserializeSeed, Deserializer, Error as _, IgnoredAny, Visitor};

use super::{Error, FALSE, FLOAT, Kind, MAP, NONE, RETIRED, SOME, TRUE, UNIT};

type Result<T> = std::result::Result<T, Error>;

/// The one value that `bytes` hold.
pub(super) fn whole<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    let (shapes, rest): (Vec<_>, _) = postcard::take_from_bytes(bytes).map_err(Error::custom)?;
    let mut reader = Reader { shapes: &shapes, rest, field: "", is_skipping: false };
    let value = T::deserialize(&mut reader)?;
    if reader.rest.is_empty() { Ok(value) } else { Err(Error::custom("bytes follow its end")) }
}

struct Reader<'s, 'de> {
    shapes: &'s [Vec<&'de str>],
    rest: &'de [u8],
    /// The name of the field that was last begun.
    field: &'de str,
    /// Whether it is within a retired field.
    is_skipping: bool,
}

impl<'s, 'de> Reader<'s, 'de> {
    #[inline]
    fn take(&mut self, len: u64) -> Result<&'de [u8]> {
        self.rest.split_off(..len as usize).ok_or_else(|| Error::custom("it is cut short"))
    }

    #[inline]
    fn head(&mut self) -> Result<(Kind, u64)> {
        use Kind::{Bytes, List, Negative, Other, Record, Text, Unsigned, Variant};
        let mut byte = self.take(1)?[0];
        let kind = [Unsigned, Negative, Bytes, Text, List, Record, Variant, Other][usize::from(byte & 7)];
        let (mut number, mut shift) = (u64::from(byte >> 3 & 0xf), 4);
        while byte & 0x80 != 0 {
            byte = self.take(1)?[0];
            number |= u64::from(byte & 0x7f).checked_shl(shift).ok_or_else(|| Error::custom("a number is too long"))?;
            shift += 7;
        }
        Ok((kind, number))
    }

    /// The number in the next head, which must be of this `kind`.
    #[inline]
    fn expect(&mut self, kind: Kind) -> Result<u64> {
        let (found, number) = self.head()?;
        if found == kind { Ok(number) } else { Err(Error::custom(format!("{found:?} in place of {kind:?}"))) }
    }

    fn shape(&self, number: u64) -> Result<&'s [&'de str]> {
        self.shapes.get(number as usize).map(Vec::as_slice).ok_or_else(|| Error::custom("a shape is missing"))
    }
}

/// Methods for unsigned numbers. They are most of a manifest, and skip the dispatch on the kind.
macro_rules! unsigned {
    ($($method:ident)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            visitor.visit_u64(self.expect(Kind::Unsigned)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Reader<'_, 'de> {
    type Error = Error;

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 f32 f64 char str string bytes byte_buf unit unit_struct seq tuple tuple_struct map identifier
    }
    unsigned!(deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.head()? {
            (Kind::Unsigned, number) => visitor.visit_u64(number),
            (Kind::Negative, number) => visitor.visit_i64(!number as i64),
            (Kind::Bytes, len) => visitor.visit_borrowed_bytes(self.take(len)?),
            (Kind::Text, len) => visitor.visit_borrowed_str(str::from_utf8(self.take(len)?).map_err(Error::custom)?),
            (Kind::List, left) => {
                let mut items = Items { reader: self, left };
                let list = visitor.visit_seq(&mut items)?;
                if items.left == 0 { Ok(list) } else { Err(Error::custom("a list is too long")) }
            }
            (Kind::Record | Kind::Variant, shape) => {
                visitor.visit_map(Fields { names: self.shape(shape)?, reader: self })
            }
            (Kind::Other, code @ (FALSE | TRUE)) => visitor.visit_bool(code == TRUE),
            (Kind::Other, UNIT) => visitor.visit_unit(),
            (Kind::Other, NONE) => visitor.visit_none(),
            (Kind::Other, SOME) => visitor.visit_some(self),
            (Kind::Other, FLOAT) => visitor.visit_f64(f64::from_le_bytes(self.take(8)?.try_into().expect("8 bytes"))),
            (Kind::Other, MAP) => visitor.visit_map(Items { left: self.expect(Kind::List)?, reader: self }),
            (Kind::Other, code) => Err(Error::custom(format!("no value has the code {code}"))),
        }
    }

    /// A value that was stored before its field became optional is read as `Some`.
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let before = self.rest;
        match self.head()? {
            (Kind::Other, NONE) => return visitor.visit_none(),
            (Kind::Other, SOME) => {}
            _ => self.rest = before,
        }
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value> {
        let names = match self.head()? {
            (Kind::Record, shape) => self.shape(shape)?,
            (Kind::Other, UNIT) => &[],
            (kind, _) => return Err(Error::custom(format!("{kind:?} in place of a record"))),
        };
        visitor.visit_map(Fields { names, reader: self })
    }

    /// Plans nest through enums, and deeply, so the stack grows here.
    #[recursive::recursive]
    fn deserialize_enum<V: Visitor<'de>>(self, _name: &str, _variants: &[&str], visitor: V) -> Result<V::Value> {
        visitor.visit_enum(self)
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if !self.is_skipping && !RETIRED.contains(&self.field) {
            return Err(Error::custom(format!("unknown field `{}`", self.field)));
        }
        let was_skipping = std::mem::replace(&mut self.is_skipping, true);
        self.deserialize_any(IgnoredAny)?;
        self.is_skipping = was_skipping;
        visitor.visit_unit()
    }
}

/// The rest of a list or a map.
struct Items<'r, 's, 'de> {
    reader: &'r mut Reader<'s, 'de>,
    left: u64,
}

impl<'de> de::SeqAccess<'de> for Items<'_, '_, 'de> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.reader).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.reader.rest.len().min(self.left as usize))
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, '_, 'de> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value> {
        seed.deserialize(&mut *self.reader)
    }
}

/// The rest of a record.
struct Fields<'r, 's, 'de> {
    reader: &'r mut Reader<'s, 'de>,
    names: &'s [&'de str],
}

impl<'de> de::MapAccess<'de> for Fields<'_, '_, 'de> {
    type Error = Error;

    #[inline]
    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>> {
        let Some(&name) = self.names.split_off_first() else { return Ok(None) };
        self.reader.field = name;
        seed.deserialize(BorrowedStrDeserializer::new(name)).map(Some)
    }

    #[inline]
    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value> {
        seed.deserialize(&mut *self.reader)
    }
}

impl<'de> de::EnumAccess<'de> for &mut Reader<'_, 'de> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self)> {
        let shape = self.expect(Kind::Variant)?;
        let &[name] = self.shape(shape)? else { return Err(Error::custom("a variant has no single name")) };
        Ok((seed.deserialize(BorrowedStrDeserializer::<Error>::new(name))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Reader<'_, 'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Deserialize::deserialize(self)
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_any(visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &'static [&'static str], visitor: V) -> Result<V::Value> {
        self.deserialize_struct("", fields, visitor)
    }
}
