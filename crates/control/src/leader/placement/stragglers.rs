//! Epochs run in lockstep, so one slow worker, a *straggler*, makes every view late. It is given a lower *weight*, and with that
//! a smaller share of the partitions, until it has time to spare again.
//!
//! A worker's *time* is what it takes for a commit: its epochs, less their waits for peers, and its upload. A straggler's is over
//! a [`limit`] in commit after commit, be that for its machine or for its partitions. One whose machine is shown to be at fault is
//! [left out](crate::leader::fail_slow) instead.
//!
//! **Why shares don't go back and forth.** A worker's time grows at most in proportion to its share, as some of it is fixed. Weight
//! is given back only as far as that proportion leaves the time at [`TARGET`] of the limit. So at a steady speed nobody becomes a
//! straggler twice. One whose speed does change waits twice as long for its weight each time.
//!
//! **Why a mended worker gets all of it back.** Its time is then no more than the median, which is under the target, although it may be
//! nearly all fixed. Whoever is under the target gets one [`MIN_STEP`] at least, which stays within the limit. Chance makes some commits
//! slow, but each of those takes back only its own part of the wait.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::{Incarnation, WorkerIndex};

use super::Members;
use crate::message::StoreWait;

/// A worker's due of the partitions, in percent of that of a worker at full speed.
pub(super) type Weight = usize;
pub(super) const FULL_WEIGHT: Weight = 100;
/// A straggler keeps this much, and one partition at least, by which its recovery shows.
const MIN_WEIGHT: Weight = 5;

/// A change waits for one commit and is in the next, so a shorter time than this is no threat to the five seconds.
const HARMLESS_TIME: Duration = Duration::from_millis(1750);
/// A straggler takes more than this many times the median worker's time.
const SLOWNESS: f64 = 1.5;
/// What the slowness of a straggler's commits in a row must multiply to. So it takes six that are barely slow, as chance brings a few
/// on a busy machine or store. It always takes two, as any one upload may be very slow.
const EVIDENCE: f64 = 10.0;
/// The part of the limit that a worker may come to take by getting weight back. It leaves room for a last [`MIN_STEP`].
const TARGET: f64 = 0.75;
/// The least factor of a change of weight that is worth a new generation.
const MIN_STEP: f64 = 1.25;
/// How long a straggler is watched before it gets weight back, at first and at most.
const MIN_PROBATION: Duration = Duration::from_secs(15);
const MAX_PROBATION: Duration = Duration::from_secs(16 * 60);
/// How many of a straggler's latest commits with time to spare decide its next weight.
const QUICK_COMMITS: usize = 15;
/// The part by which shares may be off while there is a straggler. It sheds partitions as in a failover, which is no more exact.
const TOLERANCE: f64 = 0.125;

#[derive(Default)]
pub(crate) struct Stragglers {
    records: BTreeMap<String, Record>,
    /// When the last commit was observed.
    observed_at: Duration,
}

struct Record {
    process: Option<Incarnation>,
    weight: Weight,
    /// Its slow commits in a row: the slowness of each, and the weight that would have made its time the median.
    slow_commits: Vec<(f64, f64)>,
    probation: Duration,
    /// The time of its commits with time to spare, less that of the others. It gets weight back when this reaches its probation.
    credit: Duration,
    /// The weight that each of its latest commits with time to spare has shown it to be fit for.
    quick_commits: Vec<f64>,
    /// When it last got weight back, unless it has lost some since.
    restored_at: Option<Duration>,
}

/// A change of one worker's weight.
#[derive(Debug, PartialEq)]
pub(crate) enum Reweighing {
    /// A proposal, for the [gate](crate::leader::gate), to give a straggler this weight.
    Lower {
        worker: WorkerIndex,
        weight: Weight,
        why: String,
    },
    Raised,
}

/// The most time that a worker may take, given the `median` worker's.
fn limit(median: Duration) -> Duration {
    median.mul_f64(SLOWNESS).max(HARMLESS_TIME)
}

