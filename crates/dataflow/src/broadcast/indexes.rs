//! The [local indexes](LocalIndex) through which a change to a broadcast join's small side finds its rows of the large side.
//!
//! All views that join one arrangement on one key share one. No view waits for it: whatever it lacks is [rescanned](super::Rescan), until
//! the worker's `runtime::indexer` has copied that.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::array::Array;
use arrow::buffer::NullBuffer;
use parking_lot::Mutex;
use seamline_core::expr::Compiler;
use seamline_core::{Changes, Result};
use seamline_store::{ArrangementId, Indexed, Key, KeyHash, LocalIndex, Trace};

use super::rescan::evaluate_in_parts;
use crate::scalar::Scalar;

/// A worker's. They outlive generations, and clones share them.
#[derive(Clone, Default)]
pub(crate) struct Indexes(Arc<Mutex<Vec<Arc<Keyed>>>>);

/// The index for one key.
pub(crate) struct Keyed {
    pub key: Vec<Scalar>,
    pub index: LocalIndex,
    /// Whether a ready view has searched by its key since the last commit.
    pub is_used: AtomicBool,
    pub upkeep: Mutex<Upkeep>,
}

#[derive(Default)]
pub(crate) struct Upkeep {
    /// Those that its views read.
    pub columns: Vec<usize>,
    /// How many rows it has earned the right to copy. Never more than its tables have, so it stops following their merges soon after its last use.
    pub credit_rows: u64,
    /// Whether a fragment has been lost or could not be built. It is then no longer counted on.
    pub has_failed: bool,
}

/// A ready view's need of an index.
pub(crate) struct Search<'a> {
    pub scanned: ArrangementId,
    pub key: &'a [Scalar],
    pub columns: &'a [usize],
}

impl Indexes {
    /// Drops those that are not to be `kept`.
    pub fn retain(&self, kept: impl FnMut(&Arc<Keyed>) -> bool) {
        self.0.lock().retain(kept);
    }

    /// The parts of `trace` within `range` whose `columns` can be found by `key`, and a trace with the rest of that range.
    pub fn split<'a>(
        &self,
        (trace, range): (&'a Trace, &'a Range<Key>),
        (key, columns): (&[Scalar], &[usize]),
        is_for_ready_view: bool,
    ) -> (Vec<Indexed<'a>>, Trace) {
        let mut all = self.0.lock();
        let mut keyed = all.iter().find(|it| it.key == key && it.index.layout() == trace.layout()).cloned();
        if is_for_ready_view && !key.is_empty() {
            let new = || {
                let (index, (is_used, upkeep)) = (LocalIndex::new(trace.layout().clone()), Default::default());
                all.push(Arc::new(Keyed { key: key.to_vec(), index, is_used, upkeep }));
                all[all.len() - 1].clone()
            };
            keyed.get_or_insert_with(new).is_used.store(true, Relaxed);
        }
        drop(all);
        keyed.map_or_else(|| (Vec::new(), trace.clone()), |keyed| keyed.index.split(trace, range, columns))
    }
}

impl Keyed {
    /// The hash of each row's key, unless that has a NULL.
    pub fn hashes(&self, compiler: &dyn Compiler, rows: &Changes) -> Result<Vec<Option<KeyHash>>> {
        let mut all = Vec::with_capacity(rows.len());
        for (_, keys) in evaluate_in_parts(&self.key, compiler, rows) {
            let keys = keys?;
            let nulls = keys.columns.iter().fold(None, |nulls, it| NullBuffer::union(nulls.as_ref(), it.nulls()));
            let has_value = |row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
            all.extend(
                LocalIndex::hashes(&keys).into_iter().enumerate().map(|(row, hash)| has_value(row).then_some(hash)),
            );
        }
        Ok(all)
    }
}
