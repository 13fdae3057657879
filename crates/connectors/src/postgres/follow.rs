//! Reads a slot's log into batches of whole transactions, and tells the slot what has been committed.
//!
//! A sender decodes each change with the catalog of its time, and caches what it finds. Older releases keep such an entry though
//! DDL has outdated it before that change's commit: they go on taking a table for unpublished, or printing an enum's old label.
//! Any such DDL is followed by a copy, which waits for those transactions. So on those releases the stream is started anew at
//! each table's offset, and a table takes nothing from a sender that has decoded transactions from before its copy.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::mem::{replace, take};
use std::path::Path;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::Shared;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use seamline_core::cluster::Acknowledgement;
use seamline_core::source::SourceState;
use seamline_core::{RelationId, Result};
use tokio::sync::{Mutex, Notify, mpsc};
use tokio::time::{Instant, sleep};

use super::connection::{Connection, Purpose, Reader, Writer, within};
use super::encoding::Encoding;
use super::lag::{LagMeter, LogEnd};
use super::log::{Log, Misfit};
use super::publication::Publication;
use super::settings::Database;
use super::slot;
use super::spool::Spool;
use super::validate::Validator;
use super::wire::{self, Event, Lsn};
use crate::job::{DOWN, Job};

const BATCH_BYTES: usize = 2 << 20;
const BATCH_TIME: Duration = Duration::from_millis(50);
const CONFIRM_EVERY: Duration = Duration::from_millis(250);
/// How long the stream may be silent before the server is asked whether it is busy.
const SILENCE: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(10);
/// For each major version up to 17, the first `server_version_num` whose sender doesn't keep outdated catalog entries.
const FIRST_WITHOUT_STALE_CACHES: [u32; 5] = [130021, 140018, 150013, 160009, 170005];
/// The first `server_version_num` that can send logical messages. Earlier ones send a marker's transaction unasked.
const FIRST_WITH_MESSAGES: u32 = 140000;

/// What takes effect once all before it is committed.
enum Admitted {
    /// A batch, and the place that the slot may then move to.
    Batch(Shared<Acknowledgement>, Option<Lsn>),
    /// The tables have about all that upstream had at this time.
    CompleteAt(Instant),
}

pub struct Follow<'a, 'session> {
    pub job: &'a Job,
    pub database: &'a Database,
    pub slot: &'a str,
    pub scratch: &'a Path,
    /// That of the stream, unless it is UTF-8.
    pub encoding: Option<Encoding>,
    pub validator: &'a Mutex<Validator<'session>>,
    /// The tables that have been copied, and become readable once they are level.
    pub unready: Vec<RelationId>,
    /// Whether the slot must stay where it is, as a copy that is under way will need the log from its own start.
    pub keeps_log: bool,
    /// Locked while a transaction is admitted. To drop this then could end the generation.
    pub busy: &'a Mutex<()>,
}

impl Follow<'_, '_> {
    /// Asks for the transactions that commit at `from` or later.
    pub async fn connect(
        job: &Job,
        database: &Database,
        slot: &str,
        from: Lsn,
    ) -> Result<(Connection, Option<Encoding>)> {
        let name = escape_literal(&slot::Reader::name_for(&job.vault.known_owner().await?));
        let mut connection = Connection::open(database, Purpose::Replication).await?;
        connection.query(&format!("SET application_name = {name}")).await?;
        let has_messages = slot::server_version(&mut connection).await? >= FIRST_WITH_MESSAGES;
        let encoding = Encoding::take_over(&mut connection).await?;
        // A command of replication has no escapes with backslashes.
        let publication = escape_identifier(Publication::of(database, slot).name).replace('\'', "''");
        let name = escape_identifier(slot);
        let messages = if has_messages { ", messages 'true'" } else { "" };
        let options = format!("proto_version '1', publication_names '{publication}'{messages}");
        let start = format!("START_REPLICATION SLOT {name} LOGICAL {:X}/{:X} ({options})", from >> 32, from as u32);
        connection.query(&start).await.map(|_| (connection, encoding))
    }

