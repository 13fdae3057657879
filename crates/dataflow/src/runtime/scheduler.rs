//! Which steps run, and where. Ready views that have begun to trail go first, oldest first, as their readers are waiting.
//! One that has outgrown its plan shares its place with its shadow, as either may be the quicker way back.
//!
//! Other views take turns, so a small one doesn't wait behind a large one. In its turn a view
//! catches up if that is due, and otherwise scans. But while it can scan, catching up gets a quarter of its time at most:
//! some flows pay a high fixed cost for each catch-up, and would do nothing else on a busy worker. A view that falls far
//! behind scans no further, so one that can't keep up makes no progress, and is refused before its backlog is large.
//!
//! Steps give way to epochs in the worker's executor. Two things keep them from starting: a full
//! cluster or a late commit; and the [`OutputQueues`], which are bounded.
//!
//! Each [`Scanner`] is kept busy first, by all owners in equal parts, and then the owner's own threads. A step that takes
//! long on a scanner is also run by its owner, and a scanner that loses that race gets no steps for a while.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::{BoxFuture, pending};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use seamline_core::catalog::Placement;
use seamline_core::{Allowance, Barrier, Epoch, Overrun, Ownership, Partition, RelationId, Result, Scanner, SqlState};
use seamline_store::{Class, Cut, State, Trace};

use crate::backfill::step::{Step, Stepped};
use crate::backfill::{Backfill, CatchUp, ENOUGH_TIME, Lags, STALE, Ticket};
use crate::exchange::Piece;
use crate::graph::Flow;
use crate::host::run_on;
use crate::host::spending::FlowWork;
use crate::output::Transform;
use crate::request::{Remote, start_shared_scan, start_step};
use crate::runtime::output_queues::{Credit, OutputQueues};
use crate::runtime::view::{Build, View};
use crate::runtime::{companions, split};
use crate::{Caller, Host, shard};

type Views = BTreeMap<RelationId, View>;

/// The most steps that run at once, with scanners. A step buffers up to 1/64 of `--memory`, so together they use a quarter.
const MAX_CONCURRENT_STEPS: usize = 16;
/// While a view can scan, it does so for this many times as long as it has spent catching up.
const SCAN_TIME_PER_CATCH_UP: u32 = 3;
/// The processor time for each thread that a trailing view gets ahead of other views: all that fits into the promised staleness.
const URGENT_TIME: Duration = Duration::from_secs(5);
/// How long an urgent step lets that of the next older view run first. It is so long that the order is strict.
const HANDICAP: Duration = Duration::from_secs(60);
/// The most parts that the step of one large partition is cut into. Each buffers half of what a step may.
const MAX_PARTS: usize = 16;
/// For how long a scanner gets no steps after one that it has failed, or that its owner has finished first.
const SCANNER_REST: Duration = Duration::from_secs(30);
/// A join of large inputs may form this many pairs for each of their rows.
const MAX_FAN_OUT: u64 = 64;

pub(crate) struct Scheduler {
    host: Host,
    caller: Arc<dyn Caller>,
    /// The other members, from the next one on. That one runs the scans that are not to run here.
    others: Vec<Scanner>,
    ownership: Arc<Ownership>,
    allowance: Allowance,
    pub lags: Lags,
    running: Vec<Running>,
    /// The scanners that get no steps, and until when, by the barriers' clock.
    resting: Vec<(Scanner, Duration)>,
    next_ticket: Ticket,
    /// The view that last had a turn.
    turn: RelationId,
    /// See [`State::absorptions`].
    absorptions: Mutex<BoxStream<'static, ()>>,
}

struct Running {
    view: RelationId,
    flow: usize,
    ticket: Ticket,
    /// The scanner that it was given to.
    scanner: Option<Scanner>,
    /// The rows set aside for it under the view's rate limit, if it counts toward that.
    reserved: Option<usize>,
    is_scan: bool,
    catch_up: Option<CatchUp>,
    /// Whether it counts as [`Build::rescan_time`].
    is_rescan: bool,
    is_split: bool,
    /// Its view's place among the urgent ones, if it was started as such.
    rank: Option<usize>,
    /// Whether it shares the scan of another step, and so takes no slot.
    is_companion: bool,
    /// When it was started, by the barriers' clock.
    began: Duration,
    result: BoxFuture<'static, Result<Stepped>>,
}

