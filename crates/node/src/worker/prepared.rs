//! The writes that share a commit with a [command](Command::AfterWrite). Each waits here until a barrier names it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use seamline_core::Result;
use seamline_core::cluster::Command;
use seamline_core::write::Write;

use super::{Shared, WorkerAssignment};

#[derive(Default)]
pub(super) struct Prepared {
    count: AtomicU64,
    /// By number. A write is withdrawn once nobody waits for it.
    writes: Mutex<BTreeMap<u64, Weak<Write>>>,
}

impl Prepared {
    fn add(&self, write: &Arc<Write>) -> u64 {
        let (number, mut writes) = (self.count.fetch_add(1, Ordering::Relaxed), self.writes.lock());
        writes.retain(|_, write| write.strong_count() > 0);
        writes.insert(number, Arc::downgrade(write));
        number
    }

    /// The write with this number, unless it has been withdrawn.
    pub(super) fn take(&self, number: u64) -> Option<Write> {
        self.writes.lock().remove(&number)?.upgrade().map(Arc::unwrap_or_clone)
    }
}

impl Shared {
    /// Has a write and then a command take effect at one commit, or neither.
    pub(super) async fn write_with(
        &self,
        assignment: &WorkerAssignment,
        write: Write,
        command: Box<Command>,
    ) -> Result<()> {
        let write = Arc::new(write);
        let number = assignment.prepared.add(&write);
        self.command(Command::AfterWrite(assignment.terms.generation, number, command)).await.map(drop)
    }
}
