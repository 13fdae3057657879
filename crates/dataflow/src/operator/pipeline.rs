//! A scan whose rows go through broadcast joins, with nothing stored between one join and the next.
//!
//! The first input is scanned where it lies. The others are replicated, so every row finds its matches on its own worker:
//! the sinks' [`Probe`](crate::output::Probe)s do that. The output is a sum over the rows of the first input, which can
//! therefore be cut anywhere, and no key is too hot for it. With `L` and `R1`..`Rn` as they were, `l` the changes to `L`,
//! and a prime for an input as it is now, the output `F` changes by
//!
//! ```text
//! F(l, R1'..Rn')   +   for each Ri that changed:   F(L, R1..Ri', ..Rn') - F(L, R1..Ri, Ri+1'..Rn')
//! ```
//!
//! Each of those differences is zero but for the rows of `L` that reach a changed key of `Ri`. They are found through a
//! [`LocalIndex`], and where that lacks them by a [`Rescan`]. An inner join is linear in `Ri`, so its difference takes one pass and not two:
//! `F(L, R1..ri, Ri+1'..Rn')`, with the changes `ri` in the place of `Ri`. The errors that a row meets before the probe of `Ri`
//! don't depend on `Ri`, and so are no part of either form.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::BooleanArray;
use parking_lot::Mutex;
use seamline_core::expr::Expr;
use seamline_core::plan::JoinKind;
use seamline_core::{Changes, Result};
use seamline_store::{ArrangementId, Cut, Found, Indexed, Key, LocalIndex, Page, Sorted, Store, Trace};
use serde::{Deserialize, Serialize};

use super::Update;
use super::scan::emit_page;
use super::snowflake::Link;
use crate::Host;
use crate::broadcast::{BuildSide, HashTable, Rescan, SPARSE, Search};
use crate::host::meter::{Cost, Meter};
use crate::output::{Output, ProbeId, ProbeInputs, Sink};
use crate::scalar::Scalar;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Pipeline {
    /// The columns of the first input that its sinks read.
    pub columns: Vec<usize>,
    /// One for each further input.
    pub probes: Vec<Probed>,
    /// For each sink, the first probe that drops its rows without a match; unless an error could be missed by dropping them first.
    pub semi_joins: Vec<Option<ProbeId>>,
    /// Whether it refills the exhausted groups of a [truncation](super::Truncated), whose keys are its second input.
    #[serde(default)]
    pub is_refill: bool,
}

/// What a pipeline knows of one of its sinks' probes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Probed {
    pub id: ProbeId,
    /// Its key, as functions of the first input that can't fail, if it is such. If not, and if no [`Link`] leads to such a key,
    /// a rescan must run every row through the transforms before the probe.
    pub key: Option<Vec<Scalar>>,
    pub kind: JoinKind,
    /// Whether it asks only if a key has any rows.
    pub is_test_of_existence: bool,
}

/// Runs a `search` for the rows that reach some changed keys, and counts its time as [rent](crate::broadcast::Rent).
async fn timed<T>(host: &Host, search: impl Future<Output = T>) -> T {
    let Some(rent) = host.broadcasts.rent.clone() else { return search.await };
    let counted = Mutex::new(Duration::ZERO);
    let count = move |Cost { time, .. }| {
        rent.add(time.saturating_sub(std::mem::replace(&mut counted.lock(), time)));
        None::<Infallible>
    };
    let Ok((found, _)) = Meter::default().run(host, search, count).await;
    found
}

impl Pipeline {
    /// Over how many threads to spread a rescan of `scanned`. It doesn't depend on the view, so that views can share each part.
    pub fn rescan_shards(host: &Host, scanned: &Trace) -> usize {
        (scanned.stored_rows() as usize / host.tuning.batch_rows).clamp(1, host.threads)
    }

    /// Whether a refill emits nothing, not even an error, whatever rows its first input has.
    pub fn drops_all(&self, inputs: &[Trace]) -> bool {
        self.semi_joins[0].is_some() && inputs[1].is_blank()
    }

