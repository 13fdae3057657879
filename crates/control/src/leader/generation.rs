//! One generation, as its leader runs it: barriers out, reports and uploads in, commits proposed.
//!
//! > Commits are published in order. One that has all its uploads is proposed only when the one before it is in the log.
//!
//! A command is decided at once, against the catalog of the next barrier. Its answer, even a refusal, rests on
//! definitions that a failure could still undo, so it is kept back until they are committed.
//!
//! A [`Command::AfterWrite`] is first only checked. Its write then runs alone in an epoch that doesn't commit, while other commands wait.
//! If the workers make the write, the command's definitions go into the next barrier. So no commit has one without the other.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::{replace, take};
use std::time::{Duration, SystemTime};

use seamline_core::catalog::{Definition, ViewState};
use seamline_core::clock::{RetentionClock, Uptime, confirmed_time};
use seamline_core::cluster::{Command, CommitStatus, Outcome};
use seamline_core::{
    Allowance, Barrier, Catalog, Commit, Epoch, EpochReport, Error, Member, Overrun, RelationId, Result, RowsScanned,
    SqlState, Trailing, Trial, Upload, WorkerIndex,
};

use crate::builds::queue::{MAX_DEQUEUED, dequeue};
use crate::builds::stage_ends::StageEnds;
use crate::builds::{self, Builds, Conditions, Steps};
use crate::catalog::{commands, indexes, new_readers, seeds, shadows, validate};
use crate::leader::cadence::{Cadence, DueBarrier, STUCK_AFTER};
use crate::leader::clocks::Readings;
use crate::leader::recovery::Recovery;
use crate::leader::roster::Roster;
use crate::leader::slowness::{Part, Timing};
use crate::leader::stall::Awaited;
use crate::load::admission::Entrant;
use crate::load::{DataEpoch, MAX_PERIOD};
use crate::message::{FromLeader, Need, Start, StoreWait, Ticket};
use crate::reports::{Reports, Tally};
use crate::{Action, Holdings, LinkId, Now, PROMISED_STALENESS, Proposal, Settings};

/// An epoch that has run for this long is given up for a drop, as it may be waiting for the rows of what is to be dropped.
const HUNG_AFTER: Duration = Duration::from_secs(15);

/// The most replacements that one barrier swaps in. Each takes a pass over the catalog, on every node.
const MAX_SWAPS: usize = 4;

/// Who asked something.
pub(crate) type Asker = (LinkId, Ticket);

pub(crate) fn answer((link, ticket): Asker, outcome: Result<Outcome>) -> Action {
    Action::Send(vec![link], FromLeader::Outcome(ticket, outcome))
}

/// What has happened since the barrier of one commit, and goes into the next.
#[derive(Default)]
struct Uncommitted {
    catalog_changed: bool,
    row_count: u64,
    slowest_epoch: Duration,
    /// What each member has taken for it.
    parts: BTreeMap<WorkerIndex, Part>,
    /// The age of the oldest rows that its data epochs have left waiting in their producers.
    backlog: Duration,
    object_count: u64,
    manifest_bytes: u64,
    held_back: Duration,
    answers: Vec<(Asker, Result<Outcome>)>,
    /// Those of the askers who want a flush, and haven't yet been put off.
    flushers: BTreeSet<Asker>,
    /// Whether a command has changed the catalog.
    has_commands: bool,
    /// The drops among those commands.
    drops: Vec<(Asker, Command)>,
    /// The ready views that no commit has had whole, nor can those in flight. Nobody has read them, so they can still be cancelled.
    newly_ready: BTreeSet<RelationId>,
}

/// A commit in flight.
struct Committing {
    epoch: Epoch,
    barrier_at: Now,
    /// Since when it has been the oldest in flight, or else when its barrier was sent.
    awaited_since: Duration,
    uptime: Uptime,
    /// What the steady clocks of the leader, and of those who have run the epoch, said.
    times: Vec<SystemTime>,
    retention_clock: RetentionClock,
    catalog: Catalog,
    contents: Uncommitted,
    scanned: BTreeMap<RelationId, RowsScanned>,
    trailing: BTreeMap<RelationId, Overrun>,
    /// When each member began its upload: once it had run the epoch, and had stored the commit before.
    ran_at: BTreeMap<WorkerIndex, Duration>,
    uploads: BTreeMap<WorkerIndex, Upload>,
    /// When it was handed to the log. From then on it can't be called off.
    proposed_at: Option<Duration>,
}

/// A command that waits for the workers' vote on its write.
struct Prepared {
    asker: Asker,
    /// See [`Barrier::prepared`].
    write: (WorkerIndex, u64),
    command: Command,
    max_catalog_bytes: usize,
    /// Whether the running epoch has the write.
    is_running: bool,
}

#[derive(PartialEq)]
enum Course {
    Open,
    /// The next barrier that commits is the last.
    Closing,
    /// No more barriers go out. It is over once the commits in flight, if any, are published.
    Closed,
}

