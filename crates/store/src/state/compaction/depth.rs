//! When an arrangement's smallest layers have piled up far enough to be merged.
//!
//! Stack some layers by size, with the largest at the bottom. A row's *depth* is the number of layers beneath its own, and the
//! stack's is the mean over its rows. Five equal layers have a depth of 2. So have four layers of 3,000 rows under two
//! of 1,000, nearly: (3 * (0 + 1 + 2 + 3) + 4 + 5) / 14.
//!
//! A merge costs what its rows do. Depth is what it has to show for each of them: rows arrive while the layers beneath
//! them are there to be searched. So the most layers that are deep enough are merged, all at once. Fixed tiers would take
//! those of one size at a time, and write the same rows again as soon as that had filled the next tier.
//!
//! **How deep is enough** depends on what the layers cost their readers, which each run counts ([`Effort`]). They are merged
//! at [`MIN_DEPTH`] if lookups have spent as much on them as the merge will cost, and else at [`MAX_DEPTH`].
//!
//! **Bounds.** Let `s` be the rows of the smallest layers, and `d` their depth. One more layer beneath them adds `s` to `s * d`.
//! While no merge is due at depth `D`, that is a growth by `1/D` at least, so the layers' number is logarithmic in the rows.
//! And a layer that makes a stack due has at most `1/D` of the rows above it, so the merge multiplies its size by `D + 1`.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use seamline_core::Partition;

use crate::block::Size;
use crate::trace::effort::Effort;
use crate::trace::run::Run;

/// No merge is made for less. It leaves lookups about as many layers as tiers with a fan-in of four would.
const MIN_DEPTH: f64 = 2.0;
/// Layers that nobody searches are merged at this depth, for the sake of scans, of manifests, and of lookups to come.
const MAX_DEPTH: f64 = 4.0;
/// The depth for fewer than [`FEW_ROWS`] that epochs read: four equal layers. Such a merge is cheap, unless the rows are so wide
/// that a lookup can't hold one of many layers.
const FEW_ROWS_DEPTH: f64 = 1.5;
const FEW_ROWS: u64 = 4096;
/// Layers are merged at this many times their depth, however little they overlap: a worker's own, and two neighbours'.
const MAX_SIDE_BY_SIDE: f64 = 3.0;
/// A layer weighs this many rows at least, as a run has a fixed cost.
const MIN_WEIGHT: u64 = 256;
/// A wide row weighs one for each this many bytes, as that is what merging it costs.
const BYTES_PER_WEIGHT: u64 = 256;
/// A large merge leaves out its smallest layers, up to its weight over this. They would otherwise stay for as long as it lasts.
const LEFT_OUT_DIVISOR: u64 = 16;

/// The fewest layers that can be deep enough.
pub(super) const MIN_LAYERS: usize = 4;

/// What merging rows of this size costs, in narrow rows.
pub(super) fn weight(size: &Size) -> u64 {
    size.rows.max(size.unpacked_bytes / BYTES_PER_WEIGHT).max(MIN_WEIGHT)
}

/// What the policy knows of a layer.
#[derive(Default)]
pub(super) struct Summary {
    pub size: Size,
    /// The sum of its runs' [`Effort`].
    effort: u64,
    span: Option<RangeInclusive<Partition>>,
}

impl Summary {
    /// Takes in one of its runs.
    pub fn add(&mut self, run: &Run) {
        self.size += run.size;
        self.effort += run.effort.get();
        let spans = self.span.take().into_iter().chain(run.span());
        self.span = spans.reduce(|a, b| *a.start().min(b.start())..=*a.end().max(b.end()));
    }
}

/// Some layers that are stacked from the top down, so the smallest comes first.
#[derive(Clone, Copy, Default)]
struct Stack {
    rows: u64,
    weight: u64,
    /// The sum of each layer's weight times the number beneath it.
    weighted_depth: u64,
    effort: u64,
    /// That of the layer that has cost most. The merged layer would cost about as much.
    max_effort: u64,
}

impl Stack {
    fn upon(self, layer: &Summary) -> Self {
        Self {
            rows: self.rows + layer.size.rows,
            weight: self.weight + weight(&layer.size),
            weighted_depth: self.weighted_depth + self.weight,
            effort: self.effort + layer.effort,
            max_effort: self.max_effort.max(layer.effort),
        }
    }

    fn is_as_deep_as(&self, depth: f64) -> bool {
        self.weighted_depth as f64 >= depth * self.weight.max(1) as f64
    }

    /// The depth at which it is to be merged.
    fn limit(&self, is_read: bool) -> f64 {
        if is_read && self.rows < FEW_ROWS {
            FEW_ROWS_DEPTH
        } else if self.effort - self.max_effort >= self.weight * Effort::MERGED_ROW {
            MIN_DEPTH
        } else {
            MAX_DEPTH
        }
    }
}

