//! The one rule for a worker that passes its [probes](super::health), but is so slow that it endangers the views' freshness.
//!
//! > A worker is left out only while commits wait for it alone, and only to warm second homes, unless commits have stopped. It goes at once if it is known to be
//! > slower for the same work. Otherwise it goes once commits have been late for ten seconds, and only one worker in five minutes does.
//!
//! [Starvation](super::starvation) shows a slow machine for certain. Times can't always tell one from a worker with costly rows, whose load
//! would only move to a neighbour. So they count only when the promise is broken already, and their mistakes can't spread. They are
//! those of whole commits, so no large write is cut short. [Narrow links](super::narrow_links) and [slow uploads](super::slow_uploads),
//! which may let no epoch end, are judged within one. See `journal/slow-workers.md`.

use std::time::Duration;

use seamline_core::EpochReport;

use super::stall::NOTABLE_WAIT;
use crate::LinkId;
use crate::message::StoreWait;

/// How long one worker must have made commits late, from the end of the first of them.
const LATE_FOR: Duration = Duration::from_secs(10);
/// The fewest late commits that count. One or two may be large writes.
const MIN_LATE_COMMITS: u32 = 3;
/// A worker is the cause if all others have waited for it for one part in this many of the time.
const CAUSE_PART: u32 = 3;
/// How long after one worker has gone for slowness another may.
const BETWEEN_EVICTIONS: Duration = Duration::from_secs(300);
/// How many times the median worker's latency to the store any worker may have by chance.
const LATENCY_SPREAD: f64 = 1.5;

/// One member's part in a commit.
#[derive(Clone, Copy, Default)]
pub(crate) struct Part {
    /// Its epochs, less their waits for peers, and its upload.
    pub(crate) time: Duration,
    pub(crate) store_wait: StoreWait,
    /// The part of that time that it has computed for, and the rows that its flows have read.
    processor_time: Duration,
    flow_rows: u64,
    /// Whether its requests to the store have been failing, which is for the probes to judge.
    is_retrying: bool,
}

impl Part {
    pub(crate) fn add_epoch(&mut self, report: &EpochReport) {
        self.time += report.busy_time;
        self.processor_time += report.processor_time.min(report.busy_time);
        self.flow_rows += report.flow_rows;
        self.is_retrying |= report.is_retrying;
    }
}

/// How long a commit has taken, as of its proposal.
pub(crate) struct Timing {
    /// Whether views were late by then.
    pub(crate) is_late: bool,
    /// The time since the last proposal, or else since the generation started.
    pub(crate) gap: Duration,
    pub(crate) parts: Vec<(LinkId, Part)>,
}

/// Late commits in which the same member was the slowest. It outlasts a generation unless partitions move, as a slow worker's
/// epochs may be given up.
struct Spell {
    worker: LinkId,
    commit_count: u32,
    /// The gaps of all commits from the first of them to the last, and of those since.
    length: Duration,
    on_time_for: Duration,
    /// By how much it has taken longer than the next slowest, in all commits after the first.
    excess: Duration,
    /// The same in the first commit, and in the worst.
    first_excess: Duration,
    worst_excess: Duration,
}

impl Spell {
    fn has_lasted(&self) -> bool {
        self.length >= LATE_FOR && self.commit_count >= MIN_LATE_COMMITS
    }

    /// The worst commit doesn't count. While a bulk load makes all commits late, one slow request would otherwise be enough.
    fn is_its_fault(&self) -> bool {
        (self.first_excess + self.excess - self.worst_excess) * CAUSE_PART >= self.length
    }
}

#[derive(Default)]
pub(crate) struct Slowness {
    spell: Option<Spell>,
    /// The member that the last commit has waited for alone, if that took long, late or not.
    awaited: Option<LinkId>,
    /// When a worker last went for slowness.
    evicted_at: Option<Duration>,
    /// Its name, unless another has been the cause since. Its return is a trial, so it may go again.
    on_trial: Option<String>,
}

impl Slowness {
    /// Takes the timing of a commit that has just been proposed.
    pub(crate) fn observe(&mut self, Timing { is_late, gap, parts }: Timing) {
        self.awaited = None;
        let Some((worker, excess)) = slowest(&parts) else { return };
        let time = parts.iter().map(|(_, part)| part.time).max().unwrap_or_default();
        self.awaited = (time >= NOTABLE_WAIT && excess * CAUSE_PART >= time).then_some(worker);
        self.spell.take_if(|spell| if is_late { spell.worker != worker } else { spell.on_time_for + gap >= LATE_FOR });
        if let Some(spell) = &mut self.spell {
            spell.excess += if spell.worker == worker { excess } else { Duration::ZERO };
            spell.on_time_for += gap;
            if spell.worker == worker {
                spell.worst_excess = excess.max(spell.worst_excess);
            }
            if is_late {
                spell.length += std::mem::take(&mut spell.on_time_for);
                spell.commit_count += 1;
            }
        }
        self.spell.take_if(|spell| spell.has_lasted() && !spell.is_its_fault());
        if is_late && self.spell.is_none() {
            let [first_excess, worst_excess] = [excess; 2];
            let [length, on_time_for, excess] = [Duration::ZERO; 3];
            self.spell =
                Some(Spell { worker, commit_count: 1, length, on_time_for, excess, first_excess, worst_excess });
        }
    }

