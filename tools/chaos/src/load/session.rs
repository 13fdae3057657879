//! A SQL connection to one worker, which reconnects when it must and records each call.
//!
//! A failure to connect sends nothing, and so is not recorded.

use std::sync::Arc;
use std::time::Duration;

use futures::SinkExt;
use seamline_client::Connection;
use tokio::time::{sleep, timeout};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage, SimpleQueryRow};
use tokio_util::bytes::Bytes;

use super::{Load, Worker};
use crate::history::{Call, Change, Ending, Event, Listed, Outcome, Recorder, Rows, Statement, Time};
use crate::model::{DIGITS, SLOTS, ViewId, note_rows};

/// Longer than any pause, so that a waking worker's answer is heard.
const TIMEOUT: Duration = Duration::from_secs(30);

pub struct Session<'a> {
    pub history: &'a Arc<Recorder>,
    worker: Worker,
    connection: Option<(Client, Connection)>,
}

impl<'a> Session<'a> {
    pub fn new(load: &'a Load, worker: &Worker) -> Self {
        Self { history: &load.history, worker: worker.clone(), connection: None }
    }

    /// Whether there is a connection now.
    pub async fn connect(&mut self) -> bool {
        if self.connection.as_ref().is_none_or(|(client, _)| client.is_closed()) {
            let (history, worker) = (self.history.clone(), self.worker.name.clone());
            let note = move |notice: &str| {
                if let Some(view) = computed_view(notice) {
                    history.record(Event::Computed { view, worker: worker.clone(), at: history.now() });
                }
            };
            let attempt = timeout(Duration::from_secs(2), self.worker.target.sql_with_notices(note)).await;
            self.connection = attempt.ok().and_then(Result::ok);
        }
        self.connection.is_some()
    }

    pub fn disconnect(&mut self) {
        self.connection = None;
    }

    /// Runs SQL on the present connection, never on a new one: that would leave a transaction unnoticed.
    pub async fn query(&mut self, sql: &str) -> Result<Vec<SimpleQueryRow>, Outcome> {
        let answer = timeout(TIMEOUT, self.client()?.simple_query(sql)).await;
        let row = |message| if let SimpleQueryMessage::Row(row) = message { Some(row) } else { None };
        Ok(self.interpret(answer)?.into_iter().filter_map(row).collect())
    }

    /// As [`Self::query`], for rows of integers.
    pub async fn rows(&mut self, sql: &str) -> Result<Rows, Outcome> {
        Ok(integers(&self.query(sql).await?))
    }

    pub fn call(&self, began: Time, outcome: Outcome) -> Call {
        Call { worker: self.worker.name.clone(), began, ended: self.history.now(), outcome }
    }

    /// Sends a statement once, or returns `None` if the worker can't be reached.
    pub async fn write(&mut self, statement: Statement) -> Option<Outcome> {
        if !self.connect().await {
            return None;
        }
        Some(self.record(statement).await)
    }

    /// Sends a statement, and cancels it after a delay. The session ends, as the request may come too late and meet its next.
    pub async fn write_and_cancel(&mut self, statement: Statement, delay: Duration) -> Option<Outcome> {
        let (token, history, worker) = (self.client().ok()?.cancel_token(), self.history, self.worker.name.clone());
        let cancel = async {
            sleep(delay).await;
            history.record(Event::Cancelled { worker, at: history.now() });
            timeout(TIMEOUT, token.cancel_query(NoTls)).await
        };
        let (outcome, _) = tokio::join!(self.record(statement), cancel);
        self.disconnect();
        Some(outcome)
    }

    async fn record(&mut self, mut statement: Statement) -> Outcome {
        let began = self.history.now();
        let outcome = self.send(&statement).await.err().unwrap_or(Outcome::Ok);
        if let Statement::Define { sql } = &mut statement {
            // A source's options may hold a password.
            sql.truncate(sql.find(" WITH (").unwrap_or(sql.len()));
        }
        self.history.record(Event::Wrote { statement, call: self.call(began, outcome.clone()) });
        outcome
    }

