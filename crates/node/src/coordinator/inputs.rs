//! The order in which a leader takes its inputs and its ticks.
//!
//! > A tick comes only after all inputs that were waiting when it fell due, and before any later one.
//!
//! So neither can starve the other, however long each takes, and no tick blames a worker whose report lies unread. The tasks
//! that run beside the leader get a turn between any two of its steps.

use std::mem::take;

use tokio::sync::mpsc;
use tokio::task::yield_now;
use tokio::time::{Instant, timeout_at};

pub(super) struct Inputs<T> {
    queue: mpsc::Receiver<T>,
    /// While a tick is due, how many inputs are still ahead of it.
    ahead_of_tick: Option<usize>,
    has_caught_up: bool,
}

impl<T> Inputs<T> {
    pub fn new(queue: mpsc::Receiver<T>) -> Self {
        Self { queue, ahead_of_tick: None, has_caught_up: true }
    }

    /// The next input, or none for the tick that is due at the `deadline`.
    pub async fn next(&mut self, deadline: Instant) -> Option<T> {
        yield_now().await;
        self.has_caught_up |= self.queue.is_empty();
        if Instant::now() < deadline {
            self.ahead_of_tick = None;
            return timeout_at(deadline, self.queue.recv()).await.ok()?;
        }
        self.ahead_of_tick = self.ahead_of_tick.unwrap_or(self.queue.len()).checked_sub(1);
        self.ahead_of_tick?;
        self.queue.recv().await
    }

    pub fn are_waiting(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Whether no input was waiting at some moment since the last call. A leader tells its standbys that it leads only if so. One that
    /// can't keep up thus falls silent, and is replaced unless it still commits.
    pub fn take_has_caught_up(&mut self) -> bool {
        take(&mut self.has_caught_up)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn ticks_that_are_always_due_and_inputs_that_never_end_take_turns() {
        let (sender, queue) = mpsc::channel(3);
        let (mut inputs, due, mut order) = (Inputs::new(queue), Instant::now(), String::new());
        assert!(inputs.take_has_caught_up());
        for _ in 0..12 {
            while sender.try_send('i').is_ok() {}
            order.push(inputs.next(due).await.unwrap_or('T'));
        }
        assert_eq!(order, "iiiTiiiTiiiT");
        assert!(!inputs.take_has_caught_up());
        while inputs.next(due).await.is_some() {}
        assert!(inputs.take_has_caught_up());
    }
}
