//! What arrives for each table at this worker: at what rate, and how far its writers have been held back.
//!
//! Time is cut into *windows*, which end at data epochs. A table is *behind* in a window if its writes wait for more than a
//! tenth of it. What was admitted then says nothing of what was offered, so only other windows count toward its *steady rate*.
//! A flood therefore never raises that rate, and a cluster that falls behind never lowers it.
//!
//! A stream that has never fitted has no steady rate, and neither has a bulk load. But a bulk load is held back at once, as it has all
//! its rows at hand. A producer that first sends for a while without waiting is *paced*: its rows come as they happen.
//!
//! A new generation begins behind, and so could measure no rate. Its workers inherit each producer's steady rate instead.
//!
//! Only streams count toward a rate. A statement's client waits for its commit, and so slows down with the cluster.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seamline_core::{EPOCH_DEADLINE, ProducerRates, RelationId};
use tokio::time::Instant;

/// The shortest window: one period of a busy cluster's data epochs, or two of one at ease.
const MIN_WINDOW: Duration = Duration::from_millis(1500);
/// The share of the time for which a table that keeps up may wait, as it does from calling for a data epoch until that comes.
const MAX_WAITING_SHARE: f64 = 0.1;
/// For how long a producer must send without being held back to be paced. The first two data epochs take in about 2 s of work
/// without a wait, so one that offers over four times the cluster's capacity is not.
const PACED_AFTER: Duration = Duration::from_millis(500);

/// One worker's figures. Its tables' waits outlive generations, and clones share them.
#[derive(Clone, Default)]
pub(super) struct Inflow(Arc<Mutex<State>>);

/// What a table's streams bring, in rows a second.
#[derive(Clone, Copy, Default)]
pub(super) struct Rate {
    pub(super) steady: f64,
    /// The rows that the steady rate is expected to bring from one data epoch to the next.
    pub(super) expected_rows: u64,
    /// While the table is behind: for how long it has been, and the rows that have been admitted since.
    pub(super) behind: Option<(Duration, u64)>,
    /// Whether some of its producers have no steady rate, and all of those are paced.
    pub(super) is_paced: bool,
}

#[derive(Default)]
struct State {
    /// When the present window began, and when the last data epoch did.
    began: Option<(Instant, Instant)>,
    /// The time from the data epoch before that one.
    period: Duration,
    tables: BTreeMap<RelationId, Table>,
    /// The steady rates of the producers that have yet to send to this worker.
    inherited: ProducerRates,
}

#[derive(Default)]
struct Table {
    /// How many writes are waiting, and up to when that is counted in `waited`.
    waiting: Option<(usize, Instant)>,
    /// The time in this window for which any write has waited, and the part of that since the last data epoch.
    waited: Duration,
    waited_lately: Duration,
    /// The waits of the windows before, for as far back as it was behind in each.
    waited_before: Duration,
    /// All its waits in this generation.
    waited_in_all: Duration,
    producers: BTreeMap<String, Producer>,
    /// While data epochs leave its writes waiting: since when, and the rows admitted since.
    behind: Option<(Instant, u64)>,
}

#[derive(Default)]
struct Producer {
    /// The rows admitted in this window, and since the last data epoch.
    rows: u64,
    rows_lately: u64,
    /// Its rows a second in the last two windows in which the table kept up. The lower counts, so one burst doesn't.
    rates: [f64; 2],
    /// When its first batch was admitted, and its table's [`Table::waited_in_all`] then.
    began: Option<(Instant, Duration)>,
    is_paced: bool,
}

/// A write's wait to be admitted, which ends when this is dropped.
pub(super) struct Waiting<'a>(&'a Inflow, &'a BTreeMap<RelationId, u64>);

impl Producer {
    fn steady_rate(&self) -> f64 {
        self.rates[0].min(self.rates[1])
    }

    /// Notes a batch of so many `rows`, by when its table has `waited_in_all` for so long.
    fn admit(&mut self, rows: u64, waited_in_all: Duration) {
        (self.rows, self.rows_lately) = (self.rows + rows, self.rows_lately + rows);
        let (began, waited_then) = *self.began.get_or_insert((Instant::now(), waited_in_all));
        let (age, waited) = (began.elapsed(), waited_in_all - waited_then);
        self.is_paced |= age >= PACED_AFTER && waited <= age.mul_f64(MAX_WAITING_SHARE);
    }
}

impl Table {
    /// Counts the wait up to `now`, from when so many more writes are waiting.
    fn count_wait(&mut self, now: Instant, more: isize) {
        let (writes, since) = self.waiting.unwrap_or((0, now));
        self.waited += now - since;
        self.waited_lately += now - since;
        self.waited_in_all += now - since;
        self.waiting = Some((writes.saturating_add_signed(more), now)).filter(|(writes, _)| *writes > 0);
    }

