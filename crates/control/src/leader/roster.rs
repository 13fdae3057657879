//! The nodes that are connected to the leader, and which of them the next generation should have.
//!
//! A node is on the roster only if its store is the cluster's. A worker gets partitions only if it can use that store, the
//! log and its disk ([`Health`]), it and the others can dial each other ([`Reachability`]), and it isn't quarantined ([`Gate`]).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use seamline_core::{Catalog, Commit, Epoch, Error, Generation, Incarnation, PeerAddress, Scanner, SmallestWorkers};

use crate::catalog::size;
use crate::leader::gate::{Census, Charge, Gate, Standing, Verdict};
use crate::leader::health::Health;
use crate::leader::reachability::Reachability;
use crate::message::{Dials, FromLeader, Introduction, Probe, Role};
use crate::{Action, LinkId, Reads};

/// How long the reads of a worker that has lost its link are still protected from garbage collection.
const ABSENCE: Duration = Duration::from_secs(20);
/// How long workers have to find a new leader, before their reads of its own commits are no longer protected unheard.
const ARRIVAL: Duration = Duration::from_secs(3);
/// For how many workers that are cut off one step lists the peers that they can dial.
const MAX_OWN_LISTS: usize = 16;

pub(crate) struct Node {
    pub(crate) introduction: Introduction,
    pub(crate) reads: Reads,
    pub(crate) trouble: Option<String>,
    pub(crate) draining: bool,
    /// Until when its second home counts as cold.
    pub(crate) cold_until: Duration,
    /// The last commit that answered a `FLUSH` while it was no member.
    pub(crate) missed_flush: Epoch,
    first_generation: Option<Generation>,
    /// Whether it is a member of the latest generation, or has come as one of the last commit.
    is_member: bool,
    /// What it was last told with [`FromLeader::LivePeers`].
    live_peers: Option<Arc<BTreeSet<PeerAddress>>>,
    /// What it was last told with [`FromLeader::LeftOut`].
    left_out: Option<String>,
}

impl Node {
    fn is_willing(&self) -> bool {
        self.introduction.role == Role::Worker && !self.draining
    }
}

pub(crate) struct Roster {
    pub(crate) nodes: BTreeMap<LinkId, Node>,
    /// Their links, by their names.
    by_name: BTreeMap<String, LinkId>,
    /// What most workers were last told with [`FromLeader::LivePeers`]. They share it, so that each is compared by its address.
    live_peers: Arc<BTreeSet<PeerAddress>>,
    /// The worker that is cut off, and whose own list was last made.
    last_told_apart: LinkId,
    /// The smallest of the `veterans`, connected or lost. Nothing says that any other worker will come back.
    pub(crate) smallest: Option<SmallestWorkers>,
    /// The names of the workers that are known to have been members.
    veterans: BTreeSet<String>,
    /// The last reads of each worker that has gone lately, and when that was.
    absent: BTreeMap<String, (Reads, Duration)>,
    /// What workers that it has yet to hear of may be reading of its predecessors' commits.
    inherited: Option<Reads>,
    pub(crate) health: Health,
    pub(crate) gate: Gate,
    reachability: Reachability,
}

impl Roster {
    /// Workers may be reading the `inherited` commit, or any earlier one. Not all such workers are members, so a new leader can't tell
    /// when it has heard from the last.
    pub(crate) fn new(inherited: Option<&Commit>) -> Self {
        Self {
            smallest: inherited.and_then(|commit| commit.smallest_workers.clone()),
            veterans: inherited.iter().flat_map(|it| &it.smallest_workers).flat_map(|it| it.names.clone()).collect(),
            nodes: BTreeMap::new(),
            by_name: BTreeMap::new(),
            live_peers: Arc::default(),
            last_told_apart: LinkId(0),
            health: Health::new(),
            gate: Gate::default(),
            reachability: Reachability::default(),
            absent: BTreeMap::new(),
            inherited: inherited.map(Reads::through),
        }
    }

