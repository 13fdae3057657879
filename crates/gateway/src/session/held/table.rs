//! One table as a transaction sees it: the rows of a commit, with the transaction's own in place of those of the same keys.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::stream::{BoxStream, select_all};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use seamline_core::catalog::Relation;
use seamline_core::cluster::{Read, Snapshot};
use seamline_core::expr::{Expr, Pin, Selection};
use seamline_core::memory::metered;
use seamline_core::write::{RowKey, RowMap, concurrent_update, passing};
use seamline_core::{Changes, Error, RelationId, Result};
use seamline_sql::SqlCompiler;

use super::bulk::{Bulk, too_large};
use super::columns::{all_columns, key_columns, stored_types, upgrade};
use super::read_set::ReadSet;
use super::withdrawal::Withdrawal;

/// The most keys that one read looks up.
const MAX_LOOKUP_KEYS: usize = 16384;

/// The keys whose rows will be computed again at the commit, from whatever they have by then. A key leaves this set once its new
/// values have been shown to the client, or have decided anything. The commit then demands that its old row is unchanged.
pub type Recomputed = Arc<Mutex<BTreeSet<RowKey>>>;

/// A table as of one statement. All its rows have the stored columns, with any hidden key.
#[derive(Clone)]
pub struct Table {
    pub relation: Arc<Relation>,
    /// The tables that have its committed rows, from the lowest: that of its origin, if any, and its [spills](super::spill).
    pub layers: Vec<RelationId>,
    /// The [bulk](super::bulk) statements that the transaction has run on those.
    pub bulk: Vec<Bulk>,
    pub withdrawals: Vec<Withdrawal>,
    /// What the transaction has written.
    pub own: Arc<RowMap>,
    /// Where its reads of committed rows are noted, if anywhere.
    pub reads: Option<ReadSet>,
    pub recomputed: Recomputed,
    /// The columns whose values the transaction has computed from committed ones.
    pub computed_columns: BTreeSet<usize>,
}

