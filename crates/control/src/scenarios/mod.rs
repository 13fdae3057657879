//! Stories about a leader, and the trace of what it does in each. Its workers and its log answer at once, unless the
//! story has stalled them.

mod admission;
mod barriers;
mod failures;
mod gate;
mod handover;
mod health;
mod indexes;
mod membership;
mod overlap;
mod overload;
mod pieces;
mod placement;
mod shadows;
mod slowness;
mod throttling;
mod trailing;
mod views;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use seamline_core::catalog::{Definition, Kind, Noun, Relation, View, ViewState};
use seamline_core::cluster::{Command, Status};
use seamline_core::index::Supply;
use seamline_core::plan::Plan;
use seamline_core::{
    Addresses, Barrier, BuildProgress, EpochReport, Incarnation, ObjectName, Overrun, PeerAddress, RelationId,
    SqlState, Upload,
};

use super::message::{Dials, Need, Probe, Progress, Role, StoreWait, Suspicion};
use super::*;

const NOWHERE: Extent = Extent { object: ObjectName::new(Generation(0), 0, 0), offset: 0, len: 0, checksum: 0 };

const RAN: fn(&Event) -> bool = |event| matches!(event, Event::Heard(_, ToLeader::Progress(_, Progress::Ran(..))));
const UPLOADS: fn(&Event) -> bool =
    |event| matches!(event, Event::Heard(_, ToLeader::Progress(_, Progress::Uploaded(..))));
const LOG: fn(&Event) -> bool = |event| matches!(event, Event::Published(_));

struct Story {
    leader: Leader,
    now: Duration,
    /// Every node that has connected. Its place is its link.
    names: Vec<&'static str>,
    generation: Generation,
    /// The workers' catalog, and how many stages each has finished of every view, which has two.
    catalog: Catalog,
    stages_done: BTreeMap<&'static str, u32>,
    /// The ready views that trail, whether they have caught up, and whether they then get through an epoch.
    trailing: BTreeSet<RelationId>,
    has_caught_up: bool,
    can_rejoin: bool,
    /// The views that have ever been shed, and the milliseconds that each view takes in a data epoch.
    shed: BTreeMap<RelationId, Overrun>,
    costs: BTreeMap<RelationId, u64>,
    /// What else the workers report of each epoch.
    symptoms: fn(&Barrier, &mut EpochReport),
    /// What each says with its uploads.
    store_waits: BTreeMap<&'static str, StoreWait>,
    /// The last commit proposed, and its catalog.
    commit: Option<Commit>,
    committed: Catalog,
    stalls: fn(&Event) -> bool,
    stalled: Vec<Event>,
    trace: Vec<String>,
    status: Option<Status>,
    /// Who was told to warm its cache, and with which partitions.
    warmed: Vec<(&'static str, Vec<u16>)>,
    /// The ticket that each was last told it under, unless it gains nothing any more.
    warming: BTreeMap<&'static str, u64>,
    /// Those of the last barrier.
    starts_steps: bool,
    stops_new_views: bool,
    scanners: usize,
    /// The epochs that were data epochs.
    data_epochs: Vec<u64>,
    reassured_at: Duration,
    /// Whether the first worker fails to dial the second.
    is_cut: fn(&str, &str) -> bool,
    /// The milliseconds that a worker needs for a probe at a moment. Pings are left to the story.
    probe_takes: fn(&str, Probe, Duration) -> u64,
    /// The answers to probes, and when each is due.
    probing: Vec<(Duration, Event)>,
    /// What the operator has been told, and what workers have of being left out.
    warnings: Vec<String>,
    left_out: BTreeSet<&'static str>,
}

impl Story {
    /// A new cluster that expects two workers, and commits every fourth barrier.
    fn new(early_commit: bool) -> Self {
        let settings =
            Settings { partitions: 6, expected_workers: 2, commit_every: 4, early_commit, ..Settings::default() };
        Self {
            leader: Leader::new(introduce("leader", Role::Standby), settings, Generation(0), None, Catalog::default()),
            now: Duration::ZERO,
            names: Vec::new(),
            generation: Generation(0),
            catalog: Catalog::default(),
            stages_done: BTreeMap::new(),
            trailing: BTreeSet::new(),
            has_caught_up: false,
            can_rejoin: true,
            shed: BTreeMap::new(),
            costs: BTreeMap::new(),
            commit: None,
            committed: Catalog::default(),
            symptoms: |_, _| {},
            store_waits: BTreeMap::new(),
            stalls: |_| false,
            stalled: Vec::new(),
            trace: Vec::new(),
            status: None,
            warmed: Vec::new(),
            warming: BTreeMap::new(),
            starts_steps: true,
            stops_new_views: false,
            scanners: 0,
            data_epochs: Vec::new(),
            reassured_at: Duration::ZERO,
            is_cut: |_, _| false,
            probe_takes: |_, _, _| 0,
            probing: Vec::new(),
            warnings: Vec::new(),
            left_out: BTreeSet::new(),
        }
    }

