//! The views in the schema `seamline`. Most are small, so their rows are made as text and read like any other input.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::SystemTime;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Float64Array, Int64Array, StringArray, TimestampMicrosecondArray};
use arrow::datatypes::Int64Type;
use futures::{TryStreamExt, stream};
use seamline_core::access::{Principal, Role};
use seamline_core::catalog::{Expiry, Relation, View, ViewState};
use seamline_core::cluster::{
    Cluster, CommitStatus, Costs, Lag, NodeStatus, PartitionScan, PhaseTimes, Read, ReadPhase, SessionStatus, Snapshot,
    Status, ViewStatus,
};
use seamline_core::expr::Selection;
use seamline_core::rights::Rights;
use seamline_core::source::{Sink, SourceState};
use seamline_core::{Catalog, Error, RelationId, Result};

use super::sources::{rejected, tables, unreadable};
use crate::value::{Type, time};

/// The last of `seamline.views`, for which all workers are asked.
const COST_COLUMNS: usize = 3;

/// What a scan of `seamline.views` or `seamline.unreadable` has after its columns: the [withheld](seamline_core::withheld) text of
/// `error`, and the id of the relation that fails. The binder shows that text to those who may see it, and neither column to anybody.
const WITHHELD_COLUMNS: [(&str, Type); 2] = [("withheld_error", Type::Text), ("failing_relation", Type::Text)];

type Row = Vec<Option<String>>;

#[derive(Clone, Copy, Debug)]
pub enum SystemView {
    Views,
    Indexes,
    BackfillPartitions,
    Sources,
    Sinks,
    SourceOffsets,
    Nodes,
    Commits,
    Users,
    Dependencies,
    Storage,
    Sessions,
    Unreadable,
    TrailingHistory,
    Phases,
}

