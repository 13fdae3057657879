//! Finding the hot keys of a new view's minimums, maximums and top-Ns, whose rows would otherwise all go to one worker.
//!
//! The rows of a hot key are salted, and ranked in two phases: see [`Lowering::shortlist_hot_keys`]. Such an arrangement can't be
//! shared as an index, so only the first view that wants it is spread. Which keys are hot decides only how fast a view is.

use std::collections::BTreeMap;

use seamline_core::catalog::View;
use seamline_core::cluster::Sample;
use seamline_core::index::IndexCandidate;
use seamline_core::statistics::SampledKeys;
use seamline_core::{Catalog, Partition, RelationId};

use super::lower::{Lowering, Stream, Top};
use crate::Tuning;
use crate::output::{Transform, spread};

/// A relation is skewed if one key has more than one row in this many.
const ROWS_PER_HOTTEST_ROW: usize = 5;
/// Each key that has more than one row in this many is then spread.
const ROWS_PER_HOT_ROW: usize = 32;
/// The second phase stores the best rows of every key again, which is cheap only if a key has this many rows on average.
const MIN_ROWS_PER_KEY: f64 = 4.0;

/// Notes the hot keys of each of a new view's index candidates, from a `sample` of some columns of a relation.
pub async fn find_hot_keys<F>(
    catalog: &Catalog,
    view: &mut View,
    tuning: &Tuning,
    sample: impl Fn(RelationId, Vec<usize>) -> F,
) where
    F: Future<Output = Option<Sample>>,
{
    for index_candidate in view.index_candidates.iter_mut().filter(|index_candidate| index_candidate.index.is_ordered())
    {
        let is_wanted = catalog.views().any(|(_, other)| {
            other
                .index
                .iter()
                .chain(other.index_candidates.iter().map(|it| &it.index))
                .any(|it| it.merged(&index_candidate.index).is_some())
        });
        // A sample may add up the rows that agree in its columns, so the key's columns alone would hide how often each occurs.
        if !is_wanted && let Some(mut sample) = sample(index_candidate.index.on, index_candidate.index.columns()).await
        {
            sample.rows.columns.truncate(index_candidate.index.key.len());
            // Fewer rows are stored by one worker in a moment.
            index_candidate.hot_keys =
                if sample.relation_rows > tuning.step_rows as u64 / 8 { hot_keys(&sample, 1) } else { Vec::new() };
        }
    }
}

/// The hashes of the hot keys, by a sample of the keys. Among many `workers`, two workers' shares of the rows are skew too, and each
/// key with more than one share is spread. An index candidate counts one worker, as it would lose more by not being shared.
pub(super) fn hot_keys(Sample { rows, relation_rows, .. }: &Sample, workers: usize) -> Vec<Partition> {
    let (rows_per_hottest_row, rows_per_hot_row) =
        (ROWS_PER_HOTTEST_ROW.max(workers / 2), ROWS_PER_HOT_ROW.max(workers));
    let mut counts = BTreeMap::<_, usize>::new();
    spread::key_hashes(rows).into_iter().for_each(|hash| *counts.entry(hash).or_default() += 1);
    let is_skewed = counts.values().any(|count| count * rows_per_hottest_row > rows.len());
    let has_few_keys =
        |keys: SampledKeys| keys.distinct_in(*relation_rows as f64) * MIN_ROWS_PER_KEY <= *relation_rows as f64;
    if !is_skewed || !SampledKeys::of(&rows.columns).is_some_and(has_few_keys) {
        return Vec::new();
    }
    counts.into_iter().filter(|(_, count)| count * rows_per_hot_row > rows.len()).map(|(hash, _)| hash).collect()
}

impl Lowering<'_> {
    /// If the `rows` would make an index candidate that has hot keys: a few of them, with all that `top` wants.
    /// Each hot key is spread over many, and each of those gives its best.
    pub(super) fn shortlist_hot_keys(&mut self, rows: &Stream, top: Top) -> Option<Stream> {
        let index_candidate: &IndexCandidate = self
            .supplies
            .get(self.index_candidates.len())
            .filter(|index_candidate| !index_candidate.hot_keys.is_empty() && !top.keys.is_empty())?;
        self.filter_project(rows)?;
        self.index_candidates.push((index_candidate.clone(), self.next_arrangement()));
        let salt = Transform::SpreadHot { key: top.keys.to_vec(), hot: index_candidate.hot_keys.clone() };
        Some(self.shortlist(rows.clone(), salt, top))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int32Array;
    use seamline_core::Changes;

    use super::*;

    #[test]
    fn the_more_workers_there_are_the_more_keys_are_hot() {
        let keys = [(0, 140), (1, 60), (2, 20)].into_iter().chain((3..198).map(|key| (key, 4)));
        let keys = Int32Array::from_iter_values(keys.flat_map(|(key, rows)| vec![key; rows]));
        let rows = Changes { weights: vec![1; keys.len()].into(), columns: vec![Arc::new(keys)] };
        let sample = Sample { rows, relation_rows: 1_000_000, is_beyond_memory: false };
        assert_eq!([1, 8, 24, 120].map(|workers| hot_keys(&sample, workers).len()), [0, 0, 2, 3]);
    }
}
