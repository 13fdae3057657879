//! Making a transaction's changes.
//!
//! The cluster makes one write, or one command, all or none. Any number of writes come to one [`Transaction`], and any number
//! of commands to one [`Command::Together`]. Rows that replace none, as in a table that is new or truncated, can go with
//! the commands too: they are written to a staging table, which one of the commands loads.
//!
//! Other writes [take the commands along](Transaction::command), which then follow them at the same commit. That leaves writes to a
//! table that must first be altered, as the workers' vote can't call back an alteration. A block is refused those. A string of
//! statements gets two commits, after all its commands have been tried out: first the commands before its last write, then the rest.

use std::mem::take;
use std::sync::Arc;

use futures::future::try_join_all;
use seamline_control::try_out;
use seamline_core::binding::{Binding, Premise};
use seamline_core::catalog::{Column, Relation};
use seamline_core::cluster::Command;
use seamline_core::write::{Transaction, Write};
use seamline_core::{Catalog, Error, RelationId, Result, SqlState};

use super::dml::too_large;
use super::draft::Draft;
use super::write_set::{Finished, WriteSet};
use super::{Change, Held, refusal};
use crate::guard::compute;
use crate::session::load::Staging;
use crate::session::{Block, Interrupt, Session, WARNING};

/// Where the rows of a table go, in a transaction that has commands.
#[derive(Clone, Copy, PartialEq)]
enum Route {
    /// Nowhere, as the table has been dropped or truncated since.
    Discarded,
    /// Into a new staging table, which is loaded along with the commands.
    Loaded,
    /// Into this staging table, which the commands load anyway.
    Staged(RelationId),
    /// Into the table, before the commands.
    Direct,
    /// Into the table, once the commands have altered it.
    AfterAltering,
}

impl Held {
    /// Fails for a block whose changes can't all be made at one commit.
    pub(super) fn check_one_commit(&self) -> Result<()> {
        let Some(draft) = self.draft.as_ref().filter(|draft| draft.has_effect && !self.is_implicit) else {
            return Ok(());
        };
        match self.write_sets.iter().find(|&(&key, writes)| self.route(draft, key, writes) == Route::AfterAltering) {
            None => Ok(()),
            Some((_, writes)) => {
                Err(refusal(&format!("write to \"{}\" after it has altered its columns", writes.relation().name)))
            }
        }
    }

    /// Fails if a table of the draft `catalog` can't be written, because it has been altered since a bulk statement.
    pub(super) fn check_bulk_columns(&self, catalog: &Catalog, table: RelationId) -> Result<()> {
        let writes = self.write_sets.get(&(table, self.origin(table).since));
        writes.zip(catalog.get(table)).map_or(Ok(()), |(writes, table)| check_planned_for(writes, table))
    }

    fn route(&self, draft: &Draft, (table, since): (RelationId, usize), writes: &WriteSet) -> Route {
        let origin = self.origin(table);
        if draft.catalog.get(table).is_none() || origin.since != since {
            return Route::Discarded;
        }
        if let (None, Some(staging)) = (origin.stored, self.spilled(table)) {
            return Route::Staged(staging);
        }
        let appends = draft.has_effect && writes.relation().key().is_empty() && writes.only_inserts();
        let Some(stored) = origin.stored.filter(|_| !appends) else { return Route::Loaded };
        match draft.base.get(stored) {
            Some(committed) if !has_same_domains(committed, writes.relation()) => Route::AfterAltering,
            _ if stored != table => Route::Staged(stored),
            _ => Route::Direct,
        }
    }
}

impl Session {
    /// Commits the changes of a request that is about to end, unless they are a block's.
    pub async fn commit_request(&mut self, interrupt: &Interrupt) -> Result<()> {
        if self.block() == Block::Outside && self.transaction.is_some() {
            self.release(interrupt).await
        } else {
            Ok(())
        }
    }

