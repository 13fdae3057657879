//! `/metrics`, for Prometheus. Those of the cluster are asked for at each scrape, and are the same on every worker.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, SystemTime};

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use seamline_core::Catalog;
use seamline_core::catalog::ViewState;
use seamline_core::cluster::{CacheStats, Costs, PhaseTimes, ReadPhase, Snapshot, Status};
use seamline_sql::{lag_seconds, rejected, unreadable};
use tokio::time::timeout;

use super::{Admitted, PROBE_TIMEOUT, Refusal, Site, refusal};
use crate::counters::COUNTERS;

const FORMAT: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// Throughput is measured over the commits of this long.
const RECENT: Duration = Duration::from_secs(10);

type Labels = Vec<(&'static str, String)>;

pub(super) async fn scrape(
    State(site): State<Arc<Site>>,
    admitted: Result<Admitted, Refusal>,
    headers: HeaderMap,
) -> Result<Metrics, Refusal> {
    let (cluster, mut metrics) = (&site.gateway.cluster, Metrics(Registry::default()));
    // Nobody can log in without the latest commit, and that is just when the alert must fire. So for its one series, the
    // password is checked against the users that were last known.
    if let Err((StatusCode::SERVICE_UNAVAILABLE, _)) = admitted
        && let Some(catalog) = cluster.last_known_catalog()
    {
        site.gateway.gate.admit_by(&catalog, &headers).await.map_err(refusal)?;
        metrics.of_leader(false);
        return Ok(metrics);
    }
    let Admitted(login) = admitted?;
    metrics.of_process();
    metrics.of_caches(cluster.cache_stats());
    let (snapshot, status, costs) = tokio::join!(
        timeout(PROBE_TIMEOUT, cluster.unconfirmed_snapshot()),
        timeout(PROBE_TIMEOUT, cluster.status()),
        cluster.costs()
    );
    // What the cluster says is shown only to a login that its catalog confirms.
    let snapshot = snapshot.ok().and_then(Result::ok);
    snapshot.as_ref().map_or(Ok(()), |snapshot| login.principal(snapshot.catalog()).map(drop)).map_err(refusal)?;
    let status = status.ok().and_then(Result::ok).filter(|_| snapshot.is_some());
    metrics.of_leader(status.is_some());
    let mut source_lag = 0.0;
    if let Some(snapshot) = snapshot {
        metrics.gauge("seamline_committed_epoch", "The latest commit", snapshot.epoch().0 as f64);
        metrics.of_costs(snapshot.catalog(), &costs);
        source_lag = status.as_ref().map_or(0.0, |status| metrics.of_sources(snapshot.catalog(), status));
        metrics.of_errors(&*snapshot).await;
    }
    if let Some(status) = status {
        metrics.of_cluster(&status, source_lag);
        metrics.of_views(&status);
        metrics.of_phases(status.phases.into_iter().chain(ReadPhase::recent()));
    }
    Ok(metrics)
}

pub(super) struct Metrics(Registry);

impl IntoResponse for Metrics {
    fn into_response(self) -> Response {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.0).expect("writing to memory");
        ([(CONTENT_TYPE, FORMAT)], text).into_response()
    }
}

impl Metrics {
    fn of_leader(&mut self, is_reachable: bool) {
        self.gauge("seamline_leader_reachable", "Whether the leader answered", u8::from(is_reachable).into());
    }

    fn of_process(&mut self) {
        self.0.register("seamline_connections", "Clients' open connections", COUNTERS.connections.clone());
        self.0.register("seamline_refused_passwords", "Wrong names or passwords", COUNTERS.refused_passwords.clone());
        self.0.register("seamline_statements", "Statements that read or change something", COUNTERS.statements.clone());
        self.0.register("seamline_errors", "Statements that failed", COUNTERS.errors.clone());
        self.0.register("seamline_streamed_rows", "Rows taken over Flight", COUNTERS.streamed_rows.clone());
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        let seconds = Duration::try_from(time).unwrap_or_default().as_secs_f64();
        self.counters("process_cpu_seconds", "Processor time", [(Labels::new(), seconds)]);
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let kib = status
            .lines()
            .find_map(|line| line.strip_prefix("RssAnon:")?.split_whitespace().next()?.parse::<f64>().ok());
        self.gauge("seamline_memory_bytes", "Resident memory", kib.unwrap_or(f64::NAN) * 1024.0);
    }

