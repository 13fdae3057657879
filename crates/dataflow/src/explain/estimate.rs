//! What a view would cost, found by a dry run: samples of its inputs are taken through its flows, in their order.
//!
//! Expressions really run, so their selectivity, their results' size and their time are measured. Joins and aggregates
//! are estimated from the samples' keys, and the time of the engine's own work from the constants below.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{BooleanArray, Int32Array, new_null_array};
use seamline_core::plan::JoinKind;
use seamline_core::statistics::UNKNOWN_ROWS_PER_VALUE;
use seamline_store::{ArrangementId, Block, Layout, Sorted, Truncator};

use super::rows::Rows;
use crate::Host;
use crate::graph::{Flow, Graph};
use crate::host::spending::{FlowWork, Work};
use crate::operator::{FilterProject, Join, Operator};
use crate::output::{Sink, Transform, not_null, overflow, spread};
use crate::profile::{Profile, Size};
use crate::scalar::Scalar;

/// Nanoseconds of processor time to scan a row.
const SCAN_NANOS: f64 = 6.0;
/// The same to look a row up in a hash table, for a broadcast join or for its group.
const HASH_NANOS: f64 = 30.0;
/// The same to take a row through an operator that reads it in the order of its key.
const MERGE_NANOS: f64 = 40.0;
/// The same to sort, exchange and store a row, for each of its columns.
const STORE_NANOS: f64 = 35.0;
/// The bytes that a value is assumed to take in the store if it isn't known, as for a sum.
const UNKNOWN_VALUE_BYTES: f64 = 3.0;
/// The time that each stage waits for barriers.
const STAGE_TIME: Duration = Duration::from_millis(40);

/// The figures of a view's backfill, given its `inputs`: every arrangement that it reads and doesn't own.
pub(super) fn profile(
    host: &Host,
    graph: &Graph,
    inputs: BTreeMap<ArrangementId, Arranged>,
    workers: usize,
) -> Profile {
    let (mut run, mut profile) = (DryRun { host, workers, arrangements: inputs, nanos: 0.0 }, Profile::default());
    for flow in &graph.flows {
        let (scanned, output) = (run.arrangements[&flow.inputs[0]].rows.count, run.operator(flow));
        for Sink { transforms, target } in &flow.sinks {
            let mut rows = transforms.iter().fold(output.clone(), |rows, transform| run.transform(transform, rows));
            if let Some(&Transform::Truncate(reserve)) = transforms.last() {
                run.nanos += rows.count * HASH_NANOS;
                let reserves = rows.count_distinct(&target.layout.key_columns()) * (2 * workers * host.threads) as f64;
                rows.count =
                    rows.count.min(reserves * reserve as f64 + rows.count / Truncator::ROWS_PER_KEPT_ROW as f64);
            }
            profile.arrangements.insert(target.id.index, run.store(target.id, &target.layout, rows));
        }
        let time = Duration::from_nanos(std::mem::take(&mut run.nanos) as u64);
        let backfill = Work { rows: scanned as u64, time, bytes: 0 };
        profile.flows.insert(flow.number, FlowWork { backfill, ..FlowWork::default() });
    }
    profile
}

/// How long the backfill would take on `threads` that have nothing else to do.
pub(super) fn time_to_ready(graph: &Graph, profile: &Profile, threads: usize) -> Duration {
    let work = profile.flows.values().fold(Duration::ZERO, |sum, flow| sum.saturating_add(flow.backfill.time));
    let stages = graph.flows.last().map_or(0, |flow| flow.stage + 1);
    (work / threads as u32).saturating_add(STAGE_TIME * (stages + 1))
}

/// An estimate of an arrangement.
#[derive(Clone)]
pub(super) struct Arranged {
    pub rows: Rows,
    pub key: Vec<usize>,
}

struct DryRun<'a> {
    host: &'a Host,
    workers: usize,
    arrangements: BTreeMap<ArrangementId, Arranged>,
    /// The processor time of the present flow so far.
    nanos: f64,
}

