//! Carrying a string's [earlier reads](super::earlier_reads) across its own changes to what it has read.
//!
//! Others may write at the same commit, so the tables after it don't show which rows the string knows of. Its overlay from just before
//! does. If both give the same rows, a read counts as made after the commit. Otherwise it fails every later check.
//!
//! A view has no overlay. Its reads are repeated after the commit, so one that the string has changed hides what others did to its
//! rows at that commit. Only a later change of the view's tables checks for that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use futures::{TryStreamExt, stream};
use seamline_core::catalog::{Noun, Relation};
use seamline_core::cluster::{Read, Snapshot};
use seamline_core::expr::{Expr, Pin, Selection};
use seamline_core::write::{Digest, Seen};
use seamline_core::{Catalog, Changes, RelationId, Result};
use seamline_sql::Claim;

use super::bulk::Bulk;
use super::earlier_reads::{Scope, unchanged_since};
use super::overlay::Overlay;
use super::read_set::digest;
use super::{EarlierReads, Held};
use crate::session::{Interrupt, Session};

/// What the tables that a string has read will have after its commit, if nobody else writes to them.
pub(super) struct Forecast {
    overlay: Overlay,
    /// The committed relations that the commit changes.
    changed: BTreeSet<RelationId>,
    /// See [`ReadSet::own_tables`](super::ReadSet::own_tables).
    own: BTreeSet<RelationId>,
    /// Those of both that are followed from now on: the tables that stay, unless a source is about to bring their rows anew.
    followed: BTreeSet<RelationId>,
}

impl Held {
    /// Whether its commit changes a `committed` relation, or that one's rows. `draft` is its [catalog](Self::catalog).
    pub(super) fn touches(&self, committed: &Catalog, draft: &Catalog, id: RelationId) -> bool {
        let is_same = |it| draft.get(id).is_some_and(|now| Arc::ptr_eq(now, it) || now == it);
        committed.get(id).is_some_and(|it| !it.is_staging && (!is_same(it) || self.has_changed(id)))
    }
}

impl Session {
    /// That of the changes that it holds, if it has any reads to carry across their commit.
    pub(super) async fn forecast(&mut self, interrupt: &Interrupt) -> Result<Option<Forecast>> {
        let transaction = self.transaction();
        let reads = transaction.held.reads.clone().unwrap_or_default();
        let (read, own) =
            (BTreeSet::from_iter(transaction.earlier_reads.relations().chain(reads.relations())), reads.own_tables());
        if read.is_empty() && own.is_empty() {
            return Ok(None);
        }
        'attempt: loop {
            let commit = interrupt.guard(self.cluster.snapshot()).await?;
            let (committed, held) = (commit.catalog().clone(), &mut self.transaction().held);
            let catalog = interrupt.guard(held.catalog(&committed)).await?;
            let mut changed = BTreeSet::from_iter(read.iter().flat_map(|&id| committed.with_all_upstream(id)));
            changed.retain(|&id| held.touches(&committed, &catalog, id));
            let is_redefined = |id| catalog.get(id) != committed.get(id) || held.copied_tables().any(|it| it == id);
            let is_followed = |&id: &RelationId| {
                catalog.get(id).is_some_and(|it| it.noun() == Noun::Table && !(it.source.is_some() && is_redefined(id)))
            };
            let (followed, mut tables) =
                (BTreeSet::from_iter(changed.union(&own).copied().filter(is_followed)), BTreeMap::new());
            for &id in &followed {
                let table = self.transaction().held.table(&catalog, id);
                match interrupt.guard(async { Ok(table.await) }).await? {
                    Ok(table) => tables.extend(table.bulk.iter().all(Bulk::is_readable).then_some((id, table))),
                    Err(error) if self.spill_for(&error, interrupt).await? => continue 'attempt,
                    // This commit is sound without it.
                    Err(_) => {}
                }
            }
            let overlay = Overlay { commit, catalog, tables, reads: None };
            return Ok(Some(Forecast { overlay, changed, own, followed }));
        }
    }
}