    /// Unless it `is_expected`, a worker has to show that it is fit, and that it can reach its peers.
    pub(crate) fn add(&mut self, link: LinkId, introduction: Introduction, is_expected: bool) {
        self.absent.remove(&introduction.name);
        if introduction.role != Role::Standby {
            let debts = self.gate.connected(&introduction.name, introduction.addresses.peer.incarnation);
            self.health.add(link, !is_expected, debts);
        }
        if !is_expected && introduction.role == Role::Worker {
            self.reachability.add_newcomer(link);
        } else if introduction.role == Role::Worker {
            // This one makes no check, and those that newcomers have made left it out.
            let is_newcomer = |node: &Node| node.introduction.role == Role::Worker && !node.is_member;
            for (newcomer, _) in self.nodes.iter().filter(|(_, node)| is_newcomer(node)) {
                self.reachability.add_newcomer(*newcomer);
            }
        }
        self.by_name.insert(introduction.name.clone(), link);
        let node = Node {
            introduction,
            reads: Reads::default(),
            trouble: None,
            draining: false,
            cold_until: Duration::ZERO,
            missed_flush: Epoch::default(),
            first_generation: None,
            is_member: is_expected,
            live_peers: None,
            left_out: None,
        };
        self.nodes.insert(link, node);
        self.note_smallest();
    }

    pub(crate) fn remove(&mut self, link: LinkId, now: Duration) {
        let debts = self.health.remove(link);
        self.reachability.remove(link);
        self.absent.retain(|_, (_, since)| now < *since + ABSENCE);
        let Some(node) = self.nodes.remove(&link) else { return };
        self.by_name.remove(&node.introduction.name);
        if node.introduction.role != Role::Standby {
            self.gate.disconnected(&node.introduction.name, debts);
            self.absent.insert(node.introduction.name, (node.reads, now));
        }
    }

    pub(crate) fn names(&self, links: &[LinkId]) -> Vec<&str> {
        links.iter().map(|link| self.nodes[link].introduction.name.as_str()).collect()
    }

    pub(crate) fn processes(&self, links: &[LinkId]) -> Vec<(LinkId, Incarnation)> {
        let process = |link| Some((link, self.nodes.get(&link)?.introduction.addresses.peer.incarnation));
        links.iter().copied().filter_map(process).collect()
    }

    pub(crate) fn find(&self, name: &str) -> Option<(LinkId, &Node)> {
        self.by_name.get(name).map(|link| (*link, &self.nodes[link]))
    }

    /// Those of the `links` that lead to nodes with these `names`.
    pub(crate) fn among(&self, links: &[LinkId], names: &[&str]) -> Vec<LinkId> {
        let named = BTreeSet::from_iter(names.iter().filter_map(|name| self.by_name.get(*name)));
        links.iter().copied().filter(|link| named.contains(link)).collect()
    }

    /// Notes the members of a generation. Any that was quarantined is now being tried again.
    pub(crate) fn enlist(&mut self, members: &[LinkId], generation: Generation) {
        self.nodes.values_mut().for_each(|node| node.is_member = false);
        for member in members {
            let node = self.nodes.get_mut(member).expect("a candidate");
            node.first_generation.get_or_insert(generation);
            node.is_member = true;
            self.health.pardon(*member);
            self.gate.enlist(&node.introduction.name);
        }
    }

    /// Notes that `from` couldn't dial a worker in `generation`, unless that one's link is newer: then it had restarted.
    pub(crate) fn dial_failed(&mut self, from: LinkId, name: &str, generation: Generation, now: Duration) {
        if let Some((to, node)) = self.find(name)
            && node.first_generation.is_some_and(|first| first <= generation)
        {
            self.reachability.dial_failed(from, to, now);
        }
    }

    /// Notes that a link between `worker` and the process `peer` has fallen silent. That matters only between members.
    pub(crate) fn link_fell_silent(&mut self, worker: LinkId, peer: Incarnation) {
        let is_member = |node: &Node| node.is_member && node.introduction.role == Role::Worker;
        let peer = self.nodes.iter().find(|(_, node)| node.introduction.addresses.peer.incarnation == peer);
        if let Some((&peer, _)) = peer.filter(|(_, node)| is_member(node) && is_member(&self.nodes[&worker])) {
            self.reachability.fell_silent([worker, peer]);
        }
    }

