//! What the catalog lists, each with an OID that lasts as long as it does.

use seamline_core::access::Securable;
use seamline_core::catalog::{Kind, Noun, Relation, name};
use seamline_core::{Catalog, RelationId};

use super::TABLES;
use crate::introspect::system::SystemView;
use crate::value::Type;

pub const DATABASE: u32 = 5;
pub const PG_CATALOG: u32 = 11;
const PUBLIC: u32 = 2200;
pub const SEAMLINE: u32 = 13_001;
pub const PG_CLASS: u32 = 1259;
pub const PG_REWRITE: u32 = 2618;
pub const ARRAY_IN: u32 = 750;

const ARRAY_RECV: u32 = 2400;
const FIRST_OF_RECEIVERS: u32 = 5000;
const FIRST_OF_SYSTEM: u32 = 12_000;
const FIRST_OF_USERS: u32 = 16_384;

/// The OID of a user's relation. The next three are for its primary key's index, that constraint, and a view's rule.
pub fn oid(id: RelationId) -> u32 {
    FIRST_OF_USERS + 4 * id.0
}

/// The reverse of [`oid`], for any of those four.
pub fn id_of(oid: u32) -> RelationId {
    RelationId((oid - FIRST_OF_USERS) / 4)
}

/// The OID and the name of PostgreSQL's function that reads a type's binary format. ADBC identifies types by those names.
pub fn receiver(ty: Type) -> (u32, String) {
    use Type::*;
    match ty {
        Array(_) => (ARRAY_RECV, "array_recv".into()),
        Numeric | Date | Time | Timestamp | TimestampTz | Interval | Uuid | Json | Jsonb => {
            (FIRST_OF_RECEIVERS + ty.oid(), format!("{}_recv", ty.short_name()))
        }
        _ => (FIRST_OF_RECEIVERS + ty.oid(), format!("{}recv", ty.short_name())),
    }
}

/// A type's `typname`.
pub fn type_name(ty: Type) -> String {
    format!("{}{}", if matches!(ty, Type::Array(_)) { "_" } else { "" }, ty.short_name())
}

/// The OID of a schema that relations can be in.
pub fn schema_oid(name: &str) -> u32 {
    if name == name::PUBLIC { PUBLIC } else { crc32fast::hash(name.as_bytes()) >> 3 | 1 << 29 }
}

/// Each schema's OID and name.
pub fn schemas(catalog: &Catalog) -> impl Iterator<Item = (u32, &str)> {
    let system = [(PG_CATALOG, "pg_catalog"), (13_000, "information_schema"), (SEAMLINE, "seamline")];
    system.into_iter().chain(catalog.schemas().map(|name| (schema_oid(name), name)))
}

/// A row of `pg_class`.
pub struct Class<'a> {
    pub oid: u32,
    pub schema: u32,
    pub name: String,
    /// Its `relkind`.
    pub kind: char,
    pub columns: Vec<(&'a str, Type)>,
    /// What it is, unless it is an index or the system's.
    pub relation: Option<&'a Relation>,
    /// The relation whose owner it has, unless it is the system's.
    pub id: Option<RelationId>,
}

pub struct Index<'a> {
    pub oid: u32,
    /// Without its schema, which is its table's.
    pub name: String,
    pub table: (u32, &'a Relation),
    pub key: Vec<usize>,
    pub is_primary: bool,
    pub is_ready: bool,
}

pub fn indexes(catalog: &Catalog) -> impl Iterator<Item = Index<'_>> {
    catalog.iter().filter_map(|(id, relation)| match &relation.kind {
        Kind::Table { key } if !key.is_empty() && !relation.is_staging => {
            let (name, table) = (relation.constraint_name(), (oid(id), &**relation));
            Some(Index { oid: oid(id) + 1, name, table, key: key.clone(), is_primary: true, is_ready: true })
        }
        _ => {
            let index = relation.index().filter(|_| relation.is_named())?;
            let (name, table) = (name::split(&relation.name).1.into(), (oid(index.on), &**catalog.get(index.on)?));
            Some(Index {
                oid: oid(id),
                name,
                table,
                key: index.listed(),
                is_primary: false,
                is_ready: relation.is_ready(),
            })
        }
    })
}

