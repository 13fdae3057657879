//! A transaction's mode, its savepoints and its snapshot.
//!
//! One that only reads can have all its statements read one pinned commit. Changes are [`Held`] until the end. Where some are
//! committed earlier, as by a `FLUSH` in a string, the transaction counts those, and is never reported as rolled back.
//!
//! As in PostgreSQL, every statement is in a transaction. Outside a block, that is an implicit one, which lasts for one
//! request: a string of statements, or a pipeline up to its `Sync`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use seamline_core::cluster::Snapshot;
use seamline_core::{Epoch, Error, Result, SqlState};
use seamline_sql::{Control, Parsed, TransactionMode};
use tokio::time::Instant;

use super::Block;
use super::held::Held;
use super::pin::Pin;
use super::settings::{Settings, on_or_off};

const INVALID_SAVEPOINT: SqlState = SqlState::new("3B001");
const READ_ONLY_TRANSACTION: SqlState = SqlState::new("25006");

/// The least and the most time for which rows are reserved. Others may wait that long for a transaction that never comes back.
const MIN_RESERVATION: Duration = Duration::from_secs(1);
const MAX_RESERVATION: Duration = Duration::from_secs(60);

/// For how long after its first conflict a transaction is tried again.
const RETRY_TIME: Duration = Duration::from_secs(10);
/// Up to so many restarts, one whose rows others have changed goes on after that time. Its rows are reserved from its second conflict,
/// and it then waits its turn, however long that takes.
const RESTARTS: u32 = 16;

pub struct Transaction {
    pub block: Block,
    pub started_at: SystemTime,
    began: Instant,
    now: Option<SystemTime>,
    pub read_only: bool,
    /// One of [`TransactionMode::ISOLATION_LEVELS`].
    pub isolation: &'static str,
    /// Whether any statement has run in it.
    pub has_statements: bool,
    /// The statements that took effect, or may have.
    pub applied: usize,
    /// The files that it has written, which another attempt would find in its way.
    pub exports: usize,
    /// How often it has been run again after a conflict.
    pub restarts: u32,
    attempt_began: Instant,
    /// Whether the rows' owners have refused this attempt.
    pub has_lost_vote: bool,
    /// The first that any attempt has read.
    pub first_epoch: Option<Epoch>,
    /// What a rollback restores.
    pub settings_before: Arc<Settings>,
    pub pin: Option<Pin>,
    pub held: Held,
    pub savepoints: Vec<Savepoint>,
    /// How many savepoints it has made, with those that are gone. This dates its cursors and portals.
    pub savepoints_made: usize,
}

/// How a block stood.
pub struct Savepoint {
    name: String,
    /// [`Transaction::savepoints_made`], just after it was made.
    pub number: usize,
    applied: usize,
    read_only: bool,
    settings: Arc<Settings>,
}

/// How a transaction stood when it held no changes.
pub struct Restart {
    pub block: Block,
    first_conflict: Option<Instant>,
    is_pinned: bool,
    exports: usize,
    applied: usize,
    read_only: bool,
    settings: Arc<Settings>,
}

impl Restart {
    /// Whether a restart undoes a statement. It doesn't undo what was done to cursors, savepoints or prepared statements.
    pub fn undoes(statement: &Parsed) -> bool {
        statement.tag() != "DECLARE CURSOR"
            && matches!(statement.control(), None | Some(Control::Set { .. } | Control::Show(_) | Control::Begin(_)))
    }
}

impl Transaction {
    pub fn implicit(settings: &Arc<Settings>) -> Self {
        Self {
            block: Block::Outside,
            started_at: SystemTime::now(),
            began: Instant::now(),
            now: None,
            read_only: settings.default_read_only(),
            isolation: settings.default_isolation(),
            has_statements: false,
            applied: 0,
            exports: 0,
            restarts: 0,
            attempt_began: Instant::now(),
            has_lost_vote: false,
            first_epoch: None,
            settings_before: settings.clone(),
            pin: None,
            held: Held::default(),
            savepoints: Vec::new(),
            savepoints_made: 0,
        }
    }

    /// What `now()` gives in its writes: when it began, unless a commit shows that this worker's clock is behind. Rows
    /// that were stamped by such a clock would expire too soon.
    pub fn now(&mut self, snapshot: &dyn Snapshot) -> SystemTime {
        self.first_epoch.get_or_insert(snapshot.epoch());
        *self.now.get_or_insert_with(|| self.started_at.max(snapshot.confirmed_time() - self.began.elapsed()))
    }

    /// Whether all its statements read one commit. For a string, see [`super::isolation`].
    pub fn reads_one_epoch(&self) -> bool {
        match self.block {
            Block::Open => self.read_only || self.is_isolated(),
            Block::Outside => self.pin.is_some(),
            Block::Failed => false,
        }
    }

    /// Lets go of a string's epoch at a commit, after which its statements are a transaction of their own. One that still
    /// holds its reads has not ended, and keeps their epoch.
    pub fn unpin_string(&mut self) {
        if self.block == Block::Outside && !self.held.has_read {
            self.pin = None;
        }
    }

    /// The settings that show its mode, by name. A block that only reads gets a higher level than it may have asked for.
    pub fn settings(&self) -> BTreeMap<&'static str, &'static str> {
        let isolation = if self.reads_one_epoch() && !self.is_isolated() { "repeatable read" } else { self.isolation };
        BTreeMap::from([("transaction_isolation", isolation), ("transaction_read_only", on_or_off(self.read_only))])
    }

