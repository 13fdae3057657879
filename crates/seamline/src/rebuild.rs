//! `seamline rebuild-log`: restores a commit log that was lost, or put back from a backup, from its copy in the store.
//! It also mends a store that has lost its newest copies of the log's entries.

use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use seamline_store::Bucket;
use seamline_store::log::{CommitLog, Entry, LEASE, LastKnown, Mirror, Rebuilt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};

use crate::access::Access;

/// How long the store is watched for a cluster that is running on it with another log. Its leader shows itself sooner.
const WATCH_FOR: Duration = Duration::from_secs(4);

/// How long a node's machine has to answer a call.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Options {
    /// The cluster's store: s3://bucket/prefix, or a folder
    #[arg(long, value_name = "URL")]
    store: String,
    /// Its commit log: etcd://host:port,.../prefix (etcds:// for TLS), or a folder [default: one inside the store's]
    #[arg(long, value_name = "URL")]
    meta: Option<String>,
    /// Allow another log than the cluster has had, or nodes that don't answer: those have ended, and none is only paused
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

    if let Some(last) = mirror.last_known().await? {
        check_old_site(&last, old_site_is_off).await?;
    }

    // A tenth longer, as clocks differ in their rates.
    let leases_lapse = async { tokio::time::sleep(LEASE + LEASE / 10).await };
    let Rebuilt { before, after } =
        mirror.rebuild(old_site_is_off, leases_lapse).await.context("the log was not rebuilt")?;
    let Some(after) = after else {
        println!("The log has lost nothing. It is at {}.", describe(before.as_ref()));
        return Ok(());
    };
    if before.as_ref() == Some(&after) {
        println!(
            "The log has lost nothing, and the store has {} again. Start the coordinators again.",
            describe(Some(&after))
        );
        return Ok(());
    }
    println!("The log was at {}.\nIt is now at {}.", describe(before.as_ref()), describe(Some(&after)));
    println!(
        "That commit's catalog and manifests are intact, and the objects that they name are present.\n\
         It has every acknowledged write, unless the store itself has lost its newest files, which nothing in it can show.\n\
         It may also have writes that were in flight, and were never acknowledged.\n\
         Start the coordinators again."
    );
    Ok(())
}

/// Fails if the nodes that have `last` used the store may still be running on another store, or be paused with another log.
/// Equal addresses don't rule that out, as `localhost` or a service's name leads elsewhere at each site.
async fn check_old_site(last: &LastKnown, is_said_to_be_off: bool) -> Result<()> {
    let Entry { leader, commit, .. } = &last.entry;
    if last.is_store_behind {
        ensure!(
            call(&leader.address.host_port, last.is_elsewhere).await != Answer::Node,
            "{} leads from this log, so this store may be a copy of its own: check --store and --meta, and if both are \
             right, stop it first; nothing was changed",
            leader.name
        );
    } else if let (Some(commit), false) = (commit, is_said_to_be_off) {
        let answers = join_all(commit.members.iter().map(|it| call(&it.address.host_port, last.is_elsewhere))).await;
        let silent = commit.members.iter().zip(answers).filter(|(_, answer)| *answer == Answer::Silence);
        let silent = Vec::from_iter(silent.map(|(member, _)| format!("{} at {}", member.name, member.address)));
        ensure!(
            silent.is_empty(),
            "no answer comes from {}, and a paused site would serve old rows: end its nodes or power their machines off, and \
             then run this with --old-site-is-off; nothing was changed",
            silent.join(", ")
        );
    }
    Ok(())
}

/// What a call to a node's peer port meets.
#[derive(PartialEq, Eq)]
enum Answer {
    /// A worker or a leader.
    Node,
    /// A running machine, without one at that port.
    Vacant,
    /// Nothing, as from a machine that is paused, cut off or gone.
    Silence,
}

/// Calls `host_port`, unless that is a loopback address of a site that `is_elsewhere`.
async fn call(host_port: &str, is_elsewhere: bool) -> Answer {
    const TLS_ALERT: u8 = 21;
    // A restore blanks the addresses.
    if host_port.is_empty() {
        return Answer::Vacant;
    }
    let calling = async {
        let addresses = lookup_host(host_port).await.ok()?.filter(|it| !(is_elsewhere && it.ip().is_loopback()));
        let mut stream = match TcpStream::connect(&Vec::from_iter(addresses)[..]).await {
            Ok(stream) => stream,
            Err(error) => return (error.kind() == ErrorKind::ConnectionRefused).then_some(Answer::Vacant),
        };
        let mut reply = [0; 4];
        let _ = stream.write_all(b"\0\0\0\0\0\0\r\n").await;
        let _ = stream.read_exact(&mut reply).await;
        Some(if &reply == b"SNET" || reply[0] == TLS_ALERT { Answer::Node } else { Answer::Vacant })
    };
    tokio::time::timeout(CALL_TIMEOUT, calling).await.ok().flatten().unwrap_or(Answer::Silence)
}

fn describe(entry: Option<&Entry>) -> String {
    let Some(Entry { number, commit, .. }) = entry else { return "its start, with no entry".into() };
    let Some(commit) = commit else { return format!("entry {number}, before any commit") };
    format!("entry {number}, epoch {} of {}", commit.epoch, humantime::format_rfc3339_millis(commit.barrier_at))
}
