//! The coordinator in charge.
//!
//! ```text
//! Gathering --enough workers--> Raising --the log agrees--> Running --a member comes, goes or fails--> Gathering
//! ```
//!
//! Workers hear of a generation only after the log has taken its number, and of a commit only after the log has taken
//! that. So no two generations share a number, and nobody is told of anything that a crash could undo.

mod cadence;
mod clocks;
mod deadlines;
mod gate;
mod generation;
mod handover;
mod health;
mod lags;
mod narrow_links;
mod placement;
mod reachability;
mod recovery;
mod relief;
mod roster;
mod slow_uploads;
mod slowness;
mod stall;
mod starvation;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::{replace, take};
use std::time::Duration;

use seamline_core::catalog::Definition;
use seamline_core::cluster::{Command, CommitStatus, NodeStatus, Status};
use seamline_core::{Catalog, Commit, Error, Generation, LargestWorkers, Ownership, Pace, RelationId, SqlState};

use crate::builds::Builds;
use crate::catalog::commands;
use crate::leader::deadlines::Deadlines;
use crate::leader::generation::{Asker, LiveGeneration, answer};
use crate::leader::handover::Handover;
use crate::leader::narrow_links::NarrowLinks;
use crate::leader::placement::{Placer, shares};
use crate::leader::recovery::Recovery;
use crate::leader::roster::Roster;
use crate::leader::slow_uploads::SlowUploads;
use crate::leader::slowness::Slowness;
use crate::leader::stall::{Awaited, Stall, late_members};
use crate::leader::starvation::Starvation;
use crate::message::{FromLeader, Introduction, Probe, Progress, Role, Start, ToLeader};
use crate::{Action, Event, LinkId, Now, Reads, Settings};

/// How often the roster is looked over.
const TICK: Duration = Duration::from_millis(100);
/// How long a new leader waits for the last commit's members, from when the first worker connects. A busy cluster's leader
/// waits as long if it has lost most of them, as in a restart of all: the first to return would each get partitions that are cold.
const WAIT_AT_TAKEOVER: Duration = Duration::from_secs(3);
/// How long a lost worker has to come back, before its partitions go to the others; unless the leader [fails over at once](Leader::fails_over_at_once).
const WAIT_AFTER_LOSS: Duration = Duration::from_millis(500);
/// How long a command waits for a generation to run in.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(8);
/// After waiting this long for the log through a fault of its own, the leader lets a standby try.
const LOG_TIMEOUT: Duration = Duration::from_secs(2);
/// The generations that start within this long of damage being met are wary of it.
const SUSPICION: Duration = Duration::from_secs(600);
/// How long a [`ToLeader::SecondHomeIsCold`] holds. It is repeated twice a second.
const COLD_FOR: Duration = Duration::from_millis(1500);
const RECENT_COMMITS: usize = 256;

enum Phase {
    /// `since` there has been a worker, waiting up to `wait` for those of the last commit.
    Gathering {
        since: Option<Duration>,
        wait: Duration,
    },
    /// It `is_early` if that wait has been cut short.
    Raising {
        since: Duration,
        is_early: bool,
    },
    Running(Box<LiveGeneration>),
}

/// Decides what the cluster does next, from its taking over until a write to the log loses.
pub struct Leader {
    me: Introduction,
    settings: Settings,
    /// The highest in the log.
    generation: Generation,
    /// The last commit, and its catalog.
    commit: Option<Commit>,
    catalog: Catalog,
    /// How many epochs are left unused after that commit, if it is another leader's.
    skipped_epochs: u64,
    recent_commits: VecDeque<CommitStatus>,
    /// The generations started since the last commit. If they keep failing, they are started less often.
    attempts: u32,
    phase: Phase,
    roster: Roster,
    /// The nodes that have been refused, and why. They are shown to operators, and are told and asked nothing.
    refused: BTreeMap<LinkId, (Introduction, String)>,
    /// The nodes that have fallen silent since the last commit. They are not restarting, so nobody waits for them.
    silent: BTreeSet<String>,
    handover: Handover,
    placer: Placer,
    deadlines: Deadlines,
    slowness: Slowness,
    narrow_links: NarrowLinks,
    slow_uploads: SlowUploads,
    starvation: Starvation,
    /// That of the last generation that has ended.
    recovery: Recovery,
    /// The staging tables that have outlasted it, and who has asked for each.
    lasting_loads: BTreeMap<RelationId, Asker>,
    /// As it was last reported.
    pace: Pace,
    /// When the running generation's shares are to be evened out, if a failover has left them uneven.
    rebalance_at: Option<Duration>,
    builds: Builds,
    lags: lags::LagReports,
    /// Commands that can't be dealt with yet, and when they came.
    commands: Vec<(Duration, Asker, Command)>,
    /// See [`Self::note_unread_inputs`].
    has_unread_inputs: bool,
    /// When an epoch last met damage.
    damage_met_at: Option<Duration>,
    /// The views that the next generation is to mend, with what they met.
    stuck: BTreeMap<RelationId, Error>,
    /// Those that generations have mended since the last commit. A recovery undoes that, so each new one does it again.
    mended: BTreeMap<RelationId, Error>,
    /// What each generation must define first, until one has committed.
    replanning: Vec<Definition>,
    has_reserve: bool,
    /// When a long epoch last had a reason that no recovery would remove: no member had an answer from the store, or one was spilling.
    epoch_excused_at: Duration,
    stall: Stall,
    clocks: clocks::LeaderClocks,
    next_tick: Duration,
}

