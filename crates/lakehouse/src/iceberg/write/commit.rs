//! The snapshots that a draft adds to a table, in one request.
//!
//! > If a commit only adds rows, an `append` snapshot has just those rows in its new files.
//!
//! Incremental readers take the new files of `append` snapshots, and pass over all others. So the files that such a commit rewrites
//! are in a snapshot of their own, before that one.

use std::collections::BTreeMap;

use bytes::Bytes;
use seamline_core::Result;
use serde_json::{Value, json};

use super::layout::Layout;
use super::manifests::{self, Entry, File};
use super::names::{check_stored, random_id};
use super::table::{MAIN, OPERATION, Reference, Table, TableSnapshot};
use crate::iceberg::manifest::{ADDED, DELETED, EXISTING};
use crate::storage::Warehouse;

/// Snapshots whose files are stored, and that the catalog may not have yet.
pub struct Commit {
    /// The [`state`] of the table that it was made for.
    made_for: State,
    /// What the table needs for their layout.
    requirements: Vec<Value>,
    updates: Vec<Value>,
    /// Each is the parent of the next.
    snapshots: Vec<TableSnapshot>,
    /// The paths and sizes of all their files.
    files: Vec<(String, u64)>,
}

/// How a snapshot differs from its parent.
pub struct Change {
    pub operation: &'static str,
    pub summary: BTreeMap<String, String>,
    pub removed: Vec<Entry>,
    pub added: Vec<File>,
}

impl Commit {
    /// One without snapshots.
    pub(super) fn new(table: &Table, layout: &Layout) -> Self {
        let mut requirements =
            vec![json!({"type": "assert-current-schema-id", "current-schema-id": table.current_schema_id})];
        let mut updates = Vec::new();
        // A catalog refuses a schema that lacks a column of the table's sort order.
        let order = table.sort_orders.iter().find(|it| it["order-id"] == table.default_sort_order_id);
        let mut sorted_by = order.and_then(|it| it["fields"].as_array()).into_iter().flatten();
        if sorted_by.any(|it| !layout.has_field(&it["source-id"])) {
            if !table.sort_orders.iter().any(|it| it["order-id"] == 0) {
                updates.push(json!({"action": "add-sort-order", "sort-order": {"order-id": 0, "fields": []}}));
            }
            updates.push(json!({"action": "set-default-sort-order", "sort-order-id": 0}));
        }
        if layout.is_new {
            let last = table.last_column_id;
            requirements.push(json!({"type": "assert-last-assigned-field-id", "last-assigned-field-id": last}));
            let last = layout.last_column_id;
            updates.push(json!({"action": "add-schema", "schema": layout.schema, "last-column-id": last}));
        }
        if layout.id() != table.current_schema_id {
            // The catalog numbers a new schema itself, and this stands for that number.
            let id = if layout.is_new { -1 } else { layout.id() };
            updates.push(json!({"action": "set-current-schema", "schema-id": id}));
        }
        let (snapshots, files) = Default::default();
        Self { made_for: state(table), requirements, updates, snapshots, files }
    }

    /// Adds a snapshot with the `kept` files of its parent, to which it adds its new ones. Returns the manifests to store for it.
    pub(super) fn push(
        &mut self,
        (table, layout): (&Table, &Layout),
        kept: &mut Vec<Entry>,
        Change { operation, mut summary, removed, added }: Change,
    ) -> Result<Vec<(String, Bytes)>> {
        let (snapshot_id, sequence) = (random_id(), table.last_sequence_number + 1 + self.snapshots.len() as i64);
        let mut entries = std::mem::take(kept);
        entries.extend(removed.into_iter().map(|entry| Entry { status: DELETED, snapshot_id, ..entry }));
        self.files.extend(added.iter().map(|it| (it.path.clone(), it.bytes)));
        entries.extend(added.into_iter().map(|file| Entry { file, status: ADDED, snapshot_id, sequence }));
        summary.insert(OPERATION.into(), operation.into());
        summary.extend(counts(&entries).map(|(name, count)| (name.into(), count.to_string())));
        let mut snapshot = TableSnapshot {
            snapshot_id,
            parent_snapshot_id: self.snapshots.last().map(|it| it.snapshot_id).or(table.current_id()),
            sequence_number: sequence,
            timestamp_ms: 0,
            schema_id: Some(layout.id()),
            manifest_list: String::new(),
            summary,
        };
        let manifests = manifests::encode(table, layout, &snapshot, &entries)?;
        snapshot.manifest_list = manifests.last().expect("their list").0.clone();
        self.snapshots.push(snapshot);
        self.files.extend(manifests.iter().map(|(path, contents)| (path.clone(), contents.len() as u64)));
        kept.extend(entries.into_iter().filter(|it| it.status != DELETED).map(|it| Entry { status: EXISTING, ..it }));
        Ok(manifests)
    }

