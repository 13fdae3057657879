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

use std::collections::BTreeMap;
use std::time::Duration;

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

#[derive(Default)]
pub(crate) struct Stragglers {
    records: BTreeMap<String, Record>,
}

struct Record {
    weight: Weight,
    /// Its slow commits in a row: the slowness of each, and the weight that would have made its time the median.
    slow_commits: Vec<(f64, f64)>,
    probation: Duration,
    /// Its commits in a row with time to spare: when each was, and the weight that it has shown the worker to be fit for.
    quick_commits: Vec<(Duration, f64)>,
    /// When it last got weight back, unless it has lost some since.
    restored_at: Option<Duration>,
}

/// A change of one worker's weight.
#[derive(Debug, PartialEq)]
pub(crate) enum Reweighing {
    /// It is a straggler, which this tells the operator.
    Lowered(String),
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
        *record = Record { weight, probation: record.probation, ..Record::default() };
    }

    pub(super) fn forget(&mut self, name: &str) {
        self.records.remove(name);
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
        let is_at_full_speed = |worker: &usize| self.weight(names[*worker]) == FULL_WEIGHT && shares[*worker] > 0;
        let at_full_speed = Vec::from_iter((0..names.len()).filter(is_at_full_speed));
        if at_full_speed.is_empty() {
            // Those that they were slower than have gone.
            self.records.clear();
            return vec![Reweighing::Raised];
        }
        let mut timed = Vec::from_iter(at_full_speed.into_iter().filter_map(|it| Some((times[it]?, shares[it]))));
        timed.sort();
        let Some(&(median, its_share)) = timed.get(timed.len().saturating_sub(1) / 2) else { return Vec::new() };
        let mut changes = Vec::new();
        for (((&name, &time), share), &excused) in names.iter().zip(times).zip(shares).zip(excused) {
            let Some(time) = time else {
                self.records.entry(name.to_owned()).and_modify(|record| record.slow_commits.clear());
                continue;
            };
            let weight_for = |partitions: f64| partitions.max(1.0) * FULL_WEIGHT as f64 / its_share as f64;
            let fit_to_take =
                |allowed: Duration, time| weight_for(share.max(1) as f64 * allowed.div_duration_f64(time));
            if time > limit(median) {
                let record = self.records.entry(name.to_owned()).or_default();
                if record.was_slow(now, SLOWNESS * time.div_duration_f64(limit(median)), fit_to_take(median, time)) {
                    let weight = record.weight;
                    changes.push(Reweighing::Lowered(format!(
                        "{name} takes {time:.1?} for a commit where others take {median:.1?}, and keeps {weight}% of a share"
                    )));
                }
            } else if let Some(record) = self.records.get_mut(name) {
                let weight = fit_to_take(limit(median).mul_f64(TARGET), time + excused);
                changes.extend(record.kept_up(now, weight).then_some(Reweighing::Raised));
            }
        }
        changes
    }
}

impl Default for Record {
    fn default() -> Self {
        Self {
            weight: FULL_WEIGHT,
            slow_commits: Vec::new(),
            probation: MIN_PROBATION,
            quick_commits: Vec::new(),
            restored_at: None,
        }
    }
}

impl Record {
    /// Notes a slow commit, which shows the worker to be fit for `weight`. Returns whether its own is lowered.
    fn was_slow(&mut self, now: Duration, slowness: f64, weight: f64) -> bool {
        self.quick_commits.clear();
        self.slow_commits.push((slowness, weight));
        if self.slow_commits.len() < 2 || self.slow_commits.iter().map(|it| it.0).product::<f64>() < EVIDENCE {
            return false;
        }
        let weight = self.slow_commits.drain(..).map(|(_, weight)| weight).fold(MIN_WEIGHT as f64, f64::max);
        if weight * MIN_STEP > self.weight as f64 {
            return false;
        }
        if let Some(then) = self.restored_at.take() {
            let is_relapse = now < then + MAX_PROBATION;
            self.probation = if is_relapse { MAX_PROBATION.min(2 * self.probation) } else { MIN_PROBATION };
        }
        self.weight = weight as Weight;
        true
    }

    /// The same for any other commit. Returns whether its weight is raised.
    fn kept_up(&mut self, now: Duration, weight: f64) -> bool {
        self.slow_commits.clear();
        let weight = if weight * MIN_STEP < FULL_WEIGHT as f64 { weight } else { FULL_WEIGHT as f64 };
        if self.weight == FULL_WEIGHT || weight < (self.weight as f64 * MIN_STEP).min(FULL_WEIGHT as f64) {
            self.quick_commits.clear();
            return false;
        }
        self.quick_commits.push((now, weight));
        let is_due = now >= self.quick_commits[0].0 + self.probation;
        if is_due {
            let mut weights = Vec::from_iter(self.quick_commits.drain(..).map(|(_, weight)| weight as Weight));
            weights.sort();
            (self.weight, self.restored_at) = (weights[(weights.len() - 1) / 2], Some(now));
        }
        is_due
    }
}
