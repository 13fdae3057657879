//! Moving a string's rows out of its session's memory.
//!
//! Inserted rows go to staging tables, which the commit loads. They are *layers* over the table's committed rows: a key has the
//! row of the highest layer that has one. The rows of an `UPDATE` or a `DELETE` are dropped, and a [bulk](super::bulk) statement on
//! the layers so far stands for them. Where none can, as for `ON CONFLICT`, the resulting rows become a layer, and the commit
//! checks that it replaces just the rows that they were computed from. Whatever is left then is [withdrawn](super::withdrawal).

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::row::{RowConverter, SortField};
use seamline_core::catalog::Relation;
use seamline_core::cluster::Command;
use seamline_core::write::{Action, Digest, Dml, Put, Write, repeated_conflict};
use seamline_core::{Error, RelationId, Result};
use seamline_sql::Target;

use super::bulk::is_too_large;
use super::write_set::WriteSet;
use super::{Change, Held};
use crate::guard::compute;
use crate::session::load::{Load, Staging};
use crate::session::{Block, Interrupt, Session};

/// The most layers that a table gets for insertions that would fit in an empty transaction. Each costs its reads a lookup.
const MAX_STAGED_INSERTS: usize = 16;

/// A staging table with some of the rows that a transaction has inserted into one table.
pub struct Spill {
    pub staging: Staging,
    /// The table as it was after so many of the transaction's `changes`, which is when the rows are to be loaded.
    pub relation: Arc<Relation>,
    pub changes: usize,
    /// How many savepoints the transaction had made before it.
    pub savepoints: usize,
    pub has_generated_keys: bool,
    /// See [`seamline_core::write::Layer::replaced`].
    pub replaced: Option<Digest>,
}

impl Held {
    /// The loads of its spills will be commands, and so need a draft.
    fn expect_loads(&mut self, savepoints: usize) {
        if !self.has_commands() {
            self.changes.push((savepoints, Change::Command(Command::Together(Vec::new()))));
            self.commands += 1;
        }
    }
}

impl Session {
    /// Holds a bulk load, as one more layer.
    pub(in crate::session) async fn hold_load(&mut self, load: Load) -> Result<()> {
        let Load { stagings, table, relation, binding, .. } = load;
        self.recent = None;
        let commit = self.snapshot().await?;
        stagings.iter().try_for_each(|(staging, _)| staging.check(commit.catalog()))?;
        let catalog = self.transaction().held.catalog(commit.catalog()).await?;
        binding.check(&catalog)?;
        self.transaction().held.check_bulk_columns(&catalog, table)?;
        let savepoints = self.begin_change();
        let held = &mut self.transaction().held;
        let (changes, key) =
            (held.write_set(&catalog, table, binding, savepoints).changes, (table, held.origin(table).since));
        self.recent = None;
        self.spill(key).await?;
        let held = &mut self.transaction().held;
        for (staging, has_generated_keys) in stagings {
            let spill =
                Spill { staging, relation: relation.clone(), changes, savepoints, has_generated_keys, replaced: None };
            held.spills.entry(key).or_default().push(spill);
        }
        held.expect_loads(savepoints);
        Ok(())
    }

    /// Holds a write whose rows are not shown to the client, and returns their count. It spills, and splits an `ON CONFLICT`, as it must.
    pub(in crate::session) async fn hold_in_parts(&mut self, write: Write, interrupt: &Interrupt) -> Result<u64> {
        if let Write::Put(put) = &write
            && self.must_stage(put)
        {
            return self.load_put(put.clone(), interrupt).await;
        }
        let (mut parts, mut count, statements) = (vec![write], 0, self.transaction().held.statements);
        while let Some(part) = parts.pop() {
            match interrupt.guard(self.hold_unseen(&part)).await {
                Ok(rows) => count += rows,
                Err(error) if self.spill_for(&error, interrupt).await? => parts.push(part),
                Err(error) => parts.extend(interrupt.guard(self.halve_for(error, part)).await?.into_iter().rev()),
            }
        }
        let held = &mut self.transaction().held;
        (held.statements, held.statements_before_read) = (statements + 1, held.statements_before_read.min(statements));
        Ok(count)
    }

    /// Whether an insertion is to be a bulk load, as its block has no room left for it. A string spills instead.
    fn must_stage(&mut self, put: &Put) -> bool {
        let (is_in_block, held) = (self.block() == Block::Open, &self.transaction().held);
        let writes = held.write_sets.get(&(put.table, held.origin(put.table).since));
        is_in_block
            && held.bytes_left().is_none_or(|left| left < WriteSet::bytes_to_insert(writes, put))
            && held.spills(put.table).len() < MAX_STAGED_INSERTS
    }

    async fn stage_put(&mut self, put: Put) -> Result<Load> {
        let commit = self.snapshot().await?;
        let catalog = self.transaction().held.catalog({ commit }.catalog()).await?;
        put.binding.check(&catalog)?;
        let mut target = Target::new(put.table, catalog.get(put.table).expect("its binding names it").clone());
        target.binding = put.binding.clone();
        let mut load = self.begin_load(&target).await?;
        self.add_to_load(&mut load, put).await.map(|()| load)
    }

