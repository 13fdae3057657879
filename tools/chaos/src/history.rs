//! The record of a run: all that clients sent and got back, and all that was done to the cluster, one JSON line each.
//!
//! It is the only thing that the load and the checker share. Every time comes from one monotonic clock in one process;
//! a call's `began` is taken before it is sent and its `ended` after the answer, so "ended before the other began"
//! is true in real time, whatever the nodes' clocks say.

use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::feeds::{Fed, Part, System};
use crate::model::{Relation, Row, Shape, ViewId};

/// Microseconds since 1970, so that evidence can be found in the nodes' logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    pub const NEVER: Self = Self(u64::MAX);

    pub fn seconds_since(self, earlier: Self) -> f64 {
        self.0.saturating_sub(earlier.0) as f64 / 1e6
    }

    pub fn plus(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_micros() as u64))
    }
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (seconds, millis) = (self.0 / 1_000_000, self.0 / 1000 % 1000);
        write!(f, "{:02}:{:02}:{:02}.{millis:03}", seconds / 3600 % 24, seconds / 60 % 60, seconds % 60)
    }
}

/// Rows of integers as text, `1,,3;4,5,6`, with NULL left empty. A long history holds tens of millions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Rows(String);

impl Rows {
    pub fn push<T: fmt::Display>(&mut self, row: impl IntoIterator<Item = Option<T>>) {
        let cells: Vec<_> =
            row.into_iter().map(|cell| cell.map(|value| value.to_string()).unwrap_or_default()).collect();
        self.0 += &cells.join(",");
        self.0.push(';');
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A cell that is no integer becomes one that no recomputation gives.
    pub fn parse(&self) -> Vec<Row> {
        let cell = |text: &str| (!text.is_empty()).then(|| text.parse().unwrap_or(i64::MIN));
        self.0.split_terminator(';').map(|row| row.split(',').map(cell).collect()).collect()
    }
}

impl FromIterator<Row> for Rows {
    fn from_iter<I: IntoIterator<Item = Row>>(rows: I) -> Self {
        let mut text = Self::default();
        rows.into_iter().for_each(|row| text.push(row));
        text
    }
}

/// How a call or a stream ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Ok,
    /// The server's own error: a SQLSTATE, or the name of a gRPC status.
    Error {
        code: String,
        message: String,
    },
    /// The connection broke.
    Lost(String),
    /// The client stopped waiting.
    TimedOut,
}

impl Outcome {
    pub fn code(&self) -> Option<&str> {
        match self {
            Self::Error { code, .. } => Some(code),
            _ => None,
        }
    }

    /// Whether the server said that nothing happened. Only `40003` leaves an error's outcome open.
    pub fn is_refusal(&self) -> bool {
        self.code().is_some_and(|code| code != "40003")
    }
}

/// One exchange with a worker over SQL.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub worker: String,
    pub began: Time,
    pub ended: Time,
    pub outcome: Outcome,
}

impl Call {
    /// When the call was acknowledged.
    pub fn acknowledged(&self) -> Time {
        if self.outcome == Outcome::Ok { self.ended } else { Time::NEVER }
    }
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{} from {} to {}: {:?}]", self.worker, self.began, self.ended, self.outcome)
    }
}

/// A statement that changes something.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Statement {
    /// Adds one to a digit that no other statement touches, in every row of a sheet of the ledger.
    /// A `doomed` one divides by zero on one of those rows.
    Increment {
        number: i64,
        doomed: bool,
    },
    /// Inserts the rows of a note, with `INSERT` or `COPY`.
    Insert {
        note: i64,
        copy: bool,
    },
    /// Deletes a note whose insertion was acknowledged.
    Delete {
        note: i64,
    },
    Create {
        view: ViewId,
        shape: Shape,
        rate_limit: Option<i64>,
        background: bool,
        elsewhere: bool,
    },
    /// Drops a view and those built on it.
    Drop {
        view: ViewId,
    },
    Flush,
    /// A transaction. If it ends in `COMMIT`, its call is that one alone: nothing may show before it.
    Block {
        change: Change,
        ending: Ending,
    },
    /// Sets the rate limit of a view to 0.
    Pause {
        view: ViewId,
    },
    /// Gives a paused view its first rate limit again.
    Resume {
        view: ViewId,
        rate_limit: i64,
    },
    /// Gives the replaced view another query. Versions are sent in order, each once.
    Replace {
        version: i64,
        shape: Shape,
        rate_limit: Option<i64>,
        background: bool,
    },
    /// A statement whose effect the model doesn't follow, such as DDL for an index or a source.
    Define {
        sql: String,
    },
}

