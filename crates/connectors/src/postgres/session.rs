//! One slot's job: session after session, until no table names it, and it has been removed from its database.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::mem::replace;
use std::path::{Path, PathBuf};
use std::time::Duration;

use seamline_core::binding::Premise;
use seamline_core::catalog::Relation;
use seamline_core::cluster::Snapshot;
use seamline_core::source::{Slot, Source, SourceState};
use seamline_core::{Catalog, Epoch, Error, RelationId, Result, SqlState};
use seamline_sql::Target;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::connection::within;
use super::copy::TableCopy;
use super::encoding::UNCONVERTIBLE;
use super::follow::{Follow, in_utf8};
use super::link::Link;
use super::log::{Evidence, Log, Misfit, Remedy};
use super::mirror::Mirror;
use super::position::{DIVERGED, LsnWithToken, PRODUCER};
use super::publication::Publication;
use super::rejects::Rejects;
use super::settings::Database;
use super::slot::{self, Keeper, Reader};
use super::standby;
use super::validate::Validator;
use super::wire::{Event, Lsn};
use crate::job::{DOWN, Job, RETRY_AFTER, contained, offsets};
use crate::vault::plain;

const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// A new slot waits for the transactions that are open.
const SETUP_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a table's stop may wait for the log to show that a new copy is due instead.
const SKIM_TIMEOUT: Duration = Duration::from_secs(30);
/// The class of PostgreSQL's errors for a missing privilege, table or column.
const ACCESS_RULE_VIOLATION: &str = "42";
const PROGRAM_LIMIT_EXCEEDED: &str = "54000";

struct Table {
    target: Target,
    link: Link,
    rejects: Rejects,
    /// None while it needs a copy.
    position: Option<LsnWithToken>,
}

impl Table {
    /// What must happen first, if its link has columns that have been dropped.
    fn narrowing(&self) -> Option<Misfit> {
        let (Target { table, relation, .. }, name) = (&self.target, &self.link.shape.name);
        let (link, gone) = self.link.narrowed(relation);
        // Without a key, a row is found by all its stored values.
        let needs_copy = relation.is_bag() || gone.iter().any(|column| self.rejects.lists(column));
        Some(match gone.first()? {
            _ if link.shape.columns.is_empty() => {
                Misfit::stop(*table, format!("{name} has none of this table's columns"))
            }
            column if needs_copy && self.position.is_some() => {
                Misfit::recopy(*table, format!("column \"{column}\" was dropped"))
            }
            _ => Misfit::relink(*table, link),
        })
    }
}

struct Session<'a> {
    job: &'a Job,
    slot: &'a str,
    database: Database,
    tables: Vec<Table>,
    /// Whether any table names the slot, if only a stopped one.
    is_named: bool,
    /// When the tables were these.
    epoch: Epoch,
}

pub async fn run(job: Job, slot: String, scratch: PathBuf) {
    let (mut tables, mut has_warned) = (BTreeSet::new(), false);
    loop {
        let Err(error) = contained(session(&job, &slot, &scratch, &mut tables)).await else { continue };
        if tables.is_empty() && !replace(&mut has_warned, true) {
            tracing::warn!(slot, "a slot can't be dropped yet, and may keep its database's log: {error}");
        }
        tables.iter().for_each(|&table| job.report(table, Some(&error)));
        sleep(RETRY_AFTER).await;
    }
}