    /// Runs a transaction, which stays open for a while before it ends. Returns whether it is known to be committed.
    pub async fn block(&mut self, change: Change, ending: Ending, dawdle: Duration) -> bool {
        if !self.connect().await {
            return false;
        }
        let began = self.history.now();
        if let Err(outcome) = self.hold(change).await {
            let statement = Statement::Block { change, ending: Ending::HangUp };
            self.history.record(Event::Wrote { statement, call: self.call(began, outcome) });
            self.disconnect();
            return false;
        }
        sleep(dawdle).await;
        let outcome = self.record(Statement::Block { change, ending }).await;
        ending == Ending::Commit && outcome == Outcome::Ok
    }

    async fn hold(&mut self, change: Change) -> Result<(), Outcome> {
        self.query("BEGIN").await?;
        match change {
            Change::Note(note) => {
                let text = note_text(note, "\t", "\n");
                let (first, others) = text.split_once('\n').expect("a note has several rows");
                let insert = format!("INSERT INTO notes VALUES ({})", first.replace('\t', ", "));
                for sql in [&insert, "SAVEPOINT s", &insert, "ROLLBACK TO s"] {
                    self.query(sql).await?;
                }
                self.copy(format!("{others}\n")).await
            }
            Change::Increment { number, upsert: false } => {
                self.send(&Statement::Increment { number, doomed: false }).await
            }
            Change::Increment { number, upsert: true } => {
                let (sheet, amount) = digit(number);
                let rows: Vec<_> = (0..SLOTS).map(|slot| format!("({sheet}, {slot}, {amount})")).collect();
                let add = "ON CONFLICT (sheet, slot) DO UPDATE SET n = ledger.n + excluded.n";
                self.query(&format!("INSERT INTO ledger VALUES {} {add}", rows.join(", "))).await.map(drop)
            }
        }
    }

    pub async fn verify(&mut self, view: ViewId) {
        if !self.connect().await {
            return;
        }
        let began = self.history.now();
        let answer = self.rows(&format!("VERIFY MATERIALIZED VIEW {view}")).await;
        let differences = answer.clone().unwrap_or_default();
        let call = self.call(began, answer.err().unwrap_or(Outcome::Ok));
        self.history.record(Event::Verified { view, differences, call });
    }

    /// Reads `seamline.views`.
    pub async fn list(&mut self) -> Option<Vec<Listed>> {
        if !self.connect().await {
            return None;
        }
        let began = self.history.now();
        let answer = self.query("SELECT name, state, rows_scanned, error FROM seamline.views").await;
        let listed = |row: &SimpleQueryRow| {
            Some(Listed {
                view: ViewId(row.get(0)?.strip_prefix('v')?.parse().ok()?),
                state: row.get(1)?.to_owned(),
                rows_scanned: row.get(2).and_then(|rows| rows.parse().ok()),
                error: row.get(3).map(str::to_owned),
            })
        };
        let views: Option<Vec<_>> = answer.as_ref().ok().map(|rows| rows.iter().filter_map(listed).collect());
        let call = self.call(began, answer.err().unwrap_or(Outcome::Ok));
        self.history.record(Event::Listing { views: views.clone().unwrap_or_default(), call });
        views
    }

