//! How far etcd's history may be compacted.
//!
//! etcd keeps every value of the log's key until it is compacted, and takes no more writes once it is full. But a
//! compaction is of all keys, and other programs may watch theirs, or read them as of an earlier revision.
//!
//! > No compaction passes another program's write for [`GRACE`].
//!
//! Each write raises etcd's revision by one, and only the log's own raise its key's version. So the difference counts
//! the others' writes, with no right to read their keys.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// How long other programs keep their history at least. Kubernetes leaves its clients as long.
const GRACE: Duration = Duration::from_secs(300);

/// etcd at one moment.
pub(super) struct Sample {
    pub at: Instant,
    pub revision: u64,
    /// The version of the log's key.
    pub own_writes: u64,
}

impl Sample {
    /// An empty etcd is at revision 1.
    fn foreign_writes(&self) -> u64 {
        self.revision.saturating_sub(self.own_writes + 1)
    }
}

#[derive(Default)]
pub(super) struct Revisions {
    /// How many writes of other programs are known to be older than [`GRACE`].
    old_foreign_writes: u64,
    /// The samples that are yet to be compacted, oldest first.
    kept: VecDeque<Sample>,
}

impl Revisions {
    /// Takes the `latest` sample, and returns a new revision to compact to, if there is one.
    pub(super) fn advance(&mut self, latest: Sample) -> Option<u64> {
        // etcd has been emptied, or restored from a backup.
        if self.kept.back().is_some_and(|last| last.revision > latest.revision) {
            *self = Self::default();
        }
        let (now, mut revision) = (latest.at, None);
        self.kept.push_back(latest);
        while let Some(sample) = self.kept.front()
            && (sample.at + GRACE <= now || sample.foreign_writes() == self.old_foreign_writes)
        {
            (self.old_foreign_writes, revision) = (sample.foreign_writes(), Some(sample.revision));
            self.kept.pop_front();
        }
        revision
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_another_programs_recent_writes_hold_a_compaction_back() {
        let (mut revisions, start) = (Revisions::default(), Instant::now());
        let mut after = |seconds, own_writes, foreign_writes: u64| {
            let at = start + Duration::from_secs(seconds);
            revisions.advance(Sample { at, revision: 1 + own_writes + foreign_writes, own_writes })
        };
        assert_eq!(after(0, 100, 0), Some(101));
        assert_eq!(after(100, 200, 1), None);
        assert_eq!(after(399, 300, 2), None);
        assert_eq!(after(400, 400, 2), Some(202));
        assert_eq!(after(700, 500, 2), Some(503));
    }
}
