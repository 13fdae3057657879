//! A worker's part in being judged: it says how its real requests fare, and makes the probes that the leader asks for.
//!
//! Probes run on the network's runtime, so a worker that is merely busy passes them.

use std::sync::atomic::Ordering;
use std::time::Duration;

use seamline_control::message::{Blockage, Probe, Progress, Suspicion, ToLeader};
use seamline_core::Error;
use seamline_store::{FailedRead, StuckUpload, Symptom};
use tokio::time::{Instant, sleep};

use super::Shared;
use crate::network::{Sender, unavailable};

/// A quota of processor time stops a busy process for up to 100 ms at a time, so these sleeps then take a second at most.
const SLEEPS: u32 = 10;
const SLEEP: Duration = Duration::from_millis(10);

/// For how long the store may put one upload off while it takes others. Where no other worker could take over, that is as long as
/// internal errors must last to count as damage.
const MAX_DEFERRAL: Duration = Duration::from_secs(20);
const MAX_LONE_DEFERRAL: Duration = Duration::from_secs(600);

impl Shared {
    /// Tells the leader all that has lately been amiss.
    pub(super) fn report_symptoms(&self, leader: &Sender) {
        let store = &self.host.store;
        let suspicion = |probe, symptom: Symptom| Suspicion { probe, why: symptom.why };
        let suspicions = [
            store.disk_symptom().map(|it| suspicion(Probe::Disk, it)),
            store.bucket().symptom().map(|it| suspicion(Probe::object(it.bytes), it)),
            self.environment.log.symptom().map(|it| suspicion(Probe::Log, it)),
            store.bucket().failed_read().map(|FailedRead { object, range, why }| Suspicion {
                probe: Probe::Read(object, (range.start, range.end)),
                why,
            }),
        ];
        leader.post(&ToLeader::Suspicions(suspicions.into_iter().flatten().collect()));
        leader.post(&ToLeader::Trouble(store.bucket().trouble()));
        if self.is_second_home_cold.load(Ordering::Relaxed) {
            leader.post(&ToLeader::SecondHomeIsCold);
        }
        if let Some((age, bytes)) = store.bucket().overdue_upload() {
            leader.post(&ToLeader::OverdueUpload(age, bytes));
        }
        if store.take_has_spilled() {
            leader.post(&ToLeader::Spilled);
        }
        if let Ok(assignment) = self.assignment() {
            let max_deferral = if assignment.terms.workers.len() > 1 { MAX_DEFERRAL } else { MAX_LONE_DEFERRAL };
            let is_due = |upload: &StuckUpload| !upload.is_deferred || upload.since.elapsed() >= max_deferral;
            let of_upload = store.bucket().stuck_upload().filter(is_due).map(
                |StuckUpload { since, row_bytes, kinds, why, .. }| Blockage {
                    age: since.elapsed(),
                    row_bytes,
                    kinds,
                    is_computing: false,
                    why,
                },
            );
            let blockage = assignment.watchdog.read(&self.host, self.environment.process_time).or(of_upload);
            blockage.into_iter().for_each(|blockage| assignment.leader.report(Progress::Blocked(blockage)));
            if let Some(StuckUpload { why, .. }) = store.bucket().in_background().stuck_upload().filter(is_due) {
                assignment.leader.report(Progress::NeedsNewNames(why));
            }
        }
        let speed = self.speedometer.read(self.left_out.borrow().is_some());
        speed.into_iter().for_each(|speed| leader.post(&ToLeader::Speed(speed)));
        let received = self.environment.transfers.take();
        if !received.is_empty() {
            leader.post(&ToLeader::Received(received));
        }
        self.environment.silences.take().into_iter().for_each(|peer| leader.post(&ToLeader::Silence(peer)));
    }

    /// Returns how long the probe took to pass, or why it has failed.
    pub(super) async fn probe(&self, probe: Probe, timeout: Duration) -> Result<Duration, String> {
        let (store, began) = (&self.host.store, Instant::now());
        let outcome = match probe {
            Probe::Ping => store.bucket().ping(timeout).await,
            Probe::Object(bytes) | Probe::Throughput(bytes) => {
                store.bucket().round_trip(self.me.addresses.peer.incarnation, bytes, timeout).await
            }
            Probe::Read(object, (start, end)) => store.bucket().probe_read(object, start..end, timeout).await,
            Probe::Log => self.environment.log.probe(timeout).await,
            Probe::Disk => store.probe_disk(timeout).await,
            Probe::Wake => wake_often(began + timeout).await,
        };
        outcome.map(|()| began.elapsed()).map_err(|error| error.message)
    }
}

async fn wake_often(deadline: Instant) -> Result<(), Error> {
    for _ in 0..SLEEPS {
        sleep(SLEEP).await;
        if Instant::now() > deadline {
            return Err(unavailable("its process gets hardly any time on a processor"));
        }
    }
    Ok(())
}
