//! Definitions as SQL again, for `SHOW CREATE` and `pg_catalog`.
//!
//! These texts are only shown. A stored definition is bound as it was written, so no slip here can change what it reads.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};

use seamline_core::catalog::name::{PUBLIC, split, with_suffix};
use seamline_core::catalog::{Collation, Column, Expiry, Noun, Reference, Relation, Sql};
use seamline_core::index::Index;
use seamline_core::{Catalog, RelationId};
use sqlparser::ast::{Expr, SetExpr, Spanned, visit_expressions, visit_relations};
use sqlparser::tokenizer::{Span, Token};

use crate::parse::{
    Edits, FunctionBody, fold, offset, print, quote, quote_qualified, quote_relation, quote_string, reparse, tokenize,
};
use crate::value::Type;

/// The names of some of a relation's columns, as a list.
pub fn columns(relation: &Relation, indices: impl IntoIterator<Item = usize>) -> String {
    Vec::from_iter(indices.into_iter().map(|index| quote(&relation.columns[index].name))).join(", ")
}

/// How stored SQL must be changed to keep its meaning when it is run again, beyond the names of its relations.
#[derive(Default)]
pub struct Rewrite {
    /// Whether it is to need no search path.
    pub names_public: bool,
    /// Whether a `WITH` query stands in for each relation whose columns have changed, with the columns that it had.
    pub has_stand_ins: bool,
    /// Any other changes.
    pub edits: Edits,
}

/// A view's query or a function's body, with the names that its relations have now.
pub fn query(sql: &Sql, catalog: &Catalog, Rewrite { names_public, has_stand_ins, mut edits }: Rewrite) -> String {
    let (mut stand_ins, mut definitions) = (BTreeMap::new(), Vec::new());
    for reference in sql.references.iter().filter(|_| has_stand_ins) {
        let relation = catalog.get(reference.relation).filter(|_| !stand_ins.contains_key(&reference.relation));
        let Some(relation) = relation.filter(|now| has_other_columns(reference, now)) else { continue };
        let name = quote(&unused_name(sql, reference));
        definitions.push(format!("{name} AS {}", stand_in(sql, reference, relation)));
        stand_ins.insert(reference.relation, name);
    }
    rename(sql, catalog, &stand_ins, names_public, &mut edits);
    qualify_built_ins(sql, catalog, &mut edits);
    if !definitions.is_empty() {
        match first_with_query(&sql.text) {
            Some(at) => edits.replace(&(at..at), format!("{}, ", definitions.join(", "))),
            None => edits.replace(&(0..0), format!("WITH {}\n", definitions.join(", "))),
        }
    }
    print(&sql.text, edits)
}

/// Whether a relation as it is `now` shows other columns than it did `then`.
pub fn has_other_columns(then: &Reference, now: &Relation) -> bool {
    !then.is_literal && then.columns != shown_columns(now)
}

/// The columns of a relation that a new query sees, each with its index.
pub fn shown_columns(relation: &Relation) -> Vec<(usize, String)> {
    relation.visible().into_iter().map(|index| (index, relation.columns[index].name.clone())).collect()
}

/// What follows `AS` in a `WITH` query that shows a relation with the columns that it had `then`.
fn stand_in(sql: &Sql, then: &Reference, relation: &Relation) -> String {
    let visible = relation.visible();
    let column = |(index, then): &(usize, String)| match &relation.columns[*index].name {
        _ if !visible.contains(index) => format!("NULL AS {}", quote(then)),
        now if now != then => format!("{} AS {}", quote(now), quote(then)),
        now => quote(now),
    };
    // Only this kind of `WITH` query keeps its table's key, on which a `GROUP BY` may rely.
    let keeps_key = !relation.key().is_empty() && sql.text.to_ascii_lowercase().contains("group");
    format!(
        "{}(SELECT {} FROM {})",
        if keeps_key { "NOT MATERIALIZED " } else { "" },
        Vec::from_iter(then.columns.iter().map(column)).join(", "),
        quote_qualified(&relation.name)
    )
}

/// The byte at which the first of a query's own `WITH` queries starts. Parentheses around the whole query don't count.
fn first_with_query(text: &str) -> Option<usize> {
    let mut query = reparse(text, |parser| parser.parse_query()).ok()?;
    loop {
        match (query.with, *query.body) {
            (Some(with), _) => return Some(offset(text, with.cte_tables[0].alias.name.span.start)),
            (None, SetExpr::Query(inner)) => query = inner,
            (None, _) => return None,
        }
    }
}

/// The expression of a column's `DEFAULT`.
pub fn default(column: &Column) -> Option<String> {
    column.default.as_ref().map(|text| print(text, Edits::default()))
}

/// A column's own collation. One that was declared as text may have got a type from upstream that takes none.
pub fn collation(column: &Column) -> Option<Collation> {
    column.collation.filter(|_| Type::of(column).is_collatable())
}

fn default_clause(column: &Column) -> String {
    default(column).map(|default| format!(" DEFAULT {default}")).unwrap_or_default()
}

