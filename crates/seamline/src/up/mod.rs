//! `seamline up`: a cluster on one machine, one process for each node.
//!
//! It holds no state of the cluster's but a [key](crate::key), and nodes don't know of it: each has a command line that would do as well by hand.
//! Since nodes are crash-only, it stops them by killing them, which loses nothing that was acknowledged.

pub mod listing;
mod supervised;

use std::convert::Infallible;
use std::io::Write;
use std::path::{Path, PathBuf, absolute};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use listing::{Entry, Listing};
use seamline_client::{Target, local_url};
use seamline_store::log::{CommitLog, Mirror};
use seamline_store::{Bucket, folder_at, forget_store};
use supervised::Supervised;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};
use tokio_postgres::error::SqlState;

use crate::access::{Access, Keys};
use crate::flags::{Argv, Cadence, ExternalPlaces, Resources, count};
use crate::ports::{self, Ports};
use crate::{init, lock};

const WATCH_EVERY: Duration = Duration::from_millis(20);
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// How long the nodes' start waits for the store to be initialized.
const INIT_TIMEOUT: Duration = Duration::from_secs(5);
/// A start that takes longer than this is remarked on.
const SLOW_START: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Options {
    /// How many workers
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = count(1024))]
    workers: usize,
    /// How many coordinators: one leads, the others stand by
    // A second one is a standby, which takes over at once if the leader dies, and 2.4 s after it fell silent in a
    // drill; the gain over restarting a lone coordinator was not measured. Why there is none by default is not
    // recorded, but `up` restarts a node that dies. Give 2 to outlast a leader that hangs, or to try failover. See
    // journal/failover.md.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = count(16))]
    coordinators: usize,
    /// For drills: put the workers in so many zones, in turn
    #[arg(long, value_name = "N", value_parser = count(1024))]
    zones: Option<usize>,
    /// The cluster's folder. If it holds one already, that resumes
    #[arg(long, default_value = ".seamline")]
    dir: PathBuf,
    /// The first worker's SQL port; each node takes the next four. 0 takes free ones
    #[arg(long, default_value_t = ports::DEFAULT)]
    port: u16,
    /// Where committed data lives: s3://bucket/prefix, or a folder [default: <dir>/store]
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    /// For drills: the store takes 100 ms longer for each request, and 2 s for one in a hundred
    // Shows on one machine what a slow bucket does: with it, a worker that joined with a cold cache cost 9.0 to 23.3 s
    // of staleness, which a fast store had hidden (`9ce2d04`, without its warming). Off because it only slows the
    // cluster. Turn it on for drills, never in production. See journal/rebalancing.md.
    #[arg(long)]
    slow_store: bool,
    /// Where commits are decided: etcd://host:port,.../prefix (etcds:// for TLS), or a folder [default: one inside the store's]
    #[arg(long, value_name = "URL")]
    meta: Option<String>,
    /// Go on with a store that has been rolled back or emptied, and lose the commits that it lacks
    // Off because what lies beneath a mount looks the same. Turn it on for one start. See journal/identity.md.
    #[arg(long)]
    accept_rollback: bool,
    /// Leave a node that dies dead
    // Keeps a crash from going unnoticed; the gain was not measured. Off so that the cluster heals by itself. Turn it
    // on in tests and drills that restart nodes themselves. journal/testing-the-seam.md says why tests do.
    #[arg(long)]
    no_restart: bool,
    #[command(flatten)]
    places: ExternalPlaces,
    #[command(flatten)]
    resources: Resources,
    #[command(flatten)]
    cadence: Cadence,
    #[command(flatten)]
    access: Access,
}

pub fn run(mut options: Options) -> Result<()> {
    let keys = options.access.keys()?;
    options.access.weaknesses(&keys).into_iter().for_each(|weakness| eprintln!("warning: {weakness}"));
    let dir = absolute(&options.dir)?;
    lock::hold(&dir)?;
    options.access.keep_key_in(&dir)?;
    Listing::remove(&dir);
    let mut nodes: Vec<_> = options.entries(&dir)?.into_iter().map(Supervised::new).collect();

    // On this one thread, because a node is killed when the thread that started it ends.
    let outcome = tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        options.check_store(&dir, &nodes, &keys).await?;
        let store = options.store(&dir)?;
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            biased;
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
            outcome = async { start(&mut nodes, &dir, &store).await?; watch(&mut nodes, &dir, !options.no_restart).await } => outcome,
        }
    });
    Listing::remove(&dir);
    nodes.iter_mut().for_each(Supervised::kill);
    outcome
}

