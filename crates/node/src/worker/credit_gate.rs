//! Holds the writes that an inbox admits to their tables' [`Quota`]s, which bounds the time of the next epoch.
//!
//! Each table's writes pass in the order that they came, and wait for no other table's. A write that exceeds its quota
//! by itself is *oversize*. It has its table to itself in an epoch, and an epoch has one such write at most; or none
//! for a table that is backpressured.
//!
//! Quotas follow from the last data epoch, so floods that begin together may each have a whole one. So once all tables
//! together have filled a data epoch, only those with little in it take more.
//!
//! A quota falls when an epoch takes long. But much of an epoch's cost is fixed, so smaller epochs make each row dearer, and a
//! cluster that is behind would stay so. A table's *credits* therefore cover its [steady rate](super::inflow), up to the larger
//! [`Quota::steady_rows`], and the quota limits only what comes on top of that. Room for the steady rows is kept, and they wait in
//! no line. So a flood doesn't hold back its table's steady producers.
//!
//! An epoch is filled while the one before it runs, by quotas that this one may prove too high. So as it begins, the gate
//! says which of its writes [still fit](CreditGate::still_fit).
//!
//! A write takes the turn of the oversize, and then its tables in the order of their ids. So no two wait for each other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seamline_core::{EPOCH_DEADLINE, EpochReport, RelationId};
use seamline_dataflow::Quota;
use tokio::sync::{Mutex as Fifo, OwnedMutexGuard, watch};

use super::inflow::Rate;

/// The part of a data epoch that is shared out equally among the tables in it, for use even when it is full.
const RESERVED_SHARE: f64 = 0.25;

#[derive(Default)]
pub(super) struct CreditGate {
    state: watch::Sender<State>,
    /// The writes that wait for each table, and with `None` for the turn of the oversize.
    lines: Mutex<BTreeMap<Option<RelationId>, Arc<Fifo<()>>>>,
}

#[derive(Default)]
struct State {
    quotas: BTreeMap<RelationId, Quota>,
    rates: BTreeMap<RelationId, Rate>,
    /// The rows of all [`Ticket`]s, and whether one is oversize.
    admitted: Admitted,
    has_oversize: bool,
}

/// The rows of one epoch, by table.
#[derive(Default)]
struct Admitted(BTreeMap<RelationId, Rows>);

#[derive(Clone, Copy, Default)]
struct Rows {
    all: u64,
    /// Those of batches within their producers' steady rates.
    steady: u64,
}

/// Some rows' share of their tables' quotas, until it is dropped.
pub(super) struct Ticket {
    state: watch::Sender<State>,
    pub(super) rows: Vec<(RelationId, u64)>,
    pub(super) is_oversize: bool,
    is_steady: bool,
}

impl Admitted {
    fn add(&mut self, table: RelationId, rows: i64, is_steady: bool) {
        let Rows { all, steady } = self.0.entry(table).or_default();
        *all = all.strict_add_signed(rows);
        *steady = steady.strict_add_signed(if is_steady { rows } else { 0 });
        if *all == 0 {
            self.0.remove(&table);
        }
    }
}

impl State {
    fn is_backpressured(&self, table: RelationId) -> bool {
        self.quotas.get(&table).is_some_and(|quota| quota.is_backpressured)
    }

    /// The rows that a table steadily brings in the time of [`EPOCH_DEADLINE`], as far as an epoch has time for them.
    fn steady(&self, table: RelationId) -> u64 {
        let rows = self.rates.get(&table).map_or(0, |rate| (rate.steady * EPOCH_DEADLINE.as_secs_f64()).round() as u64);
        self.quotas.get(&table).map_or(rows, |quota| rows.min(quota.steady_rows))
    }

    /// The credits are the steady rows and the quota together, as far as they come to one and a half quotas.
    fn exceeds_credits(&self, table: RelationId, rows: u64) -> bool {
        let steady = self.steady(table);
        self.quotas
            .get(&table)
            .is_some_and(|quota| rows > steady.max(quota.rows.saturating_add(steady.min(quota.rows / 2))))
    }

    /// Whether a data epoch with these `admitted` rows has capacity for this many more `rows` of a table. Its first write always fits.
    fn fits(&self, Admitted(admitted): &Admitted, table: RelationId, rows: u64) -> bool {
        let Some(taken) = admitted.get(&table) else { return true };
        let expected = self.rates.get(&table).map_or(0, |rate| rate.expected_rows.min(self.steady(table)));
        let kept = expected.saturating_sub(taken.steady);
        let share = |table, rows: u64| {
            self.quotas.get(&table).map_or(0.0, |it| it.share_per_row * rows.saturating_sub(self.steady(table)) as f64)
        };
        let has_little = share(table, taken.all + rows) <= RESERVED_SHARE / admitted.len() as f64;
        !self.exceeds_credits(table, taken.all + kept + rows)
            && (has_little || admitted.iter().map(|(&table, rows)| share(table, rows.all)).sum::<f64>() < 1.0)
    }

