//! `ALTER TABLE ... ADD COLUMN`, for a table that follows a database. The existing rows get their values by a new copy.

use arrow::array::new_null_array;
use seamline_core::binding::{Binding, Premise};
use seamline_core::catalog::{ColumnChange, Constant, Relation};
use seamline_core::cluster::Command;
use seamline_core::{Catalog, RelationId, Result};

use super::link::Link;
use super::shape::Shape;
use crate::options::{Altered, invalid};
use crate::vault::plain;

/// The table that a command adds a column to, if that table follows a database.
pub fn needs_copy(command: &Command, catalog: &Catalog) -> Option<RelationId> {
    let Command::Together(parts) = command else { return None };
    let Command::AlterTable { name, .. } = parts.first()? else { return None };
    let (id, table) = catalog.find(name).filter(|(_, table)| table.follows_database())?;
    (!altered(table, parts).1.is_empty()).then_some(id)
}

/// Completes such a command, for upstream's present `shape`.
pub fn with_copy(id: RelationId, table: &Relation, command: Command, link: &Link, shape: &Shape) -> Result<Altered> {
    let Command::Together(mut parts) = command else { unreachable!("it needs a copy") };
    let (mut draft, adding) = altered(table, &parts);
    let (link, notices) = link.renewed(&mut draft, table.columns.len(), shape).map_err(invalid)?;
    for (part, settled) in adding.into_iter().zip(draft.columns.split_off(table.columns.len())) {
        if let Command::AlterTable { change: ColumnChange::Add { column, missing, .. }, .. } = &mut parts[part] {
            (*missing, *column) = (Constant::new(new_null_array(&settled.data_type, 1)), settled);
        }
    }
    parts.insert(0, Command::Recopy(id, plain(&link)));
    let binding = Binding::from_iter([Premise::Named(id, table.name.clone()), Premise::columns(id, table)]);
    Ok(Altered { command: Command::Together(parts).bound(binding), notices })
}

/// The columns that a table has if the leader accepts these `parts`, and the indices of those that add one.
fn altered(table: &Relation, parts: &[Command]) -> (Relation, Vec<usize>) {
    let (mut draft, mut adding) = (table.clone(), Vec::new());
    for (index, part) in parts.iter().enumerate() {
        let Command::AlterTable { change, .. } = part else { continue };
        match change {
            ColumnChange::Add { column, missing, .. } if draft.position(&column.name).is_none() => {
                draft.add_column(column.clone(), missing.clone());
                adding.push(index);
            }
            ColumnChange::Drop { name, .. } => {
                // The leader refuses to drop a column of the key.
                let index = draft.position(name).filter(|index| !table.key().contains(index));
                index.into_iter().for_each(|index| draft.drop_column(index));
            }
            _ => {}
        }
    }
    (draft, adding)
}
