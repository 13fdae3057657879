//! A producer's stream outlasts its generation. The worker that has accepted it keeps each batch until that is acknowledged, opens the
//! stream again at the next home, and resends them, as the client would have had to. The home skips those that were committed.
//!
//! > A stream is resumed only if no newer one of its producer has had its rank committed, or is known to have opened.
//!
//! So it presents the [fence](crate::network::Fence) of its first opening. Each stream sends its rank as it opens, ahead of its batches, and
//! resends that as it would a batch. A failure can undo that write, so the home also tells the older stream's worker at once. Whatever prevents a resumption, the client gets the `UNAVAILABLE` that ended the
//! stream, and decides for itself.

use std::collections::VecDeque;
use std::sync::Arc;

use async_trait::async_trait;
use futures::future::Shared as SharedFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use seamline_core::cluster::{Acknowledgement, Producer, StreamBatch};
use seamline_core::{Epoch, Error, Result, SqlState, batches};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::offsets::Key;
use super::producers::{LOOK_EVERY, Opening};
use super::{RETRY_AFTER, Shared, TIMEOUT, recovering};

/// The part of a worker's memory that may hold batches which are admitted and not yet acknowledged. A stream with a batch beyond that
/// ends with its generation.
const MEMORY_SHARE: u64 = 16;
/// What a batch counts for besides its rows.
const BYTES_PER_BATCH: usize = 1024;

/// The bytes of batches that a worker may yet keep.
pub(super) fn budget(memory_bytes: u64) -> Arc<Semaphore> {
    Arc::new(Semaphore::new((memory_bytes / MEMORY_SHARE).min(u32::MAX.into()) as usize))
}

/// A batch that has not been acknowledged.
struct Pending {
    offset: u64,
    /// None once it has been admitted, if the budget was spent.
    batch: Option<StreamBatch>,
    charge: Option<OwnedSemaphorePermit>,
    /// Who waits for its first admission, and who for its commit.
    admitted: Option<oneshot::Sender<Result<()>>>,
    acknowledged: oneshot::Sender<Result<Epoch>>,
}

/// The client's end of a stream. The task that serves it lasts while this does, or any of its acknowledgements.
struct Resumable {
    groups: mpsc::UnboundedSender<Vec<Pending>>,
    task: Arc<AbortOnDropHandle<()>>,
    /// Why the stream has ended, if it has.
    failure: Arc<Mutex<Option<Error>>>,
    takeover: SharedFuture<oneshot::Receiver<Result<Epoch>>>,
}

impl Shared {
    /// Has a `stream` of the producer `key` go on in later generations, by this `opening`.
    pub(super) fn resumable(
        self: Arc<Self>,
        stream: Box<dyn Producer>,
        key: Key,
        opening: Opening,
    ) -> Box<dyn Producer> {
        let ((groups, incoming), failure) = (mpsc::unbounded_channel(), Arc::<Mutex<_>>::default());
        let ((taken_over, takeover), ended) = (oneshot::channel(), failure.clone());
        let (unsent, sent) = Default::default();
        let mut relay = Relay { worker: self, incoming, unsent, sent, taken_over: Some(taken_over) };
        let task = tokio::spawn(async move {
            *ended.lock() = relay.run(stream, key, opening).await.err();
            // Only now do those who wait for its batches find them gone.
            drop(relay);
        });
        Box::new(Resumable {
            groups,
            task: Arc::new(AbortOnDropHandle::new(task)),
            failure,
            takeover: takeover.shared(),
        })
    }

    /// Returns once a producer is better off at another worker: this one is leaving or left out, or has neither a leader nor the log.
    async fn is_sidelined(&self) {
        while !self.draining.is_cancelled()
            && self.check_included().is_ok()
            && (self.leader().is_ok() || matches!(timeout(LOOK_EVERY, self.environment.log.latest()).await, Ok(Ok(_))))
        {
            sleep(5 * RETRY_AFTER).await;
        }
    }
}

impl Resumable {
    /// Queues some batches at once, and returns the wait for each one's admission.
    fn post(&self, batches: Vec<(u64, StreamBatch)>) -> Vec<impl Future<Output = Result<Acknowledgement>> + use<>> {
        let pend = |(offset, batch)| {
            let ((admitted, admission), (acknowledged, commit)) = (oneshot::channel(), oneshot::channel());
            let (task, failure) = (self.task.clone(), self.failure.clone());
            let ended = move |_| failure.lock().clone().unwrap_or_else(recovering);
            let verdict = async move {
                admission.await.map_err(&ended)??;
                let acknowledgement = async move {
                    let _task = task;
                    commit.await.map_err(ended)?
                };
                Ok(acknowledgement.boxed())
            };
            (Pending { offset, batch: Some(batch), charge: None, admitted: Some(admitted), acknowledged }, verdict)
        };
        let (group, verdicts) = batches.into_iter().map(pend).unzip();
        let _ = self.groups.send(group);
        verdicts
    }
}

#[async_trait]
impl Producer for Resumable {
    async fn takeover(&mut self) -> Result<Acknowledgement> {
        Ok(self.takeover.clone().map(|outcome| outcome.map_err(|_| recovering())?).boxed())
    }