impl Leader {
    /// A leader that has just claimed `generation` in the log, whose last commit is `commit`, with that `catalog`.
    pub fn new(
        me: Introduction,
        settings: Settings,
        generation: Generation,
        commit: Option<Commit>,
        catalog: Catalog,
    ) -> Self {
        Self {
            roster: Roster::new(commit.as_ref()),
            placer: Placer::new(settings.second_homes),
            me,
            settings,
            generation,
            commit,
            catalog,
            skipped_epochs: 0,
            refused: BTreeMap::new(),
            recent_commits: VecDeque::new(),
            attempts: 0,
            phase: Phase::Gathering { since: None, wait: WAIT_AT_TAKEOVER },
            silent: BTreeSet::new(),
            handover: Handover::default(),
            deadlines: Deadlines::default(),
            slowness: Slowness::default(),
            narrow_links: NarrowLinks::default(),
            slow_uploads: SlowUploads::default(),
            starvation: Starvation::default(),
            recovery: Recovery::default(),
            lasting_loads: BTreeMap::new(),
            pace: Pace::default(),
            rebalance_at: None,
            builds: Builds::default(),
            commands: Vec::new(),
            has_unread_inputs: false,
            lags: Default::default(),
            damage_met_at: None,
            stuck: BTreeMap::new(),
            mended: BTreeMap::new(),
            replanning: Vec::new(),
            has_reserve: false,
            epoch_excused_at: Duration::ZERO,
            stall: Stall::default(),
            clocks: Default::default(),
            next_tick: Duration::ZERO,
        }
    }

    /// The same leader, which leaves so many epochs unused before its first.
    pub fn skipping(self, skipped_epochs: u64) -> Self {
        Self { skipped_epochs, ..self }
    }

    /// Has the retention clock count this `outage`, which has been measured between the last commit and this leader's start.
    pub fn after_outage(mut self, outage: Duration) -> Self {
        self.clocks.measured_outage = outage;
        self
    }

    /// Says whether more events wait behind the next. If so, it leaves to a tick all that can wait: to decide a command, and to draw
    /// the consequences of a change among the workers. So a report waits for one command at most, and a thousand workers that come
    /// at once are planned for once.
    pub fn note_unread_inputs(&mut self, are_any: bool) {
        self.has_unread_inputs = are_any;
    }

    /// When the next [`Event::Tick`] is due.
    pub fn deadline(&self) -> Duration {
        if !self.commands.is_empty() && self.takes_commands() {
            return Duration::ZERO;
        }
        self.live().and_then(LiveGeneration::deadline).map_or(self.next_tick, |barrier| barrier.min(self.next_tick))
    }

    /// The commits that any worker may read.
    pub fn reads(&self, now: Now) -> Reads {
        self.roster.reads(now.elapsed)
    }

    /// What to do about an event, in order.
    pub fn step(&mut self, now: Now, event: Event) -> Vec<Action> {
        let mut out = Vec::new();
        // Counting who has gathered looks at every worker, so it isn't done for each thing that each of them says.
        let can_wait = matches!((&self.phase, &event), (Phase::Gathering { .. }, Event::Heard(..)));
        let may_decide = !self.has_unread_inputs || matches!(event, Event::Tick);
        match event {
            Event::Tick if now.elapsed < self.next_tick => {}
            Event::Tick => self.tick(now.elapsed, &mut out),
            Event::Arrived(link, introduction) => {
                self.arrived(now.elapsed, link, introduction, &mut out);
                if !self.has_unread_inputs {
                    self.announce_live_peers(&mut out);
                }
            }
            Event::Refused(link, introduction, why) => drop(self.refused.insert(link, (introduction, why))),
            Event::Heard(link, message) => self.heard(now, link, message, &mut out),
            Event::Lost(link) | Event::Silent(link) => {
                let silent = self.roster.nodes.get(&link).filter(|_| matches!(event, Event::Silent(_)));
                self.silent.extend(silent.map(|node| node.introduction.name.clone()));
                self.lost(now.elapsed, link);
                if !self.has_unread_inputs {
                    self.announce_live_peers(&mut out);
                }
            }
            Event::Reserve(has_reserve) => self.has_reserve = has_reserve,
            Event::Symptom(symptom) => self.stall.note_symptom(symptom),
            Event::Replanned(definitions) => self.replanning = definitions,
            Event::Raised => self.raised(now.elapsed, &mut out),
            Event::Published(commit) => self.published(now, commit, &mut out),
        }
        if !can_wait {
            self.advance(now, may_decide, &mut out);
        }
        out
    }

