//! Statements that change relations under their readers. Each sends what the gateway or a connector would.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Int64Array, RecordBatch};
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::DataType;
use futures::{StreamExt, TryStreamExt, stream};
use seamline_core::binding::{Binding, Premise};
use seamline_core::catalog::{ColumnChange, Constant, Definition, Expiry, Kind, Relation, View, ViewState};
use seamline_core::cluster::{Cluster, Command, LoadPart, Outcome, Read};
use seamline_core::expr::{Expr, Selection};
use seamline_core::plan::{Aggregate, Plan};
use seamline_core::write::{Action, Dml, Put, Transaction, Write};
use seamline_core::{RelationId, Result, SqlState};
use seamline_model::{Op, Row, rows_of};
use tokio::time::sleep;

use super::define::{MAX_ROWS, MAX_VIEWS, column, is_entered, readable_width, relation, view_of};
use super::{Session, is_refusal, lost_race, random_value};
use crate::audit::Committed;
use crate::audit::ledger::{Fate, PRODUCERS, Purge, Table, missing_value};
use crate::marks::Mark;
use crate::names::alias;
use crate::{clock, dice};

/// The tables that may be altered, and that views are given in place of what they read.
const CHANGING: [Table; 3] = [Table::Keyed, Table::Paired, Table::Heap];
/// The most columns that a table is given, counting dropped ones.
const MAX_COLUMNS: usize = 6;
/// The milliseconds in which the processors of an evolving seed stall, if it is governed: early and long, so that views fail.
pub const LONG_STALL: Range<u64> = 10_000..12_000;

impl Session {
    pub(super) async fn truncate(&self) -> Result<()> {
        let (_, table) = self.table(Table::Paired)?;
        self.world.audit().ledger.truncations_possible += 1;
        let truncate = Command::Truncate { name: table.name.clone(), restart_identity: false };
        let outcome = self.worker.command(truncate).await.map_err(lost_race);

        let ledger = &mut self.world.audit().ledger;
        ledger.truncations_acknowledged += usize::from(outcome.is_ok());
        ledger.truncations_possible -= usize::from(outcome.as_ref().is_err_and(is_refusal));
        let possible = ledger.truncations_acknowledged..=ledger.truncations_possible;
        assert!(possible.contains(&ledger.truncations_committed), "a truncation's answer is not true: {outcome:?}");
        outcome.map(|_| Mark::Truncated.hit())
    }

    /// To the ledger it is one more insert. The last rows of a larger one may be written to the table itself, at the same commit.
    pub(super) async fn load(&self) -> Result<()> {
        let (id, table) = self.table(Table::Heap)?;
        let index = self.world.audit().ledger.inserts.len();
        let row = |_| [Some(-1 - index as i64)].into_iter().chain(table.columns[1..].iter().map(|_| random_value()));
        let rows: Vec<Row> = (0..dice::within(1..8)).map(row).map(Vec::from_iter).collect();
        self.world.audit().ledger.inserts.push((rows.clone(), Fate::Open));
        let load = |staging| Command::Load { staging, table: table.name.clone() };
        let (staged, written) =
            rows.split_at(if self.world.audit().ledger.prepares_writes { rows.len().min(2) } else { rows.len() });
        let put = (!written.is_empty()).then(|| Put::new(id, self.typed(written, &table.columns)));
        self.settle_insert(index, self.stage(&table, staged, put, load).await).map(|()| Mark::Loaded.hit())
    }

