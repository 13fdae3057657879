//! The slow, obvious way to compute what the engine maintains, over rows of nullable integers. Tests and the
//! simulation compare the engine with it.

mod frame;
mod planner;
mod text;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use seamline_core::expr::{Compiler, Expr, Function};
use seamline_core::plan::{Aggregate, JoinKind, Operand, Pick, Plan, RangeJoin, Ranking, Recursion, SortKey};
use seamline_core::{RelationId, Result, SqlState, ipc};
use serde::{Deserialize, Serialize};

pub use frame::{Choice, Frame, Unit};
pub use planner::{Planner, SHAPES, Shape};
pub use text::{texts_of, with_long_keys};

/// An integer, or NULL.
pub type Value = Option<i64>;
/// A value for each column.
pub type Row = Vec<Value>;

/// The id under which a recursion's step is given the level before.
const WORK_TABLE: RelationId = RelationId(u32::MAX / 2);

/// The only functions that its plans call.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Op {
    /// This number.
    Constant(i64),
    /// Its argument, as a plain integer.
    Integer,
    /// The sum of two.
    Add,
    /// The quotient of two, or an error.
    Divide,
    /// Whether the first is below the second.
    Less,
    /// Whether the first lies in this range, ends included, and the second is not 0.
    Between(i64, i64),
    /// Its argument, after this many milliseconds of work.
    Slow(u32),
    /// Its argument, but a panic if that is this number.
    Panic(i64),
    /// A small number that goes round as its argument, a time, goes on.
    Phase,
    /// Its argument times 2 to this power.
    Shift(u8),
    /// For a window, of a group, a peer and a value: see `running_sums`.
    RunningSum,
    /// For a window: the sum or the count of a value over a frame.
    Frame(Frame),
    /// Its argument plus this.
    Offset(i64),
    /// Its argument as a [long text](texts_of), with a prefix of this length.
    Text(usize),
    /// For a window: one of the values in a frame.
    Choice(Choice),
    /// Half its argument, rounded down.
    Half,
}

