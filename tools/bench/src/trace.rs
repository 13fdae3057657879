//! A run as it went, for plotting: a line of comma-separated values, five times a second.

use std::collections::HashMap;
use std::convert::Infallible;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::cluster::text;
use crate::run::Run;

const EVERY: Duration = Duration::from_millis(200);
const VIEWS: &str = "SELECT name, rows_scanned, throttled_by FROM seamline.views";
/// The workers that own partitions, and the leader. A change in either marks a fault or a join.
const NODES: &str =
    "SELECT count(*) FILTER (WHERE partitions > 0), max(name) FILTER (WHERE is_leader) FROM seamline.nodes";

/// Writes to `path`, if there is one, for ever.
pub(crate) async fn trace(run: &Run, path: Option<&Path>) -> Result<Infallible> {
    let Some(path) = path else { return std::future::pending().await };
    let mut file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
    writeln!(file, "seconds,staleness_s,changes_due,rows_scanned,throttled_by,workers,leader")?;
    let (began, mut scanned, mut before) = (Instant::now(), HashMap::new(), None);
    let worker = run.cluster.workers() / 4;
    loop {
        let (since, mut throttled_by) = (Instant::now(), String::new());
        tokio::time::sleep(EVERY).await;
        for view in run.cluster.query_on(worker, VIEWS).await? {
            let most: &mut u64 = scanned.entry(text(&view, 0)?.to_owned()).or_default();
            *most = text(&view, 1)?.parse::<u64>()?.max(*most);
            view.get(2).filter(|cause| *cause != "upstream").inspect(|cause| throttled_by = cause.to_string());
        }
        let nodes = run.cluster.query_on(worker, NODES).await?.remove(0);
        let [workers, leader] = [0, 1].map(|column| nodes.get(column).unwrap_or_default());
        let all: u64 = scanned.values().sum();
        let (seconds, staleness) = (began.elapsed().as_secs_f64(), run.staleness_during(since..Instant::now()).max);
        let (due, rows) = (run.load.due(), all - *before.get_or_insert(all));
        writeln!(file, "{seconds:.2},{:.2},{due},{rows},{throttled_by},{workers},{leader}", staleness.as_secs_f64())?;
    }
}
