//! A run: a cluster under Quarrymint's load, in which views can be created, timed and checked.

use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;
use tokio_postgres::SimpleQueryMessage;
use tokio_postgres::error::SqlState;

use crate::cluster::{Cluster, rows, state, text, until};
use crate::kept::Kept;
use crate::load::{Load, READ_OFFSETS, send_history};
use crate::oracle::{Oracle, Reading, Slice, Verdict};
use crate::progress::Progress;
use crate::shard::{self, Shard};
use crate::staleness::{Ages, Staleness};
use crate::upkeep::Upkeep;
use crate::workload::{Table, Variant, View, Workload};

/// How many standing views are backfilled at a time, unless there are so many that this would take more turns.
const STANDING_AT_ONCE: usize = 4;
const STANDING_TURNS: usize = 12;
/// How often `seamline.views` is read.
const LIST_EVERY: Duration = Duration::from_millis(200);

/// A cluster with Quarrymint's history in it.
pub struct Run {
    /// The cluster.
    pub cluster: Cluster,
    pub(crate) workload: Arc<Workload>,
    pub(crate) load: Arc<Load>,
    pub(crate) staleness: Arc<Staleness>,
    pub(crate) progress: Progress,
    pub(crate) standing: Vec<View>,
    /// The names of the new views that were refused with `53000`, or that read one that was.
    pub(crate) refused: Mutex<BTreeSet<String>>,
    /// The limits on time that were missed.
    pub(crate) delays: Mutex<Vec<String>>,
    /// What a change has cost, if the scenario measures that.
    pub(crate) upkeep: Mutex<Option<Upkeep>>,
    /// It recomputes one view at a time, which bounds the memory of checks.
    oracle: Arc<Mutex<Oracle>>,
}

/// A view that has become ready.
#[derive(Clone, Debug)]
pub struct Built {
    /// The view.
    pub view: View,
    /// From sending its statement to reading its first row on another worker.
    pub span: Range<Instant>,
}

impl Built {
    /// Its time to ready.
    pub fn took(&self) -> Duration {
        self.span.end - self.span.start
    }
}

impl Run {
    /// Creates the tables, unless the cluster has any of them: then they aren't ours to write to, or to drop.
    pub async fn create_tables(cluster: &Cluster, variant: Variant) -> Result<()> {
        for table in Table::ALL.map(Table::name) {
            match cluster.query(&format!("SELECT * FROM {table} LIMIT 0")).await {
                Ok(_) => bail!("the cluster already has a table {table}; drop it, or use another cluster"),
                Err(error) if state(&error) == Some(&SqlState::UNDEFINED_TABLE) => {}
                Err(error) => return Err(error),
            }
        }
        for table in Table::ALL {
            cluster.query(&variant.definition(table)).await?;
        }
        Ok(())
    }

    /// Removes the tables, and every view on them.
    pub(crate) async fn drop_tables(cluster: &Cluster) -> Result<()> {
        let tables = Table::ALL.map(Table::name).join(", ");
        cluster.query(&format!("DROP TABLE IF EXISTS {tables}, {} CASCADE", shard::TABLE)).await.map(drop)
    }

    /// Clears up after an earlier run: removes those of its views that are there, and commits its last changes.
    pub(crate) async fn clear_up(cluster: &Cluster, views: &[View]) -> Result<()> {
        for View { name, .. } in views {
            cluster.query(&format!("DROP MATERIALIZED VIEW IF EXISTS {name} CASCADE")).await?;
        }
        cluster.query("FLUSH").await.map(drop)
    }

    /// Fills the tables. `sent` hears of the rows as they go.
    pub async fn load_history(
        cluster: &Cluster,
        workload: &Arc<Workload>,
        shard: Shard,
        sent: impl Fn(u64) + Send + Sync + 'static,
    ) -> Result<()> {
        send_history(cluster, workload, shard, Arc::new(sent)).await?;
        shard.meet(cluster, "loaded", ()).await.map(drop)
    }

