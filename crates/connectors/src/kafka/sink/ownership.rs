//! Which sink a topic belongs to.
//!
//! > A sink overwrites another's messages only if that was a dropped sink of its own cluster, or it was created with `take_over`.
//!
//! Each message names its [`Writer`] by the ids of its cluster and its sink. A sink that meets a newer one's message stops, so only
//! a topic's newest writer can be running. `CREATE SINK` asks whether [that one is gone](Writer::is_gone), and had its name. An empty topic shows
//! no owner, so each round asks [the same](Overwrites::check) of the messages that it reads back, before it sends anything.

use seamline_core::catalog::Relation;
use seamline_core::{Catalog, Result, SqlState};

use super::settings::{Signature, SinkSettings};
use super::topic::Found;
use crate::kafka::define::CONNECTOR;
use crate::options::TAKE_OVER;
use crate::vault::Vault;

/// The sink that has sent a message.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Writer {
    pub signature: Signature,
    /// Its cluster's tag. It is empty in the messages of releases before format 30.
    pub cluster: Vec<u8>,
}

impl Writer {
    /// None if another producer has sent it.
    pub fn of(found: &Found) -> Option<Self> {
        Some(Self { signature: Signature::parse(found.signature?)?, cluster: found.cluster.unwrap_or_default().into() })
    }

    /// Whether it is known to have been dropped, with no successor that lives. Only its own `cluster` can know.
    pub fn is_gone(&self, cluster: &str, topic: &str, catalog: &Catalog, vault: &Vault) -> bool {
        let may_own_messages = |sink: &Relation| match vault.open(&sink.sink.as_ref().expect("a sink").settings) {
            Ok(SinkSettings { signature, predecessor, .. }) => {
                signature == self.signature || predecessor.as_ref() == Some(&self.signature)
            }
            Err(_) => true,
        };
        self.cluster == cluster.as_bytes() && !sinks_to(topic, catalog).any(may_own_messages)
    }

    /// Says who it is, as seen from a `cluster`.
    pub fn describe(&self, cluster: &str) -> String {
        let name = &self.signature.name;
        match &self.cluster[..] {
            [] => format!("a sink named \"{name}\" of an unknown cluster"),
            own if own == cluster.as_bytes() => format!("a sink named \"{name}\" of this cluster"),
            other => format!("a sink named \"{name}\" of another cluster ({})", String::from_utf8_lossy(other)),
        }
    }
}

/// Decides, for one read of its topic, which other sinks' messages a running sink may overwrite.
pub struct Overwrites<'a> {
    settings: &'a SinkSettings,
    catalog: &'a Catalog,
    vault: &'a Vault,
    /// The writers that have been found gone, so that the catalog is searched once for each.
    gone: Vec<Writer>,
}

impl<'a> Overwrites<'a> {
    pub fn new(settings: &'a SinkSettings, catalog: &'a Catalog, vault: &'a Vault) -> Self {
        Self { settings, catalog, vault, gone: Vec::new() }
    }

    /// Fails if the sink must give way to the `other` writer of a message. One that the checkpoint accounts for `is_own` already.
    pub fn check(&mut self, other: &Writer, is_own: bool) -> Result<()> {
        let SinkSettings { signature, predecessor, takes_over, cluster, connection, .. } = self.settings;
        let is_inherited = is_own || *takes_over || predecessor.as_ref().is_some_and(|it| other.signature <= *it);
        if other.signature < *signature {
            if is_inherited || self.gone.contains(other) {
                return Ok(());
            } else if other.is_gone(cluster, &connection.topic, self.catalog, self.vault) {
                self.gone.push(other.clone());
                return Ok(());
            }
        }
        Err(SqlState::NOT_READY.error(format!(
            "{} has taken over its topic; drop this sink, and create it on another topic, or with {TAKE_OVER} = 'true' to replace \
             the other's rows",
            other.describe(cluster)
        )))
    }
}

/// The Kafka sinks whose topics have this name, on whichever brokers.
pub fn sinks_to<'a>(topic: &'a str, catalog: &'a Catalog) -> impl Iterator<Item = &'a Relation> {
    let sinks = catalog.iter().map(|(_, relation)| &**relation);
    sinks.filter(move |it| option(it, "connector") == Some(CONNECTOR) && option(it, "topic") == Some(topic))
}

/// The value of a sink's option.
pub fn option<'a>(relation: &'a Relation, name: &str) -> Option<&'a str> {
    relation.sink.as_ref()?.options.iter().find(|(other, _)| other == name).map(|(_, value)| &**value)
}
