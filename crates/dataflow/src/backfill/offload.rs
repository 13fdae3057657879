//! What a [scanner](seamline_core::Scanner) does with a step's output: it sorts and stores that itself, and gives the owner only pointers.
//!
//! The objects are [lent](seamline_store::Loan) by the owner, and are the owner's once it has adopted them. From there on they are
//! like the layers of a [shipment](crate::runtime::shipment) that the owner has stored, and go with the next one. So a step's output
//! still enters the same epoch as its positions, and the scanner keeps nothing that anybody needs.
//!
//! Output that fits the frames comes back as rows, for the owner to add up with that of other steps.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use seamline_core::{Partition, Result, Scanner};
use seamline_store::{BorrowedRuns, HEDGE_LOAN_AFTER, Key, Layout, Lent, Loan, RunWriter, Trace};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;

use super::limits::{ENOUGH_TIME, enough_bytes};
use super::step::{Leg, Step, Stepped, StoredLayer};
use crate::exchange::{Piece, Place};
use crate::{Host, Tuning};

/// The object names that are lent for a step. Half a second's output fills about so many, and the collector has to ask for each.
const NAMES_PER_STEP: u64 = 4;

/// What an owner needs to have the output of a view's step stored elsewhere.
#[derive(Clone)]
pub(crate) struct Lender {
    pub writer: RunWriter,
    /// Those of the view's arrangements.
    pub layouts: Vec<Arc<Layout>>,
    pub workers: usize,
    pub laggards: Arc<Laggards>,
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

/// Runs a step, and goes on with what it has left until the output is worth a layer, or the time is up.
///
/// A step ends once it holds a 64th of the memory, which may be a tenth of that when packed. An owner gathers many such outputs into
/// one shipment. Stored one by one, they would make so many layers that all had to be merged again.
pub(crate) async fn run_for_a_layer(host: &Host, mut step: Step) -> Result<Stepped> {
    let mut whole = step.run(host).await?;
    let mut reached = whole.reached.clone();
    while whole.time < ENOUGH_TIME
        && whole.work().bytes < enough_bytes(&host.tuning)
        && let Some(rest) = rest_of(&step, &reached)
    {
        step = Step { page_rows: whole.page_rows.min(host.tuning.batch_rows), ..rest };
        let next = Step { pairs_left: step.pairs_left.saturating_sub(whole.pairs), ..step.clone() }.run(host).await?;
        tracing::trace!(name: "went on elsewhere", "went on with a step");
        // One that would begin a chunked catch-up has reached nothing, and the owner's next step will find the same.
        reached.clone_from(&next.reached);
        whole.reached.extend(next.reached);
        whole.pieces.extend(next.pieces);
        (whole.pairs, whole.time) = (whole.pairs + next.pairs, whole.time + next.time);
    }
    Ok(whole)
}

/// What is left of a `step` that has `reached` so far, if it has scanned anything and may scan more. It is as of the
/// same epoch, so the partitions that have been reached have nothing more to catch up on.
fn rest_of(step: &Step, reached: &[(Partition, Range<Key>, u64)]) -> Option<Step> {
    let rows: u64 = reached.iter().map(|(.., rows)| rows).sum();
    let max_rows = step.max_rows.saturating_sub(rows as usize);
    if rows == 0 || max_rows == 0 || step.stop.is_some() {
        return None;
    }
    let positions = BTreeMap::from_iter(reached.iter().map(|(partition, scanned, _)| (*partition, &scanned.end)));
    let mut legs = Vec::new();
    for leg in &step.legs {
        // Partitions are taken in order.
        let (begun, others) = leg.uncovered.split_at(leg.uncovered.partition_point(|it| positions.contains_key(&it.0)));
        let begun =
            begun.iter().map(|(partition, range)| (*partition, positions[partition].clone()..range.end.clone()));
        let uncovered = Vec::from_iter(begun.skip_while(|(_, range)| range.is_empty()));
        legs.push(Leg { uncovered, backlogs: leg.backlogs.iter().map(Trace::blank).collect(), chunked_catch_up: None });
        legs.push(Leg { uncovered: others.to_vec(), ..leg.clone() });
    }
    legs.retain(|leg| !leg.uncovered.is_empty());
    (!legs.is_empty()).then(|| Step { legs, max_rows, ..step.clone() })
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

/// The scanners that have failed some work, or taken so long that their owner has done it first. That work may be a whole step, or
/// one part of a step or of a merge, which holds up all the other parts.
#[derive(Default)]
pub(crate) struct Laggards(Mutex<Vec<Scanner>>);

/// A call to a scanner, which is noted as a laggard if this is dropped at its `deadline` or later.
struct Watched<'a> {
    laggards: &'a Laggards,
    scanner: &'a Scanner,
    deadline: Option<Instant>,
}

impl Laggards {
    pub fn note(&self, scanner: &Scanner) {
        self.0.lock().push(scanner.clone());
    }

    /// Awaits a `call` to a `scanner`, for a caller that can't tell who has won the race. One that is given up early says nothing
    /// of the scanner, as another part may have failed.
    pub async fn watch<T>(&self, scanner: &Scanner, call: impl Future<Output = Result<T>>) -> Result<T> {
        let mut watched = Watched { laggards: self, scanner, deadline: Some(Instant::now() + HEDGE_LOAN_AFTER) };
        let outcome = call.await;
        watched.deadline = outcome.is_err().then(Instant::now);
        outcome
    }

    /// Those that have been noted since the last time.
    pub fn take(&self) -> Vec<Scanner> {
        std::mem::take(&mut self.0.lock())
    }
}

impl Drop for Watched<'_> {
    fn drop(&mut self) {
        if self.deadline.is_some_and(|deadline| deadline <= Instant::now()) {
            self.laggards.note(self.scanner);
        }
    }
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