    /// The same, once workers `a` and `b` have committed epoch 1.
    fn running(early_commit: bool) -> Self {
        let mut story = Self::new(early_commit);
        story.connect("a").connect("b").skip();
        story
    }

    fn link(&self, name: &str) -> LinkId {
        LinkId(self.names.iter().rposition(|known| *known == name).unwrap() as u64)
    }

    fn arrive(&mut self, name: &'static str, introduction: Introduction) -> &mut Self {
        self.names.push(name);
        self.happen(Event::Arrived(self.link(name), introduction))
    }

    fn connect(&mut self, name: &'static str) -> &mut Self {
        self.arrive(name, introduce(name, Role::Worker)).say(name, pinged(true))
    }

    fn lose(&mut self, name: &str) -> &mut Self {
        self.happen(Event::Lost(self.link(name)))
    }

    fn say(&mut self, name: &str, message: ToLeader) -> &mut Self {
        self.happen(Event::Heard(self.link(name), message))
    }

    fn report(&mut self, name: &str, progress: Progress) -> &mut Self {
        self.say(name, ToLeader::Progress(self.generation, progress))
    }

    fn command(&mut self, command: Command) -> &mut Self {
        self.say("a", ToLeader::Command(0, command, Epoch(0)))
    }

    /// A view over `upstream`, or with none, a table.
    fn create(&mut self, name: &str, upstream: Option<u32>) -> &mut Self {
        self.create_as(name, upstream.map(|id| Plan::Scan { relation: RelationId(id), columns: Vec::new() }))
    }

    fn create_as(&mut self, name: &str, plan: Option<Plan>) -> &mut Self {
        let kind = plan.map_or(Kind::Table { key: Vec::new() }, |plan| Kind::View(View::new(Default::default(), plan)));
        let relation = Relation::new(name.into(), Vec::new(), kind);
        self.command(Command::Create { relation, if_not_exists: false })
    }

    fn drop_table(&mut self, name: &str, cascade: bool) -> &mut Self {
        self.command(Command::Drop { names: vec![name.into()], noun: Noun::Table, if_exists: false, cascade })
    }

    fn finish_stages(&mut self, name: &'static str, stages: u32) -> &mut Self {
        self.stages_done.insert(name, stages);
        self
    }

    fn symptoms(&mut self, symptoms: fn(&Barrier, &mut EpochReport)) -> &mut Self {
        self.symptoms = symptoms;
        self
    }

    /// For `count` epochs or more, the workers take this long to answer.
    fn slow_epochs(&mut self, count: usize, milliseconds: u64) -> &mut Self {
        for _ in 0..count {
            self.stall(|event| RAN(event) || UPLOADS(event)).wait(milliseconds).answer_an_epoch();
        }
        self
    }

    /// For so many seconds, each data epoch takes as many milliseconds as the story then says. In a flood, each calls
    /// for the next.
    fn live(&mut self, seconds: u64, is_flood: bool, milliseconds: impl Fn(&Self) -> u64) -> &mut Self {
        let end = self.now + Duration::from_secs(seconds);
        self.stall(|event| RAN(event) || UPLOADS(event));
        while self.now < end {
            let Some(epoch) = self.stalled.iter().find_map(ran) else {
                self.wait(10);
                continue;
            };
            if self.data_epochs.last() == Some(&epoch.0) {
                if is_flood {
                    self.report("a", Progress::Needs(Need::DataEpoch, epoch.next()));
                }
                self.wait(milliseconds(self));
            }
            self.answer_an_epoch();
        }
        self
    }

