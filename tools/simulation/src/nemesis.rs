//! What goes wrong, and when.
//!
//! Each seed has only some kinds of fault, so that the mild ones aren't always drowned by the harsh. Besides striking
//! at random, the nemesis lies in wait for the moments that are too short to be hit by chance.

use std::time::Duration;

use crate::cluster::Cluster;
use crate::marks::{Mark, Phase};
use crate::names::Name;
use crate::names::{MISFITS, SCANNER, WORKERS};
use crate::world::{Ailment, Service, Trouble};
use crate::{clock, dice};

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Crash,
    /// A crash that closes no connections.
    PowerLoss,
    Blackout,
    Pause,
    /// A pause from which the node wakes cut off, so that it acts on what it believed before.
    Coma,
    OneWayCut,
    Cut,
    Isolation,
    /// One worker's reports are held up while another crashes, so that they arrive in the next generation.
    Straggler,
    /// The same, but so briefly that the leader doesn't give the first worker up.
    BriefStraggler,
    Reset,
    Join,
    Drain,
    Ailment(Service, Ailment),
    Lag,
    Starvation,
    Skew,
    /// A worker can't dial the others.
    DiallingCut,
    /// A misconfigured worker comes.
    Misfit,
    /// A worker's store is swapped for a copy, under it.
    Astray,
    /// A worker still answers, but can't do all its work.
    Partial,
    /// A node is slow, but alive.
    Crawl,
    /// All nodes restart as a release with another lowering, or in which an operator has another meaning.
    Upgrade,
}

/// These cost time, but give no cause for a recovery, with the exceptions in [`crate::causes`].
const GENTLE: [Fault; 6] = [
    Fault::Lag,
    Fault::Starvation,
    Fault::Skew,
    Fault::Ailment(Service::Bucket, Ailment::Slow),
    Fault::Ailment(Service::Bucket, Ailment::Down),
    Fault::Ailment(Service::Bucket, Ailment::Flaky),
];

const HARSH: [Fault; 19] = [
    Fault::Crash,
    Fault::Crash,
    Fault::PowerLoss,
    Fault::Blackout,
    Fault::Pause,
    Fault::Coma,
    Fault::OneWayCut,
    Fault::Cut,
    Fault::Isolation,
    Fault::Straggler,
    Fault::Reset,
    Fault::Join,
    Fault::Join,
    Fault::Drain,
    Fault::Drain,
    Fault::Ailment(Service::Bucket, Ailment::Garbling),
    Fault::Ailment(Service::Log, Ailment::Slow),
    Fault::Ailment(Service::Log, Ailment::Down),
    Fault::Ailment(Service::Log, Ailment::Flaky),
];

/// What an upgrade may change.
const REVISED: [&str; 6] = ["lowering", "lowering", "lowering", "operator Join", "operator Reduce", "transform Filter"];

/// What comes at a [`Phase`].
const AIMED: [Fault; 6] = [Fault::Crash, Fault::Crash, Fault::Reset, Fault::Join, Fault::Drain, Fault::BriefStraggler];

/// When one of these happens, the log has taken a commit of which no node has yet heard.
const CUES: [Mark; 4] = [Mark::ViewCreated, Mark::StageEnded, Mark::ViewReady, Mark::DroppedMidBackfill];

/// A fault that comes this soon after another finds the cluster still dealing with that.
const BURST_GAP_MS: u64 = 300;

