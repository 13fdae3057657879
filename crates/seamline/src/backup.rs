//! `seamline backup` and `seamline restore`. The copying is the store's; this finds the cluster, and pins a commit.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow};
use seamline_client::{Target, local_url};
use seamline_core::{ClusterId, Epoch, SqlState};
use seamline_store::Bucket;
use seamline_store::backup::{self, Copied};
use seamline_store::log::CommitLog;
use tokio::time::{Instant, sleep, timeout};
use tokio_postgres::Client;

use crate::access::Access;
use crate::key;
use crate::up::listing::Listing;

/// How many commits a backup tries. A pin ends with its worker, and each attempt keeps what it has copied.
const MAX_ATTEMPTS: usize = 100;
/// The pause before another worker is asked for a commit.
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// How long one worker has to pin a commit, and how long all of them together.
const PIN_TIMEOUT: Duration = Duration::from_secs(10);
const PIN_RETRY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct BackupOptions {
    /// Where the backups go: s3://bucket/prefix, or a folder. Only what earlier backups there lack is copied
    #[arg(long, value_name = "URL")]
    to: String,
    /// The folder of a cluster that `seamline up` runs
    #[arg(long, default_value = ".seamline")]
    dir: PathBuf,
    /// The PostgreSQL URL of any worker, instead. Either way, PGPASSWORD can give the password
    #[arg(long, value_name = "URL", conflicts_with = "dir", requires = "store")]
    connect: Option<String>,
    /// The cluster's store [default: that of the cluster in --dir]
    #[arg(long, value_name = "URL")]
    store: Option<String>,
}

#[derive(clap::Args)]
pub struct RestoreOptions {
    /// Where the backups are
    #[arg(long, value_name = "URL")]
    from: String,
    /// The epoch of the backup [default: the latest]
    #[arg(long)]
    epoch: Option<u64>,
    /// The folder for `seamline up` to run the new cluster in
    #[arg(long, default_value = ".seamline")]
    dir: PathBuf,
    /// The new cluster's store, which must be empty [default: one inside --dir]
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    /// Its commit log: etcd://host:port,.../prefix (etcds:// for TLS), or a folder [default: one inside the store's]
    #[arg(long, value_name = "URL")]
    meta: Option<String>,
    #[command(flatten)]
    access: Access,
}

#[tokio::main]
pub async fn back_up(BackupOptions { to, dir, connect, store }: BackupOptions) -> Result<()> {
    let (workers, store) = match connect.zip(store.clone()) {
        Some((worker, store)) => (vec![worker], store),
        None => {
            let advice =
                || format!("no cluster is running in {}; give its --dir, or --connect and --store", dir.display());
            let nodes = Listing::read(&dir).with_context(advice)?.nodes;
            let mut after_flag = nodes.iter().flat_map(|node| &node.argv).skip_while(|word| *word != "--store").skip(1);
            let store = store.or_else(|| after_flag.next().cloned()).context("give the cluster's --store")?;
            (nodes.into_iter().filter_map(|node| node.sql.as_deref().map(local_url)).collect(), store)
        }
    };
    let (store, to) = (open(&store)?, open(&to)?);
    let mut failure = None;
    for _ in 0..MAX_ATTEMPTS {
        let (_transaction, epoch, time) = pin_at_any(&workers).await.context("the backup has failed")?;
        match backup::back_up(&store, epoch, time, &to).await {
            Ok(copied) => {
                report("Backed up", epoch, &copied);
                return Ok(());
            }
            // The pin has ended, with its time or with its worker.
            Err(error) if error.state == SqlState::MISSING => failure = Some(error),
            Err(error) => return Err(error).context("the backup has failed"),
        }
    }
    Err(failure.expect("an attempt")).context("the backup has failed")
}

/// Asks the `workers` in turn, until one has [pinned](pin) a commit.
async fn pin_at_any(workers: &[String]) -> Result<(Client, Epoch, SystemTime)> {
    let began = Instant::now();
    for worker in workers.iter().cycle() {
        match timeout(PIN_TIMEOUT, pin(worker)).await.unwrap_or_else(|_| Err(anyhow!("a worker doesn't answer"))) {
            Err(_) if began.elapsed() < PIN_RETRY_TIMEOUT => sleep(RETRY_AFTER).await,
            pinned => return pinned,
        }
    }
    Err(anyhow!("the cluster has no workers"))
}

/// Opens a transaction, which keeps the objects of its epoch from being collected for as long as the client lives.
async fn pin(worker: &str) -> Result<(Client, Epoch, SystemTime)> {
    let client = Target::parse(worker)?.sql().await?;
    let settings = client.batch_execute("SET for_backup = on; SET idle_in_transaction_session_timeout = 0").await;
    settings.context(
        "the cluster can't keep a commit for the backup; if it runs an earlier release, use that one's binary",
    )?;
    client.batch_execute("BEGIN READ ONLY").await?;
    let commit = client.query_one("SELECT current_epoch(), now()", &[]).await?;
    Ok((client, Epoch(commit.get::<_, i64>(0) as u64), commit.get(1)))
}

#[tokio::main]
pub async fn restore(RestoreOptions { from, epoch, dir, store, meta, access }: RestoreOptions) -> Result<()> {
    let backups = open(&from)?;
    let epochs = backup::epochs(&backups).await?;
    let epoch = epoch.map(Epoch).or(epochs.last().copied()).filter(|epoch| epochs.contains(epoch));
    let listed = Vec::from_iter(epochs.iter().map(Epoch::to_string)).join(", ");
    let epoch = epoch.with_context(|| format!("{from} has no such backup; it has the epochs [{listed}]"))?;

    match (&access.key_file, &store) {
        (Some(file), None) => key::install(file, &dir)?,
        (Some(_), Some(_)) => eprintln!("warning: no key is kept in a store, so give --key-file to the new nodes too"),
        (None, _) => {}
    }
    let (store, tls) = (store.unwrap_or_else(|| dir.join("store").to_string_lossy().into()), access.client_tls()?);
    let log = CommitLog::open(meta.as_deref(), &store, tls.as_ref());
    let (store, log) = (open(&store)?, log.context("can't open the commit log")?);
    let copied = backup::restore(&backups, epoch, ClusterId(rand::random()), &store, log).await;
    report("Restored", epoch, &copied.context("the restore has failed")?);
    println!(
        "Start a cluster on that store, with any number of workers. It leaves the original's sources and sinks alone."
    );
    Ok(())
}

fn open(url: &str) -> Result<Bucket> {
    Bucket::open(url).with_context(|| format!("can't open {url}"))
}

fn report(done: &str, epoch: Epoch, Copied { needed, objects, bytes }: &Copied) {
    println!("{done} epoch {epoch}: copied {objects} of its {needed} objects, {bytes} bytes.");
}
