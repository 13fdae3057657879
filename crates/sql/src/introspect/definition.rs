//! Definitions as SQL again, for `SHOW CREATE` and `pg_catalog`.

use seamline_core::Catalog;
use seamline_core::catalog::{Kind, Relation, Sql};

/// The keywords that PostgreSQL quotes as names.
const KEYWORDS: &str = "all analyse analyze and any array as asc asymmetric authorization between bigint binary bit \
    boolean both case cast char character check coalesce collate collation column concurrently constraint create cross \
    current_catalog current_date current_role current_schema current_time current_timestamp current_user dec decimal \
    default deferrable desc distinct do else end except exists extract false fetch float for foreign freeze from full \
    grant greatest group grouping having ilike in initially inner inout int integer intersect interval into is isnull \
    join lateral leading least left like limit localtime localtimestamp national natural nchar none normalize not \
    notnull null nullif numeric offset on only or order out outer overlaps overlay placing position precision primary \
    real references returning right row select session_user setof similar smallint some substring symmetric table \
    tablesample then time timestamp to trailing treat trim true union unique user using values varchar variadic \
    verbose when where window with";

/// A name, in quotes if it needs them.
pub fn quote(name: &str) -> String {
    let is_plain = name.starts_with(|c: char| !c.is_ascii_digit())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && KEYWORDS.split_whitespace().all(|keyword| keyword != name);
    if is_plain { name.into() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

/// The names of some of a relation's columns, as a list.
pub fn columns(relation: &Relation, indices: impl IntoIterator<Item = usize>) -> String {
    Vec::from_iter(indices.into_iter().map(|index| quote(&relation.columns[index].name))).join(", ")
}

/// A view's query, with the names that its relations have now.
pub fn query(sql: &Sql, catalog: &Catalog) -> String {
    let mut text = sql.text.clone();
    for reference in sql.references.iter().rev() {
        let Some(renamed) = catalog.get(reference.relation).filter(|it| it.name != reference.name) else { continue };
        // With its schema, so that no `WITH` query can hide it.
        let alias = if reference.has_alias { String::new() } else { format!(" AS {}", quote(&reference.name)) };
        text.replace_range(reference.at.clone(), &format!("public.{}{alias}", quote(&renamed.name)));
    }
    text
}

/// The statement that would create it again, but for any secrets.
pub fn statement(relation: &Relation, catalog: &Catalog) -> String {
    let start = format!("CREATE {} {}", relation.noun().to_string().to_uppercase(), quote(&relation.name));
    if let Some((index, on)) = relation.index().and_then(|index| Some((index, catalog.get(index.on)?))) {
        let rest = Vec::from_iter(index.order().map(|by| by.column));
        let has_all = (0..on.columns.len()).all(|column| index.place(column).is_some());
        // An index of its key alone says so by including that.
        let included = columns(on, if rest.is_empty() { index.key.clone() } else { rest });
        let include = if has_all { String::new() } else { format!(" INCLUDE ({included})") };
        return format!(
            "{start} ON public.{} USING btree ({}){include}",
            quote(&on.name),
            columns(on, index.key.clone())
        );
    }
    let Kind::Table { key } = &relation.kind else {
        let sql = query(relation.sql().expect("a view"), catalog);
        return format!("{start} ({}) AS\n{sql}", columns(relation, 0..relation.columns.len()));
    };
    let lines = relation.columns.iter().map(|column| {
        let default = column.default.as_ref().map(|default| format!(" DEFAULT {default}")).unwrap_or_default();
        format!(
            "{} {}{default}{}",
            quote(&column.name),
            column.sql_type,
            if column.not_null { " NOT NULL" } else { "" }
        )
    });
    let key = (!key.is_empty()).then(|| format!("PRIMARY KEY ({})", columns(relation, key.iter().copied())));
    let source = relation.source.as_ref().map(|source| format!(" WITH ({source})")).unwrap_or_default();
    format!("{start} (\n    {}\n){source}", Vec::from_iter(lines.chain(key)).join(",\n    "))
}
