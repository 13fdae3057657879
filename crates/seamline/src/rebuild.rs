//! `seamline rebuild-log`: restores a commit log that was lost, or put back from a backup, from its copy in the store.
//! It also mends a store that has lost its copy of the log's latest entry.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use seamline_store::Bucket;
use seamline_store::log::{CommitLog, Entry, LEASE, Mirror, Rebuilt};

use crate::access::Access;

/// How long the store is watched for a cluster that is running on it with another log. Its leader shows itself sooner.
const WATCH_FOR: Duration = Duration::from_secs(4);

#[derive(clap::Args)]
pub struct Options {
    /// The cluster's store: s3://bucket/prefix, or a folder
    #[arg(long, value_name = "URL")]
    store: String,
    /// Its commit log: etcd://host:port,.../prefix (etcds:// for TLS), or a folder [default: one inside the store's]
    #[arg(long, value_name = "URL")]
    meta: Option<String>,
    /// Allow another log than the cluster has had: all nodes that used the old one have ended, and none is only paused
    // Off because a paused virtual machine may wake with its lease unexpired, and serve old rows. Turn it on once those
    // machines are off. See journal/bugs/old-site-after-a-rebuild.md.
    #[arg(long)]
    old_site_is_off: bool,
    #[command(flatten)]
    access: Access,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Options { store, meta, old_site_is_off, access }: Options) -> Result<()> {
    let tls = access.client_tls()?;
    let log = CommitLog::open(meta.as_deref(), &store, tls.as_ref());
    let bucket = Bucket::open(&store).with_context(|| format!("can't open the store {store}"))?;
    let log = log.context("can't open the commit log")?;
    let mirror = Mirror::new(log.clone(), bucket);

    let (signs_of_life, latest) = (mirror.signs_of_life().await?, log.latest().await?);
    tokio::time::sleep(WATCH_FOR).await;
    ensure!(
        mirror.signs_of_life().await? == signs_of_life,
        "a cluster is committing to this store, so its log needs no rebuilding; nothing was changed"
    );
    ensure!(
        log.latest().await? == latest,
        "a cluster with another store is committing to this log: check --store and --meta; nothing was changed"
    );

    // A tenth longer, as clocks differ in their rates.
    let leases_lapse = async { tokio::time::sleep(LEASE + LEASE / 10).await };
    let Rebuilt { before, after } =
        mirror.rebuild(old_site_is_off, leases_lapse).await.context("the log was not rebuilt")?;
    let Some(after) = after else {
        println!("The log has lost nothing. It is at {}.", describe(before.as_ref()));
        return Ok(());
    };
    println!("The log was at {}.\nIt is now at {}.", describe(before.as_ref()), describe(Some(&after)));
    println!(
        "That commit's catalog and manifests are intact, and the objects that they name are present.\n\
         It has every acknowledged write, unless the store itself has lost its newest files, which nothing in it can show.\n\
         It may also have writes that were in flight, and were never acknowledged.\n\
         Start the coordinators again."
    );
    Ok(())
}

fn describe(entry: Option<&Entry>) -> String {
    let Some(Entry { number, commit, .. }) = entry else { return "its start, with no entry".into() };
    let Some(commit) = commit else { return format!("entry {number}, before any commit") };
    format!("entry {number}, epoch {} of {}", commit.epoch, humantime::format_rfc3339_millis(commit.barrier_at))
}
