//! A query, run from scratch over the tables as they are after given counts of changes.
//!
//! No row is stored: a table is the latest version of each key, four bytes apiece, and values are drawn again when they
//! are needed. Nothing here is incremental, so it can't share a mistake with the engine.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::{Row, Slice};
use crate::workload::{
    Aggregate, Applied, Condition, DAY_SECONDS, Field, HOUR_SECONDS, NULL, Query, Shape, Stamp, Table, Term, Workload,
};

const DELETED: u32 = u32::MAX;
const CHUNK_ROWS: u64 = 1 << 18;
/// How many rows go through each step of a query together, so that the cache misses of their joins overlap.
const BATCH_ROWS: usize = 256;
const SHARDS: usize = 251;

type Pair = [i64; 2];

/// The tables as the last queries had them. Queries at the same counts of changes share them.
#[derive(Default)]
pub(crate) struct Oracle([Option<Contents>; Table::ALL.len()]);

impl Oracle {
    /// The rows of `query` once these changes have been applied: all, or those of one slice. The workload is always the same.
    pub(crate) fn recompute(
        &mut self,
        workload: &Workload,
        query: &Query,
        slice: Option<Slice>,
        applied: &Applied,
    ) -> Vec<Row> {
        for (contents, applied) in self.0.iter_mut().zip(applied) {
            contents.take_if(|contents| contents.applied != *applied);
        }
        for table in query.joins.iter().map(|key| key.referenced()).chain([query.from]) {
            self.0[table as usize].get_or_insert_with(|| Contents::after(workload, table, &applied[table as usize]));
        }
        let contents = |table: Table| self.0[table as usize].as_ref().expect("a table of the query");
        let joins = query.joins.iter().map(|&key| (key, key.referenced(), contents(key.referenced()))).collect();
        Source { workload, query, slice, from: contents(query.from), joins }.rows(&query.shape)
    }
}

/// Which version of each key a table holds.
struct Contents {
    /// How many of its changes each producer has come past.
    applied: Vec<u64>,
    keys: u64,
    /// Of the keys from `first` on, less `skipped`. Those before have never changed since they were inserted.
    versions: Vec<AtomicU32>,
    skipped: u64,
    first: u64,
    history: u64,
}

impl Contents {
    fn after(workload: &Workload, table: Table, applied: &[u64]) -> Self {
        let [least, most] = [applied.iter().min(), applied.iter().max()].map(|count| *count.expect("a producer"));
        let only_grows = workload.variant.only_grows(table);
        let (history, keys) = (workload.history(table), workload.keys(table, most));
        let (first, skipped) = if only_grows { (workload.keys(table, least), least) } else { (0, 0) };
        assert!(most - skipped < u64::from(DELETED), "more changes than a version can count");
        let mut versions = Vec::from_par_iter((0..(keys - first) as usize).into_par_iter().map(|_| AtomicU32::new(0)));
        // A key's last change has the highest version, so they can be applied in any order.
        (skipped..most).into_par_iter().for_each(|before| {
            let Stamp { key, version } = workload.change(table, before).stamp;
            if before < least || before < applied[workload.producer(key)] {
                versions[(key - first) as usize].fetch_max((version - skipped) as u32, Relaxed);
            }
        });
        versions.par_iter_mut().map(AtomicU32::get_mut).enumerate().for_each(|(at, version)| {
            let is_absent = match u64::from(*version).checked_sub(1) {
                Some(before) => workload.change(table, skipped + before).delete,
                None => first + at as u64 >= history,
            };
            if is_absent {
                *version = DELETED;
            }
        });
        Self { applied: applied.to_vec(), keys, versions, skipped, first, history }
    }

    fn get(&self, key: u64) -> Option<Stamp> {
        let version = match key.checked_sub(self.first) {
            Some(at) => {
                let version = self.versions.get(at as usize).map(|version| version.load(Relaxed));
                self.skipped + u64::from(version.filter(|&version| version != DELETED)?)
            }
            None => (key + 1).saturating_sub(self.history),
        };
        Some(Stamp { key, version })
    }
}

/// A query's FROM and WHERE.
struct Source<'a> {
    workload: &'a Workload,
    query: &'a Query,
    slice: Option<Slice>,
    from: &'a Contents,
    /// Each foreign key, with the table that it refers to.
    joins: Vec<(Field, Table, &'a Contents)>,
}

/// A joined row: a row of each of the query's tables, by `table as usize`.
type Match = [Stamp; Table::ALL.len()];