/// A step that is yet to start.
struct Choice {
    flow: usize,
    partitions: BTreeSet<Partition>,
    max_rows: usize,
    /// Whether it is one large partition, to be [`split`] into parts of `max_rows` each.
    is_split: bool,
}

impl Scheduler {
    pub fn new(
        host: Host,
        caller: Arc<dyn Caller>,
        others: Vec<Scanner>,
        ownership: Arc<Ownership>,
        start: Epoch,
        state: &State,
    ) -> Self {
        Self {
            host,
            caller,
            others,
            ownership,
            // Only a barrier says whether steps may start.
            allowance: Allowance { starts_steps: false, ..Allowance::default() },
            lags: Lags::new(start),
            running: Vec::new(),
            resting: Vec::new(),
            next_ticket: 0,
            turn: RelationId::UNIT,
            absorptions: Mutex::new(state.absorptions()),
        }
    }

    /// Follows the barrier, at the end of an epoch.
    pub fn obey(&mut self, barrier: &Barrier, views: &mut Views, state: &mut State) {
        views.values_mut().flat_map(|view| &mut view.build).for_each(|build| build.limiter.fill(barrier.at));
        self.allowance = barrier.allowance.clone();
        self.resting.retain(|(_, until)| self.lags.now() < *until);
        let shipped = views.values_mut().filter(|view| view.backfills().all(|(_, it)| it.output().is_none()));
        shipped.flat_map(|view| &mut view.build).for_each(|build| build.shipped_through = barrier.epoch);
        state.set_unfinished(unfinished(views).collect());
    }

    /// Starts as many steps as it may. The `state` must be as the last epoch has left it. It asks each view a few times at most,
    /// however many steps it starts.
    pub fn launch(&mut self, views: &mut Views, state: &State) {
        self.running.retain(|running| running.backfill(views).is_some_and(|backfill| backfill.awaits(running.ticket)));
        let ripe = self.lags.ripe();
        for (&id, build) in views.iter_mut().filter_map(|(id, view)| Some((id, view.build.as_mut()?))) {
            build.is_absorbing = build.is_absorbing && !state.has_absorbed(id, ripe);
        }
        if !self.allowance.starts_steps {
            return;
        }
        let unfinished = Vec::from_iter(views.iter().filter(|(id, view)| self.may_step(**id, view)));
        let mut urgent = VecDeque::from_iter(self.urgent(views, &unfinished, state).into_iter().enumerate());
        let unfinished = Vec::from_iter(unfinished.into_iter().map(|(id, _)| *id));
        self.give_up_starved_turns(views, &urgent);
        let queues = OutputQueues::of(views, self.host.tuning, self.others.len() + 1);
        // To start a step never gives a view one to start. So a view that has none leaves its line, and is asked no more.
        let mut scanned = VecDeque::from(unfinished.clone());
        let mut turns = VecDeque::from_iter(after(&unfinished, self.turn));
        loop {
            let scanner = self.idle_scanner();
            let choose_if = |id: RelationId, has_room: bool| {
                let may_scan = scanner.is_some() || has_room;
                let max_bytes = match queues.credit(id, &views[&id]) {
                    Credit::Ordinary => usize::MAX,
                    Credit::Small(bytes) if self.running.iter().all(|running| running.view != id) => bytes,
                    Credit::Small(_) | Credit::None => return None,
                };
                let (view, scan) = (&views[&id], || self.scan(&views[&id], state, max_bytes));
                let must_scan = !view.build.as_ref()?.scan_time_owed.is_zero() && scan().is_some();
                let catch_up = (has_room && !must_scan).then(|| self.catch_up(view, state, max_bytes)).flatten();
                Some((id, catch_up.or_else(|| may_scan.then(scan)?)?))
            };
            let choose = |id| choose_if(id, self.has_slot_for(Some(id)));
            let has_urgent_slot = |&(rank, _): &(usize, _)| self.has_urgent_slot(rank);
            let (rank, first) =
                first_in_line(&mut urgent, has_urgent_slot, |(rank, id)| Some((rank, choose_if(id, true)?))).unzip();
            if first.is_none() && scanner.is_none() && !self.has_slot_for(None) {
                return;
            }
            // One step at a time is kept for the views that have only to catch up. Waiting behind every other view's scan,
            // they would never be current, and would be refused for that. It goes to the oldest, so that of more views than
            // can all keep up, some do.
            let is_kept_free = self.running.iter().all(|running| running.is_scan);
            let if_scanned = |id| views[&id].build.as_ref()?.is_scanned().then(|| choose(id))?;
            let first = first.or_else(|| first_in_line(&mut scanned, |_| is_kept_free, if_scanned));
            let is_out_of_turn = first.is_some();
            let Some((id, choice)) = first.or_else(|| self.next_turn(&mut turns, choose)) else { return };
            self.turn = if is_out_of_turn { self.turn } else { id };
            let scanner = scanner.filter(|_| choice.max_rows > 0);
            let mut steps = vec![(id, choice)];
            let has_credit = |id: RelationId| queues.credit(id, &views[&id]) == Credit::Ordinary;
            if let (_, Choice { flow, ref partitions, max_rows: max_rows @ 1.., is_split: false }) = steps[0]
                && scanner.is_none()
                && rank.is_none()
                && has_credit(id)
            {
                let candidates =
                    after(&unfinished, id).filter(|other| has_credit(*other) && self.may_scan(&views[other], state));
                let companions = companions::choose(views, (id, flow), partitions, candidates).into_iter();
                let choice = |(id, flow, partitions)| (id, Choice { flow, partitions, max_rows, is_split: false });
                steps.extend(companions.map(choice));
            }
            self.start(views, steps, state, scanner, rank);
        }
    }