    /// The copy is in the ledger like a view, so views are built on it, and it is dropped with them. Some are made up instead, with one
    /// key so hot that its rows share salts.
    pub(super) async fn copy_table(&self) -> Result<()> {
        let latest = self.latest()?;
        let results = Vec::from_iter(latest.catalog.iter().filter_map(|(id, it)| {
            latest.rows[&id]
                .as_ref()
                .ok()
                .filter(|rows| is_entered(it) && it.index().is_none() && rows.len() <= MAX_ROWS)
        }));
        if results.is_empty() || results.len() >= Table::ALL.len() + MAX_VIEWS {
            return Ok(());
        }
        let is_skewed = dice::chance(0.3);
        let rows = match is_skewed {
            true => Vec::from_iter((0..60).map(|_| vec![Some(0), Some(dice::within(0..1_000)), random_value()])),
            false => Vec::from_iter(dice::pick(&results).iter().map(|row| row[..3].to_vec())),
        };
        let (name, table) = (self.next_name(), relation(self.next_name(), Kind::Table { key: Vec::new() }));
        self.world.audit().ledger.propose(&name, std::iter::empty());
        self.world.audit().ledger.copies.insert(name.clone(), rows.clone());
        let create = Command::Create { relation: table.clone(), if_not_exists: false };
        let load = |staging| Command::Together(vec![create, Command::Load { staging, table: name.clone() }]);
        self.settle_creation(&name, self.stage(&table, &rows, None, load).await)?;
        Mark::TableCopied.hit();
        let latest = self.latest()?;
        match latest.catalog.find(&name).filter(|(_, it)| is_skewed && self.world.audit().ledger.is_alive(it)) {
            Some((id, _)) => self.create(relation(self.next_name(), Kind::View(maximum_by_key(id)))).await,
            None => Ok(()),
        }
    }

    /// Writes `rows` to a staging table that is like `table`, and then sends the command that is to `move_them`, with any `put`.
    async fn stage(
        &self,
        table: &Relation,
        rows: &[Row],
        put: Option<Put>,
        move_them: impl FnOnce(RelationId) -> Command,
    ) -> Result<()> {
        // Whatever becomes of the staging table, the target is untouched.
        let untouched = |error: seamline_core::Error| match error.state {
            SqlState::OUTCOME_UNKNOWN => SqlState::UNAVAILABLE.error(error.message),
            _ => lost_race(error),
        };
        let is_resumable = rows.len() > 5;
        let stage = if is_resumable { Command::StageLoad } else { Command::Stage };
        let staging = self.worker.command(stage(table.clone().into())).await.map_err(untouched)?.relations[0];
        let write = |rows| self.write(Write::Put(Put::new(staging, self.typed(rows, &table.columns))));
        let staged = match is_resumable {
            true => self.stage_part(staging, rows, table).await,
            false => futures::future::try_join_all(rows.chunks(2).map(write)).await.map(drop),
        };
        let outcome = match staged {
            Ok(_) if put.is_some() => {
                let (puts, command) = (Vec::from_iter(put), Some(move_them(staging).into()));
                let write = Write::Transaction(Transaction { puts, command, ..Transaction::default() });
                self.write(write).await.map(drop).map_err(lost_race)
            }
            Ok(_) => self.worker.command(move_them(staging)).await.map(drop).map_err(lost_race),
            Err(error) => Err(untouched(error)),
        };
        if outcome.is_err() {
            let _ = self.worker.command(Command::Cancel(staging)).await;
        }
        outcome
    }

    /// Writes `rows` as one part of a load from files, which goes on in one generation after another.
    async fn stage_part(&self, staging: RelationId, rows: &[Row], table: &Relation) -> Result<()> {
        let mut part = LoadPart { staging, number: 0, generation: self.worker.snapshot().await?.generation(), rows: 0 };
        loop {
            let writing = async {
                let mut commits = Vec::new();
                for (rows, before) in rows[part.rows as usize..].chunks(5).zip((part.rows..).step_by(5)) {
                    let rows = self.typed(rows, &table.columns);
                    commits.push(self.worker.stage_rows(LoadPart { rows: before, ..part }, rows).await?);
                    sleep(dice::millis(0..1_000)).await;
                }
                futures::future::try_join_all(commits).await
            };
            match writing.await {
                Err(error) if error.state == SqlState::UNAVAILABLE => sleep(dice::millis(0..3_000)).await,
                written => return written.map(drop),
            }
            part = self.worker.resume_part(&*self.worker.snapshot().await?, part).await?;
            Mark::LoadResumed.hit_if(part.rows > 0);
        }
    }

