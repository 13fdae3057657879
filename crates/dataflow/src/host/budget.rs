//! What one view may cost one epoch on one worker. A view that overruns is stopped, and trails.
//!
//! Only a view that is at fault may be stopped. So none is stopped for its processor time until the epoch's flows have run for
//! [`Tuning::timeout`](crate::Tuning), and other views are kept waiting. Nor is one that has taken no more than its *slice*: an
//! equal part of half the timeout, and the little that it usually takes. Each limit is shared by all views, and so holds for
//! any number of them.
//!
//! * **Excess.** A view's *excess* is its processor time beyond [`TIME_PER_CHANGE`] for each of this epoch's changes that it
//!   was given, or beyond twice what it usually takes for them. It may be half of the timeout, less half of the other views' excess. So costly views get shrinking parts of one
//!   allowance, which is the timeout. That falls to a quarter once the flows have run for twice the timeout by the wall clock, as
//!   they do on a crowded machine. A view that is joining pays for its backlog out of the same allowance. A join counts its pairs
//!   before it forms them, so one with far too many is stopped at once.
//! * **Total.** Changes earn time only as far as an epoch can afford it. The readers of [bulk changes](super::quota) together get
//!   [`BULK_TIME`], and all others [`ORDINARY_TIME`]; the former as little as half of that, once it has passed by the wall clock
//!   since the epoch's puts began. The others are not stopped for a slow machine: they would have to catch up on the same one, and
//!   their tables would be backpressured meanwhile. But once their time has passed by the wall clock, those that have *turned costly*
//!   are: their changes take over twice as long as in their last whole epoch, by which the quotas let them in.
//! * **Cold caches.** First reads of partitions that have moved are charged to no view, and the wall clock stands still for their [`ColdTime`].
//! * **Slow machines.** A machine that slows down makes the changes of all views dearer, and that is no view's fault. So the time that
//!   changes earn, and [`ORDINARY_TIME`], grow with the [slowdown](Accounts::slowdown) that the least affected views show. Once that has
//!   become usual, it shows only in that all views take long. So the usual time of one that is [like the rest](Accounts::typical_time) is
//!   never excess.
//! * **Trial.** The views that the leader has put on [`Trial`] run last, and are stopped at its deadline by the wall clock. The last
//!   steps of those that join come first, and so get only what the other views' usual time leaves of it.
//! * **Waits.** A flow's scans may wait for the bucket for [`Tuning::max_scan_wait`](crate::Tuning). That halves with each flow that
//!   it has stopped, as the next may take up the same scan.
//! * **Memory.** A flow's *surplus* is the output that it holds beyond [`FAN_OUT`] times its input. All flows' surpluses
//!   may take a quarter of the worker's memory, and beyond that the flows with a real share of it are stopped. So are the
//!   largest views, once the node has no more room for their [`Holdings`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use seamline_core::{Error, Overrun, RelationId, Result, SqlState, Trial};
use seamline_store::Pool;
use tokio::time::Instant;

use crate::host::cold_time::ColdTime;
use crate::host::holdings::Holdings;
use crate::host::meter::{Cost, Meter};
use crate::host::panics::contain;
use crate::host::rescan_times::RescanTimes;
use crate::host::spending::Work;
use crate::{Host, Spending};

/// Ordinary views take a microsecond or two for each change.
const TIME_PER_CHANGE: Duration = Duration::from_micros(10);
/// The processor time on each thread that the readers of bulk changes get in all, in multiples of the timeout.
const BULK_TIME: f64 = 1.5;
/// The same for all other views. Quotas hold them to a third of it, so only a sudden rise in their cost comes to this.
const ORDINARY_TIME: f64 = 3.0;
/// The most times its usual time that a view is excused for a slow machine, or for having more changes than usual. Changes that are
/// costly for every view look like a slow machine, so this bounds what they can take.
const MAX_SLOWDOWN: f64 = 5.0;
/// Working views are checked far more often than this. A longer gap is a pause of the process or an outage, and counts for no more.
const MAX_GAP: Duration = Duration::from_millis(250);
/// A flow may form this many pairs, which take about a second, and this many more for each change that it is given.
const MAX_PAIRS: (u64, u64) = (1 << 26, 64);
/// Changes may always yield this many times their own size.
pub(crate) const FAN_OUT: u64 = 4;
/// Work with less than one part in this many of the memory is not to blame, even if it crosses the limit. The same part of the
/// timeout is the most that a view's usual time adds to its slice.
const BLAMELESS: u64 = 64;

