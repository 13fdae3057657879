//! A node goes away in the middle of the backfills, and comes back with an empty folder, time after time.
//!
//! All views are built at once and with no limit. If they are ready before enough faults have hit them, they are checked,
//! dropped and built again. A node stays away until the cluster has recovered without it.
//! The run fails if a fault kept commits waiting, or made a backfill repeat work, for more than 10 s.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::time::sleep;

use crate::cluster::{Processes, text, until};
use crate::report::{seconds, thousands};
use crate::run::{Built, Run};
use crate::workload::View;

/// The most that one fault may cost: in the wait for the next commit, and in a backfill's work that is repeated.
const MAX_COST: Duration = Duration::from_secs(10);
const SAMPLE_EVERY: Duration = Duration::from_millis(50);
/// How long the cluster is watched once it has dealt with a node's going or coming.
const AFTERMATH: Duration = Duration::from_secs(4);
/// A wait of up to the time between two commits, so that faults fall anywhere between them.
const JITTER: Duration = Duration::from_millis(2500);

/// How a node goes away.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Fault {
    KillWorker,
    KillLeader,
    /// It is frozen until the cluster has recovered, and only then killed.
    SilenceWorker,
    SilenceLeader,
    Drain,
}

/// What one fault cost.
#[derive(Clone, Copy, Default)]
struct Cost {
    /// From the signal until a read showed all that was due by then, which takes a new commit.
    resumed: Duration,
    rows_again: u64,
    /// How long those rows had taken the first time.
    work_again: Duration,
    staleness_away: Duration,
    staleness_back: Duration,
}

impl Cost {
    fn check(&self) -> Result<()> {
        ensure!(self.resumed <= MAX_COST, "after a fault, commits took {:.1?} to resume", self.resumed);
        ensure!(self.work_again <= MAX_COST, "after a fault, a backfill repeated {:.1?} of work", self.work_again);
        Ok(())
    }
}

/// For each view, what `rows_scanned` has been and when.
type Samples = HashMap<String, Vec<(Instant, u64)>>;

/// Builds the views until `times` faults have fallen, from start to end, within their backfills.
pub(super) async fn repeat(run: &Run, views: &[View], fault: Fault, times: usize) -> Result<Vec<Built>> {
    let processes = run.cluster.processes().context("this scenario needs a cluster of its own")?;
    ensure!(run.cluster.workers() > 1, "this scenario takes two workers at least");
    let mut drill = Drill::new(run, processes);
    let (mut costs, mut counted) = (Vec::new(), 0);
    loop {
        let (began, counted_before) = (Instant::now(), counted);
        for view in views {
            run.cluster.query(&format!("SET background_ddl = true; {}", view.sql)).await?;
        }
        drill.watch(AFTERMATH).await?;
        while counted < times && drill.is_building(views) {
            costs.push(drill.inject(fault, costs.len()).await?);
            counted += usize::from(drill.is_building(views));
        }
        let built = drill.await_ready(views, began).await?;
        ensure!(counted > counted_before, "the backfills ended before a fault had: use more --rows or --copies");
        println!("the backfills took {} s, and were hit {} times", seconds(began.elapsed()), counted - counted_before);

        if counted == times {
            summarise(&costs);
            costs.iter().try_for_each(Cost::check)?;
            return Ok(built);
        }
        run.check_and_drop(views).await?;
        drill.samples.clear();
        drill.ready.clear();
    }
}

fn summarise(costs: &[Cost]) {
    let worst = |of: fn(&Cost) -> Duration| seconds(costs.iter().map(of).max().unwrap_or_default());
    println!(
        "faults={} resumed_max_s={} rescanned_max_rows={} rescanned_max_s={} staleness_away_max_s={} staleness_back_max_s={}",
        costs.len(),
        worst(|cost| cost.resumed),
        costs.iter().map(|cost| cost.rows_again).max().unwrap_or_default(),
        worst(|cost| cost.work_again),
        worst(|cost| cost.staleness_away),
        worst(|cost| cost.staleness_back),
    );
}

/// Follows the backfills while nodes come and go.
pub(super) struct Drill<'a> {
    run: &'a Run,
    processes: &'a Processes,
    samples: Samples,
    /// When each view was first seen to be ready.
    ready: HashMap<String, Instant>,
}

impl<'a> Drill<'a> {
    pub(super) fn new(run: &'a Run, processes: &'a Processes) -> Self {
        Self { run, processes, samples: Samples::new(), ready: HashMap::new() }
    }

    /// Waits for the views, which were created at `began`.
    pub(super) async fn await_ready(&mut self, views: &[View], began: Instant) -> Result<Vec<Built>> {
        until("the views are ready", async || self.sample().await.map(|()| !self.is_building(views))).await?;
        Ok(views.iter().map(|view| Built { view: view.clone(), span: began..self.ready[&view.name] }).collect())
    }

    /// The rows that all views have scanned again after a `fault`, and the longest that any one's had taken the first time.
    pub(super) fn setback_since(&self, fault: Instant) -> (u64, Duration) {
        let setbacks = self.samples.values().map(|samples| setback(samples, fault));
        setbacks.fold(Default::default(), |all, (rows, work)| (all.0 + rows, all.1.max(work)))
    }