    /// Goes on until a table can't.
    pub async fn run(&self, Connection { reader, writer }: Connection, log: Log) -> Result<Vec<Misfit>> {
        let (committed, level) = (AtomicU64::new(log.position()), Notify::new());
        let (writer, tables) = (Mutex::new(writer), log.tables());
        tables.iter().for_each(|&table| self.job.report_lag(table, None, None));
        let (admitted, mut unacknowledged) = mpsc::unbounded_channel::<Admitted>();
        let acknowledge = async {
            loop {
                match unacknowledged.recv().await.expect("its sender outlives it") {
                    Admitted::Batch(acknowledgement, position) => {
                        acknowledgement.await?;
                        if let Some(position) = position.filter(|_| !self.keeps_log) {
                            committed.fetch_max(position, Ordering::Relaxed);
                        }
                    }
                    Admitted::CompleteAt(at) => {
                        tables.iter().for_each(|&table| self.job.report_lag(table, Some(at.into_std()), None));
                    }
                }
            }
        };
        let make_ready = async {
            level.notified().await;
            if !self.unready.is_empty() {
                self.job.settled().await?;
            }
            for &table in &self.unready {
                self.job.set_state(table, SourceState::Ready).await?;
            }
            std::future::pending().await
        };
        tokio::select! {
            misfit = self.read(reader, &writer, log, &admitted, &level) => misfit,
            failed = acknowledge => failed,
            failed = make_ready => failed,
            never = confirm(&writer, &committed) => match never {},
        }
    }

    async fn read(
        &self,
        mut reader: Reader,
        writer: &Mutex<Writer>,
        mut log: Log,
        admitted: &mpsc::UnboundedSender<Admitted>,
        level: &Notify,
    ) -> Result<Vec<Misfit>> {
        let (mut spool, mut due) = (Spool::new(self.job, self.scratch), pin!(sleep(Duration::ZERO)));
        let row_sizes = self.job.source_writer.row_sizes();
        let (mut silence, mut has_heard, mut was_idle) = (pin!(sleep(SILENCE)), false, false);
        // The log up to just this place is admitted at once, like one transaction. The message that passes it is put off.
        let (mut held_until, mut put_off) = (None, None);
        let mut restarts = if self.has_stale_caches().await? { log.offsets_ahead() } else { BTreeSet::new() };
        let mut lag = LagMeter::new(self.log_end().await?);
        loop {
            if log.needs_marker() {
                log.expect_marker(within(TIMEOUT, self.validator.lock().await.keeper().write_marker()).await?);
            }
            if !log.in_transaction() && lag.is_due() {
                lag.aim_at(self.log_end().await?, log.position());
            }
            if !log.in_transaction() && log.is_level() && !log.has_moved() {
                level.notify_one();
                if let Some(at) = lag.take(log.position()) {
                    let _ = admitted.send(Admitted::CompleteAt(at));
                }
            }
            let may_cut = !log.in_transaction() && log.has_moved() && held_until.is_none_or(|it| it <= log.position());
            let is_due = may_cut && (held_until.is_some() || !spool.is_empty() || log.bytes() >= BATCH_BYTES);
            tokio::select! {
                biased;
                () = std::future::ready(()), if is_due => {}
                () = &mut due, if may_cut => {}
                message = async { match put_off.take() { Some(message) => Ok(message), None => reader.event().await } } => {
                    let message = in_utf8(message?, self.encoding.as_ref())?;
                    (has_heard, was_idle) = (true, false);
                    let mut event = Event::parse(&message)?;
                    if let Some(&offset) = restarts.first() && log.would_pass(&event, offset) {
                        restarts.remove(&offset);
                        reader = self.restart(offset, writer).await?;
                        continue;
                    }
                    if let Some(until) = held_until && log.position() < until && log.would_pass(&event, until) {
                        (event, put_off) = (Event::Passed(until), Some(message.clone()));
                    }
                    match event {
                        Event::Begin(_, time, _) => lag.note_commit(time),
                        Event::Passed(position) if put_off.is_none() => lag.note_keepalive(wire::sent_at(&message), position),
                        _ => {}
                    }
                    if log.is_unknown(&event) && let misfits = self.validate(&mut log).await? && !misfits.is_empty() {
                        return Ok(misfits);
                    }
                    if let misfits = log.take(event, &row_sizes)? && !misfits.is_empty() {
                        // The catalog knows better whether a new copy would help.
                        return Ok(Some(self.validate(&mut log).await?).filter(|it| !it.is_empty()).unwrap_or(misfits));
                    } else if log.in_transaction() && log.bytes() >= spool.part_bytes()
                        && let Some(harmed) = spool.push(log.cut()?).await?
                    {
                        return Ok(vec![harmed]);
                    }
                    continue;
                }
                () = &mut silence => {
                    // A server that isn't busy answers each confirmation at once. It may just have become idle, but not twice.
                    let is_idle = !take(&mut has_heard) && self.is_server_idle().await?;
                    if replace(&mut was_idle, is_idle) && is_idle {
                        return Err(DOWN.error("the replication stream has fallen silent"));
                    }
                    silence.as_mut().reset(Instant::now() + SILENCE);
                    continue;
                }
            }
            let misfits = self.validate(&mut log).await?;
            if !misfits.is_empty() {
                return Ok(misfits);
            }
            match self.batch_end(&mut log).await? {
                Ok(end) => held_until = Some(end).filter(|&end| end > log.position()),
                Err(misfits) => return Ok(misfits),
            }
            if held_until.is_some() {
                continue;
            } else if let misfits = log.settle_truncations()
                && !misfits.is_empty()
            {
                return Ok(misfits);
            }
            let last = log.cut()?;
            if let Some(harmed) = spool.prepare(&last).await? {
                return Ok(vec![harmed]);
            }
            let busy = self.busy.lock().await;
            // Until the tables are level, what has been read is still needed to check their history tokens.
            let _ = admitted.send(Admitted::Batch(spool.apply(last).await?, log.is_level().then(|| log.confirmable())));
            due.as_mut().reset(Instant::now() + BATCH_TIME);
            // A session that is ending gets the lock first. It may have left a query half done on the validator's connection.
            drop(busy);
            drop(self.busy.lock().await);
        }
    }

