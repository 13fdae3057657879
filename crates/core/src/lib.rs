//! Seamline's vocabulary. Every other crate speaks in these words, and this one does no I/O.
//!
//! * Time is cut into [`Epoch`]s by [`Barrier`]s; some epochs are made durable as a [`Commit`].
//! * Data is cut into [`Partition`]s, each owned by one worker for the length of a [`Generation`].
//! * Everything that happens to a table or a view is [`Changes`]: rows with weights, which add.
//! * The [`Catalog`] names the tables and views; a view is defined by a [`plan::Plan`].
//! * Clients reach all of it through a [`cluster::Cluster`].

pub mod access;
pub mod batches;
pub mod binding;
pub mod cancel;
pub mod catalog;
pub mod clock;
pub mod cluster;
pub mod dictionary;
pub mod expr;
pub mod field_alias;
pub mod index;
pub mod ipc;
pub mod login;
pub mod memory;
pub mod ones;
pub mod plan;
pub mod respread;
mod revocation;
pub mod rights;
pub mod seed;
pub mod semantics;
pub mod skew;
pub mod source;
pub mod source_writer;
pub mod statistics;
pub mod stored_type;
pub mod subscription;
pub mod take;
pub mod terms;
pub mod unread_fields;
pub mod user;
pub mod withheld;
pub mod write;

mod authorize;
mod barrier;
mod changes;
mod command;
mod commit;
mod epoch;
mod error;
mod filter;
mod id;
mod identity;
mod partition;

pub use barrier::{
    Allowance, Barrier, BuildProgress, EPOCH_DEADLINE, EpochReport, MAX_COMMITS_IN_FLIGHT, Overrun, Pace,
    ProducerRates, Scanner, Trial,
};
pub use catalog::{Catalog, Outgrown};
pub use changes::Changes;
pub use commit::{
    Addresses, Commit, Extent, LargestWorkers, LastWhole, Member, ObjectName, RowsScanned, SmallestWorkers, Trailing,
    Upload,
};
pub use epoch::{Epoch, Generation};
pub use error::{Error, Result, SqlState};
pub use id::RelationId;
pub use identity::{ClusterId, Incarnation, Lineage, PeerAddress, Position, Timeline, epochs_to_skip};
pub use partition::{Ownership, Partition, WorkerIndex};
