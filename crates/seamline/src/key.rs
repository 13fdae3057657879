//! The key under which a cluster with no `--secret-file` stores the passwords of its sources and sinks.
//!
//! > A key is never in the store, and so in no backup.
//!
//! Each user of a machine has one, which is made when it is first needed. So on that machine a store can be moved or restored,
//! and workers can be added by hand, with no flag. `seamline up` keeps a copy in the cluster's folder, which then works anywhere.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

const FILE: &str = "key";

/// The file of the user's key, if there is one or `may_create` and it can be made.
pub fn of_user(may_create: bool) -> Option<PathBuf> {
    let folder = |name| std::env::var_os(name).map(PathBuf::from).filter(|path| path.is_absolute());
    let dir = folder("XDG_CONFIG_HOME").or_else(|| Some(folder("HOME")?.join(".config")))?.join("seamline");
    find(&dir, may_create, || Ok(draw())).ok()?
}

/// The file of the key in a cluster's folder, if there is one or `may_create`.
pub fn of_cluster(dir: &Path, may_create: bool) -> Result<Option<PathBuf>> {
    let key = || of_user(true).map_or_else(|| Ok(draw()), fs::read);
    find(dir, may_create, key).with_context(|| format!("can't make a key in {}", dir.display()))
}

/// Makes a copy of `file` the key in a cluster's folder, unless that has another.
pub fn install(file: &Path, dir: &Path) -> Result<()> {
    let key = fs::read(file).with_context(|| format!("can't read {}", file.display()))?;
    find(dir, true, || Ok(key.clone())).with_context(|| format!("can't make a key in {}", dir.display()))?;
    let installed = dir.join(FILE);
    ensure!(
        fs::read(&installed)? == key,
        "{} is another key than --key-file: choose another --dir",
        installed.display()
    );
    Ok(())
}

fn draw() -> Vec<u8> {
    format!("{:032x}{:032x}\n", rand::random::<u128>(), rand::random::<u128>()).into_bytes()
}

/// A new file is whole and durable once it has its name. Of processes that race to make it, one wins.
fn find(dir: &Path, may_create: bool, key: impl FnOnce() -> io::Result<Vec<u8>>) -> io::Result<Option<PathBuf>> {
    let path = dir.join(FILE);
    if !path.exists() && may_create {
        let (key, draft) = (key()?, dir.join(format!("{FILE}.{:016x}", rand::random::<u64>())));
        DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        let linked = file.write_all(&key).and_then(|()| file.sync_all()).and_then(|()| fs::hard_link(&draft, &path));
        fs::remove_file(&draft)?;
        linked.or_else(|error| if error.kind() == ErrorKind::AlreadyExists { Ok(()) } else { Err(error) })?;
        // The folder may be new too.
        seamline_store::sync_with_parent(dir)?;
    }
    Ok(path.exists().then_some(path))
}