/// A view's work that was finished, or stopped; or an error that ends the generation.
pub(crate) type Budgeted<T> = Result<Result<T, Overrun>>;

/// The accounts of one epoch.
pub(crate) struct EpochBudget {
    /// From when time is enforced, if it is.
    overdue_at: Option<Instant>,
    timeout: Duration,
    max_scan_wait: Duration,
    /// How many threads run the epoch. Other views' time is spread over them.
    threads: u32,
    workload: Workload,
    spending: Spending,
    accounts: Mutex<Accounts>,
    /// That of all flows, in bytes, and its limit.
    surplus: AtomicU64,
    max_surplus: u64,
    pub holdings: Holdings,
    pub rescan_times: Mutex<RescanTimes>,
    /// The views that have been stopped as they have met damage.
    pub damage: Mutex<BTreeMap<RelationId, Error>>,
}

/// What an epoch's flows have before them.
#[derive(Default)]
pub(crate) struct Workload {
    /// The changes to this worker's part of the tables. No view is allowed time for more, whatever it makes of them.
    pub changes: u64,
    /// How many views are in the epoch.
    pub views: usize,
    /// The views that are given a bulk change.
    pub bulk_readers: BTreeSet<RelationId>,
    /// How long the puts have held the epoch already.
    pub puts_took: Duration,
    pub trial: Trial,
    pub cold_time: Option<Arc<ColdTime>>,
}

#[derive(Default)]
struct Accounts {
    by_view: BTreeMap<RelationId, ViewUsage>,
    /// The sum of their excess.
    excess: Duration,
    /// The sum of their time: that of the ordinary views, and that of the readers of bulk changes.
    totals: [Duration; 2],
    /// How long the flows have run by the wall clock, without pauses; and as of when.
    elapsed: Duration,
    checked_at: Option<Instant>,
    /// The time that is set aside for work that has yet to start.
    reserved: Duration,
    /// How many flows have been stopped for their waits.
    long_waits: u32,
    /// By what part the limits on time have grown for a slow machine.
    leeway: f64,
}

impl Accounts {
    /// How many times as long as usual the machine takes for a change, by the views other than the `suspect`. Those that have finished
    /// show it best; any other gives a lower bound. The lowest decile counts, so a few sound views outweigh many that have turned costly.
    fn slowdown(&self, suspect: RelationId) -> f64 {
        let among = |must_be_finished: bool| {
            let others =
                self.by_view.iter().filter(|(view, it)| **view != suspect && (!must_be_finished || it.unfinished == 0));
            let mut all = Vec::from_iter(others.filter_map(|(_, account)| account.slowdown()));
            let decile = all.len().checked_sub(1)? / 10;
            Some(*all.select_nth_unstable_by(decile, f64::total_cmp).1)
        };
        among(true).or_else(|| among(false)).map_or(1.0, |it| it.clamp(1.0, MAX_SLOWDOWN))
    }

    /// The median of the time that the views other than the `suspect` usually take for their changes.
    fn typical_time(&self, suspect: RelationId) -> Duration {
        let others = self.by_view.iter().filter(|(view, _)| **view != suspect);
        let mut all = Vec::from_iter(others.map(|(_, account)| account.expected_time()));
        all.len().checked_sub(1).map_or(Duration::ZERO, |last| *all.select_nth_unstable(last / 2).1)
    }
}

/// By what part limits grow for a `slowdown`. A view may take twice its usual time anyway, and as much more as the machine takes.
fn leeway_for(slowdown: f64) -> f64 {
    (slowdown - 1.0) / 2.0
}

/// What one view has been given and has taken, in all its flows.
#[derive(Default)]
struct ViewUsage {
    slice: Duration,
    /// What it did in its last whole epoch.
    usual: Work,
    time: Duration,
    rows: u64,
    excess: Duration,
    /// How many of its tasks are running, or have been stopped.
    unfinished: u32,
}