    /// Creates the standing views. `ready` hears of each.
    pub async fn create_standing(cluster: &Cluster, views: &[View], ready: impl Fn()) -> Result<()> {
        let at_once = STANDING_AT_ONCE.max(views.len() / STANDING_TURNS);
        let creations = stream::iter(views).map(|view| cluster.query(&view.sql)).buffer_unordered(at_once);
        creations
            .try_for_each(async |_| {
                ready();
                Ok(())
            })
            .await
    }

    /// Runs `work` while `rate` changes a second flow, and staleness is measured. They go on from any that were `kept`.
    pub async fn under_load<T>(
        cluster: Cluster,
        workload: Arc<Workload>,
        standing: Vec<View>,
        rate: u64,
        shard: Shard,
        kept: Option<Kept>,
        work: impl AsyncFnOnce(&Run) -> Result<T>,
    ) -> Result<T> {
        let offsets = cluster.query(READ_OFFSETS).await?;
        let start = shard.agree_on_start(&cluster).await?;
        tokio::time::sleep_until(start.into()).await;
        let mut load = Load::new(workload.clone(), rate, start);
        if let Some(kept) = kept {
            load.resume(kept, &load.offsets(&offsets)?)?;
        }
        let (staleness, load) = (Arc::new(Staleness::new(start)), Arc::new(load));
        let (progress, refused, delays, upkeep, oracle) = Default::default();
        let run =
            Arc::new(Self { cluster, workload, load, staleness, progress, standing, refused, delays, upkeep, oracle });

        // Tasks of their own, so that nothing in `work` can make them late.
        let mut tasks = JoinSet::new();
        let (clock, probe) = (run.clone(), run.clone());
        tasks.spawn(async move { clock.load.tick().await });
        if shard.is_first() {
            tasks.spawn(async move {
                let mut relations = Vec::from_iter(probe.standing.iter().map(|view| view.name.clone()));
                relations.extend(relations.is_empty().then(|| Table::Carriers.name().to_owned()));
                probe.staleness.probe(&probe.cluster, &probe.load, &relations).await
            });
        }
        for producer in shard.part(0..run.workload.producers) {
            for (table, run) in Table::ALL.map(|table| (table, run.clone())) {
                tasks.spawn(async move { run.load.send(&run.cluster, table, producer).await });
            }
        }
        tokio::select! {
            Some(ended) = tasks.join_next() => ended?.and_then(|()| bail!("the load stopped")),
            Err(error) = run.watch_views(), if shard.is_first() => Err(error),
            outcome = work(&run) => outcome,
        }
    }

    /// Notes which views trail and how backfills go, for ever.
    async fn watch_views(&self) -> Result<()> {
        loop {
            tokio::time::sleep(LIST_EVERY).await;
            let views = self.cluster.query_on(self.cluster.workers() / 3, "SELECT * FROM seamline.views").await?;
            self.staleness.note(&views);
            self.progress.note(Instant::now(), &views)?;
        }
    }

    /// Creates a view in a session that has first run `settings`, and times it.
    pub async fn create(&self, view: &View, settings: &str) -> Result<Built> {
        let creation = async {
            let (creator, reader) = (self.cluster.session(0).await?, self.cluster.session(1).await?);
            // A copy of a view would otherwise start from that view's state, and put no load on the cluster.
            creator.batch_execute("SET seed_views = off").await?;
            creator.batch_execute(settings).await?;
            if let Some(upstream) = view.upstream {
                // It may have been sent a moment ago, by another session. Waiting for it to be *ready* is timed.
                let defined = async || match rows(&creator, &format!("SELECT * FROM {upstream} LIMIT 0")).await {
                    Err(error) if state(&error) == Some(&SqlState::UNDEFINED_TABLE) => {
                        Ok(self.refused.lock().contains(upstream))
                    }
                    _ => Ok(true),
                };
                until("its upstream is defined or refused", defined).await?;
            }
            let sent = Instant::now();
            creator.batch_execute(&self.workload.variant.rewrite(&view.sql)).await?;
            rows(&reader, &format!("SELECT * FROM {} LIMIT 1", view.name)).await?;
            anyhow::Ok(Built { view: view.clone(), span: sent..Instant::now() })
        };
        let outcome = creation.await;
        if outcome.as_ref().is_err_and(|error| state(error) == Some(&SqlState::INSUFFICIENT_RESOURCES)) {
            self.refused.lock().insert(view.name.clone());
        }
        outcome.with_context(|| format!("creating {}", view.name))
    }

