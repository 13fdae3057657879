//! One executor for all that a worker computes, on a fixed number of cores. Its [`queue`] says who runs next.
//!
//! All threads have the usual priority, and those without a turn are parked. So the order of work is the same beside other
//! programs, under a CPU quota, and without privileges.
//!
//! A turn ends when its task waits, or yields after a [`SLICE`]. A long poll is *preempted* at a
//! [checkpoint](seamline_core::cancel::checkpoint): its thread keeps the stack, and parks until the task's next turn. That is why
//! there are more threads than cores. They are started as needed, and named after their class.
//!
//! Timers, sockets and files are left to tokio runtimes, which do no computing.

mod guest;
mod pool;
mod queue;

use std::cell::{Cell, OnceCell};
use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use seamline_core::cancel::Cancel;
use smallvec::SmallVec;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

pub use self::pool::Pool;
pub use self::queue::Class;
use self::queue::{ANTICIPATION, OVERSTAY, Queue, Turn};

/// For how long a task that yields is polled again at once.
const SLICE: Duration = Duration::from_millis(4);
/// The length of a turn after which a poll is preempted. That takes another thread, so ordinary polls should end sooner.
const MAX_TURN: Duration = Duration::from_millis(20);

/// How often a thread without work calls [`Threads::on_idle`] again.
const IDLE_PERIOD: Duration = Duration::from_secs(2);

/// The bits of a task's state. It is in the queue if it is woken and not running.
const WOKEN: u8 = 1;
const RUNNING: u8 = 2;

thread_local! {
    /// On an executor's thread: its pool, and its present turn.
    static POOL: OnceCell<(Executor, Class)> = const { OnceCell::new() };
    static TURN: Cell<Option<Turn>> = const { Cell::new(None) };
}

/// How an executor's threads are made.
pub struct Threads {
    /// The size of each one's stack.
    pub stack_bytes: usize,
    /// The runtime for a class's timers, sockets and files.
    pub runtime: Box<dyn Fn(Class) -> Handle + Send + Sync>,
    /// Is called by a thread that has run out of work, and now and then until it gets more. Others go on freeing what it has allocated.
    pub on_idle: fn(),
}

/// A worker's cores. Clones share them, and they last as long as the process.
#[derive(Clone)]
pub struct Executor(Arc<Shared>);

struct Shared {
    cores: usize,
    started: Instant,
    state: Mutex<State>,
    /// [`Queue::is_crowded`], to be read without the lock.
    is_crowded: AtomicBool,
    /// None in a simulation, whose one core is told of new work by `has_work`.
    threads: Option<Threads>,
    has_work: Notify,
}

struct State {
    queue: Queue<Work>,
    /// For each class, the threads without a task. The last to come goes first, as its caches are warm.
    idle: [Vec<Mailbox>; Class::ALL.len()],
}

type Mailbox = mpsc::Sender<(Turn, Arc<Task>)>;

enum Work {
    Poll(Arc<Task>),
    /// A thread that was preempted.
    Resume(mpsc::SyncSender<Turn>),
}

struct Task {
    executor: Executor,
    class: Class,
    state: AtomicU8,
    virtual_time: Mutex<Duration>,
    /// None once it has ended.
    future: Mutex<Option<BoxFuture<'static, ()>>>,
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        if self.state.fetch_or(WOKEN, Ordering::AcqRel) == 0 {
            let mut state = self.executor.0.state.lock();
            state.queue.push(self.class, *self.virtual_time.lock(), false, Work::Poll(self.clone()));
            self.executor.dispatch(state);
        }
    }
}

impl Task {
    /// Polls it once. Returns whether it has more to do at once.
    fn poll(self: &Arc<Self>) -> bool {
        self.state.swap(RUNNING, Ordering::AcqRel);
        let (mut future, waker) = (self.future.lock(), Waker::from(self.clone()));
        future.take_if(|future| future.poll_unpin(&mut Context::from_waker(&waker)).is_ready());
        future.is_some() && self.state.load(Ordering::Acquire) & WOKEN != 0
    }

    fn end_turn(self: &Arc<Self>, turn: Turn, queue: &mut Queue<Work>) {
        let virtual_time = queue.end(turn, self.executor.now());
        *self.virtual_time.lock() = virtual_time;
        // One that has ended stays running, and so is never queued again.
        let goes_on = self.future.lock().is_some();
        if goes_on && self.state.fetch_and(!RUNNING, Ordering::AcqRel) & WOKEN != 0 {
            queue.push(self.class, virtual_time, false, Work::Poll(self.clone()));
        }
    }
}

impl Executor {
    /// Starts one that computes on this many `cores`.
    pub fn start(cores: usize, threads: Threads) -> std::io::Result<Self> {
        let executor = Self::new(cores, Some(threads));
        let watched = executor.clone();
        // Nothing else would notice that all turns have overstayed.
        std::thread::Builder::new().name("executor".into()).spawn(move || {
            loop {
                std::thread::sleep(OVERSTAY / 2);
                watched.dispatch(watched.0.state.lock());
            }
        })?;
        Ok(executor)
    }

