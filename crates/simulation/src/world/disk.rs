//! The workers' cache folders. They are real, so that the real cache runs.

use std::fs;
use std::path::PathBuf;

use tempfile::TempDir;

use super::Name;
use crate::dice;
use crate::marks::Mark;

/// What sort of cache the workers have.
pub enum Disks {
    /// None: copies are kept in memory.
    Absent,
    /// A worker comes back to its folder, which is stale by then, and partly damaged.
    Roomy(TempDir),
    /// Few objects fit. A worker comes back to an empty folder, or the order of its listing would decide what goes.
    Cramped(TempDir),
}

impl Disks {
    pub fn random() -> Self {
        let folder = || tempfile::tempdir().expect("a temporary folder");
        match dice::within(0..10) {
            0 => Self::Roomy(folder()),
            1 => Self::Cramped(folder()),
            _ => Self::Absent,
        }
    }

    /// The folder that a worker finds as it starts, and how many bytes it may hold.
    pub fn mount(&self, worker: Name) -> Option<(PathBuf, u64)> {
        match self {
            Self::Absent => None,
            Self::Roomy(all) => {
                let folder = all.path().join(worker);
                let mut files =
                    Vec::from_iter(fs::read_dir(&folder).into_iter().flatten().flatten().map(|it| it.path()));
                files.sort();
                files.into_iter().filter(|_| dice::chance(0.3)).for_each(damage);
                Some((folder, u64::MAX))
            }
            Self::Cramped(all) => {
                let folder = all.path().join(worker);
                let _ = fs::remove_dir_all(&folder);
                Some((folder, 40_000))
            }
        }
    }
}

fn damage(file: PathBuf) {
    Mark::CacheDamaged.hit();
    let mut bytes = fs::read(&file).expect("a cached object");
    bytes.iter_mut().skip(dice::within(0..200)).step_by(200).for_each(|byte| *byte ^= 1);
    bytes.truncate(dice::within(0..1 + bytes.len() * 2));
    // A new file, as the audit may still have rows that are mapped from the old.
    fs::remove_file(&file).and_then(|()| fs::write(&file, bytes)).expect("a folder to write in");
}
