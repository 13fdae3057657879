//! What the ids in a topic's keys, or in its values, stand for.
//!
//! An id is unique only within one context of a registry, which the topic's subject selects, and only while the registry keeps its
//! store. One that is set up anew gives the same ids to other schemas. Nothing in a message says which of the two it means, so
//! such an id is refused: a table commits a digest of each schema with its offsets, and has the cached ones [checked](Recheck)
//! before it writes what they have decoded.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use seamline_core::Result;

use super::Serialization;
use crate::kafka::registry::OUTAGE;

/// How long batches gather to share one check.
const GATHER_TIME: Duration = Duration::from_millis(200);

pub const REUSED_ID: &str = "the registry has given its id to another schema; if the rejected messages were written with \
    the new one, set the option schema_registry again";

/// The [`digest`] of the first schema that each id has stood for.
pub type Digests = BTreeMap<u32, u32>;

/// It leaves out white space, which another release of a registry may print differently.
pub fn digest(texts: &[String]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    texts.iter().flat_map(|text| text.split_whitespace()).for_each(|word| hasher.update(word.as_bytes()));
    hasher.finalize()
}

/// Runs requests to the registry on this thread.
pub fn block_on<T>(requests: impl Future<Output = T>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    Ok(runtime
        .map_err(|error| OUTAGE.error(format!("the schema registry can't be asked: {error}")))?
        .block_on(requests))
}

/// A schema that has decoded some of a batch's messages.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct UsedSchema {
    pub(super) subject: String,
    pub(super) id: u32,
    pub(super) digest: u32,
}

/// Asks the registry whether ids still stand for the schemas that were used. An id that it has lost stands for no other.
pub struct Recheck {
    /// Until when batches should wait for others.
    pub gathers_until: Instant,
}

impl Recheck {
    pub fn new() -> Self {
        Self { gathers_until: Instant::now() }
    }

    /// Whether the batches must be decoded again. It blocks, and fails if the registry can't be asked.
    pub fn finds_change(&mut self, serialization: &Serialization, used: &BTreeSet<&UsedSchema>) -> Result<bool> {
        if used.is_empty() {
            return Ok(false);
        }
        self.gathers_until = Instant::now() + GATHER_TIME;
        let (registry, kind) = serialization.registry_and_kind();
        let answers = block_on(try_join_all(used.iter().map(|it| registry.fetch(&it.subject, it.id, kind))))??;
        Ok(used.iter().zip(answers).any(|(it, answer)| answer.is_ok_and(|texts| digest(&texts) != it.digest)))
    }
}
