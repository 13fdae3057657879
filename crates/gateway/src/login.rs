//! Who a client is. A password is checked once, for a [`Login`]; what that may do is looked up for each statement.
//!
//! A cluster counts as open only on the word of its latest commit. While that can't be read, nobody is let in.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD_NO_PAD;
use hyper::HeaderMap;
use hyper::header::AUTHORIZATION;
use seamline_core::access::{FIRST_ADMIN, Principal, Privileges, RoleName, Securable};
use seamline_core::cluster::{Cluster, Command};
use seamline_core::login::Login;
use seamline_core::rights::{Need, Rights};
use seamline_core::user::{Role, User, UserChange, UserOptions, Verifier};
use seamline_core::{Catalog, Error, Result, SqlState};
use tokio::time::sleep;

use crate::counters::COUNTERS;
use crate::guard::compute;

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// What a client has to meet, to get its login.
pub struct Challenge {
    pub verifier: Verifier,
    name: String,
    id: Option<u64>,
    /// Whether its user may connect, which only a client with the password is told.
    admission: Result<()>,
}

impl Challenge {
    /// An unknown name and a wrong password get the same answer.
    pub fn conclude(self, is_met: bool) -> Result<Login> {
        let Self { name, id, admission, .. } = self;
        let Some(id) = id.filter(|_| is_met) else {
            COUNTERS.refused_passwords.inc();
            tracing::warn!(user = ?&name[..name.floor_char_boundary(64)], "a password was refused");
            return Err(SqlState::UNAUTHENTICATED.error(format!("password authentication failed for user \"{name}\"")));
        };
        admission.map(|()| Login::User { name, id })
    }
}

/// Who is let in while the cluster has no users.
pub enum FirstLogin {
    /// Anyone, as an admin.
    Anyone,
    /// Nobody, as strangers may reach this worker.
    Nobody,
    /// The user `seamline`, who is made an admin with this password as soon as the cluster can commit.
    Admin(String),
}

/// Lets clients in.
pub struct Gate {
    cluster: Arc<dyn Cluster>,
    /// Whether the cluster is known to have users, or to be about to. That never ends.
    is_closed: AtomicBool,
    /// Whether it is [`FirstLogin::Nobody`].
    awaits_users: bool,
}

impl Gate {
    pub fn new(cluster: Arc<dyn Cluster>, first: FirstLogin) -> Self {
        let is_closed = AtomicBool::new(!matches!(first, FirstLogin::Anyone));
        let awaits_users = matches!(first, FirstLogin::Nobody);
        if let FirstLogin::Admin(password) = first {
            let cluster = cluster.clone();
            tokio::spawn(async move {
                while appoint(&*cluster, &password).await.is_err() {
                    sleep(RETRY_AFTER).await;
                }
            });
        }
        Self { cluster, is_closed, awaits_users }
    }

    /// Whether the cluster has no users, for all that this worker knows.
    pub fn may_be_open(&self) -> bool {
        !self.is_closed.load(Relaxed)
    }

    /// The latest catalog.
    pub async fn catalog(&self) -> Result<Arc<Catalog>> {
        Ok(self.cluster.unconfirmed_snapshot().await?.catalog().clone())
    }

    /// None if the cluster is open.
    pub fn challenge(&self, catalog: &Catalog, name: &str) -> Result<Option<Challenge>> {
        let users = catalog.users();
        if catalog.is_open() && self.may_be_open() {
            return Ok(None);
        } else if catalog.is_open() && self.awaits_users {
            return Err(SqlState::UNAUTHENTICATED.error(
                "this cluster has no users, and other machines can reach it: start its workers with \
                 --admin-password-file, or with --insecure to let anyone in as an admin",
            ));
        }
        self.is_closed.store(true, Relaxed);
        let any = users.values().find_map(|user| user.verifier.as_ref());
        let any = any.ok_or_else(|| SqlState::UNAVAILABLE.error("the cluster is still starting"))?;
        let user = users.get(name);
        let verifier = user.and_then(|user| user.verifier.clone()).unwrap_or_else(|| any.decoy(name));
        let connect = Need::Privileges(Securable::Database, Privileges::CONNECT);
        let admission = match user.is_some_and(|user| user.has_login) {
            true => Rights::of(catalog, Principal::Named(name.into())).require(&connect),
            false => Err(SqlState::UNAUTHENTICATED.error(format!("role \"{name}\" is not permitted to log in"))),
        };
        Ok(Some(Challenge { verifier, name: name.into(), id: user.map(|user| user.id), admission }))
    }

    /// Checks the `authorization` header of a Flight call or an HTTP request.
    pub async fn admit(&self, headers: &HeaderMap) -> Result<Login> {
        self.admit_by(&*self.catalog().await?, headers).await
    }

    /// The same, by the users of this `catalog`.
    pub async fn admit_by(&self, catalog: &Catalog, headers: &HeaderMap) -> Result<Login> {
        let credentials = credentials(headers);
        let name = credentials.as_ref().map_or("", |(name, _)| name);
        let Some(challenge) = self.challenge(catalog, name)? else { return Ok(Login::Anonymous) };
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

pub fn missing() -> Error {
    SqlState::UNAUTHENTICATED.error("this cluster needs a user's name and password")
}

async fn appoint(cluster: &dyn Cluster, password: &str) -> Result<()> {
    let present = cluster.snapshot().await?.catalog().users().get(FIRST_ADMIN).cloned();
    let options = UserOptions::admin(Verifier::new(password, rand::random()));
    let change = match present {
        Some(User { role: Some(Role::Admin), has_login: true, verifier: Some(own), .. }) if own.accepts(password) => {
            return Ok(());
        }
        Some(_) => UserChange::Alter(options),
        None => UserChange::Create(User::new(rand::random(), options)),
    };
    cluster.command(Command::User(RoleName::Written(FIRST_ADMIN.into()), change)).await?;
    tracing::info!(user = FIRST_ADMIN, "the admin's password is set from its file");
    Ok(())
}
