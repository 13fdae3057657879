//! What Seamline keeps in a database: one slot, and one publication of the same name, unless the user has named another.
//!
//! They are changed only over the connection that holds an advisory lock, which a newer session takes by ending the
//! older one's connection. A session looks at the cluster only once it has the lock. So a worker that was paused, and
//! wakes with old ideas, has no connection left to act on them with.

use std::collections::BTreeSet;
use std::time::Duration;

use postgres_protocol::escape::{escape_identifier, escape_literal};
use seamline_core::Result;
use tokio::time::{Instant, sleep};

use super::connection::{Connection, INSUFFICIENT_PRIVILEGE, LOCK_NOT_AVAILABLE, Purpose};
use super::lag::LogEnd;
use super::position::Server;
use super::publication::Publication;
use super::settings::Database;
use super::shape::Shape;
use super::wire::{self, Lsn, violation};
use crate::job::DOWN;
use crate::ownership::tag;

/// Begins the name of a [`Reader`].
pub const READER: &str = "seamline reader ";
const POLL: Duration = Duration::from_millis(20);
/// How long taking a table out of the publication waits for its lock. The other tables wait for as long.
const UNPUBLISH_WAIT: Duration = Duration::from_millis(20);
/// How long publishing a table waits for its lock, and other copies with it. Autovacuum gives way within this time.
const PUBLISH_WAIT: Duration = Duration::from_secs(3);
/// How long dropping the publication waits for a transaction that writes. Its look at the publication takes microseconds.
const WRITERS_WAIT: Duration = Duration::from_secs(1);
/// The errors for a table that is hidden from this user, gone or renamed, or whose name has no form in UTF-8.
const OUT_OF_REACH: &[&str] = &["42501", "42P01", "42704", "3F000", "22P05"];

/// The connection that holds a slot's lock.
pub struct Keeper {
    connection: Connection,
    literal: String,
    identifier: String,
}

impl Keeper {
    pub async fn take_over(database: &Database, slot: &str) -> Result<Self> {
        let (mut connection, literal) = (Connection::open(database, Purpose::Sql).await?, escape_literal(slot));
        let key = format!("(hashtextextended({literal}, 0) & x'7fffffffffffffff'::int8)");
        let holders = format!(
            "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 1
                AND (classid::int8 << 32 | objid::int8) = {key}"
        );
        while connection.column(&format!("SELECT pg_try_advisory_lock({key})")).await? != ["t"] {
            connection.query_as_login_role(&holders).await?;
            sleep(POLL).await;
        }
        Ok(Self { connection, literal, identifier: escape_identifier(slot) })
    }

    /// The connection, for questions about the database.
    pub fn connection(&mut self) -> &mut Connection {
        &mut self.connection
    }

    /// Ends the connections that still use the slot, or belong to a copy.
    pub async fn evict(&mut self) -> Result<()> {
        let users = format!(
            "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots
                WHERE starts_with(slot_name, {0}) AND active_pid IS NOT NULL
            UNION ALL SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = {0} AND usename = session_user",
            self.literal
        );
        self.repeat_until_empty(&users).await
    }

    /// Ends the process that sends the slot's log.
    pub async fn end_sender(&mut self) -> Result<()> {
        let sender = format!(
            "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = {} AND active",
            self.literal
        );
        self.repeat_until_empty(&sender).await
    }

