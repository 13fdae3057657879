//! What broadcast joins read: the hash table of a replicated input, and the index or the scan that a change to one needs.
//!
//! All are derived from immutable runs, and are found again only by those very runs. So they are no state: an epoch that is
//! discarded, or a new generation, leaves nothing that could be wrong.

mod build_side;
mod bytes_index;
mod cache;
mod hash_table;
mod indexes;
mod integer_index;
mod rent;
mod rescan;
mod shared;

use std::sync::Arc;

pub(crate) use self::build_side::{Access, BuildSide};
use self::cache::Cache;
pub(crate) use self::hash_table::HashTable;
use self::indexes::Indexes;
pub(crate) use self::indexes::{Keyed, Search};
pub(crate) use self::integer_index::NO_MATCH;
pub(crate) use self::rent::Rent;
pub(crate) use self::rescan::Rescan;
pub(crate) use self::shared::SharedRescans;

/// With more than one row in this many to keep, it is quicker to unpack all and then filter them.
pub(crate) const SPARSE: usize = 5;

/// The hash tables, the local indexes and the rescans that a worker's tasks share.
#[derive(Clone, Default)]
pub struct Broadcasts {
    pub(crate) cache: Cache,
    pub(crate) indexes: Indexes,
    /// Those of the round, if this handle is that of a flow in an epoch.
    pub(crate) rescans: Option<Arc<SharedRescans>>,
    /// That of the task whose handle this is, if it works for a ready view.
    pub(crate) rent: Option<Rent>,
}

impl Broadcasts {
    /// The same, for work that no epoch may wait for.
    pub(crate) fn in_background(&self) -> Self {
        Self { cache: self.cache.in_background(), ..self.clone() }
    }
}
