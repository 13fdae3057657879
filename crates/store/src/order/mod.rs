//! The order of rows: by partition, then key, then the other columns.
//!
//! It is used in three forms, which a property test holds to one another: rows are compared where they lie ([`Rows`]),
//! sorted in bulk ([`sort()`]), and written as bytes that compare alike ([`Key`]). A scan and the filter on its position
//! therefore can't disagree about which side of it a row is on.

mod column;
mod digits;
mod key;
mod key_bytes;
mod rows;
mod sort;
mod words;

pub use column::are_same_bytes;
pub use key::Key;
pub use rows::Rows;
pub use sort::{Sorting, sort};

pub(crate) use column::{Column, Values, compare_strings, float_order};
pub(crate) use rows::{Columns, gallop, indices_of};

#[cfg(test)]
mod tests;
