//! Settings, as the catalog keeps them: JSON, encrypted if they hold a password.
//!
//! > No password is stored in the clear.
//!
//! Whoever can read the store has the catalog, but the keys are only on the nodes. So is the store's fingerprint, by which
//! a cluster knows whether the sources in its catalog are its own.

use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce};
use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use parking_lot::Mutex;
use seamline_core::source::Secret;
use seamline_core::{Result, SqlState};
use seamline_store::Bucket;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::options::invalid;

/// No JSON begins with this. The nonce and the ciphertext follow, in base 64; and after a space each, any under other keys.
const ENCRYPTED: &str = "aes-256-gcm:";

const OTHER_SECRET: SqlState = SqlState::new("F0000");

/// Puts settings in the catalog's form, and takes them out. The default one has no key.
#[derive(Clone, Default)]
pub struct Vault {
    /// The first encrypts, and any may decrypt.
    keys: Arc<[LessSafeKey]>,
    store: Option<Bucket>,
    /// What the store last gave as its fingerprint, here or in a clone.
    last_owner: Arc<Mutex<Option<String>>>,
}

/// The catalog's form of settings that hold no password, and so needn't depend on a key.
pub fn plain(settings: &impl Serialize) -> Secret {
    Secret(serde_json::to_string(settings).expect("plain data"))
}

impl Vault {
    /// With a key that follows from each of these secrets that isn't empty.
    pub fn new(secrets: &[&[u8]]) -> Self {
        let keys = secrets.iter().filter(|secret| !secret.is_empty()).map(|secret| {
            let extracted = Salt::new(HKDF_SHA256, b"seamline").extract(secret);
            let key = extracted.expand(&[b"the settings of sources"], &AES_256_GCM).expect("a key is short enough");
            LessSafeKey::new(key.into())
        });
        Self { keys: keys.collect(), ..Self::default() }
    }

    /// For the cluster whose committed data is in `store`.
    pub fn for_store(self, store: Bucket) -> Self {
        Self { store: Some(store), ..self }
    }

    pub(crate) fn store(&self) -> &Bucket {
        self.store.as_ref().expect("a worker's vault is for its store")
    }

    /// What this cluster's sources have as their owner. That settles it, so the worker must have been admitted.
    pub(crate) async fn owner(&self) -> Result<String> {
        let Some(store) = &self.store else { return Ok(String::new()) };
        store.fingerprint().await.inspect(|owner| *self.last_owner.lock() = Some(owner.clone()))
    }

    /// The same without asking the store, if this worker ever has. It may not have been admitted yet, so this settles nothing.
    pub(crate) async fn known_owner(&self) -> Result<String> {
        let known = self.last_owner.lock().clone();
        let (None, Some(store)) = (&known, &self.store) else { return Ok(known.unwrap_or_default()) };
        // Boxed, or each SQL connection would keep room for a request to the store.
        let owner = Box::pin(store.tentative_fingerprint()).await?;
        Ok(self.last_owner.lock().get_or_insert(owner).clone())
    }

    /// Fails if the settings have a password, and there is no key.
    pub(crate) fn seal(&self, settings: &impl Serialize, has_password: bool) -> Result<Secret> {
        if !has_password {
            return Ok(plain(settings));
        }
        let key = self.keys.first().ok_or_else(|| {
            invalid(
                "this node has no key to store a password under: start all nodes with one --secret-file or --key-file",
            )
        })?;
        let (nonce, mut bytes) = (rand::random::<[u8; NONCE_LEN]>(), plain(settings).0.into_bytes());
        key.seal_in_place_append_tag(Nonce::from(&nonce), Aad::empty(), &mut bytes).expect("it is short enough");
        Ok(Secret(format!("{ENCRYPTED}{}", BASE64_STANDARD.encode([&nonce[..], &bytes].concat()))))
    }

    /// Adds to `sealed` what it `replaces` and this node can't decrypt, as that is all that the nodes with those keys can.
    pub(crate) fn keep_others<'a>(
        &self,
        Secret(mut sealed): Secret,
        replaces: impl Iterator<Item = &'a Secret>,
    ) -> Secret {
        if sealed.starts_with(ENCRYPTED) {
            let others = replaces.flat_map(|it| ciphertexts(&it.0)).filter(|it| self.decrypt(it).is_none());
            others.for_each(|other| sealed.extend([" ", other]));
        }
        Secret(sealed)
    }

    fn decrypt(&self, ciphertext: &str) -> Option<Vec<u8>> {
        self.keys.iter().find_map(|key| decrypt(key, ciphertext))
    }

    pub(crate) fn open<T: DeserializeOwned>(&self, Secret(sealed): &Secret) -> Result<T> {
        let text = match sealed.starts_with(ENCRYPTED) {
            false => sealed.clone().into_bytes(),
            true => ciphertexts(sealed).find_map(|it| self.decrypt(it)).ok_or_else(|| {
                OTHER_SECRET.error(
                    "its passwords are encrypted under a secret that this node doesn't have: give every node the --secret-file \
                     of the cluster that stored them, or as --key-file the file `key` from that cluster's folder or from \
                     ~/.config/seamline on its machine; or else create it anew",
                )
            })?,
        };
        serde_json::from_slice(&text).map_err(|_| SqlState::CORRUPT.error("the source's settings can't be read"))
    }
}

/// The newest is the first.
fn ciphertexts(sealed: &str) -> impl Iterator<Item = &str> {
    sealed.strip_prefix(ENCRYPTED).into_iter().flat_map(|all| all.split(' '))
}

fn decrypt(key: &LessSafeKey, encrypted: &str) -> Option<Vec<u8>> {
    let mut bytes = BASE64_STANDARD.decode(encrypted).ok()?;
    let (nonce, ciphertext) = bytes.split_first_chunk_mut::<NONCE_LEN>()?;
    Some(key.open_in_place(Nonce::from(&*nonce), Aad::empty(), ciphertext).ok()?.to_vec())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_secret_opens_what_was_encrypted_and_any_opens_what_was_not() {
        let (ours, open) = (Vault::new(&[b"ours"]), |vault: &Vault, sealed: &Secret| vault.open::<String>(sealed));
        let sealed = ours.seal(&"hunter2", true).unwrap();
        assert_ne!(sealed, ours.seal(&"hunter2", true).unwrap(), "each has a nonce of its own");
        assert_eq!(open(&Vault::new(&[b"newer", b"ours"]), &sealed).unwrap(), "hunter2");
        for other in [&b"theirs"[..], b""] {
            assert_eq!(open(&Vault::new(&[other]), &sealed).unwrap_err().state, OTHER_SECRET);
        }
        assert_eq!(open(&ours, &Vault::default().seal(&"public", false).unwrap()).unwrap(), "public");
        assert!(Vault::new(&[b""]).seal(&"hunter2", true).is_err());
    }

    #[test]
    fn a_node_replaces_only_the_passwords_that_it_can_read() {
        let (ours, theirs) = (Vault::new(&[b"ours"]), Vault::new(&[b"theirs"]));
        let mut sealed = ours.seal(&"first", true).unwrap();
        for (vault, password, expected) in
            [(&theirs, "second", ["first", "second"]), (&ours, "third", ["third", "second"])]
        {
            sealed = vault.keep_others(vault.seal(&password, true).unwrap(), [&sealed].into_iter());
            assert_eq!([&ours, &theirs].map(|it| it.open::<String>(&sealed).unwrap()), expected);
            assert_eq!(ciphertexts(&sealed.0).count(), 2);
        }
    }
}
