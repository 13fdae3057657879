//! Finds the files that no snapshot has, and none will have.
//!
//! A commit adds only files that were written for its own sequence number, and the catalog takes one commit with each number. So once
//! a table has reached the number in a file's [name](super::names), that file is in one of its snapshots, or is garbage for good.
//! That covers expired snapshots, crashes and lost races alike. It needs no clock, and holds however old the metadata is.
//!
//! By the same rule, a snapshot has no file with a later number than its own. So one that can't be read spares only the earlier files.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use seamline_core::{Result, SqlState};

use super::manifests;
use super::names::{DATA, METADATA, folder, name_of, sequence_of, verify};
use super::table::{DELETES_METADATA, Table};
use crate::iceberg::manifest::Manifest;
use crate::iceberg::metadata::Metadata;
use crate::storage::{Warehouse, read_each, url_of};
use crate::{BAD_FILE_FORMAT, damaged};

/// The states of errors about a file that trying again doesn't end.
const LASTING: [SqlState; 5] =
    [SqlState::MISSING, SqlState::FORBIDDEN, SqlState::NOT_SUPPORTED, SqlState::LIMIT_EXCEEDED, BAD_FILE_FORMAT];

/// The URLs of such files among those that a [draft](super::Draft) has written for this table, and of its old metadata files. It blocks.
pub fn garbage(warehouse: Arc<dyn Warehouse>, table: &Table) -> Result<Vec<String>> {
    if !table.allows_collection() {
        return Ok(Vec::new());
    }
    table.check_complete(&*warehouse)?;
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
    let mut keep = |path: &str| drop(garbage.remove(name_of(path)));
    let mut spared_through = 0;
    let mut spare_after = |outcome: Result<()>, sequence: i64| match outcome {
        Err(error) if LASTING.contains(&error.state) => {
            spared_through = sequence.max(spared_through);
            Ok(())
        }
        outcome => outcome,
    };

    let mut lists = Vec::new();
    for snapshot in table.snapshots().filter(|it| it.sequence_number >= oldest) {
        let listed = url_of(&snapshot.manifest_list).map(|url| lists.push((url, snapshot.sequence_number)));
        spare_after(listed, snapshot.sequence_number)?;
    }
    // By URL: its size, and the sequence number of a snapshot that has it.
    let mut listed = BTreeMap::new();
    let sizes = lists.iter().map(|(url, _)| (url.clone(), 0)).collect();
    for ((url, sequence), contents) in lists.iter().zip(read_each(warehouse.clone(), sizes)) {
        keep(url);
        let manifests = whole(url, 0, contents).and_then(|contents| Manifest::list(url, &contents));
        let noted = manifests.map(|all| listed.extend(all.into_iter().map(|it| (it.url, (it.bytes, *sequence)))));
        spare_after(noted, *sequence)?;
    }
    let sizes = listed.iter().map(|(url, (bytes, _))| (url.clone(), *bytes)).collect();
    for ((url, &(bytes, sequence)), contents) in listed.iter().zip(read_each(warehouse.clone(), sizes)) {
        keep(url);
        let paths = whole(url, bytes, contents).and_then(|contents| manifests::paths(url, &contents));
        spare_after(paths.map(|all| all.iter().for_each(|path| keep(path))), sequence)?;
    }
    garbage.retain(|name, _| sequence_of(table, name).is_none_or(|sequence| sequence > spared_through));
    Ok(garbage.into_values().collect())
}

/// A file's contents, unless they are damaged, or fewer than so many `bytes`. Avro that is cut between two blocks looks sound.
fn whole(url: &str, bytes: u64, contents: Result<Bytes>) -> Result<Bytes> {
    let contents = contents?;
    verify(url, &contents)?;
    if (contents.len() as u64) < bytes { Err(damaged(url, "its end is missing")) } else { Ok(contents) }
}

/// Whether a file has an earlier state of this table that its log no longer names, and its properties want that deleted.
/// Some catalogs don't do so themselves.
fn is_old_metadata(warehouse: &dyn Warehouse, table: &Table, name: &str, url: &str) -> Result<bool> {
    let is_wanted = table.metadata_log.is_some() && table.property(DELETES_METADATA) == Some("true");
    if !is_wanted || !name.ends_with(".metadata.json") || table.earlier_states().any(|it| name_of(it) == name) {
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
