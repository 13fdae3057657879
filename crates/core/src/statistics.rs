//! What a random sample of rows says of the relation that it was drawn from.

use arrow::array::{Array, ArrayRef};
use arrow::row::{Row, RowConverter, Rows, SortField};
use foldhash::HashMap;

/// How many rows of each relation are sampled. Two such samples have several matches even on a key with 50M values.
pub const SAMPLE_ROWS: usize = 1 << 14;
/// The share of rows that is assumed to pass a test which can't be run on a sample.
pub const UNKNOWN_SELECTIVITY: f64 = 0.25;
/// How many rows are assumed to share each value of a column that has no sample.
pub const UNKNOWN_ROWS_PER_VALUE: f64 = 10.0;
/// Fewer matches than this between two samples say only that there are few.
const FEWEST_MATCHES: f64 = 4.0;

/// The values that a sample has in some columns, row by row, in a form that can be hashed.
pub struct SampledKeys {
    rows: Rows,
    has_null: Vec<bool>,
}

impl SampledKeys {
    /// `None` if there are no columns, or if their types can't be compared.
    pub fn of(columns: &[ArrayRef]) -> Option<Self> {
        let has_null = (0..columns.first()?.len()).map(|row| columns.iter().any(|it| it.is_null(row))).collect();
        let fields = columns.iter().map(|column| SortField::new(column.data_type().clone())).collect();
        Some(Self { rows: RowConverter::new(fields).ok()?.convert_columns(columns).ok()?, has_null })
    }

    /// Each row's key, or `None` where that has a NULL.
    pub fn iter(&self) -> impl Iterator<Item = Option<Row<'_>>> {
        self.rows.iter().zip(&self.has_null).map(|(row, has_null)| (!has_null).then_some(row))
    }

    /// How many distinct keys the `population` has, by the estimator of Haas and Stokes: the more keys occur just once
    /// in a sample, the more it has missed.
    pub fn distinct_in(&self, population: f64) -> f64 {
        let (counts, len) = (self.counts(), self.has_null.len() as f64);
        let singles = counts.values().filter(|&&count| count == 1).count() as f64;
        (len * counts.len() as f64 / (len - singles + singles * len / population.max(len))).max(1.0)
    }

    /// The share of all pairs of the two populations' rows that have equal keys. If the samples have too few matches
    /// to tell, that is an upper bound on `guess`.
    pub fn selectivity(&self, other: &Self, guess: impl Fn() -> f64) -> f64 {
        let (ours, theirs) = (self.counts(), other.counts());
        let pairs = (self.has_null.len() * other.has_null.len()) as f64;
        let matches = ours.iter().filter_map(|(key, &count)| Some(u64::from(count) * u64::from(*theirs.get(key)?)));
        let matches = matches.sum::<u64>() as f64;
        if matches >= FEWEST_MATCHES { matches / pairs } else { guess().min(FEWEST_MATCHES / pairs) }
    }

    /// How often each key without a NULL occurs.
    fn counts(&self) -> HashMap<Row<'_>, u32> {
        let mut counts = HashMap::default();
        self.iter().flatten().for_each(|key| *counts.entry(key).or_default() += 1);
        counts
    }
}
