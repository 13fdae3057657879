//! Settings, as the catalog keeps them: JSON, encrypted if they hold a password and the cluster has a secret.
//!
//! Whoever can read the store has the catalog, but the secret is only on the nodes. So is the store's fingerprint, by which
//! a cluster knows whether the sources in its catalog are its own.

use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce};
use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use seamline_core::source::Secret;
use seamline_core::{Result, SqlState};
use seamline_store::Bucket;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// No JSON begins with this. The nonce and the ciphertext follow, in base 64.
const ENCRYPTED: &str = "aes-256-gcm:";

const OTHER_SECRET: SqlState = SqlState::new("F0000");

/// Puts settings in the catalog's form, and takes them out. The default one has no key, and leaves them readable.
#[derive(Clone, Default)]
pub struct Vault {
    key: Option<Arc<LessSafeKey>>,
    store: Option<Bucket>,
}

impl Vault {
    /// With a key that follows from the cluster's secret, unless that is empty.
    pub fn new(secret: &[u8]) -> Self {
        let extracted = Salt::new(HKDF_SHA256, b"seamline").extract(secret);
        let key = extracted.expand(&[b"the settings of sources"], &AES_256_GCM).expect("a key is short enough");
        Self { key: (!secret.is_empty()).then(|| Arc::new(LessSafeKey::new(key.into()))), store: None }
    }

    /// For the cluster whose committed data is in `store`.
    pub fn for_store(self, store: Bucket) -> Self {
        Self { store: Some(store), ..self }
    }

    pub(crate) fn store(&self) -> &Bucket {
        self.store.as_ref().expect("a worker's vault is for its store")
    }

    /// What this cluster's sources have as their owner.
    pub(crate) async fn owner(&self) -> Result<String> {
        match &self.store {
            Some(store) => store.fingerprint().await,
            None => Ok(String::new()),
        }
    }

    pub(crate) fn seal(&self, settings: &impl Serialize) -> Secret {
        let text = serde_json::to_string(settings).expect("plain data");
        let Some(key) = &self.key else { return Secret(text) };
        let (nonce, mut bytes) = (rand::random::<[u8; NONCE_LEN]>(), text.into_bytes());
        key.seal_in_place_append_tag(Nonce::from(&nonce), Aad::empty(), &mut bytes).expect("it is short enough");
        Secret(format!("{ENCRYPTED}{}", BASE64_STANDARD.encode([&nonce[..], &bytes].concat())))
    }

    pub(crate) fn open<T: DeserializeOwned>(&self, Secret(sealed): &Secret) -> Result<T> {
        let text = match sealed.strip_prefix(ENCRYPTED) {
            None => sealed.clone().into_bytes(),
            Some(encrypted) => self.decrypt(encrypted).ok_or_else(|| {
                OTHER_SECRET.error(
                    "the source's passwords are encrypted under a secret that this node doesn't have: start the \
                     cluster with the --secret-file that it had when the table was created, or create the table anew",
                )
            })?,
        };
        serde_json::from_slice(&text).map_err(|_| SqlState::CORRUPT.error("the source's settings can't be read"))
    }

    fn decrypt(&self, encrypted: &str) -> Option<Vec<u8>> {
        let mut bytes = BASE64_STANDARD.decode(encrypted).ok()?;
        let (nonce, ciphertext) = bytes.split_first_chunk_mut::<NONCE_LEN>()?;
        Some(self.key.as_ref()?.open_in_place(Nonce::from(&*nonce), Aad::empty(), ciphertext).ok()?.to_vec())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_secret_opens_what_was_encrypted_and_any_opens_what_was_not() {
        let (ours, open) = (Vault::new(b"ours"), |vault: &Vault, sealed: &Secret| vault.open::<String>(sealed));
        let sealed = ours.seal(&"hunter2");
        assert_ne!(sealed, ours.seal(&"hunter2"), "each has a nonce of its own");
        assert_eq!(open(&Vault::new(b"ours"), &sealed).unwrap(), "hunter2");
        for other in [&b"theirs"[..], b""] {
            assert_eq!(open(&Vault::new(other), &sealed).unwrap_err().state, OTHER_SECRET);
        }
        assert_eq!(open(&ours, &Vault::new(b"").seal(&"hunter2")).unwrap(), "hunter2");
    }
}
