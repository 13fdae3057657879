//! The doors for clients. Each speaks a standard protocol on one side and to a [`Cluster`] on the other, and keeps
//! nothing that outlives a connection.
//!
//! * [`serve_sql`] speaks the PostgreSQL protocol.
//! * [`serve_flight`] takes streams of Arrow batches.
//! * [`serve_http`] answers probes.
//!
//! Whatever comes through a door is hostile until checked: it can end its own connection, and no more.
//!
//! [`Cluster`]: seamline_core::cluster::Cluster

mod copy;
mod flight;
mod gateway;
mod guard;
mod http;
mod login;
mod port;
mod postgres;
mod session;
mod value;

pub use flight::serve_flight;
pub use gateway::Gateway;
pub use http::serve_http;
pub use port::Port;
pub use postgres::serve_sql;