    fn takes_commands(&self) -> bool {
        self.live().is_some_and(|live| live.goes_on() && live.takes_commands())
    }

    fn live(&self) -> Option<&LiveGeneration> {
        if let Phase::Running(live) = &self.phase { Some(live) } else { None }
    }

    fn tick(&mut self, now: Duration, out: &mut Vec<Action>) {
        self.next_tick = now + TICK;
        let late = late_members(self.live().and_then(LiveGeneration::awaited), now);
        self.narrow_links.examine(self.live().map_or(0, |live| live.links.len()));
        self.enforce_deadlines(now, &late, out);
        self.judge_slowness(now, out);
        self.roster.health.note_late(late, now);
        // No generation can start while the log has a commit to decide, and by then the worker may be well again.
        if self.live().is_none_or(|live| live.proposed_at().is_none()) {
            self.judge_health(now, out);
        }
        self.clear_the_way_for_drops(now, out);
        let candidates = self.roster.candidates();
        self.change_members(now, &candidates, out);
        self.roster.begin_checks(now, out);
        self.announce_live_peers(out);
        self.roster.announce_left_out(out);
        if self.live().is_some_and(LiveGeneration::holds_commits) {
            self.stall.end(now);
        } else if self.stall.is_due(now) {
            out.extend(self.describe_stall(now).map(|stall| self.stall.tell(stall, now)));
        }

        // Reads go to the last commit's members, so a worker stays until a commit names its successors.
        for (link, node) in self.roster.nodes.iter().filter(|(_, node)| node.draining) {
            let mut members = self.commit.iter().flat_map(|commit| &commit.members);
            let is_named = !candidates.is_empty() && members.any(|member| member.name == node.introduction.name);
            if !is_named && self.live().is_none_or(|live| !live.links.contains(link)) {
                out.push(Action::Send(vec![*link], FromLeader::Released));
            }
        }

        let is_stuck = !self.takes_commands();
        for (_, asker, _) in self.commands.extract_if(.., |(since, ..)| is_stuck && now >= *since + COMMAND_TIMEOUT) {
            out.push(answer(asker, Err(SqlState::UNAVAILABLE.error("the cluster is recovering"))));
        }

        // A leader that is cut off from the log, or from all workers, keeps quiet, so that a standby takes over.
        // That would do no better if the leader's requests succeed, or fail for most workers too.
        let ails_alone = self.stall.ailing_requests.is_some_and(|it| !self.roster.health.ails_most(it));
        let timeout = if ails_alone { LOG_TIMEOUT } else { gate::MAX_BLOCKAGE };
        let writing_since = match &self.phase {
            Phase::Gathering { .. } => None,
            Phase::Raising { since, .. } => Some(*since),
            Phase::Running(live) => live.proposed_at(),
        };
        if writing_since.is_none_or(|since| now < since + timeout) && !candidates.is_empty() {
            out.push(Action::Send(self.roster.links(Role::Standby), FromLeader::Leading));
        }
    }

    fn describe_stall(&self, now: Duration) -> Option<String> {
        let awaited = match &self.phase {
            Phase::Gathering { since, .. } => (since.unwrap_or_default(), Awaited::Workers),
            Phase::Raising { since, .. } => (*since, Awaited::Log),
            Phase::Running(live) => live.awaited()?,
        };
        self.stall.describe(awaited, &self.roster, now)
    }

