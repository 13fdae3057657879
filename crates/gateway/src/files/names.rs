//! Matches a table's columns with those of the data that is loaded into it.

use seamline_core::catalog::Relation;
use seamline_core::{Result, SqlState};

/// Which of the data's columns has the `name` of a table's. One in another case counts if it is the only such, and no other column's.
pub fn position<'a>(
    given: impl Iterator<Item = &'a str> + Clone,
    table: &Relation,
    name: &str,
) -> Result<Option<usize>> {
    let named = |is_same: &dyn Fn(&str) -> bool| {
        Vec::from_iter(given.clone().enumerate().filter(|(_, other)| is_same(other)).map(|(place, _)| place))
    };
    match (&named(&|other| other == name)[..], &named(&|other| table.is_meant(name, other))[..]) {
        (&[place], _) | ([], &[place]) => Ok(Some(place)),
        ([], []) => Ok(None),
        _ => Err(SqlState::DUPLICATE_COLUMN.error(format!("the data has several columns like \"{name}\""))),
    }
}
