//! A table's metadata, as far as a writer needs it.

use std::collections::BTreeMap;
use std::time::SystemTime;

use foldhash::HashMap;
use seamline_core::{Result, SqlState};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::iceberg::catalog::Catalog;
use crate::iceberg::metadata::unzipped;
use crate::storage::{Storage, Warehouse, url_of};
use crate::{damaged, unsupported};

pub const MAIN: &str = "main";
/// With this prefix, a branch's limits are the table's properties, for the branches that have none.
pub const LIMITS_PREFIX: &str = "history.expire.";
/// The key of a snapshot's summary that says what it does, and the value for one that has its parent's rows in other files.
pub const OPERATION: &str = "operation";
pub const REPLACE: &str = "replace";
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
    /// The file that has this state, if the catalog has named it.
    #[serde(skip)]
    pub(super) metadata_location: Option<String>,
    /// Tells it from another table that has had its name.
    #[serde(default)]
    pub table_uuid: String,
    format_version: u64,
    pub(super) location: String,
    #[serde(default)]
    pub(super) last_sequence_number: i64,
    last_updated_ms: i64,
    pub(super) last_column_id: i64,
    #[serde(default)]
    pub(super) schemas: Vec<Value>,
    #[serde(default)]
    pub(super) current_schema_id: i64,
    #[serde(default)]
    partition_specs: Vec<Value>,
    #[serde(default)]
    pub(super) default_spec_id: i64,
    #[serde(default)]
    pub(super) sort_orders: Vec<Value>,
    #[serde(default)]
    pub(super) default_sort_order_id: i64,
    properties: Option<BTreeMap<String, String>>,
    current_snapshot_id: Option<i64>,
    snapshots: Option<Vec<TableSnapshot>>,
    refs: Option<BTreeMap<String, Reference>>,
    snapshot_log: Option<Vec<Value>>,
    pub(super) metadata_log: Option<Vec<Value>>,
    /// The places of its snapshots, by id.
    #[serde(skip)]
    places: HashMap<i64, usize>,
}

/// One of a [`Table`]'s snapshots.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct TableSnapshot {
    /// Its id.
    pub snapshot_id: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) parent_snapshot_id: Option<i64>,
    #[serde(default)]
    pub(super) sequence_number: i64,
    pub(super) timestamp_ms: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) schema_id: Option<i64>,
    #[serde(default)]
    pub(super) manifest_list: String,
    /// What its writer says of it.
    #[serde(default)]
    pub summary: BTreeMap<String, String>,
}

impl TableSnapshot {
    /// Whether both have the same place in a history, and the same files.
    fn agrees_with(&self, other: &Self) -> bool {
        let place = |it: &Self| (it.parent_snapshot_id, it.sequence_number, it.timestamp_ms);
        place(self) == place(other) && self.manifest_list == other.manifest_list
    }

    /// Whether it has its parent's rows in other files.
    pub(super) fn is_compaction(&self) -> bool {
        self.summary.get(OPERATION).is_some_and(|it| it == REPLACE)
    }
}

/// A branch or a tag.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct Reference {
    pub snapshot_id: i64,
    pub r#type: String,
    /// For how long it and its snapshots are kept.
    #[serde(flatten)]
    pub limits: BTreeMap<String, Value>,
}

impl Reference {
    /// The update that gives it this name.
    pub fn setting(&self, name: &str) -> Value {
        let mut update = json!(self);
        (update["action"], update["ref-name"]) = ("set-snapshot-ref".into(), name.into());
        update
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Answer {
    metadata: Table,
    metadata_location: Option<String>,
}

pub fn now_ms() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64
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
        self.update(catalog, &request).await
    }

    /// Sends a `CommitTableRequest`, and returns it as the catalog describes it afterwards.
    /// After an error, the request may have taken effect all the same, or do so later.
    pub async fn update(&self, catalog: &Catalog, request: &Value) -> Result<Self> {
        Self::parse(&self.name, &catalog.update_table(&self.name, request).await?)
    }

    fn parse(name: &str, answer: &[u8]) -> Result<Self> {
        let Answer { metadata, metadata_location } =
            serde_json::from_slice(answer).map_err(|error| damaged(name, error))?;
        Ok(Self { name: name.into(), metadata_location, ..metadata }.indexed())
    }

    /// The state in a metadata file, without a name. It blocks.
    pub(super) fn read(storage: &dyn Storage, path: &str) -> Result<Self> {
        let contents = storage.read(&url_of(path)?)?;
        serde_json::from_slice(&unzipped(path, &contents)?).map(Self::indexed).map_err(|error| damaged(path, error))
    }

    fn indexed(mut self) -> Self {
        self.places = self.snapshots().map(|it| it.snapshot_id).zip(0..).collect();
        self.refs.iter_mut().flatten().for_each(|(_, it)| it.limits.retain(|_, limit| !limit.is_null()));
        self
    }