impl ViewUsage {
    /// How many times its usual changes it has been given, if it has a past.
    fn growth(&self) -> Option<f64> {
        (self.usual.rows > 0).then(|| self.rows as f64 / self.usual.rows as f64)
    }

    /// What it usually takes for as many changes as it has been given.
    fn expected_time(&self) -> Duration {
        self.usual.time.mul_f64(self.growth().map_or(1.0, |it| it.clamp(1.0, MAX_SLOWDOWN)))
    }

    /// How many times its usual time for each change it has taken. With far fewer changes, its fixed cost would pass for a slowdown.
    fn slowdown(&self) -> Option<f64> {
        let growth = self.growth().filter(|&growth| growth >= 0.5 && !self.usual.time.is_zero())?;
        Some(self.time.div_duration_f64(self.usual.time) / growth)
    }
}

/// The changes that a flow is to work on.
#[derive(Clone, Copy)]
pub(crate) struct Given {
    pub rows: u64,
    pub bytes: u64,
}

impl EpochBudget {
    /// For an epoch whose flows start now.
    pub fn new(host: &Host, workload: Workload, limits_time: bool) -> Self {
        let timeout = host.tuning.timeout;
        Self {
            overdue_at: limits_time.then(|| Instant::now() + timeout),
            timeout,
            max_scan_wait: host.tuning.max_scan_wait,
            threads: host.threads as u32,
            workload,
            spending: host.spending.clone(),
            accounts: Mutex::default(),
            surplus: AtomicU64::new(0),
            max_surplus: host.tuning.output_bytes / 4,
            holdings: Holdings::default(),
            rescan_times: Mutex::default(),
            damage: Mutex::default(),
        }
    }

    /// Where a view's flows run. Those on trial go last, oldest first.
    pub fn pool_for(&self, host: &Host, view: RelationId) -> Pool {
        let Trial { views, deadline } = &self.workload.trial;
        host.foreground.behind_by(if views.contains(&view) { *deadline * view.0 } else { Duration::ZERO })
    }

    /// Keeps this much `time` before the deadline from the views on trial, until it is called again.
    pub fn reserve(&self, time: Duration) {
        self.accounts.lock().reserved = time;
    }

    /// The processor time of each view that has had work so far.
    pub fn view_times(&self) -> BTreeMap<RelationId, Duration> {
        self.accounts.lock().by_view.iter().map(|(&view, account)| (view, account.time)).collect()
    }

    /// Has later epochs expect of each view that `is_whole` what it has taken in this one.
    pub fn note_usual(&self, is_whole: impl Fn(RelationId) -> bool) {
        for (&view, account) in self.accounts.lock().by_view.iter().filter(|(view, _)| is_whole(**view)) {
            self.spending.set_usual(view, account.rows, account.time);
        }
    }

    /// The processor time that views may be expected to add to an epoch as they join it: half of what would stop one.
    pub fn for_joining(host: &Host) -> Duration {
        host.tuning.timeout / 4
    }

    /// The processor time of a catch-up with which a trailing view may try an epoch: half of what all threads do before any view is
    /// stopped. That is far more than a new view gets, as a catch-up alone repeats the rescans that views share in an epoch.
    pub fn for_rejoining(host: &Host) -> Duration {
        host.tuning.timeout / 2 * host.threads as u32
    }

    /// Runs one flow's `work` on the `given` changes. `meter` must be told of its output, and `host` be
    /// [timing its scans](Host::timing_scans).
    pub async fn run<T>(
        self: &Arc<Self>,
        host: &Host,
        view: RelationId,
        meter: &Meter,
        given: Given,
        work: impl Future<Output = Result<T>>,
    ) -> Budgeted<T> {
        self.give(view, given.rows);
        let (budget, store, counted) = (self.clone(), host.store.clone(), Mutex::new((Duration::ZERO, 0)));
        let overrun = move |Cost { time, bytes, pairs, is_overdrawn }| {
            let surplus = bytes.saturating_sub(FAN_OUT * given.bytes);
            let before = std::mem::replace(&mut *counted.lock(), (time, surplus));
            let overrun = (budget.hold(before.1, surplus))
                .or_else(|| budget.spend(view, time.saturating_sub(before.0), time))
                .or_else(|| budget.wait(store.scan_waits()));
            let has_too_many_pairs = budget.overdue_at.is_some() && pairs > MAX_PAIRS.0 + MAX_PAIRS.1 * given.rows;
            overrun
                .or(has_too_many_pairs.then_some(Overrun::Time))
                .or(is_overdrawn.then_some(Overrun::Memory))
                .inspect(|_| _ = budget.surplus.fetch_sub(surplus, Relaxed))
        };
        let metered = async {
            match meter.run(host, work, overrun).await {
                Ok((outcome, _)) => outcome.inspect(|_| self.finish(view)).map(Ok),
                Err(overrun) => Ok(Err(overrun)),
            }
        };
        contain(self.holdings.of(view).run(metered))
            .await
            .inspect_err(|it| self.damage.lock().extend(it.is_damage().then(|| (view, it.clone()))))
            .or_else(
                |it| if it.state == SqlState::REFUSED || it.is_damage() { Ok(Err(Overrun::Error)) } else { Err(it) },
            )
    }

