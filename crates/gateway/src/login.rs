//! Who a client is, and whether it may do what it asks.
//!
//! A password is checked once, for a [`Login`]. What that may do is looked up for each statement, in the catalog that
//! the statement is planned against. So a change of users holds on all workers from its commit, for connections that
//! are open too.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD_NO_PAD;
use hyper::HeaderMap;
use hyper::header::AUTHORIZATION;
use seamline_core::cluster::{Cluster, Command};
use seamline_core::user::{Role, User, UserChange, Verifier};
use seamline_core::{Catalog, Error, Result, SqlState};
use tokio::time::{sleep, timeout};

use crate::counters::COUNTERS;
use crate::guard::compute;

/// The user that a node's own password file is for.
const FIRST_ADMIN: &str = "seamline";
/// How long a client of a cluster that was open waits to learn whether it still is.
const OPEN_PATIENCE: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// A client that has been let in.
#[derive(Clone)]
pub enum Login {
    /// Without a password, by a cluster that seemed open.
    Anonymous,
    User {
        name: String,
        id: u64,
    },
}

impl Login {
    pub fn name(&self) -> &str {
        match self {
            Self::Anonymous => FIRST_ADMIN,
            Self::User { name, .. } => name,
        }
    }

    pub fn require(&self, catalog: &Catalog, needed: Role) -> Result<()> {
        let (name, id) = match self {
            Self::Anonymous if catalog.users().is_empty() => return Ok(()),
            Self::Anonymous => {
                return Err(
                    SqlState::UNAUTHENTICATED.error("this cluster has users now: connect again, as one of them")
                );
            }
            Self::User { name, id } => (name, *id),
        };
        match catalog.users().get(name).filter(|user| user.id == id) {
            Some(user) if user.role >= needed => Ok(()),
            Some(user) => {
                let (needed, role) = (needed.name(), user.role.name());
                Err(SqlState::FORBIDDEN
                    .error(format!("permission denied: it takes the role {needed}, and \"{name}\" has {role}")))
            }
            None => Err(SqlState::UNAUTHENTICATED.error(format!("user \"{name}\" has been dropped"))),
        }
    }
}

/// What a client has to meet, to get its login.
pub struct Challenge {
    pub verifier: Verifier,
    name: String,
    id: Option<u64>,
}

impl Challenge {
    /// An unknown name and a wrong password get the same answer.
    pub fn conclude(self, is_met: bool) -> Result<Login> {
        let Self { name, id, .. } = self;
        let Some(id) = id.filter(|_| is_met) else {
            COUNTERS.refused_passwords.inc();
            tracing::warn!(user = ?&name[..name.floor_char_boundary(64)], "a password was refused");
            return Err(SqlState::UNAUTHENTICATED.error(format!("password authentication failed for user \"{name}\"")));
        };
        Ok(Login::User { name, id })
    }
}

/// Lets clients in.
pub struct Gate {
    cluster: Arc<dyn Cluster>,
    /// Whether the cluster is known to have users, or to be about to. That never ends.
    is_closed: AtomicBool,
}

impl Gate {
    /// With an `admin_password`, nobody is ever let in without a password, and the user `seamline` is made an admin with
    /// that one as soon as the cluster can commit.
    pub fn new(cluster: Arc<dyn Cluster>, admin_password: Option<String>) -> Self {
        let is_closed = AtomicBool::new(admin_password.is_some());
        if let Some(password) = admin_password {
            let cluster = cluster.clone();
            tokio::spawn(async move {
                while appoint(&*cluster, &password).await.is_err() {
                    sleep(RETRY_AFTER).await;
                }
            });
        }
        Self { cluster, is_closed }
    }

    /// None if the cluster is open. While that can't be learnt, one that was open is taken to be so still: a client can
    /// then connect to a recovering cluster, and if this is wrong its statements are refused.
    pub async fn challenge(&self, name: &str) -> Result<Option<Challenge>> {
        let snapshot = match self.is_closed.load(Relaxed) {
            true => self.cluster.snapshot().await?,
            false => match timeout(OPEN_PATIENCE, self.cluster.snapshot()).await {
                Ok(Ok(snapshot)) if !snapshot.catalog().users().is_empty() => snapshot,
                _ => return Ok(None),
            },
        };
        self.is_closed.store(true, Relaxed);
        let users = snapshot.catalog().users();
        let any = users.values().next().ok_or_else(|| SqlState::UNAVAILABLE.error("the cluster is still starting"))?;
        let user = users.get(name);
        let verifier = user.map_or_else(|| any.verifier.decoy(name), |user| user.verifier.clone());
        Ok(Some(Challenge { verifier, name: name.into(), id: user.map(|user| user.id) }))
    }

    /// Checks the `authorization` header of a Flight call or an HTTP request.
    pub async fn admit(&self, headers: &HeaderMap) -> Result<Login> {
        let credentials = credentials(headers);
        let name = credentials.as_ref().map_or("", |(name, _)| name);
        let Some(challenge) = self.challenge(name).await? else { return Ok(Login::Anonymous) };
        let (_, password) = credentials.ok_or_else(missing)?;
        compute(move || {
            let is_met = challenge.verifier.accepts(&password);
            challenge.conclude(is_met)
        })
        .await
    }
}

/// The name and the password. The bearer token that Flight's handshake hands out is the same text as in `Basic`, so it
/// is good on any worker, for as long as the password is.
fn credentials(headers: &HeaderMap) -> Option<(String, String)> {
    let (scheme, encoded) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    ["basic", "bearer"].into_iter().find(|known| scheme.eq_ignore_ascii_case(known))?;
    // Some Flight clients leave the padding out.
    let text = String::from_utf8(BASE64_STANDARD_NO_PAD.decode(encoded.trim_end_matches('=')).ok()?).ok()?;
    text.split_once(':').map(|(name, password)| (name.into(), password.into()))
}

fn missing() -> Error {
    SqlState::UNAUTHENTICATED.error("this cluster needs a user's name and password")
}

async fn appoint(cluster: &dyn Cluster, password: &str) -> Result<()> {
    let present = cluster.snapshot().await?.catalog().users().get(FIRST_ADMIN).cloned();
    let verifier = Verifier::new(password, rand::random());
    let change = match present {
        Some(user) if user.role == Role::Admin && user.verifier.accepts(password) => return Ok(()),
        Some(_) => UserChange::Alter(Some(Role::Admin), Some(verifier)),
        None => UserChange::Create(User { id: rand::random(), role: Role::Admin, verifier }),
    };
    cluster.command(Command::User(FIRST_ADMIN.into(), change)).await?;
    tracing::info!(user = FIRST_ADMIN, "the admin's password is set from its file");
    Ok(())
}
