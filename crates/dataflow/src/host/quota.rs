//! How many rows of each table a worker may let into one data epoch, so that it takes a bounded time.
//!
//! Each table has a measured *cost*: the time that its writes and its readers add to an epoch, as a fixed part and a part
//! for each row. Only the second counts. The fixed part is paid however few rows are taken, so a cluster that held rows
//! back for it would fall ever further behind.
//!
//! Each pair of a worker and a table is a *queue*, and [`DATA_EPOCH_TIME`] is shared among the queues by max-min
//! fairness: all have the same limit, which is the highest at which the last data epoch would have fitted. So a flood
//! holds back only its own producers. Workers tell each other their [`Demand`]s and run an epoch in step, so all come
//! to about the same figures.
//!
//! A queue may take more for its steady producers, as larger epochs pay the fixed part more seldom. [`STEADY_EPOCH_TIME`] is shared out
//! for those in the same way. So when a steady load no longer fits, it too holds back only the costliest queues.
//!
//! A single write that takes longer than [`MAX_WRITE_TIME`] is a *bulk change*, and its readers are likely to trail.
//! Their table is then *backpressured* until a commit has them whole again: it takes a fraction of its quota, which
//! leaves them time to catch up. The same follows if ordinary writes have turned out too costly for more than a few of its readers.
//!
//! A wrong cost does little harm. One that is too high makes the next data epoch small, and that measures it anew. With one that
//! is too low, the [budget](super::budget) still bounds the epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use seamline_core::{Pace, RelationId};
use serde::{Deserialize, Serialize};

/// The time that all rows of a data epoch are to take. A change waits for one data epoch and runs in the next, so twice
/// this, twice the fixed costs and an upload make up the staleness in a flood. Both are filled before either has shown
/// what its rows cost, so this leaves the promise slack for them to take twice as long as expected, as they do when a
/// processor comes to be shared.
const DATA_EPOCH_TIME: Duration = Duration::from_secs(1);
/// The time that a data epoch may take for steady producers, with its fixed costs. Two of them leave the promise a second for a commit.
const STEADY_EPOCH_TIME: Duration = Duration::from_secs(2);
/// A single write that is expected to take longer is a bulk change. Its readers [are given](super::budget) no more.
const MAX_WRITE_TIME: Duration = Duration::from_millis(1500);
/// The seconds that a row is taken to need on one thread, for its table and for each view, until an epoch has measured those.
/// Most take far less, but the first two data epochs of a flood go by this figure.
const UNMEASURED_SECONDS_PER_ROW: f64 = 3e-6;
/// The most seconds that a row counts for. An epoch that takes more for each of its rows has too few to tell what they cost.
const MAX_SECONDS_PER_ROW: f64 = 1e-3;
/// The part of an epoch's time, up to [`DATA_EPOCH_TIME`], that is put down to its rows whatever the samples say. It bounds how
/// far noise can raise a quota.
const MIN_VARIABLE_SHARE: f64 = 2.0 / 3.0;
/// A backpressured table has one part in this many of its quota, or of the rows that backpressured it if that is less.
const BACKPRESSURED_DIVISOR: u64 = 4;
/// What the readers of a smaller write take is mostly their fixed cost.
const MIN_LARGE_WRITE_ROWS: u64 = 10_000;
/// Views that catch up get about one part in this many of a full worker's time. So as small a part of a table's readers needs no backpressure.
const CATCH_UP_PART: usize = 10;

/// What one worker may let into a data epoch, for one table.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Quota {
    /// The rows of all its writes together.
    pub rows: u64,
    /// The most rows that its steady producers may bring instead.
    pub steady_rows: u64,
    /// The part of a whole data epoch that each of those is expected to take.
    pub share_per_row: f64,
    /// Whether the table's readers trail from a bulk change. A write of more `rows` must then wait for them.
    pub is_backpressured: bool,
}

/// What one queue has put into an epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Demand {
    pub table: RelationId,
    pub rows: u64,
    /// The rows of its largest write.
    pub largest: u64,
}

/// What one epoch's rows of one table took.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    /// On all workers.
    pub rows: u64,
    pub time: Duration,
    /// That of all tables together.
    pub epoch_time: Duration,
}