thread_local! {
    /// Only [`Op::Slow`] takes any.
    pub static PROCESSOR_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

impl Op {
    /// A call of it on these columns.
    pub fn of(self, arguments: &[usize]) -> Expr {
        let returns = self.returns();
        Expr::Call {
            code: postcard::to_stdvec(&self).unwrap().into(),
            arguments: arguments.to_vec(),
            returns,
            can_fail: matches!(self, Self::Divide | Self::RunningSum),
        }
    }

    fn returns(self) -> DataType {
        match self {
            Self::Less | Self::Between(..) => DataType::Boolean,
            Self::Frame(Frame { is_sum: true, .. }) => DataType::Decimal128(38, 0),
            Self::Text(_) => DataType::Utf8,
            _ => DataType::Int64,
        }
    }

    fn apply_to_all(self, rows: &[Row]) -> Result<Vec<Value>> {
        match self {
            Self::RunningSum => running_sums(rows),
            Self::Frame(frame) => Ok(frame.apply(rows)),
            Self::Choice(choice) => Ok(choice.apply(rows)),
            _ => rows.iter().map(|row| self.apply(row)).collect(),
        }
    }

    fn apply(self, arguments: &[Value]) -> Result<Value> {
        let Some(arguments) = arguments.iter().copied().collect::<Option<Vec<_>>>() else { return Ok(None) };
        Ok(Some(match self {
            Self::Constant(value) => value,
            Self::Panic(value) if value == arguments[0] => panic!("a planted bug"),
            Self::Integer | Self::Slow(_) | Self::Panic(_) | Self::Text(_) => arguments[0],
            Self::Phase => arguments[0] / 700_000 % 8 - 2,
            Self::RunningSum | Self::Frame(_) | Self::Choice(_) => unreachable!("a function of groups"),
            Self::Offset(offset) => arguments[0] + offset,
            Self::Shift(bits) => arguments[0].saturating_mul(1 << bits),
            Self::Half => arguments[0] >> 1,
            Self::Add => arguments[0] + arguments[1],
            Self::Divide => {
                arguments[0].checked_div(arguments[1]).ok_or(SqlState::new("22012").error("division by zero"))?
            }
            Self::Less => (arguments[0] < arguments[1]).into(),
            Self::Between(low, high) => ((low..=high).contains(&arguments[0]) && arguments[1] != 0).into(),
        }))
    }
}

impl Function for Op {
    fn call(&self, arguments: &RecordBatch) -> Result<ArrayRef> {
        if let Self::Slow(milliseconds) = *self {
            let time = Duration::from_millis(milliseconds.into()) * arguments.num_rows() as u32;
            PROCESSOR_TIME.set(PROCESSOR_TIME.get() + time);
        }
        let values = self.apply_to_all(&rows_of(arguments))?;
        match *self {
            Self::Text(prefix) => Ok(texts_of(values, prefix)),
            _ => Ok(cast(&Int64Array::from(values), &self.returns())?),
        }
    }

    fn bounds(&self, argument: usize) -> [Option<ArrayRef>; 2] {
        let (&Self::Between(low, high), 0) = (self, argument) else { return [None, None] };
        [low, high].map(|bound| Some(Arc::new(Int64Array::from(vec![bound])) as ArrayRef))
    }
}

/// For each row, the sum of its group's values so far, times its dense rank. A group fails if its values add up to 13.
fn running_sums(rows: &[Row]) -> Result<Vec<Value>> {
    let mut values = Vec::new();
    for group in rows.chunk_by(|a, b| a[0] == b[0]) {
        let mut sum = 0;
        for row in group {
            sum += row[2].unwrap_or(0);
            values.push(Some(sum * (1 + row[1].unwrap() - group[0][1].unwrap())));
        }
        if sum == 13 {
            return Err(SqlState::new("22012").error("division by zero"));
        }
    }
    Ok(values)
}

/// The rows of [`RelationId::CLOCK`] at this time.
pub fn clock_at(time: SystemTime) -> Vec<Row> {
    vec![vec![Some(time.duration_since(UNIX_EPOCH).unwrap().as_micros() as i64)]]
}

/// Compiles an [`Op`].
pub struct Ops;

impl Compiler for Ops {
    fn compile(&self, code: &[u8]) -> Result<Arc<dyn Function>> {
        Ok(Arc::new(postcard::from_bytes::<Op>(code).unwrap()))
    }
}

/// The rows of a batch whose columns can be cast to integers, or are [texts](texts_of).
pub fn rows_of(batch: &RecordBatch) -> Vec<Row> {
    let integers = |column: &ArrayRef| match column.as_string_opt() {
        Some(texts) => text::integers_of(texts),
        None => cast(column, &DataType::Int64).unwrap(),
    };
    let columns: Vec<_> = batch.columns().iter().map(integers).collect();
    let value = |column: &ArrayRef, row| column.is_valid(row).then(|| column.as_primitive::<Int64Type>().value(row));
    (0..batch.num_rows()).map(|row| columns.iter().map(|column| value(column, row)).collect()).collect()
}

/// A batch of `width` integer columns.
pub fn batch_of(rows: &[Row], width: usize) -> RecordBatch {
    let column = |column: usize| Arc::new(rows.iter().map(|row| row[column]).collect::<Int64Array>()) as ArrayRef;
    ipc::batch_of((0..width).map(column).collect(), rows.len())
}

/// The rows of `plan`, given those of the relations that it scans.
pub fn recompute(plan: &Plan, rows_in: &dyn Fn(RelationId) -> Result<Vec<Row>>) -> Result<Vec<Row>> {
    let input = |plan| recompute(plan, rows_in);
    let mut rows = Vec::new();
    match plan {
        Plan::Unit => rows.push(Vec::new()),
        Plan::Now => rows = rows_in(RelationId::CLOCK)?,
        Plan::Scan { relation, columns } => rows.extend(rows_in(*relation)?.iter().map(|row| pick(row, columns))),
        Plan::Filter(plan, predicate) => {
            for row in input(plan)? {
                rows.extend((evaluate(predicate, &row)? == Some(1)).then_some(row));
            }
        }
        Plan::WorkTable(columns) => rows.extend(rows_in(WORK_TABLE)?.iter().map(|row| pick(row, columns))),
        Plan::Recursion(recursion) => rows = recurse(recursion, rows_in)?,
        Plan::Unnest { .. } => unreachable!("the model's values are integers, and never lists"),
        Plan::Project(plan, exprs) => {
            for row in input(plan)? {
                rows.push(exprs.iter().map(|expr| evaluate(expr, &row)).collect::<Result<_>>()?);
            }
        }
        Plan::Union(plans) => rows = plans.iter().map(input).collect::<Result<Vec<_>>>()?.concat(),
        Plan::Aggregate { input: plan, keys, aggregates, .. } => {
            let mut groups = group(input(plan)?, keys);
            if keys.is_empty() {
                groups.entry(Vec::new()).or_default();
            }
            for (key, group) in groups {
                rows.push(key.into_iter().chain(aggregates.iter().map(|&of| aggregate(of, &group))).collect());
            }
        }
        Plan::Join { left, right, kind, on, condition, .. } => {
            let (left_key, right_key): (Vec<_>, Vec<_>) = on.iter().copied().unzip();
            let right_rows = group(input(right)?, &right_key);
            for left in input(left)? {
                let key = pick(&left, &left_key);
                let equal = right_rows.get(&key).filter(|_| !key.contains(&None)).into_iter().flatten();
                rows.extend(join_row(&left, equal, right.width(), *kind, condition.as_ref())?);
            }
        }
        Plan::RangeJoin(join) => {
            let RangeJoin { inputs: [left, right], kind, on, ranges: [ours, theirs], condition, .. } = &**join;
            let (left_key, right_key): (Vec<_>, Vec<_>) = on.iter().copied().unzip();
            let right_rows = group(input(right)?, &right_key);
            for left in input(left)? {
                let key = pick(&left, &left_key);
                let is_ordered = |low: Value, high: Value| low.is_some() && low <= high;
                let overlaps = |right: &&Row| {
                    is_ordered(left[ours[0]], right[theirs[1]]) && is_ordered(right[theirs[0]], left[ours[1]])
                };
                let equal = right_rows.get(&key).filter(|_| !key.contains(&None)).into_iter().flatten();
                rows.extend(join_row(&left, equal.filter(overlaps), right.width(), *kind, condition.as_ref())?);
            }
        }
        Plan::TopN { input: plan, keys, order, ranking, limit, .. } => {
            for group in group(input(plan)?, keys).into_values() {
                rows.extend(rank(group, order, *ranking).filter(|row| row[row.len() - 1] <= Some(*limit as i64)));
            }
        }
        Plan::Window { input: of, keys, order, functions, .. } => {
            for group in group(input(of)?, keys).into_values() {
                let ranked = rank(group, order, Ranking::DenseRank);
                let mut group =
                    Vec::from_iter(ranked.map(|row| [&row[..of.width()], &[None], &row[of.width()..]].concat()));
                for function in functions {
                    let Expr::Call { code, arguments, .. } = function else { unreachable!("a function of groups") };
                    let arguments = Vec::from_iter(group.iter().map(|row| pick(row, arguments)));
                    let values = postcard::from_bytes::<Op>(code).unwrap().apply_to_all(&arguments)?;
                    group.iter_mut().zip(values).for_each(|(row, value)| row.push(value));
                }
                rows.extend(group.iter().map(|row| [&row[..of.width()], &row[of.width() + 2..]].concat()));
            }
        }
        Plan::Compare { input: plan, column, keys, bound } => {
            let bounds = input(bound)?;
            for mut row in input(plan)? {
                let bound = bounds.iter().find(|bound| keys.iter().map(|&key| &row[key]).eq(&bound[1..]));
                let bound = bound.and_then(|bound| bound[0]);
                row.push(row[*column].zip(bound).map(|(value, bound)| value.cmp(&bound) as i64));
                rows.push(row);
            }
        }
    }
    Ok(rows)
}

/// All levels of a recursion, or the error of one that has too few.
fn recurse(recursion: &Recursion, rows_in: &dyn Fn(RelationId) -> Result<Vec<Row>>) -> Result<Vec<Row>> {
    let (mut rows, mut seen, mut level) = (Vec::new(), BTreeSet::new(), recompute(&recursion.base, rows_in)?);
    for _ in 0..=recursion.levels {
        level.retain(|row| recursion.distinct_by.is_none() || seen.insert(row.clone()));
        if level.is_empty() {
            return Ok(rows);
        }
        rows.extend_from_slice(&level);
        level = recompute(&recursion.step, &|id| if id == WORK_TABLE { Ok(level.clone()) } else { rows_in(id) })?;
    }
    Err(SqlState::TOO_FEW_LEVELS.error("the recursion has too few levels"))
}

/// What one left row gives, with the right rows of this width that may match it.
fn join_row<'a>(
    left: &Row,
    candidates: impl Iterator<Item = &'a Row>,
    width: usize,
    kind: JoinKind,
    condition: Option<&Expr>,
) -> Result<Vec<Row>> {
    let mut pairs = Vec::new();
    for pair in candidates.map(|right| [&left[..], right].concat()) {
        let holds = condition.map_or(Ok(Some(1)), |condition| evaluate(condition, &pair))?;
        pairs.extend((holds == Some(1)).then_some(pair));
    }
    Ok(match kind {
        JoinKind::Mark => vec![[&left[..], &[Some((!pairs.is_empty()).into())]].concat()],
        JoinKind::Left if pairs.is_empty() => vec![[left.clone(), vec![None; width]].concat()],
        _ => pairs,
    })
}

