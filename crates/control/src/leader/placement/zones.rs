//! The order of workers on the ring, such that neighbours are in different zones.
//!
//! The loss of a zone is then the loss of workers that lie apart, and each one's arc goes to its two neighbours.

use std::collections::BTreeMap;

use seamline_core::WorkerIndex;

/// A worker's `--zone`. One that has none shares its zone with nobody.
pub(super) type Zone<'a> = Option<&'a str>;

pub(super) fn is_shared(a: Zone, b: Zone) -> bool {
    a.is_some() && a == b
}

/// Orders `workers` so that those of each zone are evenly spaced. `zones` has those of all workers, by index.
pub(super) fn interleave(workers: impl Iterator<Item = WorkerIndex>, zones: &[Zone]) -> Vec<WorkerIndex> {
    let mut by_zone = BTreeMap::<_, Vec<_>>::new();
    workers.for_each(|worker| by_zone.entry(zones[worker]).or_default().push(worker));
    let mut spaced = Vec::new();
    for zone in by_zone.values() {
        spaced.extend(zone.iter().enumerate().map(|(nth, &worker)| ((nth as f64 + 0.5) / zone.len() as f64, worker)));
    }
    spaced.sort_by(|a, b| a.0.total_cmp(&b.0));
    spaced.into_iter().map(|(_, worker)| worker).collect()
}

/// Moves workers that `may_move` around the `ring`, each as little as it can, while that leaves fewer neighbours in one zone.
///
/// If all may move, none are left unless a zone has over half of the workers: with two of a zone side by side, some other
/// gap touches that zone on neither side.
pub(super) fn alternate(ring: &mut Vec<WorkerIndex>, zones: &[Zone], may_move: impl Fn(WorkerIndex) -> bool) {
    let clash = |a: WorkerIndex, b: WorkerIndex| i8::from(is_shared(zones[a], zones[b]));
    let mut has_moved = ring.len() > 3 && zones.iter().any(Option::is_some);
    while std::mem::take(&mut has_moved) {
        for place in 0..ring.len() {
            if may_move(ring[place]) {
                let worker = ring.remove(place);
                let added_clashes = |gap: usize| {
                    let (left, right) = (ring[(gap + ring.len() - 1) % ring.len()], ring[gap % ring.len()]);
                    clash(left, worker) + clash(worker, right) - clash(left, right)
                };
                let best = (0..=ring.len()).min_by_key(|&gap| (added_clashes(gap), gap.abs_diff(place)));
                has_moved |= best != Some(place);
                ring.insert(best.unwrap_or(place), worker);
            }
        }
    }
}
