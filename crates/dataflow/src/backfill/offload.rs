//! What a [`Scanner`] does with a step's output: it sorts and stores that itself, and gives the owner only pointers.
//!
//! The objects are [lent](seamline_store::Loan) by the owner, and are the owner's once it has adopted them. From there on they are
//! like the layers of a [shipment](crate::runtime::shipment) that the owner has stored, and go with the next one. So a step's output
//! still enters the same epoch as its positions, and the scanner keeps nothing that anybody needs.
//!
//! Output that fits the frames comes back as rows, for the owner to add up with that of other steps.

use std::sync::Arc;

use futures::FutureExt;
use seamline_core::{Result, Scanner, SqlState, WorkerIndex};
use seamline_store::{ArrangementId, BorrowedRuns, Layout, Lent, Loan, Merger, RunWriter, Trace};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, Semaphore};

use super::step::Stepped;
use crate::exchange::{Piece, Place};
use crate::request::{Ask, Reply};
use crate::{Caller, Host, Request, Tuning};

/// The object names that are lent for a step. Half a second's output fills about so many, and the collector has to ask for each.
const NAMES_PER_STEP: u64 = 4;

/// A layer in the bucket, with its receiver and its arrangement.
pub(crate) type StoredLayer = (WorkerIndex, ArrangementId, Trace);

/// What an owner needs to have the output of a view's step stored elsewhere.
#[derive(Clone)]
pub(crate) struct Lender {
    pub writer: RunWriter,
    /// Those of the view's arrangements.
    pub layouts: Vec<Arc<Layout>>,
    pub workers: usize,
}

/// Tells a scanner which output to store, by the owner's sizes, and where.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoreOrder {
    loan: Loan,
    layouts: Vec<Arc<Layout>>,
    /// See [`Tuning::frame_bytes`].
    frame_bytes: u64,
    /// See [`Tuning::min_layer_bytes`].
    min_layer_bytes: u64,
}

/// The part of a step's output that a scanner has stored.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredOutput {
    /// For each run, its receiver and its arrangement.
    places: Vec<Place>,
    runs: BorrowedRuns,
}

impl Lender {
    /// An order for one attempt at a step, and what [`Self::adopt`] needs afterwards.
    pub fn order(&self, tuning: &Tuning) -> (Lent, StoreOrder) {
        let ((lent, loan), layouts) = (self.writer.lend(NAMES_PER_STEP), self.layouts.clone());
        let (frame_bytes, min_layer_bytes) = (tuning.frame_bytes(self.workers), tuning.min_layer_bytes());
        (lent, StoreOrder { loan, layouts, frame_bytes, min_layer_bytes })
    }

    pub async fn adopt(&self, lent: Lent, StoredOutput { places, runs }: StoredOutput) -> Result<Vec<StoredLayer>> {
        let layouts = places.iter().map(|(_, id)| self.layouts[id.index as usize].clone()).collect();
        let layers = places.into_iter().zip(lent.adopt(runs, layouts).await?).filter(|(_, layer)| !layer.is_blank());
        tracing::debug!(name: "stored elsewhere", "adopted the output that a scanner has stored");
        Ok(layers.map(|((receiver, id), layer)| (receiver, id, layer)).collect())
    }
}

impl StoreOrder {
    /// Stores the output of a step that has run here, and takes it out of `stepped`; unless it fits the frames.
    pub async fn fill(self, host: &Host, stepped: &mut Stepped) -> Result<Option<StoredOutput>> {
        if Piece::bytes_by_owner(&stepped.pieces).into_values().all(|bytes| bytes <= self.frame_bytes) {
            return Ok(None);
        }
        let (shares, rest) = Piece::group(std::mem::take(&mut stepped.pieces), self.min_layer_bytes);
        stepped.pieces = rest;
        let (mut places, mut sums) = (Vec::new(), Vec::new());
        for ((receiver, id), _, rows) in shares {
            let layout = &self.layouts[id.index as usize];
            places.push((receiver, id));
            sums.push((layout.clone(), rows.into_blocks(layout, 0)));
        }
        Ok(Some(StoredOutput { places, runs: self.loan.write(&host.store, host.tuning.sizes, sums).await? }))
    }
}

/// Bounds the scanners' steps that their owner runs after all, as those bring it all their output. Scanners may have a hundred
/// steps of one owner, and may all be stopped at once.
pub(crate) struct Takeovers {
    slots: Semaphore,
    finished: Notify,
}

impl Takeovers {
    pub fn new(slots: usize) -> Self {
        Self { slots: Semaphore::new(slots), finished: Notify::new() }
    }

    /// Runs a step `here`, once it has a slot. If another is finished here first, it gives none, and the step is to be dealt anew.
    pub async fn run<T>(&self, here: impl Future<Output = T>) -> Option<T> {
        let _slot = tokio::select! {
            biased;
            () = self.finished.notified() => return None,
            slot = self.slots.acquire() => slot,
        };
        let stepped = here.await;
        self.finished.notify_waiters();
        Some(stepped)
    }
}

/// Sends parts of merges to a `scanner`.
pub(crate) fn merger(caller: Arc<dyn Caller>, scanner: &Scanner) -> Merger {
    let address = scanner.address.clone();
    Arc::new(move |part| {
        let (caller, address) = (caller.clone(), address.clone());
        let merge = async move {
            match caller.call(&address, Request(Ask::Merge(part))).await?.0 {
                Reply::Merged(runs) => Ok(runs),
                _ => Err(SqlState::INTERNAL.error("the wrong reply to a merge")),
            }
        };
        merge.boxed()
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_owner_takes_over_a_few_steps_of_lost_scanners_and_gives_the_rest_back() {
        let takeovers = Takeovers::new(3);
        let step = |seconds| takeovers.run(tokio::time::sleep(Duration::from_secs(seconds)));
        assert_eq!(join_all((1..100).map(step)).await.into_iter().flatten().count(), 3);
        assert!(step(1).await.is_some());
    }
}
