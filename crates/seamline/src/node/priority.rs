//! Background threads give way to the cluster, but not to strangers.
//!
//! They run as `SCHED_IDLE`. A core with a merely nice thread would count as busy, and the kernel would crowd the epochs
//! onto the others. But where other programs fill the machine, such a thread gets next to nothing, and no backfill would
//! end. So while they starve and the worker's own urgent work is not the cause, they get the usual priority for a while.
//! Raising a thread takes privileges. Without them its work moves to a *stand-in*, a thread that was never lowered.
//!
//! Nor does `SCHED_IDLE` always give way. The kernel may leave two urgent threads on one core for a whole epoch, while background
//! threads have another to themselves. So when urgent threads wait for a core although the background runs, it is *suspended*
//! until they are done. Its cores then fall idle, and take work from the others.

use std::time::Duration;

use anyhow::Result;
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use tokio::runtime::Handle;
use tokio::sync::watch;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// For how many looks they must starve, and for how many they are then raised.
const TIMEOUT: u32 = 2;
const RAISED_FOR: u32 = 20;
/// With less of one core than this, they starve.
const STARVING: f64 = 0.05;
/// Urgent threads that want a core for more of their time than this need all that there is.
const BUSY: f64 = 0.5;
/// Stand-ins that wait for a core for more than this share of the time that they run are among strangers still.
const CROWDED: f64 = 0.5;
/// The background is in the way if it has this much of a core, while urgent threads wait for one for this much of their time.
const IN_THE_WAY: f64 = 0.15;
/// How many looks a suspension lasts at most, and how many times between two looks it may end.
const SUSPENDED_FOR: u32 = 8;
const CHECKS_PER_LOOK: u32 = 5;

static THREADS: Mutex<Vec<(Rank, libc::pid_t)>> = Mutex::new(Vec::new());
static STAND_INS: Mutex<Vec<StandIn>> = Mutex::new(Vec::new());
/// Is locked for writing while the background is suspended.
static SUSPENSION: RwLock<()> = RwLock::new(());

/// What a thread's work is to the others'.
#[derive(Clone, Copy, PartialEq)]
pub enum Rank {
    /// What the background gives way to.
    Urgent,
    Usual,
    Background,
    /// It does the background's work while that starves and can't be raised.
    StandIn,
}

/// The threads that can stand in for one pool of the background. They are started when first needed.
struct StandIn {
    start: Box<dyn Fn() -> Result<Handle> + Send>,
    started: Option<Handle>,
    in_use: watch::Sender<Option<Handle>>,
}

/// Gives the calling thread its rank.
pub fn enter(rank: Rank) {
    let thread = this_thread();
    THREADS.lock().push((rank, thread));
    if rank == Rank::Background {
        set_policy(thread, libc::SCHED_IDLE);
    }
}

/// Forgets the calling thread.
pub fn leave() {
    let thread = this_thread();
    THREADS.lock().retain(|(_, it)| *it != thread);
}

/// Names the runtime that `start` makes, whenever that is to do the work of a pool of the background.
pub fn stand_in(start: impl Fn() -> Result<Handle> + Send + 'static) -> watch::Receiver<Option<Handle>> {
    let (in_use, named) = watch::channel(None);
    STAND_INS.lock().push(StandIn { start: Box::new(start), started: None, in_use });
    named
}

/// Starts to watch them, in a worker with so many `threads` for epochs, and perhaps a background for its `backfills`.
pub fn watch(threads: usize, backfills: Option<Handle>) -> Result<()> {
    std::thread::Builder::new().name("priority".into()).spawn(move || {
        let (mut judge, mut before) = (Judge::default(), [(Duration::ZERO, Duration::ZERO); 3]);
        let mut suspension: Option<Suspension> = None;
        loop {
            match suspension {
                Some(held) => suspension = held.last_until_next_look(threads),
                None => std::thread::sleep(LOOK_EVERY),
            }
            let now = [Rank::Background, Rank::StandIn, Rank::Urgent].map(total_times);
            let share = |now: Duration, before| now.saturating_sub(before).div_duration_f64(LOOK_EVERY);
            let [(got, _), (stood_in, held_up), (ran, waited)] =
                [0, 1, 2].map(|it| (share(now[it].0, before[it].0), share(now[it].1, before[it].1)));
            before = now;
            if suspension.is_none() && is_in_the_way(got, waited / threads as f64, (ran + waited) / threads as f64) {
                suspension = backfills.as_ref().map(Suspension::begin);
            }
            let background = ranked(Rank::Background);
            let starves = got < STARVING && background.iter().any(|&it| is_runnable(it));
            let would_starve = held_up > STARVING.max(CROWDED * stood_in);
            if let Some(raises) = judge.look(starves || would_starve, (ran + waited) / threads as f64) {
                let policy = if raises { libc::SCHED_BATCH } else { libc::SCHED_IDLE };
                let refused = background.iter().filter(|&&it| !set_policy(it, policy)).count();
                use_stand_ins(raises && refused == background.len());
            }
        }
    })?;
    Ok(())
}