    /// A drop is the way out of a full store, and away from rows whose reads hang. So it must not wait for either.
    /// It is no way out of an outage, in which a new generation could do no more than the present one.
    fn clear_the_way_for_drops(&mut self, now: Duration, out: &mut Vec<Action>) {
        // Neither can a generation end, nor the next begin, without room for an entry of the log.
        let mut waiting = self.commands.iter().filter(|(.., command)| commands::is_drop(&self.catalog, command));
        let mut needs_room = waiting.any(|(since, ..)| now >= *since + LOG_TIMEOUT);
        if let Phase::Running(live) = &mut self.phase {
            // What waits to be flushed ahead of a drop would use up the reserve. So it is given up, as an epoch that hangs
            // is, and the drop goes in the next generation's first barrier.
            let own = self.stall.own_symptom.iter().map(|symptom| &symptom.why);
            let mut troubles = self.roster.nodes.values().flat_map(|node| &node.trouble).chain(own);
            let may_lack_room = self.has_reserve && live.holds_up_a_drop(now) && troubles.any(|it| is_lack_of_room(it));
            if self.roster.health.is_store_down_for(&live.links) {
                self.epoch_excused_at = now;
            }
            if may_lack_room || live.hangs_ahead_of_a_drop(now, self.epoch_excused_at) {
                let drops = live.abandon_but_for_drops().into_iter().map(|(asker, drop)| (now, asker, drop));
                // First, as a cancel may name an id that was never committed, and that a waiting command would get.
                self.commands.splice(..0, drops);
            }
            needs_room |= may_lack_room;
        }
        if needs_room && take(&mut self.has_reserve) {
            out.push(Action::FreeReserve);
        }
    }

    /// Says nothing before its first generation, as most workers may have yet to find it.
    fn announce_live_peers(&mut self, out: &mut Vec<Action>) {
        if self.attempts > 0 || !self.recent_commits.is_empty() {
            self.roster.announce_live_peers(out);
        }
    }

    /// Ends the generation if it should have other members, or even shares. One that has been blamed is not kept waiting for them.
    fn change_members(&mut self, now: Duration, candidates: &[LinkId], out: &mut Vec<Action>) {
        let Phase::Running(live) = &mut self.phase else { return };
        if live.links == candidates {
            // If none is fit, all are kept, and must not be left out one by one as they get well.
            self.roster.enlist(candidates, live.terms.generation);
            let is_wanted = self.handover.is_for(candidates) || self.rebalance_at.is_some_and(|at| now >= at);
            if !is_wanted || self.placer.is_balanced((&live.terms.names(), &live.terms.ownership)) {
                return self.handover.finish(out);
            }
        }
        let leaving = Vec::from_iter(live.links.iter().filter(|link| !candidates.contains(link)));
        let is_draining = |link: &&LinkId| self.roster.nodes.get(link).is_some_and(|node| node.draining);
        if self.roster.cut_off().iter().any(|link| live.links.contains(link)) {
            return live.abandon();
        }
        if candidates.is_empty() || !leaving.iter().all(is_draining) {
            return live.close();
        }
        // Caches that began to warm now would slow the epoch that has the stalest changes.
        if !live.recovery.has_taken_data() && !live.recovery.is_over(now) {
            return;
        }
        let ownership = &live.terms.ownership;
        if !self.handover.is_for(candidates) {
            let before = (&live.terms.names()[..], ownership);
            // A drain goes where a failure would, as caches are warm there already. Newcomers wait for the next plan.
            let survivors = Vec::from_iter(live.links.iter().copied().filter(|link| candidates.contains(link)));
            let failover = self.placer.fail_over(before, &self.roster.names(&survivors));
            let plan = match failover.filter(|_| !leaving.is_empty()) {
                Some(after) => (survivors, after),
                None => (candidates.to_vec(), self.placer.share_evenly(before, &self.roster.names(candidates))),
            };
            self.handover.set_plan(candidates, plan);
        }
        if self.handover.advance(now, (&live.links, ownership), live.recovery.is_over(now), out) {
            live.close();
        }
    }

    fn arrived(&mut self, now: Duration, link: LinkId, introduction: Introduction, out: &mut Vec<Action>) {
        self.refused.remove(&link);
        if let Some((older, namesake)) = self.roster.find(&introduction.name) {
            // The same process has reconnected. Any other, be it a restart or a clone, must wait for that one to go.
            if namesake.introduction.addresses.peer != introduction.addresses.peer {
                return out.push(Action::Close(link));
            }
            out.push(Action::Close(older));
            self.lost(now, older);
        }
        let is_member = |commit: &Commit| commit.members.iter().any(|member| member.name == introduction.name);
        let is_expected = self.commit.as_ref().is_none_or(is_member);
        self.placer.meet(&introduction.name, introduction.zone.clone());
        self.roster.add(link, introduction, is_expected);
        if !is_expected {
            self.begin_checks(now, out);
        }
    }

    /// Asks for the checks and the probes that are due, unless that is [left to a tick](Self::note_unread_inputs).
    fn begin_checks(&mut self, now: Duration, out: &mut Vec<Action>) {
        if !self.has_unread_inputs {
            self.roster.begin_checks(now, out);
        }
    }

    /// The same for a [change of members](Self::change_members).
    fn reconsider_members(&mut self, now: Duration, out: &mut Vec<Action>) {
        if !self.has_unread_inputs {
            self.change_members(now, &self.roster.candidates(), out);
        }
    }