pub(crate) struct LiveGeneration {
    pub(crate) terms: Start,
    /// When the last barrier that commits was sent, or else the generation started; and the uptime then.
    last_uptime: (Duration, Uptime),
    /// The uptime that passed before that barrier, if the commit before was still in flight. An outage may have begun by then.
    unconfirmed_uptime: Duration,
    pub(crate) began_at: Duration,
    /// The most uptime from one commit to the next. A longer gap is an outage, in which no subscriber can renew its lease.
    pub(crate) max_uptime_step: Duration,
    /// The members' links, in the order of `terms.workers`.
    pub(crate) links: Vec<LinkId>,
    /// The catalog of the next barrier, and the definitions that lead to it from that of the last.
    pub(crate) catalog: Catalog,
    definitions: Vec<Definition>,
    /// How many more views that barrier may [dequeue], and how many more replacements it may swap in.
    dequeues_left: usize,
    swaps_left: usize,
    /// The views that trail as of the last epoch that all have run, and those of them that are to try the next.
    trailing: BTreeSet<RelationId>,
    rejoining: Vec<RelationId>,
    /// The views whose backfills the running epoch starts.
    starting: Vec<RelationId>,
    stage_ends: StageEnds,
    /// The views that the next barrier sheds.
    shed: Vec<RelationId>,
    /// That of the next data epoch.
    trial: Trial,
    /// The views that were in the background in that epoch, or may have had errors. Only while there are shadows is it complete.
    unsound: BTreeSet<RelationId>,
    /// The replacements and shadows that the last commit has ready, and neither it nor one in flight has trailing.
    whole_replacements: BTreeSet<RelationId>,
    /// Whether the running epoch may let views move between indexes.
    may_settle: bool,
    cadence: Cadence,
    pub(crate) recovery: Recovery,
    /// What held all backfills back at the last barrier, if anything did.
    pub(crate) throttled_by: Option<&'static str>,
    protection: bool,
    course: Course,
    /// Those of the epoch that is running.
    reports: Tally,
    uncommitted: Uncommitted,
    /// Oldest first.
    committing: VecDeque<Committing>,
    /// When all had run the last epoch, and whether any was congested then.
    last_ran_at: Duration,
    congested: bool,
    /// Whether the cluster was full then, and whether it was overloaded.
    is_full: bool,
    is_overloaded: bool,
    /// See [`Allowance::over_limit`].
    over_limit: BTreeSet<RelationId>,
    /// Whether a handover is under way.
    pub(crate) is_handing_over: bool,
    /// Why a worker can't reach a table's source.
    pub(crate) sources_down: BTreeMap<(RelationId, WorkerIndex), String>,
    /// When the last proposal's barrier was sent, and when it was made; or else when the generation started.
    last_proposal: (Duration, Duration),
    /// The objects that the workers had named by the last proposal.
    objects_named: u64,
    /// Who has asked for each staging table.
    loaders: BTreeMap<RelationId, Asker>,
    /// The same for those that [outlast the generation](Command::StageLoad).
    pub(crate) lasting_loads: BTreeMap<RelationId, Asker>,
    prepared: Option<Prepared>,
}

impl LiveGeneration {
    pub(crate) fn new(terms: Start, links: Vec<LinkId>, catalog: Catalog, settings: Settings, now: Duration) -> Self {
        Self {
            throttled_by: None,
            last_uptime: (now, terms.commit.as_ref().map_or(Uptime::default(), |commit| commit.uptime)),
            max_uptime_step: settings.fixed_interval() + STUCK_AFTER,
            unconfirmed_uptime: Duration::ZERO,
            began_at: now,
            last_ran_at: now,
            protection: settings.protection,
            cadence: Cadence::new(settings, terms.epoch(), now),
            uncommitted: Uncommitted { catalog_changed: terms.commit.is_none(), ..Uncommitted::default() },
            trailing: terms.commit.iter().flat_map(|commit| commit.trailing.views()).collect(),
            rejoining: Vec::new(),
            starting: Vec::new(),
            stage_ends: StageEnds::default(),
            shed: Vec::new(),
            trial: Trial::default(),
            unsound: BTreeSet::new(),
            whole_replacements: BTreeSet::new(),
            may_settle: false,
            terms,
            links,
            catalog,
            definitions: Vec::new(),
            dequeues_left: MAX_DEQUEUED,
            swaps_left: MAX_SWAPS,
            course: Course::Open,
            recovery: Recovery::default(),
            reports: Tally::default(),
            committing: VecDeque::new(),
            congested: false,
            is_full: false,
            is_overloaded: false,
            over_limit: BTreeSet::new(),
            is_handing_over: false,
            sources_down: BTreeMap::new(),
            last_proposal: (now, now),
            objects_named: 0,
            loaders: BTreeMap::new(),
            lasting_loads: BTreeMap::new(),
            prepared: None,
        }
    }

    /// Gives the first barrier these definitions, and ends the bulk loads of earlier generations, but for the `lasting_loads`.
    pub(crate) fn begin(&mut self, definitions: Vec<Definition>, mut lasting_loads: BTreeMap<RelationId, Asker>) {
        lasting_loads.retain(|table, _| self.catalog.get(*table).is_some());
        (self.loaders, self.lasting_loads) = (lasting_loads.clone(), lasting_loads);
        self.define(definitions);
        self.define(commands::abandon_loads(&self.catalog, |table| !self.loaders.contains_key(&table)));
    }

    /// Whether there will be another barrier.
    pub(crate) fn goes_on(&self) -> bool {
        self.course != Course::Closed
    }

    /// Whether it can decide a command now. One that has been checked must still be valid after its write.
    pub(crate) fn takes_commands(&self) -> bool {
        self.prepared.is_none()
    }