impl Statement {
    /// Whether its success proves that the cluster can commit.
    pub fn proves_commit(&self) -> bool {
        match self {
            Self::Block { ending, .. } => *ending == Ending::Commit,
            Self::Pause { .. } | Self::Resume { .. } | Self::Define { .. } => false,
            _ => true,
        }
    }
}

/// What a transaction does.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Change {
    /// Inserts a note row by row, and takes a surplus row back to a savepoint.
    Note(i64),
    /// Makes an increment, by `UPDATE` or by `INSERT ... ON CONFLICT`.
    Increment { number: i64, upsert: bool },
}

/// How a transaction ends.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    Commit,
    Rollback,
    /// It also creates a table and a materialized view on that, which is refused, and then says `COMMIT`.
    Overreach,
    /// The client hangs up, on a whim or after an error.
    HangUp,
}

/// Relations read together: in one statement, or in one `READ ONLY` transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub call: Call,
    /// When the first answer came. The epoch was chosen by then.
    pub pinned: Time,
    pub parts: Vec<(Relation, Rows)>,
    /// What was being read when the call failed.
    pub failed_on: Option<Relation>,
}

/// A read of a table that a source feeds, in one `READ ONLY` transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FedRead {
    pub call: Call,
    pub table: Fed,
    pub part: Part,
    /// Where upstream had been told, before the call began, that each of the table's producers would go on.
    pub told: Rows,
    /// Where each would, as of the read.
    pub offsets: Rows,
    /// How many steps of each lane the rows are after.
    pub steps: Rows,
    pub rows: Rows,
}

/// A row of `seamline.views`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listed {
    pub view: ViewId,
    pub state: String,
    pub rows_scanned: Option<i64>,
    pub error: Option<String>,
}

/// Where the surges' rows are counted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SurgeRead {
    Table,
    View,
    /// The view, with `allow_stale_reads`.
    StaleView,
}

/// What copies a whole relation at one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Copier {
    /// `CREATE TABLE AS`.
    Statement,
    Backup,
    Sink,
}

/// Why a batch must be refused.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stray {
    /// It is sent on a stream that a newer one has replaced.
    Fenced,
    /// It skips offsets.
    Gap,
}

/// What a fault means for the promises about time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Harm {
    /// One node of a healthy cluster was killed.
    LoneKill,
    /// Any other kill.
    Kill,
    /// One node of a healthy cluster was paused, or hardly runs.
    LonePause,
    /// One node of a healthy cluster was cut off or lost some of its means, or a misconfigured one came.
    LoneImpairment,
    /// Any other pause.
    Pause,
    /// Any other cut or restart.
    Disruption,
    /// A worker joins or leaves a healthy cluster, which is no failure.
    Resize,
}

