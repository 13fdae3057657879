//! Finds *fail-slow* workers: those that pass every [probe](super::health), but whose processor, path to the store or links to
//! peers are much slower than the others'. Much of an epoch's cost doesn't shrink with a worker's share, so such a one is left out.
//!
//! > A worker is left out only for its speed, which is its time for the same work as another's, and never for how much it has to do.
//!
//! So a hot key, a large write, or a store that is slow for all leaves nobody out. Workers send their [`Reading`]s by the clock, so a
//! verdict waits for no epoch to end.

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::Incarnation;

use crate::message::{FromLeader, Probe, Reading, Transfer};
use crate::{Action, LinkId};

/// How many times slower a worker must be for its epoch to be given up. A quicker one ends it sooner than the others could redo it.
const SEVERE: f64 = 3.0;
/// How many times quicker epochs must become without a worker, although the others then have its share to do.
const MIN_GAIN: f64 = 1.25;
/// How long a reading of pauses holds. A worker that has none sends none.
const PAUSES_HOLD: Duration = Duration::from_secs(1);

/// The time that a worker's slow uploads must add up to within [`UPLOADS_COUNT_FOR`]. A single one has been hedged twice by then.
const SLOW_UPLOADS: Duration = Duration::from_millis(3250);
const UPLOADS_COUNT_FOR: Duration = Duration::from_secs(10);
/// When an outage for all ends, a real upload may end this much later than a witness's.
const UPLOAD_SKEW: Duration = Duration::from_millis(500);
const WITNESSES: usize = 2;

/// The time that a link must have taken for one commit's frames to be suspected.
const SLOW_TRANSFER: Duration = Duration::from_secs(2);
/// A link is compared with those that have carried at least one part in this many of its bytes. It may be so many times slower than
/// they are merely because its receiver has that much more to receive, and is *narrow* if it is slower than that by [`MIN_GAIN`].
const COMPARABLE: u64 = 4;

/// A generation's members.
pub(crate) type Members<'a> = &'a [(LinkId, Incarnation)];

/// A worker that should be left out, if the [gate](super::gate) agrees.
pub(crate) struct Finding {
    pub(crate) worker: LinkId,
    /// For operators.
    pub(crate) why: String,
    /// Whether its recovery shows only in real work, so that it should come back with a small share.
    pub(crate) needs_trial: bool,
}

#[derive(Default)]
pub(crate) struct FailSlow {
    workers: BTreeMap<LinkId, Record>,
    /// What each worker has sent to each other since the last commit.
    transfers: BTreeMap<(Incarnation, Incarnation), Link>,
    /// There is one at a time, as in an outage all workers' uploads are overdue.
    comparison: Option<Comparison>,
}

#[derive(Default)]
struct Record {
    /// When it last sent [`Reading::Pauses`], and their least and most.
    pauses: Option<(Duration, f64, f64)>,
    /// Its uploads that witnesses have outrun: when those were asked, and the age that each has reached.
    slow_uploads: BTreeMap<Duration, Duration>,
}

/// The readings of one link, each with the time at which it came.
#[derive(Default)]
struct Link(Vec<(Duration, Transfer)>);

impl Link {
    fn total(&self) -> Transfer {
        let mut total = Transfer::default();
        self.0.iter().for_each(|(_, transfer)| total += *transfer);
        total
    }

    /// What it had carried by a `time`, at the rate of the reading that it spent longest on. Its mean rate would hide that it has slowed.
    fn at_its_slowest(&self, time: Duration) -> Option<Transfer> {
        let readings = self.0.iter().filter(|(at, _)| *at <= time).map(|(_, transfer)| transfer);
        let (longest, bytes) = (readings.clone().max_by_key(|it| it.time)?, readings.map(|it| it.bytes).sum());
        Some(Transfer { bytes, time: longest.time.mul_f64(bytes as f64 / longest.bytes.max(1) as f64) })
    }

    /// When the last reading began in which it was about as slow as that. It may have recovered before that reading's end.
    fn slow_until(&self) -> Option<Duration> {
        let rate = self.at_its_slowest(Duration::MAX)?.rate();
        let last = self.0.iter().rposition(|(_, transfer)| transfer.rate() <= rate * MIN_GAIN)?;
        Some(self.0[last.saturating_sub(1)].0)
    }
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

impl FailSlow {
    pub(crate) fn remove(&mut self, worker: LinkId) {
        self.workers.remove(&worker);
        self.witnessed(worker, None, Duration::ZERO);
    }

