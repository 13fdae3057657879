//! Relations' names, which include their schema.
//!
//! A relation of the schema `public` has its bare name, and any other has `schema.name`. A schema's name has no dot, so
//! the first dot ends it; a bare name that has a dot is stored with `public.` before it. Only SQL splits these names.
//! To the rest of the system, and to producers, a name is one string.

/// The schema that always exists, and that names need not mention.
pub const PUBLIC: &str = "public";

/// The most bytes of one identifier, as in PostgreSQL.
pub(super) const MAX_BYTES: usize = 63;

/// The catalog's name for the relation `name` of this schema.
pub fn qualify(schema: &str, name: &str) -> String {
    if schema == PUBLIC && !name.contains('.') { name.into() } else { format!("{schema}.{name}") }
}

/// The reverse of [`qualify`]: a schema, and a name within it.
pub fn split(qualified: &str) -> (&str, &str) {
    qualified.split_once('.').unwrap_or((PUBLIC, qualified))
}

/// A name in the same schema that ends with `suffix`, and is shortened to make room for it.
pub fn with_suffix(qualified: &str, suffix: &str) -> String {
    let (schema, name) = split(qualified);
    qualify(schema, &format!("{}{suffix}", &name[..name.floor_char_boundary(MAX_BYTES - suffix.len())]))
}

/// How the name of a session's schema for temporary tables begins.
pub const TEMPORARY: &str = "pg_temp_";

/// Whether a schema holds some session's temporary tables.
pub fn is_temporary(schema: &str) -> bool {
    schema.starts_with(TEMPORARY)
}
