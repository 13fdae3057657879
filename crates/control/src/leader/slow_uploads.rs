//! Names the worker whose uploads are slow, for the rule about [slowness](super::slowness). An epoch that spills makes many in turn, so
//! it may never end, and then no commit shows that worker's time.
//!
//! > An upload counts against its worker only if two *witnesses* have meanwhile stored as many bytes in a third of the time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::message::{FromLeader, Probe};
use crate::{Action, LinkId};

/// How many times as long as its witnesses' an upload must take.
const MARGIN: f64 = 3.0;
/// The time that a worker's slow uploads must add up to within [`UPLOADS_COUNT_FOR`]. A single one has been hedged twice by then.
const SLOW_UPLOADS: Duration = Duration::from_millis(3250);
const UPLOADS_COUNT_FOR: Duration = Duration::from_secs(10);
/// When an outage for all ends, a real upload may end this much later than a witness's. It must be less than the half second
/// between a suspect's reports: otherwise the next never counts, and an upload of under two seconds has ended before the one after.
const UPLOAD_SKEW: Duration = Duration::from_millis(400);
const WITNESSES: usize = 2;

#[derive(Default)]
pub(crate) struct SlowUploads {
    /// Each worker's uploads that witnesses have outrun: when those were asked, and the age and bytes that each has reached.
    outrun: BTreeMap<LinkId, BTreeMap<Duration, (Duration, u64)>>,
    /// There is one at a time, as in an outage all workers' uploads are overdue.
    comparison: Option<Comparison>,
    /// They are not asked again until all have failed.
    failed_witnesses: BTreeSet<LinkId>,
}

/// Witnesses store as many bytes as a suspect has in flight.
struct Comparison {
    suspect: LinkId,
    asked_at: Duration,
    /// How many times larger the suspect's uploads are than the probe, if they are.
    scale: f64,
    awaited: Vec<LinkId>,
    /// When the last witness answered, and the longest that any took.
    answered_at: Duration,
    slowest: Duration,
}

impl SlowUploads {
    /// Forgets a worker, as it is lost or left out.
    pub(crate) fn remove(&mut self, worker: LinkId) {
        self.outrun.remove(&worker);
        self.witnessed(worker, None, Duration::ZERO);
    }

    /// Forgets a worker's slow uploads, as something other than its path holds them up.
    pub(crate) fn acquit(&mut self, worker: LinkId) {
        self.outrun.remove(&worker);
    }

    /// Notes the age of a worker's overdue upload and its bytes in flight, and asks for any probes that this calls for.
    pub(crate) fn upload_is_overdue(
        &mut self,
        now: Duration,
        worker: LinkId,
        (age, bytes): (Duration, u64),
        members: &[LinkId],
    ) -> Vec<Action> {
        match &self.comparison {
            Some(it) if !it.awaited.is_empty() || now < it.answered_at + UPLOAD_SKEW => return Vec::new(),
            Some(it) if it.suspect == worker && now < it.asked_at + age => {
                if it.slowest < UPLOADS_COUNT_FOR && age >= it.slowest.mul_f64(MARGIN * it.scale) {
                    let uploads = self.outrun.entry(worker).or_default();
                    uploads.retain(|asked_at, (age, _)| now < *asked_at + *age + UPLOADS_COUNT_FOR);
                    uploads.insert(it.asked_at, (age, bytes));
                }
                // Witnesses that have failed may have met an outage, or have the same fault. So others are asked in time.
                if it.slowest < UPLOADS_COUNT_FOR || now < it.answered_at + SLOW_UPLOADS {
                    return Vec::new();
                }
            }
            // That suspect has yet to say whether its upload has outlasted the witnesses'.
            Some(it) if it.suspect != worker && now < it.answered_at + SLOW_UPLOADS => return Vec::new(),
            _ => {}
        }
        let others = Vec::from_iter(members.iter().copied().filter(|it| *it != worker));
        if others.iter().all(|other| self.failed_witnesses.contains(other)) {
            self.failed_witnesses.clear();
        }
        let awaited = others.into_iter().filter(|other| !self.failed_witnesses.contains(other)).take(WITNESSES);
        let awaited = Vec::from_iter(awaited);
        if awaited.is_empty() || !members.contains(&worker) {
            return Vec::new();
        }
        let probe_bytes = Probe::object_bytes(bytes);
        self.comparison = Some(Comparison {
            suspect: worker,
            asked_at: now,
            scale: (bytes as f64 / probe_bytes as f64).max(1.0),
            awaited: awaited.clone(),
            answered_at: now,
            slowest: Duration::ZERO,
        });
        let probe = || FromLeader::Probe(Probe::Throughput(probe_bytes), UPLOADS_COUNT_FOR);
        awaited.into_iter().map(|witness| Action::Send(vec![witness], probe())).collect()
    }

    /// Takes the time that a [`Probe::Throughput`] `took`, unless it has failed.
    pub(crate) fn witnessed(&mut self, witness: LinkId, took: Option<Duration>, now: Duration) {
        if let Some(it) = self.comparison.as_mut().filter(|it| it.awaited.contains(&witness)) {
            it.awaited.retain(|other| *other != witness);
            self.failed_witnesses.extend(took.is_none().then_some(witness));
            (it.answered_at, it.slowest) = (now, it.slowest.max(took.unwrap_or(UPLOADS_COUNT_FOR)));
        }
    }

    /// The age of a `worker`'s last upload that witnesses have outrun, and the bytes that it had in flight.
    pub(crate) fn last(&self, worker: LinkId) -> (Duration, u64) {
        self.outrun.get(&worker).and_then(|uploads| uploads.values().last().copied()).unwrap_or_default()
    }

    /// The one of the `members` whose uploads are slow, `min_count` of them at least, and why.
    pub(crate) fn find(&self, now: Duration, members: &[LinkId], min_count: usize) -> Option<(LinkId, String)> {
        let (worker, _) = self.outrun.iter().find(|(worker, uploads)| {
            let recent = uploads.iter().filter(|(asked_at, (age, _))| now < **asked_at + *age + UPLOADS_COUNT_FOR);
            members.contains(worker)
                && recent.clone().count() >= min_count
                && recent.map(|(_, (age, _))| *age).sum::<Duration>() >= SLOW_UPLOADS
        })?;
        Some((*worker, "its uploads to the store take far longer than the others' of the same size".into()))
    }
}
