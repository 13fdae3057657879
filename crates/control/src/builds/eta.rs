//! How long a backfill has left. An estimate is to be right within a factor of two, so it is withheld unless:
//!
//! * the present stage is most of what remains, as its speed says nothing of the next one's;
//! * that speed, of the slowest worker, has been steady for a while;
//! * no other backfill shares the threads, as this one would speed up when that ends;
//! * the scan has longer to go than the waits for epochs that follow it, which can only be guessed.

use std::time::Duration;

use crate::reports::Progress;

/// How far back the recent speed is measured.
const RECENT: Duration = Duration::from_secs(5);
/// The most by which the recent speed and the stage's average may differ, as a factor.
const AGREEMENT: f64 = 1.5;
/// The shortest estimate, and the shortest time that a speed is measured for, in seconds. Progress is reported a shipment
/// at a time, about once a second.
const SHORTEST_SECONDS: f64 = 3.0;
/// About how many data epochs pass between the end of a stage's scan and the start of the next: one to catch up, and two to
/// ship and ingest that.
const DATA_EPOCHS_PER_STAGE: u32 = 3;

/// The progress of one stage under one rate limit.
#[derive(Default)]
pub(super) struct Eta {
    stage_and_limit: Option<(u32, Option<u64>)>,
    /// The fraction of the stage that the slowest worker has done.
    done: f64,
    /// The fraction gained and the seconds taken: lately, and since the first report.
    recent: (f64, f64),
    overall: (f64, f64),
    /// The seconds that it is expected to wait for epochs after this stage's scan.
    waits: f64,
    is_most_of_the_work: bool,
}

impl Eta {
    /// Takes all workers' reports of an epoch that ended `elapsed` after the last. A data epoch now takes `data_epoch_took`.
    pub fn observe(&mut self, [elapsed, data_epoch_took]: [Duration; 2], rate_limit: Option<u64>, progress: &Progress) {
        let (done, whole) = (progress.least_scanned, &progress.whole);
        let stage_and_limit = Some((whole.stage, rate_limit));
        // A recovery takes progress back. And the first progress comes only after a shipment's delay.
        if self.stage_and_limit != stage_and_limit || done < self.done || self.done == 0.0 {
            *self = Self { stage_and_limit, done, ..Self::default() };
            return;
        }
        let (gained, seconds) = (done - std::mem::replace(&mut self.done, done), elapsed.as_secs_f64());
        let kept = (-elapsed.div_duration_f64(RECENT)).exp();
        self.recent = (self.recent.0 * kept + gained, self.recent.1 * kept + seconds);
        self.overall = (self.overall.0 + gained, self.overall.1 + seconds);
        self.waits = (data_epoch_took * DATA_EPOCHS_PER_STAGE * whole.stages.saturating_sub(whole.stage)).as_secs_f64();

        let left = whole.stage_rows.1.saturating_sub(whole.stage_rows.0);
        // A rate limit holds back only the scans of upstream, so beside those the rest takes next to no time.
        let later = match rate_limit {
            Some(_) => whole.rows_total.saturating_sub(whole.rows_scanned).saturating_sub(left),
            None => whole.later_rows,
        };
        self.is_most_of_the_work = later <= left / 4 && !whole.is_behind;
    }

    /// The estimate, if it can be trusted. The caller knows whether other backfills share the threads.
    pub fn seconds(&self) -> Option<f64> {
        let [recent, overall] = [self.recent, self.overall].map(|(gained, seconds)| gained / seconds);
        let is_steady = self.overall.1 >= SHORTEST_SECONDS
            && recent > 0.0
            && recent <= overall * AGREEMENT
            && overall <= recent * AGREEMENT;
        let left = (1.0 - self.done) / recent;
        (self.is_most_of_the_work && is_steady && left >= SHORTEST_SECONDS.max(self.waits)).then_some(left + self.waits)
    }
}
