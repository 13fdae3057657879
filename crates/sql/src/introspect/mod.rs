//! What the cluster tells of itself in SQL: PostgreSQL's catalog for tools, and the schema `seamline` for people.

pub mod definition;
pub mod earlier_columns;
pub mod pg_catalog;
pub mod sources;
pub mod system;
