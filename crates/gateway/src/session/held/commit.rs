//! Making a transaction's changes.
//!
//! The cluster makes one write, or one command, all or none. Any number of writes come to one [`Transaction`], and any number
//! of commands to one [`Command::Together`]. Rows that replace none, as in a table that is new or truncated, can go with
//! the commands too: they are written to a staging table, which one of the commands loads.
//!
//! Other writes [take the commands along](Transaction::command), which then follow them at the same commit. So they can't go to a
//! table that must first be altered, or be given [spilled](super::spill) rows. They go to its [delta](Layer), which is loaded after that.
//!
//! > No later statement takes a check away. Writes that rest on committed rows are made even if their table is then truncated or dropped.

use std::mem::take;
use std::sync::Arc;

use futures::future::try_join_all;
use seamline_control::try_out;
use seamline_core::binding::{Binding, Premise};
use seamline_core::catalog::{Column, Relation};
use seamline_core::cluster::Command;
use seamline_core::write::{BulkWrite, Dml, Layer, Transaction, Write};
use seamline_core::{Catalog, Error, RelationId, Result, SqlState};

use super::bulk::too_large;
use super::draft::Draft;
use super::spill::Spill;
use super::write_set::{Finished, WriteSet};
use super::{Change, Held, refusal};
use crate::guard::{compute, out_of_line};
use crate::session::load::Staging;
use crate::session::{Block, Interrupt, Session};

/// Where the rows of a table go, in a transaction that has commands.
#[derive(Clone, Copy, PartialEq)]
enum Route {
    /// Nowhere, as the table has been dropped or truncated since, and they rest on no committed row.
    Discarded,
    /// Into a new staging table, which is loaded along with the commands.
    Loaded,
    /// Into this staging table, which the commands load anyway.
    Staged(RelationId),
    /// Into the table, before the commands.
    Direct,
    /// Into a delta on the table's layers.
    Delta,
}

impl Held {
    /// Fails if a table of the draft `catalog` can't be written, because it has been altered since a bulk statement or a
    /// spill with a digest.
    pub(super) fn check_bulk_columns(&self, catalog: &Catalog, table: RelationId) -> Result<()> {
        let is_altered = |spill: &Spill| catalog.get(table).is_some_and(|it| !has_same_domains(&spill.relation, it));
        if self.spills(table).iter().any(|spill| spill.replaced.is_some() && is_altered(spill)) {
            return Err(too_large());
        }
        let writes = self.write_sets.get(&(table, self.origin(table).since));
        writes.zip(catalog.get(table)).map_or(Ok(()), |(writes, table)| check_planned_for(writes, table))
    }

    /// Whether its commit changes a `committed` relation, or that one's rows. `draft` is its [catalog](Self::catalog).
    fn touches(&self, committed: &Catalog, draft: &Catalog, id: RelationId) -> bool {
        let is_same = |it| draft.get(id).is_some_and(|now| Arc::ptr_eq(now, it) || now == it);
        committed.get(id).is_some_and(|it| !it.is_staging && (!is_same(it) || self.has_changed(id)))
    }

    /// Whether the table of the write set with this key has been neither dropped nor truncated since.
    fn is_kept(&self, draft: &Draft, (table, since): (RelationId, usize)) -> bool {
        draft.catalog.get(table).is_some() && self.origin(table).since == since
    }

    fn route(&self, draft: &Draft, key @ (table, _): (RelationId, usize), writes: &WriteSet) -> Route {
        if !self.is_kept(draft, key) && !self.rests_on_committed_rows(key, writes) {
            return Route::Discarded;
        }
        let layers = Vec::from_iter(self.beneath(key, table).iter().map(|layer| layer.table));
        let relation = writes.relation();
        let appends = (draft.has_effect || layers.len() > 1) && relation.key().is_empty() && writes.only_inserts();
        let fits = |layer| draft.base.get(layer).is_none_or(|committed| has_same_domains(committed, relation));
        match layers[..] {
            _ if appends => Route::Loaded,
            [] => Route::Loaded,
            [stored] if fits(stored) && stored == table => Route::Direct,
            [stored] if fits(stored) => Route::Staged(stored),
            _ => Route::Delta,
        }
    }

