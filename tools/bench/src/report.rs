//! What a run found, as a table for people and a last line for scripts.

use std::fmt::{self, Display};
use std::io::{self, Write};
use std::time::{Duration, Instant};

use crate::oracle::Verdict;
use crate::progress::Findings;
use crate::run::Run;
use crate::staleness::Ages;
use crate::storage::Storage;
use crate::upkeep::Upkeep;

pub(crate) struct Report {
    pub(crate) views: Vec<Line>,
    /// From the start of the load until the checks had ended.
    pub(crate) staleness: Ages,
    /// The last part of that, while whole views were read.
    pub(crate) staleness_in_checks: Ages,
    /// The ordinary views that trailed at any time.
    pub(crate) trailed: Vec<String>,
    /// The limits on time that the scenario has missed.
    pub(crate) delays: Vec<String>,
    /// Whether all views caught up while the load still ran.
    pub(crate) has_caught_up: bool,
    /// How many new views were refused, or read one that was.
    pub(crate) refused: usize,
    /// How well the backfills' progress was told.
    pub(crate) progress: Findings,
    /// Once all views were ready.
    pub(crate) storage: Storage,
    /// None for a cluster whose processes aren't ours to see.
    pub(crate) peak_rss_mib: Option<u64>,
    /// What a change cost, if the scenario measures that.
    pub(crate) upkeep: Option<Upkeep>,
    /// How long the standing views took together, unless an earlier run has left them.
    pub(crate) standing_ready: Option<Duration>,
}

pub(crate) struct Line {
    pub(crate) name: String,
    /// For a new view, its time to ready and the staleness meanwhile.
    pub(crate) build: Option<(Duration, Ages)>,
    /// None if another copy of it was checked instead.
    pub(crate) verdict: Option<Verdict>,
}

impl Report {
    pub(crate) fn is_exact(&self) -> bool {
        self.views.iter().flat_map(|line| &line.verdict).all(Verdict::is_exact)
    }
}

impl Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "{:<26}{:>9}{:>17}{:>13}  check", "view", "ready_s", "staleness_max_s", "rows")?;
        for Line { name, build, verdict } in &self.views {
            let [ready, stale] = build.map_or(["-".into(), "-".into()], |(took, ages)| [took, ages.max].map(seconds));
            let Some(verdict) = verdict else {
                writeln!(out, "{name:<26}{ready:>9}{stale:>17}{:>13}  not checked", "-")?;
                continue;
            };
            let check = if verdict.is_exact() { "exact".into() } else { format!("{} WRONG ROWS", verdict.wrong_rows) };
            writeln!(out, "{name:<26}{ready:>9}{stale:>17}{:>13}  {check}", thousands(verdict.rows as u64))?;
            verdict.examples.iter().try_for_each(|example| writeln!(out, "    {example}"))?;
        }
        writeln!(
            out,
            "While these were read and checked, staleness was at most {} s.",
            seconds(self.staleness_in_checks.max)
        )?;
        writeln!(out, "{}", self.progress)?;
        writeln!(out, "{}", self.storage)?;

        let times = || self.views.iter().filter_map(|line| Some(line.build?.0));
        write!(
            out,
            "exact={} staleness_p99_s={} staleness_max_s={} peak_rss_mib={} ready_max_s={} ready_total_s={} refused={}",
            self.is_exact(),
            seconds(self.staleness.p99),
            seconds(self.staleness.max),
            self.peak_rss_mib.map_or("nan".into(), |mib| mib.to_string()),
            seconds(times().max().unwrap_or_default()),
            seconds(times().sum()),
            self.refused,
        )?;
        let Some(Upkeep { cpu_micros, written_bytes }) = self.upkeep else { return Ok(()) };
        let ready = self.standing_ready.map_or("nan".into(), seconds);
        write!(
            out,
            " cpu_us_per_change={cpu_micros:.1} written_bytes_per_change={written_bytes:.0} standing_ready_s={ready}"
        )
    }
}

/// The last line of a run that ends without a [`Report`]. It is printed as this is dropped, which covers every such end:
/// an error, an interrupt, or the death of a node.
pub(crate) struct Interim<'a> {
    pub(crate) run: &'a Run,
    /// From when staleness counts. None once there is a report.
    pub(crate) since: Option<Instant>,
}

impl Drop for Interim<'_> {
    fn drop(&mut self) {
        let Some(since) = self.since else { return };
        let Ages { p99, max } = self.run.staleness_during(since..Instant::now());
        let (p99, max, refused) = (seconds(p99), seconds(max), self.run.refused.lock().len());
        // After a hang-up there may be nowhere to print, and the cluster must still be stopped.
        let _ = writeln!(io::stdout(), "\nexact=unknown staleness_p99_s={p99} staleness_max_s={max} refused={refused}");
    }
}

pub(crate) fn seconds(duration: Duration) -> String {
    format!("{:.2}", duration.as_secs_f64())
}

/// A number with its digits in threes: `7,500,000`.
pub fn thousands(number: u64) -> String {
    if number < 1000 { number.to_string() } else { format!("{},{:03}", thousands(number / 1000), number % 1000) }
}
