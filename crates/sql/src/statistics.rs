//! What the planner knows of the data: the size of each relation that a statement joins, and a random sample of its rows.
//!
//! Samples are taken when a statement is planned, in a few milliseconds, so there is nothing to maintain and nothing
//! that can be out of date. A statement is therefore planned twice: without statistics, to learn which columns it reads,
//! and then with them.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::ArrayRef;
use arrow::compute::concat;
use futures::future::join_all;
use seamline_core::RelationId;
use seamline_core::cluster::{Sample, Snapshot};
use seamline_core::statistics::SAMPLE_ROWS;

use crate::scalar::Scalar;
use crate::value::rows::string_bytes;

/// While every relation has fewer rows than this, any plan is quick, and their sizes say little about the data to come.
const MIN_TELLING_ROWS: u64 = 10_000;

/// How many sampled rows an expression gets at a time, as it may compute large values on its way.
const ROWS_AT_A_TIME: usize = 128;
/// The most bytes of strings that an expression may add to a sample.
const MOST_COMPUTED_BYTES: usize = 8 << 20;

impl Scalar {
    /// Its values for some sampled `columns`; none if it fails on a row, or they may be too large. No estimate is worth an error,
    /// least of all one that tells of a row that a view hides.
    pub(crate) fn evaluate_on_sample(&self, columns: &[ArrayRef]) -> Option<ArrayRef> {
        let rows = columns[0].len();
        if self.may_grow() {
            return None;
        } else if self.as_var().is_some() || rows <= ROWS_AT_A_TIME {
            return self.evaluate(columns, rows).ok();
        }
        let (mut parts, mut room) = (Vec::new(), MOST_COMPUTED_BYTES);
        for start in (0..rows).step_by(ROWS_AT_A_TIME) {
            let count = ROWS_AT_A_TIME.min(rows - start);
            let part = self.evaluate(&Vec::from_iter(columns.iter().map(|it| it.slice(start, count))), count).ok()?;
            room = room.checked_sub(string_bytes(&part))?;
            parts.push(part);
        }
        concat(&Vec::from_iter(parts.iter().map(|part| &**part))).ok()
    }
}

/// Samples of some relations, and the size of the cluster. The default knows nothing.
#[derive(Default)]
pub struct Statistics {
    /// Each with the indices of its sample's columns.
    relations: BTreeMap<RelationId, (Vec<usize>, Sample)>,
    workers: usize,
    threads: usize,
}

impl Statistics {
    /// The rows that every relation is assumed to have when nothing is known.
    pub(crate) const UNKNOWN_ROWS: f64 = 1000.0;

    /// Whether it knows nothing.
    pub(crate) fn is_empty(&self) -> bool {
        self.relations.is_empty()
    }

    /// Samples these columns of some relations; `None` if that tells nothing. A relation that can't be sampled is left
    /// out: reading it will tell the user why.
    pub(crate) async fn gather(
        columns: BTreeMap<RelationId, BTreeSet<usize>>,
        snapshot: &dyn Snapshot,
    ) -> Option<Self> {
        let samples = columns.into_iter().map(|(id, columns)| async move {
            let columns = Vec::from_iter(columns);
            let sample = snapshot.sample(id, columns.clone(), SAMPLE_ROWS).await.ok()?;
            (sample.relation_rows > 0).then_some((id, (columns, sample)))
        });
        let (workers, threads) = snapshot.workers_and_threads();
        let statistics = Self { relations: join_all(samples).await.into_iter().flatten().collect(), workers, threads };
        (statistics.largest()? >= MIN_TELLING_ROWS).then_some(statistics)
    }

    fn largest(&self) -> Option<u64> {
        self.relations.values().map(|(_, sample)| sample.relation_rows).max()
    }

    /// How many rows a relation has. One that is empty or unfinished is assumed to become as large as the largest, so
    /// that no plan relies on its being small.
    pub(crate) fn rows(&self, relation: RelationId) -> f64 {
        let rows = self.relations.get(&relation).map(|(_, sample)| sample.relation_rows).or_else(|| self.largest());
        rows.map_or(Self::UNKNOWN_ROWS, |rows| rows as f64)
    }

    /// Whether a relation is known to be too large for the workers' memory caches.
    pub(crate) fn is_beyond_memory(&self, relation: RelationId) -> bool {
        self.relations.get(&relation).is_some_and(|(_, sample)| sample.is_beyond_memory)
    }

    /// The columns of a relation that the statement reads, if it has been sampled.
    pub(crate) fn columns(&self, relation: RelationId) -> impl Iterator<Item = usize> {
        self.relations.get(&relation).into_iter().flat_map(|(columns, _)| columns.iter().copied())
    }

    pub(crate) fn sample(&self, relation: RelationId, column: usize) -> Option<&ArrayRef> {
        let (columns, sample) = self.relations.get(&relation)?;
        sample.rows.columns.get(columns.iter().position(|&sampled| sampled == column)?)
    }

    pub(crate) fn workers(&self) -> f64 {
        self.workers.max(1) as f64
    }

    /// The threads of all workers together; 0 if nothing is known.
    pub(crate) fn threads(&self) -> f64 {
        (self.workers * self.threads) as f64
    }
}