    /// Lets through what the workers have said of the first epoch that is stalled.
    fn answer_an_epoch(&mut self) {
        let first = self.stalled.iter().find_map(ran);
        let end = self.stalled.iter().position(|event| ran(event) > first).unwrap_or(self.stalled.len());
        for event in self.stalled.drain(..end).collect::<Vec<_>>() {
            let next = self.step(event);
            self.play(next.into());
        }
    }

    fn stall(&mut self, stalls: fn(&Event) -> bool) -> &mut Self {
        self.stalls = stalls;
        self
    }

    fn resume(&mut self) -> &mut Self {
        self.stalls = |_| false;
        let stalled = std::mem::take(&mut self.stalled);
        self.play(stalled.into())
    }

    fn wait(&mut self, milliseconds: u64) -> &mut Self {
        let end = self.now + Duration::from_millis(milliseconds);
        while self.leader.deadline() <= end {
            self.now = self.now.max(self.leader.deadline());
            let answers = self.probing.extract_if(.., |(due, _)| *due <= self.now).map(|(_, answer)| answer).collect();
            self.play(answers).happen(Event::Tick);
        }
        self.now = end;
        self
    }

    fn skip(&mut self) -> &mut Self {
        self.trace.clear();
        self
    }

    /// What the leader has done since the last look. A barrier is its epoch, with `!` if it commits.
    #[track_caller]
    fn expect(&mut self, trace: &str) -> &mut Self {
        assert_eq!(self.trace.join("; "), trace);
        self.skip()
    }

    #[track_caller]
    fn expect_views(&mut self, views: &str) -> &mut Self {
        let status = self.say("a", ToLeader::Status(0)).status.take().unwrap();
        let rows = status.views.iter().map(|view| {
            let (scanned, total, throttled_by) = (view.rows_scanned, view.rows_total, view.throttled_by.as_deref());
            format!("{} {} {scanned}/{total} {}", view.name, describe(&view.state), throttled_by.unwrap_or("-"))
        });
        assert_eq!(rows.collect::<Vec<_>>().join("; "), views);
        self
    }

    fn clock(&self) -> Now {
        let wall = SystemTime::UNIX_EPOCH + self.now;
        Now { elapsed: self.now, wall, own_wall: wall }
    }

    fn happen(&mut self, event: Event) -> &mut Self {
        self.play([event].into())
    }

    fn play(&mut self, mut events: VecDeque<Event>) -> &mut Self {
        while let Some(event) = events.pop_front() {
            if (self.stalls)(&event) {
                self.stalled.push(event);
                continue;
            }
            events.extend(self.step(event));
        }
        self
    }

    fn step(&mut self, event: Event) -> Vec<Event> {
        let mut events = Vec::new();
        for action in self.leader.step(self.clock(), event) {
            match action {
                Action::Send(to, message) => events.extend(self.deliver(&to, message)),
                Action::Close(link) => self.trace.push(format!("close link {}", link.0)),
                Action::Alarm(message) => panic!("{message}"),
                Action::Warn(message) => self.warnings.push(message),
                Action::FreeReserve => self.trace.push("free reserve".into()),
                Action::Raise(_) => events.push(Event::Raised),
                Action::Publish(mut proposal) => {
                    if let Some(last) = self.commit.as_ref().filter(|last| proposal.trailing.lacks(last)) {
                        proposal.trailing.add(last, NOWHERE);
                    }
                    self.committed = proposal.new_catalog.as_ref().unwrap_or(&self.committed).clone();
                    self.commit = Some(proposal.complete(vec![NOWHERE], Default::default()).0);
                    events.extend(self.commit.clone().map(Event::Published));
                }
            }
        }
        events
    }

