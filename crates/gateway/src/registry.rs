//! Requests to cancel, which come on a connection of their own and name their target by a number and a secret.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;
use pgwire::messages::cancel::CancelRequest;
use pgwire::messages::startup::{BackendKeyData, SecretKey};
use seamline_core::{Result, SqlState};
use tokio_util::sync::CancellationToken;

const TOO_MANY_CONNECTIONS: SqlState = SqlState::new("53300");
const MAX_CONNECTIONS: usize = 4096;

/// The number and the secret.
type Key = (i32, i32);

/// For each open connection, what cancels the request that it is serving.
#[derive(Default)]
pub struct Registry(Mutex<HashMap<Key, CancellationToken>>);

impl Registry {
    pub fn register(self: Arc<Self>) -> Result<Registration> {
        let mut connections = self.0.lock();
        if connections.len() >= MAX_CONNECTIONS {
            return Err(TOO_MANY_CONNECTIONS.error(format!("this node already has {MAX_CONNECTIONS} connections")));
        }
        loop {
            let key = (rand::random_range(1..=i32::MAX), rand::random());
            if let Entry::Vacant(entry) = connections.entry(key) {
                entry.insert(CancellationToken::new());
                return Ok(Registration { registry: self.clone(), key });
            }
        }
    }

    pub fn cancel(&self, request: &CancelRequest) {
        let connections = self.0.lock();
        if let Some(token) = request.secret_key.as_i32().and_then(|secret| connections.get(&(request.pid, secret))) {
            token.cancel();
        }
    }
}

/// One connection's place in the registry.
pub struct Registration {
    registry: Arc<Registry>,
    key: Key,
}

impl Registration {
    pub fn key_data(&self) -> BackendKeyData {
        BackendKeyData::new(self.key.0, SecretKey::I32(self.key.1))
    }

    /// What cancels a request that starts now. A cancellation that came before is forgotten.
    pub fn start_request(&self) -> CancellationToken {
        let token = CancellationToken::new();
        self.registry.0.lock().insert(self.key, token.clone());
        token
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.registry.0.lock().remove(&self.key);
    }
}
