//! Finds the rows of an `UPDATE` or a `DELETE` in a large table, off the barrier's path.
//!
//! > **Invariant.** Between epochs, a finished search has the key of every row here that its filter may pass.
//!
//! It scans a sealed trace in the background, and each epoch adds the keys of the new rows that pass. Until it has
//! finished everywhere, the statement does nothing and is sent again. It then runs as any other does, in one epoch and
//! against the latest rows, but looks at those keys alone. So a search is only a cache, and losing one costs only time.
//!
//! Within an epoch the filter runs under a budget. Rows that it has no time for are kept untested, as the invariant
//! allows, and are left to the statement, which has a budget of its own and on whose outcome the workers vote.
//!
//! A *volatile* filter, such as one that calls `random()`, must decide each row once. So the statement takes the scan's word for
//! the rows that haven't changed since, and tests only the others. Such a search serves one statement.
//!
//! The search for a [layer's](super::layers) *overlap* has no filter. It has every key that the layer shares with those below it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arrow::compute::cast;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use seamline_core::cancel::Cancel;
use seamline_core::expr::Expr;
use seamline_core::{Barrier, Changes, RelationId, Result, SqlState};
use seamline_store::{Cut, Key, Layout, Sorted, Trace, retry};

use super::put::deletions;
use super::rest::MAX_DML_WORK;
use super::spill::ByTable;
use super::too_many_rows;
use crate::Host;
use crate::host::run_on;
use crate::scalar::{Scalar, truth};

const PAGE_BYTES: usize = 4 << 20;
/// A search is kept for this long, and for this many commits, after a statement last waited for it.
const KEPT_FOR: Duration = Duration::from_secs(3);
const KEPT_COMMITS: u32 = 4;
/// The most work that all searches together do to follow one epoch, and that one does for its statement: about half a second.
const MAX_EPOCH_WORK: usize = MAX_DML_WORK / 4;

/// The weights of a sieve's keys. The scan finds a key once at most, so its sum is positive only if it has never been left untested.
const PASSED: i64 = 1;
const UNTESTED: i64 = -2;

/// One worker's searches.
#[derive(Default)]
pub(crate) struct Searches(Vec<Search>);

struct Search {
    table: RelationId,
    /// The lowest of a delta's [layers](super::layers), which others may write meanwhile, and the columns of its key.
    base: Option<(RelationId, Vec<usize>)>,
    is_overlap: bool,
    sieve: Sieve,
    scan: Shared<BoxFuture<'static, Result<()>>>,
    awaited_at: SystemTime,
    commits_since: u32,
}

/// Gathers keys, from the scan and from the epochs.
#[derive(Clone)]
struct Sieve {
    layout: Arc<Layout>,
    filter: Option<Expr>,
    is_volatile: bool,
    /// With the weights [`PASSED`] and [`UNTESTED`].
    keys: Arc<Mutex<Vec<Changes>>>,
}

/// The keys of the rows that a DML statement is to look at. None is in both.
pub(super) struct Found {
    /// Those that its filter is known to pass.
    pub passed: Changes,
    pub untested: Changes,
}

impl Searches {
    /// Whether the search has finished. It is started from `table` as it was before this epoch, if it hasn't been.
    pub fn is_finished(
        &mut self,
        host: &Host,
        (table, before): (RelationId, Trace),
        base: Option<(RelationId, Vec<usize>)>,
        filter: &Option<Expr>,
        now: SystemTime,
    ) -> Result<bool> {
        let Some(search) = self.0.iter().find(|search| search.is_for(table, filter)) else {
            let is_volatile = matches!(filter, Some(Expr::Call { code, .. }) if host.compiler.compile(code).is_ok_and(|it| it.is_volatile()));
            let sieve =
                Sieve { layout: before.layout().clone(), filter: filter.clone(), is_volatile, keys: Arc::default() };
            let scan = run_on(&host.background, sieve.clone().scan(host.in_background(), before)).boxed().shared();
            self.0.push(Search { table, base, is_overlap: false, sieve, scan, awaited_at: now, commits_since: 0 });
            return Ok(false);
        };
        Ok(search.scan.clone().now_or_never().transpose()?.is_some())
    }

