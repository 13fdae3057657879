//! SQL sessions, as other sessions see and signal them: what is behind `pg_stat_activity` and `pg_cancel_backend`.

use std::time::SystemTime;

use serde::{Deserialize, Serialize};

/// The sessions of one worker. Its gateway provides this.
pub trait Sessions: Send + Sync {
    /// The open sessions. Their `worker` is left empty.
    fn list(&self) -> Vec<SessionStatus>;

    /// Signals the session with this `pid`, and returns whether there is one.
    fn signal(&self, pid: i32, signal: Signal) -> bool;

    /// Serves the protocol's cancel request, if there is a session with this `pid` and this `secret`. Returns whether there is.
    fn cancel(&self, pid: i32, secret: i32) -> bool;
}

/// A row of `seamline.sessions`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionStatus {
    /// A positive number that stands in for PostgreSQL's process id: see [`Cluster::session_pids`](super::Cluster::session_pids).
    pub pid: i32,
    /// The worker that the client is connected to.
    pub worker: String,
    /// The user that logged in.
    pub user: String,
    /// The setting `application_name`.
    pub application: String,
    /// As in `pg_stat_activity`: `active`, `idle`, `idle in transaction` or `idle in transaction (aborted)`.
    pub state: String,
    /// The current or the latest statement, shortened and without secrets.
    pub query: String,
    /// When the client connected.
    pub started_at: SystemTime,
    /// When the open transaction began, if there is one.
    pub transaction_started_at: Option<SystemTime>,
    /// When `query` began.
    pub query_started_at: Option<SystemTime>,
    /// When `state` last changed.
    pub state_changed_at: SystemTime,
}

/// What one session can do to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signal {
    /// Stops its current statement, if it has one.
    Cancel,
    /// Closes its connection.
    Terminate,
}
