//! The options of a `COPY` from a Delta Lake or Iceberg table.

use seamline_core::source::Secret;

/// A table's format, and which of its versions is read. By default that is the current one.
pub enum LakeTable {
    /// The path is the table's folder.
    Delta {
        /// The number of a commit.
        version: Option<u64>,
    },
    /// The path is the table's folder or its metadata file, or its name in the catalog.
    Iceberg {
        /// A snapshot's id.
        snapshot: Option<i64>,
        /// Where the table is looked up.
        catalog: Option<LakeCatalog>,
    },
}

/// An Iceberg REST catalog.
pub struct LakeCatalog {
    /// Its URL, which has not been checked for a password yet.
    pub address: Secret,
    /// Which of its warehouses has the table.
    pub warehouse: Option<String>,
    /// A bearer token.
    pub token: Option<Secret>,
    /// `id:secret`, for OAuth2.
    pub credential: Option<Secret>,
    /// What the credential asks for.
    pub scope: Option<String>,
}
