//! Deletes the files that no snapshot has, and none will have.
//!
//! A commit adds only files that were written for its own sequence number, and the catalog takes one commit with each number. So once
//! a table has reached the number in a file's [name](super::names), that file is in one of its snapshots, or is garbage for good.
//! That covers expired snapshots, crashes and lost races alike. It needs no clock, and holds however old the metadata is.

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_core::{Result, SqlState};

use super::names::{DATA, METADATA, folder, sequence_of};
use super::table::{DELETES_METADATA, Table};
use crate::iceberg::manifest::Manifest;
use crate::iceberg::metadata::Metadata;
use crate::storage::{Warehouse, read_each, url_of};

/// It blocks, and touches only the files that a [draft](super::Draft) has written for this table, and the table's old metadata files.
pub fn sweep(warehouse: Arc<dyn Warehouse>, table: &Table) -> Result<()> {
    if !table.allows_collection() {
        return Ok(());
    }
    // By name, as others may spell a folder differently.
    let (mut garbage, mut oldest) = (BTreeMap::new(), i64::MAX);
    for kind in [DATA, METADATA] {
        let folder = url_of(&folder(table, kind))?;
        for (name, _) in warehouse.list(&folder)? {
            let url = format!("{folder}/{name}");
            if let Some(sequence) = sequence_of(table, &name).filter(|&it| it <= table.last_sequence_number) {
                oldest = oldest.min(sequence);
                garbage.insert(name.clone(), url);
            } else if kind == METADATA && is_old_metadata(&*warehouse, table, &name, &url)? {
                garbage.insert(name, url);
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

/// Whether a file has an earlier state of this table that its log no longer names, and its properties want that deleted.
/// Some catalogs don't do so themselves.
fn is_old_metadata(warehouse: &dyn Warehouse, table: &Table, name: &str, url: &str) -> Result<bool> {
    let Some(log) = table.metadata_log.as_ref().filter(|_| table.property(DELETES_METADATA) == Some("true")) else {
        return Ok(false);
    };
    let mut logged = log.iter().filter_map(|it| it["metadata-file"].as_str()?.rsplit('/').next());
    if !name.ends_with(".metadata.json") || logged.any(|it| it == name) {
        return Ok(false);
    }
    let metadata = match warehouse.read(url) {
        Err(error) if error.state == SqlState::MISSING => return Ok(false),
        contents => Metadata::parse(url, &contents?),
    };
    Ok(metadata.is_ok_and(|it| {
        it.table_uuid.as_ref() == Some(&table.table_uuid)
            && it.last_sequence_number.is_some_and(|sequence| sequence < table.last_sequence_number)
    }))
}