    /// Whether a view is unfinished, and the last barrier lets it take steps.
    fn may_step(&self, id: RelationId, view: &View) -> bool {
        // A view that is paused may wait for any time, so it goes on catching up, or its backlog would have no bound.
        // Nor is anything gained by stopping one that has had under a step for each thread, which is all that most need.
        let goes_on = |build: &Build| {
            !self.allowance.stops_new_views
                || !view.is_new()
                || build.relieves.is_some()
                || build.limiter.is_paused()
                || build.step_time < ENOUGH_TIME * self.host.threads as u32
        };
        view.build.as_ref().is_some_and(goes_on) && !self.allowance.over_limit.contains(&id)
    }

    /// The choice of the first view in `turns` with the fewest steps under way. That view then goes last, and those that had none to
    /// start leave. So a view whose steps are short gets its slot back, and doesn't wait for a long step each time.
    fn next_turn<T>(&self, turns: &mut VecDeque<RelationId>, choose: impl Fn(RelationId) -> Option<T>) -> Option<T> {
        loop {
            let counts = || turns.iter().map(|&id| self.running_steps(id)).enumerate();
            let (place, _) = counts().find(|(_, count)| *count == 0).or_else(|| counts().min_by_key(|it| it.1))?;
            if let Some(choice) = choose(turns[place]) {
                turns.rotate_left(place + 1);
                return Some(choice);
            }
            turns.remove(place);
        }
    }

    /// Gives up the steps that the first of the `urgent` views began as turns, if those have waited long. Other views' urgent steps
    /// leave them next to no time, and meanwhile their own view can't step in those partitions, whatever its rank.
    fn give_up_starved_turns(&mut self, views: &mut Views, urgent: &VecDeque<(usize, RelationId)>) {
        let now = self.lags.now();
        let is_starved = |running: &Running| running.rank.is_none() && now >= running.began + STALE;
        if !self.running.iter().any(is_starved) {
            return;
        }
        let first = urgent.iter().take(self.max_urgent_steps()).filter(|(rank, _)| self.has_urgent_slot(*rank));
        let first = BTreeSet::from_iter(first.map(|(_, id)| *id));
        for running in self.running.extract_if(.., |running| is_starved(running) && first.contains(&running.view)) {
            running.backfill(views).into_iter().for_each(|backfill| backfill.release(running.ticket));
        }
    }

    /// The trailing views that go before all turns, oldest first. Taking turns, they would all be late for as long as the last
    /// of them, and each change to a broadcast join's small side would send them all back to the start of a rescan.
    ///
    /// They leave a quarter of the slots to the turns. One that has had [`URGENT_TIME`] is a runaway, and takes turns only.
    ///
    /// New views follow, oldest first too, while any is losing ground. By equal turns among more of them than fit, none would ever catch up.
    /// But a shadow that nobody waits for only takes turns beside them, however old it is.
    fn urgent(&self, views: &Views, unfinished: &[(&RelationId, &View)], state: &State) -> Vec<RelationId> {
        let is_awaited = |view: &View| view.build.as_ref().is_some_and(|build| !build.is_unawaited);
        let are_any_awaited = unfinished.iter().any(|(_, view)| is_awaited(view));
        let needs_room = |view: &View| {
            view.overrun().is_none_or(|cause| cause == Overrun::Overload) && (is_awaited(view) || !are_any_awaited)
        };
        let is_scarce = unfinished.iter().any(|(_, view)| needs_room(view) && self.is_losing_ground(view, state));
        let (mut urgent, mut returning) = (Vec::new(), Vec::new());
        for &(&id, view) in unfinished {
            match self.urgent_place(views, id, view) {
                Some(place) => urgent.push((place, id)),
                None => returning.extend((is_scarce && needs_room(view)).then_some(id)),
            }
        }
        urgent.sort();
        urgent.into_iter().map(|(_, id)| id).chain(returning).collect()
    }

