//! Definitions as SQL again, for `SHOW CREATE` and `pg_catalog`.

use std::ops::Range;

use seamline_core::Catalog;
use seamline_core::catalog::name::{PUBLIC, split};
use seamline_core::catalog::{Expiry, Kind, Relation, Sql};

use crate::parse::{quote, quote_qualified, quote_relation};

/// The names of some of a relation's columns, as a list.
pub fn columns(relation: &Relation, indices: impl IntoIterator<Item = usize>) -> String {
    Vec::from_iter(indices.into_iter().map(|index| quote(&relation.columns[index].name))).join(", ")
}

/// A view's query, with the names that its relations have now. A name without a schema is in `public`.
pub fn query(sql: &Sql, catalog: &Catalog) -> String {
    let mut text = sql.text.clone();
    for reference in sql.references.iter().rev() {
        let Some(now) = catalog.get(reference.relation).map(|relation| &relation.name) else { continue };
        let (schema, is_renamed) = (split(now).0, split(now).1 != reference.name);
        if schema == PUBLIC && !is_renamed {
            continue;
        }
        if let Some(at) = reference.alias_at.filter(|_| is_renamed) {
            splice(&mut text, at..at, &format!(" AS {}", quote(&reference.name)));
        }
        // With its schema, so that no `WITH` query can hide it.
        splice(&mut text, reference.at.clone(), &quote_qualified(now));
    }
    text
}

/// Puts `words` in the place of some bytes of a text, apart from any word that touches those.
fn splice(text: &mut String, at: Range<usize>, words: &str) {
    let is_of_word = |c: char| c.is_alphanumeric() || matches!(c, '_' | '"');
    let before = if text[..at.start].ends_with(is_of_word) && !words.starts_with(' ') { " " } else { "" };
    let after = if text[at.end..].starts_with(is_of_word) { " " } else { "" };
    text.replace_range(at, &format!("{before}{words}{after}"));
}

/// The statement that would create it again, but for any secrets.
pub fn statement(relation: &Relation, catalog: &Catalog) -> String {
    // An index is in the schema of what it is on.
    let name = if relation.index().is_some() { quote(split(&relation.name).1) } else { quote_relation(&relation.name) };
    let start = format!("CREATE {} {name}", relation.noun().to_string().to_uppercase());
    if let Some((index, on)) = relation.index().and_then(|index| Some((index, catalog.get(index.on)?))) {
        let rest = Vec::from_iter(index.order().map(|by| by.column).filter(|column| on.visible().contains(column)));
        let has_all = on.visible().into_iter().all(|column| index.place(column).is_some());
        // An index of its key alone says so by including that.
        let included = columns(on, if rest.is_empty() { index.key.clone() } else { rest });
        let include = if has_all { String::new() } else { format!(" INCLUDE ({included})") };
        return format!(
            "{start} ON {} USING btree ({}){include}",
            quote_qualified(&on.name),
            columns(on, index.key.clone())
        );
    }
    if let Some((sink, from)) = relation.sink.as_ref().zip(relation.needs().next().and_then(|id| catalog.get(id))) {
        return format!("{start} FROM {} WITH ({sink})", quote_relation(&from.name));
    }
    let Kind::Table { key } = &relation.kind else {
        let sql = query(relation.sql().expect("a view"), catalog);
        return format!("{start} ({}) AS\n{sql}", columns(relation, relation.visible()));
    };
    let lines = relation.visible().into_iter().map(|index| {
        let column = &relation.columns[index];
        let default = column.default.as_ref().map(|default| format!(" DEFAULT {default}")).unwrap_or_default();
        format!(
            "{} {}{default}{}",
            quote(&column.name),
            relation.read_type(index, None),
            if column.not_null { " NOT NULL" } else { "" }
        )
    });
    let key = (!key.is_empty()).then(|| format!("PRIMARY KEY ({})", columns(relation, key.iter().copied())));
    let expiry = relation.expiry.iter().map(|Expiry { column, after }| {
        format!("retention = '{after}', retention_column = '{}'", relation.columns[*column].name.replace('\'', "''"))
    });
    let options = Vec::from_iter(relation.source.iter().map(|source| source.to_string()).chain(expiry)).join(", ");
    let source = if options.is_empty() { options } else { format!(" WITH ({options})") };
    format!("{start} (\n    {}\n){source}", Vec::from_iter(lines.chain(key)).join(",\n    "))
}
