//! How far a sink has come, as the cluster stores it: in the history token of an offset under the sink's id, as JSON.

use std::collections::BTreeMap;

use seamline_core::cluster::Snapshot;
use seamline_core::source_writer::{Batch, Offset};
use seamline_core::{Position, RelationId, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::job::offsets;
use crate::kafka::brokers::Offsets;

const PRODUCER: &str = "checkpoint";

/// The [`digest`] of one message for each partition, where that is known.
pub type Digests = BTreeMap<i32, u64>;

/// Tells a message from another that has got its offset.
pub fn digest(key: Option<&[u8]>, value: Option<&[u8]>) -> u64 {
    xxh3_64_with_seed(value.unwrap_or_default(), xxh3_64(key.unwrap_or_default()))
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Checkpoint {
    pub position: Position,
    /// In each partition, the first offset that is not accounted for.
    pub offsets: Offsets,
    /// Those of the messages just before these offsets. Another message there shows that a broker has lost some.
    #[serde(default)]
    pub digests: Digests,
    /// Where each partition began. Once it begins later, rows may have lost their only message.
    #[serde(default)]
    pub starts: Offsets,
    /// That of the topic, if it has one.
    pub topic_id: Option<String>,
    /// Over how many partitions the keys are spread. It stays when more are added, so that no key moves.
    pub partitions: u32,
    /// Whether messages or changes have been found missing since, so that the topic must be compared with all rows.
    pub is_doubted: bool,
}

impl Checkpoint {
    /// One that can't be read is like none: the topic is then compared with all rows.
    pub async fn load(snapshot: &dyn Snapshot, sink: RelationId) -> Result<Option<Self>> {
        let stored = offsets(snapshot, sink).await?.remove(PRODUCER);
        Ok(stored.and_then(|offset| serde_json::from_slice(&offset.history_token).ok()))
    }

    pub fn to_batch(&self, sink: RelationId) -> Batch {
        let history_token = serde_json::to_vec(self).expect("plain data");
        let offset = Offset { last: self.position.epoch.0, history_token };
        Batch { writes: Vec::new(), offsets: vec![(sink, PRODUCER.into(), offset)] }
    }
}
