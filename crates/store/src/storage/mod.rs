//! The way to what is in the bucket: blocks and manifests through the `store` and its local `cache`, and `catalogs`.
//! `warmth` fills the cache ahead of need.

pub mod cache;
pub mod catalogs;
pub mod store;
pub mod warmth;

mod fetcher;