    pub(crate) fn is_over(&self) -> bool {
        !self.goes_on() && self.committing.is_empty()
    }

    pub(crate) fn deadline(&self) -> Option<Duration> {
        self.cadence.deadline().filter(|_| self.goes_on()).map(|due| due.max(self.not_before()))
    }

    /// The earliest that the next barrier may go. The first, which only puts the ownership on record, waits for nothing.
    fn not_before(&self) -> Duration {
        self.recovery.awaits_producers_until().filter(|_| !self.is_first_barrier_next()).unwrap_or_default()
    }

    pub(crate) fn is_first_barrier_next(&self) -> bool {
        self.next_epoch() == self.terms.epoch().next()
    }

    /// Since when the log has had a commit to decide.
    pub(crate) fn proposed_at(&self) -> Option<Duration> {
        self.committing.front()?.proposed_at
    }

    /// What the next commit waits for, and since when, unless that is only its time.
    pub(crate) fn awaited(&self) -> Option<(Duration, Awaited)> {
        let all_but = |is_done: &dyn Fn(&WorkerIndex) -> bool| {
            self.links.iter().enumerate().filter(|(worker, _)| !is_done(worker)).map(|(_, link)| *link).collect()
        };
        let running = self.cadence.running();
        match (self.committing.front(), running) {
            (Some(Committing { proposed_at: Some(at), .. }), _) => Some((*at, Awaited::Log)),
            (Some(it), _) if running.is_none_or(|(epoch, _)| epoch > it.epoch) => {
                Some((it.awaited_since, Awaited::Uploads(all_but(&|worker| it.uploads.contains_key(worker)))))
            }
            (_, running) => running.map(|(_, at)| (at, Awaited::Epoch(all_but(&|worker| self.reports.has(*worker))))),
        }
    }

    /// That of the commit which has just been proposed. It must be called once for each.
    pub(crate) fn proposal_timing(&mut self, now: Duration) -> Timing {
        let Committing { barrier_at, contents, .. } = self.committing.front().expect("a proposal");
        let (last_barrier_at, last_at) = replace(&mut self.last_proposal, (barrier_at.elapsed, now));
        Timing {
            is_late: now - last_barrier_at + contents.backlog > PROMISED_STALENESS,
            gap: now - last_at,
            parts: contents.parts.iter().map(|(worker, part)| (self.links[*worker], *part)).collect(),
        }
    }

    /// Whether it is open, and its end would cut short no bulk load and no hold on commits.
    pub(crate) fn can_end_unnoticed(&self) -> bool {
        let is_loading = self.loaders.keys().any(|table| self.catalog.get(*table).is_some());
        self.course == Course::Open && !is_loading && !self.holds_commits()
    }

    /// Whether a `FLUSH` waits for the oldest commit in flight.
    pub(crate) fn is_flushing(&self) -> bool {
        self.committing.front().is_some_and(|committing| !committing.contents.flushers.is_empty())
    }

    /// Those who wait for that commit with a `FLUSH`. It will no longer answer them.
    pub(crate) fn take_flushers(&mut self) -> BTreeSet<Asker> {
        let Uncommitted { answers, flushers, .. } = &mut self.committing.front_mut().expect("a proposal").contents;
        answers.retain(|(asker, _)| !flushers.contains(asker));
        take(flushers)
    }

    /// A busy cluster would pay a data epoch's fixed cost for each such commit, and start the next generation without rest.
    fn commit_for_a_handover(&mut self) {
        if self.recovery.is_busy() { self.cadence.hurry_commit() } else { self.cadence.force_commit() }
    }

    pub(crate) fn next_epoch(&self) -> Epoch {
        self.cadence.next_epoch()
    }

    pub(crate) fn holds_commits(&self) -> bool {
        self.cadence.held
    }

    /// Ends the generation with a commit, so that no work is lost.
    pub(crate) fn close(&mut self) {
        if self.goes_on() {
            self.course = Course::Closing;
            self.commit_for_a_handover();
        }
    }

    /// Ends the generation without another commit, but for one that the log already has.
    pub(crate) fn abandon(&mut self) {
        self.course = Course::Closed;
        while let Some(called_off) = self.committing.pop_back_if(|committing| committing.proposed_at.is_none()) {
            self.uncommitted.answers.extend(called_off.contents.answers);
            self.uncommitted.drops.splice(..0, called_off.contents.drops);
        }
    }

    /// Whether a commit in flight has taken so long that work in the background is held back.
    fn is_stuck(&self, now: Duration) -> bool {
        self.committing.front().is_some_and(|it| now >= it.barrier_at.elapsed + STUCK_AFTER)
    }

    /// Whether workers have kept the next commit waiting for so long that views will be late.
    pub(crate) fn is_overdue(&self, now: Duration) -> bool {
        matches!(self.awaited(), Some((since, Awaited::Epoch(_) | Awaited::Uploads(_))) if now >= since + STUCK_AFTER)
    }

    /// Whether a commit has been awaited for so long that the next is due.
    fn is_late(&self, now: Duration) -> bool {
        self.committing.front().is_some_and(|it| now >= it.awaited_since + MAX_PERIOD)
    }

    /// Whether a drop waits for a commit that is stuck.
    pub(crate) fn holds_up_a_drop(&self, now: Duration) -> bool {
        self.is_stuck(now) && self.has_drops_after(Epoch(0))
    }