impl DryRun<'_> {
    /// What a flow's operator emits.
    fn operator(&mut self, flow: &Flow) -> Rows {
        let input = |place: usize| self.arrangements[&flow.inputs[place]].clone();
        let (Arranged { rows, key }, second) = (input(0), (flow.inputs.len() > 1).then(|| input(1)));
        let is_scan = matches!(flow.operator, Operator::Pass(_) | Operator::Pipeline(_));
        self.nanos += rows.count * if is_scan { SCAN_NANOS } else { MERGE_NANOS };
        match (&flow.operator, second) {
            (Operator::Join(Join { kind, filter_projects, condition, .. }), Some(right)) => {
                // Relations that are stored by the join key are sampled from the same partitions, and match too often.
                let are_stored = flow.inputs.iter().all(|input| input.relation != flow.view());
                let selectivity = are_stored.then(|| rows.even_selectivity(&right.rows, [&key, &right.key]));
                let (left, right_rows) =
                    (self.filtered(rows, &filter_projects[0]), self.filtered(right.rows, &filter_projects[1]));
                let added = if *kind == JoinKind::Mark { &[0][..] } else { &filter_projects[1].columns };
                let shown = filter_projects[0].columns.iter().copied().chain(added.iter().map(|it| it + left.width()));
                let (shown, left_count) = (Vec::from_iter(shown), left.count);
                let pairs = left.join(&right_rows, [&key, &right.key], *kind, selectivity).select(&shown);
                self.matching(pairs, *kind, condition.as_ref(), left_count)
            }
            (Operator::RangeJoin(join), Some(right)) => {
                let (left_count, right_rows) = (rows.count, right.rows.without_last());
                let pairs = rows.without_last().join(&right_rows, [&key, &right.key], join.kind, None);
                self.matching(pairs, join.kind, join.condition.as_ref(), left_count)
            }
            (Operator::Reduce(reduce), _) => rows.distinct(&key).select(&key).with_unknown(reduce.readings.len()),
            (Operator::TopN(top_n), _) => {
                let rows = self.filtered(rows, &top_n.filter_project);
                Rows { count: rows.count.min(rows.count_distinct(&key) * top_n.limit as f64), ..rows }.with_unknown(1)
            }
            (Operator::Truncated(truncated), _) => {
                let count = rows.count.min(rows.count_distinct(&key) * truncated.top_n.limit as f64);
                let mut rows = Rows { count, ..rows }.without_last();
                let is_of_kind = [true, false, false].map(|it| BooleanArray::from(vec![it; rows.sample.len()]));
                rows.sample.columns.extend(is_of_kind.map(|it| Arc::new(it) as _));
                rows.with_unknown(1)
            }
            (Operator::GroupJoin(join), _) => {
                self.nanos += rows.count * MERGE_NANOS * (flow.inputs.len() - 1) as f64;
                let left = self.filtered(rows, &join.filter_project);
                let (keys, len) = (left.sample.project(&key).columns, left.sample.len());
                join.aggregates.iter().fold(left.select(&join.filter_project.columns), |mut rows, aggregate| {
                    rows.sample.columns.extend(keys.clone());
                    rows = rows.with_unknown(aggregate.readings.len());
                    rows.sample.columns.push(Arc::new(BooleanArray::from(vec![true; len])));
                    rows
                })
            }
            (Operator::Window(window), _) => rows.with_unknown(window.functions.len()),
            (Operator::Compare(_), _) => rows.without_last().with_unknown(1),
            _ => rows,
        }
    }

    fn transform(&mut self, transform: &Transform, mut rows: Rows) -> Rows {
        let compiler = &*self.host.compiler;
        match transform {
            Transform::Filter(test) => self.timed(rows, |rows| rows.filter(compiler, test)),
            Transform::Project(values) | Transform::ProjectMatched(_, values) => {
                self.timed(rows, |rows| rows.project(compiler, values))
            }
            Transform::NotNull(columns) => match not_null(&rows.sample, columns) {
                Some(has_values) => rows.keep(&has_values),
                None => rows,
            },
            Transform::Unnest(kept, lists) => rows.select(kept).with_unknown(lists.len()).times(UNKNOWN_ROWS_PER_VALUE),
            Transform::Measure(kept, measures) => rows.select(kept).with_unknown(measures.len()),
            Transform::Probe(probe) => {
                self.nanos += rows.count * HASH_NANOS;
                let (right, count) = (&self.arrangements[&probe.right], rows.count);
                let pairs = rows.join(&right.rows, [&probe.key, &right.key], probe.kind, None);
                self.matching(pairs, probe.kind, probe.condition.as_ref(), count)
            }
            Transform::Spread | Transform::SpreadHot { .. } => {
                let known = Vec::from_iter((0..rows.width()).filter(|&column| rows.is_known(column)));
                let shards = spread::one_key(rows.sample.project(&known)).columns.pop();
                rows.sample.columns.extend(shards);
                rows
            }
            Transform::Salt(..) => {
                // With one salt, keys match and count as they do without any.
                rows.sample.columns.push(Arc::new(Int32Array::from_value(0, rows.sample.len())));
                rows
            }
            Transform::Broadcast | Transform::Level(_) | Transform::Truncate(_) => rows.with_unknown(1),
            Transform::Bucket => {
                let known = Vec::from_iter((0..rows.width()).filter(|&column| rows.is_known(column)));
                Rows { sample: overflow::buckets(&rows.sample.project(&known)), ..rows }
            }
            Transform::PairCount => rows.select(&[]).with_unknown(1),
            Transform::FailAbove(_) | Transform::TooDeep(_) => rows.select(&[]).with_unknown(2).times(0.0),
            Transform::Unseen(width) => rows.select(&Vec::from_iter(0..*width)),
        }
    }

    /// Those of a join's `pairs` that pass its `condition`. Only an inner join has fewer rows than its left input.
    fn matching(&mut self, pairs: Rows, kind: JoinKind, condition: Option<&Scalar>, left_rows: f64) -> Rows {
        let Some(condition) = condition.filter(|_| kind != JoinKind::Mark) else { return pairs };
        let compiler = &*self.host.compiler;
        let rows = self.timed(pairs, |pairs| pairs.filter(compiler, condition));
        Rows { count: if kind == JoinKind::Left { rows.count.max(left_rows) } else { rows.count }, ..rows }
    }

    fn filtered(&mut self, rows: Rows, filter_project: &FilterProject) -> Rows {
        let compiler = &*self.host.compiler;
        filter_project.filters.iter().fold(rows, |rows, test| self.timed(rows, |rows| rows.filter(compiler, test)))
    }

    /// Runs `work` on a sample, and counts what it would take for all its rows. The first row, which also pays for
    /// compiling the expressions, is run beforehand.
    fn timed(&mut self, rows: Rows, work: impl Fn(Rows) -> Rows) -> Rows {
        let (scale, clock) = (rows.count / rows.sample.len().max(1) as f64, self.host.processor_time);
        work(Rows { sample: rows.sample.slice(0..rows.sample.len().min(1)), ..rows.clone() });
        let began = clock();
        let rows = work(rows);
        self.nanos += clock().saturating_sub(began).as_nanos() as f64 * scale;
        rows
    }

    /// Adds rows to an arrangement, and returns its size.
    fn store(&mut self, id: ArrangementId, layout: &Layout, rows: Rows) -> Size {
        let (added, earlier) = (rows.count, self.arrangements.remove(&id).map(|it| it.rows));
        let earlier_count = earlier.as_ref().map_or(0.0, |rows| rows.count);
        let mut rows = earlier.into_iter().fold(rows, Rows::union);
        if layout.first_sum() < layout.types().len() || layout.rest().is_empty() {
            self.nanos += added * HASH_NANOS;
            rows = rows.distinct(&Vec::from_iter(0..layout.first_sum()));
        }
        self.nanos += (rows.count - earlier_count).max(0.0) * STORE_NANOS * layout.types().len() as f64;
        let copies = if layout.is_replicated() { self.workers as f64 } else { 1.0 };
        let count = rows.count * copies;
        let size = Size { rows: count.round() as u64, bytes: (count * row_bytes(layout, &rows)) as u64 };
        self.arrangements.insert(id, Arranged { rows, key: layout.key_columns() });
        size
    }
}

/// The average size of a row in the store, found by packing the sample.
fn row_bytes(layout: &Layout, rows: &Rows) -> f64 {
    let (mut sample, mut unknown_bytes) = (rows.sample.clone(), 0.0);
    for (column, data_type) in layout.types().iter().enumerate() {
        if sample.is_empty() || !rows.is_known(column) {
            sample.columns[column] = new_null_array(data_type, sample.len());
            unknown_bytes += UNKNOWN_VALUE_BYTES;
        }
    }
    let without_sums = Layout::new(layout.types().to_vec(), &layout.key_columns(), &[]);
    let packed = (!sample.is_empty()).then(|| Block::pack(&Sorted::new(&without_sums, &sample, 1)));
    unknown_bytes + packed.map_or(0.0, |block| block.bytes().len() as f64 / block.rows().max(1) as f64)
}
