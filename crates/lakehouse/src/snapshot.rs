//! One version of a table, as a plan for reading it. Its parts can be sent to other workers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::schema::{Column, Literal, Schema};

/// One version of a table.
pub struct Snapshot {
    /// Which version it is, such as `version 7 of the Delta Lake table`.
    pub description: String,
    /// What its files share.
    pub table: Table,
    /// Those that share delete files follow each other.
    pub files: Vec<DataFile>,
}

/// What a snapshot's data files share.
#[derive(Clone, Serialize, Deserialize)]
pub struct Table {
    /// Its columns.
    pub schema: Arc<Schema>,
    /// The delete files that may apply to several data files, in groups such as a partition's.
    pub(crate) shared_deletes: BTreeMap<usize, Arc<[DeleteFile]>>,
}

/// A Parquet file with some of a snapshot's rows.
#[derive(Clone, Serialize, Deserialize)]
pub struct DataFile {
    /// As a [`Storage`](crate::Storage) takes it.
    pub url: String,
    /// Its size.
    pub bytes: u64,
    /// The columns that have one value throughout the file, by id.
    pub(crate) partition: Vec<(i32, Literal)>,
    /// Iceberg's data sequence number, which tells the deletes that came after it.
    pub(crate) sequence: i64,
    /// Its deletion vector, which replaces all position delete files.
    pub(crate) vector: Option<Vector>,
    /// The position delete files that are only for it.
    pub(crate) own_deletes: Vec<DeleteFile>,
    /// Keys of [`Table::shared_deletes`].
    pub(crate) shared_deletes: Vec<usize>,
}

/// Where a bitmap of deleted rows is.
#[derive(Clone, Serialize, Deserialize)]
pub enum Vector {
    /// The table's URL, and the log's descriptor in JSON.
    Delta {
        root: String,
        descriptor: String,
    },
    Puffin {
        url: String,
        bytes: Range<u64>,
    },
}

/// One of Iceberg's Parquet files of deletes.
#[derive(Clone, Serialize, Deserialize)]
pub struct DeleteFile {
    pub url: String,
    pub bytes: u64,
    pub sequence: i64,
    /// The columns by which it names rows, each [narrowed](Column::narrowed_to) to one field. Without any, it has positions.
    pub key: Arc<[Column]>,
}

impl DataFile {
    pub(crate) fn new(url: String, bytes: u64, partition: Vec<(i32, Literal)>) -> Self {
        Self { url, bytes, partition, sequence: 0, vector: None, own_deletes: Vec::new(), shared_deletes: Vec::new() }
    }
}

impl Table {
    /// The same with only what these files need.
    pub fn for_files<'a>(&self, files: impl IntoIterator<Item = &'a DataFile>) -> Self {
        let groups = BTreeSet::from_iter(files.into_iter().flat_map(|file| &file.shared_deletes));
        let shared_deletes = groups.into_iter().map(|&group| (group, self.shared_deletes[&group].clone())).collect();
        Self { schema: self.schema.clone(), shared_deletes }
    }
}
