//! Small requests to one worker travel together, as a round trip costs both ends several times what a lookup does.
//!
//! One convoy to a worker is under way at a time, and the requests that come meanwhile make up the next. So a lone request waits for nothing.
//! The worker answers only those for which it needn't wait itself, and the others are then sent apart. So none waits for another's disk.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use futures::FutureExt;
use parking_lot::Mutex;
use seamline_core::{PeerAddress, Result};
use seamline_dataflow::{Host, Request, Response};
use tokio::sync::oneshot;

/// The most requests in a convoy.
const MAX_REQUESTS: usize = 64;

/// `None` for a request that is to be sent apart.
pub(super) type Answer = Option<Result<Response>>;

type Queue = Vec<(Request, oneshot::Sender<Answer>)>;

/// The requests that wait, for each worker to which a convoy is under way.
#[derive(Default)]
pub(super) struct Convoys(Mutex<BTreeMap<PeerAddress, Queue>>);

impl Convoys {
    /// Queues a request. Returns its answer, and whether the caller must start [`Self::carry`].
    pub(super) fn join(&self, address: &PeerAddress, request: Request) -> (oneshot::Receiver<Answer>, bool) {
        let ((sender, answer), mut queues) = (oneshot::channel(), self.0.lock());
        let entry = queues.entry(address.clone());
        let is_first = matches!(entry, Entry::Vacant(_));
        entry.or_default().push((request, sender));
        (answer, is_first)
    }

    /// Has convoys `sent` until no request waits.
    pub(super) async fn carry<F>(&self, address: &PeerAddress, send: impl Fn(Vec<Request>) -> F)
    where
        F: Future<Output = Result<Vec<Answer>>>,
    {
        loop {
            // The sessions that are about to ask can go along.
            tokio::task::yield_now().await;
            let Some(convoy) = self.next(address) else { return };
            let (requests, askers): (Vec<_>, Vec<_>) = convoy.into_iter().unzip();
            let answers = send(requests).await;
            let answers = answers.unwrap_or_else(|error| askers.iter().map(|_| Some(Err(error.clone()))).collect());
            askers.into_iter().zip(answers).for_each(|(asker, answer)| drop(asker.send(answer)));
        }
    }

    fn next(&self, address: &PeerAddress) -> Option<Queue> {
        let mut queues = self.0.lock();
        let queue = queues.get_mut(address)?;
        if queue.is_empty() {
            queues.remove(address);
            return None;
        }
        Some(queue.drain(..queue.len().min(MAX_REQUESTS)).collect())
    }
}

/// The answers to a convoy.
pub(super) fn answer(host: &Host, requests: Vec<Request>) -> Vec<Answer> {
    requests.into_iter().map(|request| seamline_dataflow::serve(host, request).now_or_never()).collect()
}
