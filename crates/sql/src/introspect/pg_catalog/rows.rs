//! The rows of `pg_catalog`'s tables, as text.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;

use arrow::array::ArrayRef;
use seamline_core::access::{Principal, Securable};
use seamline_core::catalog::name::{is_temporary, split};
use seamline_core::catalog::{Collation, Noun, Relation, Sql};
use seamline_core::rights::Rights;
use seamline_core::{Catalog, Result};

use super::access::{granted_items, items, role_oid, roles};
use super::objects::{
    ARRAY_IN, Class, Index, PG_CLASS, PG_REWRITE, SEAMLINE, attribute_number, catalog_oid, classes, comments, id_of,
    indexes, of_kind, oid, receiver, relations, schema_oid, schemas, type_name,
};
use super::{CatalogTable, dump};
use crate::introspect::definition::{self, Rewrite, serial_default};
use crate::introspect::system::parse_rows;
use crate::parse::FunctionBody;
use crate::value::{Type, array};

const HEAP: u32 = 2;
const BTREE: u32 = 403;
const PG_CATALOG: u32 = 11;
const SQL_LANGUAGE: u32 = 14;
const FIRST_OF_DEFAULTS: u32 = 1 << 28;

/// The values of those columns that don't have their default.
type Row = Vec<(&'static str, String)>;

macro_rules! row {
    ($($column:ident: $value:expr),* $(,)?) => { vec![$((stringify!($column), $value.to_string())),*] };
}

impl CatalogTable {
    /// All its columns.
    pub fn read(&self, catalog: &Catalog) -> Result<Vec<ArrayRef>> {
        let complete = |given: Row| {
            let mut row = self.defaults.clone();
            for (name, value) in given {
                row[self.columns.iter().position(|column| column.0 == name).expect("a declared column")] = Some(value);
            }
            row
        };
        parse_rows(&self.columns, &Vec::from_iter(rows(&self.name, catalog, self.is_dumped).into_iter().map(complete)))
    }
}

fn rows(table: &str, catalog: &Catalog, is_dumped: bool) -> Vec<Row> {
    let rejects = if is_dumped { dump::rejects(catalog) } else { BTreeMap::new() };
    // `pg_dump` would take it for a user's.
    let is_shown = |schema| !(is_dumped && schema == SEAMLINE);
    let views = || relations(catalog).filter_map(|(oid, view)| Some((oid, view.sql()?)));
    match table {
        "pg_namespace" => {
            let access = |name: &str| owner_and_grants(catalog, &Securable::Schema(name.into()), "nspowner", "nspacl");
            let shown = schemas(catalog).filter(|(oid, _)| is_shown(*oid));
            shown.map(|(oid, name)| [row![oid: oid, nspname: name], access(name)].concat()).collect()
        }
        "pg_class" => {
            let indexed = indexes(catalog).map(|index| index.table.0).collect();
            let access = |class: &Class| {
                let all = class.id.map(|id| owner_and_grants(catalog, &Securable::Relation(id), "relowner", "relacl"));
                all.into_iter().flatten().take(if class.kind == 'i' { 1 } else { 2 }).collect()
            };
            let shown = classes(catalog)
                .into_iter()
                .filter(|it| is_shown(it.schema) && !(is_dumped && it.relation.is_some_and(dump::omits)));
            let options = |class: &Class| {
                let rejects_of = class.id.and_then(|id| catalog.get(*rejects.get(&id)?));
                let options = match class.relation? {
                    relation if is_dumped => dump::options(relation, rejects_of.map(|it| &**it))?,
                    view => format!("{{security_barrier={}}}", view.sql()?.security_barrier?),
                };
                Some(row![reloptions: options])
            };
            shown
                .map(|it| [class(&it, &indexed, is_dumped), access(&it), options(&it).unwrap_or_default()].concat())
                .collect()
        }
        "pg_attribute" => classes(catalog).iter().flat_map(|class| attributes(class, is_dumped)).collect(),
        "pg_attrdef" => defaults(catalog, is_dumped),
        "pg_collation" => {
            let row = |it| row![oid: collation_oid(it), collname: it.name(), collcollate: it.name(), collctype: it.name(), collnamespace: PG_CATALOG, collowner: 10, collencoding: -1];
            [Collation::C, Collation::CUtf8].map(row).into()
        }
        "pg_type" => Type::all().map(type_row).collect(),
        "pg_index" if is_dumped => {
            indexes(catalog).filter(|it| !it.is_primary).map(|it| index(Index { is_ready: true, ..it })).collect()
        }
        "pg_index" => indexes(catalog).map(index).collect(),
        "pg_constraint" => {
            let constraint = |Index { oid, name, table, key, .. }| {
                let key = array::join(key.iter().map(|index| Some(attribute_number(table.1, *index).to_string())))
                    .expect("a short array");
                let schema = schema_oid(split(&table.1.name).0);
                let kind = if is_dumped { 'c' } else { 'p' };
                row![oid: oid + 1, conname: name, connamespace: schema, conrelid: table.0, conindid: oid, conkey: key, contype: kind]
            };
            indexes(catalog).filter(|index| index.is_primary).map(constraint).collect()
        }
        "pg_rewrite" => {
            let sinks = of_kind(catalog, Noun::Sink).filter(|_| is_dumped).map(|(own, sink)| {
                let from = oid(sink.needs().next().expect("a sink reads a relation"));
                row![oid: own + 3, rulename: split(&sink.name).1, ev_class: from, ev_type: '3']
            });
            views().map(|(view, _)| row![oid: view + 3, ev_class: view]).chain(sinks).collect()
        }
        "pg_depend" => {
            let named = |own: (u32, u32), sql: &Sql| {
                let class = |id| match catalog.get(id).map(|it| it.noun()) {
                    Some(Noun::Function) => catalog_oid("pg_proc"),
                    _ => PG_CLASS,
                };
                Vec::from_iter(sql.references.iter().map(|it| (own, (class(it.relation), oid(it.relation)), 'n')))
            };
            let mut edges = BTreeSet::new();
            for (view, sql) in views() {
                edges.extend(named((PG_REWRITE, view + 3), sql));
                edges.insert(((PG_REWRITE, view + 3), (PG_CLASS, view), 'i'));
            }
            for (own, function) in of_kind(catalog, Noun::Function).filter(|_| is_dumped) {
                edges.extend(named((catalog_oid("pg_proc"), own), function.sql().expect("its definition")));
            }
            edges.extend(rejects.iter().map(|(&own, &table)| ((PG_CLASS, oid(own)), (PG_CLASS, oid(table)), 'n')));
            let edge = |((class, own), (on_class, on), kind): ((u32, u32), (u32, u32), char)| row![classid: class, objid: own, refclassid: on_class, refobjid: on, deptype: kind];
            edges.into_iter().map(edge).collect()
        }
        "pg_language" if is_dumped => vec![row![oid: SQL_LANGUAGE, lanname: "sql", lanispl: false]],
        "pg_proc" if is_dumped => of_kind(catalog, Noun::Function).map(|it| function(catalog, it)).collect(),
        "pg_am" => vec![row![oid: HEAP, amname: "heap", amtype: 't'], row![oid: BTREE, amname: "btree", amtype: 'i']],
        "pg_tablespace" => vec![row![oid: 1663, spcname: "pg_default"]],
        "pg_database" => vec![owner_and_grants(catalog, &Securable::Database, "datdba", "datacl")],
        "pg_description" | "pg_shdescription" => {
            let listed = comments(catalog).filter(|(of, ..)| (*of == "pg_database") == (table == "pg_shdescription"));
            let comment = |(of, oid, column, text): (_, u32, usize, &str)| row![classoid: catalog_oid(of), objoid: oid, objsubid: column, description: text];
            listed.map(comment).collect()
        }
        "pg_roles" => roles(catalog).map(|(oid, it)| role(catalog, oid, it)).collect(),
        "pg_auth_members" => roles(catalog).flat_map(|(oid, it)| memberships(catalog, oid, &it)).collect(),
        "pg_db_role_setting" => {
            let setting = |role| Some(row![setrole: role_oid(catalog, role), setconfig: settings(catalog, role)?]);
            catalog.settings().keys().filter_map(setting).collect()
        }
        "pg_default_acl" => default_privileges(catalog),
        "pg_table_grants" => relations(catalog).flat_map(|(oid, _)| grants(catalog, oid)).collect(),
        _ => Vec::new(),
    }
}

/// A row of `pg_proc`. `pg_dump` gets the parameters and the result from functions of the catalog.
fn function(catalog: &Catalog, (oid, function): (u32, &Relation)) -> Row {
    let ((schema, name), acl) = (split(&function.name), catalog.acl(&Securable::Relation(id_of(oid))));
    let rewrite = Rewrite { names_public: true, ..Rewrite::default() };
    let body = FunctionBody::parse(&definition::query(function.sql().expect("its definition"), catalog, rewrite));
    let types = Vec::from_iter(function.columns.iter().map(|parameter| Type::of(parameter).oid().to_string()));
    row![
        oid: oid,
        proname: name[..name.len() - "()".len()],
        pronamespace: schema_oid(schema),
        proowner: role_oid(catalog, &acl.owner),
        prokind: 'f',
        prolang: SQL_LANGUAGE,
        pronargs: types.len(),
        proargtypes: types.join(" "),
        proisstrict: body.as_ref().is_ok_and(|body| body.is_strict),
        prosrc: body.map(|body| format!("SELECT {}", body.text)).unwrap_or_default(),
    ]
}

/// An object's values for these two columns.
fn owner_and_grants(catalog: &Catalog, object: &Securable, owner: &'static str, grants: &'static str) -> Row {
    let owner = (owner, role_oid(catalog, &catalog.acl(object).owner).to_string());
    [owner].into_iter().chain(granted_items(catalog, object).map(|items| (grants, items))).collect()
}

fn settings(catalog: &Catalog, role: &Principal) -> Option<String> {
    array::join(catalog.settings().get(role)?.iter().map(|(name, value)| Some(format!("{name}={value}")))).ok()
}

fn role(catalog: &Catalog, oid: u32, role: Principal) -> Row {
    let (user, is_admin) = (catalog.user(&role), Rights::of(catalog, role.clone()).is_admin());
    let mut row = row![
        oid: oid,
        rolname: role,
        rolsuper: is_admin,
        rolcreaterole: is_admin,
        rolinherit: user.is_none_or(|user| user.inherits),
        rolcanlogin: user.map_or(is_admin && catalog.is_open(), |user| user.has_login),
    ];
    row.extend(settings(catalog, &role).map(|settings| ("rolconfig", settings)));
    row
}

fn memberships(catalog: &Catalog, oid: u32, member: &Principal) -> Vec<Row> {
    let Some(user) = catalog.user(member) else { return Vec::new() };
    let mut groups = user.member_of.clone();
    user.role.into_iter().for_each(|role| _ = groups.entry(Principal::BuiltIn(role)).or_default());
    // That shows as `rolsuper`.
    groups.remove(&Principal::ADMIN);
    groups
        .iter()
        .map(|(group, option)| row![roleid: role_oid(catalog, group), member: oid, admin_option: option])
        .collect()
}

fn default_privileges(catalog: &Catalog) -> Vec<Row> {
    let defaults = catalog.acls().zip(FIRST_OF_DEFAULTS..).filter_map(|((object, acl), oid)| {
        let kind = match object {
            Securable::FutureRelations(..) => 'r',
            Securable::FutureSchemas(_) => 'n',
            _ => return None,
        };
        Some(row![
            oid: oid,
            defaclrole: role_oid(catalog, &acl.owner),
            defaclnamespace: object.schema().map_or(0, schema_oid),
            defaclobjtype: kind,
            defaclacl: items(acl),
        ])
    });
    defaults.collect()
}

/// A row for each privilege of each grant on a relation.
fn grants(catalog: &Catalog, relation: u32) -> Vec<Row> {
    let acl = catalog.acl(&Securable::Relation(id_of(relation)));
    let singles = acl.grants.iter().flat_map(|grant| repeat(grant).zip(grant.privileges.each()));
    Vec::from_iter(singles.map(|(grant, (one, name, _))| {
        row![
            relation: relation,
            grantor: role_oid(catalog, &grant.grantor),
            grantee: role_oid(catalog, &grant.grantee),
            privilege_type: name,
            is_grantable: grant.grantable.contains(one) || grant.grantee == acl.owner,
        ]
    }))
}

fn class(class: &Class, indexed: &BTreeSet<u32>, is_dumped: bool) -> Row {
    let dumped = class.relation.filter(|_| is_dumped);
    row![
        relchecks: u8::from(dumped.is_some_and(|table| !table.key().is_empty())),
        relpersistence: if class.relation.is_some_and(|it| is_temporary(split(&it.name).0)) { 't' } else { 'p' },
        oid: class.oid,
        relname: class.name,
        relnamespace: class.schema,
        relkind: class.kind,
        relam: match class.kind { 'i' => BTREE, 'v' => 0, _ => HEAP },
        relnatts: class.columns.len(),
        relhasindex: indexed.contains(&class.oid),
        relhasrules: matches!(class.kind, 'v' | 'm'),
        relispopulated: class.relation.is_none_or(|relation| relation.is_ready()),
    ]
}

fn defaults(catalog: &Catalog, is_dumped: bool) -> Vec<Row> {
    let mut rows = Vec::new();
    for (oid, table) in relations(catalog) {
        for (column, number) in table.visible().into_iter().map(|index| &table.columns[index]).zip(1..) {
            // A serial column is recognized by its table's name and its own, which may have changed.
            let renamed = (is_dumped && column.is_serial()).then(|| serial_default(&table.name, &column.name));
            let own = FIRST_OF_DEFAULTS + rows.len() as u32;
            rows.extend(
                renamed
                    .or_else(|| definition::default(column))
                    .map(|it| row![oid: own, adrelid: oid, adnum: number, adbin: it]),
            );
        }
    }
    rows
}

fn attributes<'a>(class: &'a Class, is_dumped: bool) -> impl Iterator<Item = Row> + 'a {
    class.columns.iter().enumerate().map(move |(index, &(name, ty))| {
        let stored = class.relation.and_then(|relation| Some((relation, relation.position(name)?)));
        let column = stored.map(|(relation, index)| &relation.columns[index]);
        let modifier = column.and_then(Type::precision_of).map_or(ty.modifier(), |digits| digits as i32);
        let dumped = stored.filter(|_| is_dumped).and_then(|(relation, index)| dump::column_type(relation, index));
        let (ty, modifier) = dumped.unwrap_or((ty, modifier));
        row![
            attrelid: class.oid,
            attname: name,
            attnum: index + 1,
            atttypid: ty.oid(),
            attlen: ty.size(),
            atttypmod: modifier,
            attndims: u8::from(ty.element().is_some()),
            attstorage: storage(ty),
            attnotnull: column.is_some_and(|column| column.not_null),
            attcollation: column.and_then(definition::collation).map_or(0, collation_oid),
            atthasdef: column.is_some_and(|column| column.default.is_some()),
        ]
    })
}

