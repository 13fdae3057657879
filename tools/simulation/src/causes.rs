//! Under gentle faults a cluster keeps its leader and its generation. Each exception needs a cause of its own, close
//! before it, and that is judged by what really ails the bucket and not by what the nodes say.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::clock;
use crate::cluster::Cluster;
use crate::marks::Mark;
use crate::names::Name;
use crate::world::{Ailment, Service};

/// A node whose bucket has failed it for this long may give way to another.
const LASTING: Duration = Duration::from_secs(3);
/// Workers probe the bucket this often, and so may miss a shorter respite.
const PROBE_GAP: Duration = Duration::from_secs(1);
/// An epoch that has taken about this long, outside any outage of the bucket, is given up, if a drop waits behind it.
const HUNG: Duration = Duration::from_millis(14_500);
/// A worker that makes commits late for this long may be left out.
const SLOW_FOR: Duration = Duration::from_secs(10);
/// How long after its cause a takeover or a recovery may come.
const AFTERMATH: Duration = Duration::from_secs(6);

type Spells = BTreeMap<Name, Range<Duration>>;

#[derive(Default)]
pub struct Causes {
    /// When each worker was last without the bucket.
    lacking: Spells,
    /// Those of them that may be left out, as another has had it meanwhile.
    stranded: Vec<Name>,
    checked_at: Duration,
    recoveries_until: Duration,
    recoveries: u64,
    /// Whether a generation that may take a worker back has yet to commit, and how many such a failover has replaced.
    is_taking_back: bool,
    interrupted_returns: u64,
    /// Since when no epoch had ended, the last time that a drop waited behind one that hung for the bucket.
    hung_since: Option<Duration>,
    /// Whether a recovery for that is still to come, and how many have come.
    owes_drop_a_recovery: bool,
    recoveries_for_drops: u64,
    /// When each worker's bucket was last slow, and until when one that alone has long had a slow one may be left out.
    slowed: Spells,
    may_evict_until: Duration,
    /// How many have been, and how many recoveries have left one out or taken it back.
    evictions: u64,
    recoveries_for_slowness: u64,
    /// When all workers had last been without the bucket for long enough to have said so.
    down_for_all_at: Duration,
    /// When the bucket last ailed for any node.
    ailed_at: Duration,
    /// When each node's requests to the bucket last could fail.
    failing: Spells,
    replaceable_until: BTreeMap<Name, Duration>,
    leader: Option<Name>,
    has_leader_committed: bool,
    takeovers: u64,
}

impl Causes {
    pub fn check(&mut self, cluster: &Cluster) {
        self.check_recoveries(cluster);
        self.check_takeovers(cluster);
    }