    pub(super) async fn scan(&self, inputs: &[Trace], page: &Page, output: &mut Output<'_>) -> Result<()> {
        let rows = std::mem::take(&mut output.rows_ahead).min(inputs[0].stored_rows() as usize).max(page.rows());
        let probed = self.probed(output.host, inputs[1..].iter(), rows);
        output.keep_loaded(&probed);
        if let Some(narrowed) = self.narrow(&output.host.store, page, &probed).await? {
            return output.emit_probing(&narrowed.changes(Some(&self.columns)), &probed).await;
        }
        // A lookup in runs costs less for each key if it has many.
        let has_lookups = probed.build_sides.values().any(|side| !matches!(side, BuildSide::Hashed(_)));
        let max_rows = if has_lookups { usize::MAX } else { output.host.tuning.vector_rows() };
        emit_page(page, &self.columns, max_rows, &probed, output).await
    }

    /// The rows of `page` that may pass some sink's first join, if those joins are all on one column and few rows do. The
    /// sinks still probe them, so this only saves unpacking the others.
    async fn narrow(&self, store: &Store, page: &Page, probed: &ProbeInputs) -> Result<Option<Page>> {
        let Some(ids) = self.semi_joins.iter().copied().collect::<Option<BTreeSet<_>>>() else { return Ok(None) };
        let (mut keys, mut tables) = (Vec::new(), Vec::new());
        for probe in self.probes.iter().filter(|probe| ids.contains(&probe.id)) {
            let (Some(key), BuildSide::Hashed(side)) = (&probe.key, &probed.build_sides[&probe.id]) else {
                return Ok(None);
            };
            keys.push(key);
            tables.push(side.table(store).await?);
        }
        let narrow_by = |value: &Scalar| {
            let &Expr::Column(column) = value.expr() else { return None };
            let filters =
                keys.iter().zip(&tables).map(|(key, table)| table.filter(key.iter().position(|it| it == value)?));
            page.passing(column, &filters.collect::<Option<Vec<_>>>()?, SPARSE)
        };
        Ok(keys[0].iter().find_map(narrow_by))
    }

    pub(super) async fn update(&self, update: &Update, output: &mut Output<'_>) -> Result<()> {
        let (Update { before, changes, region }, host) = (update, output.host);
        let (left, old) = (&before[0], &before[1..]);
        let right_changes =
            Vec::from_iter(old.iter().zip(&changes[1..]).map(|(it, parts)| Sorted::merge(it.layout(), parts)));
        let new = Vec::from_iter(old.iter().zip(&right_changes).map(|(input, changes)| input.with(changes)));

        let mut changed = Vec::new();
        for (index, probe) in self.probes.iter().enumerate().filter(|(index, _)| !right_changes[*index].is_empty()) {
            let keys = probe.changed_keys(host, &old[index], &right_changes[index]).await?;
            let (key, values) = timed(host, self.search_for(index, &keys, old, (host, output.sinks))).await?;
            changed.extend((!values.is_empty()).then_some((index, keys, key, values)));
        }
        let (store, compiler, page_rows) = (&host.store, &*host.compiler, host.tuning.page_rows(left));
        let ranges = region.clip(&Key::everything());
        let (indexes, is_ready) = (&host.broadcasts.indexes, host.broadcasts.rent.is_some());
        let split = |key: Option<&[Scalar]>, range| match key {
            Some(key) => indexes.split((left, range), (key, &self.columns), is_ready),
            None => (Vec::new(), left.clone()),
        };
        let mut searches = Vec::new();
        for &(_, _, key, ref values) in &changed {
            let rescan = key.map(|key| Rescan { store, compiler, trace: left, key, page_rows });
            let parts = Vec::from_iter(ranges.iter().map(|range| split(key, range)));
            let shared = match (&host.broadcasts.rescans, rescan, &ranges[..]) {
                (Some(rescans), Some(rescan), [range]) => {
                    rescans.ask(&Rescan { trace: &parts[0].1, ..rescan }, range, values, &self.columns)
                }
                _ => None,
            };
            searches.push((rescan, parts, shared));
        }
        host.broadcasts.rescans.iter().for_each(|rescans| rescans.decide());

        for part in changes[0].iter().map(|part| region.select(left.layout(), part)) {
            output.emit_probing(part.changes(), &self.probed(host, new.iter(), part.len())).await?;
        }
        for ((index, keys, _, values), (rescan, parts, shared)) in changed.into_iter().zip(searches) {
            let table = |keys: &Changes| Arc::new(HashTable::new(keys.clone(), &Vec::from_iter(0..keys.columns.len())));
            let keys = table(&keys);
            let values = if self.probes[index].key.is_some() { keys.clone() } else { table(&values) };
            let changes = old[index].blank().with(&right_changes[index]);
            let difference =
                Difference { pipeline: self, old, new: &new, index, changes, keys, rescan, values, page_rows };
            for (range, (indexed, rest)) in ranges.iter().zip(parts) {
                difference.emit_indexed(&indexed, range, output).await?;
                if let Some((shared, rescan)) = shared.as_ref().zip(rescan)
                    && let Some(found) = timed(host, shared.rows(&rescan, host.tuning.broadcast_bytes())).await?
                {
                    let own = found.iter().map(|rows| rescan.matching(rows, &self.columns, &difference.values));
                    difference.emit_all(own.collect(), output).await?;
                    continue;
                }
                difference.emit_range(&rest, range.clone(), output).await?;
            }
        }
        Ok(())
    }

