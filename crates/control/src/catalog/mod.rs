//! How the catalog changes: by clients' `commands`, and as views come to share `indexes`.

mod access;
mod alter;
pub mod commands;
mod decision;
pub mod indexes;
pub(crate) mod new_readers;
mod roles;
mod schemas;
pub(crate) mod seeds;
pub(crate) mod shadows;
pub mod size;
pub(crate) mod validate;