    /// The requirement that a branch or a tag is where it is now, or doesn't exist.
    pub(super) fn requirement_of(&self, name: &str) -> Value {
        let id = if name == MAIN { self.current_id() } else { self.reference(name).map(|it| it.snapshot_id) };
        json!({"type": "assert-ref-snapshot-id", "ref": name, "snapshot-id": id})
    }

    /// The update that adds a snapshot, with the present time.
    pub(super) fn addition_of(&self, snapshot: &TableSnapshot) -> Value {
        let timestamp_ms = now_ms().max(self.last_updated_ms);
        json!({"action": "add-snapshot", "snapshot": TableSnapshot { timestamp_ms, ..snapshot.clone() }})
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
        } else if self.current_id().is_some() && self.current().is_none() {
            return Err(self.incomplete("lacks its current snapshot"));
        }
        warehouse.check(&url_of(&self.location)?)
    }

    /// Fails unless it has all of the table's snapshots and refs, which the protocol lets a catalog leave out. It blocks.
    ///
    /// Its metadata file is the proof. If that is out of reach, it must at least have each snapshot that it mentions.
    pub fn check_complete(&self, storage: &dyn Storage) -> Result<()> {
        let is_complete = match self.metadata_location.as_ref().map(|path| Self::read(storage, path)) {
            Some(Ok(stored)) => {
                let keeps_files = |name: &str| name == "gc.enabled" || name.starts_with(LIMITS_PREFIX);
                let mut properties = stored.properties.iter().flatten().filter(|(name, _)| keeps_files(name));
                (&stored.table_uuid, stored.last_sequence_number) == (&self.table_uuid, self.last_sequence_number)
                    && stored.snapshots().all(|it| self.snapshot(it.snapshot_id).is_some_and(|own| own.agrees_with(it)))
                    && stored.refs().all(|(name, it)| self.reference(name) == Some(it))
                    && properties.all(|(name, value)| self.property(name) == Some(value))
            }
            Some(Err(error)) if ![SqlState::MISSING, SqlState::FORBIDDEN].contains(&error.state) => return Err(error),
            _ => {
                let logged = self.snapshot_log.iter().flatten().filter_map(|it| it["snapshot-id"].as_i64());
                self.refs().map(|(_, it)| it.snapshot_id).chain(logged).all(|id| self.snapshot(id).is_some())
                    && self.reference(MAIN).is_some()
                    && self.current().is_some_and(|it| it.sequence_number > 0)
            }
        };
        if is_complete { Ok(()) } else { Err(self.incomplete("lacks some of its snapshots, refs or properties")) }
    }

    fn incomplete(&self, reason: &str) -> seamline_core::Error {
        SqlState::NOT_READY.error(format!("the catalog's description of the table \"{}\" {reason}", self.name))
    }

    /// The value of one of its properties.
    pub fn property(&self, name: &str) -> Option<&str> {
        self.properties.as_ref()?.get(name).map(String::as_str)
    }

    /// None until it is first written.
    pub fn current(&self) -> Option<&TableSnapshot> {
        self.snapshot(self.current_id()?)
    }

    /// Java's library writes -1 for none.
    pub(super) fn current_id(&self) -> Option<i64> {
        self.current_snapshot_id.filter(|&id| id != -1)
    }

    /// The current snapshot, its parent, and so on, as far as they have not expired.
    pub fn history(&self) -> impl Iterator<Item = &TableSnapshot> {
        self.ancestors(self.current_id())
    }

    /// The snapshot with this id, its parent, and so on.
    pub(super) fn ancestors(&self, id: Option<i64>) -> impl Iterator<Item = &TableSnapshot> {
        let parent = |it: &&TableSnapshot| self.snapshot(it.parent_snapshot_id?);
        std::iter::successors(id.and_then(|id| self.snapshot(id)), parent).take(self.places.len())
    }

    pub(super) fn snapshot(&self, id: i64) -> Option<&TableSnapshot> {
        self.snapshots.as_ref()?.get(*self.places.get(&id)?)
    }

    pub(super) fn snapshots(&self) -> impl Iterator<Item = &TableSnapshot> {
        self.snapshots.iter().flatten()
    }

    pub(super) fn reference(&self, name: &str) -> Option<&Reference> {
        self.refs.as_ref()?.get(name)
    }

    pub(super) fn refs(&self) -> impl Iterator<Item = (&String, &Reference)> {
        self.refs.iter().flatten()
    }

    /// The paths of its earlier metadata files, the oldest first.
    pub(super) fn earlier_states(&self) -> impl Iterator<Item = &str> {
        self.metadata_log.iter().flatten().filter_map(|it| it["metadata-file"].as_str())
    }
}
