//! One process to a folder.
//!
//! The lock is the kernel's, so it ends with its holder however that ends. It is a POSIX record lock because those say
//! who holds them, which lets `up` find a node that someone else has started.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

const FILE: &str = "lock";
/// A process that was killed a moment ago may still be letting go of its locks and ports.
pub const GRACE: Duration = Duration::from_secs(2);

/// Makes the folder if need be, and holds it until this process ends.
pub fn hold(dir: &Path) -> Result<()> {
    let file = seamline_store::create_folder(dir)
        .and_then(|()| File::options().create(true).append(true).open(dir.join(FILE)));
    let file = file.with_context(|| format!("can't use the folder {}", dir.display()))?;
    await_free(dir)?;
    control(&file, libc::F_SETLK).with_context(|| format!("can't lock {}; is it in use?", dir.display()))?;
    std::mem::forget(file);
    Ok(())
}

/// Fails if another process holds the folder, and goes on holding it.
pub fn await_free(dir: &Path) -> Result<()> {
    let began = Instant::now();
    while let Some(pid) = holder(dir) {
        ensure!(
            began.elapsed() < GRACE || is_exiting(pid),
            "{} is in use by process {pid}; stop that, or give another --dir",
            dir.display()
        );
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

/// Whether a process's main thread has ended. It keeps its locks until all its threads have, and on a busy machine those of the
/// lowest priority may wait for seconds for their turn to end.
fn is_exiting(pid: u32) -> bool {
    fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|arguments| arguments.is_empty())
}

/// The other process that holds a folder. Asking about one's own would release it.
pub fn holder(dir: &Path) -> Option<u32> {
    let lock = control(&File::open(dir.join(FILE)).ok()?, libc::F_GETLK).ok()?;
    (i32::from(lock.l_type) != libc::F_UNLCK && lock.l_pid > 0).then_some(lock.l_pid as u32)
}

/// Whether a folder is known to be held by no other process, or has been wiped. Unlike [`holder`], this also sees a
/// process in another container.
pub fn is_free(dir: &Path) -> bool {
    let lock = File::open(dir.join(FILE)).and_then(|file| control(&file, libc::F_GETLK));
    lock.map_or_else(|error| error.kind() == ErrorKind::NotFound, |lock| i32::from(lock.l_type) == libc::F_UNLCK)
}

fn control(file: &File, command: i32) -> std::io::Result<libc::flock> {
    let mut lock = libc::flock { l_type: libc::F_WRLCK as i16, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    // SAFETY: both commands take a pointer to a `flock`, and the file is open.
    let result = unsafe { libc::fcntl(file.as_raw_fd(), command, &mut lock) };
    if result == 0 { Ok(lock) } else { Err(std::io::Error::last_os_error()) }
}
