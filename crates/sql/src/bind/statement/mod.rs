//! The statements that are not queries.

pub mod access;
mod alter;
pub mod copy;
pub mod define;
pub mod dml;
pub mod expiry;
mod failing_rows;
mod function;
mod index_key;
mod returning;
mod show;
pub mod upgrade;
pub mod watch;
