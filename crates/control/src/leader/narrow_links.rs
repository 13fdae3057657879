//! Names the worker whose links to its peers are narrow, for the rule about [slowness](super::slowness). All workers wait for such a link
//! alike, so it shows in nobody's own time, and its epoch may take minutes.
//!
//! > A link is judged by its rate for the same work as another's, and never by how much it has to carry.
//!
//! Links are as many as the workers squared. But a narrow worker has all its links narrow, so a sample shows it: each receiver's links
//! from the [`SAMPLED_SENDERS`] that follow it in the order of their incarnations, and its slowest one. Each worker is thus in the
//! sample about as often as a sender. A tick compares a fixed number of slow links with that sample, and so costs in proportion to
//! the workers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use seamline_core::Incarnation;

use crate::LinkId;
use crate::message::Transfer;

/// By what factor two rates must differ to count as different.
const MARGIN: f64 = 1.25;
/// The time that a link must have taken for one commit's frames to be suspected.
const SLOW_TRANSFER: Duration = Duration::from_secs(2);
/// A link is compared with those that have carried at least one part in this many of its bytes. It may be so many times slower than
/// they are merely because its receiver has that much more to receive, and is *narrow* if it is slower than that by [`MARGIN`].
const COMPARABLE: u64 = 4;
/// How many of the links to one worker are in the sample, besides the slowest.
const SAMPLED_SENDERS: usize = 16;
/// How many readings of a link are kept. They come twice a second.
const KEPT_READINGS: usize = 64;
/// How many slow links are compared with the sample at one tick.
const SUSPECTS_PER_TICK: usize = 6;

/// A link's sender and receiver.
type Ends = (Incarnation, Incarnation);

/// What the workers have sent each other since the last commit.
#[derive(Default)]
pub(crate) struct NarrowLinks {
    /// The sampled links, by receiver and then by sender.
    sample: BTreeMap<Incarnation, BTreeMap<Incarnation, Link>>,
    /// The bytes that each worker has sent, and those that it has received, over all its links.
    sent_bytes: BTreeMap<Incarnation, u64>,
    received_bytes: BTreeMap<Incarnation, u64>,
    /// The links that have taken a [`SLOW_TRANSFER`], in the order in which they are next examined.
    suspects: VecDeque<Ends>,
    /// The worker that the last examination has blamed, with the rate of its link in bytes a second.
    blamed: Option<(Incarnation, f64)>,
}

/// What is known of one link.
struct Link {
    total: Transfer,
    /// The lowest rate of any reading.
    least_rate: f64,
    /// The latest readings, oldest first.
    readings: VecDeque<Reading>,
}

struct Reading {
    /// When it came.
    at: Duration,
    rate: f64,
    /// The bytes of all readings up to this one, and the one of them that took longest.
    bytes_so_far: u64,
    longest_so_far: Transfer,
}

impl Link {
    fn new() -> Self {
        Self { total: Transfer::default(), least_rate: f64::INFINITY, readings: VecDeque::new() }
    }

    fn read(&mut self, at: Duration, transfer: Transfer) {
        let earlier = self.readings.back().map(|last| last.longest_so_far);
        let longest_so_far = earlier.filter(|it| it.time > transfer.time).unwrap_or(transfer);
        self.total += transfer;
        self.least_rate = self.least_rate.min(transfer.rate());
        if self.readings.len() == KEPT_READINGS {
            self.readings.pop_front();
        }
        self.readings.push_back(Reading { at, rate: transfer.rate(), bytes_so_far: self.total.bytes, longest_so_far });
    }

    /// What it had carried by a `time`, at the rate of the reading that it spent longest on. Its mean rate would hide that it has slowed.
    fn at_its_slowest(&self, time: Duration) -> Option<Transfer> {
        let last = &self.readings[self.readings.partition_point(|it| it.at <= time).checked_sub(1)?];
        let (longest, bytes) = (last.longest_so_far, last.bytes_so_far);
        Some(Transfer { bytes, time: longest.time.mul_f64(bytes as f64 / longest.bytes.max(1) as f64) })
    }

    /// When the last reading began in which it was about as slow as that. It may have recovered before that reading's end.
    fn slow_until(&self) -> Option<Duration> {
        let rate = self.at_its_slowest(Duration::MAX)?.rate();
        let last = self.readings.iter().rposition(|it| it.rate <= rate * MARGIN)?;
        Some(self.readings[last.saturating_sub(1)].at)
    }
}