    fn lost(&mut self, now: Duration, link: LinkId) {
        self.refused.remove(&link);
        self.roster.remove(link, now);
        self.handover.lost(link);
        self.deadlines.remove(link);
        self.slow_uploads.remove(link);
        self.starvation.remove(link);
        self.commands.retain(|(_, asker, _)| asker.0 != link);
        if let Phase::Running(live) = &mut self.phase {
            live.lost(link);
        }
    }

    fn heard(&mut self, clock: Now, link: LinkId, message: ToLeader, out: &mut Vec<Action>) {
        let now = clock.elapsed;
        let Some(node) = self.roster.nodes.get_mut(&link) else { return };
        match message {
            ToLeader::Reads(reads) => node.reads = reads,
            ToLeader::Time(_) => {}
            ToLeader::Trouble(trouble) => node.trouble = trouble,
            ToLeader::Suspicions(suspicions) => self.roster.health.suspected(link, suspicions, now),
            ToLeader::Speed(speed) => self.take_speed(now, link, speed),
            ToLeader::Received(transfers) => {
                self.narrow_links.received(now, node.introduction.addresses.peer.incarnation, transfers)
            }
            ToLeader::Spilled => self.epoch_excused_at = now,
            ToLeader::OverdueUpload(age, bytes) => {
                let Phase::Running(live) = &self.phase else { return };
                self.deadlines.note_overdue_upload(now, link);
                out.extend(self.slow_uploads.upload_is_overdue(now, link, (age, bytes), &live.links));
            }
            ToLeader::Probed(Probe::Throughput(_), outcome) => self.slow_uploads.witnessed(link, outcome.ok(), now),
            ToLeader::Probed(probe, outcome) => self.roster.health.probed(link, probe, outcome, now),
            ToLeader::Silence(peer) => self.roster.link_fell_silent(link, peer),
            ToLeader::Checked(outcomes) => {
                self.roster.checked(link, &outcomes, now);
                self.begin_checks(now, out);
                self.reconsider_members(now, out);
            }
            ToLeader::SecondHomeIsCold => node.cold_until = now + COLD_FOR,
            ToLeader::Drain => {
                node.draining = true;
                self.roster.note_smallest();
            }
            ToLeader::DrainNow => self.handover.hurry(link),
            ToLeader::Warmed(ticket, is_warm) => {
                self.handover.warmed(link, ticket, is_warm);
                self.reconsider_members(now, out);
            }
            // Its client may have given up, flushed, and seen that nothing happened. If not, the worker sends it again.
            ToLeader::Command(ticket, _, heard_of) if heard_of < node.missed_flush => {
                out.push(answer((link, ticket), Err(SqlState::UNAVAILABLE.error("a FLUSH has overtaken the command"))))
            }
            ToLeader::Command(ticket, command, _) => self.commands.push((now, (link, ticket), command)),
            ToLeader::Status(ticket) => {
                out.push(Action::Send(vec![link], FromLeader::Status(ticket, self.status(clock))))
            }
            ToLeader::Progress(generation, progress) => {
                // This counts even once the generation is over, as a bystander's report may have come first.
                if let Progress::Unreachable(name) = &progress {
                    self.roster.dial_failed(link, name, generation, now);
                    self.begin_checks(now, out);
                }
                if let Progress::Impasse(views, error) = &progress {
                    self.damage_met_at = error.is_damage().then_some(now).or(self.damage_met_at);
                    let views = views.iter().filter(|_| generation == self.generation);
                    self.stuck.extend(views.map(|&view| (view, error.clone())));
                }
                let Phase::Running(live) = &mut self.phase else { return };
                let worker = live.links.iter().position(|member| *member == link);
                let Some(worker) = worker.filter(|_| generation == live.terms.generation) else { return };
                match progress {
                    Progress::Ran(epoch, report) => live.ran(now, worker, epoch, report, &mut self.builds),
                    Progress::Paced(pace) => self.pace = pace,
                    Progress::Rates(rates) => live.recovery.note_rates(worker, rates),
                    Progress::Uploaded(epoch, upload, store_wait) => {
                        self.deadlines.note_upload(now, link, store_wait);
                        live.uploaded(now, worker, epoch, (upload, store_wait));
                        self.propose(now, out);
                    }
                    Progress::Blocked(blockage) => {
                        self.slow_uploads.acquit(link);
                        self.deadlines.note_blockage(now, link, blockage);
                    }
                    Progress::NeedsNewNames(why) => self.renew_names(link, &why, out),
                    Progress::ProducerResumed => live.recovery.producer_resumed(),
                    Progress::Needs(need, epoch) => live.ask(need, epoch),
                    Progress::StagesEnd(epoch, views) => live.stages_end(epoch, &views),
                    Progress::SourceTrouble(table, Some(why)) => drop(live.sources_down.insert((table, worker), why)),
                    Progress::SourceTrouble(table, None) => drop(live.sources_down.remove(&(table, worker))),
                    Progress::Lag(relation, lag) => self.lags.hear(now, relation, worker, lag),
                    Progress::Unreachable(peer) => self.failed(link, &format!("it can't dial {peer}")),
                    Progress::Impasse(_, error) => self.failed(link, &error.message),
                    Progress::Failed(why) => {
                        self.roster.failed_first(link, now);
                        self.failed(link, &why);
                    }
                }
            }
        }
    }

