//! What arrives for each table at this worker: at what rate, and how far its writers have been held back.
//!
//! Time is cut into *windows*, which end at data epochs. A table is *behind* in a window if its writes wait for more than a
//! tenth of it. What was admitted then says nothing of what was offered, so only other windows count toward its *steady rate*.
//! A flood therefore never raises that rate, and a cluster that falls behind never lowers it.
//!
//! A load that has never fitted has no steady rate. But until it is first held back, it arrives at its own pace. That is its
//! *claimed rate*: it tells the leader what shedding views would have to make room for, and earns no longer epochs.
//!
//! Views are shed only for a *standing* load: that of producers which the table has kept up with, or one that has [lasted](STANDING_AFTER).
//! Any other may be about to end, and is only held back.
//!
//! A new generation begins behind, and so could measure neither. Its workers inherit each producer's steady rate instead.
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
/// After so many data epochs in a row that are longer than the deadline, shedding views has not helped. The steady rates of the tables
/// that are behind then become mere claims, so that those are held to their quotas and the others stay fresh.
const MAX_LONG_EPOCHS: u32 = 8;
/// The factor by which a claimed rate may be off, as it rests on a few batches.
const CLAIM_ERROR: f64 = 1.25;
/// A load that has never fitted is standing once it has been sent for this long, going by its rows and its claimed rate. Until a
/// load ends, nothing tells a finite one from an endless one. So a longer time spares the youngest views longer loads, and leaves
/// the oldest ones further behind in a real overload.
const STANDING_AFTER: Duration = Duration::from_secs(12);

/// One worker's figures. Its tables' waits outlive generations, and clones share them.
#[derive(Clone, Default)]
pub(super) struct Inflow(Arc<Mutex<State>>);

/// What a table's streams bring, in rows a second.
#[derive(Clone, Copy, Default)]
pub(super) struct Rate {
    pub(super) steady: f64,
    /// That of its standing load. Zero, unless it is clearly above the steady rate.
    pub(super) claimed: f64,
    /// The rows that the steady rate is expected to bring from one data epoch to the next.
    pub(super) expected_rows: u64,
    /// While the table is behind: for how long it has been, and the rows that have been admitted since.
    pub(super) behind: Option<(Duration, u64)>,
}

#[derive(Default)]
struct State {
    /// When the present window began, and when the last data epoch did.
    began: Option<(Instant, Instant)>,
    /// The time from the data epoch before that one.
    period: Duration,
    long_epochs: u32,
    tables: BTreeMap<RelationId, Table>,
    /// The steady rates of the producers that have yet to send to this worker.
    inherited: ProducerRates,
    /// The most bytes a second that data epochs could take in, if they came a deadline apart. Anything faster is a flood.
    max_byte_rate: f64,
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
    producers: BTreeMap<String, Producer>,
    /// The batches that have been admitted since the last data epoch.
    batches: Vec<Admission>,
    /// Whether a producer with a steady rate has outrun that since then.
    has_surged: bool,
    claim: Option<Claim>,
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
}

#[derive(Clone, Copy, Default)]
struct Claim {
    /// In rows a second: that of all producers; and of those with a steady rate, if any has outrun it.
    rate: f64,
    standing_rate: f64,
    /// The rows that have been admitted under it.
    rows: u64,
    /// How many windows the table has kept up in since. Two give it a steady rate instead.
    windows_kept_up: usize,
}

struct Admission {
    at: Instant,
    /// The table's `waited_lately` then, and whether it has overtaken a write that waits.
    waited: Duration,
    has_overtaken: bool,
    rows: u64,
    bytes: usize,
    has_steady_producer: bool,
}

/// A write's wait to be admitted, which ends when this is dropped.
pub(super) struct Waiting<'a>(&'a Inflow, &'a BTreeMap<RelationId, u64>);

impl Producer {
    fn steady_rate(&self) -> f64 {
        self.rates[0].min(self.rates[1])
    }
}

impl Claim {
    /// The rate of as much of the load as is standing.
    fn standing(self) -> f64 {
        if self.rows as f64 >= self.rate * STANDING_AFTER.as_secs_f64() { self.rate } else { self.standing_rate }
    }
}