    /// How many upstream rows a view has scanned, and the cluster's estimate of all. None if it isn't listed yet.
    pub async fn scanned(&self, view: &View) -> Result<Option<(u64, u64)>> {
        let sql = format!("SELECT rows_scanned, rows_total FROM seamline.views WHERE name = '{}'", view.name);
        let rows = self.cluster.query(&sql).await?;
        rows.first().map(|row| Ok((text(row, 0)?.parse()?, text(row, 1)?.parse()?))).transpose()
    }

    /// Compares a view with a recomputation, at whichever epoch is the latest. The load goes on meanwhile.
    pub async fn check(&self, view: &View) -> Result<Verdict> {
        self.check_slice(view, None).await
    }

    /// The same, for all its rows or for one slice.
    pub(crate) async fn check_slice(&self, view: &View, slice: Option<Slice>) -> Result<Verdict> {
        let select = format!("SELECT * FROM {} {}", view.name, slice.map(Slice::sql).unwrap_or_default());
        // Shards that check at the same time shouldn't all read through one worker.
        let read = self.cluster.retrying(rand::random_range(0..self.cluster.workers()), async |client| {
            // The view comes first, so that the transaction waits for it if it trails.
            client.batch_execute("BEGIN READ ONLY").await?;
            let mut reading = Reading::new(view.query.shape.kinds(self.workload.variant));
            let mut messages = pin!(client.simple_query_raw(&select).await?);
            while let Some(message) = messages.try_next().await? {
                if let SimpleQueryMessage::Row(row) = message {
                    reading.push((0..row.len()).map(|column| row.get(column)));
                }
            }
            Ok((self.load.offsets(&rows(client, &format!("{READ_OFFSETS}; COMMIT")).await?)?, reading))
        });
        let (offsets, reading) = read.await.with_context(|| format!("reading {}", view.name))?;
        let applied = self.load.applied(&offsets).with_context(|| format!("offsets {offsets:?} were never sent"))?;
        let (oracle, workload, query) = (self.oracle.clone(), self.workload.clone(), view.query.clone());
        let compare = move || reading.compare(oracle.lock().recompute(&workload, &query, slice, &applied));
        Ok(tokio::task::spawn_blocking(compare).await?)
    }

    /// Fails unless all these views are exact, and drops them.
    pub(crate) async fn check_and_drop(&self, views: &[View]) -> Result<()> {
        for view in views.iter().rev() {
            let verdict = self.check(view).await?;
            ensure!(verdict.is_exact(), "{} has {} wrong rows: {:?}", view.name, verdict.wrong_rows, verdict.examples);
            self.cluster.query(&format!("DROP MATERIALIZED VIEW {}", view.name)).await?;
        }
        Ok(())
    }

    /// The ready views' staleness at this moment.
    pub fn staleness_now(&self) -> Duration {
        self.staleness.shown_until().elapsed()
    }

    /// Their staleness over a stretch of the past.
    pub fn staleness_during(&self, span: Range<Instant>) -> Ages {
        self.staleness.during(span)
    }

    /// Waits until they show all changes that are due by now.
    pub async fn catch_up(&self) -> Result<()> {
        self.staleness.catch_up().await
    }

    /// Notes a missed limit for the verdict. The run goes on, so that its views are still checked.
    pub(crate) fn judge_time(&self, is_in_time: bool, otherwise: String) {
        self.delays.lock().extend((!is_in_time).then_some(otherwise));
    }
}

/// Resolves on Ctrl-C, SIGTERM or a hang-up. From this call on, they no longer end the process by themselves.
pub fn interrupted() -> Result<impl Future<Output = ()>> {
    let [interrupt, terminate, hangup] =
        [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()].map(signal);
    let (mut interrupt, mut terminate, mut hangup) = (interrupt?, terminate?, hangup?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    })
}