    async fn inject(&mut self, fault: Fault, number: usize) -> Result<Cost> {
        let (run, processes) = (self.run, self.processes);
        let which =
            if matches!(fault, Fault::KillLeader | Fault::SilenceLeader) { "is_leader" } else { "role = 'worker'" };
        let nodes = run.cluster.query(&format!("SELECT name FROM seamline.nodes WHERE {which} ORDER BY name")).await?;
        let name = text(&nodes[number % nodes.len()], 0)?;
        let (signal, fate) = match fault {
            Fault::KillWorker | Fault::KillLeader => (libc::SIGKILL, "killed"),
            Fault::SilenceWorker | Fault::SilenceLeader => (libc::SIGKILL, "silenced"),
            Fault::Drain => (libc::SIGTERM, "drained"),
        };
        self.watch(JITTER.mul_f64(rand::random())).await?;
        self.sample().await?;

        let left = Instant::now();
        let resumed = async { run.catch_up().await.map(|()| left.elapsed()) };
        let is_silent = matches!(fault, Fault::SilenceWorker | Fault::SilenceLeader);
        let stopped = async {
            if is_silent {
                processes.silence(name)?;
                run.catch_up().await?;
            }
            processes.stop(name, signal).await
        };
        let (node, resumed) = self.during(async { tokio::try_join!(stopped, resumed) }).await?;
        self.watch(AFTERMATH).await?;
        let (rows_again, work_again) = self.setback_since(left);
        let mut cost = Cost { resumed, rows_again, work_again, ..Cost::default() };

        let back = Instant::now();
        processes.start(node)?;
        let sql = format!("SELECT 1 FROM seamline.nodes WHERE name = '{name}' AND state IN ('active', 'standby')");
        self.during(until("the node is back", async || Ok(!run.cluster.query(&sql).await?.is_empty()))).await?;
        self.during(run.catch_up()).await?;
        self.watch(AFTERMATH).await?;
        cost.staleness_away = run.staleness_during(left..back).max;
        cost.staleness_back = run.staleness_during(back..Instant::now()).max;

        let [resumed, work, away, back] =
            [cost.resumed, cost.work_again, cost.staleness_away, cost.staleness_back].map(seconds);
        let rows = thousands(cost.rows_again);
        println!(
            "{name} {fate}: a commit after {resumed} s, {rows} rows ({work} s) scanned again; \
             staleness {away} s, and {back} s when it came back"
        );
        Ok(cost)
    }

    pub(super) fn is_building(&self, views: &[View]) -> bool {
        views.iter().any(|view| !self.ready.contains_key(&view.name))
    }

    pub(super) async fn watch(&mut self, time: Duration) -> Result<()> {
        self.during(async {
            sleep(time).await;
            Ok(())
        })
        .await
    }

    /// Takes samples until `work` is done.
    pub(super) async fn during<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let sampling = async {
            loop {
                self.sample().await?;
                sleep(SAMPLE_EVERY).await;
            }
        };
        tokio::select! {
            failure = sampling => failure,
            outcome = work => outcome,
        }
    }

    async fn sample(&mut self) -> Result<()> {
        for view in self.run.cluster.query("SELECT name, state, rows_scanned, error FROM seamline.views").await? {
            let (name, state) = (text(&view, 0)?.to_owned(), text(&view, 1)?);
            ensure!(state != "failed", "{name} has failed: {}", text(&view, 3)?);
            if state == "ready" {
                self.ready.entry(name).or_insert_with(Instant::now);
            } else if let Some(rows) = view.get(2) {
                self.samples.entry(name).or_default().push((Instant::now(), rows.parse()?));
            }
        }
        Ok(())
    }
}

/// How far a view's count of rows fell after a `fault`, and how long before the fault it was last that low.
fn setback(samples: &[(Instant, u64)], fault: Instant) -> (u64, Duration) {
    let (before, after) = samples.split_at(samples.partition_point(|(at, _)| *at <= fault));
    let (mut high, mut fall) = (before.last().map_or(0, |(_, rows)| *rows), (0, 0));
    for &(_, rows) in after {
        high = high.max(rows);
        fall = fall.max((high - rows, rows));
    }
    let (lost, low) = fall;
    let since = before.iter().rfind(|(_, rows)| *rows <= low).or(before.first());
    (lost, since.filter(|_| lost > 0).map_or(Duration::ZERO, |(at, _)| fault - *at))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_may_cost_ten_seconds() {
        let cost = |resumed, work_again| {
            let [resumed, work_again] = [resumed, work_again].map(Duration::from_secs);
            Cost { resumed, work_again, ..Cost::default() }.check().is_ok()
        };
        assert_eq!([cost(10, 10), cost(11, 0), cost(0, 11)], [true, false, false]);
    }

    #[test]
    fn a_setback_is_the_fall_in_rows_and_the_time_that_they_took() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        let after_a_fault_at_3 = |counts: &[u64]| {
            let (rows, work) = setback(&(0..).map(at).zip(counts.iter().copied()).collect::<Vec<_>>(), at(3));
            (rows, work.as_secs())
        };
        assert_eq!(after_a_fault_at_3(&[0, 10, 20, 30, 30, 40]), (0, 0));
        // A last report may still arrive, and the old count be shown for a while.
        assert_eq!(after_a_fault_at_3(&[0, 10, 20, 30, 33, 33, 12, 50]), (21, 2));
        assert_eq!(after_a_fault_at_3(&[5, 10, 20, 30, 0, 10]), (30, 3));
    }
}