/// What a worker has learned of its tables. It outlives generations, and clones share it.
#[derive(Clone, Default)]
pub struct TableCosts(Arc<Mutex<BTreeMap<RelationId, TableCost>>>);

#[derive(Clone, Copy, Default)]
struct TableCost {
    fixed: Duration,
    seconds_per_row: f64,
    /// How many views read the table when that was measured.
    readers: usize,
    /// The sample to hold against the next one that has half or twice its rows. The line through the two gives `fixed`.
    anchor: Option<Sample>,
}

impl TableCost {
    fn observe(&mut self, sample: Sample) {
        let anchor = *self.anchor.get_or_insert(sample);
        let (few, many) = if anchor.rows < sample.rows { (anchor, sample) } else { (sample, anchor) };
        if many.rows >= 2 * few.rows {
            let of_few = many.time.saturating_sub(few.time).mul_f64(few.rows as f64 / (many.rows - few.rows) as f64);
            // If the fewer rows took clearly longer, the machine's speed has changed between the two.
            if 4 * few.time <= 5 * many.time {
                self.fixed = few.time.saturating_sub(of_few);
            }
            self.anchor = Some(sample);
        } else if 8 * many.rows <= 9 * few.rows {
            // Against a time from before the machine slowed down, half the rows would seem to save nothing.
            self.anchor = Some(Sample { rows: anchor.rows, ..sample });
        }
        let least =
            sample.time.mul_f64(MIN_VARIABLE_SHARE * DATA_EPOCH_TIME.div_duration_f64(sample.epoch_time).min(1.0));
        self.seconds_per_row = sample.time.saturating_sub(self.fixed).max(least).as_secs_f64() / sample.rows as f64;
    }
}

/// One worker's quotas in one generation.
pub(crate) struct Quotas {
    costs: TableCosts,
    workers: usize,
    /// Those of all workers, if they are like this one.
    threads: usize,
    /// For each table, how many ready views read it, however indirectly.
    readers: BTreeMap<RelationId, usize>,
    /// The seconds of rows that each queue may take, and may take for steady producers.
    limit: f64,
    steady_limit: f64,
    /// The tables that are backpressured, each with the rows of the epoch that made it so.
    pub backpressured: BTreeMap<RelationId, u64>,
}

impl Quotas {
    pub fn new(costs: TableCosts, workers: usize, threads_each: usize) -> Self {
        let (threads, limit) = (workers * threads_each, fair_limit(Vec::new(), workers));
        let steady_limit = STEADY_EPOCH_TIME.as_secs_f64();
        Self { costs, workers, threads, readers: BTreeMap::new(), limit, steady_limit, backpressured: BTreeMap::new() }
    }

    pub fn pace(&self) -> Pace {
        let costs = self.costs.0.lock().iter().map(|(&table, it)| (table, (it.seconds_per_row, it.readers))).collect();
        Pace { limit: self.limit, costs }
    }

    /// Goes on at the last generation's `pace`, but for the costs that this worker has measured itself.
    pub fn resume(&mut self, pace: &Pace) {
        self.limit = self.limit.max(pace.limit);
        for (&table, &(seconds_per_row, readers)) in &pace.costs {
            self.costs.0.lock().entry(table).or_insert(TableCost { seconds_per_row, readers, ..TableCost::default() });
        }
    }

    /// Takes all tables that there are, with the number of views that read each.
    pub fn set_readers(&mut self, readers: BTreeMap<RelationId, usize>) {
        self.costs.0.lock().retain(|table, _| readers.contains_key(table));
        self.readers = readers;
    }

    /// The tables to which these demands make bulk changes.
    pub fn bulk_changes(&self, demands: &[Demand]) -> BTreeSet<RelationId> {
        let is_bulk = |it: &&Demand| self.seconds(it.table, it.largest) > MAX_WRITE_TIME.as_secs_f64();
        demands.iter().filter(is_bulk).map(|it| it.table).collect()
    }

