//! Who there is in a simulated cluster.

/// A node's name, which is also its address. It outlives crashes.
pub type Name = &'static str;

pub const COORDINATORS: [Name; 3] = ["c1", "c2", "c3"];
pub const WORKERS: [Name; 4] = ["w1", "w2", "w3", "w4"];
pub const SCANNER: Name = "s1";
