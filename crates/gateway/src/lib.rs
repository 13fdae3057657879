//! The doors for clients. Each speaks a standard protocol on one side and to a [`Cluster`] on the other, and keeps
//! nothing that outlives a connection.
//!
//! * [`serve_sql`] speaks the PostgreSQL protocol.
//! * [`serve_flight`] takes streams of Arrow batches.
//! * [`serve_http`] has the console, metrics and probes.
//!
//! Every door has its [`Port`]'s TLS and limits, and the same logins. Whatever comes through is hostile until checked:
//! it can end its own connection, and no more.
//!
//! [`Cluster`]: seamline_core::cluster::Cluster

mod copy;
mod counters;
mod files;
mod flight;
mod gateway;
mod guard;
mod http;
mod leftovers;
mod lobby;
mod login;
mod port;
mod postgres;
mod progress;
mod registry;
mod session;
mod value;

pub use files::External;
pub use flight::serve_flight;
pub use gateway::Gateway;
pub use http::{serve_http, serve_signpost};
pub use login::FirstLogin;
pub use port::{Port, Socket};
pub use postgres::serve_sql;
