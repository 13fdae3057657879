//! Functions of the catalog, each as a list of all its arguments and results. The binder makes that list part of the
//! expression, so the evaluator needs no catalog.

use seamline_core::Catalog;

use super::objects::{ARRAY_IN, Class, SCHEMAS, classes, indexes, receiver, relations, roles};
use crate::introspect::definition;
use crate::parse::quote;
use crate::value::{Object, Type};

/// Pairs of a function's arguments, as text with spaces between, and its result.
pub type Entries = Vec<(String, String)>;

fn entry(key: impl ToString, value: impl ToString) -> (String, String) {
    (key.to_string(), value.to_string())
}

fn qualified(class: &Class) -> String {
    let schema = SCHEMAS.iter().find(|schema| schema.0 == class.schema).expect("one of the schemas").1;
    format!("{schema}.{}", quote(&class.name))
}

/// How each object of a kind is shown.
pub fn shown(kind: Object, catalog: &Catalog) -> Entries {
    let class =
        |class: &Class| entry(class.oid, if class.is_visible() { quote(&class.name) } else { qualified(class) });
    let mut entries: Entries = match kind {
        Object::Any => return Vec::new(),
        Object::Relation => classes(catalog).iter().map(class).collect(),
        Object::Type => Type::all().map(|ty| entry(ty.oid(), ty)).collect(),
        Object::Schema => SCHEMAS.map(|(oid, name)| entry(oid, name)).into(),
        Object::Function => {
            Type::all().map(receiver).map(|(oid, name)| entry(oid, name)).chain([entry(ARRAY_IN, "array_in")]).collect()
        }
    };
    entries.push(entry(0, "-"));
    entries
}

/// The OID for each way to write an object's name, in lower case and with no more quotes than it needs.
pub fn written(kind: Object, catalog: &Catalog) -> Entries {
    let others = match kind {
        Object::Relation => classes(catalog).iter().map(|class| entry(qualified(class), class.oid)).collect(),
        Object::Function => vec![entry("pg_catalog.array_in", ARRAY_IN)],
        _ => Vec::new(),
    };
    shown(kind, catalog).into_iter().map(|(oid, name)| (name, oid)).chain(others).collect()
}

pub fn is_visible(catalog: &Catalog) -> Entries {
    classes(catalog).iter().map(|class| entry(class.oid, class.is_visible())).collect()
}

pub fn role(catalog: &Catalog) -> Entries {
    roles(catalog).map(|(oid, name, _)| entry(oid, name)).collect()
}

pub fn view_definition(catalog: &Catalog) -> Entries {
    let definition = |sql| format!(" {};", definition::query(sql, catalog));
    relations(catalog).filter_map(|(oid, view)| Some(entry(oid, definition(view.sql()?)))).collect()
}

pub fn constraint_definition(catalog: &Catalog) -> Entries {
    let keys = indexes(catalog).filter(|index| index.is_primary);
    keys.map(|it| {
        entry(it.oid + 1, format!("PRIMARY KEY ({})", definition::columns(it.table.1, it.key.iter().copied())))
    })
    .collect()
}

/// By an index, one of its columns or 0 for all of it, and whether to leave out the schema.
pub fn index_definition(catalog: &Catalog) -> Entries {
    let mut entries = Entries::new();
    for index in indexes(catalog) {
        let (table, unique) = (index.table.1, if index.is_primary { "UNIQUE " } else { "" });
        for (is_pretty, schema) in [(true, ""), (false, "public.")] {
            let (name, on, key) =
                (quote(&index.name), quote(&table.name), definition::columns(table, index.key.iter().copied()));
            let whole = format!("CREATE {unique}INDEX {name} ON {schema}{on} USING btree ({key})");
            let parts = [whole].into_iter().chain(index.key.iter().map(|&column| definition::columns(table, [column])));
            entries.extend(parts.enumerate().map(|(place, part)| (format!("{} {place} {is_pretty}", index.oid), part)));
        }
    }
    entries
}
