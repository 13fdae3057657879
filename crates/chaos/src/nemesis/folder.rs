//! What can befall a node's own folder. It is only a cache, so none of it may matter.

use std::fs;
use std::io::Result;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::rngs::StdRng;

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    Wipe,
    /// Puts back the folder as it was when last remembered.
    Stale,
    /// Flips bytes in most files, and cuts some short.
    Corrupt,
}

/// Keeps a copy, to be restored later as a stale one.
pub fn remember(dir: &Path) -> Result<()> {
    copy(dir, &memory(dir))
}

pub fn damage(dir: &Path, damage: Damage, rng: &mut StdRng) -> Result<()> {
    match damage {
        Damage::Wipe => remove(dir),
        Damage::Stale => copy(&memory(dir), dir),
        Damage::Corrupt => files(dir)?.into_iter().try_for_each(|file| {
            let mut bytes = fs::read(&file)?;
            if bytes.is_empty() || rng.random_bool(0.2) {
                return Ok(());
            }
            let at = rng.random_range(0..bytes.len());
            if rng.random_bool(0.2) {
                bytes.truncate(at);
            } else {
                bytes[at..].iter_mut().step_by(rng.random_range(16..4096)).for_each(|byte| *byte ^= 1);
            }
            fs::write(file, bytes)
        }),
    }
}

/// Flips bits in a running worker's cached files, truncates them or deletes them, in place. Files come and go meanwhile,
/// so one that can't be harmed is passed over.
pub fn damage_live(dir: &Path, rng: &mut StdRng) {
    for path in fs::read_dir(dir.join("cache")).into_iter().flatten().flatten().map(|file| file.path()) {
        let _ = fs::File::options().read(true).write(true).open(&path).and_then(|file| {
            let len = file.metadata()?.len();
            let start = rng.random_range(0..=len / 2);
            match rng.random_range(0..5) {
                0 => fs::remove_file(&path),
                1 => file.set_len(start),
                _ => (start..len).step_by(rng.random_range(256..4096)).try_for_each(|at| {
                    let mut byte = [0];
                    file.read_exact_at(&mut byte, at).and_then(|()| file.write_all_at(&[byte[0] ^ 1], at))
                }),
            }
        });
    }
}

fn memory(dir: &Path) -> PathBuf {
    dir.with_added_extension("stale")
}

fn remove(dir: &Path) -> Result<()> {
    if dir.exists() { fs::remove_dir_all(dir) } else { Ok(()) }
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    remove(to)?;
    files(from)?.into_iter().try_for_each(|file| {
        let target = to.join(file.strip_prefix(from).expect("the file was found there"));
        fs::create_dir_all(target.parent().expect("it lies in a folder"))?;
        fs::copy(file, target).map(drop)
    })
}

fn files(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    if dir.exists() {
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            if path.is_dir() { found.extend(files(&path)?) } else { found.push(path) }
        }
    }
    Ok(found)
}
