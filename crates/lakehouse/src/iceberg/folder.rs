//! Finds a table's metadata without its catalog.
//!
//! Each commit writes a metadata file with the next number. Without a catalog, `v7.metadata.json` is committed once it exists. With
//! one, `00007-<uuid>.metadata.json` is written first, and only the catalog knows whether it was then committed, or whether later files
//! lie elsewhere. So such a file is taken only if `version-hint.text` names it, which a writer updates after its commit. Nor may
//! anything in the folder contradict the file with the highest number: a rival, or another table's file.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::{Result, SqlState};

use super::metadata::Metadata;
use crate::storage::{Storage, url_of};

const SUFFIXES: [&str; 3] = [".gz.metadata.json", ".metadata.json.gz", ".metadata.json"];
/// The property that says where a table's next metadata files go.
const METADATA_PATH: &str = "write.metadata.path";
const HINT: &str = "version-hint.text";

impl Metadata {
    /// That in the file at this `path`, or the latest of the table in this folder.
    pub fn at(storage: &dyn Storage, path: &str) -> Result<Self> {
        let path = &url_of(path.trim_end_matches('/'))?;
        let read = |url: &str| Self::parse(url, &storage.read(url)?);
        if stem(path).is_some() {
            return read(path);
        }
        let folder = format!("{path}/metadata");
        let mut versions = BTreeMap::<u64, BTreeSet<String>>::new();
        let mut has_hint = false;
        for (name, _) in storage.list(&folder)? {
            has_hint |= name == HINT;
            if let Some(version) = version(&name) {
                versions.entry(version).or_default().insert(name);
            }
        }
        let Some(last) = versions.values().last() else {
            return Err(SqlState::MISSING.error(format!("\"{path}\" is not an Iceberg table: it has no metadata file")));
        };
        let undecided = |reason: String| {
            SqlState::INVALID_ARGUMENT.error(format!(
                "\"{folder}\" {reason}, and only the table's catalog knows which file counts; use the option CATALOG, or give the \
                 path of the metadata file"
            ))
        };
        let ambiguous = |one: &str, other: &str| undecided(format!("has both {one} and {other}"));
        let latest = last.first().expect("no set is empty");
        if let Some(rival) = last.iter().nth(1) {
            return Err(ambiguous(latest, rival));
        }
        if !is_committed_by_its_name(latest) {
            if !has_hint {
                return Err(undecided(format!(
                    "has no {HINT}, so its last file, {latest}, may be uncommitted or outdated"
                )));
            }
            let hint = storage.read(&format!("{folder}/{HINT}"))?;
            if !is_named_by(String::from_utf8_lossy(&hint).trim(), latest) {
                return Err(ambiguous(latest, &format!("a {HINT} that names another file")));
            }
        }
        let metadata = read(&format!("{folder}/{latest}"))?;
        if let Some(other) = metadata.property(METADATA_PATH)
            && url_of(other.trim_end_matches('/')).ok().as_ref() != Some(&folder)
        {
            return Err(undecided(format!("has {latest}, whose {METADATA_PATH} is another folder")));
        }
        // A table numbers its files anew if it is dropped and created again in its folder, or moves into a catalog.
        let ancestors = BTreeSet::from_iter(metadata.predecessors().chain([&**latest]));
        let suspects = versions.values().enumerate().filter(|(place, names)| *place == 0 || names.len() > 1);
        for name in suspects.flat_map(|(_, names)| names).filter(|name| !ancestors.contains(name.as_str())) {
            let other = read(&format!("{folder}/{name}"))?;
            let is_of_another_table = other.table_uuid.is_some() && other.table_uuid != metadata.table_uuid;
            if is_of_another_table || other.predecessors().any(|earlier| earlier == latest) {
                return Err(ambiguous(latest, name));
            }
        }
        Ok(metadata)
    }
}

fn stem(name: &str) -> Option<&str> {
    SUFFIXES.iter().find_map(|suffix| name.strip_suffix(suffix))
}

/// Whether a metadata file is named like `v7.metadata.json`. To create that is to commit, so the hint may lag behind it.
fn is_committed_by_its_name(name: &str) -> bool {
    stem(name).and_then(|it| it.strip_prefix('v')).is_some_and(|it| it.parse::<u64>().is_ok())
}

/// Whether a `hint` stands for the metadata file with this name. Writers put its number there, its name, or its name's stem.
fn is_named_by(hint: &str, name: &str) -> bool {
    let hint = hint.rsplit_once('/').map_or(hint, |(_, name)| name);
    hint.parse().ok() == version(name) || Some(stem(hint).unwrap_or(hint)) == stem(name)
}

/// The number in a metadata file's name. One that has only a UUID is not committed.
fn version(name: &str) -> Option<u64> {
    const UUID_CHARACTERS: usize = 36;
    let stem = stem(name)?;
    match stem.strip_prefix('v') {
        Some(rest) => rest.split('-').next()?.parse().ok(),
        None => stem.split_once('-').filter(|_| stem.len() != UUID_CHARACTERS)?.0.parse().ok(),
    }
}
