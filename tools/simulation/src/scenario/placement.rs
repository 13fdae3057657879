//! How the story of a cluster with zones ends: a worker is slow for a while, and then a whole zone is lost.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use super::{FAILOVER, Scenario, TIMEOUT};
use crate::audit::placement::has_even_shares;
use crate::marks::Mark;
use crate::names::Name;
use crate::world::Trouble;
use crate::{clock, dice};

const EVER: Duration = Duration::from_secs(3_600);
/// Two commits may pass before one is late. Three late ones then span ten seconds, or up to five if they are barely late. One more is in
/// flight, one ends the generation, and one has the new shares.
const COMMITS_TO_RELIEF: u64 = 10;
/// A change waits for one commit and is in the next, so commits that take over half of this are late.
const PROMISE: Duration = Duration::from_secs(5);

impl Scenario {
    /// A worker whose uploads alone make commits late is left out, to warm caches, and gets all back once it is mended.
    pub(super) fn straggle(&mut self) {
        let (world, straggler) = (self.cluster.world, dice::pick(&self.cluster.workers()));
        self.await_even_shares();
        world.audit().placement.expects_warm_moves = true;
        world.afflict(Trouble::Straggling(straggler), EVER);
        // It holds up only the commits for which it stores a manifest.
        let mut manifests = std::collections::BTreeSet::new();
        while world.share_of(straggler) > 0.0 {
            let latest = world.audit().latest().expect("a commit");
            manifests.extend(latest.commit.members.iter().filter(|it| it.name == straggler).map(|it| it.manifest));
            assert!(manifests.len() as u64 <= COMMITS_TO_RELIEF, "a straggler keeps its share");
            assert!(clock::now() < world.audit().latest().expect("a commit").at + TIMEOUT, "commits have stopped");
            self.work_for(Duration::from_secs(1), |_| {});
        }
        world.audit().placement.expects_warm_moves = false;

        self.work_in_spite_of_slow(straggler);
        self.mend_the_slow();
        Mark::StragglerRelieved.hit();
    }

    /// One worker's uploads make commits late. The others' probes are slow too, so no comparison of single uploads shows that, and
    /// only the times of whole commits can have it left out.
    pub(super) fn straggle_unwitnessed(&mut self) {
        let (world, workers) = (self.cluster.world, self.cluster.workers());
        let straggler = dice::pick(&workers);
        self.await_even_shares();
        workers.iter().for_each(|&worker| world.afflict(Trouble::SlowProbes(worker), EVER));
        world.afflict(Trouble::Straggling(straggler), EVER);
        self.work_for(TIMEOUT, |_| {
            let latest = world.audit().latest().expect("a commit");
            let is_member = |name: Name| latest.commit.members.iter().any(|member| member.name == name);
            assert!(workers.iter().all(|&name| name == straggler || is_member(name)), "a sound worker is left out");
        });
        self.mend_the_slow();
    }

    /// Slowness that all workers share moves nothing, and nor do pauses that leave the views on time. A worker that alone makes them
    /// late is left out, and gets its share back once it is mended.
    pub(super) fn fail_slowly(&mut self) {
        let (world, workers) = (self.cluster.world, self.cluster.workers());
        let (trouble, mark) = dice::pick(&[
            (Trouble::Throttled as fn(Name) -> Trouble, Mark::PausesTolerated),
            (Trouble::SlowUploads, Mark::LeftOutForUploads),
            (Trouble::NarrowLinks, Mark::LeftOutForLinks),
        ]);
        let (victim, latest) = (dice::pick(&workers), || world.audit().latest().expect("a commit"));
        self.await_even_shares();
        let first = latest().commit.generation;
        workers.iter().for_each(|&worker| world.afflict(trouble(worker), EVER));
        self.work_for(FAILOVER, |_| {});
        world.heal();
        self.work_for(FAILOVER / 2, |_| {
            assert_eq!(latest().commit.generation, first, "partitions move for what slows all")
        });

        self.await_even_shares();
        world.afflict(trouble(victim), EVER);
        if trouble(victim) == Trouble::Throttled(victim) {
            // Work takes no time here, so pauses make no commit late.
            self.work_for(TIMEOUT, |_| {
                assert_eq!(latest().commit.members.len(), workers.len(), "a harmless worker is out")
            });
            mark.hit();
        } else {
            mark.hit_if(self.work_in_spite_of_slow(victim));
        }
        self.mend_the_slow();
    }