    pub(crate) fn failed_first(&mut self, worker: LinkId, now: Duration) {
        self.reachability.failed_first(worker, now);
    }

    pub(crate) fn checked(&mut self, worker: LinkId, outcomes: &[Dials], now: Duration) {
        self.reachability.checked(worker, outcomes, |peer| self.nodes.contains_key(&peer), now);
    }

    /// Asks for the checks and the probes that are due.
    pub(crate) fn begin_checks(&mut self, now: Duration, out: &mut Vec<Action>) {
        let (workers, cut_off) = (self.links(Role::Worker), self.cut_off());
        for (worker, peers) in self.reachability.begin_checks(&workers, &cut_off, now) {
            let addresses = peers.iter().map(|peer| self.nodes[peer].introduction.addresses.peer.clone());
            out.push(Action::Send(vec![worker], FromLeader::Check(addresses.collect())));
        }
        self.health.begin_probes(&self.fit(), now, out);
    }

    /// Tells each worker which others are worth dialling, if that has changed. For one that is cut off, those are the
    /// ones that it isn't known to fail to dial.
    pub(crate) fn announce_live_peers(&mut self, out: &mut Vec<Action>) {
        let (readers, cut_off) = (self.readers(), self.cut_off());
        let address = |link: &LinkId| self.nodes[link].introduction.addresses.peer.clone();
        let is_live = |link: &&LinkId| !cut_off.contains(link) && !self.is_quarantined(**link);
        let live_links = Vec::from_iter(readers.iter().filter(is_live).copied());
        let live = BTreeSet::from_iter(live_links.iter().map(address));
        let live = if live == *self.live_peers { self.live_peers.clone() } else { Arc::new(live) };
        let (apart, together): (Vec<LinkId>, Vec<_>) = readers.iter().partition(|reader| cut_off.contains(*reader));
        let is_told = |link: &LinkId| self.nodes[link].live_peers.as_ref().is_some_and(|it| Arc::ptr_eq(it, &live));
        let mut news = vec![(live.clone(), Vec::from_iter(together.into_iter().filter(|link| !is_told(link))))];
        // Each of the others has a list of its own, so a step makes only a few, and the next steps go on from there.
        let (before, after) = apart.split_at(apart.partition_point(|reader| *reader <= self.last_told_apart));
        for &reader in after.iter().chain(before).take(MAX_OWN_LISTS) {
            let undialable = self.reachability.cuts_of(reader).filter(|(from, _)| *from == reader);
            let undialable = BTreeSet::from_iter(undialable.map(|(_, to)| to));
            let dialable = live_links.iter().filter(|link| !undialable.contains(link));
            let peers = Arc::new(BTreeSet::from_iter(dialable.map(address)));
            news.extend((self.nodes[&reader].live_peers.as_ref() != Some(&peers)).then(|| (peers, vec![reader])));
            self.last_told_apart = reader;
        }
        self.live_peers = live;
        for (peers, readers) in news.into_iter().filter(|(_, readers)| !readers.is_empty()) {
            readers.iter().for_each(|it| self.nodes.get_mut(it).expect("a reader").live_peers = Some(peers.clone()));
            out.push(Action::Send(readers, FromLeader::LivePeers(BTreeSet::clone(&peers))));
        }
    }

    /// Tells each worker, and the operator, why it is left out, if that has changed.
    pub(crate) fn announce_left_out(&mut self, out: &mut Vec<Action>) {
        let cut_off = self.cut_off();
        for link in self.readers() {
            let (why, node) = (self.fault(link, &cut_off), self.nodes.get_mut(&link).expect("a reader"));
            if why.is_some() != node.left_out.is_some() {
                out.extend(
                    why.iter().map(|why| Action::Warn(format!("{} is left out: {why}", node.introduction.name))),
                );
                out.push(Action::Send(vec![link], FromLeader::LeftOut(why.clone())));
                node.left_out = why;
            }
        }
    }

