//! How the catalog changes: by clients' `commands`, and as views come to share `indexes`.

pub mod commands;
pub mod indexes;
