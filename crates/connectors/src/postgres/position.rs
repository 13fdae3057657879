//! A table's place in upstream's log, and what ties it to one history of that log. No I/O.
//!
//! > A table goes on from its offset only in the history that it was read from.
//!
//! A database that is restored from a snapshot of its disk has the same slot, system identifier and timeline, and writes
//! other transactions at the same places. But a slot is only told of what the tables hold, so the log before the slot's
//! start is beyond doubt. The rest is read again, and its last transaction before the offset must be the [`HistoryToken`].
//!
//! That transaction vouches only for what came before it, and a table also rests on what the log doesn't have: its copy, and the
//! catalog as it was last checked. So each is followed by a *marker*, a transaction of Seamline's own that changes no table and
//! counts as a history token. Until a copy has a transaction behind it, it holds only while the server keeps running.
//!
//! A history that was abandoned may come back, with a slot that starts anywhere up to the offset that the table had there. So up to
//! that place, the slot is never told of the token's own transaction, and a slot that starts behind it is another history's.

use seamline_core::source_writer::Offset;
use seamline_core::{RelationId, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::wire::Lsn;

/// The producer under which a table's offset is kept.
pub const PRODUCER: &str = "lsn";

/// Why a table whose history upstream no longer has is copied again.
pub const DIVERGED: &str = "the database's log is no longer the one that was read, as after a restore or a failover";

/// A table's offset, with its history token.
#[derive(Clone, Copy, PartialEq)]
pub struct LsnWithToken {
    pub offset: Lsn,
    pub history_token: HistoryToken,
}

/// What was seen before an offset. Only markers and transactions with published changes count, as servers differ in sending others.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum HistoryToken {
    /// The last transaction: where it commits, and when by upstream's clock.
    Commit { at: Lsn, time: u64 },
    /// There was no transaction at this place or later. The place is one at which the slot has started.
    Quiet { since: Lsn },
    /// No transaction has been seen since the table's copy.
    Copy {
        /// When the server had started. Its history can only change while it is stopped.
        server_start: u64,
        /// If the copy is incomplete: a place before which the log should have a truncation, which makes up for that.
        truncated_by: Option<Lsn>,
    },
}

impl LsnWithToken {
    pub fn read(Offset { last, history_token }: &Offset) -> Result<Self> {
        let history_token =
            postcard::from_bytes(history_token).map_err(|_| SqlState::CORRUPT.error("an offset can't be read"))?;
        Ok(Self { offset: *last, history_token })
    }

    /// As a batch has it.
    pub fn of_table(self, table: RelationId) -> (RelationId, String, Offset) {
        let history_token = postcard::to_stdvec(&self.history_token).expect("writing to memory");
        (table, PRODUCER.into(), Offset { last: self.offset, history_token })
    }

    /// Whether it may be a place in the log of this server, whose slot has this start, as far as that can be told without reading it.
    pub fn may_be_in(self, server: Server, slot_start: Lsn, abandoned_offset: Lsn) -> bool {
        self.offset <= server.log_end
            && match self.history_token {
                HistoryToken::Commit { at, .. } => slot_start <= at || abandoned_offset < slot_start,
                HistoryToken::Quiet { since } => since <= slot_start,
                HistoryToken::Copy { server_start, .. } => server_start == server.start,
            }
    }

    /// Moves on to an `offset` that has `last` before it. A transaction from before a copy doesn't vouch for that copy.
    pub fn advanced(self, offset: Lsn, last: HistoryToken) -> Self {
        let is_new = matches!(last, HistoryToken::Commit { at, .. } if at >= self.offset);
        match self.history_token {
            HistoryToken::Copy { .. } if !is_new => Self { offset, ..self },
            _ => Self { offset, history_token: last },
        }
    }
}

/// A server at one moment.
#[derive(Clone, Copy)]
pub struct Server {
    /// When it started, in microseconds.
    pub start: u64,
    pub log_end: Lsn,
}

impl HistoryToken {
    /// What came before a slot's `start`, going by the history tokens of its tables.
    pub fn before(start: Lsn, history_tokens: impl Iterator<Item = Self>) -> Self {
        history_tokens.fold(Self::Quiet { since: start }, |best, history_token| match (best, history_token) {
            (Self::Quiet { since }, Self::Quiet { since: other }) => Self::Quiet { since: since.min(other) },
            (Self::Commit { at, .. }, Self::Commit { at: other, .. }) if other < at => best,
            (_, Self::Commit { at, .. }) if at < start => history_token,
            _ => best,
        })
    }

    /// Whether a log that has `last` before an offset may be the one in which that offset had this history token.
    pub fn agrees_with(self, last: Self) -> bool {
        match (self, last) {
            (Self::Commit { .. }, _) => self == last,
            (Self::Quiet { since }, Self::Commit { at, .. }) => at < since,
            _ => true,
        }
    }
}