/// Whether to suspend a background that has `got` this much of a core, while each urgent thread has `waited` for one and been
/// `busy` for these shares of its time.
fn is_in_the_way(got: f64, waited: f64, busy: f64) -> bool {
    got > IN_THE_WAY && waited > IN_THE_WAY && busy > BUSY
}

/// Blocks a runtime's threads from the end of their present polls, until this is dropped.
struct Suspension {
    _lock: RwLockWriteGuard<'static, ()>,
    looks_left: u32,
}

impl Suspension {
    fn begin(runtime: &Handle) -> Self {
        let lock = SUSPENSION.write();
        // A thread takes several tasks at once, and blocks on the first.
        for _ in 0..2 * runtime.metrics().num_workers() {
            runtime.spawn(async { drop(SUSPENSION.read()) });
        }
        Self { _lock: lock, looks_left: SUSPENDED_FOR }
    }

    /// Sleeps until the next look. It ends as soon as the urgent threads are not busy, so they can't be left waiting for the background.
    /// One that has run out ends before the sleep, or the next might follow at once: long reads go on, and can stay in the way.
    fn last_until_next_look(self, threads: usize) -> Option<Self> {
        let wanted = |(ran, waited): (Duration, Duration)| ran + waited;
        let (step, mut before) = (LOOK_EVERY / CHECKS_PER_LOOK, wanted(total_times(Rank::Urgent)));
        let mut lasting =
            (self.looks_left > 0).then_some(Self { looks_left: self.looks_left.saturating_sub(1), ..self });
        for _ in 0..CHECKS_PER_LOOK {
            std::thread::sleep(step);
            let now = wanted(total_times(Rank::Urgent));
            let busy = now.saturating_sub(std::mem::replace(&mut before, now)).div_duration_f64(step) / threads as f64;
            lasting = lasting.filter(|_| busy > BUSY);
        }
        lasting
    }
}

fn use_stand_ins(are_needed: bool) {
    for StandIn { start, started, in_use } in &mut *STAND_INS.lock() {
        if are_needed && started.is_none() {
            *started = start().inspect_err(|error| tracing::warn!(%error, "other programs starve the background")).ok();
        }
        in_use.send_replace(started.clone().filter(|_| are_needed));
    }
}

fn ranked(rank: Rank) -> Vec<libc::pid_t> {
    THREADS.lock().iter().filter(|(its, _)| *its == rank).map(|(_, thread)| *thread).collect()
}

/// The [`times`] of all threads of a rank together.
fn total_times(rank: Rank) -> (Duration, Duration) {
    let all = ranked(rank).into_iter().filter_map(times);
    all.fold(Default::default(), |(ran, waited), it| (ran + it.0, waited + it.1))
}

#[derive(Default)]
struct Judge {
    /// Over the last few seconds, as data epochs come in bursts.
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
            TIMEOUT.. => RAISED_FOR,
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
    use std::time::Instant;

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
    fn but_not_over_a_data_epoch_or_a_high_load() {
        assert_eq!(changes((0..40).map(|at| if at % 10 < 3 { (true, 1.0) } else { (false, 0.0) })), []);
        assert_eq!(changes((0..40).map(|at| (true, if at > 9 && at % 10 < 2 { 0.0 } else { 1.0 }))), []);
    }

    #[test]
    fn the_background_is_in_the_way_only_while_it_runs_and_an_epoch_waits() {
        assert!(is_in_the_way(0.4, 0.5, 1.0));
        assert!(!is_in_the_way(1.0, 0.0, 1.0), "it has a spare core");
        assert!(!is_in_the_way(0.01, 0.5, 1.0), "others have the cores");
        assert!(!is_in_the_way(0.7, 0.2, 0.4), "the epoch was short");
    }

    #[test]
    fn a_suspension_stops_the_background_and_ends_when_no_urgent_one_is_busy() {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).build().unwrap();
        let (suspension, (done, is_done)) = (Suspension::begin(runtime.handle()), std::sync::mpsc::channel());
        runtime.spawn(async move { done.send(()) });
        assert!(is_done.recv_timeout(LOOK_EVERY).is_err());
        assert!(suspension.last_until_next_look(1).is_none());
        is_done.recv().unwrap();

        let run_out = Suspension { looks_left: 0, ..Suspension::begin(runtime.handle()) };
        let began = Instant::now();
        let held = std::iter::repeat_with(Instant::now).take_while(|_| SUSPENSION.is_locked_exclusive());
        let last_held = std::thread::spawn(|| held.last());
        assert!(run_out.last_until_next_look(1).is_none());
        let free_for = Instant::now() - last_held.join().unwrap().unwrap_or(began);
        assert!(free_for >= LOOK_EVERY, "one that has run out leaves the background a whole look");
    }

    #[test]
    fn a_rising_load_lowers_them() {
        assert_eq!(changes((0..40).map(|at| (at < 2, if at < 2 { 0.0 } else { 1.0 }))), [(1, true), (7, false)]);
    }
}
