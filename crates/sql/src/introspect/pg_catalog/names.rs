//! Functions of the catalog, each as a list of all its arguments and results. The binder makes that list part of the
//! expression, so the evaluator needs no catalog.

use std::collections::HashSet;

use seamline_core::catalog::{Noun, Relation, Sql};
use seamline_core::index::Index;
use seamline_core::{Catalog, RelationId};

use super::access::{items, roles};
use super::objects::{
    ARRAY_IN, Class, PG_CATALOG, classes, comments, id_of, indexes, of_kind, receiver, relations, schema_oid, schemas,
    type_name,
};
use crate::introspect::definition;
use crate::parse::{FunctionBody, quote, quote_qualified, quote_relation};
use crate::value::{Object, Type};
use seamline_core::access::{Acl, Principal, Privileges};

/// The name of the one database.
pub const DATABASE: &str = "seamline";

/// Pairs of a function's arguments, as text with spaces between, and its result.
pub type Entries = Vec<(String, String)>;

fn entry(key: impl ToString, value: impl ToString) -> (String, String) {
    (key.to_string(), value.to_string())
}

fn schema_of<'a>(class: &Class, catalog: &'a Catalog) -> &'a str {
    schemas(catalog).find(|schema| schema.0 == class.schema).expect("one of the schemas").1
}

fn qualified(class: &Class, catalog: &Catalog) -> String {
    format!("{}.{}", quote(schema_of(class, catalog)), quote(&class.name))
}

/// The ways in which a query puts a name together from its `parts`: with `quote_ident`, or with quotes around each. It may leave out
/// the first parts, but keeps at least so many.
fn spellings(parts: &[&str], fewest: usize) -> Vec<String> {
    let always = |part: &str| format!("\"{}\"", part.replace('"', "\"\""));
    let both = |kept: &[&str]| {
        [Vec::from_iter(kept.iter().map(|it| quote(it))), Vec::from_iter(kept.iter().map(|it| always(it)))]
    };
    (0..=parts.len() - fewest).flat_map(|first| both(&parts[first..])).map(|parts| parts.join(".")).collect()
}

/// All classes, each with whether its bare name finds it on the search path.
fn with_visibility<'a>(catalog: &'a Catalog, path: &[String]) -> Vec<(Class<'a>, bool)> {
    let path = Vec::from_iter([PG_CATALOG].into_iter().chain(path.iter().map(|schema| schema_oid(schema))));
    let place = |class: &Class| path.iter().position(|&schema| schema == class.schema);
    let (mut classes, mut seen) = (classes(catalog), HashSet::new());
    classes.sort_by_key(place);
    let mut is_first = |class: &Class| place(class).is_some() && seen.insert(class.name.clone());
    classes.into_iter().map(|class| (is_first(&class), class)).map(|(is_visible, class)| (class, is_visible)).collect()
}

/// How each object of a kind is shown.
pub fn shown(kind: Object, catalog: &Catalog, path: &[String]) -> Entries {
    let class = |(class, is_visible): (Class, bool)| {
        entry(class.oid, if is_visible { quote(&class.name) } else { qualified(&class, catalog) })
    };
    let mut entries: Entries = match kind {
        Object::Any => return Vec::new(),
        Object::Relation => with_visibility(catalog, path).into_iter().map(class).collect(),
        Object::Type => Type::all().map(|ty| entry(ty.oid(), ty)).collect(),
        Object::Schema => schemas(catalog).map(|(oid, name)| entry(oid, quote(name))).collect(),
        Object::Function => {
            Type::all().map(receiver).map(|(oid, name)| entry(oid, name)).chain([entry(ARRAY_IN, "array_in")]).collect()
        }
    };
    entries.push(entry(0, "-"));
    entries
}

/// The OID for each way to write an object's name, in lower case and with no more quotes than it needs. A name that `is_computed`
/// can't be put in that form first, so it has its other [`spellings`] too.
pub fn written(kind: Object, is_computed: bool, catalog: &Catalog, path: &[String]) -> Entries {
    let each = |names: Vec<String>, oid: u32| names.into_iter().map(move |name| entry(name, oid));
    let others = match kind {
        Object::Relation if is_computed => {
            let of_class = |(class, is_visible): (Class, bool)| {
                let parts = [DATABASE, schema_of(&class, catalog), &class.name];
                each(spellings(&parts, if is_visible { 1 } else { 2 }), class.oid)
            };
            with_visibility(catalog, path).into_iter().flat_map(of_class).collect()
        }
        Object::Schema if is_computed => {
            schemas(catalog).flat_map(|(oid, name)| each(spellings(&[name], 1), oid)).collect()
        }
        Object::Type => {
            Type::all().flat_map(|ty| each(spellings(&["pg_catalog", &type_name(ty)], 1), ty.oid())).collect()
        }
        Object::Relation => classes(catalog).iter().map(|class| entry(qualified(class, catalog), class.oid)).collect(),
        Object::Function => vec![entry("pg_catalog.array_in", ARRAY_IN)],
        _ => Vec::new(),
    };
    shown(kind, catalog, path).into_iter().map(|(oid, name)| (name, oid)).chain(others).collect()
}

