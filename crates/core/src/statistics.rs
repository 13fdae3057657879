//! What a random sample of rows says of the relation that it was drawn from.

use std::hash::BuildHasher;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::NullBuffer;
use arrow::row::{RowConverter, SortField};
use foldhash::quality::FixedState;
use foldhash::{HashMap, HashMapExt};

/// How many rows of each relation are sampled. Two such samples have several matches even on a key with 50M values.
pub const SAMPLE_ROWS: usize = 1 << 14;
/// The share of rows that is assumed to pass a test which can't be run on a sample.
pub const UNKNOWN_SELECTIVITY: f64 = 0.25;
/// How many rows are assumed to share each value of a column that has no sample.
pub const UNKNOWN_ROWS_PER_VALUE: f64 = 10.0;
/// Fewer matches than this between two samples say only that there are few.
const FEWEST_MATCHES: f64 = 4.0;
/// Keys count as skewed if two rows share one this many times as often as they would by even chance.
const SKEWED_COLLISIONS: f64 = 4.0;

/// The keys that a sample has in some columns, as hashes. Two that collide would only move an estimate by one row.
pub struct SampledKeys {
    hashes: Vec<u64>,
    /// Which keys have no NULL, unless all have none.
    nulls: Option<NullBuffer>,
}

impl SampledKeys {
    /// `None` if there are no columns, or if their types can't be compared.
    pub fn of(columns: &[ArrayRef]) -> Option<Self> {
        let union = |all: Option<NullBuffer>, column: &ArrayRef| NullBuffer::union(all.as_ref(), column.nulls());
        let nulls = columns.iter().fold(columns.first()?.nulls().cloned(), union);
        let fields = columns.iter().map(|column| SortField::new(column.data_type().clone())).collect();
        let (rows, state) = (RowConverter::new(fields).ok()?.convert_columns(columns).ok()?, FixedState::default());
        Some(Self { hashes: rows.iter().map(|row| state.hash_one(row.data())).collect(), nulls })
    }

    /// The hash of each row's key, or `None` where that has a NULL.
    pub fn iter(&self) -> impl Iterator<Item = Option<u64>> {
        let has_no_null = |row| self.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
        self.hashes.iter().enumerate().map(move |(row, &hash)| has_no_null(row).then_some(hash))
    }

    /// How many distinct keys the `population` has. The more keys occur just once in a sample, the more it has missed.
    ///
    /// If all keys are about as frequent, that is told by the estimator of Haas and Stokes. It misses the long tail of
    /// skewed keys, often by a factor of 20; their number is taken to go on growing as a power of the rows (Heaps' law).
    pub fn distinct_in(&self, population: f64) -> f64 {
        let (counts, len) = (self.counts(), self.hashes.len() as f64);
        let (seen, growth) = (counts.len() as f64, population.max(len) / len);
        let singles = counts.values().filter(|&&count| count == 1).count() as f64;
        let if_even = len * seen / (len - singles + singles / growth);
        // The chance that two rows have the same key is 1 / `if_even` if the keys are even, and more if they are skewed.
        let collisions = counts.values().map(|&count| f64::from(count) * f64::from(count - 1)).sum::<f64>();
        let is_skewed = collisions / (len * len) > SKEWED_COLLISIONS / if_even;
        if is_skewed { if_even.max(seen * growth.powf(singles / seen)) } else { if_even }.max(1.0)
    }

    /// How many rows of the `population` have the key of a random row, on average. NULLs count as equal.
    pub fn rows_per_key_in(&self, population: f64) -> f64 {
        let (mut counts, len) = (HashMap::<_, f64>::with_capacity(self.hashes.len()), self.hashes.len() as f64);
        self.hashes.iter().for_each(|hash| *counts.entry(hash).or_default() += 1.0);
        let collisions: f64 = counts.values().map(|count| count * (count - 1.0)).sum();
        1.0 + population * collisions / (len * len)
    }

    /// The share of all pairs of the two populations' rows that have equal keys. If the samples have too few matches
    /// to tell, that is an upper bound on `guess`. If the samples are not independent, `excess` of their matches are due to that.
    pub fn selectivity(&self, other: &Self, excess: f64, guess: impl Fn() -> f64) -> f64 {
        let (ours, theirs) = (self.counts(), other.counts());
        let pairs = (self.hashes.len() * other.hashes.len()) as f64;
        let matches = ours.iter().filter_map(|(key, &count)| Some(u64::from(count) * u64::from(*theirs.get(key)?)));
        let matches = matches.sum::<u64>() as f64 - excess;
        if matches >= FEWEST_MATCHES { matches / pairs } else { guess().min(FEWEST_MATCHES / pairs) }
    }

    /// How often each key without a NULL occurs.
    fn counts(&self) -> HashMap<u64, u32> {
        let mut counts = HashMap::with_capacity(self.hashes.len());
        self.iter().flatten().for_each(|key| *counts.entry(key).or_default() += 1);
        counts
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::UInt64Array;
    use foldhash::HashSet;

    use super::*;

    #[test]
    fn distinct_keys_are_estimated_within_a_factor_of_three_whether_even_or_skewed() {
        const POPULATION: u64 = 1 << 20;
        let random = |row: u64| {
            let mixed = (row ^ row >> 7).wrapping_mul(0x9E37_79B9_7F4A_7C15);
            ((mixed ^ mixed >> 29).wrapping_mul(0xBF58_476D_1CE4_E5B9) >> 11) as f64 / (1u64 << 53) as f64
        };
        let distributions: [fn(f64) -> f64; 3] = [|at| at * 100.0, |at| at * 2e5, |at| 1e6f64.powf(at)];
        for distribution in distributions {
            let key = |row| distribution(random(row)) as u64;
            let truth = HashSet::from_iter((0..POPULATION).map(key)).len() as f64;
            let sample = Arc::new(UInt64Array::from_iter_values((0..SAMPLE_ROWS as u64).map(key)));
            let estimate = SampledKeys::of(&[sample]).unwrap().distinct_in(POPULATION as f64);
            assert!((truth / 3.0..truth * 3.0).contains(&estimate), "{estimate} for {truth}");
        }
    }
}
