//! Whole dataflows, several to a cluster, stepped epoch by epoch in one thread and compared with recomputation.

mod backfill;
mod cluster;
mod containment;
mod costs;
mod fusion;
mod hot_keys;
mod long_keys;
mod moves;
mod operators;
mod sharing;
mod truncation;
mod writes;