/// Says in `concerned` which tables it is for.
async fn session(job: &Job, slot: &str, scratch: &Path, concerned: &mut BTreeSet<RelationId>) -> Result<()> {
    let catalog = job.settled().await?.catalog().clone();
    let owner = job.vault.owner().await?;
    let Some(own) = catalog.slots().get(slot).filter(|slot| slot.owner == owner) else { return pending().await };
    *concerned = followers(&catalog, slot);
    let database = login(job, &catalog, slot, own)?;
    if is_in_others_use(job, slot, own, &database).await? {
        return give_up(job, slot, owner).await;
    }
    let mut keeper = within(CHECK_TIMEOUT, Keeper::take_over(&database, slot)).await?;

    let session = Session::new(job, slot, database, &*job.source_writer.snapshot().await?).await?;
    if session.tables.iter().any(|table| !concerned.contains(&table.target.table)) {
        // The newcomer may ask more of the connections.
        return Ok(());
    }
    let misfits = match within(SETUP_TIMEOUT, session.set_up(&mut keeper)).await? {
        _ if !session.is_named => return job.source_writer.forget_slot(slot).await,
        _ if session.tables.is_empty() => {
            // All its tables have stopped. It stays in the catalog, as they need its settings to be copied again.
            drop(keeper);
            return session.outdated(None).await;
        }
        misfits if misfits.is_empty() => match session.work(&mut keeper, scratch).await {
            // It would fail at the same place every time, and doesn't say in which table.
            Err(error) if is_unsendable(&error) => {
                let reason = format!("the log can't be read any further: {}", error.message);
                session.copied().map(|(table, _)| Misfit::recopy(table.target.table, reason.clone())).collect()
            }
            misfits => misfits?,
        },
        misfits => misfits,
    };
    // Nothing more is admitted until this is committed, so the other tables never move on without one that is read.
    for Misfit(table, remedy) in misfits {
        match remedy {
            Remedy::Suspend(state) => {
                forget_ended_copies(job, table).await?;
                job.suspend(table, state).await?
            }
            Remedy::Relink(link) => job.set_settings(table, plain(&*link), link.types()).await?,
        }
    }
    Ok(())
}

/// Has a table that is ready count its next copy as the first. One that has met a truncation keeps its count when it ends, as only
/// the log shows later that the table wasn't just rewritten.
async fn forget_ended_copies(job: &Job, table: RelationId) -> Result<()> {
    let relation = job.source_writer.snapshot().await?.catalog().get(table).filter(|it| it.is_ready()).cloned();
    let Some(source) = relation.as_ref().and_then(|it| it.source.as_ref()) else { return Ok(()) };
    let mut link: Link = job.vault.open(&source.settings)?;
    if link.unfinished_copies == 0 {
        return Ok(());
    }
    (link.unfinished_copies, link.down_since) = (0, None);
    job.set_settings(table, plain(&link), link.types()).await
}

/// How to reach a slot's database. A slot that is only left to be dropped gets no new password, and so goes by its successor's.
fn login(job: &Job, catalog: &Catalog, slot: &str, own: &Slot) -> Result<Database> {
    let open = |name: &str, slot: &Slot| {
        let sources = catalog.followers(name).filter_map(|(_, table)| table.source.as_deref());
        job.vault.open::<Database>(&slot.settings)?.shared_by(sources)
    };
    let is_successor = |(name, other): &(&String, &Slot)| {
        (&other.database, &other.owner) == (&own.database, &own.owner)
            && catalog.is_named(name)
            && !catalog.is_named(slot)
    };
    let newer = catalog.slots().iter().find(is_successor).and_then(|(name, other)| open(name, other).ok());
    newer.map_or_else(|| open(slot, own), Ok)
}

/// Whether the slot's reader is none of this cluster's workers, which never confirm more than it has committed. That
/// catches the copies that a fingerprint doesn't: a clone of a whole machine, or one that was adopted by mistake.
/// The reader's name decides only if no table has an offset, as that of a moved cluster may outlast its machine.
async fn is_in_others_use(job: &Job, slot: &str, own: &Slot, database: &Database) -> Result<bool> {
    let Some(reader) = within(CHECK_TIMEOUT, Reader::of(database, slot)).await? else { return Ok(false) };
    let session = Session::new(job, slot, database.clone(), &*job.source_writer.snapshot().await?).await?;
    Ok(match session.copied().map(|(_, position)| position.offset).min() {
        Some(committed) => reader.confirmed > committed,
        None => own.is_superseded || reader.is_of_another_than(&own.owner),
    })
}

