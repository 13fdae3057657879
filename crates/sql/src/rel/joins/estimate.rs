//! Cardinality estimation, by running a query's expressions on samples of its tables.
//!
//! A filter's selectivity is the share of the sample that passes it, so it needs no rule for each function, and sees
//! correlated columns. A join's selectivity is the share of all pairs of two samples that match, so it sees skew, and
//! keys that only one side has. Fixed guesses are used only where no sample has the columns.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array};
use arrow::compute::filter;
use seamline_core::RelationId;
use seamline_core::statistics::{SampledKeys, UNKNOWN_ROWS_PER_VALUE, UNKNOWN_SELECTIVITY};

use crate::rel::{JoinKind, Rel, Source};
use crate::scalar::{Id, Scalar, Var};
use crate::statistics::Statistics;

/// What is expected of an operator's rows.
#[derive(Clone)]
pub(super) struct Estimate {
    /// How many there are; always above 0.
    pub rows: f64,
    /// How many there would be without filters.
    unfiltered_rows: f64,
    /// The scan that they come from, if nothing is stored between it and them.
    pub scan: Option<Scan>,
    /// If they are the groups of an aggregate over such a scan: that scan, and how many of its rows are grouped.
    pub grouped: Option<(Scan, f64)>,
    /// One for each table that contributes columns.
    samples: Vec<Sample>,
}

/// A scan that broadcast joins can be added to.
#[derive(Clone, Copy)]
pub(super) struct Scan {
    /// How many rows it reads.
    pub rows: f64,
    /// Whether it reads tables or views that fit in memory, and neither the disk nor an intermediate result.
    pub is_of_relations: bool,
}

/// Some random rows out of `population`, as far as their columns are known.
#[derive(Clone)]
struct Sample {
    columns: BTreeMap<Id, ArrayRef>,
    len: usize,
    population: f64,
    /// The relation that they are of, and the place of each in that relation's sample.
    origin: (RelationId, UInt32Array),
    /// The columns as they were sampled, before any filter.
    unfiltered: BTreeMap<Id, ArrayRef>,
    /// The share of that relation's rows that its sample has.
    fraction: f64,
}

impl Sample {
    /// The values of `scalar`, if it reads only these columns, and fails on none of these rows.
    fn evaluate(&self, scalar: &Scalar) -> Option<ArrayRef> {
        let (ids, closed) = scalar.close();
        let columns: Vec<_> = ids.iter().map(|id| self.columns.get(id).cloned()).collect::<Option<_>>()?;
        (!ids.is_empty()).then(|| closed.evaluate_on_sample(&columns))?
    }

    /// The values of all `scalars`, in a form that can be hashed.
    fn keys<'a>(&self, scalars: impl Iterator<Item = &'a Scalar>) -> Option<SampledKeys> {
        SampledKeys::of(&scalars.map(|scalar| self.evaluate(scalar)).collect::<Option<Vec<_>>>()?)
    }

    /// How many of its rows are also in `other`, and have the same key in both.
    fn matches_with_self(&self, [ours, theirs]: [&SampledKeys; 2], other: &Self) -> usize {
        if self.origin.0 != other.origin.0 {
            return 0;
        }
        let theirs = foldhash::HashMap::from_iter(other.origin.1.values().iter().zip(theirs.iter()));
        let ours = self.origin.1.values().iter().zip(ours.iter());
        ours.filter(|(row, key)| key.is_some() && theirs.get(row) == Some(key)).count()
    }

    /// How many distinct values the population has of those `ids` that the sample has; `None` if it has none.
    fn distinct(&self, ids: &BTreeSet<Id>) -> Option<f64> {
        let columns = Vec::from_iter(ids.iter().filter_map(|id| self.columns.get(id).cloned()));
        let distinct = SampledKeys::of(&columns)?.distinct_in(self.population);
        // A filter adds no values, and the whole sample tells more than the few rows that it leaves.
        let known = ids.iter().filter(|id| self.columns.contains_key(id));
        let whole: Option<Vec<_>> = known.map(|id| self.unfiltered.get(id).cloned()).collect();
        let whole = whole.filter(|whole| whole[0].len() > self.len);
        let most = whole.and_then(|it| Some(SampledKeys::of(&it)?.distinct_in(it[0].len() as f64 / self.fraction)));
        Some(most.map_or(distinct, |most| distinct.min(most)))
    }
}

