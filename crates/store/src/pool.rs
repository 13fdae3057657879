//! Threads whose work can be moved to others while it runs.
//!
//! A process without privileges can lower a thread's priority, but never raise it again. So the only way to give starving
//! work more time is to poll it on other threads. A task moves between two polls; the tasks that it has spawned stay.

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;

/// A runtime to start work on, and perhaps another that stands in for it at times.
#[derive(Clone)]
pub struct Pool {
    home: Handle,
    stand_in: Option<watch::Receiver<Option<Handle>>>,
}

/// How a task's stay on one runtime has ended.
enum Stay<T> {
    Done(T),
    Moved(AbortOnDropHandle<Stay<T>>),
}

impl Pool {
    /// Its work runs on the `stand_in` while there is one, and else at `home`.
    pub fn movable(home: Handle, stand_in: watch::Receiver<Option<Handle>>) -> Self {
        Self { home, stand_in: Some(stand_in) }
    }

    /// Its own threads, for work that is never to move.
    pub fn home(&self) -> &Handle {
        &self.home
    }

    /// Resolves when its work next has to leave its own threads, which is never for most pools.
    pub fn starved(&self) -> impl Future<Output = ()> + use<> {
        let mut stand_in = self.stand_in.clone();
        stand_in.iter_mut().for_each(watch::Receiver::mark_unchanged);
        async move {
            while let Some(stand_in) = &mut stand_in
                && stand_in.changed().await.is_ok()
            {
                if stand_in.borrow().is_some() {
                    return;
                }
            }
            std::future::pending().await
        }
    }

    /// Starts `work` at once. Dropping the future stops it.
    pub fn run<T, F>(&self, work: F) -> impl Future<Output = Result<T, JoinError>> + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let mut task = match &self.stand_in {
            Some(stand_in) => stay(self.home.clone(), stand_in.clone(), work.boxed()),
            None => AbortOnDropHandle::new(self.home.spawn(work.map(Stay::Done))),
        };
        async move {
            loop {
                match task.await? {
                    Stay::Done(outcome) => return Ok(outcome),
                    Stay::Moved(next) => task = next,
                }
            }
        }
    }
}

fn stay<T: Send + 'static>(
    home: Handle,
    mut stand_in: watch::Receiver<Option<Handle>>,
    mut work: BoxFuture<'static, T>,
) -> AbortOnDropHandle<Stay<T>> {
    let runtime = stand_in.borrow_and_update().clone().unwrap_or_else(|| home.clone());
    AbortOnDropHandle::new(runtime.spawn(async move {
        tokio::select! {
            biased;
            Ok(()) = stand_in.changed() => Stay::Moved(stay(home, stand_in, work)),
            outcome = &mut work => Stay::Done(outcome),
        }
    }))
}

impl From<&Handle> for Pool {
    fn from(home: &Handle) -> Self {
        Self { home: home.clone(), stand_in: None }
    }
}

impl From<&Self> for Pool {
    fn from(pool: &Self) -> Self {
        pool.clone()
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use tokio::runtime::Builder;

    use super::*;

    #[test]
    fn running_work_moves_to_the_stand_in_and_back() {
        let [home, other] = ["home", "other"]
            .map(|name| Builder::new_multi_thread().worker_threads(1).thread_name(name).build().unwrap());
        let (switch, stand_in) = watch::channel(None);
        let (pool, other_handle) = (Pool::movable(home.handle().clone(), stand_in), other.handle().clone());
        let work = pool.run(async move {
            let mut threads = Vec::new();
            for next in [Some(other_handle), None, None] {
                threads.push(std::thread::current().name().unwrap().to_owned());
                switch.send_replace(next);
                tokio::task::yield_now().await;
            }
            threads
        });
        assert_eq!(block_on(work).unwrap(), ["home", "other", "home"]);
    }
}