    /// Whether any drop is yet to be published with a commit later than `epoch`.
    fn has_drops_after(&self, epoch: Epoch) -> bool {
        let later = self.committing.iter().filter(|it| it.epoch > epoch).map(|it| &it.contents);
        later.chain([&self.uncommitted]).any(|contents| !contents.drops.is_empty())
    }

    /// Whether a drop waits for an epoch that hangs, and has had no good reason to since `excused_at`. A drop that is in the
    /// generation's first barrier can get no further ahead.
    pub(crate) fn hangs_ahead_of_a_drop(&self, now: Duration, excused_at: Duration) -> bool {
        self.cadence.running().is_some_and(|(_, since)| now >= since.max(excused_at) + HUNG_AFTER)
            && self.has_drops_after(self.terms.epoch().next())
    }

    /// Abandons the generation, and returns the drops that this undoes, which it will not answer.
    pub(crate) fn abandon_but_for_drops(&mut self) -> Vec<(Asker, Command)> {
        self.abandon();
        let Uncommitted { answers, drops, .. } = &mut self.uncommitted;
        answers.retain(|(asker, _)| drops.iter().all(|(dropper, _)| dropper != asker));
        take(drops)
    }

    /// Tells everybody that it is over.
    pub(crate) fn stop(self, out: &mut Vec<Action>) {
        let undone = SqlState::UNAVAILABLE.error("the cluster had to recover before the command was committed");
        out.extend(self.uncommitted.answers.into_iter().map(|(asker, _)| answer(asker, Err(undone.clone()))));
        out.extend(self.prepared.map(|prepared| answer(prepared.asker, Err(undone))));
        out.push(Action::Send(self.links, FromLeader::Stop));
    }

    /// `committed` is the catalog of the last commit.
    pub(crate) fn command(
        &mut self,
        (asker, command): (Asker, Command),
        committed: &Catalog,
        roster: &Roster,
        out: &mut Vec<Action>,
    ) {
        // What was sent before a `FLUSH` belongs in the next commit.
        if matches!(command.inner(), Command::Flush | Command::HoldCommits(_)) {
            self.cadence.force_data_epoch();
        }
        if matches!(command, Command::Fenced(of, _) | Command::AfterWrite(of, ..) if of != self.terms.generation) {
            return out.push(answer(asker, Err(SqlState::UNAVAILABLE.error("the generation is over"))));
        }
        if let Command::AfterWrite(_, number, command) = command {
            let Some(worker) = self.links.iter().position(|link| *link == asker.0) else {
                return out.push(answer(asker, Err(SqlState::UNAVAILABLE.error("the worker has left the generation"))));
            };
            let (write, max_catalog_bytes) = ((worker, number), roster.max_catalog_bytes(&self.catalog));
            self.prepared = Some(Prepared { asker, write, command: *command, max_catalog_bytes, is_running: false });
            return self.cadence.reserve_epoch();
        }
        if let Command::HoldCommits(held) = *command.inner() {
            // A change of rights that the hold keeps from being committed must not keep it from being ended.
            if let Err(error) = command.binding().check(if held { &self.catalog } else { committed }) {
                return out.push(answer(asker, Err(error)));
            }
            self.cadence.held = held;
            return match self.committing.back_mut() {
                Some(last) if held => last.contents.answers.push((asker, Ok(Outcome::default()))),
                _ => out.push(answer(asker, Ok(Outcome::default()))),
            };
        }
        let is_drop = commands::is_drop(&self.catalog, &command);
        self.uncommitted.drops.extend(is_drop.then(|| (asker, command.clone())));
        if is_drop || matches!(command.inner(), Command::SetRateLimit(..)) {
            self.cadence.expedite_commit();
        }
        self.uncommitted.flushers.extend(matches!(command, Command::Flush).then_some(asker));
        let is_lasting = matches!(command.inner(), Command::StageLoad(_));
        let is_staging = is_lasting || matches!(command.inner(), Command::Stage(_));
        let awaits_backfill = command.binding().awaits_backfill();
        let decision = match *command.inner() {
            Command::Cancel(view) if self.uncommitted.newly_ready.contains(&view) => {
                commands::cancel_for(&command.binding(), &self.catalog, view)
            }
            _ => commands::accept(&self.catalog, command, roster.max_catalog_bytes(&self.catalog)),
        };
        let outcome = decision.map_err(|error| roster.naming_the_lost(error)).map(|(definitions, outcome)| {
            self.uncommitted.has_commands |= !definitions.is_empty();
            self.define(definitions);
            if is_staging {
                self.loaders.retain(|table, _| self.catalog.get(*table).is_some());
                self.loaders.extend(outcome.relations.iter().map(|table| (*table, asker)));
                self.lasting_loads.extend(outcome.relations.iter().filter(|_| is_lasting).map(|table| (*table, asker)));
            }
            outcome
        });
        // The commit that has the view ready would wait for one that only has it defined.
        if awaits_backfill
            && self.cadence.are_commits_slow()
            && outcome.as_ref().is_ok_and(|it| !it.relations.is_empty())
        {
            return self.uncommitted.answers.push((asker, outcome));
        }
        self.answer_at_commit(asker, outcome);
    }

