//! What arrives for each table at this worker: its steady rate, and for how long its writers have been held back.
//!
//! Time is cut into *windows*, which end at data epochs. A table is *behind* in a window if its writes wait for more than a
//! tenth of it. What was admitted then says nothing of what was offered, so only other windows count toward its steady rate.
//! A flood therefore never raises that rate, and a cluster that falls behind never lowers it.
//!
//! Only streams count toward a rate. A statement's client waits for its commit, and so slows down with the cluster.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seamline_core::{EPOCH_DEADLINE, RelationId};
use tokio::time::Instant;

/// The shortest window: one period of a busy cluster's data epochs, or two of one at ease.
const MIN_WINDOW: Duration = Duration::from_millis(1500);
/// The share of a window for which a table that keeps up may wait, as it does from calling for a data epoch until that comes.
const MAX_WAITING_SHARE: f64 = 0.1;
/// After so many windows in a row that are longer than the deadline, shedding views has not helped. The tables that are behind then
/// lose their steady rates, so that they are held to their quotas and the others stay fresh.
const MAX_LONG_WINDOWS: u32 = 8;

/// One worker's figures. They outlive generations, and clones share them.
#[derive(Clone, Default)]
pub(super) struct Inflow(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    window_began: Option<Instant>,
    long_windows: u32,
    tables: BTreeMap<RelationId, Table>,
}

#[derive(Default)]
struct Table {
    /// How many writes are waiting, and up to when that is counted in `waited`.
    waiting: Option<(usize, Instant)>,
    /// The rows admitted in this window, and the time in it for which any write has waited.
    rows: u64,
    waited: Duration,
    /// The waits of the windows before, for as far back as it was behind in each.
    waited_before: Duration,
    /// The rows a second in the last two windows in which it kept up. The lower is its steady rate, so one burst doesn't count.
    rates: [f64; 2],
}

/// A write's wait to be admitted, which ends when this is dropped.
pub(super) struct Waiting<'a>(&'a Inflow, &'a BTreeMap<RelationId, u64>);

impl Table {
    /// Counts the wait up to `now`, from when so many more writes are waiting.
    fn count_wait(&mut self, now: Instant, more: isize) {
        let (writes, since) = self.waiting.unwrap_or((0, now));
        self.waited += now - since;
        self.waiting = Some((writes.saturating_add_signed(more), now)).filter(|(writes, _)| *writes > 0);
    }

    fn end_window(&mut self, length: Duration) {
        let (rows, waited) = (take(&mut self.rows), take(&mut self.waited));
        if waited > length.mul_f64(MAX_WAITING_SHARE) {
            self.waited_before += waited;
        } else {
            (self.waited_before, self.rates) = (Duration::ZERO, [self.rates[1], rows as f64 / length.as_secs_f64()]);
        }
    }
}

impl Inflow {
    /// Notes that a write of these `rows` has arrived.
    pub(super) fn arrive<'a>(&'a self, rows: &'a BTreeMap<RelationId, u64>) -> Waiting<'a> {
        let (tables, now) = (&mut self.0.lock().tables, Instant::now());
        rows.keys().for_each(|&table| tables.entry(table).or_default().count_wait(now, 1));
        Waiting(self, rows)
    }

    /// Notes that a stream's batch of these `rows` has been admitted.
    pub(super) fn admit(&self, rows: &[(RelationId, u64)]) {
        let tables = &mut self.0.lock().tables;
        rows.iter().for_each(|&(table, rows)| tables.entry(table).or_default().rows += rows);
    }

