//! Statements to plans, with PostgreSQL's semantics.
