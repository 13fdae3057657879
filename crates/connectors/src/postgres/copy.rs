//! Copies all rows that upstream had at one place in its log, which becomes the table's offset.
//!
//! Only the creation of a slot yields a snapshot together with its place, so a temporary one is made for the purpose.
//! The offset comes with the last batch, and a copy that breaks off starts over. A first copy begins by emptying the table.
//! A later one has views on the table, and so writes only its [`Difference`] from the rows that are committed.
//!
//! A copy never holds up DDL upstream, and the application's queries behind that. One connection keeps the snapshot, and
//! has no locks. Another reads, and is ended when anyone waits for it; the next goes on behind its last row. If the table
//! has been truncated by then, the rest of it is of no use, as the log has that truncation.
//!
//! `CREATE INDEX CONCURRENTLY`, on any table, also waits for the transactions that had an older snapshot when it looked. So then
//! the snapshot is handed to a new transaction, for which it doesn't wait. The index may lack rows of that snapshot, but a copy
//! reads no index. That of a TOAST table is the exception, where a missing entry is an error, and the copy starts over.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use chrono::Utc;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use seamline_core::cluster::Command;
use seamline_core::source::SourceState;
use seamline_core::source_writer::Batch;
use seamline_core::write::Write;
use seamline_core::{Changes, Error, Result};
use seamline_sql::Target;
use tokio::time::sleep;

use super::connection::{Connection, INSUFFICIENT_PRIVILEGE, Purpose};
use super::difference::Difference;
use super::encoding::{Encoding, SEND_AS_STORED};
use super::link::Link;
use super::log::Misfit;
use super::mirror::Mirror;
use super::path::on_trusted_path;
use super::position::{HistoryToken, LsnWithToken};
use super::publication::Publication;
use super::rejects::Rejects;
use super::settings::Database;
use super::shape::Shape;
use super::slot;
use super::wire::{self, Lsn, Value, violation};
use crate::job::{DOWN, Job};
use crate::vault::plain;

/// The bytes of rows that are decoded and admitted at once.
const BATCH_BYTES: usize = 4 << 20;
/// How often a copy asks whether its lock holds anyone up, and so about the longest that it does.
const BLOCKING_POLL: Duration = Duration::from_millis(250);
/// After how many unfinished copies in a row a table is reported as down.
const MAX_SILENT_COPIES: u32 = 4;
/// After how many it stops, once it has also been down for so many seconds. Until then, its slot keeps the log for it.
const MAX_COPIES: u32 = 8;
const MAX_DOWN_SECONDS: i64 = 3600;

/// A snapshot that other connections can take up.
struct Exported {
    name: String,
    /// The connection that has exported it, which must be left alone.
    _exporter: Connection,
    /// The process id of that connection's backend.
    backend: String,
    offset: Lsn,
    server_start: u64,
}

/// What one attempt has read.
struct Progress {
    /// For the table as the snapshot has it.
    link: Link,
    /// Whether that link is committed.
    is_linked: bool,
    /// Upstream's encoding, if the rows are converted here.
    encoding: Option<Encoding>,
    mirror: Mirror,
    difference: Option<Difference>,
    /// The `ctid` of the last row of each member, by its OID. A scan gives a member's rows in that order.
    last_rows: BTreeMap<String, String>,
}

/// How one connection's reading has ended.
enum Reading {
    Done,
    /// The table has new files.
    Truncated,
    Broken(Error),
}

/// One table's copy.
pub struct TableCopy<'a> {
    pub job: &'a Job,
    pub database: &'a Database,
    pub slot: &'a str,
    pub scratch: &'a Path,
    pub target: &'a Target,
    pub link: &'a Link,
}

