//! Joins among many workers, some of whose caches are slow to warm.

use super::membership::WARMING;
use super::*;

/// A cluster of so many workers, which are named from `100` on but for the last, `a`, and have 40 partitions each.
fn ring_of(workers: usize) -> Story {
    let mut story = Story::new(true);
    let settings = Settings { partitions: 40 * workers, expected_workers: workers, ..Settings::default() };
    story.leader = Leader::new(introduce("leader", Role::Standby), settings, Generation(0), None, Catalog::default());
    (100..99 + workers).for_each(|number| _ = story.connect(number.to_string().leak()));
    story.connect("a").wait(1_000);
    story
}

impl Story {
    fn owners(&self) -> Vec<String> {
        let Commit { ownership, members, .. } = self.commit.as_ref().unwrap();
        (0..).take(ownership.partition_count()).map(|it| members[ownership.owner(it)].name.clone()).collect()
    }

    fn share(&self, name: &str) -> usize {
        self.owners().iter().filter(|owner| *owner == name).count()
    }

    fn shares(&self) -> BTreeSet<usize> {
        self.owners().iter().collect::<BTreeSet<_>>().into_iter().map(|name| self.share(name)).collect()
    }

    /// For so many `seconds`, each new owner says once a second whether it `is_warm`.
    fn warm(&mut self, seconds: u32, is_warm: impl Fn(&str) -> bool) -> &mut Self {
        for _ in 0..seconds {
            for (name, ticket) in self.stall(WARMING).wait(1_000).warming.clone() {
                let next = self.step(Event::Heard(self.link(name), ToLeader::Warmed(ticket, is_warm(name))));
                self.play(next.into());
            }
        }
        self
    }
}

#[test]
fn a_newcomer_that_is_cold_or_has_become_so_keeps_no_other_from_joining() {
    let mut story = ring_of(24);
    story.stall(WARMING).connect("x").connect("y").warm(2, |name| name == "y").warm(1, |_| false);
    story.warm(16, |name| name != "y");
    assert_eq!((story.share("x") >= 35, story.share("y")), (true, 0));
    assert!(story.shares().iter().all(|share| (35..=40).contains(share)), "{:?}", story.shares());
    let generation = story.generation;
    assert_eq!(story.warm(600, |name| name != "y").generation, generation);
    assert_eq!(story.warmed.iter().filter(|(name, gain)| *name == "y" && gain.len() >= 35).count(), 1);
    assert!(story.warm(2, |_| true).share("y") >= 35 && story.warming.is_empty());
}

#[test]
fn members_that_stay_cold_gain_nothing_and_hold_up_no_join() {
    let mut story = ring_of(24);
    let before = story.stall(WARMING).connect("x").owners();
    let after = story.warm(17, |name| name == "x").owners();
    assert!(story.share("x") >= 35 && before.iter().zip(&after).all(|(old, new)| old == new || new == "x"));
    assert!(story.warm(2, |_| true).shares().iter().all(|share| (35..=40).contains(share)) && story.warming.is_empty());
}

#[test]
fn nothing_moves_toward_a_newcomer_that_is_cold() {
    let mut story = ring_of(24);
    let generation = story.stall(WARMING).connect("x").generation;
    assert_eq!(story.warm(600, |name| name != "x").generation, generation);
}

#[test]
fn a_busy_cluster_is_joined_although_faults_keep_starting_generations() {
    let mut story = ring_of(120);
    story.live(5, true, |_| 800).lose("100").connect("x");
    let joined_after =
        (1..=36).find(|fault| story.live(5, true, |_| 800).lose(&(100 + 3 * fault).to_string()).share("x") > 0);
    assert!(joined_after.is_some_and(|faults| faults <= 6), "{joined_after:?}");
}

#[test]
fn a_newcomer_goes_on_warming_through_a_distant_loss_and_a_drain() {
    let mut story = ring_of(120);
    let ticket = story.stall(WARMING).connect("x").warm(2, |_| false).warming["x"];
    story.lose("100").warm(5, |name| name != "x").say("120", ToLeader::Drain).warm(5, |name| name != "x");
    assert_eq!((story.share("120"), story.warming["x"]), (0, ticket));
    assert!(story.warm(2, |_| true).share("x") >= 35);
}

#[test]
fn the_loss_of_two_neighbours_moves_no_distant_partition() {
    let mut story = ring_of(24);
    let before = story.owners();
    let after = story.lose("111").lose("112").wait(50_000).owners();
    let gainers = BTreeSet::from_iter(before.iter().zip(&after).filter(|(old, new)| old != new).map(|(_, new)| &**new));
    assert!(gainers.contains("110") && gainers.iter().all(|name| ("106"..="117").contains(name)), "{gainers:?}");
    assert!(story.warmed.is_empty());
    assert!(story.wait(12_000).shares().last() <= Some(&49) && !story.warmed.is_empty());
}

#[test]
fn a_lost_workers_partitions_stay_at_their_second_homes_unless_it_returns() {
    // How many generations follow the loss, and the largest share then.
    let after_a_loss = |then: fn(&mut Story)| {
        let mut story = ring_of(12);
        let first = story.generation;
        then(story.lose("100"));
        (story.generation.0 - first.0, *story.shares().last().unwrap())
    };
    assert_eq!(after_a_loss(|story| _ = story.wait(600_000)), (1, 45));
    assert_eq!(after_a_loss(|story| _ = story.wait(10_000).connect("100").wait(120_000)), (2, 40));
}