    /// Whether the view with this `rank` among the urgent ones may start a step. Steps of a lower rank keep none out, as the executor
    /// has them wait. A new view that would wait so takes a turn instead.
    fn has_urgent_slot(&self, rank: usize) -> bool {
        let ranked = || self.running.iter().filter(|it| it.rank.is_some());
        ranked().filter(|other| other.rank <= Some(rank)).count() < self.max_urgent_steps()
            && ranked().count() < 2 * self.max_own_steps()
    }

    /// Whether a view is behind for the cost of its changes. One that only has long scans under way is better served by turns, in
    /// which views share their scans.
    fn is_losing_ground(&self, view: &View, state: &State) -> bool {
        view.build.as_ref().is_some_and(|build| build.overrun.is_some() || build.scan_time_owed > ENOUGH_TIME)
            && !view.has_seen(state, self.lags.stale())
    }

    fn max_urgent_steps(&self) -> usize {
        self.max_own_steps() * 3 / 4
    }

    /// If a view is urgent: the trailing view whose readers wait for it, and the time that its steps have had. The least go first.
    fn urgent_place(&self, views: &Views, id: RelationId, view: &View) -> Option<(RelationId, Duration)> {
        let build = view.build.as_ref().filter(|build| build.step_time < URGENT_TIME * self.host.threads as u32)?;
        let overrun = build.relieves.map_or(build.overrun, |awaited| views.get(&awaited)?.overrun())?;
        (!matches!(overrun, Overrun::Overload | Overrun::OwnerLimit))
            .then_some((build.relieves.unwrap_or(id), build.step_time))
    }

    /// Hands finished steps to their backfills. It is ready if there were any, or if what a view has received may no longer hold it up.
    pub fn poll(&mut self, views: &mut Views, context: &mut Context) -> Poll<Result<()>> {
        let may_be_absorbing = |view: &View| {
            view.build.as_ref().is_some_and(|it| it.is_absorbing || !it.was_done && view.is_new() && view.is_built())
        };
        let mut outcome = Poll::Pending;
        if views.values().any(may_be_absorbing)
            && self.absorptions.get_mut().poll_next_unpin(context) == Poll::Ready(Some(()))
        {
            outcome = Poll::Ready(Ok(()));
        }
        for mut running in std::mem::take(&mut self.running) {
            let Poll::Ready(stepped) = running.result.poll_unpin(context) else {
                self.running.push(running);
                continue;
            };
            if let (Ok(stepped), Some(view)) = (&stepped, views.get(&running.view))
                && let Some(flow) = view.graph.flows.get(running.flow)
            {
                self.host.spending.add(
                    running.view,
                    flow.number,
                    FlowWork { backfill: stepped.work(), ..FlowWork::default() },
                );
            }
            if let Ok(Stepped { time, pieces, reached, .. }) = &stepped {
                let (Running { view, flow, is_scan, .. }, bytes) = (&running, pieces.iter().map(Piece::bytes));
                tracing::debug!(
                    ?view,
                    flow,
                    is_scan,
                    ?time,
                    partitions = reached.len(),
                    bytes = bytes.sum::<u64>(),
                    "finished a step"
                );
            }
            if let (Ok(Stepped { scanner: None, .. }), Some(scanner)) = (&stepped, &running.scanner)
                && !self.is_resting(scanner)
            {
                tracing::warn!("{} has not finished a step in time, and gets none for {SCANNER_REST:?}", scanner.name);
                self.resting.push((scanner.clone(), self.lags.now() + SCANNER_REST));
            }
            if !matches!(outcome, Poll::Ready(Err(_))) {
                outcome = Poll::Ready(running.finish(views, stepped));
            }
        }
        outcome
    }

