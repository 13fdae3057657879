//! One worker's share of the computation: writes become changes, and changes flow through views.
//!
//! * A view is lowered to a `graph` of *flows*. A flow reads arrangements through an `operator`, maps the result
//!   row by row, and adds it to other arrangements, through the `exchange`.
//! * Each flow starts by `backfill`: one rule, whatever its operator and whatever it reads.
//! * The `runtime` is a [`Dataflow`]. In each epoch it applies every `write` to the tables, and then runs all flows.
//!   An unfinished view's flows run in the background instead, as its scheduler allows.
//! * [`read()`] serves committed epochs from the store, and needs no [`Dataflow`].
//!
//! The network is passed in, as [`Peers`] and [`Caller`].

pub mod explain;

mod backfill;
mod broadcast;
mod compact;
mod cutoffs;
mod exchange;
mod fused;
mod graph;
mod host;
mod lookup;
mod operator;
mod output;
mod pointers;
mod profile;
mod read;
mod request;
mod runtime;
mod sample;
mod scalar;
mod selection;
mod shard;
mod write;

pub use broadcast::Broadcasts;
pub use exchange::{Frame, Peers};
pub use graph::{
    Bind, Finalizer, PhysicalPlanner, choose_truncations, find_hot_keys, find_later_hot_keys, inherit_key,
    list_index_candidates, list_seeds, pending_of, replan,
};
pub use host::pages::Pages;
pub use host::panics::is_panic_contained;
pub use host::quota::{Quota, TableCosts};
pub use host::spending::Spending;
pub use host::{Host, Tuning};
pub use read::change_feed::change_feed;
pub use read::lookups::Lookups;
pub use read::unreadable::unreadable;
pub use read::{read, read_unchecked, sample, storage, try_put};
pub use request::{Caller, Request, Response, serve};
pub use runtime::scans::Scans;
pub use runtime::witness::Witness;
pub use runtime::{Assignment, Dataflow, Sealed};
pub use write::offsets;
