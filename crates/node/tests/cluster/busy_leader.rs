//! A leader whose steps take long, as those of a large cluster or on a crowded host may.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use seamline_control::Event;
use seamline_core::cluster::{Cluster, Command};
use seamline_core::write::Write;
use seamline_node::{Coordinator, Hooks, Settings, Worker};
use tokio::time::{sleep, timeout};

use crate::rig::{Rig, row};

const PROMISE: Duration = Duration::from_secs(5);

/// A worker and the standby of a cluster whose leader has just begun to take this `time` for each event.
async fn with_a_leader_that_takes(time: fn(&Event) -> Duration, one_slot_queues: bool) -> (Worker, Arc<Coordinator>) {
    let is_slow = Arc::new(AtomicBool::new(false));
    let slows = is_slow.clone();
    let hooks = Hooks {
        leader_charge: Some(Arc::new(move |leader, now, event| {
            let time = if slows.load(Relaxed) { time(&event) } else { Duration::ZERO };
            (leader.step(now, event), time)
        })),
        one_slot_queues,
        ..Hooks::default()
    };
    let (rig, worker, _) = Rig::start_with(Vec::new(), |rig| {
        let settings = Settings { partitions: 8, expected_workers: 2, ..Settings::default() };
        let leader = rig.coordinator_with_hooks("leader", settings, hooks);
        tokio::spawn(async move { leader.run().await });
        (rig.worker("a"), rig.worker("b"))
    })
    .await;
    let standby = rig.coordinator("standby");
    let running = standby.clone();
    tokio::spawn(async move { running.run().await });
    sleep(PROMISE).await;
    is_slow.store(true, Relaxed);
    (worker, standby)
}

#[tokio::test(start_paused = true)]
async fn commits_go_on_although_each_tick_takes_longer_than_the_time_between_ticks() {
    let slow_ticks = |event: &Event| Duration::from_millis(if matches!(event, Event::Tick) { 500 } else { 0 });
    let (worker, standby) = with_a_leader_that_takes(slow_ticks, false).await;
    for n in 0..10 {
        sleep(PROMISE).await;
        assert_eq!(timeout(PROMISE, worker.write(Write::Put(row(n)))).await, Ok(Ok(1)));
    }
    assert!(!standby.is_leader());
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_hears_more_than_it_can_read_is_replaced() {
    let slow_reading = |event: &Event| Duration::from_millis(if matches!(event, Event::Tick) { 0 } else { 200 });
    // With a short queue its ticks are never late, and the messages pile up in the links instead.
    for one_slot_queues in [false, true] {
        let (worker, standby) = with_a_leader_that_takes(slow_reading, one_slot_queues).await;
        sleep(4 * PROMISE).await;
        assert!(standby.is_leader());
        timeout(PROMISE, worker.command(Command::Flush)).await.expect("a commit").unwrap();
    }
}