    /// Hands the oldest commit in flight to the log, if all its uploads are in.
    fn propose(&mut self, now: Duration, out: &mut Vec<Action>) {
        let Phase::Running(live) = &mut self.phase else { return };
        if let Some(proposal) = live.propose(now, (self.commit.as_ref(), &self.catalog)) {
            out.push(proposal);
            self.slowness.observe(live.proposal_timing(now));
            self.narrow_links.clear();
            self.judge_slowness(now, out);
        }
    }

    /// Abandons the generation, as a member can't go on with it.
    fn failed(&mut self, member: LinkId, why: &str) {
        self.stall.failure = Some(format!("{} reported: {why}", self.roster.nodes[&member].introduction.name));
        if let Phase::Running(live) = &mut self.phase {
            live.abandon();
        }
    }

    /// The members and the ownership of the next generation.
    ///
    /// They are those of a handover's step, unless a failure has come between. Caches are then warm only at the second homes, so nobody
    /// else gains partitions, but for the orphans.
    fn assign(&mut self, candidates: Vec<LinkId>) -> (Vec<LinkId>, Ownership) {
        let Some(Commit { members, ownership, .. }) = &self.commit else {
            let ownership = self.placer.first_ownership(self.settings.partitions, &self.roster.names(&candidates));
            return (candidates, ownership);
        };
        let members = Vec::from_iter(members.iter().map(|member| member.name.as_str()));
        let before = (&members[..], ownership);
        self.placer.remember(before);
        let survivors = self.roster.among(&candidates, &members);
        let is_subset = |some: &[LinkId], all: &[LinkId]| some.iter().all(|link| all.contains(link));
        if let Some(step) =
            self.handover.step().filter(|it| is_subset(&survivors, &it.0) && is_subset(&it.0, &candidates))
        {
            return step.clone();
        }
        let names = self.roster.names(&survivors);
        let adopted = || self.placer.adopt_orphans(before, &names, candidates.len());
        if let Some(ownership) = self.placer.fail_over(before, &names).or_else(adopted) {
            return (survivors, ownership);
        }
        let ownership = self.placer.share_evenly(before, &self.roster.names(&candidates));
        (candidates, ownership)
    }

    /// Whether to wait for no lost member: the cluster is busy, and the survivors have all partitions in their caches.
    fn fails_over_at_once(&self) -> bool {
        let Some(commit) = self.commit.as_ref().filter(|_| self.recovery.is_busy()) else { return false };
        let members = Vec::from_iter(commit.members.iter().map(|member| member.name.as_str()));
        let survivors = self.roster.names(&self.roster.among(&self.roster.candidates(), &members));
        2 * survivors.len() > members.len()
            && self.placer.fail_over((&members, &commit.ownership), &survivors).is_some()
    }

