//! What clients see of a cluster while its nodes come and go. Time is tokio's, and passes only when all are idle.

mod busy_leader;
mod deadlines;
mod delays;
mod freshness;
mod load;
mod readiness;
mod rig;
mod scanners;
mod slow_workers;
mod upgrades;

use std::time::Duration;

use futures::StreamExt;
use seamline_core::SqlState;
use seamline_core::catalog::Noun;
use seamline_core::cluster::{Cluster, Command};
use seamline_core::write::Write;
use seamline_store::log::CommitLog;
use tokio::time::{Instant, sleep, timeout};

use rig::{Rig, TABLE, batch, row, rows, rows_at};

const MINUTE: Duration = Duration::from_secs(60);

/// Enough producers for each worker to be the home of some.
const PRODUCERS: [&str; 6] = ["p0", "p1", "p2", "p3", "p4", "p5"];

#[tokio::test(start_paused = true)]
async fn a_stream_skips_repeats_refuses_gaps_and_is_fenced_by_a_newer_one() {
    let (_rig, a, b) = Rig::start().await;
    let mut older = a.produce(TABLE, "p", Duration::ZERO).await.unwrap();
    let first = older.send(1, batch(1)).await.unwrap();
    assert_eq!(older.send(3, batch(3)).await.err().unwrap().state, SqlState::INVALID_ARGUMENT);

    let mut newer = b.produce(TABLE, "p", Duration::ZERO).await.unwrap();
    assert_eq!(older.send(2, batch(-2)).await.err().unwrap().state, SqlState::FENCED);
    let (repeat, second) = (newer.send(1, batch(1)).await.unwrap(), newer.send(2, batch(2)).await.unwrap());
    assert_eq!(newer.send(4, batch(4)).await.err().unwrap().state, SqlState::INVALID_ARGUMENT);
    drop((older, newer));

    let epochs = [first.await, repeat.await, second.await].map(Result::unwrap);
    assert_eq!(epochs, [a.snapshot().await.unwrap().epoch(); 3]);
    assert_eq!(rows(&a).await, [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn other_rows_under_an_uncommitted_offset_are_refused_with_the_batches_behind_them() {
    let (_rig, a, b) = Rig::start().await;
    let mut first = a.produce(TABLE, "p", Duration::ZERO).await.unwrap();
    for offset in 1..=300 {
        drop(first.send(offset, batch(offset as i64)).await.unwrap());
    }
    for (worker, old) in [(&a, 300), (&b, 300), (&a, 128), (&b, 129)] {
        let mut stream = worker.produce(TABLE, "p", Duration::ZERO).await.unwrap();
        let batches = vec![(old - 1, batch(old as i64 - 1)), (old, batch(-1)), (old + 1, batch(old as i64 + 1))];
        let refusals: Vec<_> = stream.send_all(batches).map(|it| it.err().map(|error| error.state)).collect().await;
        assert_eq!(refusals, [None, Some(SqlState::INVALID_ARGUMENT), Some(SqlState::INVALID_ARGUMENT)]);
    }
    let (offset, token) = b.next_offset(TABLE, "p", Duration::ZERO).await.unwrap();
    assert_eq!((offset, token > 0), (301, true));
    assert_eq!(rows(&a).await, Vec::from_iter(1..=300));
}

#[tokio::test(start_paused = true)]
async fn a_stream_without_a_token_is_refused_once_its_producer_has_had_one() {
    let (_rig, a, b) = Rig::start().await;
    for name in PRODUCERS {
        let (offset, token) = a.next_offset(TABLE, name, Duration::ZERO).await.unwrap();
        let mut successor = a.produce_with_token(TABLE, name, Duration::ZERO, token).await.unwrap();
        assert_eq!(b.produce(TABLE, name, Duration::ZERO).await.err().unwrap().state, SqlState::FENCED);
        successor.send(offset, batch(1)).await.unwrap().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_was_held_up_on_its_way_to_the_home_fences_only_those_that_arrived_before_it() {
    let (_rig, a, b) = Rig::start().await;
    for name in PRODUCERS {
        let mut live = a.produce(TABLE, name, Duration::ZERO).await.unwrap();
        assert_eq!(b.produce(TABLE, name, MINUTE).await.err().unwrap().state, SqlState::UNAVAILABLE);
        live.send(1, batch(1)).await.unwrap().await.unwrap();
        tokio::time::sleep(2 * MINUTE).await;
        b.produce(TABLE, name, MINUTE).await.unwrap();
        assert_eq!(live.send(2, batch(2)).await.err().unwrap().state, SqlState::FENCED);
    }
}

#[tokio::test(start_paused = true)]
async fn a_home_that_has_been_replaced_unawares_does_not_blame_its_producer_for_a_gap() {
    let (rig, a, _b) = Rig::start().await;
    let mut stream = a.produce(TABLE, "p", Duration::ZERO).await.unwrap();
    let mut entry = rig.log.latest().await.unwrap().unwrap();
    (entry.number, entry.generation.0) = (entry.number + 1, entry.generation.0 + 1);
    assert!(rig.log.append(&entry).await);
    assert_eq!(stream.send(2, batch(2)).await.err().unwrap().state, SqlState::UNAVAILABLE);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_acknowledged_or_read_before_its_commit() {
    let (_rig, a, b) = Rig::start().await;
    a.command(Command::HoldCommits(true)).await.unwrap();
    let mut batch = a.produce(TABLE, "p", Duration::ZERO).await.unwrap().send(1, batch(1)).await.unwrap();
    let mut statement = b.write(Write::Put(row(2)));
    assert!(timeout(MINUTE, &mut batch).await.is_err() && timeout(MINUTE, &mut statement).await.is_err());
    assert!(rows(&b).await.is_empty());

    a.command(Command::HoldCommits(false)).await.unwrap();
    assert_eq!((batch.await.is_ok(), statement.await), (true, Ok(1)));
    assert_eq!(rows(&b).await, [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_batch_for_a_table_that_has_been_dropped_is_not_acknowledged() {
    let (_rig, a, _b) = Rig::start().await;
    let mut stream = a.produce(TABLE, "p", Duration::ZERO).await.unwrap();
    a.command(Command::Drop { names: vec!["t".into()], noun: Noun::Table, if_exists: false, cascade: false })
        .await
        .unwrap();
    assert_eq!(stream.send(1, batch(1)).await.unwrap().await.unwrap_err().state, SqlState::UNDEFINED_RELATION);
}

#[tokio::test(start_paused = true)]
async fn streams_go_on_through_the_loss_and_the_return_of_another_worker() {
    let (rig, a, b) = Rig::start().await;
    let (mut streams, mut acknowledgements) = (Vec::new(), Vec::new());
    for name in PRODUCERS {
        streams.push(a.produce(TABLE, name, Duration::ZERO).await.unwrap());
    }
    for offset in 1..=200 {
        for stream in &mut streams {
            acknowledgements.push(stream.send(offset, batch(offset as i64)).await.unwrap());
        }
        match offset {
            20 => rig.cut_off("b"),
            60 => rig.cut_off("nobody"),
            _ => tokio::time::sleep(Duration::from_millis(300)).await,
        }
    }
    drop(streams);
    futures::future::try_join_all(acknowledgements).await.unwrap();
    assert!(b.is_serving());
    assert_eq!(rows(&a).await, Vec::from_iter((1..=200).flat_map(|row| [row; PRODUCERS.len()])));
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_was_fenced_unawares_is_not_resumed() {
    let (rig, a, _b) = Rig::start().await;
    let mut older = Vec::new();
    for name in PRODUCERS {
        older.push(a.produce(TABLE, name, Duration::ZERO).await.unwrap());
        a.produce(TABLE, name, Duration::ZERO).await.unwrap().send(1, batch(1)).await.unwrap().await.unwrap();
    }
    rig.cut_off("b");
    tokio::time::sleep(MINUTE).await;
    for mut stream in older {
        // Only a home that has survived can say why.
        let refusal = stream.send(2, batch(2)).await.err().unwrap();
        assert!([SqlState::UNAVAILABLE, SqlState::FENCED].contains(&refusal.state));
    }
    assert_eq!(rows(&a).await, [1; PRODUCERS.len()]);
}

#[tokio::test(start_paused = true)]
async fn a_newer_stream_that_sends_nothing_fences_the_older_for_good() {
    // The loss comes long after the newer streams have opened, or before anything of theirs can have been committed.
    for until_the_loss in [MINUTE, Duration::ZERO] {
        let (rig, a, _b) = Rig::start().await;
        let (mut older, mut newer) = (Vec::new(), Vec::new());
        for name in PRODUCERS {
            older.push(a.produce(TABLE, name, Duration::ZERO).await.unwrap());
            older.last_mut().unwrap().send(1, batch(1)).await.unwrap().await.unwrap();
        }
        for name in PRODUCERS {
            newer.push(a.produce(TABLE, name, Duration::ZERO).await.unwrap());
        }
        tokio::time::sleep(until_the_loss).await;
        rig.cut_off("b");
        tokio::time::sleep(MINUTE).await;
        drop(newer);
        rig.cut_off("nobody");
        tokio::time::sleep(MINUTE).await;
        for mut stream in older {
            let refusal = stream.send(2, batch(2)).await.err().unwrap();
            assert!([SqlState::UNAVAILABLE, SqlState::FENCED].contains(&refusal.state));
        }
        assert_eq!(rows(&a).await, [1; PRODUCERS.len()]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_newer_stream_fences_the_older_although_it_is_lost_before_any_commit() {
    let (rig, a, b) = Rig::start().await;
    let (mut older, mut newer) = (Vec::new(), Vec::new());
    for name in PRODUCERS {
        older.push(a.produce(TABLE, name, Duration::ZERO).await.unwrap());
        older.last_mut().unwrap().send(1, batch(1)).await.unwrap().await.unwrap();
    }
    a.command(Command::HoldCommits(true)).await.unwrap();
    for name in PRODUCERS {
        newer.push(b.produce(TABLE, name, Duration::ZERO).await.unwrap());
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    rig.cut_off("b");
    drop(newer);
    tokio::time::sleep(MINUTE).await;
    a.command(Command::HoldCommits(false)).await.unwrap();
    for mut stream in older {
        let refusal = stream.send(2, batch(2)).await.err().unwrap();
        assert!([SqlState::UNAVAILABLE, SqlState::FENCED].contains(&refusal.state));
    }
    assert_eq!(rows(&a).await, [1; PRODUCERS.len()]);
}

#[tokio::test(start_paused = true)]
async fn producers_resume_from_their_committed_offsets_when_a_worker_falls_silent() {
    let (rig, a, b) = Rig::start().await;
    let mut unacknowledged = Vec::new();
    for name in PRODUCERS {
        a.produce(TABLE, name, Duration::ZERO).await.unwrap().send(1, batch(1)).await.unwrap().await.unwrap();
    }
    for name in PRODUCERS {
        unacknowledged.push(b.produce(TABLE, name, Duration::ZERO).await.unwrap().send(2, batch(-2)).await.unwrap());
    }
    rig.cut_off("b");
    for lost in unacknowledged {
        assert_eq!(lost.await.unwrap_err().state, SqlState::UNAVAILABLE);
    }
    for name in PRODUCERS {
        let mut stream = a.produce(TABLE, name, Duration::ZERO).await.unwrap();
        drop(stream.send(1, batch(1)).await.unwrap());
        stream.send(2, batch(2)).await.unwrap().await.unwrap();
    }

    // Reads need only the log and the bucket, so even the worker that is cut off is never behind.
    assert_eq!(rows(&b).await, [[1; 6], [2; 6]].concat());
    assert_eq!(b.write(Write::Put(row(3))).await.unwrap_err().state, SqlState::UNAVAILABLE);
    rig.cut_off("nobody");
    b.serving().await;
    assert_eq!(rows(&a).await.len(), 12);
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_has_heartbeats_but_cannot_be_dialed_is_left_out() {
    let (rig, _a, b) = Rig::start().await;
    rig.close_port("a");
    for name in PRODUCERS {
        b.produce(TABLE, name, Duration::ZERO).await.unwrap().send(1, batch(1)).await.unwrap().await.unwrap();
    }
    assert_eq!(rows(&b).await, [1; 6]);
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_is_left_out_passes_streams_and_writes_on() {
    let (rig, a, b) = Rig::start().await;
    rig.close_port("a");
    for name in PRODUCERS {
        b.produce(TABLE, name, Duration::ZERO).await.unwrap();
    }
    b.command(Command::Flush).await.unwrap();
    assert!(!a.is_serving());

    let came_at = Instant::now();
    let mut stream = a.produce(TABLE, PRODUCERS[0], Duration::ZERO).await.unwrap();
    assert!(came_at.elapsed() < Duration::from_secs(1));
    stream.send(1, batch(1)).await.unwrap().await.unwrap();
    assert_eq!(rows(&b).await, [1]);
    a.write(Write::Put(row(2))).await.unwrap();
    assert_eq!(rows(&b).await, [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_does_not_wait_for_a_peer_that_has_been_left_out() {
    let (rig, a, _b) = Rig::start().await;
    futures::future::try_join_all((0..20).map(|n| a.write(Write::Put(row(n))))).await.unwrap();
    let pinned = a.snapshot().await.unwrap();
    rig.cut_off("b");
    a.command(Command::Flush).await.unwrap();
    for _ in 0..3 {
        let began = Instant::now();
        assert_eq!((rows_at(&*pinned).await.len(), began.elapsed()), (20, Duration::ZERO));
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_with_another_store_gets_no_partitions_and_is_told_apart() {
    let (mut rig, a, _b) = Rig::start().await;
    rig.bucket = seamline_store::Bucket::new(std::sync::Arc::new(object_store::memory::InMemory::new()));
    let _c = rig.worker("c");
    for n in 0..60 {
        sleep(Duration::from_secs(1)).await;
        assert_eq!(a.write(Write::Put(row(n))).await, Ok(1));
    }
    let c = a.status().await.unwrap().nodes.into_iter().find(|node| node.name == "c").unwrap();
    assert!(c.partitions == 0 && c.error.unwrap().contains("--store"));
    assert_eq!(rig.coordinator("leader").run().await.state, SqlState::INVALID_ARGUMENT);
}

#[tokio::test(start_paused = true)]
async fn a_standby_takes_over_from_a_silent_leader_but_not_from_one_that_holds_commits() {
    let (rig, a, _b) = Rig::start().await;
    let standby = rig.coordinator("standby");
    let running = standby.clone();
    tokio::spawn(async move { running.run().await });
    a.command(Command::HoldCommits(true)).await.unwrap();
    sleep(MINUTE).await;
    assert!(!standby.is_leader());

    rig.cut_off("leader");
    let cut_at = Instant::now();
    assert_eq!(a.write(Write::Put(row(1))).await, Ok(1));
    assert!(standby.is_leader() && cut_at.elapsed() < Duration::from_secs(5));

    rig.cut_off("nobody");
    sleep(MINUTE).await;
    let nodes = a.status().await.unwrap().nodes;
    let nodes: Vec<_> = nodes.iter().map(|node| (&*node.name, &*node.state, node.partitions)).collect();
    assert_eq!(nodes, [("a", "active", 4), ("b", "active", 4), ("leader", "standby", 0), ("standby", "active", 0)]);
    assert_eq!(rows(&a).await, [1]);
}

#[tokio::test(start_paused = true)]
async fn commits_resume_within_two_seconds_of_a_worker_or_the_leader_falling_silent() {
    for silent in ["b", "leader"] {
        let (rig, a, _b) = Rig::start().await;
        let standby = rig.coordinator("standby");
        tokio::spawn(async move { standby.run().await });
        sleep(MINUTE).await;
        rig.cut_off(silent);
        timeout(Duration::from_secs(2), a.command(Command::Flush)).await.expect(silent).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_alone_is_cut_off_does_not_take_over() {
    let (rig, _a, _b) = Rig::start().await;
    let standby = rig.coordinator("standby");
    let running = standby.clone();
    tokio::spawn(async move { running.run().await });
    sleep(MINUTE).await;
    rig.cut_off("standby");
    sleep(MINUTE).await;
    assert!(!standby.is_leader());
}

#[tokio::test(start_paused = true)]
async fn a_silent_connection_between_workers_is_replaced_without_a_recovery() {
    let (rig, a, _b) = Rig::start().await;
    let generation = async || rig.log.latest().await.unwrap().unwrap().generation;
    let first = generation().await;
    for round in 0..3 {
        let writes = futures::future::try_join_all((0..20).map(|n| a.write(Write::Put(row(20 * round + n)))));
        rig.silence_connections();
        timeout(Duration::from_secs(2), writes).await.expect("a commit").unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!((rows(&a).await.len(), generation().await), (60, first));
}

#[tokio::test(start_paused = true)]
async fn batches_that_are_sent_together_are_applied_in_order_and_none_after_a_gap() {
    let (_rig, a, b) = Rig::start().await;
    for (worker, done) in [(&a, 0), (&b, 3)] {
        let mut stream = worker.produce(TABLE, "p", Duration::ZERO).await.unwrap();
        let batches = |first: u64| Vec::from_iter((first..first + 3).map(|offset| (offset, batch(offset as i64))));
        let refused: Vec<_> = stream.send_all(batches(done + 2)).map(|it| it.err().unwrap().state).collect().await;
        assert_eq!(refused, [SqlState::INVALID_ARGUMENT; 3]);
        let admitted: Vec<_> = stream.send_all(batches(done + 1)).map(Result::unwrap).collect().await;
        assert_eq!(futures::future::try_join_all(admitted).await.unwrap().len(), 3);
    }
    assert_eq!(rows(&a).await, [1, 2, 3, 4, 5, 6]);
}

#[tokio::test(start_paused = true)]
async fn a_lost_workers_partitions_are_already_in_the_cache_of_their_second_home() {
    let (rig, a, _b) = Rig::start().await;
    futures::future::try_join_all((0..100).map(|n| a.write(Write::Put(row(n))))).await.unwrap();
    sleep(MINUTE).await;
    rig.cut_off("b");
    a.command(Command::Flush).await.unwrap();
    for object in rig.bucket.list().await.unwrap().into_iter().filter(|object| object.writer == 1) {
        rig.bucket.delete(&[object]).await.unwrap();
    }
    assert_eq!(rows(&a).await.len(), 100);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_lets_its_successor_wait_for_a_missing_worker() {
    let (rig, a, _b) = Rig::start().await;
    let standby = rig.coordinator("standby");
    tokio::spawn(async move { standby.run().await });
    sleep(MINUTE).await;

    rig.cut_off("leader b");
    let written = async {
        while a.write(Write::Put(row(1))).await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(10), written).await.expect("a commit");
}

#[tokio::test(start_paused = true)]
async fn no_statement_fails_while_workers_join_and_drain() {
    let (rig, a, b) = Rig::start().await;
    let statements = async {
        for n in 0..200 {
            assert_eq!(a.write(Write::Put(row(n))).await, Ok(1));
            sleep(Duration::from_millis(5)).await;
        }
    };
    let changes = async {
        let c = rig.worker("c");
        c.serving().await;
        b.drain().await;
        c
    };
    let ((), c) = tokio::join!(statements, changes);
    assert!(!b.is_serving());
    assert_eq!(rows(&c).await, Vec::from_iter(0..200));
}

#[tokio::test(start_paused = true)]
async fn garbage_waits_for_a_snapshot_and_then_goes() {
    let (rig, a, b) = Rig::start().await;
    a.write(Write::Put(row(1))).await.unwrap();
    let pinned = b.snapshot().await.unwrap();
    a.command(Command::Drop { names: vec!["t".into()], noun: Noun::Table, if_exists: false, cascade: false })
        .await
        .unwrap();
    sleep(MINUTE).await;
    let while_pinned = rig.bucket.list().await.unwrap();
    assert_eq!(rows_at(&*pinned).await, [1]);

    drop(pinned);
    sleep(MINUTE).await;
    let after = rig.bucket.list().await.unwrap();
    assert!(after.len() < 10 && after.len() < while_pinned.len(), "{after:?}");
}

#[tokio::test(start_paused = true)]
async fn an_empty_log_is_not_started_over_a_bucket_in_use() {
    let (mut rig, _a, _b) = Rig::start().await;
    rig.log = CommitLog::in_memory();
    assert_eq!(rig.coordinator("stranger").run().await.state, SqlState::INVALID_ARGUMENT);
}

#[tokio::test(start_paused = true)]
async fn workers_take_partitions_over_with_warm_caches() {
    let (mut rig, a, b) = Rig::start().await;
    futures::future::try_join_all((0..100).map(|n| a.write(Write::Put(row(n))))).await.unwrap();
    let is_read_at_once = async || {
        let began = tokio::time::Instant::now();
        assert_eq!(rows(&a).await.len(), 100);
        began.elapsed().is_zero()
    };

    rig.bucket = rig.bucket.clone().slowed();
    let c = rig.worker("c");
    c.serving().await;
    assert!(is_read_at_once().await);
    b.drain().await;
    assert!(is_read_at_once().await);
}

/// The write commits after the worker's last fetch, so a read of that one row may have to wait for the bucket.
#[tokio::test(start_paused = true)]
async fn a_worker_takes_writes_while_it_waits_for_its_partitions() {
    let (mut rig, a, b) = Rig::start().await;
    futures::future::try_join_all((0..100).map(|n| a.write(Write::Put(row(n))))).await.unwrap();

    rig.bucket = rig.bucket.clone().slowed();
    let c = rig.worker("c");
    sleep(Duration::from_millis(150)).await;
    assert_eq!((c.write(Write::Put(row(100))).await, c.is_serving()), (Ok(1), false));
    c.serving().await;
    assert_eq!(rows(&a).await.len(), 101);
    b.drain().await;
    assert_eq!(rows(&a).await.len(), 101);
}
