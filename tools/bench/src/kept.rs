//! Data that takes long to load is kept in its cluster, for run after run.
//!
//! The oracle must know exactly which changes the tables hold, and a run that stops can't know which of its last batches
//! will commit. So the file of `--keep` is a write-ahead log: it says which changes an offset stands for before that
//! offset is sent. The next run asks the cluster for its offsets, and goes on as a producer does after an error.
//!
//! The file's first line has the flags that decide the data. Each later line is a [`Record`].

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use crate::workload::Table;

const START_AFRESH: &str = "to start afresh, delete the file and drop the benchmark's tables";

/// A table's next batch: the table's number, its count of changes after that batch, and the offset that all of its
/// producers had had acknowledged by then.
type Record = (usize, u64, u64);

/// The file of `--keep`.
pub struct Kept {
    path: PathBuf,
    flags: String,
    /// Whether an earlier run has loaded the history, and created the standing views.
    pub(crate) is_loaded: bool,
    tables: Mutex<[Sent; 4]>,
}

/// The batches that may have been sent to a table.
#[derive(Default)]
struct Sent {
    /// The table's count of changes after each batch; offset n is at n - 1.
    ends: Vec<u64>,
    /// An offset that earlier runs have had acknowledged.
    acknowledged: u64,
}

impl Kept {
    /// Reads the file, if there is one. Fails unless it was written with the same `flags`.
    pub(crate) fn open(path: &Path, flags: String) -> Result<Self> {
        let mut kept = Self { path: path.to_owned(), flags, is_loaded: false, tables: Mutex::default() };
        let text = match fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(kept),
            text => text.with_context(|| format!("reading {}", path.display()))?,
        };
        kept.replay(&text).with_context(|| format!("can't go on from {} ({START_AFRESH})", path.display()))?;
        Ok(kept)
    }

    fn replay(&mut self, text: &str) -> Result<()> {
        let mut lines = text.lines();
        let first = lines.next().unwrap_or_default();
        ensure!(first == self.flags, "it begins with `{first}`, and not with this run's `{}`", self.flags);
        for line in lines {
            let (table, end, acknowledged): Record = serde_json::from_str(line)?;
            let sent = self.tables.get_mut().get_mut(table).context("it names an unknown table")?;
            sent.ends.push(end);
            sent.acknowledged = acknowledged;
        }
        self.is_loaded = true;
        Ok(())
    }

    /// Creates the file, once the history is loaded and the standing views are ready.
    pub(crate) fn create(&self) -> Result<()> {
        fs::write(&self.path, format!("{}\n", self.flags)).with_context(|| format!("writing {}", self.path.display()))
    }

    /// A table's count of changes after each batch of earlier runs. Fails unless those runs can have left the cluster
    /// with these `offsets` for the table's producers.
    pub(crate) fn batch_ends(&self, table: Table, offsets: &[u64]) -> Result<Vec<u64>> {
        let Sent { ends, acknowledged } = &self.tables.lock()[table as usize];
        let (name, path, sent) = (table.name(), self.path.display(), ends.len() as u64);
        ensure!(
            offsets.iter().all(|offset| (*acknowledged..=sent).contains(offset)),
            "the cluster has offsets {offsets:?} for {name}, but {path} says that {sent} batches were sent and \
             {acknowledged} acknowledged ({START_AFRESH})"
        );
        Ok(ends.clone())
    }

    /// Records a batch that is about to be sent, unless that has been done. Each producer's offsets come in order.
    pub(crate) fn record(&self, table: Table, offset: usize, end: u64, acknowledged: u64) -> Result<()> {
        let ends = &mut self.tables.lock()[table as usize].ends;
        if offset > ends.len() {
            let line = serde_json::to_string::<Record>(&(table as usize, end, acknowledged))? + "\n";
            (File::options().append(true).open(&self.path))
                .and_then(|mut file| file.write_all(line.as_bytes()))
                .with_context(|| format!("writing {}", self.path.display()))?;
            ends.push(end);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cluster_must_have_all_that_was_acknowledged_and_nothing_that_was_never_sent() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Kept::open(&dir.path().join("kept"), "--seed 1".into()).unwrap();
        let first = open();
        first.create().unwrap();
        for (offset, end, acknowledged) in [(1, 10, 0), (2, 25, 0), (2, 25, 1), (3, 30, 2)] {
            first.record(Table::Bids, offset, end, acknowledged).unwrap();
        }
        assert_eq!(open().batch_ends(Table::Bids, &[2, 3]).unwrap(), [10, 25, 30]);
        assert!(open().batch_ends(Table::Bids, &[1, 3]).is_err());
        assert!(open().batch_ends(Table::Bids, &[2, 4]).is_err());
    }
}
