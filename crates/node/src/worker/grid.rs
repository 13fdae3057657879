//! Which way a frame goes. Every worker hears from every other in each round, and a message costs tens of microseconds
//! however little it says. So many workers stand in a grid, and a frame goes along its sender's row to a *relay*, and
//! then along that column. A worker then has twice the square root of their number to talk to, and not all of them.

use std::collections::BTreeSet;

use seamline_core::WorkerIndex;

/// Workers in rows of equal width. The last may be short.
#[derive(Clone, Copy)]
pub(super) struct Grid {
    pub(super) workers: usize,
    width: usize,
}

impl Grid {
    /// Up to `one_row` workers need no relays.
    pub(super) fn new(workers: usize, one_row: usize) -> Self {
        Self { workers, width: if workers <= one_row { workers } else { (workers - 1).isqrt() + 1 } }
    }

    pub(super) fn is_one_row(self) -> bool {
        self.width == self.workers
    }

    /// Where the sender's row meets the receiver's column; or the worker above that, if the row ends before.
    pub(super) fn relay(self, from: WorkerIndex, to: WorkerIndex) -> WorkerIndex {
        let crossing = from - from % self.width + to % self.width;
        if crossing < self.workers { crossing } else { crossing - self.width }
    }

    /// The relays of a worker's frames.
    pub(super) fn relays_of(self, from: WorkerIndex) -> BTreeSet<WorkerIndex> {
        (0..self.width).map(|to| self.relay(from, to)).collect()
    }

    /// The workers that `relay` is one of those for.
    pub(super) fn senders_to(self, relay: WorkerIndex) -> BTreeSet<WorkerIndex> {
        (0..self.workers).filter(|&from| self.relay(from, relay) == relay).collect()
    }

    /// Those that a worker relays to, which are also those that relay to it.
    pub(super) fn column_of(self, worker: WorkerIndex) -> BTreeSet<WorkerIndex> {
        (worker % self.width..self.workers).step_by(self.width).collect()
    }

    /// All that a worker needs a link to.
    pub(super) fn neighbours_of(self, worker: WorkerIndex) -> BTreeSet<WorkerIndex> {
        let all = [self.relays_of(worker), self.senders_to(worker), self.column_of(worker)];
        all.into_iter().flatten().filter(|&other| other != worker).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_frame_is_expected_at_both_its_stops_and_nobody_has_many_links() {
        for workers in (1..=40).chain([120]) {
            let grid = Grid::new(workers, 4);
            for (from, to) in (0..workers).flat_map(|from| (0..workers).map(move |to| (from, to))) {
                let relay = grid.relay(from, to);
                assert!(grid.relays_of(from).contains(&relay) && grid.senders_to(relay).contains(&from));
                assert!(grid.column_of(relay).contains(&to) && grid.column_of(to).contains(&relay));
                assert_eq!(grid.neighbours_of(from).contains(&to), grid.neighbours_of(to).contains(&from));
            }
        }
        assert!((0..1000).all(|worker| Grid::new(1000, 4).neighbours_of(worker).len() < 96));
    }
}
