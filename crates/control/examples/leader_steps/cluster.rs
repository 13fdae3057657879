//! A leader among workers and a log that are only played, on a virtual clock. Each of the leader's steps is timed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, SystemTime};

use seamline_control::message::{Dials, FromLeader, Introduction, Progress, Role, ToLeader};
use seamline_control::{Action, Event, Leader, LinkId, Now, Settings};
use seamline_core::catalog::{Definition, ViewState};
use seamline_core::cluster::Command;
use seamline_core::{
    Addresses, Barrier, BuildProgress, Catalog, Commit, Epoch, EpochReport, Extent, Generation, Incarnation,
    ObjectName, Overrun, PeerAddress, RelationId, Upload,
};

const NOWHERE: Extent = Extent { object: ObjectName::new(Generation(0), 0, 0), offset: 0, len: 0, checksum: 0 };
/// How long each epoch takes.
const EPOCH_TIME: Duration = Duration::from_millis(50);

/// The longest of some steps, and the kind of its event.
pub type Longest = BTreeMap<&'static str, Duration>;

pub struct Cluster {
    leader: Leader,
    settings: Settings,
    now: Duration,
    /// The number of the worker on each link.
    pub workers: BTreeMap<LinkId, u64>,
    last_link: LinkId,
    /// What the leader has yet to hear.
    events: VecDeque<Event>,
    generation: Generation,
    pub members: Vec<LinkId>,
    /// The barrier whose epoch is running, and when that ends.
    running: Option<(Barrier, Duration)>,
    /// Whether no epoch ends.
    pub is_stalled: bool,
    /// Whether every third worker is cut off from the rest, though not from the leader.
    pub is_split: bool,
    /// The catalog of the last barrier, and that of the last commit.
    pub catalog: Catalog,
    committed: Catalog,
    commit: Option<Commit>,
    pub trailing: BTreeSet<RelationId>,
    /// How many commands have yet to be answered.
    unanswered: usize,
    pub longest: Longest,
}

impl Cluster {
    /// So many workers are about to connect to a new leader with this catalog.
    pub fn new(worker_count: u64, catalog: Catalog) -> Self {
        let partitions = (8 * worker_count as usize).next_power_of_two();
        let settings = Settings { partitions, expected_workers: worker_count as usize, ..Settings::default() };
        let me = introduce(u64::MAX, Role::Standby);
        Self {
            leader: Leader::new(me, settings.clone(), Generation(0), None, catalog.clone()),
            settings,
            now: Duration::ZERO,
            workers: BTreeMap::new(),
            last_link: LinkId(0),
            events: VecDeque::new(),
            generation: Generation(0),
            members: Vec::new(),
            running: None,
            is_stalled: false,
            is_split: false,
            committed: catalog.clone(),
            catalog,
            commit: None,
            trailing: BTreeSet::new(),
            unanswered: 0,
            longest: Longest::new(),
        }
    }

    /// A standby takes over, and all workers connect to it.
    pub fn change_leader(&mut self) {
        let (me, commit) = (introduce(u64::MAX, Role::Standby), self.commit.clone());
        self.leader = Leader::new(me, self.settings.clone(), self.generation, commit, self.committed.clone());
        (self.now, self.running, self.members, self.events) = Default::default();
        std::mem::take(&mut self.workers).into_values().for_each(|number| self.connect(number));
    }

    pub fn connect(&mut self, number: u64) {
        self.last_link.0 += 1;
        self.workers.insert(self.last_link, number);
        self.events.push_back(Event::Arrived(self.last_link, introduce(number, Role::Worker)));
    }

    /// Returns the worker's number.
    pub fn lose(&mut self, link: LinkId) -> u64 {
        self.events.push_back(Event::Lost(link));
        self.workers.remove(&link).expect("a worker")
    }

    pub fn say(&mut self, link: LinkId, message: ToLeader) {
        self.events.push_back(Event::Heard(link, message));
        self.hear_all();
    }

    pub fn report(&mut self, link: LinkId, progress: Progress) {
        self.say(link, ToLeader::Progress(self.generation, progress));
    }

    pub fn command(&mut self, command: Command) {
        let link = *self.workers.keys().next().expect("a worker");
        self.unanswered += 1;
        self.events.push_back(Event::Heard(link, ToLeader::Command(0, command, Epoch(u64::MAX))));
    }

