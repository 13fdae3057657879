//! Threads for the work that blocks on librdkafka, or decodes messages. A pool would leave some tables waiting for good.

use seamline_core::Result;
use tokio::sync::oneshot;

use crate::job::{DOWN, panicked};

/// The stack of such a thread. Messages' documents may be deeply nested.
const STACK_BYTES: usize = 32 << 20;

/// Makes a tool on a new thread, and works with it. The answer comes before the tool is dropped, which can take a while.
pub fn spawn<Tool, T: Send + 'static>(
    make: impl FnOnce() -> Result<Tool> + Send + 'static,
    work: impl FnOnce(&mut Tool) -> Result<T> + Send + 'static,
) -> Result<impl Future<Output = Result<T>>> {
    let (answer, answered) = oneshot::channel();
    let run = move || match make() {
        Ok(mut tool) => drop(answer.send(work(&mut tool))),
        Err(error) => drop(answer.send(Err(error))),
    };
    let spawned = std::thread::Builder::new().name("kafka".into()).stack_size(STACK_BYTES).spawn(run);
    spawned.map_err(|error| DOWN.error(format!("can't start a thread: {error}")))?;
    Ok(async { answered.await.map_err(|_| panicked())? })
}