    /// A stranded worker is left out once, and taken back once; or again, if another is left out before that has committed.
    /// An epoch that holds up a drop is given up once. A worker whose bucket alone has been slow for ten seconds may be left out, and taken back.
    fn check_recoveries(&mut self, cluster: &Cluster) {
        let workers = cluster.workers();
        let is_lacking = |name: &Name| cluster.world.ails(Service::Bucket, name, Ailment::Down);
        let lacking = Vec::from_iter(workers.iter().copied().filter(is_lacking));
        let mut stranded = lasting(&mut self.lacking, &lacking, PROBE_GAP);
        stranded.retain(|name| lacking.len() < workers.len() || self.stranded.contains(name));
        for name in &stranded {
            Mark::WorkerStranded.hit_if(!self.stranded.contains(name));
            self.recoveries_until = clock::now() + AFTERMATH;
        }
        self.stranded = stranded;
        // A recovery shows only once the leader has mirrored its entry, so its time stands still while that is impossible.
        let elapsed = clock::now() - std::mem::replace(&mut self.checked_at, clock::now());
        if clock::now() < self.recoveries_until && self.leader.as_ref().is_some_and(is_lacking) {
            self.recoveries_until += elapsed;
        }

        // Taking one back needs a commit first, so the time for that runs from when the bucket is well for all.
        let ails = |name| {
            [Ailment::Slow, Ailment::Down, Ailment::Flaky].map(|it| cluster.world.ails(Service::Bucket, name, it))
        };
        if cluster.nodes().iter().any(|node| ails(node.name).contains(&true)) {
            self.ailed_at = clock::now();
        }
        let entry = cluster.world.audit().entry().cloned();
        let commit = entry.as_ref().and_then(|entry| entry.commit.as_ref());
        let is_any_out =
            workers.iter().any(|name| commit.is_some_and(|it| it.members.iter().all(|it| it.name != *name)));
        let is_returning = entry.as_ref().map(|entry| entry.generation) > commit.map(|commit| commit.generation);
        let is_return_timely = clock::now() < self.ailed_at + AFTERMATH;

        if self
            .lacking
            .values()
            .filter(|spell| spell.end == clock::now() && spell.end >= spell.start + 2 * LASTING)
            .count()
            == workers.len()
        {
            self.down_for_all_at = clock::now();
        }
        let ended_at = cluster.world.audit().last_epoch_ended_at();
        let has_hung =
            clock::now() >= ended_at.max(self.down_for_all_at) + HUNG && clock::now() < self.ailed_at + PROBE_GAP;
        if has_hung && cluster.world.audit().ledger.drops_awaited > 0 {
            self.owes_drop_a_recovery |= self.hung_since.replace(ended_at) != Some(ended_at);
        }
        self.owes_drop_a_recovery &= is_return_timely;

        let is_slowed = |name: &Name| cluster.world.ails(Service::Bucket, name, Ailment::Slow);
        let slowed = Vec::from_iter(workers.iter().copied().filter(is_slowed));
        let long_slowed = lasting(&mut self.slowed, &slowed, Duration::ZERO);
        let is_late = |name: &Name| clock::now() >= self.slowed[name].start + SLOW_FOR;
        if long_slowed.iter().any(is_late) && 2 * slowed.len() <= workers.len() {
            self.may_evict_until = clock::now() + AFTERMATH;
        }
        let evictions = Mark::SlowWorkerLeftOut.count();
        let is_for_slowness = self.recoveries_for_slowness < 2 * evictions;
        assert!(
            std::mem::replace(&mut self.evictions, evictions) == evictions || clock::now() < self.may_evict_until,
            "a sound worker is left out as slow"
        );
        assert!(!is_any_out || is_returning || is_return_timely || is_for_slowness, "a stranded worker is still out");

        let recoveries = Mark::GenerationReplaced.count() - self.recoveries_for_drops - self.recoveries_for_slowness;
        if self.recoveries < recoveries && is_for_slowness {
            self.recoveries_for_slowness += 1;
        } else if self.recoveries < recoveries && std::mem::take(&mut self.owes_drop_a_recovery) {
            self.recoveries_for_drops += 1;
        } else if std::mem::replace(&mut self.recoveries, recoveries) < recoveries {
            assert!(clock::now() < self.recoveries_until || is_any_out && is_return_timely, "a recovery without cause");
            self.interrupted_returns += u64::from(self.is_taking_back && clock::now() < self.recoveries_until);
            let stranded = Mark::WorkerStranded.count();
            let needed = 2 * stranded + self.interrupted_returns.min(stranded);
            assert!(recoveries <= needed, "more recoveries than stranded workers need");
        }
        self.is_taking_back = is_any_out && is_returning;
    }

    /// A leader that can't store a catalog, or can't look up any node's proof, lets a standby try.
    fn check_takeovers(&mut self, cluster: &Cluster) {
        let names = Vec::from_iter(cluster.nodes().iter().map(|node| node.name));
        let ails = |name, ailment| cluster.world.ails(Service::Bucket, name, ailment);
        let is_failing = |name: &Name| ails(name, Ailment::Down) || ails(name, Ailment::Flaky);
        let failing = Vec::from_iter(names.iter().copied().filter(is_failing));
        for name in lasting(&mut self.failing, &failing, Duration::ZERO) {
            self.replaceable_until.insert(name, clock::now() + AFTERMATH);
        }

        let takeovers = Mark::LeaderReplaced.count();
        if std::mem::replace(&mut self.takeovers, takeovers) < takeovers {
            let until = self.leader.and_then(|leader| self.replaceable_until.get(leader));
            let has_admitted_nobody = Mark::NotAdmitted.count() > 0 && !self.has_leader_committed;
            let was_held_up = Mark::CatalogNotStored.count() > 0 || has_admitted_nobody;
            let has_cause = until.is_some_and(|&until| clock::now() < until) && was_held_up;
            assert!(has_cause, "a takeover without cause");
        }
        let audit = cluster.world.audit();
        let position = audit.entry().and_then(|entry| entry.commit.as_ref()?.lineage.position());
        self.has_leader_committed =
            position.zip(audit.entry()).is_some_and(|(it, entry)| it.timeline == entry.timeline);
        self.leader = audit.entry().and_then(|entry| names.into_iter().find(|&name| name == entry.leader.name));
    }
}

/// Notes who is `ailing` now, and returns those who have been for long. A spell outlives a shorter break than `respite`.
fn lasting(spells: &mut Spells, ailing: &[Name], respite: Duration) -> Vec<Name> {
    let now = clock::now();
    ailing.iter().for_each(|name| spells.entry(name).or_insert(now..now).end = now);
    spells.retain(|name, spell| ailing.contains(name) || now < spell.end + respite);
    ailing.iter().copied().filter(|name| now >= spells[name].start + LASTING).collect()
}
