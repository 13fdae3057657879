//! The nodes that are connected to the leader, and which of them the next generation should have.
//!
//! A node is on the roster only if its store is the cluster's. A worker gets partitions only if that store answers it,
//! and it and the others can dial each other ([`Reachability`]).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use seamline_core::{Epoch, Generation, PeerAddress, Scanner};

use crate::leader::reachability::Reachability;
use crate::message::{Dials, FromLeader, Introduction, Role};
use crate::{Action, LinkId, Reads};

/// How long the reads of a worker that has lost its link are still protected from garbage collection.
const ABSENCE: Duration = Duration::from_secs(20);

/// How long a worker may lack the store while another has it. An outage for all begins and ends for each in less.
const STRANDING: Duration = Duration::from_secs(3);

/// When an outage for all ends, one worker may hear from the store this much later than another.
const PROBE_SKEW: Duration = Duration::from_secs(1);

pub(crate) struct Node {
    pub(crate) introduction: Introduction,
    pub(crate) reads: Reads,
    pub(crate) trouble: Option<String>,
    store: Reach,
    pub(crate) draining: bool,
    /// Until when it is left out for having been without the store.
    stranded_until: Duration,
    /// The last commit that answered a `FLUSH` while it was no member.
    pub(crate) missed_flush: Epoch,
    first_generation: Option<Generation>,
    /// Whether it is a member of the latest generation, or has come as one of the last commit.
    is_member: bool,
    /// What it was last told with [`FromLeader::LivePeers`].
    live_peers: Option<Arc<BTreeSet<PeerAddress>>>,
}

/// What a worker's probes of the store have shown.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    /// It holds no partitions, and the store has yet to answer it. It may have been stranded under an earlier leader.
    Unproven,
    /// When it last said that the store had answered.
    Has(Duration),
    /// No other worker has the store either, as far as is known.
    Lacks,
    /// `since` then another worker has seemed to have the store, and at `proven` that was borne out.
    LacksAlone { since: Duration, proven: Option<Duration> },
    /// It is left out until its own probe is answered. An outage for all, meanwhile, is no reason to take it back.
    Stranded,
}

impl Node {
    pub(crate) fn probed(&mut self, answered: bool, now: Duration) {
        match self.store {
            _ if answered => self.store = Reach::Has(now),
            Reach::Has(_) => self.store = Reach::Lacks,
            _ => {}
        }
    }

    fn is_willing(&self) -> bool {
        self.introduction.role == Role::Worker && !self.draining
    }

    fn is_eligible(&self, now: Duration) -> bool {
        self.is_willing() && self.stranded_until <= now && !matches!(self.store, Reach::Unproven | Reach::Stranded)
    }
}

pub(crate) struct Roster {
    pub(crate) nodes: BTreeMap<LinkId, Node>,
    /// The last reads of each worker that has gone lately, and when that was.
    absent: BTreeMap<String, (Reads, Duration)>,
    reachability: Reachability,
}

impl Roster {
    /// `expected` are workers that may be reading any commit, for all that a new leader knows.
    pub(crate) fn new(expected: impl Iterator<Item = String>) -> Self {
        Self {
            nodes: BTreeMap::new(),
            reachability: Reachability::default(),
            absent: expected.map(|name| (name, (Reads::default(), Duration::ZERO))).collect(),
        }
    }

    /// Unless it `is_expected`, a worker has to show that the store answers it, and that it can reach its peers.
    pub(crate) fn add(&mut self, link: LinkId, introduction: Introduction, is_expected: bool) {
        self.absent.remove(&introduction.name);
        let store = if is_expected { Reach::Has(Duration::ZERO) } else { Reach::Unproven };
        if !is_expected && introduction.role == Role::Worker {
            self.reachability.add_newcomer(link);
        } else if introduction.role == Role::Worker {
            // This one makes no check, and those that newcomers have made left it out.
            let is_newcomer = |node: &Node| node.introduction.role == Role::Worker && !node.is_member;
            for (newcomer, _) in self.nodes.iter().filter(|(_, node)| is_newcomer(node)) {
                self.reachability.add_newcomer(*newcomer);
            }
        }
        let node = Node {
            introduction,
            reads: Reads::default(),
            trouble: None,
            store,
            draining: false,
            stranded_until: Duration::ZERO,
            missed_flush: Epoch::default(),
            first_generation: None,
            is_member: is_expected,
            live_peers: None,
        };
        self.nodes.insert(link, node);
    }