    /// One with a single core, which is a task of the current runtime. A poll takes as long, by that runtime's clock, as it has
    /// advanced `processor_time`.
    pub fn simulated(processor_time: fn() -> Duration) -> Self {
        let executor = Self::new(1, None);
        let this = executor.clone();
        tokio::spawn(async move {
            loop {
                let Some((turn, Work::Poll(task))) = this.0.state.lock().queue.begin(this.now()) else {
                    let is_kept = this.0.state.lock().queue.keeps_cores();
                    let _ =
                        timeout(if is_kept { ANTICIPATION } else { Duration::MAX }, this.0.has_work.notified()).await;
                    continue;
                };
                let before = processor_time();
                task.poll();
                match processor_time() - before {
                    Duration::ZERO => tokio::task::yield_now().await,
                    cost => tokio::time::sleep(cost).await,
                }
                task.end_turn(turn, &mut this.0.state.lock().queue);
            }
        });
        executor
    }

    /// Where work of a class is started.
    pub fn pool(&self, class: Class) -> Pool {
        Pool::of_executor(self.clone(), class)
    }

    /// The class of the calling thread, if it is an executor's.
    pub fn current_class() -> Option<Class> {
        TURN.get().map(|turn| turn.class)
    }

    fn new(cores: usize, threads: Option<Threads>) -> Self {
        let state = Mutex::new(State { queue: Queue::new(cores), idle: Default::default() });
        let (is_crowded, has_work) = Default::default();
        Self(Arc::new(Shared { cores, started: Instant::now(), state, is_crowded, threads, has_work }))
    }

    fn now(&self) -> Duration {
        self.0.started.elapsed()
    }

    /// Starts a task, as if it had already had a `handicap` more time than the others of its class.
    fn spawn(&self, class: Class, handicap: Duration, future: BoxFuture<'static, ()>) {
        let (future, virtual_time) = (Mutex::new(Some(future)), Mutex::default());
        let task = Arc::new(Task { executor: self.clone(), class, state: WOKEN.into(), virtual_time, future });
        let mut state = self.0.state.lock();
        let virtual_time = state.queue.virtual_time(class) + handicap;
        state.queue.push(class, virtual_time, false, Work::Poll(task));
        self.dispatch(state);
    }

    /// Begins all turns that may begin, and hands each to a thread.
    fn dispatch(&self, mut state: MutexGuard<State>) {
        let Some(threads) = &self.0.threads else { return self.0.has_work.notify_one() };
        let (mut begun, now) = (SmallVec::<[_; 2]>::new(), self.now());
        while let Some((turn, work)) = state.queue.begin(now) {
            let idle = matches!(work, Work::Poll(_)).then(|| state.idle[turn.class as usize].pop());
            begun.push((turn, work, idle.flatten()));
        }
        self.0.is_crowded.store(state.queue.is_crowded(), Ordering::Relaxed);
        drop(state);
        for (turn, work, idle) in begun {
            let is_sent = match work {
                Work::Poll(task) => {
                    idle.unwrap_or_else(|| self.start_thread(threads, turn.class)).send((turn, task)).is_ok()
                }
                Work::Resume(thread) => thread.send(turn).is_ok(),
            };
            assert!(is_sent, "an executor's thread has ended");
        }
    }

    fn start_thread(&self, threads: &Threads, class: Class) -> Mailbox {
        let (mailbox, turns) = mpsc::channel();
        let (this, own, runtime, on_idle) = (self.clone(), mailbox.clone(), (threads.runtime)(class), threads.on_idle);
        let work = move || {
            let preempted = POOL.with(|pool| pool.get_or_init(|| (this.clone(), class)).0.clone());
            let preemption = Cancel::when(move |_| {
                preempted.give_way();
                Ok(())
            });
            let await_turn = || {
                // A core that was kept for an epoch is free by now.
                this.dispatch(this.0.state.lock());
                loop {
                    on_idle();
                    match turns.recv_timeout(IDLE_PERIOD) {
                        Err(mpsc::RecvTimeoutError::Timeout) => {}
                        turn => return turn,
                    }
                }
            };
            preemption.call(|| {
                while let Ok((turn, task)) = turns.recv_timeout(ANTICIPATION).or_else(|_| await_turn()) {
                    this.take_turn(turn, &task, &runtime, &own);
                }
            })
        };
        let thread = std::thread::Builder::new().name(class.traits().0.into()).stack_size(threads.stack_bytes);
        thread.spawn(work).expect("the system has no more threads");
        mailbox
    }