pub fn is_visible(catalog: &Catalog, path: &[String]) -> Entries {
    with_visibility(catalog, path).into_iter().map(|(class, is_visible)| entry(class.oid, is_visible)).collect()
}

/// By an object, and the number of its column or 0.
pub fn description(catalog: &Catalog, _: &[String]) -> Entries {
    comments(catalog).map(|(_, oid, column, text)| entry(format!("{oid} {column}"), text)).collect()
}

/// PostgreSQL's `acldefault`, by the letter for a kind of object and its owner.
pub fn initial_grants(catalog: &Catalog, _: &[String]) -> Entries {
    let kinds = [('r', Privileges::OF_RELATION), ('n', Privileges::OF_SCHEMA)];
    let of_role = |(oid, role): (u32, Principal)| {
        kinds.map(|(kind, all)| (format!("{kind} {oid}"), items(&Acl::new(role.clone(), all))))
    };
    roles(catalog).flat_map(of_role).collect()
}

pub fn role(catalog: &Catalog, _: &[String]) -> Entries {
    roles(catalog).map(|(oid, role)| entry(oid, role)).collect()
}

/// By a view, the text that `definition` makes of its query.
pub fn view_definition(catalog: &Catalog, definition: impl Fn(RelationId, &Relation, &Sql) -> String) -> Entries {
    relations(catalog).filter_map(|(oid, view)| Some(entry(oid, definition(id_of(oid), view, view.sql()?)))).collect()
}

/// By a user's function, the `part` of its definition, if it has that.
pub fn function_part(catalog: &Catalog, part: impl Fn(&Relation, &Sql) -> Option<String>) -> Entries {
    of_kind(catalog, Noun::Function).filter_map(|(oid, it)| Some(entry(oid, part(it, it.sql()?)?))).collect()
}

pub fn function_arguments(catalog: &Catalog, _: &[String]) -> Entries {
    function_part(catalog, |function, _| Some(definition::parameters(function)))
}

pub fn function_argument_types(catalog: &Catalog, _: &[String]) -> Entries {
    function_part(catalog, |function, _| {
        Some(Vec::from_iter(function.columns.iter().map(|it| &*it.sql_type)).join(", "))
    })
}

pub fn function_result(catalog: &Catalog, _: &[String]) -> Entries {
    function_part(catalog, |_, sql| Some(FunctionBody::parse(&sql.text).ok()?.returns_as_printed()))
}

/// By the rule that stands for a sink. As in PostgreSQL, it ends its own statement.
pub fn rule_definition(catalog: &Catalog, _: &[String]) -> Entries {
    let definition =
        |(oid, sink)| Some(entry(oid + 3, definition::sink_statement(sink, catalog, quote_qualified)? + ";"));
    of_kind(catalog, Noun::Sink).filter_map(definition).collect()
}

pub fn constraint_definition(catalog: &Catalog, _: &[String]) -> Entries {
    let keys = indexes(catalog).filter(|index| index.is_primary);
    keys.map(|it| {
        entry(it.oid + 1, format!("PRIMARY KEY ({})", definition::columns(it.table.1, it.key.iter().copied())))
    })
    .collect()
}

/// By an index, one of its columns or 0 for all of it, and whether to leave out the schema.
pub fn index_definition(catalog: &Catalog, _: &[String]) -> Entries {
    let mut entries = Entries::new();
    for index in indexes(catalog) {
        let (table, unique) = (index.table.1, if index.is_primary { "UNIQUE " } else { "" });
        for (is_pretty, on) in [(true, quote_relation(&table.name)), (false, quote_qualified(&table.name))] {
            let (name, key) = (quote(&index.name), definition::columns(table, index.key.iter().copied()));
            // An index lacks the columns that were added after it, whether or not it had an `INCLUDE`.
            let is_narrow =
                |it: &&Index| table.visible().into_iter().any(|at| it.place(at).is_none() && !table.was_added(at));
            let included = catalog
                .get(id_of(index.oid))
                .and_then(|it| it.index())
                .filter(is_narrow)
                .map(|it| definition::included(it, table));
            let whole =
                format!("CREATE {unique}INDEX {name} ON {on} USING btree ({key}){}", included.unwrap_or_default());
            let parts = [whole].into_iter().chain(index.key.iter().map(|&column| definition::columns(table, [column])));
            entries.extend(parts.enumerate().map(|(place, part)| (format!("{} {place} {is_pretty}", index.oid), part)));
        }
    }
    entries
}

/// The table or the view with this OID.
pub fn relation(catalog: &Catalog, oid: u32) -> Option<(RelationId, &Relation)> {
    relations(catalog).find(|(own, _)| *own == oid).map(|(_, relation)| (id_of(oid), relation))
}
