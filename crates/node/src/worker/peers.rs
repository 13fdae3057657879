//! Which other workers can be reached: what the leader says of that, and the checks by which it finds out.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use seamline_control::message::Dials;
use seamline_core::{PeerAddress, Result};
use tokio::sync::watch;

use crate::Environment;
use crate::network::{Link, Purpose, unavailable};

/// The addresses of the workers that are worth dialling, once a leader has named them.
///
/// A link takes seconds to find that its peer is gone, and each new dial would wait again. The leader finds out sooner,
/// and once for all. A stale list costs only time: a read that gives up on a peer goes to the bucket.
#[derive(Clone, Default)]
pub(super) struct LivePeers(Arc<watch::Sender<Option<BTreeSet<PeerAddress>>>>);

impl LivePeers {
    pub(super) fn set(&self, addresses: BTreeSet<PeerAddress>) {
        self.0.send_replace(Some(addresses));
    }

    /// All of them; or none, until a leader has named them.
    pub(super) fn addresses(&self) -> BTreeSet<PeerAddress> {
        self.0.borrow().clone().unwrap_or_default()
    }

    /// Does `work`, which depends on the worker at `address`, unless that is or becomes known to be out of reach.
    pub(super) async fn unless_gone<T>(
        &self,
        address: &PeerAddress,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut live = self.0.subscribe();
        let gone = async { drop(live.wait_for(|live| live.as_ref().is_some_and(|it| !it.contains(address))).await) };
        tokio::select! {
            biased;
            () = gone => Err(unavailable(format!("the worker at {address} is out of reach"))),
            done = work => done,
        }
    }
}

impl Environment {
    /// Dials each of `peers`, and has it dial back to `own_address`.
    pub(super) async fn check_peers(&self, own_address: &PeerAddress, peers: &[PeerAddress]) -> Vec<Dials> {
        let check = async |peer: &PeerAddress| {
            let mut link = self.dial(peer, Purpose::Check(Some(own_address.to_owned()))).await?;
            check_path(&mut link).await?;
            link.receiver.recv().await
        };
        let outcome = |dialed_back: Result<bool>| match dialed_back {
            Ok(true) => Dials::BothWork,
            Ok(false) => Dials::InboundFails,
            Err(_) => Dials::OutboundFails,
        };
        join_all(peers.iter().map(check)).await.into_iter().map(outcome).collect()
    }

    /// The other end of a check's dials.
    pub(super) async fn answer_check(&self, dial_back: Option<PeerAddress>, mut link: Link) -> Result<()> {
        check_path(&mut link).await?;
        let Some(address) = dial_back else { return link.sender.send(&true).await };
        let dialing = async {
            let mut back = self.dial(&address, Purpose::Check(None)).await?;
            check_path(&mut back).await?;
            back.receiver.recv::<bool>().await
        };
        link.sender.send(&dialing.await.is_ok()).await
    }
}

async fn check_path(link: &mut Link) -> Result<()> {
    link.sender.give_up_sooner();
    link.swap_large_messages().await
}
