//! Checks what the cluster tells of its backfills against what then happens, from samples of `seamline.views`.
//!
//! Two things are promised. A view is ready, or is refused, within a minute of its scan's end. And from a quarter of the
//! way on, by rows or by time, its ETA is within a factor of two or is absent. A long, steady backfill that runs alone must have one.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use tokio_postgres::SimpleQueryRow;

const MAX_WAIT_AFTER_SCAN: Duration = Duration::from_secs(60);
const MAX_ETA_FACTOR: f64 = 2.0;
/// A backfill is long from this time on, and steady if each tenth of that time scans its tenth of the rows, to within a fifth.
const LONG: Duration = Duration::from_secs(20);

/// The backfills that have been seen so far.
#[derive(Default)]
pub(crate) struct Progress {
    /// The samples of each backfill that is under way, by its view's name.
    under_way: Mutex<BTreeMap<String, Vec<Sample>>>,
    findings: Mutex<Findings>,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Instant,
    rows_scanned: u64,
    rows_total: u64,
    eta_seconds: Option<f64>,
    /// Whether no other backfill was under way.
    is_alone: bool,
}

/// The worst of all backfills that have ended, each with its view's name.
#[derive(Clone, Default)]
pub(crate) struct Findings {
    /// The time from the end of a scan until the view was ready or refused.
    wait: (Duration, String),
    /// The factor by which an ETA was too long or too short, and what it was.
    eta_factor: (f64, String),
    /// The samples from a quarter of the way on, and how many of those had an ETA.
    samples: usize,
    etas: usize,
    /// A backfill that was long, steady and alone, and had an ETA in less than half of those samples.
    without_eta: Option<String>,
}

impl Progress {
    /// Takes all rows of `seamline.views`, as of `at`.
    pub(crate) fn note(&self, at: Instant, views: &[SimpleQueryRow]) -> Result<()> {
        let states = BTreeMap::from_iter(views.iter().filter_map(|view| view.get("name").zip(view.get("state"))));
        let (mut under_way, state) = (self.under_way.lock(), |name: &str| states.get(name).copied());
        for (name, samples) in under_way.extract_if(.., |name, _| state(name) != Some("backfilling")) {
            self.findings.lock().add(&name, &samples, at, state(&name) == Some("ready"));
        }
        let is_alone = states.values().filter(|state| **state == "backfilling").count() == 1;
        for view in views.iter().filter(|view| view.get("state") == Some("backfilling")) {
            let count = |column| view.get(column).unwrap_or("0").parse();
            let (rows_scanned, rows_total) = (count("rows_scanned")?, count("rows_total")?);
            let eta_seconds = view.get("eta_seconds").map(str::parse).transpose()?;
            let samples = under_way.entry(view.get("name").unwrap_or_default().to_owned()).or_default();
            samples.push(Sample { at, rows_scanned, rows_total, eta_seconds, is_alone });
        }
        Ok(())
    }

    pub(crate) fn findings(&self) -> Findings {
        self.findings.lock().clone()
    }
}

impl Findings {
    /// Judges a backfill that ended at `end`. One that was refused or dropped gives no time to compare its ETAs with.
    fn add(&mut self, name: &str, samples: &[Sample], end: Instant, is_ready: bool) {
        let (first, last) = (samples[0], samples[samples.len() - 1]);
        let at_the_end = samples.iter().rev().take_while(|it| it.rows_scanned == last.rows_scanned).last();
        if let Some(scan_end) = at_the_end.filter(|_| last.rows_total > 0 && last.rows_scanned >= last.rows_total) {
            self.wait = self.wait.clone().max((end - scan_end.at, name.to_owned()));
        }
        let is_early = |it: &&Sample| 4 * it.rows_scanned < last.rows_total && 4 * (it.at - first.at) < end - first.at;
        let has_eta = Vec::from_iter(samples.iter().skip_while(is_early).map(|it| it.eta_seconds.is_some()));
        if is_ready && deserves_eta(samples, end) && 2 * has_eta.iter().filter(|has| **has).count() < has_eta.len() {
            self.without_eta = Some(name.to_owned());
        }
        for sample in samples.iter().skip_while(is_early).filter(|_| is_ready) {
            self.samples += 1;
            let (Some(eta), left) = (sample.eta_seconds, (end - sample.at).as_secs_f64()) else { continue };
            self.etas += 1;
            let factor = (eta / left).max(left / eta);
            if factor > self.eta_factor.0 {
                self.eta_factor = (factor, format!("{name}, {eta:.1} s with {left:.1} s left"));
            }
        }
    }