    /// Takes a worker's reading, and asks for any probes that it calls for.
    pub(crate) fn read(
        &mut self,
        now: Duration,
        (worker, process): (LinkId, Incarnation),
        reading: Reading,
        members: &[LinkId],
    ) -> Vec<Action> {
        match reading {
            Reading::Pauses { least, most } => {
                self.workers.entry(worker).or_default().pauses = Some((now, least, most))
            }
            Reading::Received(transfers) => {
                transfers
                    .into_iter()
                    .for_each(|(from, it)| self.transfers.entry((from, process)).or_default().0.push((now, it)));
            }
            Reading::Upload { age, bytes } => return self.upload_is_overdue(now, worker, (age, bytes), members),
        }
        Vec::new()
    }

    fn upload_is_overdue(
        &mut self,
        now: Duration,
        worker: LinkId,
        (age, bytes): (Duration, u64),
        members: &[LinkId],
    ) -> Vec<Action> {
        match &self.comparison {
            Some(it) if !it.awaited.is_empty() || now < it.answered_at + UPLOAD_SKEW => return Vec::new(),
            Some(it) if it.suspect == worker && now < it.asked_at + age => {
                if it.slowest < UPLOADS_COUNT_FOR && age >= it.slowest.mul_f64(SEVERE * it.scale) {
                    self.workers.entry(worker).or_default().slow_uploads.insert(it.asked_at, age);
                }
                return Vec::new();
            }
            // That suspect has yet to say whether its upload has outlasted the witnesses'.
            Some(it) if it.suspect != worker && now < it.answered_at + SLOW_UPLOADS => return Vec::new(),
            _ => {}
        }
        let awaited = Vec::from_iter(members.iter().copied().filter(|it| *it != worker).take(WITNESSES));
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
            (it.answered_at, it.slowest) = (now, it.slowest.max(took.unwrap_or(UPLOADS_COUNT_FOR)));
        }
    }

    /// Begins the count of transfers anew, as a commit has been proposed or a generation has started.
    pub(crate) fn clear_transfers(&mut self) {
        self.transfers.clear();
    }

    /// By how much a worker's slowest link has since then taken longer than any between the others.
    pub(crate) fn extra_transfer_time(&self, process: Incarnation) -> Duration {
        let longest = |is_own| {
            let links = self.transfers.iter().filter(|((from, to), _)| [from, to].contains(&&process) == is_own);
            links.map(|(_, link)| link.total().time).max().unwrap_or_default()
        };
        longest(true).saturating_sub(longest(false))
    }

    /// A member that is so slow that nobody should wait for it.
    pub(crate) fn find_severe(&mut self, now: Duration, members: Members) -> Option<Finding> {
        (self.find_paused(now, members, SEVERE))
            .or_else(|| self.find_slow_uploader(now, members))
            .or_else(|| self.find_narrow(members))
    }

    /// A member without which epochs would be quicker.
    pub(crate) fn find_mild(&self, now: Duration, members: Members) -> Option<Finding> {
        self.find_paused(now, members, MIN_GAIN * members.len() as f64 / (members.len() - 1) as f64)
    }

    /// Whether a worker that is left out would still slow the `members` down.
    pub(crate) fn is_still_paused(&self, now: Duration, worker: LinkId, members: Members) -> bool {
        self.slowness(now, worker, self.usual_pauses(now, members)) >= MIN_GAIN
    }

    /// Forgets a worker's slow uploads, as it has been left out for them.
    pub(crate) fn clear_uploads(&mut self, worker: LinkId) {
        self.workers.entry(worker).or_default().slow_uploads.clear();
    }

    fn pauses(&self, now: Duration, worker: LinkId) -> (f64, f64) {
        let pauses = self.workers.get(&worker).and_then(|record| record.pauses);
        pauses.filter(|(at, ..)| now < *at + PAUSES_HOLD).map_or((0.0, 0.0), |(_, least, most)| (least, most))
    }