    fn answer_at_commit(&mut self, asker: Asker, outcome: Result<Outcome>) {
        self.uncommitted.answers.push((asker, outcome));
        self.ask(Need::Commit, self.cadence.next_epoch());
    }

    fn decide_prepared(&self, prepared: &Prepared) -> Result<(Vec<Definition>, Outcome)> {
        commands::accept(&self.catalog, prepared.command.clone(), prepared.max_catalog_bytes)
    }

    /// The prepared write for a barrier that doesn't commit, if there is one and its command would succeed.
    fn start_prepared(&mut self) -> Option<(WorkerIndex, u64)> {
        let prepared = self.prepared.take()?;
        if let Err(refusal) = self.decide_prepared(&prepared) {
            self.answer_at_commit(prepared.asker, Err(refusal));
            return None;
        }
        Some(self.prepared.insert(Prepared { is_running: true, ..prepared }).write)
    }

    /// Carries out the command of an epoch's prepared write, if the `reports` say that this was made.
    fn finish_prepared(&mut self, reports: &[EpochReport]) {
        let Some(prepared) = self.prepared.take_if(|prepared| prepared.is_running) else { return };
        let withdrawn = || Err(SqlState::CANCELLED.error("the write was withdrawn"));
        let outcome = reports[prepared.write.0].verdict.clone().unwrap_or_else(withdrawn).and_then(|()| {
            // Only the loss of a staging table can fail it now. The next generation starts without the write.
            let (definitions, outcome) = self.decide_prepared(&prepared).inspect_err(|_| self.abandon())?;
            self.uncommitted.has_commands = true;
            self.define(definitions);
            Ok(outcome)
        });
        self.answer_at_commit(prepared.asker, outcome);
    }

    /// Notes that a node's link is lost. A member's ends the generation; any other's only ends its bulk loads.
    pub(crate) fn lost(&mut self, link: LinkId) {
        if self.links.contains(&link) {
            self.abandon();
        } else if self.goes_on() {
            let left = BTreeMap::from_iter(self.loaders.extract_if(.., |_, loader| loader.0 == link));
            // Such a load may be what has filled the store, so its end counts as a drop.
            let drops = left.iter().map(|(table, loader)| (*loader, Command::Cancel(*table)));
            self.uncommitted.drops.extend(drops.filter(|(_, drop)| commands::is_drop(&self.catalog, drop)));
            if !left.is_empty() {
                self.define(commands::abandon_loads(&self.catalog, |table| left.contains_key(&table)));
            }
        }
    }

    /// Has these views built anew, or failed, as their work has met an error that would recur.
    pub(crate) fn mend(&mut self, stuck: &BTreeMap<RelationId, Error>) {
        self.define(builds::mend(&self.catalog, stuck));
    }

    fn define(&mut self, mut definitions: Vec<Definition>) {
        definitions.extend(new_readers::note(&self.catalog, &definitions, self.cadence.next_epoch()));
        while !definitions.is_empty() {
            for definition in &definitions {
                self.catalog.apply(definition);
                if let Definition::SetState(view, state) = definition {
                    self.cadence.give_way();
                    self.whole_replacements.remove(view);
                    self.uncommitted.newly_ready.extend(matches!(state, ViewState::Ready { .. }).then_some(view));
                }
            }
            self.definitions.append(&mut definitions);
            (self.uncommitted.catalog_changed, self.cadence.needs_gaps) = (true, true);
            self.ask(Need::Barrier, self.cadence.next_epoch());
            definitions = shadows::sweep(&self.catalog);
            if definitions.is_empty() {
                definitions = indexes::sweep(&self.catalog);
            }
            if definitions.is_empty() {
                definitions = dequeue(&self.catalog, &self.trailing, &mut self.dequeues_left);
            }
        }
    }

    /// Notes which replacements the latest commit, with this `catalog`, has whole.
    pub(crate) fn note_whole_replacements(&mut self, catalog: &Catalog, trailing: &Trailing) {
        let whole = catalog.with_shadows().filter(|(_, it)| it.is_replacement() || it.shadow().is_some());
        let whole = whole.filter(|(id, it)| it.is_ready() && trailing.cause(*id).is_none());
        let trails_later = |id: &RelationId| self.committing.iter().any(|it| it.trailing.contains_key(id));
        self.whole_replacements = whole.map(|(id, _)| id).filter(|id| !trails_later(id)).collect();
        if !self.cadence.is_epoch_running() {
            self.swap_in();
        }
    }

    /// Lets those replacements and shadows take their places, unless they trail by now. No epoch may be running, as a view
    /// can begin to trail in any.
    fn swap_in(&mut self) {
        while self.swaps_left > 0 && !self.whole_replacements.is_empty() {
            let is_whole = |id| self.whole_replacements.contains(&id) && !self.trailing.contains(&id);
            let mut swaps = commands::swap(&self.catalog, &self.trailing, is_whole);
            if swaps.is_empty() {
                swaps = shadows::take_overs(&self.catalog, is_whole, |id| !self.unsound.contains(&id));
            }
            if swaps.is_empty() {
                return;
            } else if swaps.iter().any(|swap| !swap.swapped_together().is_empty()) {
                self.cadence.skip_epoch();
            }
            let last = Epoch(self.cadence.next_epoch().0 - 1);
            let readers = new_readers::note(&self.catalog, &swaps, self.cadence.next_epoch());
            self.define([commands::outdate_subscribers(&self.catalog, &swaps, last), swaps, readers].concat());
            self.ask(Need::Commit, self.cadence.next_epoch());
            self.swaps_left -= 1;
        }
    }

