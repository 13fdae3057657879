//! Choosing which keys of a view are [salted](seamline_core::skew), from samples and from the cluster's size.
//!
//! Salting stores some rows beside the input's own: the best of each key once more, or the other side of a join. It is chosen if
//! one key has more rows than a worker would have of all those together, as its owner would then be twice as busy as the others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use seamline_core::catalog::View;
use seamline_core::cluster::Sample;
use seamline_core::index::Index;
use seamline_core::respread::Respread;
use seamline_core::skew::{Deal, Reader, Salting, Site, Skew};
use seamline_core::statistics::SampledKeys;
use seamline_core::{Catalog, Changes, Partition, RelationId};

use super::{Graphs, Saltable, list_index_candidates};
use crate::Host;
use crate::output::{not_null, spread};
use crate::scalar::{Scalar, truth};

/// A ranking's rows are divided into this many shares at least, as one partition is also stored and merged by one thread.
const MIN_SHARES: usize = 5;
/// Once one key has a share, each that has one part in this many of a share is spread. Several of those may fall to one worker.
const PARTS_PER_SHARE: usize = 4;
/// A hot key has this many salts for each worker, rounded up to a power of two. They fall to workers at random, and so need to be many.
const SALTS_PER_WORKER: usize = 4;
const MIN_SALTS: usize = 32;
const MAX_SALTS: usize = 4096;
/// A skewed truncation spreads at least the keys that have one row in this many.
const ROWS_PER_TRUNCATED_HOT_ROW: usize = 32;
/// The fraction of its relation's rows that a derived input is assumed to have, where overrating that would have a table copied.
const DERIVED_FRACTION: f64 = 1.0 / 16.0;
/// A view that has state is built again only for a key with this many shares. So a sample's noise builds none.
const SHARES_TO_REBUILD: f64 = 2.0;

/// Chooses the skews of a view that is about to be created on so many `workers`, from a `sample` of some columns of a relation,
/// and lists the index candidates that it then has.
pub async fn find_hot_keys<F>(
    catalog: &Catalog,
    view: &mut View,
    (host, workers): (&Host, usize),
    sample: impl Fn(RelationId, Vec<usize>) -> F,
) where
    F: Future<Output = Option<Sample>>,
{
    if view.has_state() || view.plan.upstream().into_iter().any(|upstream| catalog.get(upstream).is_none()) {
        return;
    }
    let mut sites = sites_of(catalog, view);
    // It may outgrow its broadcast joins and truncations, and nobody takes samples then. Few workers can afford to learn that later.
    if workers > MIN_SHARES {
        let mut outgrown = View { truncations: Vec::new(), index_candidates: Vec::new(), ..view.clone() };
        Arc::make_mut(&mut outgrown.plan).partition_joins();
        let is_new = |it: &Saltable| sites.iter().all(|known| known.site != it.site);
        let later = Vec::from_iter(sites_of(catalog, &outgrown).into_iter().filter(is_new));
        sites.extend(later);
    }
    let measured = join_all(sites.iter().map(|it| it.measure((host, workers), 1.0, &sample))).await;
    for (it, skew) in sites.iter().zip(measured) {
        let Some(mut skew) = skew.filter(|skew| view.skews.iter().all(|known| known.site != skew.site)) else {
            continue;
        };
        match skew.known_in(catalog) {
            Some(known) => skew.salting = known.clone(),
            None if skew.hottest.is_empty() => continue,
            None => {}
        }
        // Reading an index that is there moves no rows at all.
        let is_there = |index: &Index| view.shares_indexes && !it.site.is_derived && has_index(catalog, index, false);
        if !is_there(&it.index) || is_there(&it.index.clone().salted(skew.salting.clone())) {
            view.skews.push(skew);
        }
    }
    if !view.skews.is_empty() {
        view.index_candidates.clear();
        list_index_candidates(catalog, view);
    }
}