    pub(crate) fn remove(&mut self, link: LinkId, now: Duration) {
        self.reachability.remove(link);
        self.absent.retain(|_, (_, since)| now < *since + ABSENCE);
        if let Some(node) = self.nodes.remove(&link).filter(|node| node.introduction.role != Role::Standby) {
            self.absent.insert(node.introduction.name, (node.reads, now));
        }
    }

    pub(crate) fn find(&self, name: &str) -> Option<(LinkId, &Node)> {
        self.nodes.iter().find(|(_, node)| node.introduction.name == name).map(|(link, node)| (*link, node))
    }

    /// Notes the members of a generation. Any that was left out for lack of the store is now being tried again.
    pub(crate) fn enlist(&mut self, members: &[LinkId], generation: Generation) {
        self.nodes.values_mut().for_each(|node| node.is_member = false);
        for member in members {
            let node = self.nodes.get_mut(member).expect("a candidate");
            node.first_generation.get_or_insert(generation);
            (node.is_member, node.stranded_until) = (true, Duration::ZERO);
            if matches!(node.store, Reach::Unproven | Reach::Stranded) {
                node.store = Reach::Lacks;
            }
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

    pub(crate) fn checked(&mut self, worker: LinkId, outcomes: &[Dials], now: Duration) {
        self.reachability.checked(worker, outcomes, |peer| self.nodes.contains_key(&peer), now);
    }

    /// Asks for the checks that are due.
    pub(crate) fn begin_checks(&mut self, now: Duration, out: &mut Vec<Action>) {
        let (workers, cut_off) = (self.links(Role::Worker), self.cut_off(now));
        for (worker, peers) in self.reachability.begin_checks(&workers, &cut_off, now) {
            let addresses = peers.iter().map(|peer| self.nodes[peer].introduction.addresses.peer.clone());
            out.push(Action::Send(vec![worker], FromLeader::Check(addresses.collect())));
        }
    }

    /// Tells each worker which others are worth dialling, if that has changed. For one that is cut off, those are the
    /// ones that it isn't known to fail to dial.
    pub(crate) fn announce_live_peers(&mut self, now: Duration, out: &mut Vec<Action>) {
        let (readers, cut_off) = (self.readers(), self.cut_off(now));
        let address = |link: &LinkId| self.nodes[link].introduction.addresses.peer.clone();
        let live = Arc::new(BTreeSet::from_iter(readers.iter().filter(|it| !cut_off.contains(it)).map(address)));
        let mut news = BTreeMap::<_, Vec<_>>::new();
        for &reader in &readers {
            let mut peers = live.clone();
            if cut_off.contains(&reader) {
                for ((_, to), _) in self.reachability.cuts_of(reader).filter(|((from, _), _)| *from == reader) {
                    Arc::make_mut(&mut peers).remove(&address(to));
                }
            }
            if self.nodes[&reader].live_peers.as_ref() != Some(&peers) {
                news.entry(peers).or_default().push(reader);
            }
        }
        for (peers, readers) in news {
            readers.iter().for_each(|it| self.nodes.get_mut(it).expect("a reader").live_peers = Some(peers.clone()));
            out.push(Action::Send(readers, FromLeader::LivePeers(BTreeSet::clone(&peers))));
        }
    }

    /// Leaves out the workers that are stranded without the store, for as long as they are, and returns their links.
    pub(crate) fn exclude_stranded(&mut self, now: Duration) -> Vec<LinkId> {
        let fit = self.nodes.values().filter(|node| node.is_eligible(now));
        let last_answered = fit.filter_map(|node| if let Reach::Has(at) = node.store { Some(at) } else { None }).max();
        let mut stranded = Vec::new();
        for (link, node) in &mut self.nodes {
            node.store = match (node.store, last_answered) {
                (Reach::Lacks, Some(_)) => Reach::LacksAlone { since: now, proven: None },
                (Reach::LacksAlone { .. }, None) => Reach::Lacks,
                (Reach::LacksAlone { since, proven }, Some(answered)) => {
                    // The others take seconds to notice an outage, so only their recent answers show that they are spared.
                    let proven = proven.or((answered >= since + STRANDING / 2).then_some(answered));
                    let has_lasted = now >= since + STRANDING && proven.is_some_and(|at| now >= at + PROBE_SKEW);
                    if has_lasted { Reach::Stranded } else { Reach::LacksAlone { since, proven } }
                }
                (reach, _) => reach,
            };
            if node.store == Reach::Stranded {
                node.stranded_until = now + STRANDING;
                stranded.push(*link);
            }
        }
        stranded
    }

    pub(crate) fn links(&self, role: Role) -> Vec<LinkId> {
        self.nodes.iter().filter(|(_, node)| node.introduction.role == role).map(|(link, _)| *link).collect()
    }

    /// The workers, whether or not they may own partitions. All of them serve reads.
    pub(crate) fn readers(&self) -> Vec<LinkId> {
        self.nodes.iter().filter(|(_, node)| node.introduction.role != Role::Standby).map(|(link, _)| *link).collect()
    }

    pub(crate) fn scanners(&self) -> Vec<Scanner> {
        let scanner = |Node { introduction: node, draining, .. }: &Node| match node.role {
            Role::Scanner { threads } if !draining => {
                Some(Scanner { name: node.name.clone(), address: node.addresses.peer.clone(), threads })
            }
            _ => None,
        };
        self.nodes.values().filter_map(scanner).collect()
    }

    /// The `--memory` of the smallest worker.
    pub(crate) fn least_memory_bytes(&self) -> u64 {
        self.nodes.values().filter_map(|node| node.introduction.memory_bytes).min().unwrap_or(u64::MAX)
    }

    /// The workers that should own partitions, in the order of their names.
    pub(crate) fn candidates(&self, now: Duration) -> Vec<LinkId> {
        self.reachability.connected(&self.eligible(now), |link| self.nodes[&link].is_member)
    }

    /// The workers that would be candidates if all could dial each other. If none has the store, any will do.
    fn eligible(&self, now: Duration) -> Vec<LinkId> {
        let mut willing = Vec::from_iter(self.nodes.iter().filter(|(_, node)| node.is_willing()));
        willing.retain(|(link, node)| node.is_member || self.reachability.is_checked(**link));
        willing.sort_by_key(|(_, node)| &node.introduction.name);
        if willing.iter().any(|(_, node)| node.is_eligible(now)) {
            willing.retain(|(_, node)| node.is_eligible(now));
        }
        willing.into_iter().map(|(link, _)| *link).collect()
    }

    /// The workers that are left out because of failed dials.
    pub(crate) fn cut_off(&self, now: Duration) -> Vec<LinkId> {
        let candidates = BTreeSet::from_iter(self.candidates(now));
        self.eligible(now).into_iter().filter(|link| !candidates.contains(link)).collect()
    }

    pub(crate) fn is_stranded(&self, link: LinkId, now: Duration) -> bool {
        now < self.nodes[&link].stranded_until
    }

    /// A worker's failed dials, for operators.
    pub(crate) fn describe_cuts(&self, link: LinkId) -> String {
        let name = |link| &self.nodes[link].introduction.name;
        let cuts =
            self.reachability.cuts_of(link).map(|((from, to), _)| format!("{} can't dial {}", name(from), name(to)));
        Vec::from_iter(cuts.take(3)).join(", ")
    }

    /// The commits that any worker may read.
    pub(crate) fn reads(&self, now: Duration) -> Reads {
        let present = self.readers().into_iter().map(|link| &self.nodes[&link].reads);
        let absent = self.absent.values().filter(|(_, since)| now < *since + ABSENCE).map(|(reads, _)| reads);
        present.chain(absent).cloned().reduce(Reads::and).unwrap_or_default()
    }
}