/// Shortens the `times` that are above the median by what the store would have made any worker wait for the same requests. A worker
/// that merely has more of them to make is no slower, and a smaller share would not make them fewer. Returns what it took off.
pub(crate) fn excuse_store_waits(times: &mut [Option<Duration>], waits: &[StoreWait]) -> Vec<Duration> {
    let median = |mut all: Vec<Duration>| {
        all.sort();
        all.get(all.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    };
    let usual_time = median(times.iter().flatten().copied().collect());
    let usual_latency = median(waits.iter().map(|wait| wait.latency).collect()).mul_f64(SLOWNESS);
    let excuse = |(time, wait): (&mut Option<Duration>, &StoreWait)| {
        let Some(time) = time else { return Duration::ZERO };
        let excused = wait.time.mul_f64(usual_latency.div_duration_f64(wait.latency).min(1.0));
        let excused = excused.min(time.saturating_sub(usual_time));
        *time -= excused;
        excused
    };
    times.iter_mut().zip(waits).map(excuse).collect()
}

impl Stragglers {
    pub(super) fn weight(&self, name: &str) -> Weight {
        self.records.get(name).map_or(FULL_WEIGHT, |record| record.weight)
    }

    /// Why a worker has a small share, if it does: for operators.
    pub(crate) fn describe(&self, name: &str) -> Option<String> {
        let weight = self.weight(name);
        (weight < FULL_WEIGHT).then(|| format!("it is slower than the others, and is due {weight}% of a share"))
    }

    pub(crate) fn is_straggler(&self, name: &str) -> bool {
        self.weight(name) < FULL_WEIGHT
    }

    /// Gives one of the `members` the least weight that is due a partition, from which it has to earn more.
    pub(crate) fn put_on_trial(&mut self, name: &str, (members, ownership): Members) {
        let weight = (FULL_WEIGHT * members.len()).div_ceil(ownership.partition_count()).clamp(MIN_WEIGHT, FULL_WEIGHT);
        let record = self.records.entry(name.to_owned()).or_default();
        *record = Record { weight, process: record.process, probation: record.probation, ..Record::default() };
    }

    /// Notes that a worker has connected. A new process may be on another machine, so it has its whole weight; but its probation stays.
    pub(crate) fn meet(&mut self, name: &str, process: Incarnation) {
        let record = self.records.entry(name.to_owned()).or_default();
        if record.process.replace(process) != Some(process) && record.weight < FULL_WEIGHT {
            record.raise(self.observed_at, FULL_WEIGHT);
        }
    }

    /// Carries out a [`Reweighing::Lower`].
    pub(crate) fn lower(&mut self, now: Duration, name: &str, weight: Weight) {
        let record = self.records.entry(name.to_owned()).or_default();
        if let Some(then) = record.restored_at.take() {
            let is_relapse = now < then + MAX_PROBATION;
            record.probation = if is_relapse { MAX_PROBATION.min(2 * record.probation) } else { MIN_PROBATION };
        }
        *record = Record { weight, process: record.process, probation: record.probation, ..Record::default() };
    }

    /// Whether each worker's share is within one partition of its due.
    pub(super) fn is_balanced(&self, members: Members) -> bool {
        let weights = Vec::from_iter(members.0.iter().map(|name| self.weight(name)));
        let (partitions, total_weight) = (members.1.partition_count(), weights.iter().sum::<Weight>());
        let tolerance = if total_weight < FULL_WEIGHT * weights.len() { TOLERANCE } else { 0.0 };
        super::shares(members).into_iter().zip(weights).all(|(share, weight)| {
            let due = (partitions * weight) as f64 / total_weight as f64;
            (share as f64 - due).abs() < 1.0 + due * tolerance && (share > 0 || due < 1.0)
        })
    }

    /// Takes each member's time for a commit, unless that shows nothing of its speed. What has been `excused` from it
    /// costs no weight, but is no time to spare either, as it may grow with the share.
    pub(crate) fn observe(
        &mut self,
        now: Duration,
        members: Members,
        times: &[Option<Duration>],
        excused: &[Duration],
    ) -> Vec<Reweighing> {
        let (names, shares) = (members.0, super::shares(members));
        // An outage is no time in which anybody has been watched.
        let elapsed = (now - std::mem::replace(&mut self.observed_at, now)).min(crate::PROMISED_STALENESS);
        let is_at_full_speed = |worker: &usize| self.weight(names[*worker]) == FULL_WEIGHT && shares[*worker] > 0;
        let at_full_speed = Vec::from_iter((0..names.len()).filter(is_at_full_speed));
        if at_full_speed.is_empty() {
            // Those that they were slower than have gone.
            self.records.values_mut().for_each(|it| *it = Record { process: it.process, ..Record::default() });
            return vec![Reweighing::Raised];
        }
        let mut timed = Vec::from_iter(at_full_speed.into_iter().filter_map(|it| Some((times[it]?, shares[it]))));
        timed.sort();
        let Some(&(median, its_share)) = timed.get(timed.len().saturating_sub(1) / 2) else { return Vec::new() };
        let (mut changes, is_balanced) = (Vec::new(), self.is_balanced(members));
        for (worker, &name) in names.iter().enumerate() {
            let (time, share, excused) = (times[worker], shares[worker], excused[worker]);
            let Some(time) = time else {
                self.records.entry(name.to_owned()).and_modify(|record| record.slow_commits.clear());
                continue;
            };
            let weight_for = |partitions: f64| partitions.max(1.0) * FULL_WEIGHT as f64 / its_share as f64;
            let fit_to_take =
                |allowed: Duration, time| weight_for(share.max(1) as f64 * allowed.div_duration_f64(time));
            let (record, target) = (self.records.entry(name.to_owned()).or_default(), limit(median).mul_f64(TARGET));
            if time + excused > target {
                record.credit = record.credit.saturating_sub(elapsed);
            } else if record.had_time_to_spare(elapsed, fit_to_take(target, time + excused)) {
                // Until its share has followed its weight, its time says nothing of a larger one.
                let (earned, least) =
                    (record.earned_weight(), FULL_WEIGHT.min((record.weight as f64 * MIN_STEP) as Weight));
                if is_balanced || earned >= least {
                    record.raise(now, earned.max(least));
                    changes.push(Reweighing::Raised);
                }
            }
            if time <= limit(median) {
                record.slow_commits.clear();
            } else if let Some(weight) =
                record.was_slow(SLOWNESS * time.div_duration_f64(limit(median)), fit_to_take(median, time))
            {
                let why = format!("it takes {time:.1?} for a commit where others take {median:.1?}");
                changes.push(Reweighing::Lower { worker, weight, why });
            }
        }
        changes
    }
}

impl Default for Record {
    fn default() -> Self {
        Self {
            process: None,
            weight: FULL_WEIGHT,
            slow_commits: Vec::new(),
            probation: MIN_PROBATION,
            credit: Duration::ZERO,
            quick_commits: Vec::new(),
            restored_at: None,
        }
    }
}

impl Record {
    /// Notes a slow commit, which shows the worker to be fit for `weight`. Returns the weight that it should have, if that is lower.
    fn was_slow(&mut self, slowness: f64, weight: f64) -> Option<Weight> {
        self.slow_commits.push((slowness, weight));
        if self.slow_commits.len() < 2 || self.slow_commits.iter().map(|it| it.0).product::<f64>() < EVIDENCE {
            return None;
        }
        let weight = self.slow_commits.drain(..).map(|(_, weight)| weight).fold(MIN_WEIGHT as f64, f64::max);
        (weight * MIN_STEP <= self.weight as f64).then_some(weight as Weight)
    }

    /// Notes a commit under the target, the `elapsed` time after the last. Returns whether the worker has waited long enough for more
    /// weight. Only its first raise waits for the whole probation.
    fn had_time_to_spare(&mut self, elapsed: Duration, weight: f64) -> bool {
        if self.weight == FULL_WEIGHT {
            return false;
        }
        if self.quick_commits.len() == QUICK_COMMITS {
            self.quick_commits.remove(0);
        }
        // The time before its first may have been spent with another share.
        self.credit += if self.quick_commits.is_empty() { Duration::ZERO } else { elapsed };
        self.quick_commits.push(weight);
        self.credit >= if self.restored_at.is_some() { MIN_PROBATION } else { self.probation }
    }

    /// The median of the weights that it has been fit for, or all if less than a step would be left.
    fn earned_weight(&self) -> Weight {
        let mut weights = self.quick_commits.clone();
        weights.sort_by(f64::total_cmp);
        let median = weights[(weights.len() - 1) / 2];
        if median * MIN_STEP < FULL_WEIGHT as f64 { median as Weight } else { FULL_WEIGHT }
    }

    fn raise(&mut self, now: Duration, weight: Weight) {
        *self = Self {
            weight,
            process: self.process,
            probation: self.probation,
            restored_at: Some(now),
            ..Self::default()
        };
    }
}