    fn deliver(&mut self, to: &[LinkId], message: FromLeader) -> Vec<Event> {
        match message {
            FromLeader::Start(terms) => {
                let owners: String = (0..6).map(|p| terms.workers[terms.ownership.owner(p)].0.as_str()).collect();
                self.trace.push(format!("start {owners} from {}", terms.epoch()));
                self.generation = terms.generation;
                self.catalog = self.committed.clone();
            }
            FromLeader::Barrier(_, barrier) => return self.run_epoch(to, &barrier),
            FromLeader::Committed(_, epoch) => self.trace.push(format!("committed {epoch}")),
            FromLeader::Stop => self.trace.push("stop".into()),
            FromLeader::Outcome(_, outcome) => {
                self.trace.push(outcome.map_or_else(|e| e.state.as_str().into(), |_| "ok".into()))
            }
            FromLeader::Status(_, status) => self.status = Some(status),
            FromLeader::Warm(_, partitions) if partitions.is_empty() => {
                _ = self.warming.remove(self.names[to[0].0 as usize])
            }
            FromLeader::Warm(ticket, partitions) => {
                self.warmed.push((self.names[to[0].0 as usize], partitions));
                self.warming.insert(self.names[to[0].0 as usize], ticket);
                return vec![Event::Heard(to[0], ToLeader::Warmed(ticket, true))];
            }
            FromLeader::Check(peers) => {
                let me = self.names[to[0].0 as usize];
                let dials = |PeerAddress { host_port: peer, .. }: &PeerAddress| match (
                    (self.is_cut)(me, peer),
                    (self.is_cut)(peer, me),
                ) {
                    (true, _) => Dials::OutboundFails,
                    (_, true) => Dials::InboundFails,
                    _ => Dials::BothWork,
                };
                return vec![Event::Heard(to[0], ToLeader::Checked(peers.iter().map(dials).collect()))];
            }
            FromLeader::Probe(Probe::Ping, _) => {}
            FromLeader::Probe(probe, timeout) => {
                let took = Duration::from_millis((self.probe_takes)(self.names[to[0].0 as usize], probe, self.now));
                let outcome = if took <= timeout { Ok(took) } else { Err(format!("{probe:?} hangs")) };
                let answer = Event::Heard(to[0], ToLeader::Probed(probe, outcome));
                if took.is_zero() {
                    return vec![answer];
                }
                self.probing.push((self.now + took.min(timeout), answer));
            }
            FromLeader::LeftOut(Some(_)) => drop(self.left_out.insert(self.names[to[0].0 as usize])),
            FromLeader::LeftOut(None) => drop(self.left_out.remove(self.names[to[0].0 as usize])),
            FromLeader::LivePeers(_) | FromLeader::SecondHome(_) => {}
            FromLeader::Released => self.trace.push(format!("release {}", self.names[to[0].0 as usize])),
            FromLeader::Leading => self.reassured_at = self.now,
            FromLeader::AskTime => unreachable!("only the coordinator asks"),
        }
        Vec::new()
    }

    /// What each view that doesn't trail takes in a data epoch.
    fn view_times(&self) -> impl Iterator<Item = (RelationId, Duration)> {
        let is_ready = |view| self.catalog.get(view).is_some_and(|view| view.is_ready());
        let in_epoch = self.costs.iter().filter(move |(view, _)| is_ready(**view) && !self.trailing.contains(view));
        in_epoch.map(|(&view, &cost)| (view, Duration::from_millis(cost)))
    }

