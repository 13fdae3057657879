//! A worker's part in a `COPY` from files, for a session on any worker.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, TryStreamExt};
use seamline_core::cluster::{Cluster, LoadPart, TaskRunner};
use seamline_core::{Error, PeerAddress, Result, SqlState, memory};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use super::external::External;
use super::reader::{Plan, Reader};
use super::split::{Piece, Survey};
use crate::guard::{compute, joined, on_own_account};

/// How many of a task's writes are under way at once: one is decoded, one is in an epoch, and one waits for its commit.
const WRITES_AT_ONCE: usize = 3;
const MAX_WRITE_BYTES: usize = 16 << 20;

#[derive(Serialize, Deserialize)]
pub enum Task {
    /// Answered with the [`Survey`] of a piece of CSV with this quote.
    Survey(Piece, u8),
    /// Writes the rows of some pieces to a staging table, but for the first, which the part has already. Answered with the number of all,
    /// and the reader's findings.
    Load(Box<Plan>, Vec<Piece>, LoadPart),
}

impl Task {
    /// Has a worker do it. Dropping the future stops that.
    pub async fn run_on<T: DeserializeOwned>(&self, cluster: &dyn Cluster, worker: &PeerAddress) -> Result<T> {
        postcard::from_bytes(&cluster.run_task(worker, encoded(self)?).await?).map_err(garbled)
    }
}

/// A worker's access to files.
pub struct Files {
    pub external: External,
    cluster: Weak<dyn Cluster>,
    runtime: Handle,
    /// One for each of the worker's threads.
    turns: Semaphore,
    /// One write of each task fills an epoch's inbox.
    write_bytes: usize,
}

impl Files {
    pub fn new(external: External, cluster: &Arc<dyn Cluster>, runtime: Handle, threads: usize) -> Self {
        let write_bytes = (memory::limit() / 80 / threads).min(MAX_WRITE_BYTES);
        Self { external, cluster: Arc::downgrade(cluster), runtime, turns: Semaphore::new(threads), write_bytes }
    }

    async fn answer(self: Arc<Self>, task: Bytes) -> Result<Bytes> {
        let (_turn, external) = (self.turns.acquire().await, self.external.clone());
        match postcard::from_bytes(&task).map_err(garbled)? {
            Task::Survey(piece, quote) => {
                encoded(&compute(move || Survey::of(&external.open(&piece.file)?, piece.bytes, quote)).await?)
            }
            Task::Load(plan, pieces, part) => {
                let cluster =
                    self.cluster.upgrade().ok_or_else(|| SqlState::UNAVAILABLE.error("the worker is leaving"))?;
                let reader = Reader::new(external, *plan, pieces);
                let (findings, mut batches) = (reader.findings.clone(), reader.batches(self.write_bytes));
                let (mut commits, mut read) = (VecDeque::new(), 0);
                while let Some(rows) = batches.try_next().await? {
                    let (start, count) = (read, rows.num_rows());
                    read += count as u64;
                    if read > part.rows {
                        let skipped = part.rows.saturating_sub(start) as usize;
                        let part = LoadPart { rows: start + skipped as u64, ..part };
                        commits.push_back(cluster.stage_rows(part, rows.slice(skipped, count - skipped)).await?);
                    }
                    if commits.len() == WRITES_AT_ONCE {
                        commits.pop_front().expect("just counted").await?;
                    }
                }
                try_join_all(commits).await?;
                encoded(&(read, &*findings.lock()))
            }
        }
    }
}

impl TaskRunner for Files {
    fn run(self: Arc<Self>, task: Bytes) -> BoxFuture<'static, Result<Bytes>> {
        let running = self.runtime.clone().spawn(async move { on_own_account(self.answer(task)).await? });
        AbortOnDropHandle::new(running).map(joined).boxed()
    }
}

fn encoded(message: &impl Serialize) -> Result<Bytes> {
    Ok(postcard::to_stdvec(message).map_err(garbled)?.into())
}

fn garbled(error: postcard::Error) -> Error {
    SqlState::INTERNAL.error(format!("a task of a COPY can't be passed between workers: {error}"))
}