    /// Whether a step of this view is under way; or with none, of any.
    pub fn is_running(&self, view: Option<RelationId>) -> bool {
        self.running.iter().any(|running| view.is_none_or(|view| running.view == view))
    }

    /// How many steps of a `view` are under way.
    pub fn running_steps(&self, view: RelationId) -> usize {
        self.running.iter().filter(|running| running.view == view).count()
    }

    /// Whether a barrier now would bring the end of a view's stage nearer.
    pub fn ends_stage(&self, id: RelationId, view: &View, state: &State) -> bool {
        if view.build.as_ref().is_none_or(|build| build.was_done) || view.is_storing() {
            return false;
        }
        let due = if view.is_at_last_stage() { self.lags.sealed() } else { self.lags.stale() };
        view.has_stepped_through(state, due) && !view.must_absorb(id, state, &self.lags)
    }

    /// Twice as many as threads, as some wait for the disk.
    fn max_own_steps(&self) -> usize {
        (2 * self.host.threads).min(self.steps_that_fit())
    }

    /// As many as half of the memory holds. The rest would only wait for it, and an urgent step behind them.
    fn steps_that_fit(&self) -> usize {
        (self.host.tuning.output_bytes as usize / 2 / self.host.tuning.step_bytes()).max(2)
    }

    /// Whether a step of this `view`, or with none of any, may start on the worker's own threads. A step can't end within a page,
    /// which may take seconds. So those that have overstayed their turn don't keep out a view that has no step running.
    fn has_slot_for(&self, view: Option<RelationId>) -> bool {
        let own = || self.slots().filter(|running| running.scanner.is_none());
        let is_left_out = self.slots().count() < MAX_CONCURRENT_STEPS
            && own().count() <= self.steps_that_fit()
            && !self.running.iter().any(|running| Some(running.view) == view && running.scanner.is_none());
        let counted = || own().filter(|running| !is_left_out || self.lags.now() < running.began + ENOUGH_TIME);
        let urgent = counted().filter(|running| running.rank.is_some()).count();
        counted().count() - urgent.saturating_sub(self.max_urgent_steps()) < self.max_own_steps()
    }

    /// The running steps that take a slot.
    fn slots(&self) -> impl Iterator<Item = &Running> {
        self.running.iter().filter(|running| !running.is_companion)
    }

    fn busy(&self, at: &Scanner) -> usize {
        self.slots().flat_map(|running| &running.scanner).filter(|scanner| scanner.address == at.address).count()
    }

    fn is_resting(&self, scanner: &Scanner) -> bool {
        self.resting.iter().any(|(resting, _)| resting.address == scanner.address)
    }

    /// A scanner with room for a step. No more run than fit in memory, as all their output comes here.
    fn idle_scanner(&self) -> Option<Scanner> {
        let has_room = |scanner: &&Scanner| {
            !self.is_resting(scanner) && self.busy(scanner) * (self.others.len() + 1) < 2 * scanner.threads
        };
        self.allowance.scanners.iter().find(has_room).filter(|_| self.slots().count() < MAX_CONCURRENT_STEPS).cloned()
    }