    /// Adds a column; or widens, renames or drops one that no view reads.
    pub(super) async fn alter_table(&self) -> Result<()> {
        let (id, table) = self.table(dice::pick(&CHANGING))?;
        let name = table.name.clone();
        let alter = |change| Command::AlterTable { name: name.clone(), if_exists: false, change };
        let unread = Vec::from_iter(table.visible().into_iter().skip(4).map(|index| table.columns[index].clone()));
        let (command, mark) = match (!unread.is_empty()).then(|| dice::pick(&unread)) {
            None if table.columns.len() >= MAX_COLUMNS => return Ok(()),
            None => {
                let width = table.columns.len();
                let column = column(width.to_string(), if width == 3 { DataType::Int64 } else { DataType::Int32 });
                let missing = cast(&Int64Array::from(vec![missing_value(&column)]), &column.data_type)?;
                let add = ColumnChange::Add { column, missing: Constant::new(missing), if_not_exists: false };
                (alter(add), Mark::ColumnAdded)
            }
            Some(old) if old.data_type == DataType::Int32 && dice::chance(0.7) => {
                let widen = ColumnChange::Widen { from: old.sql_type, to: column(old.name, DataType::Int64) };
                (alter(widen), Mark::ColumnWidened)
            }
            Some(old) if dice::chance(0.4) => {
                let (to, column) = (alias(&old.name), Some(old.name));
                let rename = Command::Rename { name: name.clone(), noun: table.noun(), if_exists: false, column, to };
                (rename, Mark::ColumnRenamed)
            }
            Some(old) => {
                (alter(ColumnChange::Drop { name: old.name, if_exists: false, cascade: false }), Mark::ColumnDropped)
            }
        };
        let command = command.bound(Binding::from_iter([Premise::columns(id, &table)]));
        let is_it =
            |it: &_| matches!(*it, Definition::SetColumns(to, ..) | Definition::RenameColumn(to, ..) if to == id);
        self.define(command, is_it).await.map(|_| mark.hit())
    }

    pub(super) async fn rename(&self) -> Result<()> {
        let Some((id, old)) = pick_relation(&*self.latest()?, |_, it| is_entered(it)) else { return Ok(()) };
        let (name, to) = (old.name.clone(), alias(&old.name));
        let rename = Command::Rename { name, noun: old.noun(), if_exists: false, column: None, to: to.clone() };
        let is_it = |it: &_| matches!(it, Definition::Rename(renamed, name) if (renamed, name) == (&id, &to));
        self.define(rename, is_it).await.map(|_| Mark::Renamed.hit())
    }

    pub(super) async fn refresh(&self) -> Result<()> {
        // Or a view might start, fail and start again between two commits, and seem to have lost its progress.
        let is_stall_over = clock::now() > Duration::from_millis(LONG_STALL.end);
        let has_failed = |_, it: &Relation| is_stall_over && it.is_named() && it.failure().is_some();
        let Some((id, _)) = pick_relation(&*self.latest()?, has_failed) else { return Ok(()) };
        // It is skipped if another client has mended or removed the view meanwhile.
        let ends_failure = |it: &_| match *it {
            Definition::SetState(view, ViewState::Queued) | Definition::Drop(view) | Definition::Swap(view, _) => {
                view == id
            }
            _ => it.swapped_together().iter().any(|&(view, _)| view == id),
        };
        self.define(Command::Refresh(id), ends_failure).await.map(|_| Mark::Refreshed.hit())
    }