impl Estimate {
    /// The estimate for an operator, given those for its inputs.
    pub fn of(rel: &Rel, mut inputs: Vec<Self>, statistics: &Statistics) -> Self {
        let stored = |input: Self, rows: f64| Self { rows, unfiltered_rows: rows, scan: None, grouped: None, ..input };
        match rel {
            Rel::Scan(Source::Relation(id, _), columns) => {
                let rows = statistics.rows(*id);
                let sampled = |(var, index): &(Var, usize)| Some((var.id, statistics.sample(*id, *index)?.clone()));
                let columns = BTreeMap::from_iter(columns.iter().filter_map(sampled));
                let len = columns.values().next().map(|column| column.len());
                let samples = Vec::from_iter(len.map(|len| {
                    let origin = (*id, UInt32Array::from_iter_values(0..len as u32));
                    Sample {
                        unfiltered: columns.clone(),
                        columns,
                        len,
                        population: rows,
                        origin,
                        fraction: (len as f64 / rows).min(1.0),
                    }
                }));
                let scan = Scan { rows, is_of_relations: !statistics.is_beyond_memory(*id) };
                Self { samples, scan: Some(scan), ..Self::exactly(rows) }
            }
            Rel::Scan(Source::Clock, _) => Self::exactly(1.0),
            // As PostgreSQL guesses.
            Rel::Scan(Source::WorkTable(..), _) => Self::exactly(10.0),
            Rel::Recursion(_) => Self::exactly(inputs[0].rows + 10.0 * inputs[1].rows),
            &Rel::Scan(Source::Series { start, stop, step }, _) => {
                Self::exactly(((stop as f64 - start as f64) / step as f64).max(0.0) + 1.0)
            }
            Rel::Scan(..) => Self::exactly(Statistics::UNKNOWN_ROWS),
            Rel::Values(_, rows) => Self::exactly(rows.len().max(1) as f64),
            Rel::Filter(_, tests) => tests.iter().fold(inputs.remove(0), Self::filter),
            Rel::Project(_, columns) => inputs.remove(0).project(columns),
            Rel::Aggregate { keys, .. } => {
                let input = inputs.remove(0).project(keys);
                let rows =
                    input.distinct(&keys.iter().filter(|key| key.1.as_literal().is_none()).map(|it| it.0.id).collect());
                Self { grouped: input.scan.map(|scan| (scan, input.rows)), ..stored(input, rows) }
            }
            Rel::Union(columns, branches) => {
                let rows = inputs.iter().map(|input| input.rows).sum();
                let add = |a: Scan, b: Scan| Scan {
                    rows: a.rows + b.rows,
                    is_of_relations: a.is_of_relations && b.is_of_relations,
                };
                let scan = inputs.iter().map(|input| input.scan).reduce(|a, b| Some(add(a?, b?))).flatten();
                let largest = inputs.into_iter().zip(branches).max_by(|a, b| a.0.rows.total_cmp(&b.0.rows));
                let (largest, branch) = largest.expect("a union has inputs");
                let renaming = columns.iter().copied().zip(branch.columns().into_iter().map(Scalar::from));
                Self { scan, ..stored(largest.project(&Vec::from_iter(renaming)), rows) }
            }
            Rel::Unnest(..) => {
                let input = inputs.remove(0);
                Self { rows: input.rows * UNKNOWN_ROWS_PER_VALUE, grouped: None, ..input }
            }
            Rel::Sort { limit: Some(limit), .. } => {
                let rows = inputs[0].rows.min(1.max(*limit) as f64);
                stored(inputs.remove(0), rows)
            }
            Rel::Join { kind: JoinKind::Full, .. } => {
                Self::of_joins(inputs.iter().map(|input| input.rows).sum(), None, inputs.iter())
            }
            _ => Self { scan: None, grouped: None, ..inputs.remove(0) },
        }
    }

