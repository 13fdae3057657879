//! What one view may cost one epoch on one worker. A view that overruns is stopped, and trails.
//!
//! Only a view that is at fault may be stopped, so both limits grow with the changes that the epoch brings. A bulk load
//! raises them, and waiting for a slow store or a busy machine counts toward neither.
//!
//! * **Time.** A view's *excess* is its processor time beyond [`TIME_PER_CHANGE`] for each of this epoch's changes that it
//!   was given. Once the epoch's flows have run for [`Tuning::patience`](crate::Tuning), so that other views are kept
//!   waiting, a view is stopped if its excess is over half of that, less a quarter of the other views' excess. So costly
//!   views get shrinking parts of one allowance, and together hold an epoch for about twice the patience at most. A view
//!   that is joining pays for its backlog out of the same allowance, however large that is. A join counts its pairs
//!   before it forms them, so one with far too many is stopped at once.
//! * **Memory.** A flow's *surplus* is the output that it holds beyond [`FAN_OUT`] times its input. All flows' surpluses
//!   may take a quarter of the worker's memory, and beyond that the flows with a real share of it are stopped.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use seamline_core::{Overrun, RelationId, Result, SqlState};
use tokio::time::Instant;

use crate::Host;
use crate::host::meter::{Cost, Meter};
use crate::host::panics::contain;

/// Ordinary views take a microsecond or two for each change.
const TIME_PER_CHANGE: Duration = Duration::from_micros(10);
/// A flow may form this many pairs, which take about a second, and this many more for each change that it is given.
const MAX_PAIRS: (u64, u64) = (1 << 26, 64);
/// Changes may always yield this many times their own size.
pub(crate) const FAN_OUT: u64 = 4;
/// Work with less than one part in this many of the memory or the patience is not to blame, even if it crosses the limit.
const BLAMELESS: u64 = 64;

/// A view's work that was finished, or stopped; or an error that ends the generation.
pub(crate) type Budgeted<T> = Result<Result<T, Overrun>>;

/// The accounts of one epoch.
pub(crate) struct Budget {
    /// From when time is enforced, if it is.
    overdue_at: Option<Instant>,
    patience: Duration,
    /// How many threads run the epoch. Other views' excess is spread over them.
    threads: u32,
    /// The changes to this worker's part of the tables. No view is allowed time for more, whatever it makes of them.
    changes: u64,
    accounts: Mutex<Accounts>,
    /// That of all flows, in bytes, and its limit.
    surplus: AtomicU64,
    max_surplus: u64,
}

#[derive(Default)]
struct Accounts {
    by_view: BTreeMap<RelationId, Account>,
    /// The sum of their excess.
    excess: Duration,
}

/// What one view has been given and has taken, in all its flows.
#[derive(Default)]
struct Account {
    time: Duration,
    rows: u64,
    excess: Duration,
}

/// The changes that a flow is to work on.
#[derive(Clone, Copy)]
pub(crate) struct Given {
    pub rows: u64,
    pub bytes: u64,
}

impl Budget {
    /// For an epoch that makes `changes` to this worker's part of the tables, and whose flows start now.
    pub fn new(host: &Host, changes: u64, limits_time: bool) -> Self {
        let patience = host.tuning.patience;
        Self {
            overdue_at: limits_time.then(|| Instant::now() + patience),
            patience,
            threads: host.threads as u32,
            changes,
            accounts: Mutex::default(),
            surplus: AtomicU64::new(0),
            max_surplus: host.tuning.output_bytes / 4,
        }
    }

    /// The processor time that views may be expected to add to an epoch as they join it: half of what would stop one.
    pub fn for_joining(host: &Host) -> Duration {
        host.tuning.patience / 4
    }

