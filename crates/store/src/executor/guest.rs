//! Polls that began on a tokio runtime, and don't end.
//!
//! A task can move to the executor only between two polls, and one poll of a query can take minutes. Its thread then becomes a
//! *guest*: from a checkpoint on, it takes turns as a preempted thread of the executor's own does. Its runtime goes on without it.

use std::cell::Cell;
use std::time::Duration;

use seamline_core::cancel::Cancel;
use tokio::task::block_in_place;

use super::{Class, Executor, MAX_TURN, TURN};

/// The length from which a poll takes turns. That costs its runtime another thread, so those that are about to end should.
const LONG_POLL: Duration = Duration::from_secs(1);

thread_local! {
    /// Whether the thread is in a [`Visit`].
    static IS_WATCHED: Cell<bool> = const { Cell::new(false) };
}

/// One poll outside the executor. Dropping this ends its turn, if it has come to have one.
struct Visit<'a>(&'a Executor);

impl Executor {
    /// Calls `poll`, which takes turns in this `class` once it is long. The caller's runtime must have many threads.
    pub fn watch(&self, class: Class, poll: &mut dyn FnMut()) {
        if TURN.get().is_some() || IS_WATCHED.replace(true) {
            return poll();
        }
        let (_visit, this, long_at) = (Visit(self), self.clone(), self.now() + LONG_POLL);
        let preemption = Cancel::when(move |_| {
            if this.overdue(MAX_TURN).is_some() {
                block_in_place(|| this.give_way());
            } else if TURN.get().is_none() && this.now() >= long_at {
                block_in_place(|| {
                    let state = this.0.state.lock();
                    let virtual_time = state.queue.virtual_time(class);
                    this.await_turn(state, class, virtual_time);
                });
            }
            Ok(())
        });
        preemption.call(poll).expect("it cancels nothing");
    }
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        IS_WATCHED.set(false);
        if let Some(turn) = TURN.take() {
            let mut state = self.0.0.state.lock();
            state.queue.end(turn, self.0.now());
            self.0.dispatch(state);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use seamline_core::cancel::checkpoint;
    use tokio::sync::Notify;

    use super::super::tests::executor;
    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn an_endless_poll_elsewhere_comes_to_take_turns_and_frees_its_runtime() {
        let (executor, shared) = (executor(1), Arc::new((Notify::new(), AtomicBool::new(false))));
        let (watcher, own) = (executor.clone(), shared.clone());
        let endless = tokio::spawn(async move {
            let mut class = None;
            own.0.notify_one();
            watcher.watch(Class::LongReads, &mut || {
                while !own.1.load(Relaxed) {
                    checkpoint(1000);
                }
                class = Executor::current_class();
            });
            (class, Executor::current_class())
        });
        shared.0.notified().await;
        tokio::spawn(async move { shared.1.store(true, Relaxed) });
        assert_eq!(endless.await.unwrap(), (Some(Class::LongReads), None));
        executor.pool(Class::Backfills).run(async { Ok(()) }).await.unwrap();
    }
}