impl TableCopy<'_> {
    /// Makes one attempt. It returns a misfit if no further attempt would do better.
    pub async fn run(&self) -> Result<Option<Misfit>> {
        let Self { job, target, link, .. } = *self;
        let is_overdue = link.down_since.is_some_and(|since| Utc::now().timestamp() - since > MAX_DOWN_SECONDS);
        if is_overdue && link.unfinished_copies >= MAX_COPIES {
            return Ok(Some(Misfit::stop(target.table, self.broken_off("has been given up"))));
        }
        let mut catalog = Connection::open(self.database, Purpose::Sql).await?;
        let Some(shape) = self.shape(&mut catalog).await? else {
            return Ok(Some(Misfit::stop(target.table, format!("{} has been dropped", link.shape.name))));
        };
        if let Some(noted) = link.noting_drops(&target.relation, &shape) {
            return Ok(Some(Misfit::relink(target.table, noted)));
        } else if let Err(reason) = link.for_copy(&shape) {
            return Ok(Some(Misfit::stop(target.table, reason)));
        }
        if self.publication().is_own {
            slot::publish(&mut catalog, self.slot, &shape).await?;
        } else if !self.publication().has(&shape) {
            return Ok(Some(Misfit::stop(target.table, format!("{} is no longer published", shape.name))));
        }
        let reason = target.relation.source.as_ref().and_then(|source| source.state.recopy_reason());
        let difference = match reason {
            Some(_) => Some(Difference::from_stored(target, &*job.settled().await?, job, self.scratch).await?),
            None => None,
        };

        let mut snapshot = self.export_snapshot().await?;
        let (progress, truncated_by) = self.read_table(&mut snapshot, &mut catalog, difference).await?;
        let history_token = HistoryToken::Copy { server_start: snapshot.server_start, truncated_by };
        let position = LsnWithToken { offset: snapshot.offset, history_token };
        drop((snapshot, catalog));
        if let Some(difference) = progress.difference.filter(|_| truncated_by.is_none()) {
            let changes = difference.apply(job).await?;
            tracing::info!(table = target.table.0, changes, "a table has been copied again");
        }
        drop(job.admit(Batch { writes: Vec::new(), offsets: vec![position.of_table(target.table)] }).await?);
        if truncated_by.is_none() {
            let mut link = progress.link;
            (link.unfinished_copies, link.down_since) = (0, None);
            job.set_settings(target.table, plain(&link), link.types()).await?;
        }
        if let Some(reason) = reason {
            job.settled().await?;
            job.set_state(target.table, SourceState::Recopying { reason: reason.into(), has_copy: true }).await?;
        }
        Ok(None)
    }

    fn publication(&self) -> Publication<'_> {
        Publication::of(self.database, self.slot)
    }

    async fn export_snapshot(&self) -> Result<Exported> {
        let mut exporter = Connection::open(self.database, Purpose::Replication).await?;
        let server_start = slot::server(&mut exporter).await?.start;
        let backend = backend_of(&mut exporter).await?;
        let temporary = escape_identifier(&format!("{}_{:08x}", self.slot, rand::random::<u32>()));
        let create = format!("CREATE_REPLICATION_SLOT {temporary} TEMPORARY LOGICAL pgoutput EXPORT_SNAPSHOT");
        let [_, offset, name, ..] = &exporter.query(&create).await?.concat()[..] else { return Err(violation()) };
        Ok(Exported { name: name.clone(), _exporter: exporter, backend, offset: wire::lsn(offset)?, server_start })
    }

    /// Has a new transaction export the `snapshot`, and ends the one that did.
    async fn hand_on(&self, snapshot: &mut Exported) -> Result<()> {
        let mut exporter = self.reader(&snapshot.name).await?;
        let backend = backend_of(&mut exporter).await?;
        let name = exporter.column("SELECT pg_export_snapshot()").await?.pop().ok_or_else(violation)?;
        *snapshot = Exported { name, _exporter: exporter, backend, ..*snapshot };
        Ok(())
    }

    /// A connection that sees the `snapshot` with this name, and scans each table from its first page to its last.
    async fn reader(&self, snapshot: &str) -> Result<Connection> {
        let mut reader = Connection::open(self.database, Purpose::Sql).await?;
        let (name, slot) = (escape_literal(snapshot), escape_literal(self.slot));
        let begin = format!(
            "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT {name}; SET application_name = {slot};
            SET synchronize_seqscans = off; SET max_parallel_workers_per_gather = 0"
        );
        reader.query(&begin).await.map_err(|error| DOWN.error(error.message)).map(|_| reader)
    }

    /// Reads the table as of the snapshot. If it is truncated first, also returns a place in the log behind that.
    async fn read_table(
        &self,
        snapshot: &mut Exported,
        catalog: &mut Connection,
        difference: Option<Difference>,
    ) -> Result<(Progress, Option<Lsn>)> {
        let mut reader = self.reader(&snapshot.name).await?;
        let shape = self.shape(&mut reader).await?.filter(|shape| self.publication().has(shape));
        let mut link = shape.and_then(|shape| self.link.for_copy(&shape).ok()).ok_or_else(|| self.altered())?;
        link.down_since =
            link.down_since.or((link.unfinished_copies >= MAX_SILENT_COPIES).then(|| Utc::now().timestamp()));
        link.unfinished_copies += 1;
        let mut mirror = Mirror::new(self.target.clone(), &link, Rejects::new(self.target));
        mirror.truncate();
        let encoding = Encoding::if_ambiguous(catalog).await?;
        let mut progress =
            Progress { link, is_linked: false, encoding, mirror, difference, last_rows: BTreeMap::new() };
        loop {
            let backend = backend_of(&mut reader).await?;
            let has_given_way = AtomicBool::new(false);
            let reading = tokio::select! {
                reading = self.read_on(reader, catalog, &mut progress) => reading?,
                Err(error) = self.give_way(&backend, snapshot, &has_given_way) => return Err(error),
            };
            match reading {
                Reading::Done => return Ok((progress, None)),
                Reading::Truncated => return Ok((progress, Some(slot::server(catalog).await?.log_end))),
                Reading::Broken(_) if has_given_way.into_inner() => reader = self.reader(&snapshot.name).await?,
                Reading::Broken(error) => return Err(error),
            }
        }
    }

    /// Ends the reader that has this `backend` once it keeps anyone waiting, and hands the `snapshot` on whenever its exporter does.
    async fn give_way(&self, backend: &str, snapshot: &mut Exported, has_given_way: &AtomicBool) -> Result<Infallible> {
        let mut connection = Connection::open(self.database, Purpose::Sql).await?;
        loop {
            if !connection.query(&waiters_for(&snapshot.backend)).await?.is_empty() {
                self.hand_on(snapshot).await?;
            }
            if !has_given_way.load(Ordering::Relaxed) && !connection.query(&waiters_for(backend)).await?.is_empty() {
                has_given_way.store(true, Ordering::Relaxed);
                connection.query_as_login_role(&format!("SELECT pg_terminate_backend({backend})")).await?;
            }
            sleep(BLOCKING_POLL).await;
        }
    }

    /// Locks the table, and reads on from where the last reader has ended.
    async fn read_on(
        &self,
        mut reader: Connection,
        catalog: &mut Connection,
        progress: &mut Progress,
    ) -> Result<Reading> {
        let (link, then) = (&progress.link, &progress.link.shape);
        match reader.query(&format!("LOCK {} IN ACCESS SHARE MODE", then.name)).await {
            Ok(_) => {}
            Err(error) if error.state == INSUFFICIENT_PRIVILEGE => return Err(error),
            Err(error) => return Ok(Reading::Broken(DOWN.error(error.message))),
        }
        if !progress.is_linked {
            self.commit_link(link).await?;
            progress.is_linked = true;
        }
        // Names are looked up in the latest catalog, and a new file looks empty to an older snapshot. Under the lock, neither changes.
        let now = self.shape(catalog).await?.filter(|now| now.name == then.name);
        let next = now.and_then(|now| link.for_copy(&now).ok()).filter(|next| link.check_rows_unchanged(next).is_ok());
        let now = next.ok_or_else(|| self.altered())?.shape;
        match then.leaves().filter(|(oid, leaf)| now.members[oid].file != leaf.file).count() {
            0 => self.read_rows(reader, progress).await,
            all if all == then.leaves().count() => Ok(Reading::Truncated),
            _ => Err(self.altered()),
        }
    }

    async fn commit_link(&self, link: &Link) -> Result<()> {
        let (job, table) = (self.job, self.target.table);
        job.set_settings(table, plain(link), link.types()).await?;
        // An earlier attempt may have retyped columns too.
        let latest = job.source_writer.snapshot().await?.catalog().get(table).cloned();
        for (column, sql_type) in latest.map(|table| link.retypings(&table)).unwrap_or_default() {
            job.amend(table, Command::Retype(table, column, sql_type)).await?;
        }
        let trouble = DOWN.error(self.broken_off("has started over"));
        job.report(table, (self.link.unfinished_copies >= MAX_SILENT_COPIES).then_some(&trouble));
        Ok(())
    }

    fn broken_off(&self, outcome: &str) -> String {
        format!(
            "the copy of {} has been broken off {} times, and {outcome}. To end, it needs a time without recoveries, \
             changes of workers, lost connections, or rewrites upstream",
            self.link.shape.name, self.link.unfinished_copies
        )
    }

    fn altered(&self) -> Error {
        DOWN.error(format!("{} was altered during its copy, which starts over", self.link.shape.name))
    }

    async fn shape(&self, connection: &mut Connection) -> Result<Option<Shape>> {
        Ok(slot::shapes(connection, &self.link.shape.oid.to_string()).await?.pop())
    }

    /// Admits the rows, or gives them to the difference. Their rejects replace the old ones either way.
    async fn read_rows(&self, mut reader: Connection, progress: &mut Progress) -> Result<Reading> {
        let Progress { link, encoding, mirror, difference, last_rows, .. } = progress;
        // In the same request as the query, so that the server has already converted the names in that.
        let setting = if encoding.is_some() { SEND_AS_STORED } else { "" };
        if let Err(error) = reader.ask(&format!("{setting}; {}", rows_after(&link.shape, last_rows))).await {
            return Ok(Reading::Broken(error));
        }
        loop {
            let row = match reader.row().await {
                Ok(Some(row)) => row,
                Ok(None) => break,
                Err(error) => return Ok(Reading::Broken(error)),
            };
            let recoded = encoding.as_ref().map(|it| wire::recoded_row(&row, |bytes| it.decode(bytes))).transpose()?;
            let row = wire::row(recoded.as_deref().unwrap_or(&row))?;
            let [Some(member), Some(ctid), values @ ..] = &row[..] else { return Err(violation()) };
            if values.len() != link.shape.columns.len() {
                return Err(violation());
            }
            match last_rows.get_mut(*member) {
                Some(last) => (*ctid).clone_into(last),
                None => drop(last_rows.insert((*member).into(), (*ctid).into())),
            }
            mirror.push(false, values.iter().map(|value| value.map_or(Value::Null, Value::Text)));
            if mirror.bytes() >= BATCH_BYTES {
                self.write(mirror.cut()?, difference).await?;
            }
        }
        drop(reader);
        self.write(mirror.cut()?, difference).await.map(|()| Reading::Done)
    }

    async fn write(&self, all: Vec<Write>, difference: &mut Option<Difference>) -> Result<()> {
        let mut writes = Vec::new();
        for write in all {
            match (write, &mut *difference) {
                (Write::Replay(replay), Some(difference)) if replay.put.table == self.target.table => {
                    difference.add(Changes::of(&replay.put.rows, 1)).await?;
                }
                (write, _) => writes.push(write),
            }
        }
        if !writes.is_empty() {
            drop(self.job.admit(Batch { writes, offsets: Vec::new() }).await?);
        }
        Ok(())
    }
}