impl Table {
    /// Counts the wait up to `now`, from when so many more writes are waiting.
    fn count_wait(&mut self, now: Instant, more: isize) {
        let (writes, since) = self.waiting.unwrap_or((0, now));
        self.waited += now - since;
        self.waited_lately += now - since;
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

    /// The claim of its `batches`, unless they came faster than `max_byte_rate`. Its writes have `waited` for so long among them.
    ///
    /// Only batches that came on their producers' schedule show a pace. Those after most of that wait have piled up in it. Of the
    /// others, the earlier half may be from before the rate rose, or have waited for the last data epoch. Producers that keep to their
    /// steady rates count with those, as their batches would blur the few of a newcomer.
    fn latest_pace(&self, waited: Duration, max_byte_rate: f64) -> Option<Claim> {
        let end = self.batches.iter().rposition(|it| it.waited <= waited / 2 && !it.has_overtaken)?;
        let batches =
            Vec::from_iter(self.batches[..=end].iter().filter(|it| self.has_surged || !it.has_steady_producer));
        let (all_rows, last) = (batches.iter().map(|it| it.rows).sum::<u64>(), batches.last()?);
        let (mut rows, mut standing_rows, mut bytes) = (0, 0, 0);
        for batch in batches.iter().rev() {
            if 2 * rows >= all_rows {
                let seconds = (last.at - batch.at).saturating_sub(last.waited - batch.waited).as_secs_f64();
                return (bytes as f64 / seconds <= max_byte_rate).then(|| Claim {
                    rate: rows as f64 / seconds + if self.has_surged { 0.0 } else { self.steady_rate() },
                    standing_rate: standing_rows as f64 / seconds,
                    rows: self.claim.map_or(0, |earlier| earlier.rows),
                    windows_kept_up: 0,
                });
            }
            (rows, bytes) = (rows + batch.rows, bytes + batch.bytes);
            standing_rows += if self.has_surged && batch.has_steady_producer { batch.rows } else { 0 };
        }
        None
    }

    /// Notes a data epoch that begins `now`, a `period` after the last.
    fn end_period(&mut self, now: Instant, period: Duration, max_byte_rate: f64) {
        let waited = take(&mut self.waited_lately);
        if waited <= period.mul_f64(MAX_WAITING_SHARE) {
            self.behind = None;
        } else if let Some((since, rows)) = self.behind {
            // At the rate that it has claimed, it would have caught up by now.
            self.claim.take_if(|claim| rows as f64 > CLAIM_ERROR * claim.rate * (now - since).as_secs_f64());
        } else {
            (self.claim, self.behind) =
                (self.latest_pace(waited, max_byte_rate).or(self.claim), Some((now - waited, 0)));
        }
        self.batches.clear();
        self.has_surged = false;
        self.producers.values_mut().for_each(|producer| producer.rows_lately = 0);
    }

    fn end_window(&mut self, length: Duration) {
        let waited = take(&mut self.waited);
        if waited > length.mul_f64(MAX_WAITING_SHARE) {
            self.waited_before += waited;
        } else {
            self.producers.values_mut().for_each(|it| it.rates = [it.rates[1], it.rows as f64 / length.as_secs_f64()]);
            self.claim.iter_mut().for_each(|claim| claim.windows_kept_up += 1);
            self.claim.take_if(|claim| claim.windows_kept_up == 2);
            self.waited_before = Duration::ZERO;
        }
        self.producers.retain(|_, it| take(&mut it.rows) > 0 || it.rates != [0.0; 2]);
    }

    /// Leaves it no rate but this `claim`.
    fn reset(&mut self, claim: Option<Claim>) {
        self.producers.values_mut().for_each(|producer| producer.rates = [0.0; 2]);
        self.claim = claim;
    }

    /// Makes a mere claim of its steady rate.
    fn demote(&mut self) {
        let (steady, Claim { rate, standing_rate, rows, .. }) = (self.steady_rate(), self.claim.unwrap_or_default());
        self.reset(Some(Claim {
            rate: rate.max(steady),
            standing_rate: standing_rate.max(steady),
            rows,
            windows_kept_up: 0,
        }));
    }
}

impl Inflow {
    /// Begins a generation, whose inbox holds so many bytes. Its first window starts at its first data epoch, so that the silence
    /// of a recovery is not taken for a lower rate.
    pub(super) fn resume(&self, mut inherited: ProducerRates, capacity_bytes: usize) {
        // A new leader has none to hand on.
        self.producer_rates().into_iter().for_each(|(key, rate)| _ = inherited.entry(key).or_insert(rate));
        let (state, max_byte_rate) = (&mut *self.0.lock(), capacity_bytes as f64 / EPOCH_DEADLINE.as_secs_f64());
        let waits =
            |Table { waiting, waited, waited_before, .. }| Table { waiting, waited, waited_before, ..Table::default() };
        let tables = take(&mut state.tables).into_iter().map(|(id, table)| (id, waits(table))).collect();
        *state = State { tables, inherited, max_byte_rate, ..State::default() };
    }

