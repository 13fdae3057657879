//! The doors for clients: the PostgreSQL protocol and Arrow Flight.
