//! Real clients on real sockets, against a cluster whose commits and failures the test decides.

mod copy;
mod fake;
mod flight;
mod leftovers;
mod protocol;
mod transactions;
mod views;
