//! What a subscriber asks to have kept, and what it is told.
//!
//! A relation's changes are kept apart only under a [`Retention`], which its subscribers renew. So one that has none
//! costs nothing, and nobody has to notice that the last of them has gone.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::clock::Uptime;
use crate::{Changes, Epoch};

/// The least by which a renewal extends a retention, as each takes a commit.
const LEAST_RENEWAL: Duration = Duration::from_secs(10);

/// A lease on a relation's history. Its times are those of barriers, so all workers agree on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// For how long each commit's changes are kept.
    pub span: Duration,
    /// When it was last renewed.
    pub renewed_at: Uptime,
    /// From then on, none are kept.
    pub until: Uptime,
    /// The last epoch that a subscriber may have been told with other columns than a new one gets. One that resumes says
    /// only its epoch, so none may resume from this one or an earlier.
    pub outdated_through: Epoch,
}

impl Retention {
    /// The renewal that a subscriber needs at `now`, to be able to stay away for `span`; unless `held` will do.
    pub fn renewal(held: Option<&Self>, span: Duration, now: Uptime) -> Option<Self> {
        let will_do = held.is_some_and(|held| held.span >= span && held.until > now + span);
        let until = now + span + (span / 4).max(LEAST_RENEWAL);
        (!will_do).then(|| Self { span, renewed_at: now, until, outdated_through: Epoch::default() })
    }

    /// One that honours both, unless this one had lapsed by the time of the other.
    pub fn renewed(self, other: Self) -> Self {
        let outdated_through = self.outdated_through.max(other.outdated_through);
        if self.until <= other.renewed_at {
            return Self { outdated_through, ..other };
        }
        let (span, until) = (self.span.max(other.span), self.until.max(other.until));
        Self { span, until, renewed_at: self.renewed_at.max(other.renewed_at), outdated_through }
    }
}

/// A part of what a subscriber is told.
#[derive(Clone, Debug)]
pub enum ChangeFeedEvent {
    /// Some of the changes that lead to this committed epoch, in no order.
    Changes(Epoch, Changes),
    /// The changes so far add up to the relation at this committed epoch.
    Progress(Epoch),
}