impl SystemView {
    /// Those in the schema `seamline`.
    pub const ALL: &[Self] = &[
        Self::Views,
        Self::Indexes,
        Self::BackfillPartitions,
        Self::Sources,
        Self::Sinks,
        Self::SourceOffsets,
        Self::Nodes,
        Self::Commits,
        Self::Users,
        Self::Dependencies,
        Self::Storage,
        Self::Sessions,
        Self::Unreadable,
        Self::TrailingHistory,
        Self::Phases,
    ];

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.iter().copied().find(|view| view.name() == name)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Views => "views",
            Self::Indexes => "indexes",
            Self::BackfillPartitions => "backfill_partitions",
            Self::Sources => "sources",
            Self::Sinks => "sinks",
            Self::SourceOffsets => "source_offsets",
            Self::Nodes => "nodes",
            Self::Commits => "commits",
            Self::Users => "users",
            Self::Dependencies => "dependencies",
            Self::Storage => "storage",
            Self::Sessions => "sessions",
            Self::Unreadable => "unreadable",
            Self::TrailingHistory => "trailing_history",
            Self::Phases => "phases",
        }
    }

    pub fn columns(self) -> &'static [(&'static str, Type)] {
        use Type::*;
        match self {
            Self::Views => &[
                ("name", Text),
                ("state", Text),
                ("rows_scanned", BigInt),
                ("rows_total", BigInt),
                ("eta_seconds", Double),
                ("throttled_by", Text),
                ("error", Text),
                ("trailing", Boolean),
                ("staleness_seconds", Double),
                ("cpu_seconds", Double),
                ("cpu_cores", Double),
                ("stored_bytes", BigInt),
            ],
            Self::BackfillPartitions => &[
                ("view_name", Text),
                ("upstream", Text),
                ("partition_id", Int),
                ("worker", Text),
                ("scan_position", Text),
                ("done", Boolean),
                ("rows_scanned", BigInt),
            ],
            Self::Sources => &[
                ("table_name", Text),
                ("connector", Text),
                ("state", Text),
                ("error", Text),
                ("slot", Text),
                ("options", Text),
                ("rejected", BigInt),
                ("rejected_example", Text),
                ("lag_seconds", Double),
                ("lag_messages", BigInt),
            ],
            Self::Sinks => &[
                ("name", Text),
                ("connector", Text),
                ("state", Text),
                ("error", Text),
                ("options", Text),
                ("lag_seconds", Double),
            ],
            Self::SourceOffsets => &[("table_name", Text), ("producer", Text), ("last_offset", BigInt)],
            Self::Indexes => {
                &[("name", Text), ("cpu_seconds", Double), ("cpu_cores", Double), ("stored_bytes", BigInt)]
            }
            Self::Dependencies => &[("name", Text), ("kind", Text), ("upstream", Text)],
            Self::Unreadable => &[("name", Text), ("kind", Text), ("sqlstate", Text), ("error", Text)],
            Self::TrailingHistory => &[("name", Text), ("whole_at", TimestampTz), ("trailed_until", TimestampTz)],
            Self::Users => &[("name", Text), ("role", Text)],
            Self::Nodes => &[
                ("name", Text),
                ("role", Text),
                ("state", Text),
                ("is_leader", Boolean),
                ("partitions", Int),
                ("peer_address", Text),
                ("sql_address", Text),
                ("flight_address", Text),
                ("http_address", Text),
                ("error", Text),
            ],
            Self::Storage => &[("name", Text), ("kind", Text), ("rows_bytes", BigInt), ("state_bytes", BigInt)],
            Self::Sessions => &[
                ("pid", Int),
                ("worker", Text),
                ("user_name", Text),
                ("application_name", Text),
                ("state", Text),
                ("query", Text),
                ("started_at", TimestampTz),
                ("transaction_started_at", TimestampTz),
                ("query_started_at", TimestampTz),
                ("state_changed_at", TimestampTz),
            ],
            Self::Phases => &[
                ("phase", Text),
                ("median_seconds", Double),
                ("p90_seconds", Double),
                ("max_seconds", Double),
                ("slowest_worker", Text),
            ],
            Self::Commits => &[
                ("epoch", BigInt),
                ("barrier_at", TimestampTz),
                ("committed_at", TimestampTz),
                ("row_count", BigInt),
                ("barrier_seconds", Double),
                ("object_count", BigInt),
                ("manifest_bytes", BigInt),
                ("held_back_seconds", Double),
            ],
        }
    }

    /// Its columns, and any [`WITHHELD_COLUMNS`].
    pub fn scanned_columns(self) -> Vec<(&'static str, Type)> {
        let withheld = if matches!(self, Self::Views | Self::Unreadable) { &WITHHELD_COLUMNS[..] } else { &[] };
        [self.columns(), withheld].concat()
    }

    /// All its [scanned columns](Self::scanned_columns), though those that aren't `wanted` may be left empty.
    pub async fn read(self, cluster: &dyn Cluster, snapshot: &dyn Snapshot, wanted: &[usize]) -> Result<Vec<ArrayRef>> {
        let rows: Vec<Row> = match self {
            Self::Views => {
                let width = self.columns().len();
                let wants_costs = wanted.iter().any(|column| (width - COST_COLUMNS..width).contains(column));
                let costs = if wants_costs { cluster.costs().await } else { Arc::default() };
                let wants_errors = wanted.iter().any(|&column| column >= width || self.columns()[column].0 == "error");
                let errors = if wants_errors { unreadable(snapshot).await } else { BTreeMap::new() };
                return Ok(views(&cluster.status().await?.views, &errors, &costs));
            }
            Self::Indexes => return Ok(indexes(snapshot.catalog(), &*cluster.costs().await)),
            Self::Dependencies => dependencies(snapshot.catalog()),
            Self::BackfillPartitions => cluster.scans().await?.into_iter().map(scan).collect(),
            Self::Sources => sources(snapshot, &cluster.status().await?, wanted).await,
            Self::Sinks => sinks(snapshot, cluster.status().await?).await,
            Self::SourceOffsets => offsets(snapshot).await?,
            Self::Nodes => cluster.status().await?.nodes.into_iter().map(node).collect(),
            Self::Commits => cluster.status().await?.commits.into_iter().map(commit).collect(),
            Self::Phases => cluster.status().await?.phases.into_iter().chain(ReadPhase::recent()).map(phase).collect(),
            Self::Unreadable => unreadable_relations(snapshot).await,
            Self::TrailingHistory => trailing_history(snapshot),
            Self::Users => users(snapshot.catalog()),
            Self::Storage => storage(snapshot).await?,
            Self::Sessions => cluster.sessions().await?.into_iter().map(session).collect(),
        };
        parse_rows(&self.scanned_columns(), &rows)
    }
}

/// Rows of text as these columns.
pub fn parse_rows(columns: &[(&str, Type)], rows: &[Row]) -> Result<Vec<ArrayRef>> {
    let column = |(index, (_, ty)): (usize, &(_, Type))| ty.parse(rows.iter().map(|row| row[index].as_deref()));
    columns.iter().enumerate().map(column).collect::<Result<_, _>>().map_err(|(_, error)| error)
}

