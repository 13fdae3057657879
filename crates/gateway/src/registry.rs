//! A worker's open SQL sessions: what each is doing, and the tokens that stop it.
//!
//! A session is stopped in two ways. The protocol's cancel request comes on a connection of its own, to any worker, and proves its
//! right with a secret. A [`Signal`] comes from another session, on any worker, whose privileges were checked there.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::SystemTime;

use parking_lot::Mutex;
use seamline_core::cluster::{SessionStatus, Sessions, Signal};
use seamline_core::memory::{self, Account};
use seamline_core::{Error, Result, SqlState};
use tokio_util::sync::CancellationToken;

use crate::guard::{await_release, await_tasks, keeps_too_much};

const TOO_MANY_CONNECTIONS: SqlState = SqlState::new("53300");
const ADMIN_SHUTDOWN: SqlState = SqlState::new("57P01");
const MAX_SESSIONS: usize = 4096;
/// A node takes one session for so much of its memory, however full it is. An idle one holds a quarter of this.
const MEMORY_PER_SESSION_BYTES: usize = 256 << 10;

/// The open sessions.
pub struct Registry {
    by_pid: Mutex<HashMap<i32, Arc<Entry>>>,
    /// The pids that it may give out.
    pids: RangeInclusive<i32>,
}

struct Entry {
    secret: i32,
    status: Mutex<SessionStatus>,
    /// Cancels the request that is being served.
    request: Mutex<CancellationToken>,
    terminated: CancellationToken,
    /// Whether that request has sent the cluster a change.
    has_sent_change: AtomicBool,
    /// Whether it is waiting for the tasks of a refused statement to end. What they hold is not what the session keeps.
    is_releasing: AtomicBool,
}

impl Registry {
    pub fn new(pids: RangeInclusive<i32>) -> Self {
        Self { by_pid: Mutex::default(), pids }
    }

    pub fn register(self: &Arc<Self>, user: &str) -> Result<Registration> {
        let mut sessions = self.by_pid.lock();
        if sessions.len() >= MAX_SESSIONS {
            return Err(TOO_MANY_CONNECTIONS.error(format!("this node already has {MAX_SESSIONS} connections")));
        }
        // Among equals the last resort would end any, so newcomers are turned away before it comes to that.
        if sessions.len() >= memory::limit() / MEMORY_PER_SESSION_BYTES && memory::available() < memory::limit() / 8 {
            let message =
                format!("this node has {} connections, and its --memory has no room for more", sessions.len());
            return Err(TOO_MANY_CONNECTIONS.error(message));
        }
        let mut pids = std::iter::repeat_with(|| rand::random_range(self.pids.clone()));
        let (pid, now) = (pids.find(|pid| !sessions.contains_key(pid)).expect("endless numbers"), SystemTime::now());
        let status = Mutex::new(SessionStatus {
            pid,
            worker: String::new(),
            user: user.into(),
            application: String::new(),
            state: "idle".into(),
            query: String::new(),
            started_at: now,
            transaction_started_at: None,
            query_started_at: None,
            state_changed_at: now,
        });
        let (secret, (request, terminated, has_sent_change, is_releasing)) = (rand::random(), Default::default());
        let entry = Arc::new(Entry { secret, status, request, terminated, has_sent_change, is_releasing });
        sessions.insert(pid, entry.clone());
        Ok(Registration { registry: self.clone(), pid, entry })
    }
}

impl Sessions for Registry {
    fn list(&self) -> Vec<SessionStatus> {
        self.by_pid.lock().values().map(|entry| entry.status.lock().clone()).collect()
    }

    fn signal(&self, pid: i32, signal: Signal) -> bool {
        let Some(entry) = self.by_pid.lock().get(&pid).cloned() else { return false };
        match signal {
            Signal::Cancel => entry.request.lock().cancel(),
            Signal::Terminate => entry.terminated.cancel(),
        }
        true
    }

    fn cancel(&self, pid: i32, secret: i32) -> bool {
        let entry = self.by_pid.lock().get(&pid).filter(|entry| entry.secret == secret).cloned();
        entry.inspect(|entry| entry.request.lock().cancel()).is_some()
    }
}

/// One session's entry in the registry, which is removed when this is dropped.
pub struct Registration {
    registry: Arc<Registry>,
    pub pid: i32,
    entry: Arc<Entry>,
}

impl Registration {
    /// What the protocol's cancel request must show.
    pub fn secret(&self) -> i32 {
        self.entry.secret
    }

    /// The token that cancels a request that starts now. An earlier cancellation is forgotten.
    pub fn start_request(&self) -> CancellationToken {
        let token = CancellationToken::new();
        *self.entry.request.lock() = token.clone();
        token
    }

    /// Changes what other sessions see of this one.
    pub fn update(&self, change: impl FnOnce(&mut SessionStatus)) {
        change(&mut self.entry.status.lock());
    }

    /// Notes whether the request being served has sent a change, which a termination would not stop.
    pub fn note_change(&self, is_sent: bool) {
        self.entry.has_sent_change.store(is_sent, Relaxed);
    }

    /// Waits until a statement that has failed with `error` has given its memory back, so that the next isn't refused for it.
    /// The current account had so many tasks before that statement.
    pub async fn await_release(&self, error: SqlState, tasks_before: usize) {
        if error == SqlState::OUT_OF_MEMORY {
            self.entry.is_releasing.store(true, Relaxed);
            await_tasks(tasks_before).await;
            self.entry.is_releasing.store(false, Relaxed);
        }
        await_release().await;
    }

    /// Resolves to the error for the client, once the session has been terminated, or keeps too much in the current account.
    pub fn terminated(&self) -> impl Future<Output = Error> + use<> {
        let (entry, account) = (self.entry.clone(), Account::current());
        async move {
            let keeps_too_much = async {
                loop {
                    let error = keeps_too_much(&account).await;
                    if !entry.is_releasing.load(Relaxed) {
                        break error;
                    }
                }
            };
            let (state, cause) = tokio::select! {
                () = entry.terminated.cancelled() => (ADMIN_SHUTDOWN, " due to administrator command".into()),
                error = keeps_too_much => (error.state, format!(": {}", error.message)),
            };
            let message = format!("terminating connection{cause}");
            match entry.has_sent_change.load(Relaxed) {
                true => SqlState::OUTCOME_UNKNOWN.error(format!("{message}; its last change may still take effect")),
                false => state.error(message),
            }
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.registry.by_pid.lock().remove(&self.pid);
    }
}
