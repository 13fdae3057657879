//! Background threads give way to the cluster, but not to strangers.
//!
//! They run as `SCHED_IDLE`. A core with a merely nice thread would count as busy, and the kernel would crowd the epochs
//! onto the others. But where other programs fill the machine, such a thread gets next to nothing, and no backfill would
//! end. So while they starve and the worker's own urgent work is not the cause, they get the usual priority for a while.

use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// For how many looks they must starve, and for how many they are then raised.
const PATIENCE: u32 = 2;
const RAISED_FOR: u32 = 20;
/// With less of one core than this, they starve.
const STARVING: f64 = 0.05;
/// Urgent threads that want a core for more of their time than this need all that there is.
const BUSY: f64 = 0.5;

static BACKGROUND: Mutex<Vec<libc::pid_t>> = Mutex::new(Vec::new());
static URGENT: Mutex<Vec<libc::pid_t>> = Mutex::new(Vec::new());

/// Makes the calling thread one of the background.
pub fn give_way() {
    let thread = this_thread();
    BACKGROUND.lock().push(thread);
    set_policy(thread, libc::SCHED_IDLE);
}

/// Makes the calling thread one that they give way to.
pub fn take_precedence() {
    URGENT.lock().push(this_thread());
}

/// Forgets the calling thread.
pub fn leave() {
    let thread = this_thread();
    [&BACKGROUND, &URGENT].iter().for_each(|threads| threads.lock().retain(|it| *it != thread));
}

/// Starts to watch them, in a worker with so many `threads` for epochs.
pub fn watch(threads: usize) -> Result<()> {
    std::thread::Builder::new().name("priority".into()).spawn(move || {
        let (mut judge, mut before) = (Judge::default(), (Duration::ZERO, Duration::ZERO));
        loop {
            std::thread::sleep(LOOK_EVERY);
            let (background, urgent) = (BACKGROUND.lock().clone(), URGENT.lock().clone());
            let got: Duration = background.iter().filter_map(|&it| Some(times(it)?.0)).sum();
            let wanted: Duration = urgent.iter().filter_map(|&it| times(it)).map(|(ran, waited)| ran + waited).sum();
            let share = |now: Duration, before| now.saturating_sub(before).div_duration_f64(LOOK_EVERY);
            let starves = share(got, before.0) < STARVING && background.iter().any(|&it| is_runnable(it));
            let busy = share(wanted, before.1) / threads as f64;
            before = (got, wanted);
            let policy = judge.look(starves, busy).map(|up| if up { libc::SCHED_BATCH } else { libc::SCHED_IDLE });
            if policy.is_some_and(|policy| !background.iter().all(|&it| set_policy(it, policy))) && judge.is_raised() {
                return tracing::warn!(
                    "other programs starve the backfills; CAP_SYS_NICE or `ulimit -e 20` would let them compete"
                );
            }
        }
    })?;
    Ok(())
}

#[derive(Default)]
struct Judge {
    /// Over the last few seconds, as intakes come in bursts.
    busy: f64,
    starved_for: u32,
    raised_for: u32,
}

impl Judge {
    /// Says whether to raise them or to lower them, if either.
    fn look(&mut self, starves: bool, busy: f64) -> Option<bool> {
        let was_raised = self.is_raised();
        self.busy += (busy.min(1.0) - self.busy) / 8.0;
        self.starved_for = if starves && busy < BUSY { self.starved_for + 1 } else { 0 };
        self.raised_for = match self.starved_for {
            _ if self.busy >= BUSY => 0,
            PATIENCE.. => RAISED_FOR,
            _ => self.raised_for.saturating_sub(1),
        };
        (self.is_raised() != was_raised).then_some(!was_raised)
    }

    fn is_raised(&self) -> bool {
        self.raised_for > 0
    }
}

/// For how long a thread has run, and for how long it has waited to.
fn times(thread: libc::pid_t) -> Option<(Duration, Duration)> {
    let counts = std::fs::read_to_string(format!("/proc/self/task/{thread}/schedstat")).ok()?;
    let mut times = counts.split(' ').map_while(|nanoseconds| nanoseconds.parse().ok()).map(Duration::from_nanos);
    times.next().zip(times.next())
}

fn this_thread() -> libc::pid_t {
    // SAFETY: it only reads the thread's id.
    unsafe { libc::gettid() }
}

fn is_runnable(thread: libc::pid_t) -> bool {
    std::fs::read_to_string(format!("/proc/self/task/{thread}/stat")).is_ok_and(|stat| stat.contains(") R "))
}

fn set_policy(thread: libc::pid_t, policy: libc::c_int) -> bool {
    // SAFETY: a plain system call, which on Linux affects that thread alone.
    unsafe { libc::sched_setscheduler(thread, policy, &libc::sched_param { sched_priority: 0 }) == 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The looks at which they are raised or lowered.
    fn changes(looks: impl Iterator<Item = (bool, f64)>) -> Vec<(usize, bool)> {
        let mut judge = Judge::default();
        looks.enumerate().filter_map(|(at, (starves, busy))| Some((at, judge.look(starves, busy)?))).collect()
    }

    #[test]
    fn starving_threads_are_raised_for_a_while() {
        assert_eq!(changes((0..40).map(|at| (at < 2, 0.1))), [(1, true), (21, false)]);
    }

    #[test]
    fn but_not_over_an_intake_or_a_high_load() {
        assert_eq!(changes((0..40).map(|at| if at % 10 < 3 { (true, 1.0) } else { (false, 0.0) })), []);
        assert_eq!(changes((0..40).map(|at| (true, if at > 9 && at % 10 < 2 { 0.0 } else { 1.0 }))), []);
    }

    #[test]
    fn a_rising_load_lowers_them() {
        assert_eq!(changes((0..40).map(|at| (at < 2, if at < 2 { 0.0 } else { 1.0 }))), [(1, true), (7, false)]);
    }
}
