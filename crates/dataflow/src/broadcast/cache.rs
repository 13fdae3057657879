//! A worker's cache of hash tables, each under the runs that it was built from.

use std::sync::Arc;

use parking_lot::Mutex;
use seamline_core::{Result, memory};
use seamline_store::{Cut, Key, Store, Trace, WeakTrace};
use tokio::sync::OnceCell;

use super::HashTable;

/// A hash table is dropped once it has gone unused for this many commits.
const MAX_IDLE_COMMITS: u32 = 16;

/// Clones share their entries.
#[derive(Clone, Default)]
pub(crate) struct Cache {
    /// The least recently used comes first.
    entries: Arc<Mutex<Vec<Entry>>>,
    /// Whether this handle is a background task's. Epochs share no table with those, whose threads may starve.
    is_background: bool,
}

struct Entry {
    trace: WeakTrace,
    is_background: bool,
    /// How many rows have probed the trace.
    probe_rows: u64,
    idle_commits: u32,
    table: Arc<OnceCell<Arc<HashTable>>>,
}

/// A trace, with the hash table of all its rows once some task has built that.
#[derive(Clone)]
pub(crate) struct Hashed {
    trace: Trace,
    table: Arc<OnceCell<Arc<HashTable>>>,
}

impl Cache {
    pub(super) fn in_background(&self) -> Self {
        Self { is_background: true, ..self.clone() }
    }

    /// Counts some more `rows` that are to probe `trace`, and gives its hash table if they come to `min_rows` in all.
    pub(super) fn get(&self, trace: &Trace, rows: u64, min_rows: u64) -> Option<Hashed> {
        let (mut entries, is_background) = (self.entries.lock(), self.is_background);
        let mut entry = match entries.iter().rposition(|it| it.is_background == is_background && it.trace.names(trace))
        {
            Some(place) => entries.remove(place),
            None => {
                Entry { trace: trace.downgrade(), is_background, probe_rows: 0, idle_commits: 0, table: Arc::default() }
            }
        };
        (entry.probe_rows, entry.idle_commits) = (entry.probe_rows.saturating_add(rows), 0);
        let hashed =
            (entry.probe_rows >= min_rows).then(|| Hashed { trace: trace.clone(), table: entry.table.clone() });
        // A scanner has no commits, and may never build a table.
        if entries.len() == entries.capacity() {
            entries.retain(|it| it.table.initialized() || !it.trace.is_dangling());
            let kept = entries.len();
            entries.reserve(kept);
        }
        entries.push(entry);
        hashed
    }

    /// Ages its entries, at a commit.
    pub fn tick(&self) {
        self.entries.lock().iter_mut().for_each(|entry| entry.idle_commits += 1);
    }

    /// Of the tables that no task is using, keeps just the latest that may be asked for again: `max_bytes` of them, or
    /// less if memory is short.
    pub fn trim(&self, max_bytes: usize) {
        let (mut entries, max_bytes) = (self.entries.lock(), max_bytes.min(memory::available() / 2));
        let is_dead = |it: &mut Entry| it.trace.is_dangling() || it.is_unused() && it.idle_commits > MAX_IDLE_COMMITS;
        let mut evicted = Vec::from_iter(entries.extract_if(.., is_dead));
        let mut excess = entries.iter().map(Entry::unused_bytes).sum::<usize>().saturating_sub(max_bytes);
        evicted.extend(entries.extract_if(.., |entry| {
            let freed = entry.unused_bytes().min(excess);
            excess -= freed;
            freed > 0
        }));
        // Freeing a large table takes long.
        drop(entries);
    }
}

impl Entry {
    fn is_unused(&self) -> bool {
        Arc::strong_count(&self.table) == 1
    }

    fn unused_bytes(&self) -> usize {
        self.table.get().filter(|_| self.is_unused()).map_or(0, |table| table.bytes)
    }
}

impl Hashed {
    pub(super) fn is_built(&self) -> bool {
        self.table.initialized()
    }

    /// The first task to call this builds the table, and if that task is dropped, the next takes over.
    pub async fn table(&self, store: &Store) -> Result<Arc<HashTable>> {
        let build = async || -> Result<_> {
            let page = self.trace.page(store, &Key::everything(), usize::MAX, Cut::Anywhere).await?;
            Ok(Arc::new(HashTable::new(page.present(None), &self.trace.layout().key_columns())))
        };
        self.table.get_or_try_init(build).await.cloned()
    }
}