    pub(crate) fn ask(&mut self, need: Need, epoch: Epoch) {
        self.cadence.ask(need, epoch);
    }

    /// Takes a worker's [`StagesEnd`](crate::message::Progress::StagesEnd). One that a barrier has overtaken is of no use.
    pub(crate) fn stages_end(&mut self, epoch: Epoch, views: &[RelationId]) {
        if epoch.next() == self.next_epoch() {
            self.stage_ends.arrive(views);
            self.end_stages();
        }
    }

    fn end_stages(&mut self) {
        if let Some(next_stages) = self.stage_ends.take_due() {
            self.ask(Need::Barrier, self.next_epoch());
            // Other definitions may have changed those views since the workers spoke.
            if self.definitions.is_empty() {
                self.define(next_stages);
            }
        }
    }

    pub(crate) fn ran(
        &mut self,
        now: Duration,
        worker: WorkerIndex,
        epoch: Epoch,
        report: EpochReport,
        builds: &mut Builds,
    ) {
        if let Some(committing) = self.committing.back_mut().filter(|committing| epoch == committing.epoch) {
            committing.ran_at.insert(worker, now);
            committing.times.extend(report.time);
            committing.trailing.extend(report.builds.iter().filter_map(|part| Some((part.view, part.overrun?))));
            self.whole_replacements.retain(|view| !committing.trailing.contains_key(view));
            for part in report.builds.iter().filter(|part| part.overrun.is_none()) {
                let scanned = committing.scanned.entry(part.view).or_default();
                scanned.so_far += part.rows_scanned;
                scanned.total += part.rows_total;
            }
        }

        let Some(all) = self.reports.add(worker, report, self.links.len()) else { return };
        let reports = &all.workers;
        self.finish_prepared(reports);
        self.congested = reports.iter().any(EpochReport::is_congested);
        let busy = reports.iter().map(|report| report.processor_time / reports.len() as u32).sum();
        let (took, data_epoch) = self.cadence.finished(now, busy);
        if let Some(data_epoch) = &data_epoch {
            // Resent batches may have called for it before a commit was due, but their changes are the stalest.
            if !self.recovery.has_taken_data() {
                self.cadence.ask(Need::Commit, epoch);
            }
            self.recovery.observe(took, data_epoch.period, reports);
        }
        let covering = self.committing.back_mut().filter(|committing| epoch <= committing.epoch);
        let contents = covering.map_or(&mut self.uncommitted, |committing| &mut committing.contents);
        contents.row_count += reports.iter().map(|report| report.row_count).sum::<u64>();
        contents.slowest_epoch = contents.slowest_epoch.max(took);
        for (worker, report) in reports.iter().enumerate() {
            contents.parts.entry(worker).or_default().add_epoch(report);
            contents.backlog = contents.backlog.max(report.backlog);
        }
        contents.held_back = reports.iter().flat_map(|it| it.held_back.values().copied()).max().unwrap_or_default();

        // Handovers and recoveries fill caches between data epochs, over the links that those use.
        let is_warming = self.is_handing_over || self.recovery.is_recent(now);
        self.cadence.needs_gaps = is_warming || !all.builds.is_empty() || !self.definitions.is_empty();
        self.advance_views(now, data_epoch, &all, builds);
        self.stage_ends.observe(&all);
        self.end_stages();
    }

    /// Decides what follows for the views from all `reports` of an epoch. No other is running, so they are current.
    fn advance_views(&mut self, now: Duration, data_epoch: Option<DataEpoch>, reports: &Reports, builds: &mut Builds) {
        let in_background = || reports.builds.values().map(|progress| &progress.whole);
        self.trailing = in_background().filter(|part| part.overrun.is_some()).map(|part| part.view).collect();
        let usual_gap = builds.load.usual_gap();
        let elapsed = (now - replace(&mut self.last_ran_at, now)).min(STUCK_AFTER.max(usual_gap));
        // A commit whose own epoch has only just ended is slow, and no outage. So is one that takes no longer than usual.
        let is_outage = self.is_stuck(now)
            && self
                .committing
                .front()
                .is_some_and(|it| it.epoch.next() < self.next_epoch() && now > it.barrier_at.elapsed + usual_gap);
        let (data_epoch_took, counts) = (self.cadence.data_epoch_took, self.protection && !is_outage);
        self.unsound = in_background().map(|part| part.view).collect();
        self.unsound.extend(reports.workers.iter().flat_map(|report| &report.failing));
        self.define(shadows::observe(&self.catalog, &self.trailing, reports, |view| builds.is_new(view)));
        let (is_first, keeps_reserve) =
            (self.cadence.next_epoch() == self.terms.epoch().next().next(), self.protection);
        // In a rolling restart, one handover's cost follows another's backlog.
        let is_recovering = !self.recovery.is_over(now) || self.is_handing_over && self.recovery.is_recent(now);
        let is_disturbed = now < self.began_at + 2 * STUCK_AFTER || self.is_late(now);
        take(&mut self.starting).into_iter().for_each(|view| builds.start_over(now, view));
        let conditions = Conditions {
            now,
            elapsed,
            is_first,
            is_recovering,
            is_disturbed,
            data_epoch,
            data_epoch_took,
            keeps_reserve,
            counts,
            least_memory_bytes: self.terms.least_memory_bytes,
        };
        // A generation's first data epoch has a backlog, and so would be no fair trial.
        let begin_trial = |entrants: &[Entrant]| {
            self.recovery.has_taken_data()
                && self.cadence.plan_trial(now, entrants, in_background().len() > entrants.len())
        };
        let Steps { definitions, rejoining, shed } =
            builds.observe(conditions, &self.catalog, &self.trailing, reports, begin_trial);
        (self.trial, self.is_full) = (builds.admission.trial(), builds.load.stops_backfills());
        self.is_overloaded = builds.load.overloaded_for().is_some();
        self.over_limit = builds.owners.over_limit.clone();
        let is_final =
            |step: &_| matches!(step, &Definition::SetState(_, ViewState::Ready { .. } | ViewState::Failed(_)));
        if definitions.iter().any(is_final) || !rejoining.is_empty() {
            self.cadence.commit_verdict();
        }
        (self.rejoining, self.shed) = (rejoining, shed);
        self.define(definitions);
        let dequeued = dequeue(&self.catalog, &self.trailing, &mut self.dequeues_left);
        self.define(dequeued);
        self.define(shadows::Replacements::of(&self.catalog, &self.trailing).follow());
        if self.may_settle {
            self.define(indexes::settle(
                &self.catalog,
                &in_background().map(|part| part.view).chain(self.shed.clone()).collect(),
            ));
        }
        self.swap_in();
    }

