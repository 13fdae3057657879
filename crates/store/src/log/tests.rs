//! The same tests for every register. Those of etcd start the `etcd` on the `PATH`.

use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use seamline_core::{Epoch, Lineage, ObjectName, Position};
use tempfile::TempDir;

use super::folder::Folder;
use super::*;

fn entry(number: u64, leader: &str) -> Entry {
    let leader = Incumbent { name: leader.into(), address: Default::default(), started_at: SystemTime::UNIX_EPOCH };
    let (cluster, timeline) = Default::default();
    Entry { number, cluster, timeline, generation: Generation(number), leader, partition_count: 8, commit: None }
}

/// Loses the answer to its first swap.
struct Forgetful(Arc<dyn Register>, AtomicBool);

#[async_trait]
impl Register for Forgetful {
    async fn read(&self) -> Result<Option<Vec<u8>>> {
        self.0.read().await
    }

    async fn swap(&self, last: u64, number: u64, value: Vec<u8>) -> Result<bool> {
        let won = self.0.swap(last, number, value).await;
        if self.1.swap(true, Ordering::Relaxed) { won } else { Err(unavailable("the answer was lost")) }
    }
}

/// `open` gives another client of the same log each time.
async fn keeps_the_contract(open: impl Fn() -> CommitLog) {
    let log = open();
    assert_eq!(log.latest().await, Ok(None));
    assert!(!log.append(&entry(2, "hasty")).await, "a number was skipped");

    for number in 1..=20 {
        let race = (0..8).map(|racer| {
            let (log, entry) = (open(), entry(number, &format!("racer {racer}")));
            tokio::spawn(async move { (log.append(&entry).await.then_some(entry), log.latest().await) })
        });
        let (winners, seen): (Vec<_>, Vec<_>) = join_all(race).await.into_iter().map(Result::unwrap).unzip();
        let winners: Vec<_> = winners.into_iter().flatten().collect();
        assert_eq!(winners.len(), 1, "winners of {number}");
        assert!(seen.iter().all(|seen| *seen == Ok(Some(winners[0].clone()))));
    }

    for number in 1..=20 {
        assert!(!log.append(&entry(number, "sleeper")).await, "{number} was won twice");
    }

    let forgetful = || CommitLog::new(Arc::new(Forgetful(open().register, AtomicBool::new(false))));
    assert!(forgetful().append(&entry(21, "first")).await);
    assert!(!forgetful().append(&entry(21, "second")).await);
    assert_eq!(open().latest().await, Ok(Some(entry(21, "first"))));

    // A rebuild skips numbers, and none of those can be won afterwards.
    assert!(log.append_for_a_command(20, &entry(23, "late rebuild")).await.is_err());
    log.append_for_a_command(21, &entry(23, "rebuild")).await.unwrap();
    assert!(!log.append(&entry(22, "sleeper")).await && !log.append(&entry(23, "sleeper")).await);
    assert!(log.append(&entry(24, "successor")).await);

    // These are larger than etcd takes, and than gRPC does.
    let [large, rival] = ["a", "b"].map(|letter| entry(25, &letter.repeat(5 << 20)));
    assert!(log.append(&large).await && !open().append(&rival).await);
    assert!(open().latest().await == Ok(Some(large)));
    assert!(log.append(&entry(26, "small")).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn memory_keeps_the_contract() {
    let log = CommitLog::in_memory();
    keeps_the_contract(|| log.clone()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_keeps_the_contract() {
    let store = TempDir::new().unwrap();
    keeps_the_contract(|| CommitLog::open(None, store.path().to_str().unwrap(), None).unwrap()).await;
}

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn etcd_keeps_the_contract() {
    let data = TempDir::new().unwrap();
    let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [client, peer, dead] = listeners.map(|listener| listener.local_addr().unwrap());
    let server = Command::new("etcd")
        .arg(format!("--data-dir={}", data.path().display()))
        .args(["listen", "advertise"].map(|flag| format!("--{flag}-client-urls=http://{client}")))
        .arg(format!("--listen-peer-urls=http://{peer}"))
        .stderr(Stdio::null())
        .spawn();
    let mut server = Server(server.expect("etcd is installed"));

    let behind_a_dead_member =
        CommitLog::open(Some(&format!("etcd://{dead},{client}/other")), "s3://bucket", None).unwrap();
    while behind_a_dead_member.latest().await.is_err() {
        assert!(server.0.try_wait().unwrap().is_none(), "etcd has exited");
        tokio::time::sleep(RETRY_AFTER).await;
    }
    assert!(behind_a_dead_member.append(&entry(1, "another cluster")).await);
    keeps_the_contract(|| CommitLog::open(Some(&format!("etcd://{client}/test")), "s3://bucket", None).unwrap()).await;
}

#[tokio::test]
async fn a_writer_paused_before_its_rename_cannot_win_a_trimmed_number() {
    let meta = TempDir::new().unwrap();
    let folder = Folder::open(meta.path()).unwrap();
    let draft = folder.prepare(0, b"stale");
    for number in 1..=10 {
        assert!(folder.swap(number - 1, number, vec![number as u8]).await.unwrap());
    }
    assert!(!meta.path().join("log/1").exists());
    assert!(!folder.install(0, 1, draft).unwrap());
    assert_eq!(folder.read().await, Ok(Some(vec![10])));
}

#[test]
fn no_damaged_entry_is_believed() {
    let bytes = encode(&entry(1, "leader"));
    for at in 0..bytes.len() {
        let mut flipped = bytes.clone();
        flipped[at] ^= 1;
        assert!(decode(&flipped).is_err() && decode(&bytes[..at]).is_err());
    }
}

#[test]
fn a_log_from_before_the_terms_that_a_lineage_keeps_is_rebuilt() {
    let (old, mut newest) = (committing(5, 5), committing(400, 5));
    let lineage = &mut newest.commit.as_mut().unwrap().lineage;
    *lineage = (6..400).fold(lineage.clone(), |it, n| it.then(Position { timeline: Timeline(n), epoch: Epoch(n) }));
    assert!(rebuild::leads_to(&old, &newest));
    assert!(!rebuild::leads_to(&Entry { cluster: ClusterId(99), ..old }, &newest));
}

fn committing(number: u64, epoch: u64) -> Entry {
    let (catalog, ownership, members, scanned, trailing) = Default::default();
    let (generation, epoch, barrier_at) = (Generation(1), Epoch(epoch), SystemTime::UNIX_EPOCH);
    let lineage = Lineage::default().then(Position { timeline: Timeline(0), epoch: Epoch(1) });
    let lineage = lineage.then(Position { timeline: Timeline(0), epoch });
    let (uptime, confirmed_time) = (Default::default(), barrier_at);
    let commit = Commit {
        generation,
        epoch,
        lineage,
        catalog,
        ownership,
        members,
        barrier_at,
        uptime,
        confirmed_time,
        retention_clock: None,
        machine_uptime: None,
        scanned,
        trailing,
        once_readable: Default::default(),
        largest_workers: Default::default(),
        smallest_workers: None,
    };
    Entry { commit: Some(commit), generation, ..entry(number, "leader") }
}

/// A log that has the first `kept` of `copied` entries, each a commit.
async fn mirrored(kept: u64, copied: u64) -> (CommitLog, Mirror) {
    let log = CommitLog::in_memory();
    let mirror = Mirror::new(log.clone(), crate::Bucket::new(Arc::new(object_store::memory::InMemory::new())));
    for number in 1..=copied {
        mirror.copy(&committing(number, number)).await.unwrap();
        assert!(number > kept || log.append(&committing(number, number)).await);
    }
    (log, mirror)
}

#[tokio::test]
async fn a_log_that_lacks_only_its_last_commit_gets_it_from_the_mirror() {
    let (log, mirror) = mirrored(4, 5).await;
    mirror.copy(&Entry { number: 5, generation: Generation(2), ..committing(4, 4) }).await.unwrap();
    assert_eq!(mirror.latest().await, Ok(Some(committing(5, 5))));
    assert!(log.append(&committing(5, 5)).await, "its author has not lost");
}

#[tokio::test]
async fn a_commits_objects_are_found_although_the_store_never_answers_for_all_at_once() {
    let folder = TempDir::new().unwrap();
    let bucket = crate::Bucket::open(folder.path().to_str().unwrap()).unwrap();
    let (mirror, last) = (Mirror::new(CommitLog::in_memory(), bucket.clone()), committing(5, 5));
    let objects = [0, 1].map(|sequence| ObjectName::new(Generation(1), 0, sequence));
    // A link to itself is an error, and not a missing file.
    let make_fail = |object: ObjectName| {
        std::os::unix::fs::symlink(object.to_string(), folder.path().join("link")).unwrap();
        std::fs::rename(folder.path().join("link"), folder.path().join(format!("objects/{object}"))).unwrap();
    };
    mirror.copy(&last).await.unwrap();
    bucket.put(objects[0], "".into()).await.unwrap();
    make_fail(objects[1]);
    let take_turns = async {
        for turn in 0..200 {
            tokio::time::sleep(3 * RETRY_AFTER).await;
            make_fail(objects[turn % 2]);
            bucket.put(objects[1 - turn % 2], "".into()).await.unwrap();
        }
    };
    tokio::select! {
        lacking = mirror.lacks(&last, &objects) => assert_eq!(lacking, None),
        () = take_turns => panic!("it is still looking"),
    }
}

#[tokio::test]
async fn no_commit_is_backed_up_for_another_of_the_same_number() {
    let bucket = crate::Bucket::new(Arc::new(object_store::memory::InMemory::new()));
    Mirror::new(CommitLog::in_memory(), bucket.clone()).copy(&committing(5, 5)).await.unwrap();
    let later = SystemTime::UNIX_EPOCH + std::time::Duration::from_micros(1);
    let refusal = crate::backup::back_up(&bucket, Epoch(5), later, &bucket).await.unwrap_err();
    assert!(refusal.message.contains("is it this cluster's?"), "{refusal}");
    assert_eq!(Mirror::copy_of(&bucket, Epoch(5), SystemTime::UNIX_EPOCH).await.map(|it| it.0), Ok(committing(5, 5)));
}

#[tokio::test]
async fn no_log_of_another_cluster_or_history_is_rebuilt() {
    let mut forked = committing(3, 3);
    let commit = forked.commit.as_mut().unwrap();
    commit.lineage = commit.lineage.clone().then(Position { timeline: Timeline(7), epoch: Epoch(4) });
    for foreign in [forked, Entry { cluster: ClusterId(7), ..committing(3, 3) }] {
        let (log, mirror) = mirrored(2, 20).await;
        assert!(log.append(&foreign).await);
        assert_eq!(mirror.rebuild(false, async {}).await.unwrap_err().state, SqlState::INVALID_ARGUMENT);
        assert_eq!(log.latest().await, Ok(Some(foreign)));
    }
}

#[tokio::test]
async fn a_log_whose_latest_copy_is_lost_keeps_its_commit() {
    let claim = Entry { number: 5, timeline: Timeline(7), ..committing(4, 4) };
    for latest in [committing(5, 5), claim] {
        let (log, mirror) = mirrored(4, 4).await;
        assert!(log.append(&latest).await);
        mirror.put_pulse(Timeline(7), 1).await.unwrap();
        let rebuilt = mirror.rebuild(false, async {}).await.unwrap().after.unwrap();
        assert!(rebuilt.commit == latest.commit && mirror.has_copy(&rebuilt).await.unwrap());
        assert_eq!(mirror.latest().await, Ok(Some(latest)), "the log is left as it is");
    }
}

#[tokio::test]
async fn no_log_that_is_ahead_is_taken_over_by_a_store_that_it_was_not_written_for() {
    let (claim, foreign) = (Timeline(7), ClusterId(7));
    for entries in [
        vec![Entry { number: 5, timeline: claim, ..committing(4, 4) }],
        vec![Entry { cluster: foreign, ..committing(5, 5) }],
        vec![committing(5, 3)],
        vec![committing(5, 5), Entry { number: 6, timeline: claim, ..committing(5, 5) }],
    ] {
        let (log, mirror) = mirrored(4, 4).await;
        mirror.put_pulse(Timeline(0), 1).await.unwrap();
        for entry in &entries {
            assert!(log.append(entry).await);
        }
        assert_eq!(mirror.rebuild(false, async {}).await.unwrap_err().state, SqlState::INVALID_ARGUMENT);
        assert_eq!((log.latest().await.unwrap().as_ref(), mirror.highest().await), (entries.last(), Ok(4)));
    }
}

#[tokio::test]
async fn a_log_that_lacks_more_is_refused_until_it_is_rebuilt() {
    for kept in [0, 18] {
        let (log, mirror) = mirrored(kept, 20).await;
        mirror.trim(20).await.unwrap();
        assert!(mirror.latest().await.unwrap_err().message.contains("rebuild-log"));
        let rebuilt = mirror.rebuild(false, async {}).await.unwrap().after.unwrap();
        assert!(rebuilt.commit == committing(20, 20).commit && rebuilt.generation > Generation(1));
        assert_eq!(mirror.latest().await, Ok(Some(rebuilt)));
        assert!(!log.append(&committing(21, 21)).await, "the old leader is fenced");
        assert_eq!(mirror.rebuild(false, async {}).await.unwrap().after, None);
    }
}
