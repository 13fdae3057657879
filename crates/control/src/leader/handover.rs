//! A join or a drain can wait, so the workers that will gain partitions first warm their caches with them. Otherwise
//! the next generation's first epochs would wait for the bucket, and all views with them.
//!
//! Nothing rests on it but speed. So it is given up after a while, and a failure doesn't wait for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::{Ownership, Partition};

use crate::message::{FromLeader, Ticket};
use crate::{Action, LinkId};

/// However busy the cluster is, a cold worker would only slow it down.
pub(crate) const JOIN_PATIENCE: Duration = Duration::from_secs(300);
/// A draining worker leaves after twice this, whatever has happened.
pub(crate) const DRAIN_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Handover {
    /// The members to be, once they have been told.
    successors: Vec<LinkId>,
    /// What they were told it under, and those who have yet to answer.
    ticket: Ticket,
    cold: BTreeSet<LinkId>,
    deadline: Option<Duration>,
}

impl Handover {
    pub(crate) fn is_for(&self, successors: &[LinkId]) -> bool {
        self.successors == successors
    }

    /// Tells each of the members to be what it gains. A change of plan doesn't put the deadline off.
    pub(crate) fn begin(
        &mut self,
        (members, before): (&[LinkId], &Ownership),
        (successors, after): (&[LinkId], &Ownership),
        deadline: Duration,
        out: &mut Vec<Action>,
    ) {
        let mut gains = BTreeMap::<_, Vec<Partition>>::new();
        for partition in 0..after.partition_count() {
            let (partition, heir) = (partition as Partition, successors[after.owner(partition as Partition)]);
            if heir != members[before.owner(partition)] {
                gains.entry(heir).or_default().push(partition);
            }
        }
        (self.successors, self.ticket) = (successors.to_vec(), self.ticket + 1);
        self.cold = gains.keys().copied().collect();
        self.deadline = Some(self.deadline.map_or(deadline, |earlier| earlier.min(deadline)));
        out.extend(gains.into_iter().map(|(heir, gain)| Action::Send(vec![heir], FromLeader::Warm(self.ticket, gain))));
    }

    pub(crate) fn warmed(&mut self, link: LinkId, ticket: Ticket) {
        if ticket == self.ticket {
            self.cold.remove(&link);
        }
    }

    pub(crate) fn is_due(&self, now: Duration) -> bool {
        self.cold.is_empty() || self.deadline.is_some_and(|deadline| now >= deadline)
    }

    pub(crate) fn end(&mut self) {
        *self = Self { ticket: self.ticket, ..Self::default() };
    }
}
