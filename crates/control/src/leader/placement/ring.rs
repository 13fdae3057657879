//! Chained declustering: partitions form a ring, each worker owns one arc of it, and only the boundaries between arcs move.
//!
//! ```text
//! owner         a a a a b b b b c c c c d d d d e e e e
//! second home   e e b b a a c c b b d d c c e e d d a a
//! without c     a a a a a b b b b b d d d d d e e e e e
//! ```
//!
//! Each worker keeps the near halves of its two neighbours' arcs cached, as their *second home*. So the neighbours of a lost
//! worker can take its arc, and pass some of their own outward at once.
//!
//! > A failover gives a partition only to its owner or to its second home, unless it has lost both.
//!
//! Such *orphans* come of the loss of two neighbours. They go to the survivors on either side, who alone have anything to fetch.
//!
//! Most runs are too small to be fetched in parts, so a worker that follows an owner fetches most of what that writes. That is
//! why each has two followers, and no more.

use std::collections::{BTreeMap, VecDeque};

use seamline_core::{Ownership, Partition, WorkerIndex};

use super::zones::{self, Zone};

/// How many workers share a lost one's partitions, if the cluster has so many. Each then has an eighth more to do. A wider spread
/// would gain little, and every worker that gains partitions has more runs to read for a while.
pub(super) const FAILOVER_SPREAD: usize = 8;

/// An anchor for each worker. Those that lack one in `anchors` are spaced evenly over the partitions that are most in need of them.
pub(super) fn anchor_all(
    owners: &[Option<WorkerIndex>],
    mut anchors: Vec<Option<Partition>>,
    zones: &[Zone],
) -> Vec<Partition> {
    let newcomers = zones::interleave((0..anchors.len()).filter(|&worker| anchors[worker].is_none()), zones);
    let spots = neediest(owners, anchors.len(), newcomers.len());
    for (nth, &worker) in newcomers.iter().enumerate() {
        anchors[worker] = Some(spots[(2 * nth + 1) * spots.len() / (2 * newcomers.len())]);
    }
    anchors.into_iter().flatten().collect()
}

/// The partitions that lack `owners`. Or else those of the workers that have more than their due, as after a loss nearby, if that is
/// half of what so many `newcomers` are due. Or else all.
fn neediest(owners: &[Option<WorkerIndex>], workers: usize, newcomers: usize) -> Vec<Partition> {
    let (due, mut shares) = (owners.len().div_ceil(workers), vec![0usize; workers]);
    owners.iter().flatten().for_each(|&owner| shares[owner] += 1);
    let surplus: usize = shares.iter().map(|share| share.saturating_sub(due)).sum();
    let (has_unowned, has_surplus) = (owners.contains(&None), 2 * surplus >= newcomers * due);
    let is_needy = |owner: &Option<_>| owner.is_none_or(|it: usize| !has_unowned && (!has_surplus || shares[it] > due));
    let mut spots = Vec::from_iter((0..).zip(owners).filter(|(_, owner)| is_needy(owner)).map(|(spot, _)| spot));
    start_after_widest_gap(&mut spots, owners.len());
    spots
}

/// The order of workers on the ring: that of their `anchors`. Those that own nothing yet then move to where zones alternate.
pub(super) fn order(owners: &[Option<WorkerIndex>], anchors: &[Partition], zones: &[Zone]) -> Vec<WorkerIndex> {
    let mut ring = Vec::from_iter(0..anchors.len());
    ring.sort_by_key(|&worker| anchors[worker]);
    zones::alternate(&mut ring, zones, |worker| !owners.contains(&Some(worker)));
    ring
}

/// Gives each worker an even arc, in that `order`, and turns the ring so that most partitions stay with
/// their present `owners`.
pub(super) fn arrange(owners: &[Option<WorkerIndex>], order: &[WorkerIndex]) -> Ownership {
    let partitions = owners.len();
    let (mut layout, mut arcs) = (Vec::with_capacity(partitions), vec![0..0; order.len()]);
    for (place, &worker) in (1..).zip(order) {
        arcs[worker] = layout.len()..(place * partitions).div_ceil(order.len());
        layout.resize(arcs[worker].end, worker);
    }

    // A partition stays put under a range of turns. Each range is counted where it opens and closes, over two laps.
    let mut staying = vec![0isize; 2 * partitions + 1];
    for (partition, arc) in owners.iter().enumerate().filter_map(|(at, owner)| Some((at, &arcs[(*owner)?]))) {
        staying[partitions + partition + 1 - arc.end] += 1;
        staying[partitions + partition + 1 - arc.start] -= 1;
    }
    (1..staying.len()).for_each(|turn| staying[turn] += staying[turn - 1]);
    let turn = (0..partitions).min_by_key(|turn| -(staying[*turn] + staying[turn + partitions]));
    layout.rotate_right(turn.unwrap_or(0));
    Ownership::new(layout)
}

/// Each worker's partitions, in the order of the ring from the start of its arc. Where they are scattered, as in a cluster
/// that has run without second homes, the arc starts after their widest gap.
pub(super) fn arcs(ownership: &Ownership, workers: usize) -> Vec<Vec<Partition>> {
    let (mut arcs, count) = (vec![Vec::new(); workers], ownership.partition_count());
    (0..).take(count).for_each(|partition| arcs[ownership.owner(partition)].push(partition));
    arcs.iter_mut().for_each(|arc| start_after_widest_gap(arc, count));
    arcs
}

