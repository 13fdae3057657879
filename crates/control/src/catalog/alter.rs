//! What changing a table's columns or source, or replacing a view that has readers, does to the catalog.
//!
//! Readers are never planned again. So a change is refused, naming them, if it touches a column that they use.

use std::collections::BTreeSet;

use seamline_core::catalog::{ColumnChange, Definition, Relation};
use seamline_core::source::{Slot, Source, SourceState, rejects_of};
use seamline_core::unread_fields::{PARTIAL_COLUMNS, UnreadFields};
use seamline_core::{Catalog, RelationId, Result, SqlState};

/// As many as PostgreSQL allows, which also counts those that have been dropped.
const MAX_COLUMNS: usize = 1600;
const TOO_MANY_COLUMNS: SqlState = SqlState::new("54011");
const INVALID_DEFINITION: SqlState = SqlState::new("42P17");

/// The views whose queries name this column of a relation.
pub(super) fn users(catalog: &Catalog, id: RelationId, column: usize) -> BTreeSet<RelationId> {
    let uses = |view: &Relation| {
        let mut references = view.sql().into_iter().flat_map(|sql| &sql.references);
        references.any(|it| it.relation == id && it.used.contains(&column))
    };
    catalog.iter().filter(|(_, view)| uses(view)).map(|(id, _)| id).collect()
}

/// The named indexes that have this column of a relation in their key.
fn indexes_by(catalog: &Catalog, id: RelationId, column: usize) -> BTreeSet<RelationId> {
    let is_by =
        |it: &Relation| it.is_named() && it.index().is_some_and(|it| it.on == id && it.listed().contains(&column));
    catalog.iter().filter(|(_, index)| is_by(index)).map(|(id, _)| id).collect()
}

/// Refuses a `change` if there are any `views` that it would break.
pub(super) fn check_unused(catalog: &Catalog, views: BTreeSet<RelationId>, change: &str) -> Result<()> {
    let names = Vec::from_iter(views.iter().filter_map(|&id| catalog.get(id)).map(|view| &*view.name));
    let message = format!("cannot {change} because these views depend on it: {}", names.join(", "));
    if names.is_empty() { Ok(()) } else { Err(SqlState::HAS_DEPENDENTS.error(message)) }
}

/// The index of the column with this name.
pub(super) fn column_of(relation: &Relation, name: &str) -> Result<usize> {
    let missing = || format!("column \"{name}\" of relation \"{}\" does not exist", relation.name);
    relation.position(name).ok_or_else(|| SqlState::UNDEFINED_COLUMN.error(missing()))
}

/// Fails if the relation has a column with this name.
pub(super) fn check_free(relation: &Relation, name: &str) -> Result<()> {
    let taken = format!("column \"{name}\" of relation \"{}\" already exists", relation.name);
    relation.position(name).map_or(Ok(()), |_| Err(SqlState::DUPLICATE_COLUMN.error(taken)))
}

/// The definitions that make one change to a table. With `CASCADE`, the caller drops the column's [`users`] first.
pub(super) fn alter_table(catalog: &Catalog, id: RelationId, change: ColumnChange) -> Result<Vec<Definition>> {
    let (mut table, mut definitions) = (Relation::clone(catalog.get(id).expect("just found")), Vec::new());
    let name = table.name.clone();
    check_source_allows(&table, &change)?;
    match change {
        ColumnChange::Add { column, missing, .. } => {
            check_free(&table, &column.name)?;
            if table.may_have_taken_field(&column.name) {
                let mut fields = UnreadFields::default();
                fields.insert(&column.name, table.columns.len(), table.columns.len());
                definitions.extend(note_unread_fields(id, &table, &fields));
            }
            table.add_column(column, missing);
            check_width(&table)?;
        }
        ColumnChange::Drop { name: column, cascade, .. } => {
            let index = column_of(&table, &column)?;
            if table.key().contains(&index) || table.visible() == [index] {
                let message = format!("cannot drop column {column}: it is in the key of {name}, or is its only column");
                return Err(SqlState::NOT_SUPPORTED.error(message));
            } else if table.expiry.as_ref().is_some_and(|expiry| expiry.column == index) {
                let message = format!("cannot drop column {column}: the retention of {name} goes by it");
                return Err(SqlState::HAS_DEPENDENTS.error(message));
            } else if !cascade {
                check_unused(catalog, users(catalog, id, index), &format!("drop column {column} of table {name}"))?;
            }
            // Without a name, an index stays for just as long as views read it.
            definitions
                .extend(indexes_by(catalog, id, index).into_iter().map(|it| Definition::Rename(it, String::new())));
            definitions.extend(forget_partial_column(id, &table, &column));
            table.drop_column(index);
        }
        ColumnChange::Widen { from, to } => {
            let index = column_of(&table, &to.name)?;
            if table.columns[index].sql_type != from {
                return Err(SqlState::CONFLICT.error(format!("column \"{}\" has just been altered", to.name)));
            }
            let change = format!("alter the type of column {} of table {name}", to.name);
            check_unused(catalog, users(catalog, id, index), &change)?;
            table.widen_column(index, to);
        }
    }
    definitions.push(Definition::SetColumns(id, table.columns, table.evolution));
    Ok(definitions)
}

