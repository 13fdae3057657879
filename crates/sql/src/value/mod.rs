//! SQL's types, and how their values are stored, read and printed.
//!
//! Stored values are ordered as SQL orders them, and every NaN has the same bits. But some kinds have equal values
//! that look different (0 and -0, 1.0 and 1.00, a day and 24 hours), and arrays and JSON are not stored in their order, so those
//! are compared through a key.

mod accept;
pub mod array;
pub mod datetime;
pub mod exponential;
mod foreign;
mod hex_float;
mod interval;
pub mod json;
mod key;
pub(crate) mod letters;
mod local;
mod numeric;
pub mod rows;
mod scales;
mod small_numeric;
mod text;
pub mod time;
pub mod zone;

use std::fmt;

use arrow::datatypes::{DataType, TimeUnit};
use seamline_core::catalog::Column;
use seamline_core::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

pub use self::array::{Element, Lists};
pub use self::foreign::Foreign;
pub use self::interval::Interval;
pub use self::key::key;
pub use self::numeric::{Numeric, power_of_ten};
pub use self::scales::{POWERS, Rounding};
pub use self::small_numeric::{SmallNumeric, WideNumeric};
pub use self::text::{parse_boolean, parse_char, parse_hex, print_char};
use crate::error::unsupported;

/// The most digits that a [`Type::Decimal`] holds.
pub const MAX_PRECISION: u8 = 38;

/// The most bytes of an identifier, or of a [`Type::Name`].
pub const MAX_NAME_BYTES: usize = 63;

/// PostgreSQL's types that we lack. A name that is neither ours nor one of these is a mistake.
const MISSING_TYPES: &str = "aclitem bigserial bit box char character cid cidr circle datemultirange daterange inet \
    int4multirange int4range int8multirange int8range interval jsonpath line lseg macaddr macaddr8 \
    money nummultirange numrange path pg_lsn point polygon record refcursor regcollation regconfig \
    regdictionary regoper regoperator regprocedure regrole serial serial2 serial4 serial8 \
    smallserial tid time timestamp timestamptz timetz trigger tsmultirange tsquery tsrange \
    tstzmultirange tstzrange tsvector varbit void xid xid8 xml";

/// What an OID stands for, which decides how it is read and shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Object {
    /// `oid`: a mere number.
    Any,
    /// `regclass`.
    Relation,
    /// `regtype`.
    Type,
    /// `regnamespace`.
    Schema,
    /// `regproc`.
    Function,
}

/// A SQL type. Its text is that of the time zone UTC: see [`local`] for others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Type {
    /// `boolean`.
    Boolean,
    /// `smallint`.
    SmallInt,
    /// `integer`.
    Int,
    /// `bigint`.
    BigInt,
    /// `real`.
    Real,
    /// `double precision`.
    Double,
    /// `numeric`, each value with a scale of its own.
    Numeric,
    /// `numeric`, all values with one scale, which makes them 128-bit integers.
    Decimal {
        /// The most digits that a value has.
        precision: u8,
        /// How many of them follow the point.
        scale: u8,
        /// Whether the user wrote these bounds. If we inferred them, the type passes for plain `numeric`.
        declared: bool,
    },
    /// `text`.
    Text,
    /// `character varying`, with its most characters.
    Varchar(Option<u32>),
    /// `bytea`.
    Bytea,
    /// `date`, in days since 1970.
    Date,
    /// `timestamp`, in microseconds since 1970.
    Timestamp,
    /// `timestamp with time zone`, stored as a `timestamp` is.
    TimestampTz,
    /// `interval`: see [`Interval`].
    Interval,
    /// `uuid`, as 16 bytes.
    Uuid,
    /// `json`.
    Json,
    /// `jsonb`.
    Jsonb,
    /// An array of one dimension.
    Array(Element),
    /// `oid` and its kin, stored as a `bigint` is.
    Oid(Object),
    /// `int2vector` or `oidvector`: an array as `pg_catalog` has it, with spaces between its elements, counted from 0.
    Vector(Element),
    /// `name`: text that is cut off after 63 bytes.
    Name,
    /// `"char"`: one byte or none, stored as it is printed.
    Char,
    /// A followed table's type that Seamline lacks. Clients see it as `text`.
    Foreign(Foreign),
    /// `time`, in microseconds since midnight, stored as a `bigint` is.
    Time,
    /// `character`, whose trailing spaces don't count. With a length it is stored without them, and padded as it is printed.
    Character(Option<u32>),
}

