use super::*;

#[derive(Clone)]
struct Cluster {
    names: Vec<&'static str>,
    ownership: Ownership,
}

impl Cluster {
    fn new(partitions: usize, workers: usize) -> Self {
        let names = (0..workers).map(|it| &*format!("{it:03}").leak()).collect::<Vec<_>>();
        Self { ownership: Placer::new(true).first_ownership(partitions, &names), names }
    }

    fn members(&self) -> Members<'_> {
        (&self.names, &self.ownership)
    }

    fn without(&self, lost: &[usize]) -> Option<Self> {
        let names = Vec::from_iter((0..self.names.len()).filter(|it| !lost.contains(it)).map(|it| self.names[it]));
        Some(Self { ownership: Placer::new(true).fail_over(self.members(), &names)?, names })
    }

    fn with(&self, placer: &mut Placer, newcomers: &[&'static str]) -> Self {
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
        let cached = self.owners().into_iter().zip(Placer::new(true).second_homes(self.members()).unwrap());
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
        let after = before.with(&mut Placer::new(true), newcomers);
        assert!(is_balanced(after.members()) && after.has_one_arc_each());
        let cold = before.cold_owners(&after).into_iter().filter(|it| !newcomers.contains(it)).count();
        assert!(cold <= 4096 / 100, "{cold} among {workers} and {newcomers:?}");
    }
}

#[test]
fn newcomers_keep_their_places_when_one_joins_first_or_a_member_is_lost() {
    let (mut placer, before) = (Placer::new(true), Cluster::new(1024, 24));
    let planned = before.with(&mut placer, &["x", "y"]).owners();
    let first = before.with(&mut placer, &["y"]);
    let second = first.without(&[12]).unwrap().with(&mut placer, &["x"]);
    for (cluster, newcomer) in [(first, "y"), (second, "x")] {
        let gained = cluster.owners().into_iter().zip(&planned).filter(|(owner, _)| *owner == newcomer);
        let (warm, cold): (Vec<_>, Vec<_>) = gained.partition(|(owner, planned)| owner == *planned);
        // Evening out the shares may shift an arc by half of its length.
        assert!(2 * warm.len() > cold.len(), "{newcomer}: {} warm, {} cold", warm.len(), cold.len());
    }
}

#[test]
fn newcomers_that_arrive_one_by_one_are_spaced_as_if_they_came_together() {
    let (mut placer, before) = (Placer::new(true), Cluster::new(1024, 24));
    before.with(&mut placer, &["x"]);
    assert_eq!(
        before.with(&mut placer, &["x", "y"]).ownership,
        before.with(&mut Placer::new(true), &["x", "y"]).ownership
    );
}

#[test]
fn in_a_rolling_restart_each_worker_gets_its_arc_back() {
    let (mut placer, first) = (Placer::new(true), Cluster::new(1024, 6));
    let mut cluster = first.clone();
    for worker in 0..6 {
        placer.remember(cluster.members());
        cluster = cluster.without(&[worker]).unwrap().with(&mut placer, &[first.names[worker]]);
        let moved = first.owners().into_iter().zip(cluster.owners()).filter(|(old, new)| old != new).count();
        assert!(moved <= 1024 / 50, "{moved} have moved after the restart of {worker}");
    }
}

#[test]
fn scattered_shares_become_arcs_at_the_next_join() {
    let scattered = Cluster::new(1024, 3).with(&mut Placer::new(false), &["x"]);
    assert!(!scattered.has_one_arc_each());
    assert!(scattered.cold_owners(&scattered.without(&[3]).unwrap()).is_empty());
    assert!(scattered.with(&mut Placer::new(true), &["y"]).has_one_arc_each());
}

#[test]
fn each_partition_has_one_second_home_and_no_worker_has_many() {
    for workers in [2, 3, 8, 50, 120] {
        let Cluster { names, ownership } = Cluster::new(1024, workers);
        let homes = Placer::new(true).second_homes((&names, &ownership)).unwrap();
        assert_eq!(homes.len(), 1024);
        assert!((0..).zip(&homes).all(|(partition, home)| ownership.owner(partition) != *home));
        for worker in 0..workers {
            let count = homes.iter().filter(|home| **home == worker).count();
            assert!(count <= 1024 / workers + 2, "{count} of 1024 among {workers}");
        }
    }
}

/// A placer that has met a worker in the zone of each of these letters, and their names, which begin with that letter.
fn in_zones(zones: &str) -> (Placer, Vec<&'static str>) {
    let mut placer = Placer::new(true);
    let names = Vec::from_iter(zones.char_indices().map(|(nth, zone)| &*format!("{zone}{nth:03}").leak()));
    names.iter().for_each(|name| placer.meet(name, Some(name[..1].to_owned())));
    (placer, names)
}

impl Cluster {
    /// The zone of each arc, in the order of the ring.
    fn zones(&self) -> String {
        let owners = self.owners();
        let ends = (0..owners.len()).filter(|&it| owners[it] != owners[(it + 1) % owners.len()]);
        ends.map(|it| &owners[it][..1]).collect()
    }

    fn has_second_homes_abroad(&self, placer: &Placer) -> bool {
        let homes = placer.second_homes(self.members()).unwrap();
        self.owners().into_iter().zip(homes).all(|(owner, home)| owner[..1] != self.names[home][..1])
    }
}

#[test]
fn the_loss_of_one_zone_of_three_gives_each_survivor_half_as_much_again_and_nothing_cold() {
    let (placer, names) = in_zones("aaaabbbbcccc");
    let before = Cluster { ownership: placer.first_ownership(1200, &names), names };
    assert_eq!(before.zones(), "abcabcabcabc");
    let names = Vec::from_iter(before.names.iter().copied().filter(|name| !name.starts_with('b')));
    let after = Cluster { ownership: placer.fail_over(before.members(), &names).unwrap(), names };
    assert!(before.cold_owners(&after).is_empty() && after.largest_share() == 150);
}

#[test]
fn in_whatever_order_workers_join_zones_alternate_if_they_can_and_second_homes_are_in_another() {
    for order in 0..3usize.pow(6) {
        let zones = String::from_iter((0..6).map(|nth| ['a', 'b', 'c'][order / 3usize.pow(nth) % 3]));
        let (mut placer, names) = in_zones(&zones);
        let founded = Cluster { ownership: placer.first_ownership(120, &names), names: names.clone() };
        let first = Cluster { ownership: placer.first_ownership(120, &names[..1]), names: names[..1].to_vec() };
        let together = first.with(&mut placer, &names[1..]);
        let in_turn = names[1..].iter().fold(first, |cluster, name| cluster.with(&mut placer, &[name]));
        let largest_zone = ['a', 'b', 'c'].map(|zone| zones.matches(zone).count()).into_iter().max().unwrap();
        for cluster in [founded, together, in_turn] {
            let has_clash = ["aa", "bb", "cc"].iter().any(|pair| cluster.zones().repeat(2).contains(pair));
            assert_eq!(has_clash, largest_zone > 3, "{zones} gives {}", cluster.zones());
            assert_eq!(cluster.has_second_homes_abroad(&placer), largest_zone < 6, "{zones}");
        }
    }
}
