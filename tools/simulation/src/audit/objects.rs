//! No object changes, and none goes while the latest commit or a pinned one names it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::{Epoch, ObjectName};

use super::{Actor, Audit, at_once};
use crate::clock;
use crate::marks::Mark;

/// How long a worker's pins must outlast its being out of touch with a leader that knew of them.
const GRACE: Duration = Duration::from_secs(15);
/// How long after its trouble a worker may still be finding its way back.
const CONVALESCENCE: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(super) struct Objects {
    /// Of all that were ever put.
    checksums: BTreeMap<ObjectName, u32>,
    present: BTreeSet<ObjectName>,
    /// Those that some commit has named.
    committed: BTreeSet<ObjectName>,
    pins: BTreeMap<u64, Pin>,
    pins_taken: u64,
    out_of_touch_until: BTreeMap<&'static str, Duration>,
    warrants: BTreeMap<Actor, Duration>,
}

struct Pin {
    worker: &'static str,
    epoch: Epoch,
    lapses_at: Option<Duration>,
}

impl Objects {
    pub(super) fn named_by_commit(&mut self, named: &BTreeSet<ObjectName>) {
        let missing: Vec<_> = named.difference(&self.present).collect();
        assert!(missing.is_empty(), "a commit names objects that aren't there: {missing:?}");
        self.committed.extend(named);
    }

    /// A new leader can't learn the pins of a worker that is out of touch.
    pub(super) fn leader_replaced(&mut self) {
        self.pins.retain(|_, pin| pin.lapses_at.is_none());
    }
}

impl Audit {
    pub fn objects(&self) -> &BTreeSet<ObjectName> {
        &self.objects.present
    }

    pub fn object_put(&mut self, object: ObjectName, bytes: &[u8]) {
        let checksum = crc32fast::hash(bytes);
        assert_eq!(*self.objects.checksums.entry(object).or_insert(checksum), checksum, "{object} was used twice");
        self.objects.present.insert(object);
    }

    /// A node has just heard from the log that it leads, or has ended one deletion of a batch. It may begin another.
    pub fn warrant(&mut self, to: Actor) {
        self.objects.warrants.insert(to, clock::now());
    }

    /// Nothing can stop a leader that is deposed between its look at the log and its requests. That does no harm, as
    /// it had chosen the objects before it looked.
    pub fn deletion_begun(&self, by: Actor, object: ObjectName) {
        let has_warrant = self.objects.warrants.get(&by) == Some(&clock::now());
        assert!(self.leads(by) || has_warrant, "{by:?} deletes {object}, but is deposed");
        let epoch = at_once(self.log.latest()).ok().flatten().and_then(|entry| entry.commit).map(|commit| commit.epoch);
        let is_named = epoch.is_none_or(|epoch| self.at(epoch).objects.contains(&object));
        assert!(!(is_named && self.is_log_behind()), "{by:?} deletes {object} under a log that is behind");
    }

    /// A worker has deleted an object that it had stored only for comparison.
    pub fn twin_deleted(&mut self, object: ObjectName) {
        assert_eq!(object, ObjectName::of_probe(object.sequence), "only the leader deletes real objects");
        self.objects.present.remove(&object);
    }

    pub fn object_deleted(&mut self, object: ObjectName) {
        let in_force = self.objects.pins.values().filter(|pin| pin.lapses_at.is_none_or(|time| clock::now() < time));
        for pin in in_force {
            let Pin { worker, epoch, .. } = pin;
            assert!(!self.at(*epoch).objects.contains(&object), "{object} goes while {worker} reads epoch {epoch}");
        }
        let latest = self.latest().expect("nothing is deleted before the first commit");
        assert!(!latest.objects.contains(&object), "{object} goes while the latest commit names it");
        if let Some(stored) = self.objects.present.take(&object) {
            assert_eq!(object.to_string(), stored.to_string(), "an object is deleted under another spelling");
            Mark::ObjectDeleted.hit();
            let is_orphan = object.generation < latest.commit.generation && !self.objects.committed.contains(&object);
            Mark::OrphanDeleted.hit_if(is_orphan);
        }
    }

    /// A member of the cluster has pinned a commit. Returns what [`Self::unpin`] takes.
    pub fn pin(&mut self, worker: &'static str, epoch: Epoch) -> u64 {
        let objects = &mut self.objects;
        objects.pins_taken += 1;
        if objects.out_of_touch_until.get(worker).is_none_or(|&until| until < clock::now()) {
            objects.pins.insert(objects.pins_taken, Pin { worker, epoch, lapses_at: None });
        }
        objects.pins_taken
    }

    pub fn unpin(&mut self, pin: u64) {
        self.objects.pins.remove(&pin);
    }

    /// A node may be unable to reach the leader for a while.
    pub fn out_of_touch(&mut self, name: &'static str, duration: Duration) {
        let until = self.objects.out_of_touch_until.entry(name).or_default();
        *until = (*until).max(clock::now() + duration + CONVALESCENCE);
        for pin in self.objects.pins.values_mut().filter(|pin| pin.worker == name) {
            pin.lapses_at.get_or_insert(clock::now() + GRACE);
        }
    }
}