    /// The partitions that trail most, if they have to catch up. With nothing left to scan, any change is reason enough;
    /// but while the last catch-up is being shipped they only finish the present pass, as output would pile up, and one
    /// step later on costs less than many. Their changes have about `max_bytes` at most.
    fn catch_up(&self, view: &View, state: &State, max_bytes: usize) -> Option<Choice> {
        let build = view.build.as_ref().filter(|build| build.hopeless.is_none() && !build.is_held)?;
        let is_scanning = build.backfills.values().flat_map(Backfill::unscanned).next().is_some();
        let is_shipping = build.is_scanned() && !build.shipments.is_empty();
        let due = match (is_scanning, is_shipping) {
            (true, _) => self.lags.ripe(),
            (false, true) => self.lags.stale().max(build.pass.as_ref().map(|pass| pass.through).unwrap_or_default()),
            (false, false) => self.lags.sealed(),
        };
        let behind = build.backfills.iter().filter_map(|(&index, backfill)| {
            let needed = view.graph.flows[index].needed_epoch(state, due);
            // A chunked catch-up has to be finished even if it has come here from another worker with no changes left to apply.
            let behind = backfill.behind(if backfill.is_chunked_catch_up_ahead() { due } else { needed });
            let behind = behind.filter(|(_, it)| it.is_in_chunked_catch_up() || it.epoch() < needed);
            let mut behind: Vec<_> = behind.map(|(partition, progress)| (progress.epoch(), partition)).collect();
            behind.sort();
            let (epoch, flow) = (behind.first()?.0, &view.graph.flows[index]);
            let rows: u64 = flow.inputs.iter().map(|&input| state.changes_since(input, epoch).stored_rows()).sum();
            // A later stage with a step's worth waiting goes first, so that one stage's flood doesn't pile up for the next.
            let urgency = Reverse(if rows >= self.host.tuning.step_rows as u64 { flow.stage } else { 0 });
            Some((urgency, epoch, index, rows, behind))
        });
        let (_, epoch, flow, rows, behind) = behind.min()?;
        let (backfill, mut behind) = (&build.backfills[&flow], behind.into_iter().map(|(_, it)| it).peekable());
        // On one thread alone, a view that needs more than the epochs leave of it would never catch up.
        let shards = (view.graph.flows[flow].catch_up_shards(&self.host, state, epoch)).max(shard::count_by_share(
            &self.host,
            rows as usize,
            1.0,
        ));
        let changes = view.graph.flows[flow].inputs.iter().map(|&input| state.changes_since(input, epoch));
        let max_rows = changes.map(|changes| changes.rows_in(max_bytes)).fold(self.host.tuning.step_rows, usize::min);
        let count =
            partitions_with(max_rows, rows, backfill).min(backfill.progress().partitions().len().div_ceil(shards));
        // A partition that is in a chunked catch-up has a step to itself.
        let is_chunked = |partition: &Partition| backfill.ahead().get(*partition).is_in_chunked_catch_up();
        let partitions = match behind.next_if(is_chunked) {
            Some(chunked) => [chunked].into(),
            None => behind.filter(|it| !is_chunked(it)).take(count).collect(),
        };
        Some(Choice { flow, partitions, max_rows: 0, is_split: false })
    }

    /// Whether a view is unfinished, and neither paused, hopeless, [absorbing](Build::is_absorbing) nor far behind.
    fn may_scan(&self, view: &View, state: &State) -> bool {
        let is_overdue = |(flow, backfill): (&Arc<Flow>, &Backfill)| {
            backfill.epoch_ahead().is_some_and(|it| it < flow.needed_epoch(state, self.lags.overdue()))
        };
        view.build
            .as_ref()
            .is_some_and(|build| !build.limiter.is_paused() && build.hopeless.is_none() && !build.is_absorbing)
            && !view.backfills().any(is_overdue)
    }

    /// The next partitions to scan, if the view may, and its rate limit allows any rows. Those have about `max_bytes` at most.
    fn scan(&self, view: &View, state: &State, max_bytes: usize) -> Option<Choice> {
        let build = view.build.as_ref().filter(|_| self.may_scan(view, state))?;
        build.backfills.iter().find_map(|(&index, backfill)| {
            let flow = &view.graph.flows[index];
            let allowance = if flow.upstream().is_some() { build.limiter.allowance() } else { usize::MAX };
            let unscanned = || backfill.unscanned().filter(|(_, it)| !it.is_in_chunked_catch_up());
            unscanned().next()?;
            let input = state.trace(flow.inputs[0]);
            let all_rows = input.stored_rows();
            let (step_rows, batch_rows) =
                (self.host.tuning.step_rows.min(input.rows_in(max_bytes)), self.host.tuning.batch_rows);
            let max_rows = (all_rows as usize / self.step_count(flow, &input))
                .max(batch_rows.div_ceil(4))
                .min(step_rows)
                .min(allowance);
            let count = partitions_with(max_rows, all_rows, backfill);
            // Partitions differ in size, and a step that stopped just short of its last would leave that to another.
            let max_rows = (2 * max_rows).min(allowance);
            let may_split = allowance.min(max_bytes) == usize::MAX
                && flow.operator.cut() == Cut::Anywhere
                && !self.running.iter().any(|running| running.is_split);
            let sizes = unscanned()
                .take(count)
                .map(|(partition, it)| (partition, input.rows_within(&it.at(partition).uncovered)));
            if may_split && let Some((partition, rows)) = sizes.into_iter().find(|(_, rows)| *rows > max_rows) {
                let max_rows = (rows / self.part_count() + 1).min(backfill.rows_that_fit.unwrap_or(batch_rows));
                return Some(Choice { flow: index, partitions: [partition].into(), max_rows, is_split: true });
            }
            let partitions: BTreeSet<_> = unscanned().map(|(partition, _)| partition).take(count).collect();
            (max_rows > 0 && !partitions.is_empty()).then_some(Choice {
                flow: index,
                partitions,
                max_rows,
                is_split: false,
            })
        })
    }