/// Turns some sorted partitions of a ring that has `count`.
fn start_after_widest_gap(arc: &mut [Partition], count: usize) {
    let gap_before = |at: &usize| {
        let previous = arc[(at + arc.len() - 1) % arc.len()];
        (usize::from(arc[*at]) + count - usize::from(previous)) % count
    };
    let start = (0..arc.len()).rev().max_by_key(gap_before).unwrap_or(0);
    arc.rotate_left(start);
}

/// For each partition, the worker that keeps it cached beside its owner: the nearest on its side that is in another zone, or else
/// the nearest. `zones` has that of each worker.
pub(super) fn second_homes(ownership: &Ownership, zones: &[Zone]) -> Vec<WorkerIndex> {
    let workers = zones.len();
    let mut ring = Vec::from_iter(arcs(ownership, workers).into_iter().zip(0..workers));
    ring.sort();
    let mut homes = vec![0; ownership.partition_count()];
    let reach = if zones.iter().all(|zone| zones::is_shared(zones[0], *zone)) { 0 } else { workers };
    for (place, (arc, owner)) in ring.iter().enumerate() {
        let (first, second) = arc.split_at(arc.len().div_ceil(2));
        for (half, step) in [(first, workers - 1), (second, 1)] {
            let neighbour = |distance: usize| ring[(place + distance * step) % workers].1;
            let abroad = (1..reach).map(neighbour).find(|&it| !zones::is_shared(zones[*owner], zones[it]));
            half.iter().for_each(|&partition| homes[usize::from(partition)] = abroad.unwrap_or(neighbour(1)));
        }
    }
    homes
}

/// The partitions that a worker could pass to each of its neighbours, the nearest to that one last.
type Passable = BTreeMap<WorkerIndex, Vec<Partition>>;

/// The ownership once some workers are gone, and whether it is *warm*: that is, has no orphans. `survivors` has the new index of each
/// old worker that is left. There is none if all partitions are orphans.
pub(super) fn fail_over(
    (before, homes): (&Ownership, &[WorkerIndex]),
    survivors: &[Option<WorkerIndex>],
) -> Option<(Ownership, bool)> {
    let partitions = before.partition_count();
    let home = |partition: Partition| survivors[homes[usize::from(partition)]];
    let warm = Vec::from_iter((0..).take(partitions).map(|it| survivors[before.owner(it)].or(home(it))));
    let mut owners = nearest(&warm)?;

    let mut shares = vec![0; survivors.iter().flatten().count()];
    owners.iter().for_each(|&owner| shares[owner] += 1);
    let (mut passable, mut gainers) = (vec![Passable::new(); shares.len()], Vec::new());
    for (mut arc, worker) in arcs(before, survivors.len()).into_iter().zip(survivors) {
        let Some(worker) = *worker else { continue };
        gainers.extend((shares[worker] > arc.len()).then_some(worker));
        let middle = arc.len().div_ceil(2);
        arc[..middle].reverse();
        for (partition, neighbour) in arc.into_iter().filter_map(|it| Some((it, home(it)?))) {
            passable[worker].entry(neighbour).or_default().push(partition);
        }
    }

    let tolerated = partitions * (FAILOVER_SPREAD + 1) / (FAILOVER_SPREAD * survivors.len());
    while let Some(busiest) = gainers.iter().copied().max_by_key(|&it| shares[it])
        && shares[busiest] > tolerated
    {
        let has_capacity = |worker: WorkerIndex| shares[worker] + 1 < shares[busiest];
        let chain = shortest_chain(&passable, busiest, has_capacity);
        gainers.retain(|&worker| worker != busiest || !chain.is_empty());
        for (from, to) in chain {
            let partition = passable[from].get_mut(&to).and_then(Vec::pop).expect("a link of the chain");
            owners[usize::from(partition)] = to;
            // What went back across this boundary would be cut off from its new arc.
            passable[to].remove(&from);
            (shares[from], shares[to]) = (shares[from] - 1, shares[to] + 1);
            gainers.extend(Some(to).filter(|to| !gainers.contains(to)));
        }
    }
    Some((Ownership::new(owners), !warm.contains(&None)))
}

/// Fills each gap among the `owners` from both of its ends, unless they are all one gap.
fn nearest(owners: &[Option<WorkerIndex>]) -> Option<Vec<WorkerIndex>> {
    let first = owners.iter().position(Option::is_some)?;
    let mut lap = [&owners[first..], &owners[..=first]].concat();
    let known = Vec::from_iter((0..lap.len()).filter(|&at| lap[at].is_some()));
    for (&left, &right) in known.iter().zip(&known[1..]) {
        (left + 1..right).for_each(|at| lap[at] = lap[if at - left <= right - at { left } else { right }]);
    }
    lap.pop();
    lap.rotate_right(first);
    lap.into_iter().collect()
}

/// The fewest hops, each of which passes a partition, from `start` to a worker that `is_end`. Empty if there is no such chain.
fn shortest_chain(
    passable: &[Passable],
    start: WorkerIndex,
    is_end: impl Fn(WorkerIndex) -> bool,
) -> Vec<(WorkerIndex, WorkerIndex)> {
    let (mut reached_from, mut queue) = (BTreeMap::new(), VecDeque::from([start]));
    while let Some(worker) = queue.pop_front() {
        if is_end(worker) {
            let hop_to = |to: WorkerIndex| reached_from.get(&to).map(|&from| (from, to));
            return std::iter::successors(hop_to(worker), |&(from, _)| hop_to(from)).collect();
        }
        for (&next, partitions) in &passable[worker] {
            if !partitions.is_empty() && next != start && !reached_from.contains_key(&next) {
                reached_from.insert(next, worker);
                queue.push_back(next);
            }
        }
    }
    Vec::new()
}
