//! The nodes that are connected to the leader, and which of them the next generation should have.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::{Epoch, Generation, Scanner};

use crate::message::{Introduction, Role};
use crate::{LinkId, Reads};

/// How long the reads of a worker that has lost its link are still protected from garbage collection.
const ABSENCE: Duration = Duration::from_secs(20);

/// How long a worker that its peers can't reach is left out, before it is tried again.
const EXCLUSION: Duration = Duration::from_secs(15);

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
    pub(crate) excluded_until: Duration,
    /// The last commit that answered a `FLUSH` while it was no member.
    pub(crate) missed_flush: Epoch,
    first_generation: Option<Generation>,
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

    fn is_eligible(&self, now: Duration) -> bool {
        !self.draining && self.excluded_until <= now && self.store != Reach::Unproven
    }
}

pub(crate) struct Roster {
    pub(crate) nodes: BTreeMap<LinkId, Node>,
    /// The last reads of each worker that has gone lately, and when that was.
    absent: BTreeMap<String, (Reads, Duration)>,
}

impl Roster {
    /// `expected` are workers that may be reading any commit, for all that a new leader knows.
    pub(crate) fn new(expected: impl Iterator<Item = String>) -> Self {
        Self {
            nodes: BTreeMap::new(),
            absent: expected.map(|name| (name, (Reads::default(), Duration::ZERO))).collect(),
        }
    }

    /// Unless it `is_expected`, a worker has to show that it has the store.
    pub(crate) fn add(&mut self, link: LinkId, introduction: Introduction, is_expected: bool) {
        self.absent.remove(&introduction.name);
        let store = if is_expected { Reach::Has(Duration::ZERO) } else { Reach::Unproven };
        let (reads, trouble, draining, excluded_until, missed_flush, first_generation) = Default::default();
        let node =
            Node { introduction, reads, trouble, store, draining, excluded_until, missed_flush, first_generation };
        self.nodes.insert(link, node);
    }

    pub(crate) fn remove(&mut self, link: LinkId, now: Duration) {
        self.absent.retain(|_, (_, since)| now < *since + ABSENCE);
        if let Some(node) = self.nodes.remove(&link).filter(|node| node.introduction.role != Role::Standby) {
            self.absent.insert(node.introduction.name, (node.reads, now));
        }
    }

    pub(crate) fn find(&self, name: &str) -> Option<(LinkId, &Node)> {
        self.nodes.iter().find(|(_, node)| node.introduction.name == name).map(|(link, node)| (*link, node))
    }

    /// Any of them that was being left out is now being tried again.
    pub(crate) fn enlist(&mut self, members: &[LinkId], generation: Generation) {
        for member in members {
            let node = self.nodes.get_mut(member).expect("a candidate");
            node.first_generation.get_or_insert(generation);
            node.excluded_until = Duration::ZERO;
            if matches!(node.store, Reach::Unproven | Reach::Stranded) {
                node.store = Reach::Lacks;
            }
        }
    }

    /// Leaves out a worker that couldn't be reached in `generation`, unless its link is newer: then it had restarted.
    pub(crate) fn exclude(&mut self, name: &str, generation: Generation, now: Duration) {
        if let Some(node) = self.nodes.values_mut().find(|node| node.introduction.name == name)
            && node.first_generation.is_some_and(|first| first <= generation)
        {
            node.excluded_until = now + EXCLUSION;
        }
    }

    /// Leaves out the workers that are stranded without the store, for as long as they are, and returns their links.
    pub(crate) fn exclude_stranded(&mut self, now: Duration) -> Vec<LinkId> {
        let fit = self.nodes.values().filter(|node| node.introduction.role == Role::Worker && node.is_eligible(now));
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
                node.excluded_until = node.excluded_until.max(now + STRANDING);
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

    /// The workers that should own partitions, in the order of their names.
    pub(crate) fn candidates(&self, now: Duration) -> Vec<LinkId> {
        let mut willing = self.links(Role::Worker);
        willing.retain(|link| !self.nodes[link].draining);
        willing.sort_by_key(|link| &self.nodes[link].introduction.name);
        let reachable: Vec<_> = willing.iter().copied().filter(|link| self.nodes[link].is_eligible(now)).collect();
        if reachable.is_empty() { willing } else { reachable }
    }

    /// The commits that any worker may read.
    pub(crate) fn reads(&self, now: Duration) -> Reads {
        let present = self.readers().into_iter().map(|link| &self.nodes[&link].reads);
        let absent = self.absent.values().filter(|(_, since)| now < *since + ABSENCE).map(|(reads, _)| reads);
        present.chain(absent).cloned().reduce(Reads::and).unwrap_or_default()
    }
}