    /// The layers of the write set with this key, as those of a `delta`.
    fn beneath(&self, key: (RelationId, usize), delta: RelationId) -> Vec<Layer> {
        let stored = |table| Layer { delta, table, has_generated_keys: false, replaced: None };
        let spilled = |&Spill { ref staging, has_generated_keys, replaced, .. }: &Spill| Layer {
            delta,
            table: staging.id,
            has_generated_keys,
            replaced,
        };
        let spills = self.spills.get(&key).into_iter().flatten();
        self.stored_beneath(key).map(stored).into_iter().chain(spills.map(spilled)).collect()
    }
}

impl Session {
    /// Commits the changes of a request that is about to end, unless they are a block's.
    pub async fn commit_request(&mut self, interrupt: &Interrupt) -> Result<()> {
        if self.block() == Block::Outside && self.transaction.as_ref().is_some_and(|it| !it.held.is_empty()) {
            out_of_line(|| self.release(interrupt)).await
        } else {
            Ok(())
        }
    }

    /// Commits what precedes a statement of a string, if its `error` asks for that. Otherwise returns the error.
    pub(in crate::session) async fn commit_early(
        &mut self,
        error: Error,
        tag: &str,
        interrupt: &Interrupt,
    ) -> Result<()> {
        let Some(transaction) = self.transaction.as_mut().filter(|it| it.held.must_commit_for(&error)) else {
            return Err(error);
        };
        // A block takes along the changes of the string that began it. It can let go of them only while it has done nothing.
        let has_used_pin = transaction.pin.as_ref().is_some_and(|pin| pin.is_used);
        if transaction.held.is_in_block || transaction.block != Block::Outside && has_used_pin {
            return Err(if error.state == SqlState::POSTPONED { refusal(&error.message) } else { error });
        }
        if tag != "FLUSH" {
            transaction.allow_early_commit(&error.message)?;
        }
        let block = std::mem::replace(&mut transaction.block, Block::Outside);
        transaction.pin = None;
        let released = self.release(interrupt).await;
        self.transaction().block = block;
        released
    }

    /// Makes the changes that the transaction has held. It then holds none, whether or not that succeeds.
    pub(in crate::session) async fn release(&mut self, interrupt: &Interrupt) -> Result<()> {
        let mut held = take(&mut self.transaction().held);
        if held.is_empty() {
            return Ok(());
        }
        let applied = self.transaction().applied;
        let committed = interrupt.guard(self.cluster.snapshot()).await?.catalog().clone();
        for (key, writes) in &held.write_sets {
            if held.origin(key.0).since == key.1 || held.rests_on_committed_rows(*key, writes) {
                writes.bulk().try_for_each(|bulk| bulk.dml.binding.check(&committed))?;
            }
        }
        let checks = interrupt.guard(self.checks_of_reads(&mut held, &committed)).await?;
        let outcome = match &held.changes[..] {
            [(_, Change::CreateView(command))] => self.create_view(command.clone(), interrupt).await,
            _ if held.commands == 0 => self.release_writes(&mut held, checks, committed, interrupt).await,
            _ => self.release_with_commands(&mut held, checks, committed, interrupt).await,
        };
        let has_applied = std::mem::replace(&mut self.transaction().applied, applied) > applied;
        match outcome {
            Ok(()) => self.transaction().applied += held.statements,
            Err(error) if has_applied => {
                let message = format!("{}; but some of the statements before it have been committed", error.message);
                return Err(SqlState::OUTCOME_UNKNOWN.error(message));
            }
            Err(error) => return Err(error),
        }
        let name = |id| Some(held.draft.as_ref()?.catalog.get(id)?.name.clone());
        let sources =
            held.copied_tables().filter_map(|id| Some((name(id)?, id.provisional_place().is_some()))).collect();
        let indexes = take(&mut held.indexes);
        drop(held);
        self.await_sources(sources, interrupt).await?;
        self.await_indexes(indexes, interrupt).await
    }