    /// Lets some time pass.
    pub fn wait(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.hear_all();
            let ends_at = self.running.as_ref().map(|(_, at)| *at).filter(|_| !self.is_stalled);
            self.now = self.leader.deadline().min(ends_at.unwrap_or(end)).clamp(self.now, end);
            match self.running.take_if(|_| ends_at.is_some_and(|at| at <= self.now)) {
                Some((barrier, _)) => self.end_epoch(&barrier),
                None => self.events.push_back(Event::Tick),
            }
        }
    }

    /// Waits until all workers are members, all commands are answered, and all views are ready or have failed.
    pub fn settle(&mut self) {
        let is_done = |state: &ViewState| matches!(state, ViewState::Ready { .. } | ViewState::Failed(_));
        for _ in 0..600 {
            self.wait(Duration::from_secs(1));
            if self.members.len() == self.workers.len()
                && self.unanswered == 0
                && self.trailing.is_empty()
                && self.committed.views().all(|(_, it)| is_done(&it.state) && it.replaces.is_none())
            {
                return;
            }
        }
        panic!("the cluster has not settled in ten minutes");
    }

    fn hear_all(&mut self) {
        while let Some(event) = self.events.pop_front() {
            let (kind, wall) = (kind_of(&event), SystemTime::UNIX_EPOCH + self.now);
            self.leader.note_unread_inputs(!self.events.is_empty());
            let began = processor_time();
            let actions = self.leader.step(Now { elapsed: self.now, wall, own_wall: wall }, event);
            let longest = self.longest.entry(kind).or_default();
            *longest = (processor_time() - began).max(*longest);
            actions.into_iter().for_each(|action| self.carry_out(action));
        }
    }

    fn carry_out(&mut self, action: Action) {
        match action {
            Action::Send(to, message) => self.deliver(to, message),
            Action::Raise(_) => self.events.push_back(Event::Raised),
            Action::Publish(mut proposal) => {
                if let Some(last) = self.commit.as_ref().filter(|last| proposal.trailing.lacks(last)) {
                    proposal.trailing.add(last, NOWHERE);
                }
                proposal.new_catalog.take().into_iter().for_each(|catalog| self.committed = catalog);
                self.commit = Some(proposal.complete(vec![NOWHERE], Default::default()).0);
                self.events.extend(self.commit.clone().map(Event::Published));
            }
            Action::Alarm(message) => panic!("{message}"),
            Action::Close(_) | Action::Warn(_) | Action::FreeReserve => {}
        }
    }

    fn deliver(&mut self, to: Vec<LinkId>, message: FromLeader) {
        let mut answer = |message| self.events.push_back(Event::Heard(to[0], message));
        match message {
            FromLeader::Check(peers) => {
                let is_apart = |number: u64| self.is_split && number.is_multiple_of(3);
                let side = self.workers.get(&to[0]).is_some_and(|&number| is_apart(number));
                let dial = |peer: &PeerAddress| match is_apart(peer.incarnation.0) == side {
                    true => Dials::BothWork,
                    false => Dials::OutboundFails,
                };
                answer(ToLeader::Checked(peers.iter().map(dial).collect()))
            }
            FromLeader::Probe(probe, _) => answer(ToLeader::Probed(probe, Ok(Duration::ZERO))),
            FromLeader::Warm(ticket, _) => answer(ToLeader::Warmed(ticket, true)),
            FromLeader::Released => _ = self.workers.contains_key(&to[0]).then(|| self.lose(to[0])),
            FromLeader::Start(terms) => {
                (self.generation, self.members, self.catalog) = (terms.generation, to, self.committed.clone())
            }
            FromLeader::Stop => (self.running, self.members) = Default::default(),
            FromLeader::Barrier(_, barrier) => self.running = Some((barrier, self.now + EPOCH_TIME)),
            FromLeader::Outcome(_, outcome) => self.unanswered -= outcome.map(|_| 1).expect("a command succeeds"),
            _ => {}
        }
    }

    /// Each view has two stages, and finishes one in each epoch. One that trails has caught up at once.
    fn end_epoch(&mut self, barrier: &Barrier) {
        barrier.definitions.iter().for_each(|definition| self.catalog.apply(definition));
        if barrier.definitions.iter().any(|it| matches!(it, Definition::Truncate(_))) {
            self.trailing = self.catalog.views().map(|(id, _)| id).collect();
        }
        barrier.rejoining.iter().for_each(|view| _ = self.trailing.remove(view));
        let builds = Vec::from_iter(self.catalog.views().filter_map(|(id, view)| {
            let (stage, overrun) = match view.state {
                ViewState::Backfilling { stage } => (stage, None),
                _ => self.trailing.contains(&id).then_some((1, Some(Overrun::BulkChange)))?,
            };
            let wanted_rows = vec![(1, 10); view.index_candidates.len()];
            let part = BuildProgress { view: id, stage, stages: 2, stage_done: true, ..BuildProgress::default() };
            Some(BuildProgress { overrun, wanted_rows, ..part })
        }));
        let members = self.members.clone();
        for &link in &members {
            let report = EpochReport { builds: builds.clone(), threads: 5, ..EpochReport::default() };
            self.report(link, Progress::Ran(barrier.epoch, report));
        }
        for link in members.into_iter().filter(|_| barrier.commit) {
            let (failing, held, changelog_segments, stored, next_sequence, took) = Default::default();
            let upload = Upload { manifest: NOWHERE, failing, held, changelog_segments, stored, next_sequence, took };
            self.report(link, Progress::Uploaded(barrier.epoch, upload, Default::default()));
        }
    }
}

pub fn name_of(number: u64) -> String {
    format!("worker-{number}")
}

fn introduce(number: u64, role: Role) -> Introduction {
    let peer = PeerAddress { host_port: format!("{}:7000", name_of(number)), incarnation: Incarnation(number) };
    let addresses = Addresses { peer, ..Addresses::default() };
    Introduction { name: name_of(number), role, addresses, memory_bytes: Some(16 << 30), zone: None }
}

fn kind_of(event: &Event) -> &'static str {
    match event {
        Event::Tick => "tick",
        Event::Arrived(..) => "arrival",
        Event::Lost(_) => "loss",
        Event::Raised => "new generation",
        Event::Published(_) => "commit",
        Event::Heard(_, ToLeader::Command(..)) => "command",
        Event::Heard(_, ToLeader::Status(_)) => "status",
        Event::Heard(_, ToLeader::Progress(_, Progress::Ran(..))) => "epoch's report",
        Event::Heard(_, ToLeader::Progress(_, Progress::Uploaded(..))) => "upload",
        Event::Heard(_, ToLeader::Received(_)) => "links' report",
        _ => "other message",
    }
}

/// That of this thread, so that a crowded machine adds little.
fn processor_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