    /// A key of the first input, unless none is known, and its values in all rows that reach these `keys` of the probe at `index`.
    async fn search_for(
        &self,
        mut index: usize,
        keys: &Changes,
        inputs: &[Trace],
        (host, sinks): (&Host, &[Sink]),
    ) -> Result<(Option<&[Scalar]>, Changes)> {
        let mut values = keys.clone();
        while self.probes[index].key.is_none()
            && !values.is_empty()
            && let Some(link) = Link::of(sinks, self.probes[index].id)
        {
            index = self.probes[..index].iter().position(|it| it.id == link.from).expect("an earlier probe");
            values = link.keys_before(host, &inputs[index], &values).await?;
        }
        Ok((self.probes[index].key.as_deref(), values))
    }

    /// What its updates search its first input by, which is `scanned`.
    pub fn searches(&self, scanned: ArrangementId) -> impl Iterator<Item = Search<'_>> + Clone {
        let keys = self.probes.iter().filter_map(|probe| probe.key.as_deref());
        keys.map(move |key| Search { scanned, key, columns: &self.columns })
    }

    /// The probes' inputs, given a trace for each, and about how many `rows` will be probed.
    fn probed<'a>(&self, host: &Host, traces: impl Iterator<Item = &'a Trace>, rows: usize) -> ProbeInputs {
        let choose =
            |trace| BuildSide::choose(&host.broadcasts.cache, trace, rows as u64, host.tuning.broadcast_bytes());
        let build_sides = self.probes.iter().zip(traces).map(|(probe, trace)| (probe.id, choose(trace)));
        ProbeInputs { build_sides: build_sides.collect(), only: None }
    }
}

impl Probed {
    /// The keys for which `changes` to its input may change the output.
    async fn changed_keys(&self, host: &Host, input: &Trace, changes: &Sorted) -> Result<Changes> {
        let (keys, rows) = Found::of(input.layout(), changes);
        if !self.is_test_of_existence {
            return Ok(keys.changes().clone());
        }
        let was = input.weights(&host.store, &keys, host.tuning.lookup_bytes()).await?;
        let mut is = was.clone();
        for (&key, &weight) in rows.keys.iter().zip(&rows.changes.weights) {
            is[key as usize] = is[key as usize].wrapping_add(weight);
        }
        Ok(keys
            .changes()
            .filter(&BooleanArray::from_iter(was.iter().zip(is).map(|(&was, is)| (was != 0) != (is != 0)))))
    }
}

/// One term of an update: what the changes to the input of one probe do to the output.
struct Difference<'a> {
    pipeline: &'a Pipeline,
    /// The replicated inputs, as they were and as they are.
    old: &'a [Trace],
    new: &'a [Trace],
    /// Which of them has changed, how, and in which keys.
    index: usize,
    changes: Trace,
    keys: Arc<HashTable>,
    /// The search for the rows that reach those keys, unless only the transforms can tell; and what it looks for.
    rescan: Option<Rescan<'a>>,
    values: Arc<HashTable>,
    page_rows: usize,
}