    /// The sums of its producers' rates.
    fn rates(&self) -> [f64; 2] {
        [0, 1].map(|window| self.producers.values().map(|it| it.rates[window]).sum())
    }

    fn steady_rate(&self) -> f64 {
        let [before, last] = self.rates();
        before.min(last)
    }

    /// Notes a data epoch that begins `now`, a `period` after the last.
    fn end_period(&mut self, now: Instant, period: Duration) {
        let waited = take(&mut self.waited_lately);
        self.behind = (waited > period.mul_f64(MAX_WAITING_SHARE)).then(|| self.behind.unwrap_or((now - waited, 0)));
        self.producers.values_mut().for_each(|producer| producer.rows_lately = 0);
    }

    fn end_window(&mut self, length: Duration) {
        let waited = take(&mut self.waited);
        if waited > length.mul_f64(MAX_WAITING_SHARE) {
            self.waited_before += waited;
        } else {
            self.producers.values_mut().for_each(|it| it.rates = [it.rates[1], it.rows as f64 / length.as_secs_f64()]);
            self.waited_before = Duration::ZERO;
        }
        self.producers.retain(|_, it| take(&mut it.rows) > 0 || it.rates != [0.0; 2]);
    }
}

impl Inflow {
    /// Begins a generation. Its first window starts at its first data epoch, so that the silence
    /// of a recovery is not taken for a lower rate.
    pub(super) fn resume(&self, mut inherited: ProducerRates) {
        // A new leader has none to hand on.
        self.producer_rates().into_iter().for_each(|(key, rate)| _ = inherited.entry(key).or_insert(rate));
        let state = &mut *self.0.lock();
        let waits =
            |Table { waiting, waited, waited_before, .. }| Table { waiting, waited, waited_before, ..Table::default() };
        let tables = take(&mut state.tables).into_iter().map(|(id, table)| (id, waits(table))).collect();
        *state = State { tables, inherited, ..State::default() };
    }

    /// Notes that a write of these `rows` has arrived.
    pub(super) fn arrive<'a>(&'a self, rows: &'a BTreeMap<RelationId, u64>) -> Waiting<'a> {
        let (tables, now) = (&mut self.0.lock().tables, Instant::now());
        rows.keys().for_each(|&table| tables.entry(table).or_default().count_wait(now, 1));
        Waiting(self, rows)
    }

    /// Whether a `producer`'s batch of these `rows` is within what it steadily sends in the time of [`EPOCH_DEADLINE`].
    pub(super) fn is_steady(&self, producer: &str, rows: &BTreeMap<RelationId, u64>) -> bool {
        let tables = &self.0.lock().tables;
        rows.iter().all(|(table, rows)| {
            let producer = tables.get(table).and_then(|table| table.producers.get(producer));
            producer.is_some_and(|it| (it.rows_lately + rows) as f64 <= it.steady_rate() * EPOCH_DEADLINE.as_secs_f64())
        })
    }