    /// Whether it must be serializable. The two higher levels differ only in [one case](Self::checks_creations).
    pub fn is_isolated(&self) -> bool {
        matches!(self.isolation, "repeatable read" | "serializable")
    }

    /// Whether its reads are checked even if it only creates relations. Others may have acted on the absence of those since
    /// it read, as by `DROP TABLE IF EXISTS`. `REPEATABLE READ` allows that, so it can copy a table that never stops changing.
    pub fn checks_creations(&self) -> bool {
        self.isolation == "serializable"
    }

    pub fn set_mode(&mut self, TransactionMode { read_only, isolation }: TransactionMode) -> Result<()> {
        let (read_only, isolation) = (read_only.unwrap_or(self.read_only), isolation.unwrap_or(self.isolation));
        let has_queried = self.now.is_some();
        if has_queried && isolation != self.isolation || self.pin.is_some() && read_only != self.read_only {
            return Err(SqlState::ACTIVE_TRANSACTION.error("a transaction's mode must be set before any query"));
        }
        (self.read_only, self.isolation) = (read_only, isolation);
        Ok(())
    }

    pub fn save(&mut self, name: &str, settings: Arc<Settings>) {
        self.savepoints_made += 1;
        self.savepoints.push(Savepoint {
            name: name.into(),
            number: self.savepoints_made,
            applied: self.applied,
            read_only: self.read_only,
            settings,
        });
    }

    fn savepoint(&self, name: &str) -> Result<usize> {
        let place = self.savepoints.iter().rposition(|savepoint| savepoint.name == name);
        place.ok_or_else(|| INVALID_SAVEPOINT.error(format!("savepoint \"{name}\" does not exist")))
    }

    pub fn release(&mut self, name: &str) -> Result<()> {
        let place = self.savepoint(name)?;
        self.restore_read_only(self.savepoints[place].read_only);
        self.savepoints.truncate(place);
        Ok(())
    }

    fn restore_read_only(&mut self, read_only: bool) {
        self.read_only = read_only;
        if !self.reads_one_epoch() {
            self.pin = None;
        }
    }

    /// Returns the settings as they were then.
    pub fn roll_back_to(&mut self, name: &str) -> Result<Arc<Settings>> {
        self.savepoints.truncate(self.savepoint(name)? + 1);
        let savepoint = self.savepoints.last().expect("just found");
        if let Some(not_undone) = self.not_undone().filter(|_| self.applied > savepoint.applied) {
            return Err(SqlState::NOT_SUPPORTED.error(format!("cannot roll back: {not_undone}")));
        }
        self.held.roll_back_to(savepoint.number);
        let settings = savepoint.settings.clone();
        self.block = Block::Open;
        self.restore_read_only(savepoint.read_only);
        Ok(settings)
    }

    /// How it stands, unless it holds changes or reads.
    pub fn restart_point(&self, settings: Arc<Settings>) -> Option<Restart> {
        self.held.is_blank().then_some(Restart {
            block: self.block,
            first_conflict: None,
            is_pinned: self.pin.is_some(),
            exports: self.exports,
            applied: self.applied,
            read_only: self.read_only,
            settings,
        })
    }

    /// Goes back to `start` after a conflict, and returns the settings as they were then; unless it has committed or exported
    /// something since, or has tried for long enough.
    pub fn restart(&mut self, start: &mut Restart) -> Option<Arc<Settings>> {
        let goes_on = start.first_conflict.get_or_insert_with(Instant::now).elapsed() < RETRY_TIME
            || self.has_lost_vote && self.restarts < RESTARTS;
        (goes_on && self.applied == start.applied && self.exports == start.exports).then(|| {
            (self.block, self.read_only, self.held) = (start.block, start.read_only, Held::default());
            self.pin.take_if(|_| !start.is_pinned);
            (self.restarts, self.attempt_began, self.has_lost_vote) = (self.restarts + 1, Instant::now(), false);
            start.settings.clone()
        })
    }

    /// Ample time for another attempt like this one, unless this is its first.
    pub fn time_for_restart(&self) -> Option<Duration> {
        (self.restarts > 0).then(|| (MIN_RESERVATION + 2 * self.attempt_began.elapsed()).min(MAX_RESERVATION))
    }

    /// Refuses a statement that changes something, if this transaction can't.
    pub fn allow_write(&self, tag: &str) -> Result<()> {
        if self.read_only {
            return Err(READ_ONLY_TRANSACTION.error(format!("cannot execute {tag} in a read-only transaction")));
        }
        if self.is_isolated() && self.block == Block::Open {
            let reason = "such a block only reads; send the statements as one query string, without BEGIN";
            let message = format!("cannot execute {tag} in a REPEATABLE READ or SERIALIZABLE transaction: {reason}");
            return Err(SqlState::NOT_SUPPORTED.error(message));
        }
        Ok(())
    }

    /// What a client that expects a rollback must be told, if anything.
    pub fn not_undone(&self) -> Option<String> {
        let statements = match self.applied {
            0 => return None,
            1 => "1 earlier statement of this transaction is".into(),
            n => format!("{n} earlier statements of this transaction are"),
        };
        Some(format!("{statements} already committed, and not undone"))
    }
}

/// What an error becomes once its statement's change is committed, since all codes but one say that nothing happened.
pub fn after_commit(error: Error) -> Error {
    SqlState::OUTCOME_UNKNOWN.error(format!("{}; but the statement's change has been committed", error.message))
}

/// The same for a wait for a rebuild that is committed. One that has failed gives its own reason.
pub fn unless_refused(error: Error) -> Error {
    if [SqlState::REFUSED, SqlState::NOT_READY].contains(&error.state) { error } else { after_commit(error) }
}