    pub(super) async fn expire(&self) -> Result<()> {
        let (id, table) = self.table(Table::Keyed)?;
        if table.expiry.is_some() && dice::chance(0.8) {
            return self.purge(id).await;
        }
        let expiry = dice::chance(0.8).then(|| Expiry {
            column: 1,
            after: format!("{} s", dice::within(1..1_000)).into(),
            zones: Box::default(),
        });
        let is_it = |it: &_| matches!(it, Definition::SetExpiry(_, to) if *to == expiry);
        self.define(Command::SetExpiry(id, expiry.clone()), is_it).await.map(drop)
    }

    /// Reads the keys of the expired rows, and a while later deletes those that still are.
    async fn purge(&self, id: RelationId) -> Result<()> {
        let offsets = self.world.audit().ledger.streams.each_ref().map(|stream| stream.committed);
        let snapshot = self.worker.snapshot().await?;
        let table = snapshot.catalog().get(id).expect("a table").clone();
        let Some(retention) = table.expiry.clone() else { return Ok(()) };
        let selection = Selection { filter: Some(Op::Less.of(&[1, 2])), ..Selection::default() };
        let read = Read { relation: id, selection: selection.clone(), columns: table.key().to_vec() };
        let parts: Vec<RecordBatch> = stream::iter(snapshot.read(read).await?).flatten().try_collect().await?;
        let Some(first) = parts.first() else { return Ok(()) };
        let keys = concat_batches(first.schema_ref(), &parts)?;
        let named = BTreeSet::from_iter(rows_of(&keys).iter().map(|key| key[1]));
        drop(snapshot);
        sleep(dice::millis(0..2_000)).await;

        let binding = Binding::from_iter([Premise::Expiry(id, Some(retention.clone())), Premise::columns(id, &table)]);
        let index = self.world.audit().ledger.purges.len();
        self.world.audit().ledger.purges.push(Some(Purge { keys: named.clone(), retention }));
        let dml = Dml::new(id, binding, Action::DeleteAmong { keys, selection });
        let outcome = self.write(Write::Dml(dml)).await.map_err(lost_race);

        let mut audit = self.world.audit();
        audit.ledger.purges[index].take_if(|_| outcome.as_ref().map_or_else(is_refusal, |_| true));
        outcome?;
        let streams = audit.ledger.streams.iter().zip(offsets).zip(PRODUCERS).filter(|(_, to)| *to == Table::Keyed);
        let written =
            streams.flat_map(|((stream, offset), _)| stream.batches[offset..stream.committed].iter().flatten());
        let written = BTreeSet::from_iter(written.map(|(row, _)| row[0]));
        for row in audit.latest().expect("a commit").rows[&id].iter().flatten() {
            assert!(!named.contains(&row[0]) || written.contains(&row[0]), "{row:?} has outlasted its expiry");
        }
        Ok(())
    }

