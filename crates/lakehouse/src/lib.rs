//! Delta Lake and Iceberg tables: which Parquet files make up a [`Snapshot`], and how their rows become the table's.
//!
//! [`delta`] and [`iceberg`] each read their format's metadata into the same description. Whoever reads a data file then finds the
//! table's columns in it with a [`Projection`], and leaves out the rows that its [`Deleted`] names.
//!
//! > Every file is read through a [`Storage`], which may refuse it. A feature that isn't supported is refused by name.

mod deletes;
pub mod delta;
pub mod iceberg;
mod projection;
mod schema;
mod snapshot;
mod storage;

use std::fmt::Display;

use seamline_core::{Error, SqlState};

pub use self::deletes::{DeleteCache, Deleted};
pub use self::projection::Projection;
pub use self::schema::{Column, Schema};
pub use self::snapshot::{DataFile, Snapshot, Table};
pub use self::storage::{Storage, Warehouse};

/// The state of an error about a damaged file.
pub const BAD_FILE_FORMAT: SqlState = SqlState::new("22P04");

fn unsupported(feature: impl Display) -> Error {
    SqlState::NOT_SUPPORTED.error(format!("{feature} is not supported"))
}

fn damaged(url: &str, reason: impl Display) -> Error {
    BAD_FILE_FORMAT.error(format!("\"{url}\" can't be read: {reason}"))
}