fn text(value: impl ToString) -> Option<String> {
    Some(value.to_string().replace('\0', "\\0"))
}

fn texts<'a>(values: impl Iterator<Item = Option<&'a str>>) -> ArrayRef {
    let escaped = |value: &'a str| if value.contains('\0') { text(value).map(Cow::from) } else { Some(value.into()) };
    Arc::new(StringArray::from_iter(values.map(|value| escaped(value?))))
}

/// The columns of `seamline.views`. It is polled and has hundreds of rows, so they aren't made as text.
fn views(views: &[ViewStatus], read_errors: &BTreeMap<RelationId, Error>, costs: &Costs) -> Vec<ArrayRef> {
    let errors = views.iter().map(|view| match &view.state {
        ViewState::Failed(error) => Some(error.message.as_str()),
        _ => read_errors.get(&view.id).map(|error| error.message.as_str()),
    });
    let columns = [
        texts(views.iter().map(|view| Some(view.name.as_str()))),
        texts(views.iter().map(|view| Some(view.state.name()))),
        Arc::new(Int64Array::from_iter_values(views.iter().map(|view| view.rows_scanned as i64))),
        Arc::new(Int64Array::from_iter_values(views.iter().map(|view| view.rows_total as i64))),
        Arc::new(Float64Array::from_iter(views.iter().map(|view| view.eta_seconds))),
        texts(views.iter().map(|view| view.throttled_by.as_deref())),
        texts(errors),
        Arc::new(BooleanArray::from_iter(views.iter().map(|view| Some(view.is_trailing)))),
        Arc::new(Float64Array::from_iter(views.iter().map(|view| Some(view.staleness?.as_secs_f64())))),
    ];
    let has_failed = |view: &ViewStatus| matches!(view.state, ViewState::Failed(_));
    let read_error = |view: &ViewStatus| read_errors.get(&view.id).filter(|_| !has_failed(view));
    let withheld = Vec::from_iter(views.iter().map(|view| read_error(view).map(withheld).unwrap_or_default()));
    let withheld = [0, 1].map(|column| texts(withheld.iter().map(|row| row[column].as_deref())));
    columns.into_iter().chain(costs_of(views.iter().map(|view| view.id), costs)).chain(withheld).collect()
}

/// The values of the [`WITHHELD_COLUMNS`].
fn withheld(error: &Error) -> [Option<String>; 2] {
    error.withheld.as_ref().map(|it| [text(error.clone().revealed().message), text(it.relation.0)]).unwrap_or_default()
}

fn costs_of(relations: impl Iterator<Item = RelationId>, costs: &Costs) -> [ArrayRef; COST_COLUMNS] {
    let (costs, rounded) = (Vec::from_iter(relations.map(|id| costs.get(&id))), |it: f64| (it * 1e6).round() / 1e6);
    [
        Arc::new(Float64Array::from_iter(costs.iter().map(|&cost| Some(rounded(cost?.spent.total.as_secs_f64()))))),
        Arc::new(Float64Array::from_iter(costs.iter().map(|&cost| Some(rounded(cost?.spent.cores))))),
        Arc::new(Int64Array::from_iter(costs.iter().map(|&cost| Some(cost?.bytes as i64)))),
    ]
}

async fn unreadable_relations(snapshot: &dyn Snapshot) -> Vec<Row> {
    let row = |(id, error): (RelationId, Error)| {
        let relation = snapshot.catalog().get(id)?;
        let shown = [text(&relation.name), text(relation.noun()), text(error.state.as_str()), text(&error.message)];
        Some(shown.into_iter().chain(withheld(&error)).collect())
    };
    unreadable(snapshot).await.into_iter().filter_map(row).collect()
}

/// The name of a view that has been dropped since is NULL.
fn trailing_history(snapshot: &dyn Snapshot) -> Vec<Row> {
    let periods = snapshot.trailing().map(|it| it.history(snapshot.time())).unwrap_or_default();
    let name = |view| text(snapshot.catalog().describe(snapshot.catalog().get(view)?));
    periods.into_iter().map(|period| vec![name(period.view), at(period.whole_at), at(period.until)]).collect()
}

/// Each user with its highest built-in role, which it may have through a group.
fn users(catalog: &Catalog) -> Vec<Row> {
    let role = |name: &String| Rights::of(catalog, Principal::Named(name.clone())).role.map_or("none", Role::name);
    catalog
        .users()
        .iter()
        .filter(|(_, user)| user.has_login)
        .map(|(name, _)| vec![text(name), text(role(name))])
        .collect()
}

