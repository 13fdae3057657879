//! How a session runs one statement of a transaction whose changes are [`Held`].

use std::mem::take;
use std::sync::Arc;

use arrow::array::RecordBatch;
use seamline_core::binding::Binding;
use seamline_core::cluster::{Command, Read, Snapshot};
use seamline_core::write::{Action, Dml, Put, Write, may_not_replace};
use seamline_core::{Catalog, Changes, Error, RelationId, Result, SqlState, batches};
use seamline_sql::{Explain, Serials, Statement};

use super::bulk::{Bulk, is_too_large, too_large};
use super::dml::DmlExecutor;
use super::overlay::Overlay;
use super::read_set::ReadSet;
use super::table::Table;
use super::views::{AFTER_A_VIEW, builds_a_view};
use super::write_set::{MAX_BULK_FORMS, WriteSet};
use super::{Change, Held, refusal};
use crate::session::{Block, Place, Session};

impl Held {
    /// Fails for a statement that can run only once the changes before it are committed. See [`Self::must_commit_for`].
    ///
    /// > Only a `FLUSH`, a new view or a read of a view has a string's writes, truncations and drops committed before its end.
    pub fn admit(&self, statement: &Statement, tag: &str, catalog: &Catalog) -> Result<()> {
        let is_view = |id| catalog.get(id).is_some_and(|it| it.view().is_some());
        let is_outdated = |id| {
            self.has_changed(id) || self.copied_tables().any(|it| it == id) || self.has_changed_rejects(catalog, id)
        };
        let is_outdated_view = |id| is_view(id) && catalog.with_all_upstream(id).into_iter().any(is_outdated);
        let rejects_of = |table| catalog.get(table).map_or(table, |it| it.rejects_id(table));
        let awaits_copy = |id| self.copied_tables().any(|table| [table, rejects_of(table)].contains(&id));
        let has_view = matches!(self.changes.first(), Some((_, Change::CreateView(_))));
        let (what, may_commit_data) = match statement {
            _ if self.is_empty() => return Ok(()),
            Statement::CopyOut(rows, _) | Statement::Export(rows, _) | Statement::Declare { rows, .. } => {
                return self.admit(rows, tag, catalog);
            }
            Statement::Command(Command::Flush) if self.is_implicit && tag == "FLUSH" => ("wait for a commit", true),
            Statement::Command(Command::Refresh(view))
                if self.is_implicit && !catalog.get(*view).is_some_and(|it| it.is_ready()) =>
            {
                ("build a materialized view anew", true)
            }
            Statement::Command(Command::HoldCommits(true)) if self.is_implicit => ("hold commits", false),
            Statement::CreateView(Command::Create { .. }) if !self.is_implicit && has_view => (AFTER_A_VIEW, true),
            Statement::CreateView(Command::Create { .. })
                if !self.is_implicit || !builds_a_view(statement, catalog) =>
            {
                return Ok(());
            }
            Statement::CreateView(Command::Replace(_)) => ("replace a materialized view after another change", true),
            Statement::CreateView(_) => ("create a materialized view or an index after another change", true),
            _ if has_view && !(statement.only_reads() && statement.relations().is_empty()) => (AFTER_A_VIEW, true),
            Statement::Subscribe(it) => ("subscribe to a relation after it has made a change", is_view(it.relation)),
            Statement::Verify(_) => ("verify a view after it has made a change", true),
            _ if self.commands > 0 && statement.reads_system_views() => {
                ("read a system view after it has changed a definition", true)
            }
            Statement::Explain(it) if self.commands > 0 && (!self.is_implicit || matches!(it, Explain::View(..))) => {
                ("explain this after it has changed a definition", false)
            }
            _ if statement.relations().into_iter().any(is_outdated_view) => {
                ("read a materialized view after it has changed a table that the view reads", true)
            }
            Statement::AlterSource(table, _) | Statement::RefreshTable(table)
                if table.provisional_place().is_some() =>
            {
                ("change a source that it has created", false)
            }
            _ if statement.relations().into_iter().chain(statement.changed_table()).any(awaits_copy) => {
                ("use a table whose source it has created or changed", false)
            }
            _ => return Ok(()),
        };
        self.check_no_recopies()?;
        let has_changed_data = !self.write_sets.is_empty() || self.draft.as_ref().is_some_and(|it| it.has_changed_data);
        match self.is_implicit && (may_commit_data || !has_changed_data) {
            true => Err(SqlState::POSTPONED.error(what)),
            false => Err(self.needs_commit(what)),
        }
    }