    /// Which of some `batches`, each a producer's rows, are the oldest: within what that producer steadily sends in a [`MIN_WINDOW`].
    /// Its first batch is, and so are all of one without a steady rate.
    pub(super) fn oldest<'a>(&self, batches: impl Iterator<Item = (&'a str, &'a [(RelationId, u64)])>) -> Vec<bool> {
        let (tables, mut ahead) = (&self.0.lock().tables, BTreeMap::<_, u64>::new());
        let is_oldest = |(producer, rows): (&'a str, &[(RelationId, u64)])| {
            rows.iter().fold(true, |is_oldest, &(table, rows)| {
                let rate =
                    tables.get(&table).and_then(|it| it.producers.get(producer)).map_or(0.0, Producer::steady_rate);
                let ahead = ahead.entry((table, producer)).or_default();
                let is_within = (std::mem::replace(ahead, *ahead + rows) as f64) < rate * MIN_WINDOW.as_secs_f64();
                is_oldest && (is_within || rate == 0.0)
            })
        };
        batches.map(is_oldest).collect()
    }

    /// Notes that a `producer`'s batch of these `rows` has been admitted.
    pub(super) fn admit(&self, producer: &str, rows: &[(RelationId, u64)]) {
        let State { tables, inherited, .. } = &mut *self.0.lock();
        for &(id, rows) in rows {
            let table = tables.entry(id).or_default();
            let rates = [inherited.remove(&(id, producer.into())).unwrap_or(0.0); 2];
            let producer = table.producers.entry(producer.into()).or_insert(Producer { rates, ..Producer::default() });
            producer.admit(rows, table.waited_in_all);
            table.behind.iter_mut().for_each(|(_, admitted)| *admitted += rows);
        }
    }

    /// Notes that a data epoch begins. Returns for how long each table whose writes it leaves waiting has been held back.
    pub(super) fn begin_data_epoch(&self) -> BTreeMap<RelationId, Duration> {
        let (State { began, period, tables, .. }, now) = (&mut *self.0.lock(), Instant::now());
        tables.values_mut().for_each(|table| table.count_wait(now, 0));
        let waiting = tables.iter().filter(|(_, table)| table.waiting.is_some());
        let held_back = waiting.map(|(&id, table)| (id, table.waited_before + table.waited)).collect();
        let (window_began, epoch_began) = began.get_or_insert((now, now));
        *period = now - std::mem::replace(epoch_began, now);
        tables.values_mut().for_each(|table| table.end_period(now, *period));
        if now - *window_began >= MIN_WINDOW {
            let length = now - std::mem::replace(window_began, now);
            tables.values_mut().for_each(|table| table.end_window(length));
            tables.retain(|_, it| it.waiting.is_some() || !it.waited_before.is_zero() || it.rates()[1] > 0.0);
        }
        held_back
    }

    pub(super) fn rates(&self) -> BTreeMap<RelationId, Rate> {
        let state = self.0.lock();
        let rate = |table: &Table| {
            let steady = table.steady_rate();
            let unsteady = table.producers.values().filter(|it| it.steady_rate() == 0.0);
            Rate {
                is_paced: unsteady.map(|it| it.is_paced).min() == Some(true),
                steady,
                expected_rows: (steady * state.period.min(EPOCH_DEADLINE).as_secs_f64()) as u64,
                behind: table.behind.map(|(since, rows)| (since.elapsed(), rows)),
            }
        };
        state.tables.iter().map(|(&id, table)| (id, rate(table))).collect()
    }

    /// Each producer's part of its table's steady rate.
    pub(super) fn producer_rates(&self) -> ProducerRates {
        let mut rates = ProducerRates::new();
        for (&id, table) in self.0.lock().tables.iter().filter(|(_, table)| table.steady_rate() > 0.0) {
            let scale = table.steady_rate() / table.rates()[1];
            rates.extend(table.producers.iter().map(|(name, it)| ((id, name.clone()), it.rates[1] * scale)));
        }
        rates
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
        inflow.admit("p", &[(TABLE, rows)]);
        advance(Duration::from_millis(2000 - milliseconds)).await;
        let _waiting = (milliseconds > 0).then(|| inflow.arrive(&further));
        advance(Duration::from_millis(milliseconds)).await;
        let held_back = inflow.begin_data_epoch();
        (
            inflow.rates().get(&TABLE).map_or(0, |rate| rate.steady as u64),
            held_back.get(&TABLE).map_or(0, Duration::as_millis),
        )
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
    async fn a_producer_is_paced_only_if_it_has_sent_for_a_while_before_it_was_held_back() {
        for (milliseconds, is_paced) in [(10, false), (100, true)] {
            let inflow = Inflow::default();
            inflow.begin_data_epoch();
            for _ in 0..10 {
                inflow.admit("p", &[(TABLE, 100)]);
                advance(Duration::from_millis(milliseconds)).await;
            }
            period(&inflow, 0, 2000).await;
            for _ in 0..10 {
                period(&inflow, 1000, 1500).await;
            }
            assert_eq!(inflow.rates()[&TABLE].is_paced, is_paced);
            inflow.admit("a bulk load", &[(TABLE, 100)]);
            assert!(!inflow.rates()[&TABLE].is_paced);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn windows_of_two_short_epochs_cost_no_steady_rate() {
        let inflow = steady().await;
        for _ in 0..21 {
            inflow.admit("p", &[(TABLE, 125)]);
            advance(Duration::from_millis(1250)).await;
            inflow.begin_data_epoch();
        }
        assert_eq!(period(&inflow, 100, 1000).await.0, 100);
    }

    #[tokio::test(start_paused = true)]
    async fn a_producer_takes_its_steady_rate_to_a_new_home_where_it_is_behind_from_the_start() {
        let new_home = Inflow::default();
        new_home.resume(steady().await.producer_rates());
        new_home.begin_data_epoch();
        assert_eq!(period(&new_home, 20, 1900).await.0, 100);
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
        inflow.resume(ProducerRates::new());
        inflow.begin_data_epoch();
        assert_eq!([period(&inflow, 200, 0).await, period(&inflow, 0, 0).await], [(100, 0), (0, 0)]);
    }
}
