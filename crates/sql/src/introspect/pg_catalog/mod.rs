//! `pg_catalog` and `information_schema`: the catalog of one epoch, in the shape that PostgreSQL's clients know.
//!
//! They are tables and views like any others, so a client's query is simply run. `schema.sql` declares them, [`rows`]
//! fills the tables, and [`names`] answers for the functions that turn an OID into a name or a definition.

pub mod access;
pub mod dump;
pub mod names;
mod objects;
mod rows;

use std::sync::LazyLock;

use sqlparser::ast::ObjectName;

use crate::parse::{NewColumn, NewView, Syntax, fold, statements};
use crate::value::Type;

const SCHEMA: &str = include_str!("schema.sql");

/// The columns that are text here, and have no collation in PostgreSQL, but for those of grants. Nearly all are a `"char"` there.
const UNCOLLATED: &str = "amtype attalign attcompression attgenerated attidentity attmissingval attstorage castcontext \
    castmethod collprovider confdeltype confmatchtype confupdtype contype datlocprovider defaclobjtype deptype ev_enabled \
    ev_type evtenabled initprivs oprkind polcmd privtype proargmodes prokind proparallel provolatile relkind relpersistence \
    relreplident rolpassword stxkind subskiplsn subtwophasestate tgenabled typcategory typdelim typstorage typtype";

static STATEMENTS: LazyLock<Vec<Syntax>> =
    LazyLock::new(|| statements(SCHEMA).expect("our own SQL").into_iter().map(|(_, syntax)| syntax).collect());

static TABLES: LazyLock<Vec<CatalogTable>> = LazyLock::new(|| {
    let tables = STATEMENTS.iter().filter_map(|statement| match statement {
        Syntax::CreateTable { name, columns, .. } => Some(CatalogTable::new(name, columns)),
        _ => None,
    });
    tables.collect()
});

/// The same for [`dump`], each with the system column `tableoid`, and with `"char"` where its queries need that.
static DUMPED_TABLES: LazyLock<Vec<CatalogTable>> = LazyLock::new(|| {
    let dumped = |mut table: CatalogTable| {
        let kinds = table.columns.iter_mut().filter(|(name, _)| matches!(*name, "relkind" | "defaclobjtype"));
        kinds.for_each(|(_, ty)| *ty = Type::Char);
        table.columns.push(("tableoid", Type::OID));
        table.defaults.push(Some(objects::catalog_oid(&table.name).to_string()));
        CatalogTable { is_dumped: true, ..table }
    };
    TABLES.iter().cloned().map(dumped).collect()
});

/// Each with its schema and its name.
static VIEWS: LazyLock<Vec<((String, String), &NewView)>> = LazyLock::new(|| {
    let views = STATEMENTS.iter().filter_map(|statement| match statement {
        Syntax::CreateView(view) => Some((split(&view.name), view)),
        _ => None,
    });
    views.collect()
});

/// Parses the definitions of `pg_catalog` now. Otherwise the first statement that names a relation would, and their
/// megabyte would count toward its memory.
pub fn load_pg_catalog() {
    LazyLock::force(&TABLES);
    LazyLock::force(&VIEWS);
}

/// A table of `pg_catalog`.
#[derive(Clone, Debug)]
pub struct CatalogTable {
    pub name: String,
    pub columns: Vec<(&'static str, Type)>,
    defaults: Vec<Option<String>>,
    is_dumped: bool,
}

impl CatalogTable {
    fn new(name: &ObjectName, columns: &'static [NewColumn]) -> Self {
        let ty = |column: &NewColumn| Type::named(&column.data_type.to_string().to_lowercase()).expect("our own SQL");
        let default = |column: &NewColumn| column.default.as_ref().map(|text| text.trim_matches('\'').to_owned());
        Self {
            name: split(name).1,
            columns: columns.iter().map(|column| (column.name.value.as_str(), ty(column))).collect(),
            defaults: columns.iter().map(default).collect(),
            is_dumped: false,
        }
    }

    /// The same table as `pg_dump` sees it.
    pub fn dumped(&self) -> &'static Self {
        DUMPED_TABLES.iter().find(|table| table.name == self.name).expect("one for each table")
    }

    pub fn named(name: &str) -> Option<&'static Self> {
        TABLES.iter().find(|table| table.name == name)
    }
}

fn split(name: &ObjectName) -> (String, String) {
    let part = |index: usize| fold(name.0[index].as_ident().expect("our own SQL"));
    (part(0), part(1))
}

/// The view with this name in `pg_catalog` or `information_schema`.
pub fn view(schema: &str, name: &str) -> Option<&'static NewView> {
    VIEWS.iter().find(|(own, _)| own.1 == name && own.0 == schema).map(|(_, view)| *view)
}

/// Whether a table's text column with this name has a collation in PostgreSQL, which is then `C`.
pub fn has_collation(column: &str) -> bool {
    !column.ends_with("acl") && UNCOLLATED.split_whitespace().all(|it| it != column)
}

/// Whether `pg_catalog` has a relation with this name.
pub fn is_catalogs(name: &str) -> bool {
    CatalogTable::named(name).is_some() || view("pg_catalog", name).is_some()
}
