//! Definitions as SQL again, for `SHOW CREATE` and `pg_catalog`.

use seamline_core::Catalog;
use seamline_core::catalog::{Expiry, Kind, Relation, Sql};

use crate::parse::quote;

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
        let rest = Vec::from_iter(index.order().map(|by| by.column).filter(|column| on.visible().contains(column)));
        let has_all = on.visible().into_iter().all(|column| index.place(column).is_some());
        // An index of its key alone says so by including that.
        let included = columns(on, if rest.is_empty() { index.key.clone() } else { rest });
        let include = if has_all { String::new() } else { format!(" INCLUDE ({included})") };
        return format!(
            "{start} ON public.{} USING btree ({}){include}",
            quote(&on.name),
            columns(on, index.key.clone())
        );
    }
    if let Some((sink, from)) = relation.sink.as_ref().zip(relation.needs().next().and_then(|id| catalog.get(id))) {
        return format!("{start} FROM {} WITH ({sink})", quote(&from.name));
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