/// That of `C` is PostgreSQL's. There `C.utf8` has no fixed one.
fn collation_oid(collation: Collation) -> u32 {
    match collation {
        Collation::C => 950,
        Collation::CUtf8 => 12_000,
    }
}

fn storage(ty: Type) -> char {
    if ty.size() > 0 {
        'p'
    } else if ty.is_number() {
        'm'
    } else {
        'x'
    }
}

fn type_row(ty: Type) -> Row {
    let is_array = matches!(ty, Type::Array(_));
    let category = match ty {
        Type::Boolean => 'B',
        Type::Date | Type::Timestamp | Type::TimestampTz | Type::Time => 'D',
        Type::Interval => 'T',
        Type::Array(_) | Type::Vector(_) => 'A',
        _ if ty.is_number() || matches!(ty, Type::Oid(_)) => 'N',
        _ if ty.is_text() => 'S',
        _ => 'U',
    };
    row![
        oid: ty.oid(),
        typname: type_name(ty),
        typlen: ty.size(),
        typcategory: category,
        typstorage: storage(ty),
        typelem: ty.element().map_or(0, Type::oid),
        typarray: ty.array().map_or(0, Type::oid),
        typreceive: receiver(ty).0,
        typinput: if is_array { ARRAY_IN } else { 0 },
    ]
}

fn index(index: Index) -> Row {
    let zeros = "0 ".repeat(index.key.len());
    row![
        indexrelid: index.oid,
        indrelid: index.table.0,
        indnatts: index.key.len(),
        indnkeyatts: index.key.len(),
        indisunique: index.is_primary,
        indisprimary: index.is_primary,
        indisvalid: index.is_ready,
        indkey: String::from_iter(index.key.iter().map(|column| format!("{} ", attribute_number(index.table.1, *column)))),
        indcollation: zeros,
        indclass: zeros,
        indoption: zeros,
    ]
}
