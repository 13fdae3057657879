//! The failure that only bites at scale: a backfill that reads committed rows while millions of changes aren't.
//!
//! A scan on a worker that doesn't own the partition finds those changes nowhere but in its replica. So both scenarios
//! hold commits back, pile up changes, and have other workers scan a good part of every table before commits resume.
//! Each of these three is verified, since a view that is exact without them proves nothing.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tokio::task::JoinSet;

use super::in_turn;
use crate::cluster::{text, until};
use crate::report::thousands;
use crate::run::{Built, Run};
use crate::workload::View;

const ELSEWHERE: &str = "SET backfill_placement = 'other'";
/// Scans are slowed to last this long, so that they span many barriers.
const SCAN_SECONDS: u64 = 12;
/// And to last this long, while changes pile up in their middle.
const CRAWL_SECONDS: u64 = 1200;
/// Ample time for the last batches that were sent to be sealed in an epoch.
const SETTLE: Duration = Duration::from_secs(2);

/// The changes pile up first, and then the views are created.
pub(super) async fn before(run: &Run, views: &[View], changes: u64) -> Result<Vec<Built>> {
    let drill = Drill::new(run, views, changes).await?;
    drill.pile_up().await?;
    let ((), built) = tokio::try_join!(drill.scan_and_release(vec![0; drill.views.len()]), drill.create())?;
    drill.finish(built, views).await
}

/// The scans begin, the changes pile up, and the scans go on.
pub(super) async fn mid_scan(run: &Run, views: &[View], changes: u64) -> Result<Vec<Built>> {
    let drill = Drill::new(run, views, changes).await?;
    let meddle = async {
        try_join_all(drill.views.iter().map(async |view| {
            until("the scan has begun", async || Ok(drill.scanned(view).await? > drill.rows(view) / 20)).await?;
            run.cluster.query(&drill.alter(view, CRAWL_SECONDS)).await
        }))
        .await?;
        drill.pile_up().await?;
        let scanned = try_join_all(drill.views.iter().map(|view| drill.scanned(view))).await?;
        for (view, &scanned) in drill.views.iter().zip(&scanned) {
            ensure!(scanned < drill.rows(view) * 2 / 3, "{} was nearly scanned before the changes piled up", view.name);
        }
        // These act at once, but return only when commits resume.
        let mut hurried = JoinSet::new();
        for view in &drill.views {
            let (session, sql) = (run.cluster.session(0).await?, drill.alter(view, SCAN_SECONDS));
            hurried.spawn(async move { session.batch_execute(&sql).await });
        }
        drill.scan_and_release(scanned).await?;
        Ok(hurried.join_all().await.into_iter().collect::<Result<(), _>>()?)
    };
    let ((), built) = tokio::try_join!(meddle, drill.create())?;
    drill.finish(built, views).await
}

struct Drill<'a> {
    run: &'a Run,
    /// Those that read tables. One that reads a view can't scan until that view is ready, which takes a commit.
    views: Vec<&'a View>,
    changes: u64,
    /// The worker that owns each partition.
    owners: HashMap<String, String>,
}

impl<'a> Drill<'a> {
    async fn new(run: &'a Run, views: &'a [View], changes: u64) -> Result<Self> {
        ensure!(run.cluster.workers() > 1, "scanning away from the owners takes two workers at least");
        // An ordinary scan runs on the owners, so one that is paused shows who they are.
        let paused = "SET background_ddl = true; SET backfill_rate_limit = 0; \
                      CREATE MATERIALIZED VIEW paused_on_owners AS SELECT carrier_id FROM carriers";
        run.cluster.query(paused).await?;
        let mut owners = HashMap::new();
        until("the partitions' owners are known", async || {
            let sql =
                "SELECT partition_id, worker FROM seamline.backfill_partitions WHERE view_name = 'paused_on_owners'";
            for row in run.cluster.query(sql).await? {
                owners.insert(text(&row, 0)?.to_owned(), text(&row, 1)?.to_owned());
            }
            Ok(!owners.is_empty())
        })
        .await?;
        run.cluster.query("DROP MATERIALIZED VIEW paused_on_owners").await?;
        Ok(Self { run, views: views.iter().filter(|view| view.upstream.is_none()).collect(), changes, owners })
    }