impl Difference<'_> {
    /// Emits its part for the rows of a `range` of the first input that are in the fragments of an index.
    async fn emit_indexed(&self, parts: &[Indexed<'_>], range: &Range<Key>, output: &mut Output<'_>) -> Result<()> {
        let (Some(rescan), [_, ..]) = (self.rescan, parts) else { return Ok(()) };
        let (host, columns) = (output.host, &self.pipeline.columns[..]);
        let (hashes, max_bytes) =
            (BTreeSet::from_iter(LocalIndex::hashes(&self.values.rows)), host.tuning.batch_bytes / 4);
        let (hashes, mut found) = (Vec::from_iter(hashes), Vec::new());
        for part in parts {
            let Some(mut batches) = timed(host, part.rows(&host.store, &hashes, (columns, max_bytes))).await else {
                self.emit_range(&part.trace(), range.clone(), output).await?;
                continue;
            };
            let mut next = || batches.next().map(|rows| rescan.matching(&rows, columns, &self.values));
            while let Some(rows) = timed(host, async { next() }).await {
                found.push(rows);
                if found.iter().map(Changes::bytes).sum::<usize>() >= max_bytes {
                    self.emit_all(std::mem::take(&mut found), output).await?;
                }
            }
        }
        self.emit_all(found, output).await
    }

    /// Emits its part for a range of `left`, which is the first input or some of that.
    async fn emit_range(&self, left: &Trace, mut range: Range<Key>, output: &mut Output<'_>) -> Result<()> {
        let (rescan, page_rows) = (self.rescan.map(|rescan| Rescan { trace: left, ..rescan }), self.page_rows);
        let (columns, mut found) = (&self.pipeline.columns, Vec::new());
        while !range.is_empty() {
            found.extend(match &rescan {
                Some(rescan) => timed(output.host, rescan.next(&mut range, &self.values, columns)).await?,
                None => {
                    let page = left.page(&output.host.store, &range, page_rows, Cut::Anywhere).await?;
                    range.start = page.end.clone();
                    (page.rows() > 0).then(|| page.changes(Some(columns)))
                }
            });
            if range.is_empty() || found.iter().map(Changes::len).sum::<usize>() >= page_rows / 2 {
                let (host, meter, rows) =
                    (output.host, Meter::default(), found.iter().map(Changes::len).sum::<usize>());
                output.rows_with_changed_keys = 0;
                meter.count(host, self.emit_all(std::mem::take(&mut found), output)).await?;
                // Without a key, it is the transforms that search.
                if let (None, Some(rent), 1..) = (&rescan, &host.broadcasts.rent, rows) {
                    let dropped = rows.saturating_sub(output.rows_with_changed_keys);
                    rent.add(meter.read().time.mul_f64(dropped as f64 / rows as f64));
                }
            }
        }
        Ok(())
    }

    /// Emits its part for some rows of the first input. Small batches are put together, as each costs lookups.
    async fn emit_all(&self, batches: Vec<Changes>, output: &mut Output<'_>) -> Result<()> {
        let (host, &Self { old, new, index, .. }) = (output.host, self);
        let probe = &self.pipeline.probes[index];
        let terms: &[_] = match probe.kind {
            JoinKind::Inner => &[(false, &self.changes)],
            _ => &[(true, &old[index]), (false, &new[index])],
        };
        for group in seamline_core::batches::cut(batches.iter().map(Changes::bytes), host.tuning.batch_bytes / 4) {
            let rows = Changes::concat(&batches[group]);
            for &(is_negated, changed) in terms.iter().filter(|_| !rows.is_empty()) {
                let rows = if is_negated { rows.negated() } else { rows.clone() };
                let traces = old[..index].iter().chain([changed]).chain(&new[index + 1..]);
                let only = Some((probe.id, self.keys.clone()));
                let probed = ProbeInputs { only, ..self.pipeline.probed(host, traces, rows.len()) };
                output.keep_loaded(&probed);
                output.emit_probing(&rows, &probed).await?;
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }
}
