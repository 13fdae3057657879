//! Definitions as SQL again, for `SHOW CREATE` and `pg_catalog`.

use std::collections::BTreeMap;
use std::ops::Range;

use seamline_core::Catalog;
use seamline_core::catalog::name::{PUBLIC, split, with_suffix};
use seamline_core::catalog::{Expiry, Kind, Reference, Relation, Sql};

use crate::parse::{quote, quote_qualified, quote_relation, quote_string};
use crate::value::Type;

/// The names of some of a relation's columns, as a list.
pub fn columns(relation: &Relation, indices: impl IntoIterator<Item = usize>) -> String {
    Vec::from_iter(indices.into_iter().map(|index| quote(&relation.columns[index].name))).join(", ")
}

/// A view's query, with the names that its relations have now. A name without a schema is in `public`.
pub fn query(sql: &Sql, catalog: &Catalog) -> String {
    let mut edits = BTreeMap::new();
    let mut edit = |at: &Range<usize>, text: String| edits.insert(at.start, (at.end, text));
    for reference in &sql.references {
        let Some(now) = catalog.get(reference.relation).map(|relation| &relation.name) else { continue };
        // With its schema, so that no `WITH` query can hide it.
        let (qualified, is_renamed) = (quote_qualified(now), split(now).1 != reference.name);
        if reference.is_literal {
            edit(&reference.at, quote_string(&qualified));
        } else if let Some(at) = reference.alias_at.filter(|_| is_renamed) {
            let alias = quote(&alias(sql, reference));
            edit(&reference.at, qualified);
            edit(&(at..at), format!(" AS {alias}"));
            reference.qualifiers.iter().for_each(|at| _ = edit(at, alias.clone()));
        } else if is_renamed || split(now).0 != PUBLIC {
            edit(&reference.at, qualified);
        }
    }
    let mut text = sql.text.clone();
    edits.into_iter().rev().for_each(|(start, (end, new))| splice(&mut text, start..end, &new));
    text
}

/// Puts `words` in the place of some bytes of a text, apart from any word that touches those.
fn splice(text: &mut String, at: Range<usize>, words: &str) {
    let is_of_word = |c: char| c.is_alphanumeric() || matches!(c, '_' | '"');
    let before = if text[..at.start].ends_with(is_of_word) && !words.starts_with(' ') { " " } else { "" };
    let after = if text[at.end..].starts_with(is_of_word) { " " } else { "" };
    text.replace_range(at, &format!("{before}{words}{after}"));
}

/// What a query calls a relation that has been renamed. That is its old name, unless only a schema told it from another.
fn alias(sql: &Sql, own: &Reference) -> String {
    let mut namesakes = sql.references.iter().filter(|other| other.name == own.name && other.alias_at.is_some());
    let has_schema = |at: &Range<usize>| sql.text[at.clone()].contains('.');
    if namesakes.all(|other| other.relation == own.relation && !other.qualifiers.iter().any(has_schema)) {
        return own.name.clone();
    }
    let (text, first) =
        (sql.text.to_ascii_lowercase(), sql.references.iter().position(|it| it.relation == own.relation));
    let numbers = (first.expect("its own") + 1..).step_by(sql.references.len());
    let suffix = numbers.map(|number| format!("_{number}")).find(|suffix| !text.contains(suffix));
    with_suffix(&own.name, &suffix.expect("endless numbers"))
}

/// The statement that would create it again, but for any secrets. It names the time zones of a view or a retention, unless both
/// that and the session that asks are in UTC.
pub fn statement(relation: &Relation, catalog: &Catalog, is_in_utc: bool) -> String {
    let zone_option = |name: &str, zone: Option<&str>| {
        zone.or((!is_in_utc).then_some("UTC")).map(|zone| format!("{name} = {}", quote_string(zone)))
    };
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
        let sql = relation.sql().expect("a view");
        let with =
            zone_option("timezone", sql.zone.as_deref()).map(|zone| format!(" WITH ({zone})")).unwrap_or_default();
        return format!("{start} ({}){with} AS\n{}", columns(relation, relation.visible()), query(sql, catalog));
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
    let name = relation.key_name.as_ref().map(|name| format!("CONSTRAINT {} ", quote(name))).unwrap_or_default();
    let key = (!key.is_empty()).then(|| format!("{name}PRIMARY KEY ({})", columns(relation, key.iter().copied())));
    let expiry = relation.expiry.iter().map(|Expiry { column, after, zones }| {
        let column = &relation.columns[*column];
        let zones = (!zones.is_empty()).then(|| zones.join(", "));
        let zone = zone_option("retention_timezone", zones.as_deref())
            .filter(|_| zones.is_some() || !Type::of(column).has_zone());
        let zone = zone.map(|zone| format!(", {zone}")).unwrap_or_default();
        format!("retention = '{after}', retention_column = '{}'{zone}", column.name.replace('\'', "''"))
    });
    let options = Vec::from_iter(relation.source.iter().map(|source| source.to_string()).chain(expiry)).join(", ");
    let source = if options.is_empty() { options } else { format!(" WITH ({options})") };
    format!("{start} (\n    {}\n){source}", Vec::from_iter(lines.chain(key)).join(",\n    "))
}