    /// Applies or holds an insertion as a bulk load, and returns its number of rows.
    pub(in crate::session) async fn load_put(&mut self, put: Put, interrupt: &Interrupt) -> Result<u64> {
        let load = interrupt.guard(Box::pin(self.stage_put(put))).await?;
        Box::pin(self.finish_load(load, interrupt)).await
    }

    /// The halves of a write that has failed with `error`, if they might not.
    async fn halve_for(&mut self, error: Error, write: Write) -> Result<[Write; 2]> {
        let Write::Dml(dml @ Dml { action: Action::Insert { rows, on_conflict }, .. }) = &write else {
            return Err(error);
        };
        if !is_too_large(&error) || self.block() != Block::Outside || rows.num_rows() < 2 {
            return Err(error);
        }
        if on_conflict.is_some() {
            let commit = self.snapshot().await?;
            let catalog = self.transaction().held.catalog(commit.catalog()).await?;
            dml.binding.check(&catalog)?;
            let keys = rows.project(catalog.get(dml.table).expect("its binding names it").key())?;
            compute(move || check_distinct(&keys)).await?;
        }
        let half = rows.num_rows() / 2;
        Ok([rows.slice(0, half), rows.slice(half, rows.num_rows() - half)].map(|rows| {
            Write::Dml(Dml { action: Action::Insert { rows, on_conflict: on_conflict.clone() }, ..dml.clone() })
        }))
    }

    /// Makes room, if a statement has failed with `error` for lack of it. Says whether the statement is worth another try.
    pub(in crate::session) async fn spill_for(&mut self, error: &Error, interrupt: &Interrupt) -> Result<bool> {
        if !is_too_large(error) || self.block() != Block::Outside {
            return Ok(false);
        }
        self.recent = None;
        let mut has_spilled = false;
        for key in Vec::from_iter(self.transaction().held.write_sets.keys().copied()) {
            has_spilled |= interrupt.guard(self.spill(key)).await?;
        }
        Ok(has_spilled)
    }

    /// Takes what it can out of the write set with this `key`, and says whether that was anything.
    async fn spill(&mut self, key @ (table, since): (RelationId, usize)) -> Result<bool> {
        let (cluster, savepoints, last_savepoint) =
            (self.cluster.clone(), self.savepoints_made(), self.last_savepoint());
        let held = &mut self.transaction().held;
        let has_stored = held.stored_beneath(key).is_some();
        if held.origin(table).since != since && !held.rests_on_committed_rows(key, &held.write_sets[&key]) {
            return Ok(held.write_sets.remove(&key).is_some());
        } else if !held.write_sets[&key].has_log() {
            return Ok(false);
        }
        let (writes, spills) =
            (held.write_sets.get_mut(&key).expect("just listed"), held.spills.entry(key).or_default());
        writes.keep_for_rollback(last_savepoint, savepoints);
        let mut can_spill_rows = writes.can_spill_rows();
        while writes.has_log() {
            let layers = |spills: &[Spill]| usize::from(has_stored) + spills.len();
            let puts = match layers(spills) {
                layers if writes.can_spill() => writes.spill_next(layers)?.into_iter().map(|put| (put, None)).collect(),
                _ if std::mem::take(&mut can_spill_rows) => writes.rewrite(move |it| it.spill_rows(table)).await?,
                layers => writes.rewrite(move |it| it.withdraw(table, layers, savepoints).map(|()| Vec::new())).await?,
            };
            for (put, replaced) in puts {
                let (relation, has_generated_keys) = (writes.relation().clone(), !put.generated.is_empty());
                let can_join = |last: &Spill| {
                    (&last.relation, last.savepoints, last.has_generated_keys)
                        == (&relation, savepoints, has_generated_keys)
                        && last.replaced.or(replaced).is_none()
                };
                if !spills.last().is_some_and(can_join) || writes.layers_in_use() == layers(spills) {
                    let staging = Staging::create(&cluster, &relation, true).await?;
                    spills.push(Spill {
                        staging,
                        relation,
                        changes: writes.changes,
                        savepoints,
                        has_generated_keys,
                        replaced,
                    });
                }
                let table = spills.last().expect("found or added").staging.id;
                Staging::write(&*cluster, Write::Put(Put { table, ..put })).await?;
            }
        }
        if !spills.is_empty() {
            held.expect_loads(savepoints);
        }
        Ok(true)
    }
}

/// Fails if an `ON CONFLICT DO UPDATE` proposes any of these `keys` twice.
fn check_distinct(keys: &RecordBatch) -> Result<()> {
    let fields = keys.columns().iter().map(|column| SortField::new(column.data_type().clone()));
    let encoded = RowConverter::new(fields.collect())?.convert_columns(keys.columns())?;
    let mut sorted = Vec::from_iter(encoded.iter().map(|key| key.data()));
    sorted.sort_unstable();
    if sorted.windows(2).any(|pair| pair[0] == pair[1]) { Err(repeated_conflict()) } else { Ok(()) }
}
