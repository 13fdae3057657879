//! The two ways to read a trace: in order, a `page` at a time, or by a `lookup` of many keys at once.

pub mod filter;
pub mod local_index;
pub mod logged;
pub mod lookup;
pub mod matches;
pub mod neighbours;
pub mod page;
pub mod probes;
pub mod slices;
pub mod small_keys;
pub mod vector;

mod backward;
mod changed_heads;
mod count;
mod cuts;
mod decoded;
mod gap;
mod heads;
mod intersect;
mod locate;
mod prelocated;
mod rank;
mod sizes;
mod spans;

#[cfg(test)]
mod tests;
