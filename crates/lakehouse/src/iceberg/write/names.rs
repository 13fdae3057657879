//! The names of written files, such as `seamline-<table's UUID>-17-<random>-<CRC-32>.parquet`.
//!
//! A name says which table's commit it was written for, by its sequence number. That is all that a search for
//! [garbage](super::garbage) needs to know of a file, whoever has written it, and whatever has become of that writer.
//!
//! It also has the checksum of the file's contents, for which Iceberg has no field. The catalog names a manifest list, that names the
//! manifests, and those the other files, so each byte of a snapshot can be verified.

use std::hash::{BuildHasher, RandomState};

use seamline_core::Result;

use super::table::Table;
use crate::damaged;
use crate::storage::{Warehouse, url_of};

pub const DATA: &str = "data";
pub const METADATA: &str = "metadata";

/// One of a table's two folders, as its catalog spells it.
pub fn folder(table: &Table, kind: &str) -> String {
    format!("{}/{kind}", table.location.trim_end_matches('/'))
}

/// For a file of a table's next commit.
pub fn new_path(table: &Table, kind: &str, contents: &[u8]) -> String {
    let (sequence, extension) = (table.last_sequence_number + 1, if kind == DATA { "parquet" } else { "avro" });
    let (uuid, checksum) = (&table.table_uuid, crc32fast::hash(contents));
    format!("{}/seamline-{uuid}-{sequence}-{:016x}-{checksum:08x}.{extension}", folder(table, kind), random_id())
}

/// Files are compared by this, as others may spell a folder differently.
pub fn name_of(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or_default()
}

/// The sequence number in a file's name, if it was written for this table.
pub fn sequence_of(table: &Table, name: &str) -> Option<i64> {
    let rest = name.strip_prefix("seamline-")?.strip_prefix(&table.table_uuid)?.strip_prefix('-')?;
    rest.split_once('-')?.0.parse().ok()
}

/// None for another program's file, and for one that Seamline 0.33 has written, whose name ends with the random part.
pub fn checksum_of(path: &str) -> Option<u32> {
    let (_, last) = name_of(path).strip_prefix("seamline-")?.rsplit_once('.')?.0.rsplit_once('-')?;
    u32::from_str_radix(last, 16).ok().filter(|_| last.len() == 8)
}

/// Fails if a file's name has the checksum of other contents.
pub fn verify(path: &str, contents: &[u8]) -> Result<()> {
    match checksum_of(path) {
        Some(checksum) if checksum != crc32fast::hash(contents) => Err(damaged(path, "its checksum is wrong")),
        _ => Ok(()),
    }
}

/// Fails unless these files exist, given by their paths and sizes. It asks for each, as their folder may have any number of others.
pub fn check_stored<'a>(warehouse: &dyn Warehouse, files: impl IntoIterator<Item = (&'a str, u64)>) -> Result<()> {
    let (paths, written): (Vec<_>, Vec<_>) = files.into_iter().unzip();
    let stored = warehouse.sizes(&paths.iter().map(|path| url_of(path)).collect::<Result<Vec<_>>>()?)?;
    match (0..paths.len()).find(|&place| stored[place] != written[place]) {
        Some(place) => Err(damaged(paths[place], "it has another size than was written")),
        None => Ok(()),
    }
}

/// It isn't negative.
pub fn random_id() -> i64 {
    (RandomState::new().hash_one(0) >> 1) as i64
}
