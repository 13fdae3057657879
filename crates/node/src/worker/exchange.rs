//! The links on which the members of one generation exchange frames: one for each pair, whatever the number of views.

use std::sync::Arc;

use async_trait::async_trait;
use futures::future::try_join_all;
use seamline_core::{Result, SqlState, WorkerIndex};
use seamline_dataflow::{Frame, Peers};
use tokio::sync::{Mutex, mpsc};
use tokio_util::task::AbortOnDropHandle;

use super::{Seat, recovering};
use crate::Environment;
use crate::network::{Link, Purpose};

/// Hands the links that other members have dialed to [`Mesh::connect`].
pub(super) struct Arrivals(mpsc::UnboundedSender<(WorkerIndex, Link)>);
pub(super) type Arriving = mpsc::UnboundedReceiver<(WorkerIndex, Link)>;

impl Arrivals {
    pub(super) fn new() -> (Self, Arriving) {
        let (arrivals, arriving) = mpsc::unbounded_channel();
        (Self(arrivals), arriving)
    }

    pub(super) fn deliver(&self, from: WorkerIndex, link: Link) {
        let _ = self.0.send((from, link));
    }
}

/// A link to each member but this one.
pub(super) struct Mesh(Vec<Option<Arc<Mutex<Link>>>>);

impl Mesh {
    /// Dials the members after this one, and waits for those before it. If one of those fails, the leader will know.
    pub(super) async fn connect(seat: &Seat, environment: &Environment, mut arriving: Arriving) -> Result<Self> {
        let dial = |member| seat.dial(environment, member, Purpose::Exchange(seat.terms.generation, seat.me));
        let dialed = try_join_all((seat.me + 1..seat.terms.workers.len()).map(dial)).await?;
        let mut links: Vec<_> = (0..=seat.me).map(|_| None).chain(dialed.into_iter().map(Some)).collect();
        for _ in 0..seat.me {
            let (from, link) = arriving.recv().await.ok_or_else(recovering)?;
            links[from] = Some(link);
        }
        Ok(Self(links.into_iter().map(|link| link.map(|link| Arc::new(Mutex::new(link)))).collect()))
    }
}

#[async_trait]
impl Peers for Mesh {
    async fn exchange(&self, frames: Vec<Frame>) -> Result<Vec<Frame>> {
        let swaps = frames.into_iter().zip(self.0.iter().cloned()).map(|(frame, link)| async {
            let Some(link) = link else { return Ok(frame) };
            // A task for each peer, so that all of the caller's threads encode and decode.
            let swap = AbortOnDropHandle::new(tokio::spawn(async move {
                let Link { sender, receiver } = &mut *link.lock().await;
                let sending = sender.send(&frame);
                drop(frame);
                sending.await?;
                receiver.recv().await
            }));
            swap.await.map_err(|error| SqlState::INTERNAL.error(error))?
        });
        try_join_all(swaps).await
    }
}
