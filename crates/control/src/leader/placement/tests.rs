use super::*;

#[derive(Clone)]
struct Cluster {
    names: Vec<&'static str>,
    ownership: Ownership,
}

impl Cluster {
    fn new(partitions: usize, workers: usize) -> Self {
        let names = (0..workers).map(|it| &*format!("{it:03}").leak()).collect();
        Self { names, ownership: first_ownership(partitions, workers) }
    }

    fn members(&self) -> Members<'_> {
        (&self.names, &self.ownership)
    }

    fn without(&self, lost: &[usize]) -> Option<Self> {
        let names = Vec::from_iter((0..self.names.len()).filter(|it| !lost.contains(it)).map(|it| self.names[it]));
        Some(Self { ownership: Placer::new(true).fail_over(self.members(), &names)?, names })
    }

    fn with(&self, placer: &Placer, newcomers: &[&'static str]) -> Self {
        let mut names = [&self.names, newcomers].concat();
        names.sort();
        Self { ownership: placer.share_evenly(self.members(), &names), names }
    }

    fn owners(&self) -> Vec<&'static str> {
        (0..).take(self.ownership.partition_count()).map(|it| self.names[self.ownership.owner(it)]).collect()
    }

    fn largest_share(&self) -> usize {
        ring::arcs(&self.ownership, self.names.len()).iter().map(Vec::len).max().unwrap()
    }

    fn has_one_arc_each(&self) -> bool {
        let owners = self.owners();
        (0..owners.len()).filter(|&it| owners[it] != owners[(it + 1) % owners.len()]).count() == self.names.len()
    }

    /// The owner in `next` of each partition that it hasn't cached here.
    fn cold_owners(&self, next: &Self) -> Vec<&'static str> {
        let cached = self.owners().into_iter().zip(second_homes(&self.ownership, self.names.len()));
        let moves = next.owners().into_iter().zip(cached);
        moves.filter(|(new, (old, home))| new != old && *new != self.names[*home]).map(|(new, _)| new).collect()
    }
}

#[test]
fn a_loss_is_passed_outward() {
    let owners = Cluster::new(20, 5).without(&[2]).unwrap().owners();
    assert_eq!(String::from_iter(owners.iter().map(|name| &name[2..])), "00000111113333344444");
}

#[test]
fn a_loss_gives_nobody_a_fifth_more_nor_a_partition_that_it_has_not_cached() {
    for (partitions, workers) in [(1020, 6), (1024, 8), (1024, 24), (1024, 120), (4096, 120)] {
        let before = Cluster::new(partitions, workers);
        for lost in 0..workers {
            let after = before.without(&[lost]).unwrap();
            assert!(after.largest_share() * workers * 5 <= partitions * 6, "{lost} of {workers}");
            assert!(before.cold_owners(&after).is_empty() && after.has_one_arc_each(), "{lost} of {workers}");
        }
    }
}

#[test]
fn a_loss_among_many_leaves_distant_workers_alone() {
    let before = Cluster::new(4096, 120);
    let owners = before.owners().into_iter().zip(before.without(&[60]).unwrap().owners());
    assert!(owners.filter(|(old, new)| old != new).all(|(_, new)| ("055"..="065").contains(&new)));
}

#[test]
fn two_losses_are_warm_unless_they_are_neighbours() {
    let before = Cluster::new(1024, 8);
    assert!(before.without(&[0, 7]).is_none() && before.without(&[3, 4]).is_none());
    for other in 2..7 {
        let after = before.without(&[0, other]).unwrap();
        assert!(before.cold_owners(&after).is_empty() && after.has_one_arc_each());
    }
}

#[test]
fn without_a_loss_nothing_moves_however_uneven_the_shares() {
    let uneven = Cluster::new(1024, 8).without(&[0, 2]).unwrap();
    assert_eq!(uneven.without(&[]).unwrap().ownership, uneven.ownership);
}

#[test]
fn when_workers_join_the_others_fetch_next_to_nothing() {
    for (workers, newcomers) in [(4, &["x"][..]), (4, &["x", "y"]), (4, &["w", "x", "y", "z"]), (24, &["x", "y"])] {
        let before = Cluster::new(4096, workers);
        let after = before.with(&Placer::new(true), newcomers);
        assert!(is_balanced(&after.ownership, after.names.len()) && after.has_one_arc_each());
        let cold = before.cold_owners(&after).into_iter().filter(|it| !newcomers.contains(it)).count();
        assert!(cold <= 4096 / 100, "{cold} among {workers} and {newcomers:?}");
    }
}

#[test]
fn in_a_rolling_restart_each_worker_gets_its_arc_back() {
    let (mut placer, first) = (Placer::new(true), Cluster::new(1024, 6));
    let mut cluster = first.clone();
    for worker in 0..6 {
        placer.remember(cluster.members());
        cluster = cluster.without(&[worker]).unwrap().with(&placer, &[first.names[worker]]);
        let moved = first.owners().into_iter().zip(cluster.owners()).filter(|(old, new)| old != new).count();
        assert!(moved <= 1024 / 50, "{moved} have moved after the restart of {worker}");
    }
}

#[test]
fn scattered_shares_become_arcs_at_the_next_join() {
    let scattered = Cluster::new(1024, 3).with(&Placer::new(false), &["x"]);
    assert!(!scattered.has_one_arc_each());
    assert!(scattered.cold_owners(&scattered.without(&[3]).unwrap()).is_empty());
    assert!(scattered.with(&Placer::new(true), &["y"]).has_one_arc_each());
}

#[test]
fn each_partition_has_one_second_home_and_no_worker_has_many() {
    for workers in [2, 3, 8, 50, 120] {
        let ownership = first_ownership(1024, workers);
        let homes = second_homes(&ownership, workers);
        assert_eq!(homes.len(), 1024);
        assert!((0..).zip(&homes).all(|(partition, home)| ownership.owner(partition) != *home));
        for worker in 0..workers {
            let count = homes.iter().filter(|home| **home == worker).count();
            assert!(count <= 1024 / workers + 2, "{count} of 1024 among {workers}");
        }
    }
}
