//! The columns of a table's stored rows, which end with any hidden key.

use arrow::array::new_null_array;
use arrow::datatypes::DataType;
use seamline_core::Changes;
use seamline_core::catalog::Relation;
use seamline_core::ipc::batch_of;
use seamline_core::write::HIDDEN_KEY;

/// The types of a table's columns, and then that of its hidden key if it has one.
pub fn stored_types(table: &Relation) -> Vec<DataType> {
    table
        .columns
        .iter()
        .map(|column| column.data_type.clone())
        .chain(table.key().is_empty().then_some(HIDDEN_KEY))
        .collect()
}

/// The indices of all of a table's [`stored_types`].
pub fn all_columns(table: &Relation) -> Vec<usize> {
    (0..stored_types(table).len()).collect()
}

/// The columns of a table's primary key, or else its hidden one.
pub fn key_columns(table: &Relation) -> Vec<usize> {
    if table.key().is_empty() { vec![table.columns.len()] } else { table.key().into() }
}

/// Stored rows of an earlier version of a table, with its present columns.
pub fn upgrade(table: &Relation, rows: &Changes) -> Changes {
    let (columns, hidden_key) = rows.columns.split_at(rows.columns.len() - usize::from(table.key().is_empty()));
    let upgraded = table.upgrade(batch_of(columns.into(), rows.len()));
    Changes { columns: [upgraded.columns(), hidden_key].concat(), weights: rows.weights.clone() }
}

/// The keys of a table's `rows`, as rows at -1 with NULL in all other columns.
pub fn only_keys(table: &Relation, rows: &Changes) -> Changes {
    let (mut columns, key) = (rows.columns.clone(), key_columns(table));
    for (_, column) in columns.iter_mut().enumerate().filter(|(index, _)| !key.contains(index)) {
        *column = new_null_array(column.data_type(), rows.len());
    }
    Changes { columns, weights: vec![-1; rows.len()].into() }
}