    /// The same, and those with a large write that is nearly all of its epoch, whatever that is expected to cost: if it takes its readers
    /// longer than a data epoch, then it is a bulk change.
    pub fn large_writes(&self, demands: &[Demand]) -> BTreeSet<RelationId> {
        let least = MIN_LARGE_WRITE_ROWS.max(demands.iter().map(|it| it.rows).sum::<u64>() / 10 * 9);
        let large = demands.iter().filter(|it| it.largest >= least).map(|it| it.table);
        large.chain(self.bulk_changes(demands)).collect()
    }

    /// The tables that were given more than an epoch could take. `stopped` names a table once for each reader that was stopped for its
    /// changes. If those are only a few, and no write was large, holding the table back would make all its other readers late for them.
    pub fn cut_short(&self, stopped: impl Iterator<Item = RelationId>, demands: &[Demand]) -> BTreeSet<RelationId> {
        let mut counts = BTreeMap::<_, usize>::new();
        stopped.for_each(|table| *counts.entry(table).or_default() += 1);
        counts.retain(|table, count| {
            *count * CATCH_UP_PART >= self.readers.get(table).copied().unwrap_or(0)
                || self.large_writes(demands).contains(table)
        });
        counts.into_keys().collect()
    }

    /// Learns from a table's part in an epoch, which this many of its readers were `absent` from. If readers were stopped for
    /// its changes, it `is_cut_short`, and would have taken longer.
    pub fn observe(&mut self, table: RelationId, sample: Sample, absent: usize, is_cut_short: bool) {
        // The readers that a backpressured table lacks are to come back.
        if sample.rows == 0 || self.backpressured.contains_key(&table) {
            return;
        }
        let (expected, mut costs) = (self.seconds(table, 1), self.costs.0.lock());
        let cost = costs.entry(table).or_default();
        cost.readers = self.readers.get(&table).map_or(0, |readers| readers.saturating_sub(absent));
        match is_cut_short {
            true => cost.seconds_per_row = expected.max(2.0 * sample.time.as_secs_f64() / sample.rows as f64),
            false => cost.observe(sample),
        }
    }

    /// Has no later sample held against an earlier one, as other views run now. Twice the rows in the same time would pass for a fixed cost.
    pub fn forget_samples(&mut self) {
        self.costs.0.lock().values_mut().for_each(|cost| cost.anchor = None);
    }

    /// Shares out the next data epoch by the demands of the last, which `took` so long.
    pub fn share_out(&mut self, demands: &[Demand], took: Duration) {
        let taken = Vec::from_iter(demands.iter().map(|it| self.seconds(it.table, it.rows)));
        let (all, largest) = (taken.iter().sum::<f64>(), taken.iter().copied().fold(0.0, f64::max));
        let fixed = (took.as_secs_f64() - all).max(0.0);
        let time = (STEADY_EPOCH_TIME.as_secs_f64() - fixed).max(DATA_EPOCH_TIME.as_secs_f64());
        // If all fitted, all may grow alike.
        let grown = if all > 0.0 { time * largest / all } else { time };
        self.steady_limit = equal_share(taken.clone(), time).unwrap_or(grown);
        self.limit = fair_limit(taken, self.workers);
    }

    pub fn by_table(&self) -> BTreeMap<RelationId, Quota> {
        let quota = |&table| {
            let (whole, too_many) = ((self.limit / self.seconds(table, 1)) as u64, self.backpressured.get(&table));
            let rows = too_many.map_or(whole, |rows| whole.min(rows / self.workers as u64) / BACKPRESSURED_DIVISOR);
            let share_per_row = self.seconds(table, 1) / DATA_EPOCH_TIME.as_secs_f64();
            let steady_rows = too_many.map_or((self.steady_limit / self.seconds(table, 1)) as u64, |_| 0);
            (table, Quota { rows: rows.max(1), steady_rows, share_per_row, is_backpressured: too_many.is_some() })
        };
        self.readers.keys().map(quota).collect()
    }

    /// What this many rows are expected to add to an epoch.
    fn seconds(&self, table: RelationId, rows: u64) -> f64 {
        let (cost, readers) =
            (self.costs.0.lock().get(&table).copied(), self.readers.get(&table).copied().unwrap_or(0));
        let (measured, unmeasured) =
            cost.map_or((0.0, readers + 1), |it| (it.seconds_per_row, readers.saturating_sub(it.readers)));
        let per_row = measured + UNMEASURED_SECONDS_PER_ROW * unmeasured as f64 / self.threads as f64;
        per_row.min(MAX_SECONDS_PER_ROW) * rows as f64
    }
}