    fn run_epoch(&mut self, workers: &[LinkId], barrier: &Barrier) -> Vec<Event> {
        let mut line = format!("{}{}", barrier.epoch, if barrier.commit { "!" } else { "" });
        for definition in &barrier.definitions {
            let name = |id: &RelationId| &self.catalog.get(*id).unwrap().name;
            line += &match definition {
                Definition::Create(_, relation) => format!(" +{}", relation.name),
                Definition::Publish(id, _) => format!(" {}:publish", name(id)),
                Definition::Supply(id, _, Supply::Shared(index)) => format!(" {}:shares{}", name(id), index.0),
                Definition::Supply(id, _, Supply::Private) => format!(" {}:private", name(id)),
                Definition::Supply(id, ..) => format!(" {}:own", name(id)),
                Definition::Retain(id, _) => format!(" retain:{}", id.0),
                Definition::SetUser(name, _) => format!(" user:{name}"),
                Definition::Drop(id) => format!(" -{}", name(id)),
                Definition::SetState(id, state) => format!(" {}:{}", name(id), describe(state)),
                Definition::Rename(id, to) | Definition::RenameColumn(id, _, to) => format!(" {}>{to}", name(id)),
                Definition::SetRateLimit(id, limit) => format!(" {}:{limit:?}", name(id)),
                other => format!(" {other:?}"),
            };
            if let Definition::Swap(view, _) | Definition::TakeOver { view, .. } = definition {
                self.trailing.remove(view);
            }
            self.catalog.apply(definition);
        }
        for view in &barrier.rejoining {
            line += &format!(" {}:rejoin", self.catalog.get(*view).unwrap().name);
            self.trailing.retain(|other| other != view || !self.can_rejoin);
        }
        for view in &barrier.shed {
            line += &format!(" {}:shed", self.catalog.get(*view).unwrap().name);
            self.trailing.insert(*view);
            self.shed.insert(
                *view,
                if barrier.allowance.over_limit.contains(view) { Overrun::OwnerLimit } else { Overrun::Overload },
            );
        }
        self.trace.push(line);
        self.data_epochs.extend(barrier.data_epoch.then_some(barrier.epoch.0));
        (self.starts_steps, self.stops_new_views) = (barrier.allowance.starts_steps, barrier.allowance.stops_new_views);
        self.scanners = barrier.allowance.scanners.len();

        let mut news = Vec::new();
        for &link in workers {
            let done = self.stages_done.get(self.names[link.0 as usize]).copied().unwrap_or(0);
            let builds = self.catalog.with_shadows().filter_map(|(view, relation)| {
                let (stage, done, overrun) = match relation.view()?.state {
                    ViewState::Backfilling { stage } => (stage, done, None),
                    ViewState::Ready { .. } if self.trailing.contains(&view) => {
                        let overrun = self.shed.get(&view).copied().unwrap_or(Overrun::Time);
                        (1, 2 * u32::from(self.has_caught_up), Some(overrun))
                    }
                    _ => return None,
                };
                Some(BuildProgress {
                    wanted_rows: vec![(2, 10)],
                    view,
                    stage,
                    stages: 2,
                    overrun,
                    stage_done: stage < done,
                    rows_scanned: 5,
                    rows_total: 8,
                    ..BuildProgress::default()
                })
            });
            let mut report = EpochReport {
                builds: builds.collect(),
                view_times: self.view_times().collect(),
                threads: 2,
                processor_time: Duration::MAX,
                ..EpochReport::default()
            };
            (self.symptoms)(barrier, &mut report);
            news.push((link, Progress::Ran(barrier.epoch, report)));
            let upload = Upload {
                stored: Vec::new(),
                manifest: NOWHERE,
                failing: Vec::new(),
                held: Vec::new(),
                changelog_segments: Vec::new(),
                next_sequence: 0,
                took: Default::default(),
            };
            let store_wait = self.store_waits.get(self.names[link.0 as usize]).copied().unwrap_or_default();
            news.extend(barrier.commit.then_some((link, Progress::Uploaded(barrier.epoch, upload, store_wait))));
        }
        news.into_iter().map(|(link, news)| Event::Heard(link, ToLeader::Progress(self.generation, news))).collect()
    }
}

/// The epoch that the event says a worker has run.
fn ran(event: &Event) -> Option<Epoch> {
    if let Event::Heard(_, ToLeader::Progress(_, Progress::Ran(epoch, _))) = event { Some(*epoch) } else { None }
}

/// The leader's own requests, which are like `probe`, fail.
fn symptom(probe: Probe, why: &str) -> Event {
    Event::Symptom(Some(Suspicion { probe, why: why.into() }))
}

fn pinged(has_passed: bool) -> ToLeader {
    ToLeader::Probed(Probe::Ping, if has_passed { Ok(Duration::ZERO) } else { Err("no answer".into()) })
}

fn introduce(name: &str, role: Role) -> Introduction {
    let peer = PeerAddress { host_port: name.into(), incarnation: Incarnation(name.as_bytes()[0].into()) };
    let addresses = Addresses { peer, ..Addresses::default() };
    Introduction { name: name.into(), role, addresses, memory_bytes: None, zone: None }
}

fn describe(state: &ViewState) -> String {
    match state {
        ViewState::Backfilling { stage } => format!("stage{stage}"),
        ViewState::Ready { .. } => "ready".into(),
        ViewState::Failed(_) => "failed".into(),
        ViewState::Queued => "queued".into(),
    }
}