    /// The transaction that only checks what an isolated one has read. One that has read one epoch, and changes nothing that
    /// others could have seen or [missed](crate::session::transaction::Transaction::checks_creations), might as well have run then.
    async fn checks_of_reads(&mut self, held: &mut Held, committed: &Arc<Catalog>) -> Result<Transaction> {
        let Some(reads) = held.reads.take() else { return Ok(Transaction::default()) };
        let catalog = held.catalog(committed).await?;
        let is_private = |(_, change): &(usize, Change)| match change {
            Change::Write(_) => true,
            Change::Command(command) | Change::CreateView(command) => self.temporary.is_created_by(command),
        };
        let may_have_been_missed = !held.changes.iter().all(is_private) && self.transaction().checks_creations();
        let touches = committed.iter().any(|(id, _)| held.touches(committed, &catalog, id));
        if reads.is_of_one_epoch() && !may_have_been_missed && !touches {
            return Ok(Transaction::default());
        }
        let (reads, binding) = self.evaluate(async { Ok(reads.into_checks().await) }).await?;
        let has_view = reads.iter().any(|it| committed.get(it.read.relation).is_some_and(|it| it.view().is_some()));
        let command = has_view.then(|| Box::new(self.with_rights(Command::Together(Vec::new()))));
        Ok(Transaction { binding, reads, command, ..Transaction::default() })
    }

    async fn release_writes(
        &mut self,
        held: &mut Held,
        mut rest: Transaction,
        committed: Arc<Catalog>,
        interrupt: &Interrupt,
    ) -> Result<()> {
        held.changes.drain(..).for_each(|(_, change)| rest.binding.merge(change.into_command().binding()));
        rest.binding.check(&committed)?;
        let tables =
            take(&mut held.write_sets).into_iter().map(|((table, _), writes)| (table, Vec::new(), writes)).collect();
        self.apply_write_sets(tables, rest, held, committed, interrupt).await
    }

    /// Makes [`one_write`], and has the answers of its bulk statements corrected.
    async fn apply_write_sets(
        &mut self,
        mut tables: Vec<(RelationId, Vec<Layer>, WriteSet)>,
        rest: Transaction,
        held: &Held,
        committed: Arc<Catalog>,
        interrupt: &Interrupt,
    ) -> Result<()> {
        let (flushes, counts, mut told) =
            (self.recounts.end().map(|end| end.flushes), rest.bulk_counts.clone(), Vec::new());
        for bulk in tables.iter_mut().flat_map(|(.., writes)| writes.bulk_mut()) {
            let unsent =
                bulk.answer.filter(|it| Some(it.flushes) == flushes && bulk.number > held.statements_before_read);
            told.push(unsent.and_then(|answer| Some((answer, bulk.dml.promised.take()?))));
        }
        let write = interrupt.guard(one_write(tables, rest, committed)).await?;
        self.apply_write(write, interrupt).await?;
        for (told, &count) in told.into_iter().zip(&*counts.lock().expect("never poisoned")) {
            if let Some((answer, told)) = told {
                self.recounts.correct(answer, count as i64 - told as i64);
            }
        }
        Ok(())
    }