impl Options {
    fn store(&self, dir: &Path) -> Result<String> {
        self.store.as_deref().map_or_else(|| Ok(dir.join("store").display().to_string()), location)
    }

    /// Fails if the nodes would wait for their store to be mounted, as only their logs would say so.
    async fn check_store(&self, dir: &Path, nodes: &[Supervised], keys: &Keys) -> Result<()> {
        if self.accept_rollback {
            // Earlier runs may have had more nodes than this one.
            return Ok(std::fs::read_dir(dir)?.try_for_each(|folder| forget_store(&folder?.path()))?);
        }
        // The nodes say why a store or a log can't be read.
        let store = self.store(dir)?;
        let Ok(bucket) = Bucket::open(&store) else { return Ok(()) };
        let mut notes = Vec::new();
        for node in nodes {
            let bucket = bucket.clone().remembered_in(&node.entry.dir);
            let Ok(verdict) = bucket.check_note().await else { return Ok(()) };
            verdict?;
            notes.extend(bucket.note());
        }
        if !notes.is_empty()
            && let Ok(log) = CommitLog::open(self.meta.as_deref(), &store, keys.tls.as_ref().map(|tls| &*tls.client))
            && let Ok(Some(latest)) = Mirror::new(log, bucket).latest().await
        {
            notes.iter().try_for_each(|note| note.check(latest.cluster, latest.commit.as_ref()))?;
        }
        Ok(())
    }

    /// The workers, and then the coordinators.
    fn entries(&self, dir: &Path) -> Result<Vec<Entry>> {
        let program = std::env::current_exe()?.display().to_string();
        let store = self.store(dir)?;
        let meta = self.meta.as_deref().map(location).transpose()?;
        self.places.open(dir, &store, meta.as_deref())?;
        let external = self.places.external.iter().map(|url| location(url)).collect::<Result<Vec<_>>>()?;
        let workers = (0..self.workers).map(|number| ("worker", number));
        let nodes = workers.chain((0..self.coordinators).map(|number| ("coordinator", number)));
        let entry = |((role, number), place): ((&str, usize), u16)| {
            let name = format!("{role}-{number}");
            let dir = dir.join(&name);
            lock::await_free(&dir).with_context(|| format!("{name} is still running"))?;
            let first = if self.port == 0 { Some(0) } else { self.port.checked_add(place * ports::PER_NODE) };
            let ports = Ports::choose(self.access.listen, first.context("--port is too high for so many nodes")?)?;
            ports.bind(self.access.listen)?;

            let argv = Argv(vec![program.clone(), role.to_owned()]).flag("name", &name).flag("dir", dir.display());
            let argv = self.access.pass_on(
                argv.flag("store", &store)
                    .switch("slow-store", self.slow_store)
                    .optional("meta", meta.as_ref())
                    .flag("port", ports.0),
            )?;
            let argv = external.iter().fold(argv, |argv, url| argv.flag("external", url));
            let is_worker = role == "worker";
            let zone = self.zones.map(|zones| format!("zone-{}", number % zones));
            let Argv(argv) = match is_worker {
                true => self.resources.pass_on(argv.optional("zone", zone), self.workers),
                false => self.cadence.pass_on(argv.flag("workers", self.workers)),
            };
            let sql = is_worker.then(|| self.access.sql_url(ports.sql())).transpose()?;
            let flight = is_worker.then(|| self.access.flight_url(ports.flight()));
            let (http, peer) = (self.access.http_url(ports.http()), self.access.address(ports.peer()));
            Ok(Entry { name, role: role.to_owned(), pid: 0, running: false, dir, argv, sql, flight, http, peer })
        };
        nodes.zip(0..).map(entry).collect()
    }
}