    /// Takes one upload for the commit of `epoch`, unless that has been called off.
    pub(crate) fn uploaded(
        &mut self,
        now: Duration,
        worker: WorkerIndex,
        epoch: Epoch,
        (upload, store_wait): (Upload, StoreWait),
    ) {
        // A member stores one commit after the other, so no time counts for both.
        let later = self.committing.iter_mut().filter(|it| it.epoch > epoch);
        later.filter_map(|it| it.ran_at.get_mut(&worker)).for_each(|began_at| *began_at = now);
        let Some(committing) = self.committing.iter_mut().find(|it| it.epoch == epoch) else { return };
        let upload_time = committing.ran_at.get(&worker).map_or(Duration::ZERO, |&ran_at| now - ran_at);
        let part = committing.contents.parts.entry(worker).or_default();
        (part.time, part.store_wait) = (part.time + upload_time, store_wait);
        committing.uploads.insert(worker, upload);
        if committing.uploads.len() == self.links.len() {
            self.cadence.uploaded(now);
        }
    }

    /// Proposes the oldest commit in flight, which is to follow the `last`, if its uploads have all come and are still here.
    pub(crate) fn propose(
        &mut self,
        now: Duration,
        (last, its_catalog): (Option<&Commit>, &Catalog),
    ) -> Option<Action> {
        let is_newest = self.committing.len() == 1;
        let committing = self.committing.front_mut().filter(|it| it.uploads.len() == self.links.len())?;
        committing.proposed_at = Some(now);
        let uploads: Vec<_> = take(&mut committing.uploads).into_values().collect();
        let objects_named = uploads.iter().map(|upload| upload.next_sequence).sum();
        committing.contents.object_count = objects_named - replace(&mut self.objects_named, objects_named);
        committing.contents.manifest_bytes = uploads.iter().map(|upload| upload.manifest.len).sum();
        let member = |((name, address), upload): (_, &Upload)| Member {
            name,
            address,
            manifest: upload.manifest,
            failing: upload.failing.clone(),
        };
        let trailing = Trailing::after(last, its_catalog, take(&mut committing.trailing));
        self.uncommitted
            .newly_ready
            .extend(trailing.views().filter(|&view| is_newest && trailing.was_never_whole(view)));
        let views = committing.catalog.views().map(|(view, _)| view);
        let once_readable = views
            .filter(|&view| !trailing.leaves_readable(&committing.catalog, view))
            .filter(|&view| last.is_some_and(|last| last.has_had_readable(its_catalog, view)))
            .collect();
        let earlier = last.map(|last| (last.confirmed_time, committing.uptime.0.saturating_sub(last.uptime.0)));
        let confirmed_time = confirmed_time(take(&mut committing.times), earlier, committing.barrier_at.wall);
        Some(Action::Publish(Proposal {
            new_catalog: committing.contents.catalog_changed.then(|| committing.catalog.clone()),
            generation: self.terms.generation,
            epoch: committing.epoch,
            ownership: self.terms.ownership.clone(),
            members: self.terms.workers.iter().cloned().zip(&uploads).map(member).collect(),
            barrier_at: committing.barrier_at.wall,
            uptime: committing.uptime,
            confirmed_time,
            retention_clock: committing.retention_clock,
            scanned: take(&mut committing.scanned),
            trailing,
            once_readable,
            largest_workers: self.terms.largest_workers.clone(),
            smallest_workers: self.terms.smallest_workers.clone(),
            holdings: Holdings(uploads),
        }))
    }

