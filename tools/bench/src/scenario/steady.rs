//! What the standing load costs by itself, over time: the figures that must not grow with views, workers or hours.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io};

use anyhow::Result;
use tokio::time::sleep_until;

use crate::cluster::text;
use crate::report::seconds;
use crate::run::Run;
use crate::storage::Storage;

/// How many lines are printed. Two of them are a sixth of the run: ten minutes of an hour.
const LINES: u32 = 12;
/// The longest time between samples. The leader lists only its last 256 commits, and the store's size is a sawtooth.
const SAMPLE_EVERY: Duration = Duration::from_secs(10);

const HEADER: &str = "seconds staleness_s barrier_mean_ms barrier_max_ms commit_max_ms commits_a_second \
                      objects_a_worker manifest_kib_a_worker views_cores live_mib rss_mib files folder_mib";

/// The measurements of a stretch of the run.
#[derive(Default)]
struct Samples {
    /// By epoch.
    commits: BTreeMap<u64, Commit>,
    /// The bytes that the latest commit names, at each sample.
    live_bytes: Vec<f64>,
    /// The cores that the views' flows take, at each sample.
    views_cores: Vec<f64>,
    /// The files and the bytes in the store's folder at each sample, if the cluster and that folder are our own.
    folder: Vec<(u64, u64)>,
}

struct Commit {
    /// Its slowest barrier, which is the one that took in its changes.
    barrier_seconds: f64,
    /// From its barrier until it was durable.
    commit_seconds: f64,
    objects: f64,
    manifest_bytes: f64,
}

/// Carries the load for `time`, and prints a line for each twelfth of it. Then compares its last sixth with its second.
pub(super) async fn watch(run: &Run, time: Duration) -> Result<()> {
    println!("{HEADER}");
    let (began, mut lines) = (Instant::now(), Vec::new());
    let mut last_epoch = text(&run.cluster.query("SELECT current_epoch()").await?[0], 0)?.parse()?;
    for line in 1..=LINES {
        let (since, until, mut samples) = (Instant::now(), began + time * line / LINES, Samples::default());
        while samples.live_bytes.is_empty() || Instant::now() < until {
            sleep_until(until.min(Instant::now() + SAMPLE_EVERY).into()).await;
            samples.take(run, &mut last_epoch).await?;
        }
        print!("{:>7} {:>11}", began.elapsed().as_secs(), seconds(run.staleness_during(since..Instant::now()).max));
        samples.print(run, since.elapsed())?;
        lines.push(samples);
    }

    let [second, last] = [&lines[2..4], &lines[lines.len() - 2..]];
    let barrier =
        |lines: &[Samples]| mean(lines.iter().flat_map(|it| it.commits.values()).map(|it| it.barrier_seconds));
    let live = |lines: &[Samples]| mean(lines.iter().flat_map(|it| it.live_bytes.iter().copied()));
    let [barrier, live] = [barrier, live].map(|figure| 100.0 * (figure(last) / figure(second) - 1.0));
    println!("from the second sixth of the run to the last: mean barrier {barrier:+.1}%, live bytes {live:+.1}%");
    Ok(())
}

impl Samples {
    /// Adds one sample, and the commits after `last_epoch`, which it advances.
    async fn take(&mut self, run: &Run, last_epoch: &mut u64) -> Result<()> {
        let sql = format!(
            "SELECT epoch, barrier_seconds, extract(epoch FROM committed_at - barrier_at), object_count, manifest_bytes \
             FROM seamline.commits WHERE epoch > {last_epoch}"
        );
        for row in run.cluster.query(&sql).await? {
            let [barrier_seconds, commit_seconds, objects, manifest_bytes] = [1, 2, 3, 4].map(|at| number(row.get(at)));
            let epoch = text(&row, 0)?.parse()?;
            self.commits.insert(epoch, Commit { barrier_seconds, commit_seconds, objects, manifest_bytes });
            *last_epoch = epoch.max(*last_epoch);
        }
        self.live_bytes.push(Storage::of(&run.cluster).await?.total_bytes() as f64);
        self.views_cores.push(number(run.cluster.query("SELECT sum(cpu_cores) FROM seamline.views").await?[0].get(0)));
        if let Some(folder) = run.cluster.processes().map(|it| it.dir.join("store")).filter(|it| it.exists()) {
            self.folder.push(weigh(&folder)?);
        }
        Ok(())
    }

    /// Ends a line with the figures of these samples, which were taken over `time`.
    fn print(&self, run: &Run, time: Duration) -> Result<()> {
        const MIB: f64 = (1 << 20) as f64;
        let (workers, all) = (run.cluster.workers() as f64, |of: fn(&Commit) -> f64| self.commits.values().map(of));
        print!(
            " {:>15.0} {:>14.0} {:>13.0} {:>16.2} {:>16.1} {:>21.0} {:>11.2} {:>8.0}",
            mean(all(|it| it.barrier_seconds)) * 1000.0,
            all(|it| it.barrier_seconds).fold(f64::NAN, f64::max) * 1000.0,
            all(|it| it.commit_seconds).fold(f64::NAN, f64::max) * 1000.0,
            self.commits.len() as f64 / time.as_secs_f64(),
            mean(all(|it| it.objects)) / workers,
            mean(all(|it| it.manifest_bytes)) / workers / 1024.0,
            mean(self.views_cores.iter().copied()),
            mean(self.live_bytes.iter().copied()) / MIB,
        );
        if let Some(processes) = run.cluster.processes() {
            let files = mean(self.folder.iter().map(|&(files, _)| files as f64));
            let bytes = mean(self.folder.iter().map(|&(_, bytes)| bytes as f64));
            print!(" {:>7} {files:>5.0} {:>10.0}", processes.most_rss_kib()? >> 10, bytes / MIB);
        }
        println!();
        Ok(())
    }
}

/// NaN for NULL.
fn number(text: Option<&str>) -> f64 {
    text.and_then(|text| text.parse().ok()).unwrap_or(f64::NAN)
}

/// NaN if there are no values.
fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / count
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
