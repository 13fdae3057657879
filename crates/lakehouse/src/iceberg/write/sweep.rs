//! Deletes the files that no snapshot has, and none will have.
//!
//! A commit adds only files that were written for its own sequence number, and the catalog takes one commit with each number. So once
//! a table has reached the number in a file's [name](super::names), that file is in one of its snapshots, or is garbage for good.
//! That covers expired snapshots, crashes and lost races alike. It needs no clock, and holds however old the metadata is.

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_core::Result;

use super::names::{DATA, METADATA, folder, sequence_of};
use super::table::Table;
use crate::iceberg::manifest::Manifest;
use crate::storage::{Warehouse, read_each, url_of};

/// It blocks, and touches only the files that a [draft](super::Draft) has written for this table.
pub fn sweep(warehouse: Arc<dyn Warehouse>, table: &Table) -> Result<()> {
    // By name, as others may spell a folder differently.
    let (mut garbage, mut oldest) = (BTreeMap::new(), i64::MAX);
    for kind in [DATA, METADATA] {
        let folder = url_of(&folder(table, kind))?;
        for (name, _) in warehouse.list(&folder)? {
            if let Some(sequence) = sequence_of(table, &name).filter(|&it| it <= table.last_sequence_number) {
                oldest = oldest.min(sequence);
                garbage.insert(name.clone(), format!("{folder}/{name}"));
            }
        }
    }
    let mut keep = |url: &str| drop(garbage.remove(url.rsplit('/').next().unwrap_or_default()));
    let lists =
        table.snapshots().filter(|it| it.sequence_number >= oldest).map(|it| Ok((url_of(&it.manifest_list)?, 0)));
    let (lists, mut manifests) = (lists.collect::<Result<Vec<_>>>()?, BTreeMap::new());
    for ((url, _), contents) in lists.iter().zip(read_each(warehouse.clone(), lists.clone())) {
        keep(url);
        manifests.extend(Manifest::list(url, &contents?)?.into_iter().map(|it| (it.url.clone(), it)));
    }
    let sizes = manifests.values().map(|it| (it.url.clone(), it.bytes)).collect();
    for (manifest, contents) in manifests.values().zip(read_each(warehouse.clone(), sizes)) {
        keep(&manifest.url);
        manifest.entries(&contents?)?.iter().for_each(|entry| keep(&entry.url));
    }
    warehouse.delete_all(&Vec::from_iter(garbage.into_values()))
}