    /// Commits what precedes a statement of a string, if its `error` asks for that. Otherwise returns the error.
    pub(in crate::session) async fn commit_early(&mut self, error: Error, interrupt: &Interrupt) -> Result<()> {
        let Some(transaction) = self.transaction.as_mut().filter(|it| it.held.must_commit_for(&error)) else {
            return Err(error);
        };
        // A block takes along the changes of the string that began it. It can let go of them only while it has done nothing.
        if transaction.held.is_in_block || transaction.pin.as_ref().is_some_and(|pin| pin.is_used) {
            return Err(if error.state == SqlState::POSTPONED { refusal(&error.message) } else { error });
        }
        let block = std::mem::replace(&mut transaction.block, Block::Outside);
        transaction.pin = None;
        if error.state == SqlState::LIMIT_EXCEEDED {
            self.warn(WARNING.error("the rows so far are too many for one transaction, and are committed now"));
        }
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
            if held.origin(key.0).since == key.1 {
                writes.bulk().try_for_each(|bulk| bulk.dml.binding.check(&committed))?;
            }
        }
        let outcome = match &held.changes[..] {
            [(_, Change::CreateView(command))] => self.create_view(command.clone(), interrupt).await,
            _ if held.commands == 0 => self.release_writes(&mut held, committed, interrupt).await,
            _ => self.release_with_commands(&mut held, committed, interrupt).await,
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
        Ok(())
    }

    async fn release_writes(&mut self, held: &mut Held, committed: Arc<Catalog>, interrupt: &Interrupt) -> Result<()> {
        let mut binding = Binding::default();
        held.changes.drain(..).for_each(|(_, change)| binding.merge(change.into_command().binding()));
        binding.check(&committed)?;
        let tables = take(&mut held.write_sets).into_iter().map(|((table, _), writes)| (table, writes)).collect();
        let rest = Transaction { predicates: take(&mut held.predicates), ..Transaction::default() };
        let write = interrupt.guard(one_write(tables, rest, committed)).await?;
        self.apply_write(write.bound(binding), interrupt).await.map(drop)
    }

    async fn release_with_commands(
        &mut self,
        held: &mut Held,
        mut committed: Arc<Catalog>,
        interrupt: &Interrupt,
    ) -> Result<()> {
        let catalog = interrupt.guard(held.catalog(&committed)).await?;
        held.check_one_commit()?;
        let mut commands = Vec::from_iter(held.changes.iter().map(|(_, change)| change.clone().into_command()));
        commands.extend(held.serials.iter().flat_map(|serials| serials.advances(&catalog)));

        let (mut loaded, mut staged, mut direct, mut alters_first) = (Vec::new(), Vec::new(), Vec::new(), false);
        for (key @ (table, _), writes) in take(&mut held.write_sets) {
            let route = held.route(held.draft.as_ref().expect("it has commands"), key, &writes);
            alters_first |= route == Route::AfterAltering;
            match route {
                Route::Discarded => {}
                Route::Loaded => loaded.push(self.stage(table, writes, None, &catalog)),
                Route::Staged(staging) => staged.push((staging, writes)),
                Route::Direct | Route::AfterAltering => direct.push((table, writes)),
            }
        }
        let mut notices = Vec::new();
        if !direct.is_empty() {
            let (all, mut draft) = (self.with_rights(Command::Together(commands.clone())), committed.draft());
            notices = interrupt.guard(compute(move || try_out(&mut draft, all))).await?.1.notices;
        }
        for (staging, load) in interrupt.guard(try_join_all(loaded)).await? {
            held.staging.push(staging);
            commands.push(load);
        }
        for (&(table, since), staging) in &held.spills {
            let relation = catalog.get(table).filter(|_| held.origin(table).since == since);
            commands.extend(relation.map(|relation| load(staging.id, table, relation.name.clone())));
        }
        if !staged.is_empty() {
            let writing = async {
                Staging::write(&*self.cluster, one_write(staged, Transaction::default(), committed.clone()).await?)
                    .await
            };
            interrupt.guard(writing).await?;
        }
        if !direct.is_empty() {
            let mut predicates = take(&mut held.predicates);
            if alters_first {
                let count = held.changes.iter().rposition(|(_, it)| matches!(it, Change::Write(_))).expect("a write");
                let changes = held.changes.drain(..count).map(|(_, change)| change).collect();
                let draft = interrupt.guard(compute(move || Draft::new(committed).extended(changes))).await?;
                for (table, writes) in &direct {
                    check_planned_for(writes, draft.catalog.get(*table).expect("it had been written by then"))?;
                }
                let (cluster, first) =
                    (self.cluster.clone(), self.with_rights(Command::Together(commands.drain(..=count).collect())));
                self.apply(cluster.command(first), interrupt).await?;
                committed = interrupt.guard(self.cluster.snapshot()).await?.catalog().clone();
                let renumber = real_ids(&draft, &committed);
                commands.iter_mut().for_each(|command| command.renumber(&renumber));
                for (table, _) in &mut direct {
                    let relation = draft.catalog.get(*table).expect("it had been written by then");
                    renumber(table);
                    Binding::from_iter([Premise::columns(*table, relation)]).check(&committed)?;
                }
                predicates.retain(|predicate| predicate.binding.check(&committed).is_ok());
            }
            let binding = direct.iter().flat_map(|&(table, _)| premises(&committed, table)).collect();
            let command = (!commands.is_empty()).then(|| Box::new(self.with_rights(Command::Together(commands))));
            let rest = Transaction { predicates, command, ..Transaction::default() };
            let write = interrupt.guard(one_write(direct, rest, committed)).await?;
            self.apply_write(write.bound(binding), interrupt).await?;
            notices.into_iter().for_each(|notice| self.notice(notice));
        } else {
            self.command(Command::Together(commands), interrupt).await?;
        }
        Ok(())
    }

