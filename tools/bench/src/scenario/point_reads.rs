//! Reads of one key of a standing view, through all workers, in an open loop: each is timed from when it fell due.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::cluster::{Cluster, rows};
use crate::report::thousands;
use crate::run::Run;
use crate::workload::{Shape, Term, View};

const BETWEEN_READS: Duration = Duration::from_millis(1);
const SESSIONS: usize = 64;

struct Reads {
    cluster: Cluster,
    view: String,
    column: &'static str,
    keys: Vec<String>,
    began: Instant,
    taken: AtomicU32,
    latencies: Mutex<Vec<Duration>>,
}

/// Reads for `time` under the standing load alone, and then for as long as `work` takes.
pub(super) async fn during<T>(run: &Run, time: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    let keyed = |view: &View| match &view.query.shape {
        Shape::Groups(keys, _) => match keys[..] {
            [Term::Field(key)] if key.name() == "carrier_id" => Some(key.name()),
            _ => None,
        },
        _ => None,
    };
    let found = run.standing.iter().find_map(|view| Some((view.name.clone(), keyed(view)?)));
    let (view, column) = found.context("no standing view is grouped by carrier: use more --standing")?;
    let keys = run.cluster.query(&format!("SELECT {column} FROM {view}")).await?;
    let keys = keys.iter().filter_map(|row| Some(row.get(0)?.to_owned())).collect();

    // Connecting is not what is timed.
    let began = Instant::now() + Duration::from_secs(1);
    let (cluster, taken, latencies) = (run.cluster.clone(), AtomicU32::new(0), Mutex::default());
    let reads = Arc::new(Reads { cluster, view, column, keys, began, taken, latencies });
    let mut sessions: JoinSet<_> = (0..SESSIONS).map(|session| reads.clone().take_turns(session)).collect();
    let work = async {
        tokio::time::sleep_until((began + time).into()).await;
        reads.report("standing");
        work.await.inspect(|_| reads.report("backfills"))
    };
    tokio::select! {
        Some(ended) = sessions.join_next() => ended?.and_then(|()| bail!("the reads stopped")),
        outcome = work => outcome,
    }
}

impl Reads {
    async fn take_turns(self: Arc<Self>, session: usize) -> Result<()> {
        let (client, Self { view, column, keys, .. }) = (self.cluster.session(session).await?, &*self);
        loop {
            let due = self.began + BETWEEN_READS * self.taken.fetch_add(1, Relaxed);
            tokio::time::sleep_until(due.into()).await;
            let key = &keys[rand::random_range(0..keys.len())];
            let found = rows(&client, &format!("SELECT * FROM {view} WHERE {column} = '{key}'")).await?;
            self.latencies.lock().push(due.elapsed());
            let is_right = found.len() <= 1 && found.iter().all(|row| row.get(0) == Some(key));
            ensure!(is_right, "a read of {column} = {key} in {view} gave other rows");
        }
    }

    /// Of the reads since the last report.
    fn report(&self, during: &str) {
        let mut latencies = std::mem::take(&mut *self.latencies.lock());
        latencies.sort_unstable();
        let at = |share: f64| latencies.get((latencies.len().saturating_sub(1) as f64 * share) as usize);
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| at(share).map_or(f64::NAN, |it| it.as_secs_f64() * 1000.0));
        let reads = thousands(latencies.len() as u64);
        println!("during={during} reads={reads} read_p50_ms={p50:.1} read_p99_ms={p99:.1} read_max_ms={max:.1}");
    }
}
