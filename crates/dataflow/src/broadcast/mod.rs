//! What broadcast joins read: the hash table of a replicated input, and the scan that follows a change to one.
//!
//! Both are derived from immutable traces, and are kept only while some task uses them. So they are no state: tasks that
//! run at the same time merely share the work.

mod hash_table;
mod integer_index;
mod rescan;
mod shared;

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use seamline_core::Result;
use seamline_store::{Cut, Key, Store, Trace};
use tokio::sync::OnceCell;

pub(crate) use self::hash_table::HashTable;
pub(crate) use self::integer_index::NO_MATCH;
pub(crate) use self::rescan::Rescan;
pub(crate) use self::shared::SharedRescans;

/// With more than one row in this many to keep, it is quicker to unpack all and then filter them.
pub(crate) const SPARSE: usize = 5;

/// The hash tables and the rescans that a worker's tasks are sharing at the moment.
#[derive(Clone, Default)]
pub struct Broadcasts {
    tables: Arc<Mutex<Vec<Weak<Loaded>>>>,
    /// Whether this handle is a background task's. Epochs share nothing with those, whose threads may starve.
    is_background: bool,
    /// Those of the round, if this handle is that of a flow in an epoch.
    pub(crate) rescans: Option<Arc<SharedRescans>>,
}

/// A replicated input, with the hash table of all its rows once some task has built that.
pub(crate) struct Loaded {
    trace: Trace,
    is_background: bool,
    table: OnceCell<Arc<HashTable>>,
}

/// A replicated input as of one moment, and how it is to be probed.
#[derive(Clone)]
pub(crate) enum BuildSide {
    /// Through a hash table of all its rows.
    Loaded(Arc<Loaded>),
    /// By looking up each batch's keys in its runs, which is cheaper for a few rows, and needs no memory.
    Stored(Trace),
}

impl Broadcasts {
    /// The same, for work that no epoch may wait for.
    pub(crate) fn in_background(&self) -> Self {
        Self { is_background: true, ..self.clone() }
    }

    /// `trace`, to be probed through a hash table: the one that other tasks are using, if any are.
    pub(crate) fn load(&self, trace: &Trace) -> BuildSide {
        let mut tables = self.tables.lock();
        tables.retain(|table| table.strong_count() > 0);
        let known = tables
            .iter()
            .filter_map(Weak::upgrade)
            .find(|it| it.is_background == self.is_background && it.trace.is_same(trace));
        BuildSide::Loaded(known.unwrap_or_else(|| {
            let loaded =
                Arc::new(Loaded { trace: trace.clone(), is_background: self.is_background, table: OnceCell::new() });
            tables.push(Arc::downgrade(&loaded));
            loaded
        }))
    }
}

impl BuildSide {
    /// The hash table of all its rows, if it is probed through one.
    pub async fn whole_table(&self, store: &Store) -> Result<Option<Arc<HashTable>>> {
        let Self::Loaded(loaded) = self else { return Ok(None) };
        let build = async || -> Result<_> {
            let page = loaded.trace.page(store, &Key::everything(), usize::MAX, Cut::Anywhere).await?;
            Ok(Arc::new(HashTable::new(page.present(None), &loaded.trace.layout().key_columns())))
        };
        loaded.table.get_or_try_init(build).await.cloned().map(Some)
    }
}
