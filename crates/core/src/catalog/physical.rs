//! Physical plans: a view's arrangements and flows, stored so that a later release can go on running them.
//!
//! Within one release all nodes lower a view alike, so barriers don't carry these plans. The leader adds them as it stores the catalog.
//!
//! > **Invariant.** A view runs its physical plan if it has one, and else what this release lowers it to. Unless it is *pinned*, those are the same.
//!
//! So a definition that changes how a view is lowered simply drops its plan. A view is pinned once a new leader has found that
//! its release would lower it differently. It then keeps its plan, and the indexes that this reads, until it is built again.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::index::IndexCandidate;

/// A view as it is run. Only the engine can read the bytes.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct PhysicalPlan {
    /// The layout of its rows.
    pub rows: Bytes,
    /// How its rows follow from its totals, if a read may have to compute them. A read needs no more than these two.
    pub finalizer: Option<Bytes>,
    /// Its arrangements and flows, under the numbers that its state and its scan positions go by.
    pub graph: Bytes,
    /// The operators, functions and types that it uses, [versioned](crate::semantics::versioned).
    pub parts: BTreeSet<String>,
}

/// What a release that lowers a view differently than the last one has found out about it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replanned {
    /// The index candidates that it has when it is next built.
    pub index_candidates: Vec<IndexCandidate>,
    /// The key of its rows, if it has state and is thus to be pinned.
    pub key: Option<Vec<usize>>,
}
