//! An estimate of some rows: how many they are, and a sample of them, on which a view's own expressions can be run.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, NullArray, UInt32Array};
use arrow::compute::{concat, take};
use arrow::datatypes::DataType;
use foldhash::{HashMap, HashSet};
use seamline_core::Changes;
use seamline_core::expr::Compiler;
use seamline_core::plan::JoinKind;
use seamline_core::statistics::{SampledKeys, UNKNOWN_ROWS_PER_VALUE, UNKNOWN_SELECTIVITY};

use crate::scalar::{Scalar, truth};

#[derive(Clone)]
pub(super) struct Rows {
    pub count: f64,
    /// A column whose values aren't known, such as a sum, has the type `Null`.
    pub sample: Changes,
}

impl Rows {
    /// The same rows, with `count` more columns whose values aren't known.
    pub fn with_unknown(mut self, count: usize) -> Self {
        self.sample.columns.extend(vec![self.unknown(); count]);
        self
    }

    pub fn select(self, columns: &[usize]) -> Self {
        Self { sample: self.sample.project(columns), ..self }
    }

    /// The same rows without the column that the engine added to place them, such as a shard or a range's level.
    pub fn without_last(mut self) -> Self {
        self.sample.columns.pop();
        self
    }

    pub fn width(&self) -> usize {
        self.sample.columns.len()
    }

    pub fn times(self, factor: f64) -> Self {
        Self { count: self.count * factor, ..self }
    }

    pub fn project(mut self, compiler: &dyn Compiler, values: &[Scalar]) -> Self {
        let column = |value| self.evaluate(compiler, value).unwrap_or_else(|| self.unknown());
        self.sample.columns = values.iter().map(column).collect();
        self
    }

    pub fn filter(self, compiler: &dyn Compiler, test: &Scalar) -> Self {
        match self.evaluate(compiler, test) {
            Some(passes) => self.keep(&truth(&passes)),
            None => self.times(UNKNOWN_SELECTIVITY),
        }
    }

    /// The rows whose sampled ones `pass`. If none does, half a row of the sample is taken to.
    pub fn keep(self, passes: &BooleanArray) -> Self {
        let share = (passes.true_count() as f64).max(0.5) / passes.len().max(1) as f64;
        Self { count: self.count * share, sample: self.sample.filter(passes) }
    }

    /// The rows of both. Each is sampled in proportion to its count.
    pub fn union(self, other: Self) -> Self {
        let rate = |rows: &Self| rows.sample.len().max(1) as f64 / rows.count.max(1.0);
        let rate = rate(&self).min(rate(&other));
        let [ours, theirs] =
            [&self, &other].map(|it| it.sample.slice(0..it.sample.len().min((it.count * rate).ceil() as usize)));
        let len = ours.len() + theirs.len();
        let both = |(a, b): (&ArrayRef, &ArrayRef)| concat(&[a, b]).unwrap_or_else(|_| Arc::new(NullArray::new(len)));
        let columns = ours.columns.iter().zip(&theirs.columns).map(both).collect();
        Self { count: self.count + other.count, sample: Changes { columns, weights: vec![1; len].into() } }
    }

    /// One row for each distinct value of the `key` columns.
    pub fn distinct(self, key: &[usize]) -> Self {
        let count = self.count_distinct(key);
        let Some(keys) = self.keys(key) else { return Self { count, ..self } };
        let mut seen = HashSet::default();
        Self { count, sample: self.sample.filter(&keys.iter().map(|key| Some(seen.insert(key))).collect()) }
    }

    pub fn count_distinct(&self, key: &[usize]) -> f64 {
        let known = Vec::from_iter(key.iter().copied().filter(|&column| self.is_known(column)));
        let sampled = self.keys(&known).map_or(1.0, |keys| keys.distinct_in(self.count));
        let is_told = key.is_empty() || known.len() == key.len() && !self.sample.is_empty();
        sampled.max(if is_told { 1.0 } else { self.count / UNKNOWN_ROWS_PER_VALUE }).min(self.count)
    }

    /// The share of all pairs that have equal `keys`, if the side with fewer distinct keys has only keys of the other.
    pub fn even_selectivity(&self, right: &Self, keys: [&[usize]; 2]) -> f64 {
        1.0 / self.count_distinct(keys[0]).max(right.count_distinct(keys[1])).max(1.0)
    }

    /// The join on equal `keys`, whose `selectivity` is found from the samples unless it is given. Two samples have few
    /// matches, so the result's sample is the left one, with a match beside each row that has one, and any right row
    /// beside the others.
    pub fn join(self, right: &Self, keys: [&[usize]; 2], kind: JoinKind, selectivity: Option<f64>) -> Self {
        let (guess, sampled) = (|| self.even_selectivity(right, keys), self.keys(keys[0]).zip(right.keys(keys[1])));
        let found = || sampled.as_ref().map_or_else(guess, |(ours, theirs)| ours.selectivity(theirs, 0.0, guess));
        let matches = right.count * selectivity.unwrap_or_else(found);
        let (len, mut sample) = (self.sample.len(), self.sample);
        if kind == JoinKind::Mark {
            let is_matched = |row: usize| Some(((row + 1) as f64 * matches).floor() > (row as f64 * matches).floor());
            sample.columns.push(Arc::new(BooleanArray::from_iter((0..len).map(is_matched))));
            return Self { count: self.count, sample };
        }
        let mut partners = Vec::from_iter((0..len as u32).map(|row| row.checked_rem(right.sample.len() as u32)));
        if let Some((ours, theirs)) = &sampled {
            let places = HashMap::from_iter(theirs.iter().zip(0..).filter_map(|(key, row)| Some((key?, row))));
            for (partner, key) in partners.iter_mut().zip(ours.iter()) {
                *partner = key.and_then(|key| places.get(&key).copied()).or(*partner);
            }
        }
        let partners = UInt32Array::from(partners);
        sample.columns.extend(right.sample.columns.iter().map(|column| match right.sample.is_empty() {
            true => Arc::new(NullArray::new(len)),
            false => take(column, &partners, None).expect("rows in range"),
        }));
        Self { count: self.count * if kind == JoinKind::Left { matches.max(1.0) } else { matches }, sample }
    }

    pub fn is_known(&self, column: usize) -> bool {
        *self.sample.columns[column].data_type() != DataType::Null
    }

    /// `None` if it reads a column that isn't known, or fails on a sampled row.
    fn evaluate(&self, compiler: &dyn Compiler, value: &Scalar) -> Option<ArrayRef> {
        let is_known = !self.sample.is_empty() && value.expr().columns().iter().all(|&column| self.is_known(column));
        is_known.then(|| value.evaluate(compiler, &self.sample).ok())?
    }

    fn keys(&self, key: &[usize]) -> Option<SampledKeys> {
        let is_known = !self.sample.is_empty() && key.iter().all(|&column| self.is_known(column));
        is_known.then(|| SampledKeys::of(&self.sample.project(key).columns))?
    }

    fn unknown(&self) -> ArrayRef {
        Arc::new(NullArray::new(self.sample.len()))
    }
}
