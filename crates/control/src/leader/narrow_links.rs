//! Names the worker whose links to its peers are narrow, for the rule about [slowness](super::slowness). All workers wait for such a link
//! alike, so it shows in nobody's own time, and its epoch may take minutes.
//!
//! > A link is judged by its rate for the same work as another's, and never by how much it has to carry.

use std::collections::BTreeMap;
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

#[derive(Default)]
pub(crate) struct NarrowLinks {
    /// What each worker has sent to each other since the last commit.
    transfers: BTreeMap<(Incarnation, Incarnation), Link>,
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

    fn has_been_as_slow_as(&self, other: Transfer) -> bool {
        self.0.iter().any(|(_, transfer)| transfer.rate() <= other.rate() * MARGIN)
    }

    /// When the last reading began in which it was about as slow as that. It may have recovered before that reading's end.
    fn slow_until(&self) -> Option<Duration> {
        let rate = self.at_its_slowest(Duration::MAX)?.rate();
        let last = self.0.iter().rposition(|(_, transfer)| transfer.rate() <= rate * MARGIN)?;
        Some(self.0[last.saturating_sub(1)].0)
    }
}

impl NarrowLinks {
    /// Notes what the process `to` has lately received from each peer.
    pub(crate) fn received(&mut self, now: Duration, to: Incarnation, transfers: BTreeMap<Incarnation, Transfer>) {
        transfers.into_iter().for_each(|(from, it)| self.transfers.entry((from, to)).or_default().0.push((now, it)));
    }

    /// Begins the count anew, as a commit has been proposed or a generation has started.
    pub(crate) fn clear(&mut self) {
        self.transfers.clear();
    }

    /// The one of the `members` whose links are narrow, and why.
    ///
    /// A slow link has two ends. The blame goes to one of them if it has no quick link, and half of the other's are quick: among many links,
    /// some are by chance. Two workers have
    /// only its other direction to compare it with, and either may go.
    ///
    /// All workers send to a hot key's owner at once, and share its bandwidth. So an end is not to blame if its links together carry as
    /// much as most quick ones do.
    ///
    /// When all links slow down or recover, some have carried their bytes in the good time. So a link is quick only if it was so
    /// throughout, and before the slow one was last slow. Even such a one may have had nothing to carry since. So nobody is to blame if
    /// over a third of the links among the other workers have been as slow, however little they carried.
    pub(crate) fn find(&self, members: &[(LinkId, Incarnation)]) -> Option<(LinkId, String)> {
        let mut slow = self.transfers.iter().filter(|(_, link)| link.total().time >= SLOW_TRANSFER);
        slow.find_map(|(&(sender, receiver), link)| {
            let (slow, until) = (link.total(), link.slow_until()?);
            let others = self.transfers.iter().filter(|(ends, _)| **ends != (sender, receiver));
            let others = others.filter_map(|(ends, other)| Some((ends, other.at_its_slowest(until)?)));
            let comparable = Vec::from_iter(others.filter(|(_, other)| other.bytes * COMPARABLE >= slow.bytes));
            let comparable = comparable.iter();
            let quick = comparable.clone().filter(|(_, it)| it.rate() >= slow.rate() * COMPARABLE as f64 * MARGIN);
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
            let elsewhere = self.transfers.iter().filter(|((from, to), _)| *from != blamed && *to != blamed);
            let as_slow = elsewhere.clone().filter(|(_, it)| it.has_been_as_slow_as(slow));
            if 3 * as_slow.count() > elsewhere.count() {
                return None;
            }
            let &(worker, _) = members.iter().find(|(_, process)| *process == blamed)?;
            let why = format!("its link to a peer carries only {:.0} kB a second", slow.rate() / 1e3);
            Some((worker, why))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the first of 120 workers is left out, if each other sends it 6 MB in this `time`, and each other 2 MB in 0.1 s.
    fn is_left_out(time: Duration) -> bool {
        let members = Vec::from_iter((0..120).map(|number| (LinkId(number), Incarnation(number))));
        let mut links = NarrowLinks::default();
        for (from, to) in (0..120).flat_map(|from| (0..120).map(move |to| (from, to))).filter(|(from, to)| from != to) {
            let (bytes, time) = if to == 0 { (6_000_000, time) } else { (2_000_000, Duration::from_millis(100)) };
            links.transfers.insert((Incarnation(from), Incarnation(to)), Link(vec![(time, Transfer { bytes, time })]));
        }
        links.find(&members).is_some()
    }

    #[test]
    fn a_hot_keys_owner_is_not_left_out_for_sharing_its_link_among_many_senders() {
        assert_eq!([3, 100].map(Duration::from_secs).map(is_left_out), [false, true]);
    }
}
