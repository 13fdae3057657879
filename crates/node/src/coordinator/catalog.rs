//! The latest commit's catalog, for the workers that can't get it from the store.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use seamline_core::{Catalog, Extent};
use seamline_store::format::tagged;

#[derive(Clone, Default)]
pub(super) struct LatestCatalog(Arc<Mutex<Option<Latest>>>);

struct Latest {
    layers: Vec<Extent>,
    catalog: Arc<Catalog>,
    /// Once a worker has asked for it.
    encoded: Option<Bytes>,
}

impl LatestCatalog {
    pub fn set(&self, layers: &[Extent], catalog: Arc<Catalog>) {
        let mut latest = self.0.lock();
        if latest.as_ref().is_none_or(|it| it.layers != layers) {
            *latest = Some(Latest { layers: layers.to_vec(), catalog, encoded: None });
        }
    }

    /// Its revision of the empty catalog, if it has these `layers`.
    pub fn encoded(&self, layers: &[Extent]) -> Option<Bytes> {
        let mut latest = self.0.lock();
        let Latest { catalog, encoded, .. } = latest.as_mut().filter(|it| it.layers == layers)?;
        Some(
            encoded
                .get_or_insert_with(|| tagged::encode(&catalog.since(&Catalog::default()), Vec::new()).into())
                .clone(),
        )
    }
}