    fn of_caches(&mut self, stats: CacheStats) {
        let by_source = |disk: u64, bucket: u64| {
            [("disk", disk), ("bucket", bucket)].map(|(from, it)| (vec![label("from", from)], it as f64))
        };
        self.gauge("seamline_cache_memory_bytes", "What the memory cache holds", stats.memory_bytes as f64);
        self.counters(
            "seamline_cache_reads",
            "Reads that missed the memory cache",
            by_source(stats.disk_reads, stats.bucket_reads),
        );
        self.counters("seamline_cache_read_bytes", "Their size", by_source(stats.disk_bytes, stats.bucket_bytes));
    }

    fn of_cluster(&mut self, Status { at, last_barrier_at, nodes, commits, views, .. }: &Status, source_lag: f64) {
        let nodes = nodes.iter().map(|node| {
            let labels = vec![label("node", &node.name), label("role", &node.role), label("state", &node.state)];
            (labels, node.partitions as f64)
        });
        self.gauges("seamline_node_partitions", "Each node that the leader hears, and what it owns", nodes);
        let Some((barrier_at, now)) = last_barrier_at.zip(*at) else { return };
        let seconds = |from: SystemTime, to: SystemTime| to.duration_since(from).unwrap_or_default().as_secs_f64();
        let ages = views.iter().filter_map(|view| Some(view.staleness?.as_secs_f64()));
        let age = ages.fold(seconds(barrier_at, now), f64::max);
        let held_back = commits.last().map_or(0.0, |last| last.held_back.as_secs_f64());
        self.gauge(
            "seamline_staleness_seconds",
            "The age of the stalest view, plus the time that writers have been held back; or a running source's lag",
            source_lag.max(age + held_back),
        );
        self.gauge(
            "seamline_held_back_seconds",
            "For how long backpressure has held back some table's writers",
            held_back,
        );
        let Some(last) = commits.last() else { return };
        self.gauge(
            "seamline_commit_seconds",
            "From the last barrier to its commit",
            seconds(last.barrier_at, last.committed_at),
        );
        let first = commits.iter().rposition(|commit| commit.barrier_at + RECENT <= last.barrier_at).unwrap_or(0);
        let changes: u64 = commits[first + 1..].iter().map(|commit| commit.row_count).sum();
        let rate = changes as f64 / seconds(commits[first].barrier_at, last.barrier_at).max(f64::MIN_POSITIVE);
        self.gauge("seamline_changes_per_second", "Changes to tables that were committed lately", rate);
    }

    fn of_phases(&mut self, phases: impl Iterator<Item = PhaseTimes>) {
        let times = phases.flat_map(|PhaseTimes { phase, median, p90, max, .. }| {
            [("median", median), ("p90", p90), ("max", max)]
                .map(|(name, time)| (vec![label("phase", &phase), label("statistic", name)], time.as_secs_f64()))
        });
        self.gauges(
            "seamline_phase_seconds",
            "The phases of the last commit, and of this worker's recent reads",
            times,
        );
    }

    /// Returns the longest lag of a readable table whose source is running, in seconds.
    fn of_sources(&mut self, catalog: &Catalog, Status { sources_down, lags, behind_for, .. }: &Status) -> f64 {
        let sources = catalog.iter().filter(|(_, table)| table.source.is_some());
        let (down, running): (Vec<_>, Vec<_>) =
            sources.partition(|(id, table)| sources_down.contains_key(id) || table.failure().is_some());
        self.gauge("seamline_sources_down", "Tables whose source can't be reached, or has stopped", down.len() as f64);
        let down = catalog.iter().filter(|(id, it)| it.sink.is_some() && sources_down.contains_key(id));
        self.gauge("seamline_sinks_down", "Sinks that can't send", down.count() as f64);

        let known = lags.iter().filter_map(|(&id, lag)| Some((catalog.get(id)?, lag)));
        let (sinks, tables): (Vec<_>, Vec<_>) = known.partition(|(relation, _)| relation.sink.is_some());
        let ages = sinks.iter().filter_map(|(sink, lag)| Some((vec![label("sink", &sink.name)], lag_seconds(lag)?)));
        self.gauges("seamline_sink_lag_seconds", "How far a sink is behind its relation", ages);
        let tables = tables.iter().map(|(table, lag)| (vec![label("table", &table.name)], lag));
        let ages = tables.clone().filter_map(|(labels, lag)| Some((labels, lag_seconds(lag)?)));
        self.gauges("seamline_source_lag_seconds", "How far a table is behind its source", ages);
        let messages = tables.filter_map(|(labels, lag)| Some((labels, lag.messages? as f64)));
        self.gauges("seamline_source_lag_messages", "The offsets of a table's topic that it lacks", messages);
        let readable = running.into_iter().filter(|(_, table)| table.is_ready());
        readable.filter_map(|(id, _)| behind_for.get(&id)).max().map_or(0.0, Duration::as_secs_f64)
    }

