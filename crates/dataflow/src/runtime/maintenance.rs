//! What a new view would add to the epochs: the share of this worker's threads that its *maintenance* takes.
//!
//! Nothing is predicted from its plan. Once it is scanned, its catching up is the very work that epochs would do. So a
//! sample is the time of a catch-up, for each change that it took in, times the rate at which its tables change.
//!
//! A quick sample takes whatever changes come next. That overstates a view with a high fixed cost, which a busy cluster
//! pays only every two seconds. So unless it proves cheap, the view then lets that many changes gather, for a full sample.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use seamline_core::{Epoch, RelationId};

/// A table changes steadily if it has in each of the last two spans of this length. Data epochs come more often.
const SPAN: Duration = Duration::from_millis(2500);
/// A rate is measured between two data epochs that are at least this far apart.
const RATE_SPAN: Duration = Duration::from_millis(750);
/// With fewer changes a second on a worker, a view is not measured. One that is costly even so overruns its budget.
const MIN_RATE: f64 = 250.0;
/// The most that a quick sample may find, for no full one to follow.
const CHEAP: f64 = 0.05;
/// A full sample has the changes of at least this many seconds: one data epoch of a busy cluster, or two of one at ease.
const FULL_SECONDS: f64 = 1.5;
/// How long a full sample stands. Meanwhile the view keeps up as closely as it can.
const VALIDITY: Duration = Duration::from_secs(8);

/// The latest changes to this worker's part of each table: when, and how many.
#[derive(Default)]
pub(crate) struct Traffic {
    by_table: BTreeMap<RelationId, VecDeque<(Duration, u64)>>,
    /// Those of the last epoch.
    latest: BTreeMap<RelationId, u64>,
    /// The times of the latest data epochs, back to the last that is a [`RATE_SPAN`] before the newest.
    data_epochs: VecDeque<Duration>,
    now: Duration,
}

impl Traffic {
    /// Notes an epoch's `changes`. It is `now` by the barriers' clock.
    pub fn record(&mut self, now: Duration, is_data_epoch: bool, changes: BTreeMap<RelationId, u64>) {
        if is_data_epoch {
            self.data_epochs.push_back(now);
            self.data_epochs.drain(..self.data_epochs.partition_point(|&at| at + RATE_SPAN <= now).saturating_sub(1));
        }
        for (&table, &count) in changes.iter().filter(|(_, count)| **count > 0) {
            self.by_table.entry(table).or_default().push_back((now, count));
        }
        self.by_table.retain(|_, epochs| {
            epochs.drain(..epochs.partition_point(|(at, _)| *at + 2 * SPAN < now));
            !epochs.is_empty()
        });
        (self.latest, self.now) = (changes, now);
    }

    /// The changes a second to a table, if they are steady.
    fn rate(&self, table: RelationId) -> Option<f64> {
        let epochs = self.by_table.get(&table)?;
        let (&(first, _), &(last, _)) = (epochs.front()?, epochs.back()?);
        // Only the latest data epochs count, so a bulk load that has ended is soon forgotten.
        let (&since, &until) = (self.data_epochs.front()?, self.data_epochs.back()?);
        let count: u64 = epochs.iter().filter(|(at, _)| since < *at && *at <= until).map(|(_, count)| count).sum();
        (first + SPAN < self.now && self.now <= last + SPAN)
            .then(|| count as f64 / (until - since).max(RATE_SPAN).as_secs_f64())
    }
}

/// One view's samples.
#[derive(Default)]
pub(crate) struct Maintenance {
    /// What the last sample found, or 0 while its tables are quiet.
    pub share: Option<f64>,
    /// The processor time of the steps that have finished since the sample's changes were all there.
    pub time: Duration,
    /// The changes that have come since the sample began.
    changes: u64,
    wants_full: bool,
    phase: Phase,
}

#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Idle,
    /// It is catching up on what came before the sample, through this epoch.
    Clearing(Epoch),
    /// It waits for the sample's changes.
    Gathering,
    /// It is catching up on so many changes, through this epoch.
    Timing(Epoch, u64),
    /// The next sample begins at this time, or once the rate of changes is under half of this one.
    Resting(Duration, f64),
}