    /// The verdicts on workers that fail where others pass. Nothing has committed for the time `stalled_for`.
    pub(crate) fn judge_probes(&mut self, now: Duration, stalled_for: Duration) -> Vec<(Probe, Verdict)> {
        self.health.judge(&self.fit(), now, stalled_for)
    }

    pub(crate) fn census(&self) -> Census {
        let standing = |(&link, node): (&LinkId, &Node)| {
            let Introduction { name, zone, .. } = &node.introduction;
            let is_suspect = self.health.is_suspect(link) || self.gate.has_failed_a_probe(name);
            let counts = node.is_willing() && (node.is_member || self.gate.is_out(name));
            counts.then(|| (link, Standing { zone: zone.clone(), is_member: node.is_member, is_suspect }))
        };
        Census(self.nodes.iter().filter_map(standing).collect())
    }

    pub(crate) fn quarantine(&mut self, now: Duration, worker: LinkId, charge: Charge, why: String) {
        let node = &self.nodes[&worker].introduction;
        self.gate.quarantine(now, &node.name, node.addresses.peer.incarnation, charge, why);
    }

    /// Ends the quarantines of the workers that have passed their probes and served their time.
    pub(crate) fn release(&mut self, now: Duration, census: &Census) {
        for (_, node) in self.nodes.iter().filter(|(link, _)| self.health.owes(**link)) {
            self.gate.prolong(now, &node.introduction.name);
        }
        let out_count = census.0.keys().filter(|link| self.is_quarantined(**link)).count();
        let is_short_of_workers = census.is_over_a_third(out_count) || self.health.lacks_witnesses(&self.fit());
        self.gate.release(now, is_short_of_workers);
    }

    /// A newcomer that owes probes is neither this nor fit.
    pub(crate) fn is_quarantined(&self, link: LinkId) -> bool {
        self.gate.quarantined_for(&self.nodes[&link].introduction.name).is_some()
    }

    /// Whether a worker may be given work.
    fn is_fit(&self, link: LinkId) -> bool {
        !self.health.owes(link) && !self.is_quarantined(link)
    }

    /// The workers that are willing and fit to own partitions.
    fn fit(&self) -> BTreeSet<LinkId> {
        let willing = self.nodes.iter().filter(|(_, node)| node.is_willing()).map(|(link, _)| *link);
        willing.filter(|link| self.is_fit(*link)).collect()
    }

    pub(crate) fn links(&self, role: Role) -> Vec<LinkId> {
        self.nodes.iter().filter(|(_, node)| node.introduction.role == role).map(|(link, _)| *link).collect()
    }

    /// The workers, whether or not they may own partitions. All of them serve reads.
    pub(crate) fn readers(&self) -> Vec<LinkId> {
        self.nodes.iter().filter(|(_, node)| node.introduction.role != Role::Standby).map(|(link, _)| *link).collect()
    }

    pub(crate) fn scanners(&self) -> Vec<Scanner> {
        let scanner = |(link, Node { introduction: node, draining, .. }): (&LinkId, &Node)| match node.role {
            Role::Scanner { threads } if !draining && self.is_fit(*link) => {
                Some(Scanner { name: node.name.clone(), address: node.addresses.peer.clone(), threads })
            }
            _ => None,
        };
        self.nodes.iter().filter_map(scanner).collect()
    }

    /// How large the `catalog` may grow for the smallest worker. One that is down counts, unless the catalog is too large for it already.
    pub(crate) fn max_catalog_bytes(&self, catalog: &Catalog) -> usize {
        let connected = self.nodes.values().filter_map(|node| node.introduction.memory_bytes);
        let of_connected = size::limit(connected.min().unwrap_or(u64::MAX));
        let of_smallest = self.smallest.as_ref().map(|it| size::limit(it.memory_bytes));
        of_smallest.filter(|&limit| limit < of_connected && size::fits(catalog, limit)).unwrap_or(of_connected)
    }

