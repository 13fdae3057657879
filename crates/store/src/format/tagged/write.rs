//! Writes tagged records.

use foldhash::HashMap;
use serde::ser::{self, Error as _, Serialize};

use super::{Error, FALSE, FLOAT, Kind, MAP, NONE, SOME, TRUE, UNIT};

type Name = &'static str;
type Result<T = ()> = std::result::Result<T, Error>;

/// One value, as far as it has been written.
#[derive(Default)]
pub(crate) struct Writer {
    body: Vec<u8>,
    shapes: Vec<Vec<Name>>,
    /// The number of each shape, by its type, its first name and its length. Serde tells no more before a record's first value.
    numbers: HashMap<(Name, Name, usize), usize>,
}

impl Writer {
    pub fn of(value: &impl Serialize) -> Self {
        let mut writer = Self::default();
        value.serialize(&mut writer).expect("a type that can be stored");
        writer
    }

    pub fn first_name(&self) -> Option<Name> {
        self.shapes.first().map(|names| names[0])
    }

    /// Appends all that has been written to `bytes`.
    pub fn finish(self, bytes: Vec<u8>) -> Vec<u8> {
        let mut bytes = postcard::to_extend(&self.shapes, bytes).expect("writing to memory");
        bytes.extend_from_slice(&self.body);
        bytes
    }

    #[inline]
    pub fn head(&mut self, kind: Kind, number: u64) -> &mut Self {
        let (mut byte, mut rest) = (kind as u8 | (number as u8 & 0xf) << 3, number >> 4);
        while rest > 0 {
            self.body.push(byte | 0x80);
            (byte, rest) = (rest as u8 & 0x7f, rest >> 7);
        }
        self.body.push(byte);
        self
    }

    /// Opens a variant. Its value is to follow.
    #[inline]
    pub fn variant(&mut self, name: Name) -> &mut Self {
        let shape = self.shape("", name, 1);
        self.head(Kind::Variant, shape as u64)
    }

    /// Opens a record of the type `name`, with `len` fields.
    #[inline]
    pub fn record(&mut self, name: Name, len: usize) -> Record<'_> {
        if len == 0 {
            self.head(Kind::Other, UNIT);
        }
        Record { writer: self, name, len, shape: 0, written: 0 }
    }

    #[inline]
    fn shape(&mut self, name: Name, first: Name, len: usize) -> usize {
        *self.numbers.entry((name, first, len)).or_insert_with(|| {
            self.shapes.push(vec![first]);
            self.shapes.len() - 1
        })
    }

    #[inline]
    fn leaf(&mut self, kind: Kind, number: u64, bytes: &[u8]) -> Result {
        self.head(kind, number).body.extend_from_slice(bytes);
        Ok(())
    }
}

/// A record that is being written.
pub(crate) struct Record<'a> {
    writer: &'a mut Writer,
    name: Name,
    len: usize,
    shape: usize,
    written: usize,
}

impl Record<'_> {
    /// Opens the next field. Its value is to follow.
    #[inline]
    pub fn field(&mut self, name: Name) -> &mut Writer {
        if self.written == 0 {
            self.shape = self.writer.shape(self.name, name, self.len);
            self.writer.head(Kind::Record, self.shape as u64);
        }
        let names = &mut self.writer.shapes[self.shape];
        match names.get(self.written) {
            Some(&known) if std::ptr::eq(known, name) => {}
            Some(&known) => assert_eq!(known, name, "two stored types named {} begin alike", self.name),
            None => names.push(name),
        }
        self.written += 1;
        self.writer
    }
}

/// Methods that write a value as one of a wider type.
macro_rules! widen {
    ($wide:ident: $($method:ident($narrow:ty)),*) => {$(
        #[inline]
        fn $method(self, value: $narrow) -> Result {
            self.$wide(value.into())
        }
    )*};
}

impl<'a> ser::Serializer for &'a mut Writer {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Record<'a>;
    type SerializeStructVariant = Record<'a>;

