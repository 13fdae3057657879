//! The SQLSTATEs that only SQL raises, under PostgreSQL's names for them.

use std::fmt::Display;

use seamline_core::{Error, SqlState};
use sqlparser::tokenizer::Location;

pub const UNDEFINED_DATABASE: SqlState = SqlState::new("3D000");
pub const RESERVED_NAME: SqlState = SqlState::new("42939");
pub const DATA_EXCEPTION: SqlState = SqlState::new("22000");
pub const STRING_TOO_LONG: SqlState = SqlState::new("22001");
pub const NULL_NOT_ALLOWED: SqlState = SqlState::new("22004");
pub const INVALID_DATETIME: SqlState = SqlState::new("22007");
pub const DATETIME_OVERFLOW: SqlState = SqlState::new("22008");
pub const INVALID_ZONE_OFFSET: SqlState = SqlState::new("22009");
pub const INVALID_USE_OF_ESCAPE: SqlState = SqlState::new("2200C");
pub const SUBSTRING_ERROR: SqlState = SqlState::new("22011");
pub const DIVISION_BY_ZERO: SqlState = SqlState::new("22012");
pub const INVALID_FRAME_SIZE: SqlState = SqlState::new("22013");
pub const INVALID_NTILE: SqlState = SqlState::new("22014");
pub const INTERVAL_OVERFLOW: SqlState = SqlState::new("22015");
pub const INVALID_REGEX: SqlState = SqlState::new("2201B");
pub const INVALID_LOGARITHM: SqlState = SqlState::new("2201E");
pub const INVALID_POWER: SqlState = SqlState::new("2201F");
pub const INVALID_BUCKETS: SqlState = SqlState::new("2201G");
pub const INVALID_LIMIT: SqlState = SqlState::new("2201W");
pub const INVALID_OFFSET: SqlState = SqlState::new("2201X");
pub const INVALID_CHARACTER: SqlState = SqlState::new("22021");
pub const INVALID_ESCAPE: SqlState = SqlState::new("22025");
pub const INVALID_TEXT: SqlState = SqlState::new("22P02");
pub const UNTRANSLATABLE_CHARACTER: SqlState = SqlState::new("22P05");
pub const UNDEFINED_SCHEMA: SqlState = SqlState::UNDEFINED_SCHEMA;
pub const AMBIGUOUS_COLUMN: SqlState = SqlState::new("42702");
pub const DUPLICATE_ALIAS: SqlState = SqlState::new("42712");
pub const DUPLICATE_FUNCTION: SqlState = SqlState::new("42723");
pub const AMBIGUOUS_FUNCTION: SqlState = SqlState::new("42725");
pub const GROUPING_ERROR: SqlState = SqlState::new("42803");
pub const TYPE_MISMATCH: SqlState = SqlState::new("42804");
pub const CANNOT_COERCE: SqlState = SqlState::new("42846");
pub const UNDEFINED_FUNCTION: SqlState = SqlState::new("42883");
pub const UNDEFINED_PARAMETER: SqlState = SqlState::new("42P02");
pub const INVALID_COLUMN_REFERENCE: SqlState = SqlState::new("42P10");
pub const INVALID_FUNCTION_DEFINITION: SqlState = SqlState::new("42P13");
pub const INVALID_TABLE_DEFINITION: SqlState = SqlState::new("42P16");
pub const INDETERMINATE_TYPE: SqlState = SqlState::new("42P18");
pub const WINDOWING_ERROR: SqlState = SqlState::new("42P20");
pub const COLLATION_MISMATCH: SqlState = SqlState::new("42P21");
pub const INDETERMINATE_COLLATION: SqlState = SqlState::new("42P22");
pub const OUT_OF_MEMORY: SqlState = SqlState::OUT_OF_MEMORY;
pub const LIMIT_EXCEEDED: SqlState = SqlState::LIMIT_EXCEEDED;
pub const TOO_COMPLEX: SqlState = SqlState::new("54001");
pub const TOO_MANY_COLUMNS: SqlState = SqlState::new("54011");

pub fn unsupported(construct: impl Display) -> Error {
    SqlState::NOT_SUPPORTED.error(format!("{construct} is not supported"))
}

/// The same, with what to write `instead`.
pub fn unsupported_but(construct: impl Display, instead: &str) -> Error {
    SqlState::NOT_SUPPORTED.error(format!("{construct} is not supported: {instead}"))
}

pub fn unmaintainable(construct: impl Display) -> Error {
    SqlState::NOT_SUPPORTED.error(format!("{construct} is not supported in a materialized view"))
}

/// Fails with the name of the first construct that is present.
pub fn refuse<const N: usize>(constructs: [(bool, &str); N]) -> Result<(), Error> {
    constructs.iter().find(|(present, _)| *present).map_or(Ok(()), |(_, name)| Err(unsupported(name)))
}

pub fn division_by_zero() -> Error {
    DIVISION_BY_ZERO.error("division by zero")
}

pub fn too_complex() -> Error {
    TOO_COMPLEX.error("statement is too complex")
}

/// Points `error` at a place in `text`, unless it points somewhere already.
pub fn locate(mut error: Error, text: &str, at: Location) -> Error {
    if error.position.is_none() && at.line > 0 {
        let before: usize =
            text.split_inclusive('\n').take(at.line as usize - 1).map(|line| line.chars().count()).sum();
        error.position = Some(before as u32 + at.column as u32);
    }
    error
}