impl Maintenance {
    /// Moves on at the end of the epoch `sealed`, for a view over these `tables` whose last stage is scanned.
    pub fn observe(
        &mut self,
        (traffic, tables): (&Traffic, &BTreeSet<RelationId>),
        sealed: Epoch,
        threads: usize,
        has_stepped_through: impl Fn(Epoch) -> bool,
    ) {
        let rate: f64 = tables.iter().filter_map(|&table| traffic.rate(table)).sum();
        if rate < MIN_RATE {
            return *self = Self { share: Some(0.0), ..Self::default() };
        }
        self.changes += tables.iter().filter_map(|table| traffic.latest.get(table)).sum::<u64>();
        loop {
            self.phase = match self.phase {
                Phase::Idle => {
                    (self.changes, self.share) = (0, self.share.filter(|_| self.wants_full));
                    Phase::Clearing(sealed)
                }
                Phase::Clearing(epoch) if has_stepped_through(epoch) => {
                    self.time = Duration::ZERO;
                    Phase::Gathering
                }
                Phase::Gathering if self.changes as f64 > f64::from(self.wants_full) * FULL_SECONDS * rate => {
                    Phase::Timing(sealed, std::mem::take(&mut self.changes))
                }
                Phase::Timing(epoch, changes) if has_stepped_through(epoch) => {
                    let share = self.time.as_secs_f64() / changes as f64 * rate / threads as f64;
                    self.share = Some(share);
                    let was_full = std::mem::replace(&mut self.wants_full, share > CHEAP);
                    if was_full && self.wants_full {
                        Phase::Resting(traffic.now + VALIDITY, rate)
                    } else {
                        Phase::Clearing(epoch)
                    }
                }
                Phase::Resting(until, sampled) if traffic.now >= until || rate < sampled / 2.0 => Phase::Idle,
                _ => return,
            }
        }
    }

    /// Whether the view is to put off catching up, for a full sample.
    pub fn is_gathering(&self) -> bool {
        self.wants_full && matches!(self.phase, Phase::Gathering)
    }

    /// The epoch that its steps must reach for its first sample to end, if that is under way.
    pub fn awaited(&self) -> Option<Epoch> {
        if let (None, Phase::Timing(epoch, _)) = (self.share, self.phase) { Some(epoch) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: RelationId = RelationId(2);

    /// What is reported each second of a view that is scanned after 6 s, and whose catch-ups on one thread take so many
    /// milliseconds, and a microsecond for each change. Each second has an epoch with `changes`, and one with none.
    fn shares(fixed: u64, changes: impl Fn(u64) -> u64) -> Vec<Option<u32>> {
        let (mut traffic, mut view) = (Traffic::default(), Maintenance::default());
        let (mut reached, mut waiting, mut shares) = (Epoch(0), 0, Vec::new());
        for epoch in 0..24 {
            let count = if epoch % 2 == 0 { changes(epoch / 2) } else { 0 };
            traffic.record(Duration::from_millis(500 * epoch), epoch % 2 == 0, [(TABLE, count)].into());
            waiting += count;
            if epoch >= 12 {
                view.observe((&traffic, &[TABLE].into()), Epoch(epoch), 1, |it| it <= reached || waiting == 0);
                shares.extend((epoch % 2 == 1).then_some(view.share.map(|it| (it * 100.0).round() as u32)));
            }
            if waiting > 0 && !view.is_gathering() {
                view.time += Duration::from_micros(1000 * fixed + std::mem::take(&mut waiting));
                reached = Epoch(epoch);
            }
        }
        shares
    }

    #[test]
    fn a_view_is_measured_on_the_first_changes_after_its_scan() {
        assert_eq!(shares(0, |_| 120_000)[..4], [None, Some(12), Some(12), Some(12)]);
    }

    #[test]
    fn a_fixed_cost_counts_once_in_two_seconds() {
        assert_eq!(shares(900, |_| 1000)[..4], [None, Some(90), Some(90), Some(45)]);
    }

    #[test]
    fn a_sample_from_a_bulk_load_does_not_outlast_it() {
        let shares = shares(0, |second| if second < 8 { 900_000 } else { 1000 });
        assert_eq!((shares[1], shares[5]), (Some(90), Some(0)));
    }

    #[test]
    fn no_view_waits_for_changes_that_are_few_or_have_only_just_begun_or_have_ended() {
        assert_eq!(shares(900, |_| 10)[0], Some(0));
        assert_eq!(shares(900, |second| if second == 6 { 1_000_000 } else { 0 }), [Some(0); 6]);
        assert_eq!(shares(900, |second| if second < 4 { 1_000_000 } else { 0 })[0], Some(0));
    }
}