fn indexes(catalog: &Catalog, costs: &Costs) -> Vec<ArrayRef> {
    let indexes = || catalog.iter().filter(|(_, relation)| relation.index().is_some());
    let names: ArrayRef = Arc::new(StringArray::from_iter(indexes().map(|(_, index)| text(catalog.describe(index)))));
    [names].into_iter().chain(costs_of(indexes().map(|(id, _)| id), costs)).collect()
}

/// A row for each relation and each other that it reads, or one if there is none. Each comes after those.
fn dependencies(catalog: &Catalog) -> Vec<Row> {
    let name = |relation: &Arc<Relation>| text(catalog.describe(relation));
    let rows = |(_, relation): (_, &Arc<Relation>)| {
        let needs = BTreeSet::from_iter(relation.needs().chain(relation.view().into_iter().flat_map(View::shared)));
        let mut upstream = Vec::from_iter(needs.into_iter().filter_map(|id| catalog.get(id)).map(name));
        upstream.resize(upstream.len().max(1), None);
        Vec::from_iter(upstream.into_iter().map(|upstream| vec![name(relation), text(relation.noun()), upstream]))
    };
    // An index may be newer than a view that reads it, but what it is on never is.
    let mut relations = Vec::from_iter(catalog.iter().filter(|(_, relation)| !relation.is_staging_table()));
    relations.sort_by_key(|(id, relation)| relation.index().map_or(*id, |index| index.on));
    relations.into_iter().flat_map(rows).collect()
}

fn scan(scan: PartitionScan) -> Row {
    let PartitionScan { view, upstream, partition, worker, position, done, rows_scanned } = scan;
    vec![
        text(view),
        text(upstream),
        text(partition),
        text(worker),
        position.and_then(text),
        text(done),
        text(rows_scanned),
    ]
}

fn node(node: NodeStatus) -> Row {
    let NodeStatus { name, role, state, is_leader, partitions, addresses, error } = node;
    vec![
        text(name),
        text(role),
        text(state),
        text(is_leader),
        text(partitions),
        text(addresses.peer.host_port),
        addresses.sql,
        addresses.flight,
        addresses.http,
        error.and_then(text),
    ]
}

fn at(time: SystemTime) -> Option<String> {
    Type::TimestampTz.to_text(&TimestampMicrosecondArray::from(vec![time::timestamp_of(time)]), 0)
}

fn session(session: SessionStatus) -> Row {
    vec![
        text(session.pid),
        text(session.worker),
        text(session.user),
        text(session.application),
        text(session.state),
        text(session.query),
        at(session.started_at),
        session.transaction_started_at.and_then(at),
        session.query_started_at.and_then(at),
        at(session.state_changed_at),
    ]
}

fn phase(PhaseTimes { phase, median, p90, max, slowest }: PhaseTimes) -> Row {
    vec![text(phase), text(median.as_secs_f64()), text(p90.as_secs_f64()), text(max.as_secs_f64()), slowest]
}

fn commit(commit: CommitStatus) -> Row {
    vec![
        text(commit.epoch),
        at(commit.barrier_at),
        at(commit.committed_at),
        text(commit.row_count),
        text(commit.slowest_epoch.as_secs_f64()),
        text(commit.object_count),
        text(commit.manifest_bytes),
        text(commit.held_back.as_secs_f64()),
    ]
}

async fn sources(snapshot: &dyn Snapshot, status: &Status, wanted: &[usize]) -> Vec<Row> {
    let wants_rejects = wanted.iter().any(|&column| SystemView::Sources.columns()[column].0.starts_with("rejected"));
    let rejected = if wants_rejects { rejected(snapshot).await } else { Default::default() };
    let errors = snapshot.unreadable(tables(snapshot).collect()).await;
    // The binder hides this column from those who may not read the table.
    let read_error = |id| text(errors.get(&id)?.clone().revealed().message);
    let row = |(id, table): (RelationId, &Arc<Relation>)| {
        let source = table.source.as_ref()?;
        let (state, error) = match (&source.state, status.sources_down.get(&id)) {
            (SourceState::Stopped(_) | SourceState::Detached { .. }, _) => ("stopped", table.failure().and_then(text)),
            (_, Some(reason)) => ("down", text(reason)),
            (SourceState::Copying, None) => ("copying", None),
            (SourceState::Recopying { reason, .. }, None) => ("copying", text(reason)),
            (SourceState::Ready | SourceState::Bound(_), None) => ("running", read_error(id)),
        };
        let (count, example) = rejected.get(&id).map(|it| (text(it.count), it.example.clone())).unwrap_or_default();
        let (name, connector) = (text(&table.name), text(&source.connector));
        let lag = status.lags.get(&id);
        let (seconds, messages) = (lag.and_then(|it| text(lag_seconds(it)?)), lag.and_then(|it| text(it.messages?)));
        Some(vec![
            name,
            connector,
            text(state),
            error,
            source.slot.clone(),
            text(source),
            count,
            example,
            seconds,
            messages,
        ])
    };
    snapshot.catalog().iter().filter_map(row).collect()
}

