//! SQL's types, and how their values are stored, read and printed.
//!
//! Stored values are ordered as SQL orders them, and every NaN has the same bits. But three kinds have equal values
//! that look different (0 and -0, 1.0 and 1.00, a day and 24 hours), so those are compared through a key.

mod accept;
mod interval;
mod numeric;
pub mod rows;
mod text;
pub mod time;

use std::fmt;

use arrow::datatypes::{DataType, TimeUnit};
use seamline_core::catalog::Column;
use seamline_core::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

pub use self::interval::Interval;
pub use self::numeric::{Numeric, Rounding, power_of_ten};
pub use self::text::{parse_array, parse_boolean};
use crate::error::{UNDEFINED_OBJECT, unsupported};

/// The most digits that a [`Type::Decimal`] holds.
pub const MAX_PRECISION: u8 = 38;

/// PostgreSQL's types that we lack. A name that is neither ours nor one of these is a mistake.
const MISSING_TYPES: &str = "bigserial bit box bpchar char character cidr circle inet interval json jsonb line macaddr \
    money oid path point polygon regclass regtype serial serial2 serial4 serial8 smallserial time timestamp \
    timestamptz timetz tsquery tsvector uuid varbit xml";

/// A SQL type. The time zone is always UTC.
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
}

impl Type {
    /// The type of a column that this crate defined.
    pub fn of(column: &Column) -> Self {
        match (Self::named(&column.sql_type).expect("a type that we printed"), &column.data_type) {
            (Self::Numeric, &DataType::Decimal128(precision, scale)) => Self::inferred(precision, scale as u8),
            (ty, _) => ty,
        }
    }

    /// The type that takes a parameter declared with this OID.
    pub fn from_oid(oid: u32) -> Option<Self> {
        use Type::*;
        let numbers = [SmallInt, Int, BigInt, Real, Double, Numeric];
        let others = [Boolean, Text, Varchar(None), Bytea, Date, Timestamp, TimestampTz, Interval];
        match oid {
            19 | 1042 => Some(Text),
            26 => Some(BigInt),
            _ => numbers.into_iter().chain(others).find(|ty| ty.oid() == oid),
        }
    }

    /// Its OID in PostgreSQL.
    pub fn oid(self) -> u32 {
        self.entry().0
    }

    /// PostgreSQL's `typlen`.
    pub fn size(self) -> i16 {
        self.entry().1
    }

    /// PostgreSQL's `typmod`.
    pub fn modifier(self) -> i32 {
        match self {
            Self::Decimal { precision, scale, declared: true } => (i32::from(precision) << 16 | i32::from(scale)) + 4,
            Self::Varchar(Some(length)) => length as i32 + 4,
            _ => -1,
        }
    }

    /// How it is stored.
    pub fn data_type(self) -> DataType {
        match self {
            Self::Boolean => DataType::Boolean,
            Self::SmallInt => DataType::Int16,
            Self::Int => DataType::Int32,
            Self::BigInt => DataType::Int64,
            Self::Real => DataType::Float32,
            Self::Double => DataType::Float64,
            Self::Numeric | Self::Interval => DataType::LargeBinary,
            Self::Decimal { precision, scale, .. } => DataType::Decimal128(precision, scale as i8),
            Self::Text | Self::Varchar(_) => DataType::Utf8,
            Self::Bytea => DataType::Binary,
            Self::Date => DataType::Date32,
            Self::Timestamp | Self::TimestampTz => DataType::Timestamp(TimeUnit::Microsecond, None),
        }
    }

    fn entry(self) -> (u32, i16, &'static str, &'static str) {
        match self {
            Self::Boolean => (16, 1, "bool", "boolean"),
            Self::SmallInt => (21, 2, "int2", "smallint"),
            Self::Int => (23, 4, "int4", "integer"),
            Self::BigInt => (20, 8, "int8", "bigint"),
            Self::Real => (700, 4, "float4", "real"),
            Self::Double => (701, 8, "float8", "double precision"),
            Self::Numeric | Self::Decimal { .. } => (1700, -1, "numeric", "numeric"),
            Self::Text => (25, -1, "text", "text"),
            Self::Varchar(_) => (1043, -1, "varchar", "character varying"),
            Self::Bytea => (17, -1, "bytea", "bytea"),
            Self::Date => (1082, 4, "date", "date"),
            Self::Timestamp => (1114, 8, "timestamp", "timestamp without time zone"),
            Self::TimestampTz => (1184, 8, "timestamptz", "timestamp with time zone"),
            Self::Interval => (1186, 16, "interval", "interval"),
        }
    }

    /// The name in PostgreSQL's catalog, which also names the column of a cast.
    pub(crate) fn short_name(self) -> &'static str {
        self.entry().2
    }

    /// The type written like this, in lower case.
    pub(crate) fn named(written: &str) -> Result<Self> {
        let written = written.strip_prefix("pg_catalog.").unwrap_or(written);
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
            ("text" | "name", []) => Self::Text,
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
            (name, _)
                if name.contains('[') || MISSING_TYPES.split(' ').any(|ty| name.split(' ').next() == Some(ty)) =>
            {
                return Err(unsupported(format!("type {written}")));
            }
            _ => return Err(UNDEFINED_OBJECT.error(format!("type \"{written}\" does not exist"))),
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
        matches!(self, Self::Text | Self::Varchar(_))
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
            _ => f.write_str(self.entry().3),
        }
    }
}