/// A URL as it is, or a folder in a form that holds from any working directory.
fn location(text: &str) -> Result<String> {
    Ok(folder_at(text).map_or_else(|| Ok(text.into()), absolute)?.display().to_string())
}

/// Initializes a `store` that has failed at first. Meanwhile, the nodes say what is wrong with it.
async fn keep_initializing(store: &str) -> Infallible {
    while init::initialize(store).await.is_err() {
        sleep(RETRY_AFTER).await;
    }
    std::future::pending().await
}

/// Returns once every worker serves SQL. A node that gives up before then won't do better a second time.
async fn start(nodes: &mut [Supervised], dir: &Path, store: &str) -> Result<()> {
    // Before the coordinators start, or they would warn that a new store holds no cluster.
    let is_prepared = matches!(timeout(INIT_TIMEOUT, init::initialize(store)).await, Ok(Ok(_)));
    let urls: Vec<_> = nodes.iter().filter_map(|node| node.entry.sql.clone()).collect();
    let workers = urls.iter().map(|url| Target::parse(&local_url(url))).collect::<Result<Vec<_>>>()?;
    let serving = join_all(workers.iter().map(async |worker| {
        while timeout(SLOW_START, serves(worker)).await != Ok(true) {
            sleep(WATCH_EVERY).await;
        }
    }));
    let failing = async {
        for round in 0.. {
            for node in nodes.iter_mut() {
                if let Some(status) = node.tend(true)?.filter(|status| status.code().is_some()) {
                    bail!("{} couldn't start ({status}):\n{}", node.entry.name, node.last_words());
                }
            }
            if WATCH_EVERY * round == SLOW_START {
                say(format!("Still waiting for the nodes. Their logs are in {}", dir.display()));
            }
            sleep(WATCH_EVERY).await;
        }
        Ok(())
    };
    tokio::select! {
        outcome = failing => outcome?,
        never = keep_initializing(store), if !is_prepared => match never {},
        _ = serving => {}
    }
    // The cluster exists now, so no restart may found another.
    for coordinator in &mut nodes[urls.len()..] {
        coordinator.entry.argv.push("--resume".into());
    }
    let (workers, coordinators) = (urls.len(), nodes.len() - urls.len());
    say(format!(
        "Seamline is up, in {} (workers: {workers}, coordinators: {coordinators}). Ctrl-C stops it.",
        dir.display()
    ));
    let quote = if urls[0].contains('&') { "'" } else { "" };
    say(format!("\n    psql {quote}{}{quote}\n    console: {}\n", urls[0], nodes[0].entry.http));
    Ok(())
}

/// To refuse a password, a worker has to know the latest commit.
async fn serves(worker: &Target) -> bool {
    let asked = async { worker.sql().await?.simple_query("SELECT current_epoch()").await }.await;
    asked.err().is_none_or(|error| error.code() == Some(&SqlState::INVALID_PASSWORD))
}

/// Keeps the nodes running and `cluster.json` current, for ever.
async fn watch(nodes: &mut [Supervised], dir: &Path, restart: bool) -> Result<()> {
    let mut written = None;
    loop {
        for node in nodes.iter_mut() {
            match node.tend(restart) {
                Ok(None) => {}
                Ok(Some(status)) if status.success() => say(format!("{} has left the cluster", node.entry.name)),
                Ok(Some(status)) => {
                    say(format!("{} died ({status}){}", node.entry.name, if restart { "; restarting it" } else { "" }));
                }
                // The others can go on without it.
                Err(error) => say(format!("{error:#}")),
            }
        }
        let listing = Listing { nodes: nodes.iter().map(|node| node.entry.clone()).collect() };
        if written.as_ref() != Some(&listing) {
            match listing.write(dir) {
                Ok(()) => written = Some(listing),
                Err(error) if written.is_none() => return Err(error),
                // A full disk is no reason to stop a cluster: try again next time.
                Err(_) => {}
            }
        }
        sleep(WATCH_EVERY).await;
    }
}

/// Unlike `println!`, doesn't panic if nobody is listening any more.
fn say(line: String) {
    writeln!(std::io::stdout(), "{line}").ok();
}
