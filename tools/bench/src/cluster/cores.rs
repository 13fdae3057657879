//! Keeps a cluster and its load on different cores.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::{io, mem};

/// Some of the machine's cores.
#[derive(Clone, Copy)]
pub struct Cores(libc::cpu_set_t);

impl Cores {
    /// Sets `count` cores aside, and confines this thread and its future children to the others. None if that would
    /// leave none.
    pub fn set_aside(count: usize) -> io::Result<Option<Self>> {
        // SAFETY: a set is plain bits, all indices are below its size, and the kernel is told that size.
        unsafe {
            let (mut others, mut aside): (libc::cpu_set_t, libc::cpu_set_t) = (mem::zeroed(), mem::zeroed());
            check(libc::sched_getaffinity(0, size_of_val(&others), &mut others))?;
            let allowed: Vec<_> =
                (0..libc::CPU_SETSIZE as usize).filter(|&core| libc::CPU_ISSET(core, &others)).collect();
            if allowed.len() <= count {
                return Ok(None);
            }
            for &core in &allowed[allowed.len() - count..] {
                libc::CPU_CLR(core, &mut others);
                libc::CPU_SET(core, &mut aside);
            }
            Self(others).confine().map(|()| Some(Self(aside)))
        }
    }

    fn confine(&self) -> io::Result<()> {
        // SAFETY: the kernel only reads the set, and is told its size.
        check(unsafe { libc::sched_setaffinity(0, size_of_val(&self.0), &self.0) })
    }
}

/// Has a child run on `cores`, and get `signal` when this thread ends.
pub(super) fn bind(command: &mut Command, signal: libc::c_int, cores: Option<Cores>) {
    // In a group of its own, it doesn't hear the terminal's Ctrl-C: we decide when it stops.
    command.process_group(0);
    // SAFETY: between fork and exec there are only system calls.
    unsafe {
        command.pre_exec(move || {
            check(libc::prctl(libc::PR_SET_PDEATHSIG, signal))?;
            cores.map_or(Ok(()), |cores| cores.confine())
        });
    }
}

pub(super) fn check(result: i32) -> io::Result<()> {
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
