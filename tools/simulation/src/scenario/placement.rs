//! How the story of a cluster with zones ends: a worker is slow for a while, and then a whole zone is lost.

use std::time::Duration;

use super::{FAILOVER, Scenario, TIMEOUT};
use crate::audit::placement::has_even_shares;
use crate::marks::Mark;
use crate::names::Name;
use crate::world::Trouble;
use crate::{clock, dice};

const EVER: Duration = Duration::from_secs(3_600);
/// One that was in flight, four that show the slowness, and one that has the new shares.
const COMMITS_TO_RELIEF: u64 = 6;

impl Scenario {
    /// A slow worker sheds partitions to warm caches, keeps its smaller share while it is slow, and then gets all back.
    pub(super) fn straggle(&mut self) {
        let (world, straggler) = (self.cluster.world, dice::pick(&self.cluster.workers()));
        self.await_even_shares();
        let full_share = world.share_of(straggler);
        world.audit().placement.expects_warm_moves = true;
        world.afflict(Trouble::Straggling(straggler), EVER);
        let last_chance = Mark::CommitChecked.count() + COMMITS_TO_RELIEF;
        while world.share_of(straggler) > full_share / 2.0 {
            assert!(Mark::CommitChecked.count() < last_chance, "a straggler keeps its share");
            assert!(clock::now() < world.audit().latest().expect("a commit").at + TIMEOUT, "commits have stopped");
            self.work_for(Duration::from_secs(1), |_| {});
        }
        world.audit().placement.expects_warm_moves = false;

        self.work_for(TIMEOUT, |_| assert!(world.share_of(straggler) < full_share, "a straggler has its share back"));
        world.heal();
        self.await_even_shares();
        Mark::StragglerRelieved.hit();
    }

    /// Slowness that all workers share moves nothing. One that alone is so slow is left out in seconds, never has its whole
    /// share while that lasts, and then gets it back.
    pub(super) fn fail_slowly(&mut self) {
        let (world, workers) = (self.cluster.world, self.cluster.workers());
        let (trouble, mark) = dice::pick(&[
            (Trouble::Throttled as fn(Name) -> Trouble, Mark::LeftOutForPauses),
            (Trouble::SlowUploads, Mark::LeftOutForUploads),
            (Trouble::NarrowLinks, Mark::LeftOutForLinks),
        ]);
        let (victim, members) =
            (dice::pick(&workers), || world.audit().latest().expect("a commit").commit.members.len());
        let is_throttled = trouble(victim) == Trouble::Throttled(victim);
        let afflict = |slow: &[Name]| {
            slow.iter().for_each(|&worker| world.afflict(trouble(worker), EVER));
            // Work takes no time here, so pauses alone would make no commit late.
            for &worker in workers.iter().filter(|_| is_throttled) {
                world.afflict(Trouble::SlowUploads(worker), EVER);
            }
        };
        self.await_even_shares();
        let generation = || world.audit().latest().expect("a commit").commit.generation;
        let first = generation();
        afflict(&workers);
        self.work_for(FAILOVER, |_| {});
        world.heal();
        self.work_for(FAILOVER / 2, |_| assert_eq!(generation(), first, "partitions move for what slows all"));

        self.await_even_shares();
        let full_share = world.share_of(victim);
        afflict(&[victim]);
        let deadline = clock::now() + TIMEOUT / 2;
        while world.share_of(victim) > 0.0 {
            assert!(clock::now() < deadline, "a worker that fails slowly stays in");
            assert_eq!(members(), workers.len(), "a sound worker is left out");
            self.work_for(FAILOVER / 2, |_| {});
        }
        // A generation may still end, for a drop that a long epoch holds up. That moves nothing.
        let ownership = || world.audit().latest().expect("a commit").commit.ownership.clone();
        let (without_it, shares) = (generation(), ownership());
        self.work_for(TIMEOUT / 2, |_| {
            assert!(world.share_of(victim) < full_share, "a worker that still fails slowly is back");
            let is_tried = world.audit().placement.last_generations[victim] > without_it;
            assert!(!is_throttled || !is_tried, "a worker that is still paused is tried again");
            assert!(!is_throttled || ownership() == shares, "partitions move while a worker is paused");
        });
        world.heal();
        self.await_even_shares();
        mark.hit();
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