    async fn pile_up(&self) -> Result<()> {
        self.run.cluster.query("ALTER SYSTEM SET hold_commits = on").await?;
        let burst = self.run.load.burst(self.changes).await;
        let is_sent = async || Ok(self.run.load.sent() >= burst);
        until("the changes are sent", is_sent).await?;
        tokio::time::sleep(SETTLE).await;
        eprintln!("commits are held, with {} changes unacknowledged", thousands(self.run.load.unacknowledged()));
        Ok(())
    }

    async fn create(&self) -> Result<Vec<Built>> {
        try_join_all(self.views.iter().map(async |view| {
            let limit = self.limit(view, SCAN_SECONDS);
            self.run.create(view, &format!("{ELSEWHERE}; SET backfill_rate_limit = {limit}")).await
        }))
        .await
    }

    /// Resumes commits once every view has scanned a quarter of its rows more than `already`.
    async fn scan_and_release(&self, already: Vec<u64>) -> Result<()> {
        let mut advance = 0;
        for (view, already) in self.views.iter().zip(&already) {
            until(&format!("{} scans while commits are held", view.name), async || {
                let waiting = self.run.load.unacknowledged();
                ensure!(waiting >= self.changes, "only {waiting} changes were unacknowledged during the scans");
                Ok(self.scanned(view).await? >= already + self.rows(view) / 4)
            })
            .await?;
            advance += self.scanned(view).await? - already;
        }

        let sql = "SELECT partition_id, worker, view_name FROM seamline.backfill_partitions WHERE rows_scanned > 0";
        let scans = self.run.cluster.query(sql).await?;
        ensure!(!scans.is_empty(), "seamline.backfill_partitions shows no scan");
        for scan in &scans {
            let (partition, worker, view) = (text(scan, 0)?, text(scan, 1)?, text(scan, 2)?);
            let elsewhere = self.owners.get(partition).is_some_and(|owner| owner != worker);
            ensure!(elsewhere, "{view} scanned partition {partition} on {worker}, which isn't known not to own it");
        }

        let held = self.run.cluster.query("SELECT current_epoch()").await?;
        let waiting = self.run.load.unacknowledged();
        self.run.cluster.query("ALTER SYSTEM SET hold_commits = off").await?;
        self.run.cluster.query("FLUSH").await?;
        let sql = format!("SELECT sum(row_count) FROM seamline.commits WHERE epoch > {}", text(&held[0], 0)?);
        let committed: u64 = text(&self.run.cluster.query(&sql).await?[0], 0)?.parse()?;
        ensure!(committed >= self.changes, "only {committed} changes were committed when commits resumed");
        let [advance, waiting, scans] = [advance, waiting, scans.len() as u64].map(thousands);
        println!(
            "{advance} rows were scanned while up to {waiting} changes were uncommitted, in {scans} scans, none on its owner"
        );
        Ok(())
    }

    /// Adds the views on views, which still scan away from the owners.
    async fn finish(&self, mut built: Vec<Built>, views: &[View]) -> Result<Vec<Built>> {
        built.extend(in_turn(self.run, views.iter().filter(|view| view.upstream.is_some()), ELSEWHERE).await?);
        Ok(built)
    }

    async fn scanned(&self, view: &View) -> Result<u64> {
        Ok(self.run.scanned(view).await?.map_or(0, |(scanned, _)| scanned))
    }

    /// How many rows its scan meets, not counting live changes.
    fn rows(&self, view: &View) -> u64 {
        view.tables().map(|table| self.run.workload.history(table)).sum()
    }

    fn limit(&self, view: &View, seconds: u64) -> u64 {
        self.rows(view).div_ceil(seconds)
    }

    fn alter(&self, view: &View, seconds: u64) -> String {
        format!("ALTER MATERIALIZED VIEW {} SET backfill_rate_limit = {}", view.name, self.limit(view, seconds))
    }
}
