//! The one state store: arrangements as immutable runs in a bucket, and the log in which commits are decided.
//!
//! An *arrangement* is a collection of changes, hash-partitioned and sorted as its [`Layout`] says. Tables, views and
//! the state of joins and aggregates are all arrangements.
//!
//! ```text
//!   Block   --append-->  State  --trace-->  Trace  --page, lookup-->  rows
//!                          |                  |
//!                  flush, compaction       Store: memory, disk, then the Bucket
//!                          |                  |
//!                          +---> Manifest ----+        (named by a commit in the log)
//! ```
//!
//! Each folder builds on those before it: `packed` columns, the `order` of rows, a sorted `batch`, a `block`, a `segment`
//! of blocks, a `trace` of runs of segments, their `storage`, the ways to `read` them, and a worker's `state`. The [`log`] comes last.

pub mod backup;
pub mod format;
pub mod log;

mod arrangement;
mod batch;
mod block;
mod bucket;
mod budget;
mod bundle;
mod executor;
mod layout;
mod order;
mod packed;
mod read;
mod segment;
mod state;
mod storage;
mod task;
mod trace;
mod watch;
mod wide;

pub use arrangement::{ArrangementId, Tally};
pub use batch::combiner::Combiner;
pub use batch::loose::Loose;
pub use batch::partitioner::RadixPartitioner;
pub use batch::sorted::Sorted;
pub use batch::truncator::{Mark, Truncator};
pub use block::{Block, Paging};
pub use bucket::{
    Bucket, FailedRead, Note, RequestTimes, StuckUpload, create_folder, folder_at, forget_store,
    refreshing_credentials, sync_with_parent,
};
pub use bundle::{Bundle, Bundler, Grouping};
pub use executor::{Class, Executor, Pool, Threads};
pub use layout::Layout;
pub use order::{Key, Rows, Sorting, are_same_bytes, sort};
pub use read::filter::RuntimeFilter;
pub use read::local_index::{Indexed, KeyHash, LocalIndex, Unindexed};
pub use read::lookup::{Found, Located};
pub use read::matches::Matches;
pub use read::neighbours::{Direction, StoredRow, Walk};
pub use read::page::{Cut, Page};
pub use read::slices::Slices;
pub use read::small_keys::SmallKeys;
pub use read::vector::Vector;
pub use state::{Bulk, DeliveredLayer, RunWriter, RunningEpoch, Sizes, State, WalSizes};
pub use storage::catalogs::Catalogs;
pub use storage::prefetcher::{AskOwner, Fetched, Prefetcher};
pub use storage::store::Store;
pub use task::{joined, retry};
pub use trace::history::{ChangelogSegment, History, Milestone};
pub use trace::manifest::Manifest;
pub use trace::{Trace, WeakTrace};
pub use watch::Symptom;