/// The process id of a connection's backend.
async fn backend_of(connection: &mut Connection) -> Result<String> {
    connection.column("SELECT pg_backend_pid()").await?.pop().ok_or_else(violation)
}

/// A query that has rows if anyone waits for the transaction of this `backend` to end, or for a lock that it holds on a relation.
fn waiters_for(backend: &str) -> String {
    format!(
        "SELECT pid FROM pg_locks WHERE NOT granted AND {backend} = ANY(pg_blocking_pids(pid))
            AND (locktype = 'virtualxid' OR locktype = 'relation' AND EXISTS (
                SELECT FROM pg_locks own WHERE own.pid = {backend} AND own.granted
                    AND (own.database, own.relation) = (pg_locks.database, pg_locks.relation)))"
    )
}

/// The query for a table's rows behind the last of each member, with their `tableoid` and `ctid` first. It runs
/// [`on_trusted_path`], since planning it looks into the functions of the table's indexes.
fn rows_after(shape: &Shape, last_rows: &BTreeMap<String, String>) -> String {
    let columns = Vec::from_iter(shape.columns.iter().map(|column| escape_identifier(&column.name))).join(", ");
    let tid = |ctid: &str| format!("{}::pg_catalog.tid", escape_literal(ctid));
    let case = |(member, ctid): (&String, &String)| {
        format!("WHEN tableoid OPERATOR(pg_catalog.=) {}::pg_catalog.oid THEN {} ", escape_literal(member), tid(ctid))
    };
    let last = match last_rows.values().next() {
        None => None,
        Some(ctid) if !shape.is_partitioned() => Some(tid(ctid)),
        Some(_) => Some(format!("CASE {}ELSE {} END", String::from_iter(last_rows.iter().map(case)), tid("(0,0)"))),
    };
    let behind = last.map(|last| format!("WHERE ctid OPERATOR(pg_catalog.>) {last}")).unwrap_or_default();
    let only = if shape.is_partitioned() { "" } else { "ONLY" };
    on_trusted_path(&shape.name, &format!("SELECT tableoid, ctid, {columns} FROM {only} {} {behind}", shape.name))
}