pub struct Nemesis {
    faults: Vec<Fault>,
    longest_gap_ms: u64,
    next_at: Duration,
    cues_seen: u64,
    /// A crash that is to come.
    crash: Option<(Duration, Name)>,
    /// If it aims at a phase: that phase, and how often it had been seen at the last look.
    aim: Option<(Phase, u64)>,
    /// The time before which no aimed fault comes, so that the cluster gets to its next phase.
    next_aimed_at: Duration,
    /// What the upgrades so far have changed.
    revisions: Vec<(&'static str, u32)>,
}

impl Nemesis {
    pub fn random(is_extended: bool) -> Self {
        let harsh = if dice::chance(0.12) { &[][..] } else { &HARSH };
        let extended = [Fault::Misfit, Fault::DiallingCut, Fault::DiallingCut, Fault::Astray];
        let extended = &extended[..if !is_extended {
            0
        } else if harsh.is_empty() {
            1
        } else {
            extended.len()
        }];
        let faults = GENTLE.iter().chain(harsh).chain(extended).copied().filter(|_| dice::chance(0.5)).collect();
        let longest_gap_ms = dice::pick(&[3_000, 6_000, 10_000]);
        Self {
            faults,
            longest_gap_ms,
            next_at: dice::millis(0..6_000),
            cues_seen: 0,
            crash: None,
            aim: None,
            next_aimed_at: Duration::ZERO,
            revisions: Vec::new(),
        }
    }

    /// Has it also strike just as a worker ends an epoch in some phase.
    pub fn aimed(self) -> Self {
        Self { aim: Some((dice::pick(&Phase::ALL), 0)), ..self }
    }

    /// Has it also deal partial faults.
    pub fn partial(mut self) -> Self {
        self.faults.extend([Fault::Partial, Fault::Partial, Fault::Partial, Fault::Crawl]);
        self
    }

    /// Has it also upgrade the cluster, as about every third fault.
    pub fn upgrading(mut self) -> Self {
        self.faults.extend(vec![Fault::Upgrade; 1 + self.faults.len() / 2]);
        self
    }

    pub fn is_gentle(&self) -> bool {
        self.aim.is_none() && self.faults.iter().all(|fault| GENTLE.contains(fault) || *fault == Fault::Misfit)
    }

    pub fn step(&mut self, cluster: &mut Cluster) {
        let cues = CUES.into_iter().map(Mark::count).sum();
        let is_cued = std::mem::replace(&mut self.cues_seen, cues) < cues;
        if is_cued && self.faults.contains(&Fault::Crash) && dice::chance(0.2) && !cluster.nodes().is_empty() {
            Mark::CrashAtCue.hit();
            let delay = dice::millis(dice::pick(&[0..1, 1..20, 20..400]));
            self.crash = Some((clock::now() + delay, dice::pick(&cluster.nodes()).name));
        }
        if let Some((phase, seen)) = &mut self.aim
            && std::mem::replace(seen, cluster.world.audit().times_in(*phase)) < *seen
            && clock::now() >= self.next_aimed_at
            && dice::chance(0.5)
        {
            Mark::AimedFault.hit();
            self.next_aimed_at = clock::now() + dice::millis(2_000..6_000);
            self.strike(cluster, dice::pick(&AIMED));
        }
        if let Some((_, name)) = self.crash.take_if(|(time, _)| *time <= clock::now()) {
            cluster.crash(name, random_duration());
        }
        if clock::now() >= self.next_at && !self.faults.is_empty() {
            let longest_gap_ms = if dice::chance(0.3) { BURST_GAP_MS } else { self.longest_gap_ms };
            self.next_at = clock::now() + dice::millis(0..longest_gap_ms);
            self.strike(cluster, dice::pick(&self.faults));
        }
    }

