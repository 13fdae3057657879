//! Writes unpartitioned tables of format version 2, with position deletes.
//!
//! A [`Draft`] turns a [`Table`]'s current snapshot into new files and a [`Commit`], which the catalog takes only if that snapshot is
//! still the current one. So a commit can be sent any number of times, by any number of writers, and at most one takes effect.
//!
//! A draft keeps the table compact as it goes. A [request](Table::expiring) of its own expires old snapshots, and [`garbage`] finds the files that
//! nothing needs then.

mod commit;
mod compaction;
mod draft;
mod expiry;
mod files;
mod garbage;
mod keys;
mod layout;
mod manifests;
mod names;
mod review;
mod rows;
mod table;

pub use self::commit::Commit;
pub use self::draft::Draft;
pub use self::garbage::garbage;
pub use self::keys::{KeyCache, key_hashes};
pub use self::layout::Layout;
pub use self::rows::scan;
pub use self::table::{Table, TableSnapshot};