    async fn repeat_until_empty(&mut self, sql: &str) -> Result<()> {
        while !self.connection.query_as_login_role(sql).await?.is_empty() {
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Where the slot's log begins, unless it is gone.
    pub async fn position(&mut self) -> Result<Option<Lsn>> {
        let sql = format!(
            "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = {}
                AND confirmed_flush_lsn IS NOT NULL AND wal_status IS DISTINCT FROM 'lost'",
            self.literal
        );
        self.connection.column(&sql).await?.first().map(|text| wire::lsn(text)).transpose()
    }

    /// Whether the process that sends the slot's log is gone, or waits for more log or for its client.
    pub async fn is_sender_idle(&mut self) -> Result<bool> {
        let busy = format!(
            "SELECT FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
                WHERE slot_name = {} AND coalesce(wait_event_type, '') NOT IN ('Client', 'Activity')",
            self.literal
        );
        Ok(self.connection.query_as_login_role(&busy).await?.is_empty())
    }

    /// Has the log flushed up to `place`, so that the slot's reader soon passes it: a transaction with an id has its commit flushed.
    pub async fn flush(&mut self, place: Lsn) -> Result<()> {
        let sql = format!(
            "SET LOCAL synchronous_commit = local; SELECT txid_current() WHERE pg_current_wal_flush_lsn() - '0/0' < {place}"
        );
        self.connection.query(&sql).await.map(drop)
    }

    /// Writes a [marker](super::position), and returns its transaction's id. Every user may, unless that right has been revoked.
    pub async fn write_marker(&mut self) -> Result<Option<u32>> {
        let sql = "SET LOCAL synchronous_commit = local;
            SELECT txid_current() & 4294967295 FROM pg_logical_emit_message(true, 'seamline', '')";
        let rows = self.connection.query_unless(sql, &[INSUFFICIENT_PRIVILEGE.as_str()]).await?;
        rows.map(|rows| rows.concat().concat().parse().map_err(|_| violation())).transpose()
    }

    /// Where the flushed log ends now.
    pub async fn log_end(&mut self) -> Result<LogEnd> {
        let sql = format!(
            "SELECT (extract(epoch FROM now() - '2000-01-01') * 1e6)::int8, flushed,
                (flushed - '0/0') % current_setting('wal_block_size')::int = 0 AND EXISTS (
                    SELECT FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
                    WHERE slot_name = {} AND wait_event IN ('WalSenderWaitForWAL', 'WalSenderWaitForWal'))
                FROM pg_current_wal_flush_lsn() flushed",
            self.literal
        );
        let asked_at = Instant::now();
        let [time, place, is_sent] = &self.connection.query_as_login_role(&sql).await?.concat()[..] else {
            return Err(violation());
        };
        Ok(LogEnd {
            asked_at,
            server_time: time.parse().map_err(|_| violation())?,
            place: wire::lsn(place)?,
            is_sent: is_sent == "t",
        })
    }

    /// Drops the slot and its publication, and returns whether nothing is left. A write lists its table's publications without a
    /// lock, and fails if one of them is then gone. So one that can't be emptied yet is only set aside, for a later call to drop.
    pub async fn remove(&mut self) -> Result<bool> {
        let literal = &self.literal;
        let slot =
            format!("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = {literal}");
        self.connection.query(&slot).await?;
        let publications =
            format!("SELECT pubname, oid FROM pg_publication WHERE pubname IN ({literal}, {literal} || '_' || oid)");
        let mut is_done = true;
        for [name, oid] in self.connection.query(&publications).await?.concat().as_chunks().0 {
            let identifier = escape_identifier(name);
            if self.empty_publication(name).await? {
                self.await_writers().await?;
                self.connection.query(&format!("DROP PUBLICATION IF EXISTS {identifier}")).await?;
                continue;
            }
            is_done = false;
            if identifier == self.identifier {
                // One that publishes nothing doesn't make PostgreSQL refuse the updates of a table without a key.
                let (alter, aside) =
                    (format!("ALTER PUBLICATION {identifier}"), escape_identifier(&format!("{name}_{oid}")));
                self.connection.query(&format!("{alter} SET (publish = ''); {alter} RENAME TO {aside}")).await?;
            }
        }
        Ok(is_done)
    }

    /// Takes all tables within this user's reach out of a publication, but for those that are locked. Returns whether none was.
    async fn empty_publication(&mut self, publication: &str) -> Result<bool> {
        let names = format!(
            "SELECT prrelid::regclass FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = {}",
            escape_literal(publication)
        );
        let (identifier, wait, mut is_done) = (escape_identifier(publication), UNPUBLISH_WAIT.as_millis(), true);
        for name in self.connection.query_unless(&names, OUT_OF_REACH).await?.unwrap_or_default().concat() {
            let sql = format!("SET LOCAL lock_timeout = {wait}; ALTER PUBLICATION {identifier} DROP TABLE ONLY {name}");
            match self.connection.query_unless(&sql, OUT_OF_REACH).await {
                Err(error) if error.state.as_str() == LOCK_NOT_AVAILABLE => {
                    self.connection.row().await?;
                    is_done = false;
                }
                outcome => drop(outcome?),
            }
        }
        Ok(is_done)
    }

    /// Waits for the writes that may have listed a publication before it was emptied.
    async fn await_writers(&mut self) -> Result<()> {
        let writers = "SELECT virtualtransaction FROM pg_locks JOIN pg_database d ON d.oid = database
            WHERE datname = current_database() AND mode = 'RowExclusiveLock'";
        let (earlier, began) = (BTreeSet::from_iter(self.connection.column(writers).await?), Instant::now());
        while began.elapsed() < WRITERS_WAIT
            && self.connection.column(writers).await?.iter().any(|writer| earlier.contains(writer))
        {
            sleep(POLL).await;
        }
        Ok(())
    }

    /// The publication comes first, as the slot's log can't be read from a time before it.
    pub async fn create(&mut self, publication: Publication<'_>) -> Result<()> {
        if publication.is_own {
            self.connection.query(&format!("CREATE PUBLICATION {}", self.identifier)).await?;
        }
        let slot = format!("SELECT pg_create_logical_replication_slot({}, 'pgoutput')", self.literal);
        self.connection.query(&slot).await.map(drop)
    }

    /// Has standbys keep a copy of the slot, which must not be in use, so that it outlasts a failover. That takes PostgreSQL 17.
    pub async fn allow_failover(&mut self, database: &Database) -> Result<()> {
        let flag = format!(
            "SELECT to_jsonb(it) ->> 'failover' FROM pg_replication_slots it WHERE slot_name = {}",
            self.literal
        );
        if self.connection.column(&flag).await? == ["false"] {
            let alter = format!("ALTER_REPLICATION_SLOT {} (FAILOVER true)", self.identifier);
            Connection::open(database, Purpose::Replication).await?.query(&alter).await?;
        }
        Ok(())
    }

    /// The tables whose OIDs this SQL lists, and the end of the log at the snapshot that they are read in.
    pub async fn shapes_with_log_end(&mut self, oids: &str) -> Result<(Vec<Shape>, Lsn)> {
        let shapes = Shape::query(oids);
        // The join's outer side runs first.
        let sql = format!("SELECT * FROM pg_current_wal_insert_lsn() log_end LEFT JOIN ({shapes}) shapes ON true");
        let rows = self.connection.query(&sql).await?;
        let log_end = wire::lsn(rows.first().and_then(|row| row.first()).ok_or_else(violation)?)?;
        let shapes = rows.iter().filter_map(|row| row.get(1)).filter(|shape| !shape.is_empty());
        Ok((shapes.map(|shape| parse_shape(shape)).collect::<Result<_>>()?, log_end))
    }

    /// Takes all other tables than these out of the publication, but for those that are locked. Returns whether none was.
    pub async fn publish_only(&mut self, oids: &BTreeSet<u32>) -> Result<bool> {
        let mut is_done = true;
        for other in shapes(&mut self.connection, &published(&self.literal))
            .await?
            .iter()
            .filter(|shape| !oids.contains(&shape.oid))
        {
            let sql = format!("ALTER PUBLICATION {} DROP TABLE ONLY {}", self.identifier, other.name);
            is_done &= self.connection.run_unless_locked(&sql, UNPUBLISH_WAIT).await?;
        }
        Ok(is_done)
    }
}

/// The connection that reads a slot's log.
pub struct Reader {
    /// The position that has been confirmed to the slot.
    pub confirmed: Lsn,
    /// Its `application_name`.
    name: String,
}

impl Reader {
    /// The one that reads `slot` now, if any. This disturbs nobody.
    pub async fn of(database: &Database, slot: &str) -> Result<Option<Self>> {
        let sql = format!(
            "SELECT confirmed_flush_lsn, coalesce(application_name, '')
                FROM pg_replication_slots LEFT JOIN pg_stat_activity ON pid = active_pid
                WHERE slot_name = {} AND active AND confirmed_flush_lsn IS NOT NULL",
            escape_literal(slot)
        );
        let rows = Connection::open(database, Purpose::Sql).await?.query(&sql).await?;
        let Some([confirmed, name]) = rows.first().map(Vec::as_slice) else { return Ok(None) };
        Ok(Some(Self { confirmed: wire::lsn(confirmed)?, name: name.clone() }))
    }

    /// What the readers of this `owner` call themselves.
    pub fn name_for(owner: &str) -> String {
        format!("{READER}{}", tag(owner))
    }

    /// Whether it says that it is another cluster's.
    pub fn is_of_another_than(&self, owner: &str) -> bool {
        self.name.starts_with(READER) && self.name != Self::name_for(owner)
    }
}

/// Adds a table to a slot's publication. That loses nobody anything, and so needs no lock.
pub async fn publish(connection: &mut Connection, slot: &str, table: &Shape) -> Result<()> {
    let add = format!("ALTER PUBLICATION {} ADD TABLE ONLY {}", escape_identifier(slot), table.name);
    let is_published = connection.column(&published(&escape_literal(slot))).await?.contains(&table.oid.to_string());
    match is_published || connection.run_unless_locked(&add, PUBLISH_WAIT).await? {
        true => Ok(()),
        false => Err(DOWN.error(format!("{} is locked upstream, and can't be published yet", table.name))),
    }
}

/// The server's `server_version_num`.
pub async fn server_version(connection: &mut Connection) -> Result<u32> {
    let version = connection.column("SELECT current_setting('server_version_num')").await?;
    version.concat().parse().map_err(|_| violation())
}

/// The server as it is now.
pub async fn server(connection: &mut Connection) -> Result<Server> {
    let sql = "SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::int8, pg_current_wal_insert_lsn()";
    let [start, end] = <[String; 2]>::try_from(connection.query(sql).await?.concat()).map_err(|_| violation())?;
    Ok(Server { start: start.parse().map_err(|_| violation())?, log_end: wire::lsn(&end)? })
}

/// The shapes of the tables whose OIDs this SQL lists.
pub async fn shapes(connection: &mut Connection, oids: &str) -> Result<Vec<Shape>> {
    let shapes = connection.column(&Shape::query(oids)).await?;
    shapes.iter().map(|shape| parse_shape(shape)).collect()
}

fn parse_shape(json: &str) -> Result<Shape> {
    serde_json::from_str(json).map_err(|_| violation())
}

fn published(literal: &str) -> String {
    format!(
        "SELECT prrelid FROM pg_publication_rel r JOIN pg_publication p ON p.oid = r.prpubid
            WHERE pubname = {literal} AND pubinsert AND pubupdate AND pubdelete AND pubtruncate"
    )
}
