//! Tables fed by a Kafka topic.
//!
//! > A table is its topic up to its offsets, or reading it fails.
//!
//! Partitions fall to the workers in turn, with no help from a consumer group, whose rebalances know nothing of
//! generations. Each partition is a producer in the table's offsets. The group only hears what has been committed.
//! In a keyed table the order between partitions matters too, so one worker reads them all, and [`merge`]s them.
//! Its keys' [`stamps`] show which messages come too late all the same.
//!
//! A table is unreadable until it has what its topic had when it was created ([`session`]), and while one of its [`rejects`]
//! may have left a row out of date. It [`stop`]s if messages were removed before it read them ([`progress`]), or if it finds
//! another topic or another history under its offsets ([`history_token`]).

mod audit;
mod brokers;
mod consumer;
mod decode;
mod define;
mod feed;
mod format;
mod gaps;
mod history_token;
mod holders;
mod lag;
mod merge;
mod message;
mod native;
mod omitted;
mod packed;
mod progress;
mod reader;
mod registry;
mod reject;
mod rejects;
mod reread;
mod row_key;
mod session;
mod settings;
mod share;
pub mod sink;
mod stamps;
mod stamps_table;
mod start;
mod stop;
#[cfg(test)]
mod tests;
mod thread;
mod tombstones;
mod upgrade;

pub use self::define::{CONNECTOR, alter, attach, define, refresh};
pub use self::format::json;
pub use self::row_key::row_keys;
pub use self::session::run;