    /// Whether so many more steady `rows` are within the room that is kept for those, beside the `admitted` ones.
    fn has_kept_room(&self, admitted: &Admitted, table: RelationId, rows: u64) -> bool {
        admitted.0.get(&table).map_or(0, |taken| taken.steady) + rows <= self.steady(table)
    }
}

impl CreditGate {
    pub(super) fn set(&self, quotas: BTreeMap<RelationId, Quota>, rates: BTreeMap<RelationId, Rate>) {
        self.state.send_modify(|state| (state.quotas, state.rates) = (quotas, rates));
    }

    /// Adds the costs and the backlog to the `report` of an epoch, which has taken these `rows` at these `rates`.
    pub(super) fn reckon(
        &self,
        rows: &BTreeMap<RelationId, u64>,
        rates: &BTreeMap<RelationId, Rate>,
        report: &mut EpochReport,
    ) {
        let state = self.state.borrow();
        for (table, &rows) in rows {
            let Some(quota) = state.quotas.get(table) else { continue };
            let (Rate { steady, behind, is_paced, .. }, rows) =
                (rates.get(table).copied().unwrap_or_default(), rows as f64);
            let held_back = report.held_back.get(table).filter(|_| is_paced);
            report.outpaced_for = report.outpaced_for.max(held_back.copied().unwrap_or_default());
            report.cost += quota.share_per_row * rows;
            report.steady_cost += quota.share_per_row * rows.min(steady * EPOCH_DEADLINE.as_secs_f64());
            if let Some((time, admitted)) = behind.filter(|_| steady > 0.0) {
                let backlog = (time.as_secs_f64() - admitted as f64 / steady).max(0.0);
                report.backlog = report.backlog.max(Duration::from_secs_f64(backlog));
            }
        }
    }

    /// For each of an epoch's `tickets`, whether it would have passed in that order by the present quotas.
    pub(super) fn still_fit<'a>(&self, tickets: impl Iterator<Item = &'a Ticket>) -> Vec<bool> {
        let (state, mut admitted) = (self.state.borrow(), Admitted::default());
        let fits = |Ticket { rows, is_steady, .. }: &Ticket| {
            let fits = rows.iter().all(|&(table, rows)| {
                *is_steady && state.has_kept_room(&admitted, table, rows) || state.fits(&admitted, table, rows)
            });
            rows.iter().for_each(|&(table, rows)| admitted.add(table, rows as i64, *is_steady));
            fits
        };
        tickets.map(fits).collect()
    }

    /// Lets the `rows` of a steady producer pass at once, if there is kept room for them.
    pub(super) fn pass_steady(&self, rows: &BTreeMap<RelationId, u64>) -> Option<Ticket> {
        let has_room = |state: &State| rows.iter().all(|(&id, &rows)| state.has_kept_room(&state.admitted, id, rows));
        let has_room = has_room(&self.state.borrow());
        has_room.then(|| {
            let mut ticket = self.ticket(true);
            rows.iter().for_each(|(&table, &rows)| ticket.add(table, rows));
            ticket
        })
    }

    fn ticket(&self, is_steady: bool) -> Ticket {
        Ticket { state: self.state.clone(), rows: Vec::new(), is_oversize: false, is_steady }
    }

    /// Waits until the next epoch can take these `rows`. While it waits for an early data epoch, it holds what
    /// `call_data_epoch` returns.
    pub(super) async fn pass<T>(&self, rows: BTreeMap<RelationId, u64>, call_data_epoch: impl Fn() -> T) -> Ticket {
        let oversize =
            |state: &State| Vec::from_iter(rows.iter().filter(|(table, rows)| state.exceeds_credits(**table, **rows)));
        let must_wait = |state: &State| oversize(state).into_iter().any(|(&table, _)| state.is_backpressured(table));
        loop {
            // It holds nothing during this wait, which is long.
            let _ = self.state.subscribe().wait_for(|state| !must_wait(state)).await;
            let mut ticket = self.ticket(false);
            if !oversize(&self.state.borrow()).is_empty() {
                let _first = self.first_in_line(None, |state| !state.has_oversize, &call_data_epoch).await;
                self.state.send_modify(|state| state.has_oversize = true);
                ticket.is_oversize = true;
            }
            for (&table, &rows) in &rows {
                let fits = |state: &State| state.fits(&state.admitted, table, rows);
                let _first = self.first_in_line(Some(table), fits, &call_data_epoch).await;
                ticket.add(table, rows);
            }
            if !must_wait(&self.state.borrow()) {
                return ticket;
            }
        }
    }

    /// Waits to be the first in a line, and then until it `may_go`. A backpressured table calls for no early data epoch.
    async fn first_in_line<T>(
        &self,
        table: Option<RelationId>,
        may_go: impl Fn(&State) -> bool,
        call_data_epoch: impl Fn() -> T,
    ) -> OwnedMutexGuard<()> {
        let line = self.lines.lock().entry(table).or_default().clone();
        let (first, mut state) = (line.lock_owned().await, self.state.subscribe());
        while !may_go(&state.borrow_and_update()) {
            let is_backpressured = table.is_some_and(|table| state.borrow().is_backpressured(table));
            let _call = (!is_backpressured).then(&call_data_epoch);
            let _ = state.changed().await;
        }
        first
    }
}

