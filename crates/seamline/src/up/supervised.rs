//! One node in the care of `up`: started, watched and restarted. No process of it outlives `up`'s orderly end, and none
//! that `up` started outlives `up` at all.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::listing::Entry;
use crate::lock;

/// A node that ended by itself, or couldn't be started, may well fail again, so it isn't restarted at once as a killed one is.
const BACK_OFF: Duration = Duration::from_secs(1);

pub struct Supervised {
    pub entry: Entry,
    log: PathBuf,
    /// Where the latest process's part of the log begins.
    log_start: usize,
    child: Option<Child>,
    start_at: Option<Instant>,
}

impl Supervised {
    /// The node starts when it is first tended.
    pub fn new(entry: Entry) -> Self {
        // Beside its folder, which may be wiped.
        let log = entry.dir.with_extension("log");
        Self { entry, log, log_start: 0, child: None, start_at: Some(Instant::now()) }
    }

    /// Starts the node if that is due, and brings `entry` up to date. Returns its status if it has just ended.
    pub fn tend(&mut self, restart: bool) -> Result<Option<ExitStatus>> {
        let ended = self.child.as_mut().map(Child::try_wait).transpose()?.flatten();
        if let Some(status) = ended {
            let delay = if status.code().is_some() { BACK_OFF } else { Duration::ZERO };
            (self.child, self.start_at) = (None, (restart && !status.success()).then(|| Instant::now() + delay));
        }
        // Anyone may run its `argv`, so its process is whichever holds its folder.
        let holder = lock::holder(&self.entry.dir);
        if holder.is_none() && self.start_at.take_if(|at| *at <= Instant::now()).is_some() {
            let spawned = self.spawn().inspect_err(|_| self.start_at = Some(Instant::now() + BACK_OFF));
            self.child = Some(spawned.with_context(|| format!("can't start {}", self.entry.name))?);
        }
        let pid = holder.or(self.child.as_ref().map(Child::id));
        (self.entry.pid, self.entry.running) = (pid.unwrap_or(self.entry.pid), pid.is_some());
        Ok(ended)
    }

    /// The last lines that its latest process logged.
    pub fn last_words(&self) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(log.get(self.log_start..).unwrap_or_default());
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(10)..].join("\n")
    }

    /// Ends the node, without waiting for that.
    pub fn kill(&mut self) {
        if let Some(pid) = lock::holder(&self.entry.dir) {
            // SAFETY: a plain system call, to a process that has just been seen to be this node.
            unsafe { libc::kill(pid as i32, libc::SIGKILL) };
        }
        self.child.iter_mut().for_each(|child| drop(child.kill()));
    }

    fn spawn(&mut self) -> Result<Child> {
        // A file with nothing in it yet would be run as a script and succeed, like a node that has left the cluster.
        let mut first = [0];
        let is_blank =
            File::open(&self.entry.argv[0]).and_then(|mut file| file.read(&mut first)).is_ok() && first == [0];
        ensure!(!is_blank, "the program is an empty file");
        let log = File::options().create(true).append(true).open(&self.log)?;
        self.log_start = log.metadata()?.len() as usize;
        let mut command = Command::new(&self.entry.argv[0]);
        command.args(&self.entry.argv[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let parent = std::process::id() as i32;
        // SAFETY: between fork and exec there are only system calls.
        unsafe {
            command.pre_exec(move || {
                libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
                if libc::getppid() == parent { Ok(()) } else { Err(std::io::ErrorKind::Interrupted.into()) }
            });
        }
        Ok(command.spawn()?)
    }
}

impl Drop for Supervised {
    fn drop(&mut self) {
        self.kill();
        self.child.iter_mut().for_each(|child| drop(child.wait()));
    }
}
