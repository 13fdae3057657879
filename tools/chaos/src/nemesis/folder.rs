//! What can befall a node's own folder. It is only a cache, so none of it may matter.

use std::collections::BTreeMap;
use std::ffi::CString;
use std::fs;
use std::io::Result;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, FileTypeExt};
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
    for path in cached(dir) {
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

/// The files in a worker's cache.
pub fn cached(dir: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = fs::read_dir(dir.join("cache")).into_iter().flatten().flatten();
    entries.filter(|entry| entry.file_type().is_ok_and(|kind| !kind.is_fifo())).map(|entry| entry.path())
}

/// The names of a worker's next cached files all lead to one FIFO, whose `open` blocks.
pub struct HungDisk {
    fifo: PathBuf,
    names: Vec<PathBuf>,
}

impl HungDisk {
    pub fn in_folder(dir: &Path) -> Result<Self> {
        let fifo = dir.with_added_extension("fifo");
        let path = CString::new(fifo.as_os_str().as_bytes())?;
        // SAFETY: the path ends in a zero, and outlives the call.
        if unsafe { libc::mkfifo(path.as_ptr(), 0o600) } != 0 {
            return Err(std::io::Error::last_os_error());
        }
        // An object is named after its generation, its writer, and its number among that writer's.
        let parse = |file: PathBuf| {
            let numbers = file.file_name()?.to_str()?.split('-').map(|number| number.parse::<u64>().ok());
            <[u64; 3]>::try_from(numbers.collect::<Option<Vec<_>>>()?).ok()
        };
        let mut objects = Vec::from_iter(cached(dir).filter_map(parse));
        objects.sort_unstable();
        let latest = objects.iter().filter(|it| Some(it[0]) == objects.last().map(|last| last[0]));
        let mut names = Vec::new();
        for ((generation, writer), last) in BTreeMap::from_iter(latest.map(|it| ((it[0], it[1]), it[2]))) {
            let next = (last..last + 500).map(|number| dir.join(format!("cache/{generation}-{writer}-{number}")));
            names.extend(next.filter(|name| fs::hard_link(&fifo, name).is_ok()));
        }
        Ok(Self { fifo, names })
    }

    /// Opening both ends of the FIFO wakes all who wait for either.
    pub async fn unblock(self) -> Result<()> {
        let _both_ends = fs::File::options().read(true).write(true).open(&self.fifo)?;
        self.names.iter().for_each(|name| drop(fs::remove_file(name)));
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        fs::remove_file(&self.fifo)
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