/// The name that a token stands for, if it is a word.
fn spelling(token: &Token) -> Option<String> {
    if let Token::Word(word) = token { Some(fold(&word.clone().into_ident(Span::empty()))) } else { None }
}

/// The schema in a relation's name, if that has one.
fn written_schema(name: &str) -> Option<String> {
    let tokens = name.contains('.').then(|| tokenize(name).ok())??;
    tokens.iter().filter_map(|it| spelling(&it.token)).nth_back(1)
}

/// Adds the `edits` that give a query the names of its relations' `stand_ins`, or else their own.
fn rename(
    sql: &Sql,
    catalog: &Catalog,
    stand_ins: &BTreeMap<RelationId, String>,
    names_public: bool,
    edits: &mut Edits,
) {
    let mut edit = |at: &Range<usize>, text: String| edits.replace(at, text);
    for reference in &sql.references {
        let Some(now) = catalog.get(reference.relation).map(|relation| &relation.name) else { continue };
        // With its schema, so that no `WITH` query can hide it.
        let (qualified, is_renamed) = match stand_ins.get(&reference.relation).filter(|_| !reference.is_literal) {
            Some(stand_in) => (stand_in.clone(), true),
            None => (quote_qualified(now), split(now).1 != reference.name),
        };
        if catalog.get(reference.relation).is_some_and(|it| it.noun() == Noun::Function) {
            edit(&reference.at, quote_qualified(&now[..now.len() - "()".len()]));
        } else if reference.is_literal {
            edit(&reference.at, quote_string(&qualified));
        } else if let Some(at) = reference.alias_at.filter(|_| is_renamed) {
            let alias = quote(&alias(sql, reference));
            edit(&reference.at, qualified);
            edit(&(at..at), format!(" AS {alias}"));
            reference.qualifiers.iter().for_each(|at| edit(at, alias.clone()));
        } else {
            let schema = split(now).0;
            let has_moved = |at: &Range<usize>| written_schema(&sql.text[at.clone()]).is_some_and(|it| it != schema);
            reference.qualifiers.iter().filter(|at| has_moved(at)).for_each(|at| edit(at, qualified.clone()));
            if is_renamed || names_public || schema != PUBLIC || has_moved(&reference.at) {
                edit(&reference.at, qualified);
            }
        }
    }
}

/// Adds the `edits` that keep a user's function from taking the place of a built-in one that the text calls.
fn qualify_built_ins(sql: &Sql, catalog: &Catalog, edits: &mut Edits) {
    let functions = catalog.iter().filter(|(_, it)| it.noun() == Noun::Function);
    let taken = BTreeSet::from_iter(functions.filter_map(|(_, it)| split(&it.name).1.strip_suffix("()")));
    if taken.is_empty() {
        return;
    }
    let (tokens, mut names) = (tokenize(&sql.text).unwrap_or_default(), Vec::new());
    let mut note_call = |expr: &Expr| {
        names.extend(if let Expr::Function(call) = expr { Some(call.name.clone()) } else { None });
        ControlFlow::<()>::Continue(())
    };
    if let Ok(query) = reparse(&sql.text, |parser| parser.parse_query()) {
        _ = visit_expressions(&query, &mut note_call);
        // A function in `FROM` has the syntax of a relation.
        _ = visit_relations(&query, |name| {
            names.push(name.clone());
            ControlFlow::<()>::Continue(())
        });
    } else if let Ok(body) = FunctionBody::parse(&sql.text) {
        _ = visit_expressions(&body.expr, &mut note_call);
    }
    for written in names.into_iter().filter(|it| it.span() != Span::empty()) {
        let at = offset(&sql.text, written.span().start)..offset(&sql.text, written.span().end);
        let parts = Vec::from_iter(written.0.iter().filter_map(|part| part.as_ident().map(fold)));
        let name = match &parts[..] {
            [name] => name,
            [.., schema, name] if schema == PUBLIC => name,
            _ => continue,
        };
        let is_call =
            || tokens.iter().find(|it| it.span.start >= written.span().end).is_some_and(|it| it.token == Token::LParen);
        if sql.references.iter().all(|it| it.at.start != at.start) && taken.contains(name.as_str()) && is_call() {
            edits.replace(&at, format!("pg_catalog.{}", quote(name)));
        }
    }
}

/// What a query calls a relation that has been renamed. That is its old name, unless only a schema told it from another.
fn alias(sql: &Sql, own: &Reference) -> String {
    let mut namesakes = sql.references.iter().filter(|other| other.name == own.name && other.alias_at.is_some());
    let has_schema = |at: &Range<usize>| sql.text[at.clone()].contains('.');
    if namesakes.all(|other| other.relation == own.relation && !other.qualifiers.iter().any(has_schema)) {
        return own.name.clone();
    }
    unused_name(sql, own)
}

/// A name for one of a query's relations that appears nowhere in its text.
fn unused_name(sql: &Sql, own: &Reference) -> String {
    let (text, first) =
        (sql.text.to_ascii_lowercase(), sql.references.iter().position(|it| it.relation == own.relation));
    let numbers = (first.expect("its own") + 1..).step_by(sql.references.len());
    let suffix = numbers.map(|number| format!("_{number}")).find(|suffix| !text.contains(suffix));
    with_suffix(&own.name, &suffix.expect("endless numbers"))
}