    /// Notes that a view has taken this much `time` for so many `rows`, in work that it shares with others.
    pub fn charge(&self, view: RelationId, rows: u64, time: Duration) {
        self.give(view, rows);
        self.spend(view, time, Duration::ZERO);
        self.finish(view);
    }

    /// Notes that a flow's surplus has gone from `before` to `now` bytes.
    fn hold(&self, before: u64, now: u64) -> Option<Overrun> {
        let growth = now.wrapping_sub(before);
        let all = self.surplus.fetch_add(growth, Relaxed).wrapping_add(growth);
        (all > self.max_surplus && now > self.max_surplus / BLAMELESS).then_some(Overrun::Memory)
    }

    /// Notes that a view has been given a task with this many `rows`.
    fn give(&self, view: RelationId, rows: u64) {
        // A bulk change is too large for a slice to finish it.
        let shared = self.timeout / if self.workload.bulk_readers.contains(&view) { 8 } else { 2 };
        let equal_part = shared * self.threads / (self.workload.views as u32).max(self.threads);
        let usual = self.spending.usual(view);
        let slice = equal_part + usual.time.min(self.timeout / BLAMELESS as u32);
        let by_view = &mut self.accounts.lock().by_view;
        let account = by_view.entry(view).or_insert(ViewUsage { slice, usual, ..ViewUsage::default() });
        (account.rows, account.unfinished) = (account.rows + rows, account.unfinished + 1);
    }

    /// Notes that one of a view's tasks has come to its end.
    fn finish(&self, view: RelationId) {
        self.accounts.lock().by_view.entry(view).and_modify(|account| account.unfinished -= 1);
    }

    /// Notes that a view has taken this much more processor `time`, in a task that has now run for `task_time`.
    fn spend(&self, view: RelationId, time: Duration, task_time: Duration) -> Option<Overrun> {
        let (now, is_bulk) = (Instant::now(), self.workload.bulk_readers.contains(&view));
        let accounts = &mut *self.accounts.lock();
        accounts.elapsed += accounts.checked_at.map_or(Duration::ZERO, |then| (now - then).min(MAX_GAP));
        accounts.checked_at = Some(now).max(accounts.checked_at);
        accounts.by_view.entry(view).or_default().time += time;
        accounts.totals[usize::from(is_bulk)] += time;
        self.judge(accounts, view, task_time, now, Duration::ZERO)?;
        accounts.leeway = leeway_for(accounts.slowdown(view));
        self.judge(accounts, view, task_time, now, accounts.typical_time(view))
    }