    async fn send(&mut self, offset: u64, batch: StreamBatch) -> Result<Acknowledgement> {
        self.post(vec![(offset, batch)]).remove(0).await
    }

    fn send_all(&mut self, batches: Vec<(u64, StreamBatch)>) -> BoxStream<'_, Result<Acknowledgement>> {
        stream::iter(self.post(batches)).then(|verdict| verdict).boxed()
    }
}

/// Passes a stream's batches to one home after another.
struct Relay {
    worker: Arc<Shared>,
    /// Bounded by the client, who waits for each group's admission.
    incoming: mpsc::UnboundedReceiver<Vec<Pending>>,
    /// The batches that the present home has yet to admit, and those before them that it has yet to acknowledge.
    unsent: VecDeque<Pending>,
    sent: Mutex<VecDeque<Pending>>,
    /// Who hears that the stream's rank is committed, until it is.
    taken_over: Option<oneshot::Sender<Result<Epoch>>>,
}

impl Relay {
    async fn run(&mut self, mut stream: Box<dyn Producer>, key: Key, opening: Opening) -> Result<()> {
        // When it was interrupted, unless a batch has been acknowledged since.
        let mut stuck_since = None;
        loop {
            let superseded = stream.superseded();
            let Err(error) = self.pass_to(stream, &mut stuck_since).await else { return Ok(()) };
            let sent = self.sent.get_mut();
            sent.append(&mut self.unsent);
            std::mem::swap(sent, &mut self.unsent);
            let deadline = *stuck_since.get_or_insert_with(Instant::now) + TIMEOUT;
            if !is_interruption(&error) || superseded.is_cancelled() || self.unsent.iter().any(|it| it.batch.is_none())
            {
                return Err(recovering());
            }
            let reopening = async {
                sleep(RETRY_AFTER).await;
                self.worker.open_stream(key.clone(), opening.clone()).await
            };
            stream = tokio::select! {
                biased;
                () = self.worker.is_sidelined() => return Err(error),
                () = tokio::time::sleep_until(deadline) => return Err(error),
                opened = reopening => opened.map_err(|_| error)?.0,
            };
        }
    }

    /// Sends batches and passes the answers on, until the client has no more, or the `stream` fails.
    async fn pass_to(&mut self, mut stream: Box<dyn Producer>, stuck_since: &mut Option<Instant>) -> Result<()> {
        let Self { worker, incoming, unsent, sent, taken_over } = self;
        let (sent, (admitted, mut commits)) = (&*sent, mpsc::unbounded_channel());
        let takeover = if taken_over.is_some() { Some(stream.takeover().await) } else { None };
        let admit = async move {
            loop {
                if unsent.is_empty() {
                    let Some(group) = incoming.recv().await else { return Ok(()) };
                    unsent.extend(group);
                }
                let group = unsent.iter().map(|it| (it.offset, it.batch.clone().expect("only kept ones are resent")));
                let mut verdicts = stream.send_all(group.collect());
                while let Some(verdict) = verdicts.next().await {
                    match verdict {
                        Ok(commit) => {
                            let pending = unsent.pop_front().expect("one for each verdict");
                            sent.lock().push_back(pending.admit(&worker.resend_budget));
                            let _ = admitted.send(commit);
                        }
                        Err(error) if is_interruption(&error) || unsent[0].admitted.is_none() => return Err(error),
                        // This home refuses the rest of the group too, but the next wouldn't know that it should.
                        Err(error) => {
                            let clients = unsent.drain(..).filter_map(|it| it.admitted);
                            clients.for_each(|client| drop(client.send(Err(error.clone()))));
                            break;
                        }
                    }
                }
            }
        };
        let acknowledge = async {
            if let Some(takeover) = takeover {
                let outcome = async { takeover?.await }.await;
                if outcome.as_ref().is_err_and(is_interruption) {
                    return outcome.map(drop);
                }
                *stuck_since = None;
                let _ = taken_over.take().map(|client| client.send(outcome));
            }
            while let Some(commit) = commits.recv().await {
                let outcome: Result<Epoch> = commit.await;
                if outcome.as_ref().is_err_and(is_interruption) {
                    return outcome.map(drop);
                }
                *stuck_since = None;
                let _ = sent.lock().pop_front().expect("one for each commit").acknowledged.send(outcome);
            }
            Ok(())
        };
        // The client hears of all that has committed before it hears of an error.
        futures::try_join!(admit.map(Ok), acknowledge)?.0
    }
}

impl Pending {
    /// Tells the client that it has been admitted, unless it is being resent, and keeps its rows if the `budget` has room.
    fn admit(mut self, budget: &Arc<Semaphore>) -> Self {
        if let (Some(client), Some(batch)) = (self.admitted.take(), &self.batch) {
            let bytes = u32::try_from(BYTES_PER_BATCH + batches::charge(&batch.put.rows, 0)).unwrap_or(u32::MAX);
            self.charge = budget.clone().try_acquire_many_owned(bytes).ok();
            self.batch.take_if(|_| self.charge.is_none());
            let _ = client.send(Ok(()));
        }
        self
    }
}

fn is_interruption(error: &Error) -> bool {
    matches!(error.state, SqlState::UNAVAILABLE | SqlState::OUTCOME_UNKNOWN)
}