    /// Notes that a write of these `rows` has arrived.
    pub(super) fn arrive<'a>(&'a self, rows: &'a BTreeMap<RelationId, u64>) -> Waiting<'a> {
        let (tables, now) = (&mut self.0.lock().tables, Instant::now());
        rows.keys().for_each(|&table| tables.entry(table).or_default().count_wait(now, 1));
        Waiting(self, rows)
    }

    /// Notes that a `producer` offers a batch of these `rows`. Returns whether that is within what it steadily sends in the time of
    /// [`EPOCH_DEADLINE`].
    pub(super) fn offer(&self, producer: &str, rows: &BTreeMap<RelationId, u64>) -> bool {
        let tables = &mut self.0.lock().tables;
        rows.iter().all(|(table, rows)| {
            let Some(Table { producers, has_surged, .. }) = tables.get_mut(table) else { return false };
            let Some(it) = producers.get(producer).filter(|it| it.steady_rate() > 0.0) else { return false };
            let is_steady = (it.rows_lately + rows) as f64 <= it.steady_rate() * EPOCH_DEADLINE.as_secs_f64();
            *has_surged |= !is_steady;
            is_steady
        })
    }

    /// Notes that a `producer`'s batch of these `rows`, and so many `bytes`, has been admitted.
    pub(super) fn admit(&self, producer: &str, rows: &[(RelationId, u64)], bytes: usize) {
        let (State { tables, inherited, .. }, at) = (&mut *self.0.lock(), Instant::now());
        for &(id, rows) in rows {
            let table = tables.entry(id).or_default();
            table.count_wait(at, 0);
            let rates = [inherited.remove(&(id, producer.into())).unwrap_or(0.0); 2];
            let producer = table.producers.entry(producer.into()).or_insert(Producer { rates, ..Producer::default() });
            (producer.rows, producer.rows_lately) = (producer.rows + rows, producer.rows_lately + rows);
            table.behind.iter_mut().for_each(|(_, admitted)| *admitted += rows);
            table.claim.iter_mut().for_each(|claim| claim.rows += rows);
            let has_steady_producer = producer.steady_rate() > 0.0;
            table.batches.push(Admission {
                at,
                waited: table.waited_lately,
                has_overtaken: table.waiting.is_some(),
                rows,
                bytes,
                has_steady_producer,
            });
        }
    }

    /// Notes that a data epoch begins. Returns the longest that a table whose writes it leaves waiting has been held back.
    pub(super) fn begin_data_epoch(&self) -> Duration {
        let (State { began, period, long_epochs, tables, max_byte_rate, .. }, now) =
            (&mut *self.0.lock(), Instant::now());
        tables.values_mut().for_each(|table| table.count_wait(now, 0));
        let held_back = tables.values().filter(|it| it.waiting.is_some()).map(|it| it.waited_before + it.waited).max();
        let (window_began, epoch_began) = began.get_or_insert((now, now));
        *period = now - std::mem::replace(epoch_began, now);
        tables.values_mut().for_each(|table| table.end_period(now, *period, *max_byte_rate));
        *long_epochs = if *period > EPOCH_DEADLINE { *long_epochs + 1 } else { 0 };
        if *long_epochs >= MAX_LONG_EPOCHS {
            tables.values_mut().filter(|it| it.behind.is_some()).for_each(Table::demote);
        }
        if now - *window_began >= MIN_WINDOW {
            let length = now - std::mem::replace(window_began, now);
            tables.values_mut().for_each(|table| table.end_window(length));
            tables.retain(|_, it| it.waiting.is_some() || !it.waited_before.is_zero() || it.rates()[1] > 0.0);
        }
        held_back.unwrap_or_default()
    }

