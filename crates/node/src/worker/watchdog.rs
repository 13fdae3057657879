//! Notices that a worker's own part of an epoch doesn't move. The leader can't, as all other members wait for that one.
//!
//! An epoch *beats* while it exchanges frames or waits for its peers, and as it ends. The store and the disk have their own
//! deadlines, so a wait for those counts as a beat too. Time is counted in readings, of which a pause of the process makes none.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use seamline_control::message::Blockage;
use seamline_dataflow::Host;
use tokio::time::sleep;

/// The time from one reading to the next.
pub(super) const READ_EVERY: Duration = Duration::from_millis(500);
/// How long an epoch may go without a beat while nothing computes, and while something does.
const MAX_IDLE: Duration = Duration::from_secs(3);
const MAX_COMPUTING: Duration = Duration::from_secs(30);
/// The processor time between two readings that a process needs for its links and its probes alone.
const UPKEEP_TIME: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Watchdog {
    /// How many barriers have come whose epochs have not ended.
    epochs_due: AtomicU64,
    has_beaten: AtomicBool,
    readings: Mutex<Readings>,
}

#[derive(Default)]
struct Readings {
    /// The time since the last beat, and the part of that since anything last computed.
    still_for: Duration,
    idle_for: Duration,
    /// The totals of the waits for the store, of the executor's cores, and of the process's processor time.
    store_time: Duration,
    core_time: Duration,
    process_time: Duration,
}

impl Watchdog {
    pub(super) fn barrier_came(&self) {
        self.epochs_due.fetch_add(1, Relaxed);
    }

    pub(super) fn epoch_ended(&self) {
        self.epochs_due.fetch_sub(1, Relaxed);
        self.beat();
    }

    pub(super) fn beat(&self) {
        self.has_beaten.store(true, Relaxed);
    }

    /// Beats for as long as the caller's own task waits for an `exchange`.
    pub(super) async fn beat_during<T>(&self, exchange: impl Future<Output = T>) -> T {
        let beating = async {
            loop {
                sleep(READ_EVERY).await;
                self.beat();
            }
        };
        self.beat();
        tokio::select! {
            biased;
            outcome = exchange => outcome,
            never = beating => never,
        }
    }

    /// Must be called every [`READ_EVERY`]. Without a `process_time`, something is taken to compute.
    pub(super) fn read(&self, host: &Host, process_time: Option<fn() -> Duration>) -> Option<Blockage> {
        let last = &mut *self.readings.lock();
        let store_time = host.store.bucket().request_times().waited;
        let awaits_a_service = std::mem::replace(&mut last.store_time, store_time) < store_time
            || host.store.bucket().symptom().or(host.store.disk_symptom()).is_some();
        if self.has_beaten.swap(false, Relaxed) || awaits_a_service || self.epochs_due.load(Relaxed) == 0 {
            (last.still_for, last.idle_for) = Default::default();
            return None;
        }
        // A thread that is blocked keeps its core.
        let is_computing = process_time.is_none_or(|process_time| {
            let (cores, process) = (host.foreground.time_of_all_classes(), process_time());
            let before =
                (std::mem::replace(&mut last.core_time, cores), std::mem::replace(&mut last.process_time, process));
            cores > before.0 && process > before.1 + UPKEEP_TIME
        });
        last.still_for += READ_EVERY;
        last.idle_for = if is_computing { Duration::ZERO } else { last.idle_for + READ_EVERY };
        let (age, is_computing) = (last.still_for, last.idle_for < MAX_IDLE);
        (!is_computing || age >= MAX_COMPUTING).then(|| {
            let deed = if is_computing { "computed" } else { "stood still" };
            let why = format!("its part of an epoch has {deed} for {} s", age.as_secs());
            Blockage { age, row_bytes: u64::MAX, kinds: u8::MAX, is_computing, why }
        })
    }
}