    fn raised(&mut self, now: Duration, out: &mut Vec<Action>) {
        let candidates = self.roster.candidates();
        let was_too_early = matches!(self.phase, Phase::Raising { is_early: true, .. }) && !self.fails_over_at_once();
        if candidates.is_empty() || was_too_early {
            self.phase = Phase::Gathering { since: None, wait: WAIT_AFTER_LOSS };
            return;
        }
        let (links, ownership) = self.assign(candidates);
        self.roster.note_veterans(&links);
        let nodes = links.iter().map(|link| &self.roster.nodes[link].introduction);
        let sizes = nodes.clone().map(|node| (&*node.name, node.memory_bytes.unwrap_or(0))).collect();
        let largest_workers = LargestWorkers::among(&sizes, self.commit.as_ref().map(|it| &it.largest_workers));
        let least_memory_bytes = nodes.clone().filter_map(|node| node.memory_bytes).min().unwrap_or(u64::MAX);
        let workers: Vec<_> = nodes.map(|node| (node.name.clone(), node.addresses.peer.clone())).collect();
        let members = (&self.roster.names(&links)[..], &ownership);
        self.rebalance_at = (!self.placer.is_balanced(members)).then(|| now + self.settings.rebalance_after);
        let second_homes = self.placer.second_homes(members);
        let suspects_damage = self.damage_met_at.is_some_and(|then| now < then + SUSPICION);
        let (generation, commit, skipped_epochs) = (self.generation, self.commit.clone(), self.skipped_epochs);
        self.mended.append(&mut self.stuck);
        let terms = Start {
            generation,
            workers,
            ownership,
            commit,
            skipped_epochs,
            suspects_damage,
            discarded: self.mended.keys().copied().collect(),
            largest_workers,
            smallest_workers: self.roster.smallest.clone(),
            least_memory_bytes,
            pace: self.pace.clone(),
            producer_rates: self.recovery.producer_rates(),
        };
        // A member may have come since the last tick, and its peers must not take it for gone.
        self.announce_live_peers(out);
        out.push(Action::Send(links.clone(), FromLeader::Start(terms.clone())));
        if let Some(second_homes) = second_homes {
            let mut followed = vec![Vec::new(); links.len()];
            for (partition, home) in (0..).zip(second_homes) {
                followed[home].extend((home != terms.ownership.owner(partition)).then_some(partition));
            }
            let homes = links.iter().zip(followed);
            out.extend(homes.map(|(link, partitions)| Action::Send(vec![*link], FromLeader::SecondHome(partitions))));
        }
        self.attempts += 1;
        let is_failover = !self.handover.note_start((&links, &terms.ownership), out) && terms.moves_partitions();
        if terms.moves_partitions() {
            self.slowness.end_spell();
        }
        self.narrow_links.clear();
        self.roster.enlist(&links, self.generation);
        let mut live = LiveGeneration::new(terms, links, self.catalog.clone(), self.settings.clone(), now);
        live.recovery = self.recovery.next(now, is_failover);
        self.lasting_loads.retain(|_, (link, _)| self.roster.nodes.contains_key(link));
        live.begin(self.replanning.clone(), take(&mut self.lasting_loads));
        live.mend(&self.mended);
        self.phase = Phase::Running(Box::new(live));
    }

    fn published(&mut self, now: Now, commit: Commit, out: &mut Vec<Action>) {
        let Phase::Running(live) = &mut self.phase else { panic!("a generation outlasts its proposal") };
        out.push(Action::Send(self.roster.readers(), FromLeader::Committed(commit.generation, commit.epoch)));
        if live.is_flushing() {
            let others = self.roster.nodes.iter_mut().filter(|(link, _)| !live.links.contains(link));
            others.for_each(|(_, node)| node.missed_flush = commit.epoch);
        }
        // The waiting commands may take many barriers. So a flush goes behind them, as a command that only waits for its commit.
        if !self.commands.is_empty() && live.goes_on() {
            let flushers = live.take_flushers().into_iter();
            self.commands.extend(flushers.map(|asker| (now.elapsed, asker, Command::Together(Vec::new()))));
        }
        let (catalog, status) = live.published(now, !self.commands.is_empty(), out);
        live.note_whole_replacements(&catalog, &commit.trailing);
        self.builds.retain(&live.catalog);
        self.builds.committed(&catalog, &commit.trailing);
        self.lags.committed(now.elapsed, &catalog);
        let gap = self.commit.as_ref().and_then(|last| commit.barrier_at.duration_since(last.barrier_at).ok());
        self.builds.load.note_commit(gap.unwrap_or_default(), live.max_uptime_step);
        (self.commit, self.catalog, self.attempts) = (Some(commit), catalog, 0);
        self.skipped_epochs = 0;
        self.silent.clear();
        self.stall.end(now.elapsed);
        self.mended.clear();
        self.replanning.clear();
        if self.recent_commits.len() == RECENT_COMMITS {
            self.recent_commits.pop_front();
        }
        self.recent_commits.push_back(status);
        self.propose(now.elapsed, out);
    }

