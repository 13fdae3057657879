//! How the catalog changes: by clients' `commands`, and as views come to share `indexes`.

mod alter;
pub mod commands;
pub mod indexes;
pub(crate) mod seeds;
pub(crate) mod shadows;
pub mod size;
pub(crate) mod validate;
