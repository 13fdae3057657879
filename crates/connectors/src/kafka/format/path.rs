//! Paths to nested fields, such as `position.lat`. A name on the way may have dots itself.

/// What is left of a path behind a field of this name, in any case. None if it leads elsewhere.
pub fn behind<'a>(path: &'a str, name: &str) -> Option<&'a str> {
    let (first, rest) = path.split_at_checked(name.len())?;
    let is_same = first.eq_ignore_ascii_case(name) || !name.is_ascii() && first.to_lowercase() == name.to_lowercase();
    if rest.is_empty() { Some(rest) } else { rest.strip_prefix('.').filter(|it| !it.is_empty()) }.filter(|_| is_same)
}

/// The node that a path leads to from `node`, if there is one. `fields` lists those of a node, given the path from there.
pub fn follow<T, E>(
    node: T,
    path: &str,
    fields: &impl Fn(&T, &str) -> Result<Vec<(String, T)>, E>,
) -> Result<Option<T>, E> {
    if path.is_empty() {
        return Ok(Some(node));
    }
    let steps = fields(&node, path)?.into_iter().filter_map(|(name, field)| {
        let rest = behind(path, &name)?;
        Some(((name.len(), path.starts_with(&name)), field, rest))
    });
    steps.max_by_key(|step| step.0).map_or(Ok(None), |(_, field, rest)| follow(field, rest, fields))
}

/// The first name in a path, which is taken for the key of a map.
pub fn first_name(path: &str) -> String {
    path.split('.').next().unwrap_or_default().into()
}
