//! Lets backfills send no worker more than it has room for.
//!
//! A commit waits until each worker has uploaded all that it was sent. Every worker sends to every other, and the owner
//! of a hot key gets a large part of it all, so no limit on the senders can keep that wait short. Each worker therefore
//! reports its *room*. Half of the least room is shared out for what may be sent unasked. Whatever is larger waits with
//! its sender until it is *cleared*, which takes some room at each of its receivers. Senders take turns at that.

use std::collections::BTreeMap;

use seamline_core::{Clearance, Epoch, EpochReport, WorkerIndex};

/// The room that all workers have, and the senders that wait for it.
#[derive(Default)]
pub struct Traffic {
    /// Each worker's, less what has been cleared since it reported.
    rooms: Vec<u64>,
    /// What each sender has waiting for each worker.
    waiting: Vec<(WorkerIndex, Vec<u64>)>,
    /// The last epoch for which each sender was cleared, and what for.
    turns: BTreeMap<WorkerIndex, (Epoch, Vec<u64>)>,
}

impl Traffic {
    /// Takes all reports of `epoch`, in the order of the workers. Says whether a barrier now would clear anybody.
    pub fn observe(&mut self, epoch: Epoch, reports: &[EpochReport]) -> bool {
        self.rooms = reports.iter().map(|report| report.room_bytes).collect();
        // The reports know nothing of the barrier that is already on its way.
        self.turns.values().filter(|(turn, _)| *turn > epoch).for_each(|(_, bytes)| fill(&mut self.rooms, bytes));
        let last_turn = |sender: &WorkerIndex| self.turns.get(sender).map(|(turn, _)| *turn);
        let askers = (0..reports.len()).filter(|sender| !reports[*sender].waiting_bytes.is_empty());
        let mut askers = Vec::from_iter(askers.filter(|sender| last_turn(sender) <= Some(epoch)));
        askers.sort_by_cached_key(last_turn);
        self.waiting = askers.into_iter().map(|sender| (sender, reports[sender].waiting_bytes.clone())).collect();
        self.waiting.iter().any(|(_, bytes)| has_room(&self.rooms, bytes))
    }

    /// What goes with the barrier of `epoch`.
    pub fn clear(&mut self, epoch: Epoch) -> Clearance {
        let mut senders = Vec::new();
        for (sender, bytes) in std::mem::take(&mut self.waiting) {
            if has_room(&self.rooms, &bytes) {
                fill(&mut self.rooms, &bytes);
                self.turns.insert(sender, (epoch, bytes));
                senders.push(sender);
            }
        }
        let unasked_bytes = self.rooms.iter().min().map_or(0, |least| least / 2 / self.rooms.len() as u64);
        Clearance { unasked_bytes, senders }
    }
}

/// Any room will do, as a step's output can't be sent in parts.
fn has_room(rooms: &[u64], bytes: &[u64]) -> bool {
    rooms.iter().zip(bytes).all(|(&room, &bytes)| room > 0 || bytes == 0)
}

fn fill(rooms: &mut [u64], bytes: &[u64]) {
    rooms.iter_mut().zip(bytes).for_each(|(room, &bytes)| *room = room.saturating_sub(bytes));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Workers 0 to 3 each have 10 bytes for worker 0, and worker 4 has some for worker 1.
    fn reports(room_bytes: u64) -> Vec<EpochReport> {
        let report = |worker| EpochReport {
            room_bytes: if worker == 0 { room_bytes } else { 1000 },
            waiting_bytes: if worker < 4 { vec![10, 1, 1, 1, 1] } else { vec![0, 10, 0, 0, 0] },
            ..EpochReport::default()
        };
        (0..5).map(report).collect()
    }

    #[test]
    fn senders_take_turns_at_a_workers_room_and_others_pass_them() {
        let mut traffic = Traffic::default();
        let cleared = [(1, 15), (2, 0), (3, 15), (4, 5)].map(|(epoch, room)| {
            traffic.observe(Epoch(epoch), &reports(room));
            traffic.clear(Epoch(epoch + 1)).senders
        });
        assert_eq!(cleared, [vec![0, 1, 4], vec![4], vec![2, 3, 4], vec![0, 4]]);
    }

    #[test]
    fn room_is_not_given_twice_while_a_barrier_is_on_its_way() {
        let mut traffic = Traffic::default();
        traffic.observe(Epoch(1), &reports(15));
        assert_eq!(traffic.clear(Epoch(3)).senders, [0, 1, 4]);
        assert!(!traffic.observe(Epoch(2), &reports(15)));
        assert_eq!(traffic.clear(Epoch(4)).unasked_bytes, 0);
    }
}