fn evaluate(expr: &Expr, row: &Row) -> Result<Value> {
    match expr {
        Expr::Column(column) => Ok(row[*column]),
        Expr::Call { code, arguments, .. } => postcard::from_bytes::<Op>(code).unwrap().apply(&pick(row, arguments)),
    }
}

/// Some of a row's columns.
pub fn pick(row: &Row, columns: &[usize]) -> Row {
    columns.iter().map(|&column| row[column]).collect()
}

fn group(rows: Vec<Row>, keys: &[usize]) -> BTreeMap<Row, Vec<Row>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    rows.into_iter().for_each(|row| groups.entry(pick(&row, keys)).or_default().push(row));
    groups
}

fn aggregate(aggregate: Aggregate, group: &[Row]) -> Value {
    let values = |Operand { column, distinct }| {
        let mut values: Vec<i64> = group.iter().filter_map(|row| row[column]).collect();
        values.sort();
        values.dedup_by(|a, b| distinct && a == b);
        values.into_iter()
    };
    match aggregate {
        Aggregate::CountRows => Some(group.len() as i64),
        Aggregate::Count(operand) => Some(values(operand).len() as i64),
        Aggregate::Sum(operand) => values(operand).reduce(|a, b| a + b),
        Aggregate::Min(column) => values(Operand { column, distinct: false }).min(),
        Aggregate::Max(column) => values(Operand { column, distinct: false }).max(),
        Aggregate::Pick { pick, column, by, descending } => {
            let place = |row: &Row| row[by].map(|key| if descending { !key } else { key }).zip(row[column]);
            let mut sorted = Vec::from_iter(group.iter().filter_map(place));
            sorted.sort();
            let (count, of) = (sorted.len() as f64, f64::from_bits);
            let mut ranked = (0..).map(f64::from).zip(&sorted);
            let picked = match pick {
                Pick::Mode => return Some(sorted.chunk_by(|a, b| a.0 == b.0).min_by_key(|run| !run.len())?[0].1),
                Pick::Percentile(fraction) => ranked.find(|(rank, _)| rank + 1.0 >= of(fraction) * count),
                Pick::Below(fraction) => ranked.find(|(rank, _)| rank + 1.0 > of(fraction) * (count - 1.0)),
                Pick::Above(fraction) => ranked.find(|(rank, _)| *rank >= of(fraction) * (count - 1.0)),
            };
            picked.map(|(_, row)| row.1)
        }
    }
}

/// Each row with its rank. Row numbers break ties by all columns, ascending.
fn rank(mut group: Vec<Row>, order: &[SortKey], ranking: Ranking) -> impl Iterator<Item = Row> {
    let place = |row: &Row, by: &SortKey| {
        (
            row[by.column].is_none() != by.nulls_first,
            row[by.column].map(|value| if by.descending { -value } else { value }),
        )
    };
    let score = |row: &Row| order.iter().map(|by| place(row, by)).collect::<Vec<_>>();
    group.sort_by_key(|row| {
        (score(row), (0..row.len()).map(|c| place(row, &SortKey::ascending(c))).collect::<Vec<_>>())
    });
    let scores: Vec<_> = group.iter().map(score).collect();
    group.into_iter().enumerate().map(move |(index, row)| {
        let better = &scores[..scores.partition_point(|other| *other < scores[index])];
        let ahead = match ranking {
            Ranking::RowNumber => index,
            Ranking::Rank => better.len(),
            Ranking::DenseRank => better.chunk_by(|a, b| a == b).count(),
        };
        [row, vec![Some(ahead as i64 + 1)]].concat()
    })
}