    /// The member that is the cause of lasting lateness, if one is, and why.
    pub(crate) fn cause(&self) -> Option<(LinkId, String)> {
        let &Spell { worker, length, excess, .. } =
            self.spell.as_ref().filter(|spell| spell.has_lasted() && spell.on_time_for.is_zero())?;
        Some((
            worker,
            format!("it is slow: commits are late, and have waited for it alone for {excess:.0?} of {length:.0?}"),
        ))
    }

    /// Whether the last commit has waited long for this `member` alone.
    pub(crate) fn has_awaited(&self, member: LinkId) -> bool {
        self.awaited == Some(member)
    }

    pub(crate) fn end_spell(&mut self) {
        (self.spell, self.awaited) = (None, None);
    }

    /// Notes that the worker with this `name` is the cause, and returns whether another has gone too lately for it to go.
    pub(crate) fn must_wait(&mut self, now: Duration, name: &str) -> bool {
        self.on_trial.take_if(|other| other != name);
        self.on_trial.is_none() && self.evicted_at.is_some_and(|at| now < at + BETWEEN_EVICTIONS)
    }

    /// The name of the worker that has last gone, if that was within this `span`.
    pub(crate) fn on_trial(&self, now: Duration, span: Duration) -> Option<&str> {
        self.on_trial.as_deref().filter(|_| self.evicted_at.is_some_and(|at| now < at + span))
    }

    pub(crate) fn evict(&mut self, now: Duration, name: &str) {
        *self = Self { evicted_at: Some(now), on_trial: Some(name.to_owned()), ..Self::default() };
    }
}

/// The slowest member, and by how much it has taken longer than the next. What the store would have made any worker wait for the same
/// requests doesn't count against it, so a store that is slow for all is nobody's fault. Nor does its time for the rows that it has had
/// beyond the median worker's, as the owner of a hot key does.
fn slowest(parts: &[(LinkId, Part)]) -> Option<(LinkId, Duration)> {
    let mut latencies = Vec::from_iter(parts.iter().map(|(_, part)| part.store_wait.latency));
    latencies.sort();
    let usual_latency = latencies[(parts.len() - 1) / 2].mul_f64(LATENCY_SPREAD);
    let mut rows = Vec::from_iter(parts.iter().map(|(_, part)| part.flow_rows));
    rows.sort_unstable();
    let usual_rows = rows[(parts.len() - 1) / 2];
    let own_time = |Part { time, store_wait, processor_time, flow_rows, is_retrying }: &Part| {
        let extra_share = flow_rows.saturating_sub(usual_rows) as f64 / (*flow_rows).max(1) as f64;
        let time = time.saturating_sub(processor_time.mul_f64(extra_share));
        let excused = store_wait.time.mul_f64(usual_latency.div_duration_f64(store_wait.latency).min(1.0));
        if *is_retrying { Duration::ZERO } else { time.saturating_sub(excused) }
    };
    let (slowest, its_part) = parts.iter().max_by_key(|(_, part)| own_time(part))?;
    let next = parts.iter().filter(|(worker, _)| worker != slowest).map(|(_, part)| own_time(part)).max()?;
    Some((*slowest, own_time(its_part) - next))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the last of three workers is found to be the cause, if it takes 4 s for so many `rows`, and the others 1 s for 100.
    fn is_the_cause(rows: u64) -> bool {
        let part = |seconds, flow_rows| {
            let time = Duration::from_secs(seconds);
            Part { time, processor_time: time, flow_rows, ..Part::default() }
        };
        let mut slowness = Slowness::default();
        for _ in 0..10 {
            let parts = (0..).map(LinkId).zip([part(1, 100), part(1, 100), part(4, rows)]).collect();
            slowness.observe(Timing { is_late: true, gap: Duration::from_secs(4), parts });
        }
        slowness.cause().is_some() || slowness.has_awaited(LinkId(2))
    }

    #[test]
    fn a_worker_that_takes_longer_for_having_more_rows_is_not_the_cause() {
        assert_eq!([100, 120, 250, 400].map(is_the_cause), [true, true, false, false]);
    }
}
