//! Definitions as SQL again, for `SHOW CREATE` and `pg_catalog`.

use std::collections::BTreeMap;
use std::ops::Range;

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Span, Token};
use seamline_core::catalog::name::{PUBLIC, split, with_suffix};
use seamline_core::catalog::{Column, Expiry, Kind, Noun, Reference, Relation, Sql};
use seamline_core::index::Index;
use seamline_core::{Catalog, RelationId};

use crate::parse::{fold, offset, quote, quote_qualified, quote_relation, quote_string, tokenize};
use crate::value::Type;

/// The names of some of a relation's columns, as a list.
pub fn columns(relation: &Relation, indices: impl IntoIterator<Item = usize>) -> String {
    Vec::from_iter(indices.into_iter().map(|index| quote(&relation.columns[index].name))).join(", ")
}

/// A view's query, with the names that its relations have now. A name without a schema is in `public`.
pub fn query(sql: &Sql, catalog: &Catalog) -> String {
    with_names(sql, catalog, &BTreeMap::new(), false)
}

/// The same as users are shown it, so that it still has its meaning when it is run. Where a change of a relation's columns
/// would alter that, a `WITH` query stands in for the relation, with the columns that it had. If it `names_public`, it needs no search path.
pub fn standalone_query(sql: &Sql, catalog: &Catalog, names_public: bool) -> String {
    let (mut stand_ins, mut definitions) = (BTreeMap::new(), Vec::new());
    for reference in sql.references.iter().filter(|it| !it.is_literal) {
        let relation = catalog.get(reference.relation).filter(|_| !stand_ins.contains_key(&reference.relation));
        let Some(relation) = relation.filter(|now| may_bind_otherwise(&sql.text, reference, now)) else { continue };
        let visible = relation.visible();
        let column = |(index, then): &(usize, String)| match &relation.columns[*index].name {
            _ if !visible.contains(index) => format!("NULL AS {}", quote(then)),
            now if now != then => format!("{} AS {}", quote(now), quote(then)),
            now => quote(now),
        };
        let (name, columns) =
            (quote(&unused_name(sql, reference)), Vec::from_iter(reference.columns.iter().map(column)));
        definitions.push(format!("{name} AS (SELECT {} FROM {})", columns.join(", "), quote_qualified(&relation.name)));
        stand_ins.insert(reference.relation, name);
    }
    let (text, definitions) = (with_names(sql, catalog, &stand_ins, names_public), definitions.join(", "));
    match text.split_at_checked("WITH".len()) {
        _ if stand_ins.is_empty() => text,
        Some((first, rest)) if first.eq_ignore_ascii_case("WITH") => {
            match &tokenize(&text).expect("it has been parsed")[1] {
                second if matches!(&second.token, Token::Word(word) if word.keyword == Keyword::RECURSIVE) => {
                    format!("WITH RECURSIVE {definitions},{}", &text[offset(&text, second.span.end)..])
                }
                _ => format!("WITH {definitions},{rest}"),
            }
        }
        _ => format!("WITH {definitions}\n{text}"),
    }
}

/// Whether a query's `text` may mean other columns of a relation as it is `now` than it did: by a `*`, a `NATURAL` join, a list
/// of aliases, or a bare name that the relation has gained.
fn may_bind_otherwise(text: &str, then: &Reference, now: &Relation) -> bool {
    let columns = Vec::from_iter(now.visible().into_iter().map(|index| (index, now.columns[index].name.clone())));
    if columns == then.columns {
        return false;
    }
    let is_gained = |name: String| columns.iter().any(|it| it.1 == name && !then.columns.contains(it));
    let is = |token: &Token, keyword| matches!(token, Token::Word(word) if word.keyword == keyword);
    let has_moved = !columns.starts_with(&then.columns);
    let tokens = tokenize(&format!("({text}\n)")).expect("it has been parsed");
    tokens.windows(3).any(|three| match [0, 1, 2].map(|place| &three[place].token) {
        [_, Token::Mul, next] => *next == Token::Comma || is(next, Keyword::FROM),
        [_, word, _] if is(word, Keyword::NATURAL) || is(word, Keyword::TABLE) => true,
        [before, Token::Word(_), Token::LParen] => {
            has_moved
                && (is(before, Keyword::AS) || *before == Token::RParen || spelling(before) == Some(then.name.clone()))
        }
        [before, word, _] => *before != Token::Period && spelling(word).is_some_and(is_gained),
    })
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

/// A view's query, with the names of its relations' `stand_ins`, or else their own.
fn with_names(sql: &Sql, catalog: &Catalog, stand_ins: &BTreeMap<RelationId, String>, names_public: bool) -> String {
    let mut edits = BTreeMap::new();
    let mut edit = |at: &Range<usize>, text: String| edits.insert(at.start, (at.end, text));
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
            reference.qualifiers.iter().for_each(|at| _ = edit(at, alias.clone()));
        } else {
            let schema = split(now).0;
            let has_moved = |at: &Range<usize>| written_schema(&sql.text[at.clone()]).is_some_and(|it| it != schema);
            reference.qualifiers.iter().filter(|at| has_moved(at)).for_each(|at| _ = edit(at, qualified.clone()));
            if is_renamed || names_public || schema != PUBLIC || has_moved(&reference.at) {
                edit(&reference.at, qualified);
            }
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

/// The statement that would create it again, but for any secrets. It names the time zones of a view or a retention, unless both
/// that and the session that asks are in UTC.
pub fn statement(relation: &Relation, catalog: &Catalog, is_in_utc: bool) -> String {
    let zone_option = |name: &str, zone: Option<&str>| {
        zone.or((!is_in_utc).then_some("UTC")).map(|zone| format!("{name} = {}", quote_string(zone)))
    };
    if let Some(sql) = relation.sql().filter(|_| relation.noun() == Noun::Function) {
        let parameters = relation.columns.iter().map(|it| {
            let name = if it.name.is_empty() { String::new() } else { quote(&it.name) + " " };
            name + &it.sql_type + &it.default.as_ref().map(|default| format!(" DEFAULT {default}")).unwrap_or_default()
        });
        let name = quote_relation(&relation.name[..relation.name.len() - "()".len()]);
        return format!("CREATE FUNCTION {name}({}) {}", Vec::from_iter(parameters).join(", "), query(sql, catalog));
    }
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
    if let Some((sink, from)) = relation.sink.as_ref().zip(relation.needs().next().and_then(|id| catalog.get(id))) {
        return format!("{start} FROM {} WITH ({sink})", quote_relation(&from.name));
    }
    let Kind::Table { key } = &relation.kind else {
        let sql = relation.sql().expect("a view");
        let with =
            zone_option("timezone", sql.zone.as_deref()).map(|zone| format!(" WITH ({zone})")).unwrap_or_default();
        return format!(
            "{start} ({}){with} AS\n{}",
            columns(relation, relation.visible()),
            standalone_query(sql, catalog, false)
        );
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

/// The `DEFAULT` that marks a column as serial. It is what PostgreSQL shows, by which tools recognize one.
pub fn serial_default(table: &str, column: &str) -> String {
    format!("nextval('{}'::regclass)", quote_relation(&format!("{table}_{column}_seq")).replace('\'', "''"))
}

pub fn is_serial(column: &Column) -> bool {
    column.default.as_ref().is_some_and(|default| default.starts_with("nextval("))
}
