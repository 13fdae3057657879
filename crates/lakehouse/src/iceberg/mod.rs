//! Iceberg tables, in format versions 1 to 3.
//!
//! A [`Catalog`] or the table's [folder](Metadata::at) gives its [`Metadata`], which names each snapshot's manifests. Those list the
//! data files and the delete files, which [`snapshot`] pairs up. [`write`] adds snapshots.

mod catalog;
mod folder;
mod manifest;
mod metadata;
mod scan;
pub mod write;

pub use self::catalog::{Catalog, Login};
pub use self::metadata::Metadata;
pub use self::scan::snapshot;