    /// Runs one flow's `work` on the `given` changes. `meter` must be told of its output.
    pub async fn run<T>(
        self: &Arc<Self>,
        host: &Host,
        view: RelationId,
        meter: &Meter,
        given: Given,
        work: impl Future<Output = Result<T>>,
    ) -> Budgeted<T> {
        self.spend(view, given.rows, Duration::ZERO);
        let (budget, counted) = (self.clone(), Mutex::new((Duration::ZERO, 0)));
        let overrun = move |Cost { time, bytes, pairs }| {
            let surplus = bytes.saturating_sub(FAN_OUT * given.bytes);
            let before = std::mem::replace(&mut *counted.lock(), (time, surplus));
            let overrun =
                budget.hold(before.1, surplus).or_else(|| budget.spend(view, 0, time.saturating_sub(before.0)));
            let has_too_many_pairs = budget.overdue_at.is_some() && pairs > MAX_PAIRS.0 + MAX_PAIRS.1 * given.rows;
            overrun
                .or(has_too_many_pairs.then_some(Overrun::Time))
                .inspect(|_| _ = budget.surplus.fetch_sub(surplus, Relaxed))
        };
        let metered = async {
            match meter.run(host, work, overrun).await {
                Ok((outcome, _)) => outcome.map(Ok),
                Err(overrun) => Ok(Err(overrun)),
            }
        };
        contain(metered)
            .await
            .or_else(|it| if it.state == SqlState::REFUSED { Ok(Err(Overrun::Error)) } else { Err(it) })
    }

    /// Notes that a flow's surplus has gone from `before` to `now` bytes.
    fn hold(&self, before: u64, now: u64) -> Option<Overrun> {
        let growth = now.wrapping_sub(before);
        let all = self.surplus.fetch_add(growth, Relaxed).wrapping_add(growth);
        (all > self.max_surplus && now > self.max_surplus / BLAMELESS).then_some(Overrun::Memory)
    }

    /// Notes that a view has been given this many more `rows`, and has taken this much more processor `time`.
    fn spend(&self, view: RelationId, rows: u64, time: Duration) -> Option<Overrun> {
        let Accounts { by_view, excess } = &mut *self.accounts.lock();
        let account = by_view.entry(view).or_default();
        let of_others = *excess - account.excess;
        (account.rows, account.time) = (account.rows + rows, account.time + time);
        account.excess = account.time.saturating_sub(TIME_PER_CHANGE.mul_f64(account.rows.min(self.changes) as f64));
        *excess = of_others + account.excess;
        let allowed = (self.patience / 2).saturating_sub(of_others / (4 * self.threads));
        let is_at_fault = account.excess > allowed.max(self.patience / BLAMELESS as u32);
        (is_at_fault && self.overdue_at.is_some_and(|at| Instant::now() >= at)).then_some(Overrun::Time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// That of an overdue epoch with this many changes.
    fn overdue(changes: u64) -> Budget {
        let (accounts, surplus) = Default::default();
        let (overdue_at, patience) = (Some(Instant::now()), 1000 * MILLISECOND);
        Budget { overdue_at, patience, threads: 1, changes, accounts, surplus, max_surplus: 0 }
    }

    /// The milliseconds for which a view with endless work on these rows runs.
    fn runs_for(budget: &Budget, view: u32, rows: u64) -> usize {
        budget.spend(RelationId(view), rows, Duration::ZERO);
        (0..).take_while(|_| budget.spend(RelationId(view), 0, MILLISECOND).is_none()).count()
    }

    #[test]
    fn a_view_gets_time_for_this_epochs_changes_and_none_for_a_backlog() {
        assert_eq!(runs_for(&overdue(100_000), 0, 100_000), 1500);
        assert_eq!(runs_for(&overdue(100), 0, 10_000_000), 501);
    }

    #[test]
    fn twenty_runaway_views_get_little_more_than_four_would_alone_and_a_cheap_one_still_runs() {
        let budget = overdue(0);
        let all: usize = (0..20).map(|view| runs_for(&budget, view, 0)).sum();
        assert!(all < 2200, "{all} ms");
        assert_eq!(budget.spend(RelationId(20), 0, 10 * MILLISECOND), None);
    }
}