    /// Brings a view's excess up to date, and says why it is to be stopped, if it is. Other views usually take a `typical` time.
    fn judge(
        &self,
        accounts: &mut Accounts,
        view: RelationId,
        task_time: Duration,
        now: Instant,
        typical: Duration,
    ) -> Option<Overrun> {
        let Accounts { by_view, excess, totals, elapsed, reserved, leeway, .. } = accounts;
        let is_bulk = self.workload.bulk_readers.contains(&view);
        let (account, total) = (by_view.entry(view).or_default(), &totals[usize::from(is_bulk)]);
        let stretch = if is_bulk { 1.0 } else { 1.0 + *leeway };
        // One runaway view, which has the whole timeout before anything is stopped, must leave some for the others.
        let counted = |account: &ViewUsage| account.excess.min(self.timeout / 2);
        let of_others = *excess - counted(account);
        let earned = TIME_PER_CHANGE.mul_f64(account.rows.min(self.workload.changes) as f64);
        let is_on_trial = self.workload.trial.views.contains(&view);
        let usual = account.expected_time();
        let earned = earned.max((2 * usual).min(self.timeout)).max(usual.min(2 * typical));
        let earned = if is_on_trial { Duration::MAX } else { earned.mul_f64(stretch) };
        account.excess = account.time.saturating_sub(earned);
        *excess = of_others + counted(account);
        let misses_deadline = self.workload.puts_took + *elapsed + *reserved > self.workload.trial.deadline;
        if is_on_trial && misses_deadline && account.time > account.slice / 4 {
            return Some(Overrun::Overload);
        }
        self.overdue_at.filter(|&at| now >= at)?;

        let cold_time = self.workload.cold_time.as_ref().map_or(Duration::ZERO, |time| time.read());
        let (allowance, slice) = match *elapsed > 2 * self.timeout + cold_time {
            true => (self.timeout / 8, account.slice.min(self.timeout / 8)),
            false => (self.timeout / 2, account.slice),
        };
        let max_total = self.timeout.mul_f64(if is_bulk { BULK_TIME } else { ORDINARY_TIME });
        let taken = task_time.max(*total / self.threads);
        let is_late = *elapsed + self.workload.puts_took > max_total + cold_time;
        let is_at_fault = if is_bulk { taken > max_total / 2 } else { self.has_turned_costly(account, stretch) };
        // A machine that has been slow for a while shows no slowdown, but its views take their usual time.
        let is_as_usual = !is_bulk && !is_at_fault && account.growth().is_some_and(|growth| growth <= MAX_SLOWDOWN);
        let stretch = if is_as_usual { 1.0 + leeway_for(MAX_SLOWDOWN) } else { stretch };
        let is_spent = taken > max_total.mul_f64(stretch) || is_late && is_at_fault;
        if account.excess > allowance.saturating_sub(of_others / (2 * self.threads)).max(slice) {
            Some(Overrun::Time)
        } else {
            (is_spent && account.time > slice).then_some(Overrun::BulkChange)
        }
    }

    /// Whether a view has taken over twice its usual time for each change, times the machine's `stretch`. One without a past has an equal part of
    /// [`ORDINARY_TIME`], and at most what the quotas allow for all.
    fn has_turned_costly(&self, &ViewUsage { usual, rows, time, .. }: &ViewUsage, stretch: f64) -> bool {
        time.div_f64(stretch)
            > match usual.rows {
                0 => (self.timeout * self.threads).mul_f64((ORDINARY_TIME / self.workload.views as f64).min(1.0)),
                usual_rows => usual.time.mul_f64(2.0 * (rows as f64 / usual_rows as f64).max(1.0)),
            }
    }

