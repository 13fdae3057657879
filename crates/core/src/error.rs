//! One error type, sorted by SQLSTATE, because the code is what tells a client its next move.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::RelationId;

/// A result whose error can be shown to a client.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A PostgreSQL error code. One that only a single file or crate has a use for is defined there.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SqlState([u8; 5]);

impl SqlState {
    /// The other end has sent what its protocol doesn't allow.
    pub const PROTOCOL_VIOLATION: Self = Self::new("08P01");
    /// SQL that Seamline can't run or maintain.
    pub const NOT_SUPPORTED: Self = Self::new("0A000");
    /// One statement would change the same row twice.
    pub const CARDINALITY_VIOLATION: Self = Self::new("21000");
    /// A followed table can't hold a value that upstream has.
    pub const DATA_EXCEPTION: Self = Self::new("22000");
    /// A number doesn't fit its type.
    pub const OUT_OF_RANGE: Self = Self::new("22003");
    /// A request that is malformed, such as a batch with a gap in its offsets.
    pub const INVALID_ARGUMENT: Self = Self::new("22023");
    /// A NULL where none is allowed.
    pub const NOT_NULL_VIOLATION: Self = Self::new("23502");
    /// An update would give two rows the same key.
    pub const UNIQUE_VIOLATION: Self = Self::new("23505");
    /// A statement that can't run inside a transaction, or this late in one.
    pub const ACTIVE_TRANSACTION: Self = Self::new("25001");
    /// A statement that needs a transaction.
    pub const NO_ACTIVE_TRANSACTION: Self = Self::new("25P01");
    /// A wrong or missing password.
    pub const UNAUTHENTICATED: Self = Self::new("28P01");
    /// Views still depend on the relation being dropped.
    pub const HAS_DEPENDENTS: Self = Self::new("2BP01");
    /// No cursor or portal has that name.
    pub const UNDEFINED_CURSOR: Self = Self::new("34000");
    /// No schema has that name.
    pub const UNDEFINED_SCHEMA: Self = Self::new("3F000");
    /// A newer stream of the same producer has taken over.
    pub const FENCED: Self = Self::new("40001");
    /// Another write has changed what a transaction was told, or what it was bound to. Nothing of it happened.
    pub const CONFLICT: Self = Self::new("40001");
    /// A conflict or an outage after the first statements of a query string were committed. Nothing of the rest happened.
    pub const PARTLY_COMMITTED: Self = Self::new("40000");
    /// A write or a definition may or may not have been committed.
    pub const OUTCOME_UNKNOWN: Self = Self::new("40003");
    /// The user's role doesn't allow it.
    pub const FORBIDDEN: Self = Self::new("42501");
    /// SQL that can't be parsed.
    pub const SYNTAX_ERROR: Self = Self::new("42601");
    /// A column is named twice.
    pub const DUPLICATE_COLUMN: Self = Self::new("42701");
    /// No column has that name.
    pub const UNDEFINED_COLUMN: Self = Self::new("42703");
    /// No user, type, setting or the like has that name.
    pub const UNDEFINED_OBJECT: Self = Self::new("42704");
    /// A table where a view was meant, or the reverse.
    pub const WRONG_KIND: Self = Self::new("42809");
    /// No relation has that name.
    pub const UNDEFINED_RELATION: Self = Self::new("42P01");
    /// A cursor or portal already has that name.
    pub const DUPLICATE_CURSOR: Self = Self::new("42P03");
    /// A relation already has that name.
    pub const DUPLICATE_RELATION: Self = Self::new("42P07");
    /// A new view would make existing ones fall behind.
    pub const REFUSED: Self = Self::new("53000");
    /// A statement needs memory that others hold, or more than there is.
    pub const OUT_OF_MEMORY: Self = Self::new("53200");
    /// A statement is too large.
    pub const LIMIT_EXCEEDED: Self = Self::new("54000");
    /// The view's backfill has not finished, or has failed.
    pub const NOT_READY: Self = Self::new("55000");
    /// A write can't be taken yet, or as it is. Nothing happened, and its worker sends it again: no client sees this.
    pub const POSTPONED: Self = Self::new("55S01");
    /// A recursive view has too few levels for its data, until it has been built again with more.
    pub const TOO_FEW_LEVELS: Self = Self::new("55S02");
    /// The client cancelled the statement.
    pub const CANCELLED: Self = Self::new("57014");
    /// This node can't serve now. Nothing happened, so retry.
    pub const UNAVAILABLE: Self = Self::new("57P03");
    /// The store refuses to read an object, though it reads others.
    pub const UNREADABLE: Self = Self::new("58030");
    /// A stored object is not there.
    pub const MISSING: Self = Self::new("58P01");
    /// A transaction has outlived the epoch that it reads.
    pub const SNAPSHOT_TOO_OLD: Self = Self::new("72000");
    /// A bug of ours.
    pub const INTERNAL: Self = Self::new("XX000");
    /// Stored bytes that fail their checksum.
    pub const CORRUPT: Self = Self::new("XX001");

    /// The state with this code, which must be five ASCII characters.
    pub const fn new(code: &str) -> Self {
        assert!(code.len() == 5 && code.is_ascii());
        let code = code.as_bytes();
        Self([code[0], code[1], code[2], code[3], code[4]])
    }

    /// The five characters.
    pub fn as_str(&self) -> &str {
        std::str::from_utf8(&self.0).unwrap_or("XX000")
    }

    /// An error with this state.
    pub fn error(self, message: impl fmt::Display) -> Error {
        Error { state: self, message: message.to_string(), position: None, withheld: None }
    }
}

impl fmt::Debug for SqlState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

/// What went wrong, in words meant for the user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Error {
    /// The kind of failure.
    pub state: SqlState,
    /// The reason, and what to do about it where that is known.
    pub message: String,
    /// The character of the statement's text that is to blame, counted from 1.
    pub position: Option<u32>,
    /// A fuller message, which [quotes rows](crate::withheld). It is neither stored nor sent to another node.
    #[serde(skip)]
    pub withheld: Option<Box<Withheld>>,
}

/// The text of an error that only some may see.
#[derive(Clone, PartialEq, Eq)]
pub struct Withheld {
    /// The table or materialized view that fails.
    pub relation: RelationId,
    pub(crate) message: String,
}

/// Leaves out the message, as this may be logged.
impl fmt::Debug for Withheld {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Withheld").field("relation", &self.relation).finish_non_exhaustive()
    }
}

impl Error {
    /// The same error, with any withheld text as its message. The caller must have checked its reader's rights.
    pub fn revealed(self) -> Self {
        Self { message: self.withheld.map_or(self.message, |it| it.message), withheld: None, ..self }
    }

    /// Whether a query's expression may have raised it for a row's values, as opposed to the query having failed to run.
    pub fn is_of_a_row(&self) -> bool {
        self.state.as_str().starts_with('2') || self.state == SqlState::NOT_SUPPORTED
    }

    /// Whether stored data is lost, which no retry will mend.
    pub fn is_damage(&self) -> bool {
        [SqlState::CORRUPT, SqlState::MISSING, SqlState::UNREADABLE].contains(&self.state)
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({:?})", self.message, self.state)
    }
}

impl std::error::Error for Error {}

impl From<arrow_schema::ArrowError> for Error {
    fn from(error: arrow_schema::ArrowError) -> Self {
        SqlState::INTERNAL.error(error)
    }
}