impl Type {
    /// Every type without bounds that is no array.
    const SCALARS: [Self; 26] = {
        use Type::*;
        [
            Boolean,
            SmallInt,
            Int,
            BigInt,
            Real,
            Double,
            Numeric,
            Text,
            Varchar(None),
            Bytea,
            Date,
            Timestamp,
            TimestampTz,
            Interval,
            Uuid,
            Json,
            Jsonb,
            Oid(Object::Any),
            Oid(Object::Relation),
            Oid(Object::Type),
            Oid(Object::Schema),
            Oid(Object::Function),
            Name,
            Char,
            Time,
            Character(None),
        ]
    };
    pub(crate) const OID: Self = Self::Oid(Object::Any);
    pub(crate) const TEXTS: Self = Self::Array(Element(25));
    pub(crate) const INT2VECTOR: Self = Self::Vector(Element(21));
    pub(crate) const OIDVECTOR: Self = Self::Vector(Element(26));

    /// The type of a column that this crate defined.
    pub fn of(column: &Column) -> Self {
        let named = match Self::precision_of(column) {
            Some(digits) => Self::named(&column.sql_type.replace(&format!("({digits})"), "")),
            None => Self::named(&column.sql_type),
        };
        match (named.expect("a type that we printed"), &column.data_type) {
            (Self::Numeric, &DataType::Decimal128(precision, scale)) => Self::inferred(precision, scale as u8),
            (ty, _) => ty,
        }
    }

    /// The digits of a second to which a table's column rounds the times that are written to it, if those are fewer than six.
    pub fn precision_of(column: &Column) -> Option<u64> {
        column.sql_type.strip_prefix("time")?.split(['(', ')']).nth(1)?.parse().ok()
    }

    /// The type that takes a parameter declared with this OID.
    pub fn from_oid(oid: u32) -> Option<Self> {
        Self::all().find(|ty| ty.oid() == oid)
    }

    /// Every type without bounds.
    pub(crate) fn all() -> impl Iterator<Item = Self> {
        let arrays = Self::SCALARS.into_iter().filter_map(|ty| ty.array().ok());
        Self::SCALARS.into_iter().chain(arrays).chain([Self::INT2VECTOR, Self::OIDVECTOR])
    }

    /// Its OID in PostgreSQL.
    pub fn oid(self) -> u32 {
        if let Self::Array(element) = self { element.ty().entry().1 } else { self.entry().0 }
    }

    /// PostgreSQL's `typlen`.
    pub fn size(self) -> i16 {
        if let Self::Array(_) = self { -1 } else { self.entry().2 }
    }

    /// PostgreSQL's `typmod`.
    pub fn modifier(self) -> i32 {
        match self {
            Self::Decimal { precision, scale, declared: true } => (i32::from(precision) << 16 | i32::from(scale)) + 4,
            Self::Varchar(Some(length)) | Self::Character(Some(length)) => length as i32 + 4,
            _ => -1,
        }
    }

    /// How it is stored.
    pub fn data_type(self) -> DataType {
        match self {
            Self::Boolean => DataType::Boolean,
            Self::SmallInt => DataType::Int16,
            Self::Int => DataType::Int32,
            Self::BigInt | Self::Oid(_) | Self::Time => DataType::Int64,
            Self::Real => DataType::Float32,
            Self::Double => DataType::Float64,
            Self::Numeric | Self::Interval => DataType::LargeBinary,
            Self::Decimal { precision, scale, .. } => DataType::Decimal128(precision, scale as i8),
            Self::Text | Self::Varchar(_) | Self::Name | Self::Char | Self::Foreign(_) => DataType::Utf8,
            Self::Json | Self::Array(_) | Self::Vector(_) | Self::Character(_) => DataType::Utf8,
            Self::Bytea | Self::Uuid | Self::Jsonb => DataType::Binary,
            Self::Date => DataType::Date32,
            Self::Timestamp | Self::TimestampTz => DataType::Timestamp(TimeUnit::Microsecond, None),
        }
    }