    /// The time between the last two data epochs.
    pub(super) fn period(&self) -> Duration {
        self.0.lock().period
    }

    pub(super) fn rates(&self) -> BTreeMap<RelationId, Rate> {
        let state = self.0.lock();
        let rate = |table: &Table| {
            let (steady, claimed) = (table.steady_rate(), table.claim.map_or(0.0, Claim::standing));
            Rate {
                steady,
                claimed: if claimed > steady * CLAIM_ERROR { claimed } else { 0.0 },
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

    /// Forgets a table's rates, which have proved too much for its views.
    pub(super) fn forget_rate(&self, table: RelationId) {
        self.0.lock().tables.entry(table).and_modify(|table| table.reset(None));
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
        inflow.admit("p", &[(TABLE, rows)], 0);
        advance(Duration::from_millis(2000 - milliseconds)).await;
        let _waiting = (milliseconds > 0).then(|| inflow.arrive(&further));
        advance(Duration::from_millis(milliseconds)).await;
        let held_back = inflow.begin_data_epoch();
        (inflow.rates().get(&TABLE).map_or(0, |rate| rate.steady as u64), held_back.as_millis())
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
    async fn windows_of_two_short_epochs_cost_no_steady_rate() {
        let inflow = steady().await;
        for _ in 0..21 {
            inflow.admit("p", &[(TABLE, 125)], 0);
            advance(Duration::from_millis(1250)).await;
            inflow.begin_data_epoch();
        }
        assert_eq!(period(&inflow, 100, 1000).await.0, 100);
    }

    #[tokio::test(start_paused = true)]
    async fn a_producer_takes_its_steady_rate_to_a_new_home_where_it_is_behind_from_the_start() {
        let new_home = Inflow::default();
        new_home.resume(steady().await.producer_rates(), 0);
        new_home.begin_data_epoch();
        assert_eq!(period(&new_home, 20, 1900).await.0, 100);
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_claims_the_pace_at_which_it_came_until_it_was_held_back_unless_no_inbox_holds_that() {
        for (batch_bytes, claimed) in [(10, 500), (1000, 0)] {
            let inflow = Inflow::default();
            inflow.resume([((TABLE, "p".into()), 100.0)].into(), 1000);
            inflow.begin_data_epoch();
            for _ in 0..6 {
                inflow.offer("p", &[(TABLE, 50)].into());
                inflow.admit("p", &[(TABLE, 50)], batch_bytes);
                advance(Duration::from_millis(100)).await;
            }
            period(&inflow, 50, 1900).await;
            assert_eq!(inflow.rates()[&TABLE].claimed.round() as u64, claimed);
            period(&inflow, 9000, 1900).await;
            assert_eq!(inflow.rates()[&TABLE].claimed, 0.0, "it has sent more than it claimed");
        }
    }

    /// A new producer has sent six batches, at 500 rows a second.
    async fn paced() -> Inflow {
        let inflow = Inflow::default();
        inflow.begin_data_epoch();
        for _ in 0..6 {
            advance(Duration::from_millis(100)).await;
            inflow.admit("p", &[(TABLE, 50)], 0);
        }
        advance(Duration::from_millis(100)).await;
        inflow
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_producer_claims_its_pace_once_it_has_lasted_and_batches_that_piled_up_do_not_count() {
        let (inflow, rows) = (paced().await, [(TABLE, 50)].into());
        let waiting = inflow.arrive(&rows);
        advance(Duration::from_millis(500)).await;
        drop(waiting);
        (0..4).for_each(|_| inflow.admit("p", &[(TABLE, 50)], 0));
        inflow.begin_data_epoch();
        for periods in 1..=12 {
            period(&inflow, 550, 1900).await;
            assert_eq!(inflow.rates()[&TABLE].claimed.round(), if periods > 10 { 500.0 } else { 0.0 });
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
        inflow.resume(ProducerRates::new(), 0);
        inflow.begin_data_epoch();
        assert_eq!([period(&inflow, 200, 0).await, period(&inflow, 0, 0).await], [(100, 0), (0, 0)]);
    }
}