    async fn release_with_commands(
        &mut self,
        held: &mut Held,
        Transaction { mut binding, reads, .. }: Transaction,
        committed: Arc<Catalog>,
        interrupt: &Interrupt,
    ) -> Result<()> {
        let catalog = interrupt.guard(held.catalog(&committed)).await?;
        let mut commands = Vec::from_iter(held.changes.iter().map(|(_, change)| change.clone().into_command()));
        commands.extend(held.serials.iter().flat_map(|serials| serials.advances(&catalog)));

        // The loads, each with the number of changes that precede it.
        let mut loads = Vec::new();
        let (mut loaded, mut staged, mut voted) = (Vec::new(), Vec::new(), Vec::new());
        for (key @ (table, _), writes) in take(&mut held.write_sets) {
            let draft = held.draft.as_ref().expect("it has commands");
            let (route, is_kept) = (held.route(draft, key, &writes), held.is_kept(draft, key));
            if is_kept {
                loads
                    .extend(held.spills(table).iter().map(|it| (it.changes, load(it.staging.id, table, &it.relation))));
            }
            if matches!(route, Route::Direct | Route::Delta) && committed.get(table).is_some() {
                binding.merge(Binding::from_iter(premises(&committed, table)));
            }
            match route {
                Route::Discarded => {}
                Route::Loaded | Route::Staged(_) if writes.is_empty() => {}
                Route::Loaded => loaded.push(self.stage(table, writes, &catalog)),
                Route::Staged(staging) => staged.push((staging, Vec::new(), writes)),
                Route::Direct => voted.push((table, Vec::new(), writes)),
                Route::Delta => {
                    let delta = interrupt.guard(Staging::create(&self.cluster, writes.relation(), true)).await?;
                    loads.extend(is_kept.then(|| (writes.changes, load(delta.id, table, writes.relation()))));
                    voted.push((delta.id, held.beneath(key, delta.id), writes));
                    held.staging.push(delta);
                }
            }
        }
        let (mut notices, needs_vote) = (Vec::new(), !voted.is_empty() || !reads.is_empty());
        if needs_vote {
            let (all, mut draft) = (self.with_rights(Command::Together(commands.clone())), committed.draft());
            notices = interrupt.guard(compute(move || try_out(&mut draft, all))).await?.1.notices;
        }
        for (staging, load) in interrupt.guard(try_join_all(loaded)).await? {
            held.staging.push(staging);
            commands.push(load);
        }
        loads.sort_by_key(|(changes, _)| *changes);
        loads.into_iter().rev().for_each(|(changes, load)| commands.insert(changes, load));
        if !staged.is_empty() {
            let writing = async {
                Staging::write(&*self.cluster, one_write(staged, Transaction::default(), committed.clone()).await?)
                    .await
            };
            interrupt.guard(writing).await?;
        }
        if !needs_vote {
            return self.command(Command::Together(commands), interrupt).await.map(drop);
        }
        if commands.iter().any(|it| it.binding().only_adds()) {
            binding.merge(Binding::to_free_keys());
        }
        let command = Some(Box::new(self.with_rights(Command::Together(commands))));
        let rest = Transaction { binding, reads, command, ..Transaction::default() };
        self.apply_write_sets(voted, rest, held, committed, interrupt).await?;
        notices.into_iter().for_each(|notice| self.notice(notice));
        Ok(())
    }

    /// Writes the new rows of a table of the draft `catalog` to a new staging table. Returns that, and the command that loads it.
    fn stage(
        &self,
        table: RelationId,
        mut writes: WriteSet,
        catalog: &Catalog,
    ) -> impl Future<Output = Result<(Staging, Command)>> + use<> {
        let (cluster, relation) = (self.cluster.clone(), catalog.get(table).expect("it is not dropped").clone());
        async move {
            let staging = Staging::create(&cluster, &relation, true).await?;
            let (id, load) = (staging.id, load(staging.id, table, &relation));
            let finishing = compute(move || {
                writes.upgrade(&relation);
                writes.finish(id)
            });
            Staging::write(&*cluster, combined(vec![(id, finishing.await?)], Transaction::default())).await?;
            Ok((staging, load))
        }
    }
}

/// Whether two versions of a table take the same rows.
fn has_same_domains(one: &Relation, other: &Relation) -> bool {
    let domain = |column: &Column| (column.sql_type.clone(), column.not_null);
    one.columns.iter().map(domain).eq(other.columns.iter().map(domain))
}