/// Leaves a slot to the cluster that reads it. Detaching one of its tables detaches all.
async fn give_up(job: &Job, slot: &str, owner: String) -> Result<()> {
    let catalog = job.source_writer.snapshot().await?.catalog().clone();
    let names_it = |source: &Source| source.slot.as_deref() == Some(slot);
    let Some((table, _)) = catalog.iter().find(|(_, table)| table.source.as_deref().is_some_and(names_it)) else {
        tracing::warn!(slot, "a slot is in use by another cluster, and is left in its database");
        return job.source_writer.forget_slot(slot).await;
    };
    job.source_writer.detach(&[table], &owner).await?;
    Err(SqlState::NOT_READY.error(format!("the slot {slot} is in use by another cluster")))
}

/// Whether it is about something that upstream has and can't send: text with no form in UTF-8, or too large a row.
fn is_unsendable(error: &Error) -> bool {
    UNCONVERTIBLE.contains(&error.state.as_str()) || error.state.as_str() == PROGRAM_LIMIT_EXCEEDED
}

fn followers(catalog: &Catalog, slot: &str) -> BTreeSet<RelationId> {
    catalog.followers(slot).map(|(id, _)| id).collect()
}

/// Whether its offset is that of rows that are to be replaced.
fn awaits_recopy(table: &Relation) -> bool {
    table.source.as_ref().is_some_and(|source| matches!(source.state, SourceState::Recopying { has_copy: false, .. }))
}

impl<'a> Session<'a> {
    async fn new(job: &'a Job, slot: &'a str, database: Database, snapshot: &dyn Snapshot) -> Result<Self> {
        job.bind_to(snapshot.catalog().clone());
        let mut tables = Vec::new();
        for id in followers(snapshot.catalog(), slot) {
            let relation = snapshot.catalog().get(id).expect("just listed").clone();
            let mut link: Link = job.vault.open(&relation.source.as_ref().expect("a follower").settings)?;
            let mut offset = offsets(snapshot, id).await?.remove(PRODUCER);
            if let Some(replaced) = offset.take_if(|_| awaits_recopy(&relation)) {
                link.abandoned_offset = link.abandoned_offset.max(replaced.last);
            }
            let position = offset.as_ref().map(LsnWithToken::read).transpose()?;
            let mut target = Target::new(id, relation);
            target.columns = link.columns_in(&target.relation);
            tables.push(Table { rejects: Rejects::read(&target, snapshot).await?, target, link, position });
        }
        Ok(Self { job, slot, database, tables, is_named: snapshot.catalog().is_named(slot), epoch: snapshot.epoch() })
    }

