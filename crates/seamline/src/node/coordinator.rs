//! `seamline coordinator`: it leads or stands by until it is stopped.

use std::sync::Arc;

use anyhow::Result;
use futures::{FutureExt, TryFutureExt};
use seamline_node::{Coordinator, Founding};
use seamline_sql::{SqlCompiler, bind_again};
use tokio::signal::unix::{SignalKind, signal};

use super::process::{self, Pool};
use super::{Footing, Identity};
use crate::flags::{Cadence, count};
use crate::ports;

#[derive(clap::Args)]
pub struct Options {
    /// How many workers a new cluster waits for
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = count(4096))]
    workers: usize,
    /// Never found a cluster, even in a store that `seamline init` has prepared
    // Guards a mount point that was itself initialized by mistake. Off because some coordinator must found the cluster.
    // Turn it on after the first start, as `up` does. See journal/identity.md.
    #[arg(long)]
    resume: bool,
    #[command(flatten)]
    identity: Identity,
    #[command(flatten)]
    cadence: Cadence,
}

pub fn run(Options { workers, resume, identity, cadence }: Options) -> Result<()> {
    process::prepare();
    // It holds little, but may have dozens of threads that wait for files.
    crate::resident::forgo_huge_pages();
    let (peers, clients) = (Pool::Coordination.start(2)?, Pool::Clients.start(1)?);
    let Footing { doors: [_, _, http], peer_address, bucket, environment, .. } =
        identity.settle(ports::DEFAULT - ports::PER_NODE, peers.handle(), clients.handle())?;
    let settings = cadence.settings(workers, bucket.is_remote());
    let founding = match (resume, identity.accept_rollback) {
        (true, _) => Founding::Never,
        (false, false) => Founding::IfInitialized,
        (false, true) => Founding::Anywhere,
    };
    let coordinator =
        Coordinator::new(identity.name, peer_address, settings, bucket, environment, Arc::new(SqlCompiler));
    let coordinator = &*Box::leak(Box::new(coordinator.with_founding(founding).with_binder(bind_again)));
    let find_worker = || coordinator.find_worker().map_ok(|worker| worker.http.unwrap_or_default()).boxed();
    clients.spawn(seamline_gateway::serve_signpost(http, || coordinator.check_ready().boxed(), find_worker));
    peers.block_on(async {
        // SIGTERM ends any other process, but the first of a container gets no signal that it doesn't handle.
        if std::process::id() == 1 {
            let mut terminate = signal(SignalKind::terminate())?;
            tokio::spawn(async move { terminate.recv().await.map(|()| std::process::exit(0)) });
        }
        Err(coordinator.run().await.into())
    })
}