    /// The most that the median member has lately been paused.
    fn usual_pauses(&self, now: Duration, members: Members) -> f64 {
        let mut all = Vec::from_iter(members.iter().map(|(member, _)| self.pauses(now, *member).1));
        all.sort_by(f64::total_cmp);
        all.get(all.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
    }

    /// How many times longer pauses make a worker take at best, than one that has the `usual` ones.
    fn slowness(&self, now: Duration, worker: LinkId, usual: f64) -> f64 {
        (1.0 - usual) / (1.0 - self.pauses(now, worker).0)
    }

    fn find_paused(&self, now: Duration, members: Members, slowness: f64) -> Option<Finding> {
        let usual = self.usual_pauses(now, members);
        let &(worker, _) = members.iter().find(|(member, _)| self.slowness(now, *member, usual) >= slowness)?;
        let why = format!("its process gets no processor for {:.0}% of the time", 100.0 * self.pauses(now, worker).0);
        Some(Finding { worker, why, needs_trial: false })
    }

    fn find_slow_uploader(&mut self, now: Duration, members: Members) -> Option<Finding> {
        members.iter().find_map(|&(worker, _)| {
            let uploads = &mut self.workers.get_mut(&worker)?.slow_uploads;
            uploads.retain(|asked_at, age| now < *asked_at + *age + UPLOADS_COUNT_FOR);
            let why = || "its uploads to the store take far longer than the others' of the same size".into();
            (uploads.values().sum::<Duration>() >= SLOW_UPLOADS).then(|| Finding {
                worker,
                why: why(),
                needs_trial: true,
            })
        })
    }

    /// A slow link has two ends. The blame goes to one of them if it has no quick link, and half of the other's are quick: among many links,
    /// some are by chance. Two workers have
    /// only its other direction to compare it with, and either may go.
    ///
    /// All workers send to a hot key's owner at once, and share its bandwidth. So an end is not to blame if its links together carry as
    /// much as most quick ones do.
    ///
    /// When all links slow down or recover, some have carried their bytes in the good time. So a link is quick only if it was so
    /// throughout, and before the slow one was last slow.
    fn find_narrow(&self, members: Members) -> Option<Finding> {
        let mut slow = self.transfers.iter().filter(|(_, link)| link.total().time >= SLOW_TRANSFER);
        slow.find_map(|(&(sender, receiver), link)| {
            let (slow, until) = (link.total(), link.slow_until()?);
            let others = self.transfers.iter().filter(|(ends, _)| **ends != (sender, receiver));
            let others = others.filter_map(|(ends, other)| Some((ends, other.at_its_slowest(until)?)));
            let comparable = Vec::from_iter(others.filter(|(_, other)| other.bytes * COMPARABLE >= slow.bytes));
            let comparable = comparable.iter();
            let quick = comparable.clone().filter(|(_, it)| it.rate() >= slow.rate() * COMPARABLE as f64 * MIN_GAIN);
            let is_quick = |has_end: &dyn Fn(&(Incarnation, Incarnation)) -> bool| {
                let count = quick.clone().filter(|(ends, _)| has_end(ends)).count();
                let all = comparable.clone().filter(|(ends, _)| has_end(ends)).count();
                (count == 0 || 2 * count >= all).then_some(count > 0)
            };
            let blamed = match (is_quick(&|(from, _)| *from == sender)?, is_quick(&|(_, to)| *to == receiver)?) {
                (true, false) => receiver,
                (false, true) => sender,
                (false, false) if members.len() == 2 && quick.clone().count() > 0 => receiver,
                _ => return None,
            };
            let is_shared = |(from, to): &(_, _)| if blamed == sender { *from == sender } else { *to == receiver };
            let shared = self.transfers.iter().filter(|(ends, _)| is_shared(ends)).map(|(_, it)| it.total());
            let together =
                Transfer { bytes: shared.clone().map(|it| it.bytes).sum(), time: shared.map(|it| it.time).max()? };
            if 2 * quick.clone().filter(|(_, it)| it.rate() > together.rate()).count() < quick.count() {
                return None;
            }
            let &(worker, _) = members.iter().find(|(_, process)| *process == blamed)?;
            let why = format!("its link to a peer carries only {:.0} kB a second", slow.rate() / 1e3);
            Some(Finding { worker, why, needs_trial: true })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the first of 120 workers is left out, if each other sends it 6 MB in this `time`, and each other 2 MB in 0.1 s.
    fn is_left_out(time: Duration) -> bool {
        let members = Vec::from_iter((0..120).map(|number| (LinkId(number), Incarnation(number))));
        let mut fail_slow = FailSlow::default();
        for (from, to) in (0..120).flat_map(|from| (0..120).map(move |to| (from, to))).filter(|(from, to)| from != to) {
            let (bytes, time) = if to == 0 { (6_000_000, time) } else { (2_000_000, Duration::from_millis(100)) };
            fail_slow
                .transfers
                .insert((Incarnation(from), Incarnation(to)), Link(vec![(time, Transfer { bytes, time })]));
        }
        fail_slow.find_narrow(&members).is_some()
    }

    #[test]
    fn a_hot_keys_owner_is_not_left_out_for_sharing_its_link_among_many_senders() {
        assert_eq!([3, 100].map(Duration::from_secs).map(is_left_out), [false, true]);
    }
}