    /// The tables whose copies are waited for after the commit.
    pub(super) fn copied_tables(&self) -> impl Iterator<Item = RelationId> {
        self.sources.iter().chain(self.recopies.iter().map(|(table, _)| table)).copied()
    }

    /// The error for what the client must first have these changes committed for.
    pub fn needs_commit(&self, what: &str) -> Error {
        let advice = "Put a FLUSH before this statement, which commits what precedes it";
        match self.is_implicit && !self.is_in_block {
            true => SqlState::NOT_SUPPORTED.error(format!("a transaction cannot {what}. {advice}")),
            false => refusal(what),
        }
    }

    /// A reject can make its table unreadable, until its deletion is committed.
    pub(super) fn has_changed_rejects(&self, catalog: &Catalog, table: RelationId) -> bool {
        catalog.get(table).is_some_and(|it| it.source.is_some() && self.has_changed(it.rejects_id(table)))
    }

    /// Whether a statement that has failed with `error` is to run again once these changes are committed.
    pub fn must_commit_for(&self, error: &Error) -> bool {
        self.is_implicit && !self.is_empty() && error.state == SqlState::POSTPONED
    }
}

impl Session {
    /// What numbers the rows of the next write.
    pub(in crate::session) fn serials(&mut self) -> Arc<Serials> {
        let workers = self.serials.clone();
        if !self.holds_changes() {
            return workers;
        }
        self.transaction().held.serials.get_or_insert_with(|| Arc::new(workers.for_transaction())).clone()
    }

    /// What a statement is to read: the `commit`, with the changes that the transaction has made, and no other's temporary tables.
    pub(in crate::session) async fn with_own_changes(
        &mut self,
        statement: &Statement,
        commit: Arc<dyn Snapshot>,
    ) -> Result<Arc<dyn Snapshot>> {
        let catalog = self.transaction().held.catalog(commit.catalog()).await?;
        let hides_staging = statement.shows_storage() && !self.actor().rights(&catalog)?.is_admin();
        let is_listing = statement.lists_relations() || hides_staging;
        let listed = is_listing.then(|| self.temporary.without_others(&catalog, hides_staging)).flatten();
        let transaction = self.transaction();
        if transaction.held.is_blank() && listed.is_none() {
            return Ok(commit);
        }
        let read = Vec::from_iter(statement.relations());
        for &relation in &read {
            if transaction.held.has_changed_rejects(&catalog, relation)
                && let Err(error) =
                    commit.read(Read { relation, selection: Default::default(), columns: Vec::new() }).await
                && [SqlState::NOT_READY, SqlState::DATA_EXCEPTION].contains(&error.state)
            {
                return Err(transaction
                    .held
                    .needs_commit("read a table after it has changed the rejects that block it"));
            }
        }
        // A cursor may go on reading after the commit.
        if let (Statement::Declare { hold: true, .. }, Some(reads)) = (statement, &transaction.held.reads) {
            read.iter().for_each(|&relation| reads.note_whole(&commit, relation));
        }
        let overlay = transaction.held.overlay(commit, &read, statement.written_table()).await?;
        // The client may act on the values of rows that it has updated, and the commit can't check those of a bulk statement.
        if transaction.block != Block::Outside
            && overlay.tables.values().flat_map(|table| &table.bulk).any(Bulk::is_update)
        {
            return Err(too_large());
        }
        Ok(Arc::new(Overlay { catalog: listed.unwrap_or(catalog), ..overlay }))
    }

    /// The write of a `COPY`'s rows, with numbers in its serial columns.
    pub async fn with_serials(&mut self, put: Put) -> Result<Write> {
        let (table, mut write, commit) = (put.table, Write::Put(put), self.snapshot().await?);
        let held = &mut self.transaction().held;
        write.binding().check(&*held.catalog(commit.catalog()).await?)?;
        let snapshot = held.overlay(commit, &[], Some(table)).await?;
        self.serials().assign(&mut write, &*self.cluster, &snapshot).await.map(|()| write)
    }

    /// Holds a change to the catalog.
    pub(in crate::session) async fn hold_change(&mut self, change: Change) -> Result<()> {
        let savepoints = self.begin_change();
        let held = &mut self.transaction().held;
        held.push(savepoints, change).await?;
        // A block that only changes definitions leaves all checks to the leader.
        if !held.is_implicit && held.write_sets.is_empty() {
            return Ok(());
        }
        let commit = self.snapshot().await?;
        let held = &mut self.transaction().held;
        held.catalog(commit.catalog()).await?;
        held.draft.as_mut().and_then(|draft| draft.failure.take()).map_or(Ok(()), Err)
    }

