//! Who a process is, as it says in its first message on each connection.
//!
//! > A link joins the process that was meant to one that the same leader has admitted, unless it is to follow a leader.
//!
//! Addresses are copied, reused and mistyped, and a copy of a store names the workers of its original. So the dialer checks
//! the incarnation that answers, and both ends check the other's timeline. Only a node that shares a leader's store
//! has that leader's.

use parking_lot::Mutex;
use seamline_core::{Incarnation, PeerAddress, Timeline};
use serde::{Deserialize, Serialize};

/// One process's. The default has an incarnation that is drawn at random.
pub struct Credentials(Mutex<Presented>);

/// A process's credentials at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Presented {
    pub(crate) incarnation: Incarnation,
    /// That of the last leader to have admitted it, or its own if it leads.
    pub(crate) timeline: Option<Timeline>,
}

impl Credentials {
    /// Those of a process that has just started.
    pub fn new(incarnation: Incarnation) -> Self {
        Self(Mutex::new(Presented { incarnation, timeline: None }))
    }

    /// The address of this process, if it listens at `host_port`.
    pub fn address(&self, host_port: String) -> PeerAddress {
        PeerAddress { host_port, incarnation: self.present().incarnation }
    }

    pub(crate) fn present(&self) -> Presented {
        *self.0.lock()
    }

    pub(crate) fn admit_to(&self, timeline: Timeline) {
        self.0.lock().timeline = Some(timeline);
    }
}

impl Default for Credentials {
    fn default() -> Self {
        Self::new(Incarnation(rand::random()))
    }
}

impl Presented {
    /// Whether the same leader has admitted both.
    pub(super) fn is_peer_of(&self, other: &Self) -> bool {
        self.timeline.is_some() && self.timeline == other.timeline
    }
}