impl NarrowLinks {
    /// Notes what the process `to` has lately received from each peer.
    pub(crate) fn received(&mut self, now: Duration, to: Incarnation, transfers: BTreeMap<Incarnation, Transfer>) {
        for (&from, transfer) in &transfers {
            *self.sent_bytes.entry(from).or_default() += transfer.bytes;
        }
        *self.received_bytes.entry(to).or_default() += transfers.values().map(|it| it.bytes).sum::<u64>();

        let links = self.sample.entry(to).or_default();
        for from in sampled(&transfers, to, |transfer| transfer.time) {
            links.entry(from).or_insert_with(Link::new);
        }
        for (&from, link) in links.iter_mut() {
            let was_slow = link.total.time >= SLOW_TRANSFER;
            transfers.get(&from).into_iter().for_each(|transfer| link.read(now, *transfer));
            self.suspects.extend((!was_slow && link.total.time >= SLOW_TRANSFER).then_some((from, to)));
        }
        let kept = sampled(links, to, |link| link.total.time);
        links.retain(|from, _| kept.contains(from));
    }

    /// Whether a link to or from this `process` has taken a [`SLOW_TRANSFER`], whichever end is to blame.
    pub(crate) fn has_slow_link(&self, process: Incarnation) -> bool {
        let is_slow = |link: &Link| link.total.time >= SLOW_TRANSFER;
        self.sample.get(&process).is_some_and(|links| links.values().any(is_slow))
            || self.sample.values().filter_map(|links| links.get(&process)).any(is_slow)
    }

    /// Begins the count anew, as a commit has been proposed or a generation has started.
    pub(crate) fn clear(&mut self) {
        *self = Self::default();
    }

    /// Examines the next suspects, in a generation with so many members. One that has led to blame stays the next.
    pub(crate) fn examine(&mut self, member_count: usize) {
        self.blamed = None;
        self.suspects.retain(|(from, to)| self.sample[to].contains_key(from));
        for _ in 0..SUSPECTS_PER_TICK.min(self.suspects.len()) {
            self.blamed = self.blame(self.suspects[0], member_count);
            if self.blamed.is_some() {
                return;
            }
            self.suspects.rotate_left(1);
        }
    }

    /// The one of the `members` whose links were narrow at the last [examination](Self::examine), and why.
    pub(crate) fn find(&self, members: &[(LinkId, Incarnation)]) -> Option<(LinkId, String)> {
        let (blamed, rate) = self.blamed?;
        let &(worker, _) = members.iter().find(|(_, process)| *process == blamed)?;
        Some((worker, format!("its link to a peer carries only {:.0} kB a second", rate / 1e3)))
    }

    fn links(&self) -> impl Iterator<Item = (Ends, &Link)> + Clone {
        self.sample.iter().flat_map(|(&to, links)| links.iter().map(move |(&from, link)| ((from, to), link)))
    }

    /// The end of a slow link that is to blame, if any, and the link's rate.
    ///
    /// The blame goes to one end if it has no quick link, and half of the other's are quick: among many links, some are by chance.
    /// Two workers have only its other direction to compare it with, and either may go.
    ///
    /// All workers send to a hot key's owner at once, and share its bandwidth. So an end is not to blame if its links together carry as
    /// much as most quick ones do.
    ///
    /// When all links slow down or recover, some have carried their bytes in the good time. So a link is quick only if it was so
    /// throughout, and before the slow one was last slow. Even such a one may have had nothing to carry since. So nobody is to blame if
    /// over a third of the links among the other workers have been as slow, however little they carried.
    fn blame(&self, (sender, receiver): Ends, member_count: usize) -> Option<(Incarnation, f64)> {
        let link = &self.sample[&receiver][&sender];
        let (slow, until) = (link.total, link.slow_until()?);
        let others = self.links().filter(|(ends, _)| *ends != (sender, receiver));
        let others = others.filter_map(|(ends, other)| Some((ends, other.at_its_slowest(until)?)));
        let comparable = others.filter(|(_, other)| other.bytes * COMPARABLE >= slow.bytes);
        let comparable = Vec::from_iter(comparable.map(|(ends, other)| (ends, other.rate())));
        let quick = comparable.iter().filter(|(_, rate)| *rate >= slow.rate() * COMPARABLE as f64 * MARGIN);
        let is_quick = |has_end: &dyn Fn(&Ends) -> bool| {
            let count = quick.clone().filter(|(ends, _)| has_end(ends)).count();
            let all = comparable.iter().filter(|(ends, _)| has_end(ends)).count();
            (count == 0 || 2 * count >= all).then_some(count > 0)
        };
        let blamed = match (is_quick(&|(from, _)| *from == sender)?, is_quick(&|(_, to)| *to == receiver)?) {
            (true, false) => receiver,
            (false, true) => sender,
            (false, false) if member_count == 2 && quick.clone().count() > 0 => receiver,
            _ => return None,
        };
        let is_shared = |(from, to): Ends| if blamed == sender { from == sender } else { to == receiver };
        let together = Transfer {
            bytes: if blamed == sender { self.sent_bytes[&sender] } else { self.received_bytes[&receiver] },
            time: self.links().filter(|(ends, _)| is_shared(*ends)).map(|(_, it)| it.total.time).max()?,
        };
        if 2 * quick.clone().filter(|(_, rate)| *rate > together.rate()).count() < quick.count() {
            return None;
        }
        let elsewhere = self.links().filter(|((from, to), _)| *from != blamed && *to != blamed);
        let as_slow = elsewhere.clone().filter(|(_, it)| it.least_rate <= slow.rate() * MARGIN);
        (3 * as_slow.count() <= elsewhere.count()).then_some((blamed, slow.rate()))
    }
}

