//! What a Kafka sink keeps in the catalog, and how it signs its messages.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::format::SinkFormat;
use crate::kafka::settings::Settings as Connection;

#[derive(Clone, Serialize, Deserialize)]
pub struct SinkSettings {
    /// The topic, and how to reach its brokers.
    pub connection: Connection,
    pub format: SinkFormat,
    pub signature: Signature,
    /// The [`cluster_tag`] of the sink's owner, once it runs.
    #[serde(skip)]
    pub cluster: String,
}

/// A short name for the cluster that is a sink's `owner`.
pub fn cluster_tag(owner: &str) -> String {
    format!("{:08x}", crc32fast::hash(owner.as_bytes()))
}

/// Says which sink has sent a message. Of two that meet in a topic, the older gives way, or each would undo the other's messages for ever.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Signature {
    /// In microseconds since 1970; but always after that of any sink that the topic had then, whatever the clocks say.
    pub created_at: i64,
    pub name: String,
}

impl Signature {
    pub fn parse(header: &[u8]) -> Option<Self> {
        let (name, created_at) = str::from_utf8(header).ok()?.rsplit_once('/')?;
        Some(Self { created_at: created_at.parse().ok()?, name: name.into() })
    }
}

impl fmt::Display for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.name, self.created_at)
    }
}
