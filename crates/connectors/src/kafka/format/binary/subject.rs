//! What the ids in a topic's keys, or in its values, stand for.
//!
//! An id is unique only within one context of a registry, which the topic's subject selects, and only while the registry keeps its
//! store. One that is set up anew gives the same ids to other schemas. Nothing in a message says which of the two it means, so
//! such an id is refused.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use seamline_core::Result;

use crate::kafka::format::record::Reason;
use crate::kafka::registry::{OUTAGE, Registry};

/// The least time before an id that is in use is looked up again.
const MIN_RECHECK_PAUSE: Duration = Duration::from_secs(1);
/// How many times longer than it waits for such lookups a table may decode.
const DECODING_PER_RECHECK: u32 = 20;

/// A schema that the registry has given for an id.
struct Known {
    /// Of its texts, or none once the registry has given others too.
    digest: Option<u64>,
    recheck_at: Instant,
}

pub struct Subject {
    name: String,
    known: BTreeMap<u32, Known>,
    hasher: RandomState,
}

impl Subject {
    pub fn new(name: String) -> Self {
        Self { name, known: BTreeMap::new(), hasher: RandomState::new() }
    }

    /// Whether it is time to see if an id still stands for the same schema.
    pub fn is_due(&self, id: u32) -> bool {
        self.known.get(&id).is_some_and(|known| known.recheck_at <= Instant::now())
    }

    /// Like [`Registry::fetch`], but it blocks, and refuses an id that has stood for two schemas.
    pub fn fetch(&mut self, registry: &Registry, id: u32, kind: &str) -> Result<Result<Vec<String>, Reason>> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(|error| OUTAGE.error(format!("the schema registry can't be asked: {error}")))?;
        let began = Instant::now();
        let answer = runtime.block_on(registry.fetch(&self.name, id, kind));
        let pause = began.elapsed() * DECODING_PER_RECHECK * self.known.len() as u32;
        let recheck_at = Instant::now() + pause.max(MIN_RECHECK_PAUSE);
        if let Ok(Ok(texts)) = &answer {
            let digest = Some(self.hasher.hash_one(texts));
            let known = self.known.entry(id).or_insert(Known { digest, recheck_at });
            known.digest = digest.filter(|_| known.digest == digest);
        }
        self.known.entry(id).and_modify(|known| known.recheck_at = recheck_at);
        self.check_unambiguous(id).map_or_else(|reason| Ok(Err(reason)), |()| answer)
    }

    pub fn check_unambiguous(&self, id: u32) -> Result<(), Reason> {
        match self.known.get(&id) {
            Some(Known { digest: None, .. }) => {
                Err("the registry has given its id to another schema; if the rejected \
                messages were written with the new one, set the option schema_registry again"
                    .into())
            }
            _ => Ok(()),
        }
    }
}