    /// Its OID, that of its array, its length and its two names. An array has its element's.
    fn entry(self) -> (u32, u32, i16, &'static str, &'static str) {
        match self {
            Self::Boolean => (16, 1000, 1, "bool", "boolean"),
            Self::SmallInt => (21, 1005, 2, "int2", "smallint"),
            Self::Int => (23, 1007, 4, "int4", "integer"),
            Self::BigInt => (20, 1016, 8, "int8", "bigint"),
            Self::Real => (700, 1021, 4, "float4", "real"),
            Self::Double => (701, 1022, 8, "float8", "double precision"),
            Self::Numeric | Self::Decimal { .. } => (1700, 1231, -1, "numeric", "numeric"),
            Self::Text | Self::Foreign(_) => (25, 1009, -1, "text", "text"),
            Self::Varchar(_) => (1043, 1015, -1, "varchar", "character varying"),
            Self::Character(_) => (1042, 1014, -1, "bpchar", "character"),
            Self::Time => (1083, 1183, 8, "time", "time without time zone"),
            Self::Name => (19, 1003, 64, "name", "name"),
            Self::Char => (18, 1002, 1, "char", "\"char\""),
            Self::Bytea => (17, 1001, -1, "bytea", "bytea"),
            Self::Date => (1082, 1182, 4, "date", "date"),
            Self::Timestamp => (1114, 1115, 8, "timestamp", "timestamp without time zone"),
            Self::TimestampTz => (1184, 1185, 8, "timestamptz", "timestamp with time zone"),
            Self::Interval => (1186, 1187, 16, "interval", "interval"),
            Self::Uuid => (2950, 2951, 16, "uuid", "uuid"),
            Self::Json => (114, 199, -1, "json", "json"),
            Self::Jsonb => (3802, 3807, -1, "jsonb", "jsonb"),
            Self::Oid(Object::Any) => (26, 1028, 4, "oid", "oid"),
            Self::Oid(Object::Relation) => (2205, 2210, 4, "regclass", "regclass"),
            Self::Oid(Object::Type) => (2206, 2211, 4, "regtype", "regtype"),
            Self::Oid(Object::Schema) => (4089, 4090, 4, "regnamespace", "regnamespace"),
            Self::Oid(Object::Function) => (24, 1008, 4, "regproc", "regproc"),
            Self::INT2VECTOR => (22, 0, -1, "int2vector", "int2vector"),
            Self::Vector(_) => (30, 0, -1, "oidvector", "oidvector"),
            Self::Array(element) => element.ty().entry(),
        }
    }

