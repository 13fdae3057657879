//! The Quarrymint benchmark: a client like any other, which speaks SQL and Flight and shares no code with the engine.
//!
//! * The [`workload`] says what is sent. Every row and change is a pure function of a seed, so nothing is remembered.
//! * The [`oracle`] works out from that alone what a view must hold at given offsets.
//! * A [`Run`] is a [`cluster`] with the history loaded, standing views made, changes flowing and staleness measured.
//! * A [`Scenario`] creates views in a run, under some hardship. [`bench()`] plays one, checks the views and reports.
//! * A [`Shard`] is one of the processes that share the sending and checking of a large run.

mod checks;
pub mod cluster;
pub mod oracle;
pub mod workload;

mod command;
mod export;
mod kept;
mod load;
mod progress;
mod report;
mod run;
mod scenario;
mod shard;
mod sources;
mod staleness;
mod storage;
mod trace;
mod upkeep;

pub use command::{Options, bench};
pub use kept::Kept;
pub use report::thousands;
pub use run::{Built, Run, interrupted};
pub use scenario::Scenario;
pub use shard::Shard;
pub use staleness::Ages;
