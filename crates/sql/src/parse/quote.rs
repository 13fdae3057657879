//! Names, written so that they parse as themselves.

use seamline_core::catalog::name::{PUBLIC, split};

/// The keywords that PostgreSQL quotes as names.
pub const KEYWORDS: &str = "all analyse analyze and any array as asc asymmetric authorization between bigint binary bit \
    boolean both case cast char character check coalesce collate collation column concurrently constraint create cross \
    current_catalog current_date current_role current_schema current_time current_timestamp current_user dec decimal \
    default deferrable desc distinct do else end except exists extract false fetch float for foreign freeze from full \
    grant greatest group grouping having ilike in initially inner inout int integer intersect interval into is isnull \
    join lateral leading least left like limit localtime localtimestamp national natural nchar none normalize not \
    notnull null nullif numeric offset on only or order out outer overlaps overlay placing position precision primary \
    real references returning right row select session_user setof similar smallint some substring symmetric table \
    tablesample then time timestamp to trailing treat trim true union unique user using values varchar variadic \
    verbose when where window with";

/// A relation's name in the catalog, as SQL with its schema.
pub fn quote_qualified(relation: &str) -> String {
    let (schema, name) = split(relation);
    format!("{}.{}", quote(schema), quote(name))
}

/// The same, without the schema if that is `public`.
pub fn quote_relation(relation: &str) -> String {
    if let (PUBLIC, name) = split(relation) { quote(name) } else { quote_qualified(relation) }
}

/// A name, in quotes if it needs them.
pub fn quote(name: &str) -> String {
    let is_plain = name.starts_with(|c: char| !c.is_ascii_digit())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && KEYWORDS.split_whitespace().all(|keyword| keyword != name);
    if is_plain { name.into() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

/// A text as a string literal.
pub fn quote_string(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
