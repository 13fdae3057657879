//! The catalogs that a worker can have without the store or the log. Logins and the cluster's status need one, and are needed
//! most while either is down.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seamline_core::{Catalog, Commit, Epoch, Extent, Generation, PeerAddress, Result, SqlState};
use seamline_store::Store;
use seamline_store::format::tagged;
use tokio::time::sleep;

use crate::Environment;
use crate::network::Purpose;

/// How long the store has to give a catalog, before the leader is asked too.
const ASK_LEADER_AFTER: Duration = Duration::from_secs(1);

pub(super) struct KnownCatalogs {
    environment: Environment,
    /// The last that the leader has given, with its layers.
    from_leader: Mutex<Option<(Vec<Extent>, Arc<Catalog>)>>,
    newest: Mutex<Option<(Generation, Epoch, Arc<Catalog>)>>,
}

impl KnownCatalogs {
    pub(super) fn new(environment: Environment) -> Self {
        Self { environment, from_leader: Mutex::default(), newest: Mutex::default() }
    }

    /// The catalog of the latest `commit`, from the `store` or else from the `leader`.
    pub(super) async fn of(&self, commit: &Commit, store: &Store, leader: &PeerAddress) -> Result<Arc<Catalog>> {
        let layers = &commit.catalog;
        let known = self.from_leader.lock().as_ref().filter(|it| it.0 == *layers).map(|it| it.1.clone());
        let ask_later = async {
            sleep(ASK_LEADER_AFTER).await;
            self.ask(leader, layers).await
        };
        let catalog = tokio::select! {
            biased;
            Some(known) = async { known } => known,
            stored = store.catalog(layers) => match stored {
                Err(error) if error.state == SqlState::UNAVAILABLE => self.ask(leader, layers).await.or(Err(error))?,
                stored => stored?,
            },
            Ok(given) = ask_later => given,
        };
        self.note(commit.generation, commit.epoch, &catalog);
        Ok(catalog)
    }

    async fn ask(&self, leader: &PeerAddress, layers: &[Extent]) -> Result<Arc<Catalog>> {
        let mut link = self.environment.dial(leader, Purpose::Catalog(layers.to_vec())).await?;
        let bytes: bytes::Bytes = link.receiver.recv().await?;
        let catalog = Arc::new(Catalog::default().revised(tagged::decode(&bytes)?));
        *self.from_leader.lock() = Some((layers.to_vec(), catalog.clone()));
        Ok(catalog)
    }

    /// Notes the catalog of an epoch, which need not be committed.
    pub(super) fn note(&self, generation: Generation, epoch: Epoch, catalog: &Arc<Catalog>) {
        let mut newest = self.newest.lock();
        if newest.as_ref().is_none_or(|it| (it.0, it.1) < (generation, epoch)) {
            *newest = Some((generation, epoch, catalog.clone()));
        }
    }

    /// The newest that has been noted.
    pub(super) fn newest(&self) -> Option<Arc<Catalog>> {
        self.newest.lock().as_ref().map(|it| it.2.clone())
    }
}
