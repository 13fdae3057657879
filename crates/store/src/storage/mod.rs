//! The way to what is in the bucket. The `store` reads blocks through a `memory` cache and a `disk` cache, and manifests
//! and `catalogs` directly. `prefetcher` fills the caches ahead of need.

pub mod catalogs;
pub mod disk;
pub mod prefetcher;
pub mod store;

mod fetcher;
mod inherited;
mod memory;
mod waits;
mod wanted;
mod window;
pub(crate) mod write_behind;