/// Fails if the table has a source that couldn't follow this change.
fn check_source_allows(table: &Relation, change: &ColumnChange) -> Result<()> {
    let Some(source) = &table.source else { return Ok(()) };
    let awaits_copy = matches!(source.state, SourceState::Recopying { has_copy: false, .. });
    let reason = match change {
        ColumnChange::Add { column, .. } if let Err(taken) = check_free(table, &column.name) => return Err(taken),
        ColumnChange::Add { column, .. } if column.default.is_some() => {
            "a column of a table with a source can't have a DEFAULT"
        }
        // Its rows are partitioned by all their columns.
        ColumnChange::Add { .. } if table.is_bag() => {
            "a table that follows a database can get a column only if it has a key"
        }
        ColumnChange::Add { .. } if table.follows_database() && !awaits_copy => {
            "a table that follows a database can get a column only by a statement that is sent alone, outside a block"
        }
        ColumnChange::Widen { .. } if table.follows_database() => {
            "the types of a table that follows a database can't be altered; drop the column, and add it again"
        }
        ColumnChange::Widen { to, .. } if table.key().contains(&column_of(table, &to.name)?) => {
            "the types in the key of a table with a source can't be altered"
        }
        _ => return Ok(()),
    };
    Err(SqlState::NOT_SUPPORTED.error(reason))
}

/// The definition that adds to the fields that a table has left unread, if it follows a topic.
pub(super) fn note_unread_fields(id: RelationId, table: &Relation, fields: &UnreadFields) -> Option<Definition> {
    let mut source = table.source.clone()?;
    source.unread_fields.as_mut()?.extend(fields, table.columns.len());
    Some(Definition::SetSource(id, source))
}

/// The same, which also ends the check of the columns that an upgrade has left unchecked.
pub(super) fn end_column_check(id: RelationId, table: &Relation, fields: &UnreadFields) -> Option<Definition> {
    let mut source = table.source.clone()?;
    let unread = source.unread_fields.as_mut()?;
    unread.end_check();
    unread.extend(fields, table.columns.len());
    Some(Definition::SetSource(id, source))
}

/// The definition that takes a column out of [`PARTIAL_COLUMNS`], which would otherwise accept the NULLs of a later one of its name.
fn forget_partial_column(id: RelationId, table: &Relation, column: &str) -> Option<Definition> {
    let mut source = table.source.clone().filter(|source| source.list(PARTIAL_COLUMNS).any(|it| it == column))?;
    let others = Vec::from_iter(source.list(PARTIAL_COLUMNS).filter(|&it| it != column)).join(", ");
    source.options.retain(|(name, _)| name != PARTIAL_COLUMNS);
    source.options.extend((!others.is_empty()).then(|| (PARTIAL_COLUMNS.into(), others)));
    Some(Definition::SetSource(id, source))
}

