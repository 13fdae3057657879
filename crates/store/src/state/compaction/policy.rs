//! Which merges are due. The policy is size-tiered, over [layers](crate::trace::run::Layer).
//!
//! 1. **Depth.** The smallest layers are merged once they have piled up, and sooner if lookups pay for them: see [`depth`].
//! 2. **Dead rows.** That alone would leave deleted rows in the largest layer for ever. So all layers are merged once
//!    enough of their bytes are retractions that may cancel.
//! 3. **Dead bytes.** A small run can be all that keeps a large shared object alive, and is then rewritten; unless
//!    its arrangement is busy and it is among the smallest there, which will soon be merged anyway.
//!
//! It looks at runs, and at the segments of small ones only, so its cost doesn't follow the size of the state.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use seamline_core::ObjectName;

use super::depth::{self, Summary, weight};
use crate::Sizes;
use crate::block::Size;
use crate::state::Runs;
use crate::state::stored::Memo;
use crate::trace::run::{Entry, Layer, Merge, Run};

/// A run is among the smallest if it weighs less than this many times the least.
const SMALLEST_FACTOR: u64 = 4;

/// A small arrangement is merged whole once one byte in this many is of a retraction. The row that it cancels is dead too,
/// so that is when half of it is.
const SMALL_BYTES_PER_RETRACTED_BYTE: u64 = 4;
/// The same for a large one, whose size matters: it stays within 4/3 of its live rows.
const LARGE_BYTES_PER_RETRACTED_BYTE: u64 = 8;

/// What an arrangement's runs are merged for.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::state) enum Use {
    /// Epochs look keys up in it.
    Read,
    /// Epochs only append to it.
    Unread,
    /// The same, and its rows are changes to totals that lie elsewhere. So a negative weight is no sign of a dead row.
    PendingTotals,
}

/// The bytes that small runs have in each object. A large run shares few objects, so it needn't be counted.
#[derive(Default)]
pub(super) struct Census(HashMap<ObjectName, u64>);

impl Census {
    pub fn count(&mut self, runs: &Runs, sizes: &Sizes) {
        let small = runs.stored.iter().filter(|run| run.size.rows < sizes.small_merge_rows);
        for extent in small.flat_map(|run| &run.entries).filter_map(Entry::extent) {
            *self.0.entry(extent.object).or_default() += extent.len;
        }
    }

    /// Whether three quarters of an object that the run lies in are dead.
    fn is_stranded(&self, run: &Run) -> bool {
        let is_mostly_dead = |name, bytes: u64| self.0.get(name).is_some_and(|live| live * 4 < bytes);
        run.objects.iter().any(|(name, bytes)| is_mostly_dead(name, *bytes) && run.packed_bytes() < *bytes)
    }
}

/// Begins the small merges that are due in an arrangement, or else the large ones.
/// Without a `census`, it leaves dead bytes alone.
pub(super) fn begin_merges(runs: &mut Runs, is_small: bool, used: Use, census: Option<&Census>, sizes: &Sizes) {
    let lane = usize::from(is_small);
    let census = census.filter(|census| runs.stored.iter().any(|run| census.is_stranded(run)));
    if census.is_none() && runs.nothing_due[lane].get(&runs.stored) == Some(used) {
        return;
    }
    begin_due_merges(runs, is_small, used, census, sizes);
    // Runs that a merge or a delivery has to itself may be freed without any change to the list of runs.
    if runs.merges.is_empty() && runs.received.is_empty() {
        runs.nothing_due[lane] = Memo::new(runs.stored.version(), used);
    }
}