/// Fails unless the bulk statements of `writes` can run on this version of their `table`.
fn check_planned_for(writes: &WriteSet, table: &Relation) -> Result<()> {
    if writes.bulk().all(|bulk| has_same_domains(&bulk.relation, table)) { Ok(()) } else { Err(too_large()) }
}

/// The command that moves the rows of `staging` into a table of a draft.
fn load(staging: RelationId, table: RelationId, Relation { name, .. }: &Relation) -> Command {
    // Another session may have created the table that a `CREATE TABLE IF NOT EXISTS` took for missing.
    let is_same = Binding::from_iter([Premise::Named(table, name.clone())]);
    Command::Load { staging, table: name.clone() }.bound(is_same)
}

/// That a table keeps its name, its columns and its serial numbers.
fn premises(catalog: &Catalog, table: RelationId) -> [Premise; 3] {
    let (relation, restarts) = (catalog.get(table).expect("a committed table"), catalog.serial_counter(table).restarts);
    [
        Premise::Named(table, relation.name.clone()),
        Premise::columns(table, relation),
        Premise::Restarts(table, restarts),
    ]
}

/// The write of some write sets and of the `rest` of their transaction. Each goes to a table of `catalog`, or to a delta on some layers.
async fn one_write(
    tables: Vec<(RelationId, Vec<Layer>, WriteSet)>,
    mut rest: Transaction,
    catalog: Arc<Catalog>,
) -> Result<Write> {
    compute(move || {
        let mut parts = Vec::new();
        for (table, layers, mut writes) in tables {
            if layers.is_empty() {
                writes.upgrade(catalog.get(table).expect("its binding names it"));
            }
            check_planned_for(&writes, writes.relation())?;
            if writes.layers_in_use() > 0 {
                rest.binding.add(Premise::columns(table, writes.relation()));
            }
            rest.bulk.extend(in_order(table, layers, &writes)?);
            parts.push((table, writes.finish(table)?));
        }
        Ok(combined(parts, rest))
    })
    .await
}

/// The `layers`, withdrawals and bulk statements of some `writes` to a `table`, in the order of the statements that they stand for.
fn in_order(table: RelationId, layers: Vec<Layer>, writes: &WriteSet) -> Result<Vec<BulkWrite>> {
    // Each with the numbers of the layers and of the bulk statements that precede it.
    let mut all = Vec::new();
    for it in writes.withdrawals() {
        all.push(((it.layers, it.statements), BulkWrite::Withdrawal(table, it.steps(writes.relation())?)));
    }
    for (index, bulk) in writes.bulk().enumerate() {
        let digest = (bulk.is_update() && bulk.number <= writes.statements_before_query).then_some(bulk.digest);
        let dml = Dml { table, binding: Binding::default(), digest, ..bulk.dml.clone() };
        all.push(((bulk.layers, index), BulkWrite::Dml(dml.into())));
    }
    all.extend(layers.into_iter().enumerate().map(|(index, it)| ((index, usize::MAX), BulkWrite::Layer(it))));
    all.sort_by_key(|(place, _)| *place);
    Ok(all.into_iter().map(|(_, write)| write).collect())
}

/// Adds each table's steps and puts to `all`. One put alone stays a put, which costs an epoch the least.
fn combined(parts: Vec<(RelationId, Finished)>, mut all: Transaction) -> Write {
    for (table, (steps, put)) in parts {
        all.steps.extend((!steps.is_empty()).then_some((table, steps)));
        all.puts.extend(put);
    }
    let is_one_put = all.command.is_none()
        && all.bulk.is_empty()
        && all.reads.is_empty()
        && all.steps.is_empty()
        && all.puts.len() == 1;
    if is_one_put { Write::Put(all.puts.remove(0)).bound(all.binding) } else { Write::Transaction(all) }
}
