//! The virtual time, and whose turn it is.

use std::fmt;
use std::time::Duration;

use parking_lot::Mutex;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

static NOW: Mutex<Duration> = Mutex::new(Duration::ZERO);
static ACTOR: Mutex<&str> = Mutex::new("");

pub fn now() -> Duration {
    *NOW.lock()
}

pub fn advance_to(time: Duration) {
    *NOW.lock() = time;
}

/// Stands in for the C library's, so that the machine's clocks stand still. A runtime's virtual clock starts from them,
/// and instants pass between a process's two runtimes, which have to agree whatever else the machine is doing.
///
/// # Safety
///
/// `time` must be writable.
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(_clock: libc::clockid_t, time: *mut libc::timespec) -> libc::c_int {
    // SAFETY: the caller has promised it.
    unsafe { time.write(libc::timespec { tv_sec: 1_000_000, tv_nsec: 0 }) };
    0
}

/// Puts what `work` logs under a node's name.
pub fn acting_as<T>(name: &'static str, work: impl FnOnce() -> T) -> T {
    *ACTOR.lock() = name;
    let result = work();
    *ACTOR.lock() = "";
    result
}

/// Opens a line of the log.
pub struct Stamp;

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:7.3} {:2}", now().as_secs_f64(), ACTOR.lock())
    }
}

impl FormatTime for Stamp {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(writer, "{self}")
    }
}