    /// Holds a write whose rows are not shown to the client, and returns their count.
    pub(super) async fn hold_unseen(&mut self, write: &Write) -> Result<u64> {
        match (self.hold_counted(write).await?, write) {
            (rows, Write::Dml(Dml { promised: Some(promised), .. })) if rows != *promised => {
                Err(SqlState::CONFLICT.error("another write has just changed the statement's rows; try again"))
            }
            (rows, _) => Ok(rows),
        }
    }

    async fn hold_counted(&mut self, write: &Write) -> Result<u64> {
        if let Write::Dml(dml) = write
            && self.prefers_bulk(dml)
        {
            match self.hold_bulk(dml.clone(), true).await {
                Err(error) if is_too_large(&error) => {}
                held => return held,
            }
        }
        let undo_reads = self.transaction().held.reads.as_ref().map(ReadSet::undo);
        match (self.hold(write.clone(), false).await, write) {
            (Err(error), Write::Dml(dml)) if is_too_large(&error) => {
                // A bulk statement finds its rows at the commit.
                undo_reads.into_iter().for_each(|undo| undo());
                self.hold_bulk(dml.clone(), false).await
            }
            (rows, _) => Ok(rows?.num_rows() as u64),
        }
    }

    /// Whether a statement of any size is to be a bulk one. After a conflict it is, if finding its rows now would keep an earlier one
    /// from being recounted; unless that would keep later statements from reading the table.
    fn prefers_bulk(&mut self, dml: &Dml) -> bool {
        let (block, restarts, held) = (self.block(), self.transaction().restarts, &self.transaction().held);
        let all = || held.write_sets.values().flat_map(WriteSet::bulk);
        let stays_readable = || match &dml.action {
            Action::Update(..) => {
                block == Block::Outside || all().any(|it| it.dml.table == dml.table && it.is_update())
            }
            action => matches!(action, Action::Delete(_)),
        };
        restarts > 0
            && all().any(|it| it.number > held.statements_before_read)
            && all().count() < MAX_BULK_FORMS
            && stays_readable()
    }

    /// Holds a write. Returns the rows that it counts, as it leaves them or as it deletes them. If they are to be `shown` to the
    /// client, they will be committed with just those values.
    pub(in crate::session) async fn hold(&mut self, write: Write, shown: bool) -> Result<RecordBatch> {
        let commit = self.snapshot().await?;
        let catalog = self.transaction().held.catalog(commit.catalog()).await?;
        write.binding().check(&catalog)?;
        write.tables().into_iter().try_for_each(|table| self.transaction().held.check_bulk_columns(&catalog, table))?;
        match write {
            Write::Put(put) => self.hold_put(put, &catalog, commit).await,
            Write::Dml(dml) => self.hold_edit(dml, shown, &catalog, commit).await,
            Write::Replay(_) | Write::Transaction(_) => unreachable!("a statement is a put or a DML statement"),
        }
    }

    async fn hold_put(&mut self, mut put: Put, catalog: &Catalog, commit: Arc<dyn Snapshot>) -> Result<RecordBatch> {
        let rows = put.rows.clone();
        self.transaction().held.reserve(batches::charge(&rows, 0)).await?;
        if put.binding.only_adds() {
            self.check_keys_are_free(&put, catalog, commit).await?;
        }
        let savepoints = self.begin_change();
        let binding = take(&mut put.binding);
        if binding.only_adds() {
            put.binding = Binding::to_free_keys();
        }
        let writes = self.transaction().held.write_set(catalog, put.table, binding, savepoints);
        writes.insert(savepoints, put).map(|()| rows)
    }

    /// Fails if a put would replace a row as of `commit`, whatever later statements do to that row. The commit checks again, and
    /// alone compares with the rows of a transaction that has only inserted, as those have no index.
    async fn check_keys_are_free(&mut self, put: &Put, catalog: &Catalog, commit: Arc<dyn Snapshot>) -> Result<()> {
        let (held, id, rows) = (&mut self.transaction().held, put.table, Changes::of(&put.rows, 1));
        let table = match held.write_sets.get(&(id, held.origin(id).since)).is_some_and(WriteSet::has_dml) {
            true => held.table(catalog, id).await?,
            false => held.without_log(catalog, id).await?,
        };
        let is_taken = self.evaluate(async move { table.has_key_of(&commit, &rows).await }).await?;
        if is_taken { Err(may_not_replace()) } else { Ok(()) }
    }