    /// Notes files that its snapshots inherit.
    pub(super) fn relies_on(&mut self, kept: &[Entry]) {
        self.files.extend(kept.iter().map(|it| (it.file.path.clone(), it.file.bytes)));
    }

    /// Whether the table can still take it. If not, this may have taken effect, and must be made anew.
    pub fn fits(&self, table: &Table) -> bool {
        self.made_for == state(table)
    }

    /// Fails if one of its files is gone, as when a clean-up has taken it for an orphan. It blocks.
    pub fn check_files(&self, warehouse: &dyn Warehouse) -> Result<()> {
        check_stored(warehouse, self.files.iter().map(|(path, bytes)| (&**path, *bytes)))
    }

    /// The request for a table that it [fits](Self::fits).
    pub fn request(&self, table: &Table) -> Value {
        let (snapshot_id, mut updates) = (self.snapshots.last().expect("a snapshot").snapshot_id, self.updates.clone());
        updates.extend(self.snapshots.iter().map(|it| table.addition_of(it)));
        // To set a branch is to set its limits too.
        let limits = table.reference(MAIN).map(|it| it.limits.clone()).unwrap_or_default();
        updates.push(Reference { snapshot_id, r#type: "branch".into(), limits }.setting(MAIN));
        table.reviewable(self.requirements.clone(), updates)
    }
}

type State = (Option<i64>, [i64; 6]);

/// All that a commit's files and updates depend on.
fn state(table: &Table) -> State {
    let Table { last_sequence_number: sequence, current_schema_id: schema, last_column_id: column, .. } = *table;
    let (spec, order) = (table.default_spec_id, table.default_sort_order_id);
    (table.current_id(), [sequence, schema, column, table.schemas.len() as i64, spec, order])
}

fn is_data(entry: &Entry) -> bool {
    entry.file.deletes_of.is_none()
}

/// The specification's figures of a summary, from which query planners estimate.
fn counts(entries: &[Entry]) -> [(&'static str, u64); 14] {
    let sum = |statuses: &[i64], of_data: bool| {
        let own = entries.iter().filter(|it| statuses.contains(&it.status) && is_data(it) == of_data);
        own.fold((0, 0), |(files, rows), it| (files + 1, rows + it.file.rows))
    };
    let [added, removed, total] =
        [&[ADDED][..], &[DELETED], &[ADDED, EXISTING]].map(|it| (sum(it, true), sum(it, false)));
    [
        ("added-data-files", added.0.0),
        ("added-records", added.0.1),
        ("added-delete-files", added.1.0),
        ("added-position-deletes", added.1.1),
        ("deleted-data-files", removed.0.0),
        ("deleted-records", removed.0.1),
        ("removed-delete-files", removed.1.0),
        ("removed-position-deletes", removed.1.1),
        ("total-data-files", total.0.0),
        ("total-records", total.0.1),
        ("total-delete-files", total.1.0),
        ("total-position-deletes", total.1.1),
        ("total-equality-deletes", 0),
        ("total-files-size", entries.iter().filter(|it| it.status != DELETED).map(|it| it.file.bytes).sum()),
    ]
}