    /// Writes the new rows of a table of the draft `catalog` to a `staging` table, or else to a new one. Returns that, and the
    /// command that loads it.
    pub(super) fn stage(
        &self,
        table: RelationId,
        mut writes: WriteSet,
        staging: Option<Staging>,
        catalog: &Catalog,
    ) -> impl Future<Output = Result<(Staging, Command)>> + use<> {
        let (cluster, relation) = (self.cluster.clone(), catalog.get(table).expect("it is not dropped").clone());
        async move {
            let staging = match staging {
                Some(staging) => staging,
                None => Staging::create(&cluster, &relation, true).await?,
            };
            let (id, name) = (staging.id, relation.name.clone());
            let finishing = compute(move || {
                writes.upgrade(&relation);
                writes.finish(id)
            });
            Staging::write(&*cluster, combined(vec![(id, finishing.await?)], Transaction::default())).await?;
            Ok((staging, load(id, table, name)))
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
fn load(staging: RelationId, table: RelationId, name: String) -> Command {
    // Another session may have created the table that a `CREATE TABLE IF NOT EXISTS` took for missing.
    let is_same = Binding::from_iter([Premise::Named(table, name.clone())]);
    Command::Load { staging, table: name }.bound(is_same)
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

/// What becomes of provisional ids once the changes of a `draft` are `committed`. The draft's relations have consecutive real
/// ids, and later ones are counted anew.
fn real_ids(draft: &Draft, committed: &Catalog) -> impl Fn(&mut RelationId) + use<> {
    let first = draft.catalog.iter().find_map(|(id, relation)| {
        let place = id.provisional_place()?;
        committed.find(&relation.name)?.0.0.checked_sub(place)
    });
    let created = draft.created;
    move |id| match (id.provisional_place(), first) {
        (Some(place), _) if place >= created => id.0 -= created,
        (Some(place), Some(first)) => id.0 = first + place,
        _ => {}
    }
}

/// The write of some write sets, each to a table of `catalog`, and of the `rest` of their transaction.
async fn one_write(tables: Vec<(RelationId, WriteSet)>, mut rest: Transaction, catalog: Arc<Catalog>) -> Result<Write> {
    compute(move || {
        let mut parts = Vec::new();
        for (table, mut writes) in tables {
            writes.upgrade(catalog.get(table).expect("its binding names it"));
            let binding = Binding::from_iter([Premise::columns(table, writes.relation())]);
            rest.bulk.extend(writes.bulk().map(|bulk| Dml { table, binding: binding.clone(), ..bulk.dml.clone() }));
            parts.push((table, writes.finish(table)?));
        }
        rest.predicates.iter().chain(&rest.bulk).for_each(|dml| rest.binding.merge(dml.binding.clone()));
        Ok(combined(parts, rest))
    })
    .await
}

/// Adds each table's steps and puts to `all`. One put alone stays a put, which costs an epoch the least.
fn combined(parts: Vec<(RelationId, Finished)>, mut all: Transaction) -> Write {
    for (table, (steps, puts)) in parts {
        all.steps.extend((!steps.is_empty()).then_some((table, steps)));
        all.puts.extend(puts);
    }
    let is_one_put = all.command.is_none()
        && all.bulk.is_empty()
        && all.predicates.is_empty()
        && all.steps.is_empty()
        && all.puts.len() == 1;
    if is_one_put { Write::Put(all.puts.remove(0)) } else { Write::Transaction(all) }
}
