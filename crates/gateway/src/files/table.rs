//! Plans the load of a Delta Lake or Iceberg table: the files of one snapshot, which are then read as Parquet.

use std::sync::Arc;

use seamline_core::catalog::Relation;
use seamline_core::{Result, SqlState};
use seamline_lakehouse::iceberg::{self, Catalog, Login, Metadata};
use seamline_lakehouse::{Column, Schema, Snapshot, Table, delta};
use seamline_sql::{LakeCatalog, LakeTable, Target};

use super::external::{External, File};
use super::names::position;
use crate::guard::compute;

/// One snapshot of a table.
pub struct TableFiles {
    /// Which one it is.
    pub description: String,
    pub table: Table,
    pub files: Vec<File>,
}

impl TableFiles {
    /// Fails unless the snapshot has all the target's columns, and `--external` has all its data files.
    pub async fn list(external: &External, path: String, table: LakeTable, target: &Target) -> Result<Self> {
        let storage = Arc::new(external.clone());
        let Snapshot { description, table, files } = match table {
            LakeTable::Delta { version } => compute(move || delta::snapshot(storage, &path, version)).await?,
            LakeTable::Iceberg { snapshot, catalog: None } => {
                compute(move || iceberg::snapshot(storage.clone(), &Metadata::at(&*storage, &path)?, snapshot)).await?
            }
            LakeTable::Iceberg { snapshot, catalog: Some(catalog) } => {
                let metadata = connect(external, catalog).await?.load_table(&path).await?;
                compute(move || iceberg::snapshot(storage, &metadata, snapshot)).await?
            }
        };
        for &column in &target.columns {
            column_for(&table.schema, &target.relation, column)?.check()?;
        }
        files.iter().try_for_each(|file| external.place_of(&file.url).map(drop))?;
        Ok(Self { description, table, files: files.into_iter().map(File::of_table).collect() })
    }
}

async fn connect(external: &External, catalog: LakeCatalog) -> Result<Catalog> {
    let LakeCatalog { address, warehouse, token, credential, scope } = catalog;
    let login = match (token, credential) {
        (Some(token), _) => Login::Token(token.0),
        (_, Some(credential)) => Login::Client { credential: credential.0, scope },
        _ => Login::Anonymous,
    };
    Catalog::connect(&external.catalog(&address.0)?, warehouse.as_deref(), login).await
}

/// The snapshot's column that goes into the relation's with this `index`.
pub fn column_for<'s>(schema: &'s Schema, relation: &Relation, index: usize) -> Result<&'s Column> {
    let name = &relation.columns[index].name;
    let place = position(schema.columns.iter().map(|column| &*column.name), relation, name)?.ok_or_else(|| {
        SqlState::UNDEFINED_COLUMN.error(format!(
            "the snapshot has no column \"{name}\"; to leave it out, list the others after the table's name"
        ))
    })?;
    Ok(&schema.columns[place])
}
