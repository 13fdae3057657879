//! A top-N's cache of the last winner of each group. A change that ranks below that needs no lookup at all.
//!
//! > **Invariant.** Between epochs, no row that sorts strictly after a group's cut-off is among that group's winners.
//!
//! That holds only if the flow has seen every change in an epoch of its own, and no such epoch was discarded. So a cache ends
//! whenever its view leaves the epochs.

use foldhash::HashMap;
use parking_lot::Mutex;
use seamline_core::Changes;
use seamline_core::plan::SortKey;
use seamline_store::{Key, Rows, Sorted};

/// The most bytes that a cut-off takes in a table that is half full. Groups with longer keys have none.
const ENTRY_BYTES: usize = 320;

/// The cut-offs of one flow on one worker.
#[derive(Default)]
pub(crate) struct Cutoffs {
    /// For each group's key, the place in the order just after its last winner and all that tie with it: abbreviated, and whole.
    by_key: Mutex<HashMap<Key, (i64, Key)>>,
}

/// The columns of some rows that are their group's key, and some that lead their order, one at least.
#[derive(Clone, Copy)]
pub(crate) struct GroupOrder<'a> {
    pub key: &'a [SortKey],
    pub by: &'a [SortKey],
}

impl Cutoffs {
    /// Drops the changes of each group that has a cut-off, if they all sort after it. All other changed groups lose theirs.
    pub fn prune(&self, changes: &Sorted, GroupOrder { key, by }: GroupOrder) -> Sorted {
        let (partitions, columns) = (vec![0; changes.len()], &changes.changes().columns);
        let [keys, order] = [key, by].map(|by| Rows::new(&partitions, columns, by));
        let (mut by_key, mut matters) = (self.by_key.lock(), Vec::with_capacity(changes.len()));
        let ends = keys.firsts().into_iter().skip(1).map(|end| end as usize).chain([changes.len()]);
        for end in ends.filter(|&end| end > 0) {
            let key = keys.key(matters.len());
            let is_below = by_key.get(&key).is_some_and(|(abbreviated, whole)| {
                let compare = |row| order.abbreviated(row).cmp(abbreviated).then_with(|| order.key(row).cmp(whole));
                (matters.len()..end).all(|row| compare(row).is_ge())
            });
            if !is_below {
                by_key.remove(&key);
            }
            matters.resize(end, !is_below);
        }
        changes.filter(&matters.into())
    }

    /// Notes that each of `lasts` among some `rows` is its group's last winner, as of the end of this epoch.
    pub fn note(&self, rows: &Changes, GroupOrder { key, by }: GroupOrder, lasts: impl Iterator<Item = usize>) {
        let partitions = vec![0; rows.len()];
        let [keys, order] = [key, by].map(|by| Rows::new(&partitions, &rows.columns, by));
        let entries = lasts.map(|row| (keys.key(row), (order.abbreviated(row), order.key(row).successor())));
        self.by_key.lock().extend(
            entries.filter(|(key, (_, place))| key.memory_bytes() + place.memory_bytes() <= ENTRY_BYTES * 2 / 3),
        );
    }

    /// Forgets all, if they take more than `max_bytes`. Busy groups are soon back.
    pub fn trim(&self, max_bytes: usize) {
        let mut by_key = self.by_key.lock();
        if by_key.len() * ENTRY_BYTES > max_bytes {
            *by_key = HashMap::default();
        }
    }
}