    /// The keys that a `layer` may share with those `below`, once its search has finished. That fails if they are too many.
    pub fn overlap(
        &mut self,
        host: &Host,
        (layer, rows): (RelationId, Trace),
        (base, below): ((RelationId, Vec<usize>), Trace),
        partition_count: usize,
        now: SystemTime,
    ) -> Option<Result<Changes>> {
        let Some(Search { sieve, scan, .. }) = self.0.iter().find(|it| it.is_overlap && it.table == layer) else {
            let sieve = Sieve { layout: rows.layout().clone(), filter: None, is_volatile: false, keys: Arc::default() };
            let scan = sieve.clone().intersect(host.in_background(), [rows, below], partition_count);
            let (scan, base) = (run_on(&host.background, scan).boxed().shared(), Some(base));
            self.0.push(Search {
                table: layer,
                base,
                is_overlap: true,
                sieve,
                scan,
                awaited_at: now,
                commits_since: 0,
            });
            return None;
        };
        let keys = |()| Changes::concat(sieve.keys.lock().iter().chain([&sieve.layout.of_key().nothing()])).negated();
        Some(scan.clone().now_or_never()?.map(keys))
    }

    /// Keeps the search for a layer's overlap, as its transaction may be sent again.
    pub fn keep_overlap(&mut self, layer: RelationId, now: SystemTime) {
        for search in self.0.iter_mut().filter(|it| it.is_overlap && it.table == layer) {
            (search.awaited_at, search.commits_since) = (now, 0);
        }
    }

    /// Takes a statement's `outcome`. Its search is kept for it if it will be sent again, and else for others if it can serve them.
    pub fn conclude<T>(&mut self, table: RelationId, filter: &Option<Expr>, outcome: &Result<T>, now: SystemTime) {
        if outcome.as_ref().is_err_and(|error| error.state == SqlState::POSTPONED) {
            for search in self.0.iter_mut().filter(|search| search.is_for(table, filter)) {
                (search.awaited_at, search.commits_since) = (now, 0);
            }
        } else {
            self.0.retain(|search| !(search.is_for(table, filter) && search.sieve.is_volatile));
        }
    }

    /// Forgets the searches of a table whose layout or rows have changed in a way that [`Self::follow`] is not shown.
    pub fn forget_table(&mut self, table: RelationId) {
        self.0.retain(|search| search.table != table && search.base.as_ref().is_none_or(|(base, _)| *base != table));
    }

    /// The same for each table with bulk changes among `changes`.
    pub fn forget_bulk(&mut self, changes: &ByTable) {
        changes.iter().filter(|(_, it)| it.is_bulk()).for_each(|(&table, _)| self.forget_table(table));
    }

    pub fn forget(&mut self, table: RelationId, filter: &Option<Expr>) {
        self.0.retain(|search| !search.is_for(table, filter));
    }

    /// What a finished search has, and the keys that this epoch's `changes` add to that.
    pub(super) fn found(
        &self,
        host: &Host,
        table: RelationId,
        filter: &Option<Expr>,
        changes: &[Sorted],
        partition_count: usize,
    ) -> Option<Found> {
        let sieve = &self.0.iter().find(|search| search.is_for(table, filter))?.sieve;
        let layout = sieve.layout.of_key();
        let mut keys = vec![layout.nothing()];
        keys.extend(sieve.keys_within(host, changes, MAX_EPOCH_WORK));
        let keys = Changes::concat(keys.iter().chain(sieve.keys.lock().iter()));
        if !sieve.is_volatile {
            return Some(Found { passed: layout.nothing(), untested: keys.negated() });
        }
        let sums = Sorted::new(&layout, &keys, partition_count);
        Some(Found { passed: sums.changes().added(), untested: sums.changes().negated().added() })
    }

    /// Takes the searches through an epoch's changes. Any write may have had any table's spilled, and no search can follow those.
    pub fn follow(&mut self, host: &Host, barrier: &Barrier, changes: &ByTable) {
        self.forget_bulk(changes);
        self.0.retain_mut(|search| {
            search.commits_since += u32::from(barrier.commit);
            let is_recent = barrier.at.duration_since(search.awaited_at).is_ok_and(|age| age < KEPT_FOR);
            is_recent || search.commits_since <= KEPT_COMMITS
        });
        for Search { table, base, sieve, .. } in &self.0 {
            if let Some((base, key)) = base {
                let parts = changes.get(base).into_iter().flat_map(|changed| &changed.held);
                parts.for_each(|part| sieve.add_untested(&part.changes().project(key).added()));
            }
            let held = changes.get(table).map_or(&[][..], |changed| &changed.held);
            sieve.keys_within(host, held, MAX_EPOCH_WORK / self.0.len()).into_iter().for_each(|keys| sieve.add(keys));
        }
        if self.0.iter().map(|search| search.sieve.bytes()).sum::<usize>() > host.tuning.dml_bytes {
            let largest = self.0.iter_mut().max_by_key(|search| search.sieve.bytes()).expect("one that has keys");
            let crowded = SqlState::OUT_OF_MEMORY.error("too many large updates and deletes at once; try again");
            largest.scan = std::future::ready(Err(crowded)).boxed().shared();
            largest.sieve.keys = Arc::default();
        }
    }
}