/// A lag's age, unless a worker knows no bound for it yet.
pub fn lag_seconds(lag: &Lag) -> Option<f64> {
    lag.known_age().map(|age| age.as_secs_f64())
}

async fn sinks(snapshot: &dyn Snapshot, mut status: Status) -> Vec<Row> {
    let catalog = snapshot.catalog();
    // Just after a recovery, a sink's worker has yet to report.
    if catalog.iter().any(|(id, it)| it.sink.is_some() && !status.lags.contains_key(&id)) {
        let stored = stored_troubles(snapshot).await.unwrap_or_default();
        status.sources_down.extend(stored.into_iter().filter(|(id, _)| !status.lags.contains_key(id)));
    }
    let row = |(id, relation): (RelationId, &Arc<Relation>)| {
        let (sink, error) = (relation.sink.as_ref()?, status.sources_down.get(&id).cloned());
        let state = if error.is_some() { "down" } else { "running" };
        let lag = status.lags.get(&id).and_then(|lag| text(lag_seconds(lag)?));
        Some(vec![text(&relation.name), text(&sink.connector), text(state), error, text(sink), lag])
    };
    catalog.iter().filter_map(row).collect()
}

/// The sinks that were down as of a commit, each with the reason.
async fn stored_troubles(snapshot: &dyn Snapshot) -> Result<Vec<(RelationId, String)>> {
    let read = Read { relation: RelationId::OFFSETS, selection: Selection::default(), columns: vec![0, 1, 3] };
    let (mut batches, mut troubles) = (stream::select_all(snapshot.read(read).await?), Vec::new());
    while let Some(batch) = batches.try_next().await? {
        for (row, &sink) in batch.column(0).as_primitive::<Int64Type>().values().iter().enumerate() {
            let reason = batch.column(2).as_binary::<i32>().value(row);
            if batch.column(1).as_string::<i32>().value(row) == Sink::TROUBLE && !reason.is_empty() {
                troubles.push((RelationId(sink as u32), String::from_utf8_lossy(reason).into()));
            }
        }
    }
    Ok(troubles)
}

async fn storage(snapshot: &dyn Snapshot) -> Result<Vec<Row>> {
    let storage = snapshot.storage().await?;
    let rows = snapshot.catalog().iter().map(|(id, relation)| {
        let stored = storage.get(&id).copied().unwrap_or_default();
        let stamps = snapshot.catalog().stamps_of(id).and_then(|id| storage.get(&id));
        vec![
            text(snapshot.catalog().describe(relation)),
            text(relation.noun()),
            text(stored.rows_bytes),
            text(stored.state_bytes + stamps.map_or(0, |it| it.rows_bytes)),
        ]
    });
    Ok(rows.collect())
}

/// The offsets of the tables that still exist.
async fn offsets(snapshot: &dyn Snapshot) -> Result<Vec<Row>> {
    let read = Read { relation: RelationId::OFFSETS, selection: Selection::default(), columns: vec![0, 1, 2] };
    let (mut batches, mut rows) = (stream::select_all(snapshot.read(read).await?), Vec::new());
    while let Some(batch) = batches.try_next().await? {
        for (row, &table) in batch.column(0).as_primitive::<Int64Type>().values().iter().enumerate() {
            if let Some(table) =
                snapshot.catalog().get(RelationId(table as u32)).filter(|it| it.sink.is_none() && !it.is_staging)
                && batch.column(1).as_string::<i32>().value(row) != Expiry::RETIRED_PRODUCER
            {
                let producer = Type::Text.to_text(batch.column(1), row).and_then(text);
                rows.push(vec![text(&table.name), producer, Type::BigInt.to_text(batch.column(2), row)]);
            }
        }
    }
    Ok(rows)
}