    async fn has_stale_caches(&self) -> Result<bool> {
        let version = within(TIMEOUT, slot::server_version(self.validator.lock().await.keeper().connection())).await?;
        let fixed = FIRST_WITHOUT_STALE_CACHES.into_iter().find(|fixed| fixed / 10_000 >= version / 10_000);
        Ok(fixed.is_some_and(|fixed| version < fixed))
    }

    /// Replaces the stream by that of a new sender, which begins at `from`.
    async fn restart(&self, from: Lsn, writer: &Mutex<Writer>) -> Result<Reader> {
        within(TIMEOUT, self.validator.lock().await.keeper().end_sender()).await?;
        let (connection, _) = within(TIMEOUT, Self::connect(self.job, self.database, self.slot, from)).await?;
        *writer.lock().await = connection.writer;
        Ok(connection.reader)
    }

    async fn log_end(&self) -> Result<LogEnd> {
        within(TIMEOUT, self.validator.lock().await.keeper().log_end()).await
    }

    async fn is_server_idle(&self) -> Result<bool> {
        within(TIMEOUT, self.validator.lock().await.keeper().is_sender_idle()).await
    }

    async fn batch_end(&self, log: &mut Log) -> Result<Result<Lsn, Vec<Misfit>>> {
        let mut validator = self.validator.lock().await;
        validator.batch_end(log.position()).await.inspect(|_| log.relink(validator.links()))
    }

    /// Checks all that the log has brought so far against upstream's catalog.
    async fn validate(&self, log: &mut Log) -> Result<Vec<Misfit>> {
        let mut validator = self.validator.lock().await;
        let misfits = validator.check(&log.take_evidence()).await?;
        log.relink(validator.links());
        Ok(misfits)
    }
}

/// A message of a stream that has this `encoding`, or else UTF-8.
pub fn in_utf8(message: Bytes, encoding: Option<&Encoding>) -> Result<Bytes> {
    let recoded = encoding.map(|it| wire::recoded(&message, |bytes| it.decode(bytes))).transpose()?;
    Ok(recoded.map_or(message, Into::into))
}

/// If the connection is broken, that is for its reader to find, between transactions.
async fn confirm(writer: &Mutex<Writer>, committed: &AtomicU64) -> Infallible {
    loop {
        let _ = writer.lock().await.confirm(committed.load(Ordering::Relaxed)).await;
        sleep(CONFIRM_EVERY).await;
    }
}
