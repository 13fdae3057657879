//! A link that outlives its connection. If that breaks or falls silent, one end dials again, and both resend what the
//! other lacks. So one bad connection among thousands costs a delay, and not a recovery for the whole cluster.
//!
//! Invariant: messages arrive in order and exactly once, until the link fails for good. Each end counts the messages that
//! it has received, and reports that count first on every connection, and then from time to time. The other end keeps
//! each message until a count covers it.
//!
//! A link fails if its new connection can't be made, or breaks before the resent messages are acknowledged. So a path
//! that takes dials but no data is not retried for ever.

use std::collections::VecDeque;
use std::time::Duration;

use seamline_core::{PeerAddress, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::link::{broken, decode};
use super::{Encoded, Link, Purpose};
use crate::Environment;

/// How long an end waits before it acknowledges messages, and so about how long their sender keeps them.
const ACKNOWLEDGE_AFTER: Duration = Duration::from_millis(250);
/// The pause before a new dial. Most connections close because their generation is over, which is known by then.
const REDIAL_AFTER: Duration = Duration::from_millis(50);
/// How long a new dial may take. With the silence before it, that is as long as any other link waits for its peer.
const REDIAL_WITHIN: Duration = Duration::from_millis(1500);
/// How long the other end waits for that dial. The dialer may first have to notice the silence.
const ACCEPT_WITHIN: Duration = Duration::from_secs(3);

/// What each message begins with: the count of those received, if it is an acknowledgement, and otherwise nothing.
type Header = Option<u64>;

/// Where a link's connections come from.
pub(crate) enum Origin {
    /// This end has dialed the first, and dials the others at this address, for this purpose.
    Dialed(Link, PeerAddress, Purpose),
    /// The other end dials.
    Accepted(UnboundedReceiver<Link>),
}

/// One end of such a link. Its queues have no bounds, so its users must wait for each other's answers.
pub(crate) struct Resumable {
    outgoing: UnboundedSender<Encoded>,
    incoming: UnboundedReceiver<Vec<u8>>,
    _task: AbortOnDropHandle<Option<()>>,
}

impl Resumable {
    pub(crate) fn new(environment: &Environment, origin: Origin) -> Self {
        let ((outgoing, to_send), (received, incoming)) = (unbounded_channel(), unbounded_channel());
        let end = End { to_send, received, received_count: 0, unacknowledged: VecDeque::new(), acknowledged_count: 0 };
        let task = environment.runtime.spawn(end.run(environment.clone(), origin));
        Self { outgoing, incoming, _task: AbortOnDropHandle::new(task) }
    }

    pub(crate) fn send(&self, message: &impl Serialize) -> Result<()> {
        self.outgoing.send(Encoded::new(&(Header::None, message))?).map_err(|_| broken())
    }

    /// The next message. Safe to cancel.
    pub(crate) async fn recv<T: DeserializeOwned>(&mut self) -> Result<T> {
        decode::<(Header, T)>(&self.incoming.recv().await.ok_or_else(broken)?).map(|(_, message)| message)
    }
}

/// The state of one end, which passes from each connection to the next.
struct End {
    to_send: UnboundedReceiver<Encoded>,
    received: UnboundedSender<Vec<u8>>,
    received_count: u64,
    /// The messages that follow the first `acknowledged_count`.
    unacknowledged: VecDeque<Encoded>,
    acknowledged_count: u64,
}

impl End {
    /// Returns once the link has failed.
    async fn run(mut self, environment: Environment, origin: Origin) -> Option<()> {
        let mut may_resume = true;
        match origin {
            Origin::Dialed(mut link, address, purpose) => loop {
                self.carry(link, &mut may_resume).await;
                std::mem::take(&mut may_resume).then_some(())?;
                sleep(REDIAL_AFTER).await;
                link = timeout(REDIAL_WITHIN, environment.dial(&address, purpose.clone())).await.ok()?.ok()?;
                tracing::warn!("the link to {address} is resumed on a new connection");
            },
            Origin::Accepted(mut links) => {
                let mut link = links.recv().await?;
                loop {
                    link = tokio::select! {
                        biased;
                        newer = links.recv() => newer?,
                        _ = self.carry(link, &mut may_resume) => timeout(ACCEPT_WITHIN, links.recv()).await.ok()??,
                    };
                }
            }
        }
    }

    /// Uses one connection until it breaks. Sets `has_caught_up` once both ends have answered on it, and all that was
    /// resent has been acknowledged. Safe to cancel.
    async fn carry(&mut self, Link { sender, mut receiver }: Link, has_caught_up: &mut bool) -> Option<()> {
        sender.give_up_sooner();
        sender.post(&Header::Some(self.received_count));
        self.forget_through(receiver.recv::<Header>().await.ok()??);
        self.unacknowledged.iter().for_each(|message| sender.post_encoded(message.clone()));
        let resent_through = self.acknowledged_count + self.unacknowledged.len() as u64;
        let mut acknowledge_at = None;
        loop {
            *has_caught_up |= self.acknowledged_count >= resent_through;
            tokio::select! {
                biased;
                message = self.to_send.recv() => {
                    self.unacknowledged.push_back(message?);
                    sender.post_encoded(self.unacknowledged.back()?.clone());
                }
                () = async { sleep_until(acknowledge_at.expect("it is set")).await }, if acknowledge_at.is_some() => {
                    sender.post(&Header::Some(self.received_count));
                    acknowledge_at = None;
                }
                bytes = receiver.recv_bytes() => {
                    let bytes = bytes.ok()?;
                    if let Some(count) = decode::<Header>(&bytes).ok()? {
                        self.forget_through(count);
                    } else {
                        self.received.send(bytes).ok()?;
                        self.received_count += 1;
                        acknowledge_at.get_or_insert_with(|| Instant::now() + ACKNOWLEDGE_AFTER);
                    }
                }
            }
        }
    }

    /// Drops the messages up to `count`, which the other end has.
    fn forget_through(&mut self, count: u64) {
        while self.acknowledged_count < count && self.unacknowledged.pop_front().is_some() {
            self.acknowledged_count += 1;
        }
    }
}
