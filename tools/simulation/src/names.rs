//! Who there is in a simulated cluster.

/// A node's name, which is also its address. It outlives crashes.
pub type Name = &'static str;

pub const COORDINATORS: [Name; 3] = ["c1", "c2", "c3"];
pub const WORKERS: [Name; 4] = ["w1", "w2", "w3", "w4"];
/// The rest of a large cluster.
pub const MORE_WORKERS: [Name; 5] = ["w5", "w6", "w7", "w8", "w9"];
/// Workers that are misconfigured: with another store, with an address at which nobody listens, and unable to dial peers.
pub const MISFITS: [Name; 3] = [WRONG_STORE, WRONG_ADDRESS, NO_ROUTE];
pub const WRONG_STORE: Name = "x1";
pub const WRONG_ADDRESS: Name = "x2";
pub const NO_ROUTE: Name = "x3";
pub const SCANNER: Name = "s1";

/// The view that clients replace again and again.
pub const REPLACED: &str = "replaced";

/// A relation's or a column's first name, by which the ledger knows it. A rename adds a prime, or takes that away.
pub fn stem(name: &str) -> String {
    name.replace('\'', "")
}

/// The name that a rename gives.
pub fn alias(name: &str) -> String {
    if name.ends_with('\'') { stem(name) } else { format!("{name}'") }
}
