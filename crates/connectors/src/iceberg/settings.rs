//! What an Iceberg sink keeps in the catalog, and how it reaches its table.

use std::time::Duration;

use arrow::array::new_empty_array;
use arrow::datatypes::DataType;
use seamline_core::catalog::Relation;
use seamline_core::{Catalog, Result};
use seamline_lakehouse::Warehouse;
use seamline_lakehouse::iceberg::{self, Login};
use seamline_sql::Type;
use serde::{Deserialize, Serialize};

use crate::exported::exported;
use crate::sink::input;

pub const CONNECTOR: &str = "iceberg";

#[derive(Serialize, Deserialize)]
pub struct Settings {
    pub endpoint: Endpoint,
    /// Such as `shop.orders`.
    pub table: String,
    pub table_uuid: String,
    /// Names the sink in its table's properties, and in its snapshots.
    pub id: String,
    /// The id that the table had there when this sink was created, if any.
    pub predecessor: Option<String>,
    pub commit_interval: Duration,
    pub keep_snapshots: usize,
}

/// A REST catalog.
#[derive(Serialize, Deserialize)]
pub struct Endpoint {
    pub address: String,
    pub warehouse: Option<String>,
    pub login: Login,
}

impl Endpoint {
    /// Fails unless this worker's `--external` has it.
    pub async fn connect(&self, external: &dyn Warehouse) -> Result<iceberg::Catalog> {
        let address = external.catalog(&self.address)?;
        iceberg::Catalog::connect(&address, self.warehouse.as_deref(), self.login.clone()).await
    }
}

/// The types of the columns that a sink sends, as its relation stores them.
pub fn types(sink: &Relation, catalog: &Catalog) -> Vec<Type> {
    let (relation, columns) = input(sink);
    let stored = &catalog.get(relation).expect("a sink's relation").columns;
    columns.iter().map(|&column| Type::of(&stored[column])).collect()
}

/// Their names, with the types that they are [exported] in.
pub fn columns(sink: &Relation, types: &[Type]) -> Result<Vec<(String, DataType)>> {
    let data_type = |ty: Type| exported(&new_empty_array(&ty.data_type()), ty).map(|it| it.data_type().clone());
    sink.columns.iter().zip(types).map(|(column, &ty)| Ok((column.name.clone(), data_type(ty)?))).collect()
}
