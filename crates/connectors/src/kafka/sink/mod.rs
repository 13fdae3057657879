//! Sinks to Kafka: a message for each key whose row has changed, and a tombstone for each whose row is gone.
//!
//! > Unless a key has a message behind the offsets of the [`Checkpoint`], its last message is its row at the checkpoint's position.
//!
//! The checkpoint commits in the cluster, as a source's offsets do. Nothing fences a producer, so anything may lie behind those
//! offsets: what was sent before a crash, a retry that came late, the messages of a worker that was replaced and has woken. Each
//! [`round`] therefore [reads back](topic) whatever the brokers have not acknowledged to this very producer, and sends those keys
//! again if they differ. A stray message can only land at the end of a partition, so the next round finds it.
//!
//! Without a checkpoint that the [`sender`] still trusts, the whole topic is read back, and compared with all rows.

mod checkpoint;
mod define;
mod format;
mod ownership;
mod partitions;
mod producer;
mod round;
mod sender;
mod settings;
pub(super) mod topic;

use std::sync::{Arc, mpsc};

use seamline_core::catalog::Relation;
use seamline_core::cluster::{Cluster, Snapshot};
use seamline_core::{RelationId, Result, SqlState};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use tokio_util::sync::{CancellationToken, DropGuard};

use self::checkpoint::Checkpoint;
pub use self::define::define;
use self::producer::BatchBytes;
use self::sender::Sender;
use self::settings::SinkSettings;
use super::thread;
use crate::job::{DOWN, Job, RETRY_AFTER, contained, panicked};
use crate::ownership::cluster_tag;
use crate::sink::{Destination, RETENTION, session};

/// How many times in the span of the retention an idle sink stores its position.
const IDLE_CHECKPOINTS: u32 = 20;

pub async fn run(job: Job, cluster: Arc<dyn Cluster>, id: RelationId) {
    let batch_bytes = BatchBytes::default();
    loop {
        let connect = |sink, snapshot| Connection::open(&job, id, sink, snapshot, batch_bytes.clone());
        if let Err(error) = contained(session(&job, &*cluster, id, RETENTION, connect)).await {
            job.report(id, Some(&error));
        }
        sleep(RETRY_AFTER).await;
    }
}

/// Work for the thread that has the clients, as their calls block.
type Task = Box<dyn FnOnce(&mut Result<Sender>) + Send>;

struct Connection<'a> {
    job: &'a Job,
    id: RelationId,
    tasks: mpsc::Sender<Task>,
    /// The latest, which may not have committed yet.
    checkpoint: Option<Checkpoint>,
    next_checkpoint: Instant,
    _stop: DropGuard,
}

impl<'a> Connection<'a> {
    async fn open(
        job: &'a Job,
        id: RelationId,
        sink: Arc<Relation>,
        snapshot: Arc<dyn Snapshot>,
        batch_bytes: BatchBytes,
    ) -> Result<Self> {
        let stored = sink.sink.as_ref().expect("a sink");
        let settings = SinkSettings { cluster: cluster_tag(&stored.owner), ..job.vault.open(&stored.settings)? };
        let checkpoint = Checkpoint::load(&*snapshot, id).await?;
        let ((tasks, queued), stop) = (mpsc::channel::<Task>(), CancellationToken::new());
        let (runtime, generation, stopped) = (Handle::current(), job.source_writer.clone(), stop.clone());
        let vault = job.vault.clone();
        let serve = move |sender: &mut _| {
            queued.iter().for_each(|task| task(sender));
            Ok(())
        };
        drop(thread::spawn(
            move || Ok(Sender::new(settings, vault, batch_bytes, runtime, generation, stopped)),
            serve,
        )?);
        Ok(Self { job, id, tasks, checkpoint, next_checkpoint: Instant::now(), _stop: stop.drop_guard() })
    }
}

impl Destination for Connection<'_> {
    async fn advance(&mut self, snapshot: &Arc<dyn Snapshot>, sink: &Arc<Relation>) -> Result<bool> {
        let ((answer, answered), began) = (oneshot::channel(), Instant::now());
        let (from, snapshot, sink) = (self.checkpoint.clone(), snapshot.clone(), sink.clone());
        let round = move |sender: &mut Result<Sender>| {
            let sender = sender.as_mut().map_err(|error| error.clone());
            drop(answer.send(sender.and_then(|sender| sender.advance(from, &*snapshot, &sink))));
        };
        self.tasks.send(Box::new(round)).map_err(|_| panicked())?;
        let reached = match answered.await.map_err(|_| panicked())? {
            Err(error) if [DOWN, SqlState::UNAVAILABLE].contains(&error.state) => return Err(error),
            // The rows are at fault, so another commit may do better, and another connection won't.
            Err(error) => {
                self.job.report(self.id, Some(&error));
                sleep(RETRY_AFTER.max(began.elapsed())).await;
                return Ok(false);
            }
            Ok(reached) => reached,
        };
        let has_moved = self.checkpoint.as_ref().is_none_or(|last| {
            (&last.offsets, &last.starts, last.is_doubted) != (&reached.offsets, &reached.starts, reached.is_doubted)
        });
        if has_moved || Instant::now() >= self.next_checkpoint {
            drop(self.job.admit(reached.to_batch(self.id)).await?);
            self.next_checkpoint = Instant::now() + RETENTION / IDLE_CHECKPOINTS;
        }
        Ok(!self.checkpoint.insert(reached).is_doubted)
    }
}