/// The seconds to which the largest queues must be held for all to fit in so much `time`, unless what they have `taken` fits.
fn equal_share(mut taken: Vec<f64>, mut time: f64) -> Option<f64> {
    taken.sort_by(f64::total_cmp);
    for (smaller, &seconds) in taken.iter().enumerate() {
        let equal_share = time / (taken.len() - smaller) as f64;
        if seconds > equal_share {
            return Some(equal_share);
        }
        time -= seconds;
    }
    None
}

/// The seconds that each queue may take in a data epoch, given those that each took in the last.
fn fair_limit(taken: Vec<f64>, workers: usize) -> f64 {
    if let Some(limit) = equal_share(taken.clone(), DATA_EPOCH_TIME.as_secs_f64()) {
        return limit;
    }
    let left = DATA_EPOCH_TIME.as_secs_f64() - taken.iter().sum::<f64>();
    let largest = taken.iter().copied().fold(0.0, f64::max);
    // The time that is left is for the large queues to grow into. A flood may also begin on all workers at once.
    let large = taken.iter().filter(|&&seconds| 2.0 * seconds >= largest).count().max(1);
    (largest + left / large as f64).min((2.0 * largest).max(DATA_EPOCH_TIME.as_secs_f64() / workers as f64))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: RelationId = RelationId(100);

    fn quotas(readers: usize) -> Quotas {
        let mut quotas = Quotas::new(TableCosts::default(), 1, 1);
        quotas.set_readers([(TABLE, readers)].into());
        quotas
    }

    /// Runs a data epoch of `rows` that takes `fixed` seconds and 10 µs for each. Returns the quota after it.
    fn take_in(quotas: &mut Quotas, rows: u64, fixed: f64) -> u64 {
        let time = Duration::from_secs_f64(fixed + 1e-5 * rows as f64);
        quotas.observe(TABLE, Sample { rows, time, epoch_time: time }, 0, false);
        quotas.share_out(&[Demand { table: TABLE, rows, largest: 1 }], time);
        quotas.by_table()[&TABLE].rows
    }

    #[test]
    fn a_flood_comes_to_take_the_time_of_a_data_epoch_whatever_the_fixed_cost() {
        for fixed in [0.0, 0.5, 3.0] {
            for first in [10, 5_000_000] {
                let mut quotas = quotas(1);
                let rows = (0..30).fold(first, |rows, _| take_in(&mut quotas, rows, fixed));
                assert!((99_334..100_667).contains(&rows), "{rows} rows after {first}, with {fixed} s fixed");
            }
        }
    }

    /// The seconds that each of twenty data epochs of a flood takes, if that many times as long as on a machine at full speed.
    /// Each is filled as the one before it begins.
    fn flood(stretch: impl Fn(usize) -> f64) -> Vec<f64> {
        let mut quotas = quotas(1);
        let mut filled = vec![30_000; 2];
        let run = |data_epoch| {
            let seconds = 1e-5 * filled[data_epoch] as f64;
            filled.push(take_in(&mut quotas, filled[data_epoch], seconds * (stretch(data_epoch) - 1.0)));
            seconds * stretch(data_epoch)
        };
        (0..20).map(run).collect()
    }

    #[test]
    fn two_data_epochs_of_a_flood_leave_time_for_an_upload_although_the_speed_of_the_machine_changes() {
        let halved = flood(|data_epoch| if data_epoch < 10 { 1.0 } else { 2.1 });
        // Slow first data epochs pass for a fixed cost, which makes all later ones longer.
        let slow_fast_slow = flood(|data_epoch| if (2..10).contains(&data_epoch) { 1.0 } else { 1.6 });
        for seconds in [halved, slow_fast_slow] {
            assert!(seconds.windows(2).all(|pair| pair[0] + pair[1] < 4.3), "{seconds:.1?}");
        }
    }

    #[test]
    fn the_fixed_costs_of_several_tables_do_not_add_up_to_shrink_their_quotas() {
        let (mut quotas, tables, mut rows) = (quotas(0), [0, 1, 2].map(RelationId), 10);
        quotas.set_readers(tables.map(|table| (table, 0)).into());
        for _ in 0..40 {
            let time = Duration::from_secs_f64(1.0 + 1e-5 * rows as f64);
            tables.iter().for_each(|&it| quotas.observe(it, Sample { rows, time, epoch_time: 3 * time }, 0, false));
            quotas.share_out(&tables.map(|table| Demand { table, rows, largest: 1 }), 3 * time);
            rows = quotas.by_table()[&tables[0]].rows;
        }
        assert!((32_700..34_000).contains(&rows), "{rows}");
    }

    #[test]
    fn one_long_epoch_shrinks_a_quota_for_a_few_data_epochs_and_never_lets_them_run_away() {
        let mut quotas = quotas(1);
        take_in(&mut quotas, 1000, 0.0);
        take_in(&mut quotas, 100_000, 0.0);
        let mut rows = vec![take_in(&mut quotas, 100_000, 60.0)];
        (0..8).for_each(|data_epoch| rows.push(take_in(&mut quotas, rows[data_epoch], 0.0)));
        assert!(rows[8] > 93_500 && rows.iter().all(|&rows| rows < 153_000), "{rows:?}");
    }

    #[test]
    fn a_newcomer_among_many_workers_lets_in_as_much_as_the_last_generation_did() {
        let [mut old, mut new] = [(); 2].map(|()| Quotas::new(TableCosts::default(), 100, 1));
        [&mut old, &mut new].into_iter().for_each(|quotas| quotas.set_readers([(TABLE, 900)].into()));
        let rows = take_in(&mut old, 30_000, 0.0);
        assert!(new.by_table()[&TABLE].rows < rows / 100);
        new.resume(&old.pace());
        assert_eq!(new.by_table()[&TABLE].rows, rows);
    }

    #[test]
    fn a_backpressured_table_has_no_capacity_for_another_such_write_however_quick_that_was() {
        let mut quotas = quotas(1);
        take_in(&mut quotas, 1000, 0.0);
        quotas.backpressured.insert(TABLE, 1000);
        assert!(matches!(quotas.by_table()[&TABLE], Quota { rows: 250, steady_rows: 0, is_backpressured: true, .. }));
    }

    #[test]
    fn a_few_stopped_readers_of_many_hold_their_table_back_only_after_a_large_write() {
        let mut quotas = quotas(900);
        take_in(&mut quotas, 100_000, 0.0);
        let is_cut_short = |stopped, largest| {
            let demands = [Demand { table: TABLE, rows: 50_000, largest }];
            quotas.cut_short(std::iter::repeat_n(TABLE, stopped), &demands).contains(&TABLE)
        };
        assert_eq!([is_cut_short(37, 1000), is_cut_short(300, 1000), is_cut_short(1, 50_000)], [false, true, true]);
    }

    #[test]
    fn floods_share_equally_what_the_other_queues_leave() {
        assert_eq!(fair_limit(vec![9.0, 0.25], 1), 0.75);
        assert_eq!(fair_limit(vec![0.75, 0.25, 0.5], 1), 0.375);
        assert_eq!(fair_limit(vec![0.25, 0.25, 0.125], 1), 0.25 + 0.375 / 3.0, "a load that fits is not held back");
        assert_eq!(fair_limit(Vec::new(), 4), 0.25);
        assert_eq!(fair_limit(vec![0.25], 4), 0.5);
    }

    #[test]
    fn new_views_count_before_they_are_measured_and_only_a_single_write_is_a_bulk_change() {
        let mut quotas = quotas(0);
        let demand = |largest| [Demand { table: TABLE, rows: 1_000_000, largest }];
        take_in(&mut quotas, 100_000, 0.0);
        assert!(quotas.bulk_changes(&demand(100_000)).is_empty());
        quotas.set_readers([(TABLE, 20)].into());
        assert_eq!(quotas.bulk_changes(&demand(100_000)), [TABLE].into());
        assert!(quotas.bulk_changes(&demand(10_000)).is_empty());
    }
}