    /// Notes that these workers are about to be members.
    pub(crate) fn note_veterans(&mut self, members: &[LinkId]) {
        self.veterans.extend(members.iter().map(|link| self.nodes[link].introduction.name.clone()));
        self.note_smallest();
    }

    /// An `error` of a command. If it is about the catalog's size, it names the smallest workers that are down.
    pub(crate) fn naming_the_lost(&self, error: Error) -> Error {
        let names = self.smallest.iter().flat_map(|it| &it.names).map(String::as_str);
        let lost = Vec::from_iter(names.filter(|name| self.find(name).is_none())).join(", ");
        if lost.is_empty() || !size::is_too_large(&error) {
            return error;
        }
        error.state.error(format!("{}. Or replace {lost}, or start and then drain it", error.message))
    }

    /// Must be called when a worker has connected, or begun to drain.
    pub(crate) fn note_smallest(&mut self) {
        let willing = self.nodes.values().filter(|node| node.is_willing()).map(|node| &node.introduction);
        let veterans = willing.filter(|node| self.veterans.contains(&node.name));
        let sizes = veterans.filter_map(|node| Some((&*node.name, node.memory_bytes?))).collect();
        self.smallest = Some(SmallestWorkers::among(&sizes, |name| self.find(name).is_some(), self.smallest.as_ref()));
    }

    /// The workers that should own partitions, in the order of their names.
    pub(crate) fn candidates(&self) -> Vec<LinkId> {
        self.reachability.connected(&self.eligible(), |link| self.nodes[&link].is_member)
    }

    /// The workers that would be candidates if all could dial each other. If none is fit, any will do.
    fn eligible(&self) -> Vec<LinkId> {
        let mut willing = Vec::from_iter(self.by_name.values().map(|link| (link, &self.nodes[link])));
        willing.retain(|(link, node)| node.is_willing() && (node.is_member || self.reachability.is_checked(**link)));
        if willing.iter().any(|(link, _)| self.is_fit(**link)) {
            willing.retain(|(link, _)| self.is_fit(**link));
        }
        willing.into_iter().map(|(link, _)| *link).collect()
    }

    /// The workers that are left out because of failed dials.
    pub(crate) fn cut_off(&self) -> Vec<LinkId> {
        if !self.reachability.has_cuts() {
            return Vec::new();
        }
        let candidates = BTreeSet::from_iter(self.candidates());
        self.eligible().into_iter().filter(|link| !candidates.contains(link)).collect()
    }

    /// Why a worker is left out, if it is. `cut_off` is what [`Self::cut_off`] returns.
    pub(crate) fn fault(&self, link: LinkId, cut_off: &[LinkId]) -> Option<String> {
        let own = self.health.fault(link).or(self.gate.quarantined_for(&self.nodes[&link].introduction.name));
        cut_off.contains(&link).then(|| self.describe_cuts(link)).or(own.cloned())
    }

    /// A worker's failed dials, for operators.
    fn describe_cuts(&self, link: LinkId) -> String {
        let name = |link| &self.nodes[&link].introduction.name;
        let cuts = self.reachability.cuts_of(link).map(|(from, to)| format!("{} can't dial {}", name(from), name(to)));
        Vec::from_iter(cuts.take(3)).join(", ")
    }

    /// The commits that any worker may read.
    pub(crate) fn reads(&self, now: Duration) -> Reads {
        let present = self.readers().into_iter().map(|link| &self.nodes[&link].reads);
        let absent = self.absent.values().filter(|(_, since)| now < *since + ABSENCE).map(|(reads, _)| reads);
        let known = present.chain(absent).cloned().reduce(Reads::and).unwrap_or_default();
        match &self.inherited {
            Some(_) if now < ARRIVAL => Reads::default(),
            Some(inherited) if now < ABSENCE => known.and(inherited.clone()),
            _ => known,
        }
    }
}