    /// Notes that a data epoch begins. Returns the longest that a table whose writes it leaves waiting has been held back.
    pub(super) fn begin_data_epoch(&self) -> Duration {
        let (State { window_began, long_windows, tables }, now) = (&mut *self.0.lock(), Instant::now());
        tables.values_mut().for_each(|table| table.count_wait(now, 0));
        let held_back = tables.values().filter(|it| it.waiting.is_some()).map(|it| it.waited_before + it.waited).max();
        let length = now - *window_began.get_or_insert(now);
        if length >= MIN_WINDOW {
            *window_began = Some(now);
            tables.values_mut().for_each(|table| table.end_window(length));
            *long_windows = if length > EPOCH_DEADLINE { *long_windows + 1 } else { 0 };
            if *long_windows >= MAX_LONG_WINDOWS {
                tables.values_mut().filter(|it| !it.waited_before.is_zero()).for_each(|it| it.rates = [0.0; 2]);
            }
            tables.retain(|_, it| it.waiting.is_some() || !it.waited_before.is_zero() || it.rates[1] > 0.0);
        }
        held_back.unwrap_or_default()
    }

    /// The rows that each table's steady rate brings in this much `time`.
    pub(super) fn steady_rows(&self, time: Duration) -> BTreeMap<RelationId, u64> {
        let rows = |table: &Table| (table.rates[0].min(table.rates[1]) * time.as_secs_f64()) as u64;
        self.0.lock().tables.iter().map(|(&id, table)| (id, rows(table))).collect()
    }

    /// Forgets a table's steady rate, which has proved too much for its views.
    pub(super) fn forget_rate(&self, table: RelationId) {
        self.0.lock().tables.entry(table).and_modify(|table| table.rates = [0.0; 2]);
    }

    /// Starts the window anew at the next data epoch, so that the silence of a recovery is not taken for a lower rate.
    pub(super) fn resume(&self) {
        self.0.lock().window_began = None;
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let (tables, now) = (&mut self.0.0.lock().tables, Instant::now());
        self.1.keys().for_each(|&table| tables.entry(table).or_default().count_wait(now, -1));
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const TABLE: RelationId = RelationId(100);

    /// Plays 2 s up to a data epoch. `rows` are admitted, and a further write waits for the last `milliseconds`.
    /// Returns the steady rate, and the milliseconds that the table has been held back.
    async fn period(inflow: &Inflow, rows: u64, milliseconds: u64) -> (u64, u128) {
        let further = [(TABLE, 0)].into();
        inflow.admit(&[(TABLE, rows)]);
        advance(Duration::from_millis(2000 - milliseconds)).await;
        let _waiting = (milliseconds > 0).then(|| inflow.arrive(&further));
        advance(Duration::from_millis(milliseconds)).await;
        let held_back = inflow.begin_data_epoch();
        (inflow.steady_rows(Duration::from_secs(1)).get(&TABLE).copied().unwrap_or(0), held_back.as_millis())
    }

    async fn steady() -> Inflow {
        let inflow = Inflow::default();
        inflow.begin_data_epoch();
        assert_eq!([period(&inflow, 200, 0).await, period(&inflow, 200, 0).await], [(0, 0), (100, 0)]);
        inflow
    }

    #[tokio::test(start_paused = true)]
    async fn a_table_that_is_behind_keeps_its_steady_rate_and_its_waits_add_up() {
        let inflow = steady().await;
        for (at, rows) in (1..).zip([20, 20, 9000, 9000]) {
            assert_eq!(period(&inflow, rows, 1900).await, (100, 1900 * at));
        }
        assert_eq!(period(&inflow, 200, 0).await, (100, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_table_that_stays_behind_while_epochs_miss_their_deadline_loses_its_steady_rate() {
        let inflow = steady().await;
        for rate in [100, 100, 100, 100, 100, 100, 100, 0] {
            advance(Duration::from_secs(1)).await;
            assert_eq!(period(&inflow, 225, 750).await.0, rate);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_short_waits_of_a_table_that_keeps_up_do_not_add_up() {
        let inflow = steady().await;
        for _ in 0..10 {
            assert_eq!(period(&inflow, 200, 50).await, (100, 50));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_burst_nor_a_recovery_changes_the_steady_rate_but_silence_ends_it() {
        let inflow = steady().await;
        assert_eq!(period(&inflow, 1_000_000, 0).await, (100, 0));
        advance(Duration::from_secs(30)).await;
        inflow.resume();
        inflow.begin_data_epoch();
        assert_eq!([period(&inflow, 200, 0).await, period(&inflow, 0, 0).await], [(100, 0), (0, 0)]);
    }
}
