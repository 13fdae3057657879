//! Copies all rows that upstream had at one place in its log, which becomes the table's offset.
//!
//! Only the creation of a slot yields a snapshot together with its place, so a temporary one is made for the purpose.
//! The offset comes with the last batch, and a copy that breaks off starts over. A first copy begins by emptying the table.
//! A later one has views on the table, and so writes only its [`Difference`] from the rows that are committed.

use std::path::Path;
use std::time::Duration;

use postgres_protocol::escape::{escape_identifier, escape_literal};
use seamline_core::cluster::Command;
use seamline_core::inlet::Batch;
use seamline_core::source::SourceState;
use seamline_core::write::Write;
use seamline_core::{Changes, Error, Result};
use seamline_sql::Target;
use tokio::time::sleep;

use super::connection::{Connection, Purpose};
use super::difference::Difference;
use super::link::Link;
use super::mirror::{Mirror, PRODUCER};
use super::rejects::Rejects;
use super::settings::Database;
use super::shape::{Reason, Shape};
use super::slot;
use super::wire::{self, Lsn, Value, violation};
use crate::job::{DOWN, Job};
use crate::vault::Vault;

/// The bytes of rows that are decoded and admitted at once.
const BATCH_BYTES: usize = 4 << 20;
/// How often a copy asks whether its lock holds anyone up, and so about the longest that it does.
const BLOCKING_POLL: Duration = Duration::from_millis(250);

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
    /// Makes one attempt. The inner error is one that no further attempt would mend.
    pub async fn run(&self) -> Result<Result<(), Reason>> {
        let Self { job, target, link, .. } = *self;
        let mut connection = Connection::open(self.database, Purpose::Replication).await?;
        let Some(shape) = self.shape(&mut connection).await? else {
            return Ok(Err(format!("{} has been dropped", link.shape.name)));
        };
        if let Err(reason) = link.for_copy(&shape) {
            return Ok(Err(reason));
        }
        slot::publish(&mut connection, self.slot, &shape).await?;
        let reason = target.relation.source.as_ref().and_then(|source| source.state.recopy_reason());
        let mut difference = match reason {
            Some(_) => Some(Difference::from_stored(target, &*job.settled().await?, self.scratch).await?),
            None => None,
        };

        let backend = connection.column("SELECT pg_backend_pid()").await?.pop().ok_or_else(violation)?;
        let offset = tokio::select! {
            offset = self.read_table(connection, &shape.name, &mut difference) => offset?,
            blocked = self.until_blocking(&backend) => return Err(blocked?),
        };
        if let Some(difference) = difference {
            let changes = difference.apply(job).await?;
            tracing::info!(table = target.table.0, changes, "a table has been copied again");
        }
        drop(job.admit(Batch { writes: Vec::new(), offsets: vec![(target.table, PRODUCER.into(), offset)] }).await?);
        if let Some(reason) = reason {
            job.settled().await?;
            job.set_state(target.table, SourceState::Recopying { reason: reason.into(), has_copy: true }).await?;
        }
        Ok(Ok(()))
    }

    /// Reads the table in one transaction, and returns that transaction's place in the log.
    async fn read_table(
        &self,
        mut connection: Connection,
        name: &str,
        difference: &mut Option<Difference>,
    ) -> Result<Lsn> {
        let (job, table) = (self.job, self.target.table);
        let (offset, link) = self.take_snapshot(&mut connection, name).await?;
        job.set_settings(table, Vault::default().seal(&link), link.types()).await?;
        // An earlier attempt may have retyped columns too.
        let latest = job.inlet.snapshot().await?.catalog().get(table).cloned();
        for (column, sql_type) in latest.map(|table| link.retypings(&table)).unwrap_or_default() {
            job.amend(table, Command::Retype(table, column, sql_type)).await?;
        }
        job.report(table, None);
        self.read_rows(connection, &link.shape, difference).await.map(|()| offset)
    }

    /// Waits until the copy's lock, which this `backend` holds, keeps DDL upstream waiting. The application's own queries
    /// queue up behind that DDL, so the copy must then give way, for the reason that this returns.
    async fn until_blocking(&self, backend: &str) -> Result<Error> {
        let mut connection = Connection::open(self.database, Purpose::Sql).await?;
        let blocked = format!(
            "SELECT pid FROM pg_locks WHERE locktype = 'relation' AND NOT granted AND {backend} = ANY(pg_blocking_pids(pid))"
        );
        while connection.query(&blocked).await?.is_empty() {
            sleep(BLOCKING_POLL).await;
        }
        Ok(DOWN.error(format!("the copy of {} gave way to DDL upstream, and starts over", self.link.shape.name)))
    }

    async fn shape(&self, connection: &mut Connection) -> Result<Option<Shape>> {
        Ok(slot::shapes(connection, &self.link.shape.oid.to_string()).await?.pop())
    }

    /// Opens a transaction, and returns its place in the log and the link for the table as it sees it.
    async fn take_snapshot(&self, connection: &mut Connection, name: &str) -> Result<(Lsn, Link)> {
        connection.query("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
        let temporary = escape_identifier(&format!("{}_{:08x}", self.slot, rand::random::<u32>()));
        let create = format!("CREATE_REPLICATION_SLOT {temporary} TEMPORARY LOGICAL pgoutput USE_SNAPSHOT");
        let offset =
            wire::lsn(connection.query(&create).await?.first().and_then(|row| row.get(1)).ok_or_else(violation)?)?;

        // A table that has been rewritten looks empty to an older snapshot. Under this lock, it no longer can be.
        connection.query(&format!("LOCK {name} IN ACCESS SHARE MODE")).await?;
        let altered = || DOWN.error(format!("{name} was altered just as its copy began"));
        let shape =
            self.shape(connection).await?.filter(|it| it.name == name && it.publications.contains_key(self.slot));
        let link = self.link.for_copy(&shape.ok_or_else(altered)?).map_err(|_| altered())?;
        let is_named = format!("SELECT to_regclass({})::oid = {}", escape_literal(name), link.shape.oid);
        let files = link.shape.leaves().map(|(oid, leaf)| format!(" AND pg_relation_filenode({oid}) = {}", leaf.file));
        let is_intact = connection.column(&(is_named + &String::from_iter(files))).await? == ["t"];
        if is_intact { Ok((offset, link)) } else { Err(altered()) }
    }

    /// Admits the rows, or gives them to the `difference`. Their rejects replace the old ones either way.
    async fn read_rows(
        &self,
        mut connection: Connection,
        shape: &Shape,
        difference: &mut Option<Difference>,
    ) -> Result<()> {
        let columns: Vec<_> = shape.columns.iter().map(|column| escape_identifier(&column.name)).collect();
        let only = if shape.is_partitioned() { "" } else { "ONLY" };
        connection.ask(&format!("SELECT {} FROM {only} {}", columns.join(", "), shape.name)).await?;
        let mut mirror = Mirror::new(self.target.clone(), Rejects::new(self.target));
        mirror.truncate();
        while let Some(row) = connection.row().await? {
            let values = Some(wire::row(&row)?).filter(|values| values.len() == columns.len()).ok_or_else(violation)?;
            mirror.push(false, values.into_iter().map(|value| value.map_or(Value::Null, Value::Text)));
            if mirror.bytes() >= BATCH_BYTES {
                self.write(mirror.cut()?, difference).await?;
            }
        }
        self.write(mirror.cut()?, difference).await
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
