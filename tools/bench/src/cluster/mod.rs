//! The cluster from outside: its workers' SQL and Flight ports, and one of our own if none is given.

mod cores;
mod health;
mod local;
mod processes;
mod producer;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
pub use cores::Cores;
use health::{Health, Silent};
pub use local::{Local, Size};
pub(crate) use processes::{Node, Processes};
pub(crate) use producer::{Producer, Progress};
use seamline_client::Target;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, SimpleQueryMessage, SimpleQueryRow};

/// How long a cluster may be unable to serve before the benchmark gives up on it.
const OUTAGE: Duration = Duration::from_secs(120);
const RETRY: Duration = Duration::from_millis(50);

/// The workers of a cluster.
#[derive(Clone)]
pub struct Cluster {
    workers: Vec<Target>,
    /// One for each worker, or none.
    health: Vec<Health>,
    processes: Option<Arc<Processes>>,
}

impl Cluster {
    /// Asks the worker at a PostgreSQL URL for the addresses of all.
    pub async fn discover(url: &str) -> Result<Self> {
        let given = Target::parse(url)?;
        let client = given.sql().await.with_context(|| format!("can't connect to {given}"))?;
        let query = "SELECT sql_address, flight_address FROM seamline.nodes WHERE role = 'worker' AND partitions > 0 ORDER BY name";
        let mut workers = Vec::new();
        for row in rows(&client, query).await? {
            workers.push(given.sibling(text(&row, 0)?, text(&row, 1)?)?);
        }
        ensure!(!workers.is_empty(), "the cluster at {given} has no workers");
        Ok(Self { workers, health: Vec::new(), processes: None })
    }

    /// The same, with clients that move on from a worker that falls silent.
    pub(crate) fn with_health_checks(self) -> Self {
        Self { health: self.workers.iter().cloned().map(Health::check).collect(), ..self }
    }

    /// Does `work` on a worker, unless that is or falls silent.
    pub(crate) async fn unless_silent<T>(&self, worker: usize, work: impl Future<Output = Result<T>>) -> Result<T> {
        let Some(health) = self.health.get(worker % self.workers.len()) else { return work.await };
        tokio::select! {
            biased;
            () = health.until_silent() => Err(Silent.into()),
            outcome = work => outcome,
        }
    }

    /// Its processes, if it is our own.
    pub(crate) fn processes(&self) -> Option<&Processes> {
        self.processes.as_deref()
    }

    /// How many workers it has.
    pub fn workers(&self) -> usize {
        self.workers.len()
    }

    /// A new session on a worker. Any number names one: they wrap around.
    pub async fn session(&self, worker: usize) -> Result<Client, tokio_postgres::Error> {
        self.workers[worker % self.workers.len()].sql().await
    }

    /// Runs something that is safe to repeat in a session of its own, moving on from workers that can't serve.
    pub async fn retrying<T>(&self, mut worker: usize, work: impl AsyncFn(&Client) -> Result<T>) -> Result<T> {
        let began = Instant::now();
        loop {
            match self.unless_silent(worker, async { work(&self.session(worker).await?).await }).await {
                Err(error) if is_passing(&error) && began.elapsed() < OUTAGE => tokio::time::sleep(RETRY).await,
                outcome => return outcome,
            }
            worker += 1;
        }
    }

    /// The rows of a query, as text.
    pub async fn query(&self, sql: &str) -> Result<Vec<SimpleQueryRow>> {
        self.query_on(0, sql).await
    }

    /// The same, from this worker if it can serve. Whatever polls has a worker of its own, as the slowest paces each epoch.
    pub(crate) async fn query_on(&self, worker: usize, sql: &str) -> Result<Vec<SimpleQueryRow>> {
        self.retrying(worker, async |client| rows(client, sql).await).await.with_context(|| format!("running `{sql}`"))
    }
}

/// The rows of all statements in `sql`, as text.
pub(crate) async fn rows(client: &Client, sql: &str) -> Result<Vec<SimpleQueryRow>> {
    let messages = client.simple_query(sql).await?.into_iter();
    Ok(messages
        .filter_map(|message| if let SimpleQueryMessage::Row(row) = message { Some(row) } else { None })
        .collect())
}

/// A value that isn't NULL.
pub fn text(row: &SimpleQueryRow, column: usize) -> Result<&str> {
    row.try_get(column)?.with_context(|| format!("{} is NULL", row.columns()[column].name()))
}

/// The SQLSTATE behind an error.
pub(crate) fn state(error: &anyhow::Error) -> Option<&SqlState> {
    error.downcast_ref::<tokio_postgres::Error>()?.code()
}

/// Whether the error is a lost connection, or a node's word that it can't serve now.
pub(crate) fn is_passing(error: &anyhow::Error) -> bool {
    error.is::<Silent>()
        || error.is::<tokio_postgres::Error>()
            && state(error).is_none_or(|state| *state == SqlState::CANNOT_CONNECT_NOW)
}

/// Waits until `check` holds, which it must within ten minutes.
pub(crate) async fn until(what: &str, mut check: impl AsyncFnMut() -> Result<bool>) -> Result<()> {
    let began = Instant::now();
    while !check().await? {
        if began.elapsed() > Duration::from_secs(600) {
            bail!("gave up waiting until {what}");
        }
        tokio::time::sleep(RETRY).await;
    }
    Ok(())
}