    /// Fails if a promise was broken.
    pub(crate) fn check(&self) -> Result<()> {
        let Self { wait: (wait, view), eta_factor: (factor, eta), .. } = self;
        ensure!(*wait <= MAX_WAIT_AFTER_SCAN, "{view} was neither ready nor refused for {wait:.1?} after its scan");
        ensure!(*factor <= MAX_ETA_FACTOR, "an ETA was off by more than a factor of {MAX_ETA_FACTOR}: {eta}");
        self.without_eta
            .as_ref()
            .map_or(Ok(()), |view| bail!("{view} was long, steady and alone, and mostly had no ETA"))
    }
}

/// Whether a backfill was long, steady and alone.
fn deserves_eta(samples: &[Sample], end: Instant) -> bool {
    let (start, all_rows) = (samples[0].at, samples[samples.len() - 1].rows_scanned);
    let rows_after = |tenths: u32| {
        let at = start + (end - start) * tenths / 10;
        samples[samples.partition_point(|it| it.at <= at) - 1].rows_scanned
    };
    let is_even =
        |tenth| (rows_after(tenth + 1).saturating_sub(rows_after(tenth)) * 10).abs_diff(all_rows) < all_rows / 5;
    end - start >= LONG && samples.iter().all(|it| it.is_alone) && (0..10).all(is_even)
}

impl Display for Findings {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { wait: (wait, _), eta_factor: (factor, eta), samples, etas, .. } = self;
        write!(
            out,
            "The longest wait after a scan's end was {:.2} s. {etas} of {samples} samples had an ETA",
            wait.as_secs_f64()
        )?;
        if *etas > 0 { write!(out, ", the worst off by a factor of {factor:.2} ({eta}).") } else { write!(out, ".") }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Judges a scan of 100 rows at one a second, whose view is ready `wait` seconds later.
    fn judge(wait: u64, eta: fn(u64) -> Option<f64>) -> Result<()> {
        let (start, mut findings) = (Instant::now(), Findings::default());
        let at = |second| start + Duration::from_secs(second);
        let sample = |second: u64| Sample {
            at: at(second),
            rows_scanned: second.min(100),
            rows_total: 100,
            eta_seconds: eta(second),
            is_alone: true,
        };
        findings.add("v", &Vec::from_iter((0..100 + wait).map(sample)), at(100 + wait), true);
        findings.check()
    }

    #[test]
    fn a_view_may_wait_for_a_minute_after_its_scan() {
        assert!(judge(60, |_| None).is_ok() && judge(61, |_| None).is_err());
    }

    #[test]
    fn a_long_and_steady_backfill_must_have_an_eta() {
        assert!(judge(0, |second| (second >= 60).then_some((100 - second) as f64)).is_ok());
        assert!(judge(0, |second| (second >= 65).then_some((100 - second) as f64)).is_err());
    }

    #[test]
    fn an_eta_must_be_within_a_factor_of_two_from_a_quarter_of_the_way_on() {
        assert!(judge(0, |second| Some(if second < 25 { 1e9 } else { 1.9 * (100 - second) as f64 })).is_ok());
        assert!(judge(0, |second| Some(if second == 25 { 151.0 } else { (100 - second) as f64 })).is_err());
        assert!(judge(0, |second| Some(if second == 90 { 4.9 } else { (100 - second) as f64 })).is_err());
    }
}
