//! A worker's durable state at one epoch.

use std::collections::BTreeMap;

use bytes::Bytes;
use seamline_core::{Epoch, RelationId};
use serde::{Deserialize, Serialize};

use crate::Trace;

/// Names an arrangement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ArrangementId {
    /// The table or view that it belongs to.
    pub relation: RelationId,
    /// Which of that relation's arrangements it is.
    pub index: u32,
}

/// Lists the stored runs of each of a worker's arrangements, all as of one epoch.
#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The arrangements that have any runs.
    pub traces: BTreeMap<ArrangementId, Trace>,
    /// For those that unfinished views read, the changes of each epoch that some of them have yet to see.
    pub backlogs: BTreeMap<ArrangementId, Vec<(Epoch, Trace)>>,
    /// The worker's scan positions. They are stored here so that they can't commit apart from what they describe.
    pub scans: Bytes,
}
