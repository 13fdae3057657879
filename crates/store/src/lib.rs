//! Arrangements as immutable runs in a bucket, and the commit log.

pub mod log;

mod bucket;

pub use bucket::Bucket;
