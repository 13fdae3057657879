//! Where work is started: a class of an executor, or in tests any tokio runtime.

use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use seamline_core::Result;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use super::{Class, Executor, POOL};
use crate::joined;

/// A place to start work.
#[derive(Clone)]
pub struct Pool(Kind);

#[derive(Clone)]
enum Kind {
    /// With the handicap of its tasks.
    Executor(Executor, Class, Duration),
    Runtime(Handle),
}

impl Pool {
    pub(super) fn of_executor(executor: Executor, class: Class) -> Self {
        Self(Kind::Executor(executor, class, Duration::ZERO))
    }

    /// That of the calling task.
    pub fn current() -> Self {
        let own = POOL.with(|pool| pool.get().map(|(executor, class)| executor.pool(*class)));
        own.unwrap_or_else(|| Self(Kind::Runtime(Handle::current())))
    }

    /// The same cores, for another class of work.
    pub fn for_class(&self, class: Class) -> Self {
        match &self.0 {
            Kind::Executor(executor, ..) => executor.pool(class),
            Kind::Runtime(_) => self.clone(),
        }
    }

    /// The same, for tasks that let each other task of the class run for this much `time` first.
    pub fn behind_by(&self, time: Duration) -> Self {
        match &self.0 {
            Kind::Executor(executor, class, _) => Self(Kind::Executor(executor.clone(), *class, time)),
            Kind::Runtime(_) => self.clone(),
        }
    }

    /// How many of its tasks can run at once.
    pub fn cores(&self) -> usize {
        match &self.0 {
            Kind::Executor(executor, ..) => executor.0.cores,
            Kind::Runtime(runtime) => runtime.metrics().num_workers(),
        }
    }

    /// For how long its class has had each core, on average, since the executor started. A runtime doesn't say.
    pub fn time_per_core(&self) -> Duration {
        let Kind::Executor(executor, class, _) = &self.0 else { return Duration::ZERO };
        executor.0.state.lock().queue.time(*class, executor.now()) / executor.0.cores as u32
    }

    /// For how long tasks of any class have had cores, summed over the cores.
    pub fn time_of_all_classes(&self) -> Duration {
        let Kind::Executor(executor, ..) = &self.0 else { return Duration::ZERO };
        let (queue, now) = (&executor.0.state.lock().queue, executor.now());
        Class::ALL.into_iter().map(|class| queue.time(class, now)).sum()
    }

    /// Says whether the process gets less processor time than its tasks ask for, and returns what was said before. While it does,
    /// merges and the background don't take the cores that a working epoch leaves.
    pub fn set_starved(&self, is_starved: bool) -> bool {
        let Kind::Executor(executor, ..) = &self.0 else { return is_starved };
        std::mem::replace(&mut executor.0.state.lock().queue.is_starved, is_starved)
    }

    /// Starts `work`, which nobody waits for. It must not panic.
    pub fn spawn(&self, work: impl Future<Output: Send> + Send + 'static) {
        match &self.0 {
            Kind::Executor(executor, class, handicap) => executor.spawn(*class, *handicap, work.map(drop).boxed()),
            Kind::Runtime(runtime) => drop(runtime.spawn(work.map(drop))),
        }
    }

    /// Starts `work` at once. Dropping the future stops it, and its panic is passed on.
    pub fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> BoxFuture<'static, Result<T>> {
        if let Kind::Runtime(runtime) = &self.0 {
            return AbortOnDropHandle::new(runtime.spawn(work)).map(joined).boxed();
        }
        let (task, outcome) = work.remote_handle();
        self.spawn(task);
        outcome.boxed()
    }
}

impl From<&Handle> for Pool {
    fn from(runtime: &Handle) -> Self {
        Self(Kind::Runtime(runtime.clone()))
    }
}

impl From<&Self> for Pool {
    fn from(pool: &Self) -> Self {
        pool.clone()
    }
}