    /// Into how many steps a scan is cut, unless they would be too large: enough to fill the slots, with this worker's share of the
    /// scanners'. Each step of an aggregate ships all the groups that it has met. So that has only one for each thread, unless
    /// they will wait for the disk.
    fn step_count(&self, flow: &Flow, input: &Trace) -> usize {
        let scanners = self.allowance.scanners.iter().filter(|scanner| !self.is_resting(scanner));
        let remote: usize = scanners.map(|scanner| (2 * scanner.threads).div_ceil(self.others.len() + 1)).sum();
        let is_grouping = |transform: &Transform| matches!(transform, Transform::Measure(..) | Transform::Truncate(_));
        let is_aggregate = flow.sinks.iter().all(|sink| sink.transforms.iter().any(is_grouping));
        let own = 2 * self.host.threads;
        match remote == 0 && is_aggregate && input.bytes_in_bucket() <= self.host.memory_bytes / 2 {
            true => self.host.threads,
            false => (own + remote).min(MAX_CONCURRENT_STEPS).max(own),
        }
    }

    /// How many parts a large partition is scanned in at once: one for each thread of the cluster, if that is small.
    fn part_count(&self) -> usize {
        (self.host.threads * (self.others.len() + 1)).min(MAX_PARTS)
    }

    /// Starts one step, or several as a shared scan.
    fn start(
        &mut self,
        views: &mut Views,
        chosen: Vec<(RelationId, Choice)>,
        state: &State,
        scanner: Option<Scanner>,
        rank: Option<usize>,
    ) {
        let claim = |(id, choice)| self.claim(id, views.get_mut(&id).expect("just chosen"), choice, state);
        let (mut steps, claims): (Vec<_>, Vec<_>) = chosen.into_iter().map(claim).unzip();
        let (Running { view, is_scan, is_split, .. }, max_rows) = (&claims[0], steps[0].max_rows);
        let (build, is_scan, is_split) = (views[view].build.as_ref().expect("an unfinished view"), *is_scan, *is_split);
        let other = self.others.first().cloned().filter(|_| is_scan && build.placement == Placement::Other);
        let is_hedged = build.placement != Placement::Other;
        let remote = |scanner| Remote { caller: self.caller.clone(), scanner, is_hedged };
        let other = scanner.clone().or(other).map(remote);
        let class = if rank.is_some() { Class::CatchUps } else { Class::Backfills };
        // Ranks shift as views finish, and ids don't.
        let place = self.urgent_place(views, *view, &views[view]).map_or(view.0 | 1 << 31, |(awaited, _)| awaited.0);
        let background = self.host.background.for_class(class).behind_by(HANDICAP * rank.map_or(0, |_| place));
        let mut host = Host { background, ..self.host.in_background() };
        host.broadcasts.rent = build.rents.get(&claims[0].flow).cloned();
        let results = if steps.len() > 1 {
            start_shared_scan(&host, steps)
        } else if is_split {
            let helpers = self.others.iter().map(|other| Some(remote(other.clone())));
            let places = [other].into_iter().chain(helpers).flat_map(|place| vec![place; host.threads]);
            let (places, step) = (places.take(self.part_count()).collect(), steps.remove(0));
            vec![run_on(&self.host.background, async move { split::run(&host, step, max_rows, places).await }).boxed()]
        } else {
            vec![start_step(&host, steps.remove(0), other)]
        };
        for (index, (claim, result)) in claims.into_iter().zip(results).enumerate() {
            self.running.push(Running { scanner: scanner.clone(), rank, is_companion: index > 0, result, ..claim });
        }
    }