    /// The estimate for joins of `inputs` that have this many rows.
    pub fn of_joins<'a>(rows: f64, scan: Option<Scan>, inputs: impl Iterator<Item = &'a Self>) -> Self {
        Self { samples: inputs.flat_map(|input| input.samples.clone()).collect(), scan, ..Self::exactly(rows) }
    }

    pub fn exactly(rows: f64) -> Self {
        Self { rows, unfiltered_rows: rows, scan: None, grouped: None, samples: Vec::new() }
    }

    pub fn filter(mut self, test: &Scalar) -> Self {
        let tested = self.samples.iter_mut().find_map(|sample| Some((sample.evaluate(test)?, sample)));
        self.rows *= match tested {
            Some((passes, sample)) if sample.len > 0 => {
                let passes: &BooleanArray = passes.as_boolean();
                // A test that no sampled row passes is taken to pass half a row of the sample.
                let share = (passes.true_count() as f64).max(0.5) / sample.len as f64;
                sample.columns.values_mut().for_each(|it| *it = filter(it, passes).expect("a verdict for each row"));
                sample.origin.1 =
                    filter(&sample.origin.1, passes).expect("a verdict for each row").as_primitive().clone();
                (sample.len, sample.population) = (passes.true_count(), sample.population * share);
                share
            }
            _ => UNKNOWN_SELECTIVITY,
        };
        self
    }

    fn project(mut self, columns: &[(Var, Scalar)]) -> Self {
        for sample in &mut self.samples {
            let renamed =
                |(var, value): &(Var, Scalar)| Some((var.id, sample.unfiltered.get(&value.as_var()?.id)?.clone()));
            sample.unfiltered = columns.iter().filter_map(renamed).collect();
            sample.columns =
                columns.iter().filter_map(|(var, value)| Some((var.id, sample.evaluate(value)?))).collect();
        }
        self.samples.retain(|sample| !sample.columns.is_empty());
        self
    }

    /// The values of `scalar` in the sample that has its columns, if one has.
    pub fn values(&self, scalar: &Scalar) -> Option<ArrayRef> {
        self.samples.iter().find_map(|sample| sample.evaluate(scalar))
    }

    /// The average bytes of text and other variable-length values in a row, in the sampled columns but `except`.
    pub fn variable_bytes(&self, except: &BTreeSet<Id>) -> f64 {
        let columns = self.samples.iter().flat_map(|sample| &sample.columns).filter(|(id, _)| !except.contains(id));
        let variable = columns.map(|(_, column)| column).filter(|it| it.data_type().primitive_width().is_none());
        variable.map(|it| it.to_data().get_slice_memory_size().unwrap_or(0) as f64 / it.len().max(1) as f64).sum()
    }

    /// How many distinct combinations of these columns it has. Those of different tables count as independent.
    pub fn distinct(&self, ids: &BTreeSet<Id>) -> f64 {
        let sampled: f64 = self.samples.iter().filter_map(|sample| sample.distinct(ids)).product();
        let is_sampled = |id| self.samples.iter().any(|sample| sample.columns.contains_key(id));
        let floor = if ids.iter().all(is_sampled) { 1.0 } else { self.rows / UNKNOWN_ROWS_PER_VALUE };
        sampled.max(floor).min(self.rows.max(1.0))
    }

    /// The share of all pairs of the two sides' rows that have equal values `on`, given which sides are unique in them.
    pub fn selectivity(sides: [&Self; 2], on: &[(Scalar, Scalar)], are_unique: [bool; 2]) -> f64 {
        let values = |side: usize| on.iter().map(move |(left, right)| [left, right][side]);
        let domain = |side: usize| match are_unique[side] {
            true => sides[side].unfiltered_rows,
            false => sides[side].distinct(&values(side).flat_map(Scalar::columns).collect()),
        };
        let guess = || 1.0 / domain(0).max(domain(1));
        let [left, right] =
            [0, 1].map(|side| sides[side].samples.iter().find_map(|sample| Some((sample, sample.keys(values(side))?))));
        let share = left.zip(right).map_or_else(guess, |((left, left_keys), (right, right_keys))| {
            // In a self-join a sampled row always meets itself, and any other match only if that was sampled too.
            let own = left.matches_with_self([&left_keys, &right_keys], right) as f64;
            left_keys.selectivity(&right_keys, own * (1.0 - left.fraction), guess)
        });
        // A row matches one row at most of a side that is unique.
        (0..2).filter(|&side| are_unique[side]).map(|side| 1.0 / sides[side].rows).fold(share, f64::min)
    }
}
