//! Arrangements as immutable runs in a bucket, and the commit log.

mod bucket;

pub use bucket::Bucket;