    /// It prefers a view that unfinished or trailing ones need, and mostly sees to it that there is one.
    pub(super) async fn replace_in_place(&self) -> Result<()> {
        let is_own =
            |it: &Relation| it.view().is_some() && it.index().is_none() && self.world.audit().ledger.is_alive(it);
        let (latest, key_prefix) = (self.latest()?, self.world.audit().ledger.key_prefix);
        let is_small = |id| latest.rows[&id].as_ref().is_ok_and(|rows| rows.len() <= MAX_ROWS);
        let has_room =
            latest.catalog.iter().filter(|(_, it)| is_entered(it)).count() < Table::ALL.len() + 2 * MAX_VIEWS;
        if dice::chance(0.4) {
            self.roll_up().await?;
        } else if let Some((id, _)) = pick_relation(&latest, |id, it| has_room && is_own(it) && is_small(id))
            && let Some(reader) = view_of(vec![(id, 3)], &latest, key_prefix)
        {
            self.create(relation(self.next_name(), Kind::View(reader))).await?;
        }

        let latest = self.latest()?;
        let busy = Vec::from_iter(latest.catalog.views().filter(|(id, _)| !latest.is_readable(*id)).map(|(_, it)| it));
        let is_donor = |id| busy.iter().any(|it| it.donors().any(|donor| donor == id));
        let is_read = |id| busy.iter().any(|it| it.plan.upstream().contains(&id));
        let chosen = pick_relation(&latest, |id, it| is_own(it) && is_donor(id));
        let chosen = chosen.or_else(|| pick_relation(&latest, |id, it| is_own(it) && is_read(id)));
        let Some((id, old)) = chosen.or_else(|| pick_relation(&latest, |_, it| is_own(it))) else { return Ok(()) };
        let tables = CHANGING.into_iter().filter_map(|table| self.table(table).ok());
        let tables = tables.map(|(id, table)| (id, readable_width(&table))).collect();
        let Some(view) = view_of(tables, &latest, key_prefix) else { return Ok(()) };
        tracing::info!("replacing {}: {view:?}", old.name);
        let upstream = view.plan.upstream();
        let mut new = relation(old.name.clone(), Kind::View(View { rate_limit: None, ..view }));
        new.evolution.version = old.evolution.version + 1;
        let binding = Binding::from_iter([Premise::Named(id, old.name.clone()), Premise::columns(id, &old)]);
        let is_it =
            |it: &_| matches!(it, Definition::Create(_, new) if new.view().is_some_and(|it| it.replaces == Some(id)));
        let outcome = self.define(Command::Replace(new).bound(binding), is_it).await?;
        let paired = self.id_of(Table::Paired)?;
        if upstream.contains(&paired) { self.truncate_before_swap(outcome.relations[0]).await } else { Ok(()) }
    }

    /// Makes a `replacement` trail just as the commit that has it whole is being stored, if that comes soon.
    async fn truncate_before_swap(&self, replacement: RelationId) -> Result<()> {
        for _ in 0..1_000 {
            if self.world.audit().is_committing_ready(replacement) {
                return self.truncate().await;
            }
            sleep(Duration::from_millis(3)).await;
        }
        Ok(())
    }

    /// Sends a command. If that is acknowledged, a definition that `is_it` must have been committed meanwhile.
    async fn define(&self, command: Command, is_it: impl Fn(&Definition) -> bool) -> Result<Outcome> {
        let (before, text) = (self.latest()?.commit.epoch, format!("{:?}", command.inner()));
        tracing::info!("sending {}", text.replace('\n', ""));
        let outcome = self.worker.command(command).await.map_err(lost_race)?;
        let is_committed = self.world.audit().since(before.next()).flat_map(|it| &it.definitions).any(is_it);
        assert!(is_committed, "{text} is acknowledged, but not committed");
        Ok(outcome)
    }

    fn latest(&self) -> Result<Arc<Committed>> {
        self.world.audit().latest().ok_or_else(|| SqlState::UNAVAILABLE.error("there is no commit yet"))
    }

    fn table(&self, table: Table) -> Result<(RelationId, Arc<Relation>)> {
        let id = self.id_of(table)?;
        Ok((id, self.latest()?.catalog.get(id).expect("just found").clone()))
    }
}

fn maximum_by_key(relation: RelationId) -> View {
    let (input, aggregates) = (Box::new(Plan::Scan { relation, columns: vec![0, 1, 2] }), vec![Aggregate::Max(1)]);
    let groups = Plan::Aggregate { input, keys: vec![0], aggregates, has_small_groups: false };
    View::new(Default::default(), Plan::Project(Box::new(groups), [0, 1, 1].map(Expr::Column).into()))
}

fn pick_relation(
    at: &Committed,
    is_wanted: impl Fn(RelationId, &Relation) -> bool,
) -> Option<(RelationId, Arc<Relation>)> {
    let wanted = Vec::from_iter(at.catalog.iter().filter(|(id, it)| is_wanted(*id, it)));
    (!wanted.is_empty()).then(|| dice::pick(&wanted)).map(|(id, it)| (id, it.clone()))
}