    /// Moves on to the next phase or the next barrier, if it can. It first decides a command, if it `may_decide`.
    fn advance(&mut self, now: Now, may_decide: bool, out: &mut Vec<Action>) {
        if self.live().is_some_and(LiveGeneration::is_over) {
            let gathering = Phase::Gathering { since: None, wait: WAIT_AFTER_LOSS };
            if let Phase::Running(mut live) = replace(&mut self.phase, gathering) {
                (self.recovery, self.lasting_loads) = (take(&mut live.recovery), take(&mut live.lasting_loads));
                live.stop(out);
            }
            self.builds.retain(&self.catalog);
            self.lags.end_generation();
        }
        let at_once = matches!(self.phase, Phase::Gathering { wait: WAIT_AFTER_LOSS, .. }) && self.fails_over_at_once();
        match &mut self.phase {
            Phase::Running(live) if live.goes_on() => {
                // A command may take a pass over the catalog, so a step decides only one. The next is due at once.
                if may_decide && live.takes_commands() && !self.commands.is_empty() {
                    let (_, asker, command) = self.commands.remove(0);
                    live.command((asker, command), &self.catalog, &self.roster, out);
                }
                live.is_handing_over = self.handover.is_under_way();
                // No epoch may be able to run until a drop has been made.
                let has_drop = || self.commands.iter().any(|(.., command)| commands::is_drop(&live.catalog, command));
                if live.is_first_barrier_next() && live.takes_commands() && has_drop() {
                    return;
                }
                out.extend(live.barrier(now, self.clocks.read(now, self.commit.as_ref()), &self.roster));
            }
            Phase::Running(_) | Phase::Raising { .. } => {}
            Phase::Gathering { since, wait } => {
                let candidates = self.roster.candidates().len();
                let member_count = self.commit.as_ref().map_or(0, |commit| commit.members.len());
                if 2 * candidates < member_count && self.recovery.is_busy() {
                    *wait = WAIT_AT_TAKEOVER;
                }
                *since = (candidates > 0).then(|| since.unwrap_or(now.elapsed));
                let Some(waited) = since.map(|since| now.elapsed - since) else { return };
                let is_back = |name| self.roster.find(name).is_some();
                let gathered = match &self.commit {
                    Some(commit) => {
                        waited >= *wait
                            || commit.members.iter().all(|it| is_back(&it.name) || self.silent.contains(&it.name))
                    }
                    // One that has come and been left out is not waited for, as in any other cluster.
                    None => self.roster.links(Role::Worker).len() >= self.settings.expected_workers,
                };
                if (gathered || at_once) && waited >= TICK * self.attempts.min(20) {
                    self.generation = Generation(self.generation.0 + 1);
                    self.phase = Phase::Raising { since: now.elapsed, is_early: !gathered };
                    out.push(Action::Raise(self.generation));
                }
            }
        }
    }

    fn status(&self, Now { elapsed: now, wall, .. }: Now) -> Status {
        let row = |node: &Introduction, role: &str, state: &str, partitions| NodeStatus {
            name: node.name.clone(),
            role: role.into(),
            state: state.into(),
            is_leader: false,
            partitions,
            addresses: node.addresses.clone(),
            error: None,
        };
        let mut nodes = vec![NodeStatus {
            is_leader: true,
            error: self.describe_stall(now),
            ..row(&self.me, "coordinator", "active", 0)
        }];
        let cut_off = self.roster.cut_off();
        let shares =
            self.live().map(|live| live.links.iter().zip(shares((&live.terms.names(), &live.terms.ownership))));
        let shares = BTreeMap::from_iter(shares.into_iter().flatten());
        for (link, node) in &self.roster.nodes {
            let share = shares.get(link).copied();
            let (role, state) = match (node.introduction.role, share) {
                (Role::Standby, _) => ("coordinator", "standby"),
                _ if node.draining => ("worker", "draining"),
                (_, Some(_)) => ("worker", "active"),
                _ if cut_off.contains(link) || self.roster.is_quarantined(*link) => ("worker", "unreachable"),
                (Role::Scanner { .. }, _) => ("worker", "backfill-only"),
                (Role::Worker, None) => ("worker", "joining"),
            };
            let row = row(&node.introduction, role, state, share.unwrap_or(0));
            let fault = self.roster.fault(*link, &cut_off).or(self.roster.gate.refusal(&row.name).cloned());
            nodes.push(NodeStatus { error: fault.or(node.trouble.clone()).or(self.handover.describe(*link)), ..row });
        }
        for (node, why) in self.refused.values().filter(|(node, _)| self.roster.find(&node.name).is_none()) {
            let role = if node.role == Role::Standby { "coordinator" } else { "worker" };
            nodes.push(NodeStatus { error: Some(why.clone()), ..row(node, role, "joining", 0) });
        }
        nodes.sort_by(|a, b| a.name.cmp(&b.name));
        Status {
            at: Some(wall),
            views: self.builds.status(
                self.live().map_or(&self.catalog, |live| &live.catalog),
                &self.catalog,
                self.live().and_then(|live| live.throttled_by),
            ),
            nodes,
            last_barrier_at: self.commit.as_ref().map(|commit| commit.barrier_at),
            commits: self.recent_commits.iter().cloned().collect(),
            phases: Vec::new(),
            sources_down: (self.live().iter().flat_map(|live| &live.sources_down))
                .map(|((table, _), why)| (*table, why.clone()))
                .collect(),
            lags: self.lags.at(now),
            behind_for: self.lags.behind_for(now),
            commits_are_held: self.live().is_some_and(LiveGeneration::holds_commits),
        }
    }
}

/// Whether a node's trouble with the store is `ENOSPC` or `EDQUOT`.
fn is_lack_of_room(trouble: &str) -> bool {
    ["no space left", "quota exceeded"].iter().any(|words| trouble.to_lowercase().contains(words))
}
