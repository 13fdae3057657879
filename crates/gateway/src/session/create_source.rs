//! `CREATE TABLE ... WITH (connector = ...)`, from the options until the table can be read; `ALTER TABLE ... SET` of those
//! options; and `REFRESH TABLE`.
//!
//! As with a view, the copy goes on whether or not anyone waits, and only an interrupt or its failure drops the table.
//!
//! In a string, a new table takes effect at once, and leaves the changes before it held, so that later statements can read it.
//! One that depends on those changes is held with them. So is any change to an existing source.

use std::time::Duration;

use seamline_connectors::{Altered, Defined};
use seamline_core::access::Role;
use seamline_core::binding::Binding;
use seamline_core::catalog::{Noun, Relation};
use seamline_core::cluster::Command;
use seamline_core::rights::Need;
use seamline_core::source::Secret;
use seamline_core::{Catalog, Error, RelationId, Result, SqlState};
use tokio::time::{Instant, timeout};

use super::create_view::{CANCEL_TIMEOUT, beside_commit, stays, undone};
use super::held::Change;
use super::recovery::persist;
use super::transaction::unless_refused;
use super::{Interrupt, Session};

const LOOK_EVERY: Duration = Duration::from_secs(1);

impl Session {
    pub(super) async fn create_source(
        &mut self,
        relation: Relation,
        options: Vec<(String, Secret)>,
        if_not_exists: bool,
        catalog: &Catalog,
        binding: Binding,
        interrupt: &Interrupt,
    ) -> Result<()> {
        let name = relation.name.clone();
        match catalog.find(&name) {
            Some((id, _)) if if_not_exists => {
                self.notice(format!("relation \"{name}\" already exists, skipping"));
                if self.transaction().held.has_touched_source(catalog, id) {
                    return Ok(());
                }
                return interrupt.guard(self.await_namesake(Noun::Table, &name)).await;
            }
            Some(_) => return Err(SqlState::DUPLICATE_RELATION.error(format!("relation \"{name}\" already exists"))),
            None => {}
        }
        interrupt.guard(self.cluster.await_admission()).await?;
        let Defined { relation, slot, notices } =
            interrupt.guard(seamline_connectors::define(relation, options, catalog, &self.vault)).await?;
        let is_ready = relation.is_ready();
        let command = Command::CreateSource { relation, slot: slot.map(Box::new), if_not_exists }.bound(binding);
        if !interrupt.guard(self.transaction().held.can_follow(command.clone())).await? {
            notices.into_iter().for_each(|notice| self.notice(notice));
            return self.hold_source(catalog.next_id(), command, interrupt).await;
        }
        // Until this returns there is no id to drop, so an interrupt ends it only if commits stall.
        let Some(&table) = self.command(command, &interrupt.delayed_by(CANCEL_TIMEOUT)).await?.first() else {
            let result = interrupt.guard(self.await_namesake(Noun::Table, &name)).await;
            self.transaction().applied -= usize::from(result.is_err());
            return result;
        };
        notices.into_iter().for_each(|notice| self.notice(notice));
        if is_ready { Ok(()) } else { self.await_creation(table, &name, interrupt).await }
    }

    async fn hold_source(&mut self, table: RelationId, command: Command, interrupt: &Interrupt) -> Result<()> {
        self.transaction().held.sources.insert(table);
        interrupt.guard(self.hold_change(Change::Command(command))).await
    }

    /// Waits for the tables whose sources a transaction has just committed, each given by its name and whether it is new.
    pub(super) async fn await_sources(&mut self, tables: Vec<(String, bool)>, interrupt: &Interrupt) -> Result<()> {
        for (name, is_new) in tables {
            let latest = interrupt.guard(persist(|| self.cluster.snapshot())).await;
            let Some(id) = latest.map_err(beside_commit)?.catalog().find(&name).map(|(id, _)| id) else { continue };
            let waited = match is_new {
                true => self.await_creation(id, &name, interrupt).await,
                false => self.await_change(id, &name, interrupt).await,
            };
            waited.map_err(beside_commit)?;
        }
        Ok(())
    }

    async fn await_creation(&mut self, table: RelationId, name: &str, interrupt: &Interrupt) -> Result<()> {
        if self.settings.background_ddl() {
            return Ok(());
        }
        let Err(cause) = interrupt.guard(self.until_copied(table, name)).await else { return Ok(()) };
        let cancel = async {
            let outcome = persist(|| self.cluster.command(Command::Cancel(table))).await?;
            Result::<_>::Ok((outcome, persist(|| self.cluster.snapshot()).await?))
        };
        let Ok(cancelled) = timeout(CANCEL_TIMEOUT, cancel).await else {
            let message = format!("{}, but the drop of table \"{name}\" is not confirmed", cause.message);
            self.uncount();
            return Err(SqlState::OUTCOME_UNKNOWN.error(message));
        };
        let (outcome, snapshot) = cancelled?;
        let name = format!("table \"{name}\"");
        let error = match (snapshot.catalog().get(table), outcome.notices.first()) {
            (Some(table), Some(reason)) if !table.is_ready() => stays(&cause, &name, reason),
            (Some(_), _) => return Ok(()),
            (None, _) => undone(cause, &name, &outcome.relations, None),
        };
        self.uncount();
        Err(error)
    }