    fn publication(&self) -> Publication<'_> {
        Publication::of(&self.database, self.slot)
    }

    fn copied(&self) -> impl Iterator<Item = (&Table, LsnWithToken)> {
        self.tables.iter().filter_map(|table| Some((table, table.position?)))
    }

    /// Makes the database's slot and publication what these tables need, and returns those whose offsets it doesn't have.
    async fn set_up(&self, keeper: &mut Keeper) -> Result<Vec<Misfit>> {
        keeper.evict().await?;
        if !self.tables.is_empty() {
            standby::check(keeper.connection()).await?;
        }
        if self.copied().next().is_none() {
            let is_removed = keeper.remove().await?;
            if !self.tables.is_empty() {
                keeper.create(self.publication()).await?;
            } else if !is_removed {
                return Err(DOWN.error("only its publication is left, as a table in that is locked"));
            }
            return Ok(Vec::new());
        }
        let (start, server) = (keeper.position().await?, slot::server(keeper.connection()).await?);
        let reason = format!("the slot {} is gone, or no longer has the log that this table needs", self.slot);
        let misfit = |(table, position): (&Table, LsnWithToken)| match start {
            Some(start) if start <= position.offset => {
                (!position.may_be_in(server, start, table.link.abandoned_offset))
                    .then(|| Misfit::recopy(table.target.table, DIVERGED.into()))
            }
            _ => Some(Misfit::stop(table.target.table, reason.clone())),
        };
        Ok(self.copied().filter_map(misfit).collect())
    }

    /// Returns when it is time for another session, with the tables that must be suspended first.
    async fn work(&self, keeper: &mut Keeper, scratch: &Path) -> Result<Vec<Misfit>> {
        if let misfits = Vec::from_iter(self.tables.iter().filter_map(Table::narrowing))
            && !misfits.is_empty()
        {
            return Ok(misfits);
        }
        within(CHECK_TIMEOUT, keeper.allow_failover(&self.database)).await?;
        let links = self.copied().map(|(table, _)| (table.target.table, table.link.clone())).collect();
        let start = within(CHECK_TIMEOUT, keeper.position()).await?.unwrap_or_default();
        let mut validator = Validator::new(self.job, keeper, self.publication(), links).await?;
        let misfits = validator.check(&Evidence::default()).await?;
        if misfits.iter().any(Misfit::is_stop)
            && let diverged = self.diverged(start, validator.links()).await?
            && !diverged.is_empty()
        {
            return Ok(diverged);
        } else if !misfits.is_empty() {
            return Ok(misfits);
        }
        let validator = Mutex::new(validator);
        let to_copy = Vec::from_iter(self.tables.iter().filter(|table| table.position.is_none()));
        let busy = Mutex::new(());
        let others = async {
            let ended = tokio::select! {
                misfits = self.watch(&validator) => misfits,
                misfit = self.copy_one(&to_copy, scratch) => misfit.map(Vec::from_iter),
            };
            (ended, busy.lock().await)
        };
        tokio::select! {
            misfits = self.follow(start, scratch, !to_copy.is_empty(), &validator, &busy) => misfits,
            (ended, _) = others => ended,
        }
    }

    /// The log from the slot's `start`. The `links` must be from one check. The committed ones may not be, and one table's
    /// partition would then hide that another lacks it.
    fn log(&self, start: Lsn, links: &BTreeMap<RelationId, Link>) -> Log {
        let mirror = |table: &Table| Mirror::new(table.target.clone(), &table.link, table.rejects.clone());
        Log::new(start, self.copied().map(|(it, position)| (mirror(it), links[&it.target.table].clone(), position)))
    }

    /// The first tables that the log shows to be from another history. Their links say nothing about this history's catalog, so
    /// only a new copy can tell whether they must stop.
    async fn diverged(&self, start: Lsn, links: &BTreeMap<RelationId, Link>) -> Result<Vec<Misfit>> {
        let skim = async {
            let (mut log, mut misfits) = (self.log(start, links), Vec::new());
            let (mut connection, encoding) = Follow::connect(self.job, &self.database, self.slot, start).await?;
            while misfits.is_empty() && !log.has_reached_all() {
                let message = in_utf8(connection.reader.event().await?, encoding.as_ref())?;
                misfits = log.skim(Event::parse(&message)?)?;
            }
            Ok(misfits)
        };
        // The cause of the stop may make the log unreadable too, as a dropped publication does.
        match timeout(SKIM_TIMEOUT, skim).await {
            Ok(Err::<_, Error>(error)) if error.state == DOWN => Err(error),
            Ok(Ok(misfits)) => Ok(misfits),
            _ => Ok(Vec::new()),
        }
    }

    async fn follow(
        &self,
        start: Lsn,
        scratch: &Path,
        keeps_log: bool,
        validator: &Mutex<Validator<'_>>,
        busy: &Mutex<()>,
    ) -> Result<Vec<Misfit>> {
        if self.copied().next().is_none() {
            return pending().await;
        }
        let log = self.log(start, validator.lock().await.links());
        let (job, database, slot) = (self.job, &self.database, self.slot);
        let (connection, encoding) = within(CHECK_TIMEOUT, Follow::connect(job, database, slot, start)).await?;
        self.tables.iter().for_each(|table| self.job.report(table.target.table, None));
        let unready = self.copied().map(|(table, _)| &table.target).filter(|target| !target.relation.is_ready());
        let unready = unready.map(|target| target.table).collect();
        Follow { job, database, slot, scratch, encoding, validator, unready, keeps_log, busy }
            .run(connection, log)
            .await
    }

    /// Tries these tables in turn, until one has been copied or never will be, or the session is outdated. That doesn't trouble
    /// the tables that follow the log meanwhile.
    async fn copy_one(&self, tables: &[&Table], scratch: &Path) -> Result<Option<Misfit>> {
        for &table in tables.iter().cycle() {
            let (target, link) = (&table.target, &self.link_for_attempt(table).await?);
            let copy = TableCopy { job: self.job, database: &self.database, slot: self.slot, scratch, target, link };
            let copied = tokio::select! {
                copied = copy.run() => copied,
                gone = self.outdated(Some(table)) => return gone.map(|()| None),
            };
            match copied {
                Ok(misfit) => return Ok(misfit),
                Err(error) if error.state.as_str().starts_with(ACCESS_RULE_VIOLATION) || is_unsendable(&error) => {
                    return Ok(Some(Misfit::stop(target.table, error.message)));
                }
                Err(error) => self.job.report(target.table, Some(&error)),
            }
            if let Ok(outdated) = timeout(RETRY_AFTER, self.outdated(None)).await {
                return outdated.map(|()| None);
            }
        }
        self.outdated(None).await.map(|()| None)
    }

    /// A table's link, with the count of the copies that this session has begun.
    async fn link_for_attempt(&self, Table { target, link, .. }: &Table) -> Result<Link> {
        let snapshot = self.job.source_writer.snapshot().await?;
        let latest = snapshot.catalog().get(target.table).unwrap_or(&target.relation);
        let stored: Link = self.job.vault.open(&latest.source.as_ref().expect("a follower").settings)?;
        let mut link = link.clone();
        (link.unfinished_copies, link.down_since) = (stored.unfinished_copies, stored.down_since);
        Ok(link)
    }

    /// Checks the tables while the log is quiet, which also shows whether the database is there at all. And takes the tables
    /// that none follows out of the publication, as their locks allow.
    async fn watch(&self, validator: &Mutex<Validator<'_>>) -> Result<Vec<Misfit>> {
        let (followed, mut is_tidy) = (self.tables.iter().map(|table| table.link.shape.oid).collect(), false);
        loop {
            is_tidy = is_tidy || within(CHECK_TIMEOUT, validator.lock().await.keeper().publish_only(&followed)).await?;
            let pause = validator.lock().await.poll_pause();
            sleep(pause).await;
            let misfits = validator.lock().await.poll().await?;
            if !misfits.is_empty() {
                return Ok(misfits);
            }
        }
    }

    /// Waits until the set of tables has changed, or one is to be copied again. But a copy is broken off only if its own
    /// table is gone, or has been refreshed or altered.
    async fn outdated(&self, copying: Option<&Table>) -> Result<()> {
        let standing = |id, table: &Relation| {
            let options = table.source.as_ref().map(|source| source.options.clone());
            (Premise::refreshes(id, table), awaits_recopy(table), options, table.evolution.version)
        };
        let own = Vec::from_iter(self.tables.iter().map(|it| standing(it.target.table, &it.target.relation)));
        let mut epoch = self.epoch;
        loop {
            self.job.source_writer.catalog_changed(epoch).await;
            let snapshot = self.job.source_writer.snapshot().await?;
            let now = Vec::from_iter(snapshot.catalog().followers(self.slot).map(|(id, it)| standing(id, it)));
            let is_outdated = match copying {
                Some(Table { target, .. }) => !now.contains(&standing(target.table, &target.relation)),
                None => now != own || !snapshot.catalog().is_named(self.slot),
            };
            if is_outdated {
                return Ok(());
            }
            epoch = snapshot.epoch();
        }
    }
}
