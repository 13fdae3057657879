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