    /// An interrupt only ends the wait: the table's old rows may be partly replaced by then.
    pub(super) async fn refresh_table(
        &mut self,
        id: RelationId,
        catalog: &Catalog,
        binding: Binding,
        interrupt: &Interrupt,
    ) -> Result<()> {
        interrupt.guard(self.cluster.await_admission()).await?;
        let command = interrupt.guard(seamline_connectors::refresh(id, catalog, &self.vault)).await?;
        self.change_source(id, catalog, command.bound(binding), Vec::new(), interrupt).await
    }

    /// Returns once the table is readable with its new options. An interrupt only ends the wait.
    pub(super) async fn alter_source(
        &mut self,
        id: RelationId,
        changes: Vec<(String, Option<Secret>)>,
        catalog: &Catalog,
        binding: Binding,
        interrupt: &Interrupt,
    ) -> Result<()> {
        let Altered { command, notices } =
            interrupt.guard(seamline_connectors::alter(id, changes, catalog, &self.vault)).await?;
        self.change_source(id, catalog, command.bound(binding), notices, interrupt).await
    }

    /// Runs an `ALTER TABLE` that has a table copied again, and returns once that is readable. An interrupt only ends the wait.
    pub(super) async fn add_followed_columns(
        &mut self,
        id: RelationId,
        command: Command,
        catalog: &Catalog,
        binding: Binding,
        interrupt: &Interrupt,
    ) -> Result<()> {
        // Upstream is asked with the stored login, about columns that an admin may have left out on purpose.
        binding.client().map_or(Ok(()), |client| client.rights(catalog)?.require(&Need::Role(Role::Admin)))?;
        interrupt.guard(self.cluster.await_admission()).await?;
        let Altered { command, notices } =
            interrupt.guard(seamline_connectors::add_columns(id, command, catalog, &self.vault)).await?;
        self.change_source(id, catalog, command.bound(binding), notices, interrupt).await
    }

    async fn change_source(
        &mut self,
        id: RelationId,
        catalog: &Catalog,
        command: Command,
        notices: Vec<String>,
        interrupt: &Interrupt,
    ) -> Result<()> {
        let table = catalog.get(id).expect("bound in this catalog");
        let is_recopy = matches!(command.inner(), Command::Recopy(..)) && table.follows_database();
        let is_held = self.holds_changes();
        if !is_held {
            self.command(command, interrupt).await?;
        } else if is_recopy && self.transaction().held.may_recopy(catalog, id) {
            interrupt.guard(self.hold_change(Change::Command(command))).await?;
            self.transaction().held.note_recopy(id);
        } else {
            self.hold_source(id, command, interrupt).await?;
        }
        notices.into_iter().for_each(|notice| self.notice(notice));
        if is_held { Ok(()) } else { self.await_change(id, &table.name, interrupt).await }
    }

    /// Copies the followed tables that a string has refreshed, if a statement has failed with `error` for lack of that. Says whether
    /// it has. The string's other changes stay held, as another copy has just the rows that the table is to have anyway.
    pub(super) async fn recopy_for(&mut self, error: &Error, interrupt: &Interrupt) -> Result<bool> {
        let recopies = self.transaction().held.take_recopies(error);
        if !recopies.is_empty() {
            self.transaction().allow_early_commit(&error.message)?;
        }
        for (id, command) in &recopies {
            let catalog = interrupt.guard(self.cluster.snapshot()).await?.catalog().clone();
            self.command(command.clone(), interrupt).await?;
            self.await_change(*id, catalog.get(*id).map_or("", |table| &table.name), interrupt).await?;
        }
        Ok(!recopies.is_empty())
    }

    async fn await_change(&self, id: RelationId, name: &str, interrupt: &Interrupt) -> Result<()> {
        if self.settings.background_ddl() {
            return Ok(());
        }
        interrupt.guard(self.until_copied(id, name)).await.map_err(unless_refused)
    }

    /// Waits until a table is readable, or until its topic turns out to be down: a table may be defined before its brokers run.
    pub(super) async fn until_copied(&self, id: RelationId, name: &str) -> Result<()> {
        let began = Instant::now();
        let mut told = None;
        loop {
            let snapshot = persist(|| self.cluster.snapshot()).await?;
            let dropped =
                || SqlState::CANCELLED.error(format!("table \"{name}\" was dropped while the statement waited for it"));
            let (table, epoch) = (snapshot.catalog().get(id).ok_or_else(dropped)?.clone(), snapshot.epoch());
            drop(snapshot);
            if let Some(reason) = table.failure() {
                return Err(SqlState::NOT_READY.error(format!("table \"{name}\" can't be copied: {reason}")));
            } else if table.is_ready() {
                return Ok(());
            }
            let _ = timeout(LOOK_EVERY, self.cluster.commit_after(epoch)).await;
            let trouble = self.cluster.status().await.ok().and_then(|mut status| status.sources_down.remove(&id));
            if !table.follows_database() {
                // An earlier report may be about the options that have just been replaced.
                if let Some(reason) = trouble.filter(|_| began.elapsed() > LOOK_EVERY) {
                    self.notice(format!("table \"{name}\" can't be read until its source is up: {reason}"));
                    return Ok(());
                }
            } else if let Some(reason) = trouble.filter(|reason| told.as_ref() != Some(reason)) {
                self.notice(format!("waiting for the source of \"{name}\": {}", told.insert(reason)));
            }
        }
    }
}
