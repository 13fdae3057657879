//! Keeps a copy of a cluster away from the original's slots, publications and consumer groups.
//!
//! A copy has the original's catalog, and can't ask upstream whose the slot is: the original may be down. So each source
//! and slot records the fingerprint of the store that it was created in, which no copy shares. No job is started for
//! any other, and its table is detached until an admin adopts it. So is one that has stopped, as it can be refreshed.

use std::hash::{DefaultHasher, Hash, Hasher};

use seamline_core::source::{Source, SourceState};
use seamline_core::source_writer::SourceWriter;
use seamline_core::{Catalog, Result};

use crate::Vault;

/// Stands for an owner in the names of its connections.
pub fn tag(owner: &str) -> String {
    let mut hasher = DefaultHasher::new();
    owner.hash(&mut hasher);
    format!("{:016x}", hasher.finish())
}

/// A short name for the cluster that is a sink's `owner`. Receivers keep it, so it is the same in every release.
pub fn cluster_tag(owner: &str) -> String {
    format!("{:08x}", crc32fast::hash(owner.as_bytes()))
}

/// Whether `catalog` has another cluster's source that is yet to be detached. Not if the store can't say.
pub async fn awaits_detaching(catalog: &Catalog, vault: &Vault) -> bool {
    let sources = catalog.iter().filter_map(|(_, table)| table.source.as_deref());
    let stores = Vec::from_iter(sources.map(last_store));
    !stores.is_empty() && vault.known_owner().await.is_ok_and(|owner| stores.iter().any(|it| *it != owner))
}

/// The fingerprint of the last store that has owned or detached a source. Any other has yet to detach it.
fn last_store(source: &Source) -> &str {
    if let SourceState::Detached { store, .. } = &source.state { store } else { &source.owner }
}

/// Detaches the tables that aren't this `owner`'s, and forgets others' slots once no table could be adopted with them.
pub async fn disown_others(source_writer: &dyn SourceWriter, catalog: &Catalog, owner: &str) -> Result<()> {
    let mut others = Vec::new();
    for (id, source) in catalog.iter().filter_map(|(id, table)| Some((id, table.source.as_deref()?))) {
        let is_settled = match &source.state {
            SourceState::Detached { store, .. } => store == owner,
            _ => source.owner == owner && source.slot.iter().all(|name| catalog.slots()[name].owner == owner),
        };
        if !is_settled {
            tracing::warn!(table = id.0, "a source belongs to another cluster, and is detached");
            others.push(id);
        }
    }
    // In one commit, so that nobody can adopt only some of them.
    if !others.is_empty() {
        source_writer.detach(&others, owner).await?;
    }
    for (name, slot) in catalog.slots() {
        if slot.owner != owner && !catalog.is_named(name) {
            tracing::warn!(slot = name, "a slot belongs to another cluster, and is left in its database");
            source_writer.forget_slot(name).await?;
        }
    }
    Ok(())
}