    async fn of_errors(&mut self, snapshot: &dyn Snapshot) {
        let (catalog, (rejected, errors)) =
            (snapshot.catalog(), tokio::join!(rejected(snapshot), unreadable(snapshot)));
        let counts = catalog.iter().filter_map(|(id, table)| Some((table, rejected.get(&id)?.count)));
        let counts = counts.map(|(table, count)| (vec![label("table", &table.name)], count as f64));
        self.gauges("seamline_source_rejected", "Rows in a source's rejects table", counts);
        let unreadable = catalog.iter().filter(|(id, _)| errors.contains_key(id));
        let unreadable = unreadable.map(|(_, relation)| (vec![label("relation", &relation.name)], 1.0));
        self.gauges("seamline_unreadable", "Tables and views that can't be read", unreadable);
    }

    /// An index counts as a view. Those without a name may be described alike, and then add up.
    fn of_costs(&mut self, catalog: &Catalog, costs: &Costs) {
        let views = catalog.iter().filter(|(_, relation)| relation.view().is_some());
        let costs = Vec::from_iter(
            views.filter_map(|(id, view)| Some((vec![label("view", &catalog.describe(view))], costs.get(&id)?))),
        );
        let spent = costs.iter().map(|(labels, cost)| (labels.clone(), cost.spent.total.as_secs_f64()));
        self.counters("seamline_view_cpu_seconds", "Processor time since the workers last changed", spent);
        let stored = costs.into_iter().map(|(labels, cost)| (labels, cost.bytes as f64));
        self.gauges("seamline_view_stored_bytes", "Its rows and its state", stored);
    }

    fn of_views(&mut self, Status { views, .. }: &Status) {
        let count = |state| views.iter().filter(|view| view.state.name() == state).count() as f64;
        self.gauges(
            "seamline_views",
            "Views",
            ViewState::NAMES.map(|state| (vec![label("state", state)], count(state))),
        );
        let trailing = views.iter().filter(|view| view.is_trailing);
        let ages = trailing.filter_map(|view| Some((vec![label("view", &view.name)], view.staleness?.as_secs_f64())));
        self.gauges("seamline_trailing_view_staleness_seconds", "The age of a trailing view's last whole result", ages);

        let views = views.iter().map(|view| (vec![label("view", &view.name)], view));
        let backfills = views.filter(|(_, view)| matches!(view.state, ViewState::Backfilling { .. }));
        let scanned = backfills.clone().map(|(labels, view)| (labels, view.rows_scanned as f64));
        self.gauges("seamline_backfill_scanned_rows", "Upstream rows scanned so far", scanned);
        let total = backfills.clone().map(|(labels, view)| (labels, view.rows_total as f64));
        self.gauges("seamline_backfill_upstream_rows", "An estimate of all that there are", total);
        let left = backfills.filter_map(|(labels, view)| Some((labels, view.eta_seconds?)));
        self.gauges("seamline_backfill_eta_seconds", "An estimate of the time left", left);
    }

    fn gauge(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstGauge::new(value));
    }

    fn gauges(&mut self, name: &str, help: &str, values: impl IntoIterator<Item = (Labels, f64)>) {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        for (labels, value) in values {
            family.get_or_create(&labels).inc_by(value);
        }
        self.0.register(name, help, family);
    }

    fn counters(&mut self, name: &str, help: &str, values: impl IntoIterator<Item = (Labels, f64)>) {
        let family = Family::<Labels, Counter<f64, AtomicU64>>::default();
        for (labels, value) in values {
            family.get_or_create(&labels).inc_by(value);
        }
        self.0.register(name, help, family);
    }
}

fn label(name: &'static str, value: &str) -> (&'static str, String) {
    (name, value.into())
}
