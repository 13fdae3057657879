//! An optimized query as DataFusion's logical plan, operator for operator. A column is named after its id.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::catalog::streaming::StreamingTable;
use datafusion::common::{Column, NullEquality, Result, ScalarValue, UnnestOptions};
use datafusion::datasource::provider_as_source;
use datafusion::functions_aggregate::{count, min_max, string_agg, sum};
use datafusion::functions_window::{cume_dist, lead_lag, nth_value, ntile, rank, row_number};
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::expr::{self, AggregateFunction};
use datafusion::logical_expr::{
    AggregateUDF, Expr, JoinConstraint, JoinType, LogicalPlan, LogicalPlanBuilder, SortExpr, WindowFrame,
    WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, cast, lit, logical_plan as logical,
};
use datafusion::physical_plan::streaming::PartitionStream;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use seamline_core::plan::Ranking;

use super::batch_size::{BatchSize, Use};
use super::copies::Copies;
use super::functions::{Opened, as_list, opaque, opaque_window, sum_of_terms};
use super::{Batches, Sources, external};
use crate::rel::{Aggregate, JoinKind, Rel, Sort, Window, covers};
use crate::scalar::{Exclusion, Fold, Frame, Function, Id, Scalar, Unit, Var, WindowFunction};
use crate::value::Type;

fn name(id: Id) -> String {
    format!("c{id}")
}

fn column(id: Id) -> Expr {
    Expr::Column(Column::new_unqualified(name(id)))
}

fn value(scalar: &Scalar) -> Expr {
    if let Some(var) = scalar.as_var() {
        return column(var.id);
    }
    let (ids, closed) = scalar.close();
    opaque(closed).call(ids.into_iter().map(column).collect())
}

/// The column by which a join compares a key. DataFusion takes the float -0 for 0, so floats go by their ranks.
fn as_stored(key: &Scalar) -> Expr {
    match key.as_var() {
        Some(var) if var.ty.is_float() => Expr::Column(Column::new_unqualified(format!("r{}", var.id))),
        Some(var) => column(var.id),
        None => unreachable!("keys are computed ahead"),
    }
}

/// `plan`, with the columns that [`as_stored`] needs for these keys.
fn with_ranks<'a>(plan: LogicalPlan, keys: impl Iterator<Item = &'a Scalar>) -> Result<LogicalPlan> {
    let floats = BTreeMap::from_iter(keys.filter(|key| key.ty.is_float()).map(|key| (as_stored(key).to_string(), key)));
    if floats.is_empty() {
        return Ok(plan);
    }
    let ranks = floats.into_iter().map(|(name, key)| value(&key.to_rank()).alias(name));
    let columns = plan.schema().columns().into_iter().map(Expr::Column).chain(ranks).collect();
    logical::Projection::try_new(columns, Arc::new(plan)).map(LogicalPlan::Projection)
}

fn sorts(order: &[Sort]) -> Vec<SortExpr> {
    order.iter().map(|sort| value(&sort.key).sort(!sort.descending, sort.nulls_first)).collect()
}

fn project(input: LogicalPlan, columns: impl IntoIterator<Item = (Var, Expr)>) -> Result<LogicalPlan> {
    let columns = columns.into_iter().map(|(var, value)| value.alias(name(var.id))).collect();
    logical::Projection::try_new(columns, Arc::new(input)).map(LogicalPlan::Projection)
}

/// With the columns of `rel`, in its order and of its types. DataFusion's ranks are unsigned, for one.
fn conform(plan: LogicalPlan, rel: &Rel) -> Result<LogicalPlan> {
    project(plan, rel.columns().into_iter().map(|var| (var, cast(column(var.id), var.ty.data_type()))))
}

/// The rows of `rel`, with nothing known about these keys. Where DataFusion knows some to be equal or constant, it leaves
/// them out of a sort, and then misses them.
fn disguise<'a>(plan: LogicalPlan, rel: &Rel, keys: impl Iterator<Item = &'a Scalar>) -> Result<LogicalPlan> {
    let keys = BTreeSet::from_iter(keys.flat_map(Scalar::columns));
    let copy = |var: Var| match keys.contains(&var.id) {
        true => (var, value(&Scalar::call(Function::Coalesce, vec![var.into()], var.ty))),
        false => (var, column(var.id)),
    };
    if keys.is_empty() { Ok(plan) } else { project(plan, rel.columns().into_iter().map(copy)) }
}

/// `value` in a form whose copies share their bytes. One row is unnested whole, and only then cut into batches.
fn by_reference(value: Expr, ty: Type) -> Expr {
    match ty.data_type() {
        DataType::Utf8 => cast(value, DataType::Utf8View),
        DataType::Binary | DataType::LargeBinary => cast(value, DataType::BinaryView),
        _ => value,
    }
}

