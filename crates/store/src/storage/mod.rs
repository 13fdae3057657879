//! The way to what is in the bucket: blocks and manifests through the `store` and its local `cache`, and `catalogs`.

pub mod cache;
pub mod catalogs;
pub mod store;

mod fetcher;