/// The `layers` that are due to be merged, if any are: those of a merge of under `small_merge_rows`, or else of a large one.
pub(super) fn due_layers<Name: Copy>(
    layers: &BTreeMap<Name, Summary>,
    is_read: bool,
    is_small: bool,
    small_merge_rows: u64,
) -> Option<Vec<Name>> {
    let mut named = Vec::from_iter(layers);
    named.sort_by_key(|(_, layer)| weight(&layer.size));
    let (names, layers): (Vec<Name>, Vec<_>) = named.into_iter().unzip();
    let stacks = Vec::from_iter(layers.iter().scan(Stack::default(), |stack, layer| {
        *stack = stack.upon(layer);
        Some(*stack)
    }));
    let is_due = |&(last, stack): &(usize, &Stack)| {
        let limit = stack.limit(is_read);
        (stack.rows < small_merge_rows) == is_small
            && stack.is_as_deep_as(limit)
            && (stack.is_as_deep_as(MAX_SIDE_BY_SIDE * limit) || is_deep_in_one_place(&layers[..=last], limit))
    };
    let (last, all) = stacks.iter().enumerate().rfind(is_due)?;
    let is_left_out = |top: &&Stack| {
        !is_small && top.weight * LEFT_OUT_DIVISOR <= all.weight && all.rows - top.rows >= small_merge_rows
    };
    let first = stacks.iter().take_while(is_left_out).count();
    Some(names[first..=last].to_vec())
}

/// Whether those `layers` that span some one partition have this `depth`. Layers that came with another worker's partitions lie
/// beside a worker's own, and add nothing to a lookup.
fn is_deep_in_one_place(layers: &[&Summary], depth: f64) -> bool {
    layers.iter().filter_map(|layer| layer.span.as_ref()).any(|span| {
        let there = layers.iter().filter(|layer| layer.span.as_ref().is_some_and(|it| it.contains(span.start())));
        there.fold(Stack::default(), |stack, layer| stack.upon(layer)).is_as_deep_as(depth)
    })
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const SMALL_MERGE_ROWS: u64 = 1 << 19;

    fn layer(rows: u64) -> Summary {
        Summary { size: Size { rows, ..Size::default() }, effort: 0, span: Some(0..=0) }
    }

    /// How often the average row is rewritten, and the mean number of layers, if each flushed row costs each layer this `effort`.
    fn cost_of(flushes: impl Iterator<Item = u64>, effort: u64) -> (f64, f64) {
        let (mut layers, mut flushed, mut rewritten, mut counts) = (BTreeMap::<_, Summary>::new(), 0, 0, Vec::new());
        let mut names = 0..;
        for rows in flushes {
            layers.values_mut().for_each(|layer| layer.effort += rows * effort);
            layers.insert(names.next(), layer(rows));
            flushed += rows;
            while let Some(due) = [true, false].iter().find_map(|&it| due_layers(&layers, true, it, SMALL_MERGE_ROWS)) {
                let rows = due.iter().map(|name| layers.remove(name).unwrap().size.rows).sum();
                layers.insert(names.next(), layer(rows));
                rewritten += rows;
            }
            counts.push(layers.len());
        }
        (rewritten as f64 / flushed as f64, counts.iter().sum::<usize>() as f64 / counts.len() as f64)
    }

    #[test]
    fn an_hour_of_flushes_is_rewritten_a_few_times_and_leaves_fewer_layers_if_they_are_searched() {
        let rng = &mut StdRng::seed_from_u64(0);
        for sizes in [5_000..5_001, 3_000..7_000, 1..100_000] {
            let [idle, searched] = [0, Effort::MERGED_ROW]
                .map(|effort| cost_of((0..3_600).map(|_| rng.random_range(sizes.clone())), effort));
            assert!(idle.0 < 3.1 && idle.1 < 22.0, "{idle:?} for {sizes:?}");
            assert!(searched.0 < 4.3 && searched.1 < 12.0, "{searched:?} for {sizes:?}");
        }
    }

    #[test]
    fn layers_that_shrink_steadily_do_not_pile_up_without_bound() {
        for ratio in [0.99_f64, 0.9, 0.81, 0.7, 0.5] {
            let sizes = (0..).map(|step| (1e9 * ratio.powi(step)) as u64).take_while(|&rows| rows > 0);
            let (_, layers) = cost_of(sizes, 0);
            assert!(layers < 40.0, "{layers} layers at {ratio}");
        }
    }

    #[test]
    fn a_large_merge_leaves_its_smallest_layers_to_small_merges() {
        let sizes = [[1_000; 9], [SMALL_MERGE_ROWS; 9]].concat();
        let layers = BTreeMap::from_iter((0..).zip(sizes.into_iter().map(layer)));
        assert_eq!(due_layers(&layers, true, true, SMALL_MERGE_ROWS), Some(Vec::from_iter(0..9)));
        assert_eq!(due_layers(&layers, true, false, SMALL_MERGE_ROWS), Some(Vec::from_iter(9..18)));
    }
}
