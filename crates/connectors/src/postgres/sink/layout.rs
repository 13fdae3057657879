//! How a sink's columns map to the relation that it reads, and to its receiving table.

use std::collections::BTreeSet;

use seamline_core::catalog::Relation;
use seamline_core::{Catalog, Result};

use super::conversion;
use super::key::Key;
use super::statements::{self, Statements};
use crate::postgres::connection::Connection;
use crate::sink::input;

/// What follows from the receiving table's definition.
pub struct Layout {
    pub statements: Statements,
    /// Whether the table has columns that the sink doesn't send.
    pub has_own_columns: bool,
}

impl Layout {
    /// Asks the receiver. Fails if it needs a key, and that would have to be guessed.
    pub async fn read(connection: &mut Connection, table: &str, sink: &Relation, catalog: &Catalog) -> Result<Self> {
        let indexes = connection.query(&statements::unique_keys(table)).await?;
        let types = connection.query(&conversion::column_types(table)).await?;
        let has_own_columns = types.len() > sink.columns.len();
        let has_own_data = has_own_columns || !connection.column(&statements::references(table)).await?.is_empty();
        let key = Key::choose(table, sink, &indexes, &input_key(sink, catalog), has_own_data)?;
        let misfit = conversion::find_misfit(sink, &types)?;
        let mut own_columns = connection.column(&statements::writable_columns(table)).await?;
        own_columns.retain(|name| sink.position(name).is_none());
        Ok(Self { statements: Statements::new(table, sink, key, misfit, &own_columns, has_own_data), has_own_columns })
    }
}

/// The places, among a sink's columns, of the primary key of the table that it reads. A view has none.
fn input_key(sink: &Relation, catalog: &Catalog) -> BTreeSet<usize> {
    let (relation, columns) = input(sink);
    let key = catalog.get(relation).map_or(&[][..], |it| it.key());
    (0..columns.len()).filter(|&place| key.contains(&columns[place])).collect()
}
