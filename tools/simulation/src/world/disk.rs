//! The workers' cache folders. They are real, so that the real cache runs.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use super::Name;
use crate::marks::Mark;
use crate::{clock, dice};

/// What sort of cache the workers have.
pub enum Disks {
    /// None: there is only the memory cache.
    Absent,
    /// A worker comes back to its folder, which is stale by then, and partly damaged.
    Roomy(TempDir),
    /// Few objects fit. A worker comes back to an empty folder, or the order of its listing would decide what goes.
    Cramped(TempDir),
}

impl Disks {
    pub fn random(is_roomy: bool) -> Self {
        let folder = || tempfile::tempdir().expect("a temporary folder");
        match if is_roomy { 0 } else { dice::within(0..10) } {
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
                files(&folder).into_iter().filter(|_| dice::chance(0.3)).for_each(damage);
                Some((folder, u64::MAX))
            }
            Self::Cramped(all) => {
                let folder = all.path().join(worker);
                let _ = fs::remove_dir_all(&folder);
                Some((folder, 40_000))
            }
        }
    }

    /// Flips a bit in a file of a running worker's, truncates it or deletes it.
    ///
    /// The choices are drawn from the time, and not from the seed's dice, so that every seed keeps its other faults.
    pub fn damage_live(&self, worker: Name) {
        let (Self::Roomy(all) | Self::Cramped(all)) = self else { return };
        let rng = &mut StdRng::seed_from_u64(clock::now().as_nanos() as u64);
        let files = files(&all.path().join(worker));
        let Some(path) = files.choose(rng) else { return };
        Mark::LiveCacheDamaged.hit();
        let file = fs::File::options().read(true).write(true).open(path).expect("a cached object");
        let (at, mut byte) = (rng.random_range(0..=file.metadata().expect("an open file").len()), [0]);
        let harmed = match rng.random_range(0..4) {
            0 => fs::remove_file(path),
            1 => file.set_len(at),
            _ => file.read_at(&mut byte, at).and_then(|_| file.write_all_at(&[byte[0] ^ 1], at)),
        };
        harmed.expect("a folder to write in");
    }
}

/// In a fixed order.
fn files(folder: &Path) -> Vec<PathBuf> {
    let mut files = Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path()));
    files.sort();
    files
}

fn damage(file: PathBuf) {
    Mark::CacheDamaged.hit();
    let mut bytes = fs::read(&file).expect("a cached object");
    bytes.iter_mut().skip(dice::within(0..200)).step_by(200).for_each(|byte| *byte ^= 1);
    bytes.truncate(dice::within(0..1 + bytes.len() * 2));
    fs::write(&file, bytes).expect("a folder to write in");
}