    async fn hold_edit(
        &mut self,
        dml: Dml,
        shown: bool,
        catalog: &Catalog,
        commit: Arc<dyn Snapshot>,
    ) -> Result<RecordBatch> {
        self.recent = None;
        let held = &mut self.transaction().held;
        let (table, bytes_left) = (held.table(catalog, dml.table).await?, held.bytes_left().unwrap_or(0));
        let bulk =
            Bulk::new(&dml, &table.relation, &table.layers, commit.catalog()).filter(|it| it.is_readable() && !shown);
        // An `ON CONFLICT` may have any number of keys, so it writes back the rows that it only reads.
        let is_isolated = held.reads.is_some();
        let table =
            Table { reads: held.reads.clone().filter(|_| !matches!(dml.action, Action::Insert { .. })), ..table };
        let answer = self.answer_to_recount(&dml);
        let running = async move {
            let executor = DmlExecutor { table: &table, snapshot: &commit, bytes_left };
            let (effect, rows) = executor.run(dml.action, is_isolated).await?;
            let recomputed = match shown || is_isolated || effect.step.is_none() {
                true => table.fix(&effect.written).map(|()| Vec::new())?,
                false => table.own.keys_of(&effect.read)?,
            };
            Ok((effect, recomputed, rows.to_batch()))
        };
        let (effect, recomputed, rows) = self.evaluate(running).await?;
        self.transaction().held.reserve(WriteSet::bytes_of(&effect)).await?;
        let savepoints = self.begin_change();
        let held = &mut self.transaction().held;
        held.statements_before_read = held.statements - 1;
        held.has_read |= is_isolated;
        let bulk = bulk.map(|bulk| Bulk { number: held.statements, answer, ..bulk.counting(rows.num_rows() as u64) });
        held.write_set(catalog, dml.table, dml.binding, savepoints).dml(savepoints, effect, recomputed, bulk);
        Ok(rows)
    }

    /// Where a statement's answer will begin, if its count may be corrected at the commit. One that comes with a promised count
    /// is a compare-and-swap, and only that count notices a row that has changed.
    fn answer_to_recount(&self, dml: &Dml) -> Option<Place> {
        self.recounts.end().filter(|_| dml.promised.is_none())
    }

    /// Holds a [`Bulk`] statement without its committed rows, and returns its count.
    async fn hold_bulk(&mut self, dml: Dml, must_be_readable: bool) -> Result<u64> {
        let (commit, id) = (self.snapshot().await?, dml.table);
        self.recent = None;
        let (answer, may_spill) = (self.answer_to_recount(&dml), self.block() == Block::Outside);
        let held = &mut self.transaction().held;
        let catalog = held.catalog(commit.catalog()).await?;
        dml.binding.check(&catalog)?;
        held.check_bulk_columns(&catalog, id)?;
        let (table, bytes_left) = (held.table(&catalog, id).await?, held.bytes_left().unwrap_or(0));
        let writes = held.write_sets.get(&(id, held.origin(id).since));
        // As bulk statements, those of the log can be recounted, and hold no rows.
        if may_spill && writes.is_some_and(|writes| writes.can_spill() && writes.has_dml()) {
            return Err(too_large());
        }
        let bulk = Bulk::new(&dml, &table.relation, &table.layers, commit.catalog())
            .filter(|bulk| bulk.is_readable() || !must_be_readable && table.own.is_empty())
            .ok_or_else(too_large)?;
        let running = async move {
            let committed = table.try_out(&commit, &dml.action).await?;
            let table = &Table { layers: Vec::new(), ..table };
            let (effect, own) = DmlExecutor { table, snapshot: &commit, bytes_left }.run(dml.action, false).await?;
            Ok((committed, own.len() as u64, effect))
        };
        let ((committed, digest), own, effect) = self.evaluate(running).await?;
        self.transaction().held.reserve(if own > 0 { WriteSet::bytes_of(&effect) } else { 0 }).await?;
        let (savepoints, last_savepoint) = (self.begin_change(), self.last_savepoint());
        let held = &mut self.transaction().held;
        held.has_read |= held.reads.is_some();
        let bulk = Bulk { number: held.statements, answer, digest, ..bulk.counting(committed) };
        let writes = held.write_set(&catalog, id, dml.binding, savepoints);
        writes.keep_for_rollback(last_savepoint, savepoints);
        writes.rewrite(move |writes| writes.add_bulk(savepoints, bulk, effect)).await?;
        Ok(committed + own)
    }

    /// Counts a statement that changes something. Returns how many savepoints the transaction has made.
    pub(super) fn begin_change(&mut self) -> usize {
        let transaction = self.transaction();
        if transaction.held.is_empty() {
            transaction.held.is_implicit = transaction.block == Block::Outside;
        }
        transaction.held.is_in_block = transaction.block != Block::Outside;
        transaction.held.statements += 1;
        transaction.savepoints_made
    }
}