/// What a ready view is to be built again with, if anything. The keys that it was built for stay hot, so no two choices can alternate.
/// The sites that turn out to be `even` are noted there, and other views of the same commit take no samples for them.
pub async fn find_later_hot_keys<F>(
    catalog: &Catalog,
    id: RelationId,
    (host, workers): (&Host, usize),
    sample: impl Fn(RelationId, Vec<usize>) -> F,
    even: &mut Vec<(Site, Index)>,
) -> Option<Respread>
where
    F: Future<Output = Option<Sample>>,
{
    let view = catalog.respreadable(id)?;
    let mut skews = view.skews.clone();
    for it in sites_of(catalog, view) {
        // A user's index would keep the key on one worker anyway.
        if view.shares_indexes && !it.site.is_derived && has_index(catalog, &it.index, true) {
            continue;
        }
        if even.iter().any(|(site, index)| (site, index) == (&it.site, &it.index)) {
            continue;
        }
        let measured = it.measure((host, workers), SHARES_TO_REBUILD, &sample).await;
        // Whether any key is large doesn't depend on the view's filters or limit. Whether that pays does.
        if measured.as_ref().is_none_or(|skew| skew.salting.hot.is_empty()) {
            even.push((it.site, it.index));
        }
        let Some(mut skew) = measured.filter(|skew| !skew.hottest.is_empty()) else { continue };
        match skews.iter_mut().find(|known| known.site == skew.site) {
            Some(known) if skew.is_met_by(known) => {}
            Some(known) => {
                skew.hottest = union(&skew.hottest, &known.hottest);
                skew.salting.hot = union(&skew.salting.hot, &known.hottest);
                *known = skew;
            }
            None => skews.push(skew),
        }
    }
    if skews == view.skews {
        return None;
    }
    let mut new = View { skews, index_candidates: Vec::new(), ..view.clone() };
    list_index_candidates(catalog, &mut new);
    let (state_version, key) = (catalog.get(id)?.state_version(), Graphs::default().layout(catalog, id).key_columns());
    Some(Respread { view: id, state_version, key, skews: new.skews, index_candidates: new.index_candidates })
}

/// The short hashes of the keys that a truncation spreads, by a sample of its keys. It drops most rows of any key, so it takes
/// two shares to make it skewed, and one to make a key hot.
pub(super) fn of_truncation(Sample { rows, .. }: &Sample, workers: usize) -> Vec<Partition> {
    let mut counts = BTreeMap::<_, usize>::new();
    spread::key_hashes(rows).into_iter().for_each(|hash| *counts.entry(hash).or_default() += 1);
    let is_skewed = counts.values().any(|count| count * MIN_SHARES.max(workers / 2) > rows.len());
    let is_hot = |count: &usize| is_skewed && count * ROWS_PER_TRUNCATED_HOT_ROW.max(workers) > rows.len();
    counts.into_iter().filter(|(_, count)| is_hot(count)).map(|(hash, _)| hash).collect()
}

fn sites_of(catalog: &Catalog, view: &View) -> Vec<Saltable> {
    Graphs::default().lower(catalog, catalog.next_id(), view).saltable
}

/// Whether an index is ready that covers `wanted`, and has a name if it `needs_name`.
fn has_index(catalog: &Catalog, wanted: &Index, needs_name: bool) -> bool {
    let mut ready = catalog.iter().filter(|(_, it)| it.is_ready() && (it.is_named() || !needs_name));
    ready.any(|(_, it)| it.index().is_some_and(|index| index.covers(wanted)))
}

fn union(some: &[u32], others: &[u32]) -> Vec<u32> {
    Vec::from_iter(BTreeSet::from_iter(some.iter().chain(others).copied()))
}