/// The definitions that put the source `new` in the place of `old`.
pub(super) fn alter_source(
    catalog: &Catalog,
    id: RelationId,
    old: &Source,
    mut new: Box<Source>,
    slot: Option<Slot>,
) -> Result<Vec<Definition>> {
    let current = catalog.get(id).and_then(|table| table.source.as_deref());
    // The connector may have added to these meanwhile, and no statement rests on them.
    new.unread_fields = current.and_then(|source| source.unread_fields.clone());
    if current != Some(&Source { unread_fields: new.unread_fields.clone(), ..old.clone() }) {
        return Err(SqlState::CONFLICT.error("the table's source has just changed; try again"));
    }
    if let Some((table, mut unread)) = catalog.get(id).zip(new.unread_fields.clone()) {
        let earlier = Vec::from_iter(old.pairs("field_aliases"));
        let added = Vec::from_iter(new.pairs("field_aliases").filter(|alias| !earlier.contains(alias)));
        table.withhold_aliased(&added, &earlier, &mut unread);
        // No column that is added later has had the field of an alias that is gone by then.
        for (_, alias) in earlier.iter().filter(|&alias| new.pairs("field_aliases").all(|kept| kept != *alias)) {
            unread.insert(alias, table.columns.len(), table.columns.len());
        }
        for name in old.list("ignored_columns").filter(|&it| new.list("ignored_columns").all(|kept| kept != it)) {
            if let Some(column) = table.position(name).filter(|&it| unread.has_ignored(it)) {
                unread.withhold(name, column);
            }
        }
        new.unread_fields = Some(unread);
    }
    let mut definitions = Vec::new();
    definitions.extend(new.slot.clone().zip(slot).map(|(name, slot)| Definition::SetSlot(name, Some(slot))));
    if new.slot.is_none() && new.refreshes != old.refreshes {
        // An attached topic lacks the rows from before it, so those stay unless upstream has truncated them.
        let emptied = if new.attached.is_some()
            && new.option("truncated_at").is_none_or(|at| Some(at) == old.option("truncated_at"))
        {
            Vec::new()
        } else {
            new.unread_fields = Some(UnreadFields::default());
            vec![id, new.attached.unwrap_or(rejects_of(id))]
        };
        definitions.extend(emptied.into_iter().chain(catalog.stamps_of(id)).map(Definition::Truncate));
    }
    definitions.push(Definition::SetSource(id, new));
    Ok(definitions)
}

fn check_width(relation: &Relation) -> Result<()> {
    let message = format!("relations can have at most {MAX_COLUMNS} columns, counting dropped ones");
    if relation.columns.len() > MAX_COLUMNS { Err(TOO_MANY_COLUMNS.error(message)) } else { Ok(()) }
}

/// Fails unless the readers of the view `id` can go on with `new` in its place.
pub(super) fn check_replacement(catalog: &Catalog, id: RelationId, new: &Relation) -> Result<()> {
    let (old, name) = (catalog.get(id).expect("just found"), &new.name);
    if reaches(catalog, new, id) {
        return Err(INVALID_DEFINITION.error(format!("the new query of \"{name}\" reads that view, or a view on it")));
    }
    check_width(new)?;
    for index in old.visible().into_iter().filter(|index| !new.visible().contains(index)) {
        let column = &old.columns[index];
        let namesake = new.position(&column.name).map(|own| &new.columns[own]);
        let change = match namesake.filter(|it| it.sql_type == column.sql_type) {
            Some(it) if it.collation != column.collation => {
                format!("change the collation of column {} of materialized view {name}", column.name)
            }
            Some(_) => format!(
                "give column {} of materialized view {name} more digits or another scale than its old query could yield \
                (a column that was created as (...)::numeric takes any)",
                column.name
            ),
            None => format!("drop or retype column {} of materialized view {name}", column.name),
        };
        check_unused(catalog, &users(catalog, id, index) | &indexes_by(catalog, id, index), &change)?;
    }
    // A reader's plan may rely on a unique key that it uses, as when it leaves out a join that can't change its rows.
    let keys = |relation: &Relation| relation.view().map(|view| view.unique_keys.clone()).unwrap_or_default();
    let is_kept = |key: &Vec<usize>| keys(new).iter().any(|own| own.iter().all(|column| key.contains(column)));
    for key in keys(old).into_iter().filter(|key| !is_kept(key)) {
        let relies = |view: &Relation| {
            let mut references = view.sql().into_iter().flat_map(|sql| &sql.references);
            references.any(|it| it.relation == id && key.iter().all(|column| it.used.contains(column)))
        };
        let columns = Vec::from_iter(key.iter().map(|&index| &*old.columns[index].name)).join(", ");
        let readers = catalog.iter().filter(|(_, view)| relies(view)).map(|(id, _)| id).collect();
        check_unused(catalog, readers, &format!("give up the unique key ({columns}) of materialized view {name}"))?;
    }
    Ok(())
}

/// Whether a view needs `goal`, however indirectly, now or once the replacements that are being built are in place.
fn reaches(catalog: &Catalog, view: &Relation, goal: RelationId) -> bool {
    let (mut open, mut seen) = (Vec::from_iter(view.needs()), BTreeSet::new());
    while let Some(id) = open.pop() {
        if seen.insert(id) {
            let versions = catalog.get(id).into_iter().chain(catalog.successor(id).map(|(_, new)| new));
            open.extend(versions.flat_map(|relation| relation.needs()));
        }
    }
    seen.contains(&goal)
}