/// One line of a history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// `own_faults` is false if the faults come from outside, and so are missing from the history. Unless `is_timed`, the
    /// promises about time are not judged.
    Start {
        seed: u64,
        own_faults: bool,
        is_timed: bool,
    },
    /// A producer's batch, about to be sent for the first time. A row of only a key is a deletion.
    Batch {
        producer: i64,
        offset: i64,
        due: Time,
        at: Time,
        rows: Rows,
    },
    /// A stream begins, and sends every batch from an offset on.
    Opened {
        stream: u64,
        producer: i64,
        worker: String,
        from: i64,
        at: Time,
    },
    Stray {
        stream: u64,
        why: Stray,
        offset: i64,
        at: Time,
    },
    Acknowledged {
        stream: u64,
        producer: i64,
        offset: i64,
        epoch: i64,
        at: Time,
    },
    Closed {
        stream: u64,
        outcome: Outcome,
        at: Time,
    },
    Wrote {
        statement: Statement,
        call: Call,
    },
    /// A statement on this worker is about to be cancelled.
    Cancelled {
        worker: String,
        at: Time,
    },
    Read(Read),
    /// A worker has told a statement that this view trails at its epoch, and is computed for it.
    Computed {
        view: ViewId,
        worker: String,
        at: Time,
    },
    /// A look at a copy, after its making had ended in `made`. If it exists, its epoch and its rows are `found`.
    Copied {
        by: Copier,
        relation: Relation,
        made: Outcome,
        found: Option<(i64, Rows)>,
    },
    /// The insertion of a row of this `time` into the expiring table has been acknowledged.
    Expiring {
        time: Time,
        at: Time,
    },
    /// The keys in that table, each with a 0, and those in its view, each with a 1.
    ExpiryRead {
        rows: Rows,
        call: Call,
    },
    /// What a relation's one subscriber was told on one connection, through its last progress row.
    Subscribed {
        relation: Relation,
        rows: Rows,
        call: Call,
    },
    /// A lane's next step, about to be sent to Kafka or PostgreSQL. A row of only a key is a deletion.
    Step {
        system: System,
        lane: i64,
        rows: Rows,
    },
    FedRead(FedRead),
    /// What `VERIFY` found wrong with a view that was ready, and that nobody was dropping.
    Verified {
        view: ViewId,
        differences: Rows,
        call: Call,
    },
    Listing {
        views: Vec<Listed>,
        call: Call,
    },
    /// A statement that alters, truncates or fills the evolving table, or replaces the view on it.
    Evolved {
        sql: String,
        call: Call,
    },
    /// The one row of a query of that table and its views.
    EvolutionRead {
        cells: Row,
        call: Call,
    },
    /// A transfer between two tables has ended.
    Transferred {
        amount: i64,
        /// Whether it had a balance returned, which another transfer may then change.
        sees_balance: bool,
        /// Whether its last statement divides by zero.
        is_doomed: bool,
        call: Call,
    },
    /// A 0 with the two tables' totals as their view has them, and then the amount of each logged transfer.
    BooksRead {
        rows: Rows,
        call: Call,
    },
    /// This many surges have been acknowledged.
    Surged {
        count: i64,
        at: Time,
    },
    /// The `cells` of its one row are an epoch, and the count of the surges' rows at that epoch.
    SurgesRead {
        how: SurgeRead,
        cells: Row,
        call: Call,
    },
    Fault {
        what: String,
        harm: Harm,
        /// The nodes that it pauses, cuts off or impairs.
        victims: Vec<String>,
        at: Time,
    },
    Healed {
        what: String,
        at: Time,
    },
    /// A fault was seen to have the effect or the timing that it is meant to. The report counts these by `what`.
    Confirmed {
        what: String,
    },
    /// No node was failing, and every client had recovered from the last failure.
    Calm {
        from: Time,
        to: Time,
    },
    /// With all faults healed, something had to happen: each worker commits, a drain ends, the backfills finish.
    Awaited {
        goal: Goal,
        what: String,
        from: Time,
        to: Time,
        reached: bool,
    },
    /// A node was seen to hold this much memory, mapped files aside, which is more than it had before.
    Held {
        node: String,
        bytes: u64,
        /// Its `--memory`, or for a coordinator that of a worker.
        budget: u64,
        at: Time,
    },
    /// A node ended without being told to.
    Crashed {
        node: String,
        status: String,
        at: Time,
    },
}

/// What the cluster must reach by itself.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Goal {
    Service,
    /// The exit of a node, within the time that SIGTERM gives it.
    Departure,
    Backfills,
}

/// Appends events to a history file, and tells the time.
pub struct Recorder {
    file: Mutex<BufWriter<File>>,
    origin: (Instant, Time),
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        let wall = Time(0).plus(SystemTime::UNIX_EPOCH.elapsed()?);
        Ok(Self { file: Mutex::new(BufWriter::new(file)), origin: (Instant::now(), wall) })
    }

    pub fn now(&self) -> Time {
        self.origin.1.plus(self.origin.0.elapsed())
    }

    /// Panics if the disk is full: a history with holes would prove nothing.
    pub fn record(&self, event: Event) {
        let line = serde_json::to_string(&event).expect("events are plain data");
        let mut file = self.file.lock();
        writeln!(file, "{line}").and_then(|()| file.flush()).expect("writing the history");
    }
}

pub fn load(path: &Path) -> Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
    let parse = |(index, line): (usize, std::io::Result<String>)| {
        serde_json::from_str(&line?).with_context(|| format!("{}, line {}", path.display(), index + 1))
    };
    BufReader::new(file).lines().enumerate().map(parse).collect()
}
