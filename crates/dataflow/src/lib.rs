//! One worker's share of the computation: writes become changes, and changes flow through views.
//!
//! * A view is lowered to a `graph` of *flows*. A flow reads arrangements through an `operator`, maps the result
//!   row by row, and adds it to other arrangements, through the `exchange`.
//! * Each flow starts by `backfill`: one rule, whatever its operator and whatever it reads.
//! * [`Dataflow`] runs all flows, one epoch at a time, after applying that epoch's writes to the tables.
//!   An unfinished view's flows run in the background instead, as the `scheduler` allows.
//! * [`read()`] serves committed epochs from the store, and needs no [`Dataflow`].
//!
//! The network is passed in, as [`Peers`] and [`Caller`].

pub mod explain;
pub mod offsets;

mod access;
mod backfill;
mod brake;
mod dataflow;
mod exchange;
mod graph;
mod host;
mod meter;
mod news;
mod operator;
mod output;
mod pages;
mod read;
mod request;
mod round;
mod scalar;
mod scheduler;
mod selection;
mod spending;
mod spread;
mod surplus;
mod view;
mod witness;
mod write;

pub use brake::Brake;
pub use dataflow::{Assignment, Dataflow, Sealed};
pub use exchange::{Frame, Peers};
pub use graph::list_wants;
pub use host::{Host, Tuning};
pub use news::news;
pub use pages::Pages;
pub use read::{read, storage, try_put};
pub use request::{Caller, Request, Response, serve};
pub use spending::Spending;
pub use view::Scans;
pub use witness::Witness;
