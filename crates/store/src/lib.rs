//! The one state store: arrangements as immutable runs in a bucket, and the log in which commits are decided.
//!
//! An *arrangement* is a collection of changes, hash-partitioned and sorted as its [`Layout`] says. Tables, views and
//! the state of joins and aggregates are all arrangements.
//!
//! ```text
//!   Block   --append-->  State  --trace-->  Trace  --page, lookup-->  rows
//!                          |                  |
//!                  flush, compaction       Store: a local cache, then the Bucket
//!                          |                  |
//!                          +---> Manifest ----+        (named by a commit in the log)
//! ```

pub mod log;

mod approach;
mod block;
mod bucket;
mod cache;
mod catalogs;
mod combiner;
mod consolidate;
mod history;
mod layout;
mod lookup;
mod loose;
mod manifest;
mod matches;
mod order;
mod page;
mod pigeonholes;
mod probes;
mod run;
mod sorted;
mod state;
mod store;
mod task;
mod trace;
mod wide;

pub use block::Block;
pub use bucket::Bucket;
pub use catalogs::Catalogs;
pub use combiner::Combiner;
pub use history::{History, Milestone};
pub use layout::Layout;
pub use lookup::{Found, Located};
pub use loose::Loose;
pub use manifest::{ArrangementId, Manifest};
pub use matches::Matches;
pub use order::{Key, Rows, Sorting, sort};
pub use page::{Cut, Page};
pub use pigeonholes::Pigeonholes;
pub use sorted::Sorted;
pub use state::{Sizes, State};
pub use store::Store;
pub use task::{joined, persevere};
pub use trace::Trace;
