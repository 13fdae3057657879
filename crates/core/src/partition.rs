//! Space. A key's hash picks its partition for good; only the partitions' owners ever change.

use serde::{Deserialize, Serialize};

/// The unit of ownership and of scan progress. Their number is fixed when a cluster is made.
pub type Partition = u16;

/// A worker's place among the members of one generation.
pub type WorkerIndex = usize;

/// Which worker owns each partition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ownership {
    owners: Vec<WorkerIndex>,
}

impl Ownership {
    /// The most partitions that a cluster can have.
    pub const MAX_PARTITIONS: usize = 1 << 15;

    /// Partition `p` belongs to `owners[p]`.
    pub fn new(owners: Vec<WorkerIndex>) -> Self {
        assert!(owners.len() <= Self::MAX_PARTITIONS);
        Self { owners }
    }

    /// How many partitions there are.
    pub fn partition_count(&self) -> usize {
        self.owners.len()
    }

    /// The worker that owns `partition`.
    pub fn owner(&self, partition: Partition) -> WorkerIndex {
        self.owners[usize::from(partition)]
    }

    /// The partitions of `worker`, in order.
    pub fn partitions_of(&self, worker: WorkerIndex) -> impl Iterator<Item = Partition> {
        (0..).zip(&self.owners).filter(move |(_, owner)| **owner == worker).map(|(partition, _)| partition)
    }
}