    /// Answers those who waited for the oldest commit in flight, and returns its catalog.
    ///
    /// A command that a member sent before a flush began may have arrived after it, but not after that member's upload.
    /// So if any command is uncommitted now, or `are_commands_waiting` for a generation, flushes wait for the commit that has it.
    pub(crate) fn published(
        &mut self,
        now: Now,
        are_commands_waiting: bool,
        out: &mut Vec<Action>,
    ) -> (Catalog, CommitStatus) {
        let Committing { epoch, barrier_at, catalog, mut contents, .. } =
            self.committing.pop_front().expect("a proposal");
        let has_commands = are_commands_waiting || self.prepared.is_some() || self.uncommitted.has_commands;
        self.committing.iter_mut().for_each(|next| next.awaited_since = now.elapsed);
        let next = self.committing.front_mut().map(|next| &mut next.contents).filter(|next| next.has_commands);
        if let Some(later) = if has_commands { Some(&mut self.uncommitted) } else { next } {
            later.answers.extend(contents.answers.extract_if(.., |(asker, _)| contents.flushers.contains(asker)));
        }
        out.extend(contents.answers.into_iter().map(|(asker, outcome)| answer(asker, outcome)));
        self.cadence.published(now.elapsed);
        let Uncommitted { row_count, slowest_epoch, object_count, manifest_bytes, held_back, .. } = contents;
        let (barrier_at, committed_at) = (barrier_at.wall, now.wall);
        (
            catalog,
            CommitStatus {
                epoch,
                barrier_at,
                committed_at,
                row_count,
                slowest_epoch,
                object_count,
                manifest_bytes,
                held_back,
            },
        )
    }

    /// The barrier that is due, if one is.
    pub(crate) fn barrier(&mut self, now: Now, clocks: Readings, roster: &Roster) -> Option<Action> {
        if !self.goes_on() || now.elapsed < self.not_before() {
            return None;
        }
        let DueBarrier { epoch, commit, data_epoch, takes_all } = self.cadence.next(now.elapsed)?;
        let (then, uptime) = self.last_uptime;
        let step = (now.elapsed - then).min(self.max_uptime_step.saturating_sub(self.unconfirmed_uptime));
        let uptime = uptime + step;
        self.define(seeds::release(&self.catalog, &self.trailing, &self.definitions));
        // The leader's own steps can't be refused as a command is, but a new generation undoes them.
        if commit
            && self.uncommitted.catalog_changed
            && let Err(flaw) = validate::check_integrity(&self.catalog)
        {
            self.abandon();
            return Some(Action::Alarm(format!("epoch {epoch} is not committed: {flaw}")));
        }
        if commit {
            // The next commit is to swap in the replacements that this one turns out to have whole.
            self.cadence.goes_alone = self.catalog.with_shadows().any(|(_, it)| it.is_replacement() && it.is_ready());
            self.last_uptime = (now.elapsed, uptime);
            self.unconfirmed_uptime = if self.committing.is_empty() { Duration::ZERO } else { step };
            let mut contents = take(&mut self.uncommitted);
            let stays_out =
                |view: &_| self.shed.contains(view) || self.trailing.contains(view) && !self.rejoining.contains(view);
            self.uncommitted.newly_ready.extend(contents.newly_ready.extract_if(.., stays_out));
            self.committing.push_back(Committing {
                epoch,
                barrier_at: now,
                awaited_since: now.elapsed,
                uptime,
                times: vec![clocks.steady_time],
                retention_clock: clocks.retention_clock,
                catalog: self.catalog.clone(),
                contents,
                scanned: BTreeMap::new(),
                trailing: BTreeMap::new(),
                ran_at: BTreeMap::new(),
                uploads: BTreeMap::new(),
                proposed_at: None,
            });
            if self.course == Course::Closing {
                self.course = Course::Closed;
            }
        }
        // Backfills also take of the store, the network and the caches, where no executor can put the epochs first.
        let stops_new_views = self.protection && (self.is_late(now.elapsed) || self.is_full);
        self.throttled_by = self.is_full.then_some("live load").or(stops_new_views.then_some("staleness"));
        let allowance = Allowance {
            starts_steps: !self.is_stuck(now.elapsed),
            stops_new_views,
            is_overloaded: self.is_overloaded,
            over_limit: self.over_limit.clone(),
            holds_large_merges: self.recovery.is_busy() && self.is_handing_over,
            trial: if data_epoch { take(&mut self.trial) } else { Trial::default() },
            is_enforced: self.protection,
            scanners: roster.scanners(),
        };
        let prepared = if commit || data_epoch { None } else { self.start_prepared() };
        let (congested, definitions) = (self.congested, take(&mut self.definitions));
        self.starting.extend(definitions.iter().filter_map(|definition| match definition {
            Definition::SetState(view, ViewState::Backfilling { stage: 0 }) => Some(view),
            _ => None,
        }));
        (self.stage_ends, self.dequeues_left, self.swaps_left) = (StageEnds::default(), MAX_DEQUEUED, MAX_SWAPS);
        let rejoining = take(&mut self.rejoining);
        self.may_settle = !definitions.is_empty() || !rejoining.is_empty() || epoch == self.terms.epoch().next();
        let barrier = Barrier {
            epoch,
            at: now.wall,
            uptime,
            commit,
            data_epoch,
            takes_all,
            congested,
            definitions,
            rejoining,
            shed: take(&mut self.shed),
            allowance,
            prepared,
        };
        Some(Action::Send(self.links.clone(), FromLeader::Barrier(self.terms.generation, barrier)))
    }
}