impl Forecast {
    /// The `earlier` reads as later commits are to check them, given a commit `after` the one that was forecast.
    pub(super) async fn renew(self, mut earlier: EarlierReads, after: Arc<dyn Snapshot>) -> EarlierReads {
        let (before, draft) = (self.overlay.commit.catalog(), &self.overlay.catalog);
        let is_changed = |id| self.changed.contains(&id);
        let of_views = earlier.reduce_to_tables(before, is_changed);
        let own = self.own.iter().map(|&id| (id, Scope::ChangeOfTable, Vec::new()));
        let mut bytes_left = Claim::max_bytes();
        for (drafted, scope, reads) in earlier.take(is_changed).into_iter().chain(own) {
            let Some(new) = draft.get(drafted).filter(|_| self.followed.contains(&drafted)) else { continue };
            let old = before.get(drafted);
            let Some(id) = old.map(|_| drafted).or_else(|| Some(after.catalog().find(&new.name)?.0)) else { continue };
            let (whole, mut renewed) = (unchanged_since(self.overlay.epoch(), id, new), None);
            if after.catalog().get(id).is_some_and(|it| it.columns == new.columns) {
                if let Some(old) = old.filter(|old| reads.iter().all(|it| selects_alike(&it.read.selection, old, new)))
                    && !reads.is_empty()
                    && reads.iter().all(|it| it.digest.is_some())
                {
                    // The hidden keys of new rows are not known beforehand.
                    let without_hidden_key = |Seen { mut read, .. }| {
                        read.columns.retain(|&column| column < old.columns.len());
                        read
                    };
                    let reads = reads.into_iter().map(without_hidden_key).collect();
                    renewed = self.confirm(drafted, reads, &*after, &mut bytes_left).await;
                }
                // An overlay may give more of its own rows than a read has selected, so only this tells for sure.
                if renewed.is_none() {
                    renewed = self.confirm(drafted, vec![whole.read.clone()], &*after, &mut bytes_left).await;
                }
            }
            // Without a forecast, only a change that could remove unread rows is refused.
            let scope = if self.overlay.tables.contains_key(&drafted) { scope } else { Scope::ChangeOfTable };
            let catalog = if old.is_some() { draft } else { after.catalog() };
            renewed.unwrap_or(vec![whole]).into_iter().for_each(|seen| earlier.add(seen, scope, catalog));
        }
        for Seen { read, digest: old, .. } in of_views {
            let [then, now] = [before, after.catalog()].map(|it| it.get(read.relation).map(|view| &view.columns));
            // The string's own load can make a view trail, and its catching up would then count as a change.
            if then == now && after.trailing().is_none_or(|it| it.cause(read.relation).is_none()) {
                let digest = if old.is_some() { digest(&*after, &read, &mut bytes_left).await } else { None };
                earlier.add(Seen { read, epoch: after.epoch(), digest }, Scope::AnyCommit, after.catalog());
            }
        }
        earlier
    }

    /// Some `reads` as made of a later commit, if they all give what was forecast for the `drafted` table. Those beyond
    /// `bytes_left` get no digest.
    async fn confirm(
        &self,
        drafted: RelationId,
        reads: Vec<Read>,
        after: &dyn Snapshot,
        bytes_left: &mut usize,
    ) -> Option<Vec<Seen>> {
        self.overlay.tables.get(&drafted)?;
        let mut all = Vec::new();
        for read in reads {
            let mut unread = usize::MAX;
            let found = digest(after, &read, &mut unread).await?;
            let forecast = Read { relation: drafted, ..read.clone() };
            if digest(&self.overlay, &forecast, &mut { usize::MAX }).await? != found
                && pinned_digest(&self.overlay, &forecast).await? != pinned_digest(after, &read).await?
            {
                return None;
            }
            let left = bytes_left.checked_sub(usize::MAX - unread);
            *bytes_left = left.unwrap_or(*bytes_left);
            all.push(Seen { read, epoch: after.epoch(), digest: left.map(|_| found) });
        }
        Some(all)
    }
}

/// Whether a table's `old` columns have kept their places, and those that a `selection` tests are unaltered.
fn selects_alike(selection: &Selection, old: &Relation, new: &Relation) -> bool {
    let Selection { filter, pins, floors, ceilings, .. } = selection;
    let facts = pins.iter().chain(floors).chain(ceilings).map(|it| &it.column);
    let tested = BTreeSet::from_iter(filter.iter().flat_map(Expr::columns).chain(facts));
    old.columns.iter().enumerate().all(|(place, then)| {
        new.columns.get(place).is_some_and(|now| now == then || now.name == then.name && !tested.contains(&place))
    })
}

/// The digest of just those of a read's rows that have its pins' values. A [lookup](seamline_core::cluster::Lookup) wants only those,
/// and each snapshot may give it different others.
async fn pinned_digest(snapshot: &dyn Snapshot, read: &Read) -> Option<Digest> {
    // In other types, equal values may have different bits.
    let is_exact = |pin: &&Pin| {
        let it = pin.values.column(0).data_type();
        it.is_integer()
            || it.is_string()
            || matches!(it, DataType::FixedSizeBinary(_) | DataType::Date32 | DataType::Timestamp(..))
    };
    let (mut wider, mut tests) = (read.clone(), Vec::new());
    for Pin { column, values } in read.selection.pins.iter().filter(is_exact) {
        let converter = RowConverter::new(vec![SortField::new(values.column(0).data_type().clone())]).ok()?;
        let wanted = BTreeSet::from_iter(converter.convert_columns(values.columns()).ok()?.iter().map(|it| it.owned()));
        if !wider.columns.contains(column) {
            wider.columns.push(*column);
        }
        tests.push((wider.columns.iter().position(|it| it == column)?, converter, wanted));
    }
    if tests.is_empty() {
        return None;
    }
    let (mut batches, mut digest) = (stream::select_all(snapshot.read(wider).await.ok()?), Digest::default());
    while let Some(batch) = batches.try_next().await.ok()? {
        let mut rows = Changes::of(&batch, 1).decoded();
        for (place, converter, wanted) in &tests {
            let values = converter.convert_columns(&rows.columns[*place..=*place]).ok()?;
            rows = rows.filter(&values.iter().map(|it| wanted.contains(&it.owned())).collect());
        }
        digest.add(&rows, read.columns.len()).ok()?;
    }
    Some(digest)
}
