//! What the standing load costs by itself, over time: the figures that must not grow with views, workers or hours.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io};

use anyhow::Result;
use tokio::time::sleep;

use crate::cluster::text;
use crate::report::seconds;
use crate::run::Run;

const LINES: u32 = 10;

/// Carries the load for `time`, and prints a line for each tenth of it. Barriers and commits are the slowest.
pub(super) async fn watch(run: &Run, time: Duration) -> Result<()> {
    println!(
        "seconds staleness_s interval_ms barrier_ms commit_ms objects_a_worker commits_a_second manifest_kib_a_worker rss_mib files store_mib"
    );
    let (began, workers) = (Instant::now(), run.cluster.workers() as f64);
    let mut last = text(&run.cluster.query("SELECT current_epoch()").await?[0], 0)?.to_owned();
    for _ in 0..LINES {
        let since = Instant::now();
        sleep(time / LINES).await;
        let sql = format!(
            "SELECT max(epoch), extract(epoch FROM max(barrier_at) - min(barrier_at)) / nullif(max(epoch) - min(epoch), 0), \
             max(barrier_seconds), extract(epoch FROM max(committed_at - barrier_at)), avg(object_count), \
             avg(manifest_bytes), (count(*) - 1) / nullif(extract(epoch FROM max(barrier_at) - min(barrier_at)), 0) \
             FROM seamline.commits WHERE epoch >= {last}"
        );
        let commits = run.cluster.query(&sql).await?.remove(0);
        let figure = |column| commits.get(column).and_then(|text| text.parse().ok()).unwrap_or(f64::NAN);
        last = commits.get(0).map_or(last, String::from);
        print!(
            "{:>7} {:>11} {:>11.0} {:>10.0} {:>9.0} {:>16.1} {:>16.2} {:>21.0}",
            began.elapsed().as_secs(),
            seconds(run.staleness_during(since..Instant::now()).max),
            figure(1) * 1000.0,
            figure(2) * 1000.0,
            figure(3) * 1000.0,
            figure(4) / workers,
            figure(6),
            figure(5) / workers / 1024.0,
        );
        if let Some(processes) = run.cluster.processes() {
            let ((files, _), (_, bytes)) = (weigh(&processes.dir)?, weigh(&processes.dir.join("store"))?);
            print!(" {:>7} {files:>5} {:>9}", processes.most_rss_kib()? >> 10, bytes >> 20);
        }
        println!();
    }
    Ok(())
}

/// The files under a folder and their bytes, but for those that go while they are counted.
fn weigh(folder: &Path) -> io::Result<(u64, u64)> {
    let weigh_entry = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        let facts = entry.metadata()?;
        if facts.is_dir() { weigh(&entry.path()) } else { Ok((1, facts.len())) }
    };
    Ok(fs::read_dir(folder)?.flat_map(weigh_entry).fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1)))
}
