//! The notation of the option `field_aliases`, whose paths are names with dots between.

/// Fails if a column's alias is a JSONPath or a JSON pointer, or has a subscript. It would match no field, and give NULL.
pub fn check_notation(column: &str, alias: &str) -> Result<(), String> {
    let dotted = match alias.strip_prefix('/') {
        Some(pointer) => pointer.replace('/', "."),
        None => alias.replace("['", ".").replace("[\"", ".").replace("']", "").replace("\"]", ""),
    };
    let dotted = dotted.strip_prefix("$.").unwrap_or(&dotted).trim_start_matches('.');
    let is_subscript = |rest: &str| rest.starts_with(|first: char| first.is_ascii_digit() || "*-?:]".contains(first));
    let subscript = dotted.match_indices('[').map(|(at, _)| at).find(|&at| is_subscript(&dotted[at + 1..]));
    match subscript {
        Some(at) => Err(format!(
            "the option \"field_aliases\" can't lead into an array, as \"{alias}\" does. Give \"{}\" a column of type jsonb, \
             and take the element in a view",
            &dotted[..at]
        )),
        None if dotted != alias.trim_start_matches('.') => {
            Err(format!("a path in the option \"field_aliases\" is names with dots between: write '{column}={dotted}'"))
        }
        None => Ok(()),
    }
}

/// The outermost field that an alias in any of those notations leads to.
pub fn root(alias: &str) -> &str {
    let mut names = alias.trim_start_matches('$').split(['.', '/', '[', '\'', '"']);
    names.find(|name| !name.is_empty()).unwrap_or_default()
}