/// The rows of `rel`, with a gauge on each column whose values can be wide.
fn gauged(plan: LogicalPlan, rel: &Rel, size: &Arc<BatchSize>, usage: Use) -> Result<LogicalPlan> {
    let columns = Vec::from_iter(rel.columns().into_iter().map(|var| (var, size.gauge(column(var.id), var.ty, usage))));
    if columns.iter().all(|(_, it)| matches!(it, Expr::Column(_))) { Ok(plan) } else { project(plan, columns) }
}

pub fn lower<'a>(rel: &'a Rel, sources: &'a Sources, size: &'a Arc<BatchSize>) -> BoxFuture<'a, Result<LogicalPlan>> {
    async move {
        if let Some(streams) = sources.open(rel).await.map_err(external)? {
            return gauged(leaf(&rel.columns(), streams)?, rel, size, Use::Buffered);
        }
        let mut inputs = Vec::new();
        for input in rel.inputs() {
            inputs.push(lower(input, sources, size).await?);
        }
        operator(rel, inputs, size)
    }
    .boxed()
}

fn leaf(columns: &[Var], mut streams: Vec<Batches>) -> Result<LogicalPlan> {
    let fields: Vec<_> = columns.iter().map(|var| Field::new(name(var.id), var.ty.data_type(), true)).collect();
    let schema = Arc::new(Schema::new(fields));
    if streams.is_empty() {
        streams.push(stream::empty().boxed());
    }
    let opened = |batches| {
        Arc::new(Opened { schema: schema.clone(), batches: Mutex::new(Some(batches)) }) as Arc<dyn PartitionStream>
    };
    let table = StreamingTable::try_new(schema.clone(), streams.into_iter().map(opened).collect())?;
    LogicalPlanBuilder::scan("leaf", provider_as_source(Arc::new(table)), None)?.build()
}

