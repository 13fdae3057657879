//! `seamline worker`: the dataflow, with the gateways in front of it. It ends with success only once it has left.

use std::sync::Arc;

use anyhow::{Context, Result};
use seamline_connectors::Vault;
use seamline_core::Addresses;
use seamline_dataflow::{Host, Pages, Tuning};
use seamline_gateway::{Gateway, serve_flight, serve_http, serve_sql};
use seamline_node::{Environment, Worker};
use seamline_sql::SqlCompiler;
use seamline_store::{Class, Store};
use tokio::signal::unix::{SignalKind, signal};

use super::process::{self, Pool};
use super::{Footing, Identity, thread_clock};
use crate::flags::Resources;
use crate::ports;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    identity: Identity,
    #[command(flatten)]
    resources: Resources,
    /// The rack or availability zone that it is in. A partition's second home is in another zone than its owner
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    zone: Option<String>,
    /// Own no partitions, and only take scans. Such a worker can be added for a large backfill, and stopped at any time
    // Lends a machine to backfills. Four such workers beside two others built eight views 1.33 to 2.60 times as fast,
    // in rough runs on a crowded machine (journal/past-runs.md, "Workers that are only for backfills"). Off because
    // such a worker takes no share of the standing load. Turn it on for machines that are added for a large backfill.
    // No journal entry has those runs; journal/backfill-rule.md has the design of scans on another worker.
    #[arg(long)]
    backfill_only: bool,
}

/// As many as one query can keep busy, so that a runaway join leaves threads for other reads.
const SPARE_QUERY_THREADS: usize = 4;

pub fn run(Options { identity, resources, zone, backfill_only }: Options) -> Result<()> {
    process::prepare();
    let external = identity.places.open(&identity.dir, &identity.store, identity.meta.as_deref())?;
    let threads = resources.threads(1);
    let (peers, clients) = (Pool::Peers.start(2)?, Pool::Clients.start(threads.max(2))?);
    let queries = Pool::Queries.start(threads + SPARE_QUERY_THREADS)?;
    let executor = process::start_executor(threads)?;
    let (long_reads, watcher) = (executor.pool(Class::LongReads), executor.clone());
    seamline_sql::move_long_reads(
        move |task| {
            let running = long_reads.run(async { Ok(task.await) });
            Box::pin(async { running.await.expect("it has no error of its own") })
        },
        move |poll| watcher.watch(Class::LongReads, poll),
        thread_clock::processor_time,
    );
    let sources = Pool::Sources.start(threads)?;
    let Footing { ports, doors: [sql, flight, http], first_login, peer_address, bucket, environment } =
        identity.settle(ports::DEFAULT, peers.handle(), clients.handle())?;
    let cache = identity.dir.join("cache");
    seamline_sql::limit_reads(resources.memory as usize / 3, &identity.dir.join("spill"), resources.cache)
        .context("can't make a folder for reads to spill to")?;
    let tuning = Tuning::within(resources.memory, threads);
    let vault = Vault::new(&[&environment.secret, &identity.access.password_key()?]).for_store(bucket.clone());
    let store = Store::new(bucket, Some((cache, resources.cache))).context("can't open the cache")?;
    let host = Host {
        store: crate::resident::share_memory(resources.memory, store)?.fetching_at_most(resources.memory / 64),
        compiler: Arc::new(SqlCompiler),
        foreground: executor.pool(Class::Epochs),
        storing: executor.pool(Class::Flushes),
        background: executor.pool(Class::Backfills),
        reading: executor.pool(Class::Reads),
        long_reading: executor.pool(Class::LongReads),
        threads,
        memory_bytes: resources.memory,
        processor_time: thread_clock::processor_time,
        broadcasts: Default::default(),
        spending: Default::default(),
        table_costs: Default::default(),
        pages: Pages::default(),
        tuning,
    };
    let address = |port| Some(identity.access.address(port));
    let addresses = Addresses {
        peer: environment.credentials.address(peer_address),
        sql: address(ports.sql()),
        flight: address(ports.flight()),
        http: address(ports.http()),
    };

    clients.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        let start = if backfill_only { Worker::start_backfill_only } else { Worker::start };
        let worker = start(identity.name, addresses, host, Environment { zone, ..environment });
        sources.spawn(seamline_connectors::run(
            worker.source_writers(),
            Arc::new(worker.clone()),
            vault.clone(),
            Arc::new(external.clone()),
            identity.dir,
        ));
        let gateway = Gateway::new(
            Arc::new(worker.clone()),
            queries.handle().clone(),
            first_login,
            vault,
            external,
            resources.memory,
            threads,
        );
        tokio::spawn(gateway.sweep());
        let leave = async {
            terminate.recv().await;
            tracing::info!("handing its partitions over");
            worker.drain().await;
            gateway.close().await;
            tracing::info!("left");
        };
        // Only their loops of accepting run on this thread; each connection is a task of the pool's.
        tokio::select! {
            () = leave => Ok(()),
            error = worker.failure() => Err(error.into()),
            never = serve_sql(sql, gateway.clone()) => match never {},
            never = serve_flight(flight, gateway.clone()) => match never {},
            never = serve_http(http, gateway.clone(), identity.access.host()) => match never {},
        }
    })
}