    /// Claims the chosen partitions for a step, which is yet to be given a place and a result.
    fn claim(&mut self, id: RelationId, view: &mut View, choice: Choice, state: &State) -> (Step, Running) {
        let Choice { flow, partitions, max_rows, is_split } = choice;
        let (ticket, is_scan, tuning) = (self.next_ticket, max_rows > 0, self.host.tuning);
        self.next_ticket += 1;
        let build = view.build.as_mut().expect("an unfinished view");
        let backfill = build.backfills.get_mut(&flow).expect("an attached flow");
        let is_chosen = |partition| partitions.contains(&partition);
        let step = Step::new(view.graph.flows[flow].clone(), backfill, is_chosen, state, self.ownership.clone());
        backfill.claim(ticket, self.lags.sealed(), partitions);

        let reserved = step.flow.upstream().map(|_| max_rows);
        build.limiter.spend(reserved.unwrap_or(0) as i64);
        let max_pairs = tuning.max_pairs.max(MAX_FAN_OUT * step.inputs.iter().map(Trace::stored_rows).sum::<u64>());
        let step = Step {
            max_rows,
            page_rows: backfill.page_rows.min(tuning.batch_rows),
            pairs_left: max_pairs.saturating_sub(if is_scan { backfill.pairs } else { 0 }),
            ..step
        };
        let (catch_up, is_rescan) = (CatchUp::of(&step), backfill.is_scanned() && step.is_rescan());
        let (scanner, rank, is_companion, began, result) = (None, None, false, self.lags.now(), pending().boxed());
        (
            step,
            Running {
                view: id,
                flow,
                ticket,
                scanner,
                reserved,
                is_scan,
                catch_up,
                is_rescan,
                is_split,
                rank,
                is_companion,
                began,
                result,
            },
        )
    }
}

impl Running {
    fn backfill<'a>(&self, views: &'a mut Views) -> Option<&'a mut Backfill> {
        views.get_mut(&self.view)?.build.as_mut()?.backfills.get_mut(&self.flow)
    }

    fn finish(&self, views: &mut Views, stepped: Result<Stepped>) -> Result<()> {
        let Some(build) = views.get_mut(&self.view).and_then(|view| view.build.as_mut()) else { return Ok(()) };
        let backfill = build.backfills.get_mut(&self.flow).filter(|backfill| backfill.awaits(self.ticket));
        match (backfill, stepped) {
            (None, _) => {}
            (Some(_), Err(error)) if error.state == SqlState::REFUSED || error.is_damage() => {
                build.hopeless = Some(error)
            }
            (Some(_), Err(error)) => return Err(error),
            (Some(backfill), Ok(stepped)) => {
                let rows: u64 = stepped.reached.iter().map(|(.., rows)| rows).sum();
                build.limiter.spend(self.reserved.map_or(0, |reserved| rows as i64 - reserved as i64));
                build.pass.iter_mut().for_each(|pass| pass.time += stepped.time);
                build.step_time += stepped.time;
                build.rescan_time += stepped.time * u32::from(self.is_rescan);
                build.scan_time_owed = match self.is_scan {
                    true => build.scan_time_owed.saturating_sub(stepped.time),
                    false => build.scan_time_owed + stepped.time * SCAN_TIME_PER_CATCH_UP,
                };
                match (&mut backfill.times, self.catch_up) {
                    (Some(times), Some(catch_up)) => times.add_catch_up(catch_up, &stepped),
                    (Some(times), None) if self.is_scan => times.add_scan(stepped.time),
                    _ => {}
                }
                backfill.finish(self.ticket, stepped);
            }
        }
        Ok(())
    }
}

/// About how many of a backfill's partitions have `rows` out of `all_rows`; one at least.
fn partitions_with(rows: usize, all_rows: u64, backfill: &Backfill) -> usize {
    (rows * backfill.progress().partitions().len()).div_ceil(all_rows.max(1) as usize).max(1)
}

/// The choice of the first in `line` that has one, among those at its head that `may_choose`. Those before that one leave the line.
fn first_in_line<V: Copy, T>(
    line: &mut VecDeque<V>,
    may_choose: impl Fn(&V) -> bool,
    choose: impl Fn(V) -> Option<T>,
) -> Option<T> {
    loop {
        if let choice @ Some(_) = choose(*line.front().filter(|first| may_choose(first))?) {
            return choice;
        }
        line.pop_front();
    }
}

/// The sorted `views` in the order of their turns, when `last` has just had one.
fn after(views: &[RelationId], last: RelationId) -> impl Iterator<Item = RelationId> {
    let (had_turn, waiting) = views.split_at(views.partition_point(|&id| id <= last));
    waiting.iter().chain(had_turn).copied()
}

fn unfinished(views: &Views) -> impl Iterator<Item = RelationId> {
    views.iter().filter(|(_, view)| view.build.is_some()).map(|(id, _)| *id)
}