impl Source<'_> {
    fn rows(&self, shape: &Shape) -> Vec<Row> {
        match shape {
            Shape::Rows(terms) => {
                self.chunks().flat_map_iter(|chunk| chunk.map(|row| self.terms(terms, &row))).collect()
            }
            Shape::Groups(keys, aggregates) => {
                let alone = |row: &Match| {
                    padded(aggregates.iter().map(|aggregate| match *aggregate {
                        Aggregate::Count => 1,
                        Aggregate::Sum(term) | Aggregate::Min(term) | Aggregate::Max(term) => self.term(term, row),
                    }))
                };
                let merge = |totals: &mut Pair, other: Pair| {
                    for ((total, other), aggregate) in totals.iter_mut().zip(other).zip(aggregates) {
                        *total = match aggregate {
                            _ if other == NULL || *total == NULL => other.min(*total),
                            Aggregate::Min(_) => other.min(*total),
                            Aggregate::Max(_) => other.max(*total),
                            Aggregate::Count | Aggregate::Sum(_) => *total + other,
                        };
                    }
                };
                let pairs = self.chunks().map(|chunk| chunk.map(|row| (self.terms(keys, &row), alone(&row))));
                group(pairs, merge)
                    .map(|(key, totals)| padded(key[..keys.len()].iter().copied().chain(totals)))
                    .collect()
            }
            Shape::TopThree { group: key, by } => {
                // Absent places sort last.
                let alone =
                    |row: &Match| [Some((self.value(*by, row), Reverse(self.value(by.table.id(), row)))), None, None];
                let merge = |top: &mut [_; 3], other: [_; 3]| {
                    let mut both = [*top, other];
                    both.as_flattened_mut().sort_unstable_by_key(|&place| Reverse(place));
                    *top = both[0];
                };
                let pairs = self.chunks().map(|chunk| chunk.map(|row| ([self.value(*key, &row), 0], alone(&row))));
                let places = group(pairs, merge).flat_map(|([key, _], top)| {
                    top.into_iter().flatten().map(move |(by, Reverse(id))| [key, id, by, 0])
                });
                places.collect()
            }
            Shape::Tally { of, column, counted } => {
                if let (Shape::Groups(keys, _), 0, 1) = (&**of, column, counted)
                    && keys.len() == 2
                {
                    return self.count_distinct(keys);
                }
                let rows = self.rows(of);
                let alone = |row: &Row| ([row[*column], 0], i64::from(row[*counted] != NULL));
                let pairs = rows.par_chunks(CHUNK_ROWS as usize).map(|rows| rows.iter().map(alone));
                group(pairs, |count, other| *count += other).map(|([value, _], count)| [value, count, 0, 0]).collect()
            }
        }
    }

    /// How many values of the second term go with each of the first. A hot key has a large part of all pairs, and no slice divides
    /// those. So they are only listed, at 16 bytes each, and told apart one shard at a time.
    fn count_distinct(&self, terms: &[Term]) -> Vec<Row> {
        let chunks = Vec::from_par_iter(self.chunks().map(|chunk| {
            let mut parts = vec![Vec::new(); SHARDS];
            chunk.map(|row| self.terms(terms, &row)).for_each(|pair| parts[shard_of(pair)].push(pair));
            Vec::from_iter(parts.iter().map(|part| Box::<[Pair]>::from(&part[..])))
        }));
        let shards = (0..SHARDS).into_par_iter().map(|shard| {
            let pairs = HashSet::from_iter(chunks.iter().flat_map(|parts| &parts[shard]).copied());
            pairs.into_iter().map(|[key, value]| ([key, 0], i64::from(value != NULL)))
        });
        group(shards, |count, other| *count += other).map(|([key, _], count)| [key, count, 0, 0]).collect()
    }

    fn chunks(&self) -> impl ParallelIterator<Item = impl Iterator<Item = Match>> {
        (0..self.from.keys.div_ceil(CHUNK_ROWS)).into_par_iter().map(|chunk| {
            let starts = (chunk * CHUNK_ROWS..self.from.keys.min((chunk + 1) * CHUNK_ROWS)).step_by(BATCH_ROWS);
            starts.flat_map(|start| self.find(start..start + BATCH_ROWS as u64))
        })
    }

    /// The rows that come of these keys. Each test is made as soon as its tables are joined.
    fn find(&self, keys: Range<u64>) -> Vec<Match> {
        let mut rows = Vec::with_capacity(BATCH_ROWS);
        rows.extend(keys.filter_map(|key| self.from.get(key)).map(|stamp| [stamp; Table::ALL.len()]));
        let (early, late): (Vec<_>, Vec<_>) = self.query.filter.iter().partition(|it| reads_only(it, self.query.from));
        early.into_iter().for_each(|condition| keep(&mut rows, |row| self.passes(condition, row)));
        for &(on, table, contents) in &self.joins {
            for row in &mut rows {
                row[table as usize].key = self.workload.drawn(on, row[on.table as usize]) as u64;
            }
            rows.retain_mut(|row| contents.get(row[table as usize].key).map(|it| row[table as usize] = it).is_some());
        }
        late.into_iter().for_each(|condition| keep(&mut rows, |row| self.passes(condition, row)));
        if let Some(slice) = self.slice {
            keep(&mut rows, |row| slice.contains(self.value(slice.by, row)));
        }
        rows
    }

    fn passes(&self, condition: &Condition, row: &Match) -> bool {
        match condition {
            Condition::Between(field, range) => {
                let value = self.value(*field, row);
                (*range.start() <= value) & (value <= *range.end())
            }
            Condition::In(field, values) => values.contains(&self.value(*field, row)),
            Condition::NotIn(field, values) => self.known(*field, row).is_some_and(|value| !values.contains(&value)),
            Condition::IsNull(field) => self.known(*field, row).is_none(),
            Condition::Any(choices) => choices.iter().any(|choice| self.passes(choice, row)),
        }
    }

    fn terms<const N: usize>(&self, terms: &[Term], row: &Match) -> [i64; N] {
        padded(terms.iter().map(|&term| self.term(term, row)))
    }

    fn term(&self, term: Term, row: &Match) -> i64 {
        let known = |field| self.known(field, row);
        let value = match term {
            Term::Field(field) => known(field),
            Term::Day(field) => known(field).map(|seconds| seconds / DAY_SECONDS * DAY_SECONDS),
            Term::Hour(field) => known(field).map(|seconds| seconds / HOUR_SECONDS * HOUR_SECONDS),
            Term::Difference(left, right) => known(left).zip(known(right)).map(|(left, right)| left - right),
            Term::Bucket(field, width) => known(field).map(|value| value.div_euclid(width)),
            Term::Remainder(field, divisor) => known(field).map(|value| value % divisor),
            Term::Multiple(field, factor) => known(field).map(|value| value * factor),
            Term::Coalesce(field, default) => known(field).or(Some(default)),
            Term::Case { tested, above, then } => known(tested).filter(|&value| value > above).and(known(then)),
        };
        value.unwrap_or(NULL)
    }

    /// A value, unless it is NULL.
    fn known(&self, field: Field, row: &Match) -> Option<i64> {
        Some(self.value(field, row)).filter(|&value| value != NULL)
    }

    #[inline(always)]
    fn value(&self, field: Field, row: &Match) -> i64 {
        self.workload.value(field, row[field.table as usize])
    }
}

