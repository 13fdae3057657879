//! Who may use the cluster, and for what.
//!
//! A cluster without users is *open*: whoever reaches it is an admin. Its first user closes it for good, as there must
//! be an admin from then on. No password is stored or sent between nodes, only a [`Verifier`].

use std::collections::BTreeMap;
use std::fmt;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

use crate::access::Principal;
pub use crate::access::{FIRST_ADMIN, Role};

/// PostgreSQL's number. Flight and HTTP pay it for each call, which takes about a millisecond.
const ITERATIONS: u32 = 4096;
const MAX_ITERATIONS: u32 = 1_000_000;

/// One account, for all doors; or a group, which differs only in that it can't log in. PostgreSQL calls both roles.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct User {
    /// Tells it from an earlier user of the same name, whose connections it must not inherit.
    pub id: u64,
    /// The built-in role that its `ROLE` option gave it.
    pub role: Option<Role>,
    /// What its password is checked with.
    pub verifier: Option<Verifier>,
    /// `LOGIN`.
    #[serde(default = "yes")]
    pub has_login: bool,
    /// `INHERIT`: whether it has its groups' rights without a `SET ROLE`.
    #[serde(default = "yes")]
    pub inherits: bool,
    /// The roles that it has been granted, each with whether it has the admin option.
    #[serde(default)]
    pub member_of: BTreeMap<Principal, bool>,
}

fn yes() -> bool {
    true
}

impl User {
    /// One with these options. It has no login, password or role unless they say so.
    pub fn new(id: u64, options: UserOptions) -> Self {
        Self { id, role: None, verifier: None, has_login: false, inherits: true, member_of: BTreeMap::new() }
            .with(options)
    }

    /// The same with some options changed. A `ROLE` replaces all built-in ones that it has been granted.
    pub fn with(mut self, UserOptions { role, is_superuser, verifier, has_login, inherits }: UserOptions) -> Self {
        self.member_of.retain(|group, _| role.is_none() || matches!(group, Principal::Named(_)));
        self.role = if is_superuser == Some(true) { Some(Role::Admin) } else { role.unwrap_or(self.role) };
        if is_superuser == Some(false) {
            self.leave(&Principal::ADMIN);
        }
        Self {
            verifier: verifier.unwrap_or(self.verifier),
            has_login: has_login.unwrap_or(self.has_login),
            inherits: inherits.unwrap_or(self.inherits),
            ..self
        }
    }

    /// Ends its membership of a group or a built-in role.
    pub fn leave(&mut self, group: &Principal) {
        self.member_of.remove(group);
        self.role.take_if(|role| Principal::BuiltIn(*role) == *group);
    }

    /// Whether it has both `LOGIN` and a password.
    pub fn can_log_in(&self) -> bool {
        self.has_login && self.verifier.is_some()
    }
}

/// The fields of a [`User`] that a statement gives.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UserOptions {
    /// `ROLE`, which may be `none`.
    pub role: Option<Option<Role>>,
    /// `SUPERUSER`, which is `ROLE admin`; or `NOSUPERUSER`, which takes just that role away.
    pub is_superuser: Option<bool>,
    /// `PASSWORD`, which may be `NULL`.
    pub verifier: Option<Option<Verifier>>,
    /// `LOGIN` or `NOLOGIN`.
    pub has_login: Option<bool>,
    /// `INHERIT` or `NOINHERIT`.
    pub inherits: Option<bool>,
}

impl UserOptions {
    /// Those of an admin who can log in.
    pub fn admin(verifier: Verifier) -> Self {
        Self { role: Some(Some(Role::Admin)), verifier: Some(Some(verifier)), has_login: Some(true), ..Self::default() }
    }

    /// Whether they change nothing but the password.
    pub fn is_only_password(&self) -> bool {
        matches!(self, Self { role: None, is_superuser: None, verifier: _, has_login: None, inherits: None })
    }
}

/// `CREATE`, `ALTER` or `DROP` of a user or a role.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum UserChange {
    /// Adds one.
    Create(User),
    /// Changes whichever of these is given.
    Alter(UserOptions),
    /// Removes one.
    Drop {
        /// Whether an unknown name is skipped instead of being an error.
        if_exists: bool,
    },
}

/// What SCRAM-SHA-256 (RFC 5802 and 7677) keeps of a password: enough to check it, and too little to log in with.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Verifier {
    /// Told to whoever asks to log in.
    pub salt: Vec<u8>,
    /// Likewise.
    pub iterations: u32,
    stored_key: [u8; 32],
    server_key: [u8; 32],
}

impl Verifier {
    /// For a new password.
    pub fn new(password: &str, salt: [u8; 16]) -> Self {
        Self::derive(password, &salt, ITERATIONS)
    }

    /// Reads PostgreSQL's `SCRAM-SHA-256$iterations:salt$stored key:server key`, which psql's `\password` sends.
    pub fn parse(text: &str) -> Option<Self> {
        let (public, keys) = text.strip_prefix("SCRAM-SHA-256$")?.split_once('$')?;
        let ((iterations, salt), (stored_key, server_key)) = (public.split_once(':')?, keys.split_once(':')?);
        let key = |text| BASE64_STANDARD.decode(text).ok()?.try_into().ok();
        Some(Self {
            salt: BASE64_STANDARD.decode(salt).ok()?,
            iterations: iterations.parse().ok().filter(|count| (1..=MAX_ITERATIONS).contains(count))?,
            stored_key: key(stored_key)?,
            server_key: key(server_key)?,
        })
    }

    /// One that accepts nothing, for a `name` that no user has. It is as steady as a real one, so that an attempt to
    /// log in doesn't show who exists.
    pub fn decoy(&self, name: &str) -> Self {
        let salt = sign(&self.server_key, name.as_bytes())[..16].to_vec();
        Self { salt, iterations: ITERATIONS, stored_key: [0; 32], server_key: [0; 32] }
    }

    /// Whether this is the password.
    pub fn accepts(&self, password: &str) -> bool {
        Self::derive(password, &self.salt, self.iterations).stored_key.ct_eq(&self.stored_key).into()
    }

    /// If a client's `proof` over the exchange so far shows that it knows the password, the server's proof in return.
    pub fn countersign(&self, exchange: &str, proof: &[u8; 32]) -> Option<[u8; 32]> {
        let signature = sign(&self.stored_key, exchange.as_bytes());
        let client_key: [u8; 32] = std::array::from_fn(|at| proof[at] ^ signature[at]);
        let is_right = Sha256::digest(client_key)[..].ct_eq(&self.stored_key);
        bool::from(is_right).then(|| sign(&self.server_key, exchange.as_bytes()))
    }

    fn derive(password: &str, salt: &[u8], iterations: u32) -> Self {
        // As in PostgreSQL, a password that can't be normalised is used as it is.
        let password = stringprep::saslprep(password).unwrap_or(password.into());
        let salted = pbkdf2::pbkdf2_hmac_array::<Sha256, 32>(password.as_bytes(), salt, iterations);
        let stored_key = Sha256::digest(sign(&salted, b"Client Key")).into();
        Self { salt: salt.to_vec(), iterations, stored_key, server_key: sign(&salted, b"Server Key") }
    }
}

impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Verifier").finish_non_exhaustive()
    }
}

fn sign(key: &[u8], message: &[u8]) -> [u8; 32] {
    let mac = Hmac::<Sha256>::new_from_slice(key).expect("any length of key will do");
    mac.chain_update(message).finalize().into_bytes().into()
}