    async fn send(&mut self, statement: &Statement) -> Result<(), Outcome> {
        let sql = match *statement {
            Statement::Increment { number, doomed } => {
                let (sheet, amount) = digit(number);
                let trap = if doomed { " * (slot - 2) / (slot - 2)" } else { "" };
                format!("UPDATE ledger SET n = n + {amount}{trap} WHERE sheet = {sheet}")
            }
            Statement::Insert { note, copy: true } => return self.copy(note_text(note, "\t", "\n") + "\n").await,
            Statement::Insert { note, .. } => format!("INSERT INTO notes VALUES ({})", note_text(note, ", ", "), (")),
            Statement::Delete { note } => format!("DELETE FROM notes WHERE note = {note}"),
            Statement::Create { view, shape, rate_limit, background, elsewhere } => {
                self.set_pace(rate_limit, background).await?;
                if elsewhere {
                    self.query("SET backfill_placement = 'other'").await?;
                }
                format!("CREATE MATERIALIZED VIEW {view} AS {}", shape.sql())
            }
            Statement::Drop { view } => format!("DROP MATERIALIZED VIEW IF EXISTS {view} CASCADE"),
            Statement::Flush => "FLUSH".into(),
            Statement::Block { ending: Ending::Commit, .. } => "COMMIT".into(),
            Statement::Block { ending: Ending::Rollback, .. } => "ROLLBACK".into(),
            Statement::Block { ending: Ending::Overreach, .. } => {
                let both = "CREATE TABLE unborn (n int); CREATE MATERIALIZED VIEW overreach AS SELECT n FROM unborn";
                let refusal = self.query(both).await;
                self.query("COMMIT").await?;
                return refusal.map(drop);
            }
            Statement::Block { ending: Ending::HangUp, .. } => {
                self.disconnect();
                return Ok(());
            }
            Statement::Pause { view } => format!("ALTER MATERIALIZED VIEW {view} SET backfill_rate_limit = 0"),
            Statement::Resume { view, rate_limit } => {
                format!("ALTER MATERIALIZED VIEW {view} SET backfill_rate_limit = {rate_limit}")
            }
            Statement::Replace { version, shape, rate_limit, background } => {
                self.set_pace(rate_limit, background).await?;
                let query = format!("SELECT *, {version} AS version FROM ({}) q", shape.sql());
                format!("CREATE OR REPLACE MATERIALIZED VIEW replaced AS {query}")
            }
            Statement::Define { ref sql } => format!("SET background_ddl = true; {sql}"),
        };
        self.query(&sql).await.map(drop)
    }

    async fn set_pace(&mut self, rate_limit: Option<i64>, background: bool) -> Result<(), Outcome> {
        self.query(&format!("SET background_ddl = {background}")).await?;
        // A twin of a ready view starts from that view's state, or else from its tables and the indexes that it shares.
        self.query(&format!("SET seed_views = {}", rand::random::<bool>())).await?;
        if let Some(limit) = rate_limit {
            self.query(&format!("SET backfill_rate_limit = {limit}")).await?;
        }
        Ok(())
    }

    async fn copy(&mut self, lines: String) -> Result<(), Outcome> {
        let client = self.client()?;
        let copy = async {
            let mut sink = std::pin::pin!(client.copy_in("COPY notes FROM STDIN").await?);
            sink.send(Bytes::from(lines)).await?;
            sink.finish().await
        };
        let answer = timeout(TIMEOUT, copy).await;
        self.interpret(answer).map(drop)
    }

    fn client(&self) -> Result<&Client, Outcome> {
        self.connection.as_ref().map(|(client, _)| client).ok_or(Outcome::Lost("not connected".into()))
    }

    fn interpret<T, Late>(&mut self, answer: Result<Result<T, tokio_postgres::Error>, Late>) -> Result<T, Outcome> {
        let outcome = match answer {
            Ok(Ok(value)) => return Ok(value),
            Ok(Err(error)) => match error.as_db_error() {
                Some(db) => return Err(Outcome::Error { code: db.code().code().into(), message: db.message().into() }),
                None => Outcome::Lost(error.to_string()),
            },
            Err(_) => Outcome::TimedOut,
        };
        self.disconnect();
        Err(outcome)
    }
}

pub fn integers(answer: &[SimpleQueryRow]) -> Rows {
    let mut rows = Rows::default();
    answer.iter().for_each(|row| rows.push((0..row.len()).map(|at| row.get(at))));
    rows
}

/// The sheet that an increment is made in, and what it adds.
fn digit(number: i64) -> (i64, i64) {
    (number / DIGITS, 1 << (2 * (number % DIGITS)))
}

fn note_text(note: i64, between_cells: &str, between_rows: &str) -> String {
    let line =
        |row: Vec<_>| row.into_iter().flatten().map(|n: i64| n.to_string()).collect::<Vec<_>>().join(between_cells);
    note_rows(note).into_iter().map(line).collect::<Vec<_>>().join(between_rows)
}

/// The view of which a notice says that it trails, and that the statement computes its query.
fn computed_view(notice: &str) -> Option<ViewId> {
    let (number, rest) = notice.strip_prefix("materialized view \"v")?.split_once("\" trails")?;
    number.parse().ok().filter(|_| rest.contains("computing its query")).map(ViewId)
}