impl Ticket {
    fn add(&mut self, table: RelationId, rows: u64) {
        self.state.send_modify(|state| state.admitted.add(table, rows as i64, self.is_steady));
        self.rows.push((table, rows));
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.state.send_modify(|state| {
            state.has_oversize &= !self.is_oversize;
            self.rows.iter().for_each(|&(table, rows)| state.admitted.add(table, -(rows as i64), self.is_steady));
        });
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::pin::pin;

    use futures::{FutureExt, poll};

    use super::*;

    const FLOODED: RelationId = RelationId(100);
    const OTHER: RelationId = RelationId(101);

    /// Of a hundred rows each.
    fn quotas(is_backpressured: bool) -> BTreeMap<RelationId, Quota> {
        [(FLOODED, is_backpressured), (OTHER, false)]
            .map(|(table, is_backpressured)| {
                (table, Quota { rows: 100, steady_rows: 2000, share_per_row: 0.01, is_backpressured })
            })
            .into()
    }

    #[tokio::test]
    async fn a_full_table_calls_for_a_data_epoch_and_holds_back_only_its_own_writes_in_their_order() {
        let (credit_gate, is_called) = (CreditGate::default(), Cell::new(false));
        let pass = |table, rows| credit_gate.pass([(table, rows)].into(), || is_called.set(true));
        credit_gate.set(quotas(false), BTreeMap::new());
        let admitted = pass(FLOODED, 60).await;
        let (mut second, mut third) = (pin!(pass(FLOODED, 60)), pin!(pass(FLOODED, 1)));
        assert!(poll!(&mut second).is_pending() && poll!(&mut third).is_pending() && is_called.get());
        assert!(pass(OTHER, 100).now_or_never().is_some());
        drop(admitted);
        futures::join!(second, third);
    }

    #[tokio::test]
    async fn floods_that_begin_together_share_one_data_epoch_and_a_trickle_still_passes() {
        let credit_gate = CreditGate::default();
        let pass = |table, rows| credit_gate.pass([(table, rows)].into(), || ()).now_or_never();
        credit_gate.set(quotas(false), BTreeMap::new());
        let admitted = [pass(FLOODED, 100), pass(OTHER, 5), pass(OTHER, 5)];
        assert!(admitted.iter().all(Option::is_some) && pass(OTHER, 50).is_none());
    }

    #[tokio::test]
    async fn a_steady_load_passes_as_far_as_an_epoch_has_time_and_a_backlog_makes_its_epochs_larger() {
        for (steady, credits) in [(0, 100), (20, 120), (120, 150), (1000, 1000), (3000, 2000)] {
            let credit_gate = CreditGate::default();
            credit_gate.set(
                quotas(false),
                [(FLOODED, Rate { steady: f64::from(steady) / EPOCH_DEADLINE.as_secs_f64(), ..Rate::default() })]
                    .into(),
            );
            let pass = || tokio::task::unconstrained(credit_gate.pass([(FLOODED, 10)].into(), || ()));
            let admitted = std::iter::from_fn(|| pass().now_or_never());
            assert_eq!(10 * Vec::from_iter(admitted).len(), credits);
        }
    }

    #[tokio::test]
    async fn a_table_takes_no_second_bulk_change_until_its_readers_are_back_but_takes_small_writes() {
        let credit_gate = CreditGate::default();
        let pass = |table, rows| credit_gate.pass([(table, rows)].into(), || ());
        credit_gate.set(quotas(false), BTreeMap::new());
        let (first, mut second) = (pass(FLOODED, 1000).await, pin!(pass(FLOODED, 1000)));
        assert!(poll!(&mut second).is_pending() && pass(OTHER, 1000).now_or_never().is_none());
        credit_gate.set(quotas(true), BTreeMap::new());
        drop(first);
        assert!(poll!(&mut second).is_pending());
        assert!(pass(FLOODED, 10).now_or_never().is_some() && pass(OTHER, 1000).now_or_never().is_some());
        credit_gate.set(quotas(false), BTreeMap::new());
        second.await;
    }
}