    /// Notes how long a flow's scans have `waited` for the bucket by now.
    fn wait(&self, waited: Duration) -> Option<Overrun> {
        self.overdue_at.filter(|_| !waited.is_zero())?;
        let long_waits = &mut self.accounts.lock().long_waits;
        let is_too_long = waited > self.max_scan_wait / 2u32.saturating_pow(*long_waits);
        *long_waits += u32::from(is_too_long);
        is_too_long.then_some(Overrun::Waits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_micros(250);
    const SECOND: Duration = Duration::from_secs(1);

    /// That of an epoch on one thread, with this many views and changes.
    fn budget(views: usize, changes: u64) -> EpochBudget {
        EpochBudget {
            overdue_at: Some(Instant::now() + SECOND),
            timeout: SECOND,
            max_scan_wait: SECOND,
            threads: 1,
            workload: Workload { changes, views, ..Workload::default() },
            spending: Spending::default(),
            accounts: Mutex::default(),
            surplus: AtomicU64::new(0),
            max_surplus: 0,
            holdings: Holdings::default(),
            rescan_times: Mutex::default(),
            damage: Mutex::default(),
        }
    }

    /// Runs a view that needs this much processor `time` for its `rows`, on a machine that makes it `stretch` times as long.
    async fn run(budget: &EpochBudget, view: u32, rows: u64, time: Duration, stretch: u32) -> Option<Overrun> {
        budget.give(RelationId(view), rows);
        for tick in 1..=time.div_duration_f64(TICK) as u32 {
            tokio::time::advance(TICK * stretch).await;
            if let Some(overrun) = budget.spend(RelationId(view), TICK, TICK * tick) {
                return Some(overrun);
            }
        }
        budget.finish(RelationId(view));
        None
    }

    /// The milliseconds for which the first `views`, each with endless work, hold the epoch. All must be stopped for that `reason`.
    async fn endless(budget: &EpochBudget, views: u32, rows: u64, stretch: u32, reason: Overrun) -> u128 {
        let began = Instant::now();
        for view in 0..views {
            assert_eq!(run(budget, view, rows, 1000 * SECOND, stretch).await, Some(reason));
        }
        began.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn a_view_gets_time_for_this_epochs_changes_and_none_for_a_backlog() {
        assert_eq!(endless(&budget(1, 100_000), 1, 100_000, 1, Overrun::Time).await, 1500);
        assert_eq!(endless(&budget(1, 100), 1, 10_000_000, 1, Overrun::Time).await, 1000);
    }

    #[tokio::test(start_paused = true)]
    async fn any_number_of_runaway_views_hold_an_epoch_for_about_two_seconds_and_a_usual_one_still_runs() {
        for views in [20, 900] {
            let budget = budget(views as usize + 1, 0);
            let millis = endless(&budget, views, 0, 1, Overrun::Time).await;
            assert!(millis < 2300, "{millis} ms for {views} views");
            budget.spending.set_usual(RelationId(views), 0, SECOND / 100);
            assert_eq!(run(&budget, views, 0, SECOND / 100, 1).await, None);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowded_machine_shortens_the_allowance_and_a_pause_does_not() {
        assert!(endless(&budget(1, 0), 1, 0, 10, Overrun::Time).await < 2100);
        let paused = budget(2, 0);
        assert_eq!(run(&paused, 0, 0, TICK, 1).await, None);
        tokio::time::advance(60 * SECOND).await;
        assert_eq!(run(&paused, 1, 0, SECOND * 4 / 10, 1).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn changes_earn_no_more_time_than_an_epoch_can_afford_and_a_bulk_change_costs_only_its_readers() {
        let (rows, mut bulk) = (4_000_000, budget(21, 4_000_000));
        assert!(endless(&budget(20, rows), 20, rows, 1, Overrun::BulkChange).await < 3600);
        bulk.workload.bulk_readers = (0..20).map(RelationId).collect();
        assert!(endless(&bulk, 20, rows, 1, Overrun::BulkChange).await < 2000);
        assert_eq!(run(&bulk, 20, 200_000, SECOND, 1).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_data_epoch_on_a_crowded_machine_makes_no_ordinary_view_trail() {
        let (rows, budget) = (500_000, budget(20, 500_000));
        for view in 0..20 {
            assert_eq!(run(&budget, view, rows, SECOND / 10, 2).await, None);
        }
    }

    /// How many of ten views are stopped that usually take 0.1 s for 100 rows, and now take so many `tenths` for so many `rows`.
    async fn stopped_of_ten(budget: &EpochBudget, rows: u64, tenths: u32) -> usize {
        let mut stopped = 0;
        for view in 0..10 {
            budget.spending.set_usual(RelationId(view), 100, SECOND / 10);
            stopped += usize::from(run(budget, view, rows, SECOND / 10 * tenths, 1).await.is_some());
        }
        stopped
    }

    #[tokio::test(start_paused = true)]
    async fn views_that_all_take_longer_are_stopped_only_if_another_shows_that_the_machine_is_not_to_blame() {
        assert_eq!(stopped_of_ten(&budget(10, 100), 100, 5).await, 0);
        assert_eq!(stopped_of_ten(&budget(10, 290), 290, 2).await, 0);
        assert_eq!(stopped_of_ten(&budget(10, 100), 100, 50).await, 10, "no machine is so slow");
        let budget = budget(11, 100);
        budget.spending.set_usual(RelationId(10), 100, SECOND / 100);
        run(&budget, 10, 100, SECOND / 100, 1).await;
        assert!(stopped_of_ten(&budget, 100, 5).await >= 7);
    }

    #[tokio::test(start_paused = true)]
    async fn a_view_that_takes_its_usual_long_time_is_stopped_only_if_the_others_usually_take_far_less() {
        for (millis_of_others, outcome) in [(700, None), (10, Some(Overrun::Time))] {
            let (budget, usual) = (budget(3, 200), Duration::from_millis(millis_of_others));
            for view in 0..2 {
                budget.spending.set_usual(RelationId(view), 100, usual);
                assert_eq!(run(&budget, view, 200, 2 * usual, 1).await, None);
            }
            budget.spending.set_usual(RelationId(2), 100, SECOND);
            assert_eq!(run(&budget, 2, 200, 2 * SECOND, 1).await, outcome);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_view_on_trial_that_runs_first_leaves_the_others_their_time_before_the_deadline() {
        let mut budget = budget(10, 0);
        budget.workload.trial = Trial { views: [RelationId(0)].into(), deadline: SECOND * 9 / 5 };
        budget.reserve(SECOND * 3 / 2);
        assert_eq!(endless(&budget, 1, 0, 1, Overrun::Overload).await, 300);
    }

    #[tokio::test(start_paused = true)]
    async fn a_view_that_turns_costly_in_a_flood_holds_a_crowded_machine_for_three_seconds_at_most() {
        let millis = endless(&budget(1, 4_000_000), 1, 4_000_000, 2, Overrun::BulkChange).await;
        assert!(millis < 3100, "held for {millis} ms");
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_epoch_stops_the_views_whose_rows_have_turned_costly_and_not_one_with_more_of_its_usual_rows() {
        let (rows, budget) = (500_000, budget(10, 500_000));
        budget.spending.set_usual(RelationId(9), rows / 4, SECOND * 4 / 10);
        assert_eq!(run(&budget, 9, rows, SECOND * 16 / 10, 2).await, None);
        (0..9).for_each(|view| budget.spending.set_usual(RelationId(view), rows, SECOND / 100));
        assert!(endless(&budget, 9, rows, 2, Overrun::BulkChange).await < 1200);
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_epoch_stops_no_view_for_what_a_cold_cache_costs_it() {
        for (of_a_peer, outcome) in [(Duration::ZERO, Some(Overrun::BulkChange)), (SECOND, None)] {
            let (rows, mut budget) = (500_000, budget(900, 500_000));
            let bucket = seamline_store::Bucket::new(Arc::new(object_store::memory::InMemory::new()));
            let cold_time = ColdTime::new(seamline_store::Store::new(bucket, None).unwrap());
            cold_time.hear(of_a_peer);
            (budget.workload.cold_time, budget.workload.puts_took) = (Some(cold_time.into()), 2 * SECOND);
            budget.spending.set_usual(RelationId(0), rows, SECOND * 12 / 10);
            assert_eq!(run(&budget, 0, rows, SECOND * 12 / 10, 1).await, None);
            budget.spending.set_usual(RelationId(1), rows, SECOND / 500);
            assert_eq!(run(&budget, 1, rows, SECOND / 100, 1).await, outcome);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_readers_of_a_bulk_change_get_less_on_a_crowded_machine() {
        let mut bulk = budget(1, 4_000_000);
        bulk.workload.bulk_readers = [RelationId(0)].into();
        assert!(endless(&bulk, 1, 4_000_000, 2, Overrun::BulkChange).await < 1600);
    }

    #[tokio::test(start_paused = true)]
    async fn the_readers_of_a_bulk_change_get_less_after_long_puts() {
        let mut bulk = budget(1, 4_000_000);
        (bulk.workload.bulk_readers, bulk.workload.puts_took) = ([RelationId(0)].into(), SECOND);
        assert_eq!(endless(&bulk, 1, 4_000_000, 1, Overrun::BulkChange).await, 1000);
    }

    #[test]
    fn each_flow_that_is_stopped_for_its_waits_halves_what_the_next_may_wait() {
        let budget = budget(3, 0);
        let stopped = [900, 1001, 499, 501, 251, 0].map(|millis| budget.wait(Duration::from_millis(millis)).is_some());
        assert_eq!(stopped, [false, true, false, true, true, false]);
    }
}
