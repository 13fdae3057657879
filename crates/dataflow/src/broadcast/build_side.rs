//! How a replicated input is probed: by lookups in its runs, or through a hash table once enough rows have come to pay for one.
//!
//! A change to the input adds a small run, and leaves the large ones as they are. So the hash table of those goes on serving
//! all keys that the small runs lack, and an epoch's cost doesn't follow the size of the input.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use seamline_core::{Changes, Result};
use seamline_store::{Store, Trace};

use super::HashTable;
use super::cache::{Cache, Hashed};

/// Looking a key up in runs costs about as much as putting this many rows in a hash table.
const LOOKUP_ROWS: u64 = 8;

/// A replicated input as of one moment, and how it is to be probed.
#[derive(Clone)]
pub(crate) enum BuildSide {
    /// Through a hash table of all its rows.
    Hashed(Hashed),
    /// Through a hash table of its `large` runs; but the keys that are in the `small` ones are looked up in the `whole`.
    Split { large: Hashed, small: Hashed, whole: Trace },
    /// By looking up each batch's keys in its runs, which is cheaper for a few rows, and needs no memory.
    Stored(Trace),
}

/// Where the matches of a batch of keys are.
pub(crate) enum Access<'a> {
    Table(Arc<HashTable>),
    Runs(&'a Trace),
    /// Those of the marked keys are in one place, and the others' in another.
    Mixed(BooleanBuffer),
}

impl BuildSide {
    /// How to probe `trace` for about this many more `rows`. No hash table may take over `max_bytes`, nor may all unused ones together.
    pub fn choose(cache: &Cache, trace: &Trace, rows: u64, max_bytes: usize) -> Self {
        if trace.unpacked_bytes() > max_bytes as u64 {
            return Self::Stored(trace.clone());
        }
        let get = |trace: &Trace, min_rows| {
            let hashed = cache.get(trace, rows, min_rows)?;
            if !hashed.is_built() {
                cache.trim(max_bytes);
            }
            Some(hashed)
        };
        // The small runs are hashed at each change, and the large ones whenever those overflow. A square root balances the two.
        let size = trace.stored_rows();
        let [large, small] = trace.split_off_smallest(2 * size.isqrt());
        let split = || {
            Some(Self::Split {
                large: get(&large, size / LOOKUP_ROWS)?,
                small: cache.get(&small, rows, 0)?,
                whole: trace.clone(),
            })
        };
        let hashed = match small.is_blank() {
            true => get(&large, size / LOOKUP_ROWS).map(Self::Hashed),
            false => get(trace, size).map(Self::Hashed).or_else(split),
        };
        hashed.unwrap_or_else(|| Self::Stored(trace.clone()))
    }

    /// Where to find the matches of `keys`.
    pub async fn access(&self, store: &Store, keys: &Changes) -> Result<Access<'_>> {
        Ok(match self {
            Self::Hashed(all) => Access::Table(all.table(store).await?),
            Self::Stored(trace) => Access::Runs(trace),
            Self::Split { large, small, whole } => {
                let are_changed = small.table(store).await?.contains(keys);
                match are_changed.count_set_bits() {
                    0 => Access::Table(large.table(store).await?),
                    count if count == keys.len() => Access::Runs(whole),
                    _ => Access::Mixed(are_changed),
                }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use arrow::array::Int64Array;
    use arrow::datatypes::DataType;
    use object_store::memory::InMemory;
    use seamline_store::{Bucket, Layout, Sorted};

    use super::*;

    const MAX_BYTES: usize = 1 << 20;

    fn keys(keys: Range<i64>) -> Changes {
        Changes {
            weights: keys.clone().map(|_| 1).collect(),
            columns: vec![Arc::new(Int64Array::from_iter_values(keys))],
        }
    }

    fn with(trace: &Trace, changes: Changes) -> Trace {
        trace.with(&Sorted::new(trace.layout(), &changes, 1))
    }

    fn thousand_keys() -> Trace {
        with(&Trace::empty(Arc::new(Layout::new(vec![DataType::Int64], &[0], &[]).replicated())), keys(0..1000))
    }

    /// The hash table that serves all of some keys, if one does.
    async fn table(cache: &Cache, trace: &Trace, asked: Range<i64>) -> Option<Arc<HashTable>> {
        let (store, asked) = (Store::new(Bucket::new(Arc::new(InMemory::new())), None).unwrap(), keys(asked));
        let side = BuildSide::choose(cache, trace, asked.len() as u64, MAX_BYTES);
        if let Access::Table(table) = side.access(&store, &asked).await.unwrap() { Some(table) } else { None }
    }

    #[tokio::test]
    async fn a_table_is_built_once_lookups_have_paid_for_it_and_then_serves_all_keys_that_do_not_change() {
        let (cache, trace) = (Cache::default(), thousand_keys());
        assert!(table(&cache, &trace, 0..100).await.is_none());
        let first = table(&cache, &trace, 0..100).await.unwrap();
        assert!(table(&cache.in_background(), &trace, 0..100).await.is_none());

        let changed = with(&with(&trace, keys(7..8).negated()), keys(1000..1001));
        assert!(Arc::ptr_eq(&first, &table(&cache, &changed, 8..100).await.unwrap()));
        for asked in [7..8, 0..100, 1000..1001, 990..1010] {
            assert!(table(&cache, &changed, asked).await.is_none());
        }
        let whole = table(&cache, &changed, 0..2000).await.unwrap();
        assert!(whole.contains(&keys(0..2000)).set_indices().eq((0..7).chain(8..1001)));
    }

    #[tokio::test]
    async fn a_table_goes_with_its_runs_or_when_idle_or_for_want_of_room() {
        let (cache, [gone, oldest, idle]) = (Cache::default(), [(); 3].map(|()| thousand_keys()));
        let mut tables = Vec::new();
        for trace in [&gone, &oldest, &idle] {
            tables.push(Arc::downgrade(&table(&cache, trace, 0..1000).await.unwrap()));
        }
        let kept = |max_bytes| {
            cache.trim(max_bytes);
            Vec::from_iter(tables.iter().map(|table| table.strong_count() > 0))
        };
        assert_eq!(kept(MAX_BYTES), [true; 3]);
        drop(gone);
        assert_eq!(kept(MAX_BYTES), [false, true, true]);
        assert_eq!(kept(tables[2].upgrade().unwrap().bytes), [false, false, true]);
        (0..100).for_each(|_| cache.tick());
        assert_eq!(kept(MAX_BYTES), [false; 3]);
    }
}
