//! A read gives way to epochs once it has proved to be long.
//!
//! Nothing says beforehand what a query will cost, and at a low priority a short one would wait behind every backfill.
//! So each starts where it is called, and its [`Effort`] counts the processor time of all its tasks. Once that is more
//! than any short read takes, they move to threads that get only the time that is left over. A poll that goes on for long can't
//! move, and is held to that time where it is.
//!
//! There each may wait long for a core. If a read's tasks were stopped by their parents alone, the last would go on taking
//! memory for seconds after the first had gone. So all are stopped at once, and none runs while their account may not grow.

use std::any::Any;
use std::future::{pending, poll_fn};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use datafusion::common::runtime::{JoinSetTracer, set_join_set_tracer};
use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, StreamExt};
use seamline_core::memory::Account;
use tokio_util::sync::{CancellationToken, DropGuard};

const SHORT: Duration = Duration::from_millis(200);

/// Until [`move_long_reads`] is called, all reads stay where they are.
static LONG_READS: OnceLock<LongReads> = OnceLock::new();

tokio::task_local!(static CURRENT: Effort);

/// Calls a poll.
type Watch = dyn Fn(&mut dyn FnMut()) + Send + Sync;

struct LongReads {
    elsewhere: Box<dyn Fn(Task) -> Task + Send + Sync>,
    watch: Box<Watch>,
    processor_time: fn() -> Duration,
}

/// Has all long reads in this process go on `elsewhere`, which runs a task on other threads until its future is dropped.
/// Until then, `watch` is to call each of their polls. `processor_time` is that of the calling thread.
pub fn move_long_reads(
    elsewhere: impl Fn(Task) -> Task + Send + Sync + 'static,
    watch: impl Fn(&mut dyn FnMut()) + Send + Sync + 'static,
    processor_time: fn() -> Duration,
) {
    if LONG_READS.set(LongReads { elsewhere: Box::new(elsewhere), watch: Box::new(watch), processor_time }).is_ok() {
        set_join_set_tracer(&Inheritance).expect("the only tracer");
    }
}

/// The processor time that one read has taken, and the account that its memory is charged to. Clones count together.
#[derive(Clone)]
pub struct Effort {
    nanoseconds: Arc<AtomicU64>,
    account: Account,
    stopped: CancellationToken,
}

impl Default for Effort {
    fn default() -> Self {
        Self { nanoseconds: Arc::default(), account: Account::current(), stopped: CancellationToken::new() }
    }
}

impl Effort {
    /// The same effort, for parts that all stop once the guard is dropped.
    pub(super) fn stoppable(self) -> (Self, DropGuard) {
        let stopped = CancellationToken::new();
        (Self { stopped: stopped.clone(), ..self }, stopped.drop_guard())
    }

    /// Does a part of the read. Dropping the future stops it, wherever it is by then.
    pub async fn run<T: Send + 'static>(self, work: impl Future<Output = T> + Send + 'static) -> T {
        let (stopped, work) = (self.stopped.clone(), Box::pin(self.account.clone().run_throttled(work)));
        let mut work = Box::pin(CURRENT.scope(self.clone(), async move {
            tokio::select! {
                biased;
                // The work has been dropped by now, and so will be whoever waits for it.
                () = stopped.cancelled() => pending().await,
                outcome = work => outcome,
            }
        }));
        let Some(LongReads { elsewhere, watch, processor_time }) = LONG_READS.get() else { return work.await };
        let while_short = poll_fn(|context| {
            if Duration::from_nanos(self.nanoseconds.load(Relaxed)) > SHORT {
                return Poll::Ready(None);
            }
            let (began, mut polled) = (processor_time(), Poll::Pending);
            watch(&mut || polled = work.poll_unpin(context));
            self.nanoseconds.fetch_add((processor_time() - began).as_nanos() as u64, Relaxed);
            polled.map(Some)
        });
        match while_short.await {
            Some(outcome) => outcome,
            None => *elsewhere(work.map(|it| Box::new(it) as Anything).boxed()).await.downcast().expect("its outcome"),
        }
    }

    /// The same, for each item of a stream.
    pub(super) fn draw<T: Send + 'static>(self, items: BoxStream<'static, T>) -> BoxStream<'static, T> {
        let next = |mut items: BoxStream<'static, T>| async move { Some((items.next().await?, items)) };
        stream::unfold(items, move |items| self.clone().run(next(items))).boxed()
    }
}

/// Makes each task that DataFusion spawns a part of the read that spawns it.
struct Inheritance;

type Anything = Box<dyn Any + Send>;
type Task = BoxFuture<'static, Anything>;

impl JoinSetTracer for Inheritance {
    fn trace_future(&self, task: Task) -> Task {
        CURRENT.try_with(Effort::clone).unwrap_or_default().run(task).boxed()
    }

    fn trace_block(&self, task: Box<dyn FnOnce() -> Anything + Send>) -> Box<dyn FnOnce() -> Anything + Send> {
        task
    }
}