impl Table {
    /// Some `columns` of the selected rows that are committed, and that the transaction hasn't replaced or deleted.
    pub async fn committed_rows(
        &self,
        snapshot: &Arc<dyn Snapshot>,
        selection: Selection,
        columns: Vec<usize>,
    ) -> Result<Vec<BoxStream<'static, Result<Changes>>>> {
        if !self.bulk.iter().all(Bulk::is_readable) {
            return Err(too_large());
        }
        self.bulk.iter().try_for_each(|bulk| bulk.dml.binding.check(snapshot.catalog()))?;
        let mut streams = Vec::new();
        for layer in 0..self.layers.len() {
            streams.extend(self.layer_rows(snapshot, layer, selection.clone(), columns.clone()).await?);
        }
        Ok(streams)
    }

    /// The same for the layer with this index.
    async fn layer_rows(
        &self,
        snapshot: &Arc<dyn Snapshot>,
        layer: usize,
        mut selection: Selection,
        columns: Vec<usize>,
    ) -> Result<Vec<BoxStream<'static, Result<Changes>>>> {
        let stored = self.layers[layer];
        let committed = snapshot.catalog().get(stored).unwrap_or(&self.relation);
        let (key, is_altered) = (key_columns(&self.relation), stored_types(committed) != stored_types(&self.relation));
        // Another session has altered the table, so the commit would fail anyway.
        if self.withdrawals.iter().any(|it| layer < it.layers && !it.fits(committed)) {
            return Err(concurrent_update());
        }
        let needs_whole_rows =
            is_altered || !self.bulk.is_empty() || self.withdrawals.iter().any(|it| layer < it.layers);
        // The owners know nothing of the transaction's columns, and their filter might fail on a row that it has replaced.
        let filter = match needs_whole_rows {
            true => self.keep_key_facts(&mut selection),
            false => selection.filter.take_if(|filter| filter.can_fail() && !self.own.is_empty()),
        };
        let fetched = match needs_whole_rows {
            true => all_columns(committed),
            false => [&columns[..], &key, filter.as_ref().map_or(&[][..], Expr::columns)].concat(),
        };
        let fetched = Vec::from_iter(BTreeSet::from_iter(fetched));
        if let Some(reads) = &self.reads {
            // A filter that only the session applies still tells which committed rows matter, unless it sees other values.
            let own_filter = filter.clone().filter(|_| !is_altered && !self.bulk.iter().any(Bulk::is_update));
            let selection = Selection { filter: selection.filter.clone().or(own_filter), ..selection.clone() };
            reads.note(snapshot, &Read { relation: stored, selection, columns: fetched.clone() });
        }
        let place = |column| if needs_whole_rows { column } else { fetched.partition_point(|&other| other < column) };
        let [key, columns] = [key, columns].map(|columns| Vec::from_iter(columns.into_iter().map(place)));
        let (filter, this, committed) = (filter.map(|filter| filter.moved(place)), self.clone(), committed.clone());
        let with_keys = Arc::new(move |rows: Changes| {
            let rows = this.after_bulk(layer, &committed, rows)?;
            let rows = if is_altered { upgrade(&this.relation, &rows) } else { rows };
            Ok::<_, Error>((rows.project(&key), rows))
        });
        let streams = snapshot.read(Read { relation: stored, selection, columns: fetched }).await?;
        let shared = Arc::new((self.clone(), snapshot.clone(), filter, columns));
        let sift = move |batch: RecordBatch| {
            let (shared, with_keys) = (shared.clone(), with_keys.clone());
            async move {
                let ((this, snapshot, filter, columns), (keys, rows)) = (&*shared, with_keys(Changes::of(&batch, 1))?);
                let replaced = this.found_above(&**snapshot, layer, &keys).await?;
                let is_kept = |key: &RowKey| !this.own.knows(key) && !replaced.contains(key);
                let rows = rows.filter(&this.own.encode_keys(&keys)?.iter().map(is_kept).collect());
                Ok(metered(|| passing(&rows, filter.as_ref(), &SqlCompiler))??.project(columns))
            }
        };
        Ok(streams.into_iter().map(|stream| stream.and_then(sift.clone()).boxed()).collect())
    }

    /// What its withdrawals and bulk statements make of some `rows` of the layer with this index, which is the `committed` table.
    fn after_bulk(&self, layer: usize, committed: &Relation, mut rows: Changes) -> Result<Changes> {
        // No readable bulk statement changes a key, so all withdrawals may as well come first.
        for withdrawal in self.withdrawals.iter().filter(|it| layer < it.layers) {
            rows = withdrawal.remaining(&rows)?;
        }
        for Bulk { relation, operation, .. } in self.bulk.iter().filter(|bulk| layer < bulk.layers) {
            if stored_types(relation) != stored_types(committed) {
                rows = upgrade(relation, &rows);
            }
            let operation = operation.as_ref().expect("checked before the read");
            let (old, new) = metered(|| operation.results(&rows, &rows, &SqlCompiler))??;
            let key = if self.relation.key().is_empty() { &[rows.columns.len() - 1] } else { self.relation.key() };
            let written = BTreeSet::from_iter(self.own.encode_keys(&old.project(key))?);
            let is_kept = self.own.encode_keys(&rows.project(key))?.iter().map(|it| !written.contains(it)).collect();
            rows = Changes::concat([&rows.filter(&is_kept), &new.added()]);
        }
        Ok(rows)
    }

    /// Leaves in a selection what holds before alterations and bulk statements too: its facts about the key. Returns its filter.
    fn keep_key_facts(&self, selection: &mut Selection) -> Option<Expr> {
        for facts in [&mut selection.pins, &mut selection.floors, &mut selection.ceilings] {
            facts.retain(|fact| self.relation.key().contains(&fact.column));
        }
        selection.filter.take()
    }

    /// Those of some `keys` that a higher layer than this one has, and perhaps others that it has.
    async fn found_above(&self, snapshot: &dyn Snapshot, layer: usize, keys: &Changes) -> Result<BTreeSet<RowKey>> {
        let (key, mut found) = (self.relation.key(), BTreeSet::new());
        if key.is_empty() {
            return Ok(found);
        }
        for &relation in &self.layers[layer + 1..] {
            for selection in lookups(key, keys) {
                let mut batches = select_all(snapshot.read(Read { relation, selection, columns: key.into() }).await?);
                while let Some(batch) = batches.try_next().await? {
                    found.extend(self.own.encode_keys(&Changes::of(&batch, 1))?);
                }
            }
        }
        Ok(found)
    }

    /// Whether it has the key of any of these `rows`, or they have one twice.
    pub async fn has_key_of(&self, snapshot: &Arc<dyn Snapshot>, rows: &Changes) -> Result<bool> {
        let (key, keys) = (self.relation.key(), self.own.keys_of(rows)?);
        let distinct = BTreeSet::from_iter(&keys);
        if distinct.len() < keys.len() || !self.own.get(&keys)?.added().is_empty() {
            return Ok(true);
        }
        for selection in lookups(key, &rows.project(key)) {
            let mut parts = select_all(self.committed_rows(snapshot, selection, key.into()).await?);
            while let Some(part) = parts.try_next().await? {
                if self.own.encode_keys(&part)?.iter().any(|key| distinct.contains(key)) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The selected rows that the transaction has written. That the others are not selected will hold at its commit.
    pub fn own_rows(&self, selection: &Selection) -> Result<Changes> {
        let candidates = match self.pinned_keys(selection) {
            Some(keys) => self.own.get(&Vec::from_iter(BTreeSet::from_iter(self.own.encode_keys(&keys)?)))?,
            None => self.own.select(|_| true)?,
        };
        let (candidates, filter) = (candidates.added(), selection.filter.as_ref());
        let rows = metered(|| passing(&candidates, filter, &SqlCompiler))??;
        if filter.is_some_and(|filter| filter.columns().iter().any(|column| self.computed_columns.contains(column))) {
            let (selected, mut recomputed) = (BTreeSet::from_iter(self.own.keys_of(&rows)?), self.recomputed.lock());
            for key in self.own.keys_of(&candidates)?.iter().filter(|key| !selected.contains(*key)) {
                recomputed.remove(key);
            }
        }
        Ok(rows)
    }

    /// Has the keys of these rows commit with just the values that the transaction sees, or not at all.
    pub fn fix(&self, rows: &Changes) -> Result<()> {
        let mut recomputed = self.recomputed.lock();
        self.own.keys_of(rows).map(|keys| keys.iter().for_each(|key| _ = recomputed.remove(key)))
    }

    /// No rows.
    pub fn nothing(&self) -> Result<Changes> {
        self.own.get(&[])
    }

    /// The only keys that a selection can have, if it lists the values of a key of one column, or gives one whole key.
    fn pinned_keys(&self, selection: &Selection) -> Option<Changes> {
        let values =
            |&column: &usize| Some(selection.pins.iter().find(|it| it.column == column)?.values.column(0).clone());
        let columns: Vec<_> = self.relation.key().iter().map(values).collect::<Option<_>>()?;
        let count = columns.first()?.len();
        let is_listed = columns.len() == 1 || columns.iter().all(|values| values.len() == 1);
        is_listed.then(|| Changes { columns, weights: vec![1; count].into() })
    }
}

/// Selections that together have the rows of some `keys`, which are values of the columns `key`.
pub fn lookups(key: &[usize], keys: &Changes) -> Vec<Selection> {
    let lookup = |start: usize| {
        let some = keys.slice(start..keys.len().min(start + MAX_LOOKUP_KEYS));
        let pin = |(place, &column)| Pin { column, values: some.project(&[place]).to_batch() };
        Selection { pins: key.iter().enumerate().map(pin).collect(), pins_are_keys: true, ..Selection::default() }
    };
    (0..keys.len()).step_by(MAX_LOOKUP_KEYS).map(lookup).collect()
}
