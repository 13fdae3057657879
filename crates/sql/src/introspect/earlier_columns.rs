//! The columns that the system's relations had in the releases whose views didn't list them.

use seamline_core::catalog::SystemColumns;

/// A line for each relation: its name, and then its columns as of format 27. A `+` marks those that the first release lacked.
/// It never changes, as later views list their own.
const LISTS: &str = include_str!("earlier_columns.txt");

/// The names of the columns that a query sees of the `relation` with this qualified name, unless it sees all.
pub fn seen<'a>(columns: &'a SystemColumns, relation: &str) -> Option<Vec<&'a str>> {
    let earlier = || Some(LISTS.lines().find_map(|line| line.strip_prefix(relation)?.strip_prefix(": "))?.split(' '));
    Some(match columns {
        SystemColumns::Listed(lists) => lists.get(relation)?.iter().map(String::as_str).collect(),
        SystemColumns::OfFirstRelease => earlier()?.filter(|name| !name.starts_with('+')).collect(),
        SystemColumns::Unlisted => earlier()?.map(|name| name.trim_start_matches('+')).collect(),
    })
}
