//! Which sink a table belongs to.
//!
//! > A sink writes only to a table whose properties name it. It puts its name there only in a new table, in place of a dropped sink
//! > of its own name and cluster, or in place of the owner that it was told to `take_over` from.
//!
//! A sink looks before each commit, so one that has lost its table makes at most one more, and can't starve its successor's first.

use std::collections::BTreeMap;

use seamline_core::Catalog;
use seamline_core::catalog::{Relation, name};
use seamline_lakehouse::iceberg::write::Table;

use super::settings::{CONNECTOR, Settings};
use crate::ownership::cluster_tag;
use crate::vault::Vault;

/// The table's properties. Each snapshot's summary has the first too.
pub const SINK_ID: &str = "seamline.sink-id";
const SINK_NAME: &str = "seamline.sink-name";
const CLUSTER: &str = "seamline.cluster";

/// A sink, as a table names it.
pub struct Owner {
    pub id: String,
    name: String,
    cluster: String,
}

impl Owner {
    pub fn new(id: &str, sink: &Relation) -> Self {
        let cluster = cluster_tag(&sink.sink.as_ref().expect("a sink").owner);
        Self { id: id.into(), name: sink.name.clone(), cluster }
    }

    pub fn of(table: &Table) -> Option<Self> {
        let [id, name, cluster] = [SINK_ID, SINK_NAME, CLUSTER].map(|it| table.property(it).map(String::from));
        Some(Self { id: id?, name: name.unwrap_or_default(), cluster: cluster.unwrap_or_default() })
    }

    pub fn properties(&self) -> BTreeMap<&str, &str> {
        BTreeMap::from([(SINK_ID, &*self.id), (SINK_NAME, &*self.name), (CLUSTER, &*self.cluster)])
    }

    /// Whether it is the `other`, dropped and created again. A schema may have been renamed since.
    pub fn succeeds(&self, other: &Self, catalog: &Catalog, vault: &Vault) -> bool {
        self.cluster == other.cluster
            && name::split(&self.name).1 == name::split(&other.name).1
            && sinks(catalog, vault).all(|(_, settings)| settings.id != other.id)
    }

    /// Says whose a table is, as this sink sees it.
    pub fn describe(&self, table: &Table) -> String {
        let whose = match Self::of(table) {
            None => "was not made by a sink".into(),
            Some(Self { name, cluster, .. }) if cluster == self.cluster => {
                format!("belongs to a sink named \"{name}\" of this cluster")
            }
            Some(Self { name, cluster, .. }) => {
                format!("belongs to a sink named \"{name}\" of another cluster ({cluster})")
            }
        };
        format!("the table \"{}\" {whose}", table.name)
    }
}

/// The Iceberg sinks whose settings this worker can read.
pub fn sinks<'a>(catalog: &'a Catalog, vault: &'a Vault) -> impl Iterator<Item = (&'a Relation, Settings)> {
    catalog.iter().filter_map(|(_, relation)| {
        let sink = relation.sink.as_ref().filter(|sink| sink.connector == CONNECTOR)?;
        Some((&**relation, vault.open(&sink.settings).ok()?))
    })
}