    fn strike(&mut self, cluster: &mut Cluster, fault: Fault) {
        let (world, nodes) = (cluster.world, cluster.nodes());
        if nodes.is_empty() {
            return;
        }
        let duration = random_duration();
        let leader = world.audit().entry().and_then(|entry| nodes.iter().find(|node| node.name == entry.leader.name));
        let node = leader.copied().filter(|_| dice::chance(0.25)).unwrap_or_else(|| dice::pick(&nodes));
        let (name, other) = (node.name, dice::pick(&nodes).name);
        let afflict = |trouble| world.afflict(trouble, duration);
        let cut = |other: Name| [Trouble::Cut(name, other), Trouble::Cut(other, name)].into_iter().for_each(afflict);
        match fault {
            Fault::Crash => cluster.crash(name, duration),
            Fault::PowerLoss => {
                Mark::PowerLost.hit();
                world.afflict(Trouble::Isolated(name), duration);
                node.reset_connections(1.0);
                cluster.crash(name, duration);
            }
            Fault::Blackout => nodes.iter().for_each(|node| cluster.crash(node.name, dice::millis(1..2_000))),
            Fault::Upgrade => {
                Mark::Upgraded.hit();
                self.strike(cluster, Fault::Blackout);
                self.revisions.push((dice::pick(&REVISED), 1));
                tracing::info!("the next release has changed {:?}", self.revisions);
                seamline_core::semantics::pretend(self.revisions.clone().leak());
            }
            Fault::Pause => {
                Mark::Paused.hit();
                afflict(Trouble::Paused(name));
            }
            Fault::Coma => {
                let (asleep, awake) = (dice::millis(4_000..10_000), dice::millis(0..5_000));
                world.afflict(Trouble::Paused(name), asleep);
                world.afflict(Trouble::Isolated(name), asleep + awake);
                if dice::chance(0.5) {
                    world.afflict(Trouble::Ailing(Service::Log, Some(name), Ailment::Slow), asleep + awake);
                }
            }
            Fault::OneWayCut => afflict(Trouble::Cut(name, other)),
            Fault::Cut => cut(other),
            Fault::Isolation => {
                afflict(Trouble::Isolated(name));
                let lost = [Service::Bucket, Service::Log].into_iter().filter(|_| dice::chance(0.4));
                lost.for_each(|service| afflict(Trouble::Ailing(service, Some(name), Ailment::Down)));
            }
            Fault::Straggler => {
                let (workers, delay) = (cluster.workers(), dice::millis(1_000..3_500));
                if let (Some(leader), [_, _, ..]) = (leader, &workers[..]) {
                    world.afflict(Trouble::Cut(dice::pick(&workers), leader.name), delay);
                    self.crash = Some((clock::now() + delay / 3, dice::pick(&workers)));
                }
            }
            Fault::BriefStraggler => {
                if let (Some(leader), [first, .., last]) = (leader, &cluster.workers()[..]) {
                    world.afflict(Trouble::Cut(first, leader.name), dice::millis(600..1_200));
                    self.crash = Some((clock::now() + dice::millis(0..20), last));
                }
            }
            Fault::Reset => {
                tracing::info!("connections of {name} are reset");
                node.reset_connections(0.4);
            }
            Fault::Join => cluster.join(dice::pick(&WORKERS)),
            Fault::Drain => {
                // A new cluster waits for all its workers.
                let (workers, has_started) = (cluster.workers(), world.audit().latest().is_some());
                if workers.len() > 1 && has_started {
                    cluster.drain(dice::pick(&workers));
                }
            }
            Fault::Ailment(service, ailment) => {
                afflict(Trouble::Ailing(service, dice::pick(&[None, Some(name)]), ailment))
            }
            Fault::DiallingCut => cut_dials(cluster, name, duration),
            // A new cluster would take it for one of the workers that it waits for.
            Fault::Misfit if world.audit().latest().is_none() => {}
            Fault::Misfit => cluster.join(dice::pick(&MISFITS)),
            Fault::Astray => afflict(Trouble::Ailing(Service::Bucket, Some(dice::pick(&WORKERS)), Ailment::Astray)),
            Fault::Partial => afflict(partial_fault(dice::pick(&WORKERS))),
            Fault::Crawl => {
                Mark::Crawled.hit();
                afflict(Trouble::Crawling(name));
            }
            Fault::Lag => afflict(Trouble::Lagging(name)),
            Fault::Starvation => afflict(Trouble::Starved(dice::pick(&WORKERS))),
            Fault::Skew => afflict(Trouble::Skewed(name, dice::pick(&[-1, 1]))),
        }
    }
}

/// Something that leaves a worker its heartbeats and its pings.
pub fn partial_fault(worker: Name) -> Trouble {
    dice::pick(&[
        Trouble::SmallPackets(worker, false),
        Trouble::SmallPackets(worker, true),
        Trouble::Ailing(Service::Bucket, Some(worker), Ailment::Unreadable),
        Trouble::Ailing(Service::Bucket, Some(worker), Ailment::Unwritable),
        Trouble::Ailing(Service::Bucket, Some(worker), Ailment::Astray),
        Trouble::Ailing(Service::Log, Some(worker), Ailment::Down),
    ])
}

/// Keeps a node from dialling workers, and breaks some of the connections that it has.
pub fn cut_dials(cluster: &Cluster, name: Name, duration: Duration) {
    Mark::DiallingCut.hit();
    cluster.world.afflict(Trouble::NoDialling(name, dice::chance(0.5)), duration);
    let node = cluster.nodes().into_iter().find(|node| node.name == name).expect("a node that is up");
    node.reset_connections(dice::pick(&[0.0, 0.4, 1.0]));
}

/// The time that it takes to notice a failure lies among these.
fn random_duration() -> Duration {
    dice::millis(dice::pick(&[1..300, 300..3_000, 300..3_000, 3_000..6_000, 3_000..6_000, 6_000..25_000]))
}

/// Takes a worker or the leader from a healthy cluster, or cuts it off from a worker or the bucket, unless it has no other.
pub fn strike_for_good(cluster: &mut Cluster) -> Option<Loss> {
    const EVER: Duration = Duration::from_secs(3_600);
    let (world, workers, nodes) = (cluster.world, cluster.workers(), cluster.nodes());
    let nodes = Vec::from_iter(nodes.into_iter().filter(|node| node.name != SCANNER));
    let leader = world.audit().entry().expect("a leader").leader.name.clone();
    let can_be_spared = |name: &Name| match workers.contains(name) {
        true => workers.len() > 1,
        false => *name == leader && nodes.len() - workers.len() > 1,
    };
    let victims = Vec::from_iter(nodes.iter().map(|node| node.name).filter(can_be_spared));
    if victims.is_empty() {
        return None;
    }
    let name = dice::pick(&victims);
    let others = Vec::from_iter(workers.iter().copied().filter(|&other| other != name));
    let other = dice::pick(&others);
    let troubles =
        [Trouble::Paused(name), Trouble::Isolated(name), Trouble::Cut(name, other), Trouble::Cut(other, name)];
    let stranding = workers.contains(&name).then_some(Trouble::Ailing(Service::Bucket, Some(name), Ailment::Down));
    let troubles = Vec::from_iter(troubles.into_iter().chain(stranding));
    let trouble = troubles.get(dice::within(0..troubles.len() + 1));
    match trouble {
        Some(&trouble) => world.afflict(trouble, EVER),
        None => cluster.crash(name, EVER),
    }
    let is_between_workers = matches!(trouble, Some(Trouble::Cut(..))) && workers.contains(&name);
    let is_spare = is_between_workers && cluster.has_relays() && stand_apart(cluster, [name, other]);
    Some(if is_spare { Loss::LinkBetweenWorkers } else { Loss::Needed })
}

/// Whether two workers share neither a row nor a column of the grid.
fn stand_apart(cluster: &Cluster, pair: [Name; 2]) -> bool {
    let members = cluster.world.audit().latest().expect("a commit").commit.members.clone();
    let width = (members.len() - 1).isqrt() + 1;
    let [a, b] = pair.map(|name| members.iter().position(|member| member.name == name).expect("a member"));
    a / width != b / width && a % width != b % width
}

/// What was struck for good.
#[derive(PartialEq)]
pub enum Loss {
    /// Something that the generation can't do without.
    Needed,
    /// Workers that exchange their frames by way of a third may never use it.
    LinkBetweenWorkers,
}
