//! What a message means: the rows that it writes or deletes, or the reason to reject it.
//!
//! [`debezium`], [`upsert`], [`doubts`] and [`logical`] have the rules that hold for any serialization, and see a message only as
//! [`Record`](record::Record)s. [`connect`], [`object`] and [`value`] make those from JSON, and [`binary`] makes JSON of the rest.

mod arrays;
mod binary;
mod columns;
mod connect;
mod debezium;
mod doubts;
mod expectation;
mod history;
mod interpreter;
pub mod json;
mod key_changes;
mod logical;
mod lsn;
mod object;
mod options;
mod path;
mod placeholder;
mod position;
mod record;
mod upsert;
mod value;

pub use self::binary::{Digests, Recheck, Serialization, UsedSchema};
pub use self::debezium::{Effect, IN_KEY_CHANGE};
pub use self::doubts::Doubt;
pub use self::expectation::Expectation;
pub use self::history::History;
pub use self::interpreter::{Findings, Format, Interpreter};
pub use self::lsn::LsnFinder;
pub use self::options::Declarations;
pub use self::record::Reason;
pub use self::upsert::omission;