fn operator(rel: &Rel, mut inputs: Vec<LogicalPlan>, size: &Arc<BatchSize>) -> Result<LogicalPlan> {
    let input = inputs.remove(0);
    let computed = |scalar: &Scalar| match scalar.as_var() {
        Some(var) => column(var.id),
        None => size.gauge(value(scalar), scalar.ty, Use::Buffered),
    };
    match rel {
        Rel::Values(..) | Rel::Scan(..) | Rel::Recursion(_) => unreachable!("it is opened as a leaf"),
        Rel::Filter(_, tests) => {
            let test = Scalar::all(tests.clone()).expect("a filter has tests");
            logical::Filter::try_new(value(&test), Arc::new(input)).map(LogicalPlan::Filter)
        }
        Rel::Project(_, columns) => project(input, columns.iter().map(|(var, scalar)| (*var, computed(scalar)))),
        Rel::Union(columns, rels) => {
            let renamed = [input].into_iter().chain(inputs).zip(rels).map(|(input, rel)| {
                project(input, columns.iter().copied().zip(rel.columns().iter().map(|var| column(var.id))))
                    .map(Arc::new)
            });
            logical::Union::try_new_with_loose_types(renamed.collect::<Result<_>>()?).map(LogicalPlan::Union)
        }
        Rel::Aggregate { input: below, keys, aggregates } => {
            let input = disguise(input, below, aggregates.iter().flat_map(|it| &it.1.order).map(|sort| &sort.key))?;
            // DataFusion takes the float -0 for 0.
            let stored = |key: &Scalar| if key.ty.is_float() { value(&key.to_rank()) } else { computed(key) };
            let stored = keys.iter().map(|(var, key)| stored(key).alias(name(var.id))).collect();
            let is_whole = |call: &Aggregate| keys.is_empty() && call.function == Fold::Concatenate && !call.distinct;
            let whole = aggregates.iter().filter(|(_, call)| is_whole(call));
            let copies = BTreeMap::from_iter(whole.map(|(var, _)| (var.id, Copies::default())));
            let aggregates =
                aggregates.iter().map(|(var, call)| aggregate(call, copies.get(&var.id)).alias(name(var.id))).collect();
            let groups = LogicalPlan::Aggregate(logical::Aggregate::try_new(Arc::new(input), stored, aggregates)?);
            let shown = |var: Var| match var.ty.is_float() && keys.iter().any(|key| key.0 == var) {
                true => value(&Scalar::from(Var { ty: Type::BigInt, ..var }).ranked_float(var.ty)),
                false => cast(column(var.id), var.ty.data_type()),
            };
            let shown =
                |var: Var| copies.get(&var.id).map_or_else(|| shown(var), |it| it.clone().releasing(shown(var)));
            project(groups, rel.columns().into_iter().map(|var| (var, shown(var))))
        }
        Rel::Join { left, right, kind, keys, tests, .. } => {
            // DataFusion holds its left input in memory, which is the part that our right one plays.
            let kind = match kind {
                JoinKind::Inner => JoinType::Inner,
                JoinKind::Left => JoinType::Right,
                JoinKind::Full => JoinType::Full,
                JoinKind::Mark(_) | JoinKind::Compare(_) => unreachable!("only views have it"),
            };
            let matches_once = covers(&right.unique_keys(), keys.iter().map(|(_, right)| right));
            let input = if matches_once { input } else { gauged(input, left, size, Use::Repeated)? };
            let input = with_ranks(input, keys.iter().map(|pair| &pair.0))?;
            let on = keys.iter().map(|(left, right)| (as_stored(right), as_stored(left))).collect();
            // A join that finds no match never yields, so only a call in its test can notice a cancellation.
            let test = Scalar::all(tests.clone()).map(|test| value(&Scalar::test(Function::IsTrue, vec![test])));
            let held = gauged(inputs.remove(0), right, size, Use::Repeated)?;
            let held = Arc::new(with_ranks(held, keys.iter().map(|pair| &pair.1))?);
            let nulls = NullEquality::NullEqualsNothing;
            let join = logical::Join::try_new(held, Arc::new(input), on, test, kind, JoinConstraint::On, nulls, false)?;
            conform(LogicalPlan::Join(join), rel)
        }
        Rel::Unnest(_, kept, arrays) => {
            let kept =
                kept.iter().map(|&var| (var, by_reference(size.gauge(column(var.id), var.ty, Use::Repeated), var.ty)));
            let lists = arrays.iter().map(|(var, array)| (*var, as_list(array.ty).call(vec![value(array)])));
            let unnested = arrays.iter().map(|(var, _)| Column::new_unqualified(name(var.id))).collect();
            let options = UnnestOptions::new().with_preserve_nulls(false);
            conform(unnest_with_options(project(input, kept.chain(lists))?, unnested, options)?, rel)
        }
        Rel::Window(below, calls) => {
            let Window { partition, order, ties, .. } = &calls[0].1;
            let input = disguise(input, below, partition.iter().chain(order.iter().map(|sort| &sort.key)).chain(ties))?;
            let calls = calls.iter().map(|(var, call)| window(call, var.ty, size).alias(name(var.id))).collect();
            let windowed = logical::Window::try_new(calls, Arc::new(input))?;
            conform(LogicalPlan::Window(windowed), rel)
        }
        // DataFusion would take the 0 for the size of a heap, and panic.
        Rel::Sort { limit: Some(0), .. } => leaf(&rel.columns(), Vec::new()),
        Rel::Sort { input: below, order, offset, limit, .. } => {
            let input = disguise(input, below, order.iter().map(|sort| &sort.key))?;
            let (offset, limit) = (*offset as usize, limit.map(|limit| limit as usize));
            // A heap of the best rows beats a sort only while it is small.
            let fetch = limit.map(|limit| offset + limit).filter(|&fetch| fetch < 1 << 20);
            let sorted = match order.is_empty() {
                true => input,
                false => LogicalPlan::Sort(logical::Sort { expr: sorts(order), input: Arc::new(input), fetch }),
            };
            if offset == 0 && limit.is_none() {
                Ok(sorted)
            } else {
                LogicalPlanBuilder::from(sorted).limit(offset, limit)?.build()
            }
        }
    }
}

fn fold(function: Fold, arguments: &[Scalar]) -> (Arc<AggregateUDF>, Vec<Expr>) {
    let Some(argument) = arguments.first() else { return (count::count_udaf(), vec![lit(1i64)]) };
    match function {
        Fold::Count => (count::count_udaf(), vec![value(argument)]),
        Fold::Min => (min_max::min_udaf(), vec![value(argument)]),
        Fold::Max => (min_max::max_udaf(), vec![value(argument)]),
        Fold::Sum if argument.ty == Type::Bytea => (sum_of_terms(), vec![value(argument)]),
        Fold::Sum => {
            let wide = Aggregate::of(function, arguments.to_vec()).ty();
            (sum::sum_udaf(), vec![value(&argument.clone().cast(wide))])
        }
        Fold::Concatenate => (string_agg::string_agg_udaf(), vec![value(argument), lit("")]),
        Fold::Pick(_) => unreachable!("a window picks"),
    }
}

fn aggregate(call: &Aggregate, copies: Option<&Copies>) -> Expr {
    let (function, mut arguments) = fold(call.function, &call.arguments);
    if let Some(copies) = copies {
        arguments[0] = copies.clone().reserving(arguments[0].clone());
    }
    Expr::AggregateFunction(AggregateFunction::new_udf(
        function,
        arguments,
        call.distinct,
        None,
        sorts(&call.order),
        None,
    ))
}

