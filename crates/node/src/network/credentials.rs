//! Who a process is, as it tells the other end of each connection.
//!
//! > A link joins the process that was meant to one that the same leader has admitted, unless it is to follow a leader.
//!
//! Addresses are copied, reused and mistyped, and a copy of a store names the workers of its original. So the dialer checks
//! the incarnation that answers, and both ends check the other's timeline. Only a node that shares a leader's store
//! has that leader's.

use parking_lot::Mutex;
use seamline_core::{Incarnation, PeerAddress, Timeline};

/// One process's. The default has an incarnation that is drawn at random.
pub struct Credentials(Mutex<Presented>);

/// A process's credentials at one moment.
#[derive(Clone, Copy, Debug, PartialEq)]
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
    pub(super) const BYTES: usize = 17;

    /// Whether the same leader has admitted both.
    pub(super) fn is_peer_of(&self, other: &Self) -> bool {
        self.timeline.is_some() && self.timeline == other.timeline
    }

    pub(super) fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [u8::from(self.timeline.is_some()); Self::BYTES];
        let both = u128::from(self.incarnation.0) << 64 | u128::from(self.timeline.unwrap_or_default().0);
        bytes[1..].copy_from_slice(&both.to_le_bytes());
        bytes
    }

    pub(super) fn from_bytes([has_timeline, both @ ..]: [u8; Self::BYTES]) -> Self {
        let both = u128::from_le_bytes(both);
        let timeline = (has_timeline != 0).then_some(Timeline(both as u64));
        Self { incarnation: Incarnation((both >> 64) as u64), timeline }
    }
}
