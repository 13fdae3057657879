//! The names of written files, such as `seamline-<table's UUID>-17-<random>.parquet`.
//!
//! A name says which table's commit it was written for, by its sequence number. That is all that a [sweep](super::sweep) needs to know
//! of a file, whoever has written it, and whatever has become of that writer.

use std::hash::{BuildHasher, RandomState};

use super::table::Table;

pub const DATA: &str = "data";
pub const METADATA: &str = "metadata";

/// One of a table's two folders, as its catalog spells it.
pub fn folder(table: &Table, kind: &str) -> String {
    format!("{}/{kind}", table.location.trim_end_matches('/'))
}

/// For a file of a table's next commit.
pub fn new_path(table: &Table, kind: &str) -> String {
    let (sequence, extension) = (table.last_sequence_number + 1, if kind == DATA { "parquet" } else { "avro" });
    format!("{}/seamline-{}-{sequence}-{:016x}.{extension}", folder(table, kind), table.table_uuid, random_id())
}

/// The sequence number in a file's name, if it was written for this table.
pub fn sequence_of(table: &Table, name: &str) -> Option<i64> {
    let rest = name.strip_prefix("seamline-")?.strip_prefix(&table.table_uuid)?.strip_prefix('-')?;
    rest.split_once('-')?.0.parse().ok()
}

/// It isn't negative.
pub fn random_id() -> i64 {
    (RandomState::new().hash_one(0) >> 1) as i64
}
