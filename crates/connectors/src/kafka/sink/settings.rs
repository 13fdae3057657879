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
    /// The newest sink that had written to the topic when this one was created.
    #[serde(default)]
    pub predecessor: Option<Signature>,
    /// Whether it was told to take the topic from any older sink.
    #[serde(default)]
    pub takes_over: bool,
    /// The [`cluster_tag`] of the sink's owner, once it runs.
    #[serde(skip)]
    pub cluster: String,
}

/// A sink's id, which its messages carry. Of two sinks that meet in a topic, the older always gives way, or each would undo the
/// other's messages for ever.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Signature {
    /// In microseconds since 1970; but always after that of any sink that the topic had then, whatever the clocks say.
    pub created_at: i64,
    /// The sink's name at its creation, for error messages. A renamed sink keeps it.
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
