//! A table's metadata, as far as a writer needs it.

use std::collections::BTreeMap;

use seamline_core::Result;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::iceberg::catalog::Catalog;
use crate::storage::{Warehouse, url_of};
use crate::{damaged, unsupported};

pub const FORMAT_VERSION: u64 = 2;
/// The property that has a metadata file deleted once it has left the table's log of them.
pub const DELETES_METADATA: &str = "write.metadata.delete-after-commit.enabled";
/// The properties that keep metadata files from piling up.
const UPKEEP: [(&str, &str); 2] = [(DELETES_METADATA, "true"), ("write.metadata.previous-versions-max", "20")];

/// A table in a catalog, as of one commit.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Table {
    /// Such as `shop.orders`.
    #[serde(skip)]
    pub name: String,
    /// Tells it from another table that has had its name.
    #[serde(default)]
    pub table_uuid: String,
    format_version: u64,
    pub(super) location: String,
    #[serde(default)]
    pub(super) last_sequence_number: i64,
    pub(super) last_updated_ms: i64,
    pub(super) last_column_id: i64,
    #[serde(default)]
    pub(super) schemas: Vec<Value>,
    #[serde(default)]
    pub(super) current_schema_id: i64,
    #[serde(default)]
    partition_specs: Vec<Value>,
    #[serde(default)]
    pub(super) default_spec_id: i64,
    properties: Option<BTreeMap<String, String>>,
    current_snapshot_id: Option<i64>,
    snapshots: Option<Vec<TableSnapshot>>,
    refs: Option<BTreeMap<String, Value>>,
    pub(super) metadata_log: Option<Vec<Value>>,
}

/// One of a [`Table`]'s snapshots.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct TableSnapshot {
    /// Its id.
    pub snapshot_id: i64,
    #[serde(default)]
    pub(super) sequence_number: i64,
    pub(super) schema_id: Option<i64>,
    #[serde(default)]
    pub(super) manifest_list: String,
    /// What its writer says of it.
    #[serde(default)]
    pub summary: BTreeMap<String, String>,
}

#[derive(Deserialize)]
struct Answer {
    metadata: Table,
}

impl Table {
    /// As it is now.
    pub async fn load(catalog: &Catalog, name: &str) -> Result<Self> {
        Self::parse(name, &catalog.get_table(name).await?)
    }

    /// A new one without a snapshot. The catalog chooses its location, unless that is given.
    pub async fn create(
        catalog: &Catalog,
        name: &str,
        schema: &Value,
        location: Option<&str>,
        mut properties: BTreeMap<&str, &str>,
    ) -> Result<Self> {
        properties.extend(UPKEEP.into_iter().chain([("format-version", "2")]));
        let mut request = json!({"name": name.rsplit('.').next(), "schema": schema, "properties": properties});
        if let Some(location) = location {
            request["location"] = location.into();
        }
        Self::parse(name, &catalog.create_table(name, &request).await?)
    }

    /// Sets these, and those for its upkeep that it lacks. Returns it as it is afterwards.
    pub async fn set_properties(&self, catalog: &Catalog, mut properties: BTreeMap<&str, &str>) -> Result<Self> {
        properties.extend(UPKEEP.into_iter().filter(|(name, _)| self.property(name).is_none()));
        let request = self.request(Vec::new(), vec![json!({"action": "set-properties", "updates": properties})]);
        Self::parse(&self.name, &catalog.update_table(&self.name, &request).await?)
    }

    pub(super) fn parse(name: &str, answer: &[u8]) -> Result<Self> {
        let Answer { metadata } = serde_json::from_slice(answer).map_err(|error| damaged(name, error))?;
        Ok(Self { name: name.into(), ..metadata })
    }

    /// A `CommitTableRequest` that no other table of its name takes.
    pub(super) fn request(&self, mut requirements: Vec<Value>, updates: Vec<Value>) -> Value {
        requirements.push(json!({"type": "assert-table-uuid", "uuid": self.table_uuid}));
        let mut namespace = Vec::from_iter(self.name.split('.'));
        let name = namespace.pop();
        json!({"identifier": {"namespace": namespace, "name": name}, "requirements": requirements, "updates": updates})
    }

    /// Fails unless a snapshot can be added to it.
    pub fn check(&self, warehouse: &dyn Warehouse) -> Result<()> {
        let spec = self.partition_specs.iter().find(|spec| spec["spec-id"] == self.default_spec_id);
        if self.format_version != FORMAT_VERSION {
            return Err(unsupported(format!("writing an Iceberg table of format version {}", self.format_version)));
        } else if spec.is_none_or(|spec| spec["fields"] != json!([])) {
            return Err(unsupported("writing a partitioned Iceberg table"));
        } else if self.property("encryption.key-id").is_some() {
            return Err(unsupported("an encrypted Iceberg table"));
        }
        warehouse.check(&url_of(&self.location)?)
    }

    /// The value of one of its properties.
    pub fn property(&self, name: &str) -> Option<&str> {
        self.properties.as_ref()?.get(name).map(String::as_str)
    }

    /// None until it is first written.
    pub fn current(&self) -> Option<&TableSnapshot> {
        self.snapshots().find(|snapshot| Some(snapshot.snapshot_id) == self.current_snapshot_id)
    }

    pub(super) fn snapshots(&self) -> impl Iterator<Item = &TableSnapshot> {
        self.snapshots.iter().flatten()
    }

    /// How many snapshots it has lost so far, whoever has expired them.
    pub fn expired_count(&self) -> i64 {
        self.last_sequence_number - self.snapshots().count() as i64
    }

    /// Whether its snapshots may expire, and its files be deleted. Its owner forbids that if another table shares the files, as do
    /// catalogs whose branches each show only their own snapshot.
    pub(super) fn allows_collection(&self) -> bool {
        self.property("gc.enabled").is_none_or(|it| it.eq_ignore_ascii_case("true"))
    }

    /// The snapshots to expire with a commit, so that at least `keep` of those that are `own` stay, and at most a quarter more.
    /// They go in batches, as each batch takes a sweep. One that a tag or another branch names stays too.
    pub fn to_expire(&self, keep: usize, is_own: impl Fn(&TableSnapshot) -> bool) -> Vec<i64> {
        if !self.allows_collection() {
            return Vec::new();
        }
        let named = self.refs.iter().flatten().filter(|(name, _)| *name != "main");
        let named = Vec::from_iter(named.filter_map(|(_, it)| it["snapshot-id"].as_i64()));
        let mut own = Vec::from_iter(self.snapshots().filter(|it| is_own(it) && !named.contains(&it.snapshot_id)));
        own.sort_by_key(|snapshot| snapshot.sequence_number);
        let excess = (own.len() + 1).saturating_sub(keep);
        own.iter().take(if excess > keep / 4 { excess } else { 0 }).map(|it| it.snapshot_id).collect()
    }
}