impl Saltable {
    /// The skew that samples show, whose hottest keys are those with over so many `shares`. Without any, salting doesn't pay.
    async fn measure<F: Future<Output = Option<Sample>>>(
        &self,
        (host, workers): (&Host, usize),
        shares: f64,
        sample: &impl Fn(RelationId, Vec<usize>) -> F,
    ) -> Option<Skew> {
        let is_join = matches!(self.site.reader, Reader::Join(_));
        let share_count = Some(if is_join { workers } else { workers.max(MIN_SHARES) }).filter(|&count| count > 1)?;
        let (columns, key) = (self.index.columns(), Vec::from_iter(0..self.site.key.len()));
        // Fewer rows are stored by one worker in a moment.
        let min_rows = host.tuning.step_rows as u64 / 8;
        let own = sample(self.site.on, columns.clone()).await.filter(|it| it.relation_rows > min_rows)?;
        let mut rows_by_key = rows_by_key(&own, &key);
        let rows: f64 = rows_by_key.values().sum();
        let is_over = |of_key: f64, all: f64| rows > min_rows as f64 && of_key * share_count as f64 > shares * all;
        let salts = (workers * SALTS_PER_WORKER).next_power_of_two().clamp(MIN_SALTS, MAX_SALTS);
        rows_by_key.retain(|_, of_key| *of_key * (share_count * PARTS_PER_SHARE) as f64 > rows);

        let mut contested = Vec::new();
        let extra_rows = match &self.partner {
            _ if rows_by_key.is_empty() => 0.0,
            Some((index, is_in_place)) => {
                let mut other = sample(index.on, index.columns()).await?;
                let (other_rows, sampled) = (other.relation_rows as f64, other.rows.len().max(1) as f64);
                if !other.rows.is_empty()
                    && let Some(has_key) = not_null(&other.rows, &key)
                {
                    other.rows = other.rows.filter(&has_key);
                    other.relation_rows = (other_rows * other.rows.len() as f64 / sampled) as u64;
                }
                // A key that is hot on both sides would have more copies than it has rows to spread. Tests have fewer rows than salts.
                let (copied, copies) = (all_rows_by_key(&other, &key), salts.min(host.tuning.batch_rows) as f64);
                let is_contested =
                    |key: &u32, of_key: &mut f64| copied.get(key).is_some_and(|it| it * copies >= *of_key);
                contested.extend(rows_by_key.extract_if(.., is_contested).map(|(key, _)| key));
                if *is_in_place { other_rows / self.fraction(host, &own.rows) } else { other_rows }
            }
            None if is_join => 0.0,
            None => {
                let keys = SampledKeys::of(&own.rows.columns[..key.len()])?.distinct_in(own.relation_rows as f64);
                2.0 * (keys * self.limit as f64).min(rows)
            }
        };
        let hottest = rows_by_key.iter().filter(|(_, of_key)| is_over(**of_key, rows + extra_rows));
        let deal = Deal::By(if self.site.is_derived { Vec::new() } else { columns[key.len()..].to_vec() });
        Some(Skew {
            site: self.site.clone(),
            hottest: hottest.map(|(key, _)| *key).collect(),
            contested,
            salting: Salting { hot: rows_by_key.into_keys().collect(), salts: salts as u16, deal },
        })
    }

    /// The fraction of its relation's rows that the input has, by some of them in the columns of its index. It is above 0.
    fn fraction(&self, host: &Host, sampled: &Changes) -> f64 {
        if self.site.is_derived {
            return DERIVED_FRACTION;
        }
        let passing = self.filters.iter().fold(sampled.clone(), |rows, test| {
            let test = Scalar::from(&test.expr().moved(|column| self.index.place(column).expect("a column it reads")));
            test.evaluate(&*host.compiler, &rows).map_or_else(|_| rows.clone(), |passes| rows.filter(&truth(&passes)))
        });
        (passing.len() + 1) as f64 / (sampled.len() + 1) as f64
    }
}

/// About how many distinct rows each `key` has, by its hash. Equal rows are stored once, so a row that the sample has several
/// times counts once, and only the others stand for rows that it lacks.
fn rows_by_key(Sample { rows, relation_rows, .. }: &Sample, key: &[usize]) -> BTreeMap<u32, f64> {
    let (mut counts, mut by_key) = (BTreeMap::<_, usize>::new(), BTreeMap::new());
    if !rows.is_empty() {
        let hashes = spread::long_hashes(&rows.project(key)).into_iter().zip(spread::long_hashes(rows));
        hashes.for_each(|hashes| *counts.entry(hashes).or_default() += 1);
    }
    let scale = (*relation_rows as f64 / rows.len() as f64).max(1.0);
    for ((key, _), count) in counts {
        *by_key.entry(key).or_default() += if count == 1 { scale } else { 1.0 };
    }
    by_key
}

/// The same with equal rows, as each of those may be copied before it meets the others.
fn all_rows_by_key(Sample { rows, relation_rows, .. }: &Sample, key: &[usize]) -> BTreeMap<u32, f64> {
    let (scale, mut by_key) = ((*relation_rows as f64 / rows.len() as f64).max(1.0), BTreeMap::new());
    if !rows.is_empty() {
        spread::long_hashes(&rows.project(key)).into_iter().for_each(|key| *by_key.entry(key).or_default() += scale);
    }
    by_key
}

#[cfg(test)]
mod tests {
    use arrow::array::Int32Array;

    use super::*;

    #[test]
    fn the_more_workers_there_are_the_more_keys_of_a_truncation_are_hot() {
        let keys = [(0, 140), (1, 60), (2, 20)].into_iter().chain((3..198).map(|key| (key, 4)));
        let keys = Int32Array::from_iter_values(keys.flat_map(|(key, rows)| vec![key; rows]));
        let rows = Changes { weights: vec![1; keys.len()].into(), columns: vec![Arc::new(keys)] };
        let sample = Sample { rows, relation_rows: 1_000_000, is_beyond_memory: false };
        assert_eq!([1, 8, 24, 120].map(|workers| of_truncation(&sample, workers).len()), [0, 0, 2, 3]);
    }
}
