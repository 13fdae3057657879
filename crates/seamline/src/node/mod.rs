//! One node as a process: its folder, ports, log and threads.
//!
//! A node is crash-only. All that matters is in the store, so it has nothing to save on its way out, and being killed
//! is an ordinary way to stop.

pub mod coordinator;
mod process;
mod thread_clock;
pub mod worker;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result};
use seamline_gateway::{FirstLogin, Port};
use seamline_node::{Environment, Tcp};
use seamline_store::log::CommitLog;
use seamline_store::{Bucket, forget_store};
use tokio::net::TcpListener;
use tokio::runtime::Handle;

use crate::access::{Access, Keys};
use crate::flags::ExternalPlaces;
use crate::lock;
use crate::ports::Ports;

/// The flags of both roles.
#[derive(clap::Args)]
struct Identity {
    /// The node's name, which no other node of the cluster has
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    name: String,
    /// Its own folder: a cache, which can be wiped whenever it is down
    #[arg(long)]
    dir: PathBuf,
    /// Where committed data lives: s3://bucket/prefix, or a folder that all nodes share
    #[arg(long, value_name = "URL")]
    store: String,
    /// Where commits are decided: etcd://host:port,.../prefix (etcds:// for TLS), or a folder [default: one inside the store's]
    #[arg(long, value_name = "URL")]
    meta: Option<String>,
    /// Serve the store although it lacks commits that this node has seen. Give it for one start only
    // Lets a store that was rolled back or emptied on purpose be served. Off because what lies beneath a mount looks the
    // same. See journal/identity.md.
    #[arg(long)]
    accept_rollback: bool,
    /// For drills: the store takes 100 ms longer for each request, and 2 s for one in a hundred
    // Shows on one machine what a slow bucket does: with it, a worker that joined with a cold cache cost 9.0 to 23.3 s
    // of staleness, which a fast store had hidden (`9ce2d04`, without its warming). Off because it only slows the
    // cluster. Turn it on for drills, never in production. See journal/rebalancing.md.
    #[arg(long)]
    slow_store: bool,
    /// The first of its four ports: SQL, Flight, HTTP and peers. 0 takes free ones [default: 4567, or 4563 for a coordinator]
    #[arg(long)]
    port: Option<u16>,
    /// Where peers dial it, if not at its advertised host and its fourth port
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port)]
    peer_advertise: Option<String>,
    #[command(flatten)]
    places: ExternalPlaces,
    #[command(flatten)]
    access: Access,
}

/// What a node holds before it speaks to anyone.
struct Footing {
    ports: Ports,
    /// For SQL, Flight and HTTP.
    doors: [Port; 3],
    first_login: FirstLogin,
    peer_address: String,
    bucket: Bucket,
    environment: Environment,
}

impl Identity {
    /// `peers` is the runtime that talks to other nodes, and `clients` the one that serves the doors.
    fn settle(&self, default_port: u16, peers: &Handle, clients: &Handle) -> Result<Footing> {
        let keys = self.access.keys()?;
        self.access.weaknesses(&keys).into_iter().for_each(|weakness| tracing::warn!("{weakness}"));
        let Keys { secret, first_login, tls } = keys;
        lock::hold(&self.dir)?;
        if self.accept_rollback {
            tracing::warn!("with --accept-rollback, this node serves whatever is in its store: leave it out next time");
            forget_store(&self.dir).context("can't forget the commits that this node has seen")?;
        }
        let ports = Ports::choose(self.access.listen, self.port.unwrap_or(default_port))?;
        let [sql, flight, http, peer] = ports.bind(self.access.listen)?;
        let peer_address = self.peer_advertise.clone().unwrap_or_else(|| self.access.address(ports.peer()));

        let door = |listener| {
            let _context = clients.enter();
            anyhow::Ok(Port::new(TcpListener::from_std(listener)?, tls.clone().map(|tls| tls.server)))
        };
        let doors = [door(sql)?, door(flight)?, door(http)?];

        let _context = peers.enter();
        let log = CommitLog::open(self.meta.as_deref(), &self.store, tls.as_ref().map(|tls| &*tls.client));
        let log = log.context("can't open the commit log")?;
        let bucket = Bucket::open(&self.store).with_context(|| format!("can't open the store {}", self.store))?;
        let bucket = if self.slow_store { bucket.slowed() } else { bucket };
        let bucket = bucket.repairing().telling_endpoints_apart().remembered_in(&self.dir);
        let network = Arc::new(Tcp::new(peer, tls, peers)?);
        let environment = Environment {
            network,
            log,
            clock: Arc::new(SystemTime::now),
            machine_uptime: seamline_core::clock::MachineUptime::now,
            process_time: Some(process::process_time),
            runtime: peers.clone(),
            zone: None,
            secret,
            credentials: Default::default(),
            silences: Default::default(),
            transfers: Default::default(),
            hooks: Default::default(),
        };
        tracing::info!(name = self.name, pid = std::process::id(), port = ports.0, store = self.store, "started");
        Ok(Footing { ports, doors, first_login, peer_address, bucket, environment })
    }
}

fn host_and_port(text: &str) -> Result<String, &'static str> {
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(text.to_owned()),
        _ => Err("give a host and a port, such as 10.0.0.7:4570"),
    }
}