fn begin_due_merges(runs: &mut Runs, is_small: bool, used: Use, census: Option<&Census>, sizes: &Sizes) {
    let all_rows: u64 = runs.stored.iter().map(|run| run.size.rows).sum();
    if !is_small && all_rows < sizes.small_merge_rows {
        return;
    }
    let may_be_dead = used != Use::PendingTotals;
    if census.is_none() && !may_be_due(&runs.stored, may_be_dead) {
        return;
    }
    let is_free = |layer: &Layer| !runs.damaged.contains(layer) && runs.merges.iter().all(|it| !it.involves(*layer));
    let mut free = BTreeMap::<Layer, Summary>::new();
    for run in runs.stored.iter().filter(|run| is_free(&run.layer()) && !runs.received.contains(&run.layer())) {
        free.entry(run.layer()).or_default().add(run);
    }
    let alone = runs.stored.iter().filter(|run| run.layer.is_none() && run.size.rows < sizes.small_merge_rows);
    let smallest = runs.stored.iter().filter(|_| runs.busy_for > 0).map(|run| weight(&run.size)).min();
    let is_lasting = |run: &Run| weight(&run.size) >= SMALLEST_FACTOR * smallest.unwrap_or(0);
    let stranded = alone.filter(|run| census.is_some_and(|it| it.is_stranded(run)) && is_lasting(run));
    let stranded = Vec::from_iter(stranded.map(|run| vec![run.layer()]));

    let whole = (may_be_dead && has_many_dead_rows(&free, all_rows, sizes)).then(|| free.keys().copied().collect());
    let deep = depth::due_layers(&free, used == Use::Read, is_small, sizes.small_merge_rows);
    for inputs in whole.into_iter().chain(deep).chain(stranded) {
        let rows: Option<u64> = inputs.iter().map(|layer| Some(free.get(layer)?.size.rows)).sum();
        if rows.is_some_and(|rows| (rows < sizes.small_merge_rows) == is_small) {
            inputs.iter().for_each(|layer| _ = free.remove(layer));
            runs.merges.push(Merge { inputs, output: None, is_small, is_claimed: false });
        }
    }
}

/// Whether there are enough runs to be deep, or many rows may be dead. It is far quicker than finding out.
fn may_be_due(runs: &[Arc<Run>], may_be_dead: bool) -> bool {
    let sizes = runs.iter().map(|run| &run.size);
    let bytes: u64 = sizes.clone().map(|size| size.unpacked_bytes).sum();
    runs.len() >= depth::MIN_LAYERS
        || runs.iter().any(|run| run.layer.is_some())
        || may_be_dead && runs.len() > 1 && cancelling_bytes(sizes) * 2 * LARGE_BYTES_PER_RETRACTED_BYTE >= bytes
}

/// Whether it pays to merge all `free` layers. They must be nearly all rows, or the retractions might cancel nothing.
fn has_many_dead_rows(free: &BTreeMap<Layer, Summary>, all_rows: u64, sizes: &Sizes) -> bool {
    let layers = free.values().map(|layer| &layer.size);
    let Size { rows, unpacked_bytes: bytes, .. } = layers.clone().copied().sum();
    let limit =
        if rows < sizes.small_merge_rows { SMALL_BYTES_PER_RETRACTED_BYTE } else { LARGE_BYTES_PER_RETRACTED_BYTE };
    free.len() > 1 && cancelling_bytes(layers) * limit >= bytes && (all_rows - rows) * 2 * limit <= rows
}

/// About the bytes of the retractions that a merge of these layers may cancel.
///
/// No two rows of one layer cancel, so one of each pair lies outside the largest. Retractions that a merge has left over
/// therefore make the next one due only after changes in proportion to its cost.
fn cancelling_bytes<'a>(layers: impl Iterator<Item = &'a Size> + Clone) -> u64 {
    let Some(largest) = layers.clone().max_by_key(|layer| layer.unpacked_bytes) else { return 0 };
    let row_bytes = |layer: &Size| layer.unpacked_bytes as f64 / layer.rows as f64;
    // An update may retract a wide row beside inserting a narrow one, so a layer's own average can be too low.
    let retracted = |layer: &Size| (layer.retractions as f64 * row_bytes(layer).max(row_bytes(largest))) as u64;
    let all: u64 = layers.clone().map(|layer| layer.unpacked_bytes).sum();
    layers.map(retracted).sum::<u64>().min(all - largest.unpacked_bytes)
}