/// DataFusion's own functions come first, as they needn't hold all rows at once.
fn window(call: &Window, ty: Type, size: &Arc<BatchSize>) -> Expr {
    let is_always_empty = call.frame.start.zip(call.frame.end).is_some_and(|(start, end)| start > end);
    let is_ordered_fold = matches!(
        call.function,
        WindowFunction::Fold(Fold::Concatenate) | WindowFunction::Gather { .. } | WindowFunction::Pick(_)
    );
    // DataFusion would take the keys that break ties to separate peers.
    let needs_peers = match call.function {
        WindowFunction::Rank(Ranking::RowNumber) | WindowFunction::Ntile(_) | WindowFunction::Lag(_) => false,
        _ => call.frame.unit != Unit::Rows || !call.goes_row_by_row(),
    };
    let is_lacking = call.function.ignores_nulls()
        || matches!(call.function, WindowFunction::Distinct(_))
        || call.frame.exclusion != Exclusion::NoOthers
        || !call.ends.is_empty();
    let is_ours = needs_peers && !call.ties.is_empty() || is_always_empty || is_ordered_fold || is_lacking;
    let with = |constant: i64| call.arguments.iter().map(value).chain([lit(constant)]).collect();
    let (function, mut arguments): (WindowFunctionDefinition, Vec<_>) = match call.function {
        _ if is_ours => {
            let operands = call.arguments.iter().chain(&call.ends).chain(call.order.iter().map(|sort| &sort.key));
            (Arc::new(opaque_window(call, ty)).into(), [lit(0i64)].into_iter().chain(operands.map(value)).collect())
        }
        WindowFunction::Rank(Ranking::RowNumber) => (row_number::row_number_udwf().into(), Vec::new()),
        WindowFunction::Rank(Ranking::Rank) => (rank::rank_udwf().into(), Vec::new()),
        WindowFunction::Rank(Ranking::DenseRank) => (rank::dense_rank_udwf().into(), Vec::new()),
        WindowFunction::PercentRank => (rank::percent_rank_udwf().into(), Vec::new()),
        WindowFunction::CumeDist => (cume_dist::cume_dist_udwf().into(), Vec::new()),
        WindowFunction::Ntile(buckets) => (ntile::ntile_udwf().into(), with(buckets)),
        WindowFunction::Lag(rows @ 0..) => (lead_lag::lag_udwf().into(), with(rows)),
        WindowFunction::Lag(rows) => (lead_lag::lead_udwf().into(), with(-rows)),
        WindowFunction::Nth(row) => (nth_value::nth_value_udwf().into(), with(row)),
        WindowFunction::Last => (nth_value::last_value_udwf().into(), vec![value(&call.arguments[0])]),
        WindowFunction::Fold(function) => {
            let (function, arguments) = fold(function, &call.arguments);
            (function.into(), arguments)
        }
        _ => unreachable!("it is ours"),
    };
    // These return their argument's value from another row, maybe for many rows.
    if !is_ours
        && matches!(
            call.function,
            WindowFunction::Nth(_) | WindowFunction::Last | WindowFunction::Fold(Fold::Min | Fold::Max)
        )
    {
        arguments[0] = size.gauge(arguments[0].clone(), ty, Use::Repeated);
    }
    let mut window = expr::WindowFunction::new(function, arguments);
    window.params.partition_by =
        BTreeSet::from_iter(call.partition.iter().flat_map(Scalar::columns)).into_iter().map(column).collect();
    window.params.order_by = sorts(&call.order);
    window.params.order_by.extend(call.ties.iter().map(|key| value(key).sort(true, false)));
    window.params.window_frame = if is_ours { WindowFrame::new(None) } else { frame(call.frame) };
    window.into()
}

fn frame(frame: Frame) -> WindowFrame {
    let bound = |end: Option<i64>, unbounded: fn(ScalarValue) -> WindowFrameBound| match end {
        None => unbounded(ScalarValue::UInt64(None)),
        Some(0) => WindowFrameBound::CurrentRow,
        Some(rows @ ..0) => WindowFrameBound::Preceding(rows.unsigned_abs().into()),
        Some(rows) => WindowFrameBound::Following(rows.unsigned_abs().into()),
    };
    let units = if frame.unit == Unit::Peers { WindowFrameUnits::Groups } else { WindowFrameUnits::Rows };
    WindowFrame::new_bounds(
        units,
        bound(frame.start, WindowFrameBound::Preceding),
        bound(frame.end, WindowFrameBound::Following),
    )
}