    widen!(serialize_u64: serialize_u8(u8), serialize_u16(u16), serialize_u32(u32));
    widen!(serialize_i64: serialize_i8(i8), serialize_i16(i16), serialize_i32(i32));
    widen!(serialize_f64: serialize_f32(f32));

    fn is_human_readable(&self) -> bool {
        false
    }

    #[inline]
    fn serialize_bool(self, value: bool) -> Result {
        self.leaf(Kind::Other, if value { TRUE } else { FALSE }, &[])
    }

    #[inline]
    fn serialize_u64(self, value: u64) -> Result {
        self.leaf(Kind::Unsigned, value, &[])
    }

    #[inline]
    fn serialize_i64(self, value: i64) -> Result {
        if value < 0 { self.leaf(Kind::Negative, !value as u64, &[]) } else { self.serialize_u64(value as u64) }
    }

    fn serialize_f64(self, value: f64) -> Result {
        self.leaf(Kind::Other, FLOAT, &value.to_le_bytes())
    }

    fn serialize_char(self, value: char) -> Result {
        self.serialize_str(value.encode_utf8(&mut [0; 4]))
    }

    fn serialize_str(self, value: &str) -> Result {
        self.leaf(Kind::Text, value.len() as u64, value.as_bytes())
    }

    fn serialize_bytes(self, value: &[u8]) -> Result {
        self.leaf(Kind::Bytes, value.len() as u64, value)
    }

    fn serialize_none(self) -> Result {
        self.leaf(Kind::Other, NONE, &[])
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        value.serialize(self.head(Kind::Other, SOME))
    }

    fn serialize_unit(self) -> Result {
        self.leaf(Kind::Other, UNIT, &[])
    }

    fn serialize_unit_struct(self, _: Name) -> Result {
        self.serialize_unit()
    }

    fn serialize_unit_variant(self, _: Name, _: u32, variant: Name) -> Result {
        self.variant(variant).serialize_unit()
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Result {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(self, _: Name, _: u32, variant: Name, value: &T) -> Result {
        value.serialize(self.variant(variant))
    }

    fn serialize_seq(self, len: Option<usize>) -> Result<Self> {
        self.serialize_tuple(len.ok_or_else(|| Error::custom("a list of unknown length"))?)
    }

    fn serialize_tuple(self, len: usize) -> Result<Self> {
        Ok(self.head(Kind::List, len as u64))
    }

    fn serialize_tuple_struct(self, _: Name, len: usize) -> Result<Self> {
        self.serialize_tuple(len)
    }

    fn serialize_tuple_variant(self, _: Name, _: u32, variant: Name, len: usize) -> Result<Self> {
        self.variant(variant).serialize_tuple(len)
    }

    fn serialize_map(self, len: Option<usize>) -> Result<Self> {
        self.head(Kind::Other, MAP).serialize_seq(len)
    }

    #[inline]
    fn serialize_struct(self, name: Name, len: usize) -> Result<Record<'a>> {
        Ok(self.record(name, len))
    }

    fn serialize_struct_variant(self, _: Name, _: u32, variant: Name, len: usize) -> Result<Record<'a>> {
        Ok(self.variant(variant).record(variant, len))
    }
}

/// Serde's traits for the parts of a value. A part with a `name` is a field.
macro_rules! parts {
    ($trait:ident for $type:ty: $($method:ident($($name:ident)?)),*) => {
        impl ser::$trait for $type {
            type Ok = ();
            type Error = Error;

            $(#[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? value: &T) -> Result {
                let writer: &mut Writer = self$(.field($name))?;
                value.serialize(writer)
            })*

            fn end(self) -> Result {
                Ok(())
            }
        }
    };
}

parts!(SerializeSeq for &mut Writer: serialize_element());
parts!(SerializeTuple for &mut Writer: serialize_element());
parts!(SerializeTupleStruct for &mut Writer: serialize_field());
parts!(SerializeTupleVariant for &mut Writer: serialize_field());
parts!(SerializeMap for &mut Writer: serialize_key(), serialize_value());
parts!(SerializeStruct for Record<'_>: serialize_field(name));
parts!(SerializeStructVariant for Record<'_>: serialize_field(name));