    /// A commit in flight may still be late, and a worker that goes for it has its share until the next.
    fn mend_the_slow(&mut self) {
        self.cluster.world.heal();
        self.work_for(FAILOVER, |_| {});
        self.await_even_shares();
    }

    /// For a minute, no other worker is left out, and the `slow` one makes no more than [`COMMITS_TO_RELIEF`] commits in a row late,
    /// and none for half a minute on end. Returns whether it has been left out.
    fn work_in_spite_of_slow(&mut self, slow: Name) -> bool {
        let (world, workers) = (self.cluster.world, self.cluster.workers());
        let latest = || world.audit().latest().expect("a commit");
        let (last, late_count, has_gone) = (RefCell::new(latest()), Cell::new(0), Cell::new(false));
        let on_time_at = Cell::new(clock::now());
        self.work_for(TIMEOUT, |_| {
            let latest = latest();
            let is_member = |name: Name| latest.commit.members.iter().any(|member| member.name == name);
            assert!(workers.iter().all(|&name| name == slow || is_member(name)), "a sound worker is left out");
            assert!(clock::now() < latest.at + TIMEOUT / 2, "commits have stopped");
            has_gone.set(has_gone.get() || !is_member(slow));
            if latest.commit.epoch != last.borrow().commit.epoch {
                let is_late = 2 * (latest.at - last.replace(latest.clone()).at) > PROMISE;
                late_count.set(if is_late && is_member(slow) { late_count.get() + 1 } else { 0 });
                assert!(late_count.get() <= COMMITS_TO_RELIEF, "a worker that makes commits late stays in");
                on_time_at.set(if late_count.get() == 0 { latest.at } else { on_time_at.get() });
            }
            assert!(clock::now() < on_time_at.get() + TIMEOUT / 2, "a worker that fails slowly stays in");
        });
        has_gone.get()
    }

    /// Whatever ails most workers but lets commits go on, at most a third or one zone go. Once it ends, each gets its share back and every
    /// view is fresh or refused, although the producers go on.
    pub(super) fn ail_in_numbers(&mut self) {
        let (world, mut workers) = (self.cluster.world, self.cluster.workers());
        let all = workers.clone();
        let most_stay = |_: &Self| {
            let (audit, mut out) = (world.audit(), all.clone());
            let latest = audit.latest().expect("a commit");
            out.retain(|name| latest.commit.members.iter().all(|member| member.name != *name));
            let is_one_zone = out.iter().all(|name| audit.placement.zones[name] == audit.placement.zones[out[0]]);
            assert!(out.len() <= (all.len() + 1) / 3 || is_one_zone, "over a third are left out");
        };
        workers.remove(dice::within(0..workers.len()));
        let trouble = dice::pick(&[Trouble::Unpingable as fn(Name) -> Trouble, Trouble::SlowUploads]);
        let gap = dice::pick(&[Duration::ZERO, FAILOVER / 2, FAILOVER / 2]);
        for worker in workers {
            world.afflict(trouble(worker), EVER);
            self.work_for(gap, most_stay);
        }
        self.work_for(FAILOVER, most_stay);
        world.heal();
        self.work_for(FAILOVER / 2, most_stay);
        self.is_under_load = true;
        self.await_even_shares();
        self.finish_backfills();
        self.is_under_load = false;
        Mark::MostWorkersAiled.hit();
    }

    pub(super) fn lose_a_zone(&mut self) {
        let (world, workers) = (self.cluster.world, self.cluster.workers());
        let zones = world.audit().placement.zones.clone();
        let zone = zones[dice::pick(&workers)];
        let (lost, left): (Vec<_>, Vec<_>) = workers.into_iter().partition(|worker| zones[worker] == zone);
        if !left.is_empty() {
            world.audit().placement.expects_warm_moves = true;
            lost.into_iter().for_each(|worker| self.cluster.crash(worker, EVER));
            let members = || world.audit().latest().expect("a commit").commit.members.len();
            self.run_until("commits resume without the zone", FAILOVER, |_| members() == left.len());
            Mark::ZoneLost.hit();
        }
    }

    pub(super) fn await_even_shares(&mut self) {
        self.release_until("shares are even", 3 * TIMEOUT, Self::are_shares_even);
    }

    /// Whether all workers that are up are members, and have even shares.
    pub(super) fn are_shares_even(&self) -> bool {
        let latest = self.cluster.world.audit().latest().expect("a commit");
        latest.commit.members.iter().map(|member| member.name.as_str()).eq(self.cluster.workers())
            && has_even_shares(&latest.commit)
    }
}
