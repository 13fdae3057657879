//! Which merges are due. The policy is size-tiered, over [layers](crate::trace::run::Layer).
//!
//! 1. **Tiers.** Each tier's layers are four times the size of the last one's, and four of a tier are merged: a row is
//!    rewritten once for each tier. It is eight among large layers, where a merge costs most, and in an arrangement that no epoch
//!    reads, where it gains least. Layers count where they
//!    overlap: those that came with another worker's partitions lie beside a worker's own, and add nothing to a lookup.
//! 2. **Dead rows.** Tiers alone would leave deleted rows in the largest layer for ever. So all layers are merged once
//!    enough of their bytes are retractions that may cancel.
//! 3. **Dead bytes.** A small run can be all that keeps a large shared object alive, and is then rewritten; unless
//!    its arrangement is busy and it is in the lowest tier, which will be merged within a few commits anyway.
//!
//! It looks at runs, and at the segments of small ones only, so its cost doesn't follow the size of the state.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use seamline_core::ObjectName;

use crate::Sizes;
use crate::block::Size;
use crate::state::Runs;
use crate::state::stored::Memo;
use crate::trace::run::{Entry, Layer, Merge, Run};

const SMALL_FAN_IN: u64 = 4;
const LARGE_FAN_IN: u64 = 8;
/// A tier is merged at this many times its fan-in, however little its layers overlap: a worker's own, and two neighbours'.
const MAX_SIDE_BY_SIDE: u64 = 3;
/// Layers of this many rows have the large fan-in.
const LARGE_ROWS: u64 = 1 << 21;
/// Layers of fewer rows than this are all in the first tier.
const FIRST_TIER_ROWS: u64 = 256;
/// A wide row counts toward its layer's tier once for each this many bytes, as that is what merging it costs.
const BYTES_PER_COUNTED_ROW: u64 = 256;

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
    let tier = |size: &Size| {
        let fan_in = if used == Use::Read && size.rows < LARGE_ROWS { SMALL_FAN_IN } else { LARGE_FAN_IN };
        let rows = size.rows.max(size.unpacked_bytes / BYTES_PER_COUNTED_ROW);
        (fan_in, rows.max(FIRST_TIER_ROWS).ilog2() / fan_in.ilog2())
    };
    let may_be_dead = used != Use::PendingTotals;
    if census.is_none() && !may_be_due(&runs.stored, may_be_dead, tier) {
        return;
    }
    let is_free = |layer: &Layer| !runs.damaged.contains(layer) && runs.merges.iter().all(|it| !it.involves(*layer));
    let mut free = BTreeMap::<Layer, Size>::new();
    for run in runs.stored.iter().filter(|run| is_free(&run.layer()) && !runs.received.contains(&run.layer())) {
        *free.entry(run.layer()).or_default() += run.size;
    }
    let alone = runs.stored.iter().filter(|run| run.layer.is_none() && run.size.rows < sizes.small_merge_rows);
    let growing = runs.stored.iter().filter(|_| runs.busy_for > 0).map(|run| tier(&run.size)).min();
    let stranded = alone.filter(|run| census.is_some_and(|it| it.is_stranded(run)) && Some(tier(&run.size)) > growing);
    let stranded = Vec::from_iter(stranded.map(|run| vec![run.layer()]));

    let whole = (may_be_dead && has_many_dead_rows(&free, all_rows, sizes)).then(|| free.keys().copied().collect());
    for inputs in whole.into_iter().chain(full_tiers(&free, &runs.stored, tier)).chain(stranded) {
        let rows: Option<u64> = inputs.iter().map(|layer| Some(free.get(layer)?.rows)).sum();
        if rows.is_some_and(|rows| (rows < sizes.small_merge_rows) == is_small) {
            inputs.iter().for_each(|layer| _ = free.remove(layer));
            runs.merges.push(Merge { inputs, output: None, is_small, is_claimed: false });
        }
    }
}

/// Whether a tier may be full, or many rows dead. It is far quicker than finding out.
fn may_be_due(runs: &[Arc<Run>], may_be_dead: bool, tier: impl Fn(&Size) -> (u64, u32)) -> bool {
    let (mut counts, sizes) = ([0; u64::BITS as usize], runs.iter().map(|run| &run.size));
    let bytes: u64 = sizes.clone().map(|size| size.unpacked_bytes).sum();
    let mut fills_tier = |run: &Run| {
        let (fan_in, number) = tier(&run.size);
        counts[number as usize] += 1;
        counts[number as usize] >= fan_in
    };
    runs.iter().any(|run| run.layer.is_some() || fills_tier(run))
        || may_be_dead && runs.len() > 1 && cancelling_bytes(sizes) * 2 * LARGE_BYTES_PER_RETRACTED_BYTE >= bytes
}

/// Whether it pays to merge all `free` layers. They must be nearly all rows, or the retractions might cancel nothing.
fn has_many_dead_rows(free: &BTreeMap<Layer, Size>, all_rows: u64, sizes: &Sizes) -> bool {
    let Size { rows, unpacked_bytes: bytes, .. } = free.values().copied().sum();
    let limit =
        if rows < sizes.small_merge_rows { SMALL_BYTES_PER_RETRACTED_BYTE } else { LARGE_BYTES_PER_RETRACTED_BYTE };
    free.len() > 1 && cancelling_bytes(free.values()) * limit >= bytes && (all_rows - rows) * 2 * limit <= rows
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

/// The tiers that have their fan-in, the smallest first. A `tier` is named by that and by its number.
fn full_tiers(
    layers: &BTreeMap<Layer, Size>,
    runs: &[Arc<Run>],
    tier: impl Fn(&Size) -> (u64, u32),
) -> Vec<Vec<Layer>> {
    let mut tiers = BTreeMap::<_, Vec<_>>::new();
    for (layer, size) in layers.iter().filter(|_| layers.len() as u64 >= SMALL_FAN_IN) {
        tiers.entry(tier(size)).or_default().push(*layer);
    }
    let full = tiers.into_iter().filter(|((fan_in, _), tier)| match tier.len() as u64 / fan_in {
        0 => false,
        1..MAX_SIDE_BY_SIDE => depth(tier, runs) >= *fan_in,
        _ => true,
    });
    full.map(|(_, tier)| tier).collect()
}

/// The most of these layers that span any one partition.
fn depth(layers: &[Layer], runs: &[Arc<Run>]) -> u64 {
    let span = |layer: &Layer| {
        let spans = runs.iter().filter(|run| run.layer() == *layer).filter_map(|run| run.span());
        spans.reduce(|a, b| *a.start().min(b.start())..=*a.end().max(b.end()))
    };
    let spans = Vec::from_iter(layers.iter().filter_map(span));
    spans.iter().map(|span| spans.iter().filter(|it| it.contains(span.start())).count() as u64).max().unwrap_or(0)
}