/// The tables and views.
pub fn relations(catalog: &Catalog) -> impl Iterator<Item = (u32, &Relation)> {
    catalog
        .iter()
        .filter(|(_, relation)| !matches!(relation.noun(), Noun::Index | Noun::Sink | Noun::Function))
        .filter(|(_, relation)| !relation.is_staging_table())
        .map(|(id, relation)| (oid(id), &**relation))
}

/// The sinks or the functions, which only [`super::dump`] lists.
pub fn of_kind(catalog: &Catalog, noun: Noun) -> impl Iterator<Item = (u32, &Relation)> {
    catalog.iter().filter(move |(_, it)| it.noun() == noun).map(|(id, relation)| (oid(id), &**relation))
}

fn columns(relation: &Relation, indices: impl Iterator<Item = usize>) -> Vec<(&str, Type)> {
    indices.map(|index| &relation.columns[index]).map(|column| (column.name.as_str(), Type::of(column))).collect()
}

/// The users' relations come first, as their names hide the system's.
pub fn classes(catalog: &Catalog) -> Vec<Class<'_>> {
    let relations = relations(catalog).map(|(oid, relation)| {
        let kind = match relation.kind {
            Kind::Table { .. } => 'r',
            Kind::View(_) => 'm',
            Kind::PlainView(_) => 'v',
        };
        let ((schema, name), columns) =
            (name::split(&relation.name), columns(relation, relation.visible().into_iter()));
        Class {
            oid,
            schema: schema_oid(schema),
            name: name.into(),
            kind,
            columns,
            relation: Some(relation),
            id: Some(id_of(oid)),
        }
    });
    let indexes = indexes(catalog).map(|Index { oid, name, table, key, .. }| Class {
        oid,
        schema: schema_oid(name::split(&table.1.name).0),
        name,
        kind: 'i',
        columns: columns(table.1, key.iter().copied()),
        relation: None,
        id: Some(id_of(oid)),
    });
    let tables = TABLES.iter().map(|table| (PG_CATALOG, 'r', table.name.as_str(), table.columns.as_slice()));
    let views = SystemView::ALL.iter().map(|view| (SEAMLINE, 'v', view.name(), view.columns()));
    let system = tables.chain(views).zip(FIRST_OF_SYSTEM..).map(|((schema, kind, name, columns), oid)| {
        let oid = if schema == PG_CATALOG { catalog_oid(name) } else { oid };
        Class { oid, schema, name: name.into(), kind, columns: columns.to_vec(), relation: None, id: None }
    });
    relations.chain(indexes).chain(system).collect()
}

/// `attnum` counts the columns that SQL sees, from 1.
pub fn attribute_number(relation: &Relation, column: usize) -> usize {
    relation.visible().iter().position(|&index| index == column).map_or(0, |place| place + 1)
}

/// The OID of a table of `pg_catalog`. Those that clients know by number have PostgreSQL's.
pub fn catalog_oid(table: &str) -> u32 {
    match table {
        "pg_class" => PG_CLASS,
        "pg_collation" => 3456,
        "pg_database" => 1262,
        "pg_namespace" => 2615,
        "pg_rewrite" => PG_REWRITE,
        _ => FIRST_OF_SYSTEM + TABLES.iter().position(|it| it.name == table).expect("one of the tables") as u32,
    }
}

/// Each comment, after the table of `pg_catalog` that lists its object, the object's OID, and its column's number or 0.
pub fn comments(catalog: &Catalog) -> impl Iterator<Item = (&'static str, u32, usize, &str)> {
    catalog.comments().iter().filter_map(|(on, text)| match on {
        (Securable::Relation(id), None) => Some(("pg_class", oid(*id), 0, &**text)),
        (Securable::Relation(id), Some(column)) => {
            let number = attribute_number(catalog.get(*id)?, *column);
            (number > 0).then_some(("pg_class", oid(*id), number, &**text))
        }
        (Securable::Schema(name), _) => Some(("pg_namespace", schema_oid(name), 0, &**text)),
        _ => Some(("pg_database", DATABASE, 0, &**text)),
    })
}