fn reads_only(condition: &Condition, table: Table) -> bool {
    match condition {
        Condition::Between(field, _)
        | Condition::In(field, _)
        | Condition::NotIn(field, _)
        | Condition::IsNull(field) => field.table == table,
        Condition::Any(choices) => choices.iter().all(|choice| reads_only(choice, table)),
    }
}

/// `Vec::retain` without a branch, which a filter on random values would mispredict.
fn keep(rows: &mut Vec<Match>, passes: impl Fn(&Match) -> bool) {
    let mut kept = 0;
    for at in 0..rows.len() {
        let is_kept = passes(&rows[at]);
        rows[kept] = rows[at];
        kept += usize::from(is_kept);
    }
    rows.truncate(kept);
}

fn padded<const N: usize>(mut values: impl Iterator<Item = i64>) -> [i64; N] {
    std::array::from_fn(|_| values.next().unwrap_or(0))
}

fn shard_of([first, second]: Pair) -> usize {
    first.wrapping_add(second) as usize % SHARDS
}

/// Merges the values of each key: within a chunk first, which tames hot keys, and then in shards that all share.
fn group<V: Send>(
    chunks: impl ParallelIterator<Item = impl Iterator<Item = (Pair, V)>>,
    merge: impl Fn(&mut V, V) + Sync,
) -> impl Iterator<Item = (Pair, V)> {
    let add = |groups: &mut HashMap<Pair, V>, (key, value)| match groups.entry(key) {
        Entry::Occupied(mut entry) => merge(entry.get_mut(), value),
        Entry::Vacant(entry) => drop(entry.insert(value)),
    };
    let shards: Vec<Mutex<HashMap<Pair, V>>> = (0..SHARDS).map(|_| Mutex::default()).collect();
    chunks.for_each(|chunk| {
        let mut groups = HashMap::default();
        chunk.for_each(|pair| add(&mut groups, pair));
        let mut parts: Vec<_> = (0..SHARDS).map(|_| Vec::new()).collect();
        groups.into_iter().for_each(|(key, value)| parts[shard_of(key)].push((key, value)));
        // Each thread begins elsewhere, or they would follow each other from lock to lock.
        let start = rayon::current_thread_index().unwrap_or(0) * SHARDS / rayon::current_num_threads();
        for at in (start..SHARDS).chain(0..start) {
            let mut shard = shards[at].lock();
            parts[at].drain(..).for_each(|pair| add(&mut shard, pair));
        }
    });
    shards.into_iter().flat_map(Mutex::into_inner)
}