    /// The name in PostgreSQL's catalog, which also names the column of a cast.
    pub(crate) fn short_name(self) -> &'static str {
        self.entry().3
    }

    /// The type written like this, in lower case.
    pub fn named(written: &str) -> Result<Self> {
        let written = written.strip_prefix("pg_catalog.").unwrap_or(written);
        if let Some((element, _)) = written.split_once('[').or_else(|| written.split_once(" array")) {
            return match Self::named(element)? {
                ty if ty == ty.unbounded() && written.matches('[').count() <= 1 => ty.array(),
                _ => Err(unsupported(format!("type {written}"))),
            };
        }
        let (before, rest) = written.split_once('(').unwrap_or((written, ""));
        let (inside, after) = rest.split_once(')').unwrap_or_default();
        let modifiers = inside.split_terminator(',').map(|modifier| modifier.trim().parse::<u32>());
        let modifiers: Vec<_> =
            modifiers.collect::<Result<_, _>>().map_err(|_| unsupported(format!("type {written}")))?;
        let decimal = |precision: u32, scale: u32| match precision {
            0 | 1001.. => Err(SqlState::INVALID_ARGUMENT.error("NUMERIC precision must be between 1 and 1000")),
            _ if precision > MAX_PRECISION.into() || scale > precision => Err(unsupported(format!("type {written}"))),
            _ => Ok(Self::Decimal { precision: precision as u8, scale: scale as u8, declared: true }),
        };
        Ok(match (format!("{before}{after}").as_str(), modifiers.as_slice()) {
            ("boolean" | "bool", []) => Self::Boolean,
            ("smallint" | "int2", []) => Self::SmallInt,
            ("integer" | "int" | "int4", []) => Self::Int,
            ("bigint" | "int8", []) => Self::BigInt,
            ("real" | "float4", []) | ("float", [1..=24]) => Self::Real,
            ("double precision" | "float8" | "float", []) | ("float", [25..=53]) => Self::Double,
            ("numeric" | "decimal" | "dec", []) => Self::Numeric,
            ("numeric" | "decimal" | "dec", &[precision]) => decimal(precision, 0)?,
            ("numeric" | "decimal" | "dec", &[precision, scale]) => decimal(precision, scale)?,
            ("text", []) => Self::Text,
            ("char" | "character", []) => Self::Character(Some(1)),
            ("char" | "character" | "bpchar", &[length @ 1..=10_485_760]) => Self::Character(Some(length)),
            ("char" | "character" | "bpchar", [_]) => {
                return Err(SqlState::INVALID_ARGUMENT.error("length for type char must be from 1 to 10485760"));
            }
            ("time" | "time without time zone", [] | [6]) => Self::Time,
            ("varchar" | "character varying" | "char varying", [] | [1..=10_485_760]) => {
                Self::Varchar(modifiers.first().copied())
            }
            ("varchar" | "character varying" | "char varying", [_]) => {
                return Err(SqlState::INVALID_ARGUMENT.error("length for type varchar must be from 1 to 10485760"));
            }
            ("bytea", []) => Self::Bytea,
            ("date", []) => Self::Date,
            ("timestamp" | "timestamp without time zone", [] | [6]) => Self::Timestamp,
            ("timestamptz" | "timestamp with time zone", [] | [6]) => Self::TimestampTz,
            ("interval", []) => Self::Interval,
            (name, []) if let Some(ty) = Self::all().find(|ty| ty.short_name() == name.trim_matches('"')) => ty,
            (name, modifiers) if let Some(foreign) = Foreign::named(name, modifiers) => Self::Foreign(foreign),
            (name, _) if MISSING_TYPES.split(' ').any(|ty| name.split(' ').next() == Some(ty)) => {
                return Err(unsupported(format!("type {written}")));
            }
            _ => return Err(SqlState::UNDEFINED_OBJECT.error(format!("type \"{written}\" does not exist"))),
        })
    }

    /// The `numeric` whose values are known to fit these bounds.
    pub(crate) fn inferred(precision: u8, scale: u8) -> Self {
        if precision <= MAX_PRECISION { Self::Decimal { precision, scale, declared: false } } else { Self::Numeric }
    }

    /// The precision and scale of a type whose values are scaled integers.
    pub(crate) fn digits(self) -> Option<(u8, u8)> {
        match self {
            Self::SmallInt => Some((5, 0)),
            Self::Int => Some((10, 0)),
            Self::BigInt => Some((19, 0)),
            Self::Decimal { precision, scale, .. } => Some((precision, scale)),
            _ => None,
        }
    }

    /// The same type without bounds on its values.
    pub(crate) fn unbounded(self) -> Self {
        match self {
            Self::Decimal { .. } => Self::Numeric,
            Self::Varchar(_) => Self::Varchar(None),
            Self::Character(_) => Self::Character(None),
            _ => self,
        }
    }

    pub(crate) fn is_integer(self) -> bool {
        matches!(self, Self::SmallInt | Self::Int | Self::BigInt)
    }

    pub(crate) fn is_float(self) -> bool {
        matches!(self, Self::Real | Self::Double)
    }

    pub(crate) fn is_number(self) -> bool {
        self.is_integer() || self.is_float() || self.unbounded() == Self::Numeric
    }

    pub(crate) fn is_text(self) -> bool {
        matches!(self, Self::Text | Self::Varchar(_) | Self::Name | Self::Char | Self::Character(_))
    }

    /// Whether `COLLATE` applies to it.
    pub(crate) fn is_collatable(self) -> bool {
        match self.element().unwrap_or(self) {
            Self::Foreign(foreign) => {
                foreign.is_collated() || matches!(foreign, Foreign::Char(_) | Foreign::ByteChar(_))
            }
            ty => ty.is_text() && ty != Self::Char,
        }
    }

    /// Whether equal values are always stored alike, as those of a primary key must be.
    pub fn can_be_key(self) -> bool {
        self.is_ordered() && !matches!(self, Self::Numeric | Self::Interval | Self::Char)
    }

    /// A column of this type, without constraints.
    pub fn column_named(self, name: String) -> Column {
        // By itself, `character` would be read back with a length of 1.
        let sql_type = match self.element().unwrap_or(self) {
            Self::Character(None) => self.to_string().replace("character", "bpchar"),
            _ => self.to_string(),
        };
        Column { name, data_type: self.data_type(), sql_type, not_null: false, default: None, collation: None }
    }

    /// Whether stored values sort as SQL's do, and can be compared at all.
    pub(crate) fn is_ordered(self) -> bool {
        !matches!(
            self,
            Self::Json | Self::Jsonb | Self::Array(_) | Self::Vector(_) | Self::Foreign(_) | Self::Character(None)
        )
    }

    /// Some value of it, as text.
    pub(crate) fn sample(self) -> &'static str {
        match self {
            Self::Date | Self::Timestamp | Self::TimestampTz => "epoch",
            Self::Uuid => "00000000000000000000000000000000",
            Self::Array(_) => "{}",
            Self::Time => "00:00",
            _ => "0",
        }
    }

    /// The error for a number that doesn't fit.
    pub(crate) fn overflow(self) -> Error {
        SqlState::OUT_OF_RANGE.error(match self {
            Self::Decimal { .. } => "numeric field overflow".into(),
            Self::Numeric => "value overflows numeric format".into(),
            Self::Real | Self::Double => "value out of range: overflow".into(),
            _ => format!("{self} out of range"),
        })
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Decimal { precision, scale, declared: true } => write!(f, "numeric({precision},{scale})"),
            Self::Varchar(Some(length)) => write!(f, "character varying({length})"),
            Self::Character(Some(length)) => write!(f, "character({length})"),
            Self::Array(element) => write!(f, "{}[]", element.ty()),
            Self::Foreign(foreign) => foreign.fmt(f),
            _ => f.write_str(self.entry().4),
        }
    }
}
