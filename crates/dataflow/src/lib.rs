//! Writes, operators, the exchange and the one backfill.