    fn take_turn(&self, turn: Turn, task: &Arc<Task>, runtime: &Handle, mailbox: &Mailbox) {
        TURN.set(Some(turn));
        // Within `block_on`, a poll has the budget by which tokio's resources, and DataFusion, make it yield.
        while runtime.block_on(poll_fn(|_| Poll::Ready(task.poll()))) && self.overdue(SLICE).is_none() {}
        let mut state = self.0.state.lock();
        task.end_turn(TURN.take().expect("a turn"), &mut state.queue);
        state.idle[turn.class as usize].push(mailbox.clone());
        self.dispatch(state);
    }

    /// The calling thread's turn, if it has had this `length` or is in the way.
    fn overdue(&self, length: Duration) -> Option<Turn> {
        let is_crowded = self.0.is_crowded.load(Ordering::Relaxed);
        TURN.get().filter(|turn| is_crowded && turn.class.is_background() || self.now() >= turn.began + length)
    }

    /// If the calling thread's turn is over, waits for its next.
    fn give_way(&self) {
        let Some(turn) = self.overdue(MAX_TURN) else { return };
        let mut state = self.0.state.lock();
        let virtual_time = state.queue.end(turn, self.now());
        self.await_turn(state, turn.class, virtual_time);
    }

    /// Parks the calling thread, which has no turn, until it has one.
    fn await_turn(&self, mut state: MutexGuard<State>, class: Class, virtual_time: Duration) {
        let (resume, resumed) = mpsc::sync_channel(1);
        state.queue.push(class, virtual_time, true, Work::Resume(resume));
        self.dispatch(state);
        TURN.set(resumed.recv().ok());
    }
}

#[cfg(test)]
mod tests {
    use std::panic::AssertUnwindSafe;

    use futures::future::try_join_all;
    use seamline_core::Result;
    use seamline_core::cancel::checkpoint;
    use tokio::sync::oneshot;

    use super::*;

    pub(super) fn executor(cores: usize) -> Executor {
        let runtime = Handle::current();
        let threads = Threads { stack_bytes: 1 << 20, runtime: Box::new(move |_| runtime.clone()), on_idle: || () };
        Executor::start(cores, threads).unwrap()
    }

    #[tokio::test]
    async fn a_thread_that_stays_idle_goes_on_tidying_up() {
        static CALLED: Notify = Notify::const_new();
        let runtime = Handle::current();
        let (runtime, on_idle) = (Box::new(move |_| runtime.clone()), || CALLED.notify_one());
        let executor = Executor::start(1, Threads { stack_bytes: 1 << 20, runtime, on_idle }).unwrap();
        executor.pool(Class::Backfills).run(async { Ok(()) }).await.unwrap();
        for _ in 0..2 {
            timeout(30 * IDLE_PERIOD, CALLED.notified()).await.unwrap();
        }
    }

    #[tokio::test]
    async fn no_wake_is_lost_among_tasks_that_yield_and_wait_for_each_other() {
        let executor = executor(3);
        let tasks = (0..700).map(|task| {
            let other = executor.pool(Class::ALL[task / 100]);
            executor.pool(Class::ALL[task % 7]).run(async move {
                tokio::task::yield_now().await;
                other.run(async move { Pool::current().run(async move { Ok(task) }).await }).await
            })
        });
        assert_eq!(try_join_all(tasks).await.unwrap(), Vec::from_iter(0..700));
    }

    #[tokio::test]
    async fn an_endless_poll_lets_others_run_and_gets_to_release_a_lock_that_they_wait_for() {
        let (executor, shared) = (executor(1), Arc::new((Mutex::new(()), AtomicBool::new(false))));
        let ((locked, is_locked), held) = (oneshot::channel(), shared.clone());
        let endless = executor.pool(Class::Backfills).run(async move {
            let _lock = held.0.lock();
            locked.send(()).unwrap();
            while !held.1.load(Ordering::Relaxed) {
                checkpoint(1000);
            }
            Ok(())
        });
        is_locked.await.unwrap();
        executor.pool(Class::Backfills).run(async { Ok(()) }).await.unwrap();
        let epoch = executor.pool(Class::Epochs).run(async move {
            std::thread::sleep(MAX_TURN);
            shared.1.store(true, Ordering::Relaxed);
            drop(shared.0.lock());
            Ok(())
        });
        futures::try_join!(endless, epoch).unwrap();
    }

    #[tokio::test]
    async fn a_task_ends_with_its_handle_and_its_panic_goes_to_whoever_waits_for_it() {
        let (pool, (alive, is_alive)) = (executor(1).pool(Class::LongReads), oneshot::channel::<()>());
        drop(pool.run(std::future::pending::<Result<()>>().inspect(|_| drop(alive))));
        assert!(is_alive.await.is_err());
        let panicking = pool.run::<()>(async { std::panic::resume_unwind(Box::new(())) });
        assert!(AssertUnwindSafe(panicking).catch_unwind().await.is_err());
        assert_eq!(pool.run(async { Ok(Executor::current_class()) }).await, Ok(Some(Class::LongReads)));
    }
}