/// The senders of those of the `links` to one receiver that belong in the sample, if each has taken this `time`.
fn sampled<T>(links: &BTreeMap<Incarnation, T>, to: Incarnation, time: fn(&T) -> Duration) -> Vec<Incarnation> {
    let following = links.range(to..).chain(links.range(..to)).take(SAMPLED_SENDERS);
    following.chain(links.iter().max_by_key(|(_, link)| time(link))).map(|(from, _)| *from).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUICK: (u64, u64) = (2_000_000, 100);

    /// What 120 workers report, if the link from one to another `carries` so many bytes in so many milliseconds.
    fn report(links: &mut NarrowLinks, now: Duration, carries: impl Fn(u64, u64) -> (u64, u64)) {
        for to in 0..120 {
            let transfers = (0..120).filter(|&from| from != to).map(|from| {
                let (bytes, milliseconds) = carries(from, to);
                (Incarnation(from), Transfer { bytes, time: Duration::from_millis(milliseconds) })
            });
            links.received(now, Incarnation(to), transfers.collect());
        }
    }

    /// Who is blamed a second after such reports.
    fn blamed(carries: impl Fn(u64, u64) -> (u64, u64)) -> Option<u64> {
        let members = Vec::from_iter((0..120).map(|number| (LinkId(number), Incarnation(number))));
        let mut links = NarrowLinks::default();
        report(&mut links, Duration::ZERO, carries);
        (0..10).for_each(|_| links.examine(members.len()));
        links.find(&members).map(|(worker, _)| worker.0)
    }

    #[test]
    fn a_hot_keys_owner_is_not_left_out_for_sharing_its_link_among_many_senders() {
        let beside_a_hot_key = |milliseconds| blamed(|_, to| if to == 0 { (6_000_000, milliseconds) } else { QUICK });
        assert_eq!([3_000, 100_000].map(beside_a_hot_key), [None, Some(0)]);
    }

    #[test]
    fn the_sample_shows_a_narrow_worker_wherever_it_is_and_whatever_it_sends() {
        let narrow = (2_000_000, 100_000);
        for worker in [0, 7, 60, 119] {
            assert_eq!(blamed(|from, _| if from == worker { narrow } else { QUICK }), Some(worker));
            assert_eq!(blamed(|_, to| if to == worker { narrow } else { QUICK }), Some(worker));
            let only_to_one = |from, to| match (from == worker, to == 30) {
                (true, true) => narrow,
                (true, false) => (1, 1),
                (false, _) => QUICK,
            };
            assert_eq!(blamed(only_to_one), Some(worker));
        }
        assert_eq!(blamed(|_, _| narrow), None);
    }

    #[test]
    fn what_is_kept_grows_neither_with_the_links_nor_with_the_length_of_a_stall() {
        let mut links = NarrowLinks::default();
        for round in 0..100 {
            report(&mut links, Duration::from_millis(500 * round), |from, _| (1_000, 400 + (from + round) % 120));
            links.examine(120);
        }
        assert!(links.links().count().max(links.suspects.len()) <= 120 * (SAMPLED_SENDERS + 1));
        assert!(links.links().all(|(_, link)| link.readings.len() <= KEPT_READINGS));
    }
}
