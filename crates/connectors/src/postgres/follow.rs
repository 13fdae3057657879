//! Reads a slot's log into batches of whole transactions, and tells the slot what has been committed.

use std::convert::Infallible;
use std::mem::{replace, take};
use std::path::Path;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::Shared;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use seamline_core::cluster::Acknowledgement;
use seamline_core::source::SourceState;
use seamline_core::{RelationId, Result};
use tokio::sync::{Mutex, Notify, mpsc};
use tokio::time::{Instant, sleep};

use super::connection::{Connection, Purpose, Reader, Writer, within};
use super::encoding::Encoding;
use super::log::{Log, Misfit};
use super::settings::Database;
use super::spool::Spool;
use super::validate::Validator;
use super::wire::{self, Event, Lsn};
use crate::job::{DOWN, Job};

const BATCH_BYTES: usize = 2 << 20;
const BATCH_TIME: Duration = Duration::from_millis(50);
const CONFIRM_EVERY: Duration = Duration::from_millis(250);
/// How long the stream may be silent before the server is asked whether it is busy.
const SILENCE: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(10);

/// A batch that has been admitted, and the place that the slot may move to once it is committed.
type Admitted = (Shared<Acknowledgement>, Option<Lsn>);

pub struct Follow<'a, 'session> {
    pub job: &'a Job,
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
    /// Asks for the log from where it is needed.
    pub async fn connect(database: &Database, slot: &str, log: &Log) -> Result<(Connection, Option<Encoding>)> {
        let mut connection = Connection::open(database, Purpose::Replication).await?;
        let encoding = Encoding::take_over(&mut connection).await?;
        let (from, name, publication) = (log.position(), escape_identifier(slot), escape_literal(slot));
        let options = format!("proto_version '1', publication_names {publication}");
        let start = format!("START_REPLICATION SLOT {name} LOGICAL {:X}/{:X} ({options})", from >> 32, from as u32);
        connection.query(&start).await.map(|_| (connection, encoding))
    }

    /// Goes on until a table can't.
    pub async fn run(&self, Connection { reader, writer }: Connection, log: Log) -> Result<Vec<Misfit>> {
        let (committed, level) = (AtomicU64::new(log.position()), Notify::new());
        let (admitted, mut unacknowledged) = mpsc::unbounded_channel::<Admitted>();
        let acknowledge = async {
            loop {
                let (acknowledgement, position) = unacknowledged.recv().await.expect("its sender outlives it");
                acknowledgement.await?;
                if let Some(position) = position.filter(|_| !self.keeps_log) {
                    committed.store(position, Ordering::Relaxed);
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
            misfit = self.read(reader, log, &admitted, &level) => misfit,
            failed = acknowledge => failed,
            failed = make_ready => failed,
            never = confirm(writer, &committed) => match never {},
        }
    }

    async fn read(
        &self,
        mut reader: Reader,
        mut log: Log,
        admitted: &mpsc::UnboundedSender<Admitted>,
        level: &Notify,
    ) -> Result<Vec<Misfit>> {
        let (mut spool, mut due) = (Spool::new(self.job, self.scratch), pin!(sleep(Duration::ZERO)));
        let row_sizes = self.job.inlet.row_sizes();
        let (mut silence, mut has_heard, mut was_idle) = (pin!(sleep(SILENCE)), false, false);
        // The log up to this place is admitted at once, like one transaction.
        let mut held_until = None;
        loop {
            if !log.in_transaction() && log.is_level() && !log.has_moved() {
                level.notify_one();
            }
            let may_cut = !log.in_transaction() && log.has_moved() && held_until.is_none_or(|it| it <= log.position());
            let is_due = may_cut && (!spool.is_empty() || log.bytes() >= BATCH_BYTES);
            tokio::select! {
                biased;
                () = std::future::ready(()), if is_due => {}
                () = &mut due, if may_cut => {}
                message = reader.event() => {
                    let (message, encoding) = (message?, self.encoding.as_ref());
                    let recoded = encoding.map(|it| wire::recoded(&message, |bytes| it.decode(bytes))).transpose()?;
                    let message = recoded.map_or(message, Into::into);
                    (has_heard, was_idle) = (true, false);
                    let event = Event::parse(&message)?;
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
            // Only once for a batch, or else frequent truncations could keep it from ending.
            if let (None, Some(from)) = (held_until.take(), log.whole_from()) {
                held_until = Some(from.min(within(PATIENCE, self.validator.lock().await.keeper().flush()).await?));
                continue;
            }
            let last = log.cut()?;
            if let Some(harmed) = spool.prepare(&last).await? {
                return Ok(vec![harmed]);
            }
            let _busy = self.busy.lock().await;
            // Until the tables are level, what has been read is still needed to check their witnesses.
            let _ = admitted.send((spool.apply(last).await?, log.is_level().then(|| log.position())));
            due.as_mut().reset(Instant::now() + BATCH_TIME);
        }
    }

    async fn is_server_idle(&self) -> Result<bool> {
        within(PATIENCE, self.validator.lock().await.keeper().is_sender_idle()).await
    }

    /// Checks all that the log has brought so far against upstream's catalog.
    async fn validate(&self, log: &mut Log) -> Result<Vec<Misfit>> {
        let mut validator = self.validator.lock().await;
        let misfits = validator.check(&log.take_evidence()).await?;
        log.relink(validator.links());
        Ok(misfits)
    }
}

/// If the connection is broken, that is for its reader to find, between transactions.
async fn confirm(mut writer: Writer, committed: &AtomicU64) -> Infallible {
    loop {
        let _ = writer.confirm(committed.load(Ordering::Relaxed)).await;
        sleep(CONFIRM_EVERY).await;
    }
}
