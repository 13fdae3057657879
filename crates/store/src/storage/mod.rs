//! Where bytes are kept: the `bucket`, a local `cache` of it, and the `store` that reads through the one to the other.

pub mod bucket;
pub mod cache;
pub mod catalogs;
pub mod store;
