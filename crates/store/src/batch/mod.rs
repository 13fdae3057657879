//! Rows in memory, on their way into an arrangement.
//!
//! Whatever an operator emits ends as a [`sorted::Sorted`]: in its arrangement's order, with equal rows added up.
//! `combiner` and `partitioner` are ways to get there sooner when the rows are many, and `loose` sends them when few.

pub mod combiner;
pub mod consolidate;
pub mod loose;
pub mod partitioner;
mod pile;
pub mod sorted;
pub mod truncator;
