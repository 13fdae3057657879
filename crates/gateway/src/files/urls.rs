//! The parts of a file's URL.

/// The folders that a URL lies in, from the innermost on.
pub fn folders_of(url: &str) -> impl Iterator<Item = &str> {
    url.rmatch_indices('/').map(|(at, _)| &url[..at])
}

/// Its last segment.
pub fn name_of(url: &str) -> &str {
    url.rsplit_once('/').map_or(url, |(_, name)| name)
}
