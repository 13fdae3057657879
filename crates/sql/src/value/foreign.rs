//! Types that a followed PostgreSQL table has and Seamline lacks.
//!
//! A value is stored and shown as PostgreSQL prints it. As plain text it would compare and sort differently from
//! PostgreSQL's, so each of these types allows only the operations that give PostgreSQL's answer on that text.

use std::borrow::Cow;
use std::fmt;

use seamline_core::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::Type;

/// A PostgreSQL type that is held as its printed text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Foreign {
    /// The enum with this OID. Its labels can be tested for equality, but their order is not known.
    Enum(u32),
    /// `character(n)`, padded to this many characters. Values of one length can be tested for equality.
    Char(u32),
    /// Text in a collation other than `C`, which has another order and other letter cases.
    Collated,
    /// The same in a nondeterministic collation, where even equality differs.
    Nondeterministic,
    /// `inet`, whose cast to text shows a netmask that its printed form omits.
    Inet,
    /// Any other type, by its OID.
    Other(u32),
    /// The composite type with this OID, whose `IS NULL` goes by its fields. It has at least one.
    Composite(u32),
    /// As `Char`, from a database in `SQL_ASCII`, where the length is in bytes.
    ByteChar(u32),
}

impl Foreign {
    /// `xml`, which prints without the declaration that its cast to text keeps.
    pub const XML: Self = Self::Other(142);

    /// The one that prints as this name, with these modifiers.
    pub(super) fn named(name: &str, modifiers: &[u32]) -> Option<Self> {
        match (name, modifiers) {
            ("upstream_char", &[length @ 1..=10_485_760]) => Some(Self::Char(length)),
            ("upstream_byte_char", &[length @ 1..=10_485_760]) => Some(Self::ByteChar(length)),
            ("upstream_enum", &[oid]) => Some(Self::Enum(oid)),
            ("upstream_composite", &[oid]) => Some(Self::Composite(oid)),
            ("upstream_other", &[oid]) => Some(Self::Other(oid)),
            (_, []) => {
                [Self::Collated, Self::Nondeterministic, Self::Inet].into_iter().find(|it| it.to_string() == name)
            }
            _ => None,
        }
    }

    /// Whether two values are equal in PostgreSQL just when their stored texts are.
    pub fn has_equality(self) -> bool {
        matches!(self, Self::Enum(_) | Self::Char(_) | Self::ByteChar(_) | Self::Collated)
    }

    /// Whether a cast to text would keep a collation that Seamline lacks.
    pub(crate) fn is_collated(self) -> bool {
        matches!(self, Self::Collated | Self::Nondeterministic)
    }

    /// The stored form of a value or of a literal. A `character(n)` that is too long stays so, and equals no value.
    pub(super) fn stored(self, text: &str) -> Cow<'_, str> {
        let width = |text: &str| if matches!(self, Self::ByteChar(_)) { text.len() } else { text.chars().count() };
        match self {
            Self::Char(length) | Self::ByteChar(length) if width(text) != length as usize => {
                let text = text.trim_end_matches(' ');
                (text.to_owned() + &" ".repeat((length as usize).saturating_sub(width(text)))).into()
            }
            _ => text.into(),
        }
    }

    /// How a query can use a column of this type.
    pub fn advice(self) -> &'static str {
        match self {
            Self::Enum(_) => "it can be shown, grouped and tested for equality; cast it to text to use its labels",
            Self::Char(_) | Self::ByteChar(_) => {
                "it can be shown, grouped and tested for equality; cast it to text for anything else"
            }
            Self::Collated | Self::Nondeterministic => {
                "add COLLATE \"C\" to use it as text, or create its table with the option collation = 'C'"
            }
            Self::XML => {
                "it can be shown; list the column as text in CREATE TABLE to use it as PostgreSQL prints it, which may be \
                 without its XML declaration"
            }
            Self::Inet | Self::Other(_) | Self::Composite(_) => "it can be shown; cast it to text for anything else",
        }
    }

    /// The error for an operation whose result could differ from PostgreSQL's.
    pub(crate) fn refusal(self, operation: &str) -> Error {
        SqlState::NOT_SUPPORTED.error(format!("{operation} is not supported for type {self}: {}", self.advice()))
    }
}

impl fmt::Display for Foreign {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Enum(oid) => write!(f, "upstream_enum({oid})"),
            Self::Char(length) => write!(f, "upstream_char({length})"),
            Self::ByteChar(length) => write!(f, "upstream_byte_char({length})"),
            Self::Collated => f.write_str("upstream_collated"),
            Self::Nondeterministic => f.write_str("upstream_nondeterministic"),
            Self::Inet => f.write_str("upstream_inet"),
            Self::Composite(oid) => write!(f, "upstream_composite({oid})"),
            Self::Other(oid) => write!(f, "upstream_other({oid})"),
        }
    }
}

impl Type {
    /// The [`Foreign`] type that it is, if any.
    pub fn foreign(self) -> Option<Foreign> {
        if let Self::Foreign(foreign) = self { Some(foreign) } else { None }
    }

    /// Fails for a [`Foreign`] type, on which `operation` can't be done as PostgreSQL does it.
    pub(crate) fn refuse_foreign(self, operation: &str) -> Result<()> {
        self.foreign().map_or(Ok(()), |foreign| Err(foreign.refusal(operation)))
    }
}