/// The `INCLUDE` clause of an index `on` a relation, if it needs one.
pub fn included(index: &Index, on: &Relation) -> String {
    let rest = Vec::from_iter(
        index.columns().split_off(index.listed().len()).into_iter().filter(|it| on.visible().contains(it)),
    );
    let has_all = on.visible().into_iter().all(|column| index.place(column).is_some());
    // An index of its key alone says so by including that.
    let included = columns(on, if rest.is_empty() { index.listed() } else { rest });
    if has_all { String::new() } else { format!(" INCLUDE ({included})") }
}

/// The statement that would create a function again, given what follows its parameters.
pub fn function_statement(function: &Relation, body: &str) -> String {
    let name = quote_relation(&function.name[..function.name.len() - "()".len()]);
    format!("CREATE FUNCTION {name}({}) {body}", parameters(function))
}

/// The list of a function's parameters.
pub fn parameters(function: &Relation) -> String {
    let parameter = |it: &Column| {
        let name = if it.name.is_empty() { String::new() } else { quote(&it.name) + " " };
        name + &it.sql_type + &default_clause(it)
    };
    Vec::from_iter(function.columns.iter().map(parameter)).join(", ")
}

/// The statement that would create a view again, given its query, and its time zone if that is to be named.
pub fn view_statement(view: &Relation, query: &str, zone: Option<&str>) -> String {
    let (noun, name) = (view.noun().to_string().to_uppercase(), quote_relation(&view.name));
    let barrier = view.sql().and_then(|sql| sql.security_barrier).map(|it| format!("security_barrier = {it}"));
    let options =
        Vec::from_iter(zone.map(|zone| format!("timezone = {}", quote_string(zone))).into_iter().chain(barrier));
    let with = if options.is_empty() { String::new() } else { format!(" WITH ({})", options.join(", ")) };
    format!("CREATE {noun} {name} ({}){with} AS\n{query}", columns(view, view.visible()))
}

/// The statement that would create a relation again, but for any secrets, if it is a sink. `name` writes the names of relations.
pub fn sink_statement(relation: &Relation, catalog: &Catalog, name: fn(&str) -> String) -> Option<String> {
    let (sink, from) = (relation.sink.as_ref()?, catalog.get(relation.needs().next()?)?);
    Some(format!("CREATE SINK {} FROM {} WITH ({sink})", name(&relation.name), name(&from.name)))
}

/// The statement that would create a table, an index or a sink again, but for any secrets.
pub fn statement(relation: &Relation, catalog: &Catalog) -> String {
    // An index is in the schema of what it is on.
    let name = if relation.index().is_some() { quote(split(&relation.name).1) } else { quote_relation(&relation.name) };
    let start = format!("CREATE {} {name}", relation.noun().to_string().to_uppercase());
    if let Some((index, on)) = relation.index().and_then(|index| Some((index, catalog.get(index.on)?))) {
        let include = included(index, on);
        return format!(
            "{start} ON {} USING btree ({}){include}",
            quote_qualified(&on.name),
            columns(on, index.listed())
        );
    }
    if let Some(statement) = sink_statement(relation, catalog, quote_relation) {
        return statement;
    }
    let key = relation.key();
    let lines = relation.visible().into_iter().map(|index| {
        let column = &relation.columns[index];
        let default = default_clause(column);
        let collate = collation(column).map(|it| format!(" COLLATE {}", quote(it.name()))).unwrap_or_default();
        format!(
            "{} {}{collate}{default}{}",
            quote(&column.name),
            relation.read_type(index, None),
            if column.not_null { " NOT NULL" } else { "" }
        )
    });
    let name = relation.key_name.as_ref().map(|name| format!("CONSTRAINT {} ", quote(name))).unwrap_or_default();
    let key = (!key.is_empty()).then(|| format!("{name}PRIMARY KEY ({})", columns(relation, key.iter().copied())));
    let expiry = relation.expiry.iter().map(|Expiry { column, after, zones }| {
        let column = &relation.columns[*column];
        let zone = (!zones.is_empty()).then(|| format!(", retention_timezone = {}", quote_string(&zones.join(", "))));
        let zone = zone.unwrap_or_default();
        format!("retention = {}, retention_column = {}{zone}", quote_string(after), quote_string(&column.name))
    });
    let options = Vec::from_iter(relation.source.iter().map(|source| source.to_string()).chain(expiry)).join(", ");
    let source = if options.is_empty() { options } else { format!(" WITH ({options})") };
    format!("{start} (\n    {}\n){source}", Vec::from_iter(lines.chain(key)).join(",\n    "))
}

/// The `DEFAULT` that marks a column as serial. It is what PostgreSQL shows, by which tools recognize one.
pub fn serial_default(table: &str, column: &str) -> String {
    format!("nextval('{}'::regclass)", quote_relation(&format!("{table}_{column}_seq")).replace('\'', "''"))
}