impl Search {
    fn is_for(&self, table: RelationId, filter: &Option<Expr>) -> bool {
        self.table == table && !self.is_overlap && self.sieve.filter == *filter
    }
}

impl Sieve {
    async fn scan(self, host: Host, table: Trace) -> Result<()> {
        let wanted = [&self.layout.key_columns()[..], self.filter.as_ref().map_or(&[][..], Expr::columns)].concat();
        let (mut range, mut found) = (Key::everything(), 0);
        while !range.is_empty() {
            let page = retry(|| table.page(&host.store, &range, table.rows_in(PAGE_BYTES), Cut::Anywhere)).await?;
            let keys = self.keys_of(&host, &page.present(Some(&wanted)));
            found += keys.len();
            self.add(keys);
            if found > table.rows_in(host.tuning.dml_bytes) {
                return Err(too_many_rows(&host));
            }
            range.start = page.end;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Looks up the keys of the smaller trace in the larger.
    async fn intersect(self, host: Host, mut traces: [Trace; 2], partition_count: usize) -> Result<()> {
        traces.sort_by_key(Trace::stored_rows);
        let ([small, large], key, mut range) = (traces, self.layout.key_columns(), Key::everything());
        while !range.is_empty() {
            let page = retry(|| small.page(&host.store, &range, small.rows_in(PAGE_BYTES), Cut::Anywhere)).await?;
            let rows = Sorted::new(&self.layout, &deletions(&self.layout, &page.present(Some(&key))), partition_count);
            let keys = rows.keys(&self.layout);
            let weights = retry(|| large.weights(&host.store, &keys, host.tuning.lookup_bytes())).await?;
            self.add(self.untested(&rows.changes().filter(&weights.into_iter().map(|weight| weight != 0).collect())));
            if self.bytes() > host.tuning.dml_bytes / 2 {
                return Err(too_many_rows(&host));
            }
            range.start = page.end;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    fn add(&self, keys: Changes) {
        self.keys.lock().extend((!keys.is_empty()).then_some(keys));
    }

    /// Adds some `keys` of an earlier version of the table, whose rows the filter can't be given.
    fn add_untested(&self, keys: &Changes) {
        let widened = |(values, column): (_, usize)| {
            cast(values, &self.layout.types()[column]).expect("the same type, or a wider one")
        };
        let columns = keys.columns.iter().map(AsRef::as_ref).zip(self.layout.key_columns()).map(widened).collect();
        self.add(Changes { columns, weights: vec![UNTESTED; keys.len()].into() });
    }

    /// The keys of the new rows that may pass. Once the filter has done this much `work`, that is all the rest; and a
    /// volatile filter sees none.
    fn keys_within(&self, host: &Host, changes: &[Sorted], work: usize) -> Vec<Changes> {
        let (budget, mut keys) =
            (Cancel::after(work, || SqlState::POSTPONED.error("the filter is costly")), Vec::new());
        if !self.is_volatile {
            let _ = budget.call(|| changes.iter().for_each(|part| keys.push(self.keys_of(host, part.changes()))));
        }
        let untested = &changes[keys.len()..];
        keys.extend(untested.iter().map(|part| self.untested(&part.changes().added())));
        keys
    }

    /// A row on which the filter fails is kept too: the statement must fail if that row is still there when it runs.
    fn keys_of(&self, host: &Host, rows: &Changes) -> Changes {
        let rows = rows.added();
        let mut keys = self.untested(&rows);
        let Some(filter) = self.filter.as_ref().map(Scalar::from) else { return keys };
        let mut has_failed = false;
        let values = filter.test_each(&*host.compiler, &rows, &mut |_, _| has_failed = true);
        let passes = truth(&values);
        if self.is_volatile {
            keys.weights = passes.values().iter().map(|passes| if passes { PASSED } else { UNTESTED }).collect();
        }
        let may_pass = |row| passes.value(row) || values.is_null(row);
        keys.filter(&if has_failed { (0..rows.len()).map(may_pass).collect() } else { passes })
    }

    fn untested(&self, rows: &Changes) -> Changes {
        Changes { weights: vec![UNTESTED; rows.len()].into(), ..rows.project(&self.layout.key_columns()) }
    }

    fn bytes(&self) -> usize {
        self.keys.lock().iter().map(Changes::bytes).sum()
    }
}
