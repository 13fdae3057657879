//! The request that adds a snapshot to a table.

use std::collections::BTreeMap;
use std::time::SystemTime;

use seamline_core::Result;
use serde_json::{Value, json};

use super::layout::Layout;
use super::manifests::Entry;
use super::table::Table;
use crate::iceberg::catalog::Catalog;
use crate::iceberg::manifest::{ADDED, DELETED, EXISTING};

/// A snapshot whose files are stored, and that the catalog may not have yet.
pub struct Commit {
    request: Value,
    /// The [`state`] of the table that it was made for.
    made_for: (i64, i64),
}

/// What a [`Commit`] adds.
pub struct NewSnapshot<'a> {
    pub id: i64,
    pub manifest_list: &'a str,
    pub entries: &'a [Entry],
    /// Whether it leaves out all files of its parent, although the entries may not name them.
    pub replaces_all: bool,
    pub summary: BTreeMap<String, String>,
}

impl Commit {
    pub(super) fn new(table: &Table, layout: &Layout, snapshot: NewSnapshot, expired: &[i64]) -> Self {
        let NewSnapshot { id, manifest_list, entries, replaces_all, mut summary } = snapshot;
        let only_appends = entries.iter().all(|it| it.status == EXISTING || it.status == ADDED && is_data(it));
        let is_append = table.current().is_none() || only_appends && !replaces_all;
        summary.insert("operation".into(), if is_append { "append" } else { "overwrite" }.into());
        summary.extend(counts(entries).map(|(name, count)| (name.into(), count.to_string())));
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
        let mut snapshot = json!({
            "snapshot-id": id,
            "sequence-number": table.last_sequence_number + 1,
            "timestamp-ms": now.max(table.last_updated_ms),
            "manifest-list": manifest_list,
            "schema-id": layout.id(),
            "summary": summary,
        });
        let parent = table.current().map(|it| it.snapshot_id);
        if let Some(parent) = parent {
            snapshot["parent-snapshot-id"] = parent.into();
        }
        let mut requirements = vec![
            json!({"type": "assert-ref-snapshot-id", "ref": "main", "snapshot-id": parent}),
            json!({"type": "assert-current-schema-id", "current-schema-id": table.current_schema_id}),
        ];
        let mut updates = Vec::new();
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
        updates.push(json!({"action": "add-snapshot", "snapshot": snapshot}));
        updates.push(json!({"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": id}));
        // The protocol allows several ids in one update, but catalogs built on older releases of Iceberg's Java library refuse that.
        updates.extend(expired.iter().map(|id| json!({"action": "remove-snapshots", "snapshot-ids": [id]})));
        Self { request: table.request(requirements, updates), made_for: state(table) }
    }

    /// Whether the table is still as it was when this was made. If not, this may have taken effect, and must be made anew.
    pub fn fits(&self, table: &Table) -> bool {
        self.made_for == state(table)
    }

    /// Returns the table with the new snapshot. After an error, it may have that all the same.
    pub async fn send(&self, catalog: &Catalog, name: &str) -> Result<Table> {
        Table::parse(name, &catalog.update_table(name, &self.request).await?)
    }
}

/// It changes with each commit, also with one that only tags a snapshot which was to expire.
fn state(table: &Table) -> (i64, i64) {
    (table.last_sequence_number, table.last_updated_ms)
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
